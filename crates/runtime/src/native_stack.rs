//! The native stack on which guests run.
//!
//! The injected stack counter must trap before the native stack overflows, because the depth of a
//! native overflow varies by compiler and CPU. The compiler can keep a value of every instruction
//! in a frame, so the native stack is sized for that worst case. Only the pages in use take RAM.

use std::cell::RefCell;

use corosensei::stack::DefaultStack;

/// 8 KiB for each unit of the largest `stack_size`. A unit covers one local or 64 instructions.
pub const GUEST_STACK_BYTES: usize = tailfold_module::MAX_STACK_SIZE as usize * (8 << 10);
/// Room for host functions below the deepest guest frame.
const HOST_STACK_BYTES: usize = 1 << 20;

thread_local! {
    static STACK: RefCell<Option<DefaultStack>> = const { RefCell::new(None) };
}

#[inline]
pub fn run_on_guest_stack<T>(call: impl FnOnce() -> wasmtime::Result<T>) -> wasmtime::Result<T> {
    STACK.with_borrow_mut(|stack| {
        let stack = match stack {
            Some(stack) => stack,
            None => stack.insert(DefaultStack::new(GUEST_STACK_BYTES + HOST_STACK_BYTES)?),
        };
        corosensei::on_stack(stack, call)
    })
}
