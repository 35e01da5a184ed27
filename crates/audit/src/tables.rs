//! Loads the parts of tables that replays read, on demand, and reports those reads.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tailfold_client::{TableReader, TableRow};
use tailfold_protocol::{AppId, Digest, Error};
use tailfold_runtime::{MissingTableData, TableAccess, TableBinding, TableRead, TableSource};
use tailfold_table::{Table, TableSets};
use tokio::runtime::Handle;

use crate::source::WorkloadSource;

const EVICTION_INTERVAL: Duration = Duration::from_secs(2);
/// The blocks of an application stay this long after a read from a shard, for the next request.
const CACHE_DURATION: Duration = Duration::from_secs(30);

/// One version of one table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableVersionReport {
    pub table: String,
    /// 0 for a table that the request has supplied.
    pub version: u64,
    pub digest: Digest,
}

/// One read of a table by a guest.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum LookupReport {
    Row(TableRow),
    Raw {
        #[serde(flatten)]
        version: TableVersionReport,
        size_bytes: u64,
    },
}

impl Display for LookupReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Row(TableRow { table, version, key, value, .. }) => {
                let value = value.as_ref().map_or("(absent)", |value| value.get());
                write!(formatter, "{table} version {version}, key {key:?}: {value}")
            }
            Self::Raw { version: TableVersionReport { table, version, .. }, size_bytes } => {
                write!(formatter, "{table} version {version}, {size_bytes} raw bytes")
            }
        }
    }
}

/// A read of the transaction whose input has the mark `set_id`.
pub struct TracedRead {
    pub set_id: Option<u64>,
    pub version_number: u64,
    pub read: TableRead,
}

impl TracedRead {
    pub fn describe_version(&self) -> TableVersionReport {
        let (table, digest) = (self.read.name.clone(), self.read.table.get_version());
        TableVersionReport { table, version: self.version_number, digest }
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<LookupReport>()
            + match &self.read.access {
                TableAccess::Lookup { key, value } => {
                    key.len() + value.as_ref().map_or(0, Vec::len)
                }
                TableAccess::Raw { .. } => 0,
            }
    }

    pub fn build_report(&self) -> LookupReport {
        let version = self.describe_version();
        match &self.read.access {
            TableAccess::Lookup { key, value } => LookupReport::Row(TableRow::new(
                &version.table,
                (version.version, version.digest),
                key,
                value.as_deref(),
            )),
            &TableAccess::Raw { size_bytes } => LookupReport::Raw { version, size_bytes },
        }
    }
}

struct CachedSets {
    sets: Arc<TableSets>,
    evicted_at: Mutex<Option<Instant>>,
}

/// The table sets that the replays of a process share.
#[derive(Default)]
pub(crate) struct TableCache(Mutex<BTreeMap<AppId, Weak<CachedSets>>>);

impl TableCache {
    pub fn create_loader(&self, source: &WorkloadSource) -> TableLoader {
        let mut applications = self.0.lock().expect("no panic holds the lock");
        let cached = applications.get(&source.app).and_then(Weak::upgrade).unwrap_or_else(|| {
            let cached =
                Arc::new(CachedSets { sets: Arc::default(), evicted_at: Mutex::default() });
            applications.insert(source.app, Arc::downgrade(&cached));
            cached
        });
        let reader =
            TableReader::new(&source.client, (source.app, &source.key), cached.sets.clone());
        TableLoader { reader, cached, overrides: Arc::default() }
    }
}

/// Gives each input of one workload the tables that it read when it was live.
#[derive(Clone)]
pub struct TableLoader {
    reader: TableReader,
    cached: Arc<CachedSets>,
    overrides: Arc<BTreeMap<String, Table>>,
}

impl TableSource for TableLoader {
    fn find_table(&self, table_version: Option<u64>, name: &str) -> TableBinding {
        match self.overrides.get(name) {
            Some(table) => TableBinding::Found(table.clone()),
            None => self.reader.view.find_table(table_version, name),
        }
    }
}

impl TableLoader {
    /// Returns a loader that gives every input `overrides` instead of the tables with those names.
    pub fn with_overrides(&self, overrides: Arc<BTreeMap<String, Table>>) -> Self {
        Self { overrides, ..self.clone() }
    }

    /// Loads `missing` from the workload's shard. Blocks.
    pub(crate) fn load_data(&self, missing: &MissingTableData) -> Result<(), Error> {
        self.evict_sets();
        let (MissingTableData::Set { table_version }
        | MissingTableData::Blob { table_version, .. }) = missing;
        let view = &self.reader.view;
        let (mut previous, mut held_sets) = (None, Vec::new());
        while let Some(query) = missing.find_query(view) {
            if previous.replace(query) == Some(query) {
                return Err(Error::NotFound(format!("the result of {query:?}, so {missing}")));
            }
            held_sets.extend(table_version.and_then(|id| view.sets.find_set(id)));
            Handle::current().block_on(self.reader.run_query(query))?;
        }
        Ok(())
    }

    fn evict_sets(&self) {
        let mut evicted_at = self.cached.evicted_at.lock().expect("no panic holds the lock");
        if evicted_at.is_none_or(|time| time.elapsed() >= EVICTION_INTERVAL) {
            *evicted_at = Some(Instant::now());
            drop(evicted_at);
            self.cached.sets.evict_sets();
            let cached = self.cached.clone();
            tokio::spawn(async move {
                tokio::time::sleep(CACHE_DURATION).await;
                drop(cached);
            });
        }
    }

    /// Adds the number of the version that `read` has used.
    pub(crate) fn trace_read(
        &self,
        set_id: Option<u64>,
        read: TableRead,
    ) -> Result<TracedRead, Error> {
        if self.overrides.contains_key(&read.name) {
            return Ok(TracedRead { set_id, version_number: 0, read });
        }
        loop {
            match self.reader.view.resolve_table(set_id, &read.name) {
                Ok(set) => {
                    let version_number = set.map_or(0, |set| set.set.tables[&read.name].number);
                    return Ok(TracedRead { set_id, version_number, read });
                }
                // A long transaction outlasts the eviction of its set.
                Err(_) => self.load_data(&MissingTableData::Set { table_version: set_id })?,
            }
        }
    }
}
