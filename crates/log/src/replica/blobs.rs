//! The blobs that a replica's log and checkpoint name.
//!
//! A leader first *stages* a blob: it waits until it and its responsive followers have the file, and
//! only then proposes the entry that names it. No commit therefore waits for a transfer. Staging is
//! no part of safety, which rests on the invariants.
//!
//! # Invariants
//!
//! - An entry enters the log, and a peer's checkpoint is installed, only once the node has synced the
//!   blobs that it names, or every other log node has answered that it lacks them.
//! - The replica holds a handle of each blob that its log or its checkpoint names.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tailfold_consensus::RaftNode;
use tailfold_health::PeerView;
use tailfold_protocol::{
    Digest, GroupId, LogIndex, MonotonicTime, NodeId, Term,
    replication::{EntryKind, GroupMessage, LogEntry, RaftBody, RaftMessage},
};
use tailfold_storage::{BlobHandle, BlobStore};

use crate::lane_io::Peers;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// A staging ends once its service, or a follower's leader, has not repeated it for this long.
const STAGING_LIFETIME: Duration = Duration::from_secs(5);
/// Once a majority has a blob, the other followers get this long. Each then lags until it has it.
const MAX_MINORITY_DELAY: Duration = Duration::from_secs(2);

const MAX_RELEASE_COUNT: usize = 4096;

type Handles = BTreeMap<Digest, BlobHandle>;

/// A leader's progress toward the entry that names one blob.
struct Staging {
    handle: BlobHandle,
    requested_at: MonotonicTime,
    next_announcement_at: MonotonicTime,
    /// The followers that have the blob.
    staged_nodes: Vec<NodeId>,
    has_majority_since: Option<MonotonicTime>,
    is_proposed: bool,
}

/// A leader's request that this follower has yet to answer.
struct Announcement {
    handle: BlobHandle,
    leader: NodeId,
    received_at: MonotonicTime,
}

pub struct ReplicaBlobs {
    group: GroupId,
    store: Arc<BlobStore>,
    /// Named by applied entries, and not released.
    applied: Handles,
    /// Those of `applied` whose release this replica has proposed, with the term.
    releasing: (Term, BTreeSet<Digest>),
    /// Released at an index that the durable checkpoint has not reached.
    released: Vec<(LogIndex, BlobHandle)>,
    /// Named by later entries of the log.
    unapplied: Handles,
    /// Named by the last append that was discarded, with its term.
    awaited: (Term, Handles),
    /// Named by the peer's checkpoint that is installed next.
    imported: Handles,
    /// The leading term to which `stagings` belong.
    staging_term: Option<Term>,
    stagings: BTreeMap<Digest, Staging>,
    announcements: BTreeMap<Digest, Announcement>,
}

fn list_unapplied_digests(raft: &RaftNode) -> impl Iterator<Item = Digest> {
    raft.get_log().list_entries_after(raft.get_applied_index()).filter_map(LogEntry::find_blob)
}

impl ReplicaBlobs {
    /// `checkpoint_digests` are those of the checkpoint from which `raft` was restored.
    pub fn new(
        group: GroupId,
        store: Arc<BlobStore>,
        raft: &RaftNode,
        checkpoint_digests: &[Digest],
    ) -> Self {
        Self {
            group,
            applied: acquire_blobs(&store, checkpoint_digests.iter().copied(), None),
            unapplied: acquire_blobs(&store, list_unapplied_digests(raft), None),
            awaited: Default::default(),
            releasing: Default::default(),
            released: Vec::new(),
            imported: Handles::new(),
            staging_term: None,
            stagings: BTreeMap::new(),
            announcements: BTreeMap::new(),
            store,
        }
    }

    pub fn list_applied_digests(&self) -> Arc<[Digest]> {
        self.applied.keys().copied().collect()
    }

    fn is_applied(&self, digest: Digest) -> bool {
        self.applied.contains_key(&digest)
    }

    /// See [`tailfold_service::Consensus::has_blob`].
    pub fn is_named(&self, digest: Digest) -> bool {
        self.is_applied(digest) && !self.releasing.1.contains(&digest)
    }

    /// See [`tailfold_service::Consensus::retain_blobs`].
    pub fn retain_blobs(&mut self, raft: &mut RaftNode, is_needed: &dyn Fn(&Digest) -> bool) {
        let is_unused = |digest: &Digest| self.is_named(*digest) && !is_needed(digest);
        let unused =
            Vec::from_iter(self.applied.keys().copied().filter(is_unused).take(MAX_RELEASE_COUNT));
        if !unused.is_empty() && raft.can_propose() {
            let data = Bytes::from_iter(unused.iter().flat_map(|digest| digest.0));
            raft.propose_entry(EntryKind::BlobRelease, data);
            self.releasing.0 = raft.get_term();
            self.releasing.1.extend(unused);
        }
    }

    pub fn record_applied_release(&mut self, index: LogIndex, entry: &LogEntry) {
        for digest in entry.list_released_blobs() {
            self.releasing.1.remove(&digest);
            self.released.extend(self.applied.remove(&digest).map(|handle| (index, handle)));
        }
    }

    pub fn record_applied_blob(&mut self, digest: Digest) {
        self.applied.insert(digest, self.store.acquire_blob(digest, None));
        self.stagings.remove(&digest);
    }

    /// Describes a blob that an applied entry names and that is damaged or missing.
    pub fn describe_damage(&self) -> Option<String> {
        let digest = self.applied.values().find(|handle| !handle.is_present())?.get_digest();
        Some(format!("{} is damaged or missing", self.store.get_path(digest).display()))
    }

    /// Returns whether the follower must discard the appends of `message`'s leader for now.
    pub fn must_defer_appends(&mut self, message: &RaftMessage) -> bool {
        if let RaftBody::Append { entries, .. } = &message.body
            && entries.iter().any(|entry| entry.kind == EntryKind::Blob)
        {
            let digests = entries.iter().filter_map(LogEntry::find_blob);
            let mut handles = acquire_blobs(&self.store, digests, Some(message.from.get_node()));
            // An entry between the applied ones and this one can release the blob.
            let applied = handles.extract_if(.., |digest, _| self.applied.contains_key(digest));
            self.unapplied.extend(applied);
            if handles.values().any(BlobHandle::is_pending) {
                if message.term >= self.awaited.0 {
                    self.awaited = (message.term, handles);
                }
                return true;
            }
            self.unapplied.extend(handles);
        }
        self.awaited.0 == message.term && self.awaited.1.values().any(BlobHandle::is_pending)
    }

    /// Fetches the blobs of the checkpoint of `source`. Returns whether it can be installed.
    pub fn prepare_import(&mut self, digests: &[Digest], source: NodeId) -> bool {
        if !self.imported.keys().eq(digests) {
            self.imported = acquire_blobs(&self.store, digests.iter().copied(), Some(source));
        }
        // A damaged blob of the replica's own history is no reason to stay behind.
        self.imported
            .iter()
            .all(|(digest, handle)| !handle.is_pending() || self.is_applied(*digest))
    }

    /// Starts over at a peer's checkpoint, which names `digests`.
    pub fn install_import(&mut self, digests: &[Digest]) {
        self.applied = acquire_blobs(&self.store, digests.iter().copied(), None);
        self.imported.clear();
    }

    /// See [`tailfold_service::Consensus::require_blob`].
    pub fn require_blob(
        &mut self,
        now: MonotonicTime,
        digest: Digest,
        source: Option<NodeId>,
    ) -> bool {
        if self.is_named(digest) {
            return true;
        }
        let staging = self.stagings.entry(digest).or_insert_with(|| Staging {
            handle: self.store.acquire_blob(digest, source),
            requested_at: now,
            next_announcement_at: now,
            staged_nodes: Vec::new(),
            has_majority_since: None,
            is_proposed: false,
        });
        staging.requested_at = now;
        false
    }

    pub fn handle_announcement(&mut self, now: MonotonicTime, leader: NodeId, digest: Digest) {
        let handle = self.store.acquire_blob(digest, Some(leader));
        self.announcements.insert(digest, Announcement { handle, leader, received_at: now });
    }

    pub fn handle_staged_blob(&mut self, follower: NodeId, digest: Digest) {
        if let Some(staging) = self.stagings.get_mut(&digest)
            && !staging.staged_nodes.contains(&follower)
        {
            staging.staged_nodes.push(follower);
        }
    }

    /// Drops the handles of truncated entries, of abandoned stagings and of earlier checkpoints.
    pub fn tick(&mut self, raft: &RaftNode, now: MonotonicTime, durable_index: LogIndex) {
        self.released.retain(|(index, _)| *index > durable_index);
        if !self.unapplied.is_empty() {
            let digests = Vec::from_iter(list_unapplied_digests(raft));
            self.unapplied.retain(|digest, _| digests.contains(digest));
        }
        if self.awaited.0 < raft.get_term() || self.awaited.1.values().all(BlobHandle::is_present) {
            self.awaited.1.clear();
        }
        self.stagings.retain(|_, staging| now < staging.requested_at + STAGING_LIFETIME);
        self.announcements
            .retain(|_, announcement| now < announcement.received_at + STAGING_LIFETIME);
    }

    /// Answers announcements, and advances a leader's stagings.
    pub fn poll(&mut self, raft: &mut RaftNode, now: MonotonicTime, peers: &mut Peers) {
        let group = self.group;
        for (digest, Announcement { leader, .. }) in
            self.announcements.extract_if(.., |_, announcement| announcement.handle.is_present())
        {
            peers.queue_message(leader, group, GroupMessage::BlobStaged { digest });
        }
        let term = raft.get_leading_term();
        if term != Some(self.releasing.0) {
            self.releasing.1.clear();
        }
        if std::mem::replace(&mut self.staging_term, term) != term {
            self.stagings.clear();
        }
        for (&digest, staging) in &mut self.stagings {
            if staging.advance(raft, now, (group, peers)) && raft.can_propose() {
                raft.propose_entry(EntryKind::Blob, Bytes::copy_from_slice(&digest.0));
                self.unapplied.insert(digest, staging.handle.clone());
                staging.is_proposed = true;
            }
        }
    }
}

impl Staging {
    /// Returns whether the entry is due.
    fn advance(
        &mut self,
        raft: &RaftNode,
        now: MonotonicTime,
        (group, peers): (GroupId, &mut Peers),
    ) -> bool {
        // Without its only copy, the group still needs the entries after this one.
        if self.is_proposed || !self.handle.is_present() {
            return !self.is_proposed && !self.handle.is_pending();
        }
        let followers = raft.list_followers().map(|follower| follower.replica.get_node());
        let pending_nodes =
            Vec::from_iter(followers.filter(|node| !self.staged_nodes.contains(node)));
        if now >= self.next_announcement_at {
            self.next_announcement_at = now + ANNOUNCEMENT_INTERVAL;
            for node in &pending_nodes {
                let digest = self.handle.get_digest();
                peers.queue_message(*node, group, GroupMessage::StageBlob { digest });
            }
        }
        let membership = raft.get_membership();
        let voters = membership.voters.iter().map(|voter| voter.get_node());
        let pending_voters = Vec::from_iter(voters.filter(|node| pending_nodes.contains(node)));
        if membership.voters.len() - pending_voters.len() < membership.get_majority_count() {
            return false;
        }
        now >= *self.has_majority_since.get_or_insert(now) + MAX_MINORITY_DELAY
            || pending_voters.iter().all(|node| peers.is_silent(*node))
    }
}

fn acquire_blobs(
    store: &BlobStore,
    digests: impl Iterator<Item = Digest>,
    source: Option<NodeId>,
) -> Handles {
    digests.map(|digest| (digest, store.acquire_blob(digest, source))).collect()
}
