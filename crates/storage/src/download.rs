//! Receives the files that a checkpoint transfer lacks, and continues those of earlier transfers.
//!
//! Each file is staged under its hash. Only when all have arrived do they get the names by which
//! the new manifest references them.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    path::Path,
    sync::Arc,
};

use crate::{
    PieceId, StorageError,
    file::{Directory, FileKind, FileWriter, PIECE_SIZE_BYTES, StagedState, Staging, StoredFile},
};

/// Names the sender in errors about what it sent.
pub(crate) const PEER_PATH: &str = "the peer's checkpoint";

pub(crate) const RECEIVED_DAMAGE: &str = "the only available copy was damaged on its peer";

/// What an import needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportStep {
    /// A call of [`crate::CheckpointImport::read_staged_files`], which reads up to `size_bytes`.
    ReadStagedFiles {
        size_bytes: u64,
    },
    /// A call of [`crate::CheckpointImport::write_piece`].
    WritePiece {
        piece: PieceId,
        size_bytes: u64,
    },
    Complete,
}

struct IncomingFile {
    /// In the sender's manifest.
    file_index: u32,
    file: Arc<StoredFile>,
    /// The number of earlier incoming files with the same hash.
    copy_index: usize,
    is_damaged_on_sender: bool,
}

impl IncomingFile {
    fn format_name(&self, state: StagedState) -> String {
        state.format_name(self.file.hash, self.copy_index)
    }

    fn count_pieces(&self) -> u32 {
        self.file.size_bytes.div_ceil(PIECE_SIZE_BYTES).max(1) as u32
    }
}

pub(crate) struct Download {
    directory: Arc<Directory>,
    /// `None` once the download is complete or has failed.
    staging: Option<Staging>,
    has_listed_staged_files: bool,
    missing_files: VecDeque<IncomingFile>,
    verified_files: Vec<IncomingFile>,
    /// Writes the first missing file.
    writer: Option<FileWriter>,
    next_piece_index: u32,
    /// The pieces of the first missing file that an earlier transfer has written.
    staged_piece_count: u32,
    pub accepts_damage: bool,
}

impl Download {
    /// `files` have their indexes in the manifest. Fails while an earlier download exists, which
    /// can be in a running job.
    pub fn new(
        directory: &Arc<Directory>,
        files: Vec<(u32, Arc<StoredFile>)>,
        damaged_hashes: &[u128],
    ) -> Result<Self, StorageError> {
        let staging = Staging::try_lock(directory).ok_or_else(|| {
            let error = io::Error::other("an earlier transfer is still writing");
            StorageError::wrap_io("stage files in", &directory.path)(error)
        })?;
        let mut copy_counts = BTreeMap::new();
        let missing_files = files.into_iter().map(|(file_index, file)| IncomingFile {
            file_index,
            copy_index: *copy_counts.entry(file.hash).and_modify(|count| *count += 1).or_insert(0),
            is_damaged_on_sender: damaged_hashes.contains(&file.hash),
            file,
        });
        Ok(Self {
            directory: directory.clone(),
            staging: (missing_files.len() > 0 || directory.has_staged_files()).then_some(staging),
            has_listed_staged_files: !directory.has_staged_files(),
            missing_files: missing_files.collect(),
            verified_files: Vec::new(),
            writer: None,
            next_piece_index: 0,
            staged_piece_count: 0,
            accepts_damage: false,
        })
    }

    pub fn get_next_step(&self) -> ImportStep {
        if !self.has_listed_staged_files {
            return ImportStep::ReadStagedFiles { size_bytes: 0 };
        } else if self.next_piece_index < self.staged_piece_count {
            return ImportStep::ReadStagedFiles { size_bytes: PIECE_SIZE_BYTES };
        }
        let Some(IncomingFile { file_index, file, .. }) = self.missing_files.front() else {
            return ImportStep::Complete;
        };
        let offset = u64::from(self.next_piece_index) * PIECE_SIZE_BYTES;
        ImportStep::WritePiece {
            piece: PieceId { file_index: *file_index, piece_index: self.next_piece_index },
            size_bytes: PIECE_SIZE_BYTES.min(file.size_bytes - offset),
        }
    }

    pub fn read_staged_files(&mut self) -> Result<(), StorageError> {
        self.run_step(|download, staging| {
            if !std::mem::replace(&mut download.has_listed_staged_files, true) {
                return download.adopt_staged_files(staging);
            }
            let writer = download.writer.as_mut().expect("a partial file is open");
            writer.skip_written_bytes(PIECE_SIZE_BYTES as usize)?;
            download.next_piece_index += 1;
            Ok(())
        })
    }

    pub fn write_piece(&mut self, piece: PieceId, data: &[u8]) -> Result<(), StorageError> {
        self.run_step(|download, staging| {
            let size_bytes = data.len() as u64;
            if download.get_next_step() != (ImportStep::WritePiece { piece, size_bytes }) {
                return Err(create_piece_error(piece));
            }
            download.append_piece(staging, data)
        })
    }

    /// Runs `step`, and gives the files their final names if none is missing afterward.
    fn run_step(
        &mut self,
        step: impl FnOnce(&mut Self, &Staging) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let staging = self.staging.take().expect("the download is neither complete nor failed");
        let result = step(self, &staging).and_then(|()| match self.missing_files.is_empty() {
            true => self.unstage_files(&staging),
            false => Ok(()),
        });
        match &result {
            Ok(()) if !self.missing_files.is_empty() => self.staging = Some(staging),
            // The WAL and the other groups need the space more.
            Err(StorageError::Io { source, .. }) if source.kind() == io::ErrorKind::StorageFull => {
                staging.discard_all_files()?;
            }
            Err(_) if self.writer.is_some() && self.next_piece_index < self.staged_piece_count => {
                staging.discard_file(&self.missing_files[0].format_name(StagedState::Partial))?;
            }
            _ => {}
        }
        result
    }

    fn unstage_files(&self, staging: &Staging) -> Result<(), StorageError> {
        for incoming in &self.verified_files {
            let name = incoming.format_name(StagedState::Verified);
            staging.rename_file(&name, incoming.file.get_path())?;
        }
        self.directory.set_has_staged_files(false);
        Ok(())
    }

    /// Keeps the verified files and one partial file that this download needs, and discards the others.
    fn adopt_staged_files(&mut self, staging: &Staging) -> Result<(), StorageError> {
        let mut names = staging.list_names()?;
        for incoming in std::mem::take(&mut self.missing_files) {
            let [partial_name, verified_name] = [StagedState::Partial, StagedState::Verified]
                .map(|state| incoming.format_name(state));
            let read_size_bytes = |name| staging.read_size_bytes(names.get(name)?);
            let partial_piece_count = (read_size_bytes(&partial_name).unwrap_or(0)
                / PIECE_SIZE_BYTES)
                .min(u64::from(incoming.count_pieces()) - 1);
            if read_size_bytes(&verified_name) == Some(incoming.file.size_bytes) {
                names.remove(&verified_name);
                self.verified_files.push(incoming);
            // Damage in a staged prefix could not be told from the sender's, and would be accepted.
            } else if partial_piece_count > 0 && self.writer.is_none() && !self.accepts_damage {
                names.remove(&partial_name);
                let path = staging.get_path(&partial_name);
                self.writer = Some(FileWriter::reopen(&self.directory, path)?);
                self.staged_piece_count = partial_piece_count as u32;
                self.missing_files.push_front(incoming);
            } else {
                self.missing_files.push_back(incoming);
            }
        }
        names.iter().try_for_each(|name| staging.discard_file(name))
    }

    fn append_piece(&mut self, staging: &Staging, data: &[u8]) -> Result<(), StorageError> {
        let incoming = &self.missing_files[0];
        let (file, name) = (&incoming.file, incoming.format_name(StagedState::Partial));
        // A workload run is read whole, and its sender rewrites it from memory.
        let accepts_damage = self.accepts_damage && file.kind != FileKind::Workloads;
        let reason = format!("file hash mismatch: file_index={}", incoming.file_index);
        if incoming.is_damaged_on_sender && !accepts_damage {
            return Err(StorageError::new_corrupt(Path::new(PEER_PATH), reason));
        }
        self.directory.set_has_staged_files(true);
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => FileWriter::create(&self.directory, staging.get_path(&name))?,
        };
        writer.write_bytes(data)?;
        self.next_piece_index += 1;
        if self.next_piece_index < incoming.count_pieces() {
            self.writer = Some(writer);
            return Ok(());
        }
        let is_intact = writer.finish()? == (file.size_bytes, file.hash);
        if is_intact {
            let verified_name = incoming.format_name(StagedState::Verified);
            staging.rename_file(&name, staging.get_path(&verified_name))?;
        } else if accepts_damage {
            staging.rename_file(&name, file.get_path())?;
            drop(file.report_damage(RECEIVED_DAMAGE));
        } else {
            staging.discard_file(&name)?;
            return Err(match self.staged_piece_count {
                0 => StorageError::new_corrupt(Path::new(PEER_PATH), reason),
                // The damage can be in the prefix, so it is not attributed to this sender.
                _ => StorageError::wrap_io("continue", &staging.get_path(&name))(io::Error::other(
                    reason,
                )),
            });
        }
        self.verified_files.extend(self.missing_files.pop_front().filter(|_| is_intact));
        (self.next_piece_index, self.staged_piece_count) = (0, 0);
        Ok(())
    }
}

pub(crate) fn create_piece_error(piece: PieceId) -> StorageError {
    StorageError::new_corrupt(Path::new(PEER_PATH), format!("unexpected piece {piece:?}"))
}
