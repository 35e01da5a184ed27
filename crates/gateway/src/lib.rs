//! The HTTP API and the web console.
//!
//! A gateway holds no durable state. It reaches the log nodes with its own certificate, and checks
//! each request's token against its copy of the cluster map. The public modules hold the formats
//! and reports that the command line shares with the HTTP API.

mod access;
pub mod access_log;
pub mod administration;
mod body;
mod coalescer;
mod connection_activity;
mod content_coding;
mod error;
mod extract;
mod https;
mod idempotency_key;
mod isolation;
mod joined_agents;
mod kafka;
mod key_detector;
mod limits;
pub mod lines;
mod node;
mod record_search;
mod response_charge;
mod restore_drain;
mod routes;
mod server;
pub mod tokens;
mod workers;

pub use error::GatewayError;
pub use node::run_node;
pub use tailfold_status as status;
