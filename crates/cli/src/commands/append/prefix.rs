//! Generates the idempotency keys of `--idempotency-prefix`, and compares them with earlier runs.
//!
//! Records are numbered within their workload. An inserted line shifts the later numbers, so the
//! workload's last records get unused keys and would be saved twice. A record is therefore sent
//! only after a lookup has shown that the records of earlier runs are a prefix of its workload's.
//! The records of earlier runs are never sent, because their keys can expire on the way.
//! A concurrent run can pass that lookup too, so the shard also stops a run at its first conflict.
//! A line whose workload key was changed can leave only a saved record that the input lacks, in any
//! workload, so a run that continues an earlier one searches the application for those.
//!
//! The cluster also remembers an import by its first record. That shows that its keys have expired, and
//! that a file is unchanged, so that the records which it lacks are those of another file.
//!
//! With `--file`, version 0.1.0 numbered a workload's N records from N + 1. A workload that has
//! such keys keeps that numbering.

use std::{collections::HashMap, io::Write, sync::Arc};

use anyhow::{bail, ensure};
use futures_util::{StreamExt, TryStreamExt};
use tailfold_client::{Client, Receipt, block_on};
use tailfold_protocol::{
    AppId, Error, InputOffset, Timestamp,
    codec::encode_value,
    import::ImportRef,
    records::{AppendRecord, KeyQuery, KeyQueryBatch, KeyStatus, hash_payload},
};

const FULL_LOOKUP_BYTES: usize = 1 << 20;
const SEARCHED_WORKLOADS_PER_LOOKUP: usize = 2048;
/// The search for keys past a workload's last record covers a distance of 2 to this power.
const MAX_SEARCH_EXPONENT: u32 = 20;
const EXPIRY_MESSAGE: &str = "an earlier run had this --idempotency-prefix, and its keys have expired; \
    compare the input with `tailfold read --inputs`, and append the missing lines with another prefix";

struct Workload {
    key: Arc<str>,
    /// The number that precedes that of the first record.
    base_number: u64,
    record_count: u64,
    /// The number of leading records that earlier runs saved, and the receipt of the last one.
    saved_count: u64,
    last_receipt: Receipt,
    /// The latest shard time at which a record's key was unused.
    unused_at: Option<Timestamp>,
}

impl Workload {
    /// Returns whether a later record's key was in use while an earlier one's was not. A key that
    /// was saved since then belongs to a concurrent run, which saved the earlier records too.
    fn is_after_gap(&self, status: KeyStatus) -> bool {
        matches!(status, KeyStatus::Used { timestamp, .. } if Some(timestamp) <= self.unused_at)
    }

    /// Takes the status of the next record's key.
    fn record_status(&mut self, status: KeyStatus) -> anyhow::Result<()> {
        ensure!(!self.is_after_gap(status), describe_gap(&self.key));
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
    app: AppId,
    prefix: String,
    workloads: Vec<Workload>,
    workload_indexes: HashMap<Arc<str>, usize>,
    /// The workloads before this index were searched for keys past their last record.
    searched_count: usize,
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
    import: Option<ImportRef>,
    /// Of the prefix and those records.
    input_hash: u64,
    is_import_recorded: bool,
    /// Whether a lookup has found a saved record since the last batch of a pipe was sent.
    has_repeated_record: bool,
    continuation: Continuation,
}

/// Whether a pipe has repeated all records of the earlier runs.
enum Continuation {
    Unchecked,
    /// The pipe had not repeated these at their latest lookups. The list is not empty.
    Incomplete(Vec<UnrepeatedRecord>),
    Complete,
}

/// A saved record that follows the input's last one for its workload.
struct UnrepeatedRecord {
    workload_key: String,
    offset: InputOffset,
    /// The number in its idempotency key.
    number: u64,
}

impl PrefixKeys {
    pub(super) fn new(
        client: Client,
        app: AppId,
        prefix: String,
        skips_saved_records: bool,
    ) -> Self {
        Self {
            client,
            app,
            prefix,
            workloads: Vec::new(),
            workload_indexes: HashMap::new(),
            searched_count: 0,
            idempotency_key: Vec::new(),
            queries: KeyQueryBatch::default(),
            queued_records: Vec::new(),
            is_checked: false,
            skips_saved_records,
            skipped: SkippedRecords::default(),
            found_records: Vec::new(),
            import: None,
            input_hash: 0,
            is_import_recorded: false,
            has_repeated_record: false,
            continuation: Continuation::Unchecked,
        }
    }

    /// Returns the idempotency key of `record`, which is its own if it has one, and queues its lookup.
    /// Returns `None` if the record is skipped.
    pub(super) fn assign_key<'a>(
        &'a mut self,
        record: &AppendRecord<'a>,
        line_number: u64,
    ) -> Option<&'a [u8]> {
        let workload_index =
            record.idempotency_key.is_empty().then(|| self.find_or_add_workload(record.key));
        let mut is_saved = false;
        let idempotency_key = workload_index.map_or(Some(record.idempotency_key), |index| {
            let workload = &mut self.workloads[index];
            workload.record_count += 1;
            is_saved = self.is_checked && workload.record_count <= workload.saved_count;
            if is_saved && self.skips_saved_records {
                self.skipped.record_count += 1;
                self.skipped.last_record = Some((line_number, workload.last_receipt));
                return None;
            }
            let number = workload.base_number + workload.record_count;
            Some(format_key(&mut self.idempotency_key, &self.prefix, number))
        })?;
        if !self.is_checked || is_saved {
            let payload_hash = hash_payload(record.data);
            if workload_index.is_some() && !self.is_checked {
                let fields = (self.input_hash, &self.prefix, record.key, payload_hash);
                self.input_hash = hash_payload(&encode_value(&fields));
                let (app, id) = (self.app, self.input_hash);
                self.import.get_or_insert_with(|| ImportRef { app, key: record.key.into(), id });
            }
            self.queries.push(&KeyQuery {
                app: self.app,
                key: record.key,
                idempotency_key,
                payload_hash,
            });
            self.queued_records.push(QueuedRecord { line_number, workload_index });
        }
        Some(idempotency_key)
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
        let key = Arc::<str>::from(key);
        self.workload_indexes.insert(key.clone(), self.workloads.len());
        self.workloads.push(Workload {
            key,
            base_number: 0,
            record_count: 0,
            saved_count: 0,
            last_receipt: Receipt::default(),
            unused_at: None,
        });
        self.workloads.len() - 1
    }

    pub(super) fn is_queue_full(&self) -> bool {
        self.queries.get_size_bytes() >= FULL_LOOKUP_BYTES
    }

    /// Fails if a queued record differs from an earlier run's. Blocks.
    pub(super) fn check_queued_records(&mut self) -> anyhow::Result<()> {
        let statuses = self.run_queries()?;
        self.found_records.clear();
        for (QueuedRecord { line_number, workload_index }, status) in
            self.queued_records.drain(..).zip(statuses)
        {
            if self.is_checked {
                ensure!(matches!(status, KeyStatus::Used { .. }), EXPIRY_MESSAGE);
            } else if let Some(index) = workload_index {
                let workload = &mut self.workloads[index];
                workload.record_status(status)?;
                self.has_repeated_record |= workload.unused_at.is_none();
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

    /// Checks the queued records, and searches each new workload without a used key for keys past
    /// its last record. Returns whether a workload was renumbered, which needs another check and
    /// happens only if `is_input_complete`. Blocks.
    pub(super) fn check_numbering(&mut self, is_input_complete: bool) -> anyhow::Result<bool> {
        self.check_queued_records()?;
        let first_index = std::mem::replace(&mut self.searched_count, self.workloads.len());
        let indexes = (first_index..self.workloads.len())
            .filter(|index| self.workloads[*index].saved_count == 0);
        let indexes: Vec<_> = indexes.collect();
        let distances: Vec<u64> = [0]
            .into_iter()
            .chain((0..=MAX_SEARCH_EXPONENT).map(|exponent| 1 << exponent))
            .collect();
        let mut is_renumbered = false;
        for indexes in indexes.chunks(SEARCHED_WORKLOADS_PER_LOOKUP) {
            for Workload { key, record_count, .. } in
                indexes.iter().map(|index| &self.workloads[*index])
            {
                for distance in &distances {
                    let number = record_count + 1 + distance;
                    let idempotency_key =
                        format_key(&mut self.idempotency_key, &self.prefix, number);
                    self.queries.push(&KeyQuery {
                        app: self.app,
                        key,
                        idempotency_key,
                        payload_hash: 0,
                    });
                }
            }
            for (index, statuses) in indexes.iter().zip(self.run_queries()?.chunks(distances.len()))
            {
                let workload = &mut self.workloads[*index];
                match statuses.iter().position(|status| workload.is_after_gap(*status)) {
                    None => {}
                    Some(0) if is_input_complete => {
                        workload.base_number = workload.record_count;
                        is_renumbered = true;
                    }
                    Some(_) => bail!(describe_gap(&workload.key)),
                }
            }
        }
        Ok(is_renumbered)
    }

    /// Follows the check of a whole file. Fails if its keys have expired, or if `has_several_workloads`
    /// and it lacks a record of an earlier run. Blocks.
    pub(super) fn begin_file(&self, has_several_workloads: bool) -> anyhow::Result<()> {
        let Some(import) = self.import.as_ref().filter(|_| self.has_new_records()) else {
            return Ok(());
        };
        let file_hash = Some(self.input_hash);
        // An unchanged file has passed the search before.
        if self.check_expiry(import)? != file_hash
            && has_several_workloads
            && let Some(record) = self.search_application()?.first()
        {
            bail!(describe_removed_record(record));
        }
        Ok(block_on(self.client.record_import(import, file_hash))?)
    }

    /// Follows the check of each batch of a pipe. Fails if its keys have expired. Blocks.
    pub(super) fn begin_pipe(&mut self) -> anyhow::Result<()> {
        if let Some(import) = &self.import
            && !self.is_import_recorded
            && self.has_new_records()
        {
            self.check_expiry(import)?;
            block_on(self.client.record_import(import, None))?;
            self.is_import_recorded = true;
        } else if self.has_repeated_record {
            self.check_first_saved_key()?;
        }
        self.has_repeated_record = false;
        Ok(())
    }

    /// Returns the hash of the file that the latest run has read.
    fn check_expiry(&self, import: &ImportRef) -> anyhow::Result<Option<u64>> {
        let status = block_on(self.client.find_import(import))?;
        ensure!(
            !status.is_expired,
            "an earlier run had this --idempotency-prefix and the same first record, and its keys have expired \
             (their lifetime counts from the first such run, also if it saved nothing); \
             compare the input with `tailfold read --inputs`, and append the missing lines with another prefix"
        );
        self.check_first_saved_key()?;
        Ok(status.file_hash)
    }

    /// Fails if the first key that this run found in use has expired since. The keys of later records
    /// can then have expired too, so that they look new.
    fn check_first_saved_key(&self) -> anyhow::Result<()> {
        let saved = self.workloads.iter().find(|workload| workload.saved_count > 0);
        let Some((Workload { key, base_number, .. }, import)) = saved.zip(self.import.as_ref())
        else {
            return Ok(());
        };
        // This advances the time of the key's shard, which lags while it is idle.
        block_on(self.client.find_import(&ImportRef { key: key.to_string(), ..*import }))?;
        let (mut queries, mut buffer) = (KeyQueryBatch::default(), Vec::new());
        let idempotency_key = format_key(&mut buffer, &self.prefix, base_number + 1);
        queries.push(&KeyQuery { app: self.app, key, idempotency_key, payload_hash: 0 });
        ensure!(
            matches!(block_on(self.client.find_keys(&queries))?[..], [KeyStatus::Used { .. }]),
            EXPIRY_MESSAGE
        );
        Ok(())
    }

    /// Returns an error message while a pipe has saved and new records, and has not yet repeated one
    /// that an earlier run saved. A new record can then be that one under another workload key. Fails if
    /// the earlier run's keys expire until then. Blocks.
    pub(super) fn find_unrepeated_record(&mut self) -> anyhow::Result<Option<String>> {
        let mut records = match &mut self.continuation {
            Continuation::Incomplete(records) => std::mem::take(records),
            Continuation::Complete => return Ok(None),
            Continuation::Unchecked => match self.find_continued_workload() {
                Some(_) => self.search_application()?,
                None => return Ok(None),
            },
        };
        // One unrepeated record decides, so only the end of the list is updated.
        while (records.last())
            .is_some_and(|record| record.number < self.get_next_number(&record.workload_key))
        {
            let page =
                records.split_off(records.len().saturating_sub(SEARCHED_WORKLOADS_PER_LOOKUP));
            let keys = page.into_iter().map(|record| record.workload_key).collect();
            records.extend(block_on(self.find_next_records(keys))?);
        }
        self.check_first_saved_key()?;
        let message = records.last().map(describe_removed_record);
        self.continuation = if records.is_empty() {
            Continuation::Complete
        } else {
            Continuation::Incomplete(records)
        };
        Ok(message)
    }

    /// Returns the number after that of the workload's last record in this input.
    fn get_next_number(&self, key: &str) -> u64 {
        let workload = self.workload_indexes.get(key).map(|index| &self.workloads[*index]);
        workload.map_or(0, |workload| workload.base_number + workload.record_count) + 1
    }

    fn has_new_records(&self) -> bool {
        self.workloads.iter().any(|workload| workload.saved_count < workload.record_count)
    }

    /// Returns a workload with saved records, if the input also has new ones.
    fn find_continued_workload(&self) -> Option<&Workload> {
        let continued = self.workloads.iter().find(|workload| workload.saved_count > 0);
        continued.filter(|_| self.has_new_records())
    }

    /// Calls [`Self::find_removed_records`] for all of the token's workloads, if the input has both saved
    /// and new records.
    fn search_application(&self) -> Result<Vec<UnrepeatedRecord>, Error> {
        let Some(Workload { key, .. }) = self.find_continued_workload() else {
            return Ok(Vec::new());
        };
        // The shortest prefix of `key` that the token may list is the token's own.
        for end in (0..=key.len()).filter(|end| key.is_char_boundary(*end)) {
            match block_on(self.find_removed_records(&key[..end])) {
                Err(Error::PermissionDenied(_)) if end < key.len() => {}
                result => return result,
            }
        }
        Ok(Vec::new())
    }

    /// Calls [`Self::find_next_records`] for the workloads with `key_prefix`.
    async fn find_removed_records(&self, key_prefix: &str) -> Result<Vec<UnrepeatedRecord>, Error> {
        let workloads = self.client.stream_workloads(self.app, key_prefix);
        let mut pages = workloads.map_ok(|info| info.key).chunks(SEARCHED_WORKLOADS_PER_LOOKUP);
        let mut records = Vec::new();
        while let Some(page) = pages.next().await {
            let keys = page.into_iter().collect::<Result<_, _>>()?;
            records.extend(self.find_next_records(keys).await?);
        }
        Ok(records)
    }

    /// Returns the saved record after the input's last one, for each workload of `keys` that has one.
    async fn find_next_records(&self, keys: Vec<String>) -> Result<Vec<UnrepeatedRecord>, Error> {
        let (mut queries, mut buffer) = (KeyQueryBatch::default(), Vec::new());
        for key in &keys {
            let idempotency_key = format_key(&mut buffer, &self.prefix, self.get_next_number(key));
            queries.push(&KeyQuery { app: self.app, key, idempotency_key, payload_hash: 0 });
        }
        let statuses = self.client.find_keys(&queries).await?;
        let records = keys.into_iter().zip(statuses).filter_map(|(workload_key, status)| {
            let KeyStatus::Used { offset, .. } = status else { return None };
            let number = self.get_next_number(&workload_key);
            Some(UnrepeatedRecord { workload_key, offset, number })
        });
        Ok(records.collect())
    }

    /// Starts another pass over the same input. With `is_checked`, that pass looks up only the saved
    /// records that it does not skip.
    pub(super) fn restart_numbering(&mut self, is_checked: bool) {
        (self.is_checked, self.input_hash) = (is_checked, 0);
        self.found_records.clear();
        for workload in &mut self.workloads {
            (workload.record_count, workload.unused_at) = (0, None);
            if !is_checked {
                workload.saved_count = 0;
            }
        }
    }

    fn run_queries(&mut self) -> anyhow::Result<Vec<KeyStatus>> {
        Ok(block_on(self.client.find_keys(&std::mem::take(&mut self.queries)))?)
    }
}

fn format_key<'a>(buffer: &'a mut Vec<u8>, prefix: &str, number: u64) -> &'a [u8] {
    buffer.clear();
    write!(buffer, "{prefix}:{number}").expect("a Vec accepts every write");
    buffer
}

fn describe_removed_record(record: &UnrepeatedRecord) -> String {
    let UnrepeatedRecord { workload_key, offset, .. } = record;
    format!(
        "the input lacks the record that an earlier run with this --idempotency-prefix saved in workload \
         {workload_key:?} at offset {offset}: another file used the same prefix, or the record's line was removed, \
         or its workload key was changed; concatenate all files with this prefix, or restore the earlier lines and \
         put new ones at the end"
    )
}

fn describe_gap(workload_key: &str) -> String {
    format!(
        "an earlier run with this --idempotency-prefix saved records of workload {workload_key:?} that cannot be \
         matched to this input: its first keys have expired, or version 0.1.0 read a --file that is not this \
         one; compare the input with `tailfold read --inputs`, and append the missing lines with another prefix"
    )
}
