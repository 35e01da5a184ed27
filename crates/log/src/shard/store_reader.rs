//! Runs store queries without blocking the lane.

use std::sync::mpsc;

use tailfold_protocol::{Error, machine::JobClass};
use tailfold_storage::{GroupStore, Query, ReadResult};

use crate::service::Context;

type Completion<T> = (T, Result<ReadResult, Error>);

/// Pairs each result with the tag of its query.
pub struct StoreReader<T> {
    sender: mpsc::Sender<Completion<T>>,
    receiver: mpsc::Receiver<Completion<T>>,
    running_count: usize,
}

impl<T> Default for StoreReader<T> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { sender, receiver, running_count: 0 }
    }
}

impl<T: Send + 'static> StoreReader<T> {
    /// The result of a query that memory can answer is available at once.
    pub fn start_query(&mut self, context: &Context<'_>, store: &GroupStore, query: Query, tag: T) {
        let sender = self.sender.clone();
        // The receiver is gone after a change of leadership, which has answered the request.
        let complete =
            move |result: Result<_, _>| drop(sender.send((tag, result.map_err(Error::from))));
        self.running_count += 1;
        let plan = store.plan_read(query);
        if plan.is_in_memory() {
            complete(plan.execute());
        } else {
            plan.spawn(context.executor, JobClass::Foreground, complete);
        }
    }

    pub fn take_result(&mut self) -> Option<Completion<T>> {
        if self.running_count == 0 {
            return None;
        }
        self.receiver.try_recv().ok().inspect(|_| self.running_count -= 1)
    }

    pub fn get_running_count(&self) -> usize {
        self.running_count
    }
}
