//! Tells an operator which options accept the findings of a dry run.

use tailfold_audit::{Allowances, DryRunReport};

/// Returns an `--allow-change` for each of `paths`, quoted for a POSIX shell.
pub fn format_path_options<'a>(paths: impl IntoIterator<Item = &'a str>) -> String {
    let format_option = |path| {
        let path = shlex::try_quote(path).expect("a path has no control character");
        format!("--allow-change {path}")
    };
    Vec::from_iter(paths.into_iter().map(format_option)).join(" ")
}

/// Returns the findings, and the options with which they are accepted.
pub fn describe_refusal(report: &DryRunReport) -> String {
    let missing = report.find_missing_allowances(Allowances::default());
    let (mut options, mut parameters) = (Vec::new(), Vec::new());
    if report.has_undeclarable_loss {
        options.push("--allow-state-change".into());
        parameters.push("allow_state_change");
    } else if missing.state_change {
        let required = report.required_paths.list_declarations();
        let paths = report.allowed_changes.iter().chain(required.iter().map(String::as_str));
        options.push(format_path_options(paths));
        parameters.push("allow_change");
    }
    if missing.new_traps {
        options.push("--allow-new-traps".into());
        parameters.push("allow_new_traps");
    }
    let mut text = report.describe_findings();
    if report.compared_workload_count < report.total_workload_count {
        text += "\nThe other workloads can need more options, which `deploy --dry-run` lists.";
    }
    let (options, parameters) = (options.join(" "), parameters.join(" and "));
    format!("{text}\nTo deploy anyway, pass {options} (in an API: {parameters}).")
}
