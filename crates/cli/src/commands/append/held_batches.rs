//! The batches of a pipe that has yet to repeat a record of an earlier run.

use std::io::{Read, Seek, Write};

use anyhow::Context;
use tailfold_client::{Client, Receipt};
use tailfold_protocol::{
    InputOffset, Timestamp,
    codec::{decode_value, encode_value},
    records::AppendBatch,
};
use tempfile::SpooledTempFile;

use super::source::Batch;

/// An earlier run can have read any number of unsaved records, so more moves to a file.
const MAX_MEMORY_BYTES: usize = 128 << 20;
const FILE_ERROR: &str = "cannot keep the waiting records in a temporary file; set TMPDIR to a \
                          directory with room for them, or pass --file";

/// The fields of a [`Batch`] other than `skipped`, which a pipe does not use.
type StoredBatch = (AppendBatch, Vec<(usize, InputOffset, Timestamp)>, Vec<u64>, Vec<String>, u64);

pub(super) struct HeldBatches {
    file: SpooledTempFile,
    batch_count: usize,
}

impl Default for HeldBatches {
    fn default() -> Self {
        Self { file: SpooledTempFile::new(MAX_MEMORY_BYTES), batch_count: 0 }
    }
}

impl HeldBatches {
    pub(super) fn is_empty(&self) -> bool {
        self.batch_count == 0
    }

    pub(super) fn push_batch(&mut self, batch: Batch) -> anyhow::Result<()> {
        let mut records = AppendBatch::default();
        batch.records.list_records().iter().for_each(|record| records.push(record));
        let receipts = (batch.earlier_receipts.iter())
            .map(|(index, receipt)| (*index, receipt.offset, receipt.timestamp));
        let stored: StoredBatch =
            (records, receipts.collect(), batch.line_numbers, batch.keys, batch.end_position_bytes);
        let bytes = encode_value(&stored);
        self.batch_count += 1;
        self.file.write_all(&[&bytes.len().to_le_bytes(), &bytes[..]].concat()).context(FILE_ERROR)
    }

    /// Returns the batches in order.
    pub(super) fn into_batches(
        mut self,
        client: &Client,
    ) -> impl Iterator<Item = anyhow::Result<Batch>> {
        (0..self.batch_count).map(move |index| {
            if index == 0 {
                self.file.rewind()?;
            }
            self.read_batch(client).context("cannot read the waiting records")
        })
    }

    fn read_batch(&mut self, client: &Client) -> anyhow::Result<Batch> {
        let mut length = [0; size_of::<usize>()];
        self.file.read_exact(&mut length)?;
        let mut bytes = vec![0; usize::from_le_bytes(length)];
        self.file.read_exact(&mut bytes)?;
        let (stored_records, receipts, line_numbers, keys, end_position_bytes): StoredBatch =
            decode_value(&bytes)?;
        let mut records = client.create_batch();
        for record in stored_records.iter() {
            records.push(&record?)?;
        }
        let receipts = receipts.into_iter().map(|(index, offset, timestamp)| {
            (index, Receipt { offset, timestamp, is_duplicate: true })
        });
        let (earlier_receipts, skipped) = (receipts.collect(), Default::default());
        Ok(Batch { records, earlier_receipts, line_numbers, keys, skipped, end_position_bytes })
    }
}
