//! Compares the verdict of `tailfold status --check` with what the simulator knows to be waiting.

mod scenarios;

use std::{collections::BTreeMap, sync::mpsc, time::Duration};

use tailfold_client::{ClusterBackup, ClusterStatus, LogNodeStatus, core::Recipient};
use tailfold_protocol::{
    Error, GroupId, Role, Timestamp,
    backup::BackupRequest,
    message::{Request, Response},
    shard::{ShardRequest, ShardResponse, WorkloadQuery},
    wait::WaitKind,
};
use tailfold_status::{ClusterReport, Observations};

pub use self::scenarios::run_wait_scenario;
use crate::{
    check::{AppendState, Violation, ensure},
    simulation::{MAX_STALL, OBSERVER, Simulation},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_BACKUP_AGE: Duration = Duration::from_secs(60);
/// The resolution of a wait that is measured across a clock correction, or reported by a client.
const WAIT_TOLERANCE: Duration = Duration::from_millis(600);
/// A node counts as degraded for some time after its fault has ended.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Work {
    Shard(WaitKind),
    Backup,
}

/// Work that waited from `since` until after a report was complete.
#[derive(Clone, Copy, Debug)]
struct KnownWait {
    work: Work,
    since: Timestamp,
}

impl KnownWait {
    /// Requires that `report`, which was requested at `time`, fails if the wait is too long. Returns
    /// whether it is, and the report had to name it.
    fn check_report(self, report: &ClusterReport, time: Timestamp) -> Result<bool, Violation> {
        let duration = time.duration_since(self.since);
        let limit = if self.work == Work::Backup { MAX_BACKUP_AGE } else { MAX_STALL };
        if duration <= limit + WAIT_TOLERANCE {
            return Ok(false);
        }
        let work = self.work;
        ensure!(!report.is_healthy, Health, "the check passes after {duration:?} of {work:?}");
        let healths = || report.applications.iter().flat_map(|app| &app.health);
        let reported_ms = match work {
            Work::Backup if report.backup.is_none() => return Ok(false),
            Work::Backup => report.backup.as_ref().map(|backup| backup.age_ms),
            // These are problems of their own, which hide the wait.
            _ if report.shards.iter().any(|shard| shard.error.is_some())
                || healths().any(|health| health.is_paused || health.paused_workload_count > 0) =>
            {
                return Ok(false);
            }
            Work::Shard(kind) => {
                report.waits.iter().filter(|wait| wait.kind == kind).map(|wait| wait.wait_ms).max()
            }
        };
        ensure!(
            reported_ms > Some(limit.as_millis() as u64),
            Health,
            "the report has {reported_ms:?} ms after {duration:?} of {work:?}: {:?}",
            report.problems
        );
        Ok(true)
    }
}

impl Simulation {
    /// Sends all requests from the observer at once, and returns their results in order.
    fn send_requests(
        &mut self,
        requests: Vec<(Recipient, Request)>,
    ) -> Result<Vec<Result<Response, Error>>, Violation> {
        let ((sender, receiver), request_count) = (mpsc::channel(), requests.len());
        let (client, now) = self.world.access_client(OBSERVER).expect("the observer runs");
        for (index, (recipient, request)) in requests.into_iter().enumerate() {
            let sender = sender.clone();
            let callback = Box::new(move |result| drop(sender.send((index, result))));
            client.submit_request(now, recipient, request, STATUS_TIMEOUT, callback);
        }
        let mut results = BTreeMap::new();
        let has_results = self.run_until(MAX_STALL, |_| {
            results.extend(receiver.try_iter());
            results.len() == request_count
        })?;
        ensure!(has_results, Liveness, "the client did not end its status requests");
        Ok(results.into_values().collect())
    }

    /// Sends the requests of `tailfold status`. The simulated cluster has no gateway to probe.
    pub(crate) fn fetch_observations(&mut self) -> Result<Observations, Violation> {
        let time = self.get_true_time();
        let (client, _) = self.world.access_client(OBSERVER).expect("the observer runs");
        let map = client.get_cluster_map().clone();
        let lanes = (0..map.lane_count.into()).map(GroupId).chain([GroupId::METADATA]);
        let log_nodes: Vec<_> = map.list_nodes(Role::Log).map(|(node, _)| node).collect();
        let mut requests = Vec::new();
        for shard in map.list_shards() {
            requests.push((Recipient::Leader(shard), Request::Shard(ShardRequest::GetStatus)));
        }
        for group in map.list_groups() {
            requests.push((Recipient::Leader(group), Request::Backup(BackupRequest::GetStatus)));
        }
        for node in &log_nodes {
            let recipients = lanes.clone().map(|lane| Recipient::Replica(lane, *node));
            requests.extend(recipients.map(|recipient| (recipient, Request::GetLaneStatus)));
        }
        let mut results = self.send_requests(requests)?.into_iter();
        let mut take_result = || results.next().expect("each request has a result");
        let shards = Vec::from_iter(map.list_shards().map(|_| match take_result()? {
            Response::Shard(ShardResponse::Status(status)) => Ok(*status),
            other => panic!("expected a shard's status, received {other:?}"),
        }));
        let backups = Vec::from_iter(map.list_groups().map(|group| match take_result()? {
            Response::Backup(status) => Ok(status.map(|status| (group, *status))),
            other => panic!("expected a backup's status, received {other:?}"),
        }));
        let backup = backups
            .into_iter()
            .collect::<Result<Option<_>, Error>>()
            .map(|groups| groups.map(|groups| ClusterBackup { groups }));
        let log_nodes = BTreeMap::from_iter(log_nodes.into_iter().map(|node| {
            let lanes = Vec::from_iter(lanes.clone().map(|_| match take_result()? {
                Response::LaneStatus(status) => Ok(status),
                other => panic!("expected a lane's status, received {other:?}"),
            }));
            let lanes: Result<_, Error> = lanes.into_iter().collect();
            (node, lanes.map(|lanes| LogNodeStatus { lanes }))
        }));
        let status = ClusterStatus { cluster_map: map, shards, log_nodes };
        Ok(Observations {
            time,
            status,
            gateways: Vec::new(),
            backup,
            paused_workloads: Vec::new(),
        })
    }

    /// Returns each workload's oldest acknowledged input that is still unprocessed, and each append
    /// that a running client still retries. Uses none of the cluster's own measurements.
    fn list_known_waits(&mut self) -> Result<Vec<KnownWait>, Violation> {
        let requests = (0..self.profile.workload_count).map(|workload| {
            let (_, request) = self.prepare_read(workload, WorkloadQuery::Describe);
            (Recipient::Leader(self.locate_shard(workload)), request)
        });
        let (results, mut waits) = (self.send_requests(requests.collect())?, Vec::new());
        for (history, result) in self.history.workloads.iter().zip(results) {
            if let Ok(Response::Shard(ShardResponse::Workload(Some(info)))) = result {
                let inputs = history.inputs.range(info.position.next_input_offset..info.input_tail);
                let times = inputs
                    .filter_map(|(_, (id, _))| self.traffic.acknowledgement_times.get(id).copied());
                let work = Work::Shard(WaitKind::Input);
                waits.extend(times.min().map(|since| KnownWait { work, since }));
            }
        }
        for (id, append) in (0..).zip(&self.history.appends) {
            if let AppendState::InFlight { client } = append.state
                && let Some(process) = &self.world.hosts[&client].process
                && process.deferred_tasks.is_none()
            {
                let work = Work::Shard(WaitKind::Batch);
                waits.push(KnownWait { work, since: self.traffic.submission_times[&id] });
            }
        }
        Ok(waits)
    }

    /// Requires that the check fails if an input or an append has waited for too long.
    pub fn verify_health(&mut self) -> Result<(), Violation> {
        let observations = self.fetch_observations()?;
        let (time, report) = (observations.time, ClusterReport::new(observations));
        let waits = self.list_known_waits()?;
        waits.into_iter().try_for_each(|wait| wait.check_report(&report, time).map(drop))
    }

    /// Requires that the check passes, apart from what stays until an operator acts.
    pub fn require_health(&mut self) -> Result<(), Violation> {
        let deadline = self.world.scheduler.now + RECOVERY_TIMEOUT;
        loop {
            let mut observations = self.fetch_observations()?;
            for shard in observations.status.shards.iter_mut().flatten() {
                shard.last_divergence_at = None;
                for application in &mut shard.applications {
                    (application.open_fault_count, application.unmigrated_workload_count) = (0, 0);
                    // `verify_histories` requires a cause for each pause.
                    (application.is_paused, application.paused_workload_count) = (false, 0);
                }
            }
            let archive = self.world.config.archive.as_ref();
            if archive.is_some_and(|bucket| bucket.lock_faults().blocks_copies) {
                // That fault outlasts the round, and the backup cannot be complete meanwhile.
                observations.backup = Ok(None);
            }
            let ClusterReport { is_healthy, problems, .. } = ClusterReport::new(observations);
            if is_healthy {
                return Ok(());
            }
            ensure!(
                self.world.scheduler.now < deadline,
                Health,
                "the check fails {RECOVERY_TIMEOUT:?} after the recovery: {problems:?}"
            );
            self.run_for(POLL_INTERVAL)?;
        }
    }
}
