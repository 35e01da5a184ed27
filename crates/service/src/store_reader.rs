//! Runs store queries without blocking the lane.

use tailfold_protocol::{Error, machine::JobClass};
use tailfold_storage::{GroupStore, Query, ReadPlan, ReadResult};

use crate::{Context, job_results::JobResults};

type Completion<T> = (T, Result<ReadResult, Error>);

/// Pairs each result with the tag of its query.
pub struct StoreReader<T>(JobResults<Completion<T>>);

impl<T> Default for StoreReader<T> {
    fn default() -> Self {
        Self(JobResults::default())
    }
}

impl<T: Send + 'static> StoreReader<T> {
    /// The result of a query that memory can answer is available at once.
    pub fn start_query(&mut self, context: &Context<'_>, store: &GroupStore, query: Query, tag: T) {
        self.start_plan(context, store.plan_read(query), JobClass::Foreground, tag);
    }

    pub fn start_plan(&mut self, context: &Context<'_>, plan: ReadPlan, class: JobClass, tag: T) {
        let send_result = self.0.add_job();
        let complete = move |result: Result<_, _>| send_result((tag, result.map_err(Error::from)));
        if plan.is_in_memory() {
            complete(plan.execute());
        } else {
            plan.spawn(context.executor, class, complete);
        }
    }

    pub fn take_result(&mut self) -> Option<Completion<T>> {
        self.0.take_result()
    }

    pub fn get_running_count(&self) -> usize {
        self.0.get_running_count()
    }
}
