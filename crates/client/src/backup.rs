//! The status and the verification of the cluster's backup.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use futures_timer::Delay;
use futures_util::future::try_join_all;
use tailfold_protocol::{
    Error, GroupId, NodeId, Timestamp,
    archive::ArchiveConfig,
    backup::{BackupRequest, BackupStatus, MAX_AWAITED_TIME_LEAD, Period, Verification},
    message::{Request, Response},
};

use crate::{Client, core::Recipient};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The backups of all groups.
#[derive(Clone, Debug)]
pub struct ClusterBackup {
    pub groups: BTreeMap<GroupId, BackupStatus>,
}

impl ClusterBackup {
    /// Returns the latest period in which the cluster can be restored to any time.
    pub fn get_restorable_period(&self) -> Option<Period> {
        self.list_restorable_periods().pop()
    }

    /// Returns every such period, oldest first. An outage of the archive lies between two.
    pub fn list_restorable_periods(&self) -> Vec<Period> {
        Period::intersect_lists(self.groups.values().map(|status| {
            status.earlier_periods.iter().copied().chain(status.restorable_period).collect()
        }))
    }

    /// Returns the length of the period that a restore would lose now.
    pub fn get_age(&self) -> Duration {
        // After an outage, the common period can end long before the latest one of every group.
        let time = self.get_latest_time();
        let end = self.get_restorable_period().map(|period| period.end);
        let lag = time.duration_since(end.or_else(|| self.find_earliest_start()).unwrap_or(time));
        let ages =
            self.groups.values().map(|status| status.age.max(status.estimate_elapsed_time(lag)));
        ages.max().unwrap_or_default()
    }

    /// Returns the start of the oldest period of any group. Without a common period, a restore can
    /// lose everything since. `None` while a group has no period, whose own age then counts.
    fn find_earliest_start(&self) -> Option<Timestamp> {
        let get_start = |status: &BackupStatus| {
            Some(status.earlier_periods.first().copied().or(status.restorable_period)?.start)
        };
        self.groups.values().map(get_start).min()?
    }

    /// Returns the log nodes that have been unable to use the archive for some seconds.
    pub fn list_failing_nodes(&self) -> Vec<NodeId> {
        let nodes = self.groups.values().flat_map(|status| status.failing_nodes.iter().copied());
        BTreeSet::from_iter(nodes).into_iter().collect()
    }

    pub fn find_error(&self) -> Option<&str> {
        self.groups.values().find_map(|status| status.error.as_deref())
    }

    /// Returns an error if a group that follows its clocks would have to reach the future `time` of
    /// another group.
    fn describe_unreachable_time(&self, time: Timestamp) -> Option<String> {
        let (latest_group, _) = self.groups.iter().max_by_key(|(_, status)| status.group_time)?;
        let (group, status) = self.groups.iter().find(|(_, status)| {
            // After all clocks are set back, every group is ahead of them and `lag` is small.
            let lag = time.duration_since(status.group_time);
            lag.min(status.time_lead) > MAX_AWAITED_TIME_LEAD && 2 * lag > status.time_lead
        })?;
        Some(format!(
            "wrong clocks have set the time of {} to {time}, and {} is at {}; a restore omits the \
             inputs with future timestamps until every group has reached them",
            latest_group.describe_group(),
            group.describe_group(),
            status.group_time
        ))
    }

    /// Returns the latest time that any group has applied.
    pub fn get_latest_time(&self) -> Timestamp {
        self.groups.values().map(|status| status.group_time).max().unwrap_or_default()
    }
}

impl Client {
    /// Returns `None` if the cluster has no archive.
    pub async fn fetch_backup_status(&self) -> Result<Option<ClusterBackup>, Error> {
        self.request_backups(BackupRequest::GetStatus).await
    }

    /// Returns the `[archive]` table with which the log nodes run, which is `Some(None)` without an
    /// archive. Returns `None` if the metadata leader does not report it.
    pub async fn fetch_archive_config(&self) -> Result<Option<Option<ArchiveConfig>>, Error> {
        let request = Request::Backup(BackupRequest::GetStatus);
        let response = self.send_request(Recipient::Leader(GroupId::METADATA), request).await?;
        Ok(match expect_variant!(response, Response::Backup)? {
            Some(status) => status.archive_config.and_then(|json| serde_json::from_str(&json).ok()),
            None => Some(None),
        })
    }

    /// Waits until a restore would keep everything that was acknowledged before the call. Fails once
    /// the uploads have failed, or only some groups have had a future time, for the client's timeout.
    pub async fn wait_for_backup(&self) -> Result<ClusterBackup, Error> {
        let time = self.fetch_acknowledged_time().await?;
        self.poll_backups(BackupRequest::Upload { time }, time, |backup| {
            backup
                .get_restorable_period()
                .is_some_and(|period| period.end >= time)
                .then_some(backup)
        })
        .await
    }

    /// Makes each group's leader read all of its objects, and waits for the results. A restored
    /// cluster first copies the objects of its source. Fails once an archive has been unavailable for
    /// the client's timeout.
    pub async fn verify_backup(&self) -> Result<BTreeMap<GroupId, Verification>, Error> {
        let time = Timestamp(self.fetch_acknowledged_time().await?.0 + 1);
        let results = self
            .poll_backups(BackupRequest::Verify { time }, time, |backup| {
                let find_result = |(group, status): (_, BackupStatus)| {
                    Some((group, status.verification.filter(|result| result.started_at >= time)?))
                };
                backup.groups.into_iter().map(find_result).collect()
            })
            .await?;
        // This rewrites the indexes, so it follows the pass that reports their damage.
        self.wait_for_backup().await.map(|_| results)
    }

    /// Returns a time that is not before anything that was acknowledged before the call.
    async fn fetch_acknowledged_time(&self) -> Result<Timestamp, Error> {
        // A deposed leader can answer for its backup, but not these linearizable reads. A map's
        // version is at least the time of its change.
        let map = self.fetch_cluster_map().await?;
        let shards = try_join_all(map.list_shards().map(|shard| self.fetch_shard_status(shard)));
        let times = shards.await?.into_iter().map(|status| status.shard_time);
        let time = times.fold(Timestamp(map.version.cast_signed()), Timestamp::max);
        Ok(time.max(self.require_backups(BackupRequest::GetStatus).await?.get_latest_time()))
    }

    async fn poll_backups<T>(
        &self,
        request: BackupRequest,
        time: Timestamp,
        find_result: impl Fn(ClusterBackup) -> Option<T>,
    ) -> Result<T, Error> {
        let mut succeeded_at = Instant::now();
        loop {
            let backup = self.require_backups(request).await?;
            let error = backup.find_error().map(|error| format!("the backup fails: {error}"));
            let error = error.or_else(|| backup.describe_unreachable_time(time));
            match (find_result(backup), error) {
                (Some(result), _) => return Ok(result),
                (None, None) => succeeded_at = Instant::now(),
                (None, Some(error)) if succeeded_at.elapsed() >= self.retry_policy.timeout => {
                    return Err(Error::Unavailable(error));
                }
                (None, Some(_)) => {}
            }
            Delay::new(POLL_INTERVAL).await;
        }
    }

    async fn require_backups(&self, request: BackupRequest) -> Result<ClusterBackup, Error> {
        self.request_backups(request).await?.ok_or_else(|| {
            Error::InvalidRequest(
                "the cluster has no archive, and so no backup; see docs/backup.md".into(),
            )
        })
    }

    async fn request_backups(
        &self,
        request: BackupRequest,
    ) -> Result<Option<ClusterBackup>, Error> {
        let map = self.get_cluster_map();
        let responses =
            try_join_all(map.list_groups().map(|group| {
                self.send_request(Recipient::Leader(group), Request::Backup(request))
            }));
        let (mut groups, mut has_archive) = (BTreeMap::new(), false);
        for (group, response) in map.list_groups().zip(responses.await?) {
            let status = expect_variant!(response, Response::Backup)?;
            has_archive |= status.is_some();
            let describe_absence = || BackupStatus {
                error: Some(format!(
                    "the leader of {} has no archive in its configuration",
                    group.describe_group()
                )),
                ..BackupStatus::default()
            };
            groups.insert(group, status.map_or_else(describe_absence, |status| *status));
        }
        Ok(has_archive.then_some(ClusterBackup { groups }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_future_time_of_some_groups_is_unreachable() {
        let time = Timestamp(10_000_000_000);
        // A future shard, a slow upload, clocks that were set back, and both of the latter.
        for (lag_seconds, lead_seconds, expected) in
            [(3_600, 3_601, true), (3_600, 0, false), (1, 3_600, false), (100, 3_600, false)]
        {
            let build_status = |lag_seconds| BackupStatus {
                group_time: time.saturating_sub(Duration::from_secs(lag_seconds)),
                time_lead: Duration::from_secs(lead_seconds),
                ..BackupStatus::default()
            };
            let groups = [(GroupId(0), build_status(lag_seconds)), (GroupId(1), build_status(0))];
            let error = ClusterBackup { groups: groups.into() }.describe_unreachable_time(time);
            assert_eq!(error.is_some(), expected, "lag={lag_seconds}, lead={lead_seconds}");
        }
    }

    #[test]
    fn the_age_without_a_common_period_counts_from_the_oldest_period() {
        let get_time = |seconds: i64| Timestamp(seconds * 1_000_000);
        let build_status = |starts: [i64; 2]| {
            let [earlier, latest] =
                starts.map(|start| Period { start: get_time(start), end: get_time(start + 1) });
            BackupStatus {
                group_time: get_time(100),
                restorable_period: Some(latest),
                earlier_periods: vec![earlier],
                ..BackupStatus::default()
            }
        };
        let groups = [(GroupId(0), build_status([20, 96])), (GroupId(1), build_status([30, 98]))];
        let mut backup = ClusterBackup { groups: groups.into() };
        assert_eq!(backup.get_age(), Duration::from_secs(80));

        // A new leader has not read its backup yet.
        backup.groups.insert(GroupId(2), BackupStatus::default());
        assert_eq!(backup.get_age(), Duration::ZERO);
    }
}
