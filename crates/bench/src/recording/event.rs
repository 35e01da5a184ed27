//! What clients sent and received, in a form that can be stored as JSON Lines.

use serde::Serialize;
use tailfold_protocol::{
    DeploymentId, Timestamp,
    deployment::Boundary,
    records::{InputRecord, OutputBody, OutputRecord},
};

use crate::gateway_client::StateBody;

/// One operation. Both times are readings of the recorder's monotonic clock.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// For example `rust-0` or `http-1`.
    pub client: String,
    pub key: String,
    pub invoked_us: u64,
    pub returned_us: u64,
    #[serde(flatten)]
    pub observation: Observation,
}

/// An operation and its result.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "operation", rename_all = "snake_case")]
pub enum Observation {
    /// One attempt. `data` identifies the input, so attempts with equal `data` are retries.
    Append {
        data: Vec<u8>,
        result: AppendResult,
    },
    Describe {
        input_tail: u64,
        next_input_offset: u64,
        output_tail: u64,
    },
    ReadInputs {
        from: u64,
        inputs: Vec<Input>,
    },
    ReadOutputs {
        from: u64,
        outputs: Vec<Output>,
    },
    /// An output that a subscription delivered.
    Delivery {
        output: Output,
    },
    State {
        point: StatePoint,
        answer: Result<StateBody, StateRefusal>,
    },
    /// All outputs of one input, as a call returned them.
    Call {
        input_offset: u64,
        outputs: Vec<Output>,
    },
    LiveState {
        offset: u64,
        state: serde_json::Value,
    },
    FinalLogs(FinalLogs),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StateRefusal {
    BeforeHorizon,
    /// In the future, or past the last processed input.
    AfterEnd,
    /// The key has no input.
    NoInputs,
    /// Any other error that is not transient, such as a mismatch during the replay.
    Unexpected(String),
}

/// A workload's complete logs, read after all other operations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FinalLogs {
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// The length of the prefix of `inputs` that comes from earlier reads because it was trimmed.
    pub trimmed_input_count: usize,
    pub trimmed_output_count: usize,
    pub initial_deployment: DeploymentId,
    pub boundaries: Vec<Boundary>,
}

/// The outcome of one attempt, as the client was told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AppendResult {
    Saved {
        offset: u64,
        timestamp: Timestamp,
    },
    /// Saved after the client's earlier inputs. Kafka reports no offset.
    SavedInOrder,
    /// This attempt definitely had no effect.
    NotSaved {
        reason: String,
    },
    Unknown {
        reason: String,
    },
}

/// An owned copy of an input record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Input {
    pub offset: u64,
    pub timestamp: Timestamp,
    pub data: Vec<u8>,
}

impl From<InputRecord<'_>> for Input {
    fn from(record: InputRecord<'_>) -> Self {
        Self { offset: record.offset.0, timestamp: record.timestamp, data: record.data.to_vec() }
    }
}

/// An owned copy of an output record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Output {
    pub offset: u64,
    pub input_offset: u64,
    /// `None` for a rejection record.
    pub data: Option<Vec<u8>>,
}

impl Output {
    pub fn new(offset: u64, input_offset: u64, body: OutputBody<'_>) -> Self {
        let data = match body {
            OutputBody::Data(data) => Some(data.to_vec()),
            OutputBody::Rejected { .. } => None,
        };
        Self { offset, input_offset, data }
    }
}

impl From<OutputRecord<'_>> for Output {
    fn from(record: OutputRecord<'_>) -> Self {
        Self::new(record.offset.0, record.input_offset.0, record.body)
    }
}

/// The state that a query asked for.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StatePoint {
    Latest,
    Offset(u64),
    Time(Timestamp),
}
