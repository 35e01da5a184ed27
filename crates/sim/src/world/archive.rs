//! A bucket that all clusters of a run share. It records every change, and fails requests before or
//! after their effect.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_backup::{NodeArchives, Registration};
use tailfold_protocol::{NodeId, archive::ArchiveConfig};
use tailfold_storage::{
    Archive, ArchiveLocation, ArchiveOpener, MemoryArchive, ObjectUpdate, PartChecksums, Storage,
    StorageError, fs::MemoryFileSystem,
};

use super::{DATA_DIRECTORY, ProcessConfig};

const CLUSTER_ID_PREFIX: &str = "cluster-";

pub type Objects = BTreeMap<String, Bytes>;
/// An object's name, and its new content unless it was deleted.
pub type ObjectChange = (String, Option<Bytes>);

pub fn get_archive_config() -> ArchiveConfig {
    ArchiveConfig { url: "s3://simulation".into(), ..ArchiveConfig::default() }
}

#[derive(Default)]
pub struct BucketFaults {
    /// Fails every request except those for the source of a restore.
    pub is_down: bool,
    /// Like `is_down`, for the reads or the changes of single nodes.
    pub unreadable_nodes: BTreeSet<NodeId>,
    pub unwritable_nodes: BTreeSet<NodeId>,
    /// What a node finds at the bucket's URL from its next start on, as at a wrong mount point.
    pub substitutes: BTreeMap<NodeId, Bucket>,
    /// Fails each upload of an object that another cluster has, as if the copy took very long.
    pub blocks_copies: bool,
    /// The numbers of the reads of a source that fail, counted from the next one.
    pub failing_source_reads: Range<u64>,
    /// Fails every read of a shard's objects in a source.
    pub fails_source_shards: bool,
    /// With the probability of a failure before, and again after, the effect of a change.
    pub failed_changes: Option<(Xoshiro256PlusPlus, f64)>,
}

#[derive(Default)]
struct BucketState {
    store: MemoryArchive,
    faults: Mutex<BucketFaults>,
    changes: Mutex<Vec<ObjectChange>>,
    /// The size of what the nodes have read of each object.
    read_bytes: Mutex<BTreeMap<String, usize>>,
}

/// The bucket, as one cluster uses it. Cheap to clone.
#[derive(Clone, Default)]
pub struct Bucket {
    state: Arc<BucketState>,
    /// The number of clusters that used the bucket before.
    pub cluster_index: u32,
    /// The sender of the requests, unless that is an operator.
    node: Option<NodeId>,
}

impl Bucket {
    pub fn new(objects: Objects, cluster_index: u32) -> Self {
        let store = MemoryArchive { objects: objects.into(), ..MemoryArchive::default() };
        let state = Arc::new(BucketState { store, ..BucketState::default() });
        Self { state, cluster_index, node: None }
    }

    pub fn get_cluster_id(&self) -> String {
        format!("{CLUSTER_ID_PREFIX}{}", self.cluster_index)
    }

    pub fn lock_faults(&self) -> MutexGuard<'_, BucketFaults> {
        self.state.faults.lock().expect("no holder panics")
    }

    pub fn fail_changes(&self, probability: f64, seed: u64) {
        self.lock_faults().failed_changes =
            Some((Xoshiro256PlusPlus::seed_from_u64(seed), probability));
    }

    pub fn copy_objects(&self) -> Objects {
        self.state.store.objects.lock().clone()
    }

    pub fn take_changes(&self) -> Vec<ObjectChange> {
        std::mem::take(&mut self.state.changes.lock().expect("no holder panics"))
    }

    /// Returns the size of what was read of each object since the last call.
    #[cfg(test)]
    pub fn take_read_bytes(&self) -> BTreeMap<String, usize> {
        std::mem::take(&mut self.state.read_bytes.lock().expect("no holder panics"))
    }

    pub fn apply_change(&self, (name, content): ObjectChange) {
        let mut objects = self.state.store.objects.lock();
        objects.remove(&name);
        objects.extend(content.map(|content| (name, content)));
    }

    /// Deletes the objects of all earlier clusters.
    pub fn delete_sources(&self) {
        let is_source = |name: &String| name.split('/').next().is_some_and(|id| self.is_source(id));
        for name in self.copy_objects().into_keys().filter(is_source) {
            self.apply_change((name.clone(), None));
            self.record_change(name);
        }
    }

    fn is_source(&self, prefix: &str) -> bool {
        prefix.starts_with(CLUSTER_ID_PREFIX) && prefix != self.get_cluster_id()
    }

    fn record_change(&self, name: String) {
        let content = self.state.store.objects.lock().get(&name).cloned();
        tracing::debug!(name, is_deleted = content.is_none(), "changed an object");
        self.state.changes.lock().expect("no holder panics").push((name, content));
    }
}

impl ArchiveOpener for Bucket {
    fn open_archive(
        &self,
        _: &ArchiveConfig,
        prefix: &str,
    ) -> Result<Arc<dyn Archive>, StorageError> {
        let (bucket, is_source) = (self.clone(), self.is_source(prefix));
        Ok(Arc::new(PrefixArchive { bucket, prefix: prefix.to_owned(), is_source }))
    }
}

impl ProcessConfig {
    pub fn create_storage(
        &self,
        node: NodeId,
        disk: &MemoryFileSystem,
    ) -> Result<(Storage, Option<Arc<Registration>>), StorageError> {
        let bucket = self.archive.clone().unwrap_or_default();
        let substitute = bucket.lock_faults().substitutes.get(&node).cloned();
        let bucket = Bucket { node: Some(node), ..substitute.unwrap_or(bucket) };
        let config = self.archive.is_some().then(get_archive_config);
        let archives = NodeArchives {
            cluster_id: &bucket.get_cluster_id(),
            opener: Arc::new(bucket),
            data_directory: DATA_DIRECTORY.as_ref(),
            archive: config.as_ref(),
            restore: self.restore.as_ref(),
        };
        archives.create_storage(self.store.clone(), Arc::new(disk.clone()))
    }
}

struct PrefixArchive {
    bucket: Bucket,
    prefix: String,
    is_source: bool,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn fail_if(is_failing: bool) -> io::Result<()> {
    if is_failing { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
}

impl PrefixArchive {
    fn change_object(
        &self,
        name: &str,
        change: impl FnOnce(&MemoryArchive, &str) -> io::Result<()>,
    ) -> io::Result<()> {
        assert!(!self.is_source, "a change of the source's object {name}");
        let node = self.bucket.node;
        fail_if(
            node.is_some_and(|node| self.bucket.lock_faults().unwritable_nodes.contains(&node)),
        )?;
        let inject_failure = || {
            let BucketFaults { is_down, failed_changes, .. } = &mut *self.bucket.lock_faults();
            let draw = |(random, probability): &mut (Xoshiro256PlusPlus, f64)| {
                random.random_bool(*probability)
            };
            fail_if(*is_down || failed_changes.as_mut().is_some_and(draw))
        };
        let name = format!("{}/{name}", self.prefix);
        inject_failure()?;
        change(&self.bucket.state.store, &name)?;
        self.bucket.record_change(name);
        inject_failure()
    }

    fn is_unreadable(&self) -> bool {
        let faults = self.bucket.lock_faults();
        faults.is_down
            || self.bucket.node.is_some_and(|node| faults.unreadable_nodes.contains(&node))
    }

    /// Returns whether an earlier cluster has a file or a segment with this name.
    fn is_copy(&self, name: &str) -> bool {
        let objects = self.bucket.state.store.objects.lock();
        (name.contains("/files/") || name.ends_with(".segment"))
            && (0..self.bucket.cluster_index)
                .any(|index| objects.contains_key(&format!("{CLUSTER_ID_PREFIX}{index}/{name}")))
    }
}

impl Archive for PrefixArchive {
    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        fail_if(self.bucket.lock_faults().blocks_copies && self.is_copy(name))?;
        self.change_object(name, |store, name| store.put_object(name, pieces))
    }

    fn create_object(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.change_object(name, |store, name| store.create_object(name, content))
    }

    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        self.change_object(name, |store, name| store.update_object(name, update))
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let is_unreadable = self.is_unreadable();
        let BucketFaults { failing_source_reads: reads, fails_source_shards, .. } =
            &mut *self.bucket.lock_faults();
        let is_failing = if self.is_source {
            reads.contains(&0) || (*fails_source_shards && name.contains("shard-"))
        } else {
            is_unreadable
        };
        if self.is_source {
            *reads = reads.start.saturating_sub(1)..reads.end.saturating_sub(1);
        }
        fail_if(is_failing)?;
        let (name, state) = (format!("{}/{name}", self.prefix), &self.bucket.state);
        let content = state.store.read_range(&name, range)?;
        *state.read_bytes.lock().expect("no holder panics").entry(name).or_default() +=
            content.len();
        Ok(content)
    }

    fn get_location(&self) -> Option<ArchiveLocation> {
        Some(ArchiveLocation { store: "simulation".into(), path: self.prefix.clone() })
    }

    /// Refuses a quarter of the names, and silently damages the copies of another quarter.
    fn copy_object(
        &self,
        source: &ArchiveLocation,
        name: &str,
        _: u64,
        _: usize,
    ) -> io::Result<bool> {
        let content =
            self.bucket.state.store.objects.lock().get(&format!("{}/{name}", source.path)).cloned();
        let outcome = compute_hash(name) % 4;
        let Some(mut content) = content.filter(|_| outcome != 0).map(Vec::from) else {
            return Ok(false);
        };
        content.iter_mut().take(usize::from(outcome == 1)).for_each(|byte| *byte ^= 1);
        fail_if(self.bucket.lock_faults().failing_source_reads.contains(&0))?;
        self.put_object(name, &mut [Ok(content.into())].into_iter()).map(|()| true)
    }

    /// Has the checksums of half of the names.
    fn read_part_checksums(
        &self,
        name: &str,
        size_bytes: u64,
    ) -> io::Result<Option<PartChecksums>> {
        fail_if(self.is_unreadable())?;
        let content =
            self.bucket.state.store.objects.lock().get(&format!("{}/{name}", self.prefix)).cloned();
        let has_checksums =
            |content: &Bytes| content.len() as u64 == size_bytes && compute_hash(name) % 8 < 4;
        let checksum =
            content.filter(has_checksums).map(|content| compute_hash(content).to_string());
        Ok(checksum
            .map(|checksum| PartChecksums { sha256: Some(checksum.clone()), entity_tag: checksum }))
    }

    fn read_entity_tag(&self, name: &str) -> io::Result<String> {
        fail_if(self.is_unreadable())?;
        self.bucket.state.store.read_entity_tag(&format!("{}/{name}", self.prefix))
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.change_object(name, |store, name| store.delete_object(name))
    }

    fn has_request_latency(&self) -> bool {
        false
    }
}
