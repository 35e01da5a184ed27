//! Times the reads of takeovers, state queries and subscriptions.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailfold_ledger::generate_record;
use tailfold_protocol::{InputOffset, OutputSequence, Timestamp, WorkloadIndex};
use tailfold_storage::{GroupStore, Query, ReadResult};

use crate::ingest::IngestSummary;

const QUERY_COUNT: usize = 500;
const MAX_CATCH_UP_COUNT: u64 = 4_000_000;

pub fn measure_reads(store: &GroupStore, history: &IngestSummary, seed: u64) -> anyhow::Result<()> {
    let mut random = SmallRng::seed_from_u64(seed);
    let workload_count = history.input_counts.len() as u32;
    measure_latency("takeover", || {
        let workload = random.random_range(0..workload_count);
        read_replay(store, WorkloadIndex(workload), history.input_counts[workload as usize])
    })?;
    for (name, workload_count) in
        [("query, any workload", workload_count), ("query, hottest workload", 1)]
    {
        measure_latency(name, || {
            let workload = WorkloadIndex(random.random_range(0..workload_count));
            let time = Timestamp(random.random_range(history.start_time.0..=history.end_time.0));
            let result = store.plan_read(Query::OffsetAtTime { workload, time }).execute()?;
            let ReadResult::Offset(offset) = result else { bail!("unexpected {result:?}") };
            read_replay(store, workload, offset.0)
        })?;
    }

    let (start, mut sequence) = (Instant::now(), 0);
    while sequence < MAX_CATCH_UP_COUNT.min(history.input_counts.iter().sum()) {
        let result = store
            .plan_read(Query::OutputsBySequence { from: OutputSequence(sequence), limit: u32::MAX })
            .execute()?;
        let ReadResult::SequencedOutputs(batch) = result else { bail!("unexpected {result:?}") };
        for output in batch.iter() {
            ensure!(
                output?.sequence.0 == sequence,
                "an output is out of order at sequence {sequence}"
            );
            sequence += 1;
        }
    }
    println!(
        "subscription catch-up: {:.0} outputs/s",
        sequence as f64 / start.elapsed().as_secs_f64()
    );
    Ok(())
}

/// `read` returns the number of inputs that it read.
fn measure_latency(
    name: &str,
    mut read: impl FnMut() -> anyhow::Result<u64>,
) -> anyhow::Result<()> {
    let (mut durations, mut max_input_count) = (Vec::<Duration>::new(), 0);
    for _ in 0..QUERY_COUNT {
        let start = Instant::now();
        max_input_count = max_input_count.max(read()?);
        durations.push(start.elapsed());
    }
    durations.sort();
    let (p50, p99) = (durations[QUERY_COUNT / 2], durations[QUERY_COUNT * 99 / 100]);
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, at most {max_input_count} inputs");
    Ok(())
}

/// Reads the snapshot and the inputs that restore the state at `end`. Returns the input count.
fn read_replay(store: &GroupStore, workload: WorkloadIndex, end: u64) -> anyhow::Result<u64> {
    let mut start = 0;
    let query = Query::SnapshotAtOrBefore { workload, offset: InputOffset(end) };
    if let ReadResult::Snapshot(Some(snapshot)) = store.plan_read(query).execute()? {
        start = snapshot.manifest.position.next_input_offset.0;
        for offset in snapshot.chunk_offsets {
            let result = store.plan_read(Query::Chunk { workload, offset }).execute()?;
            ensure!(matches!(result, ReadResult::Bytes(Some(_))), "chunk {offset} is missing");
        }
    }
    let mut offset = start;
    while offset < end {
        let query =
            Query::Inputs { workload, from: InputOffset(offset), limit: (end - offset) as u32 };
        let ReadResult::Inputs(batch) = store.plan_read(query).execute()? else {
            bail!("{query:?}")
        };
        ensure!(!batch.is_empty(), "input {offset} is missing");
        for input in batch.iter() {
            ensure!(
                input?.data == generate_record(workload.0.into(), offset),
                "input {offset} differs"
            );
            offset += 1;
        }
    }
    Ok(end - start)
}
