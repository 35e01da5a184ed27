//! Open-loop load whose every output is checked.
//!
//! ```text
//! schedule -> generator thread -> appender -> cluster -> subscription task
//!                                    |                          |
//!                             acknowledgement task -> verifier <+
//! ```

mod appender;
mod checker;
mod generator;
mod kafka;
mod live_queries;
mod monitor;
mod neighbor;
pub mod options;
mod readers;
pub mod report;
pub mod resources;
mod run;
pub mod schedule;
pub mod statistics;
mod summary;
pub mod verifier;

use std::{fmt, path::Path};

pub use self::run::run_load;
use self::{
    options::BenchOptions,
    report::{BenchReport, Second},
};
use crate::cluster::ManagedCluster;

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
    report_progress(Progress::Phase("starting the cluster"));
    let cluster =
        ManagedCluster::start(binary, &options.cluster, options.load.fault.get_requirements())
            .await?;
    cluster
        .supervise_nodes(run_load(
            &options.load,
            &cluster.get_access(),
            Some(&cluster),
            report_progress,
        ))
        .await
}
