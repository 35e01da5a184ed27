//! Deployments and each workload's migrations between them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    DeploymentId, Digest, InputOffset, Timestamp,
    codec::encode_stored,
    fault::{FaultAction, FaultKind, FaultPolicy},
    release::{AllowedChanges, Canary},
    version::FormatVersion,
};

/// Deterministic resource limits. An input that exceeds one is a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestLimits {
    pub gas_per_input: u64,
    pub memory_bytes: u64,
    /// In the instrumenter's stack units.
    pub stack_size: u32,
    /// The total size of one input's outputs.
    pub output_bytes_per_input: u32,
    pub output_count_per_input: u32,
    /// Selects the rules that results depend on. From version 3 on, the metadata group sets it to the
    /// active version. An older client reads its own version here, and is refused the module.
    #[serde(default, with = "crate::version::reported")]
    pub sandbox_version: FormatVersion,
}

impl GuestLimits {
    /// The defaults of release 0.1. An endless loop exhausts them in milliseconds, which suits the
    /// guests of fault tests.
    pub const SMALL: Self = Self {
        gas_per_input: 10_000_000,
        memory_bytes: 256 << 20,
        stack_size: 16 << 10,
        output_bytes_per_input: 1 << 20,
        output_count_per_input: 1024,
        sandbox_version: FormatVersion::V1,
    };

    /// Returns the limits of a deployment that is created in `active_version`. Before version 3, the
    /// client chose the rules.
    pub fn adopt_rules(self, active_version: FormatVersion) -> Self {
        match active_version {
            FormatVersion::V1 | FormatVersion::V2 => self,
            sandbox_version => Self { sandbox_version, ..self },
        }
    }
}

impl Default for GuestLimits {
    fn default() -> Self {
        Self {
            // Enough to rehash a hash table that fills the memory.
            gas_per_input: 10_000_000_000,
            memory_bytes: 256 << 20,
            stack_size: 32 << 10,
            output_bytes_per_input: 1 << 20,
            output_count_per_input: 16 << 10,
            sandbox_version: FormatVersion::default(),
        }
    }
}

/// A module and its limits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployment {
    pub id: DeploymentId,
    /// The hash of the instrumented module, which is the code that runs.
    pub module_hash: Digest,
    /// The hash of the module as the user submitted it.
    pub source_hash: Digest,
    pub limits: GuestLimits,
    /// When the group that holds this copy committed it. In a shard, the deployment governs the
    /// inputs stamped from this time on.
    pub created_at: Timestamp,
    /// `None` for a deployment of format version 1, which rejects every input that faults.
    #[serde(default, with = "crate::version::since_v2")]
    pub fault_policy: Option<FaultPolicy>,
    /// `None` if the deployment governs every workload.
    #[serde(default, with = "crate::version::since_v2")]
    pub canary: Option<Canary>,
    /// The earlier deployments that no workload enters or continues on from now on.
    #[serde(default, with = "crate::version::since_v2")]
    pub withdraws: Vec<DeploymentId>,
    /// Empty for a deployment of format version 1.
    #[serde(default, with = "crate::version::since_v2")]
    pub app_name: String,
    /// The other applications that the module may send messages to. They need not exist yet.
    #[serde(default, with = "crate::version::since_v2")]
    pub send_to: BTreeSet<String>,
    /// Whether a workload enters the deployment even if its migration loses or changes values.
    #[serde(default, with = "crate::version::since_v3")]
    pub allows_state_change: bool,
    /// Whether a rollback made it. `false` before format version 3.
    #[serde(default, with = "crate::version::since_v3")]
    pub is_rollback: bool,
    /// The paths at which the migration to the deployment may lose or change values.
    #[serde(default, with = "crate::version::since_v5")]
    pub allowed_changes: AllowedChanges,
    /// See [`crate::release::Releases::has_earlier_module`]. `false` before format version 5.
    #[serde(default, with = "crate::version::since_v5")]
    pub has_earlier_module: bool,
    /// Whether the application accepts only imported inputs until its import is finished. Only in the first deployment.
    #[serde(default, with = "crate::version::since_v5")]
    pub starts_import: bool,
}

impl Deployment {
    /// Returns the hash of everything that determines execution. The digest of a workload's first
    /// deployment is its initial chain hash.
    pub fn compute_digest(&self) -> Digest {
        let Self { id, module_hash, limits, .. } = *self;
        let send_to = self.send_to.clone();
        Digest::from_content(&encode_stored(&DigestPreimage { id, module_hash, limits, send_to }))
    }

    /// Like [`Self::compute_digest`], but differs between applications.
    pub fn compute_program_key(&self) -> Digest {
        Digest::from_content(&[&self.compute_digest().0, self.app_name.as_bytes()].concat())
    }

    /// Returns whether the rules that format version 3 added for folding and applying hold for this
    /// deployment. They hold for exactly those created after that version's activation.
    #[inline]
    pub fn has_v3_rules(&self) -> bool {
        self.limits.sandbox_version >= FormatVersion::V3
    }

    /// Returns whether a migration to this deployment that loses a value pauses its workload.
    pub fn pauses_on_state_change(&self) -> bool {
        self.has_v3_rules() && !self.allows_state_change
    }

    /// Returns whether a migration to this deployment may remove a field that has its default.
    pub fn returns_to_earlier_module(&self) -> bool {
        match self.limits.sandbox_version >= FormatVersion::V5 {
            true => self.has_earlier_module,
            false => self.is_rollback || !self.withdraws.is_empty(),
        }
    }

    pub fn can_send_to(&self, app: &str) -> bool {
        app == self.app_name || self.send_to.contains(app)
    }

    /// Returns whether this deployment keeps the memory of a workload on `running`, and accepts every
    /// input that `running` accepts.
    pub fn is_relaxation_of(&self, running: &Self) -> bool {
        let (new, old) = (&self.limits, &running.limits);
        self.module_hash == running.module_hash
            && self.send_to.is_superset(&running.send_to)
            && new.gas_per_input >= old.gas_per_input
            && new.memory_bytes >= old.memory_bytes
            && new.stack_size >= old.stack_size
            && new.output_bytes_per_input >= old.output_bytes_per_input
            && new.output_count_per_input >= old.output_count_per_input
    }

    /// Returns the deployment without the fields that no replay depends on, so that an older
    /// release can replay it if nothing else is new.
    pub fn clone_for_replay(&self) -> Self {
        // A module of sandbox version 1 cannot send messages.
        let has_messages = self.limits.sandbox_version >= FormatVersion::V2;
        let app_name = if has_messages { self.app_name.clone() } else { String::new() };
        let (allowed_changes, has_earlier_module) = Default::default();
        Self { fault_policy: None, app_name, allowed_changes, has_earlier_module, ..self.clone() }
    }

    #[inline]
    pub fn includes_key(&self, key: &str) -> bool {
        // Before version 4, a recovery could make a canary the first deployment. No key has another.
        self.canary.as_ref().is_none_or(|canary| self.id.0 == 1 || canary.includes_key(key))
    }

    pub fn get_fault_action(&self, kind: FaultKind) -> FaultAction {
        // In an earlier sandbox, the text of an unknown table is a guest's own reason.
        let policy = match kind {
            FaultKind::Table => kind.exists_in(self.limits.sandbox_version).then(Default::default),
            _ => self.fault_policy,
        };
        policy.map_or(FaultAction::Reject, |policy| policy.get_action(kind))
    }
}

/// The fields of a [`Deployment`] that determine execution. A versioned field changes the digest
/// only if it differs from its default.
#[derive(Serialize)]
struct DigestPreimage {
    id: DeploymentId,
    module_hash: Digest,
    limits: GuestLimits,
    #[serde(with = "crate::version::since_v2")]
    send_to: BTreeSet<String>,
}

/// The result of moving one workload's state to a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationVerdict {
    Migrated,
    /// The workload continues on the module that it ran before.
    Failed {
        reason: String,
    },
    /// The workload runs the new module, and has lost a part of its state. Only a step has this
    /// verdict: the shard refuses it and pauses the workload.
    ChangedState {
        reason: String,
    },
}

/// A deployment boundary in one workload's input log.
///
/// The migration runs immediately before the input at `input_offset`, so the state at
/// `input_offset` and any snapshot of it precede the migration. Deployments with no input between
/// them share an `input_offset` and run in order. Of the timers before that input, `timer_count`
/// and `starts_at` select those that precede the migration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boundary {
    pub deployment: DeploymentId,
    pub input_offset: InputOffset,
    /// `None` until the step that passes the boundary commits.
    pub verdict: Option<MigrationVerdict>,
    /// The timers that had fired at `input_offset` when the shard placed the boundary.
    #[serde(default, with = "crate::version::since_v3")]
    pub timer_count: u32,
    /// When the deployment took effect. The timers that were due before then precede the migration.
    /// `None` if the deployment takes over all unprocessed work, as after a pause or a withdrawal.
    #[serde(default, with = "crate::version::since_v3")]
    pub starts_at: Option<Timestamp>,
}
