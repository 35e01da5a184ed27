//! Messages between the replicas of a group, and their status.

use std::{fmt, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, GroupId, LogIndex, NodeId, Role, Term, Timestamp, version::since_v2};

/// A member of a Raft group. A node that cannot prove its disk current takes a new incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub node_index: u32,
    /// Never 0.
    pub incarnation: u32,
}

impl ReplicaId {
    /// The incarnation of the replicas that a cluster is created with. Later ones are random.
    pub const INITIAL_INCARNATION: u32 = 1;

    pub fn get_node(self) -> NodeId {
        NodeId::new(Role::Log, self.node_index)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:x}", self.get_node(), self.incarnation)
    }
}

/// The position of an entry. Of two logs, the one with the greater last position is more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    pub term: Term,
    pub index: LogIndex,
}

/// Orders the memberships of one group. The default precedes every real membership.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct MembershipVersion {
    /// The number of times that an operator replaced the membership after a lost majority.
    pub override_count: u32,
    /// The index of the entry that set the membership.
    pub index: LogIndex,
}

/// The Raft configuration of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub version: MembershipVersion,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

impl Membership {
    pub fn list_members(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn has_member(&self, replica: ReplicaId) -> bool {
        self.list_members().any(|member| member == replica)
    }

    pub fn get_majority_count(&self) -> usize {
        self.voters.len() / 2 + 1
    }
}

/// A message between two log nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationMessage {
    /// Everything that one lane has for the same lane of one peer.
    Batch {
        health: NodeHealth,
        /// Whether the sender needs the connection, so that the receiver must keep it alive.
        is_link_needed: bool,
        messages: Vec<(GroupId, GroupMessage)>,
        #[serde(default, with = "since_v2")]
        probe: Option<LinkProbe>,
    },
    /// On a connection of its own.
    Transfer(TransferMessage),
}

/// The sender's condition, which every batch carries.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeHealth {
    pub wall_time: Timestamp,
    pub map_version: u64,
    /// The recent latency of the lane's WAL writes.
    pub write_latency: Duration,
    pub is_disk_full: bool,
    pub is_stopping: bool,
    /// A replica of the lane is far behind its leader, so the lane has little time to lead.
    pub is_catching_up: bool,
    /// Whether the lane recently led a shard and reached no agent.
    pub is_cut_off_from_agents: bool,
    /// The longest write latency of the last seconds, which an idle disk does not hide.
    #[serde(default, with = "since_v2")]
    pub peak_write_latency: Duration,
    /// The median, over the lane's links, of their longer round trips.
    #[serde(default, with = "since_v2")]
    pub network_delay: Duration,
    /// The peers whose round trips take much longer than `network_delay`.
    #[serde(default, with = "since_v2")]
    pub slow_peers: NodeMask,
    /// The latest time that any group has committed, continued at half speed.
    #[serde(default, with = "crate::version::since_v3")]
    pub time_floor: Timestamp,
    /// Whether a replica of the lane has a damaged file, or completes no checkpoint.
    #[serde(default, with = "crate::version::since_v3")]
    pub has_damage: bool,
    #[serde(default, with = "crate::version::since_v4")]
    pub archive: crate::backup::ArchiveHealth,
    /// Whether the disk is so full that the WAL has only its reserve left.
    #[serde(default, with = "crate::version::since_v4")]
    pub is_wal_out_of_space: bool,
    /// The shards that the node leads, on all of its lanes.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub led_shard_count: Option<u32>,
}

/// A set of log nodes, in which indexes that are equal modulo 64 are indistinguishable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMask(u64);

impl NodeMask {
    pub fn insert(&mut self, node: NodeId) {
        self.0 |= 1 << (node.index % u64::BITS);
    }

    pub fn contains(self, node: NodeId) -> bool {
        self.0 & (1 << (node.index % u64::BITS)) != 0
    }
}

/// Measures a link's round trip. Every batch repeats `id` until the peer has echoed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkProbe {
    pub id: u8,
    /// The peer's latest id, and the microseconds since its first receipt.
    pub echo: Option<(u8, u64)>,
    /// Whether the sender keeps retransmitting segments on this link.
    pub is_lossy: bool,
}

/// A message between two replicas of one group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupMessage {
    Raft {
        /// The sender's generation, which only format version 1 increased.
        generation: u64,
        message: RaftMessage,
    },
    /// Ignored, like `Summary`. Release 0.2 sends them only while version 1 is active.
    Compare {
        replica: ReplicaId,
        generation: u64,
        nonce: u64,
    },
    Summary {
        nonce: u64,
        summary: ReplicaSummary,
    },
    /// Refuses a Raft message, because `replica` has already used `generation`.
    /// Also reports another replica's generation, ahead of a vote or a membership.
    Fenced {
        replica: ReplicaId,
        generation: u64,
    },
    /// From a replica that has no contact with a leader. Asks to be added as a learner.
    Join {
        replica: ReplicaId,
        version: MembershipVersion,
    },
    /// To a node that should delete its replica.
    Removed {
        membership: Membership,
        /// When each epoch of the sender's history started. The first that the recipient lacks is the
        /// override that abandoned it.
        #[serde(default, with = "crate::version::optional_since_v4")]
        epoch_times: Option<Vec<Timestamp>>,
    },
    /// Asks the leader for a seal entry at or after `index`.
    RequestSeal {
        index: LogIndex,
    },
    /// From the leader of a group to the metadata group's replicas.
    Report {
        subject: GroupId,
        report: GroupReport,
    },
    /// Since version 2.
    Restart(RestartMessage),
    /// Since version 4. Names tokens whose revocation the sender has and a recovery has lost, for the
    /// metadata group's leader.
    RevokeTokens {
        token_hashes: Vec<Digest>,
    },
    /// Since version 5. Asks a follower to fetch a blob that its leader has, and to answer `BlobStaged`.
    StageBlob {
        digest: crate::Digest,
    },
    BlobStaged {
        digest: crate::Digest,
    },
}

/// A message of the restart rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RestartMessage {
    /// From a replica that stops cleanly.
    RecordToken { token: u64 },
    /// The reply to `RecordToken`, once the token is durable.
    TokenRecorded { token: u64 },
    /// From a starting replica to the holder of its token. `claim` identifies the process.
    RedeemToken { token: u64, claim: u64 },
    /// The reply to `RedeemToken`.
    TokenVerdict { claim: u64, is_accepted: bool },
    /// Every replica's reply to `Join`: whether it holds a later membership that gives `replica` no vote.
    IdVerdict { replica: ReplicaId, is_replaced: bool },
}

/// The content of [`GroupMessage::Summary`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub term: Term,
    pub last_position: LogPosition,
    /// The version of the applied membership.
    pub version: MembershipVersion,
    /// The voters of the applied membership and of every later one in the log.
    pub voters: Vec<NodeId>,
}

/// What the placement controller learns from a group's leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupReport {
    pub voters: Vec<NodeId>,
    /// The size of the applied entries, averaged over about ten seconds.
    pub bytes_per_second: u64,
    /// The same over about ten minutes. `None` while the replica has measured too little.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub sustained_bytes_per_second: Option<u64>,
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub term: Option<Term>,
}

/// A Raft message in the wire protocol's own types.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RaftMessage {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
    pub body: RaftBody,
}

/// The type and the fields of a [`RaftMessage`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RaftBody {
    Append {
        previous: LogPosition,
        entries: Vec<LogEntry>,
        commit_index: LogIndex,
    },
    /// `rejection_hint` is the follower's last position that can match, if `index` did not.
    AppendResponse {
        index: LogIndex,
        rejection_hint: Option<LogPosition>,
    },
    Heartbeat {
        commit_index: LogIndex,
        barrier_id: Option<u64>,
    },
    HeartbeatResponse {
        barrier_id: Option<u64>,
        status: FollowerStatus,
    },
    Vote(VoteRequest),
    VoteResponse(VoteResponse),
    /// The leader no longer holds the entries up to `position`, so a follower that lacks them
    /// must fetch a checkpoint.
    Compacted {
        position: LogPosition,
        /// The first known position of each recent term up to `position`.
        #[serde(default, with = "since_v2")]
        term_starts: Vec<LogPosition>,
    },
    TimeoutNow,
}

/// A candidate's request to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteRequest {
    pub kind: VoteKind,
    pub last_position: LogPosition,
    pub committed: LogPosition,
    /// The last membership in the candidate's log.
    #[serde(default, with = "since_v2")]
    pub version: MembershipVersion,
}

/// The reply to a [`VoteRequest`], from the id that the node now has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteResponse {
    pub is_pre_vote: bool,
    pub is_granted: bool,
    pub committed: LogPosition,
    #[serde(default, with = "since_v2")]
    pub disk: DiskState,
    /// An operator has confirmed the disk, and the voter knows of no command that has committed since.
    #[serde(default, with = "crate::version::since_v4")]
    pub has_unrecorded_confirmation: bool,
}

/// What a voting node knows about the completeness of its data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskState {
    /// No node sends this. It keeps the indexes of the other variants.
    #[default]
    Unreported,
    /// The node knows of no loss.
    Retained,
    /// The disk is an earlier copy.
    RolledBack,
    /// The data was missing or damaged.
    Erased,
    /// The node has no replica of the group. Its vote counts for no id.
    Absent,
}

/// The kind of election that a vote request belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VoteKind {
    PreVote,
    Election,
    /// An election that the leader requested, so that voters ignore their leader's lease.
    Transfer,
}

/// What a follower adds to its heartbeat responses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FollowerStatus {
    /// The follower could serve requests at once if it became the leader.
    pub can_lead: bool,
    /// The follower holds too many unapplied entries and discards further ones.
    pub is_backlogged: bool,
}

/// An entry of a Raft log. Its position in a sequence gives its index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogEntry {
    pub term: Term,
    pub kind: EntryKind,
    pub data: Bytes,
}

impl LogEntry {
    /// Lists the blobs that the entry releases.
    pub fn list_released_blobs(&self) -> impl Iterator<Item = crate::Digest> {
        let data = if self.kind == EntryKind::BlobRelease { &self.data[..] } else { &[] };
        data.as_chunks().0.iter().copied().map(crate::Digest)
    }

    /// Returns the blob that the entry names.
    pub fn find_blob(&self) -> Option<crate::Digest> {
        (self.kind == EntryKind::Blob).then(|| self.data[..].try_into().ok().map(crate::Digest))?
    }
}

/// The discriminants are stored in the WAL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EntryKind {
    /// A command of the group's service, or a new leader's empty entry.
    Command = 0,
    /// An encoded [`Membership`].
    Membership = 1,
    /// Makes every replica write a checkpoint at this index.
    Seal = 2,
    /// Since version 5. The digest of a [blob](crate::blob), which every replica keeps from then on.
    Blob = 3,
    /// Since version 5. The concatenated digests of blobs that the group no longer keeps.
    BlobRelease = 4,
}

/// A replica fetches a peer's checkpoint, one request at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferMessage {
    /// Requests the manifest of a checkpoint at or after `min_index`.
    Begin {
        group: GroupId,
        min_index: LogIndex,
    },
    /// A manifest holds the table of workloads, so it can exceed a frame. Its parts are sent at once.
    ManifestPart {
        data: Bytes,
        is_last: bool,
    },
    /// The peer has no such checkpoint yet, and has asked for one.
    NotReady,
    ReadPiece {
        file_index: u32,
        piece_index: u32,
    },
    Piece(Bytes),
    Refused {
        reason: String,
    },
    /// Since version 5. A part of a piece, which ends with the next `Piece`.
    PiecePart(Bytes),
    /// Since version 5. Each side sends it every second, because either can wait for its bulk budget.
    KeepAlive {
        /// The rate at which the sender's replica applies entries.
        write_bytes_per_second: u64,
    },
}

/// One lane's view of its own replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaneStatus {
    pub available_disk_bytes: u64,
    pub replicas: Vec<ReplicaStatus>,
    #[serde(default, with = "crate::version::since_v2")]
    pub versions: crate::version::VersionStatus,
    /// The peers that this lane finds slow.
    #[serde(default, with = "since_v2")]
    pub degradations: Vec<crate::delay::Degradation>,
    /// Whether the data disk has space, but completes no write of the cluster map or of a checkpoint.
    #[serde(default, with = "crate::version::since_v4")]
    pub has_failed_data_disk: bool,
    /// The bytes that wait to be sent to other log nodes.
    #[serde(default, with = "crate::version::since_v4")]
    pub queued_bytes: u64,
    /// Whether the node counts its disk as full, which `available_disk_bytes` need not show.
    #[serde(default, with = "crate::version::since_v4")]
    pub is_disk_full: bool,
}

/// One replica's view of its group, which can be out of date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub term: Term,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub applied_index: LogIndex,
    /// Why the replica neither votes nor answers, and what resolves it. `None` when confirmed.
    pub unconfirmed_reason: Option<String>,
    /// A damaged file that the replica is fetching from a peer.
    pub corruption: Option<String>,
    /// The entry or checkpoint that the replica cannot decode, and that has stopped it.
    #[serde(default, with = "since_v2")]
    pub decode_failure: Option<String>,
    /// The nodes that `voters` omits while they exchange their id. They count in a majority's size.
    #[serde(default, with = "since_v2")]
    pub rejoining_voters: Vec<NodeId>,
    /// The voters that have had entries to accept or to apply for seconds, and have not advanced.
    #[serde(default, with = "since_v2")]
    pub stalled_voters: Vec<NodeId>,
    /// An index at which the leader's history differs from this replica's committed one. It is set once
    /// the replica's records can be exported.
    #[serde(default, with = "since_v2")]
    pub conflict_index: Option<LogIndex>,
    /// The files that the replica still reads from the backup that its cluster was restored from.
    #[serde(default, with = "since_v2")]
    pub remote_file_count: u64,
    /// The end of the replica's log.
    #[serde(default, with = "crate::version::since_v4")]
    pub last_position: Option<LogPosition>,
    /// The number of an operator's overrides in that log.
    #[serde(default, with = "crate::version::since_v4")]
    pub override_count: u32,
    /// Whether the replica knows that it lacks entries that its node can have acknowledged.
    #[serde(default, with = "crate::version::since_v4")]
    pub has_lost_data: bool,
    /// Whether the replica needs a checkpoint, or a replica of its node is far behind its leader.
    #[serde(default, with = "crate::version::since_v4")]
    pub is_catching_up: bool,
    /// Why the replica repeatedly fails to read the files of `remote_file_count`.
    #[serde(default, with = "crate::version::since_v4")]
    pub source_error: Option<String>,
}
