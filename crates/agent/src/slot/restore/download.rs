//! The chunks of one snapshot, from their requests until a job decodes them in order.

use std::collections::VecDeque;

use bytes::Bytes;
use tailfold_protocol::{
    AppId, ChunkOffset, WorkloadIndex, limits::MAX_CHUNK_BYTES, shortest_first::rank_restore,
};

use crate::{
    fetcher::{Fetcher, Resource},
    priority::Priority,
};

/// The most chunks that are requested and not yet in a job, so a download keeps the pace of its decoder.
pub const WINDOW_CHUNK_COUNT: usize = 24;

pub struct Download {
    /// Those of the chunks that no job has taken.
    offsets: VecDeque<ChunkOffset>,
    /// One entry for each of the first `offsets` that is requested, with the chunk once it has arrived.
    window: VecDeque<Option<Bytes>>,
    priority: Priority,
}

impl Download {
    /// `first_chunks` have arrived with the manifest.
    pub fn new(offsets: &[ChunkOffset], first_chunks: Vec<Bytes>, priority: Priority) -> Self {
        let window = first_chunks.into_iter().take(offsets.len()).map(Some).collect();
        Self { offsets: offsets.iter().copied().collect(), window, priority }
    }

    pub fn count_remaining_chunks(&self) -> usize {
        self.offsets.len()
    }

    /// Returns how many chunks [`Self::take_chunks`] can return.
    pub fn count_ready_chunks(&self) -> usize {
        self.window.iter().take_while(|chunk| chunk.is_some()).count()
    }

    /// Fills the window. The download's priority can only rise.
    pub fn request_chunks(
        &mut self,
        fetcher: &mut Fetcher,
        (app, workload, priority): (AppId, WorkloadIndex, Priority),
        waiting_input_count: u64,
    ) {
        if priority < self.priority {
            self.priority = priority;
            fetcher.promote_chunks(app, workload);
        }
        for index in self.window.len()..self.offsets.len().min(WINDOW_CHUNK_COUNT) {
            let (offset, priority) = (self.offsets[index], self.priority);
            let remaining_bytes = (self.offsets.len() - index) * MAX_CHUNK_BYTES;
            let rank = rank_restore(remaining_bytes as u64, waiting_input_count);
            fetcher.request_resource(Resource::Chunk { app, workload, offset, priority, rank });
            self.window.push_back(None);
        }
    }

    pub fn cancel_requests(&self, fetcher: &mut Fetcher, app: AppId, workload: WorkloadIndex) {
        fetcher.cancel_chunks(app, workload, self.priority);
    }

    pub fn add_chunk(&mut self, offset: ChunkOffset, chunk: &Bytes) {
        let entries = self.offsets.iter().zip(&mut self.window);
        entries
            .filter(|(other, _)| **other == offset)
            .for_each(|(_, entry)| *entry = Some(chunk.clone()));
    }

    pub fn take_chunks(&mut self, count: usize) -> Vec<Bytes> {
        self.offsets.drain(..count);
        self.window.drain(..count).map(|chunk| chunk.expect("the chunk has arrived")).collect()
    }
}
