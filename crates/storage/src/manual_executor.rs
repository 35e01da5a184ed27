//! An executor whose jobs run only on request, for tests and the simulator.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Wake, Waker},
};

use parking_lot::Mutex;
use tailfold_protocol::machine::{Executor, Job, JobClass};

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Queues jobs until the caller takes or runs them.
#[derive(Default)]
pub struct ManualExecutor {
    jobs: Mutex<VecDeque<(JobClass, Job)>>,
    wake_flag: Arc<WakeFlag>,
    should_yield: AtomicBool,
}

impl ManualExecutor {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// Sets the result of [`Executor::should_yield`].
    pub fn set_yielding(&self, should_yield: bool) {
        self.should_yield.store(should_yield, Ordering::Relaxed);
    }

    /// Removes the oldest queued job without running it.
    pub fn take_job(&self) -> Option<(JobClass, Job)> {
        self.jobs.lock().pop_front()
    }

    /// Runs jobs, including those that they spawn, until none is queued. Returns their count.
    pub fn run_all_jobs(&self) -> usize {
        let mut job_count = 0;
        while let Some((_, job)) = self.take_job() {
            job();
            self.get_waker().wake();
            job_count += 1;
        }
        job_count
    }

    /// Returns whether the event loop was woken since the last call.
    pub fn take_wakeup(&self) -> bool {
        self.wake_flag.0.swap(false, Ordering::Relaxed)
    }
}

impl Executor for ManualExecutor {
    fn spawn(&self, class: JobClass, job: Job) {
        self.jobs.lock().push_back((class, job));
    }

    fn should_yield(&self) -> bool {
        self.should_yield.load(Ordering::Relaxed)
    }

    fn get_waker(&self) -> Waker {
        self.wake_flag.clone().into()
    }
}
