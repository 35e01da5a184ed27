//! The workloads of each `--profile`: their guests, records and periods of activity.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::{
    options::{KeyOrder, LoadOptions, Profile},
    schedule::Activity,
};
use crate::{
    clock::to_us,
    guests::{Guest, Traffic, digest},
};

/// The mixed profile assigns these to consecutive ranks.
pub(super) const MIXED_GUESTS: [Guest; 8] = [
    Guest::Ledger,
    Guest::JsonLedger,
    Guest::Fraud,
    Guest::Digest,
    Guest::Ledger,
    Guest::JsonLedger,
    Guest::Fraud,
    Guest::Ledger,
];
/// Likewise. The two lengths are coprime, so each guest has each kind of key.
const MIXED_KEY_ORDERS: [Option<KeyOrder>; 7] =
    [None, Some(KeyOrder::Ordered), None, None, Some(KeyOrder::Random), None, None];
/// A digest state grows to this size divided by its rank, counted from 1.
const MIXED_STATE_BYTES: usize = 64 << 20;
/// The default of `agent.idle_timeout_ms`.
const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The constant part of a workload.
pub struct WorkloadSpec {
    pub key: String,
    pub traffic: Traffic,
    /// The workload's fraction of the total rate.
    pub weight: f64,
    pub activity: Activity,
    /// The idempotency keys of the native protocol.
    pub key_order: Option<KeyOrder>,
}

/// Returns the workloads by popularity rank. Each key is `key_prefix` and the rank.
pub fn create_workloads(options: &LoadOptions, key_prefix: &str, seed: u64) -> Vec<WorkloadSpec> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let extension_count = options.state_size.div_ceil(digest::EXTENSION_BYTES as u64) as u32;
    let create_workload = |(rank, weight)| {
        let mut workload = WorkloadSpec {
            key: format!("{key_prefix}{rank}"),
            weight,
            activity: Activity::ALWAYS,
            key_order: options.idempotency_keys,
            traffic: Traffic {
                guest: options.guest,
                seed: random.random(),
                record_bytes: options.record_size as u32,
                has_memos: false,
                extension_count: if rank < options.large_workloads { extension_count } else { 0 },
                growth_count: 0,
                is_poisoned: options.poison && rank == 0,
            },
        };
        if options.profile == Profile::Mixed {
            let rank = rank as usize;
            workload.traffic.guest = MIXED_GUESTS[rank % MIXED_GUESTS.len()];
            workload.traffic.has_memos = true;
            workload.traffic.growth_count =
                (MIXED_STATE_BYTES / (rank + 1) / digest::EXTENSION_BYTES) as u32;
            workload.key_order =
                workload.key_order.or(MIXED_KEY_ORDERS[rank % MIXED_KEY_ORDERS.len()]);
            if rank > options.workloads as usize / 100 {
                workload.activity = draw_activity(options.duration, &mut random);
            }
        }
        workload
    };
    (0..)
        .zip(options.distribution.compute_weights(options.workloads))
        .map(create_workload)
        .collect()
}

/// Returns the idle timeout with which agents evict instances in a mixed run of `duration`.
pub(super) fn compute_idle_timeout(duration: Duration) -> Duration {
    (duration / 3).clamp(Duration::from_secs(1), DEFAULT_IDLE_TIMEOUT)
}

/// A tenth of the workloads first appear at a random time, and a tenth have idle periods that
/// exceed the idle timeout.
fn draw_activity(duration: Duration, random: &mut Xoshiro256PlusPlus) -> Activity {
    let period_us = to_us(compute_idle_timeout(duration)) * 3 / 2;
    match random.random_range(0..10) {
        0 => Activity { start_us: random.random_range(..to_us(duration)), ..Activity::ALWAYS },
        1 => Activity {
            start_us: random.random_range(..period_us),
            period_us,
            length_us: period_us / 5,
        },
        _ => Activity::ALWAYS,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tailfold_protocol::{
        InputOffset, Timestamp,
        records::{InputRecord, OutputBody},
    };

    use super::*;
    use crate::load::options::BenchOptions;

    #[test]
    fn mixed_records_vary_in_size_and_are_accepted_by_their_guests() {
        let options = BenchOptions::parse_text("--profile mixed --workloads 4").unwrap();
        for WorkloadSpec { traffic, .. } in create_workloads(&options.load, "", 1) {
            let mut fold = traffic.guest.create_reference_fold();
            let (mut data, mut sizes) = (Vec::new(), BTreeSet::new());
            for offset in 0..5000 {
                traffic.generate_input(offset, &mut data);
                sizes.insert(data.len());
                let input = InputRecord {
                    cause: Default::default(),
                    offset: InputOffset(offset),
                    timestamp: Timestamp(1),
                    data: &data,
                };
                fold.apply(&input, &mut |body| assert!(matches!(body, OutputBody::Data(_))));
            }
            assert!(sizes.len() > 100 && sizes.last() > Some(&1024), "{:?}", traffic.guest);
        }
    }
}
