//! Detects agents that are silent or persistently slow.
//!
//! A timeout has two stages, and the second starts when the leader notices the end of the first.
//! A leader that was itself paused or busy therefore reads its sockets before it suspects an agent.

use std::{ops::Range, time::Duration};

use tailfold_protocol::MonotonicTime;

use super::{
    agent_table::AgentTable,
    balancer::BUSY_LOAD,
    config::{DispatchConfig, TakeoverPolicy},
    link::Link,
};
use crate::service::Context;

/// The hedge budget holds this many hedges and regains one per interval.
const HEDGE_BURST_COUNT: u32 = 4;
const HEDGE_REFILL_INTERVAL: Duration = Duration::from_secs(2);
/// Multiplies the hedge timeout while the budget is spent or the shard is overloaded.
const OVERLOAD_TIMEOUT_FACTOR: u32 = 5;
/// An overload begins after this long with recurring backpressure, and ends after as long without.
const OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// An agent is slow if its mean answer time exceeds the minimum, and that of the fastest agent by
/// the factor, in this many consecutive ticks.
const SLOW_TICK_COUNT: u32 = 8;
const MIN_SLOW_ANSWER_TIME: Duration = Duration::from_millis(10);
const SLOW_ANSWER_FACTOR: u32 = 5;

#[derive(Default)]
pub(super) struct FailureDetector {
    /// The time at which the hedge budget is full again.
    budget_full_at: MonotonicTime,
    /// The latest period in which appends had to wait.
    overload_interval: Range<MonotonicTime>,
}

/// Returns the length of a timeout's second stage.
pub(super) fn get_confirmation_delay(config: &DispatchConfig) -> Duration {
    config.get_hedge_timeout() / 4
}

impl FailureDetector {
    pub fn record_backpressure(&mut self, now: MonotonicTime) {
        if self.overload_interval.end <= now {
            self.overload_interval.start = now + OVERLOAD_DELAY;
        }
        self.overload_interval.end = now + OVERLOAD_DELAY;
    }

    /// Suspects agents that leave inputs unanswered, and disconnects those whose lease expired.
    pub fn detect_silent_agents(
        &mut self,
        context: &mut Context<'_>,
        agent_table: &mut AgentTable,
    ) {
        let (now, config) = (context.now.monotonic, &agent_table.config);
        for link in &mut agent_table.links {
            if self.get_link_deadline(now, link, config).is_none_or(|deadline| now < deadline) {
                continue;
            }
            if link.channel.overdue_since.take().is_none() {
                link.channel.overdue_since = Some(now);
            } else if get_lease_end(link, config).is_some_and(|end| end <= now) {
                if link.health.has_lease {
                    tracing::warn!(shard = %agent_table.shard, agent = %link.node, "the lease expired");
                    agent_table.counters.record_move("lease_expiry");
                }
                link.disconnect(context);
            } else if self.get_hedge_time(now, link, config).is_some_and(|time| time <= now) {
                tracing::info!(shard = %agent_table.shard, agent = %link.node, "inputs are unanswered");
                link.health.suspect(now);
                self.budget_full_at = self.budget_full_at.max(now) + HEDGE_REFILL_INTERVAL;
                agent_table.counters.record_hedge();
            }
        }
    }

    /// Returns the earliest time at which [`Self::detect_silent_agents`] can have an effect.
    pub fn get_deadline(
        &self,
        now: MonotonicTime,
        agent_table: &AgentTable,
    ) -> Option<MonotonicTime> {
        agent_table
            .links
            .iter()
            .filter_map(|link| self.get_link_deadline(now, link, &agent_table.config))
            .min()
    }

    fn get_link_deadline(
        &self,
        now: MonotonicTime,
        link: &Link,
        config: &DispatchConfig,
    ) -> Option<MonotonicTime> {
        let delay = get_confirmation_delay(config);
        if let Some(since) = link.channel.overdue_since {
            return Some(since + delay);
        }
        let end = get_lease_end(link, config)
            .into_iter()
            .chain(self.get_hedge_time(now, link, config))
            .min()?;
        Some(MonotonicTime(end.0.saturating_sub(delay.as_micros() as u64)))
    }

    fn get_hedge_time(
        &self,
        now: MonotonicTime,
        link: &Link,
        config: &DispatchConfig,
    ) -> Option<MonotonicTime> {
        let can_hedge = config.takeover_policy.is_hedging() && !link.health.is_suspected;
        let since = link.channel.get_unanswered_since().filter(|_| can_hedge)?;
        Some(since + config.get_hedge_timeout() * self.get_timeout_factor(now, since))
    }

    /// Hedging amplifies overload, so backpressure and frequent suspicions raise the timeout.
    fn get_timeout_factor(&self, now: MonotonicTime, unanswered_since: MonotonicTime) -> u32 {
        let spent = self.budget_full_at.duration_since(now);
        let has_budget = spent <= HEDGE_REFILL_INTERVAL * (HEDGE_BURST_COUNT - 1);
        // Backpressure that began after `unanswered_since` can result from the agent's failure.
        let is_overloaded = !has_budget || self.overload_interval.contains(&unanswered_since);
        if is_overloaded { OVERLOAD_TIMEOUT_FACTOR } else { 1 }
    }
}

fn get_lease_end(link: &Link, config: &DispatchConfig) -> Option<MonotonicTime> {
    let ignores_lease = config.takeover_policy == TakeoverPolicy::TwoOwnersForTests;
    let can_expire = link.is_connected() && !(ignores_lease && link.health.has_lease);
    can_expire.then(|| link.health.renewed_at + config.get_lease_timeout())
}

/// Puts agents on probation that answer far more slowly than a peer. Runs once per tick.
///
/// An agent that is slow because of its own load is left to the balancer, because its workloads
/// would make any other agent as slow.
pub(super) fn detect_slow_agents(now: MonotonicTime, agent_table: &mut AgentTable) {
    let take_answer_time =
        |link: &mut Link| link.channel.take_mean_answer_time().filter(|_| link.status.is_healthy());
    let answer_times: Vec<_> = agent_table.links.iter_mut().map(take_answer_time).collect();
    let Some(fastest) = answer_times.iter().flatten().min() else { return };
    let limit = MIN_SLOW_ANSWER_TIME.max(*fastest * SLOW_ANSWER_FACTOR);
    for (link, answer_time) in agent_table.links.iter_mut().zip(&answer_times) {
        let Some(answer_time) = answer_time else { continue };
        let is_slow = *answer_time > limit && link.channel.load.total < BUSY_LOAD;
        link.channel.slow_tick_count = if is_slow { link.channel.slow_tick_count + 1 } else { 0 };
        if link.channel.slow_tick_count >= SLOW_TICK_COUNT
            && agent_table.config.takeover_policy.is_hedging()
        {
            tracing::warn!(shard = %agent_table.shard, agent = %link.node, ?answer_time, "the agent is slow");
            link.channel.slow_tick_count = 0;
            link.health.record_slowness(now);
            agent_table.counters.record_move("slow");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_backpressure_raises_the_hedge_timeout() {
        let to_time = |time_ms: u64| MonotonicTime(time_ms * 1000);
        let get_factor = |detector: &FailureDetector, time_ms| {
            detector.get_timeout_factor(to_time(time_ms), to_time(time_ms))
        };
        let mut detector = FailureDetector::default();
        for (time_ms, expected_factor) in [(5000, 1), (7000, 1), (7600, 1), (8200, 5)] {
            detector.record_backpressure(to_time(time_ms));
            assert_eq!(get_factor(&detector, time_ms + 100), expected_factor, "time_ms={time_ms}");
        }
        assert_eq!(get_factor(&detector, 9300), 1);
    }
}
