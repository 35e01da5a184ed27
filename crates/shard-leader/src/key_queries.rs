//! Answers requests for the status of idempotency keys.

use std::collections::BTreeMap;

use tailfold_flow_control::{FairQueue, Shares, Tenant, WorkClass, WorkSize};
use tailfold_protocol::{
    ConnectionId, MonotonicTime,
    records::{KeyQueryBatch, KeyStatus},
    shard::ShardResponse,
};
use tailfold_service::{Context, Requester};
use tailfold_shard_state::{KeyLookup, ShardState};
use tailfold_storage::GroupStore;

use crate::{key_reader::KeyReader, reads::PendingRead};

/// A used key costs the read of a page that is about this many times larger than its query.
const READ_AMPLIFICATION: usize = 32;

struct KeyRequest {
    read: PendingRead,
    queries: KeyQueryBatch,
    lookup: KeyLookup,
}

/// Runs one request of each tenant at a time, and starts one in each poll.
#[derive(Default)]
pub struct KeyQueries {
    queue: FairQueue<KeyRequest>,
    running: BTreeMap<Tenant, KeyRequest>,
    reader: KeyReader<Tenant>,
}

impl KeyQueries {
    pub fn add_request(&mut self, read: PendingRead, queries: KeyQueryBatch) {
        let size = WorkSize::from_read(queries.get_size_bytes() * READ_AMPLIFICATION);
        let tenant = read.get_tenant(WorkClass::Queries);
        self.queue.push(tenant, KeyRequest { read, queries, lookup: KeyLookup::default() }, size);
    }

    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        shares: &Shares,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        while let Some((tenant, result)) = self.reader.take_result() {
            let mut request = self.running.remove(&tenant).expect("a search has its request");
            match result {
                Ok(found) => {
                    request.lookup.found.extend(found);
                    self.continue_request(context, state, store, tenant, request);
                }
                Err(error) => request.read.requester.send_error(context, error.into()),
            }
        }
        let is_admitted = |tenant, _: &_| !self.running.contains_key(&tenant);
        if let Some((tenant, request, _)) = self.queue.pop(now, shares, is_admitted) {
            self.continue_request(context, state, store, tenant, request);
        }
        self.queue.find_ready_time(now, shares, |tenant, _| !self.running.contains_key(&tenant))
    }

    fn continue_request(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        tenant: Tenant,
        mut request: KeyRequest,
    ) {
        let list_queries =
            || request.queries.iter().map(|query| query.expect("the leader validated it"));
        let keys = list_queries().map(|query| (query.app, query.key, query.idempotency_key));
        if let Some(search) = request.lookup.search_memory(state, store, keys) {
            self.running.insert(tenant, request);
            return self.reader.start_search(&**context.executor, search, tenant);
        }
        let statuses = (0..).zip(list_queries()).map(|(index, query)| {
            match request.lookup.found.get(&index) {
                Some(record) if record.timestamp >= state.key_expiry => KeyStatus::Used {
                    offset: record.offset,
                    timestamp: record.timestamp,
                    has_same_payload: record.payload_hash == query.payload_hash,
                },
                _ => KeyStatus::Unused { shard_time: state.time },
            }
        });
        request
            .read
            .requester
            .send_shard_result(context, Ok(ShardResponse::Keys(statuses.collect())));
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        self.queue.retain(|request| request.read.requester.connection != connection);
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.queue
            .into_items()
            .chain(self.running.into_values())
            .map(|request| request.read.requester)
    }
}
