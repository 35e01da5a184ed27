//! The chart of accounts.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Account {
    /// Funds that cardholders have paid or reserved. Its balance is not positive.
    Cardholders,
    /// Authorized funds that are not yet captured.
    Holds,
    /// Funds owed to the merchant.
    Merchant,
    /// The processor's revenue.
    Fees,
}

/// Moves `amount` from `debit` to `credit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Posting {
    pub debit: Account,
    pub credit: Account,
    pub amount: u32,
}

/// Credits minus debits, by account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balances {
    pub cardholders: i64,
    pub holds: i64,
    pub merchant: i64,
    pub fees: i64,
}

impl Balances {
    #[inline]
    pub(crate) fn apply_posting(&mut self, posting: Posting) {
        *self.select_account(posting.debit) -= i64::from(posting.amount);
        *self.select_account(posting.credit) += i64::from(posting.amount);
    }

    #[inline]
    fn select_account(&mut self, account: Account) -> &mut i64 {
        match account {
            Account::Cardholders => &mut self.cardholders,
            Account::Holds => &mut self.holds,
            Account::Merchant => &mut self.merchant,
            Account::Fees => &mut self.fees,
        }
    }
}
