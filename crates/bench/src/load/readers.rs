//! The read side of a run: subscribers, audit queries and the final read-back.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_client::{Client, Cursor, Start, SubscribeOptions, Subscription};
use tailfold_protocol::{AppId, InputOffset, Timestamp, records::InputRecord};
use tokio::task::JoinSet;

use super::{
    checker::{Findings, LogHash},
    statistics::Latencies,
    verifier::Verifier,
};
use crate::{
    clock::RunClock,
    cluster::CLIENT_TIMEOUT,
    gateway_client::{GatewayClient, HttpError, StateBody},
    violation::Promise,
};

const CONCURRENT_READ_COUNT: usize = 32;
/// The number of past states from which an audit query picks one.
const MAX_STATE_SAMPLES: usize = 10_000;

#[derive(Clone)]
pub struct Readers {
    pub client: Client,
    pub app: AppId,
    pub verifier: Arc<Verifier>,
    pub clock: RunClock,
}

impl Readers {
    /// Opens one subscription for each of `starts`. Together they cover every shard.
    pub async fn open_subscriptions(
        &self,
        starts: Vec<Start>,
    ) -> anyhow::Result<Vec<Subscription>> {
        let (map, count) = (self.client.get_cluster_map(), starts.len());
        let subscriptions = starts.into_iter().enumerate().map(|(index, start)| {
            let shards = Some(map.list_shards().skip(index).step_by(count).collect());
            let key_prefix = self.verifier.key_prefix.clone();
            self.client.subscribe(
                self.app,
                SubscribeOptions { start, key_prefix, shards, ..Default::default() },
            )
        });
        try_join_all(subscriptions).await.context("cannot subscribe")
    }

    /// Passes every output to the verifier. Returns only on an error.
    pub async fn verify_outputs(self, mut subscription: Subscription) -> anyhow::Result<()> {
        let mut findings = Findings::default();
        loop {
            let chunk = subscription.next_batch().await.context("the subscription failed")?;
            self.verifier.record_outputs(&chunk.outputs, self.clock.read_us(), &mut findings)?;
            tokio::task::consume_budget().await;
        }
    }

    /// Reads all outputs again from `cursors` and compares them with those that were verified.
    /// Returns outputs per second.
    pub async fn measure_catch_up(&self, cursors: Vec<Cursor>) -> anyhow::Result<f64> {
        let latest = self.open_subscriptions(vec![Start::Latest; cursors.len()]).await?;
        let ends: Vec<Cursor> =
            latest.into_iter().map(|subscription| subscription.get_cursor().clone()).collect();
        let start_us = self.clock.read_us();
        let subscriptions =
            self.open_subscriptions(cursors.into_iter().map(Start::Cursor).collect()).await?;
        let mut tasks = JoinSet::new();
        for (mut subscription, end) in subscriptions.into_iter().zip(ends) {
            let verifier = self.verifier.clone();
            tasks.spawn(async move {
                let mut hashes = vec![LogHash::default(); verifier.workloads.len()];
                while !subscription.get_cursor().has_reached(&end) {
                    let chunk =
                        tokio::time::timeout(CLIENT_TIMEOUT, subscription.next_batch()).await??;
                    for output in chunk.outputs.iter() {
                        let output = output?;
                        hashes[verifier.find_rank(output.key)?].add_output(&output);
                    }
                }
                anyhow::Ok(hashes)
            });
        }
        let results: Vec<_> = tasks
            .join_all()
            .await
            .into_iter()
            .collect::<Result<_, _>>()
            .context("the catch-up failed")?;
        let duration_s = (self.clock.read_us() - start_us) as f64 / 1e6;

        let mut output_count = 0;
        for rank in 0..self.verifier.workloads.len() {
            let actual = results.iter().map(|hashes| hashes[rank]).find(|hash| hash.length > 0);
            let actual = actual.unwrap_or_default();
            let expected = self.verifier.lock_checker(rank).received_outputs;
            output_count += actual.length;
            if actual != expected {
                let description = format!("a catch-up read {actual:?}, expected {expected:?}");
                self.verifier.report_violation(rank, Promise::ExactOutputs, description);
            }
        }
        Ok(output_count as f64 / duration_s)
    }

    /// Compares every input log with its acknowledgements, and returns the number of inputs read.
    pub async fn read_back_inputs(&self, has_timestamps: bool) -> anyhow::Result<u64> {
        let reads = stream::iter(0..self.verifier.workloads.len()).map(|rank| async move {
            let (key, mut actual) = (&self.verifier.workloads[rank].key, LogHash::default());
            loop {
                let inputs = self
                    .client
                    .read_inputs(self.app, key, InputOffset(actual.length), u32::MAX)
                    .await?;
                if inputs.is_empty() {
                    break;
                }
                for input in inputs.iter() {
                    let input = input?;
                    let timestamp = if has_timestamps { input.timestamp } else { Timestamp(0) };
                    actual.add_input(&InputRecord { timestamp, ..input });
                }
            }
            let expected = self.verifier.lock_checker(rank).acknowledged_inputs;
            if actual != expected {
                let description = format!("the input log is {actual:?}, expected {expected:?}");
                self.verifier.report_violation(rank, Promise::DurableInputs, description);
            }
            anyhow::Ok(actual.length)
        });
        let counts = reads.buffer_unordered(CONCURRENT_READ_COUNT);
        counts.try_fold(0, async |sum, count| Ok(sum + count)).await.context("the read-back failed")
    }

    /// Until `end_us`, samples reference states and asks the gateway for random earlier samples.
    pub async fn query_states(
        &self,
        gateway: &GatewayClient,
        queries_per_s: u32,
        end_us: u64,
        seed: u64,
    ) -> anyhow::Result<Latencies> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut interval = tokio::time::interval(Duration::from_secs(1) / queries_per_s);
        let (mut samples, mut queries) = (VecDeque::new(), JoinSet::new());
        while self.clock.read_us() < end_us {
            let scheduled_at = interval.tick().await;
            // A log-uniform rank selects hot workloads as often as Zipf traffic does.
            let rank = (self.verifier.workloads.len() as f64).powf(random.random()) as usize - 1;
            samples.truncate(MAX_STATE_SAMPLES - 1);
            samples.push_front((rank, self.verifier.lock_checker(rank).sample_state()));
            let (rank, (offset, expected)) = samples[random.random_range(..samples.len())].clone();
            let (gateway, verifier) = (gateway.clone(), self.verifier.clone());
            let offset = offset.0;
            if !verifier.lock_checker(rank).has_outputs_before(InputOffset(offset)) {
                continue;
            }
            queries.spawn(async move {
                let path =
                    format!("workloads/{}/state?offset={offset}", verifier.workloads[rank].key);
                let answer = match gateway.get_json::<StateBody>(&path).await {
                    Err(HttpError::Refused { status: 410, .. }) => return Ok(None),
                    result => result.context("an audit query failed")?,
                };
                if (answer.offset, &answer.state) != (offset, &expected) {
                    let description =
                        format!("the state at offset={offset} is {answer:?}, expected {expected}");
                    verifier.report_violation(rank, Promise::ExactReplay, description);
                }
                anyhow::Ok(Some(scheduled_at.elapsed()))
            });
        }
        let mut latencies = Latencies::default();
        for latency in queries.join_all().await {
            latency?.into_iter().for_each(|latency| latencies.record(crate::clock::to_us(latency)));
        }
        Ok(latencies)
    }
}
