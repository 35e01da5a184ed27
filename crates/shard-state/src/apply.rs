//! Applies committed entries to a shard's state and store.
//!
//! The result depends only on the entries, so every replica computes the same one. The only errors
//! are an undecodable entry and, in format version 1, a failed read. Either leaves the state unusable.

use arrayvec::ArrayVec;
use tailfold_protocol::{
    AppId, Error, InputOffset, NodeId, OutputSequence, ProducerId, Timestamp, WorkloadIndex,
    author::RecordCauses,
    codec::{decode_prefix, decode_sequence_in, read_version_marker},
    deployment::MigrationVerdict,
    effect::{EncodedCause, InputCause, InputMarks},
    history::HistoryOrigin,
    input_digest::InputDigest,
    kafka::{KafkaCommand, KafkaResponse},
    origin::InputOrigin,
    pause::PauseCause,
    records::{
        AppendBatch, AppendOutcome, AppendRecord, InputRecord, OutputBody, OutputRecord,
        hash_payload,
    },
    relay::DeliveryReceipt,
    release::Releases,
    shard::{Append, AppendResult},
    step::{SnapshotPart, Step, StepVerdict},
    version::FormatVersion,
};
use tailfold_storage::{GroupStore, KeyRecord, StorageError};

use crate::{
    command::Command,
    entry_compression::with_decompressed_entry,
    kafka::MIN_OFFSET_LIFETIME,
    keys::{FoundKeys, find_retry_outcome, hash_idempotency_key},
    lineage::OutputRange,
    logged_step::{LoggedPosition, LoggedStep},
    producers::stops_session,
    state::ShardState,
    workload::{SnapshotRefusal, StepSummary, Workload},
    workload_table::{LOOKUP_GROUP_SIZE, RecordGroup},
};

/// The result of a command that a client waits for.
pub enum CommandResult<'a> {
    TimeAdvanced,
    ProducerOpened(ProducerId),
    Appended(Result<&'a AppendResult, Error>),
    Kafka(Result<KafkaResponse, Error>),
    Redriven(Result<Vec<(InputOffset, InputOrigin)>, Error>),
    /// With the receiving application.
    Delivered(AppId, DeliveryReceipt),
    Imported(Result<tailfold_protocol::import::ImportReceipt, Error>),
}

/// Receives the effects of an entry in commit order. Each `Workload` includes the effect.
#[expect(unused_variables, reason = "the default methods ignore their parameters")]
pub trait ApplyObserver {
    /// Starts loading the observer's data of a workload that is likely to have an effect soon.
    fn prefetch_workload(&self, index: WorkloadIndex) {}

    fn handle_input(&mut self, index: WorkloadIndex, workload: &Workload, input: &InputRecord<'_>) {
    }

    fn handle_output(
        &mut self,
        workload: &Workload,
        sequence: OutputSequence,
        commit_time_ms: u64,
        output: &OutputRecord<'_>,
    ) {
    }

    fn handle_step(
        &mut self,
        agent: NodeId,
        step: &Step<'_>,
        verdict: StepVerdict,
        workload: &Workload,
    ) {
    }

    /// Reports that a workload paused, resumed, or has other boundaries at its waiting inputs.
    fn handle_revision(&mut self, index: WorkloadIndex, workload: &Workload) {}

    /// Reports the verdict on a manifest.
    fn handle_snapshot(
        &mut self,
        agent: NodeId,
        index: WorkloadIndex,
        verdict: Result<(), SnapshotRefusal>,
        workload: &Workload,
    ) {
    }

    fn handle_chunk(&mut self, agent: NodeId, workload: &Workload, size_bytes: usize) {}

    /// Called once for each `FireTimers` command.
    fn handle_fired_timers(&mut self, app: AppId) {}

    /// Called once for each command that has a [`CommandResult`].
    fn handle_result(&mut self, result: CommandResult<'_>) {}
}

/// A follower observes nothing.
impl ApplyObserver for () {}

impl ShardState {
    pub fn apply_entry(
        &mut self,
        entry: &[u8],
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<(), StorageError> {
        with_decompressed_entry(entry, |entry| self.apply_commands(entry, store, observer))
            .map_err(StorageError::Malformed)?
    }

    fn apply_commands(
        &mut self,
        mut entry: &[u8],
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<(), StorageError> {
        let version = read_version_marker(&mut entry).map_err(StorageError::Malformed)?;
        self.activate_version(version);
        let previous_time = self.time;
        let proposed_time = decode_prefix(&mut entry).map_err(StorageError::Malformed)?;
        let mut commands = decode_sequence_in(version, entry).peekable();
        let is_confirmed = !matches!(commands.peek(), Some(Ok(Command::MarkTimeUnconfirmed)));
        self.advance_time(proposed_time, is_confirmed, store);
        for command in commands {
            match command.map_err(StorageError::Malformed)? {
                Command::MarkTimeUnconfirmed => {}
                Command::AdvanceTime => observer.handle_result(CommandResult::TimeAdvanced),
                Command::OpenProducer => {
                    let producer = self.producers.open_session(self.time, 0);
                    observer.handle_result(CommandResult::ProducerOpened(producer));
                }
                Command::OpenPortableProducer { secret } => {
                    let producer = self.producers.open_session(self.time, secret);
                    observer.handle_result(CommandResult::ProducerOpened(producer));
                }
                Command::Append(append) => {
                    self.apply_append(&append, &FoundKeys::new(), store, observer)?
                }
                Command::RetriedAppend { append, found_keys } => {
                    self.apply_append(&append, &found_keys, store, observer)?
                }
                Command::SetWorkloadLimit(limit) => self.workload_limit = Some(limit),
                Command::Kafka(command) => {
                    self.apply_kafka_command(command, &FoundKeys::new(), store, observer)?
                }
                Command::RetriedPart { part, found_keys } => self.apply_kafka_command(
                    KafkaCommand::AppendPart(part),
                    &found_keys,
                    store,
                    observer,
                )?,
                Command::Steps { agent, steps } => {
                    let steps = steps.iter().map_while(Result::ok).map(|step| {
                        let expected = LoggedPosition::Explicit(step.expected);
                        step.with_expected(expected)
                    });
                    self.apply_steps(agent, steps, store, observer);
                }
                Command::ShortenedSteps { agent, steps } => {
                    self.apply_steps(agent, steps.iter().map_while(Result::ok), store, observer);
                }
                Command::BacklogStep { agent, step, stored_digest } => {
                    for step in step.iter().map_while(Result::ok) {
                        self.apply_step(agent, &step, Some(stored_digest), store, observer);
                    }
                }
                Command::Snapshot { agent, workload, part } => {
                    self.apply_snapshot_part(agent, workload, part, store, observer);
                }
                Command::Deploy { app, deployment, module } => {
                    if deployment.id == self.get_latest_deployment(app) + 1 {
                        let app_count = self.deployments.len().max(app.0 as usize + 1);
                        self.deployments.resize_with(app_count, Vec::new);
                        store.put_blob(deployment.module_hash, module);
                        self.workloads.include_applications(app_count);
                        self.installed_deployments.push((app, deployment.id));
                        self.deployments[app.0 as usize].push(deployment);
                        self.start_review(app, observer);
                    }
                }
                Command::Directives { app, previous, last, directives } => {
                    self.apply_directives(app, (previous, last), &directives, observer);
                }
                Command::StartRestoreDrain { .. } => self.start_restore_drain(observer),
                Command::EndRestorePause { .. } => self.end_restore_pause(observer),
                Command::ReviewPauses { app } => self.review_pauses(app, observer),
                Command::InvalidModule { workload, revision, deployment, reason } => {
                    let cause = PauseCause::Module { deployment, reason };
                    self.halt_revision((workload, revision), cause, observer);
                }
                Command::PauseLoop { workload, revision } => {
                    self.halt_revision((workload, revision), PauseCause::MessageLoop, observer);
                }
                Command::PauseWrongState { workload } => self.pause_wrong_state(workload, observer),
                Command::Redrive(redrive) => {
                    let result = self.apply_redrive(&redrive, store, observer);
                    observer.handle_result(CommandResult::Redriven(result));
                }
                Command::RecordPrefix { prefix, file_hash, extension } => {
                    self.record_prefix(&prefix, file_hash, extension)
                }
                Command::Import(request) => {
                    let result = self.apply_import(&request, store, observer);
                    observer.handle_result(CommandResult::Imported(result));
                }
                Command::DeleteWorkload { app, key, .. } => {
                    self.delete_workload((app, &key), store, observer)
                }
                Command::DeleteApplication { app, .. } => {
                    self.delete_application(app, store, observer)
                }
                Command::EraseKeys(indexes) => self.erase_keys(&indexes, store),
                Command::SetLegalHolds(update) => self.apply_hold_update(update, store),
                Command::InstallTables { app, update } => self.install_tables(app, *update, store),
                Command::BoundTables { app, oldest_id } => self.bound_tables(app, oldest_id),
                Command::ReleaseTables { app, floor } => self.release_tables(app, floor, store),
                Command::RecordAccesses(batch) => self.access_log.record_batch(batch, self.time),
                Command::SetSlowdown(period) => self.slowdown = Some(period),
                Command::SetRetention { map_version, retention } => {
                    if map_version > self.retention_map_version {
                        (self.retention_map_version, self.retention) = (map_version, retention);
                        self.apply_retention(store);
                    }
                }
                Command::FireTimers { app, timers } => {
                    self.fire_timers(&timers, store, observer);
                    observer.handle_fired_timers(app);
                }
                Command::DeliverMessages(delivery) => {
                    let receipt = self.apply_delivery(&delivery, store, observer);
                    observer.handle_result(CommandResult::Delivered(
                        delivery.channel.receiver,
                        receipt,
                    ));
                }
                Command::RemoveMessages { receipts, .. } => self.apply_receipts(receipts),
                Command::SetDirectory { directory, is_partial, .. } => {
                    let chunks = &mut self.workloads.effect_rows.messages;
                    self.channels.outbox.set_directory(chunks, (directory, is_partial), self.time);
                }
                // The horizon can have been extended since the leader's search.
                Command::ExpireOutputs { horizon_start, .. }
                    if horizon_start > self.horizon_start => {}
                Command::ExpireOutputs { end, .. } => self.output_times.record_expiry(end),
                Command::SetPlacement(placement) => self.placement = placement,
                Command::BeginBranch { nonce, voters } => {
                    let first = self.output_times.find_first_unexpired(self.horizon_start);
                    let outputs = OutputRange { first, tail: self.next_output_sequence };
                    self.history.begin_branch(self.time, nonce, outputs);
                    self.history.record_voters(self.time, voters, outputs.tail);
                    let horizon_start =
                        (self.active_version >= FormatVersion::V4).then_some(self.horizon_start);
                    self.history.record_time_gap(previous_time, self.time, horizon_start);
                    self.producers.skip_ids(self.time);
                }
                Command::BeginEpoch { override_count } => {
                    self.history.begin_epoch(self.time, override_count, self.next_output_sequence);
                    self.producers.skip_ids(self.time);
                }
            }
        }
        if self.active_version >= FormatVersion::V2 {
            self.trim_delivered_messages();
            store.set_changed_auxiliary_count(self.workloads.effect_rows.count_changes());
            let trim_time = self.compute_trim_time();
            self.output_times.record_tail(
                self.time,
                self.next_output_sequence,
                self.horizon_start,
                trim_time,
            );
        }
        let counters = &self.counters;
        assert!(
            counters.processed_input_count + counters.paused_input_count <= counters.input_count,
            "more inputs are processed or paused than saved: {counters:?}"
        );
        Ok(())
    }

    pub(crate) fn activate_version(&mut self, version: FormatVersion) {
        if self.active_version == FormatVersion::V1 && !self.workloads.is_empty() {
            self.unbounded_key_time = Some(self.time);
        }
        self.active_version = self.active_version.max(version);
    }

    fn advance_time(&mut self, proposed: Timestamp, is_confirmed: bool, store: &mut GroupStore) {
        let time = compute_entry_time(self.time, proposed);
        self.time_jumps.record_entry(self.time, time, is_confirmed);
        if self.time == Timestamp::default() {
            self.history.origin = HistoryOrigin::new(self.active_version);
        }
        self.history.origin.record_entry(time);
        self.time = time;
        self.producers.expire_sessions(self.time);
        self.expire_kafka_entries();
        self.apply_retention(store);
    }

    fn apply_retention(&mut self, store: &mut GroupStore) {
        self.horizon_start = self.compute_horizon_start(self.time);
        self.key_expiry = self.compute_key_expiry(self.time);
        self.access_log.expire_entries(self.horizon_start);
        let offset_expiry = self.time_jumps.compute_expiry(self.time, MIN_OFFSET_LIFETIME);
        let expiry = self.horizon_start.min(self.key_expiry).min(offset_expiry);
        self.time_jumps.remove_jumps_through(expiry);
        store.set_times(self.time, self.get_trim_horizon(), self.key_expiry);
        store.set_trim_limit(self.find_trim_limit());
    }

    /// Returns the value of `key_expiry` in an entry at `time`.
    pub(crate) fn compute_key_expiry(&self, time: Timestamp) -> Timestamp {
        match self.restore_pause {
            Some(_) => self.key_expiry,
            None => {
                let lifetime = self.retention.idempotency_key_lifetime;
                self.key_expiry.max(self.time_jumps.compute_expiry(time, lifetime))
            }
        }
    }

    fn apply_append(
        &mut self,
        append: &Append,
        found_keys: &FoundKeys,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<(), StorageError> {
        let result = match self.producers.check_sequence(append).transpose() {
            Some(retry_or_refusal) => retry_or_refusal,
            None => {
                let batch = (&append.records, self.producers.list_causes(append));
                let outcomes =
                    self.apply_records(batch, Some(append), found_keys, store, observer)?;
                let result = AppendResult { timestamp: self.time, outcomes };
                let first_record = append.records.iter().next().and_then(Result::ok);
                let app = first_record.filter(|_| self.active_version >= FormatVersion::V3);
                Ok(self.producers.record_result(append, app.map(|record| record.app), result))
            }
        };
        observer.handle_result(CommandResult::Appended(result));
        Ok(())
    }

    /// `append` is the request that holds `batch`, if a producer session sent it.
    pub(crate) fn apply_records(
        &mut self,
        (batch, mut causes): (&AppendBatch, RecordCauses<'_>),
        append: Option<&Append>,
        found_keys: &FoundKeys,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<Vec<AppendOutcome>, StorageError> {
        let mut outcomes = Vec::new();
        let mut is_stopped =
            append.is_some_and(|append| self.producers.is_stopped(append.producer));
        let (mut records, mut group) = (batch.0.as_slice(), RecordGroup::new());
        while !records.is_empty() {
            let prefetch = |index| {
                store.prefetch_workload(index);
                observer.prefetch_workload(index);
            };
            (self.workloads.look_up_group(&mut records, &mut group, prefetch))
                .map_err(StorageError::Malformed)?;
            outcomes.reserve(group.len());
            for (record, index) in &group {
                if is_stopped {
                    outcomes.push(AppendOutcome::Skipped);
                    continue;
                }
                let found_key = found_keys.get(&(outcomes.len() as u32));
                let create_workload = || self.find_or_create_workload(record.app, record.key);
                let outcome = match index.map_or_else(create_workload, Ok) {
                    Ok(index) => {
                        let input = (record, causes.advance_to(outcomes.len() as u32));
                        self.apply_record(index, input, found_key, store, observer)?
                    }
                    Err(refusal) => AppendOutcome::Refused(refusal),
                };
                if let Some(append) = append
                    && stops_session(append, outcome)
                {
                    self.producers.stop_session(append.producer);
                    is_stopped = true;
                }
                outcomes.push(outcome);
            }
        }
        Ok(outcomes)
    }

    #[inline]
    fn apply_record(
        &mut self,
        index: WorkloadIndex,
        (record, cause): (&AppendRecord<'_>, EncodedCause<'_>),
        found_key: Option<&KeyRecord>,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<AppendOutcome, StorageError> {
        let workload = self.workloads.get_mut(index).expect("the caller found or created it");
        if !record.idempotency_key.is_empty() {
            let key_hash = hash_idempotency_key(index, record.idempotency_key);
            let original = match self.active_version {
                FormatVersion::V1 => store.find_key(key_hash, self.key_expiry)?,
                _ => store.find_unsealed_key(key_hash).or(found_key.copied()),
            };
            if let Some(outcome) = find_retry_outcome(original, self.key_expiry, record.data) {
                return Ok(outcome);
            }
            let payload_hash = hash_payload(record.data);
            let (offset, timestamp) = (workload.input_tail, self.time);
            store.insert_key(key_hash, KeyRecord { offset, timestamp, payload_hash });
            if self.active_version >= FormatVersion::V2 {
                workload
                    .key_bounds
                    .get_or_insert_default()
                    .record_key(record.idempotency_key, self.time);
            }
        }
        let offset = self.save_input(index, (cause, record.data), store, observer);
        Ok(AppendOutcome::Saved { offset })
    }

    /// Returns `cause` with the marks that the shard gives each new input of `app`.
    #[inline]
    pub(crate) fn mark_input<'a>(
        &self,
        app: AppId,
        cause: EncodedCause<'a>,
        buffer: &'a mut Vec<u8>,
    ) -> EncodedCause<'a> {
        let pause = self.restore_pause.filter(|_| !self.is_import_open(app));
        let restored_time = pause.map(|pause| pause.restored_time).or(cause.find_restored_time());
        let table_version = self.find_table_set_id(app);
        if restored_time.is_none() && table_version.is_none() {
            return cause;
        }
        cause.with_marks(&InputMarks { restored_time, table_version, ..cause.get_marks() }, buffer)
    }

    /// Appends `input` to a workload's input log. See [`crate::import`] for an input that follows an imported one.
    #[inline]
    pub(crate) fn save_input(
        &mut self,
        index: WorkloadIndex,
        input: (EncodedCause<'_>, &[u8]),
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> InputOffset {
        if self.workloads[index].is_in_imported_range() {
            return self.save_after_imported_input(index, input, store, observer);
        }
        self.store_input(index, self.time, input, store, observer)
    }

    /// `timestamp` is the shard time, or an original time while the application's import is open.
    #[inline]
    pub(crate) fn store_input(
        &mut self,
        index: WorkloadIndex,
        timestamp: Timestamp,
        (cause, data): (EncodedCause<'_>, &[u8]),
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> InputOffset {
        self.admit_input(index, observer);
        let (mut deleted_cause, mut marked_cause) = (Vec::new(), Vec::new());
        let cause = match self.adopt_deletion(index) {
            true => cause.with_marks(
                &InputMarks { is_deleted: true, ..cause.get_marks() },
                &mut deleted_cause,
            ),
            false => cause,
        };
        let cause = self.mark_input(self.workloads[index].app, cause, &mut marked_cause);
        let workload = self.workloads.get_mut(index).expect("the caller found or created it");
        if let Some(tables) = self.tables.get(&workload.app) {
            workload.bound_next_input(tables);
        }
        let releases = Releases(&self.deployments[workload.app.0 as usize]);
        workload.add_boundaries(releases, self.active_version);
        let offset = workload.add_input(self.time, self.active_version);
        let input = InputRecord { offset, timestamp, data, cause };
        store.append_input(index, &input);
        if self.active_version >= FormatVersion::V2 {
            let stall = self.time.duration_since(workload.last_progress_at);
            workload.input_digests.push_digest(InputDigest::from_input(&input), stall);
        }
        if self.active_version >= FormatVersion::V4
            && matches!(cause.decode(), Ok(Some(InputCause::Message { .. })))
        {
            workload.waiting_message_count = workload.waiting_message_count.saturating_add(1);
        }
        self.counters.input_count += 1;
        observer.handle_input(index, workload, &input);
        offset
    }

    fn apply_steps<'a>(
        &mut self,
        agent: NodeId,
        mut steps: impl Iterator<Item = LoggedStep<'a>>,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        let mut group = ArrayVec::<_, LOOKUP_GROUP_SIZE>::new();
        loop {
            for step in steps.by_ref().take(LOOKUP_GROUP_SIZE) {
                self.workloads.prefetch_workload(step.workload);
                store.prefetch_workload(step.workload);
                observer.prefetch_workload(step.workload);
                group.push(step);
            }
            if group.is_empty() {
                return;
            }
            for step in group.drain(..) {
                let Some(workload) = self.workloads.get(step.workload) else {
                    self.counters.refused_step_count += 1;
                    continue;
                };
                let expected = step.expected.resolve(&workload.position);
                self.apply_step(agent, &step.with_expected(expected), None, store, observer);
            }
        }
    }

    #[inline]
    fn apply_step(
        &mut self,
        agent: NodeId,
        step: &Step<'_>,
        stored_digest: Option<InputDigest>,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        if self.workloads.get(step.workload).is_none() {
            self.counters.refused_step_count += 1;
            return;
        }
        self.update_revision(step.workload, observer);
        let condition = self.workloads[step.workload].check_step(step).and_then(|summary| {
            if self.active_version >= FormatVersion::V2 {
                self.workloads[step.workload].check_input_digest(step, stored_digest)?;
            }
            if summary.has_rejection_or_migration {
                self.check_step_result(step, observer)?;
            }
            Ok(summary)
        });
        let workload = self.workloads.get_mut(step.workload).expect("it was found above");
        let StepSummary { output_count, has_rejection_or_migration } = match condition {
            Ok(summary) => summary,
            Err(verdict) => {
                let is_divergent =
                    matches!(verdict, StepVerdict::PositionMismatch | StepVerdict::InputMismatch)
                        && step.expected.get_point() == workload.position.get_point();
                self.counters.refused_step_count += u64::from(verdict != StepVerdict::Superseded);
                if is_divergent {
                    self.counters.divergence_count += 1;
                    self.counters.last_divergence_at = Some(self.time);
                }
                return observer.handle_step(agent, step, verdict, workload);
            }
        };
        workload.commit_step(step, output_count, self.time);
        workload.store_delta(step, store);
        let (position, input_tail) = (&workload.position, workload.input_tail);
        assert!(
            (workload.snapshots.latest_offset..=input_tail).contains(&position.next_input_offset),
            "{position:?} precedes the snapshot or follows input_tail={input_tail}"
        );
        if output_count > 0 && self.active_version >= FormatVersion::V4 {
            let start = self.next_output_sequence;
            self.kafka.watermarks.begin_runs(start);
            workload.output_runs.record_outputs(
                start..start + output_count,
                self.time,
                self.retention.audit_horizon.min(self.time.duration_since(self.horizon_start)),
                || self.output_times.find_first_unexpired(self.horizon_start),
            );
        }
        let (time_ms, is_v3) =
            (self.time.get_unsigned_millis(), self.active_version >= FormatVersion::V3);
        for (output_index, output) in (0..).zip(step.decode_outputs().map_while(Result::ok)) {
            let ends_step = output_index + 1 == output_count
                && output.input_index + 1 == step.input_count
                && step.get_end().timer_count == 0;
            let input_offset = step.expected.next_input_offset + u64::from(output.input_index);
            let record = OutputRecord {
                offset: step.expected.output_tail + output_index,
                input_offset,
                is_imported: workload.is_imported_input(input_offset),
                timer_id: output.timer_id,
                chain_check: ends_step.then(|| step.chain_hash.get_prefix()),
                body: output.body,
            };
            let sequence = self.next_output_sequence;
            self.next_output_sequence = sequence + 1;
            let is_rejection = matches!(output.body, OutputBody::Rejected { .. });
            self.counters.rejection_count += u64::from(is_rejection);
            store.append_output(step.workload, sequence, is_v3.then_some(time_ms), &record);
            if record.is_imported {
                self.kafka.watermarks.record_imported_output(sequence);
            } else if self.active_version >= FormatVersion::V2 {
                let times = is_v3.then_some(&self.output_times);
                self.kafka.watermarks.record_output(workload.app, sequence, times);
            }
            observer.handle_output(workload, sequence, time_ms, &record);
        }
        let failures = step.migrations.iter().filter(|v| **v != MigrationVerdict::Migrated);
        self.counters.failed_migration_count += failures.count() as u64;
        self.counters.processed_input_count += u64::from(step.input_count);
        observer.handle_step(agent, step, StepVerdict::Committed, workload);
        if has_rejection_or_migration {
            self.record_step_result(step);
        }
        if !step.effects.0.is_empty() || step.timers.is_some() {
            self.apply_effects(step);
        }
    }

    fn apply_snapshot_part(
        &mut self,
        agent: NodeId,
        index: WorkloadIndex,
        part: SnapshotPart,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        let Some(workload) = self.workloads.get_mut(index) else { return };
        match part {
            // No snapshot can follow, so trims would keep this late chunk of the deleted state.
            SnapshotPart::Chunk(chunk) if workload.has_final_snapshot() => {
                observer.handle_chunk(agent, workload, chunk.len());
            }
            SnapshotPart::Chunk(chunk) => {
                store.append_chunk(
                    index,
                    workload.add_chunk(&chunk, self.time, self.active_version),
                    &chunk,
                );
                observer.handle_chunk(agent, workload, chunk.len());
            }
            SnapshotPart::Point(position) => workload.declare_snapshot_point(position),
            SnapshotPart::Manifest(manifest) => {
                let record = workload.accept_snapshot(
                    manifest,
                    self.time,
                    self.horizon_start,
                    self.active_version,
                );
                let verdict = record.map(|record| {
                    record.iter().for_each(|record| store.append_snapshot(index, record))
                });
                if let Some(tables) = self.tables.get(&workload.app) {
                    workload.advance_table_bound(tables);
                }
                observer.handle_snapshot(agent, index, verdict, workload);
            }
        }
    }
}

/// Time increases strictly, so one entry after time T makes the set of inputs stamped at or before
/// T final, also while the clocks are behind the shard time.
pub(crate) fn compute_entry_time(previous: Timestamp, proposed: Timestamp) -> Timestamp {
    proposed.max(Timestamp(previous.0 + 1))
}
