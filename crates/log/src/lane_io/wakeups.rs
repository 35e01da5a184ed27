//! Tells a lane whether another thread has finished work for it.
//!
//! Most wake-ups are for a frame or a WAL write, which name their replicas. The result of any other job
//! can be for any replica, so the lane then polls them all.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Wake, Waker},
};

use tailfold_protocol::machine::{Executor, Job, JobClass};

struct Signal {
    is_set: AtomicBool,
    waker: Waker,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.is_set.store(true, Ordering::Release);
        self.waker.wake_by_ref();
    }
}

/// An executor that records the end of each job, and each use of its waker.
pub struct LaneExecutor {
    /// Wakes the lane and records nothing.
    pub inner: Arc<dyn Executor>,
    signal: Arc<Signal>,
}

impl LaneExecutor {
    pub fn new(inner: Arc<dyn Executor>) -> Self {
        let signal = Signal { is_set: AtomicBool::new(true), waker: inner.get_waker() };
        Self { inner, signal: Arc::new(signal) }
    }

    /// Returns whether a job has ended or the waker was used since the last call.
    pub fn take_wakeup(&self) -> bool {
        self.signal.is_set.swap(false, Ordering::Acquire)
    }
}

impl Executor for LaneExecutor {
    fn spawn(&self, class: JobClass, job: Job) {
        let signal = self.signal.clone();
        let run_job = move || {
            job();
            // `inner` wakes the lane after this.
            signal.is_set.store(true, Ordering::Release);
        };
        self.inner.spawn(class, Box::new(run_job));
    }

    fn get_waker(&self) -> Waker {
        self.signal.clone().into()
    }
}

#[cfg(test)]
mod tests {
    use tailfold_storage::ManualExecutor;

    use super::*;

    #[test]
    fn records_the_end_of_a_job_and_a_wakeup_once() {
        let jobs = ManualExecutor::new();
        let executor = LaneExecutor::new(jobs.clone());
        assert!(executor.take_wakeup(), "the first poll covers every replica");
        executor.spawn(JobClass::Background, Box::new(|| {}));
        assert!(!executor.take_wakeup());
        jobs.run_all_jobs();
        assert_eq!([executor.take_wakeup(), executor.take_wakeup()], [true, false]);
        executor.get_waker().wake();
        assert_eq!([executor.take_wakeup(), executor.take_wakeup()], [true, false]);
    }
}
