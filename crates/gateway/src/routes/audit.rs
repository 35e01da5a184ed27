//! Past states, their explanation, verification and export.

use std::io::{self, Write};

use axum::{
    Json,
    body::Body,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use futures_util::TryStreamExt;
use serde::Deserialize;
use tailfold_audit::{Explanation, Period, StatePoint, StateReport, Verification};
use tailfold_protocol::{
    Error, InputOffset, Timestamp,
    access::{Action, Scope},
    text::{parse_period_start, parse_time},
};

use super::{
    openapi::Binary,
    streams::{ChunkSender, end_at_interruption, spawn_chunk_producer},
};
use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, NoParameters, Path, Query, WorkloadPath},
};

const DEFAULT_EXPLAINED_INPUT_COUNT: u32 = 100;
const MAX_EXPLAINED_INPUT_COUNT: u32 = 1000;
const EXPORT_CHUNK_BYTES: usize = 256 << 10;

type TimeParser = fn(&str, Option<&str>) -> Result<Timestamp, Error>;

pub(super) fn parse_query_time(text: &str, timezone: Option<&str>) -> Result<Timestamp, ApiError> {
    parse_query_time_with(parse_time, text, timezone)
}

/// Accepts an offset whose `+` was not percent-encoded, and so was decoded as a space.
fn parse_query_time_with(
    parse_time: TimeParser,
    text: &str,
    timezone: Option<&str>,
) -> Result<Timestamp, ApiError> {
    let restore_plus_sign = |text: &str| {
        let (start, offset) = text.trim_end().rsplit_once(' ')?;
        let is_offset = offset.starts_with(|first: char| first.is_ascii_digit());
        is_offset.then(|| format!("{start}+{offset}"))
    };
    let restored_zone = timezone.and_then(restore_plus_sign);
    let timezone = restored_zone.as_deref().or(timezone);
    Ok(parse_time(text, timezone).or_else(|error| {
        restore_plus_sign(text).and_then(|text| parse_time(&text, timezone).ok()).ok_or(error)
    })?)
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StateParameters {
    /// The state after this many inputs; or `earliest`, the oldest state inside the audit horizon.
    offset: Option<String>,
    /// The state after every input stamped at or before this time.
    time: Option<String>,
    /// The zone of a `time` without an offset, such as `Europe/Berlin`.
    timezone: Option<String>,
    /// The argument of the guest's `query`.
    #[serde(default)]
    argument: String,
}

/// Get the latest or a past state
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/state", tag = "audit", params(WorkloadPath, StateParameters),
    responses(
        (status = 200, body = Object, description = "`offset`, `digest` and the `state` that the guest's `query` emits"),
        (status = 404, body = ApiError, description = "The key has no inputs"),
        (status = 410, body = ApiError, description = "Before the audit horizon"),
        (status = 416, body = ApiError, description = "Past the last processed input, or in the future"),
    )
)]
pub(super) async fn get_state(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    Query(parameters): Query<StateParameters>,
) -> Result<Json<StateReport>, ApiError> {
    caller.authorize_workload(Action::Audit, &path).await?;
    let point = match (&parameters.offset, &parameters.time) {
        (None, None) => StatePoint::Latest,
        (Some(offset), None) => StatePoint::parse_offset(offset).ok_or_else(|| {
            ApiError::new_invalid(format!(
                "invalid offset {offset:?}: expected a count of inputs, earliest or latest"
            ))
        })?,
        (None, Some(time)) => {
            StatePoint::Time(parse_query_time(time, parameters.timezone.as_deref())?)
        }
        (Some(_), Some(_)) => {
            return Err(ApiError::new_invalid("pass either offset or time, not both"));
        }
    };
    let (gateway, argument) = (&caller.gateway, parameters.argument.as_bytes());
    Ok(Json(
        caller
            .get_auditor()
            .fetch_state(&gateway.audit_client, &path.app, &path.key, point, argument)
            .await?,
    ))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PeriodParameters {
    /// Selects the one input at this offset.
    offset: Option<u64>,
    /// The state that the period starts from: an offset, a time or the start of a date (default `earliest`).
    from: Option<String>,
    /// The state that the period ends with: an offset or a time (default `latest`).
    to: Option<String>,
    /// The zone of times without an offset, such as `Europe/Berlin`.
    timezone: Option<String>,
    /// `explain` only: the most inputs to return (default 100, at most 1000).
    limit: Option<u32>,
}

/// Returns the period of the parameters `from` and `to`.
pub(super) fn parse_bounds(
    from: &Option<String>,
    to: &Option<String>,
    timezone: Option<&str>,
) -> Result<Period, ApiError> {
    let parse_point = |text: &Option<String>, parser: TimeParser, default| {
        let Some(text) = text else { return Ok(default) };
        StatePoint::parse(text, |time| parse_query_time_with(parser, time, timezone))
    };
    Ok(Period {
        from: parse_point(from, parse_period_start, StatePoint::Earliest)?,
        to: parse_point(to, parse_time, StatePoint::Latest)?,
    })
}

impl PeriodParameters {
    fn parse_period(&self) -> Result<Period, ApiError> {
        match self.offset {
            None => parse_bounds(&self.from, &self.to, self.timezone.as_deref()),
            Some(offset) if self.from.is_none() && self.to.is_none() => {
                Ok(Period::from_input(InputOffset(offset)))
            }
            Some(_) => Err(ApiError::new_invalid("pass either offset, or from and to")),
        }
    }
}

/// Explain inputs: their outputs, the module that ran and the change in the state
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/explain", tag = "audit", params(WorkloadPath, PeriodParameters),
    responses((status = 200, body = Object, description = "If `next_offset` is below `to_offset`, continue from it"))
)]
pub(super) async fn explain_inputs(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    Query(parameters): Query<PeriodParameters>,
) -> Result<Json<Explanation>, ApiError> {
    caller.authorize_workload(Action::Audit, &path).await?;
    let gateway = &caller.gateway;
    let period = parameters.parse_period()?;
    let limit =
        parameters.limit.unwrap_or(DEFAULT_EXPLAINED_INPUT_COUNT).min(MAX_EXPLAINED_INPUT_COUNT);
    let (auditor, client) = (caller.get_auditor(), &gateway.audit_client);
    let mut explanation =
        auditor.explain_period(client, &path.app, &path.key, period, limit).await?;
    let can_audit = |app: &str, key_prefix: &str| {
        caller.grant.authorize_action(Action::Audit, Scope::Workloads { app, key_prefix }).is_ok()
    };
    auditor.follow_messages(client, (&path.app, &path.key), &mut explanation, can_audit).await?;
    Ok(Json(explanation))
}

/// Replay a workload and compare its outputs, chain hashes and snapshots
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/verify", tag = "audit", params(WorkloadPath),
    responses((status = 200, body = Object, description = "The history is verified if `mismatches` is empty"))
)]
pub(super) async fn verify_workload(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    _: Query<NoParameters>,
) -> Result<Json<Verification>, ApiError> {
    verify_history(&caller, &path.app, Some(&path.key)).await
}

/// Replay and compare every workload of an application
#[utoipa::path(
    get, path = "/v1/apps/{app}/verify", tag = "audit", params(AppPath),
    responses((status = 200, body = Object, description = "The history is verified if `mismatches` is empty"))
)]
pub(super) async fn verify_application(
    caller: Caller,
    Path(path): Path<AppPath>,
    _: Query<NoParameters>,
) -> Result<Json<Verification>, ApiError> {
    verify_history(&caller, &path.app, None).await
}

async fn verify_history(
    caller: &Caller,
    app: &str,
    key: Option<&str>,
) -> Result<Json<Verification>, ApiError> {
    caller.authorize_prefix(Action::Audit, app, key.unwrap_or_default()).await?;
    let gateway = &caller.gateway;
    Ok(Json(caller.get_auditor().verify_history(&gateway.audit_client, app, key, |_| {}).await?))
}

/// Export a period to a file that `tailfold verify` checks with no cluster
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/export", tag = "audit", params(WorkloadPath, PeriodParameters),
    responses((status = 200, body = Binary, content_type = "application/octet-stream", description = "The file"))
)]
pub(super) async fn export_period(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    Query(parameters): Query<PeriodParameters>,
) -> Result<Response, ApiError> {
    caller.authorize_workload(Action::Audit, &path).await?;
    let (gateway, auditor) = (caller.gateway.clone(), caller.get_auditor());
    let period = parameters.parse_period()?;
    if parameters.limit.is_some() {
        return Err(ApiError::new_invalid("limit does not apply to an export; pass from and to"));
    }
    // A refusal precedes the first chunk and gets its status code. A later error aborts the body.
    let chunks = spawn_chunk_producer(caller.get_connection(), |sender| async move {
        let writer = ChunkWriter { sender, buffer: Vec::new() };
        auditor.export_period(&gateway.audit_client, &path.app, &path.key, period, writer).await?;
        Ok(())
    })
    .await?;
    let chunks =
        end_at_interruption(caller, chunks).map_err(|error| io::Error::other(format!("{error:?}")));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(chunks)).into_response())
}

/// Blocks while the response is not being read, and fails once it is dropped. Unlike a `BufWriter`, it does not
/// flush on drop: a failed or cancelled export drops it on an async thread, where blocking panics.
struct ChunkWriter {
    sender: ChunkSender,
    buffer: Vec<u8>,
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= EXPORT_CHUNK_BYTES {
            self.flush()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let send_chunk = self.sender.send_chunk(std::mem::take(&mut self.buffer));
        let result = tokio::runtime::Handle::current().block_on(send_chunk);
        result.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_export_that_fails_with_buffered_bytes_returns_its_error() {
        let result = spawn_chunk_producer(Default::default(), |sender| async move {
            let mut writer = ChunkWriter { sender, buffer: Vec::new() };
            writer.write_all(b"header").unwrap();
            Err(ApiError::new_invalid("the export failed"))
        });
        assert!(result.await.is_err());
    }

    #[test]
    fn accepts_an_unencoded_plus_sign() {
        for (text, timezone) in [
            ("2027-01-07T10:31:00 01:00", None),
            ("2027-01-07 10:31", Some(" 01:00")),
            ("2027-01-07 10:31  01 ", None),
            (" 2027-01-07 10:31 ", Some(" Europe/Berlin ")),
        ] {
            assert_eq!(
                parse_query_time(text, timezone).unwrap().to_string(),
                "2027-01-07T09:31:00.000000Z"
            );
        }
    }
}
