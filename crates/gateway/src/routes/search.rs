//! The search in one workload's inputs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use axum::response::Response;
use serde::Deserialize;
use tailfold_audit::CauseReport;
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, Error, InputOffset, OutputOffset,
    access::Action,
    effect::TimerId,
    origin::InputOrigin,
    records::OutputBody,
    shard::{LogKind, ShardResponse, WorkloadQuery},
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

fn create_response_error() -> Error {
    Error::Unavailable("a log node sent a response of the wrong type".into())
}

/// Reads from the offset `from`, or from the first record that a trim has left. A search checks the
/// audit horizon only at its start, because the horizon passes a busy workload's next record at once.
async fn read_retained(
    (client, app, key): (&Client, AppId, &str),
    mut from: u64,
    build_query: impl Fn(u64) -> WorkloadQuery,
) -> Result<ShardResponse, Error> {
    loop {
        match client.read_workload(app, key, build_query(from)).await {
            Err(Error::Trimmed { first, .. }) if first > from => from = first,
            result => return result,
        }
    }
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
                Some(from) => {
                    let build_query = |from| WorkloadQuery::Outputs {
                        from: OutputOffset(from),
                        limit: u32::MAX,
                        wait: Duration::ZERO,
                    };
                    match read_retained((client, app, key), from.0, build_query).await? {
                        ShardResponse::Outputs(outputs) => outputs,
                        _ => return Err(create_response_error()),
                    }
                }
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
                let is_match = search.matches_record(data)
                    || (output.timer_id).is_some_and(|TimerId(id)| {
                        search.matches_record(format!("timer {id}").as_bytes())
                    });
                self.matches.extend(is_match.then_some(output.input_offset));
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
    let chunks = spawn_chunk_producer(caller.get_connection(), |sender| async move {
        sender.send_chunk(Vec::new()).await?;
        let mut encoder = LineEncoder::new(parameters.encoding);
        let mut outputs = OutputSearch {
            input_offset: InputOffset(0),
            next_offset: None,
            matches: BTreeSet::new(),
        };
        while offset < end && remaining_count > 0 {
            let build_query = |from| WorkloadQuery::Inputs {
                from: InputOffset(from),
                limit: end.saturating_sub(from).try_into().unwrap_or(u32::MAX),
            };
            let ShardResponse::Inputs(inputs) =
                read_retained((&client, app, &key), offset, build_query).await?
            else {
                return Err(create_response_error().into());
            };
            let origins = match inputs.iter().last().filter(|_| parameters.related) {
                Some(last) => {
                    client.read_origins(app, &key, InputOffset(offset)..last?.offset + 1).await?
                }
                None => BTreeMap::new(),
            };
            // A rewind can have removed the tail.
            offset = end;
            for input in inputs.iter() {
                let input = input?;
                offset = input.offset.0 + 1;
                let mut is_match = search.matches_record(input.data);
                if parameters.related && remaining_count > 0 {
                    is_match |= CauseReport::from_input(&input)
                        .is_some_and(|cause| search.matches_record(cause.to_string().as_bytes()));
                    if let Some(InputOrigin::Redrive { original_offset }) =
                        origins.get(&input.offset)
                    {
                        let cause = format!("a redrive of input {original_offset}");
                        is_match |= search.matches_record(cause.as_bytes());
                    }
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
