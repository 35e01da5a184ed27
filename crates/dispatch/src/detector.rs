//! Detects agents that are silent.
//!
//! An agent's timeout follows its own answer times. The leader adds its commit delay, so it suspects
//! no agent while its followers are as slow to answer: the fault is then most likely its own.

use std::{ops::Range, time::Duration};

use tailfold_protocol::MonotonicTime;
use tailfold_service::Context;

use crate::{
    agent_table::AgentTable,
    config::{DispatchConfig, TakeoverPolicy},
    link::Link,
};

/// The budget holds this many hedges against agents that then recover, and regains one per interval.
const HEDGE_BURST_COUNT: u32 = 4;
const HEDGE_REFILL_INTERVAL: Duration = Duration::from_secs(2);
/// Multiplies the hedge timeout while the budget is spent or the shard is overloaded.
const OVERLOAD_TIMEOUT_FACTOR: u32 = 5;
/// An overload begins after this long with recurring backpressure, and ends after as long without.
const OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// An agent that answers within this time of a change of the agents can be about to restore workloads.
const TAKEOVER_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// The time at which the hedge budget is full again.
    budget_full_at: MonotonicTime,
    /// The latest period in which appends had to wait.
    overload_interval: Range<MonotonicTime>,
    commit_delay: Duration,
    takeover_ends_at: MonotonicTime,
}

impl FailureDetector {
    pub fn record_backpressure(&mut self, now: MonotonicTime) {
        if self.overload_interval.end <= now {
            self.overload_interval.start = now + OVERLOAD_DELAY;
        }
        self.overload_interval.end = now + OVERLOAD_DELAY;
    }

    /// Charges the budget for a suspected agent that answers again. Agents that have really failed
    /// cost nothing, so a lost zone does not raise the timeout.
    pub fn record_recovery(&mut self, now: MonotonicTime) {
        let empty_until = now + HEDGE_REFILL_INTERVAL * (HEDGE_BURST_COUNT + 1);
        self.budget_full_at = empty_until.min(self.budget_full_at.max(now) + HEDGE_REFILL_INTERVAL);
    }

    pub fn record_takeover(&mut self, now: MonotonicTime) {
        self.takeover_ends_at = now + TAKEOVER_DURATION;
    }

    /// Gives an agent that has just reported its initial timeout during a takeover. Restores delay its
    /// answers, and a hedge would pass them on to the next successor.
    pub fn extend_successor_timeout(&self, now: MonotonicTime, link: &mut Link) {
        if let Some(timeout) = &mut link.health.hedge_timeout
            && now < self.takeover_ends_at
        {
            timeout.restart_measurement(now);
        }
    }

    pub fn set_commit_delay(&mut self, commit_delay: Duration) {
        self.commit_delay = commit_delay;
    }

    /// Suspects agents that leave inputs unanswered, and disconnects those whose lease expired.
    pub fn detect_silent_agents(
        &mut self,
        context: &mut Context<'_>,
        agent_table: &mut AgentTable,
    ) {
        let handshake_timeout = compute_handshake_timeout(agent_table);
        let (now, config) = (context.now.monotonic, &agent_table.config);
        for link in &mut agent_table.links {
            if let Some((start, timeout)) = get_lease_period(link, config)
                && link.channel.lease_timer.poll_expiry(now, start, timeout)
            {
                if link.health.has_lease {
                    tracing::warn!(shard = %agent_table.shard, agent = %link.node, "the lease expired");
                    agent_table.counters.record_move("lease_expiry");
                }
                link.disconnect(context);
            } else if let Some((start, timeout)) =
                self.get_hedge_period(now, link, config, handshake_timeout)
                && link.channel.hedge_timer.poll_expiry(now, start, timeout)
            {
                tracing::info!(shard = %agent_table.shard, agent = %link.node, ?timeout, "inputs are unanswered");
                link.health.suspect(now);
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
        let (config, handshake_timeout) =
            (&agent_table.config, compute_handshake_timeout(agent_table));
        let timers = agent_table.links.iter().flat_map(|link| {
            let hedge_period = self.get_hedge_period(now, link, config, handshake_timeout);
            [
                (link.channel.lease_timer, get_lease_period(link, config)),
                (link.channel.hedge_timer, hedge_period),
            ]
        });
        timers
            .filter_map(|(timer, period)| {
                period.map(|(start, timeout)| timer.get_deadline(start, timeout))
            })
            .min()
    }

    /// Returns the start and the length of the link's hedge timeout, if it is running.
    fn get_hedge_period(
        &self,
        now: MonotonicTime,
        link: &Link,
        config: &DispatchConfig,
        handshake_timeout: Duration,
    ) -> Option<(MonotonicTime, Duration)> {
        let can_hedge = config.takeover_policy.is_hedging() && !link.health.is_suspected;
        let since = link.channel.get_unanswered_since().filter(|_| can_hedge)?;
        let timeout = match &link.health.hedge_timeout {
            Some(timeout) => timeout.get_timeout(),
            None if link.health.has_reported => config.get_hedge_policy().initial,
            None => handshake_timeout,
        };
        Some((since + self.commit_delay, timeout * self.get_timeout_factor(now, since)))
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

/// A new leader has no measurement of an agent that has never answered it, and uses the time that the
/// other agents took.
fn compute_handshake_timeout(agent_table: &AgentTable) -> Duration {
    let policy = agent_table.config.get_hedge_policy();
    let max_time = agent_table.links.iter().filter_map(|link| link.channel.handshake_time).max();
    max_time.map_or(policy.max, |time| (time * policy.factor).clamp(policy.min, policy.max))
}

fn get_lease_period(link: &Link, config: &DispatchConfig) -> Option<(MonotonicTime, Duration)> {
    let ignores_lease = config.takeover_policy == TakeoverPolicy::TwoOwnersForTests;
    let can_expire = link.is_connected() && !(ignores_lease && link.health.has_lease);
    can_expire.then(|| (link.health.renewed_at, config.get_lease_timeout()))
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
