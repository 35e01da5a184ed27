//! A fleet in virtual time, with the production planners, load meters and choice of home agents.
//!
//! The rest is a model. An agent is one core that serves its workloads in turn. A move costs the new
//! owner a restore and a repeated input, and takes effect a round trip after those. The log adds a
//! constant latency, and never saturates.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use tailfold_agent::{LoadMeter, LoadSample, is_load_urgent};
use tailfold_dispatch::{Fitness, Planner, select_home_agents};
use tailfold_protocol::{
    AppId, GroupId, MonotonicTime, NodeId, Role, WorkloadIndex,
    agent::{AgentLoad, FoldUsage, ShardUsage, WorkloadUsage},
    cluster::{ClusterMap, NodeInfo},
    placement::assign_initial_placements,
};

use super::traffic::{INPUT_OVERHEAD_US, KEY_COUNT, Random, Traffic};

pub const SHARD_COUNT: usize = 24;
const APP: AppId = AppId(0);
const EXPENSIVE_INPUT_US: u32 = 40;
const MIN_RESTORE_US: f64 = 250.0;
const RESTORED_BYTES_PER_US: f64 = 400.0;
/// A longer restore has its own thread.
const MAX_SHORT_RESTORE_US: f64 = 20_000.0;
/// The restore for a planned move has a low priority, and gets this much time beside each input.
const RESTORE_SLICE_US: f64 = 180.0;
const JOB_QUANTUM_US: f64 = 10_000.0;
const LOG_LATENCY_MS: u32 = 8;
const HANDOVER_LATENCY_MS: u32 = 5;
const FITNESS_INTERVAL_MS: u32 = 10;
const DIAL_MS: u32 = 10;
const TRIAL_MS: u32 = 500;
const HEDGE_TIMEOUT_MS: u32 = 40;
const SLICE_PERIOD_MS: u32 = 10;
const NOISE_PERIOD_MS: u32 = 100;
/// The mean of a noisy host's share. The share varies evenly by ±20% of a core, and one period in 50 has 0.3.
pub const NOISY_HOST_SHARE: f64 = 0.79;
/// The CPU time of a report that has no steps.
const REPORT_US: f64 = 30.0;
const DEADLINE_MS: u32 = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AgentState {
    Running,
    Frozen {
        since_ms: u32,
    },
    /// It works, and its leaders move its workloads away.
    Stopping,
    Dead,
}

pub struct Agent {
    pub state: AgentState,
    /// The work that one CPU second does.
    pub speed: f64,
    /// The share of each [`SLICE_PERIOD_MS`] in which the machine runs it.
    pub capacity_cores: f64,
    /// The share of `capacity_cores` that the host grants in this [`NOISE_PERIOD_MS`].
    host_share: f64,
    pub memory_budget_bytes: f64,
    /// Of the states that it owns.
    pub memory_bytes: f64,
    meter: LoadMeter,
    next_tick_ms: u32,
    cpu_us: f64,
    recovery_us: f64,
    /// The CPU time that is left in this millisecond. It is negative during a longer input.
    credit_us: f64,
    /// The keys with waiting inputs. It also has keys that have left.
    run_queue: VecDeque<usize>,
    quantum_us: f64,
    /// The short restores and the long ones, each with its key and its remaining time.
    restore_queues: [VecDeque<(usize, f64)>; 2],
    /// By shard.
    ports: BTreeMap<usize, Port>,
}

#[derive(Default)]
struct Port {
    usages: BTreeMap<usize, FoldUsage>,
    has_inputs: bool,
    reported_load: AgentLoad,
}

#[derive(Default)]
struct Workload {
    /// The arrival times of the waiting inputs.
    inputs: VecDeque<u32>,
    owner: Option<usize>,
    next_owner: Option<usize>,
    queued_on: Option<usize>,
    needs_restore: bool,
    /// Whether the current leader has assigned it. A move has no handover otherwise.
    is_assigned: bool,
    plan_version: u32,
}

struct Leader {
    planner: Planner,
    /// By agent: when it was dialed.
    links: BTreeMap<usize, u32>,
    fitnesses: Vec<(NodeId, Fitness)>,
    next_candidate: usize,
    plan_version: u32,
    is_plan_due: bool,
}

/// The inputs that arrived in one second.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    input_count: u64,
    on_time_count: u64,
    pub max_latency_ms: u32,
    pub move_count: u64,
    /// The most connections between leaders and agents.
    pub max_link_count: usize,
}

impl Outcome {
    pub fn get_on_time_share(&self) -> f64 {
        self.on_time_count as f64 / self.input_count as f64
    }
}

pub struct Fleet {
    pub agents: Vec<Agent>,
    pub traffic: Traffic,
    /// By key.
    pub state_bytes: Vec<f64>,
    /// What each restore costs beyond the planner's estimate.
    pub replay_us: f64,
    /// Its inputs are in no outcome.
    pub ignored_key: Option<usize>,
    pub has_noisy_hosts: bool,
    pub has_waiting_restores: bool,
    pub now_ms: u32,
    map: ClusterMap,
    leaders: Vec<Leader>,
    workloads: Vec<Workload>,
    /// The time, the key and the new owner of each restored workload.
    handovers: VecDeque<(u32, usize, usize)>,
    outcomes: Vec<Outcome>,
    random: Random,
}

fn to_node(agent: usize) -> NodeId {
    NodeId::new(Role::Agent, agent as u32)
}

fn to_index(key: usize) -> WorkloadIndex {
    WorkloadIndex((key / SHARD_COUNT) as u32)
}

fn compute_restore_us(state_bytes: f64) -> f64 {
    MIN_RESTORE_US + state_bytes / RESTORED_BYTES_PER_US
}

fn describe_node(node: NodeId) -> (NodeId, NodeInfo) {
    let zone = format!("zone-{}", node.index % 3);
    (node, NodeInfo { address: String::new(), zone, is_draining: false })
}

impl Fleet {
    /// The cores' speeds differ, and a quarter of the agents get half of their core. The inputs need
    /// `utilization` of the sum.
    pub fn new(agent_count: usize, utilization: f64, seed: u64) -> Self {
        let mut map = ClusterMap::new(6, 3, Default::default());
        map.nodes.extend((0..3).map(|index| describe_node(NodeId::new(Role::Log, index))));
        assign_initial_placements(&mut map, SHARD_COUNT as u32);
        let mut random = Random(!seed << 40);
        let create_leader = |shard| Leader {
            planner: Planner::new(
                MonotonicTime(0),
                EXPENSIVE_INPUT_US,
                &BTreeMap::new(),
                seed * 100 + shard as u64,
            ),
            links: BTreeMap::new(),
            fitnesses: Vec::new(),
            next_candidate: random.draw_index(agent_count),
            plan_version: 1,
            is_plan_due: true,
        };
        let mut fleet = Self {
            agents: Vec::new(),
            traffic: Traffic::new(seed, 1.0),
            state_bytes: vec![100e3; KEY_COUNT],
            replay_us: 0.0,
            ignored_key: None,
            has_noisy_hosts: false,
            has_waiting_restores: false,
            now_ms: 0,
            map,
            leaders: (0..SHARD_COUNT).map(create_leader).collect(),
            workloads: (0..KEY_COUNT).map(|_| Workload::default()).collect(),
            handovers: VecDeque::new(),
            outcomes: Vec::new(),
            random,
        };
        fleet.add_agents(agent_count);
        let total_speed: f64 =
            fleet.agents.iter().map(|agent| agent.speed * agent.capacity_cores).sum();
        fleet.traffic = Traffic::new(seed, total_speed * utilization);
        fleet
    }

    pub fn add_agents(&mut self, count: usize) {
        for _ in 0..count {
            self.map.nodes.extend([describe_node(to_node(self.agents.len()))]);
            self.agents.push(Agent {
                state: AgentState::Running,
                speed: self.random.draw_value(0.8..1.2),
                capacity_cores: if self.agents.len() % 4 == 3 { 0.5 } else { 1.0 },
                host_share: 1.0,
                memory_budget_bytes: f64::MAX,
                memory_bytes: 0.0,
                meter: LoadMeter::new(1),
                next_tick_ms: 0,
                cpu_us: 0.0,
                recovery_us: 0.0,
                credit_us: 0.0,
                run_queue: VecDeque::new(),
                quantum_us: 0.0,
                restore_queues: Default::default(),
                ports: BTreeMap::new(),
            });
        }
        for (shard, leader) in self.leaders.iter_mut().enumerate() {
            let home = select_home_agents(&self.map, GroupId(shard as u32), 3);
            for agent in home.all.iter().map(|node| node.index as usize) {
                leader.links.entry(agent).or_insert(self.now_ms.saturating_sub(DIAL_MS));
                self.agents[agent].ports.entry(shard).or_default();
            }
            leader.planner.set_home_agents(home);
        }
    }

    /// Gives each shard a new leader, which has only the replicated tables.
    pub fn change_leaders(&mut self) {
        let now = self.get_time();
        for leader in &mut self.leaders {
            let (tables, home) = (leader.planner.build_tables(), leader.planner.get_home_agents());
            let seed = self.random.draw_index(1 << 30) as u64;
            let mut planner = Planner::new(now, EXPENSIVE_INPUT_US, &tables, seed);
            planner.set_home_agents(home.clone());
            (leader.planner, leader.is_plan_due) = (planner, true);
            leader.plan_version += 1;
        }
        self.workloads.iter_mut().for_each(|workload| workload.is_assigned = false);
    }

    pub fn get_owner(&self, key: usize) -> usize {
        self.workloads[key].owner.expect("the key has had an input")
    }

    /// Returns the number of connections between leaders and agents.
    pub fn count_links(&self) -> usize {
        self.leaders.iter().map(|leader| leader.links.len()).sum()
    }

    /// Sums the outcomes of `seconds`. An input that still waits is late.
    pub fn summarize_seconds(&self, seconds: Range<usize>) -> Outcome {
        let keys = (0..KEY_COUNT).filter(|key| Some(*key) != self.ignored_key);
        let waiting_ms = keys.filter_map(|key| self.workloads[key].inputs.front());
        let max_latency_ms = waiting_ms.map(|time_ms| self.now_ms - time_ms).max().unwrap_or(0);
        let total = Outcome { max_latency_ms, ..Outcome::default() };
        self.outcomes[seconds].iter().fold(total, |total, second| Outcome {
            input_count: total.input_count + second.input_count,
            on_time_count: total.on_time_count + second.on_time_count,
            max_latency_ms: total.max_latency_ms.max(second.max_latency_ms),
            move_count: total.move_count + second.move_count,
            max_link_count: total.max_link_count.max(second.max_link_count),
        })
    }

    pub fn run_for(&mut self, duration_ms: u32) {
        for _ in 0..duration_ms {
            self.outcomes.resize(self.now_ms as usize / 1000 + 1, Outcome::default());
            (0..SHARD_COUNT).for_each(|shard| self.poll_leader(shard));
            let (link_count, second) = (self.count_links(), self.now_ms as usize / 1000);
            self.outcomes[second].max_link_count =
                self.outcomes[second].max_link_count.max(link_count);
            while let Some((_, key, agent)) =
                self.handovers.pop_front_if(|(time_ms, ..)| *time_ms <= self.now_ms)
            {
                if self.workloads[key].next_owner == Some(agent) {
                    self.set_owner(key, agent, false);
                }
            }
            for key in self.traffic.draw_keys() {
                self.workloads[key].inputs.push_back(self.now_ms);
                self.outcomes[self.now_ms as usize / 1000].input_count +=
                    u64::from(Some(key) != self.ignored_key);
                self.leaders[key % SHARD_COUNT].planner.record_input(APP, to_index(key));
                self.route_workload(key);
            }
            for agent in 0..self.agents.len() {
                let agent_time_ms = self.now_ms + agent as u32;
                if self.has_noisy_hosts && agent_time_ms.is_multiple_of(NOISE_PERIOD_MS) {
                    let is_burst = self.random.draw_index(50) == 0;
                    self.agents[agent].host_share =
                        if is_burst { 0.3 } else { self.random.draw_value(0.6..1.0) };
                }
                let Agent { state, capacity_cores, .. } = self.agents[agent];
                let phase_ms = agent_time_ms % SLICE_PERIOD_MS;
                if matches!(state, AgentState::Running | AgentState::Stopping)
                    && f64::from(phase_ms) < capacity_cores * f64::from(SLICE_PERIOD_MS)
                {
                    self.run_agent(agent);
                    if self.agents[agent].meter.get_next_sample_time() <= self.get_time() {
                        self.report_load(agent);
                    }
                }
            }
            self.now_ms += 1;
        }
    }

    fn get_time(&self) -> MonotonicTime {
        MonotonicTime(u64::from(self.now_ms) * 1000)
    }

    fn get_fitness(&self, agent: usize) -> Option<Fitness> {
        match self.agents[agent].state {
            AgentState::Frozen { since_ms } if since_ms + HEDGE_TIMEOUT_MS <= self.now_ms => {
                Some(Fitness::Suspected)
            }
            AgentState::Running | AgentState::Frozen { .. } => Some(Fitness::Ready),
            AgentState::Stopping | AgentState::Dead => None,
        }
    }

    fn poll_leader(&mut self, shard: usize) {
        let (now, now_ms) = (self.get_time(), self.now_ms);
        if !self.leaders[shard].is_plan_due && !now_ms.is_multiple_of(FITNESS_INTERVAL_MS) {
            return;
        }
        let fitnesses: Vec<_> = (self.leaders[shard].links.iter())
            .filter(|(_, dialed_ms)| **dialed_ms == 0 || **dialed_ms + DIAL_MS <= now_ms)
            .filter_map(|(agent, _)| Some((to_node(*agent), self.get_fitness(*agent)?)))
            .collect();
        let leader = &mut self.leaders[shard];
        let has_new_fitness =
            std::mem::replace(&mut leader.fitnesses, fitnesses) != leader.fitnesses;
        if !(std::mem::take(&mut leader.is_plan_due)
            || has_new_fitness
            || now_ms.is_multiple_of(250))
        {
            return;
        }
        let counts = [(KEY_COUNT / SHARD_COUNT) as u64];
        leader.planner.set_waiting_restores(self.has_waiting_restores);
        let summary = leader.planner.plan_placement(now, leader.fitnesses.clone(), &counts);
        leader.links.retain(|agent, dialed_ms| {
            let is_kept = leader.planner.get_home_agents().all.contains(&to_node(*agent))
                || leader.planner.is_agent_used(to_node(*agent))
                || now_ms < *dialed_ms + TRIAL_MS;
            is_kept || self.agents[*agent].ports.remove(&shard).is_none()
        });
        for _ in 0..summary.dial_count.min(self.agents.len() - leader.links.len()) {
            while leader.links.contains_key(&leader.next_candidate) {
                leader.next_candidate = (leader.next_candidate + 1) % self.agents.len();
            }
            leader.links.insert(leader.next_candidate, now_ms);
            let reported_load =
                AgentLoad { utilization_permille: u32::MAX, ..AgentLoad::default() };
            let port = Port { reported_load, ..Port::default() };
            self.agents[leader.next_candidate].ports.insert(shard, port);
        }
        if summary.has_changes || has_new_fitness {
            leader.plan_version += 1;
            for key in (shard..KEY_COUNT).step_by(SHARD_COUNT) {
                if !self.workloads[key].inputs.is_empty() {
                    self.route_workload(key);
                }
            }
        }
    }

    /// Starts the move that the plan requires, and queues the workload on its owner.
    fn route_workload(&mut self, key: usize) {
        let leader = &self.leaders[key % SHARD_COUNT];
        let version = leader.plan_version;
        if std::mem::replace(&mut self.workloads[key].plan_version, version) != version {
            let is_ready = |node: &NodeId| leader.fitnesses.contains(&(*node, Fitness::Ready));
            let planned = match leader.planner.find_owner(APP, to_index(key)) {
                Some(planned) => [planned.substitute, Some(planned.owner)],
                None => [leader.planner.get_home_agents().default, None],
            };
            let successors = leader.fitnesses.iter().map(|(node, _)| *node);
            let mut candidates = planned.into_iter().flatten().chain(successors);
            let agent = candidates.find(is_ready).expect("a shard has an agent").index as usize;
            let Workload { owner, next_owner, .. } = self.workloads[key];
            let is_working = owner.is_some_and(|owner| {
                self.get_fitness(owner) == Some(Fitness::Ready)
                    || self.agents[owner].state == AgentState::Stopping
            });
            let inherited = leader.planner.find_owner(APP, to_index(key)).and_then(|x| x.inherited);
            let is_assigned = std::mem::replace(&mut self.workloads[key].is_assigned, true)
                || inherited == owner.map(to_node);
            if owner == Some(agent) {
                self.workloads[key].next_owner = None;
            } else if !(is_working && is_assigned) {
                self.set_owner(key, agent, true);
            } else if next_owner != Some(agent) {
                self.workloads[key].next_owner = Some(agent);
                let restore_us = compute_restore_us(self.state_bytes[key]) + self.replay_us;
                self.agents[agent].restore_queues[usize::from(restore_us > MAX_SHORT_RESTORE_US)]
                    .push_back((key, restore_us + self.traffic.input_us[key]));
            }
        }
        self.queue_workload(key);
    }

    fn set_owner(&mut self, key: usize, agent: usize, needs_restore: bool) {
        let workload = &mut self.workloads[key];
        let previous_owner = workload.owner.replace(agent);
        let is_move = previous_owner.is_some();
        self.agents[agent].memory_bytes += self.state_bytes[key];
        if let Some(owner) = previous_owner {
            self.agents[owner].memory_bytes -= self.state_bytes[key];
        }
        self.outcomes[self.now_ms as usize / 1000].move_count += u64::from(is_move);
        (workload.next_owner, workload.needs_restore) = (None, needs_restore && is_move);
        self.queue_workload(key);
    }

    fn queue_workload(&mut self, key: usize) {
        let workload = &mut self.workloads[key];
        if let Some(owner) = workload.owner.filter(|_| !workload.inputs.is_empty())
            && workload.queued_on.replace(owner) != Some(owner)
        {
            self.agents[owner].run_queue.push_back(key);
        }
    }

    fn run_agent(&mut self, index: usize) {
        let agent = &mut self.agents[index];
        agent.credit_us += 1e3 * agent.host_share;
        while agent.credit_us > 0.0 {
            let mut work_us = 0.0;
            for queue in &mut agent.restore_queues {
                let Some((_, remaining_us)) = queue.front_mut() else { continue };
                work_us += remaining_us.min(RESTORE_SLICE_US);
                *remaining_us -= RESTORE_SLICE_US;
                if let Some((key, _)) = queue.pop_front_if(|(_, remaining_us)| *remaining_us <= 0.0)
                {
                    self.handovers.push_back((self.now_ms + HANDOVER_LATENCY_MS, key, index));
                }
            }
            agent.recovery_us += work_us / agent.speed;
            while agent
                .run_queue
                .pop_front_if(|key| self.workloads[*key].queued_on != Some(index))
                .is_some()
            {}
            if let Some(&key) = agent.run_queue.front() {
                let (workload, input_us) = (&mut self.workloads[key], self.traffic.input_us[key]);
                let arrival_ms = workload.inputs.pop_front().expect("a queued key has an input");
                work_us += input_us + INPUT_OVERHEAD_US;
                if std::mem::take(&mut workload.needs_restore) {
                    let restore_us = compute_restore_us(self.state_bytes[key]) + self.replay_us;
                    work_us += restore_us;
                    agent.recovery_us += restore_us / agent.speed;
                }
                if Some(key) != self.ignored_key {
                    let outcome = &mut self.outcomes[arrival_ms as usize / 1000];
                    let latency_ms = self.now_ms - arrival_ms + LOG_LATENCY_MS;
                    outcome.on_time_count += u64::from(latency_ms <= DEADLINE_MS);
                    outcome.max_latency_ms = outcome.max_latency_ms.max(latency_ms);
                }
                if let Some(port) = agent.ports.get_mut(&(key % SHARD_COUNT)) {
                    let usage = port.usages.entry(key).or_default();
                    usage.input_count += 1;
                    usage.cpu_ns += (input_us * 1e3 / agent.speed) as u64;
                    port.has_inputs = true;
                }
                agent.quantum_us += input_us;
                if workload.inputs.is_empty() || agent.quantum_us >= JOB_QUANTUM_US {
                    agent.quantum_us = 0.0;
                    agent.run_queue.pop_front();
                    workload.queued_on.take_if(|_| workload.inputs.is_empty());
                    agent.run_queue.extend(workload.queued_on.map(|_| key));
                }
            }
            if work_us == 0.0 {
                agent.credit_us = 0.0;
                return agent.meter.record_runnable_threads(0);
            }
            agent.credit_us -= work_us / agent.speed;
            agent.cpu_us += work_us / agent.speed;
        }
        agent.meter.record_runnable_threads(1);
    }

    fn report_load(&mut self, index: usize) {
        let (now, agent) = (self.get_time(), &mut self.agents[index]);
        let is_tick = agent.next_tick_ms <= self.now_ms;
        if is_tick {
            agent.next_tick_ms = self.now_ms + 500;
        }
        let queued =
            agent.run_queue.iter().filter(|key| self.workloads[**key].queued_on == Some(index));
        let waiting_us: f64 = queued
            .map(|key| self.workloads[*key].inputs.len() as f64 * self.traffic.input_us[*key])
            .sum();
        let sample = LoadSample {
            process_cpu_time: Duration::from_micros(agent.cpu_us as u64),
            loop_cpu_time: Duration::ZERO,
            recovery_cpu_time: Duration::from_micros(agent.recovery_us as u64),
            waiting_cpu_time: Duration::from_micros((waiting_us / agent.speed) as u64),
        };
        let shard_count = agent.ports.len() as u16;
        let (memory_bytes, memory_budget_bytes) =
            (agent.memory_bytes as u64, agent.memory_budget_bytes as u64);
        let load = AgentLoad {
            shard_count,
            memory_bytes,
            memory_budget_bytes,
            ..agent.meter.record_sample(now, sample)
        };
        for (shard, port) in &mut agent.ports {
            let leader = &mut self.leaders[*shard];
            let cpu_ns = port.usages.values().map(|usage| usage.cpu_ns).sum();
            let has_usage = is_tick || cpu_ns >= 20_000_000;
            let is_due = has_usage || is_load_urgent(&load, &port.reported_load);
            if is_due {
                port.reported_load = load;
            }
            if is_due && !port.has_inputs {
                agent.credit_us -= REPORT_US;
                agent.cpu_us += REPORT_US;
            }
            if std::mem::take(&mut port.has_inputs) || is_due {
                leader.is_plan_due |= leader.planner.record_load(now, to_node(index), load);
            }
            if has_usage && cpu_ns > 0 {
                let input_count = port.usages.values().map(|usage| usage.input_count).sum();
                let describe_usage = |(key, usage)| WorkloadUsage {
                    workload: to_index(key),
                    app: APP,
                    usage,
                    memory_bytes: self.state_bytes[key] as u64,
                    oldest_input_age_us: 0,
                };
                let usage = ShardUsage {
                    applications: vec![(APP, FoldUsage { input_count, cpu_ns })],
                    workloads: std::mem::take(&mut port.usages)
                        .into_iter()
                        .map(describe_usage)
                        .collect(),
                    ..ShardUsage::default()
                };
                leader.is_plan_due |= leader.planner.record_usage(&usage);
            }
        }
    }
}
