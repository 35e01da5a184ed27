//! The shape of one run, drawn from its seed. Each run enables only some faults and options, which
//! reaches more states than enabling all of them.

use std::{sync::Arc, time::Duration};

use rand::RngExt;
use tailfold_agent::AgentConfig;
use tailfold_client::core::CoreConfig;
use tailfold_dispatch::{DispatchConfig, TakeoverPolicy};
use tailfold_log::ReplicationConfig;
use tailfold_protocol::{
    NodeId, Role,
    cluster::{ClusterMap, NodeInfo, Retention},
    placement::assign_initial_placements,
};
use tailfold_storage::{StoreConfig, wal::WalConfig};

use crate::{
    faults::FaultKind,
    guest::Guests,
    world::{DATA_DIRECTORY, ProcessConfig, Scheduler},
};

/// Holds about 15 entries, so that a lagging follower usually needs a checkpoint.
pub const SHORT_LOG_TAIL_BYTES: u64 = 2 << 10;

#[derive(Clone, Debug)]
pub struct Profile {
    pub log_node_count: u32,
    pub replica_count: u8,
    pub shard_count: u32,
    pub lane_count: u16,
    pub max_single_leader_input_rate: u64,
    pub agent_count: u32,
    pub workload_count: usize,
    /// Set if the run is long enough for trimming.
    pub short_audit_horizon: Option<Duration>,
    pub idempotency_key_probability: f64,
    pub client_timeout: Duration,
    pub max_operation_gap: Duration,
    pub max_network_latency: Duration,
    pub packet_delay_probability: f64,
    pub fault_duration: Duration,
    pub max_fault_gap: Duration,
    pub fault_kinds: Vec<FaultKind>,
    pub max_repair_delay: Duration,
    /// Whether faults hit only log nodes, in bursts that follow protocol events.
    pub is_targeted: bool,
    /// How often the run repeats its three phases.
    pub round_count: u32,
    pub variant: crate::Variant,
    pub export_form: crate::guest::ExportForm,
    /// Whether the gateways append for tokens.
    pub has_authors: bool,
}

impl Profile {
    pub fn generate(scheduler: &mut Scheduler) -> Self {
        let (log_node_count, replica_count) =
            scheduler.draw_item(&[(3, 3), (3, 3), (3, 3), (4, 3), (5, 3), (5, 5), (6, 5)]);
        let shard_count = scheduler.draw_item(&[1, 1, 2, 3]);
        let mut fault_kinds = FaultKind::ALL.to_vec();
        let enable_probability = scheduler.draw_item(&[0.2, 0.4, 0.8]);
        fault_kinds.retain(|_| scheduler.random.random_bool(enable_probability));
        fault_kinds.push(scheduler.draw_item(FaultKind::ALL));
        Self {
            has_authors: true,
            log_node_count,
            replica_count,
            shard_count,
            lane_count: scheduler.random.random_range(1..=shard_count.min(2)) as u16,
            max_single_leader_input_rate: u64::MAX,
            agent_count: scheduler.random.random_range(1..=4),
            workload_count: scheduler.random.random_range(1..=6),
            short_audit_horizon: scheduler
                .draw_item(&[None, None, Some(1), Some(3)])
                .map(Duration::from_secs),
            idempotency_key_probability: scheduler.draw_item(&[0.0, 0.05, 0.3]),
            client_timeout: Duration::from_millis(scheduler.draw_item(&[300, 2_000, 30_000])),
            max_operation_gap: Duration::from_millis(scheduler.draw_item(&[100, 200, 400])),
            max_network_latency: Duration::from_micros(scheduler.draw_item(&[100, 1_000, 10_000])),
            packet_delay_probability: scheduler.draw_item(&[0.0, 0.0, 0.002, 0.02]),
            fault_duration: Duration::from_secs(scheduler.draw_item(&[3, 5, 8, 12])),
            max_fault_gap: Duration::from_millis(scheduler.draw_item(&[500, 1_500, 4_000])),
            fault_kinds,
            max_repair_delay: Duration::from_secs(6),
            is_targeted: false,
            round_count: 1,
            variant: Default::default(),
            export_form: Default::default(),
        }
    }

    /// Returns a profile with little traffic and several rounds of dense faults of the log nodes.
    pub fn generate_targeted(scheduler: &mut Scheduler) -> Self {
        let mut fault_kinds = FaultKind::TARGETED.to_vec();
        let enable_probability = scheduler.draw_item(&[0.15, 0.3, 0.6]);
        fault_kinds.retain(|_| scheduler.random.random_bool(enable_probability));
        fault_kinds.push(scheduler.draw_item(&[FaultKind::OldImage, FaultKind::EmptiedDisk]));
        fault_kinds.push(scheduler.draw_item(&[FaultKind::PowerLoss, FaultKind::Crash]));
        Self {
            shard_count: scheduler.draw_item(&[1, 1, 2]),
            lane_count: 1,
            agent_count: scheduler.random.random_range(1..=2),
            workload_count: scheduler.random.random_range(1..=2),
            max_operation_gap: Duration::from_millis(scheduler.draw_item(&[200, 2_000, 20_000])),
            fault_duration: Duration::from_secs(scheduler.draw_item(&[1, 4, 7])),
            max_repair_delay: Duration::from_millis(scheduler.draw_item(&[250, 1_000, 4_000])),
            fault_kinds,
            is_targeted: true,
            round_count: 3,
            ..Self::generate(scheduler)
        }
    }

    pub fn get_retention(&self) -> Retention {
        let default = Retention::default();
        Retention {
            audit_horizon: self.short_audit_horizon.unwrap_or(default.audit_horizon),
            ..default
        }
    }

    fn create_cluster_map(&self) -> ClusterMap {
        let log_nodes = (0..self.log_node_count).map(|index| NodeId::new(Role::Log, index));
        let agents = (0..self.agent_count).map(|index| NodeId::new(Role::Agent, index));
        let mut map = ClusterMap::new(self.lane_count, self.replica_count, self.get_retention());
        map.nodes = log_nodes.chain(agents).map(|node| (node, describe_node(node))).collect();
        assign_initial_placements(&mut map, self.shard_count);
        map
    }

    /// Thresholds are small, so that a few hundred inputs cause seals, merges, WAL rolls,
    /// snapshots, evictions and checkpoint transfers.
    pub fn draw_process_config(&self, scheduler: &mut Scheduler) -> ProcessConfig {
        use TakeoverPolicy::*;
        ProcessConfig {
            initial_map: Arc::new(self.create_cluster_map()),
            runtime: Guests::get_shared().runtime.clone(),
            archive: scheduler.random.random_bool(0.3).then(Default::default),
            restore: None,
            isolation: Default::default(),
            memory_bytes: usize::MAX,
            agent: AgentConfig {
                idle_timeout_ms: scheduler.draw_item(&[500, 600_000]),
                max_instance_bytes: scheduler.draw_item(&[64 << 10, 1 << 30, 1 << 30]),
                max_buffered_input_bytes: scheduler.draw_item(&[1 << 10, 1 << 20]),
                standby_threshold_us: scheduler.draw_item(&[0, 50_000]),
                max_snapshot_interval_inputs: scheduler.draw_item(&[3, 20, 1_000]),
                heavy_input_us: scheduler.draw_item(&[0, 200, 200, 200]),
                ..AgentConfig::default()
            },
            dispatch: DispatchConfig {
                takeover_policy: scheduler.draw_item(&[
                    StandbysByCost,
                    StandbysByCost,
                    StandbysByCost,
                    StandbysForAll,
                    HedgingOnly,
                    LeaseOnly,
                ]),
                window_bytes: scheduler.draw_item(&[1 << 10, 1 << 20]),
                expensive_input_us: scheduler.draw_item(&[40, 40, 0, 0]),
                ..DispatchConfig::default()
            },
            client: CoreConfig { timeout: self.client_timeout, ..CoreConfig::default() },
            replication: ReplicationConfig {
                min_log_tail_bytes: scheduler.draw_item(&[0, 1 << 10]),
                max_log_tail_bytes: Some(scheduler.draw_item(&[SHORT_LOG_TAIL_BYTES, 1 << 20])),
                max_unapplied_bytes: scheduler.draw_item(&[4 << 10, 1 << 20]),
                min_available_bytes: 100 << 10,
                seal_interval: Duration::from_secs(scheduler.draw_item(&[1, 60])),
                dead_node_timeout: Duration::from_secs(scheduler.draw_item(&[2, 60])),
                min_proposal_interval: Duration::from_micros(
                    scheduler.draw_item(&[0, 0, 2048, 8192]),
                ),
                max_single_leader_input_rate: self.max_single_leader_input_rate,
                ..ReplicationConfig::default()
            },
            store: StoreConfig {
                seal_size_bytes: scheduler.draw_item(&[1 << 10, 4 << 10, 16 << 10]),
                max_thinned_gap_inputs: scheduler.draw_item(&[10, 1_000]),
                scrub_interval: Duration::from_secs(3),
                archive_after: Duration::from_millis(500),
                archive_deletion_delay: Duration::from_secs(10),
                final_segment_size_bytes: scheduler.draw_item(&[2 << 10, 16 << 10]),
                ..StoreConfig::new_for_tests()
            },
            wal: WalConfig {
                min_file_size_bytes: 64 << 10,
                max_file_size_bytes: 128 << 10,
                reserve_file_size_bytes: 1 << 20,
                max_retained_bytes: scheduler.draw_item(&[1 << 20, 4 << 20]),
                max_pending_frame_count: 4,
                scrub_interval: Duration::from_secs(1),
                ..WalConfig::new(format!("{DATA_DIRECTORY}/wal"))
            },
        }
    }
}

pub fn describe_node(node: NodeId) -> NodeInfo {
    NodeInfo {
        address: format!("{node}.invalid:1"),
        zone: format!("zone-{}", node.index % 3),
        is_draining: false,
    }
}
