//! The leader's lookup of idempotency keys.

use tailfold_flow_control::Isolation;
use tailfold_protocol::{
    MonotonicTime, ProducerId, codec::encode_stored_in, records::AppendOutcome, shard::Append,
    version::FormatVersion,
};
use tailfold_service::Requester;
use tailfold_shard_state::{Command, ShardState, testing::*};

use super::input_queue::{InputQueue, QueuedInputs};

fn build_append_of(producer: u64, sequence: u64, idempotency_keys: &[&str]) -> Command {
    let Command::Append(append) = build_append(sequence, "merchant", idempotency_keys) else {
        unreachable!("build_append returns an append");
    };
    Command::Append(Append { producer: ProducerId(producer), ..append })
}

/// Returns whether each record was a duplicate.
fn apply_proposed(shard: &mut TestShard, commands: Vec<Command>) -> Vec<bool> {
    let outcomes = commands.iter().flat_map(|command| {
        let (entry, mut effects) = (encode_entry(shard.clock, command), Effects::default());
        shard.state.apply_entry(&entry, &mut shard.store, &mut effects).unwrap();
        effects.append_result.unwrap().unwrap().outcomes
    });
    outcomes.map(|outcome| matches!(outcome, AppendOutcome::Duplicate { .. })).collect()
}

fn take_appends(shard: &TestShard, queue: &mut InputQueue) -> Vec<Command> {
    let (shares, mut commands) = (Isolation::default().shares, Vec::new());
    queue.collect_searches(|_, error| panic!("{error}"));
    while let Some(append) = queue.pop(MonotonicTime(0), &shares, |_, _| true) {
        let checked = queue.check_keys(&shard.state, &shard.store, append);
        commands.extend(checked.map(QueuedInputs::into_command));
    }
    queue.start_searches(MonotonicTime(0), &shares, &*shard.executor);
    commands
}

fn push_append(queue: &mut InputQueue, command: Command) {
    let append = QueuedInputs::new(
        MonotonicTime(0),
        &ShardState::default(),
        command,
        Some(Requester::MIN),
        None,
    );
    queue.push(MonotonicTime(0), &Isolation::default(), append).unwrap();
}

#[test]
fn reads_a_stored_key_in_a_job_while_other_producers_continue() {
    let (mut shard, mut queue) = (TestShard::new(), InputQueue::default());
    shard.apply_command(Command::OpenProducer);
    shard.apply_command(build_append_of(0, 0, &["id-1"]));
    shard.restart_from_checkpoint();
    push_append(&mut queue, build_append_of(0, 1, &["id-1"]));
    push_append(&mut queue, build_append_of(0, 2, &["", "id-2"]));
    // No filter is loaded, and only the order of the keys shows that this one is new.
    push_append(&mut queue, build_append_of(1, 0, &["id-2"]));
    let commands = take_appends(&shard, &mut queue);
    assert_eq!(apply_proposed(&mut shard, commands), [false]);

    // This runs the job, and moves the second key to a file that the job has not searched.
    shard.write_checkpoint();
    let commands = take_appends(&shard, &mut queue);
    assert_eq!(apply_proposed(&mut shard, commands), [true]);
    shard.executor.run_all_jobs();
    let commands = take_appends(&shard, &mut queue);
    assert_eq!(apply_proposed(&mut shard, commands), [false, true]);
    assert_eq!(queue.list_sizes().count(), 0);
}

#[test]
fn finds_a_key_that_was_saved_and_flushed_during_its_search() {
    let (mut shard, mut queue) = (TestShard::new(), InputQueue::default());
    shard.apply_command(Command::OpenProducer);
    shard.apply_command(build_append_of(0, 0, &["id-1"]));
    shard.write_checkpoint();
    push_append(&mut queue, build_append_of(0, 1, &["id-1", "id-2"]));
    assert!(take_appends(&shard, &mut queue).is_empty());
    shard.apply_command(build_append_of(1, 0, &["id-2"]));
    shard.write_checkpoint();
    assert!(take_appends(&shard, &mut queue).is_empty());
    shard.executor.run_all_jobs();
    let commands = take_appends(&shard, &mut queue);
    assert_eq!(apply_proposed(&mut shard, commands), [true, true]);
}

#[test]
fn holds_a_key_until_the_entry_that_has_it_is_applied() {
    let (mut shard, mut queue) = (TestShard::new(), InputQueue::default());
    push_append(&mut queue, build_append_of(0, 0, &["id-1", "id-1"]));
    let first_entry = take_appends(&shard, &mut queue);
    queue.record_proposed_entry();
    push_append(&mut queue, build_append_of(0, 1, &["id-1"]));
    assert!(take_appends(&shard, &mut queue).is_empty());
    assert_eq!(apply_proposed(&mut shard, first_entry), [false, true]);
    queue.record_applied_entry();
    let second_entry = take_appends(&shard, &mut queue);

    // A replica that replays the second entry after a restart has none of the keys in memory.
    shard.restart_from_checkpoint();
    assert_eq!(apply_proposed(&mut shard, second_entry), [true]);
}

fn restore_version_1_key() -> TestShard {
    let mut shard = TestShard::new();
    shard.state.active_version = FormatVersion::V1;
    let entry =
        encode_stored_in(FormatVersion::V1, &(shard.clock, build_append_of(0, 0, &["id-9"])));
    shard.state.apply_entry(&entry.unwrap(), &mut shard.store, &mut ()).unwrap();
    shard.restart_from_checkpoint();
    shard
}

#[test]
fn finds_a_key_that_format_version_1_saved() {
    let mut shard = restore_version_1_key();
    shard.apply_command(build_append_of(0, 1, &["id-1"]));
    shard.restart_from_checkpoint();
    let retry = shard.look_up_keys(build_append_of(0, 2, &["id-9"]));
    assert_eq!(apply_proposed(&mut shard, vec![retry]), [true]);
}

#[test]
fn finds_a_key_of_a_version_1_checkpoint_for_the_activating_entry() {
    let mut shard = restore_version_1_key();
    let retry = shard.look_up_keys(build_append_of(0, 1, &["id-9"]));
    assert_eq!(apply_proposed(&mut shard, vec![retry]), [true]);
}
