//! Work for the whole node, which the metadata lane does: it measures free space, stores the
//! cluster map, forwards reports to the metadata group and runs the controller.

use rand::RngExt;
use tailfold_health::{PeerView, TICKS_PER_SECOND};
use tailfold_protocol::{
    ConnectionId, Digest, GroupId, NodeId, RequestId, Role,
    machine::{JobClass, Network},
    message::{Message, Request},
    metadata::{Change, MetadataRequest},
    replication::GroupMessage,
};
use tailfold_service::Session;

use super::{Lane, hosting::is_initial_group, pending_job::PendingJob};
use crate::{lane_io::LaneInfo, node::NodeError};

const DISK_CHECK_TICKS: u64 = 4;
/// The data disk counts as failed once a cluster map has waited this long while none was stored.
const MAP_TIMEOUT_TICKS: u64 = 5 * TICKS_PER_SECOND;
/// A node that awaits its cluster then exits, and repeats its restore at its next start.
const JOIN_TIMEOUT_TICKS: u64 = 60 * TICKS_PER_SECOND;
/// The controller's requests use a connection that does not exist, so responses are discarded. It
/// sees their effect in the cluster map.
const LOCAL_CONNECTION: ConnectionId = ConnectionId(u64::MAX);

#[derive(Default)]
pub struct NodeTasks {
    /// Returns the version of the map that it stored, if any.
    job: Option<PendingJob<Result<Option<u64>, NodeError>>>,
    stored_map_version: u64,
    map_wait_ticks: u64,
    has_removed_marker: bool,
    archive_probe: tailfold_backup::ArchiveProbe,
}

/// Returns whether a later map places none of the groups that this node would restore on it.
fn has_left_initial_groups(lane: &LaneInfo) -> bool {
    let is_placed = |group| lane.get_placement(group).contains(&lane.get_node_id());
    lane.map.version > lane.node.config.initial_map.version
        && !lane.map.list_groups().any(|group| is_initial_group(lane, group) && is_placed(group))
}

impl Lane {
    /// Returns whether the data disk has space but stores no cluster map. Each change of a placement
    /// thus tests the disk, also on a node without replicas. Only the metadata lane returns `true`.
    pub(super) fn has_failed_data_disk(&self) -> bool {
        self.tasks.map_wait_ticks >= MAP_TIMEOUT_TICKS && !self.state.info.node.is_disk_full()
    }

    pub(super) fn tick_node_tasks(&mut self, network: &mut dyn Network) -> Result<(), NodeError> {
        self.maintain_data_directory()?;
        self.probe_archive();
        let lane = &mut self.state;
        let metadata_nodes = lane.info.get_placement(GroupId::METADATA).to_vec();
        // These links carry the map, the time floor, and the clocks that the other lanes read.
        for node in lane.peers.list_placed_nodes().to_vec() {
            lane.peers.require_link(node);
        }
        // The map may be so old that it names only retired nodes. Any other node has a newer one.
        if metadata_nodes.iter().all(|node| lane.peers.get_health(*node).is_none()) {
            let nodes: Vec<_> = lane.info.map.list_nodes(Role::Log).map(|(node, _)| node).collect();
            let elapsed_seconds = (self.tick_count / TICKS_PER_SECOND) as usize;
            if let Some(index) = elapsed_seconds.checked_rem(nodes.len()) {
                lane.peers.require_link(nodes[index]);
            }
        }
        if self.tick_count.is_multiple_of(TICKS_PER_SECOND) {
            metrics::gauge!("tailfold_clock_skew_seconds")
                .set(lane.peers.measure_clock_skew(lane.info.now));
            let time_floor = lane.info.get_time_floor();
            metrics::gauge!("tailfold_time_lead_seconds")
                .set(time_floor.duration_since(lane.info.now.wall));
        }
        for (subject, report) in lane.info.node.take_reports() {
            for node in &metadata_nodes {
                let message = GroupMessage::Report { subject, report: report.clone() };
                lane.peers.queue_message(*node, GroupId::METADATA, message);
            }
            self.controller.handle_report(lane.info.now.monotonic, subject, report);
        }
        let replica = self.replicas.get(&GroupId::METADATA);
        let is_leading = replica.is_some_and(|replica| replica.get_raft().can_propose());
        let activation = self.versions.probe_nodes(
            lane.info.now.monotonic,
            network,
            lane.info.get_node_id(),
            &lane.info.map,
        );
        let activation = activation.filter(|_| is_leading);
        if let Some(change) =
            activation.or_else(|| self.controller.tick(&lane.info, &lane.peers, is_leading))
        {
            self.request_change(network, change);
        }
        self.report_revived_tokens(network, &metadata_nodes);
        Ok(())
    }

    /// Submits `change` to this node's replica of the metadata group, which refuses it unless it leads.
    fn request_change(&mut self, network: &mut dyn Network, change: Change) {
        let request = MetadataRequest::Change {
            change_id: self.state.random.random(),
            actor: None,
            change: Box::new(change),
            expected: None,
        };
        let (id, group, request) = (RequestId(0), GroupId::METADATA, Request::Metadata(request));
        let peer = self.state.info.get_node_id();
        let session = Session { connection: LOCAL_CONNECTION, peer, token_hash: None };
        self.deliver_to_service(network, group, session, Message::Request { id, group, request });
    }

    fn report_revived_tokens(&mut self, network: &mut dyn Network, metadata_nodes: &[NodeId]) {
        if self.tick_count.is_multiple_of(TICKS_PER_SECOND)
            && let token_hashes = self.state.info.node.list_revived_tokens()
            && !token_hashes.is_empty()
        {
            for node in metadata_nodes {
                let message = GroupMessage::RevokeTokens { token_hashes: token_hashes.clone() };
                self.state.peers.queue_message(*node, GroupId::METADATA, message);
            }
            self.revoke_tokens(network, &token_hashes);
        }
    }

    pub(super) fn revoke_tokens(&mut self, network: &mut dyn Network, token_hashes: &[Digest]) {
        let map = self.state.info.map.clone();
        for grant in token_hashes.iter().filter_map(|hash| map.tokens.get(hash)) {
            self.request_change(network, Change::RevokeToken { name: grant.name.clone() });
        }
    }

    fn probe_archive(&mut self) {
        let (info, peers) = (&self.state.info, &self.state.peers);
        let nodes = info.map.list_nodes(Role::Log).filter(|(node, _)| *node != info.get_node_id());
        let health: Vec<_> = nodes.map(|(node, _)| Some(peers.get_health(node)?.archive)).collect();
        let node = (&info.node.backup, &info.node.storage);
        self.tasks.archive_probe.tick(info.now.monotonic, node, &*info.executor, &health);
    }

    fn maintain_data_directory(&mut self) -> Result<(), NodeError> {
        let (tasks, lane) = (&mut self.tasks, &self.state);
        match PendingJob::take_finished(&mut tasks.job) {
            Some(Ok(version)) => {
                tasks.stored_map_version = version.unwrap_or(tasks.stored_map_version);
                tasks.map_wait_ticks = 0;
            }
            Some(Err(error @ NodeError::SyncFailed { .. })) => return Err(error),
            Some(Err(error)) => tracing::debug!(%error, "cannot maintain the data directory"),
            None => {}
        }
        if lane.info.node.is_awaiting_cluster() && has_left_initial_groups(&lane.info) {
            lane.info.node.set_awaiting_cluster(false);
        }
        let is_awaiting_cluster = lane.info.node.is_awaiting_cluster();
        if is_awaiting_cluster && self.tick_count >= JOIN_TIMEOUT_TICKS {
            return Err(NodeError::MissingSource);
        }
        let map = Some(lane.info.map.clone()).filter(|map| map.version != tasks.stored_map_version);
        tasks.map_wait_ticks += u64::from(map.is_some());
        if tasks.map_wait_ticks == MAP_TIMEOUT_TICKS {
            tracing::error!("cannot store the cluster map; check the data directory's disk");
        }
        let is_due = self.tick_count.is_multiple_of(DISK_CHECK_TICKS)
            || lane.info.has_unstored_application();
        if tasks.job.is_some() || !is_due {
            return Ok(());
        }

        let should_remove_marker = !tasks.has_removed_marker
            && !is_awaiting_cluster
            && lane.writes.are_initial_records_durable();
        tasks.has_removed_marker |= should_remove_marker;
        let node = lane.info.node.clone();
        let maintain = move || {
            if should_remove_marker {
                node.directory.remove_bootstrap_marker()?;
            }
            node.measure_disk_space()?;
            let Some(map) = map else { return Ok(None) };
            node.directory.write_map(&map)?;
            node.record_stored_map(&map);
            Ok(Some(map.version))
        };
        tasks.job = Some(PendingJob::spawn(&*lane.info.executor, JobClass::Foreground, maintain));
        Ok(())
    }
}
