//! Decides how many agents an application uses before any of them is busy.
//!
//! An expensive application uses all home agents from its first inputs, so a rising load moves
//! little. A cheap one uses further agents only to bound a takeover or to find room.

use std::time::Duration;

use tailfold_protocol::{
    AppId, MonotonicTime, NodeId,
    agent::{ResourceUse, Utilization},
};

use super::{AgentIndex, Application, Fitness, Fleet, Planner, buckets::BucketTable, to_node};

const MIN_CLASSIFIED_INPUT_COUNT: u8 = 8;
/// A cheap application with more workloads in a shard uses all its agents in the leader's zone. It does
/// so before it fills one, because each move costs a restore.
const MAX_SINGLE_OWNER_WORKLOAD_COUNT: u64 = 3_000;
/// The thousandths of an agent's fold time and memory from which the cheap application that uses the
/// most adds the zone's agents. The first bounds a takeover, at about 40,000 ledger inputs/s.
const ZONE_LIMITS: [u32; 2] = [25, 550];
/// The same for all home agents. Cheap inputs use about three times their fold time.
const HOME_LIMITS: [u32; 2] = [300, 650];
/// Long enough for the agents' reports to show the last change.
const WIDENING_INTERVAL: Duration = Duration::from_secs(1);
const NARROWING_DELAY: Duration = Duration::from_secs(120);
/// A new home agent that is busier gets its work from rebalancing.
const MAX_JOINING_LEVEL: f32 = 0.3;

#[derive(Default)]
pub(super) struct WidthState {
    next_widening_at: MonotonicTime,
    /// Since when the default agent would have sufficed.
    quiet_since: Option<MonotonicTime>,
}

impl Fleet {
    fn list_uses(&self, agent: AgentIndex) -> Option<[ResourceUse; 2]> {
        let Utilization { fold_time, memory } = self.utilizations.get(&agent)?;
        self.is_fit(agent).then_some([*fold_time, *memory])
    }

    /// Returns whether `app` is the largest on an agent at one of `limits`, and one of `targets` is at
    /// most half as full.
    fn is_filled_by(&self, app: AppId, limits: [u32; 2], targets: &[NodeId]) -> bool {
        limits.into_iter().enumerate().any(|(resource, limit)| {
            let get_use = |agent| Some(self.list_uses(agent)?[resource]);
            let mut uses = self.utilizations.keys().filter_map(|agent| get_use(*agent));
            uses.any(|used| {
                let mut target_uses = targets.iter().filter_map(|node| get_use(node.index));
                used.largest_app == Some(app)
                    && used.permille >= limit
                    && target_uses.any(|target| target.permille <= used.permille / 2)
            })
        })
    }

    /// Returns the agent's capacity, or the mean one if it has reported none.
    fn get_weight(&self, agent: AgentIndex) -> f32 {
        let capacities = self.estimates.values().map(|estimate| estimate.get_capacity_cores());
        match (self.estimates.get(&agent), capacities.len()) {
            (Some(estimate), _) => estimate.get_capacity_cores(),
            (None, 0) => 1.0,
            (None, count) => capacities.sum::<f32>() / count as f32,
        }
    }
}

impl Application {
    pub fn is_expensive(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.is_expensive)
    }

    pub fn is_newly_expensive(&self, expensive_input_ns: f32) -> bool {
        let input_ns = self.cost.get_mean_ns(MIN_CLASSIFIED_INPUT_COUNT);
        !self.is_expensive() && !self.is_excluded && input_ns >= Some(expensive_input_ns)
    }

    fn list_owners(&self, fleet: &Fleet) -> Vec<AgentIndex> {
        match &self.table {
            Some(table) => table.list_owners().into_iter().collect(),
            None => fleet.home.default.iter().map(|node| node.index).collect(),
        }
    }

    /// Gives each of `agents` that owns no bucket its share by capacity. Returns whether there was one.
    pub fn add_owners(
        &mut self,
        now: MonotonicTime,
        fleet: &Fleet,
        agents: &[NodeId],
        workload_count: u64,
    ) -> bool {
        let owners = self.list_owners(fleet);
        let Some(first_owner) = owners.first() else { return false };
        let table = self.table.get_or_insert_with(|| BucketTable::new(now, *first_owner).into());
        table.split_buckets(now, workload_count);
        let mut total_weight: f32 = owners.iter().map(|agent| fleet.get_weight(*agent)).sum();
        let added = agents.iter().filter(|node| !owners.contains(&node.index)).inspect(|node| {
            let weight = fleet.get_weight(node.index);
            total_weight += weight;
            table.add_owner(node.index, weight / total_weight);
        });
        added.count() > 0
    }

    /// Returns the agents that a cheap application needs besides its owners.
    fn select_added_agents(&self, fleet: &Fleet, app: AppId, workload_count: u64) -> Vec<NodeId> {
        let is_large = workload_count > MAX_SINGLE_OWNER_WORKLOAD_COUNT;
        let is_largest = |used: &Utilization| {
            [used.fold_time.largest_app, used.memory.largest_app].contains(&Some(app))
        };
        if !is_large && !fleet.utilizations.values().any(is_largest) {
            return Vec::new();
        }
        let owners = self.list_owners(fleet);
        let is_added = |node: &NodeId| !owners.contains(&node.index);
        let zone_agents: Vec<_> = fleet.home.zone.iter().copied().filter(is_added).collect();
        let home_agents: Vec<_> = fleet.home.all.iter().copied().filter(is_added).collect();
        if (is_large && self.table.is_none() && !zone_agents.is_empty())
            || fleet.is_filled_by(app, ZONE_LIMITS, &zone_agents)
        {
            zone_agents
        } else if fleet.is_filled_by(app, HOME_LIMITS, &home_agents) {
            home_agents
        } else {
            Vec::new()
        }
    }

    /// Returns whether all of the owners' work would leave the default agent below half of its limits.
    fn fits_default_agent(&self, fleet: &Fleet, workload_count: u64) -> bool {
        if self.table.is_none()
            || self.is_expensive()
            || (workload_count > MAX_SINGLE_OWNER_WORKLOAD_COUNT && fleet.home.zone.len() > 1)
        {
            return false;
        }
        let mut agents = self.list_owners(fleet);
        agents.extend(fleet.home.default.map(|node| node.index).filter(|x| !agents.contains(x)));
        ZONE_LIMITS.into_iter().enumerate().all(|(resource, limit)| {
            let uses = agents.iter().filter_map(|agent| fleet.list_uses(*agent));
            uses.map(|uses| uses[resource].permille).fold(0, u32::saturating_add) < limit / 2
        })
    }

    /// Returns whether the table has changed.
    fn update_cheap_width(
        &mut self,
        now: MonotonicTime,
        fleet: &Fleet,
        app: AppId,
        workload_count: u64,
    ) -> bool {
        if now < self.width.next_widening_at {
            return false;
        }
        let added = self.select_added_agents(fleet, app, workload_count);
        if !added.is_empty() {
            self.width =
                WidthState { next_widening_at: now + WIDENING_INTERVAL, quiet_since: None };
            return self.add_owners(now, fleet, &added, workload_count);
        }
        let is_quiet = self.fits_default_agent(fleet, workload_count);
        self.width.quiet_since = is_quiet.then(|| self.width.quiet_since.unwrap_or(now));
        let is_due = self.width.quiet_since.is_some_and(|since| since + NARROWING_DELAY <= now);
        self.table.take_if(|_| is_due).is_some()
    }
}

impl Planner {
    /// Returns whether a table has changed.
    pub(super) fn update_widths(
        &mut self,
        now: MonotonicTime,
        workload_counts: &[u64],
        is_round: bool,
    ) -> bool {
        let Self { applications, fleet, joining_agents, planned_indexes, .. } = self;
        planned_indexes.extend(applications.len()..workload_counts.len());
        applications.resize_with(applications.len().max(workload_counts.len()), Default::default);
        let uses = fleet.utilizations.values().flat_map(|used| [used.fold_time, used.memory]);
        let largest_indexes = uses.filter_map(|used| Some(used.largest_app?.0 as usize));
        planned_indexes.extend(largest_indexes.filter(|index| *index < applications.len()));
        let is_ready = |agent: &AgentIndex| {
            fleet.fitnesses.get(agent) == Some(&Fitness::Ready)
                && fleet.estimates.contains_key(agent)
        };
        let joined: Vec<_> = (joining_agents.extract_if(.., is_ready))
            .filter(|agent| fleet.estimates[agent].get_recent_level() < MAX_JOINING_LEVEL)
            .map(to_node)
            .collect();
        let mut has_changes = false;
        planned_indexes.retain(|&index| {
            let (app, application) = (AppId(index as u32), &mut applications[index]);
            let Some(&count) = workload_counts.get(index) else { return true };
            if application.is_newly_expensive(self.expensive_input_ns) {
                let agents = Vec::from_iter(fleet.home.all.iter().copied());
                application.add_owners(now, fleet, &agents, count);
                application.table.iter_mut().for_each(|table| table.is_expensive = true);
                has_changes = true;
            } else if let Some(table) = &mut application.table {
                table.split_buckets(now, count);
                let input_ns = application.cost.get_mean_ns(MIN_CLASSIFIED_INPUT_COUNT);
                if table.is_expensive
                    && input_ns.is_some_and(|ns| ns < self.expensive_input_ns / 2.0)
                {
                    (table.is_expensive, has_changes) = (false, true);
                }
                let is_eligible =
                    |node: &NodeId| table.is_expensive || fleet.home.zone.contains(node);
                let agents: Vec<_> = joined.iter().copied().filter(is_eligible).collect();
                has_changes |=
                    !agents.is_empty() && application.add_owners(now, fleet, &agents, count);
            }
            if is_round && !application.is_expensive() && !application.is_excluded {
                has_changes |= application.update_cheap_width(now, fleet, app, count);
            }
            !is_round
                || application.table.is_some()
                || application.is_excluded
                || application.is_newly_expensive(self.expensive_input_ns)
                || count > MAX_SINGLE_OWNER_WORKLOAD_COUNT
        });
        has_changes
    }
}
