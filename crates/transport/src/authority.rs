//! The cluster's certificate authority.
//!
//! A node certificate has the first DNS name `NODE_ID.CLUSTER_ID.tailfold`. Peers verify only that
//! name, so a node can move to another address.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use serde::{Deserialize, Serialize};
use tailfold_protocol::NodeId;

use crate::{
    TransportError,
    credentials::{IDENTITY_FILE, format_certificate_name},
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
}

impl Authority {
    /// Creates an authority. `cluster_id` must be a DNS label in lower case.
    pub fn generate(cluster_id: &str, generation: u32) -> Result<Self, TransportError> {
        let key = KeyPair::generate()?;
        let certificate = build_authority_parameters(cluster_id, generation).self_signed(&key)?;
        Ok(Self {
            cluster_id: cluster_id.to_owned(),
            generation,
            certificate_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
        })
    }

    /// Creates the authority that replaces this one in a rotation.
    pub fn generate_successor(&self) -> Result<Self, TransportError> {
        Self::generate(&self.cluster_id, self.generation + 1)
    }

    pub fn get_cluster_id(&self) -> &str {
        &self.cluster_id
    }

    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Writes a new key and certificate for `node` to `identity.pem` in `directory`. With a
    /// `host`, the certificate is also valid for HTTPS on that DNS name or IP address.
    pub fn issue_identity(
        &self,
        node: NodeId,
        host: Option<&str>,
        directory: &Path,
    ) -> Result<(), TransportError> {
        let mut parameters = build_parameters(&node.to_string());
        let name = format_certificate_name(node, &self.cluster_id);
        let names: Vec<_> = [name].into_iter().chain(host.map(str::to_owned)).collect();
        parameters.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let issuer = Issuer::new(
            build_authority_parameters(&self.cluster_id, self.generation),
            KeyPair::from_pem(&self.private_key_pem)?,
        );
        let key = KeyPair::generate()?;
        let identity = parameters.signed_by(&key, &issuer)?.pem() + &key.serialize_pem();
        files::replace_file(&directory.join(IDENTITY_FILE), &identity)
    }
}

fn build_parameters(common_name: &str) -> CertificateParams {
    let year = i32::from(jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::now()).year());
    let mut parameters = CertificateParams::default();
    parameters.not_before = date_time_ymd(year - BACKDATE_YEARS, 1, 1);
    parameters.not_after = date_time_ymd(year + VALIDITY_YEARS, 12, 31);
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters
}

fn build_authority_parameters(cluster_id: &str, generation: u32) -> CertificateParams {
    let mut parameters = build_parameters(&format!("Tailfold {cluster_id} CA {generation}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
