//! The cluster map: the metadata group's state, which every node caches.

mod application_list;
mod token_table;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};

pub use self::{application_list::ApplicationList, token_table::TokenTable};
use crate::{
    AppId, DeploymentId, Digest, DirectiveId, Error, GroupId, LaneId, NodeId, Role, Timestamp,
    access::{Action, Grant, Scope},
    legal_hold::{LegalHold, LegalHolds},
    machine::Target,
    restore_pause::{DrainPolicy, RestorePause, RestorePhase},
    version::{FormatVersion, since_v2},
};

/// The nodes, placements, applications and token hashes of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// 1 for the map that `init` writes; increases with each change. From format version 2 on it
    /// follows the clock, so that a rewound metadata group reuses no version.
    pub version: u64,
    /// The number of shard lanes on each log node. The metadata group has one more.
    pub lane_count: u16,
    pub replica_count: u8,
    pub retention: Retention,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    /// Their certificates grant no requests, unless an administrator registers them again.
    #[serde(default)]
    pub removed_nodes: BTreeSet<NodeId>,
    /// The desired placement of each shard, by shard id. Its length never changes.
    pub shards: Vec<GroupPlacement>,
    pub metadata_group: GroupPlacement,
    /// By application id.
    pub applications: ApplicationList,
    /// By token hash.
    pub tokens: TokenTable,
    /// The version in which groups store, and whose features they accept. Every node supports it.
    #[serde(default, with = "crate::version::reported")]
    pub active_version: FormatVersion,
    /// When `active_version` rose above version 1. `None` if the cluster never had that version.
    #[serde(default, with = "since_v2")]
    pub left_v1_at: Option<Timestamp>,
    /// The time of each group's latest recovery from a lost majority.
    #[serde(default, with = "since_v2")]
    pub recoveries: BTreeMap<GroupId, Timestamp>,
    /// After a restore, the id of the cluster that began this history. Cursors name that one.
    #[serde(default, with = "since_v2")]
    pub origin_cluster_id: Option<String>,
    /// The pause in which a restored cluster starts, until its drain is complete.
    #[serde(default, with = "crate::version::since_v3")]
    pub restore_pause: Option<RestorePause>,
    /// Increases each time that an operator overrides the membership of the metadata group.
    #[serde(default, with = "crate::version::since_v4")]
    pub override_count: u32,
    /// The shards that can still have deployments or directives which the metadata group lost in its
    /// latest recovery.
    #[serde(default, with = "crate::version::since_v4")]
    pub unreported_shards: BTreeSet<GroupId>,
    /// For each group, the override count of its latest membership that had several voters or matched
    /// its placement. A sole voter with a higher count has not regrown since its override.
    #[serde(default, with = "crate::version::since_v4")]
    pub settled_override_counts: BTreeMap<GroupId, u32>,
    /// Empty in a map without tokens.
    #[serde(default, with = "crate::version::since_v4")]
    pub recovered_tokens: RecoveredTokens,
    /// Has no meaning once the shards have ended `restore_pause`.
    #[serde(default, with = "crate::version::since_v4")]
    pub drain_policy: DrainPolicy,
    #[serde(default, with = "crate::version::since_v5")]
    pub legal_holds: LegalHolds,
}

/// The tokens of the map from which the metadata group continued after its latest recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveredTokens {
    pub map_version: u64,
    pub token_hashes: Arc<BTreeSet<Digest>>,
}

/// Orders the maps of one cluster. A history that the cluster has left can continue on nodes that are
/// cut off or start from an old disk, and its versions follow the clock too, so those come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapRank {
    override_count: u32,
    is_replicated: bool,
    version: u64,
}

/// What a client's map says about the groups of one lane on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownPlacements {
    /// That of the client's first map with these placements.
    pub rank: MapRank,
    /// Those that include the node.
    pub placements: BTreeMap<GroupId, GroupPlacement>,
}

impl KnownPlacements {
    /// Returns whether a later map than `map` places `group` on a node that `map` does not.
    pub fn has_later_peer(&self, map: &ClusterMap, group: GroupId) -> bool {
        let is_known =
            |node| map.get_placement(group).is_some_and(|own| own.replicas.contains(node));
        self.rank > map.get_rank()
            && self.placements.get(&group).is_none_or(|later| !later.replicas.iter().all(is_known))
    }
}

/// For how long history and idempotency keys are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub audit_horizon: Duration,
    pub idempotency_key_lifetime: Duration,
}

impl Default for Retention {
    fn default() -> Self {
        let day = Duration::from_secs(24 * 60 * 60);
        Self { audit_horizon: 400 * day, idempotency_key_lifetime: day }
    }
}

/// The location and the state of a registered node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// `host:port` of the native protocol.
    pub address: String,
    /// The failure domain.
    pub zone: String,
    /// A draining node hands over its replicas or workloads and receives no new ones.
    pub is_draining: bool,
}

/// Where a group should run. The group's own Raft configuration is authoritative, and its leader
/// moves that configuration toward this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlacement {
    /// The first replica is the preferred leader.
    pub replicas: Vec<NodeId>,
}

/// A named sequence of deployments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    /// Empty in the map of a client whose token does not cover the application.
    pub name: String,
    pub latest_deployment: DeploymentId,
    /// The last pause or resumption.
    #[serde(default, with = "crate::version::since_v2")]
    pub latest_directive: DirectiveId,
    /// The time of the last deployment that equalled the latest one, and so received no id.
    #[serde(default, with = "crate::version::optional_since_v4")]
    pub repeated_at: Option<Timestamp>,
    /// The latest [`crate::table::TableSet`], or 0.
    #[serde(default, with = "crate::version::since_v5")]
    pub table_set_id: crate::table::TableSetId,
    /// A deleted application keeps its name and its id.
    #[serde(default, with = "crate::version::since_v5")]
    pub deleted_at: Option<Timestamp>,
}

/// Returns the one of `shard_count` shards whose hash range contains the workload.
#[inline]
pub fn locate_shard(shard_count: u32, app: AppId, key: &str) -> GroupId {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(key.as_bytes(), app.0.into());
    GroupId(((u128::from(hash) * u128::from(shard_count)) >> 64) as u32)
}

impl ClusterMap {
    /// Returns the first version of a map, without nodes or groups.
    pub fn new(lane_count: u16, replica_count: u8, retention: Retention) -> Self {
        Self {
            version: 1,
            lane_count,
            replica_count,
            retention,
            nodes: BTreeMap::new(),
            shards: Vec::new(),
            metadata_group: GroupPlacement { replicas: Vec::new() },
            removed_nodes: Default::default(),
            applications: ApplicationList::default(),
            tokens: TokenTable::default(),
            active_version: FormatVersion::LATEST,
            left_v1_at: None,
            recoveries: BTreeMap::new(),
            origin_cluster_id: None,
            drain_policy: DrainPolicy::default(),
            restore_pause: None,
            override_count: 0,
            unreported_shards: BTreeSet::new(),
            settled_override_counts: BTreeMap::new(),
            legal_holds: LegalHolds::default(),
            recovered_tokens: RecoveredTokens::default(),
        }
    }

    /// A node or client replaces its map only with one of a higher rank.
    pub fn get_rank(&self) -> MapRank {
        let Self { override_count, version, .. } = *self;
        MapRank { override_count, is_replicated: self.is_replicated(), version }
    }

    /// See [`Self::settled_override_counts`]. Before format version 4, any group can have regrown.
    pub fn get_settled_override_count(&self, group: GroupId) -> u32 {
        if self.active_version < FormatVersion::V4 {
            return u32::MAX;
        }
        self.settled_override_counts.get(&group).copied().unwrap_or(0)
    }

    /// Returns the names of the tokens that are valid only because a recovery did not receive `earlier`,
    /// a map with tokens that this one replaces.
    pub fn list_revived_tokens(&self, earlier: &Self) -> Vec<String> {
        let RecoveredTokens { map_version, token_hashes } = &self.recovered_tokens;
        if earlier.version <= *map_version || earlier.recovered_tokens == self.recovered_tokens {
            return Vec::new();
        }
        let revoked = token_hashes.iter().filter(|hash| !earlier.tokens.contains_key(hash));
        revoked.filter_map(|hash| Some(self.tokens.get(hash)?.name.clone())).collect()
    }

    /// Returns whether this map can refuse a read that `earlier` permits.
    pub fn can_revoke_access(&self, earlier: &Self) -> bool {
        self.tokens.list_changes(&earlier.tokens).any(|(hash, _)| earlier.tokens.contains_key(hash))
            || self.removed_nodes != earlier.removed_nodes
            || self.recoveries != earlier.recoveries
            || self.applications.len() < earlier.applications.len()
    }

    /// Returns whether the metadata group has several replicas. No change makes that false again.
    pub fn is_replicated(&self) -> bool {
        self.replica_count > 1 && self.metadata_group.replicas.len() > 1
    }

    /// Returns the first map of a cluster that is restored from the one of `source`. It has this
    /// map's nodes, placements, tokens and retention.
    pub fn succeed_map(self, source: &Self) -> Self {
        let Self { lane_count, replica_count, retention, nodes, removed_nodes, .. } = self;
        Self {
            version: source.version + 1,
            lane_count,
            replica_count,
            retention,
            nodes,
            removed_nodes,
            shards: self.shards,
            metadata_group: self.metadata_group,
            tokens: self.tokens,
            drain_policy: DrainPolicy::default(),
            restore_pause: None,
            recovered_tokens: RecoveredTokens::default(),
            ..source.clone()
        }
    }

    /// Makes the cluster that is restored to `restored_time` start in `phase`. The map of
    /// an older backup could not hold that.
    pub fn start_restore_pause(&mut self, restored_time: Timestamp, phase: RestorePhase) {
        self.active_version = self.active_version.max(FormatVersion::V3);
        self.restore_pause = Some(RestorePause { restored_time, phase });
    }

    /// Returns the shard whose hash range contains the workload.
    #[inline]
    pub fn locate_shard(&self, app: AppId, key: &str) -> GroupId {
        locate_shard(self.shards.len() as u32, app, key)
    }

    /// Returns the shard of the workload `key`, or without it every shard.
    pub fn select_shards(&self, app: AppId, key: Option<&str>) -> Vec<GroupId> {
        key.map_or_else(|| self.list_shards().collect(), |key| vec![self.locate_shard(app, key)])
    }

    /// Returns the lane that hosts `group` on every log node.
    pub fn get_lane(&self, group: GroupId) -> LaneId {
        match group {
            GroupId::METADATA => LaneId(self.lane_count),
            shard => LaneId((shard.0 % u32::from(self.lane_count)) as u16),
        }
    }

    pub fn list_shards(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.shards.len() as u32).map(GroupId)
    }

    /// Returns the shards, then the metadata group.
    pub fn list_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        self.list_shards().chain([GroupId::METADATA])
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = (NodeId, &NodeInfo)> {
        let range = NodeId::new(role, 0)..=NodeId::new(role, u32::MAX);
        self.nodes.range(range).map(|(id, info)| (*id, info))
    }

    pub fn get_placement(&self, group: GroupId) -> Option<&GroupPlacement> {
        match group {
            GroupId::METADATA => Some(&self.metadata_group),
            shard => self.shards.get(shard.0 as usize),
        }
    }

    pub fn get_target(&self, node: NodeId, lane: LaneId) -> Option<Target> {
        Some(Target { node, address: self.nodes.get(&node)?.address.clone(), lane })
    }

    pub fn find_application(&self, name: &str) -> Result<AppId, Error> {
        match self.applications.find_id(name) {
            Some(app) => Ok(app),
            None if self.applications.has_hidden_entries() => Err(Error::PermissionDenied(
                format!("the token covers no application named {name:?}"),
            )),
            None => Err(Error::UnknownApplication(name.into())),
        }
    }

    /// Returns the map for a node or client that must see neither the token hashes nor the legal holds.
    pub fn clone_without_tokens(&self) -> Self {
        let legal_holds = LegalHolds { holds: Vec::new(), ..self.legal_holds };
        let (tokens, recovered_tokens) = Default::default();
        Self { tokens, recovered_tokens, legal_holds, ..self.clone() }
    }

    /// Returns the map that the directory of a node with `role` holds. A client's states a version that
    /// the previous release can read; the first received map replaces it.
    pub fn clone_for_directory(&self, role: Role) -> Self {
        // The cluster can since have been put back to a copy of its disks from before an override.
        let clone_public = || Self { override_count: 0, ..self.clone_without_tokens() };
        match role {
            Role::Log => self.clone(),
            Role::Agent | Role::Gateway => clone_public(),
            Role::Client => Self {
                active_version: self.active_version.min(FormatVersion::OLDEST_LIVE),
                ..clone_public()
            },
        }
    }

    /// Returns the legal holds whose workloads `grant` may audit.
    pub fn list_legal_holds(&self, grant: &Grant) -> Vec<LegalHold> {
        let can_audit = |hold: &&LegalHold| {
            let app = &self.applications[hold.app.0 as usize].name;
            let scope = match &hold.key {
                Some(key) => Scope::Workloads { app, key_prefix: key },
                None => Scope::Application(app),
            };
            grant.authorize_action(Action::Audit, scope).is_ok()
        };
        self.legal_holds.holds.iter().filter(can_audit).cloned().collect()
    }

    /// Removes what `grant` may not describe. The log nodes remain, because clients connect to them.
    pub fn restrict_to_scope(&mut self, grant: &Grant) {
        if grant.is_unscoped() {
            return;
        }
        self.nodes.retain(|node, _| node.role == Role::Log);
        self.removed_nodes.clear();
        if let Some(name) = &grant.app {
            self.applications.hide_others(self.applications.find_id(name));
        }
    }

    /// Fails with [`Error::Unauthenticated`] if the token is unknown or revoked.
    pub fn find_grant(&self, token_hash: &Digest) -> Result<&Grant, Error> {
        self.tokens.get(token_hash).ok_or(Error::Unauthenticated)
    }
}
