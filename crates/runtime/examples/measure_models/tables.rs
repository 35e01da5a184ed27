//! Times the construction of a table of 10 million rows, two lookups in it, and a forest of 20 MB as a
//! constant and as a raw table.

use std::{collections::BTreeMap, io::Write, sync::Arc, time::Instant};

use tailfold_protocol::{
    DeploymentId, deployment::GuestLimits, records::InputRecord, version::FormatVersion,
};
use tailfold_runtime::{Program, Runtime, RuntimeConfig, Workload};
use tailfold_table::{NewVersion, RowSet, Table, TableStore, build_raw, build_rows};

use crate::{compile_guest, measure_alternately};

const ROW_COUNT: u64 = 10_000_000;
const UPDATE_COUNT: u64 = 3600;
const TREE_COUNT: u32 = 4883;
const NODES_PER_TREE: u32 = 256;

fn mix_bits(number: u64) -> u64 {
    let product = u128::from(number ^ 0x243f6a8885a308d3) * 0x9e3779b97f4a7c15;
    product as u64 ^ (product >> 64) as u64
}

fn create_card(number: u64) -> u64 {
    4_000_000_000_000_000 + number * 7919
}

fn create_csv(numbers: impl Iterator<Item = u64>) -> Vec<u8> {
    let mut csv = b"card,reason,score\n".to_vec();
    numbers.for_each(|number| {
        writeln!(csv, "{},stolen,{}", create_card(number), 10 + number % 90).unwrap()
    });
    csv
}

/// Each tree is complete, with 128 leaves.
fn create_forest() -> Vec<u8> {
    let encode_node = |index: u32| {
        let (bits, position) = (mix_bits(index.into()), index % NODES_PER_TREE);
        let feature = if position < 127 { u32::from(bits as u8) } else { u32::MAX };
        let (threshold, left) = ((bits >> 40) as f32 / 16777216.0, index + position + 1);
        [feature, threshold.to_bits(), left, left + 1].map(u32::to_le_bytes)
    };
    (0..TREE_COUNT * NODES_PER_TREE).flat_map(encode_node).flatten().collect()
}

fn count_bytes(version: &NewVersion) -> usize {
    version.blobs.iter().map(|blob| blob.content.len()).sum()
}

/// Returns a table of [`ROW_COUNT`] rows, and its version after [`UPDATE_COUNT`] updates of four rows.
fn build_cards(store: &TableStore) -> [Table; 2] {
    let (csv, start) = (create_csv(0..ROW_COUNT), Instant::now());
    let rows = RowSet::parse(&csv, None).unwrap();
    let parse_time = start.elapsed();
    let version = build_rows(&rows).unwrap();
    let (build_time, start) = (start.elapsed(), Instant::now());
    let base = store.add_version(&version).unwrap();
    println!(
        "{} bytes of CSV: parsed after {parse_time:.2?}, built after {build_time:.2?}; {} bytes in {} \
         blobs, loaded in {:.2?}",
        csv.len(),
        count_bytes(&version),
        version.blobs.len(),
        start.elapsed()
    );
    let (mut table, mut sizes, start) = (base.clone(), Vec::new(), Instant::now());
    for index in 0..UPDATE_COUNT {
        let csv = create_csv((0..4).map(|row| mix_bits(4 * index + row) % ROW_COUNT));
        let version =
            table.update(&RowSet::parse_update(&csv, rows.get_schema()).unwrap()).unwrap();
        sizes.push(count_bytes(&version));
        table = store.add_version(&version).unwrap();
    }
    sizes.sort();
    println!(
        "{UPDATE_COUNT} updates in {:.2?}: {} bytes in all, median {}, largest {}",
        start.elapsed(),
        sizes.iter().sum::<usize>(),
        sizes[sizes.len() / 2],
        sizes[sizes.len() - 1]
    );
    [base, table]
}

/// Returns a function that folds an input of `case`, and appends its result to `results`. The input's
/// first key is present, and its second is absent. `seed` selects the keys, so that no other function
/// has brought them into the processor's cache.
fn create_fold<'a>(
    program: &Program,
    (name, table): (&str, &Table),
    (case, seed): (u8, u64),
    results: &'a mut Vec<f32>,
) -> impl FnMut(u64) + use<'a> {
    let (mut workload, mut outputs) = (Workload::new(program).unwrap(), Vec::new());
    workload.set_table_source(Arc::new(BTreeMap::from([(name.into(), table.clone())])));
    let inputs = Vec::from_iter((0..crate::BATCH_COUNT * crate::CALLS_PER_BATCH).map(|index| {
        let card = create_card(mix_bits(seed << 32 | index) % ROW_COUNT);
        format!("{}{card}{}", char::from(case), card + 1)
    }));
    move |index| {
        let (offset, (timestamp, cause)) =
            (workload.get_position().next_input_offset, Default::default());
        let input =
            InputRecord { offset, timestamp, data: inputs[index as usize].as_bytes(), cause };
        outputs.clear();
        assert!(!workload.apply_input(&input, 0, &mut outputs).unwrap().is_rejected);
        results.push(f32::from_le_bytes(*outputs.last_chunk().unwrap()));
    }
}

pub fn measure_tables() {
    let (store, forest, file) =
        (TableStore::default(), create_forest(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, &forest).unwrap();
    let module = compile_guest("table_guest.rs", "+simd128", file.path());
    let runtime = Runtime::new(RuntimeConfig { cache_directory: None }).unwrap();
    let limits = GuestLimits { sandbox_version: FormatVersion::LATEST, ..GuestLimits::default() };
    let program = runtime.load_source(&module, DeploymentId(1), limits).unwrap();
    let (forest, [base, updated]) =
        (store.add_version(&build_raw(&forest).unwrap()).unwrap(), build_cards(&store));
    let value_bytes = base.get(create_card(0).to_string().as_bytes()).unwrap().unwrap().len();
    for round in 1..=5 {
        let mut results: [Vec<f32>; 5] = Default::default();
        let [empty, before, after, constant, raw] = &mut results;
        let [empty_us, base_us, updated_us] = measure_alternately([
            create_fold(&program, ("cards", &base), (0, 0), empty),
            create_fold(&program, ("cards", &base), (1, 2 * round), before),
            create_fold(&program, ("cards", &updated), (1, 2 * round + 1), after),
        ]);
        assert!(before.iter().chain(&*after).all(|result| *result == value_bytes as f32 - 1.0));
        println!(
            "an input {empty_us:.2} µs; two lookups {:.2} µs more, and {:.2} µs after the updates",
            base_us - empty_us,
            updated_us - empty_us
        );
        if round <= 2 {
            let [constant_us, raw_us] = measure_alternately([
                create_fold(&program, ("forest", &forest), (2, 0), constant),
                create_fold(&program, ("forest", &forest), (3, 0), raw),
            ]);
            assert!(constant == raw, "the scores differ");
            println!("the forest {constant_us:.0} µs as a constant, and {raw_us:.0} µs as a table");
        }
    }
}
