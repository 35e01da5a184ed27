//! The read side of a run: subscribers and the final read-back.

use std::sync::Arc;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tailfold_client::{Client, Start, SubscribeOptions, Subscription};
use tailfold_protocol::{AppId, InputOffset, Timestamp, records::InputRecord};

use super::{
    checker::{Findings, LogHash},
    profile::AppPlan,
    verifier::Verifier,
};
use crate::{clock::RunClock, violation::Promise};

const CONCURRENT_READ_COUNT: usize = 32;

pub struct Application {
    pub plan: AppPlan,
    pub id: AppId,
}

#[derive(Clone)]
pub struct Readers {
    pub client: Client,
    pub apps: Arc<[Application]>,
    pub verifier: Arc<Verifier>,
    pub clock: RunClock,
}

impl Readers {
    pub fn find_app(&self, rank: usize) -> &Application {
        &self.apps[self.verifier.workloads[rank].app_index]
    }

    /// Opens one subscription for each of `starts`, whose length is a multiple of the number of
    /// applications. Together they cover every shard of every application.
    pub async fn open_subscriptions(
        &self,
        starts: Vec<Start>,
    ) -> anyhow::Result<Vec<Subscription>> {
        self.open_subscriptions_on(std::slice::from_ref(&self.client), starts).await
    }

    /// Like [`Self::open_subscriptions`], on each of `clients` in turn.
    pub async fn open_subscriptions_on(
        &self,
        clients: &[Client],
        starts: Vec<Start>,
    ) -> anyhow::Result<Vec<Subscription>> {
        let count = starts.len() / self.apps.len();
        let subscriptions = starts.into_iter().enumerate().map(|(index, start)| {
            let app = self.apps[index / count].id;
            self.open_subscription(
                &clients[index % clients.len()],
                app,
                (index % count, count),
                start,
            )
        });
        try_join_all(subscriptions).await
    }

    /// Subscribes to every `count`th shard, from the one at `index`.
    pub async fn open_subscription(
        &self,
        client: &Client,
        app: AppId,
        (index, count): (usize, usize),
        start: Start,
    ) -> anyhow::Result<Subscription> {
        let shards =
            Some(client.get_cluster_map().list_shards().skip(index).step_by(count).collect());
        let key_prefix = self.verifier.key_prefix.clone();
        let options = SubscribeOptions { start, key_prefix, shards, ..Default::default() };
        client.subscribe(app, options).await.context("cannot subscribe")
    }

    /// Runs [`Self::verify_outputs`] on its own thread, because a wait behind the tasks that check
    /// acknowledgements would count as the cluster's latency. Dropping the future stops that thread.
    pub async fn verify_outputs_on_thread(self, subscription: Subscription) -> anyhow::Result<()> {
        let (_cancellation, cancelled) = tokio::sync::oneshot::channel::<()>();
        let runtime = tokio::runtime::Handle::current();
        let run_subscriber = move || {
            runtime.block_on(async {
                tokio::select! {
                    result = self.verify_outputs(subscription) => result,
                    _ = cancelled => Ok(()),
                }
            })
        };
        tokio::task::spawn_blocking(run_subscriber).await?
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

    /// Compares every input log with its acknowledgements, and returns the number of inputs read.
    pub async fn read_back_inputs(&self) -> anyhow::Result<u64> {
        let reads = stream::iter(0..self.verifier.workloads.len()).map(|rank| async move {
            let (key, mut actual) = (&self.verifier.workloads[rank].key, LogHash::default());
            let (app, mut next_offset) = (self.find_app(rank), InputOffset(0));
            loop {
                let inputs = self.client.read_inputs(app.id, key, next_offset, u32::MAX).await?;
                if inputs.is_empty() {
                    break;
                }
                for input in inputs.iter() {
                    let input = input?;
                    next_offset = InputOffset(input.offset.0 + 1);
                    let timestamp =
                        if app.plan.protocol.is_kafka() { Timestamp(0) } else { input.timestamp };
                    if !self.verifier.workloads[rank].has_effect_inputs {
                        actual.add_input(&InputRecord { timestamp, ..input });
                    } else if input.cause.remove_marks() == Default::default() {
                        let offset = InputOffset(actual.length);
                        actual.add_input(&InputRecord { offset, timestamp, ..input });
                    }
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
}
