//! Which agents serve a shard, and how they rank for a workload.
//!
//! Both are pure functions, so every leader of a shard computes the same result.

use tailfold_protocol::{GroupId, NodeId, WorkloadIndex};

/// Returns the agents that serve `shard` while they are healthy. `agents` is in ascending order.
///
/// Each shard gets `min_count` consecutive agents, and further agents are dealt to the shards in
/// turn. An agent serves one shard once there are `min_count` agents for each, and from then on a
/// new agent changes the set of one shard only.
pub(super) fn list_home_agents(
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

/// Returns the rendezvous score of `agent` for a workload. The highest score ranks first.
#[inline]
pub(super) fn compute_score(shard: GroupId, workload: WorkloadIndex, agent: NodeId) -> u64 {
    let key = u64::from(shard.0) << 32 | u64::from(workload.0);
    xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), agent.index.into())
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Role;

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
    fn uses_every_agent_when_indexes_are_sparse() {
        let sets = list_sets((0..100).map(|rank| rank * 1000));
        assert!((0..100).all(|rank| count_shards(&sets, rank * 1000) == 1));
    }
}
