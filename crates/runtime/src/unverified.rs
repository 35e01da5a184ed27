//! Which of the deltas in a memory nobody has compared with a memory that folded their inputs.
//!
//! An owner's scan lags behind its deltas, so the latest ones can lack a store. Whoever applies them
//! inherits that doubt, and passes it on in its own deltas until it has refolded those inputs.

use std::ops::Range;

use tailfold_protocol::{InputOffset, step::Position};

/// Each takeover adds a range. Further ones are merged, which only lengthens the refold.
const MAX_RANGE_COUNT: usize = 4;

/// Ranges of input offsets, ascending, with a distance between any two.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OffsetRanges(Vec<Range<InputOffset>>);

impl OffsetRanges {
    /// Returns the first range that ends after `offset`.
    pub fn find_range(&self, offset: InputOffset) -> Option<&Range<InputOffset>> {
        self.0.iter().find(|range| range.end > offset)
    }

    /// `range` must not start before the last one.
    pub(crate) fn push_range(&mut self, range: Range<InputOffset>) {
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
        if self.0.len() > MAX_RANGE_COUNT {
            self.0[0].end = self.0.remove(1).end;
        }
    }

    pub(crate) fn intersect_ranges(&self, others: &Self) -> Self {
        let mut common = Self::default();
        for range in &self.0 {
            for other in &others.0 {
                common.push_range(range.start.max(other.start)..range.end.min(other.end));
            }
        }
        common
    }

    /// Returns the distances of each range's bounds from `end`, which no range exceeds.
    pub(crate) fn to_distances(&self, end: InputOffset) -> Vec<[u64; 2]> {
        self.0.iter().map(|range| [end.0 - range.start.0, end.0 - range.end.0]).collect()
    }

    /// Returns `None` unless `distances` are those of ascending ranges.
    pub(crate) fn from_distances(distances: &[[u64; 2]], end: InputOffset) -> Option<Self> {
        let mut ranges = Self::default();
        for [start_distance, end_distance] in distances {
            let to_offset = |distance: &u64| end.0.checked_sub(*distance).map(InputOffset);
            ranges.push_range(to_offset(start_distance)?..to_offset(end_distance)?);
        }
        distances.as_flattened().is_sorted_by(|first, second| first >= second).then_some(ranges)
    }
}

/// What a refold must confirm about a workload that has applied deltas.
#[derive(Clone, Debug)]
pub struct UnverifiedTail {
    /// The inputs whose deltas are in doubt.
    pub ranges: OffsetRanges,
    /// The end of the last applied delta.
    pub end: Position,
    /// The workload's [`compute_memory_checksum`](crate::Workload::compute_memory_checksum) at `end`.
    pub checksum: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_ranges(bounds: &[(u64, u64)]) -> OffsetRanges {
        let mut ranges = OffsetRanges::default();
        bounds
            .iter()
            .for_each(|&(start, end)| ranges.push_range(InputOffset(start)..InputOffset(end)));
        ranges
    }

    #[test]
    fn merging_never_loses_an_offset() {
        let ranges = build_ranges(&[(0, 2), (2, 3), (5, 6), (7, 7), (8, 9), (10, 12), (14, 15)]);
        assert_eq!(ranges, build_ranges(&[(0, 6), (8, 9), (10, 12), (14, 15)]));
        let common = ranges.intersect_ranges(&build_ranges(&[(4, 5), (9, 15)]));
        assert_eq!(common, build_ranges(&[(4, 5), (10, 12), (14, 15)]));
    }

    #[test]
    fn decodes_only_the_distances_of_ascending_ranges() {
        let (ranges, end) = (build_ranges(&[(1, 3), (6, 9)]), InputOffset(9));
        assert_eq!(OffsetRanges::from_distances(&ranges.to_distances(end), end), Some(ranges));
        for distances in [[[3, 0], [8, 6]], [[10, 6], [3, 0]]] {
            assert_eq!(OffsetRanges::from_distances(&distances, end), None);
        }
    }
}
