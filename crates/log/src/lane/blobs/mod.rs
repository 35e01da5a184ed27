//! The metadata lane's work on the node's [`BlobStore`]: it fetches the missing blobs, serves the
//! peers' fetches, scrubs the files and collects garbage.

mod fetcher;

use std::time::Duration;

use tailfold_protocol::{
    Digest, Error, MonotonicTime,
    machine::{JobClass, Network},
    message::{Message, Response},
};
use tailfold_service::{JobResults, Requester};
use tailfold_storage::{BlobStore, StorageError};

use self::fetcher::BlobFetcher;
use super::pending_job::PendingJob;
use crate::{
    lane_io::{LaneInfo, Peers},
    node::NodeError,
};

#[derive(Default)]
pub struct BlobTasks {
    pub fetcher: BlobFetcher,
    reads: JobResults<(Requester, Result<Response, Error>)>,
    /// The blobs that the current pass of the scrub has yet to read.
    unscrubbed: Vec<Digest>,
    /// Returns the delay before the next job.
    job: Option<PendingJob<Duration>>,
    /// `None` before the first poll.
    next_job_at: Option<MonotonicTime>,
}

impl BlobTasks {
    /// Starts a peer's read of the offset and the length `range`, which a later poll answers.
    pub fn start_read(
        &mut self,
        lane: &LaneInfo,
        requester: Requester,
        digest: Digest,
        range: (u64, u32),
    ) {
        let (store, send_result) = (lane.node.storage.get_blobs().clone(), self.reads.add_job());
        let read = move || {
            let result = store.find_blob(digest).map(|handle| store.read_range(&handle, range));
            let result = match result {
                Some(Ok(range)) => Ok(Response::Blob(range)),
                None | Some(Err(StorageError::Corrupt { .. })) => {
                    Err(Error::NotFound(format!("an intact copy of blob {digest}")))
                }
                Some(Err(error)) => Err(error.into()),
            };
            send_result((requester, result))
        };
        lane.executor.spawn(JobClass::Foreground, Box::new(read));
    }

    /// Returns the next deadline, unless a tick suffices.
    pub fn poll(
        &mut self,
        lane: &LaneInfo,
        peers: &Peers,
        network: &mut dyn Network,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        self.maintain_store(lane);
        while let Some((Requester { connection, id }, result)) = self.reads.take_result() {
            network.send(connection, &Message::Response { id, result });
        }
        self.fetcher.poll(lane, peers, network)
    }

    /// Scrubs one blob at a time, and collects garbage between two passes.
    fn maintain_store(&mut self, lane: &LaneInfo) {
        let (now, config) = (lane.now.monotonic, lane.node.storage.get_config());
        if let Some(delay) = PendingJob::take_finished(&mut self.job) {
            self.next_job_at = Some(now + delay);
        }
        if self.job.is_some() || now < *self.next_job_at.get_or_insert(now + config.scrub_interval)
        {
            return;
        }
        let store = lane.node.storage.get_blobs().clone();
        if store.is_empty() {
            return self.next_job_at = None;
        }
        let (digest, rate, interval) =
            (self.unscrubbed.pop(), config.scrub_bytes_per_second, config.scrub_interval);
        if digest.is_none() && rate > 0 {
            self.unscrubbed = store.list_present_blobs();
        }
        let job = move || match digest {
            Some(digest) => scrub_blob(&store, digest, rate),
            None => {
                if let Err(error) = store.collect_garbage() {
                    tracing::warn!(%error, "cannot delete an unreferenced blob");
                }
                interval
            }
        };
        self.job = Some(PendingJob::spawn(&*lane.executor, JobClass::Maintenance, job));
    }
}

/// Returns the time that the read takes at `bytes_per_second`. The store records any damage. Blocks.
fn scrub_blob(store: &BlobStore, digest: Digest, bytes_per_second: u64) -> Duration {
    let size_bytes = store.find_blob(digest).and_then(|handle| store.verify_blob(&handle).ok());
    Duration::from_secs_f64(size_bytes.unwrap_or(0) as f64 / bytes_per_second as f64)
}
