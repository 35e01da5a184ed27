//! Copies a checkpoint between replicas, for catch-up and for repair.
//!
//! The receiver requests the pieces of each file that it does not hold intact, and verifies each
//! file against the hash in the sender's manifest. Its own manifest changes only at the end.
//! The received files outlast an interrupted transfer; see `download.rs`.
//!
//! A replica that finds no intact source can accept damaged files, whose intact blocks stay readable.
//! It marks them for repair, and keeps the segments that they replace until then.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    GroupStore,
    repair::{replace_history, replace_prefix},
};
use crate::{
    Checkpoint, ImportStep, StorageError, WorkloadVisitor,
    download::{Download, PEER_PATH, create_piece_error},
    file::{FileReader, FileVerifier, PIECE_SIZE_BYTES},
    fs::WriteMode,
    manifest::{Manifest, ReceivedDamage},
    memtable::Memtable,
    segment::{Segment, count_bases},
    tail_table::TailTable,
};

/// One piece of a file of a checkpoint. `file_index` is the file's position in the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceId {
    pub file_index: u32,
    pub piece_index: u32,
}

/// The sender's side of a transfer. Its files are not deleted while it exists. Cheap to clone.
#[derive(Clone)]
pub struct CheckpointExport {
    manifest: Arc<Manifest>,
    /// The piece that continues a sequential read, and the hash of the file's earlier pieces.
    verification: Arc<Mutex<Option<(PieceId, FileVerifier)>>>,
}

impl CheckpointExport {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        get_checkpoint(&self.manifest)
    }

    /// The encoding names every file that is known to be damaged.
    pub fn encode_manifest(&self) -> Vec<u8> {
        let damaged = self
            .manifest
            .list_files()
            .filter(|file| file.get_damage().is_some() && !file.is_object_missing());
        let file_hashes = damaged.map(|file| file.hash).collect();
        let received_damage = ReceivedDamage { file_hashes, replaced_segments: Vec::new() };
        Manifest { received_damage, ..Manifest::clone(&self.manifest) }.encode()
    }

    /// Returns 0 for a piece that does not exist.
    pub fn get_piece_size_bytes(&self, piece: PieceId) -> u64 {
        let offset = u64::from(piece.piece_index) * PIECE_SIZE_BYTES;
        let file = self.manifest.list_files().nth(piece.file_index as usize);
        file.map_or(0, |file| file.size_bytes.saturating_sub(offset).min(PIECE_SIZE_BYTES))
    }

    /// Returns a piece of at most 1 MiB. Blocks. A file that is read in order is also verified, so
    /// that the sender learns of its own damage. A damaged piece is returned as it is, and an unreadable one as zeros.
    pub fn read_piece(&self, piece: PieceId) -> Result<Bytes, StorageError> {
        let offset = u64::from(piece.piece_index) * PIECE_SIZE_BYTES;
        let file = self.manifest.list_files().nth(piece.file_index as usize);
        let file = file
            .filter(|file| offset < file.size_bytes)
            .ok_or_else(|| create_piece_error(piece))?;
        let continued = self.verification.lock().take_if(|(expected, _)| *expected == piece);
        let verifier = continued.map(|(_, verifier)| verifier);
        if let Some(mut verifier) = verifier.or_else(|| (offset == 0).then(FileVerifier::default)) {
            match verifier.verify_piece(file, Bytes::copy_from_slice) {
                Err(StorageError::Corrupt { .. }) => {}
                result => {
                    let next_piece = PieceId { piece_index: piece.piece_index + 1, ..piece };
                    return result
                        .inspect(|_| *self.verification.lock() = Some((next_piece, verifier)));
                }
            }
        }
        match FileReader::new(file, WriteMode::Direct).read_piece(offset) {
            Err(StorageError::Corrupt { .. }) => {
                Ok(vec![0; PIECE_SIZE_BYTES.min(file.size_bytes - offset) as usize].into())
            }
            result => result.map(Bytes::copy_from_slice),
        }
    }
}

/// The receiver's side of a transfer. Dropping a complete one deletes the received files.
pub struct CheckpointImport {
    /// The sender's manifest with local file ids.
    manifest: Manifest,
    download: Download,
}

/// A complete import whose workload table has been read.
pub struct LoadedImport {
    import: CheckpointImport,
    tails: TailTable,
}

impl LoadedImport {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        self.import.get_checkpoint()
    }
}

impl CheckpointImport {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        get_checkpoint(&self.manifest)
    }

    /// Makes the import keep files that are damaged on the sender.
    pub fn accept_damage(&mut self) {
        self.download.accepts_damage = true;
    }

    pub fn get_next_step(&self) -> ImportStep {
        self.download.get_next_step()
    }

    /// Reads a part of what earlier transfers have received. Blocks. After an error, drop the import.
    pub fn read_staged_files(&mut self) -> Result<(), StorageError> {
        self.download.read_staged_files()
    }

    /// Writes the piece that [`Self::get_next_step`] names. Blocks. After an error, drop the import.
    pub fn write_piece(&mut self, piece: PieceId, data: &[u8]) -> Result<(), StorageError> {
        self.download.write_piece(piece, data)
    }

    /// Passes the workloads of a complete import to `visit`. Blocks.
    pub fn load_workloads(
        self,
        visit: &mut WorkloadVisitor<'_>,
    ) -> Result<LoadedImport, StorageError> {
        assert_eq!(self.get_next_step(), ImportStep::Complete);
        Ok(LoadedImport { tails: self.manifest.load_workloads(visit)?, import: self })
    }

    pub(super) fn into_manifest(mut self, local: &Manifest) -> Manifest {
        assert_eq!(self.get_next_step(), ImportStep::Complete);
        self.keep_local_base(local);
        self.manifest.remote_files.clone_from(&local.remote_files);
        self.manifest.received_damage = Default::default();
        self.manifest
    }

    /// Replaces archived segments that `local` has trimmed with its base segment. Their objects can
    /// be deleted already, and the base cannot be rebuilt without them.
    fn keep_local_base(&mut self, local: &Manifest) -> Option<()> {
        let bases = &local.segments[..count_bases(&local.segments)];
        let is_intact = |segment: &Segment| segment.file.get_damage().is_none();
        let base =
            bases.last().filter(|_| bases.iter().chain(&local.held_segments).all(is_intact))?;
        let get_end = |Segment { extent, .. }: &Segment| {
            (extent.last_index, extent.sealed_at, extent.history_bytes)
        };
        let segments = &mut self.manifest.segments;
        let last = segments.iter().position(|segment| get_end(segment) == get_end(base))?;
        segments[..=last].iter().any(Segment::is_archived).then_some(())?;
        segments.splice(..=last, bases.iter().cloned());
        self.manifest.held_segments.clone_from(&local.held_segments);
        self.manifest.expired_objects.clone_from(&local.expired_objects);
        Some(())
    }
}

impl GroupStore {
    /// Returns the latest durable checkpoint, if one exists.
    pub fn export_checkpoint(&self) -> Option<CheckpointExport> {
        self.durable_manifest.checkpoint.as_ref()?;
        Some(CheckpointExport {
            manifest: self.durable_manifest.clone(),
            verification: Arc::default(),
        })
    }

    /// Prepares to receive a peer's [`CheckpointExport::encode_manifest`]. Performs no I/O.
    pub fn begin_import(&self, manifest: &[u8]) -> Result<CheckpointImport, StorageError> {
        let path = Path::new(PEER_PATH);
        let mut manifest = Manifest::decode(manifest, path)?;
        if manifest.checkpoint.is_none() {
            return Err(StorageError::new_corrupt(path, "the manifest has no checkpoint"));
        }
        let intact_files = self.manifest.list_files().filter(|file| file.get_damage().is_none());
        let mut local_files: BTreeMap<_, _> = intact_files.map(|file| (file.hash, file)).collect();
        let mut missing_files = Vec::new();
        for (file, file_index) in manifest.list_files_mut().zip(0..) {
            // A file is reused only once, because a manifest must not reference an id twice.
            *file = local_files.remove(&file.hash).cloned().unwrap_or_else(|| {
                let mut local_file = self.directory.allocate_file(file.kind);
                (local_file.size_bytes, local_file.hash) = (file.size_bytes, file.hash);
                let local_file = Arc::new(local_file);
                missing_files.push((file_index, local_file.clone()));
                local_file
            });
        }
        let damaged_hashes = &manifest.received_damage.file_hashes;
        let download = Download::new(&self.directory, missing_files, damaged_hashes)?;
        Ok(CheckpointImport { manifest, download })
    }

    /// Replaces all content with a complete import, which is durable once
    /// [`Self::get_durable_index`] reaches the returned checkpoint's index.
    pub fn install_checkpoint(&mut self, loaded: LoadedImport) -> Checkpoint {
        let mut installed = loaded.import.into_manifest(&self.manifest);
        keep_intact_files(&mut installed, &self.manifest);
        let replaced_tails = std::mem::replace(&mut self.flushed_tails, loaded.tails);
        self.drop_in_background(replaced_tails);
        self.version = installed.version;
        self.sealed.clear();
        self.active =
            Memtable::new(&self.directory.storage.memtable_pools, installed.get_output_tail());
        (self.times, self.holds) = (installed.times, installed.holds.clone());
        self.edit_manifest(|manifest| *manifest = installed);
        self.update_seal_threshold();
        self.scheduler.wake_lane();
        get_checkpoint(&self.manifest).clone()
    }
}

/// Uses the files of `local` instead of damaged ones of `installed` that they cover, and retains its
/// other segments while damage remains.
fn keep_intact_files(installed: &mut Manifest, local: &Manifest) {
    if local.list_files().all(|file| file.get_damage().is_none()) {
        replace_history(installed, local);
        replace_prefix(&mut installed.key_runs, &local.key_runs, local.get_index());
    }
    let damaged = installed.list_files().filter(|file| file.get_damage().is_some());
    let file_hashes = damaged.map(|file| file.hash).collect();
    let file_ids: BTreeSet<_> = installed.list_files().map(|file| file.id).collect();
    let segments = local.received_damage.replaced_segments.iter().chain(local.list_segments());
    let replaced_segments =
        segments.filter(|segment| !file_ids.contains(&segment.file.id)).cloned().collect();
    installed.received_damage = ReceivedDamage { file_hashes, replaced_segments };
}

fn get_checkpoint(manifest: &Manifest) -> &Checkpoint {
    manifest.checkpoint.as_ref().expect("a transferred manifest has a checkpoint")
}
