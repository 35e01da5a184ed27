//! The bounded list of a workload's snapshot points that have no snapshot yet.
//!
//! A shard and a standby each keep one. A full list keeps its newest points and a sample of the
//! older ones, so a standby that lags by any distance still snapshots the inputs that it folds.
//! Both sample by the same hash, and the shard keeps more, so it accepts the standby's choices.

use xxhash_rust::xxh3::xxh3_64;

use crate::step::Position;

pub const SHARD_CAPACITY: usize = 1024;
pub const STANDBY_CAPACITY: usize = SHARD_CAPACITY / 4;

/// Appends `point`. If `points` has `capacity` items, first drops one of the oldest three quarters.
pub fn push_point(points: &mut Vec<Position>, point: Position, capacity: usize) {
    if points.len() >= capacity {
        let compute_priority =
            |index: &usize| xxh3_64(&points[*index].next_input_offset.0.to_le_bytes());
        points.remove((0..capacity * 3 / 4).min_by_key(compute_priority).unwrap_or(0));
    }
    points.push(point);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeploymentId, Digest, InputOffset, OutputOffset};

    #[test]
    fn the_shard_keeps_every_point_that_a_lagging_standby_keeps() {
        const POINT_COUNT: u64 = 10_000;
        let (mut shard_points, mut standby_points) = (Vec::new(), Vec::new());
        for offset in 1..=POINT_COUNT {
            let point = Position {
                timer_count: 0,
                next_input_offset: InputOffset(offset),
                output_tail: OutputOffset(offset),
                chain_hash: Digest::default(),
                deployment: DeploymentId(1),
            };
            push_point(&mut shard_points, point, SHARD_CAPACITY);
            push_point(&mut standby_points, point, STANDBY_CAPACITY);
        }
        assert_eq!((shard_points.len(), standby_points.len()), (SHARD_CAPACITY, STANDBY_CAPACITY));
        assert!(standby_points.iter().all(|point| shard_points.contains(point)));
        let mut previous_offset = 0;
        for offset in standby_points.iter().map(|point| point.next_input_offset.0) {
            assert!(offset - previous_offset < POINT_COUNT / 20, "offset={offset}");
            previous_offset = offset;
        }
    }
}
