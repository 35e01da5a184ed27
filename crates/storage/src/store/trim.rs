//! Starts the jobs that drop the records before the audit horizon.
//!
//! A trim writes one new base before it deletes its inputs. If the disk has no space for that, the
//! inputs become bases as they are. Each is then compacted by itself, and they are joined once that
//! has freed space. An archived segment cannot become a base, so a trim that includes one waits while
//! the expired local segments move to the archive too.

use std::{collections::VecDeque, io::ErrorKind};

use tailfold_protocol::{
    LogIndex, legal_hold::HoldStarts, machine::JobClass, version::FormatVersion,
};

use super::{
    GroupStore,
    jobs::{Completion, Task},
    policy,
};
use crate::{
    StorageError,
    manifest::{ExpiredObject, Manifest},
    segment::{
        Segment, Stage, TrimRules, compact_base, copy_held_records, count_bases, trim_segments,
    },
};

#[derive(Default)]
pub(super) struct BaseCompaction {
    /// The file ids of the bases to compact.
    queue: VecDeque<u64>,
    /// Whether no compaction has freed space since the last trim that lacked it.
    is_join_postponed: bool,
    /// Whether the last trim lacked space, and its inputs could not become bases.
    pub should_archive_expired: bool,
    /// The file id of the last base that was searched for closed faults, and the index of those faults.
    last_fault_search: Option<(u64, LogIndex)>,
}

/// What a trim adds to the manifest apart from its base.
struct TrimResults {
    held_segments: Vec<Segment>,
    expired_objects: Vec<ExpiredObject>,
}

impl TrimResults {
    fn add_to(self, manifest: &mut Manifest) {
        manifest.held_segments.extend(self.held_segments);
        manifest.expired_objects.extend(self.expired_objects);
    }
}

fn is_disk_full(error: &StorageError) -> bool {
    matches!(error, StorageError::Io { source, .. }
        if matches!(source.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

impl GroupStore {
    pub(super) fn start_trim(&mut self) -> Option<()> {
        let storage = &self.directory.storage;
        let deletion_delay = storage.config.archive_deletion_delay;
        let delete_at = self.times.shard_time.saturating_add(deletion_delay);
        // A peer can trim a segment as soon as it expires, and then deletes the shared object. So
        // a trim is deferred only until half of `deletion_delay` after the previous one.
        let can_defer = storage.archive.is_none()
            || (self.manifest.expired_objects.last())
                .is_some_and(|last| delete_at < last.delete_at.saturating_add(deletion_delay / 2));
        let (segments, compaction) = (&self.manifest.segments, &self.base_compaction);
        let base_count = count_bases(segments);
        let should_join =
            base_count > 1 && compaction.queue.is_empty() && !compaction.is_join_postponed;
        let Some(mut inputs) = policy::select_trim(segments, &self.times, can_defer)
            .or(should_join.then(|| &segments[..base_count]))
            .map(<[Segment]>::to_vec)
        else {
            return self.start_base_compaction().or_else(|| self.start_closed_fault_removal());
        };
        let held_budget_bytes = Some(self.compute_held_budget()).filter(|bytes| *bytes > 0)?;
        let (read_rules, has_archive) = (self.prepare_rule_read()?, storage.archive.is_some());
        let is_remote = inputs.iter().any(Segment::is_archived)
            || self.manifest.workload_runs.iter().any(|run| run.file.is_remote());
        // Earlier releases read only one base.
        let can_convert = !is_remote && self.manifest.version >= FormatVersion::V4;
        // Release 0.2 would omit the tails of an unmerged segment from its stub.
        let can_archive = storage.archive.is_some()
            && self.manifest.version >= FormatVersion::V3
            && !compaction.should_archive_expired;
        let input_floors = self.input_floors.clone();
        let job = move || -> Result<Completion, StorageError> {
            let rules = read_rules()?;
            let mut results = None;
            let result = copy_held_records(&inputs, &rules, held_budget_bytes).and_then(
                |(held_segments, input_count)| {
                    inputs.truncate(input_count);
                    // Another replica can have archived a segment that this one holds locally.
                    let expired =
                        inputs.iter().filter(|input| has_archive && input.stage != Stage::Base);
                    let expired_objects =
                        expired.map(|input| input.expire_object(delete_at)).collect();
                    results = Some(TrimResults { held_segments, expired_objects });
                    trim_segments(&inputs, &rules.faults, &input_floors)
                },
            );
            if result.as_ref().is_err_and(is_disk_full) {
                inputs[0].file.get_directory().storage.release_space_reserve();
            }
            match (result, results) {
                (Err(error), Some(results)) if can_convert && is_disk_full(&error) => {
                    Ok(Box::new(move |store| store.convert_to_bases(&inputs, results)))
                }
                (Err(error), _) if can_archive && is_disk_full(&error) => Ok(Box::new(|store| {
                    store.base_compaction.should_archive_expired = true;
                    store
                        .scheduler
                        .delay_task(Task::Trim, store.directory.storage.config.retry_delay);
                })),
                (result, results) => {
                    let (base, results) = (result?, results.expect("they precede the base"));
                    Ok(Box::new(move |store| {
                        store.base_compaction.should_archive_expired = false;
                        store.replace_segments(&inputs, base, |manifest| results.add_to(manifest));
                    }))
                }
            }
        };
        if is_remote {
            return self.spawn_archive_job(Task::Trim, job);
        }
        self.scheduler.spawn_job(Task::Trim, JobClass::Maintenance, job);
        Some(())
    }

    /// Returns a function that reads the open faults of the latest checkpoint, and its workloads' holds.
    /// Returns `None` if the store has holds and cannot tell whose they are.
    pub(super) fn prepare_rule_read(
        &self,
    ) -> Option<impl FnOnce() -> Result<TrimRules, StorageError> + use<>> {
        let decoder = self.retention_decoder.filter(|_| self.manifest.version >= FormatVersion::V4);
        let (runs, holds) = (self.manifest.workload_runs.clone(), self.holds.clone());
        // An earlier manifest cannot list held segments.
        let can_hold = decoder.is_some() && self.manifest.version >= FormatVersion::V5;
        (can_hold || *holds == HoldStarts::default()).then_some(move || {
            decoder.map_or(Ok(TrimRules::default()), |decoder| {
                TrimRules::read_all(&runs, decoder, &holds)
            })
        })
    }

    /// Trims `inputs` in the manifest alone, and queues their compaction.
    fn convert_to_bases(&mut self, inputs: &[Segment], results: TrimResults) {
        // The partial file is deleted meanwhile.
        self.scheduler.delay_task(Task::Trim, self.directory.storage.config.retry_delay);
        let Some(range) = self.find_segments(inputs) else { return };
        let queue = inputs.iter().map(|segment| segment.file.id).collect();
        self.base_compaction =
            BaseCompaction { queue, is_join_postponed: true, ..Default::default() };
        self.edit_manifest(|manifest| {
            manifest.segments.splice(range, inputs.iter().map(Segment::convert_to_base));
            results.add_to(manifest);
        });
    }

    /// Drops the records of closed faults from a base that no segment follows, and so no trim either.
    fn start_closed_fault_removal(&mut self) -> Option<()> {
        let Manifest { segments, workload_runs, version, .. } = &*self.manifest;
        let [base] = &segments[..] else { return None };
        let search = Some((base.file.id, workload_runs.last()?.last_index));
        if base.stage != Stage::Base
            || *version < FormatVersion::V5
            || self.base_compaction.last_fault_search == search
            || self.manifest.list_files().any(|file| file.is_remote())
        {
            return None;
        }
        let (inputs, input_floors) = ([base.clone()], self.input_floors.clone());
        let read_rules = self.prepare_rule_read()?;
        self.scheduler.spawn_job(Task::Trim, JobClass::Maintenance, move || {
            let (output_count, mut trimmed) = (inputs[0].count_outputs()?, None);
            if output_count > 0 {
                let faults = read_rules()?.faults;
                if (faults.list_rejections(&inputs)?.len() as u64) < output_count {
                    trimmed = Some(trim_segments(&inputs, &faults, &input_floors)?);
                }
            }
            Ok(Box::new(move |store| {
                store.base_compaction.last_fault_search = search;
                if let Some(base) = trimmed {
                    store.replace_segments(&inputs, base, |_| ());
                }
            }))
        });
        Some(())
    }

    fn start_base_compaction(&mut self) -> Option<()> {
        let bases = &self.manifest.segments[..count_bases(&self.manifest.segments)];
        let find_base = |file_id| bases.iter().position(|base| base.file.id == file_id);
        let queue = &mut self.base_compaction.queue;
        queue.retain(|file_id| find_base(*file_id).is_some());
        let file_id = queue.pop_front()?;
        // After a failure, the other bases come first.
        queue.push_back(file_id);
        let (index, bases) = (find_base(file_id)?, bases.to_vec());
        let read_rules = self.prepare_rule_read()?;
        self.scheduler.spawn_job(Task::Trim, JobClass::Maintenance, move || {
            let compacted = compact_base(&bases, index, &read_rules()?.faults);
            if compacted.as_ref().is_err_and(is_disk_full) {
                bases[index].file.get_directory().storage.release_space_reserve();
            }
            let compacted = compacted?;
            Ok(Box::new(move |store| {
                let compaction = &mut store.base_compaction;
                compaction.queue.retain(|other| *other != file_id);
                if let Some(compacted) = compacted {
                    compaction.is_join_postponed &=
                        2 * compacted.file.size_bytes > bases[index].file.size_bytes;
                    // The selection depends on every base.
                    if store.find_segments(&bases).is_some() {
                        store.replace_segments(&bases[index..=index], compacted, |_| ());
                    }
                }
            }))
        });
        Some(())
    }
}
