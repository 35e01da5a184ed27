//! Orders the changes of each application's shared tables.
//!
//! The group holds only the latest set, from which each shard continues. The shards keep the history.
//! The group names each blob until every shard has released it, so its backup verifies them all.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Digest, Error, GroupId, Timestamp,
    cluster::ClusterMap,
    metadata::Change,
    table::{
        MAX_BLOCK_COUNT, MAX_INLINE_TABLE_BYTES, MAX_TABLE_COUNT, TableAction, TableBlobs,
        TableChange, TableRecord, TableSet, TableSetId, TableUpdate, TableVersion,
    },
    version::FormatVersion,
};

use crate::state::check_name;

/// A blob that no version names by then is released.
const UPLOAD_LIFETIME: Duration = Duration::from_hours(1);
/// A set repeats its inline blocks once one is older than this fraction of the audit horizon, so that an
/// unchanged table does not keep the shards' old records.
const REPETITIONS_PER_HORIZON: u32 = 8;

#[derive(Debug, Default, Serialize, Deserialize)]
struct ApplicationTables {
    set: TableSet,
    /// Of each table's current version, in the order of [`TableChange::blocks`].
    blocks: BTreeMap<String, Vec<Digest>>,
    /// Of `set.inline_blocks`.
    contents: BTreeMap<Digest, Bytes>,
    blobs: TableBlobs,
    /// The first set that has the blobs of `set`.
    blob_set_id: TableSetId,
    /// When each blob that awaits its version expires.
    uploads: BTreeMap<Digest, Timestamp>,
    floors: BTreeMap<GroupId, TableSetId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tables(BTreeMap<AppId, ApplicationTables>);

/// Refuses a change of tables that is invalid in any state.
pub(crate) fn check_table_change(change: &Change, version: FormatVersion) -> Result<(), Error> {
    if matches!(change, Change::SetTable { .. } | Change::StoreTableBlob { .. }) {
        version.require(FormatVersion::V5, "publishing a table")?;
    }
    let Change::SetTable { change, .. } = change else { return Ok(()) };
    check_name("table", &change.name)?;
    let block_count = change.blocks.len();
    if !(1..=MAX_BLOCK_COUNT).contains(&block_count) || change.contents.len() > block_count {
        return Err(Error::InvalidRequest(format!(
            "a table needs 1 to {MAX_BLOCK_COUNT} blocks: block_count={block_count}, inline_count={}",
            change.contents.len()
        )));
    }
    let size_bytes = change.contents.iter().map(Bytes::len).sum();
    Error::check_size("the table's inline part", size_bytes, MAX_INLINE_TABLE_BYTES)
}

impl Tables {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the group must name `digest` at `time`.
    pub(crate) fn needs_blob(&self, digest: &Digest, time: Timestamp) -> bool {
        self.0.values().any(|tables| tables.has_blob(digest, time))
    }

    /// Returns whether `change` is an update of another version than the current one.
    pub(crate) fn is_superseded(&self, map: &ClusterMap, change: &Change) -> bool {
        let Change::SetTable { app, change } = change else { return false };
        let TableAction::Update { base, .. } = change.action else { return false };
        let tables = map.find_application(app).ok().and_then(|app| self.0.get(&app));
        let current = tables.and_then(|tables| tables.set.tables.get(&change.name));
        current.is_none_or(|current| current.digest != base)
    }

    pub(crate) fn record_upload(&mut self, app: AppId, digest: Digest, time: Timestamp) {
        let uploads = &mut self.0.entry(app).or_default().uploads;
        uploads.retain(|_, expiry| *expiry > time);
        uploads.insert(digest, time.saturating_add(UPLOAD_LIFETIME));
    }

    /// Returns the description of `change`, or an empty one if that version is current.
    pub(crate) fn set_table(
        &mut self,
        map: &mut ClusterMap,
        app_name: &str,
        change: &TableChange,
        time: Timestamp,
    ) -> Result<String, Error> {
        let app = map.find_application(app_name)?;
        let tables = self.0.entry(app).or_default();
        let TableChange { name, action, summary, blocks, contents } = change;
        let (digest, current) = (blocks[0], tables.set.tables.get(name));
        if current.is_some_and(|current| current.digest == digest) {
            return Ok(String::new());
        } else if current.is_none() && tables.set.tables.len() >= MAX_TABLE_COUNT {
            return Err(Error::QuotaExceeded(format!(
                "application {app_name:?} has {MAX_TABLE_COUNT} tables, which is the limit"
            )));
        }
        let number = current.map_or(1, |current| current.number + 1);
        let contents =
            contents.iter().map(|content| (Digest::from_content(content), content.clone()));
        let contents = BTreeMap::from_iter(contents);
        let is_known = |digest: &&Digest| {
            contents.contains_key(digest)
                || tables.contents.contains_key(digest)
                || tables.has_blob(digest, time)
        };
        if let Some(missing) = blocks.iter().find(|digest| !is_known(digest)) {
            return Err(Error::NotFound(format!("block {missing} of table {name:?}")));
        }
        let inline =
            blocks.iter().filter_map(|digest| contents.get(digest).or(tables.contents.get(digest)));
        // A block that is inline in another table is inline in this one too, beyond the publisher's count.
        let limit_bytes = 2 * MAX_INLINE_TABLE_BYTES;
        Error::check_size("the table's inline part", inline.map(Bytes::len).sum(), limit_bytes)?;

        tables.contents.extend(contents);
        tables.blocks.insert(name.clone(), blocks.clone());
        let version = TableVersion { number, digest, created_at: time, summary: *summary };
        tables.set.tables.insert(name.clone(), version);
        tables.create_set(map, app, time, false);
        let origin = match action {
            TableAction::Publish => "published".into(),
            TableAction::Update { change_count, .. } => format!("updated {change_count} rows in"),
            TableAction::Revert { number } => format!("restored version {number} of"),
        };
        Ok(format!("{origin} table {name} of {app_name}: version={number}, digest={digest}"))
    }

    /// Gives each application with tables a set after any that a rewind has lost, so that all shards
    /// return to the recovered versions. Returns the names of those applications.
    pub(crate) fn repeat_sets(&mut self, map: &mut ClusterMap, time: Timestamp) -> Vec<String> {
        let mut names = Vec::new();
        for app in (0..map.applications.len() as u32).map(AppId) {
            let application = &map.applications[app.0 as usize];
            let own_id = self.0.get(&app).map_or(0, |tables| tables.set.id);
            if own_id.max(application.table_set_id) > 0 {
                names.push(application.name.clone());
                self.0.entry(app).or_default().create_set(map, app, time, true);
            }
        }
        names
    }

    /// Records that `shard` needs no set of `app` before `floor`.
    pub(crate) fn record_floor(
        &mut self,
        map: &ClusterMap,
        (shard, app): (GroupId, AppId),
        floor: TableSetId,
    ) {
        let Some(ApplicationTables { floors, blobs, .. }) = self.0.get_mut(&app) else { return };
        floors.insert(shard, floor);
        let lowest = map.list_shards().map(|shard| floors.get(&shard).copied().unwrap_or(0)).min();
        blobs.release_before(lowest.unwrap_or(0));
    }

    /// Returns what a shard whose set is `after` installs next.
    pub(crate) fn build_update(&self, app: AppId, after: TableSetId) -> Result<TableUpdate, Error> {
        let tables = self.0.get(&app).filter(|tables| tables.set.id > after).ok_or_else(|| {
            Error::Unavailable(format!("application id {app} has no table set after {after}"))
        })?;
        let ApplicationTables { set, blocks, contents, blobs, blob_set_id, .. } = tables;
        let mut sent = BTreeSet::new();
        let is_new = |digest: &&Digest| {
            set.inline_blocks.get(digest).is_some_and(|id| *id > after) && sent.insert(**digest)
        };
        let contents =
            blocks.values().flatten().filter(is_new).map(|digest| contents[digest].clone());
        Ok(TableUpdate {
            record: TableRecord {
                set: set.clone(),
                previous_id: after,
                contents: contents.collect(),
            },
            blobs: (*blob_set_id > after).then(|| (*blob_set_id, blobs.list_current().collect())),
        })
    }
}

impl ApplicationTables {
    fn has_blob(&self, digest: &Digest, time: Timestamp) -> bool {
        self.blobs.has_blob(digest) || self.uploads.get(digest).is_some_and(|expiry| *expiry > time)
    }

    /// Makes `blocks` the next set. One that `is_complete` depends on nothing that a shard has.
    fn create_set(&mut self, map: &mut ClusterMap, app: AppId, time: Timestamp, is_complete: bool) {
        let latest_id = &mut map.applications[app.0 as usize].table_set_id;
        let id = time.get_unsigned_micros().max(self.set.id.max(*latest_id) + 1);
        (*latest_id, self.set.id) = (id, id);
        let mut blobs = BTreeSet::from_iter(self.blocks.values().flatten().copied());
        self.contents.retain(|digest, _| blobs.remove(digest));
        self.uploads.retain(|digest, expiry| *expiry > time && !blobs.contains(digest));
        if is_complete || !self.blobs.list_current().eq(blobs.iter().copied()) {
            self.blobs.replace_current(id, &blobs);
            self.blob_set_id = id;
        }
        let max_age = map.retention.audit_horizon / REPETITIONS_PER_HORIZON;
        let oldest_id = self.set.find_oldest_id();
        // The replaced blobs are released once a shard's floor reaches `blob_set_id`.
        if self.blob_set_id == id || Duration::from_micros(id - oldest_id) > max_age {
            self.set.inline_blocks.clear();
        }
        let locate_block =
            |digest: &Digest| (*digest, *self.set.inline_blocks.get(digest).unwrap_or(&id));
        self.set.inline_blocks = self.contents.keys().map(locate_block).collect();
    }
}
