//! The check of each migration for lost values.

use tailfold_example_modules::LEDGER;
use tailfold_protocol::{
    deployment::{Deployment, MigrationVerdict},
    version::FormatVersion,
};

use crate::*;

const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::SMALL };
const EXPORT_STATE: &str = r#"(export "export_state")"#;

/// Builds a module whose state is `initial`, with its start overwritten by each input and import.
fn build_buffer_module(initial: &str) -> String {
    let length = initial.len();
    format!(
        r#"(module
        (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
        (memory (export "memory") 1) (data (i32.const 0) {initial:?})
        (func (export "apply") (param i32 i64 i64) (call $read (i32.const 0))
          (if (i32.eqz (local.get 0)) (then (call $set_timer (i64.const 1) (i64.const 1000000)))))
        (func (export "handle_timer") (param i64 i64 i64))
        (func {EXPORT_STATE} (call $emit (i32.const 0) (i32.const {length})))
        (func (export "import_state") (param i32) (call $read (i32.const 0))))"#
    )
}

/// Builds a module that exports `state` whatever it has imported.
fn build_constant_module(state: &str) -> String {
    build_buffer_module(state).replace("(param i32) (call $read (i32.const 0))", "(param i32)")
}

fn start_workload(source: impl AsRef<[u8]>, input: &[u8]) -> Workload {
    let mut workload = Workload::new(&load_deployment(source, 1, LIMITS)).unwrap();
    apply_data(&mut workload, input).unwrap();
    workload
}

/// Returns the reason for which the workload would pause in a rollback to `target`.
fn find_loss(source: &str, input: &str, target: &str) -> Option<String> {
    let mut workload = start_workload(source, input.as_bytes());
    let module = RUNTIME.prepare_module(target.as_bytes(), &LIMITS).unwrap();
    let deployment =
        Deployment { is_rollback: true, ..module.create_deployment(DeploymentId(2), LIMITS) };
    match workload.migrate_to(&RUNTIME.load_program(&deployment, &module.bytes).unwrap()).unwrap() {
        MigrationVerdict::Migrated => None,
        MigrationVerdict::ChangedState { reason } => Some(reason),
        MigrationVerdict::Failed { reason } => panic!("the migration failed: {reason}"),
    }
}

#[test]
fn a_binary_state_keeps_its_bytes_except_an_initial_suffix_in_a_rollback() {
    let (narrow, wide) = (build_buffer_module("a"), build_buffer_module("a-"));
    assert_eq!(find_loss(&narrow, "x", &wide), None);
    assert_eq!(find_loss(&wide, "x", &narrow), None);
    let verdict = start_workload(&wide, b"x").migrate_to(&load_deployment(&narrow, 2, LIMITS));
    assert!(matches!(verdict.unwrap(), MigrationVerdict::ChangedState { .. }));
    let expected = "values are lost or changed in the exported state";
    assert_eq!(find_loss(&wide, "xy", &narrow).as_deref(), Some(expected));
    assert_eq!(find_loss(&narrow, "x", &build_constant_module("b")).as_deref(), Some(expected));
}

#[test]
fn a_json_state_loses_a_field_unless_it_has_its_initial_value() {
    let source = build_constant_module(r#"{"sum":0,"limit":5,"cards":{        }}"#);
    let target = build_constant_module(r#"{"cards":{},"sum":7}"#);
    for (state, expected_paths) in [
        (r#"{"sum":7,"limit":5"#, None),
        (r#"{"sum":7,"limit":0"#, Some("/limit")),
        (r#"{"sum":8,"limit":5,"cards":{"4111":0"#, Some("/cards, /sum")),
    ] {
        let expected = expected_paths.map(|paths| format!("values are lost or changed in {paths}"));
        assert_eq!(find_loss(&source, state, &target), expected, "state={state}");
    }
}

#[test]
fn pending_timers_need_a_handler_and_a_state_needs_an_export() {
    let source = build_buffer_module("a");
    let without_handler =
        source.replace(r#"(export "handle_timer")"#, "").replace("(call $set_timer", "(call $drop");
    let without_handler = without_handler
        .replace(r#"(import "tailfold" "set_timer" (func $set_timer (param i64 i64)))"#, "")
        .replace("(memory", "(func $drop (param i64 i64)) (memory");
    assert_eq!(find_loss(&source, "x", &without_handler), None);
    assert!(find_loss(&source, "", &without_handler).unwrap().starts_with("1 timers are pending"));
    let reason = find_loss(&source, "x", &source.replace(EXPORT_STATE, "")).unwrap();
    assert!(reason.ends_with("does not export `export_state`"), "{reason}");
}

#[test]
fn only_the_rules_of_version_3_without_an_allowance_report_a_loss() {
    let module = RUNTIME.prepare_module(build_buffer_module("a").as_bytes(), &LIMITS).unwrap();
    for (sandbox_version, allows_state_change, expects_loss) in [
        (FormatVersion::V2, false, false),
        (FormatVersion::V3, true, false),
        (FormatVersion::V3, false, true),
    ] {
        let limits = GuestLimits { sandbox_version, ..LIMITS };
        let deployment =
            Deployment { allows_state_change, ..module.create_deployment(DeploymentId(2), limits) };
        let target = RUNTIME.load_program(&deployment, &module.bytes).unwrap();
        let verdict = start_workload(build_buffer_module("a-"), b"xy").migrate_to(&target).unwrap();
        assert_eq!(matches!(verdict, MigrationVerdict::ChangedState { .. }), expects_loss);
    }
}

#[test]
fn the_check_accepts_a_released_module_and_changes_no_history() {
    let released = include_bytes!("../fixtures/0.1.0/ledger.wasm").as_slice();
    for (source, target) in [(released, LEDGER), (LEDGER, released)] {
        let mut checked = start_workload(source, &tailfold_ledger::generate_record(1, 0));
        let (mut replayed, target) =
            (restore_copy(&mut checked), load_deployment(target, 2, LIMITS));
        assert_eq!(checked.migrate_to(&target).unwrap(), MigrationVerdict::Migrated);
        assert_eq!(replayed.replay_migration(&target).unwrap(), MigrationVerdict::Migrated);
        assert_eq!(checked.get_position(), replayed.get_position());
        assert_eq!(checked.compute_state_digest(), replayed.compute_state_digest());
    }
}

#[test]
fn the_check_costs_less_gas_than_the_migration() {
    let source = include_bytes!("../fixtures/test-guest.wasm");
    let mut upgraded = source.to_vec();
    upgraded[source.windows(10).position(|text| text == b"no message").unwrap()] = b'N';
    let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
    let target = load_deployment(upgraded, 2, limits);
    for total_count in [100, 100_000] {
        let mut workload = Workload::new(&load_deployment(source, 1, limits)).unwrap();
        apply_data(&mut workload, format!(r#"{{"add_totals":{total_count}}}"#).as_bytes()).unwrap();
        let (mut checked, mut replayed) =
            (restore_copy(&mut workload), restore_copy(&mut workload));
        assert_eq!(checked.migrate_to(&target).unwrap(), MigrationVerdict::Migrated);
        replayed.replay_migration(&target).unwrap();
        let [checked_gas, gas] = [checked, replayed].map(|copy| copy.get_replay_cost().gas);
        assert!((gas + 1..2 * gas).contains(&checked_gas), "checked_gas={checked_gas}, gas={gas}");
    }
}
