//! The memory budget of a process.
//!
//! Whatever grows with the load holds a [`MemoryCharge`] for the bytes that it has allocated. Work
//! that can wait or be refused uses the fallible methods. Bytes that already exist are charged
//! unconditionally, which can exceed the limit and then holds back the other work.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

#[derive(Debug)]
struct Account {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    parent: Option<MemoryBudget>,
}

/// A limit on the sum of its charges. Clones share the sum.
#[derive(Clone, Debug)]
pub struct MemoryBudget(Arc<Account>);

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Account { limit_bytes, used_bytes: AtomicUsize::new(0), parent: None }))
    }

    /// Returns a budget of `percent` of this one, whose charges count in both.
    pub fn create_share(&self, percent: usize) -> Self {
        assert!(percent <= 100, "percent={percent} exceeds 100");
        let limit_bytes = (self.0.limit_bytes as u128 * percent as u128 / 100) as usize;
        let parent = Some(self.clone());
        Self(Arc::new(Account { limit_bytes, used_bytes: AtomicUsize::new(0), parent }))
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.0.limit_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        self.0.used_bytes.load(Relaxed)
    }

    /// Returns the largest size for which [`Self::try_charge`] succeeds.
    pub fn get_available_bytes(&self) -> usize {
        let parent_bytes = self.0.parent.as_ref().map_or(usize::MAX, Self::get_available_bytes);
        self.0.limit_bytes.saturating_sub(self.get_used_bytes()).min(parent_bytes)
    }

    /// Returns `None` if `size_bytes` would exceed this budget or one that contains it.
    pub fn try_charge(&self, size_bytes: usize) -> Option<MemoryCharge> {
        self.try_add_bytes(size_bytes).then(|| MemoryCharge { budget: self.clone(), size_bytes })
    }

    /// Charges `size_bytes` even above the limit.
    pub fn charge(&self, size_bytes: usize) -> MemoryCharge {
        let mut charge = MemoryCharge { budget: self.clone(), size_bytes: 0 };
        charge.resize(size_bytes);
        charge
    }

    fn try_add_bytes(&self, added_bytes: usize) -> bool {
        let Account { limit_bytes, used_bytes, parent } = &*self.0;
        let add_bytes =
            |used: usize| used.checked_add(added_bytes).filter(|sum| sum <= limit_bytes);
        if used_bytes.fetch_update(Relaxed, Relaxed, add_bytes).is_err() {
            return false;
        }
        let is_added = parent.as_ref().is_none_or(|parent| parent.try_add_bytes(added_bytes));
        if !is_added {
            used_bytes.fetch_sub(added_bytes, Relaxed);
        }
        is_added
    }
}

/// Bytes that count in a [`MemoryBudget`] until this value is dropped.
#[derive(Debug)]
#[must_use]
pub struct MemoryCharge {
    budget: MemoryBudget,
    size_bytes: usize,
}

impl MemoryCharge {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns false, and changes nothing, if growth to `size_bytes` would exceed the budget.
    #[must_use]
    pub fn try_resize(&mut self, size_bytes: usize) -> bool {
        if size_bytes <= self.size_bytes {
            self.resize(size_bytes);
        } else if self.budget.try_add_bytes(size_bytes - self.size_bytes) {
            self.size_bytes = size_bytes;
        }
        self.size_bytes == size_bytes
    }

    /// Sets the size, even above the limit.
    pub fn resize(&mut self, size_bytes: usize) {
        // A wrapping sum also subtracts.
        let change = size_bytes.wrapping_sub(std::mem::replace(&mut self.size_bytes, size_bytes));
        for budget in std::iter::successors(Some(&self.budget), |budget| budget.0.parent.as_ref()) {
            budget.0.used_bytes.fetch_add(change, Relaxed);
        }
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_a_share_by_itself_and_by_its_parent() {
        let budget = MemoryBudget::new(1000);
        let share = budget.create_share(40);
        assert!(share.try_charge(401).is_none());
        let mut charge = share.try_charge(100).unwrap();
        let other = budget.try_charge(800).unwrap();
        assert_eq!(share.get_available_bytes(), 100);
        assert!(!charge.try_resize(201));
        assert_eq!((share.get_used_bytes(), budget.get_used_bytes()), (100, 900));
        drop(other);
        assert!(charge.try_resize(400));
        drop(charge);
        assert_eq!((share.get_used_bytes(), budget.get_used_bytes()), (0, 0));
    }

    #[test]
    fn refuses_growth_and_permits_shrinking_above_the_limit() {
        let budget = MemoryBudget::new(1000);
        let mut charge = budget.charge(3000);
        assert!(budget.try_charge(1).is_none());
        assert!(charge.try_resize(2000));
        assert_eq!((budget.get_used_bytes(), budget.get_available_bytes()), (2000, 0));
    }
}
