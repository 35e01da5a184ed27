//! Runs several event loops on the threads that a [`ThreadPlanner`] chooses.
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
    Clock, EventLoop, LoopHandle, TransportError,
    commit_batcher::batch_commits,
    event_loop::wait_for_events,
    polling::Poller,
    thread_plan::{LoopSample, ThreadPlanner},
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// What a loop's thread tells the planner. The alignment gives each loop its own cache lines.
#[derive(Default)]
#[repr(align(128))]
struct LoopMeter {
    busy_time_us: AtomicU64,
    is_leading: AtomicBool,
}

impl LoopMeter {
    fn take_sample(&self, duration_us: u64) -> LoopSample {
        LoopSample {
            is_leading: self.is_leading.load(Ordering::Relaxed),
            busy_percent: self.busy_time_us.swap(0, Ordering::Relaxed) * 100 / duration_us,
        }
    }
}

struct Member<'a> {
    /// `None` after the stop.
    event_loop: Option<EventLoop>,
    machine: &'a mut (dyn StateMachine + Send),
    meter: &'a LoopMeter,
    /// The time of the next iteration, unless an event precedes it.
    deadline: MonotonicTime,
}

struct Group<'a> {
    name: &'a str,
    handles: &'a [LoopHandle],
    meters: &'a [LoopMeter],
    is_low_latency: bool,
    /// Set when the current threads must return.
    must_end: AtomicBool,
}

/// Runs each machine on its loop until all have stopped. The threads' names start with `name`.
/// `handles` has the group's loops, and any others that must stop together with them. With
/// `is_low_latency` the threads poll.
pub fn run_loop_group(
    name: &str,
    loops: Vec<(EventLoop, &mut (dyn StateMachine + Send))>,
    handles: &[LoopHandle],
    is_low_latency: bool,
) -> Result<(), TransportError> {
    let meters = &Vec::from_iter(loops.iter().map(|_| LoopMeter::default()));
    let mut members = Vec::new();
    for ((event_loop, machine), meter) in loops.into_iter().zip(meters) {
        let (event_loop, deadline) = (Some(event_loop), MonotonicTime(0));
        members.push(Member { event_loop, machine, meter, deadline });
    }
    let group = Group { name, handles, meters, is_low_latency, must_end: AtomicBool::new(false) };
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let mut planner = ThreadPlanner::new(core_count, is_low_latency);
    let mut plan = planner.plan_threads(&vec![LoopSample::default(); members.len()]);
    while members.iter().any(|member| member.event_loop.is_some()) {
        (group.run_threads(&mut members, &mut planner, &mut plan))
            .inspect_err(|_| handles.iter().for_each(LoopHandle::request_shutdown))?;
    }
    Ok(())
}

impl Group<'_> {
    /// Returns when `planner` has changed `plan`, or all members have stopped.
    fn run_threads(
        &self,
        members: &mut [Member<'_>],
        planner: &mut ThreadPlanner,
        plan: &mut Vec<Vec<usize>>,
    ) -> Result<(), TransportError> {
        tracing::debug!(name = self.name, ?plan, "starting the event loops' threads");
        let mut members = Vec::from_iter(members.iter_mut().map(Some));
        self.must_end.store(false, Ordering::Release);
        thread::scope(|scope| {
            let spawn_thread = |(thread_index, loops): (usize, &Vec<usize>)| {
                let members = loops.iter().filter_map(|index| members[*index].take()).collect();
                let run = move || {
                    // The other loops would keep their leases while these never answer.
                    let result = catch_unwind(AssertUnwindSafe(|| self.run_members(members)))
                        .unwrap_or_else(|_| std::process::abort());
                    self.must_end.fetch_or(result.is_err(), Ordering::AcqRel);
                    result
                };
                let name = format!("{}-{thread_index}", self.name);
                thread::Builder::new().name(name).spawn_scoped(scope, run)
            };
            let threads: Result<Vec<_>, _> = plan.iter().enumerate().map(spawn_thread).collect();
            let mut sampled_at = Clock::read_monotonic_time();
            while !self.must_end.load(Ordering::Acquire)
                && threads.iter().flatten().any(|thread| !thread.is_finished())
            {
                thread::sleep(SAMPLE_INTERVAL);
                let start = std::mem::replace(&mut sampled_at, Clock::read_monotonic_time());
                let samples =
                    self.meters.iter().map(|meter| meter.take_sample(sampled_at.0 - start.0));
                let previous_plan =
                    std::mem::replace(plan, planner.plan_threads(&Vec::from_iter(samples)));
                if *plan != previous_plan {
                    break;
                }
            }
            self.must_end.store(true, Ordering::Release);
            self.handles.iter().for_each(|handle| handle.get_waker().wake());
            let threads =
                threads.map_err(TransportError::map_system("starting an event loop's thread"))?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a panic aborts"))
        })
    }

    /// Runs `members` on the calling thread.
    fn run_members(&self, mut members: Vec<&mut Member<'_>>) -> Result<(), TransportError> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)
            .map_err(TransportError::map_system("epoll_create"))?;
        for (token, member) in (0..).zip(&members) {
            let Some(event_loop) = &member.event_loop else { continue };
            epoll::add(&epoll, event_loop.get_epoll(), EventData::new_u64(token), EventFlags::IN)
                .map_err(TransportError::map_system("epoll_ctl"))?;
        }
        let mut poller = Poller::new(self.is_low_latency);
        let mut buffer = vec![MaybeUninit::uninit(); members.len()];
        let mut ready_tokens = Vec::new();
        // Split threads are loaded, so one loop's entries would delay the write of another.
        let shares_writes = members.len() > 1 && members.len() == self.meters.len();
        while !self.must_end.load(Ordering::Acquire)
            && let running = members.iter().filter(|member| member.event_loop.is_some())
            && let Some(deadline) = running.map(|member| member.deadline).min()
        {
            ready_tokens.clear();
            poller.wait_until(deadline, |timeout| {
                let events = wait_for_events(&epoll, &mut buffer, timeout)?;
                ready_tokens.extend(events.map(|event| event.token));
                Ok::<_, TransportError>(!ready_tokens.is_empty())
            })?;
            let woken_at = Clock::read_monotonic_time();
            let mut due_members = (0..).zip(&mut members).filter(|(token, member)| {
                ready_tokens.contains(token) || member.deadline <= woken_at
            });
            let mut run_loops = || due_members.try_for_each(|(_, member)| self.run_member(member));
            if shares_writes { batch_commits(run_loops) } else { run_loops() }?;
        }
        Ok(())
    }

    fn run_member(&self, member: &mut Member<'_>) -> Result<(), TransportError> {
        let Some(event_loop) = &mut member.event_loop else { return Ok(()) };
        let started_at = Clock::read_monotonic_time();
        event_loop.collect_events(Duration::ZERO)?;
        if let Some(deadline) = event_loop.run_iteration(member.machine)? {
            member.deadline = deadline;
        } else {
            member.event_loop = None;
            self.handles.iter().for_each(LoopHandle::request_shutdown);
        }
        let busy_time_us = Clock::read_monotonic_time().0 - started_at.0;
        member.meter.busy_time_us.fetch_add(busy_time_us, Ordering::Relaxed);
        member.meter.is_leading.store(member.machine.is_leading(), Ordering::Relaxed);
        Ok(())
    }
}
