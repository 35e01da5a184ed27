//! The sequences of idempotent Kafka producers, and their expiry.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, Timestamp,
    kafka::{
        StreamId,
        sequences::{MIN_STREAM_LIFETIME, PartHeader, PartVerdict, StreamReport, StreamState},
    },
};

const IDLE_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// Above half of this count, streams expire after `MIN_STREAM_LIFETIME`.
const MAX_STREAM_COUNT: usize = 32_768;

/// The streams of one application.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Streams {
    /// The state and the last activity of each.
    by_id: BTreeMap<StreamId, (StreamState, Timestamp)>,
    expired_through: Option<Timestamp>,
}

impl Streams {
    pub fn resume_stream(
        &mut self,
        id: StreamId,
        epoch: i16,
        time: Timestamp,
    ) -> Result<StreamReport, Error> {
        if epoch > 0 {
            self.open_stream(id, time)?.0.raise_epoch(epoch);
        }
        let (state, last_active_at) = self.by_id.get(&id).cloned().unwrap_or_default();
        Ok(StreamReport { state, last_active_at, expired_through: self.expired_through })
    }

    pub fn accept_part(
        &mut self,
        id: StreamId,
        header: &PartHeader,
        time: Timestamp,
    ) -> Result<PartVerdict, Error> {
        let (state, last_active_at) = self.open_stream(id, time)?;
        *last_active_at = time;
        state.accept_part(header)
    }

    /// Returns the state of a stream that cannot have expired by `time`.
    pub fn find_active_stream(&self, id: StreamId, time: Timestamp) -> Option<&StreamState> {
        let (state, last_active_at) = self.by_id.get(&id)?;
        (time.duration_since(*last_active_at) < MIN_STREAM_LIFETIME).then_some(state)
    }

    pub fn expire_streams(&mut self, time: Timestamp) {
        let is_large = self.by_id.len() > MAX_STREAM_COUNT / 2;
        let timeout = if is_large { MIN_STREAM_LIFETIME } else { IDLE_TIMEOUT };
        let expired = self.by_id.extract_if(.., |_, (_, at)| time.duration_since(*at) >= timeout);
        self.expired_through = self.expired_through.max(expired.map(|(_, (_, at))| at).max());
    }

    fn open_stream(
        &mut self,
        id: StreamId,
        time: Timestamp,
    ) -> Result<&mut (StreamState, Timestamp), Error> {
        if self.by_id.len() >= MAX_STREAM_COUNT && !self.by_id.contains_key(&id) {
            return Err(Error::QuotaExceeded(format!(
                "the application had {MAX_STREAM_COUNT} idempotent Kafka producers in the last \
                 {MIN_STREAM_LIFETIME:?}; reuse producers"
            )));
        }
        Ok(self.by_id.entry(id).or_insert_with(|| (StreamState::default(), time)))
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::kafka::KafkaProducerId;

    use super::*;

    #[test]
    fn a_full_table_refuses_new_streams_until_the_minimum_lifetime_has_passed() {
        let build_id = |id| StreamId { producer: KafkaProducerId(id), ..Default::default() };
        let (mut streams, start) = (Streams::default(), Timestamp(5));
        for id in 0..MAX_STREAM_COUNT as i64 {
            streams.resume_stream(build_id(id), 1, start).unwrap();
        }
        streams.expire_streams(start.saturating_add(MIN_STREAM_LIFETIME / 2));
        assert!(streams.resume_stream(build_id(0), 2, start).is_ok());
        assert!(streams.resume_stream(build_id(-1), 1, start).is_err());
        let end = start.saturating_add(MIN_STREAM_LIFETIME);
        streams.expire_streams(end);
        let report = streams.resume_stream(build_id(-1), 1, end).unwrap();
        assert_eq!(report.expired_through, Some(start));
    }
}
