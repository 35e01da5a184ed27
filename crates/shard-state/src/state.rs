//! A shard's replicated state, apart from the records in its store.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, DeploymentId, Error, GroupId, OutputSequence, Timestamp, WorkloadIndex,
    access::has_prefix, agent::Placement, backup::Period, cluster::Retention,
    deployment::Deployment, records::WorkloadRefusal, restore_pause::RestorePause,
    shard::SubscriptionStart, version::FormatVersion,
};
use tailfold_storage::GroupStore;

use crate::{
    control::ApplicationControl,
    effects::Channels,
    kafka::KafkaState,
    legal_holds::ShardHolds,
    lineage::{Lineage, OutputRange, restrict_position},
    output_runs::compute_trim_time,
    output_times::OutputTimes,
    producers::Producers,
    time_jumps::TimeJumps,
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
    /// Each of `deployments`, with later installations at the end. It differs between replicas.
    #[serde(skip)]
    pub installed_deployments: Vec<(AppId, DeploymentId)>,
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
    /// The applications that have a review cursor.
    #[serde(skip)]
    pub(crate) pending_reviews: BTreeSet<AppId>,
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
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub time_jumps: TimeJumps,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(crate) imports: BTreeMap<AppId, crate::import::ApplicationImport>,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub holds: ShardHolds,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub tables: BTreeMap<AppId, crate::tables::ShardTables>,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub access_log: tailfold_protocol::access_log::AccessLog,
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

    /// Returns the outputs that are stored and follow the last mark before `horizon_start`. Those below
    /// [`OutputTimes::get_expired_end`] have expired too.
    pub fn get_readable_outputs(
        &self,
        store: &GroupStore,
        horizon_start: Timestamp,
    ) -> OutputRange {
        let mut first = store.find_first_unexpired_sequence(horizon_start);
        if self.active_version >= FormatVersion::V4 {
            first = first.min(self.find_expired_mark(horizon_start));
            first = first.max(store.get_first_output_sequence());
        }
        let first = first.max(self.output_times.find_first_unexpired(horizon_start));
        OutputRange { first, tail: self.next_output_sequence }
    }

    /// Returns the sequence up to which expired segments can be trimmed.
    pub(crate) fn find_trim_limit(&self) -> OutputSequence {
        self.find_expired_mark(self.compute_trim_time())
    }

    pub(crate) fn compute_trim_time(&self) -> Timestamp {
        match self.active_version >= FormatVersion::V4 {
            true => compute_trim_time(self.time, self.horizon_start),
            false => self.horizon_start,
        }
    }

    /// Only at a mark of `output_times` do the watermarks know each application's last expired output.
    /// The outputs of format version 1 have no marks.
    fn find_expired_mark(&self, horizon_start: Timestamp) -> OutputSequence {
        let first_marked = self.kafka.watermarks.get_first_recorded();
        (first_marked.unwrap_or(self.next_output_sequence))
            .max(self.output_times.find_first_unexpired(horizon_start))
    }

    /// Returns dense sequences. A subscription reads from their start, and must be refused if it selects
    /// an output among them. A position before the horizon is accepted if no output of the selected
    /// workloads at or after it has expired.
    pub fn resolve_subscription_start(
        &self,
        store: &GroupStore,
        (shard, outputs): (GroupId, OutputRange),
        (app, key_prefix, includes_imported): (AppId, &str, bool),
        start: SubscriptionStart,
    ) -> Result<Range<OutputSequence>, Error> {
        // The shard's watermarks omit imported outputs. Empty ones exclude no sequence.
        let empty_watermarks = Default::default();
        let watermarks = if includes_imported { &empty_watermarks } else { &self.kafka.watermarks };
        let mut unverified_from = None;
        let is_refused = |from| {
            if key_prefix.is_empty() {
                return true;
            }
            let from = self.history.get_dense_sequence(from);
            let mut is_unknown = watermarks.get_first_in_runs().unwrap_or(outputs.tail) > from;
            for (_, workload) in self.workloads.iter_from(WorkloadIndex(0)) {
                // An erased key can have had the prefix.
                if workload.app == app
                    && (has_prefix(&workload.key, key_prefix) || workload.is_erased())
                {
                    let expired_end = workload.output_runs.find_end_before(outputs.first);
                    if *expired_end.start() > from {
                        return true;
                    }
                    is_unknown |= *expired_end.end() > from;
                }
            }
            unverified_from = is_unknown.then_some(from);
            is_unknown && from < store.get_first_output_sequence()
        };
        let (expired_end, is_earliest) =
            (self.output_times.get_expired_end(), matches!(start, SubscriptionStart::Earliest));
        match watermarks.resolve_start((shard, &self.history, outputs), app, start, is_refused) {
            Err(Error::PositionLost { shard, requested, resume }) => {
                let is_expired = self.history.get_dense_sequence(resume.sequence) < expired_end;
                let from = unverified_from.or(is_expired.then_some(expired_end));
                let resume = from.map_or(resume, |from| self.history.get_position(from));
                let resume = restrict_position(resume, self.active_version);
                Err(Error::PositionLost { shard, requested, resume })
            }
            Err(Error::Trimmed { requested, first }) => {
                let first = first.max(self.history.get_public_sequence(expired_end).0);
                Err(Error::Trimmed { requested, first })
            }
            Ok(start) if is_earliest => Ok(start.max(expired_end)..start.max(expired_end)),
            result => result.map(|end| unverified_from.unwrap_or(end)..end.max(expired_end)),
        }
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

    /// Returns the sum of [`Self::list_table_sizes`].
    pub fn get_table_bytes(&self) -> usize {
        let timer_bytes = self.workloads.effect_rows.timers.get_size_bytes();
        self.workloads.get_size_bytes() + timer_bytes + self.kafka.stream_bytes
    }

    /// Returns the memory of each application's messages, append results and Kafka groups.
    pub fn list_buffer_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        let stored = self.producers.list_sizes().chain(self.kafka.groups.list_sizes());
        self.channels.outbox.list_sizes().chain(stored)
    }

    /// Returns the sum of [`Self::list_buffer_sizes`].
    pub fn get_buffer_bytes(&self) -> usize {
        let result_bytes = self.producers.result_sizes.get_total_bytes();
        self.channels.outbox.get_size_bytes() + result_bytes + self.kafka.groups.get_size_bytes()
    }

    /// Derives the fields that a checkpoint does not hold.
    pub(crate) fn build_indexes(&mut self) {
        for (app, deployments) in (0..).map(AppId).zip(&self.deployments) {
            let ids = (1..=deployments.len() as u32).map(DeploymentId);
            self.installed_deployments.extend(ids.map(|id| (app, id)));
        }
        (0..self.applications.len() as u32).for_each(|id| self.index_review(AppId(id)));
        self.workloads.include_applications(self.deployments.len());
        self.kafka.measure_streams();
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
            self.restore_key(index, key);
            return Ok(index);
        }
        self.find_workload_refusal(app).map_or(Ok(()), Err)?;
        let deployment = self.get_releases(app).select_target(key);
        Ok(self.workloads.push(Workload::new(app, key, deployment, self.time)))
    }
}
