//! The digests of a workload's newest waiting inputs, against which its steps are checked.
//!
//! Their number is bounded, so older inputs of a long backlog have none, and neither have inputs
//! that were saved in format version 1. The leader reads those from its store: see
//! `dispatch::backlog_digests`. journal/input-digest.md has the design.

use std::{collections::VecDeque, ops::Range, time::Duration};

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{InputOffset, input_digest::InputDigest};

/// Covers a takeover of a workload with 20,000 inputs per second, in 256 KiB.
pub const MAX_DIGEST_COUNT: usize = 32_768;
/// The limit for a workload that has made no progress for `STALL_DURATION`, such as a paused one.
const MAX_STALLED_DIGEST_COUNT: usize = 32;
const STALL_DURATION: Duration = Duration::from_secs(5);

/// One digest for each of the inputs immediately before the workload's input tail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InputDigests {
    /// Most workloads have few waiting inputs, which then need no allocation.
    Few(ArrayVec<InputDigest, 3>),
    #[expect(clippy::box_collection, reason = "keeps `Workload` small")]
    Many(Box<VecDeque<InputDigest>>),
}

impl Default for InputDigests {
    fn default() -> Self {
        Self::Few(ArrayVec::new())
    }
}

impl InputDigests {
    #[inline]
    pub fn get_count(&self) -> usize {
        match self {
            Self::Few(digests) => digests.len(),
            Self::Many(digests) => digests.len(),
        }
    }

    /// Adds the digest of a new input. `stall` is the time since the workload's last progress.
    #[inline]
    pub fn push_digest(&mut self, digest: InputDigest, stall: Duration) {
        let limit =
            if stall < STALL_DURATION { MAX_DIGEST_COUNT } else { MAX_STALLED_DIGEST_COUNT };
        match self {
            Self::Many(digests) if digests.len() < limit => digests.push_back(digest),
            Self::Many(_) => *self = Self::Few(ArrayVec::from_iter([digest])),
            Self::Few(digests) if !digests.is_full() => digests.push(digest),
            Self::Few(earlier) => {
                let mut digests = VecDeque::with_capacity(16);
                digests.extend(earlier.iter().chain([&digest]));
                *self = Self::Many(Box::new(digests));
            }
        }
    }

    /// Returns the digest of the inputs in `range`, which ends at or before `input_tail`, or `None`
    /// if one of them has no digest here.
    #[inline]
    pub fn sum_range(
        &self,
        range: Range<InputOffset>,
        input_tail: InputOffset,
    ) -> Option<InputDigest> {
        let first_offset = input_tail.0 - self.get_count() as u64;
        let start = range.start.0.checked_sub(first_offset)? as usize;
        let indexes = start..(range.end.0 - first_offset) as usize;
        Some(match self {
            Self::Few(digests) => digests[indexes].iter().copied().sum(),
            Self::Many(digests) => digests.range(indexes).copied().sum(),
        })
    }

    /// Keeps only the digests of the last `waiting_count` inputs.
    #[inline]
    pub fn retain_last(&mut self, waiting_count: u64) {
        match self {
            _ if waiting_count == 0 => *self = Self::default(),
            Self::Many(digests) => {
                digests.drain(..digests.len().saturating_sub(waiting_count as usize));
            }
            Self::Few(digests) => {
                digests.drain(..digests.len().saturating_sub(waiting_count as usize));
            }
        }
    }
}
