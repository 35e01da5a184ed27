//! Event loops on threads, which a test scripts from its own thread.

use std::{
    path::Path,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use tailfold_protocol::{
    ConnectionId, LaneId, MonotonicTime, NodeId, Now,
    access::Token,
    machine::{Event, Network, StateMachine, Target},
    message::Message,
    version::FormatVersion,
};
use tailfold_transport::{
    Endpoint, EventLoop, LoopHandle, NodeConfig, authority::Authority,
    credentials::TRUSTED_AUTHORITIES_FILE, files,
};

pub const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn write_trusted_authorities(directory: &Path, authorities: &[&Authority]) {
    let bundle: String =
        authorities.iter().map(|authority| authority.get_certificate_pem()).collect();
    files::replace_file(&directory.join(TRUSTED_AUTHORITIES_FILE), &bundle).unwrap();
}

pub struct Node {
    pub directory: tempfile::TempDir,
    pub id: NodeId,
    pub address: String,
    pub lanes: Vec<Lane>,
}

impl Node {
    /// Starts a node with two lanes. `authorities[0]` signs its certificate; it trusts all.
    pub fn start(id: &str, authorities: &[&Authority]) -> Self {
        Self::start_with_read_interval(id, authorities, Duration::ZERO)
    }

    pub fn start_with_read_interval(
        id: &str,
        authorities: &[&Authority],
        interval: Duration,
    ) -> Self {
        let (id, directory) = (id.parse().unwrap(), tempfile::tempdir().unwrap());
        authorities[0].issue_identity(id, None, directory.path()).unwrap();
        write_trusted_authorities(directory.path(), authorities);
        let config = NodeConfig::new(directory.path(), authorities[0].get_cluster_id(), id, "", "");
        let event_loops = Endpoint::open(&config).unwrap().listen("127.0.0.1:0", 2).unwrap();
        let address = event_loops[1].get_listen_address().unwrap().to_string();
        let lanes = event_loops.into_iter().map(|event_loop| Lane::start(event_loop, interval));
        Self { directory, id, address, lanes: lanes.collect() }
    }

    pub fn get_target(&self, lane: u16) -> Target {
        Target { node: self.id, address: self.address.clone(), lane: LaneId(lane) }
    }

    /// Connects lane 0 to `lane` of `server`. Returns both ends of the connection.
    pub fn connect_to(&self, server: &Node, lane: u16) -> (ConnectionId, ConnectionId) {
        let outbound = self.lanes[0].connect(server.get_target(lane));
        assert_eq!(self.lanes[0].expect_connected(), (outbound, server.id));
        let (inbound, peer) = server.lanes[usize::from(lane)].expect_connected();
        assert_eq!(peer, self.id);
        for (lane, connection) in
            [(&self.lanes[0], outbound), (&server.lanes[usize::from(lane)], inbound)]
        {
            let version = lane.execute(move |network| network.get_wire_version(connection));
            assert_eq!(version, FormatVersion::LATEST);
        }
        (outbound, inbound)
    }
}

type Command = Box<dyn FnOnce(&mut dyn Network) + Send>;

pub struct Lane {
    commands: Sender<Command>,
    pub events: Receiver<Event>,
    handle: LoopHandle,
}

impl Lane {
    fn start(event_loop: EventLoop, read_interval: Duration) -> Self {
        let (command_sender, commands) = mpsc::channel();
        let (events, event_receiver) = mpsc::channel();
        let handle = event_loop.get_handle();
        std::thread::spawn(move || {
            event_loop
                .run(&mut ScriptedMachine { commands, events, read_interval, is_stopped: false })
                .unwrap();
        });
        Self { commands: command_sender, events: event_receiver, handle }
    }

    /// Runs `command` on the event loop and returns its result.
    pub fn execute<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut dyn Network) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = mpsc::channel();
        self.commands
            .send(Box::new(move |network| sender.send(command(network)).unwrap()))
            .unwrap();
        self.handle.get_waker().wake();
        receiver.recv_timeout(EVENT_TIMEOUT).unwrap()
    }

    pub fn connect(&self, target: Target) -> ConnectionId {
        self.execute(move |network| network.connect(&target))
    }

    pub fn send_text(&self, connection: ConnectionId, text: impl Into<String>) {
        let message = Message::Authenticate(Token(text.into()));
        self.execute(move |network| network.send(connection, &message));
    }

    fn receive_event(&self) -> Event {
        self.events.recv_timeout(EVENT_TIMEOUT).unwrap()
    }

    pub fn expect_connected(&self) -> (ConnectionId, NodeId) {
        match self.receive_event() {
            Event::Connected { connection, peer, .. } => (connection, peer),
            event => panic!("expected Connected, actual {event:?}"),
        }
    }

    pub fn expect_text(&self) -> String {
        match self.receive_event() {
            Event::Message { message: Message::Authenticate(Token(text)), .. } => text,
            event => panic!("expected Message, actual {event:?}"),
        }
    }

    /// Skips a `Connected`: in TLS 1.3 the client finishes before the server has verified it.
    pub fn expect_disconnected(&self, expected_reason: &str) {
        match self.receive_event() {
            Event::Connected { is_inbound: false, .. } => self.expect_disconnected(expected_reason),
            Event::Disconnected { reason, .. } if reason.contains(expected_reason) => {}
            event => panic!("expected Disconnected with {expected_reason:?}, actual {event:?}"),
        }
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.handle.request_shutdown();
    }
}

struct ScriptedMachine {
    commands: Receiver<Command>,
    events: Sender<Event>,
    read_interval: Duration,
    is_stopped: bool,
}

impl StateMachine for ScriptedMachine {
    fn handle_event(&mut self, _now: Now, event: Event, _network: &mut dyn Network) {
        drop(self.events.send(event));
    }

    fn poll(&mut self, _now: Now, network: &mut dyn Network) -> Option<MonotonicTime> {
        self.commands.try_iter().for_each(|command| command(network));
        None
    }

    fn begin_shutdown(&mut self, _now: Now) {
        self.is_stopped = true;
    }

    fn get_read_interval(&self) -> Duration {
        self.read_interval
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped
    }
}
