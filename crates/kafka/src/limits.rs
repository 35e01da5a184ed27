//! The memory of the Kafka protocol, of which each application and token has a share.
//!
//! Each kind has its own capacity, so that nothing waits for memory that only it can free: a
//! `Fetch` needs none of the consumers' buffers, and a request none of the members'.

use std::sync::Arc;

use tailfold_fair_limit::{FairLimit, FairLimitConfig, ThrottleSet};
use tailfold_protocol::throttle::ThrottledResource;

const MEMBER_DIVISOR: usize = 5;

/// Each is in bytes.
#[derive(Clone)]
pub struct KafkaLimits {
    /// Frames and their decompressed batches.
    pub(crate) requests: Arc<FairLimit>,
    /// Outputs that consumers have not passed, and unsent responses.
    pub(crate) outputs: Arc<FairLimit>,
    /// The subscriptions and assignments of group members.
    pub(crate) members: Arc<FairLimit>,
}

impl KafkaLimits {
    /// `requests` can be shared with other protocols. Consumers get `consumer_bytes`.
    pub fn new(requests: Arc<FairLimit>, consumer_bytes: usize, throttles: &ThrottleSet) -> Self {
        let create_limit = |description, resource, capacity| {
            let (max_waiter_count, throttles) = (0, throttles.clone());
            FairLimit::new(FairLimitConfig {
                description,
                resource,
                capacity,
                max_waiter_count,
                throttles,
            })
        };
        let member_bytes = consumer_bytes / MEMBER_DIVISOR;
        Self {
            requests,
            outputs: create_limit(
                "the bytes of the gateway's Kafka outputs",
                ThrottledResource::Subscriptions,
                consumer_bytes - member_bytes,
            ),
            members: create_limit(
                "the bytes of the gateway's group members",
                ThrottledResource::Memory,
                member_bytes,
            ),
        }
    }
}
