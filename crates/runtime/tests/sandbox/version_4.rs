//! The rules that start with sandbox version 4.

use tailfold_protocol::{deployment::MigrationVerdict, version::FormatVersion};

use tailfold_runtime::Answers;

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
        let expected = build_verdict(expected_path);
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

#[test]
fn the_target_identifies_the_sets_that_the_source_does_not_import() {
    let (swap_ids, swap_pair) = ("(call $swap (i32.const 8))", "(call $swap (i32.const 21))");
    // These overwrite elements with spaces.
    let drop_ids = "(i32.store16 (i32.const 8) (i32.const 0x2020))
        (i32.store8 (i32.const 10) (i32.const 0x20))";
    let drop_one_id = "(i32.store16 (i32.const 9) (i32.const 0x2020))";
    let drop_pair = "(i32.store16 (i32.const 21) (i32.const 0x2020))
        (i32.store8 (i32.const 23) (i32.const 0x20))";
    for (source_body, import_body, expected_path) in [
        ("unreachable", swap_ids, None),
        ("unreachable", swap_pair, Some("/pair")),
        (drop_ids, swap_ids, None),
        (drop_one_id, swap_pair, Some("/pair")),
        // The source still shows that `ids` is a list.
        (drop_pair, swap_ids, Some("/ids")),
    ] {
        let limits = create_limits(FormatVersion::V4);
        let source = load_deployment(build_array_module(source_body, "$export_list"), 1, limits);
        let target = load_deployment(build_array_module(import_body, "$export_set"), 2, limits);
        let verdict = Workload::new(&source).unwrap().migrate_to(&target).unwrap();
        assert_eq!(verdict, build_verdict(expected_path), "{source_body} {import_body}");
    }
}

fn build_verdict(lost_path: Option<&str>) -> MigrationVerdict {
    lost_path.map_or(MigrationVerdict::Migrated, |path| MigrationVerdict::ChangedState {
        reason: format!("values are lost or changed in {path}"),
    })
}

/// An export and an answer of `query`.
type View<'a> = [&'a str; 2];

/// Migrates from a module that shows `before` after an input and `restored` after an import, to one
/// that shows `after`. The initial answer is [`INITIAL_ANSWER`].
fn migrate_views(before: View<'_>, restored: View<'_>, after: View<'_>) -> MigrationVerdict {
    migrate_varying_views(before, [restored; 2], after)
}

/// Like [`migrate_views`]. The source's imports alternate between the views of `restored`.
fn migrate_varying_views(
    before: View<'_>,
    restored: [View<'_>; 2],
    after: View<'_>,
) -> MigrationVerdict {
    let mut workload = create_view_workload(before, restored);
    workload.migrate_to(&load_view_module(2, before, [after; 2])).unwrap()
}

fn create_view_workload(before: View<'_>, restored: [View<'_>; 2]) -> Workload {
    let mut workload = Workload::new(&load_view_module(1, before, restored)).unwrap();
    apply_data(&mut workload, b"input").unwrap();
    workload
}

fn load_view_module(id: u32, before: View<'_>, imported: [View<'_>; 2]) -> Program {
    load_deployment(build_view_module(id, before, imported), id, create_limits(FormatVersion::V4))
}

/// The initial `layout` is 2 in module 1, and 0 in module 2.
fn build_view_module(id: u32, before: View<'_>, imported: [View<'_>; 2]) -> String {
    let layout = if id == 1 { 2 } else { 0 };
    let state = format!(r#"{{"layout":{layout},"balance":0,"is_open":false,"ids":{{}}}}"#);
    let (initial, mut data) = ([&state, INITIAL_ANSWER], String::new());
    for (index, text) in [initial, before, imported[0], imported[1]].concat().iter().enumerate() {
        data += &format!("(data (i32.const {}) {:?})", index * 100, format!("{text:100}"));
    }
    build_module(&format!(
        r#"{data} (global $at (mut i32) (i32.const 0))
        (func (export "apply") (param i32 i64 i64) (global.set $at (i32.const 200)))
        (func (export "import_state") (param i32)
          (global.set $at (select (i32.const 600) (i32.const 400) (i32.eq (global.get $at) (i32.const 400)))))
        (func (export "export_state") (call $emit (global.get $at) (i32.const 100)))
        (func (export "query") (param i32)
          (call $emit (i32.add (global.get $at) (i32.const 100)) (i32.const 100)))
        (global i32 (i32.const {id}))"#
    ))
}

const INITIAL_ANSWER: &str = r#"{"sum":0.0,"best":null,"items":{},"held":0}"#;
const STATE: &str = r#"{"x":1,"y":2}"#;
const REORDERED_STATE: &str = r#"{"y":2,"x":1}"#;

#[test]
fn an_answer_that_depends_on_the_order_of_a_map_is_no_loss() {
    for (state, before, after, expected_path) in [
        (REORDERED_STATE, r#"{"sum":14.750000000000002}"#, r#"{"sum":14.75}"#, None),
        (STATE, r#"{"sum":14.750000000000002}"#, r#"{"sum":14.75}"#, None),
        (REORDERED_STATE, r#"{"best":{"id":1}}"#, r#"{"best":{"id":0}}"#, None),
        (REORDERED_STATE, r#"{"items":{"x":1}}"#, r#"{"items":{"y":1}}"#, None),
        (REORDERED_STATE, r#"{"sum":-8.7e-11}"#, r#"{"sum":0.0}"#, None),
        (REORDERED_STATE, r#"{"sum":0.01}"#, r#"{"sum":0.0}"#, Some("/sum")),
        (STATE, r#"{"sum":14.76}"#, r#"{"sum":14.75}"#, Some("/sum")),
        (REORDERED_STATE, r#"{"sum":1.5,"held":7}"#, r#"{"sum":1.4,"held":0}"#, Some("/held")),
        (REORDERED_STATE, r#"{"items":{"x":1}}"#, r#"{"items":{}}"#, Some("/items")),
        (REORDERED_STATE, r#"{"items":{"x":[7]}}"#, r#"{"items":{"x":[]}}"#, Some("/items")),
    ] {
        let verdict = migrate_views([STATE, before], [state, after], [state, after]);
        assert_eq!(verdict, build_verdict(expected_path), "{state} {before} {after}");
    }
}

#[test]
fn a_value_that_only_the_import_of_the_source_drops_is_no_loss() {
    let (before, restored) = ([STATE, r#"{"held":2}"#], [r#"{"x":1,"y":0}"#, r#"{"held":0}"#]);
    for (answer, expected_path) in [(r#"{"renamed":2}"#, None), (r#"{"held":0}"#, Some("/held"))] {
        assert_eq!(migrate_views(before, restored, [STATE, answer]), build_verdict(expected_path));
    }
}

#[test]
fn a_change_that_is_the_same_in_every_order_of_a_map_is_a_loss() {
    for (before, after, expected_path) in [
        (r#"{"items":{"x":{"limit":500}}}"#, r#"{"items":{"x":{"limit":100}}}"#, Some("/items")),
        (r#"{"held":10}"#, r#"{"held":3}"#, Some("/held")),
        (r#"{"items":{"x":[1,2]}}"#, r#"{"items":{"x":[1,0]}}"#, Some("/items")),
        (r#"{"sum":14.750001}"#, r#"{"sum":14.75}"#, None),
    ] {
        let restored = [[REORDERED_STATE, after], [STATE, after]];
        let verdict = migrate_varying_views([STATE, before], restored, restored[0]);
        assert_eq!(verdict, build_verdict(expected_path), "{before} {after}");
    }
}

/// The answers before an import and after two imports, and the field that has a lost value.
const VARYING_ANSWERS: [([&str; 3], Option<&str>); 15] = [
    (
        [
            r#"{"items":{"x":{"a":8,"b":7,"c":7}}}"#,
            r#"{"items":{"x":{"a":7,"b":8,"c":7}}}"#,
            r#"{"items":{"x":{"a":7,"b":7,"c":8}}}"#,
        ],
        None,
    ),
    (
        [
            r#"{"items":{"x":{"a":1,"b":1.5,"c":500}}}"#,
            r#"{"items":{"x":{"a":2,"b":1.4,"c":100}}}"#,
            r#"{"items":{"x":{"a":1,"b":1.5,"c":100}}}"#,
        ],
        Some("/items"),
    ),
    (
        [
            r#"{"items":{"x":{"day":1,"limit":500}}}"#,
            r#"{"items":{"x":{"day":2,"limit":100}}}"#,
            r#"{"items":{"x":{"day":1,"limit":100}}}"#,
        ],
        Some("/items"),
    ),
    (
        [
            r#"{"items":{"x":{"day":1},"y":{"day":1}}}"#,
            r#"{"items":{"x":{"day":2},"y":{"day":3}}}"#,
            r#"{"items":{"x":{"day":1},"y":{"day":3}}}"#,
        ],
        None,
    ),
    (
        [
            r#"{"items":{"x":{"a":1.5,"b":2.5}}}"#,
            r#"{"items":{"x":{"a":1.4,"b":2.4}}}"#,
            r#"{"items":{"x":{"a":1.5,"b":2.4}}}"#,
        ],
        None,
    ),
    ([r#"{"held":4}"#, r#"{"held":0}"#, r#"{"held":4}"#], None),
    ([r#"{"items":{"x":-1.5e-5}}"#, r#"{"items":{"x":0.0}}"#, r#"{"items":{"x":3e-5}}"#], None),
    ([r#"{"items":{"x":[7]}}"#, r#"{"items":{"x":[]}}"#, r#"{"items":{"x":[7]}}"#], None),
    (
        [r#"{"items":{"x":1,"y":7}}"#, r#"{"items":{"x":2,"y":0}}"#, r#"{"items":{"x":1,"y":0}}"#],
        Some("/items"),
    ),
    ([r#"{"sum":-8.7e-11}"#, r#"{"sum":0.0}"#, r#"{"sum":2.9e-11}"#], None),
    ([r#"{"sum":0.01}"#, r#"{"sum":0.0}"#, r#"{"sum":0.0}"#], Some("/sum")),
    ([r#"{"best":"x"}"#, r#"{"best":"y"}"#, r#"{"best":"z"}"#], None),
    ([r#"{"sum":14.750001}"#, r#"{"sum":14.75}"#, r#"{"sum":14.749999}"#], None),
    ([r#"{"items":{"x":1}}"#, r#"{"items":{"y":1}}"#, r#"{"items":{"z":1}}"#], None),
    ([r#"{"best":1,"held":9}"#, r#"{"best":2,"held":3}"#, r#"{"best":1,"held":3}"#], Some("/held")),
];

#[test]
fn a_tie_behind_a_sorted_export_is_no_loss() {
    for (answers, expected_path) in VARYING_ANSWERS {
        let [before, first, second] = answers.map(|answer| [STATE, answer]);
        let verdict = migrate_varying_views(before, [first, second], first);
        assert_eq!(verdict, build_verdict(expected_path), "{answers:?}");
    }
}

#[test]
fn a_dry_run_omits_the_fields_that_vary_between_imports() {
    for (answers, expected_path) in VARYING_ANSWERS {
        let [before, first, second] = answers.map(|answer| [STATE, answer]);
        let mut workload = create_view_workload(before, [first, second]);
        let ([before, after, _], initial) = (answers.map(str::as_bytes), INITIAL_ANSWER.as_bytes());
        let changes =
            workload.list_changed_answers(Answers { before, after, initial: Some(initial) });
        let paths: Vec<_> = changes.unwrap().into_iter().map(|change| change.field_path).collect();
        assert_eq!(paths, expected_path.as_slice(), "{answers:?}");
    }
}

/// A known issue: the map has one order after every import, which could have changed the answer too.
#[test]
#[should_panic(expected = "the omitted summand is lost unnoticed")]
fn an_omitted_summand_beside_a_map_without_a_seed_is_lost() {
    let after = [REORDERED_STATE, r#"{"held":3}"#];
    let verdict = migrate_views([STATE, r#"{"held":10}"#], after, after);
    assert!(verdict != MigrationVerdict::Migrated, "the omitted summand is lost unnoticed");
}

/// A known issue: a sorted export hides the map's other order, which is the same after every import.
#[test]
#[should_panic(expected = "another winner of a tie counts as a loss")]
fn a_tie_in_a_map_without_a_seed_is_no_loss() {
    let after = [STATE, r#"{"best":"y"}"#];
    let verdict = migrate_views([STATE, r#"{"best":"x"}"#], after, after);
    assert!(verdict == MigrationVerdict::Migrated, "another winner of a tie counts as a loss");
}

/// A known issue: only an import of the source would tell its list from a set.
#[test]
#[should_panic(expected = "the order of the list is lost unnoticed")]
fn a_list_that_the_source_does_not_import_keeps_its_order() {
    let limits = create_limits(FormatVersion::V4);
    let source = load_deployment(build_array_module("unreachable", "$export_list"), 1, limits);
    let target = build_array_module("(call $swap (i32.const 8))", "$export_set");
    let verdict = Workload::new(&source).unwrap().migrate_to(&load_deployment(target, 2, limits));
    assert!(
        verdict.unwrap() != MigrationVerdict::Migrated,
        "the order of the list is lost unnoticed"
    );
}

#[test]
fn an_overwritten_field_is_a_loss_although_the_source_computes_it_again() {
    for (before, after, expected_path) in [
        (r#"{"balance":200}"#, r#"{"balance":0}"#, Some("/balance")),
        (r#"{"balance":200}"#, r#"{"balance":100}"#, Some("/balance")),
        (r#"{"ids":{"a":1}}"#, r#"{"ids":{}}"#, Some("/ids")),
        (r#"{"ids":{"a":{"paid":true}}}"#, r#"{"ids":{"a":{"paid":false}}}"#, Some("/ids")),
        (r#"{"layout":2}"#, r#"{"layout":0}"#, None),
        (r#"{"ids":{"a":1,"b":-1}}"#, r#"{"ids":{"a":1}}"#, Some("/ids")),
        (r#"{"balance":0}"#, r#"{"balance":200}"#, Some("/balance")),
        (r#"{"balance":200}"#, r#"{"balance":null}"#, Some("/balance")),
        (r#"{"is_open":false}"#, r#"{"is_open":true}"#, Some("/is_open")),
        (r#"{"ids":{"a":"gold"}}"#, r#"{"ids":{"a":"silver"}}"#, Some("/ids")),
        (r#"{"ids":[{"a":1},{"a":2}]}"#, r#"{"ids":[{"a":1},{"a":3}]}"#, Some("/ids")),
        (r#"{"ids":[1,2]}"#, r#"{"ids":[1]}"#, Some("/ids")),
        (r#"{"variant":"b","reserve":0}"#, r#"{"variant":"b"}"#, None),
        (r#"{"ids":[{"a":1,"b":0},{"a":2,"b":0}]}"#, r#"{"ids":[{"a":1},{"a":2}]}"#, None),
        (r#"{"balance":200}"#, r#"{"balance":"200"}"#, None),
        (r#"{"balance":200,"ids":{"a":{"paid":false}}}"#, r#"{"ids":{"a":{}}}"#, None),
    ] {
        let verdict = migrate_views([before, "{}"], [before, "{}"], [after, "{}"]);
        assert_eq!(verdict, build_verdict(expected_path), "{before} {after}");
    }
    // The initial `layout` of the target is 3.
    for (after, expected_path) in [
        (r#"{"layout":0}"#, Some("/layout")),
        (r#"{"layout":1}"#, Some("/layout")),
        (r#"{"layout":3}"#, None),
    ] {
        let before = r#"{"layout":2}"#;
        let verdict = migrate_texts(
            before,
            (before, Import::Constant(before)),
            (r#"{"layout":3}"#, Import::Constant(after)),
        );
        assert_eq!(verdict, build_verdict(expected_path), "{after}");
    }
}

/// What a module exports after an import.
#[derive(Clone, Copy)]
enum Import<'a> {
    /// This text, as if the module had computed every value again.
    Constant(&'a str),
    /// Like `Constant`, but the import traps on a text that contains `null`.
    RefuseNull(&'a str),
    /// The imported text, with each first string replaced by the second, which is no longer.
    Replace(&'a [[&'a str; 2]]),
}

/// Migrates the state `before`. `source` and `target` are a module's initial state and its import.
fn migrate_texts(
    before: &str,
    source: (&str, Import<'_>),
    target: (&str, Import<'_>),
) -> MigrationVerdict {
    let load_module = |id, (initial, import): (&str, Import<'_>)| {
        let (mut data, mut body) = (String::new(), String::new());
        match import {
            Import::Constant(text) | Import::RefuseNull(text) => {
                data = format!("(data (i32.const 1024) {text:?})");
                body = format!(
                    "(memory.copy (i32.const 0) (i32.const 1024) (i32.const 512))
                    (global.set $length (i32.const {}))",
                    text.len()
                );
                if let Import::RefuseNull(_) = import {
                    let null = u32::from_le_bytes(*b"null");
                    body = format!(
                        "(loop $next_position
                          (if (i32.eq (i32.load (local.get 0)) (i32.const {null})) (then unreachable))
                          (br_if $next_position (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))
                        {body}"
                    );
                }
            }
            Import::Replace(replacements) => {
                for (index, [old, new]) in replacements.iter().enumerate() {
                    let (at, length) = (1024 + index * 128, old.len());
                    data += &format!("(data (i32.const {at}) {:?})", format!("{old}{new:length$}"));
                    body += &format!("(call $replace (i32.const {at}) (i32.const {length}))");
                }
            }
        }
        let module = build_module(&format!(
            r#"(data (i32.const 0) {initial:?}) {data} (global i32 (i32.const {id}))
            (global $length (mut i32) (i32.const {}))
            (func $replace (param $old i32) (param $count i32) (local $at i32) (local $index i32)
              (loop $next_position
                (local.set $index (i32.const 0))
                (block $mismatch
                  (loop $next_byte
                    (br_if $mismatch (i32.ne (i32.load8_u (i32.add (local.get $at) (local.get $index)))
                      (i32.load8_u (i32.add (local.get $old) (local.get $index)))))
                    (br_if $next_byte (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (local.get $count))))
                  (memory.copy (local.get $at) (i32.add (local.get $old) (local.get $count)) (local.get $count)))
                (br_if $next_position (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (global.get $length)))))
            (func (export "apply") (param i32 i64 i64) (call $read (i32.const 0)) (global.set $length (local.get 0)))
            (func (export "import_state") (param i32) (call $read (i32.const 0)) (global.set $length (local.get 0)) {body})
            (func (export "export_state") (call $emit (i32.const 0) (global.get $length)))"#,
            initial.len()
        ));
        load_deployment(module, id, create_limits(FormatVersion::V4))
    };
    let mut workload = Workload::new(&load_module(1, source)).unwrap();
    apply_data(&mut workload, before.as_bytes()).unwrap();
    workload.migrate_to(&load_module(2, target)).unwrap()
}

#[test]
fn a_change_from_one_default_to_another_is_a_loss_unless_it_is_a_version() {
    for (name, is_lost) in [
        ("limit", true),
        ("conversion", true),
        ("terms_version", true),
        ("version", false),
        ("schemaVersion", false),
        ("layout_version", false),
    ] {
        let [before, after] = [100, 50].map(|value| format!(r#"{{"{name}":{value}}}"#));
        let [source, target] = [&before, &after].map(|state| (&state[..], Import::Constant(state)));
        let expected = build_verdict(is_lost.then_some(&format!("/{name}")));
        assert_eq!(migrate_texts(&before, source, target), expected);
    }
}

#[test]
fn a_version_that_only_the_import_sets_is_no_loss() {
    for (name, value, is_lost) in
        [("version", 2, false), ("version", 0, false), ("version", 7, true), ("limit", 2, true)]
    {
        let [initial, before] = [0, value].map(|value| format!(r#"{{"{name}":{value}}}"#));
        let source = Import::Replace(&[["0", "2"], ["3", "2"]]);
        let target = Import::Replace(&[["0", "3"], ["2", "3"], ["7", "3"]]);
        let verdict = migrate_texts(&before, (&initial, source), (&initial, target));
        assert_eq!(verdict, build_verdict(is_lost.then_some(&format!("/{name}"))), "{before}");
    }
}

#[test]
fn a_counter_that_is_named_version_is_no_version_of_the_layout() {
    // The source counts the events again, and the target resets the count.
    let initial = r#"{"events":[],"version":0}"#;
    let source = Import::Replace(&[[r#"[8,9],"version":0"#, r#"[8,9],"version":2"#]]);
    let target = Import::Replace(&[["2", "0"]]);
    let before = r#"{"events":[8,9],"version":2}"#;
    let verdict = migrate_texts(before, (initial, source), (initial, target));
    assert_eq!(verdict, build_verdict(Some("/version")));
}

#[test]
fn another_variant_of_an_enum_is_a_loss() {
    let initial = r#"{"items":[],"mode":{"Fixed":1}}"#;
    for (before, after, expected_path) in [
        (r#"{"items":[{"Credit":5}]}"#, r#"{"items":[{"Debit":5}]}"#, Some("/items")),
        (
            r#"{"items":[{"Debit":3},{"Credit":5}]}"#,
            r#"{"items":[{"Debit":3},{"Debit":5}]}"#,
            Some("/items"),
        ),
        (r#"{"items":[{"a":{"Credit":5}}]}"#, r#"{"items":[{"a":{"Debit":5}}]}"#, Some("/items")),
        (r#"{"mode":{"Fixed":7}}"#, r#"{"mode":{"Percent":7}}"#, Some("/mode")),
        (r#"{"mode":{"Fixed":1}}"#, r#"{"mode":{"Percent":1}}"#, Some("/mode")),
        (r#"{"items":[{"Credit":{"a":5,"b":0}}]}"#, r#"{"items":[{"Credit":{"a":5}}]}"#, None),
        (r#"{"items":[{"a":5,"b":0}]}"#, r#"{"items":[{"a":5,"c":0}]}"#, None),
        (r#"{"count":0}"#, r#"{"total":0}"#, None),
    ] {
        let [source, target] = [before, after].map(|state| (initial, Import::Constant(state)));
        assert_eq!(migrate_texts(before, source, target), build_verdict(expected_path), "{before}");
    }
}

#[test]
fn a_dropped_entry_of_any_map_that_the_target_imports_is_a_loss() {
    let initial = r#"{"ids":{},"items":[],"limits":{"EUR":1,"USD":2},"option":null}"#;
    for (before, expected_path) in [
        (r#"{"ids":{"a":{"EUR":1,"USD":2}}}"#, "/ids"),
        (r#"{"items":[{"EUR":3},{"EUR":1,"USD":2}]}"#, "/items"),
        (r#"{"limits":{"EUR":1,"USD":2}}"#, "/limits"),
        (r#"{"option":{"EUR":1,"USD":2}}"#, "/option"),
    ] {
        let source = (initial, Import::Constant(before));
        let map_import = Import::Replace(&[[r#","USD":2"#, ""]]);
        let verdict = migrate_texts(before, source, (initial, map_import));
        assert_eq!(verdict, build_verdict(Some(expected_path)), "{before}");
        // A struct keeps no unknown name.
        let after = before.replace(r#","USD":2"#, "");
        let verdict = migrate_texts(before, source, (initial, Import::Constant(&after)));
        assert_eq!(verdict, MigrationVerdict::Migrated, "{before}");
    }
}

#[test]
fn another_value_of_another_type_is_a_loss_unless_the_source_reads_it() {
    let (initial, before) = (r#"{"balance":0}"#, r#"{"balance":200}"#);
    let (computes, reads) = (Import::Constant(before), Import::Replace(&[[r#""2.00""#, "200"]]));
    for (after, source, expected_path) in [
        (r#"{"balance":"7"}"#, computes, Some("/balance")),
        (r#"{"balance":{"cents":0}}"#, computes, Some("/balance")),
        (r#"{"balance":"200"}"#, computes, None),
        (r#"{"balance":{"cents":200,"currency":"EUR"}}"#, computes, None),
        (r#"{"balance":"2.00"}"#, reads, None),
    ] {
        let verdict = migrate_texts(before, (initial, source), (initial, Import::Constant(after)));
        assert_eq!(verdict, build_verdict(expected_path), "{after}");
    }
}

#[test]
fn a_default_of_another_type_is_no_loss() {
    let initial = r#"{"frozen":false,"ids":{}}"#;
    let target_initial = r#"{"frozen":"Active","ids":{}}"#;
    for (before, after, expected_path) in [
        (r#"{"frozen":false}"#, r#"{"frozen":"Active"}"#, None),
        (r#"{"ids":{"a":{"frozen":false}}}"#, r#"{"ids":{"a":{"frozen":"Active"}}}"#, None),
        (r#"{"frozen":false}"#, r#"{"frozen":"Frozen"}"#, Some("/frozen")),
        (r#"{"frozen":true}"#, r#"{"frozen":"Active"}"#, Some("/frozen")),
    ] {
        let source = (initial, Import::Constant(before));
        let verdict = migrate_texts(before, source, (target_initial, Import::Constant(after)));
        assert_eq!(verdict, build_verdict(expected_path), "{before} {after}");
    }
}

#[test]
fn another_default_amount_of_another_type_is_a_loss() {
    let [before, after] = [r#"{"limit":500}"#, r#"{"limit":"100.00"}"#];
    let [source, target] = [before, after].map(|state| (state, Import::Constant(state)));
    assert_eq!(migrate_texts(before, source, target), build_verdict(Some("/limit")));
}

#[test]
fn a_version_of_another_type_is_no_loss() {
    for before in [r#"{"version":2}"#, r#"{"version":{"major":2,"minor":1}}"#] {
        let after = r#"{"version":"1.0"}"#;
        let [source, target] = [before, after].map(|state| (state, Import::Constant(state)));
        assert_eq!(migrate_texts(before, source, target), MigrationVerdict::Migrated, "{before}");
    }
}

#[test]
fn a_conversion_in_an_entry_hides_no_loss_of_another_field() {
    let (initial, before) = (r#"{"cards":{}}"#, r#"{"cards":{"a":{"limit":500,"spent":1250}}}"#);
    let after = r#"{"cards":{"a":{"limit":"100.00","spent":"12.50"}}}"#;
    let [spent, limit] = [[r#""12.50""#, "1250"], [r#""100.00""#, "500"]];
    let default_limit = [r#""limit":null"#, r#""limit":500"#];
    for (replacements, expected_path) in
        [(&[spent, limit, default_limit][..], Some("/cards")), (&[spent, limit], None)]
    {
        let source = (initial, Import::Replace(replacements));
        let verdict = migrate_texts(before, source, (initial, Import::Constant(after)));
        assert_eq!(verdict, build_verdict(expected_path));
    }
}

#[test]
#[should_panic(expected = "the check passes a lost limit")]
fn a_conversion_in_an_optional_struct_hides_no_loss_of_another_field() {
    let (initial, before) = (r#"{"card":null}"#, r#"{"card":{"limit":500,"spent":1250}}"#);
    let after = r#"{"card":{"limit":"100.00","spent":"12.50"}}"#;
    let replacements =
        [[r#""12.50""#, "1250"], [r#""100.00""#, "500"], [r#""limit":null"#, r#""limit":500"#]];
    let source = (initial, Import::Replace(&replacements));
    let verdict = migrate_texts(before, source, (initial, Import::Constant(after)));
    assert_ne!(verdict, MigrationVerdict::Migrated, "the check passes a lost limit");
}

#[test]
fn a_setting_below_the_name_of_a_version_is_no_version() {
    for (before, expected_path) in [
        (r#"{"format":{"decimals":2}}"#, Some("/format/decimals")),
        (r#"{"format":{"number":2}}"#, Some("/format/number")),
        (r#"{"format":{"version":2}}"#, None),
        (r#"{"version":{"major":2}}"#, None),
        (r#"{"version":{"number":2}}"#, None),
        (r#"{"schema":{"number":2}}"#, None),
        (r#"{"schema":{"revision":2}}"#, None),
        (r#"{"version":[2,0]}"#, None),
    ] {
        let after = before.replace('2', "3");
        let [source, target] = [before, &after].map(|state| (state, Import::Constant(state)));
        assert_eq!(migrate_texts(before, source, target), build_verdict(expected_path), "{before}");
    }
}

#[test]
fn an_entry_that_an_allow_list_drops_is_a_loss() {
    let [initial, before, after] =
        [r#"{"ids":{}}"#, r#"{"ids":{"a":{"EUR":1,"USD":2}}}"#, r#"{"ids":{"a":{"EUR":1}}}"#];
    let source = (initial, Import::Constant(before));
    let verdict = migrate_texts(before, source, (initial, Import::RefuseNull(after)));
    assert_eq!(verdict, build_verdict(Some("/ids")));
}

/// A known issue: no initial state shows the new default of an entry.
#[test]
#[should_panic(expected = "the wrong conversion passes")]
fn a_wrong_conversion_of_a_zero_in_an_entry_is_a_loss() {
    let [source, target] = [r#"{"ids":{"a":0}}"#, r#"{"ids":{"a":"7"}}"#]
        .map(|state| (r#"{"ids":{}}"#, Import::Constant(state)));
    let verdict = migrate_texts(r#"{"ids":{"a":0}}"#, source, target);
    assert!(verdict != MigrationVerdict::Migrated, "the wrong conversion passes");
}

/// A known issue: the names of the entry look like the keys of a map.
#[test]
#[should_panic(expected = "the omitted value passes")]
fn an_omitted_value_beside_two_varying_values_is_a_loss() {
    let [before, first, second] = [
        r#"{"items":{"x":{"a":1,"b":1,"c":500}}}"#,
        r#"{"items":{"x":{"a":2,"b":2,"c":100}}}"#,
        r#"{"items":{"x":{"a":1,"b":1,"c":100}}}"#,
    ]
    .map(|answer| [STATE, answer]);
    let verdict = migrate_varying_views(before, [first, second], first);
    assert!(verdict != MigrationVerdict::Migrated, "the omitted value passes");
}

/// A known issue: neither module imports the map, so its key looks like a removed field.
#[test]
#[should_panic(expected = "the dropped entry passes")]
fn a_dropped_entry_of_a_nested_map_that_the_source_computes_again_is_a_loss() {
    let [before, after] = [r#"{"ids":{"a":{"EUR":1,"USD":2}}}"#, r#"{"ids":{"a":{"EUR":1}}}"#]
        .map(|state| [state, "{}"]);
    let verdict = migrate_views(before, before, after);
    assert!(verdict != MigrationVerdict::Migrated, "the dropped entry passes");
}

/// Migrates `[[1,2],[2,1]]` to `[[2,1],[1,2]]`. The source exports `outer_probe` after it has imported
/// a repeated pair, and `inner_probe` after repeated numbers.
fn migrate_mirrored_arrays(outer_probe: &str, inner_probe: &str) -> MigrationVerdict {
    let load_module = |id, state: &str| {
        // The digits at the offsets 4 and 8 identify the imported text.
        let source = build_module(&format!(
            r#"(data (i32.const 0) "{state:20}{outer_probe:20}{inner_probe:20}")
            (global $at (mut i32) (i32.const 0))
            (func (export "apply") (param i32 i64 i64))
            (func (export "import_state") (param i32) (call $read (i32.const 100))
              (if (i32.eq (i32.load8_u (i32.const 108)) (i32.const 49)) (then (global.set $at (i32.const 20))))
              (if (i32.eq (i32.load8_u (i32.const 104)) (i32.const 49)) (then (global.set $at (i32.const 40)))))
            (func (export "export_state") (call $emit (global.get $at) (i32.const 20)))"#
        ));
        load_deployment(source, id, create_limits(FormatVersion::V4))
    };
    let mut workload = Workload::new(&load_module(1, "[[1,2],[2,1]]")).unwrap();
    workload.migrate_to(&load_module(2, "[[2,1],[1,2]]")).unwrap()
}

#[test]
fn swapped_fields_of_mirrored_tuples_are_a_loss() {
    for (outer_probe, inner_probe, expected_path) in [
        ("[[1,2],[1,2]]", "[[1,1],[2,2]]", Some("the exported state")),
        ("[[1,2]]", "[[1,1],[2,2]]", None),
        ("[[1,2],[1,2]]", "[[1],[2]]", None),
    ] {
        let verdict = migrate_mirrored_arrays(outer_probe, inner_probe);
        assert_eq!(verdict, build_verdict(expected_path), "{outer_probe} {inner_probe}");
    }
}

#[test]
fn a_repeated_import_has_memory_for_the_previous_state() {
    let [first, second] = [r#"{"best":"y"}"#, r#"{"best":"x"}"#].map(|answer| [STATE, answer]);
    // Each import allocates three times the limit of 8 MiB.
    let import = r#"(func (export "import_state") (param i32)"#;
    let allocation =
        "(if (i32.lt_s (memory.grow (i32.const 384)) (i32.const 0)) (then unreachable))";
    let source = build_view_module(1, second, [first, second])
        .replace(import, &format!("{import} {allocation}"));
    let program = load_deployment(source, 1, create_limits(FormatVersion::V4));
    let mut workload = Workload::new(&program).unwrap();
    apply_data(&mut workload, b"input").unwrap();
    let verdict = workload.migrate_to(&load_view_module(2, second, [first; 2])).unwrap();
    assert_eq!(verdict, MigrationVerdict::Migrated);
}
