//! Takes and applies a workload's deltas.

use tailfold_protocol::{
    InputOffset,
    delta::{Delta, MAX_DELTA_BYTES},
};

use super::Workload;
use crate::{
    RuntimeError,
    delta::{ChangeTracker, PageChecksums},
    unverified::{OffsetRanges, UnverifiedTail},
};

impl Workload {
    /// Tracks changes from the current position on, unless they are tracked already. Tracking ends
    /// at a deployment boundary, and when the changes outgrow a delta.
    pub fn start_tracking(&mut self) {
        if self.tracker.is_none() {
            self.track_with_checksums(PageChecksums::default());
        }
    }

    pub(super) fn track_with_checksums(&mut self, checksums: PageChecksums) {
        // Among timers, a part of the transactions at this offset has passed.
        let start = self.position.next_input_offset + u64::from(self.position.timer_count > 0);
        self.tracker = Some(Box::new(ChangeTracker::new(start, checksums)));
        self.timers.set_tracking(true);
    }

    pub fn stop_tracking(&mut self) {
        self.tracker = None;
        self.timers.set_tracking(false);
    }

    #[inline]
    pub fn is_tracking(&self) -> bool {
        self.tracker.is_some()
    }

    /// Estimates the size of the next delta's changes. Returns `None` if no delta can end here.
    pub fn estimate_delta_bytes(&self) -> Option<usize> {
        let tracker = self.tracker.as_ref()?;
        (self.position.timer_count == 0 && tracker.get_start() < self.position.next_input_offset)
            .then(|| tracker.estimate_size_bytes(&self.timers))
    }

    /// Compares about `budget_bytes` further bytes of the memory with the tracked changes. An error
    /// means that the deltas of this instance are wrong. The instance itself remains right.
    pub fn verify_tracking(&mut self, budget_bytes: usize) -> Result<(), RuntimeError> {
        let Some(tracker) = &mut self.tracker else { return Ok(()) };
        tracker.verify_pages(&self.instance, self.position.next_input_offset, budget_bytes)
    }

    /// Returns the applied deltas that no memory which folded their inputs has confirmed.
    #[inline]
    pub fn get_unverified_tail(&self) -> Option<&UnverifiedTail> {
        self.unverified_tail.as_deref()
    }

    /// Records that the stored deltas lead to the right state at the offset `through`.
    pub fn confirm_deltas(&mut self, through: InputOffset) {
        let mut later = OffsetRanges::default();
        later.push_range(through..InputOffset(u64::MAX));
        self.unverified_tail.take_if(|tail| {
            tail.ranges = tail.ranges.intersect_ranges(&later);
            tail.ranges == OffsetRanges::default()
        });
    }

    /// Scans the whole memory, without regard to tracked changes.
    pub fn compute_memory_checksum(&self) -> u64 {
        PageChecksums::default().scan_remainder(&self.instance)
    }

    /// Returns the start and the changes of the delta that ends at the current position, and begins
    /// the next one. Returns `None` if no delta can end here.
    pub fn take_delta(&mut self) -> Option<(InputOffset, Vec<u8>)> {
        self.estimate_delta_bytes()?;
        let (tracker, end) = (self.tracker.as_mut()?, self.position.next_input_offset);
        let unverified = self.unverified_tail.as_ref().map(|tail| tail.ranges.clone());
        let delta = (
            tracker.get_start(),
            tracker.take_changes(
                &self.instance,
                &mut self.timers,
                end,
                unverified.unwrap_or_default(),
            ),
        );
        if delta.1.len() > MAX_DELTA_BYTES {
            self.stop_tracking();
            return None;
        }
        Some(delta)
    }

    /// Makes the next delta also cover `delta`, which this workload took and which may not have been
    /// stored. Does nothing if the next delta starts after its end, so repeat the newest first.
    pub fn repeat_delta(&mut self, delta: &Delta<'_>) {
        if let Some(tracker) = &mut self.tracker
            && tracker.get_start() <= delta.end.next_input_offset
        {
            tracker.repeat_changes(&mut self.timers, delta.start, delta.changes);
        }
    }

    /// Advances to the end of `delta` without folding, and tracks changes from there. A capture in
    /// progress is completed first. After an error the workload must be discarded.
    pub fn apply_delta(&mut self, delta: &Delta<'_>) -> Result<(), RuntimeError> {
        let (Delta { start, end, changes }, position) = (*delta, self.position);
        if !delta.applies_at(position.next_input_offset) || end.deployment != position.deployment {
            let message = format!("start={start}, end={end:?}, position={position:?}");
            return Err(RuntimeError::InvalidDelta(message));
        }
        if let Some(capture) = &mut self.capture {
            capture.scan_pages(&self.instance, usize::MAX);
        }
        self.start_tracking();
        let tracker = self.tracker.as_mut().expect("tracking has started");
        let state = (&mut self.instance, &mut self.timers);
        let (checksum, writer_ranges) =
            tracker.apply_changes(state, changes, end.next_input_offset)?;
        let mut ranges = self.unverified_tail.take().map(|tail| tail.ranges).unwrap_or_default();
        ranges.push_range(position.next_input_offset..end.next_input_offset);
        if let Some(writer_ranges) = writer_ranges {
            ranges = ranges.intersect_ranges(&writer_ranges);
        }
        self.unverified_tail = (ranges != OffsetRanges::default())
            .then(|| Box::new(UnverifiedTail { ranges, end, checksum }));
        self.position = end;
        while self.skips.pop_if(|skip| skip.offset < end.next_input_offset).is_some() {}
        Ok(())
    }
}
