//! The production shard service on a single replica whose entries commit in the next round.

use std::{path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use tailfold_dispatch::DispatchConfig;
use tailfold_protocol::{
    GroupId, LogIndex, MonotonicTime, NodeId, Now, Role, Term, Timestamp,
    agent::AgentMessage,
    backup::Period,
    cluster::ClusterMap,
    codec::encode_stored_in,
    machine::{Event, Executor, Job, JobClass},
    message::Message,
    replication::ReplicaId,
};
use tailfold_service::{Consensus, Context, Service, Session};
use tailfold_shard_leader::Shard;
use tailfold_shard_state::Command;
use tailfold_storage::{
    Checkpoint, GroupStore, ManualExecutor, Storage, StoreConfig, fs::MemoryFileSystem,
};

use crate::network::{NodeNetwork, Wires};

pub const LOG: NodeId = NodeId::new(Role::Log, 0);
pub const SHARD: GroupId = GroupId(0);

#[derive(Default)]
struct SingleReplica {
    term: Term,
    uncommitted: Vec<Bytes>,
    barrier_id: Option<u64>,
    /// The start of the last round that committed every entry, and the time since then.
    committed_at: MonotonicTime,
    commit_delay: Duration,
    is_disk_full: bool,
    is_wal_exhausted: bool,
}

impl Consensus for SingleReplica {
    fn get_leading_term(&self) -> Option<Term> {
        Some(self.term)
    }

    fn get_leader(&self) -> Option<NodeId> {
        Some(LOG)
    }

    fn list_voters(&self) -> Vec<ReplicaId> {
        vec![ReplicaId { node_index: LOG.index, incarnation: ReplicaId::INITIAL_INCARNATION }]
    }

    fn get_override_count(&self) -> u32 {
        0
    }

    fn can_propose(&self) -> bool {
        true
    }

    fn get_proposal_interval(&self) -> Duration {
        Duration::ZERO
    }

    fn record_applied_inputs(&mut self, _input_count: u64) {}

    fn get_commit_latency(&self) -> Duration {
        Duration::ZERO
    }

    fn get_commit_delay(&self) -> Duration {
        self.commit_delay
    }

    fn propose_entry(&mut self, data: Bytes) -> LogIndex {
        self.uncommitted.push(data);
        LogIndex(0)
    }

    fn step_down(&mut self) {
        *self = Self { term: self.term + 1, ..Self::default() };
    }

    fn request_read_barrier(&mut self, barrier_id: u64) {
        self.barrier_id = Some(barrier_id);
    }

    fn get_majority_time(&self, now: Now) -> Option<Timestamp> {
        Some(now.wall)
    }

    fn is_time_confirmed(&self, _now: Now, _time: Timestamp) -> bool {
        true
    }

    fn get_slowdown(&self) -> Option<Period> {
        None
    }

    fn record_committed_time(&mut self, _now: MonotonicTime, _time: Timestamp) {}

    fn has_stable_majority(&self) -> bool {
        true
    }

    fn find_exhausted_wal(&self) -> Option<NodeId> {
        self.is_wal_exhausted.then_some(LOG)
    }

    fn find_full_disk(&self) -> Option<NodeId> {
        self.is_disk_full.then_some(LOG)
    }
}

pub struct LogNode {
    pub map: Arc<ClusterMap>,
    pub are_commits_paused: bool,
    /// The largest total size of the steps that have arrived in one round.
    pub max_step_bytes_per_round: usize,
    /// The store's background jobs, while its flushes are paused.
    held_jobs: Option<Vec<Job>>,
    shard: Shard,
    consensus: SingleReplica,
    leading_term: Term,
    applied_index: LogIndex,
    executor: Arc<ManualExecutor>,
}

impl LogNode {
    pub fn new(map: ClusterMap, config: DispatchConfig) -> Self {
        let executor = ManualExecutor::new();
        let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()));
        let (store, _) = GroupStore::open(
            &storage,
            Path::new("/shard"),
            SHARD,
            executor.clone(),
            0,
            &mut |_, _| Ok(()),
        )
        .unwrap();
        let mut node = Self {
            map: Arc::new(map),
            are_commits_paused: false,
            max_step_bytes_per_round: 0,
            held_jobs: None,
            shard: Shard::restore(store, None, Default::default(), config, Default::default(), 0)
                .unwrap(),
            consensus: SingleReplica { term: Term(1), ..SingleReplica::default() },
            leading_term: Term(0),
            applied_index: LogIndex(0),
            executor,
        };
        node.set_bulk_rate(MonotonicTime(0), 1 << 30);
        node
    }

    /// Replaces the controller of a real node, which raises the rate until commits are delayed.
    pub fn set_bulk_rate(&mut self, now: MonotonicTime, bytes_per_second: u64) {
        let budget = self.shard.get_store().get_storage().get_bulk_budget();
        budget.network.set_rate(now, bytes_per_second, 1.0);
        budget.disk.set_rate(now, bytes_per_second, 1.0);
    }

    pub fn propose_command(&mut self, now: Now, command: &Command) {
        let entry = encode_stored_in(self.map.active_version, &(now.wall, command)).unwrap();
        self.consensus.propose_entry(entry.into());
    }

    /// Starts a new term, and loses the uncommitted entries.
    pub fn change_leader(&mut self) {
        self.consensus.step_down();
    }

    /// Seals the memtable, and flushes none until [`Self::resume_flushes`].
    pub fn seal_without_flush(&mut self) {
        self.held_jobs.get_or_insert_default();
        let checkpoint = Checkpoint { index: self.applied_index, ..Checkpoint::default() };
        self.shard.get_store().seal(checkpoint);
    }

    pub fn fill_disk(&mut self) {
        self.consensus.is_disk_full = true;
    }

    pub fn set_wal_exhausted(&mut self, is_exhausted: bool) {
        self.consensus.is_wal_exhausted = is_exhausted;
    }

    pub fn resume_flushes(&mut self) {
        self.held_jobs.take().into_iter().flatten().for_each(|job| job());
    }

    pub fn run_round(&mut self, now: Now, wires: &mut Wires) {
        let events = std::mem::take(wires.inboxes.get_mut(&LOG).unwrap());
        let step_sizes = events.iter().map(|event| match event {
            Event::Message {
                message: Message::Agent { message: AgentMessage::Report(report), .. },
                ..
            } => report.steps.get_size_bytes(),
            _ => 0,
        });
        self.max_step_bytes_per_round = self.max_step_bytes_per_round.max(step_sizes.sum());
        let entries = match self.are_commits_paused {
            true => Vec::new(),
            false => std::mem::take(&mut self.consensus.uncommitted),
        };
        if self.consensus.uncommitted.is_empty() {
            self.consensus.committed_at = now.monotonic;
        }
        self.consensus.commit_delay = now.monotonic.duration_since(self.consensus.committed_at);
        let barrier_id = self.consensus.barrier_id.take();
        let is_new_term =
            std::mem::replace(&mut self.leading_term, self.consensus.term) != self.consensus.term;
        let executor: Arc<dyn Executor> = self.executor.clone();
        let context = &mut Context {
            now,
            node: LOG,
            group: SHARD,
            network: &mut NodeNetwork { node: LOG, wires },
            consensus: &mut self.consensus,
            executor: &executor,
            cluster_map: &self.map,
            stored_application_count: self.map.applications.len(),
        };
        if is_new_term {
            self.shard.handle_leadership_change(context);
        }
        for event in events {
            match event {
                Event::Message { connection, peer, message } => {
                    self.shard.handle_message(
                        context,
                        Session { connection, peer, token_hash: None },
                        message,
                    );
                }
                Event::Disconnected { connection, .. } => {
                    self.shard.handle_disconnection(context, connection)
                }
                Event::Connected { .. } => {}
            }
        }
        for entry in entries {
            self.applied_index = self.applied_index + 1;
            self.shard.apply_entry(context, self.applied_index, &entry).unwrap();
            // Sealing often makes the agents' reads go through segments and jobs.
            if self.applied_index.0.is_multiple_of(500) {
                self.shard
                    .get_store()
                    .seal(Checkpoint { index: self.applied_index, ..Checkpoint::default() });
            }
        }
        barrier_id.into_iter().for_each(|id| self.shard.handle_read_barrier(context, id));
        self.shard.poll(context);
        self.shard.poll_background(context);
        self.shard.get_store().poll(now.monotonic).unwrap();
        while let Some((class, job)) = self.executor.take_job() {
            match &mut self.held_jobs {
                Some(jobs) if class == JobClass::Background => jobs.push(job),
                _ => job(),
            }
        }
    }
}
