//! A model of one shard on three log nodes, connected to a [`ClientCore`] by in-memory queues.
//!
//! The shard's state is shared, as if replication were instantaneous. A frozen node keeps its
//! connections open and processes nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use tailfold_client::core::{ClientCore, CoreConfig};
use tailfold_protocol::{
    ConnectionId, Error, GroupId, InputOffset, MonotonicTime, NodeId, Now, OutputOffset,
    OutputSequence, ProducerId, RequestId, Role, Term, Timestamp,
    cluster::{ClusterMap, GroupPlacement, NodeInfo},
    machine::{Event, Network, StateMachine, Target},
    message::{Message, Request, Response},
    records::{AppendOutcome, KeyedOutput, KeyedOutputBatch, OutputBody},
    shard::{Append, AppendResult, ShardRequest, ShardResponse, SubscriptionStart},
    version::FormatVersion,
};

pub const SHARD: GroupId = GroupId(0);
pub const TIMEOUT: Duration = Duration::from_secs(10);

struct Link {
    node: NodeId,
    requests: VecDeque<Message>,
    /// By request: the next sequence and the credit.
    subscriptions: BTreeMap<RequestId, (u64, i64)>,
}

#[derive(Default)]
struct ModelNetwork {
    links: BTreeMap<ConnectionId, Link>,
    dialed: Vec<ConnectionId>,
    connection_count: u64,
    queued_bytes: usize,
}

impl Network for ModelNetwork {
    fn connect(&mut self, target: &Target) -> ConnectionId {
        self.connection_count += 1;
        let id = ConnectionId(self.connection_count);
        let (requests, subscriptions) = Default::default();
        self.links.insert(id, Link { node: target.node, requests, subscriptions });
        self.dialed.push(id);
        id
    }

    fn send(&mut self, connection: ConnectionId, message: &Message) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.requests.push_back(message.clone());
        }
    }

    fn flush(&mut self) {}

    fn close(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    fn is_established(&self, _connection: ConnectionId) -> bool {
        true
    }

    fn get_wire_version(&self, _connection: ConnectionId) -> FormatVersion {
        FormatVersion::LATEST
    }

    fn get_queued_bytes(&self, _connection: ConnectionId) -> usize {
        self.queued_bytes
    }
}

pub struct Model {
    pub core: ClientCore,
    pub now: Now,
    /// The saved records. Each is also its own output.
    pub log: Vec<Vec<u8>>,
    pub append_request_count: usize,
    /// Refuses the next appends, one for each element.
    pub refusals: VecDeque<Error>,
    /// Refuses the next request that has a response.
    pub request_refusal: Option<Error>,
    /// The next appends are applied and their connection breaks before the response.
    pub lost_response_count: usize,
    /// Ends each accepted subscription that is behind the tail.
    pub read_error: Option<Error>,
    pub subscribe_request_count: usize,
    pub frozen_nodes: [bool; 3],
    /// The results of each session's batches.
    pub sessions: BTreeMap<ProducerId, Vec<AppendResult>>,
    session_count: u64,
    leader: NodeId,
    term: Term,
    network: ModelNetwork,
    events: Vec<Event>,
    deadline: Option<MonotonicTime>,
}

impl Model {
    pub fn new() -> Self {
        Self::with_config(CoreConfig { timeout: TIMEOUT, ..Default::default() })
    }

    pub fn with_config(config: CoreConfig) -> Self {
        let replicas: Vec<_> = (0..3).map(|index| NodeId::new(Role::Log, index)).collect();
        let info = NodeInfo { address: "model".into(), zone: String::new(), is_draining: false };
        let map = ClusterMap {
            nodes: replicas.iter().map(|node| (*node, info.clone())).collect(),
            shards: vec![GroupPlacement { replicas: replicas.clone() }],
            metadata_group: GroupPlacement { replicas: replicas.clone() },
            ..ClusterMap::new(1, 3, Default::default())
        };
        Self {
            core: ClientCore::new(config, Arc::new(map)),
            now: Now::default(),
            log: Vec::new(),
            append_request_count: 0,
            refusals: VecDeque::new(),
            request_refusal: None,
            lost_response_count: 0,
            read_error: None,
            subscribe_request_count: 0,
            frozen_nodes: [false; 3],
            sessions: BTreeMap::new(),
            session_count: 0,
            leader: replicas[0],
            term: Term(1),
            network: ModelNetwork::default(),
            events: Vec::new(),
            deadline: None,
        }
    }

    pub fn elect_leader(&mut self, index: u32, is_announced: bool) {
        (self.leader, self.term) = (NodeId::new(Role::Log, index), self.term + 1);
        let links = self.network.links.iter().filter(|(_, link)| link.node == self.leader);
        for connection in links.map(|(id, _)| *id).filter(|_| is_announced).collect::<Vec<_>>() {
            self.send_message(connection, Message::Leaders(vec![(SHARD, self.term, self.leader)]));
        }
    }

    /// `first_index` and `excluded_indexes` are into the leader's subscriptions, in the order of their arrival.
    pub fn send_idle_position(
        &mut self,
        sequence: u64,
        first_index: usize,
        excluded_indexes: &[usize],
    ) {
        let mut links = self.network.links.iter();
        let (&connection, link) = links.find(|(_, link)| !link.subscriptions.is_empty()).unwrap();
        let ids = Vec::from_iter(link.subscriptions.keys().copied());
        let position = tailfold_protocol::history::OutputPosition {
            sequence: OutputSequence(sequence),
            history: None,
            epochs: Vec::new(),
        };
        let excluded = excluded_indexes.iter().map(|index| ids[*index]).collect();
        self.send_response(
            connection,
            ids[first_index],
            Ok(ShardResponse::IdlePosition { position, excluded }),
        );
    }

    pub fn set_queued_bytes(&mut self, size_bytes: usize) {
        self.network.queued_bytes = size_bytes;
    }

    pub fn count_unread_requests(&self) -> usize {
        let messages = self.network.links.values().flat_map(|link| &link.requests);
        messages.filter(|message| matches!(message, Message::Request { .. })).count()
    }

    pub fn break_connections(&mut self, index: u32) {
        for (connection, _) in self.network.links.extract_if(.., |_, link| link.node.index == index)
        {
            self.events.push(Event::Disconnected { connection, reason: "reset".into() });
        }
    }

    /// Advances time in steps of 1 ms. The core is polled only when a driver would poll it.
    pub fn run_for(&mut self, duration: Duration) {
        self.deadline = Some(self.now.monotonic);
        for _ in 0..duration.as_millis() {
            if !self.events.is_empty()
                || self.deadline.is_some_and(|time| time <= self.now.monotonic)
            {
                for event in std::mem::take(&mut self.events) {
                    self.core.handle_event(self.now, event, &mut self.network);
                }
                self.deadline = self.core.poll(self.now, &mut self.network);
            }
            self.run_nodes();
            self.now.monotonic = self.now.monotonic + Duration::from_millis(1);
        }
    }

    fn send_message(&mut self, connection: ConnectionId, message: Message) {
        if let Some(link) = self.network.links.get(&connection) {
            self.events.push(Event::Message { connection, peer: link.node, message });
        }
    }

    fn send_response(
        &mut self,
        connection: ConnectionId,
        id: RequestId,
        result: Result<ShardResponse, Error>,
    ) {
        self.send_message(
            connection,
            Message::Response { id, result: result.map(Response::Shard) },
        );
    }

    fn run_nodes(&mut self) {
        for connection in std::mem::take(&mut self.network.dialed) {
            let Some(link) = self.network.links.get(&connection) else { continue };
            self.events.push(Event::Connected { connection, peer: link.node, is_inbound: false });
            self.send_message(connection, Message::Leaders(vec![(SHARD, self.term, self.leader)]));
        }
        let links = self
            .network
            .links
            .iter()
            .filter(|(_, link)| !self.frozen_nodes[link.node.index as usize]);
        for (connection, node) in links.map(|(id, link)| (*id, link.node)).collect::<Vec<_>>() {
            while let Some(message) =
                self.network.links.get_mut(&connection).and_then(|link| link.requests.pop_front())
            {
                if let Message::Request { id, request: Request::Shard(request), .. } = message {
                    self.handle_request(connection, node, id, request);
                }
            }
            self.send_outputs(connection, node);
        }
    }

    fn build_not_leader_error(&self) -> Error {
        Error::NotLeader { group: SHARD, leader: Some(self.leader) }
    }

    fn handle_request(
        &mut self,
        connection: ConnectionId,
        node: NodeId,
        id: RequestId,
        request: ShardRequest,
    ) {
        let subscriptions = &mut self.network.links.get_mut(&connection).unwrap().subscriptions;
        let result = match request {
            ShardRequest::AddCredit { subscription, credit_bytes } => {
                subscriptions
                    .entry(subscription)
                    .and_modify(|(_, credit)| *credit += i64::from(credit_bytes));
                return;
            }
            ShardRequest::Unsubscribe { subscription } => {
                subscriptions.remove(&subscription);
                return;
            }
            _ if self.request_refusal.is_some() => Err(self.request_refusal.take().unwrap()),
            _ if node != self.leader => Err(self.build_not_leader_error()),
            ShardRequest::Subscribe { start, credit_bytes, .. } => {
                let next_sequence = if let SubscriptionStart::At(sequence) = start {
                    sequence
                } else {
                    OutputSequence(0)
                };
                self.subscribe_request_count += 1;
                subscriptions.insert(id, (next_sequence.0, credit_bytes.into()));
                Ok(ShardResponse::Subscription {
                    outputs: KeyedOutputBatch::default(),
                    next_sequence,
                    history: None,
                    epochs: Vec::new(),
                })
            }
            ShardRequest::OpenProducer => {
                self.session_count += 1;
                self.sessions.insert(ProducerId(self.session_count), Vec::new());
                Ok(ShardResponse::Producer(ProducerId(self.session_count)))
            }
            ShardRequest::Append(append) => {
                let result = self.apply_append(append).map(ShardResponse::Appended);
                if let Some(count) = self.lost_response_count.checked_sub(1) {
                    self.lost_response_count = count;
                    return self.break_connections(node.index);
                }
                result
            }
            _ => Ok(ShardResponse::Offset(InputOffset(self.log.len() as u64))),
        };
        self.send_response(connection, id, result);
    }

    fn apply_append(&mut self, append: Append) -> Result<AppendResult, Error> {
        self.append_request_count += 1;
        self.refusals.pop_front().map_or(Ok(()), Err)?;
        let results = self.sessions.get_mut(&append.producer).ok_or(Error::ProducerExpired)?;
        let expected = results.len() as u64;
        if append.sequence > expected {
            return Err(Error::SequenceGap { expected, actual: append.sequence });
        } else if append.sequence == expected {
            let outcomes = append.records.iter().map(|record| {
                self.log.push(record.unwrap().data.to_vec());
                AppendOutcome::Saved { offset: InputOffset(self.log.len() as u64 - 1) }
            });
            results.push(AppendResult { timestamp: Timestamp(0), outcomes: outcomes.collect() });
        }
        Ok(results[append.sequence as usize].clone())
    }

    fn send_outputs(&mut self, connection: ConnectionId, node: NodeId) {
        let error = self.build_not_leader_error();
        let Some(link) = self.network.links.get_mut(&connection) else { return };
        let mut responses = Vec::new();
        if node != self.leader {
            responses.extend(
                std::mem::take(&mut link.subscriptions)
                    .into_keys()
                    .map(|id| (id, Err(error.clone()))),
            );
        }
        if let Some(error) = &self.read_error {
            let tail = self.log.len() as u64;
            let failed = link.subscriptions.extract_if(.., |_, (sequence, _)| *sequence < tail);
            responses.extend(failed.map(|(id, _)| (id, Err(error.clone()))));
        }
        for (id, (sequence, credit_bytes)) in &mut link.subscriptions {
            while let Some(data) = self.log.get(*sequence as usize).filter(|_| *credit_bytes > 0) {
                let mut outputs = KeyedOutputBatch::default();
                outputs.push(&KeyedOutput {
                    is_imported: false,
                    timer_id: None,
                    sequence: OutputSequence(*sequence),
                    commit_time_ms: None,
                    key: "key",
                    offset: OutputOffset(*sequence),
                    input_offset: InputOffset(*sequence),
                    body: OutputBody::Data(data),
                });
                *sequence += 1;
                *credit_bytes -= outputs.get_size_bytes() as i64;
                let next_sequence = OutputSequence(*sequence);
                responses.push((
                    *id,
                    Ok(ShardResponse::Subscription {
                        outputs,
                        next_sequence,
                        history: None,
                        epochs: Vec::new(),
                    }),
                ));
            }
        }
        responses.into_iter().for_each(|(id, result)| self.send_response(connection, id, result));
    }
}
