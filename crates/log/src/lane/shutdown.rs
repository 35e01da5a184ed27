//! A graceful stop: the lane hands over its leaderships, and then lets its replicas issue stop tokens.

use std::time::Duration;

use tailfold_consensus::StopConditions;
use tailfold_health::PeerView;
use tailfold_protocol::{MonotonicTime, NodeId};

use super::Lane;
use crate::{node::NodeError, replica::Replica};

/// The longest wait for other replicas to take over.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest wait for a recently restarted node to catch up, because commits would otherwise wait for it.
/// With [`TOKEN_TIMEOUT`], it fits the event loop's timeout of a graceful stop.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(3500);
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

    fn select_handover_timeout(&self) -> Duration {
        let (peers, own_node) = (&self.state.peers, self.state.info.get_node_id());
        let is_catching_up = |node: &NodeId| {
            let health = peers.get_health(*node).filter(|_| !peers.is_silent(*node));
            *node != own_node
                && health.is_some_and(|health| health.is_catching_up && !health.is_stopping)
        };
        match peers.list_placed_nodes().iter().any(is_catching_up) {
            true => CATCH_UP_TIMEOUT,
            false => HANDOVER_TIMEOUT,
        }
    }

    pub(super) fn advance_shutdown(&mut self) -> Result<(), NodeError> {
        let now = self.state.info.now.monotonic;
        match self.shutdown {
            Some(Shutdown::HandingOver { started_at })
                if now >= started_at + self.select_handover_timeout()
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
