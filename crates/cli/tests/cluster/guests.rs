//! The commands for guest authors, which need no cluster.

use std::{
    path::Path,
    process::{Command, Output},
};

use serde_json::Value;

use crate::support::BINARY;

fn run_binary(arguments: &str, directory: impl AsRef<Path>) -> Output {
    Command::new(BINARY).args(arguments.split(' ')).current_dir(directory).output().unwrap()
}

#[test]
fn run_folds_the_sample_inputs() {
    let examples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
    let run_example = |name: &str| -> Vec<Value> {
        let output = run_binary(
            &format!("run modules/{name}.wasm {name}/inputs.jsonl --state --json"),
            examples,
        );
        assert!(output.status.success(), "{output:?}");
        serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .map(Result::unwrap)
            .collect()
    };
    let ledger = run_example("ledger");
    assert!(ledger[8]["rejected"]["reason"].as_str().unwrap().contains("unknown variant"));
    assert_eq!(ledger[9]["state"]["balances"]["merchant"], 10_000 - 320 - 2_500 - 1_500);
    assert_eq!(run_example("fraud-scorer").last().unwrap()["state"]["payment_count"], 7);
}

#[test]
fn run_takes_tables_from_files() {
    let run_scorer = |options: &str| {
        let command = "run ../modules/forest-scorer.wasm forest-inputs.jsonl --table \
                       rates=tables/rates.csv --table blocklist=tables/blocklist.csv";
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/fraud-scorer");
        run_binary(format!("{command} {options}").trim_end(), directory)
    };
    let output = run_scorer("--table model=tables/model.bin");
    assert!(output.status.success(), "{output:?}");
    let lines: Vec<_> = str::from_utf8(&output.stdout).unwrap().lines().collect();
    let expected = [
        "approve",
        "approve",
        "reported stolen",
        "approve",
        "decline",
        "approve",
        "no exchange rate",
    ];
    assert_eq!(lines.len(), expected.len());
    assert!(lines.iter().zip(expected).all(|(line, text)| line.contains(text)), "{lines:#?}");
    for (options, expected) in [
        ("", r#"unknown table: name="model"; pass --table"#),
        (
            "--table-key-field rates=code",
            "rates from tables/rates.csv: line 1: the first row must be",
        ),
        ("--table rates=tables/model.bin", r#"--table names the table "rates" twice"#),
    ] {
        let output = run_scorer(options);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{message}");
    }
}

#[test]
fn new_project_passes_its_test_outside_the_repository() {
    let parent = tempfile::tempdir().unwrap();
    assert!(run_binary("new my-guest", &parent).status.success());
    for (arguments, expected) in
        [("new my-guest", "is not empty"), ("new 1\"x", "invalid project name")]
    {
        assert!(String::from_utf8_lossy(&run_binary(arguments, &parent).stderr).contains(expected));
    }
    let mut cargo = Command::new(env!("CARGO"));
    cargo
        .args(["test", "--offline", "--target-dir", "target"])
        .current_dir(parent.path().join("my-guest"));
    let output = cargo.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}
