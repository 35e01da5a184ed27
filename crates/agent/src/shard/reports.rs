//! Adds an agent's measurements to its reports to one shard's leader.

use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex,
    agent::{AgentLoad, Load, Notice, Utilization},
    machine::Network,
    throttle::ThrottledResource,
    version::FormatVersion,
};

use super::{Shard, table::Slots};
use crate::{
    load::{WaitingWork, WorkloadView, WorkloadViews},
    load_meter::is_load_urgent,
};

impl WorkloadViews for Slots {
    fn find_view(&mut self, index: WorkloadIndex) -> Option<WorkloadView<'_>> {
        let slot = self.find_slot(index)?;
        let (waiting_offsets, memory_bytes) =
            (slot.get_waiting_offsets(), slot.get_instance_bytes());
        Some(WorkloadView { app: slot.app, load: &mut slot.load, waiting_offsets, memory_bytes })
    }
}

impl Shard {
    pub fn measure_waiting_work(&mut self, now: MonotonicTime) -> WaitingWork {
        self.shard_load.measure_waiting_work(now, &mut self.slots)
    }

    /// Adds `load` to the next report, and makes that due if the leader needs it at once.
    pub fn report_load(&mut self, now: MonotonicTime, load: AgentLoad, is_tick: bool) {
        let has_usage = is_tick || self.shard_load.is_period_full();
        if has_usage {
            self.port.report.usage = self.shard_load.end_period(now, &mut self.slots).map(Box::new);
        }
        self.port.report.load = Some(load);
        if has_usage || is_load_urgent(&load, &self.shard_load.reported_load) {
            (self.port.is_report_due, self.shard_load.reported_load) = (true, load);
        }
    }

    /// Reports `utilization`, the applications in `busy`, and those that this shard throttles.
    pub fn report_utilization(
        &mut self,
        network: &dyn Network,
        utilization: Utilization,
        busy: &[(AppId, Option<ThrottledResource>)],
    ) {
        if !self.has_leader {
            return;
        }
        self.port.push_notice(Notice::Utilization(utilization));
        // A leader of release 0.4 would take an agent without this notice for idle.
        if network.get_wire_version(self.port.main) < FormatVersion::V5 {
            let total = utilization.fold_time.permille.saturating_mul(1000);
            self.port.push_notice(Notice::Load(Load { total, hottest: Vec::new() }));
        }
        let throttles = self.queues.list_throttles().map(|(app, resource)| (app, Some(resource)));
        for (app, throttled) in busy.iter().copied().chain(throttles) {
            self.port.push_notice(Notice::Busy { app, throttled });
        }
    }
}
