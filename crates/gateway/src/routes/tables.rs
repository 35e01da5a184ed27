//! The tables that an application's workloads share.

use axum::{Json, extract::Request};
use serde::Deserialize;
use tailfold_client::{TableEdit, TableReport, TableRow, block_on, build_table};
use tailfold_fair_limit::ReceiveBuffer;
use tailfold_protocol::{
    Error,
    access::{Action, Scope},
};

use super::{audit::parse_query_time, openapi::Binary};
use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, DeletedKeys, NoParameters, Path, Query},
    idempotency_key::ChangeKey,
};

const DEFAULT_VERSION_COUNT: usize = 20;
const MAX_VERSION_COUNT: usize = 1000;
/// A file may take this fraction of the gateway's request buffers. Building its table takes as much again.
const FILE_SHARE_DIVISOR: usize = 4;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct TablePath {
    /// The application name.
    app: String,
    /// The table name.
    table: String,
}

/// Authorizes a change of the tables of `app`, and reads the file in the body of `request`.
async fn read_file(
    caller: &Caller,
    app: &str,
    request: Request,
) -> Result<ReceiveBuffer, ApiError> {
    caller.authorize_prefix(Action::Administer, app, "").await?;
    let limit_bytes = caller.gateway.limits.request_memory.get_capacity() / FILE_SHARE_DIVISOR;
    caller.read_body(app, request, "the file", limit_bytes).await
}

/// Parsing and merging can take seconds.
async fn run_blocking(
    change: impl FnOnce() -> Result<TableReport, Error> + Send + 'static,
) -> Result<Json<TableReport>, ApiError> {
    let result = tokio::task::spawn_blocking(change).await;
    Ok(Json(result.map_err(|error| Error::OutcomeUnknown(error.to_string()))??))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PublishParameters {
    /// The column or the field that holds each row's key.
    key_field: Option<String>,
    /// `rows` (the default) for CSV or JSON Lines, or `raw` for bytes that a guest reads by offset.
    format: Option<String>,
}

/// Create or replace a table
///
/// Every input that is appended after the response reads this version or a later one.
#[utoipa::path(
    put, path = "/v1/apps/{app}/tables/{table}", tag = "tables", params(TablePath, PublishParameters),
    request_body(content = Binary, content_type = "application/octet-stream", description = "CSV with a header, JSON Lines, or any bytes"),
    responses(
        (status = 200, body = Object, description = "The current `version`, with its `digest` and `row_count`"),
        (status = 400, body = ApiError, description = "Nothing changed. The message names the line"),
    )
)]
pub(super) async fn publish_table(
    caller: Caller,
    change_key: ChangeKey,
    Path(TablePath { app, table }): Path<TablePath>,
    Query(PublishParameters { key_field, format }): Query<PublishParameters>,
    request: Request,
) -> Result<Json<TableReport>, ApiError> {
    if !matches!(
        (format.as_deref(), &key_field),
        (None | Some("rows"), Some(_)) | (Some("raw"), None)
    ) {
        return Err(ApiError::new_invalid(
            "pass either key_field for a file of rows, or format=raw for a file of bytes",
        ));
    }
    let file = read_file(&caller, &app, request).await?;
    let (client, actor) =
        (change_key.bind_client(&caller.gateway.audit_client), caller.get_actor());
    run_blocking(move || {
        // The closure owns the whole buffer, whose permit lasts as long.
        let file = file;
        let version = build_table(&file.bytes, key_field.as_deref())?;
        block_on(client.publish_table(&app, &table, &version, actor))
    })
    .await
}

/// Add, replace and delete rows, in one version
#[utoipa::path(
    patch, path = "/v1/apps/{app}/tables/{table}", tag = "tables", params(TablePath,
        ("delete" = Option<Vec<String>>, Query, description = "A key whose row to delete")),
    request_body(content = Binary, content_type = "application/octet-stream", description = "Whole rows as CSV or JSON Lines, or nothing"),
    responses((status = 200, body = Object, description = "The current `version`, once every shard has it"))
)]
pub(super) async fn update_table(
    caller: Caller,
    change_key: ChangeKey,
    Path(TablePath { app, table }): Path<TablePath>,
    DeletedKeys(deleted_keys): DeletedKeys,
    _: Query<NoParameters>,
    request: Request,
) -> Result<Json<TableReport>, ApiError> {
    let file = read_file(&caller, &app, request).await?;
    let (client, actor) =
        (change_key.bind_client(&caller.gateway.audit_client), caller.get_actor());
    run_blocking(move || {
        let file = file;
        let edit = TableEdit { rows: &file.bytes, deleted_keys: &deleted_keys, key_field: None };
        block_on(client.update_table(&app, &table, edit, actor))
    })
    .await
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RestoreParameters {
    /// The number of a retained version.
    version: u64,
}

/// Make an earlier version current again
#[utoipa::path(
    post, path = "/v1/apps/{app}/tables/{table}/restore", tag = "tables", params(TablePath, RestoreParameters),
    responses((status = 200, body = Object, description = "The new `version`, once every shard has it"))
)]
pub(super) async fn restore_table(
    caller: Caller,
    change_key: ChangeKey,
    Path(TablePath { app, table }): Path<TablePath>,
    Query(RestoreParameters { version }): Query<RestoreParameters>,
    request: Request,
) -> Result<Json<TableReport>, ApiError> {
    caller.authorize_prefix(Action::Administer, &app, "").await?;
    caller.refuse_body(request).await?;
    let client = change_key.bind_client(&caller.gateway.audit_client);
    Ok(Json(client.restore_table(&app, &table, version, caller.get_actor()).await?))
}

/// List the current version of each table
#[utoipa::path(
    get, path = "/v1/apps/{app}/tables", tag = "tables", params(AppPath),
    responses((status = 200, body = Vec<Object>, description = "The tables, ordered by name"))
)]
pub(super) async fn list_tables(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    _: Query<NoParameters>,
) -> Result<Json<Vec<TableReport>>, ApiError> {
    caller.grant.authorize_action(Action::Describe, Scope::Application(&app))?;
    Ok(Json(caller.gateway.client.list_tables(&app).await?))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct VersionParameters {
    /// The most versions to return (default 20, at most 1000).
    limit: Option<usize>,
}

/// List the retained versions of a table, newest first
#[utoipa::path(
    get, path = "/v1/apps/{app}/tables/{table}/versions", tag = "tables", params(TablePath, VersionParameters),
    responses((status = 200, body = Vec<Object>, description = "The versions"))
)]
pub(super) async fn list_table_versions(
    caller: Caller,
    Path(TablePath { app, table }): Path<TablePath>,
    Query(VersionParameters { limit }): Query<VersionParameters>,
) -> Result<Json<Vec<TableReport>>, ApiError> {
    caller.grant.authorize_action(Action::Audit, Scope::Application(&app))?;
    caller.record_read(&app, None).await?;
    let limit = limit.unwrap_or(DEFAULT_VERSION_COUNT).min(MAX_VERSION_COUNT);
    Ok(Json(caller.gateway.audit_client.list_table_versions(&app, &table, limit).await?))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RowParameters {
    key: String,
    /// Selects the version that the inputs at this time read.
    time: Option<String>,
    /// The zone of a `time` without an offset, such as `Europe/Berlin`.
    timezone: Option<String>,
}

/// Get the row of a key, now or at a past time
#[utoipa::path(
    get, path = "/v1/apps/{app}/tables/{table}/rows", tag = "tables", params(TablePath, RowParameters),
    responses(
        (status = 200, body = Object, description = "The `version` and the `value`, which is null for an absent key"),
        (status = 410, body = ApiError, description = "Before the audit horizon"),
    )
)]
pub(super) async fn read_table_row(
    caller: Caller,
    Path(TablePath { app, table }): Path<TablePath>,
    Query(RowParameters { key, time, timezone }): Query<RowParameters>,
) -> Result<Json<TableRow>, ApiError> {
    caller.grant.authorize_action(Action::Audit, Scope::Application(&app))?;
    caller.record_read(&app, None).await?;
    let time = time.map(|time| parse_query_time(&time, timezone.as_deref())).transpose()?;
    Ok(Json(caller.gateway.audit_client.read_table_row(&app, (&table, &key), time).await?))
}
