//! Shows that the history check accepts a correct history and detects each broken promise.

use tailfold_protocol::Timestamp;

use super::{
    check::{History, check_history, fold_inputs},
    event::*,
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

fn create_inputs(ids: &[u64]) -> Vec<Input> {
    let create_input = |(offset, id): (u64, &u64)| Input {
        offset,
        timestamp: Timestamp(100 * offset as i64),
        data: encode_input(Operation::Mix, 1, *id).to_vec(),
    };
    (0..).zip(ids).map(create_input).collect()
}

/// Input `n` is appended at `100 * n`, and its output is delivered 10 us later.
fn create_history(inputs: Vec<Input>) -> History {
    let (outputs, _) = fold_inputs(&inputs);
    let mut events = Vec::new();
    for (Input { offset, timestamp, data }, output) in inputs.iter().cloned().zip(outputs.clone()) {
        let result = AppendResult::Saved { offset, timestamp };
        events.push(create_event(100 * offset, Observation::Append { data, result }));
        events.push(create_event(100 * offset + 10, Observation::Delivery { output }));
    }
    events.push(create_event(1000, Observation::FinalLogs { inputs, outputs }));
    History { events, subscribers: vec!["client".into()], ..History::default() }
}

fn list_broken_promises(history: &History) -> Vec<Promise> {
    let examples = check_history(history, MAX_STALL_US).violations.examples;
    let mut promises: Vec<_> = examples.iter().map(|violation| violation.promise).collect();
    promises.dedup();
    promises
}

fn check_changed_history(change: impl FnOnce(&mut History)) -> Vec<Promise> {
    let mut history = create_history(create_inputs(&[0, 1, 2]));
    change(&mut history);
    list_broken_promises(&history)
}

fn check_added_event(time_us: u64, observation: Observation) -> Vec<Promise> {
    check_changed_history(|history| history.events.push(create_event(time_us, observation)))
}

fn create_state(point: StatePoint, offset: u64, state_offset: usize) -> Observation {
    let state = fold_inputs(&create_inputs(&[0, 1, 2])).1[state_offset].clone();
    Observation::State { point, answer: Some(StateBody { offset, digest: String::new(), state }) }
}

#[test]
fn accepts_correct_history() {
    let describe = Observation::Describe { input_tail: 2, next_input_offset: 1, output_tail: 1 };
    assert_eq!(check_added_event(105, describe), []);
    assert_eq!(check_added_event(500, create_state(StatePoint::Time(Timestamp(100)), 2, 2)), []);
}

#[test]
fn detects_lost_acknowledged_input() {
    let Input { offset, timestamp, data } = create_inputs(&[0, 1, 2, 3]).remove(3);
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
        list_broken_promises(&create_history(create_inputs(&[0, 1, 1])))
            .contains(&Promise::SavedOnce)
    );
}

#[test]
fn detects_lost_repeated_and_altered_outputs() {
    let changes: [fn(&mut History); 4] = [
        |history| drop(history.events.remove(3)),
        |history| drop(history.events.remove(5)),
        |history| history.events.insert(3, history.events[3].clone()),
        |history| {
            if let Observation::FinalLogs { outputs, .. } = &mut history.events[6].observation {
                outputs[1].data = None;
            }
        },
    ];
    for change in changes {
        assert_eq!(check_changed_history(change), [Promise::ExactOutputs]);
    }
}

#[test]
fn detects_stall_outside_outage() {
    let mut history = create_history(create_inputs(&[0, 1, 2]));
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
        (500, Observation::State { point: StatePoint::Offset(3), answer: None }),
        (50, Observation::ReadInputs { from: 0, inputs: create_inputs(&[0, 1]) }),
    ] {
        assert_eq!(check_added_event(time_us, observation), [Promise::Linearizability]);
    }
}

#[test]
fn detects_timestamp_from_wrong_clock() {
    let mut inputs = create_inputs(&[0, 1, 2]);
    inputs[2].timestamp = Timestamp(3_600_000_000);
    assert_eq!(list_broken_promises(&create_history(inputs)), [Promise::ValidTimestamps]);
}
