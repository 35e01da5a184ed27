//! The receiving side of checkpoint transfers, for catch-up and for repair.
//!
//! A lane fetches one checkpoint at a time, one piece at a time, on a connection of its own and at
//! a limited rate, so that heartbeats and entries never wait behind a transfer. The store requests
//! only the files that it lacks. After a failure the next attempt uses the next peer.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    ConnectionId, GroupId, LogIndex, MonotonicTime,
    machine::{JobClass, Network},
    replication::TransferMessage,
};
use tailfold_storage::{CheckpointImport, PieceId, StorageError};

use super::{LaneState, exports::send_transfer_message, pending_job::PendingJob};
use crate::{replica::Replica, server::NodeError};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before asking again a peer that is still writing the checkpoint.
const NOT_READY_DELAY: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(200);

enum Stage {
    /// Sends `Begin` at the given time.
    Starting(MonotonicTime),
    AwaitingManifest,
    /// Requests the next piece, or completes the import.
    Ready(CheckpointImport),
    AwaitingPiece(CheckpointImport, PieceId),
    Writing(PendingJob<Result<CheckpointImport, StorageError>>),
    Failed(String),
}

struct Fetch {
    group: GroupId,
    min_index: LogIndex,
    connection: ConnectionId,
    stage: Stage,
    deadline: MonotonicTime,
}

#[derive(Default)]
pub struct Fetcher {
    fetch: Option<Fetch>,
    /// The earliest time of the next request, from the rate limit or the retry delay.
    resume_at: MonotonicTime,
    last_group: GroupId,
    failure_counts: BTreeMap<GroupId, usize>,
}

impl Fetcher {
    pub fn owns_connection(&self, connection: ConnectionId) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.connection == connection)
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        if let Some(fetch) = self.fetch.as_mut().filter(|fetch| fetch.connection == connection) {
            fetch.stage = Stage::Failed("the connection was closed".into());
        }
    }

    pub fn cancel_fetch(&mut self, network: &mut dyn Network, group: GroupId) {
        if let Some(fetch) = self.fetch.take_if(|fetch| fetch.group == group) {
            network.close(fetch.connection);
        }
    }

    /// Starts a fetch for the next replica that needs one, in round-robin order.
    pub fn start_fetch(
        &mut self,
        lane: &LaneState,
        network: &mut dyn Network,
        replicas: &mut BTreeMap<GroupId, Replica>,
    ) {
        let now = lane.now.monotonic;
        if self.fetch.is_some() || now < self.resume_at {
            return;
        }
        let needs = replicas.iter_mut().filter_map(|(group, replica)| {
            let min_index = replica.get_needed_checkpoint_index()?;
            let mut sources = replica.list_checkpoint_sources();
            sources.retain(|node| lane.peers.get_health(*node).is_some());
            let failure_count = self.failure_counts.get(group).copied().unwrap_or(0);
            let source = sources[failure_count.checked_rem(sources.len())?];
            Some((*group, min_index, lane.map.get_target(source, lane.id)?))
        });
        let next = needs.min_by_key(|(group, ..)| (*group <= self.last_group, *group));
        if let Some((group, min_index, target)) = next {
            tracing::debug!(%group, %min_index, source = %target.node, "fetching a checkpoint");
            let (connection, stage) = (network.connect(&target), Stage::Starting(now));
            self.last_group = group;
            self.fetch =
                Some(Fetch { group, min_index, connection, stage, deadline: now + REPLY_TIMEOUT });
        }
    }

    pub fn handle_reply(
        &mut self,
        lane: &LaneState,
        replicas: &mut BTreeMap<GroupId, Replica>,
        reply: TransferMessage,
    ) {
        let Some(fetch) = &mut self.fetch else { return };
        let Some(replica) = replicas.get_mut(&fetch.group) else { return };
        let now = lane.now.monotonic;
        fetch.stage = match (std::mem::replace(&mut fetch.stage, Stage::AwaitingManifest), reply) {
            (Stage::AwaitingManifest, TransferMessage::NotReady) => {
                Stage::Starting(now + NOT_READY_DELAY)
            }
            (Stage::AwaitingManifest, TransferMessage::Manifest(manifest)) => {
                let import = replica.get_service().get_store().begin_import(&manifest);
                import.map_or_else(|error| Stage::Failed(error.to_string()), Stage::Ready)
            }
            (Stage::AwaitingPiece(mut import, piece), TransferMessage::Piece(data)) => {
                metrics::counter!("tailfold_checkpoint_bytes_fetched_total")
                    .increment(data.len() as u64);
                let rate = lane.get_config().transfer_bytes_per_second.max(1);
                self.resume_at =
                    self.resume_at + Duration::from_micros(data.len() as u64 * 1_000_000 / rate);
                let write = move || import.write_piece(piece, &data).map(|()| import);
                Stage::Writing(PendingJob::spawn(&*lane.executor, JobClass::Background, write))
            }
            (_, TransferMessage::Refused { reason }) => Stage::Failed(reason),
            _ => Stage::Failed("the peer sent an unexpected reply".into()),
        };
    }

    /// Advances the current fetch. Returns the next deadline, unless a tick suffices.
    pub fn poll(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
        replicas: &mut BTreeMap<GroupId, Replica>,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let Some(mut fetch) = self.fetch.take() else { return Ok(None) };
        let now = lane.now.monotonic;
        if let Stage::Writing(job) = &fetch.stage {
            match job.take_result() {
                Some(Ok(import)) => fetch.stage = Stage::Ready(import),
                Some(Err(error)) if error.is_fatal() => return Err(error.into()),
                Some(Err(error)) => fetch.stage = Stage::Failed(error.to_string()),
                None => {}
            }
        }
        let Fetch { group, min_index, connection, .. } = fetch;
        fetch.stage = match fetch.stage {
            Stage::Ready(import) => match import.list_missing_pieces(1).pop() {
                Some(_) if now < self.resume_at => Stage::Ready(import),
                Some(piece @ PieceId { file_index, piece_index }) => {
                    let request = TransferMessage::ReadPiece { file_index, piece_index };
                    send_transfer_message(network, connection, request);
                    (self.resume_at, fetch.deadline) = (now, now + REPLY_TIMEOUT);
                    Stage::AwaitingPiece(import, piece)
                }
                None => {
                    let replica = replicas.get_mut(&group).expect("a removal cancels the fetch");
                    if replica.complete_import(lane, network, import)? {
                        network.close(connection);
                        self.failure_counts.remove(&group);
                        return Ok(Some(now));
                    }
                    Stage::Failed("the checkpoint no longer fits the local state".into())
                }
            },
            stage @ (Stage::Writing(_) | Stage::Failed(_)) => stage,
            _ if now >= fetch.deadline => Stage::Failed("the peer did not reply in time".into()),
            Stage::Starting(start) if now >= start => {
                send_transfer_message(
                    network,
                    connection,
                    TransferMessage::Begin { group, min_index },
                );
                Stage::AwaitingManifest
            }
            stage => stage,
        };
        if let Stage::Failed(reason) = &fetch.stage {
            tracing::info!(%group, reason, "a checkpoint transfer failed and will be retried");
            network.close(connection);
            *self.failure_counts.entry(group).or_default() += 1;
            self.resume_at = now + RETRY_DELAY;
            return Ok(None);
        }
        let deadline = matches!(fetch.stage, Stage::Ready(_)).then_some(self.resume_at);
        self.fetch = Some(fetch);
        Ok(deadline)
    }
}
