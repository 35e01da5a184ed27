//! Runs a workload's next transaction: a timer that precedes the next input, or else that input.

use tailfold_module::format::Entry;
use tailfold_protocol::{
    codec::encode_into,
    deletion::DELETION_REASON,
    effect::{InputCause, TimerId},
    fault::{FaultKind, format_message_prefix},
    pause::Skip,
    records::{InputRecord, OutputBody},
    step::StepOutput,
    version::FormatVersion,
};

use super::Workload;
use crate::{
    DueTimer, RuntimeError,
    call::{Call, Fault},
    chain,
    program::compute_input_budget,
    tables::TableContext,
    timers::Setter,
};

/// A rejection unwinds the guest and copies pages, which takes as long as this much gas.
const ROLLBACK_GAS: u64 = 10_000;
/// Keeps `Position::timer_count` in range: later timers fault, so they set no others.
const MAX_TIMERS_PER_INPUT: u32 = 1 << 31;

/// The result of a transaction, apart from its outputs and effects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InputOutcome {
    /// 1 for a rejection.
    pub output_count: u32,
    pub is_rejected: bool,
    pub gas_used: u64,
    /// Whether it fired, set or removed a timer under the rules of format version 3.
    pub has_timer_changes: bool,
}

/// What runs a transaction.
enum Handler {
    Apply,
    Timer(TimerId),
    /// The guest is not called. An input that only advances the time has no rejection.
    Host {
        rejection: Option<String>,
    },
}

/// The destination of one transaction's outputs.
struct OutputWriter<'a> {
    input_index: u32,
    timer_id: Option<TimerId>,
    buffer: &'a mut Vec<u8>,
}

impl OutputWriter<'_> {
    #[inline]
    fn write_output(&mut self, body: OutputBody<'_>) {
        let Self { input_index, timer_id, .. } = *self;
        encode_into(&StepOutput { input_index, timer_id, body }, self.buffer);
    }

    /// Makes a rejection the only output of `call`.
    fn reject_call(&mut self, call: &mut Call, reason: &str) -> InputOutcome {
        let data_end = call.argument_range.end;
        chain::record_rejection(&mut call.transcript, data_end, reason);
        self.write_output(OutputBody::Rejected { reason });
        InputOutcome { output_count: 1, is_rejected: true, ..InputOutcome::default() }
    }
}

/// Returns the reason with which a deleted workload rejects an input, unless nobody has sent that.
#[cold]
fn find_deletion_rejection(cause: Option<InputCause<'_>>) -> Option<String> {
    let prefix = match cause {
        None | Some(InputCause::RedriveTimers { .. }) => String::new(),
        Some(cause) => format_message_prefix(cause)?,
    };
    Some(prefix + DELETION_REASON)
}

impl Workload {
    /// Returns the timer that the next transaction fires, if `input` is the next input.
    #[inline]
    pub fn find_due_timer(&self, input: &InputRecord<'_>) -> Option<DueTimer> {
        self.timers.find_due(input)
    }

    /// Returns whether `input` names a timer and calls its handler itself, as in format version 2.
    pub fn is_timer_fired_by(&self, input: &InputRecord<'_>) -> bool {
        matches!(input.cause.decode(), Ok(Some(InputCause::Timer { timer_id, deadline, .. }))
            if self.timers.is_fired_by_input(timer_id, deadline))
    }

    /// Runs the timers that precede `input` and then `input`, whose offset must be the position's
    /// `next_input_offset`. The outputs, the effects and the counts of the outcome are those of all
    /// these transactions, and `is_rejected` is true if any was rejected. After
    /// [`RuntimeError::TableUnavailable`], the outputs and the effects are those of the completed timers.
    pub fn apply_input(
        &mut self,
        input: &InputRecord<'_>,
        input_index: u32,
        outputs: &mut Vec<u8>,
    ) -> Result<InputOutcome, RuntimeError> {
        let mut total = self.run_transaction(input, input_index, outputs)?;
        while self.position.timer_count > 0 {
            let mut effects = self.take_effects();
            let outcome = self.run_transaction(input, input_index, outputs);
            effects.append(&mut self.effects);
            self.effects = effects;
            let outcome = outcome?;
            total.output_count = total.output_count.saturating_add(outcome.output_count);
            total.gas_used += outcome.gas_used;
            total.is_rejected |= outcome.is_rejected;
        }
        Ok(total)
    }

    /// Runs the next timer that precedes `input`, or else `input`. Appends one `StepOutput` encoding
    /// with `input_index` to `outputs` for each output or for the rejection.
    #[inline]
    pub fn run_transaction(
        &mut self,
        input: &InputRecord<'_>,
        input_index: u32,
        outputs: &mut Vec<u8>,
    ) -> Result<InputOutcome, RuntimeError> {
        let outcome = self.try_transaction(input, input_index, outputs, u64::MAX)?;
        Ok(outcome.expect("the allowance is not below the deployment's limit"))
    }

    /// Like [`Self::run_transaction`], but changes nothing and returns `None` if the call exceeds a
    /// `gas_allowance` that is below the deployment's limit. A guest cannot read its gas, so any
    /// other result does not depend on `gas_allowance`.
    pub fn try_transaction(
        &mut self,
        input: &InputRecord<'_>,
        input_index: u32,
        outputs: &mut Vec<u8>,
        gas_allowance: u64,
    ) -> Result<Option<InputOutcome>, RuntimeError> {
        let (expected, offset) = (self.position.next_input_offset, input.offset);
        if offset != expected {
            return Err(RuntimeError::OffsetMismatch { expected, actual: offset });
        }
        let timer = self.find_due_timer(input);
        let (record, cause) = match timer {
            Some(DueTimer { timer_id, deadline, time, .. }) => (
                InputRecord { offset, timestamp: time, data: &[], cause: Default::default() },
                Some(InputCause::Timer { timer_id, deadline, set_by: offset }),
            ),
            None => {
                let create_error =
                    |error| RuntimeError::Host(format!("the cause of input {offset}: {error}"));
                (*input, input.cause.decode().map_err(create_error)?)
            }
        };
        let header = chain::encode_input_header(&self.position.chain_hash, &record);
        let full = compute_input_budget(&self.get_program().get_deployment().limits);
        let budget = full.apply_allowance(gas_allowance, self.get_memory_bytes());
        let mut call = Call::new(&header, record.data, budget)?;
        let timer_id = timer.map(|timer| timer.timer_id);
        let mut writer = OutputWriter { input_index, timer_id, buffer: outputs };
        self.effects.clear();
        let marks = input.cause.get_marks();
        if marks.is_deleted && timer.is_none() {
            self.discard_state()?;
            self.fault_detail = None;
            let rejection = find_deletion_rejection(cause);
            let outcome = rejection.map(|reason| writer.reject_call(&mut call, &reason));
            let outcome = InputOutcome { has_timer_changes: true, ..outcome.unwrap_or_default() };
            return Ok(Some(self.advance_position(&mut call, (input, None), outcome)));
        }
        let (entry, fired_timer) = match self.select_handler(timer.is_some(), cause) {
            Handler::Apply => (Entry::Apply, None),
            Handler::Timer(timer_id) => (Entry::HandleTimer, Some(timer_id)),
            Handler::Host { rejection } => {
                self.fault_detail = None;
                let mut outcome = rejection
                    .map(|reason| writer.reject_call(&mut call, &reason))
                    .unwrap_or_default();
                if let Some(InputCause::DismissTimers { end }) = cause {
                    self.timers.dismiss_faults(end);
                    outcome.has_timer_changes = true;
                }
                outcome.has_timer_changes |= self.timers.restore_timer(&record);
                return Ok(Some(self.advance_position(&mut call, (input, timer), outcome)));
            }
        };
        if self.get_program().has_effect_imports() {
            call.effects.begin_input(self.get_program(), &self.key, cause);
        }
        if self.get_program().has_table_imports() {
            let table_version = marks.table_version;
            call.tables =
                Some(TableContext { tables: std::mem::take(&mut self.tables), table_version });
        }
        let guest_time = match timer {
            Some(timer) => timer.guest_time,
            None => marks.original_time.unwrap_or(input.timestamp),
        };
        let result = self.instance.run_call(&mut call, entry, offset.0, guest_time.0);
        if let Some(context) = call.tables.take() {
            self.tables = context.tables;
        }
        let mut result = result?;
        let has_v3_rules = full.sandbox_version >= FormatVersion::V3;
        let setter = Setter { offset, handler: timer, has_v3_rules };
        if call.effects.count > 0 && result.fault.is_none() {
            let changes = (&call.effects.encoded[..], setter);
            result.fault = self.timers.find_limit_fault(fired_timer, changes, full.memory_bytes);
        }

        let outcome = if let Some(fault) = result.fault {
            self.instance.roll_back(&mut call)?;
            if budget.is_allowance_fault(&full, &fault) {
                return Ok(None);
            }
            if let Fault::TableUnavailable(missing) = fault {
                return Err(RuntimeError::TableUnavailable(*missing));
            }
            self.fault_detail = call.find_abort_detail().map(Into::into);
            let reason = fault.describe_rejection(budget.sandbox_version, cause);
            if let Some(timer_id) = fired_timer
                && FaultKind::from_reason_in(budget.sandbox_version, &reason).is_none()
            {
                self.timers.remove_timer(timer_id);
            }
            self.replay_cost.gas += ROLLBACK_GAS;
            writer.reject_call(&mut call, &reason)
        } else {
            self.fault_detail = None;
            self.commit_memory(&mut call)?;
            fired_timer.into_iter().for_each(|timer_id| self.timers.remove_timer(timer_id));
            let mut outcome =
                InputOutcome { output_count: call.output_count, ..Default::default() };
            if call.effects.count > 0 {
                self.effects.clone_from(&call.effects.encoded);
                outcome.has_timer_changes =
                    self.timers.apply_effects(&self.effects, setter) && has_v3_rules;
            }
            if marks.original_time.is_some() {
                self.timers.set_time(guest_time);
            } else if let Some(restored_time) = record.cause.find_restored_time()
                && full.sandbox_version >= FormatVersion::V4
            {
                self.timers.set_time(restored_time);
            } else if has_v3_rules {
                self.timers.advance_time(record.timestamp);
            }
            call.list_outputs().for_each(|data| writer.write_output(OutputBody::Data(data)));
            outcome
        };
        let outcome = InputOutcome { gas_used: result.gas_used, ..outcome };
        Ok(Some(self.advance_position(&mut call, (input, timer), outcome)))
    }

    /// Keeps the writes of `call`, and shows them to the capture and the tracker.
    #[inline]
    fn commit_memory(&mut self, call: &mut Call) -> Result<(), RuntimeError> {
        let capture = self.capture.as_mut().filter(|capture| !capture.is_complete());
        if capture.is_some() || self.tracker.is_some() {
            self.instance.flush_undo_log(call)?;
        }
        capture.into_iter().for_each(|capture| capture.preserve_pages(&call.undo_log));
        self.instance.commit_call(call)?;
        if let Some(tracker) = &mut self.tracker
            && !tracker.record_call(&self.instance, &call.undo_log)
        {
            self.stop_tracking();
        }
        Ok(())
    }

    #[inline]
    fn select_handler(&mut self, is_due_timer: bool, cause: Option<InputCause<'_>>) -> Handler {
        let offset = self.position.next_input_offset;
        let timer_index = is_due_timer.then_some(self.position.timer_count);
        let mut skips = self.skips.iter().rev().take_while(|skip| skip.offset == offset);
        // An input that stands for a timer takes the skip of a timer that did not precede it, which
        // under the rules of format version 2 is its own.
        let next_timer_index = Some(self.position.timer_count);
        let is_timer =
            |id| matches!(cause, Some(InputCause::Timer { timer_id, .. }) if timer_id == id);
        let is_selected = |skip: &&Skip| {
            let has_index = skip.timer_index == timer_index
                || (skip.timer_index == next_timer_index
                    && cause.is_some_and(InputCause::fires_timers));
            has_index && skip.timer_id.is_none_or(is_timer)
        };
        if let Some(skip) = skips.find(is_selected) {
            return Handler::Host { rejection: Some(skip.reason.clone()) };
        }
        match cause {
            None | Some(InputCause::Message { .. }) => Handler::Apply,
            Some(InputCause::Timer { timer_id, deadline, .. })
                if is_due_timer || self.timers.is_fired_by_input(timer_id, deadline) =>
            {
                let fault = if !self.get_program().has_timer_handler() {
                    Fault::Trap("the module does not export `handle_timer`")
                } else if timer_index >= Some(MAX_TIMERS_PER_INPUT) {
                    Fault::Trap("2147483648 timers have fired before one input")
                } else {
                    return Handler::Timer(timer_id);
                };
                Handler::Host { rejection: Some(fault.to_string()) }
            }
            Some(
                InputCause::Timer { .. }
                | InputCause::RedriveTimers { .. }
                | InputCause::DismissTimers { .. }
                | InputCause::Deletion
                | InputCause::RestoreTimer { .. }
                | InputCause::AdvanceTime { .. },
            ) => Handler::Host { rejection: None },
        }
    }

    /// Passes `timer`, or else `input`. The transcript of `call` is its link.
    #[inline]
    fn advance_position(
        &mut self,
        call: &mut Call,
        (input, timer): (&InputRecord<'_>, Option<DueTimer>),
        mut outcome: InputOutcome,
    ) -> InputOutcome {
        let position = &mut self.position;
        let has_inline_cause =
            timer.is_none() && self.effects.is_empty() && input.cause.get_marks().author.is_some();
        if has_inline_cause {
            chain::record_cause(&mut call.transcript, input.cause.0);
        }
        position.chain_hash = chain::hash_link(&call.transcript);
        if let Some(timer) = timer {
            position.chain_hash = chain::hash_timer(&position.chain_hash, &timer, &self.effects);
            position.timer_count += 1;
            outcome.has_timer_changes = true;
            if outcome.is_rejected {
                self.timers.record_fault(&timer, input);
            }
        } else {
            if !has_inline_cause && (!input.cause.0.is_empty() || !self.effects.is_empty()) {
                position.chain_hash =
                    chain::hash_effects(&position.chain_hash, input.cause.0, &self.effects);
            }
            (position.next_input_offset, position.timer_count) = (input.offset + 1, 0);
            while self.skips.pop_if(|skip| skip.offset == input.offset).is_some() {}
        }
        position.output_tail.0 += u64::from(outcome.output_count);
        self.replay_cost.input_count += 1;
        self.replay_cost.input_bytes += call.argument_range.len() as u64;
        self.replay_cost.gas += outcome.gas_used;
        outcome
    }
}
