//! Lets a thread cancel its guest calls and account for their memory. Neither affects a result.

use std::{cell::RefCell, sync::Arc};

use crate::RuntimeError;

/// Observes the guest calls of one thread.
pub trait CallMonitor {
    /// Ends a running call of an interruptible runtime, after [`crate::Runtime::interrupt_calls`].
    fn is_cancelled(&self) -> bool;

    /// Runs before a memory or a call's outputs reach `size_bytes`. It may block, and returns
    /// false to end the call.
    fn reserve_memory(&self, size_bytes: usize) -> bool;
}

thread_local! {
    static MONITOR: RefCell<Option<Arc<dyn CallMonitor>>> = const { RefCell::new(None) };
}

/// Runs `job` under `monitor`. A call that `monitor` ends returns [`RuntimeError::Host`].
pub fn run_monitored<T>(monitor: Arc<dyn CallMonitor>, job: impl FnOnce() -> T) -> T {
    let previous = MONITOR.replace(Some(monitor));
    let result = job();
    MONITOR.set(previous);
    result
}

/// Fails if the thread has a monitor for which `can_continue` is false.
pub fn check_monitor(
    can_continue: impl FnOnce(&dyn CallMonitor) -> bool,
) -> Result<(), RuntimeError> {
    match MONITOR
        .with_borrow(|monitor| monitor.as_ref().is_none_or(|monitor| can_continue(&**monitor)))
    {
        true => Ok(()),
        false => Err(RuntimeError::Host("the call was cancelled".into())),
    }
}
