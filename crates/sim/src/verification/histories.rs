//! Reads each workload's history back, and replays it as an auditor does.

use std::time::Duration;

use rand::RngExt;
use tailfold_agent::StateOrigin;
use tailfold_client::core::Recipient;
use tailfold_protocol::{
    DeploymentId, Error, InputOffset, OutputOffset,
    delta::DeltaBatch,
    deployment::Deployment,
    message::{Request, Response},
    shard::{ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery},
};
use tailfold_runtime::{Program, Workload};

use super::POLL_INTERVAL;
use crate::{
    check::{ReferenceRun, StateMonitor, Violation, ensure, fail},
    guest::Guests,
    simulation::{MAX_STALL, Simulation},
    traffic::{APP, Traffic},
};

impl Simulation {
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
            if let Some(pause) = &info.pause {
                self.remedy_pause(workload, &info, pause)?;
            }
            self.run_for(POLL_INTERVAL)?;
        }
    }

    pub fn fetch_deployments(&mut self, workload: usize) -> Result<Vec<Deployment>, Violation> {
        let shard = self.locate_shard(workload);
        match self.require_response(
            shard,
            Request::Shard(ShardRequest::ListDeployments { app: APP, after: None }),
        )? {
            Response::Shard(ShardResponse::Deployments(deployments)) => Ok(deployments),
            _ => fail!(Durability, "shard {shard} does not list its deployments"),
        }
    }

    /// Repeats the whole comparison if an append with an unknown outcome is saved during it.
    fn verify_logs(&mut self, workload: usize) -> Result<Audit, Violation> {
        loop {
            let info = self.wait_until_processed(workload)?;
            // The limit exceeds every log of a run, and the size of a log is far below a response's.
            let (limit, wait) = (u32::MAX, Duration::ZERO);
            let mut from = InputOffset(0);
            while from < info.input_tail
                && let Some(ShardResponse::Inputs(batch)) =
                    self.read_workload(workload, WorkloadQuery::Inputs { from, limit })?
            {
                let key = &self.traffic.keys[workload];
                crate::authors::check_authors(key, &batch, self.requires_authors())?;
                from = from + batch.iter().count() as u64;
            }
            let mut from = OutputOffset(0);
            while from < info.position.output_tail
                && let Some(ShardResponse::Outputs(batch)) =
                    self.read_workload(workload, WorkloadQuery::Outputs { from, limit, wait })?
            {
                from = from + batch.iter().count() as u64;
            }
            let deployments = self.fetch_deployments(workload)?;
            match ReferenceRun::check_history(&self.history, workload, &info, &deployments) {
                Err(_) if self.wait_until_processed(workload)?.input_tail > info.input_tail => {}
                result => return Ok(Audit { workload, reference: result?, info, deployments }),
            }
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
            let audit = self.verify_logs(workload)?;
            self.history.workloads[workload].state_change_offsets.clear();
            let (totals, counts) =
                (&mut self.history.removal_counts, audit.reference.removal_counts);
            totals.declared_count += counts.declared_count;
            totals.suffix_count += counts.suffix_count;
            // The horizon can pass the chosen offset during an attempt.
            let has_replayed =
                (0..10).map(|_| self.replay_past_state(&audit)).find(|result| *result != Ok(false));
            ensure!(
                has_replayed.transpose()?.is_some(),
                Audit,
                "the horizon of workload {workload} is not replayable"
            );
        }
        if self.profile.variant.has_transfers() {
            self.verify_transfers()?;
        }
        if self.profile.variant.has_accounts() {
            self.verify_accounts()?;
        }
        if self.profile.variant.has_payments() {
            self.verify_payments()?;
        }
        if self.profile.variant.has_imports() {
            self.verify_imports()?;
        }
        if self.profile.variant.has_tables() {
            self.verify_tables()?;
        }
        self.verify_kafka_clients()?;
        let request = Request::Shard(ShardRequest::GetStatus);
        for shard in self.world.config.initial_map.list_shards() {
            if let Response::Shard(ShardResponse::Status(status)) =
                self.require_response(shard, request.clone())?
            {
                self.history.divergence_counts.insert(shard, status.divergence_count);
                ensure!(
                    status.divergence_count == 0
                        || self.profile.variant.get_agent_defect().is_some(),
                    Outputs,
                    "an agent of shard {shard} diverged: {status:?}"
                );
            }
        }
        Ok(())
    }

    /// Returns the latest stored state at or before `offset`, or `None` if it was just trimmed.
    fn restore_instance(
        &mut self,
        audit: &Audit,
        offset: InputOffset,
    ) -> Result<Option<Workload>, Violation> {
        let Audit { workload, info, .. } = audit;
        let Some(ShardResponse::Snapshot(snapshot)) =
            self.read_workload(*workload, WorkloadQuery::SnapshotAtOrBefore { offset })?
        else {
            return Ok(None);
        };

        let mut chunks = Vec::new();
        for offset in snapshot.iter().flat_map(|snapshot| snapshot.chunk_offsets.clone()) {
            let Some(ShardResponse::Bytes(chunk)) =
                self.read_workload(*workload, WorkloadQuery::Chunk { offset })?
            else {
                return Ok(None);
            };
            chunks.push(chunk);
        }
        let instance = match &snapshot {
            Some(snapshot) => Workload::restore(
                &audit.load_program(snapshot.manifest.running_deployment),
                &snapshot.manifest,
                &chunks,
            ),
            None => Workload::new(&audit.load_program(info.initial_deployment)),
        };
        let mut instance = match instance {
            Ok(instance) => instance,
            Err(error) => {
                fail!(Audit, "{snapshot:?} of workload {workload} does not restore: {error}")
            }
        };
        StateMonitor::observe_state(&mut instance, StateOrigin::Snapshot);
        Ok(Some(instance))
    }

    /// Returns every stored delta that ends after `start`.
    fn read_deltas(&mut self, audit: &Audit, start: InputOffset) -> Result<DeltaBatch, Violation> {
        let (mut deltas, mut after, through) =
            (DeltaBatch::default(), start, audit.info.delta_offset);
        while after < through
            && let Some(ShardResponse::Deltas(page)) =
                self.read_workload(audit.workload, WorkloadQuery::Deltas { after, through })?
            && let Some(last) = page.iter().flatten().last()
        {
            after = last.end.next_input_offset;
            deltas.0.extend_from_slice(&page.0);
        }
        Ok(deltas)
    }

    /// Replays to an offset inside the horizon as an auditor does. Returns false if data that it
    /// needs was trimmed or thinned meanwhile.
    fn replay_past_state(&mut self, audit: &Audit) -> Result<bool, Violation> {
        let Audit { workload, info, reference, .. } = audit;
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
        let Some(mut instance) = self.restore_instance(audit, offset)? else { return Ok(false) };
        instance.set_skips(&info.skips);
        let is_from_snapshot = instance.get_position().next_input_offset > InputOffset(0);
        let deltas = self.read_deltas(audit, instance.get_position().next_input_offset)?;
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
                check_deltas(&mut instance, &deltas)?;
                for boundary in
                    info.boundaries.iter().filter(|boundary| boundary.input_offset == input.offset)
                {
                    instance
                        .replay_migration(&audit.load_program(boundary.deployment))
                        .expect("the host has memory");
                }
                instance.apply_input(&input, 0, &mut Vec::new()).expect("the host has memory");
            }
        }
        let actual = instance.run_query(&[]).ok();
        let expected = reference.states[offset.0 as usize].hash.to_le_bytes();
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
        self.history.restored_snapshot_count += u64::from(is_from_snapshot);
        Ok(true)
    }
}

/// Applies each of `deltas` whose range has the offset of `instance` to a copy of it.
fn check_deltas(instance: &mut Workload, deltas: &DeltaBatch) -> Result<(), Violation> {
    let offset = instance.get_position().next_input_offset;
    for delta in deltas.iter().flatten().filter(|delta| delta.applies_at(offset)) {
        let snapshot = instance.capture_snapshot().encode();
        let mut copy =
            Workload::restore_tracked(instance.get_program(), &snapshot.manifest, &snapshot.chunks)
                .expect("the host has memory");
        if let Err(error) = copy.apply_delta(&delta) {
            fail!(States, "{delta:?} does not apply at offset {offset}: {error}");
        }
        StateMonitor::observe_state(&mut copy, StateOrigin::Deltas);
    }
    StateMonitor::check_states()
}

struct Audit {
    workload: usize,
    info: WorkloadInfo,
    deployments: Vec<Deployment>,
    reference: ReferenceRun,
}

impl Audit {
    fn load_program(&self, id: DeploymentId) -> Program {
        let guests = Guests::get_shared();
        let deployment = &self.deployments[id.0 as usize - 1];
        let module = guests.get_module(guests.find_version(deployment.module_hash));
        guests.runtime.load_program(deployment, &module.bytes).expect("the guest compiles")
    }
}
