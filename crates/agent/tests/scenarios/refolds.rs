//! A new owner refolds the deltas that its predecessor had not compared with its memory.

use std::cell::RefCell;

use tailfold_agent::AgentConfig;
use tailfold_dispatch::DispatchConfig;
use tailfold_protocol::{delta::StepDelta, machine::JobClass, pause::PauseCause, step::StepBatch};

use crate::{
    cluster::{Cluster, to_agent},
    model::InputKind,
};

const KEY: &str = "scorer";

thread_local! {
    static PREVIOUS_CHANGES: RefCell<Option<Vec<u8>>> = const { RefCell::new(None) };
}

fn process_inputs(cluster: &mut Cluster, input_count: u64) {
    for _ in 0..input_count {
        cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
        cluster.finish_outputs();
    }
}

/// Returns a cluster whose only workload has a snapshot, and then deltas that no scan has covered.
fn start_cluster() -> Cluster {
    let config = AgentConfig {
        delta_interval_for_tests: Some(1),
        max_snapshot_interval_inputs: 30,
        ..AgentConfig::default()
    };
    let dispatch_config = DispatchConfig { max_snapshot_age_checkpoints: 0, ..Default::default() };
    let mut cluster = Cluster::start(1, dispatch_config, config);
    cluster.append_inputs([(KEY.into(), InputKind::FillMemory)]);
    process_inputs(&mut cluster, 10);
    cluster.run_idle(100);
    assert!(cluster.describe_workload(KEY).snapshot_offset.0 > 0);
    cluster
}

fn restart_agent(cluster: &mut Cluster) {
    cluster.kill_agent(to_agent(0));
    cluster.start_agent(to_agent(0));
}

/// Gives a delta the words and the checksum of the previous one, as if its stores were not logged.
fn repeat_previous_changes(steps: &mut StepBatch) {
    let (mut step, mut batch) = (steps.iter().next().unwrap().unwrap(), StepBatch::default());
    let StepDelta::Changes { start, changes } = step.delta else { panic!("{step:?}") };
    let previous = PREVIOUS_CHANGES.replace(Some(changes.to_vec()));
    step.delta = StepDelta::Changes { start, changes: previous.as_deref().unwrap_or(changes) };
    batch.push(&step);
    *steps = batch;
}

#[test]
fn a_store_that_is_missed_just_before_a_takeover_pauses_the_workload() {
    for (edit_count, expected) in [(1, None), (2, Some(PauseCause::WrongState))] {
        let mut cluster = start_cluster();
        PREVIOUS_CHANGES.take();
        for _ in 0..edit_count {
            cluster.wires.edit_next_steps = Some(repeat_previous_changes);
            process_inputs(&mut cluster, 1);
        }
        restart_agent(&mut cluster);
        // A query makes the agent restore the state, and has no output that could be wrong.
        cluster.send_live_query(KEY);
        cluster.run_idle(3000);
        assert_eq!(cluster.describe_workload(KEY).pause.map(|pause| pause.cause), expected);
        assert_eq!(cluster.count_stored_deltas(KEY) == 0, expected.is_some());
    }
}

#[test]
fn a_snapshot_waits_for_the_refold_and_outputs_do_not() {
    let mut cluster = start_cluster();
    let earlier_offset = cluster.describe_workload(KEY).snapshot_offset;
    restart_agent(&mut cluster);
    cluster.get_agent(to_agent(0)).held_class = Some(JobClass::IdleGuest);
    process_inputs(&mut cluster, 40);
    cluster.run_idle(1000);
    assert_eq!(cluster.describe_workload(KEY).snapshot_offset, earlier_offset);
    cluster.get_agent(to_agent(0)).held_class = None;
    cluster.run_idle(2000);
    let info = cluster.describe_workload(KEY);
    assert_eq!((info.snapshot_offset, info.pause), (info.input_tail, None));
}
