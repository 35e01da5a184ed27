//! The metadata group: membership, placement, applications, tokens and the administration log.
//!
//! It is on neither the data path nor the takeover path. It has a lane of its own, so it reads
//! the administration log and older modules from its store synchronously.

mod accesses;
mod applications;
mod key_names;
mod legal_holds;
mod module_changes;
mod recovery;
mod replicated;
mod state;
mod tables;
mod timer_reach;
mod tokens;
mod uploads;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tailfold_protocol::{
    ConnectionId, DeploymentId, Error, GroupId, InputOffset, LogIndex, MonotonicTime, Role,
    Timestamp,
    access::{Action, Scope},
    blob::{decode_reference, encode_reference, resolve_digest},
    cluster::ClusterMap,
    codec::{decode_stored, decode_value, encode_stored, encode_stored_in},
    history::HistoryOrigin,
    limits::MAX_INLINE_MODULE_BYTES,
    message::{Message, Request, Response},
    metadata::{AdminLogRecord, Change, MetadataRequest, MetadataResponse},
    records::InputRecord,
    time::select_earliest,
    version::FormatVersion,
};
use tailfold_service::{Consensus, Context, Requester, RestoreError, Service, Session};
use tailfold_storage::{GroupStore, Query, ReadResult, StorageError};

pub use self::{
    applications::Applications, replicated::ReplicatedState, timer_reach::TimerFreeApplication,
};
use self::{
    module_changes::{ChangeRequest, ModuleChanges, verify_module},
    replicated::{ADMIN_LOG, Command, Outcome},
};

const MAX_PENDING_REQUESTS: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds the delay of an expiry after a jump of the clocks.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

const BLOB_RELEASE_INTERVAL: Duration = Duration::from_secs(5);

/// The [`Service`] of the metadata group.
pub struct Metadata {
    state: ReplicatedState,
    store: GroupStore,
    initial_map: Arc<ClusterMap>,
    has_proposed_initialization: bool,
    /// The leader proposes no change of its own earlier, so that one proposal has time to commit.
    next_own_proposal_at: MonotonicTime,
    has_unapplied_recovery: bool,
    next_blob_release_at: MonotonicTime,
    is_time_advance_requested: bool,
    leading_since: MonotonicTime,
    proposed: VecDeque<(LogIndex, Session, Requester)>,
    module_changes: ModuleChanges,
    reads: VecDeque<(u64, Session, Requester, MetadataRequest)>,
    last_barrier_id: u64,
    token_expiries: tokens::ExpiryIndex,
    accesses: tailfold_service::AccessRecorder,
}

impl Metadata {
    pub fn restore(
        store: GroupStore,
        state: Option<&[u8]>,
        initial_map: Arc<ClusterMap>,
    ) -> Result<Self, RestoreError> {
        let state = match state.map(decode_stored).transpose() {
            Ok(state) => state.unwrap_or_default(),
            Err(cause) => return Err(RestoreError { store: store.into(), cause }),
        };
        Ok(Self {
            state,
            store,
            initial_map,
            has_proposed_initialization: false,
            next_own_proposal_at: MonotonicTime(0),
            has_unapplied_recovery: false,
            next_blob_release_at: MonotonicTime(0),
            is_time_advance_requested: false,
            leading_since: MonotonicTime(0),
            proposed: VecDeque::new(),
            module_changes: ModuleChanges::default(),
            reads: VecDeque::new(),
            last_barrier_id: 0,
            token_expiries: Default::default(),
            accesses: Default::default(),
        })
    }

    fn accept_request(
        &mut self,
        context: &mut Context<'_>,
        session: Session,
        requester: Requester,
        request: Request,
    ) -> Result<(), Error> {
        let Request::Metadata(request) = request else {
            return Err(Error::InvalidRequest("the metadata group is not a shard".into()));
        };
        if let Some(update) = self.find_update_as_follower(context, &session, &request) {
            requester.send_result(context, Ok(Response::Metadata(update)));
            return Ok(());
        }
        let map =
            self.state.get_cluster_map().filter(|_| context.consensus.get_leading_term().is_some());
        let map = map.ok_or_else(|| context.build_not_leader_error())?;
        let actor = authorize_request(map, &session, &request).inspect_err(|error| {
            self.accesses
                .record_refusal(map, &session, error, || accesses::describe_target(&request))
        })?;
        let active_version = map.active_version;
        if self.proposed.len() + self.reads.len() >= MAX_PENDING_REQUESTS {
            return Err(Error::Overloaded(
                "the metadata group has too many requests waiting".into(),
            ));
        }
        match request {
            MetadataRequest::Change { change_id, change, expected, .. } => {
                let request = ChangeRequest {
                    session,
                    requester,
                    change_id,
                    actor,
                    change: *change,
                    expected,
                };
                self.accept_change(context, active_version, request)
            }
            MetadataRequest::UploadModule { app, range } => {
                active_version.require(FormatVersion::V5, "uploading a module in ranges")?;
                let offset =
                    self.module_changes.uploads.add_range(context.now.monotonic, app, range)?;
                requester.send_result(
                    context,
                    Ok(Response::Metadata(MetadataResponse::UploadOffset(offset))),
                );
                Ok(())
            }
            read => {
                self.last_barrier_id += 1;
                self.reads.push_back((self.last_barrier_id, session, requester, read));
                context.consensus.request_read_barrier(self.last_barrier_id);
                Ok(())
            }
        }
    }

    fn accept_change(
        &mut self,
        context: &mut Context<'_>,
        active_version: FormatVersion,
        mut request: ChangeRequest,
    ) -> Result<(), Error> {
        request.change.check_release_options(active_version)?;
        tables::check_table_change(&request.change, active_version)?;
        let is_repeated = self.state.find_known_result(request.change_id).is_some();
        let Some(module) = request.find_module() else {
            return self.propose_change(context, request);
        };
        Error::check_size("the module in one request", module.len(), MAX_INLINE_MODULE_BYTES)?;
        if active_version < FormatVersion::V5 {
            if decode_reference(module).is_some() {
                active_version.require(FormatVersion::V5, "a reference to a module")?;
            }
            if let Change::Deploy { module, limits, .. } = &request.change {
                verify_module(module, limits)?;
            }
        } else if is_repeated {
            *module = encode_reference(resolve_digest(module));
        } else {
            // The group keeps a blob also if the change is then refused.
            self.check_change(context, &request)?;
            let blobs = self.store.get_storage().get_blobs();
            return self.module_changes.push_request(context, blobs, request);
        }
        self.propose_change(context, request)
    }

    fn check_change(
        &mut self,
        context: &mut Context<'_>,
        request: &ChangeRequest,
    ) -> Result<(), Error> {
        if self.propose_recovery(context) || self.has_unapplied_recovery {
            return Err(Error::Unavailable("the metadata group is recovering".into()));
        }
        if let Some(metadata) = &self.state.metadata
            && self.state.find_known_result(request.change_id).is_none()
        {
            recovery::check_shard_reports(&metadata.map, &request.change)?;
            metadata.applications.check_proposal(&metadata.map, &request.change)?;
        }
        Ok(())
    }

    fn propose_change(
        &mut self,
        context: &mut Context<'_>,
        request: ChangeRequest,
    ) -> Result<(), Error> {
        let version = match request.change {
            Change::ActivateVersion { version, .. } => version,
            _ => {
                self.get_cluster_map().expect("a change follows the initialization").active_version
            }
        };
        if version < FormatVersion::OLDEST_LIVE {
            return Err(Error::Unavailable(format!(
                "the metadata group is activating format version {}",
                FormatVersion::OLDEST_LIVE
            )));
        }
        self.check_change(context, &request)?;
        let time = get_proposal_time(context)
            .ok_or_else(|| Error::Unavailable("the metadata leader is not ready".into()))?;
        let ChangeRequest { session, requester, change_id, actor, change, expected } = request;
        let command = Command::Change { change_id, actor, time, change, expected };
        let entry =
            encode_stored_in(version, &command).map_err(|error| error.into_refusal(version))?;
        let index = context.consensus.propose_entry(entry.into());
        self.proposed.push_back((index, session, requester));
        Ok(())
    }

    /// Answers a shard's leader, which may have no path to this group's leader. Applied deployments
    /// and directives never change, so they need no read barrier. A replica without a leader, or
    /// whose node knows a newer map, can hold a history that a rewind has replaced.
    fn find_update_as_follower(
        &self,
        context: &Context<'_>,
        session: &Session,
        request: &MetadataRequest,
    ) -> Option<MetadataResponse> {
        let map = self.get_cluster_map()?;
        let can_answer = matches!(
            request,
            MetadataRequest::GetApplicationUpdate { .. } | MetadataRequest::GetTableUpdate { .. }
        ) && session.peer.role == Role::Log
            && context.consensus.get_leader().is_some_and(|leader| leader != context.node)
            && map.version >= context.cluster_map.version
            && authorize_request(map, session, request).is_ok();
        can_answer.then(|| self.answer_read(context.consensus, session, request.clone()).ok())?
    }

    /// Proposes the removal of expired tokens or else the settlement of the group's own override, and
    /// returns the time of the next check.
    fn propose_own_change(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let (expiry, now) = (
            self.token_expiries.find_next_expiry(self.state.get_cluster_map()?),
            context.now.monotonic,
        );
        let settlement = context.find_override_settlement();
        if expiry.is_none() && settlement.is_none() {
            return None;
        }
        if now >= self.next_own_proposal_at
            && let Some(time) = get_proposal_time(context)
            && let Some(change) = expiry
                .is_some_and(|expiry| time >= expiry)
                .then_some(Change::ExpireTokens)
                .or(settlement)
        {
            // The ids of clients are random, so they do not collide with a time.
            let (change_id, actor) = (time.0 as u128, context.node.to_string());
            let command = Command::Change { change_id, actor, time, change, expected: None };
            context.consensus.propose_entry(encode_stored(&command).into());
            self.next_own_proposal_at = now + EXPIRY_CHECK_INTERVAL;
        }
        Some(now + EXPIRY_CHECK_INTERVAL)
    }

    /// Advances the time of an idle group once a key name or an access has expired. Returns the time of the next check.
    fn expire_old_records(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let (metadata, now) = (self.state.metadata.as_ref()?, context.now.monotonic);
        let access_expiry = (self.state.access_log.find_oldest_time())
            .map(|time| time.saturating_add(metadata.map.retention.audit_horizon));
        let expiry = metadata
            .key_names
            .find_next_expiry(&metadata.map)
            .into_iter()
            .chain(access_expiry)
            .min()?;
        if now >= self.next_own_proposal_at
            && get_proposal_time(context).is_some_and(|time| time >= expiry)
        {
            self.next_own_proposal_at = now + EXPIRY_CHECK_INTERVAL;
            self.is_time_advance_requested = true;
        }
        Some(now + EXPIRY_CHECK_INTERVAL)
    }

    /// Releases the blobs of expired table versions and of abandoned uploads.
    fn release_blobs(&mut self, context: &mut Context<'_>) {
        // A change in progress can name a blob that the state does not have yet.
        if let Some(metadata) =
            self.state.metadata.as_ref().filter(|state| !state.tables.is_empty())
            && context.now.monotonic >= self.next_blob_release_at
            && self.proposed.is_empty()
            && self.module_changes.is_empty()
        {
            self.next_blob_release_at = context.now.monotonic + BLOB_RELEASE_INTERVAL;
            let modules = BTreeSet::from_iter(metadata.applications.list_module_hashes());
            context.consensus.retain_blobs(&|digest| {
                metadata.tables.needs_blob(digest, self.state.time) || modules.contains(digest)
            });
        }
    }

    fn answer_read(
        &self,
        consensus: &dyn Consensus,
        session: &Session,
        request: MetadataRequest,
    ) -> Result<MetadataResponse, Error> {
        let metadata = self.state.metadata.as_ref().expect("a read follows the initialization");
        match request {
            MetadataRequest::GetClusterMap | MetadataRequest::GetLegalHolds => {
                Ok(MetadataResponse::ClusterMap(session.filter_map(&metadata.map)))
            }
            MetadataRequest::GetDeployment { app, deployment: id } => {
                let not_found =
                    || Error::NotFound(format!("deployment {id} of application id {app}"));
                let deployment =
                    metadata.applications.get_deployment(app, id).ok_or_else(not_found)?.clone();
                let digest = deployment.module_hash;
                // A module from before version 5 is no blob, and is sent with its first deployment.
                let module = if consensus.has_blob(digest)
                    || (metadata.map.active_version >= FormatVersion::V5
                        && metadata.applications.repeats_module(app, &deployment))
                {
                    encode_reference(digest)
                } else {
                    match self.store.plan_read(Query::Blob { digest, range: None }).execute()? {
                        ReadResult::Bytes(Some(module)) => module,
                        _ => return Err(not_found()),
                    }
                };
                Ok(MetadataResponse::Deployment { app, deployment: deployment.into(), module })
            }
            MetadataRequest::GetApplicationUpdate { app, deployment, directive: previous } => {
                let due = metadata.applications.list_directives(app, deployment, previous);
                let Some(last) = due.last() else {
                    let deployment = DeploymentId(deployment.0.saturating_add(1));
                    return self.answer_read(
                        consensus,
                        session,
                        MetadataRequest::GetDeployment { app, deployment },
                    );
                };
                let directives = due.iter().map(|issued| issued.directive.clone()).collect();
                Ok(MetadataResponse::Directives { app, previous, last: last.id, directives })
            }
            MetadataRequest::GetTableUpdate { app, after } => {
                let update = Box::new(metadata.tables.build_update(app, after)?);
                Ok(MetadataResponse::Tables { app, update })
            }
            MetadataRequest::ReadAdminLog { from, limit } => {
                let query = Query::Inputs { workload: ADMIN_LOG, from: InputOffset(from), limit };
                let ReadResult::Inputs(inputs) = self.store.plan_read(query).execute()? else {
                    unreachable!("Query::Inputs returns Inputs");
                };
                let records = inputs.iter().map(|input| {
                    let InputRecord { offset, timestamp, data, .. } = input?;
                    let (actor, description) = decode_value(data)?;
                    Ok(AdminLogRecord { offset: offset.0, timestamp, actor, description })
                });
                let mut records = records.collect::<Result<Vec<_>, Error>>()?;
                records
                    .iter_mut()
                    .for_each(|record| metadata.key_names.show_key(&mut record.description));
                Ok(MetadataResponse::AdminLog(records))
            }
            MetadataRequest::ReadAccessLog { from } => {
                Ok(MetadataResponse::AccessLog(self.state.access_log.read_page(from)))
            }
            MetadataRequest::GetChangeResult { change_id } => {
                Ok(MetadataResponse::ChangeResult(self.state.find_known_result(change_id)))
            }
            MetadataRequest::Change { .. } | MetadataRequest::UploadModule { .. } => {
                unreachable!("it is not a read")
            }
        }
    }
}

/// Returns `None` while the leader cannot propose.
fn get_proposal_time(context: &Context<'_>) -> Option<Timestamp> {
    context.consensus.get_majority_time(context.now).filter(|_| context.consensus.can_propose())
}

/// Returns the name that the administration log records for the request.
fn authorize_request(
    map: &ClusterMap,
    session: &Session,
    request: &MetadataRequest,
) -> Result<String, Error> {
    let peer = session.peer;
    let own_name =
        session.find_grant(map)?.map_or_else(|| peer.to_string(), |grant| grant.name.clone());
    match request {
        MetadataRequest::GetClusterMap | MetadataRequest::GetChangeResult { .. } => {}
        MetadataRequest::ReadAccessLog { .. } => {
            session.authorize_action(map, Action::ReadAccessLog, Scope::Cluster)?;
        }
        MetadataRequest::GetLegalHolds => {
            let grant = session.find_grant(map)?;
            grant.map_or(Ok(()), |grant| grant.authorize_own_scope(Action::Audit))?;
        }
        MetadataRequest::GetDeployment { .. }
        | MetadataRequest::GetApplicationUpdate { .. }
        | MetadataRequest::GetTableUpdate { .. }
        | MetadataRequest::ReadAdminLog { .. } => {
            session.authorize_action(map, Action::Audit, Scope::Cluster)?;
        }
        MetadataRequest::UploadModule { app, .. } => {
            Error::check_size(
                "the application name",
                app.len(),
                tailfold_protocol::limits::MAX_NAME_BYTES,
            )?;
            session.authorize_action(map, Action::Deploy, Scope::Application(app))?;
        }
        MetadataRequest::Change { actor, change, .. } => {
            let change = change.as_ref();
            match change {
                Change::RemoveNode { node } if *node == peer && peer.is_joined_agent() => {}
                Change::RegisterNode { node, .. } if *node == peer => {}
                Change::SetPlacements(_) | Change::SetDraining { .. } if peer.role == Role::Log => {
                }
                // A log node repeats a revocation that an override has lost.
                Change::RevokeToken { .. } if peer.role == Role::Log && map.override_count > 0 => {}
                Change::ExpireTokens => {
                    return Err(Error::InvalidRequest("tokens expire without a request".into()));
                }
                Change::ActivateVersion { .. } if peer.role == Role::Log => {}
                Change::ActivateVersion { .. } => {
                    return Err(Error::PermissionDenied(
                        "only log nodes activate a format version".into(),
                    ));
                }
                Change::RecordRecovery { .. }
                | Change::RestoreDeployment { .. }
                | Change::SettleOverride { .. }
                | Change::ReleaseTables { .. }
                | Change::CompleteShardReport { .. } => {
                    if peer.role != Role::Log {
                        return Err(Error::PermissionDenied(
                            "only log nodes recover a group".into(),
                        ));
                    }
                }
                Change::Deploy { app, .. }
                | Change::Promote { app, .. }
                | Change::Rollback { app, .. } => {
                    session.authorize_action(map, Action::Deploy, Scope::Application(app))?;
                }
                Change::SetTable { app, .. }
                | Change::StoreTableBlob { app, .. }
                | Change::IssueDirective { app, .. }
                | Change::AddLegalHold { app, .. }
                | Change::RecordDeletion { app, .. }
                | Change::DeleteApplication { app }
                | Change::RemoveLegalHold { app, .. }
                | Change::CompleteRedrive { app, .. }
                | Change::RecordRedrive { app, .. } => {
                    session.authorize_action(map, Action::Administer, Scope::Application(app))?;
                }
                _ => session.authorize_action(map, Action::Administer, Scope::Cluster)?,
            }
            if let Change::Deploy { options, .. } = change {
                for app in options.list_receivers() {
                    session.authorize_action(
                        map,
                        Action::Deploy,
                        Scope::Workloads { app, key_prefix: "" },
                    )?;
                }
            }
            return Ok(actor.clone().filter(|_| peer.role == Role::Gateway).unwrap_or(own_name));
        }
    }
    Ok(own_name)
}

impl Service for Metadata {
    fn apply_entry(
        &mut self,
        context: &mut Context<'_>,
        index: LogIndex,
        data: &[u8],
    ) -> Result<(), StorageError> {
        let command = decode_stored(data).map_err(StorageError::Malformed)?;
        self.has_unapplied_recovery &= !matches!(command, Command::Recover { .. });
        let has_time = !matches!(command, Command::Initialize(_));
        let result = self.state.apply_command(command, &mut self.store);
        if has_time {
            context.consensus.record_committed_time(context.now.monotonic, self.state.time);
        }
        let waiter = self.proposed.pop_front_if(|(proposed_index, ..)| *proposed_index == index);
        if let Some(((_, session, requester), map)) = waiter.zip(self.get_cluster_map()) {
            let response = result.map(|outcome| match outcome {
                Outcome::Applied => MetadataResponse::Changed(session.filter_map(map)),
                Outcome::Superseded => MetadataResponse::ClusterMap(session.filter_map(map)),
            });
            requester.send_result(context, response.map(Response::Metadata));
        }
        Ok(())
    }

    fn into_store(self: Box<Self>) -> GroupStore {
        self.store
    }

    fn get_store(&mut self) -> &mut GroupStore {
        &mut self.store
    }

    fn get_cluster_map(&self) -> Option<&Arc<ClusterMap>> {
        self.state.get_cluster_map()
    }

    fn get_backup_time(&self) -> Option<Timestamp> {
        self.state.has_unique_times().then_some(self.state.time)
    }

    fn get_history_origin(&self) -> HistoryOrigin {
        self.state.origin
    }

    fn is_superseded(&self, map: &ClusterMap, _group: GroupId, override_count: u32) -> bool {
        self.state.metadata.as_ref().is_some_and(|metadata| {
            override_count == metadata.override_count
                && map.override_count > metadata.map.override_count
        })
    }

    fn request_time_advance(&mut self) {
        self.is_time_advance_requested = true;
    }

    fn encode_state(&mut self) -> Vec<u8> {
        encode_stored(&self.state)
    }

    fn handle_message(&mut self, context: &mut Context<'_>, session: Session, message: Message) {
        if let Message::Request { id, request, .. } = message {
            let requester = Requester { connection: session.connection, id };
            if let Err(error) = self.accept_request(context, session, requester, request) {
                requester.send_error(context, error);
            }
        }
    }

    fn handle_disconnection(&mut self, _context: &mut Context<'_>, connection: ConnectionId) {
        self.reads.retain(|(_, session, ..)| session.connection != connection);
        self.module_changes.handle_disconnection(connection);
    }

    fn handle_leadership_change(&mut self, context: &mut Context<'_>) {
        context.consensus.record_committed_time(context.now.monotonic, self.state.time);
        (self.has_proposed_initialization, self.has_unapplied_recovery) = (false, false);
        self.leading_since = context.now.monotonic;
        for (.., requester) in self.proposed.drain(..) {
            let error = context.build_lost_leadership_error();
            requester.send_error(context, error);
        }
        let readers = self.reads.drain(..).map(|(_, _, requester, _)| requester);
        for requester in readers.chain(std::mem::take(&mut self.module_changes).into_requesters()) {
            let error = context.build_not_leader_error();
            requester.send_error(context, error);
        }
    }

    fn handle_read_barrier(&mut self, context: &mut Context<'_>, barrier_id: u64) {
        while let Some((_, session, requester, request)) =
            self.reads.pop_front_if(|read| read.0 <= barrier_id)
        {
            let result = self.answer_read(context.consensus, &session, request);
            requester.send_result(context, result.map(Response::Metadata));
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        context.consensus.get_leading_term()?;
        for request in self.module_changes.take_ready_requests(context) {
            let requester = request.requester;
            if let Err(error) = self.propose_change(context, request) {
                requester.send_error(context, error);
            }
        }
        if self.propose_recovery(context) {
            return Some(context.now.monotonic + RETRY_INTERVAL);
        }
        self.release_blobs(context);
        if std::mem::take(&mut self.is_time_advance_requested)
            && let Some(time) = get_proposal_time(context)
        {
            context.consensus.propose_entry(encode_stored(&Command::AdvanceTime { time }).into());
        }
        if self.state.metadata.is_some() || self.has_proposed_initialization {
            return select_earliest(
                select_earliest(self.propose_own_change(context), self.propose_accesses(context)),
                self.expire_old_records(context),
            );
        } else if !context.consensus.can_propose() {
            return Some(context.now.monotonic + RETRY_INTERVAL);
        }
        let command = Command::Initialize(self.initial_map.clone());
        context.consensus.propose_entry(encode_stored(&command).into());
        self.has_proposed_initialization = true;
        None
    }
}
