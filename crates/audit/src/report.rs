//! The requests and the serializable results of audits.

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Serialize, Serializer, ser::SerializeMap};
use serde_json::value::RawValue;
use tailfold_protocol::{
    DeploymentId, Digest, InputOffset, OutputOffset, Timestamp, deployment::GuestLimits,
    fault::FaultAction, origin::InputOrigin, records::OutputBody, release::Canary,
};

use crate::{CauseReport, EffectReport, LookupReport, TableVersionReport};

/// Selects one state of a workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatePoint {
    /// The oldest state inside the audit horizon.
    Earliest,
    /// The state after the last processed input.
    Latest,
    /// The state after this many inputs.
    Offset(InputOffset),
    /// The state after every input stamped at or before this time, and the timers due by then.
    Time(Timestamp),
}

impl StatePoint {
    /// Parses `earliest`, `latest` or a count of inputs.
    pub fn parse_offset(text: &str) -> Option<Self> {
        match text {
            "earliest" => Some(Self::Earliest),
            "latest" => Some(Self::Latest),
            _ => text.parse().ok().map(|offset| Self::Offset(InputOffset(offset))),
        }
    }

    /// Like [`Self::parse_offset`], and passes any other text to `parse_time`.
    pub fn parse<E>(
        text: &str,
        parse_time: impl FnOnce(&str) -> Result<Timestamp, E>,
    ) -> Result<Self, E> {
        Self::parse_offset(text).map_or_else(|| parse_time(text).map(Self::Time), Ok)
    }

    pub fn get_time(self) -> Option<Timestamp> {
        match self {
            Self::Time(time) => Some(time),
            _ => None,
        }
    }
}

/// The inputs and the timers that lead from the state at `from` to the state at `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub from: StatePoint,
    pub to: StatePoint,
}

impl Period {
    /// Every processed input inside the audit horizon.
    pub const HORIZON: Self = Self { from: StatePoint::Earliest, to: StatePoint::Latest };

    /// Returns the period that holds only the input at `offset`.
    pub fn from_input(offset: InputOffset) -> Self {
        let end = InputOffset(offset.0.saturating_add(1));
        Self { from: StatePoint::Offset(offset), to: StatePoint::Offset(end) }
    }
}

pub(crate) fn serialize_time<S: Serializer>(
    time: &Timestamp,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(time)
}

fn serialize_optional_time<S: Serializer>(
    time: &Option<Timestamp>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    time.map(|time| time.to_string()).serialize(serializer)
}

/// Keeps a guest's JSON on one line. It has line breaks only between its tokens.
pub(crate) fn remove_line_breaks(json: Box<RawValue>) -> Box<RawValue> {
    const LINE_BREAKS: [char; 2] = ['\n', '\r'];
    if !json.get().contains(LINE_BREAKS) {
        return json;
    }
    RawValue::from_string(json.get().replace(LINE_BREAKS, " ")).expect("only whitespace changed")
}

fn is_zero<T: Default + PartialEq>(count: &T) -> bool {
    *count == T::default()
}

/// Record bytes. Serializes as `{"encoding": "utf8" | "base64", "data": TEXT}`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload(pub Vec<u8>);

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(2))?;
        if let Ok(text) = std::str::from_utf8(&self.0) {
            map.serialize_entry("encoding", "utf8")?;
            map.serialize_entry("data", text)?;
        } else {
            map.serialize_entry("encoding", "base64")?;
            map.serialize_entry("data", &BASE64_STANDARD.encode(&self.0))?;
        }
        map.end()
    }
}

/// One output: a [`Payload`] or `{"rejected": {"reason": TEXT}}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Output {
    Rejected {
        reason: String,
    },
    #[serde(untagged)]
    Data(Payload),
}

impl From<OutputBody<'_>> for Output {
    fn from(body: OutputBody<'_>) -> Self {
        match body {
            OutputBody::Data(data) => Self::Data(Payload(data.to_vec())),
            OutputBody::Rejected { reason } => Self::Rejected { reason: reason.to_owned() },
        }
    }
}

/// A workload's state after `offset` inputs.
#[derive(Clone, Debug, Serialize)]
pub struct StateReport {
    /// The requested time, if a time selected the state.
    #[serde(serialize_with = "serialize_optional_time", skip_serializing_if = "Option::is_none")]
    pub time: Option<Timestamp>,
    pub offset: InputOffset,
    /// The timers that fired after those inputs and by `time`, and that the state includes.
    #[serde(skip_serializing_if = "is_zero")]
    pub fired_timer_count: u32,
    /// The timers that were due by `time`, and that the state does not include.
    #[serde(skip_serializing_if = "is_zero")]
    pub unfired_timer_count: u64,
    /// The hash of the guest's memory and globals.
    pub digest: Digest,
    /// What the guest's `query` emits. `None` if the module does not export `query`.
    pub state: Option<Box<RawValue>>,
    /// Tells that case from a `query` that emits `null`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lacks_query: bool,
    pub chain_hash: Digest,
    /// The deployment whose module holds the state.
    pub deployment: DeploymentId,
    pub module_hash: Digest,
}

/// The inputs of a period, each with its outputs and its effect on the state.
#[derive(Clone, Debug, Serialize)]
pub struct Explanation {
    /// The requested bounds of the period, if they are times.
    #[serde(serialize_with = "serialize_optional_time", skip_serializing_if = "Option::is_none")]
    pub from_time: Option<Timestamp>,
    #[serde(serialize_with = "serialize_optional_time", skip_serializing_if = "Option::is_none")]
    pub to_time: Option<Timestamp>,
    pub from_offset: InputOffset,
    /// The timers before the input at `from_offset` that fired by `from_time`, and so precede the period.
    #[serde(skip_serializing_if = "is_zero")]
    pub from_timer_count: u32,
    /// The end of the period's inputs. If `next_offset` is lower, continue from it with the same end.
    pub to_offset: InputOffset,
    pub next_offset: InputOffset,
    /// The timers that were due by `to_time`, and had not fired. Known once `next_offset` is `to_offset`.
    #[serde(skip_serializing_if = "is_zero")]
    pub unfired_timer_count: u64,
    pub inputs: Vec<ExplainedInput>,
    /// The messages whose search in the receiver's log failed or did not end in time.
    #[serde(skip_serializing_if = "is_zero")]
    pub unfollowed_message_count: u64,
}

/// One input and what the replay of it produced.
#[derive(Clone, Debug, Serialize)]
pub struct ExplainedInput {
    pub offset: InputOffset,
    #[serde(serialize_with = "serialize_time")]
    pub timestamp: Timestamp,
    #[serde(flatten)]
    pub data: Payload,
    #[serde(flatten)]
    pub author: crate::AuthorReport,
    /// Present for a timer or a message.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<CauseReport>,
    /// For a timer under the rules of format version 3, the time that its handler received.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "serialize_optional_time")]
    pub handler_time: Option<Timestamp>,
    /// Present if a restored cluster saved the input during its pause. The input then precedes the
    /// timers that became due after this time.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "serialize_optional_time")]
    pub restored_time: Option<Timestamp>,
    /// Present if the input belongs to an import: when the cluster saved it. Its messages were not delivered.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "serialize_optional_time")]
    pub imported_at: Option<Timestamp>,
    /// The timers that fired immediately before, in order. The other fields do not include them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub timers: Vec<ExplainedInput>,
    /// The timers that fired after `timers`, and that exceed the size of an explanation.
    #[serde(skip_serializing_if = "is_zero")]
    pub omitted_timer_count: u64,
    /// Whether the period ends before the input at `offset`. The entry then stands for the last timer of the
    /// period, and has its time. Any omitted timers follow it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_closing_timer: bool,
    /// Whether the input's timer had fired, or was cancelled or replaced, so that the guest was not called.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_cancelled: bool,
    /// Present for a copy of another input.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<InputOrigin>,
    /// The migrations that ran immediately before the input.
    pub migrations: Vec<MigrationReport>,
    /// The deployment whose module processed the input.
    pub deployment: DeploymentId,
    pub module_hash: Digest,
    pub gas_used: u64,
    /// The distinct reads of tables, in order.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lookups: Vec<LookupReport>,
    /// The output log offset of `outputs[0]`.
    pub output_offset: OutputOffset,
    pub outputs: Vec<Output>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub effects: Vec<EffectReport>,
    /// The guest's full message for a rejection whose reason omits the values.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rejection_detail: Option<String>,
    /// The differences in the guest's `query` result, including those of `migrations`. `None` if
    /// the module does not export `query` or if the query failed.
    pub changes: Option<Vec<StateChange>>,
}

/// One workload's migration to a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MigrationReport {
    pub deployment: DeploymentId,
    /// If present, the workload continued on its previous module.
    pub failure: Option<String>,
}

/// One changed value. An absent side means that the value was added or removed. Numbers have the
/// digits that the guest emitted.
#[derive(Clone, Debug, Serialize)]
pub struct StateChange {
    /// A JSON Pointer, such as `/balances/merchant`.
    pub path: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<Box<RawValue>>,
}

/// The result of replaying one period of one workload.
#[derive(Clone, Debug, Serialize)]
pub struct WorkloadVerification {
    pub app: String,
    pub key: String,
    /// The requested bounds of the period, if they are times.
    #[serde(serialize_with = "serialize_optional_time", skip_serializing_if = "Option::is_none")]
    pub from_time: Option<Timestamp>,
    #[serde(serialize_with = "serialize_optional_time", skip_serializing_if = "Option::is_none")]
    pub to_time: Option<Timestamp>,
    pub from_offset: InputOffset,
    pub to_offset: InputOffset,
    /// As in the [`StateReport`] of the period's end.
    #[serde(skip_serializing_if = "is_zero")]
    pub fired_timer_count: u32,
    #[serde(skip_serializing_if = "is_zero")]
    pub unfired_timer_count: u64,
    pub output_count: u64,
    pub snapshot_count: u64,
    /// The chain hash and the state digest at the period's end.
    pub chain_hash: Digest,
    pub state_digest: Digest,
    /// The versions of tables that the period has read.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tables: Vec<TableVersionReport>,
    /// The tokens that appended the inputs of an export.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<crate::AuthorSummary>,
}

/// The totals of a verification over all selected workloads.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    pub workload_count: u64,
    pub input_count: u64,
    pub output_count: u64,
    pub snapshot_count: u64,
    /// The first mismatch of each workload that has one. Empty if the history is verified.
    pub mismatches: Vec<Mismatch>,
}

/// The first input at which a workload's replay differs from its stored history.
#[derive(Clone, Debug, Serialize)]
pub struct Mismatch {
    pub key: String,
    pub offset: InputOffset,
    pub description: String,
}

/// One entry of an application's deployment history.
#[derive(Clone, Debug, Serialize)]
pub struct DeploymentReport {
    pub id: DeploymentId,
    #[serde(serialize_with = "serialize_time")]
    pub created_at: Timestamp,
    pub module_hash: Digest,
    pub source_hash: Digest,
    pub limits: GuestLimits,
    pub on_limit: FaultAction,
    pub on_trap: FaultAction,
    pub send_to: Vec<String>,
    pub allows_state_change: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_changes: Vec<String>,
    /// Present if the deployment governs only these workloads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub canary: Option<Canary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub withdrawn_by: Option<DeploymentId>,
    /// Present if a key was given and the deployment governs that workload from this offset.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub input_offset: Option<InputOffset>,
    /// Present if that workload's migration to the deployment failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub migration_failure: Option<String>,
}
