//! Legal holds, under the model that the other tests use.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand::RngExt;
use tailfold_protocol::{InputOffset, WorkloadIndex, version::FormatVersion};
use tailfold_storage::{Query, Storage, StorageError, StoreConfig};

use crate::{
    SHORT_HORIZON,
    check::check_replica,
    model::Model,
    replica::{MemoryArchive, Replica, create_config},
    run_schedule,
};

fn create_model(seed: u64, horizon: Duration) -> Model {
    let mut model = Model::new(seed, 12, horizon);
    model.version = FormatVersion::V5;
    model
}

fn follow_rounds(model: &mut Model, replicas: &mut [&mut Replica], round_count: usize) {
    for _ in 0..round_count {
        model.append_random_entries(99);
        model.append_seal(Duration::ZERO);
        replicas.iter_mut().for_each(|replica| replica.follow_log(model));
    }
}

fn list_held_objects(archive: &MemoryArchive) -> BTreeSet<String> {
    archive.objects.lock().keys().filter(|name| name.contains("/held-")).cloned().collect()
}

#[test]
fn keeps_held_history_across_crashes_transfers_and_releases() {
    for seed in 0..24 {
        println!("seed={seed}");
        run_schedule(seed, create_model(seed, SHORT_HORIZON / 3), |model| {
            for _ in 0..model.random.random_range(0..3) {
                let workload = model.random.random_range(0..model.workloads.len());
                model.toggle_hold(workload);
            }
        });
    }
}

#[test]
fn a_hold_delays_no_trim_and_its_records_leave_every_file_after_its_release() {
    let archive = Arc::new(MemoryArchive::default());
    let create_replica = || {
        let archive = archive.clone();
        // Uncompressed blocks can be searched.
        let config = StoreConfig { compression_level: i32::MIN, ..create_config() };
        Replica::with_storage(move |disk| {
            Storage::new(config.clone(), disk).with_archive(archive.clone())
        })
    };
    let (mut model, mut replica, mut lagging) =
        (create_model(1, SHORT_HORIZON), create_replica(), create_replica());
    let (mut unheld_model, mut unheld) =
        (create_model(1, SHORT_HORIZON), Replica::new(Some(Arc::default())));
    follow_rounds(&mut model, &mut [&mut replica, &mut lagging], 2);
    [0, 1].into_iter().for_each(|workload| model.toggle_hold(workload));
    for _ in 0..10 {
        follow_rounds(&mut model, &mut [&mut replica], 2);
        lagging.follow_log(&model);
    }
    follow_rounds(&mut unheld_model, &mut [&mut unheld], 22);
    check_replica(&replica, &model).unwrap();
    check_replica(&lagging, &model).unwrap();
    let [trimmed_time, unheld_time] =
        [&replica, &unheld].map(|replica| replica.store.find_trimmed_time().unwrap());
    assert!(unheld_time.duration_since(trimmed_time) <= SHORT_HORIZON / 8);
    let has_input = |replica: &Replica, model: &Model, workload: usize| {
        let mut inputs = model.workloads[workload].inputs.iter();
        let input =
            inputs.find(|input| input.data.len() > 16 && input.data.iter().any(|byte| *byte > 1));
        let data = &input.unwrap().data;
        let contains = |content: &[u8]| content.windows(data.len()).any(|window| window == data);
        archive.objects.lock().values().any(|object| contains(object))
            || replica.disk.list_files().iter().any(|(path, _)| contains(&replica.read_file(path)))
    };
    assert_eq!(
        [0, 1, 2].map(|workload| has_input(&replica, &model, workload)),
        [true, true, false]
    );

    // Both replicas have uploaded their copies, which are equal although their trims differed.
    let objects = list_held_objects(&archive);
    let first_indexes = BTreeSet::from_iter(objects.iter().map(|name| name.split('-').nth(2)));
    assert!(objects.len() > 5 && first_indexes.len() == objects.len(), "{objects:?}");

    for (workload, expected) in [(0, [false, true]), (1, [false, false])] {
        model.toggle_hold(workload);
        follow_rounds(&mut model, &mut [&mut replica, &mut lagging], 4);
        check_replica(&replica, &model).unwrap();
        assert_eq!([0, 1].map(|workload| has_input(&replica, &model, workload)), expected);
        let query = Query::Inputs {
            workload: WorkloadIndex(workload as u32),
            from: InputOffset(0),
            limit: 1,
        };
        assert!(matches!(replica.read(query), Err(StorageError::Trimmed { .. })));
    }
    assert_eq!(list_held_objects(&archive), BTreeSet::new());
}

#[test]
fn a_hold_that_follows_the_start_of_a_trim_keeps_its_horizon() {
    let (mut model, mut replica) = (create_model(2, SHORT_HORIZON), Replica::new(None));
    for workload in 0..model.workloads.len() {
        model.append_random_entries(300);
        model.append_seal(Duration::ZERO);
        replica.apply_log(&model);
        // Leaves the jobs of the last poll queued, a trim among them.
        (0..workload).for_each(|_| drop(replica.run_job()));
        model.toggle_hold(workload);
        replica.follow_log(&model);
    }
    check_replica(&replica, &model).unwrap();
}

#[test]
fn repairs_a_damaged_held_segment_from_a_peer() {
    let (mut model, mut replica, mut peer) =
        (create_model(3, SHORT_HORIZON), Replica::new(None), Replica::new(None));
    model.toggle_hold(0);
    follow_rounds(&mut model, &mut [&mut replica, &mut peer], 15);
    // Every other file from before the horizon has been replaced.
    let (path, _) = replica.list_files("segment").into_iter().min().unwrap();
    replica.disk.flip_bit(&path, 100);
    check_replica(&replica, &model).unwrap_err();
    replica.run_until_idle();
    let (import, _) = replica.fetch_checkpoint(&peer).unwrap();
    assert!(replica.store.repair_files(import));
    assert_eq!(replica.store.get_corruption(), None);
    check_replica(&replica, &model).unwrap();
}
