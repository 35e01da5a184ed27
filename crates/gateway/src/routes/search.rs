//! The search in one workload's inputs.

use axum::response::Response;
use serde::Deserialize;
use tailfold_protocol::{InputOffset, access::Action, shard::LogKind};

use super::streams::{spawn_chunk_producer, stream_lines};
use crate::{
    access::Caller,
    error::ApiError,
    extract::{Path, Query, WorkloadPath},
    lines::{Encoding, LineEncoder},
    record_search::RecordSearch,
};

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct InputSearchParameters {
    /// Text that the input contains, in any ASCII letter case. A positive integer also matches its
    /// 8 little-endian bytes, and `hex:01ff` matches those bytes.
    text: String,
    /// The first offset to search. Inputs before the audit horizon are skipped.
    #[serde(default)]
    from: u64,
    /// The offset before which the search ends (default: the tail).
    to: Option<u64>,
    /// The most inputs to return.
    limit: Option<u64>,
    #[serde(default)]
    encoding: Encoding,
}

/// Find a workload's inputs by their content
///
/// Each line is `{"offset", "timestamp", "data"}`, oldest first.
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/search", tag = "audit", params(WorkloadPath, InputSearchParameters),
    responses((status = 200, body = Object, content_type = "application/x-ndjson", description = "JSON Lines"))
)]
pub(super) async fn search_inputs(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    Query(parameters): Query<InputSearchParameters>,
) -> Result<Response, ApiError> {
    let app = caller.authorize_workload(Action::Audit, &path).await?;
    let (client, key) = (caller.gateway.audit_client.clone(), path.key);
    let mut search = RecordSearch::parse(&parameters.text)?;
    let tail = client.describe_workload(app, &key).await?.map_or(0, |info| info.input_tail.0);
    let end = tail.min(parameters.to.unwrap_or(tail));
    let mut offset =
        client.find_first_unexpired(app, &key, LogKind::Inputs, parameters.from).await?;
    let mut remaining_count = parameters.limit.unwrap_or(u64::MAX);
    let chunks = spawn_chunk_producer(|sender| async move {
        sender.send_chunk(Vec::new()).await?;
        let mut encoder = LineEncoder::new(parameters.encoding);
        while offset < end && remaining_count > 0 {
            let limit = (end - offset).try_into().unwrap_or(u32::MAX);
            let inputs = client.read_inputs(app, &key, InputOffset(offset), limit).await?;
            // A rewind can have removed the tail.
            offset = end;
            for input in inputs.iter() {
                let input = input?;
                offset = input.offset.0 + 1;
                if remaining_count > 0 && search.matches_record(input.data) {
                    encoder.write_input(&input, None);
                    remaining_count -= 1;
                }
            }
            if encoder.get_size_bytes() > 0 {
                sender.send_chunk(encoder.take_lines()).await?;
            }
        }
        Ok(())
    });
    Ok(stream_lines(caller, chunks.await?))
}
