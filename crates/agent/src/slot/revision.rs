//! Follows the shard's decisions about how a workload's unprocessed inputs are folded.

use std::time::Duration;

use tailfold_protocol::{
    DeploymentId, InputOffset,
    agent::{Assignment, Notice},
};

use super::{InstanceState, Slot, WakeCondition};
use crate::scope::Scope;

/// A notice is lost with its connection or its leader.
const INVALID_MODULE_NOTICE_INTERVAL: Duration = Duration::from_secs(1);

impl Slot {
    /// Discards what the assignment's revision invalidates. A revision can change how any input is
    /// folded that was not committed under the previous one, and the initial deployment too.
    pub(super) fn adopt_revision(&mut self, scope: &mut Scope<'_>, assignment: &Assignment) {
        if self.revision == assignment.revision {
            return;
        }
        (self.revision, self.retry_at) = (assignment.revision, scope.now);
        self.skips = assignment.skips.as_slice().into();
        match &mut self.instance {
            InstanceState::Present(instance)
                if (InputOffset(1).into()..=self.committed).contains(&instance.get_point()) =>
            {
                instance.workload.set_skips(&self.skips);
            }
            _ => self.discard_instance(scope),
        }
    }

    /// Tells the leader if one of `deployments`, which the slot waits for, can never be loaded.
    pub(super) fn wait_for_modules(
        &mut self,
        scope: &mut Scope<'_>,
        deployments: &[DeploymentId],
    ) -> WakeCondition {
        let invalid = deployments.iter().find_map(|deployment| {
            let (_, key) = scope.catalog.get(&(self.app, *deployment))?;
            Some((*deployment, scope.host.find_invalid_module(key)?.to_owned()))
        });
        let Some((deployment, reason)) = invalid else { return WakeCondition::Retry };
        if self.committed.offset >= self.input_tail {
            return WakeCondition::Event;
        }
        let (workload, revision) = (self.index, self.revision);
        scope.port.push_notice(Notice::InvalidModule { workload, revision, deployment, reason });
        self.retry_at = scope.now + INVALID_MODULE_NOTICE_INTERVAL;
        WakeCondition::Retry
    }
}
