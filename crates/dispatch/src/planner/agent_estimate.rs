//! One agent's load as a leader expects it: its reports, and the moves that they do not show yet.
//!
//! A *level* is a share of the agent's capacity.

use std::time::Duration;

use tailfold_protocol::{
    MonotonicTime,
    agent::{AgentLoad, LOAD_SMOOTHING_TIME, URGENT_QUEUE_DELAY_US},
};

/// A queue counts as the load that would remove it in this time, up to [`MAX_QUEUE_LEVEL`].
const DRAIN_TIME: Duration = Duration::from_millis(200);
const MAX_QUEUE_LEVEL: f32 = 0.5;
/// A queue this long need not grow to be an overload.
const STANDING_QUEUE_DELAY_US: u32 = 40_000;
/// Below this level, a shorter queue comes from a pause of the host, and ends without a move.
const MIN_OVERLOAD_LEVEL: f32 = 0.8;
/// From this level, restores can explain a queue, which then ends with them.
const MIN_RECOVERY_LEVEL: f32 = 0.2;
/// The time for a handover and for a sample that shows it.
const HANDOVER_TIME: Duration = Duration::from_millis(45);
/// An agent that has filled this share of its memory budget gives up workloads, and takes none that
/// another can take.
pub(super) const MAX_MEMORY_SHARE: f32 = 0.8;

pub(super) struct AgentEstimate {
    load: AgentLoad,
    reported_at: MonotonicTime,
    previous_queue_delay_us: u32,
    settled_level: f32,
    /// The part of this leader's moves that `load` does not show.
    unreported_level: f32,
    /// When this leader last took work from the agent.
    relieved_at: Option<MonotonicTime>,
    /// When the agent is expected to have restored what this leader has moved to it.
    pub restored_at: MonotonicTime,
    pub next_memory_relief_at: MonotonicTime,
}

impl AgentEstimate {
    pub fn new(now: MonotonicTime, load: AgentLoad) -> Self {
        Self {
            load,
            reported_at: now,
            previous_queue_delay_us: 0,
            settled_level: load.settled_permille as f32 / 1e3,
            unreported_level: 0.0,
            relieved_at: None,
            restored_at: now,
            next_memory_relief_at: now,
        }
    }

    pub fn record_load(&mut self, now: MonotonicTime, load: AgentLoad) {
        let duration = now.duration_since(std::mem::replace(&mut self.reported_at, now));
        let get_weight = |time: Duration| duration.div_duration_f32(time + duration / 2).min(1.0);
        self.previous_queue_delay_us = std::mem::replace(&mut self.load, load).queue_delay_us;
        self.unreported_level *= 1.0 - get_weight(LOAD_SMOOTHING_TIME);
        let level = self.get_demand_level().min(1.0 + MAX_QUEUE_LEVEL);
        self.settled_level += (level - self.settled_level) * get_weight(AgentLoad::SETTLING_TIME);
    }

    /// Expects `cores` more demand, or less if it is negative.
    pub fn add_demand(&mut self, cores: f32) {
        let level = cores / self.get_capacity_cores();
        self.unreported_level += level;
        self.settled_level = (self.settled_level + level).max(0.0);
    }

    /// Expects restores that take `duration_s` at the agent's pace.
    pub fn add_restore(&mut self, now: MonotonicTime, duration_s: f32) {
        self.restored_at = self.restored_at.max(now) + Duration::from_secs_f32(duration_s);
    }

    pub fn record_relief(&mut self, now: MonotonicTime) {
        self.relieved_at = Some(now);
    }

    pub fn get_capacity_cores(&self) -> f32 {
        self.load.capacity_millicores.max(1) as f32 / 1e3
    }

    pub fn get_shard_count(&self) -> f32 {
        self.load.shard_count.max(1).into()
    }

    /// Returns the used bytes and the budget.
    pub fn get_memory_bytes(&self) -> (f32, f32) {
        (self.load.memory_bytes as f32, self.load.memory_budget_bytes as f32)
    }

    /// Returns the room below [`MAX_MEMORY_SHARE`], which is negative above it.
    pub fn get_free_bytes(&self) -> f32 {
        let (used_bytes, budget_bytes) = self.get_memory_bytes();
        budget_bytes * MAX_MEMORY_SHARE - used_bytes
    }

    pub fn get_recent_level(&self) -> f32 {
        (self.load.utilization_permille as f32 / 1e3 + self.unreported_level).max(0.0)
    }

    /// Returns the level without the work that moves cause, which must not cause further moves.
    pub fn get_demand_level(&self) -> f32 {
        (self.get_recent_level() - self.get_recovery_level()).max(0.0)
    }

    fn is_recovering(&self) -> bool {
        self.get_recovery_level() >= MIN_RECOVERY_LEVEL
    }

    pub fn get_recovery_level(&self) -> f32 {
        self.load.recovery_permille as f32 / 1e3
    }

    pub fn get_settled_level(&self) -> f32 {
        self.settled_level
    }

    pub fn get_queue_delay(&self) -> Duration {
        Duration::from_micros(self.load.queue_delay_us.into())
    }

    pub fn get_queue_level(&self) -> f32 {
        self.get_queue_delay().div_duration_f32(DRAIN_TIME).min(MAX_QUEUE_LEVEL)
    }

    /// Returns whether the agent's queue grows or stands, and this leader has seen the effect of its
    /// last move. After a short pause, a queue shrinks by itself.
    pub fn is_overloaded(&self) -> bool {
        let (previous_us, delay_us) = (self.previous_queue_delay_us, self.load.queue_delay_us);
        previous_us >= URGENT_QUEUE_DELAY_US
            && (!self.is_recovering() || self.get_demand_level() >= 1.0)
            && (delay_us >= STANDING_QUEUE_DELAY_US
                || (delay_us >= previous_us && self.get_recent_level() >= MIN_OVERLOAD_LEVEL))
            && self.relieved_at.is_none_or(|time| time + HANDOVER_TIME <= self.reported_at)
    }
}
