//! What one consumer group has received and committed, and the checks that it skips no output.

use std::{collections::BTreeMap, time::Duration};

use kafka_protocol::records::Record;
use tailfold_protocol::Timestamp;

use crate::{
    check::{Violation, ensure},
    kafka::{
        CONSUMER_APP,
        outputs::{ObservedOutput, OutputLog},
    },
};

/// Exceeds the time between an event and its observation, and is far below every lifetime.
const AGE_TOLERANCE: Duration = Duration::from_secs(5 * 60);
const MIN_OFFSET_LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);

#[derive(Default)]
struct PartitionRecording {
    /// By offset.
    records: BTreeMap<i64, Record>,
    /// The greatest position of any member.
    position: i64,
    /// The greatest offset to which a member was entitled to reset. Earlier outputs can be missing.
    reset_offset: i64,
    has_commit: bool,
}

pub struct GroupRecording {
    name: String,
    audit_horizon: Duration,
    partitions: BTreeMap<i32, PartitionRecording>,
    /// The true time of the coordinator's last answer.
    used_at: Timestamp,
    /// Whether the members have closed until the next round.
    pub is_closed: bool,
}

/// Returns the key, the output offset and the content of each output that the consumers read.
pub fn list_outputs(outputs: &OutputLog) -> impl Iterator<Item = (&str, usize, &ObservedOutput)> {
    let workloads = outputs.workloads.iter().filter(|((app, _), _)| *app == CONSUMER_APP.0);
    workloads.flat_map(|((_, key), outputs)| {
        outputs.iter().enumerate().map(|(offset, output)| (key.as_str(), offset, output))
    })
}

/// Returns the partition and the offset.
pub fn get_coordinates(output: &ObservedOutput) -> (i32, i64) {
    (output.shard.0 as i32, output.sequence.0 as i64)
}

pub fn may_be_trimmed(output: &ObservedOutput, time: Timestamp, audit_horizon: Duration) -> bool {
    time.duration_since(output.observed_at) + AGE_TOLERANCE >= audit_horizon
}

impl GroupRecording {
    pub fn new(name: String, audit_horizon: Duration) -> Self {
        let (partitions, used_at, is_closed) = Default::default();
        Self { name, audit_horizon, partitions, used_at, is_closed }
    }

    fn get_partition(&mut self, partition: i32) -> &mut PartitionRecording {
        self.partitions.entry(partition).or_default()
    }

    pub fn record_position(&mut self, partition: i32, position: i64) {
        let history = self.get_partition(partition);
        history.position = history.position.max(position);
    }

    pub fn record_commit(&mut self, partition: i32) {
        self.get_partition(partition).has_commit = true;
    }

    pub fn record_use(&mut self, time: Timestamp) {
        let lifetime = self.audit_horizon.max(MIN_OFFSET_LIFETIME);
        if time.duration_since(self.used_at) + AGE_TOLERANCE >= lifetime {
            self.partitions.values_mut().for_each(|history| history.has_commit = false);
        }
        self.used_at = time;
    }

    /// Returns whether the coordinator has answered since the last jump of the clocks.
    pub fn is_recently_used(&self, time: Timestamp) -> bool {
        time.duration_since(self.used_at) < AGE_TOLERANCE
    }

    pub fn observe_record(&mut self, partition: i32, record: Record) -> Result<(), Violation> {
        let get_content = |record: &Record| {
            (record.key.clone(), record.value.clone(), record.headers.clone(), record.timestamp)
        };
        let records = &mut self.get_partition(partition).records;
        let first = records.entry(record.offset).or_insert_with(|| record.clone());
        ensure!(
            get_content(first) == get_content(&record),
            Outputs,
            "partition {partition} returned {first:?} and then {record:?}"
        );
        Ok(())
    }

    /// Checks an `OffsetFetch` response without an offset.
    pub fn observe_missing_commit(&mut self, partition: i32) -> Result<(), Violation> {
        ensure!(
            !self.get_partition(partition).has_commit,
            Durability,
            "group {} has lost its committed offset of partition {partition}",
            self.name
        );
        Ok(())
    }

    /// An offset is out of range only if an output at or after it was trimmed.
    pub fn observe_out_of_range(
        &self,
        (partition, offset): (i32, i64),
        outputs: &OutputLog,
        time: Timestamp,
    ) -> Result<(), Violation> {
        let has_lost_output = list_outputs(outputs).any(|(.., output)| {
            ((partition, offset)..(partition, i64::MAX)).contains(&get_coordinates(output))
                && may_be_trimmed(output, time, self.audit_horizon)
        });
        ensure!(
            has_lost_output,
            Outputs,
            "offset {offset} of group {} in partition {partition} is out of range, although no \
             output at or after it has expired",
            self.name
        );
        Ok(())
    }

    /// Checks a reset to the earliest or the latest offset.
    pub fn observe_reset(
        &mut self,
        (partition, offset): (i32, i64),
        is_earliest: bool,
        outputs: &OutputLog,
        time: Timestamp,
    ) -> Result<(), Violation> {
        let skipped = list_outputs(outputs).find(|(.., output)| {
            ((partition, 0)..(partition, offset)).contains(&get_coordinates(output))
                && !may_be_trimmed(output, time, self.audit_horizon)
        });
        ensure!(
            !is_earliest || skipped.is_none(),
            Outputs,
            "the earliest offset of partition {partition} is {offset}, after {skipped:?}"
        );
        let history = self.get_partition(partition);
        history.reset_offset = history.reset_offset.max(offset);
        Ok(())
    }

    fn has_passed(&self, output: &ObservedOutput) -> bool {
        let (partition, offset) = get_coordinates(output);
        self.partitions.get(&partition).is_some_and(|history| offset < history.position)
    }

    pub fn find_unread_output(&self, outputs: &OutputLog) -> Option<String> {
        let unread = list_outputs(outputs).find(|(.., output)| !self.has_passed(output))?;
        Some(format!("group {} has not reached {unread:?}", self.name))
    }

    /// Requires each output that the group has passed to equal the record that it received.
    pub fn verify_records(&self, outputs: &OutputLog) -> Result<(), Violation> {
        for (key, output_offset, output) in list_outputs(outputs) {
            let (partition, offset) = get_coordinates(output);
            let Some(history) = self.partitions.get(&partition) else { continue };
            let Some(record) = history.records.get(&offset) else {
                ensure!(
                    !(history.reset_offset..history.position).contains(&offset),
                    Outputs,
                    "group {} skipped output {output_offset} of {key}: {output:?}",
                    self.name
                );
                continue;
            };
            let get_header = |name: &'static str| record.headers.get(name.as_bytes())?.as_deref();
            let is_equal = record.key.as_deref() == Some(key.as_bytes())
                && get_header("output_offset") == Some(output_offset.to_string().as_bytes())
                && record.timestamp == output.commit_time_ms
                && record.value.is_some()
                && get_header("rejected").is_some() == output.value.is_none()
                && output.value.as_ref().is_none_or(|value| record.value.as_deref() == Some(value));
            ensure!(
                is_equal,
                Outputs,
                "output {output_offset} of {key} is {output:?}, and was fetched as {record:?}"
            );
        }
        Ok(())
    }
}
