//! Connects a [`Workload`] to the guest ABI. Only `export_workload!` uses this module.

use std::{
    any::type_name,
    cell::{Cell, RefCell},
    mem::MaybeUninit,
};

use crate::{
    Input, Outputs, Rejection, Timer, TimerHandler, Workload, redaction::redact_message,
    state::decode_state,
};

/// If the last record before an `unreachable` trap has this prefix, the rest is the reason.
const ABORT_PREFIX: &str = "tailfold:abort:";
/// The record before the reason can have this prefix and a message that the host does not store.
const DETAIL_PREFIX: &str = "tailfold:detail:";
const MAX_MESSAGE_BYTES: usize = 1024;
/// An argument up to this size is read onto the stack and costs no allocation.
const STACK_ARGUMENT_BYTES: usize = 256;

#[link(wasm_import_module = "tailfold")]
unsafe extern "C" {
    fn read(pointer: *mut u8);
    fn emit(pointer: *const u8, length: usize);
}

#[inline]
pub(crate) fn emit_record(record: &[u8]) {
    // SAFETY: the host reads exactly `record.len()` bytes.
    unsafe { emit(record.as_ptr(), record.len()) }
}

#[cold]
fn abort_call(reason: &str, detail: &str) -> ! {
    let emit_message = |prefix: &str, message: &str| {
        let length = message.len().min(MAX_MESSAGE_BYTES);
        emit_record(&[prefix.as_bytes(), &message.as_bytes()[..length]].concat());
    };
    if !detail.is_empty() && detail != reason {
        emit_message(DETAIL_PREFIX, detail);
    }
    emit_message(ABORT_PREFIX, reason);
    core::arch::wasm32::unreachable()
}

/// Ends the call with an exceeded memory limit. Allocates nothing.
#[cold]
pub(crate) fn report_out_of_memory() -> ! {
    // This returns only if the module's own maximum is below the deployment's limit.
    core::arch::wasm32::memory_grow::<0>(1 << 16);
    emit_record(b"tailfold:abort:tailfold:out-of-memory");
    core::arch::wasm32::unreachable()
}

#[cold]
fn reject_call(Rejection { reason, detail }: Rejection) -> ! {
    // The host recognizes a panic by its first word.
    let prefix = if reason.starts_with("panicked") { "rejected: " } else { "" };
    abort_call(&[prefix, &reason].concat(), &detail)
}

#[inline]
fn unwrap_or_abort<T>(result: Result<T, Rejection>) -> T {
    result.unwrap_or_else(|rejection| reject_call(rejection))
}

fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        let message = panic.payload_as_str().unwrap_or("no message");
        if ["capacity overflow", "Hash table capacity overflow"].contains(&message) {
            report_out_of_memory();
        }
        let prefix = match panic.location() {
            Some(location) => format!("panicked at {location}: "),
            None => "panicked: ".into(),
        };
        let is_literal = panic.payload().is::<&str>();
        let reason = if is_literal { message.into() } else { redact_message(message) };
        abort_call(&(prefix.clone() + &reason), &(prefix + message))
    }));
}

/// A state that the host passes in chunks.
#[derive(Clone, Copy)]
struct ChunkedState {
    /// The exported workload type. An override can call the default method of another type.
    type_name: &'static str,
    chunk_bytes: usize,
    total_bytes: usize,
}

thread_local! {
    static CHUNKED_STATE: Cell<Option<ChunkedState>> = const { Cell::new(None) };
}

/// Decodes the state of `W` if the host is passing it in chunks.
pub(crate) fn decode_chunks<W: Workload>() -> Option<Result<W, Rejection>> {
    let state = CHUNKED_STATE.get().filter(|state| state.type_name == type_name::<W>())?;
    CHUNKED_STATE.set(None);
    let mut remaining_bytes = state.total_bytes;
    let result = decode_state(&mut |buffer| {
        let length = remaining_bytes.min(state.chunk_bytes);
        remaining_bytes -= length;
        read_argument(length, |chunk| buffer.extend_from_slice(chunk));
        length > 0
    });
    Some(result.map_err(Rejection::from_serde_error))
}

/// Passes the current call's argument, which has `length` bytes, to `consume`.
#[inline]
fn read_argument<T>(length: usize, consume: impl FnOnce(&[u8]) -> T) -> T {
    let mut stack_buffer = MaybeUninit::<[u8; STACK_ARGUMENT_BYTES]>::uninit();
    let mut heap_buffer = Vec::new();
    let pointer = if length <= STACK_ARGUMENT_BYTES {
        stack_buffer.as_mut_ptr().cast()
    } else {
        heap_buffer.reserve_exact(length);
        heap_buffer.as_mut_ptr()
    };
    // SAFETY: `pointer` has room for `length` bytes, and the host initializes all of them.
    consume(unsafe {
        read(pointer);
        std::slice::from_raw_parts(pointer, length)
    })
}

/// The module's one workload state, created on first use.
pub struct Guest<W>(RefCell<Option<W>>);

// SAFETY: the sandbox has no threads.
unsafe impl<W> Sync for Guest<W> {}

impl<W: Workload> Default for Guest<W> {
    fn default() -> Self {
        Self::new()
    }
}

impl<W: Workload> Guest<W> {
    pub const fn new() -> Self {
        Self(RefCell::new(None))
    }

    #[inline]
    fn call_method(&self, method: impl FnOnce(&mut W, &mut Outputs) -> Result<(), Rejection>) {
        let mut state = self.0.borrow_mut();
        let state = state.get_or_insert_with(|| {
            install_panic_hook();
            W::default()
        });
        unwrap_or_abort(method(state, &mut Outputs::default()));
    }

    #[inline]
    pub fn apply_input(&self, length: usize, offset: u64, timestamp_us: i64) {
        self.call_method(|state, outputs| {
            read_argument(length, |data| state.apply(Input { data, offset, timestamp_us }, outputs))
        });
    }

    pub fn handle_timer(&self, timer: Timer)
    where
        W: TimerHandler,
    {
        self.call_method(|state, outputs| state.handle_timer(timer, outputs));
    }

    pub fn run_query(&self, length: usize) {
        self.call_method(|state, outputs| {
            read_argument(length, |argument| state.query(argument, outputs))
        });
    }

    pub fn export_state(&self) {
        self.call_method(|state, outputs| state.export_state(outputs));
    }

    pub fn import_state(&self, length: usize) {
        install_panic_hook();
        self.0.replace(Some(unwrap_or_abort(read_argument(length, W::import_state))));
    }

    /// Only the default `import_state` can parse chunks, which needs no memory for the whole text.
    /// For any other, this call fails, and the host then passes the whole state to a new instance.
    pub fn import_chunks(&self, chunk_bytes: usize, total_bytes: usize) {
        CHUNKED_STATE.set(Some(ChunkedState {
            type_name: type_name::<W>(),
            chunk_bytes,
            total_bytes,
        }));
        install_panic_hook();
        self.0.replace(Some(unwrap_or_abort(W::import_state(&[]))));
        if CHUNKED_STATE.get().is_some() {
            abort_call("`import_state` needs the whole state", "");
        }
    }
}
