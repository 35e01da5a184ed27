//! Model-based tests of the group store. Each failure is reproducible from its seed.

mod archive;
mod archive_reads;
mod check;
mod faults;
mod full_disk;
mod holds;
mod input_outputs;
mod model;
mod replica;
mod sources;
mod thinning;
mod transfers;
mod workloads;

use std::{path::Path, sync::Arc, time::Duration};

use rand::RngExt;
use tailfold_protocol::{
    InputOffset, Timestamp, WorkloadIndex, records::InputRecord, version::FormatVersion,
};
use tailfold_storage::{
    Query, ReadResult, Storage, StorageError, StoreConfig,
    fs::{FileSystem, WriteMode},
};

use crate::{
    check::{check_replica, check_takeover, count_snapshots},
    model::{KEY_LIFETIME, Model, create_checkpoint},
    replica::{DIRECTORY, MemoryArchive, Replica, create_config},
};

const LONG_HORIZON: Duration = Duration::from_secs(400 * 24 * 60 * 60);
const SHORT_HORIZON: Duration = Duration::from_secs(60);

/// Returns a model and a replica that has applied and flushed its `entry_count` entries.
fn create_history(horizon: Duration, entry_count: usize, mut replica: Replica) -> (Model, Replica) {
    let mut model = Model::new(1, 12, horizon);
    for _ in 0..entry_count / 100 {
        model.append_random_entries(99);
        model.append_seal(Duration::ZERO);
        replica.follow_log(&model);
    }
    (model, replica)
}

fn run_random_schedule(seed: u64, version: FormatVersion) {
    let horizon = if seed.is_multiple_of(3) { LONG_HORIZON } else { SHORT_HORIZON };
    let mut model = Model::new(seed, if seed.is_multiple_of(5) { 300 } else { 12 }, horizon);
    model.version = version;
    model.activation_index = model.random.random_range(0..2500u64).saturating_sub(500);
    run_schedule(seed, model, |_| ());
}

/// `start_round` can append further entries.
fn run_schedule(seed: u64, mut model: Model, start_round: impl Fn(&mut Model)) {
    let archive = seed.is_multiple_of(2).then(Arc::<MemoryArchive>::default);
    let (mut replica, mut peer) = (Replica::new(archive.clone()), Replica::new(archive));
    for round in 0..30 {
        start_round(&mut model);
        let entry_count = model.random.random_range(1..120);
        model.append_random_entries(entry_count);
        peer.follow_log(&model);
        replica.apply_log(&model);
        let event = model.random.random_range(0..8);
        if event == 0 && peer.store.get_durable_index() > replica.store.get_durable_index() {
            replica.run_job().unwrap();
            replica.install_from(&peer);
        }
        let is_crashing = model.random.random_ratio(1, 3);
        if is_crashing {
            replica.disk.halt_after(model.random.random_range(0..60));
        }
        for _ in 0..model.random.random_range(0..100) {
            if replica.run_job().is_err() {
                assert!(is_crashing);
                break;
            }
        }
        if is_crashing {
            let durable_index = replica.store.get_durable_index().0;
            if model.random.random() {
                replica.disk.lose_power(seed + round)
            } else {
                replica.disk.resume()
            }
            replica.reopen().unwrap();
            assert!(replica.applied_index >= durable_index, "a durable checkpoint was lost");
            assert_eq!(replica.store.get_corruption(), None);
        }
        replica.apply_log(&model);
        check_takeover(&replica, &model).unwrap();
        if round % 5 == 4 {
            // A replica that lags by more than the deletion delay needs the peer's base segment.
            if let Err(error) = check_replica(&replica, &model) {
                assert!(matches!(error, StorageError::ArchiveUnavailable { .. }), "{error}");
                replica.install_from(&peer);
                replica.apply_log(&model);
                check_replica(&replica, &model).unwrap();
            }
        }
    }
    check_replica(&peer, &model).unwrap();
}

/// `TAILFOLD_STORE_SEEDS` sets the number of seeds.
#[test]
fn matches_model_across_crashes_and_transfers() {
    let seed_count =
        std::env::var("TAILFOLD_STORE_SEEDS").map_or(30, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        for version in [FormatVersion::V2, FormatVersion::V3, FormatVersion::V5] {
            println!("seed={seed}, version={version:?}");
            run_random_schedule(seed, version);
        }
    }
}

#[test]
fn writes_identical_segments_however_far_jobs_lag() {
    let (model, prompt) = create_history(LONG_HORIZON, 2000, Replica::new(None));
    let mut lagging = Replica::new(None);
    lagging.follow_log(&model);
    lagging.install_from(&prompt);
    let segment_files = lagging.list_files("segment");
    lagging.run_until_idle();
    assert_eq!(lagging.list_files("segment"), segment_files, "a segment differed and was replaced");
    assert_eq!(segment_files.len(), prompt.list_files("segment").len());
}

#[test]
fn merges_only_segments_that_span_a_small_part_of_the_horizon() {
    for (version, divisor, is_merged) in [
        (FormatVersion::V3, 60, false),
        (FormatVersion::V3, 70, true),
        (FormatVersion::V2, 60, true),
    ] {
        let (mut model, mut replica) = (Model::new(1, 12, SHORT_HORIZON), Replica::new(None));
        model.version = version;
        model.append_seal(Duration::ZERO);
        let end = model.time.saturating_add(SHORT_HORIZON / divisor);
        model.append_random_entries(3);
        model.append_seal(end.duration_since(model.time));
        replica.apply_log(&model);
        replica.store.flush_checkpoints().unwrap();
        let flushed_files = replica.list_files("segment");
        model.append_seal(SHORT_HORIZON / 2);
        replica.follow_log(&model);
        assert_eq!(replica.list_files("segment") != flushed_files, is_merged, "divisor={divisor}");
        check_replica(&replica, &model).unwrap();
    }
}

#[test]
fn trims_each_output_within_a_quarter_of_the_horizon_after_it_expires() {
    for version in [FormatVersion::V2, FormatVersion::V3] {
        let (mut model, mut replica) = (Model::new(1, 300, SHORT_HORIZON), Replica::new(None));
        model.version = version;
        let mut output_counts = std::collections::BTreeMap::new();
        for _ in 0..300 {
            model.append_random_entries(10);
            model.append_seal(Duration::ZERO);
            replica.follow_log(&model);
            output_counts.insert(model.time, model.sequences.len() as u64);
            let deadline = model.get_horizon_start().saturating_sub(SHORT_HORIZON / 4);
            let overdue_count =
                output_counts.range(..deadline).next_back().map_or(0, |(_, count)| *count);
            assert!(replica.store.get_first_output_sequence().0 >= overdue_count);
        }
        assert!(replica.store.get_first_output_sequence().0 > 0);
    }
}

#[test]
fn merges_segments_and_thins_snapshots() {
    let (model, replica) = create_history(LONG_HORIZON, 2000, Replica::new(None));
    let appended_count: usize =
        model.workloads.iter().map(|workload| workload.snapshots.len()).sum();
    assert!(count_snapshots(&replica, &model) < appended_count * 3 / 4);
    assert!(replica.list_files("segment").len() < 25);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn trims_everything_except_what_replays_need() {
    let (mut model, mut replica) = create_history(SHORT_HORIZON, 2000, Replica::new(None));
    model.append_seal(10 * SHORT_HORIZON);
    replica.follow_log(&model);
    replica.reopen().unwrap();

    assert_eq!(replica.list_files("segment").len(), 1);
    assert_eq!(replica.list_files("keys"), []);
    assert_eq!(replica.store.get_first_output_sequence().0, model.sequences.len() as u64);
    let read_first_input = |index| {
        replica.read(Query::Inputs {
            workload: WorkloadIndex(index),
            from: InputOffset(0),
            limit: 1,
        })
    };
    assert!(matches!(read_first_input(0), Err(StorageError::Trimmed { requested: 0, .. })));
    assert!(read_first_input(3).is_ok(), "unprocessed inputs outlive the horizon");
    check_takeover(&replica, &model).unwrap();

    model.append_random_entries(10);
    replica.apply_log(&model);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn trims_unmerged_segments_after_the_horizon_is_shortened() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 100, Replica::new(None));
    model.horizon = SHORT_HORIZON;
    model.append_random_entries(500);
    model.append_seal(Duration::ZERO);
    model.append_seal(2 * SHORT_HORIZON);
    replica.follow_log(&model);
    assert_eq!(replica.store.get_first_output_sequence().0, model.sequences.len() as u64);
    check_replica(&replica, &model).unwrap();
}

#[test]
fn keeps_keys_that_replay_from_the_checkpoint_needs() {
    let (model, mut replica) = create_history(LONG_HORIZON, 300, Replica::new(None));
    let later = model.time.saturating_add(10 * KEY_LIFETIME);
    replica.store.set_times(later, Timestamp(0), later.saturating_sub(KEY_LIFETIME));
    replica.run_until_idle();
    replica.reopen().unwrap();
    check_replica(&replica, &model).unwrap();
}

#[test]
fn finishes_a_planned_read_after_its_segments_are_merged() {
    let (mut model, mut replica) = create_history(LONG_HORIZON, 100, Replica::new(None));
    let query = Query::Inputs { workload: WorkloadIndex(0), from: InputOffset(0), limit: 1000 };
    let (expected, plan) = (replica.read(query).unwrap(), replica.store.plan_read(query));
    assert!(!plan.is_in_memory());
    let (path, _) = replica.list_files("segment").pop().unwrap();
    model.append_random_entries(1000);
    replica.follow_log(&model);
    assert_eq!(plan.execute().unwrap(), expected);
    replica.run_until_idle();
    assert!(replica.disk.list_files().iter().all(|(remaining, _)| *remaining != path));
}

#[test]
fn returns_records_of_the_maximum_size_one_at_a_time() {
    let (mut replica, workload) = (Replica::new(None), WorkloadIndex(0));
    let data: Vec<u8> =
        (0..1u32 << 20).map(|index| (index.wrapping_mul(index) >> 9) as u8).collect();
    let create_record = |offset| InputRecord {
        offset: InputOffset(offset),
        timestamp: Timestamp(1),
        data: &data,
        cause: Default::default(),
    };
    for offset in 0..4 {
        replica.store.append_input(workload, &create_record(offset));
        replica.store.seal(create_checkpoint(offset + 1));
    }
    replica.store.append_input(workload, &create_record(4));
    replica.run_until_idle();
    let mut receiver = Replica::new(None);
    receiver.install_from(&replica);
    for offset in 0..4 {
        for replica in [&replica, &receiver] {
            let result =
                replica.read(Query::Inputs { workload, from: InputOffset(offset), limit: 10 });
            let Ok(ReadResult::Inputs(batch)) = result else { panic!("{result:?}") };
            assert!(batch.iter().eq([Ok(create_record(offset))]));
        }
    }
}

#[test]
fn transfers_only_the_files_that_the_receiver_lacks() {
    let (mut model, mut leader) = create_history(LONG_HORIZON, 2000, Replica::new(None));
    let mut follower = Replica::new(None);
    let full_bytes = follower.install_from(&leader);
    model.append_random_entries(50);
    model.append_seal(Duration::ZERO);
    leader.follow_log(&model);
    assert!(follower.install_from(&leader) < full_bytes / 3);
    follower.run_until_idle();
    follower.reopen().unwrap();
    check_replica(&follower, &model).unwrap();
}

#[test]
fn grows_final_segments_with_the_history() {
    let config =
        StoreConfig { seal_size_bytes: 1024, final_segment_size_bytes: 256, ..create_config() };
    let mut replica = Replica::with_storage(move |disk| Storage::new(config.clone(), disk));
    let (mut offsets, mut segment_counts) = (0.., vec![0]);
    for _ in 0..8 {
        for offset in offsets.by_ref().take(200) {
            let record = InputRecord {
                offset: InputOffset(offset),
                timestamp: Timestamp(1),
                data: &[7; 1000],
                cause: Default::default(),
            };
            replica.store.append_input(WorkloadIndex(0), &record);
            replica.store.seal(create_checkpoint(offset + 1));
        }
        replica.run_until_idle();
        segment_counts.push(replica.list_files("segment").len());
    }
    assert!(2 * (segment_counts[8] - segment_counts[7]) < segment_counts[1], "{segment_counts:?}");
}

#[test]
fn spreads_the_merges_of_a_window_over_the_next_window() {
    const WINDOW_MICROS: i64 = 1 << 23;
    const STEP_COUNT: i64 = 8;
    let find_merge_step = |seed| {
        let mut replica = Replica::new(None);
        // Each job advances the time, which seeds the reopened store.
        (0..seed).for_each(|_| drop(replica.run_job()));
        replica.reopen().unwrap();
        let set_step = |replica: &mut Replica, step| {
            let time = Timestamp(100 * WINDOW_MICROS + step * WINDOW_MICROS / STEP_COUNT);
            replica.store.set_times(time, Timestamp(time.0 - 8 * WINDOW_MICROS), Timestamp(0));
        };
        set_step(&mut replica, -1);
        let record = InputRecord {
            offset: InputOffset(0),
            timestamp: Timestamp(1),
            data: b"a",
            cause: Default::default(),
        };
        replica.store.append_input(WorkloadIndex(0), &record);
        replica.store.seal(create_checkpoint(1));
        replica.run_until_idle();
        let flushed_files = replica.list_files("segment");
        let step = (0..=STEP_COUNT).find(|&step| {
            set_step(&mut replica, step);
            replica.run_until_idle();
            replica.list_files("segment") != flushed_files
        });
        step.expect("the merge starts within one window")
    };
    let steps: std::collections::BTreeSet<_> = (0..24).map(find_merge_step).collect();
    assert!(steps.len() >= 6, "{steps:?}");
}

#[test]
fn removes_files_in_steps_unless_many_are_queued() {
    const FILE_SIZE_BYTES: u64 = 1 << 16;
    let list_freed_bytes = |file_count: u64| {
        let mut replica = Replica::new(None);
        for id in 1..=file_count {
            let path = Path::new(DIRECTORY).join(format!("{id:010}.segment"));
            let file = replica.disk.create_file(&path, WriteMode::Buffered).unwrap();
            file.write_all_at(&[1; FILE_SIZE_BYTES as usize], 0).unwrap();
        }
        replica.reopen().unwrap();
        let run_step = |_| {
            let used_bytes = replica.disk.get_used_bytes();
            replica.run_job().unwrap().then(|| used_bytes - replica.disk.get_used_bytes())
        };
        let freed_bytes: Vec<_> = (0..2000).filter_map(run_step).collect();
        assert_eq!(replica.list_files("segment"), []);
        freed_bytes
    };
    assert_eq!(list_freed_bytes(2), [create_config().removal_step_bytes.get(); 32]);
    assert!(list_freed_bytes(100)[0] > 50 * FILE_SIZE_BYTES);
}
