//! Checks whether the nodes of a local cluster serve requests.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    time::Duration,
};

use tailfold_client::{Client, block_on};
use tailfold_protocol::{Error, Role};
use tailfold_transport::NodeConfig;

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Succeeds if the node listens and, for a gateway, reports that it is ready.
pub(crate) fn probe_node(config: &NodeConfig) -> io::Result<()> {
    let address = &config.listen_address;
    let mut stream = TcpStream::connect(address)?;
    if config.id.role != Role::Gateway {
        return Ok(());
    }
    stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
    let request = format!("GET /readyz HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    match response.lines().next().unwrap_or_default() {
        status_line if status_line.starts_with("HTTP/1.1 200") => Ok(()),
        status_line => Err(io::Error::other(format!("/readyz returned {status_line:?}"))),
    }
}

/// Succeeds if the metadata group and every shard have a leader that answers.
pub(crate) fn probe_groups(client: &Client) -> Result<(), Error> {
    let map = block_on(client.fetch_cluster_map())?;
    let responses: Vec<_> =
        map.list_shards().map(|shard| client.fetch_shard_status(shard)).collect();
    responses.into_iter().try_for_each(|response| block_on(response).map(drop))
}
