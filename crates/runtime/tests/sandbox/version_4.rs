//! The rules that start with sandbox version 4.

use tailfold_protocol::{deployment::MigrationVerdict, version::FormatVersion};

use crate::*;

const GUEST: &[u8] = include_bytes!("../fixtures/test-guest.wasm");

fn create_limits(sandbox_version: FormatVersion) -> GuestLimits {
    GuestLimits { memory_bytes: 8 << 20, sandbox_version, ..GuestLimits::default() }
}

#[test]
fn a_vector_above_half_of_the_memory_limit_can_be_imported() {
    // Exports 400,000 empty strings. They need 4.6 MiB, and 12 MiB while their vector doubles.
    let source = build_module(
        r#"(data (i32.const 0) "{\"payments\":{},\"totals\":{},\"notes\":[\"\",\"\"]}")
        (func (export "export_state") (local $count i32)
          (call $emit (i32.const 0) (i32.const 38))
          (loop $next
            (call $emit (i32.const 38) (i32.const 3))
            (br_if $next (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 400000))))
          (call $emit (i32.const 41) (i32.const 2)))
        (func (export "apply") (param i32 i64 i64))"#,
    );
    for (version, expects_success) in [(FormatVersion::V3, false), (FormatVersion::V4, true)] {
        let limits = GuestLimits { memory_bytes: 5 << 20, ..create_limits(version) };
        let mut workload = Workload::new(&load_deployment(&source, 1, limits)).unwrap();
        let verdict = workload.migrate_to(&load_deployment(GUEST, 2, limits)).unwrap();
        assert_eq!(verdict == MigrationVerdict::Migrated, expects_success, "{verdict:?}");
    }
}

#[test]
fn a_deliberate_reason_is_no_exceeded_memory_limit() {
    for (version, expected) in [
        (FormatVersion::V3, "memory limit exceeded"),
        (FormatVersion::V4, "tailfold:out-of-memory"),
    ] {
        let mut workload =
            Workload::new(&load_deployment(GUEST, 1, create_limits(version))).unwrap();
        let reason =
            apply_data(&mut workload, br#"{"reject":"tailfold:out-of-memory"}"#).unwrap_err();
        assert!(reason.starts_with(expected), "{reason}");
    }
}

#[test]
fn a_guest_that_reaches_its_own_maximum_reports_an_exceeded_limit() {
    let source = build_module(
        r#"(data (i32.const 0) "tailfold:abort:tailfold:out-of-memory")
        (func (export "apply") (param $length i32) (param i64 i64)
          (if (local.get $length) (then (drop (memory.grow (i32.const 65536)))))
          (call $emit (i32.const 0) (i32.const 37))
          unreachable)"#,
    );
    let source = source.replace(r#"(export "memory") 1)"#, r#"(export "memory") 1 2)"#);
    let program = load_deployment(source, 1, create_limits(FormatVersion::V4));
    let mut workload = Workload::new(&program).unwrap();
    let reasons = [&b"grow"[..], b""].map(|data| apply_data(&mut workload, data).unwrap_err());
    assert_eq!(reasons, ["memory limit exceeded: limit_bytes=65536", "tailfold:out-of-memory"]);
}
