//! Kafka record batches in format 2.
//!
//! `kafka-protocol` builds an owned record with a header map for each record, and decompresses
//! without a limit. These types borrow from the frame and allocate for each batch only.

mod compression;
mod decode;
mod encode;

pub(crate) use self::compression::MAX_BATCH_BYTES;
pub(crate) use decode::FieldReader;
pub use decode::{Batch, BatchHeader, Record};
pub use encode::BatchWriter;

/// The offset of an output's input in its workload's input log, in decimal.
pub const INPUT_OFFSET_HEADER: &str = "input_offset";
pub const TIMER_ID_HEADER: &str = "timer_id";
/// The offset of an output in its workload's output log, in decimal.
pub const OUTPUT_OFFSET_HEADER: &str = "output_offset";
/// The reason for a rejection, whose record has the value `{"rejected":{"reason":…}}`.
pub const REJECTED_HEADER: &str = "rejected";
/// A produced record's idempotency key.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

const MAGIC: u8 = 2;

/// The identity and the first sequence of an idempotent producer's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerSequence {
    pub producer_id: i64,
    pub epoch: i16,
    pub first_sequence: i32,
}
