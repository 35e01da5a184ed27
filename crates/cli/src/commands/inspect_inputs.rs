//! `tailfold inspect --inputs`: exports the records of a stopped log node.

use std::path::{Path, PathBuf};

use anyhow::Context;
use tailfold_gateway::lines::{Encoding, LineEncoder};
use tailfold_log::{
    KeyHashes, lock_directory, open_inspection_storage, read_stored_map, visit_stored_inputs,
};
use tailfold_protocol::{GroupId, Timestamp, records::InputBatch};
use tailfold_storage::{Storage, StorageError, fs::OsFileSystem, wal::Entry};
use tailfold_transport::config::{CONFIG_FILE, NodeConfig};

use crate::{output::write_stdout, time::TimezoneArguments};

#[derive(clap::Args)]
pub struct InputArguments {
    /// Print this application's inputs in the shards that the node holds, as JSON Lines
    #[arg(long, value_name = "APP", conflicts_with = "verify")]
    pub inputs: Option<String>,
    /// With `--inputs`: only those that are stamped after this time
    #[arg(long, value_name = "TIME", requires = "inputs")]
    after: Option<String>,
    /// With `--inputs`: the node's configuration, which names its archive [default: node.toml beside the data directory]
    #[arg(long, value_name = "PATH", requires = "inputs")]
    config: Option<PathBuf>,
    #[command(flatten)]
    timezone: TimezoneArguments,
}

impl InputArguments {
    fn open_storage(&self, data_directory: &Path) -> anyhow::Result<Storage> {
        let path = self.config.clone().unwrap_or(data_directory.join("..").join(CONFIG_FILE));
        let config = NodeConfig::load(&path).context("pass the node's node.toml with --config")?;
        Ok(open_inspection_storage(Some(&config))?)
    }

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
        // The local files can be read without a configuration and without credentials.
        let (storage, archive_error) = match self.open_storage(data_directory) {
            Ok(storage) => (storage, None),
            Err(error) => (open_inspection_storage(None)?, Some(error)),
        };
        let mut encoder = LineEncoder::new(Encoding::Text);
        let mut errors = Vec::new();
        for (shard, entries) in groups.filter(|(group, _)| *group != GroupId::METADATA) {
            let print_batch = |key: &str, inputs: &InputBatch, key_hashes: &KeyHashes| {
                for input in inputs.iter() {
                    let input = input?;
                    encoder.write_keyed_input(
                        shard,
                        key,
                        key_hashes.find_hash(key, &input),
                        &input,
                    );
                }
                write_stdout(&encoder.take_lines())
            };
            let result = visit_stored_inputs(
                (&storage, data_directory),
                (shard, entries),
                app,
                time,
                print_batch,
            );
            let Err(error) = result else { continue };
            errors.push(match (error.downcast()?, &archive_error) {
                (StorageError::ArchiveUnavailable { .. }, Some(cause)) => {
                    format!("shard {shard} needs the archive: {cause:#}")
                }
                (error, _) => format!("shard {shard}: {error}"),
            });
        }
        Ok(errors)
    }
}
