//! What verifications and the scrub read, across elections.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{backup::BackupRequest, message::Request};

use super::archive_tests::{SHARD, list_batch_names, start_simulation};
use crate::simulation::{MAX_STALL, Simulation};

type ReadBytes = BTreeMap<String, usize>;

impl Simulation {
    fn restart_shard_leader(&mut self) {
        let node = self.find_leading_node(SHARD);
        self.world.kill_process(node);
        self.start_node(node).unwrap();
    }

    /// Adds the reads of the batches of [`SHARD`] since the last call.
    fn collect_batch_reads(&self, read_bytes: &mut ReadBytes) {
        let reads = self.get_bucket().take_read_bytes().into_iter();
        for (name, size_bytes) in reads.filter(|(name, _)| name.contains("shard-0/batches/")) {
            *read_bytes.entry(name).or_default() += size_bytes;
        }
    }
}

#[test]
fn each_verification_reads_every_batch_once_through_three_elections() {
    let mut simulation = start_simulation(|config| {
        config.backup_interval = Duration::from_millis(20);
        config.scrub_interval = Duration::from_hours(1);
    });
    simulation.run_for(Duration::from_secs(120)).unwrap();
    // The second one finds the stored result of the first.
    for _ in 0..2 {
        let (names, mut read_bytes) = (list_batch_names(simulation.get_bucket()), ReadBytes::new());
        simulation.get_bucket().take_read_bytes();
        let time = simulation.start_verification().unwrap();
        for election_count in 1..=3 {
            let deadline = simulation.world.scheduler.now + MAX_STALL;
            while read_bytes.len() < election_count * names.len() / 5 {
                assert!(simulation.world.scheduler.now < deadline, "the pass stalls");
                let request = Request::Backup(BackupRequest::Verify { time });
                simulation.require_response(SHARD, request).unwrap();
                simulation.collect_batch_reads(&mut read_bytes);
            }
            let unread_count = names.iter().filter(|name| !read_bytes.contains_key(*name)).count();
            assert!(unread_count > 0, "the pass has ended: batch_count={}", names.len());
            simulation.restart_shard_leader();
        }
        simulation.wait_for_verification(time).unwrap();
        simulation.restart_shard_leader();
        simulation.wait_for_verification(time).unwrap();
        simulation.collect_batch_reads(&mut read_bytes);

        let (objects, mut totals) = (simulation.get_bucket().copy_objects(), (0, 0));
        for name in &names {
            let (expected, actual) =
                (objects[name].len(), read_bytes.get(name).copied().unwrap_or(0));
            assert!(actual >= expected, "{name}: read_bytes={actual}, size_bytes={expected}");
            totals = (totals.0 + actual, totals.1 + expected);
        }
        assert!(100 * totals.0 <= 105 * totals.1, "(read_bytes, size_bytes)={totals:?}");
    }
}

#[test]
fn a_scrub_that_is_too_slow_for_its_pass_reads_every_batch_before_it_expires() {
    let mut simulation = start_simulation(|config| {
        (config.restore_window, config.scrub_bytes_per_second) = (Duration::from_secs(20), 1);
    });
    simulation.get_bucket().take_read_bytes();
    let (older_objects, mut objects) = (simulation.get_bucket().copy_objects(), BTreeMap::new());
    for _ in 0..6 {
        simulation.run_for(Duration::from_secs(10)).unwrap();
        objects.extend(simulation.get_bucket().copy_objects());
        simulation.restart_shard_leader();
    }
    let (retained_names, mut read_bytes) =
        (list_batch_names(simulation.get_bucket()), ReadBytes::new());
    simulation.collect_batch_reads(&mut read_bytes);
    objects.retain(|name, _| {
        name.contains("shard-0/batches/")
            && !retained_names.contains(name)
            && !older_objects.contains_key(name)
    });
    assert!(objects.len() > 20, "expired_count={}", objects.len());
    for (name, content) in objects {
        assert!(read_bytes.get(&name) >= Some(&content.len()), "{name} has expired unread");
    }
}

#[test]
fn a_new_leader_reports_the_damage_that_an_earlier_one_has_found() {
    let mut simulation = start_simulation(|config| config.scrub_interval = Duration::from_hours(1));
    // Only a pass reads an old checkpoint.
    let mut names = simulation.get_bucket().copy_objects().into_keys();
    let name = names.find(|name| name.contains("shard-0/checkpoints/")).unwrap();
    simulation.get_bucket().apply_change((name.clone(), None));
    simulation.verify_backup().unwrap_err();
    simulation.restart_shard_leader();
    simulation.run_for(MAX_STALL).unwrap();
    let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
    let [object] = &backup.groups[&SHARD].damaged_objects[..] else { panic!("{backup:?}") };
    assert!(name.ends_with(&object.name), "{object:?}");
}

#[test]
fn a_verification_finds_the_loss_of_a_segment_that_was_archived_after_the_latest_checkpoint() {
    let mut simulation = start_simulation(|config| {
        (config.archive_after, config.backup_checkpoint_bytes) = (Duration::from_secs(1), u64::MAX);
        config.scrub_interval = Duration::from_hours(1);
    });
    let list_names = |simulation: &Simulation, directory: &str| -> Vec<_> {
        let names = simulation.get_bucket().copy_objects().into_keys();
        names.filter(|name| name.contains(directory)).collect()
    };
    simulation.run_for(MAX_STALL).unwrap();
    let checkpoint_names = list_names(&simulation, "shard-0/checkpoints/");
    let older_names = list_names(&simulation, "/shard-0/");
    simulation.run_for(Duration::from_secs(20)).unwrap();
    let mut names = list_names(&simulation, "/shard-0/").into_iter();
    let name =
        names.find(|name| name.ends_with(".segment") && !older_names.contains(name)).unwrap();
    simulation.run_for(Duration::from_secs(5)).unwrap();
    simulation.verify_backup().unwrap();

    simulation.get_bucket().apply_change((name.clone(), Some(vec![0].into())));
    simulation.verify_backup().unwrap_err();
    assert_eq!(list_names(&simulation, "shard-0/checkpoints/"), checkpoint_names);
    let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
    let [object] = &backup.groups[&SHARD].damaged_objects[..] else { panic!("{backup:?}") };
    assert!(name.ends_with(&object.name), "{object:?}");
}
