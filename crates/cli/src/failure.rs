//! Prints a command's error, with the next action where the error type determines one.

use std::{io, process::ExitCode};

use tailfold_client::{AppendError, ConnectError};
use tailfold_protocol::Error;

use crate::output::escape_controls;

pub fn report_failure(error: &anyhow::Error) -> ExitCode {
    if error.is::<crate::output::StdoutClosed>() {
        return ExitCode::SUCCESS;
    }
    let message = format!("{error:#}");
    let lines: Vec<_> = message.lines().map(escape_controls).collect();
    let mut report = format!("error: {}\n", lines.join("\n"));
    let is_connected = !error.chain().any(|cause| cause.is::<ConnectError>());
    let mut causes = error.chain().filter_map(find_cluster_error);
    if let Some(hint) = causes.find_map(|cause| get_hint(cause, is_connected)) {
        report += &format!("hint: {hint}\n");
    }
    // There is no other channel on which to report a failure of stderr.
    let _ = io::Write::write_all(&mut io::stderr(), report.as_bytes());
    ExitCode::FAILURE
}

/// The client's errors print the cluster's error themselves, so it is not in the chain of sources.
fn find_cluster_error<'a>(cause: &'a (dyn std::error::Error + 'static)) -> Option<&'a Error> {
    if let Some(tailfold_client::QueryError::Cluster(error)) = cause.downcast_ref() {
        return Some(error);
    }
    match (cause.downcast_ref(), cause.downcast_ref()) {
        (Some(ConnectError::Cluster(error)), _)
        | (_, Some(AppendError::NotSaved(error) | AppendError::OutcomeUnknown(error))) => {
            Some(error)
        }
        _ => cause.downcast_ref(),
    }
}

fn get_hint(error: &Error, is_connected: bool) -> Option<&'static str> {
    Some(match error {
        Error::Unauthenticated => "set TAILFOLD_TOKEN or pass --token-file",
        Error::PermissionDenied(_) => {
            "an administrator can grant access with `tailfold token create`"
        }
        Error::UnknownApplication(_) => "`tailfold status` lists the applications",
        Error::ArchiveUnavailable(_) => "retry when the log nodes can read the archive",
        Error::Unavailable(_) | Error::NotLeader { .. } | Error::OutcomeUnknown(_)
            if is_connected =>
        {
            "`tailfold status` names the nodes that do not answer and the work that waits"
        }
        Error::Unavailable(_) | Error::NotLeader { .. } => {
            "check that the log nodes run and are reachable; `tailfold dev` starts a local cluster"
        }
        Error::Trimmed { .. } | Error::BeforeHorizon { .. } => {
            "`tailfold retention` shows the horizon"
        }
        Error::HistoryLost { .. } | Error::OutputLost { .. } | Error::InputLost { .. } => {
            "see \"After a rewind\" in docs/operations.md"
        }
        Error::DiskFull { .. } => "follow \"Full disk\" in docs/operations.md",
        _ => return None,
    })
}
