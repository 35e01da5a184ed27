//! Errors, classified by whether the connection continues.

use kafka_protocol::{ResponseError, messages::ApiKey, protocol::StrBytes};
use tailfold_protocol::Error;

/// Refuses a request or one of its partitions. Few responses have a field for the message.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Refusal {
    pub code: ResponseError,
    pub message: String,
    /// The record of a produced batch that caused it.
    pub record_index: Option<u32>,
}

impl Refusal {
    pub(crate) fn new(code: ResponseError, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), record_index: None }
    }

    pub(crate) fn with_record_index(self, index: u32) -> Self {
        Self { record_index: Some(index), ..self }
    }

    /// Clients treat this code as fatal in every response that can follow a transactional id.
    pub(crate) fn for_transaction() -> Self {
        let message = "Tailfold does not support Kafka transactions; unset transactional.id and set enable.idempotence";
        Self::new(ResponseError::TransactionalIdAuthorizationFailed, message)
    }

    /// Returns a conversion from the cluster's error, which clients retry as `code`.
    pub(crate) fn map_transient(code: ResponseError) -> impl Fn(Error) -> Self {
        move |error| Self::new(code, error)
    }

    /// Counts and logs the refusal, and returns the response's `error_code`.
    pub(crate) fn report_code(&self) -> i16 {
        tracing::debug!(error = %self, "refused a Kafka request");
        metrics::counter!("tailfold_kafka_errors_total", "code" => self.code.to_string())
            .increment(1);
        self.code.code()
    }

    pub(crate) fn into_message(self) -> Option<StrBytes> {
        Some(self.message.into())
    }
}

/// Closes the connection, as a Kafka broker does when it cannot form a response.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the peer did not send or receive a frame in time")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the rest of a request did not arrive in time: received_bytes={received_bytes}")]
    Stalled { received_bytes: usize },
    #[error("malformed frame: {0}")]
    Malformed(#[from] anyhow::Error),
    #[error("{api_key:?} version {version} is not supported at this point of a connection")]
    Unsupported { api_key: ApiKey, version: i16 },
    #[error(
        "a Produce request has no topic, so kafkajs would take its response for that of its records"
    )]
    EmptyProduce,
    #[error("the gateway is isolated, so the client must move to another one")]
    Isolated,
    #[error("the group's offsets can have changed since the connection opened, so it must reopen")]
    Fenced,
    #[error(transparent)]
    Cluster(#[from] Error),
    #[error(transparent)]
    Refused(#[from] Refusal),
}
