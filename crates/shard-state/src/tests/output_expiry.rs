//! Which positions a shard accepts while its outputs expire.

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

fn resolve_start(shard: &TestShard, key_prefix: &str, sequence: u64) -> Result<u64, Error> {
    let outputs = shard.state.get_readable_outputs(&shard.store, shard.state.horizon_start);
    let start = SubscriptionStart::At(OutputSequence(sequence));
    let result =
        shard.state.resolve_subscription_start((GroupId(0), outputs), (APP, key_prefix), start);
    result.map(|sequence| sequence.0)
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
