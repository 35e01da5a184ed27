//! Limits the large records that a node has sent and that have not yet committed: those in its
//! leaders' entries, in their deliveries to other shards, or in an agent's steps.
//!
//! The shards of a node share its link, and the applications of a shard share its log. Whatever a
//! node has sent is therefore ahead of every later input. The window holds what has recently
//! committed, so it doubles with each commit on a fast link, and keeps the queue of a slow one short.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tailfold_protocol::{AppId, MonotonicTime};

/// A command counts if its records have this mean size.
pub const LARGE_RECORD_BYTES: usize = 16 << 10;
const MIN_WINDOW_BYTES: usize = 128 << 10;
/// A commit enlarges the window for this long, plus twice the latency of a commit without a queue.
/// One that has taken longer than that adds a quarter of its size, which keeps a fast link busy.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// A full window admits a command after this time, so that a stalled shard does not stop the others.
const MAX_STALL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct WindowState {
    uncommitted_bytes: usize,
    /// The time and the size of each recent commit.
    commits: VecDeque<(MonotonicTime, usize)>,
    committed_bytes: usize,
    base_latency: Duration,
    charged_at: Option<MonotonicTime>,
}

impl WindowState {
    fn get_target_latency(&self) -> Duration {
        TARGET_QUEUE_DELAY + 2 * self.base_latency
    }
}

/// Clones share the window.
#[derive(Clone, Default)]
pub struct RecordWindow(Arc<Mutex<WindowState>>);

impl RecordWindow {
    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn has_room(&self, now: MonotonicTime) -> bool {
        let mut state = self.lock_state();
        let lifetime = state.get_target_latency();
        while let Some((_, size_bytes)) =
            state.commits.pop_front_if(|(time, _)| *time + lifetime <= now)
        {
            state.committed_bytes -= size_bytes;
        }
        state.uncommitted_bytes < MIN_WINDOW_BYTES + state.committed_bytes
            || state.charged_at.is_none_or(|time| now >= time + MAX_STALL)
    }

    /// `commit_latency` is that of the shard's last entry.
    pub fn charge_command(
        &self,
        now: MonotonicTime,
        size_bytes: usize,
        commit_latency: Duration,
    ) -> WindowCharge {
        let mut state = self.lock_state();
        // During a burst, the last entry has waited for the burst itself.
        let is_idle = state.charged_at.is_none_or(|time| now >= time + MAX_STALL);
        state.base_latency =
            if is_idle { commit_latency } else { commit_latency.min(state.base_latency) };
        (state.uncommitted_bytes, state.charged_at) =
            (state.uncommitted_bytes + size_bytes, Some(now));
        WindowCharge { window: self.clone(), size_bytes, charged_at: now }
    }
}

/// A window for each application, for records that can wait at their receiver for their application's
/// share. Clones share the windows.
#[derive(Clone, Default)]
pub struct ApplicationWindows(Arc<Mutex<BTreeMap<AppId, RecordWindow>>>);

impl ApplicationWindows {
    pub fn get_window(&self, app: AppId) -> RecordWindow {
        self.0.lock().expect("no holder of the lock panics").entry(app).or_default().clone()
    }
}

/// One command's part of the window, until it is dropped.
pub struct WindowCharge {
    window: RecordWindow,
    size_bytes: usize,
    charged_at: MonotonicTime,
}

impl WindowCharge {
    pub fn record_commit(self, now: MonotonicTime) {
        let mut state = self.window.lock_state();
        let is_late = now > self.charged_at + state.get_target_latency();
        let size_bytes = if is_late { self.size_bytes / 4 } else { self.size_bytes };
        state.commits.push_back((now, size_bytes));
        state.committed_bytes += size_bytes;
    }
}

impl Drop for WindowCharge {
    fn drop(&mut self) {
        self.window.lock_state().uncommitted_bytes -= self.size_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD_BYTES: usize = 200_000;

    /// Commits 1,000 records through a link. Returns the total time and the longest commit.
    fn run_burst(bytes_per_second: u64, latency: Duration) -> (Duration, Duration) {
        let (window, mut pending) = (RecordWindow::default(), VecDeque::new());
        let (mut now, mut link_idle_at) = (MonotonicTime(0), MonotonicTime(0));
        let mut max_latency = Duration::ZERO;
        for _ in 0..1000 {
            while !window.has_room(now) {
                let (commit_at, charge): (MonotonicTime, WindowCharge) =
                    pending.pop_front().unwrap();
                now = commit_at;
                charge.record_commit(now);
            }
            link_idle_at = link_idle_at.max(now)
                + Duration::from_micros(RECORD_BYTES as u64 * 1_000_000 / bytes_per_second);
            max_latency = max_latency.max((link_idle_at + latency).duration_since(now));
            pending.push_back((
                link_idle_at + latency,
                window.charge_command(now, RECORD_BYTES, latency),
            ));
        }
        (Duration::from_micros(link_idle_at.0), max_latency)
    }

    #[test]
    fn keeps_the_queue_of_a_slow_link_short_and_fills_a_fast_one() {
        let (duration, max_latency) = run_burst(2_000_000, Duration::from_millis(3));
        // One record is in flight, so the link is idle for one latency after each.
        assert_eq!(duration.as_secs(), 102);
        assert!(max_latency < Duration::from_millis(110), "max_latency={max_latency:?}");
        for (latency_ms, max_duration_ms) in [(3, 220), (300, 3300)] {
            let (duration, _) = run_burst(1_000_000_000, Duration::from_millis(latency_ms));
            assert!(duration < Duration::from_millis(max_duration_ms), "duration={duration:?}");
        }
    }

    #[test]
    fn keeps_a_link_busy_whose_queue_reaches_the_target_delay() {
        for (bytes_per_second, min_duration_s) in [(5_000_000, 40.0), (100_000_000, 2.0)] {
            let (duration, max_latency) = run_burst(bytes_per_second, Duration::from_millis(3));
            assert!(duration.as_secs_f64() < 1.01 * min_duration_s, "duration={duration:?}");
            assert!(max_latency < Duration::from_millis(130), "max_latency={max_latency:?}");
        }
    }

    #[test]
    fn a_command_that_does_not_commit_blocks_the_others_only_for_a_while() {
        let (window, start) = (RecordWindow::default(), MonotonicTime(0));
        let charge = window.charge_command(start, RECORD_BYTES, Duration::ZERO);
        assert!(!window.has_room(start) && window.has_room(start + MAX_STALL));
        drop(charge);
        assert!(window.has_room(start));
    }
}
