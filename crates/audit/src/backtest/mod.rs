//! Replays a period of many workloads on a candidate module, and streams what differs.
//!
//! # Invariants
//!
//! - Each difference is reported once, and each input of the period is either compared or in a gap.
//! - Memory does not depend on the number of workloads or of differences: a replay waits while its
//!   batch has not been taken.
//!
//! See journal/backtest.md for the measurements.

mod final_state;
mod options;
mod report;
mod workload;

use std::{
    collections::{BTreeMap, HashSet},
    future::ready,
    sync::Arc,
};

use bytes::Bytes;
use futures_util::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use tailfold_client::Client;
use tailfold_protocol::{AppId, DeploymentId, Error, deployment::Deployment, shard::WorkloadInfo};
use tokio::{sync::mpsc, time::Instant};

use self::workload::{Batch, Parameters};
pub use self::{
    final_state::{StateDifference, StateView},
    options::{BacktestOptions, Partition, Sample},
    report::{BacktestTotals, Finding, FindingBatch, Gap},
};
use crate::{
    AuditError, Auditor, bulk_replay::BulkReplay, history::PROCESSING_TIMEOUT,
    states::finalize_time, trial::Plan,
};

const QUEUED_BATCH_COUNT: usize = 64;
/// A workload replays on one thread, so this many of those with the most inputs start first.
const EARLY_WORKLOAD_COUNT: usize = 256;
const CONCURRENT_DESCRIPTION_COUNT: usize = 64;

type WorkloadStream<'a> = BoxStream<'a, Result<WorkloadInfo, Error>>;

/// A running backtest. Dropping it cancels its replays.
pub struct Backtest<'a, B> {
    replays: BulkReplay<WorkloadStream<'a>, ()>,
    parameters: Arc<Parameters>,
    sender: mpsc::Sender<Batch<B>>,
    receiver: mpsc::Receiver<Batch<B>>,
    totals: BacktestTotals,
}

impl<B: FindingBatch> Backtest<'_, B> {
    /// Returns the next findings, or `None` at the end. A batch is empty if it only advances the
    /// totals. Cancellation loses no batch.
    pub async fn read_batch(&mut self) -> Result<Option<B>, AuditError> {
        let Self { replays, parameters, sender, receiver, totals } = self;
        let batch = loop {
            let start_replay = |listed| parameters.clone().test_workload(listed, sender.clone());
            tokio::select! {
                biased;
                result = replays.take_result(start_replay) => if result?.is_none() {
                    break receiver.try_recv().ok();
                },
                batch = receiver.recv() => break batch,
            }
        };
        Ok(batch.map(|batch| {
            totals.add_totals(batch.totals);
            batch.findings
        }))
    }

    pub fn get_totals(&self) -> &BacktestTotals {
        &self.totals
    }
}

impl Auditor {
    /// Starts to replay the selected workloads on the module `source`. Refuses a time outside the
    /// audit horizon.
    pub async fn start_backtest<'a, B: FindingBatch>(
        &self,
        client: &'a Client,
        app_name: &str,
        source: Bytes,
        options: &'a BacktestOptions,
    ) -> Result<Backtest<'a, B>, AuditError> {
        client.record_read("backtest", app_name, None).await?;
        options.check_period()?;
        let app = client.find_application(app_name).await?;
        let admission = self.admit_scan(app).await?;
        for time in options.list_times().filter(|_| options.keys.is_empty()) {
            finalize_time(client, app, &options.key_prefix, time).await?;
        }
        let (workloads, totals) = select_workloads(client, app, options).await?;

        let module = self.prepare_module(source, options.limits).await?;
        let deployment = Deployment {
            app_name: app_name.to_owned(),
            ..module.create_deployment(DeploymentId::default(), options.limits)
        };
        let (earlier, send_to) = (list_installed(client, app).await?, options.send_to.clone());
        let mut plan =
            Plan::load(self, client, &earlier, deployment, module.bytes, send_to).await?;
        plan.table_overrides = options.tables.clone().into();
        let parameters = Arc::new(Parameters {
            plan,
            period: options.period,
            query_argument: options.query_argument.clone(),
            processing_deadline: Instant::now() + PROCESSING_TIMEOUT,
        });
        let replays = BulkReplay::new(self, client, admission, workloads).keep_threads_busy();
        let (sender, receiver) = mpsc::channel(QUEUED_BATCH_COUNT);
        Ok(Backtest { replays, parameters, sender, receiver, totals })
    }
}

/// Returns the deployments that every shard has installed.
async fn list_installed(client: &Client, app: AppId) -> Result<Vec<Deployment>, Error> {
    let shards = client.get_cluster_map().list_shards().collect::<Vec<_>>();
    let lists = try_join_all(shards.into_iter().map(|shard| client.list_deployments(shard, app)));
    let shortest = lists.await?.into_iter().min_by_key(Vec::len).filter(|list| !list.is_empty());
    shortest.ok_or_else(|| Error::Unavailable("the first deployment is being installed".into()))
}

/// Returns the selected workloads in the order of their replays, and their counts.
async fn select_workloads<'a>(
    client: &'a Client,
    app: AppId,
    options: &'a BacktestOptions,
) -> Result<(WorkloadStream<'a>, BacktestTotals), Error> {
    let describe_workload = move |key: String| async move {
        // Like `finalize_time`, for the shard of this key.
        for time in options.list_times() {
            client.find_offset_at_time(app, &key, Some(time)).await?;
        }
        let info = client.describe_workload(app, &key).await?;
        info.ok_or_else(|| Error::NotFound(format!("workload {key:?}")))
    };
    let list_workloads = || match options.keys.is_empty() {
        true => client.stream_workloads(app, &options.key_prefix).boxed(),
        false => (stream::iter(options.keys.clone()).map(describe_workload))
            .buffered(CONCURRENT_DESCRIPTION_COUNT)
            .boxed(),
    };
    let (mut workloads, mut totals) = (list_workloads(), BacktestTotals::default());
    let mut largest = BTreeMap::new();
    while let Some(info) = workloads.try_next().await? {
        if !options.includes_key(&info.key) {
            totals.unselected_workload_count += 1;
            continue;
        }
        totals.selected_workload_count += 1;
        largest.insert((info.input_tail, info.key.clone()), info);
        if largest.len() > EARLY_WORKLOAD_COUNT {
            largest.pop_first();
        }
    }
    let early_keys: HashSet<_> = largest.keys().map(|(_, key)| key.clone()).collect();
    // The listing has the order of a segment, so neighbors share their reads from the archive.
    let others = (totals.selected_workload_count > largest.len() as u64).then(|| {
        list_workloads().try_filter(move |info| {
            ready(options.includes_key(&info.key) && !early_keys.contains(&info.key))
        })
    });
    let early = stream::iter(largest.into_values().rev()).map(Ok);
    Ok((early.chain(stream::iter(others).flatten()).boxed(), totals))
}
