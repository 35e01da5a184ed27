//! The keys that the administration log names.
//!
//! That log is never trimmed, and a deleted workload's key must not outlast its history. So from format
//! version 5 a record has the key's hash, which a read replaces for as long as the key is known.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Timestamp, cluster::ClusterMap, legal_hold::KeyHash, metadata::Change,
    version::FormatVersion,
};

use crate::applications::Applications;

const KEY_PREFIX: &str = "workload ";

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyNames {
    keys: BTreeMap<KeyHash, (AppId, String)>,
    deleted_hashes: BTreeSet<KeyHash>,
    /// The keys of deleted workloads, each with the time from which its audit horizon counts. Oldest first.
    expiring: VecDeque<(Timestamp, KeyHash)>,
}

impl KeyNames {
    /// Returns the `description` of `change`, which has led to `map`, without the key that it names.
    pub fn hide_key(
        &mut self,
        map: &ClusterMap,
        (change, time): (&Change, Timestamp),
        description: String,
    ) -> String {
        if let Change::DeleteApplication { app } = change {
            let deleted = map.find_application(app).ok();
            let keys = self.keys.iter().filter(|(_, (app, _))| Some(*app) == deleted);
            self.expiring.extend(keys.map(|(hash, _)| (time, *hash)));
        }
        let workload = change.find_workload().filter(|_| map.active_version >= FormatVersion::V5);
        let Some((Ok(app), key)) = workload.map(|(app, key)| (map.find_application(app), key))
        else {
            return description;
        };
        let hash = KeyHash::from_key(app, key);
        self.keys.insert(hash, (app, key.to_owned()));
        self.deleted_hashes.extend(matches!(change, Change::RecordDeletion { .. }).then_some(hash));
        if self.deleted_hashes.contains(&hash)
            || map.applications[app.0 as usize].deleted_at.is_some()
        {
            self.expiring.push_back((time, hash));
        }
        description.replacen(&format!("{KEY_PREFIX}{key:?}"), &format!("{KEY_PREFIX}{hash}"), 1)
    }

    /// Undoes [`Self::hide_key`] unless the key has expired.
    pub fn show_key(&self, description: &mut String) {
        if let Some(start) = description.find(KEY_PREFIX).map(|index| index + KEY_PREFIX.len())
            && let range = (start..start + KeyHash::TEXT_BYTES)
            && let Some(Ok(hash)) = description.get(range.clone()).map(str::parse)
            && let Some((_, key)) = self.keys.get(&hash)
        {
            description.replace_range(range, &format!("{key:?}"));
        }
    }

    pub fn find_next_expiry(&self, map: &ClusterMap) -> Option<Timestamp> {
        Some(self.expiring.front()?.0.saturating_add(map.retention.audit_horizon))
    }

    /// Also removes those keys from the directives of `applications`. A held key stays for another horizon.
    pub fn remove_expired_keys(
        &mut self,
        map: &ClusterMap,
        applications: &mut Applications,
        time: Timestamp,
    ) {
        while self.find_next_expiry(map).is_some_and(|expiry| expiry <= time) {
            let (_, hash) = self.expiring.pop_front().expect("it has an expiry");
            let Some((app, key)) = self.keys.get(&hash) else { continue };
            let mut holds = map.legal_holds.holds.iter().filter(|hold| hold.app == *app);
            if holds.any(|hold| hold.key.as_ref().is_none_or(|held| held == key)) {
                self.expiring.push_back((time, hash));
            } else {
                applications.replace_directive_key(*app, key, &hash.to_string());
                self.keys.remove(&hash);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{
        cluster::{Application, Retention},
        codec::encode_stored,
        pause::{Directive, DirectiveAction},
    };

    use super::*;
    use crate::state::MetadataState;

    #[test]
    fn only_a_deleted_key_expires_and_not_during_a_hold() {
        let mut map = ClusterMap::new(1, 3, Retention::default());
        map.applications.push(Application { name: "ledger".into(), ..Default::default() });
        let (mut state, mut log) = (MetadataState::new(map.into()), Vec::new());
        let (app, key, reason) =
            (String::from("ledger"), String::from("merchant"), String::from("case"));
        let directive = Directive { key: Some(key.clone()), action: DirectiveAction::Pause };
        let mut time = Timestamp(1);
        for (change, expected) in [
            (Change::IssueDirective { app: app.clone(), directive }, true),
            (Change::AddLegalHold { app: app.clone(), key: None, reason: reason.clone() }, true),
            (Change::RecordDeletion { app: app.clone(), key }, true),
            (Change::RemoveLegalHold { app, key: None, reason }, false),
        ] {
            log.extend(state.apply_change(&change, time).unwrap());
            time = time.saturating_add(state.map.retention.audit_horizon);
            state.key_names.remove_expired_keys(&state.map, &mut state.applications, time);
            let mut description = log[0].clone();
            state.key_names.show_key(&mut description);
            assert_eq!(
                description == "paused workload \"merchant\" of ledger",
                expected,
                "{change:?}"
            );
            assert_eq!(
                String::from_utf8_lossy(&encode_stored(&state)).contains("merchant"),
                expected
            );
        }
        assert!(!log.concat().contains("merchant"), "{log:?}");
    }
}
