//! Input and output records, and their little-endian binary encodings.

use serde::{Deserialize, Serialize};
use tailfold_guest::Rejection;

pub const BINARY_RECORD_BYTES: usize = 128;
pub const BINARY_OUTPUT_BYTES: usize = 22;
/// The first byte of a binary record. No JSON text starts with it.
const BINARY_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Reserves `amount`.
    Authorize,
    /// Settles `amount` of an authorization, or all of it if `amount` is 0, and releases the rest.
    Capture,
    /// Releases an authorization.
    Void,
    /// Returns `amount` of a capture to the cardholder.
    Refund,
    /// Charges the merchant `amount`, such as a chargeback fee.
    Fee,
}

impl Kind {
    const ALL: [Self; 5] = [Self::Authorize, Self::Capture, Self::Void, Self::Refund, Self::Fee];
}

/// An input. JSON: `{"type": "authorize", "payment_id": 1, "amount": 2500}`.
///
/// | Bytes | Binary field |
/// |---|---|
/// | 0 | version, 1 |
/// | 1 | `kind` |
/// | 4..8 | `amount` |
/// | 8..16 | `payment_id` |
/// | 16..128 | details for auditors, which the ledger ignores |
/// | 128.. | an optional memo |
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    #[serde(rename = "type")]
    pub kind: Kind,
    pub payment_id: u64,
    #[serde(default)]
    pub amount: u32,
}

impl Payment {
    /// Returns a record whose details are zero.
    pub fn encode_binary(&self) -> [u8; BINARY_RECORD_BYTES] {
        let mut record = [0; BINARY_RECORD_BYTES];
        record[0] = BINARY_VERSION;
        record[1] = self.kind as u8;
        record[4..8].copy_from_slice(&self.amount.to_le_bytes());
        record[8..16].copy_from_slice(&self.payment_id.to_le_bytes());
        record
    }

    #[inline]
    pub fn is_binary(record: &[u8]) -> bool {
        record.first() == Some(&BINARY_VERSION)
    }

    #[inline]
    pub fn decode_binary(record: &[u8]) -> Result<Self, Rejection> {
        if record.len() < BINARY_RECORD_BYTES {
            return Err(Rejection::new(format!(
                "invalid binary record: size_bytes={}, minimum_bytes={BINARY_RECORD_BYTES}",
                record.len()
            )));
        }
        let Some(&kind) = Kind::ALL.get(usize::from(record[1])) else {
            return Err(Rejection::new(format!("invalid binary record: kind={}", record[1])));
        };
        Ok(Self {
            kind,
            amount: u32::from_le_bytes(record[4..8].try_into()?),
            payment_id: u64::from_le_bytes(record[8..16].try_into()?),
        })
    }
}

/// `Approved`, or the reason for declining a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Approved,
    InvalidAmount,
    DuplicatePayment,
    TooManyAuthorizations,
    UnknownPayment,
    NotCaptured,
    AmountExceeded,
    InsufficientBalance,
}

/// An output. Its binary encoding is the fields in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Receipt {
    #[serde(rename = "type")]
    pub kind: Kind,
    pub status: Status,
    pub payment_id: u64,
    pub fee: u32,
    /// The merchant's balance after the payment.
    pub balance: i64,
}

impl Receipt {
    #[inline]
    pub fn encode_binary(&self) -> [u8; BINARY_OUTPUT_BYTES] {
        let mut record = [0; BINARY_OUTPUT_BYTES];
        record[0] = self.kind as u8;
        record[1] = self.status as u8;
        record[2..10].copy_from_slice(&self.payment_id.to_le_bytes());
        record[10..14].copy_from_slice(&self.fee.to_le_bytes());
        record[14..22].copy_from_slice(&self.balance.to_le_bytes());
        record
    }
}
