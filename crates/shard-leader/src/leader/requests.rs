//! Routes each client request to the part of a leader that serves it.

use tailfold_dispatch::ChunkRequest;
use tailfold_protocol::{
    Error, Role,
    fault::FaultRange,
    kafka::{KafkaCommand, KafkaResponse},
    live_query::MAX_ARGUMENT_BYTES,
    message::Request,
    shard::{ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    version::FormatVersion,
};
use tailfold_service::{Context, Requester, Session};
use tailfold_shard_state::{Command, ShardState};
use tailfold_storage::{GroupStore, Query};

use super::Leader;
use crate::{
    accesses::{describe_target, list_accesses},
    admission::{check_group_growth, check_request},
    answers::{Answer, select_answer},
    attribution::attribute_request,
    reads::PendingRead,
};

impl Leader {
    pub(super) fn accept_request(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        session: Session,
        requester: Requester,
        request: Request,
    ) -> Result<(), Error> {
        let mut request = match request {
            Request::Shard(request) => request,
            Request::AccessLog(request) => {
                return self.accept_access_request(context, state, (session, requester), request);
            }
            Request::ForwardMessages(delivery) => ShardRequest::DeliverMessages(delivery),
            _ => return Err(Error::InvalidRequest(format!("group {} is a shard", context.group))),
        };
        let admission = check_request(context, state, &session, &request);
        // The retry of a saved batch needs no space, because its result is in the applied state.
        if let (Err(Error::DiskFull { .. }), ShardRequest::Append(append)) = (&admission, &request)
            && let Ok(Some(result)) = state.producers.check_sequence(append)
        {
            requester.send_shard_result(context, Ok(ShardResponse::Appended(result.clone())));
            return Ok(());
        }
        let map = context.cluster_map;
        admission.inspect_err(|error| {
            self.accesses.record_refusal(map, &session, error, || describe_target(map, &request))
        })?;
        if let Some(batch) =
            self.count_accesses(context, state, list_accesses(map, &session, &request))
        {
            // The commit is also the read's barrier.
            let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
            self.proposals.push_command(Command::RecordAccesses(batch));
            self.proposals.push_time_barrier(read);
            return Ok(());
        }
        attribute_request(map, state, &session, &mut request)?;
        let origin = (Some(requester), session.token_hash);
        let mut push_inputs = |command| self.proposals.push_inputs(context, state, command, origin);
        match request {
            ShardRequest::OpenProducer => push_inputs(Command::OpenProducer)?,
            ShardRequest::OpenPortableProducer { secret } => {
                push_inputs(Command::OpenPortableProducer { secret })?
            }
            ShardRequest::Append(append) => push_inputs(Command::Append(append))?,
            ShardRequest::KafkaCommand(command) => match *command {
                part @ KafkaCommand::AppendPart(_) => push_inputs(Command::Kafka(part))?,
                other => {
                    check_group_growth(&self.isolation, state, &other)?;
                    self.proposals.push_kafka_command(other, requester)
                }
            },
            ShardRequest::Redrive(redrive) => push_inputs(Command::Redrive(redrive))?,
            ShardRequest::Import(import) => push_inputs(Command::Import(import))?,
            ShardRequest::DeliverMessages(delivery) => {
                push_inputs(Command::DeliverMessages(delivery))?
            }
            ShardRequest::AddCredit { subscription: id, credit_bytes } => {
                self.subscriptions.add_credit(
                    context,
                    state,
                    Requester { id, ..requester },
                    credit_bytes,
                );
            }
            ShardRequest::Unsubscribe { subscription: id } => {
                self.cancelled_requests.insert(Requester { id, ..requester });
                self.subscriptions.remove_subscriptions(&[Requester { id, ..requester }]);
            }
            ShardRequest::ReportWait(wait) => {
                self.batch_waits.record_report(context.now.monotonic, session.peer, wait);
                requester.send_shard_result(context, Ok(ShardResponse::Bytes(Default::default())));
            }
            ShardRequest::ExchangeHeartbeat(heartbeat) => {
                let (now, sender) = (context.now.monotonic, session.peer);
                let others = self.gateway_heartbeats.exchange_heartbeat(now, sender, heartbeat);
                let response = ShardResponse::Kafka(Box::new(KafkaResponse::Heartbeats(others)));
                requester.send_shard_result(context, Ok(response));
            }
            ShardRequest::ListHeartbeats => {
                let all = self.gateway_heartbeats.list_heartbeats(context.now.monotonic);
                let response = ShardResponse::Kafka(Box::new(KafkaResponse::Heartbeats(all)));
                requester.send_shard_result(context, Ok(response));
            }
            ShardRequest::RecordPrefix { ref prefix, file_hash, extension } => {
                let extension = extension.filter(|_| state.active_version >= FormatVersion::V5);
                let command =
                    Command::RecordPrefix { prefix: prefix.clone(), file_hash, extension };
                let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
                self.proposals.push_command(command);
                self.proposals.push_time_barrier(read);
            }
            // An idle shard's keys expire only with its next entry.
            ShardRequest::FindPrefix(_) if context.consensus.find_exhausted_wal().is_none() => {
                let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
                self.proposals.push_time_barrier(read);
            }
            ShardRequest::DeleteWorkload { app, ref key, map_version } => {
                let command = Command::DeleteWorkload { app, key: key.clone(), map_version };
                let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
                self.proposals.push_command(command);
                self.proposals.push_time_barrier(read);
            }
            ShardRequest::BeginEpoch => {
                let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
                let override_count = context.consensus.get_override_count();
                self.proposals.push_command(Command::BeginEpoch { override_count });
                self.proposals.push_time_barrier(read);
            }
            ShardRequest::Read {
                workload: WorkloadRef::Index(workload),
                query: WorkloadQuery::Chunk { offset },
            } if session.peer.role == Role::Agent => {
                let request = ChunkRequest { requester, agent: session.peer, workload, offset };
                self.dispatcher.request_chunk(state, request)?
            }
            // The inputs up to such a time are final, so the read needs no commit.
            ShardRequest::Read {
                query: WorkloadQuery::OffsetAtTime { time: Some(time) }, ..
            } if (self.create_describer(context, state).get_horizon_start()..=state.time)
                .contains(&time) =>
            {
                self.reads.wait_for_barrier(PendingRead::new(requester, session, request))?;
            }
            // Reads must not use up the WAL's reserve, which elections and operators' changes need.
            ShardRequest::Read { query: WorkloadQuery::OffsetAtTime { time }, .. }
                if let Some(node) = context.consensus.find_exhausted_wal() =>
            {
                if time > Some(state.time) {
                    return Err(Error::DiskFull { node });
                }
                self.reads.wait_for_barrier(PendingRead::new(requester, session, request))?;
            }
            // The commit is the read's barrier, and it also moves the shard time and the horizon.
            ShardRequest::Read { query: WorkloadQuery::OffsetAtTime { .. }, .. } => {
                let read = self.reads.admit_read(PendingRead::new(requester, session, request))?;
                self.proposals.push_time_barrier(read);
            }
            ShardRequest::Read {
                workload: WorkloadRef::Key { app, ref key },
                query: WorkloadQuery::OutputsOfInput { offset, wait, .. },
            } => {
                let index = state.find_workload(app, key);
                let read = PendingRead::new(requester, session, request);
                let Some(index) = index else {
                    self.reads.push_ready(read);
                    return Ok(());
                };
                let workload = &state.workloads[index];
                let offset = workload.get_faults().find_last_copy(offset);
                if workload.position.next_input_offset <= offset {
                    self.calls.add_call(context.now.monotonic, (app, index, offset), wait, read)?;
                } else if FaultRange::contains_offset(workload.get_faults().list_open(), offset) {
                    // A later leader can have redriven the input.
                    self.reads.wait_for_barrier(read)?;
                } else {
                    self.reads.push_ready(read);
                }
            }
            ShardRequest::Read {
                workload: WorkloadRef::Key { app, ref key },
                query: WorkloadQuery::LiveState { ref argument },
            } if argument.len() <= MAX_ARGUMENT_BYTES => {
                let workload =
                    state.find_workload(app, key).map(|index| (index, &state.workloads[index]));
                let min_offset = workload.map(|(_, workload)| workload.input_tail);
                if let Some((workload, min_offset)) = workload.zip(min_offset) {
                    self.live_queries.add_request(
                        context,
                        None,
                        workload,
                        min_offset,
                        argument.clone(),
                    )?;
                }
                let mut read = PendingRead::new(requester, session, request);
                read.min_offset = min_offset;
                self.reads.wait_for_barrier(read)?;
            }
            _ => self.reads.wait_for_barrier(PendingRead::new(requester, session, request))?,
        }
        Ok(())
    }

    pub(super) fn answer_read(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        read: PendingRead,
    ) -> Result<(), Error> {
        // The read can have waited beyond its token's lifetime.
        read.session.find_valid_grant(context.cluster_map, state.time)?;
        if let ShardRequest::ReportThrottles(throttles) = &read.request {
            for throttle in throttles {
                self.dispatcher.throttles.record_throttle(context.now.monotonic, throttle.clone());
            }
        }
        if let ShardRequest::GetStatus = read.request {
            self.summary_scanner.start_pass(context.now.monotonic, state);
            if self.summary_scanner.defer_request(read.requester) {
                return Ok(());
            }
        }
        if let ShardRequest::GetModule { app, deployment, range } = read.request
            && read.session.peer.role == Role::Agent
            && let Some(digest) = self.configuration.find_staged_module(app, deployment)
        {
            self.reads.queue_query(read, Query::Blob { digest, range });
            return Ok(());
        }
        let answer = match read.request {
            ShardRequest::ReadTables { app, query } => {
                let time = context.consensus.get_majority_time(context.now).unwrap_or(state.time);
                self.tables.select_answer(state, time, (app, query))?
            }
            _ => select_answer(&self.create_describer(context, state), store, &read)?,
        };
        match answer {
            Answer::Response(response) => read.requester.send_shard_result(context, Ok(response)),
            Answer::Query(query) => self.reads.queue_query(read, query),
            Answer::FindKeys(queries) => self.key_queries.add_request(read, queries),
            Answer::ListWorkloads(selection) => self.listings.add_request(read, selection),
            Answer::WaitForOutput(condition, wait) => {
                self.reads.wait_for_output(context.now.monotonic, condition, wait, read);
            }
            Answer::LiveQuery(index, argument) => {
                let workload = state.get_workload(index).expect("select_answer found the workload");
                self.live_queries.add_request(
                    context,
                    Some(read.requester),
                    (index, workload),
                    read.min_offset.unwrap_or(workload.input_tail),
                    argument,
                )?;
            }
            Answer::Subscribe { scope, key_prefix, from, credit_bytes } => {
                self.subscriptions.add_subscription(
                    context,
                    state,
                    &read,
                    (scope, key_prefix),
                    from,
                    credit_bytes,
                )?;
            }
        }
        Ok(())
    }
}
