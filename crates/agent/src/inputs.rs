//! The buffered inputs of one workload. They can have gaps and overlaps.

use std::collections::VecDeque;

use tailfold_protocol::{
    InputOffset,
    codec::decode_prefix,
    records::{InputBatch, InputRecord},
};

/// A run of pushed inputs ends at this size, so that consumed inputs are freed soon.
const MAX_RUN_BYTES: usize = 256 << 10;

/// Inputs with consecutive offsets in `start..end`.
pub struct InputRun {
    start: InputOffset,
    end: InputOffset,
    batch: InputBatch,
    /// The index in `batch` of the input at `start`.
    head: usize,
}

impl InputRun {
    /// Keeps the longest prefix of `batch` that is well-formed and consecutive.
    pub fn from_batch(batch: InputBatch) -> Option<Self> {
        let start = batch.iter().next()?.ok()?.offset;
        let inputs = batch.iter().map_while(Result::ok).zip(start.0..);
        let count = inputs.take_while(|(input, offset)| input.offset.0 == *offset).count();
        Some(Self { start, end: start + count as u64, batch, head: 0 })
    }

    pub fn get_end(&self) -> InputOffset {
        self.end
    }

    /// Removes the inputs before the one at `offset`, and returns that one.
    #[inline]
    pub fn seek_input(&mut self, offset: InputOffset) -> Option<InputRecord<'_>> {
        while self.start <= offset && self.start < self.end {
            let mut remainder = &self.batch.0[self.head..];
            let input: InputRecord<'_> =
                decode_prefix(&mut remainder).expect("a run is well-formed");
            assert_eq!(input.offset, self.start, "the offsets of a run are not consecutive");
            if input.offset == offset {
                return Some(input);
            }
            self.head = self.batch.0.len() - remainder.len();
            self.start = self.start + 1;
        }
        None
    }
}

#[derive(Default)]
pub struct InputQueue {
    /// In ascending order of `start`.
    runs: VecDeque<InputRun>,
    size_bytes: usize,
}

impl InputQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn push_input(&mut self, input: &InputRecord<'_>) {
        let (start, end) = (input.offset, input.offset + 1);
        match self.runs.back_mut() {
            Some(run) if run.end == start && run.batch.get_size_bytes() < MAX_RUN_BYTES => {
                self.size_bytes -= run.batch.get_size_bytes();
                run.batch.push(input);
                run.end = end;
                self.size_bytes += run.batch.get_size_bytes();
            }
            _ => {
                let mut batch = InputBatch(Vec::with_capacity(input.data.len() + 32));
                batch.push(input);
                self.insert_run(InputRun { start, end, batch, head: 0 });
            }
        }
    }

    pub fn insert_run(&mut self, run: InputRun) {
        if run.start < run.end {
            self.size_bytes += run.batch.get_size_bytes();
            self.runs.insert(self.runs.partition_point(|other| other.start <= run.start), run);
        }
    }

    /// Discards the runs that end at or before `offset`, and removes the one that contains it.
    pub fn take_run(&mut self, offset: InputOffset) -> Option<InputRun> {
        while let Some(run) = self.runs.pop_front_if(|run| run.start <= offset) {
            self.size_bytes -= run.batch.get_size_bytes();
            if run.end > offset {
                return Some(run);
            }
        }
        assert!(!self.runs.is_empty() || self.size_bytes == 0, "an empty queue has a size");
        None
    }

    /// Returns the first range of missing inputs in `from..tail`, and the buffered bytes before it.
    pub fn find_gap(
        &self,
        mut from: InputOffset,
        tail: InputOffset,
    ) -> Option<(std::ops::Range<InputOffset>, usize)> {
        let mut preceding_bytes = 0;
        for run in &self.runs {
            if run.start > from {
                return Some((from..run.start, preceding_bytes));
            }
            if run.end > from {
                from = run.end;
                preceding_bytes += run.batch.get_size_bytes() - run.head;
            }
        }
        (from < tail).then_some((from..tail, preceding_bytes))
    }

    /// Returns the offset of the first buffered input.
    pub fn get_start(&self) -> Option<InputOffset> {
        self.runs.front().map(|run| run.start)
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Timestamp;

    use super::*;

    fn create_input(offset: u64) -> InputRecord<'static> {
        InputRecord {
            offset: InputOffset(offset),
            timestamp: Timestamp(0),
            data: b"input",
            cause: Default::default(),
        }
    }

    #[test]
    fn fills_a_gap_with_an_overlapping_run() {
        let mut queue = InputQueue::default();
        for offset in [2, 3, 7, 8] {
            queue.push_input(&create_input(offset));
        }
        let find_gap =
            |queue: &InputQueue| queue.find_gap(InputOffset(2), InputOffset(10)).unwrap().0;
        assert_eq!(find_gap(&queue), InputOffset(4)..InputOffset(7));

        let mut batch = InputBatch::default();
        (3..8).for_each(|offset| batch.push(&create_input(offset)));
        queue.insert_run(InputRun::from_batch(batch).unwrap());
        assert_eq!(find_gap(&queue), InputOffset(9)..InputOffset(10));

        for offset in 2..9 {
            let mut run = queue.take_run(InputOffset(offset)).unwrap();
            assert_eq!(run.seek_input(InputOffset(offset)), Some(create_input(offset)));
            queue.insert_run(run);
        }
        assert!(queue.take_run(InputOffset(9)).is_none());
        assert_eq!(queue.get_size_bytes(), 0);
    }
}
