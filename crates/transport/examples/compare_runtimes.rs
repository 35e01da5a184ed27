//! Compares the server's cost per frame on event loops and on a shared tokio runtime.
//!
//! Usage: `compare_runtimes event-loop|tokio CONNECTION_COUNT FRAMES_PER_S`
//!
//! Four lanes echo 160-byte frames over mutual TLS. On tokio, a lane is a task that owns its state,
//! and each connection has a reader task and a writer task. The clients are the same in both cases.

use std::{error::Error, path::Path, sync::Arc, thread, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use rustls::{
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};
use tailfold_protocol::{
    ConnectionId, LaneId, MonotonicTime, NodeId, Now, RequestId, Role,
    machine::{Event, Network, StateMachine, Target},
    message::Message,
};
use tailfold_transport::{
    Clock, Endpoint, NodeConfig,
    authority::Authority,
    credentials::{IDENTITY_FILE, TRUSTED_AUTHORITIES_FILE},
    files,
    frame::{FrameDecoder, PREAMBLE_BYTES, decode_preamble, encode_frame},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};

const LANE_COUNT: usize = 4;
const WARMUP: Duration = Duration::from_secs(1);
const DURATION: Duration = Duration::from_secs(4);
const NODE: NodeId = NodeId::new(Role::Log, 0);

struct EchoServer;

impl StateMachine for EchoServer {
    fn handle_event(&mut self, _now: Now, event: Event, network: &mut dyn Network) {
        if let Event::Message { connection, message, .. } = event {
            network.send(connection, &message);
        }
    }

    fn poll(&mut self, _now: Now, _network: &mut dyn Network) -> Option<MonotonicTime> {
        None
    }

    fn begin_shutdown(&mut self, _now: Now) {}

    fn is_stopped(&self) -> bool {
        false
    }
}

/// Sends frames on a fixed schedule, on its connections in rotation.
struct LoadGenerator {
    targets: Vec<Target>,
    connections: Vec<ConnectionId>,
    start: MonotonicTime,
    interval: Duration,
    frame_count: u32,
    sent_count: u32,
    round_trips_us: Vec<u64>,
}

impl StateMachine for LoadGenerator {
    fn handle_event(&mut self, now: Now, event: Event, _network: &mut dyn Network) {
        match event {
            Event::Message { message: Message::Response { id, .. }, .. } => {
                self.round_trips_us.push(now.monotonic.0 - id.0);
            }
            Event::Disconnected { reason, .. } => panic!("{reason}"),
            _ => {}
        }
    }

    fn poll(&mut self, now: Now, network: &mut dyn Network) -> Option<MonotonicTime> {
        self.connections.extend(self.targets.drain(..).map(|target| network.connect(&target)));
        while self.sent_count < self.frame_count {
            let send_time = self.start + self.interval * self.sent_count;
            if send_time > now.monotonic {
                return Some(send_time);
            }
            let result = Err(tailfold_protocol::Error::NotFound("x".repeat(145)));
            let connection = self.connections[self.sent_count as usize % self.connections.len()];
            network.send(connection, &Message::Response { id: RequestId(send_time.0), result });
            self.sent_count += 1;
        }
        None
    }

    fn begin_shutdown(&mut self, _now: Now) {}

    fn is_stopped(&self) -> bool {
        self.round_trips_us.len() == self.frame_count as usize
    }
}

fn start_event_loop_server(endpoint: &Endpoint) -> Result<String, Box<dyn Error>> {
    let event_loops = endpoint.listen("127.0.0.1:0", LANE_COUNT)?;
    let address = event_loops[LANE_COUNT - 1].get_listen_address().ok_or("no listener")?;
    for event_loop in event_loops {
        thread::spawn(move || event_loop.run(&mut EchoServer));
    }
    Ok(address.to_string())
}

type LaneSender = mpsc::UnboundedSender<(Message, mpsc::UnboundedSender<Message>)>;

fn start_tokio_server(directory: &Path) -> Result<String, Box<dyn Error>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(directory.join(TRUSTED_AUTHORITIES_FILE))?)?;
    let identity = directory.join(IDENTITY_FILE);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(
            vec![CertificateDer::from_pem_file(&identity)?],
            PrivateKeyDer::from_pem_file(&identity)?,
        )?;
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(LANE_COUNT)
        .enable_io()
        .build()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let address = listener.local_addr()?.to_string();
    let lanes: [LaneSender; LANE_COUNT] = std::array::from_fn(|_| {
        let (sender, mut requests): (LaneSender, _) = mpsc::unbounded_channel();
        runtime.spawn(async move {
            while let Some((message, responses)) = requests.recv().await {
                drop(responses.send(message));
            }
        });
        sender
    });
    thread::spawn(move || {
        while let Ok((socket, _)) = runtime.block_on(listener.accept()) {
            runtime.spawn(serve_connection(socket, acceptor.clone(), lanes.clone()));
        }
    });
    Ok(address)
}

async fn serve_connection(
    mut socket: tokio::net::TcpStream,
    acceptor: tokio_rustls::TlsAcceptor,
    lanes: [LaneSender; LANE_COUNT],
) -> Result<(), Box<dyn Error + Send + Sync>> {
    socket.set_nodelay(true)?;
    let mut preamble = [0; PREAMBLE_BYTES];
    socket.read_exact(&mut preamble).await?;
    let lane = &lanes[usize::from(decode_preamble(preamble)?.0)];
    let (mut reader, mut writer) = tokio::io::split(acceptor.accept(socket).await?);
    let (sender, mut responses) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let (mut messages, mut bytes) = (Vec::new(), Vec::new());
        while responses.recv_many(&mut messages, 256).await > 0 {
            bytes.clear();
            messages.drain(..).try_for_each(|message| encode_frame(&message, &mut bytes)).ok()?;
            writer.write_all(&bytes).await.ok()?;
            writer.flush().await.ok()?;
        }
        Some(())
    });
    let (mut decoder, mut buffer) = (FrameDecoder::default(), vec![0; 16 << 10]);
    while let size_bytes @ 1.. = reader.read(&mut buffer).await? {
        decoder.decode_chunk(&buffer[..size_bytes], |message| {
            drop(lane.send((message, sender.clone())))
        })?;
    }
    Ok(())
}

fn read_cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [server, connection_count, frames_per_s] = &arguments[..] else {
        return Err("usage: compare_runtimes event-loop|tokio CONNECTION_COUNT FRAMES_PER_S".into());
    };
    let (connection_count, frames_per_s): (usize, u32) =
        (connection_count.parse()?, frames_per_s.parse()?);
    let (directory, authority) = (tempfile::tempdir()?, Authority::generate("example", 1)?);
    authority.issue_identity(NODE, None, directory.path())?;
    files::replace_file(
        &directory.path().join(TRUSTED_AUTHORITIES_FILE),
        authority.get_certificate_pem(),
    )?;
    let endpoint = Endpoint::open(&NodeConfig::new(directory.path(), "example", NODE, "", ""))?;
    let address = match server.as_str() {
        "event-loop" => start_event_loop_server(&endpoint)?,
        "tokio" => start_tokio_server(directory.path())?,
        _ => return Err(format!("unknown server {server:?}").into()),
    };

    let start = Clock::read_monotonic_time() + WARMUP;
    let mut clients = Vec::new();
    for lane in 0..LANE_COUNT as u16 {
        let target = Target { node: NODE, address: address.clone(), lane: LaneId(lane) };
        let lane_frames_per_s = frames_per_s / LANE_COUNT as u32;
        let mut generator = LoadGenerator {
            targets: vec![target; connection_count.div_ceil(LANE_COUNT)],
            connections: Vec::new(),
            start,
            interval: Duration::from_secs(1) / lane_frames_per_s,
            frame_count: lane_frames_per_s * DURATION.as_secs() as u32,
            sent_count: 0,
            round_trips_us: Vec::new(),
        };
        let event_loop = endpoint.create_event_loop()?;
        clients.push(thread::spawn(move || {
            let result = event_loop.run(&mut generator);
            result.map(|()| (generator.round_trips_us, read_cpu_seconds(ClockId::ThreadCPUTime)))
        }));
    }
    let (mut round_trips_us, mut client_cpu_s) = (Vec::new(), 0.0);
    for client in clients {
        let (samples, cpu_s) = client.join().map_err(|_| "a client panicked")??;
        round_trips_us.extend(samples);
        client_cpu_s += cpu_s;
    }
    let server_cpu_s = read_cpu_seconds(ClockId::ProcessCPUTime) - client_cpu_s;
    round_trips_us.sort_unstable();
    let count = round_trips_us.len();
    println!(
        "{server}: server_cpu_us_per_echo={:.1} p50_us={} p99_us={}",
        server_cpu_s * 1e6 / count as f64,
        round_trips_us[count / 2],
        round_trips_us[count * 99 / 100]
    );
    Ok(())
}
