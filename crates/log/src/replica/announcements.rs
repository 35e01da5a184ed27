//! Tells every other member this replica's generation and committed position, also without a leader.
//!
//! Followers exchange no Raft messages until an election, which is too late for two facts.
//!
//! - Only one follower can have recorded a generation that this replica proposed and then forgot
//!   with an old image. That follower fences it, and the new comparison needs every voter.
//! - Only a replica that cannot campaign can know that a membership is committed. The others would
//!   ask the previous voters for their votes.

use tailfold_protocol::replication::GroupMessage;

use super::Replica;
use crate::lane::{LaneState, TICKS_PER_SECOND};

const ANNOUNCEMENT_INTERVAL_TICKS: u64 = TICKS_PER_SECOND / 2;

impl Replica {
    pub(super) fn tick_announcements(&self, lane: &mut LaneState) {
        // A leader's heartbeats carry both facts.
        if self.is_comparing() || self.raft.is_leader() {
            return;
        }
        let is_due = self.tick_count % ANNOUNCEMENT_INTERVAL_TICKS == 1;
        for member in self.raft.get_membership().list_members() {
            let node = member.get_node();
            // The first frames of a new link hold an announcement.
            let is_unreachable = lane.peers.get_health(node).is_none();
            if node != lane.get_node_id() && (is_due || is_unreachable) {
                let (generation, message) = (self.generation, self.raft.build_announcement(member));
                lane.peers.queue_message(
                    node,
                    self.group,
                    GroupMessage::Raft { generation, message },
                );
            }
        }
    }
}
