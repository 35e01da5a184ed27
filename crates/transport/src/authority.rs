//! The cluster's certificate authority.
//!
//! A node certificate has the first DNS name `NODE_ID.CLUSTER_ID.tailfold`. Peers verify only that
//! name, so a node can move to another address.
//!
//! A join file holds an intermediate authority. Its name constraint permits only the domain of
//! joined agents, so it cannot create a log node, a gateway or an HTTPS certificate.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints, date_time_ymd,
};
use serde::{Deserialize, Serialize};
use tailfold_protocol::NodeId;

use crate::{
    TransportError,
    credentials::{
        FAULT_INJECTION_NAME, IDENTITY_FILE, format_certificate_name, format_joined_domain,
    },
    files,
};

/// Certificates are valid from this many years before their creation, so that a node with a wrong
/// clock still connects.
const BACKDATE_YEARS: i32 = 10;
const VALIDITY_YEARS: i32 = 10;

/// One key and certificate that sign node certificates. It has no `Debug`: it holds a secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    cluster_id: String,
    /// 1 for a new cluster; each rotation adds 1.
    generation: u32,
    certificate_pem: String,
    private_key_pem: String,
    /// Whether the nodes accept the variables and settings that inject faults.
    #[serde(default)]
    pub permits_fault_injection: bool,
    #[serde(default)]
    is_intermediate: bool,
}

impl Authority {
    /// Creates an authority. `cluster_id` must be a DNS label in lower case.
    pub fn generate(cluster_id: &str, generation: u32) -> Result<Self, TransportError> {
        let key = generate_key()?;
        let certificate =
            build_authority_parameters(cluster_id, generation, false).self_signed(&key)?;
        Ok(Self {
            cluster_id: cluster_id.to_owned(),
            generation,
            certificate_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
            permits_fault_injection: false,
            is_intermediate: false,
        })
    }

    /// Creates the authority that replaces this one in a rotation.
    pub fn generate_successor(&self) -> Result<Self, TransportError> {
        let successor = Self::generate(&self.cluster_id, self.generation + 1)?;
        Ok(Self { permits_fault_injection: self.permits_fault_injection, ..successor })
    }

    /// Creates an authority that can sign only the certificates of joined agents.
    pub fn generate_intermediate(&self) -> Result<Self, TransportError> {
        let key = generate_key()?;
        let parameters = build_authority_parameters(&self.cluster_id, self.generation, true);
        Ok(Self {
            certificate_pem: parameters.signed_by(&key, &self.create_issuer()?)?.pem(),
            private_key_pem: key.serialize_pem(),
            permits_fault_injection: false,
            is_intermediate: true,
            ..self.clone()
        })
    }

    fn create_issuer(&self) -> Result<Issuer<'static, KeyPair>, TransportError> {
        let parameters =
            build_authority_parameters(&self.cluster_id, self.generation, self.is_intermediate);
        Ok(Issuer::new(parameters, KeyPair::from_pem(&self.private_key_pem)?))
    }

    pub fn get_cluster_id(&self) -> &str {
        &self.cluster_id
    }

    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Writes a new key and certificate for `node` to `identity.pem` in `directory`. The
    /// certificate is also valid for HTTPS on each DNS name or IP address in `hosts`.
    pub fn issue_identity<'a>(
        &self,
        node: NodeId,
        hosts: impl IntoIterator<Item = &'a str>,
        directory: &Path,
    ) -> Result<(), TransportError> {
        let mut parameters = build_parameters(&node.to_string());
        let name = format_certificate_name(node, &self.cluster_id);
        let fault_injection_name = self.permits_fault_injection.then_some(FAULT_INJECTION_NAME);
        let other_names = hosts.into_iter().chain(fault_injection_name).map(str::to_owned);
        let names: Vec<_> = [name].into_iter().chain(other_names).collect();
        parameters.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.create_issuer()?)?.pem();
        let intermediate = if self.is_intermediate { &self.certificate_pem } else { "" };
        let identity = certificate + intermediate + &key.serialize_pem();
        files::replace_file(&directory.join(IDENTITY_FILE), &identity)
    }
}

/// P-256 is as strong as the connections' AES-128. A handshake runs on the event loop, and its
/// signatures take several times as long with P-384.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn build_parameters(common_name: &str) -> CertificateParams {
    let year = i32::from(jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::now()).year());
    let mut parameters = CertificateParams::default();
    parameters.not_before = date_time_ymd(year - BACKDATE_YEARS, 1, 1);
    parameters.not_after = date_time_ymd(year + VALIDITY_YEARS, 12, 31);
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters
}

fn build_authority_parameters(
    cluster_id: &str,
    generation: u32,
    is_intermediate: bool,
) -> CertificateParams {
    let kind = if is_intermediate { "join CA" } else { "CA" };
    let mut parameters = build_parameters(&format!("Tailfold {cluster_id} {kind} {generation}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(u8::from(!is_intermediate)));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let all_addresses = [CidrSubnet::V4([0; 4], [0; 4]), CidrSubnet::V6([0; 16], [0; 16])];
    parameters.name_constraints = is_intermediate.then(|| NameConstraints {
        permitted_subtrees: vec![GeneralSubtree::DnsName(format_joined_domain(cluster_id))],
        excluded_subtrees: all_addresses.map(GeneralSubtree::IpAddress).into(),
    });
    parameters
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Role;

    use super::*;
    use crate::credentials::{CredentialStore, TRUSTED_AUTHORITIES_FILE};

    #[test]
    fn an_intermediate_signs_only_for_joined_agents() {
        let (root, directory) =
            (Authority::generate("c1", 1).unwrap(), tempfile::tempdir().unwrap());
        let path = directory.path();
        files::replace_file(&path.join(TRUSTED_AUTHORITIES_FILE), &root.certificate_pem).unwrap();
        let intermediate = root.generate_intermediate().unwrap();
        let is_accepted = |role, index, host| {
            let node = NodeId::new(role, index);
            intermediate.issue_identity(node, host, path).unwrap();
            CredentialStore::open(path, node).is_ok()
        };
        let joined_index = NodeId::FIRST_JOINED_INDEX;
        assert!(is_accepted(Role::Agent, joined_index, None));
        assert!(!is_accepted(Role::Agent, 0, None));
        assert!(!is_accepted(Role::Log, joined_index, None));
        assert!(!is_accepted(Role::Agent, joined_index, Some("api.example")));
        assert!(!is_accepted(Role::Agent, joined_index, Some("192.0.2.1")));
    }
}
