//! The initial placement of groups on log nodes.

use std::collections::BTreeMap;

use crate::{
    GroupId, NodeId, Role,
    cluster::{ClusterMap, GroupPlacement},
};

/// A node leads on this many threads, because one cannot lead its share of the highest rates.
const MIN_BUNDLES_PER_NODE: usize = 2;

/// The replicas and leaders assigned so far, by node and lane.
#[derive(Default)]
struct Assignment {
    replica_counts: BTreeMap<(NodeId, Option<u16>), u32>,
    leader_counts: BTreeMap<(NodeId, Option<u16>), u32>,
}

/// Returns the count on the whole node, then the count on its `lane`.
fn get_counts(counts: &BTreeMap<(NodeId, Option<u16>), u32>, node: NodeId, lane: u16) -> [u32; 2] {
    [None, Some(lane)].map(|lane| counts.get(&(node, lane)).copied().unwrap_or(0))
}

fn increment_counts(
    counts: &mut BTreeMap<(NodeId, Option<u16>), u32>,
    node: NodeId,
    lane: u16,
    group_count: usize,
) {
    for lane in [None, Some(lane)] {
        *counts.entry((node, lane)).or_default() += group_count as u32;
    }
}

impl Assignment {
    /// Returns one placement for all `groups`, which are in the same lane.
    fn place_groups(&mut self, map: &ClusterMap, groups: &[GroupId]) -> GroupPlacement {
        let lane = map.get_lane(groups[0]).0;
        let list_nodes = || map.list_nodes(Role::Log);
        let mut replicas = Vec::new();
        let leader = list_nodes().min_by_key(|(node, _)| {
            let [replica_count, _] = get_counts(&self.replica_counts, *node, lane);
            (get_counts(&self.leader_counts, *node, lane), replica_count)
        });
        if let Some((node, _)) = leader {
            increment_counts(&mut self.leader_counts, node, lane, groups.len());
            replicas.push(node);
        }
        while replicas.len() < map.replica_count.into() {
            let follower = list_nodes().filter(|(node, _)| !replicas.contains(node)).min_by_key(
                |(node, info)| {
                    let in_zone = replicas.iter().filter(|peer| map.nodes[peer].zone == info.zone);
                    (in_zone.count(), get_counts(&self.replica_counts, *node, lane))
                },
            );
            let Some((node, _)) = follower else { break };
            replicas.push(node);
        }
        for node in &replicas {
            increment_counts(&mut self.replica_counts, *node, lane, groups.len());
        }
        GroupPlacement { replicas }
    }
}

/// Divides the shards into bundles, largest first. The shards of a bundle have one lane and get one
/// placement, so they share each frame. Every log node can lead the same number of the largest ones.
fn list_bundles(map: &ClusterMap, shard_count: u32) -> Vec<Vec<GroupId>> {
    let node_count = map.list_nodes(Role::Log).count().max(1);
    let lane_count = usize::from(map.lane_count);
    let bundle_size =
        (shard_count as usize / (node_count * MIN_BUNDLES_PER_NODE).max(lane_count)).max(1);
    let mut bundles = BTreeMap::<_, Vec<_>>::new();
    for shard in (0..shard_count).map(GroupId) {
        let index_in_lane = shard.0 as usize / lane_count;
        bundles.entry((index_in_lane / bundle_size, map.get_lane(shard))).or_default().push(shard);
    }
    let (mut full, partial): (Vec<_>, Vec<_>) =
        bundles.into_values().partition(|bundle| bundle.len() == bundle_size);
    let excess = full.split_off(full.len() - full.len() % node_count);
    full.extend(excess.into_iter().chain(partial).flatten().map(|shard| vec![shard]));
    full
}

/// Sets `map.shards` and `map.metadata_group` from the map's log nodes, `lane_count` and
/// `replica_count`. Each group spans as many zones as possible; within that constraint, replicas
/// and preferred leaders are spread evenly over nodes. A group has fewer than
/// `replica_count` replicas if there are fewer log nodes.
pub fn assign_initial_placements(map: &mut ClusterMap, shard_count: u32) {
    let mut assignment = Assignment::default();

    let mut placements = BTreeMap::new();
    for bundle in list_bundles(map, shard_count) {
        let placement = assignment.place_groups(map, &bundle);
        placements.extend(bundle.into_iter().map(|shard| (shard, placement.clone())));
    }
    map.shards = placements.into_values().collect();
    map.metadata_group = assignment.place_groups(map, &[GroupId::METADATA]);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::cluster::NodeInfo;

    fn create_map(node_count: u32, zone_count: u32) -> ClusterMap {
        let create_node = |index| {
            let zone = format!("zone-{}", index % zone_count);
            let info = NodeInfo { address: String::new(), zone, is_draining: false };
            (NodeId::new(Role::Log, index), info)
        };
        let mut map = ClusterMap::new(4, 3, Default::default());
        map.nodes = (0..node_count).map(create_node).collect();
        assign_initial_placements(&mut map, 24);
        map
    }

    #[test]
    fn spreads_replicas_over_zones_and_nodes() {
        for node_count in [3, 6, 9, 24] {
            let map = create_map(node_count, 3);
            for shard in &map.shards {
                let zones: BTreeSet<_> =
                    shard.replicas.iter().map(|node| &map.nodes[node].zone).collect();
                assert_eq!(zones.len(), 3);
            }
            for node in map.nodes.keys() {
                let shards = || map.shards.iter().map(|shard| &shard.replicas);
                let replica_count = shards().filter(|nodes| nodes.contains(node)).count() as u32;
                let leader_count = shards().filter(|nodes| nodes[0] == *node).count() as u32;
                assert!(replica_count.abs_diff(72 / node_count) <= 1, "{node}: {replica_count}");
                assert!(leader_count.abs_diff(24 / node_count) <= 1, "{node}: {leader_count}");
            }
        }
    }

    #[test]
    fn gives_each_of_six_lanes_one_leader_among_three_nodes() {
        let mut map = ClusterMap { lane_count: 6, ..create_map(3, 3) };
        assign_initial_placements(&mut map, 24);
        let leaders = map.shards.iter().map(|shard| shard.replicas[0]);
        let pairs: BTreeSet<_> =
            map.list_shards().map(|shard| map.get_lane(shard)).zip(leaders).collect();
        assert_eq!(pairs.len(), 6);
    }

    #[test]
    fn uses_fewer_replicas_on_a_small_cluster() {
        assert_eq!(create_map(1, 1).metadata_group.replicas.len(), 1);
    }
}
