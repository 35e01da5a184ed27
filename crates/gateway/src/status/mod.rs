//! Reports on the cluster and its workloads, with the cause of each problem and what to do.

mod applications;
mod backup;
mod cluster;
mod degradation;
mod diagnosis;
mod gateways;
mod series;
mod throttles;
mod versions;
mod workload;

pub use applications::{
    ApplicationHealth, ApplicationReport, PauseReport, list_application_reports,
};
pub use backup::{BackupReport, DamagedObjectReport};
pub use cluster::{
    AgentReport, ClusterReport, Counts, LogNodeReport, NodeState, ShardReport, fetch_cluster_report,
};
pub use diagnosis::{Problem, format_list};
pub use gateways::GatewayReport;
pub(crate) use series::render_cluster_metrics;
pub use throttles::ThrottleReport;
pub use versions::VersionReport;
pub use workload::{WorkloadReport, fetch_workload_report, list_workload_reports};
