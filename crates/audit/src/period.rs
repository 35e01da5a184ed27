//! Replays a period from the state at its start to the state at its end.
//!
//! A state at a time includes the timers that were due by then, and these precede an input that is stamped
//! later. So a period can start and end among the timers of one input. Exports and explanations both get
//! their bounds here, so they agree with [`Auditor::fetch_state`].

use tailfold_protocol::{Error, InputOffset, Timestamp};

use crate::{
    AuditError, Auditor, Period,
    history::WorkloadHistory,
    replay::{Replay, get_first_input},
    source::WorkloadSource,
    span::Span,
};

/// A workload's history, with the times that bound its `range`.
pub struct PeriodHistory {
    pub history: WorkloadHistory,
    pub from_time: Option<Timestamp>,
    pub to_time: Option<Timestamp>,
}

impl PeriodHistory {
    pub async fn open(
        auditor: &Auditor,
        source: &WorkloadSource,
        period: Period,
    ) -> Result<Self, AuditError> {
        let (from_time, to_time) = (period.from.get_time(), period.to.get_time());
        if let Some((from, to)) = from_time.zip(to_time).filter(|(from, to)| from > to) {
            let message =
                format!("the period ends before it starts: from_time={from}, to_time={to}");
            return Err(Error::InvalidRequest(message).into());
        }
        let mut history = WorkloadHistory::open(auditor, source, period).await?;
        if let Some(time) = to_time.filter(|_| history.range.end.0 == 0) {
            history.rewind_before_first_input(time);
        }
        Ok(Self { history, from_time, to_time })
    }

    /// Returns whether the input at `offset`, or a timer before it, has committed.
    fn is_started(&self, offset: InputOffset) -> bool {
        self.history.committed.get_point() > offset.into()
    }

    /// Returns a replay at the start of the period, with the migrations that can run before its end.
    pub async fn start_replay(&self) -> Result<Replay, AuditError> {
        let range = self.history.range.clone();
        let end = range.end + u64::from(self.to_time.is_some());
        let job = self.history.prepare_replay_through(end).await?;
        let mut replay = job.run_steps(&self.history.auditor).await?;
        // A migration at the last offset precedes only the timers that are due from its start on.
        let later = replay.migrations.iter().position(|next| {
            next.boundary.input_offset == range.end && next.boundary.starts_at > self.to_time
        });
        replay.migrations.truncate(later.unwrap_or(usize::MAX));
        // An empty period that ends at an offset has only the state at that offset.
        let from_time = self.from_time.filter(|_| !range.is_empty() || self.to_time.is_some());
        let is_due = self.is_started(range.start) && replay.count_due_timers(from_time) > 0;
        let Some(time) = from_time.filter(|_| is_due) else { return Ok(replay) };
        let (inputs, committed) =
            (self.history.source.read_inputs(range.start, 1).await?, self.history.committed);
        let fire_timers = move || {
            replay.fire_timers(&get_first_input(&inputs)?, time, &committed).map(|()| replay)
        };
        self.history.auditor.run_job(fire_timers).await
    }

    /// Returns the input after the period and its outputs, and the period's end, if a timer before that input
    /// belongs to the period. `replay` must have processed the period's last input.
    pub async fn read_closing_span(
        &self,
        replay: &Replay,
    ) -> Result<Option<(Span, Timestamp)>, AuditError> {
        let WorkloadHistory { range, source, committed, .. } = &self.history;
        assert_eq!(replay.get_offset(), range.end);
        let is_due = self.is_started(range.end) && replay.count_due_timers(self.to_time) > 0;
        let Some(time) = self.to_time.filter(|_| is_due) else { return Ok(None) };
        let (inputs, (outputs, _)) = tokio::try_join!(
            source.read_inputs(range.end, 1),
            source.read_outputs(range.end.0..range.end.0 + 1, committed.output_tail)
        )?;
        // An input that was saved in a restore's pause precedes the due timers.
        let has_timer = replay.is_timer_due(&get_first_input(&inputs)?, time, committed);
        let span = Span { inputs, outputs: Some(outputs), snapshots: Vec::new() };
        Ok(has_timer.then_some((span, time)))
    }
}
