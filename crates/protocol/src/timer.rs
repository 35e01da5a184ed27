//! The order of a workload's timers and inputs, from format version 3.
//!
//! Before an input, the fold fires each timer that is due by the input's time. Each firing and each
//! input is one *transaction*: a guest call with its own limits, result and link of the chain hash.
//! The instance holds the timers. The shard holds only the next one, and appends an input for it so
//! that the time of an idle workload advances.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{InputOffset, Timestamp, effect::TimerId};

/// A point between two transactions: after `offset` inputs, and after `timer_count` of the timers
/// that precede the input at `offset`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FoldPoint {
    pub offset: InputOffset,
    pub timer_count: u32,
}

impl From<InputOffset> for FoldPoint {
    #[inline]
    fn from(offset: InputOffset) -> Self {
        Self { offset, timer_count: 0 }
    }
}

impl fmt::Display for FoldPoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "offset={}, timer_count={}", self.offset, self.timer_count)
    }
}

/// A pending timer, and the offset of the transaction that set it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextTimer {
    pub timer_id: TimerId,
    pub deadline: Timestamp,
    pub set_by: InputOffset,
}

/// What a shard knows about one workload's timers. It omits those that were set under the rules of
/// format version 2, for each of which the shard has a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerSummary {
    pub next: Option<NextTimer>,
    pub pending_count: u32,
    /// Whether a faulted timer is neither redriven nor dismissed.
    pub has_faulted_timer: bool,
}

/// The part of a step that fires, sets or cancels a timer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepTimers {
    /// The `timer_count` of the resulting position.
    pub timer_count: u32,
    /// The timers at the resulting position.
    pub summary: TimerSummary,
    /// The transactions that send more than one message. The step's effects do not show that, because
    /// the timers before an input have its index. `None` from an agent before format version 4.
    #[serde(default, with = "crate::version::since_v4")]
    pub branching_count: Option<u32>,
}
