//! A limit on a resource that the group stores of one node share.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

/// A non-blocking counting semaphore.
pub(crate) struct Quota {
    available: AtomicU64,
}

impl Quota {
    pub fn new(capacity: u64) -> Arc<Self> {
        Arc::new(Self { available: AtomicU64::new(capacity) })
    }

    pub fn get_available(&self) -> u64 {
        self.available.load(Ordering::Relaxed)
    }

    /// Fails unless `reserved_amount` remains available afterward.
    pub fn try_acquire(self: &Arc<Self>, amount: u64, reserved_amount: u64) -> Option<Permit> {
        let subtract = |available: u64| {
            available.checked_sub(amount).filter(|&remaining| remaining >= reserved_amount)
        };
        self.available.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract).ok()?;
        Some(Permit { quota: self.clone(), amount })
    }
}

/// Returns its amount to the quota when dropped.
pub(crate) struct Permit {
    quota: Arc<Quota>,
    amount: u64,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.quota.available.fetch_add(self.amount, Ordering::Relaxed);
    }
}
