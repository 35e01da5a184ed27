//! The recorder's Kafka clients.

use std::{collections::BTreeMap, time::Duration};

use rand::RngExt;

use super::{
    event::{AppendResult, Observation},
    recorder::Session,
};
use crate::kafka_client::{KafkaConsumer, KafkaGateways, KafkaProducer};

pub const SUBSCRIBER: &str = "kafka-consumer";
const INTERVAL: Duration = Duration::from_millis(40);
const RECORDS_PER_BATCH: usize = 4;
const MAX_BATCHES_IN_FLIGHT: usize = 5;

/// Pipelines batches that span shards, so only the producer's sequences prevent duplicates.
pub async fn produce_batches(mut session: Session, gateways: KafkaGateways) {
    let mut producer = KafkaProducer::new(gateways, &session.shared.app_name);
    while session.wait_for_turn(INTERVAL).await {
        let record_count =
            RECORDS_PER_BATCH * session.random.random_range(1..=MAX_BATCHES_IN_FLIGHT);
        let inputs: Vec<_> =
            (0..record_count).map(|_| (session.select_key(), session.create_input())).collect();
        for batch in inputs.chunks(RECORDS_PER_BATCH) {
            producer.queue_batch(batch.iter().map(|(key, data)| (key.as_str(), data.as_slice())));
        }
        let invoked_us = session.shared.clock.read_us();
        let result = loop {
            let Err(error) = producer.flush_batches().await else {
                break AppendResult::SavedInOrder;
            };
            if !session.wait_for_turn(Duration::ZERO).await {
                break AppendResult::Unknown { reason: error.to_string() };
            }
        };
        for (key, data) in inputs {
            session.record_event(
                &key,
                invoked_us,
                Observation::Append { data, result: result.clone() },
            );
        }
    }
}

/// Runs until it is cancelled.
pub async fn follow_outputs(
    session: Session,
    gateways: KafkaGateways,
    offsets: BTreeMap<i32, i64>,
) {
    let mut consumer = KafkaConsumer::new(gateways, &session.shared.app_name, offsets);
    loop {
        if let Ok(outputs) = consumer.fetch_outputs().await {
            session.record_deliveries(&outputs);
        }
    }
}
