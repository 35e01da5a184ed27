//! Divides a gateway's memory and connections among tokens, and reports who is throttled.

use std::{sync::Arc, time::Duration};

use tailfold_audit::fair_limit::{FairLimit, FairLimitConfig, ThrottleSet};
use tailfold_client::Client;
use tailfold_protocol::{
    GroupId, NodeId,
    memory::MemoryBudget,
    shard::ShardRequest,
    throttle::{Throttle, ThrottledResource},
};

use crate::request_limit::RequestLimit;

/// A body is copied up to three times on its way to the shards.
const BODY_PERCENT: usize = 8;
const SUBSCRIPTION_PERCENT: usize = 10;
const REPLAY_PERCENT: usize = 40;
const KAFKA_PERCENT: usize = 25;
/// Larger buffers would only lengthen the queues.
const MAX_BODY_BYTES: usize = 512 << 20;
const MAX_SUBSCRIPTION_BYTES: usize = 1 << 30;
const MAX_WAITING_BODY_COUNT: usize = 1024;
const MAX_CONNECTION_COUNT: usize = 32_768;
/// The part of the budget that permits one connection.
const BUDGET_BYTES_PER_CONNECTION: usize = 128 << 10;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Limits {
    pub max_connection_count: usize,
    /// Authenticated requests in progress, including streams.
    pub requests: Arc<RequestLimit>,
    /// The bytes of request bodies.
    pub bodies: Arc<FairLimit>,
    pub subscription_memory: MemoryBudget,
    pub kafka_memory: MemoryBudget,
    pub replay_memory: MemoryBudget,
    pub throttles: ThrottleSet,
}

impl Limits {
    pub(crate) fn new(budget: &MemoryBudget) -> Self {
        let throttles = ThrottleSet::default();
        let get_share_bytes = |percent| budget.create_share(percent).get_limit_bytes();
        let max_connection_count =
            MAX_CONNECTION_COUNT.min(budget.get_limit_bytes() / BUDGET_BYTES_PER_CONNECTION);
        Self {
            max_connection_count,
            requests: RequestLimit::new(max_connection_count, throttles.clone()),
            bodies: FairLimit::new(FairLimitConfig {
                description: "the bytes of the gateway's request buffers",
                resource: ThrottledResource::Uploads,
                capacity: get_share_bytes(BODY_PERCENT).min(MAX_BODY_BYTES),
                max_waiter_count: MAX_WAITING_BODY_COUNT,
                throttles: throttles.clone(),
            }),
            subscription_memory: MemoryBudget::new(
                get_share_bytes(SUBSCRIPTION_PERCENT).min(MAX_SUBSCRIPTION_BYTES),
            ),
            kafka_memory: budget.create_share(KAFKA_PERCENT),
            replay_memory: budget.create_share(REPLAY_PERCENT),
            throttles,
        }
    }
}

/// Sends new throttles to the shards in turn, because the cluster's status is read from the shards.
pub(crate) async fn report_throttles(client: Client, node: NodeId, throttles: ThrottleSet) {
    let client = client.with_timeout(REPORT_INTERVAL);
    for report_index in 0u64.. {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let used_bytes = tailfold_transport::read_private_memory_bytes(std::process::id());
        metrics::gauge!("tailfold_memory_used_bytes").set(used_bytes.unwrap_or(0) as f64);
        let recent = std::mem::take(&mut *throttles.lock().expect("no panic holds the lock"));
        let map = client.get_cluster_map();
        if !recent.is_empty() {
            let recent = recent.into_iter().map(|(resource, app, token)| Throttle {
                resource,
                app,
                token: Some(token),
                node,
            });
            let shard = GroupId((report_index % map.shards.len() as u64) as u32);
            // A lasting throttle is reported again.
            let _ =
                client.request_shard(shard, ShardRequest::ReportThrottles(recent.collect())).await;
        }
    }
}
