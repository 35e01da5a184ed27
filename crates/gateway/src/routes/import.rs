//! The import of another system's history.

use axum::{Json, extract::Request, http::StatusCode};
use serde::Deserialize;
use tailfold_client::{ImportedFile, block_on};
use tailfold_protocol::{
    Error,
    access::Action,
    text::{parse_time, strip_byte_order_mark},
};

use super::openapi::Binary;
use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, Path, Query},
    lines::{ImportFields, JsonLinesSource, LineSource, TimeUnit},
    status::ImportReport,
};

/// A file is checked completely before its first record is saved, so the gateway holds it in memory.
const MAX_FILE_BYTES: usize = 64 << 20;

struct BodyLines<'a> {
    body: &'a [u8],
    remainder: &'a [u8],
    line_number: u64,
}

impl LineSource for BodyLines<'_> {
    fn read_line(&mut self) -> Result<Option<(&[u8], u64)>, Error> {
        while !self.remainder.is_empty() {
            let end = memchr::memchr(b'\n', self.remainder).unwrap_or(self.remainder.len());
            let line = strip_byte_order_mark(&self.remainder[..end]);
            self.remainder = self.remainder.get(end + 1..).unwrap_or_default();
            self.line_number += 1;
            if !line.trim_ascii().is_empty() {
                return Ok(Some((line.strip_suffix(b"\r").unwrap_or(line), self.line_number)));
            }
        }
        Ok(None)
    }

    fn rewind_lines(&mut self) -> Result<(), Error> {
        (self.remainder, self.line_number) = (self.body, 0);
        Ok(())
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ImportParameters {
    /// The top-level field that holds a record's workload key.
    key_field: String,
    /// The top-level field that holds a record's original time.
    time_field: String,
    /// The unit of a time that is a number. By default its magnitude selects one.
    #[param(inline)]
    time_unit: Option<TimeUnit>,
    /// The zone of times that have no offset.
    timezone: Option<String>,
    /// Names the file in messages and in the status.
    name: Option<String>,
}

/// Import a file of history
///
/// Saves each line as an input with its original time, or none if a line is invalid. A repetition with the same
/// lines saves only those that are missing.
#[utoipa::path(
    post, path = "/v1/apps/{app}/import", tag = "applications", params(AppPath, ImportParameters),
    request_body(content = Binary, content_type = "application/x-ndjson", description = "JSON Lines, up to 64 MiB"),
    responses(
        (status = 200, body = Object, description = "Every record is saved"),
        (status = 400, body = ApiError, description = "The message names the line"),
    )
)]
pub(super) async fn import_file(
    caller: Caller,
    Path(AppPath { app: app_name }): Path<AppPath>,
    query: Result<Query<ImportParameters>, ApiError>,
    request: Request,
) -> Result<Json<ImportedFile>, ApiError> {
    let app = caller.authorize_prefix(Action::Administer, &app_name, "").await?;
    let Query(parameters) = query?;
    let body = caller.read_body(&app_name, request, "the file", MAX_FILE_BYTES).await?;
    // Parsing would delay the other connections of this thread. The task keeps the permits of the caller and the body.
    let import_body = move || {
        let (caller, body, ImportParameters { key_field, time_field, time_unit, timezone, name }) =
            (&caller, &body, &parameters);
        let fields = ImportFields {
            key_field,
            time_field,
            time_unit: *time_unit,
            timezone: timezone.as_deref(),
        };
        let lines = BodyLines { body: &body.bytes, remainder: &body.bytes, line_number: 0 };
        let name = name.as_deref().unwrap_or("a request body");
        block_on(caller.attribute_client(&caller.gateway.audit_client).import_file(
            app,
            name,
            &mut JsonLinesSource::new(lines, fields)?,
        ))
    };
    let result = tokio::task::spawn_blocking(import_body).await;
    Ok(Json(result.map_err(|error| Error::Unavailable(error.to_string()))??))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AbandonParameters {
    /// As the status lists it.
    file_id: String,
}

/// Give up the remaining records of an incomplete file
#[utoipa::path(
    post, path = "/v1/apps/{app}/import/abandon", tag = "applications", params(AppPath, AbandonParameters),
    responses((status = 204, description = "The file no longer delays other files or the end of the import"))
)]
pub(super) async fn abandon_file(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    query: Result<Query<AbandonParameters>, ApiError>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    let app = caller.authorize_prefix(Action::Administer, &app, "").await?;
    caller.refuse_body(request).await?;
    let Query(AbandonParameters { file_id }) = query?;
    caller.gateway.client.abandon_import_file(app, file_id.parse()?).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FinishParameters {
    /// The timers that were due by this time count as imported. The default is the current time.
    cutover_time: Option<String>,
    /// The zone of `cutover_time`, if that has no offset.
    timezone: Option<String>,
}

/// Finish the import, so that the application takes live inputs
#[utoipa::path(
    post, path = "/v1/apps/{app}/import/finish", tag = "applications", params(AppPath, FinishParameters),
    responses((status = 200, body = ImportReport, description = "Every shard takes live inputs"))
)]
pub(super) async fn finish_import(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    Query(FinishParameters { cutover_time, timezone }): Query<FinishParameters>,
    request: Request,
) -> Result<Json<ImportReport>, ApiError> {
    caller.authorize_prefix(Action::Administer, &app, "").await?;
    caller.refuse_body(request).await?;
    let cutover_time =
        cutover_time.map(|text| parse_time(&text, timezone.as_deref())).transpose()?;
    Ok(Json(
        caller.gateway.client.finish_import(&app, cutover_time, caller.get_actor()).await?.into(),
    ))
}
