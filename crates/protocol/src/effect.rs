//! What an input does apart from its outputs, and the causes of the inputs that result.
//!
//! The chain hash covers the encodings of [`Effect`] and [`InputCause`], so both are stored formats.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    InputOffset, Timestamp,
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
}

impl InputCause<'_> {
    /// Returns whether the input exists only to make timers fire.
    pub fn fires_timers(self) -> bool {
        matches!(self, Self::Timer { .. } | Self::RedriveTimers { .. })
    }
}

/// Starts a cause that has a restored time. No variant of [`InputCause`] has this index.
const RESTORE_MARK: u8 = 0x7f;

/// The encoding of an [`InputCause`], which is empty for an input from a producer. If a restored
/// cluster saved the input during its pause, a mark with the restored time precedes that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedCause<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

impl<'a> EncodedCause<'a> {
    /// Exceeds the size with a mark and the longest application name and key.
    pub const MAX_BYTES: usize = 512;

    #[inline]
    pub fn decode(self) -> Result<Option<InputCause<'a>>, DecodeError> {
        let Self(cause) = self.remove_mark();
        if cause.is_empty() { Ok(None) } else { decode_value(cause).map(Some) }
    }

    /// Returns the cause with a mark that makes its input precede the timers that became due after
    /// `restored_time`. Replaces an earlier mark and the content of `buffer`.
    pub fn mark_restored(self, restored_time: Timestamp, buffer: &mut Vec<u8>) -> EncodedCause<'_> {
        buffer.clear();
        encode_into(&(RESTORE_MARK, restored_time), buffer);
        buffer.extend_from_slice(self.remove_mark().0);
        EncodedCause(buffer)
    }

    #[inline]
    pub fn find_restored_time(self) -> Option<Timestamp> {
        self.split_mark().map(|(restored_time, _)| restored_time)
    }

    #[inline]
    pub fn remove_mark(self) -> Self {
        self.split_mark().map_or(self, |(_, cause)| cause)
    }

    #[inline]
    fn split_mark(self) -> Option<(Timestamp, Self)> {
        let mut remainder = self.0.strip_prefix(&[RESTORE_MARK])?;
        Some((decode_prefix(&mut remainder).ok()?, Self(remainder)))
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
            assert_eq!((marked.decode().unwrap(), marked.remove_mark()), (expected, cause));
        }
    }

    #[test]
    fn a_large_timer_id_sorts_last_and_keeps_its_signed_encoding() {
        assert!(TimerId(u64::MAX) > TimerId(0));
        assert_eq!(encode_value(&TimerId(u64::MAX)), encode_value(&-1i64));
        assert_eq!(decode_value::<TimerId>(&[1]).unwrap(), TimerId(u64::MAX));
    }
}
