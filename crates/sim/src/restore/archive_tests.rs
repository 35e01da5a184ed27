//! Loads and faults of the archive, after which a restore must have what the leaders report.

use std::time::Duration;

use tailfold_protocol::{
    GroupId, NodeId, Role, Timestamp,
    backup::{BackupRequest, REPLACED_HISTORY_ERROR},
    message::Request,
};
use tailfold_storage::{StoreConfig, fs::FileSystem};

use super::{points::prepare_restore, status::POLL_INTERVAL};
use crate::{
    Variant,
    profile::Profile,
    simulation::{MAX_STALL, Simulation},
    world::{Bucket, DATA_DIRECTORY, Objects, Scheduler},
};

pub(super) const SHARD: GroupId = GroupId(0);

fn generate_profile(scheduler: &mut Scheduler) -> Profile {
    Profile {
        variant: Variant::Restore,
        log_node_count: 3,
        replica_count: 3,
        shard_count: 3,
        workload_count: 6,
        short_audit_horizon: None,
        client_timeout: Duration::from_secs(30),
        max_operation_gap: Duration::from_millis(100),
        ..Profile::generate(scheduler)
    }
}

/// Starts three log nodes with continuous traffic, and an archive that does not fail.
pub(super) fn start_simulation(configure: impl FnOnce(&mut StoreConfig)) -> Simulation {
    start_simulation_with_seed(0, configure)
}

fn start_simulation_with_seed(seed: u64, configure: impl FnOnce(&mut StoreConfig)) -> Simulation {
    let mut scheduler = Scheduler::new(seed);
    let profile = generate_profile(&mut scheduler);
    let mut simulation = Simulation::start(profile, scheduler).unwrap();
    simulation.get_bucket().lock_faults().failed_changes = None;
    let config = &mut simulation.world.config;
    config.replication.max_log_tail_bytes = Some(1 << 20);
    config.store.backup_buffer_bytes = 1 << 20;
    config.store.restore_window = Duration::from_secs(1_000);
    configure(&mut config.store);
    simulation.restart_log_nodes(|_| ());
    simulation.traffic.next_operation_at = Some(simulation.world.scheduler.now);
    simulation.run_for(Duration::from_secs(5)).unwrap();
    simulation
}

impl Simulation {
    fn restart_log_nodes(&mut self, while_stopped: impl FnOnce(&Bucket)) {
        let nodes = self.world.list_nodes(Role::Log);
        nodes.iter().for_each(|node| self.world.kill_process(*node));
        while_stopped(self.get_bucket());
        nodes.into_iter().for_each(|node| self.start_node(node).unwrap());
    }

    pub(super) fn find_leading_node(&self, group: GroupId) -> NodeId {
        self.world.monitor.find_leader(group).unwrap().get_node()
    }

    /// Like `tailfold backup wait`. Returns the latest time that the leaders report.
    fn wait_for_backup(&mut self) -> Timestamp {
        let (time, deadline) = (self.get_true_time(), self.world.scheduler.now + MAX_STALL);
        loop {
            let backup = self.request_backup(BackupRequest::Upload { time }).unwrap();
            if let Some(period) = backup.get_restorable_period().filter(|period| period.end >= time)
            {
                return period.end;
            }
            assert!(self.world.scheduler.now < deadline, "{time} is not reached: {backup:?}");
            self.run_for(POLL_INTERVAL).unwrap();
        }
    }

    /// Requires that `bucket`, as it is when `backup wait` returns, restores the reported time.
    fn check_reported_time_in(&mut self, bucket: &Bucket) {
        let time = self.wait_for_backup();
        let bucket = Bucket::new(bucket.copy_objects(), 0);
        let restore = prepare_restore(&bucket, None).unwrap();
        assert!(restore.config.time >= time, "{} precedes {time}", restore.config.time);
        self.require_progress().unwrap();
        self.check_restore(&bucket, restore).unwrap();
    }

    fn check_reported_time(&mut self) {
        self.check_reported_time_in(&self.get_bucket().clone());
    }
}

/// Starts a simulation in which log node 2 has an outdated copy of the archive at its URL.
fn start_simulation_with_copy() -> (Simulation, NodeId) {
    let mut simulation = start_simulation(|config| config.archive_after = Duration::from_hours(1));
    let (bucket, node) =
        (simulation.get_bucket().clone(), simulation.world.list_nodes(Role::Log)[2]);
    simulation.world.kill_process(node);
    bucket.lock_faults().substitutes.insert(node, Bucket::new(bucket.copy_objects(), 0));
    simulation.run_for(Duration::from_secs(10)).unwrap();
    simulation.start_node(node).unwrap();
    simulation.run_for(MAX_STALL).unwrap();
    (simulation, node)
}

fn replace_objects(bucket: &Bucket, objects: Objects) {
    bucket.copy_objects().into_keys().for_each(|name| bucket.apply_change((name, None)));
    objects.into_iter().for_each(|(name, content)| bucket.apply_change((name, Some(content))));
}

/// Returns the names of the batches of [`SHARD`], newest first.
pub(super) fn list_batch_names(bucket: &Bucket) -> Vec<String> {
    let names = bucket.copy_objects().into_keys().rev();
    names.filter(|name| name.contains("shard-0/batches/")).collect()
}

/// Returns a cluster whose first checkpoints have expired.
fn start_old_simulation() -> Simulation {
    let mut simulation = start_simulation(|config| config.restore_window = Duration::from_secs(4));
    simulation.run_for(Duration::from_secs(20)).unwrap();
    simulation
}

#[test]
fn a_shard_that_fills_its_buffer_in_each_interval_stays_restorable() {
    let mut simulation = start_simulation(|config| {
        (config.backup_interval, config.backup_buffer_bytes) = (Duration::from_secs(20), 8 << 10);
    });
    let start = simulation.wait_for_backup();
    simulation.run_for(Duration::from_secs(30)).unwrap();
    simulation.wait_for_backup();
    let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
    assert!(backup.get_restorable_period().unwrap().start <= start, "{start}: {backup:?}");
    simulation.check_reported_time();
}

#[test]
fn the_backup_continues_in_a_copy_whose_index_is_newer_than_its_batches() {
    let mut simulation = start_old_simulation();
    let listed = simulation.get_bucket().copy_objects();
    simulation.run_for(Duration::from_secs(4)).unwrap();
    let mut copy = simulation.get_bucket().copy_objects();
    copy.retain(|name, _| listed.contains_key(name) || name.ends_with(".segment"));
    simulation.restart_log_nodes(|bucket| replace_objects(bucket, copy));
    simulation.check_reported_time();
}

#[test]
fn the_backup_continues_in_a_copy_that_lacks_the_files_of_its_checkpoints() {
    let mut simulation = start_simulation(|_| ());
    simulation.wait_for_backup();
    let mut copy = simulation.get_bucket().copy_objects();
    copy.retain(|name, _| !name.contains("/files/"));
    simulation.restart_log_nodes(|bucket| replace_objects(bucket, copy));
    simulation.check_reported_time();
}

#[test]
fn the_backup_continues_after_its_last_batches_are_damaged() {
    for damaged_count in [4, usize::MAX] {
        let mut simulation = start_old_simulation();
        simulation.restart_log_nodes(|bucket| {
            let names = list_batch_names(bucket).into_iter().take(damaged_count);
            names.for_each(|name| bucket.apply_change((name, Some(Default::default()))));
        });
        simulation.check_reported_time();
    }
}

#[test]
fn the_backup_continues_after_the_archive_is_swapped_for_an_older_copy() {
    let mut simulation = start_simulation(|config| config.backup_checkpoint_bytes = 1 << 20);
    let mut copy = simulation.get_bucket().copy_objects();
    simulation.run_for(Duration::from_secs(14)).unwrap();
    // Without its latest archived segments, it would not count as this cluster's archive.
    let objects = simulation.get_bucket().copy_objects().into_iter();
    copy.extend(objects.filter(|(name, _)| name.ends_with(".segment")));
    replace_objects(simulation.get_bucket(), copy);
    simulation.check_reported_time();
}

#[test]
fn a_restore_reaches_the_times_before_lost_batches_and_omits_none_silently() {
    let mut simulation = start_simulation(|_| ());
    let time = simulation.wait_for_backup();
    let intact_count = list_batch_names(simulation.get_bucket()).len();
    simulation.run_for(Duration::from_secs(10)).unwrap();
    simulation.wait_for_backup();
    let bucket = Bucket::new(simulation.get_bucket().copy_objects(), 0);
    let names = list_batch_names(&bucket);
    let latest_time = prepare_restore(&bucket, None).unwrap().config.time;
    for name in &names[..names.len() - intact_count] {
        bucket.apply_change((name.clone(), Some(Default::default())));
        let result = prepare_restore(&bucket, None);
        // No restore needs the last batch if another group's backup ends before it starts.
        if *name == names[0]
            && result.as_ref().is_ok_and(|restore| restore.config.time == latest_time)
        {
            simulation.check_restore(&bucket, result.unwrap()).unwrap();
            continue;
        }
        let error = result.unwrap_err().to_string();
        assert!(error.contains(name.split_once('/').unwrap().1), "{error}");
        assert!(error.contains("--restore-time"), "{error}");
    }
    simulation.check_restore(&bucket, prepare_restore(&bucket, Some(time)).unwrap()).unwrap();
}

#[test]
fn a_node_with_an_empty_disk_writes_nothing_to_an_empty_archive() {
    let mut simulation = start_simulation(|_| ());
    let (node, empty) = (simulation.find_leading_node(SHARD), Bucket::default());
    simulation.world.kill_process(node);
    simulation.world.get_host(node).disk = Default::default();
    simulation.get_bucket().lock_faults().substitutes.insert(node, empty.clone());
    simulation.start_node(node).unwrap();
    simulation.run_for(Duration::from_secs(40)).unwrap();
    assert_eq!(empty.copy_objects().into_keys().next(), None);
    simulation.check_reported_time();
}

#[test]
fn a_node_whose_archive_is_a_copy_does_not_split_the_backup() {
    for group in [GroupId(1), GroupId::METADATA] {
        let mut simulation =
            start_simulation(|config| config.archive_after = Duration::from_hours(1));
        let (bucket, node) = (simulation.get_bucket().clone(), simulation.find_leading_node(group));
        let copy = Bucket::new(bucket.copy_objects(), 0);
        simulation.wait_for_backup();
        simulation.world.kill_process(node);
        bucket.lock_faults().substitutes.insert(node, copy);
        simulation.start_node(node).unwrap();
        simulation.run_for(Duration::from_secs(40)).unwrap();
        simulation.check_reported_time();
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        assert_eq!(backup.list_failing_nodes(), [node]);
    }
}

/// Restarts the metadata group's leader on a copy that lacks only the batch which it has just uploaded.
fn start_simulation_with_recent_copy(seed: u64) -> (Simulation, NodeId, Bucket) {
    let mut simulation =
        start_simulation_with_seed(seed, |config| config.archive_after = Duration::from_hours(1));
    let (bucket, node) =
        (simulation.get_bucket().clone(), simulation.find_leading_node(GroupId::METADATA));
    let find_last_batch = |bucket: &Bucket| {
        bucket.copy_objects().into_keys().rfind(|name| name.contains("metadata/batches/"))
    };
    let copy = Bucket::new(bucket.copy_objects(), 0);
    while find_last_batch(&bucket) == find_last_batch(&copy) {
        simulation.run_for(Duration::from_millis(1)).unwrap();
    }
    simulation.world.kill_process(node);
    bucket.lock_faults().substitutes.insert(node, copy.clone());
    simulation.start_node(node).unwrap();
    (simulation, node, copy)
}

/// A known issue: only the killed node knew the batch that its copy lacks.
#[test]
#[should_panic(expected = "the backup has moved to the copy")]
fn the_backup_stays_in_its_archive_if_a_copy_lacks_only_an_unannounced_batch() {
    // The killed node must win the next election, which depends on the seed.
    for seed in 0..32 {
        let (mut simulation, node, copy) = start_simulation_with_recent_copy(seed);
        simulation.run_for(Duration::from_secs(40)).unwrap();
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        if backup.list_failing_nodes() != [node] {
            simulation.check_reported_time_in(&copy);
            assert_eq!(backup.list_failing_nodes().len(), 2, "{backup:?}");
            panic!("the backup has moved to the copy");
        }
        simulation.check_reported_time();
    }
}

/// The groups upload concurrently, before a new batch distinguishes the archives.
#[test]
fn one_archive_restores_the_time_that_is_confirmed_just_after_a_restart_on_a_copy() {
    // About one seed in ten has the race.
    for seed in 0..200 {
        let mut simulation = start_simulation_with_seed(seed, |config| {
            config.archive_after = Duration::from_hours(1)
        });
        let node = simulation.find_leading_node(GroupId::METADATA);
        let copy = Bucket::new(simulation.get_bucket().copy_objects(), 0);
        simulation.wait_for_backup();
        simulation.world.kill_process(node);
        simulation.get_bucket().lock_faults().substitutes.insert(node, copy.clone());
        simulation.start_node(node).unwrap();
        simulation.run_for(Duration::from_millis(100)).unwrap();
        let time = simulation.wait_for_backup();
        let is_restorable = [simulation.get_bucket(), &copy].into_iter().any(|bucket| {
            let bucket = Bucket::new(bucket.copy_objects(), 0);
            prepare_restore(&bucket, None).unwrap().config.time >= time
        });
        assert!(is_restorable, "neither archive restores {time}: seed={seed}");
    }
}

#[test]
fn the_backup_moves_to_a_copy_with_a_rolling_restart() {
    let mut simulation = start_simulation(|config| config.archive_after = Duration::from_hours(1));
    let bucket = simulation.get_bucket().clone();
    let copy = Bucket::new(bucket.copy_objects(), 0);
    let nodes = simulation.world.list_nodes(Role::Log);
    for &node in &nodes {
        simulation.check_reported_time();
        simulation.world.kill_process(node);
        bucket.lock_faults().substitutes.insert(node, copy.clone());
        simulation.start_node(node).unwrap();
        simulation.run_for(MAX_STALL).unwrap();
    }
    simulation.check_reported_time_in(&copy);
}

#[test]
fn a_node_that_cannot_use_the_archive_leads_no_group_until_it_can() {
    for (group, is_readable) in [(SHARD, false), (SHARD, true), (GroupId::METADATA, false)] {
        let mut simulation = start_simulation(|_| ());
        let (node, start) = (simulation.find_leading_node(group), simulation.wait_for_backup());
        let mut faults = simulation.get_bucket().lock_faults();
        faults.unwritable_nodes.insert(node);
        faults.unreadable_nodes.extend((!is_readable).then_some(node));
        drop(faults);
        simulation.run_for(MAX_STALL).unwrap();
        let has_returned = |simulation: &Simulation| simulation.find_leading_node(group) == node;
        assert!(!simulation.run_until(2 * MAX_STALL, has_returned).unwrap());
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        assert_eq!(backup.list_failing_nodes(), [node]);
        assert!(backup.get_age() < Duration::from_secs(2), "{backup:?}");
        assert!(backup.get_restorable_period().unwrap().start <= start, "{start}: {backup:?}");
        simulation.check_reported_time();

        *simulation.get_bucket().lock_faults() = Default::default();
        simulation.run_for(MAX_STALL).unwrap();
        assert!(has_returned(&simulation));
    }
}

#[test]
fn an_outage_of_the_archive_for_all_nodes_causes_no_election() {
    let mut simulation = start_simulation(|_| ());
    simulation.run_for(MAX_STALL).unwrap();
    let list_leaders = |simulation: &Simulation| {
        let groups = simulation.list_groups().into_iter();
        groups.map(|group| simulation.world.monitor.find_leader(group)).collect::<Vec<_>>()
    };
    let leaders = list_leaders(&simulation);
    for is_down in [true, false, true, false] {
        simulation.set_archive_outage(is_down);
        let has_changed = |simulation: &Simulation| list_leaders(simulation) != leaders;
        assert!(!simulation.run_until(MAX_STALL, has_changed).unwrap(), "is_down={is_down}");
    }
}

#[test]
fn a_node_with_a_shorter_restore_window_deletes_nothing_early() {
    let mut simulation = start_simulation(|config| config.restore_window = Duration::from_secs(80));
    let (node, time) = (simulation.find_leading_node(SHARD), simulation.wait_for_backup());
    simulation.world.kill_process(node);
    simulation.world.config.store.restore_window = Duration::from_secs(2);
    simulation.start_node(node).unwrap();
    simulation.run_for(Duration::from_secs(60)).unwrap();
    assert_eq!(simulation.find_leading_node(SHARD), node);
    let bucket = simulation.get_bucket().clone();
    simulation.check_restore(&bucket, prepare_restore(&bucket, Some(time)).unwrap()).unwrap();
}

#[test]
fn a_node_without_an_archive_in_its_configuration_leads_no_group() {
    let mut simulation = start_simulation(|_| ());
    let node = simulation.find_leading_node(SHARD);
    simulation.world.kill_process(node);
    let bucket = simulation.world.config.archive.take();
    simulation.start_node(node).unwrap();
    simulation.world.config.archive = bucket;
    simulation.run_for(Duration::from_secs(45)).unwrap();
    simulation.check_reported_time();
    let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
    assert_eq!(backup.list_failing_nodes(), [node]);
}

#[test]
fn a_majority_that_an_override_has_replaced_stops_its_backup() {
    // Both runs have the same history so far. The second stands for the nodes that are cut off.
    let [mut simulation, mut abandoned] =
        [(); 2].map(|()| start_simulation(|config| config.archive_after = Duration::from_hours(1)));
    simulation.traffic.next_operation_at = None;
    simulation.run_for(Duration::from_secs(2)).unwrap();
    let (nodes, bucket) = (simulation.world.list_nodes(Role::Log), simulation.get_bucket().clone());
    abandoned.restart_log_nodes(|own_bucket| {
        own_bucket
            .lock_faults()
            .substitutes
            .extend(nodes.iter().map(|node| (*node, bucket.clone())));
    });
    nodes[1..].iter().for_each(|node| simulation.world.kill_process(*node));
    simulation.run_for(Duration::from_secs(3)).unwrap();
    for group in simulation.list_groups() {
        let recipient = tailfold_client::core::Recipient::Replica(group, nodes[0]);
        simulation.send_request(recipient, Request::ForceSoleVoter, MAX_STALL).unwrap().unwrap();
    }
    simulation.traffic.next_operation_at = Some(simulation.world.scheduler.now);
    let run_both = |simulation: &mut Simulation, abandoned: &mut Simulation| {
        for _ in 0..100 {
            simulation.run_for(POLL_INTERVAL).unwrap();
            let lag = simulation.world.scheduler.now.duration_since(abandoned.world.scheduler.now);
            abandoned.run_for(lag).unwrap();
        }
    };
    run_both(&mut simulation, &mut abandoned);
    let start = simulation.wait_for_backup();
    run_both(&mut simulation, &mut abandoned);
    let refused = abandoned.request_backup(BackupRequest::GetStatus).unwrap();
    for status in refused.groups.values() {
        assert!(
            status.error.as_ref().is_some_and(|error| error.contains("override")),
            "{status:?}"
        );
    }
    let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
    assert!(backup.get_restorable_period().unwrap().start <= start, "{start}: {backup:?}");
    simulation.check_reported_time();
}

#[test]
fn an_outage_of_the_archive_does_not_move_the_backup_to_a_copy() {
    for restarts_nodes in [false, true] {
        let (mut simulation, node) = start_simulation_with_copy();
        simulation.set_archive_outage(true);
        if restarts_nodes {
            simulation.restart_log_nodes(|_| ());
        }
        simulation.run_for(Duration::from_secs(30)).unwrap();
        simulation.set_archive_outage(false);
        simulation.run_for(MAX_STALL).unwrap();
        simulation.check_reported_time();
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        assert_eq!(backup.list_failing_nodes(), [node], "restarts_nodes={restarts_nodes}");
    }
}

#[test]
fn an_archive_that_is_added_to_all_nodes_but_one_receives_the_backup() {
    let mut scheduler = Scheduler::new(0);
    let mut simulation = Simulation::start(generate_profile(&mut scheduler), scheduler).unwrap();
    simulation.get_bucket().lock_faults().failed_changes = None;
    let (nodes, bucket) =
        (simulation.world.list_nodes(Role::Log), simulation.world.config.archive.take());
    nodes.iter().for_each(|node| simulation.world.kill_process(*node));
    // The nodes forget that they have seen the marker.
    for &node in &nodes {
        let disk = simulation.world.get_host(node).disk.clone();
        disk.resume();
        let paths = disk.list_files().into_iter().map(|(path, _)| path);
        for path in paths.filter(|path| path.to_string_lossy().contains("/archive-")) {
            disk.remove_file(&path).unwrap();
        }
        simulation.start_node(node).unwrap();
    }
    simulation.world.config.archive = bucket;
    replace_objects(simulation.get_bucket(), Objects::default());
    for &node in &nodes[..2] {
        simulation.run_for(MAX_STALL).unwrap();
        simulation.world.stop_gracefully(node);
        simulation.run_for(MAX_STALL).unwrap();
        simulation.world.kill_process(node);
        simulation.start_node(node).unwrap();
    }
    simulation.run_for(2 * MAX_STALL).unwrap();
    simulation.wait_for_backup();
    let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
    assert_eq!(backup.list_failing_nodes(), [nodes[2]]);
}

#[test]
fn the_backup_continues_after_the_survivor_of_an_override_loses_its_disk() {
    let mut simulation = start_simulation(|config| config.archive_after = Duration::from_hours(1));
    simulation.traffic.next_operation_at = None;
    simulation.run_for(Duration::from_secs(2)).unwrap();
    let nodes = simulation.world.list_nodes(Role::Log);
    nodes[1..].iter().for_each(|node| simulation.world.kill_process(*node));
    simulation.run_for(Duration::from_secs(3)).unwrap();
    // The survivor runs in another simulation, so that this one's clients never learn its map.
    let mut survivor = start_simulation(|config| config.archive_after = Duration::from_hours(1));
    survivor.traffic.next_operation_at = None;
    survivor.run_for(Duration::from_secs(2)).unwrap();
    nodes[1..].iter().for_each(|node| survivor.world.kill_process(*node));
    survivor.run_for(Duration::from_secs(3)).unwrap();
    for group in survivor.list_groups() {
        let recipient = tailfold_client::core::Recipient::Replica(group, nodes[0]);
        survivor.send_request(recipient, Request::ForceSoleVoter, MAX_STALL).unwrap().unwrap();
    }
    survivor.wait_for_backup();
    simulation.world.kill_process(nodes[0]);
    replace_objects(simulation.get_bucket(), survivor.get_bucket().copy_objects());
    nodes[1..].iter().for_each(|node| simulation.start_node(*node).unwrap());
    simulation.run_for(MAX_STALL).unwrap();
    let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
    assert_eq!(backup.find_error(), Some(REPLACED_HISTORY_ERROR));

    simulation.world.get_host(nodes[0]).disk = Default::default();
    simulation.start_node(nodes[0]).unwrap();
    simulation.traffic.next_operation_at = Some(simulation.world.scheduler.now);
    simulation.run_for(MAX_STALL).unwrap();
    simulation.check_reported_time();
}

#[test]
fn reinstalled_nodes_start_no_second_history_over_the_backup() {
    let mut simulation = start_simulation(|_| ());
    let expected = simulation.reinstall_log_nodes(false);
    assert!(simulation.get_bucket().copy_objects() == expected, "the backup has changed");
}

#[test]
fn nodes_that_are_reinstalled_during_an_outage_do_not_replace_the_backup() {
    for is_restored in [false, true] {
        let mut simulation = start_simulation(|_| ());
        if is_restored {
            simulation.traffic.next_operation_at = None;
            // The random traffic can have omitted a workload.
            simulation.require_progress().unwrap();
            simulation.verify_histories().unwrap();
            simulation.wait_for_backup();
            let bucket = Bucket::new(simulation.get_bucket().copy_objects(), 0);
            let restore = prepare_restore(&bucket, None).unwrap();
            let point = simulation.check_restore(&bucket, restore).unwrap();
            simulation.create_restored_cluster(point).unwrap();
            simulation.get_bucket().lock_faults().blocks_copies = false;
            // Without their source, the reinstalled nodes would create no replica.
            simulation.start_restored_service(false).unwrap();
        }
        let bucket = Bucket::new(simulation.reinstall_log_nodes(true), 0);
        let expected_time = prepare_restore(&bucket, None).unwrap().config.time;
        let bucket = Bucket::new(simulation.get_bucket().copy_objects(), 0);
        let restore = prepare_restore(&bucket, None).unwrap();
        assert_eq!(restore.config.time, expected_time, "is_restored={is_restored}");
        simulation.check_restore(&bucket, restore).unwrap();
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        let error = backup.find_error().unwrap_or_default();
        assert!(error.contains("--restore-from"), "{backup:?}");
    }
}

#[test]
fn reinstalled_nodes_whose_clocks_are_behind_do_not_replace_the_backup() {
    // The second history starts before the first one, or during it.
    for duration in [Duration::ZERO, 2 * MAX_STALL] {
        let mut simulation = start_simulation(|_| ());
        simulation.run_for(duration).unwrap();
        let expected = simulation.reinstall_log_nodes_with(true, 2 * MAX_STALL);
        simulation.run_for(2 * MAX_STALL).unwrap();
        let mut actual = simulation.get_bucket().copy_objects();
        actual.retain(|name, content| {
            name.contains("/backup/") && expected.get(name) != Some(content)
        });
        assert_eq!(actual.keys().next(), None, "the empty history has changed the backup");
        let bucket = Bucket::new(simulation.get_bucket().copy_objects(), 0);
        let expected_time = prepare_restore(&Bucket::new(expected, 0), None).unwrap().config.time;
        assert_eq!(prepare_restore(&bucket, None).unwrap().config.time, expected_time);
    }
}

impl Simulation {
    /// Starts every log node from the directory of `init`, and returns the earlier objects.
    fn reinstall_log_nodes(&mut self, has_outage: bool) -> Objects {
        self.reinstall_log_nodes_with(has_outage, Duration::ZERO)
    }

    /// Like [`Self::reinstall_log_nodes`], after all clocks are set back by `clock_step`.
    fn reinstall_log_nodes_with(&mut self, has_outage: bool, clock_step: Duration) -> Objects {
        self.traffic.next_operation_at = None;
        self.wait_for_backup();
        let nodes = self.world.list_nodes(Role::Log);
        nodes.iter().for_each(|node| self.world.kill_process(*node));
        let objects = self.get_bucket().copy_objects();
        if has_outage {
            // The nodes cannot tell that they are no new cluster, so their terms and indexes start again.
            self.run_for(MAX_STALL).unwrap();
            self.world.monitor = Default::default();
        }
        self.world.set_clocks_back(clock_step);
        self.set_archive_outage(has_outage);
        for node in nodes {
            let disk = &mut self.world.get_host(node).disk;
            *disk = Default::default();
            tailfold_log::write_bootstrap_marker(disk, DATA_DIRECTORY.as_ref()).unwrap();
            self.start_node(node).unwrap();
        }
        self.set_archive_outage(false);
        self.run_for(MAX_STALL).unwrap();
        objects
    }
}

#[test]
fn a_restore_notices_that_the_batches_of_a_confirmed_time_seem_missing() {
    let mut simulation = start_simulation(|config| config.backup_checkpoint_bytes = 1 << 20);
    simulation.wait_for_backup();
    simulation.run_for(Duration::from_secs(5)).unwrap();
    let intact_count = list_batch_names(simulation.get_bucket()).len();
    simulation.run_for(POLL_INTERVAL).unwrap();
    simulation.wait_for_backup();
    // Without `s3:ListBucket`, a refused object looks like this.
    let bucket = Bucket::new(simulation.get_bucket().copy_objects(), 0);
    let names = list_batch_names(&bucket);
    names[..names.len() - intact_count]
        .iter()
        .for_each(|name| bucket.apply_change((name.clone(), None)));
    let error = prepare_restore(&bucket, None).unwrap_err().to_string();
    assert!(error.contains("shard-0/batches/") && error.contains("--restore-time"), "{error}");
}

#[test]
fn repeated_requests_for_a_verification_do_not_restart_its_pass() {
    let mut simulation = start_simulation(|config| {
        config.backup_interval = Duration::from_millis(50);
        config.scrub_interval = Duration::from_hours(1);
    });
    // A pass over these batches takes many jobs.
    simulation.run_for(Duration::from_secs(60)).unwrap();
    let first_time = simulation.wait_for_backup();
    let (mut time, deadline) = (first_time, simulation.world.scheduler.now + MAX_STALL);
    loop {
        let backup = simulation.request_backup(BackupRequest::Verify { time }).unwrap();
        let status = &backup.groups[&SHARD];
        if status.verification.as_ref().is_some_and(|result| result.started_at >= first_time) {
            return;
        }
        assert!(simulation.world.scheduler.now < deadline, "no pass ends: {status:?}");
        time = status.restorable_period.unwrap().end;
    }
}

#[test]
fn a_later_verification_does_not_hide_the_damage_that_an_earlier_one_has_repaired() {
    let mut simulation = start_simulation(|config| config.scrub_interval = Duration::from_hours(1));
    let list_damaged_names = |simulation: &mut Simulation, time| loop {
        let mut backup = simulation.request_backup(BackupRequest::Verify { time }).unwrap();
        let result = backup.groups.remove(&GroupId::METADATA).unwrap().verification;
        if let Some(result) = result.filter(|result| result.started_at >= time) {
            return Vec::from_iter(result.damaged_objects.into_iter().map(|object| object.name));
        }
        assert!(simulation.get_true_time().duration_since(time) < MAX_STALL, "no pass ends");
        simulation.run_for(POLL_INTERVAL).unwrap();
    };
    // The scrub repairs nothing without a request, and a checkpoint would.
    simulation.traffic.next_operation_at = None;
    simulation.run_for(MAX_STALL).unwrap();
    let first_time = simulation.get_true_time();
    let mut names = simulation.get_bucket().copy_objects().into_keys();
    let name = names.find(|name| name.ends_with("backup/cluster")).unwrap();
    simulation.get_bucket().apply_change((name, None));
    assert_eq!(list_damaged_names(&mut simulation, first_time), ["backup/cluster"]);
    let second_time = simulation.get_true_time();
    assert_eq!(list_damaged_names(&mut simulation, second_time), [""; 0]);
    // The first caller can still be waiting for another group.
    assert_eq!(list_damaged_names(&mut simulation, first_time), ["backup/cluster"]);
}

#[test]
fn a_node_that_cannot_read_the_archive_does_not_stop_the_backup_after_a_rollback() {
    for restarts_nodes in [false, true] {
        let mut simulation =
            start_simulation(|config| config.archive_after = Duration::from_hours(1));
        let earlier_objects = simulation.get_bucket().copy_objects();
        simulation.run_for(MAX_STALL).unwrap();
        let (node, refusing_bucket) =
            (simulation.find_leading_node(GroupId::METADATA), Bucket::new(Objects::new(), 0));
        refusing_bucket.lock_faults().is_down = true;
        simulation.world.kill_process(node);
        simulation.get_bucket().lock_faults().substitutes.insert(node, refusing_bucket);
        simulation.start_node(node).unwrap();
        if restarts_nodes {
            simulation.restart_log_nodes(|bucket| replace_objects(bucket, earlier_objects));
        } else {
            simulation.run_for(MAX_STALL).unwrap();
            replace_objects(simulation.get_bucket(), earlier_objects);
        }
        simulation.run_for(2 * MAX_STALL).unwrap();
        simulation.check_reported_time();
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        assert_eq!(backup.list_failing_nodes(), [node], "restarts_nodes={restarts_nodes}");
    }
}

#[test]
fn nodes_that_cannot_read_the_backup_at_their_first_start_restore_it_at_their_next() {
    let mut scheduler = Scheduler::new(0);
    let profile = Profile {
        log_node_count: 6,
        replica_count: 5,
        shard_count: 6,
        ..generate_profile(&mut scheduler)
    };
    let mut simulation = Simulation::start(profile, scheduler).unwrap();
    simulation.require_progress().unwrap();
    simulation.verify_histories().unwrap();
    simulation.wait_for_backup();
    let bucket = Bucket::new(simulation.get_bucket().copy_objects(), 0);
    let point = simulation.check_restore(&bucket, prepare_restore(&bucket, None).unwrap()).unwrap();
    simulation.create_restored_cluster(point).unwrap();

    // The other nodes are a majority of the metadata group, but not of every shard.
    let nodes = simulation.world.list_nodes(Role::Log).split_off(3);
    let refusing_bucket = Bucket::new(Objects::new(), 1);
    refusing_bucket.lock_faults().is_down = true;
    for &node in &nodes {
        simulation.world.kill_process(node);
        simulation.get_bucket().lock_faults().substitutes.insert(node, refusing_bucket.clone());
        let disk = &mut simulation.world.get_host(node).disk;
        *disk = Default::default();
        tailfold_log::write_bootstrap_marker(disk, DATA_DIRECTORY.as_ref()).unwrap();
        simulation.start_node(node).unwrap();
    }
    simulation.run_for(MAX_STALL).unwrap();
    simulation.get_bucket().lock_faults().substitutes.clear();
    for node in nodes {
        simulation.world.kill_process(node);
        simulation.start_node(node).unwrap();
        simulation.run_for(Duration::from_secs(4)).unwrap();
    }
    simulation.start_restored_service(true).unwrap();
    simulation.verify_histories().unwrap();
}
