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
/// Smaller changes are not worth a write to the counter that all lanes share.
pub const CHARGE_RESOLUTION_BYTES: usize = 64 << 10;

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

    /// No application exceeds its share while the sum of all does not.
    fn is_contended(&self) -> bool {
        self.budget.get_used_bytes() > self.get_share_bytes()
    }

    pub fn has_credit(&self, app: AppId) -> bool {
        !self.is_contended() || self.used_bytes.lock().get(&app) <= Some(&self.get_share_bytes())
    }

    /// Returns the applications without credit.
    pub fn list_full_applications(&self) -> Vec<AppId> {
        if !self.is_contended() {
            return Vec::new();
        }
        let (used_bytes, share_bytes) = (self.used_bytes.lock(), self.get_share_bytes());
        used_bytes.iter().filter(|(_, bytes)| **bytes > share_bytes).map(|(app, _)| *app).collect()
    }

    pub fn create_charges(&self) -> ApplicationCharges {
        ApplicationCharges {
            shares: self.clone(),
            total: self.budget.charge(0),
            sizes: Vec::new(),
            are_sizes_stale: false,
        }
    }
}

/// One shard's bytes for each application, which count until this value is dropped.
pub struct ApplicationCharges {
    shares: MemoryShares,
    total: MemoryCharge,
    sizes: Vec<(AppId, usize)>,
    /// Whether `total` has changed since `sizes`.
    are_sizes_stale: bool,
}

impl ApplicationCharges {
    pub fn get_size_bytes(&self) -> usize {
        self.total.get_size_bytes()
    }

    /// Charges `total_bytes`, which is the sum of `list_sizes`. Calls that only while the budget is
    /// contended, because no application's own size matters before.
    pub fn update_total<Sizes: Iterator<Item = (AppId, usize)>>(
        &mut self,
        total_bytes: usize,
        list_sizes: impl FnOnce() -> Sizes,
    ) {
        if self.total.get_size_bytes().abs_diff(total_bytes) >= CHARGE_RESOLUTION_BYTES {
            self.total.resize(total_bytes);
            self.are_sizes_stale = true;
        }
        if self.are_sizes_stale && self.shares.is_contended() {
            self.set_sizes(list_sizes().collect());
            self.are_sizes_stale = false;
        }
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
    fn lists_the_applications_only_while_the_budget_is_contended() {
        let shares = MemoryShares::new(MemoryBudget::new(9 << 20));
        let ([mut large, mut small], mut call_count) =
            ([(); 2].map(|()| shares.create_charges()), 0);
        let mut update_total = |charges: &mut ApplicationCharges, app, size_mib: usize| {
            charges.update_total(size_mib << 20, || {
                call_count += 1;
                [(AppId(app), size_mib << 20)].into_iter()
            });
            call_count
        };
        assert_eq!([1, 4, 7].map(|size_mib| update_total(&mut large, 0, size_mib)), [0; 3]);
        assert_eq!(shares.list_full_applications(), []);
        assert_eq!(update_total(&mut small, 1, 2), 1);
        assert_eq!([7, 7].map(|size_mib| update_total(&mut large, 0, size_mib)), [2; 2]);
        assert_eq!(shares.list_full_applications(), [AppId(0), AppId(1)]);
    }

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
