//! A log node's budget for bulk traffic, which is all I/O that no live commit waits for.
//!
//! The network and the disk each have a [`BulkLimiter`], whose rate `tailfold_health::BulkController`
//! sets from the measured delays. A user holds a [`BulkTicket`] and asks before each chunk. Chunks are
//! granted in the order of the requests, so the users of all lanes take turns.
//!
//! # Invariants
//!
//! - A chunk is granted once every earlier chunk has been paid for, so an idle limiter grants at once.
//! - The rate is positive, so every ticket is granted.

use std::{
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use crate::MonotonicTime;

/// The most that a user should send for one grant. A live frame can wait behind one chunk.
pub const BULK_CHUNK_BYTES: u64 = 16 << 10;
/// The rate of a limiter that has been idle.
pub const INITIAL_BULK_BYTES_PER_SECOND: u64 = 1 << 20;
/// The least rate of a repair in percent of the write rate that it must overtake, so that it ends.
pub const FLOOR_PERCENT: u64 = 110;
/// Unused time is kept for this long, so that a late poll loses no bandwidth.
const MAX_BURST_DURATION: Duration = Duration::from_millis(4);
/// A waiting user asks again after this time at the latest, because the rate can rise.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The limiters that all lanes and stores of a node share.
#[derive(Debug, Default)]
pub struct BulkBudget {
    pub network: BulkLimiter,
    pub disk: BulkLimiter,
    /// Each shard that is sending states to agents holds a reference, and they share one window equally.
    pub restore_senders: std::sync::Arc<()>,
    write_bytes_per_second: AtomicU64,
}

impl BulkBudget {
    /// Replaces one lane's part of [`Self::get_write_rate`].
    pub fn replace_write_rate(&self, previous_rate: u64, rate: u64) {
        self.write_bytes_per_second.fetch_add(rate.wrapping_sub(previous_rate), Ordering::Relaxed);
    }

    /// Returns the size of the entries that all replicas of the node apply in a second.
    pub fn get_write_rate(&self) -> u64 {
        self.write_bytes_per_second.load(Ordering::Relaxed)
    }
}

/// What the users of a limiter have asked for since the last [`BulkLimiter::take_demand`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BulkDemand {
    pub requested_bytes: u64,
    /// Whether the rate made a user wait.
    pub was_throttled: bool,
}

#[derive(Debug)]
struct LimiterState {
    bytes_per_second: u64,
    /// The part of each user's floor that is granted.
    floor_share: f64,
    /// The total size of all requested chunks.
    requested_bytes: u64,
    /// The total that the rate has paid for at `updated_at`, in millionths of a byte.
    paid_microbytes: u128,
    updated_at: MonotonicTime,
    demand: BulkDemand,
}

impl LimiterState {
    fn advance_time(&mut self, now: MonotonicTime) {
        let count_microbytes =
            |duration: Duration| duration.as_micros() * u128::from(self.bytes_per_second);
        let limit = to_microbytes(self.requested_bytes) + count_microbytes(MAX_BURST_DURATION);
        let paid = self.paid_microbytes + count_microbytes(now.duration_since(self.updated_at));
        // The clocks of two lanes can be read in either order.
        (self.paid_microbytes, self.updated_at) = (paid.min(limit), now.max(self.updated_at));
    }
}

fn to_microbytes(size_bytes: u64) -> u128 {
    u128::from(size_bytes) * 1_000_000
}

/// A rate limit with a first-in, first-out queue.
#[derive(Debug)]
pub struct BulkLimiter(Mutex<LimiterState>);

impl Default for BulkLimiter {
    fn default() -> Self {
        Self(Mutex::new(LimiterState {
            bytes_per_second: INITIAL_BULK_BYTES_PER_SECOND,
            floor_share: 1.0,
            requested_bytes: 0,
            paid_microbytes: 0,
            updated_at: MonotonicTime::default(),
            demand: BulkDemand::default(),
        }))
    }
}

impl BulkLimiter {
    fn lock_state(&self) -> MutexGuard<'_, LimiterState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// `floor_share`, from 0 to 1, is the part of each user's floor that is granted in addition.
    pub fn set_rate(&self, now: MonotonicTime, bytes_per_second: u64, floor_share: f64) {
        assert!(bytes_per_second > 0, "bytes_per_second=0 would never grant a chunk");
        let mut state = self.lock_state();
        state.advance_time(now);
        (state.bytes_per_second, state.floor_share) = (bytes_per_second, floor_share);
    }

    pub fn take_demand(&self) -> BulkDemand {
        std::mem::take(&mut self.lock_state().demand)
    }
}

/// One user's position in the queue of one limiter.
#[derive(Debug, Default)]
pub struct BulkTicket {
    /// The total size of the chunks ahead of the pending one.
    position_bytes: Option<u64>,
    /// What the user's floor has accumulated until `floor_updated_at`.
    floor_credit_bytes: f64,
    floor_updated_at: Option<MonotonicTime>,
}

impl BulkTicket {
    /// Grants a chunk of `size_bytes`, or returns the time at which to repeat the call.
    pub fn poll_grant(
        &mut self,
        limiter: &BulkLimiter,
        now: MonotonicTime,
        size_bytes: u64,
    ) -> Result<(), MonotonicTime> {
        let mut state = limiter.lock_state();
        state.advance_time(now);
        let position_bytes = *self.position_bytes.get_or_insert_with(|| {
            state.demand.requested_bytes += size_bytes;
            state.requested_bytes += size_bytes;
            state.requested_bytes - size_bytes
        });
        let unpaid_microbytes = to_microbytes(position_bytes).saturating_sub(state.paid_microbytes);
        if unpaid_microbytes == 0 {
            self.position_bytes = None;
            return Ok(());
        }
        state.demand.was_throttled = true;
        let wait_us = unpaid_microbytes.div_ceil(state.bytes_per_second.into());
        Err(now + Duration::from_micros(wait_us.min(MAX_POLL_INTERVAL.as_micros()) as u64))
    }

    /// Like [`Self::poll_grant`], but also grants a floor of `min_bytes_per_second` outside the
    /// limiter's rate. A congested node lowers the floors for a bounded time.
    pub fn poll_grant_with_floor(
        &mut self,
        limiter: &BulkLimiter,
        now: MonotonicTime,
        size_bytes: u64,
        min_bytes_per_second: u64,
    ) -> Result<(), MonotonicTime> {
        let rate = min_bytes_per_second as f64 * limiter.lock_state().floor_share;
        let elapsed = now.duration_since(self.floor_updated_at.replace(now).unwrap_or(now));
        let max_credit_bytes = size_bytes as f64 + rate * MAX_BURST_DURATION.as_secs_f64();
        self.floor_credit_bytes =
            max_credit_bytes.min(self.floor_credit_bytes + rate * elapsed.as_secs_f64());
        let missing_bytes = size_bytes as f64 - self.floor_credit_bytes;
        if missing_bytes <= 0.0 {
            self.floor_credit_bytes = -missing_bytes;
            return Ok(());
        }
        let floor_wait = Duration::from_micros((missing_bytes / rate * 1e6).ceil() as u64);
        let floor_at = now + floor_wait.min(MAX_POLL_INTERVAL);
        self.poll_grant(limiter, now, size_bytes).map_err(|retry_at| retry_at.min(floor_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes that each user is granted in 10 s, given its minimum rate.
    fn measure_granted_bytes<const N: usize>(rate: u64, min_rates: [u64; N]) -> [u64; N] {
        let limiter = BulkLimiter::default();
        limiter.set_rate(MonotonicTime(0), rate, 1.0);
        let mut users = min_rates.map(|min_rate| (BulkTicket::default(), min_rate, 0));
        let mut now = MonotonicTime(1_000_000);
        while now < MonotonicTime(11_000_000) {
            let retry_times = users.iter_mut().map(|(ticket, min_rate, granted_bytes)| {
                loop {
                    match ticket.poll_grant_with_floor(&limiter, now, 1000, *min_rate) {
                        Ok(()) => *granted_bytes += 1000,
                        Err(retry_at) => break retry_at,
                    }
                }
            });
            now = retry_times.min().unwrap();
        }
        users.map(|(.., granted_bytes)| granted_bytes)
    }

    #[test]
    fn users_share_the_rate_equally_and_a_floor_adds_to_a_share() {
        let actual = measure_granted_bytes(300_000, [0, 0, 500_000]);
        for (actual, expected) in actual.into_iter().zip([1_000_000, 1_000_000, 6_000_000]) {
            assert!(actual.abs_diff(expected) < expected / 100, "{actual} is not {expected}");
        }
    }

    #[test]
    fn an_idle_limiter_grants_one_chunk_and_reports_the_wait_of_the_next() {
        let (limiter, now) = (BulkLimiter::default(), MonotonicTime(60_000_000));
        let mut ticket = BulkTicket::default();
        assert_eq!(ticket.poll_grant(&limiter, now, 1 << 20), Ok(()));
        assert!(!limiter.take_demand().was_throttled);
        assert_eq!(ticket.poll_grant(&limiter, now, 5), Err(now + MAX_POLL_INTERVAL));
        assert_eq!(limiter.take_demand(), BulkDemand { requested_bytes: 5, was_throttled: true });
        limiter.set_rate(now, 1 << 30, 1.0);
        assert_eq!(ticket.poll_grant(&limiter, now + Duration::from_millis(1), 5), Ok(()));
    }
}
