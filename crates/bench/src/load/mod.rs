//! Open-loop load whose every output is checked.
//!
//! ```text
//! schedule -> generator thread -> appender -> cluster -> subscription task
//!                                    |                          |
//!                             acknowledgement task -> verifier <+
//! ```

mod appender;
mod audit_queries;
mod checker;
mod disturbance;
mod effects;
mod fleet;
mod generator;
mod kafka;
mod live_queries;
mod memory;
mod monitor;
mod neighbor;
mod nodes;
pub mod options;
pub mod profile;
pub mod random;
mod readers;
pub mod report;
pub mod resources;
mod run;
pub mod schedule;
mod second_subscribers;
mod sources;
pub mod statistics;
mod summary;
pub mod tables;
mod verifier;

use std::{fmt, path::Path};

use anyhow::ensure;
use tailfold_protocol::Role;

pub use self::run::run_load;
use self::{
    options::{BenchOptions, LoadOptions, Profile, Tuning},
    random::shape::{Delays, Shape},
    report::{BenchReport, Second},
};
use crate::{cluster::ManagedCluster, faults::Fault};

const SLOW_AGENT_SPEED: f64 = 0.5;

/// What a run is doing, for a progress display.
pub enum Progress<'a> {
    Phase(&'a str),
    /// One second of the measured time has ended.
    Second {
        second: &'a Second,
        duration_s: u64,
    },
    /// A step of the fault.
    Fault(&'a str),
}

impl fmt::Display for Progress<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Phase(text) | Self::Fault(text) => formatter.write_str(text),
            Self::Second { second: Second { time_s, inputs_per_s, p99_ms, .. }, duration_s } => {
                write!(
                    formatter,
                    "{} of {duration_s} s: {inputs_per_s} inputs/s, p99 {p99_ms:.1} ms",
                    time_s + 1
                )
            }
        }
    }
}

/// Starts a cluster of `binary` processes, runs the load and stops the cluster.
pub async fn run_benchmark(
    options: &BenchOptions,
    binary: &Path,
    report_progress: &dyn Fn(Progress<'_>),
) -> anyhow::Result<BenchReport> {
    options.load.validate()?;
    let (load, agent_count) = (&options.load, options.cluster.get_agent_count());
    let is_fleet = load.profile == Profile::Fleet;
    let slow_count = options.cluster.slow_agents.unwrap_or(u32::from(is_fleet) * agent_count / 4);
    ensure!(slow_count <= agent_count, "--slow-agents exceeds the {agent_count} agents");
    match &options.cluster.agent_cores {
        Some(cores) => ensure!(
            load.fault != Fault::AddAgents || cores.as_slice().len() > agent_count as usize,
            "--fault add-agents needs fewer --agents than --agent-cores"
        ),
        None => ensure!(
            load.utilization.is_none() && (!is_fleet || load.rate.is_some()),
            "a utilization can be measured only with --agent-cores; pass that, or a --rate"
        ),
    }
    report_progress(Progress::Phase("starting the cluster"));
    let mut cluster_options = options.cluster.clone();
    if matches!(load.profile, Profile::Mixed | Profile::Random) {
        let timeout_ms = profile::compute_idle_timeout(options.load.duration).as_millis() as i64;
        let (section, name) = ("agent".into(), "idle_timeout_ms".into());
        // A later `--tuning` replaces it.
        cluster_options.tuning.insert(0, Tuning { section, name, value: timeout_ms.into() });
    }
    let seed = options.load.select_seed();
    let delays = match options.load.profile {
        Profile::Random => Shape::draw(seed, load.get_rate()).delays,
        _ => Delays::default(),
    };
    let mut requirements = options.load.fault.get_requirements();
    requirements.has_proxies |= delays.get_requirements().has_proxies;
    requirements.has_disk_faults |= delays.get_requirements().has_disk_faults;
    cluster_options.has_all_metrics = load.guest.get_scorer_table().is_some();
    let cluster = ManagedCluster::start(binary, &cluster_options, requirements).await?;
    delays.apply_to_cluster(&cluster, seed)?;
    // Consecutive agents are in different zones.
    for node in cluster.list_nodes(Role::Agent).into_iter().take(slow_count as usize) {
        cluster.throttle.set_speed(node, SLOW_AGENT_SPEED);
    }
    let mut tables = load.tables;
    if load.profile == Profile::Random
        && options.cluster.upgrade_from.is_none()
        && !tables.is_enabled()
    {
        tables = tables::TableOptions::draw(seed);
    }
    cluster
        .supervise_nodes(run_load(
            &LoadOptions { seed: Some(seed), tables, ..options.load.clone() },
            &cluster.get_access(),
            Some(&cluster),
            report_progress,
        ))
        .await
}
