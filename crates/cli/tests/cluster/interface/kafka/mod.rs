//! The Kafka protocol, request by request. clients/kafka/tests runs stock clients.

mod access;
mod consumers;
mod groups;
mod partial_batches;
mod producers;
mod restore;
mod support;
