//! How other threads reach an event loop.
//!
//! # Invariants
//!
//! - A wake-up is followed by a `poll` that starts after it.
//! - A wake-up makes a system call only if the loop is blocked, and then only the first one does.

use std::{
    io,
    net::SocketAddr,
    os::fd::OwnedFd,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU8, Ordering},
    },
    task::{Wake, Waker},
};

use rustix::event::{EventfdFlags, eventfd};
use tailfold_protocol::ConnectionId;

const RUNNING: u8 = 0;
const BLOCKED: u8 = 1;
const WOKEN: u8 = 2;

pub(crate) enum Notification {
    Accepted { socket: OwnedFd, address: String },
    Resolved { connection: ConnectionId, addresses: io::Result<Vec<SocketAddr>> },
}

struct Mailbox {
    /// Registered edge-triggered, so it is never read.
    eventfd: OwnedFd,
    state: AtomicU8,
    is_shutdown_requested: AtomicBool,
    notifications: Mutex<Vec<Notification>>,
}

impl Wake for Mailbox {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, Ordering::AcqRel) == BLOCKED {
            rustix::io::write(&self.eventfd, &1u64.to_ne_bytes())
                .expect("an eventfd accepts 2^64 - 2 increments");
        }
    }
}

/// Wakes or stops an event loop from any thread.
#[derive(Clone)]
pub struct LoopHandle(Arc<Mailbox>);

impl LoopHandle {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(Mailbox {
            eventfd: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            state: AtomicU8::new(RUNNING),
            is_shutdown_requested: AtomicBool::new(false),
            notifications: Mutex::default(),
        })))
    }

    pub fn get_waker(&self) -> Waker {
        self.0.clone().into()
    }

    /// Makes the loop call `begin_shutdown` on its state machine.
    pub fn request_shutdown(&self) {
        self.0.is_shutdown_requested.store(true, Ordering::Release);
        self.0.wake_by_ref();
    }

    pub(crate) fn is_shutdown_requested(&self) -> bool {
        self.0.is_shutdown_requested.load(Ordering::Acquire)
    }

    pub(crate) fn get_eventfd(&self) -> &OwnedFd {
        &self.0.eventfd
    }

    pub(crate) fn send_notification(&self, notification: Notification) {
        self.0.notifications.lock().expect("a push does not panic").push(notification);
        self.0.wake_by_ref();
    }

    pub(crate) fn take_notifications(&self) -> Vec<Notification> {
        std::mem::take(&mut self.0.notifications.lock().expect("a push does not panic"))
    }

    /// Returns whether the loop may block, because nothing woke it since [`Self::end_blocking`].
    pub(crate) fn begin_blocking(&self) -> bool {
        self.0.state.compare_exchange(RUNNING, BLOCKED, Ordering::AcqRel, Ordering::Acquire).is_ok()
    }

    /// Returns whether the loop was woken since the last call.
    pub(crate) fn end_blocking(&self) -> bool {
        self.0.state.swap(RUNNING, Ordering::AcqRel) == WOKEN
    }
}
