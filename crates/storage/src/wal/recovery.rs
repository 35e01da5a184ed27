//! Reading a WAL directory: recovery and offline inspection.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use serde::Serialize;
use tailfold_protocol::GroupId;

use super::{
    Record, RecoveredGroup, Recovery, Shared, WAL_FORMAT_VERSION, WalConfig, WalError, attach_path,
    file::{WalFile, write_zeros},
    frame::{Frame, FrameLabel, Header, SERIAL_FORMAT_VERSION, decode_frames_after},
    index::{Index, RetainedFile},
    maintenance::{Schedule, create_reserve},
    pipeline::Pipeline,
};
use crate::fs::{AlignedBuffer, BLOCK_SIZE_BYTES, FileSystem, WriteMode};

const FILE_EXTENSION: &str = ".wal";
/// A scan uses one thread for this many bytes, up to `MAX_SCAN_THREAD_COUNT`.
const SCAN_BYTES_PER_THREAD: u64 = 16 << 20;
const MAX_SCAN_THREAD_COUNT: u64 = 8;
pub(super) const SCAN_WINDOW_BYTES: u64 = 2 << 20;

/// A file's number is only a name. Its first frame determines its position in the log.
pub(super) fn get_file_path(directory: &Path, file_number: u64) -> PathBuf {
    directory.join(format!("{file_number:08}{FILE_EXTENSION}"))
}

pub(super) fn list_wal_files(
    directory: &Path,
    file_system: &dyn FileSystem,
) -> Result<Vec<(u64, PathBuf)>, WalError> {
    let names = file_system.list_directory(directory).map_err(attach_path(directory))?;
    let parse_name = |name: &String| {
        Some((name.strip_suffix(FILE_EXTENSION)?.parse().ok()?, directory.join(name)))
    };
    Ok(names.iter().filter_map(parse_name).collect())
}

struct ScannedFile {
    file: WalFile,
    first_header: Option<FrameLabel>,
    /// The valid frames at the start of the file. Empty for a retired file.
    frames: Vec<Frame>,
}

/// The files of a directory, in increasing order of their first headers.
struct Scan {
    files: Vec<ScannedFile>,
    salt: Option<u64>,
    last_valid_header: Option<FrameLabel>,
    /// Includes each header of a frame after the last valid one, whether or not its payload is valid.
    tail_headers: Vec<TailHeader>,
}

struct TailHeader {
    label: FrameLabel,
    file: WalFile,
    offset: u64,
}

fn open_wal_file(path: PathBuf, file_system: &dyn FileSystem) -> Result<ScannedFile, WalError> {
    let handle =
        file_system.open_file(&path, WriteMode::DirectSynchronous).map_err(attach_path(&path))?;
    let size_bytes = handle.get_size_bytes().map_err(attach_path(&path))?;
    let size_bytes = size_bytes - size_bytes % BLOCK_SIZE_BYTES as u64;
    let file = WalFile { path, handle, size_bytes, dirty_end: size_bytes, written_end: size_bytes };
    let first_block = file.read_prefix(size_bytes.min(BLOCK_SIZE_BYTES as u64))?;
    let first_header = Header::decode(&first_block).map(|header| header.label);
    match first_header {
        Some(FrameLabel { version, .. })
            if !(SERIAL_FORMAT_VERSION..=WAL_FORMAT_VERSION).contains(&version) =>
        {
            Err(WalError::UnsupportedVersion { path: file.path, version })
        }
        _ => Ok(ScannedFile { file, first_header, frames: Vec::new() }),
    }
}

#[derive(Default)]
struct FileContent {
    frames: Vec<Frame>,
    /// The offset and the header of each block that starts with one. A header can occur twice.
    headers: Vec<(u64, FrameLabel)>,
    /// The end of the last block that has other bytes than zeros.
    dirty_end: u64,
}

/// Reads `file` through `window`. A buffer for the whole file would cost more in page faults than
/// the read takes.
fn read_file(file: &WalFile, window: &mut AlignedBuffer) -> Result<FileContent, WalError> {
    let mut content = FileContent::default();
    let (mut offset, mut window_bytes, mut is_at_frame) = (0, SCAN_WINDOW_BYTES, true);
    while offset < file.size_bytes {
        let remaining_bytes = file.size_bytes - offset;
        window.resize(window_bytes.min(remaining_bytes) as usize);
        file.handle.read_exact_at(window, offset).map_err(attach_path(&file.path))?;
        let block_offsets = (offset..).step_by(BLOCK_SIZE_BYTES);
        for (offset, block) in block_offsets.zip(window.chunks(BLOCK_SIZE_BYTES)) {
            content.headers.extend(Header::decode(block).map(|header| (offset, header.label)));
            if block != [0; BLOCK_SIZE_BYTES] {
                content.dirty_end = content.dirty_end.max(offset + BLOCK_SIZE_BYTES as u64);
            }
        }
        let (mut consumed_bytes, previous) = (0, content.frames.last().map(|frame| frame.label));
        if is_at_frame {
            for frame in decode_frames_after(previous, window) {
                consumed_bytes += frame.size_bytes;
                content.frames.push(frame);
            }
        }
        // The next window starts at a frame that this one does not hold in full.
        let remainder = &window[consumed_bytes..];
        let partial_frame_bytes = (Header::decode(remainder)
            .map(|next| next.get_frame_size_bytes()))
        .filter(|size_bytes| is_at_frame && *size_bytes > remainder.len() as u64)
        .filter(|size_bytes| *size_bytes <= remaining_bytes - consumed_bytes as u64);
        is_at_frame &= remainder.is_empty() || partial_frame_bytes.is_some();
        offset += if is_at_frame { consumed_bytes } else { window.len() } as u64;
        window_bytes = SCAN_WINDOW_BYTES + partial_frame_bytes.unwrap_or(0);
    }
    Ok(content)
}

/// Reads `files`, newest first, in parallel, which is most of the time that a node needs to start.
/// Skips those that the newest file's first header calls retired.
fn prefetch_files(files: &[ScannedFile]) -> Vec<Option<Result<FileContent, WalError>>> {
    let newest_header = files.first().and_then(|newest| newest.first_header);
    let first_retained_sequence = newest_header.map_or(0, |header| header.first_retained_sequence);
    let results: Vec<_> = files.iter().map(|_| OnceLock::new()).collect();
    let next_index = AtomicUsize::new(0);
    let read_remaining_files = || {
        let mut window = AlignedBuffer::default();
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && let Some(ScannedFile { file, first_header, .. }) = files.get(index)
        {
            if first_header.is_none_or(|first| first.sequence >= first_retained_sequence) {
                results[index].get_or_init(|| read_file(file, &mut window));
            }
        }
    };
    let size_bytes: u64 = files.iter().map(|scanned| scanned.file.size_bytes).sum();
    std::thread::scope(|scope| {
        for _ in 1..(size_bytes / SCAN_BYTES_PER_THREAD).min(MAX_SCAN_THREAD_COUNT) {
            scope.spawn(read_remaining_files);
        }
        read_remaining_files();
    });
    results.into_iter().map(OnceLock::into_inner).collect()
}

fn scan_directory(directory: &Path, file_system: &dyn FileSystem) -> Result<Scan, WalError> {
    let paths = list_wal_files(directory, file_system)?.into_iter();
    let mut files =
        paths.map(|(_, path)| open_wal_file(path, file_system)).collect::<Result<Vec<_>, _>>()?;
    files.sort_by_key(|file| Reverse(file.first_header.map(|header| header.sequence)));
    let salt = files.first().and_then(|file| Some(file.first_header?.salt));
    let (mut last_valid_header, mut tail_headers) = (None::<FrameLabel>, Vec::new());
    let contents = prefetch_files(&files);
    for (ScannedFile { file, first_header, frames }, content) in files.iter_mut().zip(contents) {
        if let Some(first) = first_header {
            if Some(first.salt) != salt {
                let detail = "the file belongs to another WAL".to_owned();
                return Err(WalError::Corrupt { path: file.path.clone(), detail });
            }
            if last_valid_header.is_some_and(|last| first.sequence < last.first_retained_sequence) {
                continue;
            }
        }
        let content = content.unwrap_or_else(|| read_file(file, &mut Default::default()))?;
        (*frames, file.dirty_end) = (content.frames, content.dirty_end);
        file.written_end = content.dirty_end;
        last_valid_header = last_valid_header.or(frames.last().map(|frame| frame.label));
        let last_sequence = last_valid_header.map_or(0, |last| last.sequence);
        let headers = content.headers.into_iter().filter(|(_, label)| {
            salt.is_none_or(|salt| label.salt == salt) && label.sequence > last_sequence
        });
        tail_headers.extend(headers.map(|(offset, label)| TailHeader {
            label,
            file: file.clone(),
            offset,
        }));
    }
    files.reverse();
    Ok(Scan { files, salt, last_valid_header, tail_headers })
}

struct Replay {
    index: Index,
    recovery: Recovery,
    next_sequence: u64,
    /// The frames that follow the gap at `next_sequence`.
    orphans: Vec<TailHeader>,
}

/// Checks that the retained frames form one sequence, and applies them.
fn replay_frames(directory: &Path, scan: Scan) -> Result<Replay, WalError> {
    let first_retained_sequence =
        scan.last_valid_header.map_or(1, |header| header.first_retained_sequence);
    let mut next_sequence = first_retained_sequence;
    let (mut index, mut recovery) = (Index::default(), Recovery::default());
    let mut previous_path = directory.to_owned();
    let describe_gap = |path: PathBuf, expected: u64, later: u64| WalError::Corrupt {
        path,
        detail: format!(
            "frame {expected} is missing or damaged, but the later frame {later} exists"
        ),
    };
    for ScannedFile { file, frames, .. } in scan.files {
        let file_sequence = frames.first().map(|frame| frame.label.sequence);
        let Some(file_sequence) =
            file_sequence.filter(|sequence| *sequence >= first_retained_sequence)
        else {
            let kept_bytes = file.dirty_end;
            index.spares.add_file(file, kept_bytes);
            continue;
        };
        if file_sequence != next_sequence {
            return Err(describe_gap(previous_path, next_sequence, file_sequence));
        }
        next_sequence += frames.len() as u64;
        previous_path = file.path.clone();
        let written_bytes = frames.iter().map(|frame| frame.size_bytes as u64).sum();
        index.files.insert(file_sequence, RetainedFile { file, written_bytes });
        for record in frames.into_iter().flat_map(|frame| frame.records) {
            index.apply_record(&record);
            recover_record(&mut recovery.groups, record);
        }
    }
    let mut orphans = scan.tail_headers;
    if let Some(TailHeader { label, file, .. }) =
        orphans.iter().find(|header| header.label.first_pending_sequence > next_sequence)
    {
        return Err(describe_gap(file.path.clone(), next_sequence, label.sequence));
    }
    recovery.has_ambiguous_tail =
        orphans.iter().any(|header| header.label.sequence >= next_sequence);
    orphans.retain(|header| header.label.sequence > next_sequence);
    Ok(Replay { index, recovery, next_sequence, orphans })
}

fn recover_record(groups: &mut BTreeMap<GroupId, RecoveredGroup>, record: Record) {
    match record {
        Record::Entries { group, entries } => {
            let Some(first) = entries.first() else { return };
            let recovered = &mut groups.entry(group).or_default().entries;
            recovered.truncate(recovered.partition_point(|entry| entry.index < first.index));
            if recovered.last().is_some_and(|last| last.index + 1 != first.index) {
                recovered.clear();
            }
            recovered.extend(entries);
        }
        Record::HardState { group, state } => {
            groups.entry(group).or_default().hard_state = Some(state)
        }
        Record::DiscardEntries { group } => groups.entry(group).or_default().entries.clear(),
        Record::RemoveGroup { group } => drop(groups.remove(&group)),
    }
}

pub(super) fn recover_wal(
    mut config: WalConfig,
    file_system: Arc<dyn FileSystem>,
    seed: u64,
) -> Result<(Shared, Recovery), WalError> {
    let directory = &config.directory;
    file_system.create_directory(directory).map_err(attach_path(directory))?;
    let scan = scan_directory(directory, &*file_system)?;
    let salt = scan.salt.unwrap_or(seed);
    let Replay { mut index, recovery, next_sequence, orphans } = replay_frames(directory, scan)?;

    // An orphan would otherwise be recovered after a new frame that ends at its offset.
    for TailHeader { file, offset, .. } in orphans {
        let result = write_zeros(&*file.handle, offset..offset + BLOCK_SIZE_BYTES as u64);
        result.map_err(attach_path(&file.path))?;
    }
    // The previous process may have died before its last writes or file name were durable.
    let current_file = index.files.values().next_back().map(|last| &last.file);
    for file in current_file.into_iter().chain(index.spares.list_files()) {
        file.handle.sync().map_err(attach_path(&file.path))?;
    }
    file_system.sync_directory(directory).map_err(attach_path(directory))?;

    let file_numbers = list_wal_files(directory, &*file_system)?.into_iter();
    let mut next_file_number = file_numbers.map(|(number, _)| number + 1).max().unwrap_or(0);
    let is_new = next_file_number == 0;
    let mut add_written_file = |index: &mut Index, size_bytes| {
        let path = get_file_path(directory, next_file_number);
        let create_file = || {
            let file = WalFile::create(&*file_system, &path, size_bytes, true)?;
            write_zeros(&*file.handle, 0..file.dirty_end).map(|()| WalFile { dirty_end: 0, ..file })
        };
        index.spares.add_file(create_file().map_err(attach_path(&path))?, 0);
        next_file_number += 1;
        Ok::<_, WalError>(())
    };
    if is_new {
        add_written_file(&mut index, config.min_file_size_bytes)?;
    }
    let available_bytes =
        file_system.get_available_bytes(directory).map_err(attach_path(directory))?;
    let spare_bytes: u64 = index.spares.list_files().map(|file| file.size_bytes).sum();
    let usable_bytes = available_bytes + index.get_retained_bytes() + spare_bytes;
    config.max_retained_bytes = config.max_retained_bytes.min(usable_bytes / 4);
    config.max_file_size_bytes = config.max_file_size_bytes.min(config.max_retained_bytes / 8);
    if is_new && config.starts_prewritten {
        let size_bytes = config.max_file_size_bytes.max(config.min_file_size_bytes);
        (0..config.max_retained_bytes / size_bytes)
            .try_for_each(|_| add_written_file(&mut index, size_bytes))?;
    }

    index.spares.set_reserve_file_size(config.reserve_file_size_bytes);

    let shared = Shared {
        config,
        file_system,
        salt,
        pipeline: Pipeline::new(next_sequence).into(),
        queue: Default::default(),
        index: index.into(),
        schedule: Schedule::new(next_file_number).into(),
        durable_ticket: Default::default(),
        has_pool_work: Default::default(),
        is_reserve_short: Default::default(),
        failure: Default::default(),
    };
    create_reserve(&shared)?;
    Ok((shared, recovery))
}

/// One file in a [`WalReport`].
#[derive(Debug, Serialize)]
pub struct WalFileSummary {
    pub path: PathBuf,
    pub size_bytes: u64,
    /// The sequences of the first and last valid frame. `None` for a spare file.
    pub sequences: Option<(u64, u64)>,
}

/// The result of [`inspect_wal`].
#[derive(Debug)]
pub struct WalReport {
    /// Spare files, then the retained files in log order.
    pub files: Vec<WalFileSummary>,
    /// What a node would recover, or the corruption that it would find.
    pub recovery: Result<Recovery, WalError>,
}

/// Reads the WAL in `directory` without changing it. Its node must not be running.
pub fn inspect_wal(directory: &Path, file_system: &dyn FileSystem) -> Result<WalReport, WalError> {
    let scan = scan_directory(directory, file_system)?;
    let summarize_file = |ScannedFile { file, frames, .. }: &ScannedFile| WalFileSummary {
        path: file.path.clone(),
        size_bytes: file.size_bytes,
        sequences: frames
            .first()
            .zip(frames.last())
            .map(|(first, last)| (first.label.sequence, last.label.sequence)),
    };
    let files = scan.files.iter().map(summarize_file).collect();
    Ok(WalReport { files, recovery: replay_frames(directory, scan).map(|replay| replay.recovery) })
}
