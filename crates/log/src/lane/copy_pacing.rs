//! One side of a checkpoint transfer's use of its node's bulk budget.

use std::time::Duration;

use tailfold_protocol::{
    ConnectionId, MonotonicTime,
    bulk::{BulkBudget, BulkTicket, FLOOR_PERCENT},
    machine::Network,
    replication::TransferMessage,
    version::FormatVersion,
};

use super::exports::send_transfer_message;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A peer of release 0.4 abandons a transfer whose piece of 1 MiB takes 5 s.
const UNPACED_PEER_MIN_BYTES_PER_SECOND: u64 = 512 << 10;

#[derive(Default)]
pub struct CopyPacing {
    network_ticket: BulkTicket,
    disk_ticket: BulkTicket,
    /// Of the group, as the transfer's source measures it.
    write_bytes_per_second: u64,
    is_peer_paced: bool,
    next_keep_alive_at: MonotonicTime,
}

impl CopyPacing {
    pub fn set_write_rate(&mut self, bytes_per_second: u64) {
        self.write_bytes_per_second = bytes_per_second;
    }

    /// Returns whether the peer accepts parts of pieces, and waits for this node's budget.
    pub fn is_peer_paced(&self) -> bool {
        self.is_peer_paced
    }

    /// Sends the keep-alive message if that is due.
    pub fn poll_connection(
        &mut self,
        now: MonotonicTime,
        network: &mut dyn Network,
        connection: ConnectionId,
    ) {
        self.is_peer_paced = network.get_wire_version(connection) >= FormatVersion::V5;
        if self.is_peer_paced && now >= self.next_keep_alive_at {
            self.next_keep_alive_at = now + KEEP_ALIVE_INTERVAL;
            let write_bytes_per_second = self.write_bytes_per_second;
            send_transfer_message(
                network,
                connection,
                TransferMessage::KeepAlive { write_bytes_per_second },
            );
        }
    }

    fn compute_min_rate(&self) -> u64 {
        let rate = self.write_bytes_per_second.saturating_mul(FLOOR_PERCENT) / 100;
        if self.is_peer_paced { rate } else { rate.max(UNPACED_PEER_MIN_BYTES_PER_SECOND) }
    }

    /// Grants `size_bytes`, or returns the time at which to repeat the call.
    pub fn acquire_network_bytes(
        &mut self,
        budget: &BulkBudget,
        now: MonotonicTime,
        size_bytes: u64,
    ) -> Result<(), MonotonicTime> {
        let min_rate = self.compute_min_rate();
        self.network_ticket.poll_grant_with_floor(&budget.network, now, size_bytes, min_rate)
    }

    /// Like [`Self::acquire_network_bytes`].
    pub fn acquire_disk_bytes(
        &mut self,
        budget: &BulkBudget,
        now: MonotonicTime,
        size_bytes: u64,
    ) -> Result<(), MonotonicTime> {
        let min_rate = self.compute_min_rate();
        self.disk_ticket.poll_grant_with_floor(&budget.disk, now, size_bytes, min_rate)
    }
}
