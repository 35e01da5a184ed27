//! Compares what a candidate does at one input with what was committed.

use std::collections::BTreeMap;

use serde::Serialize;
use tailfold_protocol::{
    InputOffset, Timestamp,
    effect::{InputCause, TimerId},
    fault::{FaultKind, SKIP_REASON},
    records::{InputRecord, OutputBody, OutputRecord},
};

use crate::{CauseReport, EffectReport, Output, Payload, replay::Replay, report::serialize_time};

/// An input whose outputs or effects on the candidate module differ from the committed ones. Both
/// sides include those of the timers that precede the input.
#[derive(Clone, Debug, Serialize)]
pub struct OutputDifference {
    pub key: String,
    pub offset: InputOffset,
    #[serde(serialize_with = "serialize_time")]
    pub timestamp: Timestamp,
    pub input: Payload,
    /// Present for a timer or a message.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<CauseReport>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_imported: bool,
    /// Whether only timers differ, after the last input of the period. `timestamp` is then the
    /// period's end, and `input` is empty.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_closing_timer: bool,
    pub committed: Vec<Output>,
    pub candidate: Vec<Output>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub committed_effects: Vec<EffectReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub candidate_effects: Vec<EffectReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_fault: Option<CandidateFault>,
}

/// The first fault at an input that only the candidate has.
#[derive(Clone, Debug, Serialize)]
pub struct CandidateFault {
    pub kind: FaultKind,
    /// Present for a timer that precedes the input.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timer_id: Option<TimerId>,
    pub reason: String,
}

impl OutputDifference {
    pub(crate) fn stops_candidate(&self) -> bool {
        matches!(
            self.new_fault,
            Some(CandidateFault { kind: FaultKind::Limit | FaultKind::Table, .. })
        )
    }

    /// Returns about the memory that the difference takes.
    pub(crate) fn measure_bytes(&self) -> usize {
        let outputs = self.committed.iter().chain(&self.candidate).map(|output| match output {
            Output::Data(payload) => size_of::<Output>() + payload.0.len(),
            Output::Rejected { reason } => size_of::<Output>() + reason.len(),
        });
        let effects = self.committed_effects.iter().chain(&self.candidate_effects);
        let effects = effects.map(|effect| match effect {
            EffectReport::Send { data, .. } => size_of::<EffectReport>() + data.0.len(),
            _ => size_of::<EffectReport>(),
        });
        size_of::<Self>() + self.input.0.len() + outputs.chain(effects).sum::<usize>()
    }
}

/// The committed results of one input.
pub enum CommittedResults<'a> {
    /// Those of the replay's last input.
    Replayed(&'a Replay),
    /// The outputs of a module that has no effects.
    Stored(&'a [OutputRecord<'a>]),
}

impl CommittedResults<'_> {
    /// `candidate` has just processed `input`.
    #[inline]
    pub fn find_difference(
        &self,
        key: &str,
        input: &InputRecord<'_>,
        candidate: &Replay,
    ) -> Option<OutputDifference> {
        let (committed, committed_effects) = match self {
            Self::Replayed(baseline) if candidate.has_same_outputs(baseline) => return None,
            Self::Stored(outputs) if candidate.has_only_outputs(outputs) => return None,
            Self::Replayed(baseline) => (baseline.list_outputs(), baseline.list_effects()),
            Self::Stored(outputs) => {
                (outputs.iter().map(|output| output.body.into()).collect(), Vec::new())
            }
        };
        Some(OutputDifference {
            key: key.to_owned(),
            offset: input.offset,
            timestamp: input.timestamp,
            input: Payload(input.data.to_vec()),
            cause: CauseReport::from_input(input),
            is_imported: input.is_imported(),
            is_closing_timer: false,
            committed,
            candidate: candidate.list_outputs(),
            committed_effects,
            candidate_effects: candidate.list_effects(),
            new_fault: self.find_new_fault(input, candidate),
        })
    }

    fn list_rejections(&self) -> Vec<(Option<TimerId>, &str)> {
        match self {
            Self::Replayed(baseline) => baseline.list_rejections().collect(),
            Self::Stored(outputs) => Vec::from_iter(outputs.iter().filter_map(|output| {
                let OutputBody::Rejected { reason } = output.body else { return None };
                Some((output.timer_id, reason))
            })),
        }
    }

    /// A trap or an exceeded limit is also new where the committed rejection was deliberate.
    fn find_new_fault(
        &self,
        input: &InputRecord<'_>,
        candidate: &Replay,
    ) -> Option<CandidateFault> {
        let is_trap = |kind| {
            matches!(kind, FaultKind::Limit | FaultKind::Trap | FaultKind::Panic | FaultKind::Table)
        };
        // Under the rules of format version 2, a timer's rejection is that of its input.
        let named_timer = match input.cause.decode() {
            Ok(Some(InputCause::Timer { timer_id, .. })) => Some(timer_id),
            _ => None,
        };
        let committed: BTreeMap<_, _> = (self.list_rejections().into_iter())
            .map(|(timer_id, reason)| (timer_id.or(named_timer), FaultKind::from_reason(reason)))
            .collect();
        candidate.list_rejections().find_map(|(timer_id, reason)| {
            let kind = FaultKind::from_reason(reason)?;
            let is_new = (committed.get(&timer_id.or(named_timer)))
                .is_none_or(|committed| is_trap(kind) && !committed.is_some_and(is_trap));
            // The detail is that of the last transaction.
            let detail = candidate.workload.get_fault_detail().filter(|_| timer_id.is_none());
            let reason = detail.unwrap_or(reason);
            is_new.then(|| CandidateFault { kind, timer_id, reason: reason.to_owned() })
        })
    }
}

/// Includes the skip of a transaction that exceeded the memory limit.
pub fn is_memory_fault(reason: &str) -> bool {
    let skipped = reason.strip_prefix(SKIP_REASON).and_then(|rest| rest.strip_prefix(": "));
    skipped.unwrap_or(reason).starts_with("memory limit exceeded")
}
