//! Copies of files from the source of a restore.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use tailfold_protocol::{GroupId, Timestamp};
use tailfold_storage::{GroupStore, SourceArchive, Sources, Storage};

use crate::{
    LONG_HORIZON,
    archive_reads::ObservedArchive,
    check::check_replica,
    create_history,
    replica::{DIRECTORY, Replica, create_config},
};

/// Returns a replica whose files are all remote, and their source.
fn restore_replica(original: &Replica) -> (Replica, Arc<ObservedArchive>) {
    let (checkpoint, source) =
        (original.store.get_durable_checkpoint(), Arc::<ObservedArchive>::default());
    // Without its marker, a source counts as unmounted.
    source.inner.objects.lock().insert("identity".into(), Bytes::from_static(b"cluster"));
    let mut names = BTreeMap::new();
    for file in checkpoint.list_files() {
        let content = file.read_pieces().flat_map(Result::unwrap).collect();
        source.inner.objects.lock().insert(file.hash.to_string(), content);
        names.insert(file.hash, file.hash.to_string());
    }
    let sources = Sources::new(Timestamp(0), vec![SourceArchive::new(source.clone())]);
    let mut replica = Replica::with_storage(move |disk| {
        Storage::new(create_config(), disk).with_sources(sources.clone())
    });
    let (storage, manifest) = (replica.store.get_storage().clone(), checkpoint.encode_manifest());
    let (backup, visit_workload) = ((&manifest[..], names), &mut |_, _: &[u8]| Ok(()));
    let (mut store, _) =
        GroupStore::open_backup(&storage, DIRECTORY.as_ref(), GroupId(7), backup, visit_workload)
            .unwrap();
    store.flush_checkpoints().unwrap();
    replica.reopen().unwrap();
    (replica, source)
}

/// Takeovers wait for these files, so a distant source must not cost one round trip for each.
#[test]
fn copies_the_small_files_of_a_shard_concurrently() {
    let (model, original) = create_history(LONG_HORIZON, 300, Replica::new(None));
    let (mut replica, source) = restore_replica(&original);
    replica.store.fetch_essential_files().unwrap();
    let file_count = replica.store.count_remote_files() as usize;
    assert!((4..=32).contains(&file_count), "file_count={file_count}");
    source.require_concurrent_downloads(file_count);
    replica.run_until_idle();
    // A read that has timed out would be repeated.
    assert_eq!((replica.store.count_remote_files(), source.get_read_count()), (0, file_count));
    replica.apply_log(&model);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn reports_an_unavailable_source_until_the_files_are_copied() {
    let (_, original) = create_history(LONG_HORIZON, 300, Replica::new(None));
    let (mut replica, source) = restore_replica(&original);
    for is_down in [true, false] {
        source.inner.is_down.store(is_down, Ordering::Relaxed);
        for _ in 0..200 {
            replica.run_job().unwrap();
        }
        assert_eq!(replica.store.find_source_error().is_some(), is_down);
        assert_eq!(replica.store.count_remote_files() > 0, is_down);
    }
}

#[test]
fn copies_a_damaged_object_once_it_is_put_back() {
    let (model, original) = create_history(LONG_HORIZON, 300, Replica::new(None));
    let (mut replica, source) = restore_replica(&original);
    let checkpoint = original.store.get_durable_checkpoint();
    let name = checkpoint.list_files().next().unwrap().hash.to_string();
    let intact = source.inner.objects.lock().remove(&name).unwrap();
    source.inner.objects.lock().insert(name.clone(), Bytes::from(vec![0; intact.len()]));
    replica.run_until_idle();
    assert!(replica.store.get_corruption().is_some());
    source.inner.objects.lock().insert(name, intact);
    for _ in 0..200 {
        replica.run_job().unwrap();
    }
    assert_eq!((replica.store.get_corruption(), replica.store.count_remote_files()), (None, 0));
    replica.apply_log(&model);
    check_replica(&replica, &model).unwrap();
}
