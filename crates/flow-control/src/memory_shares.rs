//! Divides a memory budget among applications.
//!
//! An application may hold a multiple of what is still free. One that is alone gets most of the
//! budget, the sum stays below the limit, and a newcomer finds room.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tailfold_protocol::{
    AppId,
    memory::{MemoryBudget, MemoryCharge},
};

const USED_BYTES_PER_FREE_BYTE: usize = 8;

/// Clones share the charges.
#[derive(Clone)]
pub struct MemoryShares {
    budget: MemoryBudget,
    used_bytes: Arc<Mutex<BTreeMap<AppId, usize>>>,
}

impl MemoryShares {
    pub fn new(budget: MemoryBudget) -> Self {
        Self { budget, used_bytes: Arc::default() }
    }

    fn get_share_bytes(&self) -> usize {
        let free_bytes = self.budget.get_limit_bytes().saturating_sub(self.budget.get_used_bytes());
        free_bytes.saturating_mul(USED_BYTES_PER_FREE_BYTE)
    }

    pub fn has_credit(&self, app: AppId) -> bool {
        // No application exceeds its share while the sum of all does not.
        let share_bytes = self.get_share_bytes();
        self.budget.get_used_bytes() <= share_bytes
            || self.used_bytes.lock().get(&app) <= Some(&share_bytes)
    }

    pub fn create_charges(&self) -> ApplicationCharges {
        ApplicationCharges { shares: self.clone(), total: self.budget.charge(0), sizes: Vec::new() }
    }
}

/// One shard's bytes for each application, which count until this value is dropped.
pub struct ApplicationCharges {
    shares: MemoryShares,
    total: MemoryCharge,
    sizes: Vec<(AppId, usize)>,
}

impl ApplicationCharges {
    pub fn get_size_bytes(&self) -> usize {
        self.total.get_size_bytes()
    }

    /// Replaces the charges, even above the limit. An application can have several.
    pub fn set_sizes(&mut self, sizes: Vec<(AppId, usize)>) {
        let mut used_bytes = self.shares.used_bytes.lock();
        for (app, size_bytes) in &sizes {
            *used_bytes.entry(*app).or_default() += size_bytes;
        }
        for (app, size_bytes) in std::mem::replace(&mut self.sizes, sizes) {
            *used_bytes.get_mut(&app).expect("the application was charged") -= size_bytes;
        }
        self.total.resize(self.sizes.iter().map(|(_, size_bytes)| size_bytes).sum());
    }
}

impl Drop for ApplicationCharges {
    fn drop(&mut self) {
        self.set_sizes(Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaves_room_for_each_newcomer_within_the_budget() {
        let shares = MemoryShares::new(MemoryBudget::new(9000));
        let fill_share = |app| {
            let mut charges = shares.create_charges();
            while shares.has_credit(app) {
                charges.set_sizes(vec![(app, charges.get_size_bytes() + 1)]);
            }
            charges
        };
        let [first, second, third] = [0, 1, 2].map(AppId).map(fill_share);
        let sizes = [&first, &second, &third].map(ApplicationCharges::get_size_bytes);
        assert_eq!(sizes, [8001, 889, 98]);
        drop(first);
        assert!([0, 1, 2].into_iter().all(|app| shares.has_credit(AppId(app))));
    }
}
