//! The dispatcher's periodic check of its agents.

use std::{collections::BTreeMap, time::Duration};

use tailfold_service::Context;

use tailfold_protocol::{MonotonicTime, Role, agent::Placement, version::FormatVersion};
use tailfold_shard_state::ShardState;

use crate::{
    AgentProposals, Dispatcher, ShardAccess, agent_table::AgentTable, health::Status, link::Link,
    planner::Fitness, router::TICK_INTERVAL, slowness::detect_slow_agents,
};

/// The interval of the check whether a leaving agent has handed over all its workloads.
const HANDOVER_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A plan visits every bucket, and in an overload each report of each agent asks for one.
const MIN_PLAN_INTERVAL: Duration = Duration::from_millis(20);

impl Dispatcher {
    /// Detects failures, moves workloads, dials agents and schedules the next check.
    pub(crate) fn check_agents(&mut self, context: &mut Context<'_>, shard: ShardAccess<'_>) {
        let (now, state) = (context.now.monotonic, shard.state);
        let is_tick = self.next_tick_at <= now;
        self.detector.set_commit_delay(context.consensus.get_commit_delay());
        self.detector.detect_silent_agents(context, &mut self.router.agent_table);
        if is_tick {
            detect_slow_agents(context, &mut self.router.agent_table);
            // While restores wait for this node, a second owner would only add another.
            let policy = self.router.agent_table.config.takeover_policy;
            self.sweeper.reset_hedge_budget(policy.is_hedging() && !self.has_waiting_restores());
        }
        self.router.set_time(now);
        let is_changed = self.router.agent_table.update_statuses(now);
        if is_changed {
            self.detector.record_takeover(now);
        }
        let is_plan_due = self.requested_plan_at.is_some_and(|time| time <= now);
        let has_moves =
            (is_plan_due || is_tick || is_changed) && self.plan_placement(context, state);
        let has_waiting_inputs = state.count_runnable_inputs() > 0;
        let needs_agent = has_waiting_inputs || now < self.query_waits_until;
        let is_handover =
            self.router.agent_table.links.iter().any(|link| link.status == Status::Leaving);
        if is_changed || (is_handover && self.sweeper.get_deadline().is_none()) {
            self.sweeper.start_full_sweep(now, &self.router);
        } else if has_moves || (is_tick && has_waiting_inputs) {
            self.sweeper.start_sweep(now, &self.router);
        }
        let is_throttled = |app| shard.proposals.has_delayed_steps(now, app);
        if let Some(feed_counts) =
            self.sweeper.sweep_slice(now, state, &mut self.router, is_throttled)
        {
            self.router.agent_table.remove_unused_links();
            self.dismiss_agents(context, &feed_counts);
            // A link must be down before it is dialed again.
            if self.router.agent_table.update_statuses(now) {
                self.sweeper.start_full_sweep(now, &self.router);
            }
        }
        if is_tick {
            // Aligned ticks let all shards of a lane share one wake-up.
            let interval_us = TICK_INTERVAL.as_micros() as u64;
            self.next_tick_at = MonotonicTime((now.0 + 1).next_multiple_of(interval_us));
            self.dormancy_scanner.request_snapshots(now, state, &mut self.router);
            let durable_index = shard.store.get_durable_index();
            self.fragmentation_scanner.request_snapshots(state, durable_index, &mut self.router);
            self.router.backlogs.tick();

            // A placement would use up the reserve that a full disk keeps for elections.
            if context
                .consensus
                .find_full_disk()
                .or(context.consensus.find_exhausted_wal())
                .is_none()
            {
                self.replicate_placement(state, shard.proposals);
            }
        }
        let agent_table = &mut self.router.agent_table;
        let has_workloads = !state.workloads.is_empty();
        let dial_deadline =
            self.connector.dial_agents(context, agent_table, has_workloads, needs_agent);
        for link in agent_table.links.iter_mut().filter(|link| link.is_connected()) {
            link.channel.send_deployments(context, state);
            link.channel.send_installed_tables(context, state);
        }
        let connections = agent_table.links.iter().filter_map(|link| link.channel.connection);
        self.delta_announcer.announce_deltas(context, state, connections);
        let is_outage = needs_agent
            && !agent_table
                .links
                .iter()
                .any(|link| link.status.is_responsive() && link.health.has_reported)
            && context.cluster_map.list_nodes(Role::Agent).next().is_some();
        self.outage_since = is_outage.then(|| self.outage_since.unwrap_or(now));
        let failure_deadline = self.detector.get_deadline(now, agent_table);
        let handover_deadline = is_handover.then(|| now + HANDOVER_CHECK_INTERVAL);
        let deadlines = [
            dial_deadline,
            failure_deadline,
            handover_deadline,
            self.sweeper.get_deadline(),
            self.requested_plan_at,
        ];
        self.next_check_at = deadlines.into_iter().flatten().fold(self.next_tick_at, Ord::min);
    }

    /// Disconnects the leaving agents that have no assignments or cannot hand them over.
    fn dismiss_agents(&mut self, context: &mut Context<'_>, feed_counts: &[u32]) {
        let agent_table = &mut self.router.agent_table;
        let has_substitute = agent_table.links.iter().any(|link| link.status > Status::Leaving);
        for (link, feed_count) in agent_table.links.iter_mut().zip(feed_counts) {
            let is_done = if has_substitute { *feed_count == 0 } else { link.channel.is_stopping };
            if link.status == Status::Leaving && is_done {
                if link.is_home {
                    agent_table.counters.record_move("drain");
                }
                link.disconnect(context);
            }
        }
    }

    /// Schedules a plan for a report that needs one.
    pub(crate) fn request_plan(&mut self, now: MonotonicTime) {
        let time = now.max(self.planned_at + MIN_PLAN_INTERVAL);
        (self.requested_plan_at, self.next_check_at) = (Some(time), self.next_check_at.min(time));
    }

    /// Returns whether a workload has a new owner.
    fn plan_placement(&mut self, context: &mut Context<'_>, state: &ShardState) -> bool {
        let has_waiting_restores = self.has_waiting_restores();
        let (now, agent_table) = (context.now.monotonic, &mut self.router.agent_table);
        agent_table.planner.set_waiting_restores(has_waiting_restores);
        (self.planned_at, self.requested_plan_at) = (now, None);
        let AgentTable { planner, legacy_placement, links, .. } = agent_table;
        let ends_legacy = state.active_version >= FormatVersion::V5
            && legacy_placement.convert_to_tables(now, planner);
        let agents = links.iter().filter_map(|link| Some((link.node, get_fitness(link)?)));
        let summary = planner.plan_placement(now, agents, state.workloads.get_workload_counts());
        if summary.has_load_moves {
            tracing::debug!(shard = %agent_table.shard, "moving workloads because of load");
            agent_table.counters.record_move("load");
        }
        self.connector.start_trials(context, agent_table, summary.dial_count);
        let has_changes = summary.has_changes || ends_legacy;
        agent_table.version += u32::from(has_changes);
        self.has_unproposed_tables |= has_changes;
        if summary.has_memory_moves {
            self.sweeper.start_full_sweep(now, &self.router);
        }
        has_changes
    }

    /// Format version 4 cannot store the tables, so each of its leaders plans anew.
    fn replicate_placement(&mut self, state: &ShardState, proposals: &mut dyn AgentProposals) {
        let AgentTable { planner, legacy_placement, .. } = &self.router.agent_table;
        let agents = self.router.agent_table.list_lease_holders();
        let stores_tables = state.active_version >= FormatVersion::V5;
        if agents != self.proposed_agents || (stores_tables && self.has_unproposed_tables) {
            self.has_unproposed_tables &= !stores_tables;
            self.proposed_agents.clone_from(&agents);
            proposals.set_placement(Placement {
                agents,
                overrides: legacy_placement.overrides.clone(),
                spreads: legacy_placement.spreads.clone(),
                owner_tables: if stores_tables { planner.build_tables() } else { BTreeMap::new() },
            });
        }
    }
}

fn get_fitness(link: &Link) -> Option<Fitness> {
    match link.status {
        Status::Down | Status::Leaving | Status::OnProbation => None,
        Status::Suspected => Some(Fitness::Suspected),
        Status::Substitute | Status::Home if link.channel.is_starting => Some(Fitness::Starting),
        Status::Substitute | Status::Home => Some(Fitness::Ready),
    }
}
