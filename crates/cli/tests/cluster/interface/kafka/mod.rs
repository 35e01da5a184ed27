//! The Kafka protocol, request by request. clients/kafka/tests runs stock clients.

mod access;
mod consumers;
mod groups;
mod producers;
mod support;
