//! Creates the replicas that the placement assigns to this node, and deletes removed ones.

use std::collections::BTreeMap;

use rand::RngExt;
use tailfold_health::PeerView;
use tailfold_protocol::{
    GroupId, NodeId,
    machine::{JobClass, Network},
    replication::{GroupMessage, Membership, RaftBody},
};
use tailfold_storage::{GroupStore, StorageError, wal::Record};

use super::{Lane, pending_job::PendingJob};
use crate::{
    lane_io::LaneInfo,
    node::NodeError,
    replica::{OpenedStore, Replica, StoredGroup, StoredReplica, open_store},
};

/// The store that a job opened, or `None` if it deleted one.
type StoreJob = PendingJob<Result<Option<OpenedStore>, StorageError>>;

#[derive(Default)]
pub struct Hosting {
    /// The membership that removed this node from a group.
    tombstones: BTreeMap<GroupId, Membership>,
    jobs: BTreeMap<GroupId, StoreJob>,
}

impl Hosting {
    /// Returns the membership that removed this node from `group`, or the default.
    pub fn get_tombstone(&self, group: GroupId) -> Membership {
        self.tombstones.get(&group).cloned().unwrap_or_default()
    }

    /// Remembers the removal and deletes the group's files.
    pub fn add_tombstone(&mut self, lane: &LaneInfo, group: GroupId, membership: Membership) {
        self.tombstones.insert(group, membership);
        let node = lane.node.clone();
        let remove_files = move || {
            let directory = node.directory.get_group_path(group);
            GroupStore::remove_files(&node.storage, &directory).map(|()| None)
        };
        self.jobs
            .insert(group, PendingJob::spawn(&*lane.executor, JobClass::Background, remove_files));
    }
}

/// Returns whether the cluster's first map places `group` on this node.
pub(super) fn is_initial_group(lane: &LaneInfo, group: GroupId) -> bool {
    let placement = lane.node.config.initial_map.get_placement(group);
    placement.is_some_and(|placement| placement.replicas.contains(&lane.get_node_id()))
}

/// Returns whether `message` shows that its group has had a leader. A new group's log ends at its membership.
pub(super) fn shows_past_election(message: &GroupMessage) -> bool {
    let GroupMessage::Raft { message, .. } = message else { return false };
    match &message.body {
        RaftBody::Vote(request) => request.last_position.index > request.version.index,
        RaftBody::VoteResponse(_) => false,
        _ => true,
    }
}

impl Lane {
    /// Starts to create each replica that the placement assigns to this lane and that is absent.
    pub(super) fn create_placed_replicas(&mut self) {
        let lane = &mut self.state;
        if lane.info.node.is_awaiting_cluster() {
            return;
        }
        for group in lane.info.map.list_shards().chain([GroupId::METADATA]) {
            if lane.info.is_assigned(group)
                && lane.info.get_placement(group).contains(&lane.info.get_node_id())
                && !self.replicas.contains_key(&group)
                && !self.hosting.jobs.contains_key(&group)
            {
                let (node, executor) = (lane.info.node.clone(), lane.info.executor.clone());
                let seed = lane.random.random();
                let open = move || open_store(&node, group, executor, seed).map(Some);
                let job = PendingJob::spawn(&*lane.info.executor, JobClass::Background, open);
                self.hosting.jobs.insert(group, job);
            }
        }
    }

    /// Sets the gauge of `/readyz`, which counts the groups for which this lane could not yet replace
    /// another replica. It is at least 1 while the lane may not know all of its groups.
    pub(super) fn export_readiness(&self) {
        let (lane, node) = (&self.state.info, self.state.info.get_node_id());
        let is_ready = |replica: &Replica| {
            let raft = replica.get_raft();
            raft.find_unconfirmed_reason().is_none()
                && raft.get_leader().is_some()
                && !replica.is_catching_up(lane)
        };
        let unready_count = (lane.map.list_groups())
            .filter(|group| lane.is_assigned(*group) && lane.get_placement(*group).contains(&node))
            .filter(|group| !self.replicas.get(group).is_some_and(is_ready))
            .count();
        let metadata_nodes = lane.get_placement(GroupId::METADATA);
        let has_no_newer_map = |peer: &NodeId| {
            let health = self.state.peers.get_health(*peer);
            *peer != node && health.is_some_and(|health| health.map_version <= lane.map.version)
        };
        let has_current_map = !lane.is_assigned(GroupId::METADATA)
            || metadata_nodes == [node]
            || metadata_nodes.iter().any(has_no_newer_map);
        let count = unready_count.max(usize::from(self.tick_count == 0 || !has_current_map));
        metrics::gauge!("tailfold_unready_replicas", "lane" => lane.id.to_string())
            .set(count as f64);
    }

    pub(super) fn collect_store_jobs(&mut self) -> Result<(), NodeError> {
        let jobs = self.hosting.jobs.iter();
        let results: Vec<_> =
            jobs.filter_map(|(id, job)| Some((*id, job.take_result()?))).collect();
        for (group, result) in results {
            self.hosting.jobs.remove(&group);
            match result {
                Ok(Some(opened)) => {
                    let removal = self.hosting.get_tombstone(group).version;
                    let (stored, seed) = (
                        StoredReplica { removal, ..Default::default() },
                        self.state.random.random(),
                    );
                    let replica = Replica::restore(&self.state.info, group, opened, stored, seed)?;
                    self.replicas.insert(group, replica);
                }
                Ok(None) => {}
                Err(error) if error.is_fatal() => return Err(error.into()),
                Err(error) => tracing::warn!(%group, %error, "cannot create or delete a replica"),
            }
        }
        Ok(())
    }

    /// Deletes each former sole voter whose fork no other node has seen, so that it joins without data.
    pub(super) fn remove_private_forks(&mut self, network: &mut dyn Network) {
        let forks = self.replicas.iter().filter(|(_, replica)| replica.has_private_fork());
        for group in Vec::from_iter(forks.map(|(group, _)| *group)) {
            self.remove_replica(network, group, Membership::default());
        }
    }

    pub(super) fn remove_replica(
        &mut self,
        network: &mut dyn Network,
        group: GroupId,
        membership: Membership,
    ) {
        let Some(replica) = self.replicas.remove(&group) else { return };
        tracing::info!(%group, "deleting a replica that was removed from its group");
        let lane = &mut self.state;
        replica.discard(&mut lane.lend_io(network));
        self.fetcher.cancel_fetch(network, group);

        lane.writes.cancel_completions(group);
        lane.writes.push_record(Record::DiscardEntries { group });
        lane.writes.push_record(StoredGroup::Removed(membership.clone()).build_record(group));
        self.hosting.add_tombstone(&lane.info, group, membership);
    }
}
