//! Sends a change to the metadata group so that it takes effect once, and undoes no later one.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use tailfold_protocol::{
    DeploymentId, Error,
    cluster::ClusterMap,
    codec::encode_stored,
    metadata::{Change, ChangeResult, ExpectedState, MetadataRequest, MetadataResponse},
    pause::{Directive, DirectiveAction},
    version::FormatVersion,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::Client;

/// A gateway cannot know that its caller still waits. It orders a change after a conflicting one only
/// within this time, in which no caller gives up and issues its next command.
const MAX_REORDERING_DELAY: Duration = Duration::from_secs(1);

/// What the client knew when a change was requested.
pub(crate) struct ChangeContext {
    actor: Option<String>,
    random_id: u64,
    map: Arc<ClusterMap>,
    started_at: Instant,
    /// The deployment that the caller has checked. Another latest one refuses the change.
    pub checked_deployment: Option<DeploymentId>,
}

impl Client {
    /// Returns a handle for one administrative call. A repetition of that call with the same `key`
    /// succeeds without another effect, for at least the lifetime of idempotency keys.
    pub fn with_idempotency_key(&self, key: &[u8]) -> Self {
        Self { idempotency_key: Some(key.into()), ..self.clone() }
    }

    /// Applies `change` once and returns the map after it. `actor` is the name of the token that a
    /// gateway acts for; other callers pass `None`.
    pub async fn apply_change(
        &self,
        change: Change,
        actor: Option<String>,
    ) -> Result<Arc<ClusterMap>, Error> {
        self.send_change(&self.begin_change(actor), &change).await
    }

    pub(crate) fn begin_change(&self, actor: Option<String>) -> ChangeContext {
        ChangeContext {
            actor,
            random_id: self.shared.next_change_id.fetch_add(1, Ordering::Relaxed),
            map: self.get_cluster_map(),
            started_at: Instant::now(),
            checked_deployment: None,
        }
    }

    pub(crate) async fn send_change(
        &self,
        context: &ChangeContext,
        change: &Change,
    ) -> Result<Arc<ClusterMap>, Error> {
        let (change_id, mut map) = (self.compute_change_id(context, change), context.map.clone());
        let retry_window = match context.actor {
            Some(_) => MAX_REORDERING_DELAY,
            None => self.retry_policy.timeout,
        };
        loop {
            let expected = ExpectedState::from_map(&map, change)
                .filter(|_| map.active_version >= FormatVersion::V4)
                .map(|state| ExpectedState {
                    deployment: context.checked_deployment.unwrap_or(state.deployment),
                    ..state
                });
            let (actor, copy) = (context.actor.clone(), Box::new(change.clone()));
            let request = MetadataRequest::Change { change_id, actor, change: copy, expected };
            map = match self.request_metadata(request).await? {
                MetadataResponse::ClusterMap(current) => current,
                response => return expect_variant!(response, MetadataResponse::Changed),
            };
            if let Some(id) = context.checked_deployment {
                return Err(build_replacement_error(id));
            } else if context.started_at.elapsed() > retry_window {
                return Err(Error::Unavailable(
                    "the request had no effect, because it was delayed and could have undone a \
                     later change of the application; send it again if it is still needed"
                        .into(),
                ));
            }
        }
    }

    /// See [`MetadataResponse::ChangeResult`].
    pub(crate) async fn fetch_change_result(
        &self,
        context: &ChangeContext,
        change: &Change,
    ) -> Result<Option<ChangeResult>, Error> {
        if self.get_cluster_map().active_version < FormatVersion::V4 {
            return Ok(None);
        }
        let change_id = self.compute_change_id(context, change);
        let response =
            self.request_metadata(MetadataRequest::GetChangeResult { change_id }).await?;
        expect_variant!(response, MetadataResponse::ChangeResult)
    }

    /// The hash omits what each attempt derives again from the cluster's state.
    fn compute_change_id(&self, context: &ChangeContext, change: &Change) -> u128 {
        let Some(key) = self.idempotency_key.as_deref() else { return context.random_id.into() };
        let mut change = change.clone();
        match &mut change {
            Change::Deploy { module, limits, .. } => (*module, *limits) = Default::default(),
            Change::CompleteRedrive { summary, .. } => *summary = Default::default(),
            Change::Promote { allows_state_change, .. } => *allows_state_change = false,
            Change::IssueDirective {
                directive: Directive { action: action @ DirectiveAction::SkipInput { .. }, .. },
                ..
            } => {
                *action = DirectiveAction::SkipInput {
                    expected_offset: None,
                    expected_timer_index: None,
                };
            }
            _ => {}
        }
        xxh3_128(&encode_stored(&(key, &context.actor, change)))
    }
}

pub(crate) fn build_replacement_error(checked_id: DeploymentId) -> Error {
    Error::InvalidRequest(format!(
        "deployment {checked_id} was checked, but is no longer the latest one; nothing was promoted"
    ))
}
