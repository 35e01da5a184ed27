//! The sequences of idempotent Kafka producers, and their expiry.
//!
//! A stream is kept for the audit horizon after its last part. A table above half of its limit
//! evicts the streams that have been idle longest, and a full one refuses new streams.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, Timestamp,
    kafka::{
        StreamId,
        history::SavedBatch,
        sequences::{MIN_STREAM_LIFETIME, PartHeader, PartVerdict, StreamReport, StreamState},
    },
    version::{FormatVersion, since_v3, since_v4},
};

/// The lifetime of an idle stream before format version 3, and its minimum from then on.
const DAY: Duration = Duration::from_hours(24);
/// The limit of format version 2.
const DEFAULT_MAX_STREAM_COUNT: usize = 32_768;
/// An entry with one part and a full history, and its share of the tree's unused capacity.
const STREAM_BYTES: usize = 2048;

/// The values of the shard on which a change to its streams depends.
#[derive(Clone, Copy)]
pub struct StreamRules {
    pub time: Timestamp,
    pub version: FormatVersion,
    pub audit_horizon: Duration,
    /// Of each application.
    pub max_stream_count: Option<usize>,
}

impl StreamRules {
    fn get_max_stream_count(&self) -> usize {
        self.max_stream_count.unwrap_or(DEFAULT_MAX_STREAM_COUNT)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Stream {
    state: StreamState,
    /// The time of the last part that did not set `repeated_at`, or else of the entry's creation.
    last_active_at: Timestamp,
    /// Whether the entry has received a part, in any epoch.
    #[serde(default, with = "since_v3")]
    has_received_part: bool,
    /// The time of the last duplicate part with evidence. It is not reported, because the producer can
    /// still hold later batches that another shard saved long before.
    #[serde(default, with = "since_v4")]
    repeated_at: Timestamp,
}

impl Stream {
    fn has_history(&self) -> bool {
        self.has_received_part || self.state.get_saved_end() > 0
    }

    fn get_last_part_time(&self) -> Timestamp {
        self.last_active_at.max(self.repeated_at)
    }

    fn is_idle_for(&self, duration: Duration, time: Timestamp) -> bool {
        time.duration_since(self.get_last_part_time()) >= duration
    }
}

/// The streams of one application.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Streams {
    by_id: BTreeMap<StreamId, Stream>,
    expired_through: Option<Timestamp>,
    #[serde(default, with = "since_v3")]
    evicted_through: Option<Timestamp>,
}

impl Streams {
    pub fn get_size_bytes(&self) -> usize {
        self.by_id.len() * STREAM_BYTES
    }

    pub fn resume_stream(
        &mut self,
        id: StreamId,
        (epoch, pipeline_id): (i16, Option<u64>),
        rules: &StreamRules,
    ) -> Result<StreamReport, Error> {
        if let Some(pipeline_id) = pipeline_id {
            self.open_stream(id, rules)?.state.register_pipeline(epoch, pipeline_id);
        } else if epoch > 0 {
            self.open_stream(id, rules)?.state.raise_epoch(epoch);
        } else if rules.version >= FormatVersion::V3 {
            // A refusal of the first part would come after other shards had saved theirs.
            self.check_capacity(id, rules)?;
        }
        Ok(self.build_report(id))
    }

    pub fn seal_stream(
        &mut self,
        id: StreamId,
        epoch: i16,
        rules: &StreamRules,
    ) -> Result<StreamReport, Error> {
        self.open_stream(id, rules)?.state.seal_epoch(epoch);
        Ok(self.build_report(id))
    }

    pub fn record_refusal(
        &mut self,
        id: StreamId,
        (epoch, end): (i16, u64),
        rules: &StreamRules,
    ) -> Result<(), Error> {
        self.open_stream(id, rules)?.state.record_refusal(epoch, end);
        Ok(())
    }

    fn build_report(&self, id: StreamId) -> StreamReport {
        let Self { expired_through, evicted_through, .. } = *self;
        let mut report = StreamReport { expired_through, evicted_through, ..Default::default() };
        if let Some(stream) = self.by_id.get(&id) {
            report.state = stream.state.clone();
            if stream.has_history() {
                report.last_active_at = stream.last_active_at;
            }
        }
        report
    }

    pub fn accept_part(
        &mut self,
        id: StreamId,
        header: &PartHeader,
        rules: &StreamRules,
    ) -> Result<PartVerdict, Error> {
        // A frozen gateway can hold a part until the state that shows its retry is removed.
        if rules.version >= FormatVersion::V3
            && self.expired_through > header.expired_through
            && !self.by_id.get(&id).is_some_and(Stream::has_history)
        {
            return Err(Error::ProducerExpired);
        }
        let stream = self.open_stream(id, rules)?;
        let verdict = stream.state.accept_part(header);
        // A refused part leaves no sequence here, so it must not hide any shard's removal of the stream.
        if header.evidence.is_some() && verdict == Ok(PartVerdict::Duplicate) {
            stream.repeated_at = rules.time;
        } else if header.evidence.is_none() || verdict.is_ok() {
            stream.last_active_at = rules.time;
            stream.has_received_part = rules.version >= FormatVersion::V3;
        }
        verdict
    }

    /// Returns the history's entry for the batch of an accepted part.
    pub fn find_saved_batch(
        &mut self,
        id: StreamId,
        header: &PartHeader,
    ) -> Option<&mut SavedBatch> {
        self.by_id
            .get_mut(&id)?
            .state
            .history
            .find_batch(header.epoch, header.evidence?.whole_batch)
    }

    /// Returns the state of a stream that cannot have expired by `time`.
    pub fn find_active_stream(&self, id: StreamId, time: Timestamp) -> Option<&StreamState> {
        let stream = self.by_id.get(&id).filter(|stream| stream.has_history())?;
        (!stream.is_idle_for(MIN_STREAM_LIFETIME, time)).then_some(&stream.state)
    }

    pub fn expire_streams(&mut self, rules: &StreamRules) {
        let (time, kept_count) = (rules.time, rules.get_max_stream_count() / 2);
        if rules.version < FormatVersion::V3 {
            let lifetime = if self.by_id.len() > kept_count { MIN_STREAM_LIFETIME } else { DAY };
            self.remove_streams(time.saturating_sub(lifetime));
            return;
        }
        self.remove_streams(time.saturating_sub(rules.audit_horizon.max(DAY)));
        if let Some(index) = self.by_id.len().checked_sub(kept_count + 1) {
            let mut times = Vec::from_iter(self.by_id.values().map(Stream::get_last_part_time));
            let (_, last_excess_time, _) = times.select_nth_unstable(index);
            let through = time.saturating_sub(MIN_STREAM_LIFETIME).min(*last_excess_time);
            self.evicted_through = self.remove_streams(through).max(self.evicted_through);
        }
    }

    /// Removes the streams without activity after `through`, and returns their latest activity.
    fn remove_streams(&mut self, through: Timestamp) -> Option<Timestamp> {
        let removed = self.by_id.extract_if(.., |_, stream| stream.get_last_part_time() <= through);
        let last_active_at = removed.map(|(_, stream)| stream.get_last_part_time()).max();
        self.expired_through = self.expired_through.max(last_active_at);
        last_active_at
    }

    fn check_capacity(&self, id: StreamId, rules: &StreamRules) -> Result<(), Error> {
        let limit = rules.get_max_stream_count();
        if self.by_id.len() >= limit && !self.by_id.contains_key(&id) {
            return Err(Error::QuotaExceeded(format!(
                "the application had max_kafka_producers_per_application={limit} idempotent \
                 producers in the last {MIN_STREAM_LIFETIME:?}; reuse producers"
            )));
        }
        Ok(())
    }

    fn open_stream(&mut self, id: StreamId, rules: &StreamRules) -> Result<&mut Stream, Error> {
        self.check_capacity(id, rules)?;
        let create_stream = || Stream { last_active_at: rules.time, ..Default::default() };
        Ok(self.by_id.entry(id).or_insert_with(create_stream))
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::kafka::{
        KafkaProducerId,
        history::PartEvidence,
        sequences::{BatchId, FirstBatch, Pipeline, ResumeError},
    };

    use super::*;

    const HORIZON: Duration = Duration::from_hours(30 * 24);

    fn build_id(id: i64) -> StreamId {
        StreamId { producer: KafkaProducerId(id), ..Default::default() }
    }

    fn build_rules(elapsed: Duration) -> StreamRules {
        let time = Timestamp(1 << 50).saturating_add(elapsed);
        let (version, max_stream_count) = (FormatVersion::V3, Some(4));
        StreamRules { time, version, audit_horizon: HORIZON, max_stream_count }
    }

    /// Stream `id` was last active after `id` seconds.
    fn build_streams(count: u64) -> Streams {
        let mut streams = Streams::default();
        for id in 0..count {
            let rules = build_rules(Duration::from_secs(id));
            streams.resume_stream(build_id(id as i64), (1, None), &rules).unwrap();
        }
        streams
    }

    #[test]
    fn keeps_a_stream_for_the_horizon_from_version_3() {
        for (version, lifetime) in [(FormatVersion::V2, DAY), (FormatVersion::V3, HORIZON)] {
            let mut streams = build_streams(2);
            streams.expire_streams(&StreamRules { version, ..build_rules(lifetime) });
            assert_eq!(Vec::from_iter(streams.by_id.keys().copied()), [build_id(1)]);
            assert_eq!(streams.expired_through, Some(build_rules(Duration::ZERO).time));
            assert_eq!(streams.evicted_through, None);
        }
    }

    #[test]
    fn refuses_a_part_whose_pipeline_started_before_the_stream_was_removed() {
        let (mut streams, rules) = (Streams::default(), build_rules(Duration::ZERO));
        let header = PartHeader {
            epoch: 0,
            batch: BatchId { first: 0, end: 1, checksum: 0 },
            record_count: 1,
            predecessor_end: 0,
            complete_end: 0,
            start: 0,
            expired_through: None,
            evidence: None,
        };
        assert_eq!(streams.accept_part(build_id(0), &header, &rules), Ok(PartVerdict::Save));
        let rules = build_rules(HORIZON);
        streams.expire_streams(&rules);
        assert_eq!(streams.accept_part(build_id(0), &header, &rules), Err(Error::ProducerExpired));
    }

    #[test]
    fn a_fenced_part_does_not_hide_the_removal_of_its_stream() {
        let (mut streams, rules) = (build_streams(1), build_rules(HORIZON));
        streams.resume_stream(build_id(0), (1, Some(7)), &rules).unwrap();
        streams.expire_streams(&rules);
        let batch = BatchId { first: 5, end: 6, checksum: 0 };
        let header = PartHeader {
            epoch: 1,
            batch,
            record_count: 1,
            predecessor_end: 0,
            complete_end: 5,
            start: 0,
            // Another shard had removed the stream before the resumption.
            expired_through: streams.expired_through,
            evidence: Some(PartEvidence { pipeline_id: 7, whole_batch: batch, fingerprints: None }),
        };
        assert_eq!(streams.accept_part(build_id(0), &header, &rules), Err(Error::ProducerExpired));
        assert_eq!(streams.build_report(build_id(0)).last_active_at, Timestamp::default());
    }

    #[test]
    fn a_refused_part_is_no_activity_of_a_stream_that_has_earlier_parts() {
        let (mut streams, first_rules) = (Streams::default(), build_rules(Duration::ZERO));
        streams.resume_stream(build_id(0), (0, Some(7)), &first_rules).unwrap();
        let build_header = |first, predecessor_end, pipeline_id| {
            let batch = BatchId { first, end: first + 1, checksum: 0 };
            PartHeader {
                epoch: 0,
                batch,
                record_count: 1,
                predecessor_end,
                complete_end: 0,
                start: 0,
                expired_through: None,
                evidence: Some(PartEvidence {
                    pipeline_id,
                    whole_batch: batch,
                    fingerprints: None,
                }),
            }
        };
        streams.accept_part(build_id(0), &build_header(0, 0, 7), &first_rules).unwrap();
        for header in [build_header(1, 1, 6), build_header(5, 4, 7)] {
            streams.accept_part(build_id(0), &header, &build_rules(DAY)).unwrap_err();
            assert_eq!(streams.build_report(build_id(0)).last_active_at, first_rules.time);
        }
    }

    /// Batch 0 is for shard 1, and batch 1 for shard 0, which saves it at once and later evicts the stream.
    /// Shard 1 receives batch 0 at each of `times`. The producer then retries batch 1.
    fn retry_batch_after_eviction(times: &[Duration]) -> Option<ResumeError> {
        let build_batch = |first| BatchId { first, end: first + 1, checksum: 0 };
        let send_part = |streams: &mut Streams, first, elapsed| {
            let (batch, rules) = (build_batch(first), build_rules(elapsed));
            let evidence = PartEvidence { pipeline_id: 7, whole_batch: batch, fingerprints: None };
            let header = PartHeader {
                epoch: 0,
                batch,
                record_count: 1,
                predecessor_end: 0,
                complete_end: 0,
                start: 0,
                expired_through: None,
                evidence: Some(evidence),
            };
            streams.resume_stream(build_id(0), (0, Some(7)), &rules).unwrap();
            streams.accept_part(build_id(0), &header, &rules).unwrap();
        };
        let mut shards = [Streams::default(), Streams::default()];
        send_part(&mut shards[0], 1, Duration::ZERO);
        times.iter().for_each(|elapsed| send_part(&mut shards[1], 0, *elapsed));
        shards[0].expire_streams(&StreamRules { max_stream_count: Some(1), ..build_rules(DAY) });
        let created_at = build_rules(Duration::ZERO).time;
        let first_batch = FirstBatch {
            epoch: 0,
            id: build_batch(1),
            is_oldest_pending: true,
            follows_refusal: false,
            created_at,
            allocated_at: created_at,
        };
        let reports = shards.map(|streams| streams.build_report(build_id(0)));
        Pipeline::resume(&first_batch, &reports).err()
    }

    #[test]
    fn a_late_retry_in_one_shard_does_not_hide_an_eviction_in_another() {
        let error = retry_batch_after_eviction(&[Duration::ZERO, DAY]);
        assert_eq!(error, Some(ResumeError::StateRemoved));
    }

    #[test]
    #[should_panic(expected = "batch 1 would be saved again")]
    fn a_late_first_save_in_one_shard_does_not_hide_an_eviction_in_another() {
        assert!(retry_batch_after_eviction(&[DAY]).is_some(), "batch 1 would be saved again");
    }

    #[test]
    fn a_full_table_refuses_new_streams_until_it_can_evict_the_oldest() {
        let (mut streams, rules) = (build_streams(4), build_rules(MIN_STREAM_LIFETIME / 2));
        streams.expire_streams(&rules);
        assert!(streams.resume_stream(build_id(0), (2, None), &rules).is_ok());
        assert!(streams.resume_stream(build_id(4), (0, None), &rules).is_err());
        let rules = build_rules(DAY);
        streams.expire_streams(&rules);
        assert_eq!(Vec::from_iter(streams.by_id.keys().copied()), [2, 3].map(build_id));
        let report = streams.resume_stream(build_id(4), (0, None), &rules).unwrap();
        assert_eq!(report.evicted_through, Some(build_rules(Duration::from_secs(1)).time));
    }
}
