//! A second application that moves money with messages and timers, and the check that none is lost.

use std::{sync::LazyLock, time::Duration};

use rand::RngExt;
use tailfold_client::core::ShardAppend;
use tailfold_protocol::{
    AppId, GroupId,
    deployment::GuestLimits,
    live_query::QueryOutcome,
    message::{Request, Response},
    metadata::Change,
    records::{AppendBatch, AppendRecord},
    relay::EffectStatus,
    shard::{ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    version::FormatVersion,
};
use tailfold_runtime::PreparedModule;
use tailfold_transfer_guest::{self as guest, APP_NAME, Totals, format_key};

use crate::{
    check::{Violation, ensure},
    guest::Guests,
    simulation::{MAX_STALL, Simulation},
    traffic::Traffic,
};

const APP: AppId = AppId(1);
const ACCOUNT_COUNT: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

fn build_deployment(version: usize) -> Change {
    let PreparedModule { bytes: module, source_hash, .. } = MODULES[version].clone();
    Change::Deploy {
        app: APP_NAME.into(),
        module,
        source_hash,
        limits: LIMITS,
        options: Default::default(),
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
        let request = self.build_change_request(build_deployment(0));
        self.require_response(GroupId::METADATA, request).map(drop)
    }

    /// Starts an append or, rarely, an upgrade. The guest's totals do not depend on their results.
    pub fn start_transfer_operation(&mut self) {
        let (now_us, scheduler) = (self.get_true_time().0, &mut self.world.scheduler);
        if scheduler.random.random_bool(0.01) {
            let change = build_deployment(scheduler.random.random_range(0..MODULES.len()));
            let request = self.build_change_request(change);
            return self.submit_change(request);
        }
        let (client, random) = (scheduler.draw_item(&Traffic::CLIENTS), &mut scheduler.random);
        let (key, record_count) =
            (format_key(random.random_range(0..ACCOUNT_COUNT)), random.random_range(1..4));
        let mut records = AppendBatch::default();
        for _ in 0..record_count {
            let data = &guest::Request::encode_random(ACCOUNT_COUNT, now_us, |end| {
                random.random_range(0..end)
            });
            records.push(&AppendRecord { app: APP, key: &key, idempotency_key: &[], data });
        }
        let shard = self.world.config.initial_map.locate_shard(APP, &key);
        if let Some((core, now)) = self.world.access_client(client) {
            core.submit_append(
                now,
                shard,
                ShardAppend {
                    app: APP,
                    records,
                    record_count,
                    failure_flag: None,
                    callback: Box::new(drop),
                },
            );
        }
    }

    fn fetch_totals(&mut self) -> Result<(Totals, EffectStatus), Violation> {
        let (mut totals, mut status, map) =
            (Totals::default(), EffectStatus::default(), self.world.config.initial_map.clone());
        for key in (0..ACCOUNT_COUNT).map(format_key) {
            let (shard, query) = (
                map.locate_shard(APP, &key),
                WorkloadQuery::LiveState { argument: Default::default() },
            );
            let request =
                ShardRequest::Read { workload: WorkloadRef::Key { app: APP, key }, query };
            if let Response::Shard(ShardResponse::LiveState {
                outcome: QueryOutcome::Emitted(state),
                ..
            }) = self.require_response(shard, Request::Shard(request))?
            {
                totals.add_account(&state);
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
                self.transfer_totals = totals;
                return Ok(());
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
