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
    backup::{ArchiveHealth, BatchId},
    machine::{Executor, JobClass},
};
use tailfold_storage::{Storage, StorageError};

use crate::{
    NodeBackup,
    object::{encode_frame, take_frame},
};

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
    /// `peers` has the health of each other log node, or `None` if it does not respond.
    pub fn tick(
        &mut self,
        now: MonotonicTime,
        (node, storage): (&Arc<NodeBackup>, &Storage),
        executor: &dyn Executor,
        peers: &[Option<ArchiveHealth>],
    ) {
        peers.clone_into(&mut node.lock_state().peers);
        let reaches_all_nodes = peers.iter().all(Option::is_some);
        let peers: Vec<_> = peers.iter().flatten().copied().collect();
        if !storage.has_archive() {
            // Beside peers that have an archive, a configuration without one is a failure too.
            let is_failing = peers.iter().any(|peer| peer.has_archive);
            self.failing_since = is_failing.then(|| self.failing_since.unwrap_or(now));
            let health = &mut node.lock_state().health;
            health.failure_seconds = self.measure_failure_seconds(now);
            health.has_stalled_upload = self.failing_since.is_some();
            return;
        }
        let elapsed = self.started_at.map_or(Duration::MAX, |time| now.duration_since(time));
        match self.job.as_ref().map(Receiver::try_recv) {
            Some(Ok(result)) => {
                match (&result, self.failing_since) {
                    (Err(error), None) => {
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
        if self.started_at.is_none() {
            // While the archive is unreadable, only this batch tells the peers that a copy is outdated.
            let recorded = take_frame::<BatchId>("record", &mut storage.get_archive_record()).ok();
            state.health.metadata_batch = state.health.metadata_batch.or(recorded);
        }
        (state.health.led_period, state.health.led_period_count) =
            state.common_period.update_period(now, &peers).unwrap_or_default();
        state.health.led_group_digest = state.common_period.compute_led_digest();
        state.health.reaches_all_nodes = reaches_all_nodes;
        state.are_all_nodes_reachable =
            reaches_all_nodes || peers.iter().any(|peer| peer.reaches_all_nodes);
        state.health.failure_seconds = self.measure_failure_seconds(now);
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
        // Only a leader creates the marker, so its absence must not keep a node from leading.
        let may_be_new = !peers.iter().any(|peer| peer.has_seen_marker);
        let job = move || drop(sender.send(probe_archive(&node, &storage, may_be_new, is_writing)));
        executor.spawn(JobClass::Backup, Box::new(job));
        (self.job, self.started_at, self.is_writing) = (Some(receiver), Some(now), is_writing);
    }

    fn measure_failure_seconds(&self, now: MonotonicTime) -> Option<u16> {
        Some(now.duration_since(self.failing_since?).as_secs().try_into().unwrap_or(u16::MAX))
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
    may_be_new: bool,
    is_writing: bool,
) -> Result<(), StorageError> {
    let verify_marker =
        if may_be_new { Storage::verify_new_archive } else { Storage::verify_archive };
    let result = verify_marker(storage).and_then(|()| node.verify_shared_archive(storage));
    let batch = {
        let state = node.lock_state();
        state.health.metadata_batch.max(state.highest_batch)
    };
    if let Some(Err(error)) = batch.map(|id| storage.write_archive_record(&encode_frame(&id))) {
        tracing::debug!(%error, "cannot record the latest batch of the archive");
    }
    result?;
    if is_writing { storage.write_probe() } else { Ok(()) }
}
