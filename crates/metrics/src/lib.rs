//! Serves `/metrics`, `/healthz` and `/readyz` for a log node or an agent.
//!
//! The listener has no authentication. Its series carry no key, payload or token.

mod cpu_time;
mod recorder;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::get,
};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use tailfold_protocol::Role;
use tailfold_transport::{NodeConfig, bind_listener};
use tokio::{net::TcpListener, sync::Semaphore};

pub use crate::cpu_time::{CpuTimes, read_process_cpu_s};
use crate::recorder::RECORDER;

const MAX_CONNECTION_COUNT: usize = 256;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Records the metrics of a log node or an agent, and serves them on `address` from one thread that
/// sleeps between requests.
pub fn install_exporter(config: &NodeConfig, address: SocketAddr) -> io::Result<()> {
    install_recorder(config);
    if config.id.role == Role::Log {
        register_rare_counters();
    }
    let listener = bind_listener(&address.to_string())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
    let role = config.id.role;
    let router = Router::new()
        .route("/metrics", get(async || render_metrics("")))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(async move || check_readiness(role)));
    let thread = std::thread::Builder::new().name("metrics".into());
    thread.spawn(move || runtime.block_on(serve_router(listener, router))).map(drop)
}

/// Answers one request on each connection.
async fn serve_router(listener: TcpListener, router: Router) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let connection = (http1::Builder::new().keep_alive(false))
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

pub fn install_recorder(config: &NodeConfig) {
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

/// Returns this process's series, followed by `extra_text`.
pub fn render_metrics(extra_text: &str) -> Response {
    let cpu_text = CpuTimes::read(std::process::id()).map(|times| times.render_text());
    let text = RECORDER.render_text() + &cpu_text.unwrap_or_default() + extra_text;
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response()
}

fn check_readiness(role: Role) -> (StatusCode, String) {
    let unready_count = match role {
        Role::Log => RECORDER.sum_gauge("tailfold_unready_replicas"),
        Role::Agent if RECORDER.sum_gauge("tailfold_agent_ready") != Some(1.0) => {
            let cause = "the agent has not yet loaded the latest module of each application\n";
            return (StatusCode::SERVICE_UNAVAILABLE, cause.into());
        }
        _ => Some(0.0),
    };
    match unready_count {
        Some(0.0) => (StatusCode::OK, "ok\n".into()),
        Some(count) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("{count} replicas do not vote yet, lack a leader or are catching up\n"),
        ),
        None => (StatusCode::SERVICE_UNAVAILABLE, "the node is starting\n".into()),
    }
}
