//! The verdict on progress: work that has waited for longer than [`MAX_WAIT`] is a problem, whatever
//! its cause.

use std::collections::BTreeMap;

use serde::Serialize;
use tailfold_client::ClusterStatus;
use tailfold_protocol::{
    GroupId,
    shard::{ShardStatus, WorkloadInfo},
    throttle::ThrottledResource,
    wait::{Blocker, InputWait, MAX_WAIT, Wait, WaitKind},
};
use utoipa::ToSchema;

use super::{ApplicationReport, Problem, diagnosis::START_AGENT_ACTION, load::diagnose_cost};

/// An application's longest wait of one kind.
#[derive(Debug, Serialize, ToSchema)]
pub struct WaitReport {
    pub app: String,
    /// `input`, `timer`, `message` or `batch`.
    #[schema(value_type = String)]
    pub kind: WaitKind,
    /// The key of the workload that has the input or the timer, or that receives the message. For a
    /// batch, the node that sends it.
    pub subject: String,
    pub wait_ms: u64,
    /// Whether the nodes cause the wait, and not the application's own backlog.
    pub is_caused_by_nodes: bool,
    #[serde(skip)]
    pub(super) problem: Option<Problem>,
}

/// Returns the longest wait for each application, kind and value of `is_caused_by_nodes`.
pub(super) fn describe_waits(status: &ClusterStatus) -> Vec<WaitReport> {
    let map = &status.cluster_map;
    let mut longest_waits = BTreeMap::<_, (GroupId, Wait)>::new();
    for (shard, answer) in map.list_shards().zip(&status.shards) {
        let Ok(answer) = answer else { continue };
        for mut wait in answer.waits.clone().unwrap_or_else(|| infer_waits(answer)) {
            let is_over_budget = answer.throttles.iter().any(|throttle| {
                throttle.app == Some(wait.app) && throttle.resource == ThrottledResource::Compute
            });
            if wait.blocker == Blocker::Agents && is_over_budget {
                wait.blocker = Blocker::Backlog;
            }
            let is_caused_by_nodes = matches!(wait.blocker, Blocker::Agents | Blocker::Storage);
            let key = (wait.app, wait.kind, is_caused_by_nodes);
            if longest_waits.get(&key).is_none_or(|(_, other)| other.duration < wait.duration) {
                longest_waits.insert(key, (shard, wait));
            }
        }
    }
    let reports =
        longest_waits.into_iter().map(|((app, kind, is_caused_by_nodes), (shard, wait))| {
            let app = map.applications.get(app.0 as usize).map_or("", |app| &app.name);
            let mut lagging =
                status.shards[shard.0 as usize].iter().flat_map(|answer| &answer.lagging_workloads);
            let info = lagging.find(|info| (info.app, &info.key) == (wait.app, &wait.subject));
            WaitReport {
                app: app.to_owned(),
                kind,
                wait_ms: wait.duration.as_millis().try_into().unwrap_or(u64::MAX),
                is_caused_by_nodes,
                problem: diagnose_wait(app, shard, &wait, info),
                subject: wait.subject,
            }
        });
    reports.collect()
}

/// Returns the problems of the waits whose `is_caused_by_nodes` has the given value.
pub(super) fn list_wait_problems(
    waits: &[WaitReport],
    applications: &[ApplicationReport],
    is_caused_by_nodes: bool,
) -> Vec<Problem> {
    // The problem of an undelivered message also names its sender and counts the later ones.
    let is_undelivered = |wait: &WaitReport| {
        let health =
            applications.iter().filter(|app| app.name == wait.app).flat_map(|app| &app.health);
        wait.kind == WaitKind::Message
            && health.flat_map(|health| &health.undelivered_messages).next().is_some()
    };
    (waits.iter())
        .filter(|wait| wait.is_caused_by_nodes == is_caused_by_nodes && !is_undelivered(wait))
        .filter_map(|wait| wait.problem.clone())
        .collect()
}

/// A leader of release 0.2 reports only stalled workloads and undelivered messages.
fn infer_waits(shard: &ShardStatus) -> Vec<Wait> {
    let infer_wait = |info: &WorkloadInfo| {
        let application = shard.applications.get(info.app.0 as usize);
        let has_undelivered = application.is_some_and(|app| !app.effects.undelivered.is_empty());
        Some(Wait {
            app: info.app,
            kind: WaitKind::Input,
            subject: info.key.clone(),
            duration: find_input_wait(info)?.duration,
            blocker: if has_undelivered { Blocker::Outbox } else { Blocker::Agents },
        })
    };
    shard.lagging_workloads.iter().filter_map(infer_wait).collect()
}

/// Returns `None` for a workload that is paused or up to date.
pub(super) fn find_input_wait(info: &WorkloadInfo) -> Option<InputWait> {
    let is_waiting = info.input_tail > info.position.next_input_offset && info.pause.is_none();
    is_waiting.then(|| {
        info.wait.clone().unwrap_or_else(|| {
            let stall = info.shard_time.duration_since(info.last_progress_at);
            InputWait { duration: stall, stall, blocker: Blocker::Owner(info.owner) }
        })
    })
}

/// `info` describes the wait's subject, if that is known.
pub(super) fn diagnose_wait(
    app: &str,
    shard: GroupId,
    wait: &Wait,
    info: Option<&WorkloadInfo>,
) -> Option<Problem> {
    let Wait { kind, subject, duration, blocker, .. } = wait;
    if *duration <= MAX_WAIT {
        return None;
    }
    if (*kind, blocker) == (WaitKind::Input, &Blocker::Backlog)
        && let Some(problem) = info.and_then(|info| diagnose_cost(app, info))
    {
        return Some(problem);
    }
    let work = match kind {
        WaitKind::Input => format!("An input of {app} {subject:?}"),
        WaitKind::Timer => format!("A due timer of {app} {subject:?}"),
        WaitKind::Message => format!("A message from {app} to {subject:?}"),
        WaitKind::Batch => format!("A batch for {app} from {subject}"),
    };
    let (reason, action) = match blocker {
        Blocker::Backlog => (
            " behind the application's earlier work".to_owned(),
            "Wait if the backlog shrinks. Otherwise add agents, or reduce the application's load."
                .to_owned(),
        ),
        Blocker::Outbox => (
            format!(
                " for the delivery of the application's messages, which fill the outbox of shard {shard}"
            ),
            "Remove the cause for which `tailfold status` says that they are undelivered."
                .to_owned(),
        ),
        Blocker::Receiver => (
            " for the receivers of the application's messages, which are behind".to_owned(),
            "Wait if their backlog shrinks. Otherwise add agents, or pause the receiving application."
                .to_owned(),
        ),
        Blocker::TimerMemory => (
            " for memory, because the application's timers fill its share".to_owned(),
            format!("Deploy {app} again, so that only agents hold its new timers, or raise the budget."),
        ),
        Blocker::Owner(Some(owner)) => (
            format!(" for its owner {owner}, which has committed no step of the workload"),
            format!(
                "Read the log of {owner}. It may be overloaded, or restoring the workload. \
                 Restarting it is safe, and so is adding agents."
            ),
        ),
        Blocker::Owner(None) => (" for an owner".to_owned(), START_AGENT_ACTION.to_owned()),
        Blocker::Agents => (
            format!(" for the agents, which commit no step of the application in shard {shard}"),
            "Start an agent if none runs, or read the agents' logs. Restarting them is safe."
                .to_owned(),
        ),
        Blocker::Storage => (
            format!(" for disk space in shard {shard}"),
            "Follow \"Full disk\" in docs/operations.md.".to_owned(),
        ),
        Blocker::Failure(error) => (
            format!(", and its last attempt failed: {error}"),
            "Remove the cause of that error. It is retried meanwhile.".to_owned(),
        ),
    };
    Some(Problem::new(format!("{work} has waited for {} s{reason}.", duration.as_secs()), action))
}
