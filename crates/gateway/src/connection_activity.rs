//! Selects the connections that a gateway closes when it reaches its connection limit.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tokio::{sync::Notify, time::Instant};

/// At the connection limit, a connection without an authenticated request for this long is closed.
const PRESSURE_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// When a connection was accepted or last began an authenticated request. Each such request holds
/// a reference while it is in progress.
pub(crate) struct ConnectionActivity(Mutex<Instant>);

impl ConnectionActivity {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self(Instant::now().into()))
    }

    pub(crate) fn begin_request(activity: &Weak<Self>) -> Option<Arc<Self>> {
        activity.upgrade().inspect(|activity| {
            *activity.0.lock().expect("no panic holds the lock") = Instant::now()
        })
    }

    fn is_idle(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1
            && self.0.lock().expect("no panic holds the lock").elapsed() >= PRESSURE_IDLE_TIMEOUT
    }

    pub(crate) async fn wait_until_evicted(self: Arc<Self>, limit_reached: Arc<Notify>) {
        loop {
            limit_reached.notified().await;
            if self.is_idle() {
                return;
            }
        }
    }
}
