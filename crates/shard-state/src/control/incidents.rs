//! An index of the workloads that need an operator. It is derived from the workloads, not stored.

use std::collections::{BTreeMap, BTreeSet};

use tailfold_protocol::{
    AppId, DeploymentId, WorkloadIndex,
    pause::{Incident, PauseCause},
};

use crate::{state::ShardState, workload::Workload};

type IndexSet = BTreeSet<WorkloadIndex>;

#[derive(Debug, Default)]
pub struct IncidentIndex {
    paused: BTreeMap<AppId, IndexSet>,
    /// The paused workloads whose cause is a message loop.
    looping: BTreeMap<AppId, IndexSet>,
    faulted: BTreeMap<AppId, IndexSet>,
    /// By the deployment of each workload's last migration, which failed.
    unmigrated: BTreeMap<(AppId, DeploymentId), IndexSet>,
}

impl IncidentIndex {
    #[inline]
    pub fn insert_workload(&mut self, index: WorkloadIndex, workload: &Workload) {
        let app = workload.app;
        if let Some(pause) = workload.get_pause() {
            self.paused.entry(app).or_default().insert(index);
            if pause.cause == PauseCause::MessageLoop {
                self.looping.entry(app).or_default().insert(index);
            }
        }
        if !workload.get_faults().list_open().is_empty() {
            self.faulted.entry(app).or_default().insert(index);
        }
        if workload.find_migration_failure().is_some() && workload.get_deletion().is_none() {
            self.unmigrated.entry((app, workload.position.deployment)).or_default().insert(index);
        }
    }

    fn remove_workload(&mut self, app: AppId, index: WorkloadIndex) {
        let deployments = (app, DeploymentId(0))..(app + 1, DeploymentId(0));
        let unmigrated = self.unmigrated.range_mut(deployments).map(|(_, set)| set);
        let others = [&mut self.paused, &mut self.looping, &mut self.faulted];
        for set in unmigrated.chain(others.into_iter().filter_map(|sets| sets.get_mut(&app))) {
            set.remove(&index);
        }
    }

    pub(crate) fn has_message_loop(&self, app: AppId) -> bool {
        self.looping.get(&app).is_some_and(|set| !set.is_empty())
    }

    pub(super) fn count_paused(&self, app: AppId) -> u64 {
        self.paused.get(&app).map_or(0, |set| set.len() as u64)
    }

    pub(super) fn count_unmigrated(&self, app: AppId, stable: DeploymentId) -> u64 {
        self.list_unmigrated(app, stable).map(|set| set.len() as u64).sum()
    }

    /// A workload that failed before `stable` tries that deployment at its next input.
    fn list_unmigrated(&self, app: AppId, stable: DeploymentId) -> impl Iterator<Item = &IndexSet> {
        self.unmigrated.range((app, stable)..(app + 1, DeploymentId(0))).map(|(_, set)| set)
    }
}

impl ShardState {
    /// Returns the first `limit` workloads from `start` that have `incident`.
    pub fn list_incidents(
        &self,
        app: AppId,
        incident: Incident,
        start: WorkloadIndex,
        limit: usize,
    ) -> Vec<WorkloadIndex> {
        let incidents = &self.workloads.incidents;
        let sets: Vec<_> = match incident {
            Incident::Paused => incidents.paused.get(&app).into_iter().collect(),
            Incident::Faulted => incidents.faulted.get(&app).into_iter().collect(),
            Incident::FailedMigration if self.list_deployments(app).is_empty() => Vec::new(),
            Incident::FailedMigration => {
                incidents.list_unmigrated(app, self.get_releases(app).get_stable().id).collect()
            }
        };
        let indexes = sets.iter().flat_map(|set| set.range(start..).take(limit));
        indexes.copied().collect::<IndexSet>().into_iter().take(limit).collect()
    }

    pub(super) fn index_incidents(&mut self, index: WorkloadIndex) {
        let mut incidents = std::mem::take(&mut self.workloads.incidents);
        let workload = &self.workloads[index];
        incidents.remove_workload(workload.app, index);
        incidents.insert_workload(index, workload);
        self.workloads.incidents = incidents;
    }
}
