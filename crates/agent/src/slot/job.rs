//! Lends a workload's instance to a job of the guest pool.

use tailfold_protocol::InputOffset;
use tailfold_runtime::RuntimeError;

use super::{InstanceState, Slot};
use crate::{
    guest_pool::{FlowKey, Tier},
    host::{Completion, JobResult},
    inputs::InputRun,
    instance::{FoldCost, WorkloadInstance},
    shard::Scope,
};

impl Slot {
    fn get_flow_key(&self, tier: Tier) -> FlowKey {
        FlowKey { tier, app: self.app, is_new: self.committed.offset == InputOffset(0) }
    }

    /// Returns whether the slot may call [`Self::spawn_job`]. Otherwise the pool runs it later.
    pub(super) fn request_thread(&mut self, scope: &mut Scope<'_>, tier: Tier) -> bool {
        let (key, address) = (self.get_flow_key(tier), (scope.port.shard, self.index));
        let can_start = scope.host.guest_pool.can_start_job(key, address);
        if !can_start && !std::mem::replace(&mut self.flags.awaits_thread[tier as usize], true) {
            scope.host.guest_pool.add_waiter(scope.now, key, address);
        }
        can_start
    }

    /// Runs `job`, which owns the instance and the inputs below `end` until it returns.
    pub(super) fn spawn_job(
        &mut self,
        scope: &mut Scope<'_>,
        tier: Tier,
        end: InputOffset,
        job: impl FnOnce() -> Result<(Box<WorkloadInstance>, FoldCost, Option<InputRun>), RuntimeError>
        + Send
        + 'static,
    ) {
        let (shard, workload, flow) = (scope.port.shard, self.index, self.get_flow_key(tier));
        assert!(
            matches!(self.instance, InstanceState::Absent | InstanceState::Restoring(_)),
            "workload {workload} already has an instance or a job"
        );
        let job_id = scope.host.allocate_job_id();
        self.instance =
            InstanceState::InJob { job_id, end, committed_at_start: self.committed.offset };
        self.account_bytes(scope);
        scope.host.guest_pool.record_start(scope.now, flow);
        scope.host.spawn_job(scope.host.guest_pool.select_job_class(flow), move || {
            let result = JobResult::Returned { job_id, flow, result: job() };
            Completion::Workload { shard, workload, result }
        });
    }

    pub fn handle_job_result(&mut self, scope: &mut Scope<'_>, result: JobResult) {
        match (result, &self.instance) {
            (JobResult::Encoded(snapshot), _) => self.upload_snapshot(scope, snapshot),
            (
                JobResult::Returned { job_id, result, .. },
                InstanceState::InJob { job_id: expected_id, committed_at_start, .. },
            ) if job_id == *expected_id => {
                let committed_at_start = *committed_at_start;
                let result = result.map(|(instance, cost, run)| {
                    // A busy standby is always one job behind the committed position.
                    if run.is_some() && instance.get_offset() >= committed_at_start {
                        self.send_ready_notice(scope);
                    }
                    if run.is_some() {
                        self.is_next_input_long = cost.wasted_ns > 0;
                    }
                    self.instance = InstanceState::Present(instance);
                    run.into_iter().for_each(|run| self.inputs.insert_run(run));
                    cost
                });
                self.record_fold(scope, result);
            }
            (JobResult::Returned { result, .. }, _) => {
                scope.host.discarded_instances.extend(result.map(|(instance, ..)| *instance))
            }
        }
    }
}
