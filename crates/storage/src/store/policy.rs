//! Chooses the segments and runs to merge, trim or archive.
//!
//! The groups that are merged depend only on the sequence of flushed segments, and not on how far
//! the merges lag behind it. All replicas therefore produce the same final segments.

use std::ops::Range;

use tailfold_protocol::{Timestamp, version::FormatVersion};

use crate::{
    Storage, StoreConfig,
    keys::KeyRun,
    manifest::Times,
    segment::{Segment, Stage, count_bases},
    workloads::WorkloadRun,
};

/// A segment or key run spans at most this fraction of its retention period, which bounds the
/// expired data on disk.
const WINDOWS_PER_RETENTION_PERIOD: i64 = 8;
const MIN_WINDOW_MICROS: i64 = 1 << 20;
const MAX_MERGE_DELAY_MICROS: i64 = 120_000_000;
const FINAL_SIZE_DIVISOR: u64 = 1024;
const MAX_FINAL_SIZE_FACTOR: u64 = 8;
const KEY_MERGE_FAN_IN: usize = 4;
const WORKLOAD_MERGE_FAN_IN: usize = 4;
const MAX_TRIMMED_SEGMENT_COUNT: usize = 32;
/// At most this many segments within the horizon are final without a merge.
const MAX_UNMERGED_SEGMENT_COUNT: u32 = 64;
/// A trim that is not overdue frees this many times the bytes of the base that it rewrites.
const TRIM_SIZE_RATIO: u64 = 4;

fn compute_window_micros(shard_time: Timestamp, retention_start: Timestamp) -> i64 {
    shard_time.0.saturating_sub(retention_start.0) / WINDOWS_PER_RETENTION_PERIOD
}

/// Returns the length of the segments' time windows.
pub(super) fn compute_segment_window_micros(storage: &Storage, times: &Times) -> i64 {
    let mut micros = compute_window_micros(times.shard_time, times.horizon_start);
    if storage.archive.is_some() {
        micros =
            micros.min(storage.config.archive_after.as_micros().try_into().unwrap_or(i64::MAX));
    }
    // A power of two keeps the windows aligned while the retention period varies slightly.
    1 << micros.max(MIN_WINDOW_MICROS).ilog2()
}

/// Returns the stage of a segment that is sealed at `times`, after a seal at `previous_time`.
///
/// Merges bound the number of segments. One that already spans a large part of the horizon needs none.
pub(super) fn select_flushed_stage(
    storage: &Storage,
    version: FormatVersion,
    previous_time: Option<Timestamp>,
    times: &Times,
) -> Stage {
    let horizon = times.shard_time.duration_since(times.horizon_start);
    let span = previous_time.map(|time| times.shard_time.duration_since(time));
    // Release 0.2 would omit the tails of such a segment from its stub.
    if version >= FormatVersion::V3 && span > Some(horizon / MAX_UNMERGED_SEGMENT_COUNT) {
        return Stage::Final;
    }
    let mask = compute_segment_window_micros(storage, times) - 1;
    let window_end = Timestamp((times.shard_time.0 | mask).saturating_add(1));
    Stage::Mergeable { level: 0, window_end, is_clustered_when_final: version >= FormatVersion::V5 }
}

/// Returns the size from which a merge that starts with `segment` is final. It grows with the
/// history, so that a long history has fewer entries in the manifest.
fn compute_final_size(segment: &Segment, config: &StoreConfig) -> u64 {
    let min_bytes = config.final_segment_size_bytes;
    (segment.extent.history_bytes / FINAL_SIZE_DIVISOR)
        .clamp(min_bytes, min_bytes.saturating_mul(MAX_FINAL_SIZE_FACTOR))
}

/// A group of segments that is ready to become one.
pub(super) struct Merge {
    pub range: Range<usize>,
    /// The stage of the result.
    pub stage: Stage,
    /// The shard time at which the group became full, or at which its window ended.
    ready_at: Timestamp,
    /// The expected time until the next group is ready.
    period_micros: i64,
}

impl Merge {
    /// Returns the shard time at which the merge should start, `fraction` of a period after it became
    /// ready. Shards with equal load fill their groups together, the windows of all shards end
    /// together, and merges that start together saturate the disk.
    pub fn compute_start_time(&self, fraction: f64) -> Timestamp {
        let delay_micros = self.period_micros.min(MAX_MERGE_DELAY_MICROS) as f64 * fraction;
        Timestamp(self.ready_at.0.saturating_add(delay_micros as i64))
    }
}

/// Returns the oldest group of segments to merge. No segment that is flushed later is sealed before
/// `flushed_time`.
pub(super) fn select_merge(
    segments: &[Segment],
    config: &StoreConfig,
    flushed_time: Timestamp,
    window_micros: i64,
) -> Option<Merge> {
    let get_window = |segment: &Segment| match segment.stage {
        Stage::Mergeable { window_end, .. } => Some(window_end),
        _ => None,
    };
    let get_level = |segment: &Segment| segment.stage;
    // Returns the shortest prefix of `range` that reaches the size limit or `max_count`.
    let find_full_prefix = |range: Range<usize>, max_count: usize| {
        let (start, mut size_bytes) = (range.start, 0);
        let last = range.into_iter().find(|&index| {
            size_bytes += segments[index].raw_bytes;
            index + 1 - start == max_count
                || size_bytes >= 2 * compute_final_size(&segments[start], config)
        })?;
        Some((start..last + 1, size_bytes))
    };
    for window in split_runs(segments, 0, get_window) {
        let Some(window_end) = get_window(&segments[window.start]) else { continue };
        for run in split_runs(&segments[window.clone()], window.start, get_level) {
            if let Some((range, size_bytes)) = find_full_prefix(run.clone(), config.merge_fan_in) {
                let first = &segments[range.start];
                let stage = match first.stage {
                    Stage::Mergeable { level, is_clustered_when_final, .. }
                        if size_bytes < compute_final_size(first, config) =>
                    {
                        Stage::Mergeable { level: level + 1, window_end, is_clustered_when_final }
                    }
                    _ => Stage::Final,
                };
                let ready_at = segments[range.end - 1].extent.sealed_at;
                let period_micros = ready_at.0 - first.extent.sealed_at.0;
                return Some(Merge { range, stage, ready_at, period_micros });
            }
        }
        if window_end <= flushed_time {
            let range =
                find_full_prefix(window.clone(), usize::MAX).map_or(window, |(range, _)| range);
            let (ready_at, period_micros) = (window_end, window_micros);
            return Some(Merge { range, stage: Stage::Final, ready_at, period_micros });
        }
    }
    None
}

/// Returns the maximal ranges with an equal key, numbered from `start`.
fn split_runs<K: PartialEq>(
    segments: &[Segment],
    mut start: usize,
    get_key: impl Fn(&Segment) -> K,
) -> impl Iterator<Item = Range<usize>> {
    segments.chunk_by(move |left, right| get_key(left) == get_key(right)).map(move |run| {
        start += run.len();
        start - run.len()..start
    })
}

/// Returns the segments to replace with a new base segment. With `can_defer`, a small trim waits.
pub(super) fn select_trim<'a>(
    segments: &'a [Segment],
    times: &Times,
    can_defer: bool,
) -> Option<&'a [Segment]> {
    let window_micros = compute_window_micros(times.shard_time, times.horizon_start);
    // A trim does not wait for merges, which a full disk postpones.
    let is_expired = |segment: &&Segment| match segment.stage {
        Stage::Mergeable { window_end, .. } => {
            // `window_end` can stem from a longer horizon.
            let max_end = segment.extent.sealed_at.0 + window_micros.max(MIN_WINDOW_MICROS);
            window_end.0.min(max_end) <= times.horizon_start.0
        }
        _ => segment.extent.sealed_at < times.horizon_start,
    };
    let base_count = count_bases(segments);
    let max_count = MAX_TRIMMED_SEGMENT_COUNT + base_count.saturating_sub(1);
    let candidates = segments.iter().take(max_count).take_while(is_expired);
    let prefix =
        &segments[..candidates.take_while(|segment| times.are_outputs_expired(segment)).count()];
    let (base, expired) = prefix.split_at_checked(base_count)?;
    // Each trim rewrites the base, so it waits until it frees more, or until the oldest record is two
    // windows overdue. That record follows the base, and its segment spans at most one window.
    let sum_bytes =
        |segments: &[Segment]| segments.iter().map(|segment| segment.raw_bytes).sum::<u64>();
    let window_start = expired.first()?.extent.sealed_at.0 - window_micros;
    let oldest_time = base.iter().map(|base| base.extent.sealed_at.0).fold(window_start, i64::max);
    let is_due = !can_defer
        || sum_bytes(expired) >= TRIM_SIZE_RATIO * sum_bytes(base)
        || prefix.len() == max_count
        || times.horizon_start.0 - oldest_time >= 2 * window_micros;
    is_due.then_some(prefix)
}

/// Returns the index of the oldest segment to move to the archive.
pub(super) fn select_archival(
    segments: &[Segment],
    config: &StoreConfig,
    times: &Times,
) -> Option<usize> {
    let ages = times.horizon_start..=times.shard_time.saturating_sub(config.archive_after);
    segments.iter().position(|segment| {
        segment.stage == Stage::Final && ages.contains(&segment.extent.sealed_at)
    })
}

/// Returns the index of the oldest local segment that has expired and is not a base.
pub(super) fn select_expired_archival(segments: &[Segment], times: &Times) -> Option<usize> {
    segments.iter().position(|segment| {
        matches!(segment.stage, Stage::Final | Stage::Mergeable { .. })
            && segment.extent.sealed_at < times.horizon_start
    })
}

/// Returns the oldest group of key runs to merge.
pub(super) fn select_key_merge<'a>(runs: &'a [KeyRun], times: &Times) -> Option<&'a [KeyRun]> {
    let window_micros = compute_window_micros(times.shard_time, times.key_expiry);
    runs.windows(KEY_MERGE_FAN_IN).find(|group| {
        let (first, last) = (group[0].extent, group[KEY_MERGE_FAN_IN - 1].extent);
        group.iter().all(|run| run.extent.level == first.level)
            && last.last_time.0 - first.first_time.0 <= window_micros
    })
}

/// Returns the newest workload runs, from the oldest one that has at most half as many rows as the
/// later ones together.
///
/// A row is therefore rewritten only after twice as many changes as its run has rows, and the number of
/// runs is logarithmic in the table's size. Returns all runs if a row must leave the disk.
pub(super) fn select_workload_merge(runs: &[WorkloadRun]) -> Option<&[WorkloadRun]> {
    if runs.iter().skip(1).any(|run| run.erases_rows) {
        return Some(runs);
    }
    let is_due = |group: &&[WorkloadRun]| {
        let later_row_count: u64 = group[1..].iter().map(|run| run.row_count).sum();
        group.len() >= WORKLOAD_MERGE_FAN_IN && 2 * group[0].row_count <= later_row_count
    };
    (0..runs.len()).map(|start| &runs[start..]).find(is_due)
}
