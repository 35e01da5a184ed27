//! Draws the shape of `--profile random` from its seed.
//!
//! The ranges are part of the benchmark's definition; docs/internals/benchmarks.md lists them.
//!
//! Three totals are drawn: inputs, bytes and guest work. Each is divided among the applications with
//! independent weights, and record sizes and work per input are the quotients. So no shape exceeds
//! a total, and applications with few inputs have the large records and the expensive inputs.

use std::{fmt, ops::RangeInclusive};

use clap::ValueEnum;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use serde::Serialize;

use crate::{
    cluster::PeriodicStall,
    guests::{
        Guest,
        synthetic::{self, TimerShape},
    },
    load::{
        options::{AppendProtocol, KeyOrder, compute_zipf_weights},
        profile::{ClientPlan, ProducerSharing},
    },
};

/// Includes timers and messages.
pub const MAX_RATE: u64 = 250_000;
const MAX_BYTES_PER_S: f64 = 64e6;
const MAX_GUEST_CORES: f64 = 8.0;
/// The part of the guest work that is reserved for the fixed cost of inputs.
const RESERVED_GUEST_CORES: f64 = 0.5;
/// A workload is sequential, and a connection to a gateway has one request in flight. These limits
/// keep each below its saturation.
const MAX_WORKLOAD_CORES: f64 = 0.25;
const MAX_NATIVE_WORKLOAD_BYTES_PER_S: f64 = MAX_BYTES_PER_S;
const MAX_GATEWAY_WORKLOAD_BYTES_PER_S: f64 = 4e6;
const MAX_CONNECTION_BYTES_PER_S: f64 = 2e6;
const MAX_CONNECTION_CALLS_PER_S: f64 = 5.0;
const MAX_CALL_RATE: f64 = 5000.0;
const MAX_WORKLOADS_PER_CALL_CONNECTION: f64 = 20.0;
const MIN_RECORD_BYTES: f64 = 128.0;
const MAX_RECORD_BYTES: f64 = 65536.0;
/// An upper bound on the mean size of a smallest record, with its memo or its receivers.
const BASE_RECORD_BYTES: f64 = 256.0;
const MAX_WORK_NS: f64 = 10e6;
const MAX_APP_STATE_BYTES: f64 = (256 << 20) as f64;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Shape {
    pub apps: Vec<AppShape>,
    pub clients: ClientPlan,
    /// Zero in the report of a run with `--cluster`.
    pub delays: Delays,
}

/// Each node has its own network and write delay, from half of these values to all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Delays {
    pub network_us: u64,
    pub disk_write_ms: u64,
    pub disk_stall: Option<PeriodicStall>,
}

/// The periods in which an application has inputs, in percent of the measured time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct BurstShape {
    pub start_percent: u64,
    pub period_percent: u64,
    pub length_percent: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MessageShape {
    /// The probability that an input sends `fan_out` messages.
    pub probability: f64,
    pub fan_out: u8,
    pub receiver_app_index: usize,
    /// The receivers are the hottest workloads of that application.
    pub receiver_count: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AppShape {
    pub guest: Guest,
    pub protocol: AppendProtocol,
    /// HTTP connections or Kafka producers.
    pub connection_count: u32,
    pub idempotency_keys: Option<KeyOrder>,
    /// While all of its workloads are active.
    pub inputs_per_s: f64,
    pub workload_count: u32,
    pub zipf_exponent: f64,
    /// The coldest workloads, each of which gets its first timed input at a random time.
    pub dormant_count: u32,
    /// Whether the dormant workloads are new keys. Otherwise they are created before the run.
    pub has_new_keys: bool,
    /// Of a binary record, without its memo.
    pub record_bytes: u32,
    pub has_memos: bool,
    pub bursts: Option<BurstShape>,
    /// The times at which another module is deployed, in percent of the measured time.
    pub deployment_percents: Vec<u64>,
    /// Present for the synthetic guest.
    pub synthetic: Option<SyntheticShape>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct SyntheticShape {
    pub work_ns: u32,
    pub output_bytes: u32,
    pub state_bytes: u64,
    /// The workloads that have `state_bytes`. They are spread evenly over the ranks.
    pub large_workload_count: u32,
    pub timers: Option<TimerShape>,
    pub messages: Option<MessageShape>,
}

impl AppShape {
    /// Returns the mean number of timers and messages of an input.
    fn compute_effects_per_input(&self) -> f64 {
        let SyntheticShape { timers, messages, .. } = self.synthetic.unwrap_or_default();
        timers.map_or(0.0, |timers| timers.probability)
            + messages.map_or(0.0, |messages| messages.probability * f64::from(messages.fan_out))
    }

    /// A call returns only the outputs of its own input, and no subscriber checks the others.
    fn can_output_effects(&self) -> bool {
        self.guest == Guest::Synthetic && self.protocol != AppendProtocol::HttpCall
    }

    fn compute_hottest_weight(&self) -> f64 {
        compute_zipf_weights(self.workload_count, self.zipf_exponent)[0]
    }

    fn get_max_workload_bytes_per_s(&self) -> f64 {
        match self.protocol {
            AppendProtocol::Native => MAX_NATIVE_WORKLOAD_BYTES_PER_S,
            _ => MAX_GATEWAY_WORKLOAD_BYTES_PER_S,
        }
    }

    /// Lowers the rate to what the protocol can carry.
    fn assign_rate(&mut self, inputs_per_s: f64) {
        self.inputs_per_s = inputs_per_s / (1.0 + self.compute_effects_per_input());
        if self.protocol == AppendProtocol::HttpCall {
            self.inputs_per_s = self.inputs_per_s.min(MAX_CALL_RATE);
            self.connection_count = (self.inputs_per_s / MAX_CONNECTION_CALLS_PER_S).ceil() as u32;
            let ratio = f64::from(self.workload_count / self.connection_count);
            let ratio = ratio.clamp(1.0, MAX_WORKLOADS_PER_CALL_CONNECTION) as u32;
            (self.workload_count, self.zipf_exponent) = (ratio * self.connection_count, 0.0);
        }
        let max_workload_rate = self.get_max_workload_bytes_per_s() / BASE_RECORD_BYTES;
        self.inputs_per_s =
            self.inputs_per_s.min(max_workload_rate / self.compute_hottest_weight());
    }

    /// Spends up to `extra_bytes_per_s` on larger records, and up to `cores` on guest work.
    fn assign_costs(&mut self, extra_bytes_per_s: f64, cores: f64) {
        let hottest_rate = self.inputs_per_s * self.compute_hottest_weight();
        let extra_bytes = (extra_bytes_per_s / self.inputs_per_s)
            .min(self.get_max_workload_bytes_per_s() / hottest_rate - BASE_RECORD_BYTES);
        if matches!(self.guest, Guest::Ledger | Guest::Synthetic) {
            self.record_bytes =
                (MIN_RECORD_BYTES + extra_bytes).clamp(MIN_RECORD_BYTES, MAX_RECORD_BYTES) as u32;
        }
        if let Some(synthetic) = &mut self.synthetic {
            let work_s = (cores / self.inputs_per_s).min(MAX_WORKLOAD_CORES / hottest_rate);
            synthetic.work_ns = (work_s * 1e9).min(MAX_WORK_NS) as u32;
        }
        let bytes_per_s = self.inputs_per_s * f64::from(self.record_bytes).max(BASE_RECORD_BYTES);
        let min_connection_count = (bytes_per_s / MAX_CONNECTION_BYTES_PER_S).ceil() as u32;
        self.connection_count = self.connection_count.max(min_connection_count);
    }
}

struct ShapeGenerator(Xoshiro256PlusPlus);

impl ShapeGenerator {
    fn draw_log_uniform(&mut self, range: RangeInclusive<f64>) -> f64 {
        range.start() * (range.end() / range.start()).powf(self.0.random())
    }

    fn draw_count(&mut self, max_count: u32) -> u32 {
        (self.draw_log_uniform(1.0..=f64::from(max_count) + 1.0) as u32).min(max_count)
    }

    fn draw_choice<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there is a choice")
    }

    fn draw_option<T>(&mut self, probability: f64, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.0.random_bool(probability).then(|| draw(self))
    }

    /// Returns a value from `min_fraction * max_value` to `max_value`, which a quarter of them are.
    fn draw_total(&mut self, min_fraction: f64, max_value: f64) -> f64 {
        let fraction = self.draw_option(0.75, |this| this.0.random_range(min_fraction..1.0));
        max_value * fraction.unwrap_or(1.0)
    }

    /// Divides `total` among the selected applications, with weights that span a factor of 100.
    fn divide_total(&mut self, total: f64, selection: impl Iterator<Item = bool>) -> Vec<f64> {
        let weights: Vec<_> = selection
            .map(|is_selected| f64::from(is_selected) * self.draw_log_uniform(1.0..=100.0))
            .collect();
        let sum = weights.iter().sum::<f64>().max(1.0);
        weights.iter().map(|weight| total * weight / sum).collect()
    }

    fn draw_bursts(&mut self) -> BurstShape {
        let period_percent = self.0.random_range(25..=100);
        BurstShape {
            start_percent: self.0.random_range(10..=60),
            period_percent,
            length_percent: period_percent * self.0.random_range(20..=60) / 100,
        }
    }

    /// Draws what does not depend on the rate or on other applications.
    fn draw_app(&mut self) -> AppShape {
        use AppendProtocol::*;
        let protocol = self.draw_choice(&[Native, Native, Native, HttpLines, HttpCall, Kafka]);
        let guests = [Guest::Synthetic; 3].into_iter().chain([Guest::Ledger, Guest::JsonLedger]);
        // The fraud scorer's outputs depend on timestamps, which Kafka does not acknowledge.
        let guests: Vec<_> = guests.chain((protocol != Kafka).then_some(Guest::Fraud)).collect();
        let guest = self.draw_choice(&guests);
        let key_order =
            self.draw_choice(&[None, None, Some(KeyOrder::Ordered), Some(KeyOrder::Random)]);
        let max_workload_count = self.draw_choice(&[1000.0, 100_000.0, 100_000.0, 100_000.0]);
        let deployment_count = self.draw_choice(&[0, 0, 0, 0, 1, 2]);
        let mut app = AppShape {
            guest,
            protocol,
            connection_count: self.draw_count(64),
            idempotency_keys: key_order.filter(|_| protocol == Native),
            inputs_per_s: 0.0,
            workload_count: self.draw_log_uniform(max_workload_count / 1000.0..=max_workload_count)
                as u32,
            zipf_exponent: self.draw_choice(&[0.0, 0.5, 1.0, 1.0, 1.5]),
            dormant_count: 0,
            has_new_keys: self.0.random(),
            record_bytes: MIN_RECORD_BYTES as u32,
            has_memos: self.0.random(),
            bursts: self.draw_option(0.25, Self::draw_bursts),
            deployment_percents: (0..deployment_count)
                .map(|_| self.0.random_range(10..=80))
                .collect(),
            synthetic: (guest == Guest::Synthetic).then(SyntheticShape::default),
        };
        app.deployment_percents.sort_unstable();
        app
    }

    fn draw_effects(&mut self, apps: &mut [AppShape]) {
        let receivers: Vec<_> = (apps.iter().enumerate())
            .filter(|(_, app)| app.can_output_effects())
            .map(|(index, app)| (index, app.workload_count))
            .collect();
        for app in apps {
            let can_set_timers = app.can_output_effects();
            let Some(synthetic) = &mut app.synthetic else { continue };
            synthetic.timers =
                self.draw_option(0.5 * f64::from(can_set_timers), |this| TimerShape {
                    probability: this.draw_log_uniform(0.01..=1.0),
                    delay_us: this.draw_log_uniform(1e3..=1e6) as u32,
                    alignment_us: this.draw_choice(&[1, 2_000_000]),
                });
            synthetic.messages = self.draw_option(0.5 * f64::from(!receivers.is_empty()), |this| {
                let (receiver_app_index, workload_count) = this.draw_choice(&receivers);
                MessageShape {
                    probability: this.draw_log_uniform(0.01..=1.0),
                    fan_out: this.draw_count(8) as u8,
                    receiver_app_index,
                    receiver_count: this.draw_count(workload_count),
                }
            });
        }
    }

    /// Draws what depends on the final workload count and record size.
    fn draw_sizes(&mut self, app: &mut AppShape) {
        let dormant_fraction = self.draw_option(0.5, |this| this.0.random_range(0.1..0.9));
        app.dormant_count =
            (f64::from(app.workload_count) * dormant_fraction.unwrap_or(0.0)) as u32;
        let Some(synthetic) = &mut app.synthetic else { return };
        let output_range = synthetic::HEADER_BYTES.into()..=app.record_bytes.into();
        synthetic.output_bytes = self.draw_log_uniform(output_range) as u32;
        if app.protocol != AppendProtocol::HttpCall && self.0.random() {
            synthetic.state_bytes = u64::from(self.draw_count(1024)) << 16;
            let max_count = (MAX_APP_STATE_BYTES / synthetic.state_bytes as f64) as u32;
            synthetic.large_workload_count = self.draw_count(max_count.min(app.workload_count));
        }
    }

    fn draw_clients(&mut self, app_count: u32) -> ClientPlan {
        use ProducerSharing::*;
        let subscriptions_per_app = self.draw_count(4);
        ClientPlan {
            producer_sharing: self.draw_choice(&[PerShard, PerApp, Shared]),
            producer_client_count: self.draw_count(app_count) as usize,
            subscriber_client_count: self.draw_count(app_count * subscriptions_per_app) as usize,
            subscriptions_per_app: subscriptions_per_app as usize,
            has_second_subscribers: self.0.random(),
            audit_rate: self.draw_option(0.5, |this| this.draw_count(20)).unwrap_or(0),
        }
    }

    fn draw_delays(&mut self) -> Delays {
        Delays {
            network_us: self.draw_option(0.4, |this| this.0.random_range(500..=4000)).unwrap_or(0),
            disk_write_ms: self.draw_option(0.4, |this| this.0.random_range(1..=8)).unwrap_or(0),
            disk_stall: self.draw_option(0.25, |this| PeriodicStall {
                length_ms: this.0.random_range(10..=50),
                period_ms: this.0.random_range(1000..=3000),
                phase_ms: 0,
            }),
        }
    }
}

impl Shape {
    /// Returns the shape of `seed`, with its rates and counts multiplied by `rate / MAX_RATE`.
    pub fn draw(seed: u64, rate: u64) -> Self {
        let mut generator = ShapeGenerator(Xoshiro256PlusPlus::seed_from_u64(seed));
        let app_count = generator.0.random_range(1..=8);
        let mut apps: Vec<_> = (0..app_count).map(|_| generator.draw_app()).collect();
        generator.draw_effects(&mut apps);
        if let Some(bursts) = generator.draw_option(0.15, ShapeGenerator::draw_bursts) {
            apps.iter_mut().for_each(|app| app.bursts = Some(bursts));
        }

        let total_rate = generator.draw_total(0.1, MAX_RATE as f64);
        let rates = generator.divide_total(total_rate, apps.iter().map(|_| true));
        apps.iter_mut().zip(rates).for_each(|(app, rate)| app.assign_rate(rate));
        let base_bytes_per_s: f64 =
            apps.iter().map(|app| app.inputs_per_s * BASE_RECORD_BYTES).sum();
        let extra_bytes_per_s = generator.draw_total(0.0, MAX_BYTES_PER_S - base_bytes_per_s);
        let is_binary = |app: &AppShape| matches!(app.guest, Guest::Ledger | Guest::Synthetic);
        let byte_rates = generator.divide_total(extra_bytes_per_s, apps.iter().map(is_binary));
        let total_cores = generator.draw_total(0.0, MAX_GUEST_CORES - RESERVED_GUEST_CORES);
        let core_counts =
            generator.divide_total(total_cores, apps.iter().map(|app| app.synthetic.is_some()));
        for (index, app) in apps.iter_mut().enumerate() {
            app.assign_costs(byte_rates[index], core_counts[index]);
            generator.draw_sizes(app);
        }

        let mut shape = Self {
            apps,
            clients: generator.draw_clients(app_count),
            delays: generator.draw_delays(),
        };
        shape.scale_load(rate as f64 / MAX_RATE as f64);
        shape
    }

    fn scale_load(&mut self, factor: f64) {
        let scale_count = |count: &mut u32| *count = (f64::from(*count) * factor).ceil() as u32;
        for app in &mut self.apps {
            app.inputs_per_s *= factor;
            scale_count(&mut app.workload_count);
            scale_count(&mut app.dormant_count);
            scale_count(&mut app.connection_count);
            app.dormant_count = app.dormant_count.min(app.workload_count - 1);
            let Some(synthetic) = &mut app.synthetic else { continue };
            scale_count(&mut synthetic.large_workload_count);
            synthetic.messages.iter_mut().for_each(|route| scale_count(&mut route.receiver_count));
        }
    }

    /// Returns the producers' inputs per second while every workload is active.
    pub fn compute_peak_rate(&self) -> f64 {
        self.apps.iter().map(|app| app.inputs_per_s).sum()
    }
}

fn get_value_name(value: impl ValueEnum) -> String {
    value.to_possible_value().map_or("synthetic".into(), |value| value.get_name().into())
}

impl fmt::Display for SyntheticShape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { work_ns, output_bytes, state_bytes, large_workload_count, .. } = *self;
        write!(formatter, "; {work_ns} ns of work, outputs of {output_bytes} B")?;
        if large_workload_count > 0 {
            write!(formatter, "; {large_workload_count} states of {} KiB", state_bytes >> 10)?;
        }
        if let Some(TimerShape { probability, delay_us, alignment_us }) = self.timers {
            write!(
                formatter,
                "; {probability:.2} timers per input, after {delay_us} us, aligned to {alignment_us} us"
            )?;
        }
        let Some(messages) = self.messages else { return Ok(()) };
        let MessageShape { probability, fan_out, receiver_app_index, receiver_count } = messages;
        write!(
            formatter,
            "; {probability:.2} x {fan_out} messages per input, to {receiver_count} workloads of app {receiver_app_index}"
        )
    }
}

impl fmt::Display for AppShape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { inputs_per_s, workload_count, zipf_exponent, dormant_count, .. } = self;
        let (guest, protocol) = (get_value_name(self.guest), get_value_name(self.protocol));
        write!(formatter, "{guest}, {inputs_per_s:.0} inputs/s by {protocol}")?;
        if self.protocol != AppendProtocol::Native {
            write!(formatter, " on {} connections", self.connection_count)?;
        } else if let Some(order) = self.idempotency_keys {
            write!(formatter, " with {} keys", get_value_name(order))?;
        }
        let kind = if self.has_new_keys { "new" } else { "dormant" };
        write!(
            formatter,
            "; {workload_count} workloads, {dormant_count} {kind}, Zipf {zipf_exponent}"
        )?;
        let memos = if self.has_memos { " and memos" } else { "" };
        match self.guest {
            Guest::JsonLedger | Guest::Fraud => write!(formatter, "; JSON records{memos}")?,
            _ => write!(formatter, "; records of {} B{memos}", self.record_bytes)?,
        }
        self.synthetic.iter().try_for_each(|synthetic| synthetic.fmt(formatter))?;
        if let Some(BurstShape { start_percent, period_percent, length_percent }) = self.bursts {
            write!(
                formatter,
                "; bursts of {length_percent}% every {period_percent}% from {start_percent}%"
            )?;
        }
        (self.deployment_percents.iter())
            .try_for_each(|percent| write!(formatter, "; a deployment at {percent}%"))
    }
}

impl fmt::Display for Delays {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "network {} us, disk writes {} ms", self.network_us, self.disk_write_ms)?;
        let Some(PeriodicStall { length_ms, period_ms, .. }) = self.disk_stall else {
            return Ok(());
        };
        write!(formatter, ", disk stalls of {length_ms} ms every {period_ms} ms")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{options::BenchOptions, profile::LoadPlan};

    #[test]
    fn shape_depends_only_on_its_seed() {
        assert_eq!(Shape::draw(1, MAX_RATE), Shape::draw(1, MAX_RATE));
        assert_ne!(Shape::draw(1, MAX_RATE), Shape::draw(2, MAX_RATE));
        // Published seeds must keep their shapes across releases and dependency updates.
        let text: String = (0..20)
            .map(|seed| Shape::draw(seed, MAX_RATE))
            .flat_map(|shape| {
                shape.apps.into_iter().map(move |app| format!("{app}{}", shape.delays))
            })
            .collect();
        assert_eq!(xxhash_rust::xxh3::xxh3_64(text.as_bytes()), 3005966163270076454);
    }

    #[test]
    fn shapes_reach_and_never_exceed_their_limits() {
        let options = BenchOptions::parse_text("--profile random").unwrap().load;
        let (mut max_fractions, mut record) = ([0f64; 3], Vec::new());
        for seed in 0..100 {
            let plan = LoadPlan::new(&options, "m01234567-", seed);
            let mut totals = [0.0; 3];
            for (index, app) in plan.shape.unwrap().apps.iter().enumerate() {
                let workload = plan.workloads.iter().find(|spec| spec.app_index == index).unwrap();
                let size_bytes: usize = (2000..4000)
                    .map(|sequence| {
                        workload.traffic.generate_input(sequence, &mut record);
                        record.len()
                    })
                    .sum();
                totals[0] += app.inputs_per_s * (1.0 + app.compute_effects_per_input());
                totals[1] += app.inputs_per_s * size_bytes as f64 / 2000.0;
                totals[2] +=
                    app.inputs_per_s * f64::from(app.synthetic.unwrap_or_default().work_ns) / 1e9;
            }
            let limits = [MAX_RATE as f64, MAX_BYTES_PER_S, MAX_GUEST_CORES];
            for (index, max_fraction) in max_fractions.iter_mut().enumerate() {
                *max_fraction = max_fraction.max(totals[index] / limits[index]);
            }
        }
        assert!(
            max_fractions.iter().all(|value| (0.9..1.001).contains(value)),
            "{max_fractions:?}"
        );
    }
}
