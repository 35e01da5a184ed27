//! Collects the results of a leader's jobs.

use std::sync::mpsc;

pub struct JobResults<T> {
    sender: mpsc::Sender<T>,
    receiver: mpsc::Receiver<T>,
    running_count: usize,
}

impl<T> Default for JobResults<T> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { sender, receiver, running_count: 0 }
    }
}

impl<T> JobResults<T> {
    /// Counts a job as running, and returns the function to which it passes its result.
    pub fn add_job(&mut self) -> impl FnOnce(T) + use<T> {
        let sender = self.sender.clone();
        self.running_count += 1;
        // The receiver is gone after a change of leadership, which has answered the request.
        move |result| drop(sender.send(result))
    }

    pub fn take_result(&mut self) -> Option<T> {
        (self.running_count > 0).then_some(())?;
        self.receiver.try_recv().ok().inspect(|_| self.running_count -= 1)
    }

    pub fn get_running_count(&self) -> usize {
        self.running_count
    }
}
