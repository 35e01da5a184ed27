//! Lets each input take effect once on a candidate.
//!
//! A candidate that repairs a fault accepts the faulted input itself. The copy that a redrive appended
//! later would then apply the same payment again.

use std::collections::BTreeMap;

use tailfold_protocol::{
    InputOffset, effect::InputCause, origin::InputOrigin, pause::Skip, records::InputRecord,
    shard::WorkloadInfo,
};

use crate::{AuditError, history::WorkloadHistory, replay::Replay};

pub struct Redrives {
    /// The original of each copy in the period.
    originals: BTreeMap<InputOffset, InputOffset>,
    /// For each of those originals, the offset at which the candidate has accepted its record.
    accepted_offsets: BTreeMap<InputOffset, Option<InputOffset>>,
    /// The operators' skips, which the candidate has between two calls.
    skips: Vec<Skip>,
}

impl Redrives {
    pub async fn load(history: &WorkloadHistory, info: &WorkloadInfo) -> Result<Self, AuditError> {
        let (source, range) = (&history.source, history.range.clone());
        let origins = match info.closed_fault_offset > range.start {
            true => source.client.read_origins(source.app, &source.key, range).await?,
            false => BTreeMap::new(),
        };
        let originals: BTreeMap<_, _> = (origins.into_iter())
            .map(|(copy, InputOrigin::Redrive { original_offset })| (copy, original_offset))
            .collect();
        let accepted_offsets = originals.values().map(|original| (*original, None)).collect();
        Ok(Self { originals, accepted_offsets, skips: history.skips.clone() })
    }

    pub fn get_skips(&self) -> &[Skip] {
        &self.skips
    }

    /// Applies `input` to `candidate`, or rejects it if it repeats an accepted input.
    #[inline]
    pub fn apply_input(
        &mut self,
        candidate: &mut Replay,
        input: &InputRecord<'_>,
    ) -> Result<(), AuditError> {
        let offset = input.offset;
        // A redrive of timers fires only those that faulted on the candidate.
        let cause = || input.cause.decode().ok().flatten();
        let has_record = || !cause().is_some_and(InputCause::fires_timers);
        let earlier = (self.originals.get(&offset).filter(|_| has_record()))
            .and_then(|original| self.accepted_offsets[original]);
        if let Some(earlier) = earlier {
            let reason = format!("a redrive of input {earlier}, which the candidate has accepted");
            let skip = Skip { offset, reason, timer_index: None, timer_id: None };
            let others = self.skips.iter().filter(|other| other.offset == offset).cloned();
            candidate.workload.set_skips(&Vec::from_iter(others.chain([skip])));
        }
        let outcome = candidate.apply_input(input, None)?;
        if earlier.is_some() {
            candidate.workload.set_skips(&self.skips);
        }
        if let Some(accepted_offset) = self.accepted_offsets.get_mut(&offset) {
            *accepted_offset = earlier.or((!outcome.is_rejected).then_some(offset));
        }
        Ok(())
    }
}
