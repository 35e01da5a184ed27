//! The encoding of a frame.
//!
//! ```text
//! frame   = header header payload padding-to-a-block
//! header  = "TFWL" version:u32 salt:u64 sequence:u64 first_retained_sequence:u64
//!           payload_size_bytes:u56 pending_count:u8 payload_checksum:u64 header_checksum:u64
//! payload = concatenated postcard encodings of `Record`
//! ```
//!
//! `pending_count` is the number of earlier frames that were not yet acknowledged when this one was
//! submitted. It is 0 in version 1.
//!
//! Integers are little-endian and checksums are XXH3. The header is stored twice, so that a flipped
//! bit cannot make the last frame look like unwritten space. Every format version keeps the
//! positions of the magic, the version and the header checksum.

use tailfold_protocol::codec::decode_sequence;
use xxhash_rust::xxh3::xxh3_64;

use super::Record;
use crate::fs::{AlignedBuffer, BLOCK_SIZE_BYTES};

/// The latest version of the WAL's file format. A file can have frames of both versions.
pub const WAL_FORMAT_VERSION: u32 = 2;
/// The version that releases up to 0.4 read, whose frames are written one at a time.
pub(super) const SERIAL_FORMAT_VERSION: u32 = 1;
const PAYLOAD_SIZE_BITS: u32 = 56;
const MAGIC: &[u8; 4] = b"TFWL";
const HEADER_SIZE_BYTES: usize = 56;
const CHECKSUM_OFFSET: usize = HEADER_SIZE_BYTES - 8;
const PAYLOAD_OFFSET: usize = 2 * HEADER_SIZE_BYTES;
/// The largest valid sequence or log index, which leaves room for every increment.
const MAX_COUNTER: u64 = 1 << 63;

/// The fields of a header that do not depend on the payload.
#[derive(Clone, Copy, Debug)]
pub(super) struct FrameLabel {
    pub version: u32,
    pub salt: u64,
    /// Dense from 1 over all files.
    pub sequence: u64,
    /// Every frame before this one was durable when the labeled frame was submitted.
    pub first_pending_sequence: u64,
    /// The sequence of the first frame of the oldest file that recovery needs.
    pub first_retained_sequence: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub label: FrameLabel,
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
                label: FrameLabel {
                    version: (get_word(0) >> 32) as u32,
                    salt: get_word(1),
                    sequence: get_word(2),
                    first_pending_sequence: get_word(2)
                        .saturating_sub(get_word(4) >> PAYLOAD_SIZE_BITS),
                    first_retained_sequence: get_word(3),
                },
                payload_size_bytes: get_word(4) % (1 << PAYLOAD_SIZE_BITS),
                payload_checksum: get_word(5),
            })
        })
    }

    /// Includes the padding.
    pub fn get_frame_size_bytes(&self) -> u64 {
        (self.payload_size_bytes + PAYLOAD_OFFSET as u64).next_multiple_of(BLOCK_SIZE_BYTES as u64)
    }
}

pub(super) struct Frame {
    pub label: FrameLabel,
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
        Some(Self {
            label: header.label,
            records,
            size_bytes: end.next_multiple_of(BLOCK_SIZE_BYTES),
        })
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
    buffer: AlignedBuffer,
    payload_size_bytes: usize,
}

impl FrameEncoder {
    /// Replaces the payload.
    pub fn encode_records<'a>(&mut self, records: impl Iterator<Item = &'a Record>) {
        self.buffer.resize(PAYLOAD_OFFSET);
        for record in records {
            postcard::to_io(record, &mut self.buffer).expect("writing to memory is infallible");
        }
        self.payload_size_bytes = self.buffer.len() - PAYLOAD_OFFSET;
        self.buffer.resize(self.buffer.len().next_multiple_of(BLOCK_SIZE_BYTES));
    }

    pub fn get_padded_size_bytes(&self) -> u64 {
        self.buffer.len() as u64
    }

    /// Writes the headers, and returns the frame.
    pub fn finish_frame(&mut self, label: FrameLabel) -> &[u8] {
        let (headers, remainder) = self.buffer.split_at_mut(PAYLOAD_OFFSET);
        let payload = &remainder[..self.payload_size_bytes];
        let pending_count = u8::try_from(label.sequence - label.first_pending_sequence)
            .expect("only a few frames are in flight");
        assert!(pending_count == 0 || label.version > SERIAL_FORMAT_VERSION, "{label:?}");
        let words = [
            u64::from(u32::from_le_bytes(*MAGIC)) | u64::from(label.version) << 32,
            label.salt,
            label.sequence,
            label.first_retained_sequence,
            payload.len() as u64 | u64::from(pending_count) << PAYLOAD_SIZE_BITS,
            xxh3_64(payload),
        ];
        headers[..CHECKSUM_OFFSET].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let checksum = xxh3_64(&headers[..CHECKSUM_OFFSET]);
        headers[CHECKSUM_OFFSET..HEADER_SIZE_BYTES].copy_from_slice(&checksum.to_le_bytes());
        headers.copy_within(..HEADER_SIZE_BYTES, HEADER_SIZE_BYTES);
        &self.buffer
    }
}

/// Decodes the valid frames with consecutive sequences at the start of a file's `content`.
pub(super) fn decode_frames(content: &[u8]) -> impl Iterator<Item = Frame> {
    decode_frames_after(None, content)
}

/// The same for the `content` that follows the frame of `previous`.
pub(super) fn decode_frames_after(
    mut previous: Option<FrameLabel>,
    mut content: &[u8],
) -> impl Iterator<Item = Frame> {
    std::iter::from_fn(move || {
        let label = Header::decode(content)?.label;
        if previous.is_some_and(|previous| {
            (previous.salt, previous.sequence + 1) != (label.salt, label.sequence)
        }) {
            return None;
        }
        let frame = Frame::decode(content)?;
        content = content.get(frame.size_bytes..)?;
        previous = Some(label);
        Some(frame)
    })
}
