//! Deletes unreferenced files in small steps.
//!
//! A file system that is mounted with `discard` can block the disk, and so the WAL, for a time
//! proportional to the space that one operation frees; see `journal/maintenance-latency.md`.

use std::{io, path::Path, time::Duration};

use tailfold_protocol::machine::JobClass;

use super::{GroupStore, jobs::Task};
use crate::file::Directory;

const STEP_INTERVAL: Duration = Duration::from_millis(5);
/// Files beyond this number are removed whole, so that removal keeps up with any write rate.
const MAX_QUEUED_FILE_COUNT: usize = 32;

impl GroupStore {
    pub(super) fn start_file_removal(&mut self) -> Option<()> {
        let queue = &mut self.removal_queue;
        queue.extend(self.directory.take_unreferenced_paths());
        let excess_count = queue.len().saturating_sub(MAX_QUEUED_FILE_COUNT);
        let excess_paths: Vec<_> = queue.drain(..excess_count).collect();
        let (path, directory) = (queue.pop_front()?, self.directory.clone());
        self.scheduler.spawn_job(Task::RemoveFiles, JobClass::Background, move || {
            excess_paths.iter().for_each(|path| remove_file(&directory, path));
            let storage = &directory.storage;
            let shrink =
                || storage.file_system.shrink_file(&path, storage.config.removal_step_bytes.get());
            let is_remaining = directory.change_entry("shrink", &path, shrink).unwrap_or(false);
            if !is_remaining {
                remove_file(&directory, &path);
            }
            Ok(Box::new(move |store| {
                if is_remaining {
                    store.removal_queue.push_front(path);
                }
                store.scheduler.delay_task(Task::RemoveFiles, STEP_INTERVAL);
            }))
        });
        Some(())
    }
}

fn remove_file(directory: &Directory, path: &Path) {
    let remove = || match directory.storage.file_system.remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    if let Err(error) = directory.change_entry("remove", path, remove) {
        tracing::warn!(%error, "an unreferenced file stays until the next start");
    }
}
