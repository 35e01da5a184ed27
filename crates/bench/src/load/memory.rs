//! Compares the private memory of each process with its budget.

use std::{collections::BTreeMap, convert::Infallible, fmt, time::Duration};

use anyhow::Context;
use serde::Serialize;
use tailfold_protocol::Role;

use crate::cluster::ManagedCluster;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const BUDGET_METRIC: &str = "tailfold_memory_budget_bytes";

/// The processes of one role have the same budget.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RoleMemory {
    pub budget_bytes: u64,
    /// Of the largest process.
    pub peak_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct MemoryReport {
    pub is_within_budgets: bool,
    pub by_role: BTreeMap<Role, RoleMemory>,
}

impl MemoryReport {
    /// Reads each role's budget from the metrics of its first node.
    pub async fn fetch_budgets(cluster: &ManagedCluster) -> anyhow::Result<Self> {
        let mut by_role = BTreeMap::new();
        for role in [Role::Log, Role::Agent, Role::Gateway] {
            let node = cluster.list_nodes(role)[0];
            let metrics = cluster.fetch_metrics(node).await?;
            let line = metrics.lines().find(|line| line.starts_with(BUDGET_METRIC));
            let budget_bytes = line
                .and_then(|line| line.rsplit(' ').next()?.parse().ok())
                .with_context(|| format!("{node} does not report {BUDGET_METRIC}"))?;
            by_role.insert(role, RoleMemory { budget_bytes, peak_bytes: 0 });
        }
        Ok(Self { is_within_budgets: true, by_role })
    }

    pub async fn sample_forever(&mut self, cluster: &ManagedCluster) -> Infallible {
        loop {
            for (role, pid) in cluster.list_processes() {
                self.record_sample(
                    role,
                    tailfold_transport::read_private_memory_bytes(pid).unwrap_or(0),
                );
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn record_sample(&mut self, role: Role, size_bytes: u64) {
        let memory = self.by_role.get_mut(&role).expect("every role has a budget");
        memory.peak_bytes = memory.peak_bytes.max(size_bytes);
        self.is_within_budgets &= size_bytes <= memory.budget_bytes;
    }
}

impl fmt::Display for MemoryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.is_within_budgets { "within the budgets" } else { "OVER BUDGET" };
        formatter.write_str(verdict)?;
        self.by_role.iter().try_for_each(|(role, RoleMemory { budget_bytes, peak_bytes })| {
            write!(
                formatter,
                ", {} {} of {} MiB",
                role.as_str(),
                peak_bytes >> 20,
                budget_bytes >> 20
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_temporary_excess() {
        let by_role = [(Role::Log, RoleMemory { budget_bytes: 100, peak_bytes: 0 })].into();
        let mut report = MemoryReport { is_within_budgets: true, by_role };
        report.record_sample(Role::Log, 100);
        assert!(report.is_within_budgets);
        report.record_sample(Role::Log, 101);
        report.record_sample(Role::Log, 50);
        assert_eq!((report.is_within_budgets, report.by_role[&Role::Log].peak_bytes), (false, 101));
    }
}
