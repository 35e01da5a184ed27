//! An agent's outstanding reads from one shard: histories, snapshot chunks, modules and tables.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tailfold_protocol::{
    AppId, ChunkOffset, ConnectionId, DeploymentId, Error, InputOffset, MonotonicTime, RequestId,
    WorkloadIndex,
    agent::AgentMessage,
    machine::Network,
    message::{Message, Request, Response},
    shard::{ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    shortest_first::ShortestFirstQueue,
    table::TableQuery,
};

use crate::{
    application_table::ApplicationTable, host::Host, port::Port, priority::Priority, scope::Catalog,
};

/// Bounds an application's concurrent restores of one priority in a shard.
const MAX_HISTORY_REQUESTS: usize = 64;
/// Bounds what one large state makes the following requests reserve, and so evict.
const MAX_RESERVED_BYTES: usize = 4 << 20;
/// An application's outstanding chunk requests in a shard, by [`Priority`].
const MAX_CHUNK_REQUESTS: [usize; 2] = [16, 4];
/// An application's outstanding reads of tables in a shard.
const MAX_TABLE_REQUESTS: usize = 2;
/// The answer size on the main connection. Longer histories continue on the bulk connection.
const FIRST_PAGE_BYTES: u32 = 128 << 10;
const BULK_PAGE_BYTES: u32 = 1 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The subject of a request on the bulk connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Module {
        app: AppId,
        deployment: DeploymentId,
    },
    /// The chunks with the least `rank` are requested first.
    Chunk {
        app: AppId,
        workload: WorkloadIndex,
        offset: ChunkOffset,
        priority: Priority,
        rank: u64,
    },
    /// The range of a blob is chosen when the request is sent.
    Table {
        app: AppId,
        query: TableQuery,
    },
}

impl Resource {
    fn find_chunk_queue(&self) -> Option<(Priority, AppId)> {
        let Self::Chunk { app, priority, .. } = *self else { return None };
        Some((priority, app))
    }

    fn is_chunk_of(&self, index: WorkloadIndex) -> bool {
        matches!(self, Self::Chunk { workload, .. } if *workload == index)
    }
}

pub struct RestoreRequest {
    app: AppId,
    priority: Priority,
    connection: ConnectionId,
    sent_at: MonotonicTime,
    pub from: Option<InputOffset>,
    /// The memory that is accounted for the snapshot in the answer.
    pub reserved_bytes: usize,
}

#[derive(Default)]
pub struct Fetcher {
    histories: BTreeMap<WorkloadIndex, RestoreRequest>,
    /// By [`Priority`].
    history_counts: ApplicationTable<[usize; 2]>,
    /// The memory of each application's last restore, which its next one probably needs too.
    restore_sizes: ApplicationTable<usize>,
    /// The chunks that are not yet requested.
    queued: BTreeMap<(Priority, AppId), ShortestFirstQueue<Resource>>,
    /// The modules that the shard needs, and of which it has no request outstanding.
    needed_modules: BTreeSet<(AppId, DeploymentId)>,
    needed_tables: BTreeSet<(AppId, TableQuery)>,
    sent: BTreeMap<RequestId, (Resource, MonotonicTime)>,
    last_request_id: RequestId,
    /// What the bulk connection had received at the last poll, and when that count last changed.
    progress: (u64, MonotonicTime),
}

impl Fetcher {
    pub fn is_reading_history(&self, workload: WorkloadIndex) -> bool {
        self.histories.contains_key(&workload)
    }

    pub fn record_restore_size(&mut self, app: AppId, size_bytes: usize) {
        *self.restore_sizes.get_mut(app) = size_bytes.min(MAX_RESERVED_BYTES);
    }

    pub fn get_reserved_bytes(&self, workload: WorkloadIndex) -> usize {
        self.histories.get(&workload).map_or(0, |request| request.reserved_bytes)
    }

    pub fn has_capacity(&self, app: AppId, priority: Priority) -> bool {
        self.history_counts.get(app)[priority as usize] < MAX_HISTORY_REQUESTS
    }

    pub fn request_history(
        &mut self,
        now: MonotonicTime,
        (port, network): (&mut Port, &mut dyn Network),
        (app, workload, priority): (AppId, WorkloadIndex, Priority),
        (from, end): (Option<InputOffset>, InputOffset),
        accepts_deltas: bool,
    ) {
        let is_long = from.is_some_and(|from| end.0 - from.0 > u64::from(FIRST_PAGE_BYTES) / 128);
        let (connection, limit_bytes) =
            match is_long.then(|| port.open_bulk(now, network)).flatten() {
                Some(bulk) => (bulk, BULK_PAGE_BYTES),
                None => (port.main, FIRST_PAGE_BYTES),
            };
        self.history_counts.get_mut(app)[priority as usize] += 1;
        let reserved_bytes = if from.is_none() { self.restore_sizes.get(app) } else { 0 };
        self.histories.insert(
            workload,
            RestoreRequest { app, priority, connection, sent_at: now, from, reserved_bytes },
        );
        let is_bulk = priority == Priority::Bulk;
        let request = AgentMessage::HistoryRequest {
            workload,
            from,
            end,
            limit_bytes,
            is_bulk,
            accepts_deltas,
        };
        port.send_message(network, connection, request);
    }

    /// Returns the request that a history on `connection` answers.
    pub fn take_restore_request(
        &mut self,
        connection: ConnectionId,
        workload: WorkloadIndex,
    ) -> Option<RestoreRequest> {
        self.histories.get(&workload).filter(|request| request.connection == connection)?;
        self.histories.remove(&workload).inspect(|request| {
            self.history_counts.get_mut(request.app)[request.priority as usize] -= 1
        })
    }

    pub fn request_resource(&mut self, resource: Resource) {
        match resource {
            Resource::Chunk { app, priority, rank, .. } => {
                self.queued.entry((priority, app)).or_default().push(rank, resource)
            }
            Resource::Module { .. } | Resource::Table { .. }
                if self.sent.values().any(|(sent, _)| *sent == resource) => {}
            Resource::Module { app, deployment } => {
                self.needed_modules.insert((app, deployment));
            }
            Resource::Table { app, query } => {
                self.needed_tables.insert((app, query));
            }
        }
    }

    pub fn is_reading_tables(&self) -> bool {
        !self.needed_tables.is_empty()
            || self.sent.values().any(|(sent, _)| matches!(sent, Resource::Table { .. }))
    }

    /// Returns the subject and the time of request `id`, if it reads a table.
    pub fn take_table_request(
        &mut self,
        id: RequestId,
    ) -> Option<((AppId, TableQuery), MonotonicTime)> {
        let &(Resource::Table { app, query }, sent_at) = self.sent.get(&id)? else { return None };
        self.sent.remove(&id);
        Some(((app, query), sent_at))
    }

    /// Removes the workload's queued requests of `priority`, and returns them.
    pub fn cancel_chunks(
        &mut self,
        app: AppId,
        index: WorkloadIndex,
        priority: Priority,
    ) -> Vec<Resource> {
        let queue = self.queued.get_mut(&(priority, app));
        let cancelled = queue.map(|queue| queue.extract_items(|queued| queued.is_chunk_of(index)));
        cancelled.into_iter().flatten().map(|(_, resource)| resource).collect()
    }

    /// Makes the workload's queued requests live. The leader does that for those that it has received.
    pub fn promote_chunks(&mut self, app: AppId, index: WorkloadIndex) {
        for mut resource in self.cancel_chunks(app, index, Priority::Bulk) {
            if let Resource::Chunk { priority, .. } = &mut resource {
                *priority = Priority::Live;
            }
            self.request_resource(resource);
        }
    }

    /// Returns the resource of request `id` and its content. Returns `None` for a range of a module that
    /// is not its last, and queues the request of the next one.
    pub fn handle_response(
        &mut self,
        now: MonotonicTime,
        (host, catalog): (&mut Host, &Catalog),
        id: RequestId,
        result: Result<Response, Error>,
    ) -> Option<(Resource, Result<Bytes, Error>)> {
        let (resource, sent_at) = self.sent.remove(&id)?;
        let content = result.and_then(|response| match (response, resource) {
            (Response::Shard(ShardResponse::Bytes(content)), _) => Ok(Some(content)),
            (
                Response::Shard(ShardResponse::ModuleRange(range)),
                Resource::Module { app, deployment },
            ) => {
                let Some((_, key)) = catalog.get(&(app, deployment)) else { return Ok(None) };
                self.request_resource(resource);
                host.module_downloads.add_range(key, &range, now.duration_since(sent_at))
            }
            _ => Err(Error::InvalidRequest("expected a response with bytes".into())),
        });
        Some((resource, content.transpose()?))
    }

    pub fn send_requests(
        &mut self,
        now: MonotonicTime,
        (host, catalog): (&mut Host, &Catalog),
        port: &mut Port,
        network: &mut dyn Network,
    ) {
        let received_bytes = port.bulk.map_or(0, |bulk| network.get_received_bytes(bulk));
        if received_bytes != self.progress.0 {
            self.progress = (received_bytes, now);
        }
        let Self { queued, needed_modules, needed_tables, sent, last_request_id, .. } = self;
        let mut send_request = |sent: &mut BTreeMap<_, _>,
                                network: &mut dyn Network,
                                (connection, group),
                                resource,
                                request| {
            *last_request_id = *last_request_id + 1;
            let (id, request) = (*last_request_id, Request::Shard(request));
            sent.insert(id, (resource, now));
            network.send(connection, &Message::Request { id, group, request });
        };
        needed_modules.retain(|&(app, deployment)| {
            let key = catalog.get(&(app, deployment)).map(|(_, key)| *key);
            let Some(key) = key.filter(|key| !host.has_module(key)) else { return false };
            let Some(connection) = port.open_bulk(now, network) else { return true };
            let range = host.module_downloads.claim_range(now, key, port.shard);
            if range.is_some() {
                let request = ShardRequest::GetModule { app, deployment, range };
                send_request(
                    sent,
                    network,
                    (connection, port.shard),
                    Resource::Module { app, deployment },
                    request,
                );
            }
            range.is_none()
        });
        needed_tables.retain(|&(app, query)| {
            let is_own = |(sent, _): &&(Resource, _)| matches!(sent, Resource::Table { app: other, .. } if *other == app);
            if sent.values().filter(is_own).count() >= MAX_TABLE_REQUESTS {
                return true;
            } else if !host.tables.is_needed(app, query) {
                return false;
            }
            let Some(connection) = port.open_bulk(now, network) else { return true };
            let Some(claimed) = host.tables.claim_query(now, (port.shard, app), query) else { return true };
            let request = ShardRequest::ReadTables { app, query: claimed };
            send_request(sent, network, (connection, port.shard), Resource::Table { app, query }, request);
            false
        });
        for (&key @ (priority, _), queue) in queued {
            let is_same_queue = |(sent, _): &&(Resource, _)| sent.find_chunk_queue() == Some(key);
            while !queue.is_empty()
                && sent.values().filter(is_same_queue).count()
                    < MAX_CHUNK_REQUESTS[priority as usize]
                && let Some(connection) = port.open_bulk(now, network)
                && let Some(resource @ Resource::Chunk { workload, offset, .. }) = queue.pop()
            {
                let (workload, query) =
                    (WorkloadRef::Index(workload), WorkloadQuery::Chunk { offset });
                send_request(
                    sent,
                    network,
                    (connection, port.shard),
                    resource,
                    ShardRequest::Read { workload, query },
                );
            }
        }
        self.queued.retain(|_, queue| !queue.is_empty());
    }

    /// Returns whether a request on `bulk` has timed out, while that connection received nothing.
    pub fn has_timed_out(&self, now: MonotonicTime, bulk: ConnectionId) -> bool {
        let histories = self.histories.values().filter(|request| request.connection == bulk);
        let mut send_times =
            histories.map(|request| request.sent_at).chain(self.sent.values().map(|sent| sent.1));
        send_times.any(|sent_at| sent_at.max(self.progress.1) + REQUEST_TIMEOUT <= now)
    }

    /// Queues the resources again after the bulk connection closed, and returns the workloads
    /// whose history requests are lost. Requests on `surviving` remain.
    pub fn reset_requests(&mut self, surviving: Option<ConnectionId>) -> Vec<WorkloadIndex> {
        for (resource, _) in std::mem::take(&mut self.sent).into_values() {
            self.request_resource(resource);
        }
        let lost =
            self.histories.extract_if(.., |_, request| Some(request.connection) != surviving);
        let lost = lost.inspect(|(_, request)| {
            self.history_counts.get_mut(request.app)[request.priority as usize] -= 1
        });
        lost.map(|(workload, _)| workload).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.histories.is_empty()
            && self.queued.is_empty()
            && self.needed_modules.is_empty()
            && self.needed_tables.is_empty()
            && self.sent.is_empty()
    }
}
