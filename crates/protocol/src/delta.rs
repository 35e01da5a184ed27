//! Deltas: what a range of a workload's transactions changed in its state.
//!
//! A delta holds the final value of every word and timer that any transaction in its range changed,
//! also of one that changed back. It therefore turns the state at *each* point of its range into the
//! state at its end, and two agents need not agree on where their deltas start.
//!
//! Deltas only shorten a replay. A snapshot and the inputs after it define a state without them.

use serde::{Deserialize, Serialize};

use crate::{InputOffset, define_batch, step::Position};

/// The largest `changes` that a shard stores.
pub const MAX_DELTA_BYTES: usize = 1 << 20;

/// What a step says about its workload's deltas. It is no part of the step's condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepDelta<'a> {
    /// No delta will cover the step.
    #[default]
    Untracked,
    /// The delta of a later step will cover it.
    Pending,
    /// The delta from the offset `start` to the end of the step.
    Changes {
        start: InputOffset,
        #[serde(with = "serde_bytes")]
        changes: &'a [u8],
    },
    /// The stored deltas differ from a memory that folded their inputs, and must not be read again.
    Distrusted,
}

impl StepDelta<'_> {
    /// Returns whether the step's author stores deltas, and therefore takes the snapshots itself.
    #[inline]
    pub fn is_tracked(&self) -> bool {
        matches!(self, Self::Pending | Self::Changes { .. })
    }
}

/// A stored delta. No deployment boundary is passed within its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta<'a> {
    pub start: InputOffset,
    /// A committed position that is not among timers.
    pub end: Position,
    /// In the runtime's encoding.
    #[serde(with = "serde_bytes")]
    pub changes: &'a [u8],
}

impl Delta<'_> {
    /// Returns whether the delta advances a state whose next input has `offset`.
    pub fn applies_at(&self, offset: InputOffset) -> bool {
        (self.start..self.end.next_input_offset).contains(&offset)
    }
}

define_batch!(DeltaBatch of Delta);

impl DeltaBatch {
    /// Appends those of `page` that continue the state at `offset`, and advances `offset` past them.
    /// Returns the end of the page's last delta, after which the next page starts.
    pub fn extend_chain(&mut self, page: &Self, offset: &mut InputOffset) -> Option<InputOffset> {
        let mut page_end = None;
        for delta in page.iter().map_while(Result::ok) {
            if delta.applies_at(*offset) {
                self.push(&delta);
                *offset = delta.end.next_input_offset;
            }
            page_end = Some(delta.end.next_input_offset);
        }
        page_end
    }
}
