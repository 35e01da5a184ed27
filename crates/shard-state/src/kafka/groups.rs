//! The coordinators, generations and committed offsets of Kafka consumer groups.
//!
//! The lease only selects a coordinator. Writes are fenced by its id and by the revision.

use std::{collections::BTreeMap, time::Duration};

use crate::size_table::SizeTable;

use serde::{Deserialize, Serialize, Serializer};
use tailfold_protocol::{
    AppId, Error, NodeId, Timestamp,
    kafka::{
        COORDINATOR_LEASE, CommittedOffset, GroupGeneration, GroupKey, GroupSummary, GroupUpdate,
        KafkaResponse, StoredGroup,
    },
};

const MAX_GROUP_COUNT: usize = 2048;
/// An application may own this many groups for each that the shard can still take.
const OWNED_COUNT_PER_FREE_COUNT: usize = 8;
/// Offsets are kept for the audit horizon after the group's last use, and at least this long.
pub const MIN_OFFSET_LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const LIFETIME_WITHOUT_OFFSETS: Duration = Duration::from_secs(10 * 60);
/// The memory of a member or an offset, without its strings.
const ENTRY_BYTES: usize = 96;

fn measure_generation(generation: &GroupGeneration) -> usize {
    let members = generation.members.iter().map(|(id, _)| ENTRY_BYTES + id.len());
    let assignments = generation.assignments.iter().flat_map(|assignments| &assignments.members);
    members.chain(assignments.map(|(client_id, bytes)| client_id.len() + bytes.len())).sum()
}

fn measure_offset(offset: &CommittedOffset) -> usize {
    ENTRY_BYTES + offset.metadata.len()
}

fn measure_group(group: &StoredGroup) -> usize {
    measure_generation(&group.generation)
        + group.offsets.values().map(measure_offset).sum::<usize>()
}

#[derive(Debug, Default, Deserialize)]
#[serde(from = "BTreeMap<GroupKey, StoredGroup>")]
pub struct Groups {
    groups: BTreeMap<GroupKey, StoredGroup>,
    /// The size of each owner's members and offsets. It is not stored.
    owned_bytes: SizeTable<Option<AppId>>,
}

impl From<BTreeMap<GroupKey, StoredGroup>> for Groups {
    fn from(groups: BTreeMap<GroupKey, StoredGroup>) -> Self {
        let mut owned_bytes = SizeTable::default();
        for group in groups.values() {
            owned_bytes.add_bytes(group.owner, measure_group(group));
        }
        Self { groups, owned_bytes }
    }
}

impl Serialize for Groups {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.groups.serialize(serializer)
    }
}

impl Groups {
    /// Omits the groups of tokens that are not limited to one application.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.owned_bytes.list_sizes().filter_map(|(owner, size_bytes)| Some((owner?, size_bytes)))
    }

    /// Returns the sum of [`Self::list_sizes`].
    pub fn get_size_bytes(&self) -> usize {
        self.owned_bytes.get_total_bytes() - self.owned_bytes.get_size_bytes(None)
    }

    /// Returns the group's owner and the size of all its groups, if `update` enlarges the group.
    pub fn find_growing_owner(
        &self,
        key: &GroupKey,
        update: &GroupUpdate,
    ) -> Option<(Option<AppId>, usize)> {
        let group = self.groups.get(key)?;
        let is_growth = (update.generation.as_ref())
            .is_some_and(|next| measure_generation(next) > measure_generation(&group.generation))
            || update.offsets.iter().any(|(partition, offset)| {
                Some(measure_offset(offset)) > group.offsets.get(partition).map(measure_offset)
            });
        let owned_bytes = self.owned_bytes.get_size_bytes(group.owner);
        is_growth.then_some((group.owner, owned_bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Makes `candidate` the coordinator unless another gateway holds the lease.
    pub fn claim_group(
        &mut self,
        (key, owner): (GroupKey, Option<AppId>),
        candidate: NodeId,
        time: Timestamp,
    ) -> Result<&mut StoredGroup, Error> {
        if !self.groups.contains_key(&key) {
            let count = self.groups.len();
            let owned =
                self.groups.values().filter(|group| owner.is_some() && group.owner == owner);
            let owned_count = owned.count();
            if owned_count >= MAX_GROUP_COUNT.saturating_sub(count) * OWNED_COUNT_PER_FREE_COUNT {
                return Err(Error::QuotaExceeded(format!(
                    "the shard has {count} of {MAX_GROUP_COUNT} consumer groups, of which the token's \
                     application has {owned_count}; delete unused ones"
                )));
            }
        }
        let group = self.groups.entry(key).or_insert_with(|| StoredGroup {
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
        let Some(group) = (self.groups.get_mut(key))
            .filter(|group| group.coordinator == coordinator && group.revision <= revision)
        else {
            return KafkaResponse::Fenced;
        };
        (group.revision, group.renewed_at) = (revision, time);
        self.owned_bytes.subtract_bytes(group.owner, measure_group(group));
        if let Some(generation) = update.generation {
            group.generation = generation;
        }
        if update.clears_offsets {
            group.offsets.clear();
        }
        group.offsets.extend(update.offsets);
        self.owned_bytes.add_bytes(group.owner, measure_group(group));
        KafkaResponse::Done
    }

    pub fn list_groups(&self, key_prefix: &str) -> Vec<GroupSummary> {
        let groups = self.groups.iter().filter(|(key, group)| {
            key.key_prefix == key_prefix
                && !(group.offsets.is_empty() && group.generation.members.is_empty())
        });
        let summaries = groups.map(|(key, group)| {
            let mut apps: Vec<_> = group.offsets.keys().map(|(app, _)| *app).collect();
            apps.dedup();
            let member_apps = group.generation.member_apps.clone();
            GroupSummary {
                name: key.name.clone(),
                coordinator: group.coordinator,
                apps,
                member_apps,
            }
        });
        summaries.collect()
    }

    pub fn expire_groups(&mut self, time: Timestamp, audit_horizon: Duration) {
        let offset_lifetime = audit_horizon.max(MIN_OFFSET_LIFETIME);
        self.groups.retain(|_, group| {
            time.duration_since(group.renewed_at)
                < if group.offsets.is_empty() { LIFETIME_WITHOUT_OFFSETS } else { offset_lifetime }
        });
        *self = std::mem::take(&mut self.groups).into();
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
    fn reports_the_growth_of_a_group_without_an_owner() {
        let key = GroupKey { key_prefix: String::new(), name: "billing".into() };
        let mut groups = Groups::default();
        groups
            .claim_group((key.clone(), None), NodeId::new(Role::Gateway, 0), Timestamp(0))
            .unwrap();
        let offset = CommittedOffset { offset: 7, metadata: String::new() };
        let update =
            GroupUpdate { offsets: [(Default::default(), offset)].into(), ..Default::default() };
        assert_eq!(groups.find_growing_owner(&key, &update), Some((None, 0)));
    }

    #[test]
    fn charges_offsets_to_the_owner_until_the_group_expires() {
        let key = GroupKey { key_prefix: String::new(), name: "billing".into() };
        let (app, node, mut groups) = (AppId(3), NodeId::new(Role::Gateway, 0), Groups::default());
        let create_update = |metadata: &str| {
            let offset = CommittedOffset { offset: 7, metadata: metadata.into() };
            GroupUpdate {
                offsets: [((app, Default::default()), offset)].into(),
                ..Default::default()
            }
        };
        groups.claim_group((key.clone(), Some(app)), node, Timestamp(0)).unwrap();
        for metadata in ["longer", "four"] {
            groups.update_group(&key, (node, 1), create_update(metadata), Timestamp(0));
        }
        let expected = (Some(app), ENTRY_BYTES + 4);
        assert_eq!(groups.find_growing_owner(&key, &create_update("five!")), Some(expected));
        assert_eq!(groups.find_growing_owner(&key, &create_update("same")), None);
        groups.expire_groups(Timestamp(1), Duration::ZERO);
        assert_eq!(Vec::from_iter(groups.list_sizes()), [(app, expected.1)]);
        groups.expire_groups(Timestamp(0).saturating_add(MIN_OFFSET_LIFETIME), Duration::ZERO);
        assert_eq!(groups.list_sizes().count(), 0);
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
