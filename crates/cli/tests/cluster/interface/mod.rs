//! The HTTP API and the command line, used as a user would use them.

mod access;
mod audit;
mod backup;
mod backup_under_load;
mod calls;
mod capacity;
mod commands;
mod deployments;
mod effects;
mod encodings;
mod fixture;
mod horizon;
mod https;
mod kafka;
mod live_queries;
mod operations;
mod partitions;
mod pauses;
mod records;
mod rejected_messages;
mod releases;
mod repeated_appends;
mod restore_pause;
mod rewinds;
mod state_changes;
mod workloads;
