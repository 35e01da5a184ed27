//! Starts a leadership's branch of the history, and an epoch if an override preceded it.

use tailfold_protocol::{Error, history::BranchId};
use tailfold_service::Context;
use tailfold_shard_state::{Command, ShardState};

use crate::proposals::Proposals;

pub struct BranchStart {
    /// `None` once the commands are queued.
    nonce: Option<u32>,
    previous_branch: Option<BranchId>,
}

impl BranchStart {
    pub fn new(state: &ShardState, seed: u64) -> Self {
        let nonce = xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) as u32;
        Self { nonce: Some(nonce), previous_branch: state.history.get_current_branch() }
    }

    /// Must run before the leader proposes a step or opens a producer session.
    pub fn poll(&mut self, context: &Context<'_>, state: &ShardState, proposals: &mut Proposals) {
        let Some(nonce) = self.nonce.take() else {
            return;
        };
        proposals
            .push_command(Command::BeginBranch { nonce, voters: context.consensus.list_voters() });
        let override_count = context.consensus.get_override_count();
        if override_count != state.history.get_override_count()
            || context.consensus.has_unrecorded_confirmation()
        {
            proposals.push_command(Command::BeginEpoch { override_count });
        }
    }

    /// Makes a client retry instead of receiving a `PositionLost` that cannot name the fork yet.
    pub fn defer_refusal(&self, state: &ShardState, error: Error) -> Error {
        let is_pending = state.history.get_current_branch() == self.previous_branch;
        match error {
            Error::PositionLost { .. } if is_pending => {
                Error::Unavailable("the new leader has not committed its first command".into())
            }
            error => error,
        }
    }
}
