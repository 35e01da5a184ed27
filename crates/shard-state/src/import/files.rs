//! Saves each record of a file once, and in the order of its workload's times.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, Timestamp, WorkloadIndex,
    author::encode_author,
    import::{
        FileId, ImportAction, ImportFile, ImportReceipt, ImportRecord, ImportRequest,
        MAX_FILE_COUNT,
    },
    records::hash_payload,
};
use tailfold_storage::GroupStore;

use super::ApplicationImport;
use crate::{apply::ApplyObserver, state::ShardState};

/// The most records of a workload with one time after which another file can continue at that time.
const MAX_TIED_RECORD_COUNT: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct FileProgress {
    fields_hash: u64,
    saved_count: u64,
    /// The file's name, until it is complete or abandoned.
    pub pending_name: Option<String>,
}

/// What a workload's next record is compared with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LatestRecord {
    pub original_time: Timestamp,
    file: FileId,
    /// Those of the workload's records at `original_time`, any of which an overlapping file can repeat. Holds at
    /// most [`MAX_TIED_RECORD_COUNT`] + 1.
    payload_hashes: Vec<u64>,
    /// The number of `payload_hashes` from files before `file`.
    earlier_count: usize,
}

impl LatestRecord {
    /// Returns the hashes that a record of `file` at `original_time` must not have.
    fn list_earlier_hashes(&self, file: FileId) -> &[u64] {
        match file == self.file {
            true => &self.payload_hashes[..self.earlier_count],
            false => &self.payload_hashes,
        }
    }

    #[inline]
    fn add_record(&mut self, file: FileId, original_time: Timestamp, payload_hash: u64) {
        if original_time > self.original_time {
            self.payload_hashes.clear();
            self.earlier_count = 0;
        }
        self.earlier_count = self.list_earlier_hashes(file).len();
        if self.payload_hashes.len() <= MAX_TIED_RECORD_COUNT {
            self.payload_hashes.push(payload_hash);
        }
        (self.original_time, self.file) = (original_time, file);
    }
}

/// The index of a refused record in its request, and the reason.
type Refusal = Option<(u32, String)>;

impl ShardState {
    pub(crate) fn apply_import(
        &mut self,
        request: &ImportRequest,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<ImportReceipt, Error> {
        let ImportRequest { app, file, action, .. } = request;
        let name = &self.get_releases(*app).0[0].app_name;
        if !self.is_import_open(*app) {
            return Err(Error::InvalidRequest(match self.find_cutover_time(*app) {
                Some(time) => {
                    format!("the import of {name:?} is finished, with cutover_time={time}")
                }
                None => format!(
                    "{name:?} was not deployed with --import, and only a new application can take an import"
                ),
            }));
        }
        let import = self.imports.entry(*app).or_default();
        let refusal = match action {
            ImportAction::Abandon => {
                import.files.entry(file.id).and_modify(|progress| progress.pending_name = None);
                None
            }
            ImportAction::Check(records) => {
                let is_complete = import.check_file(file)? == file.record_count;
                let mut records =
                    (0..).zip(records.iter().map_while(Result::ok)).take_while(|_| !is_complete);
                records.find_map(|(record_index, first)| {
                    let index = self.find_workload(*app, first.key)?;
                    let refusal = self.find_order_refusal(
                        index,
                        file.id,
                        first.original_time,
                        first.payload_hash,
                    );
                    // A part of the file's own records can be saved already.
                    refusal
                        .filter(|_| self.get_latest_record(index).file != file.id)
                        .map(|reason| (record_index, reason))
                })
            }
            ImportAction::Save { start_index, .. } => {
                self.save_records(request, *start_index, store, observer)?
            }
        };
        let saved_count =
            self.imports[app].files.get(&file.id).map(|progress| progress.saved_count);
        Ok(ImportReceipt { saved_count, shard_time: self.time, refusal })
    }

    fn save_records(
        &mut self,
        request @ ImportRequest { app, file, .. }: &ImportRequest,
        start_index: u64,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<Refusal, Error> {
        let previous_count = self.imports[app].check_file(file)?;
        let Some(skipped_count) = previous_count.checked_sub(start_index) else {
            return Err(Error::SequenceGap { expected: previous_count, actual: start_index });
        };
        let (mut saved_count, mut latest_time, mut refusal) = (previous_count, None, None);
        let (mut author, mut cause) = (Vec::new(), Vec::new());
        let cause =
            self.mark_imported(encode_author(request.author.as_ref(), &mut author), &mut cause);
        for (record_index, record) in (0..).zip(request.list_records()).skip(skipped_count as usize)
        {
            match self.admit_record(*app, file.id, &record) {
                Ok(index) => {
                    self.save_historical_input(index, (cause, record.data), store, observer)
                }
                Err(reason) => {
                    refusal = Some((record_index, reason));
                    break;
                }
            };
            saved_count += 1;
            latest_time = latest_time.max(Some(record.original_time));
        }
        let import = self.imports.entry(*app).or_default();
        import.record_count += saved_count - previous_count;
        import.latest_original_time = import.latest_original_time.max(latest_time);
        let pending_name = (saved_count < file.record_count).then(|| file.name.clone());
        import.files.insert(
            file.id,
            FileProgress { fields_hash: file.fields_hash, saved_count, pending_name },
        );
        Ok(refusal)
    }

    /// Makes `record` its workload's latest one, or returns why it cannot be.
    #[inline]
    fn admit_record(
        &mut self,
        app: AppId,
        file: FileId,
        record: &ImportRecord<'_>,
    ) -> Result<WorkloadIndex, String> {
        let ImportRecord { key, original_time, data } = *record;
        if !(Timestamp(0)..=self.time).contains(&original_time) {
            return Err(format!(
                "time {original_time} is not between 1970 and the shard's time, {}",
                self.time
            ));
        }
        let index =
            self.find_or_create_workload(app, key).map_err(|refusal| refusal.to_string())?;
        let payload_hash = hash_payload(data);
        if self.workloads[index].import.is_some()
            && let Some(reason) = self.find_order_refusal(index, file, original_time, payload_hash)
        {
            return Err(reason);
        }
        let workload = self.workloads.get_mut(index).expect("it was found or created above");
        let latest = &mut workload.import.get_or_insert_default().latest_record;
        latest.add_record(file, original_time, payload_hash);
        Ok(index)
    }

    #[inline]
    fn get_latest_record(&self, index: WorkloadIndex) -> &LatestRecord {
        let import = self.workloads[index].import.as_ref();
        &import.expect("only a record creates a workload while the import is open").latest_record
    }

    /// Returns why a record of `file` cannot follow the workload's inputs.
    #[inline]
    fn find_order_refusal(
        &self,
        index: WorkloadIndex,
        file: FileId,
        original_time: Timestamp,
        payload_hash: u64,
    ) -> Option<String> {
        let (workload, latest) = (&self.workloads[index], self.get_latest_record(index));
        let (key, is_other_file) = (&workload.key, latest.file != file);
        if is_other_file
            && let Some(name) = &self.imports[&workload.app].files[&latest.file].pending_name
        {
            Some(format!(
                "key {key:?} has records from {name:?}, which is incomplete; import that file again first, or \
                 give up its remaining records with --abandon {}",
                latest.file
            ))
        } else if original_time < latest.original_time {
            Some(format!(
                "time {original_time} precedes {}, which an earlier file has stored for key {key:?}; import each \
                 key's records in the order of their times",
                latest.original_time
            ))
        } else if original_time > latest.original_time {
            None
        } else if latest.list_earlier_hashes(file).contains(&payload_hash) {
            Some(format!(
                "an earlier file has stored the same record for key {key:?}; remove the lines that overlap with it"
            ))
        } else if latest.list_earlier_hashes(file).len() > MAX_TIED_RECORD_COUNT {
            Some(format!(
                "earlier files have stored over {MAX_TIED_RECORD_COUNT} records for key {key:?} at {original_time}, so \
                 an overlap with them cannot be excluded; put all records of that time in one file, or give the \
                 remaining ones a later time"
            ))
        } else {
            None
        }
    }
}

impl ApplicationImport {
    /// Returns the number of saved records of `file`.
    fn check_file(&self, file: &ImportFile) -> Result<u64, Error> {
        match self.files.get(&file.id) {
            Some(progress) if progress.fields_hash == file.fields_hash => Ok(progress.saved_count),
            Some(_) => Err(Error::InvalidRequest(
                "an earlier run has imported these records with other keys or times; pass the same key field, \
                 time field, time unit and timezone"
                    .into(),
            )),
            None if self.files.len() < MAX_FILE_COUNT => Ok(0),
            None => Err(Error::QuotaExceeded(format!("the import has reached its limit of {MAX_FILE_COUNT} files"))),
        }
    }
}
