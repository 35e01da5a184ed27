//! Shows that the history check accepts a correct history and detects each broken promise.

use std::time::Duration;

use tailfold_protocol::{
    DeploymentId, InputOffset, Timestamp,
    deployment::{Boundary, MigrationVerdict},
};

use super::{
    check::{Recording, check_recording},
    event::*,
    reference::fold_inputs,
};
use crate::{
    gateway_client::StateBody,
    guests::digest::{Operation, encode_input},
    violation::Promise,
};

const MAX_STALL_US: u64 = 15_000_000;

fn create_event(time_us: u64, observation: Observation) -> Event {
    let (client, key) = ("client".into(), "key".into());
    Event { client, key, invoked_us: time_us, returned_us: time_us + 1, observation }
}

fn create_logs(ids: &[u64]) -> FinalLogs {
    let create_input = |(offset, id): (u64, &u64)| Input {
        offset,
        timestamp: Timestamp(100 * offset as i64),
        data: encode_input(Operation::Mix, 1, *id).to_vec(),
    };
    FinalLogs { inputs: (0..).zip(ids).map(create_input).collect(), ..FinalLogs::default() }
}

/// Input `n` is appended at `100 * n`, and its output is delivered 10 us later.
fn create_history(mut logs: FinalLogs) -> Recording {
    logs.outputs = fold_inputs(&logs).outputs;
    let mut events = Vec::new();
    for (Input { offset, timestamp, data }, output) in
        logs.inputs.iter().cloned().zip(logs.outputs.clone())
    {
        let result = AppendResult::Saved { offset, timestamp };
        events.push(create_event(100 * offset, Observation::Append { data, result }));
        events.push(create_event(100 * offset + 10, Observation::Delivery { output }));
    }
    events.push(create_event(1000, Observation::FinalLogs(logs)));
    Recording {
        events,
        audit_horizon: Duration::from_secs(60),
        subscribers: vec!["client".into()],
        ..Recording::default()
    }
}

fn list_broken_promises(history: &Recording) -> Vec<Promise> {
    let examples = check_recording(history, MAX_STALL_US).violations.examples;
    let mut promises: Vec<_> = examples.iter().map(|violation| violation.promise).collect();
    promises.dedup();
    promises
}

fn check_changed_history(change: impl FnOnce(&mut Recording)) -> Vec<Promise> {
    let mut history = create_history(create_logs(&[0, 1, 2]));
    change(&mut history);
    list_broken_promises(&history)
}

fn check_added_event(time_us: u64, observation: Observation) -> Vec<Promise> {
    check_changed_history(|history| history.events.push(create_event(time_us, observation)))
}

fn create_state(point: StatePoint, offset: u64, state_offset: usize) -> Observation {
    let state = fold_inputs(&create_logs(&[0, 1, 2])).states[state_offset].clone();
    Observation::State { point, answer: Ok(StateBody { offset, digest: String::new(), state }) }
}

#[test]
fn accepts_correct_history() {
    let describe = Observation::Describe { input_tail: 2, next_input_offset: 1, output_tail: 1 };
    assert_eq!(check_added_event(105, describe), []);
    assert_eq!(check_added_event(500, create_state(StatePoint::Time(Timestamp(100)), 2, 2)), []);
}

#[test]
fn detects_a_call_with_other_or_missing_outputs() {
    let outputs = fold_inputs(&create_logs(&[0, 1, 2])).outputs;
    let check_call = |outputs: &[Output]| {
        check_added_event(500, Observation::Call { input_offset: 1, outputs: outputs.to_vec() })
    };
    assert_eq!(check_call(&outputs[1..2]), []);
    for wrong_outputs in [&outputs[..1], &outputs[1..], &[]] {
        assert_eq!(check_call(wrong_outputs), [Promise::ExactOutputs]);
    }
}

#[test]
fn detects_a_stale_or_wrong_live_query() {
    let states = fold_inputs(&create_logs(&[0, 1, 2])).states;
    let check_query = |offset, state_offset: usize| {
        check_added_event(
            105,
            Observation::LiveState { offset, state: states[state_offset].clone() },
        )
    };
    assert_eq!(check_query(2, 2), []);
    assert_eq!(check_query(1, 1), [Promise::Linearizability]);
    assert_eq!(check_query(2, 1), [Promise::ExactReplay]);
}

#[test]
fn detects_a_lost_reordered_or_invisible_kafka_input() {
    let check_batch = |ids: &[u64], acknowledged_us| {
        check_changed_history(|history| {
            history.events.retain(|event| !matches!(event.observation, Observation::Append { .. }));
            history
                .events
                .push(create_event(150, Observation::ReadInputs { from: 2, inputs: Vec::new() }));
            history.events.extend(create_logs(ids).inputs.into_iter().map(
                |Input { data, .. }| {
                    let append = Observation::Append { data, result: AppendResult::SavedInOrder };
                    Event { invoked_us: 0, ..create_event(acknowledged_us, append) }
                },
            ));
        })
    };
    assert_eq!(check_batch(&[0, 1, 2], 300), []);
    assert_eq!(check_batch(&[0, 1, 2, 3], 300), [Promise::DurableInputs]);
    assert_eq!(check_batch(&[0, 2, 1], 300), [Promise::Linearizability]);
    assert_eq!(check_batch(&[0, 1, 2], 100), [Promise::Linearizability]);
}

#[test]
fn detects_lost_acknowledged_input() {
    let Input { offset, timestamp, data } = create_logs(&[0, 1, 2, 3]).inputs.remove(3);
    let append = Observation::Append { data, result: AppendResult::Saved { offset, timestamp } };
    assert_eq!(check_added_event(300, append), [Promise::DurableInputs]);
}

#[test]
fn detects_unknown_outcome_reported_as_failure() {
    let replace_result = |new_result: AppendResult| {
        check_changed_history(|history| {
            if let Observation::Append { result, .. } = &mut history.events[0].observation {
                *result = new_result;
            }
        })
    };
    assert_eq!(replace_result(AppendResult::Unknown { reason: String::new() }), []);
    assert_eq!(
        replace_result(AppendResult::NotSaved { reason: String::new() }),
        [Promise::DurableInputs]
    );
}

#[test]
fn detects_retry_saved_twice() {
    assert!(
        list_broken_promises(&create_history(create_logs(&[0, 1, 1])))
            .contains(&Promise::SavedOnce)
    );
}

#[test]
fn detects_lost_repeated_and_altered_outputs() {
    let changes: [fn(&mut Recording); 4] = [
        |history| drop(history.events.remove(3)),
        |history| drop(history.events.remove(5)),
        |history| history.events.insert(3, history.events[3].clone()),
        |history| {
            if let Observation::FinalLogs(logs) = &mut history.events[6].observation {
                logs.outputs[1].data = None;
            }
        },
    ];
    for change in changes {
        assert_eq!(check_changed_history(change), [Promise::ExactOutputs]);
    }
}

#[test]
fn detects_stall_outside_outage() {
    let mut history = create_history(create_logs(&[0, 1, 2]));
    history.events[5].returned_us = 20_000_000;
    assert_eq!(list_broken_promises(&history), [Promise::BoundedStall]);
    history.outages_us.push(1_000_000..6_000_000);
    assert_eq!(list_broken_promises(&history), []);
}

#[test]
fn detects_wrong_past_state() {
    assert_eq!(
        check_added_event(500, create_state(StatePoint::Offset(1), 1, 2)),
        [Promise::ExactReplay]
    );
    let point = StatePoint::Time(Timestamp(100));
    assert_eq!(check_added_event(500, create_state(point, 1, 1)), [Promise::ExactReplay]);
}

#[test]
fn detects_stale_and_premature_reads() {
    let describe = Observation::Describe { input_tail: 1, next_input_offset: 1, output_tail: 1 };
    for (time_us, observation) in [
        (105, describe),
        (500, Observation::ReadOutputs { from: 2, outputs: Vec::new() }),
        (500, create_state(StatePoint::Latest, 2, 2)),
        (
            500,
            Observation::State { point: StatePoint::Latest, answer: Err(StateRefusal::NoInputs) },
        ),
        (
            500,
            Observation::State {
                point: StatePoint::Offset(3),
                answer: Err(StateRefusal::AfterEnd),
            },
        ),
        (50, Observation::ReadInputs { from: 0, inputs: create_logs(&[0, 1]).inputs }),
    ] {
        assert_eq!(check_added_event(time_us, observation), [Promise::Linearizability]);
    }
}

#[test]
fn detects_timestamp_from_wrong_clock() {
    for timestamp_us in [-6_000_000, 6_000_000] {
        let mut logs = create_logs(&[0]);
        logs.inputs[0].timestamp = Timestamp(timestamp_us);
        assert_eq!(list_broken_promises(&create_history(logs)), [Promise::ValidTimestamps]);
    }
}

#[test]
fn detects_failed_replay() {
    let answer = Err(StateRefusal::Unexpected("mismatch".into()));
    let observation = Observation::State { point: StatePoint::Latest, answer };
    assert_eq!(check_added_event(500, observation), [Promise::ExactReplay]);
}

/// The query runs between the inputs at 100 and 200 us, so the horizon starts between 10 and 110 us.
#[test]
fn detects_refusal_inside_horizon_and_answer_outside_it() {
    let create_time = |time_us| StatePoint::Time(Timestamp(time_us));
    let create_refusal = |point, refusal| Observation::State { point, answer: Err(refusal) };
    for (observation, is_correct) in [
        (create_state(create_time(10), 1, 1), true),
        (create_state(create_time(9), 1, 1), false),
        (create_state(StatePoint::Offset(1), 1, 1), true),
        (create_state(StatePoint::Offset(0), 0, 0), false),
        (create_refusal(create_time(109), StateRefusal::BeforeHorizon), true),
        (create_refusal(create_time(110), StateRefusal::BeforeHorizon), false),
        (create_refusal(StatePoint::Offset(1), StateRefusal::BeforeHorizon), true),
        (create_refusal(StatePoint::Offset(2), StateRefusal::BeforeHorizon), false),
        (create_refusal(create_time(101), StateRefusal::AfterEnd), true),
        (create_refusal(create_time(100), StateRefusal::AfterEnd), false),
    ] {
        let promises = check_changed_history(|history| {
            history.audit_horizon = Duration::from_micros(90);
            history.events.push(create_event(150, observation.clone()));
        });
        let expected = Vec::from_iter((!is_correct).then_some(Promise::AuditHorizon));
        assert_eq!(promises, expected, "{observation:?}");
    }
}

#[test]
fn detects_trimming_inside_horizon() {
    for (trimmed_input_count, trimmed_output_count) in [(1, 0), (0, 1)] {
        let logs =
            FinalLogs { trimmed_input_count, trimmed_output_count, ..create_logs(&[0, 1, 2]) };
        let mut history = create_history(logs);
        assert_eq!(list_broken_promises(&history), [Promise::AuditHorizon]);
        history.audit_horizon = Duration::from_micros(90);
        assert_eq!(list_broken_promises(&history), []);
    }
}

#[test]
fn detects_early_and_late_upgrade_and_wrong_verdict() {
    // The boundary is before the input at 100 us.
    for (request_us, has_true_verdict, is_correct) in [
        (50..60, true, true),
        (50..150, true, true),
        (150..160, true, false),
        (50..60, false, false),
    ] {
        let mut logs = create_logs(&[0, 1, 2]);
        let (deployment, input_offset) = (DeploymentId(1), InputOffset(1));
        logs.boundaries.push(Boundary {
            deployment,
            input_offset,
            verdict: None,
            timer_count: 0,
            starts_at: None,
        });
        logs.boundaries[0].verdict =
            Some(if fold_inputs(&logs).migration_results[0] == has_true_verdict {
                MigrationVerdict::Migrated
            } else {
                MigrationVerdict::Failed { reason: String::new() }
            });
        let history = Recording { deployments_us: vec![request_us], ..create_history(logs) };
        let expected = Vec::from_iter((!is_correct).then_some(Promise::OrderedUpgrades));
        assert_eq!(list_broken_promises(&history), expected, "{:?}", history.deployments_us);
    }
    let promises = check_changed_history(|history| history.deployments_us.push(50..60));
    assert_eq!(promises, [Promise::OrderedUpgrades]);
}
