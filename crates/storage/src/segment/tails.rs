//! The tails of each workload at the end of a segment.
//!
//! A flushed or mergeable segment lists only the workloads that changed in it, so that a flush costs
//! nothing for the others. Their tails are those of the previous segment. A base, the result of a
//! final merge and each segment in format version 1 list all workloads, which bounds that search.

use super::{Access, Root, Segment, SegmentReader};
use crate::{
    StorageError,
    file::{BlockHandle, FileWriter},
    record::Tails,
};

const WORKLOADS_PER_PAGE: usize = 256;

/// The last workload and the handle of each page. A page is a `Vec<(u32, Tails)>`.
type ChangedPage = (u32, BlockHandle);

#[derive(Clone, Copy)]
pub(crate) enum SegmentTails<'a> {
    /// By workload index.
    All(&'a [Tails]),
    /// Sorted by workload index.
    Changed(&'a [(u32, Tails)]),
}

impl SegmentTails<'_> {
    /// Returns the value of [`Segment::changed_tails`].
    pub(super) fn write_pages(
        self,
        file: &mut FileWriter,
        root: &mut Root,
    ) -> Result<Option<BlockHandle>, StorageError> {
        match self {
            Self::All(tails) => {
                let pages = tails.chunks(WORKLOADS_PER_PAGE).map(|page| file.write_value(page));
                root.tail_pages = pages.collect::<Result<_, _>>()?;
                Ok(None)
            }
            Self::Changed(tails) => {
                let pages = (tails.chunks(WORKLOADS_PER_PAGE))
                    .map(|page| Ok((page[page.len() - 1].0, file.write_value(page)?)))
                    .collect::<Result<Vec<ChangedPage>, StorageError>>()?;
                file.write_value(&pages).map(Some)
            }
        }
    }
}

/// Returns the blocks that hold a segment's tails, in file order.
pub(crate) fn list_tail_blocks(
    reader: &mut SegmentReader<'_>,
) -> Result<Vec<BlockHandle>, StorageError> {
    let Some(index) = reader.segment.changed_tails else {
        return Ok(reader.read_root()?.tail_pages.clone());
    };
    let pages = reader.read_list::<ChangedPage>(&index)?;
    Ok(pages.iter().map(|(_, handle)| *handle).chain([index]).collect())
}

/// Returns one workload's tails at the end of `segments`, which start the history.
pub(crate) fn read_tails(
    segments: &[Segment],
    access: Access<'_>,
    workload: u32,
) -> Result<Tails, StorageError> {
    for segment in segments.iter().rev() {
        let mut reader = SegmentReader::new(segment, access);
        let Some(handle) = &segment.changed_tails else {
            let (root, index) = (reader.read_root()?, workload as usize);
            let Some(handle) = root.tail_pages.get(index / WORKLOADS_PER_PAGE) else { break };
            let page = reader.read_list::<Tails>(handle)?;
            return Ok(page.get(index % WORKLOADS_PER_PAGE).copied().unwrap_or_default());
        };
        let pages = reader.read_list::<ChangedPage>(handle)?;
        if let Some((_, handle)) = pages.get(pages.partition_point(|(last, _)| *last < workload)) {
            let page = reader.read_list::<(u32, Tails)>(handle)?;
            if let Ok(index) = page.binary_search_by_key(&workload, |(workload, _)| *workload) {
                return Ok(page[index].1);
            }
        }
    }
    Ok(Tails::default())
}

/// Returns every workload's tails at the end of `segments`, which start the history.
pub(crate) fn read_all_tails(segments: &[Segment]) -> Result<Vec<Tails>, StorageError> {
    let complete_index = segments.iter().rposition(|segment| segment.changed_tails.is_none());
    let mut tails = Vec::new();
    if let Some(index) = complete_index {
        let mut reader = SegmentReader::new(&segments[index], Access::Bulk);
        for handle in &reader.read_root()?.tail_pages {
            tails.extend_from_slice(&reader.read_list(handle)?);
        }
    }
    let later_segments = &segments[complete_index.map_or(0, |index| index + 1)..];
    apply_tail_changes(&mut tails, &read_changed_tails(later_segments)?);
    Ok(tails)
}

/// Returns the tails that `segments` list as changed, sorted by workload index.
pub(super) fn read_changed_tails(segments: &[Segment]) -> Result<Vec<(u32, Tails)>, StorageError> {
    let mut changes = Vec::new();
    for segment in segments.iter().rev() {
        let mut reader = SegmentReader::new(segment, Access::Bulk);
        let handle = segment.changed_tails.expect("the caller passes segments with changed tails");
        for (_, handle) in reader.read_list::<ChangedPage>(&handle)?.iter() {
            changes.extend(reader.read_list::<(u32, Tails)>(handle)?.iter().copied());
        }
    }
    // The sort is stable and merges the segments' sorted runs, so each workload's newest tails come first.
    changes.sort_by_key(|(workload, _)| *workload);
    changes.dedup_by_key(|(workload, _)| *workload);
    Ok(changes)
}

/// `changes` is sorted by workload index.
pub(crate) fn apply_tail_changes(tails: &mut Vec<Tails>, changes: &[(u32, Tails)]) {
    let workload_end = changes.last().map_or(0, |(workload, _)| *workload as usize + 1);
    tails.resize(tails.len().max(workload_end), Tails::default());
    changes.iter().for_each(|(workload, changed)| tails[*workload as usize] = *changed);
}
