//! Looks up idempotency keys without appending.

use std::collections::VecDeque;

use tailfold_protocol::{
    Error,
    limits::MAX_KEY_QUERY_BATCH_BYTES,
    records::{KeyQueryBatch, KeyStatus},
    shard::{ShardRequest, ShardResponse},
};

use crate::{Client, error::describe_wrong_response};

/// A request takes no more queries from this size, so it has room for the longest keys.
const FULL_REQUEST_BYTES: usize = MAX_KEY_QUERY_BATCH_BYTES - 1024;

impl Client {
    /// Returns the status of each query's idempotency key, in order. It needs the permission to
    /// append. All requests are sent at once, so the caller bounds the size of `queries`.
    pub async fn find_keys(&self, queries: &KeyQueryBatch) -> Result<Vec<KeyStatus>, Error> {
        let layout = &self.shared.layout;
        let send_request =
            |shard, batch| (shard, self.request_shard(shard, ShardRequest::FindKeys(batch)));
        let mut batches = vec![KeyQueryBatch::default(); layout.shards.len()];
        let (mut query_shards, mut responses) = (Vec::new(), Vec::new());
        for query in queries.iter() {
            let query = query?;
            let shard = self.locate_shard(query.app, query.key);
            query_shards.push(shard);
            let batch = &mut batches[shard.0 as usize];
            batch.push(&query);
            if batch.get_size_bytes() >= FULL_REQUEST_BYTES {
                responses.push(send_request(shard, std::mem::take(batch)));
            }
        }
        let batches = layout.list_shards().zip(batches).filter(|(_, batch)| !batch.is_empty());
        responses.extend(batches.map(|(shard, batch)| send_request(shard, batch)));

        let mut statuses_by_shard = vec![VecDeque::new(); layout.shards.len()];
        for (shard, response) in responses {
            let statuses = expect_variant!(response.await?, ShardResponse::Keys)?;
            statuses_by_shard[shard.0 as usize].extend(statuses);
        }
        let statuses =
            query_shards.iter().map(|shard| statuses_by_shard[shard.0 as usize].pop_front());
        statuses.collect::<Option<_>>().ok_or_else(|| describe_wrong_response("number of statuses"))
    }
}
