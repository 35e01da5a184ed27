//! `wal_dir` on real processes and directories.

use std::{fs, path::Path};

use anyhow::{Result, ensure};
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::Role;
use tailfold_storage::{fs::OsFileSystem, wal::Wal};
use tailfold_transport::NodeConfig;
use tokio::{process::Command, time::timeout};

use crate::{
    startup::process_input,
    support::{BINARY, WAIT_TIMEOUT, acquire_cluster_permit, run_json_command, wait_until},
};

/// Requires that the node of `config` exits with an error that contains all `expected_parts`.
async fn require_refused_start(config: &NodeConfig, expected_parts: &[&str]) -> Result<()> {
    let mut command = Command::new(BINARY);
    command.args(["log", "--config"]).arg(config.get_path());
    let output = command.kill_on_drop(true).output();
    let output = timeout(WAIT_TIMEOUT, output).await??;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(!output.status.success(), "{stderr}");
    ensure!(expected_parts.iter().all(|part| stderr.contains(part)), "{stderr}");
    Ok(())
}

/// Leaves `from` empty, as an unmount does.
fn move_entries(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        fs::rename(from.join(&name), to.join(&name))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn moves_the_wal_and_refuses_an_unmounted_volume() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (directory, volumes) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let path = directory.path();
    let mut options = LocalOptions::new(BINARY);
    (options.settings.shard_count, options.settings.lane_count) = (2, 1);
    let mut cluster = LocalCluster::start(path, options)?;
    let nodes = cluster.list_nodes(Role::Log);
    ensure!(process_input(path).await? == 0);

    // All log nodes move at once, so no peer can replace a WAL that a move has lost.
    let mut previous_directory = cluster.get_config(nodes[0])?.data_dir.join("wal");
    for (expected_offset, volume) in (1..).zip([Some("first"), None, Some("first"), Some("second")])
    {
        cluster.kill_nodes();
        for node in &nodes {
            let wal_dir = volume.map(|volume| volumes.path().join(format!("{volume}/{node}")));
            cluster.update_config(*node, |config| config.wal_dir = wal_dir)?;
        }
        cluster.start_nodes()?;
        cluster.wait_until_ready()?;
        ensure!(process_input(path).await? == expected_offset);
        // A node listens before it moves its WAL, and the other two can have served the input.
        let list_files = || Wal::list_files(&previous_directory, &OsFileSystem).unwrap();
        wait_until("the previous directory has no WAL file", async || list_files().is_empty())
            .await?;
        let config = cluster.get_config(nodes[0])?;
        previous_directory = config.wal_dir.clone().unwrap_or(config.data_dir.join("wal"));
    }

    cluster.kill_node(nodes[0])?;
    let config = cluster.get_config(nodes[0])?.clone();
    let [data_path, wal_path] =
        [&config.data_dir, &previous_directory].map(|path| path.to_str().unwrap());
    let report = run_json_command(&format!("inspect {data_path}")).await?;
    ensure!(report["wal_files"][0]["path"].as_str().unwrap().starts_with(wal_path), "{report}");
    for mount_point in [wal_path, data_path] {
        let unmounted = Path::new(mount_point).with_extension("unmounted");
        move_entries(mount_point.as_ref(), &unmounted)?;
        require_refused_start(&config, &[data_path, wal_path, "mount"]).await?;
        if mount_point == wal_path {
            ensure!(run_json_command(&format!("inspect {data_path}")).await.is_err());
            run_json_command(&format!("inspect {data_path} --wal-dir {}", unmounted.display()))
                .await?;
        }
        move_entries(&unmounted, mount_point.as_ref())?;
    }
    let running_wal_dir = cluster.get_config(nodes[1])?.wal_dir.clone();
    for (wal_dir, expected_part) in [
        (running_wal_dir, "in use by another process"),
        (Some(config.data_dir.clone()), "give the WAL its own directory"),
    ] {
        cluster.update_config(nodes[0], |config| config.wal_dir = wal_dir)?;
        require_refused_start(&config, &[expected_part]).await?;
    }

    // The data directory is absent, as below a mount point, while another node of the host starts.
    let absent = config.data_dir.with_extension("absent");
    fs::rename(&config.data_dir, &absent)?;
    cluster.start_node(nodes[2], &[])?;
    ensure!(process_input(path).await? == 5);
    fs::rename(&absent, &config.data_dir)?;

    cluster.update_config(nodes[0], |changed| changed.wal_dir = config.wal_dir)?;
    cluster.kill_node(nodes[1])?;
    cluster.start_node(nodes[0], &[])?;
    ensure!(process_input(path).await? == 6);
    Ok(())
}
