//! What the tasks of the simulated Kafka clients share.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use tailfold_client::Client;
use tailfold_protocol::{NodeId, Timestamp};
use tokio::{runtime::Handle, task::AbortHandle, time::sleep};

use super::{
    TOKEN, connection::Connection, outputs::OutputLog, process::KafkaProcess,
    runtime::POLL_INTERVAL, sockets::Connector,
};
use crate::{check::Violation, world::Scheduler};

pub struct SharedState {
    /// Whether the round's phase of traffic and faults is in progress.
    pub is_active: bool,
    /// Whether a freeze of the servers is the only fault, so that every request arrives in time.
    pub is_network_reliable: bool,
    /// The sum of the jumps of all wall clocks.
    pub skipped_time: Duration,
    /// The true wall time just after the last jump.
    pub jumped_at: Timestamp,
    /// The true wall time of the last step.
    pub true_time: Timestamp,
    pub outputs: OutputLog,
    pub(super) counts: BTreeMap<String, u64>,
    pub(super) violation: Option<Violation>,
    /// Only its random draws are used.
    draws: Scheduler,
}

/// A handle to the process in which all Kafka clients run. That process never crashes or freezes:
/// a model does so by aborting or delaying its own tasks.
#[derive(Clone)]
pub struct ClientContext {
    /// Reaches the shards without a gateway.
    pub client: Client,
    connector: Connector,
    runtime: Handle,
    state: Arc<Mutex<SharedState>>,
}

impl ClientContext {
    pub(super) fn new(process: &KafkaProcess, seed: u64, true_time: Timestamp) -> Self {
        let state = SharedState {
            is_active: false,
            is_network_reliable: false,
            skipped_time: Duration::ZERO,
            jumped_at: Timestamp::default(),
            true_time,
            outputs: OutputLog::default(),
            counts: BTreeMap::new(),
            violation: None,
            draws: Scheduler::new(seed),
        };
        Self {
            client: process.client.clone(),
            connector: process.connector.clone(),
            runtime: process.get_runtime(),
            state: Arc::new(state.into()),
        }
    }

    /// The guard must be dropped before any other method is called.
    pub fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock()
    }

    /// Starts `task`, whose violation ends the run.
    pub fn spawn_task(
        &self,
        task: impl Future<Output = Result<(), Violation>> + Send + 'static,
    ) -> AbortHandle {
        let state = self.state.clone();
        let report_violation = async move {
            if let Err(violation) = task.await {
                state.lock().violation.get_or_insert(violation);
            }
        };
        self.runtime.spawn(report_violation).abort_handle()
    }

    /// Returns an authenticated connection whose token has every right.
    pub async fn connect(&self, gateway: NodeId) -> anyhow::Result<Connection> {
        self.connect_with_token(gateway, TOKEN).await
    }

    pub async fn connect_with_token(
        &self,
        gateway: NodeId,
        token: &str,
    ) -> anyhow::Result<Connection> {
        Connection::authenticate(self.connector.connect(gateway), token).await
    }

    pub fn is_active(&self) -> bool {
        self.lock_state().is_active
    }

    /// Waits until [`Self::is_active`] returns `expected`.
    pub async fn wait_for_activity(&self, expected: bool) {
        while self.is_active() != expected {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Counts an exercised mechanism in the run's summary.
    pub fn count_event(&self, name: &str) {
        tracing::debug!(name, "Kafka client event");
        *self.lock_state().counts.entry(format!("Kafka {name}")).or_default() += 1;
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.lock_state().draws.random.random_bool(probability)
    }

    pub fn draw_item<T: Clone>(&self, items: &[T]) -> T {
        self.lock_state().draws.draw_item(items)
    }

    /// See [`Scheduler::draw_duration`].
    pub fn draw_duration(&self, min: Duration, max: Duration) -> Duration {
        self.lock_state().draws.draw_duration(min, max)
    }
}
