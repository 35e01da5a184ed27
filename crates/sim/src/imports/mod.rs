//! The variants `imports` and `restored-imports`: in each round, a new application imports a history with timers,
//! messages and faults in runs that are interrupted, and then goes live.
//!
//! Each record must be folded once, in order and with its original time. No subscriber may receive a payout of the old
//! system unless it asks, the bank may receive none, and every other payout must reach both once.

mod plan;

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use tailfold_client::{Client, Start, SubscribeOptions};
use tailfold_protocol::{
    AppId, Error,
    live_query::QueryOutcome,
    records::{KeyedOutputBatch, OutputBody},
    shard::{ShardResponse, WorkloadQuery},
};
use tailfold_transfer_guest::payouts::{Payout, format_state};
use tokio::{task::JoinHandle, time::sleep};

use self::plan::{KEY_GROUPS, Plan};
use crate::{
    check::{Violation, ensure, fail},
    kafka::CLIENT_NODE,
    simulation::Simulation,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct Imports {
    plans: Vec<Arc<Plan>>,
    operators: Vec<JoinHandle<u64>>,
    /// A violation that a subscriber at the tail has found.
    violation: Arc<Mutex<Option<String>>>,
    continued_file_count: u64,
    compared_payout_count: u64,
}

impl Imports {
    pub fn list_counts(&self) -> [(String, u64); 2] {
        [
            ("continued files", self.continued_file_count),
            ("compared payouts", self.compared_payout_count),
        ]
        .map(|(name, count)| (name.into(), count))
    }
}

/// Returns the payouts among `outputs`, or a description of one that is wrongly marked or delivered.
fn check_outputs(
    plan: &Plan,
    outputs: &KeyedOutputBatch,
    includes_imported: bool,
) -> Result<Vec<Payout>, String> {
    let mut payouts = Vec::new();
    for output in outputs.iter().flatten() {
        let OutputBody::Data(data) = output.body else { continue };
        let payout = Payout::decode(data);
        let is_imported = payout.is_imported(plan.cutover_time.0);
        if output.is_imported != is_imported
            || (is_imported && (payout.is_at_bank || !includes_imported))
        {
            return Err(format!(
                "a subscriber with includes_imported={includes_imported} has received {payout:?} as {output:?}"
            ));
        }
        payouts.extend((payout.kind != 'X').then_some(payout));
    }
    Ok(payouts)
}

/// Follows the outputs as they commit. Returns a violation.
async fn follow_outputs(client: &Client, plan: &Plan) -> Result<String, Error> {
    let app = client.find_application(&plan.app_name).await?;
    let mut subscription = client
        .subscribe(app, SubscribeOptions { start: Start::Latest, ..Default::default() })
        .await?;
    loop {
        if let Err(violation) =
            check_outputs(plan, &subscription.next_batch().await?.outputs, false)
        {
            return Ok(violation);
        }
    }
}

/// Returns the sorted payouts that the shards retain, or a violation.
async fn read_payouts(
    client: &Client,
    (app, plan): (AppId, &Plan),
    includes_imported: bool,
) -> Result<Result<Vec<Payout>, String>, Error> {
    let subscribe = |start| {
        client.subscribe(app, SubscribeOptions { start, includes_imported, ..Default::default() })
    };
    let end = subscribe(Start::Latest).await?.get_cursor().clone();
    let (mut subscription, mut payouts) = (subscribe(Start::Earliest).await?, Vec::new());
    while !subscription.get_cursor().has_reached(&end) {
        match check_outputs(plan, &subscription.next_batch().await?.outputs, includes_imported) {
            Ok(batch) => payouts.extend(batch),
            violation => return Ok(violation),
        }
    }
    payouts.sort();
    Ok(Ok(payouts))
}

/// Returns whether nothing of `plan` waits, in two reads with the same positions.
async fn is_settled(client: &Client, app: AppId) -> Result<bool, Error> {
    let list_tails = async || {
        let workloads = client.list_workloads(app, "").await?;
        let is_idle =
            workloads.iter().all(|info| info.position.next_input_offset == info.input_tail);
        Ok::<_, Error>(is_idle.then(|| workloads.iter().map(|info| info.input_tail.0).sum::<u64>()))
    };
    let (before, status, after) =
        (list_tails().await?, client.describe_application(app).await?, list_tails().await?);
    Ok(before.is_some()
        && before == after
        && status.open_fault_count == 0
        && status.effects == Default::default())
}

/// Returns the number of compared payouts, or a violation.
async fn verify_plan(
    client: &Client,
    plan: &Plan,
    is_trimmed: bool,
) -> Result<Result<u64, String>, Error> {
    let (app, cutover_us) = (client.find_application(&plan.app_name).await?, plan.cutover_time.0);
    while !is_settled(client, app).await? {
        plan.redrive_faults(client).await;
        sleep(POLL_INTERVAL).await;
    }
    for key in KEY_GROUPS.as_flattened() {
        let records =
            plan.list_inputs().filter(|input| input.key == *key && matches!(input.kind, 'p' | 't'));
        let expected = format_state(records.map(|input| input.time_us));
        match client
            .read_workload(app, key, WorkloadQuery::LiveState { argument: Default::default() })
            .await?
        {
            ShardResponse::LiveState { outcome: QueryOutcome::Emitted(state), .. }
                if state == expected.as_bytes() => {}
            other => return Ok(Err(format!("key {key} has {other:?}, expected {expected}"))),
        }
    }
    let mut compared_count = 0;
    for includes_imported in [false, true] {
        let actual = match read_payouts(client, (app, plan), includes_imported).await? {
            Ok(actual) => actual,
            Err(violation) => return Ok(Err(violation)),
        };
        let expected = plan
            .list_inputs()
            .flat_map(|input| Payout::list_expected(input.kind, input.deadline_us, cutover_us));
        let mut expected = Vec::from_iter(
            expected.filter(|payout| includes_imported || !payout.is_imported(cutover_us)),
        );
        expected.retain(|payout| !is_trimmed || actual.contains(payout));
        expected.sort();
        if let Some(index) =
            (0..=actual.len()).find(|index| actual.get(*index) != expected.get(*index))
        {
            return Ok(Err(format!(
                "payout {index} is {:?}, expected {:?}",
                actual.get(index),
                expected.get(index)
            )));
        }
        compared_count += actual.len() as u64;
    }
    Ok(Ok(compared_count))
}

impl Simulation {
    /// Starts the import of a new application.
    pub fn start_import(&mut self) -> Result<(), Violation> {
        let (app_name, now) =
            (format!("history-{}", self.imports.plans.len()), self.estimate_shard_time());
        let plan = Arc::new(Plan::generate(app_name, now, &mut self.world.scheduler.random));
        self.imports.plans.push(plan.clone());
        self.start_operator(plan)
    }

    fn start_operator(&mut self, plan: Arc<Plan>) -> Result<(), Violation> {
        self.start_node(CLIENT_NODE)?;
        let (seed, violation, followed) =
            (self.world.scheduler.random.random(), self.imports.violation.clone(), plan.clone());
        let operator =
            self.spawn_client_task(async move |client| plan.run_operator(&client, seed).await);
        self.imports.operators.push(operator);
        self.spawn_client_task(async move |client| {
            loop {
                match follow_outputs(&client, &followed).await {
                    Ok(description) => return *violation.lock() = Some(description),
                    Err(_) => sleep(POLL_INTERVAL / 10).await,
                }
            }
        });
        Ok(())
    }

    /// Continues every import in a restored cluster, at first during its pause.
    pub fn continue_imports(&mut self) -> Result<(), Violation> {
        self.imports.operators.clear();
        self.imports.plans.clone().into_iter().try_for_each(|plan| self.start_operator(plan))?;
        self.run_for(10 * POLL_INTERVAL)?;
        self.start_restore_drain()?;
        self.complete_restore_drain()
    }

    pub fn verify_imports(&mut self) -> Result<(), Violation> {
        let have_finished =
            |simulation: &Self| simulation.imports.operators.iter().all(JoinHandle::is_finished);
        ensure!(
            self.run_until(SETTLEMENT_TIMEOUT, have_finished)?,
            Liveness,
            "an import does not end"
        );
        let counts = self.imports.operators.drain(..).filter_map(|task| task.now_or_never()?.ok());
        self.imports.continued_file_count += counts.sum::<u64>();
        let is_trimmed = self.profile.short_audit_horizon.is_some();
        for plan in self.imports.plans.clone() {
            let app_name = plan.app_name.clone();
            let task = self.spawn_client_task(async move |client| {
                loop {
                    match verify_plan(&client, &plan, is_trimmed).await {
                        Ok(result) => return result,
                        Err(error) => tracing::info!(%error, "cannot verify an import"),
                    }
                    sleep(POLL_INTERVAL).await;
                }
            });
            self.run_until(SETTLEMENT_TIMEOUT, |_| task.is_finished())?;
            match task.now_or_never().and_then(Result::ok) {
                Some(Ok(count)) => self.imports.compared_payout_count += count,
                Some(Err(violation)) => fail!(Outputs, "{app_name}: {violation}"),
                None => fail!(Liveness, "{app_name} does not settle"),
            }
        }
        match self.imports.violation.lock().take() {
            Some(violation) => fail!(Outputs, "{violation}"),
            None => Ok(()),
        }
    }
}
