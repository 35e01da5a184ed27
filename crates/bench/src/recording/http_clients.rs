//! The recorder's users of the HTTP API. Each request goes to a random gateway.

use std::time::Duration;

use base64::prelude::*;
use rand::{RngExt, seq::IndexedRandom};
use serde::Deserialize;
use tailfold_protocol::Timestamp;

use super::{
    event::{AppendResult, Input, Observation, Output, StatePoint, StateRefusal},
    native_clients::SUBSCRIBER,
    recorder::{KEY_PREFIX, Session},
};
use crate::gateway_client::{
    Acknowledgement, AppendLine, Base64Data, GatewayClient, HttpError, LiveStateBody, OutputLine,
    decode_line, decode_timestamp, split_lines,
};

const INTERVAL: Duration = Duration::from_millis(20);
const LINES_PER_REQUEST: usize = 8;

#[derive(Deserialize)]
struct InputLine {
    offset: u64,
    #[serde(deserialize_with = "decode_timestamp")]
    timestamp: Timestamp,
    data: Base64Data,
}

impl From<OutputLine> for Output {
    fn from(OutputLine { offset, input_offset, data, .. }: OutputLine) -> Self {
        Self { offset, input_offset, data: data.map(|data| data.0) }
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum StreamLine {
    Output(OutputLine),
    Checkpoint { cursor: String },
}

#[derive(Deserialize)]
struct WorkloadBody {
    input_tail: u64,
    next_input_offset: u64,
    output_tail: u64,
}

fn select_gateway<'a>(session: &mut Session, gateways: &'a [GatewayClient]) -> &'a GatewayClient {
    gateways.choose(&mut session.random).expect("there is a gateway")
}

fn convert_result(result: Result<&Acknowledgement, &HttpError>) -> AppendResult {
    match result {
        Ok(saved) => AppendResult::Saved { offset: saved.offset, timestamp: saved.timestamp },
        Err(error) if error.is_definitely_not_saved() => {
            AppendResult::NotSaved { reason: error.to_string() }
        }
        Err(error) => AppendResult::Unknown { reason: error.to_string() },
    }
}

/// Sends most records with an idempotency key, and repeats those until they are acknowledged. Some
/// are repeated after that too, as when an acknowledgement is lost. With `wait`, each is a call.
pub async fn append_records(
    mut session: Session,
    gateways: Vec<GatewayClient>,
    wait: Option<Duration>,
) {
    let mut retry = None;
    while session.wait_for_turn(INTERVAL).await {
        let (key, data, has_key) = retry.take().unwrap_or_else(|| {
            (session.select_key(), session.create_input(), session.random.random_ratio(3, 4))
        });
        let idempotency_key = has_key.then(|| BASE64_STANDARD.encode(&data));
        let invoked_us = session.shared.clock.read_us();
        let gateway = select_gateway(&mut session, &gateways);
        let result =
            gateway.append_record(&key, idempotency_key.as_deref(), data.clone(), wait).await;
        let observation = Observation::Append {
            data: data.clone(),
            result: convert_result(result.as_ref().map(|reply| &reply.saved)),
        };
        session.record_event(&key, invoked_us, observation);
        if has_key && (result.is_err() || session.random.random_ratio(1, 4)) {
            retry = Some((key.clone(), data, has_key));
        }
        if let Ok(reply) = result
            && let Some(lines) = reply.outputs
        {
            let (input_offset, outputs) =
                (reply.saved.offset, lines.into_iter().map(Output::from).collect());
            session.record_event(&key, invoked_us, Observation::Call { input_offset, outputs });
        }
    }
}

/// Like [`append_records`], with JSON Lines. Half of each request repeats earlier lines.
pub async fn append_lines(mut session: Session, gateways: Vec<GatewayClient>) {
    let mut inputs: Vec<(String, Vec<u8>)> = Vec::new();
    while session.wait_for_turn(INTERVAL).await {
        inputs.resize_with(LINES_PER_REQUEST, || (session.select_key(), session.create_input()));
        let mut body = Vec::new();
        for (key, data) in &inputs {
            let data = &BASE64_STANDARD.encode(data);
            AppendLine { key, idempotency_key: data, data }.encode_into(&mut body);
        }
        let invoked_us = session.shared.clock.read_us();
        let results = select_gateway(&mut session, &gateways).append_lines(body.into()).await;
        for (index, (key, data)) in inputs.iter().enumerate() {
            let result =
                convert_result(results.as_ref().and_then(|results| results[index].as_ref()));
            session.record_event(
                key,
                invoked_us,
                Observation::Append { data: data.clone(), result },
            );
        }
        if results.is_ok_and(|results| results.iter().all(Result::is_ok)) {
            inputs.drain(..LINES_PER_REQUEST / 2);
        }
    }
}

pub async fn read_logs(mut session: Session, gateways: Vec<GatewayClient>) {
    while session.wait_for_turn(INTERVAL).await {
        let (key, gateway) = (session.select_key(), select_gateway(&mut session, &gateways));
        let invoked_us = session.shared.clock.read_us();
        if let Ok(observation) = read_workload(&mut session, gateway, &key).await {
            session.record_event(&key, invoked_us, observation);
        }
    }
}

async fn read_workload(
    session: &mut Session,
    gateway: &GatewayClient,
    key: &str,
) -> Result<Observation, HttpError> {
    Ok(match session.random.random_range(0..3) {
        0 => {
            let WorkloadBody { input_tail, next_input_offset, output_tail } =
                gateway.get_json(&format!("workloads/{key}")).await?;
            Observation::Describe { input_tail, next_input_offset, output_tail }
        }
        1 => {
            let from =
                session.select_offset(session.find_latest_input(key).map_or(0, |input| input.0));
            let lines =
                gateway.get_lines(&format!("workloads/{key}/inputs?from={from}&limit=16")).await?;
            let convert =
                |InputLine { offset, timestamp, data }| Input { offset, timestamp, data: data.0 };
            Observation::ReadInputs { from, inputs: lines.into_iter().map(convert).collect() }
        }
        _ => {
            let from = session.select_offset(session.count_deliveries(SUBSCRIBER, key));
            let lines: Vec<OutputLine> =
                gateway.get_lines(&format!("workloads/{key}/outputs?from={from}&limit=16")).await?;
            Observation::ReadOutputs {
                from,
                outputs: lines.into_iter().map(Output::from).collect(),
            }
        }
    })
}

/// Asks for the latest state, and for states around acknowledged inputs and the horizon's start.
pub async fn query_states(mut session: Session, gateways: Vec<GatewayClient>) {
    while session.wait_for_turn(INTERVAL).await {
        let key = session.select_key();
        let Some((offset, timestamp)) = session.find_latest_input(&key) else { continue };
        let point = match session.random.random_range(0..7) {
            0 => StatePoint::Latest,
            1 => StatePoint::Offset(session.random.random_range(0..=offset)),
            2 => StatePoint::Offset(session.select_offset(offset + 3)),
            3 => StatePoint::Time(Timestamp(timestamp.0 - session.random.random_range(0..=1))),
            4 => {
                StatePoint::Time(Timestamp(timestamp.0 - session.random.random_range(0..2_000_000)))
            }
            5 => {
                let start = timestamp.saturating_sub(session.shared.audit_horizon);
                StatePoint::Time(Timestamp(start.0 + session.random.random_range(-50_000..200_000)))
            }
            _ => StatePoint::Time(Timestamp(jiff::Timestamp::now().as_microsecond())),
        };
        let query = match point {
            StatePoint::Latest => String::new(),
            StatePoint::Offset(offset) => format!("?offset={offset}"),
            StatePoint::Time(time) => format!("?time={time}"),
        };
        let gateway = select_gateway(&mut session, &gateways);
        let invoked_us = session.shared.clock.read_us();
        let answer = match gateway.get_json(&format!("workloads/{key}/state{query}")).await {
            Ok(answer) => Ok(answer),
            Err(HttpError::Refused { status: 410, .. }) => Err(StateRefusal::BeforeHorizon),
            Err(HttpError::Refused { status: 404, .. }) => Err(StateRefusal::NoInputs),
            Err(HttpError::Refused { status: 416, .. }) => Err(StateRefusal::AfterEnd),
            Err(error @ HttpError::Refused { .. }) if !error.is_transient() => {
                Err(StateRefusal::Unexpected(error.to_string()))
            }
            Err(_) => continue,
        };
        session.record_event(&key, invoked_us, Observation::State { point, answer });
    }
}

pub async fn query_live_states(mut session: Session, gateways: Vec<GatewayClient>) {
    while session.wait_for_turn(INTERVAL).await {
        let (key, gateway) = (session.select_key(), select_gateway(&mut session, &gateways));
        let invoked_us = session.shared.clock.read_us();
        let observation = match gateway.get_json(&format!("workloads/{key}/query")).await {
            Ok(LiveStateBody { offset, state }) => Observation::LiveState { offset, state },
            Err(error @ HttpError::Refused { .. }) if !error.is_transient() => {
                let answer = Err(StateRefusal::Unexpected(error.to_string()));
                Observation::State { point: StatePoint::Latest, answer }
            }
            Err(_) => continue,
        };
        session.record_event(&key, invoked_us, observation);
    }
}

/// Runs until it is cancelled. Outputs count as delivered at their checkpoint, as for a consumer
/// that stores the cursor and its side effects in one transaction.
pub async fn follow_outputs(mut session: Session, gateways: Vec<GatewayClient>) {
    let mut start = "start=earliest".to_owned();
    loop {
        let gateway = select_gateway(&mut session, &gateways);
        // Every failure is a reason to resume. The check reports outputs that never arrive.
        let _ = read_stream(&session, gateway, &mut start).await;
        tokio::time::sleep(INTERVAL).await;
    }
}

async fn read_stream(
    session: &Session,
    gateway: &GatewayClient,
    start: &mut String,
) -> Result<(), HttpError> {
    let path = format!("outputs?follow=true&key_prefix={KEY_PREFIX}&{start}");
    let mut response = gateway.open_stream(&path).await?;
    let (mut buffer, mut uncommitted) = (Vec::new(), Vec::new());
    while let Some(chunk) = response.chunk().await? {
        buffer.extend_from_slice(&chunk);
        let complete_length =
            buffer.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
        for line in split_lines(&buffer[..complete_length]) {
            match decode_line(line)? {
                StreamLine::Output(line) => uncommitted.push(line),
                StreamLine::Checkpoint { cursor } => {
                    *start = format!("cursor={cursor}");
                    for mut line in uncommitted.drain(..) {
                        let key = std::mem::take(&mut line.key);
                        let received_us = session.shared.clock.read_us();
                        session.record_event(
                            &key,
                            received_us,
                            Observation::Delivery { output: line.into() },
                        );
                    }
                }
            }
        }
        buffer.drain(..complete_length);
    }
    Ok(())
}
