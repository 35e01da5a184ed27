//! The checks that follow the faults: progress and the recovery of every replica.

mod early_outage;
mod histories;

use std::time::Duration;

use rand::{RngExt, seq::SliceRandom};
use tailfold_client::core::Recipient;
use tailfold_protocol::{
    GroupId, NodeId, Role,
    cluster::ClusterMap,
    message::{Request, Response},
    metadata::{MetadataRequest, MetadataResponse},
    replication::ReplicaStatus,
};

use crate::{
    check::{AppendState, Violation, ensure, fail},
    faults::Repair,
    guest::Behavior,
    simulation::{MAX_STALL, Simulation},
    traffic::Traffic,
};

/// The time within which every replica must be repaired and placed as the cluster map says.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    pub fn compare_checkpoints(&mut self, node: NodeId) -> Result<(), Violation> {
        let (groups, disk) = (self.list_groups(), self.world.get_host(node).disk.clone());
        self.world.monitor.observe_checkpoints(&disk, &groups)
    }

    /// Requires a new input of every workload to reach every subscriber within promise 3's limit,
    /// unless the workload is paused. `verify_histories` requires a cause and an end for each pause.
    pub fn require_progress(&mut self) -> Result<(), Violation> {
        let deadline = self.world.scheduler.now + MAX_STALL;
        let mut probe_ids: Vec<Option<u64>> = vec![None; self.profile.workload_count];
        let mut paused_workloads = Vec::new();
        loop {
            self.retry_appends(Traffic::CLIENTS[0]);
            for (workload, probe_id) in probe_ids.iter_mut().enumerate() {
                if probe_id
                    .is_none_or(|id| self.history.appends[id as usize].state == AppendState::Failed)
                {
                    *probe_id = self
                        .append_inputs(Traffic::CLIENTS[1], workload, &[Behavior::EmitOnce])
                        .pop();
                }
            }
            let find_stalled_workload = |simulation: &Self| {
                (0..probe_ids.len()).filter(|workload| !paused_workloads.contains(workload)).find(
                    |workload| {
                        let offset = probe_ids[*workload]
                            .and_then(|id| simulation.history.find_output_of_input(id));
                        offset.is_none_or(|offset| {
                            !simulation.traffic.has_delivered(*workload, offset + 1)
                        })
                    },
                )
            };
            let skip_count = self.traffic.skip_count;
            self.run_for(POLL_INTERVAL)?;
            let Some(workload) = find_stalled_workload(self) else { return Ok(()) };
            let is_paused = self.is_reported_paused(workload)?;
            if self.traffic.skip_count > skip_count {
                // The outputs were trimmed before a subscriber had reconnected.
                probe_ids.fill(None);
            }
            if is_paused {
                paused_workloads.push(workload);
            } else if self.world.scheduler.now >= deadline {
                let shard = self.locate_shard(workload);
                let state = probe_ids[workload].map(|id| self.history.appends[id as usize].state);
                let problems = self.list_replica_problems()?;
                fail!(
                    Liveness,
                    "workload {workload} of shard {shard} stalled for {MAX_STALL:?} with its append {state:?}; {problems:?}"
                );
            }
        }
    }

    /// Lets the subscribers receive the known outputs, also those of paused workloads.
    pub fn wait_for_subscribers(&mut self) -> Result<(), Violation> {
        let have_received = |simulation: &Self| {
            let mut workloads = simulation.history.workloads.iter().enumerate();
            workloads.all(|(workload, history)| {
                history.tails.output.0 == 0
                    || simulation.traffic.has_delivered(workload, history.tails.output)
            })
        };
        // Outputs that were trimmed never arrive.
        let is_complete = self.run_until(MAX_STALL, have_received)? || self.traffic.skip_count > 0;
        ensure!(is_complete, Liveness, "a subscriber lacks an output after {MAX_STALL:?}");
        Ok(())
    }

    pub fn fetch_cluster_map(&mut self) -> Result<Option<ClusterMap>, Violation> {
        let request = Request::Metadata(MetadataRequest::GetClusterMap);
        Ok(
            match self.send_request(
                Recipient::Leader(GroupId::METADATA),
                request,
                Duration::from_secs(1),
            )? {
                Ok(Response::Metadata(MetadataResponse::ClusterMap(map))) => {
                    Some(ClusterMap::clone(&map))
                }
                _ => None,
            },
        )
    }

    /// Returns `None` if the node has no replica of `group` or does not answer.
    pub fn fetch_replica_status(
        &mut self,
        group: GroupId,
        node: NodeId,
    ) -> Result<Option<ReplicaStatus>, Violation> {
        let recipient = Recipient::Replica(group, node);
        Ok(match self.send_request(recipient, Request::GetLaneStatus, POLL_INTERVAL)? {
            Ok(Response::LaneStatus(status)) => {
                status.replicas.into_iter().find(|replica| replica.group == group)
            }
            _ => None,
        })
    }

    /// Describes each replica that is not a confirmed, intact voter of the desired membership.
    pub fn list_replica_problems(&mut self) -> Result<Vec<String>, Violation> {
        let map = self.fetch_cluster_map()?;
        let mut problems =
            Vec::from_iter(map.is_none().then(|| "the metadata group does not answer".to_owned()));
        let map = map.unwrap_or_else(|| ClusterMap::clone(&self.world.config.initial_map));
        for group in self.list_groups() {
            let mut placement =
                map.get_placement(group).expect("every group has a placement").replicas.clone();
            placement.sort();
            for node in &placement {
                let mut status = self.fetch_replica_status(group, *node)?;
                let is_healthy = status.as_mut().is_some_and(|status| {
                    status.voters.sort();
                    let is_intact =
                        status.unconfirmed_reason.is_none() && status.corruption.is_none();
                    let is_complete =
                        status.voters == placement && status.stalled_voters.is_empty();
                    is_intact && is_complete && status.leader.is_some()
                });
                let describe_status = |status: ReplicaStatus| {
                    let ReplicaStatus {
                        term, applied_index, unconfirmed_reason, corruption, ..
                    } = status;
                    let leader = status.leader.map(|leader| leader.index);
                    let voters: Vec<_> = status.voters.iter().map(|voter| voter.index).collect();
                    let reason = unconfirmed_reason.or(corruption).unwrap_or_default();
                    format!(
                        "term={term} leader={leader:?} voters={voters:?} applied_index={applied_index} {reason:.90}"
                    )
                };
                let description = status.map_or("no replica".to_owned(), describe_status);
                problems.extend(
                    (!is_healthy).then(|| format!("group {group} on {node}: {description}")),
                );
            }
        }
        Ok(problems)
    }

    pub fn require_convergence(&mut self) -> Result<(), Violation> {
        let deadline = self.world.scheduler.now + CONVERGENCE_TIMEOUT;
        loop {
            let problems = self.list_replica_problems()?;
            if problems.is_empty() {
                return self
                    .world
                    .list_nodes(Role::Log)
                    .into_iter()
                    .try_for_each(|node| self.compare_checkpoints(node));
            }
            ensure!(
                self.world.scheduler.now < deadline,
                Liveness,
                "no convergence in {CONVERGENCE_TIMEOUT:?}: {problems:?}"
            );
            self.run_for(5 * POLL_INTERVAL)?;
        }
    }

    /// Stops a minority of the log nodes and all agents but one, until [`Self::stop_faults`].
    /// Sometimes also restarts the other log processes, which must serve without the stopped ones.
    pub fn stop_minority(&mut self) -> Result<(), Violation> {
        // The size of a minority follows from placements that are in effect.
        let map = loop {
            let Some(map) = self.fetch_cluster_map()? else {
                fail!(Liveness, "the metadata group does not answer")
            };
            self.require_convergence()?;
            if self.fetch_cluster_map()?.is_some_and(|latest| latest.version == map.version) {
                break map;
            }
        };
        let placements = map.shards.iter().chain([&map.metadata_group]);
        let replica_count =
            placements.map(|group| group.replicas.len()).fold(map.replica_count.into(), usize::min);
        let random = &mut self.world.scheduler.random;
        let [mut log_nodes, mut agents] = [Role::Log, Role::Agent].map(|role| {
            let mut nodes: Vec<_> = map.list_nodes(role).map(|(node, _)| node).collect();
            nodes.shuffle(random);
            nodes
        });
        agents.sort_by_key(|agent| map.nodes[agent].is_draining);
        let remaining_log_nodes = log_nodes.split_off((replica_count - 1) / 2);
        for node in log_nodes.into_iter().chain(agents.split_off(1)) {
            tracing::info!(time = self.world.scheduler.now.0, %node, "stopping");
            let kind_count = if self.profile.is_targeted { 5 } else { 3 };
            match self.world.scheduler.random.random_range(0..kind_count) {
                0 => self.world.kill_process(node),
                1 => self.world.cut_power(node),
                2 => self.world.freeze_process(node),
                _ => self.block_random_paths(node),
            }
            self.faults.defer_repair(Repair::Resume(node));
            self.faults.defer_repair(Repair::Start(node));
        }
        if self.world.scheduler.random.random_bool(0.1) {
            // One more log node reaches no agent, so it must hand over the shards that it leads.
            let paths = self.block_paths(&remaining_log_nodes[..1], &agents, false);
            self.faults.defer_repair(Repair::UnblockPaths(paths));
        }
        for node in remaining_log_nodes {
            // A restart would expose latent damage, which makes this a second failed replica.
            if !self.faults.is_damaged(node) && self.world.scheduler.random.random_bool(0.2) {
                self.world.kill_process(node);
                self.start_node(node)?;
            }
        }
        Ok(())
    }
}
