//! Probes each gateway at its API address. No other node connects to a gateway.

use std::{io, time::Duration};

use futures_util::future::join_all;
use serde::Serialize;
use tailfold_client::Client;
use tailfold_protocol::{NodeId, Role, cluster::NodeInfo};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout_at},
};
use utoipa::ToSchema;

use super::NodeState;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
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
}

pub(super) async fn probe_gateways(client: &Client) -> Vec<GatewayReport> {
    let map = client.get_cluster_map();
    let probes: Vec<_> =
        map.list_nodes(Role::Gateway).map(|(id, info)| probe_gateway(client, id, info)).collect();
    join_all(probes).await
}

async fn probe_gateway(client: &Client, id: NodeId, info: &NodeInfo) -> GatewayReport {
    let address = client.get_address_override(id).unwrap_or(&info.address);
    let result = measure_response_time(address).await;
    let (response_time, error) = (result.as_ref().ok().copied(), result.err());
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
    }
}

async fn measure_response_time(address: &str) -> io::Result<Duration> {
    let deadline = Instant::now() + PROBE_TIMEOUT;
    let time_request = async || {
        let start = Instant::now();
        timeout_at(deadline, request_health(address)).await?.map(|()| start.elapsed())
    };
    let mut min_time = time_request().await?;
    for _ in 1..MAX_PROBE_COUNT {
        if min_time > MIN_SLOW_RESPONSE_TIME {
            min_time = min_time.min(time_request().await.unwrap_or(min_time));
        }
    }
    Ok(min_time)
}

/// Sends no token. An HTTPS gateway answers plain HTTP with a TLS alert, which shows that it runs
/// whichever authority signed its certificate.
async fn request_health(address: &str) -> io::Result<()> {
    let mut socket = TcpStream::connect(address).await?;
    let request = format!("GET /healthz HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await?;
    let mut prefix = [0; 5];
    socket.read_exact(&mut prefix).await?;
    if &prefix == b"HTTP/" || prefix.starts_with(&TLS_ALERT_PREFIX) {
        return Ok(());
    }
    Err(io::Error::other("the response is neither HTTP nor TLS"))
}
