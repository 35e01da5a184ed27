//! Times the fold loop on one thread: `cargo bench -p tailfold-runtime [-- CASE]`.
//!
//! Times are thread CPU time and include the chain hash and the encoding of outputs.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tailfold_example_modules::{FRAUD_SCORER, LEDGER};
use tailfold_ledger::{Payment, generate_record};
use tailfold_protocol::{DeploymentId, Timestamp, deployment::GuestLimits, records::InputRecord};
use tailfold_runtime::{InputOutcome, Program, Runtime, RuntimeConfig, Workload};

/// Each input adds 1 MiB of state, half of it random. An empty input writes one word and traps.
const GROWING_MODULE: &[u8] = br#"(module (memory (export "memory") 1)
    (global $random (mut i64) (i64.const 1))
    (func (export "apply") (param $length i32) (param i64 i64) (local $address i32)
        (if (i32.eqz (local.get $length)) (then (i32.store (i32.const 0) (i32.const 1)) unreachable))
        (local.set $address (i32.shl (memory.grow (i32.const 16)) (i32.const 16)))
        (loop
            (global.set $random (i64.add (i64.mul (global.get $random) (i64.const 6364136223846793005)) (i64.const 1)))
            (i64.store (local.get $address) (i64.shr_u (global.get $random) (i64.const 32)))
            (local.set $address (i32.add (local.get $address) (i32.const 8)))
            (br_if 0 (i32.lt_u (local.get $address) (i32.shl (memory.size) (i32.const 16)))))))"#;

/// Walks 1,000 trees of depth 8 in 4 MB of constants, and changes one word of its state. The first
/// input fills `state_bytes`.
fn build_forest(state_bytes: usize) -> String {
    const FOREST_BYTES: usize = 1000 * 4096;
    let mut random = 1u64;
    let forest: String = (0..FOREST_BYTES)
        .map(|_| {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
            char::from(b'a' + (random >> 60) as u8)
        })
        .collect();
    let page_count = (FOREST_BYTES + state_bytes).div_ceil(65_536);
    format!(
        r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") {page_count}) (data (i32.const 0) "{forest}")
        (func (export "apply") (param i32) (param $offset i64) (param i64)
            (local $tree i32) (local $node i32) (local $hash i32)
            (if (i64.eqz (local.get $offset))
                (then (memory.fill (i32.const {FOREST_BYTES}) (i32.const 1) (i32.const {state_bytes}))))
            (loop $trees
                (local.set $hash (i32.mul (i32.add (local.get $tree) (i32.wrap_i64 (local.get $offset))) (i32.const 0x9e3779b1)))
                (local.set $node (i32.const 1))
                (loop $levels
                    (local.set $hash (i32.mul (i32.const 0x9e3779b1) (i32.xor (local.get $hash)
                        (i32.load (i32.add (local.get $tree) (i32.shl (local.get $node) (i32.const 3)))))))
                    (local.set $node (i32.add (i32.shl (local.get $node) (i32.const 1)) (i32.shr_u (local.get $hash) (i32.const 31))))
                    (br_if $levels (i32.lt_u (local.get $node) (i32.const 512))))
                (local.set $tree (i32.add (local.get $tree) (i32.const 4096)))
                (br_if $trees (i32.lt_u (local.get $tree) (i32.const {FOREST_BYTES}))))
            (i32.store8 offset={FOREST_BYTES} (i32.rem_u (local.get $hash) (i32.const {state_bytes})) (local.get $node))
            (call $emit (i32.const {FOREST_BYTES}) (i32.const 4))))"#
    )
}

fn measure_cpu<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    (operation(), read_clock() - start)
}

/// Counts a shared page once.
fn read_resident_bytes() -> usize {
    let statistics = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let mut words = statistics.split_whitespace().skip_while(|word| *word != "Pss:");
    words.nth(1).unwrap().parse::<usize>().unwrap() << 10
}

fn apply_data(workload: &mut Workload, data: &[u8], outputs: &mut Vec<u8>) -> InputOutcome {
    let offset = workload.get_position().next_input_offset;
    let input = InputRecord {
        offset,
        timestamp: Timestamp(offset.0 as i64 * 100_000),
        data,
        cause: Default::default(),
    };
    outputs.clear();
    workload.apply_input(&input, 0, outputs).unwrap()
}

type Encoder = fn(u64) -> Vec<u8>;

/// Folds inputs over `instance_count` workloads, chosen by Zipf(1.0) or uniformly.
fn time_fold(
    name: &str,
    program: &Program,
    encode_input: Encoder,
    instance_count: usize,
    is_zipf: bool,
) {
    let input_count: u32 = if name.starts_with("forest") { 20_000 } else { 1_000_000 };
    let mut outputs = Vec::new();
    let (initial_bytes, first_input) = (read_resident_bytes(), encode_input(0));
    let (mut workloads, creation_time) = measure_cpu(|| {
        let create_workload = |_| {
            let mut workload = Workload::new(program).unwrap();
            apply_data(&mut workload, &first_input, &mut outputs);
            workload
        };
        (0..instance_count).map(create_workload).collect::<Vec<_>>()
    });
    let instance_bytes = read_resident_bytes().saturating_sub(initial_bytes) / instance_count;

    let (mut random, mut offsets) = (1u64, vec![0; instance_count]);
    let inputs: Vec<_> = (0..input_count)
        .map(|_| {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
            let (fraction, count) = (random as f64 / u64::MAX as f64, instance_count as f64);
            let rank = if is_zipf { (count + 1.0).powf(fraction) - 1.0 } else { count * fraction };
            let index = rank as usize % instance_count;
            offsets[index] += 1;
            (index, encode_input(offsets[index]))
        })
        .collect();
    let (gas, duration) = measure_cpu(|| {
        let apply_input = |(index, data): &(usize, Vec<u8>)| {
            let outcome = apply_data(&mut workloads[*index], data, &mut outputs);
            assert_eq!(
                (outcome.output_count, outcome.is_rejected),
                (1, name.starts_with("poison"))
            );
            outcome.gas_used
        };
        inputs.iter().map(apply_input).sum::<u64>()
    });
    let estimate: Duration =
        workloads.iter().map(|workload| workload.get_replay_cost().estimate_duration()).sum();
    print!(
        "{name}: {:.2?} and {} gas per input",
        duration / input_count,
        gas / u64::from(input_count)
    );
    if instance_count == 1 {
        println!(" (estimate {:.2?})", estimate / input_count);
    } else {
        println!(
            "; {:.1?} and {instance_bytes} bytes per instance",
            creation_time / instance_count as u32
        );
    }
}

fn time_snapshot(name: &str, workload: &mut Workload, repeat_count: u32) {
    let (mut durations, mut size_bytes) = ([Duration::ZERO; 4], 0);
    for _ in 0..repeat_count {
        let (captured, capture) = measure_cpu(|| workload.capture_snapshot());
        let (snapshot, encoding) = measure_cpu(|| captured.encode());
        let (restored, restore) = measure_cpu(|| {
            Workload::restore(workload.get_program(), &snapshot.manifest, &snapshot.chunks)
        });
        let mut restored = restored.unwrap();
        let (outcome, rejection) = measure_cpu(|| apply_data(&mut restored, b"", &mut Vec::new()));
        assert!(outcome.is_rejected);
        for (total, duration) in durations.iter_mut().zip([capture, encoding, restore, rejection]) {
            *total += duration / repeat_count;
        }
        size_bytes = snapshot.chunks.iter().map(|chunk| chunk.len()).sum();
    }
    let [capture, encoding, restore, rejection] = durations;
    println!(
        "{name}: {size_bytes} bytes, capture {capture:.1?}, encode {encoding:.1?}, restore {restore:.1?} \
         (estimate {:.1?}), rejection {rejection:.1?}",
        workload.estimate_snapshot_duration()
    );
}

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let is_selected = |name: &str| filter.as_ref().is_none_or(|filter| name.contains(filter));
    let runtime = Runtime::new(RuntimeConfig { cache_directory: None }).unwrap();
    let load_source =
        |source| runtime.load_source(source, DeploymentId(1), GuestLimits::default()).unwrap();
    let (ledger, compile_time) = measure_cpu(|| load_source(LEDGER));
    println!("instrument and compile the ledger: {compile_time:.0?}");
    // It erases neither its stack nor freed memory.
    let released_ledger = load_source(include_bytes!("../tests/fixtures/0.1.0/ledger.wasm"));
    let scorer = load_source(FRAUD_SCORER);

    let binary: Encoder = |offset| generate_record(1, offset).to_vec();
    let json: Encoder = |offset| serde_json::to_vec(&Payment::generate(1, offset)).unwrap();
    let card: Encoder = |offset| {
        format!(r#"{{"card":"tok_{}","amount":{}}}"#, offset * 7 % 200, offset % 9000).into()
    };
    let cases: [(&str, &Program, Encoder, usize, bool); 13] = [
        ("binary replay, SDK 0.1", &released_ledger, binary, 1, false),
        ("json replay, SDK 0.1", &released_ledger, json, 1, false),
        ("poison, SDK 0.1", &released_ledger, |_| b"not json".to_vec(), 1, false),
        ("binary zipf 40k, SDK 0.1", &released_ledger, binary, 40_000, true),
        ("binary replay", &ledger, binary, 1, false),
        ("json replay", &ledger, json, 1, false),
        ("fraud replay", &scorer, card, 1, false),
        ("poison", &ledger, |_| b"not json".to_vec(), 1, false),
        ("binary zipf 40k", &ledger, binary, 40_000, true),
        ("binary uniform 40k", &ledger, binary, 40_000, false),
        ("json zipf 40k", &ledger, json, 40_000, true),
        ("fraud zipf 40k", &scorer, card, 40_000, true),
        ("binary zipf 400k", &ledger, binary, 400_000, true),
    ];
    for (name, program, encode_input, instance_count, is_zipf) in cases {
        if is_selected(name) {
            time_fold(name, program, encode_input, instance_count, is_zipf);
        }
    }
    for state_bytes in [1000, 100_000, 1_000_000] {
        let name = format!("forest uniform 1k, state_bytes={state_bytes}");
        if is_selected(&name) {
            let source = build_forest(state_bytes);
            let program =
                runtime.load_source(source.as_bytes(), DeploymentId(1), GuestLimits::default());
            time_fold(&name, &program.unwrap(), |_| Vec::new(), 1000, false);
        }
    }
    let growing = load_source(GROWING_MODULE);
    for (name, program, input_count, repeat_count) in [
        ("snapshot ledger", &ledger, 1000, 1000),
        ("snapshot 1 MiB", &growing, 1, 100),
        ("snapshot 100 MiB", &growing, 100, 3),
    ] {
        if is_selected(name) {
            let mut workload = Workload::new(program).unwrap();
            for offset in 0..input_count {
                assert!(!apply_data(&mut workload, &binary(offset), &mut Vec::new()).is_rejected);
            }
            time_snapshot(name, &mut workload, repeat_count);
        }
    }
}
