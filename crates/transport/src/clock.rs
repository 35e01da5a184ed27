//! The system clocks.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tailfold_protocol::{MonotonicTime, Now, Timestamp};

/// Whole seconds, possibly negative, to add to the wall clock. Fault tests use it to give one
/// process a wrong clock.
pub const CLOCK_OFFSET_VARIABLE: &str = "TAILFOLD_CLOCK_OFFSET_S";

/// Reads the monotonic clock, and the wall clock plus the offset in `TAILFOLD_CLOCK_OFFSET_S`.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    wall_offset_us: i64,
}

impl Clock {
    pub fn from_environment() -> Self {
        let text = std::env::var(CLOCK_OFFSET_VARIABLE).unwrap_or_else(|_| "0".into());
        let offset_s: i64 = text.parse().unwrap_or_else(|_| {
            tracing::warn!("ignoring {CLOCK_OFFSET_VARIABLE}={text:?}: expected whole seconds");
            0
        });
        Self { wall_offset_us: offset_s.saturating_mul(1_000_000) }
    }

    pub fn read_time(&self) -> Now {
        let wall_us = read_micros(ClockId::Realtime).saturating_add(self.wall_offset_us);
        Now { monotonic: Self::read_monotonic_time(), wall: Timestamp(wall_us) }
    }

    /// Returns the wall clock without an offset.
    pub fn read_system_time() -> Timestamp {
        Timestamp(read_micros(ClockId::Realtime))
    }

    pub fn read_monotonic_time() -> MonotonicTime {
        MonotonicTime(read_micros(ClockId::Monotonic) as u64)
    }
}

fn read_micros(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1_000
}

pub(crate) fn read_cpu_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}
