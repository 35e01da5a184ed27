//! SIGINT, as a flag that is set before any consequence of the same Ctrl-C can be observed.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use signal_hook::consts::SIGINT;
use tokio::signal::unix::{SignalKind, signal};

pub(super) struct Interrupt {
    is_raised: Arc<AtomicBool>,
    /// Completes only after the runtime has polled its signal driver.
    notification: Shared<BoxFuture<'static, ()>>,
}

impl Interrupt {
    pub(super) fn install_handler() -> io::Result<Self> {
        let is_raised = Arc::<AtomicBool>::default();
        signal_hook::flag::register(SIGINT, is_raised.clone())?;
        let mut signals = signal(SignalKind::interrupt())?;
        Ok(Self {
            is_raised,
            notification: async move { _ = signals.recv().await }.boxed().shared(),
        })
    }

    /// Call this on the main thread. Linux runs the handler there, so another thread can read the
    /// end of a pipe while the signal that ended its writer is still pending.
    pub(super) fn is_raised(&self) -> bool {
        self.is_raised.load(Ordering::SeqCst)
    }

    pub(super) async fn wait_until_raised(&self) {
        if !self.is_raised() {
            self.notification.clone().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn is_raised_before_the_runtime_polls_its_signal_driver() {
        let interrupt = Interrupt::install_handler().unwrap();
        assert!(!interrupt.is_raised());
        signal_hook::low_level::raise(SIGINT).unwrap();
        assert!(interrupt.is_raised());
        assert!(interrupt.wait_until_raised().now_or_never().is_some());
    }
}
