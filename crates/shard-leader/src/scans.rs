//! Scans of the workload table, for the status and for listings, in slices of bounded length.

use std::{collections::BTreeMap, time::Duration};

use tailfold_flow_control::{FairQueue, Shares, WorkClass, WorkSize};
use tailfold_protocol::{
    AppId, ConnectionId, MonotonicTime, Timestamp, WorkloadIndex, access::has_prefix,
    key_search::KeySearch, shard::WorkloadInfo,
};
use tailfold_service::Requester;
use tailfold_shard_state::{ShardState, Workload};

use crate::reads::PendingRead;

const WORKLOADS_PER_SLICE: usize = 4096;
const SUMMARY_SLICE_INTERVAL: Duration = Duration::from_millis(2);
const DESCRIPTIONS_PER_SLICE: usize = 256;
const KEY_BYTES_PER_SLICE: usize = 64 << 10;
const MAX_LAGGING_WORKLOADS: usize = 10;
const MAX_LISTED_WORKLOADS: u32 = 4096;

#[derive(Default)]
pub struct WorkloadSummary {
    pub max_snapshot_lag: u64,
    /// Of the snapshots that have processed inputs after them.
    pub oldest_snapshot_at: Option<Timestamp>,
    /// Workloads with waiting inputs, by the time of their last progress.
    pub lagging: Vec<(Timestamp, WorkloadIndex)>,
    pub progress: BTreeMap<AppId, ApplicationProgress>,
}

#[derive(Default)]
pub struct ApplicationProgress {
    /// The workload that is not paused and has the oldest waiting input, with that input's time.
    pub oldest_input: Option<(Timestamp, WorkloadIndex)>,
    pub last_step_at: Timestamp,
}

impl WorkloadSummary {
    fn add_workload(&mut self, index: WorkloadIndex, workload: &Workload) {
        if workload.is_table_log() {
            return;
        }
        let snapshots = &workload.snapshots;
        let (offset, chain) = (workload.position.next_input_offset, &snapshots.delta_chain);
        let stored_offset =
            chain.as_ref().map_or(snapshots.latest_offset, |chain| chain.get_restorable_offset());
        self.max_snapshot_lag = self.max_snapshot_lag.max(offset.0 - stored_offset.0);
        if offset > snapshots.latest_offset
            && self.oldest_snapshot_at.is_none_or(|time| snapshots.latest_at < time)
        {
            self.oldest_snapshot_at = Some(snapshots.latest_at);
        }
        let progress = self.progress.entry(workload.app).or_default();
        let oldest_input_time = workload.find_oldest_input_time();
        // Otherwise the last progress is the arrival of that input.
        if oldest_input_time != Some(workload.last_progress_at) {
            progress.last_step_at = progress.last_step_at.max(workload.last_progress_at);
        }
        if let Some(time) = oldest_input_time.filter(|_| workload.count_runnable_inputs() > 0) {
            if progress.oldest_input.is_none_or(|(oldest_time, _)| time < oldest_time) {
                progress.oldest_input = Some((time, index));
            }
            let entry = (workload.last_progress_at, index);
            self.lagging.insert(self.lagging.partition_point(|other| *other < entry), entry);
            self.lagging.truncate(MAX_LAGGING_WORKLOADS);
        }
    }
}

/// Summarizes a small table at once. A request for a larger one waits for the end of a pass.
#[derive(Default)]
pub struct SummaryScanner {
    summary: WorkloadSummary,
    /// The next workload of the current pass, and the summary of the earlier ones.
    pass: Option<(WorkloadIndex, WorkloadSummary)>,
    /// The shard time at the start of the last pass.
    started_at: Timestamp,
    next_slice_at: MonotonicTime,
    requesters: Vec<Requester>,
}

impl SummaryScanner {
    pub fn get_summary(&self) -> &WorkloadSummary {
        &self.summary
    }

    pub fn start_pass(&mut self, now: MonotonicTime, state: &ShardState) {
        if self.pass.is_none() && self.started_at != state.time {
            (self.pass, self.started_at) = (Some(Default::default()), state.time);
            self.next_slice_at = now;
            self.poll(now, state);
        }
    }

    /// Keeps `requester` until the current pass ends. Returns false if there is none.
    pub fn defer_request(&mut self, requester: Requester) -> bool {
        self.requesters.extend(self.pass.is_some().then_some(requester));
        self.pass.is_some()
    }

    pub fn take_ready_requesters(&mut self) -> Vec<Requester> {
        if self.pass.is_some() { Vec::new() } else { std::mem::take(&mut self.requesters) }
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.requesters.into_iter()
    }

    pub fn poll(&mut self, now: MonotonicTime, state: &ShardState) -> Option<MonotonicTime> {
        let (start, summary) = self.pass.as_mut()?;
        if now >= self.next_slice_at {
            self.next_slice_at = now + SUMMARY_SLICE_INTERVAL;
            for (index, workload) in state.workloads.iter_from(*start).take(WORKLOADS_PER_SLICE) {
                summary.add_workload(index, workload);
                *start = index + 1;
            }
            if start.0 as usize == state.workloads.len() {
                self.summary = self.pass.take()?.1;
            }
        }
        self.pass.as_ref().map(|_| self.next_slice_at)
    }
}

/// The parameters of a `ListWorkloads` request.
pub struct WorkloadSelection {
    pub app: AppId,
    pub key_prefix: String,
    pub search: KeySearch,
    pub start: WorkloadIndex,
    pub limit: u32,
    pub remaining_bytes: usize,
}

struct Listing {
    read: PendingRead,
    /// `start` and `remaining_bytes` change with each slice.
    selection: WorkloadSelection,
    found: Vec<WorkloadInfo>,
}

#[derive(Default)]
pub struct Listings(FairQueue<Listing>);

impl Listings {
    pub fn add_request(&mut self, read: PendingRead, selection: WorkloadSelection) {
        self.queue_slice(Listing { read, selection, found: Vec::new() });
    }

    fn queue_slice(&mut self, listing: Listing) {
        // A slice takes about as long as a read of this size.
        let size = WorkSize::from_read(WORKLOADS_PER_SLICE * 8);
        self.0.push(listing.read.get_tenant(WorkClass::Queries), listing, size);
    }

    /// Scans one slice, and returns the answer to its request if that is complete.
    pub fn scan_slice(
        &mut self,
        now: MonotonicTime,
        state: &ShardState,
        shares: &Shares,
        describe_workload: impl Fn(WorkloadIndex) -> Option<WorkloadInfo>,
    ) -> Option<(Requester, Vec<WorkloadInfo>)> {
        let (_, mut listing, _) = self.0.pop(now, shares, |_, _| true)?;
        let Listing { selection, found, .. } = &mut listing;
        let limit = selection.limit.min(MAX_LISTED_WORKLOADS) as usize;
        let slice_limit = limit.min(found.len() + DESCRIPTIONS_PER_SLICE);
        let mut slice = state.workloads.iter_from(selection.start).take(WORKLOADS_PER_SLICE);
        let mut key_bytes = 0;
        while found.len() < slice_limit
            && selection.remaining_bytes > 0
            && key_bytes < KEY_BYTES_PER_SLICE
            && let Some((index, workload)) = slice.next()
        {
            selection.start = index + 1;
            if workload.app == selection.app
                && !workload.is_table_log()
                && has_prefix(&workload.key, &selection.key_prefix)
                && !workload.is_erased()
            {
                key_bytes += workload.key.len();
                if selection.search.matches_key(&workload.key)
                    && let Some(info) = describe_workload(index)
                {
                    selection.remaining_bytes =
                        selection.remaining_bytes.saturating_sub(info.estimate_size_bytes());
                    found.push(info);
                }
            }
        }
        if found.len() == limit
            || selection.remaining_bytes == 0
            || selection.start.0 as usize >= state.workloads.len()
        {
            return Some((listing.read.requester, listing.found));
        }
        self.queue_slice(listing);
        None
    }

    pub fn find_ready_time(
        &mut self,
        now: MonotonicTime,
        shares: &Shares,
    ) -> Option<MonotonicTime> {
        self.0.find_ready_time(now, shares, |_, _| true)
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        self.0.retain(|listing| listing.read.requester.connection != connection);
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.0.into_items().map(|listing| listing.read.requester)
    }
}
