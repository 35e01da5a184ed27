//! A replica's part in the backup: every replica holds its latest entries, and the leader uploads.
//!
//! Nothing waits for the archive. If the entries outgrow their buffer, the oldest are dropped, and
//! the backup continues from the next checkpoint. So it does if the archive has lost objects.

use std::{
    sync::{Arc, mpsc::Receiver},
    time::Duration,
};

use tailfold_protocol::{
    Digest, GroupId, LogIndex, MonotonicTime, Now, Term, Timestamp,
    backup::{BackupRequest, BackupStatus, DamagedObject, Period, REPLACED_HISTORY_ERROR},
    history::HistoryOrigin,
    memory::MemoryCharge,
};
use tailfold_storage::{GroupStore, StorageError};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    batch::{BatchHeader, StampedEntry, encode_batch},
    catalog::Registration,
    chain::{ChainEnd, HistoryStart},
    checkpoint::bound_inherited_bytes,
    entry_buffer::EntryBuffer,
    maintainer::{JobContext, Maintenance},
    node::NodeBackup,
    object::ObjectRequests,
    progress::CheckProgress,
    shared_end::SharedEnd,
};

const MAX_BATCH_BYTES: u64 = 16 << 20;
/// A batch is due once its entries fill one of this many parts of the buffer. The others hold the
/// entries that arrive during its upload.
const BATCHES_PER_BUFFER: u64 = 4;
/// A follower holds the entries of this many intervals, so that it can continue a leader's run.
const RETAINED_INTERVAL_COUNT: u32 = 3;
/// A follower also holds this much, which covers a long outage of the archive at a low rate.
const MIN_RETAINED_BYTES: u64 = 1 << 20;
/// Limits the rate of the batches that requests cause.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(150);

/// A history whose last batch is more recent can still be running.
const MIN_ABANDONED_DURATION: Duration = Duration::from_secs(10);
/// An upload that takes longer counts as failing until it returns.
const OVERDUE_UPLOAD_DURATION: Duration = Duration::from_secs(2);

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
    pub history_origin: HistoryOrigin,
    /// Named by the applied entries, in ascending order.
    pub blob_digests: &'a Arc<[Digest]>,
    /// The time of the group's first entry in this cluster, if it is known.
    pub first_entry_time: Option<Timestamp>,
    /// The longest one of any voter, so that one node's outdated setting deletes nothing early.
    pub restore_window: Duration,
    pub shard_count: u32,
    pub registration: Option<&'a Arc<Registration>>,
    pub audit_horizon: Duration,
    pub node: &'a Arc<NodeBackup>,
    /// Whether another voter has seen the archive's marker, so that a store without one is not new.
    pub has_peer_seen_marker: bool,
    /// Whether the replica follows a leader whose node cannot use the archive.
    pub is_leader_failing: bool,
    /// Whether every member of the group holds this leader's committed entries.
    pub are_followers_current: bool,
}

impl BackupTick<'_> {
    fn get_history_start(&self) -> HistoryStart {
        let time = self.first_entry_time.unwrap_or_default();
        let id = self.history_origin.get_history_id();
        HistoryStart { id, time, override_count: self.override_count }
    }

    fn is_overridden_by(&self, batch: BatchHeader) -> bool {
        batch.override_count > self.override_count
    }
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
    buffer_charge: Option<MemoryCharge>,
    cluster_time: Timestamp,
    /// How far `cluster_time` is ahead of the group's clocks.
    time_lead: Duration,
    /// A shard of a restored cluster that started without its data, as release 0.2 permitted.
    unrestored_shard: Option<GroupId>,
    /// For the metadata group, the latest time that all groups cover, while their latest periods
    /// have no common time.
    outdated_common_end: Option<Timestamp>,
    uploader: Option<Uploader>,
}

struct JobOutput {
    end: ChainEnd,
    /// `Some` if the job has read it.
    inherited_bytes: Option<u64>,
    /// Whether the archive lacks objects that a restore to its latest time would need.
    has_lost_objects: bool,
    /// `Some` if the job has seen to it that the archive has these blobs.
    blob_digests: Option<Arc<[Digest]>>,
    /// `Some` if the job has read it.
    progress: Option<CheckProgress>,
}

/// Extends the chain during one leadership.
struct Uploader {
    term: Term,
    /// When this replica had reached the end of the restorable period, or else its election.
    reached_at: MonotonicTime,
    /// `None` until it is read from the archive, and again after a failure or a conflict.
    end: Option<ChainEnd>,
    /// The latest batch that this leader has read or written.
    last_batch: Option<BatchHeader>,
    /// Of the latest checkpoint when the chain's end was read, and an upper bound without one.
    inherited_bytes: u64,
    /// Whether the run of `last_batch` has lost objects, so that the next batch starts another.
    is_run_broken: bool,
    /// The blobs that the archive had at the last batch of this leader.
    stored_blobs: Option<Arc<[Digest]>>,
    job: Option<Receiver<Result<JobOutput, StorageError>>>,
    error: Option<String>,
    /// The start of the last job, and the time at which the next one is due.
    started_at: MonotonicTime,
    due_at: MonotonicTime,
    /// The group's time when the next batch became due. That batch must end later.
    due_group_time: Option<Timestamp>,
    requested_time: Timestamp,
    maintenance: Maintenance,
    /// `Some` for the metadata group.
    shared_end: Option<SharedEnd>,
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
            self.uploader = term.map(|term| Uploader::new(term, tick.now.monotonic, store));
        }
        let config = store.get_storage().get_config();
        let charge = self.buffer_charge.get_or_insert_with(|| tick.node.memory.charge(0));
        let limit_bytes = tick.node.memory.get_limit_bytes() as u64;
        let share_bytes = config.backup_buffer_bytes.min(limit_bytes / u64::from(tick.shard_count));
        let (mut actions, mut max_bytes) = (BackupActions::default(), share_bytes);
        if let Some(uploader) = &mut self.uploader {
            uploader.collect_job(tick, store, &self.buffer);
            if let Some(shared_end) = &mut uploader.shared_end {
                shared_end.tick(tick.now.monotonic, tick.shard_count, store);
            }
            let uploaded_time = uploader.last_batch.map(|batch| batch.time);
            self.buffer.drop_entries(|entry, _| Some(entry.time) < uploaded_time);
            actions = uploader.tick(tick, store, &self.buffer, share_bytes / BATCHES_PER_BUFFER);
            // A leader also uses what the other groups leave, as for a burst or a large module.
            let others_bytes = (tick.node.memory.get_used_bytes() - charge.get_size_bytes()) as u64;
            max_bytes = limit_bytes
                .saturating_sub(others_bytes)
                .clamp(share_bytes, config.backup_buffer_bytes);
        } else if tick.is_leader_failing {
            // This replica may take over, and then uploads what the leader could not.
            tick.node.lock_state().leader_failed_at = Some(tick.now.monotonic);
        } else {
            let retention = RETAINED_INTERVAL_COUNT * config.backup_interval;
            let retention_start = self.buffer.get_time().saturating_sub(retention);
            self.buffer.drop_entries(|entry, size_bytes| {
                size_bytes > MIN_RETAINED_BYTES && entry.time < retention_start
            });
        }
        self.buffer.drop_entries(|_, size_bytes| size_bytes > max_bytes);
        charge.resize(self.buffer.get_size_bytes() as usize);
        let (group, common) = (store.get_group(), &mut tick.node.lock_state().common_period);
        let period =
            self.uploader.as_ref().and_then(|uploader| uploader.last_batch?.restorable_period);
        common.record_period(tick.now.monotonic, (group, tick.shard_count + 1), period);
        self.outdated_common_end = common.get_outdated_end().filter(|_| group == GroupId::METADATA);
        actions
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
            } else {
                uploader.maintenance.request_index(time);
            }
        }
        let indexed_time = uploader.maintenance.get_indexed_time();
        let mut status = self.build_group_status(now)?;
        if let (BackupRequest::Verify { time }, Some(result)) = (request, &mut status.verification)
        {
            self.uploader.as_ref()?.maintenance.add_earlier_repairs(result, time);
        }
        // A restore cannot always tell a refused batch from a missing one. It notices the absence of
        // those that the index counts, so only these are confirmed.
        let BackupRequest::Upload { time } = request else { return Some(status) };
        let mut limit_periods = |end: Option<Timestamp>| {
            let limit = end.map(|end| Period { start: Timestamp::default(), end });
            let limit_period = |period| Period::intersect_all([Some(period), limit]);
            status.restorable_period = status.restorable_period.and_then(limit_period);
            status.earlier_periods =
                status.earlier_periods.drain(..).filter_map(limit_period).collect();
        };
        if indexed_time < Some(time) {
            limit_periods(indexed_time);
        } else if let Some(shared_end) = &mut self.uploader.as_mut()?.shared_end {
            let (end, error) = shared_end.request_time(time);
            limit_periods(end);
            status.error = status.error.or(error.map(str::to_owned));
        }
        Some(status)
    }

    /// Returns the status for the node's metrics, whose age also accounts for the other groups'
    /// periods. `None` unless the replica leads.
    pub fn build_status(&self, now: MonotonicTime) -> Option<BackupStatus> {
        let mut status = self.build_group_status(now)?;
        if let Some(end) = self.outdated_common_end {
            let lag = status.group_time.max(self.cluster_time).duration_since(end);
            status.age = status.age.max(status.estimate_elapsed_time(lag));
        }
        Some(status)
    }

    fn build_group_status(&self, now: MonotonicTime) -> Option<BackupStatus> {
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
    fn new(term: Term, now: MonotonicTime, store: &GroupStore) -> Self {
        Self {
            term,
            reached_at: now,
            end: None,
            last_batch: None,
            inherited_bytes: bound_inherited_bytes(&store.get_durable_checkpoint()),
            is_run_broken: false,
            stored_blobs: None,
            job: None,
            error: None,
            started_at: now,
            due_at: now,
            due_group_time: None,
            requested_time: Timestamp::default(),
            maintenance: Maintenance::new(now, CheckProgress::default()),
            shared_end: (store.get_group() == GroupId::METADATA).then(SharedEnd::default),
        }
    }

    /// `buffer` starts with the last uploaded entry, or later. From `full_batch_bytes` on, it does not
    /// wait for the interval.
    fn tick(
        &mut self,
        tick: &BackupTick<'_>,
        store: &GroupStore,
        buffer: &EntryBuffer,
        full_batch_bytes: u64,
    ) -> BackupActions {
        let now = tick.now.monotonic;
        if self.is_stalled(now) {
            tick.node.lock_state().stalled_at = Some(now);
        }
        let mut actions = BackupActions::default();
        // Without its id, this leader would accept the backup of any history.
        if tick.history_origin == HistoryOrigin::Pending {
            return BackupActions { should_advance_time: true, ..actions };
        }
        if let Some(batch) = self.last_batch.filter(|batch| tick.is_overridden_by(*batch)) {
            // The survivor of an override would depose this leader, so one that responds has lost its
            // history. If a copy of it still uploads, it has taken the next number by now.
            let interval = store.get_storage().get_config().backup_interval;
            let is_abandoned = tick.are_followers_current
                && tick.node.lock_state().are_all_nodes_reachable
                && tick.clock_time.duration_since(batch.time)
                    >= (RETAINED_INTERVAL_COUNT * interval).max(MIN_ABANDONED_DURATION);
            if !is_abandoned {
                self.error = Some(REPLACED_HISTORY_ERROR.into());
                return actions;
            }
        } else if let Some(batch) =
            self.end.and_then(|end| end.header).filter(|_| !self.is_run_broken)
        {
            actions.seal_index =
                self.maintenance.tick(tick, store, batch, (buffer, self.stored_blobs.as_ref()));
            if self.job.is_none()
                && buffer.get_size_bytes() >= full_batch_bytes
                && batch.time < buffer.get_time()
            {
                (self.due_at, self.due_group_time) = (now, Some(batch.time));
            }
            if batch.time < self.requested_time || self.maintenance.has_unpublished_checkpoint() {
                self.due_at = self.due_at.min(self.started_at + MIN_BATCH_INTERVAL);
            }
        }
        if self.job.is_some() || now < self.due_at {
            return actions;
        }
        match self.end {
            None => {
                let (known, node) = (self.last_batch, tick.node.clone());
                let (may_create_marker, start) =
                    (!tick.has_peer_seen_marker, tick.get_history_start());
                let find_end = move |context: &JobContext| {
                    let storage = context.get_storage();
                    if may_create_marker {
                        storage.initialize_archive()
                    } else {
                        storage.verify_archive()
                    }?;
                    node.verify_shared_archive(storage)?;
                    let output = read_end(context, known, start)?;
                    // The maintenance starts only once this leader knows a batch.
                    let read_progress = || context.get_chain().read_progress(start.override_count);
                    let is_first = known.is_none() && output.end.header.is_some();
                    Ok(JobOutput { progress: is_first.then(read_progress).transpose()?, ..output })
                };
                (self.job, self.started_at) = (Some(JobContext::spawn_job(store, find_end)), now);
            }
            Some(_)
                if buffer.get_time() <= *self.due_group_time.get_or_insert(buffer.get_time()) =>
            {
                actions.should_advance_time = true;
            }
            Some(end) => self.start_batch(tick, store, buffer, end),
        }
        actions
    }

    fn is_stalled(&self, now: MonotonicTime) -> bool {
        self.error.is_some()
            || (self.job.is_some() && now >= self.started_at + OVERDUE_UPLOAD_DURATION)
    }

    fn collect_job(&mut self, tick: &BackupTick<'_>, store: &GroupStore, buffer: &EntryBuffer) {
        let now = tick.now.monotonic;
        let Some(result) = self.job.as_ref().and_then(|job| job.try_recv().ok()) else { return };
        (self.job, self.end) = (None, result.as_ref().ok().map(|output| output.end));
        match result {
            Ok(JobOutput { end, inherited_bytes, has_lost_objects, blob_digests, progress }) => {
                // Another writer or another archive can lack what this leader has stored.
                self.stored_blobs = blob_digests.filter(|_| !has_lost_objects);
                if let Some(progress) = progress {
                    self.maintenance = Maintenance::new(now, progress);
                }
                if has_lost_objects {
                    tracing::error!(group = %store.get_group(), "the archive has lost objects; the backup continues from a new checkpoint");
                    let progress = self.maintenance.get_progress().clone().forget_reads();
                    (self.maintenance, self.due_at) = (Maintenance::new(now, progress), now);
                }
                self.is_run_broken =
                    has_lost_objects || (self.is_run_broken && end.header == self.last_batch);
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
                // A cut-off majority writes too, until it reads a batch of this leader.
                if end.header.is_some_and(|batch| batch.override_count < tick.override_count) {
                    self.due_at = self.due_at.min(self.started_at + MIN_BATCH_INTERVAL);
                }
                if store.get_group() == GroupId::METADATA {
                    tick.node.lock_state().health.metadata_batch =
                        end.header.map(BatchHeader::get_id);
                }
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
        tick: &BackupTick<'_>,
        store: &GroupStore,
        buffer: &EntryBuffer,
        ChainEnd { batch_count: number, header: previous }: ChainEnd,
    ) {
        let (now, node, start) = (tick.now.monotonic, tick.node.clone(), tick.get_history_start());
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
        let continuation = (previous
            .filter(|batch| batch.number + 1 == number && !self.is_run_broken))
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
        let mut header = BatchHeader::new(number, previous, continues_run, last, checkpoint);
        header.override_count = tick.override_count;
        let first_id = header.history_ids.map(|[first_id, _]| first_id);
        header.history_ids = start.id.map(|id| [first_id.unwrap_or(id), id]);
        header.common_end = node.lock_state().common_period.get_end();
        header.record_cluster_time(tick.cluster_time, latest.time.max(tick.clock_time));
        self.maintenance.record_entries(entries.iter().map(StampedEntry::get_size_bytes).sum());
        // Otherwise the node's probe suffices.
        let verifies_sharing = previous.is_none_or(|batch| batch.time < self.requested_time)
            || node.lock_state().health.failure_seconds.is_some();
        let blob_digests = tick.blob_digests.clone();
        let stored_blobs = self.stored_blobs.as_deref().unwrap_or_default();
        let is_new = |digest: &Digest| stored_blobs.binary_search(digest).is_err();
        let new_blobs = Vec::from_iter(blob_digests.iter().copied().filter(is_new));
        self.job = Some(JobContext::spawn_job(store, move |context| {
            let (chain, object) = (context.get_chain(), encode_batch(&header, &entries));
            drop(entries);
            // A bucket is the same for all groups, so one of them pays for the request.
            let storage = context.get_storage();
            if chain.group == GroupId::METADATA || storage.has_mounted_archive() {
                storage.verify_archive()?;
            }
            if verifies_sharing {
                node.verify_shared_archive(storage)?;
            }
            // The archive can be replaced by an older copy at any time. The check before the upload
            // is free in a directory, and keeps this header from claiming the lost period.
            let has_previous = || match previous.filter(|_| continues_run) {
                Some(batch) => chain.archive.has_object(&chain.get_batch_name(batch.number)),
                None => Ok(true),
            };
            // A volume with the backup of another history can have a batch of the same number.
            let is_replaced = || match previous.filter(|_| storage.has_mounted_archive()) {
                Some(batch) => (chain.read_header(batch.number))
                    .map(|stored| stored.is_some_and(|stored| stored != batch)),
                None => Ok(false),
            };
            // No predecessor identifies the volume of a new run.
            if storage.has_mounted_archive() && !continues_run {
                chain.find_end_from(0, start)?;
            }
            let insert_batch = || {
                node.store_blobs((chain.archive, storage), &new_blobs)?;
                chain.archive.insert_object(&chain.get_batch_name(number), object)
            };
            if (storage.has_mounted_archive() && !has_previous()?)
                || is_replaced()?
                || !insert_batch()?
            {
                storage.verify_archive()?;
                return read_end(context, previous, start);
            }
            // After refused reads, a new run can have taken a number that has expired.
            let has_lost_objects = match continues_run {
                true => !has_previous()? || is_replaced()?,
                false => chain.read_index()?.is_some_and(|index| index.recent_batch > number),
            };
            if has_lost_objects
                && (chain.delete_late_batch(number)?
                    || (storage.has_mounted_archive()
                        && chain.delete_misplaced_batch(number, start)?))
            {
                return read_end(context, previous, start);
            }
            let end = match has_lost_objects {
                true => storage
                    .verify_archive()
                    .and_then(|()| chain.find_end_from(number + 1, start))?,
                false => ChainEnd { batch_count: number + 1, header: Some(header) },
            };
            Ok(JobOutput {
                end,
                inherited_bytes: None,
                has_lost_objects,
                blob_digests: Some(blob_digests),
                progress: None,
            })
        }));
    }
}

/// Finds the end of the chain, for a leader that has last seen the batch `known`. Blocks.
fn read_end(
    context: &JobContext,
    known: Option<BatchHeader>,
    start: HistoryStart,
) -> Result<JobOutput, StorageError> {
    let chain = context.get_chain();
    let end = chain.find_end_from(known.map_or(0, |batch| batch.number + 1), start)?;
    let has_lost_objects = match end.header {
        last if last == known => false,
        Some(last) if known.is_none_or(|batch| batch.number < last.number) => {
            chain.is_run_broken(last)?
        }
        _ => true,
    };
    // A restore increases `override_count`, which also shows on a node without `[restore]`.
    let may_inherit = context.get_storage().get_sources().is_some() || start.override_count > 0;
    let inherited_bytes = if may_inherit { chain.measure_inherited_bytes(end)? } else { None };
    Ok(JobOutput { end, inherited_bytes, has_lost_objects, blob_digests: None, progress: None })
}
