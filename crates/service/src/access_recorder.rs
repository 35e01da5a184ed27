//! Collects the accesses that wait for no commit, so that a flood of requests causes few entries.

use tailfold_protocol::{
    Error, MonotonicTime, Role,
    access_log::{Access, AccessBatch, AccessTarget, PendingAccesses, SUBMISSION_INTERVAL},
    cluster::ClusterMap,
    version::FormatVersion,
};

use crate::{Context, Session};

/// The accesses that a leader has yet to propose.
#[derive(Default)]
pub struct AccessRecorder {
    pub pending: PendingAccesses,
    next_proposal_at: MonotonicTime,
}

impl AccessRecorder {
    /// Counts a client's request if `error` refuses its token. A gateway reports its callers' refusals.
    pub fn record_refusal(
        &mut self,
        map: &ClusterMap,
        session: &Session,
        error: &Error,
        describe_target: impl FnOnce() -> AccessTarget,
    ) {
        if session.peer.role == Role::Client
            && map.active_version >= FormatVersion::V5
            && matches!(error, Error::Unauthenticated | Error::PermissionDenied(_))
        {
            self.pending
                .add_requests(Access::new_refusal(session.find_author(map), describe_target()), 1);
        }
    }

    /// Returns the pending accesses if they are due, and `can_propose` holds.
    #[inline]
    pub fn take_due_batch(
        &mut self,
        context: &Context<'_>,
        can_propose: bool,
    ) -> Option<AccessBatch> {
        let now = context.now.monotonic;
        if self.get_next_deadline()? > now {
            return None;
        }
        self.next_proposal_at = now + SUBMISSION_INTERVAL;
        // Elections and operators' changes need the WAL's reserve.
        (can_propose && context.consensus.find_exhausted_wal().is_none())
            .then(|| self.pending.take_batch())
    }

    #[inline]
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        (!self.pending.is_empty()).then_some(self.next_proposal_at)
    }
}
