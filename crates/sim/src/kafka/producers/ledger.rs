//! Every record that a simulated producer has sent, and its comparison with the saved inputs.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::Timestamp;

use crate::{
    check::{Violation, ensure, fail},
    kafka::{PRODUCER_APPS, outputs::OutputLog},
};

/// An index into [`Ledger::records`].
pub type RecordId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Plain,
    WithIdempotencyKey,
    /// Has no workload key.
    Invalid,
    /// Has the idempotency key and the value of an acknowledged record.
    Resend(RecordId),
    /// Has the idempotency key of an acknowledged record, and its own value.
    Conflict(RecordId),
}

#[derive(Clone, Debug)]
pub struct Record {
    /// Numbers the instances of all producers.
    pub instance: usize,
    pub topic: usize,
    pub key: String,
    pub kind: RecordKind,
    pub created_at: Timestamp,
    /// The sum of the clocks' jumps at its creation.
    pub skipped_time: Duration,
    pub is_acknowledged: bool,
    /// Has a bit for the index of each gateway to which it was sent.
    pub gateway_mask: u8,
    /// Whether a connection closed while it was in flight.
    pub has_lost_connection: bool,
    /// Whether it was renumbered with an unknown outcome, in a case that no gateway can prevent.
    pub may_stop_producer: bool,
    /// Whether a transmission ended without telling the producer that nothing was saved.
    pub had_unknown_outcome: bool,
    /// Whether it met one of the cases in which no broker can recognize a retry.
    pub may_repeat: bool,
}

impl Record {
    /// Returns the ids that its value and its idempotency key hold, in decimal.
    pub fn get_content(&self, id: RecordId) -> (RecordId, Option<RecordId>) {
        match self.kind {
            RecordKind::Plain | RecordKind::Invalid => (id, None),
            RecordKind::WithIdempotencyKey => (id, Some(id)),
            RecordKind::Resend(original) => (original, Some(original)),
            RecordKind::Conflict(original) => (id, Some(original)),
        }
    }

    fn can_be_saved(&self) -> bool {
        matches!(self.kind, RecordKind::Plain | RecordKind::WithIdempotencyKey)
    }
}

#[derive(Default)]
pub struct Ledger {
    pub records: Vec<Record>,
    pub instance_count: usize,
    /// What each producer still waits for, by its index.
    pub pending_work: BTreeMap<usize, String>,
}

impl Ledger {
    /// Requires each acknowledged record once, and in its producer's order within its key.
    pub fn verify_outputs(&self, outputs: &OutputLog) -> Result<(), Violation> {
        let mut is_saved = vec![false; self.records.len()];
        for ((app, key), outputs) in &outputs.workloads {
            let Some(topic) = PRODUCER_APPS.iter().position(|(id, _)| id == app) else { continue };
            let mut last_ids = BTreeMap::new();
            for output in outputs {
                let text = output.value.as_deref().and_then(|value| str::from_utf8(value).ok());
                let id = text.and_then(|text| text.parse::<RecordId>().ok());
                let Some((id, record)) = id.and_then(|id| Some((id, self.records.get(id)?))) else {
                    fail!(Durability, "no producer sent {output:?} of key {key}");
                };
                ensure!(
                    record.can_be_saved() && (record.topic, &record.key) == (topic, key),
                    Deduplication,
                    "record {id} must not be saved under key {key}: {record:?}"
                );
                if std::mem::replace(&mut is_saved[id], true) {
                    ensure!(
                        record.may_repeat,
                        Deduplication,
                        "record {id} is saved twice: {record:?}"
                    );
                } else if record.is_acknowledged {
                    let last_id = last_ids.insert(record.instance, id);
                    ensure!(
                        last_id < Some(id),
                        Linearizability,
                        "record {id} is saved after record {last_id:?}: {record:?}"
                    );
                }
            }
        }
        for (id, record) in self.records.iter().enumerate() {
            let is_required = !matches!(record.kind, RecordKind::Resend(_));
            ensure!(
                is_saved[id] || !(record.is_acknowledged && is_required),
                Durability,
                "record {id} is acknowledged and not saved: {record:?}"
            );
        }
        Ok(())
    }
}
