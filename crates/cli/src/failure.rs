//! Prints a command's error, with the next action where the error type determines one.

use std::{io, process::ExitCode};

use tailfold_protocol::Error;

use crate::output::escape_controls;

pub fn report_failure(error: &anyhow::Error) -> ExitCode {
    if error.is::<crate::output::StdoutClosed>() {
        return ExitCode::SUCCESS;
    }
    let message = format!("{error:#}");
    let lines: Vec<_> = message.lines().map(escape_controls).collect();
    let mut report = format!("error: {}\n", lines.join("\n"));
    if let Some(hint) = error.chain().find_map(|cause| cause.downcast_ref().and_then(get_hint)) {
        report += &format!("hint: {hint}\n");
    }
    // There is no other channel on which to report a failure of stderr.
    let _ = io::Write::write_all(&mut io::stderr(), report.as_bytes());
    ExitCode::FAILURE
}

fn get_hint(error: &Error) -> Option<&'static str> {
    Some(match error {
        Error::Unauthenticated => "set TAILFOLD_TOKEN or pass --token-file",
        Error::PermissionDenied(_) => {
            "an administrator can grant access with `tailfold token create`"
        }
        Error::UnknownApplication(_) => "`tailfold status` lists the applications",
        Error::Unavailable(_) | Error::NotLeader { .. } => {
            "check that the cluster is running; `tailfold status` shows which nodes answer"
        }
        Error::Trimmed { .. } | Error::BeforeHorizon { .. } => {
            "`tailfold retention` shows the horizon"
        }
        _ => return None,
    })
}
