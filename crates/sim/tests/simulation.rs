//! A fixed set of simulation seeds. `tailfold-sim` runs larger ranges.

use tailfold_sim::{Variant, run_old_disk_scenario, run_seed, run_variant};

#[test]
fn keeps_every_promise_under_random_faults() {
    for seed in 0..200 {
        if let Err(violation) = run_seed(seed) {
            panic!(
                "{violation}\nreplay with: cargo run -p tailfold-sim -- --first-seed {seed} --log info"
            );
        }
    }
}

#[test]
fn keeps_every_promise_through_an_upgrade_under_random_faults() {
    for seed in 0..40 {
        assert_eq!(run_variant(seed, Variant::Upgrade).err(), None, "seed={seed}");
    }
}

#[test]
fn restores_the_backup_under_random_faults() {
    let run_seed = |seed| {
        run_variant(seed, Variant::Restore)
            .unwrap_or_else(|violation| panic!("seed={seed}: {violation}"))
    };
    let summaries: Vec<_> = (0..40).map(run_seed).collect();
    assert!(summaries.iter().all(|summary| summary.counts["backup states restored"] > 0));
    for event in [
        "interrupted restores of a node",
        "restores that skipped a failed one",
        "early deletions of the source",
        "late deletions of the source",
        "clock corrections",
        "rounds with a restore after every change",
        "backups with several periods",
    ] {
        assert!(summaries.iter().any(|summary| summary.counts.contains_key(event)), "no {event}");
    }
}

#[test]
fn loses_no_value_through_releases_under_random_faults() {
    let count_pauses = |seed| match run_variant(seed, Variant::Releases) {
        Ok(summary) => summary.counts.get("pause by state_change").copied().unwrap_or_default(),
        Err(violation) => panic!("seed={seed}: {violation}"),
    };
    assert!((0..60).map(count_pauses).sum::<u64>() >= 10);
}

#[test]
fn a_seed_reproduces_its_run_exactly() {
    let run_seeds = || (1_000..1_030).map(run_seed).collect::<Vec<_>>();
    let (first, second) = (run_seeds(), std::thread::spawn(run_seeds).join().unwrap());
    assert_eq!(first, second);
    let hashes: std::collections::BTreeSet<_> =
        first.iter().flatten().map(|run| run.trace_hash).collect();
    assert_eq!(hashes.len(), first.len());
}

#[test]
fn serves_kafka_clients_under_random_faults_and_reproduces_each_run() {
    let run_seeds = |count| (0..count).map(|seed| run_variant(seed, Variant::Kafka)).collect();
    let mut runs: Vec<_> = run_seeds(40);
    for (seed, run) in runs.iter().enumerate() {
        assert_eq!(run.as_ref().err(), None, "seed={seed}");
    }
    for name in [
        "Kafka consumed records",
        "Kafka long batches",
        "Kafka relocations",
        "Kafka offsets out of range",
        "Kafka acknowledged batches",
        "Kafka produce errors InvalidRecord",
        "Kafka produce errors OutOfOrderSequenceNumber",
    ] {
        // Only a few percent of the seeds have an offset out of range, and each commit moves them.
        while !runs.iter().flatten().any(|run| run.counts.contains_key(name)) {
            let seed = runs.len() as u64;
            assert!(seed < 400, "name={name}");
            let run = run_variant(seed, Variant::Kafka);
            assert_eq!(run.as_ref().err(), None, "seed={seed}");
            runs.push(run);
        }
    }
    assert_eq!(std::thread::spawn(move || run_seeds(8)).join().unwrap(), runs[..8]);
}

#[test]
fn contains_each_kind_of_runaway_application() {
    for seed in 0..10 {
        assert_eq!(run_variant(seed, Variant::Runaway).err(), None, "seed={seed}");
    }
}

#[test]
fn an_old_disk_and_a_lagging_replica_form_no_majority() {
    for seed in 0..10 {
        assert_eq!(run_old_disk_scenario(seed), Ok(()), "seed={seed}");
    }
}

#[test]
fn conserves_transfers_and_orders_timers_under_random_faults() {
    let mut counts = std::collections::BTreeMap::<_, u64>::new();
    let runs = (0..60).map(|seed| (seed, Variant::Transfers));
    let runs = runs.chain((70..90).map(|seed| (seed, Variant::UpgradedTransfers)));
    let restored_seeds = 60..70;
    let add_counts = |counts: &mut std::collections::BTreeMap<_, u64>, seed, variant| {
        let summary = run_variant(seed, variant)
            .unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
        summary
            .counts
            .into_iter()
            .for_each(|(name, count)| *counts.entry(name).or_default() += count);
    };
    for (seed, variant) in runs.chain(restored_seeds.map(|seed| (seed, Variant::RestoredTransfers)))
    {
        add_counts(&mut counts, seed, variant);
    }
    // Only a few percent of the seeds skip a timer or divide a series, and each commit moves them.
    let mut further_seeds = 90..400;
    for (name, min_count) in [
        ("delivered messages", 1000),
        ("fired timers", 1000),
        ("timers before their own input", 1000),
        ("inputs before a due timer", 0),
        ("boundaries among timers", 0),
        ("redriven timers", 0),
        ("skipped timers", 0),
    ] {
        while counts[name] <= min_count {
            let seed = further_seeds.next().filter(|_| min_count == 0);
            let seed = seed.unwrap_or_else(|| panic!("{name}: {}", counts[name]));
            add_counts(&mut counts, seed, Variant::Transfers);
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
    let runs = (0..30).map(|seed| (seed, Variant::Payments));
    let mut totals = [0; 4];
    for (seed, variant) in runs.chain((30..38).map(|seed| (seed, Variant::RestoredPayments))) {
        let summary = run_variant(seed, variant)
            .unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
        for (total, name) in totals.iter_mut().zip(["captured", "expired", "redriven", "resent"]) {
            *total += summary.counts[&format!("payments {name}")];
        }
    }
    assert!(totals.iter().all(|total| *total > 100), "{totals:?}");
}
