//! Tracks the replicas that are exchanging their id, which count as failed ones.
//!
//! A rejoin ends when the new voter has synced the commit of its promotion, which is also when its
//! status reports it as confirmed.

use std::collections::BTreeMap;

use tailfold_protocol::{
    GroupId, LogIndex, NodeId,
    replication::{Membership, RaftBody, RaftMessage, ReplicaId},
};

struct Rejoin {
    previous_id: ReplicaId,
    promotion_index: Option<LogIndex>,
    /// An entry that the replica writes together with the commit of its promotion.
    proving_index: Option<LogIndex>,
}

#[derive(Default)]
pub struct RejoinTracker(BTreeMap<(GroupId, NodeId), Rejoin>);

impl RejoinTracker {
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().map(|(_, node)| *node)
    }

    pub fn is_rejoining(&self, group: GroupId, node: NodeId) -> bool {
        self.0.contains_key(&(group, node))
    }

    pub(super) fn observe_membership(&mut self, group: GroupId, membership: &Membership) {
        for voter in &membership.voters {
            let key = (group, voter.get_node());
            if membership.learners.iter().any(|learner| learner.get_node() == voter.get_node()) {
                self.0.insert(
                    key,
                    Rejoin { previous_id: *voter, promotion_index: None, proving_index: None },
                );
            } else if let Some(rejoin) = self.0.get_mut(&key)
                // The removal of the learner does not restore the previous id's vote.
                && *voter != rejoin.previous_id
            {
                rejoin.promotion_index = Some(membership.version.index);
            }
        }
    }

    pub(super) fn observe_message(&mut self, group: GroupId, message: &RaftMessage) {
        let [sender, receiver] =
            [message.from, message.to].map(|replica| (group, replica.get_node()));
        let is_reached =
            |target: Option<LogIndex>, index| target.is_some_and(|target| target <= index);
        if let RaftBody::Append { previous, entries, commit_index } = &message.body
            && !entries.is_empty()
            && let Some(rejoin) = self.0.get_mut(&receiver)
            && is_reached(rejoin.promotion_index, *commit_index)
        {
            rejoin.proving_index.get_or_insert(previous.index + entries.len() as u64);
        }
        let has_ended = self.0.get(&sender).is_some_and(|rejoin| match message.body {
            RaftBody::Append { commit_index, .. } => {
                is_reached(rejoin.promotion_index, commit_index)
            }
            RaftBody::AppendResponse { index, rejection_hint: None } => {
                is_reached(rejoin.proving_index, index)
            }
            _ => false,
        });
        if has_ended {
            self.0.remove(&sender);
        }
    }
}
