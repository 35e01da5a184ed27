//! What an input does apart from its outputs, and the causes of the inputs that result.
//!
//! The chain hash covers the encodings of [`Effect`] and [`InputCause`], so both are stored formats.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    InputOffset, Timestamp,
    author::AuthorMark,
    codec::{DecodeError, decode_prefix, decode_value, encode_into},
};

/// Identifies a timer within its workload. The guest chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimerId(pub u64);

/// The binary encoding is that of a signed integer, as in format version 2.
impl Serialize for TimerId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.serialize_u64(self.0),
            false => serializer.serialize_i64(self.0.cast_signed()),
        }
    }
}

impl<'a> Deserialize<'a> for TimerId {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => u64::deserialize(deserializer).map(Self),
            false => i64::deserialize(deserializer).map(|id| Self(id.cast_unsigned())),
        }
    }
}

/// One call of `set_timer`, `cancel_timer` or `send` by an accepted input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect<'a> {
    SetTimer {
        timer_id: TimerId,
        deadline: Timestamp,
    },
    CancelTimer {
        timer_id: TimerId,
    },
    Send {
        app: &'a str,
        key: &'a str,
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
}

/// Why a shard, and not a producer, appended an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputCause<'a> {
    /// The timer is due, and the transaction at `set_by` set it. Under the rules of format version 3,
    /// the timer precedes this input, which only advances the time.
    Timer { timer_id: TimerId, deadline: Timestamp, set_by: InputOffset },
    /// The input at `sent_by` of the workload `app`/`key` sent the message, after `message_index`
    /// others. The timers that precede that input count as part of it.
    Message { app: &'a str, key: &'a str, sent_by: InputOffset, message_index: u32 },
    /// Fires again the `fault_count` timers that faulted before the input at `faulted_at`.
    RedriveTimers { faulted_at: InputOffset, fault_count: u64 },
    /// Discards the timers that faulted at an offset below `end`.
    DismissTimers { end: InputOffset },
    /// Keeps for a redrive the timer that its handler's error removed at the input `faulted_at`, under
    /// the rules of format version 2. Has no effect if the workload has a timer with that id.
    RestoreTimer {
        timer_id: TimerId,
        deadline: Timestamp,
        set_by: InputOffset,
        faulted_at: InputOffset,
    },
    /// Fires the timers that are due by `due_by`, and no later one. It separates imported timers from live ones.
    AdvanceTime { due_by: Timestamp },
    /// An operator has deleted the workload. The input only carries [`InputMarks::is_deleted`].
    Deletion,
}

impl InputCause<'_> {
    /// Returns whether the input exists only to make timers fire.
    pub fn fires_timers(self) -> bool {
        matches!(self, Self::Timer { .. } | Self::RedriveTimers { .. } | Self::AdvanceTime { .. })
    }
}

/// What a shard records about an input apart from its [`InputCause`].
///
/// Each present field is encoded as its tag and its value, in the order of the fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InputMarks<'a> {
    /// A restored cluster saved the input during its pause. The input precedes the timers that became
    /// due after this time.
    pub restored_time: Option<Timestamp>,
    /// Present for an imported input: the shard time at which it was saved. The timestamp of a record from a
    /// file is its time in the system that it came from.
    pub imported_at: Option<Timestamp>,
    /// Present for the redrive of an imported fault: the timestamp of the original. The guest receives it
    /// instead of the copy's, and no timer with a later deadline precedes the copy.
    pub original_time: Option<Timestamp>,
    /// The version of the application's tables that the input reads.
    pub table_version: Option<u64>,
    /// The token that appended the input, or the original of a redriven one.
    pub author: Option<AuthorMark<'a>>,
    /// The token whose redrive appended the input.
    pub redriven_by: Option<AuthorMark<'a>>,
    /// The workload is deleted. The fold discards its state and its timers, and rejects the input.
    pub is_deleted: bool,
}

// No variant of `InputCause` has one of these indexes.
const RESTORED_TIME_TAG: u8 = 0x7f;
const IMPORTED_AT_TAG: u8 = 0x7e;
const TABLE_VERSION_TAG: u8 = 0x7d;
const AUTHOR_TAG: u8 = 0x7c;
const REDRIVEN_BY_TAG: u8 = 0x7a;
const DELETED_TAG: u8 = 0x7b;
const ORIGINAL_TIME_TAG: u8 = 0x79;

impl<'a> InputMarks<'a> {
    #[inline]
    fn encode_into(&self, buffer: &mut Vec<u8>) {
        encode_mark(RESTORED_TIME_TAG, self.restored_time, buffer);
        encode_mark(IMPORTED_AT_TAG, self.imported_at, buffer);
        encode_mark(ORIGINAL_TIME_TAG, self.original_time, buffer);
        encode_mark(TABLE_VERSION_TAG, self.table_version, buffer);
        self.author.into_iter().for_each(|author| author.encode_into(AUTHOR_TAG, buffer));
        self.redriven_by.into_iter().for_each(|author| author.encode_into(REDRIVEN_BY_TAG, buffer));
        encode_mark(DELETED_TAG, self.is_deleted.then_some(()), buffer);
    }

    /// Advances `bytes` past the marks at its start.
    #[inline]
    fn decode_prefix(bytes: &mut &'a [u8]) -> Self {
        Self {
            restored_time: decode_mark(RESTORED_TIME_TAG, bytes),
            imported_at: decode_mark(IMPORTED_AT_TAG, bytes),
            original_time: decode_mark(ORIGINAL_TIME_TAG, bytes),
            table_version: decode_mark(TABLE_VERSION_TAG, bytes),
            author: AuthorMark::decode_prefix(AUTHOR_TAG, bytes),
            redriven_by: AuthorMark::decode_prefix(REDRIVEN_BY_TAG, bytes),
            is_deleted: decode_mark::<()>(DELETED_TAG, bytes).is_some(),
        }
    }
}

#[inline]
fn encode_mark<T: Serialize>(tag: u8, value: Option<T>, buffer: &mut Vec<u8>) {
    if let Some(value) = value {
        encode_into(&(tag, value), buffer);
    }
}

/// Leaves a malformed mark in `bytes`, which then fail to decode as a cause.
#[inline]
fn decode_mark<'a, T: Deserialize<'a>>(tag: u8, bytes: &mut &'a [u8]) -> Option<T> {
    let mut remainder = bytes.strip_prefix(&[tag])?;
    let value = decode_prefix(&mut remainder).ok()?;
    *bytes = remainder;
    Some(value)
}

/// The encoding of an input's [`InputMarks`], and then of its [`InputCause`] unless it is from a producer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedCause<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

impl<'a> EncodedCause<'a> {
    /// Exceeds the size with all marks and the longest application name and key.
    pub const MAX_BYTES: usize = 640;

    #[inline]
    pub fn decode(self) -> Result<Option<InputCause<'a>>, DecodeError> {
        let Self(cause) = self.remove_marks();
        if cause.is_empty() { Ok(None) } else { decode_value(cause).map(Some) }
    }

    /// Returns the cause with `marks` instead of its own. Replaces the content of `buffer`.
    #[inline]
    pub fn with_marks<'b>(
        self,
        marks: &InputMarks<'_>,
        buffer: &'b mut Vec<u8>,
    ) -> EncodedCause<'b> {
        buffer.clear();
        marks.encode_into(buffer);
        buffer.extend_from_slice(self.remove_marks().0);
        EncodedCause(buffer)
    }

    /// Returns the cause with [`InputMarks::restored_time`] set. Replaces the content of `buffer`.
    pub fn mark_restored(self, restored_time: Timestamp, buffer: &mut Vec<u8>) -> EncodedCause<'_> {
        let marks = InputMarks { restored_time: Some(restored_time), ..self.get_marks() };
        self.with_marks(&marks, buffer)
    }

    #[inline]
    pub fn get_marks(mut self) -> InputMarks<'a> {
        InputMarks::decode_prefix(&mut self.0)
    }

    #[inline]
    pub fn find_restored_time(self) -> Option<Timestamp> {
        self.get_marks().restored_time
    }

    #[inline]
    pub fn remove_marks(mut self) -> Self {
        InputMarks::decode_prefix(&mut self.0);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode_value;

    #[test]
    fn a_restore_mark_keeps_the_cause_and_replaces_an_earlier_mark() {
        let message =
            InputCause::Message { app: "a", key: "k", sent_by: InputOffset(3), message_index: 1 };
        for (expected, encoded) in [(None, Vec::new()), (Some(message), encode_value(&message))] {
            let (cause, mut first, mut second) = (EncodedCause(&encoded), Vec::new(), Vec::new());
            assert_eq!(cause.find_restored_time(), None);
            let marked = cause.mark_restored(Timestamp(5), &mut first);
            let marked = marked.mark_restored(Timestamp(900), &mut second);
            assert_eq!(marked.find_restored_time(), Some(Timestamp(900)));
            assert_eq!((marked.decode().unwrap(), marked.remove_marks()), (expected, cause));
        }
    }

    #[test]
    fn every_combination_of_marks_decodes_beside_its_cause() {
        let dismissal = InputCause::DismissTimers { end: InputOffset(7) };
        let (encoded, mut buffer) = (encode_value(&dismissal), Vec::new());
        let author = crate::author::Author::new(&crate::Digest([0x7c; 32]), "till");
        for bits in 0..128 {
            let marks = InputMarks {
                restored_time: (bits & 1 != 0).then_some(Timestamp(5)),
                imported_at: (bits & 2 != 0).then_some(Timestamp(-6)),
                table_version: (bits & 4 != 0).then_some(0x7c),
                author: (bits & 8 != 0).then_some(author.as_mark()),
                redriven_by: (bits & 16 != 0).then_some(author.as_mark()),
                is_deleted: bits & 32 != 0,
                original_time: (bits & 64 != 0).then_some(Timestamp(7)),
            };
            let marked = EncodedCause(&encoded).with_marks(&marks, &mut buffer);
            assert_eq!((marked.get_marks(), marked.decode().unwrap()), (marks, Some(dismissal)));
        }
    }

    #[test]
    fn a_large_timer_id_sorts_last_and_keeps_its_signed_encoding() {
        assert!(TimerId(u64::MAX) > TimerId(0));
        assert_eq!(encode_value(&TimerId(u64::MAX)), encode_value(&-1i64));
        assert_eq!(decode_value::<TimerId>(&[1]).unwrap(), TimerId(u64::MAX));
    }
}
