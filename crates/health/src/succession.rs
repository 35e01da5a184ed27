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

use tailfold_consensus::{RaftNode, Timeouts};
use tailfold_protocol::{
    MonotonicTime, NodeId, Term,
    replication::{RaftBody, RaftMessage, VoteKind},
};

use crate::{GroupView, TICK};

/// The least interval between pre-votes. Each follower starts two intervals after the previous one.
const MIN_PRE_VOTE_INTERVAL: Duration = Duration::from_millis(5);
const ATTEMPT_DURATION: Duration = Duration::from_millis(300);
/// The interval between attempts against a slow leader, each of which interrupts its commits.
const DEPOSITION_INTERVAL: Duration = Duration::from_secs(5);
/// Limits what slow disks and links add to the timeout of a transfer, which blocks proposals.
const MAX_TRANSFER_EXTENSION: Duration = Duration::from_millis(1500);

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
pub struct Succession {
    attempt: Option<Attempt>,
    next_deposition_at: MonotonicTime,
    /// The earliest time at which another follower's pre-vote can advance `next_deposition_at`.
    next_alignment_at: MonotonicTime,
}

fn get_pre_vote_interval(view: GroupView<'_>) -> Duration {
    MIN_PRE_VOTE_INTERVAL.max(view.peers.get_monitor().get_link_delay())
}

fn to_ticks(duration: Duration) -> u32 {
    duration.as_micros().div_ceil(TICK.as_micros()) as u32
}

impl Succession {
    /// Starts an attempt against a leader that a majority finds slow.
    pub fn tick(&mut self, raft: &mut RaftNode, view: GroupView<'_>) {
        let is_slow = |leader: &NodeId| {
            view.is_slow_for(*leader, view.node) && view.is_slow_for_majority(raft, *leader)
        };
        if let Some(leader) = raft.get_leader().filter(is_slow)
            && view.now >= self.next_deposition_at
        {
            self.next_deposition_at = view.now + DEPOSITION_INTERVAL;
            self.begin_attempt(raft, view, leader, Suspicion::Slow);
        }
    }

    fn begin_attempt(
        &mut self,
        raft: &mut RaftNode,
        view: GroupView<'_>,
        leader: NodeId,
        suspicion: Suspicion,
    ) {
        let Some(rank) = raft.find_succession_rank(view.rotation) else {
            return;
        };
        tracing::info!(group = %view.group, %leader, ?suspicion, "suspecting the leader");
        raft.end_lease();
        let now = view.now;
        self.attempt = Some(Attempt {
            leader,
            term: raft.get_term(),
            ignores_leader_until: if suspicion == Suspicion::Slow {
                now + ATTEMPT_DURATION
            } else {
                now
            },
            next_pre_vote_at: now + 2 * rank * get_pre_vote_interval(view),
            ends_at: now + ATTEMPT_DURATION,
        });
    }

    /// Starts, continues or ends an attempt. Returns the time of the next call.
    pub fn poll(
        &mut self,
        raft: &mut RaftNode,
        view: GroupView<'_>,
        can_campaign: bool,
    ) -> Option<MonotonicTime> {
        if self.attempt.is_none() {
            let leader = raft.get_leader().filter(|leader| view.peers.is_silent(*leader))?;
            self.begin_attempt(raft, view, leader, Suspicion::Silent);
        }
        let (now, term) = (view.now, raft.get_term());
        self.attempt.take_if(|attempt| {
            attempt.term != term
                || attempt.ends_at <= now
                || (attempt.ignores_leader_until <= now && !view.peers.is_silent(attempt.leader))
        });
        // An unfit follower leaves the attempt to the others, and campaigns after Raft's timeout.
        let is_fit =
            || !view.get_own_health().is_catching_up && !view.is_slow_for_majority(raft, view.node);
        let attempt = self.attempt.as_mut().filter(|_| can_campaign && is_fit())?;
        if attempt.next_pre_vote_at <= now {
            attempt.next_pre_vote_at = now + get_pre_vote_interval(view);
            raft.campaign();
        }
        Some(attempt.next_pre_vote_at)
    }

    /// Returns whether an attempt is deposing `node`, whose frames must then renew no lease.
    pub fn is_deposing(&self, now: MonotonicTime, node: NodeId) -> bool {
        (self.attempt.as_ref())
            .is_some_and(|attempt| attempt.leader == node && now < attempt.ignores_leader_until)
    }

    /// Returns whether Raft should receive `message`.
    pub fn filter_message(
        &mut self,
        raft: &mut RaftNode,
        view: GroupView<'_>,
        message: &RaftMessage,
    ) -> bool {
        let term = raft.get_term();
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.term == term) else {
            // Attempts that do not overlap fail, and would repeat with the same offset.
            if matches!(&message.body, RaftBody::Vote(request) if request.kind == VoteKind::PreVote)
                && (self.next_alignment_at..self.next_deposition_at).contains(&view.now)
            {
                self.next_deposition_at = view.now;
                self.next_alignment_at = view.now + DEPOSITION_INTERVAL;
            }
            return true;
        };
        if let RaftBody::Vote(request) = &message.body
            && request.kind == VoteKind::PreVote
        {
            let election_end = view.now
                + 4 * get_pre_vote_interval(view)
                + view.get_own_health().peak_write_latency;
            // A renewed lease would refuse the vote of a candidate whose term deposes the leader anyway.
            attempt.ignores_leader_until = attempt.ignores_leader_until.max(election_end);
            let own_rank = (raft.get_log().get_last_position(), raft.get_replica_id());
            if (request.last_position, message.from) > own_rank {
                // Pre-votes that cross would both succeed, and split the vote.
                raft.step_down();
                attempt.next_pre_vote_at = election_end;
            }
        }
        attempt.ignores_leader_until <= view.now || message.from.get_node() != attempt.leader
    }
}

/// Extends Raft's timeouts where the measured delays exceed them.
pub fn compute_timeouts(raft: &RaftNode, view: GroupView<'_>) -> Timeouts {
    let default = Timeouts::default();
    let latency = view.estimate_vote_latency(raft).unwrap_or_default();
    // A candidate syncs its vote, and then its voters sync theirs.
    let extension_ticks = to_ticks(2 * latency).saturating_sub(1);
    let lease_ticks = match raft.get_leader() {
        Some(leader) => to_ticks(view.peers.get_monitor().get_silence_timeout(leader)),
        None => default.lease_ticks + extension_ticks,
    };
    let outage_ticks = to_ticks(view.peers.get_monitor().get_timeout_policy().min_outage);
    Timeouts {
        lease_ticks: lease_ticks.max(default.lease_ticks),
        quorum_ticks: default.quorum_ticks.max(2 * lease_ticks).max(outage_ticks),
        transfer_ticks: default.transfer_ticks
            + extension_ticks.min(to_ticks(MAX_TRANSFER_EXTENSION) - 1),
        ..default
    }
}
