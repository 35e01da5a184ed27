//! Delivery, routing and the isolation of faulty connections.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Barrier, mpsc},
    time::Duration,
};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tailfold_protocol::{
    LaneId,
    limits::MAX_FRAME_BYTES,
    machine::{JobClass, Target},
};
use tailfold_transport::{
    JobPools, authority::Authority, credentials::IDENTITY_FILE, frame::encode_preamble,
};

use crate::fixture::{EVENT_TIMEOUT, Node};

fn start_pair() -> (Node, Node, Authority) {
    let authority = Authority::generate("test", 1).unwrap();
    (Node::start("agent-7", &[&authority]), Node::start("log-0", &[&authority]), authority)
}

#[test]
fn delivers_messages_of_all_sizes_in_order_in_both_directions() {
    let (client, server, _) = start_pair();
    let outbound = client.lanes[0].connect(server.get_target(1));
    let sizes = [0, 1, 16_375, 16_384, 100, 300_000, MAX_FRAME_BYTES - 16, 5, 9_000_000, 2];
    let build_text = |size: usize| {
        (0..size).map(|index| (b'a' + (index % 23) as u8) as char).collect::<String>()
    };
    sizes.iter().for_each(|size| client.lanes[0].send_text(outbound, build_text(*size)));
    let (inbound, _) = server.lanes[1].expect_connected();
    for size in sizes {
        let text = server.lanes[1].expect_text();
        assert!(text == build_text(size), "size={size}");
        server.lanes[1].send_text(inbound, text);
    }
    client.lanes[0].expect_connected();
    sizes.iter().for_each(|size| assert!(client.lanes[0].expect_text() == build_text(*size)));
    assert_eq!(client.lanes[0].execute(move |network| network.get_queued_bytes(outbound)), 0);
    assert!(server.lanes[0].events.try_recv().is_err());
}

#[test]
fn close_delivers_queued_messages_and_notifies_only_the_peer() {
    let (client, server, _) = start_pair();
    let (outbound, _) = client.connect_to(&server, 0);
    client.lanes[0].send_text(outbound, "last");
    client.lanes[0].execute(move |network| network.close(outbound));
    assert_eq!(server.lanes[0].expect_text(), "last");
    server.lanes[0].expect_disconnected("the peer closed");
    client.lanes[0].send_text(outbound, "discarded");
    assert!(client.lanes[0].events.try_recv().is_err());
}

#[test]
fn a_deferrable_connection_is_not_read_before_the_end_of_the_interval() {
    let (authority, interval) =
        (Authority::generate("test", 1).unwrap(), Duration::from_hours(1 << 20));
    let leader = Node::start_with_read_interval("log-0", &[&authority], interval);
    let agent = Node::start("agent-7", &[&authority]);
    let [(outbound, deferred), (_, prompt)] = [0, 1].map(|lane| leader.connect_to(&agent, lane));
    leader.lanes[0].execute(move |network| network.set_deferrable(outbound, true));
    agent.lanes[0].send_text(deferred, "deferred");
    for text in ["first", "second"] {
        agent.lanes[1].send_text(prompt, text);
        assert_eq!(leader.lanes[0].expect_text(), text);
    }
    leader.lanes[0].execute(move |network| network.set_deferrable(outbound, false));
    assert_eq!(leader.lanes[0].expect_text(), "deferred");
}

#[test]
fn resolves_a_host_name() {
    let (client, server, _) = start_pair();
    let target = Target {
        address: server.address.replace("127.0.0.1", "localhost"),
        ..server.get_target(0)
    };
    // `localhost` can also resolve to ::1, where the server does not listen.
    let is_connected = (0..20).any(|_| {
        client.lanes[0].connect(target.clone());
        let event = client.lanes[0].events.recv_timeout(EVENT_TIMEOUT).unwrap();
        matches!(event, tailfold_protocol::machine::Event::Connected { .. })
    });
    assert!(is_connected);
}

#[test]
fn names_the_cause_of_a_failed_connection() {
    let (client, server, _) = start_pair();
    client.lanes[0].connect(Target { address: "missing-port".into(), ..server.get_target(0) });
    client.lanes[0].expect_disconnected("cannot resolve missing-port");

    client.lanes[0].connect(server.get_target(2));
    client.lanes[0].expect_disconnected(&server.address);

    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_listener.local_addr().unwrap().to_string();
    client.lanes[0].connect(Target { address, ..server.get_target(0) });
    client.lanes[0].expect_disconnected("the TLS handshake timed out");
}

/// Connects with the certificate of `client` and writes `bytes` inside TLS.
fn send_raw_bytes(
    client: &Node,
    server: &Node,
    authority: &Authority,
    bytes: &[u8],
) -> impl Sized + use<> {
    let identity = client.directory.path().join(IDENTITY_FILE);
    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_slice(authority.get_certificate_pem().as_bytes()).unwrap())
        .unwrap();
    let certificates = vec![CertificateDer::from_pem_file(&identity).unwrap()];
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let mut config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(certificates, PrivateKeyDer::from_pem_file(&identity).unwrap())
        .unwrap();
    config.alpn_protocols = vec![b"tailfold/4".into()];
    let session =
        rustls::ClientConnection::new(config.into(), "log-0.test.tailfold".try_into().unwrap());
    let mut socket = TcpStream::connect(&server.address).unwrap();
    socket.write_all(&encode_preamble(LaneId(0))).unwrap();
    let mut stream = rustls::StreamOwned::new(session.unwrap(), socket);
    stream.write_all(bytes).and_then(|()| stream.flush()).unwrap();
    stream
}

#[test]
fn an_invalid_frame_closes_only_its_connection() {
    let (client, server, authority) = start_pair();
    let (outbound, _) = client.connect_to(&server, 0);
    for (bytes, reason) in [
        (&[255, 255, 255, 255][..], "the frame is too large: size_bytes=4294967295"),
        (&[1, 0, 0, 0, 120], "the frame is invalid"),
        (&[0, 0, 0, 0], "the frame is invalid"),
    ] {
        let _stream = send_raw_bytes(&client, &server, &authority, bytes);
        server.lanes[0].expect_connected();
        server.lanes[0].expect_disconnected(reason);
    }
    for bytes in
        [&b"GET / HTTP/1.1\r\n\r\n"[..], &[&encode_preamble(LaneId(0))[..], &[0x55; 64]].concat()]
    {
        let mut socket = TcpStream::connect(&server.address).unwrap();
        socket.set_read_timeout(Some(EVENT_TIMEOUT)).unwrap();
        socket.write_all(bytes).unwrap();
        let result = socket.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(result, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)), "{result:?}");
    }
    client.lanes[0].send_text(outbound, "unaffected");
    assert_eq!(server.lanes[0].expect_text(), "unaffected");
}

#[test]
fn sending_an_oversized_message_closes_the_connection() {
    let (client, server, _) = start_pair();
    let (outbound, _) = client.connect_to(&server, 0);
    client.lanes[0].send_text(outbound, "x".repeat(MAX_FRAME_BYTES));
    client.lanes[0].expect_disconnected("the frame is too large");
}

#[test]
fn blocked_maintenance_jobs_do_not_delay_commit_jobs() {
    let executor = JobPools::new().create_executor(std::task::Waker::noop().clone());
    let barrier = Arc::new(Barrier::new(3));
    for barrier in [barrier.clone(), barrier.clone()] {
        executor.spawn(JobClass::Maintenance, Box::new(move || _ = barrier.wait()));
    }
    let (sender, receiver) = mpsc::channel();
    executor.spawn(JobClass::Commit, Box::new(move || sender.send(()).unwrap()));
    assert_eq!(receiver.recv_timeout(EVENT_TIMEOUT), Ok(()));
    barrier.wait();
}

#[test]
fn a_polling_pool_runs_concurrent_commit_jobs() {
    let pools = JobPools::new();
    pools.enable_commit_polling();
    let executor = pools.create_executor(std::task::Waker::noop().clone());
    let (sender, receiver) = mpsc::channel();
    for job_count in [1, 2, 3].repeat(20) {
        let barrier = Arc::new(Barrier::new(job_count));
        for (barrier, sender) in std::iter::repeat_n((barrier, sender.clone()), job_count) {
            executor
                .spawn(JobClass::Commit, Box::new(move || sender.send(barrier.wait()).unwrap()));
        }
        let results = (0..job_count).map(|_| receiver.recv_timeout(EVENT_TIMEOUT).unwrap());
        assert_eq!(results.filter(|result| result.is_leader()).count(), 1);
    }
}
