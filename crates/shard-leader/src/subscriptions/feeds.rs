//! The newest outputs of each application and key prefix that has a subscriber.
//!
//! An output is encoded once for each prefix that it matches, whatever the number of subscribers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tailfold_protocol::{
    AppId, OutputSequence,
    records::{KeyedOutput, KeyedOutputBatch},
};
use tailfold_service::Requester;

/// The outputs that an application's feeds keep, together, for subscribers that are behind.
const RETAINED_BYTES_PER_APPLICATION: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FeedId(u64);

/// The outputs that a feed selects, apart from its key prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OutputScope {
    pub app: AppId,
    pub includes_imported: bool,
}

/// Holds every matching output from `first_sequence` to the shard's tail.
pub(super) struct Feed {
    pub scope: OutputScope,
    pub key_prefix: String,
    pub first_sequence: OutputSequence,
    /// The sequence of each output, and the end of its encoding since the feed's creation.
    outputs: VecDeque<(OutputSequence, usize)>,
    encodings: KeyedOutputBatch,
    dropped_bytes: usize,
    subscriber_count: usize,
    /// The subscribers that have received every output and have credit.
    pub waiting: BTreeSet<Requester>,
    is_changed: bool,
}

impl Feed {
    /// Returns the position in `encodings` of the output at `index`.
    fn get_start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.outputs[previous].1 - self.dropped_bytes)
    }

    fn find_index(&self, from: OutputSequence) -> usize {
        self.outputs.partition_point(|(sequence, _)| *sequence < from)
    }

    /// Returns the sequence of the first output at or after `from`.
    pub fn find_next_sequence(&self, from: OutputSequence) -> Option<OutputSequence> {
        self.outputs.get(self.find_index(from)).map(|(sequence, _)| *sequence)
    }

    pub fn count_bytes_from(&self, from: OutputSequence) -> usize {
        self.encodings.get_size_bytes() - self.get_start(self.find_index(from))
    }

    /// Returns the outputs from `from` up to the one that reaches `limit_bytes`, and the sequence of
    /// the next one if the feed has more.
    pub fn read_outputs(
        &self,
        from: OutputSequence,
        limit_bytes: usize,
    ) -> (KeyedOutputBatch, Option<OutputSequence>) {
        assert!(from >= self.first_sequence && limit_bytes > 0);
        let start = self.get_start(self.find_index(from));
        let limit = self.dropped_bytes + start + limit_bytes;
        let end_index =
            self.outputs.len().min(self.outputs.partition_point(|(_, end)| *end < limit) + 1);
        let outputs = KeyedOutputBatch(self.encodings.0[start..self.get_start(end_index)].to_vec());
        (outputs, self.outputs.get(end_index).map(|(sequence, _)| *sequence))
    }

    /// Drops the oldest outputs until at most `limit_bytes` remain.
    fn trim_outputs(&mut self, limit_bytes: usize) {
        let (start, size_bytes) = (self.dropped_bytes, self.encodings.get_size_bytes());
        while start + size_bytes - self.dropped_bytes > limit_bytes
            && let Some((sequence, end)) = self.outputs.pop_front()
        {
            (self.first_sequence, self.dropped_bytes) = (sequence + 1, end);
        }
        self.encodings.0.drain(..self.dropped_bytes - start);
        self.encodings.0.shrink_to(2 * size_bytes.min(RETAINED_BYTES_PER_APPLICATION / 2));
    }
}

#[derive(Default)]
struct ApplicationFeeds {
    /// By the length of the key prefix, and then by the prefix.
    by_prefix: BTreeMap<usize, BTreeMap<String, FeedId>>,
    feed_count: usize,
    subscriber_count: usize,
}

#[derive(Default)]
pub(super) struct Feeds {
    feeds: BTreeMap<FeedId, Feed>,
    applications: BTreeMap<OutputScope, ApplicationFeeds>,
    next_id: u64,
    changed: Vec<FeedId>,
    size_bytes: usize,
}

impl Feeds {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn count_subscribers(&self, app: AppId) -> usize {
        let scopes = [false, true].map(|includes_imported| OutputScope { app, includes_imported });
        scopes
            .iter()
            .filter_map(|scope| self.applications.get(scope))
            .map(|feeds| feeds.subscriber_count)
            .sum()
    }

    pub fn get_feed(&mut self, id: FeedId) -> &mut Feed {
        self.feeds.get_mut(&id).expect("a feed exists while it has subscribers")
    }

    /// `tail` is the shard's next output sequence.
    pub fn add_subscriber(
        &mut self,
        scope: OutputScope,
        key_prefix: String,
        tail: OutputSequence,
    ) -> FeedId {
        let application = self.applications.entry(scope).or_default();
        application.subscriber_count += 1;
        let ids = application.by_prefix.entry(key_prefix.len()).or_default();
        let id = *ids.entry(key_prefix.clone()).or_insert(FeedId(self.next_id));
        let feed = self.feeds.entry(id).or_insert_with(|| {
            self.next_id += 1;
            application.feed_count += 1;
            let (outputs, encodings, dropped_bytes, subscriber_count, waiting, is_changed) =
                Default::default();
            Feed {
                scope,
                key_prefix,
                first_sequence: tail,
                outputs,
                encodings,
                dropped_bytes,
                subscriber_count,
                waiting,
                is_changed,
            }
        });
        feed.subscriber_count += 1;
        id
    }

    pub fn remove_subscriber(&mut self, id: FeedId, requester: Requester) {
        let feed = self.feeds.get_mut(&id).expect("a feed exists while it has subscribers");
        let application = self.applications.get_mut(&feed.scope).expect("the feed was added");
        feed.waiting.remove(&requester);
        feed.subscriber_count -= 1;
        application.subscriber_count -= 1;
        if feed.subscriber_count == 0 {
            application.feed_count -= 1;
            application.by_prefix.retain(|_, ids| {
                ids.remove(&feed.key_prefix);
                !ids.is_empty()
            });
            self.size_bytes -= feed.encodings.get_size_bytes();
            self.changed.retain(|other| *other != id);
            self.feeds.remove(&id);
        }
    }

    #[inline]
    pub fn push_output(&mut self, app: AppId, output: &KeyedOutput<'_>) {
        let [first, last] = [output.is_imported, true]
            .map(|includes_imported| OutputScope { app, includes_imported });
        for (&length, ids) in
            self.applications.range(first..=last).flat_map(|(_, feeds)| &feeds.by_prefix)
        {
            // Comparing an empty string is slow; see `has_prefix`.
            let id = match length {
                0 => ids.values().next(),
                _ => output.key.get(..length).and_then(|prefix| ids.get(prefix)),
            };
            let Some(id) = id else { continue };
            let feed = self.feeds.get_mut(id).expect("an indexed feed exists");
            self.size_bytes -= feed.encodings.get_size_bytes();
            feed.encodings.push(output);
            self.size_bytes += feed.encodings.get_size_bytes();
            feed.outputs
                .push_back((output.sequence, feed.dropped_bytes + feed.encodings.get_size_bytes()));
            if !std::mem::replace(&mut feed.is_changed, true) {
                self.changed.push(*id);
            }
        }
    }

    /// Returns the waiting subscribers of the feeds with new outputs.
    pub fn take_waiting(&mut self) -> Vec<Requester> {
        let take_waiting = |id| {
            std::mem::take(&mut self.feeds.get_mut(id).expect("a changed feed exists").waiting)
        };
        self.changed.iter().flat_map(take_waiting).collect()
    }

    /// Drops the outputs that every subscriber has received, and those that exceed the limit.
    pub fn trim_changed_feeds(&mut self) {
        for id in self.changed.drain(..) {
            let feed = self.feeds.get_mut(&id).expect("a removed feed is not listed as changed");
            let limit_bytes =
                RETAINED_BYTES_PER_APPLICATION / self.applications[&feed.scope].feed_count;
            feed.is_changed = false;
            self.size_bytes -= feed.encodings.get_size_bytes();
            if feed.waiting.len() == feed.subscriber_count {
                feed.trim_outputs(0);
            } else if feed.encodings.get_size_bytes() > limit_bytes {
                feed.trim_outputs(limit_bytes / 2);
            }
            self.size_bytes += feed.encodings.get_size_bytes();
        }
    }
}
