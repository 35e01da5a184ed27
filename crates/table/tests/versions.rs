//! Builds, updates, partial loads and evidence, compared with a map.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_fuzz::fuzz_parser;
use tailfold_protocol::Digest;
use tailfold_table::{
    EvidenceBuilder, NewVersion, RowSet, Schema, Table, TableError, TableStore, build_raw,
    build_rows,
};

/// `None` is a deleted key.
type Model = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

fn create_key(number: u32) -> Vec<u8> {
    format!("card-{number:08}").into()
}

fn create_model(row_count: u32, value_bytes: usize) -> Model {
    let create_value = |number| format!("{:-<value_bytes$}", format!("value-{number:08}")).into();
    (0..row_count).map(|number| (create_key(number), Some(create_value(number)))).collect()
}

fn create_rows<'a>(model: impl IntoIterator<Item = (&'a Vec<u8>, &'a Option<Vec<u8>>)>) -> RowSet {
    let changes = model.into_iter().map(|(key, value)| (&key[..], value.as_deref()));
    RowSet::from_changes(Schema::default(), changes).unwrap()
}

fn draw_changes(random: &mut Xoshiro256PlusPlus, change_count: usize, key_count: u32) -> Model {
    Model::from_iter((0..change_count).map(|_| {
        let value = format!("{:060}", random.random::<u64>()).into();
        (create_key(random.random_range(0..key_count)), random.random_bool(0.7).then_some(value))
    }))
}

fn assert_matches(table: &Table, model: &Model) {
    for (key, expected) in model {
        assert_eq!(table.get(key).unwrap(), expected.as_deref());
    }
    assert_eq!(table.get(b"absent").unwrap(), None);
}

/// Stands for a cluster's blobs.
#[derive(Default)]
struct Origin(HashMap<Digest, Bytes>);

impl Origin {
    fn add_version(&mut self, version: &NewVersion) {
        self.0.extend(version.blobs.iter().map(|blob| (blob.digest, blob.content.clone())));
    }

    /// Repeats `read` until no blob is missing, and also returns the size of each fetched blob.
    fn fetch_for<T>(
        &self,
        store: &TableStore,
        read: impl Fn() -> Result<T, TableError>,
    ) -> (T, Vec<usize>) {
        let mut sizes = Vec::new();
        loop {
            match read() {
                Err(TableError::Missing(digest)) => {
                    sizes.push(self.0[&digest].len());
                    store.insert(digest, self.0[&digest].clone()).unwrap();
                }
                result => return (result.unwrap(), sizes),
            }
        }
    }
}

#[test]
fn a_version_does_not_depend_on_row_order_and_keeps_its_digest() {
    let model = create_model(100, 20);
    let version = build_rows(&create_rows(&model)).unwrap();
    assert_eq!(version, build_rows(&create_rows(model.iter().rev())).unwrap());
    assert_eq!(
        version.digest.to_string(),
        "367375189c197876f40a21f3ef31613f997f8549e98ed4e0278ccc8ed3d93fa6"
    );
}

#[test]
fn every_version_of_a_random_history_keeps_its_values() {
    let (mut random, store) = (Xoshiro256PlusPlus::seed_from_u64(1), TableStore::default());
    let model = create_model(200, 20);
    let table = store.add_version(&build_rows(&create_rows(&model)).unwrap()).unwrap();
    let mut history = vec![(table, model)];
    for index in 0..300 {
        let (table, mut model) = history[index].clone();
        let changes =
            draw_changes(&mut random, if index % 70 == 69 { 500 } else { index % 5 }, 600);
        let table = store.add_version(&table.update(&create_rows(&changes)).unwrap()).unwrap();
        model.extend(changes);
        history.push((table, model));
    }
    for (table, model) in &history {
        assert_matches(table, model);
        let summary = table.get_summary().unwrap();
        if summary.change_count == 0 {
            assert_eq!(summary.row_count, model.values().flatten().count() as u64);
        }
    }
}

#[test]
fn an_hour_of_updates_reads_and_writes_little() {
    let (mut random, mut origin) = (Xoshiro256PlusPlus::seed_from_u64(2), Origin::default());
    let mut model = create_model(10_000, 1000);
    let mut version = build_rows(&create_rows(&model)).unwrap();
    origin.add_version(&version);
    let (mut read_count, mut written_bytes) = (0, 0);
    for _ in 0..3600 {
        let (store, changes) = (TableStore::default(), draw_changes(&mut random, 4, 1_000_000));
        let (table, rows, sizes) =
            (store.open(version.digest), create_rows(&changes), &mut Vec::new());
        (version, *sizes) = origin.fetch_for(&store, || table.update(&rows));
        origin.add_version(&version);
        read_count += sizes.len();
        written_bytes += version.blobs.iter().map(|blob| blob.content.len()).sum::<usize>();
        model.extend(changes);
    }
    assert!(read_count < 3600 * 5 / 2, "read_count={read_count}");
    assert!(written_bytes < 3600 * 6000, "written_bytes={written_bytes}");

    let store = TableStore::default();
    let table = store.open(version.digest);
    let (_, sizes) = origin.fetch_for(&store, || table.get(b"absent"));
    assert!(sizes.len() <= 7, "a lookup reads {sizes:?}");
    assert_eq!(table.list_missing().len(), 3, "the other pieces of the oldest layer");
    for digest in table.list_blobs().unwrap() {
        store.insert(digest, origin.0[&digest].clone()).unwrap();
    }
    assert_eq!(table.list_missing(), []);
    assert_matches(&table, &model);
}

#[test]
fn merges_layers_of_several_pieces() {
    let (store, mut model) = (TableStore::default(), create_model(5000, 1000));
    let table = store.add_version(&build_rows(&create_rows(&model)).unwrap()).unwrap();
    let mut changes = create_model(9000, 1100).split_off(&create_key(2000));
    changes.insert(create_key(7), None);
    let table = store.add_version(&table.update(&create_rows(&changes)).unwrap()).unwrap();
    model.extend(changes);
    assert_matches(&table, &model);
    assert_eq!(table.get_summary().unwrap().row_count, 8999);
}

#[test]
fn versions_share_a_blob_until_the_last_is_dropped() {
    let (store, base) =
        (TableStore::default(), build_rows(&create_rows(&create_model(999, 20))).unwrap());
    let old = store.add_version(&base).unwrap();
    let new = store.add_version(&old.update(&create_rows(&create_model(1, 30))).unwrap()).unwrap();
    let get_address = |table: &Table| table.get(&create_key(5)).unwrap().unwrap().as_ptr();
    assert_eq!(get_address(&old), get_address(&new));
    drop(old);
    assert!(!base.blobs[1].content.is_unique());
    assert!(store.get_size_bytes() > base.blobs[1].content.len());
    drop(new);
    assert_eq!(store.get_size_bytes(), 0);
    assert!(base.blobs[1].content.is_unique());
}

#[test]
fn a_raw_table_needs_every_chunk_and_has_no_rows() {
    let bytes: Vec<_> = (0..9 << 20).map(|index| (index % 251) as u8).collect();
    for bytes in [&bytes[..], &[0; 8 << 20], b""] {
        let (store, mut origin, version) =
            (TableStore::default(), Origin::default(), build_raw(bytes).unwrap());
        origin.add_version(&version);
        let table = store.open(version.digest);
        let (actual, sizes) = origin.fetch_for(&store, || table.get_bytes());
        assert!(actual == bytes);
        assert_eq!(store.get_size_bytes(), bytes.len() + version.blobs[0].content.len());
        assert_eq!(
            (sizes.len(), table.list_blobs().unwrap().len()),
            (version.blobs.len(), sizes.len())
        );
        assert_eq!(table.get(b"key"), Err(TableError::WrongKind { is_raw: true }));
    }
}

/// Returns evidence for the even keys below 40 in two versions, and for a raw table.
fn create_evidence(row_count: u32, value_bytes: usize) -> (Vec<u8>, [(Digest, Model); 2], Digest) {
    let (store, mut builder) = (TableStore::default(), EvidenceBuilder::default());
    let mut old_model = create_model(row_count, value_bytes);
    (0..40).step_by(3).for_each(|number| drop(old_model.insert(create_key(number), None)));
    let old = store.add_version(&build_rows(&create_rows(&old_model)).unwrap()).unwrap();
    let changes = Model::from([(create_key(2), None), (create_key(6), Some(b"new".into()))]);
    let new = store.add_version(&old.update(&create_rows(&changes)).unwrap()).unwrap();
    for number in (0..40).step_by(2) {
        [&old, &new]
            .iter()
            .for_each(|table| builder.add_lookup(table, &create_key(number)).unwrap());
    }
    let raw = store.add_version(&build_raw(b"a model").unwrap()).unwrap();
    builder.add_raw(&raw).unwrap();
    let new_model = old_model.clone().into_iter().chain(changes).collect();
    let versions = [(old.get_version(), old_model), (new.get_version(), new_model)];
    (builder.encode().unwrap(), versions, raw.get_version())
}

#[test]
fn evidence_proves_values_and_absence_and_has_no_other_entry() {
    let (encoded, versions, raw_version) = create_evidence(20_000, 300);
    assert!(encoded.len() < 20 * 1000, "size_bytes={}", encoded.len());
    let store = TableStore::from_evidence(&encoded).unwrap();
    assert_eq!(store.open(raw_version).get_bytes().unwrap(), b"a model");
    for (version, model) in &versions {
        let table = store.open(*version);
        assert_matches_read_keys(&table, model);
        assert!(matches!(table.get(&create_key(1)), Err(TableError::Missing(_))));
    }
    let value_count = encoded.windows(6).filter(|window| window == b"value-").count();
    assert_eq!(value_count, (0..40).filter(|number| number % 2 == 0 && number % 3 != 0).count());
}

fn assert_matches_read_keys(table: &Table, model: &Model) {
    for key in (0..40).step_by(2).map(create_key) {
        assert_eq!(table.get(&key).unwrap(), model[&key].as_deref());
    }
}

#[test]
fn fuzz_evidence() {
    let (encoded, versions, raw_version) = create_evidence(100, 20);
    fuzz_parser(&[encoded], |encoded| {
        let Ok(store) = TableStore::from_evidence(encoded) else { return false };
        for (version, model) in &versions {
            let table = store.open(*version);
            for (key, expected) in model {
                assert!(table.get(key).ok().is_none_or(|value| value == expected.as_deref()));
            }
        }
        assert!(store.open(raw_version).get_bytes().ok().is_none_or(|bytes| bytes == b"a model"));
        true
    });
}

/// A publisher can name any bytes, so each mutation is also offered under its own digest.
#[test]
fn fuzz_blobs() {
    let model = create_model(12, 5);
    let (rows, raw) = (build_rows(&create_rows(&model)).unwrap(), build_raw(b"a model").unwrap());
    let corpus =
        [&rows.blobs[0], &rows.blobs[1], &raw.blobs[0], &raw.blobs[1]].map(|blob| &blob.content);
    fuzz_parser(&corpus, |blob| {
        let (store, digest) = (TableStore::default(), Digest::from_content(blob));
        let (original, child) = match blob.first() {
            Some(4) => (&raw.blobs[0].content, raw.blobs[1].digest),
            _ => (&rows.blobs[0].content, rows.blobs[1].digest),
        };
        assert_eq!(store.insert(child, blob.to_vec().into()).is_ok(), digest == child);
        let mut manifest = original.to_vec();
        let start = manifest.windows(32).position(|window| window == child.0).unwrap();
        manifest[start..start + 32].copy_from_slice(&digest.0);
        let manifest = if blob.first() == Some(&1) { blob } else { &manifest };
        let table = store.open(Digest::from_content(manifest));
        let mut blobs = [manifest, blob, corpus[1], corpus[3]].into_iter();
        let result = blobs
            .try_for_each(|blob| store.insert(Digest::from_content(blob), blob.to_vec().into()));
        let mut builder = EvidenceBuilder::default();
        model.keys().for_each(|key| drop(builder.add_lookup(&table, key)));
        drop((builder.encode(), table.update(&create_rows(&model)), table.get_summary()));
        drop((table.get_bytes(), table.list_blobs(), table.list_missing()));
        result.is_ok()
    });
}
