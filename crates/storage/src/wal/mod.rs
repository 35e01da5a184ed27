//! The write-ahead log that all groups of a node share.
//!
//! The log is a sequence of checksummed, block-aligned frames in a pool of pre-written files that
//! are recycled. One frame holds the batches that all lanes submitted since the previous one, and is
//! made durable by one `O_DIRECT | O_DSYNC` write. Several such writes can be in flight.
//!
//! # Invariants
//!
//! 1. A batch is acknowledged only when its frame and all earlier ones are durable.
//! 2. Each frame records the prefix that was acknowledged when it was submitted.
//! 3. The first frame of a file is the only one in flight. It repeats every group's hard state, so
//!    only entries pin a file.
//! 4. A frame is written only to allocated space that no other write touches until the file is retired.
//! 5. A file is retired only after an acknowledged frame says so, so a missing file is detected.
//! 6. A failed write is fatal and never retried. The exception is a full disk, which only delays
//!    the frame: it is written again with the same bytes.
//!
//! # Recovery
//!
//! A crash can keep any subset of the sectors in flight, so a valid frame can follow a torn one.
//! Recovery returns the frames before the first invalid one, the *gap*.
//!
//! - **It loses no acknowledged batch.** By 1, such a batch is in a durable prefix, and by 4 no later
//!   write tears that prefix.
//! - **It reports damage.** If any header records a prefix that includes the gap, that frame was durable
//!   once, and the WAL is corrupt. Damage to a frame that no header covers looks like a torn write, and
//!   is reported as an ambiguous tail. An idle WAL covers its last frames with an empty one.
//! - **It returns no frame of an earlier process after a frame of a later one.** The next frame takes the
//!   gap's sequence, and could end where an old successor starts. So recovery durably zeroes the header
//!   of every frame after the gap before it returns. By 3, those frames lie in the last retained file,
//!   which is read in full. A crash during that step leaves the same gap for the next recovery.
//! - **It finds every file that it needs.** It takes the oldest one from the last frame before the gap. That
//!   frame is at least as new as any acknowledged one, so by 5 no such file was reused.

mod commit;
mod file;
mod frame;
mod index;
mod maintenance;
mod pipeline;
mod recovery;
mod spares;
#[cfg(test)]
mod tests;
mod writer;

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{GroupId, LogIndex, Term, machine::Executor};

use self::{commit::Queue, index::Index, maintenance::Schedule, pipeline::Pipeline};
pub use self::{
    frame::WAL_FORMAT_VERSION,
    recovery::{WalFileSummary, WalReport, inspect_wal},
    writer::WalWriter,
};
use crate::fs::FileSystem;

/// The directory and the limits of a WAL.
#[derive(Clone, Debug)]
pub struct WalConfig {
    pub directory: PathBuf,
    /// The size of the first files. Later files grow with the retained data.
    pub min_file_size_bytes: u64,
    pub max_file_size_bytes: u64,
    /// The size of each of two spare files that are used only on a full disk. They take the entries
    /// that are in flight then, and leave the rest to elections. 0 means no such files.
    pub reserve_file_size_bytes: u64,
    /// Past this size [`Wal::list_groups_to_checkpoint`] names the groups that pin the oldest
    /// file. Lowered to a quarter of the usable space on a small disk.
    pub max_retained_bytes: u64,
    /// The limit on the frames in flight after [`Wal::allow_concurrent_writes`]. More than two cost CPU
    /// time and gain nothing; see `journal/concurrent-wal-writes.md`.
    pub max_pending_frame_count: usize,
    /// Whether a new WAL first writes files for `max_retained_bytes`, so that no early commit waits for file system
    /// metadata. Off, because that takes seconds and a gigabyte. It is for `low_latency`; see `journal/data-path.md`.
    pub starts_prewritten: bool,
    /// The time between the verifications of two files.
    pub scrub_interval: Duration,
}

impl WalConfig {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            min_file_size_bytes: 1 << 20,
            max_file_size_bytes: 64 << 20,
            reserve_file_size_bytes: 32 << 20,
            max_retained_bytes: 1 << 30,
            max_pending_frame_count: 2,
            starts_prewritten: false,
            scrub_interval: Duration::from_secs(30),
        }
    }
}

/// A Raft entry. The WAL does not interpret `kind` or `data`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: LogIndex,
    pub term: Term,
    /// Opaque to the WAL.
    pub kind: u8,
    pub data: Bytes,
}

/// One change to a group's durable Raft state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Contiguous entries. They replace all entries from the first one's index on, and all earlier
    /// entries too if they would leave a gap.
    Entries { group: GroupId, entries: Vec<Entry> },
    /// Replaces the group's opaque hard state.
    HardState { group: GroupId, state: Bytes },
    /// Drops the group's entries and keeps its hard state.
    DiscardEntries { group: GroupId },
    /// Drops the group's entries and hard state.
    RemoveGroup { group: GroupId },
}

impl Record {
    fn estimate_size_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 16;
        let content_bytes = match self {
            Self::Entries { entries, .. } => {
                entries.iter().map(|entry| entry.data.len() + OVERHEAD_BYTES).sum()
            }
            Self::HardState { state, .. } => state.len(),
            Self::DiscardEntries { .. } | Self::RemoveGroup { .. } => 0,
        };
        content_bytes + OVERHEAD_BYTES
    }
}

/// Identifies a submitted batch. Batches become durable in ticket order; the first ticket is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// What the WAL holds for one group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveredGroup {
    pub hard_state: Option<Bytes>,
    /// Contiguous. Can start with entries that were already released.
    pub entries: Vec<Entry>,
}

/// The content of a WAL when it was opened.
#[derive(Debug, Default)]
pub struct Recovery {
    pub groups: BTreeMap<GroupId, RecoveredGroup>,
    /// An invalid frame and its successors have been dropped. Either it was torn and none was
    /// acknowledged, or it was damaged later, so the disk alone cannot prove itself current.
    pub has_ambiguous_tail: bool,
}

/// Why the WAL cannot be opened or written.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WalError {
    #[error("WAL I/O failed on {path}: {cause}")]
    Io { path: PathBuf, cause: Arc<io::Error> },
    #[error("the WAL is corrupt at {path}: {detail}")]
    Corrupt { path: PathBuf, detail: String },
    #[error(
        "{path} has WAL format version {version}, and this build reads versions up to \
         {WAL_FORMAT_VERSION}; run the release that wrote it"
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
}

/// Returns a function that attaches `path` to an I/O error.
fn attach_path(path: &Path) -> impl Fn(io::Error) -> WalError + '_ {
    move |cause| WalError::Io { path: path.into(), cause: Arc::new(cause) }
}

/// Lock order: `pipeline` or `schedule`, then `queue` or `index`. Only `pipeline` is held during I/O,
/// and only while a file grows.
struct Shared {
    config: WalConfig,
    file_system: Arc<dyn FileSystem>,
    /// In every frame header, so that a payload cannot imitate a frame.
    salt: u64,
    pipeline: Mutex<Pipeline>,
    queue: Mutex<Queue>,
    index: Mutex<Index>,
    schedule: Mutex<Schedule>,
    durable_ticket: AtomicU64,
    /// Set when the spare files have changed, to start maintenance before its next deadline.
    has_pool_work: AtomicBool,
    /// Whether the reserve lacks a file, for which the disk has no space. Changed under the lock of `index`.
    is_reserve_short: AtomicBool,
    failure: OnceLock<WalError>,
}

/// A handle to a node's WAL. Clones share it.
#[derive(Clone)]
pub struct Wal(Arc<Shared>);

impl Wal {
    /// Recovers the WAL in `config.directory`, or creates an empty one. `seed` must be
    /// unpredictable to clients. Blocks.
    pub fn open(
        config: WalConfig,
        file_system: Arc<dyn FileSystem>,
        seed: u64,
    ) -> Result<(Self, Recovery), WalError> {
        let (shared, recovery) = recovery::recover_wal(config, file_system, seed)?;
        Ok((Self(Arc::new(shared)), recovery))
    }

    /// Returns the paths of the WAL's files in `directory`.
    pub fn list_files(
        directory: &Path,
        file_system: &dyn FileSystem,
    ) -> Result<Vec<PathBuf>, WalError> {
        Ok(recovery::list_wal_files(directory, file_system)?
            .into_iter()
            .map(|(_, path)| path)
            .collect())
    }

    /// Durably deletes a WAL, so that [`Self::open`] creates an empty one. An interrupted
    /// call can leave a WAL that looks like an older image of itself.
    pub fn discard(directory: &Path, file_system: &dyn FileSystem) -> Result<(), WalError> {
        for path in Self::list_files(directory, file_system)? {
            file_system.remove_file(&path).map_err(attach_path(&path))?;
        }
        file_system.sync_directory(directory).map_err(attach_path(directory))
    }

    /// Creates one lane's writer. `executor` runs the writes and wakes the lane.
    pub fn create_writer(&self, executor: Arc<dyn Executor>) -> WalWriter {
        WalWriter::new(self.0.clone(), executor)
    }

    /// Lets several frames be in flight from now on. Releases up to 0.4 cannot read those frames.
    pub fn allow_concurrent_writes(&self) {
        self.0.queue.lock().max_pending_count = Some(self.0.config.max_pending_frame_count);
    }

    /// Declares that a durable checkpoint covers the group's entries up to `through_index`. Must
    /// be repeated after each recovery.
    pub fn release(&self, group: GroupId, through_index: LogIndex) {
        self.0.index.lock().release_entries(group, through_index);
    }

    /// Makes the WAL erase released entries before they are this old.
    pub fn set_audit_horizon(&self, audit_horizon: Duration) {
        self.0.schedule.lock().audit_horizon = Some(audit_horizon);
    }

    /// Returns the groups that should checkpoint and release up to the given index, because the
    /// WAL is too large or holds a damaged or expired file. Empty otherwise.
    pub fn list_groups_to_checkpoint(&self) -> Vec<(GroupId, LogIndex)> {
        self.0.index.lock().list_groups_to_checkpoint(self.0.config.max_retained_bytes)
    }

    /// Returns the groups that should submit their unreleased entries again, because no checkpoint may
    /// succeed. That frees the reserve from frames that are mostly padding, or lets an expired file go.
    pub fn list_groups_to_rewrite(&self, is_disk_full: bool) -> Vec<GroupId> {
        if !is_disk_full || self.0.queue.lock().is_waiting_for_space {
            return Vec::new();
        }
        let index = self.0.index.lock();
        let is_needed = self.is_reserve_short() || index.expired_sequence.is_some();
        if is_needed { index.list_groups_to_rewrite() } else { Vec::new() }
    }

    /// Returns whether a full disk has forced the WAL onto its last files. Callers then refuse
    /// new inputs. Once the reserve is used up, batches wait for space.
    pub fn is_out_of_space(&self) -> bool {
        let lacks_spares = self.0.index.lock().lacks_spares;
        lacks_spares || self.is_reserve_short() || self.0.queue.lock().is_waiting_for_space
    }

    /// Returns the most urgent cause of [`Self::is_out_of_space`], and takes no lock.
    pub fn is_reserve_short(&self) -> bool {
        self.0.is_reserve_short.load(Ordering::Relaxed)
    }
}
