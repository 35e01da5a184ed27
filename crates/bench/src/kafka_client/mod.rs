//! A small Kafka client without TLS, so that checks and tests need only Rust.

mod connection;
mod consumer;
mod producer;

pub use connection::{KafkaConnection, KafkaGateways};
pub use consumer::{KafkaConsumer, build_fetch_request};
pub(crate) use consumer::{convert_record, list_partition_offsets};
pub use producer::{KafkaProducer, build_produce_request};
