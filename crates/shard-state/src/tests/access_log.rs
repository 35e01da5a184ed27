//! The memory and the retention of a shard's access log.

use tailfold_protocol::{
    access_log::{Access, AccessTarget},
    author::Author,
};

use super::*;
use crate::legal_holds::HoldUpdate;

fn record_read(shard: &mut TestShard, token_index: u32) {
    let author = Author::new(&Digest::from_content(&token_index.to_le_bytes()), "audit");
    let target = AccessTarget::new("inputs", Some("ledger"), Some("merchant"));
    shard.apply_command(Command::RecordAccesses(vec![(Access::new_read(Some(author), target), 1)]));
}

fn advance_clock(shard: &mut TestShard, duration: Duration) {
    shard.clock = shard.clock.saturating_add(duration);
    shard.apply_command(Command::AdvanceTime);
}

fn has_entry_with_key(shard: &TestShard) -> bool {
    let entries = shard.state.access_log.read_page(Timestamp(0)).entries;
    entries.iter().any(|(access, _)| access.target.key.as_deref() == Some("merchant"))
}

/// A known issue: past hours stay in the replicated state, for any number of tokens.
#[test]
#[should_panic(expected = "the checkpoint grows with the access log")]
fn a_checkpoint_has_no_entries_of_past_hours() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR * 24);
    let initial_bytes = encode_value(&shard.state).len();
    (0..1000).for_each(|token_index| record_read(&mut shard, token_index));
    (0..4).for_each(|_| advance_clock(&mut shard, HOUR / 2));
    record_read(&mut shard, 0);
    let added_bytes = encode_value(&shard.state).len() - initial_bytes;
    assert!(added_bytes < 4096, "the checkpoint grows with the access log: {added_bytes} bytes");
}

/// A known issue: entries expire at the horizon, whatever their target.
#[test]
#[should_panic(expected = "the entry of a held workload has expired")]
fn a_legal_hold_keeps_the_entries_of_its_workload() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    shard.append_inputs(1);
    shard.apply_command(Command::SetLegalHolds(HoldUpdate {
        changed_at: shard.clock,
        scopes: vec![(APP, None)],
        needs_confirmation: false,
    }));
    record_read(&mut shard, 0);
    assert!(shard.state.has_hold(APP) && has_entry_with_key(&shard));
    advance_clock(&mut shard, HOUR * 2 / 3);
    assert!(has_entry_with_key(&shard), "the entry of a held workload has expired");
}

/// A known issue: the horizon of an entry starts at its last request, which can follow the deletion.
#[test]
#[should_panic(expected = "the access log has the erased key")]
fn the_erasure_of_a_key_covers_a_read_after_the_deletion() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    shard.append_inputs(1);
    shard.apply_command(Command::DeleteWorkload {
        app: APP,
        key: "merchant".into(),
        map_version: 0,
    });
    assert_eq!(shard.get_verdict(&shard.build_step(2)), StepVerdict::Committed);
    shard.send_chunk();
    shard.send_manifest(shard.get_position(), 1).unwrap();
    advance_clock(&mut shard, HOUR / 3);
    record_read(&mut shard, 0);
    advance_clock(&mut shard, HOUR / 3);
    shard.apply_command(Command::EraseKeys(vec![WORKLOAD]));
    assert!(shard.state.workloads[WORKLOAD].is_erased());
    assert!(!has_entry_with_key(&shard), "the access log has the erased key");
}
