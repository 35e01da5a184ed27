//! The receiving side of checkpoint transfers, for catch-up and for repair.
//!
//! Each transfer has a connection of its own and requests one piece at a time, and the transfers
//! of a lane share a rate limit, so heartbeats and entries never wait behind them. The store
//! requests only the files that it lacks. After a failure the next attempt uses the next peer.
//!
//! A source first has a fixed time for each reply, so that a faster one replaces it. Once every source
//! has failed, the slow link is probably this node's, and a transfer lasts while its bytes arrive.
//! Transfers whose pieces have timed out also share a limit for the whole node, because many
//! connections on a slow link lose so many packets that some receive nothing.
//!
//! While a reply is overdue, a hedged transfer asks another source within the fixed time, because
//! that source can have recovered. The first transfer to complete cancels the other.
//!
//! A replica that cannot continue accepts a peer's damaged files, but only after it has asked every
//! other reachable peer for intact ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use tailfold_health::PeerView;
use tailfold_protocol::{
    ConnectionId, GroupId, LogIndex, MonotonicTime, NodeId, Role,
    machine::{JobClass, Network},
    replication::TransferMessage,
};
use tailfold_shard_state::WorkloadTable;
use tailfold_storage::{CheckpointImport, LoadedImport, PieceId, StorageError};

use super::{exports::send_transfer_message, pending_job::PendingJob};
use crate::{
    lane_io::{LaneInfo, Peers, ServiceIo},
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

/// One more for a hedged transfer, which slow transfers would otherwise exclude.
fn get_fetch_limit(is_hedged: bool) -> usize {
    MAX_CONCURRENT_FETCHES + usize::from(is_hedged)
}

/// One of a node's limited number of transfers that follow the timeout of a piece.
struct SlowFetchPermit(Arc<AtomicUsize>);

impl SlowFetchPermit {
    fn try_acquire(fetch_count: &Arc<AtomicUsize>, is_hedged: bool) -> Option<Self> {
        let increment = |count| (count < get_fetch_limit(is_hedged)).then_some(count + 1);
        fetch_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment).ok()?;
        Some(Self(fetch_count.clone()))
    }
}

impl Drop for SlowFetchPermit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

struct Fetch {
    group: GroupId,
    source: NodeId,
    min_index: LogIndex,
    /// Whether the replica cannot continue, and no other source is left to try.
    accepts_damage: bool,
    connection: ConnectionId,
    stage: Stage,
    started_at: MonotonicTime,
    /// The end of the fixed time for the current reply.
    deadline: MonotonicTime,
    /// Replaces `deadline` if it is later. Received bytes extend it, unless the transfer `is_hedged`.
    progress_deadline: MonotonicTime,
    /// Whether it started beside an overdue transfer of its group.
    is_hedged: bool,
    /// The bytes that `connection` had received at the last poll.
    received_bytes: u64,
    _permit: Option<SlowFetchPermit>,
}

impl Fetch {
    /// Returns whether the transfer continues only because its bytes are arriving.
    fn is_overdue(&self, now: MonotonicTime) -> bool {
        matches!(self.stage, Stage::AwaitingManifest(_) | Stage::AwaitingPiece(..))
            && (self.deadline..self.progress_deadline).contains(&now)
    }
}

/// The failed transfers since a replica began to need a checkpoint.
#[derive(Default)]
struct Attempts {
    /// When each source last failed.
    failure_times: BTreeMap<NodeId, MonotonicTime>,
    /// The sources that have sent a damaged file.
    damaged_sources: BTreeSet<NodeId>,
    has_piece_timeout: bool,
    next_start_at: MonotonicTime,
}

impl Attempts {
    fn clear_failures(&mut self) {
        *self = Self { next_start_at: self.next_start_at, ..Self::default() };
    }

    /// Returns the reachable source whose last failure is the oldest, and whether `replica` accepts
    /// damaged files from it. Excludes `current_source`, whose transfer can still yield intact files.
    fn select_source(
        &self,
        lane: &LaneInfo,
        peers: &mut Peers,
        replica: &mut Replica,
        current_source: Option<NodeId>,
    ) -> Option<(NodeId, bool)> {
        let mut sources = replica.list_checkpoint_sources();
        if replica.needs_replacement() && !self.damaged_sources.is_empty() {
            // Only the checkpoint names the current voters, so any node can be one.
            let nodes = lane.map.list_nodes(Role::Log).map(|(node, _)| node);
            sources.extend(nodes.filter(|node| *node != lane.get_node_id()));
            sources.iter().for_each(|node| peers.require_link(*node));
        }
        sources.retain(|node| peers.get_health(*node).is_some() && Some(*node) != current_source);
        let source = *sources.iter().min_by_key(|node| self.failure_times.get(node))?;
        // A voter with one reachable peer can be needed for the majority, and does not copy twice.
        let is_last_source = self.damaged_sources.contains(&source)
            || (replica.get_raft().is_voter() && sources == [source]);
        // Entries that it has yet to apply or flush can still yield an intact copy.
        let is_settled = replica.get_raft().get_next_committed_entry().is_none()
            && !replica.get_store().is_flushing();
        let accepts_damage = replica.needs_replacement()
            && current_source.is_none()
            && (replica.get_store().has_damage() || (is_settled && is_last_source));
        Some((source, accepts_damage))
    }
}

#[derive(Default)]
pub struct Fetcher {
    /// At most two for each group.
    fetches: BTreeMap<ConnectionId, Fetch>,
    attempts: BTreeMap<GroupId, Attempts>,
    /// The earliest time at which the rate limit permits another request.
    resume_at: MonotonicTime,
}

impl Fetcher {
    /// Returns the group whose checkpoint is being fetched on `connection`.
    pub fn find_group(&self, connection: ConnectionId) -> Option<GroupId> {
        self.fetches.get(&connection).map(|fetch| fetch.group)
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        if let Some(fetch) = self.fetches.get_mut(&connection)
            && !matches!(fetch.stage, Stage::Loading(_))
        {
            fetch.stage = Stage::Failed("the connection was closed".into());
        }
    }

    pub fn cancel_fetch(&mut self, network: &mut dyn Network, group: GroupId) {
        for (connection, _) in self.fetches.extract_if(.., |_, fetch| fetch.group == group) {
            network.close(connection);
        }
    }

    /// Starts fetches for the replicas that need one, those that have waited longest first.
    pub fn start_fetches(
        &mut self,
        lane: &LaneInfo,
        peers: &mut Peers,
        network: &mut dyn Network,
        replicas: &mut BTreeMap<GroupId, Replica>,
    ) {
        let now = lane.now.monotonic;
        let needs = replicas.iter_mut().filter_map(|(group, replica)| {
            let attempts = self.attempts.entry(*group).or_default();
            let mut fetches = self.fetches.values().filter(|fetch| fetch.group == *group);
            let current = fetches.next();
            if fetches.next().is_some() || current.is_some_and(|fetch| !fetch.is_overdue(now)) {
                return None;
            }
            let Some(min_index) = replica.get_needed_checkpoint_index() else {
                attempts.clear_failures();
                return None;
            };
            let current_source = current.map(|fetch| fetch.source);
            let (source, accepts_damage) =
                attempts.select_source(lane, peers, replica, current_source)?;
            // The interval between a source's hedged transfers doubles, so that few of them share
            // the link if it is this node's that is slow.
            let hedge_at = current.map(|fetch| {
                let failed_at = attempts.failure_times.get(&source).copied().unwrap_or_default();
                failed_at + failed_at.duration_since(fetch.started_at)
            });
            Some((
                hedge_at.unwrap_or(attempts.next_start_at),
                *group,
                min_index,
                accepts_damage,
                current.is_some(),
                lane.map.get_target(source, lane.id)?,
            ))
        });
        let mut needs: Vec<_> = needs.filter(|(start_at, ..)| *start_at <= now).collect();
        needs.sort_by_key(|(start_at, ..)| *start_at);
        for (_, group, min_index, accepts_damage, is_hedged, target) in needs {
            if self.fetches.len() >= get_fetch_limit(is_hedged) {
                continue;
            }
            let is_slow = is_hedged || self.attempts[&group].has_piece_timeout;
            let permit = is_slow
                .then(|| SlowFetchPermit::try_acquire(&lane.node.slow_fetch_count, is_hedged))
                .flatten();
            if is_slow && permit.is_none() {
                continue;
            }
            tracing::debug!(%group, %min_index, source = %target.node, "fetching a checkpoint");
            let (connection, stage) = (network.connect(&target), Stage::Starting(now));
            let deadline = now + REPLY_TIMEOUT;
            let source = target.node;
            let fetch = Fetch {
                group,
                source,
                min_index,
                accepts_damage,
                connection,
                stage,
                started_at: now,
                deadline,
                progress_deadline: deadline,
                is_hedged,
                received_bytes: 0,
                _permit: permit,
            };
            self.fetches.insert(connection, fetch);
        }
    }

    pub fn handle_reply(
        &mut self,
        lane: &LaneInfo,
        connection: ConnectionId,
        replica: &mut Replica,
        reply: TransferMessage,
    ) {
        let Some(fetch) = self.fetches.get_mut(&connection) else { return };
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
        for connection in Vec::from_iter(self.fetches.keys().copied()) {
            let Some(mut fetch) = self.fetches.remove(&connection) else { continue };
            let group = fetch.group;
            let replica = replicas.get_mut(&group).expect("a removal cancels the fetch");
            let received_bytes = io.network.get_received_bytes(fetch.connection);
            let is_retry = (self.attempts.get(&group))
                .is_some_and(|attempts| attempts.failure_times.contains_key(&fetch.source));
            // `NotReady` replies are no progress.
            if std::mem::replace(&mut fetch.received_bytes, received_bytes) != received_bytes
                && is_retry
                && !fetch.is_hedged
                && !matches!(fetch.stage, Stage::Starting(_))
            {
                fetch.progress_deadline = now + REPLY_TIMEOUT;
            }
            let stage = std::mem::replace(&mut fetch.stage, Stage::Completed);
            fetch.stage = self.advance_stage(io, (group, replica), &mut fetch, stage)?;
            let attempts = self.attempts.entry(group).or_default();
            match &fetch.stage {
                Stage::Completed => {
                    *attempts = Attempts { next_start_at: now, ..Attempts::default() };
                    self.cancel_fetch(io.network, group);
                }
                Stage::Failed(reason) => {
                    tracing::info!(%group, reason, "a checkpoint transfer failed and will be retried");
                    attempts.failure_times.insert(fetch.source, now);
                    attempts.next_start_at = now + RETRY_DELAY;
                }
                _ => {
                    self.fetches.insert(connection, fetch);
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
                Some(Err(error)) => {
                    if matches!(error, StorageError::Corrupt { .. }) {
                        self.attempts
                            .entry(group)
                            .or_default()
                            .damaged_sources
                            .insert(fetch.source);
                    }
                    Stage::Failed(error.to_string())
                }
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
            stage if now >= fetch.deadline.max(fetch.progress_deadline) => {
                self.attempts.entry(group).or_default().has_piece_timeout |=
                    matches!(stage, Stage::AwaitingPiece(..));
                Stage::Failed("the peer did not reply in time".into())
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_fetch_waits_for_a_permit_of_the_node() {
        let fetch_count = Arc::default();
        let acquire_permit = || SlowFetchPermit::try_acquire(&fetch_count, false);
        let mut permits = Vec::from_iter(std::iter::from_fn(acquire_permit).take(100));
        assert_eq!(permits.len(), MAX_CONCURRENT_FETCHES);
        let hedged_permit = SlowFetchPermit::try_acquire(&fetch_count, true).unwrap();
        assert!(SlowFetchPermit::try_acquire(&fetch_count, true).is_none());
        drop(hedged_permit);
        permits.pop();
        assert!(acquire_permit().is_some());
    }
}
