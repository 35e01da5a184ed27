//! The read side of a run: subscribers and the final read-back.

use std::sync::Arc;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tailfold_client::{Client, Start, SubscribeOptions, Subscription};
use tailfold_protocol::{AppId, InputOffset, Timestamp, records::InputRecord};

use super::{
    checker::{Findings, LogHash},
    verifier::Verifier,
};
use crate::{clock::RunClock, violation::Promise};

const CONCURRENT_READ_COUNT: usize = 32;

#[derive(Clone, Copy)]
pub struct Application {
    pub name: &'static str,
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
    /// Returns the index in `apps` of a workload's application.
    pub fn find_app_index(&self, rank: usize) -> usize {
        let name = self.verifier.workloads[rank].traffic.guest.get_app_name();
        self.apps.iter().position(|app| app.name == name).expect("every guest is deployed")
    }

    pub fn find_app(&self, rank: usize) -> Application {
        self.apps[self.find_app_index(rank)]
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
        let (map, count) = (self.client.get_cluster_map(), starts.len() / self.apps.len());
        let subscriptions = starts.into_iter().enumerate().map(|(index, start)| {
            let shards = Some(map.list_shards().skip(index % count).step_by(count).collect());
            let key_prefix = self.verifier.key_prefix.clone();
            clients[index % clients.len()].subscribe(
                self.apps[index / count].id,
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

    /// Compares every input log with its acknowledgements, and returns the number of inputs read.
    pub async fn read_back_inputs(&self, has_timestamps: bool) -> anyhow::Result<u64> {
        let reads = stream::iter(0..self.verifier.workloads.len()).map(|rank| async move {
            let (key, mut actual) = (&self.verifier.workloads[rank].key, LogHash::default());
            loop {
                let inputs = self
                    .client
                    .read_inputs(self.find_app(rank).id, key, InputOffset(actual.length), u32::MAX)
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
}
