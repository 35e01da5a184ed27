//! The expected outputs, states and migration verdicts of a workload's final input log.

use serde_json::Value;
use tailfold_protocol::{InputOffset, records::InputRecord};

use super::event::{FinalLogs, Input, Output};
use crate::guests::{ReferenceFold, digest::DigestFold};

/// The result of one uninterrupted run.
pub(super) struct Reference {
    pub outputs: Vec<Output>,
    /// By input offset.
    pub states: Vec<Value>,
    /// Whether each boundary's migration succeeds.
    pub migration_results: Vec<bool>,
}

/// Deployment `n` has version `n` of the digest guest.
pub(super) fn fold_inputs(logs: &FinalLogs) -> Reference {
    let mut fold = DigestFold::new(logs.initial_deployment.0);
    let (mut outputs, mut states) = (Vec::new(), vec![fold.query_state()]);
    let (mut boundaries, mut migration_results) = (logs.boundaries.iter().peekable(), Vec::new());
    for (offset, Input { timestamp, data, .. }) in (0..).zip(&logs.inputs) {
        while let Some(boundary) = boundaries.next_if(|next| next.input_offset.0 == offset) {
            migration_results.push(fold.migrate_state(boundary.deployment.0));
        }
        let record = InputRecord {
            offset: InputOffset(offset),
            timestamp: *timestamp,
            data,
            cause: Default::default(),
        };
        fold.apply(&record, &mut |body| {
            outputs.push(Output::new(outputs.len() as u64, offset, body))
        });
        states.push(fold.query_state());
    }
    Reference { outputs, states, migration_results }
}
