//! What trims keep of open faults, and how dismissals count them.

use tailfold_protocol::{
    author::{Author, encode_author},
    origin::Redrive,
    records::InputBatch,
    shard::OutputStart,
};
use tailfold_storage::{Query, ReadResult, StorageError};

use super::*;

const TRAP_REASON: &str = "trap: unreachable executed";

/// Commits one input with one output, which is a rejection if it has a `reason`.
fn commit_input(shard: &mut TestShard, reason: Option<&str>) {
    shard.append_inputs(1);
    let body = reason.map_or(OutputBody::Data(b"output"), |reason| OutputBody::Rejected { reason });
    let outputs = encode_value(&StepOutput { input_index: 0, timer_id: None, body });
    let step = Step { outputs: &outputs, ..shard.build_step(1) };
    assert_eq!(shard.get_verdict(&step), StepVerdict::Committed);
}

/// Takes a snapshot, and trims everything before it.
fn trim_history(shard: &mut TestShard) {
    shard.send_chunk();
    shard.send_manifest(shard.get_position(), 1).unwrap();
    expire_checkpoint(shard);
}

/// Takes a checkpoint, lets the horizon pass it, and runs the store's jobs.
fn expire_checkpoint(shard: &mut TestShard) {
    shard.restart_from_checkpoint();
    shard.clock = shard.clock.saturating_add(HOUR * 9 / 10);
    shard.apply_command(Command::AdvanceTime);
    for _ in 0..10 {
        shard.store.poll(MonotonicTime(0)).unwrap();
        shard.executor.run_all_jobs();
    }
    assert_eq!(shard.store.get_first_output_sequence(), shard.state.next_output_sequence);
}

fn read_offsets(shard: &TestShard, query: Query) -> Result<Vec<u64>, StorageError> {
    Ok(match shard.store.plan_read(query).execute()? {
        ReadResult::Inputs(batch) => batch.iter().map(|input| input.unwrap().offset.0).collect(),
        ReadResult::Outputs(batch) => batch.iter().map(|output| output.unwrap().offset.0).collect(),
        other => panic!("{other:?}"),
    })
}

fn list_kept_offsets(shard: &TestShard, from: u64) -> [Vec<u64>; 2] {
    let (workload, from, limit) = (WORKLOAD, InputOffset(from), 100);
    let outputs = Query::FaultOutputs { workload, from: OutputStart::Input(from), limit };
    [Query::FaultInputs { workload, from, limit }, outputs]
        .map(|query| read_offsets(shard, query).unwrap())
}

fn dismiss_faults(shard: &mut TestShard, offsets: &[u64], end: u64) {
    shard.apply_command(Command::Redrive(Redrive {
        app: APP,
        key: "merchant".into(),
        inputs: Default::default(),
        end: InputOffset(end),
        scans_history: false,
        dismissed_counts: offsets.iter().map(|offset| (InputOffset(*offset), 1)).collect(),
        call: None,
        undismissed_end: InputOffset(0),
        author: None,
    }));
}

#[test]
fn trims_keep_only_open_faults_and_hide_them_from_other_reads() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    for reason in [Some(TRAP_REASON), None, Some("declined"), Some(TRAP_REASON), None] {
        commit_input(&mut shard, reason);
    }
    trim_history(&mut shard);
    assert_eq!(list_kept_offsets(&shard, 0), [[0, 3], [0, 3]]);
    let (workload, limit) = (WORKLOAD, 100);
    for query in [
        Query::Inputs { workload, from: InputOffset(0), limit },
        Query::Outputs { workload, from: OutputOffset(0), limit },
    ] {
        let result = read_offsets(&shard, query);
        assert!(matches!(result, Err(StorageError::Trimmed { first: 5, .. })), "{result:?}");
    }

    commit_input(&mut shard, Some(TRAP_REASON));
    assert_eq!(list_kept_offsets(&shard, 4)[1], [5]);
    dismiss_faults(&mut shard, &[0], 1);
    trim_history(&mut shard);
    assert_eq!(list_kept_offsets(&shard, 0), [[3, 5], [3, 5]]);
}

#[test]
fn a_closed_fault_leaves_the_base_of_a_shard_without_later_records() {
    let mut shard = TestShard::new();
    shard.set_horizon(1, HOUR / 2);
    (0..2).for_each(|_| commit_input(&mut shard, Some(TRAP_REASON)));
    trim_history(&mut shard);
    assert_eq!(list_kept_offsets(&shard, 0), [[0, 1], [0, 1]]);
    dismiss_faults(&mut shard, &[0], 1);
    expire_checkpoint(&mut shard);
    assert_eq!(list_kept_offsets(&shard, 0), [[1], [1]]);
}

#[test]
fn a_dismissal_that_divides_a_range_subtracts_each_fault_once() {
    let mut shard = TestShard::new();
    (0..5).for_each(|_| commit_input(&mut shard, Some(TRAP_REASON)));
    for (offsets, end, expected) in
        [(&[0, 1][..], 2, 3), (&[0, 1], 2, 3), (&[0, 1, 2], 3, 2), (&[1], 2, 2), (&[], 5, 0)]
    {
        dismiss_faults(&mut shard, offsets, end);
        assert_eq!(shard.state.describe_application(APP).open_fault_count, expected, "end={end}");
    }
}

/// A known issue: the shard takes a copy's data and author from the request.
#[test]
#[should_panic(expected = "the copy has another author than its original")]
fn a_copy_has_the_author_of_its_original() {
    let mut shard = TestShard::new();
    commit_input(&mut shard, Some(TRAP_REASON));
    let (mut inputs, mut buffer) = (InputBatch::default(), Vec::new());
    inputs.push(&InputRecord {
        offset: InputOffset(0),
        timestamp: shard.clock,
        data: b"input",
        cause: encode_author(Some(&Author::new(&Digest::default(), "other")), &mut buffer),
    });
    shard.apply_command(Command::Redrive(Redrive {
        app: APP,
        key: "merchant".into(),
        inputs,
        end: InputOffset(1),
        scans_history: false,
        dismissed_counts: Vec::new(),
        call: None,
        undismissed_end: InputOffset(0),
        author: None,
    }));
    let query = Query::Inputs { workload: WORKLOAD, from: InputOffset(0), limit: 100 };
    let Ok(ReadResult::Inputs(batch)) = shard.store.plan_read(query).execute() else {
        panic!("the read of the inputs failed");
    };
    let authors = Vec::from_iter(batch.iter().map(|input| input.unwrap().cause.get_marks().author));
    assert!(
        authors.iter().all(|author| *author == authors[0]),
        "the copy has another author than its original"
    );
}
