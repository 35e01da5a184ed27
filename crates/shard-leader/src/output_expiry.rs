//! Finds the end of the outputs that the audit horizon has passed, by bisection of their stored times.
//!
//! The shard's marks bound it only to 1/512 of the horizon. The end advances once for each interval,
//! and not continuously, so that a consumer can fetch the earliest offset that it has just been told.

use std::{ops::Range, time::Duration};

use tailfold_protocol::{
    MonotonicTime, OutputSequence, Timestamp, machine::JobClass, version::FormatVersion,
};
use tailfold_service::{Context, StoreReader};
use tailfold_shard_state::{Command, ShardState};
use tailfold_storage::{GroupStore, Query, ReadResult};

use crate::proposals::Proposals;

const SEARCH_INTERVAL: Duration = Duration::from_secs(60);

struct Search {
    horizon_start: Timestamp,
    /// The outputs before this range have expired, and those after it have not.
    candidates: Range<OutputSequence>,
    has_found_expired_output: bool,
}

#[derive(Default)]
pub(crate) struct OutputExpiry {
    reader: StoreReader<OutputSequence>,
    /// While this is set, `reader` has one query.
    search: Option<Search>,
    next_search_at: MonotonicTime,
    /// That of the last search. A change of the retention starts another at once.
    retention_map_version: u64,
}

impl OutputExpiry {
    /// Returns the time of the next call.
    pub fn poll(
        &mut self,
        context: &Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        proposals: &mut Proposals,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        if let Some(search) = &mut self.search {
            let (sequence, result) = self.reader.take_result()?;
            // After a failed read, the outputs from `sequence` on stay for the next search.
            let commit_time_ms = result.ok().and_then(find_commit_time_ms);
            if commit_time_ms.is_some_and(|time| time < search.horizon_start.get_unsigned_millis())
            {
                (search.candidates.start, search.has_found_expired_output) = (sequence + 1, true);
            } else {
                search.candidates.end = sequence;
            }
        } else if now >= self.next_search_at
            || self.retention_map_version != state.retention_map_version
        {
            (self.next_search_at, self.retention_map_version) =
                (now + SEARCH_INTERVAL, state.retention_map_version);
            self.search = plan_search(context, state, store);
        }
        let Some(Search { horizon_start, ref candidates, has_found_expired_output }) = self.search
        else {
            return Some(self.next_search_at);
        };
        if candidates.is_empty() {
            if has_found_expired_output {
                proposals
                    .push_command(Command::ExpireOutputs { horizon_start, end: candidates.start });
            }
            self.search = None;
        } else {
            // In a quiet shard, the first candidate ends the search.
            let from = match has_found_expired_output {
                true => OutputSequence(candidates.start.0.midpoint(candidates.end.0)),
                false => candidates.start,
            };
            let plan = store.plan_read(Query::OutputsBySequence { from, limit: 1 });
            self.reader.start_plan(context, plan, JobClass::History, from);
        }
        Some(now)
    }
}

fn plan_search(context: &Context<'_>, state: &ShardState, store: &GroupStore) -> Option<Search> {
    let consensus = &context.consensus;
    // The command must not use up the WAL's reserve.
    if state.active_version < FormatVersion::V5 || consensus.find_full_disk().is_some() {
        return None;
    }
    let time = consensus.get_majority_time(context.now)?.max(state.time);
    let horizon_start =
        state.predict_horizon_start(time, consensus.is_time_confirmed(context.now, time));
    let Range { start, end } = state.output_times.find_uncertain_outputs(time, horizon_start);
    let candidates = start.max(store.get_first_output_sequence())..end;
    (!candidates.is_empty()).then_some(Search {
        horizon_start,
        candidates,
        has_found_expired_output: false,
    })
}

/// Returns `None` for an output that was committed before format version 3.
fn find_commit_time_ms(result: ReadResult) -> Option<u64> {
    let ReadResult::SequencedOutputs(outputs) = result else {
        unreachable!("OutputsBySequence returns SequencedOutputs");
    };
    outputs.iter().next()?.ok()?.commit_time_ms
}
