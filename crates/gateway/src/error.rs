//! The status code and the body of every failed request, and the errors that stop a gateway.

use std::{io, path::PathBuf};

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tailfold_audit::{AuditError, DryRunReport};
use tailfold_client::{AppendError, Receipt};
use tailfold_deploy::DeployError;
use tailfold_protocol::{Error, codec::DecodeError};
use tailfold_runtime::{ModuleError, RuntimeError};
use tailfold_transport::TransportError;

const HISTORY_LOST: &str = "history_lost";

/// Why a gateway cannot start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(
        "cannot listen on {address}; stop the process that uses it, or configure another address"
    )]
    Listen { address: String, source: io::Error },
    #[error("cannot serve HTTPS with {path}: {reason}")]
    InvalidIdentity { path: PathBuf, reason: String },
    #[error("cannot start the HTTP server")]
    System(#[from] io::Error),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
}

/// Whether a failed append can still be in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    NotSaved,
    /// A retry is safe only with an idempotency key.
    Unknown,
    /// The record is saved, and its outputs cannot be read.
    Saved,
}

#[derive(Clone, Debug, Serialize, utoipa::ToSchema)]
pub(crate) struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    error: ErrorDetail,
}

#[derive(Clone, Debug, Serialize, utoipa::ToSchema)]
struct ErrorDetail {
    code: &'static str,
    message: String,
    /// Present if the request was an append.
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<Outcome>,
    /// With `history_lost` from a subscription: the cursor from which no retained output is skipped.
    #[serde(skip_serializing_if = "Option::is_none")]
    resume_cursor: Option<String>,
    /// With `before_horizon` for an offset: the first offset inside the audit horizon.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_offset: Option<u64>,
    /// Present if the dry run refused a deployment.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    dry_run: Option<Box<DryRunReport>>,
}

impl ApiError {
    pub(crate) fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self {
            status,
            error: ErrorDetail {
                code,
                message: message.to_string(),
                outcome: None,
                resume_cursor: None,
                first_offset: None,
                dry_run: None,
            },
        }
    }

    pub(crate) fn new_invalid(message: impl ToString) -> Self {
        Error::InvalidRequest(message.to_string()).into()
    }

    pub(crate) fn new_internal(message: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", message)
    }

    /// Returns whether every attempt of the request gets this refusal.
    pub(crate) fn is_request_invalid(&self) -> bool {
        matches!(
            self.status,
            StatusCode::BAD_REQUEST
                | StatusCode::FORBIDDEN
                | StatusCode::NOT_FOUND
                | StatusCode::LENGTH_REQUIRED
                | StatusCode::PAYLOAD_TOO_LARGE
                | StatusCode::UNSUPPORTED_MEDIA_TYPE
        )
    }

    /// Marks an append that was refused before any of its records was submitted. Another attempt
    /// can have saved a record that has an idempotency key.
    pub(crate) fn mark_refused(mut self, has_idempotency_key: bool) -> Self {
        if !has_idempotency_key || self.is_request_invalid() {
            return self.mark_not_saved();
        }
        self.error.outcome = Some(Outcome::Unknown);
        let prefix = "outcome unknown; retry only with the same idempotency key: ";
        self.error.message.insert_str(0, prefix);
        self
    }

    fn mark_not_saved(mut self) -> Self {
        self.error.outcome = Some(Outcome::NotSaved);
        self.error.message.insert_str(0, "not saved: ");
        self
    }

    /// Marks a call whose record was saved.
    pub(crate) fn mark_saved(mut self, receipt: &Receipt) -> Self {
        if self.is_history_lost() {
            return self.mark_not_saved();
        }
        self.error.outcome = Some(Outcome::Saved);
        let prefix =
            format!("saved at offset {}, but its outputs are unreadable: ", receipt.offset);
        self.error.message.insert_str(0, &prefix);
        self
    }

    pub(crate) fn is_history_lost(&self) -> bool {
        self.error.code == HISTORY_LOST
    }

    pub(crate) fn add_line_number(mut self, line_number: usize) -> Self {
        self.error.message.insert_str(0, &format!("line {line_number}: "));
        self
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let (status, code) = match &error {
            Error::InvalidRequest(_) => (StatusCode::BAD_REQUEST, "invalid_request"),
            Error::Unauthenticated => (StatusCode::UNAUTHORIZED, "unauthenticated"),
            Error::PermissionDenied(_) => (StatusCode::FORBIDDEN, "permission_denied"),
            Error::UnknownApplication(_) => (StatusCode::NOT_FOUND, "unknown_application"),
            Error::NotFound(_) => (StatusCode::NOT_FOUND, "not_found"),
            Error::WorkloadDeleted { .. } => (StatusCode::GONE, "workload_deleted"),
            Error::Trimmed { .. } | Error::BeforeHorizon { .. } => {
                (StatusCode::GONE, "before_horizon")
            }
            Error::PositionLost { .. }
            | Error::HistoryLost { .. }
            | Error::OutputLost { .. }
            | Error::InputLost { .. } => (StatusCode::CONFLICT, HISTORY_LOST),
            Error::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Error::InFuture { .. } => (StatusCode::RANGE_NOT_SATISFIABLE, "out_of_range"),
            Error::VersionNotActive { .. } => (StatusCode::CONFLICT, "version_not_active"),
            Error::WorkloadPaused { .. } => (StatusCode::CONFLICT, "workload_paused"),
            Error::ClusterPaused => (StatusCode::CONFLICT, "cluster_paused"),
            Error::Overloaded(_) => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
            Error::QuotaExceeded(_) => (StatusCode::FORBIDDEN, "quota_exceeded"),
            Error::DiskFull { .. } => (StatusCode::INSUFFICIENT_STORAGE, "disk_full"),
            Error::NotLeader { .. }
            | Error::Unavailable(_)
            | Error::ArchiveUnavailable(_)
            | Error::ProducerExpired
            | Error::ProducerRewound
            | Error::SequenceGap { .. }
            | Error::SequenceReused { .. } => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Error::OutcomeUnknown(_) => (StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown"),
        };
        let mut response = Self::new(status, code, &error);
        if let Error::HistoryLost { resume_cursor, .. } = error {
            response.error.resume_cursor = Some(resume_cursor);
        } else if let Error::Trimmed { first, .. } = error {
            response.error.first_offset = Some(first);
        }
        response
    }
}

impl From<AppendError> for ApiError {
    fn from(error: AppendError) -> Self {
        let message = error.to_string();
        let (status, code, outcome) = match error {
            AppendError::NotSaved(cause) => {
                let Self { status, error } = cause.into();
                (status, error.code, Outcome::NotSaved)
            }
            AppendError::KeyConflict { .. } => {
                (StatusCode::CONFLICT, "idempotency_conflict", Outcome::NotSaved)
            }
            AppendError::OutcomeUnknown(cause) => {
                let Self { status, error } = cause.into();
                (status, error.code, Outcome::Unknown)
            }
        };
        Self {
            status,
            error: ErrorDetail {
                code,
                message,
                outcome: Some(outcome),
                resume_cursor: None,
                first_offset: None,
                dry_run: None,
            },
        }
    }
}

impl From<DecodeError> for ApiError {
    fn from(error: DecodeError) -> Self {
        Self::new_internal(format!("a log node sent an invalid response: {error}"))
    }
}

impl From<ModuleError> for ApiError {
    fn from(error: ModuleError) -> Self {
        match error {
            ModuleError::Runtime(_) => Self::new_internal(error),
            _ => Self::new(StatusCode::BAD_REQUEST, "invalid_module", error),
        }
    }
}

impl From<AuditError> for ApiError {
    fn from(error: AuditError) -> Self {
        let (status, code) = match error {
            AuditError::Cluster(error) => return error.into(),
            AuditError::Module(error) => return error.into(),
            AuditError::OffsetBeforeHorizon { first, .. } => {
                let mut refusal = Self::new(StatusCode::GONE, "before_horizon", error);
                refusal.error.first_offset = Some(first.0);
                return refusal;
            }
            AuditError::OffsetNotProcessed { .. } | AuditError::InputNotProcessed { .. } => {
                (StatusCode::RANGE_NOT_SATISFIABLE, "out_of_range")
            }
            AuditError::ProcessingTimeout { .. } => {
                (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
            }
            AuditError::QueryFailed { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "query_failed"),
            AuditError::Mismatch { .. } => (StatusCode::INTERNAL_SERVER_ERROR, "history_mismatch"),
            AuditError::InvalidExport(_)
            | AuditError::TimerResultsTooLarge { .. }
            | AuditError::Runtime(_)
            | AuditError::Io(_) => {
                return Self::new_internal(error);
            }
        };
        Self::new(status, code, error)
    }
}

impl From<DeployError> for ApiError {
    fn from(error: DeployError) -> Self {
        let mut refusal = Self::new(StatusCode::CONFLICT, "state_change", &error);
        match error {
            DeployError::Audit(error) => return error.into(),
            DeployError::Cluster(error) => return error.into(),
            DeployError::Refused(report) => refusal.error.dry_run = Some(report),
        }
        refusal
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        let (name, value) = match self.status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            StatusCode::INTERNAL_SERVER_ERROR => {
                tracing::error!(code = self.error.code, cause = ?self.error.message, "a request failed");
                return response;
            }
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_of_the_gateway_is_not_reported_as_an_invalid_module() {
        let get_status = |error: ModuleError| ApiError::from(error).status;
        let host_failure = RuntimeError::Host("cannot allocate guest memory".into());
        assert_eq!(get_status(host_failure.into()), StatusCode::INTERNAL_SERVER_ERROR);
        assert_eq!(
            get_status(tailfold_runtime::ValidationError::MissingExport("apply").into()),
            StatusCode::BAD_REQUEST
        );
    }
}
