//! What an operator learns about the backup from the leaders, and the checks of it.

use std::time::Duration;

use tailfold_client::ClusterBackup;
use tailfold_protocol::{
    Timestamp,
    backup::BackupRequest,
    message::{Request, Response},
};

use crate::{
    check::{Violation, ensure, fail},
    simulation::{MAX_STALL, Simulation},
};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Covers an upload in progress, and the difference between correct clocks.
const AGE_TOLERANCE: Duration = Duration::from_secs(1);

impl Simulation {
    pub(super) fn request_backup(
        &mut self,
        request: BackupRequest,
    ) -> Result<ClusterBackup, Violation> {
        let mut backup = ClusterBackup { groups: Default::default() };
        for group in self.list_groups() {
            match self.require_response(group, Request::Backup(request))? {
                Response::Backup(Some(status)) => backup.groups.insert(group, *status),
                other => fail!(Liveness, "group {group} has no backup: {other:?}"),
            };
        }
        Ok(backup)
    }

    /// Requires the backup to pass every known input without being asked to, after an outage of the
    /// archive. Until then, its age must cover the time since the last of them.
    pub(super) fn require_true_age(&mut self, outage_duration: Duration) -> Result<(), Violation> {
        let inputs = self.history.workloads.iter().flat_map(|history| history.inputs.values());
        let time = inputs.map(|(_, timestamp)| *timestamp).max().unwrap_or_default();
        let started_at = self.world.scheduler.now;
        loop {
            let elapsed = self.world.scheduler.now.duration_since(started_at);
            self.set_archive_outage(elapsed < outage_duration);
            let backup = self.request_backup(BackupRequest::GetStatus)?;
            if let Some(period) = backup.get_restorable_period() {
                if period.end >= time {
                    self.set_archive_outage(false);
                    return Ok(());
                }
                let age = backup.get_age();
                ensure!(
                    age + AGE_TOLERANCE >= elapsed,
                    Durability,
                    "the backup claims an age of {age:?}, and lacks an input from {elapsed:?} ago: {backup:?}"
                );
            }
            ensure!(
                elapsed < outage_duration + MAX_STALL,
                Liveness,
                "the backup does not reach {time}: {backup:?}"
            );
            self.run_for(POLL_INTERVAL)?;
        }
    }

    /// Like `tailfold backup verify`. Returns the time that the backup has passed, and its status.
    pub(super) fn verify_backup(&mut self) -> Result<(Timestamp, ClusterBackup), Violation> {
        let time = self.start_verification()?;
        Ok((time, self.wait_for_verification(time)?))
    }

    /// Returns the time of the request.
    pub(super) fn start_verification(&mut self) -> Result<Timestamp, Violation> {
        let time =
            Timestamp(self.request_backup(BackupRequest::GetStatus)?.get_latest_time().0 + 1);
        self.request_backup(BackupRequest::Verify { time }).map(|_| time)
    }

    pub(super) fn wait_for_verification(
        &mut self,
        time: Timestamp,
    ) -> Result<ClusterBackup, Violation> {
        let deadline = self.world.scheduler.now + 2 * MAX_STALL;
        loop {
            let backup = self.request_backup(BackupRequest::Verify { time })?;
            let results = backup.groups.values().filter_map(|status| status.verification.as_ref());
            let damage: Vec<_> =
                results.clone().flat_map(|result| &result.damaged_objects).collect();
            ensure!(damage.is_empty(), Durability, "the backup is damaged: {damage:?}");
            if backup.get_restorable_period().is_some_and(|period| period.end >= time)
                && results.filter(|result| result.started_at >= time).count() == backup.groups.len()
            {
                return Ok(backup);
            }
            let now = self.world.scheduler.now;
            ensure!(now < deadline, Liveness, "the backup does not reach {time}: {backup:?}");
            self.run_for(POLL_INTERVAL)?;
        }
    }
}
