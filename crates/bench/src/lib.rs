//! The load generator, fault injection and the checkers.
//!
//! [`load`] applies open-loop load and checks every output in bounded memory. [`history`] records
//! every operation of a lighter, mixed load and checks the record against each promise. Both use
//! only the public clients.

pub mod clock;
pub mod cluster;
pub mod cores;
pub mod faults;
pub mod gateway_client;
pub mod guests;
pub mod http_connection;
pub mod kafka_client;
mod librdkafka;
pub mod load;
pub mod recording;
pub mod transfers;
pub mod violation;
