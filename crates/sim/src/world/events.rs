//! Recognizes the steps of elections, restarts and membership changes in delivered messages.

use std::collections::BTreeMap;

use tailfold_protocol::{
    GroupId, LogIndex, NodeId,
    message::Message,
    replication::{
        EntryKind, GroupMessage, RaftBody, ReplicationMessage, RestartMessage::*, VoteKind,
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EventKind {
    Join,
    TokenRecord,
    TokenRedemption,
    VoteRequest,
    VoteGrant,
    LeadershipTransfer,
    CheckpointTransfer,
    MembershipEntry,
    MembershipAcknowledgement,
    MembershipCommit,
}

impl EventKind {
    pub const ALL: &[Self] = &[
        Self::Join,
        Self::TokenRecord,
        Self::TokenRedemption,
        Self::VoteRequest,
        Self::VoteGrant,
        Self::LeadershipTransfer,
        Self::CheckpointTransfer,
        Self::MembershipEntry,
        Self::MembershipAcknowledgement,
        Self::MembershipCommit,
    ];
}

#[derive(Clone, Copy, Debug)]
pub struct ProtocolEvent {
    pub kind: EventKind,
    pub sender: NodeId,
    pub receiver: NodeId,
}

#[derive(Default)]
pub struct EventDetector {
    /// The events of the world's last step.
    pub events: Vec<ProtocolEvent>,
    /// The last membership entry that a replica received, until it learns of the commit.
    uncommitted_memberships: BTreeMap<(GroupId, NodeId), LogIndex>,
}

impl EventDetector {
    pub fn observe_message(&mut self, sender: NodeId, receiver: NodeId, message: &Message) {
        let Message::Replication(message) = message else { return };
        let ReplicationMessage::Batch { messages, .. } = message else {
            let kind = EventKind::CheckpointTransfer;
            return self.events.push(ProtocolEvent { kind, sender, receiver });
        };
        for (group, message) in messages {
            let kind = match message {
                GroupMessage::Join { .. } => Some(EventKind::Join),
                GroupMessage::Restart(RecordToken { .. } | TokenRecorded { .. }) => {
                    Some(EventKind::TokenRecord)
                }
                GroupMessage::Restart(RedeemToken { .. } | TokenVerdict { .. }) => {
                    Some(EventKind::TokenRedemption)
                }
                GroupMessage::Raft { message, .. } => {
                    self.classify_raft_message(*group, sender, receiver, &message.body)
                }
                _ => None,
            };
            self.events.extend(kind.map(|kind| ProtocolEvent { kind, sender, receiver }));
        }
    }

    fn classify_raft_message(
        &mut self,
        group: GroupId,
        sender: NodeId,
        receiver: NodeId,
        body: &RaftBody,
    ) -> Option<EventKind> {
        let memberships = &mut self.uncommitted_memberships;
        if let RaftBody::Append { previous, entries, .. } = body
            && let Some(entry_index) =
                entries.iter().rposition(|entry| entry.kind == EntryKind::Membership)
        {
            memberships.insert((group, receiver), previous.index + (entry_index as u64 + 1));
            return Some(EventKind::MembershipEntry);
        }
        match body {
            RaftBody::Append { commit_index, .. } | RaftBody::Heartbeat { commit_index, .. }
                if memberships.get(&(group, receiver))? <= commit_index =>
            {
                memberships.remove(&(group, receiver));
                Some(EventKind::MembershipCommit)
            }
            RaftBody::AppendResponse { index, rejection_hint: None }
                if memberships.get(&(group, sender))? <= index =>
            {
                Some(EventKind::MembershipAcknowledgement)
            }
            RaftBody::Vote(request) if request.kind != VoteKind::PreVote => {
                Some(EventKind::VoteRequest)
            }
            RaftBody::VoteResponse(response) if response.is_granted => Some(EventKind::VoteGrant),
            RaftBody::TimeoutNow => Some(EventKind::LeadershipTransfer),
            _ => None,
        }
    }
}
