//! Requests to the metadata group's leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AppId, DeploymentId, Digest, DirectiveId, Error, GroupId, NodeId, Timestamp,
    access::Grant,
    cluster::{ClusterMap, GroupPlacement, NodeInfo, Retention},
    deployment::{Deployment, GuestLimits},
    pause::Directive,
    release::{AllowedChanges, ReleaseOptions},
    version::FormatVersion,
};

/// Each variant names the [`MetadataResponse`] that it returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MetadataRequest {
    /// Returns `ClusterMap`, linearizably.
    GetClusterMap,
    /// Returns `Changed`, or `ClusterMap` if `expected` is outdated and the change had no effect.
    Change {
        /// A random value or the hash of an idempotency key. It makes a retry take effect once.
        change_id: u128,
        /// The token name that a gateway acts for. Ignored from other peers.
        actor: Option<String>,
        change: Box<Change>,
        #[serde(default, with = "crate::version::optional_since_v4")]
        expected: Option<ExpectedState>,
    },
    /// Returns `Deployment`, whose module can be a [reference](crate::blob).
    GetDeployment { app: AppId, deployment: DeploymentId },
    /// Returns `AdminLog`.
    ReadAdminLog { from: u64, limit: u32 },
    /// Returns what a shard applies next after `deployment` and `directive`:
    /// `Directives` or `Deployment`.
    GetApplicationUpdate { app: AppId, deployment: DeploymentId, directive: DirectiveId },
    /// Returns `ChangeResult`, linearizably. Needs format version 4.
    GetChangeResult { change_id: u128 },
    /// Returns `UploadOffset`. A [`Change::Deploy`] of `app` can then hold a [reference](crate::blob)
    /// to the complete module, and fails with `NotFound` if the leader no longer has it. Needs format version 5.
    UploadModule { app: String, range: crate::blob::BlobRange },
    /// Like `GetClusterMap`, but refuses a token that may audit nothing, whose map has no legal holds.
    GetLegalHolds,
    /// From a shard's leader, whose set of `app` is `after`. Returns `Tables`.
    GetTableUpdate { app: AppId, after: crate::table::TableSetId },
    /// Returns `AccessLog`, with the requests that this group has refused.
    ReadAccessLog { from: Timestamp },
}

/// What the sender of a release or a directive knew of its application, so that a late request undoes
/// no later one. A release needs that `deployment` is still the latest. A directive needs that none
/// after `directive` covers any of its workloads. A skip needs both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedState {
    pub deployment: DeploymentId,
    pub directive: DirectiveId,
    /// Unused, and part of the stored format.
    pub recovered_at: Option<Timestamp>,
    /// The application's `repeated_at`, or its default, in the revision that an HTTP caller has read.
    /// If present, a release that adds a deployment also needs that it is unchanged.
    pub repeated_at: Option<Timestamp>,
}

impl ExpectedState {
    /// Returns `None` if `change` is no release, directive or end of a redrive.
    pub fn from_map(map: &ClusterMap, change: &Change) -> Option<Self> {
        change.get_app_name()?;
        let application = change.find_application(map).map(|app| &map.applications[app.0 as usize]);
        Some(Self {
            deployment: application.map(|app| app.latest_deployment).unwrap_or_default(),
            directive: application.map(|app| app.latest_directive).unwrap_or_default(),
            recovered_at: None,
            repeated_at: None,
        })
    }

    /// Returns whether `map` has a repeated deployment that the caller has not read.
    pub fn lacks_repetition(&self, map: &ClusterMap, change: &Change) -> bool {
        self.repeated_at.zip(change.find_application(map)).is_some_and(|(expected_time, app)| {
            map.applications[app.0 as usize].repeated_at.is_some_and(|time| time != expected_time)
        })
    }
}

/// Returns how the administration log names the workload `key`, or all of an application.
pub fn format_workloads(app_name: &str, key: Option<&str>) -> String {
    match key {
        Some(key) => format!("workload {key:?} of {app_name}"),
        None => format!("every workload of {app_name}"),
    }
}

/// Returns the description of [`Change::RecordRedrive`], which has been the same since release 0.2.
/// Clients search the administration log for it.
pub fn format_redrive_start(workloads: &str, is_dismissal: bool) -> String {
    let action = if is_dismissal { "dismissing" } else { "redriving" };
    format!("started {action} the faults of {workloads}")
}

/// An administrative action, which changes the cluster map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Creates the application if necessary. `module` is already instrumented. Has no effect if
    /// the module, limits and options equal those of the latest deployment.
    Deploy {
        app: String,
        module: Bytes,
        source_hash: Digest,
        limits: GuestLimits,
        #[serde(default, with = "crate::version::since_v2")]
        options: Box<ReleaseOptions>,
    },
    /// Adds a node or updates its address and zone; an existing node keeps its `is_draining`.
    /// A node may register itself.
    RegisterNode {
        node: NodeId,
        info: NodeInfo,
    },
    SetDraining {
        node: NodeId,
        is_draining: bool,
    },
    /// Refused for a log node that is still in a placement.
    RemoveNode {
        node: NodeId,
    },
    SetPlacements(Vec<(GroupId, GroupPlacement)>),
    SetReplicaCount(u8),
    /// A shorter audit horizon or idempotency key lifetime is refused unless `confirm_deletion` is set.
    SetRetention {
        retention: Retention,
        confirm_deletion: bool,
    },
    CreateToken {
        token_hash: Digest,
        grant: Grant,
    },
    RevokeToken {
        name: String,
    },
    /// Removes the tokens that have expired. The metadata leader proposes it.
    ExpireTokens,
    /// From a log node that has seen every node of the map `map_version` support `version`. Refused
    /// if the map has changed since.
    ActivateVersion {
        version: FormatVersion,
        map_version: u64,
    },
    /// From a shard's leader: the shard started an epoch at `time`.
    RecordRecovery {
        shard: GroupId,
        time: Timestamp,
    },
    /// From a shard's leader: returns a deployment that a rewind of the metadata group has lost.
    /// Has no effect unless it is the application's next one.
    RestoreDeployment {
        app: AppId,
        deployment: Box<Deployment>,
        module: Bytes,
    },
    /// Deploys the latest deployment, a canary, to every workload.
    Promote {
        app: String,
        /// Adds to the canary's own allowance.
        #[serde(default, with = "crate::version::since_v3")]
        allows_state_change: bool,
        /// Adds to the paths that the canary passes on.
        #[serde(default, with = "crate::version::since_v5")]
        allowed_changes: AllowedChanges,
    },
    /// Withdraws the canaries or else the stable deployment, and deploys what preceded them.
    Rollback {
        app: String,
        /// If the latest deployment is a rollback without this allowance, repeats that rollback.
        #[serde(default, with = "crate::version::since_v3")]
        allows_state_change: bool,
        /// If the latest deployment is a rollback without one of these paths, repeats it with those of both.
        #[serde(default, with = "crate::version::since_v5")]
        allowed_changes: AllowedChanges,
    },
    IssueDirective {
        app: String,
        directive: Directive,
    },
    /// Only writes to the administration log, before a client redrives or dismisses faults.
    RecordRedrive {
        app: String,
        key: Option<String>,
        is_dismissal: bool,
    },
    /// Gives or removes a token's right to append over Kafka without idempotence.
    UpdateToken {
        name: String,
        allow_non_idempotent: bool,
    },
    /// Ends the pause in which a restored cluster starts, once the sender has found its drain
    /// complete. Has no effect on any other pause.
    EndRestorePause,
    /// Lets a restored cluster process its inputs and messages while it still holds its timers.
    StartRestoreDrain,
    /// Has no effect. Its id marks the end of a redrive or a dismissal that has an idempotency key.
    CompleteRedrive {
        app: String,
        key: Option<String>,
        is_dismissal: bool,
        summary: RedriveSummary,
    },
    /// From a shard's leader: it has returned every deployment that the recovery of the metadata group
    /// at `recovered_at` has lost.
    CompleteShardReport {
        shard: GroupId,
        recovered_at: Timestamp,
        lost_directives: Vec<LostDirective>,
    },
    /// From the leader of `group`. See [`ClusterMap::settled_override_counts`].
    SettleOverride {
        group: GroupId,
        override_count: u32,
    },
    /// Like `RegisterNode`, and has no effect if a node has or had the id, or has the address.
    AddNode {
        node: NodeId,
        info: NodeInfo,
    },
    /// Has no effect if the hold exists.
    AddLegalHold {
        app: String,
        key: Option<String>,
        reason: String,
    },
    /// Removes the hold that has `reason`, or else the only one that `app` and `key` have had.
    RemoveLegalHold {
        app: String,
        key: Option<String>,
        reason: String,
    },
    /// Lets a restored cluster trim.
    ConfirmLegalHolds,
    /// Makes `content`, or the upload that it references, a blob that a `SetTable` of `app` can name.
    StoreTableBlob {
        app: String,
        content: Bytes,
    },
    /// An update whose base is no longer current is answered like an outdated [`ExpectedState`].
    SetTable {
        app: String,
        change: Box<crate::table::TableChange>,
    },
    /// From a shard's leader: the shard no longer needs the table sets of `app` before `floor`.
    ReleaseTables {
        shard: GroupId,
        app: AppId,
        floor: crate::table::TableSetId,
    },
    /// Only writes to the administration log, before a client deletes a workload in its shard.
    RecordDeletion {
        app: String,
        key: String,
    },
    DeleteApplication {
        app: String,
    },
}

/// An application's last directive in a shard, which a rewind of the metadata group has lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LostDirective {
    pub app: AppId,
    pub id: DirectiveId,
    /// Whether the whole application is paused after it.
    pub is_paused: bool,
}

impl Change {
    /// Refuses the options of a release that `active_version` lacks. See [`AllowedChanges::check_release`].
    pub fn check_release_options(&self, active_version: FormatVersion) -> Result<(), Error> {
        match self {
            Self::Deploy { options, .. } => {
                if options.starts_import {
                    active_version.require(FormatVersion::V5, "an import")?;
                }
                options.allowed_changes.check_release(active_version)
            }
            Self::Promote { allowed_changes, .. } | Self::Rollback { allowed_changes, .. } => {
                allowed_changes.check_release(active_version)
            }
            _ => Ok(()),
        }
    }

    /// Returns the application of a change that has an [`ExpectedState`], if `map` has it.
    pub fn find_application(&self, map: &ClusterMap) -> Option<AppId> {
        map.find_application(self.get_app_name()?).ok()
    }

    /// Returns the application and the key of a change that concerns one workload.
    pub fn find_workload(&self) -> Option<(&str, &str)> {
        match self {
            Self::IssueDirective { app, directive: Directive { key, .. } }
            | Self::RecordRedrive { app, key, .. }
            | Self::AddLegalHold { app, key, .. }
            | Self::RemoveLegalHold { app, key, .. } => Some((app, key.as_deref()?)),
            Self::RecordDeletion { app, key } => Some((app, key)),
            _ => None,
        }
    }

    fn get_app_name(&self) -> Option<&str> {
        match self {
            Self::Deploy { app, .. }
            | Self::Promote { app, .. }
            | Self::Rollback { app, .. }
            | Self::CompleteRedrive { app, .. }
            | Self::IssueDirective { app, .. } => Some(app),
            _ => None,
        }
    }
}

/// The result of a [`MetadataRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MetadataResponse {
    ClusterMap(std::sync::Arc<ClusterMap>),
    /// The map after the change.
    Changed(std::sync::Arc<ClusterMap>),
    Deployment {
        app: AppId,

        deployment: Box<Deployment>,
        module: Bytes,
    },
    AdminLog(Vec<AdminLogRecord>),
    /// The directives after `previous`, up to `last`.
    Directives {
        app: AppId,
        previous: DirectiveId,
        last: DirectiveId,
        directives: Vec<Directive>,
    },
    /// `None` if the change had no expected state, has not succeeded, or is no longer remembered.
    ChangeResult(Option<ChangeResult>),
    /// Where the next range starts. It is the size of a complete upload.
    UploadOffset(u64),
    Tables {
        app: AppId,
        update: Box<crate::table::TableUpdate>,
    },
    AccessLog(crate::access_log::AccessPage),
}

/// What a retry of a successful change returns.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChangeResult {
    /// The application's latest deployment directly after the change.
    pub deployment: DeploymentId,
    /// That of [`Change::CompleteRedrive`], and otherwise the default.
    pub redrive_summary: RedriveSummary,
}

/// The faults that one call closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RedriveSummary {
    pub workload_count: u64,
    pub input_count: u64,
    /// Further faults, whose inputs are past the audit horizon and cannot be appended again.
    pub expired_count: u64,
    /// Further faults, which stay open: of timers until the input that they precede is processed, and
    /// those from a timer or a message of format version 2 that cannot be redriven yet.
    pub waiting_count: u64,
}

/// The record of a [`Change`] that had an effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminLogRecord {
    pub offset: u64,
    pub timestamp: Timestamp,
    /// A token name or a node id.
    pub actor: String,
    pub description: String,
}
