//! The sending side of checkpoint transfers. A peer has one request outstanding per connection.
//!
//! A piece takes the bulk budget of the disk before it is read, and that of the network for each part.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{
    ConnectionId, GroupId, MonotonicTime,
    bulk::{BULK_CHUNK_BYTES, BulkBudget},
    machine::{JobClass, Network},
    message::Message,
    replication::{ReplicationMessage, TransferMessage},
};
use tailfold_storage::{CheckpointExport, PieceId, StorageError};

use super::{copy_pacing::CopyPacing, pending_job::PendingJob};
use crate::{
    lane_io::{LaneInfo, Peers},
    replica::Replica,
};

/// An export pins files, so it is dropped when its peer sends nothing.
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

enum Stage {
    Idle,
    Requested(PieceId),
    Reading(PendingJob<Result<Bytes, StorageError>>),
    /// Holds the remainder of the piece.
    Sending(Bytes),
}

struct Export {
    group: GroupId,
    checkpoint: CheckpointExport,
    stage: Stage,
    pacing: CopyPacing,
    expires_at: MonotonicTime,
}

impl Export {
    /// Returns when to continue, if the export waits for the bulk budget.
    fn advance_stage(
        &mut self,
        lane: &LaneInfo,
        network: &mut dyn Network,
        connection: ConnectionId,
    ) -> Result<(), MonotonicTime> {
        let (budget, now): (&BulkBudget, _) =
            (lane.node.storage.get_bulk_budget(), lane.now.monotonic);
        loop {
            self.stage = match &mut self.stage {
                Stage::Idle => return Ok(()),
                &mut Stage::Requested(piece) => {
                    let checkpoint = self.checkpoint.clone();
                    self.pacing.acquire_disk_bytes(
                        budget,
                        now,
                        checkpoint.get_piece_size_bytes(piece),
                    )?;
                    let read = move || checkpoint.read_piece(piece);
                    Stage::Reading(PendingJob::spawn(&*lane.executor, JobClass::Background, read))
                }
                Stage::Reading(job) => match job.take_result() {
                    None => return Ok(()),
                    Some(Ok(data)) => Stage::Sending(data),
                    Some(Err(error)) => {
                        let reply = TransferMessage::Refused { reason: error.to_string() };
                        send_transfer_message(network, connection, reply);
                        Stage::Idle
                    }
                },
                Stage::Sending(remainder) => {
                    let size_bytes = match self.pacing.is_peer_paced() {
                        true => remainder.len().min(BULK_CHUNK_BYTES as usize),
                        false => remainder.len(),
                    };
                    self.pacing.acquire_network_bytes(budget, now, size_bytes as u64)?;
                    let data = remainder.split_to(size_bytes);
                    if !remainder.is_empty() {
                        send_transfer_message(
                            network,
                            connection,
                            TransferMessage::PiecePart(data),
                        );
                        continue;
                    }
                    send_transfer_message(network, connection, TransferMessage::Piece(data));
                    Stage::Idle
                }
            };
        }
    }
}

#[derive(Default)]
pub struct Exports {
    exports: BTreeMap<ConnectionId, Export>,
}

impl Exports {
    pub fn handle_request(
        &mut self,
        now: MonotonicTime,
        peers: &mut Peers,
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
                            Export {
                                group,
                                checkpoint,
                                stage: Stage::Idle,
                                pacing: CopyPacing::default(),
                                expires_at,
                            },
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
                export.stage = Stage::Requested(PieceId { file_index, piece_index });
                export.expires_at = expires_at;
                return;
            }
            (TransferMessage::KeepAlive { .. }, export) => {
                return export.into_iter().for_each(|export| export.expires_at = expires_at);
            }
            _ => TransferMessage::Refused { reason: "no transfer is in progress".into() },
        };
        send_transfer_message(network, connection, reply);
    }

    pub fn remove_export(&mut self, connection: ConnectionId) {
        self.exports.remove(&connection);
    }

    /// Returns the next deadline, unless a tick suffices.
    pub fn poll(
        &mut self,
        lane: &LaneInfo,
        network: &mut dyn Network,
        replicas: &BTreeMap<GroupId, Replica>,
    ) -> Option<MonotonicTime> {
        let now = lane.now.monotonic;
        self.exports.retain(|_, export| now < export.expires_at);
        let retry_times = self.exports.iter_mut().filter_map(|(connection, export)| {
            let write_rate =
                replicas.get(&export.group).map_or(0, Replica::get_write_bytes_per_second);
            export.pacing.set_write_rate(write_rate);
            // The peer leaves a source whose disk hangs.
            if !matches!(export.stage, Stage::Reading(_)) {
                export.pacing.poll_connection(now, network, *connection);
            }
            export.advance_stage(lane, network, *connection).err()
        });
        retry_times.min()
    }
}
