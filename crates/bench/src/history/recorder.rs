//! Runs a mix of clients against a few workloads of the digest guest and records every operation.
//!
//! No client gives up because of a fault. A failed read is not recorded, since it proves nothing.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_client::Client;
use tailfold_protocol::{AppId, Role, Timestamp};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    check::History,
    event::{AppendResult, Event, Observation},
    http_clients, native_clients,
};
use crate::{
    clock::RunClock,
    cluster::{CLIENT_TIMEOUT, ClusterAccess, deploy_guest},
    guests::{
        Guest,
        digest::{Operation, encode_input},
    },
};

/// Short enough to expire during a failover, which exercises unknown outcomes.
const SHORT_TIMEOUT: Duration = Duration::from_millis(250);
const HTTP_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the interval of an idle subscription's checkpoints.
const HTTP_STREAM_TIMEOUT: Duration = Duration::from_secs(7);
/// The time that the cluster has at the end to process and deliver every input.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RecorderOptions {
    /// The number of workloads
    #[arg(long, value_name = "N", default_value_t = 96, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub workloads: u32,
    /// Inputs per second of the main producer; the other clients add a few hundred
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    pub rate: u32,
}

#[derive(Default)]
struct Record {
    events: Vec<Event>,
    /// The latest acknowledged offset and timestamp of each key.
    latest_inputs: HashMap<String, (u64, Timestamp)>,
    /// By subscriber and key.
    delivery_counts: HashMap<(String, String), u64>,
}

pub(super) struct Shared {
    pub app: AppId,
    pub key_prefix: String,
    pub keys: Vec<String>,
    pub clock: RunClock,
    next_input_id: AtomicU64,
    is_stopping: AtomicBool,
    record: Mutex<Record>,
}

/// One client's name, random choices and access to the history.
pub(super) struct Session {
    pub shared: Arc<Shared>,
    pub random: Xoshiro256PlusPlus,
    name: String,
}

impl Session {
    /// Sleeps for `interval` and returns whether the client should continue.
    pub async fn wait_for_turn(&self, interval: Duration) -> bool {
        sleep(interval).await;
        !self.shared.is_stopping.load(Ordering::Relaxed)
    }

    /// Selects the first keys more often, so that operations on them overlap.
    pub fn select_key(&mut self) -> String {
        let keys = &self.shared.keys;
        keys[(self.random.random::<f64>().powi(2) * keys.len() as f64) as usize].clone()
    }

    /// Returns a unique input with zero to three outputs. One in 50 is rejected.
    pub fn create_input(&mut self) -> Vec<u8> {
        let operation =
            if self.random.random_ratio(1, 50) { Operation::Trap } else { Operation::Mix };
        let id = self.shared.next_input_id.fetch_add(1, Ordering::Relaxed);
        encode_input(operation, self.random.random_range(0..=3), id).to_vec()
    }

    pub fn find_latest_input(&self, key: &str) -> Option<(u64, Timestamp)> {
        self.shared.record.lock().latest_inputs.get(key).copied()
    }

    /// Returns an offset near the tail of a log that is expected to have `tail` records.
    pub fn select_offset(&mut self, tail: u64) -> u64 {
        tail.saturating_sub(self.random.random_range(0..8))
    }

    pub fn count_deliveries(&self, subscriber: &str, key: &str) -> u64 {
        let counts = &self.shared.record.lock().delivery_counts;
        counts.get(&(subscriber.to_owned(), key.to_owned())).copied().unwrap_or(0)
    }

    /// Records an operation that has just returned.
    pub fn record_event(&self, key: &str, invoked_us: u64, observation: Observation) {
        let (client, key) = (self.name.clone(), key.to_owned());
        let mut record = self.shared.record.lock();
        // Reading the clock under the lock sorts the events by `returned_us`.
        let returned_us = self.shared.clock.read_us();
        match observation {
            Observation::Append { result: AppendResult::Saved { offset, timestamp }, .. } => {
                record.latest_inputs.insert(key.clone(), (offset, timestamp));
            }
            Observation::Delivery { .. } => {
                *record.delivery_counts.entry((client.clone(), key.clone())).or_default() += 1;
            }
            _ => {}
        }
        record.events.push(Event { client, key, invoked_us, returned_us, observation });
    }
}

impl Shared {
    fn create_session(self: &Arc<Self>, name: &str) -> Session {
        let random = Xoshiro256PlusPlus::seed_from_u64(rand::random());
        Session { shared: self.clone(), random, name: name.to_owned() }
    }
}

pub struct Recorder {
    pub client: Client,
    shared: Arc<Shared>,
    start_time: Timestamp,
    subscribers: Vec<String>,
    /// They end when `is_stopping` is set.
    clients: JoinSet<()>,
    subscriptions: JoinSet<()>,
}

impl Recorder {
    /// Deploys the guest and starts the clients. HTTP clients need a gateway in `access`.
    pub async fn start(access: &ClusterAccess, options: RecorderOptions) -> anyhow::Result<Self> {
        let client = access.connect_client(1, CLIENT_TIMEOUT).await?;
        let short_timeout_client = Client::start(tailfold_client::ClientConfig {
            timeout: SHORT_TIMEOUT,
            ..access.client_config.clone()
        })?;
        let key_prefix = format!("h{:08x}-", rand::random::<u32>());
        let shared = Arc::new(Shared {
            app: deploy_guest(&client, Guest::Digest).await?,
            keys: (0..options.workloads).map(|index| format!("{key_prefix}{index}")).collect(),
            key_prefix,
            clock: RunClock::start(),
            next_input_id: 0.into(),
            is_stopping: false.into(),
            record: Mutex::default(),
        });
        let start_time = Timestamp(jiff::Timestamp::now().as_microsecond());
        let (mut clients, mut subscriptions) = (JoinSet::new(), JoinSet::new());
        let open = |name: &str| shared.create_session(name);

        let mut subscribers = vec![native_clients::SUBSCRIBER.to_owned()];
        subscriptions.spawn(native_clients::follow_outputs(open(&subscribers[0]), client.clone()));
        clients.spawn(native_clients::produce_batches(
            open("rust-producer"),
            client.clone(),
            options.rate,
        ));
        clients.spawn(native_clients::append_records(
            open("rust-short-timeout"),
            short_timeout_client.clone(),
        ));
        clients.spawn(native_clients::read_logs(open("rust-reader"), client.clone()));
        for (node, _) in client.get_cluster_map().list_nodes(Role::Log) {
            let session = open(&format!("rust-reader-of-{node}"));
            clients.spawn(native_clients::describe_on_replica(session, client.clone(), node));
        }
        let connect_gateways = |timeout| -> anyhow::Result<Vec<_>> {
            let indexes = 0..access.gateway_urls.len();
            indexes.map(|index| access.connect_gateway(index, Guest::Digest, timeout)).collect()
        };
        let gateways = connect_gateways(HTTP_TIMEOUT)?;
        if !gateways.is_empty() {
            subscribers.push("http-subscriber".to_owned());
            subscriptions.spawn(http_clients::follow_outputs(
                open(&subscribers[1]),
                connect_gateways(HTTP_STREAM_TIMEOUT)?,
            ));
            for name in ["http-single-0", "http-single-1"] {
                clients.spawn(http_clients::append_records(open(name), gateways.clone()));
            }
            clients.spawn(http_clients::append_lines(open("http-lines"), gateways.clone()));
            clients.spawn(http_clients::read_logs(open("http-reader"), gateways.clone()));
            clients.spawn(http_clients::query_states(open("http-auditor"), gateways));
        }
        Ok(Self { client, shared, start_time, subscribers, clients, subscriptions })
    }

    pub fn get_app(&self) -> AppId {
        self.shared.app
    }

    /// Returns the keys, the busiest first.
    pub fn list_keys(&self) -> &[String] {
        &self.shared.keys
    }

    pub fn read_time_us(&self) -> u64 {
        self.shared.clock.read_us()
    }

    /// Calls `inspect` with the events recorded so far.
    pub fn inspect_events<T>(&self, inspect: impl FnOnce(&[Event]) -> T) -> T {
        inspect(&self.shared.record.lock().events)
    }

    /// Stops the clients, waits for the last outputs and reads the final logs. The cluster must
    /// be available.
    pub async fn finish(mut self, outages_us: Vec<Range<u64>>) -> anyhow::Result<History> {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        let stop_clients = std::mem::take(&mut self.clients).join_all();
        tokio::time::timeout(SETTLE_TIMEOUT, stop_clients)
            .await
            .context("requests are still unanswered")?;
        let session = self.shared.create_session("final-reader");
        let client = self.client.with_timeout(SETTLE_TIMEOUT);
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        // An append with an unknown outcome can still be saved, so the logs must stop changing.
        let mut previous_logs = Vec::new();
        let logs = loop {
            let reads = self
                .shared
                .keys
                .iter()
                .map(|key| native_clients::read_final_logs(&client, self.shared.app, key));
            let logs = futures_util::future::try_join_all(reads)
                .await
                .context("cannot read the final logs")?;
            let is_settled = self.shared.keys.iter().zip(&logs).all(|(key, logs)| {
                let has_all_outputs = |name: &String| {
                    session.count_deliveries(name, key) >= logs.outputs.len() as u64
                };
                logs.is_processed && self.subscribers.iter().all(has_all_outputs)
            });
            if (is_settled && logs == previous_logs) || Instant::now() >= deadline {
                break logs;
            }
            previous_logs = logs;
            sleep(Duration::from_millis(300)).await;
        };
        self.subscriptions.shutdown().await;
        for (key, native_clients::FinalLogs { inputs, outputs, .. }) in
            self.shared.keys.iter().zip(logs)
        {
            session.record_event(
                key,
                self.read_time_us(),
                Observation::FinalLogs { inputs, outputs },
            );
        }
        let events = std::mem::take(&mut self.shared.record.lock().events);
        Ok(History {
            start_time: self.start_time,
            events,
            subscribers: self.subscribers,
            outages_us,
        })
    }
}
