//! The values of `--neighbor`: the data that each load needs, and its requests.

use std::{fmt::Display, sync::Arc, time::Duration};

use anyhow::ensure;
use rand::Rng;
use serde::de::IgnoredAny;
use tailfold_protocol::{GroupId, limits::MAX_RECORD_BYTES};
use tokio::task::JoinSet;

use super::{clients::NeighborClients, guest::Operation};

const SMALL_OUTPUT: Operation = Operation::Emit { size_bytes: 128 };
/// The records that subscribers read and that retries repeat, at scale 1 and above.
const STORED_RECORD_COUNT: u64 = 400_000;
const STORED_KEY_COUNT: u64 = 1000;
const LARGE_GUEST_COUNT: u64 = 4;
const GROWTH_MIB_PER_INPUT: u32 = 10;
/// Preparation ends when this many of the last keys are processed.
const AWAITED_KEY_COUNT: u64 = 1000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The counts are those of scale 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NeighborLoad {
    /// 200 subscribers start at the oldest of 400,000 outputs and do not read
    StalledSubscribers,
    /// 20 subscribers read 400,000 outputs repeatedly
    ReadingSubscribers,
    /// 16 uploads declare 16 MiB and send one byte
    StalledUploads,
    /// 20 chunked uploads stay open
    ChunkedUploads,
    /// 16 uploads send all but one byte of 16 MiB
    IncompleteUploads,
    /// A looping guest gets one input on each of 3,000 keys
    LoopingGuest,
    /// A guest emits 1 MiB on each of 1,500 keys
    LargeOutputs,
    /// 100 writers append incompressible records of 1 MiB
    LargeRecords,
    /// 1.6 million keys get one input each
    NewKeys,
    /// 5 million keys of one shard get one input each
    NewKeysInOneShard,
    /// 10 million workloads are created before the run, and stay idle
    IdleWorkloads,
    /// 32 readers query one state of 100 MiB
    LargeStateReaders,
    /// 64 readers query four states of 200 MiB
    LargeGuestQueries,
    /// 4 readers start a looping query and disconnect after 1 s
    AbandonedQueries,
    /// 4 producers repeat 400,000 records with their idempotency keys
    KeyRetries,
    /// A producer appends 10 million records with random idempotency keys
    RandomKeys,
}

fn scale_count(count: u64, scale: f64) -> u64 {
    (count as f64 * scale).ceil() as u64
}

fn format_key(index: u64) -> String {
    format!("key-{index}")
}

/// Returns records without idempotency keys for the workloads with `indexes`.
fn list_keys(indexes: impl Iterator<Item = u64>) -> impl Iterator<Item = (String, String)> {
    indexes.map(|index| (format_key(index), String::new()))
}

fn list_stored_records(scale: f64) -> impl Iterator<Item = (String, String)> {
    list_keyed_records(scale_count(STORED_RECORD_COUNT, scale.min(1.0)))
}

fn list_keyed_records(record_count: u64) -> impl Iterator<Item = (String, String)> {
    (0..record_count).map(|index| {
        let hash = xxhash_rust::xxh3::xxh3_128(&index.to_le_bytes());
        (format_key(index % STORED_KEY_COUNT), format!("{hash:032x}"))
    })
}

impl NeighborLoad {
    pub(super) async fn prepare_data(
        self,
        clients: &NeighborClients,
        scale: f64,
    ) -> anyhow::Result<()> {
        let grow_states = async |key_count: u64, size_mib: u64| {
            let input_count =
                scale_count(size_mib / u64::from(GROWTH_MIB_PER_INPUT), scale.min(1.0));
            let keys = list_keys((0..key_count * input_count).map(|index| index % key_count));
            let input = Operation::Grow { size_bytes: GROWTH_MIB_PER_INPUT << 20 }.encode_input();
            clients.append_records(keys, &input).await.map(|()| key_count)
        };
        let input = SMALL_OUTPUT.encode_input();
        let key_count = match self {
            Self::StalledSubscribers | Self::ReadingSubscribers | Self::KeyRetries => {
                clients.append_records(list_stored_records(scale), &input).await?;
                STORED_KEY_COUNT
            }
            Self::IdleWorkloads => {
                let key_count = scale_count(10_000_000, scale);
                clients.append_records(list_keys(0..key_count), &input).await?;
                key_count
            }
            Self::LargeStateReaders | Self::AbandonedQueries => grow_states(1, 100).await?,
            Self::LargeGuestQueries => grow_states(LARGE_GUEST_COUNT, 200).await?,
            _ => 0,
        };
        let outcomes = clients.take_outcomes();
        ensure!(outcomes.failure_count == 0, "cannot append the neighbor's records: {outcomes}");
        let last_indexes = key_count.saturating_sub(AWAITED_KEY_COUNT)..key_count;
        clients.wait_until_processed(last_indexes.map(format_key)).await
    }

    /// Runs until the load is complete or the future is dropped.
    pub(super) async fn send_requests(
        self,
        clients: &Arc<NeighborClients>,
        scale: f64,
    ) -> anyhow::Result<()> {
        let workers = |count| Workers { clients, count: scale_count(count, scale) };
        let append_to_new_keys = async |key_count, operation: Operation| {
            let keys = list_keys(0..scale_count(key_count, scale));
            clients.append_records(keys, &operation.encode_input()).await
        };
        let declared_length = "Content-Length: 16777216";
        match self {
            Self::StalledSubscribers => {
                workers(200)
                    .repeat(|clients, _| async move { clients.hold_subscription().await })
                    .await
            }
            Self::ReadingSubscribers => {
                workers(20).repeat(|clients, _| async move { clients.read_outputs().await }).await
            }
            Self::StalledUploads => workers(16).hold_uploads(declared_length, b"{").await,
            Self::ChunkedUploads => {
                workers(20).hold_uploads("Transfer-Encoding: chunked", b"1\r\n{\r\n").await
            }
            Self::IncompleteUploads => {
                workers(16).hold_uploads(declared_length, &vec![b'\n'; (16 << 20) - 1]).await
            }
            Self::LoopingGuest => append_to_new_keys(3000, Operation::Loop).await,
            Self::LargeOutputs => {
                append_to_new_keys(1500, Operation::Emit { size_bytes: 1 << 20 }).await
            }
            Self::LargeRecords => workers(100).append_large_records().await,
            Self::NewKeys => append_to_new_keys(1_600_000, SMALL_OUTPUT).await,
            Self::NewKeysInOneShard => {
                let keys = list_keys(0..).filter(|(key, _): &(String, String)| {
                    clients.client.locate_shard(clients.app, key) == GroupId(0)
                });
                let keys: Box<dyn Iterator<Item = _> + Send> =
                    Box::new(keys.take(scale_count(5_000_000, scale) as usize));
                clients.append_records(keys, &SMALL_OUTPUT.encode_input()).await
            }
            Self::IdleWorkloads => Ok(()),
            Self::LargeStateReaders => workers(32).query_states(1, "", Duration::MAX).await,
            Self::LargeGuestQueries => {
                workers(64).query_states(LARGE_GUEST_COUNT, "", Duration::MAX).await
            }
            Self::AbandonedQueries => {
                workers(4).query_states(1, "?argument=loop", Duration::from_secs(1)).await
            }
            Self::RandomKeys => {
                let records = list_keyed_records(scale_count(10_000_000, scale));
                clients.append_records(records, &SMALL_OUTPUT.encode_input()).await
            }
            Self::KeyRetries => {
                let retry_records = move |clients: Arc<NeighborClients>, _| async move {
                    let input = SMALL_OUTPUT.encode_input();
                    clients.append_records(list_stored_records(scale), &input).await
                };
                workers(4).repeat(retry_records).await
            }
        }
    }
}

/// Tasks that each have one request in flight.
struct Workers<'a> {
    clients: &'a Arc<NeighborClients>,
    count: u64,
}

impl Workers<'_> {
    /// Calls `send_request` with each worker's index, until the future is dropped.
    async fn repeat<Request, Failure: Display + Send>(
        self,
        send_request: impl Fn(Arc<NeighborClients>, u64) -> Request + Clone + Send + 'static,
    ) -> anyhow::Result<()>
    where
        Request: Future<Output = Result<(), Failure>> + Send,
    {
        let mut tasks = JoinSet::<()>::new();
        for index in 0..self.count {
            let (clients, send_request) = (self.clients.clone(), send_request.clone());
            tasks.spawn(async move {
                loop {
                    let request = send_request(clients.clone(), index);
                    let result = request.await;
                    clients.record_result(&result);
                    if result.is_err() {
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                }
            });
        }
        tasks.join_all().await;
        Ok(())
    }

    async fn hold_uploads(self, header: &'static str, body_prefix: &[u8]) -> anyhow::Result<()> {
        let body_prefix = Arc::<[u8]>::from(body_prefix);
        self.repeat(move |clients, _| {
            let body_prefix = body_prefix.clone();
            async move { clients.hold_upload(header, &body_prefix).await }
        })
        .await
    }

    async fn append_large_records(self) -> anyhow::Result<()> {
        self.repeat(|clients, index| async move {
            let mut record = SMALL_OUTPUT.encode_input();
            let header_bytes = record.len();
            record.resize(MAX_RECORD_BYTES, 0);
            rand::rng().fill_bytes(&mut record[header_bytes..]);
            clients.gateway.append_record(&format_key(index), None, record, None).await.map(drop)
        })
        .await
    }

    async fn query_states(
        self,
        key_count: u64,
        query: &'static str,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        self.repeat(move |clients, index| async move {
            let path = format!("workloads/{}/state{query}", format_key(index % key_count));
            tokio::time::timeout(timeout, clients.gateway.get_json::<IgnoredAny>(&path)).await??;
            anyhow::Ok(())
        })
        .await
    }
}
