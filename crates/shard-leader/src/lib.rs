//! The [`Service`] of a shard: the input logs, output logs, snapshots and deployments of one hash range.
//!
//! Every replica applies entries to its `ShardState`. While it leads, the modules of this crate read
//! that state, answer requests and emit commands. None of their state is stored or replicated.

mod accesses;
mod admission;
mod agent_commands;
mod answers;
mod attribution;
mod backlog_digests;
mod batch_waits;
mod branch_start;
mod calls;
mod configuration;
mod deletions;
mod gateway_heartbeats;
mod import_admission;
mod key_queries;
mod key_reader;
mod latency;
mod leader;
mod live_queries;
mod output_expiry;
mod proposals;
mod reads;
mod recovery_report;
mod relay;
mod restore_status;
mod scans;
mod status;
mod subscriptions;
mod tables;
mod tenant_reader;
mod timer_scheduler;
mod usage;
mod waits;

use std::sync::Arc;

use tailfold_dispatch::DispatchConfig;
use tailfold_flow_control::{ApplicationCharges, CHARGE_RESOLUTION_BYTES, Isolation};
use tailfold_protocol::{
    ConnectionId, GroupId, LogIndex, MonotonicTime, Timestamp,
    cluster::ClusterMap,
    history::HistoryOrigin,
    memory::MemoryCharge,
    message::{Message, Request},
    version::FormatVersion,
};
use tailfold_service::{Context, Requester, RestoreError, Service, Session};
use tailfold_shard_state::{ShardState, WorkloadTable, measure_entry};
use tailfold_storage::{GroupStore, StorageError};

use self::{leader::Leader, relay::Forwarder};

/// The [`Service`] of a shard.
pub struct Shard {
    state: ShardState,
    store: GroupStore,
    leader: Option<Leader>,
    forwarder: Forwarder,
    last_barrier_id: u64,
    dispatch_config: DispatchConfig,
    isolation: Arc<Isolation>,
    table_charges: ApplicationCharges,
    buffer_charges: ApplicationCharges,
    /// For what belongs to no application, such as the records that are not yet sealed.
    shared_charge: MemoryCharge,
    seed: u64,
}

impl Shard {
    /// `state` and `workloads` are from the checkpoint at which `store` was opened, if it has one.
    pub fn restore(
        mut store: GroupStore,
        state: Option<&[u8]>,
        workloads: WorkloadTable,
        dispatch_config: DispatchConfig,
        isolation: Arc<Isolation>,
        seed: u64,
    ) -> Result<Self, RestoreError> {
        store.set_retention_decoder(WorkloadTable::decode_retention);
        let state = state.map(|bytes| ShardState::decode_checkpoint(bytes, workloads));
        let state = match state.transpose() {
            Ok(state) => state.unwrap_or_default(),
            Err(cause) => return Err(RestoreError { store: store.into(), cause }),
        };
        state.share_table_floors(&mut store);
        Ok(Self {
            table_charges: isolation.tables.create_charges(),
            buffer_charges: isolation.buffers.create_charges(),
            shared_charge: isolation.memory.charge(0),
            isolation,
            state,
            store,
            leader: None,
            forwarder: Forwarder::default(),
            last_barrier_id: 0,
            dispatch_config,
            seed,
        })
    }
}

impl Service for Shard {
    fn apply_entry(
        &mut self,
        context: &mut Context<'_>,
        _index: LogIndex,
        data: &[u8],
    ) -> Result<(), StorageError> {
        let previous_input_count = self.state.counters.input_count;
        let result = match &mut self.leader {
            Some(leader) => leader.apply_entry(context, &mut self.state, &mut self.store, data),
            None => self.state.apply_entry(data, &mut self.store, &mut ()),
        };
        context
            .consensus
            .record_applied_inputs(self.state.counters.input_count - previous_input_count);
        context.consensus.record_committed_time(context.now.monotonic, self.state.time);
        if let Some(leader) = self.leader.take_if(|_| result.is_err()) {
            leader.close(context);
        }
        result
    }

    fn measure_entry(&self, data: &[u8]) -> usize {
        measure_entry(data)
    }

    fn into_store(self: Box<Self>) -> GroupStore {
        self.store.drop_in_background(self.state);
        self.store
    }

    fn get_store(&mut self) -> &mut GroupStore {
        &mut self.store
    }

    fn get_outage_duration(&self, now: MonotonicTime) -> std::time::Duration {
        self.leader
            .as_ref()
            .map(|leader| {
                leader
                    .dispatcher
                    .get_outage_duration(now)
                    .max(leader.configuration.get_outage_duration(now))
            })
            .unwrap_or_default()
    }

    fn get_backup_time(&self) -> Option<Timestamp> {
        (self.state.active_version >= FormatVersion::V2).then_some(self.state.time)
    }

    fn get_history_origin(&self) -> HistoryOrigin {
        self.state.history.origin
    }

    fn find_first_entry_time(&self, origin: Timestamp) -> Option<Timestamp> {
        self.state.history.find_time_gap(Timestamp(origin.0 + 1)).map(|gap| gap.end)
    }

    fn is_superseded(&self, map: &ClusterMap, group: GroupId, override_count: u32) -> bool {
        let history = &self.state.history;
        override_count == history.get_override_count()
            && map.recoveries.get(&group).copied() > history.get_rewind_time()
    }

    fn find_last_input_time(&self) -> Timestamp {
        let workloads = self.state.workloads.iter_from(Default::default());
        workloads.map(|(_, workload)| workload.bound_last_input_time()).max().unwrap_or_default()
    }

    fn list_epoch_times(&self) -> Vec<Timestamp> {
        self.state.history.list_epoch_times()
    }

    fn request_time_advance(&mut self) {
        self.leader.iter_mut().for_each(Leader::request_time_advance);
    }

    fn encode_state(&mut self) -> Vec<u8> {
        self.state.encode_checkpoint(&mut self.store)
    }

    fn handle_message(&mut self, context: &mut Context<'_>, session: Session, message: Message) {
        if let Some(leader) = &mut self.leader {
            leader.handle_message(context, &self.state, &mut self.store, session, message);
        } else if let Message::Request { id, request, .. } = message {
            let requester = Requester { connection: session.connection, id };
            let result = match request {
                Request::ForwardMessages(delivery) => {
                    self.forwarder.forward_delivery(context, session, requester, delivery)
                }
                _ => Err(context.build_not_leader_error()),
            };
            result.unwrap_or_else(|error| requester.send_error(context, error));
        } else if let Message::Response { id, result } = message {
            self.forwarder.handle_response(context, (session.connection, id), result);
        }
    }

    fn handle_disconnection(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        self.forwarder.handle_disconnection(context, connection);
        if let Some(leader) = &mut self.leader {
            leader.handle_disconnection(context, connection);
        }
    }

    fn handle_leadership_change(&mut self, context: &mut Context<'_>) {
        // No entry may have been applied since the state was restored from a checkpoint.
        context.consensus.record_committed_time(context.now.monotonic, self.state.time);
        if let Some(leader) = self.leader.take() {
            leader.close(context);
        }
        self.forwarder.close_connection(context);
        let term = context.consensus.get_leading_term();
        self.leader = term.map(|term| {
            Leader::new(
                context,
                &self.state,
                self.dispatch_config,
                &self.isolation,
                term,
                self.seed ^ term.0,
            )
        });
    }

    fn handle_read_barrier(&mut self, _context: &mut Context<'_>, barrier_id: u64) {
        if let Some(leader) = &mut self.leader {
            leader.handle_read_barrier(barrier_id);
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let Some(leader) = &mut self.leader else { return self.forwarder.poll(context) };
        leader.poll(context, &self.state, &mut self.store, &mut self.last_barrier_id)
    }

    fn get_step_deadline(&self) -> Option<MonotonicTime> {
        self.leader.as_ref()?.step_deadline
    }

    fn poll_background(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let (state, leader) = (&self.state, &self.leader);
        self.table_charges.update_total(state.get_table_bytes(), || state.list_table_sizes());
        let list_queued = || leader.iter().flat_map(Leader::list_queued_sizes);
        let queued_bytes: usize = list_queued().map(|(_, size_bytes)| size_bytes).sum();
        self.buffer_charges.update_total(state.get_buffer_bytes() + queued_bytes, || {
            state.list_buffer_sizes().chain(list_queued())
        });
        let shared_bytes = self.store.get_buffered_bytes()
            + state.channels.delivered.get_size_bytes()
            + leader.as_ref().map_or(0, Leader::get_size_bytes);
        if self.shared_charge.get_size_bytes().abs_diff(shared_bytes) >= CHARGE_RESOLUTION_BYTES {
            self.shared_charge.resize(shared_bytes);
        }
        self.leader.as_mut()?.poll_background(context, &self.state, &self.store)
    }
}
