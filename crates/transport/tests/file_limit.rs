//! Connections without a certificate at a low limit on open files, which applies to the whole process.

#[allow(dead_code, reason = "the tests in `sockets` use the rest")]
#[path = "sockets/fixture.rs"]
mod fixture;

use std::{fs::File, net::SocketAddr};

use rustix::{
    io::fcntl_dupfd_cloexec,
    net::{self, AddressFamily, SendFlags, SocketType},
    process::{Resource, Rlimit, setrlimit},
};
use tailfold_protocol::LaneId;
use tailfold_transport::{authority::Authority, frame::encode_preamble};

use self::fixture::Node;

const FILE_LIMIT: u64 = 256;

#[test]
fn idle_connections_leave_descriptors_for_files_and_peers() {
    // The descriptors of these sockets are above the limit, so they do not count toward it.
    let create_socket = |_| {
        let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        fcntl_dupfd_cloexec(socket, FILE_LIMIT as i32).unwrap()
    };
    let idle_sockets: Vec<_> = (0..2 * FILE_LIMIT).map(create_socket).collect();
    let limit = Some(FILE_LIMIT);
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let authority = Authority::generate("test", 1).unwrap();
    let [server, peer] = ["log-0", "log-1"].map(|id| Node::start(id, &[&authority]));
    let address: SocketAddr = server.address.parse().unwrap();

    for (index, socket) in idle_sockets.iter().enumerate() {
        net::connect(socket, &address).unwrap();
        if index % 2 == 0 {
            // The node can already have closed it.
            let _ = net::send(socket, &encode_preamble(LaneId(1)), SendFlags::NOSIGNAL);
        }
    }
    // The node accepts this connection after all idle ones.
    peer.connect_to(&server, 0);
    let files: Result<Vec<_>, _> = (0..FILE_LIMIT / 4).map(|_| File::open("/dev/null")).collect();
    files.expect("a quarter of the descriptors is free");
}
