//! Looks up idempotency keys without appending.

use std::collections::VecDeque;

use tailfold_protocol::{
    Error,
    idempotency_prefix::{PrefixExtension, PrefixRef, PrefixStatus},
    limits::MAX_KEY_QUERY_BATCH_BYTES,
    records::{KeyQueryBatch, KeyStatus},
    shard::{ShardRequest, ShardResponse},
};

use crate::{Client, error::describe_wrong_response};

/// A request takes no more queries from this size, so it has room for the longest keys.
const FULL_REQUEST_BYTES: usize = MAX_KEY_QUERY_BATCH_BYTES - 1024;

impl Client {
    /// Returns what the cluster remembers of a prefix usage's earlier runs, after advancing the time of
    /// its shard. It needs the permission to append.
    pub async fn find_prefix(&self, usage: &PrefixRef) -> Result<PrefixStatus, Error> {
        self.request_prefix(usage, ShardRequest::FindPrefix(usage.clone())).await
    }

    /// Records that the prefix usage has the records of `file_hash`, and returns its status afterward. From
    /// format version 5, this has no effect if `extension` expects another hash, or if the shard is at
    /// its limit of prefix usages.
    pub async fn extend_prefix(
        &self,
        usage: &PrefixRef,
        file_hash: u64,
        extension: PrefixExtension,
    ) -> Result<PrefixStatus, Error> {
        let (file_hash, extension) = (Some(file_hash), Some(extension));
        let request = ShardRequest::RecordPrefix { prefix: usage.clone(), file_hash, extension };
        self.request_prefix(usage, request).await
    }

    async fn request_prefix(
        &self,
        usage: &PrefixRef,
        request: ShardRequest,
    ) -> Result<PrefixStatus, Error> {
        let response = self.request_shard(self.locate_shard(usage.app, &usage.key), request);
        expect_variant!(response.await?, ShardResponse::Prefix)
    }

    /// Returns the status of each query's idempotency key, in order. It needs the permission to
    /// append.
    pub async fn find_keys(&self, queries: &KeyQueryBatch) -> Result<Vec<KeyStatus>, Error> {
        let layout = &self.shared.layout;
        let mut batches_by_shard = vec![VecDeque::<KeyQueryBatch>::new(); layout.shards.len()];
        let mut query_shards = Vec::new();
        for query in queries.iter() {
            let query = query?;
            let shard = self.locate_shard(query.app, query.key);
            query_shards.push(shard);
            let batches = &mut batches_by_shard[shard.0 as usize];
            if batches.back().is_none_or(|batch| batch.get_size_bytes() >= FULL_REQUEST_BYTES) {
                batches.push_back(KeyQueryBatch::default());
            }
            batches.back_mut().expect("there is an open batch").push(&query);
        }

        // A shard serves one of these requests at a time, so further ones could time out in its queue.
        let mut statuses_by_shard = vec![VecDeque::new(); layout.shards.len()];
        while batches_by_shard.iter().any(|batches| !batches.is_empty()) {
            let responses =
                layout.list_shards().zip(&mut batches_by_shard).filter_map(|(shard, batches)| {
                    Some((
                        shard,
                        self.request_shard(shard, ShardRequest::FindKeys(batches.pop_front()?)),
                    ))
                });
            for (shard, response) in responses.collect::<Vec<_>>() {
                let statuses = expect_variant!(response.await?, ShardResponse::Keys)?;
                statuses_by_shard[shard.0 as usize].extend(statuses);
            }
        }
        let statuses =
            query_shards.iter().map(|shard| statuses_by_shard[shard.0 as usize].pop_front());
        statuses.collect::<Option<_>>().ok_or_else(|| describe_wrong_response("number of statuses"))
    }
}
