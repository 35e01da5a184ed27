//! The archive, in memory, in a directory and on S3.

use std::{
    cell::Cell,
    fs,
    path::PathBuf,
    rc::Rc,
    sync::{Arc, atomic::Ordering, mpsc},
    time::Duration,
};

use rand::Rng;
use tailfold_protocol::{
    InputOffset, OutputOffset, WorkloadIndex,
    archive::ArchiveConfig,
    machine::{Executor, JobClass},
    records::InputRecord,
    version::FormatVersion,
};
use tailfold_storage::{
    ObjectStores, Query, ReadResult, Storage, StorageError, StoreConfig,
    fs::{FileSystem, MemoryFileSystem},
};
use tempfile::TempDir;

use crate::{
    LONG_HORIZON, SHORT_HORIZON,
    check::{check_replica, check_takeover},
    create_history,
    faults::run_until_corruption,
    model::{Model, create_checkpoint},
    replica::{MemoryArchive, Replica, create_config},
};

fn create_archived_history(horizon: Duration) -> (Model, Replica, Arc<MemoryArchive>) {
    let archive = Arc::<MemoryArchive>::default();
    let (model, replica) = create_history(horizon, 1500, Replica::new(Some(archive.clone())));
    assert!(replica.list_files("stub").len() > 3);
    (model, replica, archive)
}

fn list_segment_objects(archive: &MemoryArchive) -> Vec<String> {
    archive.objects.lock().keys().cloned().collect()
}

fn create_directory_replica(directory: &TempDir) -> Replica {
    let config = create_archive_config(format!("file://{}", directory.path().display()), None);
    Replica::with_storage(move |disk| {
        disk.create_directory("/".as_ref()).unwrap();
        let storage = Storage::new(create_config(), disk)
            .open_archive(&ObjectStores, &config, "id", "/".as_ref())
            .unwrap();
        storage.initialize_archive().unwrap();
        storage
    })
}

fn list_object_paths(directory: &TempDir) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.path().join("id")).unwrap().flatten();
    let objects = entries.flat_map(|entry| fs::read_dir(entry.path())).flatten().flatten();
    objects.map(|object| object.path()).collect()
}

fn create_follower(archive: &Arc<MemoryArchive>, model: &Model) -> Replica {
    let mut follower = Replica::new(Some(archive.clone()));
    follower.store.set_uploader(false);
    follower.follow_log(model);
    follower
}

#[test]
fn a_follower_reads_back_each_object_before_it_deletes_its_copy() {
    let (model, leader, archive) = create_archived_history(LONG_HORIZON);
    let names = list_segment_objects(&archive);
    assert!(names.iter().all(|name| archive.read_names.lock().remove(name)));
    let follower = create_follower(&archive, &model);
    assert_eq!(follower.list_files("stub").len(), leader.list_files("stub").len());
    assert!(names.iter().all(|name| archive.read_names.lock().contains(name)));
    check_replica(&follower, &model).unwrap();
}

#[test]
fn a_follower_repairs_an_object_that_was_damaged_without_a_change_of_its_tag() {
    let directory = tempfile::tempdir().unwrap();
    let (model, mut leader) =
        create_history(LONG_HORIZON, 500, create_directory_replica(&directory));
    for path in list_object_paths(&directory) {
        let metadata = path.metadata().unwrap();
        fs::write(&path, vec![0; metadata.len() as usize]).unwrap();
        fs::File::open(&path).unwrap().set_modified(metadata.modified().unwrap()).unwrap();
    }
    leader.reopen().unwrap();
    check_replica(&leader, &model).unwrap_err();

    let mut follower = create_directory_replica(&directory);
    follower.store.set_uploader(false);
    follower.follow_log(&model);
    assert_eq!(follower.list_files("stub").len(), leader.list_files("stub").len());
    check_replica(&follower, &model).unwrap();
    check_replica(&leader, &model).unwrap();
}

#[test]
fn a_follower_keeps_its_copy_of_a_missing_object_and_later_uploads_it() {
    let (mut model, leader, archive) = create_archived_history(LONG_HORIZON);
    archive.objects.lock().clear();
    let mut follower = create_follower(&archive, &model);
    assert_eq!(follower.list_files("stub"), []);
    assert!(archive.objects.lock().is_empty());
    model.append_seal(Duration::from_secs(11 * 60));
    follower.follow_log(&model);
    assert!(follower.list_files("stub").len() >= leader.list_files("stub").len());
    check_replica(&follower, &model).unwrap();
}

#[test]
fn a_follower_keeps_its_copy_of_a_changed_object_until_its_own_upload_is_intact() {
    let (model, leader, archive) = create_archived_history(LONG_HORIZON);
    for content in archive.objects.lock().values_mut() {
        *content = content.iter().map(|byte| byte ^ 1).collect();
    }
    archive.is_corrupting.store(true, Ordering::Relaxed);
    let mut follower = create_follower(&archive, &model);
    assert_eq!(follower.list_files("stub"), []);
    archive.is_corrupting.store(false, Ordering::Relaxed);
    follower.run_until_idle();
    assert_eq!(follower.list_files("stub").len(), leader.list_files("stub").len());
    check_replica(&follower, &model).unwrap();
}

/// With a KMS key, each upload of the same content has another entity tag. A checkpoint of the backup
/// can upload a segment again after the leader has archived it.
#[test]
fn a_follower_archives_at_once_if_a_second_upload_has_changed_the_entity_tag() {
    let directory = tempfile::tempdir().unwrap();
    let (model, leader) = create_history(LONG_HORIZON, 500, create_directory_replica(&directory));
    for path in list_object_paths(&directory) {
        let replacement_path = directory.path().join("replacement");
        fs::copy(&path, &replacement_path).unwrap();
        fs::rename(&replacement_path, &path).unwrap();
    }
    let mut follower = create_directory_replica(&directory);
    follower.store.set_uploader(false);
    follower.follow_log(&model);
    assert_ne!(follower.list_files("stub"), []);
    assert_eq!(follower.list_files("stub").len(), leader.list_files("stub").len());
    check_replica(&follower, &model).unwrap();
}

#[test]
fn serves_takeovers_from_the_stubs_of_unmerged_segments() {
    let archive = Arc::<MemoryArchive>::default();
    let (mut model, mut replica) =
        (Model::new(1, 300, SHORT_HORIZON), Replica::new(Some(archive.clone())));
    model.version = FormatVersion::V3;
    model.append_random_entries(500);
    model.append_seal(Duration::ZERO);
    replica.follow_log(&model);
    assert!(replica.list_files("stub").len() > 3);
    archive.is_down.store(true, Ordering::Relaxed);
    replica.reopen().unwrap();
    check_takeover(&replica, &model).unwrap();
}

#[test]
fn stores_one_copy_for_all_replicas() {
    let (model, first, archive) = create_archived_history(LONG_HORIZON);
    let mut second = Replica::new(Some(archive.clone()));
    second.follow_log(&model);
    assert_eq!(list_segment_objects(&archive).len(), first.list_files("stub").len());
    assert_eq!(list_segment_objects(&archive).len(), second.list_files("stub").len());
    check_replica(&second, &model).unwrap();
}

#[test]
fn serves_takeovers_and_appends_while_the_archive_is_down() {
    let (mut model, mut replica, archive) = create_archived_history(LONG_HORIZON);
    archive.is_down.store(true, Ordering::Relaxed);
    model.append_random_entries(500);
    model.append_seal(Duration::ZERO);
    replica.follow_log(&model);
    replica.reopen().unwrap();
    check_takeover(&replica, &model).unwrap();
    assert!(matches!(
        check_replica(&replica, &model),
        Err(StorageError::ArchiveUnavailable { .. })
    ));

    let stub_count = replica.list_files("stub").len();
    archive.is_down.store(false, Ordering::Relaxed);
    replica.run_until_idle();
    assert!(replica.list_files("stub").len() > stub_count);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn reads_the_archive_only_in_archive_jobs() {
    let (_, replica, _) = create_archived_history(LONG_HORIZON);
    while replica.executor.take_job().is_some() {}
    let (sender, receiver) = mpsc::channel();
    let plan = replica.store.plan_read(Query::Outputs {
        workload: WorkloadIndex(0),
        from: OutputOffset(0),
        limit: 1,
    });
    plan.spawn(
        &(replica.executor.clone() as Arc<dyn Executor>),
        JobClass::Foreground,
        move |result| sender.send(result).unwrap(),
    );
    for expected_class in [JobClass::Foreground, JobClass::Archive] {
        let (class, job) = replica.executor.take_job().unwrap();
        assert_eq!(class, expected_class);
        job();
    }
    assert!(receiver.try_recv().unwrap().is_ok());
}

#[test]
fn keeps_the_local_copy_until_the_object_is_verified() {
    let archive = Arc::<MemoryArchive>::default();
    archive.is_corrupting.store(true, Ordering::Relaxed);
    let (model, mut replica) =
        create_history(LONG_HORIZON, 500, Replica::new(Some(archive.clone())));
    assert!(!list_segment_objects(&archive).is_empty());
    assert_eq!(replica.list_files("stub"), []);

    archive.is_corrupting.store(false, Ordering::Relaxed);
    replica.run_until_idle();
    assert_ne!(replica.list_files("stub"), []);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn deletes_trimmed_objects_after_a_delay_and_repairs_a_replica_that_missed_them() {
    let (mut model, mut replica, archive) = create_archived_history(SHORT_HORIZON);
    let mut lagging = Replica::new(Some(archive.clone()));
    lagging.install_from(&replica);
    model.append_seal(10 * SHORT_HORIZON);
    replica.follow_log(&model);
    assert_eq!(replica.list_files("stub"), []);
    assert!(!list_segment_objects(&archive).is_empty());

    model.append_seal(SHORT_HORIZON);
    replica.follow_log(&model);
    assert!(list_segment_objects(&archive).is_empty());
    check_replica(&replica, &model).unwrap();

    lagging.follow_log(&model);
    assert!(lagging.store.get_corruption().unwrap().contains("is missing"));
    let (import, _) = lagging.fetch_checkpoint(&replica).unwrap();
    assert!(lagging.store.repair_files(import));
    check_replica(&lagging, &model).unwrap();
}

#[test]
fn deletes_no_object_that_a_current_replica_references() {
    let archive = Arc::<MemoryArchive>::default();
    let config = StoreConfig { archive_deletion_delay: Duration::from_secs(60), ..create_config() };
    let mut replicas = [(); 2].map(|()| {
        let (archive, config) = (archive.clone(), config.clone());
        Replica::with_storage(move |disk| {
            Storage::new(config.clone(), disk).with_archive(archive.clone())
        })
    });
    // As with the defaults, an eighth of the horizon is much longer than the deletion delay.
    let mut model = Model::new(1, 12, Duration::from_secs(2400));
    for round in 0..400 {
        model.append_random_entries(4);
        model.append_seal(Duration::from_secs(10));
        // The second replica lags by at most one round.
        for replica in &mut replicas[..1 + round % 2] {
            replica.follow_log(&model);
            let from = replica.store.get_first_output_sequence();
            replica.read(Query::OutputsBySequence { from, limit: 1 }).unwrap();
            assert_eq!(replica.store.get_corruption(), None);
        }
    }
    for replica in &replicas {
        assert!(replica.store.get_first_output_sequence().0 > 0);
        check_replica(replica, &model).unwrap();
    }
}

/// Returns a replica that has trimmed and deleted every object, and two at the same index that
/// could not reach the archive meanwhile.
fn create_replicas_with_deleted_objects() -> (Model, Replica, [Replica; 2]) {
    let (mut model, mut trimmed, archive) = create_archived_history(SHORT_HORIZON);
    let mut untrimmed = [(); 2].map(|()| Replica::new(Some(archive.clone())));
    for replica in &mut untrimmed {
        replica.install_from(&trimmed);
    }
    for _ in 0..2 {
        model.append_seal(10 * SHORT_HORIZON);
        trimmed.follow_log(&model);
        archive.is_down.store(true, Ordering::Relaxed);
        untrimmed.iter_mut().for_each(|replica| replica.follow_log(&model));
        archive.is_down.store(false, Ordering::Relaxed);
    }
    assert!(list_segment_objects(&archive).is_empty());
    (model, trimmed, untrimmed)
}

#[test]
fn keeps_its_base_segment_when_it_installs_an_untrimmed_checkpoint() {
    let (model, mut trimmed, [peer, _]) = create_replicas_with_deleted_objects();
    trimmed.install_from(&peer);
    trimmed.run_until_idle();
    trimmed.reopen().unwrap();
    check_replica(&trimmed, &model).unwrap();
}

#[test]
fn keeps_its_base_segment_when_it_repairs_from_an_untrimmed_peer() {
    let (mut model, mut trimmed, [mut peer, _]) = create_replicas_with_deleted_objects();
    model.append_random_entries(5);
    model.append_seal(Duration::ZERO);
    for replica in [&mut trimmed, &mut peer] {
        replica.apply_log(&model);
        replica.store.flush_checkpoints().unwrap();
    }
    trimmed.disk.flip_bit(&trimmed.list_files("segment").pop().unwrap().0, 200);
    run_until_corruption(&mut trimmed);
    let (import, _) = trimmed.fetch_checkpoint(&peer).unwrap();
    assert!(trimmed.store.repair_files(import));
    trimmed.run_until_idle();
    trimmed.reopen().unwrap();
    check_replica(&trimmed, &model).unwrap();
}

#[test]
fn reports_a_repair_as_failed_if_the_peer_references_the_missing_object() {
    let (model, trimmed, [mut replica, peer]) = create_replicas_with_deleted_objects();
    for (source, is_effective) in [(&peer, false), (&trimmed, true)] {
        assert!(run_until_corruption(&mut replica).contains("is missing"));
        let (import, _) = replica.fetch_checkpoint(source).unwrap();
        assert_eq!(replica.store.repair_files(import), is_effective);
    }
    check_replica(&replica, &model).unwrap();
}

fn create_archive_config(url: String, endpoint: Option<String>) -> ArchiveConfig {
    ArchiveConfig { url, endpoint, ..ArchiveConfig::default() }
}

/// Archives, reads and trims a history, and then a segment that needs a multipart upload.
fn exercise_object_store(config: ArchiveConfig) {
    let create_replica = |cluster_id: &str| {
        let (config, cluster_id) = (config.clone(), format!("{cluster_id}-{}", std::process::id()));
        Replica::with_storage(move |disk| {
            let StoreConfig { removal_step_bytes, .. } = StoreConfig::default();
            let store_config = StoreConfig { removal_step_bytes, ..create_config() };
            disk.create_directory("/".as_ref()).unwrap();
            let storage = Storage::new(store_config, disk)
                .open_archive(&ObjectStores, &config, &cluster_id, "/".as_ref())
                .unwrap();
            storage.initialize_archive().unwrap();
            storage
        })
    };
    let (mut model, mut replica) = create_history(SHORT_HORIZON, 1000, create_replica("small"));
    assert_ne!(replica.list_files("stub"), []);
    check_replica(&replica, &model).unwrap();
    let mut lagging = create_replica("small");
    lagging.install_from(&replica);
    for _ in 0..2 {
        model.append_seal(10 * SHORT_HORIZON);
        replica.follow_log(&model);
    }
    check_replica(&replica, &model).unwrap();
    lagging.follow_log(&model);
    assert!(lagging.store.get_corruption().is_some(), "the objects were not deleted");

    let (mut replica, workload, mut data) =
        (create_replica("large"), WorkloadIndex(0), vec![0; 1 << 20]);
    model.random.fill_bytes(&mut data);
    let create_record = |offset| InputRecord {
        offset: InputOffset(offset),
        timestamp: model.time,
        data: &data,
        cause: Default::default(),
    };
    (0..20).for_each(|offset| replica.store.append_input(workload, &create_record(offset)));
    let mut snapshot = model.workloads[0].snapshots[0].clone();
    (snapshot.manifest.position.next_input_offset, snapshot.chunk_offsets) =
        (InputOffset(20), Vec::new());
    replica.store.append_snapshot(workload, &snapshot);
    replica.store.set_times(model.time, Default::default(), Default::default());
    replica.store.seal(create_checkpoint(1));
    replica.store.set_times(
        model.time.saturating_add(SHORT_HORIZON),
        Default::default(),
        Default::default(),
    );
    replica.run_until_idle();
    assert!(replica.disk.get_used_bytes() < 1 << 20);
    let result = replica.read(Query::Inputs { workload, from: InputOffset(19), limit: 1 });
    assert!(
        matches!(result, Ok(ReadResult::Inputs(batch)) if batch.iter().eq([Ok(create_record(19))]))
    );
}

/// Extends the log and returns the number of segments that `replica` has archived.
fn extend_history(model: &mut Model, replica: &mut Replica) -> usize {
    model.append_random_entries(400);
    model.append_seal(Duration::ZERO);
    replica.follow_log(model);
    replica.list_files("stub").len()
}

/// Restarts a replica with a store that has none of its objects, like a recreated bucket.
fn exercise_emptied_store(config: ArchiveConfig) {
    let is_emptied = Rc::new(Cell::new(false));
    let selects_empty_prefix = is_emptied.clone();
    let replica = Replica::with_storage(move |disk| {
        let prefix = format!("emptied-{}-{}", selects_empty_prefix.get(), std::process::id());
        disk.create_directory("/".as_ref()).unwrap();
        let storage = Storage::new(create_config(), disk)
            .open_archive(&ObjectStores, &config, &prefix, "/".as_ref())
            .unwrap();
        assert_eq!(storage.initialize_archive().is_err(), selects_empty_prefix.get());
        storage
    });
    let (mut model, mut replica) = create_history(LONG_HORIZON, 500, replica);
    let stub_count = replica.list_files("stub").len();
    is_emptied.set(true);
    replica.reopen().unwrap();
    assert_eq!(extend_history(&mut model, &mut replica), stub_count);
    is_emptied.set(false);
    replica.reopen().unwrap();
    assert!(extend_history(&mut model, &mut replica) > stub_count);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn archives_to_a_directory() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_archive_config(format!("file://{}", directory.path().display()), None);
    exercise_emptied_store(config.clone());
    exercise_object_store(config);
}

#[test]
fn writes_nothing_to_an_empty_mount_point_and_adopts_an_archive_without_a_marker() {
    let directory = tempfile::tempdir().unwrap();
    let [mount_point, volume] = ["mount", "volume"].map(|name| directory.path().join(name));
    let unmount = || fs::rename(&mount_point, &volume).and_then(|()| fs::create_dir(&mount_point));
    // Fails unless the mount point is empty.
    let mount = || fs::rename(&volume, &mount_point);
    let config = create_archive_config(format!("file://{}", mount_point.display()), None);
    let create_storage = move |disk: Arc<MemoryFileSystem>| {
        Storage::new(create_config(), disk)
            .open_archive(&ObjectStores, &config, "id", "/".as_ref())
            .unwrap()
    };
    let mut replica = Replica::with_storage(create_storage.clone());
    let mut model = Model::new(1, 8, LONG_HORIZON);
    fs::create_dir(&mount_point).unwrap();
    create_storage(replica.disk.clone()).verify_archive().unwrap_err();
    create_storage(replica.disk.clone()).initialize_archive().unwrap();

    // The first round precedes the first object. The last one starts from the files of 0.1.0.
    let mut stub_count = 0;
    for is_upgrade in [false, false, true] {
        unmount().unwrap();
        if is_upgrade {
            fs::remove_file(volume.join("id/identity")).unwrap();
            let names = replica.disk.list_directory("/".as_ref()).unwrap();
            let record = names.iter().find(|name| name.starts_with("archive-")).unwrap();
            replica.disk.remove_file(format!("/{record}").as_ref()).unwrap();
            replica.reopen().unwrap();
        }
        assert_eq!(extend_history(&mut model, &mut replica), stub_count);
        mount().unwrap();
        let previous_count =
            std::mem::replace(&mut stub_count, extend_history(&mut model, &mut replica));
        assert!(stub_count > previous_count);
        check_replica(&replica, &model).unwrap();
    }
}

#[test]
#[ignore = "needs an S3 server; run it through scripts/with-minio"]
fn archives_to_s3() {
    let get_variable = |name| std::env::var(name).expect(name);
    let endpoint = get_variable("TAILFOLD_TEST_S3_ENDPOINT");
    let config = create_archive_config(get_variable("TAILFOLD_TEST_S3_URL"), Some(endpoint));
    exercise_emptied_store(config.clone());
    exercise_object_store(config);
}

#[test]
fn refuses_an_invalid_url() {
    for url in ["", "bucket", "ftp://host/path", "file://host/path", "s3://key:secret@bucket"] {
        let config = create_archive_config(url.to_owned(), None);
        let disk = Arc::new(MemoryFileSystem::new());
        let error = Storage::new(create_config(), disk)
            .open_archive(&ObjectStores, &config, "cluster", "/".as_ref())
            .err()
            .unwrap();
        assert!(error.to_string().contains("url must be") && !error.to_string().contains("secret"));
    }
}

#[test]
#[should_panic(expected = "objects outlast the horizon")]
fn deletes_the_objects_that_only_a_lost_replica_had_archived() {
    let (mut model, mut replica, archive) = create_archived_history(SHORT_HORIZON);
    let lost_archive = archive.clone();
    let mut lost = Replica::with_storage(move |disk| {
        let config = StoreConfig { compression_level: 3, ..create_config() };
        Storage::new(config, disk).with_archive(lost_archive.clone())
    });
    lost.follow_log(&model);
    for duration in [10 * SHORT_HORIZON, SHORT_HORIZON] {
        model.append_seal(duration);
        replica.follow_log(&model);
    }
    let names = list_segment_objects(&archive);
    assert!(names.is_empty(), "objects outlast the horizon: {names:?}");
}
