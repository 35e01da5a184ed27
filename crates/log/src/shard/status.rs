//! Descriptions of a shard and its workloads.

use tailfold_protocol::{
    AppId, Timestamp, WorkloadIndex,
    shard::{ShardStatus, WorkloadInfo},
};

use super::{
    dispatch::Dispatcher, latency::LatencyRecorder, state::ShardState, workload::Workload,
};
use crate::service::Context;

const MAX_LAGGING_WORKLOADS: usize = 10;
const MAX_LISTED_WORKLOADS: u32 = 4096;

pub struct Describer<'a, 'b> {
    pub context: &'a Context<'b>,
    pub latency: &'a LatencyRecorder,
    pub state: &'a ShardState,
    pub dispatcher: &'a Dispatcher,
}

impl Describer<'_, '_> {
    /// Returns the start of the horizon now. The committed one lags while the shard is idle.
    pub fn get_horizon_start(&self) -> Timestamp {
        let now = self.context.consensus.get_majority_time(self.context.now).unwrap_or_default();
        now.saturating_sub(self.state.retention.audit_horizon).max(self.state.horizon_start)
    }

    pub fn describe_workload(&self, index: WorkloadIndex) -> Option<WorkloadInfo> {
        let workload = self.state.get_workload(index)?;
        let (owner, standby) = self.dispatcher.get_assignment(index);
        let majority_time = self.context.consensus.get_majority_time(self.context.now);
        Some(WorkloadInfo {
            app: workload.app,
            key: workload.key.to_string(),
            index,
            input_tail: workload.input_tail,
            position: workload.position,
            initial_deployment: workload.initial_deployment,
            boundaries: workload.boundaries.clone(),
            snapshot_offset: workload.snapshots.latest_offset,
            last_progress_at: workload.last_progress_at,
            // The committed time stands still in a shard whose agents are all down.
            shard_time: majority_time.unwrap_or_default().max(self.state.time),
            owner,
            standby,
            log_leader: self.context.node,
            log_replicas: self.context.consensus.list_voters(),
        })
    }

    pub fn list_workloads(
        &self,
        app: AppId,
        key_prefix: &str,
        start: WorkloadIndex,
        limit: u32,
    ) -> Vec<WorkloadInfo> {
        (self.state.workloads.iter_from(start))
            .filter(|(_, workload)| workload.app == app && workload.key.starts_with(key_prefix))
            .take(limit.min(MAX_LISTED_WORKLOADS) as usize)
            .filter_map(|(index, _)| self.describe_workload(index))
            .collect()
    }

    pub fn describe_shard(&self) -> ShardStatus {
        let (state, counters) = (self.state, self.state.counters);
        let apps = (0..state.deployments.len() as u32).map(AppId);
        let get_snapshot_lag =
            |w: &Workload| w.position.next_input_offset.0 - w.snapshots.latest_offset.0;
        let oldest_snapshot_at = (self.enumerate_workloads().map(|(_, workload)| workload))
            .filter(|workload| get_snapshot_lag(workload) > 0)
            .map(|workload| workload.snapshots.latest_at)
            .min();
        ShardStatus {
            shard_time: state.time,
            horizon_start: state.horizon_start,
            retention: state.retention,
            deployments: apps.map(|app| state.get_latest_deployment(app)).collect(),
            workload_count: state.workloads.len() as u64,
            input_count: counters.input_count,
            processed_input_count: counters.processed_input_count,
            output_count: state.next_output_sequence.0,
            rejection_count: counters.rejection_count,
            refused_step_count: counters.refused_step_count,
            divergence_count: counters.divergence_count,
            last_divergence_at: counters.last_divergence_at,
            failed_migration_count: counters.failed_migration_count,
            latency_counts: self.latency.bucket_counts.clone(),
            max_snapshot_lag: self
                .enumerate_workloads()
                .map(|(_, w)| get_snapshot_lag(w))
                .max()
                .unwrap_or(0),
            oldest_snapshot_age: state
                .time
                .duration_since(oldest_snapshot_at.unwrap_or(state.time)),
            agents: self.dispatcher.list_agents(),
            hedge_count: self.dispatcher.get_counters().hedge_count,
            move_count: self.dispatcher.get_counters().move_count,
            throttles: self
                .dispatcher
                .throttles
                .list_throttles(self.context.now.monotonic)
                .collect(),
            lagging_workloads: self.list_lagging(),
        }
    }

    fn list_lagging(&self) -> Vec<WorkloadInfo> {
        let mut lagging: Vec<_> = (self.enumerate_workloads())
            .filter(|(_, workload)| workload.has_waiting_inputs())
            .map(|(index, workload)| (workload.last_progress_at, index))
            .collect();
        lagging.sort_unstable();
        lagging.truncate(MAX_LAGGING_WORKLOADS);
        lagging.into_iter().filter_map(|(_, index)| self.describe_workload(index)).collect()
    }

    fn enumerate_workloads(&self) -> impl Iterator<Item = (WorkloadIndex, &Workload)> {
        self.state.workloads.iter_from(WorkloadIndex(0))
    }
}
