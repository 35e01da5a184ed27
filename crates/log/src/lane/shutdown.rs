//! A graceful stop: the lane hands over its leaderships, and then lets its replicas issue stop tokens.

use std::time::Duration;

use tailfold_consensus::StopConditions;
use tailfold_protocol::MonotonicTime;

use super::Lane;
use crate::{node::NodeError, replica::Replica};

/// The longest wait for other replicas to take over, and for a recently restarted one to catch up.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// Followers keep acknowledging for this long, so that the inputs which leaders have sent to agents commit.
const MIN_HANDOVER_DURATION: Duration = Duration::from_millis(50);
/// A peer that has not recorded a stop token within this time counts as failed.
const PEER_TIMEOUT: Duration = Duration::from_millis(150);
/// The longest wait for one peer to record the tokens, and for the local disk to store them.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Shutdown {
    HandingOver { started_at: MonotonicTime },
    IssuingTokens { started_at: MonotonicTime, will_lose_marks: bool },
}

impl Lane {
    pub(super) fn begin_handover(&mut self, now: MonotonicTime) {
        self.state.info.is_stopping = true;
        self.shutdown.get_or_insert(Shutdown::HandingOver { started_at: now });
    }

    pub(super) fn advance_shutdown(&mut self) -> Result<(), NodeError> {
        let now = self.state.info.now.monotonic;
        match self.shutdown {
            Some(Shutdown::HandingOver { started_at })
                if now >= started_at + HANDOVER_TIMEOUT
                    || now >= started_at + MIN_HANDOVER_DURATION
                        && self.replicas.values().all(|replica| {
                            replica.has_handed_over(&self.state.info, &self.state.peers)
                        }) =>
            {
                self.replicas.values_mut().for_each(Replica::begin_stop);
                let will_lose_marks = self.state.info.node.host.will_lose_marks();
                self.shutdown = Some(Shutdown::IssuingTokens { started_at: now, will_lose_marks });
                return self.advance_shutdown();
            }
            Some(Shutdown::IssuingTokens { started_at, will_lose_marks }) => {
                let conditions = StopConditions {
                    will_lose_mark: will_lose_marks,
                    have_peers_timed_out: now >= started_at + PEER_TIMEOUT,
                };
                let mut is_complete = true;
                for replica in self.replicas.values_mut() {
                    is_complete &= replica.advance_stop(conditions);
                }
                // A mark is deleted before the write of the token that replaces it.
                self.store_marks()?;
                self.is_stopped = is_complete || now >= started_at + TOKEN_TIMEOUT;
            }
            _ => {}
        }
        Ok(())
    }
}
