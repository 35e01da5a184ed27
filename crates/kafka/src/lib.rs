//! Serves the Kafka protocol on a gateway's connections. docs/kafka.md describes the mapping.
//!
//! The topic `APP` takes an application's inputs, and `APP.outputs` returns its outputs with one
//! partition for each shard. Every gateway serves every partition, and all durable state is on the
//! shards.
//!
//! The simulator runs this crate on a Tokio runtime with a virtual clock. So that a seed reproduces
//! a run, each `select!` is `biased`, and random values come from [`BrokerConfig::random`].

mod access;
mod broker;
mod configs;
mod connection;
mod error;
mod fetch;
mod frames;
mod groups;
mod limits;
mod metadata;
mod peer_probe;
mod presence;
mod produce;
pub mod records;
mod sasl;

pub use broker::{BrokerConfig, MapSource};
pub use connection::KafkaServer;
pub use error::Refusal;
pub use limits::KafkaLimits;
pub use presence::Presence;

/// Appended to an application's name, it names the topic of its outputs.
pub const OUTPUT_TOPIC_SUFFIX: &str = ".outputs";
