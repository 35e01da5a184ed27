//! `tailfold inspect --inputs`: exports the records of a stopped log node.

use std::path::Path;

use anyhow::Context;
use tailfold_gateway::lines::{Encoding, LineEncoder};
use tailfold_log::{lock_directory, read_stored_map, visit_stored_inputs};
use tailfold_protocol::{GroupId, Timestamp, records::InputBatch};
use tailfold_storage::{StorageError, fs::OsFileSystem, wal::Entry};

use crate::{output::write_stdout, time::TimezoneArguments};

#[derive(clap::Args)]
pub struct InputArguments {
    /// Print the inputs of this application on the node's disks, as JSON Lines
    #[arg(long, value_name = "APP", conflicts_with = "verify")]
    pub inputs: Option<String>,
    /// With `--inputs`: only those that are stamped after this time
    #[arg(long, value_name = "TIME", requires = "inputs")]
    after: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
}

impl InputArguments {
    /// Each of `groups` has its entries in the WAL. Returns the errors of the shards that are incomplete.
    pub fn print_inputs(
        &self,
        data_directory: &Path,
        app_name: &str,
        groups: impl Iterator<Item = (GroupId, Vec<Entry>)>,
    ) -> anyhow::Result<Vec<String>> {
        let time =
            self.after.as_ref().map_or(Ok(Timestamp(0)), |time| self.timezone.parse_time(time))?;
        lock_directory(data_directory)?;
        let map = read_stored_map(&OsFileSystem, data_directory)?;
        let app =
            map.context("the data directory has no cluster map")?.find_application(app_name)?;
        let mut encoder = LineEncoder::new(Encoding::Text);
        let mut errors = Vec::new();
        for (shard, entries) in groups.filter(|(group, _)| *group != GroupId::METADATA) {
            let print_batch = |key: &str, inputs: &InputBatch| {
                for input in inputs.iter() {
                    encoder.write_keyed_input(key, &input?);
                }
                write_stdout(&encoder.take_lines())
            };
            let result =
                visit_stored_inputs(data_directory, (shard, entries), app, time, print_batch);
            let Err(error) = result else { continue };
            errors.push(match error.downcast()? {
                StorageError::ArchiveUnavailable { .. } => format!(
                    "shard {shard} has moved a part of the period to the archive, which `inspect` \
                     does not read, so pass a later --after"
                ),
                error => format!("shard {shard}: {error}"),
            });
        }
        Ok(errors)
    }
}
