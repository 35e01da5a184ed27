//! Decides which agents a shard's leader dials.
//!
//! The home agents are always dialed. Other agents are dialed as substitutes while the shard has too few
//! agents or zones, when the planner looks for room, and many at a time while inputs wait and no agent responds.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, NodeId, Role, Term, agent::Placement, cluster::NodeInfo};
use tailfold_service::Context;

use crate::{
    affinity::select_home_agents,
    agent_table::{AgentTable, LinkIndex, is_link_unused},
    health::Status,
    link::Link,
};

const DIAL_INTERVAL: Duration = Duration::from_millis(250);
const OUTAGE_DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// The number of dials doubles in each round of an outage, up to this count.
const MAX_DIALS_PER_ROUND: usize = 32;

/// An agent that was dialed for its room stays connected this long, and then while it has buckets.
const TRIAL_DURATION: Duration = Duration::from_millis(500);

pub(crate) struct AgentConnector {
    term: Term,
    map_version: u64,
    /// The agents that are not home agents, in the order of their next dials.
    candidates: Vec<NodeId>,
    /// Whether no agent of the map can replace a draining one.
    is_every_agent_draining: bool,
    seed: u64,
    last_round_at: MonotonicTime,
    outage_dial_count: usize,
}

impl AgentConnector {
    /// Dials the agents of `placement` and presumes their leases, so that no workload moves.
    pub fn new(
        context: &mut Context<'_>,
        agent_table: &mut AgentTable,
        placement: &Placement,
        term: Term,
        seed: u64,
    ) -> Self {
        for node in &placement.agents {
            let mut link = Link::new(*node);
            link.dial(context, term);
            link.health.has_lease = link.is_connected();
            agent_table.links.push(link);
        }
        let last_round_at = context.now.monotonic;
        let candidates = Vec::new();
        let mut connector = Self {
            term,
            map_version: 0,
            candidates,
            is_every_agent_draining: false,
            seed,
            last_round_at,
            outage_dial_count: 1,
        };
        connector.apply_cluster_map(context, agent_table);
        connector
    }

    /// Updates the links from the cluster map, and returns whether the map is new.
    pub fn apply_cluster_map(
        &mut self,
        context: &Context<'_>,
        agent_table: &mut AgentTable,
    ) -> bool {
        let map = context.cluster_map;
        if std::mem::replace(&mut self.map_version, map.version) == map.version {
            return false;
        }
        self.candidates = map.list_nodes(Role::Agent).map(|(node, _)| node).collect();
        self.is_every_agent_draining =
            map.list_nodes(Role::Agent).all(|(_, info)| info.is_draining);
        let min_count = agent_table.config.min_agents_per_shard.max(1);
        let home_agents = select_home_agents(map, context.group, min_count);
        let mut home = home_agents.all.clone();
        home.extend(home_agents.lane.filter(|_| agent_table.legacy_placement.has_lane_spread()));
        let mut is_changed = *agent_table.planner.get_home_agents() != home_agents;
        agent_table.planner.set_home_agents(home_agents);
        self.candidates.retain(|node| !home.contains(node));
        let start = self.seed % self.candidates.len().max(1) as u64;
        self.candidates.rotate_left(start as usize);
        for link in &mut agent_table.links {
            let is_home = home.contains(&link.node);
            is_changed |= std::mem::replace(&mut link.is_home, is_home) != is_home;
        }
        for node in home {
            let index = find_or_add_link(agent_table, node);
            is_changed |= !std::mem::replace(&mut agent_table.get_link_mut(index).is_home, true);
        }
        for link in &mut agent_table.links {
            is_changed |= copy_node_info(context, link);
        }
        agent_table.version += u32::from(is_changed);
        true
    }

    /// Dials the agents that are due, and returns the time of the next dial.
    pub fn dial_agents(
        &mut self,
        context: &mut Context<'_>,
        agent_table: &mut AgentTable,
        has_workloads: bool,
        needs_agent: bool,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        let is_outage = needs_agent && !agent_table.has_responsive_agent();
        let uses_draining = is_outage || self.is_every_agent_draining;
        let should_dial = |link: &Link| {
            link.is_home && !link.is_connected() && (uses_draining || !link.is_draining)
        };
        for link in
            agent_table.links.iter_mut().filter(|link| should_dial(link) && link.redial_at <= now)
        {
            link.dial(context, self.term);
        }
        let interval = if is_outage { OUTAGE_DIAL_INTERVAL } else { DIAL_INTERVAL };
        let is_first_round = is_outage && self.outage_dial_count == 1;
        if has_workloads && (is_first_round || self.last_round_at + interval <= now) {
            self.last_round_at = now;
            self.dial_substitutes(context, agent_table, is_outage);
        }
        let redials =
            agent_table.links.iter().filter(|link| should_dial(link)).map(|link| link.redial_at);
        redials.chain(is_outage.then(|| self.last_round_at + interval)).min()
    }

    fn dial_substitutes(
        &mut self,
        context: &mut Context<'_>,
        agent_table: &mut AgentTable,
        is_outage: bool,
    ) {
        let is_member = |link: &&Link| !matches!(link.status, Status::Down | Status::Leaving);
        let zones: Vec<_> =
            agent_table.links.iter().filter(is_member).map(|link| &link.zone).collect();
        let missing_count = agent_table.config.min_agents_per_shard.saturating_sub(zones.len());
        self.outage_dial_count =
            if is_outage { MAX_DIALS_PER_ROUND.min(self.outage_dial_count * 2) } else { 1 };
        let (dial_count, excluded_zone) = match missing_count {
            _ if is_outage => (self.outage_dial_count, None),
            0 if zones.iter().all(|zone| *zone == zones[0]) => (1, zones.first().copied().cloned()),
            _ => (missing_count, None),
        };
        let is_eligible = |info: &NodeInfo| {
            (is_outage || !info.is_draining) && Some(&info.zone) != excluded_zone.as_ref()
        };
        self.dial_candidates(context, agent_table, dial_count, is_eligible, MonotonicTime(0));
    }

    /// Dials `dial_count` further agents, whose room the planner can then use.
    pub fn start_trials(
        &mut self,
        context: &mut Context<'_>,
        agent_table: &mut AgentTable,
        dial_count: usize,
    ) {
        let ends_at = context.now.monotonic + TRIAL_DURATION;
        self.dial_candidates(context, agent_table, dial_count, |info| !info.is_draining, ends_at);
    }

    fn dial_candidates(
        &mut self,
        context: &mut Context<'_>,
        agent_table: &mut AgentTable,
        mut dial_count: usize,
        is_eligible: impl Fn(&NodeInfo) -> bool,
        trial_ends_at: MonotonicTime,
    ) {
        let map = context.cluster_map;
        let mut visited_count = 0;
        for node in &self.candidates {
            if dial_count == 0 {
                break;
            }
            visited_count += 1;
            if !is_eligible(&map.nodes[node]) {
                continue;
            }
            let index = find_or_add_link(agent_table, *node);
            let link = agent_table.get_link_mut(index);
            if !link.is_connected() {
                copy_node_info(context, link);
                link.dial(context, self.term);
                link.health.trial_ends_at = trial_ends_at;
                dial_count -= 1;
            }
        }
        self.candidates.rotate_left(visited_count);
    }
}

fn find_or_add_link(agent_table: &mut AgentTable, node: NodeId) -> LinkIndex {
    if let Some(index) = agent_table.find_link(|link| link.node == node) {
        return index;
    }
    let Some(index) = agent_table.find_link(is_link_unused) else {
        agent_table.links.push(Link::new(node));
        return (agent_table.links.len() - 1) as LinkIndex;
    };
    *agent_table.get_link_mut(index) = Link::new(node);
    index
}

/// Returns whether the link's zone changed.
fn copy_node_info(context: &Context<'_>, link: &mut Link) -> bool {
    let info = context.cluster_map.nodes.get(&link.node);
    link.is_draining = info.is_none_or(|info| info.is_draining);
    let new_zone = info.map(|info| &info.zone).filter(|zone| **zone != link.zone);
    new_zone.inspect(|zone| link.zone.clone_from(zone)).is_some()
}
