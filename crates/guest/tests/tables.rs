//! Tables in a native test.

use tailfold_guest::Outputs;

#[test]
fn reads_rows_below_and_above_the_stack_buffer() {
    let mut outputs = Outputs::default();
    for size_bytes in [0, 238, 239, 240, 241, 5000] {
        let row = format!(r#"{{"id":"a","x":"{}"}}"#, "y".repeat(size_bytes));
        outputs.test_host.tables.set_rows("notes", &row, None).unwrap();
        assert_eq!(outputs.lookup("notes", "a"), Some(row.into()));
        assert_eq!(["a", "b"].map(|key| outputs.contains_key("notes", key)), [true, false]);
    }
}

#[test]
#[should_panic(expected = "a row does not have the expected type: notes")]
fn a_row_of_another_type_panics() {
    let mut outputs = Outputs::default();
    outputs.test_host.tables.set_rows("notes", "id\na", None).unwrap();
    outputs.lookup_json::<u32>("notes", "a");
}
