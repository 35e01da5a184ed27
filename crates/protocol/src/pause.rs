//! Pauses, skipped inputs, and the operators' directives that cause and end them.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize, Serializer};

use crate::{
    DeploymentId, DirectiveId, Error, InputOffset, Timestamp, codec::scope::Scope, effect::TimerId,
    fault::FaultKind,
};

/// Counts the changes to how a workload's unprocessed inputs are to be folded. It is part of a
/// step's condition, so a step that was in flight during such a change cannot commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision(pub u32);

/// Why a workload processes no input from `offset` on. Its inputs are still saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pause {
    pub offset: InputOffset,
    pub cause: PauseCause,
    /// The deployment that governed the input at `offset` when the workload paused.
    pub deployment: DeploymentId,
    pub paused_at: Timestamp,
    /// The timers that have fired before the input at `offset`.
    #[serde(default, with = "crate::version::since_v3")]
    pub timer_count: u32,
}

impl Pause {
    /// Returns the [`Skip::timer_index`] of the transaction that a skip rejects.
    pub fn find_timer_index(&self) -> Option<u32> {
        matches!(self.cause, PauseCause::Fault { timer_id: Some(_), .. })
            .then_some(self.timer_count)
    }

    /// Returns the refusal of a request that needs the waiting inputs to be processed.
    pub fn build_error(&self) -> Error {
        Error::WorkloadPaused { offset: self.offset, reason: self.cause.to_string() }
    }
}

/// A newer deployment ends a pause of any cause but `Operator`, `Restore` and `WrongState`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PauseCause {
    Operator,
    Fault {
        kind: FaultKind,
        reason: String,
        /// Why the workload is not on the deployment that governs the input.
        migration_failure: Option<String>,
        /// Present if the fault is that of a timer which precedes the input.
        #[serde(default, with = "crate::version::since_v3")]
        timer_id: Option<TimerId>,
    },
    /// The state cannot migrate out of the withdrawn deployment that holds it.
    Migration {
        withdrawn: DeploymentId,
        reason: String,
    },
    /// The module of a deployment that the workload needs cannot be loaded.
    Module {
        deployment: DeploymentId,
        reason: String,
    },
    /// The migration to `deployment` would lose a part of the state, which it does not allow.
    StateChange {
        deployment: DeploymentId,
        reason: String,
    },
    /// The cluster was restored, and no operator has resumed it.
    Restore,
    /// The workload answers messages with more messages, whose backlog does not drain.
    MessageLoop,
    /// After a takeover, the workload continued from deltas that lacked a store.
    WrongState,
}

impl PauseCause {
    /// Returns the name of the table whose absence is the cause, with the escapes of the fault's reason.
    pub fn find_unknown_table(&self) -> Option<&str> {
        let Self::Fault { kind: FaultKind::Table, reason, .. } = self else { return None };
        reason
            .strip_prefix(crate::fault::UNKNOWN_TABLE_PREFIX)?
            .strip_prefix('"')?
            .strip_suffix('"')
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Operator => "operator",
            Self::Restore => "restore",
            Self::MessageLoop => "message_loop",
            Self::WrongState => "wrong_state",
            Self::Fault { kind, .. } => kind.as_str(),
            Self::Migration { .. } => "migration",
            Self::Module { .. } => "module",
            Self::StateChange { .. } => "state_change",
        }
    }

    /// Returns whether skipping the next input can let the workload continue.
    pub fn is_skippable(&self) -> bool {
        matches!(self, Self::Operator | Self::Fault { .. })
    }
}

impl fmt::Display for PauseCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator => formatter.write_str("an operator paused it"),
            Self::Restore => formatter
                .write_str("the cluster was restored and waits for `tailfold resume --all`"),
            Self::WrongState => formatter.write_str(
                "it continued from a stored state that differs from the result of its inputs",
            ),
            Self::MessageLoop => formatter.write_str(
                "it sends several messages for one that it receives, and their backlog does not drain",
            ),
            Self::Fault { reason, migration_failure, timer_id, .. } => {
                if let Some(TimerId(id)) = timer_id {
                    write!(formatter, "timer {id}, which precedes the input, faulted: ")?;
                }
                formatter.write_str(reason)?;
                migration_failure.iter().try_for_each(|failure| {
                    write!(
                        formatter,
                        ", on an earlier module because a migration failed: {failure}"
                    )
                })
            }
            Self::Migration { withdrawn, reason } => {
                write!(
                    formatter,
                    "it cannot migrate out of withdrawn deployment {withdrawn}: {reason}"
                )
            }
            Self::StateChange { deployment, reason } => {
                write!(formatter, "deployment {deployment} would change its state: {reason}")
            }
            Self::Module { deployment, reason } => {
                write!(
                    formatter,
                    "the module of deployment {deployment} cannot be loaded: {reason}"
                )
            }
        }
    }
}

/// An input or a timer that is rejected with `reason` and never passed to the guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skip {
    pub offset: InputOffset,
    pub reason: String,
    /// Selects one of the timers that precede the input at `offset`, instead of that input.
    #[serde(default, with = "crate::version::since_v3")]
    pub timer_index: Option<u32>,
    /// The timer whose fault caused the skip. Another one can get its index, because a change of the
    /// releases changes which timers of format version 2 a pending migration adopts.
    #[serde(default, with = "crate::version::since_v5")]
    pub timer_id: Option<TimerId>,
}

/// An operator's decision about one workload, or about all of an application if `key` is `None`.
/// The metadata group orders an application's directives, and each shard applies each one once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    pub key: Option<String>,
    pub action: DirectiveAction,
}

/// What a [`Directive`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectiveAction {
    /// Also applies to workloads that have no input yet.
    Pause,
    Resume,
    /// Resumes, and skips the input or timer at which the workload is paused unless `expected_offset`
    /// and `expected_timer_index` name another. Without a key, skips only those that faulted.
    SkipInput {
        expected_offset: Option<InputOffset>,
        #[serde(default, with = "crate::version::since_v3")]
        expected_timer_index: Option<u32>,
    },
    /// Ends the application's import, and has no key. The metadata group replaces `None` with its time.
    FinishImport {
        cutover_time: Option<Timestamp>,
    },
}

/// As `expected_timer_index`, names the timer that has faulted, or else the input. From format
/// version 4.
pub const ANY_TIMER_INDEX: u32 = u32::MAX;

/// A state of a workload that needs an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Incident {
    Paused,
    /// It has faults that are neither redriven nor dismissed.
    Faulted,
    /// It runs an earlier module because its migration to a current deployment failed.
    FailedMigration,
}

/// One application in one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApplicationStatus {
    /// The last directive that has taken effect.
    pub latest_directive: DirectiveId,
    /// Whether an operator paused the application as a whole.
    pub is_paused: bool,
    /// While `is_paused`, omits the workloads that have been idle since.
    pub paused_workload_count: u64,
    /// The inputs that wait in paused workloads.
    pub paused_input_count: u64,
    /// The guests' deliberate rejections.
    pub rejection_count: u64,
    #[serde(serialize_with = "serialize_fault_counts")]
    pub fault_counts: BTreeMap<FaultKind, u64>,
    /// The faults that are neither redriven nor dismissed.
    pub open_fault_count: u64,
    pub redriven_input_count: u64,
    /// The workloads with [`Incident::FailedMigration`].
    pub unmigrated_workload_count: u64,
    pub effects: crate::relay::EffectStatus,
    /// Whether the stable deployment lacks the rules of the shard's active version.
    #[serde(default, with = "crate::version::since_v3")]
    pub has_old_rules: bool,
    /// Present if the application began with an import.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub import: Option<crate::import::ImportStatus>,
    /// The [`crate::legal_hold::LegalHolds::changed_at`] that has taken effect.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub holds_changed_at: Option<Timestamp>,
    /// Present once the shard rejects every new input of the application.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub deleted_at: Option<Timestamp>,
}

/// Omits the kinds that the encoding's version lacks, so that an older client still gets a status.
fn serialize_fault_counts<S: Serializer>(
    counts: &BTreeMap<FaultKind, u64>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let version = Scope::get_current().version;
    let known_counts = counts.iter().filter(|(kind, _)| kind.exists_in(version));
    known_counts.collect::<BTreeMap<_, _>>().serialize(serializer)
}

impl ApplicationStatus {
    pub fn add_shard(&mut self, shard: &Self) {
        self.latest_directive = self.latest_directive.max(shard.latest_directive);
        self.is_paused |= shard.is_paused;
        self.paused_workload_count += shard.paused_workload_count;
        self.paused_input_count += shard.paused_input_count;
        self.rejection_count += shard.rejection_count;
        for (kind, count) in &shard.fault_counts {
            *self.fault_counts.entry(*kind).or_default() += count;
        }
        self.open_fault_count += shard.open_fault_count;
        self.redriven_input_count += shard.redriven_input_count;
        self.unmigrated_workload_count += shard.unmigrated_workload_count;
        self.effects.add_shard(&shard.effects);
        self.has_old_rules |= shard.has_old_rules;
        match (&mut self.import, &shard.import) {
            (Some(total), Some(import)) => total.add_shard(import),
            (None, import) => self.import.clone_from(import),
            (Some(_), None) => {}
        }
    }
}
