//! Reboots beside a failed node, and rolling ones.

use tailfold_storage::fs::MemoryFileSystem;

use super::*;

impl Simulation {
    fn wait_for_exit(&mut self, node: NodeId) -> Result<(), Violation> {
        let has_exited = |simulation: &Self| simulation.world.hosts[&node].process.is_none();
        assert!(self.run_until(2 * SECOND, has_exited)?, "{node} did not stop");
        Ok(())
    }

    fn restart_without_marks(&mut self, nodes: &[NodeId]) -> Result<(), Violation> {
        nodes.iter().try_for_each(|node| self.wait_for_exit(*node))?;
        nodes.iter().try_for_each(|node| {
            self.world.get_host(*node).mark_disk = MemoryFileSystem::new();
            self.start_node(*node)
        })
    }
}

#[test]
fn a_clean_stop_proves_the_disk_beside_a_frozen_node() {
    for (frozen, rebooted, is_announced) in
        [(0, 1, true), (0, 1, false), (1, 0, true), (1, 0, false), (1, 2, false)]
    {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.world.freeze_process(nodes[frozen]);
            let start = simulation.world.scheduler.now;
            match is_announced {
                true => simulation.world.reboot_gracefully(nodes[rebooted]),
                false => simulation.world.stop_gracefully(nodes[rebooted]),
            }
            simulation.wait_for_exit(nodes[rebooted])?;
            simulation.world.get_host(nodes[rebooted]).mark_disk = MemoryFileSystem::new();
            simulation.start_node(nodes[rebooted])?;
            let elapsed = simulation.world.scheduler.now.duration_since(start);
            simulation.require_append_latency(SECOND, 2_000 - elapsed.as_millis() as u64)
        });
    }
}

#[test]
fn agents_keep_their_instances_when_a_clean_stop_ends_the_majority() {
    run_scenario(3, 3, |simulation, nodes| {
        let append_inputs = |simulation: &mut Simulation, count| {
            (0..count).try_for_each(|_| {
                simulation.append_inputs(Traffic::CLIENTS[0], 0, &[Behavior::EmitOnce]);
                simulation.run_for(APPEND_INTERVAL / 4)
            })
        };
        simulation.world.freeze_process(nodes[1]);
        append_inputs(simulation, 200)?;
        let restore_count = simulation.world.monitor.restore_count;
        simulation.world.reboot_gracefully(nodes[2]);
        append_inputs(simulation, 200)?;
        simulation.wait_for_exit(nodes[2])?;
        simulation.start_node(nodes[2])?;
        simulation.require_append_latency(SECOND, 500)?;
        // Agents with a short idle timeout evict the instance during the outage.
        if simulation.world.config.agent.idle_timeout_ms > 2_000 {
            assert_eq!(simulation.world.monitor.restore_count, restore_count);
        }
        Ok(())
    });
}

#[test]
fn a_frozen_node_does_not_count_as_stopped_because_of_its_earlier_clean_stop() {
    run_scenario(3, 3, |simulation, nodes| {
        let [frozen, rebooted] = [nodes[1], nodes[2]];
        simulation.world.stop_gracefully(frozen);
        simulation.wait_for_exit(frozen)?;
        simulation.start_node(frozen)?;
        simulation.measure_append_latency(SECOND)?;
        simulation.world.freeze_process(frozen);
        simulation.world.stop_gracefully(rebooted);
        simulation.wait_for_exit(rebooted)?;
        simulation.world.get_host(rebooted).mark_disk = MemoryFileSystem::new();
        simulation.start_node(rebooted)?;
        simulation.require_append_latency(SECOND, 2_000)
    });
}

#[test]
fn a_leader_that_lost_its_quorum_resumes_without_an_election_timeout() {
    for outage in (14..=16).map(|tick_count| tick_count * SECOND / 20) {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.world.freeze_process(nodes[1]);
            simulation.world.kill_process(nodes[2]);
            simulation.run_for(outage)?;
            simulation.start_node(nodes[2])?;
            simulation.run_for(SECOND * 3 / 10)?;
            let leader = simulation.fetch_status(nodes[0])?.unwrap().leader;
            assert!(leader.is_some(), "no leader after an outage of {outage:?}");
            Ok(())
        });
    }
}

#[test]
fn five_replicas_continue_through_a_power_loss_beside_a_frozen_node() {
    for (frozen, rebooted) in [(0, 1), (1, 0), (1, 2)] {
        run_scenario(5, 5, |simulation, nodes| {
            simulation.world.freeze_process(nodes[frozen]);
            simulation.world.cut_power(nodes[rebooted]);
            simulation.start_node(nodes[rebooted])?;
            simulation.require_append_latency(3 * SECOND, 2_000)
        });
    }
}

#[test]
fn two_clean_stops_of_five_prove_their_disks_beside_two_frozen_nodes() {
    for (rotation, step) in (0..5).flat_map(|rotation| (0..4).map(move |step| (rotation, step))) {
        run_scenario(5, 5, |simulation, nodes| {
            let mut nodes = nodes.to_vec();
            nodes.rotate_left(rotation);
            eprintln!("rotation={rotation}, step={step}");
            nodes[..2].iter().for_each(|node| simulation.world.freeze_process(*node));
            simulation.measure_append_latency(SECOND)?;
            for node in &nodes[2..4] {
                simulation.world.stop_gracefully(*node);
                simulation.run_for(step % 2 * SECOND / 50)?;
            }
            nodes[2..4].iter().try_for_each(|node| simulation.wait_for_exit(*node))?;
            simulation.run_for(SECOND / 2)?;
            for node in &nodes[2..4] {
                simulation.world.get_host(*node).mark_disk = MemoryFileSystem::new();
                simulation.start_node(*node)?;
                simulation.run_for(step / 2 * SECOND * 2 / 5)?;
            }
            simulation.require_append_latency(SECOND, 2_000)
        });
    }
}

#[test]
fn a_rolling_restart_that_loses_every_mark_causes_no_stall() {
    for is_announced in [true, false] {
        run_scenario(3, 3, |simulation, nodes| {
            nodes.iter().cycle().take(6).try_for_each(|&node| {
                match is_announced {
                    true => simulation.world.reboot_gracefully(node),
                    false => simulation.world.stop_gracefully(node),
                }
                simulation.require_append_latency(SECOND / 4, 250)?;
                simulation.wait_for_exit(node)?;
                simulation.world.get_host(node).mark_disk = MemoryFileSystem::new();
                simulation.start_node(node)?;
                // The next node stops once this one is ready, which must take under 1 s.
                let deadline = simulation.world.scheduler.now + SECOND;
                simulation.require_append_latency(SECOND / 4, 250)?;
                while simulation.fetch_status(node)?.unwrap().unconfirmed_reason.is_some() {
                    assert!(simulation.world.scheduler.now < deadline, "{node} is unconfirmed");
                    simulation.require_append_latency(APPEND_INTERVAL, 250)?;
                }
                Ok(())
            })
        });
    }
}

#[test]
fn a_restarted_process_needs_no_particular_peer() {
    for failed in [0, 2] {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.world.stop_gracefully(nodes[1]);
            simulation.wait_for_exit(nodes[1])?;
            simulation.world.kill_process(nodes[failed]);
            simulation.start_node(nodes[1])?;
            simulation.require_append_latency(SECOND, 2_000)
        });
    }
}

#[test]
fn any_two_processes_resume_after_all_three_have_stopped_in_turn() {
    for omitted in 0..3 {
        run_scenario(3, 3, |simulation, nodes| {
            for &node in nodes {
                simulation.world.stop_gracefully(node);
                simulation.wait_for_exit(node)?;
            }
            let mut others = nodes.iter().filter(|node| **node != nodes[omitted]);
            others.try_for_each(|node| simulation.start_node(*node))
        });
    }
}

#[test]
fn the_image_of_a_clean_stop_forms_no_majority_with_a_lagging_peer() {
    for (lagging, current) in [(0, 2), (2, 0)] {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.world.reboot_gracefully(nodes[1]);
            simulation.wait_for_exit(nodes[1])?;
            let image = simulation.world.get_host(nodes[1]).disk.capture_image();
            simulation.start_node(nodes[1])?;
            simulation.require_convergence()?;
            simulation.world.kill_process(nodes[lagging]);
            simulation.measure_append_latency(SECOND)?;

            simulation.world.kill_process(nodes[current]);
            simulation.world.cut_power(nodes[1]);
            simulation.world.get_host(nodes[1]).disk.restore_image(&image);
            [1, lagging].into_iter().try_for_each(|index| simulation.start_node(nodes[index]))?;
            simulation.require_no_commit()?;
            simulation.start_node(nodes[current])?;
            simulation.require_convergence()
        });
    }
}

#[test]
fn two_clean_stops_of_five_lose_their_marks_beside_a_frozen_node() {
    for (frozen, gap_ms) in [0, 3].into_iter().flat_map(|node| [0, 20, 200].map(|gap| (node, gap)))
    {
        run_scenario(5, 5, |simulation, nodes| {
            simulation.world.freeze_process(nodes[frozen]);
            simulation.measure_append_latency(SECOND)?;
            for &node in &nodes[1..3] {
                simulation.world.stop_gracefully(node);
                simulation.run_for(Duration::from_millis(gap_ms))?;
            }
            simulation.restart_without_marks(&nodes[1..3])?;
            simulation.require_append_latency(SECOND, 2_000)
        });
    }
}

#[test]
fn two_planned_reboots_of_five_need_no_particular_peer() {
    for frozen in [0, 3, 4] {
        run_scenario(5, 5, |simulation, nodes| {
            nodes[1..3].iter().for_each(|node| simulation.world.reboot_gracefully(*node));
            nodes[1..3].iter().try_for_each(|node| simulation.wait_for_exit(*node))?;
            simulation.world.freeze_process(nodes[frozen]);
            simulation.restart_without_marks(&nodes[1..3])?;
            simulation.require_append_latency(SECOND, 2_000)
        });
    }
}
