//! Probes each gateway at its API address. No other node connects to a gateway.

use std::{io, net::SocketAddr, sync::LazyLock, time::Duration};

use futures_util::future::join_all;
use serde::Serialize;
use tailfold_client::{Client, ClusterStatus};
use tailfold_protocol::{NodeId, Role, cluster::NodeInfo};
use tailfold_transport::Resolver;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};
use utoipa::ToSchema;

use super::{NodeState, Problem};

/// Keeps the addresses between the probes of one process.
static RESOLVER: LazyLock<Resolver> = LazyLock::new(Resolver::default);

/// Exceeds the system's timeouts for two silent name servers.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// After this time, a name's last addresses replace its lookup.
const REPEATED_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway without shards answers after two probes of 1 s, if one was already running.
const READINESS_TIMEOUT: Duration = Duration::from_secs(3);
/// A slower response is measured again, and can make the gateway degraded.
pub(super) const MIN_SLOW_RESPONSE_TIME: Duration = Duration::from_millis(100);
const MAX_PROBE_COUNT: usize = 3;
/// The content type and the major version of a TLS alert record.
const TLS_ALERT_PREFIX: [u8; 2] = [21, 3];

/// One gateway, as the reporter sees it.
#[derive(Debug, Serialize, ToSchema)]
pub struct GatewayReport {
    #[schema(value_type = String)]
    pub id: NodeId,
    pub state: NodeState,
    pub zone: String,
    pub address: String,
    /// Why the gateway did not answer.
    pub error: Option<String>,
    #[serde(skip)]
    pub response_time: Option<Duration>,
    /// The answer of `/readyz`, if one arrived.
    #[serde(skip)]
    pub is_ready: Option<bool>,
}

pub async fn probe_gateways(client: &Client) -> Vec<GatewayReport> {
    let map = client.get_cluster_map();
    let probes: Vec<_> =
        map.list_nodes(Role::Gateway).map(|(id, info)| probe_gateway(client, id, info)).collect();
    join_all(probes).await
}

async fn probe_gateway(client: &Client, id: NodeId, info: &NodeInfo) -> GatewayReport {
    let address = client.get_address_override(id).unwrap_or(&info.address);
    let (response_time, is_ready, error) = match probe_address(&RESOLVER, address).await {
        Ok((time, is_ready)) => (Some(time), is_ready, None),
        Err(error) => (None, None, Some(error)),
    };
    let state = match (info.is_draining, &error) {
        (true, _) => NodeState::Draining,
        (false, Some(_)) => NodeState::Unreachable,
        (false, None) => NodeState::Up,
    };
    let error = error.map(|error| error.to_string());
    GatewayReport {
        id,
        state,
        zone: info.zone.clone(),
        address: address.into(),
        error,
        response_time,
        is_ready,
    }
}

/// Returns the response time and the readiness. The lookup counts toward neither timeout.
async fn probe_address(resolver: &Resolver, address: &str) -> io::Result<(Duration, Option<bool>)> {
    let targets = resolve_targets(resolver, address).await?;
    let (time, scheme) = measure_response_time(address, &targets).await?;
    Ok((time, fetch_readiness(scheme, address, &targets).await.ok()))
}

/// Returns the socket addresses in the order in which to try them.
async fn resolve_targets(resolver: &Resolver, address: &str) -> io::Result<Vec<SocketAddr>> {
    let (sender, receiver) = oneshot::channel();
    let known = resolver.resolve_address(address, Box::new(|result| drop(sender.send(result))));
    let duration = if known.is_some() { REPEATED_LOOKUP_TIMEOUT } else { LOOKUP_TIMEOUT };
    let result = match timeout(duration, receiver).await {
        Ok(result) => result.map_err(io::Error::other)?,
        Err(_) => Err(io::Error::other(format!("the name lookup took over {duration:?}"))),
    };
    Ok(result.or_else(|error| known.ok_or(error))?.into_iter().rev().collect())
}

/// Sends no token, so it accepts any certificate. One from the operator has an unknown authority.
async fn fetch_readiness(
    scheme: &str,
    address: &str,
    targets: &[SocketAddr],
) -> reqwest::Result<bool> {
    let builder = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let builder = builder.resolve_to_addrs(host, targets);
    let request = builder.build()?.get(format!("{scheme}://{address}/readyz"));
    let response = request.timeout(READINESS_TIMEOUT).send().await?;
    Ok(response.status() != reqwest::StatusCode::SERVICE_UNAVAILABLE)
}

/// Also returns the scheme of the gateway's URL.
async fn measure_response_time(
    address: &str,
    targets: &[SocketAddr],
) -> io::Result<(Duration, &'static str)> {
    let deadline = Instant::now() + PROBE_TIMEOUT;
    let time_request = async || {
        let start = Instant::now();
        timeout_at(deadline, request_health(address, targets))
            .await?
            .map(|scheme| (start.elapsed(), scheme))
    };
    let (mut min_time, scheme) = time_request().await?;
    for _ in 1..MAX_PROBE_COUNT {
        if min_time > MIN_SLOW_RESPONSE_TIME {
            min_time = min_time.min(time_request().await.map_or(min_time, |(time, _)| time));
        }
    }
    Ok((min_time, scheme))
}

/// Returns the scheme. An HTTPS gateway answers plain HTTP with a TLS alert, which shows that it runs.
async fn request_health(address: &str, targets: &[SocketAddr]) -> io::Result<&'static str> {
    let mut socket = TcpStream::connect(targets).await?;
    let request = format!("GET /healthz HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await?;
    let mut prefix = [0; 5];
    socket.read_exact(&mut prefix).await?;
    if &prefix == b"HTTP/" {
        return Ok("http");
    } else if prefix.starts_with(&TLS_ALERT_PREFIX) {
        return Ok("https");
    }
    Err(io::Error::other("the response is neither HTTP nor TLS"))
}

/// Reports each gateway that runs and is not ready. Without any available shard, none can be ready.
pub(super) fn diagnose_unready_gateways(
    status: &ClusterStatus,
    gateways: &mut [GatewayReport],
) -> Vec<Problem> {
    if !status.shards.iter().any(Result::is_ok) {
        return Vec::new();
    }
    let unready = (gateways.iter_mut())
        .filter(|gateway| gateway.state == NodeState::Up && gateway.is_ready == Some(false));
    let problems = unready.map(|gateway| {
        gateway.state = NodeState::Degraded;
        Problem::new(
            format!("{} runs, but fails /readyz: it does not reach the shards.", gateway.id),
            "Check that it can connect to every log node, and that its identity.pem and \
             trusted-cas.pem are current. Its log names a refused certificate.",
        )
    });
    problems.collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::{
        io::{AsyncBufReadExt, BufReader},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn a_slow_lookup_fails_no_probe() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = listener.local_addr().unwrap();
        tokio::spawn(async move {
            loop {
                let mut socket = listener.accept().await.unwrap().0;
                let mut lines = BufReader::new(&mut socket).lines();
                while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
                socket.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
            }
        });
        let resolver = Resolver::new(Arc::new(move |_: &str| {
            std::thread::sleep(READINESS_TIMEOUT);
            Ok(vec![target])
        }));
        let address = format!("gateway.invalid:{}", target.port());
        for _ in 0..2 {
            assert_eq!(probe_address(&resolver, &address).await.unwrap().1, Some(true));
        }
    }
}
