//! Selects the connections that a gateway closes when it reaches its connection limit, or because
//! they hold an unread response.

use std::{
    os::fd::RawFd,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tailfold_protocol::Digest;
use tokio::{sync::Notify, time::Instant};

/// At the connection limit, a connection without an authenticated request for this long is closed.
const PRESSURE_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// When a connection was accepted or last began an authenticated request. Each such request holds
/// a reference while it is in progress.
pub(crate) struct ConnectionActivity {
    active_at: Mutex<Instant>,
    /// Of the HTTP request in progress.
    token_hash: Mutex<Option<Digest>>,
    closed: Notify,
    /// Of the connection's socket.
    pub(crate) descriptor: RawFd,
}

impl ConnectionActivity {
    pub(crate) fn new(descriptor: RawFd) -> Arc<Self> {
        let (token_hash, closed) = Default::default();
        Arc::new(Self { active_at: Instant::now().into(), token_hash, closed, descriptor })
    }

    pub(crate) fn begin_request(activity: &Weak<Self>) -> Option<Arc<Self>> {
        activity.upgrade().inspect(|activity| {
            *activity.active_at.lock().expect("no panic holds the lock") = Instant::now()
        })
    }

    /// Returns the previous value.
    pub(crate) fn replace_token_hash(&self, token_hash: Option<Digest>) -> Option<Digest> {
        std::mem::replace(&mut self.token_hash.lock().expect("no panic holds the lock"), token_hash)
    }

    pub(crate) fn close_connection(&self) {
        self.closed.notify_one();
    }

    fn is_idle(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1
            && self.active_at.lock().expect("no panic holds the lock").elapsed()
                >= PRESSURE_IDLE_TIMEOUT
    }

    pub(crate) async fn wait_until_evicted(self: Arc<Self>, limit_reached: Arc<Notify>) {
        loop {
            tokio::select! {
                () = self.closed.notified() => return,
                () = limit_reached.notified() => if self.is_idle() {
                    return;
                },
            }
        }
    }
}
