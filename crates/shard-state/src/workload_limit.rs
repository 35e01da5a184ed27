//! The replicated limit on new workloads, which the leader derives from its node's settings.

use serde::{Deserialize, Serialize};

use tailfold_protocol::{AppId, NodeId, records::WorkloadRefusal};

use crate::workload_table::WorkloadTable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadLimit {
    /// Of each application, in the whole cluster.
    pub quota: u64,
    pub shard_count: u64,
    /// The leader's node, if its workload tables fill their share of its memory budget.
    pub full_node: Option<NodeId>,
    /// Of each application, in this shard.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub max_kafka_producer_count: Option<usize>,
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
        // An application with a small part of the table did not fill the memory.
        self.full_node
            .filter(|_| count >= table.get_largest_application_count() / 4)
            .map(WorkloadRefusal::Memory)
    }
}
