//! Appends the batches that have no producer id, if their token allows it.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures_util::FutureExt;
use kafka_protocol::ResponseError;
use tailfold_client::{AppendError, Producer, Receipt};
use tailfold_protocol::{
    AppId, Error, GroupId,
    kafka::{
        KafkaCommand,
        warnings::{KeyConflict, ProducerWarning},
    },
    version::FormatVersion,
};
use tokio::time::Instant;

use super::{PendingAppend, validation::InputBatch};
use crate::{access::Caller, broker::Broker, error::Refusal};

const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// Stores the warnings of producers without idempotence.
const WARNING_SHARD: GroupId = GroupId(0);

/// The producers without idempotence of one connection.
#[derive(Default)]
pub(super) struct NonIdempotentProducers {
    producers: HashMap<AppId, Producer>,
    warned_at: Option<Instant>,
}

impl NonIdempotentProducers {
    pub async fn start_append(
        &mut self,
        caller: &Caller,
        batch: InputBatch<'_>,
    ) -> Result<PendingAppend, Refusal> {
        let (broker, app) = (caller.broker.clone(), batch.app);
        let mut records = broker.client.create_batch();
        // The workload keys of the records that can have a conflict.
        let mut keys = Vec::new();
        batch.visit_inputs(|record| {
            keys.extend(
                (!record.idempotency_key.is_empty())
                    .then(|| (records.len(), record.key.to_owned())),
            );
            records.push(record)
        })?;
        if !caller.allows_non_idempotent() {
            let message = format!(
                "set enable.idempotence=true, because a retry could save this record twice; or run \
                 `tailfold token update {} --allow-non-idempotent`",
                caller.grant.name
            );
            return Err(Refusal::new(ResponseError::InvalidRecord, message)
                .with_records(0..records.len() as u32));
        }
        if self.warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            send_warning(&broker, ProducerWarning::NonIdempotentAppend(caller.grant.name.clone()));
        }
        let producer = self.producers.entry(app).or_insert_with(|| broker.client.create_producer());
        if producer.has_failed() {
            *producer = broker.client.create_producer();
        }
        let results = producer.submit_batch(records).await.wait_for_results();
        let pending = results.map(move |results| {
            for (index, key) in keys {
                if let Err(AppendError::KeyConflict { offset }) = results[index] {
                    send_warning(
                        &broker,
                        ProducerWarning::KeyConflict(app, KeyConflict { key, offset }),
                    );
                }
            }
            combine_results(&results)
        });
        Ok(pending.boxed())
    }
}

/// Does not wait for the shard, which the batch need not depend on.
fn send_warning(broker: &Arc<Broker>, warning: ProducerWarning) {
    if broker.client.get_cluster_map().active_version >= FormatVersion::V3 {
        drop(broker.send_command(WARNING_SHARD, KafkaCommand::RecordWarning(warning)));
    }
}

/// A retry repeats the saved records of a batch without a producer id. A partly saved batch
/// therefore gets a retriable error only if the cause can end without an operator.
fn combine_results(results: &[Result<Receipt, AppendError>]) -> Result<(), Refusal> {
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    let Some(error) = errors.find(|error| !matches!(error, AppendError::KeyConflict { .. })) else {
        return Ok(());
    };
    let is_unsaved = results.iter().all(|result| matches!(result, Err(AppendError::NotSaved(_))));
    let code = match error {
        AppendError::NotSaved(Error::QuotaExceeded(_)) if is_unsaved => {
            ResponseError::PolicyViolation
        }
        AppendError::NotSaved(Error::DiskFull { .. }) if is_unsaved => {
            ResponseError::KafkaStorageError
        }
        AppendError::NotSaved(Error::QuotaExceeded(_) | Error::DiskFull { .. }) => {
            ResponseError::UnknownServerError
        }
        _ => ResponseError::RequestTimedOut,
    };
    Err(Refusal::new(code, error))
}
