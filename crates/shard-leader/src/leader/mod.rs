//! Serves a shard during one leadership. Nothing here is replicated.

pub(crate) mod access_log;
mod observer;
mod requests;

use std::{sync::Arc, time::Duration};

use tailfold_dispatch::{DispatchConfig, Dispatcher, ShardAccess};
use tailfold_flow_control::Isolation;
use tailfold_protocol::{
    AppId, ConnectionId, Error, MonotonicTime, Term, agent::AgentMessage, message::Message,
    shard::ShardResponse, time::select_earliest,
};
use tailfold_service::{Context, Requester, Session};
use tailfold_shard_state::{Command, MAX_UNCONFIRMED_INTERVAL, ShardState, WorkloadLimit};
use tailfold_storage::{GroupStore, StorageError};

use self::observer::LeaderObserver;
use crate::{
    admission::build_activation_error,
    agent_commands::AgentCommands,
    backlog_digests::BacklogDigests,
    batch_waits::BatchWaits,
    branch_start::BranchStart,
    calls::Calls,
    configuration::ConfigurationSync,
    deletions::Deletions,
    gateway_heartbeats::GatewayHeartbeats,
    key_queries::KeyQueries,
    latency::LatencyRecorder,
    live_queries::LiveQueries,
    output_expiry::OutputExpiry,
    proposals::{Proposals, credit::Credit},
    reads::Reads,
    relay::Relay,
    scans::{Listings, SummaryScanner},
    status::Describer,
    subscriptions::Subscriptions,
    tables::TableSync,
    timer_scheduler::TimerScheduler,
    usage::UsageRecorder,
};

/// The longest time for which an idle shard's time, and with it trimming, does not advance.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// Slower commits often precede the leadership's end, at which agents would have to restore every
/// workload that has an uncommitted input. So does the stop of a voter that the majority needs.
const MAX_EARLY_DISPATCH_LATENCY: Duration = Duration::from_millis(80);
const MAX_READS_PER_POLL: usize = 512;

pub struct Leader {
    pub dispatcher: Dispatcher,
    backlog_digests: BacklogDigests,
    branch_start: BranchStart,
    proposals: Proposals,
    /// Set while the steps of the proposed inputs can still share their commit.
    pub step_deadline: Option<MonotonicTime>,
    isolation: Arc<Isolation>,
    reads: Reads,
    key_queries: KeyQueries,
    listings: Listings,
    summary_scanner: SummaryScanner,
    output_expiry: OutputExpiry,
    deletions: Deletions,
    proposed_workload_limit: Option<WorkloadLimit>,
    calls: Calls,
    /// Since the last poll, which removes all of them in one pass.
    cancelled_requests: std::collections::BTreeSet<Requester>,
    live_queries: LiveQueries,
    subscriptions: Subscriptions,
    pub configuration: ConfigurationSync,
    tables: TableSync,
    relay: Relay,
    timer_scheduler: TimerScheduler,
    latency: LatencyRecorder,
    usage: UsageRecorder,
    batch_waits: BatchWaits,
    accesses: tailfold_service::AccessRecorder,
    /// Those whose barrier is in the entry that is being applied.
    committed_access_waiters: Vec<access_log::AccessWaiter>,
    gateway_heartbeats: GatewayHeartbeats,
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
            backlog_digests: BacklogDigests::default(),
            branch_start: BranchStart::new(state, seed),
            proposals: Proposals::new(isolation.clone()),
            step_deadline: None,
            isolation: isolation.clone(),
            reads: Reads::default(),
            key_queries: KeyQueries::default(),
            listings: Listings::default(),
            summary_scanner: SummaryScanner::default(),
            output_expiry: OutputExpiry::default(),
            deletions: Deletions::default(),
            proposed_workload_limit: state.workload_limit.clone(),
            cancelled_requests: Default::default(),
            calls: Calls::default(),
            live_queries: LiveQueries::default(),
            subscriptions: Subscriptions::new(isolation.clone()),
            configuration: ConfigurationSync::default(),
            tables: TableSync::default(),
            relay: Relay::default(),
            timer_scheduler: TimerScheduler::default(),
            latency: LatencyRecorder::default(),
            usage: UsageRecorder::new(context.now.monotonic),
            batch_waits: BatchWaits::default(),
            accesses: Default::default(),
            committed_access_waiters: Vec::new(),
            gateway_heartbeats: GatewayHeartbeats::default(),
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
                if let AgentMessage::Report(report) = &message {
                    self.usage.record_report(context.now.monotonic, session.peer, report);
                    self.latency.record_received_steps(context.now.monotonic, &report.steps);
                }
                self.dispatcher.update_deferral(context.network, session.connection, &message);
                let proposals =
                    &mut AgentCommands { proposals, backlog_digests: &mut self.backlog_digests };
                let shard = ShardAccess { state, store, proposals };
                self.dispatcher.handle_message(context, shard, session, message);
            }
            Message::Response { result, .. }
                if self.tables.is_own_connection(session.connection) =>
            {
                self.tables.handle_response(context, result);
            }
            Message::Response { id, result } => {
                self.relay.handle_response(context, (session.connection, id), &result);
                self.configuration.handle_response(context, session.connection, result, proposals);
            }
            _ => {}
        }
    }

    pub fn apply_entry(
        &mut self,
        context: &mut Context<'_>,
        state: &mut ShardState,
        store: &mut GroupStore,
        entry: &[u8],
    ) -> Result<(), StorageError> {
        let applied_at = context.consensus.get_majority_time(context.now).unwrap_or(state.time);
        let uncompressed = self.proposals.find_uncompressed_entry(entry);
        state.apply_entry(
            uncompressed.as_deref().unwrap_or(entry),
            store,
            &mut LeaderObserver { leader: self, context, applied_at },
        )?;
        self.committed_access_waiters
            .drain(..)
            .for_each(|waiter| waiter.send_response(context, state));
        self.proposals.record_applied_entry();
        if let Some((workload, offset)) =
            self.proposals.speculative_inputs.record_applied_entry(state.time)
        {
            // Debug builds panic, so that tests and simulations detect the wrong prediction.
            debug_assert!(
                false,
                "input {offset} of workload {workload} was predicted and not saved"
            );
            tracing::error!(shard = %context.group, %workload, %offset, "stepping down, because a speculative input was not saved");
            context.consensus.step_down();
        }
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
        if self.tables.is_own_connection(connection) {
            self.tables.close_connection(context);
        }
        self.relay.handle_disconnection(context, connection);
        self.subscriptions.handle_disconnection(connection);
        self.proposals.handle_disconnection(connection);
        self.key_queries.handle_disconnection(connection);
        self.listings.handle_disconnection(connection);
        self.calls.cancel_calls(|requester| requester.connection == connection);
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
        let Self { proposals, backlog_digests, .. } = self;
        let digest_deadline = backlog_digests.poll(context, state, store, proposals);
        let mut dispatch_deadline = self.poll_dispatcher(context, state, store);
        if !self.cancelled_requests.is_empty() {
            let cancelled = std::mem::take(&mut self.cancelled_requests);
            self.calls.cancel_calls(|requester| cancelled.contains(&requester));
            self.reads.cancel_reads(|requester| cancelled.contains(&requester));
        }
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
        let expects_steps = |deadline| now < deadline && self.expects_steps(context);
        if self.step_deadline.is_some_and(|deadline| !expects_steps(deadline)) {
            self.step_deadline = None;
            self.proposals.mark_steps_due();
        }
        let has_access_log = state.active_version >= tailfold_protocol::version::FormatVersion::V5;
        if let Some(batch) = self.accesses.take_due_batch(context, has_access_log) {
            self.proposals.push_command(tailfold_shard_state::Command::RecordAccesses(batch));
        }
        let deadlines = [
            digest_deadline,
            self.accesses.get_next_deadline(),
            self.reads.poll_queries(context, (state, store), &self.isolation),
            self.reads.get_next_deadline(now),
            self.calls.get_next_deadline(),
            self.live_queries.poll(context, state, &mut self.dispatcher),
            self.subscriptions.deliver_outputs(context, state),
            self.configuration.poll(
                context,
                state,
                store,
                &mut self.proposals,
                &mut self.dispatcher,
            ),
            self.tables.poll(context, state, &mut self.proposals, &mut self.dispatcher),
            self.relay.poll(context, state, &mut self.proposals),
            self.advance_idle_time(now, state),
            self.propose_entry(context, state, store, is_store_full),
        ];
        if self.route_proposed_inputs(context, state) {
            dispatch_deadline = self.poll_dispatcher(context, state, store);
            let next_round = now.get_next_multiple(context.consensus.get_proposal_interval());
            self.step_deadline = self.expects_steps(context).then_some(next_round);
        }
        if is_store_full || self.dispatcher.has_backpressure() || self.proposals.is_pipeline_full()
        {
            self.dispatcher.record_backpressure(now);
        }
        deadlines.into_iter().fold(dispatch_deadline, select_earliest)
    }

    fn poll_dispatcher(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        let Self { proposals, backlog_digests, .. } = self;
        let proposals = &mut AgentCommands { proposals, backlog_digests };
        self.dispatcher.poll(context, ShardAccess { state, store, proposals })
    }

    /// Is false without an interval, where a wait would delay each append of a sequential producer.
    fn expects_steps(&self, context: &Context<'_>) -> bool {
        let interval = context.consensus.get_proposal_interval();
        self.dispatcher.expects_answer(context.now.monotonic, interval)
    }

    /// Queues the due timers, and proposes the commands that have credit.
    fn propose_entry(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        is_store_full: bool,
    ) -> Option<MonotonicTime> {
        let Self { isolation, dispatcher, relay, proposals, .. } = self;
        let (now, is_disk_full) =
            (context.now.monotonic, context.consensus.find_full_disk().is_some());
        let dominant_writer =
            store.is_nearly_backlogged().then(|| isolation.shares.find_dominant_writer()).flatten();
        let credit = &Credit {
            now,
            state,
            isolation,
            dispatcher,
            relay,
            is_store_full,
            dominant_writer,
            is_disk_full,
            is_wal_exhausted: context.consensus.find_exhausted_wal().is_some(),
        };
        let timer_deadline = self.timer_scheduler.poll(context, credit, proposals);
        let mut deadline = proposals.propose_entry(context, store, credit);
        for (index, is_held) in proposals.take_hold_changes() {
            dispatcher.set_held(state, index, is_held);
            // The next poll sends the change to the agents.
            deadline = Some(now);
        }
        select_earliest(timer_deadline, deadline)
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
        let summary_deadline = self.summary_scanner.poll(now, state);
        for requester in self.summary_scanner.take_ready_requesters() {
            let status = self.create_describer(context, state).describe_shard();
            requester.send_shard_result(context, Ok(ShardResponse::Status(Box::new(status))));
        }
        let deadlines = [
            self.listings.find_ready_time(now, shares),
            summary_deadline,
            self.output_expiry.poll(context, (state, store), &mut self.proposals),
            self.tables.poll_background(
                context,
                (state, store),
                &mut self.proposals,
                !self.configuration.has_staged_module(),
            ),
            self.deletions.poll(context, (state, store), &self.dispatcher, &mut self.proposals),
            self.key_queries.poll(context, state, store, shares),
            self.subscriptions.read_history(context, state, store),
        ];
        deadlines.into_iter().fold(None, select_earliest)
    }

    /// Returns the sizes of the commands that wait, with their applications.
    pub fn list_queued_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.proposals.list_sizes()
    }

    /// Returns the size of the outputs that wait, and of the tables by workload.
    pub fn get_size_bytes(&self) -> usize {
        self.subscriptions.get_size_bytes()
            + self.dispatcher.get_size_bytes()
            + self.latency.get_size_bytes()
            + self.usage.get_size_bytes()
    }

    fn create_describer<'a, 'b>(
        &'a self,
        context: &'a Context<'b>,
        state: &'a ShardState,
    ) -> Describer<'a, 'b> {
        Describer {
            context,
            state,
            batch_waits: &self.batch_waits,
            dispatcher: &self.dispatcher,
            isolation: &self.isolation,
            latency: &self.latency,
            usage: &self.usage,
            proposals: &self.proposals,
            relay: &self.relay,
            subscriptions: &self.subscriptions,
            summary: self.summary_scanner.get_summary(),
        }
    }

    fn replicate_workload_limit(&mut self, context: &Context<'_>, state: &ShardState) {
        let full_apps = self.isolation.tables.list_full_applications();
        let limit = WorkloadLimit {
            quota: self.isolation.config.max_workloads_per_application,
            shard_count: context.cluster_map.shards.len().max(1) as u64,
            full_node: (!full_apps.is_empty()).then_some(context.node),
            full_apps: Some(full_apps),
            max_kafka_producer_count: Some(
                self.isolation.config.max_kafka_producers_per_application,
            ),
        };
        if !state.deployments.is_empty() && self.proposed_workload_limit.as_ref() != Some(&limit) {
            self.proposed_workload_limit = Some(limit.clone());
            self.proposals.push_command(Command::SetWorkloadLimit(limit));
        }
    }

    /// Returns whether there were any.
    fn route_proposed_inputs(&mut self, context: &Context<'_>, state: &ShardState) -> bool {
        context.consensus.get_commit_delay() < MAX_EARLY_DISPATCH_LATENCY
            && context.consensus.has_stable_majority()
            && self.proposals.speculative_inputs.visit_new_inputs(
                state,
                |index, workload, input| {
                    self.dispatcher.handle_proposed_input(index, workload, input);
                },
            )
    }

    fn advance_idle_time(
        &mut self,
        now: MonotonicTime,
        state: &ShardState,
    ) -> Option<MonotonicTime> {
        let max_interval = match state.time_jumps.is_confirmed() {
            true => MAX_IDLE_INTERVAL,
            false => MAX_UNCONFIRMED_INTERVAL / 2,
        };
        let interval = max_interval.min(state.retention.audit_horizon / 4);
        if state.workloads.is_empty() && state.access_log.find_oldest_time().is_none() {
            return None;
        } else if now >= self.last_entry_at + interval {
            self.last_entry_at = now;
            self.proposals.push_idle_entry();
        }
        Some(self.last_entry_at + interval)
    }

    /// Answers every open request when the leadership ends.
    pub fn close(mut self, context: &mut Context<'_>) {
        self.dispatcher.close(context);
        self.configuration.close_connection(context);
        self.tables.close_connection(context);
        self.relay.close(context);
        self.proposals.fail_waiters(context);
        let requesters = (self.reads.into_requesters())
            .chain(self.subscriptions.into_requesters())
            .chain(self.key_queries.into_requesters())
            .chain(self.summary_scanner.into_requesters())
            .chain(self.listings.into_requesters())
            .chain(self.calls.into_requesters())
            .chain(self.live_queries.into_requesters());
        for requester in requesters {
            let error = context.build_not_leader_error();
            requester.send_error(context, error);
        }
    }
}
