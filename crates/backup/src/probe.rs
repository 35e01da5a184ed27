//! Tests a node's access to the archive, so that only nodes that can upload lead.
//!
//! A probe writes only while an upload of this node or of one of its leaders fails.

use std::{
    sync::{
        Arc,
        mpsc::{Receiver, sync_channel},
    },
    time::Duration,
};

use tailfold_protocol::{
    MonotonicTime,
    backup::BatchId,
    machine::{Executor, JobClass},
};
use tailfold_storage::{Storage, StorageError};

use crate::NodeBackup;

const READ_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const WRITE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A probe that runs for longer counts as failed until it returns.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node offers to take over after its writes have succeeded for this long. In that time, every
/// other node has noticed the end of an outage that they shared.
const MIN_WRITABLE_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ArchiveProbe {
    job: Option<Receiver<Result<(), StorageError>>>,
    /// Of the last probe.
    started_at: Option<MonotonicTime>,
    is_writing: bool,
    /// The start of the first of the latest consecutive failures, or successful writes.
    failing_since: Option<MonotonicTime>,
    writable_since: Option<MonotonicTime>,
}

impl ArchiveProbe {
    /// `peer_batch` is the latest `metadata_batch` of any peer.
    pub fn tick(
        &mut self,
        now: MonotonicTime,
        (node, storage): (&Arc<NodeBackup>, &Storage),
        executor: &dyn Executor,
        peer_batch: Option<BatchId>,
    ) {
        if !storage.has_archive() {
            // Beside peers that have a backup, a configuration without an archive is a failure too.
            self.failing_since = peer_batch.and(self.failing_since.or(Some(now)));
            let health = &mut node.lock_state().health;
            health.failure_duration = self.failing_since.map(|time| now.duration_since(time));
            health.has_stalled_upload = self.failing_since.is_some();
            return;
        }
        let elapsed = self.started_at.map_or(Duration::MAX, |time| now.duration_since(time));
        match self.job.as_ref().map(Receiver::try_recv) {
            Some(Ok(result)) => {
                // A new cluster has no marker before its first election.
                let is_expected = !storage.has_seen_marker() && peer_batch.is_none();
                match (&result, self.failing_since) {
                    (Err(error), None) if !is_expected => {
                        tracing::warn!(%error, "this node cannot use the archive")
                    }
                    (Ok(()), Some(_)) => tracing::info!("this node can use the archive"),
                    _ => {}
                }
                self.job = None;
                self.record_result(result.is_ok());
            }
            Some(Err(_)) if elapsed >= PROBE_TIMEOUT => {
                if self.failing_since.is_none() {
                    tracing::warn!(?elapsed, "the archive does not answer this node");
                }
                self.record_result(false);
            }
            _ => {}
        }
        let mut state = node.lock_state();
        state.peer_batch = peer_batch;
        state.health.failure_duration = self.failing_since.map(|time| now.duration_since(time));
        state.health.can_take_over =
            self.started_at.zip(self.writable_since).is_some_and(|(time, since)| {
                time.duration_since(since) >= MIN_WRITABLE_DURATION && elapsed < PROBE_TIMEOUT
            });
        let is_recent = |time: MonotonicTime| now < time + WRITE_PROBE_INTERVAL;
        state.health.has_stalled_upload = state.stalled_at.is_some_and(is_recent);
        let is_writing = state.health.has_stalled_upload
            || state.leader_failed_at.is_some_and(is_recent)
            || self.failing_since.is_some();
        let interval = if is_writing { WRITE_PROBE_INTERVAL } else { READ_PROBE_INTERVAL };
        if self.job.is_some() || elapsed < interval {
            return;
        }
        drop(state);
        self.writable_since.take_if(|_| elapsed >= PROBE_TIMEOUT);
        let (node, storage, (sender, receiver)) =
            (node.clone(), storage.clone_for_probe(), sync_channel(1));
        let job = move || drop(sender.send(probe_archive(&node, &storage, is_writing)));
        executor.spawn(JobClass::Backup, Box::new(job));
        (self.job, self.started_at, self.is_writing) = (Some(receiver), Some(now), is_writing);
    }

    fn record_result(&mut self, is_success: bool) {
        self.failing_since = self.failing_since.or(self.started_at).filter(|_| !is_success);
        self.writable_since =
            self.writable_since.or(self.started_at).filter(|_| is_success && self.is_writing);
    }
}

/// Blocks.
fn probe_archive(
    node: &NodeBackup,
    storage: &Storage,
    is_writing: bool,
) -> Result<(), StorageError> {
    storage.verify_archive().inspect_err(|_| node.lock_state().health.metadata_batch = None)?;
    node.verify_shared_archive(storage)?;
    if is_writing { storage.write_probe() } else { Ok(()) }
}
