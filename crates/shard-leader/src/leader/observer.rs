//! A leader's reactions to the entries that it applies.

use tailfold_protocol::{
    AppId, NodeId, OutputSequence, Timestamp, WorkloadIndex,
    records::{InputRecord, OutputRecord},
    relay::ReceiverLoad,
    shard::ShardResponse,
    step::{Step, StepVerdict},
};
use tailfold_service::Context;
use tailfold_shard_state::{
    ApplyObserver, CommandResult, SnapshotRefusal, Workload, fingerprint_workload,
};

use super::Leader;
use crate::{
    proposals::{Waiter, credit::measure_receiver_load},
    reads::WaitCondition,
};

/// Routes the effects of an applied entry to the parts of a leader.
pub(super) struct LeaderObserver<'a, 'b> {
    pub leader: &'a mut Leader,
    pub context: &'a mut Context<'b>,
    pub applied_at: Timestamp,
}

impl ApplyObserver for LeaderObserver<'_, '_> {
    #[inline]
    fn prefetch_workload(&self, index: WorkloadIndex) {
        self.leader.dispatcher.prefetch_workload(index);
        self.leader.latency.prefetch_workload(index);
    }

    #[inline]
    fn handle_input(&mut self, index: WorkloadIndex, workload: &Workload, input: &InputRecord<'_>) {
        self.leader.proposals.speculative_inputs.record_applied_input(index, input);
        if input.offset.0 == 0 {
            let condition =
                WaitCondition::Creation(fingerprint_workload(workload.app, &workload.key));
            self.leader.reads.notify_waiting(self.context.now.monotonic, condition);
        }
        // The timestamp of an imported input is not the time of its arrival.
        if !workload.is_paused() && !input.is_imported() {
            self.leader.latency.record_input(index, input);
        }
        self.leader.dispatcher.handle_input(index, workload, input);
    }

    #[inline]
    fn handle_output(
        &mut self,
        workload: &Workload,
        sequence: OutputSequence,
        commit_time_ms: u64,
        output: &OutputRecord<'_>,
    ) {
        self.leader.subscriptions.handle_output(workload, sequence, commit_time_ms, output);
    }

    #[inline]
    fn handle_step(
        &mut self,
        agent: NodeId,
        step: &Step<'_>,
        verdict: StepVerdict,
        workload: &Workload,
    ) {
        self.leader.latency.record_verdict(self.context.now.monotonic, step, verdict);
        if verdict == StepVerdict::Committed {
            self.leader.latency.record_committed_step(step, self.applied_at);
            self.leader
                .reads
                .notify_waiting(self.context.now.monotonic, WaitCondition::Output(step.workload));
            self.leader.live_queries.handle_commit(step.workload, &workload.position);
            let next_input_offset = workload.position.next_input_offset;
            while let Some(read) =
                self.leader.calls.take_processed(step.workload, next_input_offset)
            {
                self.leader.reads.push_ready(read);
            }
        }
        self.leader.backlog_digests.record_verdict(step.workload, verdict, workload);
        self.leader.dispatcher.handle_step(agent, step, verdict, workload);
    }

    fn handle_revision(&mut self, index: WorkloadIndex, workload: &Workload) {
        self.leader.latency.discard_sample(index);
        self.leader.dispatcher.handle_revision(index, workload);
    }

    fn handle_snapshot(
        &mut self,
        agent: NodeId,
        index: WorkloadIndex,
        verdict: Result<(), SnapshotRefusal>,
        workload: &Workload,
    ) {
        self.leader.dispatcher.handle_snapshot(agent, index, verdict, workload);
    }

    fn handle_chunk(&mut self, agent: NodeId, workload: &Workload, size_bytes: usize) {
        self.leader.dispatcher.handle_chunk(agent, workload, size_bytes);
    }

    fn handle_fired_timers(&mut self, app: AppId) {
        self.leader.timer_scheduler.record_applied_batch(app);
    }

    fn handle_result(&mut self, result: CommandResult<'_>) {
        let response = match result {
            CommandResult::TimeAdvanced => None,
            CommandResult::Kafka(result) => Some(result.map(Box::new).map(ShardResponse::Kafka)),
            CommandResult::Delivered(receiver, mut receipt) => {
                if receipt.receiver_load == ReceiverLoad::Normal {
                    let backlog = self.leader.dispatcher.get_backlog(receiver);
                    receipt.receiver_load = measure_receiver_load(backlog);
                }
                Some(Ok(ShardResponse::Delivered(receipt)))
            }
            CommandResult::Imported(result) => Some(result.map(ShardResponse::Imported)),
            CommandResult::Redriven(result) => Some(result.map(ShardResponse::Origins)),
            CommandResult::ProducerOpened(producer) => Some(Ok(ShardResponse::Producer(producer))),
            CommandResult::Appended(result) => Some(result.cloned().map(ShardResponse::Appended)),
        };
        match (self.leader.proposals.pop_waiter(), response) {
            (Waiter::Request(requester), Some(response)) => {
                requester.send_shard_result(self.context, response);
            }
            (Waiter::Read(read), None) => self.leader.reads.push_ready(*read),
            (Waiter::Access(waiter), None) => self.leader.committed_access_waiters.push(waiter),
            (Waiter::Nobody, None) => {}
            _ => unreachable!("results arrive in the order of their waiters"),
        }
    }
}
