//! Lets agents upload large snapshots within the node's bulk budget.
//!
//! An agent asks before it sends, so a waiting snapshot occupies neither a link nor the leader's memory.
//! It sends without a grant when a takeover would otherwise be too slow.

use std::collections::VecDeque;

use tailfold_protocol::{
    AppId, ConnectionId, MonotonicTime,
    agent::{AgentMessage, UPLOAD_GRANT_BYTES},
    bulk::{BULK_CHUNK_BYTES, BulkTicket},
    message::Message,
};
use tailfold_service::Context;
use tailfold_storage::GroupStore;

/// A grant is paid in parts of this size, so that the budget's other users keep their turns.
const PAYMENT_BYTES: u64 = 2 * BULK_CHUNK_BYTES;

struct UploadRequest {
    connection: ConnectionId,
    app: AppId,
    unpaid_bytes: u64,
}

#[derive(Default)]
pub(crate) struct UploadGrants {
    /// In the order of arrival, and at most one for each connection and application.
    requests: VecDeque<UploadRequest>,
    network_ticket: BulkTicket,
    disk_ticket: BulkTicket,
    /// Whether the current payment waits only for the disk.
    is_network_paid: bool,
}

impl UploadGrants {
    pub fn push_request(&mut self, connection: ConnectionId, app: AppId, size_bytes: u32) {
        if !self.requests.iter().any(|other| (other.connection, other.app) == (connection, app)) {
            let unpaid_bytes = size_bytes.min(UPLOAD_GRANT_BYTES).into();
            self.requests.push_back(UploadRequest { connection, app, unpaid_bytes });
        }
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        self.requests.retain(|request| request.connection != connection);
    }

    /// Returns when to continue. Nothing is granted during a flush of `store`, whose end wakes the lane,
    /// so snapshots never cause the backlog that makes inputs and steps wait.
    pub fn send_grants(
        &mut self,
        context: &mut Context<'_>,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        if self.requests.is_empty() || store.is_flushing() {
            return None;
        }
        let (budget, now) = (store.get_storage().get_bulk_budget(), context.now.monotonic);
        let follower_count = context.consensus.list_voters().len().saturating_sub(1) as u64;
        while let Some(request) = self.requests.front_mut() {
            let size_bytes = request.unpaid_bytes.min(PAYMENT_BYTES);
            if !self.is_network_paid {
                let sent_bytes = size_bytes * follower_count;
                if let Err(time) = self.network_ticket.poll_grant(&budget.network, now, sent_bytes) {
                    return Some(time);
                }
            }
            let payment = self.disk_ticket.poll_grant(&budget.disk, now, size_bytes);
            self.is_network_paid = payment.is_err();
            if let Err(time) = payment {
                return Some(time);
            }
            request.unpaid_bytes -= size_bytes;
            if let Some(request) = self.requests.pop_front_if(|first| first.unpaid_bytes == 0) {
                let message = AgentMessage::UploadGrant { app: request.app };
                let message = Message::Agent { shard: context.group, message };
                context.network.send(request.connection, &message);
            }
        }
        None
    }
}
