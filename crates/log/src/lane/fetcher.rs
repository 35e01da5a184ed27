//! The receiving side of checkpoint transfers, for catch-up and for repair.
//!
//! Each transfer has a connection of its own and requests one piece at a time, and the transfers
//! of a lane share a rate limit, so heartbeats and entries never wait behind them. The store
//! requests only the files that it lacks. After a failure the next attempt uses the next peer.

use std::{collections::BTreeMap, time::Duration};

use tailfold_health::PeerView;
use tailfold_protocol::{
    ConnectionId, GroupId, LogIndex, MonotonicTime,
    machine::{JobClass, Network},
    replication::TransferMessage,
};
use tailfold_shard_state::WorkloadTable;
use tailfold_storage::{CheckpointImport, LoadedImport, PieceId, StorageError};

use super::{exports::send_transfer_message, pending_job::PendingJob};
use crate::{
    lane_io::{LaneInfo, ServiceIo},
    node::NodeError,
    replica::Replica,
};

/// Several, so that a short catch-up does not wait for the copy of a whole replica.
const MAX_CONCURRENT_FETCHES: usize = 4;
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before asking again a peer that is still writing the checkpoint.
const NOT_READY_DELAY: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(200);

enum Stage {
    /// Sends `Begin` at the given time.
    Starting(MonotonicTime),
    /// Holds the parts that have arrived.
    AwaitingManifest(Vec<u8>),
    /// Requests the next piece, or completes the import.
    Ready(CheckpointImport),
    AwaitingPiece(CheckpointImport, PieceId),
    Writing(PendingJob<Result<CheckpointImport, StorageError>>),
    Loading(PendingJob<Result<(LoadedImport, WorkloadTable), StorageError>>),
    Completed,
    Failed(String),
}

struct Fetch {
    min_index: LogIndex,
    /// Whether the replica cannot continue, and no other source is left to try.
    accepts_damage: bool,
    connection: ConnectionId,
    stage: Stage,
    deadline: MonotonicTime,
}

#[derive(Clone, Copy, Default)]
struct Attempts {
    failure_count: usize,
    next_start_at: MonotonicTime,
}

#[derive(Default)]
pub struct Fetcher {
    fetches: BTreeMap<GroupId, Fetch>,
    attempts: BTreeMap<GroupId, Attempts>,
    /// The earliest time at which the rate limit permits another request.
    resume_at: MonotonicTime,
}

impl Fetcher {
    /// Returns the group whose checkpoint is being fetched on `connection`.
    pub fn find_group(&self, connection: ConnectionId) -> Option<GroupId> {
        self.fetches
            .iter()
            .find(|(_, fetch)| fetch.connection == connection)
            .map(|(group, _)| *group)
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        for fetch in self.fetches.values_mut().filter(|fetch| fetch.connection == connection) {
            if !matches!(fetch.stage, Stage::Loading(_)) {
                fetch.stage = Stage::Failed("the connection was closed".into());
            }
        }
    }

    pub fn cancel_fetch(&mut self, network: &mut dyn Network, group: GroupId) {
        if let Some(fetch) = self.fetches.remove(&group) {
            network.close(fetch.connection);
        }
    }

    /// Starts fetches for the replicas that need one, those that have waited longest first.
    pub fn start_fetches(
        &mut self,
        lane: &LaneInfo,
        peers: &dyn PeerView,
        network: &mut dyn Network,
        replicas: &mut BTreeMap<GroupId, Replica>,
    ) {
        let now = lane.now.monotonic;
        let idle = replicas.iter_mut().filter(|(group, _)| !self.fetches.contains_key(group));
        let needs = idle.filter_map(|(group, replica)| {
            let min_index = replica.get_needed_checkpoint_index()?;
            let attempts = self.attempts.get(group).copied().unwrap_or_default();
            let mut sources = replica.list_checkpoint_sources();
            sources.retain(|node| peers.get_health(*node).is_some());
            let source = sources[attempts.failure_count.checked_rem(sources.len())?];
            // Entries that it has yet to apply or flush can still yield an intact copy.
            let is_settled = replica.get_raft().get_next_committed_entry().is_none()
                && !replica.get_store().is_flushing();
            let is_last_source = attempts.failure_count + 1 >= sources.len();
            let accepts_damage = replica.needs_replacement()
                && (replica.get_store().has_damage() || (is_settled && is_last_source));
            Some((
                attempts.next_start_at,
                *group,
                min_index,
                accepts_damage,
                lane.map.get_target(source, lane.id)?,
            ))
        });
        let mut needs: Vec<_> = needs.filter(|(start_at, ..)| *start_at <= now).collect();
        needs.sort_by_key(|(start_at, ..)| *start_at);
        needs.truncate(MAX_CONCURRENT_FETCHES - self.fetches.len());
        for (_, group, min_index, accepts_damage, target) in needs {
            tracing::debug!(%group, %min_index, source = %target.node, "fetching a checkpoint");
            let (connection, stage) = (network.connect(&target), Stage::Starting(now));
            let deadline = now + REPLY_TIMEOUT;
            self.fetches
                .insert(group, Fetch { min_index, accepts_damage, connection, stage, deadline });
        }
    }

    pub fn handle_reply(
        &mut self,
        lane: &LaneInfo,
        group: GroupId,
        replica: &mut Replica,
        reply: TransferMessage,
    ) {
        let Some(fetch) = self.fetches.get_mut(&group) else { return };
        fetch.stage = match (std::mem::replace(&mut fetch.stage, Stage::Completed), reply) {
            (Stage::AwaitingManifest(_), TransferMessage::NotReady) => {
                Stage::Starting(lane.now.monotonic + NOT_READY_DELAY)
            }
            (
                Stage::AwaitingManifest(mut manifest),
                TransferMessage::ManifestPart { data, is_last },
            ) => {
                manifest.extend_from_slice(&data);
                if is_last {
                    let mut import = replica.get_store().begin_import(&manifest);
                    if let Ok(import) = &mut import
                        && fetch.accepts_damage
                    {
                        import.accept_damage();
                    }
                    import.map_or_else(|error| Stage::Failed(error.to_string()), Stage::Ready)
                } else {
                    Stage::AwaitingManifest(manifest)
                }
            }
            (Stage::AwaitingPiece(mut import, piece), TransferMessage::Piece(data)) => {
                let size_bytes = data.len() as u64;
                metrics::counter!("tailfold_checkpoint_bytes_fetched_total").increment(size_bytes);
                let rate = lane.get_config().transfer_bytes_per_second.max(1);
                self.resume_at =
                    self.resume_at + Duration::from_micros(size_bytes * 1_000_000 / rate);
                let write = move || import.write_piece(piece, &data).map(|()| import);
                Stage::Writing(PendingJob::spawn(&*lane.executor, JobClass::Background, write))
            }
            (_, TransferMessage::Refused { reason }) => Stage::Failed(reason),
            _ => Stage::Failed("the peer sent an unexpected reply".into()),
        };
    }

    /// Advances every fetch. Returns the next deadline, unless a tick suffices.
    pub fn poll(
        &mut self,
        io: &mut ServiceIo<'_>,
        replicas: &mut BTreeMap<GroupId, Replica>,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let now = io.lane.now.monotonic;
        for (group, mut fetch) in std::mem::take(&mut self.fetches) {
            let replica = replicas.get_mut(&group).expect("a removal cancels the fetch");
            let stage = std::mem::replace(&mut fetch.stage, Stage::Completed);
            fetch.stage = self.advance_stage(io, (group, replica), &mut fetch, stage)?;
            let attempts = self.attempts.entry(group).or_default();
            match &fetch.stage {
                Stage::Completed => *attempts = Attempts { failure_count: 0, next_start_at: now },
                Stage::Failed(reason) => {
                    tracing::info!(%group, reason, "a checkpoint transfer failed and will be retried");
                    attempts.failure_count += 1;
                    attempts.next_start_at = now + RETRY_DELAY;
                }
                _ => {
                    self.fetches.insert(group, fetch);
                    continue;
                }
            }
            io.network.close(fetch.connection);
        }
        let is_throttled =
            self.fetches.values().any(|fetch| matches!(fetch.stage, Stage::Ready(_)));
        Ok(is_throttled.then_some(self.resume_at))
    }

    fn advance_stage(
        &mut self,
        io: &mut ServiceIo<'_>,
        (group, replica): (GroupId, &mut Replica),
        fetch: &mut Fetch,
        stage: Stage,
    ) -> Result<Stage, NodeError> {
        let (lane, now) = (io.lane, io.lane.now.monotonic);
        Ok(match stage {
            Stage::Writing(job) => match job.take_result() {
                Some(Ok(import)) => Stage::Ready(import),
                Some(Err(error)) if error.is_fatal() => return Err(error.into()),
                Some(Err(error)) => Stage::Failed(error.to_string()),
                None => Stage::Writing(job),
            },
            Stage::Ready(import) => match import.list_missing_pieces(1).pop() {
                Some(_) if now < self.resume_at => Stage::Ready(import),
                Some(piece @ PieceId { file_index, piece_index }) => {
                    let request = TransferMessage::ReadPiece { file_index, piece_index };
                    send_transfer_message(io.network, fetch.connection, request);
                    (self.resume_at, fetch.deadline) = (now, now + REPLY_TIMEOUT);
                    Stage::AwaitingPiece(import, piece)
                }
                None if replica.needs_replacement() => {
                    let load = move || load_workloads(import);
                    Stage::Loading(PendingJob::spawn(&*lane.executor, JobClass::Foreground, load))
                }
                None => {
                    let store = replica.get_store();
                    select_final_stage(
                        store.get_corruption().is_some() && store.repair_files(import),
                    )
                }
            },
            Stage::Loading(job) => match job.take_result() {
                Some(Ok(loaded)) => select_final_stage(replica.install_import(io, loaded)?),
                Some(Err(error)) => Stage::Failed(error.to_string()),
                None => Stage::Loading(job),
            },
            stage @ Stage::Failed(_) => stage,
            _ if now >= fetch.deadline => Stage::Failed("the peer did not reply in time".into()),
            Stage::Starting(start_at) if now >= start_at => {
                let request = TransferMessage::Begin { group, min_index: fetch.min_index };
                send_transfer_message(io.network, fetch.connection, request);
                Stage::AwaitingManifest(Vec::new())
            }
            stage => stage,
        })
    }
}

fn load_workloads(import: CheckpointImport) -> Result<(LoadedImport, WorkloadTable), StorageError> {
    let mut workloads = WorkloadTable::default();
    let loaded =
        import.load_workloads(&mut |index, state| workloads.load_workload(index, state))?;
    Ok((loaded, workloads))
}

fn select_final_stage(is_import_used: bool) -> Stage {
    match is_import_used {
        true => Stage::Completed,
        false => Stage::Failed("the checkpoint no longer fits the local state".into()),
    }
}
