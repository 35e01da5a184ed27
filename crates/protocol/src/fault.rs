//! Faults: the rejections that a guest did not ask for, and what a deployment does about them.
//!
//! The chain hash fixes the text of every rejection, so the text is also what classifies one.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Error, InputOffset};

/// Starts the reason of an input that an operator skipped.
pub const SKIP_REASON: &str = "skipped by an operator";

const LIMIT_PREFIXES: [&str; 5] = [
    "gas limit exceeded: limit=",
    "stack limit exceeded: limit=",
    "memory limit exceeded: limit_bytes=",
    "output size limit exceeded: limit_bytes=",
    "output count limit exceeded: limit=",
];

/// Why an input was rejected although its guest did not decide so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Limit,
    Trap,
    /// Reported by the guest itself, as the SDK's panic hook does.
    Panic,
    Skip,
}

impl FaultKind {
    pub const ALL: [Self; 4] = [Self::Limit, Self::Trap, Self::Panic, Self::Skip];

    /// Returns `None` for a guest's deliberate rejection.
    pub fn from_reason(reason: &str) -> Option<Self> {
        let mut limits = LIMIT_PREFIXES.iter().filter_map(|prefix| reason.strip_prefix(prefix));
        if limits.any(|limit| limit.parse::<u64>().is_ok()) {
            Some(Self::Limit)
        } else if reason.starts_with("trap: ") {
            Some(Self::Trap)
        } else if reason.starts_with("panicked at ") || reason.starts_with("panicked: ") {
            Some(Self::Panic)
        } else {
            reason.starts_with(SKIP_REASON).then_some(Self::Skip)
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Limit => "limit",
            Self::Trap => "trap",
            Self::Panic => "panic",
            Self::Skip => "skip",
        }
    }
}

/// What a shard does with an input that faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// The workload stops before the input.
    Pause,
    /// The input's only output is a rejection, and the workload continues.
    Reject,
}

impl fmt::Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(if *self == Self::Pause { "pause" } else { "reject" })
    }
}

impl FromStr for FaultAction {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let action = [Self::Pause, Self::Reject].into_iter().find(|a| a.to_string() == text);
        action.ok_or_else(|| {
            Error::InvalidRequest(format!("invalid action {text:?}: expected pause or reject"))
        })
    }
}

/// The actions that were set explicitly, by a deployment or by an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultPolicy {
    pub on_limit: Option<FaultAction>,
    pub on_trap: Option<FaultAction>,
}

impl FaultPolicy {
    pub fn get_action(self, kind: FaultKind) -> FaultAction {
        match kind {
            FaultKind::Limit => self.on_limit.unwrap_or(FaultAction::Pause),
            FaultKind::Trap | FaultKind::Panic => self.on_trap.unwrap_or(FaultAction::Reject),
            FaultKind::Skip => FaultAction::Reject,
        }
    }

    /// Takes each action that `self` does not set from `earlier`.
    pub fn inherit_from(self, earlier: Self) -> Self {
        Self {
            on_limit: self.on_limit.or(earlier.on_limit),
            on_trap: self.on_trap.or(earlier.on_trap),
        }
    }
}

/// The inputs in `start..end`, of which `fault_count` faulted and are neither redriven nor
/// dismissed. The output log tells which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRange {
    pub start: InputOffset,
    pub end: InputOffset,
    pub fault_count: u64,
}
