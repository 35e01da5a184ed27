//! `tailfold inspect --inputs`: exports the records of a stopped log node.

use std::path::Path;

use anyhow::Context;
use tailfold_gateway::lines::{Encoding, LineEncoder};
use tailfold_log::{lock_directory, read_stored_map, visit_stored_inputs};
use tailfold_protocol::{GroupId, Timestamp};
use tailfold_storage::fs::OsFileSystem;

use crate::{output::write_stdout, time::TimezoneArguments};

#[derive(clap::Args)]
pub struct InputArguments {
    /// Print the inputs of this application in the node's checkpoints, as JSON Lines
    #[arg(long, value_name = "APP", conflicts_with = "verify")]
    pub inputs: Option<String>,
    /// With `--inputs`: only those that are stamped after this time
    #[arg(long, value_name = "TIME", requires = "inputs")]
    after: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
}

impl InputArguments {
    pub fn print_inputs(
        &self,
        data_directory: &Path,
        app_name: &str,
        groups: impl Iterator<Item = GroupId>,
    ) -> anyhow::Result<()> {
        let time =
            self.after.as_ref().map_or(Ok(Timestamp(0)), |time| self.timezone.parse_time(time))?;
        lock_directory(data_directory)?;
        let map = read_stored_map(&OsFileSystem, data_directory)?;
        let app =
            map.context("the data directory has no cluster map")?.find_application(app_name)?;
        let mut encoder = LineEncoder::new(Encoding::Text);
        for shard in groups.filter(|group| *group != GroupId::METADATA) {
            visit_stored_inputs(data_directory, shard, app, time, |key, inputs| {
                for input in inputs.iter() {
                    encoder.write_keyed_input(key, &input?);
                }
                write_stdout(&encoder.take_lines())
            })?;
        }
        Ok(())
    }
}
