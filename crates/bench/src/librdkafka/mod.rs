//! A producer and a consumer on librdkafka, which is loaded at run time so that the build does not
//! depend on it.

mod clients;
mod library;

pub use clients::{LibrdkafkaConsumer, LibrdkafkaProducer};
pub use library::Librdkafka;
