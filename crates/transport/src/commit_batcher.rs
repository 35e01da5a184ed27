//! Lets the event loops of one thread share a WAL write.
//!
//! The WAL's job writes every batch that is queued when it starts. If it started at the first loop's
//! batch, the batches that the other loops queue microseconds later would need a second write, and
//! would wait for the first. The thread therefore submits the job when it has no event left.
//! journal/interval-cost.md has the measurements.

use std::{cell::RefCell, marker::PhantomData, time::Duration};

use tailfold_protocol::{MonotonicTime, machine::Job};

/// About the duration of a write. A longer wait would delay the first batch by more than it saves the others.
const MAX_DELAY: Duration = Duration::from_micros(400);

thread_local! {
    /// `Some` while this thread defers submissions.
    static SUBMISSIONS: RefCell<Option<Vec<Job>>> = const { RefCell::new(None) };
}

/// Defers the commit jobs that the current thread spawns. Dropping it submits them.
pub(crate) struct CommitBatcher {
    deadline: Option<MonotonicTime>,
    /// The state is thread-local, so the type is not `Send`.
    thread_marker: PhantomData<*const ()>,
}

impl CommitBatcher {
    /// Defers nothing unless `loop_count` exceeds 1, because one loop queues one batch in each poll.
    pub(crate) fn start(loop_count: usize) -> Self {
        let previous = SUBMISSIONS.replace((loop_count > 1).then(Vec::new));
        assert!(previous.is_none(), "the thread already has a CommitBatcher");
        Self { deadline: None, thread_marker: PhantomData }
    }

    /// Calls `submit` at once on a thread that defers nothing.
    pub(crate) fn defer_submission(submit: impl FnOnce() + Send + 'static) {
        SUBMISSIONS.with_borrow_mut(|submissions| match submissions {
            Some(submissions) => submissions.push(Box::new(submit)),
            None => submit(),
        });
    }

    /// The thread must not block while this is true.
    pub(crate) fn has_deferred_jobs(&self) -> bool {
        SUBMISSIONS.with_borrow(|submissions| submissions.iter().flatten().next().is_some())
    }

    /// Submits the jobs if [`MAX_DELAY`] has passed since the first call that found one.
    pub(crate) fn submit_overdue_jobs(&mut self, now: MonotonicTime) {
        if self.has_deferred_jobs() && now >= *self.deadline.get_or_insert(now + MAX_DELAY) {
            self.submit_jobs();
        }
    }

    pub(crate) fn submit_jobs(&mut self) {
        self.deadline = None;
        let submissions =
            SUBMISSIONS.with_borrow_mut(|submissions| submissions.as_mut().map(std::mem::take));
        submissions.into_iter().flatten().for_each(|submit| submit());
    }
}

impl Drop for CommitBatcher {
    fn drop(&mut self) {
        self.submit_jobs();
        SUBMISSIONS.set(None);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, channel};

    use super::*;

    fn defer_signal() -> Receiver<()> {
        let (sender, receiver) = channel();
        CommitBatcher::defer_submission(move || sender.send(()).unwrap());
        receiver
    }

    #[test]
    fn a_thread_with_one_loop_submits_at_once() {
        let batcher = CommitBatcher::start(1);
        assert!(defer_signal().try_recv().is_ok() && !batcher.has_deferred_jobs());
    }

    #[test]
    fn a_busy_thread_submits_after_the_maximum_delay() {
        let mut batcher = CommitBatcher::start(2);
        for start in [MonotonicTime(0), MonotonicTime(1_000_000)] {
            let signal = defer_signal();
            batcher.submit_overdue_jobs(start);
            batcher.submit_overdue_jobs(start + MAX_DELAY / 2);
            assert!(signal.try_recv().is_err() && batcher.has_deferred_jobs());
            batcher.submit_overdue_jobs(start + MAX_DELAY);
            assert!(signal.try_recv().is_ok() && !batcher.has_deferred_jobs());
        }
    }

    #[test]
    fn an_ending_thread_submits_its_jobs() {
        let batcher = CommitBatcher::start(2);
        let signal = defer_signal();
        drop(batcher);
        assert!(signal.try_recv().is_ok() && defer_signal().try_recv().is_ok());
    }
}
