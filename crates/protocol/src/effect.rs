//! What an input does apart from its outputs, and the causes of the inputs that result.
//!
//! The chain hash covers the encodings of [`Effect`] and [`InputCause`], so both are stored formats.

use serde::{Deserialize, Serialize};

use crate::{
    InputOffset, Timestamp,
    codec::{DecodeError, decode_value},
};

/// Identifies a timer within its workload. The guest chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimerId(pub i64);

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
    /// The workload's input at `set_by` set the timer.
    Timer { timer_id: TimerId, deadline: Timestamp, set_by: InputOffset },
    /// The input at `sent_by` of the workload `app`/`key` sent the message, after `message_index`
    /// others.
    Message { app: &'a str, key: &'a str, sent_by: InputOffset, message_index: u32 },
}

/// The encoding of an [`InputCause`]. Empty for an input from a producer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedCause<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

impl<'a> EncodedCause<'a> {
    /// Exceeds the size with the longest application name and key.
    pub const MAX_BYTES: usize = 512;

    #[inline]
    pub fn decode(self) -> Result<Option<InputCause<'a>>, DecodeError> {
        if self.0.is_empty() { Ok(None) } else { decode_value(self.0).map(Some) }
    }
}
