//! Sends snapshots to a shard at a rate that leaves room for its inputs and steps.
//!
//! A large snapshot waits for the leader's grants, and only a few are captured ahead of those. Uploads
//! are *urgent* while a takeover would repeat too much work. Their grants then need no bulk budget.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex,
    agent::{AgentMessage, UPLOAD_GRANT_BYTES},
    machine::Network,
    step::SnapshotPart,
};
use tailfold_runtime::EncodedSnapshot;

use crate::{
    charge::{Charge, ChargeTotal},
    port::Port,
};

/// A larger snapshot uses the bulk connection, and waits for grants.
pub const MAX_SMALL_SNAPSHOT_BYTES: usize = 64 << 10;
/// Bounds the chunks that are sent and not yet committed.
const WINDOW_BYTES: usize = 512 << 10;
const BULK_BYTES_PER_MICROSECOND: usize = 64;
/// The typical time from the send of a manifest to its commit.
const COMMIT_DURATION: Duration = Duration::from_millis(10);
/// No further snapshot of a class begins while that many of its bytes are captured or queued.
const MAX_QUEUED_SMALL_BYTES: usize = 4 << 20;
const MAX_QUEUED_LARGE_BYTES: usize = 2 << 20;
const MAX_QUEUED_URGENT_BYTES: usize = 32 << 20;

/// Returns how long a snapshot of `size_bytes` takes to commit if no other is queued.
pub fn estimate_upload_duration(size_bytes: usize) -> Duration {
    COMMIT_DURATION + Duration::from_micros((size_bytes / BULK_BYTES_PER_MICROSECOND) as u64)
}

struct Upload {
    workload: WorkloadIndex,
    snapshot: EncodedSnapshot,
    size_bytes: usize,
    sent_chunk_count: usize,
    /// The replay that the snapshot saves, as a part of the agent's debt.
    _debt: Charge,
}

#[derive(Default)]
struct UploadQueue {
    uploads: VecDeque<Upload>,
    size_bytes: usize,
}

impl UploadQueue {
    /// Lists the sizes of the chunks that are not yet sent.
    fn list_unsent_sizes(&self) -> impl Iterator<Item = usize> {
        let chunks = self.uploads.iter().map(|next| &next.snapshot.chunks[next.sent_chunk_count..]);
        chunks.flatten().map(|chunk| chunk.len())
    }

    /// Returns the next message, and the size of its chunk.
    fn take_part(&mut self) -> Option<(AgentMessage, usize)> {
        let upload = self.uploads.front_mut()?;
        let workload = upload.workload;
        if let Some(chunk) = upload.snapshot.chunks.get(upload.sent_chunk_count) {
            upload.sent_chunk_count += 1;
            let part = SnapshotPart::Chunk(chunk.clone());
            return Some((AgentMessage::Upload { workload, part }, chunk.len()));
        }
        let upload = self.uploads.pop_front()?;
        self.size_bytes -= upload.size_bytes;
        let part = SnapshotPart::Manifest(upload.snapshot.manifest);
        Some((AgentMessage::Upload { workload, part }, 0))
    }
}

#[derive(Default)]
struct ApplicationUploads {
    small: UploadQueue,
    large: UploadQueue,
    /// The estimated size of the large snapshots that are being captured or encoded.
    captured_bytes: ChargeTotal,
    /// What the leader has granted, less what was sent.
    granted_bytes: usize,
    /// The size of the request that waits for its grant, and whether it is urgent.
    request: Option<(u32, bool)>,
    unstored_bytes: usize,
    next_bulk_send_at: MonotonicTime,
    /// The time of the last stored chunk, or of the send that ended an idle period.
    progress_at: MonotonicTime,
}

impl ApplicationUploads {
    fn push_snapshot(&mut self, workload: WorkloadIndex, snapshot: EncodedSnapshot, debt: Charge) {
        let size_bytes = snapshot.chunks.iter().map(|chunk| chunk.len()).sum();
        let queue =
            if size_bytes <= MAX_SMALL_SNAPSHOT_BYTES { &mut self.small } else { &mut self.large };
        queue.size_bytes += size_bytes;
        let upload = Upload { workload, snapshot, size_bytes, sent_chunk_count: 0, _debt: debt };
        queue.uploads.push_back(upload);
    }

    /// Returns whether sent chunks have waited for so long that they are probably lost.
    fn has_timed_out(&self, now: MonotonicTime) -> bool {
        self.unstored_bytes > 0 && self.progress_at + Duration::from_secs(5) <= now
    }

    /// Starts the unfinished uploads again, after chunks may have been lost.
    fn restart_uploads(&mut self) {
        (self.unstored_bytes, self.granted_bytes, self.request) = (0, 0, None);
        for upload in [&mut self.small, &mut self.large]
            .into_iter()
            .filter_map(|queue| queue.uploads.front_mut())
        {
            upload.sent_chunk_count = 0;
        }
    }

    /// Sends what the window and the rate allow, and returns the time of the next send.
    fn send_parts(
        &mut self,
        now: MonotonicTime,
        port: &mut Port,
        network: &mut dyn Network,
    ) -> Option<MonotonicTime> {
        if self.unstored_bytes == 0 {
            self.progress_at = now;
        }
        while self.unstored_bytes < WINDOW_BYTES {
            let (connection, (message, size_bytes)) = match self.small.take_part() {
                Some(part) => (port.main, part),
                None if self.large.uploads.is_empty() => return None,
                None if port.are_deltas_enabled && self.needs_grant() => return None,
                None if now < self.next_bulk_send_at => return Some(self.next_bulk_send_at),
                None => {
                    let (connection, part) =
                        (port.open_bulk(now, network)?, self.large.take_part()?);
                    let delay_us = part.1 / BULK_BYTES_PER_MICROSECOND;
                    self.next_bulk_send_at = now + Duration::from_micros(delay_us as u64);
                    self.granted_bytes = self.granted_bytes.saturating_sub(part.1);
                    (connection, part)
                }
            };
            self.unstored_bytes += size_bytes;
            port.send_message(network, connection, message);
        }
        None
    }

    /// Returns whether the next large part is a chunk that exceeds the granted bytes.
    fn needs_grant(&self) -> bool {
        let upload = self.large.uploads.front();
        let chunk = upload.and_then(|upload| upload.snapshot.chunks.get(upload.sent_chunk_count));
        chunk.is_some_and(|chunk| chunk.len() > self.granted_bytes)
    }

    /// Returns the size to request, if no request for the next chunks is pending, or one that was not urgent.
    fn take_request(&mut self, is_urgent: bool) -> Option<u32> {
        let size_bytes = match self.request {
            Some((size_bytes, false)) if is_urgent => size_bytes,
            None if self.needs_grant() => {
                let totals = self.large.list_unsent_sizes().scan(0, |total, size_bytes| {
                    *total += size_bytes as u32;
                    Some(*total)
                });
                totals.take_while(|total| *total <= UPLOAD_GRANT_BYTES).last()?
            }
            _ => return None,
        };
        self.request = Some((size_bytes, is_urgent));
        if is_urgent {
            metrics::counter!("tailfold_agent_urgent_upload_bytes_total")
                .increment(size_bytes.into());
        }
        Some(size_bytes)
    }

    fn is_idle(&self) -> bool {
        self.unstored_bytes == 0
            && self.small.uploads.is_empty()
            && self.large.uploads.is_empty()
            && self.captured_bytes.get_amount() == 0
    }
}

/// Each application has its own queues, window and rate, because the leader can delay its chunks.
#[derive(Default)]
pub struct Uploader(BTreeMap<AppId, ApplicationUploads>);

impl Uploader {
    /// Admits the capture of a snapshot of about `size_bytes`. Hold the result until its upload begins.
    pub fn admit_capture(
        &mut self,
        app: AppId,
        size_bytes: usize,
        is_urgent: bool,
    ) -> Option<Charge> {
        let uploads = self.0.entry(app).or_default();
        let is_small = size_bytes <= MAX_SMALL_SNAPSHOT_BYTES;
        let large_bytes = uploads.large.size_bytes + uploads.captured_bytes.get_amount() as usize;
        let limit_bytes = if is_urgent { MAX_QUEUED_URGENT_BYTES } else { MAX_QUEUED_LARGE_BYTES };
        (uploads.small.size_bytes < MAX_QUEUED_SMALL_BYTES
            && (is_small || large_bytes < limit_bytes))
            .then(|| {
                uploads.captured_bytes.add_charge(if is_small { 0 } else { size_bytes as u64 })
            })
    }

    pub fn has_upload(&self, app: AppId, workload: WorkloadIndex) -> bool {
        let queues = self.0.get(&app).into_iter().flat_map(|all| [&all.small, &all.large]);
        queues.flat_map(|queue| &queue.uploads).any(|upload| upload.workload == workload)
    }

    pub fn push_snapshot(
        &mut self,
        app: AppId,
        workload: WorkloadIndex,
        snapshot: EncodedSnapshot,
        debt: Charge,
    ) {
        self.0.entry(app).or_default().push_snapshot(workload, snapshot, debt);
    }

    pub fn record_grant(&mut self, app: AppId) {
        if let Some(uploads) = self.0.get_mut(&app) {
            uploads.granted_bytes += uploads.request.take().map_or(0, |(size, _)| size as usize);
        }
    }

    pub fn record_stored_chunk(&mut self, now: MonotonicTime, app: AppId, size_bytes: usize) {
        if let Some(uploads) = self.0.get_mut(&app) {
            uploads.unstored_bytes = uploads.unstored_bytes.saturating_sub(size_bytes);
            uploads.progress_at = now;
        }
    }

    pub fn has_timed_out(&self, now: MonotonicTime) -> bool {
        self.0.values().any(|uploads| uploads.has_timed_out(now))
    }

    pub fn restart_uploads(&mut self) {
        self.0.values_mut().for_each(ApplicationUploads::restart_uploads);
    }

    /// Returns the time of the next send.
    pub fn send_parts(
        &mut self,
        now: MonotonicTime,
        port: &mut Port,
        network: &mut dyn Network,
        is_urgent: bool,
    ) -> Option<MonotonicTime> {
        self.0.retain(|_, uploads| !uploads.is_idle());
        let send_parts = |(&app, uploads): (&AppId, &mut ApplicationUploads)| {
            let deadline = uploads.send_parts(now, port, network);
            // A leader grants uploads from the format version on in which it stores deltas.
            if port.are_deltas_enabled
                && uploads.unstored_bytes < WINDOW_BYTES
                && let Some(size_bytes) = uploads.take_request(is_urgent)
            {
                let request = AgentMessage::UploadRequest { app, size_bytes, is_urgent };
                port.send_message(network, port.main, request);
            }
            deadline
        };
        self.0.iter_mut().filter_map(send_parts).min()
    }

    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }
}
