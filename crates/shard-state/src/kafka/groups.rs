//! The coordinators, generations and committed offsets of Kafka consumer groups.
//!
//! The lease only selects a coordinator. Writes are fenced by its id and by the revision.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, NodeId, Timestamp,
    kafka::{COORDINATOR_LEASE, GroupKey, GroupSummary, GroupUpdate, KafkaResponse, StoredGroup},
};

const MAX_GROUP_COUNT: usize = 2048;
/// An application may own this many groups for each that the shard can still take.
const OWNED_COUNT_PER_FREE_COUNT: usize = 8;
/// Offsets are kept for the audit horizon after the group's last use, and at least this long.
const MIN_OFFSET_LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const LIFETIME_WITHOUT_OFFSETS: Duration = Duration::from_secs(10 * 60);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Groups(BTreeMap<GroupKey, StoredGroup>);

impl Groups {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes `candidate` the coordinator unless another gateway holds the lease.
    pub fn claim_group(
        &mut self,
        (key, owner): (GroupKey, Option<AppId>),
        candidate: NodeId,
        time: Timestamp,
    ) -> Result<&mut StoredGroup, Error> {
        if !self.0.contains_key(&key) {
            let count = self.0.len();
            let owned = self.0.values().filter(|group| owner.is_some() && group.owner == owner);
            let owned_count = owned.count();
            if owned_count >= MAX_GROUP_COUNT.saturating_sub(count) * OWNED_COUNT_PER_FREE_COUNT {
                return Err(Error::QuotaExceeded(format!(
                    "the shard has {count} of {MAX_GROUP_COUNT} consumer groups, of which the token's \
                     application has {owned_count}; delete unused ones"
                )));
            }
        }
        let group = self.0.entry(key).or_insert_with(|| StoredGroup {
            coordinator: candidate,
            renewed_at: time,
            revision: 0,
            generation: Default::default(),
            offsets: Default::default(),
            owner,
        });
        if time.duration_since(group.renewed_at) >= COORDINATOR_LEASE {
            (group.coordinator, group.renewed_at) = (candidate, time);
        }
        Ok(group)
    }

    pub fn load_group(
        &mut self,
        key: (GroupKey, Option<AppId>),
        candidate: NodeId,
        time: Timestamp,
    ) -> Result<KafkaResponse, Error> {
        let group = self.claim_group(key, candidate, time)?;
        if group.coordinator != candidate {
            return Ok(KafkaResponse::Coordinator(group.coordinator));
        }
        // An earlier coordinator on the same gateway can have one write in flight.
        group.revision += 2;
        group.renewed_at = time;
        Ok(KafkaResponse::Group(group.clone()))
    }

    pub fn update_group(
        &mut self,
        key: &GroupKey,
        (coordinator, revision): (NodeId, u64),
        update: GroupUpdate,
        time: Timestamp,
    ) -> KafkaResponse {
        let Some(group) = (self.0.get_mut(key))
            .filter(|group| group.coordinator == coordinator && group.revision <= revision)
        else {
            return KafkaResponse::Fenced;
        };
        (group.revision, group.renewed_at) = (revision, time);
        if let Some(generation) = update.generation {
            group.generation = generation;
        }
        if update.clears_offsets {
            group.offsets.clear();
        }
        group.offsets.extend(update.offsets);
        KafkaResponse::Done
    }

    pub fn list_groups(&self, key_prefix: &str) -> Vec<GroupSummary> {
        let groups = self.0.iter().filter(|(key, group)| {
            key.key_prefix == key_prefix
                && !(group.offsets.is_empty() && group.generation.members.is_empty())
        });
        let summaries = groups.map(|(key, group)| {
            let mut apps: Vec<_> = group.offsets.keys().map(|(app, _)| *app).collect();
            apps.dedup();
            GroupSummary { name: key.name.clone(), coordinator: group.coordinator, apps }
        });
        summaries.collect()
    }

    pub fn expire_groups(&mut self, time: Timestamp, audit_horizon: Duration) {
        let offset_lifetime = audit_horizon.max(MIN_OFFSET_LIFETIME);
        self.0.retain(|_, group| {
            time.duration_since(group.renewed_at)
                < if group.offsets.is_empty() { LIFETIME_WITHOUT_OFFSETS } else { offset_lifetime }
        });
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Role;

    use super::*;

    #[test]
    fn leaves_groups_for_other_applications() {
        let mut groups = Groups::default();
        let counts = [Some(AppId(0)), Some(AppId(1)), None].map(|owner| {
            let claim_group = |index: &usize| {
                let key =
                    GroupKey { key_prefix: String::new(), name: format!("{owner:?}-{index}") };
                groups
                    .claim_group((key, owner), NodeId::new(Role::Gateway, 0), Timestamp(0))
                    .is_ok()
            };
            (0..MAX_GROUP_COUNT).take_while(claim_group).count()
        });
        assert_eq!(counts, [1821, 202, 25]);
    }

    #[test]
    fn fences_the_writes_of_earlier_coordinators() {
        let key = GroupKey { key_prefix: String::new(), name: "billing".into() };
        let [first, second] = [0, 1].map(|index| NodeId::new(Role::Gateway, index));
        let load_revision = |groups: &mut Groups, node, time| match groups
            .load_group((key.clone(), None), node, time)
            .unwrap()
        {
            KafkaResponse::Group(group) => Some(group.revision),
            _ => None,
        };
        let is_accepted = |groups: &mut Groups, writer| {
            groups.update_group(&key, writer, GroupUpdate::default(), Timestamp(0))
                == KafkaResponse::Done
        };
        let groups = &mut Groups::default();
        let stale = load_revision(groups, first, Timestamp(0)).unwrap();
        let current = load_revision(groups, first, Timestamp(0)).unwrap();
        assert!(!is_accepted(groups, (first, stale + 1)));
        assert!(is_accepted(groups, (first, current + 1)));
        assert_eq!(load_revision(groups, second, Timestamp(1)), None);
        load_revision(groups, second, Timestamp(0).saturating_add(COORDINATOR_LEASE)).unwrap();
        assert!(!is_accepted(groups, (first, current + 9)));
    }
}
