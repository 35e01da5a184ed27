//! The deletion of a workload. journal/deletion.md has the design.

use serde::{Deserialize, Serialize};

use crate::{Error, InputOffset, Timestamp};

/// The reason with which a deleted workload rejects each input. The chain hash covers it.
pub const DELETION_REASON: &str = "the workload was deleted";

/// Where a workload ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The number of inputs that the guest receives. The state after them is its last one.
    pub offset: InputOffset,
    pub deleted_at: Timestamp,
}

impl Deletion {
    /// Returns the refusal of a request for a later state than the last one.
    pub fn build_error(self) -> Error {
        Error::WorkloadDeleted { offset: self.offset, deleted_at: self.deleted_at }
    }
}
