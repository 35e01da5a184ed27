//! A fixed set of simulation seeds. `tailfold-sim` runs larger ranges.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rayon::prelude::*;
use tailfold_sim::{RunSummary, Variant, run_old_disk_scenario, run_variant};

/// The number of seeds that a test adds at a time until a rare event has occurred.
const FURTHER_SEED_COUNT: u64 = 10;

/// Runs `seeds` on all cores, requires each to pass, and returns their summaries in order.
fn run_seeds(seeds: Range<u64>, variant: Variant) -> Vec<RunSummary> {
    let run_seed = |seed| {
        run_variant(seed, variant).map_err(|violation| {
            let name = clap::ValueEnum::to_possible_value(&variant).unwrap();
            let options = format!("--variant {} --first-seed {seed} --log info", name.get_name());
            format!("{violation}\nreplay with: cargo run -p tailfold-sim -- {options}")
        })
    };
    let runs: Result<_, _> =
        Vec::from_iter(seeds).into_par_iter().with_max_len(1).map(run_seed).collect();
    // The output of a pool's thread belongs to the test that started it.
    runs.unwrap_or_else(|message| panic!("{message}"))
}

/// Adds the next seeds to `runs`, which start at seed 0, until one has `event`. Only a few percent of
/// the seeds have some events, and each commit moves them.
fn run_until_event(runs: &mut Vec<RunSummary>, variant: Variant, event: &str) {
    while !runs.iter().any(|run| run.counts.contains_key(event)) {
        let seed = runs.len() as u64;
        assert!(seed < 400, "no {event}");
        runs.extend(run_seeds(seed..seed + FURTHER_SEED_COUNT, variant));
    }
}

/// Runs `seeds` again, each on a new thread, which has no state from any earlier run.
fn repeat_seeds(seeds: Range<u64>, variant: Variant) -> Vec<RunSummary> {
    let repeat_seed =
        |seed| std::thread::spawn(move || run_variant(seed, variant)).join().unwrap().unwrap();
    Vec::from_iter(seeds).into_par_iter().with_max_len(1).map(repeat_seed).collect()
}

#[test]
fn keeps_every_promise_under_random_faults() {
    run_seeds(0..200, Variant::Plain);
}

#[test]
fn keeps_every_promise_through_an_upgrade_under_random_faults() {
    run_seeds(0..40, Variant::Upgrade);
}

#[test]
fn restores_the_backup_under_random_faults() {
    let mut summaries = run_seeds(0..40, Variant::Restore);
    for event in [
        "interrupted restores of a node",
        "restores that skipped a failed one",
        "early deletions of the source",
        "late deletions of the source",
        "clock corrections",
        "rounds with a restore after every change",
        "backups with several periods",
    ] {
        run_until_event(&mut summaries, Variant::Restore, event);
    }
    assert!(summaries.iter().all(|summary| summary.counts["backup states restored"] > 0));
}

#[test]
fn loses_no_value_through_releases_under_random_faults() {
    let summaries = run_seeds(0..60, Variant::Releases);
    let pause_counts = summaries.iter().filter_map(|run| run.counts.get("pause by state_change"));
    assert!(pause_counts.sum::<u64>() >= 10);
    for name in ["declared losses", "removed initial suffixes"] {
        assert!(summaries.iter().any(|run| run.counts[name] > 0), "no run has {name}");
    }
}

#[test]
fn a_seed_reproduces_its_run_exactly() {
    let first = run_seeds(1_000..1_030, Variant::Plain);
    assert_eq!(first, repeat_seeds(1_000..1_030, Variant::Plain));
    let hashes: BTreeSet<_> = first.iter().map(|run| run.trace_hash).collect();
    assert_eq!(hashes.len(), first.len());
}

#[test]
fn serves_kafka_clients_under_random_faults_and_reproduces_each_run() {
    let mut runs = run_seeds(0..40, Variant::Kafka);
    for name in [
        "Kafka consumed records",
        "Kafka long batches",
        "Kafka relocations",
        "Kafka offsets out of range",
        "Kafka acknowledged batches",
        "Kafka produce errors InvalidRecord",
        "Kafka produce errors OutOfOrderSequenceNumber",
    ] {
        run_until_event(&mut runs, Variant::Kafka, name);
    }
    assert_eq!(repeat_seeds(0..8, Variant::Kafka), runs[..8]);
}

#[test]
fn contains_each_kind_of_runaway_application() {
    run_seeds(0..10, Variant::Runaway);
}

#[test]
fn an_old_disk_and_a_lagging_replica_form_no_majority() {
    for seed in 0..10 {
        assert_eq!(run_old_disk_scenario(seed), Ok(()), "seed={seed}");
    }
}

#[test]
fn conserves_transfers_and_orders_timers_under_random_faults() {
    let add_counts = |counts: &mut BTreeMap<_, u64>, seeds, variant| {
        for (name, count) in run_seeds(seeds, variant).into_iter().flat_map(|run| run.counts) {
            *counts.entry(name).or_default() += count;
        }
    };
    let mut counts = BTreeMap::new();
    add_counts(&mut counts, 0..60, Variant::Transfers);
    add_counts(&mut counts, 60..70, Variant::RestoredTransfers);
    add_counts(&mut counts, 70..90, Variant::UpgradedTransfers);
    // Only a few percent of the seeds skip a timer or divide a series, and each commit moves them.
    let mut further_seeds = (90..400).step_by(FURTHER_SEED_COUNT as usize);
    for (name, min_count) in [
        ("delivered messages", 1000),
        ("fired timers", 1000),
        ("backtested differences", 1000),
        ("timers before their own input", 1000),
        ("inputs before a due timer", 0),
        ("boundaries among timers", 0),
        ("redriven timers", 0),
        ("skipped timers", 0),
    ] {
        while counts[name] <= min_count {
            let seed = further_seeds.next().filter(|_| min_count == 0);
            let seed = seed.unwrap_or_else(|| panic!("{name}: {}", counts[name]));
            add_counts(&mut counts, seed..seed + FURTHER_SEED_COUNT, Variant::Transfers);
        }
    }
}

#[test]
fn finds_results_that_depend_on_lag_under_the_rules_of_version_2() {
    let violations = (0..10).filter_map(|seed| run_variant(seed, Variant::UnorderedTimers).err());
    let details: Vec<_> = violations.map(|violation| violation.detail).collect();
    assert!(
        !details.is_empty() && details.iter().all(|text| text.ends_with("depend on lag")),
        "{details:?}"
    );
}

#[test]
fn credits_every_capture_once_despite_rejections_and_restores() {
    let mut summaries = run_seeds(0..30, Variant::Payments);
    summaries.extend(run_seeds(30..38, Variant::RestoredPayments));
    let mut totals = [0; 4];
    for summary in summaries {
        for (total, name) in totals.iter_mut().zip(["captured", "expired", "redriven", "resent"]) {
            *total += summary.counts[&format!("payments {name}")];
        }
    }
    assert!(totals.iter().all(|total| *total > 100), "{totals:?}");
}

#[test]
fn keeps_held_history_and_erases_deleted_accounts() {
    let mut summaries = run_seeds(0..12, Variant::Retention);
    summaries.extend(run_seeds(12..16, Variant::RestoredRetention));
    for name in ["verified holds", "erased accounts"] {
        let total: u64 = summaries.iter().map(|summary| summary.counts[name]).sum();
        assert!(total > 20, "{name}: {total}");
    }
}

#[test]
#[ignore = "fails because of a known issue, and takes minutes"]
fn answers_in_time_after_restores_with_held_history() {
    run_seeds(16..1000, Variant::RestoredRetention);
}

#[test]
fn imports_each_record_once_and_repeats_no_payout_of_the_old_system() {
    let mut summaries = run_seeds(0..30, Variant::Imports);
    summaries.extend(run_seeds(30..36, Variant::RestoredImports));
    for (name, min_count) in [("compared payouts", 10_000), ("continued files", 3)] {
        let count: u64 = summaries.iter().map(|summary| summary.counts[name]).sum();
        assert!(count >= min_count, "{name}: {count}");
    }
}

#[test]
fn replays_every_lookup_despite_faults_trims_and_restores() {
    let mut runs = run_seeds(0..30, Variant::Tables);
    assert_eq!(repeat_seeds(0..4, Variant::Tables), runs[..4]);
    runs.extend(run_seeds(30..38, Variant::RestoredTables));
    for name in ["compared lookups", "lookups after an update", "shards with released tables"] {
        assert!(runs.iter().any(|run| run.counts[name] > 0), "no run has {name}");
    }
}
