//! Errors, classified by what the caller can do next.

use tailfold_protocol::{Error, InputOffset};
use tailfold_transport::TransportError;

/// Why [`crate::Client::connect`] failed.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Local(#[from] TransportError),
    #[error(transparent)]
    Cluster(#[from] Error),
}

/// Why a record has no receipt, and whether it can still be saved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// The record is not in the log and never will be. Appending it again is safe. A valid record
    /// with an idempotency key never gets this error, because another append can save it.
    #[error("not saved: {0}")]
    NotSaved(Error),
    /// The record is saved at most once, possibly later. Appending it again is safe only with the
    /// same idempotency key.
    #[error("outcome unknown; retry only with the same idempotency key: {}", describe_cause(.0))]
    OutcomeUnknown(Error),
    /// Not saved.
    #[error("not saved: the idempotency key was used for another payload at offset {offset}")]
    KeyConflict { offset: InputOffset },
}

impl AppendError {
    /// Returns whether the record may be in the log despite the error.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_))
    }

    /// Returns the cause if this append of a record was refused, and so had no effect. Another
    /// append with the same idempotency key can still have saved the record.
    pub fn get_refusal(&self) -> Option<&Error> {
        match self {
            Self::OutcomeUnknown(Error::OutcomeUnknown(_)) | Self::KeyConflict { .. } => None,
            Self::NotSaved(cause) | Self::OutcomeUnknown(cause) => Some(cause),
        }
    }

    /// Converts the result of one append's transmissions to the result for one of its records.
    pub(crate) fn into_record_error(self, has_idempotency_key: bool) -> Self {
        match self {
            Self::NotSaved(cause) if has_idempotency_key => Self::OutcomeUnknown(cause),
            Self::OutcomeUnknown(cause) => {
                Self::OutcomeUnknown(Error::OutcomeUnknown(describe_cause(&cause)))
            }
            error => error,
        }
    }
}

fn describe_cause(cause: &Error) -> String {
    match cause {
        Error::OutcomeUnknown(text) => text.clone(),
        cause => cause.to_string(),
    }
}

pub(crate) fn describe_wrong_response(expected: &str) -> Error {
    Error::Unavailable(format!("the node's response is not the expected {expected}"))
}

pub(crate) fn describe_stopped_client() -> Error {
    Error::Unavailable("the client has stopped".into())
}
