//! A node's configuration file and the files beside it.
//!
//! ```text
//! node.toml          NodeConfig
//! identity.pem       the node's certificate and private key
//! trusted-cas.pem    the certificate authorities that the node accepts
//! cluster-map.json   the log nodes to contact first, and a log node's initial map
//! token              clients only: the bearer token
//! ```
//!
//! None of them is inside `data_dir`, so a node restarts after its `data_dir` is lost.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tailfold_protocol::{
    NodeId, access::Token, archive::ArchiveConfig, backup::RestoreConfig, cluster::ClusterMap,
};

use crate::{TransportError, files};

pub const CONFIG_FILE: &str = "node.toml";
pub const CLUSTER_MAP_FILE: &str = "cluster-map.json";
pub const TOKEN_FILE: &str = "token";
/// The version of `node.toml` and of the files beside it.
const FORMAT_VERSION: u32 = 1;
/// The names of the `[tuning.*]` tables. A node reads those of its role.
const TUNING_SECTIONS: [&str; 7] =
    ["agent", "dispatch", "gateway", "isolation", "memory", "replication", "store"];

/// The content of a node's `node.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    format_version: u32,
    /// The directory of the configuration file.
    #[serde(skip)]
    pub directory: PathBuf,
    /// Random, and the same on all nodes of a cluster.
    pub cluster_id: String,
    pub id: NodeId,
    /// The failure domain.
    pub zone: String,
    /// `host:port` of the native protocol, or of HTTP for a gateway. Empty for a client.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub listen_address: String,
    /// `host:port` that other nodes connect to. Empty for a client.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub advertised_address: String,
    /// In the file, a relative path is relative to `directory`.
    pub data_dir: PathBuf,
    /// The directory of a log node's WAL, instead of `wal/` in `data_dir`. Relative like `data_dir`.
    pub wal_dir: Option<PathBuf>,
    /// The object store for a log node's sealed segments.
    pub archive: Option<ArchiveConfig>,
    /// The backup from which the cluster was created. Only log nodes have it.
    pub restore: Option<RestoreConfig>,
    /// Where the node serves metrics and health checks.
    pub metrics_address: Option<SocketAddr>,
    /// Whether the threads on the commit path poll instead of blocking, and a log node's rounds are short.
    /// Off, because it takes up to four cores on a log node and one on an agent or a client, at any
    /// load. Turn it on where those are free; see journal/data-path.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub low_latency: bool,
    /// Addresses to dial instead of those in the cluster map, such as a tunnel or a proxy.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub address_overrides: BTreeMap<NodeId, String>,
    /// One table for each component. See [`Self::get_tuning`].
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub tuning: toml::Table,
}

impl NodeConfig {
    /// Returns the default configuration of a node that listens on `address`.
    pub fn new(directory: &Path, cluster_id: &str, id: NodeId, zone: &str, address: &str) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            directory: directory.to_owned(),
            cluster_id: cluster_id.to_owned(),
            id,
            zone: zone.to_owned(),
            listen_address: address.to_owned(),
            advertised_address: address.to_owned(),
            data_dir: directory.join("data"),
            wal_dir: None,
            archive: None,
            restore: None,
            metrics_address: None,
            low_latency: false,
            address_overrides: BTreeMap::new(),
            tuning: toml::Table::new(),
        }
    }

    /// Loads a configuration file, or the `node.toml` in a directory.
    pub fn load(path: &Path) -> Result<Self, TransportError> {
        let path = std::path::absolute(path).map_err(files::map_file_error("read", path))?;
        let path = if path.is_dir() { path.join(CONFIG_FILE) } else { path };
        let mut config: Self = toml::from_str(&files::read_text(&path)?)
            .map_err(|error| TransportError::from_invalid_file(&path, error))?;
        files::check_format_version(&path, config.format_version, FORMAT_VERSION)?;
        if let Some(name) =
            config.tuning.keys().find(|name| !TUNING_SECTIONS.contains(&name.as_str()))
        {
            let reason =
                format!("unknown table [tuning.{name}], expected one of {TUNING_SECTIONS:?}");
            return Err(TransportError::from_invalid_file(&path, reason));
        }
        config.directory = path.parent().expect("a file has a parent directory").to_owned();
        config.data_dir = config.directory.join(&config.data_dir);
        config.wal_dir = config.wal_dir.map(|path| config.directory.join(path));
        Ok(config)
    }

    /// Writes `node.toml`. The directory stays valid when it is copied to another machine.
    pub fn save(&self) -> Result<(), TransportError> {
        let make_relative =
            |path: &Path| path.strip_prefix(&self.directory).unwrap_or(path).to_owned();
        let (data_dir, wal_dir) =
            (make_relative(&self.data_dir), self.wal_dir.as_deref().map(make_relative));
        let text = toml::to_string(&Self { data_dir, wal_dir, ..self.clone() })
            .map_err(|error| TransportError::from_invalid_file(self.get_path(), error))?;
        files::replace_file(&self.get_path(), &text)
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE)
    }

    /// Loads the cluster map beside the configuration file. It can be out of date.
    pub fn load_cluster_map(&self) -> Result<ClusterMap, TransportError> {
        let path = self.directory.join(CLUSTER_MAP_FILE);
        let map: ClusterMap = files::read_json(&path)?;
        if map.lane_count == 0 || map.shards.is_empty() {
            let reason = "lane_count and the number of shards must be at least 1";
            return Err(TransportError::from_invalid_file(path, reason));
        }
        Ok(map)
    }

    pub fn load_token(&self) -> Result<Token, TransportError> {
        Ok(Token(files::read_text(&self.directory.join(TOKEN_FILE))?.trim().to_owned()))
    }

    /// Decodes the table `[tuning.SECTION]`, or returns the default if it is absent.
    pub fn get_tuning<T: DeserializeOwned + Default>(
        &self,
        section: &str,
    ) -> Result<T, TransportError> {
        debug_assert!(TUNING_SECTIONS.contains(&section), "TUNING_SECTIONS lacks {section:?}");
        let Some(table) = self.tuning.get(section) else { return Ok(T::default()) };
        table.clone().try_into().map_err(|error| {
            TransportError::from_invalid_file(
                self.get_path(),
                format!("[tuning.{section}]: {error}"),
            )
        })
    }

    /// Sets one value in the table `[tuning.SECTION]`.
    pub fn set_tuning(&mut self, section: &str, name: &str, value: impl Into<toml::Value>) {
        let mut table = match self.tuning.remove(section) {
            Some(toml::Value::Table(table)) => table,
            _ => toml::Table::new(),
        };
        table.insert(name.to_owned(), value.into());
        self.tuning.insert(section.to_owned(), table.into());
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Role;

    use super::*;

    #[test]
    fn refuses_an_unknown_tuning_table() {
        let directory = tempfile::tempdir().unwrap();
        let mut config =
            NodeConfig::new(directory.path(), "id", NodeId::new(Role::Log, 0), "a", "");
        config.set_tuning("isolation", "max_workloads_per_application", 2);
        config.save().unwrap();
        NodeConfig::load(directory.path()).unwrap();
        config.set_tuning("isolaton", "max_workloads_per_application", 2);
        config.save().unwrap();
        let message = NodeConfig::load(directory.path()).unwrap_err().to_string();
        assert!(message.contains("unknown table [tuning.isolaton]"), "{message}");
    }
}
