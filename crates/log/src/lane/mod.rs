//! A lane: the state machine of one event loop, which hosts many replicas.
//!
//! One poll runs these phases, ordered so that nothing on the commit path waits for other work:
//!
//! 1. Durable writes are marked, and the acknowledgements that waited for them are sent.
//! 2. Timers advance, once per tick.
//! 3. Leaders apply committed entries, and their services propose new ones.
//! 4. The entries of all replicas go to the WAL in one batch, and to each peer in one frame. A
//!    leader sends in parallel with its own write, once the agents have answered in this round.
//! 5. Followers apply committed entries, under load in batches.
//! 6. After all messages are written, services do a slice of their reads of history and scans.
//!
//! Phases 3, 5 and 6 skip each service that has had no event and has reached no deadline. A tick and the
//! end of a job are events for all services, and the start of a round is one for the leaders.
//!
//! A lane that fails stops at once and sends nothing more.

mod blobs;
mod bulk_traffic;
mod copy_pacing;
mod exports;
mod fetcher;
mod hosting;
mod marks;
mod node_tasks;
mod pending_job;
mod routing;
mod shutdown;
mod startup;
mod state;
mod time_references;
mod tmpfs_file;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailfold_health::{TICK, TICKS_PER_SECOND};
use tailfold_protocol::{
    GroupId, MonotonicTime, Now,
    machine::{Event, Network, StateMachine},
    memory::MemoryCharge,
    replication::NodeHealth,
    time::select_earliest,
};

use self::{
    exports::Exports, fetcher::Fetcher, hosting::Hosting, marks::MarkFile, node_tasks::NodeTasks,
    state::LaneState,
};
use crate::{
    controller::Controller, lane_io::LaneExecutor, node::NodeError, node_versions::NodeVersions,
    replica::Replica,
};

/// One event loop of a log node, with the replicas that it hosts.
pub struct Lane {
    state: LaneState,
    executor: Arc<LaneExecutor>,
    replicas: BTreeMap<GroupId, Replica>,
    marks: MarkFile,
    time_references: time_references::TimeReferences,
    hosting: Hosting,
    fetcher: Fetcher,
    exports: Exports,
    /// Only the metadata lane polls them.
    blobs: blobs::BlobTasks,
    bulk_traffic: bulk_traffic::BulkTraffic,
    tasks: NodeTasks,
    controller: Controller,
    versions: NodeVersions,
    next_tick_at: MonotonicTime,
    tick_count: u64,
    /// For the replicas' log entries, and on the metadata lane for the node's caches.
    memory_charge: MemoryCharge,
    shutdown: Option<shutdown::Shutdown>,
    is_stopped: bool,
    failure: Option<NodeError>,
}

impl Lane {
    /// Returns the error that stopped the lane. The whole node must stop after one.
    pub fn take_failure(&mut self) -> Option<NodeError> {
        self.failure.take()
    }

    fn run_phases(
        &mut self,
        network: &mut dyn Network,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let now = self.state.info.now.monotonic;
        if self.state.info.node.host.was_restored() {
            return Err(NodeError::SnapshotRestored);
        }
        self.request_polls(now);
        self.refresh_node_state(network);
        self.close_refused_connections(network);
        self.complete_writes(network)?;
        self.advance_shutdown()?;
        self.collect_store_jobs()?;
        if now >= self.next_tick_at {
            self.next_tick_at = now + TICK;
            self.tick(network)?;
        }
        let failure_deadline = self.detect_failures();
        let export_deadline = self.exports.poll(&self.state.info, network, &self.replicas);
        let fetch_deadline =
            self.fetcher.poll(&mut self.state.lend_io(network), &mut self.replicas)?;
        let blob_deadline = match self.state.info.is_assigned(GroupId::METADATA) {
            true => self.blobs.poll(&self.state.info, &self.state.peers, network)?,
            false => None,
        };
        let leader_deadline = self.poll_services(network, true)?;
        let replication_deadline = self.flush_output(network);
        self.state.info.has_election = self.replicas.values().any(Replica::is_in_election);
        let follower_deadline = self.poll_services(network, false)?;
        network.flush();
        let replicas = self.replicas.values_mut();
        let background_deadline = replicas
            .filter_map(|replica| replica.poll_background(&mut self.state.lend_io(network)))
            .min();
        let deadlines = [
            failure_deadline,
            export_deadline,
            fetch_deadline,
            blob_deadline,
            leader_deadline,
            replication_deadline,
            follower_deadline,
            background_deadline,
        ];
        Ok(deadlines.into_iter().fold(Some(self.next_tick_at), select_earliest))
    }

    /// Delivers the events that concern every service or every leader.
    fn request_polls(&mut self, now: MonotonicTime) {
        let is_shared_event = self.executor.take_wakeup() || now >= self.next_tick_at;
        let is_new_round = self.state.round.start_due_round(now);
        for replica in self.replicas.values_mut() {
            if is_shared_event || (is_new_round && replica.get_raft().is_leader()) {
                replica.request_poll();
            }
        }
    }

    fn detect_failures(&mut self) -> Option<MonotonicTime> {
        let lane = &mut self.state;
        let silence_deadline = lane.peers.monitor.detect_silence(lane.info.now.monotonic);
        let replicas = self.replicas.values_mut();
        replicas
            .filter_map(|replica| replica.poll_succession(&lane.info, &lane.peers))
            .chain(silence_deadline)
            .min()
    }

    fn refresh_node_state(&mut self, network: &mut dyn Network) {
        let has_failed_data_disk = self.has_failed_data_disk();
        let lane = &mut self.state;
        if let Some(map) = lane.info.node.get_map_after(lane.info.map.version) {
            lane.sessions.publish_map(network, &map);
            lane.peers.handle_map(&map);
            let previous_map = std::mem::replace(&mut lane.info.map, map);
            for replica in self.replicas.values_mut() {
                replica.handle_map_change(&lane.info, &previous_map);
            }
        }
        let health = NodeHealth {
            has_damage: self.replicas.values_mut().any(Replica::has_impaired_store)
                || has_failed_data_disk,
            wall_time: lane.info.now.wall,
            map_version: lane.info.map.version,
            write_latency: lane.writes.get_latency(lane.info.now.monotonic),
            is_disk_full: lane.info.node.is_disk_full(),
            is_wal_out_of_space: lane.info.node.is_wal_out_of_space(),
            led_shard_count: Some(lane.info.node.led_shards.get_count()),
            is_stopping: lane.info.is_stopping,
            is_catching_up: lane.info.node.is_catching_up(lane.info.now.monotonic),
            is_cut_off_from_agents: self.replicas.values().any(Replica::is_cut_off),
            peak_write_latency: lane.writes.get_peak_latency(),
            network_delay: lane.peers.monitor.get_network_delay(),
            slow_peers: lane.peers.monitor.get_slow_peers(),
            time_floor: lane.info.get_time_floor(),
            archive: lane.info.node.backup.get_health(&lane.info.node.storage),
        };
        lane.peers.set_own_health(lane.info.now.monotonic, health);
    }

    fn complete_writes(&mut self, network: &mut dyn Network) -> Result<(), NodeError> {
        let lane = &mut self.state;
        let completion = lane.writes.take_completion(lane.info.now.monotonic)?;
        for (group, receipt) in completion.writes {
            if let Some(replica) = self.replicas.get_mut(&group) {
                replica.handle_durable_write(receipt);
            }
        }
        self.store_marks()?;
        if !completion.messages.is_empty() {
            let lane = &mut self.state;
            for (peer, group, message) in completion.messages {
                lane.peers.queue_message(peer, group, message);
            }
            lane.peers.send_batches(network, &lane.info.map);
            network.flush();
        }
        Ok(())
    }

    fn store_marks(&mut self) -> Result<(), NodeError> {
        for (group, replica) in &self.replicas {
            if let Some(mark) = replica.get_raft().get_mark() {
                self.marks.set_mark(*group, mark);
            } else if replica.get_raft().has_stop_token() {
                self.marks.remove_mark(*group);
            }
        }
        self.marks.store_marks()
    }

    fn tick(&mut self, network: &mut dyn Network) -> Result<(), NodeError> {
        self.update_time_references()?;
        let lane = &mut self.state;
        // Heartbeats must not wait for agents.
        lane.round.end_step_wait(lane.info.now.monotonic);
        lane.writes
            .tick(self.replicas.values_mut().any(|replica| replica.get_store().is_backlogged()));
        let config = &lane.info.node.config.replication;
        lane.round.interval.tick(config.min_proposal_interval..=config.max_proposal_interval);
        let input_rate = lane.round.interval.get_input_rate();
        lane.info.leader_orders.tick(lane.info.now.monotonic, input_rate, &lane.info.map);
        let sending_peers = lane.peers.detect_partial_frames(network);
        let disconnected_peers = lane.peers.tick(network);
        for (group, replica) in &mut self.replicas {
            sending_peers
                .iter()
                .for_each(|peer| replica.handle_partial_frame(lane.info.now.monotonic, *peer));
            disconnected_peers.iter().for_each(|peer| replica.handle_peer_disconnection(*peer));
            let awaits_map = replica.get_raft().get_leader().is_none()
                && lane.sessions.has_later_peer(&lane.info.map, *group);
            replica.tick(&lane.info, &mut lane.peers, awaits_map);
        }
        let write_latency = lane.writes.get_latency(lane.info.now.monotonic);
        lane.peers.monitor.tick(
            lane.info.now.monotonic,
            write_latency.max(lane.writes.get_peak_latency()),
            lane.round.interval.estimate_queueing_delay(),
        );
        self.fetcher.start_fetches(&lane.info, &mut lane.peers, network, &mut self.replicas);
        self.bulk_traffic.tick(lane, &self.replicas);
        if self.tick_count.is_multiple_of(TICKS_PER_SECOND / 4) {
            self.remove_private_forks(network);
            self.run_periodic_checks();
            self.versions.remove_closed_connections(network);
        }
        if self.state.info.is_assigned(GroupId::METADATA) {
            self.tick_node_tasks(network)?;
        }
        self.tick_count += 1;
        Ok(())
    }

    fn run_periodic_checks(&mut self) {
        self.create_placed_replicas();
        self.state.info.node.wal.set_audit_horizon(self.state.info.map.retention.audit_horizon);
        for (group, index) in self.state.info.node.wal.list_groups_to_checkpoint() {
            if let Some(replica) = self.replicas.get_mut(&group) {
                replica.unpin_wal(&self.state.info, &mut self.state.peers, index);
            }
        }
        let node = &self.state.info.node;
        for group in node.wal.list_groups_to_rewrite(node.is_disk_full()) {
            self.replicas.get_mut(&group).into_iter().for_each(Replica::rewrite_wal_entries);
        }
        self.export_readiness();
        self.charge_memory();
        self.export_backup_metrics();
        let set_gauge = |name: &'static str, is_counted: fn(&&Replica) -> bool| {
            let count = self.replicas.values().filter(is_counted).count();
            metrics::gauge!(name, "lane" => self.state.info.id.to_string()).set(count as f64);
        };
        set_gauge("tailfold_led_groups", |replica| replica.get_raft().is_leader());
        set_gauge("tailfold_forked_replicas", |replica| {
            replica.get_raft().get_conflict_index().is_some()
        });
        set_gauge("tailfold_groups_with_stalled_voter", |replica| {
            !replica.list_stalled_voters().is_empty()
        });
        set_gauge("tailfold_unconfirmed_replicas", |replica| {
            replica.get_raft().find_unconfirmed_reason().is_some()
        });
    }

    fn export_backup_metrics(&self) {
        let (mut age, mut damaged_count) = (Duration::ZERO, 0);
        for replica in self.replicas.values() {
            let status =
                replica.build_backup_status(self.state.info.now.monotonic).unwrap_or_default();
            age = age.max(status.age);
            damaged_count += status.damaged_objects.len();
        }
        let labels = [("lane", self.state.info.id.to_string())];
        metrics::gauge!("tailfold_backup_age_seconds", &labels).set(age);
        metrics::gauge!("tailfold_backup_damaged_objects", &labels).set(damaged_count as f64);
    }

    fn charge_memory(&mut self) {
        let logs = self.replicas.values().map(|replica| replica.get_raft().get_log());
        let mut size_bytes =
            logs.map(|log| log.count_bytes_after(log.get_base().index)).sum::<u64>();
        let node = &self.state.info.node;
        if self.state.info.is_assigned(GroupId::METADATA) {
            size_bytes += node.storage.get_cached_bytes();
            metrics::gauge!("tailfold_memory_used_bytes")
                .set(node.isolation.memory.get_used_bytes() as f64);
        }
        self.memory_charge.resize(size_bytes as usize);
    }

    fn poll_services(
        &mut self,
        network: &mut dyn Network,
        is_leader: bool,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let mut deadline = None;
        for replica in self.replicas.values_mut() {
            if replica.get_raft().is_leader() == is_leader {
                deadline = select_earliest(
                    deadline,
                    replica.poll_service(&mut self.state.lend_io(network))?,
                );
            }
        }
        Ok(deadline)
    }

    /// Returns the latest time for the leaders' output, if that is delayed or waits for the bulk budget.
    fn flush_output(&mut self, network: &mut dyn Network) -> Option<MonotonicTime> {
        let lane = &mut self.state;
        let step_deadline = self.replicas.values().filter_map(Replica::get_step_deadline).min();
        let deadline = lane.round.poll_step_wait(lane.info.now.monotonic, step_deadline);
        let deadline_or_retry =
            deadline.or_else(|| self.bulk_traffic.send_entries(&lane.info, &mut self.replicas));
        for replica in self.replicas.values_mut() {
            if deadline.is_none() || !replica.get_raft().is_leader() {
                replica.flush_output(&lane.info, &mut lane.peers, &mut lane.writes);
            }
        }
        for (peer, group, message) in lane.writes.submit_batch(lane.info.now.monotonic) {
            lane.peers.queue_message(peer, group, message);
        }
        lane.peers.send_batches(network, &lane.info.map);
        if self.has_follower_work() {
            network.flush();
        }
        deadline_or_retry
    }

    fn has_follower_work(&self) -> bool {
        let mut rafts = self.replicas.values().map(Replica::get_raft);
        rafts.any(|raft| !raft.is_leader() && raft.get_next_committed_entry().is_some())
    }
}

impl StateMachine for Lane {
    fn handle_event(&mut self, now: Now, event: Event, network: &mut dyn Network) {
        self.state.info.now = now;
        match event {
            _ if self.is_stopped || self.state.info.node.host.was_restored() => {}
            Event::Connected { connection, peer, is_inbound } => {
                self.versions.record_connection(&self.state.info.map, connection, peer, network);
                if is_inbound {
                    self.handle_inbound_connection(network, connection, peer);
                }
            }
            Event::Message { connection, peer, message } => {
                self.route_message(network, connection, peer, message);
            }
            Event::Disconnected { connection, .. } => {
                self.handle_disconnection(network, connection)
            }
        }
    }

    fn poll(&mut self, now: Now, network: &mut dyn Network) -> Option<MonotonicTime> {
        if self.is_stopped {
            return None;
        }
        self.state.info.now = now;
        self.run_phases(network).unwrap_or_else(|error| {
            tracing::error!(%error, "stopping the node");
            (self.failure, self.is_stopped) = (Some(error), true);
            None
        })
    }

    fn begin_shutdown(&mut self, now: Now) {
        self.begin_handover(now.monotonic);
        self.next_tick_at = now.monotonic;
    }

    fn get_read_interval(&self) -> Duration {
        // Clients send little to a lane without leaders, so a timer would only add wake-ups.
        if self.is_leading() { self.state.round.get_interval() } else { Duration::ZERO }
    }

    fn is_leading(&self) -> bool {
        self.replicas.values().any(|replica| replica.get_raft().is_leader())
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped
    }
}
