//! Decides how to answer a read that has passed its barrier.

use std::{borrow::Cow, ops::Range, time::Duration};

use tailfold_protocol::{
    Error, InputOffset, OutputOffset, OutputSequence, Timestamp, WorkloadIndex,
    access::Grant,
    deployment::Deployment,
    kafka::{KafkaQuery, KafkaResponse, OutputTarget},
    key_search::KeySearch,
    legal_hold::HistoryStart,
    limits::MAX_KEY_BYTES,
    live_query::{MAX_ARGUMENT_BYTES, QueryOutcome},
    origin::MAX_ORIGINS_PER_READ,
    records::{InputBatch, KeyQueryBatch, OutputBatch},
    release::find_page_length,
    shard::{LogKind, ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery, WorkloadRef},
};
use tailfold_service::get_application_name;
use tailfold_shard_state::{ShardState, fingerprint_workload};
use tailfold_storage::{Expiry, GroupStore, Query};

use crate::{
    reads::{PendingRead, WaitCondition},
    scans::WorkloadSelection,
    status::Describer,
    subscriptions::OutputScope,
};

const MAX_INCIDENT_COUNT: usize = 256;

pub enum Answer {
    Response(ShardResponse),
    Query(Query),
    FindKeys(KeyQueryBatch),
    ListWorkloads(WorkloadSelection),
    WaitForOutput(WaitCondition, Duration),
    LiveQuery(WorkloadIndex, bytes::Bytes),
    Subscribe {
        scope: OutputScope,
        key_prefix: String,
        from: Range<OutputSequence>,
        credit_bytes: u32,
    },
}

/// Returns `deployment` of `app` without the names and keys outside the scope of `grant`.
fn restrict_deployment(deployment: &Deployment, app: &str, grant: &Grant) -> Deployment {
    let mut deployment = deployment.clone();
    deployment.send_to.retain(|receiver| grant.can_describe_receiver(app, receiver));
    deployment.canary.iter_mut().for_each(|canary| canary.restrict_to_scope(grant));
    deployment
}

pub fn select_answer(
    describer: &Describer<'_, '_>,
    store: &GroupStore,
    read: &PendingRead,
) -> Result<Answer, Error> {
    let state = describer.state;
    let response = match &read.request {
        ShardRequest::Read { workload, query } => {
            let index = match workload {
                WorkloadRef::Key { app, key } => state.find_workload(*app, key),
                WorkloadRef::Index(index) => state.get_workload(*index).map(|_| *index),
            };
            return select_workload_answer(describer, store, workload, index, query);
        }
        ShardRequest::DeleteWorkload { app, key, .. } => {
            let workload = WorkloadRef::Key { app: *app, key: key.clone() };
            let (index, query) = (state.find_workload(*app, key), WorkloadQuery::Describe);
            return select_workload_answer(describer, store, &workload, index, &query);
        }
        ShardRequest::FindKeys(queries) => return Ok(Answer::FindKeys(queries.clone())),
        ShardRequest::ListDeployments { app, after } => {
            let start = after.unwrap_or_default().0 as usize;
            let newer = state.list_deployments(*app).get(start..).unwrap_or_default();
            let map = describer.context.cluster_map;
            let newer = match read.session.find_grant(map)? {
                Some(grant) if !grant.is_unscoped() => {
                    let name = get_application_name(map, *app)?;
                    let restrict = |deployment| restrict_deployment(deployment, name, grant);
                    Cow::Owned(newer.iter().map(restrict).collect())
                }
                _ => Cow::Borrowed(newer),
            };
            let length = after.and_then(|_| find_page_length(&*newer)).unwrap_or(newer.len());
            ShardResponse::Deployments(newer[..length].to_vec())
        }
        ShardRequest::GetModule { app, deployment, range } => {
            let found = state.get_deployment(*app, *deployment).ok_or_else(|| {
                Error::NotFound(format!("deployment {deployment} of application id {app}"))
            })?;
            return Ok(Answer::Query(Query::Blob { digest: found.module_hash, range: *range }));
        }
        ShardRequest::ListWorkloads { app, key_prefix, start, limit, search, max_bytes } => {
            Error::check_size("the search text", search.len(), MAX_KEY_BYTES)?;
            let search = KeySearch::new(search);
            let (app, key_prefix, start, limit) = (*app, key_prefix.clone(), *start, *limit);
            return Ok(Answer::ListWorkloads(WorkloadSelection {
                app,
                key_prefix,
                search,
                start,
                limit,
                remaining_bytes: max_bytes.map_or(usize::MAX, |bytes| bytes as usize),
            }));
        }
        ShardRequest::ReportThrottles(_) => ShardResponse::Bytes(Default::default()),
        ShardRequest::FindPrefix(prefix) | ShardRequest::RecordPrefix { prefix, .. } => {
            ShardResponse::Prefix(state.get_prefix_status(prefix))
        }
        ShardRequest::GetRedriveCounts { app, call_id } => {
            ShardResponse::RedriveCounts(state.get_redrive_counts(*app, *call_id))
        }
        ShardRequest::DescribeApplication { app } => {
            ShardResponse::Application(Box::new(describer.describe_application(*app)))
        }
        ShardRequest::ListIncidents { app, incident, start, limit } => {
            let indexes = state.list_incidents(
                *app,
                *incident,
                *start,
                MAX_INCIDENT_COUNT.min(*limit as usize),
            );
            let mut size_bytes = 0;
            let is_in_page = |info: &WorkloadInfo| {
                let has_room = size_bytes < WorkloadInfo::PAGE_BYTES as usize;
                size_bytes += info.estimate_size_bytes();
                has_room
            };
            let workloads =
                indexes.into_iter().filter_map(|index| describer.describe_workload(index));
            ShardResponse::Workloads(workloads.take_while(is_in_page).collect())
        }
        ShardRequest::GetStatus | ShardRequest::BeginEpoch => {
            ShardResponse::Status(Box::new(describer.describe_shard()))
        }
        ShardRequest::Subscribe { app, key_prefix, start, credit_bytes, includes_imported } => {
            let outputs = state.get_readable_outputs(store, describer.get_horizon_start());
            let shard = (describer.context.group, outputs);
            let from = state.resolve_subscription_start(
                store,
                shard,
                (*app, key_prefix, *includes_imported),
                start.clone(),
            )?;
            let scope = OutputScope { app: *app, includes_imported: *includes_imported };
            let (key_prefix, credit_bytes) = (key_prefix.clone(), *credit_bytes);
            return Ok(Answer::Subscribe { scope, key_prefix, from, credit_bytes });
        }
        ShardRequest::KafkaQuery(query) => {
            ShardResponse::Kafka(Box::new(answer_kafka_query(describer, store, query)))
        }
        ShardRequest::ReadTables { .. } => unreachable!("`TableSync` answers it"),
        ShardRequest::OpenProducer
        | ShardRequest::OpenPortableProducer { .. }
        | ShardRequest::KafkaCommand(_)
        | ShardRequest::Append(_)
        | ShardRequest::DeliverMessages(_)
        | ShardRequest::Redrive(_)
        | ShardRequest::Import(_)
        | ShardRequest::ReportWait(_)
        | ShardRequest::ExchangeHeartbeat(_)
        | ShardRequest::ListHeartbeats
        | ShardRequest::AddCredit { .. }
        | ShardRequest::Unsubscribe { .. } => unreachable!("only reads pass a barrier"),
    };
    Ok(Answer::Response(response))
}

fn answer_kafka_query(
    describer: &Describer<'_, '_>,
    store: &GroupStore,
    query: &KafkaQuery,
) -> KafkaResponse {
    let state = describer.state;
    match *query {
        KafkaQuery::ListGroups { ref key_prefix } => {
            KafkaResponse::Groups(state.kafka.groups.list_groups(key_prefix))
        }
        KafkaQuery::CheckQuota { app, ref records } => state
            .check_workload_quota(app, records)
            .map_or_else(KafkaResponse::Refused, |()| KafkaResponse::Done),
        KafkaQuery::LocateOutputs { app, target } => {
            let outputs = state.get_readable_outputs(store, describer.get_horizon_start());
            let shard = (describer.context.group, &state.history, outputs);
            let find_first_since = |time| state.get_readable_outputs(store, time).first;
            let mut location =
                state.kafka.watermarks.locate_outputs(shard, app, target, find_first_since);
            // The watermarks know only marks. The subscription refuses a sequence past the last one.
            let expired_end =
                state.history.get_public_sequence(state.output_times.get_expired_end());
            location.first = location.first.max(expired_end.min(location.high_watermark));
            location.target = match target {
                OutputTarget::Earliest => Some(location.first),
                OutputTarget::Time(_) => (location.target.map(|start| start.max(location.first)))
                    .filter(|start| *start < location.high_watermark),
                OutputTarget::Latest | OutputTarget::Sequence(_) => location.target,
            };
            KafkaResponse::Outputs(location)
        }
    }
}

fn select_workload_answer(
    describer: &Describer<'_, '_>,
    store: &GroupStore,
    workload: &WorkloadRef,
    index: Option<WorkloadIndex>,
    query: &WorkloadQuery,
) -> Result<Answer, Error> {
    let state = describer.state;
    let output_tail = (index.and_then(|index| state.get_workload(index)))
        .map_or(OutputOffset(0), |workload| workload.position.output_tail);
    let (store_query, empty_response) = match *query {
        WorkloadQuery::Describe => {
            let mut info = index.and_then(|index| describer.describe_workload(index));
            // The shard can have erased the key.
            if let (Some(info), WorkloadRef::Key { key, .. }) = (&mut info, workload) {
                info.key.clone_from(key);
            }
            (None, Ok(ShardResponse::Workload(info.map(Box::new))))
        }
        WorkloadQuery::Outputs { from, wait, .. } if from >= output_tail && !wait.is_zero() => {
            let condition = match (index, workload) {
                (Some(index), _) | (None, &WorkloadRef::Index(index)) => {
                    WaitCondition::Output(index)
                }
                (None, WorkloadRef::Key { app, key }) => {
                    WaitCondition::Creation(fingerprint_workload(*app, key))
                }
            };
            return Ok(Answer::WaitForOutput(condition, wait));
        }
        WorkloadQuery::LiveState { ref argument } => {
            Error::check_size("the argument", argument.len(), MAX_ARGUMENT_BYTES)?;
            if let Some(index) = index {
                return match state.find_deletion(&state.workloads[index]) {
                    Some(deletion) => Err(deletion.build_error()),
                    None => Ok(Answer::LiveQuery(index, argument.clone())),
                };
            }
            (
                None,
                Ok(ShardResponse::LiveState {
                    offset: InputOffset(0),
                    outcome: QueryOutcome::Absent,
                }),
            )
        }
        WorkloadQuery::Origins { from, end } => {
            let origins = index
                .into_iter()
                .flat_map(|index| state.workloads[index].get_faults().list_origins(from));
            let origins =
                origins.take_while(|(offset, _)| *offset < end).take(MAX_ORIGINS_PER_READ);
            (None, Ok(ShardResponse::Origins(origins.collect())))
        }
        WorkloadQuery::Inputs { from, limit } => (
            index.map(|workload| Query::Inputs { workload, from, limit }),
            Ok(ShardResponse::Inputs(InputBatch::default())),
        ),
        WorkloadQuery::Outputs { from, limit, .. } => (
            index.filter(|_| from < output_tail).map(|workload| Query::Outputs {
                workload,
                from,
                limit,
            }),
            Ok(ShardResponse::Outputs(OutputBatch::default())),
        ),
        WorkloadQuery::OutputsOfInputs { from, limit } => (
            index.map(|workload| Query::OutputsOfInputs { workload, from, limit }),
            Ok(ShardResponse::Outputs(OutputBatch::default())),
        ),
        WorkloadQuery::FaultInputs { from, limit } => (
            index.map(|workload| Query::FaultInputs { workload, from, limit }),
            Ok(ShardResponse::Inputs(InputBatch::default())),
        ),
        WorkloadQuery::FaultOutputs { from, limit } => (
            index.map(|workload| Query::FaultOutputs { workload, from, limit }),
            Ok(ShardResponse::Outputs(OutputBatch::default())),
        ),
        WorkloadQuery::OutputsOfInput { offset, timestamp, .. } => {
            state.history.check_receipt(offset, timestamp)?;
            // Trimmed outputs would look like an input that has none.
            check_time(state, workload, timestamp.min(state.time))?;
            let found = index.and_then(|index| state.get_workload(index));
            let offset =
                found.map_or(offset, |workload| workload.get_faults().find_last_copy(offset));
            let is_processed =
                found.is_some_and(|workload| offset < workload.position.next_input_offset);
            (
                index
                    .filter(|_| is_processed)
                    .map(|workload| Query::OutputsOfInput { workload, offset }),
                Ok(ShardResponse::NotProcessed),
            )
        }
        WorkloadQuery::OffsetAtTime { time } => {
            let time = time.unwrap_or(get_history_start(state, workload));
            check_time(state, workload, time)?;
            (
                index.map(|workload| Query::OffsetAtTime { workload, time }),
                Ok(ShardResponse::Offset(InputOffset(0))),
            )
        }
        WorkloadQuery::SnapshotAtOrBefore { offset } => (
            index.map(|workload| Query::SnapshotAtOrBefore { workload, offset }),
            Ok(ShardResponse::Snapshot(None)),
        ),
        WorkloadQuery::SnapshotAtOrAfter { offset } => (
            index.map(|workload| Query::SnapshotAtOrAfter { workload, offset }),
            Ok(ShardResponse::Snapshot(None)),
        ),
        WorkloadQuery::FirstUnexpired { log, from } => {
            let horizon_start = describer.get_horizon_start();
            let expiry = match (log, find_hold_start(state, workload)) {
                (LogKind::Inputs, Some(start)) => Expiry::InputsThrough(start.time),
                (LogKind::Outputs, Some(start)) => Expiry::OutputsBelow(start.sequence),
                (LogKind::Inputs, None) => Expiry::InputsThrough(horizon_start),
                (LogKind::Outputs, None) => {
                    let first = state.get_readable_outputs(store, horizon_start).first;
                    Expiry::OutputsBelow(first.max(state.output_times.get_expired_end()))
                }
            };
            (
                index.map(|workload| Query::FirstUnexpired { workload, from, expiry }),
                Ok(ShardResponse::UnexpiredOffset(from)),
            )
        }
        WorkloadQuery::Deltas { after, through } => (
            index.and_then(|workload| {
                let chain = state.get_workload(workload)?.snapshots.delta_chain.as_ref()?;
                Some(Query::Deltas { workload, after: chain.skip_distrusted(after), through })
            }),
            Ok(ShardResponse::Deltas(Default::default())),
        ),
        WorkloadQuery::Chunk { offset } => (
            index.map(|workload| Query::Chunk { workload, offset }),
            Err(Error::NotFound(format!("chunk {offset}"))),
        ),
    };
    store_query.map_or(empty_response.map(Answer::Response), |query| Ok(Answer::Query(query)))
}

/// Refuses a read whose time has left the horizon while its query was queued. The store would answer
/// as if the trimmed records had never existed.
pub fn check_queued_read(state: &ShardState, request: &ShardRequest) -> Result<(), Error> {
    match *request {
        ShardRequest::Read {
            query:
                WorkloadQuery::OutputsOfInput { timestamp: time, .. }
                | WorkloadQuery::OffsetAtTime { time: Some(time) },
            ref workload,
        } => check_time(state, workload, time.min(state.time)),
        _ => Ok(()),
    }
}

/// An agent, which names a workload by its index, needs no held history.
pub fn find_hold_start(state: &ShardState, workload: &WorkloadRef) -> Option<HistoryStart> {
    let WorkloadRef::Key { app, key } = workload else { return None };
    state.find_hold_start(*app, key)
}

fn get_history_start(state: &ShardState, workload: &WorkloadRef) -> Timestamp {
    match workload {
        WorkloadRef::Key { app, key } => state.get_history_start(*app, key),
        WorkloadRef::Index(_) => state.horizon_start,
    }
}

/// Every later input is stamped after `state.time`, so the inputs up to a valid time are final.
fn check_time(
    state: &ShardState,
    workload: &WorkloadRef,
    requested: Timestamp,
) -> Result<(), Error> {
    let (start, end) = (get_history_start(state, workload), state.time);
    if requested < start {
        Err(Error::BeforeHorizon { requested, start, end })
    } else if requested > end {
        Err(Error::InFuture { requested, start, end })
    } else {
        Ok(())
    }
}
