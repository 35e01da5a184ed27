//! Holds the commands that save inputs until their tenant has a turn and credit, and until their
//! idempotency keys are looked up. Appends, Kafka parts, redrives, timers and messages all pass here.
//!
//! A producer's appends keep their order, whatever their applications. One that waits for a lookup
//! delays no other producer.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use hashbrown::HashSet;
use tailfold_flow_control::{
    FairQueue, Isolation, LARGE_RECORD_BYTES, Shares, Tenant, WindowCharge, WorkClass, WorkSize,
};
use tailfold_protocol::{
    AppId, ConnectionId, Digest, Error, MonotonicTime, ProducerId,
    kafka::{KafkaCommand, StreamId},
    machine::Executor,
    records::AppendRecord,
    relay::Delivery,
};
use tailfold_service::Requester;
use tailfold_shard_state::{
    Command, FileSearch, KeyLookup, ShardState, fingerprint_key, fingerprint_workload,
};
use tailfold_storage::GroupStore;

use crate::key_reader::KeyReader;

/// A tenant that waits for its rate limit is refused at this cost, so that no queued request times out.
const MAX_DELAYED_COST: u64 = 5 << 20;
/// A retry is compared with this many of its tenant's queued commands.
const MAX_COMPARED_COUNT: usize = 64;
/// A workload without progress for this long can have been evicted.
const IDLE_DURATION: Duration = Duration::from_secs(1);
/// A tenant's queue is refused after this wait, before a client's attempt times out.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer wait is reported as throttling.
const QUEUE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The source of appends that keep their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Producer {
    Session(ProducerId),
    Kafka(StreamId),
}

/// A command that saves inputs or opens a session.
pub struct QueuedInputs {
    pub command: Command,
    /// `None` for timers.
    pub requester: Option<Requester>,
    pub tenant: Tenant,
    /// The number of inputs that count against an application's credit, which messages do not.
    pub input_count: Option<(AppId, u64)>,
    pub size: WorkSize,
    pub has_large_records: bool,
    /// For large records, from when they leave the queue.
    pub window_charge: Option<WindowCharge>,
    queued_at: MonotonicTime,
    key_fingerprints: Vec<u64>,
    lookup: KeyLookup,
}

fn list_records(command: &Command) -> impl Iterator<Item = AppendRecord<'_>> {
    let records = command.get_records().into_iter().flat_map(|records| records.iter());
    records.map(|record| record.expect("the leader validated the records"))
}

impl QueuedInputs {
    /// A batch counts for the application of its first record, and a delivery for its sender.
    pub fn new(
        queued_at: MonotonicTime,
        state: &ShardState,
        command: Command,
        requester: Option<Requester>,
        token_hash: Option<Digest>,
    ) -> Self {
        let (mut app, mut record_count, mut key_fingerprints) = (None, 0, Vec::new());
        let (mut new_workloads, mut added_cost) = (HashSet::new(), 0);
        let records = command.get_records().map_or(&[][..], |records| &records.0);
        state
            .workloads
            .visit_records(records, |record, index| {
                match index {
                    None => {
                        new_workloads.insert(fingerprint_workload(record.app, record.key));
                    }
                    Some(_) if record.idempotency_key.is_empty() => {}
                    Some(index) => {
                        let earliest_use =
                            state.find_earliest_key_use(index, record.idempotency_key);
                        added_cost += earliest_use.map_or(0, |_| WorkSize::KEY_LOOKUP_COST);
                    }
                }
                app.get_or_insert(record.app);
                record_count += 1;
                key_fingerprints.extend(fingerprint_key(record));
            })
            .expect("the leader validated the records");
        let mut tenant = Tenant { class: WorkClass::Appends, app, token_hash };
        match &command {
            Command::Redrive(redrive) => {
                (app, record_count) = (Some(redrive.app), redrive.inputs.iter().count());
                // A dismissal needs no credit.
                tenant.app = app.filter(|_| record_count > 0);
            }
            Command::Import(request) => {
                (app, tenant.app) = (Some(request.app), Some(request.app));
                for record in request.list_records() {
                    record_count += 1;
                    if state.find_workload(request.app, record.key).is_none() {
                        new_workloads.insert(fingerprint_workload(request.app, record.key));
                    }
                }
            }
            Command::FireTimers { app: owner, timers } => {
                (app, record_count) = (Some(*owner), timers.len());
                tenant = Tenant::new(WorkClass::Timers, app);
                let idle_before = state.time.saturating_sub(IDLE_DURATION);
                let idle = (timers.iter())
                    .filter(|(index, _)| state.workloads[*index].last_progress_at < idle_before);
                added_cost = idle.count() as u64 * WorkSize::IDLE_WORKLOAD_COST;
            }
            Command::DeliverMessages(Delivery { channel, messages, .. }) => {
                tenant = Tenant::new(WorkClass::Messages, Some(channel.sender));
                for message in messages.iter().flatten() {
                    record_count += 1;
                    if state.find_workload(channel.receiver, message.key).is_none() {
                        new_workloads.insert(fingerprint_workload(channel.receiver, message.key));
                    }
                }
            }
            _ => {}
        }
        let mut size = WorkSize::new(command.estimate_size_bytes(), record_count);
        size.cost += added_cost + new_workloads.len() as u64 * WorkSize::NEW_WORKLOAD_COST;
        Self {
            command,
            requester,
            tenant,
            input_count: app.map(|app| (app, record_count as u64)),
            has_large_records: record_count > 0
                && size.size_bytes >= record_count * LARGE_RECORD_BYTES,
            window_charge: None,
            size,
            queued_at,
            key_fingerprints,
            lookup: KeyLookup::default(),
        }
    }

    fn get_producer(&self) -> Option<Producer> {
        match &self.command {
            Command::Append(append) => Some(Producer::Session(append.producer)),
            Command::Kafka(KafkaCommand::AppendPart(part)) => Some(Producer::Kafka(part.stream)),
            _ => None,
        }
    }

    /// Returns whether the result of this command also answers `other`.
    fn is_retried_by(&self, other: &Self) -> bool {
        match (&self.command, &other.command) {
            (Command::Append(left), Command::Append(right)) => {
                (left.producer, left.sequence, &left.records)
                    == (right.producer, right.sequence, &right.records)
            }
            (Command::DeliverMessages(left), Command::DeliverMessages(right)) => {
                left.channel == right.channel
            }
            _ => false,
        }
    }

    /// Returns the command with the records that the lookup found.
    pub fn into_command(self) -> Command {
        self.lookup.complete_command(self.command)
    }
}

/// The tenant under which each producer's appends are queued, and their count.
#[derive(Default)]
struct QueuedProducers(hashbrown::HashMap<Producer, (Tenant, usize)>);

impl QueuedProducers {
    fn find_tenant(&self, append: &QueuedInputs) -> Option<Tenant> {
        Some(self.0.get(&append.get_producer()?)?.0)
    }

    fn add_append(&mut self, append: &QueuedInputs) {
        if let Some(producer) = append.get_producer() {
            self.0.entry(producer).or_insert((append.tenant, 0)).1 += 1;
        }
    }

    fn remove_append(&mut self, append: &QueuedInputs) {
        let Some(producer) = append.get_producer() else { return };
        let (_, count) = self.0.get_mut(&producer).expect("the append was queued");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&producer);
        }
    }
}

#[derive(Default)]
pub struct InputQueue {
    queue: FairQueue<QueuedInputs>,
    producers: QueuedProducers,
    /// The first of each waits for a file search, or for an entry that has one of its keys.
    held: BTreeMap<Producer, VecDeque<QueuedInputs>>,
    waiting_for_entry: Vec<Producer>,
    /// Were held, and precede those in `queue`.
    released: VecDeque<QueuedInputs>,
    /// The size of each tenant's appends in `held` and `released`.
    held_bytes: BTreeMap<Tenant, usize>,
    searches: FairQueue<(Producer, FileSearch)>,
    key_reader: KeyReader<Producer>,
    /// The fingerprints of the keys in each unapplied entry, and in the entry that is being built.
    unapplied_keys: VecDeque<HashSet<u64>>,
    entry_keys: HashSet<u64>,
    next_check_at: MonotonicTime,
}

impl InputQueue {
    /// Returns the size of each tenant's commands, with its application.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        let held = self.held_bytes.iter().filter_map(|(tenant, bytes)| Some((tenant.app?, *bytes)));
        self.queue.list_sizes().chain(held)
    }

    pub fn has_commands(&self, tenant: Tenant) -> bool {
        self.queue.get_first_item(tenant).is_some()
    }

    /// Returns whether every append, if there is any, waits for a job or for an entry.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.released.is_empty() && self.searches.is_empty()
    }

    /// Returns the earlier transmission that `append` replaces, if that is still queued.
    pub fn push(
        &mut self,
        now: MonotonicTime,
        isolation: &Isolation,
        mut append: QueuedInputs,
    ) -> Result<Option<Requester>, Error> {
        // Another tenant's queue could let the append overtake its predecessor in the session.
        append.tenant = self.producers.find_tenant(&append).unwrap_or(append.tenant);
        let (tenant, size) = (append.tenant, append.size);
        let is_delayed = self.queue.is_delayed(now, tenant);
        // Timers and deliveries have one transmission at a time, and saving them frees memory.
        let is_append = tenant.class == WorkClass::Appends;
        if (is_delayed || !is_append)
            && let Some(queued) = self
                .queue
                .list_items_mut(tenant)
                .take(MAX_COMPARED_COUNT)
                .find(|queued| queued.is_retried_by(&append))
        {
            return Ok(std::mem::replace(&mut queued.requester, append.requester));
        }
        let WorkSize { size_bytes, cost } = self.queue.get_tenant_size(tenant);
        let size_bytes = size_bytes + self.held_bytes.get(&tenant).unwrap_or(&0);
        let cause = if is_append && cost >= MAX_DELAYED_COST && is_delayed {
            "they exceed its share of the log node"
        } else if is_append
            && tenant.app.is_some_and(|app| !isolation.has_buffer_credit(app, size_bytes))
        {
            "they fill its share of the log node's memory"
        } else {
            self.producers.add_append(&append);
            self.queue.push(tenant, append, size);
            return Ok(None);
        };
        isolation.shares.record_throttle(now, tenant);
        Err(Error::Overloaded(format!(
            "the application has {size_bytes} bytes of appends waiting in the shard, and {cause}"
        )))
    }

    /// Removes the next append, which must then pass [`Self::check_keys`].
    pub fn pop(
        &mut self,
        now: MonotonicTime,
        shares: &Shares,
        is_admitted: impl Fn(Tenant, &QueuedInputs) -> bool,
    ) -> Option<QueuedInputs> {
        if let Some(append) = self.released.pop_front() {
            self.subtract_held_bytes(&append);
            return Some(append);
        }
        let (_, append, _) = self.queue.pop(now, shares, is_admitted)?;
        self.producers.remove_append(&append);
        Some(append)
    }

    /// Returns `append` if it can be part of the entry that is being built, and otherwise holds it.
    pub fn check_keys(
        &mut self,
        state: &ShardState,
        store: &GroupStore,
        mut append: QueuedInputs,
    ) -> Option<QueuedInputs> {
        let Some(producer) = append.get_producer() else { return Some(append) };
        let fingerprints = &append.key_fingerprints;
        if !self.held.contains_key(&producer) {
            if fingerprints.is_empty() {
                return Some(append);
            }
            let has_key = |keys: &HashSet<_>| fingerprints.iter().any(|key| keys.contains(key));
            let list_keys = || {
                list_records(&append.command)
                    .map(|record| (record.app, record.key, record.idempotency_key))
            };
            if self.unapplied_keys.iter().any(has_key) {
                self.waiting_for_entry.push(producer);
            } else if let Some(search) = append.lookup.search_memory(state, store, list_keys()) {
                let cost = search.count_keys() as u64 * WorkSize::KEY_SEARCH_COST;
                let tenant = Tenant { class: WorkClass::KeySearches, ..append.tenant };
                self.searches.push(tenant, (producer, search), WorkSize { size_bytes: 0, cost });
            } else {
                self.entry_keys.extend(fingerprints);
                return Some(append);
            }
        }
        *self.held_bytes.entry(append.tenant).or_default() += append.size.size_bytes;
        self.held.entry(producer).or_default().push_back(append);
        None
    }

    pub fn record_proposed_entry(&mut self) {
        self.unapplied_keys.push_back(std::mem::take(&mut self.entry_keys));
    }

    pub fn record_applied_entry(&mut self) {
        self.unapplied_keys.pop_front();
        for producer in std::mem::take(&mut self.waiting_for_entry) {
            self.release_appends(producer);
        }
    }

    pub fn start_searches(&mut self, now: MonotonicTime, shares: &Shares, executor: &dyn Executor) {
        while let Some((_, (producer, search), _)) = self.searches.pop(now, shares, |_, _| true) {
            self.key_reader.start_search(executor, search, producer);
        }
    }

    /// Releases the appends whose file search has finished. Returns whether there were any.
    pub fn collect_searches(&mut self, mut refuse_append: impl FnMut(Requester, Error)) -> bool {
        let released_count = self.released.len();
        while let Some((producer, result)) = self.key_reader.take_result() {
            self.release_appends(producer);
            match result {
                Ok(found) => self.released[0].lookup.found.extend(found),
                Err(error) => {
                    let append = self.released.pop_front().expect("a search has its append");
                    self.subtract_held_bytes(&append);
                    refuse_append(append.requester.expect("a client sent the keys"), error.into());
                }
            }
        }
        self.released.len() > released_count
    }

    pub fn refuse_overdue_appends(
        &mut self,
        now: MonotonicTime,
        shares: &Shares,
        mut refuse_append: impl FnMut(Requester, Error),
    ) {
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + QUEUE_CHECK_INTERVAL;
        let list_waiting = |wait| {
            self.queue.list_first_items().filter_map(move |(first, ready_at)| {
                (first.queued_at.max(ready_at) + wait <= now).then_some(first)
            })
        };
        list_waiting(QUEUE_CHECK_INTERVAL)
            .for_each(|first| shares.record_throttle(now, first.tenant));
        let tenants: BTreeSet<_> = list_waiting(QUEUE_TIMEOUT).map(|first| first.tenant).collect();
        self.retain_queued(|append| {
            let is_overdue = append.tenant.class == WorkClass::Appends && tenants.contains(&append.tenant);
            if let Some(requester) = append.requester.filter(|_| is_overdue) {
                let cause = format!(
                    "the application's appends waited {QUEUE_TIMEOUT:?} for its guests, the disks or \
                     its share of the log node"
                );
                refuse_append(requester, Error::Overloaded(cause));
            }
            !is_overdue
        });
    }

    fn retain_queued(&mut self, mut should_keep: impl FnMut(&QueuedInputs) -> bool) {
        self.queue.retain(|append| {
            let is_kept = should_keep(append);
            if !is_kept {
                self.producers.remove_append(append);
            }
            is_kept
        });
    }

    fn release_appends(&mut self, producer: Producer) {
        // `released` can have later appends of the producer.
        for append in self.held.remove(&producer).expect("the producer is held").into_iter().rev() {
            self.released.push_front(append);
        }
    }

    fn subtract_held_bytes(&mut self, append: &QueuedInputs) {
        let held_bytes = self.held_bytes.get_mut(&append.tenant).expect("the append was held");
        *held_bytes -= append.size.size_bytes;
        if *held_bytes == 0 {
            self.held_bytes.remove(&append.tenant);
        }
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        self.retain_queued(|append| {
            append.requester.is_none_or(|requester| requester.connection != connection)
        });
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        let held = self.held.into_values().flatten().chain(self.released);
        held.chain(self.queue.into_items()).filter_map(|append| append.requester)
    }
}
