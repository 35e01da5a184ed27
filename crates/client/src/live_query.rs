//! Queries a workload's current state.

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde_json::value::RawValue;
use tailfold_protocol::{
    AppId, Error, InputOffset,
    live_query::{MAX_ANSWER_BYTES, MAX_GAS, QueryOutcome},
    shard::{ShardResponse, WorkloadQuery},
};

use crate::{Client, error::describe_wrong_response};

/// The time after the leader's own timeout in which its answer can arrive.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The JSON that the guest's `query` emits after `offset` inputs.
#[derive(Debug, Serialize)]
pub struct LiveState {
    pub offset: InputOffset,
    /// `None` if the workload has no input or its module does not export `query`.
    pub state: Option<Box<RawValue>>,
}

/// Why [`Client::query_state`] has no answer.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("the guest's query failed: {reason}")]
    Failed { reason: String },
    /// A replay to `offset` can answer it.
    #[error(
        "the query exceeds the limits of a live query: gas_limit={MAX_GAS}, \
         limit_bytes={MAX_ANSWER_BYTES}; select less with an argument, or use the HTTP API or \
         `tailfold state`, which replay it"
    )]
    TooExpensive { offset: InputOffset },
    #[error(transparent)]
    Cluster(#[from] Error),
}

impl Client {
    /// Runs the guest's `query` on a committed state that includes every append that was
    /// acknowledged before this call.
    pub async fn query_state(
        &self,
        app: AppId,
        key: &str,
        argument: &[u8],
    ) -> Result<LiveState, QueryError> {
        let query = WorkloadQuery::LiveState { argument: Bytes::copy_from_slice(argument) };
        let response = self.with_timeout(RESPONSE_TIMEOUT).read_workload(app, key, query);
        let ShardResponse::LiveState { offset, outcome } = response.await? else {
            return Err(describe_wrong_response("LiveState").into());
        };
        let state = match outcome {
            QueryOutcome::Emitted(json) => {
                Some(serde_json::from_slice(&json).map_err(|error| QueryError::Failed {
                    reason: format!("its result is not JSON: {error}"),
                })?)
            }
            QueryOutcome::Absent => None,
            QueryOutcome::Failed { reason } => return Err(QueryError::Failed { reason }),
            QueryOutcome::TooExpensive => return Err(QueryError::TooExpensive { offset }),
        };
        Ok(LiveState { offset, state })
    }
}
