//! Backtests: a period of an application's history on a candidate module.

use std::time::Duration;

use axum::{extract::Request, http::StatusCode, response::Response};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_audit::{Backtest, BacktestOptions, BacktestTotals, Finding, FindingBatch};
use tailfold_deploy::LimitOverrides;
use tailfold_protocol::{access::Action, limits::MAX_MODULE_BYTES};
use tokio::time::{Instant, timeout_at};

use super::{
    audit::parse_bounds,
    openapi::Binary,
    streams::{ChunkSender, spawn_chunk_producer, stream_lines},
};
use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, Keys, Path, Query, SendTo},
    lines::LineEncoder,
};

const CHUNK_BYTES: usize = 64 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// An absent limit has its value from the application's latest deployment.
#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BacktestParameters {
    /// The state that the period starts from: a time, the start of a date, or with `key` an offset (default `earliest`).
    from: Option<String>,
    /// The state that the period ends with: a time, or with `key` an offset (default `latest`).
    to: Option<String>,
    /// The zone of times without an offset, such as `Europe/Berlin`.
    timezone: Option<String>,
    /// The default is the token's own prefix.
    key_prefix: Option<String>,
    /// `I/N`: one of N disjoint sets of workloads, with I from 0 to N - 1.
    partition: Option<String>,
    /// A percentage of the workloads, such as `1%`.
    sample: Option<String>,
    /// The argument of the guest's `query` for the final states.
    #[serde(default)]
    argument: String,
    /// Adds lines of the type `progress`, with the totals so far.
    #[serde(default)]
    progress: bool,
    gas_per_input: Option<u64>,
    memory_bytes: Option<u64>,
    stack_size: Option<u32>,
    output_bytes_per_input: Option<u32>,
    output_count_per_input: Option<u32>,
}

#[derive(Default)]
struct EncodedBatch(Vec<u8>);

impl FindingBatch for EncodedBatch {
    fn add_finding(&mut self, finding: Finding) {
        finding.write_line(&mut self.0);
    }
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum TotalsLine<'a> {
    Progress(&'a BacktestTotals),
    Totals(&'a BacktestTotals),
}

/// Replay a period on a candidate module, and list what differs
///
/// Each line has a `type`. Those with `output`, `state` and `gap` have a `key`, and `totals` follows them.
/// An incomplete response ends with a line that has only `error`.
#[utoipa::path(
    post, path = "/v1/apps/{app}/backtest", tag = "audit", params(AppPath, BacktestParameters,
        ("key" = Option<Vec<String>>, Query, description = "Only this workload"),
        ("send_to" = Option<Vec<String>>, Query, description = "Another application that the module may send to. If absent, the latest deployment's are kept")),
    request_body(content = Binary, content_type = "application/wasm", description = "A module in binary or text format"),
    responses(
        (status = 200, body = Object, content_type = "application/x-ndjson", description = "JSON Lines"),
        (status = 410, body = ApiError, description = "Before the audit horizon"),
        (status = 416, body = ApiError, description = "In the future"),
    )
)]
pub(super) async fn run_backtest(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    (SendTo(send_to), Keys(keys)): (SendTo, Keys),
    Query(parameters): Query<BacktestParameters>,
    request: Request,
) -> Result<Response, ApiError> {
    // As in a dry run, only a token that can deploy makes a gateway compile and run new code.
    let key_prefix = parameters.key_prefix.unwrap_or_else(|| caller.grant.key_prefix.clone());
    for prefix in keys.iter().chain([&key_prefix]) {
        caller.authorize_prefix(Action::Deploy, &app, prefix).await?;
    }
    caller.record_read(&app, Some(&key_prefix)).await?;
    let limits = LimitOverrides {
        gas_per_input: parameters.gas_per_input,
        memory_bytes: parameters.memory_bytes,
        stack_size: parameters.stack_size,
        output_bytes_per_input: parameters.output_bytes_per_input,
        output_count_per_input: parameters.output_count_per_input,
    };
    let (client, auditor) = (caller.gateway.audit_client.clone(), caller.get_auditor());
    let options = BacktestOptions {
        period: parse_bounds(&parameters.from, &parameters.to, parameters.timezone.as_deref())?,
        limits: limits.resolve_limits(&client, &app).await?,
        send_to,
        keys,
        key_prefix,
        partition: parameters.partition.as_deref().map(str::parse).transpose()?,
        sample: parameters.sample.as_deref().map(str::parse).transpose()?,
        query_argument: parameters.argument.into(),
        tables: Default::default(),
    };
    let mut body = caller.read_body(&app, request, "the module", MAX_MODULE_BYTES).await?;
    let source = Bytes::from(std::mem::take(&mut body.bytes));
    let chunks = spawn_chunk_producer(caller.get_connection(), |sender| async move {
        let backtest = auditor.start_backtest(&client, &app, source, &options).await?;
        sender.send_chunk(Vec::new()).await?;
        send_findings(backtest, parameters.progress, sender).await
    });
    Ok(stream_lines(caller, chunks.await?))
}

async fn send_findings(
    mut backtest: Backtest<'_, EncodedBatch>,
    has_progress: bool,
    sender: ChunkSender,
) -> Result<(), ApiError> {
    let (mut deadline, mut is_complete) = (Instant::now() + PROGRESS_INTERVAL, false);
    while !is_complete {
        let (mut chunk, mut encoder) = (Vec::new(), LineEncoder::default());
        while !is_complete
            && chunk.len() < CHUNK_BYTES
            && let Ok(result) = timeout_at(deadline, backtest.read_batch()).await
        {
            match result? {
                Some(EncodedBatch(lines)) => chunk.extend(lines),
                None => is_complete = true,
            }
        }
        if is_complete {
            encoder.write_object(&TotalsLine::Totals(backtest.get_totals()));
        } else if Instant::now() >= deadline {
            deadline = Instant::now() + PROGRESS_INTERVAL;
            if has_progress {
                encoder.write_object(&TotalsLine::Progress(backtest.get_totals()));
            }
        }
        chunk.extend(encoder.take_lines());
        if !chunk.is_empty() {
            sender.send_chunk(chunk).await?;
        }
    }
    let gaps = backtest.get_totals().describe_gaps();
    gaps.map_or(Ok(()), |message| Err(ApiError::new(StatusCode::CONFLICT, "incomplete", message)))
}
