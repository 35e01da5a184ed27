//! Lookups and raw tables.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_module::{ValidationError, verify_deployment};
use tailfold_protocol::{
    Timestamp,
    codec::decode_sequence,
    deployment::GuestLimits,
    effect::{EncodedCause, InputMarks},
    fault::{FaultAction, FaultKind},
    records::{InputRecord, OutputBody},
    step::StepOutput,
    version::FormatVersion,
};
use tailfold_runtime::{
    MissingTableData, RuntimeError, TableAccess, TableBinding, TableSource, Workload,
};
use tailfold_table::{RowSet, Table, TableStore, build_raw, build_rows};

use crate::{RUNTIME, apply_data, load_deployment};

const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V5, ..GuestLimits::SMALL };

const IMPORTS: &str = r#"
    (import "tailfold" "read" (func $read (param i32)))
    (import "tailfold" "emit" (func $emit (param i32 i32)))
    (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
    (import "tailfold" "lookup" (func $lookup (param i32 i32 i32 i32 i32 i32) (result i32)))
    (import "tailfold" "open_raw_table" (func $open (param i32 i32) (result i32)))
    (import "tailfold" "read_raw_table" (func $copy (param i32 i32 i32)))
    (import "tailfold" "load_raw_u8" (func $load8 (param i32) (result i32)))
    (import "tailfold" "load_raw_u32" (func $load32 (param i32) (result i32)))
    (import "tailfold" "load_raw_u32" (func $load32_again (param i32) (result i32)))
    (import "tailfold" "load_raw_u64" (func $load64 (param i32) (result i64)))"#;

/// `$emit_value` counts its calls at address 300, and emits the length and up to 12 bytes of the value
/// of a key in `rates`. The input is at address 100, and a timer looks up `USD`.
fn build_guest(apply: &str) -> String {
    format!(
        r#"(module {IMPORTS}
        (memory (export "memory") 1)
        (table funcref (elem $load32))
        (data (i32.const 0) "ratesmodelotherUSD")
        (func $emit_value (param $key i32) (param $length i32)
            (i32.store (i32.const 300) (i32.add (i32.load (i32.const 300)) (i32.const 1)))
            (memory.fill (i32.const 204) (i32.const 46) (i32.const 13))
            (i32.store (i32.const 200) (call $lookup (i32.const 0) (i32.const 5)
                (local.get $key) (local.get $length) (i32.const 204) (i32.const 12)))
            (call $emit (i32.const 200) (i32.const 17)))
        (func $emit_number (param i64)
            (i64.store (i32.const 200) (local.get 0)) (call $emit (i32.const 200) (i32.const 8)))
        (func (export "handle_timer") (param i64 i64 i64) (call $emit_value (i32.const 15) (i32.const 3)))
        (func (export "query") (param i32) (call $emit_value (i32.const 15) (i32.const 3)))
        (func (export "apply") (param $length i32) (param i64 i64) (call $read (i32.const 100)) {apply}))"#
    )
}

const LOOKUP: &str = "(call $emit_value (i32.const 100) (local.get $length))";

fn create_workload(source: impl AsRef<[u8]>) -> Workload {
    Workload::new(&load_deployment(source, 1, LIMITS)).unwrap()
}

fn create_rows(csv: &str) -> Table {
    let version = build_rows(&RowSet::parse(csv.as_bytes(), None).unwrap()).unwrap();
    TableStore::default().add_version(&version).unwrap()
}

fn create_raw(bytes: &[u8]) -> Table {
    TableStore::default().add_version(&build_raw(bytes).unwrap()).unwrap()
}

fn create_with_tables(apply: &str, tables: &[(&str, &Table)]) -> Workload {
    let mut workload = create_workload(build_guest(apply));
    let tables = tables.iter().map(|(name, table)| (name.to_string(), (*table).clone()));
    workload.set_table_source(Arc::new(BTreeMap::from_iter(tables)));
    workload
}

fn format_value(length: i32, text: &str) -> Vec<u8> {
    [&length.to_le_bytes(), format!("{text:.<13}").as_bytes()].concat()
}

/// Has one table for each `table_version`, under every name.
struct VersionedSource(Vec<Table>);

impl TableSource for VersionedSource {
    fn find_table(&self, table_version: Option<u64>, _name: &str) -> TableBinding {
        let table = self.0.get(table_version.unwrap() as usize);
        table.cloned().map_or(TableBinding::NotLoaded, TableBinding::Found)
    }
}

/// Returns the outputs and the gas of `data` and of the timers before it.
fn apply_marked(
    workload: &mut Workload,
    table_version: u64,
    data: &[u8],
) -> Result<(Vec<Vec<u8>>, u64), MissingTableData> {
    let (offset, mut buffer, mut outputs) =
        (workload.get_position().next_input_offset, vec![], vec![]);
    let marks = InputMarks { table_version: Some(table_version), ..InputMarks::default() };
    let cause = EncodedCause::default().with_marks(&marks, &mut buffer);
    let input = InputRecord { offset, timestamp: Timestamp(offset.0 as i64 * 1000), data, cause };
    let gas_used = match workload.apply_input(&input, 0, &mut outputs) {
        Err(RuntimeError::TableUnavailable(missing)) => {
            assert!(outputs.is_empty());
            return Err(missing);
        }
        result => result.unwrap().gas_used,
    };
    let bodies =
        decode_sequence::<StepOutput<'_>>(&outputs).map(|output| match output.unwrap().body {
            OutputBody::Data(data) => data.to_vec(),
            OutputBody::Rejected { reason } => panic!("{reason}"),
        });
    Ok((bodies.collect(), gas_used))
}

#[test]
fn a_lookup_returns_the_length_and_copies_up_to_the_capacity() {
    let rates = create_rows("c\nUSD\nLONGER KEY\n");
    let mut workload = create_with_tables(LOOKUP, &[("rates", &rates)]);
    workload.trace_table_reads();
    for (key, length, text) in [
        ("USD", 11, r#"{"c":"USD"}"#),
        ("LONGER KEY", 18, r#"{"c":"LONGER"#),
        ("", -1, ""),
        ("", -1, ""),
    ] {
        assert_eq!(apply_data(&mut workload, key.as_bytes()), Ok(vec![format_value(length, text)]));
    }
    let reads = workload.take_table_reads();
    assert!(reads.iter().all(|read| read.name == "rates" && read.table == rates));
    let expected = [
        ("USD", Some(r#"{"c":"USD"}"#)),
        ("LONGER KEY", Some(r#"{"c":"LONGER KEY"}"#)),
        ("", None),
    ]
    .map(|(key, value)| TableAccess::Lookup { key: key.into(), value: value.map(Vec::from) });
    assert_eq!(Vec::from_iter(reads.into_iter().map(|read| read.access)), expected);
    assert_eq!(workload.take_table_reads(), []);
}

#[test]
fn an_input_and_the_timer_before_it_read_its_version() {
    let mut workload = create_workload(build_guest(&format!(
        "{LOOKUP} (call $set_timer (i64.const 1) (i64.const 500))"
    )));
    workload.set_table_source(Arc::new(VersionedSource(vec![
        create_rows("a\nUSD"),
        create_rows("b\nUSD"),
    ])));
    let [old, new] = [r#"{"a":"USD"}"#, r#"{"b":"USD"}"#].map(|text| format_value(11, text));
    assert_eq!(apply_marked(&mut workload, 0, b"USD").unwrap().0, [old]);
    assert_eq!(
        apply_marked(&mut workload, 2, b"USD"),
        Err(MissingTableData::Set { table_version: Some(2) })
    );
    assert_eq!(apply_marked(&mut workload, 1, b"USD").unwrap().0, [new.clone(), new]);
}

#[test]
fn missing_data_changes_nothing_and_the_repetition_has_the_same_result() {
    let version = build_rows(&RowSet::parse(b"c\nUSD", None).unwrap()).unwrap();
    let (store, guest) = (
        TableStore::default(),
        build_guest(&format!("(call $emit (i32.const 0) (i32.const 1)) {LOOKUP}")),
    );
    let [mut workload, mut reference] =
        [store.open(version.digest), create_rows("c\nUSD")].map(|table| {
            let mut workload = create_workload(&guest);
            workload.set_table_source(Arc::new(VersionedSource(vec![table])));
            workload
        });
    let get_state = |workload: &mut Workload| {
        (workload.get_position(), workload.compute_state_digest(), workload.get_replay_cost())
    };
    for blob in &version.blobs {
        let (table, version, digest) = ("rates".into(), version.digest, blob.digest);
        let expected = MissingTableData::Blob { table_version: Some(0), table, version, digest };
        assert_eq!(apply_marked(&mut workload, 0, b"USD"), Err(expected));
        assert_eq!(get_state(&mut workload), get_state(&mut reference));
        store.insert(digest, blob.content.clone()).unwrap();
    }
    assert_eq!(apply_marked(&mut workload, 0, b"USD"), apply_marked(&mut reference, 0, b"USD"));
    assert_eq!(get_state(&mut workload), get_state(&mut reference));
    let missing = apply_marked(&mut create_workload(&guest), 3, b"USD");
    assert_eq!(missing, Err(MissingTableData::Set { table_version: Some(3) }));
}

#[test]
fn gas_depends_only_on_the_sizes_of_the_key_and_the_value() {
    let many_rows: String = (0..5000).map(|number| format!("{number},y\n")).collect();
    let long_row = format!("c,v\nUSD,{}", "x".repeat(801));
    let tables = ["c,v\nUSD,x", &format!("c,v\nUSD,y\n{many_rows}"), &long_row].map(create_rows);
    let mut workload = create_workload(build_guest(LOOKUP));
    workload.set_table_source(Arc::new(VersionedSource(tables.into())));
    let mut measure_gas =
        |version, key: &[u8]| apply_marked(&mut workload, version, key).unwrap().1;
    let gas = measure_gas(0, b"USD");
    assert_eq!([measure_gas(1, b"USD"), measure_gas(2, b"USD")], [gas, gas + 100]);
    // The guest also pays for reading the key.
    assert_eq!(measure_gas(0, &[0; 83]), measure_gas(1, b"EUR") + 20);
}

#[test]
fn an_unknown_table_pauses_and_a_guest_cannot_imitate_it() {
    let mut workload = create_with_tables(LOOKUP, &[]);
    let reason = apply_data(&mut workload, b"USD").unwrap_err();
    assert_eq!(reason, r#"unknown table: name="rates""#);
    let mut deployment = workload.get_program().get_deployment().clone();
    let kind = FaultKind::from_reason(&reason).unwrap();
    assert_eq!(deployment.get_fault_action(kind), FaultAction::Pause);
    deployment.limits.sandbox_version = FormatVersion::V4;
    assert_eq!(deployment.get_fault_action(kind), FaultAction::Reject);

    let mut workload =
        create_with_tables("(call $emit (i32.const 100) (local.get $length)) unreachable", &[]);
    let imitation = apply_data(&mut workload, format!("tailfold:abort:{reason}").as_bytes());
    assert_eq!(imitation, Err(format!("rejected: {reason}")));
}

#[test]
fn a_rejection_undoes_the_copied_bytes() {
    let (rates, model) = (create_rows("c\nUSD"), create_raw(&[7; 50_000]));
    let apply = format!(
        "{LOOKUP} (drop (call $lookup (i32.const 0) (i32.const 5) (i32.const 15) (i32.const 3) (i32.const 60000) (i32.const 99)))
        (call $copy (i32.const 0) (i32.const 5000) (call $open (i32.const 5) (i32.const 5))) unreachable"
    );
    let mut workload = create_with_tables(&apply, &[("rates", &rates), ("model", &model)]);
    let expected = workload.compute_state_digest();
    assert_eq!(apply_data(&mut workload, b"USD"), Err("trap: unreachable executed".into()));
    assert_eq!(workload.compute_state_digest(), expected);
    // A sparse state is rebuilt from the shared scratch memory, which must be clean too.
    let mut reader = create_with_tables(
        &format!(
            "(if (local.get $length) (then {apply})) (call $emit (i32.const 5000) (i32.const 55020))"
        ),
        &[("rates", &rates), ("model", &model)],
    );
    apply_data(&mut reader, b"USD").unwrap_err();
    assert!(apply_data(&mut reader, b"").unwrap()[0].iter().all(|byte| *byte == 0));
}

#[test]
fn each_raw_read_traps_exactly_past_the_end_of_the_open_table() {
    let bytes: Vec<u8> = (1..=21).collect();
    let (model, other) = (create_raw(&bytes), create_raw(&[99; 4000]));
    let offset = "(i32.load (i32.const 100))";
    for (width, read) in [
        (1, format!("(i64.extend_i32_u (call $load8 {offset}))")),
        (4, format!("(i64.extend_i32_u (call $load32 {offset}))")),
        (4, format!("(i64.extend_i32_u (call $load32_again {offset}))")),
        (
            4,
            format!(
                "(i64.extend_i32_u (call_indirect (param i32) (result i32) {offset} (i32.const 0)))"
            ),
        ),
        (8, format!("(call $load64 {offset})")),
        (
            3,
            format!(
                "(block (result i64) (call $copy {offset} (i32.const 400) (i32.const 3)) (i64.load (i32.const 400)))"
            ),
        ),
    ] {
        // Without a fifth byte, the input opens no table.
        let apply = format!(
            "(if (i32.eq (local.get $length) (i32.const 5)) (then
                (drop (call $open (i32.const 10) (i32.const 5)))
                (call $emit_number (i64.extend_i32_u (call $load8 (i32.const 3999))))
                (call $emit_number (i64.extend_i32_u (call $open (i32.const 5) (i32.const 5))))))
            (call $emit_number {read})"
        );
        let mut workload = create_with_tables(&apply, &[("model", &model), ("other", &other)]);
        let trap = Err("trap: out-of-bounds memory access".to_owned());
        for offset in (0..24).chain([3000, u32::MAX]) {
            let expected =
                bytes.get(offset as usize..offset as usize + width).map_or(trap.clone(), |bytes| {
                    Ok([&[99], &[21], bytes]
                        .map(|bytes| [bytes, &[0; 8]].concat()[..8].to_vec())
                        .into())
                });
            assert_eq!(
                apply_data(&mut workload, &u64::from(offset).to_le_bytes()[..5]),
                expected,
                "{read} at {offset}"
            );
            assert_eq!(apply_data(&mut workload, &[0; 4]), trap, "the table stayed open");
        }
    }
}

#[test]
fn the_wrong_kind_of_table_and_a_read_in_a_query_trap() {
    let (rows, raw) = (create_rows("c\nUSD"), create_raw(b"model"));
    let mut workload = create_with_tables(LOOKUP, &[("rates", &raw)]);
    assert_eq!(apply_data(&mut workload, b"USD"), Err("trap: `lookup` in a raw table".into()));
    let mut workload =
        create_with_tables("(drop (call $open (i32.const 0) (i32.const 5)))", &[("rates", &rows)]);
    assert_eq!(
        apply_data(&mut workload, b""),
        Err("trap: `open_raw_table` of a table of rows".into())
    );
    let message = workload.run_query(b"").unwrap_err().to_string();
    assert_eq!(message, "the query failed: trap: tables need `apply` or `handle_timer`");
}

#[test]
fn a_migration_and_its_copy_keep_the_source() {
    let mut workload = create_with_tables(LOOKUP, &[("rates", &create_rows("c\nUSD"))]);
    let target = load_deployment(build_guest(LOOKUP), 2, LIMITS);
    let check = tailfold_runtime::LossCheck::Skip;
    let (mut copy, _) = workload.migrate_copy(&target, check).unwrap().ok().unwrap();
    workload.migrate_to(&target).unwrap();
    for workload in [&mut workload, &mut copy] {
        assert_eq!(apply_data(workload, b"EUR"), Ok(vec![format_value(-1, "")]));
    }
}

#[test]
fn a_deployment_needs_version_5_and_cannot_write_to_a_table() {
    let guest =
        build_guest("(drop (call $load8 (i32.const 0x3f))) (drop (call $load8 (i32.const 0x3f)))");
    let old_limits = GuestLimits { sandbox_version: FormatVersion::V4, ..LIMITS };
    let message = RUNTIME.prepare_module(guest.as_bytes(), &old_limits).unwrap_err().to_string();
    assert!(message.starts_with("tables need format version 5"), "{message}");

    let mut module = RUNTIME.prepare_module(guest.as_bytes(), &LIMITS).unwrap().bytes.to_vec();
    verify_deployment(&module, &LIMITS).unwrap();
    // `i32.const 63, i32.load8_u 2, drop` becomes `i32.const 63, i32.const 0, i32.store8 2` and `nop`s.
    let load = [0x41, 0x3f, 0x2d, 0x40, 2, 0, 0x1a].repeat(2);
    let start = module.windows(load.len()).position(|window| window == load).unwrap();
    module.splice(
        start..start + load.len(),
        [0x41, 0x3f, 0x41, 0, 0x3a, 0x40, 2, 0, 1, 1, 1, 1, 1, 1],
    );
    let error = verify_deployment(&module, &LIMITS).unwrap_err();
    assert!(
        matches!(error, ValidationError::Invalid(_) | ValidationError::ForbiddenFeature(_)),
        "{error}"
    );
    let mut deployment = create_workload(&guest).get_program().get_deployment().clone();
    deployment.module_hash = tailfold_protocol::Digest::from_content(&module);
    assert!(matches!(
        RUNTIME.load_program(&deployment, &module),
        Err(RuntimeError::InvalidModule(_))
    ));
}

#[test]
fn the_forest_scorer_has_the_outputs_of_its_native_build() {
    use tailfold_guest::Workload as _;

    let model = include_bytes!("../../../../examples/fraud-scorer/tables/model.bin");
    let rates = "currency,euros_per_unit\nEUR,1\nUSD,0.92";
    let blocklist = format!("card,reason\n3,stolen\n4,{}", "long ".repeat(100));
    let mut outputs = tailfold_guest::Outputs::default();
    let mut tables = BTreeMap::from([("model".to_owned(), create_raw(model))]);
    outputs.test_host.tables.set_raw("model", model);
    for (name, csv) in [("rates", rates), ("blocklist", &blocklist)] {
        outputs.test_host.tables.set_rows(name, csv, None).unwrap();
        tables.insert(name.into(), create_rows(csv));
    }
    let mut native = tailfold_fraud_scorer::ForestScorer::default();
    let mut workload = create_workload(tailfold_example_modules::FOREST_SCORER);
    workload.set_table_source(Arc::new(tables));
    for offset in 0..500 {
        let (card, amount, currency) =
            (offset * offset % 397, 300 << (offset % 8), ["EUR", "USD"][offset as usize % 2]);
        let data = format!(r#"{{"card":"{card}","amount":{amount},"currency":"{currency}"}}"#);
        let input = tailfold_guest::Input {
            data: data.as_bytes(),
            offset,
            timestamp_us: offset as i64 * 1000,
        };
        outputs.clear();
        native.apply(input, &mut outputs).unwrap();
        assert_eq!(
            apply_data(&mut workload, input.data),
            Ok(outputs.iter().map(Vec::from).collect())
        );
    }
}
