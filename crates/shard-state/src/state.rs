//! A shard's replicated state, apart from the records in its store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, DeploymentId, OutputSequence, Timestamp, WorkloadIndex, agent::Placement,
    backup::Period, cluster::Retention, deployment::Deployment, records::WorkloadRefusal,
    restore_pause::RestorePause, version::FormatVersion,
};
use tailfold_storage::GroupStore;

use crate::{
    control::ApplicationControl,
    effects::Channels,
    kafka::KafkaState,
    lineage::{Lineage, OutputRange},
    output_times::OutputTimes,
    producers::Producers,
    workload::Workload,
    workload_limit::WorkloadLimit,
    workload_table::WorkloadTable,
};

/// The replicated state of a shard that is not in its store. A checkpoint holds its encoding.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardState {
    /// The timestamp of the last entry. Increases strictly.
    pub time: Timestamp,
    /// Never decreases, so a longer horizon does not claim data that is already trimmed.
    pub horizon_start: Timestamp,
    /// Idempotency keys stamped before this time have expired. Never decreases.
    pub key_expiry: Timestamp,
    /// The workloads' key bounds lack the keys up to this time, which version 1 saved.
    pub unbounded_key_time: Option<Timestamp>,
    pub workload_limit: Option<WorkloadLimit>,
    pub retention: Retention,
    /// The version of the cluster map that `retention` came from.
    pub retention_map_version: u64,
    /// By application id, then by deployment id minus 1.
    pub deployments: Vec<Vec<Deployment>>,
    pub placement: Placement,
    pub next_output_sequence: OutputSequence,
    pub history: Lineage,
    pub output_times: OutputTimes,
    pub kafka: KafkaState,
    pub counters: ShardCounters,
    pub producers: Producers,
    #[serde(skip)]
    pub workloads: WorkloadTable,
    /// The highest version of an applied entry. It decides how entries apply.
    pub active_version: FormatVersion,
    /// By application id. An application without an entry has the default.
    pub applications: Vec<ApplicationControl>,
    pub channels: Channels,
    /// The pause in which a restored cluster starts.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub restore_pause: Option<RestorePause>,
    /// Empty outside that pause. See `RestoreStatus::activity_counts`.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub drain_activity_counts: BTreeMap<AppId, u64>,
    /// The shard times that pass at half speed, since the clocks were last set back. Only the
    /// measurement of waits uses it.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub slowdown: Option<Period>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShardCounters {
    pub input_count: u64,
    pub processed_input_count: u64,
    pub rejection_count: u64,
    pub refused_step_count: u64,
    pub divergence_count: u64,
    pub last_divergence_at: Option<Timestamp>,
    pub failed_migration_count: u64,
    /// The inputs that wait in paused workloads.
    pub paused_input_count: u64,
}

impl ShardState {
    #[inline]
    pub fn get_workload(&self, index: WorkloadIndex) -> Option<&Workload> {
        self.workloads.get(index)
    }

    #[inline]
    pub fn find_workload(&self, app: AppId, key: &str) -> Option<WorkloadIndex> {
        self.workloads.find_index(app, key)
    }

    /// Returns the outputs that are stored and were not committed before `horizon_start`.
    pub fn get_readable_outputs(
        &self,
        store: &GroupStore,
        horizon_start: Timestamp,
    ) -> OutputRange {
        let first = store.find_first_unexpired_sequence(horizon_start);
        let first = first.max(self.output_times.find_first_unexpired(horizon_start));
        OutputRange { first, tail: self.next_output_sequence }
    }

    /// Returns the earliest time of an unexpired use of `key`, or `None` if there can be none.
    #[inline]
    pub fn find_earliest_key_use(&self, index: WorkloadIndex, key: &[u8]) -> Option<Timestamp> {
        // A version 1 checkpoint does not hold `unbounded_key_time`.
        if self.active_version == FormatVersion::V1
            || self.unbounded_key_time >= Some(self.key_expiry)
        {
            return Some(self.key_expiry);
        }
        let time = self.workloads[index].key_bounds.as_ref()?.find_earliest_use(key)?;
        Some(time.max(self.key_expiry))
    }

    /// Returns the deployments of `app`, oldest first.
    #[inline]
    pub fn list_deployments(&self, app: AppId) -> &[Deployment] {
        self.deployments.get(app.0 as usize).map_or(&[], Vec::as_slice)
    }

    pub fn get_deployment(&self, app: AppId, id: DeploymentId) -> Option<&Deployment> {
        self.list_deployments(app).get((id.0 as usize).checked_sub(1)?)
    }

    /// Returns `DeploymentId(0)` if `app` is not installed.
    #[inline]
    pub fn get_latest_deployment(&self, app: AppId) -> DeploymentId {
        DeploymentId(self.list_deployments(app).len() as u32)
    }

    /// Returns the memory of each application's workloads, timers and Kafka producers.
    pub fn list_table_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        let timers = &self.workloads.effect_rows.timers;
        self.workloads.list_sizes().chain(timers.list_sizes()).chain(self.kafka.list_sizes())
    }

    /// Returns why `app` cannot have another workload.
    pub fn find_workload_refusal(&self, app: AppId) -> Option<WorkloadRefusal> {
        self.workload_limit.as_ref()?.find_refusal(&self.workloads, app)
    }

    #[cold]
    pub(crate) fn find_or_create_workload(
        &mut self,
        app: AppId,
        key: &str,
    ) -> Result<WorkloadIndex, WorkloadRefusal> {
        if let Some(index) = self.find_workload(app, key) {
            return Ok(index);
        }
        self.find_workload_refusal(app).map_or(Ok(()), Err)?;
        let deployment = self.get_releases(app).select_target(key);
        Ok(self.workloads.push(Workload::new(app, key, deployment, self.time)))
    }
}
