//! `tailfold check-promises`: records clients of a running cluster and checks their history.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, ensure};
use tailfold_bench::{
    clock::to_us,
    cluster::ClusterAccess,
    recording::{
        Recorder, RecorderOptions,
        check::{Recording, check_recording},
    },
};
use tailfold_protocol::text::parse_duration;

use crate::{connection::ClusterArguments, output::OutputArguments, progress::create_spinner};

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to record; inject faults meanwhile, and end them before this time is over
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// The longest accepted stall; add the length of any outage of a log majority
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    max_stall: Duration,
    /// A gateway for the HTTP clients and state queries; repeat it for several
    #[arg(long, value_name = "URL")]
    gateway: Vec<String>,
    /// Write every operation to this file as JSON Lines
    #[arg(long, value_name = "PATH")]
    history_file: Option<PathBuf>,
    #[command(flatten)]
    options: RecorderOptions,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let create_file = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let history_file = arguments.history_file.as_ref().map(create_file).transpose()?;
    let client_config = arguments.cluster.load_client_config()?;
    let directory = client_config.node.directory.clone();
    let access = ClusterAccess { client_config, gateway_urls: arguments.gateway, directory };
    let recorder = Recorder::start(&access, arguments.options).await?;
    let spinner = create_spinner("recording");
    tokio::time::sleep(arguments.duration).await;
    spinner.set_message("checking");
    let history = recorder.finish(Vec::new()).await?;
    if let Some(file) = history_file {
        write_events(&history, file).context("cannot write the history file")?;
    }
    let report = check_recording(&history, to_us(arguments.max_stall));
    spinner.finish_and_clear();
    arguments.output.print_result(&report, ToString::to_string)?;
    ensure!(report.violations.count == 0, "the history has {} violations", report.violations.count);
    ensure!(report.delivery_count > 0, "no output was delivered, so nothing was checked");
    Ok(())
}

fn write_events(history: &Recording, file: File) -> anyhow::Result<()> {
    let mut writer = BufWriter::new(file);
    for event in &history.events {
        serde_json::to_writer(&mut writer, event)?;
        writer.write_all(b"\n")?;
    }
    Ok(writer.flush()?)
}
