//! The workload table of a checkpoint.

use std::path::Path;

use tailfold_protocol::{
    InputOffset, Timestamp, WorkloadIndex, records::InputRecord, version::FormatVersion,
};
use tailfold_storage::{Query, ReadResult, Storage, StorageError, StoreConfig};

use crate::{
    LONG_HORIZON,
    check::check_replica,
    create_history,
    faults::run_until_corruption,
    model::create_checkpoint,
    replica::{DIRECTORY, Replica},
};

#[test]
fn writes_a_checkpoint_whose_size_does_not_depend_on_idle_workloads() {
    let measure_checkpoint_bytes = |workload_count: u32| {
        let mut replica = Replica::with_storage(|disk| Storage::new(StoreConfig::default(), disk));
        let mut write_checkpoint = |offset: u64, stride: u32| {
            let record = InputRecord {
                offset: InputOffset(offset),
                timestamp: Timestamp(1),
                data: b"a",
                cause: Default::default(),
            };
            replica.store.activate_version(FormatVersion::V2);
            for workload in (0..workload_count).step_by(stride as usize).map(WorkloadIndex) {
                replica.store.append_input(workload, &record);
                replica.store.put_workload(workload, |state| state.push(offset as u8));
            }
            replica.store.seal(create_checkpoint(offset + 1));
            replica.run_until_idle();
            replica.disk.list_files()
        };
        let old_files = write_checkpoint(0, 1);
        let mut new_files = write_checkpoint(1, workload_count / 100);
        new_files.retain(|file| !old_files.contains(file) || file.0.ends_with("manifest"));

        replica.reopen().unwrap();
        let is_active = |workload: u32| workload.is_multiple_of(workload_count / 100);
        let expected = (0..workload_count).map(|index| (index, vec![u8::from(is_active(index))]));
        assert_eq!(replica.loaded_workloads, expected.collect());
        let query = Query::Inputs { workload: WorkloadIndex(1), from: InputOffset(0), limit: 9 };
        let Ok(ReadResult::Inputs(inputs)) = replica.read(query) else { panic!("{query:?}") };
        assert_eq!(inputs.iter().count(), 1);
        new_files.iter().map(|(_, size_bytes)| size_bytes).sum::<u64>()
    };
    assert_eq!(measure_checkpoint_bytes(200_000), measure_checkpoint_bytes(200));
}

#[test]
fn keeps_few_workload_runs() {
    let (_, replica) = create_history(LONG_HORIZON, 2000, Replica::new(None));
    assert!((1..=5).contains(&replica.list_files("workloads").len()));
}

#[test]
fn repairs_a_damaged_workload_run_while_running_and_refuses_it_at_a_start() {
    let (model, peer) = create_history(LONG_HORIZON, 400, Replica::new(None));
    let (_, mut replica) = create_history(LONG_HORIZON, 400, Replica::new(None));
    replica.disk.flip_bit(&replica.list_files("workloads")[0].0, 200);
    assert!(run_until_corruption(&mut replica).contains(".workloads"));
    let (import, _) = replica.fetch_checkpoint(&peer).unwrap();
    assert!(replica.store.repair_files(import));
    replica.run_until_idle();
    replica.reopen().unwrap();
    replica.apply_log(&model);
    check_replica(&replica, &model).unwrap();

    replica.run_until_idle();
    replica.disk.flip_bit(&replica.list_files("workloads")[0].0, 200);
    let files = replica.disk.list_files();
    let error = replica.reopen().unwrap_err();
    assert!(
        matches!(error, StorageError::Corrupt { path, .. } if path.starts_with(Path::new(DIRECTORY)))
    );
    replica.reopen_empty();
    replica.run_until_idle();
    assert_eq!(replica.disk.list_files(), files);
}

#[test]
fn replaces_damaged_workload_runs_without_a_peer() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 400, Replica::new(None));
    assert!(!replica.store.begin_workload_rewrite());
    replica.disk.flip_bit(&replica.list_files("workloads")[0].0, 200);
    run_until_corruption(&mut replica);
    assert!(replica.store.begin_workload_rewrite());
    for (workload, state) in model.collect_states(400) {
        replica.store.put_workload(WorkloadIndex(workload), |buffer| buffer.extend(state));
    }
    replica.store.seal(create_checkpoint(400));
    assert!(!replica.store.needs_workload_rewrite());
    replica.run_until_idle();
    assert_eq!((replica.store.get_corruption(), replica.list_files("workloads").len()), (None, 1));

    let mut receiver = Replica::new(None);
    receiver.install_from(&replica);
    model.append_random_entries(400);
    for mut replica in [replica, receiver] {
        replica.follow_log(&model);
        replica.reopen().unwrap();
        replica.apply_log(&model);
        check_replica(&replica, &model).unwrap();
    }
}
