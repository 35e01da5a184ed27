//! A replica whose history an operator has overridden.
//!
//! A lost majority that kept its disks cannot tell an override from a dead third node, and serves until
//! it has evidence. With a cluster map that records the override, it elects no leader. With a notice from
//! the new history, its replicas are deleted, unless they have saved inputs since the override.

use tailfold_protocol::{
    Error, GroupId, Timestamp,
    replication::{GroupMessage, Membership},
};

use super::is_abandoned;
use crate::{lane_io::LaneInfo, replica::Replica};

/// The state of a replica that has received a notice from a later override.
#[derive(Default)]
pub(super) struct Abandonment {
    /// Known once every entry is applied.
    last_input_at: Option<Timestamp>,
}

impl Replica {
    /// Ends the leadership and starts no election while the map records a later override of the group.
    /// A follower can merely lag, so only a leader enters that state.
    pub fn check_later_override(&mut self, lane: &LaneInfo) {
        let was_superseded = self.raft.is_superseded();
        if !was_superseded && self.raft.get_leading_term().is_none() {
            return;
        }
        let (group, override_count) = (self.group, self.raft.get_override_count());
        let is_superseded = !self.raft.has_unrecorded_confirmation()
            && self.host.get_service().is_superseded(&lane.map, group, override_count);
        if is_superseded && !was_superseded {
            tracing::error!(%group, "the cluster map records an override that this replica lacks");
        }
        self.raft.set_superseded(is_superseded);
    }

    /// Continues from a sole voter's disk that an operator has put back, although the group has had
    /// other voters since. The replica can be leading, for clients that do not know of those.
    pub fn override_later_voters(&mut self) -> Result<(), Error> {
        tracing::warn!(group = %self.group, "an operator abandoned the group's later voters");
        self.raft.force_sole_voter().map_err(|error| Error::InvalidRequest(error.to_string()))
    }

    /// Returns the notice for a node that is not in the applied membership.
    pub(in crate::replica) fn build_removal_notice(&mut self) -> GroupMessage {
        let epoch_times = Some(self.host.get_service().list_epoch_times());
        GroupMessage::Removed {
            membership: self.raft.get_applied_membership().clone(),
            epoch_times,
        }
    }

    /// Handles a leader's notice that this node is not in `membership`. Returns whether it justifies
    /// [`Self::discard`].
    pub fn handle_removal(
        &mut self,
        lane: &LaneInfo,
        membership: &Membership,
        epoch_times: Option<Vec<Timestamp>>,
    ) -> bool {
        let is_abandoned = is_abandoned(self.raft.get_membership().version, membership.version);
        if !(self.should_accept_removal(lane, membership)
            || (is_abandoned && self.membership.abandonment.is_some()))
        {
            return false;
        } else if !is_abandoned
            || self.group == GroupId::METADATA
            // The replica has since received the entries of the new history.
            || self.raft.get_override_count() >= membership.version.override_count
        {
            return true;
        }
        // Any entry can have been acknowledged. The notice is repeated while the replica applies them.
        self.raft.freeze_history();
        let abandonment = self.membership.abandonment.get_or_insert_default();
        if self.raft.get_applied_index() < self.raft.get_commit_index() {
            return false;
        }
        let service = self.host.get_service();
        let last_input_at =
            *abandonment.last_input_at.get_or_insert_with(|| service.find_last_input_time());
        // The map has only the latest rewind, which can follow the inputs of this history.
        let own_times = service.list_epoch_times();
        let overridden_at = match epoch_times {
            Some(times) => times.into_iter().find(|time| !own_times.contains(time)),
            None => lane.map.recoveries.get(&self.group).copied(),
        };
        last_input_at <= overridden_at.unwrap_or(Timestamp::default())
    }
}
