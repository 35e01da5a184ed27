//! Divides the leaderships of an overloaded lane among its replicas.
//!
//! The shards of a lane normally have one leader, so that they share each frame. But one thread
//! cannot lead them all at the highest rates, while the followers' threads are mostly idle. Above a
//! rate, each shard therefore prefers another of its replicas. journal/interval-cost.md has the
//! measurements.
//!
//! # Invariants
//!
//! - Only a lane whose shards all have one placement is divided, so each of its replicas applies the
//!   same inputs and measures the same rate.
//! - A node keeps a leadership at a lower rate than that at which another hands it over, so small
//!   differences between their measurements return none.

use std::{collections::BTreeMap, time::Duration};

use tailfold_health::TICKS_PER_SECOND;
use tailfold_protocol::{GroupId, LaneId, MonotonicTime, NodeId, cluster::ClusterMap};

/// A shorter excess can be the backlog after a pause.
const MIN_OVERLOAD_TICKS: u64 = TICKS_PER_SECOND;
/// The part of the limit above which a node keeps the leaderships that it received.
const RETENTION_PERCENT: u64 = 80;
/// It keeps them for this long after the rate has fallen, because each transfer pauses a shard.
const RETENTION_DURATION: Duration = Duration::from_secs(60);

pub struct LeaderOrders {
    node: NodeId,
    lane: LaneId,
    max_inputs_per_second: u64,
    /// The consecutive ticks above the limit, and above [`RETENTION_PERCENT`] of it.
    overload_tick_count: u64,
    retention_tick_count: u64,
    retained_until: MonotonicTime,
    /// The placements whose order differs from the cluster map's.
    orders: BTreeMap<GroupId, Vec<NodeId>>,
}

impl LeaderOrders {
    pub fn new(node: NodeId, lane: LaneId, max_inputs_per_second: u64) -> Self {
        Self {
            node,
            lane,
            max_inputs_per_second,
            overload_tick_count: 0,
            retention_tick_count: 0,
            retained_until: MonotonicTime(0),
            orders: BTreeMap::new(),
        }
    }

    pub fn tick(&mut self, now: MonotonicTime, inputs_per_second: u64, map: &ClusterMap) {
        let count_ticks =
            |count: u64, limit: u64| if inputs_per_second > limit { count + 1 } else { 0 };
        let retention_limit = self.max_inputs_per_second.saturating_mul(RETENTION_PERCENT) / 100;
        self.overload_tick_count =
            count_ticks(self.overload_tick_count, self.max_inputs_per_second);
        self.retention_tick_count = count_ticks(self.retention_tick_count, retention_limit);
        if self.retention_tick_count >= MIN_OVERLOAD_TICKS {
            self.retained_until = now + RETENTION_DURATION;
        }
        self.orders.clear();
        if now >= self.retained_until {
            return;
        }
        let shards = map.list_shards().zip(&map.shards);
        let shards = Vec::from_iter(shards.filter(|(shard, _)| map.get_lane(*shard) == self.lane));
        if shards.windows(2).any(|pair| pair[0].1.replicas != pair[1].1.replicas) {
            return;
        }
        for (index, (shard, placement)) in shards.into_iter().enumerate() {
            let mut order = placement.replicas.clone();
            order.rotate_left(index % placement.replicas.len());
            if self.overload_tick_count >= MIN_OVERLOAD_TICKS || order[0] == self.node {
                self.orders.insert(shard, order);
            }
        }
    }

    /// Returns `placement` with the node that should lead `group` first.
    pub fn get_order<'a>(&'a self, group: GroupId, placement: &'a [NodeId]) -> &'a [NodeId] {
        // The map can have changed since the last tick.
        let is_current = |order: &&Vec<NodeId>| {
            order.len() == placement.len() && order.iter().all(|node| placement.contains(node))
        };
        self.orders.get(&group).filter(is_current).map_or(placement, Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use tailfold_health::TICK;
    use tailfold_protocol::{Role, cluster::GroupPlacement};

    use super::*;

    /// Returns the index of the node that node 1 prefers for each of four shards after each phase.
    fn run_phases(last_placement: [u32; 3], phases: &[(u64, u64)]) -> Vec<[u32; 4]> {
        let create_node = |index| NodeId::new(Role::Log, index);
        let mut map = ClusterMap::new(1, 3, Default::default());
        map.shards = [[0, 1, 2], [0, 1, 2], [0, 1, 2], last_placement]
            .map(|indexes| GroupPlacement { replicas: indexes.map(create_node).into() })
            .into();
        let mut orders = LeaderOrders::new(create_node(1), LaneId(0), 1000);
        let mut now = MonotonicTime(0);
        let run_phase = |&(inputs_per_second, tick_count): &(u64, u64)| {
            for _ in 0..tick_count {
                now = now + TICK;
                orders.tick(now, inputs_per_second, &map);
            }
            std::array::from_fn(|shard| {
                orders.get_order(GroupId(shard as u32), &map.shards[shard].replicas)[0].index
            })
        };
        phases.iter().map(run_phase).collect()
    }

    #[test]
    fn divides_after_a_lasting_overload_and_retains_its_own_share() {
        let phases = [(5000, 19), (0, 1), (1001, 20), (900, 5000), (700, 1100), (700, 101)];
        let (united, divided, retained) = ([0; 4], [0, 1, 2, 0], [0, 1, 0, 0]);
        let expected = [united, united, divided, retained, retained, united];
        assert_eq!(run_phases([0, 1, 2], &phases), expected);
    }

    #[test]
    fn leaves_a_lane_with_several_placements_unchanged() {
        assert_eq!(run_phases([2, 3, 4], &[(5000, 100)]), [[0, 0, 0, 2]]);
    }
}
