//! Visits the slots of all shards in turn, a bounded number at a time, to evict instances.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{GroupId, MonotonicTime};

use crate::shard::{Environment, Shard};

/// A step ends with the page at which it has visited this many slots.
const SLOTS_PER_TICK: usize = 2048;
const SLOTS_PER_PRESSURE_STEP: usize = 256;
const PRESSURE_INTERVAL: Duration = Duration::from_micros(500);
/// The delay after a whole cycle, in which used instances are referenced again.
const CYCLE_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Sweeper {
    next_shard: GroupId,
    next_step_at: MonotonicTime,
}

impl Sweeper {
    /// Takes a step at each tick, and frequent ones while an application exceeds its share of the
    /// memory. Returns the time of the next one of those.
    pub fn poll(
        &mut self,
        environment: &mut Environment<'_>,
        shards: &mut BTreeMap<GroupId, Shard>,
        is_tick: bool,
    ) -> Option<MonotonicTime> {
        let (now, victim) = (environment.now, environment.host.memory.select_victim());
        if is_tick || (self.next_step_at <= now && victim.is_some()) {
            let mut remaining_count =
                if victim.is_some() { SLOTS_PER_PRESSURE_STEP } else { SLOTS_PER_TICK };
            let unfinished = shards.range_mut(self.next_shard..).find_map(|(id, shard)| {
                (!shard.sweep_slots(environment, victim, &mut remaining_count)).then_some(*id)
            });
            self.next_shard = unfinished.unwrap_or_default();
            self.next_step_at =
                now + if unfinished.is_some() { PRESSURE_INTERVAL } else { CYCLE_DELAY };
        }
        victim.map(|_| self.next_step_at)
    }
}
