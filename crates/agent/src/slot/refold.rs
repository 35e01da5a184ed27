//! Has the [refolder](crate::refold) verify the deltas from which an instance continues to fold.

use super::{InstanceState, Slot};
use crate::{
    instance::WorkloadInstance,
    refold::{RefoldPlan, RefoldVerdict},
    scope::Scope,
};
use tailfold_protocol::AppId;

/// Returns whether `instance` has unverified deltas, and the agent has the memory to refold them.
#[inline]
pub(super) fn is_awaiting_refold(
    scope: &Scope<'_>,
    app: AppId,
    instance: &WorkloadInstance,
) -> bool {
    let (workload, memory) = (&instance.workload, &scope.host.memory);
    workload.get_unverified_tail().is_some()
        && !memory.is_near_eviction(app)
        && memory.get_free_bytes() >= 2 * workload.estimate_resident_bytes()
}

impl Slot {
    /// A standby leaves the refold to the owner, whose next delta has the result, unless it takes the
    /// snapshots.
    #[inline]
    pub(super) fn plan_refold(&mut self, scope: &mut Scope<'_>) {
        let is_owner = self.is_owner();
        let InstanceState::Present(instance) = &mut self.instance else { return };
        if instance.workload.get_unverified_tail().is_none() {
            return;
        } else if let Some(offset) = self.deltas.confirmed_offset.take() {
            instance.workload.confirm_deltas(offset);
        }
        let is_blocking = self.snapshot.is_deferred;
        // The comparison with the committed position shows that the tail belongs to the shard's history.
        if (is_owner || is_blocking)
            && self.unverified.is_none()
            && is_awaiting_refold(scope, self.app, instance)
            && let Some(tail) = instance.workload.get_unverified_tail()
        {
            let tables = scope.get_table_view(self.app).clone();
            let build_plan = || RefoldPlan {
                tail: tail.clone(),
                app: self.app,
                key: self.key.clone(),
                tables,
                initial_deployment: self.initial_deployment,
                boundaries: self.boundaries.clone(),
                skips: self.skips.clone(),
                size_bytes: instance.workload.estimate_resident_bytes(),
            };
            let address = (scope.port.shard, self.index);
            scope.host.refolder.request_refold(address, is_blocking, build_plan);
        }
    }

    pub fn handle_refold_verdict(&mut self, scope: &mut Scope<'_>, verdict: &RefoldVerdict) {
        match verdict {
            RefoldVerdict::Settled(offset) => self.deltas.confirmed_offset = Some(*offset),
            RefoldVerdict::Mismatch(_) => {
                self.distrust_deltas(scope);
                self.evict(scope);
            }
        }
    }
}
