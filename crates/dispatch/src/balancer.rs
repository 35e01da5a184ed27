//! Moves hot workloads from a busy agent to an idle one.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, WorkloadIndex};

use crate::{agent_table::AgentTable, link::Link};

/// Long enough for the load reports to reflect the last move. The leaders of an agent's shards
/// decide independently, so each adds a random delay of up to the same length.
const MOVE_INTERVAL: Duration = Duration::from_secs(3);
/// In microseconds of fold time per second, as are the loads.
pub(crate) const BUSY_LOAD: u32 = 300_000;
const MIN_MOVED_LOAD: u32 = 30_000;
const MAX_OVERRIDES: usize = 256;

pub(crate) struct Balancer {
    seed: u64,
    next_check_at: MonotonicTime,
}

impl Balancer {
    pub fn new(now: MonotonicTime, seed: u64) -> Self {
        Self { seed, next_check_at: now + MOVE_INTERVAL }
    }

    /// Adds at most one override.
    pub fn balance_load(&mut self, now: MonotonicTime, agent_table: &mut AgentTable) {
        if now < self.next_check_at {
            return;
        }
        let random = xxhash_rust::xxh3::xxh3_64_with_seed(&now.0.to_le_bytes(), self.seed);
        let jitter = Duration::from_micros(random % MOVE_INTERVAL.as_micros() as u64);
        self.next_check_at = now + MOVE_INTERVAL + jitter;
        let Some((workload, target)) = select_move(&agent_table.links) else { return };
        let agent = target.node;
        tracing::info!(shard = %agent_table.shard, %workload, %agent, "moving a hot workload");
        if agent_table.overrides.len() >= MAX_OVERRIDES {
            agent_table.overrides.pop_last();
        }
        agent_table.overrides.insert(workload, agent);
        agent_table.version += 1;
        agent_table.counters.record_move("load");
    }
}

/// A move must leave the target clearly less busy than the source was, so it is never reversed.
fn select_move(links: &[Link]) -> Option<(WorkloadIndex, &Link)> {
    let healthy_links = links.iter().filter(|link| link.status.is_healthy());
    let source = &healthy_links.clone().max_by_key(|link| link.channel.load.total)?.channel.load;
    let target = healthy_links.min_by_key(|link| link.channel.load.total)?;
    let max_moved_load = (source.total - target.channel.load.total) / 3 * 2;
    let is_movable = |load: &u32| (MIN_MOVED_LOAD..=max_moved_load).contains(load);
    let (workload, _) = source.hottest.iter().find(|(_, load)| is_movable(load))?;
    (source.total >= BUSY_LOAD).then_some((*workload, target))
}
