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
};
use xxhash_rust::xxh3::xxh3_128;

use crate::Client;

/// A gateway cannot know that its caller still waits. It orders a change after a conflicting one only
/// within this time, in which no caller gives up and issues its next command.
const MAX_REORDERING_DELAY: Duration = Duration::from_secs(1);

/// What the client knew when a change was requested.
#[derive(Clone)]
pub struct ChangeContext {
    actor: Option<String>,
    random_id: u64,
    map: Arc<ClusterMap>,
    started_at: Instant,
    /// The deployment that the caller has checked. Another latest one refuses the change.
    pub(crate) checked_deployment: Option<DeploymentId>,
}

impl ChangeContext {
    /// Makes the release fail if another deployment of `app_name` has followed its start, or the
    /// deployment `read_id` that it has read from a shard, which can lag behind the metadata group.
    pub fn require_read_deployment(&mut self, app_name: &str, read_id: DeploymentId) {
        self.require_deployment(get_latest_id(&self.map, app_name).min(read_id));
    }

    /// Makes the release fail if another deployment has followed `id`.
    pub fn require_deployment(&mut self, id: DeploymentId) {
        self.checked_deployment = Some(id);
    }

    fn build_conflict_error(&self) -> Error {
        match self.checked_deployment {
            // Clients retry `Unavailable`, and that retry would undo the later deployment.
            Some(id) => Error::InvalidRequest(format!(
                "the release began at deployment {id}, which is no longer the latest one; nothing \
                 was released, so repeat the command if it is still needed"
            )),
            None => build_delay_error(),
        }
    }
}

fn build_delay_error() -> Error {
    Error::Unavailable(
        "the request had no effect, because it was delayed and could have undone a later change of \
         the application; send it again if it is still needed"
            .into(),
    )
}

pub(crate) fn get_latest_id(map: &ClusterMap, app_name: &str) -> DeploymentId {
    let app = map.find_application(app_name);
    app.map(|app| map.applications[app.0 as usize].latest_deployment).unwrap_or_default()
}

impl Client {
    /// Returns a handle for one administrative call. A repetition of that call with the same `key`
    /// succeeds without another effect, for at least the lifetime of idempotency keys.
    pub fn with_idempotency_key(&self, key: &[u8]) -> Self {
        Self { idempotency_key: Some(key.into()), ..self.clone() }
    }

    /// Returns a handle whose release, pause, resumption or skip fails with [`Error::Unavailable`] if
    /// a conflicting one has followed `state`, which the caller of a gateway has read.
    pub fn with_expected_state(&self, state: ExpectedState) -> Self {
        Self { expected_state: Some(state), ..self.clone() }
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

    /// Starts a deployment before its compilation and dry run, for [`Self::finish_release`].
    pub async fn begin_release(&self, actor: Option<String>) -> Result<ChangeContext, Error> {
        let mut context = self.begin_change(actor);
        let map = self.fetch_cluster_map().await?;
        // A delayed read can contain a change that followed the request.
        if self.is_within_retry_window(&context) {
            context.map = map;
        }
        Ok(context)
    }

    fn is_within_retry_window(&self, context: &ChangeContext) -> bool {
        let retry_window = match context.actor {
            Some(_) => MAX_REORDERING_DELAY,
            None => self.retry_policy.timeout,
        };
        context.started_at.elapsed() <= retry_window
    }

    pub(crate) fn allocate_change_id(&self) -> u64 {
        self.shared.next_change_id.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn begin_change(&self, actor: Option<String>) -> ChangeContext {
        ChangeContext {
            actor,
            random_id: self.allocate_change_id(),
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
        // Of the checked deployment and the caller's, the earlier one must be the latest.
        let revision =
            self.expected_state.filter(|_| !matches!(change, Change::CompleteRedrive { .. }));
        let caller_state = revision
            .filter(|state| context.checked_deployment.is_none_or(|id| state.deployment < id));
        let repeated_at = revision.and_then(|state| state.repeated_at);
        loop {
            let expected = ExpectedState::from_map(&map, change).map(|state| {
                let deployment = context.checked_deployment.unwrap_or(state.deployment);
                caller_state.unwrap_or(ExpectedState { deployment, repeated_at, ..state })
            });
            let (actor, copy) = (context.actor.clone(), Box::new(change.clone()));
            let request = MetadataRequest::Change { change_id, actor, change: copy, expected };
            map = match self.request_metadata(request).await? {
                MetadataResponse::ClusterMap(current) => current,
                response => return expect_variant!(response, MetadataResponse::Changed),
            };
            let is_only_repeated = expected.zip(ExpectedState::from_map(&map, change)).is_some_and(
                |(expected, actual)| {
                    expected.deployment == actual.deployment
                        && expected.lacks_repetition(&map, change)
                },
            );
            if caller_state.is_some() || is_only_repeated {
                return Err(build_delay_error());
            }
            if context.checked_deployment.is_some() || !self.is_within_retry_window(context) {
                return Err(context.build_conflict_error());
            }
        }
    }

    /// See [`MetadataResponse::ChangeResult`].
    pub(crate) async fn fetch_change_result(
        &self,
        context: &ChangeContext,
        change: &Change,
    ) -> Result<Option<ChangeResult>, Error> {
        let change_id = self.compute_change_id(context, change);
        let response =
            self.request_metadata(MetadataRequest::GetChangeResult { change_id }).await?;
        expect_variant!(response, MetadataResponse::ChangeResult)
    }

    /// The hash omits what each attempt derives again from the cluster's state.
    pub(crate) fn compute_change_id(&self, context: &ChangeContext, change: &Change) -> u128 {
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
