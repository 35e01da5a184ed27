//! Synthetic payments for benchmarks and tests.

use crate::{BINARY_RECORD_BYTES, Kind, Payment};

const PAYMENTS_PER_CYCLE: u64 = 7;
/// The kind and the payment, relative to the cycle, of 16 consecutive inputs. Every authorization
/// closes within its cycle, so the ledger's state stays small.
const CYCLE: [(Kind, u64); 16] = [
    (Kind::Authorize, 0),
    (Kind::Authorize, 1),
    (Kind::Capture, 0),
    (Kind::Authorize, 2),
    (Kind::Authorize, 3),
    (Kind::Capture, 2),
    (Kind::Capture, 1),
    (Kind::Authorize, 4),
    (Kind::Void, 3),
    (Kind::Authorize, 5),
    (Kind::Refund, 1),
    (Kind::Capture, 4),
    (Kind::Authorize, 6),
    (Kind::Capture, 6),
    (Kind::Capture, 5),
    (Kind::Fee, 5),
];
const DESCRIPTOR: &[u8] = b"EUR 5411 DE ecommerce 3ds=y MERIDOW*ONLINE STORE BERLIN";

/// SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl Payment {
    /// Returns the input at `offset` of the merchant with `merchant_seed`.
    pub fn generate(merchant_seed: u64, offset: u64) -> Self {
        let cycle_length = CYCLE.len() as u64;
        let (kind, payment_index) = CYCLE[(offset % cycle_length) as usize];
        let payment_id = offset / cycle_length * PAYMENTS_PER_CYCLE + payment_index;
        let authorized = 100 + (mix_bits(mix_bits(merchant_seed) ^ payment_id) % 25_000) as u32;
        let amount = match kind {
            Kind::Authorize | Kind::Capture => authorized,
            Kind::Refund => authorized / 2,
            Kind::Void => 0,
            Kind::Fee => 15,
        };
        Self { kind, payment_id, amount }
    }
}

/// Returns [`Payment::generate`] in the binary encoding. Its details are a card token and a
/// request id, which are 32 incompressible bytes in all, and a fixed descriptor.
pub fn generate_record(merchant_seed: u64, offset: u64) -> [u8; BINARY_RECORD_BYTES] {
    let mut record = Payment::generate(merchant_seed, offset).encode_binary();
    let mut random = mix_bits(merchant_seed).wrapping_add(offset);
    for word in record[16..48].chunks_exact_mut(8) {
        random = mix_bits(random);
        word.copy_from_slice(&random.to_le_bytes());
    }
    record[48..][..DESCRIPTOR.len()].copy_from_slice(DESCRIPTOR);
    record
}
