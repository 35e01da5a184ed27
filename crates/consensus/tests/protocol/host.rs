//! One node's process, disk and marks. A write is durable at once, unless the disk stalls.

use serde::{Serialize, de::DeserializeOwned};
use tailfold_consensus::{HardState, LogTail, Mark, Output, RaftNode, Startup};
use tailfold_protocol::{
    LogIndex, NodeId, Role, Term,
    codec::{decode_value, encode_value},
    replication::{FollowerStatus, LogPosition, Membership, MembershipVersion, ReplicaId},
};

/// The incarnations that one process can draw.
pub const IDS_PER_PROCESS: u32 = 16;

pub fn get_node_id(index: usize) -> NodeId {
    NodeId::new(Role::Log, index as u32)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    state: Option<HardState>,
    log: LogTail,
    /// The membership at the base of `log`.
    membership: Membership,
}

impl Disk {
    /// Returns the disk of node `index` in a new group.
    pub fn create_initial(index: usize, voter_count: usize) -> Self {
        let base = LogPosition { term: Term(1), index: LogIndex(1) };
        let incarnation = ReplicaId::INITIAL_INCARNATION;
        let voters: Vec<_> = (0..voter_count as u32)
            .map(|node_index| ReplicaId { node_index, incarnation })
            .collect();
        let Some(state) = voters.get(index).copied().map(HardState::new) else {
            return Self::default();
        };
        let version = MembershipVersion { override_count: 0, index: base.index };
        let membership = Membership { version, voters, learners: Vec::new() };
        Self { state: Some(state), log: LogTail::new(base), membership }
    }
}

/// The disk from which a process starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskSource {
    Current,
    Image,
    Empty,
}

/// The mark that a starting process finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkSource {
    SameHost,
    Rebooted,
    /// The node's second host, which keeps the mark that the node last left there.
    OtherHost,
    /// The mark at the time of the image. This is outside the fault model.
    Image,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    pub raft: RaftNode,
    disk: Disk,
    image: (Disk, Option<Mark>),
    /// The marks of the current host and of the other one.
    pub marks: [Option<Mark>; 2],
    start_count: u32,
    /// Increases with each image, because only the order of a write and an image has an effect.
    write_sequence: u64,
    /// While the node has not caught up after a loss of data, the first incarnation after that loss.
    first_incarnation_after_loss: Option<u32>,
    stalled_outputs: Option<Vec<Output>>,
    resumed_outputs: Vec<Output>,
}

/// Replaces the generation 0 that follows the fields `prefix` in the encoding of `value`.
fn replace_generation<T: Serialize + DeserializeOwned>(
    value: &T,
    prefix: &impl Serialize,
    generation: u64,
) -> T {
    let (mut bytes, offset) = (encode_value(value), encode_value(prefix).len());
    bytes.splice(offset..=offset, encode_value(&generation));
    decode_value(&bytes).unwrap()
}

fn start_process(node: NodeId, disk: &Disk, mark: Option<Mark>, start_count: u32) -> RaftNode {
    let Disk { state, log, membership } = disk.clone();
    let (nonce, removal) = ((start_count * IDS_PER_PROCESS).into(), MembershipVersion::default());
    let startup =
        Startup { node, state, log, membership, has_stale_entries: false, mark, removal, nonce };
    let mut raft = RaftNode::new(startup);
    raft.set_follower_status(FollowerStatus { can_lead: true, is_backlogged: false });
    raft
}

impl Host {
    pub fn new(index: usize, disk: Disk) -> Self {
        Self {
            raft: start_process(get_node_id(index), &disk, None, 1),
            image: (disk.clone(), None),
            disk,
            marks: [None; 2],
            start_count: 1,
            write_sequence: 1,
            first_incarnation_after_loss: None,
            stalled_outputs: None,
            resumed_outputs: Vec::new(),
        }
    }

    pub fn capture_image(&mut self) {
        self.image = (self.disk.clone(), self.marks[0]);
        self.write_sequence += 1;
    }

    /// Drops what only a restart reads, which merges equivalent states of a model.
    pub fn discard_restart_state(&mut self) {
        (self.image, self.marks, self.disk.state) = Default::default();
    }

    pub fn restart(&mut self, disk: DiskSource, mark: MarkSource) {
        self.start_count += 1;
        self.stalled_outputs = None;
        if disk != DiskSource::Current {
            self.disk =
                if disk == DiskSource::Image { self.image.0.clone() } else { Disk::default() };
            self.first_incarnation_after_loss = Some(self.start_count * IDS_PER_PROCESS);
        }
        match mark {
            MarkSource::SameHost => {}
            MarkSource::Rebooted => self.marks[0] = None,
            MarkSource::OtherHost => self.marks.swap(0, 1),
            MarkSource::Image => self.marks[0] = self.image.1,
        }
        let node = self.raft.get_replica_id().get_node();
        self.raft = start_process(node, &self.disk, self.marks[0], self.start_count);
    }

    /// Restarts with `generation` in the hard state and the mark. Only their encodings can hold one.
    pub fn restart_in_generation(&mut self, generation: u64) {
        let (state, mark) = (self.disk.state.take().unwrap(), self.marks[0].unwrap());
        let state_prefix = (state.voting, state.commit_index, state.last_index);
        self.disk.state = Some(replace_generation(&state, &state_prefix, generation));
        self.marks[0] = Some(replace_generation(&mark, &mark.replica, generation));
        self.restart(DiskSource::Current, MarkSource::SameHost);
    }

    pub fn has_lost_data(&self) -> bool {
        self.first_incarnation_after_loss.is_some()
    }

    /// Installs the applied state of `source` as a checkpoint, if this replica requires one.
    pub fn fetch_checkpoint(&mut self, source: &RaftNode) {
        let index = source.get_applied_index();
        if !self.is_disk_stalled()
            && self.raft.get_required_checkpoint_index().is_some_and(|required| required <= index)
        {
            let position =
                source.get_log().get_position(index).expect("the tail holds applied_index");
            self.disk.log.move_base(position);
            self.disk.membership = source.get_applied_membership().clone();
            self.raft.install_checkpoint(position, self.disk.membership.clone());
        }
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.stalled_outputs.is_some()
    }

    /// Holds the writes, and the messages that wait for them, until [`Self::resume_disk`].
    pub fn stall_disk(&mut self) {
        self.stalled_outputs = Some(Vec::new());
    }

    pub fn resume_disk(&mut self) {
        self.resumed_outputs = self.stalled_outputs.take().unwrap_or_default();
    }

    /// Returns whether the disk holds every position that the current mark names.
    pub fn is_mark_stored(&self) -> bool {
        self.raft.get_mark().is_none_or(|mark| self.disk.log.contains(mark.committed))
    }

    fn execute_write(&mut self, output: &Output) {
        let Some(write) = &output.write else { return };
        if !write.entries.is_empty() {
            self.disk.log.replace_suffix(write.first_index, write.entries.iter().cloned());
        }
        self.disk.state = Some(write.state.clone());
        self.raft.handle_durable_write(write.receipt);
    }

    /// Executes the writes of the replica's outputs, applies its entries, and returns the outputs.
    pub fn drain_outputs(&mut self) -> Vec<Output> {
        let mut outputs = std::mem::take(&mut self.resumed_outputs);
        outputs.iter().for_each(|output| self.execute_write(output));
        while let output = self.raft.take_output(self.write_sequence)
            && output != Output::default()
        {
            match &mut self.stalled_outputs {
                Some(stalled) => {
                    let Output { write, messages, messages_after_sync } = output;
                    outputs.push(Output { messages, ..Output::default() });
                    // A repeated reply is lost, which keeps the number of states finite.
                    let held = Output { write, messages: Vec::new(), messages_after_sync };
                    if held != Output::default() && !stalled.contains(&held) {
                        stalled.push(held);
                    }
                }
                None => {
                    self.execute_write(&output);
                    outputs.push(output);
                }
            }
        }
        self.marks[0] =
            self.raft.get_mark().or(self.marks[0].filter(|_| !self.raft.has_stop_token()));
        while let Some((index, _)) = self.raft.get_next_committed_entry() {
            self.raft.advance_applied_index(index);
        }
        let own_id = self.raft.get_replica_id();
        let is_member = self.raft.get_membership().has_member(own_id);
        self.first_incarnation_after_loss
            .take_if(|first| is_member && *first <= own_id.incarnation);
        outputs
    }
}
