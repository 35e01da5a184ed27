//! Trims on a disk that has no space for their base.

use std::sync::{Arc, atomic::Ordering};

use rand::RngExt;
use tailfold_protocol::{GroupId, version::FormatVersion};
use tailfold_storage::{
    Storage,
    fs::{FileSystem, MemoryFileSystem},
    inspect_store,
};

use crate::{
    SHORT_HORIZON,
    check::check_replica,
    model::Model,
    replica::{DIRECTORY, MemoryArchive, Replica, create_config},
};

const FREE_BYTES: u64 = 40 << 10;

fn sum_segment_bytes(replica: &Replica) -> u64 {
    replica.list_files("segment").iter().map(|(_, size_bytes)| size_bytes).sum()
}

fn count_bases(replica: &Replica) -> usize {
    let report =
        inspect_store(replica.disk.clone(), DIRECTORY.as_ref(), GroupId(7), false, drop).unwrap();
    report.files.iter().filter(|file| file.description.contains("base")).count()
}

#[test]
fn frees_expired_records_although_the_kept_ones_exceed_the_free_space() {
    for seed in 0..2 {
        let mut model = Model::new(seed, 200, 100 * SHORT_HORIZON);
        model.version = FormatVersion::V4;
        model.append_random_entries(3_000);
        model.append_seal(std::time::Duration::ZERO);
        let [mut replica, mut unlimited] = [(); 2].map(|()| Replica::new(None));
        replica.follow_log(&model);
        let initial_bytes = sum_segment_bytes(&replica);
        model.append_seal(1_000 * SHORT_HORIZON);
        unlimited.follow_log(&model);
        let kept_bytes = sum_segment_bytes(&unlimited);
        assert!(kept_bytes > FREE_BYTES, "kept_bytes={kept_bytes}");

        replica.disk.set_capacity_bytes(Some(replica.disk.get_used_bytes() + FREE_BYTES));
        replica.apply_log(&model);
        for step in 0..3_000 {
            replica.run_job().unwrap();
            if step % 500 == 100 {
                check_replica(&replica, &model).unwrap();
            }
        }
        let final_bytes = sum_segment_bytes(&replica);
        assert!(
            final_bytes < initial_bytes.midpoint(kept_bytes),
            "initial_bytes={initial_bytes}, kept_bytes={kept_bytes}, final_bytes={final_bytes}"
        );
        replica.disk.set_capacity_bytes(None);
        replica.reopen().unwrap();
        replica.follow_log(&model);
        assert_eq!(replica.list_files("segment").len(), 1);
        check_replica(&replica, &model).unwrap();
    }
}

#[test]
fn keeps_every_answer_through_restarts_and_transfers_while_trims_lack_space() {
    let mut base_count = 0;
    for seed in 0..4 {
        let mut model = Model::new(seed, if seed % 2 == 0 { 12 } else { 60 }, SHORT_HORIZON);
        model.version = FormatVersion::V4;
        let [mut replica, mut peer] = [(); 2].map(|()| Replica::new(None));
        for _ in 0..12 {
            model.append_random_entries(200);
            let duration = SHORT_HORIZON * model.random.random_range(0..2);
            model.append_seal(duration);
            replica.disk.set_capacity_bytes(None);
            replica.apply_log(&model);
            replica.store.flush_checkpoints().unwrap();
            let free_bytes = model.random.random_range(0..FREE_BYTES);
            replica.disk.set_capacity_bytes(Some(replica.disk.get_used_bytes() + free_bytes));
            for _ in 0..model.random.random_range(0..300) {
                replica.run_job().unwrap();
            }
            check_replica(&replica, &model).unwrap();
            base_count = base_count.max(count_bases(&replica));
            match model.random.random_range(0..3) {
                0 => replica.reopen().unwrap(),
                1 if replica.store.get_durable_index() > peer.store.get_durable_index() => {
                    peer.install_from(&replica);
                    peer.follow_log(&model);
                    check_replica(&peer, &model).unwrap();
                }
                _ => {}
            }
        }
    }
    assert!(base_count > 1, "no trim lacked space");
}

/// Returns a replica whose history has expired on a full disk. An outage of the archive has kept the
/// last `local_entry_count` entries on that disk.
fn expire_archived_history(version: FormatVersion, local_entry_count: usize) -> (Model, Replica) {
    let archive = Arc::<MemoryArchive>::default();
    let mut replica = Replica::new(Some(archive.clone()));
    let mut model = Model::new(0, 200, 100 * SHORT_HORIZON);
    model.version = version;
    for (entry_count, is_down) in [(1_500, false), (local_entry_count, true)] {
        archive.is_down.store(is_down, Ordering::Relaxed);
        model.append_random_entries(entry_count);
        model.append_seal(SHORT_HORIZON);
        replica.follow_log(&model);
    }
    assert!(!replica.list_files("stub").is_empty());
    model.append_seal(1_000 * SHORT_HORIZON);
    replica.disk.set_capacity_bytes(Some(replica.disk.get_used_bytes() + FREE_BYTES));
    replica.apply_log(&model);
    archive.is_down.store(false, Ordering::Relaxed);
    for _ in 0..3_000 {
        replica.run_job().unwrap();
    }
    check_replica(&replica, &model).unwrap();
    (model, replica)
}

#[test]
fn makes_space_for_a_trim_of_archived_segments_by_archiving_the_local_ones() {
    for version in [FormatVersion::V3, FormatVersion::V4] {
        let (model, mut replica) = expire_archived_history(version, 4_000);
        assert_eq!((count_bases(&replica), replica.list_files("stub").len()), (1, 0));
        assert!(sum_segment_bytes(&replica) > FREE_BYTES);
        replica.reopen().unwrap();
        replica.apply_log(&model);
        check_replica(&replica, &model).unwrap();
    }
}

#[test]
#[should_panic(expected = "the trim has not run")]
fn trims_archived_segments_on_a_disk_that_is_full_of_stubs() {
    let (_, replica) = expire_archived_history(FormatVersion::V4, 0);
    assert!(replica.list_files("stub").is_empty(), "the trim has not run");
}

#[test]
fn frees_expired_records_on_a_disk_without_a_free_byte() {
    let create_storage = |disk: Arc<MemoryFileSystem>| {
        Storage::new(create_config(), disk).with_space_reserve("/reserve".into(), 2 * FREE_BYTES)
    };
    let mut replica = Replica::with_storage(create_storage);
    replica.disk.create_directory("/".as_ref()).unwrap();
    replica.store.get_storage().allocate_space_reserve(0).unwrap();
    let mut model = Model::new(0, 12, 100 * SHORT_HORIZON);
    model.version = FormatVersion::V4;
    model.append_random_entries(3_000);
    model.append_seal(std::time::Duration::ZERO);
    replica.follow_log(&model);
    let initial_bytes = sum_segment_bytes(&replica);
    replica.disk.set_capacity_bytes(Some(replica.disk.get_used_bytes()));
    model.append_seal(1_000 * SHORT_HORIZON);
    replica.apply_log(&model);
    for _ in 0..3_000 {
        replica.run_job().unwrap();
    }
    let final_bytes = sum_segment_bytes(&replica);
    assert!(
        final_bytes < initial_bytes / 2,
        "initial_bytes={initial_bytes}, final_bytes={final_bytes}"
    );
    check_replica(&replica, &model).unwrap();
}
