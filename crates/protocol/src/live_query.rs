//! Queries of a workload's current state, which run on its owner's instance.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, InputOffset, WorkloadIndex};

pub const MAX_ARGUMENT_BYTES: usize = 4 << 10;
pub const MAX_ANSWER_BYTES: usize = 4 << 20;
/// Bounds the time for which a query keeps its workload from the next input.
pub const MAX_GAS: u64 = 250_000_000;
/// How long a leader waits for the workload's inputs to be processed and for the answer.
pub const TIMEOUT: Duration = Duration::from_secs(10);

/// Asks an owner for the result of `query` after at least `min_offset` inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveQuery {
    pub workload: WorkloadIndex,
    pub id: u64,
    pub min_offset: InputOffset,
    pub argument: Bytes,
}

/// The reply to a [`LiveQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryReply {
    pub workload: WorkloadIndex,
    pub id: u64,
    /// `None` if the agent no longer owns the workload.
    pub answer: Option<QueryAnswer>,
}

/// The result of a query in the state that `offset` and `chain_hash` identify.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryAnswer {
    pub offset: InputOffset,
    pub chain_hash: Digest,
    pub outcome: QueryOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryOutcome {
    /// What the guest's `query` emitted.
    Emitted(Bytes),
    /// The workload has no input, or its module does not export `query`.
    Absent,
    Failed {
        reason: String,
    },
    /// The query needs more than [`MAX_GAS`] or emits more than [`MAX_ANSWER_BYTES`].
    TooExpensive,
}

impl QueryOutcome {
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Emitted(bytes) => bytes.len(),
            Self::Failed { reason } => reason.len(),
            Self::Absent | Self::TooExpensive => 0,
        }
    }
}
