//! Streams an application's outputs to subscribers in commit order.
//!
//! A subscription at the tail copies from its feed. One that is behind reads from the store, and
//! only while it has credit, so a subscriber that does not read costs no memory and no time. Each poll
//! serves the feeds first, and does a bounded amount of either.
//!
//! # Invariants
//!
//! - Every matching output below `next_sequence` has been sent exactly once.
//! - No output below `first_unexpired` is sent. A matching one ends the subscription.
//! - A subscription with credit is in exactly one of `deliveries`, `reads`, `reader`, `blocked` and
//!   its feed's `waiting`. The last is also what it means not to be in `busy`.

mod feeds;
mod subscription;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::{Bound, Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use tailfold_flow_control::{FairQueue, Isolation, Tenant, WorkClass, WorkSize};
use tailfold_protocol::{
    ConnectionId, Error, MonotonicTime, OutputSequence, RequestId, Timestamp,
    access::Action,
    cluster::ClusterMap,
    records::{KeyedOutputBatch, OutputRecord},
    shard::ShardResponse,
    time::select_earliest,
    version::FormatVersion,
};
use tailfold_service::{Context, Requester};
use tailfold_shard_state::{ShardState, Workload, restrict_position};
use tailfold_storage::{GroupStore, MAX_SEQUENCE_READ_BYTES, Query, ReadResult};

pub use self::feeds::OutputScope;
use self::{
    feeds::Feeds,
    subscription::{Subscription, build_output},
};
use crate::{reads::PendingRead, tenant_reader::TenantReader};

const MAX_DELIVERED_BYTES_PER_POLL: usize = 2 << 20;
/// What one response counts for in addition to its outputs.
const RESPONSE_OVERHEAD_BYTES: usize = 256;
/// A subscription pauses while its connection has this much queued. The limit for reads is lower,
/// so that history never queues ahead of the responses that share its connection.
const MAX_QUEUED_DELIVERY_BYTES: usize = 4 << 20;
const MAX_QUEUED_READ_BYTES: usize = 256 << 10;
/// What a read counts for before the size of its result is known.
const NOMINAL_READ_BYTES: usize = 32 << 10;
const MAX_RUNNING_READS_PER_TENANT: usize = 2;
/// A subscription that is at most this many outputs behind does not wait for older ones.
const MAX_RECENT_LAG: u64 = 1 << 16;
/// The interval at which a cursor that passed only other outputs is sent.
const CURSOR_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// A subscription that has been paused for this long is reported.
const STALL_DURATION: Duration = Duration::from_secs(2);

fn get_requester_range(connection: ConnectionId) -> RangeInclusive<Requester> {
    let [first, last] = [0, u64::MAX].map(|id| Requester { connection, id: RequestId(id) });
    first..=last
}

pub struct Subscriptions {
    isolation: Arc<Isolation>,
    by_requester: BTreeMap<Requester, Subscription>,
    /// The subscriptions that lack credit or can lack outputs. The others cost no time.
    busy: BTreeSet<Requester>,
    feeds: Feeds,
    deliveries: FairQueue<Requester>,
    reads: FairQueue<Requester>,
    reader: TenantReader<Requester>,
    /// Wait for their connection until `retry_at`.
    blocked: Vec<Requester>,
    retry_at: MonotonicTime,
    /// The shard's tail and the time when the position of the waiting subscriptions was last sent.
    last_cursors: (OutputSequence, MonotonicTime),
    /// The map in which every subscription except `unchecked` was authorized.
    authorized_map: Option<Arc<ClusterMap>>,
    unchecked: Vec<Requester>,
    /// The earliest expiry of a subscription's token.
    next_expiry: Option<Timestamp>,
}

impl Subscriptions {
    pub fn new(isolation: Arc<Isolation>) -> Self {
        Self {
            isolation,
            by_requester: BTreeMap::new(),
            feeds: Feeds::default(),
            deliveries: FairQueue::default(),
            reads: FairQueue::default(),
            reader: TenantReader::default(),
            blocked: Vec::new(),
            retry_at: MonotonicTime::default(),
            last_cursors: Default::default(),
            authorized_map: None,
            unchecked: Vec::new(),
            busy: BTreeSet::new(),
            next_expiry: None,
        }
    }

    /// See [`ShardState::resolve_subscription_start`] for `from`.
    pub fn add_subscription(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        &PendingRead { requester, session, .. }: &PendingRead,
        (scope, key_prefix): (OutputScope, String),
        from: Range<OutputSequence>,
        credit_bytes: u32,
    ) -> Result<(), Error> {
        // A client can reuse a request id. The later subscription then replaces the earlier one.
        self.remove_subscriptions(&[requester]);
        let limit = self.isolation.config.max_subscriptions_per_application;
        if self.feeds.count_subscribers(scope.app) >= limit {
            return Err(Error::QuotaExceeded(format!(
                "the application has max_subscriptions_per_application={limit} open subscriptions"
            )));
        }
        let mut subscription = Subscription {
            session,
            scope,
            feed: self.feeds.add_subscriber(scope, key_prefix, state.next_output_sequence),
            next_sequence: from.start,
            first_unexpired: from.end,
            credit_bytes: credit_bytes.into(),
            last_sent: (from.start, context.now.monotonic),
            read_limit: (credit_bytes / 64).max(1),
            read_guard: Arc::default(),
        };
        // The first response accepts the position, so it waits for the read, which needs credit.
        if from.is_empty() || credit_bytes == 0 {
            subscription.send_outputs(context, state, requester, KeyedOutputBatch::default());
        }
        self.by_requester.insert(requester, subscription);
        self.busy.insert(requester);
        self.schedule_subscription(context, state, requester);
        // The token can have been revoked while the request waited for its barrier.
        self.unchecked.push(requester);
        Ok(())
    }

    pub fn add_credit(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        requester: Requester,
        credit_bytes: u32,
    ) {
        let Some(subscription) = self.by_requester.get_mut(&requester) else { return };
        let credit_bytes = subscription.credit_bytes.saturating_add(credit_bytes.into());
        if mem::replace(&mut subscription.credit_bytes, credit_bytes) <= 0 {
            self.schedule_subscription(context, state, requester);
        }
    }

    /// `requesters` is sorted.
    pub fn remove_subscriptions(&mut self, requesters: &[Requester]) {
        let mut is_any_scheduled = false;
        for requester in requesters {
            if let Some(subscription) = self.by_requester.remove(requester) {
                self.feeds.remove_subscriber(subscription.feed, *requester);
                is_any_scheduled |= self.busy.remove(requester) && subscription.credit_bytes > 0;
            }
        }
        if is_any_scheduled {
            let is_kept = |requester: &Requester| requesters.binary_search(requester).is_err();
            self.deliveries.retain(is_kept);
            self.reads.retain(is_kept);
            self.blocked.retain(is_kept);
        }
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        let requesters = Vec::from_iter(
            self.by_requester.range(get_requester_range(connection)).map(|(key, _)| *key),
        );
        self.remove_subscriptions(&requesters);
    }

    #[inline]
    pub fn handle_output(
        &mut self,
        workload: &Workload,
        sequence: OutputSequence,
        commit_time_ms: u64,
        output: &OutputRecord<'_>,
    ) {
        self.feeds
            .push_output(workload.app, &build_output(workload, sequence, commit_time_ms, output));
    }

    pub fn get_size_bytes(&self) -> usize {
        self.feeds.get_size_bytes() + self.reader.get_running_count() * MAX_SEQUENCE_READ_BYTES
    }

    /// Returns the tenants that have a subscriber which is behind and does not read.
    pub fn list_stalled_tenants(&self, now: MonotonicTime) -> impl Iterator<Item = Tenant> {
        let without_credit = self
            .busy
            .iter()
            .map(|key| &self.by_requester[key])
            .filter(|other| other.credit_bytes <= 0);
        let paused = without_credit.chain(self.blocked.iter().map(|key| &self.by_requester[key]));
        let stalled = paused.filter(move |paused| now >= paused.last_sent.1 + STALL_DURATION);
        stalled.map(|subscription| subscription.get_tenant(WorkClass::LiveOutputs))
    }

    /// Puts a subscription that is in no queue where its position and its credit require.
    fn schedule_subscription(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        requester: Requester,
    ) {
        let subscription = &self.by_requester[&requester];
        let (from, feed) = (subscription.next_sequence, self.feeds.get_feed(subscription.feed));
        let is_in_feed = from >= feed.first_sequence.max(subscription.first_unexpired);
        let max_queued_bytes = match is_in_feed {
            true if !self.isolation.is_memory_exhausted() => MAX_QUEUED_DELIVERY_BYTES,
            _ => MAX_QUEUED_READ_BYTES,
        };
        if subscription.credit_bytes <= 0 {
        } else if context.network.get_queued_bytes(requester.connection) > max_queued_bytes {
            self.blocked.push(requester);
        } else if subscription.last_sent.0 == state.next_output_sequence {
            feed.waiting.insert(requester);
            self.busy.remove(&requester);
        } else if is_in_feed {
            let size_bytes = feed.count_bytes_from(from).min(subscription.get_batch_limit());
            let size = WorkSize::from_read(size_bytes + RESPONSE_OVERHEAD_BYTES);
            self.deliveries.push(subscription.get_tenant(WorkClass::LiveOutputs), requester, size);
        } else {
            let is_recent = state.next_output_sequence.0 - from.0 <= MAX_RECENT_LAG;
            let class = if is_recent { WorkClass::RecentOutputs } else { WorkClass::OldOutputs };
            let size = WorkSize::from_read(NOMINAL_READ_BYTES);
            self.reads.push(subscription.get_tenant(class), requester, size);
        }
    }

    /// Sends new outputs to the subscriptions at the tail, and returns the time of the next call.
    pub fn deliver_outputs(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
    ) -> Option<MonotonicTime> {
        self.end_unauthorized(context, state);
        self.by_requester.first_key_value()?;
        let (now, tail) = (context.now.monotonic, state.next_output_sequence);
        let mut requesters = self.feeds.take_waiting();
        requesters.iter().for_each(|requester| self.wake_subscription(*requester, tail));
        if self.last_cursors.0 < tail && now >= self.last_cursors.1 + CURSOR_INTERVAL {
            self.last_cursors = (tail, now);
            requesters.extend(self.send_idle_positions(context, state));
        }
        if now >= self.retry_at {
            self.retry_at = now + RETRY_INTERVAL;
            requesters.append(&mut self.blocked);
        }
        requesters
            .into_iter()
            .for_each(|requester| self.schedule_subscription(context, state, requester));
        let mut delivered_bytes = 0;
        while delivered_bytes < MAX_DELIVERED_BYTES_PER_POLL
            && let Some((tenant, requester, size)) =
                self.deliveries.pop(now, &self.isolation.shares, |_, _| true)
        {
            let size_bytes =
                self.deliver_batch(context, state, requester) + RESPONSE_OVERHEAD_BYTES;
            self.isolation.shares.reserve_excess(now, tenant, size, size_bytes);
            self.schedule_subscription(context, state, requester);
            delivered_bytes += size_bytes;
        }
        self.feeds.trim_changed_feeds();
        let deadlines = [
            self.deliveries.find_ready_time(now, &self.isolation.shares, |_, _| true),
            (self.last_cursors.0 < tail).then(|| self.last_cursors.1 + CURSOR_INTERVAL),
            (!self.blocked.is_empty()).then_some(self.retry_at),
        ];
        deadlines.into_iter().fold(None, select_earliest)
    }

    /// Skips the outputs of other feeds that a subscription has waited through, so that it never reads them.
    fn wake_subscription(&mut self, requester: Requester, tail: OutputSequence) {
        let subscription =
            self.by_requester.get_mut(&requester).expect("a waiting subscription exists");
        let feed = self.feeds.get_feed(subscription.feed);
        subscription.next_sequence =
            feed.find_next_sequence(subscription.next_sequence).unwrap_or(tail);
        self.busy.insert(requester);
    }

    /// Sends the tail to each connection once, for all its waiting subscriptions. Before wire version 5
    /// each needs its own response, so this wakes and returns them.
    fn send_idle_positions(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
    ) -> Vec<Requester> {
        let tail = state.next_output_sequence;
        let position = restrict_position(state.history.get_position(tail), state.active_version);
        let (mut woken, mut start) = (Vec::new(), Bound::Unbounded);
        while let Some((&first, _)) = self.by_requester.range((start, Bound::Unbounded)).next() {
            let range = get_requester_range(first.connection);
            start = Bound::Excluded(*range.end());
            let mut waiting =
                self.by_requester.range(range.clone()).filter(|(key, _)| !self.busy.contains(key));
            if context.network.get_wire_version(first.connection) < FormatVersion::V5 {
                for (requester, subscription) in waiting {
                    self.feeds.get_feed(subscription.feed).waiting.remove(requester);
                    woken.push(*requester);
                }
            } else if waiting.next().is_some()
                && context.network.get_queued_bytes(first.connection) <= MAX_QUEUED_DELIVERY_BYTES
            {
                let excluded = self.busy.range(range).map(|requester| requester.id).collect();
                let response = ShardResponse::IdlePosition { position: position.clone(), excluded };
                first.send_shard_result(context, Ok(response));
            }
        }
        woken.iter().for_each(|requester| self.wake_subscription(*requester, tail));
        woken
    }

    /// Returns the size of the batch.
    fn deliver_batch(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        requester: Requester,
    ) -> usize {
        let subscription =
            self.by_requester.get_mut(&requester).expect("a queued subscription exists");
        let (from, feed) = (subscription.next_sequence, self.feeds.get_feed(subscription.feed));
        if from < feed.first_sequence
            || context.network.get_queued_bytes(requester.connection) > MAX_QUEUED_DELIVERY_BYTES
        {
            return 0;
        }
        let (outputs, next_sequence) = feed.read_outputs(from, subscription.get_batch_limit());
        let size_bytes = outputs.get_size_bytes();
        subscription.next_sequence = next_sequence.unwrap_or(state.next_output_sequence);
        subscription.send_outputs(context, state, requester, outputs);
        size_bytes
    }

    /// Starts one read and sends one result, for the subscriptions that are behind. Returns the time
    /// of the next call.
    pub fn read_history(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        let (now, shares) = (context.now.monotonic, &self.isolation.shares);
        let is_admitted =
            |tenant, _: &_| self.reader.count_running(tenant) < MAX_RUNNING_READS_PER_TENANT;
        let deadline = self.reads.find_ready_time(now, shares, is_admitted);
        if let Some((tenant, requester, _)) = self.reads.pop(now, shares, is_admitted) {
            if context.network.get_queued_bytes(requester.connection) > MAX_QUEUED_READ_BYTES {
                self.blocked.push(requester);
            } else {
                let Subscription { next_sequence, read_limit, read_guard, .. } =
                    &self.by_requester[&requester];
                let query = Query::OutputsBySequence { from: *next_sequence, limit: *read_limit };
                let plan = store.plan_read(query);
                self.reader.start_query(context, plan, (tenant, read_guard), requester);
            }
        }
        let Some((tenant, requester, result)) = self.reader.take_result() else { return deadline };
        match result.and_then(|result| self.send_history(context, state, requester, result)) {
            Ok(size_bytes) => {
                let reserved = WorkSize::from_read(NOMINAL_READ_BYTES);
                self.isolation.shares.reserve_excess(now, tenant, reserved, size_bytes);
                self.schedule_subscription(context, state, requester);
            }
            Err(error) => {
                self.remove_subscriptions(&[requester]);
                requester.send_error(context, error);
            }
        }
        Some(now)
    }

    /// Returns the size of `result`.
    fn send_history(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        requester: Requester,
        result: ReadResult,
    ) -> Result<usize, Error> {
        let ReadResult::SequencedOutputs(stored) = result else {
            unreachable!("OutputsBySequence returns SequencedOutputs");
        };
        let subscription =
            self.by_requester.get_mut(&requester).expect("a removal cancels the read");
        let key_prefix = &self.feeds.get_feed(subscription.feed).key_prefix;
        subscription.send_history(context, state, requester, key_prefix, &stored)?;
        Ok(stored.get_size_bytes())
    }

    /// Ends the subscriptions of revoked and expired tokens.
    fn end_unauthorized(&mut self, context: &mut Context<'_>, state: &ShardState) {
        let map = context.cluster_map;
        let mut requesters = mem::take(&mut self.unchecked);
        let mut has_lost_rights = self.next_expiry.is_some_and(|time| state.time >= time);
        if self.authorized_map.as_ref().is_none_or(|earlier| earlier.version != map.version) {
            let earlier = self.authorized_map.replace(map.clone());
            has_lost_rights |= earlier.is_some_and(|earlier| map.can_revoke_access(&earlier));
        }
        if has_lost_rights {
            (requesters, self.next_expiry) = (self.by_requester.keys().copied().collect(), None);
        }
        requesters.sort_unstable();
        requesters.dedup();
        let mut ended = Vec::new();
        for requester in &requesters {
            let Some(Subscription { session, scope, feed, .. }) = self.by_requester.get(requester)
            else {
                continue;
            };
            let key_prefix = &self.feeds.get_feed(*feed).key_prefix;
            match (session.authorize_workloads(map, Action::ReadOutputs, scope.app, key_prefix))
                .and_then(|()| session.find_valid_grant(map, state.time))
            {
                Ok(grant) => {
                    let expires_at = grant.and_then(|grant| grant.expires_at);
                    self.next_expiry = self.next_expiry.into_iter().chain(expires_at).min();
                }
                Err(error) => {
                    requester.send_error(context, error);
                    ended.push(*requester);
                }
            }
        }
        self.remove_subscriptions(&ended);
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.by_requester.into_keys()
    }
}
