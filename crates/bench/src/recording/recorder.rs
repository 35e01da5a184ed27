//! Runs a mix of clients against a few workloads of the digest guest and records every operation.
//!
//! No client gives up because of a fault. A failed read is not recorded, since it proves nothing.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_client::{Client, Start, SubscribeOptions};
use tailfold_protocol::{
    AppId, Role, Timestamp, deployment::GuestLimits, records::KeyedOutputBatch,
    text::parse_duration,
};
use tokio::{
    sync::SetOnce,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    check::Recording,
    event::{AppendResult, Event, Observation, Output},
    final_logs::{LogCopy, WorkloadReader, copy_logs},
    http_clients, kafka_clients, native_clients,
};
use crate::{
    clock::RunClock,
    cluster::{CLIENT_TIMEOUT, ClusterAccess, deploy_module},
    guests::digest::{Operation, build_module, encode_input},
    kafka_client::{KafkaGateways, list_partition_offsets},
};

pub(super) const KEY_PREFIX: &str = "key-";
/// Short enough to expire during a failover, which exercises unknown outcomes.
const SHORT_TIMEOUT: Duration = Duration::from_millis(250);
const HTTP_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the interval of an idle subscription's checkpoints.
const HTTP_STREAM_TIMEOUT: Duration = Duration::from_secs(7);
/// The time that the cluster has at the end to process and deliver every input.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RecorderOptions {
    /// The number of workloads
    #[arg(long, value_name = "N", default_value_t = 96, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub workloads: u32,
    /// Inputs per second of the main producer; the other clients add a few hundred
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    pub rate: u32,
    /// The time between two upgrades of the guest
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    pub upgrade_interval: Duration,
}

#[derive(Default)]
struct Record {
    events: Vec<Event>,
    /// The latest acknowledged offset and timestamp of each key.
    latest_inputs: HashMap<String, (u64, Timestamp)>,
    /// By subscriber and key.
    delivery_counts: HashMap<(String, String), u64>,
    deployments_us: Vec<Range<u64>>,
}

pub(super) struct Shared {
    pub app: AppId,
    pub app_name: String,
    pub audit_horizon: Duration,
    pub keys: Vec<String>,
    pub clock: RunClock,
    next_input_id: AtomicU64,
    stop_signal: SetOnce<()>,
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
        timeout(interval, self.shared.stop_signal.wait()).await.is_err()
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

    /// Records the start of an attempt to deploy `version`, or its successful end.
    pub fn record_deployment(&self, version: u32, is_complete: bool) {
        let (requests_us, now_us) =
            (&mut self.shared.record.lock().deployments_us, self.shared.clock.read_us());
        requests_us.resize(version as usize, now_us..u64::MAX);
        if is_complete {
            requests_us[version as usize - 1].end = now_us;
        }
    }

    /// The check reports an undecodable output as missing. A Kafka topic has other writers' keys too.
    pub fn record_deliveries(&self, outputs: &KeyedOutputBatch) {
        let received_us = self.shared.clock.read_us();
        for keyed in outputs.iter().flatten().filter(|keyed| keyed.key.starts_with(KEY_PREFIX)) {
            let output = Output::new(keyed.offset.0, keyed.input_offset.0, keyed.body);
            self.record_event(keyed.key, received_us, Observation::Delivery { output });
        }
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

/// The running clients and the events that they have recorded.
pub struct Recorder {
    pub client: Client,
    shared: Arc<Shared>,
    start_time: Timestamp,
    subscribers: Vec<String>,
    /// They end when `stop_signal` is set.
    clients: JoinSet<()>,
    copier: JoinSet<HashMap<String, LogCopy>>,
    subscriptions: JoinSet<()>,
}

impl Recorder {
    /// Creates an application and starts the clients. HTTP clients need a gateway in `access`, and
    /// Kafka clients one without TLS.
    pub async fn start(access: &ClusterAccess, options: RecorderOptions) -> anyhow::Result<Self> {
        let client = access.connect_client(1, CLIENT_TIMEOUT).await?;
        let short_timeout_client = Client::start(tailfold_client::ClientConfig {
            timeout: SHORT_TIMEOUT,
            ..access.client_config.clone()
        })?;
        let app_name = format!("check-{:08x}", rand::random::<u32>());
        let shared = Arc::new(Shared {
            app: deploy_module(&client, &app_name, build_module(1).as_bytes(), GuestLimits::SMALL)
                .await?,
            app_name,
            audit_horizon: client.get_cluster_map().retention.audit_horizon,
            keys: (0..options.workloads).map(|index| format!("{KEY_PREFIX}{index}")).collect(),
            clock: RunClock::start(),
            next_input_id: 0.into(),
            stop_signal: SetOnce::new(),
            record: Mutex::default(),
        });
        // Offset 0 is out of range once a shard has trimmed.
        let from_tail = SubscribeOptions { start: Start::Latest, ..SubscribeOptions::default() };
        let kafka_offsets =
            list_partition_offsets(&client, &client.subscribe(shared.app, from_tail).await?);
        let start_time = Timestamp(jiff::Timestamp::now().as_microsecond());
        let (mut clients, mut subscriptions) = (JoinSet::new(), JoinSet::new());
        let open = |name: &str| shared.create_session(name);

        let deployer = open("rust-deployer");
        deployer.record_deployment(1, true);
        clients.spawn(native_clients::deploy_upgrades(
            deployer,
            client.clone(),
            options.upgrade_interval,
        ));
        let copier = JoinSet::from_iter([copy_logs(open("rust-copier"), client.clone())]);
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
            indexes.map(|index| access.connect_gateway(index, &shared.app_name, timeout)).collect()
        };
        let gateways = connect_gateways(HTTP_TIMEOUT)?;
        if !gateways.is_empty() {
            subscribers.push("http-subscriber".to_owned());
            subscriptions.spawn(http_clients::follow_outputs(
                open(&subscribers[1]),
                connect_gateways(HTTP_STREAM_TIMEOUT)?,
            ));
            for name in ["http-single-0", "http-single-1"] {
                clients.spawn(http_clients::append_records(open(name), gateways.clone(), None));
            }
            let wait = Some(HTTP_TIMEOUT / 2);
            clients.spawn(http_clients::append_records(
                open("http-caller"),
                gateways.clone(),
                wait,
            ));
            clients
                .spawn(http_clients::query_live_states(open("http-dashboard"), gateways.clone()));
            clients.spawn(http_clients::append_lines(open("http-lines"), gateways.clone()));
            clients.spawn(http_clients::read_logs(open("http-reader"), gateways.clone()));
            clients.spawn(http_clients::query_states(open("http-auditor"), gateways));
        }
        if let [Ok(producer), Ok(consumer)] = [access; 2].map(KafkaGateways::new) {
            subscribers.push(kafka_clients::SUBSCRIBER.to_owned());
            let session = open(kafka_clients::SUBSCRIBER);
            subscriptions.spawn(kafka_clients::follow_outputs(session, consumer, kafka_offsets));
            clients.spawn(kafka_clients::produce_batches(open("kafka-producer"), producer));
        }
        Ok(Self { client, shared, start_time, subscribers, clients, copier, subscriptions })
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
    pub async fn finish(mut self, outages_us: Vec<Range<u64>>) -> anyhow::Result<Recording> {
        self.shared.stop_signal.set(())?;
        let stop_clients =
            async { tokio::join!(self.clients.join_all(), self.copier.join_next()).1 };
        let copies = timeout(DRAIN_TIMEOUT, stop_clients).await;
        let copies =
            copies.context("requests are still unanswered")?.expect("the copier was spawned")?;
        let session = self.shared.create_session("final-reader");
        let client = self.client.with_timeout(DRAIN_TIMEOUT);
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        // An append with an unknown outcome can still be saved, so the logs must stop changing.
        let mut previous_contents = Vec::new();
        let logs = loop {
            let reads = self.shared.keys.iter().map(|key| {
                WorkloadReader { client: &client, app: self.shared.app, key }
                    .read_final_logs(&copies[key])
            });
            let logs = futures_util::future::try_join_all(reads)
                .await
                .context("cannot read the final logs")?;
            let is_drained =
                self.shared.keys.iter().zip(&logs).all(|(key, (logs, is_processed))| {
                    let has_all_outputs = |name: &String| {
                        session.count_deliveries(name, key) >= logs.outputs.len() as u64
                    };
                    *is_processed && self.subscribers.iter().all(has_all_outputs)
                });
            // The horizon moves continuously, so the counts of expired records never settle.
            let mut contents = logs.clone();
            for (content, _) in &mut contents {
                (content.trimmed_input_count, content.trimmed_output_count) = (0, 0);
            }
            if (is_drained && contents == previous_contents) || Instant::now() >= deadline {
                break logs;
            }
            previous_contents = contents;
            sleep(Duration::from_millis(300)).await;
        };
        self.subscriptions.shutdown().await;
        for (key, (logs, _)) in self.shared.keys.iter().zip(logs) {
            session.record_event(key, self.shared.clock.read_us(), Observation::FinalLogs(logs));
        }
        let Record { events, deployments_us, .. } = std::mem::take(&mut *self.shared.record.lock());
        Ok(Recording {
            start_time: self.start_time,
            audit_horizon: self.shared.audit_horizon,
            events,
            deployments_us,
            subscribers: self.subscribers,
            outages_us,
        })
    }
}
