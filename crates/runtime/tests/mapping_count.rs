//! Counts the mappings of the process, so it needs a process of its own.

use tailfold_protocol::{DeploymentId, deployment::GuestLimits, records::InputRecord};
use tailfold_runtime::{Runtime, RuntimeConfig, Workload};

fn count_mappings() -> usize {
    std::fs::read_to_string("/proc/self/maps").unwrap().lines().count()
}

/// Emits two bytes, one from each end of its data, then overwrites the first with the input. The
/// fill makes the memory dense.
fn build_module(data_segments: &str) -> String {
    format!(
        r#"(module (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) {data_segments}
        (func (export "apply") (param i32 i64 i64)
            (call $emit (i32.const 5000) (i32.const 1))
            (call $emit (i32.const 40000) (i32.const 1))
            (memory.fill (i32.const 49152) (i32.const 1) (i32.const 8192))
            (call $read (i32.const 5000))))"#
    )
}

/// More instances than can map their data are created, and a module without data reuses the slots.
#[test]
fn instances_share_data_privately_and_return_their_mappings() {
    let runtime = Runtime::new(RuntimeConfig { cache_directory: None }).unwrap();
    let initial_count = count_mappings();
    for (data_segments, instance_count, expected) in [
        (
            r#"(data (i32.const 5000) "x") (data (i32.const 5000) "a") (data (i32.const 40000) "b")"#,
            40_000,
            *b"ab",
        ),
        (r#"(data (offset (i32.add (i32.const 4999) (i32.const 1))) "c")"#, 100, *b"c\0"),
        ("", 40_000, [0, 0]),
    ] {
        let source = build_module(data_segments);
        let program = runtime
            .load_source(source.as_bytes(), DeploymentId(1), GuestLimits::default())
            .unwrap();
        let mut workloads: Vec<_> =
            (0..instance_count).map(|_| Workload::new(&program).unwrap()).collect();
        for workload in &mut workloads {
            let input = InputRecord {
                offset: Default::default(),
                timestamp: Default::default(),
                data: b"z",
                cause: Default::default(),
            };
            let mut outputs = Vec::new();
            workload.apply_input(&input, 0, &mut outputs).unwrap();
            assert_eq!([outputs[3], outputs[7]], expected);
        }
        drop(workloads);
        assert!(count_mappings() < initial_count + 1000, "mapping_count={}", count_mappings());
    }
}
