//! Decides when a shard uses agents beyond its home agents.
//!
//! A shard whose agents are busy connects to a few others, and rebalancing uses those that report
//! room. Each leader tries the agents in its own random order, and an agent reports the work of all its
//! leaders, so they do not fill the same idle one.

use std::time::Duration;

use tailfold_protocol::MonotonicTime;

use super::{Planner, rebalancing::compute_mean_level};

/// The mean level of a shard's agents above which it tries others.
const BORROWING_LEVEL: f32 = 0.75;
/// A shard returns an agent if its home agents would stay below this level for [`RETURN_DELAY`].
const RETURN_LEVEL: f32 = 0.6;
const RETURN_DELAY: Duration = Duration::from_secs(60);
/// The share of an unknown agent that is expected to be free.
const EXPECTED_ROOM: f32 = 0.3;
/// A trial dials this many agents at most, and two more for each that the previous one has added. So
/// leaders dial few while the whole fleet is busy.
const BASE_DIAL_COUNT: usize = 4;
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
    pub(super) fn count_dials(&mut self, now: MonotonicTime) -> usize {
        let targets = self.fleet.list_targets(true);
        let (mean_level, used_agent_count) = (compute_mean_level(&targets), self.used_agents.len());
        if mean_level <= BORROWING_LEVEL || used_agent_count == 0 {
            return 0;
        }
        let interval = match &self.borrower.trial {
            Some(trial) if now < trial.started_at + MIN_TRIAL_INTERVAL => return 0,
            Some(trial)
                if used_agent_count <= trial.used_agent_count
                    && mean_level < trial.mean_level + RETRIAL_LEVEL_RISE =>
            {
                if now < trial.started_at + trial.interval {
                    return 0;
                }
                MAX_TRIAL_INTERVAL.min(trial.interval * 2)
            }
            _ => MIN_TRIAL_INTERVAL,
        };
        let trial = Trial { started_at: now, interval, mean_level, used_agent_count };
        let added_count = (self.borrower.trial.replace(trial))
            .map_or(0, |previous| used_agent_count.saturating_sub(previous.used_agent_count));
        // The borrowed agents also serve other shards, so they count only while they are overloaded.
        let missing_cores = ((mean_level - BORROWING_LEVEL) * self.fleet.home.all.len() as f32)
            .max((mean_level - 1.0) * used_agent_count as f32);
        let dial_count = missing_cores / EXPECTED_ROOM;
        (BASE_DIAL_COUNT + 2 * added_count).min(dial_count.ceil() as usize)
    }

    /// Returns whether the buckets of a borrowed agent went to the home agents.
    pub(super) fn return_borrowed_agent(&mut self, now: MonotonicTime) -> bool {
        let is_borrowed = |agent: &u32| !self.fleet.is_home(*agent) && self.fleet.is_fit(*agent);
        let borrowed = self.used_agents.iter().copied().find(is_borrowed);
        let mut targets = self.fleet.list_targets(false);
        targets.retain(|target| self.fleet.is_home(target.agent));
        let capacity_cores: f32 = targets.iter().map(|target| target.capacity_cores).sum();
        let room_cores = (RETURN_LEVEL - compute_mean_level(&targets)) * capacity_cores;
        let agent = borrowed
            .filter(|agent| room_cores > 0.0 && self.estimate_agent_cores(*agent) < room_cores);
        let since = &mut self.borrower.returnable_since;
        *since = agent.map(|_| since.unwrap_or(now));
        let is_due = since.is_some_and(|since| since + RETURN_DELAY <= now);
        agent.is_some_and(|agent| is_due && self.evacuate_agent(agent, targets))
    }
}
