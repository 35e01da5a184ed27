//! A clean stop as a proof that the disk is current, for a start without a mark.
//!
//! 1. The replica stops voting and acknowledging, and asks the other voters to record a random token.
//! 2. The caller deletes the mark, and the replica stores the token with the names of its *holders*:
//!    three peers that recorded it, or else one.
//! 3. At its next start, the replica keeps its id if a majority of those holders redeem the token.
//!
//! # Invariants
//!
//! - Any two majorities of the holders intersect. If either of two peers could agree, an image of the
//!   stopped disk could pass with one peer after the replica had continued with the other.
//! - A holder redeems a token for one process only, and stores that before it answers.
//! - A holder forgets all tokens when it changes its id, so it never answers from an old disk.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    NodeId,
    replication::{GroupMessage, RestartMessage},
    version::since_v3,
};

use crate::{RaftNode, Timeouts, node::Role};

/// The fewest holders of which one can fail.
const REDUNDANT_HOLDER_COUNT: usize = 3;

/// What a stopping replica's node knows about its next start.
#[derive(Clone, Copy, Debug)]
pub struct StopConditions {
    pub will_lose_mark: bool,
    /// Whether the peers that have not recorded the token count as failed.
    pub have_peers_timed_out: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct HeldToken {
    token: u64,
    /// The nonce of the process that redeemed the token.
    claim: Option<u64>,
}

/// The stored part of [`CleanStop`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StopTokens {
    /// This replica's token and its first holder.
    own: Option<(u64, NodeId)>,
    held: BTreeMap<NodeId, HeldToken>,
    #[serde(default, with = "since_v3")]
    other_holders: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CleanStop {
    tokens: StopTokens,
    /// While the replica stops, the peers that have recorded its token, in the order of their replies.
    recorders: Option<Vec<NodeId>>,
    /// The peers whose last message announced a clean stop.
    stopped_peers: BTreeSet<NodeId>,
    /// Whether each holder that has answered this process redeemed the token.
    verdicts: BTreeMap<NodeId, bool>,
    has_new_heartbeat: bool,
    /// The ticks with a leader's heartbeat since the replica first presented its token.
    heartbeat_ticks: u32,
}

impl CleanStop {
    pub fn new(tokens: StopTokens) -> Self {
        Self { tokens, ..Self::default() }
    }

    pub fn get_tokens(&self) -> &StopTokens {
        &self.tokens
    }

    fn list_holders(&self) -> impl Iterator<Item = NodeId> {
        let first_holder = self.tokens.own.map(|(_, holder)| holder);
        first_holder.into_iter().chain(self.tokens.other_holders.iter().copied())
    }

    fn list_pending_holders(&self) -> impl Iterator<Item = NodeId> {
        self.list_holders().filter(|holder| !self.verdicts.contains_key(holder))
    }

    pub fn find_pending_holder(&self) -> Option<NodeId> {
        self.list_pending_holders().next()
    }

    /// Returns the verdict of a majority of the holders, once there is one.
    fn record_verdict(&mut self, peer: NodeId, is_accepted: bool) -> Option<bool> {
        self.list_pending_holders().find(|holder| *holder == peer)?;
        self.verdicts.insert(peer, is_accepted);
        let count = self.verdicts.values().filter(|verdict| **verdict == is_accepted).count();
        (2 * count > self.list_holders().count()).then_some(is_accepted)
    }

    pub fn record_running_peer(&mut self, peer: NodeId) {
        self.stopped_peers.remove(&peer);
    }

    pub fn record_heartbeat(&mut self) {
        self.has_new_heartbeat = true;
    }
}

impl RaftNode {
    /// Ends this process's votes and acknowledgements, and offers a token to the other voters.
    pub fn begin_stop(&mut self) {
        if self.is_participating() && self.is_voter() {
            // A repeated request could restore the token after its redemption.
            let message = RestartMessage::RecordToken { token: self.restart.get_nonce() };
            for node in self.list_voter_nodes() {
                self.send_after_sync(node, message);
            }
        }
        self.store_commit_index();
        self.role = Role::Follower { leader: None };
        self.clean_stop.recorders.get_or_insert_default();
    }

    /// Reports a new connection with `node`. Followers exchange no message that shows a restart.
    pub fn handle_connection(&mut self, node: NodeId) {
        self.clean_stop.record_running_peer(node);
    }

    pub fn is_stopping(&self) -> bool {
        self.clean_stop.recorders.is_some()
    }

    /// Issues a stop token if the next start will need one. Returns whether the replica has stopped.
    /// If [`Self::has_stop_token`], the caller must delete the mark before it submits the next write.
    ///
    /// A token replaces the mark, so the next start depends on its holders. That is a gain only if the
    /// mark will be lost, or if the replica could not regain its vote should it be lost.
    pub fn advance_stop(&mut self, conditions: StopConditions) -> bool {
        let StopConditions { will_lose_mark, have_peers_timed_out } = conditions;
        let voter_count = self.get_membership().voters.len();
        let needs_token = self.is_voter()
            && ((will_lose_mark && voter_count > 1)
                || (voter_count > 2 && !self.can_regain_vote()));
        let is_redundant = voter_count > REDUNDANT_HOLDER_COUNT;
        let holder_count = if is_redundant { REDUNDANT_HOLDER_COUNT } else { 1 };
        if needs_token && will_lose_mark {
            self.issue_stop_token(holder_count);
        }
        if needs_token && have_peers_timed_out {
            self.issue_stop_token(1);
        }
        (!needs_token || self.has_stop_token()) && !self.has_pending_write()
    }

    /// Returns whether a new id could regain this node's vote: by a rejoin, because a quorum has
    /// answered, or by a recovery, because every other node has answered or stopped cleanly.
    ///
    /// A stopped peer does not count toward the quorum, since it can lose its own mark too.
    fn can_regain_vote(&self) -> bool {
        let CleanStop { recorders, stopped_peers, .. } = &self.clean_stop;
        let has_answered = |node: NodeId| recorders.iter().flatten().any(|peer| *peer == node);
        let mut nodes = self.list_electorate().into_iter().map(|voter| voter.get_node());
        self.log.find_quorum_value(|voter| has_answered(voter.get_node()))
            || nodes.all(|node| {
                node == self.get_node_id() || has_answered(node) || stopped_peers.contains(&node)
            })
    }

    /// Makes the token this stopping replica's proof, if `holder_count` peers have recorded it.
    fn issue_stop_token(&mut self, holder_count: usize) {
        let CleanStop { recorders, tokens, .. } = &mut self.clean_stop;
        if let Some([first, others @ ..]) =
            recorders.as_ref().and_then(|all| all.get(..holder_count))
            && tokens.own.is_none()
        {
            tokens.own = Some((self.restart.get_nonce(), *first));
            tokens.other_holders = others.to_vec();
            self.outbox.request_write();
        }
    }

    /// Returns whether an unredeemed token is this replica's only proof.
    pub fn has_stop_token(&self) -> bool {
        self.clean_stop.tokens.own.is_some()
    }

    pub(crate) fn request_redemption(&mut self) {
        if let Some((token, _)) = self.clean_stop.tokens.own.filter(|_| !self.is_stopping()) {
            let claim = self.restart.get_nonce();
            for holder in Vec::from_iter(self.clean_stop.list_pending_holders()) {
                self.send_after_sync(holder, RestartMessage::RedeemToken { token, claim });
            }
        }
    }

    /// Gives up the token once a leader has kept its quorum without this replica, and so can add it.
    pub(crate) fn tick_redemption(&mut self, timeouts: &Timeouts) {
        let state = &mut self.clean_stop;
        state.heartbeat_ticks += u32::from(std::mem::take(&mut state.has_new_heartbeat));
        if state.heartbeat_ticks > 2 * timeouts.quorum_ticks
            && self.has_stop_token()
            && !self.is_stopping()
        {
            self.retire_id();
        }
        self.request_redemption();
    }

    pub(crate) fn handle_restart_message(&mut self, peer: NodeId, message: RestartMessage) {
        let (nonce, is_participating) = (self.restart.get_nonce(), self.is_participating());
        let is_awaiting_verdict = self.has_stop_token() && !self.is_stopping();
        let (is_voter, state) = (self.is_voter(), &mut self.clean_stop);
        match message {
            RestartMessage::RecordToken { token } => {
                state.stopped_peers.insert(peer);
                if is_participating && is_voter {
                    state.tokens.held.insert(peer, HeldToken { token, claim: None });
                    self.outbox.request_write();
                    self.send_after_sync(peer, RestartMessage::TokenRecorded { token });
                }
            }
            RestartMessage::TokenRecorded { token } if token == nonce => {
                let recorders = state.recorders.as_mut().filter(|others| !others.contains(&peer));
                recorders.into_iter().for_each(|recorders| recorders.push(peer));
            }
            RestartMessage::RedeemToken { token, claim } => {
                let held = state.tokens.held.get_mut(&peer).filter(|held| held.token == token);
                let is_accepted = match held {
                    Some(HeldToken { claim: None, .. }) if !is_participating => return,
                    Some(held @ HeldToken { claim: None, .. }) => {
                        held.claim = Some(claim);
                        self.outbox.request_write();
                        true
                    }
                    held => held.is_some_and(|held| held.claim == Some(claim)),
                };
                self.send_after_sync(peer, RestartMessage::TokenVerdict { claim, is_accepted });
            }
            RestartMessage::TokenVerdict { claim, is_accepted }
                if is_awaiting_verdict && claim == nonce =>
            {
                match state.record_verdict(peer, is_accepted) {
                    Some(true) => {
                        state.tokens = StopTokens {
                            held: std::mem::take(&mut state.tokens.held),
                            ..StopTokens::default()
                        };
                        state.verdicts.clear();
                        self.outbox.request_write();
                    }
                    Some(false) => self.retire_id(),
                    None => {}
                }
            }
            RestartMessage::IdVerdict { replica, is_replaced } => {
                self.handle_id_verdict(replica, is_replaced)
            }
            RestartMessage::TokenRecorded { .. } | RestartMessage::TokenVerdict { .. } => {}
        }
    }

    fn send_after_sync(&mut self, node: NodeId, message: RestartMessage) {
        if node != self.get_node_id() {
            self.outbox.messages_after_sync.push((node, GroupMessage::Restart(message)));
        }
    }
}
