//! Runs store queries without blocking the lane.

use tailfold_protocol::{Error, machine::JobClass};
use tailfold_storage::{GroupStore, Query, ReadPlan, ReadResult, StorageError};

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
        let complete = self.add_read(tag);
        if plan.is_in_memory() {
            complete(plan.execute());
        } else {
            plan.spawn(context.executor, class, complete);
        }
    }

    /// Executes `plans` in one job, in order.
    pub fn start_batch(
        &mut self,
        context: &Context<'_>,
        class: JobClass,
        plans: Vec<(ReadPlan, T)>,
    ) {
        let reads = plans.into_iter().map(|(plan, tag)| (plan, self.add_read(tag)));
        ReadPlan::spawn_batch(context.executor, class, reads.collect::<Vec<_>>());
    }

    /// Returns the function that receives the read's result.
    fn add_read(&mut self, tag: T) -> impl FnOnce(Result<ReadResult, StorageError>) + use<T> {
        let send_result = self.0.add_job();
        move |result| send_result((tag, result.map_err(Error::from)))
    }

    pub fn take_result(&mut self) -> Option<Completion<T>> {
        self.0.take_result()
    }

    pub fn get_running_count(&self) -> usize {
        self.0.get_running_count()
    }
}
