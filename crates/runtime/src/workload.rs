//! The fold: one workload's instance and its position.
//!
//! # Invariants
//!
//! - Each input and each timer is one guest call, so the state does not depend on batching.
//! - A rejection, a query and a failed migration leave the memory bit for bit unchanged.
//! - A rejected input or timer has no effects. A timer that faults is kept for a redrive.

mod deltas;
mod transaction;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tailfold_module::format::Entry;
use tailfold_protocol::{
    Digest, Timestamp,
    deletion::DELETION_REASON,
    deployment::{Boundary, MigrationVerdict},
    pause::Skip,
    records::InputRecord,
    step::{Position, SnapshotManifest},
};

pub use self::transaction::InputOutcome;
use crate::{
    CapturedSnapshot, PendingTimers, Program, QueryError, RuntimeError,
    call::{Call, Fault},
    chain,
    delta::ChangeTracker,
    effects::WorkloadKey,
    instance::Instance,
    migration::{LossCheck, Migration, MigrationFailure, StateLoss, Transfer},
    program::compute_state_budget,
    snapshot::{Capture, RestoredState, SnapshotDecoder},
    tables::{TableRead, TableSource, WorkloadTables},
};

/// This much memory adds nothing measurable to the time of a snapshot or a restore.
const SMALL_MEMORY_BYTES: usize = 192 << 10;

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

/// One workload's instance and position.
pub struct Workload {
    instance: Instance,
    position: Position,
    replay_cost: ReplayCost,
    query_gas: u64,
    capture: Option<Box<Capture>>,
    tracker: Option<Box<ChangeTracker>>,
    unverified_tail: Option<Box<crate::UnverifiedTail>>,
    /// The memory that had its initial content at the last snapshot, or at the instance's creation.
    unchanged_bytes: usize,
    fault_detail: Option<Box<str>>,
    /// The skips that the position has not passed, the next one last.
    skips: Vec<Skip>,
    key: WorkloadKey,
    tables: WorkloadTables,
    timers: PendingTimers,
    /// Those of the last transaction.
    effects: Vec<u8>,
    /// Whether this instance has replaced that of a deleted workload. No result depends on it.
    is_discarded: bool,
}

impl Workload {
    /// Returns a workload at `Position::new_initial` of the program's deployment.
    pub fn new(program: &Program) -> Result<Self, RuntimeError> {
        let position = Position::new_initial(program.get_deployment());
        Ok(Self::from_instance(program.create_instance()?, position))
    }

    /// `program` is that of `manifest.running_deployment`. Checks chunk hashes and state digest.
    pub fn restore(
        program: &Program,
        manifest: &SnapshotManifest,
        chunks: &[Bytes],
    ) -> Result<Self, RuntimeError> {
        Self::from_decoder(SnapshotDecoder::from_chunks(program, manifest, chunks, false)?)
    }

    /// Like [`Self::restore`], but tracks changes, and checks the result of each applied delta.
    pub fn restore_tracked(
        program: &Program,
        manifest: &SnapshotManifest,
        chunks: &[Bytes],
    ) -> Result<Self, RuntimeError> {
        Self::from_decoder(SnapshotDecoder::from_chunks(program, manifest, chunks, true)?)
    }

    /// Completes a restore whose chunks are decoded, and checks its state digest.
    pub fn from_decoder(decoder: SnapshotDecoder) -> Result<Self, RuntimeError> {
        let RestoredState { instance, position, timers, changed_bytes, checksums } =
            decoder.into_state()?;
        let unchanged_bytes = instance.get_memory_bytes().saturating_sub(changed_bytes);
        let mut workload =
            Self { timers, unchanged_bytes, ..Self::from_instance(instance, position) };
        checksums.into_iter().for_each(|checksums| workload.track_with_checksums(checksums));
        Ok(workload)
    }

    fn from_instance(instance: Instance, position: Position) -> Self {
        let replay_cost = ReplayCost::default();
        Self {
            unchanged_bytes: instance.get_program().get_initial_memory_bytes(),
            tracker: None,
            unverified_tail: None,
            instance,
            position,
            replay_cost,
            capture: None,
            fault_detail: None,
            query_gas: 0,
            skips: Vec::new(),
            key: WorkloadKey::default(),
            tables: WorkloadTables::default(),
            timers: PendingTimers::default(),
            effects: Vec::new(),
            is_discarded: false,
        }
    }

    #[inline]
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the program that runs, which after a failed migration is not the position's.
    #[inline]
    pub fn get_program(&self) -> &Program {
        self.instance.get_program()
    }

    /// Returns the full message if the last input or migration failed and its reason omits a part.
    /// It can contain input values, so it is never stored.
    pub fn get_fault_detail(&self) -> Option<&str> {
        self.fault_detail.as_deref()
    }

    /// Makes the fold reject the inputs and timers of `skips`, which ascend, without calling the guest.
    pub fn set_skips(&mut self, skips: &[Skip]) {
        let is_ahead = |skip: &&Skip| skip.offset >= self.position.next_input_offset;
        self.skips = skips.iter().rev().take_while(is_ahead).cloned().collect();
    }

    /// Sets what the guest's `read_key` returns. Without a key, that call is a [`RuntimeError`].
    pub fn set_key(&mut self, key: impl Into<WorkloadKey>) {
        self.key = key.into();
    }

    /// Sets where the guest's tables come from. Without a source, an input with a `table_version` lacks
    /// its tables, and any other has none.
    pub fn set_table_source(&mut self, source: Arc<dyn TableSource>) {
        self.tables.source = Some(source);
    }

    /// Makes the workload record its reads of tables from now on.
    pub fn trace_table_reads(&mut self) {
        self.tables.reads.get_or_insert_default();
    }

    /// Removes the distinct reads since the last call, in their order. They include those of rejected
    /// inputs, and of transactions that must be repeated.
    pub fn take_table_reads(&mut self) -> Vec<TableRead> {
        self.tables.reads.iter_mut().flat_map(|reads| reads.drain(..)).collect()
    }

    pub fn get_timers(&self) -> &PendingTimers {
        &self.timers
    }

    /// Removes the concatenated `Effect` encodings of the last transaction.
    #[inline]
    pub fn take_effects(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.effects)
    }

    /// Starts loading the memory that the next input probably touches.
    #[inline]
    pub fn prefetch_instance(&self) {
        self.instance.prefetch_lines();
    }

    /// Returns whether the migration of `boundary`, which is the next one, precedes the next
    /// transaction. `input` is the next input.
    pub fn is_at_boundary(&self, boundary: &Boundary, input: &InputRecord<'_>) -> bool {
        let timer = self.find_due_timer(input);
        boundary.input_offset == input.offset
            && boundary.timer_count <= self.position.timer_count
            && timer.zip(boundary.starts_at).is_none_or(|(timer, start)| timer.time >= start)
    }

    /// Must follow each migration. Under the rules of format version 3, applies them to the older
    /// timers that are due from the boundary's `starts_at` on, or without it, after the next `input`.
    pub fn adopt_timers(&mut self, starts_at: Option<Timestamp>, input: &InputRecord<'_>) {
        if self.get_program().get_deployment().has_v3_rules() {
            match starts_at {
                Some(start) => self.timers.adopt_timers(start),
                None => self.timers.adopt_timers_after(input),
            }
        }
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

    /// Replaces the memory with the initial one and drops the timers, so that no later snapshot has
    /// anything of a deleted workload. A capture in progress is completed first.
    #[cold]
    fn discard_state(&mut self) -> Result<(), RuntimeError> {
        if self.is_discarded {
            return Ok(());
        }
        if let Some(capture) = &mut self.capture {
            capture.scan_pages(&self.instance, usize::MAX);
        }
        self.stop_tracking();
        self.instance = self.get_program().create_instance()?;
        self.unchanged_bytes = self.get_program().get_initial_memory_bytes();
        (self.timers, self.is_discarded) = (PendingTimers::default(), true);
        Ok(())
    }

    fn pass_boundary(
        &mut self,
        target: &Program,
        check: LossCheck,
    ) -> Result<MigrationVerdict, RuntimeError> {
        if let Some(capture) = &mut self.capture {
            capture.scan_pages(&self.instance, usize::MAX);
        }
        self.stop_tracking();
        self.fault_detail = None;
        let verdict = match self.transfer_state(target, check)? {
            Ok(Transfer { instance, loss }) => {
                match instance {
                    Some(instance) => {
                        self.instance = instance;
                        self.unchanged_bytes = target.get_initial_memory_bytes();
                    }
                    None => self.instance.set_program(target),
                }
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
                let mut instance = self.instance.try_clone()?;
                instance.set_program(target);
                (instance, loss)
            }
            Err(failure) => return Ok(Err(failure)),
        };
        let (key, timers, skips) = (self.key.clone(), self.timers.clone(), self.skips.clone());
        let mut copy = Self::from_instance(instance, self.position);
        copy.tables.source.clone_from(&self.tables.source);
        Ok(Ok((Self { key, timers, skips, ..copy }, loss)))
    }

    fn transfer_state(
        &mut self,
        target: &Program,
        check: LossCheck,
    ) -> Result<Result<Transfer, MigrationFailure>, RuntimeError> {
        let source = self.get_program().clone();
        let mut migration = Migration::new(&source, target, &self.key);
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
        if self.is_discarded {
            return Err(QueryError::Failed { reason: DELETION_REASON.into() });
        }
        if !self.get_program().get_module().has_entry(Entry::Query) {
            return Err(QueryError::NotExported);
        }
        let limits = &self.get_program().get_deployment().limits;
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
        if !self.get_program().get_module().has_entry(Entry::ExportState) {
            return Ok(None);
        }
        let budget = compute_state_budget(
            &self.get_program().get_deployment().limits,
            self.get_memory_bytes(),
        );
        Ok(self.run_and_roll_back(Entry::ExportState, &[], budget)?.ok())
    }

    /// Returns whether `other` has each value of `export`, which this workload's module has emitted, in the same
    /// order except in sets and objects. The module shows which arrays are sets, as in a migration.
    pub fn has_same_values(&self, export: &[u8], other: &[u8]) -> Result<bool, RuntimeError> {
        let program = self.get_program();
        Migration::new(program, program, &self.key).has_same_values(export, other)
    }

    fn copy_state(&mut self) -> CapturedSnapshot {
        let mut capture = Capture::new(&self.instance, self.position, self.timers.clone());
        capture.scan_pages(&self.instance, usize::MAX);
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

    /// Estimates the RAM that the guest's linear memory takes.
    #[inline]
    pub fn estimate_resident_bytes(&self) -> usize {
        self.instance.estimate_resident_bytes()
    }

    /// Estimates the size of the pages that differ from the initial memory: those of the last snapshot,
    /// and the growth since then.
    #[inline]
    pub fn estimate_changed_bytes(&self) -> usize {
        self.get_memory_bytes() - self.unchanged_bytes
    }

    /// Estimates the CPU time to restore a snapshot of this state.
    #[inline]
    pub fn estimate_restore_duration(&self) -> Duration {
        // The pages of a small state are mostly stack and unused heap, which compress quickly.
        let dense_bytes = self.estimate_changed_bytes().saturating_sub(SMALL_MEMORY_BYTES) as u64;
        Duration::from_nanos(50_000 + 3 * dense_bytes + 100 * self.timers.get_count() as u64)
    }

    /// Estimates the CPU time to capture and encode a snapshot, which also scans the unchanged pages.
    #[inline]
    pub fn estimate_snapshot_duration(&self) -> Duration {
        let scanned_bytes = self.unchanged_bytes.saturating_sub(SMALL_MEMORY_BYTES) as u64;
        self.estimate_restore_duration() + Duration::from_nanos(scanned_bytes / 4)
    }

    /// Starts a copy-on-write capture of the current position and resets the replay cost. Inputs
    /// may be applied during the capture. Replaces a capture in progress.
    pub fn begin_snapshot(&mut self) {
        self.replay_cost = ReplayCost::default();
        self.capture =
            Some(Box::new(Capture::new(&self.instance, self.position, self.timers.clone())));
    }

    /// Scans up to `budget_bytes` of memory and returns the capture when it is complete. Returns
    /// `None` if it is incomplete or if no capture is in progress.
    pub fn continue_snapshot(&mut self, budget_bytes: usize) -> Option<CapturedSnapshot> {
        self.capture.as_mut()?.scan_pages(&self.instance, budget_bytes);
        let snapshot = self.capture.take_if(|capture| capture.is_complete())?.into_snapshot();
        if snapshot.get_position().deployment == self.position.deployment {
            self.unchanged_bytes = snapshot.get_memory_bytes() - snapshot.count_changed_bytes();
        }
        Some(snapshot)
    }

    /// Captures the current position in one call and resets the replay cost.
    pub fn capture_snapshot(&mut self) -> CapturedSnapshot {
        self.replay_cost = ReplayCost::default();
        self.copy_state()
    }
}
