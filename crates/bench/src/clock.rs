//! The time base of one run.

use std::time::{Duration, Instant};

pub const SECOND_US: u64 = 1_000_000;

/// Reports microseconds since its creation. All `_us` values of a run share one clock.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    origin: Instant,
}

impl RunClock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn read_us(&self) -> u64 {
        to_us(self.origin.elapsed())
    }

    pub fn to_instant(&self, time_us: u64) -> tokio::time::Instant {
        (self.origin + Duration::from_micros(time_us)).into()
    }

    pub async fn sleep_until(&self, time_us: u64) {
        tokio::time::sleep_until(self.to_instant(time_us)).await;
    }
}

pub fn to_us(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

pub fn to_ms(microseconds: u64) -> f64 {
    microseconds as f64 / 1e3
}
