//! The variants `payments` and `restored-payments`: authorizations that expire, direct and forwarded
//! captures that send messages, receivers that reject some of them, and an operator who redrives
//! at any time.
//!
//! Producers and operators are tasks on the production `Client`. Once every fault is redriven, each
//! captured payment must be credited exactly once, with its sender. After a restore and the
//! producers' resends, each payment that was captured must still be captured.

mod restore_pause;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures_util::FutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use tailfold_client::{Client, FaultSelection};
use tailfold_protocol::{
    AppId, Error, GroupId, InputOffset, Timestamp,
    deployment::GuestLimits,
    live_query::QueryOutcome,
    metadata::Change,
    records::AppendRecord,
    shard::{ShardResponse, WorkloadQuery},
    version::FormatVersion,
};
use tailfold_runtime::PreparedModule;
use tokio::{task::JoinHandle, time::sleep};

use crate::{
    check::{Violation, ensure, fail},
    guest::Guests,
    kafka::CLIENT_NODE,
    simulation::{MAX_STALL, Simulation},
    world::Machine,
};

const APP: AppId = AppId(1);
const APP_NAME: &str = "payments";
/// A payment belongs to the account at its id modulo this length.
const KEYS: [&str; 4] = ["a", "b", "c", "d"];
/// The action of a capture that reaches its account as a message, and the workload that receives it.
const FORWARD: u32 = 4;
const FORWARDER_KEY: &str = "z";
const MAX_PAYMENT_COUNT: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A copy can be rejected again, so a message can need several redrives.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(60);

// The flags of a payment's status. The guest sets 128 for a repeated flag or a wrong sender.
const AUTHORIZED: u8 = 1;
const CAPTURE_RECEIVED: u8 = 2;
const CAPTURED: u8 = 4;
const EXPIRED: u8 = 8;
const CREDITED: u8 = 16;

const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V2, ..GuestLimits::SMALL };
static MODULE: LazyLock<PreparedModule> = LazyLock::new(|| {
    let module = Guests::get_shared().runtime.prepare_module(include_bytes!("guest.wat"), &LIMITS);
    module.expect("the guest is valid")
});

/// An acknowledged input.
#[derive(Clone, Copy)]
struct SentInput {
    /// The action, the payment id and a duration, as in guest.wat.
    fields: [u32; 3],
    offset: InputOffset,
    timestamp: Timestamp,
}

#[derive(Default)]
pub struct Payments {
    /// By payment id: whether its producer sends a capture.
    has_capture: Vec<bool>,
    sent_inputs: Arc<Mutex<Vec<SentInput>>>,
    tasks: Vec<JoinHandle<()>>,
    /// By payment id, as of the last verification.
    statuses: Vec<u8>,
    /// The earliest time of the restores since the last resends.
    restored_time: Option<Timestamp>,
    redriven_count: u64,
    resent_count: u64,
}

impl Payments {
    pub fn list_counts(&self) -> impl Iterator<Item = (String, u64)> {
        let count_flag = |flag| self.statuses.iter().filter(|status| *status & flag != 0).count();
        let counts = [
            ("payments captured", count_flag(CAPTURED) as u64),
            ("payments expired", count_flag(EXPIRED) as u64),
            ("payments redriven", self.redriven_count),
            ("payments resent", self.resent_count),
        ];
        counts.into_iter().map(|(name, count)| (name.to_owned(), count))
    }
}

/// Retries the input with its idempotency key until it is acknowledged.
async fn send_input(client: &Client, fields: [u32; 3], sent_inputs: &Mutex<Vec<SentInput>>) {
    let data = &fields.map(u32::to_le_bytes).concat();
    let key =
        if fields[0] == FORWARD { FORWARDER_KEY } else { KEYS[fields[1] as usize % KEYS.len()] };
    loop {
        match client.append(&AppendRecord { app: APP, key, idempotency_key: data, data }).await {
            Ok(receipt) => {
                let (offset, timestamp) = (receipt.offset, receipt.timestamp);
                return sent_inputs.lock().push(SentInput { fields, offset, timestamp });
            }
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Returns the union of the accounts' flags for each payment.
async fn fetch_statuses(client: &Client) -> Result<Vec<u8>, Error> {
    let mut statuses = vec![0; MAX_PAYMENT_COUNT];
    for key in KEYS {
        let query = WorkloadQuery::LiveState { argument: Default::default() };
        if let ShardResponse::LiveState { outcome: QueryOutcome::Emitted(state), .. } =
            client.read_workload(APP, key, query).await?
        {
            statuses.iter_mut().zip(state).for_each(|(status, flags)| *status |= flags);
        }
    }
    Ok(statuses)
}

/// Redrives the open faults. Returns the statuses before that, the number of all copies so far,
/// and whether no message or fault was pending.
async fn redrive_and_fetch(client: Client) -> Result<(Vec<u8>, u64, bool), Error> {
    let (statuses, app) = (fetch_statuses(&client).await?, client.describe_application(APP).await?);
    client.redrive_faults(APP_NAME, &FaultSelection::default(), None).await?;
    let is_idle = app.open_fault_count == 0 && app.effects == Default::default();
    Ok((statuses, app.redriven_input_count, is_idle))
}

impl Simulation {
    pub fn deploy_payments(&mut self) -> Result<(), Violation> {
        let PreparedModule { bytes: module, source_hash, .. } = MODULE.clone();
        let (app, options) = (APP_NAME.into(), Default::default());
        let change = Change::Deploy { app, module, source_hash, limits: LIMITS, options };
        let request = self.build_change_request(change);
        self.require_response(GroupId::METADATA, request)?;
        self.start_node(CLIENT_NODE)
    }

    pub fn spawn_client_task<F>(
        &mut self,
        start_task: impl FnOnce(Client) -> F,
    ) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let process = self.world.get_host(CLIENT_NODE).process.as_ref().expect("it has started");
        let Machine::Kafka(process) = &process.event_loops[0].machine else {
            unreachable!("{CLIENT_NODE} runs Tokio tasks");
        };
        process.get_runtime().spawn(start_task(process.client.clone()))
    }

    /// Starts a payment or, less often, a redrive, which can fail or overlap another one.
    pub fn start_payment_operation(&mut self) {
        let (scheduler, payments) = (&mut self.world.scheduler, &mut self.payments);
        let id = payments.has_capture.len();
        let task = if id == MAX_PAYMENT_COUNT || scheduler.random.random_bool(0.2) {
            self.spawn_client_task(async |client| {
                drop(client.redrive_faults(APP_NAME, &FaultSelection::default(), None).await)
            })
        } else {
            let [validity, capture_delay] = [4_000, 2_000].map(|max_ms| {
                scheduler.draw_duration(Duration::from_millis(50), Duration::from_millis(max_ms))
            });
            let (has_capture, sent_inputs) =
                (scheduler.random.random_bool(0.8), payments.sent_inputs.clone());
            let capture = match scheduler.random.random_bool(0.5) {
                true => [FORWARD, id as u32, scheduler.random.random_range(0..4)],
                false => [2, id as u32, 0],
            };
            payments.has_capture.push(has_capture);
            self.spawn_client_task(async move |client| {
                send_input(&client, [1, id as u32, validity.as_micros() as u32], &sent_inputs)
                    .await;
                if has_capture {
                    sleep(capture_delay).await;
                    send_input(&client, capture, &sent_inputs).await;
                }
            })
        };
        self.payments.tasks.push(task);
    }

    fn wait_for_payment_tasks(&mut self) -> Result<(), Violation> {
        let are_finished =
            |simulation: &Self| simulation.payments.tasks.iter().all(JoinHandle::is_finished);
        let have_finished = self.run_until(SETTLEMENT_TIMEOUT, are_finished)?;
        ensure!(have_finished, Liveness, "an append or a redrive of payments does not end");
        self.payments.tasks.clear();
        Ok(())
    }

    /// Redrives until each payment has expired or is credited, and requires that no capture that
    /// an earlier verification found is undone.
    pub fn verify_payments(&mut self) -> Result<(), Violation> {
        self.wait_for_payment_tasks()?;
        let deadline = self.world.scheduler.now + SETTLEMENT_TIMEOUT;
        loop {
            let task = self.spawn_client_task(redrive_and_fetch);
            self.run_until(MAX_STALL, |_| task.is_finished())?;
            let pending = match task.now_or_never().and_then(Result::ok) {
                Some(Ok((statuses, redriven_count, is_idle))) => {
                    match self.find_unsettled_payment(&statuses)? {
                        None if is_idle => {
                            self.payments.statuses = statuses;
                            self.payments.redriven_count = redriven_count;
                            return Ok(());
                        }
                        None => "a fault, a timer or a message is pending".to_owned(),
                        Some(id) => format!("payment {id} has status {:#07b}", statuses[id]),
                    }
                }
                other => format!("the redrive returns {:?}", other.map(Result::err)),
            };
            if self.world.scheduler.now >= deadline {
                fail!(Conservation, "the payments do not settle: {pending}");
            }
            self.run_for(POLL_INTERVAL)?;
        }
    }

    fn find_unsettled_payment(&self, statuses: &[u8]) -> Result<Option<usize>, Violation> {
        let mut unsettled_id = None;
        for (id, (&status, &has_capture)) in
            statuses.iter().zip(&self.payments.has_capture).enumerate()
        {
            let was_captured =
                self.payments.statuses.get(id).is_some_and(|old| old & CAPTURED != 0);
            ensure!(
                status < 128,
                Conservation,
                "payment {id} has a repeated input or a wrong sender"
            );
            ensure!(
                !(was_captured && status & EXPIRED != 0),
                Conservation,
                "payment {id} was captured, and has expired after a restore"
            );
            let received = AUTHORIZED | if has_capture { CAPTURE_RECEIVED } else { 0 };
            if ![received | EXPIRED, received | CAPTURED | CREDITED].contains(&status) {
                unsettled_id.get_or_insert(id);
            }
        }
        Ok(unsettled_id)
    }
}
