//! Connects a replica to its [`tailfold_backup::GroupBackup`].

use std::time::Duration;

use tailfold_backup::{BackupTick, GroupBackup, StampedEntry};
use tailfold_consensus::RaftNode;
use tailfold_health::PeerView;
use tailfold_protocol::{
    Error, GroupId, LogIndex, MonotonicTime, NodeId,
    backup::{BackupRequest, BackupStatus},
    replication::LogEntry,
};
use tailfold_service::Service;

use super::clock::{compute_certain_time, list_node_times};
use crate::lane_io::{LaneInfo, Peers};

/// A node that cannot use the archive for this long is reported.
const MIN_REPORTED_FAILURE_DURATION: Duration = Duration::from_secs(10);

pub struct ReplicaBackup {
    group: GroupId,
    backup: GroupBackup,
    failing_nodes: Vec<NodeId>,
}

impl ReplicaBackup {
    pub fn new(group: GroupId) -> Self {
        Self { group, backup: GroupBackup::default(), failing_nodes: Vec::new() }
    }

    pub fn record_entry(
        &mut self,
        lane: &LaneInfo,
        service: &dyn Service,
        index: LogIndex,
        entry: &LogEntry,
    ) {
        if lane.node.storage.has_archive()
            && let Some(time) = service.get_backup_time()
        {
            let entry = StampedEntry { index, time, entry: entry.clone() };
            self.backup.record_entry(lane.now.monotonic, entry);
        }
    }

    /// Returns the index at or after which the backup needs a checkpoint.
    pub fn tick(
        &mut self,
        raft: &RaftNode,
        lane: &LaneInfo,
        peers: &Peers,
        service: &mut dyn Service,
    ) -> Option<LogIndex> {
        if !lane.node.storage.has_archive() {
            return None;
        }
        let node_times =
            list_node_times(raft.get_membership(), lane.get_placement(self.group), peers, lane.now);
        let get_health =
            |node| peers.get_health(node).map(|health| health.archive).unwrap_or_default();
        let voters = raft.list_voter_nodes();
        let has_peer_seen_marker = voters.iter().any(|node| get_health(*node).has_seen_marker);
        let window_seconds =
            voters.iter().map(|node| get_health(*node).restore_window_seconds).max();
        self.failing_nodes = voters;
        self.failing_nodes.retain(|node| {
            get_health(*node).failure_duration >= Some(MIN_REPORTED_FAILURE_DURATION)
        });
        let tick = BackupTick {
            has_peer_seen_marker,
            restore_window: Duration::from_secs(window_seconds.unwrap_or(0).into()),
            active_version: lane.map.active_version,
            is_leader_failing: raft
                .get_leader()
                .is_some_and(|node| get_health(node).failure_duration.is_some()),
            now: lane.now,
            leading_term: raft.get_leading_term(),
            cluster_time: lane.get_time_floor(),
            clock_time: compute_certain_time(node_times).unwrap_or(lane.now.wall),
            override_count: raft.get_membership().version.override_count,
            shard_count: lane.map.shards.len() as u32,
            registration: lane.node.registration.as_ref(),
            audit_horizon: lane.map.retention.audit_horizon,
            node: &lane.node.backup,
        };
        service.get_store().set_uploader(raft.is_leader());
        let actions = self.backup.tick(&tick, service.get_store());
        // An entry that is already proposed advances the time too.
        if actions.should_advance_time && raft.can_propose() && raft.get_unapplied_bytes() == 0 {
            service.request_time_advance();
        }
        actions.seal_index
    }

    /// Returns `None` unless the replica leads and its node has an archive.
    pub fn build_status(&self, now: MonotonicTime) -> Option<BackupStatus> {
        self.backup.build_status(now)
    }

    /// Returns `None` if the leader's node has no archive.
    pub fn handle_request(
        &mut self,
        raft: &RaftNode,
        lane: &LaneInfo,
        request: BackupRequest,
    ) -> Result<Option<BackupStatus>, Error> {
        if raft.get_leading_term().is_none() {
            let leader = raft.get_leader().filter(|leader| *leader != lane.get_node_id());
            return Err(Error::NotLeader { group: self.group, leader });
        }
        match self.backup.handle_request(lane.now.monotonic, request) {
            None if lane.node.storage.has_archive() => {
                Err(Error::Unavailable("the new leader has not started its backup".into()))
            }
            status => Ok(status.map(|status| BackupStatus {
                failing_nodes: self.failing_nodes.clone(),
                ..status
            })),
        }
    }
}
