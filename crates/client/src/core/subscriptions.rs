//! Subscriptions to single shards, which resume at their position after any transient failure.
//!
//! # Invariants
//!
//! - Only responses to the latest `Subscribe` request reach the sink, so no output repeats.
//! - The sink receives at most the granted credit plus one batch for each `Subscribe` request.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_protocol::{
    AppId, ConnectionId, Error, GroupId, MonotonicTime, OutputSequence, RequestId,
    history::{BranchId, Epoch, OutputPosition},
    message::{Request, Response},
    records::KeyedOutputBatch,
    shard::{ShardRequest, ShardResponse, SubscriptionStart},
    time::select_earliest,
};

use super::{
    compute_backoff,
    context::{Context, Owner, build_request},
    idle_positions::IdlePosition,
    is_transient,
    router::{Destination, ROUTE_RETRY_INTERVAL},
    shard_probes::ShardProbes,
};
use crate::error::describe_wrong_response;

/// A sweep passes the idle positions to the sinks in at most `SWEEP_SLICE_COUNT` slices, or 5 s.
const SWEEP_SLICE_INTERVAL: Duration = Duration::from_millis(20);
const SWEEP_SLICE_COUNT: usize = 250;
const MIN_STREAMS_PER_SLICE: usize = 64;

/// Identifies a subscription within one core. The caller chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriptionId(pub u64);

/// Consecutive outputs of one shard. It can be empty and only advance `next_sequence`.
#[derive(Clone, Debug)]
pub struct OutputChunk {
    pub shard: GroupId,
    pub outputs: KeyedOutputBatch,
    pub next_sequence: OutputSequence,
    pub history: Option<BranchId>,
    pub epochs: Vec<Epoch>,
}

impl OutputChunk {
    /// Returns the position before this chunk's output at `sequence`, or after the chunk for
    /// `next_sequence`.
    pub fn get_position(&self, sequence: OutputSequence) -> OutputPosition {
        OutputPosition { sequence, history: self.history, epochs: self.epochs.clone() }
    }
}

/// Receives the chunks in order. An error ends the subscription.
pub type OutputSink = Box<dyn FnMut(Result<OutputChunk, Error>) + Send>;

/// Selects the outputs of one shard that `sink` receives.
pub struct ShardSubscription {
    pub shard: GroupId,
    pub app: AppId,
    pub key_prefix: String,
    pub includes_imported: bool,
    pub start: SubscriptionStart,
    pub credit_bytes: u32,
    pub sink: OutputSink,
}

struct Stream {
    /// `start` advances with each chunk.
    subscription: ShardSubscription,
    /// Granted and not used. Negative after a batch that exceeded it.
    credit_bytes: i64,
    /// The part of `credit_bytes` that the leader does not know.
    unsent_credit_bytes: u32,
    request: Option<(Destination, RequestId)>,
    /// That of the response from which `subscription.start` is.
    response_number: u64,
    /// Set until the current request has a response.
    deadline: Option<MonotonicTime>,
    /// Set from a failed read of the next outputs until the position advances. A leader accepts
    /// each retry before it reads, so `deadline` does not bound these failures.
    read_deadline: Option<MonotonicTime>,
    /// The end of the current attempt or backoff, while `deadline` is set.
    retry_time: MonotonicTime,
    failure_count: u32,
    last_error: Option<Error>,
}

impl Stream {
    /// Advances the stream to its shard's idle position, if that covers it.
    fn adopt_idle_position(&mut self, positions: &BTreeMap<GroupId, IdlePosition>) {
        let shard = self.subscription.shard;
        if let Some((destination, request)) = self.request.filter(|_| self.deadline.is_none())
            && let Some(idle) = positions.get(&shard)
            && idle.covers_request((destination.connection, request), self.response_number)
        {
            self.response_number = idle.response_number;
            self.advance_position(KeyedOutputBatch::default(), idle.position.clone());
        }
    }

    /// Passes `outputs`, which precede `position`, to the sink.
    fn advance_position(&mut self, outputs: KeyedOutputBatch, position: OutputPosition) {
        self.credit_bytes -= outputs.get_size_bytes() as i64;
        let start = position.clone().into();
        if self.subscription.start != start {
            (self.subscription.start, self.read_deadline) = (start, None);
        }
        if self.read_deadline.is_none() {
            (self.failure_count, self.last_error) = (0, None);
        }
        let (shard, OutputPosition { sequence, history, epochs }) =
            (self.subscription.shard, position);
        (self.subscription.sink)(Ok(OutputChunk {
            shard,
            outputs,
            next_sequence: sequence,
            history,
            epochs,
        }));
    }

    fn send_to_leader(&self, context: &mut Context<'_>, request: ShardRequest) {
        if let Some((destination, _)) = self.request {
            let mut message = build_request(self.subscription.shard, Request::Shard(request));
            context.send_request(
                destination,
                Owner::Subscription(self.subscription.shard),
                &mut message,
            );
        }
    }

    fn cancel_request(&mut self, context: &mut Context<'_>, index: &mut RequestIndex) {
        if let Some((_, subscription)) = self.request {
            self.send_to_leader(context, ShardRequest::Unsubscribe { subscription });
            index.remove(&subscription);
            (self.request, self.retry_time) = (None, context.now);
        }
    }

    fn send_request(&mut self, context: &mut Context<'_>, destination: Destination) -> RequestId {
        let ShardSubscription { shard, app, ref start, ref key_prefix, .. } = self.subscription;
        let credit_bytes = self.credit_bytes.clamp(0, u32::MAX.into()) as u32;
        let request = ShardRequest::Subscribe {
            app,
            key_prefix: key_prefix.clone(),
            start: start.clone(),
            credit_bytes,
            includes_imported: self.subscription.includes_imported,
        };
        let mut message = build_request(shard, Request::Shard(request));
        let id = context.send_request(destination, Owner::Subscription(shard), &mut message);
        self.request = Some((destination, id));
        self.unsent_credit_bytes = 0;
        self.retry_time = context.now + context.router.get_attempt_timeout(shard, destination);
        id
    }
}

type RequestIndex = BTreeMap<RequestId, SubscriptionId>;

pub(super) struct Subscriptions {
    timeout: Duration,
    streams: BTreeMap<SubscriptionId, Stream>,
    by_request: RequestIndex,
    by_shard: BTreeMap<GroupId, BTreeSet<SubscriptionId>>,
    /// Includes every stream without an accepted request. Only a route change affects the others.
    unsettled: BTreeSet<SubscriptionId>,
    idle_positions: BTreeMap<GroupId, IdlePosition>,
    response_count: u64,
    /// The streams that the sweep has yet to visit, from `sweep_cursor` and around.
    unswept_count: usize,
    sweep_cursor: SubscriptionId,
    next_slice_at: MonotonicTime,
    credited: Vec<SubscriptionId>,
    cancelled: Vec<Stream>,
    next_check: Option<MonotonicTime>,
    probes: ShardProbes,
}

impl Subscriptions {
    pub(super) fn new(timeout: Duration) -> Self {
        let (streams, by_request, credited, cancelled, next_check, probes) = Default::default();
        Self {
            timeout,
            streams,
            by_request,
            by_shard: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            idle_positions: BTreeMap::new(),
            response_count: 0,
            unswept_count: 0,
            sweep_cursor: SubscriptionId(0),
            next_slice_at: MonotonicTime(0),
            credited,
            cancelled,
            next_check,
            probes,
        }
    }

    pub(super) fn subscribe(&mut self, id: SubscriptionId, subscription: ShardSubscription) {
        self.unsubscribe(id);
        self.by_shard.entry(subscription.shard).or_default().insert(id);
        let stream = Stream {
            response_number: 0,
            credit_bytes: subscription.credit_bytes.into(),
            subscription,
            unsent_credit_bytes: 0,
            request: None,
            deadline: None,
            read_deadline: None,
            retry_time: MonotonicTime(0),
            failure_count: 0,
            last_error: None,
        };
        self.streams.insert(id, stream);
        self.unsettled.insert(id);
        self.next_check = Some(MonotonicTime(0));
    }

    pub(super) fn add_credit(&mut self, id: SubscriptionId, credit_bytes: u32) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.credit_bytes += i64::from(credit_bytes);
            stream.unsent_credit_bytes = stream.unsent_credit_bytes.saturating_add(credit_bytes);
            self.credited.push(id);
        }
    }

    pub(super) fn unsubscribe(&mut self, id: SubscriptionId) {
        let stream = self.remove_stream(id);
        self.cancelled.extend(stream);
    }

    fn remove_stream(&mut self, id: SubscriptionId) -> Option<Stream> {
        let stream = self.streams.remove(&id)?;
        self.by_shard.entry(stream.subscription.shard).or_default().remove(&id);
        Some(stream)
    }

    pub(super) fn handle_idle_position(
        &mut self,
        shard: GroupId,
        (connection, first_request): (ConnectionId, RequestId),
        position: OutputPosition,
        excluded: Vec<RequestId>,
    ) {
        // The previous position is the latest one that covers these streams.
        for id in excluded.iter().filter_map(|request| self.by_request.get(request)) {
            if let Some(stream) = self.streams.get_mut(id) {
                stream.adopt_idle_position(&self.idle_positions);
            }
        }
        self.response_count += 1;
        let (response_number, excluded_requests) =
            (self.response_count, excluded.into_iter().collect());
        let idle = IdlePosition {
            connection,
            response_number,
            first_request,
            excluded_requests,
            position,
        };
        self.idle_positions.insert(shard, idle);
        self.unswept_count = self.streams.len();
    }

    /// Passes the idle positions to the sinks of one slice of the streams.
    fn sweep_slice(&mut self, now: MonotonicTime) {
        let count = (self.streams.len().div_ceil(SWEEP_SLICE_COUNT).max(MIN_STREAMS_PER_SLICE))
            .min(self.unswept_count);
        (self.unswept_count, self.next_slice_at) =
            (self.unswept_count - count, now + SWEEP_SLICE_INTERVAL);
        for _ in 0..count {
            if self.streams.range(self.sweep_cursor..).next().is_none() {
                self.sweep_cursor = SubscriptionId(0);
            }
            let Some((id, stream)) = self.streams.range_mut(self.sweep_cursor..).next() else {
                return;
            };
            self.sweep_cursor = SubscriptionId(id.0.wrapping_add(1));
            stream.adopt_idle_position(&self.idle_positions);
        }
    }

    pub(super) fn is_current(&self, request_id: RequestId) -> bool {
        self.by_request.contains_key(&request_id)
    }

    /// Call for each response to a subscription or a probe of `shard`.
    pub(super) fn record_response(&mut self, shard: GroupId, result: &Result<Response, Error>) {
        if !matches!(result, Err(Error::NotLeader { .. })) {
            self.probes.record_response(shard);
        }
    }

    /// Ends the requests at the shards that have not answered a probe. They are then sent again, and
    /// fail at their deadline.
    fn probe_shards(&mut self, context: &mut Context<'_>) {
        let accepted = self.by_shard.values().filter_map(|ids| {
            let streams = ids.iter().map(|id| &self.streams[id]);
            let mut accepted = streams.filter(|stream| stream.deadline.is_none());
            accepted.find_map(|stream| Some((&stream.subscription, stream.request?.0)))
        });
        for shard in self.probes.run_round(context, accepted) {
            for id in &self.by_shard[&shard] {
                let stream = self.streams.get_mut(id).expect("by_shard lists existing streams");
                if stream.deadline.is_none() {
                    stream.adopt_idle_position(&self.idle_positions);
                    stream.cancel_request(context, &mut self.by_request);
                    self.unsettled.insert(*id);
                    self.next_check = Some(context.now);
                }
            }
        }
    }

    pub(super) fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        request_id: RequestId,
        result: Result<Response, Error>,
    ) {
        let Some(&id) = self.by_request.get(&request_id) else { return };
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let shard = stream.subscription.shard;
        let error = match result {
            Ok(Response::Shard(ShardResponse::Subscription {
                outputs,
                next_sequence,
                history,
                epochs,
            })) => {
                self.response_count += 1;
                stream.response_number = self.response_count;
                if stream.deadline.take().is_some() {
                    self.credited.push(id);
                }
                return stream.advance_position(
                    outputs,
                    OutputPosition { sequence: next_sequence, history, epochs },
                );
            }
            Ok(_) => describe_wrong_response("Subscription"),
            Err(error) => error,
        };
        stream.adopt_idle_position(&self.idle_positions);
        self.by_request.remove(&request_id);
        if let Some((destination, _)) = stream.request.take() {
            context.router.report_failure(shard, destination, Some(&error));
        }
        let is_read_error = stream.deadline.is_none()
            && matches!(error, Error::Unavailable(_) | Error::ArchiveUnavailable(_));
        let has_timed_out = is_read_error
            && context.now >= *stream.read_deadline.get_or_insert(context.now + self.timeout);
        if is_transient(&error, stream.failure_count) && !has_timed_out {
            stream.retry_time = context.now + compute_backoff(stream.failure_count);
            stream.failure_count += 1;
            stream.last_error = Some(error);
            self.unsettled.insert(id);
            self.next_check = Some(context.now);
        } else {
            (stream.subscription.sink)(Err(error));
            self.remove_stream(id);
        }
    }

    pub(super) fn poll(
        &mut self,
        context: &mut Context<'_>,
        has_route_changed: bool,
    ) -> Option<MonotonicTime> {
        for mut stream in self.cancelled.drain(..) {
            stream.cancel_request(context, &mut self.by_request);
        }
        if context.now >= self.probes.get_next_round() {
            self.probe_shards(context);
        }
        if self.unswept_count > 0 && context.now >= self.next_slice_at {
            self.sweep_slice(context.now);
        }
        if has_route_changed {
            self.unsettled = self.streams.keys().copied().collect();
        }
        if has_route_changed || self.next_check.is_some_and(|time| time <= context.now) {
            self.check_streams(context);
        }
        for id in self.credited.drain(..) {
            if let Some(stream) = self.streams.get_mut(&id)
                && let Some((_, subscription)) = stream.request
                // The leader ignores credit that arrives before its first response.
                && stream.deadline.is_none()
                && stream.unsent_credit_bytes > 0
            {
                let credit_bytes = std::mem::take(&mut stream.unsent_credit_bytes);
                stream.send_to_leader(
                    context,
                    ShardRequest::AddCredit { subscription, credit_bytes },
                );
            }
        }
        let next_round = (!self.streams.is_empty()).then(|| self.probes.get_next_round());
        let next_slice = (self.unswept_count > 0).then_some(self.next_slice_at);
        [self.next_check, next_round, next_slice].into_iter().flatten().min()
    }

    /// Subscribes each stream that has no request at the current leader.
    fn check_streams(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        self.next_check = None;
        let mut expired = Vec::new();
        self.unsettled.retain(|id| {
            let Some(stream) = self.streams.get_mut(id) else { return false };
            let shard = stream.subscription.shard;
            if let Some((destination, _)) = stream.request {
                let has_timed_out = stream.deadline.is_some() && now >= stream.retry_time;
                if has_timed_out {
                    context.router.report_failure(shard, destination, None);
                }
                if has_timed_out || context.router.find_leader(now, shard) != Some(destination) {
                    stream.adopt_idle_position(&self.idle_positions);
                    stream.cancel_request(context, &mut self.by_request);
                } else if stream.deadline.is_none() {
                    return false;
                }
            }
            let deadline = *stream.deadline.get_or_insert(now + self.timeout);
            if now >= deadline {
                if let Some((destination, _)) = stream.request {
                    context.router.report_expiry(shard, destination);
                }
                stream.cancel_request(context, &mut self.by_request);
                let error = context.router.describe_timeout(shard, stream.last_error.take());
                (stream.subscription.sink)(Err(error));
                expired.push(*id);
                return false;
            }
            if stream.request.is_none()
                && now >= stream.retry_time
                && let Some(destination) = context.router.find_leader(now, shard)
            {
                self.by_request.insert(stream.send_request(context, destination), *id);
            }
            let check_time = if now < stream.retry_time {
                stream.retry_time
            } else {
                now + ROUTE_RETRY_INTERVAL
            };
            self.next_check = select_earliest(self.next_check, Some(check_time.min(deadline)));
            true
        });
        expired.into_iter().for_each(|id| drop(self.remove_stream(id)));
    }
}
