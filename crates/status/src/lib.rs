//! Reports on the cluster and its workloads, with the cause of each problem and what to do.
//!
//! [`ClusterReport::new`] does no I/O, so the simulator checks the verdict that operators get.

mod applications;
mod backup;
mod cluster;
mod degradation;
mod diagnosis;
mod gateways;
mod import;
mod kafka;
mod legal_holds;
mod load;
mod message_losses;
mod observations;
mod series;
mod throttles;
mod versions;
mod waits;
mod workload;

pub use self::import::{ImportReport, IncompleteFile};
pub use applications::{
    ApplicationHealth, ApplicationReport, PauseReport, list_application_reports,
};
pub use backup::{BackupReport, DamagedObjectReport, MAX_BACKUP_AGE};
pub use cluster::{AgentReport, ClusterReport, Counts, LogNodeReport, NodeState, ShardReport};
pub use diagnosis::{Problem, format_list};
pub use gateways::{GatewayReport, probe_gateways};
pub use legal_holds::{LegalHoldList, LegalHoldReport};
pub use load::{
    AgentLoadReport, ApplicationLoadReport, BusyWorkloadReport, CostReport, HeadroomReport,
    LoadReport, ZoneLossReport, fetch_load_report,
};
pub use observations::{Observations, fetch_cluster_report};
pub use series::render_cluster_metrics;
pub use throttles::ThrottleReport;
pub use versions::VersionReport;
pub use waits::WaitReport;
pub use workload::{WorkloadReport, fetch_workload_report, list_workload_reports};
