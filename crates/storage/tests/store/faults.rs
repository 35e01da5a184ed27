//! Damaged files, full disks and failed syncs.

use std::{collections::BTreeSet, path::Path, time::Duration};

use proptest::prelude::*;
use rand::RngExt;
use rustix::io::Errno;
use tailfold_storage::{StorageError, fs::FileSystem};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    LONG_HORIZON, SHORT_HORIZON,
    check::check_replica,
    create_history,
    replica::{DIRECTORY, Replica},
};

fn find_corruption(replica: &mut Replica) -> Option<String> {
    (0..2000).find_map(|_| replica.run_job().ok().and_then(|_| replica.store.get_corruption()))
}

pub fn run_until_corruption(replica: &mut Replica) -> String {
    find_corruption(replica).expect("the scrub detects the damage")
}

#[test]
fn detects_and_repairs_a_flipped_bit_in_any_file() {
    let (mut model, peer) = create_history(LONG_HORIZON, 400, Replica::new(None));
    let (_, mut replica) = create_history(LONG_HORIZON, 400, Replica::new(None));
    let image = replica.disk.capture_image();
    let files = ["segment", "keys", "blob"].map(|extension| replica.list_files(extension));
    assert!(files.iter().all(|files| !files.is_empty()));
    model.append_random_entries(5);
    let (mut failed_read_count, mut repaired_paths) = (0, Vec::new());
    for (path, size_bytes) in files.iter().flatten().flat_map(|file| [file; 6]) {
        replica.disk.restore_image(&image);
        replica.disk.flip_bit(path, model.random.random_range(0..size_bytes * 8));
        replica.reopen().unwrap();
        replica.apply_log(&model);
        let read_error = check_replica(&replica, &model).err();
        if let Some(error) = &read_error {
            assert!(matches!(error, StorageError::Corrupt { .. }), "{error}");
            failed_read_count += 1;
        }
        let Some(corruption) = find_corruption(&mut replica) else {
            assert!(read_error.is_none(), "{read_error:?}");
            // A merge reads no padding, and can replace the file before the scrub reaches it.
            assert!(replica.disk.list_files().iter().all(|(other, _)| other != path), "{path:?}");
            check_replica(&replica, &model).unwrap();
            continue;
        };
        assert!(corruption.contains(path.to_str().unwrap()));

        let (import, _) = replica.fetch_checkpoint(&peer).unwrap();
        assert!(replica.store.repair_files(import));
        assert_eq!(replica.store.get_corruption(), None);
        check_replica(&replica, &model).unwrap();
        repaired_paths.push(path);
    }
    assert!(failed_read_count > 0);
    for (path, _) in files.iter().flatten() {
        assert!(repaired_paths.contains(&path), "no flipped bit of {path:?} was detected");
    }
}

#[test]
fn repairs_a_file_whose_inode_is_damaged() {
    let (model, peer) = create_history(LONG_HORIZON, 400, Replica::new(None));
    for errno in [Errno::BADMSG, Errno::UCLEAN] {
        let (_, mut replica) = create_history(LONG_HORIZON, 400, Replica::new(None));
        replica.reopen().unwrap();
        replica.disk.fail_path(&replica.list_files("segment")[0].0, errno.raw_os_error());
        let error = check_replica(&replica, &model).unwrap_err();
        assert!(matches!(error, StorageError::Corrupt { .. }), "{error}");
        run_until_corruption(&mut replica);
        let (import, _) = replica.fetch_checkpoint(&peer).unwrap();
        assert!(replica.store.repair_files(import));
        check_replica(&replica, &model).unwrap();
    }
}

#[test]
fn repairs_a_merged_file_from_the_unmerged_files_of_a_lagging_peer() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 400, Replica::new(None));
    let mut lagging = Replica::new(None);
    lagging.apply_log(&model);
    lagging.store.flush_checkpoints().unwrap();
    let old_files = replica.disk.list_files();
    model.append_random_entries(30);
    model.append_seal(Duration::ZERO);
    replica.follow_log(&model);
    let (image, mut blocking_extensions) = (replica.disk.capture_image(), BTreeSet::new());
    for extension in ["segment", "keys", "blob"] {
        replica.disk.restore_image(&image);
        for file in replica.list_files(extension).iter().filter(|file| old_files.contains(file)) {
            replica.disk.restore_image(&image);
            replica.reopen().unwrap();
            replica.disk.flip_bit(&file.0, 200);
            run_until_corruption(&mut replica);
            if lagging.fetch_checkpoint(&replica).is_err() {
                blocking_extensions.insert(extension);
            }
            assert!(replica.store.get_repair_index().unwrap() <= lagging.store.get_durable_index());
            let (import, _) = replica.fetch_checkpoint(&lagging).unwrap();
            assert!(replica.store.repair_files(import), "file={file:?}");
            assert_eq!(replica.store.get_corruption(), None);
            replica.run_until_idle();
            check_replica(&replica, &model).unwrap();
            lagging.fetch_checkpoint(&replica).unwrap();
        }
    }
    assert_eq!(blocking_extensions, ["keys", "segment"].into());
}

#[test]
fn reports_a_missing_file_and_refuses_a_repair_from_a_later_checkpoint() {
    let (_, peer) = create_history(LONG_HORIZON, 400, Replica::new(None));
    let (_, mut replica) = create_history(LONG_HORIZON, 300, Replica::new(None));
    replica.disk.remove_file(&replica.list_files("segment")[0].0).unwrap();
    replica.reopen().unwrap();
    assert!(replica.store.get_corruption().unwrap().contains("missing"));
    let (import, _) = replica.fetch_checkpoint(&peer).unwrap();
    assert!(!replica.store.repair_files(import));
}

#[test]
fn never_transfers_a_damaged_file() {
    let (_, mut sender) = create_history(LONG_HORIZON, 200, Replica::new(None));
    let receiver = Replica::new(None);
    let export = sender.store.export_checkpoint().unwrap();
    let mut import = receiver.store.begin_import(&export.encode_manifest()).unwrap();
    let tailfold_storage::ImportStep::WritePiece { piece, .. } = import.get_next_step() else {
        panic!("no piece is missing")
    };
    let mut data = export.read_piece(piece).unwrap().to_vec();
    data[100] ^= 1;
    assert!(matches!(import.write_piece(piece, &data), Err(StorageError::Corrupt { .. })));

    sender.disk.flip_bit(&sender.list_files("segment")[0].0, 999);
    assert!(matches!(receiver.fetch_checkpoint(&sender), Err(StorageError::Corrupt { .. })));
    sender.run_job().unwrap();
    assert!(sender.store.get_corruption().is_some());
}

#[test]
fn deletes_nothing_when_the_manifest_is_damaged_or_missing() {
    let (model, peer) = create_history(LONG_HORIZON, 300, Replica::new(None));
    let manifest_path = Path::new(DIRECTORY).join("manifest");
    for flipped_bit in [Some(0), Some(65), Some(200), Some(4096 * 8 - 100), None] {
        let (_, mut replica) = create_history(LONG_HORIZON, 300, Replica::new(None));
        match flipped_bit {
            Some(bit_offset) => replica.disk.flip_bit(&manifest_path, bit_offset),
            None => replica.disk.remove_file(&manifest_path).unwrap(),
        }
        let files = replica.disk.list_files();
        assert!(matches!(replica.reopen(), Err(StorageError::Corrupt { .. })));
        replica.reopen_empty();
        replica.run_until_idle();
        assert_eq!(replica.disk.list_files(), files);

        replica.install_from(&peer);
        replica.run_until_idle();
        let is_old = |file: &(_, _)| file.0 != manifest_path && files.contains(file);
        assert!(!replica.disk.list_files().iter().any(is_old));
        replica.reopen().unwrap();
        replica.run_until_idle();
        check_replica(&replica, &model).unwrap();
    }
}

#[test]
fn rewrites_a_manifest_that_is_damaged_while_running() {
    let (model, mut replica) = create_history(LONG_HORIZON, 200, Replica::new(None));
    replica.disk.flip_bit(&Path::new(DIRECTORY).join("manifest"), 300);
    for _ in 0..300 {
        replica.run_job().unwrap();
    }
    replica.reopen().unwrap();
    check_replica(&replica, &model).unwrap();
}

#[test]
fn stops_after_a_failed_sync() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 100, Replica::new(None));
    model.append_random_entries(10);
    model.append_seal(Duration::ZERO);
    replica.apply_log(&model);
    replica.disk.fail_next_sync();
    let error = (0..100).find_map(|_| replica.run_job().err()).unwrap();
    assert!(error.is_fatal(), "{error}");
    assert_eq!(replica.store.get_durable_index().0, 100);
}

#[test]
fn retries_on_a_full_disk_until_space_returns() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 200, Replica::new(None));
    replica.disk.set_capacity_bytes(Some(replica.disk.get_used_bytes() + 6000));
    model.append_random_entries(500);
    model.append_seal(Duration::ZERO);
    replica.follow_log(&model);
    assert!(replica.store.is_backlogged());
    check_replica(&replica, &model).unwrap();

    replica.disk.set_capacity_bytes(None);
    replica.run_until_idle();
    assert!(!replica.store.is_backlogged());
    replica.reopen().unwrap();
    check_replica(&replica, &model).unwrap();
}

#[test]
fn discards_the_jobs_of_a_dropped_store() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 200, Replica::new(None));
    model.append_random_entries(10);
    model.append_seal(Duration::ZERO);
    replica.apply_log(&model);
    replica.store.poll(Default::default()).unwrap();
    let old_executor = replica.executor.clone();
    replica.reopen().unwrap();
    let files = replica.disk.list_files();
    assert!(old_executor.run_all_jobs() > 0);
    assert_eq!(replica.disk.list_files(), files);
}

#[test]
fn decodes_mutated_manifests_without_panicking() {
    let (_, replica) = create_history(LONG_HORIZON, 300, Replica::new(None));
    let manifest = replica.store.export_checkpoint().unwrap().encode_manifest();
    let config = ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() };
    proptest!(config, |(index in 0..1200usize, mask in 1..=u8::MAX)| {
        let mut bytes = manifest.clone();
        bytes[index] ^= mask;
        let is_corrupt = matches!(replica.store.begin_import(&bytes), Err(StorageError::Corrupt { .. }));
        prop_assert!(is_corrupt);

        // With a matching checksum, the decoder itself sees the mutation.
        let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
        *checksum = xxh3_64(content).to_le_bytes();
        let result = replica.store.begin_import(&bytes).map(|import| import.get_next_step());
        let is_unsupported = matches!(result, Err(StorageError::UnsupportedVersion { .. }));
        prop_assert_eq!(is_unsupported, (8..12).contains(&index));
    });
}

#[test]
fn trims_unmerged_segments_on_a_nearly_full_disk() {
    let (mut model, mut replica) = create_history(SHORT_HORIZON, 300, Replica::new(None));
    model.append_seal(10 * SHORT_HORIZON);
    replica.apply_log(&model);
    for _ in 0..300 {
        // Less than any merge requires.
        replica.disk.set_capacity_bytes(Some(replica.disk.get_used_bytes() + (15 << 10)));
        replica.run_job().unwrap();
    }
    assert_eq!(replica.list_files("segment").len(), 1);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn survives_power_loss_at_each_operation_of_a_checkpoint() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 100, Replica::new(None));
    let image = replica.disk.capture_image();
    model.append_random_entries(10);
    model.append_seal(Duration::ZERO);
    for (operation_count, seed) in (0..20).flat_map(|count| (0..48).map(move |seed| (count, seed)))
    {
        replica.disk.restore_image(&image);
        replica.reopen().unwrap();
        replica.apply_log(&model);
        replica.disk.halt_after(operation_count);
        (0..40).all(|_| replica.run_job().is_ok());
        let durable_index = replica.store.get_durable_index().0;
        replica.disk.lose_power(seed);
        replica.reopen().unwrap();
        assert!(replica.applied_index >= durable_index);
        assert_eq!(
            replica.store.get_corruption(),
            None,
            "operation_count={operation_count}, seed={seed}"
        );
        replica.apply_log(&model);
        check_replica(&replica, &model).unwrap();
    }
}
