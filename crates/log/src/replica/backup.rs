//! Connects a replica to its [`tailfold_backup::GroupBackup`].

use std::{sync::Arc, time::Duration};

use tailfold_backup::{BackupTick, GroupBackup, StampedEntry};
use tailfold_consensus::RaftNode;
use tailfold_health::PeerView;
use tailfold_protocol::{
    Digest, Error, GroupId, LogIndex, MonotonicTime, NodeId,
    backup::{BackupRequest, BackupStatus},
    replication::LogEntry,
};
use tailfold_service::Service;

use super::clock_readings::ClockReadings;
use crate::lane_io::{LaneInfo, Peers};

/// A node that cannot use the archive for this long is reported.
const MIN_REPORTED_FAILURE_SECONDS: u16 = 10;

pub struct ReplicaBackup {
    group: GroupId,
    backup: GroupBackup,
    failing_nodes: Vec<NodeId>,
    /// Whether any voter's configuration has an archive.
    is_configured: bool,
    /// The longest one of any voter.
    restore_window: Duration,
    /// The last report to the node: whether files can be remote, and the map's version.
    reported_files: Option<(bool, u64)>,
}

impl ReplicaBackup {
    pub fn new(group: GroupId) -> Self {
        Self {
            group,
            backup: GroupBackup::default(),
            failing_nodes: Vec::new(),
            is_configured: false,
            restore_window: Duration::ZERO,
            reported_files: None,
        }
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
        blob_digests: &Arc<[Digest]>,
    ) -> Option<LogIndex> {
        if !lane.node.storage.has_archive() {
            self.share_file_copies(raft, lane, peers, service);
        }
        if !lane.node.storage.has_archive() && !raft.is_leader() {
            return None;
        }
        let get_health =
            |node| peers.get_health(node).map(|health| health.archive).unwrap_or_default();
        let voters = raft.list_voter_nodes();
        let has_peer_seen_marker = voters.iter().any(|node| get_health(*node).has_seen_marker);
        let window_seconds =
            voters.iter().map(|node| get_health(*node).restore_window_seconds).max();
        self.restore_window = Duration::from_secs(window_seconds.unwrap_or(0).into());
        self.is_configured = voters.iter().any(|node| get_health(*node).has_archive);
        self.failing_nodes = voters;
        self.failing_nodes
            .retain(|node| get_health(*node).failure_seconds >= Some(MIN_REPORTED_FAILURE_SECONDS));
        if !lane.node.storage.has_archive() {
            return None;
        }
        let readings = ClockReadings::read_clocks(raft.get_membership(), peers, lane.now);
        let tick = BackupTick {
            are_followers_current: raft.list_followers().all(|follower| follower.is_caught_up),
            blob_digests,
            has_peer_seen_marker,
            restore_window: self.restore_window,
            is_leader_failing: raft
                .get_leader()
                .is_some_and(|node| get_health(node).failure_seconds.is_some()),
            now: lane.now,
            leading_term: raft.get_leading_term(),
            cluster_time: lane.get_time_floor(),
            clock_time: readings.compute_certain_time().unwrap_or(lane.now.wall),
            override_count: raft.get_membership().version.override_count,
            history_origin: service.get_history_origin(),
            first_entry_time: service
                .find_first_entry_time(lane.node.storage.get_restore_time().unwrap_or_default()),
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

    /// Without a backup, only the peers show that the operator can have deleted the source of a restore.
    fn share_file_copies(
        &mut self,
        raft: &RaftNode,
        lane: &LaneInfo,
        peers: &Peers,
        service: &mut dyn Service,
    ) {
        let Some(sources) = lane.node.storage.get_sources() else { return };
        let (own_node, has_remote_files) =
            (lane.get_node_id(), service.get_store().count_remote_files() > 0);
        // A replica that has applied nothing can still receive remote files.
        let state = (has_remote_files || raft.get_applied_index() == LogIndex(0), lane.map.version);
        if self.reported_files.replace(state) != Some(state) {
            let groups = lane
                .map
                .list_groups()
                .filter(|group| lane.get_placement(*group).contains(&own_node));
            lane.node.backup.record_remote_files(self.group, state.0, groups.count());
        }
        if has_remote_files {
            let mut voters = raft.list_voter_nodes().into_iter().filter(|node| *node != own_node);
            let has_copies = voters.any(|node| {
                peers.get_health(node).is_some_and(|health| health.archive.has_copied_files)
            });
            sources.set_peer_copies(self.group, has_copies);
        }
    }

    /// Returns `None` unless the replica leads and its node has an archive.
    pub fn build_status(&self, now: MonotonicTime) -> Option<BackupStatus> {
        self.backup.build_status(now)
    }

    /// Returns `None` if no voter's node has an archive.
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
        let status = match self.backup.handle_request(lane.now.monotonic, request) {
            Some(status) => status,
            None if lane.node.storage.has_archive() => {
                return Err(Error::Unavailable("the new leader has not started its backup".into()));
            }
            None if self.is_configured => {
                let error = format!("{} has no archive in its configuration", lane.get_node_id());
                BackupStatus { error: Some(error), ..BackupStatus::default() }
            }
            None => return Ok(None),
        };
        let registration =
            lane.node.registration.as_ref().filter(|_| self.group == GroupId::METADATA);
        let archive_config = registration
            .map(|registration| registration.encode_archive_config(self.restore_window));
        Ok(Some(BackupStatus {
            failing_nodes: self.failing_nodes.clone(),
            archive_config,
            ..status
        }))
    }
}
