//! Checks a recorded history against the promises.
//!
//! Workloads are independent, so each is checked alone. Its final input log fixes the order of its
//! appends, and the reference fold of that log fixes every output and every state. Each
//! observation is then compared with those values, which needs no search.

use std::{
    collections::{BTreeMap, HashMap},
    fmt,
    ops::Range,
    time::Duration,
};

use serde::Serialize;
use serde_json::Value;
use tailfold_protocol::Timestamp;

use super::{
    event::{AppendResult, Event, FinalLogs, Input, Observation, Output, StatePoint, StateRefusal},
    horizon::HorizonCheck,
    linearizability::check_linearizability,
    reference::{Reference, fold_inputs},
    upgrades::check_upgrades,
};
use crate::{
    clock::to_ms,
    gateway_client::StateBody,
    violation::{Promise, Violations},
};

/// The largest accepted difference between a timestamp and the recorder's wall clock.
const MAX_CLOCK_ERROR_US: i64 = 5_000_000;

/// Every operation that a [`super::Recorder`] observed.
#[derive(Clone, Debug, Default)]
pub struct Recording {
    /// The recorder's wall clock when its monotonic clock read 0.
    pub start_time: Timestamp,
    pub audit_horizon: Duration,
    /// The request of each deployment, from deployment 1.
    pub deployments_us: Vec<Range<u64>>,
    /// Events of one client and key are in the order of their occurrence.
    pub events: Vec<Event>,
    /// The clients that must receive every output.
    pub subscribers: Vec<String>,
    /// Intervals without a reachable log majority or agent. A stall restarts when one ends.
    pub outages_us: Vec<Range<u64>>,
}

/// The counts of checked operations and the violations among them.
#[derive(Debug, Default, Serialize)]
pub struct RecordingReport {
    pub saved_input_count: u64,
    pub refused_append_count: u64,
    pub unknown_append_count: u64,
    /// Acknowledgements of an input that was already acknowledged.
    pub repeated_acknowledgement_count: u64,
    pub read_count: u64,
    pub delivery_count: u64,
    pub state_query_count: u64,
    pub call_count: u64,
    pub live_query_count: u64,
    pub horizon_refusal_count: u64,
    pub trimmed_input_count: u64,
    pub migration_count: u64,
    /// The guest makes a quarter of the migrations fail.
    pub failed_migration_count: u64,
    /// From an input's first attempt, or the previous output, to its output's first delivery.
    pub max_stall_ms: f64,
    #[serde(flatten)]
    pub violations: Violations,
}

impl fmt::Display for RecordingReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { saved_input_count, refused_append_count, unknown_append_count, .. } = self;
        let Self { repeated_acknowledgement_count, read_count, state_query_count, .. } = self;
        let Self { delivery_count, max_stall_ms, violations, .. } = self;
        let Self { horizon_refusal_count, trimmed_input_count, .. } = self;
        let Self { call_count, live_query_count, migration_count, failed_migration_count, .. } =
            self;
        write!(
            formatter,
            "appends     {saved_input_count} saved, {refused_append_count} refused, \
             {unknown_append_count} unknown, {repeated_acknowledgement_count} repeated\n\
             reads       {read_count}, of which {state_query_count} replays, {live_query_count} live \
             queries and {call_count} calls\n\
             horizon     {horizon_refusal_count} queries refused, {trimmed_input_count} inputs trimmed\n\
             migrations  {migration_count}, of which the guest refused {failed_migration_count}\n\
             deliveries  {delivery_count}, longest stall {max_stall_ms:.0} ms\n\
             result      {violations}"
        )
    }
}

/// Checks each workload of `history`. A stall longer than `max_stall_us` is a violation.
pub fn check_recording(history: &Recording, max_stall_us: u64) -> RecordingReport {
    let mut events_by_key = BTreeMap::<&str, Vec<&Event>>::new();
    for event in &history.events {
        events_by_key.entry(&event.key).or_default().push(event);
    }
    let mut report = RecordingReport::default();
    for (key, events) in &events_by_key {
        let final_logs = events.iter().find_map(|event| match &event.observation {
            Observation::FinalLogs(logs) => Some((logs, event.returned_us)),
            _ => None,
        });
        let Some((logs, end_us)) = final_logs else {
            report.violations.add(Promise::DurableInputs, key, "the final logs are missing".into());
            continue;
        };
        let (inputs, Reference { outputs, states, migration_results }) =
            (&logs.inputs, fold_inputs(logs));
        let mut check =
            WorkloadCheck { history, key, events, inputs, outputs, states, report: &mut report };
        let appends_us = check.check_appends();
        check.check_final_outputs(&logs.outputs);
        check.check_reads();
        check.check_horizon(logs, &appends_us, end_us);
        check.check_migrations(logs, &migration_results, &appends_us);
        let first_deliveries_us = check.check_deliveries();
        check.check_stalls(&appends_us, &first_deliveries_us, max_stall_us);
        check_linearizability(key, events, &appends_us, &mut report.violations);
    }
    report
}

struct WorkloadCheck<'a> {
    history: &'a Recording,
    key: &'a str,
    events: &'a [&'a Event],
    inputs: &'a [Input],
    outputs: Vec<Output>,
    states: Vec<Value>,
    report: &'a mut RecordingReport,
}

impl WorkloadCheck<'_> {
    fn add_violation(&mut self, promise: Promise, description: String) {
        self.report.violations.add(promise, self.key, description);
    }

    fn check_final_outputs(&mut self, outputs: &[Output]) {
        let mut offsets = 0..outputs.len().max(self.outputs.len());
        if let Some(offset) =
            offsets.find(|offset| outputs.get(*offset) != self.outputs.get(*offset))
        {
            let (expected, actual) = (self.outputs.get(offset), outputs.get(offset));
            let description = format!("final output log: expected {expected:?}, actual {actual:?}");
            self.add_violation(Promise::ExactOutputs, description);
        }
    }

    fn check_horizon(&mut self, logs: &FinalLogs, appends_us: &[Range<u64>], end_us: u64) {
        self.report.trimmed_input_count += logs.trimmed_input_count as u64;
        let end_time = Timestamp(self.history.start_time.0 + end_us as i64 + MAX_CLOCK_ERROR_US);
        let check = HorizonCheck::new(logs, appends_us, self.history.audit_horizon, end_time);
        for description in self.events.iter().filter_map(|event| check.check_event(event).err()) {
            self.add_violation(Promise::AuditHorizon, description);
        }
    }

    fn check_migrations(&mut self, logs: &FinalLogs, results: &[bool], appends_us: &[Range<u64>]) {
        self.report.migration_count += results.len() as u64;
        self.report.failed_migration_count +=
            results.iter().filter(|is_migrated| !**is_migrated).count() as u64;
        if let Err(description) =
            check_upgrades(logs, results, &self.history.deployments_us, appends_us)
        {
            self.add_violation(Promise::OrderedUpgrades, description);
        }
    }

    fn has_outputs(&self, from: u64, outputs: &[Output]) -> bool {
        outputs.is_empty()
            || self.outputs.get(from as usize..).is_some_and(|rest| rest.starts_with(outputs))
    }

    /// Returns, for each saved input, the interval from the first attempt that can have saved it
    /// to its first acknowledgement.
    fn check_appends(&mut self) -> Vec<Range<u64>> {
        let mut first_attempts_us = HashMap::<&[u8], u64>::new();
        let mut acknowledgements_us = HashMap::<&[u8], u64>::new();
        for event in self.events {
            let Observation::Append { data, result } = &event.observation else { continue };
            match *result {
                AppendResult::NotSaved { .. } => {
                    self.report.refused_append_count += 1;
                    continue;
                }
                AppendResult::Unknown { .. } => self.report.unknown_append_count += 1,
                AppendResult::SavedInOrder => {
                    acknowledgements_us.insert(data, event.returned_us);
                }
                AppendResult::Saved { offset, timestamp } => {
                    let is_repeated = acknowledgements_us.contains_key(data.as_slice());
                    acknowledgements_us.entry(data).or_insert(event.returned_us);
                    self.report.repeated_acknowledgement_count += u64::from(is_repeated);
                    let saved = self.inputs.get(offset as usize);
                    if saved != Some(&Input { offset, timestamp, data: data.clone() }) {
                        let description = format!("the final log has {saved:?} after {event:?}");
                        self.add_violation(Promise::DurableInputs, description);
                    }
                }
            }
            let first_attempt_us = first_attempts_us.entry(data).or_insert(u64::MAX);
            *first_attempt_us = event.invoked_us.min(*first_attempt_us);
        }

        let mut offsets_by_data = HashMap::<&[u8], u64>::new();
        let mut previous_timestamp = Timestamp(i64::MIN);
        for (offset, input) in (0..).zip(self.inputs) {
            if let Some(first_offset) = offsets_by_data.insert(&input.data, offset) {
                let description = format!("{input:?} repeats the input at offset={first_offset}");
                self.add_violation(Promise::SavedOnce, description);
            }
            let attempt_us = first_attempts_us.get(input.data.as_slice());
            let (Some(attempt_us), true) = (attempt_us, input.offset == offset) else {
                let description =
                    format!("{input:?} at index={offset} was refused, never sent or misnumbered");
                self.add_violation(Promise::DurableInputs, description);
                continue;
            };
            let acknowledged_us = acknowledgements_us.get(input.data.as_slice());
            let stamped_us = input.timestamp.0 - self.history.start_time.0;
            if input.timestamp < previous_timestamp
                || stamped_us < *attempt_us as i64 - MAX_CLOCK_ERROR_US
                || acknowledged_us
                    .is_some_and(|time_us| stamped_us > *time_us as i64 + MAX_CLOCK_ERROR_US)
            {
                let error_ms = (stamped_us - *attempt_us as i64) / 1000;
                let description =
                    format!("{input:?} follows {previous_timestamp:?}, error_ms={error_ms}");
                self.add_violation(Promise::ValidTimestamps, description);
            }
            previous_timestamp = input.timestamp;
        }
        self.check_producer_order(&offsets_by_data);
        self.report.saved_input_count += self.inputs.len() as u64;
        let find_interval_us = |data: &[u8]| {
            *first_attempts_us.get(data).unwrap_or(&0)
                ..*acknowledgements_us.get(data).unwrap_or(&u64::MAX)
        };
        self.inputs.iter().map(|input| find_interval_us(&input.data)).collect()
    }

    /// Checks the inputs that were acknowledged without an offset.
    fn check_producer_order(&mut self, offsets_by_data: &HashMap<&[u8], u64>) {
        let mut last_offsets = HashMap::new();
        for event in self.events {
            let Observation::Append { data, result: AppendResult::SavedInOrder } =
                &event.observation
            else {
                continue;
            };
            let Some(offset) = offsets_by_data.get(data.as_slice()) else {
                self.add_violation(
                    Promise::DurableInputs,
                    format!("the final log lacks the input of {event:?}"),
                );
                continue;
            };
            if last_offsets.insert(&event.client, offset) > Some(offset) {
                self.add_violation(
                    Promise::Linearizability,
                    format!("{event:?} overtook an earlier input of its producer"),
                );
            }
        }
    }

    fn check_reads(&mut self) {
        let mut digests_by_offset = HashMap::new();
        for event in self.events {
            let (promise, is_correct) = match &event.observation {
                Observation::ReadInputs { from, inputs } => {
                    let rest = self.inputs.get(*from as usize..).unwrap_or_default();
                    (Promise::DurableInputs, rest.starts_with(inputs))
                }
                Observation::ReadOutputs { from, outputs } => {
                    (Promise::ExactOutputs, self.has_outputs(*from, outputs))
                }
                Observation::Describe { input_tail, next_input_offset, output_tail } => {
                    let output_count = self
                        .outputs
                        .partition_point(|output| output.input_offset < *next_input_offset);
                    let is_consistent =
                        next_input_offset <= input_tail && *output_tail == output_count as u64;
                    (Promise::ExactOutputs, is_consistent)
                }
                Observation::Call { input_offset, outputs } => {
                    self.report.call_count += 1;
                    let find_end =
                        |end| self.outputs.partition_point(|output| output.input_offset < end);
                    let expected =
                        &self.outputs[find_end(*input_offset)..find_end(input_offset + 1)];
                    (Promise::ExactOutputs, outputs == expected)
                }
                Observation::LiveState { offset, state } => {
                    self.report.live_query_count += 1;
                    let expected = if *offset == 0 {
                        Some(&Value::Null)
                    } else {
                        self.states.get(*offset as usize)
                    };
                    (Promise::ExactReplay, expected == Some(state))
                }
                Observation::State { point, answer: Ok(answer) } => {
                    self.report.state_query_count += 1;
                    let digest = *digests_by_offset.entry(answer.offset).or_insert(&answer.digest);
                    (
                        Promise::ExactReplay,
                        *digest == answer.digest && self.has_state(*point, answer),
                    )
                }
                Observation::State {
                    point: StatePoint::Time(time),
                    answer: Err(StateRefusal::AfterEnd),
                } => {
                    let invoked_at = self.history.start_time.0 + event.invoked_us as i64;
                    (Promise::ExactReplay, time.0 > invoked_at - MAX_CLOCK_ERROR_US)
                }
                Observation::State { answer: Err(refusal), .. } => {
                    self.report.horizon_refusal_count +=
                        u64::from(*refusal == StateRefusal::BeforeHorizon);
                    (Promise::ExactReplay, !matches!(refusal, StateRefusal::Unexpected(_)))
                }
                _ => continue,
            };
            self.report.read_count += 1;
            if !is_correct {
                self.add_violation(promise, format!("{event:?} differs from the reference"));
            }
        }
    }

    fn has_state(&self, point: StatePoint, answer: &StateBody) -> bool {
        let expected_offset = match point {
            StatePoint::Latest => answer.offset,
            StatePoint::Offset(offset) => offset,
            StatePoint::Time(time) => {
                self.inputs.partition_point(|input| input.timestamp <= time) as u64
            }
        };
        answer.offset == expected_offset
            && self.states.get(answer.offset as usize) == Some(&answer.state)
    }

    /// Returns the time of each output's first delivery to any subscriber.
    fn check_deliveries(&mut self) -> Vec<u64> {
        let mut first_deliveries_us = vec![u64::MAX; self.outputs.len()];
        let subscribers = self.history.subscribers.iter();
        let mut tails: BTreeMap<&str, Option<usize>> =
            subscribers.map(|name| (name.as_str(), Some(0))).collect();
        for event in self.events {
            let Observation::Delivery { output } = &event.observation else { continue };
            self.report.delivery_count += 1;
            let tail = tails.entry(&event.client).or_insert(Some(0));
            let Some(offset) = *tail else { continue };
            let expected = self.outputs.get(offset);
            *tail = (expected == Some(output)).then_some(offset + 1);
            if tail.is_some() {
                first_deliveries_us[offset] = first_deliveries_us[offset].min(event.returned_us);
            } else {
                self.add_violation(
                    Promise::ExactOutputs,
                    format!("expected {expected:?}, actual {event:?}"),
                );
            }
        }
        for (client, tail) in tails {
            if let Some(tail) = tail.filter(|tail| *tail < self.outputs.len()) {
                let description =
                    format!("{client} received {tail} of {} outputs", self.outputs.len());
                self.add_violation(Promise::ExactOutputs, description);
            }
        }
        first_deliveries_us
    }

    fn check_stalls(
        &mut self,
        appends_us: &[Range<u64>],
        first_deliveries_us: &[u64],
        limit_us: u64,
    ) {
        let (mut previous_delivery_us, mut max_stall) = (0, (0, 0));
        for (output, &delivered_us) in self.outputs.iter().zip(first_deliveries_us) {
            if delivered_us == u64::MAX {
                break;
            }
            let outages =
                self.history.outages_us.iter().filter(|outage| outage.start <= delivered_us);
            let start_us = (outages.map(|outage| outage.end))
                .chain([appends_us[output.input_offset as usize].start, previous_delivery_us])
                .max();
            max_stall =
                max_stall.max((delivered_us.saturating_sub(start_us.unwrap_or(0)), delivered_us));
            previous_delivery_us = delivered_us;
        }
        let (stall_us, end_us) = max_stall;
        self.report.max_stall_ms = self.report.max_stall_ms.max(to_ms(stall_us));
        if stall_us > limit_us {
            let description =
                format!("output stalled for {} ms until time_us={end_us}", stall_us / 1000);
            self.add_violation(Promise::BoundedStall, description);
        }
    }
}
