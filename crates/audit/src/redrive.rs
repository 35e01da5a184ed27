//! Redrives faults, with the replay that a timer of format version 2 needs.

use std::ops::Range;

use futures_util::FutureExt;
use tailfold_client::{Client, FaultSelection, RedriveSummary, TimerChanges};
use tailfold_protocol::{Error, InputOffset};
use tokio::sync::Semaphore;

use crate::{
    AuditError, Auditor, EffectReport, Period, StatePoint,
    history::{PROCESSING_TIMEOUT, WorkloadHistory, wait_until_processed},
    replay::{Replay, visit_inputs},
    source::WorkloadSource,
    span::Span,
};

const CONCURRENT_REPLAY_COUNT: usize = 4;

fn record_changes(
    (replay, changes): &mut (Replay, TimerChanges),
    span: &Span,
) -> Result<(), AuditError> {
    visit_inputs(span, |input, committed| {
        replay.apply_input(input, committed)?;
        for effect in replay.list_effects() {
            if let EffectReport::SetTimer { timer_id, .. }
            | EffectReport::CancelTimer { timer_id } = effect
            {
                changes.offsets.insert(timer_id, input.offset);
            }
        }
        Ok(true)
    })
}

impl Auditor {
    /// Like [`Client::redrive_faults`], and also fires the timers that failed under format version 2,
    /// unless the guest has cancelled or replaced them since.
    pub async fn redrive_faults(
        &self,
        client: &Client,
        app: &str,
        selection: &FaultSelection,
        actor: Option<String>,
    ) -> Result<RedriveSummary, Error> {
        let permits = &Semaphore::new(CONCURRENT_REPLAY_COUNT);
        let replay = |key: String, range: Range<InputOffset>| {
            let find_changes = async move {
                let _permit = permits.acquire().await;
                let (auditor, source, _admission) = self.admit_query(client, app, &key).await?;
                wait_until_processed(client, source.app, &key, Some(range.end), PROCESSING_TIMEOUT)
                    .await?;
                source.retry_after_trim(|| auditor.find_timer_changes(&source, range.clone())).await
            };
            let convert_error = |error| match error {
                AuditError::Cluster(error) => error,
                error => Error::Unavailable(format!("the replay for a timer failed: {error}")),
            };
            find_changes.map(move |result| result.map_err(convert_error)).boxed()
        };
        client.redrive_faults_with(app, selection, actor, &replay).await
    }

    async fn find_timer_changes(
        &self,
        source: &WorkloadSource,
        range: Range<InputOffset>,
    ) -> Result<TimerChanges, AuditError> {
        let [from, to] = [range.start, range.end].map(StatePoint::Offset);
        let history = WorkloadHistory::open(self, source, Period { from, to }).await?;
        let job =
            history.prepare_replay().await?.add_step(|replay| Ok((replay, Default::default())));
        let reader = history.create_reader(range, false);
        let job = job.add_spans(&history.auditor, reader, record_changes).await?;
        let (replay, changes) = job.run_steps(&history.auditor).await?;
        replay.check_committed_position(&history.committed)?;
        let has_v3_rules = replay.workload.get_program().get_deployment().has_v3_rules();
        Ok(TimerChanges { has_v3_rules, ..changes })
    }
}
