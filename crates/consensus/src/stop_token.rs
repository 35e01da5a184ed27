//! A clean stop as a proof that the disk is current, for a start without a mark.
//!
//! 1. The replica stops voting and acknowledging, and asks the other voters to record a random token.
//! 2. The caller deletes the mark, and the replica stores the token with the name of one *holder*.
//! 3. At its next start, the replica keeps its id if that holder redeems the token.
//!
//! # Invariants
//!
//! - Only the named holder is asked. If either peer could agree, an image of the stopped disk could
//!   pass with one peer after the replica had continued with the other.
//! - A holder redeems a token for one process only, and stores that before it answers.
//! - A holder forgets all tokens when it changes its id, so it never answers from an old disk.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    NodeId,
    replication::{GroupMessage, RestartMessage},
};

use std::collections::{BTreeMap, BTreeSet};

use crate::{RaftNode, Timeouts, node::Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct HeldToken {
    token: u64,
    /// The nonce of the process that redeemed the token.
    claim: Option<u64>,
}

/// The stored part of [`CleanStop`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StopTokens {
    /// This replica's token and its holder.
    own: Option<(u64, NodeId)>,
    held: BTreeMap<NodeId, HeldToken>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CleanStop {
    tokens: StopTokens,
    /// While the replica stops, the peers that have recorded its token, in the order of their replies.
    recorders: Option<Vec<NodeId>>,
    /// The peers whose last message announced a clean stop.
    stopped_peers: BTreeSet<NodeId>,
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

    pub fn get_holder(&self) -> Option<NodeId> {
        self.tokens.own.map(|(_, holder)| holder)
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
    /// Requires that no member runs version 1.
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

    /// Returns whether this stopping replica could rejoin under a new id: it has no vote to keep, or a
    /// quorum has either answered or stopped cleanly too.
    pub fn can_rejoin_after_stop(&self) -> bool {
        let CleanStop { recorders, stopped_peers, .. } = &self.clean_stop;
        let mut peers = stopped_peers.clone();
        peers.extend(recorders.iter().flatten());
        !self.is_voter()
            || self.get_membership().voters.len() <= 2
            || self.log.find_quorum_value(|voter| peers.contains(&voter.get_node()))
    }

    /// Makes the token this stopping replica's proof, if a peer has recorded it. The caller must
    /// delete the mark before it submits the next write.
    pub fn issue_stop_token(&mut self) {
        let holder = self.clean_stop.recorders.iter().flatten().next();
        if let Some(holder) = holder.filter(|_| !self.has_stop_token()) {
            self.clean_stop.tokens.own = Some((self.restart.get_nonce(), *holder));
            self.outbox.request_write();
        }
    }

    /// Returns whether an unredeemed token is this replica's only proof.
    pub fn has_stop_token(&self) -> bool {
        self.clean_stop.tokens.own.is_some()
    }

    pub(crate) fn request_redemption(&mut self) {
        if let Some((token, holder)) = self.clean_stop.tokens.own.filter(|_| !self.is_stopping()) {
            let claim = self.restart.get_nonce();
            self.send_after_sync(holder, RestartMessage::RedeemToken { token, claim });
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
                state.recorders.iter_mut().for_each(|recorders| recorders.push(peer));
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
                if is_awaiting_verdict && claim == nonce && state.get_holder() == Some(peer) =>
            {
                if !is_accepted {
                    return self.retire_id();
                }
                state.tokens.own = None;
                self.outbox.request_write();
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
