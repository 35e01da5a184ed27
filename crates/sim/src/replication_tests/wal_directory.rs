//! A WAL outside the data directory: moves, and the loss or an old image of one of the two.

use std::path::PathBuf;

use rand::RngExt;
use tailfold_log::NodeError;
use tailfold_storage::fs::{FileSystem, WriteMode};

use super::*;
use crate::world::DATA_DIRECTORY;

const WAL_DIRECTORY: &str = "/wal";

/// The paths and the contents of the files in one directory.
type DirectoryImage = Vec<(PathBuf, Vec<u8>)>;

impl Simulation {
    fn restart_with_external_wal(&mut self, node: NodeId) -> Result<(), Violation> {
        self.world.kill_process(node);
        self.world.config.wal.directory = WAL_DIRECTORY.into();
        self.start_node(node)?;
        self.measure_append_latency(SECOND).map(drop)
    }

    fn capture_directory(&mut self, node: NodeId, directory: &str) -> DirectoryImage {
        let disk = &self.world.get_host(node).disk;
        let read_file = |(path, size_bytes): (PathBuf, u64)| {
            let mut bytes = vec![0; size_bytes as usize];
            let file = disk.open_file(&path, WriteMode::Buffered).unwrap();
            file.read_exact_at(&mut bytes, 0).unwrap();
            (path, bytes)
        };
        let files = disk.list_files().into_iter();
        files.filter(|(path, _)| path.starts_with(directory)).map(read_file).collect()
    }

    /// Kills `node` and durably replaces the files in `directory`. Returns the replaced files.
    fn restore_directory(
        &mut self,
        node: NodeId,
        directory: &str,
        image: &[(PathBuf, Vec<u8>)],
    ) -> DirectoryImage {
        self.world.kill_process(node);
        let replaced = self.capture_directory(node, directory);
        let disk = &self.world.get_host(node).disk;
        replaced.iter().for_each(|(path, _)| disk.remove_file(path).unwrap());
        for (path, bytes) in image {
            disk.create_file(path, WriteMode::Buffered).unwrap().write_all_at(bytes, 0).unwrap();
        }
        disk.restore_image(&disk.capture_image());
        replaced
    }

    /// Requires that `node` does not start, changes no file, and names both directories.
    fn require_refused_start(&mut self, node: NodeId) -> NodeError {
        let expected_files = self.capture_directory(node, "/");
        let host = std::mem::take(self.world.get_host(node));
        let result = host.create_process(node, &self.world.config, 0);
        *self.world.get_host(node) = host;
        let error = result.err().expect("the node started");
        let message = error.to_string();
        assert!(message.contains(DATA_DIRECTORY) && message.contains(WAL_DIRECTORY), "{message}");
        assert!(self.capture_directory(node, "/") == expected_files, "the start changed a file");
        error
    }
}

#[test]
fn a_node_keeps_its_vote_through_interrupted_moves_of_its_wal() {
    run_scenario(3, 3, |simulation, nodes| {
        // Without this peer, an append commits only if the mark proves that the WAL is complete.
        simulation.world.kill_process(nodes[2]);
        let (node, disk) = (nodes[1], simulation.world.get_host(nodes[1]).disk.clone());
        let mut interrupted_count = 0;
        for round_index in 0..200 {
            if round_index >= 40 && interrupted_count >= 10 {
                break;
            }
            simulation.world.kill_process(node);
            for should_crash in [true, true, false] {
                let scheduler = &mut simulation.world.scheduler;
                let directory = scheduler.draw_item(&["/data/wal", WAL_DIRECTORY, "/other"]);
                simulation.world.config.wal.directory = directory.into();
                if should_crash {
                    let file_count = disk.list_files().len() as u64;
                    disk.halt_after(scheduler.random.random_range(0..20 + 4 * file_count));
                }
                simulation.start_node(node)?;
                if should_crash {
                    interrupted_count +=
                        u32::from(simulation.world.get_host(node).process.is_none());
                    simulation.world.kill_process(node);
                    let (is_power_loss, seed) = simulation.world.scheduler.random.random();
                    if is_power_loss {
                        disk.lose_power(seed);
                    }
                }
            }
            simulation.measure_append_latency(SECOND / 4)?;
        }
        assert!(interrupted_count >= 10, "interrupted_count={interrupted_count}");
        Ok(())
    });
}

#[test]
fn a_node_starts_only_once_both_of_its_volumes_are_mounted() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.kill_process(nodes[2]);
        simulation.restart_with_external_wal(nodes[1])?;
        for directory in [WAL_DIRECTORY, DATA_DIRECTORY] {
            let volume = simulation.restore_directory(nodes[1], directory, &[]);
            match simulation.require_refused_start(nodes[1]) {
                NodeError::MissingWal { .. } => assert_eq!(directory, WAL_DIRECTORY),
                NodeError::ForeignWal { .. } => assert_eq!(directory, DATA_DIRECTORY),
                other => panic!("{other}"),
            }
            simulation.restore_directory(nodes[1], directory, &volume);
            simulation.start_node(nodes[1])?;
            simulation.measure_append_latency(SECOND)?;
        }
        Ok(())
    });
}

#[test]
fn a_node_rejoins_after_the_documented_remedy_for_a_lost_disk() {
    for removed_path in ["/data/identity", DATA_DIRECTORY] {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.restart_with_external_wal(nodes[1])?;
            simulation.restore_directory(nodes[1], WAL_DIRECTORY, &[]);
            simulation.restore_directory(nodes[1], removed_path, &[]);
            simulation.start_node(nodes[1])?;
            simulation.require_convergence()?;
            simulation.world.kill_process(nodes[0]);
            Ok(())
        });
    }
}

#[test]
fn refuses_an_image_of_the_data_directory_from_before_the_move() {
    run_scenario(3, 3, |simulation, nodes| {
        let image = simulation.capture_directory(nodes[1], DATA_DIRECTORY);
        simulation.restart_with_external_wal(nodes[1])?;
        let current = simulation.restore_directory(nodes[1], DATA_DIRECTORY, &image);
        let error = simulation.require_refused_start(nodes[1]);
        assert!(matches!(error, NodeError::ForeignWal { .. }), "{error}");
        simulation.restore_directory(nodes[1], DATA_DIRECTORY, &current);
        simulation.start_node(nodes[1])
    });
}

#[test]
fn an_old_image_of_one_directory_loses_no_input_beside_a_lagging_peer() {
    for directory in [WAL_DIRECTORY, DATA_DIRECTORY] {
        // The longer age includes checkpoints and the reuse of WAL files.
        for image_age in [SECOND / 5, 30 * SECOND] {
            run_scenario(3, 3, |simulation, nodes| {
                let [leader, reverted, lagging] = [nodes[0], nodes[1], nodes[2]];
                simulation.restart_with_external_wal(reverted)?;
                let image = simulation.capture_directory(reverted, directory);
                simulation.world.kill_process(lagging);
                simulation.measure_append_latency(image_age)?;
                simulation.world.kill_process(leader);
                simulation.restore_directory(reverted, directory, &image);
                [reverted, lagging].into_iter().try_for_each(|node| simulation.start_node(node))?;
                if directory == WAL_DIRECTORY {
                    simulation.require_no_commit()?;
                } else {
                    // It commits if the WAL still continues the old checkpoint.
                    simulation.append_one_input(5 * SECOND)?;
                }
                simulation.start_node(leader)?;
                simulation.require_convergence()
            });
        }
    }
}
