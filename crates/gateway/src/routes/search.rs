//! The search in one workload's inputs.

use std::{collections::BTreeSet, time::Duration};

use axum::response::Response;
use serde::Deserialize;
use tailfold_audit::CauseReport;
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, Error, InputOffset, OutputOffset, access::Action, records::OutputBody, shard::LogKind,
};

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
    /// Text that the input contains, in any letter case. A positive integer also matches its
    /// 8 little-endian bytes, and `hex:01ff` matches those bytes.
    text: String,
    /// Also matches an input by its outputs, its rejection or its cause.
    #[serde(default)]
    related: bool,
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

/// Reads a workload's outputs ahead of its inputs.
struct OutputSearch {
    /// The outputs of all earlier inputs have been read.
    input_offset: InputOffset,
    /// `None` before the first read.
    next_offset: Option<OutputOffset>,
    /// The inputs that have a matching output and that the caller has not passed.
    matches: BTreeSet<InputOffset>,
}

impl OutputSearch {
    /// Returns whether an output of the input at `offset` matches. `offset` must ascend.
    async fn matches_input(
        &mut self,
        (client, app, key): (&Client, AppId, &str),
        offset: InputOffset,
        search: &mut RecordSearch,
    ) -> Result<bool, Error> {
        while self.input_offset <= offset {
            let outputs = match self.next_offset {
                None => client.read_outputs_of_inputs(app, key, offset, u32::MAX).await?,
                Some(from) => client.read_outputs(app, key, from, u32::MAX, Duration::ZERO).await?,
            };
            self.input_offset = InputOffset(u64::MAX);
            for output in outputs.iter() {
                let output = output?;
                (self.input_offset, self.next_offset) =
                    (output.input_offset, Some(output.offset + 1));
                let data = match output.body {
                    OutputBody::Data(data) => data,
                    OutputBody::Rejected { reason } => reason.as_bytes(),
                };
                self.matches.extend(search.matches_record(data).then_some(output.input_offset));
            }
        }
        Ok(self.matches.remove(&offset))
    }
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
        let mut outputs = OutputSearch {
            input_offset: InputOffset(0),
            next_offset: None,
            matches: BTreeSet::new(),
        };
        while offset < end && remaining_count > 0 {
            let limit = (end - offset).try_into().unwrap_or(u32::MAX);
            let inputs = client.read_inputs(app, &key, InputOffset(offset), limit).await?;
            // A rewind can have removed the tail.
            offset = end;
            for input in inputs.iter() {
                let input = input?;
                offset = input.offset.0 + 1;
                let mut is_match = search.matches_record(input.data);
                if parameters.related && remaining_count > 0 {
                    is_match |= CauseReport::from_input(&input)
                        .is_some_and(|cause| search.matches_record(cause.to_string().as_bytes()));
                    is_match |= outputs
                        .matches_input((&client, app, &key), input.offset, &mut search)
                        .await?;
                }
                if remaining_count > 0 && is_match {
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
