//! The interface between state machines without I/O and their drivers.
//!
//! Log lanes, agents and clients implement [`StateMachine`]. The transport drives them with real
//! sockets and threads, and the simulator with virtual ones. A state machine reads no clock, draws
//! randomness only from a seed, and never depends on the iteration order of a randomly keyed map.

use std::time::Duration;

use crate::{
    ConnectionId, LaneId, MonotonicTime, NodeId, Now, message::Message, version::FormatVersion,
};

/// The destination of an outbound connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The identity that the peer's certificate must prove.
    pub node: NodeId,
    /// `host:port`.
    pub address: String,
    /// The peer's event loop. Lane 0 for an agent.
    pub lane: LaneId,
}

/// What a driver reports about a connection.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation for each message")]
pub enum Event {
    /// An inbound or outbound connection completed its handshake. Precedes its messages.
    Connected { connection: ConnectionId, peer: NodeId, is_inbound: bool },
    /// Messages of one connection arrive in order, without gaps.
    Message { connection: ConnectionId, peer: NodeId, message: Message },
    /// The last event of a connection, including one that never connected. Not delivered after
    /// [`Network::close`].
    Disconnected { connection: ConnectionId, reason: String },
}

impl Event {
    pub fn get_connection(&self) -> ConnectionId {
        let (Self::Connected { connection, .. }
        | Self::Message { connection, .. }
        | Self::Disconnected { connection, .. }) = self;
        *connection
    }
}

/// The connections of one event loop. No method blocks.
pub trait Network {
    /// Starts a connection. Messages sent before it is established are queued.
    fn connect(&mut self, target: &Target) -> ConnectionId;

    /// Queues `message`, or discards it if `connection` is closed. All messages queued for one
    /// connection are written together after [`StateMachine::poll`] returns.
    fn send(&mut self, connection: ConnectionId, message: &Message);

    /// Writes the queued messages without waiting for [`StateMachine::poll`] to return.
    fn flush(&mut self);

    /// Closes `connection` after one attempt to write its queued messages.
    fn close(&mut self, connection: ConnectionId);

    /// Returns the bytes queued and not yet accepted by the kernel. Senders bound this value.
    fn get_queued_bytes(&self, connection: ConnectionId) -> usize;

    /// Returns the queued bytes, and those in the kernel that the peer has not acknowledged. Costs a system call.
    fn read_unacknowledged_bytes(&self, connection: ConnectionId) -> usize {
        self.get_queued_bytes(connection)
    }

    /// Returns whether `connection` has completed its handshake and is still open.
    fn is_established(&self, connection: ConnectionId) -> bool;

    /// Returns the highest version that both ends of `connection` support, or
    /// [`FormatVersion::OLDEST_LIVE`] if it is not established.
    fn get_wire_version(&self, connection: ConnectionId) -> FormatVersion;

    /// Returns the bytes that `connection` has received since its handshake, including those of an
    /// incomplete message.
    fn get_received_bytes(&self, _connection: ConnectionId) -> u64 {
        0
    }

    /// Sets whether the messages of an established `connection` can wait for the next multiple of
    /// [`StateMachine::get_read_interval`]. At first only those of inbound connections from peers other
    /// than log nodes can.
    fn set_deferrable(&mut self, _connection: ConnectionId, _is_deferrable: bool) {}

    /// Returns the kernel's counts for `connection`, if it has any. Costs a system call.
    fn read_segment_counts(&self, _connection: ConnectionId) -> Option<SegmentCounts> {
        None
    }
}

/// The TCP segments that one end of a connection has sent. Both counts wrap around.
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentCounts {
    pub sent_count: u32,
    pub retransmitted_count: u32,
}

/// The logic of one event loop. A driver passes it a batch of events and then polls it.
pub trait StateMachine {
    fn handle_event(&mut self, now: Now, event: Event, network: &mut dyn Network);

    /// Runs after each batch of events, after each wake-up and at the returned deadline.
    /// A deadline that is not after `now` requests another call without blocking.
    fn poll(&mut self, now: Now, network: &mut dyn Network) -> Option<MonotonicTime>;

    /// Starts a graceful stop. The driver continues until [`Self::is_stopped`] or a timeout.
    fn begin_shutdown(&mut self, now: Now);

    fn is_stopped(&self) -> bool;

    /// Lets the driver read [deferrable](Network::set_deferrable) connections only at multiples of this
    /// interval, so that their messages cause no wake-ups. Zero asks for every message at once.
    fn get_read_interval(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns whether the machine leads a group. A loaded driver gives it another thread than the followers.
    fn is_leading(&self) -> bool {
        false
    }
}

/// Selects the threads for a job, so that a long job never delays a more urgent class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// WAL writes.
    Commit,
    /// Work that a request or a takeover waits for: reads and compilation.
    Foreground,
    /// Restores of small states, of which a takeover has thousands.
    Restore,
    /// Reads for subscribers that are behind, and large lookups of idempotency keys.
    History,
    /// Flushes and snapshot compression.
    Background,
    /// Merges, trimming and scrubbing.
    Maintenance,
    /// Requests to the archive, which can block until a timeout.
    Archive,
    /// Uploads and scrubs of the backup, which no read of the archive may delay.
    Backup,
    /// Guest calls that are too expensive for an event loop.
    Guest,
    /// Guest calls that can take seconds.
    LongGuest,
    /// Guest calls that use only CPU time that no other thread needs.
    IdleGuest,
}

/// Blocking work for an [`Executor`].
pub type Job = Box<dyn FnOnce() + Send>;

/// Runs blocking work outside the event loop. A job returns its result through a channel that the
/// state machine drains in `poll`; the executor wakes the event loop after each job. A job must
/// not wait for another job, because the simulator runs them one at a time.
pub trait Executor: Send + Sync {
    fn spawn(&self, class: JobClass, job: Job);

    /// Returns whether the running job should leave its next I/O to a new job. The simulator thereby
    /// interleaves what threads do concurrently.
    fn should_yield(&self) -> bool {
        false
    }

    /// Returns a waker that schedules a `poll` of this executor's event loop.
    fn get_waker(&self) -> std::task::Waker;
}
