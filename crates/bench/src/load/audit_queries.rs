//! Audit queries beside the load. Each answer is compared with an earlier reference state.

use std::{collections::VecDeque, time::Duration};

use anyhow::Context;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tokio::task::JoinSet;

use super::{appender::retry_request, readers::Readers, statistics::Latencies};
use crate::{
    clock::to_us,
    cluster::{CLIENT_TIMEOUT, ClusterAccess},
    gateway_client::{HttpError, StateBody},
    guests::hash_state,
    violation::Promise,
};

/// The number of past states from which an audit query picks one.
const MAX_STATE_SAMPLES: usize = 10_000;

/// Until `end_us`, samples reference states and asks the gateway for random earlier samples.
pub async fn query_states(
    readers: &Readers,
    access: &ClusterAccess,
    queries_per_s: u32,
    end_us: u64,
    seed: u64,
) -> anyhow::Result<Latencies> {
    let Readers { apps, verifier, clock, .. } = readers;
    let gateways = apps.iter().map(|app| access.connect_gateway(0, &app.plan.name, CLIENT_TIMEOUT));
    let gateways: Vec<_> = gateways.collect::<Result<_, _>>()?;
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut interval = tokio::time::interval(Duration::from_secs(1) / queries_per_s);
    let (mut samples, mut queries) = (VecDeque::new(), JoinSet::new());
    let mut latencies = Latencies::default();
    let mut record_latency = |latency: Option<Duration>| {
        latency.into_iter().for_each(|latency| latencies.record(to_us(latency)))
    };
    while clock.read_us() < end_us {
        let scheduled_at = interval.tick().await;
        // A log-uniform rank selects hot workloads as often as Zipf traffic does.
        let rank = (verifier.workloads.len() as f64).powf(random.random()) as usize - 1;
        if verifier.workloads[rank].has_effect_inputs {
            continue;
        }
        let (offset, state) = verifier.lock_checker(rank).sample_state();
        samples.truncate(MAX_STATE_SAMPLES - 1);
        samples.push_front((rank, offset, hash_state(&state)));
        let (rank, offset, expected_hash) = samples[random.random_range(..samples.len())];
        if offset.0 == 0 || !verifier.lock_checker(rank).has_outputs_before(offset) {
            continue;
        }
        let (gateway, verifier) =
            (gateways[verifier.workloads[rank].app_index].clone(), verifier.clone());
        queries.spawn(async move {
            let path = format!("workloads/{}/state?offset={offset}", verifier.workloads[rank].key);
            let answer = match retry_request(|| gateway.get_json::<StateBody>(&path)).await {
                Err(HttpError::Refused { status: 410, .. }) => return Ok(None),
                result => result.context("an audit query failed")?,
            };
            let latency = scheduled_at.elapsed();
            if (answer.offset, hash_state(&answer.state)) != (offset.0, expected_hash) {
                let description =
                    format!("the state at offset={offset} differs from the reference: {answer:?}");
                verifier.report_violation(rank, Promise::ExactReplay, description);
            }
            anyhow::Ok(Some(latency))
        });
        while let Some(result) = queries.try_join_next() {
            record_latency(result??);
        }
    }
    while let Some(result) = queries.join_next().await {
        record_latency(result??);
    }
    Ok(latencies)
}
