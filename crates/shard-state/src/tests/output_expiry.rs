//! Which positions a shard accepts while its outputs expire.

use std::ops::Range;

use tailfold_protocol::shard::SubscriptionStart;

use super::*;

/// Commits an output of `merchant`.
fn commit_output(shard: &mut TestShard) {
    shard.append_inputs(1);
    let outputs = encode_outputs(&[0]);
    let step = Step { outputs: &outputs, ..shard.build_step(1) };
    assert_eq!(shard.get_verdict(&step), StepVerdict::Committed);
}

fn advance_time(shard: &mut TestShard, duration: Duration) {
    shard.clock = shard.clock.saturating_add(duration);
    shard.apply_command(Command::AdvanceTime);
    for _ in 0..10 {
        shard.store.poll(MonotonicTime(0)).unwrap();
        shard.executor.run_all_jobs();
    }
}

fn resolve_range(shard: &TestShard, key_prefix: &str, sequence: u64) -> Result<Range<u64>, Error> {
    let (state, store) = (&shard.state, &shard.store);
    let outputs = state.get_readable_outputs(store, state.horizon_start);
    let start = SubscriptionStart::At(OutputSequence(sequence));
    let result = state.resolve_subscription_start(
        store,
        (GroupId(0), outputs),
        (APP, key_prefix, false),
        start,
    );
    result.map(|range| range.start.0..range.end.0)
}

/// For a position that needs no read of expired outputs.
fn resolve_start(shard: &TestShard, key_prefix: &str, sequence: u64) -> Result<u64, Error> {
    let range = resolve_range(shard, key_prefix, sequence)?;
    assert!(range.is_empty(), "range={range:?}");
    Ok(range.start)
}

#[test]
fn refuses_a_position_only_if_an_output_of_its_prefix_expired() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    commit_output(&mut shard);
    advance_time(&mut shard, HOUR / 3);
    commit_output(&mut shard);
    advance_time(&mut shard, HOUR / 3);
    shard.restart_from_checkpoint();
    assert_eq!(resolve_start(&shard, "other", 0), Ok(1));
    for key_prefix in ["", "merch"] {
        assert_eq!(
            resolve_start(&shard, key_prefix, 0),
            Err(Error::Trimmed { requested: 0, first: 1 })
        );
        assert_eq!(resolve_start(&shard, key_prefix, 1), Ok(1));
    }
}

/// The watermarks discard the gaps between two marks.
#[test]
fn the_horizon_never_stops_at_a_segment_end_between_two_marks() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    shard.write_checkpoint();
    advance_time(&mut shard, HOUR / 3);
    commit_output(&mut shard);
    shard.write_checkpoint();
    advance_time(&mut shard, Duration::from_millis(50));
    commit_output(&mut shard);
    advance_time(&mut shard, HOUR / 2 - Duration::from_millis(25));
    assert_eq!(shard.store.get_first_output_sequence(), OutputSequence(0));
    assert_eq!(resolve_start(&shard, "", 0), Ok(0));
    advance_time(&mut shard, HOUR / 3);
    assert_eq!(shard.store.get_first_output_sequence(), OutputSequence(1));
    assert_eq!(resolve_start(&shard, "", 0), Err(Error::Trimmed { requested: 0, first: 2 }));
}

/// Commits and seals two outputs, and commits a third one a minute later.
fn commit_run_across_segments(shard: &mut TestShard) {
    shard.write_checkpoint();
    advance_time(shard, HOUR / 3);
    commit_output(shard);
    commit_output(shard);
    shard.write_checkpoint();
    advance_time(shard, HOUR / 60);
    commit_output(shard);
}

#[test]
fn keeps_the_expired_outputs_of_a_run_until_its_next_one_expires() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    commit_run_across_segments(&mut shard);
    advance_time(&mut shard, HOUR / 2 - HOUR / 120);
    assert_eq!(resolve_range(&shard, "merch", 1), Ok(1..2));
    assert_eq!(resolve_range(&shard, "merch", 0), Err(Error::Trimmed { requested: 0, first: 2 }));
    advance_time(&mut shard, HOUR / 30);
    assert_eq!(shard.store.get_first_output_sequence(), OutputSequence(2));
    assert_eq!(resolve_range(&shard, "merch", 2), Err(Error::Trimmed { requested: 2, first: 3 }));
}

/// A known issue: the shard no longer knows whether output 1 was of this workload.
#[test]
#[should_panic(expected = "the run was trimmed before its next output expired")]
fn keeps_the_expired_outputs_of_a_run_after_the_horizon_is_shortened() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    commit_run_across_segments(&mut shard);
    shard.set_horizon(2, HOUR / 120);
    advance_time(&mut shard, Duration::from_secs(2));
    let result = resolve_range(&shard, "merch", 1);
    assert!(result.is_ok(), "the run was trimmed before its next output expired");
}
