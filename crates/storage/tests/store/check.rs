//! Compares every answer of a replica with the model, whose whole log it has applied.

use std::collections::BTreeMap;

use tailfold_protocol::{
    ChunkOffset, Digest, InputOffset, OutputOffset, OutputSequence, Timestamp, WorkloadIndex,
    step::SnapshotRecord, version::FormatVersion,
};
use tailfold_storage::{Expiry, Query, ReadResult, StorageError};

use crate::{
    model::{KEY_LIFETIME, Model, Workload, find_hold_start, get_snapshot_offset},
    replica::{MAX_THINNED_GAP_INPUTS, Replica},
};

type CheckResult<T = ()> = Result<T, StorageError>;

/// Panics on a wrong answer, and returns the first unexpected error.
pub fn check_replica(replica: &Replica, model: &Model) -> CheckResult {
    for checker in list_checkers(replica, model) {
        let snapshots = checker.check_snapshots()?;
        // The horizon is replayable from the last snapshot that was committed before it.
        let expired =
            snapshots.iter().rfind(|snapshot| snapshot.committed_at < checker.horizon_start);
        let first_offset = checker.check_inputs(0)?;
        assert!(
            first_offset <= expired.map_or(0, get_snapshot_offset),
            "needed inputs were trimmed"
        );
        if model.version < FormatVersion::V5 {
            checker.check_deltas(first_offset)?;
        } else {
            checker.check_thinned_deltas(first_offset, &snapshots)?;
        }
        checker.check_times()?;
        checker.check_outputs()?;
        checker.check_expiry()?;
    }
    check_sequences(replica, model)?;
    check_keys(replica, model)?;
    for blob in &model.blobs {
        let result =
            replica.read(Query::Blob { digest: Digest::from_content(blob), range: None })?;
        assert_eq!(result, ReadResult::Bytes(Some(blob.clone())));
    }
    assert_eq!(
        replica.read(Query::Blob { digest: Digest::default(), range: None })?,
        ReadResult::Bytes(None)
    );
    Ok(())
}

/// Reads each workload's latest snapshot, its chunks and the later deltas and inputs.
pub fn check_takeover(replica: &Replica, model: &Model) -> CheckResult {
    // An agent's reads ignore the holds.
    let holds = replica.holds.take();
    let result = check_latest_states(replica, model);
    replica.holds.replace(holds);
    result
}

fn check_latest_states(replica: &Replica, model: &Model) -> CheckResult {
    for checker in list_checkers(replica, model) {
        let snapshot = checker.read_snapshot_before(u64::MAX)?;
        assert_eq!(snapshot.as_ref(), checker.expected.snapshots.last());
        snapshot.iter().try_for_each(|snapshot| checker.check_chunks(snapshot))?;
        let offset = snapshot.as_ref().map_or(0, get_snapshot_offset);
        assert_eq!(checker.check_inputs(offset)?, offset);
        checker.check_deltas(offset)?;
    }
    Ok(())
}

pub fn count_snapshots(replica: &Replica, model: &Model) -> usize {
    list_checkers(replica, model).map(|checker| checker.check_snapshots().unwrap().len()).sum()
}

fn list_checkers<'a>(
    replica: &'a Replica,
    model: &'a Model,
) -> impl Iterator<Item = WorkloadChecker<'a>> {
    assert_eq!(replica.applied_index, model.get_last_index());
    model.workloads.iter().zip(0..).map(|(expected, index)| WorkloadChecker {
        replica,
        workload: WorkloadIndex(index),
        expected,
        horizon_start: find_hold_start(&model.holds, index).unwrap_or(model.get_horizon_start()),
    })
}

/// Reads batches from `start` to the tail. `read_batch` checks one batch and returns its record
/// count. Returns the first retained offset.
fn read_to_tail(
    start: u64,
    tail: usize,
    read_batch: impl Fn(u64, u32) -> CheckResult<usize>,
) -> CheckResult<u64> {
    let first = match read_batch(start, 1) {
        Err(StorageError::Trimmed { first, .. }) => first,
        result => result.map(|_| start)?,
    };
    let mut offset = first;
    loop {
        let limit = [1, 7, 60, 1000][offset as usize % 4];
        let record_count = read_batch(offset, limit)?;
        assert!(record_count <= limit as usize);
        offset += record_count as u64;
        if record_count == 0 {
            assert_eq!(offset, tail as u64);
            return Ok(first);
        }
    }
}

struct WorkloadChecker<'a> {
    replica: &'a Replica,
    workload: WorkloadIndex,
    expected: &'a Workload,
    horizon_start: Timestamp,
}

impl WorkloadChecker<'_> {
    /// Returns the first retained offset from `start`.
    fn check_inputs(&self, start: u64) -> CheckResult<u64> {
        read_to_tail(start, self.expected.inputs.len(), |from, limit| {
            let query = Query::Inputs { workload: self.workload, from: InputOffset(from), limit };
            let ReadResult::Inputs(batch) = self.replica.read(query)? else { panic!("{query:?}") };
            for (record, offset) in batch.iter().zip(from..) {
                assert_eq!(record.unwrap(), self.expected.get_input(offset));
            }
            Ok(batch.iter().count())
        })
    }

    /// Requires every delta that ends after `start`.
    fn check_deltas(&self, start: u64) -> CheckResult {
        let mut after = InputOffset(start);
        let mut expected = self
            .expected
            .list_deltas()
            .filter(|delta| delta.end.next_input_offset.0 > start)
            .peekable();
        while let Some(next) = expected.peek() {
            let through = next.end.next_input_offset + [0, 9, 1000][after.0 as usize % 3];
            let query = Query::Deltas { workload: self.workload, after, through };
            let ReadResult::Deltas(batch) = self.replica.read(query)? else { panic!("{query:?}") };
            assert!(!batch.is_empty(), "{query:?}");
            for delta in batch.iter().map(Result::unwrap) {
                after = delta.end.next_input_offset;
                assert!(after <= through && Some(delta) == expected.next(), "{query:?}: {delta:?}");
            }
        }
        Ok(())
    }

    /// Requires every delta after the last of `snapshots`. Between two of them, requires all deltas
    /// unless they are few and each has several inputs. Only the first of those, which an earlier final segment
    /// holds, can remain.
    fn check_thinned_deltas(&self, start: u64, snapshots: &[SnapshotRecord]) -> CheckResult {
        let mut after = start;
        for through in snapshots.iter().map(get_snapshot_offset).filter(|offset| *offset > start) {
            let ends = after + 1..=through;
            let deltas = self.expected.list_deltas();
            let expected: Vec<_> =
                deltas.filter(|delta| ends.contains(&delta.end.next_input_offset.0)).collect();
            let (workload, after_offset) = (self.workload, InputOffset(after));
            let query =
                Query::Deltas { workload, after: after_offset, through: InputOffset(through) };
            let ReadResult::Deltas(batch) = self.replica.read(query)? else { panic!("{query:?}") };
            let actual: Vec<_> = batch.iter().map(Result::unwrap).collect();
            let is_cheap = expected.len() <= 28
                && expected.iter().all(|delta| delta.start + 1 < delta.end.next_input_offset);
            assert!(expected.starts_with(&actual), "{query:?}");
            assert!(actual == expected || is_cheap, "{query:?}");
            after = through;
        }
        self.check_deltas(after)
    }

    fn check_expiry(&self) -> CheckResult {
        let Workload { inputs, outputs, .. } = self.expected;
        let times = inputs.iter().step_by(53).map(|input| input.timestamp.max(self.horizon_start));
        let input_cases = times.map(|time| {
            (Expiry::InputsThrough(time), inputs.partition_point(|input| input.timestamp <= time))
        });
        let first_sequence = self.replica.store.get_first_output_sequence();
        let output_cases = outputs.iter().step_by(53).map(|output| {
            let sequence = OutputSequence(output.sequence + 1).max(first_sequence);
            (
                Expiry::OutputsBelow(sequence),
                outputs.partition_point(|other| other.sequence < sequence.0),
            )
        });
        for (expiry, expired_count) in input_cases.chain(output_cases) {
            let first = expired_count as u64;
            for from in [0, first.saturating_sub(1), first + 1] {
                let actual = self.replica.read(Query::FirstUnexpired {
                    workload: self.workload,
                    from,
                    expiry,
                })?;
                assert_eq!(actual, ReadResult::UnexpiredOffset(first.max(from)), "{expiry:?}");
            }
        }
        Ok(())
    }

    fn check_times(&self) -> CheckResult {
        let inputs = &self.expected.inputs;
        let times = inputs
            .iter()
            .step_by(5)
            .flat_map(|input| [Timestamp(input.timestamp.0 - 1), input.timestamp]);
        for time in times.chain([self.horizon_start]).filter(|time| *time >= self.horizon_start) {
            let expected =
                InputOffset(inputs.partition_point(|input| input.timestamp <= time) as u64);
            assert_eq!(
                self.replica.read(Query::OffsetAtTime { workload: self.workload, time })?,
                ReadResult::Offset(expected)
            );
        }
        Ok(())
    }

    fn check_outputs(&self) -> CheckResult {
        let (workload, outputs) = (self.workload, &self.expected.outputs);
        let check_batch = |query, first_offset| {
            let ReadResult::Outputs(batch) = self.replica.read(query)? else { panic!("{query:?}") };
            for (record, offset) in batch.iter().zip(first_offset..) {
                assert_eq!(record.unwrap(), self.expected.get_output(offset));
            }
            Ok(batch.iter().count())
        };
        let first = read_to_tail(0, outputs.len(), |from, limit| {
            check_batch(Query::Outputs { workload, from: OutputOffset(from), limit }, from)
        })?;
        assert!(
            outputs[..first as usize].iter().all(|output| output.committed_at < self.horizon_start)
        );
        for from in (0..=self.expected.inputs.len() as u64).step_by(7) {
            let offset =
                first.max(outputs.partition_point(|output| output.input_offset < from) as u64);
            let record_count = check_batch(
                Query::OutputsOfInputs { workload, from: InputOffset(from), limit: 3 },
                offset,
            )?;
            assert_eq!(record_count > 0, offset < outputs.len() as u64);
        }
        Ok(())
    }

    /// Returns the retained snapshots.
    fn check_snapshots(&self) -> CheckResult<Vec<SnapshotRecord>> {
        let all = &self.expected.snapshots;
        let mut retained = Vec::<SnapshotRecord>::new();
        loop {
            let previous = retained.last();
            let offset = InputOffset(previous.map_or(0, get_snapshot_offset) + 1);
            let query = Query::SnapshotAtOrAfter { workload: self.workload, offset };
            let ReadResult::Snapshot(result) = self.replica.read(query)? else {
                panic!("{query:?}")
            };
            let Some(snapshot) = result else { break };
            let index = all
                .iter()
                .position(|expected| *expected == snapshot)
                .expect("an appended snapshot");
            let offset = get_snapshot_offset(&snapshot);
            if let Some(previous) = previous.filter(|previous| **previous != all[index - 1]) {
                assert!(offset - get_snapshot_offset(previous) <= MAX_THINNED_GAP_INPUTS);
            }
            assert_eq!(self.read_snapshot_before(offset - 1)?.as_ref(), previous);
            assert_eq!(self.read_snapshot_before(offset)?.as_ref(), Some(&snapshot));
            self.check_chunks(&snapshot)?;
            retained.push(snapshot);
        }
        assert_eq!(retained.last(), all.last());
        Ok(retained)
    }

    fn read_snapshot_before(&self, offset: u64) -> CheckResult<Option<SnapshotRecord>> {
        let query =
            Query::SnapshotAtOrBefore { workload: self.workload, offset: InputOffset(offset) };
        let ReadResult::Snapshot(snapshot) = self.replica.read(query)? else { panic!("{query:?}") };
        Ok(snapshot)
    }

    fn check_chunks(&self, snapshot: &SnapshotRecord) -> CheckResult {
        let tail = ChunkOffset(self.expected.chunks.len() as u64);
        for &offset in snapshot.chunk_offsets.iter().chain([&tail]) {
            let expected = self.expected.chunks.get(offset.0 as usize).cloned().map(Into::into);
            assert_eq!(
                self.replica.read(Query::Chunk { workload: self.workload, offset })?,
                ReadResult::Bytes(expected)
            );
        }
        Ok(())
    }
}

fn check_sequences(replica: &Replica, model: &Model) -> CheckResult {
    let first = read_to_tail(0, model.sequences.len(), |from, limit| {
        let query = Query::OutputsBySequence { from: OutputSequence(from), limit };
        let ReadResult::SequencedOutputs(batch) = replica.read(query)? else { panic!("{query:?}") };
        for (output, sequence) in batch.iter().map(Result::unwrap).zip(from..) {
            let (workload, offset) = model.sequences[sequence as usize];
            assert_eq!((output.sequence.0, output.workload.0), (sequence, workload as u32));
            assert_eq!(output.record, model.workloads[workload].get_output(offset));
            let expected = &model.workloads[workload].outputs[offset as usize];
            assert_eq!(output.commit_time_ms, expected.get_commit_time_ms());
        }
        Ok(batch.iter().count())
    })?;
    assert_eq!(replica.store.get_first_output_sequence().0, first);
    if let Some(&(workload, offset)) = model.sequences[..first as usize].last() {
        assert!(
            model.workloads[workload].outputs[offset as usize].committed_at
                < model.get_horizon_start()
        );
    }
    Ok(())
}

fn check_keys(replica: &Replica, model: &Model) -> CheckResult {
    let expiry = model.time.saturating_sub(KEY_LIFETIME);
    for (hash, record) in model.keys.iter().copied().collect::<BTreeMap<_, _>>() {
        assert_eq!(
            replica.store.find_key(hash, expiry)?,
            (record.timestamp >= expiry).then_some(record)
        );
        // This hash has the same bucket and fingerprint.
        assert_eq!(replica.store.find_key(hash ^ (1 << 40), expiry)?, None);
    }
    let mut flushed: BTreeMap<_, _> = model.keys.iter().copied().collect();
    flushed.retain(|hash, record| {
        record.timestamp >= expiry && replica.store.find_unflushed_key(*hash).is_none()
    });
    let searches = (flushed.keys().rev().flat_map(|hash| [*hash, hash ^ (1 << 40)])).map(|hash| {
        (
            hash,
            tailfold_storage::KeySearch {
                hash,
                not_before: expiry,
                after_index: Default::default(),
            },
        )
    });
    let found = replica.store.get_key_files().find_keys(searches.collect())?;
    assert_eq!(BTreeMap::from_iter(found), flushed);
    Ok(())
}
