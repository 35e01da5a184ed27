//! Starts the jobs that move held segments to the archive, and that remove released workloads from them.

use std::sync::Arc;

use tailfold_protocol::{legal_hold::HoldStarts, machine::JobClass};

use super::{
    GroupStore,
    jobs::{Completion, Task},
};
use crate::{
    StorageError,
    archive::archive_segment,
    segment::{Segment, Stage, remove_released_workloads},
};

/// A held segment below this fraction of a final one stays local, because its stub would save little.
const MIN_ARCHIVED_SIZE_DIVISOR: u64 = 128;

impl GroupStore {
    /// Call at apply. No hold that is new may start before the horizon of [`Self::set_times`].
    pub fn set_holds(&mut self, holds: Arc<HoldStarts>) {
        self.holds = holds;
        self.scheduler.request_scheduling();
    }

    /// Returns the local held segments that move to the archive.
    fn list_unarchived_held(&self) -> impl Iterator<Item = &Segment> {
        let storage = &self.directory.storage;
        let min_bytes = storage.config.final_segment_size_bytes / MIN_ARCHIVED_SIZE_DIVISOR;
        let held = self.manifest.held_segments.iter().take_while(|_| storage.archive.is_some());
        held.filter(move |segment| segment.stage == Stage::Final && segment.raw_bytes >= min_bytes)
    }

    /// Returns how many bytes of held segments a job may still add to the disk before the earlier ones
    /// have moved to the archive. A shorter horizon would otherwise copy a held application's history
    /// from the archive faster than it returns there.
    pub(super) fn compute_held_budget(&self) -> u64 {
        const BUDGET_SEGMENT_COUNT: u64 = 8;
        let final_bytes = self.directory.storage.config.final_segment_size_bytes;
        let unarchived_bytes = self.list_unarchived_held().map(|segment| segment.raw_bytes).sum();
        final_bytes.saturating_mul(BUDGET_SEGMENT_COUNT).saturating_sub(unarchived_bytes)
    }

    pub(super) fn start_held_archival(&mut self) -> Option<()> {
        let segment = self.list_unarchived_held().next()?.clone();
        let (archive, manifest) = (self.directory.storage.archive.clone()?, self.manifest.clone());
        self.spawn_archive_job(Task::ArchiveHeld, move || {
            let archived = archive_segment(&*archive, &manifest, &segment)?;
            Ok(Box::new(move |store| store.replace_held_segments(vec![(segment, Some(archived))])))
        })
    }

    /// A replica that replays its log can have segments of holds that it has yet to apply. Those
    /// follow every release that it knows.
    ///
    /// Only the rewrite of an archived segment takes disk space, so the others need no budget. They
    /// would otherwise wait for an upload that their release makes unnecessary.
    pub(super) fn start_held_release(&mut self) -> Option<()> {
        let held = self.manifest.held_segments.iter();
        let mut held = held.filter(|held| held.precedes_release(self.holds.released_at)).peekable();
        held.peek()?;
        let mut budget_bytes = self.compute_held_budget();
        let mut held = held.filter(|held| budget_bytes > 0 || !held.is_archived()).peekable();
        held.peek()?;
        let (segments, read_rules) = (Vec::from_iter(held.cloned()), self.prepare_rule_read()?);
        let is_remote = segments.iter().any(|held| held.is_archived() || held.file.is_remote());
        let job = move || -> Result<Completion, StorageError> {
            let (rules, mut replacements) = (read_rules()?, Vec::new());
            for segment in segments {
                if budget_bytes == 0 && segment.is_archived() {
                    continue;
                }
                let kept = remove_released_workloads(&segment, &rules)?;
                let fetched =
                    kept.as_ref().filter(|kept| segment.is_archived() && !kept.is_archived());
                budget_bytes = budget_bytes.saturating_sub(fetched.map_or(0, |new| new.raw_bytes));
                replacements.push((segment, kept));
            }
            Ok(Box::new(move |store| store.replace_held_segments(replacements)))
        };
        if is_remote {
            return self.spawn_archive_job(Task::ReleaseHeld, job);
        }
        self.scheduler.spawn_job(Task::ReleaseHeld, JobClass::Maintenance, job);
        Some(())
    }

    /// Skips each segment that another job or a transfer has replaced.
    fn replace_held_segments(&mut self, replacements: Vec<(Segment, Option<Segment>)>) {
        let storage = &self.directory.storage;
        let has_archive = storage.archive.is_some();
        let delete_at = self.times.shard_time.saturating_add(storage.config.archive_deletion_delay);
        self.edit_manifest(|manifest| {
            for (previous, replacement) in replacements {
                let held = &mut manifest.held_segments;
                let Some(index) = held.iter().position(|held| held.file.id == previous.file.id)
                else {
                    continue;
                };
                // Another replica can have archived a segment that this one holds locally.
                if has_archive
                    && matches!(previous.stage, Stage::Final | Stage::Archived(_))
                    && replacement.as_ref().is_none_or(|new| new.get_hash() != previous.get_hash())
                {
                    manifest.expired_objects.push(previous.expire_object(delete_at));
                }
                held.splice(index..=index, replacement);
            }
        });
    }
}
