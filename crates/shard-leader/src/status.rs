//! Descriptions of a shard and its workloads.

use std::collections::BTreeSet;

use tailfold_dispatch::Dispatcher;
use tailfold_flow_control::{Isolation, Tenant};
use tailfold_protocol::{
    AppId, Timestamp, WorkloadIndex,
    pause::ApplicationStatus,
    shard::{ShardStatus, WorkloadInfo},
    throttle::{Throttle, ThrottledResource},
};
use tailfold_service::Context;
use tailfold_shard_state::ShardState;

use crate::{
    batch_waits::BatchWaits, latency::LatencyRecorder, proposals::Proposals, relay::Relay,
    scans::WorkloadSummary, subscriptions::Subscriptions, usage::UsageRecorder,
};

pub struct Describer<'a, 'b> {
    pub context: &'a Context<'b>,
    pub latency: &'a LatencyRecorder,
    pub usage: &'a UsageRecorder,
    pub summary: &'a WorkloadSummary,
    pub subscriptions: &'a Subscriptions,
    pub isolation: &'a Isolation,
    pub state: &'a ShardState,
    pub dispatcher: &'a Dispatcher,
    pub relay: &'a Relay,
    pub proposals: &'a Proposals,
    pub batch_waits: &'a BatchWaits,
}

impl Describer<'_, '_> {
    /// Returns the start of the horizon now. The committed one lags while the shard is idle.
    pub fn get_horizon_start(&self) -> Timestamp {
        let (consensus, now) = (&self.context.consensus, self.context.now);
        let time = consensus.get_majority_time(now).unwrap_or_default();
        self.state.predict_horizon_start(time, consensus.is_time_confirmed(now, time))
    }

    pub fn describe_workload(&self, index: WorkloadIndex) -> Option<WorkloadInfo> {
        let workload = self.state.get_workload(index)?;
        let (owner, standby) = self.dispatcher.get_assignment(index, workload.app);
        Some(WorkloadInfo {
            app: workload.app,
            key: workload.key.to_string(),
            index,
            input_tail: workload.input_tail,
            position: workload.position,
            initial_deployment: workload.initial_deployment,
            boundaries: workload.boundaries.clone(),
            snapshot_offset: workload.snapshots.latest_offset,
            delta_offset: (workload.snapshots.delta_chain.as_ref())
                .map_or_else(Default::default, |chain| chain.get_head()),
            last_progress_at: workload.last_progress_at,
            shard_time: self.get_shard_time(),
            wait: self.find_input_wait(index),
            cost: self.describe_cost(index, workload.app),
            pause: self.state.find_pause(index),
            deletion: self.state.find_deletion(workload),
            held_from: (self.state.find_hold_start(workload.app, &workload.key))
                .map(|start| start.time),
            next_timer_deadline: workload.find_next_deadline(),
            skips: workload.list_skips().to_vec(),
            open_faults: workload.get_faults().list_open().to_vec(),
            closed_fault_offset: workload.get_faults().get_closed_offset(),
            untracked_fault_range: workload.get_faults().get_untracked_range(),
            has_newer_deployment: self
                .state
                .get_releases(workload.app)
                .select_target(&workload.key)
                .id
                > workload.position.deployment
                && self.state.find_deletion(workload).is_none(),
            owner,
            standby,
            log_leader: self.context.node,
            log_replicas: self
                .context
                .consensus
                .list_voters()
                .iter()
                .map(|voter| voter.get_node())
                .collect(),
        })
    }

    pub fn describe_application(&self, app: AppId) -> ApplicationStatus {
        let effects = self.relay.describe_effects(self, app);
        ApplicationStatus { effects, ..self.state.describe_application(app) }
    }

    pub fn describe_shard(&self) -> ShardStatus {
        let (state, counters) = (self.state, self.state.counters);
        let apps = (0..state.deployments.len() as u32).map(AppId);
        let WorkloadSummary { max_snapshot_lag, oldest_snapshot_at, .. } = *self.summary;
        ShardStatus {
            producer_warnings: state.kafka.warnings.clone(),
            shard_time: state.time,
            horizon_start: state.horizon_start,
            retention: state.retention,
            applications: apps.clone().map(|app| self.describe_application(app)).collect(),
            deployments: apps.map(|app| state.get_latest_deployment(app)).collect(),
            workload_count: (state.workloads.len() - state.tables.len()) as u64,
            input_count: counters.input_count,
            processed_input_count: counters.processed_input_count,
            output_count: state.next_output_sequence.0,
            rejection_count: counters.rejection_count,
            refused_step_count: counters.refused_step_count,
            divergence_count: counters.divergence_count,
            last_divergence_at: counters.last_divergence_at,
            failed_migration_count: counters.failed_migration_count,
            latency_counts: self.latency.bucket_counts.clone(),
            max_snapshot_lag,
            oldest_snapshot_age: state
                .time
                .duration_since(oldest_snapshot_at.unwrap_or(state.time)),
            agents: self.dispatcher.list_agents(),
            starting_agents: self.dispatcher.list_starting_agents(),
            hedge_count: self.dispatcher.get_counters().hedge_count,
            move_count: self.dispatcher.get_counters().move_count,
            degradations: self.dispatcher.list_degradations(),
            throttles: self.list_throttles(),
            lagging_workloads: self.list_lagging(),
            waits: Some(self.list_waits()),
            load: Some(self.describe_load().into()),
            restore_pause: self.describe_restore_pause(),
        }
    }

    fn list_lagging(&self) -> Vec<WorkloadInfo> {
        let WorkloadSummary { lagging, progress, .. } = self.summary;
        let oldest_inputs = progress.values().flat_map(|progress| &progress.oldest_input);
        let indexes: BTreeSet<_> =
            lagging.iter().chain(oldest_inputs).map(|(_, index)| *index).collect();
        let waiting =
            indexes.into_iter().filter(|index| self.state.workloads[*index].has_waiting_inputs());
        let mut lagging: Vec<_> = waiting
            .filter_map(|index| self.describe_workload(index))
            .filter(|info| info.pause.is_none())
            .collect();
        lagging.sort_by_key(|info| info.last_progress_at);
        lagging
    }

    fn list_throttles(&self) -> Vec<Throttle> {
        let (now, node, state) = (self.context.now.monotonic, self.context.node, self.state);
        let mut tenants: BTreeSet<_> = self.subscriptions.list_stalled_tenants(now).collect();
        tenants.extend(self.isolation.shares.list_throttled_tenants(now));
        let describe_tenant =
            |tenant: Tenant| tenant.describe_throttle(node, self.context.cluster_map);
        let mut throttles: BTreeSet<_> = tenants.into_iter().map(describe_tenant).collect();
        throttles.extend(self.dispatcher.throttles.list_throttles(now));
        let mut add_throttle =
            |resource, app| throttles.insert(Throttle { resource, app, token: None, node });
        for app in (0..state.deployments.len() as u32).map(AppId) {
            if state.find_workload_refusal(app).is_some() {
                add_throttle(ThrottledResource::Workloads, Some(app));
            }
        }
        if self.isolation.is_memory_exhausted() {
            add_throttle(ThrottledResource::Memory, None);
        }
        throttles.into_iter().collect()
    }
}
