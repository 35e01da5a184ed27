//! Keeps a replica from deleting an archived segment that a retained checkpoint names.
//!
//! A segment expires before any replica trims it. So a checkpoint that names it either precedes its
//! `delete_at`, or is from a leader that had not yet trimmed the expired segment. That leader pins it.

use std::collections::{BTreeMap, BTreeSet};

use tailfold_storage::{DurableCheckpoint, ExpiredObject, StorageError};

use crate::{
    chain::Chain,
    checkpoint::{FileObject, is_owned_by_backup},
    object::{ObjectRequests, skip_damage},
};

/// The number of the last checkpoint that names each expired segment, by object name.
type Pins = BTreeMap<String, u64>;

impl Chain<'_> {
    fn get_pins_name(&self) -> String {
        self.get_name(format_args!("pins"))
    }

    /// Pins each segment among `objects` of checkpoint `number` that has expired or is trimmed, and
    /// drops the pins before `first_number`.
    pub(crate) fn pin_expired_segments(
        &self,
        checkpoint: &DurableCheckpoint,
        objects: &[FileObject],
        number: u64,
        first_number: u64,
    ) -> Result<(), StorageError> {
        let unexpired = checkpoint.list_segment_objects().filter(|segment| !segment.is_expired);
        let unexpired_names: BTreeSet<_> = unexpired.map(|segment| segment.name).collect();
        let expired: Vec<_> = (objects.iter())
            .filter(|object| {
                !is_owned_by_backup(&object.name) && !unexpired_names.contains(&object.name)
            })
            .collect();
        if expired.is_empty() {
            return Ok(());
        }
        self.archive.update_value(&self.get_pins_name(), |stored: Option<Pins>| {
            let mut pins = stored.unwrap_or_default();
            pins.retain(|_, last_number| *last_number >= first_number);
            for segment in &expired {
                let last_number = pins.entry(segment.name.clone()).or_default();
                *last_number = number.max(*last_number);
            }
            Ok(pins)
        })
    }

    /// Removes from `objects` those that a retained checkpoint can name.
    pub(crate) fn retain_deletable_objects(
        &self,
        objects: &mut Vec<ExpiredObject>,
    ) -> Result<(), StorageError> {
        // Only an index shows that a checkpoint has expired. One that seems missing can be refused.
        let index = self.read_index()?.unwrap_or_default();
        objects.retain(|object| object.delete_at <= index.get_start_time());
        if !objects.is_empty() {
            let pins = self.read_pins()?;
            objects.retain(|object| {
                pins.get(&object.name).is_none_or(|last| *last < index.get_first_checkpoint())
            });
        }
        Ok(())
    }

    /// A refused object can seem missing. Its conditional creation then fails.
    fn read_pins(&self) -> Result<Pins, StorageError> {
        let name = self.get_pins_name();
        if let Some(pins) = skip_damage(self.archive.fetch_value(&name))? {
            return Ok(pins);
        }
        self.archive.update_value(&name, |stored: Option<Pins>| Ok(stored.unwrap_or_default()))?;
        self.archive.fetch_value(&name)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tailfold_protocol::{
        GroupId, InputOffset, LogIndex, Timestamp, WorkloadIndex, records::InputRecord,
    };

    use tailfold_storage::{
        Checkpoint, GroupStore, ManualExecutor, MemoryArchive, Storage, StoreConfig,
        fs::MemoryFileSystem,
    };

    use super::*;
    use crate::{
        batch::CheckpointRef,
        chain::Index,
        checkpoint::{CheckpointUpload, StoredCheckpoint, sum_inherited_bytes},
        object::encode_frame,
    };

    /// Returns the checkpoints of a store that is empty, whose final segment has expired, and that has
    /// trimmed it.
    fn create_checkpoints() -> [DurableCheckpoint; 3] {
        create_checkpoints_in(Storage::new(
            StoreConfig::default(),
            Arc::new(MemoryFileSystem::new()),
        ))
    }

    fn create_checkpoints_in(storage: Storage) -> [DurableCheckpoint; 3] {
        let (path, executor) = ("/shard".as_ref(), ManualExecutor::new());
        let (mut store, _) =
            GroupStore::open(&storage, path, GroupId(0), executor.clone(), 0, &mut |_, _| Ok(()))
                .unwrap();
        let empty = store.get_durable_checkpoint();
        let (offset, timestamp, cause) = (InputOffset(0), Timestamp(0), Default::default());
        store.append_input(WorkloadIndex(0), &InputRecord { offset, timestamp, data: b"", cause });
        store.seal(Checkpoint { index: LogIndex(1), ..Checkpoint::default() });
        store.set_times(Timestamp(1 << 60), Timestamp(0), Timestamp(0));
        let run_jobs = |store: &mut GroupStore| {
            while store.poll(Default::default()).is_ok()
                && let Some((_, job)) = executor.take_job()
            {
                job();
            }
        };
        run_jobs(&mut store);
        store.set_times(Timestamp(1 << 60), Timestamp(1), Timestamp(0));
        store.seal(Checkpoint { index: LogIndex(2), ..Checkpoint::default() });
        store.flush_checkpoints().unwrap();
        let expired = store.get_durable_checkpoint();
        run_jobs(&mut store);
        [empty, expired, store.get_durable_checkpoint()]
    }

    fn upload_checkpoint(chain: Chain<'_>, checkpoint: &DurableCheckpoint) -> Vec<FileObject> {
        try_upload_checkpoint(chain, checkpoint).unwrap()
    }

    fn try_upload_checkpoint(
        chain: Chain<'_>,
        checkpoint: &DurableCheckpoint,
    ) -> Result<Vec<FileObject>, StorageError> {
        let guard = Arc::new(());
        let upload = CheckpointUpload {
            chain,
            checkpoint,
            published: None,
            has_checked_files: false,
            copied_names: &Default::default(),
            guard: &Arc::downgrade(&guard),
        };
        Ok(upload.upload_checkpoint()?.1)
    }

    #[test]
    fn refuses_a_checkpoint_whose_expired_segment_a_peer_has_deleted() {
        let config = StoreConfig { archive_after: Default::default(), ..StoreConfig::default() };
        let archive = Arc::new(MemoryArchive::default());
        let storage = Storage::new(config, Arc::new(MemoryFileSystem::new()));
        let [_, lagging, trimmed] = create_checkpoints_in(storage.with_archive(archive.clone()));
        let chain = Chain { archive: &*archive, group: GroupId(0) };
        let segment = lagging.list_segment_objects().next().unwrap();
        assert!(segment.is_archived && segment.is_expired);
        upload_checkpoint(chain, &lagging);
        chain.archive.remove_object(&segment.name).unwrap();
        let error = try_upload_checkpoint(chain, &lagging).unwrap_err();
        assert!(error.to_string().contains(&segment.name), "{error}");
        upload_checkpoint(chain, &trimmed);
    }

    #[test]
    fn one_failed_request_does_not_discard_a_checkpoint() {
        let ([.., trimmed], archive) = (create_checkpoints(), MemoryArchive::default());
        let chain = Chain { archive: &archive, group: GroupId(0) };
        *archive.failing_upload_count.lock() = 1;
        let objects = upload_checkpoint(chain, &trimmed);
        assert_eq!(*archive.failing_upload_count.lock(), 0);
        assert!(objects.iter().all(|object| chain.archive.has_object(&object.name).unwrap()));
    }

    #[test]
    fn a_base_segment_does_not_share_the_object_of_an_equal_trimmed_segment() {
        let ([_, expired, trimmed], archive) = (create_checkpoints(), MemoryArchive::default());
        let chain = Chain { archive: &archive, group: GroupId(0) };
        let [segment, base] =
            [expired, trimmed].map(|checkpoint| upload_checkpoint(chain, &checkpoint).remove(0));
        assert!(segment.hash == base.hash && !is_owned_by_backup(&segment.name));
        assert!(is_owned_by_backup(&base.name), "the store deletes {}", base.name);
        assert!(chain.archive.has_object(&base.name).unwrap());
    }

    #[test]
    fn lists_and_pins_an_inherited_segment_that_was_trimmed_before_its_copy() {
        let ([trimmed, ..], archive) = (create_checkpoints(), MemoryArchive::default());
        let (chain, name) = (Chain { archive: &archive, group: GroupId(0) }, "shard-0/a.segment");
        let objects =
            vec![FileObject { name: name.into(), size_bytes: 1, hash: 1, is_inherited: true }];
        let first = encode_frame(&StoredCheckpoint { objects, ..StoredCheckpoint::default() });
        chain.archive.insert_object(&chain.get_checkpoint_name(0), first).unwrap();
        assert_eq!(sum_inherited_bytes(&upload_checkpoint(chain, &trimmed)), 1);

        let oldest_checkpoint =
            Some(CheckpointRef { number: 1, time: Timestamp(3), first_batch: 0 });
        chain.write_index(&Index { oldest_checkpoint, ..Index::default() }).unwrap();
        let mut objects = vec![ExpiredObject { name: name.into(), delete_at: Timestamp(2) }];
        chain.retain_deletable_objects(&mut objects).unwrap();
        assert!(objects.is_empty());
    }

    #[test]
    fn keeps_a_pinned_segment_while_the_pins_are_refused() {
        let ([trimmed, lagging, _], archive) = (create_checkpoints(), MemoryArchive::default());
        let chain = Chain { archive: &archive, group: GroupId(0) };
        upload_checkpoint(chain, &trimmed);
        upload_checkpoint(chain, &lagging);
        let oldest_checkpoint =
            Some(CheckpointRef { number: 1, time: Timestamp(3), first_batch: 0 });
        chain.write_index(&Index { oldest_checkpoint, ..Index::default() }).unwrap();
        let name = lagging.list_segment_objects().next().unwrap().name;
        let mut objects = vec![ExpiredObject { name, delete_at: Timestamp(2) }];
        *archive.refused_names.lock() = Some([chain.get_pins_name()].into());
        let result = chain.retain_deletable_objects(&mut objects);
        assert!(result.is_err() || objects.is_empty(), "the pinned segment is deletable");
        *archive.refused_names.lock() = None;
        chain.retain_deletable_objects(&mut objects).unwrap();
        assert!(objects.is_empty());
    }

    #[test]
    fn keeps_an_expired_segment_until_the_last_checkpoint_that_names_it_expires() {
        let [trimmed, lagging, _] = create_checkpoints();
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        let name = lagging.list_segment_objects().next().unwrap().name;
        let is_deletable = || {
            let mut objects = vec![ExpiredObject { name: name.clone(), delete_at: Timestamp(2) }];
            chain.retain_deletable_objects(&mut objects).unwrap();
            !objects.is_empty()
        };
        assert!(!is_deletable());
        for number in 0..30 {
            upload_checkpoint(chain, if number == 10 { &lagging } else { &trimmed });
        }
        assert!(chain.archive.has_object(&name).unwrap() && !is_deletable());
        for number in 1..30 {
            let oldest_checkpoint =
                Some(CheckpointRef { number, time: Timestamp(3), first_batch: 0 });
            chain.write_index(&Index { oldest_checkpoint, ..Index::default() }).unwrap();
            assert_eq!(is_deletable(), number > 10, "number={number}");
        }
    }
}
