//! Compares every state that an agent or an audit restores with the one that a fold has produced.
//!
//! A position's chain hash names one history. The first instance at a position has folded its last
//! transaction, from a state that was compared in turn, so it equals one uninterrupted fold.
//!
//! The hash omits which timers of format version 2 a migration has adopted. A withdrawal can change
//! that for an uncommitted migration, so folds are compared whole only with those that adopted the same.
//! Their memories must be equal in any case.

use std::{cell::RefCell, collections::BTreeMap};

use tailfold_agent::StateOrigin;
use tailfold_protocol::{
    Digest, Timestamp, agent::AgentMessage, delta::StepDelta, message::Message,
};
use tailfold_runtime::Workload;

use super::{Check, Violation};

/// The digest of a larger memory after each transaction would dominate a run.
const MAX_COMPARED_MEMORY_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct StateMonitor {
    /// The state digest by chain hash and by the start of the adoption.
    digests: BTreeMap<Digest, BTreeMap<Option<Timestamp>, Digest>>,
    /// The checksum of the first folded memory, by chain hash.
    memory_checksums: BTreeMap<Digest, u64>,
    compared_counts: BTreeMap<StateOrigin, u64>,
    violation: Option<String>,
}

thread_local! {
    /// An agent's observer is a plain function, and a run has one thread.
    static MONITOR: RefCell<StateMonitor> = RefCell::default();
}

impl StateMonitor {
    pub fn start_run() {
        MONITOR.take();
    }

    pub fn observe_state(workload: &mut Workload, origin: StateOrigin) {
        if workload.get_memory_bytes() > MAX_COMPARED_MEMORY_BYTES {
            return;
        }
        let (position, actual) = (workload.get_position(), workload.compute_state_digest());
        let adoption_start = workload.get_timers().get_adoption_start();
        MONITOR.with_borrow_mut(|monitor| {
            let folded = monitor.digests.entry(position.chain_hash).or_default();
            let mut has_expected_memory = || {
                let checksum = workload.compute_memory_checksum();
                *monitor.memory_checksums.entry(position.chain_hash).or_insert(checksum) == checksum
            };
            match folded.get(&adoption_start) {
                None if origin == StateOrigin::Fold && has_expected_memory() => {
                    folded.insert(adoption_start, actual);
                }
                None if folded.is_empty() => {}
                Some(expected) if *expected == actual => {
                    *monitor.compared_counts.entry(origin).or_default() += 1;
                }
                _ => {
                    let detail = format!(
                        "the state from {origin:?} at {position:?} differs from the folded one"
                    );
                    monitor.violation.get_or_insert(detail);
                }
            }
        });
    }

    /// An agent recovers from a wrong delta, which must not hide the defect that caused it.
    pub fn observe_message(message: &Message) {
        if let Message::Agent { message: AgentMessage::Report(report), .. } = message
            && let Some(step) =
                report.steps.iter().flatten().find(|step| step.delta == StepDelta::Distrusted)
        {
            let detail = format!("the deltas of workload {} differ from its memory", step.workload);
            MONITOR.with_borrow_mut(|monitor| monitor.violation = Some(detail));
        }
    }

    pub fn check_states() -> Result<(), Violation> {
        let detail = MONITOR.with_borrow_mut(|monitor| monitor.violation.take());
        detail.map_or(Ok(()), |detail| Err(Violation { check: Check::States, detail }))
    }

    pub fn count_comparisons(origin: StateOrigin) -> u64 {
        MONITOR.with_borrow(|monitor| monitor.compared_counts.get(&origin).copied().unwrap_or(0))
    }
}
