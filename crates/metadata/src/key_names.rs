//! The keys that the administration log names by their hash.
//!
//! That log is never trimmed, and a deleted workload's key must not outlast its history. So a record of
//! a legal hold or a deletion has only the hash. Reads add the key for one audit horizon, and during a hold.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, Timestamp,
    cluster::ClusterMap,
    legal_hold::KeyHash,
    metadata::{AdminLogRecord, format_workloads},
};

use crate::applications::describe_workloads;

const HASH_PREFIX: &str = "workload ";

/// Each with the time of its record, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyNames(VecDeque<(Timestamp, AppId, String)>);

/// Returns the application, and how a record names the workload `key` or all of that application.
pub(crate) fn describe_hashed_workloads(
    map: &ClusterMap,
    app_name: &str,
    key: Option<&str>,
) -> Result<(AppId, String), Error> {
    let app = map.find_application(app_name)?;
    describe_workloads(app_name, key)?;
    let format_hash = |key| format!("{HASH_PREFIX}{} of {app_name}", KeyHash::from_key(app, key));
    Ok((app, key.map_or_else(|| format_workloads(app_name, None), format_hash)))
}

impl KeyNames {
    pub fn add_key(&mut self, time: Timestamp, app: AppId, key: Option<&str>) {
        self.0.extend(key.map(|key| (time, app, key.to_owned())));
    }

    pub fn find_next_expiry(&self, map: &ClusterMap) -> Option<Timestamp> {
        Some(self.0.front()?.0.saturating_add(map.retention.audit_horizon))
    }

    pub fn remove_expired_keys(&mut self, map: &ClusterMap, time: Timestamp) {
        while self.find_next_expiry(map).is_some_and(|expiry| expiry <= time) {
            self.0.pop_front();
        }
    }

    /// Puts each known key before its hash.
    pub fn insert_keys(&self, map: &ClusterMap, records: &mut [AdminLogRecord]) {
        let held = map.legal_holds.holds.iter();
        let held = held.filter_map(|hold| Some((hold.app, hold.key.as_ref()?)));
        let keys: BTreeMap<_, _> = (self.0.iter().map(|(_, app, key)| (*app, key)).chain(held))
            .map(|(app, key)| (KeyHash::from_key(app, key).to_string(), key))
            .collect();
        for AdminLogRecord { description, .. } in records {
            if let Some(start) =
                description.find(HASH_PREFIX).map(|index| index + HASH_PREFIX.len())
                && let Some(hash) = description.get(start..start + KeyHash::TEXT_BYTES)
                && let Some(key) = keys.get(hash)
            {
                description.insert_str(start, &format!("{key:?} "));
            }
        }
    }
}
