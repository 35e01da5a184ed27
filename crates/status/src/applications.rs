//! Reports each application's pauses, faults and failed migrations.

use std::collections::BTreeMap;

use serde::Serialize;
use tailfold_client::{ClusterStatus, DRAIN_REMEDY, describe_drain, list_app_names};
use tailfold_protocol::{
    cluster::ClusterMap,
    fault::FaultKind,
    pause::{ApplicationStatus, Pause, PauseCause},
    relay::UndeliveredMessage,
    restore_pause::RestorePhase,
    shard::WorkloadInfo,
};
use utoipa::ToSchema;

use super::Problem;

const RESUME_ACTION: &str = "Have producers resend the lost period with their idempotency keys, and \
                             then run `tailfold resume --all`.";

/// An application and its latest deployment.
#[derive(Debug, Serialize, ToSchema)]
pub struct ApplicationReport {
    pub name: String,
    /// The latest deployment.
    pub deployment: u32,
    /// Changes with each release, pause, resumption and skip. The header `Expected-Revision` takes it.
    pub revision: String,
    /// Present if the application is deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deleted_at: Option<String>,
    /// Present in a cluster report.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub health: Option<ApplicationHealth>,
}

/// Sums over the shards that answered.
#[derive(Debug, Serialize, ToSchema)]
pub struct ApplicationHealth {
    /// Whether an operator paused the application as a whole.
    pub is_paused: bool,
    /// While `is_paused`, omits the workloads that have been idle since.
    pub paused_workload_count: u64,
    /// The inputs that wait in paused workloads.
    pub paused_input_count: u64,
    /// The guests' deliberate rejections.
    pub rejection_count: u64,
    /// All faults so far, by kind: `limit`, `trap`, `panic`, `skip`, `timer`, `message` and `redrive`.
    pub fault_counts: BTreeMap<&'static str, u64>,
    /// The faults that are neither redriven nor dismissed.
    pub open_fault_count: u64,
    pub redriven_input_count: u64,
    /// The workloads that run an earlier module because their migration failed.
    pub unmigrated_workload_count: u64,
    /// Whether it runs under the rules of an earlier release, until its next deployment.
    pub has_old_rules: bool,
    pub pending_timer_count: u64,
    /// The messages that the application has sent and whose receipt has not committed.
    pub pending_message_count: u64,
    /// For each receiving application, the oldest message that is refused or overdue.
    pub undelivered_messages: Vec<UndeliveredReport>,
    /// Present if the application began with an import.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub import: Option<crate::ImportReport>,
}

impl From<ApplicationStatus> for ApplicationHealth {
    fn from(status: ApplicationStatus) -> Self {
        let count_faults =
            |kind: &FaultKind| (kind.as_str(), status.fault_counts.get(kind).copied().unwrap_or(0));
        Self {
            is_paused: status.is_paused,
            paused_workload_count: status.paused_workload_count,
            paused_input_count: status.paused_input_count,
            rejection_count: status.rejection_count,
            fault_counts: FaultKind::ALL.iter().map(count_faults).collect(),
            open_fault_count: status.open_fault_count,
            redriven_input_count: status.redriven_input_count,
            unmigrated_workload_count: status.unmigrated_workload_count,
            has_old_rules: status.has_old_rules,
            import: status.import.map(Into::into),
            pending_timer_count: status.effects.pending_timer_count,
            pending_message_count: status.effects.pending_message_count,
            undelivered_messages: status.effects.undelivered.into_iter().map(Into::into).collect(),
        }
    }
}

/// A message that waits in its sender's shard.
#[derive(Debug, Serialize, ToSchema)]
pub struct UndeliveredReport {
    pub sender_key: String,
    /// The offset of the sender's input.
    pub sent_by: u64,
    pub sent_at: String,
    pub receiver_app: String,
    pub receiver_key: String,
    pub reason: String,
    /// This message and those that wait behind it.
    pub waiting_count: u64,
}

impl From<UndeliveredMessage> for UndeliveredReport {
    fn from(message: UndeliveredMessage) -> Self {
        let UndeliveredMessage {
            sender_key,
            receiver_app,
            receiver_key,
            reason,
            waiting_count,
            ..
        } = message;
        let (sent_by, sent_at) = (message.sent_by.0, message.sent_at.to_string());
        Self { sender_key, sent_by, sent_at, receiver_app, receiver_key, reason, waiting_count }
    }
}

/// Why a workload processes no input from `offset` on.
#[derive(Debug, Serialize, ToSchema)]
pub struct PauseReport {
    pub offset: u64,
    /// `operator`, `restore`, `limit`, `trap`, `panic`, `table`, `migration`, `state_change`, `module`, `message_loop` or `wrong_state`.
    pub cause: &'static str,
    pub reason: String,
    pub paused_at: String,
}

impl From<&Pause> for PauseReport {
    fn from(pause: &Pause) -> Self {
        let (cause, reason) = (pause.cause.get_name(), pause.cause.to_string());
        Self { offset: pause.offset.0, cause, reason, paused_at: pause.paused_at.to_string() }
    }
}

pub fn list_application_reports(map: &ClusterMap) -> Vec<ApplicationReport> {
    let applications = map.applications.iter();
    applications
        .map(|app| ApplicationReport {
            name: app.name.clone(),
            deployment: app.latest_deployment.0,
            revision: format!(
                "{}.{}{}",
                app.latest_deployment.0,
                app.latest_directive.0,
                app.repeated_at.map(|time| format!(".{}", time.0)).unwrap_or_default()
            ),
            health: None,
            deleted_at: app.deleted_at.map(|time| time.to_string()),
        })
        .collect()
}

pub(super) fn describe_applications(status: &ClusterStatus) -> Vec<ApplicationReport> {
    let mut reports = list_application_reports(&status.cluster_map);
    for (index, report) in reports.iter_mut().enumerate() {
        let mut total = ApplicationStatus::default();
        let parts =
            status.shards.iter().flatten().filter_map(|shard| shard.applications.get(index));
        parts.for_each(|part| total.add_shard(part));
        report.health = Some(total.into());
    }
    reports
}

pub(super) fn diagnose_application(report: &ApplicationReport) -> Vec<Problem> {
    let ApplicationReport { name, health: Some(health), .. } = report else { return Vec::new() };
    let mut problems = Vec::new();
    let ApplicationHealth { paused_workload_count, paused_input_count, .. } = health;
    if health.is_paused {
        problems.push(Problem::new(
            format!("An operator paused {name}, and {paused_input_count} inputs wait."),
            format!("Run `tailfold resume {name}`."),
        ));
    } else if *paused_workload_count > 0 {
        problems.push(Problem::new(
            format!("{name} has {paused_workload_count} paused workloads, in which {paused_input_count} inputs wait."),
            format!("Run `tailfold status {name} KEY` for the cause and the remedy."),
        ));
    }
    problems.extend(diagnose_faults(name, health.open_fault_count));
    for message in &health.undelivered_messages {
        let UndeliveredReport { sender_key, sent_by, receiver_app, reason, waiting_count, .. } =
            message;
        problems.push(Problem::new(
format!("{waiting_count} messages from {name} to {receiver_app} are undelivered: {reason}."),
format!("They are kept and retried. `tailfold explain {name} {sender_key:?} --from {sent_by}` shows the oldest."),
));
    }
    if health.unmigrated_workload_count > 0 {
        problems.push(Problem::new(
            format!("The migration of {} workloads of {name} failed, so they run an older module.", health.unmigrated_workload_count),
            format!("Run `tailfold status {name}` for the reasons. Deploy a fix, or run `tailfold rollback {name}`."),
        ));
    }
    problems
}

pub(super) fn diagnose_old_rules(report: &ApplicationReport) -> Option<Problem> {
    let name = &report.name;
    report.health.as_ref()?.has_old_rules.then(|| {
        Problem::new(
            format!(
                "{name} runs under the rules of an earlier release, so it lacks the later \
                 fixes of timers, faults and migrations."
            ),
            format!(
                "Deploy it again, with the same module or another: `tailfold deploy {name} MODULE`."
            ),
        )
    })
}

pub(super) fn diagnose_faults(app_name: &str, open_count: u64) -> Option<Problem> {
    (open_count > 0).then(|| {
        Problem::new(
            format!(
                "{open_count} inputs of {app_name} were rejected by a fault, or are \
                 rejected messages or redrives."
            ),
            format!(
                "List them with `tailfold rejections {app_name}`. After a fix, run `tailfold \
                 redrive {app_name}`; to give them up, pass --dismiss to the first command."
            ),
        )
    })
}

/// Returns `text` as one argument of a POSIX shell.
fn quote_argument(text: &str) -> String {
    let is_plain = |character: char| character.is_alphanumeric() || "-_./:@".contains(character);
    match text.chars().all(is_plain) {
        true => text.to_owned(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}

pub(super) fn diagnose_pause(app: &str, info: &WorkloadInfo) -> Option<Problem> {
    let Pause { offset, cause, .. } = info.pause.as_ref()?;
    let key = quote_argument(&info.key);
    let action = match cause {
        PauseCause::Restore => RESUME_ACTION.into(),
        PauseCause::Operator => format!("Run `tailfold resume {app} {key}`."),
        PauseCause::WrongState => format!(
            "This is a defect of Tailfold: please report it. `tailfold verify {app} {key}` shows whether \
             an output is wrong. If none is, run `tailfold resume {app} {key}`."
        ),
        PauseCause::MessageLoop => format!(
            "Deploy a module that ends the loop, which then processes the waiting messages. If the \
             messages end by themselves, run `tailfold resume {app}`."
        ),
        PauseCause::Fault { .. } if let Some(table) = cause.find_unknown_table() => format!(
            "Publish the table with `tailfold table publish {app} {} FILE` and run `tailfold resume \
             {app} {key}`, or deploy a module that does not read it.",
            quote_argument(table)
        ),
        PauseCause::Fault { timer_id, .. } => {
            let subject = if timer_id.is_some() { "timer" } else { "input" };
            format!(
                "Deploy a fix or higher limits, which resumes at that {subject}. To reject the \
                 {subject} instead, run `tailfold resume {app} {key} --skip-input`."
            )
        }
        PauseCause::Migration { .. } => {
            format!(
                "Deploy a module that can import this state. `--canary-key {key}` limits it to this workload."
            )
        }
        PauseCause::Module { .. } => {
            format!("Deploy a valid module, or run `tailfold rollback {app}`.")
        }
        PauseCause::StateChange { .. } => format!(
            "To keep the state, deploy a module that imports all of it, such as the one that the \
             workload runs, with `--canary-key {key}`. To accept the change, repeat the `deploy` or \
             the `rollback` with `--allow-change PATH`, or with `--allow-state-change` for any change. \
             `deploy --dry-run` prints the paths."
        ),
    };
    Some(Problem::new(format!("The workload is paused at input offset {offset}: {cause}."), action))
}

pub(super) fn diagnose_restore_pause(status: &ClusterStatus) -> Option<Problem> {
    let shards = status.shards.iter().flatten();
    let pauses = Vec::from_iter(shards.filter_map(|shard| shard.restore_pause.as_ref()));
    let restored_time = pauses.first()?.pause.restored_time;
    if status.cluster_map.restore_pause.is_none_or(|pause| pause.phase == RestorePhase::Draining) {
        let busy_apps = pauses.iter().flat_map(|pause| pause.busy_apps.iter().copied());
        let cause = describe_drain(&list_app_names(&status.cluster_map, busy_apps));
        return Some(Problem::new(cause, DRAIN_REMEDY));
    }
    let cause = format!(
        "The cluster was restored to {restored_time} and is paused: it saves appends, and \
         processes no input or timer."
    );
    Some(Problem::new(cause, RESUME_ACTION))
}
