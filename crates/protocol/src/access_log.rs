//! Who read what, and whose requests were refused. Each group holds a part of the log in its replicated
//! state. journal/access-log.md has the design.
//!
//! # Invariants
//!
//! - In one window, a token has at most `2 * MAX_TARGET_COUNT + 1` entries for reads, and as many for
//!   refusals. All unknown tokens count as one.
//! - No token's requests make another token's entries less exact.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Timestamp,
    author::Author,
    codec::{decode_value, encode_value},
    limits::{MAX_KEY_BYTES, MAX_NAME_BYTES},
};

/// A node submits its [`PendingAccesses`] at most this often.
pub const SUBMISSION_INTERVAL: Duration = Duration::from_millis(200);
const WINDOW_MICROS: i64 = 60 * 60 * 1_000_000;
/// A token's further targets lose their key, and from twice this count all their fields.
const MAX_TARGET_COUNT: usize = 64;
/// A page takes no further window from this count.
const FULL_PAGE_ENTRY_COUNT: usize = 4096;

/// What a request asked for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccessTarget {
    pub operation: String,
    pub app: Option<String>,
    /// A workload key or a key prefix. `None` stands for any.
    pub key: Option<String>,
}

impl AccessTarget {
    /// Truncates each text to its limit, because a refused request can exceed it.
    pub fn new(operation: &str, app: Option<&str>, key: Option<&str>) -> Self {
        let truncate = |text: &str, limit| text[..text.floor_char_boundary(limit)].to_owned();
        Self {
            operation: truncate(operation, MAX_NAME_BYTES),
            app: app.map(|app| truncate(app, MAX_NAME_BYTES)),
            key: key.filter(|key| !key.is_empty()).map(|key| truncate(key, MAX_KEY_BYTES)),
        }
    }
}

/// A request, as the log describes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Access {
    /// `None` if the token is absent, unknown or revoked.
    pub author: Option<Author>,
    pub is_refused: bool,
    pub target: AccessTarget,
}

impl Access {
    pub fn new_read(author: Option<Author>, target: AccessTarget) -> Self {
        Self { author, is_refused: false, target }
    }

    /// Discards `target` without an `author`, so that an anonymous peer stores no text.
    pub fn new_refusal(author: Option<Author>, target: AccessTarget) -> Self {
        match author {
            Some(_) => Self { author, is_refused: true, target },
            None => Self::new_anonymous_refusal(),
        }
    }

    pub fn new_anonymous_refusal() -> Self {
        Self {
            author: None,
            is_refused: true,
            target: AccessTarget::new("authenticate", None, None),
        }
    }
}

/// Equal accesses, with their number of requests.
pub type AccessBatch = Vec<(Access, u64)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AccessRequest {
    /// Returns `Done` once each access has a committed entry. A client can state only a read of its own.
    Record(AccessBatch),
    /// Returns `AccessLog`.
    Read { from: Timestamp },
}

/// The requests of one [`Access`] in one window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessTally {
    pub first_time: Timestamp,
    pub last_time: Timestamp,
    pub request_count: u64,
}

pub type AccessEntry = (Access, AccessTally);

/// A bounded number of values for each token and outcome.
#[derive(Debug, Serialize, Deserialize)]
pub struct AccessTable<T>(BTreeMap<(Option<Author>, bool), BTreeMap<AccessTarget, T>>);

impl<T> Default for AccessTable<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

/// Returns the target under which `rows` counts `target`.
fn select_target<T>(rows: &BTreeMap<AccessTarget, T>, mut target: AccessTarget) -> AccessTarget {
    if rows.len() >= MAX_TARGET_COUNT && !rows.contains_key(&target) {
        target.key = None;
    }
    if rows.len() >= 2 * MAX_TARGET_COUNT && !rows.contains_key(&target) {
        return AccessTarget::new("other", None, None);
    }
    target
}

impl<T: Copy> AccessTable<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn get_or_insert(&mut self, access: Access, initial: T) -> &mut T {
        let rows = self.0.entry((access.author, access.is_refused)).or_default();
        rows.entry(select_target(rows, access.target)).or_insert(initial)
    }

    fn contains(&self, access: &Access) -> bool {
        let rows = self.0.get(&(access.author.clone(), access.is_refused));
        rows.is_some_and(|rows| rows.contains_key(&select_target(rows, access.target.clone())))
    }

    fn list_entries(&self) -> Vec<(Access, T)> {
        let entries = self.0.iter().flat_map(|((author, is_refused), rows)| {
            rows.iter().map(|(target, value)| {
                let (author, target) = (author.clone(), target.clone());
                (Access { author, is_refused: *is_refused, target }, *value)
            })
        });
        entries.collect()
    }
}

/// The requests that a node has counted and not yet submitted.
pub type PendingAccesses = AccessTable<u64>;

impl PendingAccesses {
    pub fn add_requests(&mut self, access: Access, request_count: u64) {
        let count = self.get_or_insert(access, 0);
        *count = count.saturating_add(request_count);
    }

    pub fn take_batch(&mut self) -> AccessBatch {
        std::mem::take(self).list_entries()
    }
}

/// Its entries stay encoded, so that a checkpoint only copies them.
#[derive(Debug, Serialize, Deserialize)]
struct ClosedWindow {
    start: Timestamp,
    last_time: Timestamp,
    entries: Bytes,
}

/// Whole windows of one group's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AccessPage {
    pub entries: Vec<AccessEntry>,
    /// The start of the next page, if there is one.
    pub next_time: Option<Timestamp>,
}

/// One group's part of the log.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AccessLog {
    closed_windows: VecDeque<ClosedWindow>,
    open_window: AccessTable<AccessTally>,
    /// The time of the last record.
    last_time: Timestamp,
    /// At most the earliest `last_time` in `open_window`. `None` if that is empty.
    oldest_open_time: Option<Timestamp>,
}

fn get_window_start(time: Timestamp) -> Timestamp {
    Timestamp(time.0.saturating_sub(time.0.rem_euclid(WINDOW_MICROS)))
}

impl AccessLog {
    /// `time` must not decrease between calls.
    pub fn record_batch(&mut self, batch: AccessBatch, time: Timestamp) {
        let start = get_window_start(self.last_time);
        if start != get_window_start(time) && self.oldest_open_time.take().is_some() {
            let entries =
                encode_value(&std::mem::take(&mut self.open_window).list_entries()).into();
            self.closed_windows.push_back(ClosedWindow {
                start,
                last_time: self.last_time,
                entries,
            });
        }
        self.last_time = time;
        for (access, request_count) in batch {
            let initial = AccessTally { first_time: time, last_time: time, request_count: 0 };
            let tally = self.open_window.get_or_insert(access, initial);
            tally.last_time = time;
            tally.request_count = tally.request_count.saturating_add(request_count);
            self.oldest_open_time.get_or_insert(time);
        }
    }

    /// Returns whether the window of `time` has the entry that counts `access`.
    pub fn has_entry(&self, access: &Access, time: Timestamp) -> bool {
        get_window_start(self.last_time) == get_window_start(time)
            && self.open_window.contains(access)
    }

    /// Returns a time that the horizon must pass before [`Self::expire_entries`] has an effect.
    #[inline]
    pub fn find_oldest_time(&self) -> Option<Timestamp> {
        self.closed_windows.front().map(|window| window.last_time).or(self.oldest_open_time)
    }

    /// Removes the entries whose last request precedes `horizon_start`. A closed window is removed whole.
    #[inline]
    pub fn expire_entries(&mut self, horizon_start: Timestamp) {
        while self.closed_windows.pop_front_if(|window| window.last_time < horizon_start).is_some()
        {
        }
        if self.oldest_open_time.is_some_and(|time| time < horizon_start) {
            self.open_window.0.retain(|_, rows| {
                rows.retain(|_, tally| tally.last_time >= horizon_start);
                !rows.is_empty()
            });
            let tallies = self.open_window.0.values().flat_map(BTreeMap::values);
            self.oldest_open_time = tallies.map(|tally| tally.last_time).min();
        }
    }

    /// Returns the first entries whose last request is at or after `from`.
    pub fn read_page(&self, from: Timestamp) -> AccessPage {
        let (mut entries, mut next_time) = (Vec::<AccessEntry>::new(), None);
        for window in self.closed_windows.iter().skip_while(|window| window.last_time < from) {
            if entries.len() >= FULL_PAGE_ENTRY_COUNT {
                next_time = Some(window.start);
                break;
            }
            let decoded = decode_value::<Vec<AccessEntry>>(&window.entries);
            entries.extend(decoded.expect("record_batch encoded the window"));
        }
        if next_time.is_none() {
            entries.extend(self.open_window.list_entries());
        }
        entries.retain(|(_, tally)| tally.last_time >= from);
        AccessPage { entries, next_time }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    fn build_read(token: u8, operation: &str, key: usize) -> Access {
        let target = AccessTarget::new(operation, Some("ledger"), Some(&key.to_string()));
        Access::new_read(Some(Author::new(&Digest([token; 32]), "audit")), target)
    }

    fn read_entries(log: &AccessLog) -> Vec<AccessEntry> {
        let (mut entries, mut next_time) = (Vec::new(), Some(Timestamp(0)));
        while let Some(from) = next_time {
            let page = log.read_page(from);
            entries.extend(page.entries);
            next_time = page.next_time;
        }
        entries
    }

    #[test]
    fn a_flood_keeps_its_count_in_bounded_entries_and_hides_no_other_token() {
        let (mut log, time) = (AccessLog::default(), Timestamp(1));
        for index in 0..10_000 {
            let access = build_read(1, &index.to_string(), index);
            log.record_batch(vec![(access.clone(), 1)], time);
            assert!(log.has_entry(&access, time));
        }
        let other = build_read(2, "export", 7);
        assert!(!log.has_entry(&other, time));
        log.record_batch(vec![(other.clone(), 1)], time);
        let entries = read_entries(&log);
        assert_eq!(entries.len(), 2 * MAX_TARGET_COUNT + 2);
        assert_eq!(entries.iter().map(|(_, tally)| tally.request_count).sum::<u64>(), 10_001);
        assert!(entries.iter().any(|(access, _)| *access == other));
        assert!(!log.has_entry(&other, Timestamp(WINDOW_MICROS)));
    }

    #[test]
    fn pages_return_each_entry_once_until_it_expires() {
        let mut log = AccessLog::default();
        for window in 0..200 {
            let batch = (0..50).map(|key| (build_read(1, "inputs", key), 1)).collect();
            log.record_batch(batch, Timestamp(window * WINDOW_MICROS + 5));
        }
        assert!(log.read_page(Timestamp(0)).next_time.is_some());
        for (window, offset, expected_count) in
            [(0, 5, 10_000), (0, 6, 9950), (199, 5, 50), (199, 6, 0)]
        {
            log.expire_entries(Timestamp(window * WINDOW_MICROS + offset));
            assert_eq!(read_entries(&log).len(), expected_count);
        }
        assert_eq!(log.find_oldest_time(), None);
    }
}
