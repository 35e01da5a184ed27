//! Appends the batches that have no producer id, if their token allows it.

use std::{collections::HashMap, time::Duration};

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

use super::{
    PendingAppend,
    key_conflicts::{build_late_conflict_error, check_idempotency_keys},
    validation::InputBatch,
};
use crate::{access::Caller, broker::Broker, error::Refusal};

const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// Stores the warnings of producers without idempotence.
const WARNING_SHARD: GroupId = GroupId(0);

/// The producers without idempotence of one connection.
#[derive(Default)]
pub(super) struct NonIdempotentProducers {
    producers: HashMap<AppId, Producer>,
    /// Whether the token had the right at the last warning, the active version, and the time. A
    /// warning from before format version 3 was not stored.
    last_warning: Option<((bool, FormatVersion), Instant)>,
}

impl NonIdempotentProducers {
    fn check_right(&mut self, caller: &Caller) -> Result<(), Refusal> {
        let (is_allowed, token_name) = (caller.allows_non_idempotent(), &caller.grant.name);
        let conditions = (is_allowed, caller.get_map().active_version);
        let is_recorded = |(previous, time): (_, Instant)| {
            previous == conditions && time.elapsed() < WARNING_INTERVAL
        };
        if !self.last_warning.is_some_and(is_recorded) {
            self.last_warning = Some((conditions, Instant::now()));
            let warning = if is_allowed {
                ProducerWarning::NonIdempotentAppend
            } else {
                tracing::warn!(token_name, "refused a Kafka producer without enable.idempotence");
                ProducerWarning::NonIdempotentRefusal
            };
            send_warning(&caller.broker, warning(token_name.clone()));
        }
        if is_allowed {
            return Ok(());
        }
        let message = format!(
            "set enable.idempotence=true, because a retry could save a record twice; or run \
             `tailfold token update {token_name} --allow-non-idempotent`"
        );
        Err(Refusal::new(ResponseError::PolicyViolation, message))
    }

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
        self.check_right(caller)?;
        if !keys.is_empty() {
            check_idempotency_keys(&broker, &batch).await?;
        }
        let create_producer = || broker.client.with_author(caller.author.clone()).create_producer();
        let producer = self.producers.entry(app).or_insert_with(create_producer);
        if producer.has_failed() {
            *producer = create_producer();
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
fn send_warning(broker: &Broker, warning: ProducerWarning) {
    drop(broker.send_command(WARNING_SHARD, KafkaCommand::RecordWarning(warning)));
}

/// A retry repeats the saved records of a batch without a producer id. A partly saved batch
/// therefore gets a retriable error only if the cause can end without an operator.
fn combine_results(results: &[Result<Receipt, AppendError>]) -> Result<(), Refusal> {
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    let Some(error) = errors.find(|error| !matches!(error, AppendError::KeyConflict { .. })) else {
        return match results.iter().all(Result::is_ok) {
            true => Ok(()),
            false => Err(build_late_conflict_error()),
        };
    };
    let is_unsaved = results
        .iter()
        .all(|result| result.as_ref().is_err_and(|error| error.get_refusal().is_some()));
    let code = match error.get_refusal() {
        Some(Error::QuotaExceeded(_)) if is_unsaved => ResponseError::PolicyViolation,
        Some(Error::DiskFull { .. }) if is_unsaved => ResponseError::KafkaStorageError,
        Some(Error::QuotaExceeded(_) | Error::DiskFull { .. }) => ResponseError::UnknownServerError,
        _ => ResponseError::RequestTimedOut,
    };
    Err(Refusal::new(code, error))
}
