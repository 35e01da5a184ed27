//! The write-ahead log that all groups of a node share.
//!
//! The log is a sequence of checksummed, block-aligned frames in a pool of pre-written files that
//! are recycled. One frame holds the batches that all lanes submitted during the previous write,
//! and is made durable by one `O_DIRECT | O_DSYNC` write.
//!
//! # Invariants
//!
//! - One frame is in flight at a time, so only the last frame can be torn. An invalid frame that
//!   has a successor is corruption, and recovery never truncates at it.
//! - A block that holds a durable frame is not written again until its file is retired.
//! - The first frame of a file repeats every group's hard state, so only entries pin a file.
//! - A file is retired only after a durable frame says so, so a missing file is detected.
//! - A failed write is fatal and never retried. The exception is a full disk, which only delays
//!   the frame: it is written again in full.

mod commit;
mod frame;
mod index;
mod maintenance;
mod recovery;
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

use self::{
    commit::{Committer, Queue},
    index::Index,
    maintenance::Schedule,
};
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
    /// The size of a spare file that is used only after a write has failed on a full disk. It takes the
    /// entries that are in flight then, and leaves the rest to elections. 0 means no such file.
    pub overflow_file_size_bytes: u64,
    /// Past this size [`Wal::list_groups_to_checkpoint`] names the groups that pin the oldest
    /// file. Lowered to a quarter of the usable space on a small disk.
    pub max_retained_bytes: u64,
    /// The time between the verifications of two files.
    pub scrub_interval: Duration,
}

impl WalConfig {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            min_file_size_bytes: 1 << 20,
            max_file_size_bytes: 64 << 20,
            overflow_file_size_bytes: 32 << 20,
            max_retained_bytes: 1 << 30,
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
    /// The last frame was invalid and has been dropped. Either it was torn and never acknowledged,
    /// or it was damaged after its acknowledgement, so the disk alone cannot prove itself current.
    /// Reported again by each recovery until the next batch is written.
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
        "{path} has WAL format version {version}, and this build reads version \
         {WAL_FORMAT_VERSION}; run the release that wrote it"
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
}

/// Returns a function that attaches `path` to an I/O error.
fn attach_path(path: &Path) -> impl Fn(io::Error) -> WalError + '_ {
    move |cause| WalError::Io { path: path.into(), cause: Arc::new(cause) }
}

/// Lock order: `committer`, then `queue` or `index`. Only `committer` is held during I/O.
struct Shared {
    config: WalConfig,
    file_system: Arc<dyn FileSystem>,
    /// In every frame header, so that a payload cannot imitate a frame.
    salt: u64,
    committer: Mutex<Committer>,
    queue: Mutex<Queue>,
    index: Mutex<Index>,
    schedule: Mutex<Schedule>,
    durable_ticket: AtomicU64,
    /// Set when a spare file was consumed, to start maintenance before its next deadline.
    needs_spare: AtomicBool,
    /// Whether the WAL has used its overflow file and not replaced it, or has started without one and
    /// without space for any file. Changed under the lock of `index`, or during recovery.
    is_overflow_missing: AtomicBool,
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

    /// Returns whether a full disk has forced the WAL onto its reserved files. Callers then refuse
    /// new inputs. Once the reserve is used up, batches wait for space.
    pub fn is_out_of_space(&self) -> bool {
        let is_reserve_short = self.0.index.lock().is_reserve_short;
        is_reserve_short || self.is_overflow_missing() || self.0.queue.lock().is_waiting_for_space
    }

    /// Returns the most urgent cause of [`Self::is_out_of_space`], and takes no lock.
    pub fn is_overflow_missing(&self) -> bool {
        self.0.is_overflow_missing.load(Ordering::Relaxed)
    }
}
