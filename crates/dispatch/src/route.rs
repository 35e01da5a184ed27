//! The assignments of one workload, and the rule that changes them.
//!
//! A planned move never interrupts output: the new agent first folds as a standby, and becomes
//! the owner when it reports that it is ready. After a failure the successor owns at once, and a
//! suspected owner keeps its assignment until the successor is ready. A new leader starts from the
//! agent that its predecessor used, so its first moves have a handover too.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use tailfold_protocol::{
    InputOffset, WorkloadIndex,
    agent::{Assignment, AssignmentRole, FeedItem},
};

use tailfold_shard_state::Workload;

use crate::{
    WorkloadMap,
    agent_table::{AgentTable, LinkIndex},
    config::TakeoverPolicy,
    health::Status,
    link::Urgency,
};

/// An acting owner, the intended owner and a standby.
const MAX_FEEDS: usize = 3;

/// One agent's assignment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Feed {
    pub link: LinkIndex,
    pub role: AssignmentRole,
    pub is_ready: bool,
    /// Whether items were skipped, so that the agent needs the assignment again.
    pub is_stale: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Route {
    pub feeds: ArrayVec<Feed, MAX_FEEDS>,
    /// The offset after the last input that this leader routed. Inputs that are sent before their
    /// commit put it above the workload's input tail.
    pub routed_tail: InputOffset,
    /// The version of the agent table that `feeds` reflects.
    pub table_version: u32,
    /// The table version at which `feeds` had no assignment of a link that had been down.
    checked_table_version: u32,
    /// The number of boundaries in the latest assignments.
    pub boundary_count: u32,
    /// The tick of the last step, or of the input that ended the last idle period.
    pub progress_tick: u32,
    /// The number of waiting inputs, unless the workload is paused.
    pub backlog_count: u32,
    /// A lower bound on the messages among them. Those that waited at the start of the leadership
    /// or at the end of a pause do not count.
    pub message_count: u32,
    /// A lower bound that includes those, from format version 4. It only frees the producers' credit,
    /// so that a resumed workload processes the messages that waited instead of being paused again.
    pub stored_message_count: u32,
    /// Whether the workload was idle before a timer's input, and has not processed that.
    pub is_woken: bool,
    pub is_slow_to_restore: bool,
    /// Whether inputs have waited for long although the owner responds.
    pub is_stalled: bool,
    /// While `is_stalled`, the number of agents that were tried as a third owner.
    pub third_owner_count: u8,
    /// Whether the next step lacks credit.
    pub is_held: bool,
    pub is_watched: bool,
    /// The restores that have received a snapshot among timers since the last commit.
    pub timer_restore_count: u8,
}

type Plan = ArrayVec<(LinkIndex, AssignmentRole), MAX_FEEDS>;

impl Feed {
    /// Queues `item` unless the agent's window is full. A skipped item makes the feed stale.
    #[inline]
    pub fn push_item(
        &mut self,
        agent_table: &mut AgentTable,
        index: WorkloadIndex,
        item: &FeedItem<'_>,
        urgency: Urgency,
    ) {
        if self.is_stale {
            return;
        }
        let window_bytes = agent_table.config.window_bytes;
        let channel = &mut agent_table.get_link_mut(self.link).channel;
        if channel.get_unacknowledged_bytes() < window_bytes {
            channel.push_item(item, urgency);
        } else {
            self.is_stale = true;
            channel.stale_workloads.push_back(index);
        }
    }

    pub fn push_assignment(
        &mut self,
        agent_table: &mut AgentTable,
        index: WorkloadIndex,
        workload: &Workload,
        routed_tail: InputOffset,
    ) {
        let assignment = Assignment {
            workload: index,
            role: self.role,
            app: workload.app,
            initial_deployment: workload.initial_deployment,
            boundaries: workload.boundaries.clone(),
            position: workload.position,
            // To its agents, a paused workload is idle.
            input_tail: workload
                .get_pause()
                .map_or(workload.input_tail.max(routed_tail), |pause| pause.offset),
            revision: workload.revision,
            skips: workload.list_skips().to_vec(),
            key: workload.key.to_string(),
            snapshot_offset: workload.snapshots.latest_offset,
        };
        self.push_item(
            agent_table,
            index,
            &FeedItem::Assign(Box::new(assignment)),
            Urgency::NeedsAnswer,
        );
    }

    pub fn push_release(&self, agent_table: &mut AgentTable, index: WorkloadIndex) {
        let channel = &mut agent_table.get_link_mut(self.link).channel;
        channel.push_item(&FeedItem::Release(index), Urgency::NextFlush);
    }
}

impl WorkloadMap<Route> {
    /// Returns the route, without the assignments that ended with their agent's lease.
    #[inline]
    pub(crate) fn get_route(
        &mut self,
        agent_table: &AgentTable,
        index: WorkloadIndex,
    ) -> &mut Route {
        let route = self.get_or_default(index);
        if route.checked_table_version != agent_table.version {
            route.feeds = route.list_feeds(agent_table).copied().collect();
            route.checked_table_version = agent_table.version;
        }
        route
    }
}

impl Route {
    /// Returns the assignments whose agent still has the lease under which it received them.
    pub fn list_feeds(&self, agent_table: &AgentTable) -> impl Iterator<Item = &Feed> {
        self.feeds.iter().filter(|feed| {
            let link = agent_table.get_link(feed.link);
            link.status != Status::Down && link.lease_table_version <= self.checked_table_version
        })
    }

    /// Returns whether the workload needs an agent before its next input.
    #[inline]
    pub fn is_needed(&self) -> bool {
        self.backlog_count > 0 || self.is_slow_to_restore
    }

    #[inline]
    pub fn watch_if_needed(&mut self, index: WorkloadIndex, watched: &mut VecDeque<WorkloadIndex>) {
        if self.is_needed() && !std::mem::replace(&mut self.is_watched, true) {
            watched.push_back(index);
        }
    }

    pub fn find_feed(&mut self, link: LinkIndex) -> Option<&mut Feed> {
        self.feeds.iter_mut().find(|feed| feed.link == link)
    }

    /// Moves the assignments one step toward the agent table's choice. Returns whether it sent one.
    pub fn reconcile(
        &mut self,
        agent_table: &mut AgentTable,
        index: WorkloadIndex,
        workload: &Workload,
    ) -> bool {
        self.table_version = agent_table.version;
        let Some(plan) = self.plan_roles(agent_table, index, workload) else { return false };
        let has_new_role = (plan.iter())
            .any(|(link, role)| self.find_feed(*link).is_none_or(|feed| feed.role != *role));
        self.feeds.retain(|feed| {
            let is_planned = plan.iter().any(|(link, _)| *link == feed.link);
            if !is_planned {
                feed.push_release(agent_table, index);
            }
            is_planned
        });
        let routed_tail = self.routed_tail;
        for (link, role) in plan {
            match self.find_feed(link) {
                Some(feed) if feed.role == role => {}
                Some(feed) => {
                    feed.role = role;
                    feed.push_assignment(agent_table, index, workload, routed_tail);
                }
                None => {
                    let mut feed = Feed { link, role, is_ready: false, is_stale: false };
                    feed.push_assignment(agent_table, index, workload, routed_tail);
                    self.feeds.push(feed);
                }
            }
        }
        has_new_role
    }

    /// Returns an agent that already has the workload and can be the standby of `owner`. Another one
    /// would have to restore it, which a short suspicion does not justify.
    fn find_standby(&self, agent_table: &AgentTable, owner: LinkIndex) -> Option<LinkIndex> {
        let owner_zone = &agent_table.get_link(owner).zone;
        let standbys = self.feeds.iter().filter(|feed| {
            let link = agent_table.get_link(feed.link);
            link.zone != *owner_zone && link.status != Status::Leaving
        });
        standbys.max_by_key(|feed| feed.is_ready).map(|feed| feed.link)
    }

    /// Returns `None` if no agent responds.
    fn plan_roles(
        &self,
        agent_table: &AgentTable,
        index: WorkloadIndex,
        &Workload { app, position, .. }: &Workload,
    ) -> Option<Plan> {
        if self.is_held {
            let standbys = self.feeds.iter().filter(|feed| !feed.role.is_owner);
            return Some(standbys.map(|feed| (feed.link, feed.role)).collect());
        }
        let policy = agent_table.config.takeover_policy;
        let intended = agent_table.select_owner(index, app)?;
        let has_second_owner = self.is_stalled || policy == TakeoverPolicy::TwoOwnersForTests;
        let requires_standby = policy.requires_standby(self.is_slow_to_restore);
        let successor = (has_second_owner || requires_standby)
            .then(|| {
                let kept = (self.find_standby(agent_table, intended))
                    .or_else(|| agent_table.find_planned_standby((app, index), intended))
                    .filter(|_| !has_second_owner);
                kept.or_else(|| agent_table.select_successor(index, Some(intended)))
            })
            .flatten();

        let get_status = |feed: &Feed| agent_table.get_link(feed.link).status;
        let intended_feed = self.feeds.iter().find(|feed| feed.link == intended);
        let is_settled = intended_feed.is_some_and(|feed| feed.is_ready);
        // The agent that keeps the workload going until the intended owner is ready.
        let interim = (self.feeds.iter())
            .filter(|feed| {
                !is_settled && feed.link != intended && (feed.role.is_owner || feed.is_ready)
            })
            .max_by_key(|feed| {
                (get_status(feed).is_responsive(), feed.role.is_owner, feed.is_ready)
            });
        let is_inherited = self.feeds.is_empty() && position.next_input_offset > InputOffset(0);
        let inherited = is_inherited.then(|| agent_table.find_inherited_owner(index, app));
        let interim =
            interim.map(|feed| feed.link).or(inherited.flatten().filter(|link| *link != intended));
        let intended_owns = has_second_owner
            || intended_feed.is_some_and(|feed| feed.role.is_owner)
            || interim.is_none_or(|link| agent_table.get_link(link).status == Status::Suspected);

        let mut plan = Plan::new();
        let mut add_role =
            |link, is_owner: bool| match plan.iter_mut().find(|entry| entry.0 == link) {
                Some((_, role)) => role.is_owner |= is_owner,
                None => plan.push((link, AssignmentRole { is_owner, takes_snapshots: false })),
            };
        let third_owner = (self.third_owner_count.checked_sub(1))
            .filter(|_| self.is_stalled)
            .and_then(|attempt| {
                agent_table.select_other_agent(index, [Some(intended), successor], attempt.into())
            });
        if let Some(link) = third_owner.or(interim) {
            add_role(link, true);
        }
        add_role(intended, intended_owns);
        if let Some(successor) = successor {
            add_role(successor, has_second_owner);
        }

        let is_ready = |link| self.feeds.iter().any(|feed| feed.link == link && feed.is_ready);
        let ready_standby = (plan.iter())
            .position(|(link, role)| Some(*link) == successor && !role.is_owner && is_ready(*link));
        let acting_owner = (plan.iter()).position(|(link, role)| {
            role.is_owner && agent_table.get_link(*link).status.is_responsive()
        });
        plan[ready_standby.or(acting_owner)?].1.takes_snapshots = true;
        Some(plan)
    }
}
