//! An in-memory network between one log node and its peers.

use std::collections::{BTreeMap, VecDeque};

use tailfold_protocol::{
    ConnectionId, NodeId,
    agent::AgentMessage,
    codec::encode_value,
    machine::{Event, Network, Target},
    message::Message,
    step::StepBatch,
    version::FormatVersion,
};

#[derive(Default)]
pub struct Wires {
    /// The nodes that accept connections, with their undelivered events.
    pub inboxes: BTreeMap<NodeId, VecDeque<Event>>,
    /// Changes the next steps that an agent sends.
    pub edit_next_steps: Option<fn(&mut StepBatch)>,
    connections: BTreeMap<ConnectionId, [NodeId; 2]>,
    last_connection: ConnectionId,
}

impl Wires {
    pub fn remove_node(&mut self, node: NodeId) {
        self.inboxes.remove(&node);
        let connections = self.connections.iter().filter(|(_, ends)| ends.contains(&node));
        for connection in connections.map(|(connection, _)| *connection).collect::<Vec<_>>() {
            NodeNetwork { node, wires: self }.close(connection);
        }
    }

    /// Returns the size of the messages in the inbox of `node`.
    pub fn count_undelivered_bytes(&self, node: NodeId) -> usize {
        let measure_event = |event: &Event| match event {
            Event::Message { message, .. } => encode_value(message).len(),
            _ => 0,
        };
        self.inboxes.get(&node).into_iter().flatten().map(measure_event).sum()
    }

    fn deliver_event(&mut self, node: NodeId, event: Event) {
        self.inboxes
            .get_mut(&node)
            .into_iter()
            .zip([event])
            .for_each(|(inbox, event)| inbox.push_back(event));
    }
}

pub struct NodeNetwork<'a> {
    pub node: NodeId,
    pub wires: &'a mut Wires,
}

impl NodeNetwork<'_> {
    fn find_peer(&self, connection: ConnectionId) -> Option<NodeId> {
        self.wires.connections.get(&connection)?.iter().copied().find(|node| *node != self.node)
    }
}

impl Network for NodeNetwork<'_> {
    fn connect(&mut self, target: &Target) -> ConnectionId {
        let connection = self.wires.last_connection + 1;
        self.wires.last_connection = connection;
        if self.wires.inboxes.contains_key(&target.node) {
            self.wires.connections.insert(connection, [self.node, target.node]);
        } else {
            self.wires.deliver_event(
                self.node,
                Event::Disconnected { connection, reason: "refused".into() },
            );
        }
        connection
    }

    fn send(&mut self, connection: ConnectionId, message: &Message) {
        let mut message = message.clone();
        if let Message::Agent { message: AgentMessage::Report(report), .. } = &mut message
            && let Some(edit_steps) =
                self.wires.edit_next_steps.take_if(|_| !report.steps.is_empty())
        {
            edit_steps(&mut report.steps);
        }
        if let Some(peer) = self.find_peer(connection) {
            self.wires.deliver_event(peer, Event::Message { connection, peer: self.node, message });
        }
    }

    fn flush(&mut self) {}

    fn close(&mut self, connection: ConnectionId) {
        if let Some(peer) = self.find_peer(connection) {
            self.wires.connections.remove(&connection);
            self.wires
                .deliver_event(peer, Event::Disconnected { connection, reason: "closed".into() });
        }
    }

    fn is_established(&self, _connection: ConnectionId) -> bool {
        true
    }

    fn get_wire_version(&self, _connection: ConnectionId) -> FormatVersion {
        FormatVersion::LATEST
    }

    fn read_unacknowledged_bytes(&self, connection: ConnectionId) -> usize {
        self.find_peer(connection).map_or(0, |peer| self.wires.count_undelivered_bytes(peer))
    }

    fn get_queued_bytes(&self, _connection: ConnectionId) -> usize {
        0
    }
}
