//! Detects agents that answer, but far more slowly than their peers.

use std::time::Duration;

use tailfold_protocol::{
    agent::FeedItem,
    delay::{Degradation, DegradationKind},
};
use tailfold_service::Context;

use crate::{
    Dispatcher,
    agent_table::AgentTable,
    health::Status,
    link::{Link, Urgency},
};

/// An agent is slow if its mean answer time exceeds the minimum, and a reference by the factor, in this
/// many consecutive ticks. The reference is the median agent's time or the leader's commit delay, whichever is
/// longer, so a congested leader finds no agent slow.
const SLOW_TICK_COUNT: u32 = 6;
const MIN_SLOW_ANSWER_TIME: Duration = Duration::from_millis(10);
const SLOW_ANSWER_FACTOR: u32 = 5;
/// An agent that folds for this much of a core is left to the planner.
const BUSY_FOLD_PERMILLE: u32 = 300;
/// An agent on probation is slow while at least this many of its last eight ticks are. Each of those
/// ticks measures a single probe, which any short pause can delay.
const PROBATION_SLOW_TICK_COUNT: u32 = 4;

/// Puts slow agents on probation, and keeps them there while they stay slow. Runs once per tick.
///
/// An agent that is slow because of its own load is left to the placement policy, because its workloads
/// would make any other agent as slow. Gas can understate that load, so the CPU time that its event loop
/// has measured is a reference too.
pub(crate) fn detect_slow_agents(context: &Context<'_>, agent_table: &mut AgentTable) {
    let now = context.now.monotonic;
    let take_answer_time = |link: &mut Link| link.channel.take_mean_answer_time();
    let answer_times: Vec<_> = agent_table.links.iter_mut().map(take_answer_time).collect();
    if !agent_table.config.takeover_policy.is_hedging() {
        return;
    }
    if answer_times.iter().any(|time| *time > Some(MIN_SLOW_ANSWER_TIME))
        || agent_table.links.iter().any(|link| link.status == Status::OnProbation)
    {
        probe_agents(agent_table);
    }
    let mut sorted_times = Vec::from_iter(answer_times.iter().flatten().copied());
    sorted_times.sort_unstable();
    let Some(median) = sorted_times.get(sorted_times.len().saturating_sub(1) / 2) else { return };
    let reference = context.consensus.get_commit_delay().max(*median);
    let limit = MIN_SLOW_ANSWER_TIME.max(reference * SLOW_ANSWER_FACTOR);
    for (link, answer_time) in agent_table.links.iter_mut().zip(answer_times) {
        let Some(delay) = answer_time else { continue };
        let is_slow = delay > limit.max(link.channel.iteration_cpu_time * SLOW_ANSWER_FACTOR)
            && link.channel.utilization.fold_time.permille < BUSY_FOLD_PERMILLE;
        let slow_ticks = (link.channel.slow_ticks << 1) | u8::from(is_slow);
        link.channel.slow_ticks = slow_ticks;
        let degradation =
            Degradation { node: link.node, kind: DegradationKind::Answers, delay, reference };
        if link.health.is_on_probation(now) {
            if slow_ticks.count_ones() < PROBATION_SLOW_TICK_COUNT {
                link.health.degradation = None;
            } else if is_slow {
                link.health.record_slowness(now, degradation);
            }
        } else if slow_ticks.trailing_ones() >= SLOW_TICK_COUNT {
            tracing::warn!(shard = %agent_table.shard, agent = %link.node, ?delay, "the agent is slow");
            link.health.record_slowness(now, degradation);
            agent_table.counters.record_move("slow");
        }
    }
}

/// Gives the next tick an answer time of every agent, also of those without inputs.
fn probe_agents(agent_table: &mut AgentTable) {
    for link in agent_table.links.iter_mut().filter(|link| link.status.is_responsive()) {
        if link.channel.connection.is_some() {
            link.channel.push_item(&FeedItem::Probe, Urgency::NeedsAnswer);
        }
    }
}

impl Dispatcher {
    pub fn list_degradations(&self) -> Vec<Degradation> {
        let links = self.router.agent_table.links.iter();
        let on_probation = links.filter(|link| link.status == Status::OnProbation);
        on_probation.filter_map(|link| link.health.degradation).collect()
    }
}
