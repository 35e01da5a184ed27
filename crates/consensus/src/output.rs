//! What the caller must write and send, and which messages wait for a write.

use tailfold_protocol::{
    LogIndex, NodeId, Term,
    replication::{GroupMessage, LogEntry, RaftBody, RaftMessage, ReplicaId},
};

use crate::{HardState, Mark, RaftNode};

/// The effects of the events since the previous output.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Output {
    pub write: Option<Write>,
    /// To be sent at once, in order.
    pub messages: Vec<(NodeId, GroupMessage)>,
    /// To be sent in order, once `write` and every earlier one are durable and the mark is stored.
    pub messages_after_sync: Vec<(NodeId, GroupMessage)>,
}

/// One atomic write.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    /// Whether the write first discards every stored entry.
    pub discards_entries: bool,
    /// `entries`, unless empty, replace the stored entries from this index on.
    pub first_index: LogIndex,
    pub entries: Vec<LogEntry>,
    pub state: HardState,
    /// For [`RaftNode::handle_durable_write`].
    pub receipt: WriteReceipt,
}

/// Identifies what a [`Write`] made durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WriteReceipt {
    pub(crate) term: Term,
    pub(crate) mark: Mark,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Outbox {
    pub messages: Vec<(NodeId, GroupMessage)>,
    pub messages_after_sync: Vec<(NodeId, GroupMessage)>,
    is_write_requested: bool,
    must_discard_entries: bool,
    pending_write_count: usize,
    /// The latest durable write.
    durable: Option<WriteReceipt>,
}

impl Outbox {
    /// Makes the next output write the hard state, also without new entries.
    pub fn request_write(&mut self) {
        self.is_write_requested = true;
    }

    pub fn discard_stored_entries(&mut self) {
        self.must_discard_entries = true;
    }
}

impl RaftNode {
    /// `write_sequence` must exceed that of every earlier write of this node, in any process.
    pub fn take_output(&mut self, write_sequence: u64) -> Output {
        self.send_leader_messages();
        Output {
            write: self.take_write(write_sequence),
            messages: std::mem::take(&mut self.outbox.messages),
            messages_after_sync: std::mem::take(&mut self.outbox.messages_after_sync),
        }
    }

    fn take_write(&mut self, write_sequence: u64) -> Option<Write> {
        let (first_index, entries) = self.log.take_unwritten_entries();
        if !std::mem::take(&mut self.outbox.is_write_requested) && entries.is_empty() {
            return None;
        }
        self.outbox.pending_write_count += 1;
        let receipt = self.build_receipt(write_sequence);
        let state = HardState {
            voting: self.voting,
            commit_index: receipt.mark.committed.index,
            last_index: receipt.mark.last_position.index,
            generation: receipt.mark.generation,
            write_sequence,
            is_comparing: false,
            peer_generations: self.generations.get_peer_generations().clone(),
            data_loss: self.restart.get_data_loss(),
            stop_tokens: self.clean_stop.get_tokens().clone(),
            conflict_index: self.get_conflict_index(),
        };
        let discards_entries = std::mem::take(&mut self.outbox.must_discard_entries);
        Some(Write { discards_entries, first_index, entries, state, receipt })
    }

    fn build_receipt(&self, write_sequence: u64) -> WriteReceipt {
        let mark = Mark {
            replica: self.voting.replica,
            generation: self.generations.get_own_generation(),
            write_sequence,
            last_position: self.log.get_last_position(),
            committed: self.log.get_committed_position(),
        };
        WriteReceipt { term: self.voting.term, mark }
    }

    /// Treats the state at startup as the durable write `write_sequence`.
    pub(crate) fn resume_from_write(&mut self, write_sequence: u64) {
        self.outbox.durable = Some(self.build_receipt(write_sequence));
    }

    /// Reports the writes of this `RaftNode` in their order.
    pub fn handle_durable_write(&mut self, receipt: WriteReceipt) {
        assert!(self.outbox.pending_write_count > 0, "no write is pending for {receipt:?}");
        self.outbox.pending_write_count -= 1;
        self.outbox.durable = Some(receipt);
        self.log.record_durable_position(receipt.mark.last_position);
        self.advance_commit_index();
    }

    /// Returns whether the storage holds entries that the next write discards.
    pub fn has_stale_entries(&self) -> bool {
        self.outbox.must_discard_entries
    }

    pub fn has_pending_write(&self) -> bool {
        self.outbox.is_write_requested || self.outbox.pending_write_count > 0
    }

    /// Returns the latest durable write, if it has the current id and generation.
    pub(crate) fn get_durable_write(&self) -> Option<WriteReceipt> {
        let identity = (self.voting.replica, self.generations.get_own_generation());
        self.outbox.durable.filter(|write| (write.mark.replica, write.mark.generation) == identity)
    }

    /// Makes the next output write the commit index, if it has advanced since the last write.
    pub fn store_commit_index(&mut self) {
        let is_stale = |write: WriteReceipt| write.mark.committed.index < self.get_commit_index();
        if !self.has_pending_write() && self.get_durable_write().is_some_and(is_stale) {
            self.outbox.request_write();
        }
    }

    /// Makes the next output write the entries after `index` again.
    pub fn rewrite_entries_after(&mut self, index: LogIndex) {
        self.log.rewrite_entries_after(index);
        self.outbox.request_write();
    }

    pub(crate) fn send(&mut self, to: ReplicaId, body: RaftBody) {
        self.send_in_term(to, self.voting.term, body);
    }

    pub(crate) fn send_in_term(&mut self, to: ReplicaId, term: Term, body: RaftBody) {
        let is_promise = match &body {
            RaftBody::AppendResponse { .. } | RaftBody::Vote(_) => true,
            RaftBody::VoteResponse(response) => !response.is_pre_vote,
            _ => false,
        };
        let is_term_durable =
            self.get_durable_write().is_some_and(|write| write.term == self.voting.term);
        let message = RaftMessage { from: self.get_sender_id(), to, term, body };
        let queue = if is_promise || !is_term_durable {
            &mut self.outbox.messages_after_sync
        } else {
            &mut self.outbox.messages
        };
        let messages = self.generations.wrap_message(self.voting.replica, message);
        queue.extend(messages.map(|message| (to.get_node(), message)));
    }
}
