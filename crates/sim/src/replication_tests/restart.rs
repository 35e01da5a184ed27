//! Restarts with a current, old, empty or damaged disk.

use std::path::PathBuf;

use tailfold_protocol::cluster::GroupPlacement;
use tailfold_storage::fs::{DiskImage, MemoryFileSystem};

use super::*;

impl Simulation {
    pub(super) fn require_no_commit(&mut self) -> Result<(), Violation> {
        assert_ne!(self.append_one_input(5 * SECOND)?, AppendState::Acknowledged);
        Ok(())
    }

    pub(super) fn send_to_all_replicas(
        &mut self,
        node: NodeId,
        request: Request,
    ) -> Result<(), Violation> {
        for group in self.list_groups() {
            self.send_to_replica(group, node, request.clone())?.expect("the override is accepted");
        }
        Ok(())
    }

    /// Flips one bit in each file under `directory`.
    fn damage_files(&mut self, node: NodeId, directory: &str) {
        let disk = self.world.get_host(node).disk.clone();
        let is_damaged =
            |(path, size_bytes): &(PathBuf, u64)| path.starts_with(directory) && *size_bytes > 0;
        let files: Vec<_> = disk.list_files().into_iter().filter(is_damaged).collect();
        assert!(!files.is_empty());
        files
            .iter()
            .for_each(|(path, size_bytes)| disk.flip_bit(path, 8 * (size_bytes / 2).min(112)));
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
fn the_group_resumes_after_its_leader_loses_its_disk_at_any_point_of_a_rejoin() {
    for delay in (0..12).map(|step| step * Duration::from_millis(2)).chain([10 * SECOND]) {
        run_scenario(3, 3, |simulation, nodes| {
            let [leader, follower, rebooted] = [nodes[0], nodes[1], nodes[2]];
            simulation.world.cut_power(rebooted);
            simulation.block_paths(&[rebooted], &[follower], false);
            simulation.start_node(rebooted)?;
            simulation
                .wait_for_membership(follower, |membership| !membership.learners.is_empty())?;
            simulation.run_for(delay)?;
            simulation.world.kill_process(leader);
            simulation.world.get_host(leader).disk.restore_image(&DiskImage::default());
            simulation.heal_network();
            simulation.start_node(leader)?;
            simulation.require_convergence()
        });
    }
}

#[test]
fn a_learner_is_not_promoted_after_its_previous_id_returns() {
    run_scenario(3, 3, |simulation, nodes| {
        let moved = nodes[2];
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        let (image, marks) = (host.disk.capture_image(), std::mem::take(&mut host.mark_disk));
        simulation.start_node(moved)?;
        simulation.wait_for_membership(nodes[1], |membership| !membership.learners.is_empty())?;
        // The learner catches up, and its addition commits only after the previous id has answered.
        simulation.world.freeze_process(nodes[1]);
        simulation.run_for(APPEND_INTERVAL)?;
        simulation.world.kill_process(moved);
        simulation.world.get_host(moved).disk.restore_image(&image);
        simulation.world.get_host(moved).mark_disk = marks;
        simulation.start_node(moved)?;
        simulation.run_for(SECOND / 8)?;
        simulation.world.resume_process(nodes[1]);
        simulation.run_for(SECOND / 8)?;
        assert!(!simulation.fetch_status(nodes[0])?.unwrap().voters.contains(&moved));
        simulation.require_usable_replica(moved)
    });
}

#[test]
fn an_image_from_before_a_rejoin_reports_no_vote_without_a_leader() {
    run_scenario(3, 3, |simulation, nodes| {
        let [leader, moved] = [nodes[0], nodes[2]];
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        let (image, marks) = (host.disk.capture_image(), std::mem::take(&mut host.mark_disk));
        host.disk.restore_image(&DiskImage::default());
        simulation.start_node(moved)?;
        simulation.require_convergence()?;
        simulation.world.kill_process(leader);
        simulation.world.kill_process(moved);
        simulation.world.get_host(moved).disk.restore_image(&image);
        simulation.world.get_host(moved).mark_disk = marks;
        simulation.start_node(moved)?;
        for _ in 0..50 {
            simulation.run_for(APPEND_INTERVAL)?;
            assert!(simulation.fetch_status(moved)?.unwrap().unconfirmed_reason.is_some());
        }
        let reason = simulation.fetch_status(moved)?.unwrap().unconfirmed_reason;
        assert!(reason.as_ref().is_some_and(|reason| reason.contains("not a voter")), "{reason:?}");
        simulation.start_node(leader)?;
        simulation.require_usable_replica(moved)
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
fn a_voter_that_joined_after_a_move_fences_the_image_of_the_earlier_host() {
    require_fence_from_restarted_peer(|simulation, [moved, rejoined], _| {
        simulation.world.get_host(rejoined).disk.restore_image(&DiskImage::default());
        simulation.block_paths(&[rejoined], &[moved], false);
        simulation.start_node(rejoined)?;
        simulation.measure_append_latency(3 * SECOND)?;
        assert_eq!(simulation.fetch_status(rejoined)?.unwrap().unconfirmed_reason, None);
        Ok(())
    });
}

#[test]
fn a_voter_that_was_rolled_back_after_a_move_fences_the_image_of_the_earlier_host() {
    require_fence_from_restarted_peer(|simulation, [_, peer], image| {
        simulation.world.get_host(peer).disk.restore_image(image);
        simulation.start_node(peer)?;
        // This is shorter than the interval between two announcements.
        simulation.run_for(SECOND / 4)
    });
}

/// Moves a replica to another host, and lets `restart_peer` replace the disk on which a peer recorded
/// that. The replica then returns to its first host as an old image, beside that peer alone.
fn require_fence_from_restarted_peer(
    restart_peer: impl Fn(&mut Simulation, [NodeId; 2], &DiskImage) -> Result<(), Violation>,
) {
    run_scenario(3, 3, |simulation, nodes| {
        let [leader, moved, peer] = [nodes[0], nodes[1], nodes[2]];
        let peer_image = simulation.world.get_host(peer).disk.capture_image();
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        let (image, marks) = (host.disk.capture_image(), std::mem::take(&mut host.mark_disk));
        simulation.start_node(moved)?;
        simulation.require_convergence()?;
        simulation.world.kill_process(peer);
        restart_peer(simulation, [moved, peer], &peer_image)?;
        simulation.world.kill_process(peer);
        simulation.measure_append_latency(SECOND)?;

        simulation.world.kill_process(leader);
        simulation.world.kill_process(moved);
        simulation.world.get_host(moved).disk.restore_image(&image);
        simulation.world.get_host(moved).mark_disk = marks;
        simulation.heal_network();
        simulation.run_for(SECOND)?;
        [moved, peer].into_iter().try_for_each(|node| simulation.start_node(node))?;
        simulation.require_no_commit()?;
        simulation.start_node(leader)?;
        simulation.require_convergence()
    });
}

#[test]
fn an_id_keeps_its_vote_after_a_move_that_no_leader_saw() {
    run_scenario(3, 3, |simulation, nodes| {
        let [leader, moved] = [nodes[0], nodes[1]];
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        let (image, marks) = (host.disk.capture_image(), std::mem::take(&mut host.mark_disk));
        simulation.block_paths(&[moved], &[leader], false);
        simulation.start_node(moved)?;
        simulation.run_for(SECOND)?;

        simulation.world.kill_process(moved);
        simulation.world.get_host(moved).disk.restore_image(&image);
        simulation.world.get_host(moved).mark_disk = marks;
        simulation.heal_network();
        simulation.start_node(moved)?;
        simulation.require_convergence()?;
        simulation.world.kill_process(leader);
        Ok(())
    });
}

#[test]
fn the_group_resumes_when_only_the_shorter_log_knows_that_a_promotion_committed() {
    run_scenario(3, 3, |simulation, nodes| {
        let [leader, follower, promoted] = [nodes[0], nodes[1], nodes[2]];
        simulation.world.kill_process(promoted);
        simulation.damage_files(promoted, "/data/groups/0");
        simulation.start_node(promoted)?;
        simulation.wait_for_membership(follower, |membership| membership.learners.is_empty())?;
        // The follower receives the promotion and a later entry, but never their commit.
        simulation.block_paths(&[follower], &[leader], true);
        simulation.run_for(APPEND_INTERVAL)?;
        let applied_index = simulation.fetch_status(leader)?.unwrap().applied_index;
        simulation.world.kill_process(promoted);
        simulation.append_one_input(APPEND_INTERVAL)?;
        simulation.heal_network();
        simulation.block_paths(&[leader], &[follower], true);
        simulation.wait_for_message(
            leader,
            |body| matches!(body, RaftBody::AppendResponse { index, .. } if *index > applied_index),
        )?;
        simulation.world.cut_power(follower);
        // The promoted replica receives the commit, but not the later entry.
        simulation.start_node(promoted)?;
        simulation.wait_for_message(promoted, |body| {
            matches!(body, RaftBody::Heartbeat { commit_index, .. } if *commit_index > applied_index)
        })?;
        simulation.world.cut_power(leader);
        simulation.run_for(APPEND_INTERVAL)?;
        simulation.world.cut_power(promoted);

        simulation.heal_network();
        simulation.world.get_host(leader).disk.restore_image(&DiskImage::default());
        nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.require_convergence()
    });
}

#[test]
fn every_damaged_file_of_a_node_is_repaired_from_its_peers() {
    for (directory, should_restart) in
        [("/data/wal", true), ("/data/groups", true), ("/data/groups", false)]
    {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.damage_files(nodes[0], directory);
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
fn a_rebooted_replica_supplies_the_checkpoint_that_is_damaged_on_its_leader() {
    run_scenario(3, 3, |simulation, nodes| {
        let [leader, lagging, rebooted] = [nodes[0], nodes[1], nodes[2]];
        simulation.world.kill_process(lagging);
        simulation.measure_append_latency(2 * SECOND)?;
        // The follower holds the seal entry, and never learns of its commit.
        simulation.world.config.replication.seal_interval = SECOND;
        for node in [leader, rebooted] {
            simulation.world.kill_process(node);
            simulation.start_node(node)?;
        }
        simulation.wait_for_message(rebooted, |body| {
            matches!(body, RaftBody::Append { entries, .. } if entries.iter().any(|entry| entry.kind == EntryKind::Seal))
        })?;
        simulation.block_paths(&[leader], &[rebooted], true);
        simulation.run_for(SECOND / 2)?;
        simulation.world.cut_power(rebooted);
        simulation.world.kill_process(leader);
        let disk = simulation.world.get_host(leader).disk.clone();
        for (path, size_bytes) in disk.list_files() {
            if path.starts_with("/data/groups/0")
                && path.extension().is_some_and(|name| name == "segment")
            {
                disk.flip_bit(&path, 4 * size_bytes);
            }
        }
        simulation.heal_network();
        [leader, lagging].into_iter().try_for_each(|node| simulation.start_node(node))?;
        simulation.run_for(SECOND)?;
        simulation.start_node(rebooted)?;
        simulation.require_convergence()
    });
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

#[test]
fn an_image_that_matches_an_earlier_mark_commits_none_of_its_replaced_entries() {
    (1..6).for_each(|step| return_to_earlier_host(step * Duration::from_micros(400)));
}

/// The replica's messages are held from `hold_after` after it runs, which delays its fencing.
fn return_to_earlier_host(hold_after: Duration) {
    run_scenario(3, 3, |simulation, nodes| {
        let moved = nodes[0];
        simulation.block_paths(&[moved], nodes, false);
        simulation.append_one_input(SECOND / 10)?;
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        let (image, marks) = (host.disk.capture_image(), std::mem::take(&mut host.mark_disk));
        let replicas = nodes.iter().rev().copied().collect();
        simulation
            .apply_change(Change::SetPlacements(vec![(SHARD, GroupPlacement { replicas })]))?;
        // The new leader's log has other inputs at the indexes of the uncommitted entries.
        simulation.append_inputs(Traffic::CLIENTS[1], 0, &[Behavior::EmitTwice]);
        simulation.measure_append_latency(SECOND)?;
        simulation.heal_network();
        simulation.start_node(moved)?;
        simulation.measure_append_latency(SECOND)?;

        // An idle leader's first message is a heartbeat, which commits up to the index that the
        // replica matched on the other host.
        simulation.run_for(SECOND / 2)?;
        simulation.world.kill_process(moved);
        let host = simulation.world.get_host(moved);
        host.disk.restore_image(&image);
        host.mark_disk = marks;
        simulation.start_node(moved)?;
        // The replica's own connections wait, so that the leader's reaches it before any fence.
        simulation.world.freeze_process(moved);
        simulation.run_for(SECOND / 5)?;
        simulation.world.resume_process(moved);
        simulation.run_for(hold_after)?;
        simulation.block_paths(&[moved], nodes, true);
        simulation.run_for(SECOND / 10)?;
        simulation.heal_network();
        simulation.run_for(SECOND)?;
        simulation.measure_append_latency(3 * SECOND)?;
        simulation.require_convergence()
    });
}

#[test]
fn a_new_application_needs_no_metadata_group_after_a_power_loss() -> Result<(), Violation> {
    (0..SEED_COUNT).try_for_each(|seed| {
        let mut simulation = start_simulation(seed, 6, 3)?;
        assert_eq!(simulation.append_one_input(MAX_STALL)?, AppendState::Acknowledged);
        simulation.list_log_nodes().into_iter().for_each(|node| simulation.world.cut_power(node));
        let nodes = simulation.world.config.initial_map.shards[0].replicas.clone();
        nodes.into_iter().try_for_each(|node| simulation.start_node(node))?;
        simulation.require_progress()
    })
}
