//! What the service's state of each workload makes a trim keep.

use std::collections::BTreeMap;

use tailfold_protocol::{Timestamp, codec::DecodeError, fault::FaultRange, legal_hold::HoldStarts};

use super::OpenFaults;
use crate::{StorageError, workloads::WorkloadRun};

/// What trims keep of one workload beyond its last expired snapshot.
#[derive(Default)]
pub struct WorkloadRetention {
    /// The rejections in these ranges are kept with their inputs.
    pub open_faults: Vec<FaultRange>,
    /// The history stays replayable from this time.
    pub held_from: Option<Timestamp>,
}

/// Returns a workload's retention, given its stored state.
pub type RetentionDecoder = fn(&[u8], &HoldStarts) -> Result<WorkloadRetention, DecodeError>;

#[derive(Default)]
pub(crate) struct TrimRules {
    pub faults: OpenFaults,
    /// By workload index.
    pub hold_starts: BTreeMap<u32, Timestamp>,
    /// See [`HoldStarts::released_at`].
    pub released_at: Timestamp,
}

impl TrimRules {
    /// `runs` must be from a checkpoint at or after the end of the segments to trim. A fault is
    /// recorded with its rejection and never reopens, so they have every fault that is still open.
    pub fn read_all(
        runs: &[WorkloadRun],
        decode: RetentionDecoder,
        holds: &HoldStarts,
    ) -> Result<Self, StorageError> {
        let mut rules = Self { released_at: holds.released_at, ..Self::default() };
        WorkloadRun::scan_runs(runs, |row| {
            if row.workload < crate::FIRST_AUXILIARY_ROW && !row.state.is_empty() {
                let retention = decode(row.state, holds).map_err(StorageError::Malformed)?;
                rules.faults.add_ranges(row.workload, retention.open_faults);
                rules.hold_starts.extend(retention.held_from.map(|time| (row.workload, time)));
            }
            Ok(())
        })?;
        Ok(rules)
    }
}
