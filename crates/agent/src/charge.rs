//! A sum whose parts are subtracted when their holders are dropped, on any thread.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// The sum of the [`Charge`]s that exist.
#[derive(Clone, Default)]
pub struct ChargeTotal(Arc<AtomicU64>);

impl ChargeTotal {
    pub fn get_amount(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn add_charge(&self, amount: u64) -> Charge {
        self.0.fetch_add(amount, Relaxed);
        Charge { total: self.clone(), amount }
    }
}

pub struct Charge {
    total: ChargeTotal,
    amount: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total.0.fetch_sub(self.amount, Relaxed);
    }
}
