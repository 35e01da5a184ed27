//! The SDK for Tailfold workloads written in Rust.
//!
//! A workload is a struct and one method:
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use tailfold_guest::{Input, Outputs, Rejection, Workload, export_workload};
//!
//! #[derive(Default, Serialize, Deserialize)]
//! struct Total {
//!     sum: i64,
//! }
//!
//! impl Workload for Total {
//!     fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
//!         self.sum += input.parse_json::<i64>()?;
//!         outputs.emit_json(&self.sum)
//!     }
//! }
//!
//! export_workload!(Total);
//! ```
//!
//! The same code compiles natively, where [`Outputs`] collects the records for a test.

#[cfg(target_arch = "wasm32")]
#[doc(hidden)]
pub mod abi;
#[cfg(target_arch = "wasm32")]
mod allocator;
mod effects;
mod redaction;
mod state;
mod tables;
#[cfg(not(target_arch = "wasm32"))]
mod test_tables;

use std::fmt;

use serde::{Serialize, de::DeserializeOwned};

#[cfg(not(target_arch = "wasm32"))]
pub use crate::{
    effects::{Effect, TestHost},
    test_tables::TestTables,
};
pub use crate::{
    effects::{Sender, Timer, TimerHandler},
    tables::RawTable,
};
use crate::{
    redaction::{redact_message, redact_serde_message},
    state::{Purpose, decode_state, encode_state},
};

/// The state of one workload. It starts as `Self::default()`.
pub trait Workload: Default + Serialize + DeserializeOwned {
    /// Folds one input into the state.
    ///
    /// An error or a panic rejects the input: the sandbox restores the previous state, drops the
    /// outputs of this call and records the message. A native call has no such rollback.
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection>;

    /// Emits the JSON that `tailfold state` shows. The default is the whole struct.
    fn query(&self, _argument: &[u8], outputs: &mut Outputs) -> Result<(), Rejection> {
        outputs.emit_state(self, Purpose::Query)
    }

    /// Emits the bytes that the next deployment imports. The default is the struct as JSON, which
    /// [`parse_state`] reads.
    fn export_state(&self, outputs: &mut Outputs) -> Result<(), Rejection> {
        outputs.emit_state(self, Purpose::Migration)
    }

    /// Builds the state from the previous deployment's export. After an error the workload
    /// continues on the previous module.
    fn import_state(state: &[u8]) -> Result<Self, Rejection> {
        #[cfg(target_arch = "wasm32")]
        if let Some(result) = abi::decode_chunks() {
            return result;
        }
        parse_state(state)
    }
}

/// Parses what the default [`Workload::export_state`] emits: JSON that also carries map keys of
/// any type, NaN, infinities and nested options.
pub fn parse_state<T: DeserializeOwned>(state: &[u8]) -> Result<T, Rejection> {
    let mut chunks = state.chunks(16 << 10);
    decode_state(&mut |buffer| chunks.next().map(|chunk| buffer.extend_from_slice(chunk)).is_some())
        .map_err(Rejection::from_serde_error)
}

/// One record of the input log. Every field is the same in every replay.
#[derive(Clone, Copy, Debug)]
pub struct Input<'a> {
    pub data: &'a [u8],
    pub offset: u64,
    /// Microseconds since the Unix epoch. Never decreases within a workload.
    pub timestamp_us: i64,
}

impl<'a> Input<'a> {
    /// The error names the position and the expected type, and no value of the input.
    pub fn parse_json<T: serde::Deserialize<'a>>(&self) -> Result<T, Rejection> {
        // The message of a syntax error has no value.
        serde_json::from_slice(self.data).map_err(|error| {
            if error.is_data() { error.into() } else { Rejection::new(error.to_string()) }
        })
    }
}

/// The reason for rejecting an input, which consumer tokens can read.
///
/// `?` converts any error into it, and removes the values from the error's message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection {
    reason: String,
    /// The message with its values, for `tailfold run` and `explain`. Empty if it equals `reason`.
    detail: String,
}

impl Rejection {
    /// `reason` is published as it is.
    pub fn new(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), detail: String::new() }
    }

    #[cold]
    fn from_message(message: String, reason: Option<String>) -> Self {
        let reason = reason.unwrap_or_else(|| redact_message(&message));
        Self { detail: if message == reason { String::new() } else { message }, reason }
    }

    /// Converts an error of the state decoder, which has no line and column to recognize it by.
    fn from_serde_error(error: serde_json::Error) -> Self {
        let message = error.to_string();
        let reason = redact_serde_message(&message);
        Self::from_message(message, reason)
    }
}

impl<E: std::error::Error> From<E> for Rejection {
    fn from(error: E) -> Self {
        Self::from_message(error.to_string(), None)
    }
}

impl fmt::Display for Rejection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.reason)
    }
}

/// The destination of output records: the host in WebAssembly, a buffer in native code.
#[derive(Debug, Default)]
pub struct Outputs {
    #[cfg(not(target_arch = "wasm32"))]
    bytes: Vec<u8>,
    #[cfg(not(target_arch = "wasm32"))]
    ranges: Vec<std::ops::Range<usize>>,
    #[cfg(not(target_arch = "wasm32"))]
    pub test_host: TestHost,
}

impl Outputs {
    /// Appends one output record.
    #[inline]
    pub fn emit(&mut self, record: &[u8]) {
        #[cfg(target_arch = "wasm32")]
        abi::emit_record(record);
        #[cfg(not(target_arch = "wasm32"))]
        {
            self.ranges.push(self.bytes.len()..self.bytes.len() + record.len());
            self.bytes.extend_from_slice(record);
        }
    }

    /// Appends `value` as one JSON record.
    pub fn emit_json<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Rejection> {
        self.emit(&serde_json::to_vec(value)?);
        Ok(())
    }

    /// Emits `state` in several records if it is large. The host concatenates them.
    fn emit_state<T: Serialize>(&mut self, state: &T, purpose: Purpose) -> Result<(), Rejection> {
        Ok(encode_state(state, purpose, &mut |chunk| self.emit(chunk))?)
    }
}

#[cfg(not(target_arch = "wasm32"))]
impl Outputs {
    /// Returns the records emitted since the last [`Self::clear`].
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.ranges.iter().map(|range| &self.bytes[range.clone()])
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ranges.clear();
        self.test_host.effects.clear();
    }
}

/// Exports a [`Workload`] type through the guest ABI. Expands to nothing in native builds.
///
/// `export_workload!(State, timers)` also exports its [`TimerHandler`].
#[macro_export]
macro_rules! export_workload {
    ($workload:ty) => {
        $crate::export_workload!(@exports $workload);
    };
    ($workload:ty, timers) => {
        $crate::export_workload!(@exports $workload, handle_timer);
    };
    (@exports $workload:ty $(, $timer_export:ident)?) => {
        #[cfg(target_arch = "wasm32")]
        const _: () = {
            static GUEST: $crate::abi::Guest<$workload> = $crate::abi::Guest::new();

            #[unsafe(no_mangle)]
            extern "C" fn apply(length: usize, offset: u64, timestamp_us: i64) {
                GUEST.apply_input(length, offset, timestamp_us);
            }

            #[unsafe(no_mangle)]
            extern "C" fn query(length: usize) {
                GUEST.run_query(length);
            }

            #[unsafe(no_mangle)]
            extern "C" fn export_state() {
                GUEST.export_state();
            }

            #[unsafe(no_mangle)]
            extern "C" fn import_state(length: usize) {
                GUEST.import_state(length);
            }

            #[unsafe(no_mangle)]
            extern "C" fn tailfold_import_chunks(chunk_bytes: usize, total_bytes: u64) {
                GUEST.import_chunks(chunk_bytes, total_bytes as usize);
            }

            #[unsafe(no_mangle)]
            extern "C" fn tailfold_erase_stack() {}

            $(#[unsafe(no_mangle)]
            extern "C" fn $timer_export(id: u64, offset: u64, timestamp_us: i64) {
                GUEST.handle_timer($crate::Timer { id, offset, timestamp_us });
            })?
        };
    };
}
