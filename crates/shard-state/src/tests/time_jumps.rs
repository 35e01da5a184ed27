//! What expires while the shard time is not confirmed.

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Returns a shard that keeps history for an hour and keys for half an hour.
fn create_shard() -> TestShard {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR);
    shard
}

fn pass_minutes(shard: &mut TestShard, minute_count: u32) {
    for _ in 0..minute_count {
        jump_time(shard, MINUTE);
    }
}

fn jump_time(shard: &mut TestShard, duration: Duration) {
    shard.clock = shard.clock.saturating_add(duration - Duration::from_millis(1));
    shard.apply_command(Command::AdvanceTime);
}

fn is_key_known(shard: &mut TestShard, idempotency_key: &[u8]) -> bool {
    let outcome = shard.append_record("merchant", idempotency_key, b"input");
    matches!(outcome, AppendOutcome::Duplicate { .. })
}

#[test]
fn an_unconfirmed_jump_expires_nothing_and_the_elapsed_time_still_counts() {
    let mut shard = create_shard();
    assert!(!is_key_known(&mut shard, b"key"));
    let saved_at = shard.state.time;
    shard.is_time_confirmed = false;
    jump_time(&mut shard, 400 * 24 * HOUR);
    shard.restart_from_checkpoint();
    pass_minutes(&mut shard, 29);
    assert!(shard.state.key_expiry <= saved_at);
    pass_minutes(&mut shard, 2);
    assert!(shard.state.key_expiry > saved_at);
    pass_minutes(&mut shard, 28);
    assert!(shard.state.horizon_start < saved_at);
    pass_minutes(&mut shard, 2);
    assert!(shard.state.horizon_start > saved_at);
}

#[test]
fn a_jump_counts_once_it_is_confirmed() {
    let mut shard = create_shard();
    shard.is_time_confirmed = false;
    jump_time(&mut shard, 25 * HOUR);
    shard.is_time_confirmed = true;
    shard.apply_command(Command::AdvanceTime);
    assert_eq!(shard.state.horizon_start, shard.state.time.saturating_sub(HOUR));
}

#[test]
fn the_correction_of_a_lag_expires_only_the_keys_from_before_the_lag() {
    let mut shard = create_shard();
    assert!(!is_key_known(&mut shard, b"before"));
    shard.is_time_confirmed = false;
    assert!(!is_key_known(&mut shard, b"during"));
    shard.is_time_confirmed = true;
    jump_time(&mut shard, HOUR * 3 / 4);
    assert!(!is_key_known(&mut shard, b"before"));
    pass_minutes(&mut shard, 29);
    assert!(is_key_known(&mut shard, b"during"));
    pass_minutes(&mut shard, 2);
    assert!(!is_key_known(&mut shard, b"during"));
}

#[test]
fn predicts_no_retry_across_an_unconfirmed_jump() {
    let mut shard = create_shard();
    shard.apply_command(build_append(0, "merchant", &["key"]));
    let mut inputs = SpeculativeInputs::default();
    inputs.begin_entry(&shard.state, shard.clock.saturating_add(HOUR * 3 / 4));
    inputs.push_command(Command::MarkTimeUnconfirmed);
    inputs.push_command(shard.look_up_keys(build_append(1, "merchant", &["key"])));
    assert!(!inputs.visit_new_inputs(&shard.state, |_, _, _| ()));
}
