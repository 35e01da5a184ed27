//! Drives one [`StateMachine`] with real sockets and clocks.
//!
//! An iteration is one `epoll_pwait2`, one `recv` for each readable connection, one `poll` of the
//! state machine and one `send` for each connection with queued messages. The wait has a timeout
//! in microseconds, so no timer is armed.

use std::{net::SocketAddr, task::Waker, time::Duration};

use rustix::{
    buffer::spare_capacity,
    event::{
        Timespec,
        epoll::{self, EventData, EventFlags},
    },
    io::Errno,
};
use tailfold_protocol::{
    ConnectionId, MonotonicTime, Now,
    machine::{Network, StateMachine},
};

use crate::{
    Clock, Endpoint, LoopHandle, TransportError,
    connections::Connections,
    listener::{LISTENER_TOKEN, Listener},
};

/// Connection ids start at 1.
const WAKER_TOKEN: u64 = 0;
const MAX_EVENTS_PER_ITERATION: usize = 256;
/// The period of the checks for connection timeouts and changed certificates.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A state machine that has not stopped this long after `begin_shutdown` is abandoned.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

pub struct EventLoop {
    connections: Connections,
    handle: LoopHandle,
    clock: Clock,
    pub(crate) listener: Option<Listener>,
}

impl EventLoop {
    pub(crate) fn new(endpoint: Endpoint) -> std::io::Result<Self> {
        let handle = LoopHandle::new()?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let flags = EventFlags::IN | EventFlags::ET;
        epoll::add(&epoll, handle.get_eventfd(), EventData::new_u64(WAKER_TOKEN), flags)?;
        let connections = Connections::new(endpoint, handle.clone(), epoll);
        Ok(Self { connections, handle, clock: Clock::from_environment(), listener: None })
    }

    pub fn get_handle(&self) -> LoopHandle {
        self.handle.clone()
    }

    /// Returns a waker that schedules a `poll`. It makes a system call only if the loop is blocked.
    pub fn get_waker(&self) -> Waker {
        self.handle.get_waker()
    }

    /// Returns the bound address if this loop owns the listening socket.
    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.get_address().ok()
    }

    /// Runs `machine` on the calling thread until it is stopped, and closes its connections.
    pub fn run(mut self, machine: &mut dyn StateMachine) -> Result<(), TransportError> {
        let mut ready_events = Vec::with_capacity(MAX_EVENTS_PER_ITERATION);
        let mut next_check = MonotonicTime::default();
        let mut shutdown_deadline = None;
        loop {
            if self.handle.end_blocking() {
                for notification in self.handle.take_notifications() {
                    self.connections.handle_notification(notification);
                }
            }
            let mut now = self.clock.read_time();
            if !ready_events.is_empty() {
                for event in ready_events.drain(..) {
                    self.handle_readiness(event, now, machine);
                }
                now = self.clock.read_time();
            }
            if now.monotonic >= next_check {
                next_check = now.monotonic + CHECK_INTERVAL;
                self.connections.check_connections(now.monotonic);
                if let Some(listener) = &mut self.listener {
                    listener.check_sockets(&self.connections.epoll, now.monotonic);
                }
            }
            self.deliver_events(now, machine);
            if shutdown_deadline.is_none() && self.handle.is_shutdown_requested() {
                shutdown_deadline = Some(now.monotonic + SHUTDOWN_TIMEOUT);
                machine.begin_shutdown(now);
            }
            let deadline = machine.poll(now, &mut self.connections);
            self.connections.flush();
            if machine.is_stopped() {
                return Ok(());
            }
            if shutdown_deadline.is_some_and(|deadline| now.monotonic >= deadline) {
                tracing::warn!(timeout = ?SHUTDOWN_TIMEOUT, "the graceful stop timed out");
                return Ok(());
            }
            let deadline = deadline.map_or(next_check, |deadline| deadline.min(next_check));
            self.wait_for_readiness(deadline, &mut ready_events)?;
        }
    }

    fn handle_readiness(&mut self, event: epoll::Event, now: Now, machine: &mut dyn StateMachine) {
        match (event.data.u64(), &mut self.listener) {
            (WAKER_TOKEN, _) => {}
            (token @ LISTENER_TOKEN.., Some(listener)) => {
                listener.handle_readiness(&self.connections.epoll, token, now.monotonic);
            }
            (token, _) => {
                self.connections.handle_readiness(ConnectionId(token), event.flags);
                self.deliver_events(now, machine);
            }
        }
    }

    fn deliver_events(&mut self, now: Now, machine: &mut dyn StateMachine) {
        while let Some(event) = self.connections.events.pop_front() {
            machine.handle_event(now, event, &mut self.connections);
        }
    }

    fn wait_for_readiness(
        &mut self,
        deadline: MonotonicTime,
        ready_events: &mut Vec<epoll::Event>,
    ) -> Result<(), TransportError> {
        let mut timeout = Duration::ZERO;
        if self.connections.events.is_empty() {
            timeout = deadline.duration_since(Clock::read_monotonic_time());
        }
        if !timeout.is_zero() && !self.handle.begin_blocking() {
            timeout = Duration::ZERO;
        }
        let timeout = Timespec::try_from(timeout).expect("timeout is at most CHECK_INTERVAL");
        match epoll::wait(&self.connections.epoll, spare_capacity(ready_events), Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(errno) => {
                Err(TransportError::map_system("epoll_pwait2 (Linux 5.11 or later)")(errno))
            }
        }
    }
}
