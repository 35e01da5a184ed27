//! Nothing is answered or revealed before it is committed, and a catch-up disturbs nobody.

use std::time::Duration;

use tailfold_client::core::Recipient;
use tailfold_protocol::{Role, shard::WorkloadQuery};

use super::{SECOND, SHARD, run_scenario};
use crate::{check::AppendState, simulation::MAX_STALL};

#[test]
fn a_new_leader_answers_no_read_before_it_commits_in_its_term() {
    run_scenario(3, 3, |simulation, replicas| {
        // The followers hold this input and do not know yet that it is committed.
        assert_eq!(simulation.append_one_input(MAX_STALL)?, AppendState::Acknowledged);
        simulation.world.cut_power(replicas[0]);
        replicas[1..].iter().for_each(|node| simulation.world.get_host(*node).is_disk_slow = true);
        let deadline = simulation.world.scheduler.now + MAX_STALL;
        for node in replicas[1..].iter().cycle() {
            let (read, request) = simulation.prepare_read(0, WorkloadQuery::Describe);
            let result = simulation.send_request(
                Recipient::Replica(SHARD, *node),
                request,
                Duration::from_millis(20),
            )?;
            simulation.observe_read(&read, &result)?;
            if result.is_ok() {
                break;
            }
            assert!(simulation.world.scheduler.now < deadline, "no replica answers");
        }
        replicas[1..].iter().for_each(|node| simulation.world.get_host(*node).is_disk_slow = false);
        Ok(())
    });
}

#[test]
fn a_leader_without_a_majority_sends_no_step_verdict() {
    run_scenario(3, 3, |simulation, replicas| {
        let agents = simulation.world.list_nodes(Role::Agent);
        simulation.run_for(SECOND)?;
        agents.iter().for_each(|agent| simulation.world.freeze_process(*agent));
        assert_eq!(simulation.append_one_input(MAX_STALL)?, AppendState::Acknowledged);
        // Hedging gives the input to a second agent, so that one of two steps would be refused.
        simulation.run_for(SECOND / 2)?;
        // The followers must not elect a successor, which would send the verdicts.
        replicas.iter().for_each(|node| drop(simulation.block_paths(&[*node], replicas, false)));
        let verdict_count = simulation.world.monitor.step_verdict_count;
        agents.iter().for_each(|agent| simulation.world.resume_process(*agent));
        simulation.run_for(SECOND / 5)?;
        assert_eq!(simulation.world.monitor.step_verdict_count, verdict_count);

        simulation.heal_network();
        simulation.require_progress()?;
        assert!(simulation.world.monitor.step_verdict_count > verdict_count);
        Ok(())
    });
}

#[test]
fn a_follower_that_catches_up_causes_no_election() {
    run_scenario(3, 3, |simulation, replicas| {
        let term = simulation.fetch_term(replicas[0])?;
        simulation.world.cut_power(replicas[2]);
        simulation.measure_append_latency(8 * SECOND)?;
        simulation.world.get_host(replicas[2]).is_disk_slow = true;
        simulation.start_node(replicas[2])?;
        simulation.require_append_latency(5 * SECOND, 100)?;
        simulation.world.get_host(replicas[2]).is_disk_slow = false;
        simulation.require_convergence()?;
        assert_eq!(simulation.fetch_term(replicas[2])?, term);
        Ok(())
    });
}
