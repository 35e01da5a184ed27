//! The common form of inputs, outputs, chunks and snapshots.
//!
//! | Stream | `key` | `order` | Payload |
//! |---|---|---|---|
//! | Inputs | offset | timestamp | cause and data |
//! | Outputs | offset | input offset | chain check and body |
//! | Chunks | offset | end of the latest delta, or 0 | a snapshot's chunk, or a `Delta` |
//! | Snapshots | `next_input_offset` | chunk tail at the commit | `SnapshotRecord` |
//!
//! Within one workload's stream, `key` increases and `order` never decreases.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    codec::{DecodeError, decode_prefix, encode_into},
    shard::OutputStart,
};

/// The `sequence` that tells a delta from a snapshot's chunk.
pub(crate) const DELTA_MARK: u16 = 1;
/// Set in the stored commit time of an imported output. No time in milliseconds has this bit.
pub(crate) const IMPORTED_OUTPUT_FLAG: u64 = 1 << 55;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stream {
    Inputs,
    Outputs,
    Chunks,
    Snapshots,
}

impl Stream {
    pub const ALL: [Self; 4] = [Self::Inputs, Self::Outputs, Self::Chunks, Self::Snapshots];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordId {
    pub workload: u32,
    pub key: u64,
    pub order: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record<'a> {
    pub id: RecordId,
    /// An output's sequence, the size of an input's cause, or [`DELTA_MARK`]; otherwise 0.
    pub sequence: u64,
    pub payload: &'a [u8],
}

/// The end of one workload's stream: its last `key` and `order` plus 1, or zeros if it is empty.
/// Trimming does not change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tail {
    pub key_end: u64,
    pub order_end: u64,
}

/// One workload's tails, indexed by [`Stream`].
pub(crate) type Tails = [Tail; 4];

pub(crate) fn get_tail(tails: &[Tails], workload: u32, stream: Stream) -> Tail {
    tails.get(workload as usize).map_or_else(Tail::default, |tails| tails[stream as usize])
}

/// The inclusive start of a scan.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Bound {
    Key(u64),
    Order(u64),
}

impl From<OutputStart> for Bound {
    fn from(start: OutputStart) -> Self {
        match start {
            OutputStart::Input(offset) => Self::Order(offset.0),
            OutputStart::Output(offset) => Self::Key(offset.0),
        }
    }
}

impl Bound {
    #[inline]
    pub fn includes(self, id: &RecordId) -> bool {
        match self {
            Self::Key(key) => id.key >= key,
            Self::Order(order) => id.order >= order,
        }
    }

    /// Returns whether the bound includes the last record before `tail`.
    pub fn precedes(self, tail: Tail) -> bool {
        match self {
            Self::Key(key) => key < tail.key_end,
            Self::Order(order) => order < tail.order_end,
        }
    }
}

/// A record in a block. The numbers are differences from the previous record, or from 0.
#[derive(Serialize, Deserialize)]
struct EncodedRecord<'a> {
    workload: u32,
    key: i64,
    order: i64,
    sequence: i64,
    #[serde(with = "serde_bytes")]
    payload: &'a [u8],
}

/// The state that encodes or decodes the consecutive records of one block.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecordCodec {
    pub previous: RecordId,
    previous_sequence: u64,
}

impl RecordCodec {
    #[inline]
    pub fn encode_record(&mut self, record: &Record<'_>, block: &mut Vec<u8>) {
        let encoded = EncodedRecord {
            workload: record.id.workload.wrapping_sub(self.previous.workload),
            key: record.id.key.wrapping_sub(self.previous.key).cast_signed(),
            order: record.id.order.wrapping_sub(self.previous.order).cast_signed(),
            sequence: record.sequence.wrapping_sub(self.previous_sequence).cast_signed(),
            payload: record.payload,
        };
        encode_into(&encoded, block);
        *self = Self { previous: record.id, previous_sequence: record.sequence };
    }

    /// Decodes the record at the start of `block` and advances `block` past it.
    #[inline]
    pub fn decode_record<'a>(&mut self, block: &mut &'a [u8]) -> Result<Record<'a>, DecodeError> {
        let encoded: EncodedRecord = decode_prefix(block)?;
        self.previous = RecordId {
            workload: self.previous.workload.wrapping_add(encoded.workload),
            key: self.previous.key.wrapping_add_signed(encoded.key),
            order: self.previous.order.wrapping_add_signed(encoded.order),
        };
        self.previous_sequence = self.previous_sequence.wrapping_add_signed(encoded.sequence);
        Ok(Record { id: self.previous, sequence: self.previous_sequence, payload: encoded.payload })
    }
}

/// Receives the records of a scan, and returns whether the scan should continue.
pub(crate) type Visitor<'a> = dyn FnMut(&Record<'_>) -> bool + 'a;
