//! Timeouts that follow the measured delays, and nodes that are slow rather than dead.

use tailfold_protocol::shard::ShardRequest;

use super::{catch_up::open_load::OpenLoad, *};

const MS: Duration = Duration::from_millis(1);

impl Simulation {
    /// Appends without a pause, and returns the longest acknowledgement time.
    fn run_continuous_appends(&mut self, duration: Duration) -> Result<Duration, Violation> {
        self.measure_appends_at_interval(duration, 4 * MS)
    }

    fn list_degraded_peers(&mut self, node: NodeId) -> Result<Vec<NodeId>, Violation> {
        Ok(self.fetch_lane_status(node)?.degradations.iter().map(|finding| finding.node).collect())
    }

    fn pause_process(&mut self, node: NodeId, duration: Duration) -> Result<(), Violation> {
        self.world.freeze_process(node);
        self.run_for(duration)?;
        self.world.resume_process(node);
        Ok(())
    }
}

#[test]
fn a_quiet_network_replaces_a_frozen_leader_within_150_ms_in_one_election() {
    for replica_count in [3, 5] {
        run_scenario(replica_count.into(), replica_count, |simulation, nodes| {
            let term = simulation.fetch_term(nodes[1])?;
            simulation.run_continuous_appends(3200 * MS)?;
            simulation.world.freeze_process(nodes[0]);
            simulation.require_append_latency(SECOND, 150)?;
            assert_eq!(simulation.fetch_term(nodes[1])?, term + 1);
            Ok(())
        });
    }
}

#[test]
fn an_earlier_delay_of_one_link_does_not_slow_an_election() {
    for follower in [1, 2] {
        run_scenario(3, 3, |simulation, nodes| {
            let term = simulation.fetch_term(nodes[1])?;
            simulation.block_paths(&nodes[..1], &[nodes[follower]], true);
            simulation.run_continuous_appends(200 * MS)?;
            simulation.heal_network();
            simulation.run_continuous_appends(4 * SECOND)?;
            simulation.world.freeze_process(nodes[0]);
            simulation.require_append_latency(SECOND, 200)?;
            assert_eq!(simulation.fetch_term(nodes[1])?, term + 1);
            Ok(())
        });
    }
}

#[test]
fn recurring_pauses_of_the_leader_raise_its_timeout() {
    run_scenario(3, 3, |simulation, nodes| {
        let term = simulation.fetch_term(nodes[1])?;
        for _ in 0..10 {
            simulation.pause_process(nodes[0], 220 * MS)?;
            simulation.run_for(8 * SECOND)?;
        }
        assert_eq!(simulation.fetch_term(nodes[1])?, term + 2, "one election and one return");
        assert_eq!(simulation.get_leader(), nodes[0]);
        Ok(())
    });
}

#[test]
fn a_pause_of_all_nodes_causes_no_election() {
    run_scenario(3, 3, |simulation, nodes| {
        let term = simulation.fetch_term(nodes[1])?;
        nodes.iter().for_each(|node| simulation.world.freeze_process(*node));
        simulation.run_for(SECOND)?;
        nodes[1..].iter().for_each(|node| simulation.world.resume_process(*node));
        simulation.pause_process(nodes[0], 100 * MS)?;
        simulation.run_for(SECOND)?;
        assert_eq!(simulation.fetch_term(nodes[1])?, term);
        Ok(())
    });
}

#[test]
fn a_leader_with_delayed_packets_is_replaced_once_and_named() {
    for replica_count in [3, 5] {
        run_scenario(replica_count.into(), replica_count, |simulation, nodes| {
            let term = simulation.fetch_term(nodes[1])?;
            simulation.world.network.added_delays.insert(nodes[0], (60 * MS, 1.0));
            simulation.require_append_latency(SECOND, 300)?;
            simulation.require_append_latency(40 * SECOND, 50)?;
            assert_eq!(simulation.fetch_term(nodes[1])?, term + 1);
            assert_eq!(simulation.list_degraded_peers(nodes[1])?, [nodes[0]]);
            assert_eq!(simulation.list_degraded_peers(nodes[0])?, []);

            simulation.world.network.added_delays.clear();
            simulation.run_for(10 * SECOND)?;
            assert_eq!(simulation.list_degraded_peers(nodes[1])?, []);
            assert_eq!(simulation.get_leader(), nodes[0]);
            Ok(())
        });
    }
}

#[test]
fn followers_that_find_the_leader_slow_at_different_times_replace_it() {
    for block_duration in [800 * MS, 1500 * MS] {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.world.network.added_delays.insert(nodes[0], (60 * MS, 1.0));
            simulation.block_paths(&nodes[1..2], &nodes[2..], true);
            simulation.run_continuous_appends(block_duration)?;
            simulation.heal_network();
            simulation.run_continuous_appends(12 * SECOND)?;
            assert_ne!(simulation.get_leader(), nodes[0]);
            Ok(())
        });
    }
}

#[test]
fn a_leader_with_frequent_retransmissions_is_replaced() {
    run_scenario(3, 3, |simulation, nodes| {
        // With the profile's small limit, a healthy follower can discard appends until its next heartbeat.
        simulation.world.config.replication.max_unapplied_bytes = 16 << 20;
        nodes.iter().for_each(|node| simulation.world.kill_process(*node));
        nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.measure_append_latency(6 * SECOND)?;
        let leader = simulation.get_leader();
        simulation.world.network.added_delays.insert(leader, (200 * MS, 0.05));
        // Appends that wait for each other stop at each loss, and with them the evidence of losses.
        let mut load = OpenLoad::new(250, 0);
        load.run_appends(simulation, 2 * SECOND)?;
        assert!(load.take_latencies(simulation)[2] < SECOND);
        assert_ne!(simulation.get_leader(), leader);
        let latency = simulation.run_continuous_appends(8 * SECOND)?;
        assert!(latency < 50 * MS, "an append took {latency:?}");
        Ok(())
    });
}

#[test]
fn sequential_appends_also_reveal_a_leader_with_frequent_retransmissions() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.network.added_delays.insert(nodes[0], (200 * MS, 0.05));
        assert!(simulation.run_continuous_appends(10 * SECOND)? < SECOND);
        assert_ne!(simulation.get_leader(), nodes[0]);
        Ok(())
    });
}

#[test]
fn delayed_followers_or_a_delay_of_all_nodes_cause_no_election() {
    for first_delayed_index in 0..3 {
        run_scenario(3, 3, |simulation, nodes| {
            let term = simulation.fetch_term(nodes[0])?;
            // One step of 60 ms would begin with a silence that exceeds the timeout.
            for delay in [30 * MS, 60 * MS] {
                let delays = nodes[first_delayed_index..].iter().map(|node| (*node, (delay, 1.0)));
                simulation.world.network.added_delays.extend(delays);
                simulation.require_append_latency(10 * SECOND, 400)?;
            }
            assert_eq!(simulation.fetch_term(nodes[0])?, term);
            Ok(())
        });
    }
}

#[test]
fn followers_whose_syncs_outlast_the_default_timeout_elect_a_leader() {
    run_scenario(3, 3, |simulation, nodes| {
        for node in &nodes[1..] {
            simulation.world.get_host(*node).added_write_latency = 300 * MS;
        }
        simulation.measure_append_latency(3 * SECOND)?;
        let term = simulation.fetch_term(nodes[1])?;
        simulation.world.freeze_process(nodes[0]);
        simulation.require_append_latency(SECOND, 3_000)?;
        assert_eq!(simulation.fetch_term(nodes[1])?, term + 1);
        Ok(())
    });
}

#[test]
fn a_transfer_between_slow_disks_needs_one_election() {
    run_scenario(3, 3, |simulation, nodes| {
        for node in nodes {
            simulation.world.get_host(*node).added_write_latency = 300 * MS;
        }
        simulation.measure_append_latency(3 * SECOND)?;
        let term = simulation.fetch_term(nodes[1])?;
        simulation.pause_process(nodes[0], 1500 * MS)?;
        simulation.measure_append_latency(15 * SECOND)?;
        assert_eq!(simulation.get_leader(), nodes[0]);
        assert_eq!(simulation.fetch_term(nodes[1])?, term + 2, "one election and one return");
        Ok(())
    });
}

#[test]
fn a_leader_with_delayed_packets_does_not_suspect_its_agents() {
    // A sole follower cannot replace the leader.
    run_scenario(2, 2, |simulation, nodes| {
        let fetch_hedge_count = |simulation: &mut Simulation| match simulation
            .require_response(SHARD, Request::Shard(ShardRequest::GetStatus))?
        {
            Response::Shard(tailfold_protocol::shard::ShardResponse::Status(status)) => {
                Ok(status.hedge_count)
            }
            other => panic!("expected a status: {other:?}"),
        };
        let hedge_count = fetch_hedge_count(simulation)?;
        simulation.world.network.added_delays.insert(nodes[0], (120 * MS, 1.0));
        simulation.measure_append_latency(5 * SECOND)?;
        assert_eq!(fetch_hedge_count(simulation)?, hedge_count);
        Ok(())
    });
}

#[test]
fn a_quorum_masks_stalls_of_the_leaders_disk() {
    for replica_count in [3, 5] {
        run_scenario(replica_count.into(), replica_count, |simulation, nodes| {
            let term = simulation.fetch_term(nodes[1])?;
            let mut latencies = Vec::new();
            for _ in 0..20 {
                simulation.world.get_host(nodes[0]).added_write_latency = 100 * MS;
                let start = simulation.world.scheduler.now;
                assert_eq!(simulation.append_one_input(MAX_STALL)?, AppendState::Acknowledged);
                latencies.push(simulation.world.scheduler.now.duration_since(start));
                simulation.world.get_host(nodes[0]).added_write_latency = Duration::ZERO;
                simulation.run_for(SECOND)?;
            }
            // An append that follows a seal waits for the leader's WAL.
            latencies.sort();
            assert!(latencies[14] < 50 * MS, "{latencies:?}");
            assert_eq!(simulation.fetch_term(nodes[1])?, term);
            Ok(())
        });
    }
}

#[test]
fn an_input_that_only_the_followers_synced_survives_the_leaders_power_loss() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.get_host(nodes[0]).added_write_latency = 10 * SECOND;
        simulation.require_append_latency(MS, 1_000)?;
        simulation.world.cut_power(nodes[0]);
        simulation.world.get_host(nodes[0]).added_write_latency = Duration::ZERO;
        simulation.start_node(nodes[0])?;
        simulation.require_convergence()
    });
}

#[test]
fn short_delays_of_the_leader_cause_no_election() {
    run_scenario(3, 3, |simulation, nodes| {
        let term = simulation.fetch_term(nodes[1])?;
        // The timeout falls to its minimum, and no gap of the setup's appends adds to the first pause.
        simulation.run_continuous_appends(3200 * MS)?;
        for _ in 0..20 {
            simulation.pause_process(nodes[0], 55 * MS)?;
            simulation.run_continuous_appends(750 * MS)?;
        }
        assert_eq!(simulation.fetch_term(nodes[1])?, term);
        Ok(())
    });
}
