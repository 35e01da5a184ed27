//! Compares each account's stored history with the reference, and replays it as an auditor does.

use std::time::Duration;

use tailfold_client::core::Recipient;
use tailfold_protocol::{
    DeploymentId, Error, InputOffset, OutputOffset,
    deployment::{Deployment, MigrationVerdict},
    message::{Request, Response},
    records::{InputBatch, OutputBatch, OutputBody},
    shard::{ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery, WorkloadRef},
};
use tailfold_runtime::Workload;

use super::{
    APP, MODULES,
    reference::{ExpectedOutput, Reference, Release},
};
use crate::{
    Variant,
    check::{Violation, ensure, fail},
    guest::Guests,
    simulation::{MAX_STALL, Simulation},
};

/// What the last comparison of all accounts covered.
#[derive(Clone, Copy, Default)]
pub struct OrderCounts {
    pub compared_output_count: u64,
    pub early_timer_count: u64,
    pub deferring_input_count: u64,
    /// The migrations between two timers, or between a timer and its input.
    pub divided_boundary_count: u64,
    pub skipped_timer_count: u64,
    pub redriven_timer_count: u64,
}

struct StoredHistory {
    info: WorkloadInfo,
    deployments: Vec<Deployment>,
    inputs: InputBatch,
    outputs: OutputBatch,
}

impl StoredHistory {
    /// Returns the deployment and the version of its module.
    fn get_deployment(&self, id: DeploymentId) -> (&Deployment, usize) {
        let deployment = &self.deployments[id.0 as usize - 1];
        let version =
            MODULES.iter().position(|module| module.source_hash == deployment.source_hash);
        (deployment, version.expect("the simulator deployed the module"))
    }

    fn fold_reference(&self, requires_order: bool) -> Reference {
        let get_release = |id| {
            let (deployment, version) = self.get_deployment(id);
            let release = Release::new(deployment, version);
            Release { has_ordered_timers: release.has_ordered_timers || requires_order, ..release }
        };
        let mut reference = Reference::new(get_release(self.info.initial_deployment));
        for input in self.list_inputs() {
            let boundaries =
                self.info.boundaries.iter().filter(|next| next.input_offset == input.offset);
            reference
                .fold_input(&input, boundaries.map(|next| (next, get_release(next.deployment))));
        }
        reference
    }

    fn list_inputs(&self) -> impl Iterator<Item = tailfold_protocol::records::InputRecord<'_>> {
        self.inputs.iter().flatten().take(self.info.position.next_input_offset.0 as usize)
    }

    /// Requires that one replay from the start reaches the position that the agents committed.
    fn verify_replay(&self) -> Result<(), Violation> {
        let load_program = |id| {
            let (deployment, version) = self.get_deployment(id);
            let runtime = &Guests::get_shared().runtime;
            runtime.load_program(deployment, &MODULES[version].bytes).expect("the guest compiles")
        };
        let mut workload = Workload::new(&load_program(self.info.initial_deployment))
            .expect("the host has memory");
        workload.set_key(self.info.key.as_str());
        workload.set_skips(&self.info.skips);
        let mut boundaries = self.info.boundaries.iter().peekable();
        for input in self.list_inputs() {
            while workload.get_position().next_input_offset == input.offset {
                while let Some(boundary) =
                    boundaries.next_if(|next| workload.is_at_boundary(next, &input))
                {
                    let verdict = workload.migrate_to(&load_program(boundary.deployment)).ok();
                    ensure!(
                        verdict == Some(MigrationVerdict::Migrated),
                        Audit,
                        "{boundary:?} replays as {verdict:?}"
                    );
                    workload.adopt_timers(boundary.starts_at, &input);
                }
                workload.run_transaction(&input, 0, &mut Vec::new()).expect("the host has memory");
            }
        }
        let position = workload.get_position();
        ensure!(
            position == self.info.position,
            Audit,
            "a replay ends at {position:?}: {:?}",
            self.info
        );
        Ok(())
    }
}

impl Simulation {
    /// Returns `None` if the data was trimmed.
    fn read_account(
        &mut self,
        key: &str,
        query: WorkloadQuery,
    ) -> Result<Option<ShardResponse>, Violation> {
        let leader = Recipient::Leader(self.world.config.initial_map.locate_shard(APP, key));
        let workload = WorkloadRef::Key { app: APP, key: key.into() };
        let request = Request::Shard(ShardRequest::Read { workload, query: query.clone() });
        match self.send_request(leader, request, MAX_STALL)? {
            Ok(Response::Shard(response)) => Ok(Some(response)),
            Err(Error::Trimmed { .. }) if self.profile.short_audit_horizon.is_some() => Ok(None),
            other => fail!(Liveness, "{query:?} of account {key} returned {other:?}"),
        }
    }

    /// Returns `None` if the account has no input, or if a part of its history was trimmed.
    fn read_history(&mut self, key: &str) -> Result<Option<StoredHistory>, Violation> {
        let Some(ShardResponse::Workload(Some(info))) =
            self.read_account(key, WorkloadQuery::Describe)?
        else {
            return Ok(None);
        };
        let (mut inputs, mut outputs) = (InputBatch::default(), OutputBatch::default());
        let (limit, wait) = (u32::MAX, Duration::ZERO);
        while let from = InputOffset(inputs.iter().count() as u64)
            && from < info.input_tail
        {
            let Some(ShardResponse::Inputs(batch)) =
                self.read_account(key, WorkloadQuery::Inputs { from, limit })?
            else {
                return Ok(None);
            };
            inputs.0.extend(batch.0);
        }
        while let from = OutputOffset(outputs.iter().count() as u64)
            && from < info.position.output_tail
        {
            let Some(ShardResponse::Outputs(batch)) =
                self.read_account(key, WorkloadQuery::Outputs { from, limit, wait })?
            else {
                return Ok(None);
            };
            outputs.0.extend(batch.0);
        }
        let shard = self.world.config.initial_map.locate_shard(APP, key);
        match self.require_response(
            shard,
            Request::Shard(ShardRequest::ListDeployments { app: APP, after: None }),
        )? {
            Response::Shard(ShardResponse::Deployments(deployments)) => {
                Ok(Some(StoredHistory { info: *info, deployments, inputs, outputs }))
            }
            _ => fail!(Durability, "shard {shard} does not list its deployments"),
        }
    }

    /// Returns the account's outputs other than rejections, or `None` like [`Self::read_history`].
    pub(super) fn read_output_data(
        &mut self,
        key: &str,
    ) -> Result<Option<Vec<Vec<u8>>>, Violation> {
        Ok(self.read_history(key)?.map(|history| {
            Vec::from_iter(history.outputs.iter().flatten().filter_map(|output| {
                let OutputBody::Data(data) = output.body else { return None };
                Some(data.to_vec())
            }))
        }))
    }

    /// Requires that the account's outputs are those of the reference. Its timers have all fired.
    pub(super) fn verify_order(&mut self, key: &str) -> Result<(), Violation> {
        let Some(history) = self.read_history(key)? else { return Ok(()) };
        crate::authors::check_authors(key, &history.inputs, self.requires_authors())?;
        history.verify_replay()?;
        let info = &history.info;
        let outputs = history.outputs.iter().flatten().take(info.position.output_tail.0 as usize);
        let actual: Vec<_> = outputs.map(ExpectedOutput::from).collect();
        if self.profile.variant == Variant::UnorderedTimers {
            let has_other_results = history.fold_reference(true).has_other_results(&actual);
            ensure!(!has_other_results, Outputs, "the results of account {key} depend on lag");
        }
        let reference = history.fold_reference(false);
        let expected = &reference.outputs;
        let mut indexes = 0..expected.len().max(actual.len());
        if let Some(index) = indexes.find(|index| expected.get(*index) != actual.get(*index)) {
            let (expected, actual) = (expected.get(index), actual.get(index));
            fail!(
                Outputs,
                "output {index} of account {key} is {actual:?}, expected {expected:?}: {info:?}"
            );
        }
        let counts = &mut self.transfers.order_counts;
        counts.compared_output_count += actual.len() as u64;
        counts.early_timer_count += reference.early_timer_count;
        counts.redriven_timer_count += reference.redriven_timer_count;
        counts.deferring_input_count += reference.deferring_input_count;
        counts.divided_boundary_count +=
            info.boundaries.iter().filter(|boundary| boundary.timer_count > 0).count() as u64;
        counts.skipped_timer_count +=
            info.skips.iter().filter_map(|skip| skip.timer_index).count() as u64;
        Ok(())
    }
}
