//! A workload reaches an agent that can run it, whichever others respond without progress.

use tailfold_dispatch::DispatchConfig;
use tailfold_protocol::machine::JobClass;

use crate::{
    cluster::{Cluster, WORKLOAD_COUNT, to_agent, to_key},
    model::InputKind,
};

#[test]
fn output_continues_while_one_agent_can_run_guests() {
    for agent_count in [3, 4] {
        let config = DispatchConfig { min_agents_per_shard: 4, ..DispatchConfig::default() };
        let mut cluster = Cluster::start(agent_count, config, Default::default());
        let append_to_all = |cluster: &mut Cluster| {
            cluster.append_inputs((0..WORKLOAD_COUNT).map(|i| (to_key(i), InputKind::Plain)));
            cluster.finish_outputs()
        };
        append_to_all(&mut cluster);
        // An agent without jobs never compiles the module.
        for agent in (0..agent_count).filter(|index| *index != 2).map(to_agent) {
            cluster.kill_agent(agent);
            cluster.start_agent(agent);
            cluster.get_agent(agent).are_jobs_paused = true;
        }
        cluster.run_idle(1000);
        append_to_all(&mut cluster);
        cluster.run_idle(3000);
        let latency = append_to_all(&mut cluster);
        assert!(latency.as_millis() < 100, "agent_count={agent_count}, latency={latency:?}");
    }
}

#[test]
fn a_restarted_agent_is_ready_once_it_has_compiled_the_latest_modules() {
    let (mut cluster, agent) =
        (Cluster::start(2, Default::default(), Default::default()), to_agent(0));
    cluster.kill_agent(agent);
    cluster.start_agent(agent);
    cluster.get_agent(agent).are_jobs_paused = true;
    for _ in 0..5000 {
        cluster.run_idle(1);
        assert!(!cluster.get_agent(agent).machine.is_ready());
    }
    assert_eq!(cluster.get_status().starting_agents, [agent]);
    cluster.get_agent(agent).are_jobs_paused = false;
    cluster.run_idle(5);
    assert_eq!(cluster.get_status().starting_agents, []);
    assert!(cluster.get_agent(agent).machine.is_ready());

    cluster.get_agent(agent).are_jobs_paused = true;
    cluster.deploy_neighbor();
    cluster.run_idle(100);
    assert!(cluster.get_agent(agent).machine.is_ready());
}

#[test]
fn a_restarted_agent_compiles_one_idle_module_at_a_time_and_a_needed_one_at_once() {
    let mut cluster = Cluster::start(1, Default::default(), Default::default());
    cluster.deploy_neighbor();
    let agent = to_agent(0);
    cluster.kill_agent(agent);
    cluster.start_agent(agent);
    cluster.get_agent(agent).held_class = Some(JobClass::Foreground);
    cluster.run_idle(2000);
    let idle_compilations = std::mem::take(&mut cluster.get_agent(agent).held_jobs);
    assert_eq!(idle_compilations.len(), 1);

    cluster.get_agent(agent).held_class = None;
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    assert!(cluster.finish_outputs().as_millis() < 20);
}
