//! The leader's side of the agent protocol: placement, leases and the delivery of inputs.

use tailfold_protocol::{
    ConnectionId, MonotonicTime, NodeId, Term, WorkloadIndex, agent::AgentMessage,
};
use tailfold_storage::GroupStore;

use crate::{
    service::{Context, Session},
    shard::{apply::ApplyObserver, proposals::Proposals, state::ShardState},
};

/// The parts of a shard that its dispatcher uses.
pub struct ShardAccess<'a> {
    pub state: &'a ShardState,
    pub store: &'a mut GroupStore,
    pub proposals: &'a mut Proposals,
}

/// Exists while this replica leads the shard.
pub struct Dispatcher {}

impl Dispatcher {
    pub fn new(_context: &mut Context<'_>, _state: &ShardState, _term: Term, _seed: u64) -> Self {
        Self {}
    }

    pub fn handle_message(
        &mut self,
        _context: &mut Context<'_>,
        _shard: ShardAccess<'_>,
        _session: Session,
        _message: AgentMessage,
    ) {
    }

    pub fn handle_disconnection(&mut self, _context: &mut Context<'_>, _connection: ConnectionId) {}

    /// Runs after entries are applied and before the queued commands are proposed.
    pub fn poll(
        &mut self,
        _context: &mut Context<'_>,
        _shard: ShardAccess<'_>,
    ) -> Option<MonotonicTime> {
        None
    }

    /// Returns whether appends should wait for the agents.
    pub fn is_backlogged(&self) -> bool {
        false
    }

    /// Returns the workload's owner and standby.
    pub fn get_assignment(
        &self,
        _state: &ShardState,
        _workload: WorkloadIndex,
    ) -> (Option<NodeId>, Option<NodeId>) {
        (None, None)
    }

    /// Returns the agents that hold a lease.
    pub fn list_agents(&self) -> Vec<NodeId> {
        Vec::new()
    }

    /// Closes the connections when the leadership ends.
    pub fn close(self, _context: &mut Context<'_>) {}
}

impl ApplyObserver for Dispatcher {}
