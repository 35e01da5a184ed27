use tailfold_protocol::{DeploymentId, InputOffset, Timestamp, deployment::GuestLimits};
use tailfold_runtime::{Runtime, Workload};

use super::*;

const INPUT_COUNT: u64 = 300;

fn create_traffic(word_count: u32, store_count: u32) -> ScorerTraffic {
    let last_offset = (INPUT_COUNT - 1).into();
    ScorerTraffic {
        work_us: 0.1,
        cost_shift: None,
        word_count,
        store_count,
        constant_count: 10,
        last_offset,
    }
}

/// Returns the offset of the first output of `source` that differs from the reference.
fn find_mismatch(source: &str, traffic: &ScorerTraffic) -> Option<u64> {
    let runtime = Runtime::new(Default::default()).unwrap();
    let program =
        runtime.load_source(source.as_bytes(), DeploymentId(1), GuestLimits::default()).unwrap();
    let (mut workload, mut fold) = (Workload::new(&program).unwrap(), ScorerFold::default());
    (0..INPUT_COUNT).find(|&offset| {
        let (mut data, mut outputs, mut is_equal) = (Vec::new(), Vec::new(), false);
        traffic.encode_input(offset, offset, &mut data);
        let (offset, timestamp) = (InputOffset(offset), Timestamp(1));
        let input = InputRecord { offset, timestamp, data: &data, cause: Default::default() };
        workload.apply_input(&input, 0, &mut outputs).unwrap();
        fold.apply(&input, &mut |body| {
            is_equal = matches!(body, OutputBody::Data(expected) if outputs.ends_with(expected));
        });
        !is_equal
    })
}

#[test]
fn both_tables_match_the_reference() {
    for table in [Table::Array, Table::HashMap] {
        let source = table.format_module(80, 0);
        for (word_count, store_count) in [(1, 1), (16, 1), (100, 7), (100, 250), (20_000, 4)] {
            let mismatch = find_mismatch(&source, &create_traffic(word_count, store_count));
            assert_eq!(mismatch, None, "{table:?}, {word_count}, {store_count}");
        }
    }
}

#[test]
fn a_missed_store_changes_an_output() {
    let store = "(i64.store offset=64 (local.get $address) (local.get $word))";
    let find_missed_store = |position: u64| {
        let skipped_store =
            format!("(if (i64.ne (local.get $position) (i64.const {position})) (then {store}))");
        let source = Table::Array.format_module(80, 0).replace(store, &skipped_store);
        find_mismatch(&source, &create_traffic(100_000, 1))
    };
    assert_eq!(find_missed_store(100_010), Some(11));
    // Only the last input reads this word of the initial table.
    assert_eq!(find_missed_store(50_000), Some(INPUT_COUNT - 1));
}
