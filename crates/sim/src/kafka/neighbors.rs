//! An application whose clients try to hold all of a gateway's memory: producers that stall inside
//! requests, and more consumers than the buffers can serve at once, of which some stop fetching.
//!
//! Another application's large requests must be answered at once, and each consumer that keeps
//! fetching must receive every output.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::{join_all, try_join_all};
use kafka_protocol::{
    ResponseError,
    messages::{
        ApiVersionsRequest, FetchRequest, FetchResponse, TopicName,
        fetch_request::{FetchPartition, FetchTopic},
    },
    records::RecordBatchDecoder,
};
use tailfold_kafka::OUTPUT_TOPIC_SUFFIX;
use tailfold_protocol::{NodeId, records::AppendRecord};
use tokio::time::sleep;

use super::{
    ClientContext, ClientModel, GATEWAYS, NEIGHBOR_APP, NEIGHBOR_TOKENS, OutputLog,
    connection::{Connection, REQUEST_TIMEOUT},
    process::{CONSUMER_MEMORY_BYTES, REQUEST_MEMORY_BYTES},
};
use crate::check::{Violation, ensure};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const KEYS: [&str; 4] = ["a", "b", "c", "d"];
const OUTPUT_COUNT: usize = 16;
/// Three consumers' backlogs exceed a gateway's buffers.
const OUTPUT_BYTES: usize = CONSUMER_MEMORY_BYTES / 2 / OUTPUT_COUNT;
const CONSUMER_COUNT: usize = 6;
/// For each token and gateway. One token's requests together exceed the capacity.
const STALLED_REQUEST_COUNT: usize = 8;
const STALLED_BYTES: usize = REQUEST_MEMORY_BYTES / STALLED_REQUEST_COUNT;
const PROBE_BYTES: usize = 40 << 10;
/// Far below the time after which a gateway closes a stalled connection.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const REQUIRED_PROBE_COUNT: usize = 10;

/// By partition, the offsets of the outputs that a consumer has yet to receive.
type Backlog = BTreeMap<i32, VecDeque<i64>>;

#[derive(Default)]
struct Progress {
    finished_consumer_count: AtomicUsize,
    /// The consecutive probes that were answered in time since the traffic ended.
    probe_count: AtomicUsize,
}

pub struct Neighbors(Arc<Progress>);

impl Neighbors {
    pub fn start(context: &ClientContext) -> Self {
        let progress = Arc::<Progress>::default();
        let gateway = context.draw_item(&GATEWAYS);
        for token in NEIGHBOR_TOKENS.iter().cycle().take(2 * STALLED_REQUEST_COUNT) {
            context.spawn_task(stall_requests(context.clone(), gateway, token));
        }
        context.spawn_task(send_probes(context.clone(), gateway, progress.clone()));
        context.spawn_task(run_consumers(context.clone(), gateway, progress.clone()));
        Self(progress)
    }
}

impl ClientModel for Neighbors {
    fn find_pending_work(&self, _outputs: &OutputLog) -> Option<String> {
        let finished_count = self.0.finished_consumer_count.load(Relaxed);
        if finished_count < CONSUMER_COUNT {
            return Some(format!("{finished_count} of {CONSUMER_COUNT} consumers have caught up"));
        }
        (self.0.probe_count.load(Relaxed) < REQUIRED_PROBE_COUNT)
            .then(|| "a request waits for another application's stalled ones".into())
    }

    /// Each consumer has compared its records with the outputs.
    fn verify_outputs(&self, _outputs: &OutputLog) -> Result<(), Violation> {
        Ok(())
    }
}

async fn stall_requests(
    context: ClientContext,
    gateway: NodeId,
    token: &str,
) -> Result<(), Violation> {
    loop {
        if let Ok(connection) = context.connect_with_token(gateway, token).await {
            context.count_event("stalled requests");
            let sent_bytes = context.draw_item(&[2, STALLED_BYTES, STALLED_BYTES]);
            connection.stall_request(REQUEST_MEMORY_BYTES, sent_bytes).await;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// A gateway answers `ApiVersions` without a shard.
async fn send_probes(
    context: ClientContext,
    gateway: NodeId,
    progress: Arc<Progress>,
) -> Result<(), Violation> {
    let request =
        ApiVersionsRequest::default().with_client_software_name("x".repeat(PROBE_BYTES).into());
    loop {
        context.wait_for_activity(true).await;
        progress.probe_count.store(0, Relaxed);
        context.wait_for_activity(false).await;
        while progress.probe_count.load(Relaxed) < REQUIRED_PROBE_COUNT {
            let probe = async {
                context.connect(gateway).await?.exchange_request(3, &request, PROBE_TIMEOUT).await
            };
            match probe.await {
                Ok(_) => drop(progress.probe_count.fetch_add(1, Relaxed)),
                Err(_) => progress.probe_count.store(0, Relaxed),
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

async fn run_consumers(
    context: ClientContext,
    gateway: NodeId,
    progress: Arc<Progress>,
) -> Result<(), Violation> {
    context.wait_for_activity(true).await;
    let (context, backlog) = (&context, &create_backlog(&context).await);
    let token = NEIGHBOR_TOKENS[0];
    let fetch_once = async |_| {
        let mut connection = context.connect_with_token(gateway, token).await.ok()?;
        fetch_outputs(&mut connection, backlog).await.ok().map(|_| connection)
    };
    let _stalled_connections = join_all((0..CONSUMER_COUNT).map(fetch_once)).await;
    let catch_up = async |_| {
        let mut backlog = backlog.clone();
        while !backlog.is_empty() {
            if let Ok(mut connection) = context.connect_with_token(gateway, token).await {
                while !backlog.is_empty()
                    && let Ok(response) = fetch_outputs(&mut connection, &backlog).await
                {
                    remove_received_outputs(&mut backlog, response)?;
                    sleep(RETRY_DELAY).await;
                }
            }
            sleep(RETRY_DELAY).await;
        }
        context.count_event("consumers that caught up");
        progress.finished_consumer_count.fetch_add(1, Relaxed);
        Ok(())
    };
    try_join_all((0..CONSUMER_COUNT).map(catch_up)).await.map(drop)
}

async fn create_backlog(context: &ClientContext) -> Backlog {
    let (app, data) = (NEIGHBOR_APP.0, &vec![0; OUTPUT_BYTES]);
    let append_input = async |key| {
        let record = AppendRecord { app, key, idempotency_key: &[], data };
        while context.client.append(&record).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    };
    join_all(KEYS.into_iter().cycle().take(OUTPUT_COUNT).map(append_input)).await;
    let list_outputs = || {
        let log = &context.lock_state().outputs;
        let outputs = KEYS.iter().flat_map(|key| log.get_outputs(app, key));
        Vec::from_iter(outputs.map(|output| (output.shard.0 as i32, output.sequence.0 as i64)))
    };
    while list_outputs().len() < OUTPUT_COUNT {
        sleep(RETRY_DELAY).await;
    }
    let (mut outputs, mut backlog) = (list_outputs(), Backlog::new());
    outputs.sort_unstable();
    for (partition, offset) in outputs {
        backlog.entry(partition).or_default().push_back(offset);
    }
    backlog
}

async fn fetch_outputs(
    connection: &mut Connection,
    backlog: &Backlog,
) -> anyhow::Result<FetchResponse> {
    let partitions = backlog.iter().map(|(partition, offsets)| {
        FetchPartition::default()
            .with_partition(*partition)
            .with_fetch_offset(offsets[0])
            .with_partition_max_bytes(1 << 20)
    });
    let name = TopicName(format!("{}{OUTPUT_TOPIC_SUFFIX}", NEIGHBOR_APP.1).into());
    let topic = FetchTopic::default().with_topic(name).with_partitions(partitions.collect());
    let request =
        FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_topics(vec![topic]);
    connection.exchange_request(11, &request, REQUEST_TIMEOUT).await
}

fn remove_received_outputs(
    backlog: &mut Backlog,
    response: FetchResponse,
) -> Result<(), Violation> {
    for data in response.responses.into_iter().flat_map(|topic| topic.partitions) {
        let error = ResponseError::try_from_code(data.error_code);
        ensure!(
            error.is_none_or(|error| error.is_retriable()),
            Liveness,
            "Fetch returned {error:?}"
        );
        let offsets =
            backlog.get_mut(&data.partition_index).expect("the request had the partition");
        let batches = RecordBatchDecoder::decode_all(&mut data.records.unwrap_or_default());
        for record in
            batches.expect("the batches are valid").into_iter().flat_map(|batch| batch.records)
        {
            let Some(&expected) = offsets.front().filter(|next| **next <= record.offset) else {
                continue;
            };
            ensure!(
                record.offset == expected && !record.control,
                Outputs,
                "a consumer that catches up received offset {}, expected {expected}",
                record.offset
            );
            offsets.pop_front();
        }
    }
    backlog.retain(|_, offsets| !offsets.is_empty());
    Ok(())
}
