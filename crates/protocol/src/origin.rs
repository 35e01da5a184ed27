//! Inputs that no producer appended.

use serde::{Deserialize, Serialize};

use crate::{AppId, InputOffset, records::InputBatch};

/// A read of origins that returns fewer has reached the end of its range.
pub const MAX_ORIGINS_PER_READ: usize = 16_384;

/// What caused an input. An input from a producer has no origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InputOrigin {
    /// A copy of the same workload's input at `original_offset`, which faulted.
    Redrive { original_offset: InputOffset },
}

/// Closes a workload's faults below `end`: appends `inputs` again, and dismisses the others.
/// A fault is closed once, so a repeated or concurrent request appends nothing twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Redrive {
    pub app: AppId,
    pub key: String,
    /// The originals, in ascending order of offset. One record with `InputCause::RedriveTimers`
    /// stands for the timers that faulted before an input, and precedes that input.
    pub inputs: InputBatch,
    pub end: InputOffset,
    /// Whether the request also covers the faults that format version 1 committed.
    pub scans_history: bool,
    /// The number of counted faults at each offset that the request dismisses, in ascending order. The
    /// shard needs them if `end` divides a range of faults.
    #[serde(default, with = "crate::version::since_v4")]
    pub dismissed_counts: Vec<(InputOffset, u64)>,
    /// Present if the call has an idempotency key.
    #[serde(default, with = "crate::version::since_v4")]
    pub call: Option<RedriveCall>,
    /// No operator has dismissed a fault below this offset. A message there that a deployment of release
    /// 0.2 rejected is therefore open unless it has a copy, even if a scan has passed it.
    #[serde(default, with = "crate::version::since_v4")]
    pub undismissed_end: InputOffset,
    /// The leader replaces it, unless a gateway sent the request.
    #[serde(default, with = "crate::version::since_v5")]
    pub author: Option<crate::author::Author>,
}

/// Lets a shard add up the faults that all attempts of one call close.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RedriveCall {
    pub id: u64,
    /// The number of faults that the request dismisses in addition to its `dismissed_counts`.
    pub uncounted_fault_count: u64,
}
