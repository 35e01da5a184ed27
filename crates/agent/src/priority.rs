//! The order of an application's workloads in an agent's queues.

use tailfold_protocol::records::InputRecord;

/// Each priority has its own queues, history reads and jobs, so live work never waits behind a
/// backlog of bulk work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A producer or a query may be waiting.
    Live,
    /// Timers, messages, snapshot requests and standbys.
    Bulk,
}

impl Priority {
    #[inline]
    pub fn from_input(input: &InputRecord<'_>) -> Self {
        if input.cause.remove_marks().0.is_empty() { Self::Live } else { Self::Bulk }
    }
}
