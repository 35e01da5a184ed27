//! A second application that moves money with messages and timers, and the checks that none is
//! lost and that timers and inputs take effect in the order of their times.

mod backtest;
mod history;
mod reference;

use std::{sync::LazyLock, time::Duration};

use rand::RngExt;
use tailfold_audit::Period;
use tailfold_client::{
    FaultSelection,
    core::{Recipient, ShardAppend},
};
use tailfold_protocol::{
    AppId, Error, GroupId, NodeId,
    deployment::GuestLimits,
    fault::{FaultAction, FaultPolicy},
    live_query::QueryOutcome,
    message::{Request, Response},
    metadata::Change,
    pause::{Directive, DirectiveAction},
    records::{AppendBatch, AppendRecord},
    relay::EffectStatus,
    release::ReleaseOptions,
    shard::{ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    version::FormatVersion,
};
use tailfold_runtime::PreparedModule;
use tailfold_transfer_guest::{self as guest, APP_NAME, FAILING_TIMER_ID, Totals, format_key};
use tokio::task::JoinHandle;

use crate::{
    check::{Violation, ensure, fail},
    guest::Guests,
    simulation::{MAX_STALL, Simulation},
    traffic::Traffic,
};

const APP: AppId = AppId(1);
const ACCOUNT_COUNT: usize = 6;
const PAUSED_OPERATION_COUNT: usize = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The operator's tasks, and what the checks of the transfers found.
#[derive(Default)]
pub struct Transfers {
    pub totals: Totals,
    pub order_counts: history::OrderCounts,
    /// The redrives and dismissals since the last verification.
    tasks: Vec<JoinHandle<()>>,
    /// The backtests that started together with those.
    backtests: Vec<backtest::BacktestTask>,
    pub backtest_difference_count: u64,
}

fn build_directive(key: Option<String>, action: DirectiveAction) -> Change {
    Change::IssueDirective { app: APP_NAME.into(), directive: Directive { key, action } }
}

/// Returns an operator's action that loses no money: a skip rejects only what has trapped.
fn draw_change(random: &mut impl RngExt) -> Change {
    let key = random.random_bool(0.5).then(|| format_key(random.random_range(0..ACCOUNT_COUNT)));
    let version = random.random_range(0..MODULES.len());
    match random.random_range(0..10) {
        0 => build_directive(key, DirectiveAction::Pause),
        1..3 => build_directive(None, DirectiveAction::Resume),
        3..6 => {
            let (expected_offset, expected_timer_index) = (None, None);
            build_directive(
                None,
                DirectiveAction::SkipInput { expected_offset, expected_timer_index },
            )
        }
        6 => build_deployment(version, FaultAction::Pause),
        _ => build_deployment(version, FaultAction::Reject),
    }
}

/// Under the rules of version 2, each repetition of a timer takes a commit, so `max_repetition_count`
/// must be small.
fn draw_request(random: &mut impl RngExt, now_us: i64, max_repetition_count: i64) -> Vec<u8> {
    match random.random_range(0..20) {
        0 => {
            let count = random.random_range(1..=max_repetition_count);
            let period_us = random.random_range(0..3) * 500_000 / count;
            guest::Request::RepeatTimer { count, period_us }.encode()
        }
        1 => {
            let deadline_us = now_us + random.random_range(0..500_000);
            guest::Request::SetTimers { first_id: FAILING_TIMER_ID, count: 1, deadline_us }.encode()
        }
        _ => {
            guest::Request::encode_random(ACCOUNT_COUNT, now_us, |end| random.random_range(0..end))
        }
    }
}

fn build_deployment(version: usize, on_trap: FaultAction) -> Change {
    let fault_policy = FaultPolicy { on_limit: None, on_trap: Some(on_trap) };
    let PreparedModule { bytes: module, source_hash, .. } = MODULES[version].clone();
    Change::Deploy {
        app: APP_NAME.into(),
        module,
        source_hash,
        limits: LIMITS,
        options: ReleaseOptions { fault_policy, ..ReleaseOptions::default() }.into(),
    }
}

const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V2, ..GuestLimits::SMALL };
static MODULES: LazyLock<[PreparedModule; 2]> = LazyLock::new(|| {
    let runtime = &Guests::get_shared().runtime;
    [0, 1].map(|version| {
        runtime
            .prepare_module(guest::build_source(version).as_bytes(), &LIMITS)
            .expect("the guest is valid")
    })
});

impl Simulation {
    pub fn deploy_transfers(&mut self) -> Result<(), Violation> {
        self.start_node(crate::kafka::CLIENT_NODE)?;
        let request = self.build_change_request(build_deployment(0, FaultAction::Reject));
        self.require_response(GroupId::METADATA, request)?;
        if self.profile.variant.has_version_2_timers() {
            self.redeploy_with_version_2_rules(APP)?;
        }
        Ok(())
    }

    /// Deploys the guest as `name`. It sends its messages to [`APP_NAME`] nevertheless.
    pub fn deploy_transfers_as(&mut self, name: &str) -> Result<(), Violation> {
        let mut change = build_deployment(0, FaultAction::Reject);
        if let Change::Deploy { app, options, .. } = &mut change {
            (*app, options.send_to) = (name.into(), Some([APP_NAME.into()].into()));
        }
        let request = self.build_change_request(change);
        self.require_response(GroupId::METADATA, request).map(drop)
    }

    /// Starts an append or, rarely, an operator's action. The guest's totals do not depend on their results.
    pub fn start_transfer_operation(&mut self) {
        let (now_us, scheduler) = (self.estimate_shard_time().0, &mut self.world.scheduler);
        // A deployment would end the rules of version 2.
        if scheduler.random.random_bool(0.05)
            && self.profile.variant != crate::Variant::UnorderedTimers
        {
            let change = draw_change(&mut scheduler.random);
            let request = self.build_change_request(change);
            return self.submit_change(request);
        } else if scheduler.random.random_bool(0.02) {
            return self.start_fault_closure();
        }
        let (client, random) = (scheduler.draw_item(&Traffic::CLIENTS), &mut scheduler.random);
        let (account, record_count) =
            (random.random_range(0..ACCOUNT_COUNT), random.random_range(1..4));
        let inputs = Vec::from_iter((0..record_count).map(|_| {
            let is_long = !self.profile.variant.has_version_2_timers() && random.random_bool(0.1);
            draw_request(random, now_us, if is_long { 5000 } else { 20 })
        }));
        self.append_transfers(client, account, &inputs);
    }

    pub fn append_transfers(&mut self, client: NodeId, account: usize, inputs: &[Vec<u8>]) {
        let (key, record_count, mut records) =
            (format_key(account), inputs.len(), AppendBatch::default());
        for data in inputs {
            records.push(&AppendRecord { app: APP, key: &key, idempotency_key: &[], data });
        }
        let shard = self.world.config.initial_map.locate_shard(APP, &key);
        // A client of release 0.2 sends all applications of a producer in one session, where one that
        // is not installed delays the others. The client that probes the progress has no such session.
        let session_app = self.world.scheduler.draw_item(&[APP, crate::traffic::APP]);
        let session_app = if client == Traffic::CLIENTS[0] { session_app } else { APP };
        if let Some((core, now)) = self.world.access_client(client) {
            core.submit_append(
                now,
                shard,
                ShardAppend {
                    app: session_app,
                    author: crate::authors::select_author(&key)
                        .filter(|_| self.profile.has_authors),
                    records,
                    record_count,
                    failure_flag: None,
                    callback: Box::new(drop),
                },
            );
        }
    }

    /// Saves inputs during the pause of a restored cluster, and ends that pause.
    pub fn run_paused_transfers(&mut self) -> Result<(), Violation> {
        // The restored time can precede the first deployment.
        self.deploy_transfers()?;
        for _ in 0..PAUSED_OPERATION_COUNT {
            self.start_transfer_operation();
            self.run_for(POLL_INTERVAL / 4)?;
        }
        self.start_restore_drain()?;
        self.complete_restore_drain()
    }

    /// Redrives or dismisses the open faults. Each redriven input or timer traps again. A backtest runs beside it.
    fn start_fault_closure(&mut self) {
        let is_dismissal = self.world.scheduler.random.random_bool(0.2);
        let task = self.spawn_client_task(async move |client| {
            let selection = &FaultSelection::default();
            drop(match is_dismissal {
                true => client.dismiss_faults(APP_NAME, selection, None).await,
                false => client.redrive_faults(APP_NAME, selection, None).await,
            })
        });
        self.transfers.tasks.push(task);
        let version = self.transfers.tasks.len() % (MODULES.len() + 1);
        let backtest = self.start_backtest(version, Period::HORIZON);
        self.transfers.backtests.extend(backtest);
    }

    pub fn fetch_totals(&mut self) -> Result<(Totals, EffectStatus), Violation> {
        let (mut totals, mut status, map) =
            (Totals::default(), EffectStatus::default(), self.world.config.initial_map.clone());
        for key in (0..ACCOUNT_COUNT).map(format_key) {
            let (shard, query) = (
                map.locate_shard(APP, &key),
                WorkloadQuery::LiveState { argument: Default::default() },
            );
            let request =
                ShardRequest::Read { workload: WorkloadRef::Key { app: APP, key }, query };
            match self.send_request(Recipient::Leader(shard), Request::Shard(request), MAX_STALL)? {
                Ok(Response::Shard(ShardResponse::LiveState {
                    outcome: QueryOutcome::Emitted(state),
                    ..
                })) => totals.add_account(&state),
                Ok(_) => {}
                // The end of the pause has not reached the shard yet.
                Err(error @ Error::WorkloadPaused { .. }) => {
                    tracing::info!(%error, %shard, "an account is paused");
                    totals.pending_timer_count += 1
                }
                Err(error) => fail!(Liveness, "a query in shard {shard} failed: {error}"),
            }
        }
        for shard in map.list_shards() {
            let request = Request::Shard(ShardRequest::DescribeApplication { app: APP });
            if let Response::Shard(ShardResponse::Application(application)) =
                self.require_response(shard, request)?
            {
                status.add_shard(&application.effects);
            }
        }
        Ok((totals, status))
    }

    /// Requires that every timer fires, that every message arrives, and that the shards then hold neither.
    pub fn verify_transfers(&mut self) -> Result<(), Violation> {
        let are_finished =
            |simulation: &Self| simulation.transfers.tasks.iter().all(JoinHandle::is_finished);
        let have_finished = self.run_until(4 * MAX_STALL, are_finished)?;
        ensure!(have_finished, Liveness, "a redrive or a dismissal of transfers does not end");
        for change in [
            build_deployment(0, FaultAction::Reject),
            build_directive(None, DirectiveAction::Resume),
        ] {
            let request = self.build_change_request(change);
            self.require_response(GroupId::METADATA, request)?;
        }
        let (deadline, mut previous) = (self.world.scheduler.now + MAX_STALL, None);
        loop {
            let (totals, status) = self.fetch_totals()?;
            ensure!(
                totals.violation_count == 0,
                Conservation,
                "the guest found a violation: {totals:?}"
            );
            // The accounts are read one after another, so only two equal results show one state.
            if previous.replace(totals) == Some(totals)
                && totals.is_settled()
                && status == EffectStatus::default()
            {
                let backtests = std::mem::take(&mut self.transfers.backtests);
                self.transfers = Transfers { totals, ..Transfers::default() };
                (0..ACCOUNT_COUNT).try_for_each(|index| self.verify_order(&format_key(index)))?;
                self.finish_backtests(backtests)?;
                return self.verify_backtests();
            }
            ensure!(
                self.world.scheduler.now < deadline,
                Conservation,
                "the transfers do not settle: {totals:?}, {status:?}"
            );
            self.run_for(POLL_INTERVAL)?;
        }
    }
}
