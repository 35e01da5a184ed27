//! Broken promises, as both checkers report them.

use std::{fmt, time::Duration};

use serde::Serialize;

/// The limit of [`Promise::BoundedStall`].
pub const MAX_STALL: Duration = Duration::from_secs(15);
/// The number of violations that a report describes. All of them are counted.
const MAX_EXAMPLE_COUNT: usize = 20;

/// A guarantee that the checkers verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// An acknowledged input is never lost, and a refused input is never saved.
    DurableInputs,
    /// Outputs equal those of one uninterrupted run.
    ExactOutputs,
    /// Output resumes within 15 s while a log majority and one agent are reachable.
    BoundedStall,
    /// A past state equals the live state at that point.
    ExactReplay,
    /// A request is refused, and a record is trimmed, only outside the audit horizon. A request
    /// outside it is not answered.
    AuditHorizon,
    /// A deployment governs exactly the inputs that are appended after it.
    OrderedUpgrades,
    /// A retried append is saved once.
    SavedOnce,
    /// An operation observes every operation that returned before it started.
    Linearizability,
    /// Timestamps never decrease and follow the clocks of a majority.
    ValidTimestamps,
}

/// One broken promise in the workload `key`.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub key: String,
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}, key={:?}: {}", self.promise, self.key, self.description)
    }
}

/// The number of violations and the first few of them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Violations {
    #[serde(rename = "violation_count")]
    pub count: u64,
    #[serde(rename = "violations")]
    pub examples: Vec<Violation>,
}

impl Violations {
    pub fn add(&mut self, promise: Promise, key: &str, description: String) {
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(Violation { promise, key: key.to_owned(), description });
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} violations", self.count)?;
        self.examples.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}
