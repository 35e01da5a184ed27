//! A subscription to an application's outputs in all shards.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, atomic::Ordering},
};

use tailfold_protocol::{AppId, Error, GroupId, history::OutputPosition, shard::SubscriptionStart};
use tokio::sync::Notify;

use crate::{
    Client, Cursor, OutputChunk,
    core::{ShardSubscription, SubscriptionId},
};

/// The first output of a subscription.
#[derive(Clone, Debug, Default)]
pub enum Start {
    /// The oldest retained output.
    #[default]
    Earliest,
    /// The next output to commit.
    Latest,
    /// Exactly after the outputs that were returned before the cursor was taken.
    Cursor(Cursor),
}

/// The options of [`Client::subscribe`]. The default selects every retained output.
#[derive(Clone, Debug)]
pub struct SubscribeOptions {
    pub start: Start,
    /// Selects the workloads whose key starts with it.
    pub key_prefix: String,
    /// Restricts the subscription, to divide an application among consumers. `None` selects all.
    pub shards: Option<Vec<GroupId>>,
    /// The size of the unconsumed outputs at which a shard pauses.
    pub window_bytes_per_shard: u32,
}

impl Default for SubscribeOptions {
    fn default() -> Self {
        let (start, key_prefix, shards) = Default::default();
        Self { start, key_prefix, shards, window_bytes_per_shard: 1 << 20 }
    }
}

/// Chunks that the event loops have received and the subscriber has not. Credits bound its size.
#[derive(Default)]
struct Inbox {
    state: Mutex<InboxState>,
    changed: Notify,
}

#[derive(Default)]
struct InboxState {
    chunks: VecDeque<OutputChunk>,
    /// The position before each shard's first chunk.
    start_positions: BTreeMap<GroupId, OutputPosition>,
    /// Where to resume in each shard that has refused the subscription's position.
    resume_positions: BTreeMap<GroupId, OutputPosition>,
    error: Option<Error>,
}

impl Inbox {
    fn lock_state(&self) -> MutexGuard<'_, InboxState> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }

    fn push_result(&self, result: Result<OutputChunk, Error>) {
        let mut state = self.lock_state();
        match result {
            Ok(chunk) => state.push_chunk(chunk),
            Err(Error::PositionLost { shard, resume, .. }) => {
                state.start_positions.entry(shard).or_insert(resume);
                state.resume_positions.insert(shard, resume);
            }
            Err(error) => drop(state.error.get_or_insert(error)),
        }
        drop(state);
        self.changed.notify_one();
    }

    async fn wait_for_value<T>(
        &self,
        mut find_value: impl FnMut(&mut InboxState) -> Option<Result<T, Error>>,
    ) -> Result<T, Error> {
        loop {
            if let Some(result) = find_value(&mut self.lock_state()) {
                return result;
            }
            self.changed.notified().await;
        }
    }
}

impl InboxState {
    /// Reports an error first: the other shards could otherwise hide it indefinitely.
    fn pop_result(&mut self, cursor: &Cursor) -> Option<Result<OutputChunk, Error>> {
        let error = self.error.clone().or_else(|| self.describe_lost_history(cursor));
        error.map(Err).or_else(|| self.chunks.pop_front().map(Ok))
    }

    /// Returns `None` until the subscriber has the chunks that precede the refused positions, so
    /// that resuming skips none of them.
    fn describe_lost_history(&self, cursor: &Cursor) -> Option<Error> {
        let is_refused = |chunk: &OutputChunk| self.resume_positions.contains_key(&chunk.shard);
        if self.resume_positions.is_empty() || self.chunks.iter().any(is_refused) {
            return None;
        }
        let mut cursor = cursor.clone();
        for (&shard, &resume) in &self.resume_positions {
            cursor.set_position(shard, resume);
        }
        let shards = self.resume_positions.keys().copied().collect();
        Some(Error::HistoryLost { shards, resume_cursor: cursor.to_string() })
    }

    fn push_chunk(&mut self, chunk: OutputChunk) {
        self.start_positions.entry(chunk.shard).or_insert_with(|| {
            let first = chunk.outputs.iter().next().and_then(Result::ok);
            chunk.get_position(first.map_or(chunk.next_sequence, |output| output.sequence))
        });
        // An empty chunk uses no credit, so it must use no memory either.
        if chunk.outputs.is_empty()
            && let Some(previous) = self.chunks.iter_mut().rfind(|other| other.shard == chunk.shard)
        {
            (previous.next_sequence, previous.history) = (chunk.next_sequence, chunk.history);
        } else {
            self.chunks.push_back(chunk);
        }
    }
}

struct ShardStream {
    id: SubscriptionId,
    /// Consumed and not yet returned as credit.
    consumed_bytes: u32,
}

/// Yields each output once, in order for each workload. Dropping it unsubscribes.
pub struct Subscription {
    client: Client,
    inbox: Arc<Inbox>,
    streams: BTreeMap<GroupId, ShardStream>,
    cursor: Cursor,
    window_bytes: u32,
}

impl Client {
    /// Returns [`SubscribeOptions::shards`] for one of `partition_count` disjoint parts of an
    /// application. A partition at or above the shard count is empty.
    pub fn list_partition_shards(
        &self,
        partition: u32,
        partition_count: u32,
    ) -> Result<Vec<GroupId>, Error> {
        if partition >= partition_count {
            return Err(Error::InvalidRequest(format!(
                "partition={partition} must be below partition_count={partition_count}"
            )));
        }
        Ok(self
            .shared
            .layout
            .list_shards()
            .filter(|shard| shard.0 % partition_count == partition)
            .collect())
    }

    /// Returns once every selected shard has accepted the subscription.
    pub async fn subscribe(
        &self,
        app: AppId,
        options: SubscribeOptions,
    ) -> Result<Subscription, Error> {
        let mut subscription = Subscription {
            client: self.clone(),
            inbox: Arc::default(),
            streams: BTreeMap::new(),
            cursor: Cursor::new(&self.shared.cluster_id, app, &options.key_prefix),
            window_bytes: options.window_bytes_per_shard.max(1),
        };
        let layout = &self.shared.layout;
        let selected = options.shards.as_ref();
        if let Some(shard) =
            selected.into_iter().flatten().find(|id| id.0 as usize >= layout.shards.len())
        {
            return Err(Error::NotFound(format!("shard {shard}")));
        }
        for shard in layout.list_shards().filter(|id| selected.is_none_or(|ids| ids.contains(id))) {
            let start = subscription.select_start(&options.start, shard)?;
            subscription.open_stream(app, shard, options.key_prefix.clone(), start);
        }
        let shard_count = subscription.streams.len();
        let start_positions = subscription.inbox.wait_for_value(|state| match &state.error {
            Some(error) => Some(Err(error.clone())),
            None => (state.start_positions.len() == shard_count)
                .then(|| Ok(state.start_positions.clone())),
        });
        for (shard, position) in start_positions.await? {
            subscription.cursor.set_position(shard, position);
        }
        let refusal = subscription.inbox.lock_state().describe_lost_history(&subscription.cursor);
        refusal.map_or(Ok(subscription), Err)
    }
}

impl Subscription {
    fn select_start(&self, start: &Start, shard: GroupId) -> Result<SubscriptionStart, Error> {
        match start {
            Start::Earliest => Ok(SubscriptionStart::Earliest),
            Start::Latest => Ok(SubscriptionStart::Latest),
            Start::Cursor(cursor) if !cursor.has_same_scope(&self.cursor) => {
                Err(Error::InvalidRequest(
                    "the cursor belongs to another application, key prefix or cluster".into(),
                ))
            }
            Start::Cursor(cursor) => {
                cursor.get_position(shard).map(SubscriptionStart::from).ok_or_else(|| {
                    Error::InvalidRequest(format!("the cursor has no position in shard {shard}; after a change of the partition \
                     count, pass the cursors of all former partitions, separated by commas"))
                })
            }
        }
    }

    fn open_stream(
        &mut self,
        app: AppId,
        shard: GroupId,
        key_prefix: String,
        start: SubscriptionStart,
    ) {
        let id =
            SubscriptionId(self.client.shared.next_subscription_id.fetch_add(1, Ordering::Relaxed));
        self.streams.insert(shard, ShardStream { id, consumed_bytes: 0 });
        let inbox = self.inbox.clone();
        let sink = Box::new(move |result| inbox.push_result(result));
        let credit_bytes = self.window_bytes;
        let subscription = ShardSubscription { shard, app, key_prefix, start, credit_bytes, sink };
        self.client.get_driver(shard).send_command(move |core, _| core.subscribe(id, subscription));
    }

    /// Returns the position after all batches returned so far.
    pub fn get_cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// Waits for the next batch, which can be empty and only advance the cursor. A cancelled call
    /// loses nothing. After an error, subscribe again from [`Self::get_cursor`], or from the cursor in
    /// [`Error::HistoryLost`].
    pub async fn next_batch(&mut self) -> Result<OutputChunk, Error> {
        let chunk = self.inbox.wait_for_value(|state| state.pop_result(&self.cursor)).await?;
        Ok(self.consume_chunk(chunk))
    }

    /// Returns the next batch if one has been received.
    pub fn try_next_batch(&mut self) -> Result<Option<OutputChunk>, Error> {
        let chunk = self.inbox.lock_state().pop_result(&self.cursor).transpose()?;
        Ok(chunk.map(|chunk| self.consume_chunk(chunk)))
    }

    fn consume_chunk(&mut self, chunk: OutputChunk) -> OutputChunk {
        self.cursor.set_position(chunk.shard, chunk.get_position(chunk.next_sequence));
        let stream = self.streams.get_mut(&chunk.shard).expect("only open streams have a sink");
        stream.consumed_bytes += chunk.outputs.get_size_bytes() as u32;
        if stream.consumed_bytes > self.window_bytes / 4 {
            let (id, credit_bytes) = (stream.id, std::mem::take(&mut stream.consumed_bytes));
            let driver = self.client.get_driver(chunk.shard);
            driver.send_command(move |core, _| core.add_credit(id, credit_bytes));
        }
        chunk
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        for (shard, &ShardStream { id, .. }) in &self.streams {
            self.client.get_driver(*shard).send_command(move |core, _| core.unsubscribe(id));
        }
    }
}
