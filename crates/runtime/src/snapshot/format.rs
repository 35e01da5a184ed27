//! The stored form of a snapshot.
//!
//! A chunk is [`FORMAT_VERSION`], then a Zstandard frame of an optional [`Header`] and an optional
//! [`PageGroup`] in the protocol's codec. The first chunk has the header. The state digest is the
//! BLAKE3 hash of the header and the groups before compression.
//!
//! Pending timers follow in chunks that start with [`V2_TIMER_TAG`] or [`V3_TIMER_TAG`], and the digest covers them too.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    DeploymentId, Digest,
    codec::{decode_value, encode_into, encode_value},
    limits::MAX_CHUNK_BYTES,
    step::{Position, SnapshotManifest},
};
use zstd::bulk::{Compressor, Decompressor};

use crate::{
    PAGE_BYTES, PendingTimers, Program, RuntimeError, WASM_PAGE_BYTES, delta::PageChecksums,
    instance::Instance, migration::compute_max_memory_bytes, timers::StoredTimers,
};

const FORMAT_VERSION: u8 = 1;
const V2_TIMER_TAG: u8 = b'T';
const V3_TIMER_TAG: u8 = b'U';
const V2_TIMERS_PER_CHUNK: usize = 8192;
const V3_TIMERS_PER_CHUNK: usize = 4096;
/// Leaves room within `MAX_CHUNK_BYTES` for the largest header and for incompressible pages.
pub const PAGES_PER_CHUNK: usize = 56;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub module_hash: Digest,
    pub memory_bytes: u64,
    pub globals: Vec<u128>,
}

/// The changed pages among the [`PAGES_PER_CHUNK`] from `index * PAGES_PER_CHUNK`.
#[derive(Serialize, Deserialize)]
pub struct PageGroup {
    pub index: u32,
    pub page_mask: u64,
    /// For each set bit of `page_mask`, the page XOR its initial content.
    #[serde(with = "serde_bytes")]
    pub differences: Vec<u8>,
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

impl PageGroup {
    /// Adds `page`, which follows the group's other pages.
    pub fn add_page(&mut self, page: usize, content: &[u8], initial: &[u8]) {
        self.page_mask |= 1 << (page % PAGES_PER_CHUNK);
        let start = self.differences.len();
        self.differences.extend_from_slice(content);
        xor_bytes(&mut self.differences[start..], initial);
    }

    fn write_pages(
        mut self,
        instance: &mut Instance,
        mut checksums: Option<&mut PageChecksums>,
    ) -> Result<(), RuntimeError> {
        use RuntimeError::InvalidSnapshot;
        if self.differences.len() != self.page_mask.count_ones() as usize * PAGE_BYTES {
            return Err(InvalidSnapshot(format!("group {} has the wrong size", self.index)));
        }
        let bits = (0..u64::BITS as usize).filter(|bit| self.page_mask >> bit & 1 == 1);
        for (bit, content) in bits.zip(self.differences.as_chunks_mut::<PAGE_BYTES>().0) {
            let page = self.index as usize * PAGES_PER_CHUNK + bit;
            if page >= instance.get_memory_bytes() / PAGE_BYTES {
                return Err(InvalidSnapshot(format!("page {page} is outside the memory")));
            }
            checksums.iter_mut().for_each(|checksums| checksums.record_page(page, content));
            xor_bytes(content, instance.get_program().get_initial_memory().get_page(page));
            instance.write_page(page, content)?;
        }
        Ok(())
    }
}

struct StateHasher(blake3::Hasher);

impl StateHasher {
    fn new(header: &Header) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&encode_value(header));
        Self(hasher)
    }

    /// Hashes the pages separately, because BLAKE3 is fastest on aligned input.
    fn add_group(&mut self, group: &PageGroup) {
        let pages_hash = Digest::from_content(&group.differences);
        self.0.update(&encode_value(&(group.index, group.page_mask, pages_hash)));
    }

    fn finish(mut self, timers: &StoredTimers) -> Digest {
        let mut encoded = Vec::new();
        timers.v2_timers.iter().for_each(|timer| encode_into(timer, &mut encoded));
        let digest = Digest(self.0.update(&encoded).finalize().into());
        match timers.v3_items.is_empty() {
            true => digest,
            false => Digest::from_content(&encode_value(&(V3_TIMER_TAG, digest, &timers.v3_items))),
        }
    }
}

/// The changed pages of one state.
pub struct CapturedSnapshot {
    pub(super) position: Position,
    pub(super) running_deployment: DeploymentId,
    pub(super) header: Header,
    /// In index order.
    pub(super) groups: Vec<PageGroup>,
    pub(super) timers: PendingTimers,
}

/// Chunks cover fixed address ranges, so an unchanged range has the same hash in every snapshot.
#[derive(Clone, Debug)]
pub struct EncodedSnapshot {
    pub manifest: SnapshotManifest,
    /// In the order of `manifest.chunk_hashes`.
    pub chunks: Vec<Bytes>,
}

impl CapturedSnapshot {
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the size of the pages that differ from the initial memory.
    pub(crate) fn count_changed_bytes(&self) -> usize {
        self.groups.iter().map(|group| group.differences.len()).sum()
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.header.memory_bytes as usize
    }

    pub fn compute_state_digest(&self) -> Digest {
        self.hash_state(&self.timers.to_stored())
    }

    fn hash_state(&self, timers: &StoredTimers) -> Digest {
        let mut hasher = StateHasher::new(&self.header);
        self.groups.iter().for_each(|group| hasher.add_group(group));
        hasher.finish(timers)
    }

    /// Hashes and compresses the pages. Run it in a job.
    pub fn encode(self) -> EncodedSnapshot {
        let timers = self.timers.to_stored();
        let state_digest = self.hash_state(&timers);
        let mut groups = self.groups.into_iter();
        let mut content = Vec::new();
        let mut encode_chunk = |header: Option<&Header>, group: Option<PageGroup>| {
            content.clear();
            encode_into(&(header, group), &mut content);
            compress_chunk(FORMAT_VERSION, &content)
        };
        let mut chunks = vec![encode_chunk(Some(&self.header), groups.next())];
        chunks.extend(groups.map(|group| encode_chunk(None, Some(group))));
        for part in timers.v2_timers.chunks(V2_TIMERS_PER_CHUNK) {
            chunks.push(compress_chunk(V2_TIMER_TAG, &encode_value(part)));
        }
        for part in timers.v3_items.chunks(V3_TIMERS_PER_CHUNK) {
            chunks.push(compress_chunk(V3_TIMER_TAG, &encode_value(part)));
        }
        let manifest = SnapshotManifest {
            position: self.position,
            running_deployment: self.running_deployment,
            state_digest,
            chunk_hashes: chunks.iter().map(|chunk| Digest::from_content(chunk)).collect(),
        };
        EncodedSnapshot { manifest, chunks }
    }
}

fn compress_chunk(tag: u8, content: &[u8]) -> Bytes {
    let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(content));
    [&[tag], &frame.expect("compression into memory succeeds")[..]].concat().into()
}

fn decode_chunk<T: serde::de::DeserializeOwned>(
    tag: u8,
    chunk: &[u8],
    expected_hash: &Digest,
) -> Result<T, String> {
    if Digest::from_content(chunk) != *expected_hash {
        return Err(format!("a chunk does not have its hash {expected_hash}"));
    }
    let Some(frame) = chunk.strip_prefix(&[tag]) else {
        return Err(format!("version={:?}, supported_version={tag}", chunk.first()));
    };
    let content = DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(frame, MAX_CHUNK_BYTES))
        .map_err(|error| error.to_string())?;
    decode_value(&content).map_err(|error| error.to_string())
}

fn create_instance(program: &Program, header: &Header) -> Result<Instance, RuntimeError> {
    let deployment = program.get_deployment();
    if header.module_hash != deployment.module_hash {
        let (expected, actual) = (header.module_hash, deployment.module_hash);
        return Err(RuntimeError::ModuleMismatch { expected, actual });
    }
    let valid_sizes =
        program.get_initial_memory_bytes() as u64..=compute_max_memory_bytes(&deployment.limits);
    let memory_bytes = header.memory_bytes;
    if !valid_sizes.contains(&memory_bytes) || !memory_bytes.is_multiple_of(WASM_PAGE_BYTES as u64)
    {
        return Err(RuntimeError::InvalidSnapshot(format!("memory_bytes={memory_bytes}")));
    }
    let mut instance = Instance::new(program, memory_bytes as usize)?;
    instance.set_globals(&header.globals)?;
    Ok(instance)
}

/// The state of a snapshot.
pub struct RestoredState {
    pub instance: Instance,
    pub timers: PendingTimers,
    /// The size of the pages that differ from the initial memory.
    pub changed_bytes: usize,
    /// Present if the caller has asked for them.
    pub checksums: Option<PageChecksums>,
}

/// Rebuilds the instance of a snapshot, and checks its chunk hashes and its state digest.
pub fn restore_instance(
    program: &Program,
    manifest: &SnapshotManifest,
    chunks: &[Bytes],
    needs_checksums: bool,
) -> Result<RestoredState, RuntimeError> {
    use RuntimeError::InvalidSnapshot;
    let (expected, actual) = (manifest.running_deployment, program.get_deployment().id);
    if actual != expected {
        return Err(InvalidSnapshot(format!(
            "expected_deployment={expected}, actual_deployment={actual}"
        )));
    }
    let (expected, actual) = (manifest.chunk_hashes.len(), chunks.len());
    if actual != expected {
        return Err(InvalidSnapshot(format!(
            "expected_chunk_count={expected}, actual_chunk_count={actual}"
        )));
    }
    let (timer_chunks, page_chunks): (Vec<_>, Vec<_>) = (chunks.iter().zip(&manifest.chunk_hashes))
        .partition(|(chunk, _)| matches!(chunk.first(), Some(&(V2_TIMER_TAG | V3_TIMER_TAG))));
    let mut timers = StoredTimers::default();
    for (chunk, hash) in timer_chunks {
        let result = match chunk[0] {
            V2_TIMER_TAG => decode_chunk(V2_TIMER_TAG, chunk, hash)
                .map(|mut part| timers.v2_timers.append(&mut part)),
            tag => decode_chunk(tag, chunk, hash).map(|mut part| timers.v3_items.append(&mut part)),
        };
        result.map_err(InvalidSnapshot)?;
    }
    let mut decoded = page_chunks.into_iter().map(|(chunk, hash)| {
        decode_chunk::<(Option<Header>, Option<PageGroup>)>(FORMAT_VERSION, chunk, hash)
    });
    let Some((Some(header), first_group)) = decoded.next().transpose().map_err(InvalidSnapshot)?
    else {
        return Err(InvalidSnapshot("the header is missing".into()));
    };
    let mut instance = create_instance(program, &header)?;
    let (mut hasher, mut changed_bytes) = (StateHasher::new(&header), 0);
    let mut checksums = needs_checksums.then(|| PageChecksums::new(instance.get_memory_bytes()));
    for group in std::iter::once(Ok(first_group)).chain(decoded.map(|chunk| Ok(chunk?.1))) {
        if let Some(group) = group.map_err(InvalidSnapshot)? {
            hasher.add_group(&group);
            changed_bytes += group.differences.len();
            group.write_pages(&mut instance, checksums.as_mut())?;
        }
    }
    let (expected, actual) = (manifest.state_digest, hasher.finish(&timers));
    if actual != expected {
        return Err(InvalidSnapshot(format!("expected_digest={expected}, actual_digest={actual}")));
    }
    Ok(RestoredState {
        instance,
        timers: PendingTimers::from_stored(&timers),
        changed_bytes,
        checksums,
    })
}
