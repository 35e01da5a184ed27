//! A replica's part in the backup: every replica holds its latest entries, and the leader uploads.
//!
//! Nothing waits for the archive. If the entries outgrow their buffer, the oldest are dropped, and
//! the backup continues from the next checkpoint.

use std::{
    sync::{Arc, mpsc::Receiver},
    time::Duration,
};

use tailfold_protocol::{
    GroupId, LogIndex, MonotonicTime, Now, Term, Timestamp,
    backup::{BackupRequest, BackupStatus, DamagedObject},
};
use tailfold_storage::{GroupStore, StorageError};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    batch::{BatchHeader, StampedEntry, encode_batch},
    catalog::Registration,
    chain::ChainEnd,
    entry_buffer::EntryBuffer,
    maintainer::{JobContext, Maintenance},
    object::ObjectRequests,
};

const MAX_BATCH_BYTES: u64 = 16 << 20;
/// A follower holds the entries of this many intervals, so that it can continue a leader's run.
const RETAINED_INTERVAL_COUNT: u32 = 3;
/// A follower also holds this much, which covers a long outage of the archive at a low rate.
const MIN_RETAINED_BYTES: u64 = 1 << 20;
/// Limits the rate of the batches that requests cause.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(150);

/// What a replica tells its backup at each tick.
#[derive(Clone, Copy)]
pub struct BackupTick<'a> {
    pub now: Now,
    /// The term, if the replica leads.
    pub leading_term: Option<Term>,
    /// A time that some group has reached.
    pub cluster_time: Timestamp,
    /// The time of a majority of the group's clocks.
    pub clock_time: Timestamp,
    /// Of the group's membership. A restore increases that of each shard.
    pub override_count: u32,
    pub shard_count: u32,
    pub registration: Option<&'a Arc<Registration>>,
    pub audit_horizon: Duration,
    /// The replica's share of the node's memory for entries.
    pub max_buffered_bytes: u64,
}

/// What a leader must propose for its backup. A request is repeated until it has had its effect.
#[derive(Clone, Copy, Default)]
pub struct BackupActions {
    /// An entry that advances the group's time.
    pub should_advance_time: bool,
    /// A checkpoint at or after this index.
    pub seal_index: Option<LogIndex>,
}

/// The backup state of one replica.
#[derive(Default)]
pub struct GroupBackup {
    buffer: EntryBuffer,
    cluster_time: Timestamp,
    /// How far `cluster_time` is ahead of the group's clocks.
    time_lead: Duration,
    /// A shard of a restored cluster that started without its data, as release 0.2 permitted.
    unrestored_shard: Option<GroupId>,
    uploader: Option<Uploader>,
}

type JobResult = Result<(ChainEnd, Option<u64>), StorageError>;

/// Extends the chain during one leadership.
struct Uploader {
    term: Term,
    /// When this replica had reached the end of the restorable period, or else its election.
    reached_at: MonotonicTime,
    /// `None` until it is read from the archive, and again after a failure or a conflict.
    end: Option<ChainEnd>,
    /// The latest batch that this leader has read or written.
    last_batch: Option<BatchHeader>,
    /// Of the latest checkpoint when the chain's end was read.
    inherited_bytes: u64,
    /// Returns `end`, and `inherited_bytes` if it has read them.
    job: Option<Receiver<JobResult>>,
    error: Option<String>,
    /// The start of the last job, and the time at which the next one is due.
    started_at: MonotonicTime,
    due_at: MonotonicTime,
    /// The group's time when the next batch became due. That batch must end later.
    due_group_time: Option<Timestamp>,
    requested_time: Timestamp,
    maintenance: Maintenance,
}

impl GroupBackup {
    /// Call after each applied entry.
    pub fn record_entry(&mut self, now: MonotonicTime, entry: StampedEntry) {
        self.buffer.push_entry(now, entry);
    }

    /// Collects and starts jobs. Does nothing before the first [`Self::record_entry`].
    pub fn tick(&mut self, tick: &BackupTick<'_>, store: &GroupStore) -> BackupActions {
        self.cluster_time = tick.cluster_time;
        self.time_lead = tick.cluster_time.duration_since(tick.clock_time);
        let is_unrestored = store.get_storage().get_sources().is_some() && tick.override_count == 0;
        self.unrestored_shard =
            Some(store.get_group()).filter(|group| is_unrestored && *group != GroupId::METADATA);
        let term = tick.leading_term.filter(|_| self.buffer.get_last_entry().is_some());
        if self.uploader.as_ref().map(|uploader| uploader.term) != term {
            self.uploader = term.map(|term| Uploader::new(term, tick.now.monotonic));
        }
        let actions =
            self.uploader.as_mut().map(|uploader| uploader.tick(tick, store, &self.buffer));
        let config = store.get_storage().get_config();
        let max_bytes = config.backup_buffer_bytes.min(tick.max_buffered_bytes);
        let retention = RETAINED_INTERVAL_COUNT * config.backup_interval;
        let retention_start = self.buffer.get_time().saturating_sub(retention);
        self.buffer.drop_entries(|entry, size_bytes| match &self.uploader {
            _ if size_bytes > max_bytes => true,
            Some(uploader) => uploader.last_batch.is_some_and(|batch| entry.time < batch.time),
            None => size_bytes > MIN_RETAINED_BYTES && entry.time < retention_start,
        });
        actions.unwrap_or_default()
    }

    /// Returns `None` unless the replica leads.
    pub fn handle_request(
        &mut self,
        now: MonotonicTime,
        request: BackupRequest,
    ) -> Option<BackupStatus> {
        let uploader = self.uploader.as_mut()?;
        if let BackupRequest::Upload { time } | BackupRequest::Verify { time } = request {
            // A caller repeats its request, so a time in the future need not be remembered.
            let time = time.min(Timestamp(self.buffer.get_time().0 + 1));
            uploader.requested_time = uploader.requested_time.max(time);
            if matches!(request, BackupRequest::Verify { .. }) {
                uploader.maintenance.request_verification(time);
            }
        }
        self.build_status(now)
    }

    /// Returns `None` unless the replica leads.
    pub fn build_status(&self, now: MonotonicTime) -> Option<BackupStatus> {
        let (uploader, group_time) = (self.uploader.as_ref()?, self.buffer.get_time());
        let restorable_period = uploader.last_batch.and_then(|batch| batch.restorable_period);
        let mut status = BackupStatus {
            group_time,
            restorable_period,
            error: uploader.error.clone(),
            inherited_bytes: uploader.inherited_bytes,
            time_lead: self.time_lead,
            ..BackupStatus::default()
        };
        // A restore also omits what other groups have stamped after this end.
        let time = group_time.max(self.cluster_time);
        let end = match restorable_period {
            Some(period) => period.end,
            // The outage can have started at any time before this leader's election.
            None if uploader.error.is_some() => Timestamp::default(),
            None => time,
        };
        let lag = time.duration_since(end);
        status.age = now.duration_since(uploader.reached_at).max(status.estimate_elapsed_time(lag));
        uploader.maintenance.complete_status(&mut status);
        if let Some(shard) = self.unrestored_shard {
            let reason = "the shard started empty after an interrupted restore; keep the source, and restore it again";
            let damage = DamagedObject {
                name: format!("backup/shard-{shard}"),
                reason: reason.into(),
                is_repaired: false,
            };
            status
                .verification
                .iter_mut()
                .for_each(|result| result.damaged_objects.push(damage.clone()));
            status.damaged_objects.push(damage);
        }
        Some(status)
    }
}

impl Uploader {
    fn new(term: Term, now: MonotonicTime) -> Self {
        Self {
            term,
            reached_at: now,
            end: None,
            last_batch: None,
            inherited_bytes: 0,
            job: None,
            error: None,
            started_at: now,
            due_at: now,
            due_group_time: None,
            requested_time: Timestamp::default(),
            maintenance: Maintenance::new(now),
        }
    }

    fn tick(
        &mut self,
        tick: &BackupTick<'_>,
        store: &GroupStore,
        buffer: &EntryBuffer,
    ) -> BackupActions {
        let now = tick.now.monotonic;
        self.collect_job(now, store, buffer);
        let mut actions = BackupActions::default();
        if let Some(batch) = self.end.and_then(|end| end.header) {
            actions.seal_index = self.maintenance.tick(tick, store, batch, buffer);
            if batch.time < self.requested_time || self.maintenance.has_unpublished_checkpoint() {
                self.due_at = self.due_at.min(self.started_at + MIN_BATCH_INTERVAL);
            }
        }
        if self.job.is_some() || now < self.due_at {
            return actions;
        }
        match self.end {
            None => {
                let find_end = |context: &JobContext| {
                    context.get_storage().verify_archive()?;
                    let chain = context.get_chain();
                    let end = chain.find_end(chain.read_index()?)?;
                    let is_restored = context.get_storage().get_sources().is_some();
                    Ok((end, if is_restored { chain.measure_inherited_bytes(end)? } else { None }))
                };
                self.job = Some(JobContext::spawn_job(store, find_end));
            }
            Some(_)
                if buffer.get_time() <= *self.due_group_time.get_or_insert(buffer.get_time()) =>
            {
                actions.should_advance_time = true;
            }
            Some(end) => self.start_batch(now, store, buffer, end),
        }
        actions
    }

    fn collect_job(&mut self, now: MonotonicTime, store: &GroupStore, buffer: &EntryBuffer) {
        let Some(result) = self.job.as_ref().and_then(|job| job.try_recv().ok()) else { return };
        (self.job, self.end) = (None, result.as_ref().ok().map(|(end, _)| *end));
        match result {
            Ok((end, inherited_bytes)) => {
                self.inherited_bytes = inherited_bytes.unwrap_or(self.inherited_bytes);
                // A read does not show that writes succeed again.
                self.error.take_if(|_| end.header != self.last_batch);
                let get_period = |batch: Option<BatchHeader>| batch?.restorable_period;
                if let Some(period) = get_period(end.header)
                    && Some(period) != get_period(self.last_batch)
                {
                    self.reached_at = buffer.find_apply_time(period.end).unwrap_or(now);
                }
                self.last_batch = end.header;
            }
            Err(error) => {
                if self.error.replace(error.to_string()).is_none() {
                    tracing::warn!(group = %store.get_group(), %error, "the backup is interrupted");
                }
                self.due_at = now + store.get_storage().get_config().retry_delay;
            }
        }
    }

    fn start_batch(
        &mut self,
        now: MonotonicTime,
        store: &GroupStore,
        buffer: &EntryBuffer,
        ChainEnd { batch_count: number, header: previous }: ChainEnd,
    ) {
        let latest = buffer.get_last_entry().expect("a leader has recorded an entry");
        // The intervals vary, so that a node's groups do not compress their batches together.
        let percent =
            75 + xxh3_64(&(latest.time.0 ^ i64::from(store.get_group().0)).to_le_bytes()) % 50;
        let interval = store.get_storage().get_config().backup_interval * percent as u32 / 100;
        (self.started_at, self.due_at, self.due_group_time) = (now, now + interval, None);
        // This leader is deposed, or its group was rewound and has not yet passed the lost time.
        if previous.is_some_and(|batch| batch.time >= latest.time) {
            return;
        }
        let continuation = (previous.filter(|batch| batch.number + 1 == number))
            .and_then(|batch| buffer.copy_entries_after(&batch, MAX_BATCH_BYTES));
        let continues_run = continuation.is_some();
        let entries = continuation.unwrap_or_else(|| vec![latest.clone()]);
        let last = entries.last().expect("the latest entry is after the previous batch");
        if last.index < latest.index {
            (self.due_at, self.due_group_time) = (now, Some(last.time));
        }
        assert!(
            previous.is_none_or(|batch| batch.time <= last.time),
            "a batch moves the time back: previous={previous:?}, time={}",
            last.time
        );
        let checkpoint = self.maintenance.get_uploaded_checkpoint();
        let header = BatchHeader::new(number, previous, continues_run, last, checkpoint);
        self.maintenance.record_entries(entries.iter().map(StampedEntry::get_size_bytes).sum());
        self.job = Some(JobContext::spawn_job(store, move |context| {
            let (chain, object) = (context.get_chain(), encode_batch(&header, &entries));
            drop(entries);
            // A bucket is the same for all groups, so one of them pays for the request.
            let storage = context.get_storage();
            if chain.group == GroupId::METADATA || storage.has_mounted_archive() {
                storage.verify_archive()?;
            }
            let end = match chain.archive.insert_object(&chain.get_batch_name(number), object)? {
                true => ChainEnd { batch_count: number + 1, header: Some(header) },
                false => chain.find_end(chain.read_index()?)?,
            };
            Ok((end, None))
        }));
    }
}
