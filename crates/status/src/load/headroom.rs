//! How much more the agents can carry, with all zones and without one.

use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::ToSchema;

use super::AgentLoadReport;
use crate::Problem;

/// Above this, placement has too little room to keep the agents' queues short.
const MAX_UTILIZATION: f64 = 0.85;

/// The sums over the agents. A draining agent has load and no capacity.
#[derive(Debug, Serialize, ToSchema)]
pub struct HeadroomReport {
    pub busy_cores: f64,
    pub capacity_cores: f64,
    pub utilization: f64,
    /// The further load until the utilization is 85%, which is the most to plan for.
    pub spare_cores: f64,
    /// The estimated size of all instances.
    pub state_bytes: u64,
    pub memory_budget_bytes: u64,
    /// Null if the agents are in one zone.
    pub zone_loss: Option<ZoneLossReport>,
}

/// The present load on the agents that remain after the worst loss of one zone.
#[derive(Debug, Serialize, ToSchema)]
pub struct ZoneLossReport {
    /// The zone with the most capacity.
    pub zone: String,
    pub utilization: f64,
    /// Without the zone that has the most memory.
    pub memory_budget_bytes: u64,
    /// Whether `utilization` is at most 85% and the instances fit into `memory_budget_bytes`.
    pub is_tolerated: bool,
}

impl HeadroomReport {
    /// Returns `None` if no agent has capacity.
    pub(super) fn new(agents: &[AgentLoadReport], state_bytes: u64) -> Option<Self> {
        let mut zones = BTreeMap::<&str, (f64, u64)>::new();
        for agent in agents.iter().filter(|agent| !agent.is_draining && agent.capacity_cores > 0.0)
        {
            let (cores, size_bytes) = zones.entry(&agent.zone).or_default();
            *cores += agent.capacity_cores;
            *size_bytes += agent.memory_budget_bytes;
        }
        let busy_cores = agents.iter().map(|agent| agent.busy_cores).sum();
        let capacity_cores = zones.values().map(|(cores, _)| cores).sum();
        let memory_budget_bytes: u64 = zones.values().map(|(_, size_bytes)| size_bytes).sum();
        let (zone, (zone_cores, _)) =
            zones.iter().max_by(|left, right| left.1.0.total_cmp(&right.1.0))?;
        let zone_bytes = zones.values().map(|(_, size_bytes)| size_bytes).max()?;
        let zone_loss = (zones.len() > 1).then(|| {
            let utilization = busy_cores / (capacity_cores - zone_cores);
            let memory_budget_bytes = memory_budget_bytes - zone_bytes;
            let is_tolerated = utilization <= MAX_UTILIZATION && state_bytes <= memory_budget_bytes;
            ZoneLossReport {
                zone: (*zone).to_owned(),
                utilization,
                memory_budget_bytes,
                is_tolerated,
            }
        });
        Some(Self {
            busy_cores,
            capacity_cores,
            utilization: busy_cores / capacity_cores,
            spare_cores: (MAX_UTILIZATION * capacity_cores - busy_cores).max(0.0),
            state_bytes,
            memory_budget_bytes,
            zone_loss,
        })
    }

    pub(super) fn diagnose_capacity(&self) -> Option<Problem> {
        let count_missing_cores =
            |utilization: f64| self.busy_cores / MAX_UTILIZATION - self.busy_cores / utilization;
        if self.utilization > MAX_UTILIZATION {
            return Some(Problem::new(
                format!(
                    "The agents are {:.0}% busy, so inputs wait for a core.",
                    100.0 * self.utilization
                ),
                format!(
                    "Add agents with at least {:.1} more cores, or make a guest cheaper. `tailfold top` shows which uses the most.",
                    count_missing_cores(self.utilization)
                ),
            ));
        }
        let loss = self.zone_loss.as_ref().filter(|loss| !loss.is_tolerated)?;
        Some(if loss.utilization > MAX_UTILIZATION {
            Problem::new(
                format!(
                    "Without the zone {:?}, the other agents would be {:.0}% busy.",
                    loss.zone,
                    100.0 * loss.utilization
                ),
                format!(
                    "Add agents with at least {:.1} more cores in the other zones.",
                    count_missing_cores(loss.utilization)
                ),
            )
        } else {
            Problem::new(
                format!(
                    "Without one zone, the agents would have {} MiB of memory for {} MiB of states.",
                    loss.memory_budget_bytes >> 20,
                    self.state_bytes >> 20
                ),
                "Add agents or memory. An input of a state that does not fit waits for its restore.",
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{NodeId, Role};

    use super::*;

    /// Each of the three zones has ten cores and 1 GiB.
    fn compute_headroom(utilization: f64, state_bytes: u64, draining_zone: &str) -> HeadroomReport {
        let agents = ["a", "b", "c"].map(|zone| AgentLoadReport {
            id: NodeId::new(Role::Agent, 0),
            zone: zone.into(),
            is_draining: zone == draining_zone,
            busy_cores: 10.0 * utilization,
            capacity_cores: 10.0,
            utilization,
            wait_ms: 0,
            memory_bytes: 0,
            memory_budget_bytes: 1 << 30,
        });
        HeadroomReport::new(&agents, state_bytes).unwrap()
    }

    #[test]
    fn advises_by_the_capacity_that_remains_without_a_zone() {
        let diagnose = |utilization, state_bytes, draining_zone| {
            let problem =
                compute_headroom(utilization, state_bytes, draining_zone).diagnose_capacity();
            problem.map(|Problem { cause, action }| format!("{cause} {action}")).unwrap_or_default()
        };
        assert_eq!(diagnose(0.55, 2 << 30, ""), "");
        assert!((compute_headroom(0.55, 0, "").spare_cores - 9.0).abs() < 1e-9);
        for (text, expected) in [
            (diagnose(0.7, 0, ""), "would be 105% busy. Add agents with at least 4.7 more cores"),
            (
                diagnose(0.9, 0, ""),
                "90% busy, so inputs wait for a core. Add agents with at least 1.8 ",
            ),
            (diagnose(0.1, 3 << 30, ""), "2048 MiB of memory for 3072 MiB"),
            (diagnose(0.4, 0, "a"), "would be 120% busy"),
        ] {
            assert!(text.contains(expected), "{text}");
        }
    }
}
