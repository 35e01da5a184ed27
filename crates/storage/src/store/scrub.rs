//! Rereads the store's files at a bounded rate and within the node's bulk budget, to find damage before a query does.
//!
//! A pass checks the manifest and then every file, in random order so that restarts starve none.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use rand::seq::SliceRandom;
use tailfold_protocol::machine::JobClass;

use super::{GroupStore, jobs::Task};
use crate::{
    StorageError,
    file::{FileVerifier, PIECE_SIZE_BYTES, StoredFile},
    manifest::Manifest,
};

#[derive(Default)]
pub(super) struct Scrubber {
    /// The files that remain in this pass. The last one is being read.
    files: Vec<Weak<StoredFile>>,
    verifier: FileVerifier,
}

impl GroupStore {
    pub(super) fn start_scrub(&mut self) -> Option<()> {
        // A store that was opened as empty has no valid manifest to check.
        self.durable_manifest.checkpoint.as_ref()?;
        let next_file = self.scrubber.files.last().and_then(Weak::upgrade);
        let size_bytes = next_file.map_or(0, |file| file.size_bytes.min(PIECE_SIZE_BYTES));
        let limiter = &self.directory.storage.bulk_budget.disk;
        self.scheduler.acquire_bulk_bytes(Task::Scrub, limiter, size_bytes).then_some(())?;
        let mut verifier = std::mem::take(&mut self.scrubber.verifier);
        let Some(file) = self.scrubber.files.pop() else { return self.start_scrub_pass() };
        self.scheduler.spawn_job(Task::Scrub, JobClass::Maintenance, move || {
            let (mut size_bytes, mut is_complete) = (0, true);
            if let Some(file) =
                file.upgrade().filter(|file| file.get_damage().is_none() && !file.is_remote())
            {
                size_bytes = verifier.verify_piece(&file, <[u8]>::len)?;
                is_complete = verifier.is_complete(&file);
            }
            Ok(Box::new(move |store| {
                if !is_complete {
                    store.scrubber.files.push(file);
                    store.scrubber.verifier = verifier;
                }
                store.delay_scrub(size_bytes);
            }))
        });
        Some(())
    }

    fn start_scrub_pass(&mut self) -> Option<()> {
        let directory = self.directory.clone();
        self.scheduler.spawn_job(Task::Scrub, JobClass::Maintenance, move || {
            let is_damaged = match Manifest::read(&*directory.storage.file_system, &directory.path)
            {
                Err(error @ StorageError::Corrupt { .. }) => {
                    tracing::error!(%error, "rewriting the manifest from memory");
                    metrics::counter!("tailfold_corrupt_files_total").increment(1);
                    true
                }
                result => result.map(|_| false)?,
            };
            Ok(Box::new(move |store| {
                if is_damaged {
                    store.edit_manifest(|_| ());
                }
                store.scrubber.files = store.manifest.list_files().map(Arc::downgrade).collect();
                store.scrubber.files.shuffle(&mut store.scheduler.random);
                store.delay_scrub(0);
            }))
        });
        Some(())
    }

    fn delay_scrub(&mut self, read_bytes: usize) {
        let config = &self.directory.storage.config;
        let mut delay = Duration::from_secs_f64(
            read_bytes as f64 / config.scrub_bytes_per_second.max(1) as f64,
        );
        if self.scrubber.files.is_empty() {
            delay += config.scrub_interval;
        }
        self.scheduler.delay_task(Task::Scrub, delay);
    }
}
