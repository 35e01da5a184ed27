//! Pauses and resumes workloads.

use tailfold_protocol::{
    AppId, DeploymentId, DirectiveId, WorkloadIndex,
    fault::SKIP_REASON,
    pause::{
        ANY_TIMER_INDEX, Directive, DirectiveAction, Incident, Pause, PauseCause, Revision, Skip,
    },
    relay::MessageLoss,
    release::Releases,
    restore_pause::RestorePhase,
    timer::FoldPoint,
    version::FormatVersion,
};

use crate::{apply::ApplyObserver, state::ShardState, workload::Workload};

/// The paused workloads that one command reviews.
const REVIEW_BATCH_COUNT: usize = 256;

impl ShardState {
    /// Returns the workload's pause, given every deployment and directive that the shard has
    /// applied, including those that have not reached the workload yet.
    pub fn find_pause(&self, index: WorkloadIndex) -> Option<Pause> {
        let workload = self.get_workload(index)?;
        let pause = workload.get_pause().filter(|pause| !self.is_pause_over(workload, pause));
        pause.cloned().or_else(|| {
            let cause = self.find_imposed_pause(workload)?;
            let paused_at = match cause {
                PauseCause::Restore => self.restore_pause?.restored_time,
                _ => self.find_control(workload.app)?.paused_at,
            };
            Some(Pause { paused_at, ..self.build_pause(workload, cause) })
        })
    }

    /// Returns an application that needs a `Command::ReviewPauses`.
    pub fn find_pending_review(&self) -> Option<AppId> {
        self.pending_reviews.first().copied()
    }

    /// Call it after each change of the application's review cursor.
    pub(crate) fn index_review(&mut self, app: AppId) {
        match self.find_control(app).and_then(|control| control.review_cursor) {
            Some(_) => self.pending_reviews.insert(app),
            None => self.pending_reviews.remove(&app),
        };
    }

    /// Returns the cause of a pause that does not depend on the workload's inputs.
    #[inline]
    pub fn find_imposed_pause(&self, workload: &Workload) -> Option<PauseCause> {
        let control = self.find_control(workload.app);
        if control.is_some_and(|app| app.is_paused_by_operator(&workload.key)) {
            return Some(PauseCause::Operator);
        }
        self.is_in_restore_phase(RestorePhase::Paused).then_some(PauseCause::Restore)
    }

    fn is_pause_over(&self, workload: &Workload, pause: &Pause) -> bool {
        if matches!(pause.cause, PauseCause::Operator | PauseCause::Restore) {
            return self.find_imposed_pause(workload).as_ref() != Some(&pause.cause);
        }
        let target = self.get_releases(workload.app).select_target(&workload.key);
        (target.id > pause.deployment && pause.cause != PauseCause::WrongState)
            || self.find_control(workload.app).is_some_and(|app| pause.paused_at < app.resumed_at)
    }

    fn build_pause(&self, workload: &Workload, cause: PauseCause) -> Pause {
        let FoldPoint { offset, timer_count } = workload.position.get_point();
        let deployment = workload.get_governing_deployment();
        Pause { offset, cause, deployment, paused_at: self.time, timer_count }
    }

    /// Accounts for the input that is about to be saved, after applying an imposed pause that has
    /// not reached the workload.
    #[inline]
    pub(crate) fn admit_input(&mut self, index: WorkloadIndex, observer: &mut impl ApplyObserver) {
        let workload = &self.workloads[index];
        let app = workload.app;
        if !workload.is_paused() {
            let Some(cause) = self.find_imposed_pause(workload) else {
                return self.record_drain_activity(app);
            };
            self.set_pause(index, Some(cause), observer);
        }
        self.counters.paused_input_count += 1;
        self.get_control_mut(app).status.paused_input_count += 1;
    }

    pub(crate) fn apply_directives(
        &mut self,
        app: AppId,
        (previous, last): (DirectiveId, DirectiveId),
        directives: &[Directive],
        observer: &mut impl ApplyObserver,
    ) {
        if previous != self.get_latest_directive(app) {
            return;
        }
        self.get_control_mut(app).status.latest_directive = last;
        let time = self.time;
        for directive in directives {
            if let DirectiveAction::FinishImport { cutover_time } = directive.action {
                self.finish_import(app, cutover_time.unwrap_or(time));
                continue;
            }
            self.get_control_mut(app).record_directive(directive, time);
            match directive.key.as_ref().map(|key| self.find_workload(app, key)) {
                Some(Some(index)) => self.apply_key_directive(index, directive.action, observer),
                Some(None) => {}
                None => self.review_pauses(app, observer),
            }
            if directive.key.is_none() && directive.action == DirectiveAction::Resume {
                // An id is the time of its directive. A rewound shard also installs older ones again.
                let loss = &mut self.get_control_mut(app).status.effects.loss;
                loss.take_if(|loss| loss.detected_at.get_unsigned_micros() <= last.0);
            }
        }
    }

    /// The status reports `loss` until an operator resumes `app`.
    pub(crate) fn record_message_loss(&mut self, app: AppId, loss: MessageLoss) {
        self.get_control_mut(app).status.effects.add_loss(loss);
    }

    fn apply_key_directive(
        &mut self,
        index: WorkloadIndex,
        action: DirectiveAction,
        observer: &mut impl ApplyObserver,
    ) {
        let workload = &self.workloads[index];
        match action {
            DirectiveAction::Pause
                if workload.get_pause().is_none_or(|pause| pause.cause == PauseCause::Restore) =>
            {
                self.set_pause(index, Some(PauseCause::Operator), observer);
            }
            DirectiveAction::Resume if workload.is_paused() => self.end_pause(index, observer),
            DirectiveAction::Pause
            | DirectiveAction::Resume
            | DirectiveAction::FinishImport { .. } => {}
            DirectiveAction::SkipInput { expected_offset, expected_timer_index } => {
                // The pause of a whole application may not have reached the workload.
                let (pause, point) = (workload.get_pause(), workload.position.get_point());
                let faulted_index = pause.and_then(Pause::find_timer_index);
                let expected_timer_index = match expected_timer_index {
                    Some(ANY_TIMER_INDEX) => faulted_index,
                    index => index,
                };
                // Only a fault tells the shard whether the next transaction is a timer.
                let names_next_timer = expected_timer_index == Some(point.timer_count)
                    && pause.is_none_or(|pause| pause.cause == PauseCause::Operator);
                let is_expected = expected_offset == Some(point.offset)
                    && (expected_timer_index == faulted_index || names_next_timer);
                if is_expected {
                    self.add_skip(index, expected_timer_index);
                } else if pause.is_none() {
                    return;
                } else if expected_offset.is_none() {
                    self.add_skip(index, faulted_index);
                }
                self.end_pause(index, observer);
            }
        }
    }

    /// Lets the paused workloads of `app` see a new deployment, or the start of a restore's drain.
    pub(crate) fn start_review(&mut self, app: AppId, observer: &mut impl ApplyObserver) {
        if self.workloads.incidents.count_paused(app) > 0 {
            self.get_control_mut(app).review_cursor = Some(WorkloadIndex(0));
            self.review_pauses(app, observer);
        }
    }

    /// Ends those of the next few pauses that a deployment or a resumption has made obsolete.
    pub(crate) fn review_pauses(&mut self, app: AppId, observer: &mut impl ApplyObserver) {
        let Some(start) = self.get_control_mut(app).review_cursor else { return };
        let indexes = self.list_incidents(app, Incident::Paused, start, REVIEW_BATCH_COUNT + 1);
        self.get_control_mut(app).review_cursor = indexes.get(REVIEW_BATCH_COUNT).copied();
        self.index_review(app);
        for index in indexes.into_iter().take(REVIEW_BATCH_COUNT) {
            let workload = &self.workloads[index];
            let pause = workload.get_pause().expect("the index lists paused workloads");
            if self.is_pause_over(workload, pause) {
                if self.find_control(app).is_some_and(|app| app.skips_input(pause)) {
                    self.add_skip(index, pause.find_timer_index());
                }
                self.end_pause(index, observer);
            }
        }
    }

    /// Halts a workload for a `cause` that the leader or an agent found in `revision`.
    pub(crate) fn halt_revision(
        &mut self,
        (index, revision): (WorkloadIndex, Revision),
        cause: PauseCause,
        observer: &mut impl ApplyObserver,
    ) {
        let is_current =
            |workload: &Workload| workload.revision == revision && !workload.is_paused();
        if self.get_workload(index).is_some_and(is_current) {
            self.halt_workload(index, cause, observer);
        }
    }

    /// Pauses a workload whose deltas are wrong, and makes every later restore replay their inputs.
    pub(crate) fn pause_wrong_state(
        &mut self,
        index: WorkloadIndex,
        observer: &mut impl ApplyObserver,
    ) {
        if let Some(workload) = self.workloads.get_mut(index) {
            workload.distrust_deltas();
            self.set_pause(index, Some(PauseCause::WrongState), observer);
        }
    }

    /// Pauses a workload that cannot process its next input, unless it can try a newer deployment.
    pub(super) fn halt_workload(
        &mut self,
        index: WorkloadIndex,
        cause: PauseCause,
        observer: &mut impl ApplyObserver,
    ) {
        let (workload, releases) = self.get_workload_and_releases(index);
        let get_plan = |workload: &Workload| {
            let boundaries =
                workload.boundaries.iter().map(|next| (next.deployment, next.input_offset));
            (workload.initial_deployment, Vec::from_iter(boundaries))
        };
        let failed_plan = get_plan(workload);
        let offset = workload.position.next_input_offset;
        workload.move_boundaries(releases, offset, find_blocking_deployment(&cause));
        let cause = (get_plan(workload) == failed_plan).then_some(cause);
        self.set_pause(index, cause, observer);
    }

    /// Makes the fold reject the workload's next input, or else the timer `timer_index` before it.
    fn add_skip(&mut self, index: WorkloadIndex, timer_index: Option<u32>) {
        let names_timer = self.active_version >= FormatVersion::V5;
        let (workload, _) = self.get_workload_and_releases(index);
        let (cause, offset) = (get_pause_cause(workload), workload.position.next_input_offset);
        let mut skips = workload.list_skips().iter().rev().take_while(|skip| skip.offset == offset);
        let timer_id = match cause {
            PauseCause::Fault { timer_id, .. } if names_timer => timer_id,
            _ => None,
        };
        let is_skipped =
            skips.any(|skip| (skip.timer_index, skip.timer_id) == (timer_index, timer_id));
        if cause.is_skippable() && workload.has_waiting_inputs() && !is_skipped {
            let reason = match &cause {
                PauseCause::Fault { reason, .. } => format!("{SKIP_REASON}: {reason}"),
                _ => SKIP_REASON.to_owned(),
            };
            let skip = Skip { offset, reason, timer_index, timer_id };
            workload.control.get_or_insert_default().skips.push(skip);
        }
    }

    /// Continues on the workload's target, unless an imposed pause still applies. The pause of a
    /// restore moves no boundary, so the waiting inputs are folded as in the source cluster.
    fn end_pause(&mut self, index: WorkloadIndex, observer: &mut impl ApplyObserver) {
        let (workload, releases) = self.get_workload_and_releases(index);
        let (cause, offset) = (get_pause_cause(workload), workload.position.next_input_offset);
        if cause != PauseCause::Restore {
            workload.move_boundaries(releases, offset, find_blocking_deployment(&cause));
        }
        self.set_pause(index, self.find_imposed_pause(&self.workloads[index]), observer);
    }

    /// Starts a new revision of the workload, in which it is paused for `cause` or runs.
    #[cold]
    pub(super) fn set_pause(
        &mut self,
        index: WorkloadIndex,
        cause: Option<PauseCause>,
        observer: &mut impl ApplyObserver,
    ) {
        let pause = cause.map(|cause| self.build_pause(&self.workloads[index], cause));
        let workload = self.workloads.get_mut(index).expect("the caller found the workload");
        let count_paused = |workload: &Workload| {
            workload.count_waiting_inputs() - workload.count_runnable_inputs()
        };
        let previous_count = count_paused(workload);
        workload.control.get_or_insert_default().pause = pause;
        workload.control.take_if(|control| **control == Default::default());
        workload.revision = Revision(workload.revision.0.wrapping_add(1));
        workload.last_progress_at = self.time;
        let (app, count) = (workload.app, count_paused(workload));
        self.counters.paused_input_count =
            self.counters.paused_input_count + count - previous_count;
        let status = &mut self.get_control_mut(app).status;
        status.paused_input_count = status.paused_input_count + count - previous_count;
        self.index_incidents(index);
        observer.handle_revision(index, &self.workloads[index]);
    }

    #[inline]
    pub(crate) fn get_workload_and_releases(
        &mut self,
        index: WorkloadIndex,
    ) -> (&mut Workload, Releases<'_>) {
        let workload = self.workloads.get_mut(index).expect("the caller found the workload");
        let releases = Releases(&self.deployments[workload.app.0 as usize]);
        (workload, releases)
    }
}

/// A workload without a pause is one that its application's pause has not reached.
fn get_pause_cause(workload: &Workload) -> PauseCause {
    workload.get_pause().map_or(PauseCause::Operator, |pause| pause.cause.clone())
}

/// Returns the deployment that the workload cannot enter, and bypasses once a newer one exists.
fn find_blocking_deployment(cause: &PauseCause) -> Option<DeploymentId> {
    match cause {
        PauseCause::Module { deployment, .. } | PauseCause::StateChange { deployment, .. } => {
            Some(*deployment)
        }
        _ => None,
    }
}
