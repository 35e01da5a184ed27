//! Decides which agents own a shard's workloads, from measured demand and capacity. It has no I/O.
//!
//! An application starts on the shard's default agent, because each further agent with inputs costs
//! two frames and a wake-up in every proposal interval. The other modules each make one decision:
//!
//! | Module | Decision |
//! |---|---|
//! | `width` | How many agents an application uses before any is busy |
//! | `rebalancing` | Which buckets leave a busy or an unfit agent, and for which others |
//! | `memory` | Which buckets leave an agent that is short of memory |
//! | `borrowing` | When the shard uses agents beyond its home agents |
//!
//! Leaders do not coordinate. Each takes the same fraction of its own work from a busy agent, and
//! draws the targets at random by their room, so together they move about what one planner would.
//! journal/measured-placement.md has the alternatives and the measurements.

mod agent_estimate;
mod borrowing;
mod buckets;
mod demand;
mod memory;
mod rebalancing;
#[cfg(test)]
mod tests;
mod width;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_protocol::{
    AppId, MonotonicTime, NodeId, Role, WorkloadIndex,
    agent::{AgentLoad, OwnerTable, ShardUsage, Utilization},
};

use self::{
    agent_estimate::AgentEstimate, borrowing::Borrower, buckets::BucketTable, demand::InputCost,
};
use crate::affinity::HomeAgents;

/// The index of an agent's [`NodeId`].
type AgentIndex = u32;

/// The interval of the decisions that no overload and no failure requires at once.
pub const PLANNING_INTERVAL: Duration = Duration::from_millis(250);
/// An agent keeps the instance of a workload for this long after the end of its assignment.
const RELEASED_INSTANCE_LIFETIME: Duration = Duration::from_secs(30);
/// The resolution of the arrival counts under load.
const COUNT_INTERVAL: Duration = Duration::from_millis(50);

/// Whether an agent can run workloads. An agent without one is not connected, or is leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// It has left inputs unanswered, and is likely to return.
    Suspected,
    /// It keeps its workloads and gets no others, because it is still compiling.
    Starting,
    Ready,
}

/// The result of [`Planner::plan_placement`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PlanSummary {
    /// Whether [`Planner::find_owner`] has another result for some workload.
    pub has_changes: bool,
    /// Whether buckets left a fit agent because of its load.
    pub has_load_moves: bool,
    /// Whether some left because of its memory, so that idle workloads must move too.
    pub has_memory_moves: bool,
    /// The number of further agents that the shard should connect to.
    pub dial_count: usize,
}

/// Where a workload belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkloadOwner {
    pub owner: NodeId,
    /// Precedes `owner`, which is or was unfit.
    pub substitute: Option<NodeId>,
    /// Has the workload's instance, unless this leader has assigned it elsewhere.
    pub inherited: Option<NodeId>,
    /// Has had a standby of a workload in the same bucket, possibly under an earlier leader.
    pub standby: Option<NodeId>,
}

#[derive(Default)]
struct Application {
    /// `None` while the default agent owns all workloads.
    table: Option<Box<BucketTable>>,
    /// Whether the planner leaves it where a leader of release 0.4 has put it.
    is_excluded: bool,
    cost: InputCost,
    /// A moving average of the sizes of its reported workloads.
    workload_bytes: f32,
    width: width::WidthState,
}

/// The agents of the shard, as of the last plan.
#[derive(Default)]
struct Fleet {
    home: HomeAgents,
    fitnesses: BTreeMap<AgentIndex, Fitness>,
    /// Lacks the agents of release 0.4, which take part in no rebalancing.
    estimates: BTreeMap<AgentIndex, AgentEstimate>,
    utilizations: BTreeMap<AgentIndex, Utilization>,
}

impl Fleet {
    fn is_fit(&self, agent: AgentIndex) -> bool {
        self.fitnesses.get(&agent).is_some_and(|fitness| *fitness != Fitness::Suspected)
    }

    fn is_home(&self, agent: AgentIndex) -> bool {
        self.home.all.contains(&to_node(agent))
    }
}

fn to_node(agent: AgentIndex) -> NodeId {
    NodeId::new(Role::Agent, agent)
}

/// The placement policy of one shard's leader.
pub struct Planner {
    /// An application is expensive from this mean cost of an input, and cheap again below half of it.
    expensive_input_ns: f32,
    /// By application id.
    applications: Vec<Application>,
    /// The indexes of those that have a table or can need one. No plan visits the others.
    planned_indexes: BTreeSet<usize>,
    fleet: Fleet,
    /// The home agents that are new in the cluster map, until they are ready.
    joining_agents: BTreeSet<AgentIndex>,
    /// The owners and substitutes in all tables.
    used_agents: BTreeSet<AgentIndex>,
    has_substitutes: bool,
    has_waiting_restores: bool,
    borrower: Borrower,
    random: rebalancing::Random,
    started_at: MonotonicTime,
    /// Whether the agents still have the instances that the previous leader assigned.
    has_inherited_instances: bool,
    next_round_at: MonotonicTime,
    next_count_at: MonotonicTime,
    /// Whether a table has changed outside [`Self::plan_placement`].
    has_unplanned_changes: bool,
}

impl Planner {
    /// Continues from the `tables` that the previous leader replicated.
    pub fn new(
        now: MonotonicTime,
        expensive_input_us: u32,
        tables: &BTreeMap<AppId, OwnerTable>,
        seed: u64,
    ) -> Self {
        let mut planner = Self {
            expensive_input_ns: expensive_input_us as f32 * 1e3,
            applications: Vec::new(),
            planned_indexes: BTreeSet::new(),
            fleet: Fleet::default(),
            joining_agents: BTreeSet::new(),
            used_agents: BTreeSet::new(),
            has_substitutes: false,
            has_waiting_restores: false,
            borrower: Borrower::default(),
            random: rebalancing::Random::new(seed),
            started_at: now,
            has_inherited_instances: true,
            next_round_at: now,
            next_count_at: now,
            has_unplanned_changes: false,
        };
        for (app, stored) in tables {
            planner.get_application_mut(*app).table =
                BucketTable::from_stored(now, stored).map(Box::new);
        }
        planner.update_used_agents();
        planner
    }

    pub fn build_tables(&self) -> BTreeMap<AppId, OwnerTable> {
        self.list_planned()
            .filter_map(|(index, application)| {
                Some((AppId(index as u32), application.table.as_ref()?.build_stored()))
            })
            .collect()
    }

    pub fn set_home_agents(&mut self, home: HomeAgents) {
        if !self.fleet.home.all.is_empty() {
            let added = home.all.difference(&self.fleet.home.all);
            self.joining_agents.extend(added.map(|node| node.index));
        }
        self.joining_agents.retain(|agent| home.all.contains(&to_node(*agent)));
        self.fleet.home = home;
    }

    pub fn get_home_agents(&self) -> &HomeAgents {
        &self.fleet.home
    }

    /// Returns `None` if the application has no table, and so belongs to the default agent.
    #[inline]
    pub fn find_owner(&self, app: AppId, workload: WorkloadIndex) -> Option<WorkloadOwner> {
        let table = self.applications.get(app.0 as usize)?.table.as_ref()?;
        let bucket = &table.buckets[table.locate_bucket(workload)];
        Some(WorkloadOwner {
            owner: to_node(bucket.owner),
            substitute: bucket.substitute.map(to_node),
            inherited: bucket.inherited_agent.filter(|_| self.has_inherited_instances).map(to_node),
            standby: bucket.standby.map(to_node),
        })
    }

    pub fn is_agent_used(&self, agent: NodeId) -> bool {
        self.used_agents.contains(&agent.index)
    }

    fn list_planned(&self) -> impl Iterator<Item = (usize, &Application)> {
        self.planned_indexes.iter().map(|index| (*index, &self.applications[*index]))
    }

    fn get_application_mut(&mut self, app: AppId) -> &mut Application {
        self.planned_indexes.insert(app.0 as usize);
        let length = self.applications.len().max(app.0 as usize + 1);
        self.applications.resize_with(length, Application::default);
        &mut self.applications[app.0 as usize]
    }

    #[inline]
    fn find_table_mut(&mut self, app: AppId) -> Option<&mut BucketTable> {
        self.applications.get_mut(app.0 as usize)?.table.as_deref_mut()
    }

    #[inline]
    pub fn record_input(&mut self, app: AppId, workload: WorkloadIndex) {
        if let Some(table) = self.find_table_mut(app) {
            table.demand.record_input(table.locate_bucket(workload));
        }
    }

    /// Records that `agent` has the state of `workload` and follows its owner.
    pub fn record_standby(&mut self, app: AppId, workload: WorkloadIndex, agent: NodeId) {
        let Some(table) = self.find_table_mut(app) else { return };
        let index = table.locate_bucket(workload);
        let bucket = &mut table.buckets[index];
        if bucket.get_agent() != agent.index {
            self.has_unplanned_changes |= bucket.standby.replace(agent.index) != Some(agent.index);
        }
    }

    /// Returns whether the agent is overloaded, so that [`Self::plan_placement`] is due.
    pub fn record_load(&mut self, now: MonotonicTime, agent: NodeId, load: AgentLoad) -> bool {
        let estimate = (self.fleet.estimates.entry(agent.index))
            .and_modify(|estimate| estimate.record_load(now, load))
            .or_insert_with(|| AgentEstimate::new(now, load));
        let is_overloaded = estimate.is_overloaded();
        if self.next_count_at <= now && !self.used_agents.is_empty() {
            self.update_counts(now);
        }
        is_overloaded && self.used_agents.contains(&agent.index)
    }

    fn update_counts(&mut self, now: MonotonicTime) {
        self.next_count_at = now + COUNT_INTERVAL;
        for index in &self.planned_indexes {
            self.applications[*index]
                .table
                .iter_mut()
                .for_each(|table| table.demand.update_counts(now));
        }
    }

    /// While restores wait for the leader's link, no bucket moves because of load. Its restore would
    /// only delay the earlier ones, whose effect the agents' levels do not show yet.
    pub fn set_waiting_restores(&mut self, has_waiting_restores: bool) {
        self.has_waiting_restores = has_waiting_restores;
    }

    pub fn record_utilization(&mut self, agent: NodeId, utilization: Utilization) {
        self.fleet.utilizations.insert(agent.index, utilization);
    }

    /// Returns whether an application has become expensive, so that [`Self::plan_placement`] is due.
    /// Ignores the applications that no plan has seen.
    pub fn record_usage(&mut self, usage: &ShardUsage) -> bool {
        let mut is_plan_due = false;
        for (app, usage) in &usage.applications {
            let Some(application) = self.applications.get_mut(app.0 as usize) else { continue };
            application.cost.record_usage(*usage);
            self.planned_indexes.insert(app.0 as usize);
            is_plan_due |= application.is_newly_expensive(self.expensive_input_ns);
        }
        for usage in &usage.workloads {
            let Some(application) = self.applications.get_mut(usage.app.0 as usize) else {
                continue;
            };
            application.workload_bytes +=
                (usage.memory_bytes as f32 - application.workload_bytes) / 16.0;
            application.table.iter_mut().for_each(|table| table.record_usage(usage));
        }
        is_plan_due
    }

    /// Leaves `app` without a table until [`Self::adopt_owners`].
    pub(crate) fn exclude_application(&mut self, app: AppId) {
        self.get_application_mut(app).is_excluded = true;
    }

    /// Divides an excluded application among `agents`.
    pub(crate) fn adopt_owners(&mut self, now: MonotonicTime, app: AppId, agents: &[NodeId]) {
        let application = &mut self.applications[app.0 as usize];
        assert!(std::mem::take(&mut application.is_excluded), "application {app} is not excluded");
        self.has_unplanned_changes |= application.add_owners(now, &self.fleet, agents, 0);
    }

    /// Makes every change that is due. Call it at each [`PLANNING_INTERVAL`], when an agent's fitness
    /// changes, and when a report asks for it. `workload_counts` is by application id.
    pub fn plan_placement(
        &mut self,
        now: MonotonicTime,
        agents: impl IntoIterator<Item = (NodeId, Fitness)>,
        workload_counts: &[u64],
    ) -> PlanSummary {
        let fitnesses: BTreeMap<_, _> =
            agents.into_iter().map(|(node, fitness)| (node.index, fitness)).collect();
        let fleet = &mut self.fleet;
        for agent in fleet.fitnesses.keys().filter(|agent| !fitnesses.contains_key(agent)) {
            fleet.estimates.remove(agent);
            fleet.utilizations.remove(agent);
        }
        let previous_fitnesses = std::mem::replace(&mut fleet.fitnesses, fitnesses);
        let has_new_fitness = previous_fitnesses != fleet.fitnesses;
        let is_round = self.next_round_at <= now;
        if is_round {
            self.has_inherited_instances = now < self.started_at + RELEASED_INSTANCE_LIFETIME;
            self.next_round_at = now.get_next_multiple(PLANNING_INTERVAL);
        }
        let mut has_changes = std::mem::take(&mut self.has_unplanned_changes);
        has_changes |= self.update_widths(now, workload_counts, is_round);
        self.update_counts(now);
        if has_changes {
            self.update_used_agents();
        }
        let has_substitutions = (has_changes || has_new_fitness || is_round)
            && (self.end_substitutions(now, &previous_fitnesses, is_round)
                | self.replace_unfit_agents());
        let has_memory_moves = is_round && self.relieve_memory(now);
        let can_move = !self.has_waiting_restores;
        let has_load_moves = (can_move && self.relieve_agents(now, is_round)) || has_memory_moves;
        if (can_move && is_round && self.return_borrowed_agent(now))
            || has_substitutions
            || has_load_moves
        {
            self.update_used_agents();
            has_changes = true;
        }
        PlanSummary {
            has_changes,
            has_load_moves,
            has_memory_moves,
            dial_count: if can_move { self.count_dials(now) } else { 0 },
        }
    }

    fn update_used_agents(&mut self) {
        self.used_agents.clear();
        self.has_substitutes = false;
        for table in
            self.planned_indexes.iter().filter_map(|index| self.applications[*index].table.as_ref())
        {
            let buckets = table.buckets.iter();
            self.has_substitutes |= buckets.clone().any(|bucket| bucket.substitute.is_some());
            self.used_agents.extend(buckets.flat_map(|bucket| [bucket.owner, bucket.get_agent()]));
        }
    }
}
