//! Describes a shard's requests for the access log.

use tailfold_protocol::{
    AppId, Role,
    access::Action,
    access_log::{Access, AccessBatch, AccessTarget},
    cluster::ClusterMap,
    shard::{ShardRequest, WorkloadQuery, WorkloadRef},
    table::TableQuery,
};
use tailfold_service::{Session, get_application_name};

use crate::admission::select_action;

/// Returns the operation of a request that reads inputs, stored states or tables.
fn find_logged_operation(request: &ShardRequest) -> Option<&'static str> {
    match request {
        ShardRequest::Read { query, .. } => match query {
            WorkloadQuery::Inputs { .. } | WorkloadQuery::FaultInputs { .. } => Some("inputs"),
            WorkloadQuery::Chunk { .. } | WorkloadQuery::Deltas { .. } => Some("snapshots"),
            _ => None,
        },
        ShardRequest::ReadTables { query: TableQuery::Installed, .. } => None,
        ShardRequest::ReadTables { .. } => Some("table"),
        _ => None,
    }
}

pub fn describe_target(map: &ClusterMap, request: &ShardRequest) -> AccessTarget {
    let describe = |operation, app: AppId, key: &str| {
        let operation = find_logged_operation(request).unwrap_or(operation);
        AccessTarget::new(operation, get_application_name(map, app).ok(), Some(key))
    };
    match request {
        ShardRequest::Read { workload: WorkloadRef::Key { app, key }, query } => {
            let operation = match select_action(query) {
                Action::Audit => "inputs",
                Action::ReadOutputs => "outputs",
                Action::Query => "query",
                _ => "status",
            };
            describe(operation, *app, key)
        }
        // Any record of the batch can have caused the refusal.
        ShardRequest::Append(append) => {
            describe("append", append.records.get_first_application(), "")
        }
        ShardRequest::OpenProducer
        | ShardRequest::OpenPortableProducer { .. }
        | ShardRequest::FindKeys(_)
        | ShardRequest::FindPrefix(_)
        | ShardRequest::RecordPrefix { .. } => AccessTarget::new("append", None, None),
        ShardRequest::Subscribe { app, key_prefix, .. } => describe("outputs", *app, key_prefix),
        ShardRequest::ListWorkloads { app, key_prefix, .. } => {
            describe("workloads", *app, key_prefix)
        }
        ShardRequest::Redrive(redrive) => describe("redrive", redrive.app, &redrive.key),
        ShardRequest::Import(import) => describe("import", import.app, ""),
        ShardRequest::GetModule { app, .. } => describe("module", *app, ""),
        ShardRequest::ReadTables { app, .. } => describe("table", *app, ""),
        ShardRequest::GetStatus => AccessTarget::new("status", None, None),
        _ => AccessTarget::new("other", None, None),
    }
}

/// Returns what the access log must have before the admitted `request` is answered. A gateway states
/// its callers' reads, and a node's own are not logged.
pub fn list_accesses(map: &ClusterMap, session: &Session, request: &ShardRequest) -> AccessBatch {
    if session.peer.role != Role::Client || find_logged_operation(request).is_none() {
        return Vec::new();
    }
    vec![(Access::new_read(session.find_author(map), describe_target(map, request)), 1)]
}
