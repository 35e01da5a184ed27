//! Turns what the dispatcher receives from agents into commands.

use tailfold_dispatch::AgentProposals;
use tailfold_protocol::{
    AppId, DeploymentId, InputOffset, MonotonicTime, NodeId, WorkloadIndex,
    agent::Placement,
    pause::Revision,
    step::{SnapshotPart, StepBatch},
};
use tailfold_shard_state::Command;

use crate::{backlog_digests::BacklogDigests, proposals::Proposals};

pub(crate) struct AgentCommands<'a> {
    pub proposals: &'a mut Proposals,
    pub backlog_digests: &'a mut BacklogDigests,
}

impl AgentProposals for AgentCommands<'_> {
    fn push_steps(
        &mut self,
        agent: NodeId,
        steps: StepBatch,
        get_input_tail: &dyn Fn(WorkloadIndex) -> InputOffset,
    ) {
        let steps = self.backlog_digests.hold_steps(agent, steps, get_input_tail);
        if !steps.is_empty() {
            self.proposals.push_command(Command::Steps { agent, steps });
        }
    }

    fn push_snapshot_part(&mut self, agent: NodeId, workload: WorkloadIndex, part: SnapshotPart) {
        self.proposals.push_command(Command::Snapshot { agent, workload, part });
    }

    fn report_invalid_module(
        &mut self,
        workload: WorkloadIndex,
        revision: Revision,
        deployment: DeploymentId,
        reason: String,
    ) {
        self.proposals.push_command(Command::InvalidModule {
            workload,
            revision,
            deployment,
            reason,
        });
    }

    fn report_wrong_state(&mut self, workload: WorkloadIndex) {
        self.proposals.push_command(Command::PauseWrongState { workload });
    }

    fn set_placement(&mut self, placement: Placement) {
        self.proposals.push_command(Command::SetPlacement(placement));
    }

    fn get_queued_bytes(&self) -> usize {
        self.proposals.get_queued_agent_bytes() + self.backlog_digests.get_waiting_bytes()
    }

    fn has_delayed_steps(&self, now: MonotonicTime, app: AppId) -> bool {
        self.proposals.has_delayed_steps(now, app)
    }
}
