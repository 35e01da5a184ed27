//! Accounts for a slot's memory, and frees it.

use std::time::Duration;

use tailfold_protocol::{AppId, InputOffset};

use super::{InstanceState, Residency, Slot};
use crate::{
    inputs::InputQueue,
    memory::{Footprint, Pressure},
    scope::Scope,
};

/// An unassigned instance stays this long, in case its workload returns.
const RELEASED_TIMEOUT: Duration = Duration::from_secs(30);
/// An instance's own fields and the buffers of its uncommitted results.
const INSTANCE_OVERHEAD_BYTES: usize = 2 << 10;
/// The entries of one pending timer in both of its indexes, whose nodes can be half empty.
const TIMER_BYTES: usize = 160;

/// With its queue of inputs, its position and its queue entries.
const SLOT_BYTES: usize = 2 * size_of::<Slot>();

impl Slot {
    pub(super) fn discard_instance(&mut self, scope: &mut Scope<'_>) {
        match std::mem::replace(&mut self.instance, InstanceState::Absent) {
            InstanceState::Present(instance) => scope.host.discarded_instances.push(*instance),
            InstanceState::Restoring(restore) => restore.cancel(scope, self.app, self.index),
            InstanceState::Absent | InstanceState::InJob { .. } => {}
        }
        self.next_boundary_offset = InputOffset(0);
        (self.snapshot.captured, self.snapshot.is_deferred) = (None, false);
        (self.has_committed, self.is_next_input_long, self.is_awaiting_resend) =
            (false, false, false);
    }

    /// Frees the instance and the buffers. An assignment remains.
    pub fn evict(&mut self, scope: &mut Scope<'_>) {
        self.discard_instance(scope);
        self.inputs = InputQueue::default();
        self.deltas.clear_queue();
        self.account_bytes(scope);
    }

    /// Evicts an instance that was restored for bulk work once that has committed. A wake-up of
    /// many workloads then displaces no instance of a live workload.
    pub(super) fn end_probation(&mut self, scope: &mut Scope<'_>) {
        if self.residency == Residency::Probation
            && self.is_owner()
            && self.is_idle()
            && !(self.snapshot.is_requested
                || self.is_taking_snapshot()
                || self.has_requested_standby)
            && self.get_instance().is_some()
        {
            self.evict(scope);
            self.residency = Residency::AfterProbation;
        }
    }

    /// No planned move waits for such a slot.
    fn is_ready_standby(&self) -> bool {
        self.role.is_some_and(|role| !role.is_owner) && !self.is_ready_notice_due
    }

    /// A standby that has left its memory to the owners discards what it receives,
    /// until the memory is free again or it has a new assignment.
    pub(super) fn update_standby_suspension(&mut self, scope: &mut Scope<'_>) {
        self.deltas.is_standby_suspended = self.deltas.is_standby_suspended
            && self.is_ready_standby()
            && scope.host.memory.is_near_eviction(self.app);
        if self.deltas.is_standby_suspended {
            self.evict(scope);
        }
    }

    /// Frees the instance and the buffers, and removes the slot from its application's account.
    pub fn close_account(&mut self, scope: &mut Scope<'_>) {
        self.evict(scope);
        let footprint = std::mem::take(&mut self.footprint);
        scope.host.memory.replace_footprint(self.app, footprint, Footprint::default());
    }

    /// Updates the application's totals in the shard and in the agent.
    #[inline]
    pub(super) fn account_bytes(&mut self, scope: &mut Scope<'_>) {
        if let InstanceState::Present(instance) = &mut self.instance {
            instance.read_cpu_time = scope.host.read_cpu_time;
        }
        let (mut restore_bytes, mut unallocated_bytes) = (0, 0);
        let (instance_bytes, result_bytes) = match &self.instance {
            InstanceState::Present(instance) => {
                let instance_bytes = INSTANCE_OVERHEAD_BYTES
                    + instance.workload.estimate_resident_bytes()
                    + instance.workload.get_timers().get_count() * TIMER_BYTES;
                let result_bytes = instance.results.get_size_bytes();
                // Results that are not being sent are a cache, like the instance.
                match self.can_send_results() {
                    true => (instance_bytes, result_bytes),
                    false => (instance_bytes + result_bytes, 0),
                }
            }
            // A job cannot trim the results, whose committed part must not hold back other slots.
            InstanceState::InJob { .. } => {
                (self.footprint.instance_bytes + self.footprint.restore_bytes, 0)
            }
            InstanceState::Restoring(restore) => {
                let footprint = restore.estimate_footprint();
                restore_bytes = INSTANCE_OVERHEAD_BYTES + footprint.restore_bytes;
                unallocated_bytes = footprint.unallocated_bytes;
                (footprint.instance_bytes, 0)
            }
            InstanceState::Absent => {
                restore_bytes =
                    self.role.map_or(0, |_| scope.fetcher.get_reserved_bytes(self.index));
                (0, 0)
            }
        };
        let (usage, input_bytes) = (scope.usage.get_mut(self.app), self.inputs.get_size_bytes());
        assert!(
            usage.result_bytes >= self.accounted_result_bytes
                && usage.input_bytes >= self.footprint.input_bytes,
            "the usage of application {} omits workload {}",
            self.app,
            self.index
        );
        usage.result_bytes = usage.result_bytes + result_bytes - self.accounted_result_bytes;
        self.accounted_result_bytes = result_bytes;
        // A long chain of deltas must not displace the inputs of other workloads.
        let slot_bytes = SLOT_BYTES + self.deltas.get_size_bytes();
        let footprint =
            Footprint { slot_bytes, instance_bytes, unallocated_bytes, restore_bytes, input_bytes };
        if footprint != self.footprint {
            usage.input_bytes = usage.input_bytes + input_bytes - self.footprint.input_bytes;
            scope.host.memory.replace_footprint(self.app, self.footprint, footprint);
            self.footprint = footprint;
        }
    }

    /// Evicts the instance after a timeout, or if its application exceeds its share of the memory
    /// and it was not used since the last call (the CLOCK algorithm). Only the application
    /// `victim` can also lose instances that are in use. Returns whether the slot must remain.
    pub fn sweep(&mut self, scope: &mut Scope<'_>, victim: Option<AppId>) -> bool {
        let idle_timeout = Duration::from_millis(scope.host.config.idle_timeout_ms);
        let idle_duration = scope.now.duration_since(self.used_at);
        let is_unused = std::mem::replace(&mut self.swept_at, scope.now) > self.used_at;
        let pressure = scope.host.memory.get_pressure(self.app);
        let has_deltas =
            self.get_instance().is_some_and(|instance| instance.workload.is_tracking());
        if has_deltas && pressure > Pressure::None && self.is_ready_standby() {
            self.deltas.is_standby_suspended = true;
            self.evict(scope);
        }
        if self.deltas.is_standby_suspended && self.is_ready_standby() {
            return true;
        }
        // Evicting an application's only instance would repeat its restore for every input.
        let is_forced = pressure == Pressure::EvictsBusy
            && victim == Some(self.app)
            && scope.host.memory.get_footprint(self.app).instance_bytes
                > self.footprint.instance_bytes;
        let is_surplus =
            (is_forced || (is_unused && pressure > Pressure::None)) && !self.is_taking_snapshot();
        let is_removed = match self.role {
            None => {
                pressure > Pressure::None || idle_duration >= RELEASED_TIMEOUT.min(idle_timeout)
            }
            Some(_) => is_surplus && self.is_idle(),
        };
        // The next input would wait for the restore that the standby is there to avoid.
        let is_slow_to_restore = (self.get_instance()).is_some_and(|instance| {
            instance
                .schedule
                .is_slow_to_restore(&scope.host.config, instance.workload.is_tracking())
        });
        let is_evicted = match self.is_idle() {
            true => is_surplus || (idle_duration >= idle_timeout && !is_slow_to_restore),
            false => is_surplus && is_forced && self.has_committed && self.get_instance().is_some(),
        };
        if is_removed {
            self.close_account(scope);
        } else if is_evicted {
            self.evict(scope);
            self.residency = Residency::Normal;
        } else if let Some(instance) = self.get_instance().filter(|_| !is_unused) {
            instance.results.shrink_buffers();
        }
        !is_removed
    }
}
