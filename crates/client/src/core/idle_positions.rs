//! The positions that leaders report for all idle subscriptions of a connection at once.
//!
//! A stream adopts its shard's position only when it needs it, or when a sweep reaches it. A report
//! therefore takes no time in proportion to the number of idle streams.

use std::collections::BTreeSet;

use tailfold_protocol::{ConnectionId, RequestId, history::OutputPosition};

/// One [`tailfold_protocol::shard::ShardResponse::IdlePosition`].
pub(super) struct IdlePosition {
    pub connection: ConnectionId,
    /// The core's count of subscription responses, including this one.
    pub response_number: u64,
    /// An earlier request can belong to an earlier leadership.
    pub first_request: RequestId,
    pub excluded_requests: BTreeSet<RequestId>,
    pub position: OutputPosition,
}

impl IdlePosition {
    /// Returns whether the position applies to the accepted subscription `request` on `connection`,
    /// whose own position is from the response with `response_number`.
    pub fn covers_request(
        &self,
        (connection, request): (ConnectionId, RequestId),
        response_number: u64,
    ) -> bool {
        connection == self.connection
            && response_number < self.response_number
            && request >= self.first_request
            && !self.excluded_requests.contains(&request)
    }
}
