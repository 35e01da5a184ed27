//! The rules by which a migration keeps a JSON state, with modules whose import is scripted.

use tailfold_protocol::{
    deployment::{Deployment, MigrationVerdict},
    release::AllowedChanges,
    version::FormatVersion,
};
use tailfold_runtime::LossCheck;

use crate::*;

fn create_limits() -> GuestLimits {
    GuestLimits { sandbox_version: FormatVersion::V5, ..GuestLimits::default() }
}

fn load_target(source: &str, paths: &[String], is_rollback: bool) -> Program {
    let limits = create_limits();
    let module = RUNTIME.prepare_module(source.as_bytes(), &limits).unwrap();
    let deployment = Deployment {
        allowed_changes: AllowedChanges::parse(paths).unwrap(),
        has_earlier_module: is_rollback,
        ..module.create_deployment(DeploymentId(2), limits)
    };
    RUNTIME.load_program(&deployment, &module.bytes).unwrap()
}

/// Returns the paths that `target` must declare, after asserting that it passes with all and only with all.
fn list_required_paths(
    workload: &mut Workload,
    target: &str,
    is_rollback: bool,
    check: LossCheck,
) -> String {
    let mut find_loss = |paths: &[String]| {
        workload.migrate_copy(&load_target(target, paths, is_rollback), check).unwrap().unwrap().1
    };
    let Some(loss) = find_loss(&[]) else { return "none".into() };
    let paths = loss.paths.list_declarations();
    assert!(find_loss(&paths).is_none() && find_loss(&paths[1..]).is_some(), "{paths:?}");
    paths.join(" ")
}

fn start_workload(source: &str, input: &str) -> Workload {
    let mut workload = Workload::new(&load_deployment(source, 1, create_limits())).unwrap();
    apply_data(&mut workload, input.as_bytes()).unwrap();
    workload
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
fn another_order_is_a_change_unless_the_source_shows_that_the_array_is_a_set() {
    let (swap_ids, swap_pair) = ("(call $swap (i32.const 8))", "(call $swap (i32.const 21))");
    let swap_both = &format!("{swap_ids} {swap_pair}");
    // Overwrites an element with spaces.
    let drop_one_id = "(i32.store16 (i32.const 9) (i32.const 0x2020))";
    for (export, source_body, target_body, expected) in [
        ("$export_set", "", swap_ids, "none"),
        ("$export_list", "", swap_ids, "/ids/0 /ids/1"),
        ("$export_set", "", swap_pair, "/pair/0 /pair/1"),
        ("$export_set", "", swap_both, "/pair/0 /pair/1"),
        ("$export_list", "unreachable", swap_ids, "/ids/0 /ids/1"),
        ("$export_list", drop_one_id, swap_ids, "/ids/0 /ids/1"),
    ] {
        let mut workload = start_workload(&build_array_module(source_body, export), "");
        let target = build_array_module(target_body, "$export_set");
        let paths = list_required_paths(&mut workload, &target, false, LossCheck::Run);
        assert_eq!(paths, expected, "{export} {source_body} {target_body}");
    }
}

#[test]
fn a_rollback_removes_a_reordered_initial_value_only_if_it_is_a_set() {
    let (swap_ids, swap_pair) = ("(call $swap (i32.const 8))", "(call $swap (i32.const 21))");
    let target = build_view_module([["{}"; 2]; 3]);
    for (export, apply_body, expected) in [
        ("$export_set", swap_ids, "none"),
        ("$export_list", swap_ids, "/ids"),
        ("$export_set", &format!("{swap_ids} {swap_pair}"), "/pair"),
        ("$export_set", "(i32.store8 (i32.const 8) (i32.const 55))", "/ids"),
    ] {
        let source = build_array_module("", export)
            .replace("(param i32 i64 i64)", &format!("(param i32 i64 i64) {apply_body}"));
        let paths =
            list_required_paths(&mut start_workload(&source, ""), &target, true, LossCheck::Run);
        assert_eq!(paths, expected, "{export} {apply_body}");
    }
}

/// An export and an answer of `query`.
type Views<'a> = [&'a str; 2];

/// Builds a module that shows `initial`, then `applied` after an input, and `imported` after an import.
fn build_view_module([initial, applied, imported]: [Views<'_>; 3]) -> String {
    let mut data = String::new();
    for (index, text) in [initial, applied, imported].concat().iter().enumerate() {
        data += &format!("(data (i32.const {}) {:?})", index * 100, format!("{text:100}"));
    }
    build_module(&format!(
        r#"{data} (global $at (mut i32) (i32.const 0))
        (func (export "apply") (param i32 i64 i64) (global.set $at (i32.const 200)))
        (func (export "import_state") (param i32) (global.set $at (i32.const 400)))
        (func (export "export_state") (call $emit (global.get $at) (i32.const 100)))
        (func (export "query") (param i32)
          (call $emit (i32.add (global.get $at) (i32.const 100)) (i32.const 100)))"#
    ))
}

/// Returns the paths that a deployment and that a rollback must declare for a migration from the export
/// `before` to `after`. The source exports `restored` after any import.
fn migrate_exports(
    [initial, target_initial]: [&str; 2],
    [before, restored, after]: [&str; 3],
) -> [String; 2] {
    let source = build_view_module([initial, before, restored].map(|state| [state, "{}"]));
    let target = build_view_module([target_initial, "", after].map(|state| [state, "{}"]));
    [false, true].map(|is_rollback| {
        list_required_paths(&mut start_workload(&source, ""), &target, is_rollback, LossCheck::Run)
    })
}

#[test]
fn a_changed_value_needs_a_declaration_although_the_source_computes_it_again() {
    let initial = r#"{"balance":0,"limit":500,"version":2,"ids":{},"items":[],"mode":{"Fixed":1},"card":null}"#;
    for (before, after, expected) in [
        (r#"{"balance":200}"#, r#"{"balance":200.0,"added":1}"#, "none"),
        (r#"{"balance":200}"#, r#"{"balance":0}"#, "/balance"),
        (r#"{"balance":0}"#, r#"{"balance":200}"#, "/balance"),
        (r#"{"balance":200}"#, r#"{"balance":null}"#, "/balance"),
        (r#"{"balance":200}"#, r#"{"balance":"200"}"#, "/balance"),
        (r#"{"balance":200}"#, r#"{"balance":{"cents":200}}"#, "/balance"),
        (r#"{"limit":500}"#, r#"{"limit":100}"#, "/limit"),
        (r#"{"version":2}"#, r#"{"version":3}"#, "/version"),
        (r#"{"ids":{"a":1,"b":-1}}"#, r#"{"ids":{"a":1}}"#, "/ids/*"),
        (r#"{"ids":{"a":0}}"#, r#"{"ids":{"a":"7"}}"#, "/ids/*"),
        (r#"{"ids":{"a":{"paid":true}}}"#, r#"{"ids":{"a":{"paid":false}}}"#, "/ids/*/paid"),
        (r#"{"ids":{"a":{"EUR":1,"USD":2}}}"#, r#"{"ids":{"a":{"EUR":1}}}"#, "/ids/*/USD"),
        (r#"{"items":[{"a":1},{"a":2}]}"#, r#"{"items":[{"a":1},{"a":3}]}"#, "/items/*/a"),
        (r#"{"items":[1,2]}"#, r#"{"items":[1]}"#, "/items"),
        (r#"{"items":[1,2]}"#, r#"{"items":[2,1]}"#, "/items/*"),
        (r#"{"items":[[1,2],[2,1]]}"#, r#"{"items":[[2,1],[1,2]]}"#, "/items/*/*"),
        (r#"{"items":[{"Credit":0}]}"#, r#"{"items":[{"Debit":0}]}"#, "/items/*/Credit"),
        (r#"{"mode":{"Fixed":1}}"#, r#"{"mode":{"Percent":1}}"#, "/mode/Fixed"),
        (r#"{"balance":0}"#, r#"{"Closed":0}"#, "/balance"),
        (
            r#"{"card":{"limit":500,"spent":1250}}"#,
            r#"{"card":{"limit":"100.00","spent":"12.50"}}"#,
            "/card/limit /card/spent",
        ),
        (r#"{"a/b~":1,"c\n":{"d":1}}"#, r#"{"a/b~":2,"c\n":{"d":1}}"#, "/a~1b~0"),
        (r#"{"card":{"c\n":1}}"#, r#"{"card":{"c\n":2}}"#, "/card/*"),
    ] {
        let paths = migrate_exports([initial, r#"{"mode":{}}"#], [before, before, after]);
        assert_eq!(paths, [expected; 2], "{before} {after}");
    }
}

#[test]
fn a_removed_field_needs_a_declaration_unless_it_has_its_default() {
    let initials = [
        r#"{"a":0,"limit":500,"fee":0,"ids":{},"rates":{"x":1}}"#,
        r#"{"a":0,"ids":{},"rates":{"x":1}}"#,
    ];
    let entries = r#"{"ids":{"k":{"a":1,"b":[]}}}"#;
    for (before, restored, after, expected) in [
        (r#"{"a":1,"limit":500}"#, "{}", r#"{"a":1}"#, ["/limit", "none"]),
        (r#"{"a":1,"limit":0}"#, "{}", r#"{"a":1}"#, ["/limit", "/limit"]),
        // The source's import fills the field with another default.
        (r#"{"a":1,"limit":7}"#, r#"{"limit":7}"#, r#"{"a":1}"#, ["/limit", "none"]),
        (r#"{"a":1,"limit":0}"#, r#"{"limit":0}"#, r#"{"a":1}"#, ["/limit", "none"]),
        (r#"{"a":1,"limit":500}"#, "{}", r#"{"a":1,"cap":0}"#, ["/limit", "/limit"]),
        (r#"{"a":1,"fee":0}"#, "{}", r#"{"a":1,"legacy":0}"#, ["none", "none"]),
        (r#"{"a":1,"fee":3}"#, "{}", r#"{"a":1}"#, ["/fee", "/fee"]),
        (r#"{"rates":{"x":1}}"#, "{}", r#"{"rates":{}}"#, ["/rates/x", "/rates/x"]),
        (entries, entries, r#"{"ids":{"k":{"a":1}}}"#, ["/ids/*/b", "none"]),
        (
            r#"{"l":[{"b":0},{}]}"#,
            r#"{"l":[{},{"b":0}]}"#,
            r#"{"l":[{},{"b":1}]}"#,
            ["/l/*/b", "/l/*/b"],
        ),
        (r#"{"ids":{"k":0}}"#, r#"{"ids":{}}"#, r#"{"ids":{}}"#, ["/ids/*", "/ids/*"]),
    ] {
        assert_eq!(
            migrate_exports(initials, [before, restored, after]),
            expected,
            "{before} {after}"
        );
    }
}

#[test]
fn a_changed_answer_needs_a_declaration_unless_the_source_restores_it() {
    let (state, reordered) = (r#"{"x":1,"y":2}"#, r#"{"y":2,"x":1}"#);
    let initial = ["{}", r#"{"sum":0.0,"best":null,"items":{},"held":0}"#];
    for (export, before, after, expected) in [
        (state, r#"{"sum":14.750000000000002}"#, r#"{"sum":14.75}"#, "none"),
        (state, r#"{"sum":2499999.99}"#, r#"{"sum":2500000.0}"#, "query:/sum"),
        (reordered, r#"{"held":10}"#, r#"{"held":3}"#, "query:/held"),
        (reordered, r#"{"best":"x"}"#, r#"{"best":"y"}"#, "query:/best"),
        (
            reordered,
            r#"{"items":{"x":{"limit":500}}}"#,
            r#"{"items":{"x":{"limit":100}}}"#,
            "query:/items/*/limit",
        ),
        (reordered, r#"{"keys":["x","y"]}"#, r#"{"keys":["y","x"]}"#, "none"),
        (state, r#"{"keys":["x","y"]}"#, r#"{"keys":["y","x"]}"#, "query:/keys/*"),
        (state, "held: 1", "held: 10", "query:"),
    ] {
        let target = build_view_module([initial, initial, [export, after]]);
        for (restored, check, expected) in [
            ([export, after], LossCheck::Run, expected),
            ([state, before], LossCheck::Run, "none"),
            ([state, before], LossCheck::RunWithAnswers, expected),
        ] {
            let mut workload =
                start_workload(&build_view_module([initial, [state, before], restored]), "");
            assert_eq!(
                list_required_paths(&mut workload, &target, false, check),
                expected,
                "{before} {check:?}"
            );
        }
    }
}

#[test]
fn the_dry_run_of_a_return_accepts_an_answer_that_lacks_only_the_markers_of_the_export() {
    let [initial, before, after] =
        ["{\"ids\":{}}", "{\"ids\":{\r\"7\":{\"a\":1,\"b\":0}}}", "{\"ids\":{\r\"7\":{\"a\":1}}}"]
            .map(|export| [export.to_owned(), export.replace('\r', "")]);
    let [initial, before, after] =
        [&initial, &before, &after].map(|views| views.each_ref().map(String::as_str));
    // The answer is one byte shorter than the export, also with its padding.
    let [source, target] = [[initial, before, before], [initial, initial, after]].map(|views| {
        build_view_module(views).replace("100)) (i32.const 100)", "100)) (i32.const 99)")
    });
    let mut workload = start_workload(&source, "");
    assert_eq!(
        list_required_paths(&mut workload, &target, true, LossCheck::RunWithAnswers),
        "none"
    );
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
        load_deployment(source, id, create_limits())
    };
    let mut workload = Workload::new(&load_module(1, query_bytes)).unwrap();
    apply_data(&mut workload, input.as_bytes()).unwrap();
    workload.migrate_to(&load_module(2, target_query_bytes)).unwrap()
}

#[test]
fn a_value_that_only_the_query_shows_is_lost() {
    for (target_query_bytes, path) in [(13, "query:/b"), (0, "the answer of `query`")] {
        let loss = MigrationVerdict::ChangedState {
            reason: format!("values are lost or changed in {path}"),
        };
        assert_eq!(migrate_partial_export(r#"{"a":1,"b":2}"#, 13, target_query_bytes), loss);
        let verdict = migrate_partial_export(r#"{"a":1,"b":0}"#, 13, target_query_bytes);
        assert_eq!(verdict, MigrationVerdict::Migrated);
    }
}

/// This is the stated contract: nothing tells such a value from a cache or from freed memory.
#[test]
fn a_value_that_neither_the_export_nor_the_query_shows_is_not_checked() {
    assert_eq!(migrate_partial_export(r#"{"a":1,"b":2}"#, 0, 0), MigrationVerdict::Migrated);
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
        load_deployment(source, id, create_limits())
    };
    let mut workload = Workload::new(&load_module(1, "[[1,2],[2,1]]")).unwrap();
    workload.migrate_to(&load_module(2, "[[2,1],[1,2]]")).unwrap()
}

#[test]
fn swapped_fields_of_mirrored_tuples_are_a_loss() {
    for (outer_probe, inner_probe, is_lost) in [
        ("[[1,2],[1,2]]", "[[1,1],[2,2]]", true),
        ("[[1,2]]", "[[1,1],[2,2]]", false),
        ("[[1,2],[1,2]]", "[[1],[2]]", false),
    ] {
        let verdict = migrate_mirrored_arrays(outer_probe, inner_probe);
        assert_eq!(verdict != MigrationVerdict::Migrated, is_lost, "{outer_probe} {inner_probe}");
    }
}
