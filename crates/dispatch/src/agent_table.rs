//! The agents of one shard: their statuses, and the choice of owner and standby.
//!
//! # Invariants
//!
//! - `version` increases whenever the result of a selection can change.
//! - A link is dialed, or its index reused, only while its status is `Down`. Its assignments end
//!   then, and each route drops them at its next use.

use tailfold_protocol::{AppId, GroupId, MonotonicTime, NodeId, WorkloadIndex, agent::Placement};

use crate::{
    DispatchCounters, affinity::compute_score, config::DispatchConfig, health::Status,
    legacy_placement::LegacyPlacement, link::Link, planner::Planner,
};

/// An index in [`AgentTable::links`].
pub(crate) type LinkIndex = u16;

pub(crate) struct AgentTable {
    pub shard: GroupId,
    pub config: DispatchConfig,
    pub links: Vec<Link>,
    pub planner: Planner,
    pub legacy_placement: LegacyPlacement,
    pub version: u32,
    pub counters: DispatchCounters,
}

impl AgentTable {
    pub fn new(
        now: MonotonicTime,
        shard: GroupId,
        config: DispatchConfig,
        placement: &Placement,
        seed: u64,
    ) -> Self {
        let mut planner =
            Planner::new(now, config.expensive_input_us, &placement.owner_tables, seed);
        Self {
            shard,
            config,
            links: Vec::new(),
            legacy_placement: LegacyPlacement::new(placement, &mut planner),
            planner,
            version: 1,
            counters: DispatchCounters::default(),
        }
    }

    #[inline]
    pub fn get_link(&self, index: LinkIndex) -> &Link {
        &self.links[usize::from(index)]
    }

    #[inline]
    pub fn get_link_mut(&mut self, index: LinkIndex) -> &mut Link {
        &mut self.links[usize::from(index)]
    }

    pub fn find_link(&self, predicate: impl FnMut(&Link) -> bool) -> Option<LinkIndex> {
        self.links.iter().position(predicate).map(|index| index as LinkIndex)
    }

    /// Shortens `links`, over which each poll passes. No route may have a feed of a link that is
    /// down, as at the end of a full sweep.
    pub fn remove_unused_links(&mut self) {
        while self.links.pop_if(|link| is_link_unused(link)).is_some() {}
    }

    pub fn has_responsive_agent(&self) -> bool {
        self.links.iter().any(|link| link.status.is_responsive())
    }

    pub fn list_lease_holders(&self) -> Vec<NodeId> {
        let holders = self.links.iter().filter(|link| link.health.has_lease);
        let mut nodes: Vec<_> = holders.map(|link| link.node).collect();
        nodes.sort_unstable();
        nodes
    }

    /// Derives each link's status, and returns whether one changed.
    pub fn update_statuses(&mut self, now: MonotonicTime) -> bool {
        let mut statuses: Vec<_> = self.links.iter().map(|link| derive_status(link, now)).collect();
        // A substitute stays while the shard borrows it, or has too few agents or zones without it.
        let is_member = |link: &&Link| link.is_home && derive_status(link, now).is_healthy();
        let mut zones: Vec<_> =
            self.links.iter().filter(is_member).map(|link| &link.zone).collect();
        for (link, status) in self.links.iter().zip(&mut statuses) {
            if *status == Status::Substitute {
                let adds_zone = zones.iter().all(|zone| *zone == zones[0] && **zone != link.zone);
                let is_borrowed =
                    now < link.health.trial_ends_at || self.planner.is_agent_used(link.node);
                if zones.len() < self.config.min_agents_per_shard || adds_zone || is_borrowed {
                    zones.push(&link.zone);
                } else {
                    *status = Status::Leaving;
                }
            }
        }
        let mut is_changed = false;
        for (link, status) in self.links.iter_mut().zip(statuses) {
            if link.status == Status::Down {
                link.lease_table_version = self.version + 1;
            }
            is_changed |= std::mem::replace(&mut link.status, status) != status;
        }
        self.version += u32::from(is_changed);
        is_changed
    }

    /// Returns the responsive agent that should own `workload`.
    ///
    /// If the planned owner is unfit and has no substitute, the result is the planner's standby, or else the agent that
    /// [`Self::select_successor`] returned for it, so that a standby becomes the owner. The same holds
    /// while it is still loading its modules, if that successor is not.
    pub fn select_owner(&self, workload: WorkloadIndex, app: AppId) -> Option<LinkIndex> {
        let (planned, home) =
            (self.planner.find_owner(app, workload), self.planner.get_home_agents());
        let owner = (planned.map(|planned| planned.owner))
            .or_else(|| self.legacy_placement.find_owner(home, self.shard, (app, workload)))
            .or(home.default);
        let find_agent = |agent: Option<NodeId>| self.find_link(|link| Some(link.node) == agent);
        let first = find_agent(owner);
        let status = first.map_or(Status::Down, |index| self.get_link(index).status);
        let is_ready = |index: &LinkIndex| {
            let link = self.get_link(*index);
            link.status.is_healthy() && !link.channel.is_starting
        };
        let substitute = find_agent(planned.and_then(|planned| planned.substitute));
        let find_standby = || find_agent(planned?.standby).filter(is_ready);
        if let Some(index) =
            substitute.filter(is_ready).or(first.filter(is_ready)).or_else(find_standby)
        {
            return Some(index);
        }
        let successor = self.select_successor(workload, first);
        let is_better = successor.is_some_and(|index| match status.is_healthy() {
            true => is_ready(&index),
            false => self.get_link(index).status > status,
        });
        if is_better { successor } else { first.filter(|_| status.is_responsive()) }
    }

    /// Returns the healthy agent that ran `workload` under the previous leader.
    pub fn find_inherited_owner(&self, workload: WorkloadIndex, app: AppId) -> Option<LinkIndex> {
        let agent = self.planner.find_owner(app, workload)?.inherited?;
        self.find_link(|link| link.node == agent && link.status.is_healthy())
    }

    /// Returns the healthy agent in another zone than `owner` that has had a standby in the bucket of `workload`.
    pub fn find_planned_standby(
        &self,
        (app, workload): (AppId, WorkloadIndex),
        owner: LinkIndex,
    ) -> Option<LinkIndex> {
        let agent = self.planner.find_owner(app, workload)?.standby?;
        let owner_zone = &self.get_link(owner).zone;
        self.find_link(|link| {
            link.node == agent && link.status.is_healthy() && link.zone != *owner_zone
        })
    }

    /// Returns the best responsive agent other than `owner`, in another zone if there is one.
    pub fn select_successor(
        &self,
        workload: WorkloadIndex,
        owner: Option<LinkIndex>,
    ) -> Option<LinkIndex> {
        let owner_zone = owner.map(|index| &self.get_link(index).zone);
        let get_rank = |link: &Link| {
            let is_other_zone = Some(&link.zone) != owner_zone;
            let score = compute_score(self.shard, workload, link.node);
            (
                link.status.min(Status::Substitute),
                !link.channel.is_starting,
                is_other_zone,
                link.status,
                score,
            )
        };
        (self.enumerate_links())
            .filter(|(index, link)| Some(*index) != owner && link.status.is_responsive())
            .max_by_key(|(_, link)| get_rank(link))
            .map(|(index, _)| index)
    }

    /// Returns a responsive agent that is not in `excluded`. Successive attempts cycle through all.
    pub fn select_other_agent(
        &self,
        workload: WorkloadIndex,
        excluded: [Option<LinkIndex>; 2],
        attempt: usize,
    ) -> Option<LinkIndex> {
        let mut others: Vec<_> = (self.enumerate_links())
            .filter(|(index, link)| {
                !excluded.contains(&Some(*index)) && link.status.is_responsive()
            })
            .collect();
        others.sort_by_key(|(_, link)| compute_score(self.shard, workload, link.node));
        Some(others[attempt.checked_rem(others.len())?].0)
    }

    pub fn enumerate_links(&self) -> impl Iterator<Item = (LinkIndex, &Link)> {
        (0..).zip(&self.links)
    }
}

pub(crate) fn is_link_unused(link: &Link) -> bool {
    !link.is_home && !link.is_connected() && link.status == Status::Down
}

fn derive_status(link: &Link, now: MonotonicTime) -> Status {
    if !link.health.has_lease {
        Status::Down
    } else if link.health.is_suspected {
        Status::Suspected
    } else if link.is_draining || link.channel.is_stopping {
        Status::Leaving
    } else if link.health.is_on_probation(now) {
        Status::OnProbation
    } else if link.is_home {
        Status::Home
    } else {
        Status::Substitute
    }
}
