//! Appends. Every failure states whether the record is not saved or its outcome is unknown.

use std::time::Duration;

use axum::{
    extract::Request,
    http::{
        HeaderValue, StatusCode, Version,
        header::{CONTENT_LENGTH, CONTENT_TYPE, TRANSFER_ENCODING},
    },
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use tailfold_client::{NEW_PRODUCER, PortableProducer, Receipt, RecordBatch};
use tailfold_protocol::{
    AppId, Error, InputOffset,
    access::{Action, Scope},
    limits::MAX_RECORD_BYTES,
    records::{AppendRecord, OutputBatch},
    text::{parse_duration, parse_time, strip_byte_order_mark},
};

use super::{
    calls::{Calls, wait_until_interrupted},
    openapi::Binary,
    streams::create_lines_response,
};
use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, Path, Query, WorkloadPath},
    idempotency_key::{IdempotencyKey, check_retry_age},
    key_detector::KeyDetector,
    lines::{AppendLine, Encoding, LineDecoder, LineEncoder},
};

const MAX_LINES_BYTES: usize = 16 << 20;
/// With `MAX_LINES_BYTES`, this keeps the parts for one shard within a session's window.
const MAX_PRODUCER_RECORD_COUNT: usize = 65_536;
/// A larger body would delay the other requests of its thread for milliseconds.
const MAX_INLINE_DECODE_BYTES: usize = 512 << 10;

#[derive(Serialize, utoipa::ToSchema)]
pub(super) struct AppendReceipt {
    offset: u64,
    /// RFC 3339 in UTC with microseconds.
    timestamp: String,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AppendParameters {
    /// Waits up to this long after the record is saved for its outputs, such as `10s`.
    wait: Option<String>,
    /// The encoding of the outputs.
    #[serde(default)]
    encoding: Encoding,
    /// For many records: `new`, or the last line's value of the previous response. It makes a retry
    /// safe without idempotency keys.
    producer: Option<String>,
}

impl AppendParameters {
    /// Returns `wait` if the caller may read the outputs of `scope`.
    fn authorize_wait(&self, caller: &Caller, scope: Scope<'_>) -> Result<Option<Duration>, Error> {
        let Some(wait) = self.wait.as_deref().map(parse_duration).transpose()? else {
            return Ok(None);
        };
        if self.producer.is_some() {
            return Err(Error::InvalidRequest(
                "`wait` needs idempotency keys, not `producer`".into(),
            ));
        }
        caller.grant.authorize_action(Action::ReadOutputs, scope)?;
        caller.gateway.client.check_wait(wait).map(|()| Some(wait))
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ReceiptParameters {
    /// The `offset` of the append's response.
    offset: u64,
    /// The `timestamp` of the append's response.
    timestamp: String,
    /// Waits up to this long for the outputs, such as `10s`.
    wait: String,
    /// The encoding of the outputs.
    #[serde(default)]
    encoding: Encoding,
}

/// Refuses an HTTP/1 request without a length, whose body would be read as empty.
fn check_body_length(request: &Request) -> Result<(), ApiError> {
    let has_length =
        [CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|name| request.headers().contains_key(name));
    if has_length || request.version() >= Version::HTTP_2 {
        return Ok(());
    }
    let message = "the request has neither Content-Length nor Transfer-Encoding; for an empty \
                   record, send `Content-Length: 0`";
    Err(ApiError::new(StatusCode::LENGTH_REQUIRED, "invalid_request", message))
}

/// Append one record
///
/// With `wait`, the response also has `outputs`: that input's lines of `GET …/outputs`, which can be
/// none. That needs the permission to read outputs too.
#[utoipa::path(
    post, path = "/v1/apps/{app}/workloads/{key}/inputs", tag = "records",
    params(
        WorkloadPath,
        AppendParameters,
        ("Idempotency-Key" = Option<String>, Header, description = "A retry with the same key is saved once. Surrounding quotes are not part of the key."),
    ),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = 200, body = AppendReceipt, description = "Saved on a majority of replicas"),
        (status = 202, body = AppendReceipt, description = "Saved, and not processed within `wait`"),
        (status = 409, body = ApiError, description = "The idempotency key was used for another payload"),
        (status = 413, body = ApiError, description = "The record exceeds 1 MiB"),
    )
)]
pub(super) async fn append_input(
    caller: Result<Caller, ApiError>,
    path: Result<Path<WorkloadPath>, ApiError>,
    query: Result<Query<AppendParameters>, ApiError>,
    request: Request,
) -> Result<Response, ApiError> {
    let has_key = request.headers().contains_key("idempotency-key");
    let parse_request = async {
        let (caller, Path(path), Query(parameters)) = (caller?, path?, query?);
        let scope = Scope::Workloads { app: &path.app, key_prefix: &path.key };
        if parameters.producer.is_some() {
            return Err(ApiError::new_invalid(
                "one record takes an Idempotency-Key, not `producer`",
            ));
        }
        let call = (parameters.authorize_wait(&caller, scope)?, parameters.encoding);
        let app = caller.authorize_workload(Action::Append, &path).await?;
        check_retry_age(&caller.gateway.client, request.headers())?;
        let idempotency_key = match IdempotencyKey::from_headers(request.headers())? {
            Some(key) => {
                let gateway = &caller.gateway;
                gateway.key_spellings.resolve_key(&gateway.client, app, &path.key, key).await?
            }
            None => Vec::new(),
        };
        check_body_length(&request)?;
        let body = caller.read_body(&path.app, request, "the record", MAX_RECORD_BYTES).await?;
        Ok((caller, app, path.key, idempotency_key, body, call))
    };
    let (caller, app, key, idempotency_key, body, (wait, encoding)) =
        parse_request.await.map_err(|error: ApiError| error.mark_refused(has_key))?;
    let record =
        AppendRecord { app, key: &key, idempotency_key: &idempotency_key, data: &body.bytes };
    let receipt = caller.attribute_client(&caller.gateway.client).append(&record).await?;
    drop(body);
    // A retry returns the first response.
    let receipt = Receipt { is_duplicate: false, ..receipt };
    let outputs = match wait {
        Some(wait) => wait_for_receipt(caller, (app, &key), receipt, wait).await?,
        None => None,
    };
    create_call_response(receipt, outputs, wait.is_some(), encoding)
}

/// Wait for the outputs of a saved record
///
/// The response is that of an append with `wait`. It needs no idempotency key, and so outlasts one.
#[utoipa::path(
    get, path = "/v1/apps/{app}/workloads/{key}/result", tag = "records",
    params(WorkloadPath, ReceiptParameters),
    responses(
        (status = 200, body = AppendReceipt, description = "Processed"),
        (status = 202, body = AppendReceipt, description = "Not processed within `wait`"),
    )
)]
pub(super) async fn wait_for_input(
    caller: Caller,
    Path(path): Path<WorkloadPath>,
    Query(parameters): Query<ReceiptParameters>,
) -> Result<Response, ApiError> {
    const MICROS_PER_SECOND: i64 = 1_000_000;
    let app = caller.authorize_workload(Action::ReadOutputs, &path).await?;
    let ReceiptParameters { offset, timestamp, wait, encoding } = parameters;
    let (timestamp, wait) = (parse_time(&timestamp, None)?, parse_duration(&wait)?);
    caller.gateway.client.check_wait(wait)?;
    let receipt = Receipt { offset: InputOffset(offset), timestamp, is_duplicate: false };
    let gateway = caller.gateway.clone();
    let fetch_saved_time = async || {
        let inputs = gateway.client.read_inputs(app, &path.key, receipt.offset, 1).await?;
        Ok::<_, Error>(inputs.iter().flatten().next().map(|input| input.timestamp))
    };
    let result = wait_for_receipt(caller, (app, &path.key), receipt, wait).await;
    let is_receipt_changed = match &result {
        // The shard selects outputs by offset, and checks only `timestamp` against the horizon.
        Ok(Some(_)) => fetch_saved_time().await? != Some(timestamp),
        // A timestamp that was rounded to seconds can lie in a gap between two leaders.
        Err(error) if error.is_history_lost() && timestamp.0 % MICROS_PER_SECOND == 0 => {
            let saved_time = fetch_saved_time().await?;
            saved_time.is_some_and(|time| (time.0 - timestamp.0).abs() < MICROS_PER_SECOND)
        }
        _ => false,
    };
    if is_receipt_changed {
        let message = format!(
            "the input at offset={offset} has another timestamp: the receipt was changed, or a \
             rewind removed its input"
        );
        return Err(Error::InvalidRequest(message).into());
    }
    create_call_response(receipt, result?, true, encoding)
}

async fn wait_for_receipt(
    caller: Caller,
    (app, key): (AppId, &str),
    receipt: Receipt,
    wait: Duration,
) -> Result<Option<OutputBatch>, ApiError> {
    let outputs = caller.gateway.client.wait_for_outputs(app, key, receipt, wait);
    let outputs = wait_until_interrupted(outputs, caller.wait_for_interruption()).await;
    outputs.map_err(|error| ApiError::from(error).mark_saved(&receipt))
}

fn create_call_response(
    receipt: Receipt,
    outputs: Option<OutputBatch>,
    has_wait: bool,
    encoding: Encoding,
) -> Result<Response, ApiError> {
    let status = if has_wait && outputs.is_none() { StatusCode::ACCEPTED } else { StatusCode::OK };
    let mut encoder = LineEncoder::new(encoding);
    encoder.write_call_result(None, &receipt, outputs.as_ref())?;
    let headers = [(CONTENT_TYPE, HeaderValue::from_static("application/json"))];
    Ok((status, headers, encoder.take_lines()).into_response())
}

/// Append many records
///
/// The response has one line for each line that is not blank, in order: a receipt or an error.
/// Records of one workload are saved in line order. An invalid or forbidden line refuses the whole
/// request, and nothing is saved. With `wait`, a receipt has `outputs` if its input is processed in time.
/// With `producer`, a last line has that parameter's next value.
#[utoipa::path(
    post, path = "/v1/apps/{app}/inputs", tag = "records", params(AppPath, AppendParameters),
    request_body(content = AppendLine, content_type = "application/x-ndjson"),
    responses((status = 200, body = AppendReceipt, content_type = "application/x-ndjson", description = "One result per line"))
)]
pub(super) async fn append_lines(
    caller: Result<Caller, ApiError>,
    path: Result<Path<AppPath>, ApiError>,
    query: Result<Query<AppendParameters>, ApiError>,
    mut request: Request,
) -> Result<Response, ApiError> {
    // Like an idempotency key, a producer's sessions identify the records in every attempt.
    let has_sessions = query.as_ref().is_ok_and(|Query(parameters)| {
        parameters.producer.as_deref().is_some_and(|text| text != NEW_PRODUCER)
    });
    let key_detector = KeyDetector::attach_to_request(&mut request);
    let parse_request = async {
        let (caller, Path(path), Query(parameters)) = (caller?, path?, query?);
        let scope = Scope::Workloads { app: &path.app, key_prefix: &caller.grant.key_prefix };
        let wait = parameters.authorize_wait(&caller, scope)?;
        let app =
            caller.authorize_prefix(Action::Append, &path.app, &caller.grant.key_prefix).await?;
        if request.headers().contains_key("idempotency-key") {
            let message =
                "the Idempotency-Key header covers one record; put `idempotency_key` in each line";
            return Err(ApiError::new_invalid(message));
        }
        check_retry_age(&caller.gateway.client, request.headers())?;
        let body =
            caller.read_body(&path.app, request, "the request body", MAX_LINES_BYTES).await?;
        let mut keys = Vec::new();
        let record_key = |key: &str| keys.extend(wait.map(|_| key.to_owned()));
        let decode_body = || decode_batch(&caller, &path.app, app, &body.bytes, record_key);
        let batch = if body.bytes.len() > MAX_INLINE_DECODE_BYTES {
            tokio::task::block_in_place(decode_body)?
        } else {
            decode_body()?
        };
        let calls = wait.map(|wait| Calls { app, keys, wait, encoding: parameters.encoding });
        let producer = parameters.producer.as_deref().map(str::parse).transpose()?;
        if producer.is_some() && batch.len() > MAX_PRODUCER_RECORD_COUNT {
            let message = format!(
                "the request has {} records, and with `producer` limit={MAX_PRODUCER_RECORD_COUNT}",
                batch.len()
            );
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message));
        }
        Ok((caller, batch, body, calls, producer))
    };
    // The body's share of the memory budget stands for the batch until the results arrive.
    let (caller, batch, body, calls, producer) = match parse_request.await {
        Ok(parsed) => parsed,
        Err(error) => {
            let has_key =
                !error.is_request_invalid() && (has_sessions || key_detector.may_have_key().await);
            return Err(error.mark_refused(has_key));
        }
    };
    if let Some(producer) = producer {
        return Ok(append_with_producer(&caller, producer, batch).await);
    }
    let results = caller.attribute_client(&caller.gateway.client).append_batch(batch).await;
    if let Some(calls) = calls {
        return Ok(calls.stream_results(caller, results, body));
    }
    let mut encoder = LineEncoder::default();
    for result in results {
        match result {
            Ok(receipt) => encoder.write_receipt(&receipt),
            Err(error) => encoder.write_object(&ApiError::from(error)),
        }
    }
    Ok(create_lines_response(encoder.take_lines()))
}

async fn append_with_producer(
    caller: &Caller,
    mut producer: PortableProducer,
    batch: RecordBatch,
) -> Response {
    let create_refusal = |code, message| {
        [false, true]
            .map(|has_key| ApiError::new(StatusCode::CONFLICT, code, message).mark_refused(has_key))
    };
    let opened = create_refusal("producer_opened", "repeat the record with the new `producer`");
    let expired = create_refusal(
        "producer_expired",
        "the producer has expired, or was used for other records",
    );
    let mut encoder = LineEncoder::default();
    let key_flags = batch.get_idempotency_key_flags().to_vec();
    let results =
        producer.append_batch(&caller.attribute_client(&caller.gateway.client), batch).await;
    for (result, has_key) in results.into_iter().zip(key_flags) {
        match result {
            Some(Ok(receipt)) => encoder.write_receipt(&receipt),
            None => encoder.write_object(&opened[usize::from(has_key)]),
            Some(Err(error)) => match error.get_refusal() {
                Some(
                    Error::ProducerExpired | Error::ProducerRewound | Error::SequenceReused { .. },
                ) => {
                    encoder.write_object(&expired[usize::from(has_key)]);
                }
                _ => encoder.write_object(&ApiError::from(error)),
            },
        }
    }
    encoder.write_object(&serde_json::json!({ "producer": producer.to_string() }));
    create_lines_response(encoder.take_lines())
}

fn decode_batch(
    caller: &Caller,
    app_name: &str,
    app: AppId,
    body: &[u8],
    mut record_key: impl FnMut(&str),
) -> Result<RecordBatch, ApiError> {
    let body = strip_byte_order_mark(body);
    let mut batch = caller.gateway.client.create_batch();
    let mut decoder = LineDecoder::default();
    let mut line_start = 0;
    for (line_index, line_end) in memchr::memchr_iter(b'\n', body).chain([body.len()]).enumerate() {
        let line = body[line_start..line_end].trim_ascii();
        line_start = line_end + 1;
        if line.is_empty() {
            continue;
        }
        let result = decoder.decode_line(app, line, |record| {
            let scope = Scope::Workloads { app: app_name, key_prefix: record.key };
            caller.grant.authorize_action(Action::Append, scope)?;
            record_key(record.key);
            batch.push(record)
        });
        result.map_err(|error| ApiError::from(error).add_line_number(line_index + 1))?;
    }
    Ok(batch)
}
