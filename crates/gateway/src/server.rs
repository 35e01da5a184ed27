//! Accepts HTTP/1.1 and Kafka connections, with or without TLS.
//!
//! # Invariants
//!
//! - At most `max_connection_count` connections are open. At that limit, connections without a
//!   recent authenticated request are closed, and further ones wait in the listen backlog.
//! - A connection closes with a lingering close. Closing a socket with unread data sends a reset,
//!   which would destroy an early response, such as a 413, before the client reads it.
//! - An HTTP/1.0 connection is reset unless its response is complete, also if the process is killed.
//!   Its stream ends with the connection, so a proxy would take a regular close for that end.

use std::{
    convert::Infallible,
    os::fd::{AsRawFd, RawFd},
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{Router, body::Body};
use futures_util::{FutureExt, future::select};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use rustix::net::sockopt;
use tailfold_transport::measure_peer_silence;
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, watch},
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    connection_activity::ConnectionActivity,
    kafka::{KafkaService, is_kafka_connection},
    node::Gateway,
    response_charge::charge_response,
    routes::DirectRoute,
};

/// Bounds the read buffer, and so the request head, and the buffered part of a stream.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// Also bounds the idle time of a keep-alive connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 6;
/// With one `SILENCE_CHECK_INTERVAL`, it equals the time after which keepalive probes give up.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(55);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Becomes set once, when the server starts to stop.
#[derive(Clone)]
pub(crate) struct ShutdownSignal(watch::Receiver<bool>);

impl ShutdownSignal {
    /// Sending `true`, or dropping the sender, sets the signal.
    pub(crate) fn create_pair() -> (watch::Sender<bool>, Self) {
        let (sender, receiver) = watch::channel(false);
        (sender, Self(receiver))
    }

    pub(crate) async fn wait_until_set(mut self) {
        let _ = self.0.wait_for(|is_set| *is_set).await;
    }
}

/// What a listener serves.
#[derive(Clone)]
pub(crate) struct Services {
    pub router: Router,
    /// Serves each [`DirectRoute`].
    pub gateway: Option<Arc<Gateway>>,
    pub kafka: Option<Arc<KafkaService>>,
    /// They get the connections in turn. Without any, the listener's own runtime does.
    pub workers: Arc<[Handle]>,
    /// A connection is closed once its client's machine has been silent for this long.
    pub silence_timeout: Duration,
}

impl From<Router> for Services {
    fn from(router: Router) -> Self {
        Self {
            router,
            gateway: None,
            kafka: None,
            workers: Arc::default(),
            silence_timeout: SILENCE_TIMEOUT,
        }
    }
}

/// Serves `services` until `shutdown`, then waits up to `SHUTDOWN_TIMEOUT` for requests in progress.
///
/// `get_acceptor` runs for each connection, so that a rotated certificate takes effect at once.
pub(crate) async fn serve_router(
    listener: TcpListener,
    get_acceptor: impl Fn() -> Option<TlsAcceptor>,
    services: Services,
    max_connection_count: usize,
    shutdown: ShutdownSignal,
) {
    let (mut connections, limit_reached) = (JoinSet::new(), Arc::new(Notify::new()));
    let mut stopping = std::pin::pin!(shutdown.clone().wait_until_set());
    let (mut workers, own_runtime) = (services.workers.iter().cycle(), Handle::current());
    loop {
        tokio::select! {
            () = &mut stopping => break,
            Some(_) = connections.join_next() => {}
            () = tokio::time::sleep(ACCEPT_RETRY_DELAY), if connections.len() >= max_connection_count => {
                limit_reached.notify_waiters();
            }
            result = listener.accept(), if connections.len() < max_connection_count => match result.and_then(|(socket, _)| socket.into_std()) {
                Ok(socket) => {
                    let activity = ConnectionActivity::new(socket.as_raw_fd());
                    let handler = (services.clone(), Arc::downgrade(&activity));
                    let serving = serve_socket(socket, get_acceptor(), handler, shutdown.clone());
                    let eviction = activity.wait_until_evicted(limit_reached.clone());
                    let task = select(Box::pin(serving), Box::pin(eviction)).map(drop);
                    connections.spawn_on(task, workers.next().unwrap_or(&own_runtime));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    limit_reached.notify_waiters();
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
    drop(listener);
    let _ =
        timeout(SHUTDOWN_TIMEOUT, async { while connections.join_next().await.is_some() {} }).await;
}

async fn serve_socket(
    socket: std::net::TcpStream,
    acceptor: Option<TlsAcceptor>,
    handler: (Services, Weak<ConnectionActivity>),
    shutdown: ShutdownSignal,
) {
    let Ok(socket) = TcpStream::from_std(socket) else { return };
    // This fails only if the peer has already closed the socket.
    let _ = configure_socket(&socket);
    let silence = wait_for_silence(socket.as_raw_fd(), handler.0.silence_timeout);
    tokio::select! {
        biased;
        () = serve_with_acceptor(socket, acceptor, handler, shutdown) => {}
        () = silence => tracing::debug!("the client's machine does not answer"),
    }
}

/// The kernel sends no keepalive probe while data is unacknowledged, and repeats that data for about
/// 15 minutes. `TCP_USER_TIMEOUT` would also close the connection of a client that only reads slowly.
async fn wait_for_silence(descriptor: RawFd, timeout: Duration) {
    while measure_peer_silence(descriptor).is_none_or(|silence| silence < timeout) {
        tokio::time::sleep(SILENCE_CHECK_INTERVAL).await;
    }
}

async fn serve_with_acceptor(
    socket: TcpStream,
    acceptor: Option<TlsAcceptor>,
    handler: (Services, Weak<ConnectionActivity>),
    shutdown: ShutdownSignal,
) {
    let Some(acceptor) = acceptor else {
        return serve_stream(socket, |socket| socket, handler, shutdown).await;
    };
    match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await {
        Ok(Ok(stream)) => {
            serve_stream(stream, |stream| stream.get_ref().0, handler, shutdown).await
        }
        Ok(Err(error)) => tracing::debug!(%error, "the TLS handshake failed"),
        Err(_) => tracing::debug!("the TLS handshake timed out"),
    }
}

/// A stream that follows an idle workload writes nothing. Without keepalive probes, it would keep
/// its connection and its waiting read forever after the client's machine has failed.
fn configure_socket(socket: &TcpStream) -> rustix::io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE_TIME)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(socket, KEEPALIVE_PROBE_COUNT)?;
    sockopt::set_socket_keepalive(socket, true)
}

async fn serve_stream<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    get_socket: fn(&S) -> &TcpStream,
    handler: (Services, Weak<ConnectionActivity>),
    shutdown: ShutdownSignal,
) {
    let mut stream = BufReader::new(stream);
    let first_bytes = tokio::select! {
        result = timeout(HEADER_TIMEOUT, stream.fill_buf()) => result,
        () = shutdown.clone().wait_until_set() => return,
    };
    let Ok(Ok(first_bytes)) = first_bytes else { return };
    match handler.0.kafka.as_ref().filter(|_| is_kafka_connection(first_bytes)) {
        Some(kafka) => {
            let descriptor = get_socket(stream.get_ref()).as_raw_fd();
            Box::pin(kafka.serve_connection(
                stream,
                descriptor,
                handler.1,
                shutdown.wait_until_set(),
            ))
            .await
        }
        None => serve_connection(stream, get_socket, handler, shutdown).await,
    }
}

/// Sets whether closing `socket` sends a reset and discards the unsent data.
fn set_reset_on_close(socket: &TcpStream, is_enabled: bool) {
    // This fails only if the peer has already closed the socket.
    let _ = sockopt::set_socket_linger(socket, is_enabled.then_some(Duration::ZERO));
}

async fn serve_connection<S: AsyncRead + AsyncWrite + Unpin>(
    mut stream: BufReader<S>,
    get_socket: fn(&S) -> &TcpStream,
    (services, activity): (Services, Weak<ConnectionActivity>),
    shutdown: ShutdownSignal,
) {
    // A request line that has not arrived whole counts as HTTP/1.0.
    let request_line = stream.buffer().split(|byte| *byte == b'\n').next().unwrap_or_default();
    set_reset_on_close(get_socket(stream.get_ref()), !request_line.ends_with(b" HTTP/1.1\r"));
    let (router, gateway) = (&TowerToHyperService::new(services.router), services.gateway.as_ref());
    let service = service_fn(move |request: hyper::Request<hyper::body::Incoming>| {
        let mut request = request.map(Body::new);
        request.extensions_mut().insert(activity.clone());
        let (activity, method) = (activity.clone(), request.method().clone());
        async move {
            let response = match gateway.zip(DirectRoute::find(&method, request.uri().path())) {
                Some((gateway, route)) => route.handle_request(gateway, request).await,
                None => Box::pin(router.call(request)).await?,
            };
            Ok::<_, Infallible>(match gateway {
                Some(gateway) => charge_response(gateway, &activity, &method, response).await,
                None => response,
            })
        }
    });
    let mut connection = http1::Builder::new()
        .max_buf_size(MAX_BUFFER_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(TokioIo::new(&mut stream), service);
    let (result, is_stopping) = tokio::select! {
        result = &mut connection => (result, false),
        () = shutdown.wait_until_set() => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            ((&mut connection).await, true)
        }
    };
    drop(connection);
    if let Err(error) = result {
        tracing::debug!(%error, "the HTTP connection failed");
        // The response's body has failed.
        if error.is_user() && sockopt::socket_linger(get_socket(stream.get_ref())) != Ok(None) {
            return;
        }
    }
    set_reset_on_close(get_socket(stream.get_ref()), false);
    if is_stopping {
        return;
    }
    let discard_input = async {
        let _ = stream.shutdown().await;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(LINGER_TIMEOUT, discard_input).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_connection_limit_closes_only_connections_without_a_request() {
        use tokio::io::AsyncReadExt;

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        // The first request ends only when the second one arrives.
        let barrier = Arc::new(tokio::sync::Barrier::new(2));
        let router = Router::new().fallback(async move |request: axum::extract::Request| {
            let _activity = request.extensions().get().and_then(ConnectionActivity::begin_request);
            barrier.wait().await;
        });
        let (_sender, shutdown) = ShutdownSignal::create_pair();
        let mut sockets = Vec::new();
        for head in ["GET / HTTP/1.1\r\n\r\n", "GET / HT", "GET / HTTP/1.1\r\n\r\n"] {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(head.as_bytes()).await.unwrap();
            sockets.push(socket);
        }
        tokio::spawn(serve_router(listener, || None, router.into(), 2, shutdown));
        for (socket, expects_response) in sockets.iter_mut().zip([true, false, true]) {
            let first_byte = timeout(HEADER_TIMEOUT / 2, socket.read_u8()).await.unwrap();
            assert_eq!(first_byte.is_ok(), expects_response);
        }
    }

    #[tokio::test]
    async fn closes_the_stream_of_a_silent_machine_but_not_of_a_slow_reader() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let router = Router::new().fallback(async || {
            let chunks = futures_util::stream::repeat(Ok::<_, Infallible>(vec![0; 1 << 16]));
            Body::from_stream(chunks)
        });
        let services = Services { silence_timeout: Duration::from_secs(1), ..router.into() };
        let (_sender, shutdown) = ShutdownSignal::create_pair();
        let mut streams = Vec::new();
        for is_silent in [false, true] {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let socket = listener.accept().await.unwrap().0;
            client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            if is_silent {
                // The classic BPF instruction `ret #0` drops every packet.
                let filter = [socket2::SockFilter::new(0x06, 0, 0, 0)];
                socket2::SockRef::from(&client).attach_filter(&filter).unwrap();
            }
            let handler = (services.clone(), Weak::new());
            let serving = serve_socket(socket.into_std().unwrap(), None, handler, shutdown.clone());
            streams.push((client, tokio::spawn(serving)));
        }
        timeout(HEADER_TIMEOUT / 2, &mut streams[1].1).await.unwrap().unwrap();
        assert!(!streams[0].1.is_finished());
    }

    #[tokio::test]
    async fn the_kernel_probes_an_idle_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let duplicate = rustix::io::dup(&socket).unwrap();
        let (_sender, shutdown) = ShutdownSignal::create_pair();
        serve_socket(
            socket.into_std().unwrap(),
            None,
            (Router::new().into(), Weak::new()),
            shutdown,
        )
        .now_or_never();
        assert!(sockopt::socket_keepalive(&duplicate).unwrap());
        let probe_time =
            sockopt::tcp_keepintvl(&duplicate).unwrap() * sockopt::tcp_keepcnt(&duplicate).unwrap();
        assert!(sockopt::tcp_keepidle(&duplicate).unwrap() + probe_time <= Duration::from_secs(60));
    }
}
