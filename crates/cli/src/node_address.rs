//! A node's location as typed on the command line: `HOST[:PORT][@ZONE]`.

use std::{
    net::{IpAddr, SocketAddr},
    str::FromStr,
};

use tailfold_cluster::NodeSpec;
use tailfold_protocol::{NodeId, Role, limits::MAX_NAME_BYTES};

pub const VALUE_NAME: &str = "HOST[:PORT][@ZONE]";
/// A node serves metrics on loopback, at its own port plus this offset.
const METRICS_PORT_OFFSET: u16 = 2000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeAddress {
    /// A DNS name, an IPv4 address, or an IPv6 address in brackets.
    host: String,
    port: Option<u16>,
    zone: Option<String>,
}

impl FromStr for NodeAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (address, zone) =
            text.split_once('@').map_or((text, None), |(address, zone)| (address, Some(zone)));
        let (host, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
            Some((host, port)) => {
                let number = port.parse().ok().filter(|number| *number > 0);
                (host, Some(number.ok_or_else(|| format!("invalid port {port:?}"))?))
            }
            None => (address, None),
        };
        let is_name = |name: &str| {
            !name.is_empty()
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        };
        if !is_name(host) && format!("{host}:1").parse::<SocketAddr>().is_err() {
            return Err(format!("invalid host {host:?}: expected a DNS name, IPv4 or [IPv6]"));
        }
        if let Some(zone) = zone.filter(|zone| !is_name(zone) || zone.len() > MAX_NAME_BYTES) {
            return Err(format!(
                "invalid zone {zone:?}: expected 1 to {MAX_NAME_BYTES} of A-Z a-z 0-9 . - _"
            ));
        }
        Ok(Self { host: host.to_owned(), port, zone: zone.map(str::to_owned) })
    }
}

impl NodeAddress {
    /// Without a zone, the host is the failure domain. A node on loopback listens only there.
    pub fn build_spec(&self, id: NodeId) -> NodeSpec {
        let port = self.port.unwrap_or(match id.role {
            Role::Log => 7401,
            Role::Agent => 7402,
            Role::Gateway | Role::Client => 7400,
        });
        let listen_host = match self.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => &self.host,
            Ok(IpAddr::V4(_)) => "0.0.0.0",
            _ if self.host == "localhost" => "127.0.0.1",
            _ => "[::]",
        };
        let metrics_port = port.checked_add(METRICS_PORT_OFFSET);
        NodeSpec {
            id,
            zone: self
                .zone
                .clone()
                .unwrap_or_else(|| self.host.chars().take(MAX_NAME_BYTES).collect()),
            listen_address: format!("{listen_host}:{port}"),
            advertised_address: format!("{}:{port}", self.host),
            metrics_address: metrics_port.map(|port| ([127, 0, 0, 1], port).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_addresses_and_zone() {
        for (text, listen, advertised, zone) in [
            ("db1", "[::]:7401", "db1:7401", "db1"),
            ("10.0.0.1:9@east", "0.0.0.0:9", "10.0.0.1:9", "east"),
            ("127.0.0.1:8000", "127.0.0.1:8000", "127.0.0.1:8000", "127.0.0.1"),
            ("[fd00::1]@a", "[::]:7401", "[fd00::1]:7401", "a"),
        ] {
            let spec = text.parse::<NodeAddress>().unwrap().build_spec(NodeId::new(Role::Log, 0));
            assert_eq!(
                [spec.listen_address, spec.advertised_address, spec.zone],
                [listen, advertised, zone]
            );
        }
    }

    #[test]
    fn refuses_malformed_addresses() {
        for text in ["", ":1", "a:0", "a:70000", "a b", "a@", "a@b@c", "fd00::1", "http://a"] {
            assert!(text.parse::<NodeAddress>().is_err(), "{text:?}");
        }
    }
}
