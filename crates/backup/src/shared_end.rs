//! Confirms that one archive holds the backups of all groups.
//!
//! Each leader knows only the archive at its own node's URL. If one node has a recent copy there, all
//! groups can reach a time although neither archive restores it. The metadata group's leader therefore
//! confirms no time to `backup wait` before it has read it in every shard's backup.

use std::{sync::mpsc::Receiver, time::Duration};

use tailfold_protocol::{GroupId, MonotonicTime, Timestamp};
use tailfold_storage::{GroupStore, StorageError, map_concurrently};

use crate::{chain::Chain, maintainer::JobContext};

const MIN_READ_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_READ_COUNT: usize = 32;

/// A shard's index in `SharedEnd::ends`, and its value.
type ShardEnd = (usize, Option<Timestamp>);

#[derive(Default)]
pub(crate) struct SharedEnd {
    /// The end of the restorable period in each shard's last batch, at its last read.
    ends: Vec<Option<Timestamp>>,
    /// The latest time that a caller has asked for since the start of the last job.
    requested_time: Option<Timestamp>,
    job: Option<Receiver<Result<Vec<ShardEnd>, StorageError>>>,
    next_read_at: MonotonicTime,
    error: Option<String>,
}

impl SharedEnd {
    /// Returns the time that all shards had reached at the last read, and that read's error. The next
    /// tick reads again.
    pub fn request_time(&mut self, time: Timestamp) -> (Option<Timestamp>, Option<&str>) {
        let end = self.ends.iter().copied().min().flatten();
        self.requested_time = self.requested_time.max(Some(time));
        (end, self.error.as_deref())
    }

    pub fn tick(&mut self, now: MonotonicTime, shard_count: u32, store: &GroupStore) {
        self.ends.resize(shard_count as usize, None);
        if let Some(result) = self.job.as_ref().and_then(|job| job.try_recv().ok()) {
            (self.job, self.error) = (None, result.as_ref().err().map(ToString::to_string));
            result.into_iter().flatten().for_each(|(index, end)| self.ends[index] = end);
        }
        let can_start = self.job.is_none() && self.next_read_at <= now;
        let Some(time) = self.requested_time.take_if(|_| can_start) else { return };
        let mut indexes = Vec::from_iter(0..self.ends.len());
        // Once all have reached `time`, the caller can still be waiting for a common period.
        if self.ends.iter().any(|end| *end < Some(time)) {
            indexes.retain(|index| self.ends[*index] < Some(time));
        }
        self.next_read_at = now + MIN_READ_INTERVAL;
        self.job = Some(JobContext::spawn_job(store, move |context| {
            let archive = context.get_chain().archive;
            map_concurrently(archive.limit_concurrency(CONCURRENT_READ_COUNT), &indexes, |&index| {
                let chain = Chain { archive, group: GroupId(index as u32) };
                let header = chain.find_end(chain.read_index()?)?.header;
                Ok((index, header.and_then(|header| Some(header.restorable_period?.end))))
            })
        }));
    }
}
