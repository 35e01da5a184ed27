//! Tests with real processes. They share one binary because linking is slow.

mod agent_faults;
mod audit;
mod clock_faults;
mod degraded_nodes;
mod disk_faults;
mod end_to_end;
mod format_versions;
mod gateway_faults;
mod guests;
mod interface;
mod joining;
mod log_faults;
mod log_isolation;
mod membership;
mod native_access;
mod object_stores;
mod operator_recovery;
mod overload;
mod random_faults;
mod reboots;
mod retention;
mod scenario;
mod startup;
mod stored_formats;
mod support;
mod transfers;
