//! The credential from which any number of agents start.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{Digest, NodeId, Role, cluster::ClusterMap};
use tailfold_transport::{
    NodeConfig, TransportError, authority::Authority, config::CLUSTER_MAP_FILE,
    credentials::TRUSTED_AUTHORITIES_FILE, files,
};

use crate::{ClusterDirectory, ClusterError, NodeSpec, directory::ADMIN_CLIENT};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct JoinFile {
    format_version: u32,
    authority: Authority,
    trusted_authorities: String,
    cluster_map: ClusterMap,
    #[serde(default)]
    low_latency: bool,
}

impl JoinFile {
    pub fn create(directory: &ClusterDirectory) -> Result<Self, ClusterError> {
        let client_config = directory.load_node(ADMIN_CLIENT)?;
        Ok(Self {
            format_version: FORMAT_VERSION,
            authority: directory.authorities.signing.generate_intermediate()?,
            trusted_authorities: directory.authorities.format_bundle(),
            cluster_map: client_config.load_cluster_map()?.clone_without_tokens(),
            low_latency: client_config.low_latency,
        })
    }

    pub fn load(path: &Path) -> Result<Self, TransportError> {
        let file: Self = files::read_json(path)?;
        files::check_format_version(path, file.format_version, FORMAT_VERSION)?;
        Ok(file)
    }

    /// Derives an agent's id from its address, so that a restart keeps it.
    pub fn compute_agent_id(address: &str) -> NodeId {
        let hash = u32::from_le_bytes(Digest::from_content(address.as_bytes()).get_prefix());
        NodeId::new(Role::Agent, hash | NodeId::FIRST_JOINED_INDEX)
    }

    /// Writes the credentials and the map of one agent to `directory`.
    pub fn write_node(
        &self,
        directory: &Path,
        spec: &NodeSpec,
    ) -> Result<NodeConfig, TransportError> {
        files::replace_file(&directory.join(TRUSTED_AUTHORITIES_FILE), &self.trusted_authorities)?;
        files::write_json(&directory.join(CLUSTER_MAP_FILE), &self.cluster_map)?;
        self.authority.issue_identity(spec.id, None, directory)?;
        let mut config = spec.build_config(directory, self.authority.get_cluster_id());
        config.low_latency = self.low_latency;
        Ok(config)
    }
}
