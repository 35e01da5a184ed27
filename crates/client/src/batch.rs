//! Many records for any workloads, encoded by shard as they are added.

use std::sync::Arc;

use tailfold_protocol::{
    AppId, Error, GroupId, InputOffset, Timestamp,
    cluster::ClusterMap,
    records::{AppendBatch, AppendOutcome, AppendRecord},
};

use crate::{AppendError, PendingAppend, core::TARGET_BATCH_RECORDS};

/// A part takes no more records from this size, so with the largest record it is a valid batch.
/// All clients must divide the batches of a [`crate::PortableProducer`] alike.
const FULL_PART_BYTES: usize = 256 << 10;
const INITIAL_PART_BYTES: usize = 2 << 10;

/// Where a record is saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    pub offset: InputOffset,
    pub timestamp: Timestamp,
    /// An earlier append with the same idempotency key saved the record.
    pub is_duplicate: bool,
}

impl Receipt {
    /// `timestamp` is that of the batch.
    pub fn from_outcome(outcome: AppendOutcome, timestamp: Timestamp) -> Result<Self, AppendError> {
        match outcome {
            AppendOutcome::Saved { offset } => Ok(Self { offset, timestamp, is_duplicate: false }),
            AppendOutcome::Duplicate { offset, timestamp } => {
                Ok(Self { offset, timestamp, is_duplicate: true })
            }
            AppendOutcome::KeyConflict { offset } => Err(AppendError::KeyConflict { offset }),
            AppendOutcome::Skipped => Err(AppendError::NotSaved(Error::InvalidRequest(
                "an earlier record of this client had an idempotency key conflict".into(),
            ))),
            AppendOutcome::Refused(refusal) => Err(AppendError::NotSaved(refusal.into())),
        }
    }
}

/// Consecutive records of one application in one shard.
pub(crate) struct Part {
    pub(crate) shard: GroupId,
    pub(crate) records: AppendBatch,
    /// The index of each record in the whole batch.
    pub(crate) indexes: Vec<u32>,
}

/// Created by [`crate::Client::create_batch`]. It allocates for each shard, not for each record.
pub struct RecordBatch {
    layout: Arc<ClusterMap>,
    parts: Vec<Part>,
    /// By application, then by shard: the index in `parts` of the part that takes the next record.
    open_parts: Vec<(AppId, Vec<Option<u32>>)>,
    /// For each record.
    has_idempotency_key: Vec<bool>,
    size_bytes: usize,
}

impl RecordBatch {
    pub(crate) fn new(layout: Arc<ClusterMap>) -> Self {
        Self {
            layout,
            parts: Vec::new(),
            open_parts: Vec::new(),
            has_idempotency_key: Vec::new(),
            size_bytes: 0,
        }
    }

    /// Adds `record`, unless it exceeds a size limit.
    #[inline]
    pub fn push(&mut self, record: &AppendRecord<'_>) -> Result<(), Error> {
        record.check_limits()?;
        let shard = self.layout.locate_shard(record.app, record.key);
        let app_index = (self.open_parts.binary_search_by_key(&record.app, |(app, _)| *app))
            .unwrap_or_else(|index| {
                self.open_parts.insert(index, (record.app, vec![None; self.layout.shards.len()]));
                index
            });
        let open_part = &mut self.open_parts[app_index].1[shard.0 as usize];
        let index = *open_part.get_or_insert_with(|| {
            let records = AppendBatch(Vec::with_capacity(INITIAL_PART_BYTES));
            self.parts.push(Part { shard, records, indexes: Vec::with_capacity(16) });
            self.parts.len() as u32 - 1
        });
        let part = &mut self.parts[index as usize];
        self.size_bytes -= part.records.get_size_bytes();
        part.records.push(record);
        self.size_bytes += part.records.get_size_bytes();
        part.indexes.push(self.has_idempotency_key.len() as u32);
        self.has_idempotency_key.push(!record.idempotency_key.is_empty());
        if part.records.get_size_bytes() >= FULL_PART_BYTES
            || part.indexes.len() >= TARGET_BATCH_RECORDS
        {
            *open_part = None;
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.has_idempotency_key.len()
    }

    pub fn is_empty(&self) -> bool {
        self.has_idempotency_key.is_empty()
    }

    /// Returns the encoded size of the records.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the records in the order of [`Self::push`].
    pub fn list_records(&self) -> Vec<AppendRecord<'_>> {
        let parts = self.parts.iter();
        let records = parts.flat_map(|part| part.indexes.iter().zip(part.records.iter().flatten()));
        let mut records = Vec::from_iter(records);
        records.sort_unstable_by_key(|(index, _)| **index);
        records.into_iter().map(|(_, record)| record).collect()
    }

    /// Returns whether each record has an idempotency key.
    pub fn get_idempotency_key_flags(&self) -> &[bool] {
        &self.has_idempotency_key
    }

    /// Also returns whether each record has an idempotency key.
    pub(crate) fn into_parts(self) -> (Vec<Part>, Vec<bool>) {
        (self.parts, self.has_idempotency_key)
    }
}

/// The results of a submitted batch. Dropping it does not cancel the appends.
pub struct PendingBatch {
    parts: Vec<(Vec<u32>, PendingAppend)>,
    has_idempotency_key: Vec<bool>,
}

impl PendingBatch {
    pub(crate) fn new(
        parts: Vec<(Vec<u32>, PendingAppend)>,
        has_idempotency_key: Vec<bool>,
    ) -> Self {
        Self { parts, has_idempotency_key }
    }

    /// Returns one result for each record, in the order of [`RecordBatch::push`].
    pub async fn wait_for_results(self) -> Vec<Result<Receipt, AppendError>> {
        let mut results = vec![Ok(Receipt::default()); self.has_idempotency_key.len()];
        for (indexes, pending) in self.parts {
            let result = pending.await;
            for (part_index, batch_index) in indexes.into_iter().enumerate() {
                let has_key = self.has_idempotency_key[batch_index as usize];
                let result = match &result {
                    Ok(result) => {
                        Receipt::from_outcome(result.outcomes[part_index], result.timestamp)
                    }
                    Err(error) => Err(error.clone()),
                };
                results[batch_index as usize] =
                    result.map_err(|error| error.into_record_error(has_key));
            }
        }
        results
    }
}
