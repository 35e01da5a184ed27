//! Runs the guest that moves money with messages and timers on a cluster.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use tailfold_client::{Client, RecordBatch};
use tailfold_protocol::{
    AppId, Error,
    deployment::GuestLimits,
    live_query::QueryOutcome,
    records::AppendRecord,
    shard::{ShardResponse, WorkloadQuery},
    version::FormatVersion,
};
use tailfold_runtime::{Runtime, RuntimeConfig};
use tailfold_transfer_guest::{APP_NAME, Totals, build_source, format_key};

const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_QUERY_COUNT: usize = 512;

#[derive(Clone)]
pub struct TransferClient {
    pub client: Client,
    pub app: AppId,
    keys: Arc<[String]>,
}

impl TransferClient {
    pub async fn deploy_guest(
        client: Client,
        account_count: usize,
        version: u32,
    ) -> anyhow::Result<Self> {
        let limits = GuestLimits { sandbox_version: FormatVersion::V2, ..GuestLimits::default() };
        let module = Runtime::new(RuntimeConfig::default())?
            .prepare_module(build_source(version).as_bytes(), &limits)?;
        let (app, _) =
            client.deploy_module(APP_NAME, module.bytes, module.source_hash, limits, None).await?;
        Ok(Self { client, app, keys: (0..account_count).map(format_key).collect() })
    }

    pub fn with_account_count(&self, account_count: usize) -> Self {
        Self { keys: (0..account_count).map(format_key).collect(), ..self.clone() }
    }

    /// Each of `inputs` is an account's index and an encoded request.
    pub fn build_batch(
        &self,
        inputs: impl Iterator<Item = (usize, Vec<u8>)>,
    ) -> Result<RecordBatch, Error> {
        let mut batch = self.client.create_batch();
        for (index, data) in inputs {
            batch.push(&AppendRecord {
                app: self.app,
                key: &self.keys[index],
                idempotency_key: &[],
                data: &data,
            })?;
        }
        Ok(batch)
    }

    pub async fn append_inputs(
        &self,
        inputs: impl Iterator<Item = (usize, Vec<u8>)>,
    ) -> anyhow::Result<()> {
        let results = self.client.append_batch(self.build_batch(inputs)?).await;
        Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
    }

    pub async fn fetch_totals(&self) -> Result<Totals, Error> {
        let queries = self.keys.iter().map(|key| {
            self.client.read_workload(
                self.app,
                key,
                WorkloadQuery::LiveState { argument: Default::default() },
            )
        });
        let (mut responses, mut totals) =
            (stream::iter(queries).buffer_unordered(CONCURRENT_QUERY_COUNT), Totals::default());
        while let Some(response) = responses.try_next().await? {
            if let ShardResponse::LiveState { outcome: QueryOutcome::Emitted(state), .. } = response
            {
                totals.add_account(&state);
            }
        }
        Ok(totals)
    }

    /// Fails unless every checked timer fires, every message arrives and the balances equal the deposits.
    pub async fn wait_until_settled(&self) -> anyhow::Result<Totals> {
        let (started_at, mut previous) = (Instant::now(), None);
        loop {
            let totals = self.fetch_totals().await?;
            // The accounts are read one after another, so only two equal results show one state.
            if previous.replace(totals) == Some(totals) && totals.is_settled() {
                return Ok(totals);
            }
            ensure!(
                totals.violation_count == 0 && started_at.elapsed() < SETTLEMENT_TIMEOUT,
                "the transfers do not settle: {totals:?}"
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}
