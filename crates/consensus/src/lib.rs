//! Raft and the restart rule for one replica, as a state machine without I/O, clocks or randomness.
//!
//! The caller passes messages, ticks, proposals and completed writes to a [`RaftNode`], and executes
//! each [`Output`]: one write, messages, and messages that wait until every write is durable.
//!
//! # Differences from the Raft paper
//!
//! - A disk can return to an earlier state. A replica that cannot prove its disk current continues
//!   under a new id, so that no id forgets a vote or an acknowledgement ([`restart`]).
//! - A candidate also wins with a vote from every voter's node, under any ids ([`election`]).
//! - A quorum is a majority of the committed membership and of each later one in the log ([`log`]).
//! - Elections start with a pre-vote, and a leader that hears no quorum steps down.
//! - A leader sends no snapshot. It names a position, and the follower's caller fetches a checkpoint.
//!
//! # Assumptions
//!
//! - Messages can be lost, delayed and reordered. None is delivered twice.
//! - Writes become durable in order, and each is atomic.
//! - A node runs one process at a time, and its mark never returns to an earlier value.
//! - Fewer than a majority of a membership's nodes have lost data since they last caught up.

mod election;
mod follower;
mod generations;
mod hard_state;
mod leader;
mod log;
mod log_tail;
mod node;
mod output;
mod progress;
mod restart;
mod stop_token;
mod timer;
mod witnesses;

pub use self::{
    hard_state::{DataLoss, HardState, Mark, VotingState},
    leader::FollowerView,
    log_tail::LogTail,
    node::RaftNode,
    output::{Output, Write, WriteReceipt},
    restart::{OverrideError, Startup, UnconfirmedReason, answer_for_absent_replica},
    stop_token::StopConditions,
    timer::{Candidacy, Tick, Timeouts},
};
