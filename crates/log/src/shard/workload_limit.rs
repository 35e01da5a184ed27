//! The replicated limit on new workloads, which the leader derives from its node's settings.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{AppId, NodeId, records::WorkloadRefusal};

use super::workload_table::WorkloadTable;
use crate::{isolation::Isolation, service::Context};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadLimit {
    /// Of each application, in the whole cluster.
    quota: u64,
    shard_count: u64,
    /// The leader's node, if its workload tables fill their share of its memory budget.
    full_node: Option<NodeId>,
}

impl WorkloadLimit {
    pub fn new(context: &Context<'_>, isolation: &Isolation) -> Self {
        let memory = &isolation.workload_memory;
        Self {
            quota: isolation.config.max_workloads_per_application,
            shard_count: context.cluster_map.shards.len().max(1) as u64,
            full_node: (memory.get_used_bytes() > memory.get_limit_bytes()).then_some(context.node),
        }
    }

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
