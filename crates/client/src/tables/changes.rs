//! Publishes, updates and restores tables. One entry of the metadata group makes each version current, so an
//! interrupted call has either no effect or all of it.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tailfold_protocol::{
    Digest, Error, GroupId,
    codec::encode_stored,
    metadata::{Change, MetadataRequest, MetadataResponse},
    shard::{ShardRequest, ShardResponse},
    table::{
        MAX_INLINE_BLOCK_BYTES, MAX_INLINE_TABLE_BYTES, TableAction, TableChange, TableQuery,
        TableSet, TableSetId, TableSummary,
    },
    version::FormatVersion,
};
use tailfold_table::{Blob, NewVersion, RowError, RowSet, Schema, Summary, build_raw, build_rows};
use xxhash_rust::xxh3::xxh3_128;

use super::{TableReader, TableReport, build_unknown_table_error, reader::convert_table_error};
use crate::Client;

const CONCURRENT_UPLOAD_COUNT: usize = 8;
/// An upload is lost with the metadata group's leader.
const MAX_UPLOAD_ATTEMPT_COUNT: usize = 4;
/// The timeout of the wait for the shards grows by this for a version with new blobs, and by
/// [`TRANSFER_TIME_PER_BLOCK`] for each of its blocks, because the replicas and the agents fetch them first.
const MIN_TRANSFER_TIME: Duration = Duration::from_secs(10);
const TRANSFER_TIME_PER_BLOCK: Duration = Duration::from_secs(4);

fn convert_row_error(error: RowError) -> Error {
    Error::InvalidRequest(error.to_string())
}

/// Builds a table from a file of CSV or JSON Lines, or without `key_field` from raw bytes. Blocks.
pub fn build_table(file: &[u8], key_field: Option<&str>) -> Result<NewVersion, Error> {
    match key_field {
        Some(_) => build_rows(&RowSet::parse(file, key_field).map_err(convert_row_error)?),
        None => build_raw(file),
    }
    .map_err(convert_table_error)
}

/// The changes of one update.
#[derive(Clone, Copy, Debug, Default)]
pub struct TableEdit<'a> {
    /// A file of CSV or JSON Lines with the rows to add or replace, or nothing.
    pub rows: &'a [u8],
    pub deleted_keys: &'a [String],
    /// If present, it must be the table's.
    pub key_field: Option<&'a str>,
}

impl TableEdit<'_> {
    fn parse_changes(&self, schema: &Schema) -> Result<RowSet, RowError> {
        if let Some(field) = self.key_field.filter(|field| *field != schema.key_field) {
            let reason =
                format!("the table's key field is {:?}, and not {field:?}", schema.key_field);
            return Err(RowError { line: None, reason });
        }
        let rows =
            (!self.rows.is_empty()).then(|| RowSet::parse_update(self.rows, schema)).transpose()?;
        let schema = rows.as_ref().map_or(schema, RowSet::get_schema).clone();
        let keys = std::collections::BTreeSet::from_iter(self.deleted_keys);
        let deletions = keys.into_iter().map(|key| (key.as_bytes(), None));
        RowSet::from_changes(schema, rows.iter().flat_map(RowSet::list_changes).chain(deletions))
    }
}

/// One call that changes a table.
struct TableWriter<'a> {
    client: &'a Client,
    reader: TableReader,
    app_name: &'a str,
    name: &'a str,
    actor: Option<String>,
    /// The same for each attempt, so that at most one of them has an effect.
    change_id: u128,
}

impl Client {
    /// `request_digest` tells the calls with one idempotency key apart.
    async fn create_table_writer<'a>(
        &'a self,
        (app_name, name): (&'a str, &'a str),
        request_digest: Digest,
        actor: Option<String>,
    ) -> Result<TableWriter<'a>, Error> {
        let reader = self.create_table_reader(app_name).await?;
        if self.get_cluster_map().active_version < FormatVersion::V5 {
            self.fetch_cluster_map()
                .await?
                .active_version
                .require(FormatVersion::V5, "publishing a table")?;
        }
        let change_id = match self.idempotency_key.as_deref() {
            Some(key) => xxh3_128(&encode_stored(&(key, &actor, app_name, name, request_digest))),
            None => self.allocate_change_id().into(),
        };
        Ok(TableWriter { client: self, reader, app_name, name, actor, change_id })
    }

    /// Makes `version`, from [`build_table`], the table `name`. Every input that is appended after the
    /// return reads it or a later one. Has no effect if that version is current.
    pub async fn publish_table(
        &self,
        app_name: &str,
        name: &str,
        version: &NewVersion,
        actor: Option<String>,
    ) -> Result<TableReport, Error> {
        let writer = self.create_table_writer((app_name, name), version.digest, actor).await?;
        let table = writer.reader.view.sets.get_store().open(version.digest);
        // The root and the indexes are all that the list of blocks needs.
        let insert_blob = |blob: &Blob| {
            writer.reader.view.sets.get_store().insert(blob.digest, blob.content.clone())
        };
        let mut unlisted = version.blobs.iter().take_while(|_| table.list_blobs().is_err());
        unlisted.try_for_each(insert_blob).map_err(convert_table_error)?;
        let summary = table.get_summary().map_err(convert_table_error)?;
        let blocks = table.list_blobs().map_err(convert_table_error)?;
        let report =
            writer.commit_version(TableAction::Publish, (summary, blocks), &version.blobs).await?;
        Ok(report.expect("only an update has a condition"))
    }

    /// Applies `edit` in one version.
    /// Concurrent updates take effect one after the other. A large merge computes on the calling thread.
    pub async fn update_table(
        &self,
        app_name: &str,
        name: &str,
        edit: TableEdit<'_>,
        actor: Option<String>,
    ) -> Result<TableReport, Error> {
        let request_digest = Digest::from_content(&encode_stored(&(
            Digest::from_content(edit.rows),
            edit.deleted_keys,
        )));
        let writer = self.create_table_writer((app_name, name), request_digest, actor).await?;
        let (reader, started_at) = (&writer.reader, Instant::now());
        loop {
            let set = reader.view.sets.open_set(&reader.fetch_installed().await?.set);
            let base = set.find_table(name).ok_or_else(|| build_unknown_table_error(name))?;
            let schema = reader.read_set(&set, || base.get_schema()).await?;
            let changes = edit.parse_changes(schema).map_err(convert_row_error)?;
            let change_count = changes.get_count() as u64;
            if change_count == 0 {
                return Ok(TableReport::new(name, &set.set.tables[name]));
            }
            let version = reader.read_set(&set, || base.update(&changes)).await?;
            let table =
                reader.view.sets.get_store().add_version(&version).map_err(convert_table_error)?;
            let content =
                reader.read_set(&set, || Ok((table.get_summary()?, table.list_blobs()?))).await?;
            let action = TableAction::Update { base: base.get_version(), change_count };
            if let Some(report) = writer.commit_version(action, content, &version.blobs).await? {
                return Ok(report);
            } else if started_at.elapsed() > self.retry_policy.timeout {
                return Err(Error::Overloaded(format!(
                    "other changes of table {name:?} preceded each attempt, so this update had no effect"
                )));
            }
        }
    }

    /// Makes the content of the retained version `number` current again, as a new version.
    pub async fn restore_table(
        &self,
        app_name: &str,
        name: &str,
        number: u64,
        actor: Option<String>,
    ) -> Result<TableReport, Error> {
        let request_digest = Digest::from_content(&number.to_le_bytes());
        let writer = self.create_table_writer((app_name, name), request_digest, actor).await?;
        let installed = writer.reader.fetch_installed().await?.set;
        let latest =
            installed.tables.get(name).ok_or_else(|| build_unknown_table_error(name))?.number;
        let found = self.find_table_version(&writer.reader, name, number).await?;
        let (set, reader) =
            found.filter(|(set, _)| set.tables[name].number == number).ok_or_else(|| {
                Error::NotFound(format!(
                    "a retained version {number} of table {name:?}, whose latest is {latest},"
                ))
            })?;
        let set = reader.view.sets.open_set(&set);
        let table = set.find_table(name).expect("the set has the version");
        let content =
            reader.read_set(&set, || Ok((table.get_summary()?, table.list_blobs()?))).await?;
        let mut inline = Vec::new();
        for &digest in content.1.iter().filter(|digest| set.set.inline_blocks.contains_key(digest))
        {
            inline.push(Blob { digest, content: reader.fetch_block(&set, digest).await? });
        }
        let report =
            writer.commit_version(TableAction::Revert { number }, content, &inline).await?;
        Ok(report.expect("only an update has a condition"))
    }
}

impl TableWriter<'_> {
    /// Stores `new_blocks`, and returns once every shard has the version. Returns `None` once the reader's
    /// shard has the version that has preceded an update.
    async fn commit_version(
        &self,
        action: TableAction,
        (summary, blocks): (Summary, Vec<Digest>),
        new_blocks: &[Blob],
    ) -> Result<Option<TableReport>, Error> {
        let mut inline_bytes = 0;
        let (inline, blobs): (Vec<_>, Vec<_>) = new_blocks.iter().partition(|block| {
            let size_bytes = block.content.len();
            let is_inline = size_bytes <= MAX_INLINE_BLOCK_BYTES
                && inline_bytes + size_bytes <= MAX_INLINE_TABLE_BYTES;
            inline_bytes += if is_inline { size_bytes } else { 0 };
            is_inline
        });
        let transfer_time = match action {
            TableAction::Revert { .. } => {
                MIN_TRANSFER_TIME + TRANSFER_TIME_PER_BLOCK * (blocks.len() - inline.len()) as u32
            }
            _ if blobs.is_empty() => Duration::ZERO,
            _ => MIN_TRANSFER_TIME + TRANSFER_TIME_PER_BLOCK * blobs.len() as u32,
        };
        let uploads = Vec::from_iter(blobs.into_iter().map(|blob| self.store_blob(blob)));
        stream::iter(uploads).buffer_unordered(CONCURRENT_UPLOAD_COUNT).try_collect::<()>().await?;

        let Summary { is_raw, size_bytes, row_count, change_count } = summary;
        let change = Box::new(TableChange {
            name: self.name.to_owned(),
            action,
            summary: TableSummary { is_raw, size_bytes, row_count, change_count },
            blocks,
            contents: inline.into_iter().map(|block| block.content.clone()).collect(),
        });
        let change = Box::new(Change::SetTable { app: self.app_name.to_owned(), change });
        let (change_id, actor) = (self.change_id, self.actor.clone());
        let request = MetadataRequest::Change { change_id, actor, change, expected: None };
        let (app, shard) = self.reader.get_address();
        let map = match self.client.request_metadata(request).await? {
            MetadataResponse::ClusterMap(map) => {
                let result = self.wait_for_set(
                    vec![shard],
                    map.applications[app.0 as usize].table_set_id,
                    Duration::ZERO,
                );
                return result.await.map(|_| None).map_err(|_| {
                    Error::Unavailable(format!("shard {shard} has yet to install a concurrent change, so this update had no effect"))
                });
            }
            response => expect_variant!(response, MetadataResponse::Changed)?,
        };
        let id = map.applications[app.0 as usize].table_set_id;
        let set = self.wait_for_set(map.list_shards().collect(), id, transfer_time).await?;
        let version =
            set.tables.get(self.name).ok_or_else(|| build_unknown_table_error(self.name))?;
        Ok(Some(TableReport::new(self.name, version)))
    }

    async fn store_blob(&self, Blob { digest, content }: &Blob) -> Result<(), Error> {
        // Only the last request can have the caller's idempotency key.
        let client = Client { idempotency_key: None, ..self.client.clone() };
        let mut attempt_count = 0;
        loop {
            let content = client.upload_module(self.app_name, content, *digest).await?;
            let change = Change::StoreTableBlob { app: self.app_name.to_owned(), content };
            attempt_count += 1;
            match client.apply_change(change, self.actor.clone()).await {
                Err(Error::NotFound(_)) if attempt_count < MAX_UPLOAD_ATTEMPT_COUNT => {}
                Err(Error::OutcomeUnknown(cause)) => return Err(Error::Unavailable(cause)),
                result => return result.map(drop),
            }
        }
    }

    /// Returns the set of one of `shards`, once each has installed `id` or a later one.
    async fn wait_for_set(
        &self,
        shards: Vec<GroupId>,
        id: TableSetId,
        transfer_time: Duration,
    ) -> Result<TableSet, Error> {
        let (app, _) = self.reader.get_address();
        let find_set = |response| {
            let installed = expect_variant!(response, ShardResponse::Tables)?;
            Ok(Some(installed.set).filter(|set| set.id >= id))
        };
        let subject = format!("the version of table {:?}", self.name);
        let request = ShardRequest::ReadTables { app, query: TableQuery::Installed };
        let client = self.client.with_timeout(self.client.retry_policy.timeout + transfer_time);
        client.wait_for_shards(&subject, shards, request, find_set).await
    }
}
