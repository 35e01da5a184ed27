//! Model checks and scenario files, both of which run [`tailfold_consensus::RaftNode`] itself.

mod checks;
mod first_elections;
mod flow_control;
mod format;
mod generations;
mod group;
mod host;
mod model;
mod overrides;
mod restored_memory;
mod sampling;
mod scenarios;
mod stops;
mod unproven_disks;
