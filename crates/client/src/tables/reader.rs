//! Reads an application's table sets and their blocks from one shard.

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use tailfold_protocol::{
    AppId, Digest, Error, GroupId, Timestamp,
    blob::BlobDownload,
    shard::{ShardRequest, ShardResponse},
    table::{InstalledTables, TableQuery, TableRecord, TableSetId},
};
use tailfold_table::{OpenSet, TableError, TableSets, TableView};

use crate::Client;

pub(super) fn convert_table_error(error: TableError) -> Error {
    Error::InvalidRequest(error.to_string())
}

/// Loads what the lookups of a [`TableView`] lack.
#[derive(Clone)]
pub struct TableReader {
    client: Client,
    shard: GroupId,
    app: AppId,
    pub view: Arc<TableView>,
}

impl TableReader {
    /// Returns a reader of the shard of the workload `key`, which adds to `sets`.
    pub fn new(client: &Client, (app, key): (AppId, &str), sets: Arc<TableSets>) -> Self {
        let (shard, view) = (client.locate_shard(app, key), Arc::new(TableView::new(sets)));
        Self { client: client.clone(), shard, app, view }
    }

    pub(super) fn with_shard(&self, shard: GroupId) -> Self {
        Self { shard, view: Arc::new(TableView::new(self.view.sets.clone())), ..self.clone() }
    }

    pub(super) fn get_address(&self) -> (AppId, GroupId) {
        (self.app, self.shard)
    }

    async fn send_query(&self, query: TableQuery) -> Result<ShardResponse, Error> {
        self.client
            .request_shard(self.shard, ShardRequest::ReadTables { app: self.app, query })
            .await
    }

    pub(super) async fn fetch_installed(&self) -> Result<InstalledTables, Error> {
        Ok(*expect_variant!(self.send_query(TableQuery::Installed).await?, ShardResponse::Tables)?)
    }

    async fn fetch_records(&self, from: TableSetId, limit: u32) -> Result<Vec<TableRecord>, Error> {
        let response = self.send_query(TableQuery::Records { from, limit }).await?;
        Ok(TableRecord::decode_batch(&expect_variant!(response, ShardResponse::Inputs)?)?)
    }

    /// Returns the first retained record at or after `from`.
    pub(super) async fn find_record(&self, from: TableSetId) -> Result<Option<TableRecord>, Error> {
        Ok(self.fetch_records(from, 1).await?.pop())
    }

    /// Returns the id of the set that the inputs at `time` read, or 0.
    pub(super) async fn find_set_id(&self, time: Timestamp) -> Result<TableSetId, Error> {
        let response = self.send_query(TableQuery::NextId { time }).await?;
        let next_id = expect_variant!(response, ShardResponse::Offset)?.0;
        let next = self.find_record(next_id).await?;
        Ok(next.map_or(next_id.saturating_sub(1), |record| record.previous_id))
    }

    pub(super) async fn load_set(&self, id: TableSetId) -> Result<Arc<OpenSet>, Error> {
        self.run_query(TableQuery::Records { from: id, limit: 1 }).await?;
        self.view.sets.find_set(id).ok_or_else(|| Error::NotFound(format!("table set {id}")))
    }

    /// Adds the result of a query from [`TableView`] or [`OpenSet::locate_block`] to the view.
    pub async fn run_query(&self, query: TableQuery) -> Result<(), Error> {
        let sets = &self.view.sets;
        match query {
            TableQuery::Records { from, limit } => {
                for record in self.fetch_records(from, limit).await? {
                    sets.add_record(&record).map_err(convert_table_error)?;
                }
            }
            TableQuery::Blob { set_id, digest, .. } => {
                let content = self.fetch_blob(set_id, digest).await?;
                sets.add_blob(set_id, digest, content).map_err(convert_table_error)?;
            }
            TableQuery::Installed | TableQuery::NextId { .. } => {
                self.view.set_first_set_ids(Some(self.fetch_installed().await?.first_set_ids));
            }
        }
        Ok(())
    }

    async fn fetch_blob(&self, set_id: TableSetId, digest: Digest) -> Result<Bytes, Error> {
        let mut download = BlobDownload::default();
        loop {
            let (range, started_at) = (download.get_next_range(), Instant::now());
            let response = self.send_query(TableQuery::Blob { set_id, digest, range }).await?;
            let range = expect_variant!(response, ShardResponse::ModuleRange)?;
            if let Some(content) = download.add_range(&range, started_at.elapsed())? {
                return Ok(content);
            }
        }
    }

    /// Returns the content of the block `digest` of `set`.
    pub(super) async fn fetch_block(&self, set: &OpenSet, digest: Digest) -> Result<Bytes, Error> {
        let TableQuery::Records { from, .. } = set.locate_block(digest) else {
            return self.fetch_blob(set.set.id, digest).await;
        };
        let mut contents =
            self.find_record(from).await?.into_iter().flat_map(|record| record.contents);
        let content = contents.find(|content| Digest::from_content(content) == digest);
        content
            .ok_or_else(|| Error::NotFound(format!("block {digest} of table set {}", set.set.id)))
    }

    /// Repeats `read` until it lacks no block of `set`.
    pub(super) async fn read_set<T>(
        &self,
        set: &OpenSet,
        read: impl Fn() -> Result<T, TableError>,
    ) -> Result<T, Error> {
        loop {
            let digest = match read() {
                Err(TableError::Missing(digest)) => digest,
                result => return result.map_err(convert_table_error),
            };
            let content = self.fetch_block(set, digest).await?;
            self.view.sets.get_store().insert(digest, content).map_err(convert_table_error)?;
        }
    }
}
