//! The replicated part of pauses, releases and faults. journal/pauses.md has the design.
//!
//! A deployment or a directive for a whole application changes only the application's state. Each
//! workload is brought in line with it when it is next touched: by an input, by a step, or, if it
//! is paused, by a bounded review that the leader proposes.
//!
//! # Invariants
//!
//! - Boundaries and skips below a workload's committed offset never change.
//! - Any other change to them at a saved input, and each pause and resumption, increments the
//!   workload's revision.
//! - No step commits for a paused workload or application, and none leaves a workload running a
//!   withdrawn deployment.

mod application;
mod boundaries;
mod deletion;
mod faults;
mod incidents;
mod pauses;
mod prefix_usages;
mod redrive;
mod redrive_counts;
mod steps;

use serde::{Deserialize, Serialize};
use tailfold_protocol::pause::{Pause, Skip};

use self::faults::FaultLedger;
pub use self::{application::ApplicationControl, incidents::IncidentIndex};
use crate::workload::Workload;

/// The part of a workload's state that most workloads do not have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkloadControl {
    pause: Option<Pause>,
    /// In ascending order of offset.
    skips: Vec<Skip>,
    faults: FaultLedger,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    deletion: Option<tailfold_protocol::deletion::Deletion>,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    is_erased: bool,
}

impl Workload {
    /// `ShardState::find_pause` also knows what has not reached the workload yet.
    #[inline]
    pub fn get_pause(&self) -> Option<&Pause> {
        self.control.as_ref()?.pause.as_ref()
    }

    #[inline]
    pub fn is_paused(&self) -> bool {
        self.get_pause().is_some()
    }

    /// Returns the number of inputs that wait for an agent.
    #[inline]
    pub fn count_runnable_inputs(&self) -> u64 {
        if self.is_paused() { 0 } else { self.count_waiting_inputs() }
    }

    #[inline]
    fn count_waiting_inputs(&self) -> u64 {
        self.input_tail.0 - self.position.next_input_offset.0
    }

    pub fn list_skips(&self) -> &[Skip] {
        self.control.as_ref().map_or(&[], |control| &control.skips)
    }

    pub fn get_faults(&self) -> &FaultLedger {
        static EMPTY: FaultLedger = FaultLedger::new();
        self.control.as_ref().map_or(&EMPTY, |control| &control.faults)
    }
}
