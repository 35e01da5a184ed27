//! The snapshots and deltas that a final merge keeps of a workload with deltas.

use tailfold_protocol::{
    ChunkOffset, InputOffset, Timestamp, WorkloadIndex, delta::Delta, version::FormatVersion,
};
use tailfold_storage::{Query, ReadResult, Storage, StoreConfig};

use crate::{
    model::{create_checkpoint, create_snapshot, get_snapshot_offset},
    replica::Replica,
};

const WORKLOAD: WorkloadIndex = WorkloadIndex(0);

/// Stores the given number of deltas before each snapshot, and 3 after the last. Returns the ends of
/// the snapshots and of the deltas that a final merge keeps, in units of one delta.
fn thin_history(delta_counts: &[u64], inputs_per_delta: u64) -> (Vec<u64>, Vec<u64>) {
    let mut replica = Replica::with_storage(|disk| Storage::new(StoreConfig::default(), disk));
    let (store, mut offset, mut chunk_offsets) = (&mut replica.store, 0, (0..).map(ChunkOffset));
    store.activate_version(FormatVersion::V5);
    store.set_times(Timestamp(1 << 40), Timestamp(0), Timestamp(0));
    for (index, &delta_count) in delta_counts.iter().chain(&[3]).enumerate() {
        for chunk_offset in chunk_offsets.by_ref().take(delta_count as usize) {
            let (start, end) = (InputOffset(offset), offset + inputs_per_delta);
            let delta = Delta {
                start,
                end: create_snapshot(end, Vec::new()).manifest.position,
                changes: b"a",
            };
            store.append_delta(WORKLOAD, chunk_offset, &delta);
            offset = end;
        }
        if index < delta_counts.len() {
            let chunk_offset = chunk_offsets.next().unwrap();
            store.append_chunk(WORKLOAD, chunk_offset, &offset.to_le_bytes());
            store.append_snapshot(WORKLOAD, &create_snapshot(offset, vec![chunk_offset]));
        }
    }
    store.seal(create_checkpoint(1));
    store.set_times(Timestamp(1 << 41), Timestamp(0), Timestamp(0));
    replica.run_until_idle();

    let (workload, mut snapshot_ends, mut offset) = (WORKLOAD, Vec::new(), InputOffset(0));
    while let ReadResult::Snapshot(Some(snapshot)) =
        replica.read(Query::SnapshotAtOrAfter { workload, offset }).unwrap()
    {
        let end = get_snapshot_offset(&snapshot);
        let chunk = replica.read(Query::Chunk { workload, offset: snapshot.chunk_offsets[0] });
        assert_eq!(chunk.unwrap(), ReadResult::Bytes(Some(end.to_le_bytes().to_vec().into())));
        snapshot_ends.push(end / inputs_per_delta);
        offset = InputOffset(end + 1);
    }
    let query = Query::Deltas { workload, after: InputOffset(0), through: InputOffset(u64::MAX) };
    let ReadResult::Deltas(deltas) = replica.read(query).unwrap() else { panic!("{query:?}") };
    let ends = deltas.iter().map(|delta| delta.unwrap().end.next_input_offset.0 / inputs_per_delta);
    (snapshot_ends, ends.collect())
}

#[test]
fn drops_the_deltas_between_snapshots_that_are_at_most_28_deltas_apart() {
    let (snapshots, deltas) = thin_history(&[2, 10, 10, 8, 1, 29, 5, 5], 70);
    assert_eq!(snapshots, [2, 30, 31, 60, 70]);
    assert_eq!(deltas, Vec::from_iter((1..=2).chain(32..=60).chain(71..=73)));
}

#[test]
fn keeps_the_deltas_of_single_inputs() {
    assert_eq!(thin_history(&[2, 2, 2], 1), (vec![2, 4, 6], Vec::from_iter(1..=9)));
}
