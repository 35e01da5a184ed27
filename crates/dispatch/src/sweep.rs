//! Reconciles the routes that cannot wait for their next input, and hedges stalled workloads.
//!
//! One poll visits a bounded number of routes. The watched ones come first, so a takeover does not
//! wait for idle workloads. A pass over all routes follows only a change of the agents.

use std::time::Duration;

use tailfold_protocol::{AppId, MonotonicTime, WorkloadIndex};
use tailfold_shard_state::{ShardState, Workload};

use crate::{agent_table::AgentTable, health::Status, router::Router};

const ROUTES_PER_SLICE: usize = 4096;
const SLICE_INTERVAL: Duration = Duration::from_millis(1);
/// A workload gets a second owner when its inputs have waited for this long. It gets a third after
/// as long again, which other agents replace at doubling intervals.
const STALL_TICK_COUNT: u32 = 8;
const MAX_STALL_HEDGES_PER_TICK: u32 = 16;
/// A workload without progress for this long leaves an agent without a handover.
const IDLE_TICK_COUNT: u32 = 8;

/// Visits every workload, from any index around to the same one.
#[derive(Default)]
struct FullPass {
    next_index: WorkloadIndex,
    /// Where the pass ends after it has wrapped around.
    end_index: WorkloadIndex,
    has_wrapped: bool,
    /// By link index.
    feed_counts: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct Sweeper {
    /// The number of watched routes that remain to be visited.
    watched_count: usize,
    full_pass: Option<FullPass>,
    hedge_budget: u32,
    next_slice_at: MonotonicTime,
}

impl Sweeper {
    /// Follows the time and not the sweeps, because an overload makes those frequent.
    pub fn reset_hedge_budget(&mut self, can_hedge: bool) {
        self.hedge_budget = if can_hedge { MAX_STALL_HEDGES_PER_TICK } else { 0 };
    }

    /// Starts a sweep of the watched routes.
    pub fn start_sweep(&mut self, now: MonotonicTime, router: &Router) {
        (self.watched_count, self.next_slice_at) = (router.watched.len(), now);
    }

    /// Starts a sweep of all routes. It continues from the position of an unfinished one, so that
    /// frequent changes starve no route.
    pub fn start_full_sweep(&mut self, now: MonotonicTime, router: &Router) {
        let next_index = self.full_pass.take().unwrap_or_default().next_index;
        self.full_pass =
            Some(FullPass { next_index, end_index: next_index, ..FullPass::default() });
        self.start_sweep(now, router);
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        (self.watched_count > 0 || self.full_pass.is_some()).then_some(self.next_slice_at)
    }

    /// Visits one slice. At the end of a full sweep, returns the number of assignments of each link.
    /// `is_throttled` tells whether the leader itself delays an application's steps.
    pub fn sweep_slice(
        &mut self,
        now: MonotonicTime,
        state: &ShardState,
        router: &mut Router,
        is_throttled: impl Fn(AppId) -> bool,
    ) -> Option<Vec<u32>> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.next_slice_at = now + SLICE_INTERVAL;
        for _ in 0..self.watched_count.min(ROUTES_PER_SLICE) {
            self.watched_count -= 1;
            let index = router.watched.pop_front().expect("only sweeps remove watched routes");
            router.routes.get_or_default(index).is_watched = false;
            self.visit_route(router, index, &state.workloads[index], &is_throttled);
        }
        let mut pass = self.full_pass.take()?;
        pass.feed_counts.resize(router.agent_table.links.len(), 0);
        for (index, workload) in state.workloads.iter_from(pass.next_index).take(ROUTES_PER_SLICE) {
            pass.next_index = index + 1;
            if workload.count_runnable_inputs() > 0
                || router.routes.get(index).is_some_and(|route| !route.feeds.is_empty())
            {
                self.visit_route(router, index, workload, &is_throttled);
                for feed in &router.routes.get_or_default(index).feeds {
                    pass.feed_counts[usize::from(feed.link)] += 1;
                }
            }
        }
        if !pass.has_wrapped && pass.next_index.0 as usize == state.workloads.len() {
            (pass.next_index, pass.has_wrapped) = (WorkloadIndex(0), true);
        }
        if pass.has_wrapped && pass.next_index >= pass.end_index {
            return Some(pass.feed_counts);
        }
        self.full_pass = Some(pass);
        None
    }

    fn visit_route(
        &mut self,
        router: &mut Router,
        index: WorkloadIndex,
        workload: &Workload,
        is_throttled: impl Fn(AppId) -> bool,
    ) {
        // A new leader learns of waiting inputs here.
        let is_progress = workload.has_waiting_inputs() && is_throttled(workload.app);
        router.record_backlog(index, workload, is_progress);
        let Router { agent_table, routes, backlogs, tick, .. } = router;
        let route = routes.get_route(agent_table, index);
        let idle_tick_count = tick.wrapping_sub(route.progress_tick);
        let (is_needed, mut is_leaving) = (route.is_needed(), false);
        let is_idle = !is_needed && idle_tick_count >= IDLE_TICK_COUNT;
        let is_displaced = |agent_table: &AgentTable, link| {
            agent_table.planner.is_short_of_memory(agent_table.get_link(link).node)
                && agent_table.select_owner(index, workload.app).is_some_and(|owner| owner != link)
        };
        route.feeds.retain(|feed| match agent_table.get_link(feed.link).status {
            status
                if is_idle
                    && (status == Status::Leaving
                        || (status.is_healthy() && is_displaced(agent_table, feed.link))) =>
            {
                feed.push_release(agent_table, index);
                route.table_version = 0;
                false
            }
            status => {
                is_leaving |= status == Status::Leaving;
                // The agent must report again that it is ready after it recovers.
                if status == Status::Suspected
                    && !feed.is_stale
                    && agent_table.has_responsive_agent()
                {
                    (feed.is_ready, feed.is_stale) = (false, true);
                    agent_table.get_link_mut(feed.link).channel.stale_workloads.push_back(index);
                }
                true
            }
        });
        let third_owner_count = if route.is_stalled { route.third_owner_count } else { 0 };
        if route.table_version != agent_table.version
            && (is_needed || is_leaving)
            && (route.reconcile(agent_table, index, workload)
                || !agent_table.has_responsive_agent())
        {
            if !route.is_stalled {
                route.progress_tick = *tick;
            }
        } else if route.backlog_count > 0
            && idle_tick_count.unbounded_shr(third_owner_count.into()) >= STALL_TICK_COUNT
            && self.hedge_budget > 0
            && !route.feeds.iter().any(|feed| {
                let busy_tick =
                    agent_table.get_link(feed.link).channel.busy_ticks.get(&workload.app);
                feed.role.is_owner
                    && busy_tick.is_some_and(|busy_tick| *tick < busy_tick + STALL_TICK_COUNT)
            })
        {
            self.hedge_budget -= 1;
            metrics::counter!("tailfold_takeovers_total", "reason" => "stall").increment(1);
            route.third_owner_count = third_owner_count + u8::from(route.is_stalled);
            route.progress_tick = *tick;
            if !route.is_stalled {
                backlogs.update_route(workload.app, route, |route| route.is_stalled = true);
                for feed in &mut route.feeds {
                    feed.is_ready = false;
                    feed.push_assignment(agent_table, index, workload, route.routed_tail);
                }
            }
            route.reconcile(agent_table, index, workload);
        }
    }
}
