//! Rebuilds a state from the chunks of its snapshot, one chunk at a time.

use std::cell::RefCell;

use bytes::Bytes;
use tailfold_protocol::{
    Digest,
    codec::decode_value,
    limits::MAX_CHUNK_BYTES,
    step::{Position, SnapshotManifest},
};
use zstd::bulk::Decompressor;

use super::format::{
    FORMAT_VERSION, Header, PAGES_PER_CHUNK, PageGroup, StateHasher, V2_TIMER_TAG, V3_TIMER_TAG,
};
use crate::{
    PAGE_BYTES, PendingTimers, Program,
    RuntimeError::{self, InvalidSnapshot},
    WASM_PAGE_BYTES,
    delta::PageChecksums,
    instance::Instance,
    migration::compute_max_memory_bytes,
    timers::StoredTimers,
};

thread_local! {
    /// With the buffer for one chunk's content.
    static DECOMPRESSOR: RefCell<(Decompressor<'static>, Vec<u8>)> =
        RefCell::new((Decompressor::default(), Vec::with_capacity(MAX_CHUNK_BYTES)));
}

/// A snapshot of which the first chunks are decoded. The state digest covers all decoded content, so
/// the chunks' own hashes are not checked.
pub struct SnapshotDecoder {
    program: Program,
    position: Position,
    state_digest: Digest,
    needs_checksums: bool,
    /// `None` until the chunk with the header.
    memory: Option<PartialMemory>,
    timers: StoredTimers,
}

struct PartialMemory {
    instance: Instance,
    hasher: StateHasher,
    changed_bytes: usize,
    checksums: Option<PageChecksums>,
}

/// The state of a snapshot.
pub struct RestoredState {
    pub instance: Instance,
    pub position: Position,
    pub timers: PendingTimers,
    /// The size of the pages that differ from the initial memory.
    pub changed_bytes: usize,
    /// Present if the caller has asked for them.
    pub checksums: Option<PageChecksums>,
}

impl SnapshotDecoder {
    /// `program` is that of `manifest.running_deployment`. With `is_tracked`, the restored workload tracks
    /// changes, and checks the result of each applied delta.
    pub fn new(
        program: &Program,
        manifest: &SnapshotManifest,
        is_tracked: bool,
    ) -> Result<Self, RuntimeError> {
        let (expected, actual) = (manifest.running_deployment, program.get_deployment().id);
        if actual != expected {
            return Err(InvalidSnapshot(format!(
                "expected_deployment={expected}, actual_deployment={actual}"
            )));
        }
        Ok(Self {
            program: program.clone(),
            position: manifest.position,
            state_digest: manifest.state_digest,
            needs_checksums: is_tracked,
            memory: None,
            timers: StoredTimers::default(),
        })
    }

    /// Decodes all `chunks`, and also checks them against the hashes in `manifest`.
    pub(crate) fn from_chunks(
        program: &Program,
        manifest: &SnapshotManifest,
        chunks: &[Bytes],
        is_tracked: bool,
    ) -> Result<Self, RuntimeError> {
        let mut decoder = Self::new(program, manifest, is_tracked)?;
        let (expected, actual) = (manifest.chunk_hashes.len(), chunks.len());
        if actual != expected {
            return Err(InvalidSnapshot(format!(
                "expected_chunk_count={expected}, actual_chunk_count={actual}"
            )));
        }
        for (chunk, hash) in chunks.iter().zip(&manifest.chunk_hashes) {
            if Digest::from_content(chunk) != *hash {
                return Err(InvalidSnapshot(format!("a chunk does not have its hash {hash}")));
            }
            decoder.decode_chunk(chunk)?;
        }
        Ok(decoder)
    }

    /// Decodes the next chunk in the manifest's order. After an error the decoder must be discarded.
    pub fn decode_chunk(&mut self, chunk: &[u8]) -> Result<(), RuntimeError> {
        let Some((&tag @ (FORMAT_VERSION | V2_TIMER_TAG | V3_TIMER_TAG), frame)) =
            chunk.split_first()
        else {
            let version = chunk.first();
            return Err(InvalidSnapshot(format!(
                "version={version:?}, supported_version={FORMAT_VERSION}"
            )));
        };
        DECOMPRESSOR.with_borrow_mut(|(decompressor, content)| {
            decompressor.decompress_to_buffer(frame, content).map_err(convert_error)?;
            let StoredTimers { v2_timers, v3_items } = &mut self.timers;
            match tag {
                V2_TIMER_TAG => {
                    v2_timers.append(&mut decode_value(content).map_err(convert_error)?)
                }
                V3_TIMER_TAG => v3_items.append(&mut decode_value(content).map_err(convert_error)?),
                _ => self.add_pages(decode_value(content).map_err(convert_error)?)?,
            }
            Ok(())
        })
    }

    fn add_pages(
        &mut self,
        (header, group): (Option<Header>, Option<PageGroup<&[u8]>>),
    ) -> Result<(), RuntimeError> {
        if let (None, Some(header)) = (&self.memory, header) {
            self.memory = Some(PartialMemory::new(&self.program, &header, self.needs_checksums)?);
        }
        let memory = self.memory.as_mut().ok_or_else(create_header_error)?;
        group.map_or(Ok(()), |group| memory.write_group(&group))
    }

    /// Checks the state digest, which also fails if a chunk is missing.
    pub(crate) fn into_state(self) -> Result<RestoredState, RuntimeError> {
        let PartialMemory { instance, hasher, changed_bytes, checksums } =
            self.memory.ok_or_else(create_header_error)?;
        let (expected, actual) = (self.state_digest, hasher.finish(&self.timers));
        if actual != expected {
            return Err(InvalidSnapshot(format!(
                "expected_digest={expected}, actual_digest={actual}"
            )));
        }
        let (position, timers) = (self.position, PendingTimers::from_stored(&self.timers));
        Ok(RestoredState { instance, position, timers, changed_bytes, checksums })
    }
}

fn convert_error(error: impl ToString) -> RuntimeError {
    InvalidSnapshot(error.to_string())
}

fn create_header_error() -> RuntimeError {
    InvalidSnapshot("the header is missing".into())
}

impl PartialMemory {
    fn new(
        program: &Program,
        header: &Header,
        needs_checksums: bool,
    ) -> Result<Self, RuntimeError> {
        let deployment = program.get_deployment();
        if header.module_hash != deployment.module_hash {
            let (expected, actual) = (header.module_hash, deployment.module_hash);
            return Err(RuntimeError::ModuleMismatch { expected, actual });
        }
        let valid_sizes = program.get_initial_memory_bytes() as u64
            ..=compute_max_memory_bytes(&deployment.limits);
        let memory_bytes = header.memory_bytes;
        if !valid_sizes.contains(&memory_bytes)
            || !memory_bytes.is_multiple_of(WASM_PAGE_BYTES as u64)
        {
            return Err(InvalidSnapshot(format!("memory_bytes={memory_bytes}")));
        }
        let mut instance = Instance::new(program, memory_bytes as usize)?;
        instance.set_globals(&header.globals)?;
        let checksums = needs_checksums.then(|| PageChecksums::new(memory_bytes as usize));
        Ok(Self { instance, hasher: StateHasher::new(header), changed_bytes: 0, checksums })
    }

    fn write_group(&mut self, group: &PageGroup<&[u8]>) -> Result<(), RuntimeError> {
        let PageGroup { index, mut page_mask, differences } = *group;
        if differences.len() != page_mask.count_ones() as usize * PAGE_BYTES {
            return Err(InvalidSnapshot(format!("group {index} has the wrong size")));
        }
        self.hasher.add_group(group);
        self.changed_bytes += differences.len();
        let mut differences = differences.as_chunks().0;
        while page_mask != 0 {
            let skipped_count = page_mask.trailing_zeros();
            let page_count = (page_mask >> skipped_count).trailing_ones();
            page_mask &= u64::MAX.checked_shl(skipped_count + page_count).unwrap_or(0);
            let first_page = index as usize * PAGES_PER_CHUNK + skipped_count as usize;
            let run = differences.split_off(..page_count as usize).expect("the size is checked");
            if first_page + run.len() > self.instance.get_memory_bytes() / PAGE_BYTES {
                return Err(InvalidSnapshot(format!("group {index} is outside the memory")));
            }
            if let Some(checksums) = &mut self.checksums {
                (first_page..)
                    .zip(run)
                    .for_each(|(page, bytes)| checksums.record_page(page, bytes));
            }
            self.instance.write_differences(first_page, run)?;
        }
        Ok(())
    }
}
