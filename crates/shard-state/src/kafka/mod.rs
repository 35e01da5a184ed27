//! The replicated state that a shard keeps for Kafka clients.

mod apply;
mod groups;
mod streams;
mod watermarks;

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, Timestamp,
    kafka::{
        KafkaCommand, KafkaProducerId, KafkaResponse, Part, StreamId,
        sequences::{PartVerdict, StreamState},
        warnings::ProducerWarnings,
    },
    records::AppendBatch,
};

pub(crate) use self::groups::MIN_OFFSET_LIFETIME;
use self::{
    groups::Groups,
    streams::{StreamRules, Streams},
    watermarks::Watermarks,
};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct KafkaState {
    last_producer_id: KafkaProducerId,
    streams: BTreeMap<AppId, Streams>,
    /// The sum of [`Self::list_sizes`].
    #[serde(skip)]
    pub(crate) stream_bytes: usize,
    pub groups: Groups,
    pub watermarks: Watermarks,
    next_expiry_at: Timestamp,
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub warnings: ProducerWarnings,
}

impl KafkaState {
    /// Returns the memory of each application's producers.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.streams.iter().map(|(app, streams)| (*app, streams.get_size_bytes()))
    }

    pub(crate) fn measure_streams(&mut self) {
        self.stream_bytes = self.list_sizes().map(|(_, size_bytes)| size_bytes).sum();
    }

    fn update_streams<T>(&mut self, app: AppId, update: impl FnOnce(&mut Streams) -> T) -> T {
        let streams = self.streams.entry(app).or_default();
        self.stream_bytes -= streams.get_size_bytes();
        let result = update(streams);
        self.stream_bytes += streams.get_size_bytes();
        result
    }

    /// Returns the response, and the records that the caller must save.
    fn apply_command(
        &mut self,
        command: KafkaCommand,
        rules: &StreamRules,
    ) -> Result<(KafkaResponse, Option<AppendBatch>), Error> {
        let time = rules.time;
        let response = match command {
            KafkaCommand::AppendPart(Part { stream, header, records, .. }) => {
                let is_new = self.update_streams(stream.app, |streams| {
                    streams.accept_part(stream, &header, rules)
                })? == PartVerdict::Save;
                return Ok((KafkaResponse::Done, is_new.then_some(records)));
            }
            KafkaCommand::AllocateProducerId { shard } => {
                self.last_producer_id = self.last_producer_id.create_successor(shard, time);
                KafkaResponse::ProducerId(self.last_producer_id)
            }
            KafkaCommand::ResumeStream { stream, epoch, pipeline_id } => {
                KafkaResponse::Stream(self.update_streams(stream.app, |streams| {
                    streams.resume_stream(stream, (epoch, pipeline_id), rules)
                })?)
            }
            KafkaCommand::SealStream { stream, epoch } => {
                KafkaResponse::Stream(self.update_streams(stream.app, |streams| {
                    streams.seal_stream(stream, epoch, rules)
                })?)
            }
            KafkaCommand::RecordRefusal { stream, epoch, end } => {
                self.update_streams(stream.app, |streams| {
                    streams.record_refusal(stream, (epoch, end), rules)
                })?;
                KafkaResponse::Done
            }
            KafkaCommand::RecordWarning(warning) => {
                self.warnings.record_warning(warning, time);
                KafkaResponse::Done
            }
            KafkaCommand::FindCoordinator { group, candidate, owner } => {
                let group = self.groups.claim_group((group, owner), candidate, time)?;
                KafkaResponse::Coordinator(group.coordinator)
            }
            KafkaCommand::LoadGroup { group, candidate, owner } => {
                self.groups.load_group((group, owner), candidate, time)?
            }
            KafkaCommand::UpdateGroup { group, coordinator, revision, update } => {
                self.groups.update_group(&group, (coordinator, revision), update, time)
            }
        };
        Ok((response, None))
    }

    fn expire_entries(&mut self, rules: &StreamRules) {
        let StreamRules { time, audit_horizon, .. } = *rules;
        // A shard in format version 1 has no entries, and must keep the default state.
        if time >= self.next_expiry_at
            && !(self.streams.is_empty() && self.groups.is_empty() && self.warnings.is_empty())
        {
            self.next_expiry_at = time.saturating_add(EXPIRY_INTERVAL);
            self.streams.values_mut().for_each(|streams| streams.expire_streams(rules));
            self.measure_streams();
            self.warnings.expire_warnings(time);
            self.groups.expire_groups(time, audit_horizon);
        }
    }
}

/// The states of streams after the parts that are proposed and not applied, each with the time of
/// its last part.
#[derive(Default)]
pub struct SpeculativeStreams(BTreeMap<StreamId, (StreamState, Timestamp)>);

impl SpeculativeStreams {
    /// Returns whether `part` is certain to be saved at `time`, if no epoch rises before it.
    pub fn predict_part(&mut self, applied: &KafkaState, part: &Part, time: Timestamp) -> bool {
        let id = part.stream;
        let state = (self.0.get(&id).map(|(state, _)| state))
            .or_else(|| applied.streams.get(&id.app)?.find_active_stream(id, time));
        let Some(mut state) = state.cloned() else { return false };
        let is_saved = state.accept_part(&part.header) == Ok(PartVerdict::Save);
        self.0.insert(id, (state, time));
        is_saved
    }

    pub fn record_applied_entry(&mut self, time: Timestamp) {
        self.0.retain(|_, (_, part_time)| *part_time > time);
    }
}
