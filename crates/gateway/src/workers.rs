//! The threads that serve connections. See journal/gateway-request-cost.md.
//!
//! Each thread is a runtime of its own, so a connection's buffers and allocations stay on one core.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// A replay that waits for memory blocks its thread.
const MAX_BLOCKING_THREAD_COUNT: usize = 2000;

pub(crate) struct Workers(Vec<Runtime>);

impl Workers {
    pub(crate) fn start(thread_count: usize) -> io::Result<Self> {
        let start_runtime = |_| {
            // Only this kind of runtime supports `block_in_place`.
            Builder::new_multi_thread()
                .worker_threads(1)
                .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
                .thread_name("http")
                .enable_all()
                .build()
        };
        (0..thread_count.max(1)).map(start_runtime).collect::<Result<_, _>>().map(Self)
    }

    pub(crate) fn list_handles(&self) -> Vec<Handle> {
        self.0.iter().map(|runtime| runtime.handle().clone()).collect()
    }
}

impl Drop for Workers {
    /// A replay can still be running on a blocking thread.
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
