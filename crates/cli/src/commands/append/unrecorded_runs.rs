//! Finds the records that an earlier run saved without storing its prefix usage, as release 0.4 did for a pipe.
//!
//! If the input lacks one of them, a record that looks new can be that one under another workload key.

use futures_util::{StreamExt, TryStreamExt};
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, Error,
    records::{KeyQuery, KeyQueryBatch, KeyStatus},
};

const WORKLOADS_PER_LOOKUP: usize = 2048;

/// Selects the workloads that have a saved record after the input's last one.
pub(super) struct RecordSearch<'a> {
    pub client: &'a Client,
    pub app: AppId,
    /// Returns the idempotency key that follows that of a workload's last record in the input.
    pub format_next_key: &'a dyn Fn(&str) -> String,
}

impl RecordSearch<'_> {
    pub async fn search_application(&self, key_prefix: &str) -> Result<Vec<String>, Error> {
        let workloads = self.client.stream_workloads(self.app, key_prefix);
        let mut pages = workloads.map_ok(|info| info.key).chunks(WORKLOADS_PER_LOOKUP);
        let mut selected = Vec::new();
        while let Some(page) = pages.next().await {
            let workloads = page.into_iter().collect::<Result<_, _>>()?;
            selected.extend(self.select_workloads(workloads).await?);
        }
        Ok(selected)
    }

    /// Shortens the result of an earlier search until it is empty, or its last workload is still selected.
    pub async fn update_result(&self, workloads: &mut Vec<String>) -> Result<(), Error> {
        let mut selected = Vec::new();
        while selected.is_empty() && !workloads.is_empty() {
            let page = workloads.split_off(workloads.len().saturating_sub(WORKLOADS_PER_LOOKUP));
            selected = self.select_workloads(page).await?;
        }
        workloads.extend(selected);
        Ok(())
    }

    async fn select_workloads(&self, workloads: Vec<String>) -> Result<Vec<String>, Error> {
        let mut queries = KeyQueryBatch::default();
        for key in &workloads {
            let next_key = (self.format_next_key)(key);
            let idempotency_key = next_key.as_bytes();
            queries.push(&KeyQuery { app: self.app, key, idempotency_key, payload_hash: 0 });
        }
        let statuses = self.client.find_keys(&queries).await?;
        let results = workloads.into_iter().zip(statuses);
        let used = results.filter(|(_, status)| matches!(status, KeyStatus::Used { .. }));
        Ok(used.map(|(key, _)| key).collect())
    }
}
