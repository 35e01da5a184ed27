//! Live queries that share an evaluation.

use tailfold_agent::AgentConfig;
use tailfold_dispatch::DispatchConfig;
use tailfold_protocol::live_query::TIMEOUT;

use crate::{
    cluster::{Cluster, to_agent},
    model::InputKind,
};

const KEY: &str = "queried";

fn start_with_one_input() -> Cluster {
    let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
    cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
    cluster.finish_outputs();
    cluster
}

#[test]
fn answers_a_query_whose_step_commits_together_with_that_of_an_earlier_query() {
    let mut cluster = start_with_one_input();
    cluster.get_agent(to_agent(0)).is_frozen = true;
    for _ in 0..2 {
        cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
        cluster.run_idle(4);
        cluster.send_live_query(KEY);
        cluster.run_idle(4);
    }
    cluster.get_agent(to_agent(0)).is_frozen = false;
    cluster.wait_until(|cluster| cluster.query_offsets.len() == 2);
    assert_eq!(cluster.query_offsets, [Some(2), Some(3)]);
}

#[test]
fn answers_a_query_that_joined_one_which_then_timed_out() {
    let mut cluster = start_with_one_input();
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    cluster.append_inputs([(KEY.into(), InputKind::ExhaustGas)]);
    cluster.run_idle(10);
    for _ in 0..2 {
        cluster.send_live_query(KEY);
        cluster.run_idle(TIMEOUT.as_millis() as u64 * 3 / 5);
    }
    cluster.get_agent(to_agent(0)).are_jobs_paused = false;
    cluster.wait_until(|cluster| cluster.query_offsets.len() == 2);
    assert_eq!(cluster.query_offsets, [None, Some(2)]);
}
