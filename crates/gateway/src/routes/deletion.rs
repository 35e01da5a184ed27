//! The deletion of workloads and applications.

use axum::{extract::Request, http::StatusCode};

use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, NoParameters, Path, Query, WorkloadPath},
    idempotency_key::ChangeKey,
};

/// Delete a workload
#[utoipa::path(
    delete, path = "/v1/apps/{app}/workloads/{key}", tag = "administration", params(WorkloadPath),
    responses(
        (status = 204, description = "Later inputs are saved and rejected"),
        (status = 409, body = ApiError, description = "The workload is paused"),
    )
)]
pub(super) async fn delete_workload(
    caller: Caller,
    change_key: ChangeKey,
    Path(WorkloadPath { app, key }): Path<WorkloadPath>,
    _: Query<NoParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    let client = caller.begin_application_change(&app, change_key, request).await?;
    client.delete_workload(&app, &key, caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Delete an application
///
/// The path is not that of the application itself, to which a client would shorten the path of a
/// workload with the key `..`.
#[utoipa::path(
    post, path = "/v1/apps/{app}/delete", tag = "administration", params(AppPath),
    responses((status = 204, description = "Every shard rejects the application's later inputs"))
)]
pub(super) async fn delete_application(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    _: Query<NoParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    let client = caller.begin_application_change(&app, change_key, request).await?;
    client.delete_application(&app, caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}
