//! The agents of one shard: failure detection, and the choice of owner and standby.
//!
//! # Invariants
//!
//! - `epoch` increases whenever the result of a selection can change.
//! - A link is dialed, or its index reused, only while its status is `Down`. The dispatcher
//!   removes the assignments of such a link before that.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{GroupId, MonotonicTime, NodeId, WorkloadIndex, agent::Placement};

use super::{
    DispatchCounters,
    affinity::compute_score,
    config::{DispatchConfig, TakeoverPolicy},
    health::Status,
    link::Link,
};
use crate::service::Context;

/// The hedge budget holds this many hedges and regains one per interval.
const HEDGE_BURST_COUNT: u32 = 4;
const HEDGE_REFILL_INTERVAL: Duration = Duration::from_secs(2);
/// Multiplies the hedge timeout while the budget is spent.
const OVER_BUDGET_TIMEOUT_FACTOR: u32 = 5;

/// An index in [`Roster::links`].
pub(super) type LinkIndex = u16;

pub(super) struct Roster {
    pub shard: GroupId,
    pub config: DispatchConfig,
    pub links: Vec<Link>,
    pub overrides: BTreeMap<WorkloadIndex, NodeId>,
    pub epoch: u32,
    pub counters: DispatchCounters,
    /// The time at which the hedge budget is full again.
    budget_full_at: MonotonicTime,
}

impl Roster {
    pub fn new(shard: GroupId, config: DispatchConfig, placement: &Placement) -> Self {
        Self {
            shard,
            config,
            links: Vec::new(),
            overrides: placement.overrides.clone(),
            epoch: 1,
            counters: DispatchCounters::default(),
            budget_full_at: MonotonicTime(0),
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

    pub fn has_responsive_agent(&self) -> bool {
        self.links.iter().any(|link| link.status.is_responsive())
    }

    pub fn list_lease_holders(&self) -> Vec<NodeId> {
        let holders = self.links.iter().filter(|link| link.health.has_lease);
        let mut nodes: Vec<_> = holders.map(|link| link.node).collect();
        nodes.sort_unstable();
        nodes
    }

    /// Suspects agents that leave inputs unanswered, and disconnects those whose lease expired.
    pub fn detect_failures(&mut self, context: &mut Context<'_>) {
        let now = context.now.monotonic;
        for index in 0..self.links.len() {
            let timeout = self.get_hedge_timeout(now);
            let link = &mut self.links[index];
            if get_lease_deadline(link, &self.config).is_some_and(|deadline| deadline <= now) {
                if link.health.has_lease {
                    tracing::warn!(shard = %self.shard, agent = %link.node, "the lease expired");
                    self.counters.record_move("lease_expiry");
                }
                link.disconnect(context);
            } else if get_hedge_deadline(link, timeout).is_some_and(|deadline| deadline <= now) {
                tracing::info!(shard = %self.shard, agent = %link.node, "inputs are unanswered");
                link.health.suspect(now);
                self.budget_full_at = self.budget_full_at.max(now) + HEDGE_REFILL_INTERVAL;
                self.counters.record_hedge();
            }
        }
    }

    /// Returns the earliest time at which [`Self::detect_failures`] can have an effect.
    pub fn get_failure_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let timeout = self.get_hedge_timeout(now);
        let list_deadlines =
            |link| [get_lease_deadline(link, &self.config), get_hedge_deadline(link, timeout)];
        self.links.iter().flat_map(list_deadlines).flatten().min()
    }

    /// Frequent suspicions indicate overload, which hedging amplifies, so they raise the timeout.
    fn get_hedge_timeout(&self, now: MonotonicTime) -> Option<Duration> {
        let spent = self.budget_full_at.duration_since(now);
        let has_budget = spent <= HEDGE_REFILL_INTERVAL * (HEDGE_BURST_COUNT - 1);
        let factor = if has_budget { 1 } else { OVER_BUDGET_TIMEOUT_FACTOR };
        self.config.takeover_policy.is_hedging().then(|| self.config.get_hedge_timeout() * factor)
    }

    /// Derives each link's status, and returns whether one changed.
    pub fn update_statuses(&mut self, now: MonotonicTime) -> bool {
        let mut statuses: Vec<_> = self.links.iter().map(|link| derive_status(link, now)).collect();
        // A recruit stays while the shard has too few agents, or too few zones, without it.
        let is_member = |link: &&Link| link.is_home && derive_status(link, now).is_healthy();
        let mut zones: Vec<_> =
            self.links.iter().filter(is_member).map(|link| &link.zone).collect();
        for (link, status) in self.links.iter().zip(&mut statuses) {
            if *status == Status::Recruit {
                let adds_zone = zones.iter().all(|zone| *zone == zones[0] && **zone != link.zone);
                if zones.len() < self.config.min_agents_per_shard || adds_zone {
                    zones.push(&link.zone);
                } else {
                    *status = Status::Leaving;
                }
            }
        }
        let mut is_changed = false;
        for (link, status) in self.links.iter_mut().zip(statuses) {
            is_changed |= std::mem::replace(&mut link.status, status) != status;
        }
        self.epoch += u32::from(is_changed);
        is_changed
    }

    /// Returns the responsive agent that should own `workload`.
    ///
    /// If the top-ranked home agent is unfit, the result is the agent that
    /// [`Self::select_successor`] returned for it, so that a standby becomes the owner.
    pub fn select_owner(&self, workload: WorkloadIndex) -> Option<LinkIndex> {
        let pinned = self
            .overrides
            .get(&workload)
            .and_then(|node| self.find_link(|link| link.node == *node));
        let first = pinned.or_else(|| {
            let home_links = self.enumerate_links().filter(|(_, link)| link.is_home);
            let get_score = |link: &Link| compute_score(self.shard, workload, link.node);
            home_links.max_by_key(|(_, link)| get_score(link)).map(|(index, _)| index)
        });
        let status = first.map_or(Status::Down, |index| self.get_link(index).status);
        if status.is_healthy() {
            return first;
        }
        let successor = self.select_successor(workload, first);
        let is_better = successor.is_some_and(|index| self.get_link(index).status > status);
        if is_better { successor } else { first.filter(|_| status.is_responsive()) }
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
            (link.status.min(Status::Recruit), is_other_zone, link.status, score)
        };
        (self.enumerate_links())
            .filter(|(index, link)| Some(*index) != owner && link.status.is_responsive())
            .max_by_key(|(_, link)| get_rank(link))
            .map(|(index, _)| index)
    }

    pub fn enumerate_links(&self) -> impl Iterator<Item = (LinkIndex, &Link)> {
        (0..).zip(&self.links)
    }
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
        Status::Recruit
    }
}

fn get_lease_deadline(link: &Link, config: &DispatchConfig) -> Option<MonotonicTime> {
    let ignores_lease = config.takeover_policy == TakeoverPolicy::TwoOwnersForTests;
    let can_expire = link.is_connected() && !(ignores_lease && link.health.has_lease);
    can_expire.then(|| link.health.renewed_at + config.get_lease_timeout())
}

fn get_hedge_deadline(link: &Link, timeout: Option<Duration>) -> Option<MonotonicTime> {
    let since = link.channel.get_unanswered_since().filter(|_| !link.health.is_suspected)?;
    Some(since + timeout?)
}
