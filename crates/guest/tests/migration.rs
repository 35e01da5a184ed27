//! The default migration carries every value, and is plain JSON wherever that loses nothing.

use std::{collections::BTreeMap, ffi::CString, fmt::Debug, net::IpAddr, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{json, value::RawValue};
use tailfold_guest::{Input, Outputs, Rejection, Workload, parse_state};

#[derive(Serialize, Deserialize)]
struct State<T>(Vec<T>);

impl<T> Default for State<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Serialize + DeserializeOwned> Workload for State<T> {
    fn apply(&mut self, _: Input<'_>, _: &mut Outputs) -> Result<(), Rejection> {
        Ok(())
    }
}

/// Migrates enough copies of `value` to cross chunk boundaries, and returns the exported text.
#[track_caller]
fn check_migration<T: Serialize + DeserializeOwned + Clone + Debug>(
    value: T,
) -> (State<T>, Vec<u8>) {
    let (state, mut outputs) = (State(vec![value; 3000]), Outputs::default());
    state.export_state(&mut outputs).unwrap();
    let exported = outputs.iter().collect::<Vec<_>>().concat();
    let imported = State::<T>::import_state(&exported).unwrap();
    assert_eq!(imported.0.len(), state.0.len());
    for (actual, expected) in imported.0.iter().zip(&state.0) {
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
    }
    outputs.clear();
    state.query(b"", &mut outputs).unwrap();
    for text in [&exported, &outputs.iter().collect::<Vec<_>>().concat()] {
        serde_json::from_slice::<&RawValue>(text).unwrap();
    }
    (state, exported)
}

#[track_caller]
fn check_plain_json<T: Serialize + DeserializeOwned + Clone + Debug>(value: T) {
    let (state, exported) = check_migration(value);
    let forward: Vec<T> = parse_state(&serde_json::to_vec_pretty(&state).unwrap()).unwrap();
    let backward: Vec<T> = serde_json::from_slice(&exported).unwrap();
    for values in [forward, backward] {
        assert_eq!(format!("{:?}", values.last()), format!("{:?}", state.0.last()));
    }
}

fn create_map<K: Ord>(keys: impl IntoIterator<Item = K>) -> BTreeMap<K, i64> {
    keys.into_iter().zip(-1..).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Method {
    Cash,
    Card(String),
    Split(u8, Option<u8>),
    Bank { code: u16 },
    Other {},
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Id(u64);

fn list_methods() -> [Method; 5] {
    use Method::*;
    [Cash, Card("\"é\\\r\n".into()), Split(1, None), Bank { code: 7 }, Other {}]
}

#[test]
fn exchanges_ordinary_values_with_plain_json() {
    check_plain_json((u128::MAX, i128::MIN, u64::MAX, i64::MIN, 'x', true, (), Id(4)));
    check_plain_json((0.1f32, -0.0f64, 1e300, f32::MAX));
    check_plain_json((list_methods(), Some(Some(3)), None::<u8>, Vec::<u8>::new()));
    check_plain_json((
        create_map([Id(1)]),
        create_map([i128::MIN]),
        create_map([true]),
        create_map(['1']),
    ));
    check_plain_json((
        create_map([Method::Cash]),
        create_map(["null", "1", "$some"].map(String::from)),
    ));
    check_plain_json((CString::from(c"\xff"), Duration::MAX, IpAddr::from([127, 0, 0, 1])));
    check_plain_json(json!([{"$float": "NaN"}, {"$some": 1}, {"1": null}, 1.5]));
    check_plain_json(RawValue::from_string(r#"{"a": [1.10, "]"]}"#.into()).unwrap());
}

#[test]
fn carries_values_that_plain_json_cannot() {
    check_migration(create_map([(2027u16, 1u8), (2027, 2)]));
    check_migration((create_map(list_methods()), create_map([()]), create_map([[1u8; 3]])));
    check_migration(create_map([None, Some(None), Some(Some("null".to_owned()))]));
    check_migration((create_map([None, Some(1)]), create_map([create_map([(1, Some(()))])])));
    check_migration((f64::NAN, f32::INFINITY, Some(f64::NEG_INFINITY), 5e-324, 0.1 + 0.2));
    check_migration([None, Some(None), Some(Some(None)), Some(Some(Some(())))]);
    check_migration((Some(json!(null)), Some(RawValue::NULL.to_owned()), Some([None::<u8>])));
}

#[test]
fn carries_values_that_serde_buffers() {
    #[derive(Clone, Debug, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Open {
            by_id: BTreeMap<u64, i64>,
            by_day: BTreeMap<(u8, u8), i64>,
            rate: f64,
            note: Option<Option<u8>>,
        },
    }
    #[derive(Clone, Debug, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        inner: Tagged,
    }
    let (by_id, by_day) = (create_map([1]), create_map([(1, 2)]));
    check_migration(Flattened {
        inner: Tagged::Open { by_id, by_day, rate: f64::NAN, note: Some(None) },
    });
}

#[test]
fn carries_deep_nesting_and_long_strings() {
    let value = (0..300).fold(json!("é".repeat(50_000)), |value, _| json!([value]));
    assert!(parse_state::<serde_json::Value>(value.to_string().as_bytes()).unwrap() == value);
}

#[test]
fn refuses_damaged_text_without_quoting_it() {
    for text in ["", "[1", "[1,]", "[1 2]", "[1]]", "[4111]", r#"["4111"]"#, r#"["4111"#, "[4111x]"]
    {
        let reason = parse_state::<Vec<u8>>(text.as_bytes()).unwrap_err().to_string();
        assert!(!reason.contains("4111"), "{reason}");
    }
}
