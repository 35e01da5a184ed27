//! The gateway's HTTPS certificate, reloaded when its file changes.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tailfold_protocol::NodeId;
use tailfold_transport::credentials::parse_identity_name;
use tokio::sync::watch;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::GatewayError;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// Loads the certificate chain and the private key in `path`. An invalid later version of the file
/// leaves the previous one in effect. With `owner`, a version must name that node and cluster id.
pub(crate) fn watch_identity(
    path: PathBuf,
    owner: Option<(NodeId, String)>,
) -> Result<watch::Receiver<TlsAcceptor>, GatewayError> {
    let mut content = std::fs::read(&path).map_err(|error| create_error(&path, error))?;
    let (sender, receiver) = watch::channel(create_acceptor(&path, &content, owner.as_ref())?);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let Ok(new_content) = tokio::fs::read(&path).await else { continue };
            if new_content == content {
                continue;
            }
            content = new_content;
            match create_acceptor(&path, &content, owner.as_ref()) {
                Ok(acceptor) => {
                    sender.send_replace(acceptor);
                    tracing::info!("reloaded the HTTPS certificate");
                }
                Err(error) => tracing::error!(%error, "keeping the previous HTTPS certificate"),
            }
        }
    });
    Ok(receiver)
}

fn create_acceptor(
    path: &Path,
    content: &[u8],
    owner: Option<&(NodeId, String)>,
) -> Result<TlsAcceptor, GatewayError> {
    // The parser's messages can quote a line of the key.
    let chain = CertificateDer::pem_slice_iter(content).collect::<Result<Vec<_>, _>>();
    let chain = chain.map_err(|_| create_error(path, "it is not valid PEM"))?;
    let key = PrivateKeyDer::from_pem_slice(content).map_err(|_| {
        create_error(path, "it must contain the certificate chain and the private key")
    })?;
    if let Some((node, cluster_id)) = owner
        && parse_identity_name(content).as_ref() != owner
    {
        let reason = format!("the certificate is not for {node} of cluster {cluster_id}");
        return Err(create_error(path, reason));
    }
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| create_error(path, error))?;
    Ok(Arc::new(config).into())
}

fn create_error(path: &Path, reason: impl ToString) -> GatewayError {
    GatewayError::InvalidIdentity { path: path.to_owned(), reason: reason.to_string() }
}
