//! The node agent that runs workloads.
//!
//! An agent has no durable state. Shard leaders connect to it, assign workloads and push inputs;
//! it folds them and answers with conditional steps. [`Agent`] is the state machine without I/O,
//! and [`run_node`] drives it with real sockets.

mod application_table;
mod charge;
mod config;
mod delta_queue;
mod fetcher;
mod guest_pool;
mod host;
mod inputs;
mod instance;
mod job_queue;
mod known_leaders;
mod large_steps;
mod load;
mod load_meter;
mod loop_time;
mod machine;
mod memory;
mod module_downloads;
mod node;
mod port;
mod preloader;
mod priority;
mod refold;
mod report_pacing;
mod schedule;
mod scope;
mod shard;
mod slot;
mod sweeper;
mod tables;
mod uncommitted_results;
mod uploader;
mod utilization;

pub use config::{AgentConfig, SpeculationDefect, StateObserver, StateOrigin};
pub use load_meter::{LoadMeter, LoadSample, is_load_urgent};
pub use machine::Agent;
pub use node::{NodeError, run_node};
