//! Runs the planner until it proposes no change, and checks the resulting placements.

use std::collections::BTreeSet;

use tailfold_protocol::{Role, cluster::NodeInfo, placement::assign_initial_placements};

use super::*;

const BUSY_BYTES_PER_SECOND: u64 = 2 << 20;

struct Cluster {
    map: ClusterMap,
    conditions: BTreeMap<NodeId, NodeCondition>,
    are_loads_reliable: bool,
    reports: BTreeMap<GroupId, GroupReport>,
}

fn create_node_id(index: u32) -> NodeId {
    NodeId::new(Role::Log, index)
}

impl Cluster {
    /// Returns 24 shards on `node_count` nodes in three zones.
    fn new(node_count: u32) -> Self {
        let map = ClusterMap::new(4, 3, Default::default());
        let (conditions, reports) = Default::default();
        let mut cluster = Self { map, conditions, are_loads_reliable: true, reports };
        (0..node_count).for_each(|index| cluster.add_node(index));
        assign_initial_placements(&mut cluster.map, 24);
        cluster.complete_moves();
        cluster
    }

    fn add_node(&mut self, index: u32) {
        let zone = format!("zone-{}", index % 3);
        let info = NodeInfo { address: String::new(), zone, is_draining: false };
        self.map.nodes.insert(create_node_id(index), info);
        self.set_condition(index, NodeCondition::Healthy);
    }

    fn set_condition(&mut self, index: u32, condition: NodeCondition) {
        self.conditions.insert(create_node_id(index), condition);
    }

    fn complete_moves(&mut self) {
        for group in self.map.list_groups() {
            let voters = self.map.get_placement(group).unwrap().replicas.clone();
            self.reports.entry(group).or_default().voters = voters;
        }
    }

    /// Applies changes until the planner waits for a move to complete. Returns their count.
    fn start_moves(&mut self) -> usize {
        for change_count in 0..200 {
            let reports = self.reports.iter().map(|(group, report)| (*group, report)).collect();
            let observation = Observation {
                map: &self.map,
                conditions: self.conditions.clone(),
                are_loads_reliable: self.are_loads_reliable,
                reports,
            };
            match plan_placement(&observation) {
                Some((GroupId::METADATA, placement)) => self.map.metadata_group = placement,
                Some((shard, placement)) => self.map.shards[shard.0 as usize] = placement,
                None => return change_count,
            }
        }
        panic!("the planner does not converge");
    }

    fn plan_until_stable(&mut self) {
        let has_converged = (0..200).any(|_| {
            self.complete_moves();
            self.start_moves() == 0
        });
        assert!(has_converged);
    }

    fn count_replicas(&self, index: u32) -> usize {
        self.map
            .shards
            .iter()
            .filter(|shard| shard.replicas.contains(&create_node_id(index)))
            .count()
    }

    /// Returns the replicas that each node is receiving.
    fn count_incoming_replicas<const N: usize>(&self) -> [usize; N] {
        std::array::from_fn(|index| {
            let node = create_node_id(index as u32);
            let is_placed = |group| self.map.get_placement(group).unwrap().replicas.contains(&node);
            (self.reports.iter())
                .filter(|(group, report)| is_placed(**group) && !report.voters.contains(&node))
                .count()
        })
    }

    fn count_leaders(&self, index: u32) -> usize {
        self.map.shards.iter().filter(|shard| shard.replicas[0] == create_node_id(index)).count()
    }

    fn assert_shape(&self, replica_count: usize, zone_count: usize) {
        for GroupPlacement { replicas } in self.map.shards.iter().chain([&self.map.metadata_group])
        {
            let zones: BTreeSet<_> =
                replicas.iter().map(|node| &self.map.nodes[node].zone).collect();
            let nodes: BTreeSet<_> = replicas.iter().collect();
            assert_eq!(
                (replicas.len(), nodes.len(), zones.len()),
                (replica_count, replica_count, zone_count)
            );
        }
    }
}

#[test]
fn leaves_a_new_cluster_unchanged() {
    for node_count in [1, 2, 3, 6, 9, 12, 24] {
        assert_eq!(Cluster::new(node_count).start_moves(), 0, "node_count={node_count}");
    }
}

#[test]
fn tolerates_the_load_of_a_zipf_distribution() {
    let mut cluster = Cluster::new(3);
    // The three busiest of 40,000 workloads carry 9%, 4.5% and 3% of the inputs, all on one leader.
    for (group, report) in &mut cluster.reports {
        let percent = [(0, 120), (3, 80), (6, 65)].into_iter().find(|(shard, _)| *shard == group.0);
        report.bytes_per_second =
            BUSY_BYTES_PER_SECOND * percent.map_or(35, |(_, percent)| percent) / 35;
    }
    assert_eq!(cluster.start_moves(), 0);
}

#[test]
fn fills_all_new_nodes_at_once_with_a_bounded_number_of_moves_each() {
    let mut cluster = Cluster::new(3);
    (3..6).for_each(|index| cluster.add_node(index));
    cluster.start_moves();
    assert_eq!(
        cluster.count_incoming_replicas(),
        [0, 0, 0, 1, 1, 1].map(|count| count * MAX_INCOMING_REPLICAS)
    );
    cluster.plan_until_stable();
    cluster.assert_shape(3, 3);
    for index in 0..6 {
        assert!(cluster.count_replicas(index).abs_diff(12) <= 1);
        assert!(cluster.count_leaders(index).abs_diff(4) <= 1);
    }
}

#[test]
fn moves_only_the_replicas_of_a_full_node_while_one_exists() {
    let mut cluster = Cluster::new(3);
    cluster.set_condition(0, NodeCondition::DiskFull);
    assert_eq!(cluster.start_moves(), 0);
    (3..6).for_each(|index| cluster.add_node(index));
    cluster.plan_until_stable();
    cluster.assert_shape(3, 3);
    assert!(cluster.count_replicas(0).abs_diff(12) <= 1);
    assert_eq!([1, 2].map(|index| cluster.count_replicas(index)), [24, 24]);
}

#[test]
fn replaces_a_dead_node_but_not_a_silent_one() {
    let mut cluster = Cluster::new(6);
    cluster.set_condition(0, NodeCondition::Impaired);
    assert_eq!(cluster.start_moves(), 0);
    cluster.set_condition(0, NodeCondition::Leaving);
    cluster.start_moves();
    assert_eq!(cluster.count_incoming_replicas(), [0, 0, 0, MAX_INCOMING_REPLICAS, 0, 0]);
    cluster.plan_until_stable();
    assert_eq!(cluster.count_replicas(0), 0);
    cluster.assert_shape(3, 3);
}

#[test]
fn redirects_the_moves_to_a_damaged_node_and_leaves_it_its_votes() {
    let mut cluster = Cluster::new(6);
    let initial_count = cluster.count_replicas(3);
    cluster.set_condition(0, NodeCondition::Dead);
    cluster.start_moves();
    assert!(cluster.count_replicas(3) > initial_count);
    cluster.set_condition(3, NodeCondition::Damaged);
    cluster.start_moves();
    assert_eq!(cluster.count_replicas(3), initial_count);
    cluster.plan_until_stable();
    assert_eq!(cluster.count_replicas(0), 0);
    assert!((1..=initial_count).contains(&cluster.count_replicas(3)));
}

#[test]
fn repairs_on_a_damaged_node_only_without_a_healthy_spare() {
    let mut cluster = Cluster::new(3);
    cluster.add_node(3);
    cluster.set_condition(3, NodeCondition::Damaged);
    assert_eq!(cluster.start_moves(), 0);
    cluster.set_condition(0, NodeCondition::Dead);
    cluster.plan_until_stable();
    assert_eq!([0, 3].map(|index| cluster.count_replicas(index)), [0, 24]);
}

#[test]
fn moves_only_leaders_from_a_leaving_node_without_a_spare() {
    let mut cluster = Cluster::new(3);
    cluster.set_condition(0, NodeCondition::Leaving);
    cluster.plan_until_stable();
    assert_eq!((cluster.count_replicas(0), cluster.count_leaders(0)), (24, 0));
}

#[test]
fn returns_to_three_zones_after_a_zone_outage() {
    let mut cluster = Cluster::new(6);
    for (condition, zone_count) in [(NodeCondition::Leaving, 2), (NodeCondition::Healthy, 3)] {
        [0, 3].into_iter().for_each(|index| cluster.set_condition(index, condition));
        cluster.plan_until_stable();
        cluster.assert_shape(3, zone_count);
    }
}

#[test]
fn follows_the_replica_count() {
    let mut cluster = Cluster::new(6);
    for replica_count in [5, 3] {
        cluster.map.replica_count = replica_count;
        cluster.plan_until_stable();
        cluster.assert_shape(replica_count.into(), 3);
    }
}

#[test]
fn separates_the_leaders_of_hot_shards() {
    let mut cluster = Cluster::new(3);
    assert_eq!(cluster.map.shards[0].replicas[0], cluster.map.shards[3].replicas[0]);
    for shard in [0, 3] {
        cluster.reports.get_mut(&GroupId(shard)).unwrap().bytes_per_second =
            20 * BUSY_BYTES_PER_SECOND;
    }
    cluster.plan_until_stable();
    assert_ne!(cluster.map.shards[0].replicas[0], cluster.map.shards[3].replicas[0]);
}

#[test]
fn unreliable_loads_move_nothing_except_to_a_nearly_empty_node() {
    let mut cluster = Cluster::new(3);
    cluster.are_loads_reliable = false;
    for shard in [0, 3] {
        cluster.reports.get_mut(&GroupId(shard)).unwrap().bytes_per_second =
            3 * BUSY_BYTES_PER_SECOND;
    }
    cluster
        .reports
        .values_mut()
        .for_each(|report| report.bytes_per_second += BUSY_BYTES_PER_SECOND / 2);
    assert_eq!(cluster.start_moves(), 0);
    cluster.are_loads_reliable = true;
    assert_ne!(cluster.start_moves(), 0);

    cluster.are_loads_reliable = false;
    cluster.add_node(3);
    cluster.plan_until_stable();
    assert!(cluster.count_replicas(3) >= 9, "{} replicas", cluster.count_replicas(3));
}

#[test]
fn the_first_moves_to_new_nodes_are_copied_from_all_leaders() {
    let mut cluster = Cluster::new(3);
    let leaders = Vec::from_iter(cluster.map.shards.iter().map(|shard| shard.replicas[0]));
    (3..6).for_each(|index| cluster.add_node(index));
    cluster.start_moves();
    let mut counts = [0; 3];
    for (shard, leader) in std::iter::zip(&cluster.map.shards, leaders) {
        counts[leader.index as usize] +=
            shard.replicas.iter().filter(|node| node.index >= 3).count();
    }
    assert!(counts.iter().all(|count| count.abs_diff(MAX_INCOMING_REPLICAS) <= 1), "{counts:?}");
}

#[test]
fn moves_no_replica_of_the_metadata_group_for_the_load() {
    let mut cluster = Cluster::new(9);
    let placement = cluster.map.metadata_group.clone();
    for (group, report) in &mut cluster.reports {
        let is_busy = cluster.map.get_placement(*group).unwrap().replicas == placement.replicas;
        let percent = if *group == GroupId::METADATA { 0 } else { 100 + 25 * u64::from(is_busy) };
        report.sustained_bytes_per_second = Some(BUSY_BYTES_PER_SECOND * percent / 100);
    }
    cluster.plan_until_stable();
    assert_eq!(cluster.map.metadata_group, placement);
}

#[test]
fn moves_replicas_for_a_sustained_load_but_not_for_a_burst() {
    let mut cluster = Cluster::new(6);
    let (hot_shard, hot_load) = (GroupId(0), 20 * BUSY_BYTES_PER_SECOND);
    let busy_node_index = cluster.map.shards[0].replicas[0].index;
    let initial_count = cluster.count_replicas(busy_node_index);
    cluster.reports.get_mut(&hot_shard).unwrap().bytes_per_second = hot_load;
    cluster.plan_until_stable();
    assert_eq!(cluster.count_replicas(busy_node_index), initial_count);
    for (group, report) in &mut cluster.reports {
        report.sustained_bytes_per_second = Some(if *group == hot_shard { hot_load } else { 0 });
    }
    cluster.plan_until_stable();
    assert!(cluster.count_replicas(busy_node_index) < initial_count / 2);
    cluster.assert_shape(3, 3);
}

#[test]
fn empties_a_drained_dead_node_beside_another_dead_node() {
    for (drained_index, is_drained_first) in [(2, true), (3, true), (2, false), (3, false)] {
        let mut cluster = Cluster::new(5);
        cluster.map.replica_count = 5;
        cluster.plan_until_stable();
        [2, 3].into_iter().for_each(|index| cluster.set_condition(index, NodeCondition::Dead));
        if !is_drained_first {
            cluster.add_node(5);
            cluster.plan_until_stable();
        }
        cluster.map.nodes.get_mut(&create_node_id(drained_index)).unwrap().is_draining = true;
        cluster.plan_until_stable();
        if is_drained_first {
            assert_eq!(cluster.count_replicas(drained_index), 24);
            cluster.add_node(5);
            cluster.plan_until_stable();
        }
        assert_eq!([drained_index, 5].map(|index| cluster.count_replicas(index)), [0, 24]);

        cluster.add_node(6);
        cluster.plan_until_stable();
        assert_eq!([0, 1, 4, 5, 6].map(|index| cluster.count_replicas(index)), [24; 5]);
    }
}

#[test]
fn changes_a_replica_count_in_one_step() {
    let mut cluster = Cluster::new(6);
    for replica_count in [5, 3] {
        cluster.map.replica_count = replica_count;
        assert!(cluster.start_moves() >= MAX_INCOMING_REPLICAS);
        let counts = Vec::from_iter(cluster.map.shards.iter().map(|shard| shard.replicas.len()));
        assert!(!counts.contains(&4), "{counts:?}");
        assert!(
            cluster.count_incoming_replicas::<6>().into_iter().max() <= Some(MAX_INCOMING_REPLICAS)
        );
        cluster.plan_until_stable();
    }
}
