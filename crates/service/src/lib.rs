//! The interface between a lane, which replicates groups, and the service of one group.

mod access_recorder;
mod job_results;
mod request;
mod store_reader;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;

use tailfold_protocol::{
    ConnectionId, Digest, GroupId, LogIndex, MonotonicTime, NodeId, Now, Term, Timestamp,
    backup::Period,
    cluster::ClusterMap,
    codec::DecodeError,
    history::HistoryOrigin,
    machine::{Executor, Network},
    message::Message,
    metadata::Change,
    replication::ReplicaId,
};
use tailfold_storage::{GroupStore, StorageError};

pub use self::{
    access_recorder::AccessRecorder,
    job_results::JobResults,
    request::{Requester, get_application_name},
    store_reader::StoreReader,
};

/// The remote end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Session {
    pub connection: ConnectionId,
    pub peer: NodeId,
    /// From `Message::Authenticate`.
    pub token_hash: Option<Digest>,
}

/// One group's consensus, as its service uses it.
pub trait Consensus {
    /// Returns the term if this replica leads and has applied an entry of that term.
    fn get_leading_term(&self) -> Option<Term>;
    fn get_leader(&self) -> Option<NodeId>;
    fn list_voters(&self) -> Vec<ReplicaId>;

    /// Returns how often an operator has overridden the group, which can have lost entries.
    fn get_override_count(&self) -> u32;

    /// Returns whether this leadership depends on a disk that an operator has confirmed, which can have
    /// lost entries, and no command has committed since.
    fn has_unrecorded_confirmation(&self) -> bool {
        false
    }

    /// Returns whether a proposal would be accepted. False during a leadership transfer and while
    /// too many entries are unapplied.
    fn can_propose(&self) -> bool;

    /// Returns the interval at whose multiples a service should propose, or zero at low load.
    fn get_proposal_interval(&self) -> Duration;

    /// Counts applied inputs, whose rate determines the proposal interval.
    fn record_applied_inputs(&mut self, input_count: u64);

    /// Returns the time that the last applied entry took to replicate.
    fn get_commit_latency(&self) -> Duration;

    /// Returns [`Self::get_commit_latency`], or the age of the oldest pending entry if that is longer.
    fn get_commit_delay(&self) -> Duration;

    /// Appends an entry and returns its index. Requires [`Self::can_propose`]. The entry is either
    /// applied at that index or [`Service::handle_leadership_change`] is called first.
    fn propose_entry(&mut self, data: Bytes) -> LogIndex;

    /// Returns whether an applied entry names the [blob](tailfold_protocol::blob), so that every
    /// replica and the backup keep it.
    fn has_blob(&self, _digest: Digest) -> bool {
        false
    }

    /// Like [`Self::has_blob`], and otherwise makes this leader stage the blob and propose that entry.
    /// Repeat the call in each poll. `source` is a node that has the blob. Needs format version 5.
    fn require_blob(&mut self, digest: Digest, _source: Option<NodeId>) -> bool {
        self.has_blob(digest)
    }

    /// Makes this leader release the named blobs for which `is_needed` is false, if it can propose.
    /// [`Self::has_blob`] is false for them from then on. Needs format version 5.
    fn retain_blobs(&mut self, _is_needed: &dyn Fn(&Digest) -> bool) {}

    /// Ends the leadership. [`Service::handle_leadership_change`] precedes any other call.
    fn step_down(&mut self);

    /// Starts a read-index round. [`Service::handle_read_barrier`] follows with `barrier_id` once
    /// a majority has confirmed the leadership and the read index is applied, unless the
    /// leadership changes first. `barrier_id` must increase.
    fn request_read_barrier(&mut self, barrier_id: u64);

    /// Returns the latest time that the clocks of a majority of log nodes have reached, or `None`
    /// while too few clocks are known.
    fn get_majority_time(&self, now: Now) -> Option<Timestamp>;

    /// Returns whether the clocks of half of all log nodes show about `time`, so that it is right.
    fn is_time_confirmed(&self, now: Now, time: Timestamp) -> bool;

    /// Returns the group's times that pass at half speed, while clocks that were set back catch up.
    fn get_slowdown(&self) -> Option<Period>;

    /// Reports the `time` of an applied entry, from which unreachable clocks are extrapolated.
    fn record_committed_time(&mut self, now: MonotonicTime, time: Timestamp);

    /// Returns a node that commits need, and whose WAL has only its reserve left.
    fn find_exhausted_wal(&self) -> Option<NodeId> {
        None
    }

    /// Returns whether a majority of the voters respond and are not stopping.
    fn has_stable_majority(&self) -> bool;

    /// Returns whether `node` is this node, or its heartbeats arrive.
    fn is_node_reachable(&self, _node: NodeId) -> bool {
        true
    }

    /// Returns a node whose disk is too full for new inputs, if that prevents a majority.
    fn find_full_disk(&self) -> Option<NodeId>;

    /// Returns whether a majority of the voters have space, so that another leader can save inputs.
    fn has_majority_with_space(&self) -> bool {
        false
    }
}

/// What a lane lends to a [`Service`] for one call.
pub struct Context<'a> {
    pub now: Now,
    pub node: NodeId,
    pub group: GroupId,
    pub network: &'a mut dyn Network,
    pub consensus: &'a mut dyn Consensus,
    pub executor: &'a Arc<dyn Executor>,
    /// The newest map that this node knows.
    pub cluster_map: &'a Arc<ClusterMap>,
    /// The number of applications in the map that this node has stored durably.
    pub stored_application_count: usize,
}

impl Context<'_> {
    /// Returns the change with which a leader reports that its group has regrown after an override, unless
    /// the map has it.
    pub fn find_override_settlement(&self) -> Option<Change> {
        let (map, group) = (self.cluster_map, self.group);
        let override_count = self.consensus.get_override_count();
        let is_due = override_count > map.get_settled_override_count(group)
            && (self.consensus.list_voters().len() > 1
                || map.get_placement(group)?.replicas == [self.node]);
        is_due.then_some(Change::SettleOverride { group, override_count })
    }
}

/// A checkpoint whose state does not decode. It hands the store back to the caller.
pub struct RestoreError {
    pub store: Box<GroupStore>,
    pub cause: DecodeError,
}

impl std::fmt::Debug for RestoreError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.cause.fmt(formatter)
    }
}

/// The replicated state of one group and the handling of its requests.
pub trait Service: Send {
    /// Applies a committed entry that a service proposed. Entries arrive in index order. After an
    /// error the lane drops the service and restores it from a checkpoint, except that
    /// `StorageError::Malformed`, for an entry that does not decode, stops the replica.
    fn apply_entry(
        &mut self,
        context: &mut Context<'_>,
        index: LogIndex,
        data: &[u8],
    ) -> Result<(), StorageError>;

    /// Returns the uncompressed size of an entry, in proportion to which applying it takes time.
    fn measure_entry(&self, data: &[u8]) -> usize {
        data.len()
    }

    /// Returns the group's store. The lane seals and polls it.
    fn get_store(&mut self) -> &mut GroupStore;

    /// Discards the service's state, so that a checkpoint can replace it.
    fn into_store(self: Box<Self>) -> GroupStore;

    /// Returns the applied cluster map if this is the metadata group.
    fn get_cluster_map(&self) -> Option<&Arc<ClusterMap>> {
        None
    }

    /// Returns the time of the last applied entry, which increases with each one. `None` before
    /// format version 2, which has no backup.
    fn get_backup_time(&self) -> Option<Timestamp>;

    fn get_history_origin(&self) -> HistoryOrigin;

    /// Returns the time of the cluster's first entry, if the service still knows it. `origin` is the
    /// restored time, or 0 for a cluster that started empty.
    fn find_first_entry_time(&self, _origin: Timestamp) -> Option<Timestamp> {
        None
    }

    /// Returns whether `map` records a later override of `group` than the applied entries do, unless
    /// the log's `override_count` shows one that they have yet to record.
    fn is_superseded(&self, map: &ClusterMap, group: GroupId, override_count: u32) -> bool;

    /// Returns an upper bound on the timestamp of every input, or the default if there is none. It
    /// can visit every workload.
    fn find_last_input_time(&self) -> Timestamp {
        Timestamp::default()
    }

    /// Returns when each epoch of the applied history started.
    fn list_epoch_times(&self) -> Vec<Timestamp> {
        Vec::new()
    }

    /// Makes a leader propose an entry, so that the time of an idle group advances.
    fn request_time_advance(&mut self);

    /// Returns for how long this leader has been unable to reach nodes that its work needs.
    fn get_outage_duration(&self, _now: MonotonicTime) -> Duration {
        Duration::ZERO
    }

    /// Encodes the replicated state that is not in the store, for the checkpoint that is sealed next.
    fn encode_state(&mut self) -> Vec<u8>;

    /// Handles a `Message::Request` or `Message::Agent` for this group, or a `Message::Response`
    /// on an outbound connection that the lane did not open itself.
    fn handle_message(&mut self, context: &mut Context<'_>, session: Session, message: Message);

    /// Reports a closed connection to every service of the lane.
    fn handle_disconnection(&mut self, context: &mut Context<'_>, connection: ConnectionId);

    /// Reports a change of [`Consensus::get_leading_term`], before any further entry is applied.
    fn handle_leadership_change(&mut self, context: &mut Context<'_>);

    /// Completes every read barrier up to `barrier_id`.
    fn handle_read_barrier(&mut self, context: &mut Context<'_>, barrier_id: u64);

    /// Runs after any other call, after a job of the lane, in each tick and at the returned deadline.
    /// Committed entries are applied before it, and its proposals are sent after it.
    fn poll(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime>;

    /// Returns until when the lane should not write or replicate, because the agents are about to send
    /// the steps of the proposed inputs. Is read after each [`Self::poll`].
    fn get_step_deadline(&self) -> Option<MonotonicTime> {
        None
    }

    /// Follows each [`Self::poll`], after all other messages are written. Does a bounded amount of work.
    fn poll_background(&mut self, _context: &mut Context<'_>) -> Option<MonotonicTime> {
        None
    }
}
