//! Applies Kafka commands, and saves the records of their parts.

use tailfold_protocol::{
    AppId, Error,
    author::{Author, RecordCauses},
    kafka::{
        KafkaCommand, KafkaResponse,
        warnings::{KeyConflict, ProducerWarning},
    },
    records::{AppendBatch, AppendOutcome, WorkloadRefusal},
    version::FormatVersion,
};
use tailfold_storage::{GroupStore, StorageError};

use super::streams::StreamRules;
use crate::{
    apply::{ApplyObserver, CommandResult},
    keys::FoundKeys,
    state::ShardState,
};

impl ShardState {
    fn get_stream_rules(&self) -> StreamRules {
        let mut audit_horizon = self.compute_audit_horizon(self.time);
        // A jump also extends the minimum lifetimes, of which that of offsets is the longest.
        let offset_expiry = self.time_jumps.compute_expiry(self.time, super::MIN_OFFSET_LIFETIME);
        if offset_expiry < self.time.saturating_sub(super::MIN_OFFSET_LIFETIME) {
            audit_horizon = audit_horizon.max(self.time.duration_since(offset_expiry));
        }
        StreamRules {
            time: self.time,
            version: self.active_version,
            audit_horizon,
            max_stream_count: self
                .workload_limit
                .as_ref()
                .and_then(|limit| limit.max_kafka_producer_count),
        }
    }

    pub(crate) fn expire_kafka_entries(&mut self) {
        self.kafka.expire_entries(&self.get_stream_rules());
    }

    /// `found_keys` are those of a part's records.
    pub(crate) fn apply_kafka_command(
        &mut self,
        command: KafkaCommand,
        found_keys: &FoundKeys,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<(), StorageError> {
        let app = match &command {
            KafkaCommand::AppendPart(part) => Some(part.stream.app),
            KafkaCommand::ResumeStream { stream, .. } => Some(stream.app),
            _ => None,
        };
        let part = match &command {
            KafkaCommand::AppendPart(part) => Some((part.stream, part.header)),
            _ => None,
        };
        let author = match &command {
            KafkaCommand::AppendPart(part) => part.author.clone(),
            _ => None,
        };
        let result = (self.check_v2_quota(&command))
            .and_then(|()| self.kafka.apply_command(command, &self.get_stream_rules()));
        let mut has_key_conflict = match &result {
            Ok((_, Some(records))) => {
                self.save_part((records, author.as_ref()), found_keys, store, observer)?
            }
            _ => false,
        };
        // A retry must receive the same result.
        let saved_batch = part.and_then(|(stream, header)| {
            self.kafka.streams.get_mut(&stream.app)?.find_saved_batch(stream, &header)
        });
        has_key_conflict = saved_batch.is_some_and(|batch| {
            batch.has_key_conflict |= has_key_conflict;
            batch.has_key_conflict
        });
        let is_at_quota = self.active_version >= FormatVersion::V3
            && app.is_some_and(|app| self.find_workload_refusal(app).is_some());
        let result = result.map(|(mut response, _)| {
            match &mut response {
                KafkaResponse::Done if has_key_conflict => response = KafkaResponse::KeyConflict,
                KafkaResponse::Done if is_at_quota => response = KafkaResponse::DoneAtQuota,
                KafkaResponse::Stream(report) => report.is_at_quota = is_at_quota,
                _ => {}
            }
            response
        });
        observer.handle_result(CommandResult::Kafka(result));
        Ok(())
    }

    /// Kafka has no result for a single record, so a part can exceed the workload quota. Returns
    /// whether a record had a key conflict, which also becomes a warning.
    fn save_part(
        &mut self,
        (records, author): (&AppendBatch, Option<&Author>),
        found_keys: &FoundKeys,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<bool, StorageError> {
        let limit = self.workload_limit.take();
        let batch = (records, RecordCauses::new(author, &[]));
        let outcomes = self.apply_records(batch, None, found_keys, store, observer)?;
        self.workload_limit = limit;
        let has_key_conflict =
            outcomes.iter().any(|outcome| matches!(outcome, AppendOutcome::KeyConflict { .. }));
        if has_key_conflict {
            for (record, outcome) in records.iter().flatten().zip(outcomes) {
                if let AppendOutcome::KeyConflict { offset } = outcome {
                    let conflict = KeyConflict { key: record.key.to_owned(), offset };
                    let warning = ProducerWarning::KeyConflict(record.app, conflict);
                    self.kafka.warnings.record_warning(warning, self.time);
                }
            }
        }
        Ok(has_key_conflict)
    }

    /// From format version 3, the gateway checks a whole batch before it sends a part.
    fn check_v2_quota(&self, command: &KafkaCommand) -> Result<(), Error> {
        match command {
            KafkaCommand::AppendPart(part) if self.active_version < FormatVersion::V3 => {
                Ok(self.check_workload_quota(part.stream.app, &part.records)?)
            }
            _ => Ok(()),
        }
    }

    /// Fails if `records` need a workload that `app` cannot have.
    pub fn check_workload_quota(
        &self,
        app: AppId,
        records: &AppendBatch,
    ) -> Result<(), WorkloadRefusal> {
        let mut keys = records.iter().flatten().map(|record| record.key);
        match self.find_workload_refusal(app) {
            Some(refusal) if keys.any(|key| self.find_workload(app, key).is_none()) => Err(refusal),
            _ => Ok(()),
        }
    }
}
