//! What a leader tells its agents about deltas.

use std::collections::BTreeSet;

use tailfold_protocol::{
    ConnectionId,
    agent::{AgentMessage, FeedItem},
    message::Message,
    step::Step,
    version::FormatVersion,
};
use tailfold_service::Context;
use tailfold_shard_state::{ShardState, Workload};

/// The connections that have received [`AgentMessage::DeltasEnabled`].
#[derive(Default)]
pub(crate) struct DeltaAnnouncer(BTreeSet<ConnectionId>);

impl DeltaAnnouncer {
    /// Tells each of the agents' `connections`, once, that the shard stores deltas.
    pub fn announce_deltas(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        connections: impl Iterator<Item = ConnectionId>,
    ) {
        let announced = std::mem::take(&mut self.0);
        for connection in connections.filter(|_| state.active_version >= FormatVersion::V5) {
            let network = &mut *context.network;
            if network.is_established(connection)
                && network.get_wire_version(connection) >= FormatVersion::V5
            {
                self.0.insert(connection);
                if !announced.contains(&connection) {
                    let message = AgentMessage::DeltasEnabled;
                    network.send(connection, &Message::Agent { shard: context.group, message });
                }
            }
        }
    }
}

/// Returns what an assignee learns about the delta of the committed `step`.
#[inline]
pub(crate) fn build_delta_item<'a>(
    step: &Step<'a>,
    workload: &Workload,
    is_author: bool,
) -> Option<FeedItem<'a>> {
    let (delta, snapshots) = (workload.find_delta(step)?, &workload.snapshots);
    if !is_author {
        return Some(FeedItem::Delta { workload: step.workload, delta });
    }
    let is_due = snapshots.delta_chain.as_ref()?.needs_snapshot(snapshots.latest_size_bytes);
    is_due.then_some(FeedItem::SnapshotDue(step.workload))
}
