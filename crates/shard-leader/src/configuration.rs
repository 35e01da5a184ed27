//! Copies deployments, directives, the retention and the active version from the metadata group into
//! a shard's own log, and sends the shard's recovery reports the other way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_dispatch::Dispatcher;
use tailfold_protocol::{
    AppId, ConnectionId, DeploymentId, Digest, DirectiveId, Error, GroupId, MonotonicTime, NodeId,
    RequestId, Role, Timestamp,
    backup::Period,
    blob::{decode_reference, encode_reference},
    cluster::{ApplicationList, ClusterMap},
    deployment::Deployment,
    legal_hold::{KeyHash, LegalHolds},
    message::{Message, Request, Response},
    metadata::{MetadataRequest, MetadataResponse},
    release::Releases,
    restore_pause::RestorePhase,
    version::FormatVersion,
    wait::SLOWDOWN_RESOLUTION,
};
use tailfold_service::Context;
use tailfold_shard_state::{Command, Directory, HoldUpdate, ShardState};
use tailfold_storage::GroupStore;

use crate::{
    proposals::Proposals,
    recovery_report::{RecoveryReport, find_pending_recovery},
};

pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A fetched deployment whose module is a blob.
struct StagedDeployment {
    deployment: Deployment,
    /// The node that has sent it.
    source: Option<NodeId>,
    is_proposed: bool,
}

#[derive(Default)]
pub struct ConfigurationSync {
    /// Until each is applied. The updates of other applications do not wait for them.
    staged_deployments: BTreeMap<AppId, StagedDeployment>,
    /// The connection of the fetch in progress.
    connection: Option<ConnectionId>,
    /// What that connection had received at the last poll.
    received_bytes: u64,
    /// The end of the fetch's timeout, or of the delay before the next fetch.
    deadline: MonotonicTime,
    /// The node that answered last, or the leader that it named. A fetch without it can go to a
    /// silent replica and take `FETCH_TIMEOUT`.
    leader_hint: Option<NodeId>,
    asked_node: Option<NodeId>,
    /// The start of the first fetch of an update that has not arrived.
    waiting_since: Option<MonotonicTime>,
    /// Of the node to ask without a hint. An answer resets it.
    next_node_index: usize,
    /// The deployment and the directive after which an update was last fetched, and last proposed.
    fetched_update: Option<(AppId, DeploymentId, DirectiveId)>,
    proposed_update: Option<(AppId, DeploymentId, DirectiveId)>,
    /// The shard time at which a review of pauses was last proposed.
    review_proposed_at: Timestamp,
    proposed_retention_version: u64,
    /// The `changed_at` of the last proposed legal holds.
    proposed_holds: Timestamp,
    proposed_slowdown: Option<Period>,
    has_proposed_drain: bool,
    has_proposed_resumption: bool,
    /// The map version and the count of stored applications with which the directory was compared.
    compared_directory: (u64, usize),
    /// The metadata group's last recovery when the directory was found to be a prefix of the map.
    verified_directory: Option<Option<Timestamp>>,
    /// The shard has every update of `compared_applications`, except in `outdated_apps`.
    compared_applications: ApplicationList,
    outdated_apps: BTreeSet<AppId>,
    /// The map version and the epoch at which there was nothing to install or to report.
    synchronized_versions: (u64, Option<Timestamp>),
    next_report_at: MonotonicTime,
}

impl ConfigurationSync {
    /// Records a correction of the clocks, which a later leader may not have observed.
    fn replicate_slowdown(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        proposals: &mut Proposals,
    ) {
        let known = self.proposed_slowdown.or(state.slowdown);
        let period = match (known, context.consensus.get_slowdown()) {
            // The clocks can also be set forward again.
            (Some(known), None) if known.end > state.time => {
                let time = context.consensus.get_majority_time(context.now);
                Period { end: time.unwrap_or(known.end).min(known.end), ..known }
            }
            (Some(known), Some(current)) if current.start <= known.end => {
                Period { end: current.end, ..known }
            }
            (_, Some(current)) => current,
            (_, None) => return,
        };
        let change = known.map(|known| Duration::from_micros(known.end.0.abs_diff(period.end.0)));
        if change.is_none_or(|change| change > SLOWDOWN_RESOLUTION) {
            self.proposed_slowdown = Some(period);
            proposals.push_command(Command::SetSlowdown(period));
        }
    }

    fn replicate_holds(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        proposals: &mut Proposals,
    ) {
        let map = context.cluster_map;
        let LegalHolds { changed_at, ref holds, needs_confirmation } = map.legal_holds;
        if changed_at > state.holds.changed_at.max(self.proposed_holds) {
            self.proposed_holds = changed_at;
            let local = holds.iter().filter(|hold| {
                hold.key.as_ref().is_none_or(|key| map.locate_shard(hold.app, key) == context.group)
            });
            let hash_key = |app, key: &Option<String>| Some(KeyHash::from_key(app, key.as_ref()?));
            let scopes = local.map(|hold| (hold.app, hash_key(hold.app, &hold.key))).collect();
            let update = HoldUpdate { changed_at, scopes, needs_confirmation };
            proposals.push_command(Command::SetLegalHolds(update));
        }
    }

    pub fn has_staged_module(&self) -> bool {
        !self.staged_deployments.is_empty()
    }

    /// Returns the module of a deployment that the shard is about to install.
    pub fn find_staged_module(&self, app: AppId, id: DeploymentId) -> Option<Digest> {
        let deployment = &self.staged_deployments.get(&app)?.deployment;
        (deployment.id == id).then_some(deployment.module_hash)
    }

    /// Proposes each fetched deployment whose module the shard has, once its agents have loaded that.
    /// A rollback does not wait for them, and neither does a deployment that another update follows.
    fn propose_staged_deployments(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        proposals: &mut Proposals,
        dispatcher: &mut Dispatcher,
    ) {
        self.staged_deployments
            .retain(|app, staged| staged.deployment.id == state.get_latest_deployment(*app) + 1);
        for (&app, StagedDeployment { deployment, source, is_proposed }) in
            &mut self.staged_deployments
        {
            let earlier =
                Releases(state.deployments.get(app.0 as usize).map_or(&[], Vec::as_slice));
            let application = context.cluster_map.applications.get(app.0 as usize);
            let is_urgent = deployment.is_rollback
                || application.is_some_and(|application| {
                    application.latest_deployment > deployment.id
                        || application.latest_directive > state.get_latest_directive(app)
                });
            if !*is_proposed
                && (earlier.repeats_module(deployment)
                    || context.consensus.require_blob(deployment.module_hash, *source))
                && (is_urgent
                    || state.workloads.count_workloads(app) == 0
                    || dispatcher.prepare_deployment(context, app, deployment))
            {
                let module = encode_reference(deployment.module_hash);
                proposals.push_command(Command::Deploy {
                    app,
                    deployment: deployment.clone(),
                    module,
                });
                *is_proposed = true;
            }
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        proposals: &mut Proposals,
        dispatcher: &mut Dispatcher,
    ) -> Option<MonotonicTime> {
        let map = context.cluster_map;
        let version = map.active_version.max(FormatVersion::OLDEST_LIVE);
        if version > state.active_version {
            proposals.activate_version(version);
        }
        self.record_progress(context);
        self.replicate_directory(context, state, proposals);
        self.replicate_slowdown(context, state, proposals);
        // A hold must precede a shorter horizon that the same map has.
        self.replicate_holds(context, state, proposals);
        let known_version = state.retention_map_version.max(self.proposed_retention_version);
        // A report follows a command from a map after the recovery, whose version is at least that time.
        // The commit of that command shows that this leader is current and has no update in flight.
        let report_version =
            find_pending_recovery(context.group, map).map_or(0, |time| time.get_unsigned_micros());
        let has_change = map.retention != state.retention || known_version < report_version;
        if has_change && map.version > known_version {
            self.proposed_retention_version = map.version;
            let (map_version, retention) = (map.version, map.retention);
            proposals.push_command(Command::SetRetention { map_version, retention });
        }
        // No node has a map that is older than the restored cluster's first one.
        let map_version = map.version;
        match (state.restore_pause, map.restore_pause.map(|pause| pause.phase)) {
            (Some(_), None) if !std::mem::replace(&mut self.has_proposed_resumption, true) => {
                proposals.push_command(Command::EndRestorePause { map_version });
            }
            (Some(pause), Some(RestorePhase::Draining))
                if pause.phase == RestorePhase::Paused
                    && !std::mem::replace(&mut self.has_proposed_drain, true) =>
            {
                proposals.push_command(Command::StartRestoreDrain { map_version });
            }
            _ => {}
        }
        if let Some(app) = state.find_pending_review()
            && std::mem::replace(&mut self.review_proposed_at, state.time) != state.time
        {
            proposals.push_command(Command::ReviewPauses { app });
        }
        self.propose_staged_deployments(context, state, proposals, dispatcher);
        let versions = (map.version, state.history.get_rewind_time());
        let settlement = context.find_override_settlement().map(RecoveryReport::Settlement);
        if (self.synchronized_versions == versions && settlement.is_none())
            || state.retention_map_version < report_version
        {
            return None;
        }
        if let Some(report) =
            RecoveryReport::find_unreported(context.group, state, map).or(settlement)
        {
            if context.now.monotonic >= self.deadline.max(self.next_report_at) {
                self.next_report_at = context.now.monotonic + REPORT_INTERVAL;
                match report.build_request(context, store) {
                    Ok(request) => self.start_fetch(context, request),
                    Err(error) => tracing::warn!(%error, "cannot restore a deployment"),
                }
            }
            return Some(self.deadline.max(self.next_report_at));
        }
        let missing = self.find_missing_update(map, state);
        let Some((app, deployment, directive)) = missing else {
            self.waiting_since = None;
            if self.staged_deployments.is_empty() {
                self.synchronized_versions = versions;
            }
            return None;
        };
        // Requests need the application's entry in the map, also after a power loss of every node
        // from which the metadata group has not recovered.
        if self.proposed_update == missing || app.0 as usize >= context.stored_application_count {
            return None;
        }
        if context.now.monotonic >= self.deadline {
            self.fetched_update = missing;
            self.waiting_since.get_or_insert(context.now.monotonic);
            let request = MetadataRequest::GetApplicationUpdate { app, deployment, directive };
            self.start_fetch(context, request);
        }
        Some(self.deadline)
    }

    /// Returns the first application that is not staged and lacks an update, with what it has.
    fn find_missing_update(
        &mut self,
        map: &ClusterMap,
        state: &ShardState,
    ) -> Option<(AppId, DeploymentId, DirectiveId)> {
        let earlier = std::mem::replace(&mut self.compared_applications, map.applications.clone());
        self.outdated_apps.extend(map.applications.list_changes(&earlier).map(|(app, _)| app));
        let mut start = AppId(0);
        while let Some(&app) = self.outdated_apps.range(start..).next() {
            start = app + 1;
            let (deployment, directive) =
                (state.get_latest_deployment(app), state.get_latest_directive(app));
            if map.applications.get(app.0 as usize).is_none_or(|latest| {
                deployment >= latest.latest_deployment && directive >= latest.latest_directive
            }) {
                self.outdated_apps.remove(&app);
            } else if !self.staged_deployments.contains_key(&app) {
                return Some((app, deployment, directive));
            }
        }
        None
    }

    /// Restarts the timeouts while a large module from before format version 5 arrives.
    fn record_progress(&mut self, context: &Context<'_>) {
        let received_bytes =
            self.connection.map_or(0, |connection| context.network.get_received_bytes(connection));
        if std::mem::replace(&mut self.received_bytes, received_bytes) < received_bytes {
            self.deadline = context.now.monotonic + FETCH_TIMEOUT;
            self.waiting_since = self.waiting_since.and(Some(context.now.monotonic));
        }
    }

    /// Returns for how long no node has supplied an update, beyond the timeouts of two silent ones.
    pub fn get_outage_duration(&self, now: MonotonicTime) -> Duration {
        self.waiting_since
            .map_or(Duration::ZERO, |since| now.duration_since(since + 2 * FETCH_TIMEOUT))
    }

    fn replicate_directory(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        proposals: &mut Proposals,
    ) {
        let map = context.cluster_map;
        let compared = (map.version, context.stored_application_count);
        if std::mem::replace(&mut self.compared_directory, compared) == compared {
            return;
        }
        let stored_count = map.applications.len().min(context.stored_application_count);
        let known = &state.channels.outbox.get_directory().applications;
        // This node's map can be older than that of the previous leader.
        if stored_count <= known.len() {
            return;
        }
        let get_entry = |index: usize| (map.applications[index].name.clone(), AppId(index as u32));
        // Only a recovery of the metadata group can give an id another name.
        let recovered_at = map.recoveries.get(&GroupId::METADATA).copied();
        let is_partial = state.active_version >= FormatVersion::V5
            && !known.is_empty()
            && (self.verified_directory == Some(recovered_at)
                || (map.applications.iter().zip((0..known.len() as u32).map(AppId)))
                    .all(|(application, app)| known.get(&application.name) == Some(&app)));
        self.verified_directory = is_partial.then_some(recovered_at);
        let applications =
            (if is_partial { known.len() } else { 0 }..stored_count).map(get_entry).collect();
        let directory = Directory { shard_count: map.shards.len() as u32, applications };
        proposals.push_command(Command::SetDirectory {
            is_partial,
            directory,
            map_version: map.version,
        });
    }

    fn start_fetch(&mut self, context: &mut Context<'_>, request: MetadataRequest) {
        self.close_connection(context);
        let map = context.cluster_map;
        let node = self.leader_hint.take().unwrap_or_else(|| self.select_next_node(map));
        self.asked_node = Some(node);
        let Some(target) = map.get_target(node, map.get_lane(GroupId::METADATA)) else { return };
        let connection = context.network.connect(&target);
        let (id, request) = (RequestId(0), Request::Metadata(request));
        context
            .network
            .send(connection, &Message::Request { id, group: GroupId::METADATA, request });
        self.connection = Some(connection);
        self.deadline = context.now.monotonic + FETCH_TIMEOUT;
    }

    /// Tries the metadata group's placement, and then the other log nodes, because one of them
    /// keeps its replica until a move is complete.
    fn select_next_node(&mut self, map: &ClusterMap) -> NodeId {
        let mut nodes = Vec::from_iter(map.list_nodes(Role::Log).map(|(node, _)| node));
        nodes.sort_by_key(|node| !map.metadata_group.replicas.contains(node));
        let mut index = self.next_node_index % nodes.len();
        if self.asked_node == Some(nodes[index]) {
            index = (index + 1) % nodes.len();
        }
        self.next_node_index = index + 1;
        nodes[index]
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        result: Result<Response, Error>,
        proposals: &mut Proposals,
    ) {
        if self.connection != Some(connection) {
            return;
        }
        self.close_connection(context);
        if result.is_ok() {
            (self.leader_hint, self.next_node_index) = (self.asked_node, 0);
            self.waiting_since = None;
        }
        match result {
            Ok(Response::Metadata(MetadataResponse::Deployment { app, deployment, module }))
                if decode_reference(&module).is_some() =>
            {
                let staged = StagedDeployment {
                    deployment: *deployment,
                    source: self.asked_node,
                    is_proposed: false,
                };
                self.staged_deployments.insert(app, staged);
            }
            Ok(Response::Metadata(MetadataResponse::Deployment { app, deployment, module })) => {
                self.proposed_update = self.fetched_update;
                proposals.push_command(Command::Deploy { app, deployment: *deployment, module });
            }
            Ok(Response::Metadata(MetadataResponse::Directives {
                app,
                previous,
                last,
                mut directives,
            })) => {
                self.proposed_update = self.fetched_update;
                let is_local =
                    |key: &str| context.cluster_map.locate_shard(app, key) == context.group;
                directives.retain(|directive| directive.key.as_deref().is_none_or(is_local));
                proposals.push_command(Command::Directives { app, previous, last, directives });
            }
            Ok(Response::Metadata(MetadataResponse::Changed(_))) => {}
            Err(Error::NotLeader { leader, .. }) => self.leader_hint = leader,
            unexpected => tracing::warn!(?unexpected, "a request to the metadata group failed"),
        }
    }

    pub fn handle_disconnection(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        if self.connection == Some(connection) {
            self.close_connection(context);
        }
    }

    pub fn close_connection(&mut self, context: &mut Context<'_>) {
        if let Some(connection) = self.connection.take() {
            context.network.close(connection);
        }
        self.deadline = context.now.monotonic + RETRY_INTERVAL;
    }
}
