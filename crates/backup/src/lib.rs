//! The continuous backup of a group to the archive, and the reads of a restore.
//!
//! ```text
//! clusters/N                                   the id of each cluster that uses the URL
//! CLUSTER_ID/backup/cluster                    the shard count, and the source of a restore
//! CLUSTER_ID/backup/blobs/DIGEST               a blob that any group names
//! CLUSTER_ID/backup/GROUP/batches/N            committed entries, and the checkpoint they follow
//! CLUSTER_ID/backup/GROUP/checkpoints/N        a manifest, and the object of each of its files
//! CLUSTER_ID/backup/GROUP/files/TIME-N-HASH    a file that checkpoint N was the first to name
//! CLUSTER_ID/backup/GROUP/index-0, index-1     where the batches start, and a recent one
//! CLUSTER_ID/backup/GROUP/pins                 the expired segments that checkpoints name
//! CLUSTER_ID/backup/GROUP/progress             the position of the verification and the scrub
//! ```
//!
//! It reads a store only through [`tailfold_storage::DurableCheckpoint`], and creates one only through
//! `GroupStore::open_backup`. A store consults it through [`tailfold_storage::BackupContents`].
//!
//! # Invariants
//!
//! - Batches and checkpoints are numbered densely and are created only if absent. Two leaders
//!   therefore never overwrite each other, and a reader finds the last one without a listing.
//! - A checkpoint is written before its files, so every file has a checkpoint that deletes it. A
//!   batch names a checkpoint only after all its files exist.
//! - A batch follows every blob that its entries or its checkpoint name. No blob is deleted.
//! - The checkpoints that name an object under `files/` are consecutive.
//! - A checkpoint lists every inherited object of its predecessor until its copy is proven. The
//!   latest one therefore shows whether any needs the source of a restore.
//! - A final segment has its name in the archive, and the store deletes it after a trim.

mod batch;
mod blobs;
mod catalog;
mod chain;
mod checkpoint;
mod common_period;
mod entry_buffer;
mod expiry;
mod inherited;
mod maintainer;
mod node;
mod object;
mod pins;
mod probe;
mod progress;
mod reader;
mod restore;
mod setup;
mod shared_end;
mod uploader;
mod verifier;

pub use self::{
    batch::StampedEntry,
    catalog::{Registration, SelectedSource, select_source},
    node::NodeBackup,
    probe::ArchiveProbe,
    restore::{GroupRestore, RestoreError, RestorePlan, restore_groups},
    setup::{NodeArchives, list_backed_up_groups, open_sources},
    uploader::{BackupActions, BackupTick, GroupBackup},
};

#[cfg(test)]
mod fuzz;
