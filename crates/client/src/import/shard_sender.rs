//! The second pass over a file, for one shard: sends the records that it lacks, with a bounded window.

use std::{collections::VecDeque, mem::take};

use futures_util::{FutureExt, future::BoxFuture};
use tailfold_protocol::{
    AppId, Error, GroupId,
    import::{ImportAction, ImportBatch, ImportFile, ImportReceipt, ImportRecord, ImportRequest},
};

use super::build_line_error;
use crate::Client;

/// A shard applies a batch without a break, so its size bounds the delay of other applications.
pub(super) const BATCH_BYTES: usize = 32 << 10;
const MAX_PENDING_BATCH_COUNT: usize = 4;

struct PendingBatch {
    receipt: BoxFuture<'static, Result<ImportReceipt, Error>>,
    line_numbers: Vec<u64>,
}

pub(super) struct ShardSender<'a> {
    client: &'a Client,
    shard: GroupId,
    app: AppId,
    file: ImportFile,
    /// The records that the shard had before this run.
    skipped_count: u64,
    /// The number of calls of [`Self::push_record`].
    read_count: u64,
    batch: ImportBatch,
    line_numbers: Vec<u64>,
    pending: VecDeque<PendingBatch>,
}

impl<'a> ShardSender<'a> {
    /// `skipped_count` is the number of records of `file` that the shard has.
    pub async fn register_file(
        client: &'a Client,
        (shard, app): (GroupId, AppId),
        file: ImportFile,
        skipped_count: u64,
    ) -> Result<Self, Error> {
        let (read_count, batch, line_numbers, pending) = Default::default();
        let mut sender = Self {
            client,
            shard,
            app,
            file,
            skipped_count,
            read_count,
            batch,
            line_numbers,
            pending,
        };
        if skipped_count < sender.file.record_count {
            sender.send_batch().await?;
            sender.wait_for_receipts(0).await?;
        }
        Ok(sender)
    }

    /// Returns whether the batch is full.
    #[inline]
    pub fn push_record(
        &mut self,
        record: &ImportRecord<'_>,
        line_number: u64,
    ) -> Result<bool, Error> {
        self.read_count += 1;
        if self.read_count > self.file.record_count {
            return Err(build_change_error());
        } else if self.read_count > self.skipped_count {
            self.batch.push(record);
            self.line_numbers.push(line_number);
        }
        Ok(self.batch.get_size_bytes() >= BATCH_BYTES)
    }

    pub async fn send_batch(&mut self) -> Result<(), Error> {
        self.wait_for_receipts(MAX_PENDING_BATCH_COUNT - 1).await?;
        let (records, line_numbers) = (take(&mut self.batch), take(&mut self.line_numbers));
        let action = ImportAction::Save {
            start_index: self.read_count - line_numbers.len() as u64,
            records,
        };
        let request =
            ImportRequest { author: None, app: self.app, file: self.file.clone(), action };
        let receipt = self.client.send_import_request(self.shard, request).boxed();
        self.pending.push_back(PendingBatch { receipt, line_numbers });
        Ok(())
    }

    pub async fn complete_file(mut self) -> Result<(), Error> {
        if self.read_count < self.file.record_count {
            return Err(build_change_error());
        } else if !self.batch.is_empty() {
            self.send_batch().await?;
        }
        self.wait_for_receipts(0).await
    }

    async fn wait_for_receipts(&mut self, max_pending_count: usize) -> Result<(), Error> {
        while self.pending.len() > max_pending_count
            && let Some(PendingBatch { receipt, line_numbers }) = self.pending.pop_front()
        {
            if let Some((index, reason)) = receipt.await?.refusal {
                let reason =
                    format!("{reason}; a part of the file is saved, and another run continues it");
                return Err(build_line_error(line_numbers[index as usize], reason));
            }
        }
        Ok(())
    }
}

fn build_change_error() -> Error {
    Error::InvalidRequest("the records have changed since their check".into())
}
