//! `tailfold node`: changes the membership of a running cluster.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use serde::Serialize;
use serde_json::json;
use tailfold_client::{Client, ClusterStatus};
use tailfold_cluster::{ClusterDirectory, NodeSpec};
use tailfold_protocol::{NodeId, Role, cluster::NodeInfo, metadata::Change};

use super::{
    init::finish_creation,
    node_overrides::{OverrideArguments, force_confirm, force_sole_voter},
};
use crate::{
    connection::ClusterArguments,
    node_address::{NodeAddress, VALUE_NAME},
    output::{OutputArguments, format_table},
    progress::create_spinner,
};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(mut_args(|argument| argument.global(true)))]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum RoleArgument {
    Log,
    Agent,
    Gateway,
    /// A certificate for an application that uses the native protocol
    Client,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the nodes and the groups that each serves
    List,
    /// Create the directories of new nodes and register them
    Add {
        role: RoleArgument,
        /// One for each new node; none for a client
        #[arg(value_name = VALUE_NAME, value_delimiter = ',')]
        addresses: Vec<NodeAddress>,
    },
    /// Move a node's replicas or workloads to other nodes, and wait until they have moved
    Drain {
        node: NodeId,
        /// Return once the drain has started
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a drained node receive work again
    Undrain { node: NodeId },
    /// Remove a node from the cluster; a log node must be drained first
    Remove { node: NodeId },
    /// Set the number of replicas of each group
    SetReplicas { count: u8 },
    /// Make a log node's unconfirmed replicas trust their disk; this can lose saved inputs
    ForceConfirm(OverrideArguments),
    /// Continue groups that lost their majority from one log node alone; this can lose saved inputs
    ForceSoleVoter(OverrideArguments),
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { command, cluster, output } = arguments;
    let is_override = matches!(command, Command::ForceConfirm(_) | Command::ForceSoleVoter(_));
    let client = match cluster.connect_client().await {
        // Disks that were put back can have only maps that precede this client's.
        Err(_) if is_override => Client::start(cluster.load_client_config()?)?,
        result => result?,
    };
    let (change, message) = match command {
        Command::List => return list_nodes(&client, output).await,
        Command::Add { role, addresses } => {
            let directory = ClusterDirectory::open(&cluster.cluster)?;
            let _lock = ClusterDirectory::lock_changes(directory.get_path())?;
            let nodes = add_nodes(&client, &directory, role, &addresses).await?;
            return finish_creation(&directory, nodes, None, output);
        }
        Command::ForceConfirm(arguments) => return force_confirm(&client, arguments, output).await,
        Command::ForceSoleVoter(arguments) => {
            return force_sole_voter(&client, arguments, output).await;
        }
        Command::Drain { node, no_wait } => {
            let map =
                client.apply_change(Change::SetDraining { node, is_draining: true }, None).await?;
            let message = if no_wait {
                format!("{node} is draining.")
            } else {
                wait_for_drain(&client, node, cluster.timeout).await?
            };
            return output
                .print_result(&json!({ "cluster_map_version": map.version }), |_| message);
        }
        Command::Undrain { node } => (
            Change::SetDraining { node, is_draining: false },
            format!("{node} can receive work again."),
        ),
        Command::Remove { node } => {
            if node.role == Role::Log {
                check_removal(&client, node, cluster.timeout).await?;
            }
            (Change::RemoveNode { node }, format!("Removed {node}. Stop its process."))
        }
        Command::SetReplicas { count } => {
            (Change::SetReplicaCount(count), format!("Groups are moving to {count} replicas."))
        }
    };
    let map = client.apply_change(change, None).await?;
    output.print_result(&json!({ "cluster_map_version": map.version }), |_| message)
}

async fn add_nodes(
    client: &Client,
    directory: &ClusterDirectory,
    role: RoleArgument,
    addresses: &[NodeAddress],
) -> anyhow::Result<Vec<NodeSpec>> {
    let mut map = client.fetch_cluster_map().await?;
    let role = match role {
        RoleArgument::Log => Role::Log,
        RoleArgument::Agent => Role::Agent,
        RoleArgument::Gateway => Role::Gateway,
        RoleArgument::Client => {
            ensure!(addresses.is_empty(), "a client has no address");
            let spec = NodeSpec::new_client(directory.allocate_id(Role::Client, &map)?);
            directory.add_node(&spec, &map)?;
            return Ok(vec![spec]);
        }
    };
    ensure!(!addresses.is_empty(), "pass the new node's address as {VALUE_NAME}");
    // The tables in the cluster directory can be outdated.
    let archive = if role == Role::Log { client.fetch_archive_config().await? } else { None };
    let mut nodes = Vec::new();
    for address in addresses {
        // A command with another copy of the cluster directory can take the id first.
        let spec = loop {
            let spec = address.build_spec(directory.allocate_id(role, &map)?);
            let (node, address, zone) = (spec.id, &spec.advertised_address, spec.zone.clone());
            if let Some((other, _)) = map.nodes.iter().find(|(_, info)| info.address == *address) {
                bail!(
                    "{other} already has the address {address}; remove it first or use another port"
                );
            }
            let info = NodeInfo { address: address.clone(), zone, is_draining: false };
            map = client.apply_change(Change::AddNode { node, info }, None).await?;
            if map.nodes.get(&node).is_some_and(|info| info.address == *address) {
                break spec;
            }
        };
        let mut config = directory.add_node(&spec, &map)?;
        if let Some(archive) = &archive {
            config.archive.clone_from(archive);
            config.save()?;
        }
        nodes.push(spec);
    }
    Ok(nodes)
}

/// Returns the number of groups that place `node`, count it as a voter or hold its lease.
fn count_served_groups(status: &ClusterStatus, node: NodeId) -> usize {
    let map = &status.cluster_map;
    let placed = map.list_groups().filter(|group| {
        map.get_placement(*group).is_some_and(|placement| placement.replicas.contains(&node))
    });
    let voting = status.list_voters().into_iter().filter(|(_, voters)| voters.contains(&node));
    let leased = (map.list_shards().zip(&status.shards))
        .filter(|(_, shard)| shard.as_ref().is_ok_and(|shard| shard.agents.contains(&node)));
    let groups = placed.chain(voting.map(|(group, _)| group)).chain(leased.map(|(shard, _)| shard));
    groups.collect::<BTreeSet<_>>().len()
}

fn count_led_groups(status: &ClusterStatus, node: NodeId) -> usize {
    status.list_leaders().filter(|(leader, _)| *leader == node).count()
}

/// Returns whether `status` has the answer of every group's leader. Otherwise any log node can hold a group's
/// only data: the placement changes before the data moves, and a follower's voters can be outdated.
fn has_every_leader(status: &ClusterStatus) -> bool {
    let led_groups: BTreeSet<_> = status.list_leaders().map(|(_, replica)| replica.group).collect();
    status.cluster_map.list_groups().all(|group| led_groups.contains(&group))
}

/// Returns whether `status` covers every group that `node` can serve.
fn is_status_complete(status: &ClusterStatus, node: NodeId) -> bool {
    status.shards.iter().all(Result::is_ok) && (node.role != Role::Log || has_every_leader(status))
}

/// Fails unless every group's leader shows within `timeout` that the log node `node` is not a voter.
async fn check_removal(client: &Client, node: NodeId, timeout: Duration) -> anyhow::Result<()> {
    let started_at = Instant::now();
    loop {
        let status = client.fetch_cluster_status().await;
        let count = count_served_groups(&status, node);
        ensure!(
            count == 0,
            "{node} is a replica of {count} groups; run `tailfold node drain {node}` first"
        );
        if has_every_leader(&status) {
            return Ok(());
        }
        if started_at.elapsed() > timeout {
            status.check_authorization()?;
            bail!(
                "a group's leader has not answered within {timeout:?}, so {node} may hold that group's \
                 only data; follow `tailfold status`, and then repeat this command"
            );
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
}

/// Returns whether a group must keep its replica on the log node `node` until another one starts. A group
/// of more than three drops a dead node.
fn lacks_spare_node(status: &ClusterStatus, node: NodeId) -> bool {
    let map = &status.cluster_map;
    let is_reachable = |node: &NodeId| status.log_nodes.get(node).is_some_and(Result::is_ok);
    let active = || map.list_nodes(Role::Log).filter(|(_, info)| !info.is_draining);
    map.list_groups().filter_map(|group| map.get_placement(group)).any(|placement| {
        let replicas = &placement.replicas;
        replicas.contains(&node)
            && replicas.len() <= map.replica_count.into()
            && (is_reachable(&node) || replicas.len() <= 3)
            && active().all(|(other, _)| replicas.contains(&other) || !is_reachable(&other))
    })
}

/// Returns the message for the user. Fails if no node can take the replicas for `timeout`.
async fn wait_for_drain(
    client: &Client,
    node: NodeId,
    timeout: Duration,
) -> anyhow::Result<String> {
    let map = client.get_cluster_map();
    let active_count = map.list_nodes(node.role).filter(|(_, info)| !info.is_draining).count();
    ensure!(
        active_count > 0 || node.role == Role::Gateway,
        "{node} is draining, but no other {} node can take its work; add one",
        node.role.as_str()
    );
    let keeps_replicas = node.role == Role::Log && active_count < map.replica_count.into();
    let spinner = create_spinner(&format!("Draining {node}"));
    let mut spare_seen_at = Instant::now();
    loop {
        let status = client.fetch_cluster_status().await;
        if keeps_replicas || !lacks_spare_node(&status, node) {
            spare_seen_at = Instant::now();
        }
        ensure!(
            spare_seen_at.elapsed() <= timeout,
            "{node} is draining, but no running log node can take its replicas; start or add one, and \
             the drain continues"
        );
        let count = if keeps_replicas {
            count_led_groups(&status, node)
        } else {
            count_served_groups(&status, node)
        };
        if count == 0 && is_status_complete(&status, node) {
            break;
        }
        spinner.set_message(format!("Draining {node}: {count} groups remain"));
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
    spinner.finish_and_clear();
    Ok(if keeps_replicas {
        format!("{node} leads no group. It keeps its replicas until another log node is added.")
    } else {
        format!("{node} is drained. Stop it, or run `tailfold node remove {node}`.")
    })
}

#[derive(Serialize)]
struct NodeRow {
    id: NodeId,
    address: String,
    zone: String,
    is_draining: bool,
    /// Known for log nodes only.
    is_reachable: Option<bool>,
    group_count: usize,
    led_group_count: usize,
}

async fn list_nodes(client: &Client, output: OutputArguments) -> anyhow::Result<()> {
    let status = client.fetch_cluster_status().await;
    status.check_authorization()?;
    let rows = status.cluster_map.nodes.iter().map(|(&id, info)| NodeRow {
        id,
        address: info.address.clone(),
        zone: info.zone.clone(),
        is_draining: info.is_draining,
        is_reachable: status.log_nodes.get(&id).map(Result::is_ok),
        group_count: count_served_groups(&status, id),
        led_group_count: count_led_groups(&status, id),
    });
    let rows: Vec<_> = rows.collect();
    output.print_result(&json!({ "nodes": rows }), |_| {
        let format_row = |row: &NodeRow| {
            let state = match (row.is_reachable, row.is_draining) {
                (Some(false), _) => "unreachable",
                (_, true) => "draining",
                _ => "active",
            };
            let counts = [row.group_count, row.led_group_count].map(|count| count.to_string());
            let [group_count, led_group_count] = counts;
            [
                row.id.to_string(),
                row.address.clone(),
                row.zone.clone(),
                state.into(),
                group_count,
                led_group_count,
            ]
        };
        format_table(
            ["NODE", "ADDRESS", "ZONE", "STATE", "GROUPS", "LEADS"],
            rows.iter().map(format_row),
        )
    })
}

#[cfg(test)]
mod tests {
    use tailfold_client::LogNodeStatus;
    use tailfold_protocol::{
        GroupId, LogIndex, Term,
        cluster::ClusterMap,
        replication::{LaneStatus, ReplicaStatus},
    };

    use super::*;

    fn create_node_id(index: u32) -> NodeId {
        NodeId::new(Role::Log, index)
    }

    /// Returns a group without a leader. Each view is an applied index and the voters' node indexes.
    fn create_status(views: [(u64, [u32; 3]); 2]) -> ClusterStatus {
        let log_nodes = (0..).zip(views).map(|(index, (applied_index, voters))| {
            let replica = ReplicaStatus {
                group: GroupId::METADATA,
                term: Term(2),
                leader: None,
                voters: voters.map(create_node_id).to_vec(),
                applied_index: LogIndex(applied_index),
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
                available_disk_bytes: 0,
                has_failed_data_disk: false,
                queued_bytes: 0,
                is_disk_full: false,
                replicas: vec![replica],
                versions: Default::default(),
            }];
            (create_node_id(index), Ok(LogNodeStatus { lanes }))
        });
        let cluster_map = ClusterMap::new(1, 3, Default::default()).into();
        ClusterStatus { cluster_map, shards: Vec::new(), log_nodes: log_nodes.collect() }
    }

    #[test]
    fn counts_a_voter_of_a_leaderless_group_until_its_removal_is_applied() {
        let before_removal = create_status([(5, [0, 1, 2]), (5, [0, 1, 2])]);
        assert_eq!(count_served_groups(&before_removal, create_node_id(0)), 1);
        let after_removal = create_status([(5, [0, 1, 2]), (9, [1, 2, 3])]);
        assert_eq!(count_served_groups(&after_removal, create_node_id(0)), 0);
    }

    #[test]
    fn a_log_node_is_not_drained_until_the_leader_of_every_group_has_answered() {
        let drained_node = create_node_id(3);
        let mut status = create_status([(5, [0, 1, 2]), (5, [0, 1, 2])]);
        let map = std::sync::Arc::make_mut(&mut status.cluster_map);
        map.shards.push(map.metadata_group.clone());
        let leader = create_node_id(0);
        let replicas =
            &mut status.log_nodes.get_mut(&leader).unwrap().as_mut().unwrap().lanes[0].replicas;
        replicas[0].leader = Some(leader);
        replicas.push(ReplicaStatus { group: GroupId(0), ..replicas[0].clone() });
        assert!(is_status_complete(&status, drained_node));

        for group_index in 0..2 {
            let mut status = status.clone();
            let answer = status.log_nodes.get_mut(&leader).unwrap().as_mut().unwrap();
            answer.lanes[0].replicas[group_index].leader = None;
            assert!(!is_status_complete(&status, drained_node));
        }
        status.log_nodes.clear();
        assert!(!is_status_complete(&status, drained_node));
        assert!(is_status_complete(&status, NodeId::new(Role::Agent, 0)));
    }
}
