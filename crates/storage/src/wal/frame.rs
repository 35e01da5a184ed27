//! The encoding of a frame.
//!
//! ```text
//! frame   = header header payload padding-to-a-block
//! header  = "TFWL" version:u32 salt:u64 sequence:u64 first_retained_sequence:u64
//!           payload_size_bytes:u64 payload_checksum:u64 header_checksum:u64
//! payload = concatenated postcard encodings of `Record`
//! ```
//!
//! Integers are little-endian and checksums are XXH3. The header is stored twice, so that a flipped
//! bit cannot make the last frame look like unwritten space. Every format version keeps the
//! positions of the magic, the version and the header checksum.

use tailfold_protocol::codec::decode_sequence;
use xxhash_rust::xxh3::xxh3_64;

use super::Record;
use crate::fs::{AlignedBuffer, BLOCK_SIZE_BYTES};

/// The version of the WAL's file format.
pub const WAL_FORMAT_VERSION: u32 = 1;
const MAGIC: &[u8; 4] = b"TFWL";
const HEADER_SIZE_BYTES: usize = 56;
const CHECKSUM_OFFSET: usize = HEADER_SIZE_BYTES - 8;
const PAYLOAD_OFFSET: usize = 2 * HEADER_SIZE_BYTES;
/// The largest valid sequence or log index, which leaves room for every increment.
const MAX_COUNTER: u64 = 1 << 63;

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub version: u32,
    pub salt: u64,
    /// Dense from 1 over all files.
    pub sequence: u64,
    /// The sequence of the first frame of the oldest file that recovery needs.
    pub first_retained_sequence: u64,
    payload_size_bytes: u64,
    payload_checksum: u64,
}

impl Header {
    /// Decodes the first valid copy of the header at the start of `block`.
    pub fn decode(block: &[u8]) -> Option<Self> {
        block.get(..PAYLOAD_OFFSET)?.chunks_exact(HEADER_SIZE_BYTES).find_map(|bytes| {
            let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
            let is_valid = bytes.starts_with(MAGIC)
                && get_word(6) == xxh3_64(&bytes[..CHECKSUM_OFFSET])
                && get_word(2) <= MAX_COUNTER;
            is_valid.then(|| Self {
                version: (get_word(0) >> 32) as u32,
                salt: get_word(1),
                sequence: get_word(2),
                first_retained_sequence: get_word(3),
                payload_size_bytes: get_word(4),
                payload_checksum: get_word(5),
            })
        })
    }

    /// Includes the padding.
    pub fn get_frame_size_bytes(&self) -> u64 {
        let end = self.payload_size_bytes.saturating_add(PAYLOAD_OFFSET as u64);
        end.checked_next_multiple_of(BLOCK_SIZE_BYTES as u64).unwrap_or(u64::MAX)
    }
}

pub(super) struct Frame {
    pub header: Header,
    pub records: Vec<Record>,
    /// Includes the padding.
    pub size_bytes: usize,
}

impl Frame {
    /// Decodes the frame at the start of `bytes`, or returns `None` if it is invalid.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let header = Header::decode(bytes)?;
        let payload = bytes[PAYLOAD_OFFSET..].get(..header.payload_size_bytes.try_into().ok()?)?;
        if xxh3_64(payload) != header.payload_checksum {
            return None;
        }
        let end = PAYLOAD_OFFSET + payload.len();
        let records = decode_sequence(payload).map(|record| record.ok().filter(has_valid_indexes));
        let records = records.collect::<Option<_>>()?;
        Some(Self { header, records, size_bytes: end.next_multiple_of(BLOCK_SIZE_BYTES) })
    }
}

fn has_valid_indexes(record: &Record) -> bool {
    let Record::Entries { entries, .. } = record else { return true };
    entries.first().is_none_or(|first| first.index.0 <= MAX_COUNTER)
        && entries.is_sorted_by(|entry, next| entry.index + 1 == next.index)
}

/// Builds frames in a reused buffer.
#[derive(Default)]
pub(super) struct FrameEncoder {
    pub buffer: AlignedBuffer,
}

impl FrameEncoder {
    pub fn begin_frame(&mut self) {
        self.buffer.resize(PAYLOAD_OFFSET);
    }

    pub fn push_record(&mut self, record: &Record) {
        postcard::to_io(record, &mut self.buffer).expect("writing to memory is infallible");
    }

    pub fn get_padded_size_bytes(&self) -> u64 {
        self.buffer.len().next_multiple_of(BLOCK_SIZE_BYTES) as u64
    }

    pub fn finish_frame(&mut self, salt: u64, sequence: u64, first_retained_sequence: u64) {
        let (headers, payload) = self.buffer.split_at_mut(PAYLOAD_OFFSET);
        let tag = u64::from(u32::from_le_bytes(*MAGIC)) | u64::from(WAL_FORMAT_VERSION) << 32;
        let words =
            [tag, salt, sequence, first_retained_sequence, payload.len() as u64, xxh3_64(payload)];
        headers[..CHECKSUM_OFFSET].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let checksum = xxh3_64(&headers[..CHECKSUM_OFFSET]);
        headers[CHECKSUM_OFFSET..HEADER_SIZE_BYTES].copy_from_slice(&checksum.to_le_bytes());
        headers.copy_within(..HEADER_SIZE_BYTES, HEADER_SIZE_BYTES);
        self.buffer.resize(self.get_padded_size_bytes() as usize);
    }
}

/// Decodes the valid frames with consecutive sequences at the start of a file's `content`.
pub(super) fn decode_frames(content: &[u8]) -> impl Iterator<Item = Frame> {
    decode_frames_after(None, content)
}

/// The same for the `content` that follows the frame of `previous`.
pub(super) fn decode_frames_after(
    mut previous: Option<Header>,
    mut content: &[u8],
) -> impl Iterator<Item = Frame> {
    std::iter::from_fn(move || {
        let header = Header::decode(content)?;
        if previous.is_some_and(|previous| {
            (previous.salt, previous.sequence + 1) != (header.salt, header.sequence)
        }) {
            return None;
        }
        let frame = Frame::decode(content)?;
        content = content.get(frame.size_bytes..)?;
        previous = Some(header);
        Some(frame)
    })
}
