//! `tailfold inspect`: reads a stopped log node's data directory.

use std::{
    fmt::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{anyhow, ensure};
use indicatif::HumanBytes;
use serde::Serialize;
use tailfold_log::{
    DirectoryPair, WAL_DIRECTORY, get_group_directory, list_named_blobs, list_stored_groups,
    list_wal_replicas,
};
use tailfold_protocol::{Digest, GroupId, LogIndex};
use tailfold_storage::{
    BLOB_DIRECTORY, BlobStore, FileReport, StoreReport,
    fs::OsFileSystem,
    inspect_store,
    wal::{WalFileSummary, inspect_wal},
};

use super::inspect_inputs::InputArguments;
use crate::{
    output::{OutputArguments, format_table},
    progress::create_byte_bar,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The `data_dir` of a log node that is not running
    data_directory: PathBuf,
    /// The WAL's directory, if it is no longer where the node last used it
    #[arg(long)]
    wal_dir: Option<PathBuf>,
    /// Inspect only this shard, or `metadata`, and list its files
    #[arg(long)]
    group: Option<String>,
    /// Read every file and compare it with its hash
    #[arg(long)]
    verify: bool,
    #[command(flatten)]
    export: InputArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Default, Serialize)]
struct Report {
    wal_files: Vec<WalFileSummary>,
    /// The last frame of the WAL is torn or damaged.
    has_ambiguous_wal_tail: bool,
    groups: Vec<GroupReport>,
    /// The modules that the groups share.
    blobs: Vec<BlobReport>,
    errors: Vec<String>,
}

#[derive(Serialize)]
struct BlobReport {
    digest: Digest,
    size_bytes: u64,
}

#[derive(Serialize)]
struct GroupReport {
    group: String,
    /// The first and last index of the group's entries in the WAL.
    wal_indexes: Option<(LogIndex, LogIndex)>,
    #[serde(flatten)]
    store: StoreReport,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let data_directory = &arguments.data_directory;
    let mut groups = list_stored_groups(&OsFileSystem, data_directory)
        .map_err(|error| anyhow!("{error}; pass a log node's data_dir"))?;
    let mut report = Report::default();
    let wal_directory = &arguments.wal_dir.unwrap_or_else(|| data_directory.join(WAL_DIRECTORY));
    let pair = DirectoryPair { file_system: &OsFileSystem, data_directory, wal_directory };
    let wal = pair.find_wal().and_then(|path| {
        let wal = inspect_wal(&path, &OsFileSystem)?;
        report.wal_files = wal.files;
        Ok(wal.recovery?)
    });
    let mut recovery =
        wal.map_err(|error| report.errors.push(error.to_string())).unwrap_or_default();
    report.has_ambiguous_wal_tail = recovery.has_ambiguous_tail;
    if report.errors.is_empty() && report.wal_files.is_empty() && !groups.is_empty() {
        report.errors.push("the WAL has no files".into());
    }
    for (group, is_removed) in list_wal_replicas(&recovery)? {
        let path = get_group_directory(data_directory, group);
        if is_removed {
            // The directory of a removed replica remains.
            groups.retain(|stored| *stored != group);
        } else if arguments.group.is_none() && !path.exists() {
            report.errors.push(format!("{} is missing", path.display()));
        }
    }
    let groups = select_groups(data_directory, groups, arguments.group.as_deref())?;
    if let Some(app_name) = &arguments.export.inputs {
        let add_entries =
            |(group, _)| (group, recovery.groups.remove(&group).unwrap_or_default().entries);
        let groups = groups.into_iter().map(add_entries);
        report.errors.extend(arguments.export.print_inputs(data_directory, app_name, groups)?);
        ensure!(report.errors.is_empty(), "inputs are omitted: {}", report.errors.join("; "));
        return Ok(());
    }

    let progress = create_byte_bar("Inspecting", None);
    for (group, name) in groups {
        let path = get_group_directory(data_directory, group);
        match inspect_store(Arc::new(OsFileSystem), &path, group, arguments.verify, |size_bytes| {
            progress.inc(size_bytes)
        }) {
            Ok(store) => {
                let entries = recovery.groups.get(&group).map_or(&[][..], |group| &group.entries);
                let wal_indexes = entries
                    .first()
                    .zip(entries.last())
                    .map(|(first, last)| (first.index, last.index));
                report.errors.extend(store.files.iter().filter_map(|file| file.error.clone()));
                report.groups.push(GroupReport { group: name, wal_indexes, store });
            }
            Err(error) => report.errors.push(error.to_string()),
        }
    }
    let blobs =
        BlobStore::new(Arc::new(OsFileSystem), &data_directory.join(BLOB_DIRECTORY), Vec::new());
    for digest in list_named_blobs(&OsFileSystem, data_directory, &recovery)? {
        match inspect_blob(&blobs, digest, arguments.verify) {
            Ok(blob) => report.blobs.push(blob),
            Err(error) => report.errors.push(error.to_string()),
        }
    }
    progress.finish_and_clear();

    arguments
        .output
        .print_result(&report, |report| format_report(report, arguments.group.is_some()))?;
    ensure!(
        report.errors.is_empty(),
        "the data directory is damaged: error_count={}; start the node, and it repairs itself from its peers",
        report.errors.len()
    );
    Ok(())
}

fn inspect_blob(
    blobs: &BlobStore,
    digest: Digest,
    should_verify: bool,
) -> anyhow::Result<BlobReport> {
    let path = blobs.get_path(digest);
    let size_bytes =
        path.metadata().map_err(|error| anyhow!("{} is missing: {error}", path.display()))?.len();
    if should_verify {
        blobs.verify_blob(&blobs.acquire_blob(digest, None))?;
    }
    Ok(BlobReport { digest, size_bytes })
}

/// Returns each selected group and the name of its directory.
fn select_groups(
    path: &Path,
    groups: Vec<GroupId>,
    selected_name: Option<&str>,
) -> anyhow::Result<Vec<(GroupId, String)>> {
    let add_name = |group| {
        let directory = get_group_directory(path, group);
        (group, directory.file_name().unwrap_or_default().display().to_string())
    };
    let mut groups: Vec<_> = groups.into_iter().map(add_name).collect();
    groups.sort();
    if let Some(selected_name) = selected_name {
        groups.retain(|(_, name)| name == selected_name);
        ensure!(!groups.is_empty(), "{} has no group {selected_name:?}", path.display());
    }
    Ok(groups)
}

fn format_report(report: &Report, should_list_files: bool) -> String {
    let wal_bytes = report.wal_files.iter().map(|file| file.size_bytes).sum();
    let tail =
        if report.has_ambiguous_wal_tail { "; its last frame is torn or damaged" } else { "" };
    let blob_bytes = HumanBytes(report.blobs.iter().map(|blob| blob.size_bytes).sum());
    let mut text = format!(
        "WAL: {} files, {}{tail}\nShared modules: {} files, {blob_bytes}\n\n",
        report.wal_files.len(),
        HumanBytes(wal_bytes),
        report.blobs.len()
    );
    let header = [
        "GROUP",
        "CHECKPOINT",
        "WAL",
        "FILES",
        "INPUTS",
        "OUTPUTS",
        "SNAPSHOTS",
        "KEYS",
        "LOCAL",
        "ARCHIVED",
    ];
    text += &format_table(header, report.groups.iter().map(format_group));
    if should_list_files {
        let files = report.groups.iter().flat_map(|group| &group.store.files);
        let rows = files.map(|file| {
            let size = HumanBytes(file.size_bytes).to_string();
            [
                file.name.clone(),
                format_indexes(file.indexes),
                file.input_count.to_string(),
                size,
                file.description.clone(),
            ]
        });
        text += "\n";
        text += &format_table(["FILE", "INDEXES", "INPUTS", "SIZE", "CONTENT"], rows);
    }
    for error in &report.errors {
        write!(text, "\n{error}").expect("writing to a String is infallible");
    }
    text
}

fn format_group(GroupReport { group, wal_indexes, store }: &GroupReport) -> [String; 10] {
    let sum = |get_value: fn(&FileReport) -> u64| store.files.iter().map(get_value).sum::<u64>();
    [
        group.clone(),
        store.checkpoint_index.to_string(),
        format_indexes(*wal_indexes),
        store.files.len().to_string(),
        sum(|file| file.input_count).to_string(),
        sum(|file| file.output_count).to_string(),
        sum(|file| file.snapshot_count).to_string(),
        sum(|file| file.key_count).to_string(),
        HumanBytes(sum(|file| file.size_bytes)).to_string(),
        HumanBytes(sum(|file| file.object.as_ref().map_or(0, |(_, size_bytes)| *size_bytes)))
            .to_string(),
    ]
}

fn format_indexes(indexes: Option<(LogIndex, LogIndex)>) -> String {
    indexes.map_or_else(|| "-".to_owned(), |(first, last)| format!("{first}-{last}"))
}
