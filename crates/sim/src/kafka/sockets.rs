//! Byte streams over the connections of the simulated network, which carry only messages.

use std::{collections::BTreeMap, sync::mpsc};

use futures_util::FutureExt;
use tailfold_protocol::{
    ConnectionId, LaneId, NodeId, RequestId,
    machine::{Event, Network, Target},
    message::{Message, Response},
    shard::ShardResponse,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

/// Opens connections from the tasks of one process.
#[derive(Clone)]
pub struct Connector(mpsc::Sender<(NodeId, DuplexStream)>);

impl Connector {
    /// Returns at once. A refused or reset connection reads as closed.
    pub fn connect(&self, node: NodeId) -> DuplexStream {
        let (task_end, network_end) = duplex(usize::MAX);
        let _ = self.0.send((node, network_end));
        task_end
    }
}

/// The network's ends of one process's streams.
pub struct Sockets {
    streams: BTreeMap<ConnectionId, DuplexStream>,
    connect_requests: mpsc::Receiver<(NodeId, DuplexStream)>,
}

impl Sockets {
    pub fn new() -> (Self, Connector) {
        let (sender, connect_requests) = mpsc::channel();
        (Self { streams: BTreeMap::new(), connect_requests }, Connector(sender))
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn accept_connection(&mut self, connection: ConnectionId) -> DuplexStream {
        let (task_end, network_end) = duplex(usize::MAX);
        self.streams.insert(connection, network_end);
        task_end
    }

    /// Returns `event` unless it belongs to a stream.
    pub fn handle_event(&mut self, event: Event) -> Option<Event> {
        let (Event::Connected { connection, .. }
        | Event::Message { connection, .. }
        | Event::Disconnected { connection, .. }) = event;
        let Some(stream) = self.streams.get_mut(&connection) else { return Some(event) };
        match event {
            Event::Connected { .. } => {}
            Event::Disconnected { .. } => drop(self.streams.remove(&connection)),
            Event::Message { message, .. } => {
                let Message::Response {
                    result: Ok(Response::Shard(ShardResponse::Bytes(bytes))),
                    ..
                } = message
                else {
                    panic!("a byte stream received {message:?}");
                };
                // The write fails if the task has dropped its end, which `send_bytes` detects.
                let _ = stream.write_all(&bytes).now_or_never().expect("the buffer has no limit");
            }
        }
        None
    }

    /// Sends what the tasks have written, and closes the streams that they have dropped.
    pub fn send_bytes(&mut self, network: &mut dyn Network) {
        for (node, stream) in self.connect_requests.try_iter() {
            let target = Target { node, address: String::new(), lane: LaneId(0) };
            self.streams.insert(network.connect(&target), stream);
        }
        self.streams.retain(|connection, stream| {
            let mut bytes = Vec::new();
            let is_open = stream.read_to_end(&mut bytes).now_or_never().is_none();
            if !bytes.is_empty() {
                let result = Ok(Response::Shard(ShardResponse::Bytes(bytes.into())));
                network.send(*connection, &Message::Response { id: RequestId(0), result });
            }
            if !is_open {
                network.close(*connection);
            }
            is_open
        });
    }
}
