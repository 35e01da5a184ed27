//! Answers `Fetch` requests from buffers that subscriptions keep filled.

mod buffer;
mod offsets;
mod reader;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kafka_protocol::{
    ResponseError,
    messages::{
        FetchRequest, FetchResponse,
        fetch_response::{FetchableTopicResponse, PartitionData},
    },
};
use tailfold_protocol::{AppId, GroupId};
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

pub(crate) use self::offsets::list_offsets;
use self::reader::PartitionReader;
use crate::{access::Caller, error::Refusal};

const MAX_RESPONSE_BYTES: usize = 8 << 20;
/// A greater `min_bytes` could exceed what a full buffer holds.
const MAX_AWAITED_BYTES: usize = 1 << 20;
const MAX_WAIT: Duration = Duration::from_secs(30);
/// How long a fetch waits, whatever its `max_wait_ms`, for existing outputs after a seek.
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);
const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// kafka-python up to 2.0.2, whose last version this is, returns the record of a control batch.
const LAST_VERSION_WITH_HIDDEN_MARKER: i16 = 4;

type Partition = (AppId, GroupId);

/// The readers of one connection.
#[derive(Default)]
pub(crate) struct Fetcher {
    readers: BTreeMap<Partition, PartitionReader>,
    buffer_changed: Arc<Notify>,
    hides_marker_record: bool,
}

impl Fetcher {
    pub async fn fetch_outputs(
        &mut self,
        caller: &Caller,
        version: i16,
        request: FetchRequest,
    ) -> FetchResponse {
        self.hides_marker_record = version <= LAST_VERSION_WITH_HIDDEN_MARKER;
        let started_at = Instant::now();
        let (mut selected, mut results, mut has_new_reader) = (BTreeSet::new(), Vec::new(), false);
        for topic in &request.topics {
            for fetch in &topic.partitions {
                results.push(caller.resolve_leader(&topic.topic, fetch.partition).and_then(
                    |partition| {
                        if !selected.insert(partition) {
                            return Err(Refusal::new(
                                ResponseError::InvalidRequest,
                                "the request repeats a partition",
                            ));
                        }
                        has_new_reader |=
                            self.seek_partition(caller, partition, fetch.fetch_offset);
                        Ok(partition)
                    },
                ));
            }
        }
        self.readers.retain(|_, reader| {
            started_at < reader.lock_buffer().last_fetched_at + READER_IDLE_TIMEOUT
        });
        let list_buffers =
            || selected.iter().map(|partition| self.readers[partition].lock_buffer());
        if has_new_reader {
            self.wait_until(started_at + LOAD_TIMEOUT, || {
                list_buffers().all(|buffer| !buffer.is_loading())
            })
            .await;
        }
        let min_bytes = (request.min_bytes.max(0) as usize).min(MAX_AWAITED_BYTES);
        let wait = Duration::from_millis(request.max_wait_ms.max(0) as u64).min(MAX_WAIT);
        let is_ready = || {
            results.iter().any(Result::is_err)
                || list_buffers().any(|buffer| buffer.failure.is_some())
                || list_buffers().map(|buffer| buffer.get_ready_bytes()).sum::<usize>() >= min_bytes
        };
        self.wait_until(started_at + wait, is_ready).await;
        // Equal shares, because clients that keep their partition order would starve the last ones.
        let ready_count = list_buffers().filter(|buffer| buffer.get_ready_bytes() > 0).count();
        self.build_response(request, results, MAX_RESPONSE_BYTES / ready_count.max(1))
    }

    pub fn find_application(&self) -> Option<AppId> {
        self.readers.keys().next().map(|(app, _)| *app)
    }

    /// Returns whether it started a reader.
    fn seek_partition(&mut self, caller: &Caller, partition: Partition, offset: i64) -> bool {
        if self.readers.get_mut(&partition).is_some_and(|reader| reader.advance_offset(offset)) {
            return false;
        }
        let reader = PartitionReader::start(caller, partition, offset, self.buffer_changed.clone());
        reader.lock_buffer().hides_marker_record = self.hides_marker_record;
        self.readers.insert(partition, reader);
        true
    }

    async fn wait_until(&self, deadline: Instant, condition: impl Fn() -> bool) {
        while !condition() && timeout_at(deadline, self.buffer_changed.notified()).await.is_ok() {}
    }

    /// `results` has one item for each partition of `request`.
    fn build_response(
        &mut self,
        request: FetchRequest,
        results: Vec<Result<Partition, Refusal>>,
        share_bytes: usize,
    ) -> FetchResponse {
        let (mut results, mut size_bytes) = (results.into_iter(), 0);
        let mut response = FetchResponse::default();
        for topic in request.topics {
            let partitions = topic.partitions.iter().zip(&mut results).map(|(fetch, result)| {
                let remaining_bytes =
                    (request.max_bytes.max(0) as usize).saturating_sub(size_bytes);
                let limit_bytes =
                    remaining_bytes.min(fetch.partition_max_bytes.max(0) as usize).min(share_bytes);
                let result = result.and_then(|partition| {
                    self.read_partition(partition, limit_bytes, size_bytes == 0)
                });
                let data = result.unwrap_or_else(|refusal| {
                    PartitionData::default()
                        .with_error_code(refusal.report_code())
                        .with_high_watermark(-1)
                });
                size_bytes += data.records.as_ref().map_or(0, Bytes::len);
                data.with_partition_index(fetch.partition)
            });
            let partitions = partitions.collect();
            response.responses.push(
                FetchableTopicResponse::default()
                    .with_topic(topic.topic)
                    .with_partitions(partitions),
            );
        }
        response
    }

    fn read_partition(
        &mut self,
        partition: Partition,
        limit_bytes: usize,
        is_first: bool,
    ) -> Result<PartitionData, Refusal> {
        let mut buffer = self.readers[&partition].lock_buffer();
        if let Some(refusal) = buffer.failure.take() {
            drop(buffer);
            self.readers.remove(&partition);
            return Err(refusal);
        }
        let high_watermark = buffer.high_watermark.unwrap_or(-1);
        Ok(PartitionData::default()
            .with_high_watermark(high_watermark)
            .with_last_stable_offset(high_watermark)
            .with_log_start_offset(buffer.log_start_offset.unwrap_or(-1))
            .with_records(Some(buffer.copy_records(limit_bytes, is_first).into())))
    }
}
