//! What the components of the core share during one call, and the ids of their requests.

use tailfold_protocol::{
    GroupId, MonotonicTime, RequestId,
    machine::Network,
    message::{Message, Request},
};

use super::router::{Destination, Router};

const OWNER_BITS: u32 = 20;

/// The component that sent a request. It is encoded in the low bits of the request id.
#[derive(Clone, Copy)]
pub(super) enum Owner {
    Request,
    Subscription(GroupId),
    Producer(GroupId),
}

impl Owner {
    pub(super) fn from_request_id(id: RequestId) -> Self {
        match id.0 % (1 << OWNER_BITS) {
            0 => Self::Request,
            code if code % 2 == 1 => Self::Subscription(GroupId(code as u32 / 2)),
            code => Self::Producer(GroupId(code as u32 / 2 - 1)),
        }
    }

    fn get_code(self) -> u64 {
        match self {
            Self::Request => 0,
            Self::Subscription(shard) => 2 * u64::from(shard.0) + 1,
            Self::Producer(shard) => 2 * u64::from(shard.0) + 2,
        }
    }
}

pub(super) struct Context<'a> {
    pub(super) now: MonotonicTime,
    pub(super) network: &'a mut dyn Network,
    pub(super) router: &'a mut Router,
    pub(super) request_count: &'a mut u64,
}

impl Context<'_> {
    /// Sends a [`Message::Request`] under a new id, so that each response belongs to one
    /// transmission.
    pub(super) fn send_request(
        &mut self,
        destination: Destination,
        owner: Owner,
        message: &mut Message,
    ) -> RequestId {
        *self.request_count += 1;
        let new_id = RequestId(*self.request_count << OWNER_BITS | owner.get_code());
        if let Message::Request { id, .. } = message {
            *id = new_id;
        }
        self.network.send(destination.connection, message);
        new_id
    }
}

/// Returns a message for [`Context::send_request`].
pub(super) fn build_request(group: GroupId, request: Request) -> Message {
    Message::Request { id: RequestId(0), group, request }
}
