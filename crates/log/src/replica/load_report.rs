//! Measures a group's load, which its leader reports to the controller.
//!
//! Every replica measures, so neither a new leader nor a new controller has another view of the load.

use tailfold_consensus::RaftNode;
use tailfold_protocol::replication::GroupReport;

/// The time constant of the reported load.
const LOAD_AVERAGE_SECONDS: u64 = 10;
/// The time constant of the load that justifies copying a replica.
const SUSTAINED_AVERAGE_SECONDS: u64 = 600;
const MIN_SUSTAINED_SECONDS: u64 = 120;

#[derive(Default)]
pub struct LoadMeter {
    applied_bytes: u64,
    bytes_per_second: u64,
    sustained_bytes_per_second: u64,
    measured_seconds: u64,
}

impl LoadMeter {
    pub fn count_applied_bytes(&mut self, size_bytes: usize) {
        self.applied_bytes += size_bytes as u64;
    }

    pub fn get_bytes_per_second(&self) -> u64 {
        self.bytes_per_second
    }

    /// Ends a second. Returns the report if the replica leads.
    pub fn take_report(&mut self, raft: &RaftNode) -> Option<GroupReport> {
        let applied_bytes = std::mem::take(&mut self.applied_bytes);
        let add_second = |mean: u64, seconds: u64| (mean * (seconds - 1) + applied_bytes) / seconds;
        self.measured_seconds = SUSTAINED_AVERAGE_SECONDS.min(self.measured_seconds + 1);
        self.bytes_per_second = add_second(self.bytes_per_second, LOAD_AVERAGE_SECONDS);
        self.sustained_bytes_per_second =
            add_second(self.sustained_bytes_per_second, self.measured_seconds);
        Some(GroupReport {
            term: Some(raft.get_leading_term()?),
            voters: raft.list_voter_nodes(),
            bytes_per_second: self.bytes_per_second,
            sustained_bytes_per_second: (self.measured_seconds >= MIN_SUSTAINED_SECONDS)
                .then_some(self.sustained_bytes_per_second),
        })
    }
}
