//! The sending side of checkpoint transfers. A peer has one request outstanding per connection.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{
    ConnectionId, GroupId, MonotonicTime,
    machine::{Executor, JobClass, Network, SegmentCounts},
    message::Message,
    replication::{ReplicationMessage, TransferMessage},
};
use tailfold_storage::{CheckpointExport, PieceId, StorageError};

use super::pending_job::PendingJob;
use crate::{lane_io::Peers, replica::Replica};

/// An export pins files, so it is dropped when its peer neither asks nor accepts data.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Small, so that ordinary manifests take the same path as those that exceed a frame.
const MANIFEST_PART_BYTES: usize = 4 << 10;

pub fn send_transfer_message(
    network: &mut dyn Network,
    connection: ConnectionId,
    message: TransferMessage,
) {
    network.send(connection, &Message::Replication(ReplicationMessage::Transfer(message)));
}

fn send_manifest(network: &mut dyn Network, connection: ConnectionId, mut manifest: Bytes) {
    while !manifest.is_empty() {
        let data = manifest.split_to(manifest.len().min(MANIFEST_PART_BYTES));
        let part = TransferMessage::ManifestPart { data, is_last: manifest.is_empty() };
        send_transfer_message(network, connection, part);
    }
}

struct Export {
    checkpoint: CheckpointExport,
    read: Option<PendingJob<Result<Bytes, StorageError>>>,
    expires_at: MonotonicTime,
    /// The TCP segments that the connection had sent when the export was last due to expire.
    sent_segment_count: u32,
}

#[derive(Default)]
pub struct Exports {
    exports: BTreeMap<ConnectionId, Export>,
}

impl Exports {
    pub fn handle_request(
        &mut self,
        now: MonotonicTime,
        (executor, peers): (&dyn Executor, &mut Peers),
        network: &mut dyn Network,
        replicas: &mut BTreeMap<GroupId, Replica>,
        connection: ConnectionId,
        request: TransferMessage,
    ) {
        let expires_at = now + IDLE_TIMEOUT;
        let reply = match (request, self.exports.get_mut(&connection)) {
            (TransferMessage::Begin { group, min_index }, _) => {
                let replica = replicas.get_mut(&group);
                let is_leader =
                    replica.as_ref().is_some_and(|replica| replica.get_raft().is_leader());
                match replica.and_then(|replica| replica.export_checkpoint(now, peers, min_index)) {
                    Some(checkpoint) => {
                        let manifest = checkpoint.encode_manifest().into();
                        self.exports.insert(
                            connection,
                            Export { checkpoint, read: None, expires_at, sent_segment_count: 0 },
                        );
                        return send_manifest(network, connection, manifest);
                    }
                    None if is_leader => TransferMessage::NotReady,
                    // A follower may never get that checkpoint, so the peer asks the next replica.
                    None => TransferMessage::Refused {
                        reason: format!("no checkpoint reaches index {min_index}"),
                    },
                }
            }
            (TransferMessage::ReadPiece { file_index, piece_index }, Some(export)) => {
                let checkpoint = export.checkpoint.clone();
                let read = move || checkpoint.read_piece(PieceId { file_index, piece_index });
                export.read = Some(PendingJob::spawn(executor, JobClass::Background, read));
                export.expires_at = expires_at;
                return;
            }
            _ => TransferMessage::Refused { reason: "no transfer is in progress".into() },
        };
        send_transfer_message(network, connection, reply);
    }

    pub fn remove_export(&mut self, connection: ConnectionId) {
        self.exports.remove(&connection);
    }

    pub fn poll(&mut self, now: MonotonicTime, network: &mut dyn Network) {
        self.exports.retain(|connection, export| {
            if let Some(result) = PendingJob::take_finished(&mut export.read) {
                let reply = result.map_or_else(
                    |error| TransferMessage::Refused { reason: error.to_string() },
                    TransferMessage::Piece,
                );
                send_transfer_message(network, *connection, reply);
            }
            // On a slow link, the kernel can still be sending the last piece.
            if now >= export.expires_at
                && let Some(SegmentCounts { sent_count, .. }) =
                    network.read_segment_counts(*connection)
                && sent_count != export.sent_segment_count
            {
                (export.expires_at, export.sent_segment_count) = (now + IDLE_TIMEOUT, sent_count);
            }
            now < export.expires_at
        });
    }
}
