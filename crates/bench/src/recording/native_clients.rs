//! The recorder's users of the Rust client.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use tailfold_client::{AppendError, Client, Receipt, Start, SubscribeOptions, core::Recipient};
use tailfold_protocol::{
    Error, InputOffset, NodeId, OutputOffset,
    codec::DecodeError,
    deployment::GuestLimits,
    message::{Request, Response},
    records::AppendRecord,
    release::ReleaseOptions,
    shard::{ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery, WorkloadRef},
};
use tailfold_runtime::{Runtime, RuntimeConfig};

use super::{
    event::{AppendResult, Observation},
    recorder::{KEY_PREFIX, Session},
};
use crate::guests::digest::build_module;

pub const SUBSCRIBER: &str = "rust-subscriber";
const INTERVAL: Duration = Duration::from_millis(10);
/// A subscriber resumes from its cursor after this many batches, on average.
const BATCHES_PER_SUBSCRIPTION: u32 = 5000;

fn record_append(
    session: &Session,
    key: &str,
    invoked_us: u64,
    data: Vec<u8>,
    result: Result<Receipt, AppendError>,
) {
    let result = match result {
        Ok(receipt) => {
            AppendResult::Saved { offset: receipt.offset.0, timestamp: receipt.timestamp }
        }
        Err(error) if error.is_outcome_unknown() => {
            AppendResult::Unknown { reason: error.to_string() }
        }
        Err(error) => AppendResult::NotSaved { reason: error.to_string() },
    };
    session.record_event(key, invoked_us, Observation::Append { data, result });
}

/// Pipelines batches without idempotency keys, so only the producer session prevents duplicates.
pub async fn produce_batches(mut session: Session, client: Client, inputs_per_s: u32) {
    let (app, clock) = (session.shared.app, session.shared.clock);
    let (mut producer, mut pending) = (client.create_producer(), FuturesUnordered::new());
    let (mut ticks, mut is_running) = (tokio::time::interval(INTERVAL), true);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    while is_running || !pending.is_empty() {
        tokio::select! {
            _ = ticks.tick(), if is_running => {
                is_running = session.wait_for_turn(Duration::ZERO).await;
                if producer.has_failed() {
                    producer = client.create_producer();
                }
                let (mut batch, mut inputs) = (client.create_batch(), Vec::new());
                for _ in 0..inputs_per_s / 100 {
                    let (key, data) = (session.select_key(), session.create_input());
                    let record = AppendRecord { app, key: &key, idempotency_key: b"", data: &data };
                    batch.push(&record).expect("the record is within the limits");
                    inputs.push((key, data));
                }
                let invoked_us = clock.read_us();
                let results = producer.submit_batch(batch).await.wait_for_results();
                pending.push(async move { (invoked_us, inputs, results.await) });
            }
            Some((invoked_us, inputs, results)) = pending.next() => {
                for ((key, data), result) in inputs.into_iter().zip(results) {
                    record_append(&session, &key, invoked_us, data, result);
                }
            }
        }
    }
}

/// Appends single records. One that was definitely not saved is appended again once.
pub async fn append_records(mut session: Session, client: Client) {
    while session.wait_for_turn(INTERVAL).await {
        let (key, data) = (session.select_key(), session.create_input());
        let record =
            AppendRecord { app: session.shared.app, key: &key, idempotency_key: b"", data: &data };
        for _ in 0..2 {
            let invoked_us = session.shared.clock.read_us();
            let result = client.append(&record).await;
            let is_retry_safe = matches!(result, Err(AppendError::NotSaved(_)));
            record_append(&session, &key, invoked_us, data.clone(), result);
            if !is_retry_safe {
                break;
            }
        }
    }
}

pub fn decode_records<T: Into<U>, U>(
    records: impl Iterator<Item = Result<T, DecodeError>>,
) -> Result<Vec<U>, Error> {
    records.map(|record| Ok(record?.into())).collect()
}

fn convert_description(info: Option<&WorkloadInfo>) -> Observation {
    Observation::Describe {
        input_tail: info.map_or(0, |info| info.input_tail.0),
        next_input_offset: info.map_or(0, |info| info.position.next_input_offset.0),
        output_tail: info.map_or(0, |info| info.position.output_tail.0),
    }
}

pub async fn read_logs(mut session: Session, client: Client) {
    while session.wait_for_turn(INTERVAL).await {
        let (app, key) = (session.shared.app, session.select_key());
        let invoked_us = session.shared.clock.read_us();
        let observation = if session.random.random() {
            let from =
                session.select_offset(session.find_latest_input(&key).map_or(0, |input| input.0));
            let inputs = client.read_inputs(app, &key, InputOffset(from), 16).await;
            inputs.and_then(|inputs| {
                Ok(Observation::ReadInputs { from, inputs: decode_records(inputs.iter())? })
            })
        } else {
            let from = session.select_offset(session.count_deliveries(SUBSCRIBER, &key));
            let outputs =
                client.read_outputs(app, &key, OutputOffset(from), 16, Duration::ZERO).await;
            outputs.and_then(|outputs| {
                Ok(Observation::ReadOutputs { from, outputs: decode_records(outputs.iter())? })
            })
        };
        if let Ok(observation) = observation {
            session.record_event(&key, invoked_us, observation);
        }
    }
}

/// Asks `node` whether or not it leads, as a client with an outdated view does. Requests overlap,
/// so a frozen or isolated leader has recent ones waiting when it resumes.
pub async fn describe_on_replica(mut session: Session, client: Client, node: NodeId) {
    let client = client.with_timeout(Duration::from_secs(2));
    let (mut pending, mut ticks) = (FuturesUnordered::new(), tokio::time::interval(INTERVAL));
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            _ = ticks.tick() => {
                if !session.wait_for_turn(Duration::ZERO).await {
                    return;
                }
                let (app, key) = (session.shared.app, session.select_key());
                let recipient = Recipient::Replica(client.locate_shard(app, &key), node);
                let workload = WorkloadRef::Key { app, key: key.clone() };
                let request = Request::Shard(ShardRequest::Read { workload, query: WorkloadQuery::Describe });
                let invoked_us = session.shared.clock.read_us();
                let response = client.send_request(recipient, request);
                pending.push(async move { (key, invoked_us, response.await) });
            }
            Some((key, invoked_us, response)) = pending.next() => {
                if let Ok(Response::Shard(ShardResponse::Workload(info))) = response {
                    session.record_event(&key, invoked_us, convert_description(info.as_deref()));
                }
            }
        }
    }
}

/// Runs until it is cancelled.
pub async fn follow_outputs(mut session: Session, client: Client) {
    let mut options = SubscribeOptions { key_prefix: KEY_PREFIX.into(), ..Default::default() };
    loop {
        let Ok(mut subscription) = client.subscribe(session.shared.app, options.clone()).await
        else {
            tokio::time::sleep(INTERVAL).await;
            continue;
        };
        while !session.random.random_ratio(1, BATCHES_PER_SUBSCRIPTION)
            && let Ok(chunk) = subscription.next_batch().await
        {
            session.record_deliveries(&chunk.outputs);
        }
        options.start = Start::Cursor(subscription.get_cursor().clone());
    }
}

/// The guest's `import_state` changes the hash, so that each migration shows in all later outputs.
async fn deploy_version(client: &Client, app_name: &str, version: u32) -> anyhow::Result<()> {
    let (source, limits) = (build_module(version), GuestLimits::SMALL);
    let module = tokio::task::block_in_place(|| {
        anyhow::Ok(
            Runtime::new(RuntimeConfig::default())?.prepare_module(source.as_bytes(), &limits)?,
        )
    })?;
    // The fault policy is inherited from the first deployment.
    let options = ReleaseOptions { allows_state_change: true, ..ReleaseOptions::default() };
    client
        .release_module(app_name, module.bytes, module.source_hash, limits, options, None)
        .await?;
    Ok(())
}

/// Deploys a new version of the guest after each `interval`. A failed request is repeated.
pub async fn deploy_upgrades(session: Session, client: Client, interval: Duration) {
    let mut version = 2;
    while session.wait_for_turn(interval).await {
        session.record_deployment(version, false);
        if deploy_version(&client, &session.shared.app_name, version).await.is_ok() {
            session.record_deployment(version, true);
            version += 1;
        }
    }
}
