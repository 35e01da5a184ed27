//! One node on an in-memory disk: its startup checks and the roles that it enforces.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use tailfold_log::{Lane, LogConfig, NodeError, Resources, open_lanes, write_bootstrap_marker};
use tailfold_protocol::{
    ConnectionId, Error, GroupId, NodeId, Now, RequestId, Role,
    access::{Grant, Token, TokenRole},
    cluster::{ClusterMap, GroupPlacement, KnownPlacements, NodeInfo},
    machine::{Event, Executor, Network, StateMachine, Target},
    message::{Message, Request, Response},
    placement::assign_initial_placements,
    replication::{ReplicaStatus, ReplicationMessage},
    shard::ShardRequest,
    version::FormatVersion,
};
use tailfold_storage::{
    Checkpoint, GroupStore, ManualExecutor, Storage, StoreConfig,
    fs::{DiskImage, MemoryFileSystem},
    wal::{Record, Wal, WalConfig},
};

struct StableHost;

impl tailfold_log::HostMonitor for StableHost {}

const NODE: NodeId = NodeId::new(Role::Log, 0);
const DATA_DIRECTORY: &str = "/data";
const CONNECTION: ConnectionId = ConnectionId(7);
const AUDITOR_TOKEN: &str = "auditor-token";
/// In a WAL frame, after both copies of the header.
const FIRST_PAYLOAD_OFFSET: u64 = 112;

#[derive(Default)]
struct RecordingNetwork {
    sent: Vec<Message>,
    is_closed: bool,
}

impl Network for RecordingNetwork {
    fn connect(&mut self, _: &Target) -> ConnectionId {
        ConnectionId(100)
    }

    fn send(&mut self, connection: ConnectionId, message: &Message) {
        self.sent.extend((connection == CONNECTION).then(|| message.clone()));
    }

    fn flush(&mut self) {}

    fn close(&mut self, connection: ConnectionId) {
        self.is_closed |= connection == CONNECTION;
    }

    fn is_established(&self, _connection: ConnectionId) -> bool {
        true
    }

    fn get_wire_version(&self, _connection: ConnectionId) -> FormatVersion {
        FormatVersion::LATEST
    }

    fn get_queued_bytes(&self, _: ConnectionId) -> usize {
        0
    }
}

struct Node {
    lanes: Vec<Lane>,
    executor: Arc<ManualExecutor>,
    now: Now,
}

fn create_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    write_bootstrap_marker(&disk, DATA_DIRECTORY.as_ref()).unwrap();
    disk
}

impl Node {
    /// Starts the only node of a cluster with one shard, and runs it for a second after its
    /// wait for a later map.
    fn start(disk: &MemoryFileSystem, cluster_id: &str) -> Result<Self, NodeError> {
        let mut map = ClusterMap::new(1, 3, Default::default());
        let info = NodeInfo { address: String::new(), zone: String::new(), is_draining: false };
        let grant = Grant { role: TokenRole::Auditor, ..Grant::new_admin("auditor") };
        map.nodes.insert(NODE, info);
        map.tokens = BTreeMap::from([(Token(AUDITOR_TOKEN.into()).compute_hash(), grant)]).into();
        assign_initial_placements(&mut map, 1);
        let config = LogConfig {
            node: NODE,
            cluster_id: cluster_id.into(),
            data_directory: DATA_DIRECTORY.into(),
            mark_directory: "/marks".into(),
            initial_map: Arc::new(map),
            wal: WalConfig::new(Path::new(DATA_DIRECTORY).join("wal")),
            replication: Default::default(),
            dispatch: Default::default(),
        };
        let executor = ManualExecutor::new();
        let resources = Resources {
            host: Arc::new(StableHost),
            file_system: Arc::new(disk.clone()),
            isolation: Default::default(),
            registration: None,
            mark_file_system: Arc::new(MemoryFileSystem::new()),
            storage: Storage::new(StoreConfig::default(), Arc::new(disk.clone())),
            executors: vec![executor.clone() as Arc<dyn Executor>; 2],
            seed: 1,
        };
        let mut node =
            Self { lanes: open_lanes(config, resources)?, executor, now: Now::default() };
        for _ in 0..250 {
            node.now.monotonic = node.now.monotonic + Duration::from_millis(10);
            for lane in &mut node.lanes {
                lane.poll(node.now, &mut RecordingNetwork::default());
            }
            node.executor.run_all_jobs();
        }
        Ok(node)
    }

    fn get_shard_status(&mut self) -> ReplicaStatus {
        self.lanes[0].build_lane_status(&RecordingNetwork::default()).replicas.remove(0)
    }

    /// Sends `messages` to the shard lane on a new connection.
    fn exchange_messages(&mut self, role: Role, messages: Vec<Message>) -> RecordingNetwork {
        let (connection, peer) = (CONNECTION, NodeId::new(role, 1));
        let mut network = RecordingNetwork::default();
        let connected = Event::Connected { connection, peer, is_inbound: true };
        let messages =
            messages.into_iter().map(|message| Event::Message { connection, peer, message });
        for event in std::iter::once(connected).chain(messages) {
            self.lanes[0].handle_event(self.now, event, &mut network);
        }
        network
    }

    fn send_request(
        &mut self,
        token: &str,
        group: GroupId,
        request: Request,
    ) -> Result<Response, Error> {
        let request = Message::Request { id: RequestId(1), group, request };
        let messages = vec![Message::Authenticate(Token(token.into())), request];
        match self.exchange_messages(Role::Client, messages).sent.pop() {
            Some(Message::Response { result, .. }) => result,
            other => panic!("expected a response, not {other:?}"),
        }
    }
}

#[test]
fn a_sole_node_leads_after_creation_and_after_a_reboot() {
    let disk = create_disk();
    let first = Node::start(&disk, "a").unwrap().get_shard_status();
    let second = Node::start(&disk, "a").unwrap().get_shard_status();
    assert_eq!((first.leader, second.leader), (Some(NODE), Some(NODE)));
    assert!(second.term > first.term && second.applied_index > first.applied_index);
}

#[test]
fn an_emptied_directory_never_creates_a_group() {
    let disk = create_disk();
    Node::start(&disk, "a").unwrap();
    disk.restore_image(&DiskImage::default());
    let status = Node::start(&disk, "a").unwrap().get_shard_status();
    assert_eq!((status.leader, status.voters), (None, Vec::new()));
    assert!(status.unconfirmed_reason.unwrap().contains("not a voter"));
}

#[test]
fn refuses_the_directory_of_another_cluster_and_a_second_creation() {
    let disk = create_disk();
    Node::start(&disk, "a").unwrap();
    assert!(matches!(Node::start(&disk, "b"), Err(NodeError::ForeignDirectory { .. })));
    let result = write_bootstrap_marker(&disk, DATA_DIRECTORY.as_ref());
    assert!(matches!(result, Err(NodeError::DirectoryNotEmpty { .. })));
}

#[test]
fn keeps_a_corrupt_wal_that_no_peer_can_replace() {
    let disk = create_disk();
    Node::start(&disk, "a").unwrap();
    let files = disk.list_files();
    for (path, _) in files.iter().filter(|(path, _)| path.starts_with("/data/wal")) {
        // The second frame is an empty one, which the WAL wrote while the node waited for a map.
        disk.flip_bit(path, 8 * (2 * 4096 + FIRST_PAYLOAD_OFFSET));
    }
    let error = Node::start(&disk, "a").err();
    assert!(matches!(error, Some(NodeError::Irreparable(_))), "{error:?}");
    assert_eq!(disk.list_files(), files);
}

/// The start of a stored value of format version 99.
const FUTURE_VALUE: &[u8] = &[0x80, 0, b'V', 99];

fn open_wal(disk: &MemoryFileSystem) -> (Wal, Vec<tailfold_storage::wal::Entry>) {
    let config = WalConfig::new(Path::new(DATA_DIRECTORY).join("wal"));
    let (wal, mut recovery) = Wal::open(config, Arc::new(disk.clone()), 2).unwrap();
    (wal, recovery.groups.remove(&GroupId(0)).unwrap().entries)
}

fn assert_only_the_shard_stops(disk: &MemoryFileSystem, subject: &str) {
    let mut node = Node::start(disk, "a").unwrap();
    assert!(node.lanes.iter_mut().all(|lane| lane.take_failure().is_none()));
    let reason = node.get_shard_status().decode_failure.unwrap();
    assert!(
        reason.starts_with(&format!("cannot decode {subject}: unknown format version 99")),
        "{reason}"
    );
    let result =
        node.send_request(AUDITOR_TOKEN, GroupId(0), Request::Shard(ShardRequest::GetStatus));
    assert!(matches!(result, Err(Error::NotLeader { .. })), "{result:?}");
    let metadata = node.lanes[1].build_lane_status(&RecordingNetwork::default()).replicas.remove(0);
    assert_eq!((metadata.leader, metadata.decode_failure), (Some(NODE), None));
}

#[test]
fn an_undecodable_entry_stops_only_its_group() {
    let (disk, executor) = (create_disk(), ManualExecutor::new());
    Node::start(&disk, "a").unwrap();
    let (wal, mut entries) = open_wal(&disk);
    let mut entry = entries.pop().unwrap();
    entry.data = FUTURE_VALUE.into();
    let (subject, mut writer) =
        (format!("entry {}", entry.index), wal.create_writer(executor.clone()));
    let ticket = writer.submit(vec![Record::Entries { group: GroupId(0), entries: vec![entry] }]);
    while writer.poll(Default::default()).unwrap() < ticket {
        assert!(executor.run_all_jobs() > 0);
    }
    assert_only_the_shard_stops(&disk, &subject);
}

#[test]
fn an_undecodable_checkpoint_stops_only_its_group_and_is_kept() {
    let (disk, executor) = (create_disk(), ManualExecutor::new());
    Node::start(&disk, "a").unwrap();
    let last = open_wal(&disk).1.pop().unwrap();
    let storage = Storage::new(StoreConfig::default(), Arc::new(disk.clone()));
    let path = tailfold_log::get_group_directory(DATA_DIRECTORY.as_ref(), GroupId(0));
    let mut store =
        GroupStore::open_empty(&storage, &path, GroupId(0), executor.clone(), 2).unwrap();
    let membership = tailfold_protocol::replication::Membership::default();
    let consensus_state =
        [vec![1], tailfold_protocol::codec::encode_stored(&membership)].concat().into();
    store.seal(Checkpoint {
        index: last.index,
        term: last.term,
        consensus_state,
        service_state: FUTURE_VALUE.into(),
    });
    while store.poll(Default::default()).is_ok() && store.get_durable_index() < last.index {
        assert!(executor.run_all_jobs() > 0);
    }
    assert_only_the_shard_stops(&disk, "its checkpoint");
    assert_only_the_shard_stops(&disk, "its checkpoint");
}

#[test]
fn only_log_nodes_replicate_or_publish_maps() {
    let mut node = Node::start(&create_disk(), "a").unwrap();
    let batch = ReplicationMessage::Batch {
        probe: None,
        health: Default::default(),
        is_link_needed: true,
        messages: Vec::new(),
    };
    let map = Arc::new(ClusterMap::new(1, 3, Default::default()));
    for message in [Message::Replication(batch), Message::ClusterMap(map)] {
        for role in [Role::Client, Role::Gateway, Role::Agent, Role::Log] {
            let network = node.exchange_messages(role, vec![message.clone()]);
            assert_eq!(network.is_closed, role != Role::Log, "{role:?} sent {message:?}");
        }
    }
}

#[test]
fn sends_the_map_only_to_authenticated_peers_and_tokens_only_to_servers() {
    let mut node = Node::start(&create_disk(), "a").unwrap();
    let mut count_tokens = |role, token: &str| {
        let messages = vec![
            Message::Authenticate(Token(token.into())),
            Message::WatchClusterMap { known_version: 0 },
        ];
        let Some(Message::MapUpdate(update)) = node.exchange_messages(role, messages).sent.pop()
        else {
            return None;
        };
        match tailfold_protocol::map_update::MapBase::default()
            .decode_update(ConnectionId(0), *update)
        {
            Some(Message::ClusterMap(map)) => Some(map.tokens.len()),
            _ => None,
        }
    };
    assert_eq!(count_tokens(Role::Client, "unknown"), None);
    assert_eq!(count_tokens(Role::Client, AUDITOR_TOKEN), Some(0));
    assert_eq!(count_tokens(Role::Agent, ""), Some(0));
    assert_eq!(count_tokens(Role::Gateway, ""), Some(1));
}

#[test]
fn status_needs_a_token_and_overrides_need_an_administrator() {
    let mut node = Node::start(&create_disk(), "a").unwrap();
    let result = node.send_request("unknown", GroupId(0), Request::GetLaneStatus);
    assert_eq!(result.unwrap_err(), Error::Unauthenticated);
    assert!(node.send_request(AUDITOR_TOKEN, GroupId(0), Request::GetLaneStatus).is_ok());
    for request in [Request::ForceConfirm, Request::ForceSoleVoter] {
        let result = node.send_request(AUDITOR_TOKEN, GroupId(0), request);
        assert!(matches!(result, Err(Error::PermissionDenied(_))), "{result:?}");
    }
}

#[test]
fn refuses_a_request_for_an_unknown_group() {
    let mut node = Node::start(&create_disk(), "a").unwrap();
    let result =
        node.send_request(AUDITOR_TOKEN, GroupId(9), Request::Shard(ShardRequest::GetStatus));
    assert_eq!(result.unwrap_err().to_string(), "lane 0 does not serve group 9");
}

#[test]
fn a_sole_voter_refuses_a_client_whose_later_map_names_other_replicas() {
    let mut node = Node::start(&create_disk(), "a").unwrap();
    for (version, node_count, expects_refusal) in [(1, 3, false), (2, 1, false), (2, 3, true)] {
        let replicas = (0..node_count).map(|index| NodeId::new(Role::Log, index)).collect();
        let placements = BTreeMap::from([(GroupId(0), GroupPlacement { replicas })]);
        let rank = ClusterMap { version, ..ClusterMap::new(1, 3, Default::default()) }.get_rank();
        let request = Request::Shard(ShardRequest::GetStatus);
        let messages = vec![
            Message::Authenticate(Token(AUDITOR_TOKEN.into())),
            Message::KnownPlacements(KnownPlacements { rank, placements }),
            Message::Request { id: RequestId(1), group: GroupId(0), request },
        ];
        let response = node.exchange_messages(Role::Client, messages).sent.pop();
        let is_refused = matches!(
            response,
            Some(Message::Response { result: Err(Error::NotLeader { .. }), .. })
        );
        assert_eq!(is_refused, expects_refusal, "version={version}: {response:?}");
    }
}
