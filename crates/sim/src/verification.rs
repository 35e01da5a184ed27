//! The checks that follow the faults: recovery, complete histories, and audit replays.

use std::time::Duration;

use rand::{RngExt, seq::SliceRandom};
use tailfold_client::core::Recipient;
use tailfold_protocol::{
    DeploymentId, Error, GroupId, InputOffset, NodeId, OutputOffset, Role,
    cluster::ClusterMap,
    deployment::Deployment,
    message::{Request, Response},
    metadata::{MetadataRequest, MetadataResponse},
    replication::ReplicaStatus,
    shard::{ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery},
};
use tailfold_runtime::Workload;

use crate::{
    check::{AppendState, ReferenceRun, Violation, ensure, fail},
    guest::{Behavior, Guests},
    simulation::{MAX_STALL, Simulation},
    traffic::{APP, Traffic},
};

/// The time within which every replica must be repaired and placed as the cluster map says.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    pub fn compare_checkpoints(&mut self, node: NodeId) -> Result<(), Violation> {
        let (groups, disk) = (self.list_groups(), self.world.get_host(node).disk.clone());
        self.world.monitor.observe_checkpoints(&disk, &groups)
    }

    /// Requires a new input of every workload to reach every subscriber within promise 3's limit.
    pub fn require_progress(&mut self) -> Result<(), Violation> {
        let deadline = self.world.scheduler.now + MAX_STALL;
        let mut probe_ids: Vec<Option<u64>> = vec![None; self.profile.workload_count];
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
                (0..probe_ids.len()).find(|workload| {
                    let offset = probe_ids[*workload]
                        .and_then(|id| simulation.history.find_output_of_input(id));
                    offset.is_none_or(|offset| {
                        !simulation.traffic.has_delivered(*workload, offset + 1)
                    })
                })
            };
            let skip_count = self.traffic.skip_count;
            self.run_for(POLL_INTERVAL)?;
            let Some(workload) = find_stalled_workload(self) else { return Ok(()) };
            if self.traffic.skip_count > skip_count {
                // The outputs were trimmed before a subscriber had reconnected.
                probe_ids.fill(None);
            }
            if self.world.scheduler.now >= deadline {
                let (shard, state) = (
                    self.locate_shard(workload),
                    probe_ids[workload].map(|id| self.history.appends[id as usize].state),
                );
                let problems = self.list_replica_problems()?;
                fail!(
                    Liveness,
                    "workload {workload} of shard {shard} stalled for {MAX_STALL:?} with its append {state:?}; {problems:?}"
                );
            }
        }
    }

    fn fetch_cluster_map(&mut self) -> Result<Option<ClusterMap>, Violation> {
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
                let result = self.send_request(
                    Recipient::Replica(group, *node),
                    Request::GetLaneStatus,
                    POLL_INTERVAL,
                )?;
                let mut status = match result {
                    Ok(Response::LaneStatus(status)) => {
                        status.replicas.into_iter().find(|replica| replica.group == group)
                    }
                    _ => None,
                };
                let is_healthy = status.as_mut().is_some_and(|status| {
                    status.voters.sort();
                    let is_intact =
                        status.unconfirmed_reason.is_none() && status.corruption.is_none();
                    is_intact && status.leader.is_some() && status.voters == placement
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

    /// Permanently stops a minority of the log nodes and all agents but one. Sometimes also kills
    /// and restarts the other log processes, which must then serve without the stopped ones.
    pub fn stop_minority(&mut self) -> Result<(), Violation> {
        let Some(map) = self.fetch_cluster_map()? else {
            fail!(Liveness, "the metadata group does not answer")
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
            tracing::info!(time = self.world.scheduler.now.0, %node, "stopping permanently");
            match self.world.scheduler.random.random_range(0..3) {
                0 => self.world.kill_process(node),
                1 => self.world.cut_power(node),
                _ => self.world.freeze_process(node),
            }
        }
        if self.world.scheduler.random.random_bool(0.1) {
            // One more log node reaches no agent, so it must hand over the shards that it leads.
            self.block_paths(&remaining_log_nodes[..1], &agents, false);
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

    /// Returns `None` if the data was trimmed.
    fn read_workload(
        &mut self,
        workload: usize,
        query: WorkloadQuery,
    ) -> Result<Option<ShardResponse>, Violation> {
        let (read, request) = self.prepare_read(workload, query.clone());
        let result =
            self.send_request(Recipient::Leader(self.locate_shard(workload)), request, MAX_STALL)?;
        self.observe_read(&read, &result)?;
        match result {
            Ok(Response::Shard(response)) => Ok(Some(response)),
            Err(Error::Trimmed { .. })
                if self.profile.short_audit_horizon.is_some()
                    || matches!(query, WorkloadQuery::Chunk { .. }) =>
            {
                Ok(None)
            }
            other => fail!(Liveness, "{query:?} of workload {workload} returned {other:?}"),
        }
    }

    fn wait_until_processed(&mut self, workload: usize) -> Result<WorkloadInfo, Violation> {
        let deadline = self.world.scheduler.now + MAX_STALL;
        loop {
            let Some(ShardResponse::Workload(Some(info))) =
                self.read_workload(workload, WorkloadQuery::Describe)?
            else {
                fail!(Durability, "workload {workload} does not exist");
            };
            if info.position.next_input_offset == info.input_tail {
                return Ok(*info);
            }
            ensure!(
                self.world.scheduler.now < deadline,
                Liveness,
                "inputs stay unprocessed: {info:?}"
            );
            self.run_for(POLL_INTERVAL)?;
        }
    }

    /// Reads every workload's retained history and compares it with the reference.
    pub fn verify_histories(&mut self) -> Result<(), Violation> {
        let deadline = self.world.scheduler.now + 3 * MAX_STALL;
        while let Some(id) = self.history.find_unresolved_append() {
            ensure!(
                self.world.scheduler.now < deadline,
                Liveness,
                "the append of input {id} does not complete"
            );
            self.retry_appends(Traffic::CLIENTS[0]);
            self.run_for(POLL_INTERVAL)?;
        }
        for workload in 0..self.profile.workload_count {
            let info = self.wait_until_processed(workload)?;
            // The limit exceeds every log of a run, and the size of a log is far below a response's.
            let (limit, wait) = (u32::MAX, Duration::ZERO);
            let mut from = InputOffset(0);
            while from < info.input_tail
                && let Some(ShardResponse::Inputs(batch)) =
                    self.read_workload(workload, WorkloadQuery::Inputs { from, limit })?
            {
                from = from + batch.iter().count() as u64;
            }
            let mut from = OutputOffset(0);
            while from < info.position.output_tail
                && let Some(ShardResponse::Outputs(batch)) =
                    self.read_workload(workload, WorkloadQuery::Outputs { from, limit, wait })?
            {
                from = from + batch.iter().count() as u64;
            }
            let shard = self.locate_shard(workload);
            let request = Request::Shard(ShardRequest::ListDeployments { app: APP });
            let Response::Shard(ShardResponse::Deployments(deployments)) =
                self.require_response(shard, request)?
            else {
                fail!(Durability, "shard {shard} does not list its deployments");
            };
            let reference =
                ReferenceRun::check_history(&self.history, workload, &info, &deployments)?;
            let audit = Audit { workload, info, deployments, reference };
            // The horizon can pass the chosen offset during an attempt.
            let has_replayed =
                (0..10).map(|_| self.replay_past_state(&audit)).find(|result| *result != Ok(false));
            ensure!(
                has_replayed.transpose()?.is_some(),
                Audit,
                "the horizon of workload {workload} is not replayable"
            );
        }
        let request = Request::Shard(ShardRequest::GetStatus);
        for shard in self.world.config.initial_map.list_shards() {
            if let Response::Shard(ShardResponse::Status(status)) =
                self.require_response(shard, request.clone())?
            {
                ensure!(
                    status.divergence_count == 0,
                    Outputs,
                    "an agent of shard {shard} diverged: {status:?}"
                );
            }
        }
        Ok(())
    }

    /// Replays to an offset inside the horizon as an auditor does. Returns false if data that it
    /// needs was trimmed or thinned meanwhile.
    fn replay_past_state(&mut self, audit: &Audit) -> Result<bool, Violation> {
        let Audit { workload, info, deployments, reference } = audit;
        let Some(ShardResponse::Offset(first)) =
            self.read_workload(*workload, WorkloadQuery::OffsetAtTime { time: None })?
        else {
            fail!(Audit, "workload {workload} does not report the start of its horizon");
        };
        let random_offset = InputOffset(
            self.world
                .scheduler
                .random
                .random_range(first.min(info.input_tail).0..=info.input_tail.0),
        );
        let offset = self.world.scheduler.draw_item(&[first.min(info.input_tail), random_offset]);
        let Some(ShardResponse::Snapshot(snapshot)) =
            self.read_workload(*workload, WorkloadQuery::SnapshotAtOrBefore { offset })?
        else {
            return Ok(false);
        };
        let guests = Guests::get_shared();
        let load_program = |id: DeploymentId| {
            let deployment = &deployments[id.0 as usize - 1];
            let module = guests.get_module(guests.find_version(deployment.module_hash));
            guests.runtime.load_program(deployment, &module.bytes).expect("the guest compiles")
        };
        let mut chunks = Vec::new();
        for offset in snapshot.iter().flat_map(|snapshot| snapshot.chunk_offsets.clone()) {
            let Some(ShardResponse::Bytes(chunk)) =
                self.read_workload(*workload, WorkloadQuery::Chunk { offset })?
            else {
                return Ok(false);
            };
            chunks.push(chunk);
        }
        let instance = match &snapshot {
            Some(snapshot) => Workload::restore(
                &load_program(snapshot.manifest.running_deployment),
                &snapshot.manifest,
                &chunks,
            ),
            None => Workload::new(&load_program(info.initial_deployment)),
        };
        let mut instance = match instance {
            Ok(instance) => instance,
            Err(error) => {
                fail!(Audit, "{snapshot:?} of workload {workload} does not restore: {error}")
            }
        };
        while let from = instance.get_position().next_input_offset
            && from < offset
        {
            let limit = (offset.0 - from.0) as u32;
            let Some(ShardResponse::Inputs(batch)) =
                self.read_workload(*workload, WorkloadQuery::Inputs { from, limit })?
            else {
                return Ok(false);
            };
            for input in batch.iter().flatten() {
                for boundary in
                    info.boundaries.iter().filter(|boundary| boundary.input_offset == input.offset)
                {
                    instance
                        .migrate_to(&load_program(boundary.deployment))
                        .expect("the host has memory");
                }
                instance.apply_input(&input, 0, &mut Vec::new()).expect("the host has memory");
            }
        }
        let (actual, expected) =
            (instance.run_query(&[]).ok(), reference.states[offset.0 as usize].hash.to_le_bytes());
        ensure!(
            actual.as_deref() == Some(&expected),
            Audit,
            "workload {workload} at offset {offset} is {actual:?}, expected {expected:?}"
        );
        let position = instance.get_position();
        ensure!(
            offset < info.input_tail || position == info.position,
            Audit,
            "a replay ends at {position:?}: {info:?}"
        );
        self.history.restored_snapshot_count += u64::from(snapshot.is_some());
        Ok(true)
    }
}

struct Audit {
    workload: usize,
    info: WorkloadInfo,
    deployments: Vec<Deployment>,
    reference: ReferenceRun,
}
