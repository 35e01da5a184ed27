//! Serves a shard during one leadership. Nothing here is replicated.

use std::{sync::Arc, time::Duration};

use tailfold_protocol::{
    AppId, ConnectionId, Error, MonotonicTime, NodeId, OutputSequence, Term, Timestamp,
    WorkloadIndex,
    agent::AgentMessage,
    kafka::KafkaCommand,
    live_query::MAX_ARGUMENT_BYTES,
    message::{Message, Request},
    records::{AppendOutcome, InputRecord, OutputRecord},
    shard::{ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    step::{Step, StepVerdict},
    time::select_earliest,
    version::FormatVersion,
};
use tailfold_storage::{GroupStore, StorageError};

use super::{
    admission::{build_activation_error, check_request},
    answers::{Answer, select_answer},
    apply::{ApplyObserver, CommandResult},
    branch_start::BranchStart,
    calls::Calls,
    command::Command,
    configuration::ConfigurationSync,
    dispatch::{DispatchConfig, Dispatcher, ShardAccess},
    keys::{KeyQueries, fingerprint_workload},
    latency::LatencyRecorder,
    live_queries::LiveQueries,
    proposals::{Admission, Proposals, Waiter, append_queue::QueuedAppend},
    reads::{PendingRead, Reads, WaitCondition},
    relay::Relay,
    scans::{Listings, SummaryScanner},
    state::ShardState,
    status::Describer,
    step_wait::StepWait,
    subscriptions::Subscriptions,
    timer_scheduler::TimerScheduler,
    workload::{SnapshotRefusal, Workload},
    workload_limit::WorkloadLimit,
};
use crate::{
    isolation::Isolation,
    request::Requester,
    service::{Context, Session},
};

/// The longest time for which an idle shard's time, and with it trimming, does not advance.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// Slower commits often precede a leadership transfer, at which agents would have to restore every
/// workload that has an uncommitted input.
const MAX_EARLY_DISPATCH_LATENCY: Duration = Duration::from_millis(80);
const MAX_READS_PER_POLL: usize = 512;

pub struct Leader {
    pub dispatcher: Dispatcher,
    branch_start: BranchStart,
    proposals: Proposals,
    step_wait: StepWait,
    isolation: Arc<Isolation>,
    reads: Reads,
    key_queries: KeyQueries,
    listings: Listings,
    summary_scanner: SummaryScanner,
    proposed_workload_limit: Option<WorkloadLimit>,
    calls: Calls,
    live_queries: LiveQueries,
    subscriptions: Subscriptions,
    configuration: ConfigurationSync,
    relay: Relay,
    timer_scheduler: TimerScheduler,
    latency: LatencyRecorder,
    last_entry_at: MonotonicTime,
}

impl Leader {
    pub fn new(
        context: &mut Context<'_>,
        state: &ShardState,
        config: DispatchConfig,
        isolation: &Arc<Isolation>,
        term: Term,
        seed: u64,
    ) -> Self {
        Self {
            dispatcher: Dispatcher::new(context, state, config, term, seed),
            branch_start: BranchStart::new(state, seed),
            proposals: Proposals::new(isolation.clone()),
            step_wait: StepWait::default(),
            isolation: isolation.clone(),
            reads: Reads::default(),
            key_queries: KeyQueries::default(),
            listings: Listings::default(),
            summary_scanner: SummaryScanner::default(),
            proposed_workload_limit: state.workload_limit,
            calls: Calls::default(),
            live_queries: LiveQueries::default(),
            subscriptions: Subscriptions::new(isolation.clone()),
            configuration: ConfigurationSync::default(),
            relay: Relay::default(),
            timer_scheduler: TimerScheduler::default(),
            latency: LatencyRecorder::default(),
            last_entry_at: context.now.monotonic,
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &mut GroupStore,
        session: Session,
        message: Message,
    ) {
        let proposals = &mut self.proposals;
        match message {
            Message::Request { id, request, .. } => {
                let requester = Requester { connection: session.connection, id };
                let error = match self.accept_request(context, state, session, requester, request) {
                    Ok(()) => return,
                    Err(Error::VersionNotActive { required, .. })
                        if context.cluster_map.active_version >= required =>
                    {
                        build_activation_error(context)
                    }
                    Err(error) => error,
                };
                requester.send_error(context, error);
            }
            Message::Agent { message: AgentMessage::QueryReply(reply), .. } => {
                self.live_queries.handle_reply(session.connection, reply);
            }
            Message::Agent { message, .. } => {
                let shard = ShardAccess { state, store, proposals };
                self.dispatcher.handle_message(context, shard, session, message);
            }
            Message::Response { id, result } => {
                self.relay.handle_response(context, (session.connection, id), &result);
                self.configuration.handle_response(context, session.connection, result, proposals);
            }
            _ => {}
        }
    }

    fn accept_request(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        session: Session,
        requester: Requester,
        request: Request,
    ) -> Result<(), Error> {
        let Request::Shard(request) = request else {
            return Err(Error::InvalidRequest(format!("group {} is a shard", context.group)));
        };
        check_request(context, state, &session, &request)?;
        let mut push_append = |command| {
            let append = QueuedAppend::new(
                context.now.monotonic,
                state,
                command,
                requester,
                session.token_hash,
            );
            self.proposals.push_append(context, append)
        };
        match request {
            ShardRequest::OpenProducer => push_append(Command::OpenProducer)?,
            ShardRequest::OpenPortableProducer { secret } => {
                state.active_version.require(FormatVersion::V2, "a producer over HTTP")?;
                push_append(Command::OpenPortableProducer { secret })?
            }
            ShardRequest::Append(append) => push_append(Command::Append(append))?,
            ShardRequest::KafkaCommand(command) => match *command {
                part @ KafkaCommand::AppendPart(_) => push_append(Command::Kafka(part))?,
                other => self.proposals.push_kafka_command(other, requester),
            },
            ShardRequest::Redrive(redrive) => push_append(Command::Redrive(redrive))?,
            ShardRequest::DeliverMessages(delivery) => {
                self.proposals.push_delivery(context, state, delivery, requester)
            }
            ShardRequest::AddCredit { subscription: id, credit_bytes } => {
                self.subscriptions.add_credit(
                    context,
                    state,
                    Requester { id, ..requester },
                    credit_bytes,
                );
            }
            ShardRequest::Unsubscribe { subscription: id } => {
                self.reads.cancel_reads(|other| other == Requester { id, ..requester });
                self.subscriptions.remove_subscriptions(&[Requester { id, ..requester }]);
            }
            ShardRequest::BeginEpoch => {
                let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
                let override_count = context.consensus.get_override_count();
                self.proposals.push_command(Command::BeginEpoch { override_count });
                self.proposals.push_time_barrier(read);
            }
            // The inputs up to such a time are final, so the read needs no commit.
            ShardRequest::Read {
                query: WorkloadQuery::OffsetAtTime { time: Some(time) }, ..
            } if (self.create_describer(context, state).get_horizon_start()..=state.time)
                .contains(&time) =>
            {
                self.reads.wait_for_barrier(PendingRead::new(requester, session, request))?;
            }
            // The commit is the read's barrier, and it also moves the shard time and the horizon.
            ShardRequest::Read { query: WorkloadQuery::OffsetAtTime { .. }, .. } => {
                let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
                self.proposals.push_time_barrier(read);
            }
            ShardRequest::Read {
                workload: WorkloadRef::Key { app, ref key },
                query: WorkloadQuery::OutputsOfInput { offset, wait, .. },
            } => {
                let unprocessed = state.find_workload(app, key).filter(|index| {
                    let workload = state.get_workload(*index);
                    workload.is_some_and(|workload| workload.position.next_input_offset <= offset)
                });
                let read = PendingRead::new(requester, session, request);
                match unprocessed {
                    Some(index) => self.calls.add_call(
                        context.now.monotonic,
                        (app, index, offset),
                        wait,
                        read,
                    )?,
                    None => self.reads.push_ready(read),
                }
            }
            ShardRequest::Read {
                workload: WorkloadRef::Key { app, ref key },
                query: WorkloadQuery::LiveState { ref argument },
            } if argument.len() <= MAX_ARGUMENT_BYTES => {
                let workload =
                    state.find_workload(app, key).map(|index| (index, &state.workloads[index]));
                let min_offset = workload.map(|(_, workload)| workload.input_tail);
                if let Some((workload, min_offset)) = workload.zip(min_offset) {
                    self.live_queries.add_request(
                        context,
                        None,
                        workload,
                        min_offset,
                        argument.clone(),
                    )?;
                }
                let mut read = PendingRead::new(requester, session, request);
                read.min_offset = min_offset;
                self.reads.wait_for_barrier(read)?;
            }
            _ => self.reads.wait_for_barrier(PendingRead::new(requester, session, request))?,
        }
        Ok(())
    }

    pub fn apply_entry(
        &mut self,
        context: &mut Context<'_>,
        state: &mut ShardState,
        store: &mut GroupStore,
        entry: &[u8],
    ) -> Result<(), StorageError> {
        let applied_at = context.consensus.get_majority_time(context.now).unwrap_or(state.time);
        state.apply_entry(
            entry,
            store,
            &mut LeaderObserver { leader: self, context, applied_at },
        )?;
        self.proposals.record_applied_entry(context.now.monotonic);
        self.proposals.speculative_inputs.record_applied_entry(state.time);
        self.last_entry_at = context.now.monotonic;
        Ok(())
    }

    pub fn request_time_advance(&mut self) {
        self.proposals.push_idle_entry();
    }

    pub fn handle_read_barrier(&mut self, barrier_id: u64) {
        self.reads.complete_barrier(barrier_id);
    }

    pub fn handle_disconnection(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        self.dispatcher.handle_disconnection(context, connection);
        self.configuration.handle_disconnection(context, connection);
        self.relay.handle_disconnection(context, connection);
        self.subscriptions.handle_disconnection(connection);
        self.proposals.handle_disconnection(connection);
        self.key_queries.handle_disconnection(connection);
        self.listings.handle_disconnection(connection);
        self.calls.handle_disconnection(connection);
        self.reads.cancel_reads(|requester| requester.connection == connection);
    }

    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &mut GroupStore,
        last_barrier_id: &mut u64,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        self.branch_start.poll(context, state, &mut self.proposals);
        let shard = ShardAccess { state, store, proposals: &mut self.proposals };
        let dispatch_deadline = self.dispatcher.poll(context, shard);
        self.reads.start_barrier(context, last_barrier_id);
        self.reads.expire_waiting(now);
        while let Some(read) = self.calls.take_expired(now) {
            self.reads.push_ready(read);
        }
        for _ in 0..MAX_READS_PER_POLL {
            let Some(read) = self.reads.take_ready() else { break };
            let requester = read.requester;
            if let Err(error) = self.answer_read(context, state, store, read) {
                requester.send_error(context, self.branch_start.defer_refusal(state, error));
            }
        }
        let is_store_full = self.proposals.is_store_full(store);
        self.replicate_workload_limit(context, state);
        if self.step_wait.poll(context, &self.dispatcher) {
            self.proposals.mark_steps_due();
        }
        let deadlines = [
            self.reads.poll_queries(context, store, &self.isolation),
            self.reads.get_next_deadline(now),
            self.calls.get_next_deadline(),
            self.live_queries.poll(context, state, &mut self.dispatcher),
            self.subscriptions.deliver_outputs(context, state),
            self.configuration.poll(context, state, store, &mut self.proposals),
            self.relay.poll(context, state, &mut self.proposals),
            self.timer_scheduler.poll(context, state, &mut self.proposals),
            self.advance_idle_time(now, state),
            self.proposals.propose_entry(context, state, store, |app| match app {
                Some(_) if is_store_full => Admission::Closed,
                _ => app.map(|app| self.dispatcher.get_admission(app)).unwrap_or_default(),
            }),
            self.dispatch_proposed_inputs(context, state).then_some(now),
        ];
        if is_store_full || self.dispatcher.has_backpressure() || self.proposals.is_pipeline_full()
        {
            self.dispatcher.record_backpressure(now);
        }
        deadlines.into_iter().fold(dispatch_deadline, select_earliest)
    }

    /// Does a bounded part of the work that neither a producer nor a subscriber at the tail waits for.
    pub fn poll_background(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        let (now, shares) = (context.now.monotonic, &self.isolation.shares);
        let mut listings = std::mem::take(&mut self.listings);
        let describe_workload =
            |index| self.create_describer(context, state).describe_workload(index);
        if let Some((requester, found)) = listings.scan_slice(now, state, shares, describe_workload)
        {
            requester.send_shard_result(context, Ok(ShardResponse::Workloads(found)));
        }
        self.listings = listings;
        let deadlines = [
            self.listings.find_ready_time(now, shares),
            self.summary_scanner.poll(now, state),
            self.key_queries.poll(context, state, store, shares),
            self.subscriptions.read_history(context, state, store),
        ];
        deadlines.into_iter().fold(None, select_earliest)
    }

    /// Returns the size of the commands and outputs that wait, and of the tables by workload.
    pub fn get_size_bytes(&self) -> usize {
        self.proposals.get_queued_bytes()
            + self.subscriptions.get_size_bytes()
            + self.dispatcher.get_size_bytes()
            + self.latency.get_size_bytes()
    }

    fn create_describer<'a, 'b>(
        &'a self,
        context: &'a Context<'b>,
        state: &'a ShardState,
    ) -> Describer<'a, 'b> {
        let Self { relay, dispatcher, latency, subscriptions, isolation, .. } = self;
        let summary = self.summary_scanner.get_summary();
        Describer { relay, context, state, dispatcher, latency, summary, subscriptions, isolation }
    }

    fn replicate_workload_limit(&mut self, context: &Context<'_>, state: &ShardState) {
        let limit = WorkloadLimit::new(context, &self.isolation);
        if state.active_version >= FormatVersion::V2
            && !state.deployments.is_empty()
            && self.proposed_workload_limit.replace(limit) != Some(limit)
        {
            self.proposals.push_command(Command::SetWorkloadLimit(limit));
        }
    }

    /// Returns whether there were any. The next poll sends them.
    fn dispatch_proposed_inputs(&mut self, context: &mut Context<'_>, state: &ShardState) -> bool {
        let has_inputs = self.dispatcher.is_early_dispatch_enabled()
            && self.proposals.commit_latency < MAX_EARLY_DISPATCH_LATENCY
            && self.proposals.speculative_inputs.visit_new_inputs(
                state,
                |index, workload, input| {
                    self.dispatcher.handle_proposed_input(index, workload, input);
                },
            );
        if has_inputs {
            self.step_wait.start_wait(context, &self.dispatcher);
        }
        has_inputs
    }

    fn advance_idle_time(
        &mut self,
        now: MonotonicTime,
        state: &ShardState,
    ) -> Option<MonotonicTime> {
        let interval = MAX_IDLE_INTERVAL.min(state.retention.audit_horizon / 4);
        if state.workloads.is_empty() {
            return None;
        } else if now >= self.last_entry_at + interval {
            self.last_entry_at = now;
            self.proposals.push_idle_entry();
        }
        Some(self.last_entry_at + interval)
    }

    fn answer_read(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        read: PendingRead,
    ) -> Result<(), Error> {
        if let ShardRequest::ReportThrottles(throttles) = &read.request {
            for throttle in throttles {
                self.dispatcher.throttles.record_throttle(context.now.monotonic, throttle.clone());
            }
        }
        if let ShardRequest::GetStatus = read.request {
            self.summary_scanner.start_pass(context.now.monotonic, state);
        }
        match select_answer(&self.create_describer(context, state), store, &read)? {
            Answer::Response(response) => read.requester.send_shard_result(context, Ok(response)),
            Answer::Query(query) => self.reads.queue_query(read, query),
            Answer::FindKeys(queries) => self.key_queries.add_request(read, queries),
            Answer::ListWorkloads(selection) => self.listings.add_request(read, selection),
            Answer::WaitForOutput(condition, wait) => {
                self.reads.wait_for_output(context.now.monotonic, condition, wait, read);
            }
            Answer::LiveQuery(index, argument) => {
                let workload = state.get_workload(index).expect("select_answer found the workload");
                self.live_queries.add_request(
                    context,
                    Some(read.requester),
                    (index, workload),
                    read.min_offset.unwrap_or(workload.input_tail),
                    argument,
                )?;
            }
            Answer::Subscribe { app, key_prefix, from, credit_bytes } => {
                self.subscriptions.add_subscription(
                    context,
                    state,
                    &read,
                    (app, key_prefix),
                    from,
                    credit_bytes,
                )?;
            }
        }
        Ok(())
    }

    /// Answers every open request when the leadership ends.
    pub fn close(mut self, context: &mut Context<'_>) {
        self.dispatcher.close(context);
        self.configuration.close_connection(context);
        self.relay.close(context);
        self.proposals.fail_waiters(context);
        let requesters = (self.reads.into_requesters())
            .chain(self.subscriptions.into_requesters())
            .chain(self.key_queries.into_requesters())
            .chain(self.listings.into_requesters())
            .chain(self.calls.into_requesters())
            .chain(self.live_queries.into_requesters());
        for requester in requesters {
            let error = context.build_not_leader_error();
            requester.send_error(context, error);
        }
    }
}

/// Routes the effects of an applied entry to the parts of a leader.
struct LeaderObserver<'a, 'b> {
    leader: &'a mut Leader,
    context: &'a mut Context<'b>,
    applied_at: Timestamp,
}

impl ApplyObserver for LeaderObserver<'_, '_> {
    #[inline]
    fn prefetch_workload(&self, index: WorkloadIndex) {
        self.leader.dispatcher.prefetch_workload(index);
        self.leader.latency.prefetch_workload(index);
    }

    #[inline]
    fn handle_input(&mut self, index: WorkloadIndex, workload: &Workload, input: &InputRecord<'_>) {
        self.leader.proposals.speculative_inputs.record_applied_input(index, input);
        if input.offset.0 == 0 {
            let condition =
                WaitCondition::Creation(fingerprint_workload(workload.app, &workload.key));
            self.leader.reads.notify_waiting(self.context.now.monotonic, condition);
        }
        if !workload.is_paused() {
            self.leader.latency.record_input(index, input);
        }
        self.leader.dispatcher.handle_input(index, workload, input);
    }

    #[inline]
    fn handle_output(
        &mut self,
        workload: &Workload,
        sequence: OutputSequence,
        output: &OutputRecord<'_>,
    ) {
        self.leader.subscriptions.handle_output(workload, sequence, output);
    }

    #[inline]
    fn handle_step(
        &mut self,
        agent: NodeId,
        step: &Step<'_>,
        verdict: StepVerdict,
        workload: &Workload,
    ) {
        if verdict == StepVerdict::Committed {
            self.leader.latency.record_committed_step(step, self.applied_at);
            self.leader
                .reads
                .notify_waiting(self.context.now.monotonic, WaitCondition::Output(step.workload));
            self.leader.live_queries.handle_commit(step.workload, &workload.position);
            let next_input_offset = workload.position.next_input_offset;
            while let Some(read) =
                self.leader.calls.take_processed(step.workload, next_input_offset)
            {
                self.leader.reads.push_ready(read);
            }
        }
        self.leader.dispatcher.handle_step(agent, step, verdict, workload);
    }

    fn handle_revision(&mut self, index: WorkloadIndex, workload: &Workload) {
        self.leader.latency.discard_sample(index);
        self.leader.dispatcher.handle_revision(index, workload);
    }

    fn handle_snapshot(
        &mut self,
        agent: NodeId,
        index: WorkloadIndex,
        verdict: Result<(), SnapshotRefusal>,
        workload: &Workload,
    ) {
        self.leader.dispatcher.handle_snapshot(agent, index, verdict, workload);
    }

    fn handle_chunk(&mut self, agent: NodeId, workload: &Workload, size_bytes: usize) {
        self.leader.dispatcher.handle_chunk(agent, workload, size_bytes);
    }

    fn handle_fired_timers(&mut self, app: AppId) {
        self.leader.timer_scheduler.record_applied_batch(app);
    }

    fn handle_result(&mut self, result: CommandResult<'_>) {
        let response = match result {
            CommandResult::TimeAdvanced => None,
            CommandResult::Kafka(result) => Some(result.map(Box::new).map(ShardResponse::Kafka)),
            CommandResult::Delivered(receipt) => Some(Ok(ShardResponse::Delivered(receipt))),
            CommandResult::Redriven(result) => Some(result.map(ShardResponse::Origins)),
            CommandResult::ProducerOpened(producer) => Some(Ok(ShardResponse::Producer(producer))),
            CommandResult::Appended(result) => Some(result.cloned().map(ShardResponse::Appended)),
        };
        match (self.leader.proposals.pop_waiter(), response) {
            (Waiter::Request(requester), Some(mut response)) => {
                if self.context.network.get_wire_version(requester.connection) == FormatVersion::V1
                {
                    response = response.and_then(check_v1_outcomes);
                }
                requester.send_shard_result(self.context, response);
            }
            (Waiter::Read(read), None) => self.leader.reads.push_ready(read),
            (Waiter::Nobody, None) => {}
            _ => unreachable!("results arrive in the order of their waiters"),
        }
    }
}

/// A version 1 client cannot learn that only some records of its batch were refused.
fn check_v1_outcomes(response: ShardResponse) -> Result<ShardResponse, Error> {
    let ShardResponse::Appended(result) = &response else { return Ok(response) };
    match result.outcomes.iter().find(|outcome| matches!(outcome, AppendOutcome::Refused(_))) {
        Some(AppendOutcome::Refused(refusal)) => Err(Error::OutcomeUnknown(refusal.to_string())),
        _ => Ok(response),
    }
}
