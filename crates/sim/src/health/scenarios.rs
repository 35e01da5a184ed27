//! Runs in which one kind of work waits for too long. The seed selects the cause, and whether the
//! clocks step back and the leader is lost or restarts meanwhile.

use std::time::Duration;

use rand::RngExt;
use tailfold_protocol::{
    AppId, GroupId, Role, Timestamp, deployment::GuestLimits, metadata::Change, wait::WaitKind,
};
use tailfold_runtime::PreparedModule;
use tailfold_status::{ClusterReport, Observations};
use tailfold_transfer_guest::{Request, format_key};

use super::{KnownWait, MAX_BACKUP_AGE, POLL_INTERVAL, Work};
use crate::{
    check::{Violation, ensure},
    guest::Behavior,
    profile::Profile,
    simulation::{MAX_STALL, Simulation},
    traffic::Traffic,
    world::Scheduler,
};

const CLOCK_STEP: Duration = Duration::from_secs(600);
/// An input uses more gas than one job of an agent may.
const SLOW_GUEST: &str = r#"(module
  (memory (export "memory") 1)
  (func (export "apply") (param $count i32) (param i64 i64)
    (local.set $count (i32.const 12000000))
    (loop (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1)))))))"#;
const SLOW_INPUT_COUNT: usize = 40;
const FREE_DISK_BYTES: u64 = 4 << 20;
/// A wait is reported at most this much early.
const EARLY_TOLERANCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    FrozenAgents,
    /// The workload commits steps all the time, and falls behind.
    SlowGuest,
    /// No timer's input can be saved.
    FullDisks,
    UndeployedReceiver,
    /// A client reaches no replica of one shard, while every node is healthy.
    IsolatedProducer,
    ArchiveOutage,
}

impl Cause {
    const ALL: [Self; 6] = [
        Self::FrozenAgents,
        Self::SlowGuest,
        Self::FullDisks,
        Self::UndeployedReceiver,
        Self::IsolatedProducer,
        Self::ArchiveOutage,
    ];

    fn get_work(self) -> Work {
        match self {
            Self::FrozenAgents | Self::SlowGuest => Work::Shard(WaitKind::Input),
            Self::FullDisks => Work::Shard(WaitKind::Timer),
            Self::UndeployedReceiver => Work::Shard(WaitKind::Message),
            Self::IsolatedProducer => Work::Shard(WaitKind::Batch),
            Self::ArchiveOutage => Work::Backup,
        }
    }

    fn is_caused_by_nodes(self) -> bool {
        matches!(self, Self::FrozenAgents | Self::FullDisks)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disturbance {
    None,
    ClockStep,
    /// The node can lead again, with only what its disk holds.
    LeaderRestart,
    ClockStepAndLeaderLoss,
    /// The clocks step back as the wait starts, which no replica remembers after its restart.
    ClockStepAndAllRestarts,
}

struct Scenario {
    simulation: Simulation,
    cause: Cause,
    disturbance: Disturbance,
    /// Whether an outage of the archive starts only once a time is restorable.
    awaits_first_backup: bool,
    /// Plants a defect in the cluster's answers.
    distort_observations: fn(&mut Observations),
}

pub fn run_wait_scenario(seed: u64) -> Result<Simulation, Violation> {
    Scenario::start(seed)?.run()
}

/// Returns the number of unprocessed inputs in the slow guest's shard, if that answers.
fn fetch_waiting_count(simulation: &mut Simulation) -> Result<Option<u64>, Violation> {
    let status = simulation.fetch_observations()?.status;
    let shard = status.cluster_map.locate_shard(AppId(1), &format_key(0));
    let answer = status.shards[shard.0 as usize].as_ref().ok();
    Ok(answer.map(|answer| answer.input_count - answer.processed_input_count))
}

fn has_backup(simulation: &mut Simulation) -> Result<bool, Violation> {
    let backup = simulation.fetch_observations()?.backup.ok().flatten();
    Ok(backup.is_some_and(|backup| backup.get_restorable_period().is_some()))
}

impl Scenario {
    fn start(seed: u64) -> Result<Self, Violation> {
        use Disturbance::*;
        let disturbances =
            [None, ClockStep, LeaderRestart, ClockStepAndLeaderLoss, ClockStepAndAllRestarts];
        let cause = Cause::ALL[seed as usize % Cause::ALL.len()];
        let disturbance = disturbances[seed as usize / Cause::ALL.len() % disturbances.len()];
        let awaits_first_backup =
            (seed as usize / Cause::ALL.len() / disturbances.len()).is_multiple_of(2);
        let mut scheduler = Scheduler::new(seed);
        let profile = Profile {
            log_node_count: if cause == Cause::IsolatedProducer { 6 } else { 3 },
            replica_count: 3,
            shard_count: 2,
            short_audit_horizon: Option::None,
            client_timeout: 4 * MAX_STALL,
            ..Profile::generate(&mut scheduler)
        };
        tracing::info!(?cause, ?disturbance, ?profile);
        let mut simulation = Simulation::start(profile, scheduler)?;
        let config = &mut simulation.world.config;
        config.archive.get_or_insert_default();
        // No replica moves to a node that the isolated producer reaches.
        config.replication.dead_node_timeout = CLOCK_STEP;
        // A full disk then still has room for the WAL.
        config.replication.min_available_bytes = 2 * FREE_DISK_BYTES;
        for node in simulation.list_servers() {
            simulation.world.kill_process(node);
            simulation.start_node(node)?;
        }
        simulation.require_progress()?;
        simulation.require_health()?;
        Ok(Self {
            simulation,
            cause,
            disturbance,
            awaits_first_backup,
            distort_observations: |_| {},
        })
    }

    fn run(mut self) -> Result<Simulation, Violation> {
        let (work, since) = (self.cause.get_work(), self.start_wait()?);
        // Without a first backup, the age counts from 1970.
        let is_overdue_at_once = work == Work::Backup && !has_backup(&mut self.simulation)?;
        if self.disturbance == Disturbance::ClockStepAndAllRestarts {
            // After the short step, the clocks can catch up before the restarts.
            let step = self.simulation.world.scheduler.draw_item(&[2 * POLL_INTERVAL, CLOCK_STEP]);
            self.set_clocks_back(step);
        }
        let limit = if work == Work::Backup { MAX_BACKUP_AGE } else { MAX_STALL };
        let (mut overdue_count, mut is_node_down) = (0, false);
        let disturbed_index = self.simulation.world.scheduler.random.random_range(0..8);
        for index in 0..limit.as_secs() + 10 {
            if index == disturbed_index {
                is_node_down = self.apply_disturbance()?;
            }
            self.simulation.run_for(POLL_INTERVAL)?;
            let mut observations = self.simulation.fetch_observations()?;
            (self.distort_observations)(&mut observations);
            let (time, report) = (observations.time, ClusterReport::new(observations));
            let mut waits = self.simulation.list_known_waits()?;
            waits.extend(self.is_work_waiting()?.then_some(KnownWait { work, since }));
            let mut is_overdue = false;
            for wait in waits {
                is_overdue |= wait.check_report(&report, time)? && wait.work == work;
            }
            overdue_count += u32::from(is_overdue);
            let elapsed = self.simulation.get_true_time().duration_since(since);
            ensure!(
                elapsed + EARLY_TOLERANCE >= MAX_STALL
                    || is_overdue_at_once
                    || report
                        .waits
                        .iter()
                        .all(|wait| u128::from(wait.wait_ms) <= MAX_STALL.as_millis()),
                Health,
                "after {elapsed:?}, the report has {:?}",
                report.waits
            );
            if !self.cause.is_caused_by_nodes() {
                let is_overdue = |wait_ms: u64| u128::from(wait_ms) > MAX_STALL.as_millis();
                ensure!(
                    (report.are_nodes_healthy || is_node_down)
                        && !report
                            .waits
                            .iter()
                            .any(|wait| wait.is_caused_by_nodes && is_overdue(wait.wait_ms)),
                    Health,
                    "{:?} fails --nodes-only: {:?}",
                    self.cause,
                    report.problems
                );
            } else if is_overdue {
                ensure!(!report.are_nodes_healthy, Health, "{:?} passes --nodes-only", self.cause);
            }
        }
        ensure!(overdue_count > 0, Health, "{:?} caused no wait of {work:?}", self.cause);
        self.end_faults()?;
        self.simulation.require_health()?;
        Ok(self.simulation)
    }

    /// Returns a time from which the work waits, or up to `EARLY_TOLERANCE` later.
    fn start_wait(&mut self) -> Result<Timestamp, Violation> {
        let simulation = &mut self.simulation;
        let (agents, client) = (simulation.world.list_nodes(Role::Agent), Traffic::CLIENTS[0]);
        match self.cause {
            Cause::FrozenAgents => {
                agents.into_iter().for_each(|agent| simulation.world.freeze_process(agent));
                simulation.append_inputs(client, 0, &[Behavior::EmitOnce]);
            }
            Cause::SlowGuest => {
                let limits = GuestLimits { gas_per_input: 1 << 30, ..GuestLimits::default() };
                let runtime = &simulation.world.config.runtime;
                let PreparedModule { bytes: module, source_hash, .. } = runtime
                    .prepare_module(SLOW_GUEST.as_bytes(), &limits)
                    .expect("the guest is valid");
                let (app, options) = ("slow".into(), Default::default());
                let change = Change::Deploy { app, module, source_hash, limits, options };
                let request = simulation.build_change_request(change);
                simulation.require_response(GroupId::METADATA, request)?;
                simulation.run_for(POLL_INTERVAL)?;
                for agent in agents {
                    simulation.world.get_host(agent).added_write_latency = Duration::from_secs(1);
                }
                simulation.append_transfers(client, 0, &vec![Vec::new(); SLOW_INPUT_COUNT]);
                while fetch_waiting_count(simulation)? == Some(0) {}
            }
            Cause::FullDisks => {
                simulation.deploy_transfers()?;
                let deadline = simulation.get_true_time().saturating_add(5 * POLL_INTERVAL);
                let timer = Request::SetTimers { first_id: 0, count: 1, deadline_us: deadline.0 };
                simulation.append_transfers(client, 0, &[timer.encode()]);
                simulation.run_for(2 * POLL_INTERVAL)?;
                for node in simulation.world.list_nodes(Role::Log) {
                    let host = simulation.world.get_host(node);
                    host.disk
                        .set_capacity_bytes(Some(host.disk.get_used_bytes() + FREE_DISK_BYTES));
                    host.is_disk_full = true;
                }
                simulation.run_for(deadline.duration_since(simulation.get_true_time()))?;
            }
            Cause::UndeployedReceiver => {
                simulation.deploy_transfers_as("misnamed")?;
                simulation.run_for(POLL_INTERVAL)?;
                let deposit = Request::Deposit { amount: 10, hop_count: 1, account_count: 1 };
                simulation.append_transfers(client, 0, &[deposit.encode()]);
                while simulation.fetch_totals()?.0.sent_count == 0 {}
            }
            Cause::IsolatedProducer => {
                let shard = simulation.locate_shard(0);
                let map = simulation.world.config.initial_map.clone();
                simulation.block_paths(&[client], &map.shards[shard.0 as usize].replicas, false);
                simulation.append_inputs(client, 0, &[Behavior::EmitOnce]);
            }
            Cause::ArchiveOutage => {
                let deadline = simulation.world.scheduler.now + MAX_STALL;
                while self.awaits_first_backup && !has_backup(simulation)? {
                    let is_in_time = simulation.world.scheduler.now < deadline;
                    ensure!(is_in_time, Liveness, "no time is restorable after {MAX_STALL:?}");
                    simulation.run_for(POLL_INTERVAL)?;
                }
                simulation.set_archive_outage(true);
            }
        }
        Ok(simulation.get_true_time())
    }

    /// Covers the work that [`Simulation::list_known_waits`] does not know.
    fn is_work_waiting(&mut self) -> Result<bool, Violation> {
        Ok(match self.cause {
            Cause::FullDisks => self.simulation.fetch_totals()?.0.pending_timer_count > 0,
            Cause::UndeployedReceiver | Cause::ArchiveOutage => true,
            Cause::SlowGuest => fetch_waiting_count(&mut self.simulation)? > Some(0),
            Cause::FrozenAgents | Cause::IsolatedProducer => false,
        })
    }

    fn set_clocks_back(&mut self, step: Duration) {
        self.simulation.history.max_time_lag += step;
        let world = &mut self.simulation.world;
        for node in world.list_nodes(Role::Log) {
            world.get_host(node).clock_offset_us -= step.as_micros() as i64;
        }
    }

    /// Returns whether it stops a node.
    fn apply_disturbance(&mut self) -> Result<bool, Violation> {
        use Disturbance::*;
        if matches!(self.disturbance, ClockStep | ClockStepAndLeaderLoss) {
            self.set_clocks_back(CLOCK_STEP);
        }
        let simulation = &mut self.simulation;
        if self.disturbance == ClockStepAndAllRestarts {
            for node in simulation.world.list_nodes(Role::Log) {
                simulation.world.kill_process(node);
                simulation.start_node(node)?;
                simulation.run_for(POLL_INTERVAL)?;
            }
            return Ok(true);
        }
        if matches!(self.disturbance, None | ClockStep) {
            return Ok(false);
        }
        let shard = GroupId(simulation.world.scheduler.random.random_range(0..2));
        let leader =
            simulation.world.monitor.find_leader(shard).expect("the shard had a leader").get_node();
        simulation.world.kill_process(leader);
        if self.disturbance == LeaderRestart {
            simulation.start_node(leader)?;
        }
        Ok(true)
    }

    fn end_faults(&mut self) -> Result<(), Violation> {
        let simulation = &mut self.simulation;
        simulation.set_archive_outage(false);
        simulation.world.network.unblock_paths(&mut simulation.world.scheduler, |_| true);
        for node in simulation.list_servers() {
            let host = simulation.world.get_host(node);
            host.disk.set_capacity_bytes(None);
            (host.is_disk_full, host.added_write_latency) = (false, Duration::ZERO);
            simulation.world.resume_process(node);
            simulation.start_node(node)?;
        }
        if self.cause == Cause::UndeployedReceiver {
            simulation.deploy_transfers()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::wait::Blocker;

    use super::*;
    use crate::Check;

    fn run_with_defect(cause: Cause, distort_observations: fn(&mut Observations)) -> String {
        let seed = Cause::ALL.iter().position(|other| *other == cause).unwrap() as u64;
        let scenario = Scenario { distort_observations, ..Scenario::start(seed).unwrap() };
        let violation = scenario.run().err().unwrap_or_else(|| panic!("{cause:?} is not detected"));
        assert_eq!(violation.check, Check::Health, "{cause:?}: {violation}");
        violation.detail
    }

    #[test]
    fn reports_each_kind_of_wait_across_clock_steps_and_leader_changes() {
        for seed in 0..60 {
            assert_eq!(run_wait_scenario(seed).err(), None, "seed={seed}");
        }
    }

    #[test]
    fn detects_a_cluster_that_understates_its_waits() {
        for cause in Cause::ALL {
            let detail = run_with_defect(cause, |Observations { status, backup, .. }| {
                let waits = status.shards.iter_mut().flatten().flat_map(|shard| &mut shard.waits);
                waits.flatten().for_each(|wait| wait.duration /= 2);
                let groups =
                    backup.iter_mut().flatten().flat_map(|backup| backup.groups.values_mut());
                for group in groups {
                    group.age /= 2;
                    // The client also derives an age from the groups' times.
                    group.group_time = group.group_time.saturating_sub(group.age);
                }
            });
            assert!(detail.contains(&format!("of {:?}", cause.get_work())), "{cause:?}: {detail}");
        }
    }

    #[test]
    fn detects_a_backlog_that_is_blamed_on_the_nodes() {
        let detail = run_with_defect(Cause::SlowGuest, |Observations { status, .. }| {
            for shard in status.shards.iter_mut().flatten() {
                shard.throttles.clear();
                shard.waits.iter_mut().flatten().for_each(|wait| wait.blocker = Blocker::Agents);
            }
        });
        assert!(detail.contains("fails --nodes-only"), "{detail}");
    }
}
