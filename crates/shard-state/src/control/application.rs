//! What operators have decided for one application, and its counters, in one shard.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, DirectiveId, Timestamp, WorkloadIndex,
    pause::{ApplicationStatus, Directive, DirectiveAction, Pause, PauseCause},
    release::Releases,
};

use super::{prefix_usages::PrefixUsages, redrive_counts::RedriveCounts};
use crate::state::ShardState;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ApplicationControl {
    /// Without the counts of workloads, which the `IncidentIndex` has.
    pub(super) status: ApplicationStatus,
    /// The keys that an operator paused or, while the whole application is paused, resumed.
    pub(super) excepted_keys: BTreeSet<String>,
    /// When the whole application was last paused, resumed, and resumed with a skip.
    pub(super) paused_at: Timestamp,
    pub(super) resumed_at: Timestamp,
    skipped_at: Timestamp,
    /// The paused workloads from this index on have not seen the last deployment or resumption.
    pub(super) review_cursor: Option<WorkloadIndex>,
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub(super) redrive_counts: RedriveCounts,
    #[serde(default, rename = "imports", with = "tailfold_protocol::version::since_v4")]
    pub(super) prefix_usages: PrefixUsages,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(super) deletion: Option<super::deletion::ApplicationDeletion>,
}

impl ApplicationControl {
    #[inline]
    pub(super) fn is_paused_by_operator(&self, key: &str) -> bool {
        self.status.is_paused != self.excepted_keys.contains(key)
    }

    /// Returns whether a directive for the whole application skips the input of `pause`.
    pub(super) fn skips_input(&self, pause: &Pause) -> bool {
        pause.paused_at < self.skipped_at && matches!(pause.cause, PauseCause::Fault { .. })
    }

    pub(super) fn record_directive(&mut self, directive: &Directive, time: Timestamp) {
        let is_pause = directive.action == DirectiveAction::Pause;
        match &directive.key {
            Some(key) if is_pause == self.status.is_paused => drop(self.excepted_keys.remove(key)),
            Some(key) => drop(self.excepted_keys.insert(key.clone())),
            None => {
                self.status.is_paused = is_pause;
                self.excepted_keys.clear();
                if is_pause {
                    self.paused_at = time;
                } else {
                    (self.resumed_at, self.review_cursor) = (time, Some(WorkloadIndex(0)));
                }
                if matches!(directive.action, DirectiveAction::SkipInput { .. }) {
                    self.skipped_at = time;
                }
            }
        }
    }
}

impl ShardState {
    /// `app` must be installed.
    #[inline]
    pub fn get_releases(&self, app: AppId) -> Releases<'_> {
        Releases(self.list_deployments(app))
    }

    #[inline]
    pub(super) fn find_control(&self, app: AppId) -> Option<&ApplicationControl> {
        self.applications.get(app.0 as usize)
    }

    pub(super) fn get_control_mut(&mut self, app: AppId) -> &mut ApplicationControl {
        let count = self.applications.len().max(app.0 as usize + 1);
        self.applications.resize_with(count, ApplicationControl::default);
        &mut self.applications[app.0 as usize]
    }

    pub fn get_latest_directive(&self, app: AppId) -> DirectiveId {
        self.find_control(app).map(|control| control.status.latest_directive).unwrap_or_default()
    }

    /// Returns the number of inputs that wait for an agent, which those of paused workloads do not.
    #[inline]
    pub fn count_runnable_inputs(&self) -> u64 {
        let counters = &self.counters;
        counters.input_count - counters.processed_input_count - counters.paused_input_count
    }

    pub fn describe_application(&self, app: AppId) -> ApplicationStatus {
        if self.list_deployments(app).is_empty() {
            return ApplicationStatus::default();
        }
        let (incidents, stable) = (&self.workloads.incidents, self.get_releases(app).get_stable());
        ApplicationStatus {
            paused_workload_count: incidents.count_paused(app),
            unmigrated_workload_count: incidents.count_unmigrated(app, stable.id),
            import: self.describe_import(app),
            deleted_at: self.find_application_deletion(app),
            holds_changed_at: Some(self.holds.changed_at),
            has_old_rules: stable.limits.adopt_rules(self.active_version) != stable.limits,
            ..self.find_control(app).map(|control| control.status.clone()).unwrap_or_default()
        }
    }
}
