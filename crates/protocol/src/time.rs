//! Time values. State machines receive time as a parameter and never read a clock.

use std::{fmt, ops::Add, time::Duration};

use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub i64);

impl Timestamp {
    /// Returns zero if `earlier` is later than `self`.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }

    /// Returns 0 for a time before 1970. The result is below 2^53 until the year 2255.
    pub fn get_unsigned_micros(self) -> u64 {
        self.0.max(0).cast_unsigned()
    }

    /// Returns 0 for a time before 1970.
    pub fn get_unsigned_millis(self) -> u64 {
        self.get_unsigned_micros() / 1000
    }

    pub fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add_unsigned(to_micros(duration)))
    }

    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub_unsigned(to_micros(duration)))
    }
}

/// Formats as RFC 3339 in UTC with microseconds.
impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match jiff::Timestamp::from_microsecond(self.0) {
            Ok(timestamp) => write!(formatter, "{timestamp:.6}"),
            Err(_) => write!(formatter, "{} us since 1970", self.0),
        }
    }
}

/// Microseconds since an arbitrary origin that is fixed for the life of a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MonotonicTime(pub u64);

impl MonotonicTime {
    /// Returns the first multiple of `interval` that is after `self`.
    pub fn get_next_multiple(self, interval: Duration) -> Self {
        Self((self.0 + 1).next_multiple_of(to_micros(interval).max(1)))
    }

    /// Returns zero if `earlier` is later than `self`.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for MonotonicTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(to_micros(duration)))
    }
}

/// One reading of both clocks. `wall` can be arbitrarily wrong and can jump in either direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub monotonic: MonotonicTime,
    pub wall: Timestamp,
}

/// Returns the earlier of two optional deadlines.
pub fn select_earliest(
    left: Option<MonotonicTime>,
    right: Option<MonotonicTime>,
) -> Option<MonotonicTime> {
    left.into_iter().chain(right).min()
}

fn to_micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}
