//! Reports of work that a node delays or refuses in order to protect other work.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{AppId, MonotonicTime, NodeId};

/// A throttle is reported for this long after it last delayed or refused work.
pub const THROTTLE_REPORT_DURATION: Duration = Duration::from_secs(5);
const MAX_THROTTLE_COUNT: usize = 64;

/// The kind of work that is delayed or refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ThrottledResource {
    Appends,
    Steps,
    Snapshots,
    /// Reads of stored records, also by subscribers that are behind.
    History,
    /// The delivery of new outputs to subscribers.
    Subscriptions,
    /// The creation of workloads.
    Workloads,
    /// Guest execution.
    Compute,
    Memory,
    /// Request bodies in a gateway.
    Uploads,
    /// Audit requests in a gateway.
    Replays,
    /// Concurrent requests and streams in a gateway.
    Requests,
}

/// Names whose work `node` delays or refuses. Without `app` and `token`, it is everyone's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Throttle {
    pub resource: ThrottledResource,
    pub app: Option<AppId>,
    /// The token's name.
    pub token: Option<String>,
    pub node: NodeId,
}

/// The throttles of the last [`THROTTLE_REPORT_DURATION`], up to a fixed number.
#[derive(Debug, Default)]
pub struct ThrottleLog(BTreeMap<Throttle, MonotonicTime>);

impl ThrottleLog {
    pub fn record_throttle(&mut self, now: MonotonicTime, throttle: Throttle) {
        self.0.retain(|other, expires_at| now < *expires_at && *other != throttle);
        if self.0.len() < MAX_THROTTLE_COUNT {
            self.0.insert(throttle, now + THROTTLE_REPORT_DURATION);
        }
    }

    pub fn list_throttles(&self, now: MonotonicTime) -> impl Iterator<Item = Throttle> {
        let current = self.0.iter().filter(move |(_, expires_at)| now < **expires_at);
        current.map(|(throttle, _)| throttle.clone())
    }
}
