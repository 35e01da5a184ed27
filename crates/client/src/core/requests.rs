//! Requests with one response. Each is idempotent, so it is resent after any transient failure.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use tailfold_protocol::{
    AppId, Error, GroupId, MonotonicTime, NodeId, RequestId,
    message::{Message, Request, Response},
    metadata::{Change, MetadataRequest},
    shard::{Append, ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    time::select_earliest,
    wait::BatchWait,
};

use super::{
    compute_backoff,
    context::{Context, Owner, build_request},
    is_transient,
    router::{ATTEMPT_TIMEOUT, Destination, ROUTE_RETRY_INTERVAL},
};

/// Applies to the waiting reads of each application, and to all other requests together.
const MAX_PENDING_REQUESTS: usize = 1 << 16;
/// The kernel takes a smaller module at once, so its upload shows no progress.
const LARGE_MODULE_BYTES: usize = 256 << 10;
/// One pass over the requests removes all that were cancelled within this time.
const CANCELLATION_DELAY: Duration = Duration::from_millis(100);

/// Receives the final result of one request.
pub type ResponseCallback = Box<dyn FnOnce(Result<Response, Error>) + Send>;

/// The replica that a request is sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    Leader(GroupId),
    /// The lane of the group on one node. Fails at once if the node is unreachable.
    Replica(GroupId, NodeId),
}

/// For how long and after which errors a request is resent. A `Duration` converts to the default.
#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    pub timeout: Duration,
    pub retries_archive_errors: bool,
}

impl From<Duration> for RetryPolicy {
    fn from(timeout: Duration) -> Self {
        Self { timeout, retries_archive_errors: true }
    }
}

struct PendingRequest {
    recipient: Recipient,
    message: Message,
    callback: ResponseCallback,
    submitted_at: MonotonicTime,
    deadline: MonotonicTime,
    timeout: Duration,
    /// How long the node may hold the request by design.
    wait: Duration,
    /// Set while a transmission is unanswered.
    destination: Option<Destination>,
    /// The end of the current transmission or backoff.
    retry_time: MonotonicTime,
    /// While a module is being sent: a time, and the bytes that its connection had queued then.
    upload: Option<(MonotonicTime, usize)>,
    failure_count: u32,
    last_error: Option<Error>,
    retries_archive_errors: bool,
    is_change: bool,
    may_have_taken_effect: bool,
    /// The request is cancelled once this has no strong reference.
    caller: Option<Weak<()>>,
    _counter: Arc<()>,
}

impl PendingRequest {
    fn is_cancelled(&self) -> bool {
        self.caller.as_ref().is_some_and(|caller| caller.strong_count() == 0)
    }

    fn find_destination(&self, context: &mut Context<'_>) -> Option<Destination> {
        match self.recipient {
            Recipient::Leader(group) => context.router.find_leader(context.now, group),
            Recipient::Replica(group, node) => context.router.find_node(group, node),
        }
    }

    fn report_failure(&mut self, context: &mut Context<'_>, error: Option<&Error>) {
        if let (Some(destination), Recipient::Leader(group)) = (self.destination, self.recipient) {
            context.router.report_failure(group, destination, error);
        }
    }

    /// Returns the error that ends an unsent request, if any.
    fn find_final_error(&mut self, context: &Context<'_>) -> Option<Error> {
        let is_expired = context.now >= self.deadline;
        match self.recipient {
            Recipient::Leader(group) => {
                is_expired.then(|| context.router.describe_timeout(group, self.last_error.take()))
            }
            Recipient::Replica(group, node) => {
                let failure = context.router.get_link_failure(group, node);
                let failure = failure.or(is_expired.then_some("no answer before the timeout"))?;
                Some(Error::Unavailable(format!("{node} is unreachable: {failure}")))
            }
        }
    }

    fn has_large_module(&self) -> bool {
        matches!(
            &self.message,
            Message::Request { request: Request::Metadata(MetadataRequest::Change { change, .. }), .. }
                if matches!(&**change, Change::Deploy { module, .. } if module.len() >= LARGE_MODULE_BYTES)
        )
    }

    /// The time in which a module's upload makes progress counts toward no timeout.
    fn record_upload_progress(&mut self, context: &Context<'_>) {
        let Some(((since, previous_bytes), destination)) = self.upload.zip(self.destination) else {
            return;
        };
        let queued_bytes = context.network.get_queued_bytes(destination.connection);
        if queued_bytes < previous_bytes && context.network.is_established(destination.connection) {
            let duration = context.now.duration_since(since);
            (self.retry_time, self.deadline) =
                (self.retry_time + duration, self.deadline + duration);
            self.upload = Some((context.now, queued_bytes));
        }
    }

    /// The time for which a read waits for an archive that answers counts toward no timeout.
    fn extend_timeouts(&mut self, now: MonotonicTime) {
        self.retry_time = self.retry_time.max(now + ATTEMPT_TIMEOUT);
        self.deadline = self.deadline.max(now + self.timeout);
    }

    fn find_append(&self) -> Option<&Append> {
        match &self.message {
            Message::Request { request: Request::Shard(ShardRequest::Append(append)), .. } => {
                Some(append)
            }
            _ => None,
        }
    }

    fn fail_request(self, error: Error) {
        let is_unknown = self.is_change && self.may_have_taken_effect;
        (self.callback)(Err(if is_unknown {
            Error::OutcomeUnknown(error.to_string())
        } else {
            error
        }));
    }
}

#[derive(Default)]
pub(super) struct Requests {
    sent: BTreeMap<RequestId, PendingRequest>,
    /// Without a destination, or in backoff.
    delayed: Vec<PendingRequest>,
    submitted: Vec<PendingRequest>,
    /// No request in `sent` or `delayed` needs attention earlier, unless a route changes.
    next_check: Option<MonotonicTime>,
    /// By the application of a waiting read. Each pending request holds a reference.
    counters: BTreeMap<Option<AppId>, Arc<()>>,
}

impl Requests {
    pub(super) fn is_idle(&self) -> bool {
        self.sent.is_empty() && self.delayed.is_empty()
    }

    pub(super) fn list_waits(&self, now: MonotonicTime) -> impl Iterator<Item = BatchWait> {
        let requests = self.sent.values().chain(&self.delayed).chain(&self.submitted);
        requests.filter_map(move |request| {
            Some(BatchWait {
                app: request.find_append()?.records.iter().next()?.ok()?.app,
                duration: now.duration_since(request.submitted_at),
                error: request.last_error.as_ref().map(Error::to_string),
            })
        })
    }

    pub(super) fn schedule_cancellation(&mut self, now: MonotonicTime) {
        self.next_check = select_earliest(self.next_check, Some(now + CANCELLATION_DELAY));
    }

    pub(super) fn submit_request(
        &mut self,
        now: MonotonicTime,
        recipient: Recipient,
        request: Request,
        RetryPolicy { timeout, retries_archive_errors }: RetryPolicy,
        (callback, caller): (ResponseCallback, Option<Weak<()>>),
    ) {
        let wait = match &request {
            Request::Shard(ShardRequest::Read {
                query:
                    WorkloadQuery::Outputs { wait, .. } | WorkloadQuery::OutputsOfInput { wait, .. },
                ..
            }) => *wait,
            Request::Shard(ShardRequest::Read {
                query: WorkloadQuery::LiveState { .. }, ..
            }) => tailfold_protocol::live_query::TIMEOUT,
            _ => Duration::ZERO,
        };
        let counter = self.counters.entry(match &request {
            Request::Shard(ShardRequest::Read {
                workload: WorkloadRef::Key { app, .. }, ..
            }) if !wait.is_zero() => Some(*app),
            _ => None,
        });
        let counter = counter.or_default();
        if Arc::strong_count(counter) > MAX_PENDING_REQUESTS {
            let cause = format!("the client has {MAX_PENDING_REQUESTS} unanswered requests");
            return callback(Err(Error::Overloaded(cause)));
        }
        let (Recipient::Leader(group) | Recipient::Replica(group, _)) = recipient;
        self.submitted.push(PendingRequest {
            recipient,
            is_change: matches!(
                request,
                Request::Metadata(MetadataRequest::Change { .. })
                    | Request::Shard(ShardRequest::Append(_))
            ),
            message: build_request(group, request),
            callback,
            submitted_at: now,
            deadline: now + timeout + wait,
            timeout,
            wait,
            destination: None,
            retry_time: now,
            upload: None,
            failure_count: 0,
            last_error: None,
            retries_archive_errors,
            may_have_taken_effect: false,
            caller,
            _counter: counter.clone(),
        });
    }

    pub(super) fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        id: RequestId,
        result: Result<Response, Error>,
    ) {
        if matches!(result, Ok(Response::Shard(ShardResponse::InProgress))) {
            return self
                .sent
                .get_mut(&id)
                .into_iter()
                .for_each(|sent| sent.extend_timeouts(context.now));
        }
        let Some(mut request) = self.sent.remove(&id) else { return };
        // A Kafka producer's part can overtake its predecessor when both are resent.
        let is_reordered = matches!(result, Err(Error::SequenceGap { .. }));
        match result {
            Err(error)
                if matches!(request.recipient, Recipient::Leader(_))
                    && (is_reordered || is_transient(&error, request.failure_count))
                    && (request.retries_archive_errors
                        || !matches!(error, Error::ArchiveUnavailable(_))) =>
            {
                request.report_failure(context, Some(&error));
                request.may_have_taken_effect |= matches!(error, Error::OutcomeUnknown(_));
                request.destination = None;
                request.retry_time = context.now + compute_backoff(request.failure_count);
                request.failure_count += 1;
                request.last_error = Some(error);
                self.submitted.push(request);
            }
            // The refusal of an append says nothing about an earlier transmission.
            Err(error) if request.find_append().is_some() => request.fail_request(error),
            result => (request.callback)(result),
        }
    }

    pub(super) fn poll(
        &mut self,
        context: &mut Context<'_>,
        has_route_changed: bool,
    ) -> Option<MonotonicTime> {
        if has_route_changed || self.next_check.is_some_and(|time| time <= context.now) {
            self.next_check = None;
            self.submitted.append(&mut self.delayed);
            self.abandon_transmissions(context);
        }
        for request in std::mem::take(&mut self.submitted) {
            self.send_request(context, request);
        }
        self.next_check
    }

    /// Returns to `submitted` each request that timed out or whose destination changed, and removes
    /// the cancelled ones.
    fn abandon_transmissions(&mut self, context: &mut Context<'_>) {
        for (id, request) in self.sent.extract_if(.., |_, request| request.is_cancelled()) {
            let (Recipient::Leader(group) | Recipient::Replica(group, _)) = request.recipient;
            // A leader ends any read with this id.
            let message = build_request(
                group,
                Request::Shard(ShardRequest::Unsubscribe { subscription: id }),
            );
            if let Some(destination) = request.destination {
                context.network.send(destination.connection, &message);
            }
        }
        let abandoned = self.sent.extract_if(.., |_, request| {
            request.record_upload_progress(context);
            let check_time = request.retry_time.min(request.deadline);
            if context.now >= request.retry_time {
                request.report_failure(context, None);
                request.failure_count += 1;
            } else if context.now >= request.deadline
                && let (Some(destination), Recipient::Leader(group)) =
                    (request.destination, request.recipient)
            {
                context.router.report_expiry(group, destination);
            }
            if context.now >= check_time || request.find_destination(context) != request.destination
            {
                return true;
            }
            self.next_check = select_earliest(self.next_check, Some(check_time));
            false
        });
        let abandoned: Vec<_> = abandoned.collect();
        self.submitted.extend(abandoned.into_iter().map(|(_, request)| PendingRequest {
            destination: None,
            retry_time: context.now,
            may_have_taken_effect: true,
            ..request
        }));
    }

    fn send_request(&mut self, context: &mut Context<'_>, mut request: PendingRequest) {
        if request.is_cancelled() {
            return;
        } else if let Some(error) = request.find_final_error(context) {
            return request.fail_request(error);
        }
        let (now, deadline) = (context.now, request.deadline);
        let check_time;
        if now < request.retry_time {
            check_time = request.retry_time;
            self.delayed.push(request);
        } else if let Some(destination) = request.find_destination(context) {
            // Later attempts last longer, so that a slow read completes.
            let (Recipient::Leader(group) | Recipient::Replica(group, _)) = request.recipient;
            let timeout = context.router.get_attempt_timeout(group, destination);
            check_time = now + request.wait + timeout * (1 + request.failure_count.min(3));
            (request.destination, request.retry_time) = (Some(destination), check_time);
            let id = context.send_request(destination, Owner::Request, &mut request.message);
            request.upload = (request.has_large_module())
                .then(|| (now, context.network.get_queued_bytes(destination.connection)));
            self.sent.insert(id, request);
        } else {
            check_time = now + ROUTE_RETRY_INTERVAL;
            self.delayed.push(request);
        }
        self.next_check = select_earliest(self.next_check, Some(check_time.min(deadline)));
    }
}
