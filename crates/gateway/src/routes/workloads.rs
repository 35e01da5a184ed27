//! Requests that cover many workloads of an application: the search by key, and their states.

use std::time::Duration;

use axum::{
    http::{StatusCode, Uri, header::LINK},
    response::{AppendHeaders, IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tailfold_audit::{ScannedState, StateScan, StateSelection};
use tailfold_client::WorkloadFilter;
use tailfold_protocol::{GroupId, WorkloadIndex, access::Action};
use tokio::time::{Instant, timeout_at};

use super::{
    audit::parse_query_time,
    streams::{ChunkSender, create_lines_response, spawn_chunk_producer, stream_lines},
};
use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, Path, Query},
    lines::LineEncoder,
    status::WorkloadReport,
};

const MAX_PAGE_SIZE: usize = 1000;
const CHUNK_BYTES: usize = 64 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SearchParameters {
    /// Text that the key contains, in any letter case.
    #[serde(default)]
    search: String,
    /// The default is the token's own prefix.
    key_prefix: Option<String>,
    /// Continues after the line that had this `cursor`.
    cursor: Option<String>,
    /// The most workloads to return (default and maximum 1000).
    limit: Option<usize>,
}

#[derive(Serialize)]
struct WorkloadLine<'a> {
    #[serde(flatten)]
    report: WorkloadReport,
    cursor: &'a str,
}

/// A cursor is a shard and the index of the next workload in it.
fn parse_cursor(cursor: &str, shard_count: usize) -> Option<(GroupId, WorkloadIndex)> {
    let (shard, index) = cursor.split_once('-')?;
    let shard = shard.parse().ok().filter(|shard| (*shard as usize) < shard_count)?;
    Some((GroupId(shard), WorkloadIndex(index.parse().ok()?)))
}

/// List workloads, or find them by a part of their key
///
/// Each line has the fields of `GET /v1/apps/{app}/workloads/{key}` and a `cursor`. A full page has
/// a `Link` header with the URL of the next one.
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads", tag = "status", params(AppPath, SearchParameters),
    responses((status = 200, body = Object, content_type = "application/x-ndjson", description = "JSON Lines"))
)]
pub(super) async fn search_workloads(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    Query(parameters): Query<SearchParameters>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let key_prefix = parameters.key_prefix.as_ref().unwrap_or(&caller.grant.key_prefix);
    let app = caller.authorize_prefix(Action::Describe, &app, key_prefix).await?;
    let (client, map) = (&caller.gateway.audit_client, caller.gateway.client.get_cluster_map());
    let mut cursor = parameters.cursor.unwrap_or_else(|| "0-0".into());
    let start = parse_cursor(&cursor, map.shards.len()).ok_or_else(|| {
        ApiError::new_invalid(format!(
            "invalid cursor {cursor:?}: expected the cursor of a line of the previous page"
        ))
    })?;
    let limit = parameters.limit.unwrap_or(MAX_PAGE_SIZE).min(MAX_PAGE_SIZE);
    let filter = WorkloadFilter { app, key_prefix, search: &parameters.search };
    let workloads = client.search_workloads(filter, start, limit).await?;
    let mut encoder = LineEncoder::default();
    for info in &workloads {
        let report = WorkloadReport::from_info(&map, info);
        cursor = format!("{}-{}", report.shard, info.index.0 + 1);
        encoder.write_object(&WorkloadLine { report, cursor: &cursor });
    }
    let link = (workloads.len() == limit.max(1)).then(|| {
        let pairs = uri.query().unwrap_or_default().split_terminator('&');
        let query: String = pairs
            .filter(|pair| !pair.starts_with("cursor="))
            .flat_map(|pair| [pair, "&"])
            .collect();
        (LINK, format!("<{}?{query}cursor={cursor}>; rel=\"next\"", uri.path()))
    });
    Ok((AppendHeaders(link), create_lines_response(encoder.take_lines())).into_response())
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatesParameters {
    /// The states after every input stamped at or before this time.
    time: String,
    /// The zone of a `time` without an offset, such as `Europe/Berlin`.
    timezone: Option<String>,
    /// The default is the token's own prefix.
    key_prefix: Option<String>,
    /// The argument of the guest's `query`.
    #[serde(default)]
    argument: String,
    /// Adds lines of `{"progress": {"scanned_count", "workload_count", "time", "key_prefix"}}`.
    #[serde(default)]
    progress: bool,
}

/// Get the state of every workload at a time
///
/// Each workload with an input at or before `time` has one line, in no particular order: `key` and
/// the fields of its `state` request, or `key` and `error`. An incomplete response ends with a line
/// that has only `error`.
#[utoipa::path(
    get, path = "/v1/apps/{app}/states", tag = "audit", params(AppPath, StatesParameters),
    responses(
        (status = 200, body = Object, content_type = "application/x-ndjson", description = "JSON Lines"),
        (status = 410, body = ApiError, description = "Before the audit horizon"),
        (status = 416, body = ApiError, description = "In the future"),
    )
)]
pub(super) async fn list_states(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    Query(parameters): Query<StatesParameters>,
) -> Result<Response, ApiError> {
    let key_prefix = parameters.key_prefix.unwrap_or_else(|| caller.grant.key_prefix.clone());
    let app = caller.authorize_prefix(Action::Audit, &app, &key_prefix).await?;
    let time = parse_query_time(&parameters.time, parameters.timezone.as_deref())?;
    let (client, auditor) = (caller.gateway.audit_client.clone(), caller.get_auditor());
    let chunks = spawn_chunk_producer(caller.get_connection(), |sender| async move {
        let (key_prefix, query_argument) = (&*key_prefix, parameters.argument.as_bytes());
        let selection = StateSelection { app, key_prefix, time, query_argument };
        let scan = auditor.scan_states(&client, selection).await?;
        sender.send_chunk(Vec::new()).await?;
        let workload_count = match parameters.progress {
            true => Some(client.count_workloads(app, key_prefix).await?),
            false => None,
        };
        send_states(scan, selection, workload_count, sender).await
    });
    Ok(stream_lines(caller, chunks.await?))
}

#[derive(Serialize)]
struct FailureLine {
    key: String,
    #[serde(flatten)]
    error: ApiError,
}

/// Ends each chunk with a progress line if there is a `workload_count`.
async fn send_states(
    mut scan: StateScan<'_>,
    StateSelection { time, key_prefix, .. }: StateSelection<'_>,
    workload_count: Option<u64>,
    sender: ChunkSender,
) -> Result<(), ApiError> {
    let (mut scanned_count, mut failed_count, mut is_complete) = (0, 0, false);
    while !is_complete {
        let (mut encoder, deadline) = (LineEncoder::default(), Instant::now() + PROGRESS_INTERVAL);
        while !is_complete
            && encoder.get_size_bytes() < CHUNK_BYTES
            && let Ok(result) = timeout_at(deadline, scan.read_state()).await
        {
            match result? {
                Some(ScannedState::Found(state)) => encoder.write_object(&state),
                Some(ScannedState::NoInput) => {}
                Some(ScannedState::Failed { key, error }) => {
                    encoder.write_object(&FailureLine { key, error: error.into() });
                    failed_count += 1;
                }
                None => is_complete = true,
            }
            scanned_count += u64::from(!is_complete);
        }
        if let Some(count) = workload_count {
            // Workloads can be created between the count and the scan.
            let count = if is_complete { scanned_count } else { count.max(scanned_count) };
            encoder.write_object(&json!({"progress": {
                "scanned_count": scanned_count,
                "workload_count": count,
                "time": time.to_string(),
                "key_prefix": key_prefix,
            }}));
        }
        if encoder.get_size_bytes() > 0 {
            sender.send_chunk(encoder.take_lines()).await?;
        }
    }
    if failed_count > 0 {
        let message = format!(
            "the states of {failed_count} workloads are missing; their lines have the errors"
        );
        return Err(ApiError::new(StatusCode::CONFLICT, "incomplete", message));
    }
    Ok(())
}
