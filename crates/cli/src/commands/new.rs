//! `tailfold new`: creates a Rust guest project from a template.

use std::{fs, path::PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::output::{OutputArguments, escape_controls};

const MANIFEST_TEMPLATE: &str = include_str!("../../templates/guest/Cargo.toml.template");
/// The project has its own copy of the SDK, so it builds without this repository.
const FILES: [(&str, &str); 23] = [
    (".cargo/config.toml", include_str!("../../templates/guest/config.toml")),
    (".gitignore", "/target\n"),
    ("inputs.jsonl", include_str!("../../templates/guest/inputs.jsonl")),
    ("src/lib.rs", include_str!("../../templates/guest/lib.rs")),
    ("sdk/Cargo.toml", include_str!("../../templates/guest/sdk.toml")),
    ("sdk/src/abi.rs", include_str!("../../../guest/src/abi.rs")),
    ("sdk/src/lib.rs", include_str!("../../../guest/src/lib.rs")),
    ("sdk/src/allocator.rs", include_str!("../../../guest/src/allocator.rs")),
    ("sdk/src/redaction.rs", include_str!("../../../guest/src/redaction.rs")),
    ("sdk/src/effects.rs", include_str!("../../../guest/src/effects.rs")),
    ("sdk/src/tables.rs", include_str!("../../../guest/src/tables.rs")),
    ("sdk/src/test_tables.rs", include_str!("../../../guest/src/test_tables.rs")),
    ("sdk/rows/Cargo.toml", include_str!("../../templates/guest/rows.toml")),
    ("sdk/rows/src/columns.rs", include_str!("../../../rows/src/columns.rs")),
    ("sdk/rows/src/delimited.rs", include_str!("../../../rows/src/delimited.rs")),
    ("sdk/rows/src/json_lines.rs", include_str!("../../../rows/src/json_lines.rs")),
    ("sdk/rows/src/lib.rs", include_str!("../../../rows/src/lib.rs")),
    ("sdk/rows/src/row_set.rs", include_str!("../../../rows/src/row_set.rs")),
    ("sdk/src/state/access.rs", include_str!("../../../guest/src/state/access.rs")),
    ("sdk/src/state/decoder.rs", include_str!("../../../guest/src/state/decoder.rs")),
    ("sdk/src/state/encoder.rs", include_str!("../../../guest/src/state/encoder.rs")),
    ("sdk/src/state/mod.rs", include_str!("../../../guest/src/state/mod.rs")),
    ("sdk/src/state/scanner.rs", include_str!("../../../guest/src/state/scanner.rs")),
];

#[derive(clap::Args)]
#[command(after_help = "Example: tailfold new accounts")]
pub struct Arguments {
    /// A new or empty directory. Its name is the package name
    directory: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Project<'a> {
    name: &'a str,
    directory: String,
    /// The module that a release build produces, relative to `directory`.
    module: String,
}

pub fn run_command(Arguments { directory, output }: Arguments) -> anyhow::Result<()> {
    let absolute_directory = std::path::absolute(&directory)?;
    let name = absolute_directory.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let is_valid_name = name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name
            .chars()
            .all(|character| character.is_ascii_alphanumeric() || "-_".contains(character))
        && !["tailfold-guest", "tailfold-rows"].contains(&&*name.replace('_', "-"));
    ensure!(
        is_valid_name,
        "invalid project name {name:?}: expected a letter, then letters, digits, `-` or `_`, and not the SDK's name"
    );
    let is_used = fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!is_used, "{} is not empty; choose another directory", directory.display());

    let manifest = MANIFEST_TEMPLATE.replace("{name}", name);
    for (relative_path, content) in FILES.into_iter().chain([("Cargo.toml", manifest.as_str())]) {
        let path = directory.join(relative_path);
        fs::create_dir_all(path.parent().expect("the path is inside the directory"))
            .and_then(|()| fs::write(&path, content))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let module = format!("target/wasm32-unknown-unknown/release/{}.wasm", name.replace('-', "_"));
    let project = Project { name, directory: directory.display().to_string(), module };
    output.print_result(&project, |Project { name, directory, module }| {
        format!(
            "Created {}. Edit src/lib.rs, then run in that directory:\n\n  \
             rustup target add wasm32-unknown-unknown\n  \
             cargo build --release --target wasm32-unknown-unknown\n  \
             tailfold run {module} inputs.jsonl\n  \
             tailfold deploy {name} {module} --cluster CLUSTER_DIRECTORY",
            escape_controls(directory)
        )
    })
}
