//! The variants `retention` and `restored-retention`: legal holds and deletions under a short audit horizon,
//! among timers, messages, redrives, releases and rollbacks.
//!
//! Held history must replay to the committed position. No acknowledged input or message may vanish, a deleted
//! workload must reject each later one, and at the end no disk may have a deleted account's key or data.

mod verification;

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures_util::TryFutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use tailfold_client::{Client, FaultSelection};
use tailfold_protocol::{
    AppId, Error, InputOffset, Timestamp,
    deletion::Deletion,
    deployment::GuestLimits,
    metadata::Change,
    records::AppendRecord,
    shard::{ShardRequest, ShardResponse},
    version::FormatVersion,
};
use tailfold_runtime::PreparedModule;
use tokio::{task::JoinHandle, time::sleep};

use crate::{check::Violation, guest::Guests, kafka::CLIENT_NODE, simulation::Simulation};

const APP: AppId = AppId(1);
const APP_NAME: &str = "accounts";
/// The keys of the workloads that receive only messages.
const INBOXES: [&str; 4] = ["a", "b", "c", "d"];
/// Operations go to this many of the latest accounts.
const ACTIVE_ACCOUNT_COUNT: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::SMALL };
static MODULE: LazyLock<PreparedModule> = LazyLock::new(|| {
    let module = Guests::get_shared().runtime.prepare_module(include_bytes!("guest.wat"), &LIMITS);
    module.expect("the guest is valid")
});

#[derive(Clone, Debug)]
struct SentInput {
    offset: InputOffset,
    timestamp: Timestamp,
    data: String,
}

/// What the cluster has acknowledged about one workload.
#[derive(Clone, Debug, Default)]
struct WorkloadModel {
    inputs: Vec<SentInput>,
    deletion: Option<Deletion>,
    /// By the id of each hold that stays: the first offset that it keeps, and a time at which it did.
    holds: BTreeMap<u64, (InputOffset, Timestamp)>,
}

type Models = Arc<Mutex<BTreeMap<String, WorkloadModel>>>;

#[derive(Default)]
pub struct Accounts {
    models: Models,
    operation_count: u64,
    tasks: Vec<JoinHandle<()>>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Accounts {
    pub fn record_restore(&mut self, time: Timestamp) {
        for model in self.models.lock().values_mut() {
            model.inputs.retain(|input| input.timestamp <= time);
            // A workload of a deleted application exists only from its first input on.
            let is_absent = |deletion: &Deletion| deletion.offset.0 == 0 && model.inputs.is_empty();
            model.deletion.take_if(|deletion| deletion.deleted_at > time || is_absent(deletion));
            model.holds.retain(|_, (_, held_at)| *held_at <= time);
        }
    }
}

/// One task of a producer or an operator.
struct Operation {
    client: Client,
    models: Models,
    id: u64,
    key: String,
}

/// Repeats `send_request` until it succeeds or is refused for good.
async fn retry_request<T, F: Future<Output = Result<T, Error>>>(
    send_request: impl Fn() -> F,
) -> Option<T> {
    loop {
        match send_request().await {
            Ok(value) => return Some(value),
            Err(Error::InvalidRequest(_) | Error::NotFound(_)) => return None,
            Err(error) => {
                tracing::debug!(%error, "retrying an operation on an account");
                sleep(POLL_INTERVAL).await
            }
        }
    }
}

fn build_deployment(id: u64) -> Change {
    let PreparedModule { bytes: module, source_hash, .. } = MODULE.clone();
    let limits = GuestLimits { gas_per_input: LIMITS.gas_per_input + id, ..LIMITS };
    Change::Deploy {
        app: APP_NAME.into(),
        module,
        source_hash,
        limits,
        options: Default::default(),
    }
}

impl Operation {
    /// Returns the cluster map's time of the last change of the holds.
    async fn apply_change(&self, change: Change) -> Option<Timestamp> {
        let client = self.client.with_idempotency_key(format!("{}", self.id).as_bytes());
        let map = retry_request(|| client.apply_change(change.clone(), None)).await?;
        Some(map.legal_holds.changed_at)
    }

    async fn send_input(&self, action: &str) -> Option<Timestamp> {
        let (key, id) = (&self.key, &self.id.to_le_bytes());
        let data = format!("{action} data of {}", key.to_uppercase());
        let record = AppendRecord { app: APP, key, idempotency_key: id, data: data.as_bytes() };
        let append =
            || self.client.append(&record).map_err(|error| Error::Unavailable(error.to_string()));
        let receipt = retry_request(append).await?;
        let input = SentInput { offset: receipt.offset, timestamp: receipt.timestamp, data };
        self.models.lock().entry(key.clone()).or_default().inputs.push(input);
        Some(receipt.timestamp)
    }

    async fn delete_workload(&self) {
        let deletion =
            retry_request(|| self.client.delete_workload(APP_NAME, &self.key, None)).await;
        let mut models = self.models.lock();
        let recorded = &mut models.entry(self.key.clone()).or_default().deletion;
        *recorded = recorded.or(deletion);
    }

    /// Holds the workload, or its whole application, for `duration` or for good.
    async fn hold_history(mut self, has_key: bool, duration: Option<Duration>) -> Option<()> {
        let (app, key) = (APP_NAME.to_owned(), has_key.then(|| self.key.clone()));
        let (hold_id, reason) = (self.id, self.id.to_string());
        let change =
            Change::AddLegalHold { app: app.clone(), key: key.clone(), reason: reason.clone() };
        let changed_at = self.apply_change(change).await;
        if let Some(duration) = duration {
            sleep(duration).await;
            self.id += 1 << 32;
            return self.apply_change(Change::RemoveLegalHold { app, key, reason }).await.map(drop);
        }
        // The client's own wait uses real time.
        let shard = self.client.locate_shard(APP, &self.key);
        let describe =
            || self.client.request_shard(shard, ShardRequest::DescribeApplication { app: APP });
        while let ShardResponse::Application(status) = retry_request(describe).await?
            && status.holds_changed_at < changed_at
        {
            sleep(POLL_INTERVAL).await;
        }
        let start = retry_request(|| self.client.find_offset_at_time(APP, &self.key, None)).await?;
        let held_at = self.send_input("-").await?;
        self.models.lock().get_mut(&self.key)?.holds.insert(hold_id, (start, held_at));
        Some(())
    }
}

impl Simulation {
    fn spawn_account_task<F>(&mut self, key: String, start_task: impl FnOnce(Operation) -> F)
    where
        F: Future + Send + 'static,
    {
        self.accounts.operation_count += 1;
        let (models, id) = (self.accounts.models.clone(), self.accounts.operation_count);
        let task = self.spawn_client_task(|client| {
            let future = start_task(Operation { client, models, id, key });
            async { drop(future.await) }
        });
        self.accounts.tasks.push(task);
    }

    /// Also follows a restore, whose time can precede the first deployment.
    pub fn deploy_accounts(&mut self) -> Result<(), Violation> {
        self.start_node(CLIENT_NODE)?;
        for change in [build_deployment(0), Change::ConfirmLegalHolds] {
            self.spawn_account_task(String::new(), async |task| task.apply_change(change).await);
            self.wait_for_account_tasks()?;
        }
        Ok(())
    }

    pub fn start_account_operation(&mut self) {
        let (scheduler, id) = (&mut self.world.scheduler, self.accounts.operation_count);
        let number = id as usize / 16 + scheduler.random.random_range(0..ACTIVE_ACCOUNT_COUNT);
        let (key, inbox) = (format!("account-{number:05}"), scheduler.draw_item(&INBOXES));
        let (app, selection) = (APP_NAME.to_owned(), FaultSelection::default());
        let duration = scheduler.draw_duration(POLL_INTERVAL, Duration::from_secs(5));
        let [is_lasting, has_key, is_rare] =
            [0.5, 0.9, 0.05].map(|odds| scheduler.random.random_bool(odds));
        let kind = scheduler.random.random_range(0..100);
        let key = if kind == 0 && has_key { inbox.to_owned() } else { key };
        self.spawn_account_task(key, async move |task| match kind {
            0..6 => task.delete_workload().await,
            6..10 => _ = task.hold_history(has_key, (!is_lasting).then_some(duration)).await,
            10..13 => _ = task.client.redrive_faults(APP_NAME, &selection, None).await,
            13..16 => _ = task.client.dismiss_faults(APP_NAME, &selection, None).await,
            16..18 => _ = task.apply_change(build_deployment(id)).await,
            18..20 => {
                let allowed_changes = Default::default();
                task.apply_change(Change::Rollback {
                    app,
                    allows_state_change: false,
                    allowed_changes,
                })
                .await;
            }
            20 if is_rare => _ = task.apply_change(Change::DeleteApplication { app }).await,
            20..24 => _ = task.send_input("!").await,
            24..45 => _ = task.send_input("t").await,
            _ => _ = task.send_input(&format!("s{inbox}")).await,
        });
    }
}
