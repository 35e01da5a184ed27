//! Scripted replication scenarios. Durations are virtual, so a seed reproduces each one exactly.

mod access_log;
mod blobs;
mod catch_up;
mod clocks;
mod commit_order;
mod configuration;
mod damage;
mod degradation;
mod failed_disks;
mod failover;
mod first_start;
mod full_data_disks;
mod full_disks;
mod leader_orders;
mod membership;
mod old_histories;
mod queued_reads;
mod reboots;
mod restart;
mod slow_disks;
mod slow_links;
mod wal_directory;
mod wal_size;

use std::time::Duration;

use tailfold_client::core::Recipient;
use tailfold_protocol::{
    Error, GroupId, NodeId, Role,
    codec::decode_stored,
    message::{Request, Response},
    metadata::Change,
    replication::{EntryKind, LaneStatus, LogEntry, Membership, RaftBody, ReplicaStatus},
};

use crate::{
    check::{AppendState, Violation},
    guest::Behavior,
    profile::Profile,
    simulation::{MAX_STALL, Simulation},
    traffic::Traffic,
    world::Scheduler,
};

const SHARD: GroupId = GroupId(0);
const SEED_COUNT: u64 = 5;
const SECOND: Duration = Duration::from_secs(1);
const APPEND_INTERVAL: Duration = Duration::from_millis(20);

fn start_simulation(
    seed: u64,
    log_node_count: u32,
    replica_count: u8,
) -> Result<Simulation, Violation> {
    start_adapted_simulation(seed, |profile| {
        (profile.log_node_count, profile.replica_count) = (log_node_count, replica_count)
    })
}

fn start_adapted_simulation(
    seed: u64,
    adapt_profile: impl Fn(&mut Profile),
) -> Result<Simulation, Violation> {
    let mut scheduler = Scheduler::new(seed);
    let mut profile = Profile {
        shard_count: 1,
        lane_count: 1,
        short_audit_horizon: None,
        has_authors: false,
        client_timeout: 2 * MAX_STALL,
        max_network_latency: Duration::from_millis(1),
        ..Profile::generate(&mut scheduler)
    };
    adapt_profile(&mut profile);
    Simulation::start(profile, scheduler)
}

/// Runs `scenario` for several seeds on a cluster with one shard, whose replicas it receives with
/// the leader first. Afterward, every history must equal the reference.
fn run_scenario(
    log_node_count: u32,
    replica_count: u8,
    scenario: impl Fn(&mut Simulation, &[NodeId]) -> Result<(), Violation>,
) {
    run_scenario_from(|seed| start_simulation(seed, log_node_count, replica_count), scenario);
}

fn run_scenario_from(
    start: impl Fn(u64) -> Result<Simulation, Violation>,
    scenario: impl Fn(&mut Simulation, &[NodeId]) -> Result<(), Violation>,
) {
    for seed in 0..SEED_COUNT {
        let run_seed = || {
            let mut simulation = start(seed)?;
            simulation.require_progress()?;
            simulation.require_convergence()?;
            simulation.measure_append_latency(6 * SECOND)?;
            let replicas = simulation.world.config.initial_map.shards[0].replicas.clone();
            assert_eq!(simulation.get_leader(), replicas[0]);
            scenario(&mut simulation, &replicas)?;
            simulation.require_progress()?;
            simulation.verify_histories()
        };
        eprintln!("seed {seed}");
        run_seed().unwrap_or_else(|violation: Violation| panic!("seed {seed}: {violation}"));
    }
}

impl Simulation {
    fn get_leader(&self) -> NodeId {
        self.world.monitor.find_leader(SHARD).expect("the shard has had a leader").get_node()
    }

    /// Returns the term of the shard on `node`.
    fn fetch_term(&mut self, node: NodeId) -> Result<u64, Violation> {
        Ok(self.fetch_status(node)?.expect("the node has a replica").term.0)
    }

    fn fetch_status(&mut self, node: NodeId) -> Result<Option<ReplicaStatus>, Violation> {
        Ok(self.fetch_lane_status(node)?.replicas.pop())
    }

    fn fetch_lane_status(&mut self, node: NodeId) -> Result<LaneStatus, Violation> {
        match self.send_to_replica(SHARD, node, Request::GetLaneStatus)? {
            Ok(Response::LaneStatus(status)) => Ok(status),
            other => panic!("{node} did not report its status: {other:?}"),
        }
    }

    fn send_to_replica(
        &mut self,
        group: GroupId,
        node: NodeId,
        request: Request,
    ) -> Result<Result<Response, Error>, Violation> {
        self.send_request(Recipient::Replica(group, node), request, 5 * SECOND)
    }

    /// Appends one input, and returns its state after its result or `timeout`.
    fn append_one_input(&mut self, timeout: Duration) -> Result<AppendState, Violation> {
        let id = self.append_inputs(Traffic::CLIENTS[0], 0, &[Behavior::EmitOnce])[0] as usize;
        let initial_state = self.history.appends[id].state;
        self.run_until(timeout, |simulation| {
            simulation.history.appends[id].state != initial_state
        })?;
        Ok(self.history.appends[id].state)
    }

    /// Appends inputs one after another for `duration`, and returns the longest acknowledgement time.
    fn measure_append_latency(&mut self, duration: Duration) -> Result<Duration, Violation> {
        self.measure_appends_at_interval(duration, APPEND_INTERVAL)
    }

    fn measure_appends_at_interval(
        &mut self,
        duration: Duration,
        interval: Duration,
    ) -> Result<Duration, Violation> {
        let deadline = self.world.scheduler.now + duration;
        let mut max_latency = Duration::ZERO;
        while self.world.scheduler.now < deadline {
            let start = self.world.scheduler.now;
            assert_eq!(self.append_one_input(MAX_STALL)?, AppendState::Acknowledged);
            max_latency = max_latency.max(self.world.scheduler.now.duration_since(start));
            self.run_for(interval)?;
        }
        Ok(max_latency)
    }

    #[track_caller]
    fn require_append_latency(
        &mut self,
        duration: Duration,
        limit_ms: u64,
    ) -> Result<(), Violation> {
        let latency = self.measure_append_latency(duration)?;
        eprintln!("longest append: {latency:.0?}");
        assert!(latency <= Duration::from_millis(limit_ms), "an append took {latency:?}");
        Ok(())
    }

    /// Runs until `node` has received a matching Raft message of the shard.
    fn wait_for_message(
        &mut self,
        node: NodeId,
        is_match: impl Fn(&RaftBody) -> bool,
    ) -> Result<(), Violation> {
        self.world.monitor.recorded_messages = Some(Vec::new());
        let was_received = self.run_until(MAX_STALL, |simulation| {
            let mut messages = simulation.world.monitor.recorded_messages.iter().flatten();
            messages.any(|(group, message)| {
                *group == SHARD && message.to.get_node() == node && is_match(&message.body)
            })
        })?;
        assert!(was_received, "{node} received no matching message");
        self.world.monitor.recorded_messages = None;
        Ok(())
    }

    /// Runs until `node` has received the entry of a matching membership.
    fn wait_for_membership(
        &mut self,
        node: NodeId,
        is_match: impl Fn(Membership) -> bool,
    ) -> Result<(), Violation> {
        let is_matching_entry = |entry: &LogEntry| {
            entry.kind == EntryKind::Membership && is_match(decode_stored(&entry.data).unwrap())
        };
        self.wait_for_message(node, |body| {
            matches!(body, RaftBody::Append { entries, .. } if entries.iter().any(is_matching_entry))
        })
    }

    fn apply_change(&mut self, change: Change) -> Result<(), Violation> {
        let request = self.build_change_request(change);
        self.require_response(GroupId::METADATA, request).map(drop)
    }

    fn list_log_nodes(&self) -> Vec<NodeId> {
        self.world.list_nodes(Role::Log)
    }

    fn heal_network(&mut self) {
        self.world.network.unblock_paths(&mut self.world.scheduler, |_| true);
    }
}
