//! Tests of the sandbox through its public API.

mod compile_cache;
mod constructors;
mod deltas;
mod effects;
mod examples;
mod instrumenter;
mod migration;
mod migration_check;
mod rejection;
mod sdk;
mod snapshot;
mod sparse_memory;
mod state_loss;
mod tables;
mod timers;
mod validation;
mod version_4;

use std::sync::LazyLock;

use tailfold_protocol::{
    DeploymentId, Timestamp,
    codec::decode_sequence,
    deployment::GuestLimits,
    records::{InputRecord, OutputBody},
    step::StepOutput,
};
use tailfold_runtime::{Program, Runtime, RuntimeConfig, Workload};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Runtime::new(RuntimeConfig { cache_directory: None }).unwrap());

/// Wraps `items` in a module with both imports and one page of memory.
fn build_module(items: &str) -> String {
    format!(
        r#"(module
            (import "tailfold" "read" (func $read (param i32)))
            (import "tailfold" "emit" (func $emit (param i32 i32)))
            (memory (export "memory") 1)
            {items})"#
    )
}

fn load_deployment(source: impl AsRef<[u8]>, id: u32, limits: GuestLimits) -> Program {
    let module = RUNTIME.prepare_module(source.as_ref(), &limits).unwrap();
    tailfold_module::verify_deployment(&module.bytes, &limits).unwrap();
    RUNTIME
        .load_program(&module.create_deployment(DeploymentId(id), limits), &module.bytes)
        .unwrap()
}

fn create_workload(source: impl AsRef<[u8]>) -> Workload {
    Workload::new(&load_deployment(source, 1, GuestLimits::SMALL)).unwrap()
}

/// Returns the outputs of `data`, or the reason for its rejection.
fn apply_data(workload: &mut Workload, data: &[u8]) -> Result<Vec<Vec<u8>>, String> {
    let offset = workload.get_position().next_input_offset;
    let input = InputRecord {
        offset,
        timestamp: Timestamp(offset.0 as i64 * 1000),
        data,
        cause: Default::default(),
    };
    let mut encoded = Vec::new();
    let outcome = workload.apply_input(&input, 7, &mut encoded).unwrap();
    let outputs: Vec<StepOutput<'_>> = decode_sequence(&encoded).map(Result::unwrap).collect();
    assert_eq!(outputs.len(), outcome.output_count as usize);
    assert!(outputs.iter().all(|output| output.input_index == 7));
    let convert_body = |output: &StepOutput<'_>| match output.body {
        OutputBody::Data(data) => Ok(data.to_vec()),
        OutputBody::Rejected { reason } => Err(reason.to_owned()),
    };
    let result: Result<_, _> = outputs.iter().map(convert_body).collect();
    assert_eq!(result.is_err(), outcome.is_rejected);
    result
}

fn restore_copy(workload: &mut Workload) -> Workload {
    let snapshot = workload.capture_snapshot().encode();
    Workload::restore(workload.get_program(), &snapshot.manifest, &snapshot.chunks).unwrap()
}
