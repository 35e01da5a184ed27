//! Delivers each workload's inputs and verdicts to its agents, and tracks its progress.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{
    InputOffset, MonotonicTime, NodeId, WorkloadIndex,
    agent::FeedItem,
    effect::InputCause,
    records::InputRecord,
    step::{Position, Step, StepVerdict},
    timer::FoldPoint,
};
use tailfold_shard_state::{ShardState, Workload};

use crate::{
    WorkloadMap,
    agent_table::{AgentTable, LinkIndex},
    backlogs::Backlogs,
    deltas::build_delta_item,
    link::Urgency,
    route::Route,
};

/// The resolution of progress times.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// The chunks of a snapshot among timers can be trimmed or archived, so after this many restores
/// without a commit, agents receive the ordinary snapshot.
const MAX_TIMER_RESTORE_COUNT: u8 = 8;

pub(crate) fn to_tick(now: MonotonicTime) -> u32 {
    (now.0 / TICK_INTERVAL.as_micros() as u64) as u32
}

pub(crate) struct Router {
    pub agent_table: AgentTable,
    pub routes: WorkloadMap<Route>,
    /// The routes with `is_watched`, which include all that are needed.
    pub watched: VecDeque<WorkloadIndex>,
    pub backlogs: Backlogs,
    pub tick: u32,
}

impl Router {
    pub fn new(agent_table: AgentTable, now: MonotonicTime) -> Self {
        let (routes, watched, backlogs, tick) = Default::default();
        let mut router = Self { agent_table, routes, watched, backlogs, tick };
        router.set_time(now);
        router
    }

    pub fn set_time(&mut self, now: MonotonicTime) {
        self.tick = to_tick(now);
        self.backlogs.set_time(now);
    }

    #[inline]
    pub fn route_input(
        &mut self,
        index: WorkloadIndex,
        workload: &Workload,
        input: &InputRecord<'_>,
    ) {
        self.backlogs.record_input(workload.app, input.data.len());
        self.agent_table.planner.record_input(workload.app, index);
        let is_oldest = input.offset == workload.position.next_input_offset;
        self.update_backlog(index, workload, is_oldest, |route| match input.cause.decode() {
            Ok(Some(InputCause::Message { .. })) => {
                route.message_count = route.message_count.saturating_add(1)
            }
            Ok(Some(InputCause::Timer { .. })) => route.is_woken |= is_oldest,
            _ => {}
        });
        self.push_input(index, workload, input);
    }

    /// Sends an input whose entry is not yet committed. An agent discards the instance if the
    /// leadership ends before that commit, so a workload that is slow to restore waits for it.
    #[inline]
    pub fn route_proposed_input(
        &mut self,
        index: WorkloadIndex,
        workload: &Workload,
        input: &InputRecord<'_>,
    ) {
        let route = self.routes.get_or_default(index);
        if !route.is_slow_to_restore && input.offset == route.routed_tail.max(workload.input_tail) {
            self.push_input(index, workload, input);
        }
    }

    /// Handles the notice that the agent of `link` has caught up with the workload.
    pub fn record_ready_feed(&mut self, state: &ShardState, index: WorkloadIndex, link: LinkIndex) {
        let mut is_standby = false;
        self.update_route(state, index, |route| {
            let is_slow_to_restore = route.is_slow_to_restore;
            if let Some(feed) = route.find_feed(link) {
                feed.is_ready |= !feed.is_stale;
                is_standby = is_slow_to_restore && feed.is_ready && !feed.role.is_owner;
            }
        });
        if is_standby {
            let agent = self.agent_table.get_link(link).node;
            self.agent_table.planner.record_standby(state.workloads[index].app, index, agent);
        }
    }

    /// Updates the workload's assignments, and sends `input` unless it was sent before its commit.
    #[inline]
    fn push_input(&mut self, index: WorkloadIndex, workload: &Workload, input: &InputRecord<'_>) {
        if workload.is_paused() {
            return;
        }
        let route = self.routes.get_route(&self.agent_table, index);
        if route.boundary_count as usize != workload.boundaries.len() {
            route.boundary_count = workload.boundaries.len() as u32;
            for feed in &mut route.feeds {
                feed.push_assignment(&mut self.agent_table, index, workload, route.routed_tail);
            }
        }
        if route.table_version != self.agent_table.version {
            route.reconcile(&mut self.agent_table, index, workload);
        }
        if input.offset < route.routed_tail {
            return;
        }
        route.routed_tail = input.offset + 1;
        let item = FeedItem::Input { workload: index, input: *input };
        for feed in &mut route.feeds {
            feed.push_item(&mut self.agent_table, index, &item, Urgency::NeedsAnswer);
        }
    }

    /// Sends the workload's new revision to its agents.
    pub fn route_revision(&mut self, index: WorkloadIndex, workload: &Workload) {
        self.record_backlog(index, workload, true);
        let route = self.routes.get_route(&self.agent_table, index);
        self.backlogs.update_route(workload.app, route, |route| route.is_stalled = false);
        route.boundary_count = workload.boundaries.len() as u32;
        for feed in &mut route.feeds {
            feed.push_assignment(&mut self.agent_table, index, workload, route.routed_tail);
        }
        if route.is_needed() || !route.feeds.is_empty() {
            route.reconcile(&mut self.agent_table, index, workload);
        }
    }

    #[inline]
    pub fn route_verdict(
        &mut self,
        agent: NodeId,
        step: &Step<'_>,
        verdict: StepVerdict,
        workload: &Workload,
    ) {
        if verdict == StepVerdict::Superseded {
            return;
        }
        let (index, position) = (step.workload, workload.position);
        let is_committed = verdict == StepVerdict::Committed;
        self.update_backlog(index, workload, is_committed, |route| {
            route.is_woken &= !is_committed;
            route.timer_restore_count *= u8::from(!is_committed);
            if is_committed && route.message_count > 0 && workload.has_waiting_inputs() {
                // While other inputs wait, each that branches counts as one of those.
                let other_count = step.count_branching_transactions() as u32;
                let consumed_count = step.input_count.saturating_sub(other_count);
                route.message_count = route.message_count.saturating_sub(consumed_count);
            }
        });
        let route = self.routes.get_route(&self.agent_table, index);
        for feed in &mut route.feeds {
            let is_author = self.agent_table.get_link(feed.link).node == agent;
            if is_committed && let Some(item) = build_delta_item(step, workload, is_author) {
                feed.push_item(&mut self.agent_table, index, &item, Urgency::Piggyback);
            }
            let (item, urgency) = match (is_committed, is_author) {
                (true, true) => {
                    let Position { next_input_offset, timer_count, .. } = position;
                    (
                        FeedItem::StepCommitted { workload: index, next_input_offset, timer_count },
                        Urgency::Piggyback,
                    )
                }
                (true, false) => {
                    // The owner takes the snapshots among timers.
                    let is_snapshot_point = step.is_snapshot_point && position.timer_count == 0;
                    let is_tracked = step.delta.is_tracked();
                    let item = FeedItem::Progress {
                        workload: index,
                        position,
                        is_snapshot_point,
                        is_tracked,
                    };
                    (item, Urgency::Piggyback)
                }
                (false, true) => {
                    let FoldPoint { offset: end, timer_count: end_timer_count } = step.get_end();
                    (
                        FeedItem::StepRefused {
                            workload: index,
                            verdict,
                            end,
                            position,
                            end_timer_count,
                        },
                        Urgency::NextFlush,
                    )
                }
                (false, false) => continue,
            };
            // An agent stops at a limit of uncommitted outputs, so it waits for a large step.
            let is_large = step.outputs.len() >= 64 << 10;
            feed.push_item(
                &mut self.agent_table,
                index,
                &item,
                if is_large { Urgency::NextFlush } else { urgency },
            );
        }
        if is_committed && route.is_stalled {
            self.backlogs.update_route(workload.app, route, |route| route.is_stalled = false);
            route.reconcile(&mut self.agent_table, index, workload);
        }
    }

    #[inline]
    pub fn record_backlog(&mut self, index: WorkloadIndex, workload: &Workload, is_progress: bool) {
        self.update_backlog(index, workload, is_progress, |_| ());
    }

    #[inline]
    fn update_backlog(
        &mut self,
        index: WorkloadIndex,
        workload: &Workload,
        is_progress: bool,
        update: impl FnOnce(&mut Route),
    ) {
        let route = self.routes.get_route(&self.agent_table, index);
        let previous_count = route.backlog_count;
        self.backlogs.update_route(workload.app, route, |route| {
            update(route);
            route.backlog_count = workload.count_runnable_inputs().try_into().unwrap_or(u32::MAX);
            route.message_count = route.message_count.min(route.backlog_count);
            route.stored_message_count = workload.waiting_message_count.min(route.backlog_count);
            route.is_woken &= route.backlog_count > 0;
        });
        let id = (workload.app, index);
        self.backlogs.record_backlog_change(id, previous_count, route.backlog_count);
        route.watch_if_needed(index, &mut self.watched);
        if is_progress || route.progress_tick == 0 {
            route.progress_tick = self.tick;
        }
    }

    /// Returns a workload's input tail, including the inputs that were sent before their commit.
    pub fn get_input_tail(&self, state: &ShardState, index: WorkloadIndex) -> InputOffset {
        let routed_tail = self.routes.get(index).map(|route| route.routed_tail);
        let applied_tail = state.get_workload(index).map(|workload| workload.input_tail);
        routed_tail.max(applied_tail).unwrap_or_default()
    }

    /// Returns whether the next restore uses a snapshot among timers, and counts it if so.
    pub fn offer_timer_snapshot(&mut self, state: &ShardState, index: WorkloadIndex) -> bool {
        if state
            .get_workload(index)
            .is_none_or(|workload| workload.snapshots.timer_snapshot.is_none())
        {
            return false;
        }
        let count = &mut self.routes.get_or_default(index).timer_restore_count;
        *count = count.saturating_add(1);
        *count <= MAX_TIMER_RESTORE_COUNT
    }

    /// Assigns the workload if it is dormant, and returns a responsive owner, preferably a ready one.
    pub fn assign_owner(&mut self, state: &ShardState, index: WorkloadIndex) -> Option<LinkIndex> {
        let route = self.routes.get_route(&self.agent_table, index);
        if route.table_version != self.agent_table.version {
            route.reconcile(&mut self.agent_table, index, state.get_workload(index)?);
        }
        let owners = route.feeds.iter().filter(|feed| {
            feed.role.is_owner
                && !feed.is_stale
                && self.agent_table.get_link(feed.link).status.is_responsive()
        });
        owners.max_by_key(|feed| feed.is_ready).map(|feed| feed.link)
    }

    /// Applies `update` to a workload's route, and reconciles the route if it has assignments.
    pub fn update_route(
        &mut self,
        state: &ShardState,
        index: WorkloadIndex,
        update: impl FnOnce(&mut Route),
    ) {
        if self.routes.get(index).is_some()
            && let route = self.routes.get_route(&self.agent_table, index)
            && !route.feeds.is_empty()
        {
            update(route);
            route.watch_if_needed(index, &mut self.watched);
            route.reconcile(&mut self.agent_table, index, &state.workloads[index]);
        }
    }

    /// Makes [`Self::refresh_stale_feeds`] repeat an assignment.
    pub fn mark_feed_stale(&mut self, index: WorkloadIndex, link: LinkIndex) {
        let feed = self.routes.get_route(&self.agent_table, index).find_feed(link);
        if feed.is_some_and(|feed| !std::mem::replace(&mut feed.is_stale, true)) {
            self.agent_table.get_link_mut(link).channel.stale_workloads.push_back(index);
        }
    }

    /// Repeats the assignments of stale feeds while the agent's window is at most half full.
    pub fn refresh_stale_feeds(&mut self, state: &ShardState, link: LinkIndex) {
        let limit_bytes = self.agent_table.config.window_bytes / 2;
        while let channel = &mut self.agent_table.get_link_mut(link).channel
            && channel.get_unacknowledged_bytes() <= limit_bytes
            && let Some(index) = channel.pop_stale_workload(|index| state.workloads[index].app)
        {
            let route = self.routes.get_route(&self.agent_table, index);
            let routed_tail = route.routed_tail;
            if let Some(feed) = route.find_feed(link) {
                feed.is_stale = false;
                let workload = &state.workloads[index];
                feed.push_assignment(&mut self.agent_table, index, workload, routed_tail);
            }
        }
    }
}
