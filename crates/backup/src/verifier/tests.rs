use std::sync::Arc;

use bytes::Bytes;
use tailfold_protocol::{GroupId, Timestamp};
use tailfold_storage::{
    GroupStore, ManualExecutor, MemoryArchive, Storage, StoreConfig, fs::MemoryFileSystem,
};
use xxhash_rust::xxh3::xxh3_128;

use super::*;
use crate::{
    batch::{CheckpointRef, encode_batch},
    checkpoint::StoredCheckpoint,
    object::encode_frame,
    progress::CheckProgress,
    reader::ReadAmount,
};

/// The objects of each checkpoint. Batch N names checkpoint N / 2.
const OBJECT_NAMES: [&[&str]; 4] = [
    &["shard-0/1", "backup/a", "backup/b"],
    &["shard-0/1", "shard-0/2", "backup/b", "backup/c"],
    &["shard-0/1", "shard-0/2", "shard-0/3", "backup/c", "backup/d"],
    &["shard-0/2", "shard-0/3", "backup/d", "backup/e"],
];
/// The pass starts at this batch.
const LAST_BATCH: u64 = 5;

fn build_checkpoint(number: u64) -> CheckpointRef {
    CheckpointRef { number, time: Timestamp(0), first_batch: 2 * number }
}

fn build_header(number: u64) -> BatchHeader {
    BatchHeader { number, checkpoint: Some(build_checkpoint(number / 2)), ..BatchHeader::default() }
}

fn create_archive() -> MemoryArchive {
    let archive = MemoryArchive::default();
    let chain = Chain { archive: &archive, group: GroupId(0) };
    let insert = |name: String, content| drop(archive.objects.lock().insert(name, content));
    for (number, names) in (0..).zip(OBJECT_NAMES) {
        let create_object = |name: &&str| {
            // One object has two pieces.
            let content = Bytes::from(name.repeat(if *name == "shard-0/2" { 500_000 } else { 1 }));
            let (size_bytes, hash) = (content.len() as u64, xxh3_128(&content));
            insert((*name).into(), content);
            FileObject { name: (*name).into(), size_bytes, hash, is_inherited: false }
        };
        let objects = names.iter().map(create_object).collect();
        let checkpoint = StoredCheckpoint { manifest: Bytes::new(), objects };
        insert(chain.get_checkpoint_name(number), encode_frame(&checkpoint));
    }
    (0..8).for_each(|number| {
        insert(chain.get_batch_name(number), encode_batch(&build_header(number), &[]))
    });
    chain.write_index(&Index::default()).unwrap();
    archive
}

/// Runs a job of `request_count` requests on a new leader. Returns whether the pass is complete.
fn run_job(
    archive: &MemoryArchive,
    index: &Index,
    position: &mut PassPosition,
    request_count: usize,
) -> Result<bool, StorageError> {
    let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()));
    let (path, group, executor) = ("/shard".as_ref(), GroupId(0), ManualExecutor::new());
    let (store, _) = GroupStore::open(&storage, path, group, executor, 0, &mut |_, _| Ok(()))?;
    let (chain, checkpoint) = (Chain { archive, group }, &store.get_durable_checkpoint());
    let context = VerificationContext {
        chain,
        index,
        checkpoint,
        registration: None,
        shard_count: 1,
        blob_digests: &[],
    };
    let (limit, total) =
        (ReadAmount { request_count, size_bytes: u64::MAX }, ReadAmount::default());
    let mut reader = ObjectReader { chain, pacing: None, concurrency: 2, limit, total };
    let mut verifier = Verifier::new(position.clone());
    verifier.verify_objects(&context, &mut reader)?;
    chain.write_progress(&CheckProgress { pass: Some(verifier.position), ..Default::default() })?;
    *position = chain.read_progress(0)?.pass.unwrap();
    Ok(position.is_complete(index))
}

#[test]
fn a_pass_counts_each_object_once_and_finds_any_damage_with_a_new_leader_for_each_job() {
    // Two indexes, six batches, three checkpoints, three segments and four files.
    const OBJECT_COUNT: u64 = 18;
    for request_count in 3..8 {
        for damaged_name in OBJECT_NAMES[..3].concat().into_iter().map(Some).chain([None]) {
            let (archive, mut position) =
                (create_archive(), PassPosition::new(build_header(LAST_BATCH)));
            if let Some(name) = damaged_name {
                let mut content = archive.objects.lock()[name].to_vec();
                content[0] ^= 1;
                archive.objects.lock().insert(name.into(), content.into());
            }
            while !run_job(&archive, &Index::default(), &mut position, request_count).unwrap() {}
            let Verification { object_count, damaged_objects, .. } = position.result;
            let names = Vec::from_iter(damaged_objects.iter().map(|object| object.name.as_str()));
            assert_eq!((object_count, names), (OBJECT_COUNT, Vec::from_iter(damaged_name)));
        }
    }
}

#[test]
fn a_pass_reads_what_is_retained_if_its_checkpoints_expire_at_any_job() {
    for (job_count, oldest_number) in
        (0..6).flat_map(|count| [1, 2, 3].map(|number| (count, number)))
    {
        let (archive, mut position) =
            (create_archive(), PassPosition::new(build_header(LAST_BATCH)));
        for _ in 0..job_count {
            run_job(&archive, &Index::default(), &mut position, 3).unwrap();
        }
        let chain = Chain { archive: &archive, group: GroupId(0) };
        let oldest_checkpoint = Some(build_checkpoint(oldest_number));
        let mut index =
            chain.write_index(&Index { oldest_checkpoint, ..Index::default() }).unwrap();
        chain.delete_expired_objects(&mut index, &mut BTreeSet::new()).unwrap();
        while !run_job(&archive, &index, &mut position, 3).unwrap() {}
        assert_eq!(position.result.damaged_objects, []);
        let retained_names = OBJECT_NAMES[oldest_number as usize..].concat();
        for name in
            OBJECT_NAMES[..3].concat().into_iter().filter(|name| retained_names.contains(name))
        {
            assert!(archive.read_names.lock().contains(name), "{name}: job_count={job_count}");
        }
    }
}

#[test]
fn an_override_discards_the_stored_reads() {
    let archive = MemoryArchive::default();
    let chain = Chain { archive: &archive, group: GroupId(0) };
    let (pass, verification) = (Some(PassPosition::default()), Some(Verification::default()));
    chain
        .write_progress(&CheckProgress {
            override_count: 1,
            pass,
            verification,
            ..Default::default()
        })
        .unwrap();
    for (override_count, expected) in [(0, false), (1, true), (2, false)] {
        let progress = chain.read_progress(override_count).unwrap();
        assert_eq!([progress.pass.is_some(), progress.verification.is_some()], [expected; 2]);
    }
}

#[test]
fn a_deposed_leader_does_not_report_an_expired_object_as_damaged() {
    let archive = MemoryArchive::default();
    let oldest = CheckpointRef { number: 5, time: Timestamp(500), first_batch: 5 };
    let current = Index { oldest_checkpoint: Some(oldest), ..Index::default() };
    Chain { archive: &archive, group: GroupId(0) }.write_index(&current).unwrap();
    // The archive has no batch.
    for (index, number, is_damaged) in [(Index::default(), 4, false), (current, 5, true)] {
        let mut position = PassPosition::new(BatchHeader { number, ..BatchHeader::default() });
        let result = run_job(&archive, &index, &mut position, 1);
        let damaged_count = position.result.damaged_objects.len();
        assert_eq!((result.is_ok(), damaged_count), (is_damaged, is_damaged.into()));
    }
}
