//! Decides when a shard uses agents beyond its home agents.
//!
//! A shard whose agents are busy connects to a few others, and rebalancing uses those that have had
//! clearly more room for seconds. Each leader tries the agents in its own random order, and an agent reports
//! the work of all its leaders, so they do not fill the same idle one.
//!
//! Each connection costs both sides frames. So a shard that is no busier than the fleet borrows nothing, and
//! dials ever more rarely.

use std::time::Duration;

use tailfold_protocol::MonotonicTime;

use super::{
    AgentIndex, Planner,
    agent_estimate::AgentEstimate,
    rebalancing::{Target, compute_mean_level},
};

/// The mean level of a shard's agents above which it tries others.
const BORROWING_LEVEL: f32 = 0.8;
/// A lower mean level counts only once it has lasted for seconds.
const OVERLOAD_LEVEL: f32 = 1.05;
/// A shard with fewer agents does not wait for that, and dials up to this count, because one new hot key can fill them.
const MIN_AVERAGING_COUNT: usize = 10;
/// A borrowed agent is this far below that mean level, and below [`MAX_BORROWED_LEVEL`].
const MIN_BORROWED_ROOM: f32 = 0.15;
const MAX_BORROWED_LEVEL: f32 = 0.8;
/// It serves at most this many shards more than a home agent does.
const MAX_EXTRA_SHARD_COUNT: f32 = 3.0;
/// A shard returns an agent if its other agents would stay below this settled level for [`RETURN_DELAY`], or
/// less than half of [`MIN_BORROWED_ROOM`] above that agent's.
const RETURN_LEVEL: f32 = 0.72;
const RETURN_DELAY: Duration = Duration::from_secs(4);
/// The share of an unknown agent that is expected to be free.
const EXPECTED_ROOM: f32 = 0.3;
/// A trial dials this many agents at most, and two more for each that the previous one has added.
const BASE_DIAL_COUNT: usize = 2;
/// The time between trials doubles while they find no room.
const MIN_TRIAL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_TRIAL_INTERVAL: Duration = Duration::from_secs(16);
/// A mean level that has risen by this much since the last trial starts the next one early.
const RETRIAL_LEVEL_RISE: f32 = 0.1;

#[derive(Default)]
pub(super) struct Borrower {
    trial: Option<Trial>,
    returnable_since: Option<MonotonicTime>,
}

struct Trial {
    started_at: MonotonicTime,
    interval: Duration,
    mean_level: f32,
    used_agent_count: usize,
}

impl Planner {
    pub(super) fn is_member(&self, agent: AgentIndex) -> bool {
        self.used_agents.contains(&agent) || self.fleet.is_home(agent)
    }

    pub(super) fn list_members(&self, is_urgent: bool) -> Vec<Target> {
        let mut targets = self.fleet.list_targets(is_urgent);
        targets.retain(|target| self.is_member(target.agent));
        targets
    }

    /// Returns the settled demand of `targets` and their capacity.
    fn sum_settled_cores(&self, targets: &[Target]) -> (f32, f32) {
        targets.iter().fold((0.0, 0.0), |(cores, capacity_cores), target| {
            let level = self.fleet.estimates[&target.agent].get_settled_level();
            (cores + level * target.capacity_cores, capacity_cores + target.capacity_cores)
        })
    }

    /// Returns the mean level of `members`.
    fn compute_shard_level(&self, members: &[Target]) -> f32 {
        let recent_level = compute_mean_level(members);
        let (settled_cores, capacity_cores) = self.sum_settled_cores(members);
        let settled_level = settled_cores / capacity_cores;
        match recent_level > OVERLOAD_LEVEL || members.len() < MIN_AVERAGING_COUNT {
            true => recent_level,
            false => recent_level.min(settled_level),
        }
    }

    /// Keeps the shard's own agents, and the others that are worth a connection.
    pub(super) fn retain_usable_targets(&self, targets: &mut Vec<Target>) {
        let members = self.list_members(true);
        if members.is_empty() {
            return;
        }
        let max_level =
            MAX_BORROWED_LEVEL.min(self.compute_shard_level(&members) - MIN_BORROWED_ROOM);
        let shard_counts = members.iter().map(|member| member.shard_count);
        let max_shard_count = shard_counts.fold(f32::MAX, f32::min) + MAX_EXTRA_SHARD_COUNT;
        targets.retain(|target| {
            self.is_member(target.agent)
                || (target.lasting_level < max_level && target.shard_count <= max_shard_count)
        });
    }

    pub(super) fn count_dials(&mut self, now: MonotonicTime) -> usize {
        let members = self.list_members(true);
        let (mean_level, used_agent_count) =
            (self.compute_shard_level(&members), self.used_agents.len());
        if mean_level <= BORROWING_LEVEL || used_agent_count == 0 {
            return 0;
        }
        let (interval, added_count) = match &self.borrower.trial {
            None => (MIN_TRIAL_INTERVAL, 0),
            Some(trial) if now < trial.started_at + MIN_TRIAL_INTERVAL => return 0,
            Some(trial) if used_agent_count > trial.used_agent_count => {
                (MIN_TRIAL_INTERVAL, used_agent_count - trial.used_agent_count)
            }
            Some(trial) if mean_level > trial.mean_level + RETRIAL_LEVEL_RISE => {
                (MIN_TRIAL_INTERVAL, 0)
            }
            Some(trial) if now < trial.started_at + trial.interval => return 0,
            Some(trial) => (MAX_TRIAL_INTERVAL.min(trial.interval * 2), 0),
        };
        self.borrower.trial =
            Some(Trial { started_at: now, interval, mean_level, used_agent_count });
        let dial_count = (mean_level - BORROWING_LEVEL) * members.len() as f32 / EXPECTED_ROOM;
        let base_count = BASE_DIAL_COUNT.max(MIN_AVERAGING_COUNT.saturating_sub(members.len()));
        (base_count + 2 * added_count).min(dial_count.ceil() as usize)
    }

    /// Returns whether the buckets of the least used borrowed agent went to the shard's other agents.
    pub(super) fn return_borrowed_agent(&mut self, now: MonotonicTime) -> bool {
        let is_borrowed =
            |agent: AgentIndex| !self.fleet.is_home(agent) && self.fleet.is_fit(agent);
        let loans = self.estimate_used_cores(is_borrowed);
        let loan = loans.into_iter().min_by(|first, second| first.1.total_cmp(&second.1));
        let mut targets = self.list_members(false);
        let agent = loan.and_then(|(agent, cores)| {
            targets.retain(|target| target.agent != agent);
            let (settled_cores, capacity_cores) = self.sum_settled_cores(&targets);
            let lender_level =
                self.fleet.estimates.get(&agent).map(AgentEstimate::get_settled_level);
            let max_level = RETURN_LEVEL.max(lender_level.unwrap_or(0.0) + MIN_BORROWED_ROOM / 2.0);
            (settled_cores + cores < max_level * capacity_cores).then_some(agent)
        });
        let since = &mut self.borrower.returnable_since;
        *since = agent.map(|_| since.unwrap_or(now));
        let is_due = since.is_some_and(|since| since + RETURN_DELAY <= now);
        agent.is_some_and(|agent| is_due && self.evacuate_agent(agent, targets))
    }
}
