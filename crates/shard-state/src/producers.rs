//! Producer sessions: deduplication and ordering of append batches by sequence number.
//!
//! The shard assigns each id and never reuses one. A batch from an unknown id therefore belongs to
//! an expired session, and a late retry of its first batch cannot start a new one.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, ProducerId, Timestamp,
    author::{Author, BatchAuthors, RecordCauses},
    limits::MAX_UNACKNOWLEDGED_BATCHES,
    records::AppendOutcome,
    shard::{Append, AppendResult},
};
use xxhash_rust::xxh3::xxh3_64;

/// A session expires after this much shard time without an append.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60 * 60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// At this count, the least recently active half of the largest application's sessions expires.
const MAX_SESSION_COUNT: usize = 32_768;
/// An application whose results exceed this size keeps only the sessions that were active in the last interval.
const MAX_RESULT_BYTES: usize = 16 << 20;
const OUTCOME_BYTES: usize = 24;
const MAX_SKIPPED_RANGE_COUNT: usize = 64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Producers {
    pub(crate) sessions: BTreeMap<ProducerId, ProducerSession>,
    pub(crate) next_id: ProducerId,
    pub(crate) next_expiry_at: Timestamp,
    /// The latest ranges of ids that this history never assigned, and a lost one may have.
    pub(crate) skipped_ids: VecDeque<Range<ProducerId>>,
    /// The size of each application's results after the last expiry. No rule depends on it.
    #[serde(skip)]
    pub(crate) result_sizes: crate::size_table::SizeTable<AppId>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProducerSession {
    /// The sequence of `results[0]`.
    pub(crate) first_sequence: u64,
    /// The checksum of each unacknowledged batch, and its result.
    pub(crate) results: VecDeque<(u64, AppendResult)>,
    pub(crate) last_active_at: Timestamp,
    /// A batch with `stops_at_conflict` had a conflict, so the session saves no further record.
    pub(crate) is_stopped: bool,
    /// For an append with another secret, the session does not exist.
    pub(crate) secret: u64,
    /// The application of the first record. Sessions without one count as an application.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub(crate) app: Option<AppId>,
    /// The first token that was the sole author of a batch. It never changes.
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(crate) author: Option<Author>,
}

impl ProducerSession {
    fn get_next_sequence(&self) -> u64 {
        self.first_sequence + self.results.len() as u64
    }

    fn is_active(&self, time: Timestamp) -> bool {
        self.last_active_at > time.saturating_sub(IDLE_TIMEOUT)
    }
}

/// Returns whether `append` is the batch with the `expected` sequence, and false for an earlier one.
fn check_order(append: &Append, expected: u64) -> Result<bool, Error> {
    let Append { sequence, first_unacknowledged_sequence, .. } = *append;
    // A rewind has lost acknowledged batches, which the producer cannot send again.
    if first_unacknowledged_sequence.min(sequence) > expected {
        return Err(Error::ProducerRewound);
    }
    if sequence > expected {
        return Err(Error::SequenceGap { expected, actual: sequence });
    }
    let window = sequence.saturating_sub(MAX_UNACKNOWLEDGED_BATCHES as u64)..=sequence;
    if sequence == expected && !window.contains(&first_unacknowledged_sequence) {
        return Err(Error::InvalidRequest(format!(
            "sequence={sequence} must be 0 to {MAX_UNACKNOWLEDGED_BATCHES} above \
             first_unacknowledged_sequence={first_unacknowledged_sequence}"
        )));
    }
    Ok(sequence == expected)
}

/// Returns whether the session saves no record after one of `append` that has `outcome`.
pub fn stops_session(append: &Append, outcome: AppendOutcome) -> bool {
    append.stops_at_conflict && matches!(outcome, AppendOutcome::KeyConflict { .. })
}

impl Producers {
    pub fn open_session(&mut self, time: Timestamp, secret: u64) -> ProducerId {
        if self.sessions.len() >= MAX_SESSION_COUNT {
            let mut times_by_app = BTreeMap::<_, Vec<_>>::new();
            for session in self.sessions.values() {
                times_by_app.entry(session.app).or_default().push(session.last_active_at);
            }
            let largest = times_by_app.into_iter().max_by_key(|(_, times)| times.len());
            let (app, mut times) = largest.expect("the table is full");
            let median_index = times.len() / 2;
            let median = *times.select_nth_unstable(median_index).1;
            self.sessions
                .retain(|_, session| session.app != app || session.last_active_at > median);
        }
        let id = self.next_id;
        self.next_id = id + 1;
        self.sessions
            .insert(id, ProducerSession { last_active_at: time, secret, ..Default::default() });
        id
    }

    /// Continues the ids from the clock, above any that a history which was rewound has assigned.
    pub fn skip_ids(&mut self, time: Timestamp) {
        let skipped = self.next_id..ProducerId(time.get_unsigned_micros());
        if !skipped.is_empty() {
            self.next_id = skipped.end;
            self.skipped_ids.push_front(skipped);
            self.skipped_ids.truncate(MAX_SKIPPED_RANGE_COUNT);
        }
    }

    pub fn is_stopped(&self, producer: ProducerId) -> bool {
        self.sessions.get(&producer).is_some_and(|session| session.is_stopped)
    }

    pub fn stop_session(&mut self, producer: ProducerId) {
        self.sessions.get_mut(&producer).expect("the session was checked").is_stopped = true;
    }

    pub fn expire_sessions(&mut self, time: Timestamp) {
        if time >= self.next_expiry_at {
            self.next_expiry_at = time.saturating_add(EXPIRY_INTERVAL);
            let sizes = self.measure_results();
            let recent_time = time.saturating_sub(EXPIRY_INTERVAL);
            self.sessions.retain(|_, session| {
                let is_excessive = session.app.is_some_and(|app| sizes[&app] > MAX_RESULT_BYTES);
                session.is_active(time) && !(is_excessive && session.last_active_at <= recent_time)
            });
            self.result_sizes = self.measure_results().into();
        }
    }

    fn measure_results(&self) -> BTreeMap<AppId, usize> {
        let mut sizes = BTreeMap::new();
        for session in self.sessions.values() {
            if let Some(app) = session.app {
                let counts = session.results.iter().map(|(_, result)| result.outcomes.len());
                *sizes.entry(app).or_default() += counts.sum::<usize>() * OUTCOME_BYTES;
            }
        }
        sizes
    }

    /// Returns the memory of each application's results, up to a minute ago.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.result_sizes.list_sizes()
    }

    fn find_session_author(&self, append: &Append) -> Option<&Author> {
        self.sessions.get(&append.producer)?.author.as_ref()
    }

    /// Replaces the authors of `append` by a reference to its session's, if they are equal.
    pub fn abbreviate_authors(&self, append: &mut Append) {
        let sole_author = append.authors.find_sole_author();
        if sole_author.is_some() && sole_author == self.find_session_author(append) {
            append.authors = BatchAuthors::OfSession;
        }
    }

    pub(crate) fn list_causes<'a>(&self, append: &'a Append) -> RecordCauses<'a> {
        match &append.authors {
            BatchAuthors::OfSession => RecordCauses::new(self.find_session_author(append), &[]),
            authors => RecordCauses::new(None, authors.list_runs()),
        }
    }

    fn find_session(&self, append: &Append) -> Option<&ProducerSession> {
        self.sessions.get(&append.producer).filter(|session| session.secret == append.secret)
    }

    /// Returns the original result if `append` is a retry, or `None` if it is the next batch.
    pub fn check_sequence(&self, append: &Append) -> Result<Option<&AppendResult>, Error> {
        let session = self.find_session(append).ok_or_else(|| {
            let is_lost = self.skipped_ids.iter().any(|ids| ids.contains(&append.producer));
            if is_lost { Error::ProducerRewound } else { Error::ProducerExpired }
        })?;
        let sequence = append.sequence;
        if check_order(append, session.get_next_sequence())? {
            return Ok(None);
        }
        let index = sequence.checked_sub(session.first_sequence);
        match index.map(|index| &session.results[index as usize]) {
            Some((checksum, result)) if *checksum == xxh3_64(&append.records.0) => Ok(Some(result)),
            _ => Err(Error::SequenceReused { sequence }),
        }
    }

    /// Returns whether `append` is certain to be the next batch at `time`, if no session opens
    /// before it. `next_sequence` follows the producer's unapplied batches, if it has any.
    pub fn will_accept(
        &self,
        append: &Append,
        next_sequence: Option<u64>,
        time: Timestamp,
    ) -> bool {
        self.find_session(append).is_some_and(|session| {
            check_order(append, next_sequence.unwrap_or(session.get_next_sequence())) == Ok(true)
                // An expiry before `time` can remove any other session.
                && (time < self.next_expiry_at
                    || session.last_active_at > time.saturating_sub(EXPIRY_INTERVAL))
                && !session.is_stopped
        })
    }

    /// Records the result of a batch for which [`Self::check_sequence`] returned `None`.
    pub fn record_result(
        &mut self,
        append: &Append,
        app: Option<AppId>,
        result: AppendResult,
    ) -> &AppendResult {
        let session = self.sessions.get_mut(&append.producer).expect("the session was checked");
        if session.author.is_none() {
            session.author = append.authors.find_sole_author().cloned();
        }
        assert_eq!(append.sequence, session.get_next_sequence(), "the batch is out of order");
        session.app = session.app.or(app);
        while session.first_sequence < append.first_unacknowledged_sequence {
            session.results.pop_front();
            session.first_sequence += 1;
        }
        session.last_active_at = result.timestamp;
        session.results.push_back((xxh3_64(&append.records.0), result));
        &session.results[session.results.len() - 1].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_an_append_with_another_secret() {
        let mut producers = Producers::default();
        let producer = producers.open_session(Timestamp(1), 7);
        for (secret, is_accepted) in [(7, true), (0, false), (8, false)] {
            let append = Append { producer, secret, ..Append::default() };
            assert_eq!(producers.check_sequence(&append).is_ok(), is_accepted);
            assert_eq!(producers.will_accept(&append, None, Timestamp(1)), is_accepted);
        }
    }

    #[test]
    fn evicts_only_the_sessions_of_the_largest_application() {
        let mut producers = Producers::default();
        let mut save_batch = |app, time| {
            let append = Append { producer: producers.open_session(time, 0), ..Append::default() };
            let result = AppendResult { timestamp: time, outcomes: Vec::new() };
            producers.record_result(&append, Some(AppId(app)), result);
            append
        };
        let [idle, evicted] = [0, 1].map(|app| save_batch(app, Timestamp(1)));
        (0..2 * MAX_SESSION_COUNT as i64).for_each(|time| drop(save_batch(1, Timestamp(2 + time))));
        assert!(producers.sessions.len() <= MAX_SESSION_COUNT);
        assert!(producers.check_sequence(&idle).is_ok());
        assert_eq!(producers.check_sequence(&evicted), Err(Error::ProducerExpired));
    }

    #[test]
    fn expires_idle_sessions_early_if_their_application_has_too_many_results() {
        let (mut producers, start) = (Producers::default(), Timestamp(1));
        let appends = [1, MAX_RESULT_BYTES / OUTCOME_BYTES + 1].map(|count| {
            let append = Append { producer: producers.open_session(start, 0), ..Append::default() };
            let result =
                AppendResult { timestamp: start, outcomes: vec![AppendOutcome::Skipped; count] };
            producers.record_result(&append, Some(AppId(count.min(2) as u32)), result);
            Append { sequence: 1, ..append }
        });
        let time = start.saturating_add(EXPIRY_INTERVAL);
        assert!(!producers.will_accept(&appends[1], None, time));
        producers.expire_sessions(time);
        assert_eq!(appends.map(|append| producers.will_accept(&append, None, time)), [true, false]);
        assert_eq!(Vec::from_iter(producers.list_sizes()), [(AppId(1), OUTCOME_BYTES)]);
    }

    #[test]
    fn tells_a_rewound_session_from_an_expired_one_and_from_a_gap() {
        let (mut survivor, mut lost) = (Producers::default(), Producers::default());
        let [shared, _] =
            [&mut survivor, &mut lost].map(|state| state.open_session(Timestamp(0), 0));
        let lost_id = lost.open_session(Timestamp(1), 0);
        survivor.skip_ids(Timestamp(1000));
        assert!(survivor.open_session(Timestamp(1000), 0) > lost_id);
        let check = |state: &Producers, producer, sequence, first_unacknowledged_sequence| {
            let append =
                Append { producer, sequence, first_unacknowledged_sequence, ..Default::default() };
            state.check_sequence(&append).err()
        };
        assert_eq!(check(&survivor, lost_id, 0, 0), Some(Error::ProducerRewound));
        assert_eq!(check(&survivor, shared, 1, 1), Some(Error::ProducerRewound));
        assert_eq!(
            check(&survivor, shared, 1, 0),
            Some(Error::SequenceGap { expected: 0, actual: 1 })
        );
        survivor.expire_sessions(Timestamp(0).saturating_add(2 * IDLE_TIMEOUT));
        assert_eq!(check(&survivor, shared, 0, 0), Some(Error::ProducerExpired));
    }
}
