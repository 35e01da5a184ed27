//! The connections from one lane to one agent, which share a TCP connection.

use std::time::Duration;

use tailfold_protocol::{ConnectionId, access::Token, machine::Event, message::Message};
use tailfold_transport::authority::Authority;

use crate::fixture::{EVENT_TIMEOUT, Lane, Node};

fn start_nodes(dialer: &str) -> (Node, Node) {
    let authority = Authority::generate("test", 1).unwrap();
    (Node::start(dialer, &[&authority]), Node::start("agent-0", &[&authority]))
}

/// Describes the next `count` events, with the ids of their connections.
fn receive_events(lane: &Lane, count: usize) -> Vec<String> {
    let describe_event = |event| match event {
        Event::Connected { connection, .. } => format!("{} connected", connection.0),
        Event::Disconnected { connection, .. } => format!("{} disconnected", connection.0),
        Event::Message { connection, message: Message::Authenticate(Token(text)), .. } => {
            format!("{} {text}", connection.0)
        }
        Event::Message { connection, message, .. } => format!("{} {message:?}", connection.0),
    };
    (0..count).map(|_| describe_event(lane.events.recv_timeout(EVENT_TIMEOUT).unwrap())).collect()
}

/// Opens streams 2 and 3 of carrier 1 before its handshake, and sends one message on each.
fn open_two_streams(log: &Node, agent: &Node) {
    let target = agent.get_target(0);
    log.lanes[0].execute(move |network| {
        let ids = [(); 2].map(|()| network.connect(&target));
        for (id, text) in ids.into_iter().zip(["a", "b"]).rev() {
            network.send(id, &Message::Authenticate(Token(text.into())));
        }
    });
    assert_eq!(receive_events(&log.lanes[0], 2), ["2 connected", "3 connected"]);
    let expected = ["1 connected", "2 connected", "2 a", "3 connected", "3 b"];
    assert_eq!(receive_events(&agent.lanes[0], 5), expected);
}

#[test]
fn streams_share_a_socket_and_keep_their_messages_apart() {
    let (log, agent) = start_nodes("log-0");
    open_two_streams(&log, &agent);
    assert_eq!(log.lanes[0].connect(agent.get_target(0)), ConnectionId(4));
    for (sender, receiver) in [(&log.lanes[0], &agent.lanes[0]), (&agent.lanes[0], &log.lanes[0])] {
        assert_eq!(receive_events(receiver, 1), ["4 connected"]);
        for (id, text) in [(3, "c"), (2, "d"), (2, "e"), (4, "f"), (3, "g")] {
            sender.send_text(ConnectionId(id), text);
        }
        assert_eq!(receive_events(receiver, 5), ["3 c", "2 d", "2 e", "4 f", "3 g"]);
    }
}

#[test]
fn either_end_closes_one_stream_and_the_last_closes_the_socket() {
    let (log, agent) = start_nodes("log-0");
    let (log_lane, agent_lane) = (&log.lanes[0], &agent.lanes[0]);
    open_two_streams(&log, &agent);
    agent_lane.send_text(ConnectionId(2), "last");
    agent_lane.execute(|network| network.close(ConnectionId(2)));
    agent_lane.send_text(ConnectionId(2), "discarded");
    agent_lane.send_text(ConnectionId(3), "kept");
    assert_eq!(receive_events(log_lane, 3), ["2 last", "2 disconnected", "3 kept"]);
    let is_established =
        |id| log_lane.execute(move |network| network.is_established(ConnectionId(id)));
    assert_eq!([2, 3].map(is_established), [false, true]);
    log_lane.send_text(ConnectionId(3), "last");
    log_lane.execute(|network| network.close(ConnectionId(3)));
    assert_eq!(receive_events(agent_lane, 3), ["3 last", "3 disconnected", "1 disconnected"]);
}

#[test]
fn a_stream_that_is_dialed_again_gets_a_new_socket() {
    let (log, agent) = start_nodes("log-0");
    open_two_streams(&log, &agent);
    log.lanes[0].execute(|network| network.close(ConnectionId(2)));
    assert_eq!(receive_events(&agent.lanes[0], 1), ["2 disconnected"]);
    log.lanes[0].connect(agent.get_target(0));
    assert_eq!(receive_events(&agent.lanes[0], 2), ["4 connected", "5 connected"]);
    log.lanes[0].send_text(ConnectionId(3), "kept");
    assert_eq!(receive_events(&agent.lanes[0], 1), ["3 kept"]);
}

#[test]
fn the_loss_of_the_socket_ends_every_stream() {
    let (log, agent) = start_nodes("log-0");
    open_two_streams(&log, &agent);
    agent.lanes[0].execute(|network| network.close(ConnectionId(1)));
    for lane in [&log.lanes[0], &agent.lanes[0]] {
        assert_eq!(receive_events(lane, 2), ["2 disconnected", "3 disconnected"]);
    }
}

#[test]
fn a_socket_is_read_at_once_while_one_of_its_streams_is_not_deferrable() {
    let authority = Authority::generate("test", 1).unwrap();
    let log = Node::start_with_read_interval("log-0", &[&authority], Duration::from_hours(1 << 20));
    let agent = Node::start("agent-0", &[&authority]);
    open_two_streams(&log, &agent);
    log.lanes[0].execute(|network| network.set_deferrable(ConnectionId(2), true));
    agent.lanes[0].send_text(ConnectionId(3), "prompt");
    assert_eq!(receive_events(&log.lanes[0], 1), ["3 prompt"]);
}

#[test]
fn only_a_log_node_can_open_streams() {
    let (client, agent) = start_nodes("client-0");
    let (outbound, _) = client.connect_to(&agent, 0);
    client.lanes[0].execute(move |network| network.send(outbound, &Message::SelectStream(1)));
    assert_eq!(receive_events(&agent.lanes[0], 1), ["1 SelectStream(1)"]);
}
