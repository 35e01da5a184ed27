//! Replays everything inside the audit horizon and compares it with the stored history.

use futures_util::{StreamExt, TryStreamExt, stream};
use tailfold_client::Client;
use tailfold_protocol::Timestamp;

use crate::{
    AuditError, Auditor, Mismatch, Period, Verification, history::WorkloadHistory,
    source::WorkloadSource,
};

const CONCURRENT_WORKLOADS: usize = 16;

impl Auditor {
    /// Verifies one workload, or all of them if `key` is `None`. `report_progress` receives the
    /// number of inputs replayed since its last call.
    pub async fn verify_history(
        &self,
        client: &Client,
        app: &str,
        key: Option<&str>,
        report_progress: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Verification, AuditError> {
        client.record_read("verify", app, key).await?;
        let app = client.find_application(app).await?;
        let admission = &self.admit_scan(app).await?;
        let keys = match key {
            Some(key) => vec![key.to_owned()],
            None => {
                client.list_workloads(app, "").await?.into_iter().map(|info| info.key).collect()
            }
        };
        let report_progress = &report_progress;
        let verify_key = |key| async move {
            let source = WorkloadSource::new(client, app, key, admission);
            match source.retry_after_trim(|| self.verify_workload(&source, report_progress)).await {
                Err(AuditError::Mismatch { offset, description }) => {
                    let mismatches = vec![Mismatch { key: source.key, offset, description }];
                    Ok(Verification { mismatches, ..Verification::default() })
                }
                result => result,
            }
        };
        let mut results = stream::iter(keys).map(verify_key).buffer_unordered(CONCURRENT_WORKLOADS);
        let mut total = Verification::default();
        while let Some(result) = results.try_next().await? {
            total.workload_count += 1;
            total.input_count += result.input_count;
            total.output_count += result.output_count;
            total.snapshot_count += result.snapshot_count;
            total.mismatches.extend(result.mismatches);
        }
        total.mismatches.sort_by(|left, right| left.key.cmp(&right.key));
        Ok(total)
    }

    async fn verify_workload(
        &self,
        source: &WorkloadSource,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Verification, AuditError> {
        let mut history = WorkloadHistory::open(self, source, Period::HORIZON).await?;
        let replay = history.start_replay().await?;
        let start = replay.workload.get_position();
        let reader = history.create_reader(history.range.clone(), true);
        let replay = history.continue_replay(replay, reader, report_progress).await?;
        let replay = history.compare_stored_deltas(replay).await?;
        let replay = history.fire_timers(replay, Timestamp(i64::MAX)).await?;
        let end = replay.workload.get_position();
        Ok(Verification {
            input_count: end.next_input_offset.0 - start.next_input_offset.0,
            output_count: end.output_tail.0 - start.output_tail.0,
            snapshot_count: replay.snapshot_count,
            ..Verification::default()
        })
    }
}
