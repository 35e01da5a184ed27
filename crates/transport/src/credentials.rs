//! A node's certificate, its trusted authorities and the TLS configuration made from them.
//!
//! # Invariants
//!
//! - A peer's identity comes only from a verified certificate of the same cluster.
//! - Changed files take effect without a restart. Invalid files leave the old ones in effect.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};
use tailfold_protocol::NodeId;

use crate::{TransportError, error::ConnectionError, files, tls::list_protocol_names};

pub const IDENTITY_FILE: &str = "identity.pem";
pub const TRUSTED_AUTHORITIES_FILE: &str = "trusted-cas.pem";
/// A further DNS name in the certificates of a cluster for tests.
pub(crate) const FAULT_INJECTION_NAME: &str = "fault-injection.tailfold";
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn format_certificate_name(node: NodeId, cluster_id: &str) -> String {
    match node.is_joined_agent() {
        true => format!("{node}.{}", format_joined_domain(cluster_id)),
        false => format!("{node}.{cluster_id}.tailfold"),
    }
}

/// Returns the only domain for which the authority of a join file can sign.
pub(crate) fn format_joined_domain(cluster_id: &str) -> String {
    format!("joined.{cluster_id}.tailfold")
}

/// Returns whether the certificate in `directory` belongs to a cluster that was created for tests.
pub fn permits_fault_injection(directory: &Path) -> Result<bool, TransportError> {
    let identity = files::read_text(&directory.join(IDENTITY_FILE))?;
    Ok(CertificateDer::from_pem_slice(identity.as_bytes()).is_ok_and(|certificate| {
        webpki::EndEntityCert::try_from(&certificate)
            .is_ok_and(|parsed| parsed.valid_dns_names().any(|name| name == FAULT_INJECTION_NAME))
    }))
}

/// Returns the node and the cluster id that `certificate` names, without verifying it.
fn parse_certificate_name(certificate: &CertificateDer<'_>) -> Option<(NodeId, String)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let name = certificate.valid_dns_names().next()?;
    let (node, cluster_id) = (name.split('.').next()?.parse().ok()?, name.rsplit('.').nth(1)?);
    (name == format_certificate_name(node, cluster_id)).then(|| (node, cluster_id.to_owned()))
}

/// Returns the node and the cluster id that the PEM text `identity` names, without verifying it.
pub fn parse_identity_name(identity: &[u8]) -> Option<(NodeId, String)> {
    parse_certificate_name(&CertificateDer::from_pem_slice(identity).ok()?)
}

/// One version of the credential files.
pub(crate) struct Credentials {
    cluster_id: String,
    verifier: Arc<dyn ClientCertVerifier>,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: Arc<ServerConfig>,
}

impl Credentials {
    fn load(directory: &Path, node: NodeId) -> Result<Self, TransportError> {
        let roots = load_authorities(&directory.join(TRUSTED_AUTHORITIES_FILE))?;
        let path = directory.join(IDENTITY_FILE);
        Self::from_identity(&files::read_text(&path)?, roots, node)
            .map_err(|error| TransportError::from_invalid_file(path, error))
    }

    fn from_identity(
        identity: &str,
        roots: Arc<RootCertStore>,
        node: NodeId,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let chain = CertificateDer::pem_slice_iter(identity.as_bytes())
            .collect::<Result<Vec<_>, _>>()
            .map_err(|_| "it is not valid PEM")?;
        let certificate = chain.first().ok_or("it contains no certificate")?;
        // The parser's message can quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(identity.as_bytes())
            .map_err(|_| "it contains no valid private key")?;
        let (subject, cluster_id) =
            parse_certificate_name(certificate).ok_or("the certificate names no node")?;
        if subject != node {
            return Err(format!("the certificate is for {subject}, but id={node}").into());
        }
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(certificate, &chain[1..], UnixTime::now()).map_err(
            |error| format!("{TRUSTED_AUTHORITIES_FILE} does not verify the certificate: {error}"),
        )?;
        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, key)?;
        client_config.alpn_protocols = list_protocol_names();
        server_config.alpn_protocols = list_protocol_names();
        // A resumed session would skip the verification against the current authorities.
        client_config.resumption = Resumption::disabled();
        server_config.send_tls13_tickets = 0;
        Ok(Self {
            cluster_id,
            verifier,
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
        })
    }

    pub(crate) fn get_server_name(&self, node: NodeId) -> ServerName<'static> {
        ServerName::try_from(format_certificate_name(node, &self.cluster_id))
            .expect("the cluster id came from a valid DNS name")
    }

    /// Returns the node that a certificate verified by the handshake names.
    pub(crate) fn identify_peer(
        &self,
        certificate: &CertificateDer<'_>,
    ) -> Result<NodeId, ConnectionError> {
        match parse_certificate_name(certificate) {
            Some((node, cluster_id)) if cluster_id == self.cluster_id => Ok(node),
            _ => Err(ConnectionError::ForeignCertificate(self.cluster_id.clone())),
        }
    }

    pub(crate) fn verify_peer(&self, chain: &[CertificateDer<'_>]) -> Result<(), rustls::Error> {
        let (certificate, intermediates) =
            chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        self.verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).map(drop)
    }
}

fn load_authorities(path: &Path) -> Result<Arc<RootCertStore>, TransportError> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(files::read_text(path)?.as_bytes()) {
        let certificate =
            certificate.map_err(|error| TransportError::from_invalid_file(path, error))?;
        roots.add(certificate).map_err(|error| TransportError::from_invalid_file(path, error))?;
    }
    if roots.is_empty() {
        return Err(TransportError::from_invalid_file(path, "it contains no certificate"));
    }
    Ok(Arc::new(roots))
}

/// The inode, size and change time of each credential file.
type FileVersions = [Option<(u64, u64, i64, i64)>; 2];

fn read_file_versions(directory: &Path) -> FileVersions {
    [IDENTITY_FILE, TRUSTED_AUTHORITIES_FILE].map(|name| {
        let file = directory.join(name).metadata().ok()?;
        Some((file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
    })
}

/// The newest valid credentials in a directory.
pub(crate) struct CredentialStore {
    directory: PathBuf,
    node: NodeId,
    state: Mutex<StoreState>,
}

struct StoreState {
    credentials: Arc<Credentials>,
    file_versions: FileVersions,
    checked_at: Instant,
}

impl CredentialStore {
    pub(crate) fn open(directory: &Path, node: NodeId) -> Result<Self, TransportError> {
        let file_versions = read_file_versions(directory);
        let credentials = Arc::new(Credentials::load(directory, node)?);
        let state = StoreState { credentials, file_versions, checked_at: Instant::now() };
        Ok(Self { directory: directory.to_owned(), node, state: Mutex::new(state) })
    }

    /// Returns the current credentials. Checks the files at most once per `RELOAD_INTERVAL`.
    pub(crate) fn get_credentials(&self) -> Arc<Credentials> {
        let mut state = self.state.lock().expect("no thread panics while it holds the lock");
        if state.checked_at.elapsed() >= RELOAD_INTERVAL {
            state.checked_at = Instant::now();
            let file_versions = read_file_versions(&self.directory);
            if std::mem::replace(&mut state.file_versions, file_versions) != file_versions {
                match Credentials::load(&self.directory, self.node) {
                    Ok(credentials) => {
                        state.credentials = Arc::new(credentials);
                        tracing::info!("reloaded the certificates");
                    }
                    Err(error) => tracing::error!(%error, "keeping the previous certificates"),
                }
            }
        }
        state.credentials.clone()
    }
}
