//! Describes and verifies a store's directory without changing it.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use serde::Serialize;
use tailfold_protocol::{GroupId, LogIndex, Term};

use crate::{
    Storage, StorageError, StoreConfig,
    file::{Directory, FileVerifier, StoredFile, parse_file_id},
    fs::FileSystem,
    manifest::Manifest,
    record::Stream,
    segment::{Access, Segment, SegmentReader, Stage},
};

/// The result of [`inspect_store`].
#[derive(Debug, Serialize)]
pub struct StoreReport {
    pub checkpoint_index: LogIndex,
    pub checkpoint_term: Term,
    pub shard_time: String,
    pub workload_count: usize,
    pub files: Vec<FileReport>,
    /// Files that the next start deletes.
    pub unreferenced_files: Vec<String>,
}

/// One file that a manifest references.
#[derive(Debug, Default, Serialize)]
pub struct FileReport {
    pub name: String,
    pub size_bytes: u64,
    pub hash: String,
    /// The kind of content, and a segment's stage.
    pub description: String,
    /// The first and last log index of a segment or a run.
    pub indexes: Option<(LogIndex, LogIndex)>,
    pub input_count: u64,
    pub output_count: u64,
    pub snapshot_count: u64,
    pub key_count: u64,
    /// The name and size of an archived segment's object.
    pub object: Option<(String, u64)>,
    pub error: Option<String>,
}

/// Reads the manifest in `path` and each segment's root. With `should_verify`, also compares every
/// local file with its hash. Calls `report_progress` with the size of each finished file.
pub fn inspect_store(
    file_system: Arc<dyn FileSystem>,
    path: &Path,
    group: GroupId,
    should_verify: bool,
    mut report_progress: impl FnMut(u64),
) -> Result<StoreReport, StorageError> {
    let names = file_system.list_directory(path).map_err(StorageError::wrap_io("list", path))?;
    let mut names: BTreeSet<_> =
        names.into_iter().filter(|name| parse_file_id(name).is_some()).collect();
    let manifest = Manifest::read(&*file_system, path)?;
    let directory =
        Directory::new(&Storage::new(StoreConfig::default(), file_system), path, group, 0);
    manifest.list_files().for_each(|file| directory.adopt_file(file));

    let key_runs = manifest.key_runs.iter().map(|run| FileReport {
        description: format!("keys until {}", run.extent.last_time),
        indexes: Some((run.extent.first_index, run.extent.last_index)),
        key_count: run.key_count,
        ..FileReport::default()
    });
    let blobs = (manifest.blobs.iter()).map(|blob| FileReport {
        description: format!("module {:.16}", blob.digest),
        ..FileReport::default()
    });
    let workload_runs = manifest.workload_runs.iter().map(|run| FileReport {
        description: format!("{} workloads", run.row_count),
        indexes: Some((run.first_index, run.last_index)),
        ..FileReport::default()
    });
    let segments = manifest.list_segments().map(describe_segment);
    let contents = segments.chain(key_runs).chain(blobs).chain(workload_runs);
    let complete_report = |(mut content, file): (FileReport, &Arc<StoredFile>)| {
        let result = match names.remove(&file.get_name()) {
            true if should_verify => FileVerifier::verify_file(file),
            true => Ok(()),
            false if manifest.find_remote_name(file).is_some() => {
                content.description += ", not yet copied from the backup";
                content.error = None;
                Ok(())
            }
            false => Err(file.report_damage("the file is missing")),
        };
        report_progress(file.size_bytes);
        FileReport {
            name: file.get_name(),
            size_bytes: file.size_bytes,
            hash: format!("{:032x}", file.hash),
            error: result.err().map(|error| error.to_string()).or(content.error),
            ..content
        }
    };
    let files = contents.zip(manifest.list_files()).map(complete_report).collect();
    Ok(StoreReport {
        checkpoint_index: manifest.get_index(),
        checkpoint_term: manifest.checkpoint.as_ref().map_or(Term(0), |checkpoint| checkpoint.term),
        shard_time: manifest.times.shard_time.to_string(),
        workload_count: manifest.count_workloads(),
        files,
        unreferenced_files: names.into_iter().collect(),
    })
}

/// Returns the checkpoint of the manifest in `path`.
pub fn read_stored_checkpoint(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<Option<crate::Checkpoint>, StorageError> {
    Ok(Manifest::read(file_system, path)?.checkpoint)
}

fn describe_segment(segment: &Segment) -> FileReport {
    let root = SegmentReader::new(segment, Access::LocalQuery).read_root();
    let count_records = |stream| {
        root.iter().flat_map(|root| root.list_tables(stream)).map(|table| table.record_count).sum()
    };
    let (stage, object) = match segment.stage {
        Stage::Mergeable { level, .. } => (format!("level {level}"), None),
        Stage::Final => ("final".to_owned(), None),
        Stage::Archived(object) => {
            ("archived".to_owned(), Some((segment.get_object_name(), object.size_bytes)))
        }
        Stage::Base => ("base".to_owned(), None),
    };
    let kind = if segment.held.is_some() { "held " } else { "" };
    FileReport {
        description: format!("{kind}{stage} segment until {}", segment.extent.sealed_at),
        indexes: Some((segment.extent.first_index, segment.extent.last_index)),
        input_count: count_records(Stream::Inputs),
        output_count: count_records(Stream::Outputs),
        snapshot_count: count_records(Stream::Snapshots),
        object,
        error: root.as_ref().err().map(ToString::to_string),
        ..FileReport::default()
    }
}
