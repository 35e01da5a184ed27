//! The replicated limit on new workloads, which the leader derives from its node's settings.

use serde::{Deserialize, Serialize};

use tailfold_protocol::{AppId, NodeId, records::WorkloadRefusal};

use crate::workload_table::WorkloadTable;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadLimit {
    /// Of each application, in the whole cluster.
    pub quota: u64,
    pub shard_count: u64,
    /// The leader's node, if an application's tables fill their share of its memory budget.
    pub full_node: Option<NodeId>,
    /// Of each application, in this shard.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub max_kafka_producer_count: Option<usize>,
    /// Those applications. Before format version 3, the shard selects them by their workload counts.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub full_apps: Option<Vec<AppId>>,
}

impl WorkloadLimit {
    /// Returns why `app` cannot have another workload in `table`.
    pub fn find_refusal(&self, table: &WorkloadTable, app: AppId) -> Option<WorkloadRefusal> {
        let count = table.count_workloads(app);
        if count >= self.quota.div_ceil(self.shard_count)
            || table.len() >= tailfold_storage::FIRST_AUXILIARY_ROW as usize
        {
            return Some(WorkloadRefusal::Quota(self.quota));
        }
        let is_full = |_: &NodeId| match &self.full_apps {
            Some(apps) => apps.contains(&app),
            None => count >= table.get_largest_application_count() / 4,
        };
        self.full_node.filter(is_full).map(WorkloadRefusal::Memory)
    }
}
