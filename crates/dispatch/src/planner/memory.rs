//! Moves buckets from agents that are short of memory to those with room.
//!
//! A full agent evicts instances, so its reports do not show by how much it is short. It gives up the
//! same fraction of its buckets in every shard, and is judged again once it has freed their instances.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, NodeId};

use super::{
    AgentIndex, Planner, RELEASED_INSTANCE_LIFETIME, agent_estimate::MAX_MEMORY_SHARE,
    rebalancing::Target,
};

const RELIEF_INTERVAL: Duration = RELEASED_INSTANCE_LIFETIME.saturating_add(Duration::from_secs(5));
/// With less room on the other agents, a move would only pass the shortage on.
const MAX_MEAN_SHARE: f32 = MAX_MEMORY_SHARE - 0.05;

impl Planner {
    /// Returns whether `agent` should not keep the idle instances of workloads that belong elsewhere.
    pub fn is_short_of_memory(&self, agent: NodeId) -> bool {
        self.fleet.estimates.get(&agent.index).is_some_and(|item| item.get_free_bytes() < 0.0)
    }

    /// Brings each full agent to the mean share of the budgets. Returns whether a bucket moved.
    pub(super) fn relieve_memory(&mut self, now: MonotonicTime) -> bool {
        let estimates = self.fleet.estimates.iter();
        let sources: Vec<_> = estimates
            .filter(|(agent, estimate)| {
                estimate.get_free_bytes() < 0.0
                    && estimate.next_memory_relief_at <= now
                    && self.fleet.is_fit(**agent)
                    && self.used_agents.contains(agent)
            })
            .map(|(agent, _)| *agent)
            .collect();
        sources.into_iter().fold(false, |has_moves, agent| has_moves | self.shed_memory(now, agent))
    }

    fn shed_memory(&mut self, now: MonotonicTime, agent: AgentIndex) -> bool {
        let mut targets = self.list_members(false);
        let agents = targets.iter().map(|target| target.agent).chain([agent]);
        let (used_bytes, budget_bytes) = agents
            .map(|agent| self.fleet.estimates[&agent].get_memory_bytes())
            .fold((0.0, 0.0), |total, (used, budget)| (total.0 + used, total.1 + budget));
        let mean_share = used_bytes / budget_bytes;
        if mean_share > MAX_MEAN_SHARE {
            return false;
        }
        let estimate = self.fleet.estimates.get_mut(&agent).expect("a source has an estimate");
        estimate.next_memory_relief_at = now + RELIEF_INTERVAL;
        let (used_bytes, budget_bytes) = estimate.get_memory_bytes();
        let fraction = 1.0 - mean_share * budget_bytes / used_bytes;

        // The largest buckets come first, so that the small ones correct their rounding.
        let mut candidates = self.list_buckets(|bucket| bucket.get_agent() == agent);
        candidates.sort_by(|first, second| second.size_bytes.total_cmp(&first.size_bytes));
        let (mut due_bytes, mut has_moves) = (0.0, false);
        for candidate in &candidates {
            due_bytes += fraction * candidate.size_bytes;
            let get_weight = |target: &Target| match target.has_room_for(candidate) {
                true => target.free_bytes,
                false => 0.0,
            };
            if due_bytes >= candidate.size_bytes / 2.0
                && let Some(target) = self.random.draw_target(&mut targets, get_weight)
            {
                target.add_bucket(&mut self.fleet, candidate, candidate.cores, f32::MAX);
                self.get_bucket_mut(candidate).set_agent(target.agent);
                (due_bytes, has_moves) = (due_bytes - candidate.size_bytes, true);
            }
        }
        has_moves
    }
}
