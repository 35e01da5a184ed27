//! An agent's outstanding reads from one shard: histories, snapshot chunks and modules.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    AppId, ChunkOffset, ConnectionId, DeploymentId, InputOffset, MonotonicTime, RequestId,
    WorkloadIndex,
    agent::AgentMessage,
    machine::Network,
    message::{Message, Request},
    shard::{ShardRequest, WorkloadQuery, WorkloadRef},
};

use crate::port::Port;

/// Bounds the concurrent restores in a shard.
const MAX_HISTORY_REQUESTS: usize = 64;
const MAX_CHUNK_REQUESTS: usize = 16;
/// The answer size on the main connection. Longer histories continue on the bulk connection.
const FIRST_PAGE_BYTES: u32 = 128 << 10;
const BULK_PAGE_BYTES: u32 = 1 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The subject of a request on the bulk connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Module { app: AppId, deployment: DeploymentId },
    Chunk { workload: WorkloadIndex, offset: ChunkOffset },
}

pub struct HistoryRequest {
    connection: ConnectionId,
    sent_at: MonotonicTime,
    pub from: Option<InputOffset>,
}

#[derive(Default)]
pub struct Fetcher {
    histories: BTreeMap<WorkloadIndex, HistoryRequest>,
    /// Not yet sent. Modules precede chunks.
    queued: VecDeque<Resource>,
    sent: BTreeMap<RequestId, (Resource, MonotonicTime)>,
    last_request_id: RequestId,
}

impl Fetcher {
    pub fn is_reading_history(&self, workload: WorkloadIndex) -> bool {
        self.histories.contains_key(&workload)
    }

    /// Standbys use half of the capacity, so that a takeover never waits behind them.
    pub fn has_capacity(&self, is_owner: bool) -> bool {
        self.histories.len()
            < if is_owner { MAX_HISTORY_REQUESTS } else { MAX_HISTORY_REQUESTS / 2 }
    }

    pub fn request_history(
        &mut self,
        now: MonotonicTime,
        (port, network): (&mut Port, &mut dyn Network),
        workload: WorkloadIndex,
        (from, end): (Option<InputOffset>, InputOffset),
    ) {
        let is_long = from.is_some_and(|from| end.0 - from.0 > u64::from(FIRST_PAGE_BYTES) / 128);
        let (connection, limit_bytes) =
            match is_long.then(|| port.open_bulk(now, network)).flatten() {
                Some(bulk) => (bulk, BULK_PAGE_BYTES),
                None => (port.main, FIRST_PAGE_BYTES),
            };
        self.histories.insert(workload, HistoryRequest { connection, sent_at: now, from });
        let request = AgentMessage::HistoryRequest { workload, from, end, limit_bytes };
        port.send_message(network, connection, request);
    }

    /// Returns the request that a history on `connection` answers.
    pub fn take_history_request(
        &mut self,
        connection: ConnectionId,
        workload: WorkloadIndex,
    ) -> Option<HistoryRequest> {
        self.histories.get(&workload).filter(|request| request.connection == connection)?;
        self.histories.remove(&workload)
    }

    pub fn request_resource(&mut self, resource: Resource) {
        if let Resource::Chunk { .. } = resource {
            self.queued.push_back(resource);
        } else if !self.queued.contains(&resource)
            && !self.sent.values().any(|(sent, _)| *sent == resource)
        {
            self.queued.push_front(resource);
        }
    }

    pub fn cancel_chunks(&mut self, index: WorkloadIndex) {
        self.queued.retain(
            |queued| !matches!(queued, Resource::Chunk { workload, .. } if *workload == index),
        );
    }

    pub fn take_resource(&mut self, id: RequestId) -> Option<Resource> {
        self.sent.remove(&id).map(|(resource, _)| resource)
    }

    pub fn send_requests(
        &mut self,
        now: MonotonicTime,
        port: &mut Port,
        network: &mut dyn Network,
    ) {
        while !self.queued.is_empty()
            && self.sent.len() < MAX_CHUNK_REQUESTS
            && let Some(connection) = port.open_bulk(now, network)
            && let Some(resource) = self.queued.pop_front()
        {
            let request = match resource {
                Resource::Module { app, deployment } => ShardRequest::GetModule { app, deployment },
                Resource::Chunk { workload, offset } => ShardRequest::Read {
                    workload: WorkloadRef::Index(workload),
                    query: WorkloadQuery::Chunk { offset },
                },
            };
            self.last_request_id = self.last_request_id + 1;
            let (id, request) = (self.last_request_id, Request::Shard(request));
            self.sent.insert(id, (resource, now));
            network.send(connection, &Message::Request { id, group: port.shard, request });
        }
    }

    /// Returns whether a request on `bulk` has timed out.
    pub fn has_timed_out(&self, now: MonotonicTime, bulk: ConnectionId) -> bool {
        let histories = self.histories.values().filter(|request| request.connection == bulk);
        let mut send_times =
            histories.map(|request| request.sent_at).chain(self.sent.values().map(|sent| sent.1));
        send_times.any(|sent_at| sent_at + REQUEST_TIMEOUT <= now)
    }

    /// Queues the resources again after the bulk connection closed, and returns the workloads
    /// whose history requests are lost. Requests on `surviving` remain.
    pub fn reset_requests(&mut self, surviving: Option<ConnectionId>) -> Vec<WorkloadIndex> {
        for (resource, _) in std::mem::take(&mut self.sent).into_values().rev() {
            self.queued.push_front(resource);
        }
        let lost =
            self.histories.extract_if(.., |_, request| Some(request.connection) != surviving);
        lost.map(|(workload, _)| workload).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.histories.is_empty() && self.queued.is_empty() && self.sent.is_empty()
    }
}
