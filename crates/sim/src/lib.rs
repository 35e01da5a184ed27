//! Deterministic simulation of a Tailfold cluster. The model checks are in `tests/`.
//!
//! A run drives the production log lanes, storage, agents, runtime and client on one thread, with
//! virtual time, sockets and disks. A seed and a commit reproduce it exactly. Its phases are:
//!
//! 1. Random traffic under random faults.
//! 2. All faults end. Output must resume, every replica must recover, and the complete history is
//!    compared with a native reference fold.
//! 3. A minority of the log nodes and all agents but one stop, and the archive is down. Output
//!    must resume, and the history is compared again.
//!
//! Half of the seeds are targeted: they repeat these phases, and time their faults by the steps of
//! elections, restarts and membership changes.

mod administration;
mod authors;
mod check;
mod faults;
mod guest;
mod health;
mod imports;
mod kafka;
mod old_deployments;
mod pauses;
mod payments;
mod profile;
#[cfg(test)]
mod replication_tests;
mod restore;
mod retention;
mod runaway;
mod scenarios;
mod simulation;
mod tables;
mod traffic;
mod transfers;
mod variant;
mod verification;
mod world;

use std::collections::BTreeMap;

pub use check::{Check, Violation};
pub use scenarios::run_old_disk_scenario;
pub use variant::Variant;

use rand::RngExt;
use tailfold_agent::StateOrigin;

use crate::{
    check::{AppendState, StateMonitor},
    profile::Profile,
    simulation::Simulation,
    world::Scheduler,
};

/// What a run without violations did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunSummary {
    /// Covers the time and content of every delivered message.
    pub trace_hash: u64,
    /// Injected faults and exercised mechanisms, by name.
    pub counts: BTreeMap<String, u64>,
}

/// Runs the simulation that `seed` selects. Panics if production code panics.
pub fn run_seed(seed: u64) -> Result<RunSummary, Violation> {
    run_variant(seed, Variant::Plain)
}

/// Like [`run_seed`], with the additions of `variant`.
pub fn run_variant(seed: u64, variant: Variant) -> Result<RunSummary, Violation> {
    if variant == Variant::Waits {
        return health::run_wait_scenario(seed).map(|simulation| summarize_run(&simulation));
    } else if variant == Variant::Runaway {
        return runaway::run_runaway_scenario(seed).map(|simulation| summarize_run(&simulation));
    }
    let mut scheduler = Scheduler::new(seed);
    let mut profile = match seed % 4 {
        0 | 1 => Profile::generate(&mut scheduler),
        _ => Profile::generate_targeted(&mut scheduler),
    };
    profile.variant = variant;
    if variant == Variant::Releases {
        profile.export_form = guest::ExportForm::ALL[(seed % 3) as usize];
        let count = profile.fault_kinds.len();
        profile.fault_kinds.resize(2 * count, faults::FaultKind::OperatorActions);
    }
    if variant.has_restores() {
        profile.round_count = 3;
    }
    if variant == Variant::Kafka {
        kafka::adapt_profile(&mut profile, &mut scheduler);
    }
    if variant.has_accounts() {
        profile.short_audit_horizon = Some(std::time::Duration::from_secs(1 + seed % 3));
    }
    tracing::info!(seed, ?profile);
    let mut simulation = Simulation::start_adapted(profile, scheduler, |config| {
        // The guests are too cheap to get deltas otherwise.
        config.agent.delta_interval_for_tests =
            [Some(1), Some(2), Some(5), None][(seed / 4 % 4) as usize];
        config.agent.state_observer_for_tests = Some(StateMonitor::observe_state);
    })?;
    for round_index in 0..simulation.profile.round_count {
        if round_index > 0 && variant.has_restores() {
            simulation.restore_cluster()?;
        } else if round_index > 0 {
            simulation.stop_faults()?;
        }
        if round_index > 0 && variant == Variant::Kafka {
            simulation.skip_time()?;
        }
        run_round(&mut simulation)?;
    }
    if variant.has_accounts() {
        simulation.verify_erasure()?;
    }
    Ok(summarize_run(&simulation))
}

fn run_round(simulation: &mut Simulation) -> Result<(), Violation> {
    simulation.traffic.next_operation_at = Some(simulation.world.scheduler.now);
    simulation.set_kafka_traffic(true);
    if simulation.profile.variant.has_imports() {
        simulation.start_import()?;
    }
    simulation.start_faults();
    simulation.set_clocks_back();
    simulation.run_upgrade(simulation.profile.fault_duration)?;
    simulation.traffic.next_operation_at = None;
    simulation.set_kafka_traffic(false);
    simulation.verify_health()?;
    simulation.stop_faults()?;
    if simulation.profile.is_targeted && simulation.world.scheduler.random.random_bool(0.4) {
        simulation.require_progress_without_one_node()?;
    }

    simulation.require_progress()?;
    if simulation.profile.variant.has_upgrade() {
        simulation.complete_upgrade()?;
    }
    // A delayed append with an unknown outcome must not change a log while it is read back.
    simulation.wait_for_delayed_packets()?;
    simulation.require_progress()?;
    simulation.verify_histories()?;
    simulation.require_progress()?;
    simulation.require_convergence()?;
    simulation.require_health()?;
    // A subscriber that is still behind would need the archive.
    simulation.wait_for_subscribers()?;

    simulation.stop_minority()?;
    simulation.set_archive_outage(true);
    simulation.require_progress()?;
    simulation.set_archive_outage(false);
    simulation.verify_histories()
}

fn summarize_run(
    Simulation {
        accounts,
        world,
        history,
        faults,
        imports,
        kafka,
        payments,
        restores,
        tables,
        transfers,
        ..
    }: &Simulation,
) -> RunSummary {
    let acknowledged =
        history.appends.iter().filter(|append| append.state == AppendState::Acknowledged);
    let totals = [
        ("acknowledged inputs", acknowledged.count() as u64),
        (
            "archived objects",
            world.config.archive.iter().map(|archive| archive.copy_objects().len() as u64).sum(),
        ),
        ("backup states restored", history.restored_backup_count),
        ("declared losses", history.removal_counts.declared_count),
        ("removed initial suffixes", history.removal_counts.suffix_count),
        ("divergences", history.divergence_counts.values().sum()),
        ("elections", world.monitor.count_elections() as u64),
        (
            "reads refused as trimmed",
            history.workloads.iter().map(|workload| workload.trims.len() as u64).sum(),
        ),
        ("replays from a snapshot", history.restored_snapshot_count),
        (
            "states compared after a snapshot",
            StateMonitor::count_comparisons(StateOrigin::Snapshot),
        ),
        ("states compared after deltas", StateMonitor::count_comparisons(StateOrigin::Deltas)),
        ("simulated seconds", world.scheduler.now.0 / 1_000_000),
        ("step verdicts", world.monitor.step_verdict_count),
        ("delivered messages", transfers.totals.received_count as u64),
        ("backtested differences", transfers.backtest_difference_count),
        ("fired timers", transfers.totals.fired_timer_count as u64),
        ("compared transfer outputs", transfers.order_counts.compared_output_count),
        ("timers before their own input", transfers.order_counts.early_timer_count),
        ("inputs before a due timer", transfers.order_counts.deferring_input_count),
        ("boundaries among timers", transfers.order_counts.divided_boundary_count),
        ("redriven timers", transfers.order_counts.redriven_timer_count),
        ("skipped timers", transfers.order_counts.skipped_timer_count),
        ("compared lookups", tables.lookup_count),
        ("lookups after an update", tables.probe_count),
        ("shards with released tables", tables.released_count),
        ("tasks", world.step_count),
    ];
    let fault_counts =
        faults.counts.iter().map(|(kind, count)| (format!("fault {kind:?}"), *count));
    let trigger_counts =
        (faults.trigger_counts.iter()).map(|(kind, count)| (format!("trigger {kind:?}"), *count));
    let counts = totals
        .into_iter()
        .map(|(name, count)| (name.to_owned(), count))
        .chain(
            history.pause_counts.iter().map(|(cause, count)| (format!("pause by {cause}"), *count)),
        )
        .chain(kafka.iter().flat_map(kafka::KafkaClients::list_counts))
        .chain(payments.list_counts())
        .chain(imports.list_counts())
        .chain(
            restores
                .counts
                .iter()
                .chain(&accounts.counts)
                .map(|(name, count)| ((*name).to_owned(), *count)),
        )
        .chain(fault_counts)
        .chain(trigger_counts);
    RunSummary { trace_hash: world.network.trace_hash, counts: counts.collect() }
}
