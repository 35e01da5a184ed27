//! Tests of the replicated state machine, without consensus.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{
    cluster::Retention,
    codec::{encode_into, encode_value},
    deployment::{Deployment, MigrationVerdict},
    input_digest::InputDigest,
    records::{AppendOutcome, AppendRecord, InputRecord, OutputBody},
    step::*,
    version::FormatVersion,
    *,
};
use tailfold_storage::fs::MemoryFileSystem;

use crate::{
    apply::ApplyObserver,
    command::Command,
    prediction::SpeculativeInputs,
    testing::*,
    workload::{SnapshotRefusal, Workload},
};

mod access_log;
mod dormant_workloads;
mod effects;
mod logged_steps;
mod open_faults;
mod output_expiry;
mod pauses;
mod releases;
mod time_jumps;

pub(crate) fn create_workload(app: AppId, key: &str) -> Workload {
    static DEPLOYMENT: LazyLock<Deployment> =
        LazyLock::new(|| TestShard::new().state.deployments[0][0].clone());
    Workload::new(app, key, &DEPLOYMENT, Timestamp(0))
}

fn encode_outputs(input_indexes: &[u32]) -> Vec<u8> {
    let mut outputs = Vec::new();
    for &input_index in input_indexes {
        encode_into(
            &StepOutput { input_index, timer_id: None, body: OutputBody::Data(b"output") },
            &mut outputs,
        );
    }
    outputs
}

#[test]
fn refuses_a_step_that_consumed_other_inputs() {
    let mut shard = TestShard::new();
    shard.append_inputs(6);
    for input_count in [2, 3, 1] {
        let step = shard.build_step(input_count);
        let other =
            Step { input_digest: step.input_digest + shard.input_digests[0], ..step.clone() };
        assert_eq!(shard.get_verdict(&other), StepVerdict::InputMismatch);
        assert_eq!(shard.get_verdict(&step), StepVerdict::Committed);
    }
    assert_eq!(shard.state.counters.divergence_count, 3);
}

#[test]
fn a_stalled_workload_keeps_few_digests_and_needs_the_stored_one() {
    let mut shard = TestShard::new();
    shard.append_inputs(100);
    shard.clock = shard.clock.saturating_add(HOUR / 60);
    shard.append_inputs(150);
    assert!(shard.state.get_workload(WORKLOAD).unwrap().input_digests.get_count() <= 32);
    let step = shard.build_step(120);
    assert_eq!(shard.get_verdict(&step), StepVerdict::DigestUnavailable);
    let mut batch = StepBatch::default();
    batch.push(&step);
    for (stored_digest, expected) in [
        (InputDigest::default(), StepVerdict::InputMismatch),
        (step.input_digest, StepVerdict::Committed),
    ] {
        let command = Command::BacklogStep { agent: AGENT, step: batch.clone(), stored_digest };
        assert_eq!(shard.apply_command(command).step_verdict, Some(expected));
    }
}

#[test]
fn commits_a_repeated_step_once() {
    let mut shard = TestShard::new();
    shard.append_inputs(6);
    let outputs = encode_outputs(&[0, 0, 2]);
    let step = Step { outputs: &outputs, ..shard.build_step(3) };
    assert_eq!(shard.send_step(&step).outputs, [(0, 0), (1, 0), (2, 2)]);
    let repeated = shard.send_step(&step);
    assert_eq!(repeated.step_verdict, Some(StepVerdict::PositionMismatch));
    assert_eq!(repeated.outputs, []);
    assert_eq!(shard.state.counters.divergence_count, 0);
}

#[test]
fn refuses_a_step_if_any_part_of_the_condition_differs() {
    let mut shard = TestShard::new();
    shard.append_inputs(2);
    let position = shard.get_position();
    for expected in [
        Position { next_input_offset: InputOffset(1), ..position },
        Position { output_tail: OutputOffset(1), ..position },
        Position { chain_hash: Digest::default(), ..position },
        Position { deployment: DeploymentId(2), ..position },
    ] {
        let step = Step { expected, ..shard.build_step(1) };
        assert_eq!(shard.get_verdict(&step), StepVerdict::PositionMismatch, "{expected:?}");
    }
    assert_eq!(shard.get_position(), position);
    assert_eq!(shard.state.counters.divergence_count, 3);
    assert_eq!(shard.state.counters.last_divergence_at, Some(shard.state.time));
}

#[test]
fn refuses_a_malformed_step_whole() {
    let mut shard = TestShard::new();
    shard.append_inputs(2);
    let truncated = encode_outputs(&[0, 1]).split_last().unwrap().1.to_vec();
    let cases = [
        (0, vec![]),
        (3, vec![]),
        (2, encode_outputs(&[1, 0])),
        (2, encode_outputs(&[0, 2])),
        (2, truncated),
    ];
    for (input_count, outputs) in cases {
        let effects = shard.send_step(&Step { outputs: &outputs, ..shard.build_step(input_count) });
        assert_eq!(effects.step_verdict, Some(StepVerdict::Invalid));
        assert_eq!(effects.outputs, []);
    }
}

#[test]
fn requires_a_verdict_for_each_boundary_and_no_step_across_one() {
    let mut shard = TestShard::new();
    shard.append_inputs(1);
    shard.deploy_module();
    shard.deploy_module();
    shard.append_inputs(1);
    assert_eq!(shard.get_verdict(&shard.build_step(2)), StepVerdict::Invalid);
    assert_eq!(shard.get_verdict(&shard.build_step(1)), StepVerdict::Committed);
    assert_eq!(shard.get_verdict(&shard.build_step(1)), StepVerdict::Invalid);
    let migrations =
        vec![MigrationVerdict::Migrated, MigrationVerdict::Failed { reason: "trap".into() }];
    assert_eq!(
        shard.get_verdict(&Step { migrations, ..shard.build_step(1) }),
        StepVerdict::Committed
    );
    let position = shard.get_position();
    assert_eq!(position.deployment, DeploymentId(3));
    shard.send_chunk();
    assert_eq!(shard.send_manifest(position, 3), Err(SnapshotRefusal::WrongDeployment));
    assert_eq!(shard.send_manifest(position, 2), Ok(()));
}

#[test]
fn accepts_a_snapshot_only_of_a_committed_position_with_its_chunks() {
    let mut shard = TestShard::new();
    shard.append_inputs(3);
    shard.send_step(&Step { is_snapshot_point: true, ..shard.build_step(1) });
    let point = shard.get_position();
    shard.send_step(&shard.build_step(1));
    assert_eq!(shard.send_manifest(point, 1), Err(SnapshotRefusal::MissingChunk));
    shard.send_chunk();
    let ahead = Position { next_input_offset: InputOffset(3), ..shard.get_position() };
    for position in [ahead, Position { chain_hash: Digest::default(), ..point }] {
        assert_eq!(shard.send_manifest(position, 1), Err(SnapshotRefusal::UnknownPosition));
    }
    assert_eq!(shard.send_manifest(point, 1), Ok(()));
    assert_eq!(shard.send_manifest(point, 1), Err(SnapshotRefusal::Superseded));
}

#[test]
fn refuses_a_manifest_whose_chunk_is_past_the_horizon() {
    let mut shard = TestShard::new();
    shard.append_inputs(1);
    shard.send_step(&shard.build_step(1));
    shard.send_chunk();
    shard.clock = shard.clock.saturating_add(2 * HOUR);
    shard.set_horizon(1, HOUR);
    assert_eq!(shard.send_manifest(shard.get_position(), 1), Err(SnapshotRefusal::MissingChunk));
}

#[test]
fn deduplicates_by_sequence_across_a_checkpoint() {
    let mut shard = TestShard::new();
    let original = shard.send_batch(0, "merchant", b"", b"first").unwrap();
    shard.restart_from_checkpoint();
    assert_eq!(shard.send_batch(0, "merchant", b"", b"first"), Ok(original));
    assert_eq!(
        shard.send_batch(0, "merchant", b"", b"other"),
        Err(Error::SequenceReused { sequence: 0 })
    );
    assert_eq!(
        shard.send_batch(2, "merchant", b"", b"third"),
        Err(Error::SequenceGap { expected: 1, actual: 2 })
    );
    let second = shard.send_batch(1, "merchant", b"", b"second").unwrap();
    assert_eq!(second.outcomes, [AppendOutcome::Saved { offset: InputOffset(1) }]);
}

#[test]
fn refuses_the_first_batch_of_an_expired_producer() {
    let mut shard = TestShard::new();
    shard.append_inputs(1);
    shard.clock = shard.clock.saturating_add(2 * HOUR);
    assert_eq!(shard.send_batch(0, "merchant", b"", b"input"), Err(Error::ProducerExpired));
    assert_eq!(shard.state.counters.input_count, 1);
}

#[test]
fn scopes_an_idempotency_key_to_its_workload_payload_and_lifetime() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR);
    let offset = InputOffset(0);
    assert_eq!(shard.append_record("a", b"key", b"pay"), AppendOutcome::Saved { offset });
    let timestamp = shard.state.time;
    assert_eq!(
        shard.append_record("a", b"key", b"pay"),
        AppendOutcome::Duplicate { offset, timestamp }
    );
    assert_eq!(shard.append_record("a", b"key", b"refund"), AppendOutcome::KeyConflict { offset });
    assert_eq!(shard.append_record("b", b"key", b"pay"), AppendOutcome::Saved { offset });
    shard.clock = shard.clock.saturating_add(HOUR * 3 / 4);
    assert_eq!(
        shard.append_record("a", b"key", b"pay"),
        AppendOutcome::Saved { offset: offset + 1 }
    );
}

#[test]
fn never_moves_time_or_the_horizon_backward() {
    let mut shard = TestShard::new();
    shard.set_horizon(2, HOUR);
    let (time, horizon_start) = (shard.state.time, shard.state.horizon_start);
    assert_eq!(horizon_start, time.saturating_sub(HOUR));
    shard.clock = Timestamp(0);
    shard.set_horizon(1, HOUR / 60);
    shard.set_horizon(3, 10 * HOUR);
    assert!(shard.state.time > time);
    assert!(shard.state.horizon_start.duration_since(horizon_start) < Duration::from_millis(1));
    assert!(shard.state.horizon_start >= horizon_start);
}

/// Proposes `first` and then a plain append, and applies both with the predicted's assertions.
/// Returns the offsets that were predicted before `first` was applied, and those after it.
fn predict_offsets(first: Command, delay: Duration, next_sequence: u64) -> [Vec<u64>; 2] {
    struct Checker(SpeculativeInputs);
    impl ApplyObserver for Checker {
        fn handle_input(&mut self, index: WorkloadIndex, _: &Workload, input: &InputRecord<'_>) {
            self.0.record_applied_input(index, input);
        }
    }
    let mut shard = TestShard::new();
    shard.apply_command(build_append(0, "merchant", &["saved"]));
    let time = shard.clock.saturating_add(delay);
    let commands = [shard.look_up_keys(first), build_append(next_sequence, "merchant", &[""])];
    let mut checker = Checker(SpeculativeInputs::default());
    for command in &commands {
        checker.0.begin_entry(&shard.state, time);
        checker.0.push_command(command.clone());
    }
    commands.map(|command| {
        let mut offsets = Vec::new();
        checker.0.visit_new_inputs(&shard.state, |_, _, input| offsets.push(input.offset.0));
        shard
            .state
            .apply_entry(&encode_entry(time, &command), &mut shard.store, &mut checker)
            .unwrap();
        assert_eq!(checker.0.record_applied_entry(shard.state.time), None);
        offsets
    })
}

#[test]
fn predicts_consecutive_entries_before_either_is_applied() {
    let first = build_append(1, "merchant", &["", "new"]);
    assert_eq!(predict_offsets(first, Duration::ZERO, 2), [vec![1, 2, 3], vec![]]);
}

#[test]
fn speculation_waits_only_for_an_entry_with_an_uncertain_effect() {
    let cases = [
        (build_append(0, "merchant", &["saved"]), 1, [vec![], vec![1]]),
        (build_append(5, "merchant", &[""]), 1, [vec![], vec![1]]),
        (build_append(1, "merchant", &["saved", ""]), 2, [vec![1, 2], vec![]]),
        (build_append(1, "merchant", &["new", "new"]), 2, [vec![1], vec![2]]),
        (build_append(1, "new merchant", &[""]), 2, [vec![1], vec![]]),
        (Command::OpenProducer, 1, [vec![], vec![1]]),
    ];
    for (first, next_sequence, expected) in cases {
        assert_eq!(
            predict_offsets(first.clone(), Duration::ZERO, next_sequence),
            expected,
            "{first:?}"
        );
    }
}

#[test]
fn predicts_nothing_after_a_key_conflict_in_a_new_workload() {
    let Command::Append(mut append) = build_append(1, "new merchant", &["key"]) else { panic!() };
    append.stops_at_conflict = true;
    for (key, idempotency_key) in [("new merchant", b"key".as_slice()), ("merchant", b"")] {
        append.records.push(&AppendRecord { app: APP, key, idempotency_key, data: b"other" });
    }
    let offsets = predict_offsets(Command::Append(append), Duration::ZERO, 2);
    assert!(offsets.iter().all(Vec::is_empty), "{offsets:?}");
}

#[test]
fn reports_a_speculative_input_that_its_entry_did_not_save() {
    let mut shard = TestShard::new();
    shard.apply_command(build_append(0, "merchant", &[""]));
    let mut inputs = SpeculativeInputs::default();
    inputs.begin_entry(&shard.state, shard.clock);
    inputs.push_command(build_append(1, "merchant", &[""]));
    assert!(inputs.visit_new_inputs(&shard.state, |_, _, _| ()));
    let unsaved = inputs.record_applied_entry(inputs.get_entry_time());
    assert_eq!(unsaved, Some((WorkloadIndex(0), InputOffset(1))));
}

#[test]
fn predicts_nothing_for_a_session_that_its_entry_expires() {
    let offsets = predict_offsets(build_append(1, "merchant", &[""]), 2 * HOUR, 2);
    assert!(offsets.iter().all(Vec::is_empty), "{offsets:?}");
}
