//! Counts the mappings and the resident memory of the process, so it needs a process of its own.

use tailfold_protocol::{DeploymentId, deployment::GuestLimits, records::InputRecord};
use tailfold_runtime::{Runtime, RuntimeConfig, Workload};

fn count_mappings() -> usize {
    std::fs::read_to_string("/proc/self/maps").unwrap().lines().count()
}

fn read_anonymous_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Emits two bytes, one from each end of its data, then overwrites the first with the input. The
/// first input grows the memory, and fills enough of it to make it dense.
fn build_module(data_segments: &str, page_count: usize, added_page_count: usize) -> String {
    format!(
        r#"(module (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") {page_count}) {data_segments}
        (func (export "apply") (param i32) (param $offset i64) (param i64)
            (call $emit (i32.const 5000) (i32.const 1))
            (call $emit (i32.const 40000) (i32.const 1))
            (if (i64.eqz (local.get $offset)) (then
                (drop (memory.grow (i32.const {added_page_count})))
                (memory.fill (i32.const 49152) (i32.const 1) (i32.const 8192))))
            (call $read (i32.const 5000))))"#
    )
}

fn apply_byte(workload: &mut Workload, byte: u8) -> [u8; 2] {
    let (offset, (timestamp, cause)) =
        (workload.get_position().next_input_offset, Default::default());
    let mut outputs = Vec::new();
    let input = InputRecord { offset, timestamp, data: &[byte], cause };
    workload.apply_input(&input, 0, &mut outputs).unwrap();
    [outputs[3], outputs[7]]
}

/// More instances than can map their data are created, and a module without data reuses the slots.
#[test]
fn instances_share_data_privately_and_return_their_mappings() {
    let runtime = Runtime::new(RuntimeConfig { cache_directory: None }).unwrap();
    let initial_count = count_mappings();
    let small =
        r#"(data (i32.const 5000) "x") (data (i32.const 5000) "a") (data (i32.const 40000) "b")"#;
    let large = &format!(r#"{small} (data (i32.const 65536) "{}")"#, "m".repeat(1 << 20));
    let computed = r#"(data (offset (i32.add (i32.const 4999) (i32.const 1))) "c")"#;
    for (data_segments, page_counts, instance_count, expected) in [
        (small, (1, 0), 40_000, *b"ab"),
        (computed, (1, 0), 100, *b"c\0"),
        ("", (1, 0), 40_000, [0, 0]),
        (large, (48, 2), 100_000, *b"ab"),
        (large, (300, 0), 70_000, *b"ab"),
    ] {
        let source = build_module(data_segments, page_counts.0, page_counts.1);
        let program = runtime
            .load_source(source.as_bytes(), DeploymentId(1), GuestLimits::default())
            .unwrap();
        let initial_bytes = read_anonymous_bytes();
        let mut workloads: Vec<_> =
            (0..instance_count).map(|_| Workload::new(&program).unwrap()).collect();
        for (index, workload) in workloads.iter_mut().enumerate() {
            assert_eq!(apply_byte(workload, index as u8), expected);
        }
        for (index, workload) in workloads.iter_mut().enumerate() {
            assert_eq!(apply_byte(workload, 0), [index as u8, expected[1]]);
        }
        let instance_bytes = read_anonymous_bytes().saturating_sub(initial_bytes) / instance_count;
        assert!(instance_bytes < 64 << 10, "instance_bytes={instance_bytes}, {page_counts:?}");
        let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count").unwrap();
        let limit: usize = limit.trim().parse().unwrap();
        assert!(count_mappings() < limit - 20_000, "mapping_count={}", count_mappings());
        drop(workloads);
        assert!(count_mappings() < initial_count + 1000, "mapping_count={}", count_mappings());
    }
}
