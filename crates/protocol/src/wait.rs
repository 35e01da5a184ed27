//! Work that a shard has not finished, and for how long it has waited.
//!
//! A duration is elapsed time, also while the shard's time is slow after a clock correction. It does
//! not depend on the [`Blocker`], which is only the leader's best explanation.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AppId, NodeId};

/// Promise 3's limit. A longer wait makes the cluster unhealthy.
pub const MAX_WAIT: Duration = Duration::from_secs(15);
/// Waits ignore a smaller step back of the clocks, and can be understated by its size.
pub const SLOWDOWN_RESOLUTION: Duration = Duration::from_millis(300);
/// A client repeats its [`BatchWait`] at this interval.
pub const BATCH_REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// What waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitKind {
    /// A saved input of a workload that is not paused, for the commit of its step.
    Input,
    /// A timer, from its deadline.
    Timer,
    /// A sent message, for its receipt.
    Message,
    /// A client's batch, for its acknowledgement.
    Batch,
}

impl WaitKind {
    pub const ALL: [Self; 4] = [Self::Input, Self::Timer, Self::Message, Self::Batch];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Input => "input",
            Self::Timer => "timer",
            Self::Message => "message",
            Self::Batch => "batch",
        }
    }
}

/// What the work waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blocker {
    /// Earlier work of the application, or nothing that the leader knows.
    Backlog,
    /// The leader holds the application's steps until its messages are delivered.
    Outbox,
    /// The workload's owner, if it has one, has committed no step of it for [`MAX_WAIT`].
    Owner(Option<NodeId>),
    /// No agent has committed a step of the application in the shard for [`MAX_WAIT`].
    Agents,
    /// The shard has no majority with disk space.
    Storage,
    /// The result of the last attempt.
    Failure(String),
    /// The leader holds the steps that send to an application with a backlog of messages.
    Receiver,
    /// The leader holds the steps that add timers, which fill the application's share of memory.
    TimerMemory,
}

/// An application's longest wait of one kind in a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub app: AppId,
    pub kind: WaitKind,
    /// The key of the workload that has the input or the timer, or that receives the message. For a
    /// batch, the node that sends it.
    pub subject: String,
    pub duration: Duration,
    pub blocker: Blocker,
}

/// The wait of one workload's oldest unprocessed input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputWait {
    /// Can be up to 0.5 s too long, and above [`MAX_WAIT`] up to a quarter.
    pub duration: Duration,
    /// The time since the workload's last progress.
    pub stall: Duration,
    pub blocker: Blocker,
}

/// A client's oldest unacknowledged batch of one application, over all its transmissions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchWait {
    pub app: AppId,
    pub duration: Duration,
    /// The last error, if there was one.
    pub error: Option<String>,
}
