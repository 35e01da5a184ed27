//! Elections in which a vote takes seconds to sync.

use super::*;

#[test]
fn elects_a_leader_although_a_vote_takes_seconds_to_sync() {
    for (slow_indexes, latency_ms) in [(0..3, 1_200), (1..2, 2_200), (2..3, 2_200)] {
        run_scenario(3, 3, |simulation, nodes| {
            for node in &nodes[slow_indexes.clone()] {
                simulation.world.get_host(*node).added_write_latency =
                    Duration::from_millis(latency_ms);
            }
            simulation.append_one_input(MAX_STALL)?;
            simulation.run_for(10 * SECOND)?;
            let leader = simulation.get_leader();
            simulation.world.kill_process(leader);
            let has_successor = |simulation: &Simulation| simulation.get_leader() != leader;
            assert!(simulation.run_until(MAX_STALL, has_successor)?, "{slow_indexes:?}");
            // Each commit can wait for two writes of the slow disk.
            let state = simulation.append_one_input(2 * MAX_STALL)?;
            assert_eq!(state, AppendState::Acknowledged, "slow_indexes={slow_indexes:?}");
            for node in nodes {
                simulation.world.get_host(*node).added_write_latency = Duration::ZERO;
            }
            Ok(())
        });
    }
}

/// The last of five replicas has a slow disk, and those from `first_index` lose power.
fn require_recovery_with_slow_disk(first_index: usize) {
    run_scenario(5, 5, |simulation, nodes| {
        simulation.world.get_host(nodes[4]).added_write_latency = Duration::from_millis(2_200);
        simulation.run_for(3 * SECOND)?;
        nodes[first_index..].iter().for_each(|node| simulation.world.cut_power(*node));
        for node in &nodes[first_index..] {
            simulation.start_node(*node)?;
        }
        let state = simulation.append_one_input(2 * MAX_STALL)?;
        assert_eq!(state, AppendState::Acknowledged, "the recovery has not ended");
        simulation.world.get_host(nodes[4]).added_write_latency = Duration::ZERO;
        Ok(())
    });
}

#[test]
fn a_recovery_waits_for_the_slowest_disk() {
    require_recovery_with_slow_disk(0);
}

#[test]
fn a_recovery_beside_surviving_voters_waits_for_the_slowest_disk() {
    require_recovery_with_slow_disk(2);
}

const APPEND_INTERVAL: Duration = Duration::from_millis(100);

/// Appends for 45 s while a commit can wait for two writes, which exceeds the client's timeout for one
/// transmission. `check_waits` gets the time since the last acknowledgement, and the oldest pending append's age.
fn append_on_slow_disks(check_waits: fn(Duration, Duration)) {
    for latency_ms in [2_200, 3_200] {
        run_scenario(3, 3, |simulation, nodes| {
            for node in nodes {
                simulation.world.get_host(*node).added_write_latency =
                    Duration::from_millis(latency_ms);
            }
            let mut oldest_pending_id = simulation.history.appends.len();
            let mut progress_time = simulation.world.scheduler.now;
            for _ in 0..450 {
                simulation.append_inputs(Traffic::CLIENTS[0], 0, &[Behavior::EmitOnce]);
                simulation.run_for(APPEND_INTERVAL)?;
                let now = simulation.world.scheduler.now;
                while (simulation.history.appends.get(oldest_pending_id))
                    .is_some_and(|append| append.state == AppendState::Acknowledged)
                {
                    (oldest_pending_id, progress_time) = (oldest_pending_id + 1, now);
                }
                let pending_count = simulation.history.appends.len() - oldest_pending_id;
                check_waits(
                    now.duration_since(progress_time),
                    APPEND_INTERVAL * pending_count as u32,
                );
            }
            for node in nodes {
                simulation.world.get_host(*node).added_write_latency = Duration::ZERO;
            }
            Ok(())
        });
    }
}

#[test]
fn appends_are_acknowledged_although_each_commit_takes_seconds() {
    append_on_slow_disks(|gap, _| assert!(gap <= 15 * SECOND, "no acknowledgement for {gap:?}"));
}

/// A known issue.
#[test]
#[should_panic(expected = "an append has waited for")]
fn each_append_is_acknowledged_in_time_although_each_commit_takes_seconds() {
    append_on_slow_disks(|_, age| assert!(age <= 15 * SECOND, "an append has waited for {age:?}"));
}
