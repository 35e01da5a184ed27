//! Omits a step's expected position from the log when every replica holds that position.
//!
//! # Invariant
//!
//! From a workload's first committed step on, only a step changes its position, and each step raises
//! its point. So a positive offset names one position whose `timer_count` is 0. If the leader finds
//! `expected` equal to its applied position, then at any later entry the points are equal if and only
//! if the whole positions are, and the shortened step has the verdict of the original one.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    InputOffset, define_batch,
    step::{Position, Step, StepBatch},
};

use crate::workload_table::WorkloadTable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoggedPosition {
    /// The step is a workload's first, follows an unapplied step, or is stale.
    Explicit(Position),
    /// The position that an earlier entry committed at this `next_input_offset`.
    Committed(InputOffset),
}

impl LoggedPosition {
    /// Returns a position that has the original's point, and equals `current` if the original does.
    #[inline]
    pub(crate) fn resolve(self, current: &Position) -> Position {
        match self {
            Self::Explicit(position) => position,
            Self::Committed(next_input_offset) => {
                Position { next_input_offset, timer_count: 0, ..*current }
            }
        }
    }
}

pub type LoggedStep<'a> = Step<'a, LoggedPosition>;

define_batch!(LoggedStepBatch of LoggedStep);

/// Ignores the remainder of a malformed batch.
pub fn shorten_steps(workloads: &WorkloadTable, steps: &StepBatch) -> LoggedStepBatch {
    let mut batch = LoggedStepBatch(Vec::with_capacity(steps.get_size_bytes()));
    for step in steps.iter().map_while(Result::ok) {
        let offset = step.expected.next_input_offset;
        let expected = match workloads.get(step.workload) {
            Some(workload)
                if offset.0 > 0
                    && step.expected.timer_count == 0
                    && workload.position == step.expected =>
            {
                LoggedPosition::Committed(offset)
            }
            _ => LoggedPosition::Explicit(step.expected),
        };
        batch.push(&step.with_expected(expected));
    }
    batch
}
