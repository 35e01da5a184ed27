//! The recent heartbeats of gateways, from which each gateway learns the state of the others.

use std::collections::BTreeMap;

use tailfold_protocol::{
    MonotonicTime, NodeId,
    kafka::{GatewayHeartbeat, HEARTBEAT_INTERVAL},
};

#[derive(Default)]
pub struct GatewayHeartbeats(BTreeMap<NodeId, (MonotonicTime, GatewayHeartbeat)>);

impl GatewayHeartbeats {
    /// Returns the unexpired heartbeats of the gateways other than `sender`.
    pub fn exchange_heartbeat(
        &mut self,
        now: MonotonicTime,
        sender: NodeId,
        heartbeat: GatewayHeartbeat,
    ) -> Vec<(NodeId, GatewayHeartbeat)> {
        self.0.remove(&sender);
        let others = self.list_heartbeats(now);
        self.0.insert(sender, (now + 2 * HEARTBEAT_INTERVAL, heartbeat));
        others
    }

    /// Returns the unexpired heartbeats.
    pub fn list_heartbeats(&mut self, now: MonotonicTime) -> Vec<(NodeId, GatewayHeartbeat)> {
        self.0.retain(|_, (expires_at, _)| now < *expires_at);
        self.0.iter().map(|(node, (_, heartbeat))| (*node, *heartbeat)).collect()
    }
}
