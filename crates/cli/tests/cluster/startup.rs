//! `dev`, and a cluster that `init` creates, as a user runs them.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tailfold_bench::{cluster::deploy_guest, guests::Guest};
use tailfold_client::{Client, ClientConfig};
use tailfold_cluster::{ClusterFile, LocalCluster, LocalOptions, PortAllocator};
use tailfold_protocol::{
    AppId, GroupId, NodeId, Role, cluster::GroupPlacement, metadata::Change, records::AppendRecord,
};
use tailfold_transport::{NodeConfig, files::read_json};
use tokio::process::{Child, Command};

use crate::support::{BINARY, acquire_cluster_permit, run_json_command, wait_until};

pub fn spawn_process(
    program: &str,
    arguments: impl IntoIterator<Item = impl AsRef<std::ffi::OsStr>>,
) -> Result<Child> {
    let mut command = Command::new(program);
    Ok(command
        .args(arguments)
        .env("TAILFOLD_LOG", "warn")
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn()?)
}

pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("pid is 0")?, signal)?)
}

/// A zombie is not running: its reaper can be a slow init process.
fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

async fn start_dev(directory: &Path, options: &str) -> Result<(Child, ClusterFile)> {
    let arguments =
        format!("dev --shards 4 --lanes 1 --data-dir {} {options}", directory.display());
    let mut dev = spawn_process(BINARY, arguments.split_whitespace())?;
    let read_file = || read_json::<ClusterFile>(&directory.join("cluster.json"));
    wait_until("dev is ready", async || {
        !matches!(dev.try_wait(), Ok(None))
            || read_file().is_ok_and(|file| is_running(file.nodes[0].pid))
    })
    .await?;
    ensure!(dev.try_wait()?.is_none(), "dev exited");
    Ok((dev, read_file()?))
}

/// Appends one input, waits for its output and returns its offset.
pub async fn process_input(cluster: &Path) -> Result<u64> {
    let client = Client::connect(ClientConfig::load(cluster)?).await?;
    let app: AppId = deploy_guest(&client, Guest::Ledger).await?;
    let data = br#"{"type":"fee","payment_id":1,"amount":5}"#;
    let offset =
        client.append(&AppendRecord { app, key: "m", idempotency_key: b"", data }).await?.offset;
    let output_offset = tailfold_protocol::OutputOffset(offset.0);
    client.follow_outputs(app, "m", output_offset).next_batch().await?;
    Ok(offset.0)
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_reopens_its_directory_and_stops_its_nodes() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    let mut ports = [PortAllocator::new(None), PortAllocator::new(None)];
    let base_ports = [ports[0].allocate_address()?.port(), ports[1].allocate_address()?.port()];

    let (mut dev, file) =
        start_dev(path, &format!("--agents 1 --base-port {}", base_ports[0])).await?;
    ensure!(
        file.url == format!("http://127.0.0.1:{}", base_ports[0]) && file.nodes.len() == 5,
        "{file:?}"
    );
    for node in &file.nodes {
        let port = node.metrics_address.context("no metrics_address")?.port();
        ensure!((base_ports[0]..base_ports[0] + 16).contains(&port), "{file:?}");
    }
    ensure!(path.join("cluster.json").metadata()?.permissions().mode() & 0o777 == 0o600);
    ensure!(process_input(path).await? == 0);
    let refusal = run_json_command(&format!("dev --data-dir {}", path.display()))
        .await
        .err()
        .context("not refused")?;
    ensure!(refusal.to_string().contains("already runs the cluster"), "{refusal}");

    let log_node = &file.nodes[0];
    send_signal(log_node.pid, Signal::KILL)?;
    wait_until("dev reaps the node", async || {
        !Path::new(&format!("/proc/{}", log_node.pid)).exists()
    })
    .await?;
    fs::remove_dir_all(&log_node.data_dir)?;
    let mut restarted = spawn_process(&log_node.argv[0], &log_node.argv[1..])?;
    let client = Client::connect(ClientConfig::load(path)?).await?;
    wait_until("the emptied node votes again", async || {
        let lanes = client.fetch_log_node_status(log_node.id).await.map(|status| status.lanes);
        let replicas = lanes.iter().flatten().flat_map(|lane| &lane.replicas);
        replicas
            .filter(|replica| {
                replica.unconfirmed_reason.is_none() && replica.voters.contains(&log_node.id)
            })
            .count()
            == 5
    })
    .await?;
    restarted.kill().await?;
    send_signal(dev.id().context("dev exited")?, Signal::TERM)?;
    ensure!(dev.wait().await?.success());
    ensure!(!file.nodes.iter().any(|node| is_running(node.pid)));

    let (mut dev, reopened) =
        start_dev(path, &format!("--agents 2 --base-port {}", base_ports[1])).await?;
    ensure!(reopened.token == file.token && reopened.url != file.url && reopened.nodes.len() == 6);
    ensure!(process_input(path).await? == 1);
    let status = format!("status --check --cluster {}", path.display());
    wait_until("every moved node answers", async || run_json_command(&status).await.is_ok())
        .await?;
    dev.kill().await?;
    wait_until("the nodes die with dev", async || {
        !reopened.nodes.iter().any(|node| is_running(node.pid))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_reopens_its_directory_after_a_gateway_is_removed() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    let (mut dev, file) = start_dev(path, "--agents 1 --gateways 2").await?;
    run_json_command(&format!("node remove gateway-0 --cluster {}", path.display())).await?;
    send_signal(dev.id().context("dev exited")?, Signal::TERM)?;
    dev.wait().await?;

    let (_dev, reopened) = start_dev(path, "").await?;
    ensure!(reopened.url != file.url && reopened.nodes.len() == 5, "{reopened:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_node_that_dev_adds_reaches_the_moved_agents() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    let (mut dev, _) = start_dev(path, "--agents 1 --log-nodes 1").await?;
    send_signal(dev.id().context("dev exited")?, Signal::TERM)?;
    dev.wait().await?;

    let mut ports = PortAllocator::new(None);
    let base_port = ports.allocate_address()?.port();
    let (_dev, _) = start_dev(path, &format!("--log-nodes 4 --base-port {base_port}")).await?;
    run_json_command(&format!("node drain log-0 --cluster {}", path.display())).await?;
    ensure!(process_input(path).await? == 0);
    Ok(())
}

#[tokio::test]
async fn dev_refuses_a_cluster_of_other_machines() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    run_json_command(&format!("init {} --log log1.invalid", path.display())).await?;
    let config_path = path.join("nodes/log-0/node.toml");
    let expected_config = fs::read_to_string(&config_path)?;
    let mut ports = PortAllocator::new(None);
    let base_port = Some(ports.allocate_address()?.port());
    // Opening a cluster starts no node.
    let result = LocalCluster::open(path, LocalOptions { base_port, ..LocalOptions::new(BINARY) });
    assert_eq!(fs::read_to_string(&config_path)?, expected_config);
    let refusal = result.err().context("not refused")?;
    ensure!(refusal.to_string().contains("other machines"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn init_replaces_an_authority_only_after_an_interrupted_creation() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("cluster");
    let init = format!("init {} --log log1.invalid", path.display());
    run_json_command(&init).await?;
    let read_authority = || fs::read(path.join("authority.json"));
    let first_authority = read_authority()?;

    let moved_nodes = directory.path().join("moved-nodes");
    fs::rename(path.join("nodes"), &moved_nodes)?;
    let result = run_json_command(&init).await;
    ensure!(read_authority()? == first_authority, "init replaced the certificate authority");
    ensure!(result.is_err_and(|error| error.to_string().contains("already contains a cluster")));

    fs::rename(moved_nodes, path.join("nodes.partial"))?;
    run_json_command(&init).await?;
    ensure!(read_authority()? != first_authority);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_from_init_run_from_moved_directories_and_register_a_new_address() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut ports = PortAllocator::new(None);
    let cluster = directory.path().join("cluster");
    let mut init = format!("init {} --shards 4 --lanes 1", cluster.display());
    for zone in ["a", "b", "c"] {
        init += &format!(" --log {}@{zone}", ports.allocate_address()?);
    }
    run_json_command(&init).await?;
    ensure!(run_json_command(&init).await.is_err(), "init overwrote a cluster");

    let mut processes = Vec::new();
    let mut start_node = |node: NodeId, address: Option<String>| {
        let path = directory.path().join(format!("machine-of-{node}"));
        fs::rename(cluster.join(format!("nodes/{node}")), &path)?;
        let mut config = NodeConfig::load(&path)?;
        config.metrics_address = None;
        if let Some(address) = address {
            (config.listen_address, config.advertised_address) = (address.clone(), address);
        }
        config.save()?;
        processes.push(spawn_process(
            BINARY,
            [node.role.as_str(), "--config", path.to_str().context("not UTF-8")?],
        )?);
        anyhow::Ok(())
    };
    (0..3).try_for_each(|index| start_node(NodeId::new(Role::Log, index), None))?;
    run_json_command(&format!(
        "node add agent {} --cluster {}",
        ports.allocate_address()?,
        cluster.display()
    ))
    .await?;
    start_node(NodeId::new(Role::Agent, 0), Some(ports.allocate_address()?.to_string()))?;
    ensure!(process_input(&cluster).await? == 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_node_takes_its_address_back_from_a_copy_of_its_directory() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("cluster");
    let mut options = LocalOptions { agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (2, 1);
    let mut cluster = tokio::task::block_in_place(|| LocalCluster::start(&path, options))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let mut ports = PortAllocator::new(None);
    for node in [Role::Agent, Role::Gateway].map(|role| NodeId::new(role, 0)) {
        let original = cluster.get_config(node)?.clone();
        let copy_path = directory.path().join(node.to_string());
        ensure!(
            Command::new("cp")
                .arg("-aL")
                .args([&original.directory, &copy_path])
                .status()
                .await?
                .success()
        );
        let mut copy = NodeConfig::load(&copy_path)?;
        copy.listen_address = ports.allocate_address()?.to_string();
        (copy.advertised_address, copy.metrics_address) = (copy.listen_address.clone(), None);
        copy.save()?;
        let arguments = [node.role.as_str(), "--config", copy_path.to_str().context("not UTF-8")?];
        let mut process = spawn_process(BINARY, arguments)?;
        let is_registered = |config: &NodeConfig| {
            client.get_cluster_map().nodes[&node].address == config.advertised_address
        };
        wait_until("the copy is registered", async || is_registered(&copy)).await?;
        process.kill().await?;
        cluster.start_node(node, &[])?;
        wait_until("the original is registered", async || is_registered(&original)).await?;
    }
    ensure!(process_input(&path).await? == 0);
    Ok(())
}

fn start_small_cluster(path: &Path) -> Result<LocalCluster> {
    let mut options = LocalOptions { agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (2, 1);
    Ok(tokio::task::block_in_place(|| LocalCluster::start(path, options))?)
}

fn move_node(cluster: &mut LocalCluster, node: NodeId, address: &str) -> Result<()> {
    cluster.update_config(node, |config| {
        (config.listen_address, config.advertised_address) = (address.into(), address.into());
    })?;
    Ok(cluster.start_node(node, &[])?)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_copy_of_a_moved_log_node_starts_only_after_that_node_has_stopped() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut cluster = start_small_cluster(&directory.path().join("cluster"))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let (node, copy_path) = (NodeId::new(Role::Log, 0), directory.path().join("old-machine"));
    cluster.kill_node(node)?;
    let original = cluster.get_config(node)?.clone();
    let copy = Command::new("cp").arg("-aL").args([&original.directory, &copy_path]).status();
    ensure!(copy.await?.success());
    let mut copy = NodeConfig::load(&copy_path)?;
    copy.metrics_address = None;
    copy.save()?;
    let mut ports = PortAllocator::new(None);
    let address = ports.allocate_address()?.to_string();
    move_node(&mut cluster, node, &address)?;
    let is_registered = |address: &str| client.get_cluster_map().nodes[&node].address == address;
    wait_until("the moved node is registered", async || is_registered(&address)).await?;
    // The copy asks any log node, and cannot start beside the moved node's marks on this machine.
    for (index, peer) in cluster.list_nodes(Role::Log).into_iter().enumerate().skip(1) {
        let mut config = cluster.get_client_config();
        config.cluster_map.nodes.retain(|other, _| *other == peer);
        let peer_client = Client::connect(config).await?;
        let has_address = async || peer_client.get_cluster_map().nodes[&node].address == address;
        wait_until(&format!("log-{index} has the new address"), has_address).await?;
    }

    let log_path = directory.path().join("old-machine.log");
    let mut command = Command::new(BINARY);
    command.args(["log", "--config"]).arg(&copy_path).stderr(fs::File::create(&log_path)?);
    let mut process = command.kill_on_drop(true).spawn()?;
    let has_waited = async || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.matches("a copy of log-0 runs").count() > 1 || process.try_wait().unwrap().is_some()
    };
    wait_until("the old copy has checked the moved node twice", has_waited).await?;
    ensure!(process.try_wait()?.is_none(), "{}", fs::read_to_string(&log_path)?);
    ensure!(std::net::TcpStream::connect(&original.listen_address).is_err());
    cluster.kill_node(node)?;
    let is_restored = async || is_registered(&original.advertised_address);
    wait_until("the old copy is registered", is_restored).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_with_the_map_of_replaced_log_nodes_starts_and_moves() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("cluster");
    let mut cluster = start_small_cluster(&path)?;
    let (agent, mut ports) = (NodeId::new(Role::Agent, 0), PortAllocator::new(None));
    cluster.kill_node(agent)?;
    let config = cluster.get_config(agent)?.clone();
    let (mut map, unused_address) = (config.load_cluster_map()?, ports.allocate_address()?);
    map.active_version = tailfold_protocol::version::FormatVersion::V1;
    map.nodes.values_mut().for_each(|info| info.address = unused_address.to_string());
    let map_path = config.directory.join(tailfold_transport::config::CLUSTER_MAP_FILE);
    tailfold_transport::files::write_json(&map_path, &map)?;
    cluster.start_node(agent, &[])?;
    ensure!(process_input(&path).await? == 0);
    let has_leader = async || config.load_cluster_map().is_ok_and(|saved| saved != map);
    wait_until("the agent has saved a leader's address", has_leader).await?;

    move_node(&mut cluster, agent, &ports.allocate_address()?.to_string())?;
    ensure!(process_input(&path).await? == 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_that_can_dial_no_log_node_fetches_its_module() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("cluster");
    let mut cluster = start_small_cluster(&path)?;
    let (agent, mut ports) = (NodeId::new(Role::Agent, 0), PortAllocator::new(None));
    let unused_address = ports.allocate_address()?.to_string();
    let overrides =
        cluster.list_nodes(Role::Log).into_iter().map(|node| (node, unused_address.clone()));
    cluster.update_config(agent, |config| config.address_overrides = overrides.collect())?;
    cluster.start_node(agent, &[])?;
    ensure!(process_input(&path).await? == 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_additions_get_distinct_ids_also_from_copies_of_the_directory() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let paths = ["cluster", "copy"].map(|name| directory.path().join(name));
    let mut cluster = start_small_cluster(&paths[0])?;
    cluster.kill_nodes();
    ensure!(Command::new("cp").arg("-a").args(&paths).status().await?.success());
    cluster.start_nodes()?;
    let (mut ports, mut additions) = (PortAllocator::new(None), Vec::new());
    for path in paths.iter().cycle().take(8) {
        let (address, path) = (ports.allocate_address()?, path.display());
        let arguments = format!("node add agent {address} --timeout 60s --cluster {path}");
        additions.push(async move { run_json_command(&arguments).await });
    }
    let results = futures_util::future::try_join_all(additions).await?;
    let map = Client::connect(cluster.get_client_config()).await?.fetch_cluster_map().await?;
    for node in results.iter().map(|result| &result["nodes"][0]) {
        let id: NodeId = node["id"].as_str().context("no id")?.parse()?;
        ensure!(node["address"] == map.nodes[&id].address, "{node}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_fails_while_its_only_spare_node_is_down() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("cluster");
    let cluster = start_small_cluster(&path)?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let mut ports = PortAllocator::new(None);
    client
        .register_node(NodeId::new(Role::Log, 3), &ports.allocate_address()?.to_string(), "")
        .await?;
    let arguments = format!("node drain log-0 --timeout 5s --cluster {}", path.display());
    let has_failed = async || {
        let result = run_json_command(&arguments).await;
        format!("{result:?}").contains("no running log node can take its replicas")
    };
    wait_until("the drain names the cause", has_failed).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_during_its_drain_is_not_removed_with_the_only_data() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("cluster");
    let mut options =
        LocalOptions { log_node_count: 2, agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (1, 1);
    options.settings.replica_count = 1;
    let mut cluster = tokio::task::block_in_place(|| LocalCluster::start(&path, options))?;
    ensure!(process_input(&path).await? == 0);
    let client = Client::connect(cluster.get_client_config()).await?;
    let map = client.fetch_cluster_map().await?;
    let (node, target) = (map.shards[0].replicas[0], map.metadata_group.replicas[0]);
    ensure!(node != target, "{node} holds both groups");
    cluster.kill_node(node)?;
    // The controller makes the second change when a drain starts, before any data moves.
    client.apply_change(Change::SetDraining { node, is_draining: true }, None).await?;
    let placements = vec![(GroupId(0), GroupPlacement { replicas: vec![target] })];
    client.apply_change(Change::SetPlacements(placements), None).await?;

    let arguments = format!("node remove {node} --timeout 3s --cluster {}", path.display());
    wait_until("the removal is refused", async || {
        let error = run_json_command(&arguments).await.expect_err("the node was removed");
        error.to_string().contains("may hold that group's only data")
    })
    .await?;

    cluster.start_nodes()?;
    let options = format!("{node} --timeout 60s --cluster {}", path.display());
    run_json_command(&format!("node drain {options}")).await?;
    cluster.kill_node(node)?;
    run_json_command(&format!("node remove {options}")).await?;
    ensure!(process_input(&path).await? == 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_disk_that_is_put_back_names_the_later_map_and_resumes_by_an_override() -> Result<()>
{
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let (path, image) = (directory.path().join("cluster"), directory.path().join("image"));
    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (1, 1);
    options.settings.replica_count = 3;
    let mut cluster = tokio::task::block_in_place(|| LocalCluster::start(&path, options))?;
    ensure!(process_input(&path).await? == 0);
    let first = cluster.get_config(NodeId::new(Role::Log, 0))?.clone();
    cluster.kill_node(first.id)?;
    ensure!(Command::new("cp").arg("-a").args([&first.data_dir, &image]).status().await?.success());
    cluster.start_nodes()?;
    let client = Client::connect(cluster.get_client_config()).await?;
    tokio::task::block_in_place(|| cluster.add_node(Role::Log))?;
    let has_grown = async || {
        let map = client.get_cluster_map();
        map.is_replicated() && map.shards[0].replicas.len() == 2
    };
    wait_until("the groups are placed on both nodes", has_grown).await?;
    let later_map = client.get_cluster_map().clone_for_directory(Role::Client);
    drop(client);

    cluster.kill_nodes();
    let map_path = path.join("nodes/client-0").join(tailfold_transport::config::CLUSTER_MAP_FILE);
    tailfold_transport::files::write_json(&map_path, &later_map)?;
    fs::remove_dir_all(&first.data_dir)?;
    fs::rename(&image, &first.data_dir)?;
    crate::support::delete_marks(&first)?;
    [first.id, NodeId::new(Role::Agent, 0)]
        .into_iter()
        .try_for_each(|node| cluster.start_node(node, &[]))?;
    let run_command = async |command: &str| {
        run_json_command(&format!("{command} --timeout 3s --cluster {}", path.display())).await
    };
    let names_cause =
        async || format!("{:?}", run_command("retention").await).contains("earlier cluster map");
    wait_until("a command names the cause", names_cause).await?;
    let is_overridden =
        async || run_command("node force-sole-voter log-0 --accept-data-loss").await.is_ok();
    wait_until("the override is accepted", is_overridden).await?;
    ensure!(process_input(&path).await? == 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reinstalled_log_node_does_not_take_its_own_listener_for_a_copy() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut cluster = start_small_cluster(&directory.path().join("cluster"))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let node = NodeId::new(Role::Log, 0);
    let original = cluster.get_config(node)?.clone();
    let registration_path = original.directory.join("registration.json");
    let alias = original.advertised_address.replace("127.0.0.1", "localhost");
    ensure!(alias != original.advertised_address);
    for address in [alias, original.advertised_address] {
        cluster.kill_node(node)?;
        drop(fs::remove_file(&registration_path));
        cluster.update_config(node, |config| config.advertised_address = address.clone())?;
        cluster.start_node(node, &[])?;
        let is_registered = async || client.get_cluster_map().nodes[&node].address == address;
        wait_until(&format!("{address} is registered"), is_registered).await?;
    }
    Ok(())
}
