//! Imports another system's history with its original times, and ends that import.

mod file_summary;
mod shard_sender;

use std::fmt::Display;

use futures_util::future::try_join_all;
use serde::Serialize;
use tailfold_protocol::{
    AppId, Error, GroupId, Timestamp,
    import::{
        FileId, ImportAction, ImportFile, ImportReceipt, ImportRecord, ImportRequest, ImportStatus,
    },
    pause::DirectiveAction,
    shard::{ShardRequest, ShardResponse},
};

use self::{file_summary::FileSummary, shard_sender::ShardSender};
use crate::Client;

/// The records of one file. [`Client::import_file`] reads them twice, and both passes must return the same ones.
pub trait ImportSource {
    /// Whether a record's data contains its key and its time. The data alone then identifies the file, so that a
    /// run which interprets it differently is refused.
    const HAS_FIELDS_IN_DATA: bool = false;

    /// Returns the next record, and the line number by which errors name it.
    fn read_record(&mut self) -> Result<Option<(ImportRecord<'_>, u64)>, Error>;

    /// Continues at the first record.
    fn rewind_records(&mut self) -> Result<(), Error>;
}

/// Records in memory. Their line numbers start at 1.
pub struct RecordSlice<'a> {
    records: &'a [ImportRecord<'a>],
    next_index: usize,
}

impl<'a> RecordSlice<'a> {
    pub fn new(records: &'a [ImportRecord<'a>]) -> Self {
        Self { records, next_index: 0 }
    }
}

impl ImportSource for RecordSlice<'_> {
    fn read_record(&mut self) -> Result<Option<(ImportRecord<'_>, u64)>, Error> {
        self.next_index += 1;
        Ok(self.records.get(self.next_index - 1).map(|record| (*record, self.next_index as u64)))
    }

    fn rewind_records(&mut self) -> Result<(), Error> {
        self.next_index = 0;
        Ok(())
    }
}

/// A file of which every record is saved.
#[derive(Clone, Debug, Serialize)]
pub struct ImportedFile {
    pub file: String,
    pub file_id: String,
    pub record_count: u64,
    /// The records that earlier runs had saved.
    pub skipped_count: u64,
    pub key_count: u64,
}

/// Returns the refusal of the record at `line_number`.
pub fn build_line_error(line_number: u64, reason: impl Display) -> Error {
    Error::InvalidRequest(format!("line {line_number}: {reason}"))
}

impl Client {
    /// Saves each record of `source` once, as an input with its original time. Saves nothing if a time is in the future,
    /// or precedes an earlier one of its key. After a failure, a call with the same records continues at any later
    /// time. Files with disjoint keys can be imported concurrently. `name` appears in messages.
    pub async fn import_file(
        &self,
        app: AppId,
        name: &str,
        source: &mut impl ImportSource,
    ) -> Result<ImportedFile, Error> {
        // An idle shard's time advances with this request.
        let request = ImportRequest {
            author: None,
            app,
            file: ImportFile::default(),
            action: ImportAction::Check(Default::default()),
        };
        let now = self.send_import_request(GroupId(0), request).await?.shard_time;
        let summary = FileSummary::read_source(self, (app, name), source, now)?;
        let saved_counts = summary.check_shards(self).await?;
        let shards = self.shared.layout.list_shards().zip(&saved_counts);
        // Every shard knows the file before any saves a record, so that an interruption anywhere is visible.
        let start_sender = |(shard, saved_count): (_, &u64)| {
            ShardSender::register_file(
                self,
                (shard, app),
                summary.describe_file(shard),
                *saved_count,
            )
        };
        let mut senders = try_join_all(shards.map(start_sender)).await?;
        let skipped_count = saved_counts.iter().sum();
        if skipped_count < summary.record_count {
            source.rewind_records()?;
            while let Some((record, line_number)) = source.read_record()? {
                let sender = &mut senders[self.locate_shard(app, record.key).0 as usize];
                if sender.push_record(&record, line_number)? {
                    sender.send_batch().await?;
                }
            }
            try_join_all(senders.into_iter().map(ShardSender::complete_file)).await?;
        }
        let FileSummary { id, record_count, key_count, .. } = summary;
        Ok(ImportedFile {
            file: name.into(),
            file_id: id.to_string(),
            record_count,
            skipped_count,
            key_count,
        })
    }

    /// Gives up the unsaved records of an incomplete file. Its saved ones remain.
    pub async fn abandon_import_file(&self, app: AppId, id: FileId) -> Result<(), Error> {
        let request = ImportRequest {
            author: None,
            app,
            file: ImportFile { id, ..ImportFile::default() },
            action: ImportAction::Abandon,
        };
        let shards = self.shared.layout.list_shards();
        let receipts =
            try_join_all(shards.map(|shard| self.send_import_request(shard, request.clone())))
                .await?;
        let is_known = receipts.iter().any(|receipt| receipt.saved_count.is_some());
        is_known.then_some(()).ok_or_else(|| Error::NotFound(format!("file {id} of the import")))
    }

    /// Makes the application live. The timers that are due by `cutover_time`, by default the current time, count as
    /// imported. Refused while a file is incomplete. A repetition has no effect.
    pub async fn finish_import(
        &self,
        app_name: &str,
        cutover_time: Option<Timestamp>,
        actor: Option<String>,
    ) -> Result<ImportStatus, Error> {
        let (context, app) = (self.begin_change(actor), self.find_application(app_name).await?);
        let status = self.describe_application(app).await?.import.unwrap_or_default();
        if let Some((id, name)) = status.incomplete_files.first_key_value() {
            return Err(Error::InvalidRequest(format!(
                "{name:?} is not completely imported (incomplete_file_count={}); import it again, or give up its \
                 remaining records with --abandon {id}",
                status.incomplete_files.len()
            )));
        } else if let Some((cutover_time, latest)) = cutover_time.zip(status.latest_original_time)
            && cutover_time < latest
        {
            return Err(Error::InvalidRequest(format!(
                "cutover_time={cutover_time} precedes the latest imported record, at {latest}"
            )));
        }
        self.issue_directive(
            app_name,
            None,
            DirectiveAction::FinishImport { cutover_time },
            context,
        )
        .await?;
        Ok(self.describe_application(app).await?.import.unwrap_or_default())
    }

    /// Sends `request` at once.
    fn send_import_request(
        &self,
        shard: GroupId,
        request: ImportRequest,
    ) -> impl Future<Output = Result<ImportReceipt, Error>> + use<> {
        let response = self.request_shard(shard, ShardRequest::Import(request));
        async move { expect_variant!(response.await?, ShardResponse::Imported) }
    }
}
