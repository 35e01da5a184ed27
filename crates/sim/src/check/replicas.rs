//! Checks Raft's safety properties on the delivered messages, and compares checkpoints on disk.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use tailfold_protocol::{
    GroupId, LogIndex, NodeId, Term, WorkloadIndex,
    agent::{AgentMessage, FeedItem},
    codec::{decode_stored, encode_into},
    message::Message,
    replication::{
        GroupMessage, LogPosition, RaftBody, RaftMessage, ReplicaId, ReplicationMessage,
        VoteRequest, VoteResponse,
    },
};
use tailfold_shard_state::Workload;
use tailfold_storage::{
    FIRST_AUXILIARY_ROW, GroupStore, ManualExecutor, Storage, StoreConfig, fs::MemoryFileSystem,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{StateMonitor, Violation, ensure};
use crate::world::DATA_DIRECTORY;

#[derive(Default)]
pub struct ReplicaMonitor {
    /// The commits and refusals of steps that agents have been told of.
    pub step_verdict_count: u64,
    /// The requests of agents for the history of a workload without an instance.
    pub restore_count: u64,
    /// The Raft messages that were delivered since a scenario set this.
    pub recorded_messages: Option<Vec<(GroupId, RaftMessage)>>,
    /// A node that a scenario lets commit entries of its own, as a sole voter from an old disk.
    pub forked_node: Option<NodeId>,
    leaders: BTreeMap<(GroupId, Term), ReplicaId>,
    entry_hashes: BTreeMap<(GroupId, LogPosition), u64>,
    committed_terms: BTreeMap<(GroupId, LogIndex), Term>,
    checkpoint_hashes: BTreeMap<(GroupId, LogIndex), u64>,
}

impl ReplicaMonitor {
    /// Returns the leader of the highest term that has sent a message.
    pub fn find_leader(&self, group: GroupId) -> Option<ReplicaId> {
        self.leaders
            .range((group, Term(0))..=(group, Term(u64::MAX)))
            .next_back()
            .map(|(_, leader)| *leader)
    }

    pub fn count_elections(&self) -> usize {
        self.leaders.len()
    }

    pub fn observe_message(&mut self, message: &Message) -> Result<(), Violation> {
        StateMonitor::observe_message(message);
        StateMonitor::check_states()?;
        if let Message::Agent { message: AgentMessage::HistoryRequest { from: None, .. }, .. } =
            message
        {
            self.restore_count += 1;
        }
        if let Message::Agent { message: AgentMessage::Feed(feed), .. } = message {
            let is_verdict = |item: &FeedItem<'_>| {
                matches!(
                    item,
                    FeedItem::StepCommitted { .. }
                        | FeedItem::StepRefused { .. }
                        | FeedItem::Progress { .. }
                )
            };
            self.step_verdict_count += feed.iter().flatten().filter(is_verdict).count() as u64;
        }
        let Message::Replication(ReplicationMessage::Batch { messages, .. }) = message else {
            return Ok(());
        };
        for (group, message) in messages {
            if let GroupMessage::Raft { message, .. } = message {
                self.observe_raft_message(*group, message)?;
            }
        }
        Ok(())
    }

    fn observe_raft_message(
        &mut self,
        group: GroupId,
        message: &RaftMessage,
    ) -> Result<(), Violation> {
        if let Some(messages) = &mut self.recorded_messages {
            messages.push((group, message.clone()));
        }
        let RaftMessage { from, term, body, .. } = message;
        if matches!(body, RaftBody::Append { .. } | RaftBody::Heartbeat { .. }) {
            let leader = *self.leaders.entry((group, *term)).or_insert(*from);
            ensure!(
                leader == *from,
                ReplicaAgreement,
                "{leader} and {from} both lead group {group} in term {term}"
            );
        }
        if let RaftBody::Vote(VoteRequest { committed, .. })
        | RaftBody::VoteResponse(VoteResponse { committed, .. }) = body
            && self.forked_node != Some(from.get_node())
        {
            self.observe_commit(group, *committed)?;
        }
        let RaftBody::Append { previous, entries, commit_index } = body else { return Ok(()) };
        let mut positions = vec![*previous];
        for (entry, count) in entries.iter().zip(1..) {
            let position = LogPosition { term: entry.term, index: previous.index + count };
            let hash = xxh3_64(&entry.data);
            let is_same = *self.entry_hashes.entry((group, position)).or_insert(hash) == hash;
            ensure!(is_same, ReplicaAgreement, "group {group} has two entries at {position:?}");
            positions.push(position);
        }
        (positions.into_iter().filter(|position| position.index <= *commit_index))
            .try_for_each(|position| self.observe_commit(group, position))
    }

    fn observe_commit(
        &mut self,
        group: GroupId,
        LogPosition { term, index }: LogPosition,
    ) -> Result<(), Violation> {
        let first_term = *self.committed_terms.entry((group, index)).or_insert(term);
        ensure!(
            first_term == term,
            ReplicaAgreement,
            "group {group} committed index {index} in terms {first_term} and {term}"
        );
        Ok(())
    }

    /// Checks that the checkpoints on `disk` equal those that other replicas wrote at their index.
    pub fn observe_checkpoints(
        &mut self,
        disk: &MemoryFileSystem,
        groups: &[GroupId],
    ) -> Result<(), Violation> {
        let copy = MemoryFileSystem::new();
        copy.restore_image(&disk.capture_image());
        let storage = Storage::new(StoreConfig::new_for_tests(), Arc::new(copy));
        for group in groups {
            let directory = tailfold_log::get_group_directory(Path::new(DATA_DIRECTORY), *group);
            let executor = ManualExecutor::new();
            let mut state = Vec::new();
            let visit_workload = &mut |index: WorkloadIndex, row: &[u8]| {
                if index.0 >= FIRST_AUXILIARY_ROW {
                    state.extend_from_slice(row);
                } else {
                    // A row keeps its format version until its workload changes or its replica
                    // rewrites a damaged file, so only its value is the same on all replicas.
                    let workload: Workload = decode_stored(row).expect("an intact row decodes");
                    encode_into(&workload, &mut state);
                }
                Ok(())
            };
            if let Ok((_, Some(checkpoint))) =
                GroupStore::open(&storage, &directory, *group, executor.clone(), 0, visit_workload)
            {
                state.extend_from_slice(&checkpoint.service_state);
                let (index, hash) = (checkpoint.index, xxh3_64(&state));
                let is_same =
                    *self.checkpoint_hashes.entry((*group, index)).or_insert(hash) == hash;
                ensure!(
                    is_same,
                    ReplicaAgreement,
                    "replicas of group {group} differ at checkpoint {index}"
                );
            }
            while executor.take_job().is_some() {}
        }
        Ok(())
    }
}
