//! Decides at which inputs a workload migrates to which deployments.

use tailfold_protocol::{
    DeploymentId, InputOffset, Timestamp,
    deployment::{Boundary, MigrationVerdict},
    release::Releases,
    step::Position,
    timer::FoldPoint,
    version::FormatVersion,
};

use crate::workload::Workload;

impl Workload {
    /// Returns whether a boundary precedes the next input to be saved.
    #[inline]
    pub(crate) fn needs_boundary(&self, releases: Releases<'_>) -> bool {
        releases.select_target(&self.key).id != self.input_deployment
    }

    /// Records the boundaries that precede the next input to be saved. A deployment therefore costs
    /// nothing for a dormant workload.
    #[inline]
    pub(crate) fn add_boundaries(&mut self, releases: Releases<'_>, version: FormatVersion) {
        if !self.needs_boundary(releases) || self.get_deletion().is_some() {
            return;
        }
        let newer = releases.list_after(self.input_deployment).iter().map(|newer| newer.id);
        let path = match version {
            FormatVersion::V1 => newer.collect(),
            _ => releases.select_path(&self.key, self.predict_last_running(), newer),
        };
        // The workload's timers run on each deployment until the next starts, unless it is withdrawn.
        let has_start = !releases.is_withdrawn(self.predict_last_running());
        self.push_boundaries(path, self.input_tail.into(), |id| {
            let deployment = releases.get_deployment(id);
            (has_start && deployment.has_v3_rules()).then_some(deployment.created_at)
        });
    }

    /// Makes the workload's target govern all unprocessed transactions from `offset`.
    /// `excluded` is left out of the path to it.
    pub(super) fn move_boundaries(
        &mut self,
        releases: Releases<'_>,
        offset: InputOffset,
        excluded: Option<DeploymentId>,
    ) {
        assert!(offset >= self.position.next_input_offset, "input {offset} is processed");
        if offset == self.input_tail || self.is_deleted_at(offset) {
            return;
        }
        let target = releases.select_target(&self.key);
        let kept_count = (self.boundaries).partition_point(|boundary| {
            boundary.input_offset < offset || boundary.verdict.is_some()
        });
        let moved = self.boundaries.split_off(kept_count);
        if offset == InputOffset(0) {
            // There is no state to migrate.
            (self.initial_deployment, self.input_deployment) = (target.id, target.id);
            self.position = Position::new_initial(target);
            return;
        }
        let newer = releases.list_after(self.input_deployment).iter().map(|newer| newer.id);
        let candidates = (moved.iter().map(|boundary| boundary.deployment).chain(newer))
            .filter(|id| Some(*id) != excluded || *id == target.id);
        let path = releases.select_path(&self.key, self.predict_last_running(), candidates);
        self.push_boundaries(path, self.position.get_point().max(offset.into()), |_| None);
    }

    fn push_boundaries(
        &mut self,
        path: Vec<DeploymentId>,
        FoldPoint { offset: input_offset, timer_count }: FoldPoint,
        find_start: impl Fn(DeploymentId) -> Option<Timestamp>,
    ) {
        for deployment in path {
            let starts_at = find_start(deployment);
            self.input_deployment = deployment;
            self.boundaries.push(Boundary {
                deployment,
                input_offset,
                verdict: None,
                timer_count,
                starts_at,
            });
        }
    }

    /// Returns the deployment that runs after the last boundary if no pending migration fails.
    fn predict_last_running(&self) -> DeploymentId {
        match self.get_pending_boundaries().last() {
            Some(boundary) => boundary.deployment,
            None => self.find_running_deployment(self.position.deployment),
        }
    }

    /// Returns the boundaries that precede the next input to be processed.
    pub(super) fn list_due_boundaries(&self) -> &[Boundary] {
        let (pending, offset) = (self.get_pending_boundaries(), self.position.next_input_offset);
        &pending[..pending.partition_point(|boundary| boundary.input_offset == offset)]
    }

    /// Returns the deployment that governs the next input to be processed.
    pub(super) fn get_governing_deployment(&self) -> DeploymentId {
        self.list_due_boundaries().last().map_or(self.position.deployment, |last| last.deployment)
    }

    /// Returns the first waiting input that would enter or continue on a withdrawn deployment.
    pub(super) fn find_withdrawn_offset(
        &self,
        releases: Releases<'_>,
        version: FormatVersion,
    ) -> Option<InputOffset> {
        let Position { next_input_offset: offset, deployment, .. } = self.position;
        let continues = offset == InputOffset(0) || self.list_due_boundaries().is_empty();
        // After a failed migration, the inputs run on an earlier deployment than the position's.
        let is_withdrawn = releases.is_withdrawn(deployment)
            || (version >= FormatVersion::V4
                && releases.is_withdrawn(self.find_running_deployment(deployment)));
        if continues && self.has_waiting_inputs() && is_withdrawn && !self.is_deleted_at(offset) {
            return Some(offset);
        }
        let pending = self.get_pending_boundaries();
        let withdrawn = releases.collect_withdrawn(pending.first()?.deployment);
        pending
            .iter()
            .find(|next| withdrawn.contains(&next.deployment))
            .map(|next| next.input_offset)
    }

    /// Returns the reason if the last committed migration failed.
    #[inline]
    pub(super) fn find_migration_failure(&self) -> Option<&str> {
        match self.boundaries.iter().rev().find_map(|boundary| boundary.verdict.as_ref())? {
            MigrationVerdict::Failed { reason } => Some(reason),
            MigrationVerdict::Migrated | MigrationVerdict::ChangedState { .. } => None,
        }
    }
}
