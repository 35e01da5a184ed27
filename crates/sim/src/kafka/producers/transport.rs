//! One producer's connections to both gateways.

use std::{collections::VecDeque, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use kafka_protocol::{
    ResponseError,
    messages::{
        ProduceRequest, TopicName,
        produce_request::{PartitionProduceData, TopicProduceData},
    },
    records::{self, Compression, RecordBatchEncoder, RecordEncodeOptions, TimestampType},
};
use tailfold_kafka::records::IDEMPOTENCY_KEY_HEADER;
use tokio::time::{Instant, sleep};

use super::{
    ledger::{Ledger, RecordKind},
    rules::{Attempt, MAX_IN_FLIGHT_COUNT},
};
use crate::kafka::{
    ClientContext, DAY, GATEWAYS, PRODUCER_APPS, connection::Connection, runtime::POLL_INTERVAL,
};

const PRODUCE_VERSION: i16 = 8;
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(20);

/// The result of an attempt, and the message of its error.
pub type Outcome = (Attempt, Result<(), ResponseError>, String);

pub fn build_request(ledger: &Ledger, attempt: &Attempt) -> ProduceRequest {
    let records = Vec::from_iter((0..).zip(&attempt.records).map(|(index, id)| {
        let record = &ledger.records[*id];
        let (value, idempotency_key) = record.get_content(*id);
        let header = idempotency_key
            .map(|key| (IDEMPOTENCY_KEY_HEADER.into(), Some(key.to_string().into())));
        records::Record {
            transactional: false,
            control: false,
            delete_horizon: false,
            partition_leader_epoch: -1,
            producer_id: attempt.sequence.map_or(-1, |sequence| sequence.producer_id),
            producer_epoch: attempt.sequence.map_or(-1, |sequence| sequence.epoch),
            timestamp_type: TimestampType::Creation,
            offset: index.into(),
            sequence: attempt.sequence.map_or(-1, |sequence| sequence.first_sequence) + index,
            timestamp: record.created_at.0 / 1000,
            key: (record.kind != RecordKind::Invalid).then(|| record.key.clone().into()),
            value: Some(value.to_string().into()),
            headers: header.into_iter().collect(),
        }
    }));
    let mut batch = bytes::BytesMut::new();
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut batch, &records, &options).expect("the records are valid");
    let partition = PartitionProduceData::default().with_records(Some(batch.freeze()));
    let topic = TopicProduceData::default()
        .with_name(TopicName(PRODUCER_APPS[attempt.topic].1.into()))
        .with_partition_data(vec![partition]);
    ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic])
}

#[derive(Default)]
enum Link {
    #[default]
    Closed,
    Connecting(BoxFuture<'static, anyhow::Result<Connection>>),
    /// With the unanswered attempts and their deadlines.
    Open(Connection, VecDeque<(Attempt, Instant)>),
}

/// What an open connection stops delivering.
#[derive(Clone)]
enum Stall {
    /// They reach the gateway after the producer has closed the connection, as after a freeze.
    /// Each has the sum of the clocks' jumps at its transmission.
    Requests(Vec<(ProduceRequest, Duration)>),
    Responses,
}

pub struct Transport {
    context: ClientContext,
    request_timeout: Duration,
    links: [Link; 2],
    stalls: [Option<Stall>; 2],
    stall_probability: f64,
    /// The index of the gateway that the last metadata response named as the leader.
    pub leader: usize,
}

impl Transport {
    pub fn new(context: &ClientContext) -> Self {
        let request_timeout = Duration::from_secs(context.draw_item(&[1, 3, 30]));
        let leader = context.draw_item(&[0, 1]);
        let (links, stalls) = Default::default();
        let stall_probability = context.draw_item(&[0.0, 0.0, 0.01, 0.05]);
        Self { context: context.clone(), request_timeout, links, stalls, stall_probability, leader }
    }

    /// Returns whether the leader's connection can take a request. Opens it if it is closed.
    pub fn prepare_send(&mut self) -> bool {
        let (link, gateway) = (&mut self.links[self.leader], GATEWAYS[self.leader]);
        if let Link::Closed = link {
            let context = self.context.clone();
            *link = Link::Connecting(async move { context.connect(gateway).await }.boxed());
        }
        matches!(link, Link::Open(_, attempts) if attempts.len() < MAX_IN_FLIGHT_COUNT)
    }

    pub fn send_attempt(&mut self, attempt: Attempt, request: ProduceRequest) {
        let Link::Open(connection, attempts) = &mut self.links[self.leader] else {
            unreachable!("prepare_send returned true");
        };
        let stall = &mut self.stalls[self.leader];
        if self.context.is_active() && self.context.draw_bool(self.stall_probability) {
            stall.get_or_insert(
                self.context.draw_item(&[Stall::Responses, Stall::Requests(Vec::new())]),
            );
        }
        match stall {
            Some(Stall::Requests(requests)) => {
                requests.push((request, self.context.lock_state().skipped_time))
            }
            // The next poll detects a closed connection.
            _ => drop(connection.send_request(PRODUCE_VERSION, &request).now_or_never()),
        }
        attempts.push_back((attempt, Instant::now() + self.request_timeout));
    }

    /// Returns the next response of a gateway, or fails its attempts if its connection has ended.
    pub fn poll_link(&mut self, index: usize) -> Vec<Outcome> {
        match &mut self.links[index] {
            Link::Closed => return Vec::new(),
            Link::Connecting(connecting) => match connecting.now_or_never() {
                Some(Err(_)) => {}
                result => {
                    if let Some(Ok(connection)) = result {
                        self.links[index] = Link::Open(connection, VecDeque::new());
                    }
                    return Vec::new();
                }
            },
            Link::Open(connection, attempts) => {
                let is_overdue = attempts.front().is_some_and(|(_, time)| *time <= Instant::now());
                let response = match self.stalls[index] {
                    Some(Stall::Responses) => None,
                    _ => connection
                        .receive_response::<ProduceRequest>(PRODUCE_VERSION)
                        .now_or_never(),
                };
                match response {
                    Some(Ok(response)) => {
                        let partition = &response.responses[0].partition_responses[0];
                        let error = ResponseError::try_from_code(partition.error_code);
                        let message = partition.error_message.as_deref().unwrap_or_default();
                        let (attempt, _) = attempts.pop_front().expect("a request was sent");
                        return vec![(attempt, error.map_or(Ok(()), Err), message.to_owned())];
                    }
                    None if !is_overdue => return Vec::new(),
                    _ => {}
                }
            }
        }
        self.leader = self.context.draw_item(&[0, 1]);
        self.close_link(index)
    }

    pub fn close_link(&mut self, index: usize) -> Vec<Outcome> {
        let stall = self.stalls[index].take();
        let Link::Open(mut connection, attempts) = std::mem::take(&mut self.links[index]) else {
            return Vec::new();
        };
        if let Some(Stall::Requests(requests)) = stall {
            let delay = self.context.draw_duration(POLL_INTERVAL, MAX_REQUEST_DELAY);
            let context = self.context.clone();
            self.context.spawn_task(async move {
                sleep(delay).await;
                // No delay exceeds the shortest lifetime of a producer or an idempotency key.
                let skipped_time = context.lock_state().skipped_time;
                for (request, _) in
                    requests.iter().filter(|(_, time)| skipped_time - *time < DAY / 2)
                {
                    let _ = connection.send_request(PRODUCE_VERSION, request).await;
                }
                sleep(delay).await;
                Ok(())
            });
        }
        let fail = |(attempt, _)| (attempt, Err(ResponseError::NetworkException), String::new());
        attempts.into_iter().map(fail).collect()
    }
}
