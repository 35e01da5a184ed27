//! `tailfold bench`: open-loop load and faults, with every output checked.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tailfold_bench::{
    cluster::ClusterAccess,
    load::{
        Progress,
        options::{BenchOptions, Profile},
        run_benchmark, run_load,
    },
};
use tailfold_client::ClientConfig;

use crate::{output::OutputArguments, progress::create_spinner};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: BenchOptions,
    /// Use this running cluster instead of starting one; the run adds its own workloads to it
    #[arg(
        long,
        value_name = "PATH",
        conflicts_with = "local_cluster",
        help_heading = "Running cluster"
    )]
    cluster: Option<PathBuf>,
    /// The URL of a gateway of that cluster, for `--protocol`, `--audit-rate` and `--neighbor`
    #[arg(long, value_name = "URL", requires = "cluster", help_heading = "Running cluster")]
    gateway: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    // A page fault on the client's thread would count as the cluster's latency.
    crate::heap::start_heap_reserve()?;
    let spinner = create_spinner("starting");
    // A fleet's run is long, and its operator injects faults by these lines.
    let is_logged = spinner.is_hidden() && arguments.options.load.profile == Profile::Fleet;
    let show_progress = |progress: Progress<'_>| match is_logged {
        true => eprintln!("{:.1} {progress}", jiff::Timestamp::now()),
        false => spinner.set_message(progress.to_string()),
    };
    let report = match &arguments.cluster {
        Some(path) => {
            let gateway_urls = arguments.gateway.into_iter().collect();
            let client_config = ClientConfig::load(path)?;
            let access = ClusterAccess { client_config, gateway_urls, directory: path.clone() };
            run_load(&arguments.options.load, &access, None, &show_progress).await?
        }
        None => {
            let binary = std::env::current_exe().context("cannot locate the tailfold binary")?;
            run_benchmark(&arguments.options, &binary, &show_progress).await?
        }
    };
    spinner.finish_and_clear();
    arguments.output.print_result(&report, ToString::to_string)?;
    ensure!(report.violations.count == 0, "the run had {}", report.violations);
    ensure!(report.is_complete, "--end-timeout passed before every output and state was checked");
    Ok(())
}
