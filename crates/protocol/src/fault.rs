//! Faults: the rejections that need an operator, and what a deployment does about them.
//!
//! The chain hash fixes the text of every rejection, so the text is also what classifies one.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Error, InputOffset, effect::InputCause, version::FormatVersion};

/// Starts the reason of an input that an operator skipped.
pub const SKIP_REASON: &str = "skipped by an operator";

/// From sandbox version 3, starts the reason of a message that its receiver rejected.
const MESSAGE_REJECTION_PREFIX: &str = "the receiver rejected the message from ";

/// From sandbox version 3, starts the reason of a timer whose handler returned an error.
pub const TIMER_REJECTION_PREFIX: &str = "the timer's handler failed: ";

/// From sandbox version 5, starts the reason of an input that reads a table which does not exist.
pub const UNKNOWN_TABLE_PREFIX: &str = "unknown table: name=";

const LIMIT_PREFIXES: [&str; 5] = [
    "gas limit exceeded: limit=",
    "stack limit exceeded: limit=",
    "memory limit exceeded: limit_bytes=",
    "output size limit exceeded: limit_bytes=",
    "output count limit exceeded: limit=",
];

/// Returns what precedes the guest's reason for rejecting an input with `cause`, if it is a message.
pub fn format_message_prefix(cause: InputCause<'_>) -> Option<String> {
    let InputCause::Message { app, key, sent_by, .. } = cause else { return None };
    Some(format!("{MESSAGE_REJECTION_PREFIX}input {sent_by} of {app}/{key}: "))
}

/// Why a rejection needs an operator: the guest did not decide it, or no producer receives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Limit,
    Trap,
    /// Reported by the guest itself, as the SDK's panic hook does.
    Panic,
    Skip,
    /// The guest rejected a message, whose sender has already committed the send.
    Message,
    /// The guest rejected the copy that a redrive appended. Its reason is the guest's own, so only
    /// the input's origin identifies it.
    Redrive,
    /// A timer's handler returned an error, which no producer receives.
    Timer,
    /// Only in listings: stands for the open faults whose records expired before format version 4.
    Expired,
    /// The guest read a table that does not exist. It always pauses, so it is never an output.
    Table,
}

impl FaultKind {
    /// The kinds that a shard counts.
    pub const ALL: &[Self] = &[
        Self::Limit,
        Self::Trap,
        Self::Panic,
        Self::Skip,
        Self::Message,
        Self::Redrive,
        Self::Timer,
    ];

    /// Like [`Self::from_reason`], under the rules of a deployment with `sandbox_version`.
    pub fn from_reason_in(sandbox_version: FormatVersion, reason: &str) -> Option<Self> {
        Self::from_reason(reason).filter(|kind| kind.exists_in(sandbox_version))
    }

    pub fn exists_in(self, version: FormatVersion) -> bool {
        match self {
            Self::Table => version >= FormatVersion::V5,
            _ => self <= Self::Skip || version >= FormatVersion::V3,
        }
    }

    /// Returns `None` for a guest's deliberate rejection.
    pub fn from_reason(reason: &str) -> Option<Self> {
        let mut limits = LIMIT_PREFIXES.iter().filter_map(|prefix| reason.strip_prefix(prefix));
        if limits.any(|limit| limit.parse::<u64>().is_ok()) {
            Some(Self::Limit)
        } else if reason.starts_with("trap: ") {
            Some(Self::Trap)
        } else if reason.starts_with("panicked at ") || reason.starts_with("panicked: ") {
            Some(Self::Panic)
        } else if reason.starts_with(MESSAGE_REJECTION_PREFIX) {
            Some(Self::Message)
        } else if reason.starts_with(TIMER_REJECTION_PREFIX) {
            Some(Self::Timer)
        } else if reason.starts_with(UNKNOWN_TABLE_PREFIX) {
            Some(Self::Table)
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
            Self::Message => "message",
            Self::Redrive => "redrive",
            Self::Timer => "timer",
            Self::Expired => "expired",
            Self::Table => "table",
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
            FaultKind::Table => FaultAction::Pause,
            FaultKind::Skip
            | FaultKind::Message
            | FaultKind::Redrive
            | FaultKind::Timer
            | FaultKind::Expired => FaultAction::Reject,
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

impl FaultRange {
    /// Returns whether one of `ranges`, which ascend, contains `offset`.
    pub fn contains_offset(ranges: &[Self], offset: InputOffset) -> bool {
        let index = ranges.partition_point(|range| range.end <= offset);
        ranges.get(index).is_some_and(|range| range.start <= offset)
    }
}
