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

    /// Restarts `nodes` so that they keep no entry before their checkpoints, and writes some of those.
    pub(super) fn disable_log_tails(&mut self, nodes: &[NodeId]) -> Result<(), Violation> {
        let config = &mut self.world.config.replication;
        (config.min_log_tail_bytes, config.max_log_tail_bytes) = (0, Some(0));
        config.seal_interval = SECOND;
        nodes.iter().for_each(|node| self.world.kill_process(*node));
        nodes.iter().try_for_each(|node| self.start_node(*node))?;
        self.measure_append_latency(15 * SECOND).map(drop)
    }

    /// Leaves `nodes[1]` cut off behind the start of the leader's log, and `nodes[2]` dead.
    fn create_lagging_majority(&mut self, nodes: &[NodeId]) -> Result<(), Violation> {
        self.disable_log_tails(nodes)?;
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

/// Format version 4 stays active, in which each group's store has its modules as files.
fn start_in_version_4(seed: u64, log_node_count: u32) -> Result<Simulation, Violation> {
    start_adapted_simulation(seed, |profile| {
        (profile.log_node_count, profile.replica_count) = (log_node_count, 3);
        profile.variant = crate::Variant::Upgrade;
    })
}

/// Damages each of the leader's files with one of `extensions`, while a follower lags.
fn require_catch_up_beside_damage(
    simulation: &mut Simulation,
    nodes: &[NodeId],
    extensions: &[&str],
) -> Result<(), Violation> {
    simulation.create_lagging_majority(nodes)?;
    for extension in extensions {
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
}

#[test]
fn a_follower_catches_up_from_a_leader_with_damaged_workload_runs() {
    run_scenario(3, 3, |simulation, nodes| {
        require_catch_up_beside_damage(simulation, nodes, &["workloads"])
    });
}

#[test]
fn a_follower_catches_up_from_a_leader_with_damaged_workload_runs_and_modules() {
    run_scenario_from(
        |seed| start_in_version_4(seed, 3),
        |simulation, nodes| {
            require_catch_up_beside_damage(simulation, nodes, &["workloads", "blob"])
        },
    );
}

#[test]
fn a_restarted_leader_names_the_term_of_a_lagging_followers_last_entry() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.create_lagging_majority(nodes)?;
        let term = simulation.fetch_status(nodes[1])?.unwrap().term;
        simulation.start_node(nodes[2])?;
        // The second restart is from a checkpoint of a later term.
        for _ in 0..2 {
            for node in [nodes[0], nodes[2]] {
                simulation.world.kill_process(node);
                simulation.start_node(node)?;
            }
            simulation.measure_append_latency(5 * SECOND)?;
        }
        simulation.heal_network();
        simulation.wait_for_message(nodes[1], |body| {
            matches!(body, RaftBody::Compacted { position, term_starts }
                if position.term > term && term_starts.iter().any(|start| start.term == term))
        })?;
        simulation.require_convergence()
    });
}

/// Damages the leader's newest segment, which only the dead node has intact, and resumes output.
fn resume_with_damaged_segment(
    simulation: &mut Simulation,
    nodes: &[NodeId],
) -> Result<(), Violation> {
    // A stub would replace the damaged file if that had just been archived.
    simulation.world.config.store.archive_after = 3600 * SECOND;
    simulation.create_lagging_majority(nodes)?;
    let path = simulation.list_shard_files(nodes[0], "segment").into_iter().max().unwrap();
    // The file's header, which no read needs.
    simulation.world.get_host(nodes[0]).disk.flip_bit(&path, 8);
    simulation.heal_network();
    simulation.require_progress()?;
    for node in &nodes[..2] {
        assert!(simulation.fetch_status(*node)?.unwrap().corruption.is_some(), "{node} is intact");
    }
    Ok(())
}

#[test]
fn a_follower_accepts_a_damaged_segment_and_repairs_it_after_its_own_restart() {
    run_scenario(3, 3, |simulation, nodes| {
        resume_with_damaged_segment(simulation, nodes)?;
        simulation.world.kill_process(nodes[1]);
        simulation.start_node(nodes[1])?;
        simulation.run_for(SECOND)?;
        assert!(simulation.fetch_status(nodes[1])?.unwrap().corruption.is_some());
        simulation.start_node(nodes[2])?;
        simulation.require_convergence()
    });
}

#[test]
fn the_node_with_the_only_intact_copy_stays_a_voter_until_the_others_are_repaired() {
    run_scenario(4, 3, |simulation, nodes| {
        resume_with_damaged_segment(simulation, nodes)?;
        let spare =
            simulation.list_log_nodes().into_iter().find(|node| !nodes.contains(node)).unwrap();
        let mut placement = simulation.world.config.initial_map.shards[0].clone();
        placement.replicas[2] = spare;
        simulation.apply_change(Change::SetPlacements(vec![(SHARD, placement)]))?;
        simulation.measure_append_latency(20 * SECOND)?;
        let voters = simulation.fetch_status(nodes[0])?.unwrap().voters;
        assert!(voters.len() == 4 && voters.contains(&nodes[2]), "{voters:?}");
        simulation.start_node(nodes[2])?;
        simulation.require_convergence()
    });
}

#[test]
fn a_voter_that_has_just_died_does_not_count_as_an_intact_copy() {
    run_scenario(4, 3, |simulation, nodes| {
        simulation.world.config.replication.dead_node_timeout = 60 * SECOND;
        simulation.disable_log_tails(&simulation.list_log_nodes())?;
        let spare =
            simulation.list_log_nodes().into_iter().find(|node| !nodes.contains(node)).unwrap();
        simulation.world.cut_power(nodes[1]);
        let path = simulation.list_shard_files(nodes[0], "segment").into_iter().max().unwrap();
        simulation.world.get_host(nodes[0]).disk.flip_bit(&path, 8);
        simulation.apply_change(Change::SetDraining { node: nodes[2], is_draining: true })?;
        simulation.run_for(20 * SECOND)?;
        // Only `nodes[2]` can have supplied the segment.
        for node in [nodes[0], spare] {
            let corruption = simulation.fetch_status(node)?.map(|status| status.corruption);
            assert_eq!(corruption, Some(None), "{node}");
        }
        Ok(())
    });
}

#[test]
fn a_new_learner_takes_no_damaged_file_while_a_follower_has_it_intact() {
    run_scenario_from(
        |seed| start_in_version_4(seed, 4),
        |simulation, nodes| {
            // Only the transfer finds the damage, so the leader cannot repair it before.
            simulation.world.config.store.scrub_bytes_per_second = 0;
            simulation.disable_log_tails(&simulation.list_log_nodes())?;
            let spare =
                simulation.list_log_nodes().into_iter().find(|node| !nodes.contains(node)).unwrap();
            let leader = simulation.get_leader();
            let drained = *nodes.iter().find(|node| **node != leader).unwrap();
            // No merge reads a module.
            let path = simulation.list_shard_files(leader, "blob").pop().unwrap();
            simulation.world.get_host(leader).disk.flip_bit(&path, 200);
            simulation.apply_change(Change::SetDraining { node: drained, is_draining: true })?;
            let deadline = simulation.world.scheduler.now + 20 * SECOND;
            loop {
                assert!(
                    simulation.world.scheduler.now < deadline,
                    "{spare} is not a voter after 20 s"
                );
                if let Some(status) = simulation.fetch_status(spare)? {
                    assert_eq!(status.corruption, None);
                    if status.voters.contains(&spare) {
                        break;
                    }
                }
                simulation.run_for(SECOND / 500)?;
            }
            simulation.require_convergence()?;
            simulation.run_for(SECOND)?;
            assert!(
                !simulation.list_shard_files(leader, "blob").contains(&path),
                "{path:?} is kept"
            );
            Ok(())
        },
    );
}

/// Drains the shard's only replica. With `has_damage`, one bit of its newest segment is flipped.
fn require_drain_of_sole_replica(has_damage: bool) -> Result<(), Violation> {
    let mut simulation = start_simulation(0, 2, 1)?;
    simulation.require_progress()?;
    simulation.disable_log_tails(&simulation.list_log_nodes())?;
    let drained = simulation.world.config.initial_map.shards[0].replicas[0];
    let spare = simulation.list_log_nodes().into_iter().find(|node| *node != drained).unwrap();
    if has_damage {
        let path = simulation.list_shard_files(drained, "segment").into_iter().max().unwrap();
        // After the file's header, whose damage does not persist in every run.
        simulation.world.get_host(drained).disk.flip_bit(&path, 2000);
    }
    simulation.apply_change(Change::SetDraining { node: drained, is_draining: true })?;
    simulation.run_for(60 * SECOND)?;
    let status = simulation.fetch_status(spare)?.expect("the spare has a replica");
    let voters = status.voters;
    assert!(voters.contains(&spare), "{spare} is not a voter: {voters:?}");
    assert_eq!(status.corruption.is_some(), has_damage);
    assert!(!voters.contains(&drained), "the drained node stays a voter: {voters:?}");
    Ok(())
}

#[test]
fn a_drain_replaces_an_intact_sole_replica() {
    require_drain_of_sole_replica(false).unwrap();
}

/// A known issue: a group keeps the old voter while no other is intact, even if it is damaged too.
#[test]
#[should_panic(expected = "the drained node stays a voter")]
fn a_drain_replaces_a_sole_replica_with_a_damaged_segment() {
    require_drain_of_sole_replica(true).unwrap();
}
