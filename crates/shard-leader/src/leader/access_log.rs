//! Adds to a shard's part of the access log, and reads it.

use tailfold_protocol::{
    Error, Role, Timestamp,
    access::{Action, Scope},
    access_log::{Access, AccessBatch, AccessRequest, AccessTarget},
    cluster::ClusterMap,
    message::Response,
    version::FormatVersion,
};
use tailfold_service::{Context, Requester, Session};
use tailfold_shard_state::{Command, ShardState};

use super::Leader;

/// A request that waits for a commit.
pub(crate) struct AccessWaiter {
    pub requester: Requester,
    /// Present for a read.
    from: Option<Timestamp>,
}

impl AccessWaiter {
    pub fn send_response(self, context: &mut Context<'_>, state: &ShardState) {
        let read_page = |from: Timestamp| state.access_log.read_page(from.max(state.horizon_start));
        let response = self.from.map(read_page).map_or(Response::Done, Response::AccessLog);
        self.requester.send_result(context, Ok(response));
    }
}

fn describe_target(request: &AccessRequest) -> AccessTarget {
    match request {
        AccessRequest::Record(batch) if let [(Access { target, .. }, _)] = &batch[..] => {
            AccessTarget::new(&target.operation, target.app.as_deref(), target.key.as_deref())
        }
        _ => AccessTarget::new("access-log", None, None),
    }
}

fn authorize_request(
    map: &ClusterMap,
    time: Timestamp,
    session: &Session,
    request: &AccessRequest,
) -> Result<(), Error> {
    let grant = session.find_valid_grant(map, time)?;
    let AccessRequest::Record(batch) = request else {
        return session.authorize_action(map, Action::ReadAccessLog, Scope::Cluster);
    };
    match (grant, &batch[..]) {
        (None, _) if session.peer.role == Role::Gateway => Ok(()),
        (Some(grant), [(Access { target: AccessTarget { app: Some(app), key, .. }, .. }, _)]) => {
            let key_prefix = key.as_ref().unwrap_or(&grant.key_prefix);
            grant.authorize_action(Action::Audit, Scope::Workloads { app, key_prefix })
        }
        _ => Err(Error::PermissionDenied("only a gateway reports the accesses of others".into())),
    }
}

impl Leader {
    pub(super) fn accept_access_request(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        (session, requester): (Session, Requester),
        request: AccessRequest,
    ) -> Result<(), Error> {
        let map = context.cluster_map;
        authorize_request(map, state.time, &session, &request).inspect_err(|error| {
            self.accesses.record_refusal(map, &session, error, || describe_target(&request))
        })?;
        state.active_version.require(FormatVersion::V5, "the access log")?;
        let (from, batch) = match request {
            // The commit is the read's barrier, and also moves the horizon.
            AccessRequest::Read { from } => {
                let has_space = context.consensus.find_exhausted_wal().is_none();
                (Some(from), has_space.then(|| self.accesses.pending.take_batch()))
            }
            AccessRequest::Record(batch) if session.peer.role == Role::Gateway => {
                (None, self.count_accesses(context, state, batch))
            }
            AccessRequest::Record(_) => {
                let access = Access::new_read(session.find_author(map), describe_target(&request));
                (None, self.count_accesses(context, state, vec![(access, 1)]))
            }
        };
        let waiter = AccessWaiter { requester, from };
        match batch {
            Some(batch) => {
                self.proposals.push_command(Command::RecordAccesses(batch));
                self.proposals.push_access_barrier(waiter);
            }
            None => waiter.send_response(context, state),
        }
        Ok(())
    }

    /// Returns `batch` if it must commit before its request is answered, and otherwise counts it for a
    /// later entry. Reads continue while the WAL is exhausted.
    #[inline]
    pub(super) fn count_accesses(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        batch: AccessBatch,
    ) -> Option<AccessBatch> {
        if batch.is_empty() || state.active_version < FormatVersion::V5 {
            return None;
        }
        let time =
            context.consensus.get_majority_time(context.now).unwrap_or_default().max(state.time);
        if context.consensus.find_exhausted_wal().is_none()
            && batch.iter().any(|(access, _)| !state.access_log.has_entry(access, time))
        {
            return Some(batch);
        }
        for (access, request_count) in batch {
            self.accesses.pending.add_requests(access, request_count);
        }
        None
    }
}
