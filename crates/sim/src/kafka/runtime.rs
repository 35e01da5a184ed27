//! A Tokio runtime whose clock follows the simulation, and whose tasks run only when it is polled.

use std::{
    cell::Cell,
    panic,
    sync::{Arc, Once},
    time::Duration,
};

use tailfold_protocol::MonotonicTime;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::Notify,
    time::advance,
};

/// Tokio does not report its next timer, so timers fire at the first poll after their deadline.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Tokio catches the panic of a task, which must end the run.
fn install_panic_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        HAS_PANICKED.set(true);
        previous_hook(info);
    }));
}

pub struct VirtualRuntime {
    runtime: Runtime,
    /// Notified when no task is runnable.
    became_idle: Arc<Notify>,
    polled_at: Option<MonotonicTime>,
}

impl VirtualRuntime {
    pub fn new() -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(install_panic_hook);
        let became_idle = Arc::new(Notify::new());
        let notify = became_idle.clone();
        let runtime = (Builder::new_current_thread().enable_time().start_paused(true))
            .on_thread_park(move || notify.notify_waiters())
            .build()
            .expect("a runtime without I/O starts");
        Self { runtime, became_idle, polled_at: None }
    }

    pub fn get_handle(&self) -> &Handle {
        self.runtime.handle()
    }

    /// Advances the clock to `now`, and runs the tasks until all of them wait.
    pub fn run_tasks(&mut self, now: MonotonicTime) {
        let elapsed = now.duration_since(self.polled_at.replace(now).unwrap_or(now));
        HAS_PANICKED.set(false);
        self.runtime.block_on(async {
            advance(elapsed).await;
            self.became_idle.notified().await;
        });
        assert!(!HAS_PANICKED.get(), "a task panicked");
    }
}
