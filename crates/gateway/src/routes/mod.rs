//! The routes. Each handler's attribute defines both its route and its OpenAPI operation.

mod administration;
mod append;
mod applications;
mod audit;
mod calls;
mod console;
mod health;
mod openapi;
mod query;
mod read;
mod releases;
mod search;
mod streams;
mod workloads;

use std::{sync::Arc, time::Instant};

use axum::{
    Json, Router,
    body::HttpBody,
    extract::{MatchedPath, Request},
    http::{HeaderValue, Method, StatusCode, Uri, header},
    middleware::{Next, from_fn},
    response::Response,
    routing::get,
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{access::Caller, error::ApiError, node::Gateway};

pub(crate) fn create_router(gateway: Arc<Gateway>) -> Router {
    let (router, description) = OpenApiRouter::with_openapi(openapi::create_description())
        .routes(routes!(applications::list_applications))
        .routes(routes!(applications::deploy_module))
        .routes(routes!(applications::list_deployments))
        .routes(routes!(applications::run_candidate))
        .routes(routes!(releases::promote_canary))
        .routes(routes!(releases::roll_back))
        .routes(routes!(releases::pause_workloads))
        .routes(routes!(releases::resume_workloads))
        .routes(routes!(releases::list_faults, releases::dismiss_faults))
        .routes(routes!(releases::redrive_faults))
        .routes(routes!(append::append_lines))
        .routes(routes!(append::append_input, read::read_inputs))
        .routes(routes!(read::read_outputs))
        .routes(routes!(read::subscribe_outputs))
        .routes(routes!(query::query_state))
        .routes(routes!(health::describe_workload))
        .routes(routes!(workloads::search_workloads))
        .routes(routes!(workloads::list_states))
        .routes(routes!(search::search_inputs))
        .routes(routes!(audit::get_state))
        .routes(routes!(audit::explain_inputs))
        .routes(routes!(audit::verify_workload))
        .routes(routes!(audit::verify_application))
        .routes(routes!(audit::export_period))
        .routes(routes!(administration::list_tokens, administration::create_token))
        .routes(routes!(administration::revoke_token))
        .routes(routes!(administration::get_retention, administration::change_retention))
        .routes(routes!(administration::read_admin_log))
        .routes(routes!(health::get_status))
        .routes(routes!(health::get_metrics))
        .routes(routes!(health::check_health))
        .routes(routes!(health::check_readiness))
        .split_for_parts();
    let description = Arc::new(openapi::add_error_responses(description));
    router
        .route("/openapi.json", get(Json(description)))
        .merge(console::create_router())
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .layer(from_fn(observe_request))
        .with_state(gateway)
}

/// Returns the routes of `metrics_address`, which need no token.
pub(crate) fn create_metrics_router(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/metrics", get(health::render_metrics))
        .route("/healthz", get(health::check_health))
        .route("/readyz", get(health::check_readiness))
        .with_state(gateway)
}

async fn refuse_path(_: Caller, uri: Uri) -> ApiError {
    let message =
        format!("no endpoint has the path {}; /openapi.json lists the endpoints", uri.path());
    ApiError::new(StatusCode::NOT_FOUND, "not_found", message)
}

async fn refuse_method(_: Caller, method: Method, uri: Uri) -> ApiError {
    let message = format!("{} does not accept the method {method}", uri.path());
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
}

/// Records the request by its route pattern, which contains no key, and adds common headers.
async fn observe_request(request: Request, next: Next) -> Response {
    let started_at = Instant::now();
    let pattern = request.extensions().get::<MatchedPath>();
    let route: Arc<str> = pattern.map_or("unknown", MatchedPath::as_str).into();
    let method = ["GET", "POST", "PUT", "DELETE"]
        .into_iter()
        .find(|name| request.method() == *name)
        .unwrap_or("other");
    let has_body = !request.body().is_end_stream();
    let mut response = next.run(request).await;
    let (status, elapsed) = (response.status(), started_at.elapsed());
    tracing::debug!(method, %route, status = status.as_u16(), ?elapsed, "handled a request");
    metrics::histogram!("tailfold_http_request_seconds", "method" => method, "route" => route)
        .record(elapsed);
    metrics::counter!("tailfold_http_responses_total", "status" => status.as_str().to_owned())
        .increment(1);

    let headers = response.headers_mut();
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    // A refusal can leave the body unread, and then the connection cannot be reused.
    if has_body && !status.is_success() && status != StatusCode::CONFLICT {
        headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}
