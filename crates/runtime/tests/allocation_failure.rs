//! Lowers the address space limit, so it needs a process of its own.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailfold_protocol::{DeploymentId, deployment::GuestLimits, records::InputRecord};
use tailfold_runtime::{Runtime, RuntimeConfig, RuntimeError, Workload};

const GROWING_MODULE: &[u8] = br#"(module (memory (export "memory") 1)
    (func (export "apply") (param i32 i64 i64) (drop (memory.grow (i32.const 30000)))))"#;

#[test]
fn reports_a_failed_allocation_as_a_node_error() {
    let runtime = Runtime::new(RuntimeConfig { cache_directory: None }).unwrap();
    let limits = GuestLimits { memory_bytes: 2 << 30, ..Default::default() };
    let program = runtime.load_source(GROWING_MODULE, DeploymentId(1), limits).unwrap();
    let input = InputRecord {
        offset: Default::default(),
        timestamp: Default::default(),
        data: b"",
        cause: Default::default(),
    };
    let apply_input = || Workload::new(&program).unwrap().apply_input(&input, 0, &mut Vec::new());

    // The first call maps the thread's guest stack.
    assert!(!apply_input().unwrap().is_rejected);
    let original = getrlimit(Resource::As);
    setrlimit(Resource::As, Rlimit { current: Some(1 << 30), ..original }).unwrap();
    let result = apply_input();
    setrlimit(Resource::As, original).unwrap();
    assert!(
        matches!(&result, Err(RuntimeError::Host(message)) if message.contains("cannot allocate")),
        "{result:?}"
    );
    assert!(!apply_input().unwrap().is_rejected);
}
