//! Restarts with a current, old, empty or damaged disk.

use std::path::PathBuf;

use tailfold_storage::fs::{DiskImage, MemoryFileSystem};

use super::*;

impl Simulation {
    fn require_no_commit(&mut self) -> Result<(), Violation> {
        assert_ne!(self.append_one_input(5 * SECOND)?, AppendState::Acknowledged);
        Ok(())
    }

    fn send_to_all_replicas(&mut self, node: NodeId, request: Request) -> Result<(), Violation> {
        for group in self.list_groups() {
            self.send_to_replica(group, node, request.clone())?.expect("the override is accepted");
        }
        Ok(())
    }

    /// Requires that `node` can form a majority with one other node of three.
    fn require_usable_replica(&mut self, node: NodeId) -> Result<(), Violation> {
        self.require_convergence()?;
        let other = self.list_log_nodes().into_iter().find(|other| *other != node);
        self.world.kill_process(other.expect("there are three nodes"));
        Ok(())
    }
}

#[test]
fn a_crashed_process_resumes_without_its_dead_peer() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.kill_process(nodes[0]);
        simulation.world.kill_process(nodes[1]);
        simulation.start_node(nodes[1])?;
        simulation.require_append_latency(SECOND, 2_000)
    });
}

#[test]
fn the_cluster_resumes_after_every_node_loses_power() {
    run_scenario(5, 5, |simulation, nodes| {
        nodes.iter().for_each(|node| simulation.world.cut_power(*node));
        nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.require_convergence()
    });
}

#[test]
fn a_rebooted_node_waits_for_its_dead_peer_until_an_operator_confirms_it() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.kill_process(nodes[2]);
        simulation.world.cut_power(nodes[1]);
        simulation.start_node(nodes[1])?;
        simulation.require_no_commit()?;
        let reason = simulation
            .fetch_status(nodes[1])?
            .and_then(|status| status.unconfirmed_reason)
            .unwrap();
        assert!(reason.contains(&format!("{} did not answer", nodes[2])), "{reason}");
        simulation.send_to_all_replicas(nodes[1], Request::ForceConfirm)
    });
}

#[test]
fn a_rebooted_node_of_five_rejoins_without_its_dead_peer() {
    run_scenario(5, 5, |simulation, nodes| {
        simulation.world.kill_process(nodes[4]);
        simulation.world.cut_power(nodes[3]);
        simulation.start_node(nodes[3])?;
        simulation.require_append_latency(5 * SECOND, 100)?;
        simulation.world.kill_process(nodes[2]);
        Ok(())
    });
}

#[test]
fn an_emptied_leader_rejoins() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.kill_process(nodes[0]);
        simulation.world.get_host(nodes[0]).disk.restore_image(&DiskImage::default());
        simulation.start_node(nodes[0])?;
        simulation.require_usable_replica(nodes[0])
    });
}

#[test]
fn an_image_that_matches_the_mark_of_an_earlier_host_is_fenced() {
    run_scenario(3, 3, |simulation, nodes| {
        let [leader, moved, lagging] = [nodes[0], nodes[1], nodes[2]];
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        let (image, marks) = (host.disk.capture_image(), host.mark_disk.clone());
        host.mark_disk = MemoryFileSystem::new();
        simulation.start_node(moved)?;
        simulation.require_convergence()?;
        simulation.world.freeze_process(lagging);
        simulation.block_paths(&[lagging], nodes, false);
        simulation.measure_append_latency(3 * SECOND)?;

        simulation.world.kill_process(leader);
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        host.disk.restore_image(&image);
        host.mark_disk = marks;
        simulation.start_node(moved)?;
        simulation.heal_network();
        simulation.world.resume_process(lagging);
        simulation.require_no_commit()?;
        simulation.start_node(leader)?;
        simulation.require_convergence()
    });
}

#[test]
fn every_damaged_file_of_a_node_is_repaired_from_its_peers() {
    for (directory, should_restart) in
        [("/data/wal", true), ("/data/groups", true), ("/data/groups", false)]
    {
        run_scenario(3, 3, |simulation, nodes| {
            let disk = simulation.world.get_host(nodes[0]).disk.clone();
            let is_damaged = |(path, size_bytes): &(PathBuf, u64)| {
                path.starts_with(directory) && *size_bytes > 0
            };
            let files: Vec<_> = disk.list_files().into_iter().filter(is_damaged).collect();
            assert!(!files.is_empty());
            files
                .iter()
                .for_each(|(path, size_bytes)| disk.flip_bit(path, 8 * (size_bytes / 2).min(112)));
            if should_restart {
                simulation.world.kill_process(nodes[0]);
                simulation.start_node(nodes[0])?;
            }
            simulation.run_for(20 * SECOND)?;
            simulation.require_convergence()?;
            assert_eq!(
                simulation.get_leader(),
                nodes[0],
                "the repaired node serves the final reads"
            );
            simulation.require_usable_replica(nodes[0])
        });
    }
}

#[test]
fn an_operator_recovers_a_lost_majority_from_the_last_replica() {
    run_scenario(3, 3, |simulation, nodes| {
        let refusal = simulation.send_to_replica(SHARD, nodes[1], Request::ForceSoleVoter)?;
        assert!(matches!(refusal, Err(Error::InvalidRequest(_))), "{refusal:?}");
        for node in [nodes[0], nodes[2]] {
            simulation.world.kill_process(node);
            simulation.world.get_host(node).disk.restore_image(&DiskImage::default());
            simulation.start_node(node)?;
        }
        simulation.require_no_commit()?;
        simulation.send_to_all_replicas(nodes[1], Request::ForceSoleVoter)?;
        simulation.require_convergence()?;
        simulation.world.kill_process(nodes[1]);
        Ok(())
    });
}
