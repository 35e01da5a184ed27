//! Times two kinds of fraud model natively, in plain Wasmtime and in the sandbox, and compares the
//! sandbox's scores with the native ones:
//! `cargo run --release -p tailfold-runtime --example measure_models`. With the argument `tables`, it
//! times shared tables instead.

mod guest;
mod tables;

use std::{hint::black_box, path::Path, process::Command};

use rustix::time::{ClockId, clock_gettime};
use tailfold_protocol::{DeploymentId, deployment::GuestLimits, records::InputRecord};
use tailfold_runtime::{Runtime, RuntimeConfig, Workload};
use wasmtime::{Engine, Linker, Module, Store};

const CASES: [&str; 3] = ["1,000 trees", "network, 1 accumulator", "network, 16 accumulators"];
const BATCH_COUNT: u64 = 41;
const CALLS_PER_BATCH: u64 = 50;

/// Returns the thread's CPU time for one of each of `calls` in its median batch. The batches alternate.
fn measure_alternately<const N: usize>(mut calls: [impl FnMut(u64); N]) -> [f64; N] {
    let read_us = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let mut times = [(); N].map(|()| Vec::new());
    for batch in 0..BATCH_COUNT {
        for (call, times) in calls.iter_mut().zip(&mut times) {
            let start = read_us();
            (0..CALLS_PER_BATCH).for_each(|index| call(batch * CALLS_PER_BATCH + index));
            times.push((read_us() - start) / CALLS_PER_BATCH as f64);
        }
    }
    times.map(|mut times| *times.select_nth_unstable_by(BATCH_COUNT as usize / 2, f64::total_cmp).1)
}

fn measure_us(call: impl FnMut(u64)) -> f64 {
    measure_alternately([call])[0]
}

fn run_command(command: &mut Command) -> Vec<u8> {
    let output = command.current_dir(env!("CARGO_MANIFEST_DIR")).output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// `source` can embed `forest_file`.
fn compile_guest(source: &str, target_feature: &str, forest_file: &Path) -> Vec<u8> {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-guests.sh");
    let toolchain = String::from_utf8(run_command(Command::new(script).arg("--print-toolchain")));
    let directory = tempfile::tempdir().unwrap();
    let module = directory.path().join("guest.wasm");
    run_command(
        Command::new(Path::new(toolchain.unwrap().trim()).join("bin/rustc"))
            .args(["--edition=2024", "--target=wasm32-unknown-unknown", "--crate-type=cdylib"])
            .args(["-Copt-level=3", "-Clto", "-Cpanic=abort", "-Cstrip=symbols"])
            .args(["-Coverflow-checks", "-Clink-arg=-zstack-size=262144"])
            .arg(format!("-Ctarget-feature={target_feature}"))
            .env("FOREST_FILE", forest_file)
            .args([&format!("examples/measure_models/{source}"), "-o"])
            .arg(&module),
    );
    std::fs::read(module).unwrap()
}

fn measure_wasmtime(module: &[u8], case: u32) -> f64 {
    let engine = Engine::default();
    let (mut linker, mut store) = (Linker::new(&engine), Store::new(&engine, ()));
    linker.func_wrap("tailfold", "emit", |_: u32, _: u32| {}).unwrap();
    let module = Module::from_binary(&engine, module).unwrap();
    let instance = linker.instantiate(&mut store, &module).unwrap();
    let apply = instance.get_typed_func::<(u32, u64, i64), ()>(&mut store, "apply").unwrap();
    measure_us(|seed| apply.call(&mut store, (case, seed, 0)).unwrap())
}

/// Also returns the bits of each score.
fn measure_sandbox(runtime: &Runtime, module: &[u8], case: u32) -> (f64, Vec<[u8; 4]>) {
    let program = runtime.load_source(module, DeploymentId(1), GuestLimits::default()).unwrap();
    let (mut workload, mut outputs, mut scores) =
        (Workload::new(&program).unwrap(), Vec::new(), Vec::new());
    let time_us = measure_us(|_| {
        let (offset, (timestamp, cause)) =
            (workload.get_position().next_input_offset, Default::default());
        let input = InputRecord { offset, timestamp, data: &[0; 2][..case as usize], cause };
        outputs.clear();
        workload.apply_input(&input, 0, &mut outputs).unwrap();
        scores.push(*outputs.last_chunk().unwrap());
    });
    (time_us, scores)
}

fn measure_cases() {
    let model = guest::generate_model();
    let runtime = Runtime::new(RuntimeConfig { cache_directory: None }).unwrap();
    let modules = ["-simd128", "+simd128"]
        .map(|feature| (feature, compile_guest("guest.rs", feature, Path::new(""))));
    for (case, name) in (0..).zip(CASES) {
        let mut expected = Vec::new();
        let native_us = measure_us(|seed| {
            expected.push(guest::compute_score(&model, black_box(case), seed).to_le_bytes());
        });
        for (feature, module) in &modules {
            let wasmtime_us = measure_wasmtime(module, case);
            let (sandbox_us, scores) = measure_sandbox(&runtime, module, case);
            assert!(
                scores == expected,
                "{name}, {feature}: the scores differ from the native ones"
            );
            println!(
                "{name}, {feature}: native {native_us:.1} µs, Wasmtime {wasmtime_us:.1} µs, \
                 sandbox {sandbox_us:.1} µs"
            );
        }
    }
}

fn main() {
    if std::env::args().nth(1).is_some_and(|argument| argument == "tables") {
        return tables::measure_tables();
    }
    // The model is a value on the stack.
    let thread = std::thread::Builder::new().stack_size(64 << 20).spawn(measure_cases);
    thread.unwrap().join().unwrap();
}
