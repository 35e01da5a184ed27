//! Scenarios that run agents against the production shard service in virtual time.

mod abandoned_receivers;
mod cluster;
mod deltas;
mod held_senders;
mod idle_subscriptions;
mod input_digests;
mod isolation;
mod live_queries;
mod log_node;
mod model;
mod network;
mod refolds;
mod replay_bounds;
mod restores;
mod stalled_workloads;
mod store_backlog;
mod takeover;
mod uploads;
mod waiting_messages;
mod workloads;
