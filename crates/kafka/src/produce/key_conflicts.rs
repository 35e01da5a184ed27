//! Fails the batches in which a record reuses an idempotency key with another payload.

use std::collections::HashMap;

use kafka_protocol::ResponseError;
use tailfold_protocol::{
    kafka::{
        KafkaCommand,
        warnings::{KeyConflict, ProducerWarning},
    },
    records::{KeyQuery, KeyQueryBatch, KeyStatus, hash_payload},
};

use super::validation::InputBatch;
use crate::{broker::Broker, error::Refusal};

/// For a conflict with a record that was saved after [`check_idempotency_keys`].
pub(super) fn build_late_conflict_error() -> Refusal {
    let message = "a record is not saved, because a concurrent record with another payload took its \
                   idempotency key; the batch's other records are saved";
    Refusal::new(ResponseError::UnknownServerError, message)
}

fn build_conflict_error(record_index: u32, original: &str) -> Refusal {
    let message = format!(
        "record {record_index} of the batch: its idempotency key belongs to {original}, which has \
         another payload"
    );
    Refusal::new(ResponseError::InvalidRecord, message).with_record_index(record_index)
}

/// Refuses `batch` if a record conflicts with a saved input or with an earlier record of `batch`.
pub(super) async fn check_idempotency_keys(
    broker: &Broker,
    batch: &InputBatch<'_>,
) -> Result<(), Refusal> {
    let (mut queries, mut record_indexes, mut record_count) =
        (KeyQueryBatch::default(), Vec::new(), 0);
    batch.visit_inputs(|record| {
        let (app, key, idempotency_key) = (record.app, record.key, record.idempotency_key);
        if !idempotency_key.is_empty() {
            let payload_hash = hash_payload(record.data);
            queries.push(&KeyQuery { app, key, idempotency_key, payload_hash });
            record_indexes.push(record_count);
        }
        record_count += 1;
        Ok(())
    })?;
    let statuses = (broker.client.find_keys(&queries).await)
        .map_err(Refusal::map_transient(ResponseError::RequestTimedOut))?;
    let mut first_uses = HashMap::new();
    for ((query, status), index) in queries.iter().flatten().zip(statuses).zip(record_indexes) {
        if let KeyStatus::Used { offset, has_same_payload: false, .. } = status {
            let conflict = KeyConflict { key: query.key.to_owned(), offset };
            let warning = ProducerWarning::KeyConflict(query.app, conflict);
            let shard = broker.client.locate_shard(query.app, query.key);
            drop(broker.send_command(shard, KafkaCommand::RecordWarning(warning)));
            return Err(build_conflict_error(index, &format!("input {offset}")));
        }
        let first_use = first_uses.entry((query.key, query.idempotency_key));
        let (first_index, payload_hash) = *first_use.or_insert((index, query.payload_hash));
        if payload_hash != query.payload_hash {
            return Err(build_conflict_error(index, &format!("record {first_index}")));
        }
    }
    Ok(())
}
