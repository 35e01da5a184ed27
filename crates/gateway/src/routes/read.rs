//! Reads of one workload's logs, and subscriptions to an application's outputs.

use std::time::Duration;

use axum::response::Response;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tailfold_client::{Cursor, OutputChunk, Start, SubscribeOptions, Subscription};
use tailfold_protocol::{
    InputOffset, OutputOffset,
    access::Action,
    records::{OutputBatch, OutputRecord},
};
use tokio::time::timeout;

use super::streams::{create_lines_response, stream_lines};
use crate::{
    access::{Caller, UnconfirmedCaller},
    error::ApiError,
    extract::{AppPath, Path, Query, WorkloadPath},
    isolation::IsolationWatch,
    lines::{Encoding, LineEncoder},
};

/// An idle subscription repeats its cursor at this interval, so that both ends detect a dead peer.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// The size of the outputs after which a subscription sends its cursor.
const CHUNK_BYTES: usize = 128 << 10;

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadParameters {
    /// The first offset.
    #[serde(default)]
    from: u64,
    /// The most records to return. Without `follow`, a response also ends at about 1 MiB.
    limit: Option<u64>,
    #[serde(default)]
    encoding: Encoding,
    /// Outputs only: keeps the response open and sends each output as it commits.
    #[serde(default)]
    follow: bool,
    /// With `follow`: also sends the outputs of an imported history.
    #[serde(default)]
    include_imported: bool,
}
impl ReadParameters {
    fn get_page_limit(&self) -> u32 {
        self.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(u32::MAX)
    }
}

/// Read a workload's inputs
///
/// Each line is `{"offset", "timestamp", "data"}`. The response is empty at the tail.
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/inputs", tag = "records", params(WorkloadPath, ReadParameters),
    responses((status = 200, body = Object, content_type = "application/x-ndjson", description = "JSON Lines"))
)]
pub(super) async fn read_inputs(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    Query(parameters): Query<ReadParameters>,
) -> Result<Response, ApiError> {
    let app = caller.authorize_workload(Action::Audit, &path).await?;
    if parameters.follow {
        return Err(ApiError::new_invalid("follow=true applies to outputs only"));
    }
    let (from, limit) = (InputOffset(parameters.from), parameters.get_page_limit());
    let client = &caller.gateway.audit_client;
    let inputs = client.read_inputs(app, &path.key, from, limit).await?;
    let origins =
        client.read_origins(app, &path.key, from..from + inputs.iter().count() as u64).await?;
    let mut encoder = LineEncoder::new(parameters.encoding);
    for record in inputs.iter().take(limit as usize) {
        let record = record?;
        encoder.write_input(&record, origins.get(&record.offset));
    }
    Ok(create_lines_response(encoder.take_lines()))
}

/// Read or follow a workload's outputs
///
/// Each line is `{"offset", "input_offset", "data"}`. A rejection has `"rejected": {"reason"}`
/// instead of `"data"`.
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/outputs", tag = "records", params(WorkloadPath, ReadParameters),
    responses((status = 200, body = Object, content_type = "application/x-ndjson", description = "JSON Lines"))
)]
pub(super) async fn read_outputs(
    UnconfirmedCaller(caller): UnconfirmedCaller,
    Path(path): Path<WorkloadPath>,
    Query(parameters): Query<ReadParameters>,
) -> Result<Response, ApiError> {
    let app = caller.authorize_workload(Action::ReadOutputs, &path).await?;
    let client = &caller.gateway.client;
    let (from, limit) = (OutputOffset(parameters.from), parameters.get_page_limit());
    let includes_imported = parameters.include_imported || !parameters.follow;
    let mut follower = client.follow_outputs(app, &path.key, from).with_imported(includes_imported);
    let route_count = follower.count_route_changes();
    // A stream also starts with a page, so that a refusal has its status code.
    let read_page = async {
        caller.confirm_token().await?;
        Ok(client.read_outputs(app, &path.key, from, limit, Duration::ZERO).await?)
    };
    let shards = vec![client.locate_shard(app, &path.key)];
    let isolation = IsolationWatch { gateway: caller.gateway.clone(), shards };
    let outputs = isolation.run_until_isolated(read_page).await?;
    let ReadParameters { encoding, limit, .. } = parameters;
    let limit = limit.unwrap_or(u64::MAX);
    let (lines, line_count) = encode_outputs(&outputs, encoding, includes_imported, limit)?;
    if !parameters.follow {
        return Ok(create_lines_response(lines));
    }
    if !outputs.is_empty() {
        follower.accept_page(&outputs, route_count).await?;
    }
    let later_lines = stream::try_unfold(
        (follower, limit - line_count),
        move |(mut follower, limit)| async move {
            if limit == 0 {
                return Ok(None);
            }
            let (lines, line_count) =
                encode_outputs(&follower.next_batch().await?, encoding, includes_imported, limit)?;
            Ok(Some((lines, (follower, limit - line_count))))
        },
    );
    Ok(stream_lines(caller, stream::iter([Ok(lines)]).chain(isolation.watch_stream(later_lines))))
}

/// Returns the lines of the first `limit` outputs, and their count.
fn encode_outputs(
    outputs: &OutputBatch,
    encoding: Encoding,
    includes_imported: bool,
    limit: u64,
) -> Result<(Vec<u8>, u64), ApiError> {
    let mut encoder = LineEncoder::new(encoding);
    let mut line_count = 0;
    let is_skipped = |record: &Result<OutputRecord<'_>, _>| {
        !includes_imported && record.as_ref().is_ok_and(|record| record.is_imported)
    };
    for record in outputs.iter().filter(|record| !is_skipped(record)).take(limit as usize) {
        encoder.write_output(&record?);
        line_count += 1;
    }
    Ok((encoder.take_lines(), line_count))
}

#[derive(Default, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
enum StartPosition {
    #[default]
    Earliest,
    Latest,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SubscribeParameters {
    /// Resumes after the lines that preceded this cursor. After a change of `partition_count`: the
    /// cursors of all former partitions, separated by commas.
    #[serde(default)]
    cursor: String,
    /// Where to start without a cursor.
    #[serde(default)]
    #[param(inline)]
    start: StartPosition,
    /// Selects workloads by key. The default is the token's own prefix.
    key_prefix: Option<String>,
    /// Selects one of `partition_count` disjoint sets of workloads, from 0.
    partition: Option<u32>,
    partition_count: Option<u32>,
    #[serde(default)]
    encoding: Encoding,
    /// Without it, the response ends after the outputs that were committed when it started.
    #[serde(default)]
    follow: bool,
    /// Also sends the outputs of an imported history, each with `"imported": true`.
    #[serde(default)]
    include_imported: bool,
}

/// Subscribe to an application's outputs
///
/// An output line is `{"key", "offset", "input_offset", "data"}`, in order for each workload. A
/// line `{"cursor"}` comes first, after each batch of outputs, and every 5 s while idle.
#[utoipa::path(
    get, path = "/v1/apps/{app}/outputs", tag = "records", params(AppPath, SubscribeParameters),
    responses(
        (status = 200, body = Object, content_type = "application/x-ndjson", description = "JSON Lines"),
        (status = 409, body = ApiError, description = "A rewind has removed outputs before the cursor; see `resume_cursor`"),
        (status = 410, body = ApiError, description = "The cursor is before the audit horizon"),
    )
)]
pub(super) async fn subscribe_outputs(
    UnconfirmedCaller(caller): UnconfirmedCaller,
    Path(path): Path<AppPath>,
    Query(parameters): Query<SubscribeParameters>,
) -> Result<Response, ApiError> {
    let key_prefix = parameters.key_prefix.unwrap_or_else(|| caller.grant.key_prefix.clone());
    let app = caller.authorize_prefix(Action::ReadOutputs, &path.app, &key_prefix).await?;
    let start = match (parameters.cursor.as_str(), parameters.start) {
        ("", StartPosition::Earliest) => Start::Earliest,
        ("", StartPosition::Latest) => Start::Latest,
        (cursor, _) => Start::Cursor(cursor.parse()?),
    };
    let shards = match (parameters.partition, parameters.partition_count) {
        (Some(index), Some(count)) => caller.gateway.client.list_partition_shards(index, count)?,
        (None, None) => caller.gateway.client.list_partition_shards(0, 1)?,
        _ => {
            return Err(ApiError::new_invalid(
                "pass both partition and partition_count, or neither",
            ));
        }
    };
    let subscribe = |start| {
        let options = SubscribeOptions {
            start,
            key_prefix: key_prefix.clone(),
            shards: Some(shards.clone()),
            includes_imported: parameters.include_imported,
            ..Default::default()
        };
        caller.gateway.client.subscribe(app, options)
    };
    let open_subscription = async {
        caller.confirm_token().await?;
        let end = match parameters.follow {
            true => None,
            false => Some(subscribe(Start::Latest).await?.get_cursor().clone()),
        };
        Ok((subscribe(start).await?, end))
    };
    let isolation = IsolationWatch { gateway: caller.gateway.clone(), shards: shards.clone() };
    let (subscription, end) = isolation.run_until_isolated(open_subscription).await?;
    let mut encoder = LineEncoder::new(parameters.encoding);
    encoder.write_cursor(subscription.get_cursor());
    let first_line = encoder.take_lines();
    let later_lines = stream::try_unfold(
        SubscriptionLines { subscription, end, encoder },
        SubscriptionLines::read_chunk,
    );
    Ok(stream_lines(
        caller,
        stream::iter([Ok(first_line)]).chain(isolation.watch_stream(later_lines)),
    ))
}

struct SubscriptionLines {
    subscription: Subscription,
    end: Option<Cursor>,
    encoder: LineEncoder,
}

impl SubscriptionLines {
    fn has_ended(&self) -> bool {
        self.end.as_ref().is_some_and(|end| self.subscription.get_cursor().has_reached(end))
    }

    /// Consumes the batches that only advance the cursor, unless that reaches the end.
    async fn wait_for_outputs(&mut self) -> Result<OutputChunk, ApiError> {
        loop {
            let batch = self.subscription.next_batch().await?;
            if !batch.outputs.is_empty() || self.has_ended() {
                return Ok(batch);
            }
        }
    }

    /// Returns the outputs that have arrived and the cursor after them, or `None` at the end.
    async fn read_chunk(mut self) -> Result<Option<(Vec<u8>, Self)>, ApiError> {
        if self.has_ended() {
            return Ok(None);
        }
        let mut next_batch =
            timeout(HEARTBEAT_INTERVAL, self.wait_for_outputs()).await.ok().transpose()?;
        let mut size_bytes = 0;
        while let Some(batch) = next_batch.take() {
            for record in batch.outputs.iter() {
                self.encoder.write_keyed_output(&record?);
            }
            size_bytes += batch.outputs.get_size_bytes();
            if size_bytes < CHUNK_BYTES {
                // A `resume_cursor` follows the encoded outputs. The next call repeats the error.
                next_batch = self.subscription.try_next_batch().unwrap_or(None);
            }
        }
        self.encoder.write_cursor(self.subscription.get_cursor());
        Ok(Some((self.encoder.take_lines(), self)))
    }
}
