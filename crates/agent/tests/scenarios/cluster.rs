//! One shard, its agents and a client, in virtual time. Every output is checked on arrival.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use tailfold_agent::{Agent, AgentConfig};
use tailfold_dispatch::DispatchConfig;
use tailfold_protocol::{
    AppId, ConnectionId, DeploymentId, Error, LaneId, MonotonicTime, NodeId, Now, OutputOffset,
    OutputSequence, ProducerId, RequestId, Role, Timestamp,
    cluster::{Application, ClusterMap, GroupPlacement, NodeInfo, Retention},
    deployment::{Deployment, GuestLimits},
    machine::{Event, Job, JobClass, Network, StateMachine},
    message::{Message, Request, Response},
    records::{AppendBatch, AppendRecord},
    shard::{
        Append, ShardRequest, ShardResponse, ShardStatus, SubscriptionStart, WorkloadInfo,
        WorkloadQuery, WorkloadRef,
    },
    version::FormatVersion,
};
use tailfold_runtime::{Runtime, RuntimeConfig};
use tailfold_shard_state::Command;
use tailfold_storage::ManualExecutor;

use crate::{
    log_node::{LOG, LogNode, SHARD},
    model::{InputKind, Model},
    network::{NodeNetwork, Wires},
};

const APP: AppId = AppId(0);
/// The application of the keys that start with `neighbor`.
pub const NEIGHBOR_APP: AppId = AppId(1);
const CLIENT: NodeId = NodeId::new(Role::Gateway, 0);
/// Each message and each commit takes one round.
const ROUND: Duration = Duration::from_millis(1);
pub const WORKLOAD_COUNT: u64 = 40;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Runtime::new(RuntimeConfig::default()).unwrap());

pub struct AgentNode {
    pub machine: Agent,
    pub is_frozen: bool,
    pub are_jobs_paused: bool,
    /// Jobs of this class stay in `held_jobs`.
    pub held_class: Option<JobClass>,
    pub held_jobs: Vec<Job>,
    executor: Arc<ManualExecutor>,
    pub deadline: Option<MonotonicTime>,
}

impl AgentNode {
    /// Returns whether a job ran.
    fn run_jobs(&mut self) -> bool {
        let mut jobs: Vec<_> =
            self.held_jobs.extract_if(.., |_| self.held_class.is_none()).collect();
        while let Some((class, job)) = self.executor.take_job() {
            if Some(class) == self.held_class { &mut self.held_jobs } else { &mut jobs }.push(job);
        }
        jobs.into_iter().map(|job| job()).count() > 0
    }

    /// Runs the oldest queued job, also while `are_jobs_paused` is set.
    pub fn run_next_job(&mut self) {
        if let Some((_, job)) = self.executor.take_job() {
            job();
            self.deadline = Some(MonotonicTime(0));
        }
    }
}

pub struct Cluster {
    pub now: Now,
    pub agents: BTreeMap<NodeId, AgentNode>,
    pub model: Model,
    pub wires: Wires,
    /// The offset of each answered live query, or `None` for one that timed out.
    pub query_offsets: Vec<Option<u64>>,
    /// The subscription responses without outputs.
    pub empty_batch_count: usize,
    /// The number of subscriptions that each idle position has excluded.
    pub idle_exclusion_counts: Vec<usize>,
    pub log: LogNode,
    agent_config: AgentConfig,
    connection: ConnectionId,
    producer: ProducerId,
    /// The sequence of the first of `unacknowledged`.
    sequence: u64,
    unacknowledged: Vec<AppendBatch>,
    next_output: OutputSequence,
    last_request_id: RequestId,
    response: Option<ShardResponse>,
    deployment: DeploymentId,
}

fn get_app(key: &str) -> AppId {
    if key.starts_with("neighbor") { NEIGHBOR_APP } else { APP }
}

pub fn to_agent(index: u32) -> NodeId {
    NodeId::new(Role::Agent, index)
}

pub fn to_key(index: u64) -> String {
    format!("merchant-{index:02}")
}

impl Cluster {
    /// Agent N is in zone N modulo 2.
    pub fn start(
        agent_count: u32,
        dispatch_config: DispatchConfig,
        agent_config: AgentConfig,
    ) -> Self {
        Self::start_in(FormatVersion::LATEST, agent_count, dispatch_config, agent_config)
    }

    pub fn start_in(
        active_version: FormatVersion,
        agent_count: u32,
        dispatch_config: DispatchConfig,
        agent_config: AgentConfig,
    ) -> Self {
        let placement = GroupPlacement { replicas: vec![LOG] };
        let create_info = |node: NodeId| NodeInfo {
            address: node.to_string(),
            zone: format!("zone-{}", node.index % 2),
            is_draining: false,
        };
        let map = ClusterMap {
            nodes: (0..agent_count)
                .map(to_agent)
                .chain([LOG])
                .map(|node| (node, create_info(node)))
                .collect(),
            // Only shard 0 runs. The second one's home agents are available as substitutes.
            shards: vec![placement.clone(); 2],
            metadata_group: placement,
            active_version,
            applications: ["test", "neighbor"]
                .map(|name| Application {
                    name: name.into(),
                    latest_deployment: DeploymentId(0),
                    ..Application::default()
                })
                .to_vec()
                .into(),
            ..ClusterMap::new(1, 1, Retention::default())
        };
        let mut wires = Wires::default();
        wires.inboxes.extend([LOG, CLIENT].map(|node| (node, Default::default())));
        let target = map.get_target(LOG, LaneId(0)).unwrap();
        let mut cluster = Self {
            now: Now { monotonic: MonotonicTime(0), wall: Timestamp(1 << 50) },
            agents: BTreeMap::new(),
            model: Model::default(),
            connection: NodeNetwork { node: CLIENT, wires: &mut wires }.connect(&target),
            wires,
            query_offsets: Vec::new(),
            empty_batch_count: 0,
            idle_exclusion_counts: Vec::new(),
            log: LogNode::new(map, dispatch_config),
            agent_config,
            producer: ProducerId(0),
            sequence: 0,
            unacknowledged: Vec::new(),
            next_output: OutputSequence(0),
            last_request_id: RequestId(0),
            response: None,
            deployment: DeploymentId(0),
        };
        (0..agent_count).for_each(|index| cluster.start_agent(to_agent(index)));
        cluster.deploy_guest(31);
        let ShardResponse::Producer(producer) = cluster.call(ShardRequest::OpenProducer) else {
            panic!()
        };
        cluster.producer = producer;
        cluster.subscribe(APP);
        cluster.run_idle(20);
        cluster
    }

    pub fn start_agent(&mut self, node: NodeId) {
        let executor = ManualExecutor::new();
        let machine =
            Agent::new(self.agent_config, RUNTIME.clone(), executor.clone(), node.index.into());
        let deadline = Some(MonotonicTime(0));
        self.agents.insert(
            node,
            AgentNode {
                machine,
                is_frozen: false,
                are_jobs_paused: false,
                held_class: None,
                held_jobs: Vec::new(),
                executor,
                deadline,
            },
        );
        self.wires.inboxes.insert(node, Default::default());
    }

    pub fn kill_agent(&mut self, node: NodeId) {
        self.agents.remove(&node);
        self.wires.remove_node(node);
    }

    pub fn stop_agent(&mut self, node: NodeId) {
        let (now, agent) = (self.now, self.get_agent(node));
        agent.machine.begin_shutdown(now);
        agent.deadline = Some(now.monotonic);
    }

    pub fn get_agent(&mut self, node: NodeId) -> &mut AgentNode {
        self.agents.get_mut(&node).unwrap()
    }

    pub fn set_draining(&mut self, node: NodeId, is_draining: bool) {
        let map = Arc::make_mut(&mut self.log.map);
        map.version += 1;
        map.nodes.get_mut(&node).unwrap().is_draining = is_draining;
    }

    /// The deployment governs the inputs that are appended after this call.
    pub fn deploy_guest(&mut self, multiplier: u64) {
        self.wait_until(|cluster| cluster.unacknowledged.is_empty());
        self.deployment = self.deployment + 1;
        self.propose_deployment(APP, self.deployment, multiplier, 2_000_000);
    }

    /// Installs an empty module, as version 1 of the metadata group permitted.
    pub fn deploy_uninstrumented_module(&mut self) {
        self.deployment = self.deployment + 1;
        let module = b"\0asm\x01\0\0\0".as_slice();
        let module_hash = tailfold_protocol::Digest::from_content(module);
        let deployment = Deployment { id: self.deployment, module_hash, ..Deployment::default() };
        self.log.propose_command(
            self.now,
            &Command::Deploy { app: APP, deployment, module: module.into() },
        );
        self.run_idle(1);
    }

    /// Its gas limit is above the allowance of a short job.
    pub fn deploy_neighbor(&mut self) {
        self.propose_deployment(NEIGHBOR_APP, DeploymentId(1), self.model.multiplier, 60_000_000);
        self.subscribe(NEIGHBOR_APP);
    }

    fn propose_deployment(
        &mut self,
        app: AppId,
        id: DeploymentId,
        multiplier: u64,
        gas_per_input: u64,
    ) {
        let source = include_str!("guest.wat").replace("MULTIPLIER", &multiplier.to_string());
        let sandbox_version = FormatVersion::V2;
        let limits = GuestLimits { gas_per_input, sandbox_version, ..GuestLimits::default() };
        self.model.multiplier = multiplier;
        self.propose_module(app, id, &source, limits);
    }

    pub fn propose_module(
        &mut self,
        app: AppId,
        id: DeploymentId,
        source: &str,
        limits: GuestLimits,
    ) {
        let module = RUNTIME.prepare_module(source.as_bytes(), &limits).unwrap();
        let (module_hash, source_hash) = (module.module_hash, module.source_hash);
        let deployment = Deployment {
            id,
            module_hash,
            source_hash,
            limits,
            created_at: self.now.wall,
            send_to: ["absent".into()].into(),
            ..Deployment::default()
        };
        self.log
            .propose_command(self.now, &Command::Deploy { app, deployment, module: module.bytes });
        self.run_idle(1);
    }

    pub fn change_leader(&mut self) {
        self.log.change_leader();
        self.run_idle(1);
        self.subscribe(APP);
        (0..self.unacknowledged.len()).for_each(|index| self.send_batch(index));
    }

    /// Lets the owner receive a proposed input, and changes the leader before the input commits.
    pub fn lose_input(&mut self, key: &str, kind: InputKind) {
        let (key, mut records) = (self.complete_key(key), AppendBatch::default());
        records.push(&AppendRecord {
            app: get_app(&key),
            key: &key,
            idempotency_key: &[],
            data: &[kind as u8],
        });
        self.unacknowledged.push(records);
        self.send_batch(self.unacknowledged.len() - 1);
        self.unacknowledged.pop();
        self.log.are_commits_paused = true;
        self.run_idle(5);
        self.log.are_commits_paused = false;
        self.change_leader();
    }

    fn subscribe(&mut self, app: AppId) {
        self.send_subscription(app, String::new(), u32::MAX);
    }

    pub fn subscribe_to_prefix(&mut self, key_prefix: String, credit_bytes: u32) {
        self.send_subscription(APP, key_prefix, credit_bytes);
    }

    fn send_subscription(&mut self, app: AppId, key_prefix: String, credit_bytes: u32) {
        let start = SubscriptionStart::At(self.next_output);
        self.send_request(ShardRequest::Subscribe {
            includes_imported: false,
            app,
            key_prefix,
            start,
            credit_bytes,
        });
    }

    pub fn append_inputs(&mut self, inputs: impl IntoIterator<Item = (String, InputKind)>) {
        let mut records = AppendBatch::default();
        for (key, kind) in inputs {
            let key = self.complete_key(&key);
            self.model.record_input(self.now.monotonic, &key, kind);
            records.push(&AppendRecord {
                app: get_app(&key),
                key: &key,
                idempotency_key: &[],
                data: &[kind as u8; 32],
            });
        }
        self.unacknowledged.push(records);
        self.send_batch(self.unacknowledged.len() - 1);
    }

    /// Sends `request` as another shard's leader does. Its response is discarded.
    pub fn send_peer_request(&mut self, request: ShardRequest) {
        let mut network = NodeNetwork { node: NodeId { index: 1, ..LOG }, wires: &mut self.wires };
        let connection = network.connect(&self.log.map.get_target(LOG, LaneId(0)).unwrap());
        let request = Request::Shard(request);
        network.send(connection, &Message::Request { id: RequestId(1), group: SHARD, request });
    }

    /// Adds a suffix that puts the workload in the running shard.
    pub fn complete_key(&self, prefix: &str) -> String {
        let mut keys = (0..64).map(|suffix| format!("{prefix}/{suffix}"));
        keys.find(|key| self.log.map.locate_shard(get_app(key), key) == SHARD).unwrap()
    }

    fn send_batch(&mut self, index: usize) {
        self.send_request(ShardRequest::Append(Append {
            stops_at_conflict: false,
            secret: 0,
            authors: Default::default(),
            producer: self.producer,
            sequence: self.sequence + index as u64,
            first_unacknowledged_sequence: self.sequence,
            records: self.unacknowledged[index].clone(),
        }));
    }

    fn send_request(&mut self, request: ShardRequest) {
        self.last_request_id = self.last_request_id + 1;
        self.send_request_with_id(self.last_request_id, request);
    }

    fn send_request_with_id(&mut self, id: RequestId, request: ShardRequest) {
        let message = Message::Request { id, group: SHARD, request: Request::Shard(request) };
        NodeNetwork { node: CLIENT, wires: &mut self.wires }.send(self.connection, &message);
    }

    /// Sends a read that waits up to `wait` for an output offset that the workload never reaches.
    pub fn send_waiting_read(&mut self, id: RequestId, key: &str, wait: Duration) {
        let workload = WorkloadRef::Key { app: get_app(key), key: self.complete_key(key) };
        let query = WorkloadQuery::Outputs { from: OutputOffset(u64::MAX), limit: 1, wait };
        self.send_request_with_id(id, ShardRequest::Read { workload, query });
    }

    pub fn send_live_query(&mut self, key: &str) {
        let workload = WorkloadRef::Key { app: get_app(key), key: self.complete_key(key) };
        let query = WorkloadQuery::LiveState { argument: Default::default() };
        self.send_request(ShardRequest::Read { workload, query });
    }

    fn call(&mut self, request: ShardRequest) -> ShardResponse {
        self.send_request(request);
        self.wait_until(|cluster| cluster.response.is_some());
        self.response.take().unwrap()
    }

    pub fn describe_workload(&mut self, key: &str) -> WorkloadInfo {
        let workload = WorkloadRef::Key { app: get_app(key), key: self.complete_key(key) };
        let response = self.call(ShardRequest::Read { workload, query: WorkloadQuery::Describe });
        let ShardResponse::Workload(Some(info)) = response else { panic!("{response:?}") };
        *info
    }

    pub fn count_stored_deltas(&mut self, key: &str) -> usize {
        let workload = WorkloadRef::Key { app: get_app(key), key: self.complete_key(key) };
        let query = WorkloadQuery::Deltas {
            after: Default::default(),
            through: tailfold_protocol::InputOffset(u64::MAX),
        };
        let response = self.call(ShardRequest::Read { workload, query });
        let ShardResponse::Deltas(deltas) = response else { panic!("{response:?}") };
        deltas.iter().count()
    }

    pub fn list_owners(&mut self) -> Vec<NodeId> {
        (0..WORKLOAD_COUNT)
            .map(|index| self.describe_workload(&to_key(index)).owner.unwrap())
            .collect()
    }

    pub fn get_status(&mut self) -> ShardStatus {
        let ShardResponse::Status(status) = self.call(ShardRequest::GetStatus) else { panic!() };
        *status
    }

    pub fn count_unacknowledged(&self) -> usize {
        self.unacknowledged.len()
    }

    /// In each round, the first workload gets an input, and so do two others in turn.
    pub fn run_load(&mut self, round_count: u64) {
        for _ in 0..round_count {
            let round = self.now.monotonic.0 / 1000;
            let kind = if round.is_multiple_of(97) { InputKind::Trap } else { InputKind::Plain };
            self.append_inputs(
                [0, round * 2, round * 2 + 1].map(|index| (to_key(index % WORKLOAD_COUNT), kind)),
            );
            self.run_round();
        }
    }

    pub fn run_idle(&mut self, round_count: u64) {
        (0..round_count).for_each(|_| self.run_round());
    }

    /// Waits for every output, and returns the highest latency since the last call.
    pub fn finish_outputs(&mut self) -> Duration {
        self.wait_until(|cluster| cluster.model.count_pending() == 0);
        self.model.take_max_latency("")
    }

    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now.monotonic + Duration::from_secs(15);
        while !condition(self) {
            assert!(
                self.now.monotonic < deadline,
                "{} outputs are missing",
                self.model.count_pending()
            );
            self.run_round();
        }
    }

    fn run_round(&mut self) {
        self.now = Now {
            monotonic: self.now.monotonic + ROUND,
            wall: self.now.wall.saturating_add(ROUND),
        };
        for (node, agent) in self.agents.iter_mut().filter(|(_, agent)| !agent.is_frozen) {
            let events = std::mem::take(self.wires.inboxes.get_mut(node).unwrap());
            let has_job_result = !agent.are_jobs_paused && agent.run_jobs();
            if has_job_result
                || !events.is_empty()
                || agent.deadline.is_some_and(|at| at <= self.now.monotonic)
            {
                let network = &mut NodeNetwork { node: *node, wires: &mut self.wires };
                events
                    .into_iter()
                    .for_each(|event| agent.machine.handle_event(self.now, event, network));
                agent.deadline = agent.machine.poll(self.now, network);
            }
        }
        self.log.run_round(self.now, &mut self.wires);
        for event in std::mem::take(self.wires.inboxes.get_mut(&CLIENT).unwrap()) {
            if let Event::Message { message: Message::Response { result, .. }, .. } = event {
                self.handle_response(result);
            }
        }
    }

    fn handle_response(&mut self, result: Result<Response, Error>) {
        match result {
            Ok(Response::Shard(ShardResponse::Subscription { outputs, next_sequence, .. })) => {
                outputs.iter().for_each(|output| {
                    self.model.check_output(self.now.monotonic, &output.unwrap())
                });
                self.next_output = next_sequence;
                self.empty_batch_count += usize::from(outputs.is_empty());
            }
            Ok(Response::Shard(ShardResponse::IdlePosition { excluded, .. })) => {
                self.idle_exclusion_counts.push(excluded.len());
            }
            Ok(Response::Shard(ShardResponse::Appended(_))) => {
                self.sequence += 1;
                self.unacknowledged.remove(0);
            }
            Ok(Response::Shard(ShardResponse::LiveState { offset, .. })) => {
                self.query_offsets.push(Some(offset.0))
            }
            Err(Error::Unavailable(cause)) if cause.contains("required_offset=") => {
                self.query_offsets.push(None)
            }
            Ok(Response::Shard(response)) => self.response = Some(response),
            // `change_leader` repeats the requests that these answer.
            Err(Error::NotLeader { .. } | Error::OutcomeUnknown(_) | Error::SequenceGap { .. }) => {
            }
            unexpected => panic!("{unexpected:?}"),
        }
    }
}
