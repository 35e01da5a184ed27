//! Writes a sealed memtable as a segment, a key run and blobs.

use std::sync::Arc;

use tailfold_protocol::LogIndex;

use super::policy::compute_window_end;
use crate::{
    Checkpoint, StorageError,
    file::{Directory, FileKind, FileWriter},
    keys::KeyRun,
    manifest::{Blob, Manifest, Times},
    memtable::Memtable,
    record::Tails,
    segment::{Extent, Segment, SegmentWriter, Stage, write_memtable},
};

pub(super) struct SealedMemtable {
    pub memtable: Memtable,
    /// The index after the previous checkpoint.
    pub first_index: LogIndex,
    pub checkpoint: Checkpoint,
    pub times: Times,
    pub tails: Arc<Vec<Tails>>,
}

pub(super) struct FlushedFiles {
    segment: Option<Segment>,
    key_run: Option<KeyRun>,
    blobs: Vec<Blob>,
}

impl SealedMemtable {
    /// `previous_history_bytes` is that of the last segment.
    pub fn write_files(
        &self,
        directory: &Arc<Directory>,
        previous_history_bytes: u64,
    ) -> Result<FlushedFiles, StorageError> {
        let memtable = &self.memtable;
        let first_index = self.first_index;
        let last_index = self.checkpoint.index;
        let write_segment = || {
            let (outputs, sealed_at) = (memtable.get_output_range(), self.times.shard_time);
            let (first_sequence, sequence_end) = (outputs.start, outputs.end);
            let history_bytes = previous_history_bytes + memtable.get_size_bytes() as u64;
            let extent = Extent {
                first_index,
                last_index,
                first_sequence,
                sequence_end,
                sealed_at,
                history_bytes,
            };
            let window_end = compute_window_end(&directory.storage, &self.times);
            let stage = Stage::Mergeable { level: 0, window_end };
            SegmentWriter::write_segment(directory, extent, stage, &self.tails, |writer| {
                write_memtable(writer, memtable, directory.storage.config.output_table_size_bytes)
            })
        };
        let write_keys = || KeyRun::write_keys(directory, &memtable.keys, first_index, last_index);
        let blobs = memtable.blobs.iter().map(|(&digest, content)| {
            let (file, content) = FileWriter::write_file(directory, FileKind::Blob, |writer| {
                writer.write_block(content)
            })?;
            Ok(Blob { digest, file, content })
        });
        Ok(FlushedFiles {
            segment: memtable.has_records().then(write_segment).transpose()?,
            key_run: (!memtable.keys.is_empty()).then(write_keys).transpose()?,
            blobs: blobs.collect::<Result<_, StorageError>>()?,
        })
    }

    /// Advances `manifest` to this checkpoint.
    pub fn extend_manifest(&self, manifest: &mut Manifest, files: FlushedFiles) {
        manifest.checkpoint = Some(self.checkpoint.clone());
        manifest.times = self.times;
        manifest.tails = self.tails.clone();
        manifest.segments.extend(files.segment);
        manifest.key_runs.extend(files.key_run);
        // The log is replayed from this checkpoint, so later expiries must not remove a run.
        manifest.key_runs.retain(|run| run.extent.last_time >= self.times.key_expiry);
        for blob in files.blobs {
            if manifest.find_blob(&blob.digest).is_none() {
                manifest.blobs.push(blob);
            }
        }
    }
}
