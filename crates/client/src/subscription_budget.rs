//! Divides a client's memory for received outputs among its subscriptions.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use tailfold_protocol::{AppId, memory::MemoryBudget};

/// The windows of one application's subscriptions add up to this part of the budget, at most.
const APPLICATION_DIVISOR: usize = 4;
const MAX_APPLICATION_BYTES: usize = 64 << 20;
const MIN_WINDOW_BYTES: usize = 2 << 10;

pub(crate) struct SubscriptionBudget {
    memory: MemoryBudget,
    /// Each subscription holds one reference.
    counters: Mutex<BTreeMap<AppId, Arc<()>>>,
}

impl SubscriptionBudget {
    pub(crate) fn new(memory: MemoryBudget) -> Self {
        Self { memory, counters: Mutex::default() }
    }

    pub(crate) fn add_subscription(&self, app: AppId, shard_count: usize) -> SubscriptionShare {
        let mut counters = self.counters.lock().expect("no thread panics while it holds the lock");
        let counter = counters.entry(app).or_default().clone();
        SubscriptionShare { memory: self.memory.clone(), shard_count, counter }
    }
}

/// One subscription's part of the budget, which shrinks as its application gains subscriptions.
pub(crate) struct SubscriptionShare {
    pub(crate) memory: MemoryBudget,
    pub(crate) shard_count: usize,
    counter: Arc<()>,
}

impl SubscriptionShare {
    /// Returns the size of the unconsumed outputs at which each shard pauses.
    pub(crate) fn get_window_bytes(&self) -> usize {
        let application_bytes =
            MAX_APPLICATION_BYTES.min(self.memory.get_limit_bytes() / APPLICATION_DIVISOR);
        let stream_count = (Arc::strong_count(&self.counter) - 1) * self.shard_count;
        (application_bytes / stream_count.max(1)).max(MIN_WINDOW_BYTES)
    }

    /// Returns whether a subscription that holds `size_bytes` must take no more. Credit alone is no
    /// bound, because each shard can exceed it by one record.
    pub(crate) fn is_exceeded(&self, size_bytes: usize) -> bool {
        self.memory.get_available_bytes() == 0
            && size_bytes > 2 * self.get_window_bytes() * self.shard_count
    }
}
