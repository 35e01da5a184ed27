//! The leader's side of the agent protocol: placement, leases and the delivery of inputs.
//!
//! A dispatcher exists while its replica leads the shard. It decides who computes steps, never
//! whether a step commits, so none of its state has to survive a change of leader.

mod affinity;
mod agent_table;

mod backlogs;

mod chunk_reads;
mod config;
mod connector;
mod deltas;
mod detector;
mod dormancy;
mod fragmentation;
mod health;
mod legacy_placement;
mod link;
mod planner;
mod preparation;
mod restore_reads;
mod restore_sender;
mod route;
mod router;
mod slowness;
mod supervision;
mod sweep;
mod table_announcements;
mod upload_grants;
mod workload_map;

use std::{collections::BTreeMap, time::Duration};

pub use self::{
    affinity::{HomeAgents, select_home_agents},
    backlogs::Backlog,
    chunk_reads::ChunkRequest,
    config::{DispatchConfig, TakeoverPolicy},
    planner::{Fitness, PLANNING_INTERVAL, PlanSummary, Planner, WorkloadOwner},
    workload_map::WorkloadMap,
};
use tailfold_service::{Context, Session};
use tailfold_shard_state::{ApplyObserver, ShardState, SnapshotRefusal, Workload};

use tailfold_protocol::{
    AppId, ConnectionId, DeploymentId, InputOffset, MonotonicTime, NodeId, Term, Timestamp,
    WorkloadIndex,
    agent::{AgentMessage, FeedItem, Notice, Placement, Report},
    limits::MAX_CHUNK_BYTES,
    live_query::LiveQuery,
    pause::Revision,
    records::InputRecord,
    step::StepBatch,
    step::{SnapshotPart, Step, StepVerdict},
    throttle::{Throttle, ThrottleLog},
    time::select_earliest,
    version::FormatVersion,
};
use tailfold_storage::GroupStore;

use self::{
    agent_table::{AgentTable, LinkIndex},
    chunk_reads::ChunkReader,
    connector::AgentConnector,
    deltas::DeltaAnnouncer,
    detector::FailureDetector,
    dormancy::DormancyScanner,
    fragmentation::FragmentationScanner,
    link::Urgency,
    preparation::Preparation,
    restore_reads::{RestoreReader, RestoreRequest},
    router::Router,
    sweep::Sweeper,
    upload_grants::UploadGrants,
};

/// An agent whose steps exceed this ahead of consensus is disconnected, and sends them again. Chunks
/// have the same limit of their own. One that exceeds it is discarded, and its upload times out.
const MAX_QUEUED_AGENT_BYTES: usize = 256 << 20;
/// Longer than the interval at which an unanswered query is offered again.
const QUERY_WAIT_DURATION: Duration = Duration::from_millis(100);

/// What a dispatcher can ask of its shard. The shard checks each step and snapshot when it applies
/// it, and no result depends on the placement.
pub trait AgentProposals {
    /// `get_input_tail` includes the proposed inputs that were sent to agents.
    fn push_steps(
        &mut self,
        agent: NodeId,
        steps: StepBatch,
        get_input_tail: &dyn Fn(WorkloadIndex) -> InputOffset,
    );
    fn push_snapshot_part(&mut self, agent: NodeId, workload: WorkloadIndex, part: SnapshotPart);
    fn report_invalid_module(
        &mut self,
        workload: WorkloadIndex,
        revision: Revision,
        deployment: DeploymentId,
        reason: String,
    );
    fn report_wrong_state(&mut self, workload: WorkloadIndex);
    fn set_placement(&mut self, placement: Placement);

    /// Returns the size of the steps and snapshot parts that are not yet proposed.
    fn get_queued_bytes(&self) -> usize;

    /// Returns whether steps of `app` wait for its share of the node.
    fn has_delayed_steps(&self, now: MonotonicTime, app: AppId) -> bool;
}

/// The parts of a shard that its dispatcher uses.
pub struct ShardAccess<'a> {
    pub state: &'a ShardState,
    pub store: &'a GroupStore,
    pub proposals: &'a mut dyn AgentProposals,
}

/// Counts since the start of the leadership.
#[derive(Clone, Copy, Debug, Default)]
pub struct DispatchCounters {
    /// Suspicions of an agent.
    pub hedge_count: u64,
    /// Ended leases, and rebalancings because of load.
    pub move_count: u64,
}

impl DispatchCounters {
    fn record_hedge(&mut self) {
        self.hedge_count += 1;
        metrics::counter!("tailfold_takeovers_total", "reason" => "hedge").increment(1);
    }

    fn record_move(&mut self, reason: &'static str) {
        self.move_count += 1;
        metrics::counter!("tailfold_takeovers_total", "reason" => reason).increment(1);
    }
}

/// Assigns one shard's workloads to agents and feeds them, for one term.
pub struct Dispatcher {
    /// What the agents delay or refuse, for the shard's status.
    pub throttles: ThrottleLog,
    router: Router,
    connector: AgentConnector,
    detector: FailureDetector,

    dormancy_scanner: DormancyScanner,
    fragmentation_scanner: FragmentationScanner,
    chunk_reader: ChunkReader,
    restore_reader: RestoreReader,
    delta_announcer: DeltaAnnouncer,
    /// Of the latest deployment of each application that this leader has announced.
    preparations: BTreeMap<AppId, Preparation>,
    upload_grants: UploadGrants,

    /// The lease holders in the last proposed placement.
    proposed_agents: Vec<NodeId>,
    /// Whether the planner's tables have changed since then.
    has_unproposed_tables: bool,
    /// When the plan that a report has asked for is due.
    requested_plan_at: Option<MonotonicTime>,
    planned_at: MonotonicTime,
    next_tick_at: MonotonicTime,
    /// No agent can need attention before this time, unless a message resets it.
    next_check_at: MonotonicTime,
    /// The first check at which inputs waited and no agent responded.
    outage_since: Option<MonotonicTime>,
    /// Until this time, a live query counts like a waiting input toward an outage.
    query_waits_until: MonotonicTime,
    deployment_count: usize,
    /// The sum of the installed table sets' ids at the last poll, which changes with each of them.
    table_set_sum: u64,
    /// The shard time at the last poll.
    committed_time: Timestamp,
    sweeper: Sweeper,
}

impl Dispatcher {
    pub fn new(
        context: &mut Context<'_>,
        state: &ShardState,
        config: DispatchConfig,
        term: Term,
        seed: u64,
    ) -> Self {
        let now = context.now.monotonic;
        let mut agent_table = AgentTable::new(now, context.group, config, &state.placement, seed);
        let connector =
            AgentConnector::new(context, &mut agent_table, &state.placement, term, seed);
        agent_table.update_statuses(now);
        let (router, mut sweeper) = (Router::new(agent_table, now), Sweeper::default());
        sweeper.start_full_sweep(now, &router);
        Self {
            throttles: ThrottleLog::default(),
            router,
            connector,
            detector: FailureDetector::default(),

            dormancy_scanner: DormancyScanner::default(),
            fragmentation_scanner: FragmentationScanner::default(),
            chunk_reader: ChunkReader::default(),
            restore_reader: RestoreReader::default(),
            delta_announcer: DeltaAnnouncer::default(),
            preparations: BTreeMap::new(),
            upload_grants: UploadGrants::default(),

            proposed_agents: state.placement.agents.clone(),
            has_unproposed_tables: false,
            requested_plan_at: None,
            planned_at: MonotonicTime(0),
            next_tick_at: now,
            next_check_at: now,
            outage_since: None,
            query_waits_until: now,
            deployment_count: 0,
            table_set_sum: 0,
            committed_time: state.time,
            sweeper,
        }
    }

    /// Handles a message from an agent.
    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        shard: ShardAccess<'_>,
        session: Session,
        message: AgentMessage,
    ) {
        let Session { connection, peer: agent, .. } = session;
        let chunk_bytes = self.upload_grants.get_received_bytes();
        if shard.proposals.get_queued_bytes() > MAX_QUEUED_AGENT_BYTES + chunk_bytes {
            context.network.close(connection);
            return self.handle_disconnection(context, connection);
        }
        match message {
            AgentMessage::Report(mut report) => {
                if let Some(link) = self.find_link(connection) {
                    let channel = &self.router.agent_table.get_link(link).channel;
                    let version = context.network.get_wire_version(connection);
                    report.acknowledged_bytes =
                        channel.convert_acknowledged_bytes(version, report.acknowledged_bytes);
                    self.handle_report(context.now.monotonic, shard, link, report);
                }
            }
            AgentMessage::HistoryRequest {
                workload,
                from,
                end,
                limit_bytes,
                is_bulk,
                accepts_deltas,
            } => {
                let end = end.min(self.router.get_input_tail(shard.state, workload));
                let accepts_timer_snapshot =
                    from.is_none() && self.router.offer_timer_snapshot(shard.state, workload);
                let request = RestoreRequest {
                    connection,
                    workload,
                    from,
                    end,
                    limit_bytes,
                    is_bulk,
                    accepts_timer_snapshot,
                    accepts_deltas,
                };
                let workload = shard.state.get_workload(workload);
                self.restore_reader.start_read(context, shard.store, workload, request);
            }
            AgentMessage::Upload { part: SnapshotPart::Chunk(chunk), .. }
                if chunk.len() > MAX_CHUNK_BYTES =>
            {
                tracing::warn!(%agent, size_bytes = chunk.len(), "ignoring an oversized chunk");
            }
            AgentMessage::Upload { part: SnapshotPart::Point(_), .. }
                if shard.state.active_version < FormatVersion::V5 =>
            {
                tracing::warn!(%agent, "ignoring a snapshot point before format version 5");
            }
            AgentMessage::Upload { workload, part } => {
                if let SnapshotPart::Chunk(chunk) = &part {
                    if chunk_bytes > MAX_QUEUED_AGENT_BYTES
                        || shard.state.get_workload(workload).is_none()
                    {
                        return;
                    }
                    self.upload_grants.record_received_chunk(chunk.len());
                }
                shard.proposals.push_snapshot_part(agent, workload, part);
            }
            AgentMessage::UploadRequest { app, size_bytes, is_urgent } => {
                if (app.0 as usize) < shard.state.deployments.len() {
                    self.upload_grants.push_request(session, app, size_bytes, is_urgent);
                }
            }
            _ => tracing::warn!(%agent, "ignoring a message that only a leader sends"),
        }
    }

    fn handle_report(
        &mut self,
        now: MonotonicTime,
        shard: ShardAccess<'_>,
        index: LinkIndex,
        report: Report,
    ) {
        let policy = self.router.agent_table.config.get_hedge_policy();
        let link = self.router.agent_table.get_link_mut(index);
        let is_first = !link.health.has_reported;
        if link.handle_report(now, report.acknowledged_bytes, policy) {
            self.detector.record_recovery(now);
        }
        self.detector.extend_successor_timeout(now, link);
        link.channel.saturated_apps = report.saturated_apps;
        let was_starting = std::mem::replace(&mut link.channel.is_starting, report.is_starting);
        link.channel.iteration_cpu_time = Duration::from_micros(report.iteration_cpu_us.into());
        if is_first || !link.status.is_responsive() {
            self.next_check_at = self.next_check_at.min(now);
        }
        let (agent, planner) = (link.node, &mut self.router.agent_table.planner);
        self.router.agent_table.version += u32::from(was_starting != report.is_starting);
        if report.load.is_some_and(|load| planner.record_load(now, agent, load))
            | report.usage.as_ref().is_some_and(|usage| planner.record_usage(usage))
        {
            self.request_plan(now);
        }
        let get_input_tail = |workload| self.router.get_input_tail(shard.state, workload);
        shard.proposals.push_steps(agent, report.steps, &get_input_tail);
        for workload in report.lagging_standbys {
            self.router.update_route(shard.state, workload, |route| {
                if let Some(feed) = route.find_feed(index).filter(|feed| !feed.role.is_owner) {
                    feed.is_ready = false;
                }
            });
        }
        for notice in report.notices {
            let channel = &mut self.router.agent_table.get_link_mut(index).channel;
            match notice {
                Notice::Ready(workload) => {
                    self.router.record_ready_feed(shard.state, workload, index)
                }
                Notice::StandbyNeeded(workload) => {
                    self.router.update_route(shard.state, workload, |route| {
                        route.is_slow_to_restore = true
                    });
                }
                Notice::Busy { app, throttled } => {
                    channel.busy_ticks.insert(app, router::to_tick(now));
                    if let Some(resource) = throttled {
                        let throttle =
                            Throttle { resource, app: Some(app), token: None, node: agent };
                        self.throttles.record_throttle(now, throttle);
                    }
                }
                Notice::AssignmentNeeded(workload) => self.router.mark_feed_stale(workload, index),
                Notice::InvalidModule { workload, revision, deployment, reason } => {
                    shard.proposals.report_invalid_module(workload, revision, deployment, reason);
                }
                Notice::WrongState(workload) => {
                    if shard.state.active_version >= FormatVersion::V5 {
                        shard.proposals.report_wrong_state(workload);
                    }
                }
                Notice::Utilization(utilization) => {
                    channel.utilization = utilization;
                    self.router.agent_table.planner.record_utilization(agent, utilization);
                }
                Notice::ModuleLoaded { app, deployment } => {
                    let connection = channel.connection;
                    self.record_loaded_module(connection, (app, deployment));
                }
                Notice::TablesLoaded { app, set_id } => {
                    channel.tables.loaded_ids.insert(app, set_id);
                }
                Notice::Load(_) => {}
                Notice::Stopping => {
                    channel.is_stopping = true;
                    self.next_check_at = self.next_check_at.min(now);
                }
            }
        }
        self.router.refresh_stale_feeds(shard.state, index);
    }

    pub fn handle_disconnection(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        self.upload_grants.handle_disconnection(connection);
        self.chunk_reader.cancel_requests(connection);
        self.restore_reader.sender.cancel_answers(connection);
        let Some(index) = self.find_link(connection) else { return };
        let agent_table = &mut self.router.agent_table;
        if agent_table.get_link(index).health.has_lease {
            let agent = agent_table.get_link(index).node;
            tracing::info!(shard = %agent_table.shard, %agent, "the agent disconnected");
            agent_table.counters.record_move("disconnection");
        }
        agent_table.get_link_mut(index).disconnect(context);
        self.next_check_at = self.next_check_at.min(context.now.monotonic);
    }

    fn find_link(&self, connection: ConnectionId) -> Option<LinkIndex> {
        self.router.agent_table.find_link(|link| link.channel.connection == Some(connection))
    }

    /// Runs after entries are applied and before the queued commands are proposed.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        shard: ShardAccess<'_>,
    ) -> Option<MonotonicTime> {
        let state = shard.state;
        self.committed_time = state.time;
        let restore_deadline = self.poll_restores(context, state, shard.store);
        let grant_deadline = self.upload_grants.send_grants(context, shard.store);
        let is_new_map = self.connector.apply_cluster_map(context, &mut self.router.agent_table);
        let deployment_count = state.installed_deployments.len();
        let is_deployed =
            std::mem::replace(&mut self.deployment_count, deployment_count) != deployment_count;
        let table_set_sum =
            state.tables.values().map(|tables| tables.installed.set.id).fold(0, u64::wrapping_add);
        let has_new_tables =
            std::mem::replace(&mut self.table_set_sum, table_set_sum) != table_set_sum;
        if is_new_map
            || is_deployed
            || has_new_tables
            || self.next_check_at <= context.now.monotonic
        {
            self.check_agents(context, shard);
        }
        let flush_deadline = self.flush_links(context);
        [flush_deadline, grant_deadline, restore_deadline, Some(self.next_check_at)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Sends the outboxes that are due, and returns the time of the next one.
    fn flush_links(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        let agent_table = &mut self.router.agent_table;
        let (policy, limit_bytes) =
            (agent_table.config.get_hedge_policy(), agent_table.config.window_bytes / 2);
        let (mut has_flushed, mut deadline) = (false, None);
        let (mut has_agent, mut has_full_window) = (false, false);
        for link in &mut agent_table.links {
            let channel = &mut link.channel;
            match channel.schedule_flush(now) {
                Some(flush_at) if flush_at <= now => {
                    channel.flush_outbox(context, self.committed_time);
                    has_flushed = true;
                }
                flush_at => deadline = select_earliest(deadline, flush_at),
            }
            has_agent |= link.health.has_lease;
            self.router.backlogs.mark_saturated(&channel.saturated_apps);
            has_full_window |= channel.get_unacknowledged_bytes() > limit_bytes
                && now < link.health.renewed_at + policy.initial;
        }
        if has_flushed {
            self.next_check_at = self.next_check_at.min(now + policy.min * 3 / 4);
        }
        self.router.backlogs.update_credits(has_agent, has_full_window);
        deadline
    }

    /// A held workload has no owner, because the shard would not propose its next step.
    pub fn set_held(&mut self, state: &ShardState, index: WorkloadIndex, is_held: bool) {
        let Router { agent_table, routes, backlogs, .. } = &mut self.router;
        let (route, workload) = (routes.get_route(agent_table, index), &state.workloads[index]);
        backlogs.update_route(workload.app, route, |route| route.is_held = is_held);
        route.reconcile(agent_table, index, workload);
    }

    pub fn get_backlog(&self, app: AppId) -> Backlog {
        self.router.backlogs.get_backlog(app)
    }

    /// Returns a lower bound on the messages among the workload's waiting inputs.
    pub fn count_waiting_messages(&self, index: WorkloadIndex) -> u64 {
        self.router.routes.get(index).map_or(0, |route| route.message_count.into())
    }

    pub fn get_size_bytes(&self) -> usize {
        self.router.routes.get_size_bytes()
    }

    pub fn has_backpressure(&self) -> bool {
        self.router.backlogs.has_backpressure
    }

    /// Returns whether an agent has inputs that it is likely to answer within `interval`.
    pub fn expects_answer(&self, now: MonotonicTime, interval: Duration) -> bool {
        let links = &self.router.agent_table.links;
        links.iter().any(|link| link.channel.expects_answer(now, interval))
    }

    /// Handles an input that is saved exactly as given if its proposed entry commits.
    #[inline]
    pub fn handle_proposed_input(
        &mut self,
        index: WorkloadIndex,
        workload: &Workload,
        input: &InputRecord<'_>,
    ) {
        self.router.route_proposed_input(index, workload, input);
    }

    /// Records that appends wait for the agents, the store or consensus.
    pub fn record_backpressure(&mut self, now: MonotonicTime) {
        self.detector.record_backpressure(now);
    }

    /// Queues `query` for the workload's owner and returns that agent's connection. Does nothing if
    /// no owner can take it, or if the owner's connection is `asked`.
    pub fn send_query(
        &mut self,
        now: MonotonicTime,
        state: &ShardState,
        query: LiveQuery,
        asked: Option<ConnectionId>,
    ) -> Option<ConnectionId> {
        self.query_waits_until = now + QUERY_WAIT_DURATION;
        let link = self.router.assign_owner(state, query.workload)?;
        let window_bytes = self.router.agent_table.config.window_bytes;
        let channel = &mut self.router.agent_table.get_link_mut(link).channel;
        // Half of the window closes the admission of appends.
        if channel.connection == asked || channel.get_unacknowledged_bytes() > window_bytes / 4 {
            return None;
        }
        channel.push_item(&FeedItem::Query(query), Urgency::NeedsAnswer);
        channel.connection
    }

    /// Returns the workload's owner and standby.
    pub fn get_assignment(
        &self,
        workload: WorkloadIndex,
        app: AppId,
    ) -> (Option<NodeId>, Option<NodeId>) {
        let agent_table = &self.router.agent_table;
        let find_assignee = |is_owner: bool| {
            let feeds = self.router.routes.get(workload)?.list_feeds(agent_table);
            let mut links =
                feeds.filter(|feed| feed.role.is_owner == is_owner).map(|feed| feed.link);
            links.find(|link| agent_table.get_link(*link).status.is_responsive())
        };
        let owner = find_assignee(true).or_else(|| agent_table.select_owner(workload, app));
        let get_node = |link| agent_table.get_link(link).node;
        (
            owner.map(get_node),
            find_assignee(false).filter(|link| Some(*link) != owner).map(get_node),
        )
    }

    /// Returns for how long inputs have waited while no agent of the cluster responded.
    pub fn get_outage_duration(&self, now: MonotonicTime) -> Duration {
        self.outage_since.map_or(Duration::ZERO, |since| now.duration_since(since))
    }

    /// Returns the agents that hold a lease.
    pub fn list_agents(&self) -> Vec<NodeId> {
        self.router.agent_table.list_lease_holders()
    }

    /// Returns those of [`Self::list_agents`] that have yet to load the latest modules.
    pub fn list_starting_agents(&self) -> Vec<NodeId> {
        let links = self.router.agent_table.links.iter();
        let starting = links.filter(|link| link.health.has_lease && link.channel.is_starting);
        starting.map(|link| link.node).collect()
    }

    pub fn get_counters(&self) -> DispatchCounters {
        self.router.agent_table.counters
    }

    /// Closes the connections when the leadership ends.
    pub fn close(mut self, context: &mut Context<'_>) {
        for link in &mut self.router.agent_table.links {
            // The agent keeps the instances whose inputs it knows to be committed.
            link.channel.flush_outbox(context, self.committed_time);
            link.disconnect(context);
        }
    }
}

impl ApplyObserver for Dispatcher {
    #[inline]
    fn prefetch_workload(&self, index: WorkloadIndex) {
        self.router.routes.prefetch_workload(index);
    }

    #[inline]
    fn handle_input(&mut self, index: WorkloadIndex, workload: &Workload, input: &InputRecord<'_>) {
        self.router.route_input(index, workload, input);
    }

    #[inline]
    fn handle_step(
        &mut self,
        agent: NodeId,
        step: &Step<'_>,
        verdict: StepVerdict,
        workload: &Workload,
    ) {
        self.router.route_verdict(agent, step, verdict, workload);
    }

    fn handle_chunk(&mut self, agent: NodeId, workload: &Workload, size_bytes: usize) {
        self.upload_grants.record_committed_chunk(agent, workload.app, size_bytes);
        let mut links = self.router.agent_table.links.iter_mut();
        if let Some(link) = links.find(|link| link.node == agent && link.is_connected()) {
            let urgency =
                if size_bytes >= 32 << 10 { Urgency::NextFlush } else { Urgency::Piggyback };
            link.channel.push_item(
                &FeedItem::ChunkStored { size_bytes: size_bytes as u32, app: Some(workload.app) },
                urgency,
            );
        }
    }

    fn handle_revision(&mut self, index: WorkloadIndex, workload: &Workload) {
        self.router.route_revision(index, workload);
    }

    fn handle_snapshot(
        &mut self,
        agent: NodeId,
        index: WorkloadIndex,
        verdict: Result<(), SnapshotRefusal>,
        _workload: &Workload,
    ) {
        if let Err(refusal) = verdict {
            let shard = self.router.agent_table.shard;
            tracing::debug!(%shard, %agent, workload = %index, "refused a snapshot: {refusal}");
            metrics::counter!("tailfold_refused_snapshots_total").increment(1);
        }
    }
}
