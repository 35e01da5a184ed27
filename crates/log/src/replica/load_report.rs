//! Measures a group's load, which its leader reports to the controller.

use tailfold_consensus::RaftNode;
use tailfold_protocol::replication::GroupReport;

/// The time constant of the reported load.
const LOAD_AVERAGE_SECONDS: u64 = 10;

#[derive(Default)]
pub struct LoadMeter {
    applied_bytes: u64,
    bytes_per_second: u64,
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
        let history = self.bytes_per_second * (LOAD_AVERAGE_SECONDS - 1);
        self.bytes_per_second =
            (history + std::mem::take(&mut self.applied_bytes)) / LOAD_AVERAGE_SECONDS;
        raft.get_leading_term()?;
        Some(GroupReport {
            voters: raft.list_voter_nodes(),
            bytes_per_second: self.bytes_per_second,
        })
    }
}
