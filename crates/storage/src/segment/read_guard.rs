//! What the caller of a read owns while it needs the result, or will continue from it.

use std::sync::Arc;

use parking_lot::Mutex;

use super::sorted_table::SortedTable;
use crate::quota::Permit;

/// Dropping it cancels its reads. For a subscription, it also holds the output table that the
/// subscription is in, which an eviction from the cache would make it sort again for each batch.
#[derive(Default)]
pub struct ReadGuard(Mutex<Option<HeldTable>>);

pub(super) struct HeldTable {
    /// The table's key in the cache.
    pub key: (u128, u64),
    pub table: Arc<SortedTable>,
    pub _permit: Permit,
}

impl ReadGuard {
    /// Releases any other table.
    pub(super) fn take_table(&self, key: (u128, u64)) -> Option<HeldTable> {
        self.0.lock().take().filter(|held| held.key == key)
    }

    pub(super) fn hold_table(&self, table: Option<HeldTable>) {
        *self.0.lock() = table;
    }
}
