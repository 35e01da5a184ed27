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
    codec::{encode_into, encode_value},
    step::{Position, SnapshotManifest},
};
use zstd::bulk::Compressor;

use crate::{PendingTimers, timers::StoredTimers};

pub const FORMAT_VERSION: u8 = 1;
pub const V2_TIMER_TAG: u8 = b'T';
pub const V3_TIMER_TAG: u8 = b'U';
const V2_TIMERS_PER_CHUNK: usize = 8192;
const V3_TIMERS_PER_CHUNK: usize = 4096;
/// Leaves room within `MAX_CHUNK_BYTES` for the largest header and for incompressible pages.
pub const PAGES_PER_CHUNK: usize = 56;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub module_hash: Digest,
    pub memory_bytes: u64,
    pub globals: Vec<u128>,
}

/// The changed pages among the [`PAGES_PER_CHUNK`] from `index * PAGES_PER_CHUNK`.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "D: serde_bytes::Serialize"))]
#[serde(bound(deserialize = "D: serde_bytes::Deserialize<'de>"))]
pub struct PageGroup<D = Vec<u8>> {
    pub index: u32,
    pub page_mask: u64,
    /// For each set bit of `page_mask`, the page XOR its initial content.
    #[serde(with = "serde_bytes")]
    pub differences: D,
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
}

pub struct StateHasher(blake3::Hasher);

impl StateHasher {
    pub fn new(header: &Header) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&encode_value(header));
        Self(hasher)
    }

    /// Hashes the pages separately, because BLAKE3 is fastest on aligned input.
    pub fn add_group(&mut self, group: &PageGroup<impl AsRef<[u8]>>) {
        let pages_hash = Digest::from_content(group.differences.as_ref());
        self.0.update(&encode_value(&(group.index, group.page_mask, pages_hash)));
    }

    pub fn finish(mut self, timers: &StoredTimers) -> Digest {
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
