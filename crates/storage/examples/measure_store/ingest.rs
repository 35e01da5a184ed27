//! Appends a generated history and reports the CPU time of each stage.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use rand::{Rng, RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::SmallRng};
use tailfold_guest::{Input, Outputs, Workload};
use tailfold_ledger::{Ledger, generate_record};
use tailfold_protocol::{
    ChunkOffset, DeploymentId, Digest, InputOffset, LogIndex, MonotonicTime, OutputOffset,
    OutputSequence, Timestamp, WorkloadIndex,
    machine::JobClass,
    records::{InputRecord, OutputBody, OutputRecord},
    step::{Position, SnapshotManifest, SnapshotRecord},
};
use tailfold_storage::{Checkpoint, GroupStore, KeyRecord, ManualExecutor};

use crate::{Arguments, measure_cpu};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
const INPUTS_PER_SECOND: u64 = 250_000 / 24;
const INPUTS_PER_ENTRY: usize = 16;
/// Records are generated outside the timed sections, this many at a time.
const INPUTS_PER_BATCH: usize = 1024;
/// The advance of the monotonic time after each job. It exceeds the delay between removal steps.
const JOB_INTERVAL: Duration = Duration::from_millis(10);
const SERVICE_STATE_BYTES_PER_WORKLOAD: usize = 100;

pub struct IngestSummary {
    /// By workload index.
    pub input_counts: Vec<u64>,
    pub start_time: Timestamp,
    pub end_time: Timestamp,
}

struct Payment {
    workload: WorkloadIndex,
    offset: u64,
    input: [u8; 128],
    output: Vec<u8>,
    /// Incompressible, as the runtime compresses its snapshots.
    snapshot: Option<Vec<u8>>,
    key_hash: u128,
}

#[derive(Default)]
struct CpuTimes {
    append: Duration,
    keys: Duration,
    flush: Duration,
    merge: Duration,
}

pub fn append_history(
    mut store: GroupStore,
    executor: &ManualExecutor,
    arguments: &Arguments,
) -> anyhow::Result<IngestSummary> {
    let workload_count = arguments.workloads as usize;
    let weights =
        (1..=workload_count).map(|rank| if arguments.uniform { 1.0 } else { 1.0 / rank as f64 });
    let distribution = WeightedIndex::new(weights)?;
    let mut random = SmallRng::seed_from_u64(arguments.seed);
    let mut ledgers: Vec<_> = (0..workload_count).map(|_| Ledger::default()).collect();
    let (mut input_counts, mut chunk_counts) = (vec![0; workload_count], vec![0; workload_count]);
    let (mut cpu, mut outputs) = (CpuTimes::default(), Outputs::default());
    let (mut sequence, mut time, mut now) = (0, START_TIME, MonotonicTime(0));
    while sequence < arguments.inputs {
        let mut generate_payment = || {
            let index = if random.random_bool(arguments.hot_share) {
                0
            } else {
                random.sample(&distribution)
            };
            let offset = input_counts[index];
            input_counts[index] += 1;
            let input = generate_record(index as u64, offset);
            outputs.clear();
            let result =
                ledgers[index].apply(Input { data: &input, offset, timestamp_us: 0 }, &mut outputs);
            result.map_err(|rejection| anyhow!("{rejection}"))?;
            let is_snapshot_due = (offset + 1 + index as u64 * 7919)
                .is_multiple_of(arguments.snapshot_interval.into());
            let mut snapshot = is_snapshot_due.then(|| vec![0; arguments.snapshot_bytes]);
            snapshot.iter_mut().for_each(|content| random.fill_bytes(content));
            let output = outputs.iter().flatten().copied().collect();
            Ok(Payment {
                workload: WorkloadIndex(index as u32),
                offset,
                input,
                output,
                snapshot,
                key_hash: random.random(),
            })
        };
        let payments = (0..INPUTS_PER_BATCH)
            .map(|_| generate_payment())
            .collect::<anyhow::Result<Vec<_>>>()?;
        if arguments.keys {
            measure_cpu(&mut cpu.keys, || insert_keys(&mut store, &payments, time))?;
        }
        measure_cpu(&mut cpu.append, || {
            for entry in payments.chunks(INPUTS_PER_ENTRY) {
                time = START_TIME.saturating_add(Duration::from_micros(
                    sequence * 1_000_000 / INPUTS_PER_SECOND,
                ));
                store.set_times(
                    time,
                    Timestamp(0),
                    time.saturating_sub(Duration::from_secs(86_400)),
                );
                for payment in entry {
                    append_payment(&mut store, payment, sequence, time, &mut chunk_counts);
                    sequence += 1;
                }
            }
            if store.should_seal() || sequence >= arguments.inputs {
                store.activate_version(tailfold_protocol::version::FormatVersion::LATEST);
                for workload in (0..workload_count as u32).map(WorkloadIndex) {
                    store.put_workload(workload, |state| {
                        state.extend([1; SERVICE_STATE_BYTES_PER_WORKLOAD])
                    });
                }
                store.seal(Checkpoint { index: LogIndex(sequence), ..Checkpoint::default() });
            }
        });
        while let Some((class, job)) = store.poll(now).map(|_| executor.take_job())? {
            now = now + JOB_INTERVAL;
            measure_cpu(
                if class == JobClass::Background { &mut cpu.flush } else { &mut cpu.merge },
                job,
            );
        }
    }
    ensure!(store.get_durable_index().0 == sequence, "a job failed; check the free space");
    let [append, keys, flush, merge] = [cpu.append, cpu.keys, cpu.flush, cpu.merge]
        .map(|total| total.as_nanos() as u64 / sequence);
    println!(
        "CPU ns per input: append {append}, keys {keys}, flush {flush}, merge and archive {merge}, total {}",
        append + keys + flush + merge
    );
    Ok(IngestSummary { input_counts, start_time: START_TIME, end_time: time })
}

fn insert_keys(
    store: &mut GroupStore,
    payments: &[Payment],
    timestamp: Timestamp,
) -> anyhow::Result<()> {
    for payment in payments {
        ensure!(
            store.find_key(payment.key_hash, Timestamp(0))?.is_none(),
            "found a key that was never inserted"
        );
        let payload_hash = (payment.key_hash >> 32) as u64;
        store.insert_key(
            payment.key_hash,
            KeyRecord { offset: InputOffset(payment.offset), timestamp, payload_hash },
        );
    }
    Ok(())
}

fn append_payment(
    store: &mut GroupStore,
    payment: &Payment,
    sequence: u64,
    timestamp: Timestamp,
    chunk_counts: &mut [u64],
) {
    let (workload, input_offset) = (payment.workload, InputOffset(payment.offset));
    store.append_input(
        workload,
        &InputRecord {
            offset: input_offset,
            timestamp,
            data: &payment.input,
            cause: Default::default(),
        },
    );
    let output = OutputRecord {
        is_imported: false,
        timer_id: None,
        offset: OutputOffset(payment.offset),
        input_offset,
        chain_check: Some((payment.key_hash as u32).to_le_bytes()),
        body: OutputBody::Data(&payment.output),
    };
    store.append_output(
        workload,
        OutputSequence(sequence),
        Some(timestamp.get_unsigned_millis()),
        &output,
    );
    let Some(content) = &payment.snapshot else { return };
    let chunk_offset = ChunkOffset(chunk_counts[workload.0 as usize]);
    chunk_counts[workload.0 as usize] += 1;
    store.append_chunk(workload, chunk_offset, content);
    let [chain_hash, state_digest, chunk_hash] =
        [0, 1, 2].map(|index| Digest::from_content(&content[index..][..8]));
    let next_input_offset = input_offset + 1;
    let output_tail = output.offset + 1;
    let deployment = DeploymentId(1);
    let position =
        Position { next_input_offset, output_tail, chain_hash, deployment, timer_count: 0 };
    let manifest = SnapshotManifest {
        position,
        running_deployment: deployment,
        state_digest,
        chunk_hashes: vec![chunk_hash],
    };
    let size_bytes = content.len() as u64;
    store.append_snapshot(
        workload,
        &SnapshotRecord {
            manifest,
            chunk_offsets: vec![chunk_offset],
            size_bytes,
            committed_at: timestamp,
        },
    );
}
