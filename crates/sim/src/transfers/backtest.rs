//! Backtests the transfers with the production auditor.
//!
//! Every version of the guest behaves alike, and ends each output with its version. So a candidate must
//! differ from the history in exactly those bytes, whatever timers, messages, deployments, skips,
//! redrives and restores the period has.

use rand::RngExt;
use tailfold_audit::{
    AuditError, Auditor, BacktestOptions, Finding, Output, OutputDifference, Payload, Period,
    StatePoint,
};
use tailfold_client::Client;
use tailfold_protocol::{
    Error, Timestamp,
    deployment::GuestLimits,
    message::{Request, Response},
    shard::{ShardRequest, ShardResponse},
};
use tailfold_transfer_guest::{self as guest, APP_NAME, format_key};
use tokio::task::JoinHandle;

use super::{ACCOUNT_COUNT, LIMITS, MODULES};
use crate::{
    check::{Violation, ensure, fail},
    guest::Guests,
    simulation::{MAX_STALL, Simulation},
};

const TIME_RANGE: std::ops::Range<usize> = 16..24;
const VERSION_START: usize = 24;

/// A backtest of the candidate with `version`.
pub struct BacktestTask {
    version: usize,
    task: JoinHandle<Result<Vec<Finding>, AuditError>>,
}

async fn run_backtest(
    client: Client,
    version: usize,
    period: Period,
) -> Result<Vec<Finding>, AuditError> {
    let auditor = Auditor::new_without_threads(Guests::get_shared().runtime.clone());
    let limits = GuestLimits { sandbox_version: client.get_cluster_map().active_version, ..LIMITS };
    let (source, options) =
        (guest::build_source(version as u32).into(), BacktestOptions::new(period, limits));
    let mut backtest = auditor.start_backtest(&client, APP_NAME, source, &options).await?;
    let mut findings = Vec::new();
    while let Some::<Vec<_>>(batch) = backtest.read_batch().await? {
        findings.extend(batch);
    }
    Ok(findings)
}

fn replace_version(output: &Output, version: usize) -> Output {
    let Output::Data(Payload(data)) = output else { return output.clone() };
    Output::Data(Payload([&data[..VERSION_START], &version.to_le_bytes()].concat()))
}

impl Simulation {
    /// Returns `None` if the history has rules other than the candidate's.
    pub(super) fn start_backtest(
        &mut self,
        version: usize,
        period: Period,
    ) -> Option<BacktestTask> {
        let variant = self.profile.variant;
        (!variant.has_version_2_timers() && !variant.has_upgrade()).then(|| {
            let run =
                |client: Client| run_backtest(client.with_timeout(MAX_STALL), version, period);
            let task = self.spawn_client_task(run);
            BacktestTask { version, task }
        })
    }

    /// Returns the differences, each of which is only in the version. Under faults, the backtest can fail
    /// or omit the inputs of a stalled account.
    fn finish_backtest(
        &mut self,
        BacktestTask { version, task }: BacktestTask,
        has_faults: bool,
    ) -> Result<Vec<OutputDifference>, Violation> {
        let has_finished = self.run_until(4 * MAX_STALL, |_| task.is_finished())?;
        ensure!(has_finished, Liveness, "a backtest does not end");
        let has_trims = self.profile.short_audit_horizon.is_some();
        let findings = match futures_util::FutureExt::now_or_never(task).expect("it has finished") {
            Ok(Ok(findings)) => findings,
            Ok(Err(AuditError::Cluster(Error::BeforeHorizon { .. }))) if has_trims => Vec::new(),
            Ok(Err(AuditError::Cluster(_))) | Err(_) if has_faults => Vec::new(),
            failure => fail!(Audit, "a backtest of version {version} failed: {failure:?}"),
        };
        let mut differences = Vec::new();
        for finding in findings {
            let accepted_reasons = [
                ("had not fired", has_faults || self.profile.variant.has_restores()),
                ("audit horizon", has_trims),
                ("paused", has_faults),
                ("is behind", has_faults),
                // A deployment during the backtest can precede the start of a workload's period.
                ("follows a newer deployment", has_faults),
            ];
            match finding {
                Finding::Output(difference)
                    if (difference.committed.iter())
                        .map(|output| replace_version(output, version))
                        .eq(difference.candidate.iter().cloned())
                        && difference.committed != difference.candidate
                        && difference.committed_effects == difference.candidate_effects =>
                {
                    differences.push(difference)
                }
                Finding::Gap(gap)
                    if (accepted_reasons.iter())
                        .any(|(text, is_accepted)| *is_accepted && gap.reason.contains(text)) => {}
                finding => fail!(Audit, "a backtest of version {version} reports {finding:?}"),
            }
        }
        self.transfers.backtest_difference_count += differences.len() as u64;
        Ok(differences)
    }

    pub(super) fn finish_backtests(&mut self, tasks: Vec<BacktestTask>) -> Result<(), Violation> {
        tasks.into_iter().try_for_each(|task| self.finish_backtest(task, true).map(drop))
    }

    /// Returns a time that every shard has reached, which an estimate from the clocks need not be.
    fn fetch_reached_time(&mut self) -> Result<Timestamp, Violation> {
        let (mut time, map) = (Timestamp(i64::MAX), self.world.config.initial_map.clone());
        for shard in map.list_shards() {
            match self.require_response(shard, Request::Shard(ShardRequest::GetStatus))? {
                Response::Shard(ShardResponse::Status(status)) => {
                    time = time.min(status.shard_time)
                }
                other => fail!(Liveness, "shard {shard} returned {other:?} as its status"),
            }
        }
        Ok(time)
    }

    /// Divides the settled history at the time of an output. The two periods together must list each
    /// output of another version once, in order.
    pub(super) fn verify_backtests(&mut self) -> Result<(), Violation> {
        let mut histories = Vec::new();
        for key in (0..ACCOUNT_COUNT).map(format_key) {
            histories.extend(self.read_output_data(&key)?.map(|outputs| (key, outputs)));
        }
        let outputs = Vec::from_iter(histories.iter().flat_map(|(_, outputs)| outputs));
        let (reached_time, random) = (self.fetch_reached_time()?, &mut self.world.scheduler.random);
        let time = match outputs.len() {
            0 => reached_time,
            count => Timestamp(i64::from_le_bytes(
                outputs[random.random_range(0..count)][TIME_RANGE].as_chunks().0[0],
            )),
        };
        let (version, time) = (random.random_range(0..=MODULES.len()), StatePoint::Time(time));
        let mut differences = Vec::new();
        for period in
            [Period { to: time, ..Period::HORIZON }, Period { from: time, ..Period::HORIZON }]
        {
            let Some(task) = self.start_backtest(version, period) else { return Ok(()) };
            differences.extend(self.finish_backtest(task, false)?);
        }
        if self.profile.short_audit_horizon.is_some() {
            return Ok(());
        }
        let has_other_version = |data: &&Vec<u8>| data[VERSION_START..] != version.to_le_bytes();
        for (key, outputs) in &histories {
            let listed = differences.iter().filter(|difference| difference.key == *key);
            let listed = listed.flat_map(|difference| &difference.committed).filter_map(|output| {
                let Output::Data(Payload(data)) = output else { return None };
                Some(data)
            });
            let listed = Vec::from_iter(listed.filter(has_other_version));
            let expected = Vec::from_iter(outputs.iter().filter(has_other_version));
            ensure!(
                listed == expected,
                Audit,
                "backtests of version {version} around {time:?} list {} outputs of account {key}, expected {}",
                listed.len(),
                expected.len()
            );
        }
        Ok(())
    }
}
