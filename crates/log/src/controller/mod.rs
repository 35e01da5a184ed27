//! Decides where groups should run. It acts only on the node that leads the metadata group.
//!
//! The controller only edits placements in the cluster map; each group's leader then moves its own
//! membership. It keeps no durable state, and a wrong decision costs data movement, never data.

mod elections;
mod planner;

use std::{collections::BTreeMap, time::Duration};

use tailfold_health::PeerView;
use tailfold_protocol::{
    GroupId, MonotonicTime, NodeId, Role, metadata::Change, replication::GroupReport,
};

use self::{
    elections::ElectionMonitor,
    planner::{NodeCondition, Observation, is_moving, plan_placement},
};
use crate::lane_io::LaneInfo;

/// The controller makes one change per interval at most.
const PLANNING_INTERVAL: Duration = Duration::from_millis(500);
/// Reports arrive every second. A group without a recent one has no leader.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Controller {
    reports: BTreeMap<GroupId, (GroupReport, MonotonicTime)>,
    elections: ElectionMonitor,
    /// When each log node was last heard, or first missed. Empty unless this node leads.
    last_contacts: BTreeMap<NodeId, MonotonicTime>,
    /// Since when each log node has reported damage. Empty unless this node leads.
    damage_times: BTreeMap<NodeId, MonotonicTime>,
    next_planning_at: MonotonicTime,
}

impl Controller {
    pub fn handle_report(&mut self, now: MonotonicTime, group: GroupId, report: GroupReport) {
        self.elections.record_term(now, group, report.term);
        self.reports.insert(group, (report, now));
    }

    /// Returns the next change to propose, if one is due.
    pub fn tick(
        &mut self,
        lane: &LaneInfo,
        peers: &dyn PeerView,
        is_leading: bool,
    ) -> Option<Change> {
        let now = lane.now.monotonic;
        if !is_leading {
            self.last_contacts.clear();
            self.damage_times.clear();
            self.elections = ElectionMonitor::default();
            self.next_planning_at = now + REPORT_LIFETIME;
        }
        if now < self.next_planning_at {
            return None;
        }
        self.next_planning_at = now + PLANNING_INTERVAL;
        self.reports.retain(|_, (_, at)| now.duration_since(*at) < REPORT_LIFETIME);
        self.last_contacts.retain(|node, _| lane.map.nodes.contains_key(node));
        self.damage_times.retain(|node, _| {
            lane.map.nodes.contains_key(node)
                && peers.get_health(*node).is_none_or(|health| health.has_damage)
        });
        let timeout = lane.get_config().dead_node_timeout;
        let conditions = lane.map.list_nodes(Role::Log).map(|(node, info)| {
            let health = peers.get_health(node);
            let last_contact = self.last_contacts.entry(node).or_insert(now);
            if health.is_some() {
                *last_contact = now;
            }
            let is_dead = now.duration_since(*last_contact) >= timeout;
            let is_damaged = health.is_some_and(|health| health.has_damage)
                && now.duration_since(*self.damage_times.entry(node).or_insert(now)) >= timeout;
            let condition = match health {
                _ if is_dead => NodeCondition::Dead,
                _ if info.is_draining => NodeCondition::Leaving,
                None => NodeCondition::Impaired,
                Some(health) if health.is_stopping => NodeCondition::Impaired,
                Some(health) if health.is_disk_full => NodeCondition::DiskFull,
                Some(_) if is_damaged => NodeCondition::Damaged,
                Some(_) => NodeCondition::Healthy,
            };
            (node, condition)
        });
        for (group, (report, _)) in &self.reports {
            if lane.map.get_placement(*group).is_some_and(|placement| is_moving(placement, report))
            {
                self.elections.expect_elections(now, *group);
            }
        }
        let observation = Observation {
            map: &lane.map,
            conditions: conditions.collect(),
            are_loads_reliable: self.elections.is_quiet(now),
            reports: self.reports.iter().map(|(group, (report, _))| (*group, report)).collect(),
        };
        let (group, placement) = plan_placement(&observation)?;
        self.elections.expect_elections(now, group);
        let replicas: Vec<_> = placement.replicas.iter().map(NodeId::to_string).collect();
        tracing::info!(%group, ?replicas, "changing a placement");
        Some(Change::SetPlacements(vec![(group, placement)]))
    }
}
