//! Decides when agents may upload large snapshots.
//!
//! An agent asks before it sends, so a waiting snapshot occupies neither a link nor the leader's memory.
//! A grant needs the node's bulk budget, unless it is urgent. Every grant also needs room in its
//! application's window, which only commits free, so the bytes in flight do not grow with the number
//! of agents, and slow commits slow all uploads.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{
    AppId, ConnectionId, MonotonicTime, NodeId,
    agent::{AgentMessage, UPLOAD_GRANT_BYTES},
    bulk::{BULK_CHUNK_BYTES, BulkBudget, BulkTicket},
    message::Message,
    time::select_earliest,
};
use tailfold_service::{Context, Session};
use tailfold_storage::GroupStore;

/// A grant is paid in parts of this size, so that the budget's other users keep their turns.
const PAYMENT_BYTES: u64 = 2 * BULK_CHUNK_BYTES;
/// An application gets no grant while this much is granted and not committed.
const WINDOW_BYTES: u64 = 512 << 10;
/// A grant leaves the window after this time, because its agent can be frozen.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);

struct UploadRequest {
    session: Session,
    app: AppId,
    size_bytes: u64,
    unpaid_bytes: u64,
}

struct Grant {
    agent: NodeId,
    app: AppId,
    uncommitted_bytes: u64,
    expires_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct UploadGrants {
    /// Each is in the order of arrival. A connection has at most one request for each application.
    unpaid: VecDeque<UploadRequest>,
    /// Those that are paid or urgent, and wait only for the window.
    ready: VecDeque<UploadRequest>,
    /// Oldest first.
    grants: VecDeque<Grant>,
    network_ticket: BulkTicket,
    disk_ticket: BulkTicket,
    /// Whether the current payment waits only for the disk.
    is_network_paid: bool,
    /// The chunks that have arrived and not committed, with or without a grant.
    received_bytes: usize,
}

impl UploadGrants {
    /// Replaces the unpaid request of the same connection and application.
    pub fn push_request(&mut self, session: Session, app: AppId, size_bytes: u32, is_urgent: bool) {
        let is_same = |other: &UploadRequest| {
            (other.session.connection, other.app) == (session.connection, app)
        };
        self.unpaid.retain(|other| !is_same(other));
        if !self.ready.iter().any(is_same) {
            let size_bytes = size_bytes.min(UPLOAD_GRANT_BYTES).into();
            let request = UploadRequest { session, app, size_bytes, unpaid_bytes: size_bytes };
            if is_urgent { &mut self.ready } else { &mut self.unpaid }.push_back(request);
        }
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        for requests in [&mut self.unpaid, &mut self.ready] {
            requests.retain(|request| request.session.connection != connection);
        }
    }

    pub fn get_received_bytes(&self) -> usize {
        self.received_bytes
    }

    pub fn record_received_chunk(&mut self, size_bytes: usize) {
        self.received_bytes += size_bytes;
    }

    pub fn record_committed_chunk(&mut self, agent: NodeId, app: AppId, size_bytes: usize) {
        self.received_bytes = self.received_bytes.saturating_sub(size_bytes);
        let mut size_bytes = size_bytes as u64;
        self.grants.retain_mut(|grant| {
            if (grant.agent, grant.app) == (agent, app) {
                let used_bytes = size_bytes.min(grant.uncommitted_bytes);
                grant.uncommitted_bytes -= used_bytes;
                size_bytes -= used_bytes;
            }
            grant.uncommitted_bytes > 0
        });
    }

    fn has_room(&self, app: AppId) -> bool {
        let grants = self.grants.iter().filter(|grant| grant.app == app);
        grants.map(|grant| grant.uncommitted_bytes).sum::<u64>() < WINDOW_BYTES
    }

    /// Returns when to continue. Nothing is paid for during a flush of `store`, whose end wakes the lane,
    /// so waiting snapshots never cause the backlog that makes inputs and steps wait.
    pub fn send_grants(
        &mut self,
        context: &mut Context<'_>,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        if self.unpaid.is_empty() && self.ready.is_empty() {
            return None;
        }
        let (budget, now) = (store.get_storage().get_bulk_budget(), context.now.monotonic);
        let follower_count = context.consensus.list_voters().len().saturating_sub(1) as u64;
        self.grants.retain(|grant| now < grant.expires_at);
        let mut retry_at = None;
        loop {
            if let Some(index) = self.ready.iter().position(|request| self.has_room(request.app)) {
                let request = self.ready.remove(index).expect("the index was found");
                self.send_grant(context, &request);
                continue;
            }
            // The budget's rate grows while it is in use, so it pays for no request that must wait anyway.
            let next = self.unpaid.iter().position(|request| self.has_room(request.app));
            let Some(index) = next.filter(|_| retry_at.is_none() && !store.is_flushing()) else {
                return select_earliest(
                    retry_at,
                    self.grants.front().map(|grant| grant.expires_at),
                );
            };
            retry_at = self.pay_request(now, (budget, follower_count), index).err();
        }
    }

    /// Pays one part of `self.unpaid[index]`, or returns when to try again.
    fn pay_request(
        &mut self,
        now: MonotonicTime,
        (budget, follower_count): (&BulkBudget, u64),
        index: usize,
    ) -> Result<(), MonotonicTime> {
        let request = &mut self.unpaid[index];
        let size_bytes = request.unpaid_bytes.min(PAYMENT_BYTES);
        if !self.is_network_paid {
            self.network_ticket.poll_grant(&budget.network, now, size_bytes * follower_count)?;
            self.is_network_paid = true;
        }
        self.disk_ticket.poll_grant(&budget.disk, now, size_bytes)?;
        self.is_network_paid = false;
        request.unpaid_bytes -= size_bytes;
        if request.unpaid_bytes == 0 {
            self.ready.extend(self.unpaid.remove(index));
        }
        Ok(())
    }

    fn send_grant(&mut self, context: &mut Context<'_>, request: &UploadRequest) {
        let UploadRequest { session, app, size_bytes, .. } = *request;
        let expires_at = context.now.monotonic + GRANT_TIMEOUT;
        let grant = Grant { agent: session.peer, app, uncommitted_bytes: size_bytes, expires_at };
        self.grants.push_back(grant);
        let message = AgentMessage::UploadGrant { app };
        context.network.send(session.connection, &Message::Agent { shard: context.group, message });
    }
}
