//! One merchant's double-entry payment ledger, in minor units of one currency.
//!
//! Each input is a [`Payment`] in JSON or in the 128-byte binary encoding, and has exactly one
//! output in the same encoding. A payment that breaks a business rule is declined in its output;
//! only a malformed record is rejected. Outputs do not depend on the input's timestamp.
//!
//! # Invariants
//!
//! - The balances of all accounts sum to zero.
//! - `Account::Holds` equals the sum of the open authorizations.
//! - The state is bounded by [`MAX_OPEN_AUTHORIZATIONS`] and [`RECENT_CAPTURE_COUNT`].

mod accounts;
mod payment;
#[cfg(test)]
mod tests;
mod traffic;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, Rejection, Workload, export_workload};

pub use crate::{
    accounts::{Account, Balances, Posting},
    payment::{BINARY_OUTPUT_BYTES, BINARY_RECORD_BYTES, Kind, Payment, Receipt, Status},
    traffic::generate_record,
};

pub const MAX_OPEN_AUTHORIZATIONS: usize = 4096;
/// A refund is limited by its capture while that is among this many latest captures. Every refund
/// is limited by the merchant's balance.
pub const RECENT_CAPTURE_COUNT: usize = 32;
const FEE_BASIS_POINTS: i64 = 290;
const FIXED_FEE: i64 = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct OpenAmount {
    payment_id: u64,
    amount: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    balances: Balances,
    approved_count: u64,
    declined_count: u64,
    /// Sorted by `payment_id`.
    open_authorizations: Vec<OpenAmount>,
    /// The refundable amounts, oldest first.
    recent_captures: VecDeque<OpenAmount>,
    max_captured_id: u64,
}

impl Ledger {
    pub fn get_balances(&self) -> &Balances {
        &self.balances
    }

    /// Applies `payment` and passes each of its postings to `record_posting`.
    #[inline]
    pub fn apply_payment(
        &mut self,
        payment: &Payment,
        mut record_posting: impl FnMut(Posting),
    ) -> Receipt {
        let mut fee = 0;
        let mut post = |balances: &mut Balances, debit, credit, amount| {
            let posting = Posting { debit, credit, amount };
            balances.apply_posting(posting);
            record_posting(posting);
        };
        let Payment { payment_id, amount, .. } = *payment;
        let authorization =
            self.open_authorizations.binary_search_by_key(&payment_id, |open| open.payment_id);
        let status = match (payment.kind, authorization) {
            (Kind::Authorize | Kind::Refund | Kind::Fee, _) if amount == 0 => Status::InvalidAmount,
            (Kind::Authorize, Ok(_)) => Status::DuplicatePayment,
            (Kind::Authorize, _) if self.is_recently_captured(payment_id) => {
                Status::DuplicatePayment
            }
            (Kind::Authorize, _) if self.open_authorizations.len() >= MAX_OPEN_AUTHORIZATIONS => {
                Status::TooManyAuthorizations
            }
            (Kind::Authorize, Err(index)) => {
                self.open_authorizations.insert(index, OpenAmount { payment_id, amount });
                post(&mut self.balances, Account::Cardholders, Account::Holds, amount);
                Status::Approved
            }
            (Kind::Capture | Kind::Void, Err(_)) => Status::UnknownPayment,
            (Kind::Capture, Ok(index)) if amount > self.open_authorizations[index].amount => {
                Status::AmountExceeded
            }
            (Kind::Capture, Ok(index)) => {
                let held = self.open_authorizations.remove(index).amount;
                let captured = if amount == 0 { held } else { amount };
                fee = compute_fee(captured);
                post(&mut self.balances, Account::Holds, Account::Merchant, captured);
                post(&mut self.balances, Account::Merchant, Account::Fees, fee);
                if held > captured {
                    post(&mut self.balances, Account::Holds, Account::Cardholders, held - captured);
                }
                if self.recent_captures.len() >= RECENT_CAPTURE_COUNT {
                    self.recent_captures.pop_front();
                }
                self.max_captured_id = self.max_captured_id.max(payment_id);
                self.recent_captures.push_back(OpenAmount { payment_id, amount: captured });
                Status::Approved
            }
            (Kind::Void, Ok(index)) => {
                let held = self.open_authorizations.remove(index).amount;
                post(&mut self.balances, Account::Holds, Account::Cardholders, held);
                Status::Approved
            }
            (Kind::Refund, Ok(_)) => Status::NotCaptured,
            (Kind::Refund, Err(_)) => {
                let status = self.reserve_refund(payment_id, amount);
                if status == Status::Approved {
                    post(&mut self.balances, Account::Merchant, Account::Cardholders, amount);
                }
                status
            }
            (Kind::Fee, _) => {
                fee = amount;
                post(&mut self.balances, Account::Merchant, Account::Fees, fee);
                Status::Approved
            }
        };
        match status {
            Status::Approved => self.approved_count += 1,
            _ => self.declined_count += 1,
        }
        Receipt { kind: payment.kind, status, payment_id, fee, balance: self.balances.merchant }
    }

    /// Ids usually increase, so the scan is usually skipped.
    fn is_recently_captured(&self, payment_id: u64) -> bool {
        payment_id <= self.max_captured_id
            && self.recent_captures.iter().any(|capture| capture.payment_id == payment_id)
    }

    /// Checks a refund and deducts it from the refundable amount of its capture.
    fn reserve_refund(&mut self, payment_id: u64, amount: u32) -> Status {
        let is_window_full = self.recent_captures.len() >= RECENT_CAPTURE_COUNT;
        match self.recent_captures.iter_mut().rfind(|capture| capture.payment_id == payment_id) {
            None if !is_window_full => Status::UnknownPayment,
            Some(capture) if amount > capture.amount => Status::AmountExceeded,
            _ if i64::from(amount) > self.balances.merchant => Status::InsufficientBalance,
            Some(capture) => {
                capture.amount -= amount;
                Status::Approved
            }
            None => Status::Approved,
        }
    }

    #[inline(never)]
    fn apply_json(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        #[derive(Serialize)]
        struct JournalEntry {
            #[serde(flatten)]
            receipt: Receipt,
            postings: Vec<Posting>,
        }
        let mut postings = Vec::new();
        let receipt = self.apply_payment(&input.parse_json()?, |posting| postings.push(posting));
        outputs.emit_json(&JournalEntry { receipt, postings })
    }
}

/// Returns 2.9% plus 30, rounded half up and at most `amount`.
fn compute_fee(amount: u32) -> u32 {
    let fee = (i64::from(amount) * FEE_BASIS_POINTS + 5_000) / 10_000 + FIXED_FEE;
    fee.min(amount.into()) as u32
}

impl Workload for Ledger {
    /// Returns an error only before changing the state, so a native fold needs no rollback.
    #[inline]
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        if !Payment::is_binary(input.data) {
            return self.apply_json(input, outputs);
        }
        let receipt = self.apply_payment(&Payment::decode_binary(input.data)?, |_| {});
        outputs.emit(&receipt.encode_binary());
        Ok(())
    }

    fn query(&self, _argument: &[u8], outputs: &mut Outputs) -> Result<(), Rejection> {
        #[derive(Serialize)]
        struct Summary<'a> {
            balances: &'a Balances,
            approved_count: u64,
            declined_count: u64,
            open_authorizations: &'a [OpenAmount],
        }
        outputs.emit_json(&Summary {
            balances: &self.balances,
            approved_count: self.approved_count,
            declined_count: self.declined_count,
            open_authorizations: &self.open_authorizations,
        })
    }
}

export_workload!(Ledger);
