//! Which agents serve a shard, and how they rank for a workload.
//!
//! Both are pure functions, so every leader of a shard computes the same result.

use std::{cmp::Reverse, collections::BTreeSet};

use tailfold_protocol::{GroupId, NodeId, Role, WorkloadIndex, cluster::ClusterMap};

/// The agents that a shard's leader is always connected to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HomeAgents {
    /// Owns the workloads of a new or cheap application.
    pub default: Option<NodeId>,
    /// Those in the zone of the preferred leader, so that an election moves no workload.
    pub zone: Vec<NodeId>,
    /// The shard's share of the cluster's agents.
    pub own: Vec<NodeId>,
    /// `own` and `zone`, and in a small cluster another shard's share.
    pub all: BTreeSet<NodeId>,
    /// The zone's agent for the leader's lane. It is the default if `own` has none in the zone.
    pub lane: Option<NodeId>,
}

/// `min_count` is the setting `min_agents_per_shard`.
pub fn select_home_agents(map: &ClusterMap, shard: GroupId, min_count: usize) -> HomeAgents {
    let agents: Vec<_> = map.list_nodes(Role::Agent).map(|(node, _)| node).collect();
    let home_agents = list_home_agents(&agents, shard, map.shards.len(), min_count);
    let get_zone = |node: NodeId| map.nodes.get(&node).map(|info| &info.zone);
    let agent_zones: BTreeSet<_> = agents.iter().filter_map(|agent| get_zone(*agent)).collect();
    // Leaders in zones without agents share the agents of all zones.
    let find_agent_zone = |shard| {
        get_zone(find_preferred_leader(map, shard)?).filter(|zone| agent_zones.contains(zone))
    };
    let zone = find_agent_zone(shard);
    let list_local = |agents: &[NodeId]| -> Vec<_> {
        agents.iter().copied().filter(|agent| zone.is_none() || get_zone(*agent) == zone).collect()
    };
    let local_shards = map.list_shards().filter(|other| find_agent_zone(*other) == zone);
    let lane = select_lane_agent(map, shard, local_shards, &list_local(&agents));
    let mut zone_agents = list_local(&home_agents);
    zone_agents.extend(lane.filter(|_| zone_agents.is_empty()));
    // Shards with equal home agents take them in turn.
    let pass = count_passes(agents.len(), shard, min_count);
    let shard_agent = pass.checked_rem(zone_agents.len()).map(|index| zone_agents[index]);
    let successors = list_extra_successors(&agents, shard, map.shards.len(), min_count);
    let all = home_agents.iter().chain(&zone_agents).copied().chain(successors).collect();
    HomeAgents { default: shard_agent, zone: zone_agents, own: home_agents, all, lane }
}

/// Returns how many times the shards before `shard` have used all agents as their home agents.
fn count_passes(agent_count: usize, shard: GroupId, min_count: usize) -> usize {
    shard.0 as usize * min_count / agent_count.max(1)
}

fn find_preferred_leader(map: &ClusterMap, shard: GroupId) -> Option<NodeId> {
    map.get_placement(shard)?.replicas.first().copied()
}

/// Returns the one of `agents` that serves the lane that leads `shard`. Each lane that leads one of
/// `shards` takes its top-ranked agent among the least used, so a new agent rarely changes a result.
fn select_lane_agent(
    map: &ClusterMap,
    shard: GroupId,
    shards: impl Iterator<Item = GroupId>,
    agents: &[NodeId],
) -> Option<NodeId> {
    let get_lane_key = |shard| {
        let leader_index = find_preferred_leader(map, shard).map_or(0, |leader| leader.index);
        u64::from(leader_index) << 16 | u64::from(map.get_lane(shard).0)
    };
    let lane_keys: BTreeSet<_> = shards.map(get_lane_key).collect();
    let (mut use_counts, mut selected) = (vec![0u32; agents.len()], None);
    for key in lane_keys.range(..=get_lane_key(shard)) {
        let get_rank =
            |index: &usize| (Reverse(use_counts[*index]), hash_with_agent(*key, agents[*index]));
        let index = (0..agents.len()).max_by_key(get_rank)?;
        use_counts[index] += 1;
        selected = Some(agents[index]);
    }
    selected
}

/// Returns the agents that serve `shard` while they are healthy. `agents` is in ascending order.
///
/// Each shard gets `min_count` consecutive agents, and further agents are dealt to the shards in
/// turn. An agent serves one shard once there are `min_count` agents for each, and from then on a
/// new agent changes the set of one shard only.
fn list_home_agents(
    agents: &[NodeId],
    shard: GroupId,
    shard_count: usize,
    min_count: usize,
) -> Vec<NodeId> {
    let Some(last) = agents.last() else { return Vec::new() };
    let (shard, dense_count) = (shard.0 as usize, shard_count * min_count);
    // Selecting by node index keeps the sets stable when an agent is removed. Selecting by rank
    // keeps them even when there are few agents or their indexes are sparse.
    let index_count = last.index as usize + 1;
    let selects_by_index = agents.len() >= dense_count && index_count <= agents.len() * 5 / 4;
    let slot_count = if selects_by_index { index_count } else { agents.len() };
    // Operators often list zones in rotation. A stride that is a multiple of the zone count would
    // then put all further agents of a shard in one zone.
    let stride = (shard_count..)
        .find(|stride| stride % 2 != 0 && stride % 3 != 0)
        .expect("the range is open");
    let further_slots = (dense_count..slot_count).step_by(shard_count).enumerate();
    let further_slots = further_slots
        .map(|(round, first_slot)| first_slot + (shard + round * stride) % shard_count)
        .filter(|slot| *slot < slot_count);
    let slots = (shard * min_count..(shard + 1) * min_count)
        .map(|slot| slot % slot_count)
        .chain(further_slots);
    let find_agent = |slot: usize| match selects_by_index {
        true => agents.binary_search_by_key(&slot, |agent| agent.index as usize).ok(),
        false => Some(slot),
    };
    let mut home_agents: Vec<_> = slots.filter_map(find_agent).map(|rank| agents[rank]).collect();
    home_agents.sort_unstable();
    home_agents.dedup();
    home_agents
}

/// Returns another shard's home agents if agents serve several shards. Shards with equal home agents get
/// different ones, so that more agents share a takeover.
fn list_extra_successors(
    agents: &[NodeId],
    shard: GroupId,
    shard_count: usize,
    min_count: usize,
) -> Vec<NodeId> {
    if !(1..shard_count * min_count).contains(&agents.len()) {
        return Vec::new();
    }
    let pass = count_passes(agents.len(), shard, min_count);
    let other = GroupId(((shard.0 as usize + 1 + pass) % shard_count) as u32);
    list_home_agents(agents, other, shard_count, min_count)
}

/// Returns the rendezvous score of `agent` for a workload. The highest score ranks first.
#[inline]
pub(crate) fn compute_score(shard: GroupId, workload: WorkloadIndex, agent: NodeId) -> u64 {
    hash_with_agent(u64::from(shard.0) << 32 | u64::from(workload.0), agent)
}

#[inline]
fn hash_with_agent(key: u64, agent: NodeId) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), agent.index.into())
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{cluster::NodeInfo, placement::assign_initial_placements};

    use super::*;

    const SHARD_COUNT: usize = 24;

    fn list_sets(indexes: impl Iterator<Item = u32>) -> Vec<Vec<NodeId>> {
        let agents: Vec<_> = indexes.map(|index| NodeId::new(Role::Agent, index)).collect();
        let shards = (0..SHARD_COUNT as u32).map(GroupId);
        shards.map(|shard| list_home_agents(&agents, shard, SHARD_COUNT, 3)).collect()
    }

    fn count_shards(sets: &[Vec<NodeId>], index: u32) -> usize {
        sets.iter().flatten().filter(|agent| agent.index == index).count()
    }

    #[test]
    fn spreads_shards_evenly_over_any_agent_count() {
        for (agent_count, expected_shard_count) in [(1, 24), (2, 24), (12, 6), (72, 1), (300, 1)] {
            let sets = list_sets(0..agent_count);
            for index in 0..agent_count {
                assert_eq!(count_shards(&sets, index), expected_shard_count);
            }
            let sizes = sets.iter().map(Vec::len);
            assert!(sizes.clone().max().unwrap() - sizes.min().unwrap() <= 1);
        }
    }

    #[test]
    fn adding_or_removing_an_agent_of_a_large_cluster_changes_one_shard() {
        let original = list_sets(0..300);
        for changed in [list_sets(0..301), list_sets((0..300).filter(|index| *index != 7))] {
            assert_eq!(original.iter().zip(&changed).filter(|(old, new)| old != new).count(), 1);
        }
    }

    #[test]
    fn spreads_each_set_over_zones_that_are_listed_in_rotation() {
        for zone_count in [2, 3, 4] {
            for set in list_sets(0..300) {
                for zone in 0..zone_count {
                    let count = set.iter().filter(|agent| agent.index % zone_count == zone).count();
                    let expected_count = set.len() / zone_count as usize;
                    assert!(count.abs_diff(expected_count) <= 1, "zone={zone}, set={set:?}");
                }
            }
        }
    }

    #[test]
    fn gives_the_shards_of_one_agent_different_successors() {
        let agents: Vec<_> = (0..12).map(|index| NodeId::new(Role::Agent, index)).collect();
        let [first, second] =
            [0, 12].map(|shard| list_extra_successors(&agents, GroupId(shard), SHARD_COUNT, 3));
        assert_eq!(list_sets(0..12)[0], list_sets(0..12)[12]);
        assert_ne!(first, second);
    }

    #[test]
    fn owners_are_in_the_leaders_zone_and_each_led_lane_has_its_own_agent() {
        for (agent_count, expected_counts) in [(12, [6, 12, 12, 12]), (300, [6, 24, 108, 300])] {
            let mut map = ClusterMap::new(6, 3, Default::default());
            for (role, count) in [(Role::Log, 3), (Role::Agent, agent_count)] {
                map.nodes.extend((0..count).map(|index| {
                    let zone = format!("zone-{}", index % 3);
                    (
                        NodeId::new(role, index),
                        NodeInfo { address: String::new(), zone, is_draining: false },
                    )
                }));
            }
            assign_initial_placements(&mut map, SHARD_COUNT as u32);
            let mut used: [BTreeSet<NodeId>; 4] = Default::default();
            for shard in map.list_shards() {
                let home = select_home_agents(&map, shard, 3);
                let owners =
                    [Vec::from_iter(home.lane), Vec::from_iter(home.default), home.zone, home.own];
                let zone = &map.nodes[&find_preferred_leader(&map, shard).unwrap()].zone;
                assert!(owners[..3].iter().flatten().all(|agent| map.nodes[agent].zone == *zone));
                used.iter_mut().zip(owners).for_each(|(used, owners)| used.extend(owners));
            }
            assert_eq!(used.map(|agents| agents.len()), expected_counts);
        }
    }

    #[test]
    fn a_new_application_uses_every_agent_when_no_agent_is_in_a_log_nodes_zone() {
        let mut map = ClusterMap::new(6, 5, Default::default());
        for (role, count) in [(Role::Log, 5), (Role::Agent, 12)] {
            map.nodes.extend((0..count).map(|index| NodeId::new(role, index)).map(|node| {
                let zone = node.to_string();
                (node, NodeInfo { address: String::new(), zone, is_draining: false })
            }));
        }
        assign_initial_placements(&mut map, SHARD_COUNT as u32);
        let list_owners = |shard| Vec::from_iter(select_home_agents(&map, shard, 3).default);
        let sets: Vec<_> = map.list_shards().map(list_owners).collect();
        assert!((0..12).all(|index| count_shards(&sets, index) == 2), "{sets:?}");
    }

    #[test]
    fn uses_every_agent_when_indexes_are_sparse() {
        let sets = list_sets((0..100).map(|rank| rank * 1000));
        assert!((0..100).all(|rank| count_shards(&sets, rank * 1000) == 1));
    }
}
