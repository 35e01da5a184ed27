//! How a thread on the commit path waits for its next event.
//!
//! On a virtual machine, a thread that blocks needs about 50 µs to wake, and finds its caches cold. With
//! `low_latency`, a thread that has had a recent event therefore polls. journal/data-path.md has the measurements.

use std::{
    cell::Cell,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use rustix::time::ClockId;
use tailfold_protocol::MonotonicTime;

use crate::{Clock, clock::read_cpu_clock};

/// A thread polls for this long after its last event, so an idle agent or client uses no core.
const POLLING_DURATION: Duration = Duration::from_millis(100);

static PROCESS_POLLING_TIME_NS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static THREAD_POLLING_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns the CPU time that the calling thread has used, without its polling.
pub fn read_thread_cpu_time() -> Duration {
    read_cpu_clock(ClockId::ThreadCPUTime) - THREAD_POLLING_TIME.get()
}

/// Returns the CPU time that all threads of this process have used, without their completed polling.
pub fn read_process_cpu_time() -> Duration {
    let polling_time = Duration::from_nanos(PROCESS_POLLING_TIME_NS.load(Ordering::Relaxed));
    read_cpu_clock(ClockId::ProcessCPUTime).saturating_sub(polling_time)
}

/// The waits of one thread.
pub(crate) struct Poller {
    is_enabled: bool,
    polls_until: MonotonicTime,
}

impl Poller {
    pub(crate) fn new(is_enabled: bool) -> Self {
        Self { is_enabled, polls_until: MonotonicTime(0) }
    }

    /// Waits for an event or for `deadline`, and returns whether an event arrived. `wait` does the same
    /// for a timeout, which is zero while the thread polls.
    pub(crate) fn wait_until<E>(
        &mut self,
        deadline: MonotonicTime,
        mut wait: impl FnMut(Duration) -> Result<bool, E>,
    ) -> Result<bool, E> {
        let end = deadline.min(self.polls_until);
        let has_event = (Clock::read_monotonic_time() < end && poll_until(end, &mut wait)?)
            || wait(deadline.duration_since(Clock::read_monotonic_time()))?;
        if has_event && self.is_enabled {
            self.polls_until = Clock::read_monotonic_time() + POLLING_DURATION;
        }
        Ok(has_event)
    }
}

/// Polls `has_event` for as long as a [`Poller`] would, and never blocks.
pub(crate) fn poll_for_event(has_event: impl Fn() -> bool) {
    let end = Clock::read_monotonic_time() + POLLING_DURATION;
    let Ok(_) = poll_until(end, &mut |_| Ok::<_, std::convert::Infallible>(has_event()));
}

fn poll_until<E>(
    end: MonotonicTime,
    wait: &mut impl FnMut(Duration) -> Result<bool, E>,
) -> Result<bool, E> {
    let (start_cpu_time, mut has_event) = (read_cpu_clock(ClockId::ThreadCPUTime), false);
    while !has_event && Clock::read_monotonic_time() < end {
        has_event = wait(Duration::ZERO)?;
        if !has_event {
            // The kernel can have queued a waking thread behind this one.
            std::thread::yield_now();
        }
    }
    let polling_time = read_cpu_clock(ClockId::ThreadCPUTime) - start_cpu_time;
    THREAD_POLLING_TIME.set(THREAD_POLLING_TIME.get() + polling_time);
    PROCESS_POLLING_TIME_NS.fetch_add(polling_time.as_nanos() as u64, Ordering::Relaxed);
    Ok(has_event)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a wait passes only timeouts of zero. Its event arrives at the first attempt.
    fn is_polling(poller: &mut Poller) -> bool {
        let (deadline, mut is_zero) =
            (Clock::read_monotonic_time() + Duration::from_secs(600), true);
        let record_timeout = |timeout: Duration| {
            is_zero &= timeout.is_zero();
            Ok::<_, ()>(true)
        };
        assert_eq!(poller.wait_until(deadline, record_timeout), Ok(true));
        is_zero
    }

    #[test]
    fn only_an_enabled_poller_polls_and_only_after_an_event() {
        for is_enabled in [false, true] {
            let (poller, start) = (&mut Poller::new(is_enabled), Clock::read_monotonic_time());
            assert!(!is_polling(poller));
            assert_eq!(poller.polls_until >= start + POLLING_DURATION, is_enabled);
        }
        assert!(is_polling(&mut Poller { is_enabled: true, polls_until: MonotonicTime(u64::MAX) }));
    }

    #[test]
    fn polling_does_not_count_as_cpu_time() {
        const POLLING_TIME: Duration = Duration::from_millis(20);
        let poller = &mut Poller { is_enabled: true, polls_until: MonotonicTime(u64::MAX) };
        let read_total_time = || read_cpu_clock(ClockId::ThreadCPUTime);
        let (start, end) = (read_thread_cpu_time(), read_total_time() + POLLING_TIME);
        let result =
            poller.wait_until(MonotonicTime(u64::MAX), |_| Ok::<_, ()>(read_total_time() > end));
        assert_eq!(result, Ok(true));
        assert!(read_thread_cpu_time() - start < POLLING_TIME / 2);
    }
}
