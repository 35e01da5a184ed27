//! A leader with damaged files supplies the checkpoint that its only reachable follower needs.

use std::path::{Path, PathBuf};

use super::*;
use crate::world::DATA_DIRECTORY;

impl Simulation {
    fn list_shard_files(&mut self, node: NodeId, extension: &str) -> Vec<PathBuf> {
        let directory = tailfold_log::get_group_directory(Path::new(DATA_DIRECTORY), SHARD);
        let paths = self.world.get_host(node).disk.list_files().into_iter().map(|(path, _)| path);
        let is_match = |path: &PathBuf| {
            path.starts_with(&directory) && path.extension() == Some(extension.as_ref())
        };
        paths.filter(is_match).collect()
    }

    /// Leaves `nodes[1]` cut off behind the start of the leader's log, and `nodes[2]` dead.
    fn create_lagging_majority(&mut self, nodes: &[NodeId]) -> Result<(), Violation> {
        let config = &mut self.world.config.replication;
        (config.min_log_tail_bytes, config.max_log_tail_bytes) = (0, Some(0));
        config.seal_interval = SECOND;
        nodes.iter().for_each(|node| self.world.kill_process(*node));
        nodes.iter().try_for_each(|node| self.start_node(*node))?;
        self.measure_append_latency(15 * SECOND)?;
        for peer in [nodes[0], nodes[2]] {
            self.world.network.block_path(peer, nodes[1]);
        }
        self.world.network.reset_connections(&mut self.world.scheduler, nodes[1]);
        self.measure_append_latency(5 * SECOND)?;
        assert_eq!(self.get_leader(), nodes[0]);
        self.world.kill_process(nodes[2]);
        self.run_for(SECOND)
    }
}

#[test]
fn a_follower_catches_up_from_a_leader_with_damaged_workload_runs_and_modules() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.create_lagging_majority(nodes)?;
        for extension in ["workloads", "blob"] {
            let paths = simulation.list_shard_files(nodes[0], extension);
            assert!(!paths.is_empty(), "the leader has no {extension} file");
            for path in paths {
                simulation.world.get_host(nodes[0]).disk.flip_bit(&path, 200);
            }
        }
        simulation.heal_network();
        simulation.wait_for_message(nodes[1], |body| matches!(body, RaftBody::Compacted { .. }))?;
        simulation.require_progress()?;
        simulation.start_node(nodes[2])?;
        simulation.require_convergence()
    });
}
