//! Generates the idempotency keys of `--idempotency-prefix`, and compares them with earlier runs.
//!
//! Records are numbered within their workload. Lookups of their keys show which ones earlier runs
//! have saved. Those are never sent, because their keys can expire on the way. The others are sent
//! only once the [`PrefixUsage`] has them.

use std::{collections::HashMap, io::Write};

use anyhow::{bail, ensure};
use tailfold_client::{Client, Receipt, block_on};
use tailfold_protocol::{
    Error, Timestamp,
    records::{AppendRecord, KeyQuery, KeyQueryBatch, KeyStatus, hash_payload},
};

use super::{
    prefix_usage::{EXPIRY_MESSAGE, PrefixName, PrefixUsage},
    unrecorded_runs::RecordSearch,
};

const FULL_LOOKUP_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Workload {
    record_count: u64,
    /// The number of leading records that earlier runs saved, and the receipt of the last one.
    saved_count: u64,
    last_receipt: Receipt,
    /// The latest shard time at which a record's key was unused.
    unused_at: Option<Timestamp>,
}

impl Workload {
    /// Takes the status of the next record's key.
    fn record_status(&mut self, status: KeyStatus) -> anyhow::Result<()> {
        // A key that was in use while an earlier one was not has outlived that. One that was saved
        // since belongs to a concurrent run, which saved the earlier records too.
        ensure!(
            !matches!(status, KeyStatus::Used { timestamp, .. } if Some(timestamp) <= self.unused_at),
            EXPIRY_MESSAGE
        );
        match status {
            KeyStatus::Used { offset, timestamp, .. } if self.unused_at.is_none() => {
                self.saved_count += 1;
                self.last_receipt = Receipt { offset, timestamp, is_duplicate: true };
            }
            KeyStatus::Used { .. } => {}
            KeyStatus::Unused { shard_time } => {
                self.unused_at = self.unused_at.max(Some(shard_time))
            }
        }
        Ok(())
    }
}

/// The record of a queued lookup.
struct QueuedRecord {
    line_number: u64,
    /// `None` if the record has its own idempotency key.
    workload_index: Option<usize>,
}

/// Records of a checked file that are not sent, because earlier runs saved them. Each would cost
/// every replica a disk read.
#[derive(Default)]
pub(super) struct SkippedRecords {
    pub record_count: u64,
    /// The line number of the last one, and the receipt of its workload's last saved record.
    pub last_record: Option<(u64, Receipt)>,
}

pub(super) struct PrefixKeys {
    client: Client,
    name: PrefixName,
    is_pipe: bool,
    workloads: Vec<Workload>,
    workload_indexes: HashMap<String, usize>,
    idempotency_key: Vec<u8>,
    queries: KeyQueryBatch,
    queued_records: Vec<QueuedRecord>,
    /// Whether an earlier pass has checked the whole input.
    is_checked: bool,
    /// False if the receipt of every record is needed.
    skips_saved_records: bool,
    skipped: SkippedRecords,
    /// The line number and the receipt of each saved record that the latest lookups have found.
    found_records: Vec<(u64, Receipt)>,
    /// Set by the first record that gets a key.
    usage: Option<PrefixUsage>,
    /// Whether a lookup has found an unused key, whose record `prefix usage` has not stored.
    has_new_record: bool,
    /// Whether a lookup has found a used key with the prefix.
    has_saved_record: bool,
    /// The result of the [`RecordSearch`], once there was one.
    unrepeated_workloads: Option<Vec<String>>,
}

impl PrefixKeys {
    pub(super) fn new(
        client: Client,
        name: PrefixName,
        is_pipe: bool,
        skips_saved_records: bool,
    ) -> Self {
        Self {
            client,
            name,
            is_pipe,
            workloads: Vec::new(),
            workload_indexes: HashMap::new(),
            idempotency_key: Vec::new(),
            queries: KeyQueryBatch::default(),
            queued_records: Vec::new(),
            is_checked: false,
            skips_saved_records,
            skipped: SkippedRecords::default(),
            found_records: Vec::new(),
            usage: None,
            has_new_record: false,
            has_saved_record: false,
            unrepeated_workloads: None,
        }
    }

    /// Passes `record` to `consume` with its idempotency key, which is its own if it has one, and
    /// queues its lookup. Skips a record that needs neither. The first call blocks.
    pub(super) fn assign_key(
        &mut self,
        record: &AppendRecord<'_>,
        line_number: u64,
        consume: impl FnOnce(&AppendRecord<'_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let workload_index =
            record.idempotency_key.is_empty().then(|| self.find_or_add_workload(record.key));
        let (mut idempotency_key, mut is_saved) = (record.idempotency_key, false);
        if let Some(index) = workload_index {
            let workload = &mut self.workloads[index];
            let number = workload.record_count + 1;
            is_saved = self.is_checked && number <= workload.saved_count;
            workload.record_count = number;
            if is_saved && self.skips_saved_records {
                self.skipped.record_count += 1;
                self.skipped.last_record = Some((line_number, workload.last_receipt));
                return Ok(());
            }
            self.idempotency_key.clear();
            write!(self.idempotency_key, "{}:{number}", self.name.prefix)
                .expect("a Vec accepts every write");
            idempotency_key = &self.idempotency_key;
        }
        // An invalid record must not become part of the prefix usage, so that its line can be corrected.
        let keyed_record = AppendRecord { idempotency_key, ..*record };
        keyed_record.check_limits()?;
        let (app, key, payload_hash) = (self.name.app, record.key, hash_payload(record.data));
        if workload_index.is_some() && self.usage.is_none() {
            let first_record = (key, payload_hash);
            self.usage =
                Some(PrefixUsage::fetch(&self.client, &self.name, first_record, self.is_pipe)?);
        }
        consume(&keyed_record)?;
        if let Some(usage) =
            self.usage.as_mut().filter(|_| workload_index.is_some() && !self.is_checked)
        {
            usage.add_record(key, payload_hash);
        }
        if !self.is_checked || is_saved {
            self.queries.push(&KeyQuery { app, key, idempotency_key, payload_hash });
            self.queued_records.push(QueuedRecord { line_number, workload_index });
        }
        Ok(())
    }

    /// Returns the records that were skipped since the last call.
    pub(super) fn take_skipped_records(&mut self) -> SkippedRecords {
        std::mem::take(&mut self.skipped)
    }

    /// Returns the saved records that the last call of [`Self::check_queued_records`] has found.
    pub(super) fn take_found_records(&mut self) -> Vec<(u64, Receipt)> {
        std::mem::take(&mut self.found_records)
    }

    fn find_or_add_workload(&mut self, key: &str) -> usize {
        if let Some(index) = self.workload_indexes.get(key) {
            return *index;
        }
        self.workload_indexes.insert(key.into(), self.workloads.len());
        self.workloads.push(Workload::default());
        self.workloads.len() - 1
    }

    pub(super) fn is_queue_full(&self) -> bool {
        self.queries.get_size_bytes() >= FULL_LOOKUP_BYTES
    }

    /// Fails if a queued record differs from an earlier run's. Blocks.
    pub(super) fn check_queued_records(&mut self) -> anyhow::Result<()> {
        let statuses = block_on(self.client.find_keys(&std::mem::take(&mut self.queries)))?;
        self.found_records.clear();
        for (QueuedRecord { line_number, workload_index }, status) in
            self.queued_records.drain(..).zip(statuses)
        {
            if self.is_checked {
                ensure!(matches!(status, KeyStatus::Used { .. }), EXPIRY_MESSAGE);
            } else if let Some(index) = workload_index {
                self.workloads[index].record_status(status)?;
                self.has_new_record |= matches!(status, KeyStatus::Unused { .. });
                self.has_saved_record |= matches!(status, KeyStatus::Used { .. });
            }
            if let KeyStatus::Used { offset, timestamp, .. } = status {
                let receipt = Receipt { offset, timestamp, is_duplicate: true };
                self.found_records.push((line_number, receipt));
            }
            if let KeyStatus::Used { offset, has_same_payload: false, .. } = status {
                bail!(
                    "line {line_number} differs from an earlier run: its idempotency key was used for another payload \
                     at offset {offset}; restore the earlier lines and put new ones at the end, or use another \
                     --idempotency-prefix for an unrelated input"
                );
            }
        }
        Ok(())
    }

    /// Checks the queued records, and adds any new ones to the prefix usage. Returns an error message while
    /// those must wait for the input to repeat the records of an earlier run. Blocks.
    pub(super) fn store_new_records(&mut self) -> anyhow::Result<Option<String>> {
        self.check_queued_records()?;
        if let Some(key) = self.find_unrepeated_workload()? {
            return Ok(Some(format!(
                "the input lacks a record that an earlier run with this --idempotency-prefix saved in workload \
                 {key:?}: its line was removed, its workload key was changed, or this is another input; restore \
                 the earlier lines and put new ones at the end, or use another --idempotency-prefix for an \
                 unrelated input"
            )));
        }
        let Some(usage) = &mut self.usage else { return Ok(None) };
        if !self.has_new_record {
            usage.confirm_saved_records();
        } else if !usage.store_records()? {
            return Ok(Some(usage.describe_difference()));
        }
        self.has_new_record = false;
        Ok(None)
    }

    /// If the input continues a run that stored no hash, returns a workload in which that run has saved
    /// more records than the input has so far. Blocks.
    fn find_unrepeated_workload(&mut self) -> Result<Option<&String>, Error> {
        let continues_run = self.has_saved_record && self.has_new_record;
        let Some(usage) = self.usage.as_mut().filter(|_| continues_run) else { return Ok(None) };
        let Some(key_prefix) = usage.get_unrecorded_scope() else { return Ok(None) };
        let format_next_key = &|key: &str| {
            let workload = self.workload_indexes.get(key).map(|index| &self.workloads[*index]);
            let number = workload.map_or(0, |workload| workload.record_count) + 1;
            format!("{}:{number}", self.name.prefix)
        };
        let search = RecordSearch { client: &self.client, app: self.name.app, format_next_key };
        match &mut self.unrepeated_workloads {
            Some(workloads) => block_on(search.update_result(workloads))?,
            None => {
                self.unrepeated_workloads = Some(block_on(search.search_application(key_prefix))?);
                usage.require_expiry_check();
            }
        }
        Ok(self.unrepeated_workloads.as_ref().and_then(|workloads| workloads.last()))
    }

    /// Ends the check of a whole file, and starts the pass that sends it. That pass looks up only the
    /// saved records that it does not skip. Blocks.
    pub(super) fn finish_file_check(&mut self) -> anyhow::Result<()> {
        if let Some(message) = self.store_new_records()? {
            bail!(message);
        }
        self.is_checked = true;
        self.found_records.clear();
        self.workloads.iter_mut().for_each(|workload| workload.record_count = 0);
        Ok(())
    }
}
