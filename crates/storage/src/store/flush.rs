//! Writes a sealed memtable as a segment, a key run, a workload run and blobs.

use std::sync::Arc;

use tailfold_protocol::{LogIndex, legal_hold::HoldStarts, version::FormatVersion};

use super::policy::select_flushed_stage;
use crate::{
    Checkpoint, StorageError,
    file::{Directory, FileKind, FileWriter},
    keys::KeyRun,
    manifest::{Blob, Manifest, Times},
    memtable::Memtable,
    record::Tails,
    segment::{Extent, Segment, SegmentTails, SegmentWriter, apply_tail_changes, write_memtable},
    workloads::WorkloadRun,
};

pub(super) struct SealedMemtable {
    pub memtable: Memtable,
    /// The index after the previous checkpoint.
    pub first_index: LogIndex,
    pub checkpoint: Checkpoint,
    pub times: Times,
    pub holds: Arc<HoldStarts>,
    pub version: FormatVersion,
    /// Whether its workload run replaces all earlier ones.
    pub has_all_rows: bool,
    /// See [`WorkloadRun::erases_rows`].
    pub erases_rows: bool,
}

pub(super) struct FlushedFiles {
    segment: Option<Segment>,
    key_run: Option<KeyRun>,
    blobs: Vec<Blob>,
    workload_run: Option<WorkloadRun>,
    /// The value of `Manifest::tails`.
    all_tails: Vec<Tails>,
    pub changed_tails: Vec<(u32, Tails)>,
}

impl SealedMemtable {
    /// `previous` is the manifest of the previous checkpoint.
    pub fn write_files(
        &self,
        directory: &Arc<Directory>,
        previous: &Manifest,
    ) -> Result<FlushedFiles, StorageError> {
        let memtable = &self.memtable;
        let first_index = self.first_index;
        let last_index = self.checkpoint.index;
        let rows = memtable.list_rows();
        let changed_tails: Vec<_> = rows.iter().map(|row| (row.workload, row.tails)).collect();
        let (is_incremental, mut all_tails) = (self.version >= FormatVersion::V2, Vec::new());
        let tails = if is_incremental {
            SegmentTails::Changed(&changed_tails)
        } else {
            all_tails.extend_from_slice(&previous.tails);
            apply_tail_changes(&mut all_tails, &changed_tails);
            SegmentTails::All(&all_tails)
        };
        let auxiliary_rows = memtable.list_auxiliary_rows();
        let has_workload_run = is_incremental && rows.len() + auxiliary_rows.len() > 0;
        let write_workloads = || {
            let first_index = if self.has_all_rows { LogIndex(1) } else { first_index };
            WorkloadRun::write_run(directory, (first_index, last_index), |write_row| {
                rows.into_iter().chain(auxiliary_rows).try_for_each(write_row)
            })
        };
        let write_segment = || {
            let previous_history_bytes =
                previous.segments.last().map_or(0, |last| last.extent.history_bytes);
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
            let previous_time = previous.checkpoint.as_ref().map(|_| previous.times.shard_time);
            let stage =
                select_flushed_stage(&directory.storage, self.version, previous_time, &self.times);
            SegmentWriter::write_segment(directory, extent, stage, tails, |writer| {
                write_memtable(writer, memtable, directory.storage.config.output_table_size_bytes)
            })
        };
        let write_keys = || {
            KeyRun::write_keys(directory, &memtable.keys, (first_index, last_index), self.version)
        };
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
            workload_run: has_workload_run.then(write_workloads).transpose()?,
            all_tails,
            changed_tails,
        })
    }

    /// Advances `manifest` to this checkpoint.
    pub fn extend_manifest(&self, manifest: &mut Manifest, files: FlushedFiles) {
        assert_eq!(self.first_index, manifest.get_index() + 1, "checkpoints are flushed in order");
        let first_sequence = self.memtable.get_output_range().start;
        assert_eq!(first_sequence, manifest.get_output_tail(), "output sequences are dense");
        manifest.checkpoint = Some(self.checkpoint.clone());
        manifest.times = self.times;
        manifest.holds = self.holds.clone();
        manifest.version = self.version;
        manifest.tails = Arc::new(files.all_tails);
        if self.has_all_rows {
            manifest.workload_runs.clear();
        }
        if let Some(mut run) = files.workload_run {
            run.erases_rows = self.erases_rows;
            manifest.workload_runs.push(run);
        }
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
