//! The result of one blocking job.

use std::sync::mpsc::{Receiver, sync_channel};

use tailfold_protocol::machine::{Executor, JobClass};

pub struct PendingJob<T>(Receiver<T>);

impl<T: Send + 'static> PendingJob<T> {
    pub fn spawn(
        executor: &dyn Executor,
        class: JobClass,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Self {
        let (sender, receiver) = sync_channel(1);
        // A dropped `PendingJob` means that the result is no longer needed.
        executor.spawn(class, Box::new(move || drop(sender.send(job()))));
        Self(receiver)
    }

    pub fn take_result(&self) -> Option<T> {
        self.0.try_recv().ok()
    }

    /// Returns the result of the job in `slot` and empties the slot, if the job has finished.
    pub fn take_finished(slot: &mut Option<Self>) -> Option<T> {
        let result = slot.as_ref()?.take_result()?;
        *slot = None;
        Some(result)
    }
}
