//! Turns observations into causes and actions. The runbook in docs/operations.md has the details.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    time::Duration,
};

use serde::Serialize;
use tailfold_client::ClusterStatus;
use tailfold_protocol::{
    GroupId, NodeId, Role, Timestamp,
    deployment::MigrationVerdict,
    replication::ReplicaStatus,
    shard::WorkloadInfo,
    wait::{InputWait, Wait, WaitKind},
};

use super::{
    AgentReport, GatewayReport, NodeState,
    applications::{diagnose_faults, diagnose_pause},
    waits::{diagnose_wait, find_input_wait},
};

/// A divergence stops being a problem after this time, so that `status --check` can succeed again.
const DIVERGENCE_REPORT_DURATION: Duration = Duration::from_hours(1);
/// The replicas of a group under load differ by fewer applied entries.
const MAX_NORMAL_LAG_ENTRIES: u64 = 256;
const LOW_DISK_BYTES: u64 = 2 << 30;
const MAX_LISTED_ITEM_COUNT: usize = 8;
pub(super) const START_AGENT_ACTION: &str = "Start an agent, or check that the log nodes can connect to the \
     agents' addresses. Saved inputs are processed as soon as one agent answers.";

/// A fault and what an operator should do about it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, utoipa::ToSchema)]
pub struct Problem {
    pub cause: String,
    pub action: String,
}

impl Problem {
    pub(super) fn new(cause: impl Into<String>, action: impl Into<String>) -> Self {
        Self { cause: cause.into(), action: action.into() }
    }
}

pub(super) fn diagnose_workload(
    app_name: &str,
    shard: GroupId,
    info: &WorkloadInfo,
) -> Vec<Problem> {
    let mut problems = Vec::from_iter(diagnose_pause(app_name, info));
    problems.extend(find_input_wait(info).and_then(|InputWait { duration, blocker, .. }| {
        let (app, kind, subject) = (info.app, WaitKind::Input, info.key.clone());
        match info.owner {
            None => Some(Problem::new(
                "No agent holds a lease on the workload's shard.",
                START_AGENT_ACTION,
            )),
            Some(_) => diagnose_wait(
                app_name,
                shard,
                &Wait { app, kind, subject, duration, blocker },
                Some(info),
            ),
        }
    }));
    let last_verdict = info
        .boundaries
        .iter()
        .rev()
        .find_map(|boundary| Some((boundary.deployment, boundary.verdict.as_ref()?)));
    if let Some((deployment, MigrationVerdict::Failed { reason })) = last_verdict
        && !info.has_newer_deployment
    {
        problems.push(Problem::new(
            format!("The migration to deployment {deployment} failed, so an older module runs: {reason}"),
            "Fix export_state or import_state, check the module with `tailfold deploy --dry-run`, and deploy it.",
        ));
    }
    problems.extend(diagnose_faults(
        app_name,
        info.open_faults.iter().map(|range| range.fault_count).sum(),
    ));
    problems
}

/// Explains why `shard` does not answer.
pub(super) fn diagnose_shard(status: &ClusterStatus, shard: GroupId) -> Problem {
    let placement = &status.cluster_map.shards[shard.0 as usize].replicas;
    let mut replicas = placement.clone();
    replicas.sort();
    let is_reachable = |node: &NodeId| status.log_nodes.get(node).is_some_and(Result::is_ok);
    let unreachable: Vec<_> = replicas.iter().filter(|node| !is_reachable(node)).collect();
    let [unconfirmed, incomplete] = [false, true].map(|has_lost_data| {
        list_replicas(status)
            .filter(|(_, replica)| replica.group == shard && replica.unconfirmed_reason.is_some())
            .filter(|(_, replica)| replica.has_lost_data == has_lost_data)
            .map(|(node, _)| node)
            .collect::<Vec<_>>()
    });
    let usable_count =
        replicas.len().saturating_sub(unreachable.len() + unconfirmed.len() + incomplete.len());
    if usable_count > replicas.len() / 2 {
        return Problem::new(
            "A majority of the replicas is up, but no leader answers.",
            "Retry, because an election takes about a second. If it persists, check the network between the log nodes.",
        );
    }
    let mut cause = format!("Only {usable_count} of {} replicas can vote.", replicas.len());
    if !unreachable.is_empty() {
        cause += &format!(" Unreachable: {}.", format_list(&unreachable));
    }
    if !unconfirmed.is_empty() {
        cause +=
            &format!(" Not yet proven current after a restart: {}.", format_list(&unconfirmed));
    }
    if !incomplete.is_empty() {
        cause += &format!(" Lacking data: {}.", format_list(&incomplete));
    }
    if unreachable.is_empty() {
        return Problem::new(
            cause,
            "Check the network between the replicas, which elect a leader once all of them answer. If most \
             have lost their data, follow \"Lost majority\" in docs/operations.md.",
        );
    }
    let action = format!(
        "Restart {} or restore the network; no saved input is lost. If that is impossible, follow \"Lost majority\" \
         in docs/operations.md.",
        format_list(&unreachable)
    );
    Problem::new(cause, action)
}

/// Returns the cluster's problems, most severe first.
pub(super) fn diagnose_cluster(status: &ClusterStatus, now: Timestamp) -> Vec<Problem> {
    let mut shards_by_problem = BTreeMap::<Problem, Vec<GroupId>>::new();
    for (shard, answer) in status.cluster_map.list_shards().zip(&status.shards) {
        let problem = match answer {
            Err(_) => diagnose_shard(status, shard),
            Ok(answer) if answer.agents.is_empty() && answer.workload_count > 0 => {
                Problem::new("No agent holds a lease.", START_AGENT_ACTION)
            }
            Ok(_) => continue,
        };
        shards_by_problem.entry(problem).or_default().push(shard);
    }
    let mut problems: Vec<_> = shards_by_problem
        .into_iter()
        .map(|(Problem { cause, action }, shards)| match shards.as_slice() {
            [shard] => Problem::new(format!("Shard {shard} is stalled. {cause}"), action),
            _ => Problem::new(
                format!("Shards {} are stalled. {cause}", format_list(&shards)),
                action,
            ),
        })
        .collect();
    problems
        .splice(..0, status.log_nodes.keys().filter_map(|node| diagnose_conflicts(status, *node)));
    problems.splice(..0, diagnose_rival_leaders(status));
    let last_divergence_at =
        status.shards.iter().flatten().filter_map(|shard| shard.last_divergence_at).max();
    problems.extend(last_divergence_at.and_then(|time| diagnose_divergence(time, now)));
    problems.extend(status.log_nodes.keys().flat_map(|node| diagnose_log_node(status, *node)));
    problems.extend(diagnose_replica_counts(status));
    problems
}

/// A deposed leader that has not yet heard of its successor is that one's voter, and the reverse.
fn diagnose_rival_leaders(status: &ClusterStatus) -> Option<Problem> {
    let mut leaders_by_group = BTreeMap::<_, Vec<_>>::new();
    for (node, replica) in list_replicas(status) {
        if replica.leader == Some(node) {
            leaders_by_group.entry(replica.group).or_default().push((node, replica));
        }
    }
    leaders_by_group.retain(|_, leaders| {
        let lacks_voter = |replica: &ReplicaStatus, node| {
            !replica.voters.contains(node) && !replica.rejoining_voters.contains(node)
        };
        leaders.iter().any(|(_, own)| leaders.iter().any(|(other, _)| lacks_voter(own, other)))
            && leaders.len() > 1
    });
    let groups = Vec::from_iter(leaders_by_group.keys().map(|group| group.describe_group()));
    let nodes = BTreeSet::from_iter(leaders_by_group.values().flatten().map(|(node, _)| *node));
    (!groups.is_empty()).then(|| {
        Problem::new(
            format!(
                "Several nodes lead {} with different voters: {}.",
                format_list(&groups),
                format_list(&Vec::from_iter(nodes))
            ),
            "Stop the nodes that started from an old disk or that an override has replaced, and restore the \
             network between the log nodes. Then follow \"Forked history\" in docs/operations.md.",
        )
    })
}

/// A cluster with fewer log nodes than its replica count has fewer replicas by design.
fn diagnose_replica_counts(status: &ClusterStatus) -> Option<Problem> {
    let map = &status.cluster_map;
    let active_count = map.list_nodes(Role::Log).filter(|(_, info)| !info.is_draining).count();
    let expected_count = active_count.min(map.replica_count.into());
    let is_incomplete = |group: &GroupId| {
        map.get_placement(*group).is_some_and(|placed| placed.replicas.len() < expected_count)
    };
    let groups =
        Vec::from_iter(map.list_groups().filter(is_incomplete).map(GroupId::describe_group));
    (!groups.is_empty()).then(|| {
        Problem::new(
            format!("Fewer than {expected_count} replicas are placed for {}.", format_list(&groups)),
            "Wait until the replicas are added. That needs running log nodes with free disk space, and a \
             majority of the metadata group.",
        )
    })
}

/// Every agent is a home agent of some shard, whose leader keeps a lease with it also while idle.
pub(super) fn diagnose_agents(status: &ClusterStatus, agents: &[AgentReport]) -> Option<Problem> {
    let unleased = agents.iter().filter(|agent| agent.state == NodeState::NoLease);
    let unleased: Vec<_> = unleased.map(|agent| agent.id).collect();
    // The leases of a shard that does not answer are unknown.
    (!unleased.is_empty() && status.shards.iter().all(Result::is_ok)).then(|| {
        Problem::new(
            format!("No shard leader has an answer from {}.", format_list(&unleased)),
            "Restart each agent, or check that the log nodes can connect to it. If its machine is gone, run \
             `tailfold node remove NODE`.",
        )
    })
}

/// Stopping another agent meanwhile could leave none that runs a module.
pub(super) fn diagnose_starting_agents(status: &ClusterStatus) -> Option<Problem> {
    let starting = status.shards.iter().flatten().flat_map(|shard| shard.starting_agents.clone());
    let starting = Vec::from_iter(std::collections::BTreeSet::from_iter(starting));
    (!starting.is_empty()).then(|| {
        Problem::new(
            format!("The latest modules are not yet loaded on {}.", format_list(&starting)),
            "Wait for their compilation before you stop another agent. If this persists, read the agents' logs.",
        )
    })
}

pub(super) fn diagnose_gateway(gateway: &GatewayReport) -> Option<Problem> {
    let GatewayReport { id, address, state: NodeState::Unreachable, error: Some(error), .. } =
        gateway
    else {
        return None;
    };
    Some(Problem::new(
        format!("{id} does not answer at {address}: {error}."),
        format!(
            "Restart it, or check that this machine can connect to it. If its machine is gone, run `tailfold node remove {id}`."
        ),
    ))
}

fn diagnose_divergence(diverged_at: Timestamp, now: Timestamp) -> Option<Problem> {
    (now.duration_since(diverged_at) < DIVERGENCE_REPORT_DURATION).then(|| {
        Problem::new(
            format!("An agent disagreed with the committed history at {diverged_at}."),
            "Run `tailfold verify` on each application; follow \"Divergence\" in docs/operations.md.",
        )
    })
}

fn diagnose_conflicts(status: &ClusterStatus, node: NodeId) -> Option<Problem> {
    let replicas = list_replicas(status).filter(|(other, _)| *other == node);
    let groups: Vec<_> = replicas
        .filter_map(|(_, replica)| replica.conflict_index.map(|_| replica.group.describe_group()))
        .collect();
    (!groups.is_empty()).then(|| {
        Problem::new(
            format!(
                "The history of {} has forked: {node} holds acknowledged records that the other replicas have lost.",
                format_list(&groups)
            ),
            format!("Keep the data directory of {node}, and follow \"Forked history\" in docs/operations.md."),
        )
    })
}

/// Covers the replicas on `node` whose own status gives no reason.
fn diagnose_stalled_voter(status: &ClusterStatus, node: NodeId) -> Option<Problem> {
    let mut groups = BTreeSet::new();
    groups.extend(
        list_replicas(status)
            .filter(|(_, replica)| replica.stalled_voters.contains(&node))
            .map(|(_, replica)| replica.group),
    );
    for (_, replica) in list_replicas(status)
        .filter(|(other, replica)| *other == node && replica.unconfirmed_reason.is_some())
    {
        groups.remove(&replica.group);
    }
    let groups: Vec<_> = groups.into_iter().map(GroupId::describe_group).collect();
    (!groups.is_empty()).then(|| {
        Problem::new(
            format!("{node} has stopped advancing in {}.", format_list(&groups)),
            format!("Stop no other log node. Check the log and the disk of {node}, and its network path to the leaders."),
        )
    })
}

/// Also compares the applied indexes, because a replica learns of its lag only from the leader's
/// entries, and releases before 0.4 do not report it.
fn diagnose_lag(status: &ClusterStatus, node: NodeId) -> Option<Problem> {
    let is_behind = |own: &ReplicaStatus| {
        let group = list_replicas(status).filter(|(_, replica)| replica.group == own.group);
        let mut indexes = Vec::from_iter(group.map(|(_, replica)| replica.applied_index));
        indexes.sort_unstable();
        // The median, because a node that answers late is ahead of the others.
        indexes[indexes.len() / 2] > own.applied_index + MAX_NORMAL_LAG_ENTRIES
    };
    let mut replicas = list_replicas(status).filter(|(other, _)| *other == node);
    replicas.any(|(_, replica)| replica.is_catching_up || is_behind(replica)).then(|| {
        Problem::new(
            format!("{node} is catching up."),
            "Stop no other log node until it has caught up. If this persists, check its disk, CPU and network.",
        )
    })
}

fn diagnose_log_node(status: &ClusterStatus, node: NodeId) -> Vec<Problem> {
    let Ok(answer) = &status.log_nodes[&node] else {
        let action =
            "Restart it. If its machine is gone, follow \"Dead node\" in docs/operations.md.";
        return vec![Problem::new(format!("{node} does not answer."), action)];
    };
    let mut problems = Vec::new();
    if answer.lanes.iter().any(|lane| lane.has_failed_data_disk) {
        problems.push(Problem::new(
            format!("{node} cannot write to its data disk, which fails or hangs."),
            "Check the disk of its data directory. If it has failed, stop the node and follow \"Dead node\" in \
             docs/operations.md.",
        ));
    }
    problems.extend(diagnose_stalled_voter(status, node));
    let available_bytes = answer.lanes.iter().map(|lane| lane.available_disk_bytes).min();
    if let Some(available_bytes) = available_bytes.filter(|bytes| *bytes < LOW_DISK_BYTES) {
        problems.push(Problem::new(
            format!(
                "{node} has {} MiB of free disk. A full disk refuses new inputs.",
                available_bytes >> 20
            ),
            "Free or add space; follow \"Full disk\" in docs/operations.md.",
        ));
    } else if answer.lanes.iter().any(|lane| lane.is_disk_full) {
        problems.push(Problem::new(
            format!("{node} has free bytes, but counts its disk as full. A full disk refuses new inputs."),
            "Check its free inodes (`df -i`), its quota and `min_available_bytes`; follow \"Full disk\" in \
             docs/operations.md.",
        ));
    }
    let replicas = answer.lanes.iter().flat_map(|lane| &lane.replicas);
    let stopped: Vec<_> =
        replicas.clone().filter(|replica| replica.decode_failure.is_some()).collect();
    if let Some(reason) = stopped.first().and_then(|replica| replica.decode_failure.as_ref()) {
        let groups: Vec<_> = stopped.iter().map(|replica| replica.group).collect();
        problems.push(Problem::new(
            format!("{node} has stopped its replica of group {}, because it {reason}.", format_list(&groups)),
            "Restart the node with the release that wrote the data. Its files are intact; do not delete them.",
        ));
    }
    if let Some(corruption) = replicas.clone().find_map(|replica| replica.corruption.as_ref()) {
        problems.push(Problem::new(
            format!("{node} has a damaged file: {corruption}"),
            "The node fetches it from a peer by itself. If this recurs, replace the disk.",
        ));
    }
    let reasons: Vec<_> = replicas
        .filter(|replica| replica.conflict_index.is_none())
        .filter_map(|replica| replica.unconfirmed_reason.as_ref())
        .collect();
    if let Some(reason) = reasons.first() {
        problems.push(Problem::new(
            format!("{} replicas on {node} do not vote yet: {reason}.", reasons.len()),
            "Stop no other log node until they vote. If their shards stay stalled, follow \
             \"Lost majority\" in docs/operations.md.",
        ));
    }
    let is_voter_of = |group| {
        let mut replicas = answer.lanes.iter().flat_map(|lane| &lane.replicas);
        replicas.any(|replica| replica.group == group && replica.voters.contains(&node))
    };
    let map = &status.cluster_map;
    let is_placed_here = |group| {
        map.get_placement(group).is_some_and(|placement| placement.replicas.contains(&node))
    };
    let groups = map.list_groups();
    let joining_count =
        groups.filter(|group| is_placed_here(*group) && !is_voter_of(*group)).count();
    if joining_count > 0 && reasons.is_empty() {
        problems.push(Problem::new(
            format!("{node} is still joining {joining_count} groups."),
            "Wait until it has copied their data before stopping another log node.",
        ));
    }
    if problems.is_empty() {
        problems.extend(diagnose_lag(status, node));
    }
    problems
}

/// Returns every replica on the log nodes that answered.
pub(super) fn list_replicas(
    status: &ClusterStatus,
) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
    status.log_nodes.iter().flat_map(|(node, answer)| {
        let lanes = answer.iter().flat_map(|answer| &answer.lanes);
        lanes.flat_map(|lane| &lane.replicas).map(|replica| (*node, replica))
    })
}

/// Joins the first items with commas, and counts the rest.
pub fn format_list(items: &[impl Display]) -> String {
    let names: Vec<_> = items.iter().take(MAX_LISTED_ITEM_COUNT).map(ToString::to_string).collect();
    match items.len() - names.len() {
        0 => names.join(", "),
        omitted_count => format!("{} and {omitted_count} more", names.join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use tailfold_client::LogNodeStatus;
    use tailfold_protocol::{
        LogIndex, Term,
        cluster::{ClusterMap, NodeInfo},
        replication::LaneStatus,
    };

    use super::*;

    /// Node N reports `views[N]` for the metadata group: its leader and its voters. The placement has
    /// `placed_count` nodes.
    fn list_causes(views: &[(u32, &[u32])], placed_count: u32) -> Vec<String> {
        let status = build_status(views, placed_count);
        diagnose_cluster(&status, Timestamp(0)).into_iter().map(|problem| problem.cause).collect()
    }

    fn build_status(views: &[(u32, &[u32])], placed_count: u32) -> ClusterStatus {
        let create_id = |index| NodeId::new(Role::Log, index);
        let mut map = ClusterMap::new(1, 3, Default::default());
        map.metadata_group.replicas = (0..placed_count).map(create_id).collect();
        let mut log_nodes = BTreeMap::new();
        for (node, (leader, voters)) in (0..).map(create_id).zip(views) {
            let replica = ReplicaStatus {
                group: GroupId::METADATA,
                term: Term(2),
                leader: Some(create_id(*leader)),
                voters: voters.iter().copied().map(create_id).collect(),
                applied_index: LogIndex(5),
                unconfirmed_reason: None,
                corruption: None,
                decode_failure: None,
                rejoining_voters: Vec::new(),
                stalled_voters: Vec::new(),
                conflict_index: None,
                remote_file_count: 0,
                last_position: None,
                override_count: 0,
                has_lost_data: false,
                is_catching_up: false,
                source_error: None,
            };
            let lanes = vec![LaneStatus {
                degradations: Vec::new(),
                available_disk_bytes: u64::MAX,
                has_failed_data_disk: false,
                queued_bytes: 0,
                is_disk_full: false,
                replicas: vec![replica],
                versions: Default::default(),
            }];
            let info = NodeInfo { address: String::new(), zone: String::new(), is_draining: false };
            map.nodes.insert(node, info);
            log_nodes.insert(node, Ok(LogNodeStatus { lanes }));
        }
        ClusterStatus { cluster_map: map.into(), shards: Vec::new(), log_nodes }
    }

    #[test]
    fn reports_a_log_node_that_cannot_read_the_source_of_a_restore() {
        let mut status = build_status(&[(0, &[0, 1][..]); 2], 2);
        assert!(crate::backup::diagnose_source(&status).is_none());
        let node = status.log_nodes.values_mut().next_back().unwrap().as_mut().unwrap();
        node.lanes[0].replicas[0].source_error = Some("no credentials".into());
        let cause = crate::backup::diagnose_source(&status).unwrap().cause;
        assert!(cause.starts_with("log-1 ") && cause.contains("no credentials"), "{cause}");
    }

    #[test]
    fn reports_a_failed_data_disk() {
        let mut status = build_status(&[(0, &[0, 1][..]); 2], 2);
        let node = status.log_nodes.values_mut().next_back().unwrap().as_mut().unwrap();
        node.lanes[0].has_failed_data_disk = true;
        let [problem] = &diagnose_cluster(&status, Timestamp(0))[..] else {
            panic!("expected exactly one problem");
        };
        assert!(problem.cause.starts_with("log-1 ") && problem.cause.contains("data disk"));
    }

    #[test]
    fn reports_a_full_disk_that_has_free_bytes() {
        let mut status = build_status(&[(0, &[0, 1][..]); 2], 2);
        let node = status.log_nodes.values_mut().next_back().unwrap().as_mut().unwrap();
        node.lanes[0].is_disk_full = true;
        let [problem] = &diagnose_cluster(&status, Timestamp(0))[..] else {
            panic!("expected exactly one problem");
        };
        assert!(problem.cause.starts_with("log-1 ") && problem.cause.contains("full disk"));
    }

    #[test]
    fn reports_two_leaders_unless_they_have_each_other_as_voters() {
        let all = &[0, 1, 2][..];
        assert_eq!(list_causes(&[(0, all), (1, all), (1, all)], 3), [""; 0]);
        let causes = list_causes(&[(0, &[0]), (1, all), (1, all)], 3);
        assert!(causes[0].ends_with("with different voters: log-0, log-1."), "{causes:?}");
    }

    #[test]
    fn reports_a_group_below_the_replica_count_that_the_log_nodes_permit() {
        let view = (0, &[0, 1][..]);
        assert_eq!(list_causes(&[view; 2], 2), [""; 0]);
        let causes = list_causes(&[view; 3], 2);
        assert!(causes[0].starts_with("Fewer than 3 replicas"), "{causes:?}");
    }

    #[test]
    fn reports_a_divergence_for_one_hour() {
        let diagnose_after = |minutes| {
            let now = Timestamp(0).saturating_add(Duration::from_mins(minutes));
            diagnose_divergence(Timestamp(0), now)
        };
        assert!(diagnose_after(59).unwrap().cause.contains("1970-01-01T00:00:00"));
        assert_eq!(diagnose_after(60), None);
    }
}
