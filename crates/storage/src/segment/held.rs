//! Held segments: what trims keep of the workloads under a legal hold.
//!
//! A held workload has a history of its own, which consists of:
//!
//! 1. a base with what a replay from the hold's start needs of the segments before that start,
//! 2. its records of each later segment that was trimmed, and
//! 3. the store's segments after its bases.
//!
//! # Invariants
//!
//! - A hold starts at or after the horizon of its time, and a trim drops only segments before the
//!   horizon of its time. So a hold that a trim does not know needs nothing that the trim drops.
//! - A held segment lists the tails of exactly its workloads.
//! - The copy of a final segment depends only on that segment and on the holds, so the replicas share
//!   its object, wherever their trims begin and end.

use serde::{Deserialize, Serialize};
use tailfold_protocol::Timestamp;

use super::{
    Extent, Segment, SegmentTails, SegmentWriter, Selection, Stage, TrimRules, count_bases,
    merge::{select_kept_records, write_base_tables, write_table},
    read_all_tails,
    table_merger::{TableMerger, open_cursors},
    tails::read_changed_tails,
};
use crate::{
    StorageError,
    record::{Stream, Tails},
};

/// What distinguishes a held segment from the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HeldScope {
    /// The segment has the workloads whose hold starts after this time, and at or before `through`.
    after: Timestamp,
    through: Timestamp,
    /// It has no workload that was released at or before this time.
    pub released_at: Timestamp,
    /// Whether a restore took it from the source.
    pub is_inherited: bool,
}

impl HeldScope {
    pub fn includes_start(&self, hold_start: Timestamp) -> bool {
        self.after < hold_start && hold_start <= self.through
    }

    /// Returns the tails of its workloads, among the `tails` of all.
    fn select_tails(&self, rules: &TrimRules, tails: &[Tails]) -> Vec<(u32, Tails)> {
        let held = rules.hold_starts.iter().filter(|(_, start)| self.includes_start(**start));
        held.filter_map(|(&workload, _)| Some((workload, *tails.get(workload as usize)?))).collect()
    }
}

impl Segment {
    fn with_scope(self, scope: HeldScope) -> Self {
        Self { held: Some(scope), ..self }
    }

    /// Returns whether it is a held segment that can have a workload which was released by `released_at`.
    pub fn precedes_release(&self, released_at: Timestamp) -> bool {
        self.held.is_some_and(|scope| scope.released_at < released_at)
    }
}

/// Copies the held records of `inputs`, which start the history. Stops after the segment at which the
/// copies reach `max_bytes`. Returns them, and the number of inputs that they cover.
pub(crate) fn copy_held_records(
    inputs: &[Segment],
    rules: &TrimRules,
    max_bytes: u64,
) -> Result<(Vec<Segment>, usize), StorageError> {
    let mut copies = Vec::<Segment>::new();
    for (index, segment) in inputs.iter().enumerate().skip(count_bases(inputs)) {
        if copies.iter().map(|copy| copy.raw_bytes).sum::<u64>() >= max_bytes {
            return Ok((copies, index));
        }
        let (after, through) = (Timestamp(i64::MIN), segment.extent.sealed_at);
        let scope =
            HeldScope { after, through, released_at: rules.released_at, is_inherited: false };
        if !rules.hold_starts.values().any(|start| scope.includes_start(*start)) {
            continue;
        }
        let (earlier, previous_tails) = (&inputs[..index], read_all_tails(&inputs[..index])?);
        if let Some(previous) = earlier.last()
            && let scope = (HeldScope { after: previous.extent.sealed_at, ..scope })
            && let tails = scope.select_tails(rules, &previous_tails)
            && !tails.is_empty()
        {
            copies.push(write_held_base(earlier, rules, &tails)?.with_scope(scope));
        }
        let tails = scope.select_tails(rules, &read_all_tails(&inputs[..=index])?);
        let has_records = |(workload, tails): &(u32, Tails)| {
            previous_tails.get(*workload as usize) != Some(tails)
        };
        if tails.iter().any(has_records) {
            copies.push(copy_workloads(segment, &tails)?.with_scope(scope));
        }
    }
    Ok((copies, inputs.len()))
}

/// Returns the held `segment` without its released workloads, or `None` if it has no others.
pub(crate) fn remove_released_workloads(
    segment: &Segment,
    rules: &TrimRules,
) -> Result<Option<Segment>, StorageError> {
    let scope = HeldScope { released_at: rules.released_at, ..segment.held.expect("it is held") };
    let mut tails = read_changed_tails(std::slice::from_ref(segment))?;
    let workload_count = tails.len();
    tails.retain(|(workload, _)| {
        rules.hold_starts.get(workload).is_some_and(|start| scope.includes_start(*start))
    });
    Ok(match tails.len() {
        0 => None,
        count if count == workload_count => Some(segment.clone().with_scope(scope)),
        _ => {
            let scope = HeldScope { is_inherited: false, ..scope };
            Some(copy_workloads(segment, &tails)?.with_scope(scope))
        }
    })
}

fn list_workloads(tails: &[(u32, Tails)]) -> Vec<u32> {
    tails.iter().map(|(workload, _)| *workload).collect()
}

/// Writes the base that a trim of `history` would leave of the workloads of `tails`.
fn write_held_base(
    history: &[Segment],
    rules: &TrimRules,
    tails: &[(u32, Tails)],
) -> Result<Segment, StorageError> {
    let (keyed, outputs) = select_kept_records(history, &rules.faults)?;
    let workloads = list_workloads(tails);
    let selections = (keyed.restrict_to(&workloads), outputs.restrict_to(&workloads));
    let last = history.last().expect("the caller has found a previous segment");
    let first_index = history[0].extent.first_index;
    let extent = Extent { first_index, ..last.convert_to_base().extent };
    let (directory, tails) = (last.file.get_directory(), SegmentTails::Changed(tails));
    SegmentWriter::write_segment(directory, extent, Stage::Base, tails, |writer| {
        write_base_tables(writer, history, 0, &rules.faults, &selections)
    })
}

/// Writes every record that `segment` has of the workloads of `tails`.
fn copy_workloads(segment: &Segment, tails: &[(u32, Tails)]) -> Result<Segment, StorageError> {
    let workloads = list_workloads(tails);
    let selection = Selection::default().restrict_to(&workloads);
    let stage = if segment.is_archived() { Stage::Final } else { segment.stage };
    let (directory, tails) = (segment.file.get_directory(), SegmentTails::Changed(tails));
    SegmentWriter::write_segment(directory, segment.extent, stage, tails, |writer| {
        for stream in Stream::ALL {
            let mut cursors = open_cursors(std::slice::from_ref(segment), stream)?;
            for cursor in &mut cursors {
                cursor.blocks.entries.retain(|entry| {
                    let index = workloads.partition_point(|held| *held < entry.first.workload);
                    workloads.get(index).is_some_and(|held| *held <= entry.last.workload)
                });
            }
            write_table(writer, TableMerger::new(writer.start_table(stream), cursors, &selection))?;
        }
        Ok(())
    })
}
