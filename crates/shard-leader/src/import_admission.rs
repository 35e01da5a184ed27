//! The requests that an import admits, and those that it refuses while it is open.

use tailfold_protocol::{
    AppId, Error,
    import::{ImportAction, ImportRequest, MAX_FILE_NAME_BYTES},
    limits::MAX_APPEND_BATCH_BYTES,
    records::AppendRecord,
    version::FormatVersion,
};
use tailfold_shard_state::ShardState;

/// Checks the encoding and the limits of `request`, and passes each of its keys to `check_key`.
pub fn check_import_request(
    state: &ShardState,
    request: &ImportRequest,
    check_key: impl Fn(&str) -> Result<(), Error>,
) -> Result<(), Error> {
    state.active_version.require(FormatVersion::V5, "an import")?;
    Error::check_size("the file name", request.file.name.len(), MAX_FILE_NAME_BYTES)?;
    Error::check_size("the batch", request.get_size_bytes(), MAX_APPEND_BATCH_BYTES)?;
    let check_record = |key, data| {
        AppendRecord { app: request.app, key, idempotency_key: &[], data }.check_limits()?;
        check_key(key)
    };
    match &request.action {
        ImportAction::Check(records) => {
            records.iter().try_for_each(|first| check_record(first?.key, &[]))
        }
        ImportAction::Save { records, .. } => records.iter().try_for_each(|record| {
            let record = record?;
            check_record(record.key, record.data)
        }),
        ImportAction::Abandon => Ok(()),
    }
}

/// Returns the message that refuses `subject` while the import of `app` is open. An import never opens again, so
/// what passes this check can apply later.
pub fn require_finished_import(
    state: &ShardState,
    app: AppId,
    subject: &str,
) -> Result<(), String> {
    if !state.is_import_open(app) {
        return Ok(());
    }
    let name = &state.get_releases(app).0[0].app_name;
    Err(format!(
        "{name:?} is importing its history, and has no {subject} until `tailfold import {name} --finish`"
    ))
}
