//! The client's protocol logic, without I/O. Results are delivered to callbacks, each exactly once
//! unless the core is dropped first. A submission takes effect in the next `poll`.

#![warn(clippy::disallowed_methods, reason = "the simulator runs it")]

mod batch;
mod clock;
mod context;
mod idle_positions;
mod producer;
mod producers;
mod requests;
mod router;
mod send_interval;
mod shard_probes;
mod subscriptions;
mod wait_reporter;

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use tailfold_protocol::{
    Error, GroupId, MonotonicTime, Now, RequestId,
    access::Token,
    cluster::ClusterMap,
    machine::{Event, Network, StateMachine},
    message::{Message, Request, Response},
    metadata::MetadataResponse,
    shard::{ShardRequest, ShardResponse},
    time::select_earliest,
    wait::{BATCH_REPORT_INTERVAL, BatchWait},
};

pub use self::{
    batch::{AppendCallback, FailureFlag, ShardAppend, TARGET_BATCH_RECORDS},
    requests::{Recipient, ResponseCallback, RetryPolicy},
    subscriptions::{OutputChunk, OutputSink, ShardSubscription, SubscriptionId},
    wait_reporter::MIN_REPORTED_WAIT,
};
use self::{
    clock::CoreClock,
    context::{Context, Owner},
    producers::Producers,
    requests::Requests,
    router::Router,
    subscriptions::Subscriptions,
    wait_reporter::WaitReporter,
};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
pub const DEFAULT_MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(8);

/// The settings of a [`ClientCore`].
#[derive(Clone, Debug)]
pub struct CoreConfig {
    pub token: Option<Token>,
    /// How long an append or a subscription is retried before it fails.
    pub timeout: Duration,
    pub max_flush_interval: Duration,
    /// See [`crate::ClientConfig::stops_at_key_conflict`].
    pub stops_at_key_conflict: bool,
    /// See [`crate::ClientConfig::omits_freezes`].
    pub omits_freezes: bool,
}

impl Default for CoreConfig {
    fn default() -> Self {
        Self {
            token: None,
            timeout: DEFAULT_TIMEOUT,
            max_flush_interval: DEFAULT_MAX_FLUSH_INTERVAL,
            stops_at_key_conflict: false,
            omits_freezes: false,
        }
    }
}

/// Routes, batches and retries the requests, appends and subscriptions of one event loop.
pub struct ClientCore {
    clock: CoreClock,
    router: Router,
    requests: Requests,
    producers: Producers,
    subscriptions: Subscriptions,
    wait_reporter: WaitReporter,
    request_count: u64,
    route_change_count: u64,
    is_stopping: bool,
}

impl ClientCore {
    pub fn new(config: CoreConfig, cluster_map: Arc<ClusterMap>) -> Self {
        Self {
            clock: CoreClock::new(config.omits_freezes),
            producers: Producers::new(config.clone()),
            router: Router::new(cluster_map, config.token),
            requests: Requests::default(),
            subscriptions: Subscriptions::new(config.timeout),
            wait_reporter: WaitReporter::default(),
            request_count: 0,
            route_change_count: 0,
            is_stopping: false,
        }
    }

    pub fn get_cluster_map(&self) -> &Arc<ClusterMap> {
        self.router.get_cluster_map()
    }

    /// Returns a count that increases before a request is sent to another leader or connection.
    pub fn count_route_changes(&self) -> u64 {
        self.route_change_count
    }

    /// Returns the map if a node has sent a newer one since the last call.
    pub fn take_cluster_map_update(&mut self) -> Option<Arc<ClusterMap>> {
        self.router.take_cluster_map_update()
    }

    /// Sends `request`, and retries it after transient failures until `timeout`.
    pub fn submit_request(
        &mut self,
        now: Now,
        recipient: Recipient,
        request: Request,
        policy: impl Into<RetryPolicy>,
        callback: ResponseCallback,
    ) {
        self.requests.submit_request(
            self.clock.read_time(now),
            recipient,
            request,
            policy.into(),
            (callback, None),
        );
    }

    /// Like [`Self::submit_request`] for a read of a shard. It is cancelled, without a call of
    /// `callback`, once `caller` has no strong reference. Call [`Self::remove_cancelled_reads`] then.
    pub(crate) fn submit_read(
        &mut self,
        now: Now,
        recipient: Recipient,
        request: Request,
        policy: RetryPolicy,
        (callback, caller): (ResponseCallback, Weak<()>),
    ) {
        self.requests.submit_request(
            self.clock.read_time(now),
            recipient,
            request,
            policy,
            (callback, Some(caller)),
        );
    }

    pub(crate) fn remove_cancelled_reads(&mut self, now: Now) {
        self.requests.schedule_cancellation(self.clock.read_time(now));
    }

    /// Appends records that all belong to `shard`, after the earlier ones with the same `failure_flag`,
    /// or without one and of the same application. The caller bounds the size of its unfinished appends.
    pub fn submit_append(&mut self, now: Now, shard: GroupId, append: ShardAppend) {
        self.producers.submit_append(self.clock.read_time(now), shard, append);
    }

    /// Reports a batch that the caller retries itself. The core reports its own appends.
    pub fn report_wait(&mut self, wait: BatchWait) {
        self.wait_reporter.record_wait(wait);
    }

    fn submit_wait_report(&mut self, now: MonotonicTime) {
        let waits = self.producers.list_waits(now).chain(self.requests.list_waits(now));
        waits.for_each(|wait| self.wait_reporter.record_wait(wait));
        let (shard, waits) = self.wait_reporter.take_report(self.router.get_cluster_map());
        for wait in waits {
            let request = Request::Shard(ShardRequest::ReportWait(wait));
            let policy = BATCH_REPORT_INTERVAL.into();
            // A lasting wait is reported again.
            self.requests.submit_request(
                now,
                Recipient::Leader(shard),
                request,
                policy,
                (Box::new(drop), None),
            );
        }
    }

    /// Streams a shard's outputs to `subscription.sink`. The caller chooses a unique `id`.
    pub fn subscribe(&mut self, id: SubscriptionId, subscription: ShardSubscription) {
        self.subscriptions.subscribe(id, subscription);
    }

    /// Reports that the subscriber has consumed `credit_bytes` of output batches.
    pub fn add_credit(&mut self, id: SubscriptionId, credit_bytes: u32) {
        self.subscriptions.add_credit(id, credit_bytes);
    }

    pub fn unsubscribe(&mut self, id: SubscriptionId) {
        self.subscriptions.unsubscribe(id);
    }
}

impl StateMachine for ClientCore {
    fn handle_event(&mut self, now: Now, event: Event, network: &mut dyn Network) {
        let now = self.clock.read_time(now);
        let event = self.router.decode_event(event, network);
        let Event::Message { connection, message: Message::Response { id, result }, .. } = event
        else {
            return self.router.handle_event(now, event, network);
        };
        if let Ok(Response::Metadata(
            MetadataResponse::ClusterMap(map) | MetadataResponse::Changed(map),
        )) = &result
        {
            self.router.update_cluster_map(map.clone());
        }
        let context = &mut Context {
            now,
            network,
            router: &mut self.router,
            request_count: &mut self.request_count,
        };
        let owner = Owner::from_request_id(id);
        if let Owner::Subscription(shard) = owner {
            self.subscriptions.record_response(shard, &result);
            if let Ok(Response::Shard(ShardResponse::IdlePosition { position, excluded })) = result
            {
                return self.subscriptions.handle_idle_position(
                    shard,
                    (connection, id),
                    position,
                    excluded,
                );
            }
        }
        match owner {
            Owner::Request => self.requests.handle_response(context, id, result),
            Owner::Subscription(_) if self.subscriptions.is_current(id) => {
                self.subscriptions.handle_response(context, id, result);
            }
            // The leader ignores an `Unsubscribe` that arrives before its first response.
            Owner::Subscription(group) if result.is_ok() => {
                let request = Request::Shard(ShardRequest::Unsubscribe { subscription: id });
                network.send(connection, &Message::Request { id: RequestId(0), group, request });
            }
            Owner::Subscription(_) => {}
            Owner::Producer(shard) => {
                if result.is_ok() {
                    context.router.record_commit(shard, now);
                }
                self.producers.handle_response(context, shard, id, result);
            }
        }
    }

    fn poll(&mut self, now: Now, network: &mut dyn Network) -> Option<MonotonicTime> {
        let now = self.clock.read_time(now);
        self.router.set_time(now);
        self.router.send_changed_placements(network);
        if self.wait_reporter.is_due(now) {
            self.submit_wait_report(now);
        }
        let has_route_changed = self.router.take_route_change();
        self.route_change_count += u64::from(has_route_changed);
        let context = &mut Context {
            now,
            network,
            router: &mut self.router,
            request_count: &mut self.request_count,
        };
        let mut deadline = self.producers.poll(context);
        deadline = select_earliest(deadline, self.requests.poll(context, has_route_changed));
        deadline = select_earliest(deadline, self.subscriptions.poll(context, has_route_changed));
        let is_busy = !self.producers.is_idle() || !self.requests.is_idle();
        deadline = select_earliest(deadline, self.wait_reporter.schedule_report(now, is_busy));
        self.clock.schedule_poll(select_earliest(deadline, self.router.poll(now, network)))
    }

    fn begin_shutdown(&mut self, _now: Now) {
        self.is_stopping = true;
    }

    fn is_stopped(&self) -> bool {
        self.is_stopping && self.producers.is_idle()
    }
}

/// Returns whether the same request can succeed later without any action of the caller.
fn is_transient(error: &Error, failure_count: u32) -> bool {
    match error {
        Error::NotLeader { .. }
        | Error::OutcomeUnknown(_)
        | Error::Unavailable(_)
        | Error::ArchiveUnavailable(_)
        | Error::Overloaded(_) => true,
        // A node learns a new token shortly after its creator does. Eight attempts take 0.2 s.
        Error::Unauthenticated => failure_count < 8,
        _ => false,
    }
}

/// Returns the delay before the attempt that follows `failure_count` consecutive failures.
fn compute_backoff(failure_count: u32) -> Duration {
    Duration::from_millis(1 << failure_count.min(6))
}
