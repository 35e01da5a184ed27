//! The Kafka protocol, request by request. clients/kafka/tests runs stock clients.

mod access;
pub(super) mod consumers;
mod groups;
mod partial_batches;
mod producers;
mod repetitions;
mod restore;
mod seeks;
mod slow_disks;
mod stale_commits;
pub(super) mod support;
mod unavailable_shards;
