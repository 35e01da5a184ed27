//! HTTPS, and the replacement of its certificate.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
};

use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, pem::PemObject},
};
use tailfold_protocol::Role;
use tailfold_transport::{
    NodeConfig,
    credentials::{IDENTITY_FILE, TRUSTED_AUTHORITIES_FILE},
};

use super::fixture::Fixture;
use crate::support::wait_until;

/// Restarts the gateway after `update`, and returns its configuration once it listens.
async fn restart_gateway(
    fixture: &mut Fixture,
    update: impl FnOnce(&mut NodeConfig),
) -> NodeConfig {
    let gateway = fixture.cluster.list_nodes(Role::Gateway)[0];
    fixture.cluster.update_config(gateway, update).unwrap();
    fixture.cluster.start_node(gateway, &[]).unwrap();
    let config = fixture.cluster.get_config(gateway).unwrap().clone();
    let is_listening = async || {
        fixture.run_command("status --json", "").await.parse_json()["gateways"][0]["state"] == "up"
    };
    wait_until("the gateway listens", is_listening).await.unwrap();
    config
}

/// Asserts that a request over HTTPS succeeds, and returns the gateway's certificate.
fn fetch_certificate(fixture: &Fixture, config: &NodeConfig) -> CertificateDer<'static> {
    let mut roots = RootCertStore::empty();
    roots.add(read_certificate(config, TRUSTED_AUTHORITIES_FILE)).unwrap();
    let tls_config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connection = ClientConnection::new(Arc::new(tls_config), "127.0.0.1".try_into().unwrap());
    let socket = TcpStream::connect(&config.advertised_address).unwrap();
    let mut stream = StreamOwned::new(connection.unwrap(), socket);
    let headers = format!("Authorization: Bearer {}\r\nConnection: close", fixture.token);
    write!(stream, "GET /v1/apps HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && response.contains("\"echo\""), "{response}");
    stream.conn.peer_certificates().unwrap()[0].clone()
}

fn read_certificate(config: &NodeConfig, file_name: &str) -> CertificateDer<'static> {
    CertificateDer::from_pem_file(config.directory.join(file_name)).unwrap()
}

#[tokio::test]
async fn an_address_other_than_loopback_serves_only_https() {
    let mut fixture = Fixture::start().await;
    let listen_on_all_addresses = |config: &mut NodeConfig| {
        config.listen_address = config.listen_address.replace("127.0.0.1", "0.0.0.0");
    };
    let config = restart_gateway(&mut fixture, listen_on_all_addresses).await;
    assert!(fixture.build_request("GET /healthz").send().await.is_err());
    assert_eq!(fetch_certificate(&fixture, &config), read_certificate(&config, IDENTITY_FILE));
}

#[tokio::test]
async fn reloads_a_valid_certificate_and_ignores_an_invalid_one() {
    let mut fixture = Fixture::start().await;
    let install_identity = |config: &NodeConfig| {
        fs::copy(config.directory.join(IDENTITY_FILE), config.directory.join("https.pem")).unwrap();
        read_certificate(config, IDENTITY_FILE)
    };
    let enable_https = |config: &mut NodeConfig| {
        install_identity(config);
        config.tuning = "gateway.tls_identity_file = 'https.pem'".parse().unwrap();
    };
    let config = restart_gateway(&mut fixture, enable_https).await;
    let initial_certificate = fetch_certificate(&fixture, &config);

    fs::write(config.directory.join("https.pem"), "truncated").unwrap();
    let log_path = fixture.cluster.get_log_path(config.id).unwrap();
    let is_logged =
        async || fs::read_to_string(&log_path).unwrap().contains("keeping the previous HTTPS");
    wait_until("the invalid file is logged", is_logged).await.unwrap();
    assert_eq!(fetch_certificate(&fixture, &config), initial_certificate);

    fixture.run_command("certificates renew gateway-0", "").await.get_text();
    let renewed_certificate = install_identity(&config);
    assert_ne!(renewed_certificate, initial_certificate);
    let is_reloaded = async || fetch_certificate(&fixture, &config) == renewed_certificate;
    wait_until("the gateway serves the renewed certificate", is_reloaded).await.unwrap();
}

#[tokio::test]
async fn ignores_the_identity_of_another_node() {
    let mut fixture = Fixture::start().await;
    let listen_on_all_addresses = |config: &mut NodeConfig| {
        config.listen_address = config.listen_address.replace("127.0.0.1", "0.0.0.0");
    };
    let config = restart_gateway(&mut fixture, listen_on_all_addresses).await;
    let expected = read_certificate(&config, IDENTITY_FILE);
    let agent = fixture.cluster.get_config(fixture.cluster.list_nodes(Role::Agent)[0]).unwrap();
    let identity = fs::read_to_string(agent.directory.join(IDENTITY_FILE)).unwrap();
    tailfold_transport::files::replace_file(&config.directory.join(IDENTITY_FILE), &identity)
        .unwrap();
    let log_path = fixture.cluster.get_log_path(config.id).unwrap();
    let is_logged = async || fs::read_to_string(&log_path).unwrap().contains("HTTPS certificate");
    wait_until("the gateway has read the file", is_logged).await.unwrap();
    assert_eq!(fetch_certificate(&fixture, &config), expected);
}

#[tokio::test]
async fn a_renewed_certificate_names_the_registered_host_of_a_moved_gateway() {
    let fixture = Fixture::start().await;
    let gateway = fixture.cluster.list_nodes(Role::Gateway)[0];
    let client = tailfold_client::Client::start(fixture.cluster.get_client_config()).unwrap();
    for (host, is_expected) in [("moved.invalid", true), ("fault-injection.x.tailfold", false)] {
        client.register_node(gateway, &format!("{host}:443"), "a").await.unwrap();
        fixture.run_command("certificates renew gateway-0", "").await.get_text();
        let certificate =
            read_certificate(fixture.cluster.get_config(gateway).unwrap(), IDENTITY_FILE);
        let certificate = rustls::server::ParsedCertificate::try_from(&certificate).unwrap();
        let is_named = |host: &str| {
            rustls::client::verify_server_name(&certificate, &host.try_into().unwrap()).is_ok()
        };
        assert_eq!((is_named("127.0.0.1"), is_named(host)), (true, is_expected));
    }
}
