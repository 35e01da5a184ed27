//! A shard's copy of the legal holds, and from when it keeps the history of each.
//!
//! # Invariants
//!
//! - A hold starts at the store's horizon, or where another hold already keeps its workload.
//! - The start of a workload does not change while any hold covers it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Timestamp,
    cluster::ClusterMap,
    legal_hold::{HistoryStart, HoldStarts, KeyHash},
};
use tailfold_storage::GroupStore;

use crate::state::ShardState;

/// The legal holds of one shard's keys in a cluster map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldUpdate {
    pub changed_at: Timestamp,
    /// Each is one workload, or without a key all of an application.
    pub scopes: Vec<(AppId, Option<KeyHash>)>,
    pub needs_confirmation: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardHolds {
    /// That of the last update.
    pub changed_at: Timestamp,
    pub starts: Arc<HoldStarts>,
    /// The horizon at a restore. Trims stay there until an operator confirms the holds.
    unconfirmed_start: Option<HistoryStart>,
}

impl ShardState {
    /// Returns the start of the history of `key` that a hold keeps.
    pub fn find_hold_start(&self, app: AppId, key: &str) -> Option<HistoryStart> {
        self.holds.starts.find_start(app, || KeyHash::from_key(app, key))
    }

    /// Returns the earliest time whose state a replay of `key` can be asked for.
    pub fn get_history_start(&self, app: AppId, key: &str) -> Timestamp {
        self.find_hold_start(app, key)
            .map_or(self.horizon_start, |start| start.time.min(self.horizon_start))
    }

    /// Returns whether the store keeps history of `app` from before the horizon, for a hold or for one
    /// that a restore can have lost.
    pub fn has_hold(&self, app: AppId) -> bool {
        self.holds.unconfirmed_start.is_some() || self.holds.starts.applications.contains_key(&app)
    }

    /// Returns the time before which the store may trim what no hold keeps.
    pub(crate) fn get_trim_horizon(&self) -> Timestamp {
        self.holds.unconfirmed_start.map_or(self.horizon_start, |start| start.time)
    }

    fn get_new_hold_start(&self) -> HistoryStart {
        self.holds.unconfirmed_start.unwrap_or_else(|| {
            let marked = self.output_times.find_first_unexpired(self.horizon_start);
            let sequence = marked.max(self.output_times.get_expired_end());
            HistoryStart { time: self.horizon_start, sequence }
        })
    }

    /// Stops the trims of a cluster that is restored with `map`, which can lack the latest holds.
    pub fn wait_for_hold_confirmation(&mut self, map: &ClusterMap, store: &GroupStore) {
        if map.legal_holds.needs_confirmation {
            self.activate_version(map.active_version);
            // The source can have trimmed after the restored time, before it uploaded the checkpoint.
            let untrimmed = store.find_trimmed_time().map(|time| Timestamp(time.0 + 1));
            let start = self.get_new_hold_start();
            let time = start.time.max(untrimmed.unwrap_or(start.time));
            self.holds.unconfirmed_start = Some(HistoryStart { time, ..start });
        }
    }

    pub(crate) fn apply_hold_update(&mut self, update: HoldUpdate, store: &mut GroupStore) {
        if update.changed_at <= self.holds.changed_at {
            return;
        }
        let (previous, new_start) = (&self.holds.starts, self.get_new_hold_start());
        let mut starts = HoldStarts { released_at: previous.released_at, ..Default::default() };
        for (app, key) in update.scopes {
            let inherited = match key {
                Some(hash) => previous.find_start(app, || hash),
                None => previous.applications.get(&app).and_then(|holds| holds.start),
            };
            let start = inherited.unwrap_or(new_start);
            let holds = starts.applications.entry(app).or_default();
            match key {
                Some(key) => drop(holds.keys.insert(key, start)),
                None => holds.start = Some(start),
            }
        }
        // The store can have segments of holds that the restore has lost.
        let mut has_release =
            self.holds.unconfirmed_start.take_if(|_| !update.needs_confirmation).is_some();
        for (app, earlier) in &previous.applications {
            match starts.applications.get_mut(app) {
                Some(holds) if holds.start.is_some() => holds.keys.extend(earlier.keys.clone()),
                Some(holds) => {
                    has_release |= earlier.start.is_some()
                        || !earlier.keys.keys().all(|key| holds.keys.contains_key(key));
                }
                None => has_release = true,
            }
        }
        if has_release {
            starts.released_at = self.time;
        }
        (self.holds.changed_at, self.holds.starts) = (update.changed_at, Arc::new(starts));
        store.set_holds(self.holds.starts.clone());
    }
}
