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
    check::check_replica,
    create_history,
    replica::{DIRECTORY, MemoryArchive, Replica, create_config},
};

/// Returns a replica whose files are all remote, and their source.
fn restore_replica(original: &Replica) -> (Replica, Arc<MemoryArchive>) {
    let (checkpoint, source) =
        (original.store.get_durable_checkpoint(), Arc::<MemoryArchive>::default());
    // Without its marker, a source counts as unmounted.
    source.objects.lock().insert("identity".into(), Bytes::from_static(b"cluster"));
    let mut names = BTreeMap::new();
    for file in checkpoint.list_files() {
        let content = file.read_pieces().flat_map(Result::unwrap).collect();
        source.objects.lock().insert(file.hash.to_string(), content);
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

#[test]
fn reports_an_unavailable_source_until_the_files_are_copied() {
    let (_, original) = create_history(LONG_HORIZON, 300, Replica::new(None));
    let (mut replica, source) = restore_replica(&original);
    for is_down in [true, false] {
        source.is_down.store(is_down, Ordering::Relaxed);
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
    let intact = source.objects.lock().remove(&name).unwrap();
    source.objects.lock().insert(name.clone(), Bytes::from(vec![0; intact.len()]));
    replica.run_until_idle();
    assert!(replica.store.get_corruption().is_some());
    source.objects.lock().insert(name, intact);
    for _ in 0..200 {
        replica.run_job().unwrap();
    }
    assert_eq!((replica.store.get_corruption(), replica.store.count_remote_files()), (None, 0));
    replica.apply_log(&model);
    check_replica(&replica, &model).unwrap();
}
