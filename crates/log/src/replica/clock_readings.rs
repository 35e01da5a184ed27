//! What the reachable clocks show about the time of a majority of all log nodes.
//!
//! A group counts the clocks of every node that holds any replica. Deployments and messages carry one
//! group's time to the others, so a minority of the nodes must not set the time of any group.

use std::time::Duration;

use tailfold_protocol::{Now, Timestamp, replication::Membership};

use crate::lane_io::Peers;

/// The difference up to which clocks agree.
pub(super) const MAX_UNCERTAINTY: Duration = Duration::from_secs(5);

pub(super) struct ClockReadings {
    /// The known clocks, the latest first.
    pub times: Vec<Timestamp>,
    /// Includes the nodes whose clock is unknown.
    pub node_count: usize,
    /// A majority of the group's voters.
    pub voter_majority_count: usize,
    /// Whether the process has run for so long that every unknown clock is of an unreachable node.
    pub has_tried_all_nodes: bool,
}

impl ClockReadings {
    pub fn read_clocks(membership: &Membership, peers: &Peers, now: Now) -> Self {
        let placed_nodes = peers.list_placed_nodes();
        let voters = membership.voters.iter().map(|voter| voter.get_node());
        let leaving_voters = voters.filter(|voter| !placed_nodes.contains(voter));
        let nodes = placed_nodes.iter().copied().chain(leaving_voters);
        let node_count = nodes.clone().count();
        let mut times = Vec::with_capacity(node_count);
        times.extend(nodes.filter_map(|node| peers.estimate_wall_time(node, now)));
        times.sort_unstable_by(|left, right| right.cmp(left));
        Self {
            times,
            node_count,
            voter_majority_count: membership.get_majority_count(),
            has_tried_all_nodes: peers.has_tried_all_nodes(),
        }
    }

    /// Returns the latest time that a majority has reached, whatever the unknown clocks show.
    pub fn get_reached_time(&self) -> Option<Timestamp> {
        self.times.get(self.node_count / 2).copied()
    }

    /// Returns the latest time that a majority can have reached, if no unknown clock is ahead of all
    /// known ones.
    pub fn get_max_time(&self) -> Option<Timestamp> {
        let unknown_count = self.node_count - self.times.len();
        self.times.get((self.node_count / 2).saturating_sub(unknown_count)).copied()
    }

    /// Returns the latest time that a majority has reached, if each unknown clock shows `substitute`.
    /// The result is never ahead of all known clocks.
    pub fn compute_with_substitute(&self, substitute: Timestamp) -> Option<Timestamp> {
        Some(substitute.min(self.get_max_time()?)).max(self.get_reached_time())
    }

    /// Returns the majority's time, unless it depends on the unknown clocks.
    pub fn compute_certain_time(&self) -> Option<Timestamp> {
        let (min_time, max_time) = (self.get_reached_time()?, self.get_max_time()?);
        (max_time.duration_since(min_time) <= MAX_UNCERTAINTY).then_some(min_time)
    }

    /// Returns the time of the reachable clocks, if all of them agree and a group could consist of them.
    pub fn compute_unanimous_time(&self) -> Option<Timestamp> {
        let (max_time, min_time) = (*self.times.first()?, *self.times.last()?);
        let is_unanimous = self.has_tried_all_nodes
            && self.times.len() >= self.voter_majority_count
            && max_time.duration_since(min_time) <= MAX_UNCERTAINTY;
        is_unanimous.then_some(min_time)
    }

    /// Returns the time on which most known clocks agree, if a group could consist of them. The
    /// implausible ones count against it, because the clocks can have been set back since the last
    /// commit. An earlier clock among `plausible_times` is outvoted only by half of all nodes, which cannot all be wrong.
    pub fn compute_prevailing_time(&self, plausible_times: &[Timestamp]) -> Option<Timestamp> {
        let half_count = self.node_count.div_ceil(2);
        let time = *plausible_times.iter().take(half_count).next_back()?;
        let min_count = self.voter_majority_count.max(self.times.len() / 2 + 1);
        let agrees = |clock: &&Timestamp| compute_distance(**clock, time) <= MAX_UNCERTAINTY;
        let is_prevailing = plausible_times.iter().filter(agrees).count() >= min_count;
        (self.has_tried_all_nodes && is_prevailing).then_some(time)
    }
}

pub(super) fn compute_distance(left: Timestamp, right: Timestamp) -> Duration {
    Duration::from_micros(left.0.abs_diff(right.0))
}
