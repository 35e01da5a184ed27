//! Further subscribers, which must receive the same outputs as the timed ones.

use std::pin::pin;

use anyhow::Context;
use tailfold_client::{Cursor, Start, Subscription};
use tokio::{sync::oneshot, task::JoinSet};

use super::{checker::LogHash, readers::Readers, verifier::Verifier};
use crate::{cluster::CLIENT_TIMEOUT, violation::Promise};

pub struct SecondSubscribers {
    readers: Readers,
    ends: Vec<oneshot::Sender<Cursor>>,
    tasks: JoinSet<anyhow::Result<Vec<LogHash>>>,
}

impl SecondSubscribers {
    /// `cursors` are those of the results of one [`Readers::open_subscriptions`].
    pub async fn start(readers: Readers, cursors: &[Cursor]) -> anyhow::Result<Self> {
        let starts = cursors.iter().cloned().map(Start::Cursor).collect();
        let (mut ends, mut tasks) = (Vec::new(), JoinSet::new());
        for subscription in readers.open_subscriptions(starts).await? {
            let ((sender, end), verifier) = (oneshot::channel(), readers.verifier.clone());
            ends.push(sender);
            tasks.spawn(async move { hash_outputs(subscription, end, &verifier).await });
        }
        Ok(Self { readers, ends, tasks })
    }

    /// Reads to the end of the log, compares the outputs with the verified ones, and returns their
    /// number.
    pub async fn check_outputs(mut self) -> anyhow::Result<u64> {
        let latest = self.readers.open_subscriptions(vec![Start::Latest; self.ends.len()]).await?;
        for (sender, subscription) in self.ends.into_iter().zip(latest) {
            // A task that has ended has an error, which is returned below.
            let _ = sender.send(subscription.get_cursor().clone());
        }
        let mut results = Vec::new();
        while let Some(result) = self.tasks.join_next().await {
            results.push(result?.context("a second subscriber failed")?);
        }
        let (verifier, mut output_count) = (&self.readers.verifier, 0);
        for rank in 0..verifier.workloads.len() {
            let actual = results.iter().map(|hashes| hashes[rank]).find(|hash| hash.length > 0);
            let actual = actual.unwrap_or_default();
            let expected = verifier.lock_checker(rank).received_outputs;
            output_count += actual.length;
            if actual != expected {
                let description =
                    format!("a second subscriber read {actual:?}, expected {expected:?}");
                verifier.report_violation(rank, Promise::ExactOutputs, description);
            }
        }
        Ok(output_count)
    }
}

/// Returns a hash of each workload's outputs up to the cursor that `end` delivers.
async fn hash_outputs(
    mut subscription: Subscription,
    end: oneshot::Receiver<Cursor>,
    verifier: &Verifier,
) -> anyhow::Result<Vec<LogHash>> {
    let mut hashes = vec![LogHash::default(); verifier.workloads.len()];
    let (mut receiver, mut end) = (pin!(end), None);
    while !end.as_ref().is_some_and(|end| subscription.get_cursor().has_reached(end)) {
        tokio::select! {
            cursor = &mut receiver, if end.is_none() => end = Some(cursor?),
            () = tokio::time::sleep(CLIENT_TIMEOUT), if end.is_some() => {
                anyhow::bail!("no output arrived within {CLIENT_TIMEOUT:?}")
            }
            chunk = subscription.next_batch() => for output in chunk?.outputs.iter() {
                let output = output?;
                hashes[verifier.find_rank(output.key)?].add_output(&output);
            },
        }
        tokio::task::consume_budget().await;
    }
    Ok(hashes)
}
