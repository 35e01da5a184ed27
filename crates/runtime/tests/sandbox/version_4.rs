//! The rules that start with sandbox version 4.

use tailfold_protocol::{deployment::MigrationVerdict, version::FormatVersion};

use crate::*;

const GUEST: &[u8] = include_bytes!("../fixtures/test-guest.wasm");

fn create_limits(sandbox_version: FormatVersion) -> GuestLimits {
    GuestLimits { memory_bytes: 8 << 20, sandbox_version, ..GuestLimits::default() }
}

/// The state is `{"ids":[A,B],"pair":[C,D]}` with four digits. An import runs `import_body` afterward.
/// `$export_set` omits `B` if it equals `A`, as after an import into a set.
fn build_array_module(import_body: &str, export: &str) -> String {
    build_module(&format!(
        r#"(data (i32.const 0) "{{\"ids\":[1,2],\"pair\":[3,4]}}")
        (func $swap (param $at i32) (local $first i32)
          (local.set $first (i32.load8_u (local.get $at)))
          (i32.store8 (local.get $at) (i32.load8_u offset=2 (local.get $at)))
          (i32.store8 offset=2 (local.get $at) (local.get $first)))
        (func $export_list (call $emit (i32.const 0) (i32.const 26)))
        (func $export_set
          (call $emit (i32.const 0)
            (select (i32.const 9) (i32.const 11) (i32.eq (i32.load8_u (i32.const 8)) (i32.load8_u (i32.const 10)))))
          (call $emit (i32.const 11) (i32.const 15)))
        (export "export_state" (func {export}))
        (func (export "import_state") (param i32) (call $read (i32.const 0)) {import_body})
        (func (export "apply") (param i32 i64 i64))"#
    ))
}

#[test]
fn another_order_is_a_loss_unless_the_array_is_a_set() {
    let (swap_ids, swap_pair) = ("(call $swap (i32.const 8))", "(call $swap (i32.const 21))");
    let swap_both = &format!("{swap_ids} {swap_pair}");
    for (version, export, import_body, expected_path) in [
        (FormatVersion::V4, "$export_list", swap_ids, Some("/ids")),
        (FormatVersion::V4, "$export_set", swap_ids, None),
        (FormatVersion::V4, "$export_set", swap_pair, Some("/pair")),
        (FormatVersion::V4, "$export_set", swap_both, Some("/pair")),
        (FormatVersion::V3, "$export_list", swap_both, None),
    ] {
        let source = build_array_module("", export);
        let expected = expected_path.map_or(MigrationVerdict::Migrated, |path| {
            MigrationVerdict::ChangedState {
                reason: format!("values are lost or changed in {path}"),
            }
        });
        // Without an import in the source, the target tells sets from lists.
        for source in [source.replace(r#"(export "import_state")"#, ""), source] {
            let limits = create_limits(version);
            let mut workload = Workload::new(&load_deployment(source, 1, limits)).unwrap();
            let target = load_deployment(build_array_module(import_body, export), 2, limits);
            assert_eq!(workload.migrate_to(&target).unwrap(), expected, "{export} {import_body}");
        }
    }
}

/// Migrates a state with the digits `a` and `b` after `input`. Its export has only `a`. `query` emits
/// `query_bytes` of `{"a":A,"b":B}` in the source, and `target_query_bytes` in the target.
fn migrate_partial_export(
    input: &str,
    query_bytes: u32,
    target_query_bytes: u32,
) -> MigrationVerdict {
    let load_module = |id, query_bytes| {
        let source = build_module(&format!(
            r#"(data (i32.const 0) "{{\"a\":0,\"b\":0}}") (global i32 (i32.const {id}))
            (func (export "apply") (param i32 i64 i64) (call $read (i32.const 0)))
            (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const {query_bytes})))
            (func (export "export_state") (call $emit (i32.const 5) (i32.const 1)))
            (func (export "import_state") (param i32) (call $read (i32.const 5)))"#
        ));
        load_deployment(source, id, create_limits(FormatVersion::V4))
    };
    let mut workload = Workload::new(&load_module(1, query_bytes)).unwrap();
    apply_data(&mut workload, input.as_bytes()).unwrap();
    workload.migrate_to(&load_module(2, target_query_bytes)).unwrap()
}

#[test]
fn a_value_that_only_the_query_shows_is_lost() {
    let loss = MigrationVerdict::ChangedState { reason: "values are lost or changed in /b".into() };
    for target_query_bytes in [13, 0] {
        assert_eq!(migrate_partial_export(r#"{"a":1,"b":2}"#, 13, target_query_bytes), loss);
        let verdict = migrate_partial_export(r#"{"a":1,"b":0}"#, 13, target_query_bytes);
        assert_eq!(verdict, MigrationVerdict::Migrated);
    }
}

/// A known issue: nothing tells such a value from a cache or from freed memory.
#[test]
#[should_panic(expected = "the omitted value is lost unnoticed")]
fn a_value_that_neither_the_export_nor_the_query_shows_is_lost() {
    let verdict = migrate_partial_export(r#"{"a":1,"b":2}"#, 0, 0);
    assert!(verdict != MigrationVerdict::Migrated, "the omitted value is lost unnoticed");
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
