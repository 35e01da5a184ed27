//! Restores the timers that a handler's error removed under the rules of format version 2.
//!
//! Only a replay shows whether the guest has cancelled or replaced such a timer since. Once the timer is
//! restored, the fold notices that itself, so the replay must reach the input that restores it.

use std::{collections::BTreeMap, ops::Range};

use futures_util::future::BoxFuture;
use tailfold_protocol::{
    Error, InputOffset, Timestamp,
    codec::encode_value,
    effect::{EncodedCause, InputCause, TimerId},
    origin::Redrive,
    records::{InputBatch, InputRecord},
};

use super::FaultScanner;

const MAX_TIMERS_PER_REQUEST: usize = 1024;

/// What a replay of some inputs has found.
#[derive(Debug, Default)]
pub struct TimerChanges {
    /// The last input at which the guest set or cancelled each timer.
    pub offsets: BTreeMap<TimerId, InputOffset>,
    /// Whether the deployment that runs after the inputs keeps the timer of a failed handler.
    pub has_v3_rules: bool,
}

/// Replays the inputs in a range of the workload with a key, after waiting until they are processed.
pub type TimerReplay<'a> =
    &'a (dyn Fn(String, Range<InputOffset>) -> BoxFuture<'a, Result<TimerChanges, Error>> + Sync);

#[derive(Default)]
pub(super) struct RemovedTimers {
    /// The id, the deadline and the setter, by the offset of the fault.
    timers: BTreeMap<InputOffset, (TimerId, Timestamp, InputOffset)>,
    changes: TimerChanges,
    /// `changes` covers the inputs from the first open fault to this offset.
    replayed_end: Option<InputOffset>,
}

impl RemovedTimers {
    pub fn record_timer(
        &mut self,
        faulted_at: InputOffset,
        timer: (TimerId, Timestamp, InputOffset),
    ) {
        self.timers.insert(faulted_at, timer);
    }

    /// Returns whether the replayed inputs have set or cancelled the timer after its fault.
    pub fn is_changed(&self, faulted_at: InputOffset) -> bool {
        let (timer_id, ..) = &self.timers[&faulted_at];
        self.changes.offsets.get(timer_id).is_some_and(|offset| *offset > faulted_at)
    }

    async fn extend_replay(
        &mut self,
        key: &str,
        Range { start, end }: Range<InputOffset>,
        replay: TimerReplay<'_>,
    ) -> Result<(), Error> {
        let start = self.replayed_end.unwrap_or(start);
        if start < end {
            let TimerChanges { offsets, has_v3_rules } = replay(key.to_owned(), start..end).await?;
            self.changes.offsets.extend(offsets);
            (self.changes.has_v3_rules, self.replayed_end) = (has_v3_rules, Some(end));
        }
        Ok(())
    }
}

impl FaultScanner {
    /// Restores the unchanged timers that failed at `offsets`, which ascend. Returns whether a redrive
    /// can fire them: the workload is not paused, and another error would be a new fault.
    pub(super) async fn restore_timers(
        &mut self,
        offsets: &[InputOffset],
        replay: TimerReplay<'_>,
    ) -> Result<bool, Error> {
        let (app, key, start) = (self.info.app, self.info.key.clone(), offsets[0] + 1);
        let processed = self.info.position.next_input_offset;
        self.removed_timers.extend_replay(&key, start..processed, replay).await?;
        let is_unchanged = |offset: &InputOffset| !self.removed_timers.is_changed(*offset);
        let unchanged: Vec<_> = offsets.iter().copied().filter(is_unchanged).collect();
        if unchanged.is_empty() || self.info.pause.is_some() {
            return Ok(unchanged.is_empty());
        }
        for offsets in unchanged.chunks(MAX_TIMERS_PER_REQUEST) {
            let mut inputs = InputBatch::default();
            for &faulted_at in offsets {
                let (timer_id, deadline, set_by) = self.removed_timers.timers[&faulted_at];
                let cause = encode_value(&InputCause::RestoreTimer {
                    timer_id,
                    deadline,
                    set_by,
                    faulted_at,
                });
                let (offset, timestamp, cause) = (faulted_at, deadline, EncodedCause(&cause));
                inputs.push(&InputRecord { offset, timestamp, data: &[], cause });
            }
            self.send_redrive(Redrive { inputs, ..self.build_redrive(InputOffset(0)) }).await?;
        }
        let info = self.client.describe_workload(app, &key).await?;
        let tail = info.ok_or_else(|| Error::NotFound(format!("workload {key:?}")))?.input_tail;
        self.removed_timers.extend_replay(&key, start..tail, replay).await?;
        Ok(self.removed_timers.changes.has_v3_rules)
    }
}
