//! How followers replace a leader that is silent or slow, ahead of Raft's election timeout.
//!
//! A follower that suspects its leader ends its lease and, in its turn, repeats a pre-vote. That
//! succeeds only once a majority shares the suspicion, so a follower whose own network is at fault
//! deposes nobody. If the attempt fails, the timeouts of [`RaftNode::tick`] apply.
//!
//! A slow leader cannot hand over in time, because its request waits behind its queued entries. Its
//! followers ignore it during the attempt, which to Raft is a loss of messages.
//!
//! [`RaftNode::tick`]: tailfold_consensus::RaftNode::tick

use std::time::Duration;

use tailfold_consensus::Timeouts;
use tailfold_health::TICK;
use tailfold_protocol::{
    MonotonicTime, NodeId, Term,
    replication::{RaftBody, RaftMessage, VoteKind},
};

use super::Replica;
use crate::lane_state::LaneState;

/// The least interval between pre-votes. Each follower starts two intervals after the previous one.
const MIN_PRE_VOTE_INTERVAL: Duration = Duration::from_millis(5);
const ATTEMPT_DURATION: Duration = Duration::from_millis(300);
/// The interval between attempts against a slow leader, each of which interrupts its commits.
const DEPOSITION_INTERVAL: Duration = Duration::from_secs(5);
/// Limits what slow disks and links add to the timeout of an election.
const MAX_ELECTION_EXTENSION: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Suspicion {
    Silent,
    Slow,
}

#[derive(Clone, Copy)]
struct Attempt {
    leader: NodeId,
    term: Term,
    /// The attempt also ends if the leader is heard after this time.
    ignores_leader_until: MonotonicTime,
    next_pre_vote_at: MonotonicTime,
    ends_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Succession {
    attempt: Option<Attempt>,
    next_deposition_at: MonotonicTime,
}

fn get_pre_vote_interval(lane: &LaneState) -> Duration {
    MIN_PRE_VOTE_INTERVAL.max(lane.peers.monitor.get_network_delay())
}

fn is_slow_for(lane: &LaneState, node: NodeId, observer: NodeId) -> bool {
    lane.peers.get_health(observer).is_some_and(|health| health.slow_peers.contains(node))
}

fn to_ticks(duration: Duration) -> u32 {
    duration.as_micros().div_ceil(TICK.as_micros()) as u32
}

impl Replica {
    /// Names the peers that this replica depends on, and checks whether its leader is slow.
    pub(super) fn tick_succession(&mut self, lane: &mut LaneState) {
        let voters = self.raft.list_voter_nodes();
        // The followers must know the delays among themselves, and be connected before an election.
        voters.iter().for_each(|voter| lane.peers.require_link(*voter));
        let followers = self.raft.list_followers().map(|follower| follower.replica.get_node());
        let peers = followers.chain(self.raft.get_leader());
        peers.for_each(|node| lane.peers.monitor.watch_peer(node));

        let Some(leader) = self.raft.get_leader() else { return };
        let now = lane.now.monotonic;
        if is_slow_for(lane, leader, lane.get_node_id()) && self.is_slow_for_majority(lane, leader)
        {
            lane.peers.monitor.record_slow_leader(now, leader);
            if now >= self.succession.next_deposition_at {
                self.succession.next_deposition_at = now + DEPOSITION_INTERVAL;
                self.begin_attempt(lane, leader, Suspicion::Slow);
            }
        }
    }

    /// Returns whether the voters would depose `node` if it led.
    pub(super) fn is_slow_for_majority(&self, lane: &LaneState, node: NodeId) -> bool {
        let voters = self.raft.list_voter_nodes();
        voters.iter().filter(|voter| is_slow_for(lane, node, **voter)).count() > voters.len() / 2
    }

    fn begin_attempt(&mut self, lane: &LaneState, leader: NodeId, suspicion: Suspicion) {
        let Some(rank) = self.raft.find_succession_rank(lane.get_rotation(self.group)) else {
            return;
        };
        tracing::info!(group = %self.group, %leader, ?suspicion, "suspecting the leader");
        self.raft.end_lease();
        let now = lane.now.monotonic;
        self.succession.attempt = Some(Attempt {
            leader,
            term: self.raft.get_term(),
            ignores_leader_until: if suspicion == Suspicion::Slow {
                now + ATTEMPT_DURATION
            } else {
                now
            },
            next_pre_vote_at: now + 2 * rank * get_pre_vote_interval(lane),
            ends_at: now + ATTEMPT_DURATION,
        });
    }

    /// Starts, continues or ends an attempt. Returns the time of the next call.
    pub fn poll_succession(&mut self, lane: &LaneState) -> Option<MonotonicTime> {
        if self.succession.attempt.is_none() {
            let leader = self.raft.get_leader().filter(|leader| lane.peers.is_silent(*leader))?;
            self.begin_attempt(lane, leader, Suspicion::Silent);
        }
        let (now, term, can_campaign) =
            (lane.now.monotonic, self.raft.get_term(), self.can_campaign(lane));
        self.succession.attempt.take_if(|attempt| {
            attempt.term != term
                || attempt.ends_at <= now
                || (attempt.ignores_leader_until <= now && !lane.peers.is_silent(attempt.leader))
        });
        let attempt = self.succession.attempt.as_mut().filter(|_| can_campaign)?;
        if attempt.next_pre_vote_at <= now {
            attempt.next_pre_vote_at = now + get_pre_vote_interval(lane);
            self.raft.campaign();
        }
        Some(attempt.next_pre_vote_at)
    }

    /// Returns whether Raft should receive `message`.
    pub(super) fn filter_raft_message(
        &mut self,
        lane: &mut LaneState,
        message: &RaftMessage,
    ) -> bool {
        let term = self.raft.get_term();
        if let (RaftBody::Vote(request), Some(leader)) = (&message.body, self.raft.get_leader())
            && request.kind == VoteKind::PreVote
            && message.term == term + 1
        {
            lane.peers.monitor.record_corroboration(leader);
        }
        let Some(attempt) = self.succession.attempt.as_mut().filter(|attempt| attempt.term == term)
        else {
            return true;
        };
        if let RaftBody::Vote(request) = &message.body
            && request.kind == VoteKind::PreVote
        {
            let election_end = lane.now.monotonic
                + 4 * get_pre_vote_interval(lane)
                + lane.writes.get_peak_latency();
            // A renewed lease would refuse the vote of a candidate whose term deposes the leader anyway.
            attempt.ignores_leader_until = attempt.ignores_leader_until.max(election_end);
            let own_rank = (self.raft.get_log().get_last_position(), self.raft.get_replica_id());
            if (request.last_position, message.from) > own_rank {
                // Pre-votes that cross would both succeed, and split the vote.
                self.raft.step_down();
                attempt.next_pre_vote_at = election_end;
            }
        }
        attempt.ignores_leader_until <= lane.now.monotonic
            || message.from.get_node() != attempt.leader
    }

    /// Extends Raft's timeouts where the measured delays exceed them.
    pub(super) fn compute_timeouts(&self, lane: &LaneState) -> Timeouts {
        let default = Timeouts::default();
        let latency =
            self.estimate_worst_commit_latency(lane, lane.get_node_id()).unwrap_or_default();
        // A candidate syncs its vote, and then its voters sync theirs.
        let extension_ticks = to_ticks(MAX_ELECTION_EXTENSION.min(2 * latency)).saturating_sub(1);
        let lease_ticks = match self.raft.get_leader() {
            Some(leader) => to_ticks(lane.peers.monitor.get_silence_timeout(leader)),
            None => default.lease_ticks + extension_ticks,
        };
        Timeouts {
            lease_ticks: lease_ticks.max(default.lease_ticks),
            quorum_ticks: default.quorum_ticks.max(2 * lease_ticks),
            transfer_ticks: default.transfer_ticks + extension_ticks,
            ..default
        }
    }
}
