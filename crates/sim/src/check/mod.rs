//! The checks of a run. Only `states` reads the internal state of a node.

mod recording;
mod reference;
mod replicas;
mod sessions;
mod states;

pub use recording::{AppendState, CLOCK_TOLERANCE, Recording, Tails};
pub use reference::ReferenceRun;
pub use replicas::ReplicaMonitor;
pub use sessions::SessionMonitor;
pub use states::StateMonitor;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Promise 1: an acknowledged input keeps its offset, timestamp and content.
    Durability,
    /// Promise 2: outputs equal those of one uninterrupted run.
    Outputs,
    /// Promise 3, and recovery after every fault has ended.
    Liveness,
    /// Promise 4: replay inside the horizon is exact, and requests outside it are refused.
    Audit,
    /// Promise 5: a retried append is saved once, and a refused one is never saved.
    Deduplication,
    /// A read or append reflects every operation that completed before it started.
    Linearizability,
    /// Timestamps never decrease, and a minority of wrong clocks does not affect them.
    Timestamps,
    /// One leader for each term, one committed entry for each index, and equal checkpoints.
    ReplicaAgreement,
    /// A node exits only after an injected I/O error, and never panics.
    NodeExit,
    /// Each timer fires once and not early, and each message arrives once and in order.
    Conservation,
    /// `status --check` fails when work has waited for too long, and passes after a recovery.
    Health,
    /// A state from a snapshot or from deltas equals that of one uninterrupted fold.
    States,
}

/// A broken promise or invariant, which ends a simulation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {detail}")]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

/// Returns a [`Violation`] of the named [`Check`] from the enclosing function.
macro_rules! fail {
    ($check:ident, $($detail:tt)+) => {
        return Err($crate::check::Violation { check: $crate::check::Check::$check, detail: format!($($detail)+) })
    };
}

macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)+) => {{
        let holds: bool = $condition;
        if !holds {
            $crate::check::fail!($check, $($detail)+);
        }
    }};
}

pub(crate) use {ensure, fail};
