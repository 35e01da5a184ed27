//! The pause in which a restored cluster starts. docs/internals/backup.md has the rules.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{AppId, DeploymentId, Timestamp, cluster::ClusterMap};

/// In both phases, each saved input precedes the timers that became due after the restored time,
/// those timers do not fire, and no idempotency key expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestorePhase {
    /// No step commits and no timer fires, so that producers can resend in any order.
    Paused,
    /// Workloads fold their inputs, the timers up to the restored time and the resulting messages.
    Draining,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePause {
    pub restored_time: Timestamp,
    pub phase: RestorePhase,
}

/// How a restored cluster runs the phase [`RestorePhase::Draining`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainPolicy {
    /// Whether nothing is resent. Every append is then new, and waits to follow the overdue timers.
    pub delays_appends: bool,
    /// Applications that can neither set a timer nor send, even indirectly, to one that can. The drain
    /// ignores them. Each has its latest deployment at the restored time.
    pub exempt_deployments: BTreeMap<AppId, DeploymentId>,
    /// The same for all such applications, also those that the drain awaits. The others accept only
    /// inputs with an idempotency key during the pause. `None` in a restore by an earlier release.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub timer_free_deployments: Option<BTreeMap<AppId, DeploymentId>>,
}

impl ClusterMap {
    /// Returns the applications that the drain ignores. A later deployment of one can connect the
    /// others to a timer too.
    pub fn list_drain_exempt_apps(&self) -> BTreeSet<AppId> {
        self.list_unchanged_apps(&self.drain_policy.exempt_deployments)
    }

    /// Returns whether, during the pause, `app` refuses an input that cannot be a resent one.
    pub fn accepts_only_resends(&self, app: AppId) -> bool {
        let deployments = self.drain_policy.timer_free_deployments.as_ref();
        deployments.is_some_and(|deployments| !self.list_unchanged_apps(deployments).contains(&app))
    }

    /// Returns no application unless all of them still have these `deployments`.
    fn list_unchanged_apps(&self, deployments: &BTreeMap<AppId, DeploymentId>) -> BTreeSet<AppId> {
        let is_current = deployments.iter().all(|(app, deployment)| {
            let application = self.applications.get(app.0 as usize);
            application.is_some_and(|application| application.latest_deployment == *deployment)
        });
        deployments.keys().copied().filter(|_| is_current).collect()
    }
}

/// A shard's part in the decision to end the phase [`RestorePhase::Draining`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreStatus {
    pub pause: RestorePause,
    /// Whether the shard is draining and has no input, message or timer that can make progress.
    pub is_idle: bool,
    /// The applications that are known to have such work.
    pub busy_apps: BTreeSet<AppId>,
    /// Each application's steps with messages and inputs of running workloads, during the drain.
    pub activity_counts: BTreeMap<AppId, u64>,
}

impl RestoreStatus {
    /// Returns the applications that have had work since the shard's `earlier` status.
    pub fn list_active_apps<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = AppId> + 'a {
        let counts = self.activity_counts.iter();
        let changed = counts.filter(|(app, count)| earlier.activity_counts.get(app) != Some(count));
        changed.map(|(app, _)| app).chain(&earlier.busy_apps).chain(&self.busy_apps).copied()
    }
}
