//! Log nodes whose disk is old, empty, corrupt, full or failing.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, ensure};
use tailfold_bench::{
    cluster::DiskFault,
    recording::event::{AppendResult, Event, Observation},
};
use tailfold_protocol::{NodeId, Role, access::Grant};

use crate::{
    scenario::{Scenario, run_scenario},
    support::wait_until,
};

/// Makes the log nodes write segments within the first seconds.
pub const SMALL_SEGMENTS: &str = "--tuning store.seal_size_bytes=16384";

/// Copies the data directory of `node` while it is down, and returns the copy's path.
async fn take_disk_image(scenario: &Scenario<'_>, node: NodeId) -> anyhow::Result<PathBuf> {
    let directory = scenario.cluster.get_data_directory(node)?;
    let image = directory.with_extension("image");
    scenario.cluster.kill_nodes(&[node])?;
    ensure!(Command::new("cp").arg("-a").args([&directory, &image]).status()?.success());
    scenario.cluster.start_nodes(&[node])?;
    scenario.wait_for_replicas().await?;
    Ok(image)
}

/// Kills `node` and starts it on `image`, or on an empty directory.
pub fn replace_disk(
    scenario: &Scenario<'_>,
    node: NodeId,
    image: Option<&Path>,
) -> anyhow::Result<()> {
    let directory = scenario.cluster.get_data_directory(node)?;
    scenario.cluster.kill_nodes(&[node])?;
    fs::remove_dir_all(&directory)?;
    image.map_or_else(|| fs::create_dir(&directory), |image| fs::rename(image, &directory))?;
    scenario.cluster.start_nodes(&[node])
}

/// Flips bits near the middle of the written part of each file whose path contains `pattern`.
///
/// A WAL block is mostly padding and starts with a redundant header, where a flip loses nothing.
/// So the flips hit the last non-zero byte of several blocks.
pub fn flip_bits(directory: &Path, pattern: &str) -> anyhow::Result<()> {
    const BLOCK_BYTES: usize = 4096;
    let find_last_used = |bytes: &[u8]| bytes.iter().rposition(|byte| *byte != 0);
    let mut flip_count = 0;
    for entry in walkdir::WalkDir::new(directory) {
        let path = entry?.into_path();
        if !path.is_file() || !path.strip_prefix(directory)?.to_string_lossy().contains(pattern) {
            continue;
        }
        let content = fs::read(&path)?;
        let file = File::options().write(true).open(&path)?;
        let middle = find_last_used(&content).map_or(0, |index| index.div_ceil(2));
        for (block_index, block) in content[..middle].chunks(BLOCK_BYTES).enumerate().rev().take(4)
        {
            let Some(index) = find_last_used(block) else { continue };
            file.write_all_at(&[block[index] ^ 4], (block_index * BLOCK_BYTES + index) as u64)?;
            flip_count += 1;
        }
    }
    ensure!(flip_count > 0, "no file in {} matches pattern={pattern:?}", directory.display());
    Ok(())
}

/// Kills `node`, flips bits in its files that match `pattern`, and starts it.
async fn corrupt_disk(scenario: &Scenario<'_>, node: NodeId, pattern: &str) -> anyhow::Result<()> {
    scenario.cluster.kill_nodes(&[node])?;
    flip_bits(&scenario.cluster.get_data_directory(node)?, pattern)?;
    scenario.cluster.start_nodes(&[node])?;
    let is_reported =
        async || scenario.cluster.read_log_tail(node, usize::MAX).contains("discarding the WAL");
    match pattern {
        "wal" => wait_until("the node reports its corrupt WAL", is_reported).await,
        _ => Ok(()),
    }
}

async fn corrupt_leader(pattern: &str) -> anyhow::Result<()> {
    run_scenario(SMALL_SEGMENTS, async |scenario| {
        scenario.hold_fault().await?;
        let node = scenario.find_leader().await?;
        corrupt_disk(scenario, node, pattern).await?;
        scenario.wait_for_replicas().await?;
        // As the leader it serves the final reads, and the restores of the restarted agents.
        scenario.wait_until_leading(node).await?;
        let agents = scenario.cluster.list_nodes(Role::Agent);
        scenario.cluster.kill_nodes(&agents)?;
        scenario.cluster.start_nodes(&agents)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn repairs_flipped_bits_in_wal() -> anyhow::Result<()> {
    corrupt_leader("wal").await
}

#[tokio::test(flavor = "multi_thread")]
async fn repairs_flipped_bits_in_segments() -> anyhow::Result<()> {
    corrupt_leader(".seg").await
}

#[tokio::test(flavor = "multi_thread")]
async fn repairs_flipped_bits_in_every_file() -> anyhow::Result<()> {
    corrupt_leader("").await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_disk_is_emptied_in_turn() -> anyhow::Result<()> {
    run_scenario(SMALL_SEGMENTS, async |scenario| {
        for node in scenario.list_log_nodes().await? {
            scenario.wait_for_progress().await?;
            replace_disk(scenario, node, None)?;
            scenario.wait_for_replicas().await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disk_catches_up_and_then_forms_majority() -> anyhow::Result<()> {
    run_scenario(SMALL_SEGMENTS, async |scenario| {
        let [node, peer, _] = scenario.list_log_nodes().await?;
        let image = take_disk_image(scenario, node).await?;
        scenario.hold_fault().await?;
        replace_disk(scenario, node, Some(&image))?;
        scenario.wait_for_replicas().await?;
        scenario.cluster.kill_nodes(&[peer])
    })
    .await
}

enum Damage {
    OldImage,
    Empty,
    FlippedBit,
}

/// Only `current` and `reverted` hold the latest commits. When `reverted` loses them, it must not
/// form a majority with `lagging`.
async fn run_with_reverted_majority(damage: Damage) -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let [current, reverted, lagging] = scenario.list_log_nodes().await?;
        let image = take_disk_image(scenario, reverted).await?;
        scenario.isolate_nodes(&[lagging]);
        // The image must be out of date in the metadata group too.
        scenario.recorder.client.create_token(Grant::new_admin("recent"), None).await?;
        scenario.wait_for_progress().await?;
        scenario
            .run_outage(async || {
                scenario.isolate_nodes(&[current]);
                match damage {
                    Damage::OldImage => replace_disk(scenario, reverted, Some(&image))?,
                    Damage::Empty => replace_disk(scenario, reverted, None)?,
                    Damage::FlippedBit => corrupt_disk(scenario, reverted, "wal").await?,
                }
                let start_us = scenario.recorder.read_time_us();
                scenario.cluster.network.heal_links(&scenario.list_others(&[current]));
                let is_started =
                    async || scenario.recorder.client.fetch_log_node_status(reverted).await.is_ok();
                wait_until("the reverted node reports its status", is_started).await?;
                tokio::time::sleep(Duration::from_secs(4)).await;

                for replica in
                    [scenario.list_replicas(reverted).await, scenario.list_replicas(lagging).await]
                        .concat()
                {
                    ensure!(
                        replica.leader.is_none_or(|leader| leader == current),
                        "{replica:?} has a leader"
                    );
                }
                let is_answer = |event: &&Event| match &event.observation {
                    Observation::Append { result, .. } => {
                        matches!(result, AppendResult::Saved { .. })
                    }
                    observation => !matches!(observation, Observation::Delivery { .. }),
                };
                let answer = scenario.inspect_events_since(start_us, |events| {
                    events.into_iter().find(is_answer).cloned()
                });
                ensure!(
                    answer.is_none(),
                    "a majority without the latest commits answered {answer:?}"
                );
                scenario.heal_network();
                Ok(())
            })
            .await?;
        scenario.wait_for_replicas().await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disk_forms_no_majority_with_lagging_peer() -> anyhow::Result<()> {
    run_with_reverted_majority(Damage::OldImage).await
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_forms_no_majority_with_lagging_peer() -> anyhow::Result<()> {
    run_with_reverted_majority(Damage::Empty).await
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_disk_forms_no_majority_with_lagging_peer() -> anyhow::Result<()> {
    run_with_reverted_majority(Damage::FlippedBit).await
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disks_refuse_inputs_until_space_returns() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let set_available_bytes = |available_bytes| {
            let fault = DiskFault { available_bytes, ..Default::default() };
            let nodes = scenario.cluster.list_nodes(Role::Log);
            nodes.into_iter().try_for_each(|node| scenario.cluster.set_disk_fault(node, fault))
        };
        let is_refusal = |event: &&Event| {
            matches!(&event.observation, Observation::Append { result: AppendResult::NotSaved { reason }, .. } if reason.contains("is full"))
        };
        scenario.run_outage(async || {
            let start_us = scenario.recorder.read_time_us();
            set_available_bytes(Some(0))?;
            for client in ["rust", "http"] {
                let has_refusal = |events: Vec<&Event>| events.into_iter().filter(is_refusal).any(|event| event.client.starts_with(client));
                let description = format!("a {client} client is told that the disk is full");
                wait_until(&description, async || scenario.inspect_events_since(start_us, has_refusal)).await?;
            }
            scenario.describe_busiest().await.context("reads must continue")?;
            set_available_bytes(None)
        }).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_sync_stops_node_and_restart_recovers_it() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let cluster = scenario.cluster;
        let leader = scenario.find_leader().await?;
        cluster.expect_exit(leader);
        cluster.set_disk_fault(leader, DiskFault { fail_sync: true, ..Default::default() })?;
        wait_until("the node exits", async || !cluster.is_running(leader)).await?;
        scenario.wait_for_progress().await?;
        cluster.set_disk_fault(leader, DiskFault::default())?;
        cluster.start_nodes(&[leader])?;
        scenario.wait_for_replicas().await
    })
    .await
}
