//! Live queries.

use axum::Json;
use serde::Deserialize;
use tailfold_audit::{AuditError, StatePoint};
use tailfold_client::{LiveState, QueryError};
use tailfold_protocol::access::Action;

use crate::{
    access::Caller,
    error::ApiError,
    extract::{Path, Query, WorkloadPath},
};

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct QueryParameters {
    /// The argument of the guest's `query`.
    #[serde(default)]
    argument: String,
}

/// Query a workload's current state
///
/// The response is `{"offset", "state"}`: the JSON that the guest's `query` emits after `offset`
/// inputs, which include every append that was acknowledged before the request.
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/query", tag = "records", params(WorkloadPath, QueryParameters),
    responses(
        (status = 200, body = Object, description = "`state` is null for a workload without inputs"),
        (status = 422, body = ApiError, description = "The guest's `query` failed"),
    )
)]
pub(super) async fn query_state(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    Query(QueryParameters { argument }): Query<QueryParameters>,
) -> Result<Json<LiveState>, ApiError> {
    let app = caller.authorize_workload(Action::Query, &path).await?;
    let (gateway, argument) = (&caller.gateway, argument.as_bytes());
    match gateway.query_client.query_state(app, &path.key, argument).await {
        Ok(state) => Ok(Json(state)),
        // A replay takes nothing from the owner's time.
        Err(QueryError::TooExpensive { offset }) => {
            let (client, point) = (&gateway.audit_client, StatePoint::Offset(offset));
            let auditor = caller.get_auditor();
            let report =
                Box::pin(auditor.fetch_state(client, &path.app, &path.key, point, argument))
                    .await?;
            Ok(Json(LiveState { offset, state: report.state }))
        }
        Err(QueryError::Failed { reason }) => Err(AuditError::QueryFailed { reason }.into()),
        Err(QueryError::Cluster(error)) => Err(error.into()),
    }
}
