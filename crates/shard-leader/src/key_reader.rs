//! Runs the searches of idempotency key files as jobs.

use tailfold_protocol::machine::{Executor, JobClass};
use tailfold_service::JobResults;
use tailfold_shard_state::{FileSearch, FoundKeys};
use tailfold_storage::StorageError;

/// Above either limit, a job must not delay the reads of a takeover.
const MAX_FOREGROUND_KEY_COUNT: usize = 16;
const MAX_FOREGROUND_JOB_COUNT: usize = 4;

/// Pairs the result of each file search with the tag of that search.
pub struct KeyReader<T>(JobResults<(T, Result<FoundKeys, StorageError>)>);

impl<T> Default for KeyReader<T> {
    fn default() -> Self {
        Self(JobResults::default())
    }
}

impl<T: Send + 'static> KeyReader<T> {
    pub fn start_search(&mut self, executor: &dyn Executor, search: FileSearch, tag: T) {
        let send_result = self.0.add_job();
        let is_small = search.count_keys() <= MAX_FOREGROUND_KEY_COUNT
            && self.get_running_count() <= MAX_FOREGROUND_JOB_COUNT;
        let class = match is_small {
            _ if search.has_remote_files() => JobClass::Archive,
            true => JobClass::Foreground,
            false => JobClass::History,
        };
        executor.spawn(class, Box::new(move || send_result((tag, search.find_keys()))));
    }

    pub fn take_result(&mut self) -> Option<(T, Result<FoundKeys, StorageError>)> {
        self.0.take_result()
    }

    pub fn get_running_count(&self) -> usize {
        self.0.get_running_count()
    }
}
