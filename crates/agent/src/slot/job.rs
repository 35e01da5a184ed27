//! Lends a workload's instance to a job of the guest pool.

use tailfold_protocol::InputOffset;
use tailfold_runtime::RuntimeError;

use super::{InstanceState, Queue, Slot};
use crate::{
    guest_pool::{FlowKey, JobRequest, Tier},
    host::{Completion, JobOutput, JobResult},
    inputs::InputRun,
    instance::{FoldCost, WorkloadInstance},
    scope::Scope,
};

impl Slot {
    fn build_job_request(&self, tier: Tier, credit_bytes: usize) -> JobRequest {
        let (is_new, priority) = (self.committed.offset == InputOffset(0), self.get_priority());
        JobRequest { flow: FlowKey { tier, app: self.app, is_new, priority }, credit_bytes }
    }

    pub(super) fn can_start_job(&self, scope: &Scope<'_>, tier: Tier, credit_bytes: usize) -> bool {
        scope.host.guest_pool.can_start_job(
            self.build_job_request(tier, credit_bytes),
            (scope.port.shard, self.index),
            scope.host.memory.get_free_bytes(),
        )
    }

    /// Admits a call of [`Self::spawn_job`] that allocates about `credit_bytes`. After `None`, the
    /// pool runs the slot later.
    pub(super) fn request_job(
        &mut self,
        scope: &mut Scope<'_>,
        tier: Tier,
        credit_bytes: usize,
    ) -> Option<JobRequest> {
        let request = self.build_job_request(tier, credit_bytes);
        let can_start = self.can_start_job(scope, tier, credit_bytes);
        if !can_start && self.flags.insert(Queue::Thread(tier), request.flow.priority) {
            scope.host.guest_pool.add_waiter(scope.now, request, (scope.port.shard, self.index));
        }
        can_start.then_some(request)
    }

    /// Runs `job`, which owns the instance and the inputs below `end` until it returns.
    pub(super) fn spawn_job(
        &mut self,
        scope: &mut Scope<'_>,
        request: JobRequest,
        end: InputOffset,
        job: impl FnOnce() -> Result<(Box<WorkloadInstance>, FoldCost, Option<InputRun>), RuntimeError>
        + Send
        + 'static,
    ) {
        assert!(
            matches!(self.instance, InstanceState::Absent | InstanceState::Restoring(_)),
            "workload {} already has an instance or a job",
            self.index
        );
        let job_id = self.submit_job(scope, request, || {
            job().map(|(instance, cost, run)| JobOutput::Instance(instance, cost, run))
        });
        self.instance = InstanceState::InJob { job_id, end, ready_point: self.get_ready_point() };
        self.account_bytes(scope);
    }

    /// Runs `job`, which [`Self::request_job`] has admitted, and returns its id.
    pub(super) fn submit_job(
        &mut self,
        scope: &mut Scope<'_>,
        request: JobRequest,
        job: impl FnOnce() -> Result<JobOutput, RuntimeError> + Send + 'static,
    ) -> u64 {
        let (shard, workload, job_id) =
            (scope.port.shard, self.index, scope.host.allocate_job_id());
        scope.host.guest_pool.record_start(scope.now, request);
        let is_fold = std::mem::take(&mut self.load.is_job_measured);
        let clock = scope.host.read_cpu_time;
        scope.host.spawn_guest_job(request.flow, move || {
            let measurement = clock.map(|read_cpu_time| (read_cpu_time, read_cpu_time()));
            let result = job();
            let cpu_time = measurement.map(|(read_cpu_time, start)| read_cpu_time() - start);
            let result = JobResult::Returned { job_id, request, result, cpu_time, is_fold };
            Completion::Workload { shard, workload, result }
        });
        job_id
    }

    pub fn handle_job_result(&mut self, scope: &mut Scope<'_>, result: JobResult) {
        let (job_id, result, cpu_time, is_fold) = match result {
            JobResult::Encoded(snapshot) => return self.upload_snapshot(scope, snapshot),
            JobResult::Returned { job_id, result, cpu_time, is_fold, .. } => {
                (job_id, result, cpu_time, is_fold)
            }
        };
        let is_current = match &self.instance {
            InstanceState::InJob { job_id: expected_id, .. } => job_id == *expected_id,
            InstanceState::Restoring(restore) => restore.is_waiting_for_job(job_id),
            InstanceState::Absent | InstanceState::Present(_) => false,
        };
        match (result, &mut self.instance) {
            (
                Ok(JobOutput::Instance(instance, cost, run)),
                &mut InstanceState::InJob { ready_point, .. },
            ) if is_current => {
                if !is_fold || instance.get_point() <= self.committed {
                    scope.host.recovery_cpu_time += cpu_time.unwrap_or_default();
                }
                // A busy standby is always one job behind the committed position.
                if run.is_some() && instance.get_point() >= ready_point {
                    self.send_ready_notice(scope);
                }
                if run.is_some() {
                    self.is_next_input_long = cost.wasted_ns > 0;
                }
                self.instance = InstanceState::Present(instance);
                run.into_iter().for_each(|run| self.inputs.insert_run(run));
                self.record_fold(scope, Ok(cost), cpu_time.filter(|_| is_fold));
            }
            (Ok(JobOutput::Decoder(decoder)), InstanceState::Restoring(restore)) if is_current => {
                scope.host.recovery_cpu_time += cpu_time.unwrap_or_default();
                restore.return_decoder(decoder);
            }
            (Err(error), _) if is_current => self.record_fold(scope, Err(error), None),
            (Ok(JobOutput::Instance(instance, ..)), _) => {
                scope.host.discarded_instances.push(*instance)
            }
            (Ok(JobOutput::Decoder(decoder)), _) => scope.host.drop_in_job(decoder),
            (Err(_), _) => {}
        }
    }
}
