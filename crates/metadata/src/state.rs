//! The metadata group's replicated state and the changes to it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, GroupId, NodeId, Role, Timestamp,
    cluster::{ClusterMap, GroupPlacement, NodeInfo, Retention},
    deployment::Deployment,
    legal_hold::KeyHash,
    limits::MAX_NAME_BYTES,
    metadata::Change,
    restore_pause::RestorePhase,
    text::format_duration,
    version::FormatVersion,
};

use crate::{
    applications::{Applications, describe_redrive, describe_workloads},
    key_names::KeyNames,
    legal_holds::{HoldChange, confirm_holds},
    recovery::record_shard_recovery,
    tokens::{create_token, expire_tokens, revoke_token, update_token},
};

const MIN_RETENTION: Duration = Duration::from_secs(1);
const MAX_ADDRESS_BYTES: usize = 300;

#[derive(Debug, Serialize, Deserialize)]
pub struct MetadataState {
    pub map: Arc<ClusterMap>,
    pub applications: Applications,
    /// The group's count of overrides at the last recovery.
    #[serde(default, with = "tailfold_protocol::version::since_v2")]
    pub(crate) override_count: u32,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(crate) key_names: KeyNames,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(crate) tables: crate::tables::Tables,
}

impl MetadataState {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self {
            map,
            applications: Applications::default(),
            override_count: 0,
            key_names: KeyNames::default(),
            tables: Default::default(),
        }
    }

    /// Applies `change` whole or not at all. Returns its description, or `None` if it has no effect.
    pub fn apply_change(
        &mut self,
        change: &Change,
        time: Timestamp,
    ) -> Result<Option<String>, Error> {
        let description = self.change_state(change, time)?;
        Ok(description.map(|text| self.key_names.hide_key(&self.map, (change, time), text)))
    }

    fn change_state(&mut self, change: &Change, time: Timestamp) -> Result<Option<String>, Error> {
        let mut map = ClusterMap::clone(&self.map);
        let description = match change {
            Change::Deploy { app, module, source_hash, limits, options } => {
                check_name("application", app)?;
                refuse_deleted_application(&map, app)?;
                options.list_receivers().try_for_each(|name| check_name("application", name))?;
                let deployment = Deployment {
                    module_hash: tailfold_protocol::blob::resolve_digest(module),
                    source_hash: *source_hash,
                    limits: *limits,
                    created_at: time,
                    ..Deployment::default()
                };
                let description =
                    self.applications.deploy_module(&mut map, app, deployment, options)?;
                // A repeated deployment changes only the revision, and has no administration record.
                if description.is_empty() && map != *self.map {
                    self.replace_map(map, time);
                    return Ok(None);
                }
                description
            }
            Change::Promote { app, allows_state_change, allowed_changes } => self
                .applications
                .promote_canary(&mut map, app, *allows_state_change, allowed_changes, time)?,
            Change::Rollback { app, allows_state_change, allowed_changes } => self
                .applications
                .roll_back(&mut map, app, *allows_state_change, allowed_changes, time)?,
            Change::IssueDirective { app, directive } => {
                self.applications.add_directive(&mut map, app, directive, time)?
            }
            Change::RecordRedrive { app, key, is_dismissal } => {
                return describe_redrive(&map, app, key.as_deref(), *is_dismissal).map(Some);
            }
            Change::CompleteRedrive { .. } => return Ok(None),
            Change::StoreTableBlob { app, content } => {
                let digest = tailfold_protocol::blob::resolve_digest(content);
                self.tables.record_upload(map.find_application(app)?, digest, time);
                return Ok(None);
            }
            Change::SetTable { app, change } => {
                self.tables.set_table(&mut map, app, change, time)?
            }
            Change::ReleaseTables { shard, app, floor } => {
                self.tables.record_floor(&map, (*shard, *app), *floor);
                return Ok(None);
            }
            Change::RegisterNode { node, info } => register_node(&mut map, *node, info)?,
            Change::AddNode { node, info } => {
                if map.nodes.contains_key(node)
                    || map.removed_nodes.contains(node)
                    || map.nodes.values().any(|other| other.address == info.address)
                {
                    return Ok(None);
                }
                register_node(&mut map, *node, info)?
            }
            Change::SetDraining { node, is_draining } => {
                let info = map.nodes.get_mut(node).ok_or_else(|| build_not_found_error(*node))?;
                info.is_draining = *is_draining;
                format!("set is_draining={is_draining} on {node}")
            }
            Change::RemoveNode { node } => remove_node(&mut map, *node)?,
            Change::SetPlacements(placements) => set_placements(&mut map, placements)?,
            Change::SetReplicaCount(count) => set_replica_count(&mut map, *count)?,
            Change::SetRetention { retention, confirm_deletion } => {
                set_retention(&mut map, *retention, *confirm_deletion)?
            }
            Change::CreateToken { token_hash, grant } => {
                create_token(&mut map, *token_hash, grant, time)?
            }
            Change::ActivateVersion { version, map_version } => {
                activate_version(&mut map, *version, *map_version)?
            }
            Change::StartRestoreDrain => {
                if let Some(pause) = &mut map.restore_pause {
                    pause.phase = RestorePhase::Draining;
                }
                "started to process the inputs of the restored cluster".into()
            }
            Change::EndRestorePause => {
                map.restore_pause = None;
                "ended the pause of the restored cluster".into()
            }
            Change::AddLegalHold { app, key, reason } => {
                HoldChange { app, key: key.as_deref(), reason, time }.add_hold(&mut map)?
            }
            Change::RemoveLegalHold { app, key, reason } => {
                HoldChange { app, key: key.as_deref(), reason, time }.remove_hold(&mut map)?
            }
            Change::RecordDeletion { app, key } => {
                let hash = KeyHash::from_key(map.find_application(app)?, key);
                let workload = describe_workloads(app, Some(key))?;
                // The new map's version orders the shard's deletion after this record.
                self.replace_map(map, time);
                return Ok(Some(format!(
                    "started deleting {workload}, whose key has the hash {hash}"
                )));
            }
            Change::DeleteApplication { app } => {
                let index = map.find_application(app)?.0 as usize;
                map.applications[index].deleted_at.get_or_insert(time);
                format!("deleted the application {app}")
            }
            Change::ConfirmLegalHolds => confirm_holds(&mut map.legal_holds, time),
            Change::RevokeToken { name } => revoke_token(&mut map, name)?,
            Change::UpdateToken { name, allow_non_idempotent } => {
                update_token(&mut map, name, *allow_non_idempotent)?
            }
            Change::ExpireTokens => expire_tokens(&mut map, time),
            Change::RecordRecovery { shard, time } => {
                record_shard_recovery(&mut map, *shard, *time)
            }
            Change::RestoreDeployment { app, deployment, .. } => {
                self.restore_deployment(&mut map, *app, deployment)
            }
            Change::SettleOverride { group, override_count } => {
                let count = map.settled_override_counts.entry(*group).or_default();
                *count = (*count).max(*override_count);
                format!("{} has voters of its placement again", group.describe_group())
            }
            Change::CompleteShardReport { shard, recovered_at, lost_directives } => {
                self.complete_shard_report(&mut map, *shard, *recovered_at, lost_directives)
            }
        };
        if map == *self.map {
            return Ok(None);
        }
        self.replace_map(map, time);
        Ok(Some(description))
    }

    /// Gives `map` a version above any that a rewind has lost, so that no node ignores it.
    pub(crate) fn replace_map(&mut self, mut map: ClusterMap, time: Timestamp) {
        map.version += 1;
        if map.active_version >= FormatVersion::V2 {
            map.version = map.version.max(time.get_unsigned_micros());
            if self.map.active_version == FormatVersion::V1 {
                map.left_v1_at = Some(time);
            }
        }
        self.map = Arc::new(map);
    }
}

/// A rollback stays possible, because it can end the pause of a workload that has earlier inputs.
fn refuse_deleted_application(map: &ClusterMap, name: &str) -> Result<(), Error> {
    let app = map.find_application(name).ok();
    match app.and_then(|app| map.applications[app.0 as usize].deleted_at) {
        Some(time) => Err(Error::InvalidRequest(format!(
            "the application {name} was deleted at {time}, and its name stays in use so that no \
             late input starts a new workload; deploy under another name"
        ))),
        None => Ok(()),
    }
}

fn activate_version(
    map: &mut ClusterMap,
    version: FormatVersion,
    map_version: u64,
) -> Result<String, Error> {
    if map_version != map.version {
        return Err(Error::Unavailable(format!(
            "the cluster map has changed: expected_version={map_version}, actual_version={}",
            map.version
        )));
    }
    map.active_version = map.active_version.max(version);
    Ok(format!("activated format version {version}, which all {} nodes support", map.nodes.len()))
}

fn register_node(map: &mut ClusterMap, node: NodeId, info: &NodeInfo) -> Result<String, Error> {
    if node.role == Role::Client {
        return Err(Error::InvalidRequest(format!("{node} is not a log node, agent or gateway")));
    }
    Error::check_size("the address", info.address.len(), MAX_ADDRESS_BYTES)?;
    Error::check_size("the zone", info.zone.len(), MAX_NAME_BYTES)?;
    let is_draining = map.nodes.get(&node).unwrap_or(info).is_draining;
    map.removed_nodes.remove(&node);
    map.nodes.insert(node, NodeInfo { is_draining, ..info.clone() });
    Ok(format!("registered {node} at {:?} in zone {:?}", info.address, info.zone))
}

fn remove_node(map: &mut ClusterMap, node: NodeId) -> Result<String, Error> {
    let placements = map.shards.iter().chain([&map.metadata_group]);
    let replica_count = placements.filter(|placement| placement.replicas.contains(&node)).count();
    if replica_count > 0 {
        return Err(Error::InvalidRequest(format!(
            "{node} still holds {replica_count} replicas; drain it first"
        )));
    }
    map.nodes.remove(&node).ok_or_else(|| build_not_found_error(node))?;
    // A joined agent chooses its own id, so a record of its removal would refuse nothing.
    map.removed_nodes.extend((!node.is_joined_agent()).then_some(node));
    Ok(format!("removed {node}"))
}

fn set_placements(
    map: &mut ClusterMap,
    placements: &[(GroupId, GroupPlacement)],
) -> Result<String, Error> {
    let (mut descriptions, was_replicated) = (Vec::new(), map.is_replicated());
    for (group, placement) in placements {
        let names: Vec<_> = placement.replicas.iter().map(NodeId::to_string).collect();
        let names = names.join(",");
        let log_nodes: BTreeSet<_> = (placement.replicas.iter())
            .filter(|node| node.role == Role::Log && map.nodes.contains_key(node))
            .collect();
        if log_nodes.is_empty() || log_nodes.len() != placement.replicas.len() {
            return Err(Error::InvalidRequest(format!(
                "the replicas [{names}] of group {group} are not distinct registered log nodes"
            )));
        }
        let current = match *group {
            GroupId::METADATA => Some(&mut map.metadata_group),
            shard => map.shards.get_mut(shard.0 as usize),
        };
        *current.ok_or_else(|| Error::NotFound(format!("group {group}")))? = placement.clone();
        descriptions.push(format!("placed group {group} on {names}"));
    }
    if was_replicated && !map.is_replicated() && map.active_version >= FormatVersion::V4 {
        return Err(Error::InvalidRequest(format!(
            "the metadata group cannot return to one replica: replica_count={}",
            map.replica_count
        )));
    }
    Ok(descriptions.join("; "))
}

fn set_replica_count(map: &mut ClusterMap, count: u8) -> Result<String, Error> {
    let node_count = map.list_nodes(Role::Log).filter(|(_, info)| !info.is_draining).count();
    if !matches!(count, 3 | 5) || usize::from(count) > node_count {
        return Err(Error::InvalidRequest(format!(
            "replica_count={count} must be 3 or 5, and at most the {node_count} active log nodes"
        )));
    }
    map.replica_count = count;
    Ok(format!("set replica_count={count}"))
}

fn set_retention(
    map: &mut ClusterMap,
    retention: Retention,
    confirm_deletion: bool,
) -> Result<String, Error> {
    let (current, requested) = (map.retention, retention.audit_horizon);
    if requested.min(retention.idempotency_key_lifetime) < MIN_RETENTION {
        return Err(Error::InvalidRequest(format!(
            "audit_horizon and idempotency_key_lifetime must be at least {MIN_RETENTION:?}"
        )));
    }
    for (name, before, after, deleted) in [
        ("audit_horizon", current.audit_horizon, requested, "history"),
        (
            "idempotency_key_lifetime",
            current.idempotency_key_lifetime,
            retention.idempotency_key_lifetime,
            "keys",
        ),
    ] {
        if after < before && !confirm_deletion {
            return Err(Error::InvalidRequest(format!(
                "shortening {name} from {} to {} permanently deletes the older {deleted}; to proceed, \
                 pass --confirm-deletion (in an API: confirm_deletion)",
                format_duration(before),
                format_duration(after),
            )));
        }
    }
    map.retention = retention;
    Ok(format!(
        "set audit_horizon={requested:?} and idempotency_key_lifetime={:?}",
        retention.idempotency_key_lifetime
    ))
}

pub(crate) fn check_name(kind: &str, name: &str) -> Result<(), Error> {
    Error::check_size(&format!("the {kind} name"), name.len(), MAX_NAME_BYTES)?;
    let is_permitted =
        |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    if name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(is_permitted)
    {
        return Ok(());
    }
    Err(Error::InvalidRequest(format!(
        "invalid {kind} name {name:?}: start with a letter or digit, and use only ASCII letters, \
         digits, '-', '_' and '.'"
    )))
}

fn build_not_found_error(node: NodeId) -> Error {
    Error::NotFound(format!("node {node}"))
}
