//! A cluster whose history expires within seconds, and a search of all that it stores.

use std::{collections::BTreeSet, io::Read, path::PathBuf};

use tailfold_protocol::{Role, archive::ArchiveConfig};
use tempfile::TempDir;

use super::fixture::Fixture;
use crate::support::{create_directory_archive, wait_until};

const ZSTANDARD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

pub struct ExpiringCluster {
    pub fixture: Fixture,
    pub archive: TempDir,
}

pub fn configure_archive(directory: &TempDir) -> ArchiveConfig {
    let archive = create_directory_archive(directory.path());
    ArchiveConfig { after_seconds: Some(1), restore_window_seconds: Some(2), ..archive }
}

/// Returns a text that no compression shortens, so that its first occurrence is stored as it is.
pub fn generate_marker() -> String {
    rand::distr::SampleString::sample_string(&rand::distr::Alphanumeric, &mut rand::rng(), 16)
}

/// Also searches each Zstandard frame of `content`.
fn contains_text(content: &[u8], text: &str) -> bool {
    let contains = |bytes: &[u8]| memchr::memmem::find(bytes, text.as_bytes()).is_some();
    contains(content)
        || memchr::memmem::find_iter(content, &ZSTANDARD_MAGIC).any(|start| {
            let (decoder, mut block) = (zstd::Decoder::new(&content[start..]), Vec::new());
            decoder.unwrap().single_frame().read_to_end(&mut block).is_ok() && contains(&block)
        })
}

impl ExpiringCluster {
    pub async fn start() -> Self {
        let archive = tempfile::tempdir().unwrap();
        let fixture = Fixture::start_with(|options| {
            options.settings.archive = Some(configure_archive(&archive));
        });
        let mut cluster = Self { fixture: fixture.await, archive };
        cluster.shorten_delays();
        cluster
    }

    /// Restarts the log nodes.
    pub fn shorten_delays(&mut self) {
        let cluster = &mut self.fixture.cluster;
        for node in cluster.list_nodes(Role::Log) {
            let update = cluster.update_config(node, |config| {
                config.set_tuning("replication", "seal_interval", "300ms");
                config.set_tuning("store", "archive_deletion_delay", "1s");
                config.set_tuning("store", "backup_interval", "50ms");
                config.set_tuning("store", "backup_checkpoint_bytes", 1);
                config.set_tuning("store", "final_segment_size_bytes", 4096);
                config.set_tuning("store", "scrub_interval", "1s");
            });
            update.unwrap();
            cluster.kill_node(node).unwrap();
        }
        cluster.start_nodes().unwrap();
        cluster.wait_until_ready().unwrap();
    }

    /// Returns the files that contain `text`, in the directories of all nodes and in the archive.
    pub fn search_files(&self, text: &str) -> BTreeSet<PathBuf> {
        let directories = [self.fixture.cluster.get_directory().get_path(), self.archive.path()];
        let entries = directories.into_iter().flat_map(walkdir::WalkDir::new).flatten();
        let paths =
            entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path());
        paths
            .filter(|path| std::fs::read(path).is_ok_and(|bytes| contains_text(&bytes, text)))
            .collect()
    }

    pub async fn wait_until_erased(&self, text: &str) {
        // A file can be replaced during one search.
        let is_erased = async || (0..2).all(|_| self.search_files(text).is_empty());
        if wait_until("no file has the text", is_erased).await.is_err() {
            panic!("{text} remains in {:#?}", self.search_files(text));
        }
    }
}
