//! The routes. Each handler's attribute defines both its route and its OpenAPI operation.

mod access_log;
mod administration;
mod append;
mod applications;
mod audit;
mod backtest;
mod calls;
mod console;
mod deletion;
mod direct;
mod health;
mod import;
mod legal_holds;
mod observation;
mod openapi;
mod query;
mod read;
mod releases;
mod search;
mod streams;
mod tables;
mod workloads;

use std::sync::Arc;

use axum::{
    Json, Router,
    http::{Method, StatusCode, Uri},
    middleware::from_fn_with_state,
    routing::get,
};
use utoipa_axum::{router::OpenApiRouter, routes};

pub(crate) use self::direct::DirectRoute;
use self::observation::observe_request;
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
        .routes(routes!(releases::resume_cluster))
        .routes(routes!(releases::list_faults, releases::dismiss_faults))
        .routes(routes!(releases::redrive_faults))
        .routes(routes!(import::import_file))
        .routes(routes!(import::abandon_file))
        .routes(routes!(import::finish_import))
        .routes(routes!(tables::list_tables))
        .routes(routes!(tables::publish_table, tables::update_table))
        .routes(routes!(tables::restore_table))
        .routes(routes!(tables::list_table_versions))
        .routes(routes!(tables::read_table_row))
        .routes(routes!(append::append_lines))
        .routes(routes!(append::append_input, read::read_inputs))
        .routes(routes!(append::wait_for_input))
        .routes(routes!(read::read_outputs))
        .routes(routes!(read::subscribe_outputs))
        .routes(routes!(query::query_state))
        .routes(routes!(health::describe_workload, deletion::delete_workload))
        .routes(routes!(deletion::delete_application))
        .routes(routes!(workloads::search_workloads))
        .routes(routes!(workloads::list_states))
        .routes(routes!(search::search_inputs))
        .routes(routes!(audit::get_state))
        .routes(routes!(audit::explain_inputs))
        .routes(routes!(audit::verify_workload))
        .routes(routes!(audit::verify_application))
        .routes(routes!(audit::export_period))
        .routes(routes!(backtest::run_backtest))
        .routes(routes!(administration::list_tokens, administration::create_token))
        .routes(routes!(administration::update_token, administration::revoke_token))
        .routes(routes!(administration::get_retention, administration::change_retention))
        .routes(routes!(legal_holds::add_legal_hold, legal_holds::remove_legal_hold))
        .routes(routes!(legal_holds::list_legal_holds))
        .routes(routes!(legal_holds::confirm_legal_holds))
        .routes(routes!(administration::read_admin_log))
        .routes(routes!(access_log::read_access_log))
        .routes(routes!(health::get_status))
        .routes(routes!(health::get_load))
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
        .layer(from_fn_with_state(gateway.clone(), observe_request))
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
