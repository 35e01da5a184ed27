//! A queue of jobs that a bounded number of threads drain, without the event loop in between.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    task::Waker,
};

use tailfold_protocol::machine::{Executor, Job, JobClass};

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// At least 1 while `jobs` is not empty.
    thread_count: usize,
    thread_limit: usize,
}

#[derive(Clone)]
pub struct JobQueue {
    pub class: JobClass,
    state: Arc<Mutex<State>>,
}

impl JobQueue {
    pub fn new(class: JobClass) -> Self {
        Self { class, state: Arc::default() }
    }

    /// `thread_limit` replaces the previous one. A thread above it ends after its current job.
    pub fn submit_job(&self, executor: &dyn Executor, thread_limit: usize, job: Job) {
        assert!(thread_limit > 0, "a job needs a thread");
        let mut state = self.lock_state();
        state.jobs.push_back(job);
        state.thread_limit = thread_limit;
        if state.thread_count < thread_limit {
            state.thread_count += 1;
            drop(state);
            let (queue, waker) = (self.clone(), executor.get_waker());
            executor.spawn(self.class, Box::new(move || queue.run_jobs(&waker)));
        }
    }

    fn run_jobs(&self, waker: &Waker) {
        let mut next_job = self.take_job();
        while let Some(job) = next_job {
            job();
            // The executor wakes the event loop after the last job.
            next_job = self.take_job().inspect(|_| waker.wake_by_ref());
        }
    }

    /// After `None`, the calling thread no longer counts.
    fn take_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        let is_within_limit = state.thread_count <= state.thread_limit;
        let job = state.jobs.pop_front_if(|_| is_within_limit);
        state.thread_count -= usize::from(job.is_none());
        job
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("jobs run without the lock")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    struct DeferredExecutor(mpsc::Sender<Job>);

    impl Executor for DeferredExecutor {
        fn spawn(&self, _: JobClass, job: Job) {
            self.0.send(job).unwrap();
        }

        fn get_waker(&self) -> Waker {
            Waker::noop().clone()
        }
    }

    #[test]
    fn threads_within_the_latest_limit_run_every_job_in_order() {
        let ((thread_sender, threads), (sender, results)) = (mpsc::channel(), mpsc::channel());
        let (executor, queue) = (DeferredExecutor(thread_sender), JobQueue::new(JobClass::Guest));
        let submit_job = |thread_limit, id: u32| {
            let sender = sender.clone();
            queue.submit_job(&executor, thread_limit, Box::new(move || sender.send(id).unwrap()));
        };
        let run_thread = |thread: Job| {
            thread();
            results.try_iter().collect::<Vec<_>>()
        };
        (0..3).for_each(|id| submit_job(2, id));
        submit_job(1, 3);
        let ids_by_thread: Vec<_> = threads.try_iter().map(run_thread).collect();
        assert_eq!(ids_by_thread, [vec![], vec![0, 1, 2, 3]]);

        submit_job(1, 4);
        assert_eq!(threads.try_iter().map(run_thread).collect::<Vec<_>>(), [[4]]);
    }
}
