//! The producers and consumers of `--protocol kafka` and `--protocol librdkafka`.

use std::sync::Arc;

use anyhow::Context;
use futures_util::future::BoxFuture;
use tailfold_client::Start;
use tailfold_protocol::records::{AppendBatch, KeyedOutputBatch};
use tokio::{
    sync::{Mutex, mpsc},
    task::JoinSet,
    time::Instant,
};

use super::{
    checker::Findings,
    options::{AppendProtocol, LoadOptions},
    readers::{Application, Readers},
};
use crate::{
    clock::RunClock,
    cluster::{CLIENT_TIMEOUT, ClusterAccess},
    kafka_client::{KafkaConsumer, KafkaGateways, KafkaProducer, list_partition_offsets},
    librdkafka::{Librdkafka, LibrdkafkaConsumer, LibrdkafkaProducer},
};

const MAX_UNCHECKED_BATCHES: usize = 4096;

/// Carries outputs and the time of their receipt to the task that checks them.
type OutputSender = mpsc::Sender<(KeyedOutputBatch, u64)>;

pub enum KafkaDestination {
    BuiltIn(Arc<Mutex<KafkaProducer>>),
    Librdkafka(LibrdkafkaProducer),
}

impl KafkaDestination {
    /// The future resolves when `records` are acknowledged.
    pub fn submit_records(
        &mut self,
        records: &AppendBatch,
    ) -> BoxFuture<'static, anyhow::Result<()>> {
        let records = records.iter().flatten().map(|record| (record.key, record.data));
        let mut producer = match self {
            Self::Librdkafka(producer) => return producer.produce_records(records),
            Self::BuiltIn(producer) => {
                producer.clone().try_lock_owned().expect("one batch is in flight")
            }
        };
        producer.queue_batch(records);
        Box::pin(async move {
            let deadline = Instant::now() + CLIENT_TIMEOUT;
            loop {
                match producer.flush_batches().await {
                    Err(_) if Instant::now() < deadline => {}
                    result => return result,
                }
            }
        })
    }
}

/// Creates the Kafka clients of a run.
pub struct KafkaClients<'a> {
    access: &'a ClusterAccess,
    library: Option<&'static Librdkafka>,
}

impl<'a> KafkaClients<'a> {
    pub fn new(options: &LoadOptions, access: &'a ClusterAccess) -> anyhow::Result<Self> {
        let library = (options.protocol == AppendProtocol::Librdkafka)
            .then(|| Librdkafka::load(&options.librdkafka, access, &options.librdkafka_setting));
        Ok(Self { access, library: library.transpose()? })
    }

    pub fn create_destination(&self, app_name: &str) -> anyhow::Result<KafkaDestination> {
        if let Some(library) = self.library {
            return LibrdkafkaProducer::start(library, app_name).map(KafkaDestination::Librdkafka);
        }
        let producer = KafkaProducer::new(KafkaGateways::new(self.access)?, app_name);
        Ok(KafkaDestination::BuiltIn(Arc::new(producer.into())))
    }

    /// Starts consumers that together pass every later output of `app` to the verifier.
    pub async fn start_consumers(
        &self,
        readers: &Readers,
        app: &Application,
        tasks: &mut JoinSet<anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let (app_name, clock) = (&app.plan.name, readers.clock);
        let count = app.plan.consumer_count.min(readers.client.get_cluster_map().shards.len());
        for index in 0..count {
            let subscription = readers
                .open_subscription(&readers.client, app.id, (index, count), Start::Latest)
                .await?;
            let offsets = list_partition_offsets(&readers.client, &subscription);
            let (sender, receiver) = mpsc::channel(MAX_UNCHECKED_BATCHES);
            tasks.spawn(verify_batches(readers.clone(), receiver));
            if let Some(library) = self.library {
                let consumer = LibrdkafkaConsumer::start(library, app_name, &offsets)?;
                tasks.spawn_blocking(move || {
                    while sender.blocking_send((consumer.poll_outputs()?, clock.read_us())).is_ok()
                    {
                    }
                    Ok(())
                });
            } else {
                let consumer =
                    KafkaConsumer::new(KafkaGateways::new(self.access)?, app_name, offsets);
                tasks.spawn(fetch_batches(consumer, clock, sender));
            }
        }
        Ok(())
    }
}

async fn fetch_batches(
    mut consumer: KafkaConsumer,
    clock: RunClock,
    sender: OutputSender,
) -> anyhow::Result<()> {
    let mut answered_at = Instant::now();
    loop {
        match consumer.fetch_outputs().await {
            Ok(outputs) => sender.send((outputs, clock.read_us())).await?,
            Err(_) if answered_at.elapsed() < CLIENT_TIMEOUT => continue,
            Err(error) => return Err(error).context("the Kafka consumer failed"),
        }
        answered_at = Instant::now();
    }
}

/// A topic also holds the outputs of other runs on the same cluster.
async fn verify_batches(
    readers: Readers,
    mut batches: mpsc::Receiver<(KeyedOutputBatch, u64)>,
) -> anyhow::Result<()> {
    let (verifier, mut findings) = (&readers.verifier, Findings::default());
    while let Some((outputs, received_us)) = batches.recv().await {
        for output in
            outputs.iter().flatten().filter(|output| output.key.starts_with(&verifier.key_prefix))
        {
            verifier.lock_checker(verifier.find_rank(output.key)?).record_output(
                &output,
                received_us,
                &mut findings,
            );
        }
        verifier.merge_findings(&mut findings);
    }
    Ok(())
}
