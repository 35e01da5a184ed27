//! Serves `/metrics`, `/healthz` and `/readyz` for a log node or an agent.
//!
//! The listener has no authentication. Its series carry no key, payload or token.

use std::net::TcpListener;

use axum::{
    Router,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::get,
};
use tailfold_protocol::Role;
use tailfold_transport::NodeConfig;

use crate::{
    GatewayError,
    recorder::RECORDER,
    server::{ShutdownSignal, serve_router},
};

const MAX_CONNECTION_COUNT: usize = 256;

/// Records the metrics of a log node or an agent, and serves them on `config.metrics_address`
/// from one thread that sleeps between requests. Does nothing if that address is not set.
pub fn install_exporter(config: &NodeConfig) -> Result<(), GatewayError> {
    let Some(address) = config.metrics_address else { return Ok(()) };
    install_recorder(config);
    if config.id.role == Role::Log {
        register_rare_counters();
    }
    let listener = TcpListener::bind(address)
        .map_err(|source| GatewayError::Listen { address: address.to_string(), source })?;
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let role = config.id.role;
    let router = Router::new()
        .route("/metrics", get(async || create_metrics_response(RECORDER.render_text())))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(async move || check_readiness(role)));
    std::thread::Builder::new().name("metrics".into()).spawn(move || {
        let (_sender, shutdown) = ShutdownSignal::create_pair();
        runtime.block_on(serve_router(
            listener,
            || None,
            router,
            None,
            MAX_CONNECTION_COUNT,
            shutdown,
        ));
    })?;
    Ok(())
}

pub(crate) fn install_recorder(config: &NodeConfig) {
    if metrics::set_global_recorder(&*RECORDER).is_err() {
        tracing::warn!("the process already has a metrics recorder");
    }
    let (node, role) = (config.id.to_string(), config.id.role.as_str());
    let version = env!("CARGO_PKG_VERSION");
    metrics::gauge!("tailfold_node_info", "node" => node, "role" => role, "version" => version)
        .set(1.0);
}

/// Exports a zero for each counter of rare events. Prometheus sees no increase in a series that
/// starts at 1, so an alert would miss the first event.
fn register_rare_counters() {
    for name in [
        "tailfold_archive_errors_total",
        "tailfold_corrupt_files_total",
        "tailfold_elections_total",
        "tailfold_key_filter_reads_total",
        "tailfold_wal_damaged_files_total",
    ] {
        metrics::counter!(name).increment(0);
    }
    for reason in ["disconnection", "drain", "hedge", "lease_expiry", "load", "slow"] {
        metrics::counter!("tailfold_takeovers_total", "reason" => reason).increment(0);
    }
}

pub(crate) fn create_metrics_response(text: String) -> Response {
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response()
}

fn check_readiness(role: Role) -> (StatusCode, String) {
    let unconfirmed_count = match role {
        Role::Log => RECORDER.sum_gauge("tailfold_unconfirmed_replicas"),
        _ => Some(0.0),
    };
    match unconfirmed_count {
        Some(0.0) => (StatusCode::OK, "ok\n".into()),
        Some(count) => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("{count} replicas are unconfirmed\n"))
        }
        None => (StatusCode::SERVICE_UNAVAILABLE, "the node is starting\n".into()),
    }
}
