//! Divides a gateway's memory and connections among applications and tokens, and reports who is throttled.

use std::{sync::Arc, time::Duration};

use tailfold_client::Client;
use tailfold_fair_limit::{FairLimit, FairLimitConfig, ThrottleSet};
use tailfold_kafka::KafkaLimits;
use tailfold_protocol::{
    GroupId, NodeId,
    memory::MemoryBudget,
    shard::ShardRequest,
    throttle::{Throttle, ThrottledResource},
};

/// A request is copied up to three times on its way to the shards.
const REQUEST_PERCENT: usize = 10;
const RESPONSE_PERCENT: usize = 10;
const SUBSCRIPTION_PERCENT: usize = 10;
const REPLAY_PERCENT: usize = 40;
const KAFKA_PERCENT: usize = 20;
/// Larger buffers would only lengthen the queues.
const MAX_REQUEST_BYTES: usize = 512 << 20;
const MAX_SUBSCRIPTION_BYTES: usize = 1 << 30;
const MAX_WAITING_REQUEST_COUNT: usize = 1024;
const MAX_CONNECTION_COUNT: usize = 32_768;
/// The part of the budget that permits one connection.
const BUDGET_BYTES_PER_CONNECTION: usize = 128 << 10;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Limits {
    pub max_connection_count: usize,
    /// Authenticated requests in progress, including streams and Kafka connections.
    pub requests: Arc<FairLimit>,
    /// The bytes of HTTP bodies and Kafka requests.
    pub request_memory: Arc<FairLimit>,
    /// The bytes of unsent responses to HTTP reads.
    pub response_memory: Arc<FairLimit>,
    pub subscription_memory: MemoryBudget,
    pub kafka: KafkaLimits,
    pub replay_memory: MemoryBudget,
    pub throttles: ThrottleSet,
}

impl Limits {
    pub(crate) fn new(budget: &MemoryBudget) -> Self {
        let throttles = ThrottleSet::default();
        let get_share_bytes = |percent| budget.create_share(percent).get_limit_bytes();
        let max_connection_count =
            MAX_CONNECTION_COUNT.min(budget.get_limit_bytes() / BUDGET_BYTES_PER_CONNECTION);
        let create_limit = |description, resource, capacity| {
            let (max_waiter_count, throttles) = (MAX_WAITING_REQUEST_COUNT, throttles.clone());
            FairLimit::new(FairLimitConfig {
                description,
                resource,
                capacity,
                max_waiter_count,
                throttles,
            })
        };
        let request_memory = create_limit(
            "the bytes of the gateway's request buffers",
            ThrottledResource::Uploads,
            get_share_bytes(REQUEST_PERCENT).min(MAX_REQUEST_BYTES),
        );
        Self {
            max_connection_count,
            requests: create_limit(
                "the gateway's concurrent requests",
                ThrottledResource::Requests,
                max_connection_count,
            ),
            kafka: KafkaLimits::new(
                request_memory.clone(),
                get_share_bytes(KAFKA_PERCENT),
                &throttles,
            ),
            request_memory,
            response_memory: create_limit(
                "the bytes of the gateway's unread responses",
                ThrottledResource::Requests,
                get_share_bytes(RESPONSE_PERCENT),
            ),
            subscription_memory: MemoryBudget::new(
                get_share_bytes(SUBSCRIPTION_PERCENT).min(MAX_SUBSCRIPTION_BYTES),
            ),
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
        let recent = std::mem::take(&mut *throttles.lock());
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
