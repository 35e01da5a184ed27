//! The periodic scans of a shard's slots: eviction and load measurement.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, WorkloadIndex};

use super::{Scope, table::Slots};

/// An unassigned instance stays this long, in case its workload returns.
const RELEASED_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REPORTED_WORKLOADS: usize = 4;

impl Slots {
    /// Evicts the instances that were idle for too long or last used before `cutoff`, and adds
    /// the last use and the size of each remaining one to `instances`.
    pub fn evict_instances(
        &mut self,
        scope: &mut Scope<'_>,
        cutoff: MonotonicTime,
        instances: &mut Vec<(MonotonicTime, u64)>,
    ) {
        let idle_timeout = Duration::from_millis(scope.host.config.idle_timeout_ms);
        for entry in &mut self.0 {
            let Some(slot) = entry else { continue };
            let (used_at, idle_duration) = (slot.used_at, scope.now.duration_since(slot.used_at));
            if slot.role.is_none()
                && (used_at < cutoff || idle_duration >= RELEASED_TIMEOUT.min(idle_timeout))
            {
                slot.evict(scope);
                *entry = None;
            } else if slot.is_idle() && (used_at < cutoff || idle_duration >= idle_timeout) {
                slot.evict(scope);
            } else if let Some(instance) = slot.get_instance() {
                instance.journal.shrink_buffers();
                instances.push((used_at, instance.workload.get_memory_bytes() as u64));
            }
        }
    }

    /// Returns the costliest owned workloads with their fold time since the last call.
    pub fn take_hottest(&mut self) -> Vec<(WorkloadIndex, u64)> {
        let mut hottest: Vec<_> = (self.iter_mut())
            .map(|slot| {
                (slot.index, std::mem::take(&mut slot.load_ns) * u64::from(slot.is_owner()))
            })
            .filter(|(_, load_ns)| *load_ns > 0)
            .collect();
        hottest.sort_unstable_by_key(|(index, load_ns)| (std::cmp::Reverse(*load_ns), *index));
        hottest.truncate(MAX_REPORTED_WORKLOADS);
        hottest
    }
}
