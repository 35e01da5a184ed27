//! The status of the cluster, of one workload and of this gateway.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State, response::Response};
use futures_util::{FutureExt, future::select_ok};
use tailfold_protocol::{Error, access::Action, shard::ShardRequest};

use crate::{
    access::UnconfirmedCaller,
    error::ApiError,
    extract::{NoParameters, Path, Query, WorkloadPath},
    node::Gateway,
    status::{
        ClusterReport, LoadReport, WorkloadReport, fetch_load_report, fetch_workload_report,
        render_cluster_metrics,
    },
};

const READINESS_TIMEOUT: Duration = Duration::from_secs(1);

/// Get a workload's positions, its nodes and the reason if it is stalled
///
/// A workload without inputs has zero positions and no owner.
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}", tag = "status", params(WorkloadPath),
    responses((status = 200, body = WorkloadReport, description = "The workload"))
)]
pub(super) async fn describe_workload(
    UnconfirmedCaller(caller): UnconfirmedCaller,
    Path(path): Path<WorkloadPath>,
    _: Query<NoParameters>,
) -> Result<Json<WorkloadReport>, ApiError> {
    caller.authorize_workload(Action::Describe, &path).await?;
    Ok(Json(fetch_workload_report(&caller.gateway.client, &path.app, &path.key).await?))
}

/// Get the cluster's health, nodes, shards and lagging workloads
#[utoipa::path(
    get, path = "/v1/status", tag = "status",
    responses((status = 200, body = ClusterReport, description = "Also returned while parts of the cluster are down"))
)]
pub(super) async fn get_status(
    UnconfirmedCaller(caller): UnconfirmedCaller,
    _: Query<NoParameters>,
) -> Result<Json<Arc<ClusterReport>>, ApiError> {
    caller.authorize_cluster(Action::Describe)?;
    Ok(Json(caller.gateway.fetch_report().await?))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LoadParameters {
    /// List only this application and its workloads.
    app: Option<String>,
}

/// Get the busiest applications, agents and workloads, and the headroom
#[utoipa::path(
    get, path = "/v1/load", tag = "status", params(LoadParameters),
    responses((status = 200, body = LoadReport, description = "Means over the last 5 to 10 s"))
)]
pub(super) async fn get_load(
    UnconfirmedCaller(caller): UnconfirmedCaller,
    Query(parameters): Query<LoadParameters>,
) -> Result<Json<LoadReport>, ApiError> {
    caller.authorize_cluster(Action::Describe)?;
    Ok(Json(fetch_load_report(&caller.gateway.client, parameters.app.as_deref()).await?))
}

/// Get the metrics of this gateway and of the cluster
#[utoipa::path(
    get, path = "/metrics", tag = "status",
    responses((status = 200, body = String, description = "The Prometheus text format"))
)]
pub(super) async fn get_metrics(
    UnconfirmedCaller(caller): UnconfirmedCaller,
) -> Result<Response, ApiError> {
    caller.authorize_cluster(Action::Describe)?;
    render_metrics(State(caller.gateway)).await
}

pub(super) async fn render_metrics(
    State(gateway): State<Arc<Gateway>>,
) -> Result<Response, ApiError> {
    let cluster_metrics = render_cluster_metrics(&*gateway.fetch_report().await?);
    Ok(tailfold_metrics::render_metrics(&cluster_metrics))
}

/// Check that the process runs
#[utoipa::path(get, path = "/healthz", tag = "status", security(), responses((status = 200, body = String, description = "ok")))]
pub(super) async fn check_health() -> &'static str {
    "ok\n"
}

/// Check that the gateway can serve requests
///
/// It is ready when it has the tokens, it is not draining, at least one shard answers, and no other
/// gateway reaches more shards.
#[utoipa::path(get, path = "/readyz", tag = "status", security(), responses((status = 200, body = String, description = "ok")))]
pub(super) async fn check_readiness(
    State(gateway): State<Arc<Gateway>>,
) -> Result<&'static str, ApiError> {
    if gateway
        .client
        .get_cluster_map()
        .nodes
        .get(&gateway.node)
        .is_some_and(|info| info.is_draining)
    {
        return Err(Error::Unavailable(format!("{} is draining", gateway.node)).into());
    }
    let client = gateway.query_client.with_timeout(READINESS_TIMEOUT);
    let probe_shards = async {
        let Some(map) = gateway.client.wait_for_cluster_map(0).now_or_never() else { return false };
        // An empty report is the cheapest request that needs a shard's majority.
        let probe_shard =
            |shard| client.request_shard(shard, ShardRequest::ReportThrottles(Vec::new()));
        let probes = map.list_shards().map(|shard| Box::pin(probe_shard(shard)));
        select_ok(probes).await.is_ok()
    };
    if !gateway.readiness_probe.run_shared(probe_shards).await {
        Err(Error::Unavailable("the gateway reaches no shard".into()).into())
    } else if gateway.presence.is_behind_peer() {
        Err(Error::Unavailable("another gateway reaches more shards".into()).into())
    } else {
        Ok("ok\n")
    }
}
