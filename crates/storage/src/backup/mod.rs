//! The continuous backup of a group to the archive, and the reads of a restore.
//!
//! ```text
//! clusters/N                                   the id of each cluster that uses the URL
//! CLUSTER_ID/backup/cluster                    the shard count, and the source of a restore
//! CLUSTER_ID/backup/GROUP/batches/N            committed entries, and the checkpoint they follow
//! CLUSTER_ID/backup/GROUP/checkpoints/N        a manifest, and the object of each of its files
//! CLUSTER_ID/backup/GROUP/files/TIME-N-HASH    a file that checkpoint N was the first to name
//! CLUSTER_ID/backup/GROUP/index-0, index-1     where the batches start, and a recent one
//! CLUSTER_ID/backup/GROUP/pins                 the expired segments that checkpoints name
//! ```
//!
//! # Invariants
//!
//! - Batches and checkpoints are numbered densely and are created only if absent. Two leaders
//!   therefore never overwrite each other, and a reader finds the last one without a listing.
//! - A checkpoint is written before its files, so every file has a checkpoint that deletes it. A
//!   batch names a checkpoint only after all its files exist.
//! - The checkpoints that name an object under `files/` are consecutive.
//! - A final segment has its name in the archive, and the store deletes it after a trim.

mod batch;
mod catalog;
mod chain;
mod checkpoint;
mod entry_buffer;
mod expiry;
mod maintainer;
mod object;
mod pins;
mod restore;
mod sources;
mod uploader;
mod verifier;

pub use self::{
    batch::StampedEntry,
    catalog::select_source,
    restore::{GroupRestore, RestoreError, RestorePlan},
    sources::open_source_archives,
    uploader::{BackupActions, BackupTick, GroupBackup},
};
pub(crate) use self::{
    catalog::Registration,
    chain::Chain,
    sources::{SearchOrder, Sources},
};

#[cfg(test)]
mod fuzz;
