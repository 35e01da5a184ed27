//! The receiving side of checkpoint transfers, for catch-up and for repair.
//!
//! Each transfer has a connection of its own and requests one piece at a time, within the node's bulk
//! budget. The store requests only what it lacks, and keeps what an interrupted transfer has received.
//! A transfer therefore simply ends when its source is silent or slow, and the next one asks another.
//!
//! A replica that cannot continue accepts a peer's damaged files, but only after it has asked every
//! other reachable peer for intact ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tailfold_health::PeerView;
use tailfold_protocol::{
    ConnectionId, GroupId, LogIndex, MonotonicTime, NodeId, Role,
    machine::{JobClass, Network},
    replication::TransferMessage,
    time::select_earliest,
};
use tailfold_shard_state::WorkloadTable;
use tailfold_storage::{CheckpointImport, ImportStep, LoadedImport, PieceId, StorageError};

use super::{copy_pacing::CopyPacing, exports::send_transfer_message, pending_job::PendingJob};
use crate::{
    lane_io::{LaneInfo, Peers, ServiceIo},
    node::NodeError,
    replica::Replica,
};

/// Several, so that a short catch-up does not wait for the copy of a whole replica.
const MAX_CONCURRENT_FETCHES: usize = 4;
/// The longest wait for the source's next message. A source whose whole piece takes longer is slow.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// A transfer leaves a slow source only for one that has been neither slow nor silent in this time.
const SOURCE_FAILURE_MEMORY: Duration = Duration::from_secs(30);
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
    /// Holds the parts that have arrived.
    AwaitingPiece(CheckpointImport, PieceId, Vec<u8>),
    /// Waits for the disk's budget.
    Received(CheckpointImport, PieceId, Bytes),
    Writing(PendingJob<Result<CheckpointImport, StorageError>>),
    Loading(PendingJob<Result<(LoadedImport, WorkloadTable), StorageError>>),
    Completed,
    Failed(String),
}

struct Fetch {
    group: GroupId,
    source: NodeId,
    min_index: LogIndex,
    /// Whether the replica cannot continue, and no other source is left to try.
    accepts_damage: bool,
    connection: ConnectionId,
    stage: Stage,
    pacing: CopyPacing,
    /// For the source's next message, while a reply is due.
    deadline: MonotonicTime,
    /// What `connection` had received at the last poll.
    received_bytes: u64,
    piece_requested_at: MonotonicTime,
    /// Whether the last piece took longer than [`REPLY_TIMEOUT`].
    is_source_slow: bool,
    /// When to continue, if the last poll found no budget.
    retry_at: Option<MonotonicTime>,
}

/// The failed transfers since a replica began to need a checkpoint.
#[derive(Default)]
struct Attempts {
    /// When each source last failed.
    failure_times: BTreeMap<NodeId, MonotonicTime>,
    /// The sources that have sent a damaged file.
    damaged_sources: BTreeSet<NodeId>,
    next_start_at: MonotonicTime,
}

impl Attempts {
    fn clear_failures(&mut self) {
        *self = Self { next_start_at: self.next_start_at, ..Self::default() };
    }

    /// Returns the reachable source whose last failure is the oldest, and whether `replica` accepts
    /// damaged files from it.
    fn select_source(
        &self,
        lane: &LaneInfo,
        peers: &mut Peers,
        replica: &mut Replica,
    ) -> Option<(NodeId, bool)> {
        let mut sources = replica.list_checkpoint_sources();
        if replica.needs_replacement() && !self.damaged_sources.is_empty() {
            // Only the checkpoint names the current voters, so any node can be one.
            let nodes = lane.map.list_nodes(Role::Log).map(|(node, _)| node);
            sources.extend(nodes.filter(|node| *node != lane.get_node_id()));
            sources.iter().for_each(|node| peers.require_link(*node));
        }
        sources.retain(|node| peers.get_health(*node).is_some());
        let source = *sources.iter().min_by_key(|node| self.failure_times.get(node))?;
        // A voter with one reachable peer can be needed for the majority, and does not copy twice.
        let is_last_source = self.damaged_sources.contains(&source)
            || (replica.get_raft().is_voter() && sources == [source]);
        // Entries that it has yet to apply or flush can still yield an intact copy.
        let is_settled = replica.get_raft().get_next_committed_entry().is_none()
            && !replica.get_store().is_flushing();
        let accepts_damage = replica.needs_replacement()
            && (replica.get_store().has_damage() || (is_settled && is_last_source));
        Some((source, accepts_damage))
    }

    /// Returns whether a reachable source other than `source` has not failed recently.
    fn has_alternative(&self, io: &ServiceIo<'_>, replica: &Replica, source: NodeId) -> bool {
        let has_failed = |node| {
            let failed_at = self.failure_times.get(&node);
            failed_at.is_some_and(|time| io.lane.now.monotonic < *time + SOURCE_FAILURE_MEMORY)
        };
        let mut sources = replica.list_checkpoint_sources().into_iter();
        sources
            .any(|node| node != source && io.peers.get_health(node).is_some() && !has_failed(node))
    }
}

#[derive(Default)]
pub struct Fetcher {
    /// At most one for each group.
    fetches: BTreeMap<ConnectionId, Fetch>,
    attempts: BTreeMap<GroupId, Attempts>,
    /// The earliest time at which `transfer_bytes_per_second` permits another request.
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
            if self.fetches.values().any(|fetch| fetch.group == *group) {
                return None;
            }
            let Some(min_index) = replica.get_needed_checkpoint_index() else {
                attempts.clear_failures();
                return None;
            };
            let (source, accepts_damage) = attempts.select_source(lane, peers, replica)?;
            let target = lane.map.get_target(source, lane.id)?;
            Some((attempts.next_start_at, *group, min_index, accepts_damage, target))
        });
        let mut needs: Vec<_> = needs.filter(|(start_at, ..)| *start_at <= now).collect();
        needs.sort_by_key(|(start_at, ..)| *start_at);
        needs.truncate(MAX_CONCURRENT_FETCHES - self.fetches.len());
        for (_, group, min_index, accepts_damage, target) in needs {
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
                pacing: CopyPacing::default(),
                deadline,
                received_bytes: 0,
                piece_requested_at: now,
                is_source_slow: false,
                retry_at: None,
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
        let now = lane.now.monotonic;
        // `NotReady` replies are no progress.
        if !matches!(reply, TransferMessage::NotReady) {
            fetch.deadline = now + REPLY_TIMEOUT;
        }
        if let TransferMessage::Piece(data) | TransferMessage::PiecePart(data) = &reply {
            let size_bytes = data.len() as u64;
            metrics::counter!("tailfold_checkpoint_bytes_fetched_total").increment(size_bytes);
        }
        fetch.stage = match (std::mem::replace(&mut fetch.stage, Stage::Completed), reply) {
            (stage, TransferMessage::KeepAlive { write_bytes_per_second }) => {
                fetch.pacing.set_write_rate(write_bytes_per_second);
                stage
            }
            (Stage::AwaitingManifest(_), TransferMessage::NotReady) => {
                Stage::Starting(now + NOT_READY_DELAY)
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
            (Stage::AwaitingPiece(import, piece, mut parts), TransferMessage::PiecePart(data)) => {
                parts.extend_from_slice(&data);
                Stage::AwaitingPiece(import, piece, parts)
            }
            (Stage::AwaitingPiece(import, piece, mut parts), TransferMessage::Piece(data)) => {
                parts.extend_from_slice(&data);
                fetch.is_source_slow = now >= fetch.piece_requested_at + REPLY_TIMEOUT;
                Stage::Received(import, piece, parts.into())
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
            fetch.pacing.poll_connection(now, io.network, connection);
            fetch.retry_at = None;
            // Without another source, a new attempt would only discard the message that is arriving.
            let received_bytes = io.network.get_received_bytes(connection);
            if std::mem::replace(&mut fetch.received_bytes, received_bytes) < received_bytes
                && matches!(fetch.stage, Stage::AwaitingPiece(..))
                && !self.attempts[&group].has_alternative(io, replica, fetch.source)
            {
                fetch.deadline = now + REPLY_TIMEOUT;
            }
            let stage = std::mem::replace(&mut fetch.stage, Stage::Completed);
            fetch.stage = self.advance_stage(io, (group, replica), &mut fetch, stage)?;
            let attempts = self.attempts.entry(group).or_default();
            match &fetch.stage {
                Stage::Completed => {
                    *attempts = Attempts { next_start_at: now, ..Attempts::default() };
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
        Ok(self.fetches.values().map(|fetch| fetch.retry_at).fold(None, select_earliest))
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
            Stage::Received(mut import, piece, data) => {
                let budget = lane.node.storage.get_bulk_budget();
                fetch.retry_at =
                    fetch.pacing.acquire_disk_bytes(budget, now, data.len() as u64).err();
                if fetch.retry_at.is_some() {
                    return Ok(Stage::Received(import, piece, data));
                }
                let write = move || import.write_piece(piece, &data).map(|()| import);
                Stage::Writing(PendingJob::spawn(&*lane.executor, JobClass::Background, write))
            }
            Stage::Writing(job) => match job.take_result() {
                Some(Ok(import)) => self.start_next_step(io, replica, fetch, import),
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
            Stage::Ready(import) => self.start_next_step(io, replica, fetch, import),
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

    fn start_next_step(
        &mut self,
        io: &mut ServiceIo<'_>,
        replica: &mut Replica,
        fetch: &mut Fetch,
        mut import: CheckpointImport,
    ) -> Stage {
        let (lane, now) = (io.lane, io.lane.now.monotonic);
        let budget = lane.node.storage.get_bulk_budget();
        let step = import.get_next_step();
        let grant = match step {
            ImportStep::WritePiece { .. }
                if std::mem::take(&mut fetch.is_source_slow)
                    && self.attempts[&fetch.group].has_alternative(io, replica, fetch.source) =>
            {
                return Stage::Failed("the peer is slow".into());
            }
            ImportStep::WritePiece { .. } if now < self.resume_at => Err(self.resume_at),
            ImportStep::WritePiece { size_bytes, .. } => {
                fetch.pacing.acquire_network_bytes(budget, now, size_bytes)
            }
            ImportStep::ReadStagedFiles { size_bytes } => {
                fetch.pacing.acquire_disk_bytes(budget, now, size_bytes)
            }
            ImportStep::Complete => Ok(()),
        };
        fetch.retry_at = grant.err();
        match step {
            _ if grant.is_err() => Stage::Ready(import),
            ImportStep::ReadStagedFiles { .. } => {
                let read = move || import.read_staged_files().map(|()| import);
                Stage::Writing(PendingJob::spawn(&*lane.executor, JobClass::Background, read))
            }
            ImportStep::WritePiece {
                piece: piece @ PieceId { file_index, piece_index },
                size_bytes,
            } => {
                let request = TransferMessage::ReadPiece { file_index, piece_index };
                send_transfer_message(io.network, fetch.connection, request);
                if let Some(rate) = lane.get_config().transfer_bytes_per_second {
                    self.resume_at =
                        now + Duration::from_micros(size_bytes * 1_000_000 / rate.max(1));
                }
                (fetch.piece_requested_at, fetch.deadline) = (now, now + REPLY_TIMEOUT);
                Stage::AwaitingPiece(import, piece, Vec::with_capacity(size_bytes as usize))
            }
            ImportStep::Complete if replica.needs_replacement() => {
                if !replica.prepare_import(import.get_checkpoint(), fetch.source) {
                    return Stage::Ready(import);
                }
                let load = move || load_workloads(import);
                Stage::Loading(PendingJob::spawn(&*lane.executor, JobClass::Foreground, load))
            }
            ImportStep::Complete => {
                let store = replica.get_store();
                select_final_stage(store.get_corruption().is_some() && store.repair_files(import))
            }
        }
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
