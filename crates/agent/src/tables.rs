//! The shared tables that an agent holds, once for all shards, and the reads that load them.
//!
//! An agent prefetches the set that a shard has installed and the one that it announces. A transaction
//! that needs anything else does not happen, and is repeated after a read from its own shard.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{
    AppId, Digest, Error, GroupId, MonotonicTime,
    agent::Notice,
    machine::JobClass,
    shard::ShardResponse,
    table::{InstalledTables, TableQuery, TableRecord, TableSetId},
};
use tailfold_runtime::MissingTableData;
use tailfold_table::{OpenSet, TableSets, TableView};

use crate::{
    fetcher::Resource,
    host::{Completion, Host},
    memory::Footprint,
    module_downloads::{ModuleDownloads, SHARD_CHANGE_DELAY},
    scope::Scope,
};

/// A set is prefetched while the free memory is this many times its size.
const PREFETCH_MEMORY_FACTOR: u64 = 2;

#[derive(Default)]
struct ApplicationTables {
    sets: Arc<TableSets>,
    /// The running jobs that add to `sets`. The event loop does not wait for their locks.
    job_count: usize,
    footprint: Footprint,
}

#[derive(Default)]
pub struct HostTables {
    applications: BTreeMap<AppId, ApplicationTables>,
    downloads: ModuleDownloads,
    /// The one shard that prefetches, with the time of its last request.
    prefetcher: Option<(GroupId, MonotonicTime)>,
}

impl HostTables {
    fn is_inserting(&self, app: AppId) -> bool {
        self.applications.get(&app).is_some_and(|tables| tables.job_count > 0)
    }

    /// Returns whether the response to `query` can still add something.
    pub fn is_needed(&self, app: AppId, query: TableQuery) -> bool {
        let TableQuery::Blob { digest, .. } = query else { return true };
        self.applications.get(&app).is_some_and(|tables| tables.sets.get_store().is_missing(digest))
    }

    /// Returns `query` with the next range of its blob, unless `shard` must wait.
    pub fn claim_query(
        &mut self,
        now: MonotonicTime,
        (shard, app): (GroupId, AppId),
        mut query: TableQuery,
    ) -> Option<TableQuery> {
        if self.is_inserting(app) {
            return None;
        } else if let TableQuery::Blob { digest, range, .. } = &mut query {
            *range = self.downloads.claim_range(now, *digest, shard)?;
        }
        Some(query)
    }
}

impl Host {
    fn spawn_table_job(
        &mut self,
        app: AppId,
        insert: impl FnOnce(&TableSets) -> Result<(), Box<dyn std::error::Error>> + Send + 'static,
    ) {
        let tables = self.tables.applications.entry(app).or_default();
        tables.job_count += 1;
        let sets = tables.sets.clone();
        self.spawn_job(JobClass::Foreground, move || {
            if let Err(error) = insert(&sets) {
                tracing::error!(%app, %error, "cannot load a table");
            }
            Completion::TablesInserted { app, size_bytes: sets.get_store().get_size_bytes() }
        });
    }

    fn insert_blob(&mut self, app: AppId, (set_id, digest): (TableSetId, Digest), content: Bytes) {
        metrics::counter!("tailfold_agent_table_blob_bytes_total").increment(content.len() as u64);
        self.tables.downloads.complete_download(&digest);
        // The copy has no spare capacity, and shares no buffer with other messages.
        self.spawn_table_job(app, move |sets| {
            Ok(sets.add_blob(set_id, digest, content.to_vec().into())?)
        });
    }

    pub fn handle_table_insertion(&mut self, app: AppId, size_bytes: usize) {
        let tables = self.tables.applications.entry(app).or_default();
        tables.job_count -= 1;
        let footprint = Footprint { slot_bytes: size_bytes, ..Footprint::default() };
        self.memory.replace_footprint(
            app,
            std::mem::replace(&mut tables.footprint, footprint),
            footprint,
        );
        let sizes = self.tables.applications.values().map(|tables| tables.footprint.slot_bytes);
        metrics::gauge!("tailfold_agent_table_bytes").set(sizes.sum::<usize>() as f64);
    }

    /// Frees the sets that no shard holds and no transaction has read since the last call.
    pub fn evict_tables(&mut self, now: MonotonicTime) {
        self.tables.downloads.remove_abandoned(now);
        let applications = self.tables.applications.iter();
        let evicted =
            Vec::from_iter(applications.map(|(app, tables)| (*app, tables.sets.evict_sets())));
        for (app, sets) in evicted.into_iter().filter(|(_, sets)| !sets.is_empty()) {
            self.spawn_table_job(app, move |_| {
                drop(sets);
                Ok(())
            });
        }
    }
}

/// The sets of one application that one shard keeps loaded.
#[derive(Default)]
struct PinnedSets {
    installed: Option<Arc<OpenSet>>,
    upcoming: Option<Arc<OpenSet>>,
    /// Whether the leader waits for [`Notice::TablesLoaded`].
    is_awaited: bool,
    /// Whether neither set has a block to prefetch.
    is_complete: bool,
}

#[derive(Default)]
pub struct ShardTables {
    views: BTreeMap<AppId, Arc<TableView>>,
    pinned: BTreeMap<AppId, PinnedSets>,
    /// Whether an event can have changed what to prefetch.
    pub is_prefetch_due: bool,
}

impl ShardTables {
    /// Forgets what the next leader can contradict after a rewind.
    pub fn detach_leader(&mut self) {
        self.views.values().for_each(|view| view.set_first_set_ids(None));
        self.pinned.clear();
    }
}

impl Scope<'_> {
    pub fn get_table_view(&mut self, app: AppId) -> &Arc<TableView> {
        self.tables.views.entry(app).or_insert_with(|| {
            let sets = &self.host.tables.applications.entry(app).or_default().sets;
            TableView::new(sets.clone()).into()
        })
    }

    /// Requests what is still `missing`. Returns whether the transaction must wait.
    pub fn request_table_data(&mut self, app: AppId, missing: &MissingTableData) -> bool {
        let query = missing.find_query(self.get_table_view(app));
        let is_inserting = self.host.tables.is_inserting(app);
        if let Some(query) = query.filter(|_| !is_inserting) {
            self.fetcher.request_resource(Resource::Table { app, query });
        }
        query.is_some() || is_inserting
    }

    fn update_pinned_sets(&mut self, app: AppId) -> &mut PinnedSets {
        self.tables.is_prefetch_due = true;
        let pinned = self.tables.pinned.entry(app).or_default();
        pinned.is_complete = false;
        pinned
    }

    pub fn handle_installed_tables(&mut self, app: AppId, tables: InstalledTables) {
        let view = self.get_table_view(app);
        view.set_first_set_ids(Some(tables.first_set_ids));
        let set = view.sets.open_set(&tables.set);
        let pinned = self.update_pinned_sets(app);
        pinned.upcoming.take_if(|upcoming| upcoming.set.id <= set.set.id);
        pinned.installed = Some(set);
    }

    pub fn handle_upcoming_tables(&mut self, app: AppId, record: TableRecord, is_awaited: bool) {
        let sets = &self.get_table_view(app).sets;
        let (is_new, set) = (sets.find_set(record.set.id).is_none(), sets.open_set(&record.set));
        // Every shard announces the same blocks. A read obtains those that the first one lacked.
        if is_new {
            self.host.spawn_table_job(app, move |sets| Ok(sets.add_record(&record).map(drop)?));
        }
        let pinned = self.update_pinned_sets(app);
        (pinned.upcoming, pinned.is_awaited) = (Some(set), is_awaited);
    }

    /// Handles the response to `query`, which has taken `duration`.
    pub fn handle_table_response(
        &mut self,
        (app, query): (AppId, TableQuery),
        response: ShardResponse,
        duration: Duration,
    ) -> Result<(), Error> {
        match (response, query) {
            (ShardResponse::Tables(installed), _) => {
                // The main connection can have delivered a later value.
                let view = self.get_table_view(app);
                if !view.has_first_set_ids() {
                    view.set_first_set_ids(Some(installed.first_set_ids));
                }
            }
            (ShardResponse::Inputs(batch), _) if !batch.is_empty() => {
                self.host.spawn_table_job(app, move |sets| {
                    let records = TableRecord::decode_batch(&batch)?;
                    Ok(records.iter().try_for_each(|record| sets.add_record(record).map(drop))?)
                });
            }
            (ShardResponse::ModuleRange(range), TableQuery::Blob { set_id, digest, .. }) => {
                match self.host.tables.downloads.add_range(&digest, &range, duration)? {
                    Some(content) => self.host.insert_blob(app, (set_id, digest), content),
                    None => self.fetcher.request_resource(Resource::Table { app, query }),
                }
                self.tables.is_prefetch_due = true;
            }
            _ => return Err(Error::NotFound(format!("the result of {query:?}"))),
        }
        Ok(())
    }

    /// Requests one missing block of a pinned set, unless another shard does. Reports a loaded set.
    pub fn prefetch_tables(&mut self) {
        if !std::mem::take(&mut self.tables.is_prefetch_due) {
            return;
        }
        let (shard, Host { tables, memory, .. }) = (self.port.shard, &mut *self.host);
        tables.prefetcher.take_if(|(_, time)| *time + SHARD_CHANGE_DELAY <= self.now);
        let is_reading = self.fetcher.is_reading_tables();
        for (&app, pinned) in
            self.tables.pinned.iter_mut().filter(|(_, pinned)| !pinned.is_complete)
        {
            if tables.is_inserting(app) {
                continue;
            }
            let missing = (pinned.installed.iter().chain(&pinned.upcoming))
                .find_map(|set| Some((set, set.find_missing_block()?)));
            pinned.is_complete = missing.is_none();
            let free_bytes = memory.get_free_bytes() as u64 / PREFETCH_MEMORY_FACTOR;
            match missing.filter(|(set, _)| set.estimate_missing_bytes() <= free_bytes) {
                Some(_)
                    if is_reading || tables.prefetcher.is_some_and(|(other, _)| other != shard) => {
                }
                Some((set, digest)) => {
                    tables.prefetcher = Some((shard, self.now));
                    self.fetcher
                        .request_resource(Resource::Table { app, query: set.locate_block(digest) });
                }
                None => {
                    let awaited =
                        pinned.upcoming.as_ref().filter(|_| std::mem::take(&mut pinned.is_awaited));
                    if let Some(upcoming) = awaited {
                        self.port
                            .push_notice(Notice::TablesLoaded { app, set_id: upcoming.set.id });
                    }
                }
            }
        }
    }
}
