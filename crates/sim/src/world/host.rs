//! A machine: its disks and clock, and the production state machines of the process that it runs.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tailfold_agent::{Agent, AgentConfig};
use tailfold_client::core::{ClientCore, CoreConfig};
use tailfold_dispatch::DispatchConfig;
use tailfold_flow_control::{Isolation, IsolationConfig};
use tailfold_log::{HostMonitor, Lane, LogConfig, NodeError, ReplicationConfig, Resources};
use tailfold_protocol::{
    MonotonicTime, NodeId, Now, Role, Timestamp,
    cluster::ClusterMap,
    machine::{Executor, StateMachine},
    memory::MemoryBudget,
};
use tailfold_runtime::Runtime;
use tailfold_storage::{ManualExecutor, StoreConfig, fs::MemoryFileSystem, wal::WalConfig};

use super::scheduler::{LoopId, Scheduler, Task};
use crate::kafka::{self, KafkaProcess};
use crate::old_deployments::DEPLOYMENT_RESTORER;

pub const DATA_DIRECTORY: &str = "/data";

/// What every process of a run starts with.
pub struct ProcessConfig {
    pub initial_map: Arc<ClusterMap>,
    pub runtime: Runtime,
    pub archive: Option<super::Bucket>,
    pub restore: Option<tailfold_protocol::backup::RestoreConfig>,
    pub agent: AgentConfig,
    pub client: CoreConfig,
    pub dispatch: DispatchConfig,
    pub isolation: IsolationConfig,
    /// The budget of a log node.
    pub memory_bytes: usize,
    pub replication: ReplicationConfig,
    pub store: StoreConfig,
    pub wal: WalConfig,
}

pub enum Machine {
    Lane(Box<Lane>),
    Agent(Box<Agent>),
    Client(Box<ClientCore>),
    Kafka(Box<KafkaProcess>),
}

impl Machine {
    pub fn as_state_machine(&mut self) -> &mut dyn StateMachine {
        match self {
            Self::Lane(lane) => &mut **lane,
            Self::Agent(agent) => &mut **agent,
            Self::Client(client) => &mut **client,
            Self::Kafka(process) => &mut **process,
        }
    }
}

pub struct EventLoop {
    pub machine: Machine,
    pub executor: Arc<ManualExecutor>,
    /// The earliest scheduled poll. Other scheduled polls are obsolete.
    pub poll_at: Option<MonotonicTime>,
}

pub struct Process {
    pub event_loops: Vec<EventLoop>,
    pub memory: MemoryBudget,
    /// Set while the process is frozen: the tasks that became due.
    pub deferred_tasks: Option<Vec<(LoopId, Task)>>,
    /// Set during a graceful stop.
    pub stop_deadline: Option<MonotonicTime>,
}

#[derive(Default)]
pub struct Reboot {
    /// Whether the host reboots when the current process has ended.
    pub is_planned: AtomicBool,
}

impl HostMonitor for Reboot {
    fn will_lose_marks(&self) -> bool {
        self.is_planned.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub struct Host {
    pub process: Option<Process>,
    pub disk: MemoryFileSystem,
    /// The tmpfs that holds the high-water marks.
    pub mark_disk: MemoryFileSystem,
    pub reboot: Arc<Reboot>,
    pub clock_offset_us: i64,
    pub is_disk_slow: bool,
    pub added_write_latency: Duration,
    /// If set, the reads and writes of each job delay the later jobs.
    pub limited_disk: Option<super::Device>,
    pub withheld_cpu: Option<super::WithheldCpu>,
    pub is_disk_full: bool,
    /// Whether an injected fault permits the process to exit with an error.
    pub may_fail: bool,
    /// Whether the next crash is a power loss.
    pub is_power_failing: bool,
}

impl Host {
    pub fn read_clocks(&self, scheduler: &Scheduler) -> Now {
        let wall = Timestamp(scheduler.get_true_time().0 + self.clock_offset_us);
        Now { monotonic: scheduler.now, wall }
    }

    pub fn get_max_write_latency(&self) -> Duration {
        Duration::from_millis(if self.is_disk_slow { 300 } else { 3 })
    }

    pub fn create_process(
        &self,
        node: NodeId,
        config: &ProcessConfig,
        seed: u64,
    ) -> Result<Process, NodeError> {
        let role = if node == DEPLOYMENT_RESTORER { Role::Client } else { node.role };
        let loop_count = if role == Role::Log { config.initial_map.lane_count + 1 } else { 1 };
        let executors: Vec<_> = (0..loop_count).map(|_| ManualExecutor::new()).collect();
        let memory = MemoryBudget::new(config.memory_bytes);
        let machines = match role {
            Role::Log => {
                let log_config = LogConfig {
                    node,
                    cluster_id: "simulation".into(),
                    data_directory: DATA_DIRECTORY.into(),
                    mark_directory: PathBuf::from("/marks"),
                    initial_map: config.initial_map.clone(),
                    wal: config.wal.clone(),
                    dispatch: config.dispatch,
                    replication: config.replication.clone(),
                };
                let (storage, registration) = config.create_storage(node, &self.disk)?;
                let resources = Resources {
                    host: self.reboot.clone(),
                    file_system: Arc::new(self.disk.clone()),
                    isolation: Arc::new(Isolation::new(config.isolation, memory.clone())),
                    mark_file_system: Arc::new(self.mark_disk.clone()),
                    storage,
                    registration,
                    executors: executors
                        .iter()
                        .map(|executor| executor.clone() as Arc<dyn Executor>)
                        .collect(),
                    seed,
                };
                super::startup::open_lanes(log_config, resources, &executors)?
                    .into_iter()
                    .map(|lane| Machine::Lane(lane.into()))
                    .collect()
            }
            Role::Agent => {
                let agent =
                    Agent::new(config.agent, config.runtime.clone(), executors[0].clone(), seed);
                vec![Machine::Agent(agent.into())]
            }
            _ if kafka::NODES.contains(&node) => {
                vec![Machine::Kafka(KafkaProcess::new(node, config, seed).into())]
            }
            Role::Gateway | Role::Client => {
                vec![Machine::Client(
                    ClientCore::new(config.client.clone(), config.initial_map.clone()).into(),
                )]
            }
        };
        let create_loop = |(machine, executor)| EventLoop { machine, executor, poll_at: None };
        let event_loops = std::iter::zip(machines, executors).map(create_loop).collect();
        Ok(Process { event_loops, memory, deferred_tasks: None, stop_deadline: None })
    }
}
