//! Connects a [`Workload`] to the guest ABI. Only `export_workload!` uses this module.

use std::{cell::RefCell, mem::MaybeUninit};

use crate::{Input, Outputs, Rejection, Workload};

/// If the last record before an `unreachable` trap has this prefix, the rest is the reason.
const ABORT_PREFIX: &str = "tailfold:abort:";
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
fn abort_call(reason: &dyn std::fmt::Display) -> ! {
    emit_record(format!("{ABORT_PREFIX}{reason}").as_bytes());
    core::arch::wasm32::unreachable()
}

#[inline]
fn unwrap_or_abort<T>(result: Result<T, Rejection>) -> T {
    result.unwrap_or_else(|rejection| abort_call(&rejection))
}

fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        let message = panic.payload_as_str().unwrap_or("no message");
        match panic.location() {
            Some(location) => abort_call(&format_args!("panicked at {location}: {message}")),
            None => abort_call(&format_args!("panicked: {message}")),
        }
    }));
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
}
