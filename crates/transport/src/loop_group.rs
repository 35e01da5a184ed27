//! Runs several event loops on as few threads as their load needs.
//!
//! A thread that wakes for one small frame spends most of its time on the wake-up and on cold caches.
//! Loops that share a thread share both costs, and their WAL writes.
//! journal/elastic-threads.md has the measurements.
//!
//! # Invariants
//!
//! - A loop changes its thread only between iterations, after every thread of the group has ended.
//! - When one loop stops for any reason, the others are asked to stop.

use std::{
    mem::MaybeUninit,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
    time::Duration,
};

use rustix::event::epoll::{self, EventData, EventFlags};
use tailfold_protocol::{MonotonicTime, machine::StateMachine};

use crate::{
    Clock, EventLoop, LoopHandle, TransportError, commit_batcher::CommitBatcher,
    event_loop::wait_for_events,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The loops of a busier thread would wait noticeably for each other.
const MAX_BUSY_PERCENT: u64 = 80;
/// Threads split after this many consecutive busy samples. One can be a pause of the machine.
const SPLIT_SAMPLE_COUNT: u32 = 2;
/// Merged loops need about a quarter less time than the sum of their separate threads.
const MAX_MERGED_BUSY_PERCENT: u64 = 95;
/// Threads merge after this many consecutive samples in which fewer would have sufficed.
const MERGE_SAMPLE_COUNT: u32 = 10;
/// Each change pauses all loops, so a split within this many samples of a merge doubles the wait for
/// the next merge, up to this count.
const MAX_MERGE_SAMPLE_COUNT: u32 = 320;

/// Chooses how many loops share a thread. Each split halves that number.
#[derive(Default)]
struct ThreadSizer {
    loop_count: usize,
    split_count: u32,
    busy_sample_count: u32,
    mergeable_sample_count: u32,
    /// Counts down from the last merge.
    probation_sample_count: u32,
    failed_merge_count: u32,
}

impl ThreadSizer {
    fn get_loops_per_thread(&self) -> usize {
        self.loop_count >> self.split_count
    }

    /// `busy_percents` has one value for each thread. Returns whether the threads must change.
    fn record_sample(&mut self, busy_percents: &[u64]) -> bool {
        let can_merge = self.split_count.checked_sub(1).is_some_and(|split_count| {
            let thread_count = self.loop_count.div_ceil(self.loop_count >> split_count) as u64;
            busy_percents.iter().sum::<u64>() < MAX_MERGED_BUSY_PERCENT * thread_count
        });
        let is_busy = busy_percents.iter().any(|percent| *percent > MAX_BUSY_PERCENT);
        self.mergeable_sample_count =
            if can_merge && !is_busy { self.mergeable_sample_count + 1 } else { 0 };
        self.busy_sample_count = if is_busy { self.busy_sample_count.saturating_add(1) } else { 0 };
        if self.probation_sample_count == 1 {
            self.failed_merge_count = 0;
        }
        self.probation_sample_count = self.probation_sample_count.saturating_sub(1);
        let merge_sample_count = MERGE_SAMPLE_COUNT << self.failed_merge_count;
        if self.busy_sample_count >= SPLIT_SAMPLE_COUNT && self.get_loops_per_thread() > 1 {
            (self.split_count, self.busy_sample_count) = (self.split_count + 1, 0);
            let has_merge_failed = std::mem::take(&mut self.probation_sample_count) > 0;
            self.failed_merge_count +=
                u32::from(has_merge_failed && merge_sample_count < MAX_MERGE_SAMPLE_COUNT);
        } else if self.mergeable_sample_count >= merge_sample_count {
            self.probation_sample_count = MAX_MERGE_SAMPLE_COUNT;
            (self.split_count, self.mergeable_sample_count) = (self.split_count - 1, 0);
        } else {
            return false;
        }
        true
    }
}

struct Member<'a> {
    event_loop: EventLoop,
    machine: &'a mut (dyn StateMachine + Send),
    /// The time of the next iteration, unless an event precedes it.
    deadline: MonotonicTime,
}

/// Runs each machine on its loop until all have stopped. The threads' names start with `name`.
/// `handles` has the group's loops, and any others that must stop together with them.
pub fn run_loop_group(
    name: &str,
    loops: Vec<(EventLoop, &mut (dyn StateMachine + Send))>,
    handles: &[LoopHandle],
) -> Result<(), TransportError> {
    let mut members: Vec<_> = (loops.into_iter())
        .map(|(event_loop, machine)| {
            Some(Member { event_loop, machine, deadline: MonotonicTime(0) })
        })
        .collect();
    let mut sizer = ThreadSizer { loop_count: members.len(), ..ThreadSizer::default() };
    while members.iter().any(Option::is_some) {
        run_threads(name, &mut members, handles, &mut sizer)
            .inspect_err(|_| handles.iter().for_each(LoopHandle::request_shutdown))?;
    }
    Ok(())
}

/// Returns when `sizer` changes the threads or all members have stopped.
fn run_threads(
    name: &str,
    members: &mut [Option<Member<'_>>],
    handles: &[LoopHandle],
    sizer: &mut ThreadSizer,
) -> Result<(), TransportError> {
    let chunks = members.chunks_mut(sizer.get_loops_per_thread());
    tracing::debug!(name, thread_count = chunks.len(), "starting the event loops' threads");
    let busy_times_us: Vec<_> = (0..chunks.len()).map(|_| AtomicU64::new(0)).collect();
    let must_end = &AtomicBool::new(false);
    thread::scope(|scope| {
        let spawn_thread = |(index, (chunk, busy_time_us))| {
            let run = move || {
                let run = AssertUnwindSafe(|| run_members(chunk, handles, must_end, busy_time_us));
                // The other loops would keep their leases while these never answer.
                let result = catch_unwind(run).unwrap_or_else(|_| std::process::abort());
                must_end.fetch_or(result.is_err(), Ordering::AcqRel);
                result
            };
            thread::Builder::new().name(format!("{name}-{index}")).spawn_scoped(scope, run)
        };
        let threads: Result<Vec<_>, _> =
            chunks.zip(&busy_times_us).enumerate().map(spawn_thread).collect();
        let mut sampled_at = Clock::read_monotonic_time();
        while !must_end.load(Ordering::Acquire)
            && threads.iter().flatten().any(|thread| !thread.is_finished())
        {
            thread::sleep(SAMPLE_INTERVAL);
            let start = std::mem::replace(&mut sampled_at, Clock::read_monotonic_time());
            let take_percent = |time_us: &AtomicU64| {
                time_us.swap(0, Ordering::Relaxed) * 100 / (sampled_at.0 - start.0)
            };
            if sizer.record_sample(&busy_times_us.iter().map(take_percent).collect::<Vec<_>>()) {
                break;
            }
        }
        must_end.store(true, Ordering::Release);
        handles.iter().for_each(|handle| handle.get_waker().wake());
        let threads =
            threads.map_err(TransportError::map_system("starting an event loop's thread"))?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic aborts"))
    })
}

/// Runs `members` on the calling thread, and replaces each one that stops with `None`.
fn run_members(
    members: &mut [Option<Member<'_>>],
    handles: &[LoopHandle],
    must_end: &AtomicBool,
    busy_time_us: &AtomicU64,
) -> Result<(), TransportError> {
    let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)
        .map_err(TransportError::map_system("epoll_create"))?;
    for (token, member) in (0..).zip(members.iter()) {
        let Some(member) = member else { continue };
        epoll::add(
            &epoll,
            member.event_loop.get_epoll(),
            EventData::new_u64(token),
            EventFlags::IN,
        )
        .map_err(TransportError::map_system("epoll_ctl"))?;
    }
    let mut buffer = vec![MaybeUninit::uninit(); members.len()];
    let mut commit_batcher = CommitBatcher::start(members.len());
    let mut idle_since = Clock::read_monotonic_time();
    while !must_end.load(Ordering::Acquire)
        && let Some(deadline) = members.iter().flatten().map(|member| member.deadline).min()
    {
        let has_deferred_jobs = commit_batcher.has_deferred_jobs();
        let timeout = match has_deferred_jobs {
            true => Duration::ZERO,
            false => deadline.duration_since(idle_since),
        };
        let ready_events = wait_for_events(&epoll, &mut buffer, timeout)?;
        let busy_since = Clock::read_monotonic_time();
        if ready_events.is_empty() {
            commit_batcher.submit_jobs();
        }
        // Only an event can add to the deferred write, so other work follows its start.
        let runs_due_members = !has_deferred_jobs || ready_events.is_empty();
        for (token, entry) in (0..).zip(members.iter_mut()) {
            let is_ready = ready_events.iter().any(|event| event.data.u64() == token);
            let Some(member) = entry
                .as_mut()
                .filter(|member| is_ready || (runs_due_members && member.deadline <= busy_since))
            else {
                continue;
            };
            if let Some(deadline) =
                member.event_loop.run_iteration(member.machine, Duration::ZERO)?
            {
                member.deadline = deadline;
            } else {
                *entry = None;
                handles.iter().for_each(LoopHandle::request_shutdown);
            }
            commit_batcher.submit_overdue_jobs(Clock::read_monotonic_time());
        }
        idle_since = Clock::read_monotonic_time();
        busy_time_us.fetch_add(idle_since.0 - busy_since.0, Ordering::Relaxed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_quickly_and_merges_after_lasting_low_load() {
        let mut sizer = ThreadSizer { loop_count: 6, ..ThreadSizer::default() };
        let cases: [(&[u64], u32, usize); 11] = [
            (&[90], 1, 6),
            (&[50], 100, 6),
            (&[90], SPLIT_SAMPLE_COUNT, 3),
            (&[50, 50], 100, 3),
            (&[90, 0], SPLIT_SAMPLE_COUNT, 1),
            (&[90, 0, 0, 0, 0, 0], 100, 1),
            (&[10; 6], MERGE_SAMPLE_COUNT - 1, 1),
            (&[10; 6], 1, 3),
            (&[90, 0], SPLIT_SAMPLE_COUNT, 1),
            (&[10; 6], 2 * MERGE_SAMPLE_COUNT - 1, 1),
            (&[10; 6], 1, 3),
        ];
        for (busy_percents, sample_count, expected_count) in cases {
            for _ in 0..sample_count {
                sizer.record_sample(busy_percents);
            }
            assert_eq!(sizer.get_loops_per_thread(), expected_count, "{busy_percents:?}");
        }
    }
}
