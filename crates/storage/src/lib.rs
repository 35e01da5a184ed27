//! The durable state of a log node: one write-ahead log ([`wal`]) and a [`GroupStore`] for each
//! replicated group. All I/O goes through [`fs::FileSystem`] and [`Archive`].

mod archive;
mod blob_store;
mod cache;
mod concurrency;
mod config;
mod download;
mod error;
mod file;
pub mod fs;
mod inspect;
mod job_pacing;
mod keys;
mod manifest;
mod manual_executor;
mod memtable;
mod node;
mod pool;
mod query;
mod quota;
mod record;
mod record_sources;
mod segment;
mod slots;
mod space_reserve;
mod store;
mod tail_table;
pub mod wal;
mod workloads;

pub use archive::{
    Archive, ArchiveLocation, ArchiveOpener, BackupContents, MemoryArchive, OBJECT_PIECE_BYTES,
    ObjectStores, ObjectUpdate, PartChecksums, SourceArchive, Sources,
};
pub use blob_store::{BLOB_DIRECTORY, BlobHandle, BlobStore, get_blob_object_name};
pub use concurrency::{map_concurrently, visit_concurrently};
pub use config::StoreConfig;
pub use download::ImportStep;
pub use error::StorageError;
pub use file::STORE_FORMAT_VERSION;
pub use inspect::{FileReport, StoreReport, inspect_store, read_stored_checkpoint};
pub use job_pacing::{JobClock, JobPacing};
pub use keys::KeyRecord;
pub use manifest::{Checkpoint, ExpiredObject};
pub use manual_executor::ManualExecutor;
pub use node::Storage;
pub use query::{
    Expiry, MAX_READ_BYTES, MAX_SEQUENCE_READ_BYTES, Query, ReadResult, SequencedOutput,
    SequencedOutputBatch,
};
pub use segment::{ReadGuard, RetentionDecoder, WorkloadRetention};
pub use store::{
    CheckpointExport, CheckpointFile, CheckpointImport, DurableCheckpoint, GroupStore, KeyFiles,
    KeySearch, LoadedImport, PieceId, ReadPlan, SegmentObject,
};
pub use workloads::{FIRST_AUXILIARY_ROW, WorkloadVisitor};
