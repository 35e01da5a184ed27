//! Replays real inputs on a candidate module and reports the outputs that would differ.

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tailfold_client::Client;
use tailfold_protocol::{DeploymentId, InputOffset};
use tailfold_runtime::Program;

use crate::{
    AuditError, Auditor, DryRunOptions, DryRunReport, FailedMigration, OutputDifference, Payload,
    Period,
    history::History,
    replay::{Replay, get_failure, visit_inputs},
    source::WorkloadSource,
    span::Span,
    verify::{CONCURRENT_WORKLOADS, check_key},
};

const MAX_DIFFERENCES_PER_WORKLOAD: usize = 3;
const MAX_DIFFERENCES: usize = 100;

fn compare_span(
    replay: &mut Replay,
    span: &Span,
    key: &str,
    report: &mut DryRunReport,
) -> Result<(), AuditError> {
    visit_inputs(span, |input, committed| {
        let committed = committed.expect("the period is inside the horizon");
        replay.apply_input(input, None)?;
        report.input_count += 1;
        if !replay.has_outputs(committed) {
            report.differing_input_count += 1;
            if report.differences.len() < MAX_DIFFERENCES_PER_WORKLOAD {
                report.differences.push(OutputDifference {
                    key: key.into(),
                    offset: input.offset,
                    input: Payload(input.data.to_vec()),
                    committed: committed.iter().map(|output| output.body.into()).collect(),
                    candidate: replay.list_outputs(),
                });
            }
        }
        Ok(true)
    })
}

impl Auditor {
    /// Migrates a past state of each workload to the module `source`, and folds the later inputs.
    pub async fn run_candidate(
        &self,
        client: &Client,
        app: &str,
        source: Bytes,
        options: DryRunOptions,
    ) -> Result<DryRunReport, AuditError> {
        let admission = &self.admit_scan().await?;
        let app = client.find_application(app).await?;
        let (runtime, limits) = (self.get_runtime(), options.limits);
        let candidate = &self
            .run_job(move || Ok(runtime.load_source(&source, DeploymentId(u32::MAX), limits)?))
            .await?;
        let mut keys = Vec::new();
        for key in &options.keys {
            keys.push(check_key(client, app, key).await?);
        }
        if keys.is_empty() {
            let mut workloads = client.list_workloads(app, "").await?;
            workloads.sort_by_key(|info| std::cmp::Reverse(info.position.next_input_offset));
            keys.extend(workloads.into_iter().take(options.workload_limit).map(|info| info.key));
        }

        let input_limit = options.input_limit;
        let run_key = |key| async move {
            let source = WorkloadSource::new(client, app, key, admission);
            source.retry_after_trim(|| self.run_workload(&source, candidate, input_limit)).await
        };
        let mut results = stream::iter(keys).map(run_key).buffered(CONCURRENT_WORKLOADS);
        let mut total = DryRunReport::default();
        while let Some(result) = results.try_next().await? {
            total.workload_count += 1;
            total.input_count += result.input_count;
            total.differing_input_count += result.differing_input_count;
            total.differences.extend(result.differences);
            total.differences.truncate(MAX_DIFFERENCES);
            total.failed_migrations.extend(result.failed_migrations);
        }
        Ok(total)
    }

    async fn run_workload(
        &self,
        source: &WorkloadSource,
        candidate: &Program,
        input_limit: u64,
    ) -> Result<DryRunReport, AuditError> {
        let mut history = History::open(self, source, Period::HORIZON).await?;
        let end = history.range.end;
        // Only the inputs that the current deployment processed are comparable.
        let last_upgrade = history
            .boundaries
            .iter()
            .map(|boundary| boundary.input_offset)
            .rfind(|&offset| offset < end);
        let start = InputOffset(end.0.saturating_sub(input_limit)).max(history.first_offset);
        let start = start.max(last_upgrade.unwrap_or_default());

        // A real deployment migrates the latest state, so that is tried first.
        let mut report = DryRunReport::default();
        for offset in [end, start] {
            history.range.start = offset;
            let mut replay = history.start_replay().await?;
            let candidate = candidate.clone();
            let migrate = move || {
                replay.run_migrations()?;
                Ok((replay.workload.migrate_to(&candidate)?, replay))
            };
            let (verdict, mut replay) = self.run_job(migrate).await?;
            if let Some(reason) = get_failure(verdict) {
                report.failed_migrations.push(FailedMigration { key: source.key.clone(), reason });
                break;
            }
            let mut reader = history.create_reader(offset..end, false);
            while let Some(span) = reader.read_span().await? {
                let key = source.key.clone();
                let compare = move || {
                    compare_span(&mut replay, &span, &key, &mut report).map(|()| (replay, report))
                };
                (replay, report) = self.run_job(compare).await?;
            }
        }
        Ok(report)
    }
}
