//! Lets the event loops of one thread share a WAL write.
//!
//! The WAL's job writes every batch that is queued when it starts. If it started at the first loop's
//! batch, the batches that the other loops queue microseconds later would need a second write, and
//! would wait for the first. journal/data-path.md has the measurements.

use std::cell::RefCell;

use tailfold_protocol::machine::Job;

thread_local! {
    /// `Some` while this thread defers submissions.
    static SUBMISSIONS: RefCell<Option<Vec<Job>>> = const { RefCell::new(None) };
}

/// Submits the commit jobs that `run_loops` spawns after it has returned.
pub(crate) fn batch_commits<T>(run_loops: impl FnOnce() -> T) -> T {
    assert!(SUBMISSIONS.replace(Some(Vec::new())).is_none(), "the calls are nested");
    let result = run_loops();
    SUBMISSIONS.take().into_iter().flatten().for_each(|submit| submit());
    result
}

/// Calls `submit` at once, unless the caller is inside [`batch_commits`].
pub(crate) fn defer_submission(submit: impl FnOnce() + Send + 'static) {
    SUBMISSIONS.with_borrow_mut(|submissions| match submissions {
        Some(submissions) => submissions.push(Box::new(submit)),
        None => submit(),
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, channel};

    use super::*;

    fn defer_signal() -> Receiver<()> {
        let (sender, receiver) = channel();
        defer_submission(move || sender.send(()).unwrap());
        receiver
    }

    #[test]
    fn a_submission_waits_only_for_the_end_of_its_batch() {
        let signals = batch_commits(|| {
            let signals = [defer_signal(), defer_signal()];
            assert!(signals.iter().all(|signal| signal.try_recv().is_err()));
            signals
        });
        assert!(signals.iter().all(|signal| signal.try_recv().is_ok()));
        assert!(defer_signal().try_recv().is_ok());
    }
}
