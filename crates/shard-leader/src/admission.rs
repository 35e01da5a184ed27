//! The checks that a leader makes before it accepts a request.

use tailfold_flow_control::Isolation;
use tailfold_protocol::{
    AppId, DeploymentId, Error, Role, Timestamp,
    access::{Action, Scope},
    cluster::ClusterMap,
    codec::encode_stored_in,
    effect::EncodedCause,
    kafka::KafkaCommand,
    limits::{MAX_APPEND_BATCH_BYTES, MAX_KEY_QUERY_BATCH_BYTES, MAX_RECORD_BYTES},
    origin::Redrive,
    records::AppendBatch,
    relay::Delivery,
    shard::{LogKind, ShardRequest, WorkloadQuery, WorkloadRef},
    table::TableQuery,
    version::FormatVersion,
};
use tailfold_service::{Context, Session, get_application_name};
use tailfold_shard_state::ShardState;

use crate::import_admission::{check_import_request, require_finished_import};

const MAX_REPORTED_ERROR_BYTES: usize = 4 << 10;

pub fn check_request(
    context: &Context<'_>,
    state: &ShardState,
    session: &Session,
    request: &ShardRequest,
) -> Result<(), Error> {
    let map = context.cluster_map;
    let grant = session.find_valid_grant(map, state.time)?;
    // A new shard, and one whose data is from before version 4, are below that until the leader's first entry.
    if state.active_version < FormatVersion::OLDEST_LIVE
        || (state.time == Timestamp(0) && state.active_version < map.active_version)
    {
        return Err(build_activation_error(context));
    }
    match request {
        ShardRequest::OpenProducer | ShardRequest::OpenPortableProducer { .. } => {
            // A session holds no records, so the token's own scope suffices.
            let app = grant.and_then(|grant| grant.app.as_deref()).unwrap_or_default();
            let key_prefix = grant.map_or("", |grant| &grant.key_prefix);
            session.authorize_action(map, Action::Append, Scope::Workloads { app, key_prefix })?;
            // Its appends would be refused, and its own commit can wait for space.
            check_disks(context)
        }
        ShardRequest::Append(append) => {
            check_records(context, state, session, &append.records, Error::InvalidRequest)?;
            // After this error, a gateway sends the appends of its other callers again by themselves.
            check_resends(map, state, &append.records)
        }
        ShardRequest::KafkaCommand(command) => {
            check_kafka_access(session)?;
            match &**command {
                KafkaCommand::AppendPart(part) => {
                    // A final error would make the producer renumber its batches.
                    check_records(context, state, session, &part.records, Error::Unavailable)?;
                    check_resends(map, state, &part.records)
                        .map_err(|error| Error::Unavailable(error.to_string()))
                }
                // Otherwise each new epoch would save the parts for the other shards again.
                KafkaCommand::ResumeStream { .. } => check_disks(context),
                _ => Ok(()),
            }
        }
        ShardRequest::KafkaQuery(_) => check_kafka_access(session),
        ShardRequest::FindKeys(queries) => {
            Error::check_size("the batch", queries.get_size_bytes(), MAX_KEY_QUERY_BATCH_BYTES)?;
            queries.iter().try_for_each(|query| {
                let query = query?;
                session.authorize_workloads(map, Action::Append, query.app, query.key)?;
                check_shard(context, query.app, query.key)
            })
        }
        ShardRequest::Read { workload: WorkloadRef::Key { app, key }, query } => {
            session.authorize_workloads(map, select_action(query), *app, key)?;
            if let WorkloadQuery::OffsetAtTime { time: Some(_) } = query {
                require_finished_import(state, *app, "past states")
                    .map_err(Error::InvalidRequest)?;
            }
            check_shard(context, *app, key)
        }
        ShardRequest::Read { workload: WorkloadRef::Index(_), .. } => match session.peer.role {
            Role::Agent => Ok(()),
            _ => Err(Error::PermissionDenied("only agents address workloads by index".into())),
        },
        ShardRequest::ListDeployments { app, .. } => {
            authorize_application(map, session, Action::Describe, *app)
        }
        ShardRequest::DescribeApplication { app } | ShardRequest::ListIncidents { app, .. } => {
            session.authorize_workloads(map, Action::Describe, *app, "")
        }
        ShardRequest::DeliverMessages(delivery) => {
            check_delivery(context, state, session, delivery)
        }
        ShardRequest::Redrive(redrive) => check_redrive(context, state, session, redrive),
        ShardRequest::FindPrefix(prefix) | ShardRequest::RecordPrefix { prefix, .. } => {
            Error::check_size(
                "the key",
                prefix.key.len(),
                tailfold_protocol::limits::MAX_KEY_BYTES,
            )?;
            session.authorize_workloads(map, Action::Append, prefix.app, &prefix.key)?;
            check_shard(context, prefix.app, &prefix.key)?;
            check_installation(context, state, prefix.app)?;
            match request {
                ShardRequest::RecordPrefix { .. } => check_disks(context),
                _ => Ok(()),
            }
        }
        ShardRequest::Import(import) => {
            session.authorize_action(
                map,
                Action::Administer,
                Scope::Application(get_application_name(map, import.app)?),
            )?;
            check_installation(context, state, import.app)?;
            check_import_request(state, import, |key| check_shard(context, import.app, key))?;
            check_disks(context)
        }
        ShardRequest::DeleteWorkload { app, key, map_version } => {
            authorize_application(map, session, Action::Administer, *app)?;
            if map.version < *map_version {
                let reason = format!("the shard has not received cluster map {map_version} yet");
                return Err(Error::Unavailable(reason));
            }
            state.active_version.require(FormatVersion::V5, "a deletion")?;
            Error::check_size("the key", key.len(), tailfold_protocol::limits::MAX_KEY_BYTES)?;
            check_shard(context, *app, key)?;
            if state.is_import_open(*app) {
                let reason = "a workload cannot be deleted during an import; finish that, or delete the whole application";
                return Err(Error::InvalidRequest(reason.into()));
            }
            check_disks(context)
        }
        ShardRequest::GetRedriveCounts { app, .. } => {
            authorize_application(map, session, Action::Administer, *app)
        }
        ShardRequest::ReadTables { app, query: TableQuery::Installed } => {
            authorize_application(map, session, Action::Describe, *app)
        }
        ShardRequest::ReadTables { app, .. } => {
            authorize_application(map, session, Action::Audit, *app)
        }
        ShardRequest::GetModule { app, deployment, .. } => {
            authorize_application(map, session, Action::Audit, *app)?;
            check_replay_version(context, state, session, *app, *deployment)
        }
        ShardRequest::ListWorkloads { app, key_prefix, .. } => {
            session.authorize_workloads(map, Action::Describe, *app, key_prefix)
        }
        ShardRequest::Subscribe { app, key_prefix, .. } => {
            session.authorize_workloads(map, Action::ReadOutputs, *app, key_prefix)
        }
        ShardRequest::ReportThrottles(_) | ShardRequest::ExchangeHeartbeat(_) => match session
            .peer
            .role
        {
            Role::Gateway => Ok(()),
            _ => Err(Error::PermissionDenied("only gateways send throttles and heartbeats".into())),
        },
        ShardRequest::ReportWait(wait) => {
            let error_bytes = wait.error.as_ref().map_or(0, String::len);
            Error::check_size("the error", error_bytes, MAX_REPORTED_ERROR_BYTES)?;
            let key_prefix = grant.map_or("", |grant| &grant.key_prefix);
            session.authorize_workloads(map, Action::Append, wait.app, key_prefix)?;
            check_installation(context, state, wait.app)
        }
        ShardRequest::BeginEpoch | ShardRequest::ListHeartbeats => {
            session.authorize_action(map, Action::Administer, Scope::Cluster)
        }
        ShardRequest::GetStatus => session.authorize_action(map, Action::Describe, Scope::Cluster),
        ShardRequest::AddCredit { .. } | ShardRequest::Unsubscribe { .. } => Ok(()),
    }
}

/// Returns the retryable error of a shard that has yet to commit the cluster's active version.
pub fn build_activation_error(context: &Context<'_>) -> Error {
    let (shard, version) = (context.group, context.cluster_map.active_version);
    Error::Unavailable(format!("shard {shard} is activating format version {version}"))
}

/// An agent's request does not consult the map, because a takeover must not depend on the
/// metadata group.
fn authorize_application(
    map: &ClusterMap,
    session: &Session,
    action: Action,
    app: AppId,
) -> Result<(), Error> {
    if session.peer.role == Role::Agent {
        return Ok(());
    }
    session.authorize_action(map, action, Scope::Application(get_application_name(map, app)?))
}

/// Refuses a module to a peer whose wire version omits a part of its deployment. The peer would
/// replay it under other rules.
fn check_replay_version(
    context: &Context<'_>,
    state: &ShardState,
    session: &Session,
    app: AppId,
    id: DeploymentId,
) -> Result<(), Error> {
    let version = context.network.get_wire_version(session.connection);
    let deployment = state.get_deployment(app, id).map(|deployment| deployment.clone_for_replay());
    encode_stored_in(version, &deployment).map(drop).map_err(|_| {
        Error::InvalidRequest(format!(
            "a later release made deployment {id}, and this client cannot replay it; upgrade the \
             client, or use the HTTP API"
        ))
    })
}

pub fn select_action(query: &WorkloadQuery) -> Action {
    match query {
        WorkloadQuery::Describe => Action::Describe,
        WorkloadQuery::LiveState { .. } => Action::Query,
        WorkloadQuery::Outputs { .. }
        | WorkloadQuery::FirstUnexpired { log: LogKind::Outputs, .. }
        | WorkloadQuery::OutputsOfInputs { .. }
        | WorkloadQuery::OutputsOfInput { .. } => Action::ReadOutputs,
        WorkloadQuery::Inputs { .. }
        | WorkloadQuery::Origins { .. }
        | WorkloadQuery::FaultInputs { .. }
        | WorkloadQuery::FaultOutputs { .. }
        | WorkloadQuery::FirstUnexpired { log: LogKind::Inputs, .. }
        | WorkloadQuery::OffsetAtTime { .. }
        | WorkloadQuery::SnapshotAtOrBefore { .. }
        | WorkloadQuery::SnapshotAtOrAfter { .. }
        | WorkloadQuery::Deltas { .. }
        | WorkloadQuery::Chunk { .. } => Action::Audit,
    }
}

/// A gateway has authorized its Kafka client's token.
fn check_kafka_access(session: &Session) -> Result<(), Error> {
    if session.peer.role != Role::Gateway {
        return Err(Error::PermissionDenied("only gateways send Kafka requests".into()));
    }
    Ok(())
}

/// An update that does not enlarge its consumer group needs no credit, so consumers keep committing.
pub fn check_group_growth(
    isolation: &Isolation,
    state: &ShardState,
    command: &KafkaCommand,
) -> Result<(), Error> {
    if let KafkaCommand::UpdateGroup { group, update, .. } = command
        && let Some((app, size_bytes)) = state.kafka.groups.find_growing_owner(group, update)
        && !isolation.has_buffer_credit(app, size_bytes)
    {
        let owner = app
            .map_or("tokens without an application".into(), |app| format!("application id {app}"));
        return Err(Error::QuotaExceeded(format!(
            "the consumer groups of {owner} have {size_bytes} bytes in the shard, and \
             fill their share of the log node's memory; delete unused ones"
        )));
    }
    Ok(())
}

/// `build_import_error` converts the refusal of an application whose import is open.
fn check_records(
    context: &Context<'_>,
    state: &ShardState,
    session: &Session,
    records: &AppendBatch,
    build_import_error: fn(String) -> Error,
) -> Result<(), Error> {
    Error::check_size("the batch", records.get_size_bytes(), MAX_APPEND_BATCH_BYTES)?;
    let map = context.cluster_map;
    let has_key_prefix = session.find_grant(map)?.is_some_and(|grant| !grant.key_prefix.is_empty());
    let mut checked_app = None;
    for record in records.iter() {
        let record = record?;
        record.check_sizes()?;
        check_shard(context, record.app, record.key)?;
        if has_key_prefix || checked_app != Some(record.app) {
            session.authorize_workloads(map, Action::Append, record.app, record.key)?;
            check_installation(context, state, record.app)?;
            check_restore_drain(map, state, record.app)?;
            require_finished_import(state, record.app, "live inputs")
                .map_err(build_import_error)?;
            checked_app = Some(record.app);
        }
    }
    check_disks(context)
}

/// An input that is saved during the drain precedes the overdue timers, as only a resent one may.
fn check_restore_drain(map: &ClusterMap, state: &ShardState, app: AppId) -> Result<(), Error> {
    if state.restore_pause.is_some()
        && map.drain_policy.delays_appends
        && !map.list_drain_exempt_apps().contains(&app)
    {
        return Err(Error::Unavailable(
            "the restored cluster first processes the inputs and messages of its backup; if it has \
             no gateway, or this continues, run `tailfold resume --all`"
                .into(),
        ));
    }
    Ok(())
}

/// An input that is saved during a restore's pause precedes the overdue timers, and can cancel one.
/// Only a resent input may, and that has an idempotency key from its producer.
fn check_resends(map: &ClusterMap, state: &ShardState, records: &AppendBatch) -> Result<(), Error> {
    /// Ends the key that a client library generates for its own retries.
    const GENERATED_KEY_SUFFIX: &[u8] = b"~tailfold";
    if state.restore_pause.is_none() {
        return Ok(());
    }
    let keyless = records.iter().flatten().filter(|record| {
        record.idempotency_key.is_empty() || record.idempotency_key.ends_with(GENERATED_KEY_SUFFIX)
    });
    let apps = std::collections::BTreeSet::from_iter(keyless.map(|record| record.app));
    if apps.into_iter().any(|app| map.accepts_only_resends(app)) {
        return Err(Error::ClusterPaused);
    }
    Ok(())
}

fn check_disks(context: &Context<'_>) -> Result<(), Error> {
    match context.consensus.find_full_disk() {
        Some(node) if context.consensus.has_majority_with_space() => Err(Error::Unavailable(
            format!("{node} has a full disk, and hands over its leadership"),
        )),
        Some(node) => Err(Error::DiskFull { node }),
        None => Ok(()),
    }
}

fn check_installation(context: &Context<'_>, state: &ShardState, app: AppId) -> Result<(), Error> {
    if state.list_deployments(app).is_empty() {
        return Err(Error::Unavailable(format!(
            "application id {app} is not yet installed in shard {}",
            context.group
        )));
    }
    Ok(())
}

fn check_caused_input(cause: EncodedCause<'_>, data: &[u8]) -> Result<(), Error> {
    Error::check_size("the cause", cause.0.len(), EncodedCause::MAX_BYTES)?;
    cause.decode()?;
    Error::check_size("the record", data.len(), MAX_RECORD_BYTES)
}

fn check_delivery(
    context: &Context<'_>,
    state: &ShardState,
    session: &Session,
    delivery: &Delivery,
) -> Result<(), Error> {
    if session.peer.role != Role::Log {
        return Err(Error::PermissionDenied("only log nodes deliver messages".into()));
    }
    check_installation(context, state, delivery.channel.receiver)?;
    require_finished_import(state, delivery.channel.receiver, "live inputs")
        .map_err(Error::Unavailable)?;
    if state.channels.delivered.compare_sender_history(delivery).is_lt() {
        return Err(Error::Unavailable(format!(
            "an override has replaced the sender's history of shard {}",
            delivery.channel.source
        )));
    }
    for message in delivery.messages.iter() {
        let message = message?;
        check_shard(context, delivery.channel.receiver, message.key)?;
        check_caused_input(message.cause, message.data)?;
    }
    check_disks(context)
}

fn check_redrive(
    context: &Context<'_>,
    state: &ShardState,
    session: &Session,
    redrive: &Redrive,
) -> Result<(), Error> {
    let Redrive { app, key, inputs, .. } = redrive;
    authorize_application(context.cluster_map, session, Action::Administer, *app)?;
    // A redrive dismisses each fault that it does not copy, which includes unknown kinds.
    if context.network.get_wire_version(session.connection) < state.active_version {
        return Err(Error::InvalidRequest(format!(
            "this client does not know the faults of format version {}; upgrade the client, or \
             use the HTTP API",
            state.active_version
        )));
    }
    check_shard(context, *app, key)?;
    Error::check_size("the batch", inputs.get_size_bytes(), MAX_APPEND_BATCH_BYTES)?;
    let dismissed_bytes = size_of_val(redrive.dismissed_counts.as_slice());
    Error::check_size("dismissed_counts", dismissed_bytes, MAX_APPEND_BATCH_BYTES)?;
    inputs.iter().try_for_each(|input| {
        let input = input?;
        check_caused_input(input.cause, input.data)
    })?;
    check_disks(context)
}

#[inline]
fn check_shard(context: &Context<'_>, app: AppId, key: &str) -> Result<(), Error> {
    let shard = context.cluster_map.locate_shard(app, key);
    if shard == context.group {
        return Ok(());
    }
    let message = format!("key {key:?} belongs to shard {shard}, not to shard {}", context.group);
    Err(Error::InvalidRequest(message))
}
