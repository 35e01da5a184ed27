//! Which peers are refused, and the replacement of certificates.

use std::time::{Duration, Instant};

use tailfold_protocol::machine::{Event, Target};
use tailfold_transport::{Endpoint, NodeConfig, authority::Authority, credentials::IDENTITY_FILE};

use crate::fixture::{EVENT_TIMEOUT, Node, write_trusted_authorities};

#[test]
fn refuses_a_server_of_another_cluster() {
    let [ours, theirs] = ["ours", "theirs"].map(|id| Authority::generate(id, 1).unwrap());
    let (client, server) =
        (Node::start("log-1", &[&ours]), Node::start("log-0", &[&theirs, &ours]));
    client.lanes[0].connect(server.get_target(0));
    client.lanes[0].expect_disconnected("invalid peer certificate");
}

#[test]
fn refuses_a_client_whose_authority_is_not_trusted() {
    let [ours, forged] = [1, 1].map(|generation| Authority::generate("ours", generation).unwrap());
    let (client, server) =
        (Node::start("log-1", &[&forged, &ours]), Node::start("log-0", &[&ours]));
    let connection = client.lanes[0].connect(server.get_target(0));
    client.lanes[0].send_text(connection, "never delivered");
    client.lanes[0].expect_disconnected("");
    assert!(server.lanes[0].events.try_recv().is_err());
}

#[test]
fn refuses_another_cluster_even_if_its_authority_is_trusted() {
    let [ours, theirs] = ["ours", "theirs"].map(|id| Authority::generate(id, 1).unwrap());
    let client = Node::start("log-1", &[&theirs, &ours]);
    let server = Node::start("log-0", &[&ours, &theirs]);
    client.lanes[0].connect(server.get_target(0));
    client.lanes[0].expect_disconnected("not valid for name");
    assert!(server.lanes[0].events.try_recv().is_err());
}

#[test]
fn refuses_another_node_at_the_expected_address() {
    let authority = Authority::generate("ours", 1).unwrap();
    let (client, server) =
        (Node::start("client-0", &[&authority]), Node::start("agent-0", &[&authority]));
    client.lanes[0].connect(Target { node: "log-0".parse().unwrap(), ..server.get_target(0) });
    client.lanes[0].expect_disconnected("not valid for name");
}

#[test]
fn refuses_to_start_with_the_certificate_of_another_node() {
    let node = Node::start("agent-0", &[&Authority::generate("ours", 1).unwrap()]);
    let config = NodeConfig::new(node.directory.path(), "ours", "log-0".parse().unwrap(), "", "");
    let message = Endpoint::open(&config).err().unwrap().to_string();
    assert!(message.contains("the certificate is for agent-0, but id=log-0"), "{message}");
}

/// Retries until `server` accepts a connection of `client`.
fn wait_until_accepted(client: &Node, server: &Node) {
    let deadline = Instant::now() + EVENT_TIMEOUT;
    while !matches!(
        server.lanes[1].events.recv_timeout(Duration::from_millis(200)),
        Ok(Event::Connected { .. })
    ) {
        assert!(Instant::now() < deadline, "{} does not accept {}", server.id, client.id);
        client.lanes[1].connect(server.get_target(1));
    }
}

#[test]
fn rotation_keeps_connections_until_their_authority_is_retired() {
    let old = Authority::generate("ours", 1).unwrap();
    let new = old.generate_successor().unwrap();
    let (old_client, server) =
        (Node::start("agent-0", &[&old, &new]), Node::start("log-0", &[&old]));
    let new_client = Node::start("agent-1", &[&new, &old]);
    let (old_connection, _) = old_client.connect_to(&server, 0);

    write_trusted_authorities(server.directory.path(), &[&old, &new]);
    wait_until_accepted(&new_client, &server);
    old_client.lanes[0].send_text(old_connection, "during the rotation");
    assert_eq!(server.lanes[0].expect_text(), "during the rotation");

    new.issue_identity(server.id, None, server.directory.path()).unwrap();
    write_trusted_authorities(server.directory.path(), &[&new]);
    server.lanes[0].expect_disconnected("UnknownIssuer");
    Node::start("agent-2", &[&new]).connect_to(&server, 0);
}

#[test]
fn an_invalid_replacement_leaves_the_certificate_in_effect() {
    let authority = Authority::generate("ours", 1).unwrap();
    let (client, server) =
        (Node::start("agent-0", &[&authority]), Node::start("log-0", &[&authority]));
    std::fs::write(server.directory.path().join(IDENTITY_FILE), "truncated").unwrap();
    // Longer than the interval at which a node checks its files.
    std::thread::sleep(Duration::from_millis(2500));
    client.connect_to(&server, 0);
}
