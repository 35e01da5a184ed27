//! Measures the resident memory of the process, so it needs a process of its own.

use tailfold_protocol::{DeploymentId, InputOffset, deployment::GuestLimits, records::InputRecord};
use tailfold_runtime::{Runtime, RuntimeConfig, Workload};

const INSTANCE_COUNT: usize = 100;
const DATA_ADDRESS: usize = 8192;

fn read_anonymous_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Each input doubles the memory, and increments and emits one byte before the constants, one
/// among them and one in the last page of the initial memory. It also emits the last constant.
fn build_module(data_bytes: usize, page_count: usize) -> String {
    let (data, last_address) = ("c".repeat(data_bytes), DATA_ADDRESS + data_bytes - 1);
    let (middle_address, heap_address) = (DATA_ADDRESS + data_bytes / 2, page_count * 65_536 - 2);
    format!(
        r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") {page_count}) (data (i32.const {DATA_ADDRESS}) "{data}")
        (func $increment (param $address i32)
            (i32.store8 (local.get $address) (i32.add (i32.load8_u (local.get $address)) (i32.const 1)))
            (call $emit (local.get $address) (i32.const 1)))
        (func (export "apply") (param i32 i64 i64)
            (drop (memory.grow (memory.size)))
            (call $increment (i32.const 0))
            (call $increment (i32.const {middle_address}))
            (call $increment (i32.const {heap_address}))
            (call $emit (i32.const {last_address}) (i32.const 1))))"#
    )
}

#[test]
fn instances_of_any_size_share_unchanged_constants_while_they_grow() {
    let runtime = Runtime::new(RuntimeConfig { cache_directory: None }).unwrap();
    // A slot, a dedicated mapping, and one that ends with its constants.
    for (data_bytes, page_count, heap_byte) in
        [(1 << 20, 20, 0), (3 << 20, 50, 0), ((4 << 20) - DATA_ADDRESS, 64, b'c')]
    {
        let source = build_module(data_bytes, page_count);
        let limits = GuestLimits { memory_bytes: 64 << 20, ..GuestLimits::default() };
        let program = runtime.load_source(source.as_bytes(), DeploymentId(1), limits).unwrap();
        let initial_bytes = read_anonymous_bytes();
        let mut workloads: Vec<_> =
            (0..INSTANCE_COUNT).map(|_| Workload::new(&program).unwrap()).collect();
        for workload in &mut workloads {
            for count in 1..=3 {
                let (offset, (timestamp, cause)) =
                    (InputOffset(count as u64 - 1), Default::default());
                let mut outputs = Vec::new();
                let input = InputRecord { offset, timestamp, data: b"", cause };
                workload.apply_input(&input, 0, &mut outputs).unwrap();
                let emitted: Vec<_> = outputs.iter().copied().skip(3).step_by(4).collect();
                assert_eq!(emitted, [count, b'c' + count, heap_byte + count, b'c']);
            }
            assert_eq!(workload.get_memory_bytes(), 8 * page_count * 65_536);
        }
        let instance_bytes = read_anonymous_bytes().saturating_sub(initial_bytes) / INSTANCE_COUNT;
        assert!(instance_bytes < data_bytes / 8, "{instance_bytes} of {data_bytes} bytes");
    }
}
