//! Runs a fault scenario under the history recorder, then checks the history against each promise.
//!
//! A scenario keeps each fault in place until every workload has made progress, so it shows that
//! the cluster works during the fault and not only after it.

use std::{cell::RefCell, collections::HashMap, ops::Range, time::Duration};

use anyhow::{Context, ensure};
use tailfold_bench::{
    clock::to_us,
    cluster::ManagedCluster,
    recording::{
        Recorder, RecorderOptions,
        check::{RecordingReport, check_recording},
        event::{AppendResult, Event, Observation},
    },
    violation::MAX_STALL,
};
use tailfold_cluster::Signal;
use tailfold_protocol::{GroupId, NodeId, Role, replication::ReplicaStatus, shard::WorkloadInfo};

use crate::support::{acquire_cluster_permit, start_cluster, wait_until};

const LOG_TAIL_LINES: usize = 12;
const CLIENT: NodeId = NodeId::new(Role::Client, 0);

pub struct Scenario<'a> {
    pub cluster: &'a ManagedCluster,
    pub recorder: &'a Recorder,
    outages_us: RefCell<Vec<Range<u64>>>,
}

/// Runs `inject_faults` on three log nodes, two gateways and, by default, four agents. Fails if a
/// node exits by itself or a promise is broken. `options` are `tailfold bench`'s.
pub async fn run_scenario(
    options: &str,
    inject_faults: impl AsyncFnOnce(&Scenario<'_>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    run_scenario_with_report(options, inject_faults).await.map(drop)
}

pub async fn run_scenario_with_report(
    options: &str,
    inject_faults: impl AsyncFnOnce(&Scenario<'_>) -> anyhow::Result<()>,
) -> anyhow::Result<RecordingReport> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(&format!("--gateways 2 {options}")).await?;
    let record_history = async {
        let options = RecorderOptions {
            workloads: 48,
            rate: 1000,
            upgrade_interval: Duration::from_millis(700),
        };
        let recorder = Recorder::start(&cluster.get_access(), options).await?;
        let scenario =
            Scenario { cluster: &cluster, recorder: &recorder, outages_us: RefCell::default() };
        scenario.wait_for_progress().await?;
        inject_faults(&scenario).await?;
        scenario.wait_for_progress().await?;
        scenario.wait_for_state_answer().await?;
        let outages_us = scenario.outages_us.into_inner();
        let report = check_recording(&recorder.finish(outages_us).await?, to_us(MAX_STALL));
        println!("{report}");
        ensure!(report.violations.count == 0, "{}", report.violations);
        ensure!(report.state_query_count > 0, "no state query was answered");
        Ok(report)
    };
    let result = cluster.supervise_nodes(record_history).await;
    if result.is_err() {
        for node in [Role::Log, Role::Agent, Role::Gateway]
            .into_iter()
            .flat_map(|role| cluster.list_nodes(role))
        {
            println!("--- {node}\n{}", cluster.read_log_tail(node, LOG_TAIL_LINES));
        }
    }
    result
}

impl Scenario<'_> {
    /// Describes the workload with the most traffic.
    pub async fn describe_busiest(&self) -> anyhow::Result<WorkloadInfo> {
        let (client, key) = (&self.recorder.client, &self.recorder.list_keys()[0]);
        let info = client.describe_workload(self.recorder.get_app(), key).await?;
        info.context("the busiest workload does not exist")
    }

    pub async fn find_owner(&self) -> anyhow::Result<NodeId> {
        self.describe_busiest().await?.owner.context("the busiest workload has no owner")
    }

    pub async fn find_leader(&self) -> anyhow::Result<NodeId> {
        Ok(self.describe_busiest().await?.log_leader)
    }

    /// Returns the leader of the busiest workload, then the other log nodes.
    pub async fn list_log_nodes(&self) -> anyhow::Result<[NodeId; 3]> {
        let leader = self.find_leader().await?;
        let mut nodes = self.cluster.list_nodes(Role::Log);
        nodes.sort_by_key(|node| *node != leader);
        Ok(nodes.as_slice().try_into()?)
    }

    /// Returns every node and the recorder's client, without `excluded`.
    pub fn list_others(&self, excluded: &[NodeId]) -> Vec<NodeId> {
        let nodes =
            [Role::Log, Role::Agent, Role::Gateway].map(|role| self.cluster.list_nodes(role));
        nodes
            .into_iter()
            .flatten()
            .chain([CLIENT])
            .filter(|node| !excluded.contains(node))
            .collect()
    }

    /// Cuts `nodes` off from all others, including the recorder's Rust clients.
    pub fn isolate_nodes(&self, nodes: &[NodeId]) {
        self.cluster.network.block_both_directions(nodes, &self.list_others(nodes));
    }

    pub fn heal_network(&self) {
        self.cluster.network.heal_links(&self.list_others(&[]));
    }

    /// Calls `inspect` with the operations that started at or after `start_us`.
    pub fn inspect_events_since<T>(
        &self,
        start_us: u64,
        inspect: impl FnOnce(Vec<&Event>) -> T,
    ) -> T {
        self.recorder.inspect_events(|events| {
            let first = events.partition_point(|event| event.returned_us < start_us);
            inspect(events[first..].iter().filter(|event| event.invoked_us >= start_us).collect())
        })
    }

    /// Waits until each workload has delivered the output of an input that was sent after the call.
    pub async fn wait_for_progress(&self) -> anyhow::Result<()> {
        let start_us = self.recorder.read_time_us();
        let has_progress = |events: Vec<&Event>| {
            let (mut first_saved, mut last_delivered) = (HashMap::new(), HashMap::new());
            for event in events {
                match &event.observation {
                    // The other clients repeat earlier inputs.
                    Observation::Append { result: AppendResult::Saved { offset, .. }, .. }
                        if event.client == "rust-producer" =>
                    {
                        first_saved.entry(&event.key).or_insert(*offset);
                    }
                    Observation::Delivery { output } => {
                        last_delivered.insert(&event.key, output.input_offset);
                    }
                    _ => {}
                }
            }
            let has_new_output = |key| {
                first_saved.get(key).is_some_and(|saved| last_delivered.get(key) >= Some(saved))
            };
            self.recorder.list_keys().iter().all(has_new_output)
        };
        wait_until("every workload has a new output", async || {
            self.inspect_events_since(start_us, has_progress)
        })
        .await
    }

    /// Waits until the history has an answered state query, which a short scenario can lack.
    async fn wait_for_state_answer(&self) -> anyhow::Result<()> {
        let is_answer =
            |event: &Event| matches!(event.observation, Observation::State { answer: Ok(_), .. });
        wait_until("a state query is answered", async || {
            self.recorder.inspect_events(|events| events.iter().any(is_answer))
        })
        .await
    }

    /// Waits for progress, and for long enough that leases expire and elections end.
    pub async fn hold_fault(&self) -> anyhow::Result<()> {
        tokio::time::sleep(Duration::from_secs(3)).await;
        self.wait_for_progress().await
    }

    /// Freezes `nodes`, and resumes them when the others have taken over.
    pub async fn freeze_nodes(&self, nodes: &[NodeId]) -> anyhow::Result<()> {
        self.cluster.signal_nodes(nodes, Signal::STOP)?;
        self.hold_fault().await?;
        self.cluster.signal_nodes(nodes, Signal::CONT)?;
        self.wait_for_progress().await
    }

    /// Kills `nodes`, and restarts them when the others have taken over.
    pub async fn crash_nodes(&self, nodes: &[NodeId]) -> anyhow::Result<()> {
        self.cluster.kill_nodes(nodes)?;
        self.wait_for_progress().await?;
        self.cluster.start_nodes(nodes)?;
        self.wait_for_replicas().await
    }

    /// Blocks what `senders` send to `receivers` until the cluster has worked around it.
    pub async fn block_direction(
        &self,
        senders: &[NodeId],
        receivers: &[NodeId],
    ) -> anyhow::Result<()> {
        self.cluster.network.block_direction(senders, receivers);
        self.hold_fault().await?;
        self.heal_network();
        self.wait_for_progress().await
    }

    /// Runs `outage`, during which no output is promised. The limit on stalls restarts after it.
    pub async fn run_outage(
        &self,
        outage: impl AsyncFnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let start_us = self.recorder.read_time_us();
        outage().await?;
        self.outages_us.borrow_mut().push(start_us..self.recorder.read_time_us());
        Ok(())
    }

    /// Returns nothing for a node that does not answer.
    pub async fn list_replicas(&self, node: NodeId) -> Vec<ReplicaStatus> {
        let client = self.recorder.client.with_timeout(Duration::from_secs(1));
        let lanes = client.fetch_log_node_status(node).await.map(|status| status.lanes);
        lanes.unwrap_or_default().into_iter().flat_map(|lane| lane.replicas).collect()
    }

    /// Waits until `node` leads a shard, which it does again some time after a restart.
    pub async fn wait_until_leading(&self, node: NodeId) -> anyhow::Result<()> {
        let is_leader = |replica: &ReplicaStatus| {
            replica.group != GroupId::METADATA && replica.leader == Some(node)
        };
        wait_until(&format!("{node} leads a shard"), async || {
            self.list_replicas(node).await.iter().any(is_leader)
        })
        .await
    }

    /// Waits until each log node is a confirmed voter of each group.
    pub async fn wait_for_replicas(&self) -> anyhow::Result<()> {
        let group_count = self.recorder.client.get_cluster_map().shards.len() + 1;
        for node in self.cluster.list_nodes(Role::Log) {
            let is_voter = |replica: &&ReplicaStatus| {
                replica.unconfirmed_reason.is_none()
                    && replica.leader.is_some()
                    && replica.voters.contains(&node)
            };
            let has_all_replicas = async || {
                self.list_replicas(node).await.iter().filter(is_voter).count() == group_count
            };
            if let Err(error) =
                wait_until(&format!("{node} votes in each group"), has_all_replicas).await
            {
                return Err(error.context(format!("{:?}", self.list_replicas(node).await)));
            }
        }
        Ok(())
    }
}
