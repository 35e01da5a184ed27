//! The fold: one workload's instance and its position.
//!
//! # Invariants
//!
//! - Each input is one guest call, so the state does not depend on batching.
//! - A rejected input, a query and a failed migration leave the memory bit for bit unchanged.
//! - A rejected input has no effects. A timer whose input faults stays pending, so a redrive runs it.

use std::time::Duration;

use bytes::Bytes;
use tailfold_module::format::Entry;
use tailfold_protocol::{
    Digest,
    codec::encode_into,
    deployment::MigrationVerdict,
    effect::{InputCause, TimerId},
    fault::FaultKind,
    pause::Skip,
    records::{InputRecord, OutputBody},
    step::{Position, SnapshotManifest, StepOutput},
};

use crate::{
    CapturedSnapshot, PendingTimers, Program, QueryError, RuntimeError,
    call::{Call, Fault},
    chain,
    effects::WorkloadKey,
    instance::Instance,
    migration::{LossCheck, Migration, MigrationFailure, StateLoss, Transfer},
    program::{compute_input_budget, compute_state_budget},
    snapshot::{Capture, restore_instance},
};

/// The result of [`Workload::apply_input`], apart from the outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputOutcome {
    /// 1 for a rejected input.
    pub output_count: u32,
    pub is_rejected: bool,
    pub gas_used: u64,
}

/// The work since the last restore or `begin_snapshot`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplayCost {
    pub input_count: u64,
    pub input_bytes: u64,
    pub gas: u64,
}

impl ReplayCost {
    /// Estimates the CPU time of a replay, with coefficients from `benches/fold.rs`.
    pub fn estimate_duration(&self) -> Duration {
        Duration::from_nanos(self.input_count * 150 + self.input_bytes * 2 / 3 + self.gas / 5)
    }
}

/// A rejection unwinds the guest and copies pages, which takes as long as this much gas.
const ROLLBACK_GAS: u64 = 10_000;

/// What folds an input.
enum Handler {
    Apply,
    Timer(TimerId),
    /// The guest is not called. A cancelled or replaced timer has no rejection.
    Host {
        rejection: Option<String>,
    },
}

/// One workload's instance and position.
pub struct Workload {
    instance: Instance,
    program: Program,
    position: Position,
    replay_cost: ReplayCost,
    query_gas: u64,
    capture: Option<Box<Capture>>,
    fault_detail: Option<Box<str>>,
    /// The skips that the position has not passed, the next one last.
    skips: Vec<Skip>,
    key: WorkloadKey,
    timers: PendingTimers,
    /// Those of the last input.
    effects: Vec<u8>,
}

impl Workload {
    /// Returns a workload at `Position::new_initial` of the program's deployment.
    pub fn new(program: &Program) -> Result<Self, RuntimeError> {
        let position = Position::new_initial(program.get_deployment());
        Ok(Self::from_instance(program.create_instance()?, program, position))
    }

    /// `program` is that of `manifest.running_deployment`. Checks chunk hashes and state digest.
    pub fn restore(
        program: &Program,
        manifest: &SnapshotManifest,
        chunks: &[Bytes],
    ) -> Result<Self, RuntimeError> {
        let (instance, timers) = restore_instance(program, manifest, chunks)?;
        Ok(Self { timers, ..Self::from_instance(instance, program, manifest.position) })
    }

    fn from_instance(instance: Instance, program: &Program, position: Position) -> Self {
        let replay_cost = ReplayCost::default();
        Self {
            instance,
            program: program.clone(),
            position,
            replay_cost,
            capture: None,
            fault_detail: None,
            query_gas: 0,
            skips: Vec::new(),
            key: WorkloadKey::default(),
            timers: PendingTimers::default(),
            effects: Vec::new(),
        }
    }

    #[inline]
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the program that runs, which after a failed migration is not the position's.
    #[inline]
    pub fn get_program(&self) -> &Program {
        &self.program
    }

    /// Returns the full message if the last input or migration failed and its reason omits a part.
    /// It can contain input values, so it is never stored.
    pub fn get_fault_detail(&self) -> Option<&str> {
        self.fault_detail.as_deref()
    }

    /// Makes the fold reject the inputs of `skips`, which ascend, without calling the guest.
    pub fn set_skips(&mut self, skips: &[Skip]) {
        let is_ahead = |skip: &&Skip| skip.offset >= self.position.next_input_offset;
        self.skips = skips.iter().rev().take_while(is_ahead).cloned().collect();
    }

    /// Sets what the guest's `read_key` returns. Without a key, that call is a [`RuntimeError`].
    pub fn set_key(&mut self, key: impl Into<WorkloadKey>) {
        self.key = key.into();
    }

    pub fn get_timers(&self) -> &PendingTimers {
        &self.timers
    }

    /// Removes the concatenated `Effect` encodings of the last input.
    #[inline]
    pub fn take_effects(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.effects)
    }

    /// Starts loading the memory that the next input probably touches.
    #[inline]
    pub fn prefetch_instance(&self) {
        self.instance.prefetch_lines();
    }

    /// Folds `input`, whose offset must be the position's `next_input_offset`, and appends one
    /// `StepOutput` encoding with `input_index` to `outputs` for each output or for the rejection.
    pub fn apply_input(
        &mut self,
        input: &InputRecord<'_>,
        input_index: u32,
        outputs: &mut Vec<u8>,
    ) -> Result<InputOutcome, RuntimeError> {
        let outcome = self.try_apply_input(input, input_index, outputs, u64::MAX)?;
        Ok(outcome.expect("the allowance is not below the deployment's limit"))
    }

    /// Like [`Self::apply_input`], but changes nothing and returns `None` if the input exceeds a
    /// `gas_allowance` that is below the deployment's limit. A guest cannot read its gas, so any
    /// other result does not depend on `gas_allowance`.
    pub fn try_apply_input(
        &mut self,
        input: &InputRecord<'_>,
        input_index: u32,
        outputs: &mut Vec<u8>,
        gas_allowance: u64,
    ) -> Result<Option<InputOutcome>, RuntimeError> {
        let (expected, actual) = (self.position.next_input_offset, input.offset);
        if actual != expected {
            return Err(RuntimeError::OffsetMismatch { expected, actual });
        }
        let header = chain::encode_input_header(&self.position.chain_hash, input);
        let full = compute_input_budget(&self.program.get_deployment().limits);
        let budget = full.apply_allowance(gas_allowance, self.get_memory_bytes());
        let mut call = Call::new(&header, input.data, budget)?;
        let cause = input
            .cause
            .decode()
            .map_err(|error| RuntimeError::Host(format!("the cause of input {actual}: {error}")))?;
        self.effects.clear();
        let (entry, fired_timer) = match self.select_handler(input, cause) {
            Handler::Apply => (Entry::Apply, None),
            Handler::Timer(timer_id) => (Entry::HandleTimer, Some(timer_id)),
            Handler::Host { rejection } => {
                self.fault_detail = None;
                if let Some(reason) = &rejection {
                    reject_input(&mut call, reason, input_index, outputs);
                }
                let is_rejected = rejection.is_some();
                let outcome =
                    InputOutcome { output_count: is_rejected.into(), is_rejected, gas_used: 0 };
                return Ok(Some(self.advance_position(&call, input, outcome)));
            }
        };
        if self.program.has_effect_imports() {
            call.effects.begin_input(&self.program, &self.key, cause);
        }
        let mut result = self.instance.run_call(&mut call, entry, actual.0, input.timestamp.0)?;
        if call.effects.count > 0
            && result.fault.is_none()
            && self.timers.exceeds_limit(fired_timer, &call.effects.encoded, full.memory_bytes)
        {
            result.fault = Some(Fault::Memory(full.memory_bytes));
        }

        let outcome = if let Some(fault) = result.fault {
            self.instance.roll_back(&mut call)?;
            if budget.is_allowance_fault(&full, &fault) {
                return Ok(None);
            }
            self.fault_detail = call.find_abort_detail().map(Into::into);
            let reason = fault.describe_rejection(budget.sandbox_version, cause);
            reject_input(&mut call, &reason, input_index, outputs);
            if let Some(timer_id) = fired_timer
                && FaultKind::from_reason_in(budget.sandbox_version, &reason).is_none()
            {
                self.timers.set_deadline(timer_id, None);
            }
            self.replay_cost.gas += ROLLBACK_GAS;
            InputOutcome { output_count: 1, is_rejected: true, gas_used: result.gas_used }
        } else {
            self.fault_detail = None;
            if let Some(capture) = self.capture.as_mut().filter(|capture| !capture.is_complete()) {
                self.instance.flush_undo_log(&mut call)?;
                capture.preserve_pages(&call.undo_log);
            }
            if let Some(timer_id) = fired_timer {
                self.timers.set_deadline(timer_id, None);
            }
            if call.effects.count > 0 {
                self.effects.clone_from(&call.effects.encoded);
                self.timers.apply_effects(&self.effects);
            }
            for data in call.list_outputs() {
                encode_into(&StepOutput { input_index, body: OutputBody::Data(data) }, outputs);
            }
            InputOutcome {
                output_count: call.output_count,
                is_rejected: false,
                gas_used: result.gas_used,
            }
        };
        Ok(Some(self.advance_position(&call, input, outcome)))
    }

    #[inline]
    fn select_handler(
        &mut self,
        input: &InputRecord<'_>,
        cause: Option<InputCause<'_>>,
    ) -> Handler {
        if let Some(skip) = self.skips.pop_if(|skip| skip.offset == input.offset) {
            return Handler::Host { rejection: Some(skip.reason) };
        }
        let Some(InputCause::Timer { timer_id, deadline, .. }) = cause else {
            return Handler::Apply;
        };
        if self.timers.get_deadline(timer_id) != Some(deadline) {
            Handler::Host { rejection: None }
        } else if self.program.has_timer_handler() {
            Handler::Timer(timer_id)
        } else {
            let fault = Fault::Trap("the module does not export `handle_timer`");
            Handler::Host { rejection: Some(fault.to_string()) }
        }
    }

    /// Passes the input whose link is the transcript of `call`.
    #[inline]
    fn advance_position(
        &mut self,
        call: &Call,
        input: &InputRecord<'_>,
        outcome: InputOutcome,
    ) -> InputOutcome {
        self.position.chain_hash = chain::hash_link(&call.transcript);
        if !input.cause.0.is_empty() || !self.effects.is_empty() {
            self.position.chain_hash =
                chain::hash_effects(&self.position.chain_hash, input.cause.0, &self.effects);
        }
        self.position.next_input_offset.0 += 1;
        self.position.output_tail.0 += u64::from(outcome.output_count);
        self.replay_cost.input_count += 1;
        self.replay_cost.input_bytes += call.argument_range.len() as u64;
        self.replay_cost.gas += outcome.gas_used;
        outcome
    }

    /// Passes the deployment boundary of `target` and advances the chain hash. A capture in
    /// progress is completed first, and `continue_snapshot` then returns it.
    pub fn migrate_to(&mut self, target: &Program) -> Result<MigrationVerdict, RuntimeError> {
        self.pass_boundary(target, LossCheck::from_target(target))
    }

    /// Like [`Self::migrate_to`] for a boundary that has committed, which needs no check for a loss.
    pub fn replay_migration(&mut self, target: &Program) -> Result<MigrationVerdict, RuntimeError> {
        self.pass_boundary(target, LossCheck::Skip)
    }

    fn pass_boundary(
        &mut self,
        target: &Program,
        check: LossCheck,
    ) -> Result<MigrationVerdict, RuntimeError> {
        if let Some(capture) = &mut self.capture {
            capture.scan_pages(self.instance.get_memory(), usize::MAX);
        }
        self.fault_detail = None;
        let verdict = match self.transfer_state(target, check)? {
            Ok(Transfer { instance, loss }) => {
                if let Some(instance) = instance {
                    self.instance = instance;
                }
                self.program = target.clone();
                loss.map_or(MigrationVerdict::Migrated, |loss| MigrationVerdict::ChangedState {
                    reason: loss.to_string(),
                })
            }
            Err(MigrationFailure { reason, detail }) => {
                self.fault_detail = detail.map(Into::into);
                MigrationVerdict::Failed { reason }
            }
        };
        let deployment = target.get_deployment();
        self.position.chain_hash =
            chain::hash_migration(&self.position.chain_hash, deployment, &verdict);
        self.position.deployment = deployment.id;
        Ok(verdict)
    }

    /// Returns a workload that runs `target` on this state, and what it has lost. The copy keeps
    /// this position, so its chain hash belongs to no history.
    pub fn migrate_copy(
        &mut self,
        target: &Program,
        check: LossCheck,
    ) -> Result<Result<(Self, Option<StateLoss>), MigrationFailure>, RuntimeError> {
        let (instance, loss) = match self.transfer_state(target, check)? {
            Ok(Transfer { instance: Some(instance), loss }) => (instance, loss),
            Ok(Transfer { instance: None, loss }) => {
                (target.copy_instance(&mut self.instance)?, loss)
            }
            Err(failure) => return Ok(Err(failure)),
        };
        let (key, timers, skips) = (self.key.clone(), self.timers.clone(), self.skips.clone());
        let copy = Self::from_instance(instance, target, self.position);
        Ok(Ok((Self { key, timers, skips, ..copy }, loss)))
    }

    /// Drops the workload and lets its program reuse the instance, which saves the system calls
    /// and page faults of a new one.
    pub fn recycle_instance(self) -> Result<(), RuntimeError> {
        self.program.recycle_instance(self.instance)
    }

    fn transfer_state(
        &mut self,
        target: &Program,
        check: LossCheck,
    ) -> Result<Result<Transfer, MigrationFailure>, RuntimeError> {
        let mut migration = Migration::new(&self.program, target, &self.key);
        let result = migration.transfer_state(&mut self.instance, self.timers.get_count(), check);
        self.replay_cost.gas += migration.get_gas_used();
        result
    }

    /// Calls `entry`, undoes its writes, and returns the concatenation of its outputs.
    fn run_and_roll_back(
        &mut self,
        entry: Entry,
        argument: &[u8],
        budget: crate::call::Budget,
    ) -> Result<Result<Vec<u8>, Fault>, RuntimeError> {
        let mut call = Call::new(&[], argument, budget)?;
        call.effects.set_key(&self.key);
        let result = self.instance.run_call(&mut call, entry, 0, 0)?;
        self.instance.roll_back(&mut call)?;
        self.query_gas = result.gas_used;
        if entry == Entry::ExportState {
            self.replay_cost.gas += result.gas_used;
        }
        Ok(result.fault.map_or_else(|| Ok(call.list_outputs().collect::<Vec<_>>().concat()), Err))
    }

    /// Returns what the guest's `query` emits, and leaves the state unchanged.
    pub fn run_query(&mut self, argument: &[u8]) -> Result<Vec<u8>, QueryError> {
        let answer = self.try_query(argument, u64::MAX, usize::MAX)?;
        Ok(answer.expect("no allowance is below the deployment's limits"))
    }

    /// Like [`Self::run_query`], but returns `None` if the query exceeds an allowance that is below
    /// the deployment's limit.
    pub fn try_query(
        &mut self,
        argument: &[u8],
        gas_allowance: u64,
        output_allowance_bytes: usize,
    ) -> Result<Option<Vec<u8>>, QueryError> {
        if !self.program.get_module().has_entry(Entry::Query) {
            return Err(QueryError::NotExported);
        }
        let limits = &self.program.get_deployment().limits;
        let full = compute_state_budget(limits, self.get_memory_bytes() + argument.len());
        let mut budget = full.apply_allowance(gas_allowance, self.get_memory_bytes());
        budget.output_bytes = full.output_bytes.min(output_allowance_bytes as _);
        match self.run_and_roll_back(Entry::Query, argument, budget)? {
            Ok(answer) => Ok(Some(answer)),
            Err(fault) if budget.is_allowance_fault(&full, &fault) => Ok(None),
            Err(fault) => Err(QueryError::Failed { reason: fault.to_string() }),
        }
    }

    /// Returns the gas that the last query or export used.
    pub fn get_query_gas(&self) -> u64 {
        self.query_gas
    }

    /// Hashes the module, the memory and the globals. Equals a snapshot's `state_digest`.
    pub fn compute_state_digest(&mut self) -> Digest {
        self.copy_state().compute_state_digest()
    }

    /// Returns what the guest's `export_state` emits, or `None` if it is absent or fails.
    pub fn export_state(&mut self) -> Result<Option<Vec<u8>>, RuntimeError> {
        if !self.program.get_module().has_entry(Entry::ExportState) {
            return Ok(None);
        }
        let budget =
            compute_state_budget(&self.program.get_deployment().limits, self.get_memory_bytes());
        Ok(self.run_and_roll_back(Entry::ExportState, &[], budget)?.ok())
    }

    fn copy_state(&mut self) -> CapturedSnapshot {
        let mut capture =
            Capture::new(&mut self.instance, &self.program, self.position, self.timers.clone());
        capture.scan_pages(self.instance.get_memory(), usize::MAX);
        capture.into_snapshot()
    }

    #[inline]
    pub fn get_replay_cost(&self) -> ReplayCost {
        self.replay_cost
    }

    /// Returns the size of the guest's linear memory.
    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.instance.get_memory_bytes()
    }

    /// Estimates the CPU time to capture and encode a snapshot. A restore costs about the same.
    #[inline]
    pub fn estimate_snapshot_duration(&self) -> Duration {
        // A small memory is mostly stack, constants and unused heap, which a scan skips quickly.
        let dense_bytes = self.get_memory_bytes().saturating_sub(192 << 10) as u64;
        Duration::from_nanos(50_000 + 3 * dense_bytes + 100 * self.timers.get_count() as u64)
    }

    /// Starts a copy-on-write capture of the current position and resets the replay cost. Inputs
    /// may be applied during the capture. Replaces a capture in progress.
    pub fn begin_snapshot(&mut self) {
        self.replay_cost = ReplayCost::default();
        self.capture = Some(Box::new(Capture::new(
            &mut self.instance,
            &self.program,
            self.position,
            self.timers.clone(),
        )));
    }

    /// Scans up to `budget_bytes` of memory and returns the capture when it is complete. Returns
    /// `None` if it is incomplete or if no capture is in progress.
    pub fn continue_snapshot(&mut self, budget_bytes: usize) -> Option<CapturedSnapshot> {
        self.capture.as_mut()?.scan_pages(self.instance.get_memory(), budget_bytes);
        self.capture.take_if(|capture| capture.is_complete()).map(|capture| capture.into_snapshot())
    }

    /// Captures the current position in one call and resets the replay cost.
    pub fn capture_snapshot(&mut self) -> CapturedSnapshot {
        self.replay_cost = ReplayCost::default();
        self.copy_state()
    }
}

/// Makes a rejection the only output of the input of `call`.
fn reject_input(call: &mut Call, reason: &str, input_index: u32, outputs: &mut Vec<u8>) {
    let data_end = call.argument_range.end;
    chain::record_rejection(&mut call.transcript, data_end, reason);
    encode_into(&StepOutput { input_index, body: OutputBody::Rejected { reason } }, outputs);
}
