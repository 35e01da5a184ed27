//! A consumer's positions, and its `Fetch` and `ListOffsets` requests.

use std::collections::BTreeMap;

use kafka_protocol::{
    ResponseError::{self, OffsetOutOfRange},
    messages::{
        FetchRequest,
        fetch_request::{FetchPartition, FetchTopic},
        fetch_response::PartitionData,
    },
    protocol::Request,
    records::RecordBatchDecoder,
};
use tokio::time::sleep;

use super::{Group, Library, RETRY_DELAY, get_topic_name, seeks::build_list_request};
use crate::{
    check::{Violation, ensure},
    kafka::{
        GATEWAYS,
        connection::{Connection, REQUEST_TIMEOUT},
    },
};

/// The default `fetch.max.wait.ms`.
const MAX_WAIT_MS: i32 = 500;

pub struct Fetcher<'a> {
    group: &'a Group,
    connection: Option<Connection>,
    /// By partition. `None` awaits a reset.
    positions: BTreeMap<i32, Option<i64>>,
    /// By partition, the offset after the last record that the application received.
    delivered_ends: BTreeMap<i32, i64>,
}

impl<'a> Fetcher<'a> {
    /// `positions` are the committed offsets.
    pub fn new(group: &'a Group, positions: BTreeMap<i32, Option<i64>>) -> Result<Self, Violation> {
        for (&partition, _) in positions.iter().filter(|(_, position)| position.is_none()) {
            group.update_history(|history, _| history.observe_missing_commit(partition))?;
        }
        Ok(Self { group, connection: None, positions, delivered_ends: BTreeMap::new() })
    }

    fn list_positions(&self) -> impl Iterator<Item = (i32, i64)> {
        self.positions.iter().filter_map(|(partition, position)| Some((*partition, (*position)?)))
    }

    /// The Java client commits its positions, and librdkafka only what follows a delivered record.
    pub fn list_committable_offsets(&self) -> impl Iterator<Item = (i32, i64)> {
        self.list_positions().filter_map(|(partition, position)| match self.group.library {
            Library::Java => Some((partition, position)),
            Library::Librdkafka => Some((partition, *self.delivered_ends.get(&partition)?)),
        })
    }

    /// Each gateway names itself the leader of every partition, so any of them will do.
    async fn try_request<R: Request>(&mut self, version: i16, request: &R) -> Option<R::Response> {
        let context = &self.group.context;
        let attempt = async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => context.connect(context.draw_item(&GATEWAYS)).await?,
            };
            let response = connection.exchange_request(version, request, REQUEST_TIMEOUT).await?;
            self.connection = Some(connection);
            anyhow::Ok(response)
        };
        attempt.await.ok()
    }

    /// Sends one request, and returns the number of records for the application.
    pub async fn poll_records(&mut self) -> Result<usize, Violation> {
        if let Some((&partition, _)) =
            self.positions.iter().find(|(_, position)| position.is_none())
        {
            return self.reset_position(partition).await.map(|()| 0);
        }
        let partitions = self.list_positions().map(|(partition, offset)| {
            FetchPartition::default()
                .with_partition(partition)
                .with_fetch_offset(offset)
                .with_partition_max_bytes(self.group.partition_max_bytes)
        });
        let topic = FetchTopic::default()
            .with_topic(get_topic_name())
            .with_partitions(partitions.collect());
        let request = FetchRequest::default()
            .with_max_wait_ms(MAX_WAIT_MS)
            .with_min_bytes(1)
            .with_topics(vec![topic]);
        let response = self.try_request(11, &request).await;
        let mut record_count = 0;
        for topic in response.into_iter().flat_map(|response| response.responses) {
            for data in topic.partitions {
                record_count += self.handle_partition(data)?;
            }
        }
        if record_count == 0 {
            sleep(RETRY_DELAY).await;
        }
        Ok(record_count)
    }

    fn handle_partition(&mut self, data: PartitionData) -> Result<usize, Violation> {
        let (group, partition) = (self.group, data.partition_index);
        let mut position = self.positions[&partition].expect("the request had the partition");
        match ResponseError::try_from_code(data.error_code) {
            None => {}
            Some(OffsetOutOfRange) => {
                group.context.count_event("offsets out of range");
                self.positions.insert(partition, None);
                let check = group.update_history(|history, state| {
                    history.observe_out_of_range(
                        (partition, position),
                        &state.outputs,
                        state.true_time,
                    )
                });
                return check.map(|()| 0);
            }
            Some(error) => ensure!(error.is_retriable(), Liveness, "Fetch returned {error}"),
        }
        let batches = RecordBatchDecoder::decode_all(&mut data.records.unwrap_or_default());
        let mut record_count = 0;
        for record in
            batches.expect("the batches are valid").into_iter().flat_map(|batch| batch.records)
        {
            // A batch can start before the position.
            if record.offset < position {
                continue;
            }
            position = record.offset + 1;
            if !record.control {
                record_count += 1;
                self.delivered_ends.insert(partition, position);
                group.context.count_event("consumed records");
                group.update_history(|history, _| history.observe_record(partition, record))?;
            }
        }
        self.positions.insert(partition, Some(position));
        group.update_history(|history, _| history.record_position(partition, position));
        Ok(record_count)
    }

    async fn reset_position(&mut self, partition: i32) -> Result<(), Violation> {
        let is_earliest = self.group.resets_to_earliest;
        let request = build_list_request(partition, if is_earliest { -2 } else { -1 });
        let response = self.try_request(3, &request).await;
        let result = response.as_ref().map(|response| &response.topics[0].partitions[0]);
        let Some(offset) =
            result.filter(|result| result.error_code == 0).map(|result| result.offset)
        else {
            sleep(RETRY_DELAY).await;
            return Ok(());
        };
        self.positions.insert(partition, Some(offset));
        self.group.update_history(|history, state| {
            history.observe_reset((partition, offset), is_earliest, &state.outputs, state.true_time)
        })
    }
}
