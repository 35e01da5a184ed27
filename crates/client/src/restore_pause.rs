//! Ends the pause in which a restored cluster starts.
//!
//! The drain is complete if every shard is idle in two consecutive rounds of linearizable reads, with
//! equal activity counts. No message was then in flight between the rounds, and none was sent later.
//! The test keeps no state, so any number of clients can run it, and any of them can crash.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use tailfold_protocol::{
    AppId, Error,
    cluster::ClusterMap,
    metadata::Change,
    restore_pause::{RestorePause, RestorePhase, RestoreStatus},
    shard::{ShardRequest, ShardResponse},
};

use crate::Client;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What an operator can do about a drain that does not end.
pub const DRAIN_REMEDY: &str = "Nothing is lost. Stop the producers that keep appending, and run \
    `tailfold resume --all` to wait for the rest. If an application's messages never stop, run \
    `tailfold pause APP` before that command, and `tailfold resume APP` after it.";

/// The result of [`Client::advance_restore_pause`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreProgress {
    /// The drain has not started.
    Paused,
    /// With the names of the applications that are known to have pending inputs or messages.
    Draining(Vec<String>),
    /// The cluster map has no restore pause.
    Ended,
}

/// Returns a sentence that says what the drain waits for.
pub fn describe_drain(app_names: &[String]) -> String {
    let subject = match app_names {
        [] => "its applications".to_owned(),
        names => names.join(", "),
    };
    format!(
        "The restored cluster holds its timers until the inputs and messages of {subject} are \
         processed."
    )
}

/// Returns the names of `apps` that `map` has.
pub fn list_app_names(map: &ClusterMap, apps: impl IntoIterator<Item = AppId>) -> Vec<String> {
    let applications = BTreeSet::from_iter(apps)
        .into_iter()
        .filter_map(|app| map.applications.get(app.0 as usize));
    applications.map(|application| application.name.clone()).collect()
}

impl Client {
    /// Ends the pause in which a restored cluster starts, and no other pause. The cluster first
    /// processes its pending inputs and their messages, and then fires its overdue timers. Returns
    /// once every shard can fire them, with whether the cluster had that pause before the call.
    ///
    /// Fails with [`Error::OutcomeUnknown`] if work is pending at the client's timeout. A gateway
    /// or another call then ends the pause later.
    pub async fn resume_cluster(&self, actor: Option<String>) -> Result<bool, Error> {
        let deadline = Instant::now() + self.retry_policy.timeout;
        let map = self.fetch_cluster_map().await?;
        if map.restore_pause.is_some() {
            self.apply_change(Change::StartRestoreDrain, actor.clone()).await?;
            let mut app_names = Vec::new();
            while let RestoreProgress::Draining(names) =
                self.advance_restore_pause(actor.clone()).await?
            {
                if !names.is_empty() {
                    app_names = names;
                }
                if Instant::now() >= deadline {
                    let cause = describe_drain(&app_names);
                    return Err(Error::OutcomeUnknown(format!("{cause} {DRAIN_REMEDY}")));
                }
                futures_timer::Delay::new(POLL_INTERVAL).await;
            }
        }
        let find_resumption = |response| {
            let status = expect_variant!(response, ShardResponse::Status)?;
            Ok(status.restore_pause.is_none().then_some(()))
        };
        let shards = map.list_shards().collect();
        self.wait_for_shards("the request", shards, ShardRequest::GetStatus, find_resumption)
            .await?;
        Ok(map.restore_pause.is_some())
    }

    /// Ends a restored cluster's pause if its drain is complete. Does not start the drain or wait.
    pub async fn advance_restore_pause(
        &self,
        actor: Option<String>,
    ) -> Result<RestoreProgress, Error> {
        let map = self.fetch_cluster_map().await?;
        match map.restore_pause {
            None => return Ok(RestoreProgress::Ended),
            Some(RestorePause { phase: RestorePhase::Paused, .. }) => {
                return Ok(RestoreProgress::Paused);
            }
            Some(RestorePause { phase: RestorePhase::Draining, .. }) => {}
        }
        let first_round = self.fetch_restore_statuses(&map).await?;
        let second_round = self.fetch_restore_statuses(&map).await?;
        let (mut is_idle, mut active_apps) = (true, Vec::new());
        for statuses in first_round.iter().zip(&second_round) {
            // A shard ends its pause only after the cluster map has.
            let (Some(first), Some(second)) = statuses else { return Ok(RestoreProgress::Ended) };
            is_idle &= first.is_idle && second.is_idle;
            active_apps.extend(second.list_active_apps(first));
        }
        if !is_idle || !active_apps.is_empty() {
            return Ok(RestoreProgress::Draining(list_app_names(&map, active_apps)));
        }
        self.apply_change(Change::EndRestorePause, actor).await?;
        Ok(RestoreProgress::Ended)
    }

    async fn fetch_restore_statuses(
        &self,
        map: &ClusterMap,
    ) -> Result<Vec<Option<RestoreStatus>>, Error> {
        let fetch_status = async |shard| {
            let response = self.request_shard(shard, ShardRequest::GetStatus).await?;
            Ok(expect_variant!(response, ShardResponse::Status)?.restore_pause)
        };
        try_join_all(map.list_shards().map(fetch_status)).await
    }
}
