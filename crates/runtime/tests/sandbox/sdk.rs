//! A guest that uses the SDK: its limits, its migrations and what it reveals.

use tailfold_example_modules::{FRAUD_SCORER, LEDGER};
use tailfold_protocol::{deployment::MigrationVerdict, version::FormatVersion};

use crate::*;

const GUEST: &[u8] = include_bytes!("../fixtures/test-guest.wasm");
pub const RELEASED_LEDGER: &[u8] = include_bytes!("../fixtures/0.1.0/ledger.wasm");
const RELEASED_FRAUD_SCORER: &[u8] = include_bytes!("../fixtures/0.1.0/fraud-scorer.wasm");
const CARD: &str = "4929173355208841";

fn create_limits(memory_bytes: u64) -> GuestLimits {
    GuestLimits { memory_bytes, sandbox_version: FormatVersion::V2, ..GuestLimits::default() }
}

fn start_guest(limits: GuestLimits) -> Workload {
    Workload::new(&load_deployment(GUEST, 1, limits)).unwrap()
}

/// Migrates to a module that differs in one letter of a message.
fn upgrade_guest(workload: &mut Workload) {
    let mut module = GUEST.to_vec();
    let index = module.windows(10).position(|text| text == b"no message").unwrap();
    module[index] = b'N';
    let program = load_deployment(module, 2, workload.get_program().get_deployment().limits);
    assert_eq!(workload.migrate_to(&program).unwrap(), MigrationVerdict::Migrated);
}

fn query_state(workload: &mut Workload) -> serde_json::Value {
    serde_json::from_slice(&workload.run_query(b"").unwrap()).unwrap()
}

/// An allocator overwrites the start of a freed block, so half of the number counts.
fn has_card_in_snapshot(workload: &mut Workload) -> bool {
    workload.capture_snapshot().encode().chunks.iter().any(|chunk| {
        let frame_start = chunk.windows(4).position(|bytes| bytes == [0x28, 0xb5, 0x2f, 0xfd]);
        let pages = frame_start.map(|start| zstd::decode_all(&chunk[start..]).unwrap());
        pages.unwrap_or_default().windows(8).any(|bytes| bytes == &CARD.as_bytes()[8..])
    })
}

#[test]
fn a_collection_that_fills_the_memory_can_be_queried_and_upgraded() {
    for (command, field) in [("add_payments", "payments"), ("add_totals", "totals")] {
        let (mut workload, input) =
            (start_guest(create_limits(8 << 20)), format!(r#"{{"{command}":100}}"#));
        let (input_count, reason) = (0..)
            .find_map(|index| Some((index, apply_data(&mut workload, input.as_bytes()).err()?)))
            .unwrap();
        assert_eq!(reason, "memory limit exceeded: limit_bytes=8388608");
        let state = query_state(&mut workload);
        assert_eq!(state[field].as_object().unwrap().len(), 100 * input_count);
        assert!(input_count > 500, "input_count={input_count}");
        upgrade_guest(&mut workload);
        assert!(query_state(&mut restore_copy(&mut workload)) == state);
    }
}

#[test]
fn exhausted_memory_and_stack_are_exceeded_limits() {
    let mut workload = start_guest(create_limits(8 << 20));
    for (input, expected) in [
        (r#"{"allocate":9000000}"#, "memory limit exceeded"),
        (r#"{"allocate":2147483647}"#, "memory limit exceeded"),
        (r#"{"allocate":4000000000}"#, "memory limit exceeded"),
        (r#"{"recurse":100}"#, "stack limit exceeded"),
    ] {
        let reason = apply_data(&mut workload, input.as_bytes()).unwrap_err();
        assert!(reason.starts_with(expected), "{input}: {reason}");
    }
}

#[test]
fn a_snapshot_has_only_the_input_bytes_that_the_guest_keeps() {
    let mut workload = start_guest(create_limits(8 << 20));
    for padding_bytes in [0, 20, 1000] {
        let input = format!(r#"{{"echo":"{}{CARD}"}}"#, "x".repeat(padding_bytes));
        apply_data(&mut workload, input.as_bytes()).unwrap();
        assert!(!has_card_in_snapshot(&mut workload), "padding_bytes={padding_bytes}");
    }
    apply_data(&mut workload, format!(r#"{{"keep":"{CARD}"}}"#).as_bytes()).unwrap();
    upgrade_guest(&mut workload);
    assert!(has_card_in_snapshot(&mut workload));
    apply_data(&mut workload, br#""forget""#).unwrap();
    assert!(!has_card_in_snapshot(&mut workload));
}

#[test]
fn a_reason_has_no_input_value_unless_the_guest_wrote_it() {
    let mut workload = start_guest(create_limits(8 << 20));
    for (input, expected) in [
        (r#"{"recurse":"CARD"}"#, "invalid type: string, expected u32 at line 1 column 29"),
        (r#"{"recurse":"x, expected CARD"}"#, "invalid type: string, expected u32"),
        (r#"{"recurse":CARD}"#, "invalid value: integer, expected u32"),
        (r#"{"CARD":1}"#, "unknown variant, expected one of `add_payments`"),
        (r#"{"panic":"CARD"}"#, ": the card [redacted]"),
        (r#"{"unwrap":"CARD"}"#, "on an `Err` value [redacted]"),
        (r#"{"fail":"CARD"}"#, "[redacted]"),
    ] {
        let reason = apply_data(&mut workload, input.replace("CARD", CARD).as_bytes()).unwrap_err();
        assert!(reason.contains(expected) && !reason.contains(&CARD[..4]), "{input}: {reason}");
        assert!(workload.get_fault_detail().unwrap().contains(CARD));
    }
    let mut workload =
        start_guest(GuestLimits { output_bytes_per_input: 1, ..create_limits(8 << 20) });
    for (input, expected) in [
        (r#""expect""#, ": the balance overflowed"),
        (r#"{"reject":"short by 12"}"#, "short by 12"),
        (r#"{"reject":"panicked: no"}"#, "rejected: panicked: no"),
        ("{", "EOF while parsing an object at line 1 column 1"),
    ] {
        let reason = apply_data(&mut workload, input.as_bytes()).unwrap_err();
        assert!(reason.ends_with(expected), "{input}: {reason}");
    }
}

#[test]
fn a_state_moves_from_a_released_module_and_back() {
    let create_payment = |index| format!(r#"{{"card": "c{index}", "amount": 1024}}"#).into();
    let create_record = |offset| tailfold_ledger::generate_record(1, offset).to_vec();
    for (released, current, inputs) in [
        (RELEASED_LEDGER, LEDGER, (0..40).map(create_record).collect::<Vec<_>>()),
        (RELEASED_FRAUD_SCORER, FRAUD_SCORER, (0..40).map(create_payment).collect()),
    ] {
        let mut workload = create_workload(released);
        inputs.iter().for_each(|input| drop(apply_data(&mut workload, input).unwrap()));
        let expected = workload.export_state().unwrap().map(String::from_utf8);
        for (id, module) in [(2, current), (3, released)] {
            let verdict = workload.migrate_to(&load_deployment(module, id, create_limits(8 << 20)));
            assert_eq!(verdict.unwrap(), MigrationVerdict::Migrated);
            assert_eq!(workload.export_state().unwrap().map(String::from_utf8), expected);
        }
    }
}
