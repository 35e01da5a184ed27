//! Random combinations of faults that leave a log majority and one agent reachable.

use std::time::Duration;

use anyhow::{Context, ensure};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tailfold_cluster::Signal;
use tailfold_protocol::{Error, InputOffset, NodeId, Role, shard::WorkloadQuery};

use crate::{
    disk_faults::{SMALL_SEGMENTS, replace_disk},
    scenario::{Scenario, run_scenario_with_report},
    support::wait_until,
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Freeze,
    Kill,
    Restart,
    Isolate,
    BlockOutbound,
    BlockInbound,
    EmptyDisk,
}

const FAULTS: [Fault; 7] = {
    use Fault::*;
    [Freeze, Kill, Restart, Isolate, BlockOutbound, BlockInbound, EmptyDisk]
};

fn start_fault(scenario: &Scenario<'_>, fault: Fault, node: NodeId) -> anyhow::Result<()> {
    let (cluster, others) = (scenario.cluster, scenario.list_others(&[node]));
    match fault {
        Fault::Freeze => cluster.signal_nodes(&[node], Signal::STOP)?,
        Fault::Kill => cluster.kill_nodes(&[node])?,
        Fault::EmptyDisk if node.role == Role::Log => replace_disk(scenario, node, None)?,
        Fault::Restart | Fault::EmptyDisk => cluster.restart_node(node)?,
        Fault::Isolate => scenario.isolate_nodes(&[node]),
        Fault::BlockOutbound => cluster.network.block_direction(&[node], &others),
        Fault::BlockInbound => cluster.network.block_direction(&others, &[node]),
    }
    Ok(())
}

fn end_fault(scenario: &Scenario<'_>, fault: Fault, node: NodeId) -> anyhow::Result<()> {
    match fault {
        Fault::Freeze => scenario.cluster.signal_nodes(&[node], Signal::CONT),
        Fault::Kill => scenario.cluster.start_nodes(&[node]),
        _ => Ok(()),
    }
}

/// The seed fixes the faults and their durations, but not the timing of the processes.
async fn run_random_faults(seed: u64, round_count: u32) -> anyhow::Result<()> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let inject_faults = async |scenario: &Scenario<'_>| {
        for _ in 0..round_count {
            let mut faults = Vec::new();
            for role in [Role::Log, Role::Agent, Role::Gateway] {
                let node = *scenario
                    .cluster
                    .list_nodes(role)
                    .choose(&mut random)
                    .context("the role has no node")?;
                let fault = FAULTS[random.random_range(..FAULTS.len())];
                println!("time_us={}: {fault:?} {node}", scenario.recorder.read_time_us());
                start_fault(scenario, fault, node)?;
                faults.push((fault, node));
                tokio::time::sleep(Duration::from_millis(random.random_range(0..400))).await;
            }
            // Half of the rounds end in the middle of the failover.
            if random.random() {
                scenario.wait_for_progress().await?;
            }
            faults.into_iter().try_for_each(|(fault, node)| end_fault(scenario, fault, node))?;
            scenario.heal_network();
            scenario.wait_for_replicas().await?;
        }
        let (recorder, key) = (scenario.recorder, &scenario.recorder.list_keys()[0]);
        wait_until("the first input is trimmed", async || {
            let read = recorder.client.read_workload(
                recorder.get_app(),
                key,
                WorkloadQuery::Inputs { from: InputOffset(0), limit: 1 },
            );
            matches!(read.await, Err(Error::Trimmed { .. }))
        })
        .await?;
        // Each workload must be restored from what trimming has left.
        let agents = scenario.cluster.list_nodes(Role::Agent);
        scenario.cluster.kill_nodes(&agents)?;
        scenario.cluster.start_nodes(&agents)
    };
    // The horizon exceeds the longest permitted stall, so no subscriber's cursor expires.
    let options = format!("{SMALL_SEGMENTS} --audit-horizon 20s");
    let report = run_scenario_with_report(&options, inject_faults).await;
    let report = report.with_context(|| format!("seed={seed}"))?;
    ensure!(report.horizon_refusal_count > 0, "no query was refused as before the horizon");
    ensure!(
        (1..report.migration_count).contains(&report.failed_migration_count),
        "expected both successful and failed migrations"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_random_faults() -> anyhow::Result<()> {
    run_random_faults(1, 6).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes and uses a fresh seed, unless TAILFOLD_FAULT_SEED is set"]
async fn survives_many_random_faults() -> anyhow::Result<()> {
    let seed =
        std::env::var("TAILFOLD_FAULT_SEED").map_or(Ok(rand::random()), |text| text.parse())?;
    run_random_faults(seed, 60).await
}
