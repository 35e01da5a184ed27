//! What `status` reports about Kafka producers, because a `Produce` response has no field for it.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{AppId, InputOffset, Timestamp};

/// A warning ends this long after its last occurrence.
pub const WARNING_LIFETIME: Duration = Duration::from_hours(24);
const MAX_CONFLICT_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProducerWarning {
    /// A producer without idempotence has appended with the token that has this name.
    NonIdempotentAppend(String),
    /// The same, but the token lacks the right. Most clients do not show the error's message.
    NonIdempotentRefusal(String),
    KeyConflict(AppId, KeyConflict),
}

/// A record that was not saved, because the input at `offset` has the same
/// idempotency key and another payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyConflict {
    pub key: String,
    pub offset: InputOffset,
}

/// The key conflicts of one application.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyConflicts {
    pub count: u64,
    pub last_at: Timestamp,
    /// The latest ones, oldest first.
    pub latest: Vec<KeyConflict>,
}

/// The unexpired warnings of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerWarnings {
    /// The time of the last recorded append without idempotence, by token name.
    pub non_idempotent_appends: BTreeMap<String, Timestamp>,
    /// The same for the refused ones.
    pub non_idempotent_refusals: BTreeMap<String, Timestamp>,
    pub key_conflicts: BTreeMap<AppId, KeyConflicts>,
}

impl ProducerWarnings {
    pub fn record_warning(&mut self, warning: ProducerWarning, time: Timestamp) {
        match warning {
            ProducerWarning::NonIdempotentAppend(token_name) => {
                self.non_idempotent_appends.insert(token_name, time);
            }
            ProducerWarning::NonIdempotentRefusal(token_name) => {
                self.non_idempotent_refusals.insert(token_name, time);
            }
            ProducerWarning::KeyConflict(app, conflict) => {
                let conflicts = self.key_conflicts.entry(app).or_default();
                (conflicts.count, conflicts.last_at) = (conflicts.count + 1, time);
                if conflicts.latest.len() == MAX_CONFLICT_COUNT {
                    conflicts.latest.remove(0);
                }
                conflicts.latest.push(conflict);
            }
        }
    }

    pub fn expire_warnings(&mut self, time: Timestamp) {
        let start = time.saturating_sub(WARNING_LIFETIME);
        self.non_idempotent_appends.retain(|_, last_at| *last_at >= start);
        self.non_idempotent_refusals.retain(|_, last_at| *last_at >= start);
        self.key_conflicts.retain(|_, conflicts| conflicts.last_at >= start);
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
