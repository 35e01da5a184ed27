//! Measures timers and messages on a local cluster with the default settings, and checks the totals.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use tailfold_bench::{
    load::resources::{Usage, read_usage},
    transfers::TransferClient,
};
use tailfold_client::{Client, SubscribeOptions};
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::{Role, records::OutputBody};
use tailfold_transfer_guest::{Output, Request};
use tokio::time::sleep;

const SECOND_US: i64 = 1_000_000;
/// A rate at which a cluster surely creates accounts.
const MIN_ACCOUNTS_PER_SECOND: usize = 50_000;
const HOP_COUNT: i64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
enum Scenario {
    /// Sets 20,000 timers a second, and measures from each deadline to the receipt of its output
    Timers,
    /// Fires 10 timers of each account at one time, during live traffic
    Midnight,
    /// Fires one timer of each of `--dormant-accounts`, which no agent has loaded, during live traffic
    Dormant,
    /// Compares idle CPU and live traffic without and with 250 pending timers in each account
    Pending,
    /// Sends messages at `--rate`, in chains of five. Runs last, because later timers would send too
    Messages,
}

#[derive(Parser)]
struct Arguments {
    #[arg(required = true)]
    scenarios: Vec<Scenario>,
    #[arg(long, default_value = "target/release/tailfold")]
    binary: PathBuf,
    /// Live inputs or messages per second
    #[arg(long, default_value_t = 250_000)]
    rate: i64,
    #[arg(long, default_value_t = 40_000)]
    accounts: usize,
    #[arg(long, default_value_t = 1_000_000)]
    dormant_accounts: usize,
    #[arg(long, default_value_t = 6)]
    agents: u32,
    #[arg(long, default_value_t = 5)]
    seconds: i64,
}

/// The latencies in microseconds of echoes, hops and timers.
type Latencies = [Histogram<u64>; 3];

fn create_latencies() -> Latencies {
    std::array::from_fn(|_| Histogram::new(3).expect("the precision is valid"))
}

fn read_wall_time_us() -> i64 {
    jiff::Timestamp::now().as_microsecond()
}

/// An echo carries its scheduled time, and a timer's id is its deadline.
async fn record_latencies(
    transfers: TransferClient,
    latencies: Arc<Mutex<Latencies>>,
) -> anyhow::Result<()> {
    let mut subscription =
        transfers.client.subscribe(transfers.app, SubscribeOptions::default()).await?;
    loop {
        let chunk = subscription.next_batch().await?;
        let (now_us, mut latencies) = (read_wall_time_us(), latencies.lock());
        for output in chunk.outputs.iter() {
            let OutputBody::Data(data) = output?.body else { bail!("an input was rejected") };
            let (index, latency_us) = match Output::decode(data) {
                Output::Echo(scheduled_us) => (0, now_us - scheduled_us),
                Output::Received { hop_us } => (1, hop_us),
                Output::TimerFired { id } => (2, now_us - id),
            };
            latencies[index].record(latency_us.try_into().context("an output was early")?)?;
        }
    }
}

struct Driver {
    arguments: Arguments,
    cluster: LocalCluster,
    transfers: TransferClient,
    latencies: Arc<Mutex<Latencies>>,
}

impl Driver {
    fn read_usage(&self) -> Usage {
        self.cluster.list_pids().into_iter().filter_map(|(_, pid)| read_usage(pid)).sum()
    }

    /// Appends `rate` requests a second to random accounts on a fixed schedule. Returns their number.
    async fn send_load(
        &self,
        rate: i64,
        build_request: impl Fn(i64) -> Request,
    ) -> anyhow::Result<i64> {
        let (start_us, total_count) = (read_wall_time_us(), rate * self.arguments.seconds);
        let (mut producer, mut sent_count) = (self.transfers.client.create_producer(), 0);
        while sent_count < total_count {
            sleep(Duration::from_micros(100)).await;
            let due_count = total_count.min((read_wall_time_us() - start_us) * rate / SECOND_US);
            let batch = self.transfers.build_batch((sent_count..due_count).map(|index| {
                (
                    rand::random_range(0..self.arguments.accounts),
                    build_request(start_us + index * SECOND_US / rate).encode(),
                )
            }))?;
            drop(producer.submit_batch(batch).await);
            ensure!(!producer.has_failed(), "an append failed");
            sent_count = due_count;
        }
        Ok(total_count)
    }

    async fn send_to_all_accounts(&self, request: Request) -> anyhow::Result<()> {
        self.transfers
            .append_inputs((0..self.arguments.accounts).map(|index| (index, request.encode())))
            .await?;
        self.transfers.wait_until_settled().await.map(drop)
    }

    /// Runs `load`, which returns the expected number of each kind of output, and prints the results.
    async fn measure_phase(
        &self,
        name: &str,
        load: impl AsyncFnOnce() -> anyhow::Result<[i64; 3]>,
    ) -> anyhow::Result<()> {
        let (started_at, before) = (Instant::now(), self.read_usage());
        let expected = load().await?;
        let count_outputs =
            || self.latencies.lock().each_ref().map(|histogram| histogram.len() as i64);
        while count_outputs() != expected {
            ensure!(
                started_at.elapsed().as_secs() < 60 + self.arguments.seconds as u64,
                "expected={expected:?}, actual={:?}",
                count_outputs()
            );
            sleep(Duration::from_millis(10)).await;
        }
        let after = self.read_usage();
        let core_count = (after.cpu_s - before.cpu_s) / started_at.elapsed().as_secs_f64();
        print!("{name}: {core_count:.2} cores, {} MiB", after.private_memory_bytes >> 20);
        let latencies = std::mem::replace(&mut *self.latencies.lock(), create_latencies());
        for (kind, histogram) in ["live", "hop", "timer"]
            .iter()
            .zip(latencies)
            .filter(|(_, histogram)| !histogram.is_empty())
        {
            let [p50, p99, max] =
                [0.5, 0.99, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
            print!("; {} {kind} p50={p50:.1} p99={p99:.1} max={max:.1} ms", histogram.len());
        }
        println!();
        Ok(())
    }

    async fn measure_live_traffic(&self, name: &str, timer_count: i64) -> anyhow::Result<()> {
        self.measure_phase(name, async || {
            Ok([self.send_load(self.arguments.rate, Request::Echo).await?, 0, timer_count])
        })
        .await
    }

    async fn measure_midnight(&self, deadline_us: i64, timer_count: i64) -> anyhow::Result<()> {
        self.measure_live_traffic("before midnight", 0).await?;
        let remaining_us = u64::try_from(deadline_us - SECOND_US - read_wall_time_us());
        sleep(Duration::from_micros(remaining_us.context("setting the timers took too long")?))
            .await;
        self.measure_live_traffic("midnight", timer_count).await
    }

    async fn measure_idle(&self, name: &str) -> anyhow::Result<()> {
        sleep(Duration::from_secs(5)).await;
        self.measure_phase(name, async || {
            sleep(Duration::from_secs(3)).await;
            Ok([0; 3])
        })
        .await
    }

    async fn run_scenario(&mut self, scenario: Scenario) -> anyhow::Result<()> {
        let account_count = self.arguments.accounts as i64;
        let set_timers =
            |count, deadline_us| Request::SetTimers { first_id: deadline_us, count, deadline_us };
        match scenario {
            Scenario::Timers => {
                let load = self.send_load(20_000, |time_us| set_timers(1, time_us + SECOND_US));
                self.measure_phase("timers", async || Ok([0, 0, load.await?])).await
            }
            Scenario::Midnight => {
                let deadline_us = read_wall_time_us() + (self.arguments.seconds + 6) * SECOND_US;
                self.send_to_all_accounts(set_timers(10, deadline_us)).await?;
                self.measure_midnight(deadline_us, 10 * account_count).await
            }
            Scenario::Dormant => {
                let Arguments { accounts, dormant_accounts, seconds, .. } = self.arguments;
                let delay_s = (dormant_accounts / MIN_ACCOUNTS_PER_SECOND) as i64 + 2 * seconds + 6;
                let deadline_us = read_wall_time_us() + delay_s * SECOND_US;
                let transfers = self.transfers.with_account_count(accounts + dormant_accounts);
                let request = set_timers(1, deadline_us).encode();
                for indexes in Vec::from_iter(accounts..accounts + dormant_accounts).chunks(50_000)
                {
                    transfers
                        .append_inputs(indexes.iter().map(|index| (*index, request.clone())))
                        .await?;
                }
                while transfers
                    .client
                    .describe_application(transfers.app)
                    .await?
                    .effects
                    .pending_timer_count
                    < dormant_accounts as u64
                {
                    sleep(Duration::from_millis(100)).await;
                }
                for agent in self.cluster.list_nodes(Role::Agent) {
                    self.cluster.kill_node(agent)?;
                }
                self.cluster.start_nodes()?;
                self.cluster.wait_until_ready()?;
                self.measure_live_traffic("after the agents' restart", 0).await?;
                self.measure_midnight(deadline_us, dormant_accounts as i64).await
            }
            Scenario::Messages => {
                let deposit = |_| Request::Deposit {
                    amount: rand::random_range(100..1_000_000),
                    hop_count: HOP_COUNT,
                    account_count,
                };
                let load = self.send_load(self.arguments.rate / HOP_COUNT, deposit);
                self.measure_phase("messages", async || Ok([0, HOP_COUNT * load.await?, 0])).await
            }
            Scenario::Pending => {
                self.measure_idle("idle without timers").await?;
                self.measure_live_traffic("without timers", 0).await?;
                self.send_to_all_accounts(set_timers(
                    250,
                    read_wall_time_us() + 86_400 * SECOND_US,
                ))
                .await?;
                let status = self.transfers.client.describe_application(self.transfers.app).await?;
                self.measure_idle(&format!(
                    "idle with {} timers",
                    status.effects.pending_timer_count
                ))
                .await?;
                self.measure_live_traffic("with timers", 0).await
            }
        }
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let (mut arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    arguments.scenarios.sort();
    let options = LocalOptions {
        agent_count: arguments.agents,
        ..LocalOptions::new(arguments.binary.canonicalize()?)
    };
    let cluster = LocalCluster::start(&directory.path().join("cluster"), options)?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let transfers = TransferClient::deploy_guest(client, arguments.accounts, 0).await?;
    let latencies = Arc::new(Mutex::new(create_latencies()));
    let subscriber = tokio::spawn(record_latencies(transfers.clone(), latencies.clone()));
    let mut driver = Driver { arguments, cluster, transfers, latencies };
    let run_scenarios = async {
        let create_accounts = async || {
            driver.send_to_all_accounts(Request::Echo(read_wall_time_us())).await?;
            Ok([driver.arguments.accounts as i64, 0, 0])
        };
        driver.measure_phase("creation", create_accounts).await?;
        driver.measure_live_traffic("warm-up", 0).await?;
        for scenario in driver.arguments.scenarios.clone() {
            driver.run_scenario(scenario).await?;
        }
        driver.transfers.wait_until_settled().await.map(drop)
    };
    tokio::select! { result = run_scenarios => result, result = subscriber => result? }
}
