//! The stored deltas that a slot has received and not yet applied.

use std::collections::VecDeque;

use tailfold_protocol::{
    InputOffset,
    delta::{Delta, DeltaBatch},
};
use tailfold_runtime::{RuntimeError, Workload};

/// A run ends at this size, which bounds the event loop's time for applying it.
const MAX_RUN_BYTES: usize = 32 << 10;

/// Deltas that lead from each offset in `start..end` to `end`.
pub struct DeltaRun {
    start: InputOffset,
    end: InputOffset,
    batch: DeltaBatch,
}

impl DeltaRun {
    pub fn get_end(&self) -> InputOffset {
        self.end
    }

    pub fn get_size_bytes(&self) -> usize {
        self.batch.get_size_bytes()
    }

    /// Advances `workload`, whose offset is in the run's range, to the end of the run.
    pub fn apply_deltas(&self, workload: &mut Workload) -> Result<(), RuntimeError> {
        for delta in self.batch.iter() {
            let delta = delta.expect("the queue encoded the delta");
            if delta.end.next_input_offset > workload.get_position().next_input_offset {
                workload.apply_delta(&delta)?;
            }
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct DeltaQueue {
    /// In ascending order of `end`.
    runs: VecDeque<DeltaRun>,
    size_bytes: usize,
}

impl DeltaQueue {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn push_delta(&mut self, delta: &Delta<'_>) {
        let (start, end) = (delta.start, delta.end.next_input_offset);
        let mut index = self.runs.partition_point(|run| run.end < end);
        match index.checked_sub(1).map(|index| &self.runs[index]) {
            Some(run) if start <= run.end && run.get_size_bytes() < MAX_RUN_BYTES => index -= 1,
            _ => self.runs.insert(index, DeltaRun { start, end, batch: DeltaBatch::default() }),
        }
        let run = &mut self.runs[index];
        self.size_bytes -= run.get_size_bytes();
        run.batch.push(delta);
        run.end = end;
        self.size_bytes += run.get_size_bytes();
    }

    /// Discards the runs that end at or before `offset`, and removes one that applies there.
    pub fn take_run(&mut self, offset: InputOffset) -> Option<DeltaRun> {
        while let Some(run) = self.runs.pop_front_if(|run| run.end <= offset) {
            self.size_bytes -= run.get_size_bytes();
        }
        let run = self.runs.remove(self.runs.iter().position(|run| run.start <= offset)?)?;
        self.size_bytes -= run.get_size_bytes();
        Some(run)
    }

    /// Returns the offset to which the deltas lead from `offset`.
    pub fn follow_deltas(&self, offset: InputOffset) -> InputOffset {
        let follow_run = |offset: InputOffset, run: &DeltaRun| match run.start <= offset {
            true => offset.max(run.end),
            false => offset,
        };
        self.runs.iter().fold(offset, follow_run)
    }

    /// Returns the lowest offset at which a delta applies.
    pub fn find_start(&self) -> Option<InputOffset> {
        self.runs.iter().map(|run| run.start).min()
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{deployment::Deployment, step::Position};

    use super::*;

    #[test]
    fn older_deltas_from_the_store_close_the_gap_before_forwarded_ones() {
        let mut queue = DeltaQueue::default();
        let mut push_delta = |start, end| {
            let initial = Position::new_initial(&Deployment::default());
            let end = Position { next_input_offset: InputOffset(end), ..initial };
            queue.push_delta(&Delta { start: InputOffset(start), end, changes: &[] });
            queue.follow_deltas(InputOffset(1)).0
        };
        let ranges = [(6, 8), (8, 9), (0, 3), (3, 6), (6, 8)];
        assert_eq!(ranges.map(|(start, end)| push_delta(start, end)), [1, 1, 3, 9, 9]);
        let mut offset = InputOffset(1);
        while let Some(run) = queue.take_run(offset) {
            offset = run.end;
        }
        assert_eq!((offset.0, queue.get_size_bytes()), (9, 0));
    }
}
