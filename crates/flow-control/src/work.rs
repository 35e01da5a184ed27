//! Whose work something is, and what it counts toward a rate limit.

use tailfold_protocol::{
    AppId, Digest, NodeId,
    cluster::ClusterMap,
    throttle::{Throttle, ThrottledResource},
};

const RECORD_COST: usize = 16;
const SMALL_RECORD_BYTES: usize = 64 << 10;
const SMALL_BYTES_PER_COST: usize = 8;
const COST_PER_LARGE_BYTE: usize = 2;

/// Each class has a rate limit of its own, so that no class waits for another. Writes come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkClass {
    Appends,
    /// For appends whose idempotency keys can be in files.
    KeySearches,
    /// The inputs that a shard appends for due timers.
    Timers,
    /// Deliveries, which count for their sender.
    Messages,
    Steps,
    Snapshots,
    /// Deliveries to subscribers at the tail.
    LiveOutputs,
    /// Reads for subscribers that are slightly behind.
    RecentOutputs,
    OldOutputs,
    Queries,
}

impl WorkClass {
    pub(crate) fn is_write(self) -> bool {
        self < Self::LiveOutputs
    }
}

/// The owner of some work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenant {
    pub class: WorkClass,
    /// `None` for work of no application, which has no limit.
    pub app: Option<AppId>,
    /// `None` for agents and gateways.
    pub token_hash: Option<Digest>,
}

impl Tenant {
    pub fn new(class: WorkClass, app: Option<AppId>) -> Self {
        Self { class, app, token_hash: None }
    }

    pub fn describe_throttle(self, node: NodeId, map: &ClusterMap) -> Throttle {
        let resource = match self.class {
            WorkClass::Appends
            | WorkClass::KeySearches
            | WorkClass::Timers
            | WorkClass::Messages => ThrottledResource::Appends,
            WorkClass::Steps => ThrottledResource::Steps,
            WorkClass::Snapshots => ThrottledResource::Snapshots,
            WorkClass::LiveOutputs => ThrottledResource::Subscriptions,
            WorkClass::RecentOutputs | WorkClass::OldOutputs | WorkClass::Queries => {
                ThrottledResource::History
            }
        };
        let grant = self.token_hash.and_then(|hash| map.tokens.get(&hash));
        Throttle { resource, app: self.app, token: grant.map(|grant| grant.name.clone()), node }
    }
}

/// The memory that some work holds, and what it counts toward a rate limit.
///
/// Work of equal cost delays other tenants about equally; journal/fair-shares.md has the measurements.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkSize {
    pub size_bytes: usize,
    pub cost: u64,
}

impl WorkSize {
    /// What an input adds if it creates its workload.
    pub const NEW_WORKLOAD_COST: u64 = 512;
    /// What a timer adds if its workload is idle, and so can need a restore.
    pub const IDLE_WORKLOAD_COST: u64 = 176;
    /// What an input adds if its idempotency key needs a lookup, which a time-ordered key does not.
    pub const KEY_LOOKUP_COST: u64 = 64;
    /// For each idempotency key that is searched in files.
    pub const KEY_SEARCH_COST: u64 = 128;

    /// For records that are written to every replica.
    pub fn new(size_bytes: usize, record_count: usize) -> Self {
        let small_bytes = size_bytes.min(record_count * SMALL_RECORD_BYTES);
        let cost = record_count * RECORD_COST
            + small_bytes / SMALL_BYTES_PER_COST
            + (size_bytes - small_bytes) * COST_PER_LARGE_BYTE;
        Self { size_bytes, cost: cost as u64 }
    }

    pub fn from_read(size_bytes: usize) -> Self {
        Self { size_bytes, cost: size_bytes.div_ceil(SMALL_BYTES_PER_COST) as u64 }
    }

    /// Returns the part of the cost that stands for the disks' bandwidth, which does not grow while
    /// the competitors are idle.
    pub(crate) fn get_disk_cost(self, class: WorkClass) -> u64 {
        if class.is_write() { Self::from_read(self.size_bytes).cost } else { 0 }
    }
}

impl std::ops::AddAssign for WorkSize {
    fn add_assign(&mut self, other: Self) {
        self.size_bytes += other.size_bytes;
        self.cost += other.cost;
    }
}
