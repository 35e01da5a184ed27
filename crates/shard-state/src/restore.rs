//! A shard's part in a restore, and the pause in which a restored cluster starts.
//!
//! # Invariants
//!
//! While `restore_pause` is set:
//!
//! - No idempotency key expires, and no timer that became due after the restored time fires.
//! - From format version 4, no history expires.
//! - Each saved input has a mark with the restored time, so that it precedes those timers.
//! - Before the drain, no step commits and no timer fires.

use std::time::Duration;

use tailfold_protocol::{
    AppId, Timestamp,
    cluster::ClusterMap,
    history::HistoryOrigin,
    restore_pause::{RestorePause, RestorePhase},
    version::FormatVersion,
};

use crate::{apply::ApplyObserver, state::ShardState, time_jumps::TimeJumps};

impl ShardState {
    /// Removes what names the nodes of the source cluster, takes the retention of the new cluster's
    /// `map`, and starts the pause if that has one. Returns the override count of the group's first
    /// membership, which makes the first leader propose `Command::BeginEpoch` at a time that the
    /// clocks of a majority have reached.
    pub fn adopt_cluster(&mut self, map: &ClusterMap) -> u32 {
        self.placement = Default::default();
        if map.active_version >= FormatVersion::V4 {
            (self.retention_map_version, self.retention) = (map.version, map.retention);
        }
        if let Some(pause) = map.restore_pause {
            self.activate_version(map.active_version);
            // A source that was itself paused has held the timers after its own restored time.
            let restored_time = self.restore_pause.unwrap_or(pause).restored_time;
            self.restore_pause = Some(RestorePause { restored_time, phase: RestorePhase::Paused });
        }
        self.history.origin = HistoryOrigin::new(self.active_version);
        self.history.get_override_count() + 1
    }

    /// Returns the age up to which history is kept at `time`. It grows during the pause, and by
    /// the jumps of the time.
    pub(crate) fn compute_audit_horizon(&self, time: Timestamp) -> Duration {
        self.extend_audit_horizon(time, &self.time_jumps)
    }

    fn extend_audit_horizon(&self, time: Timestamp, time_jumps: &TimeJumps) -> Duration {
        let start = match self.restore_pause.is_some() && self.active_version >= FormatVersion::V4 {
            true => self.horizon_start,
            false => time_jumps.compute_expiry(time, self.retention.audit_horizon),
        };
        self.retention.audit_horizon.max(time.duration_since(start))
    }

    /// Returns the value of `horizon_start` if the next entry has `time`.
    pub fn predict_horizon_start(&self, time: Timestamp, is_confirmed: bool) -> Timestamp {
        let mut time_jumps = self.time_jumps.clone();
        time_jumps.record_entry(self.time, time, is_confirmed);
        time.saturating_sub(self.extend_audit_horizon(time, &time_jumps)).max(self.horizon_start)
    }

    /// Returns the value of `horizon_start` in an entry at `time` that `time_jumps` includes.
    pub(crate) fn compute_horizon_start(&self, time: Timestamp) -> Timestamp {
        time.saturating_sub(self.compute_audit_horizon(time)).max(self.horizon_start)
    }

    #[inline]
    pub fn is_in_restore_phase(&self, phase: RestorePhase) -> bool {
        self.restore_pause.is_some_and(|pause| pause.phase == phase)
    }

    /// Returns the latest deadline of the timers that can fire at `time`.
    pub fn get_timer_cutoff(&self, time: Timestamp) -> Timestamp {
        match self.restore_pause {
            None => time,
            Some(RestorePause { phase: RestorePhase::Paused, .. }) => Timestamp(i64::MIN),
            Some(RestorePause { restored_time, .. }) => time.min(restored_time),
        }
    }

    /// Returns each application's earliest deadline in ascending order, unless a restore's pause or an
    /// import holds that timer.
    pub fn list_unheld_deadlines(&self) -> impl Iterator<Item = (AppId, Timestamp)> {
        let deadlines = self.workloads.effect_rows.timers.list_next_deadlines();
        (deadlines.take_while(|(_, deadline)| *deadline <= self.get_timer_cutoff(*deadline)))
            .filter(|(app, _)| !self.is_import_open(*app))
    }

    /// Counts a step of `app` that has sent messages, or an input that `app` can process.
    #[inline]
    pub(crate) fn record_drain_activity(&mut self, app: AppId) {
        if self.is_in_restore_phase(RestorePhase::Draining) {
            *self.drain_activity_counts.entry(app).or_default() += 1;
        }
    }

    pub(crate) fn start_restore_drain(&mut self, observer: &mut impl ApplyObserver) {
        if let Some(RestorePause { phase: phase @ RestorePhase::Paused, .. }) =
            &mut self.restore_pause
        {
            *phase = RestorePhase::Draining;
            for app in (0..self.deployments.len() as u32).map(AppId) {
                self.start_review(app, observer);
            }
        }
    }

    pub(crate) fn end_restore_pause(&mut self, observer: &mut impl ApplyObserver) {
        self.start_restore_drain(observer);
        (self.restore_pause, self.drain_activity_counts) = Default::default();
    }
}
