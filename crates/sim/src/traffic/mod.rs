//! The clients' appends, reads and subscriptions.

mod completions;

use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use rand::RngExt;
use tailfold_client::{
    AppendError,
    core::{OutputChunk, Recipient, ShardAppend, ShardSubscription, SubscriptionId},
};
use tailfold_protocol::{
    AppId, Error, GroupId, InputOffset, MonotonicTime, NodeId, OutputOffset, Role, Timestamp,
    message::{Request, Response},
    records::{AppendBatch, AppendRecord},
    shard::{AppendResult, ShardRequest, SubscriptionStart, WorkloadQuery, WorkloadRef},
};

use crate::{
    check::{AppendState, Tails},
    guest::{Behavior, Input},
    simulation::Simulation,
};

pub const APP: AppId = AppId(0);
const KEY_PREFIX: &str = "merchant-";

/// A read and what was known when it started.
pub struct Read {
    workload: usize,
    query: WorkloadQuery,
    earlier_tails: Tails,
    sent_at: Timestamp,
}

enum Completion {
    Append { ids: Vec<u64>, result: Result<AppendResult, AppendError> },
    Read(Read, Result<Response, Error>),
    Chunk { client: NodeId, shard: GroupId, result: Result<OutputChunk, Error> },
}

/// What a subscriber keeps across its own restarts.
struct Cursor {
    start: SubscriptionStart,
    /// The next expected offset, by workload. Cleared when the subscriber skips trimmed outputs.
    next_offsets: BTreeMap<usize, OutputOffset>,
}

pub struct Traffic {
    /// `None` while no random operations start.
    pub next_operation_at: Option<MonotonicTime>,
    /// How often a subscriber had to skip trimmed outputs.
    pub skip_count: u64,
    /// By input id, the true time of the last attempt's start and of the last acknowledgement.
    pub submission_times: BTreeMap<u64, Timestamp>,
    pub acknowledgement_times: BTreeMap<u64, Timestamp>,
    cursors: BTreeMap<(NodeId, GroupId), Cursor>,
    sender: Sender<Completion>,
    completions: Receiver<Completion>,
    pub keys: Vec<String>,
}

impl Traffic {
    pub const CLIENTS: [NodeId; 2] = [NodeId::new(Role::Gateway, 0), NodeId::new(Role::Gateway, 1)];

    pub fn new(workload_count: usize) -> Self {
        let (sender, completions) = mpsc::channel();
        let keys = (0..workload_count).map(|workload| format!("{KEY_PREFIX}{workload}")).collect();
        Self {
            next_operation_at: None,
            skip_count: 0,
            submission_times: BTreeMap::new(),
            acknowledgement_times: BTreeMap::new(),
            cursors: BTreeMap::new(),
            sender,
            completions,
            keys,
        }
    }

    /// Makes subscribers that have passed `tail` expect the outputs from it again.
    pub fn rewind_subscribers(&mut self, workload: usize, tail: OutputOffset) {
        let offsets =
            self.cursors.values_mut().filter_map(|cursor| cursor.next_offsets.get_mut(&workload));
        offsets.for_each(|offset| *offset = tail.min(*offset));
    }

    /// Returns whether every subscriber that has an output of `workload` has all below `tail`.
    pub fn has_delivered(&self, workload: usize, tail: OutputOffset) -> bool {
        let offsets = self.cursors.values().filter_map(|cursor| cursor.next_offsets.get(&workload));
        offsets.filter(|offset| **offset >= tail).count() == Self::CLIENTS.len()
    }
}

impl Simulation {
    pub fn locate_shard(&self, workload: usize) -> GroupId {
        self.world.config.initial_map.locate_shard(APP, &self.traffic.keys[workload])
    }

    /// The appends of the client's previous process have no result.
    pub fn handle_client_start(&mut self, client: NodeId) {
        for append in self
            .history
            .appends
            .iter_mut()
            .filter(|append| append.state == AppendState::InFlight { client })
        {
            (append.state, append.may_be_saved) = (AppendState::Failed, true);
        }
        self.world.config.initial_map.list_shards().for_each(|shard| self.subscribe(client, shard));
    }

    fn subscribe(&mut self, client: NodeId, shard: GroupId) {
        let new_cursor =
            || Cursor { start: SubscriptionStart::Earliest, next_offsets: BTreeMap::new() };
        let start =
            self.traffic.cursors.entry((client, shard)).or_insert_with(new_cursor).start.clone();
        let sender = self.traffic.sender.clone();
        let sink =
            Box::new(move |result| drop(sender.send(Completion::Chunk { client, shard, result })));
        let credit_bytes = self.world.scheduler.draw_item(&[100, 1 << 20]);
        let subscription = ShardSubscription {
            includes_imported: false,
            shard,
            app: APP,
            key_prefix: String::new(),
            start,
            credit_bytes,
            sink,
        };
        if let Some((core, _)) = self.world.access_client(client) {
            core.subscribe(SubscriptionId(shard.0.into()), subscription);
        }
    }

    pub fn start_due_operation(&mut self) {
        let scheduler = &mut self.world.scheduler;
        if self.traffic.next_operation_at.is_none_or(|time| time > scheduler.now) {
            return;
        }
        let gap =
            scheduler.draw_duration(Duration::from_micros(200), self.profile.max_operation_gap);
        self.traffic.next_operation_at = Some(scheduler.now + gap);
        if self.profile.variant.has_transfers() && scheduler.random.random_bool(0.5) {
            return self.start_transfer_operation();
        } else if self.profile.variant.has_payments() && scheduler.random.random_bool(0.7) {
            return self.start_payment_operation();
        } else if self.profile.variant.has_tables() && scheduler.random.random_bool(0.5) {
            return self.start_table_operation();
        } else if self.profile.variant.has_accounts() && scheduler.random.random_bool(0.7) {
            return self.start_account_operation();
        }
        let client = scheduler.draw_item(&Traffic::CLIENTS);
        // The lower of two draws makes the first workloads hot and the last ones dormant.
        let [first, second] =
            [(); 2].map(|()| scheduler.random.random_range(0..self.profile.workload_count));
        let workload = first.min(second);
        match scheduler.random.random_range(0..10) {
            0..5 => {
                let mut behaviors = vec![
                    Behavior::EmitNothing,
                    Behavior::EmitNothing,
                    Behavior::EmitOnce,
                    Behavior::EmitOnce,
                    Behavior::EmitTwice,
                ];
                behaviors.extend(scheduler.random.random_bool(0.3).then_some(Behavior::Trap));
                let count = scheduler.draw_item(&[1, 1, 2, 5]);
                let behaviors: Vec<_> =
                    (0..count).map(|_| scheduler.draw_item(&behaviors)).collect();
                self.append_inputs(client, workload, &behaviors);
            }
            5 => self.retry_appends(client),
            _ => self.start_random_read(client, workload),
        }
    }

    /// Appends one new input for each behavior, and returns their ids.
    pub fn append_inputs(
        &mut self,
        client: NodeId,
        workload: usize,
        behaviors: &[Behavior],
    ) -> Vec<u64> {
        self.append_padded_inputs(client, workload, behaviors, &[0, 20, 200])
    }

    /// Each input has one of `padding_sizes`, in bytes.
    pub fn append_padded_inputs(
        &mut self,
        client: NodeId,
        workload: usize,
        behaviors: &[Behavior],
        padding_sizes: &[usize],
    ) -> Vec<u64> {
        let mut ids = Vec::new();
        for behavior in behaviors {
            let scheduler = &mut self.world.scheduler;
            let id = self.history.appends.len() as u64;
            let input = Input {
                id,
                behavior: *behavior,
                padding_bytes: scheduler.draw_item(padding_sizes),
            };
            // An input with an unknown outcome can be trimmed before any read sees it. With a key,
            // a retry reports its offset.
            let has_key = self.profile.short_audit_horizon.is_some()
                || scheduler.random.random_bool(self.profile.idempotency_key_probability);
            self.history.record_append(workload, input, has_key, self.get_true_time());
            ids.push(id);
        }
        self.send_append(client, ids.clone());
        ids
    }

    /// Resends every failed append that is safe to resend.
    pub fn retry_appends(&mut self, client: NodeId) {
        for id in 0..self.history.appends.len() {
            let append = &self.history.appends[id];
            if append.state == AppendState::Failed && append.has_idempotency_key {
                self.send_append(client, vec![id as u64]);
            }
        }
    }

    /// `ids` belong to one workload.
    fn send_append(&mut self, client: NodeId, ids: Vec<u64>) {
        let workload = self.history.appends[ids[0] as usize].workload;
        let shard = self.locate_shard(workload);
        let time = self.get_true_time();
        self.traffic.submission_times.extend(ids.iter().map(|id| (*id, time)));
        let Some((core, now)) = self.world.access_client(client) else { return };
        let mut records = AppendBatch::default();
        for id in &ids {
            let append = &mut self.history.appends[*id as usize];
            append.state = AppendState::InFlight { client };
            let idempotency_key =
                if append.has_idempotency_key { &id.to_le_bytes()[..] } else { &[] };
            let (key, data) = (&self.traffic.keys[append.workload], &append.input.encode());
            records.push(&AppendRecord { app: APP, key, idempotency_key, data });
        }
        let (sender, record_count) = (self.traffic.sender.clone(), ids.len());
        let callback =
            Box::new(move |result| drop(sender.send(Completion::Append { ids, result })));
        core.submit_append(
            now,
            shard,
            ShardAppend {
                app: APP,
                author: crate::authors::select_author(&self.traffic.keys[workload])
                    .filter(|_| self.profile.has_authors),
                records,
                record_count,
                failure_flag: None,
                callback,
            },
        );
    }

    fn start_random_read(&mut self, client: NodeId, workload: usize) {
        let tails = self.history.workloads[workload].tails;
        let now = self.get_true_time();
        let shard = self.locate_shard(workload);
        let log_nodes = self.world.list_nodes(Role::Log);
        let scheduler = &mut self.world.scheduler;
        let distance = scheduler.draw_item(&[1, 1, 10, 1_000]);
        let limit = scheduler.draw_item(&[1, 20]);
        let query = match scheduler.random.random_range(0..5) {
            0 => WorkloadQuery::Inputs {
                from: InputOffset(tails.input.0.saturating_sub(distance)),
                limit,
            },
            1 => {
                let wait = Duration::from_millis(scheduler.draw_item(&[0, 50]));
                WorkloadQuery::Outputs {
                    from: OutputOffset(tails.output.0.saturating_sub(distance)),
                    limit,
                    wait,
                }
            }
            2 => {
                let age =
                    scheduler.draw_duration(Duration::from_millis(1), Duration::from_secs(30));
                WorkloadQuery::OffsetAtTime { time: Some(now.saturating_sub(age)) }
            }
            _ => WorkloadQuery::Describe,
        };
        // A client that follows announcements would rarely ask a deposed leader.
        let replica = Recipient::Replica(shard, scheduler.draw_item(&log_nodes));
        let recipient = scheduler.draw_item(&[replica, Recipient::Leader(shard)]);
        self.start_read(client, recipient, workload, query);
    }

    pub fn describe_all_workloads(&mut self, node: NodeId) {
        for workload in 0..self.profile.workload_count {
            let recipient = Recipient::Replica(self.locate_shard(workload), node);
            self.start_read(Traffic::CLIENTS[0], recipient, workload, WorkloadQuery::Describe);
        }
    }

    fn start_read(
        &mut self,
        client: NodeId,
        recipient: Recipient,
        workload: usize,
        query: WorkloadQuery,
    ) {
        let (read, request) = self.prepare_read(workload, query);
        let sender = self.traffic.sender.clone();
        let callback = Box::new(move |result| drop(sender.send(Completion::Read(read, result))));
        if let Some((core, now)) = self.world.access_client(client) {
            core.submit_request(now, recipient, request, self.profile.client_timeout, callback);
        }
    }

    pub fn prepare_read(&self, workload: usize, query: WorkloadQuery) -> (Read, Request) {
        let reference = WorkloadRef::Key { app: APP, key: self.traffic.keys[workload].clone() };
        let request =
            Request::Shard(ShardRequest::Read { workload: reference, query: query.clone() });
        let earlier_tails = self.history.workloads[workload].tails;
        (Read { workload, query, earlier_tails, sent_at: self.get_true_time() }, request)
    }
}
