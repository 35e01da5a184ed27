//! The choice of the next placement change, as a pure function of an observation.
//!
//! In order of priority: give each group its replica count on nodes that stay, spread each group
//! over zones, balance replicas, and balance leaders. A group weighs one, plus its load relative
//! to the mean. A balancing move must shrink an imbalance that exceeds a tolerance, so planning
//! converges and does not follow noise. Moving a replica copies its history, so replicas follow the
//! sustained load and only leaders follow the current one.

use std::collections::BTreeMap;

use tailfold_protocol::{
    GroupId, NodeId,
    cluster::{ClusterMap, GroupPlacement},
    replication::GroupReport,
};

/// The replicas that one node may be receiving at once. The nodes' bulk budgets limit their rates, so
/// this only keeps enough transfers in flight, and lets the first ones complete early.
const MAX_INCOMING_REPLICAS: usize = 6;
/// Differences in load are ignored in a cluster whose groups are far below this rate.
const MIN_MEAN_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
/// The tolerated differences between two nodes, relative to the mean.
const REPLICA_TOLERANCE: f64 = 0.15;
const LEADER_TOLERANCE: f64 = 0.35;
/// A move needs a difference of this many times the group's weight.
const MIN_GAIN_FACTOR: f64 = 1.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeCondition {
    Healthy,
    /// Silent or stopping: it keeps its replicas and receives no more.
    Impaired,
    /// It receives no replicas. While such a node exists, balancing only moves replicas off one.
    DiskFull,
    /// It has reported damage or a failed disk for `dead_node_timeout`. It keeps the replicas that
    /// vote, and receives one only for a repair that no healthy node can take.
    Damaged,
    /// Draining, and not dead.
    Leaving,
    /// Silent for `dead_node_timeout`. It is leaving too.
    Dead,
}

pub struct Observation<'a> {
    pub map: &'a ClusterMap,
    pub conditions: BTreeMap<NodeId, NodeCondition>,
    /// False after an unplanned election. Only a node with under half of the mean load then receives any.
    pub are_loads_reliable: bool,
    /// The groups that have a leader.
    pub reports: BTreeMap<GroupId, &'a GroupReport>,
}

impl Observation<'_> {
    fn has_condition(&self, condition: NodeCondition) -> bool {
        self.conditions.values().any(|other| *other == condition)
    }
}

struct Group<'a> {
    id: GroupId,
    replicas: &'a [NodeId],
    replica_weight: f64,
    leader_weight: f64,
    /// The index in `replicas` of a damaged node that has no vote yet.
    damaged_target_index: Option<usize>,
    /// The voters differ from the placement.
    is_moving: bool,
}

struct Planner<'a> {
    observation: &'a Observation<'a>,
    groups: Vec<Group<'a>>,
    healthy_nodes: Vec<NodeId>,
    replica_loads: BTreeMap<NodeId, f64>,
    leader_loads: BTreeMap<NodeId, f64>,
    /// For each node, the groups that are placed on it and in which it has no vote yet.
    incoming_counts: BTreeMap<NodeId, usize>,
    /// For each node, the moving groups that it leads, whose copies it therefore sends.
    outgoing_counts: BTreeMap<NodeId, usize>,
}

type Move = (GroupId, Vec<NodeId>);

pub fn plan_placement(observation: &Observation<'_>) -> Option<(GroupId, GroupPlacement)> {
    let planner = Planner::new(observation);
    let is_stable = observation.reports.len() > observation.map.shards.len()
        && !observation.has_condition(NodeCondition::Impaired);
    let can_move_leaders = is_stable && !observation.has_condition(NodeCondition::DiskFull);
    let (group, replicas) = (planner.plan_redirection())
        .or_else(|| planner.plan_repair(NodeCondition::Healthy))
        .or_else(|| planner.plan_repair(NodeCondition::Damaged))
        .or_else(|| is_stable.then(|| planner.plan_replica_move())?)
        .or_else(|| can_move_leaders.then(|| planner.plan_leader_move())?)?;
    Some((group, GroupPlacement { replicas }))
}

/// Returns whether the voters of `report` differ from `placement`.
pub fn is_moving(placement: &GroupPlacement, report: &GroupReport) -> bool {
    placement.replicas.len() != report.voters.len()
        || !placement.replicas.iter().all(|node| report.voters.contains(node))
}

/// Returns the move with the highest gain.
fn select_best_move(moves: impl Iterator<Item = (f64, Move)>) -> Option<Move> {
    moves.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, best)| best)
}

impl<'a> Planner<'a> {
    fn new(observation: &'a Observation<'a>) -> Self {
        let Observation { map, conditions, reports, .. } = observation;
        let total_load: u64 = reports.values().map(|report| report.bytes_per_second).sum();
        // A shard that has measured too little counts as an average one.
        let shard_reports = reports.iter().filter(|(id, _)| **id != GroupId::METADATA);
        let known_loads = Vec::from_iter(
            shard_reports.filter_map(|(_, report)| report.sustained_bytes_per_second),
        );
        let mean_sustained_load = known_loads.iter().sum::<u64>() / known_loads.len().max(1) as u64;
        let total_sustained_load = mean_sustained_load * map.shards.len() as u64;
        let compute_weight = |load: u64, total: u64| {
            let mean = total as f64 / map.shards.len() as f64;
            1.0 + load as f64 / mean.max(MIN_MEAN_BYTES_PER_SECOND)
        };
        let describe_group = |(id, report): (&GroupId, &&GroupReport)| {
            let placement = map.get_placement(*id)?;
            let replicas = &placement.replicas;
            let default_load = if *id == GroupId::METADATA { 0 } else { mean_sustained_load };
            let sustained_load = report.sustained_bytes_per_second.unwrap_or(default_load);
            let is_damaged_target = |node| {
                conditions.get(node) == Some(&NodeCondition::Damaged)
                    && !report.voters.contains(node)
            };
            Some(Group {
                damaged_target_index: replicas.iter().position(is_damaged_target),
                id: *id,
                replicas,
                replica_weight: compute_weight(sustained_load, total_sustained_load),
                leader_weight: compute_weight(report.bytes_per_second, total_load),
                is_moving: is_moving(placement, report),
            })
        };
        let groups: Vec<_> = reports.iter().filter_map(describe_group).collect();
        let mut replica_loads: BTreeMap<_, _> =
            conditions.keys().map(|node| (*node, 0.0)).collect();
        let mut leader_loads = replica_loads.clone();
        let (mut incoming_counts, mut outgoing_counts) = (BTreeMap::new(), BTreeMap::new());
        for group in &groups {
            // A replaced first node leads until its successor has a vote.
            let voters = &reports[&group.id].voters;
            let leader = (group.replicas.first().filter(|node| voters.contains(node)))
                .or_else(|| voters.iter().find(|node| !group.replicas.contains(node)));
            if let Some(leader) = leader.filter(|_| group.is_moving) {
                *outgoing_counts.entry(*leader).or_default() += 1;
            }
            for (index, node) in group.replicas.iter().enumerate() {
                *incoming_counts.entry(*node).or_default() += usize::from(!voters.contains(node));
                *replica_loads.entry(*node).or_default() += group.replica_weight;
                let is_leader = index == 0 && group.id != GroupId::METADATA;
                *leader_loads.entry(*node).or_default() +=
                    if is_leader { group.leader_weight } else { 0.0 };
            }
        }
        let healthy =
            conditions.iter().filter(|(_, condition)| **condition == NodeCondition::Healthy);
        let healthy_nodes = healthy.map(|(node, _)| *node).collect();
        Self {
            observation,
            groups,
            healthy_nodes,
            replica_loads,
            leader_loads,
            incoming_counts,
            outgoing_counts,
        }
    }

    fn can_receive_replica(&self, node: NodeId) -> bool {
        self.incoming_counts.get(&node).is_none_or(|count| *count < MAX_INCOMING_REPLICAS)
    }

    fn is_leaving(&self, node: NodeId) -> bool {
        self.observation.conditions.get(&node).is_none_or(|condition| {
            matches!(condition, NodeCondition::Leaving | NodeCondition::Dead)
        })
    }

    fn is_draining(&self, node: NodeId) -> bool {
        self.observation.map.nodes.get(&node).is_none_or(|info| info.is_draining)
    }

    /// Returns a dead node that an operator has drained and replaced, if another dead node took the
    /// replacement. A group of more than three tolerates no fewer failures without that voter.
    fn find_unreplaceable_node(&self, replicas: &[NodeId]) -> Option<NodeId> {
        let Observation { map, conditions, .. } = self.observation;
        let active_count = conditions.keys().filter(|node| !self.is_draining(**node)).count();
        let may_shrink = replicas.len() > 3 && active_count >= map.replica_count.into();
        replicas.iter().copied().find(|node| {
            may_shrink
                && self.is_draining(*node)
                && conditions.get(node) == Some(&NodeCondition::Dead)
        })
    }

    /// Returns how many of `replicas`, other than `node` and `excluded`, share the zone of `node`.
    fn count_zone_peers(&self, replicas: &[NodeId], node: NodeId, excluded: NodeId) -> usize {
        let get_zone = |node: &NodeId| self.observation.map.nodes.get(node).map(|info| &info.zone);
        let others = replicas.iter().filter(|other| ![node, excluded].contains(other));
        others.filter(|other| get_zone(other) == get_zone(&node)).count()
    }

    /// Orders nodes from the most to the least suitable for holding one of `replicas`.
    fn rank_node(&self, replicas: &[NodeId], node: NodeId, excluded: NodeId) -> impl Ord + use<> {
        let is_unhealthy = !self.healthy_nodes.contains(&node);
        // The bits of non-negative floats have the order of their values.
        let load = self.replica_loads[&node].to_bits();
        (self.is_leaving(node), self.count_zone_peers(replicas, node, excluded), is_unhealthy, load)
    }

    /// Returns the best node in `condition` to add to `replicas`, in place of `replaced` if that is given.
    fn select_target(
        &self,
        replicas: &[NodeId],
        replaced: Option<NodeId>,
        condition: NodeCondition,
    ) -> Option<NodeId> {
        let candidates = (self.observation.conditions.iter())
            .filter(|(node, other)| **other == condition && !replicas.contains(node))
            .map(|(node, _)| *node);
        candidates.min_by_key(|node| self.rank_node(replicas, *node, replaced.unwrap_or(*node)))
    }

    /// Gives a move to a damaged node a healthy target instead.
    fn plan_redirection(&self) -> Option<Move> {
        self.groups.iter().find_map(|group| {
            let (index, mut replicas) = (group.damaged_target_index?, group.replicas.to_vec());
            replicas[index] =
                self.select_target(&replicas, Some(replicas[index]), NodeCondition::Healthy)?;
            Some((group.id, replicas))
        })
    }

    fn plan_repair(&self, target_condition: NodeCondition) -> Option<Move> {
        let replica_count = usize::from(self.observation.map.replica_count).max(1);
        let repair_group = |group: &Group<'_>| {
            let mut replicas = group.replicas.to_vec();
            // An operator waits for a draining node.
            let leaving = (0..replicas.len())
                .filter(|index| self.is_leaving(replicas[*index]))
                .min_by_key(|index| !self.is_draining(replicas[*index]));
            // A group waits for a busy healthy node rather than use a damaged one.
            if target_condition == NodeCondition::Damaged
                && self.select_target(&replicas, None, NodeCondition::Healthy).is_some()
            {
                return None;
            } else if replicas.len() > replica_count {
                // The count changes in one step, because half of four voters can be in one zone.
                while replicas.len() > replica_count {
                    let rank = |node: &&NodeId| self.rank_node(&replicas, **node, **node);
                    let worst = *replicas.iter().max_by_key(rank)?;
                    replicas.retain(|node| *node != worst);
                }
            } else if let Some(target) = self.select_target(
                &replicas,
                leaving.map(|index| replicas[index]),
                target_condition,
            ) {
                match leaving {
                    Some(index) => replicas[index] = target,
                    None => {
                        while replicas.len() < replica_count
                            && let Some(target) =
                                self.select_target(&replicas, None, target_condition)
                        {
                            replicas.push(target);
                        }
                    }
                }
            } else if let Some(dead) = self.find_unreplaceable_node(&replicas) {
                replicas.retain(|node| *node != dead);
            } else {
                // Without a spare node, a leaving node at least gives up its leadership.
                let staying = replicas.iter().position(|node| !self.is_leaving(*node))?;
                replicas.swap(0, staying);
            }
            // A move that is under way may be redirected at any time.
            let may_start = group.is_moving
                || replicas
                    .iter()
                    .all(|node| group.replicas.contains(node) || self.can_receive_replica(*node));
            (may_start && replicas != group.replicas).then_some((group.id, replicas))
        };
        self.groups.iter().find_map(repair_group)
    }

    /// Returns the reduction of the loads' variance, if moving `weight` is worthwhile.
    fn compute_gain(
        &self,
        loads: &BTreeMap<NodeId, f64>,
        tolerance: f64,
        (source, target): (NodeId, NodeId),
        weight: f64,
    ) -> Option<f64> {
        let node_count = loads.keys().filter(|node| !self.is_leaving(**node)).count();
        let mean = loads.values().sum::<f64>() / node_count as f64;
        let difference = loads[&source] - loads[&target];
        let threshold = (MIN_GAIN_FACTOR * weight).max(tolerance * mean);
        // A full disk and an overload cause elections, and their relief must not wait for those to end.
        let may_move = self.observation.are_loads_reliable
            || self.observation.has_condition(NodeCondition::DiskFull)
            || loads[&target] < mean / 2.0;
        (may_move && difference > threshold).then_some(weight * (difference - weight))
    }

    fn plan_replica_move(&self) -> Option<Move> {
        let has_full_disk = self.observation.has_condition(NodeCondition::DiskFull);
        let stable_groups = self.groups.iter().filter(|group| !group.is_moving);
        let moves = stable_groups.flat_map(|group| {
            group.replicas.iter().enumerate().filter_map(move |(index, &source)| {
                let condition = self.observation.conditions.get(&source);
                if has_full_disk && condition != Some(&NodeCondition::DiskFull) {
                    return None;
                }
                let target =
                    self.select_target(group.replicas, Some(source), NodeCondition::Healthy)?;
                self.can_receive_replica(target).then_some(())?;
                let count_peers = |node| self.count_zone_peers(group.replicas, node, source);
                let gain = match count_peers(target).cmp(&count_peers(source)) {
                    std::cmp::Ordering::Less => f64::MAX,
                    // The metadata group has no load, and its move can replace the controller.
                    std::cmp::Ordering::Equal if group.id == GroupId::METADATA => return None,
                    std::cmp::Ordering::Equal => {
                        let loads = &self.replica_loads;
                        self.compute_gain(
                            loads,
                            REPLICA_TOLERANCE,
                            (source, target),
                            group.replica_weight,
                        )?
                    }
                    std::cmp::Ordering::Greater => return None,
                };
                let mut replicas = group.replicas.to_vec();
                replicas[index] = target;
                // The first moves use the links and disks of all leaders.
                let outgoing_count = self.outgoing_counts.get(&group.replicas[0]).unwrap_or(&0);
                Some((gain / (1 + outgoing_count) as f64, (group.id, replicas)))
            })
        });
        select_best_move(moves)
    }

    fn plan_leader_move(&self) -> Option<Move> {
        let shards =
            self.groups.iter().filter(|group| group.id != GroupId::METADATA && !group.is_moving);
        let moves = shards.flat_map(|group| {
            let followers = group.replicas.iter().enumerate().skip(1);
            followers.filter(|(_, node)| !self.is_leaving(**node)).filter_map(|(index, &target)| {
                let nodes = (group.replicas[0], target);
                let gain = self.compute_gain(
                    &self.leader_loads,
                    LEADER_TOLERANCE,
                    nodes,
                    group.leader_weight,
                )?;
                let mut replicas = group.replicas.to_vec();
                replicas.swap(0, index);
                Some((gain, (group.id, replicas)))
            })
        });
        select_best_move(moves)
    }
}

#[cfg(test)]
mod tests;
