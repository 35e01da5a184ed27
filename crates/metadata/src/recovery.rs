//! Continues the metadata group after a rewind.
//!
//! Log nodes and gateways cache the map, so one of them can know changes that the group has lost.
//! The leader adopts such a map, which keeps revocations in force and application ids unique. A map
//! holds no modules; the shards return those with [`Change::RestoreDeployment`], and their pauses with
//! [`Change::CompleteShardReport`].

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, GroupId, Timestamp,
    cluster::{Application, ClusterMap, RecoveredTokens},
    codec::encode_stored,
    deployment::Deployment,
    metadata::{Change, LostDirective},
    version::FormatVersion,
};
use tailfold_service::Context;

use crate::{Command, Metadata, get_proposal_time, state::MetadataState};

/// A recovery supersedes every cached map. An override can follow the node's start at once, so the
/// leader first gives the other nodes this long to connect and to offer theirs.
const MAP_COLLECTION_DELAY: Duration = Duration::from_secs(3);

/// What a leader knows beyond the group's state.
#[derive(Serialize, Deserialize)]
pub struct Recovery {
    pub override_count: u32,
    /// The newest map of the leader's node.
    pub map: Arc<ClusterMap>,
}

impl Metadata {
    /// Proposes a recovery if the group was rewound. Returns whether it must be tried again,
    /// before any change is proposed.
    pub(crate) fn propose_recovery(&mut self, context: &mut Context<'_>) -> bool {
        let Some(metadata) = &self.state.metadata else { return false };
        let (override_count, map) = (context.consensus.get_override_count(), context.cluster_map);
        let is_overridden = override_count != metadata.override_count;
        let is_collecting_maps = context.now.monotonic < self.leading_since + MAP_COLLECTION_DELAY;
        if is_collecting_maps && context.consensus.has_unrecorded_confirmation() {
            return true;
        }
        if !(is_overridden || map.get_rank() > metadata.map.get_rank())
            || self.has_unapplied_recovery
            // Version 1 has no such command, and its activation of a later one comes first.
            || map.active_version == FormatVersion::V1
        {
            return false;
        }
        let must_wait = if is_overridden {
            is_collecting_maps
        } else {
            // The cluster has left this history, which would pass for the later one after a recovery.
            map.override_count > metadata.map.override_count || map.version <= metadata.map.version
        };
        if must_wait {
            return true;
        }
        let Some(time) = get_proposal_time(context) else { return true };
        let recovery = Recovery { override_count, map: map.clone() };
        let command = Command::Recover { actor: context.node.to_string(), time, recovery };
        context.consensus.propose_entry(encode_stored(&command).into());
        self.has_unapplied_recovery = true;
        false
    }
}

impl MetadataState {
    /// Returns the description of `recovery`, or `None` if it has no effect.
    pub fn apply_recovery(&mut self, recovery: Recovery, time: Timestamp) -> Option<String> {
        let Recovery { override_count, map: cached } = recovery;
        let is_overridden =
            std::mem::replace(&mut self.override_count, override_count) != override_count;
        let has_ranks = cached.active_version.max(self.map.active_version) >= FormatVersion::V4;
        let has_lost_changes = if has_ranks {
            cached.get_rank() > self.map.get_rank()
        } else {
            cached.version > self.map.version
        };
        if !is_overridden && !has_lost_changes {
            return None;
        }
        let mut map = ClusterMap::clone(if has_lost_changes { &cached } else { &self.map });
        self.applications.reconcile_map(&mut map);
        map.recoveries.insert(GroupId::METADATA, time);
        let source = if has_lost_changes { "a node's newer copy of the" } else { "its own" };
        let mut description =
            format!("recovered the metadata group from {source} map, version {}", map.version);
        for name in self.tables.repeat_sets(&mut map, time) {
            description += &format!("; the tables of {name} can have returned to earlier versions");
        }
        if has_ranks {
            let token_hashes = std::sync::Arc::new(map.tokens.keys().copied().collect());
            map.recovered_tokens = RecoveredTokens { map_version: map.version, token_hashes };
            map.version = cached.version.max(self.map.version);
            map.active_version = cached.active_version.max(self.map.active_version);
            map.override_count += u32::from(is_overridden);
            map.unreported_shards = map.list_shards().collect();
        }
        self.replace_map(map, time);
        Some(description)
    }

    pub(crate) fn restore_deployment(
        &mut self,
        map: &mut ClusterMap,
        app: AppId,
        deployment: &Deployment,
    ) -> String {
        let index = app.0 as usize;
        // A shard has no deployment of an application that an earlier recovery lost whole.
        let may_skip_ids = map.active_version >= FormatVersion::V4;
        while index == map.applications.len() || (may_skip_ids && index > map.applications.len()) {
            // No surviving map has the name, and no other application may take the id.
            let name = format!("recovered-{}", map.applications.len());
            map.applications.push(Application { name, ..Default::default() });
            self.applications.reconcile_map(map);
        }
        let is_next =
            |application: &&mut Application| application.latest_deployment + 1 == deployment.id;
        let Some(application) = map.applications.get_mut(index).filter(is_next) else {
            return String::new();
        };
        let name = application.name.clone();
        self.applications.add_deployment(map, app, deployment.clone());
        format!("restored deployment {} of {name} from a shard", deployment.id)
    }

    pub(crate) fn complete_shard_report(
        &mut self,
        map: &mut ClusterMap,
        shard: GroupId,
        recovered_at: Timestamp,
        lost_directives: &[LostDirective],
    ) -> String {
        let mut description = format!("compared the deployments and pauses with shard {shard}");
        if map.recoveries.get(&GroupId::METADATA) != Some(&recovered_at) {
            return description;
        }
        for lost in lost_directives {
            if let Some(restored) = self.applications.restore_directive(map, *lost) {
                description += &format!("; {restored}");
                // A shard that agreed with the previous state can have a later directive.
                map.unreported_shards = map.list_shards().collect();
            }
        }
        map.unreported_shards.remove(&shard);
        description
    }
}

/// Refuses a change that would hide a lost one which a shard has yet to return: a release would reuse
/// its id, and a workload's directive would replace the shard's last one. A directive for a whole
/// application brings every shard to the same state.
pub(crate) fn check_shard_reports(map: &ClusterMap, change: &Change) -> Result<(), Error> {
    let needs_reports = match change {
        Change::Deploy { .. } | Change::Promote { .. } | Change::Rollback { .. } => true,
        Change::IssueDirective { directive, .. } => directive.key.is_some(),
        _ => false,
    };
    match map.unreported_shards.first() {
        Some(shard) if needs_reports => Err(Error::Unavailable(format!(
            "the metadata group was recovered, and shard {shard} has not yet returned its deployments \
             and pauses: unreported_shard_count={}",
            map.unreported_shards.len()
        ))),
        _ => Ok(()),
    }
}

pub(crate) fn record_shard_recovery(
    map: &mut ClusterMap,
    shard: GroupId,
    time: Timestamp,
) -> String {
    let latest = map.recoveries.entry(shard).or_default();
    *latest = time.max(*latest);
    format!(
        "recovered shard {shard} at {time} by an override or a restore, which can have lost records"
    )
}
