//! The certificate authorities of a cluster directory, and their rotation.
//!
//! A rotation has three steps. The files of each step must reach every node before the next step.
//! Then each node always trusts the authority of every other node's certificate.

use std::{collections::BTreeSet, path::Path};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{NodeId, Role, cluster::ClusterMap};
use tailfold_transport::{
    NodeConfig, TransportError, authority::Authority, credentials::TRUSTED_AUTHORITIES_FILE, files,
};

use crate::{ClusterDirectory, ClusterError};

pub(crate) const AUTHORITY_FILE: &str = "authority.json";
const FORMAT_VERSION: u32 = 1;

/// The step that [`ClusterDirectory::rotate_authority`] has completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RotationStep {
    /// Step 1: the nodes trust the old and the new authority.
    TrustedNewAuthority,
    /// Step 2: the nodes have certificates of the new authority.
    ReissuedCertificates,
    /// Step 3: the nodes trust only the new authority.
    RetiredOldAuthority,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Authorities {
    format_version: u32,
    pub(crate) signing: Authority,
    /// Trusted, between steps 1 and 2.
    next: Option<Authority>,
    /// Trusted, between steps 2 and 3.
    previous: Option<Authority>,
}

impl Authorities {
    pub(crate) fn generate(permits_fault_injection: bool) -> Result<Self, TransportError> {
        let mut signing = Authority::generate(&format!("c{:016x}", rand::random::<u64>()), 1)?;
        signing.permits_fault_injection = permits_fault_injection;
        Ok(Self { format_version: FORMAT_VERSION, signing, next: None, previous: None })
    }

    pub(crate) fn load(directory: &Path) -> Result<Self, TransportError> {
        let path = directory.join(AUTHORITY_FILE);
        let authorities: Self = files::read_json(&path)?;
        files::check_format_version(&path, authorities.format_version, FORMAT_VERSION)?;
        Ok(authorities)
    }

    pub(crate) fn save(&self, directory: &Path) -> Result<(), TransportError> {
        files::write_json(&directory.join(AUTHORITY_FILE), self)
    }

    pub(crate) fn get_cluster_id(&self) -> &str {
        self.signing.get_cluster_id()
    }

    pub(crate) fn write_trusted_authorities(
        &self,
        node: &NodeConfig,
    ) -> Result<(), TransportError> {
        files::replace_file(&node.directory.join(TRUSTED_AUTHORITIES_FILE), &self.format_bundle())
    }

    /// Returns the certificates of the trusted authorities in PEM.
    pub(crate) fn format_bundle(&self) -> String {
        let authorities = [&self.signing].into_iter().chain(&self.next).chain(&self.previous);
        authorities.map(Authority::get_certificate_pem).collect()
    }

    pub(crate) fn issue_identity(&self, node: &NodeConfig) -> Result<(), TransportError> {
        self.issue_current_identity(node, None)
    }

    /// A gateway's certificate also names its host, which HTTPS clients verify. One that has moved
    /// has another host in `map` than in the cluster directory, and gets both.
    fn issue_current_identity(
        &self,
        node: &NodeConfig,
        map: Option<&ClusterMap>,
    ) -> Result<(), TransportError> {
        let registered = map.and_then(|map| parse_host(&map.nodes.get(&node.id)?.address));
        // A gateway registers its own address, which must not obtain it another node's name.
        let registered =
            registered.filter(|host| !host.to_ascii_lowercase().ends_with(".tailfold"));
        let hosts = parse_host(&node.advertised_address).into_iter().chain(registered);
        let hosts = BTreeSet::from_iter(hosts.filter(|_| node.id.role == Role::Gateway));
        self.signing.issue_identity(node.id, hosts, &node.directory)
    }
}

fn parse_host(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host.trim_matches(['[', ']']))
}

impl ClusterDirectory {
    /// Gives `node` a new key and certificate. `map` is the running cluster's, if it answers.
    pub fn renew_certificate(
        &self,
        node: NodeId,
        map: Option<&ClusterMap>,
    ) -> Result<(), ClusterError> {
        Ok(self.authorities.issue_current_identity(&self.load_node(node)?, map)?)
    }

    /// Performs the next step of a rotation in every node directory. If it is interrupted, the
    /// next call performs the same step. `map` is the running cluster's, if it answers.
    pub fn rotate_authority(
        &mut self,
        map: Option<&ClusterMap>,
    ) -> Result<RotationStep, ClusterError> {
        let nodes = self.list_nodes()?.into_iter().map(|node| self.load_node(node));
        let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
        let authorities = &mut self.authorities;
        let step = if authorities.previous.take().is_some() {
            RotationStep::RetiredOldAuthority
        } else if let Some(next) = authorities.next.take() {
            authorities.previous = Some(std::mem::replace(&mut authorities.signing, next));
            RotationStep::ReissuedCertificates
        } else {
            authorities.next = Some(authorities.signing.generate_successor()?);
            RotationStep::TrustedNewAuthority
        };
        for node in &nodes {
            match step {
                RotationStep::ReissuedCertificates => {
                    authorities.issue_current_identity(node, map)?
                }
                _ => authorities.write_trusted_authorities(node)?,
            }
        }
        files::sync_file_system(self.get_path())?;
        self.authorities.save(self.get_path())?;
        files::sync_file_system(self.get_path())?;
        Ok(step)
    }
}
