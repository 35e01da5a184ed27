//! The compiled example guests in the sandbox.

use serde_json::Value;
use tailfold_example_modules::{COUNTER, FRAUD_SCORER, LEDGER};
use tailfold_guest::{Input, Outputs, Workload as _};
use tailfold_ledger::{Ledger, Payment, generate_record};
use tailfold_protocol::deployment::MigrationVerdict;

use crate::*;

#[test]
fn compiled_ledger_matches_the_native_ledger() {
    let (mut workload, mut ledger) = (create_workload(LEDGER), Ledger::default());
    for offset in 0..2000 {
        let data = match offset % 7 {
            0 => serde_json::to_vec(&Payment::generate(5, offset)).unwrap(),
            1 if offset % 5 == 0 => generate_record(5, offset)[..60].to_vec(),
            2 if offset % 5 == 0 => b"{\"type\": 3}".to_vec(),
            _ => generate_record(5, offset).to_vec(),
        };
        let mut outputs = Outputs::default();
        let expected =
            match ledger.apply(Input { data: &data, offset, timestamp_us: 0 }, &mut outputs) {
                Ok(()) => Ok(outputs.iter().map(<[u8]>::to_vec).collect()),
                Err(rejection) => Err(rejection.to_string()),
            };
        assert_eq!(apply_data(&mut workload, &data), expected, "offset={offset}");
    }
    let state: Value = serde_json::from_slice(&workload.run_query(b"").unwrap()).unwrap();
    assert_eq!(state["balances"]["merchant"], ledger.get_balances().merchant);
}

#[test]
fn queries_restores_and_threads_do_not_change_the_history() {
    let mut reference = create_workload(FRAUD_SCORER);
    let mut workload = Workload::new(reference.get_program()).unwrap();
    for index in 0..600 {
        let data = format!(r#"{{"card": "c{}", "amount": {}}}"#, index * index % 401, index * 37);
        let expected = apply_data(&mut reference, data.as_bytes()).unwrap();
        let actual = std::thread::scope(|scope| {
            scope.spawn(|| apply_data(&mut workload, data.as_bytes())).join().unwrap()
        });
        assert_eq!(actual, Ok(expected));
        match index % 50 {
            7 => assert!(workload.run_query(b"").unwrap().starts_with(b"{\"payment_count\"")),
            31 => workload = restore_copy(&mut workload),
            _ => {}
        }
    }
    assert_eq!(workload.get_position(), reference.get_position());
    assert_eq!(workload.compute_state_digest(), reference.compute_state_digest());
}

#[test]
fn sdk_state_survives_an_upgrade() {
    let record_start = r#"{"card": "c", "amount": "#;
    for (module, inputs) in [
        (LEDGER, (0..40).map(|offset| generate_record(1, offset).to_vec()).collect::<Vec<_>>()),
        (FRAUD_SCORER, (0..40).map(|index| format!("{record_start}{index}}}").into()).collect()),
    ] {
        let mut workload = create_workload(module);
        for input in inputs {
            apply_data(&mut workload, &input).unwrap();
        }
        let expected = workload.run_query(b"").unwrap();
        // An equal-length edit of a message makes a different module with the same behaviour.
        let mut upgraded = module.to_vec();
        let index = upgraded.windows(10).position(|text| text == b"no message").unwrap();
        upgraded[index] = b'N';
        let verdict = workload.migrate_to(&load_deployment(upgraded, 2, GuestLimits::SMALL));
        assert_eq!(verdict.unwrap(), MigrationVerdict::Migrated);
        assert_eq!(
            String::from_utf8(workload.run_query(b"").unwrap()),
            String::from_utf8(expected)
        );
    }
}

#[test]
fn c_guest_counts_accepted_inputs() {
    let mut workload = create_workload(COUNTER);
    assert_eq!(apply_data(&mut workload, b""), Err("the input is empty".into()));
    assert_eq!(
        apply_data(&mut workload, b"abc").unwrap(),
        [br#"{"input_count":1,"byte_count":3}"#]
    );
}

#[test]
fn holds_40000_instances() {
    let program = load_deployment(COUNTER, 1, GuestLimits::SMALL);
    let mut workloads: Vec<_> = (0..40_000).map(|_| Workload::new(&program).unwrap()).collect();
    for workload in &mut workloads {
        assert_eq!(apply_data(workload, b"a").unwrap(), [br#"{"input_count":1,"byte_count":1}"#]);
    }
}
