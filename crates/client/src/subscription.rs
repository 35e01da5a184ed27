//! A subscription to an application's outputs in all shards.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, atomic::Ordering},
};

use tailfold_protocol::{
    AppId, Error, GroupId, history::OutputPosition, memory::MemoryCharge, shard::SubscriptionStart,
};
use tokio::sync::Notify;

use crate::{
    Client, Cursor, OutputChunk,
    core::{ShardSubscription, SubscriptionId},
    subscription_budget::SubscriptionShare,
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

/// The options of [`Client::subscribe`]. The default selects every retained output that is not imported.
#[derive(Clone, Debug)]
pub struct SubscribeOptions {
    pub start: Start,
    /// Selects the workloads whose key starts with it.
    pub key_prefix: String,
    /// Restricts the subscription, to divide an application among consumers. `None` selects all.
    pub shards: Option<Vec<GroupId>>,
    /// The size of the unconsumed outputs at which a shard pauses. It is less while the client has many
    /// subscriptions to the application.
    pub window_bytes_per_shard: u32,
    /// Also selects the outputs of an imported history, on which another system has already acted.
    pub includes_imported: bool,
}

impl Default for SubscribeOptions {
    fn default() -> Self {
        let (start, key_prefix, shards) = Default::default();
        Self {
            start,
            key_prefix,
            shards,
            window_bytes_per_shard: 1 << 20,
            includes_imported: false,
        }
    }
}

/// Chunks that the event loops have received and the subscriber has not. Credits bound its size.
struct Inbox {
    share: SubscriptionShare,
    state: Mutex<InboxState>,
    changed: Notify,
}

struct InboxState {
    chunks: VecDeque<OutputChunk>,
    /// For `chunks`.
    charge: MemoryCharge,
    /// Increases when the inbox overflows. The results of earlier streams are then discarded, and the
    /// subscriber opens new ones from its cursor once it has consumed `chunks`.
    discard_count: u64,
    /// The position before each shard's first chunk.
    start_positions: BTreeMap<GroupId, OutputPosition>,
    /// Where to resume in each shard that has refused the subscription's position.
    resume_positions: BTreeMap<GroupId, OutputPosition>,
    error: Option<Error>,
}

impl Inbox {
    fn new(share: SubscriptionShare) -> Self {
        let (chunks, discard_count, start_positions, resume_positions, error) = Default::default();
        let charge = share.memory.charge(0);
        let state =
            InboxState { chunks, charge, discard_count, start_positions, resume_positions, error };
        Self { share, state: state.into(), changed: Notify::new() }
    }

    fn lock_state(&self) -> MutexGuard<'_, InboxState> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }

    fn push_result(&self, discard_count: u64, result: Result<OutputChunk, Error>) {
        let mut state = self.lock_state();
        let is_current = discard_count == state.discard_count;
        match result {
            Ok(chunk) => {
                state.record_start_position(&chunk);
                let size_bytes = state.charge.get_size_bytes();
                if is_current && !chunk.outputs.is_empty() && self.share.is_exceeded(size_bytes) {
                    state.discard_count += 1;
                } else if is_current {
                    state.push_chunk(chunk);
                }
            }
            Err(_) if !is_current && state.start_positions.len() == self.share.shard_count => {}
            Err(Error::PositionLost { shard, resume, .. }) => {
                state.start_positions.entry(shard).or_insert_with(|| resume.clone());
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
        error.map(Err).or_else(|| {
            let chunk = self.chunks.pop_front()?;
            self.charge.resize(self.charge.get_size_bytes() - chunk.outputs.get_size_bytes());
            Some(Ok(chunk))
        })
    }

    /// Returns `None` until the subscriber has the chunks that precede the refused positions, so
    /// that resuming skips none of them.
    fn describe_lost_history(&self, cursor: &Cursor) -> Option<Error> {
        let is_refused = |chunk: &OutputChunk| self.resume_positions.contains_key(&chunk.shard);
        if self.resume_positions.is_empty() || self.chunks.iter().any(is_refused) {
            return None;
        }
        let mut cursor = cursor.clone();
        for (&shard, resume) in &self.resume_positions {
            cursor.set_position(shard, resume.clone());
        }
        let shards = self.resume_positions.keys().copied().collect();
        Some(Error::HistoryLost { shards, resume_cursor: cursor.to_string() })
    }

    fn record_start_position(&mut self, chunk: &OutputChunk) {
        self.start_positions.entry(chunk.shard).or_insert_with(|| {
            let first = chunk.outputs.iter().next().and_then(Result::ok);
            chunk.get_position(first.map_or(chunk.next_sequence, |output| output.sequence))
        });
    }

    fn push_chunk(&mut self, chunk: OutputChunk) {
        // An empty chunk uses no credit, so it must use no memory either.
        if chunk.outputs.is_empty()
            && let Some(previous) = self.chunks.iter_mut().rfind(|other| other.shard == chunk.shard)
        {
            *previous = OutputChunk { outputs: std::mem::take(&mut previous.outputs), ..chunk };
        } else {
            self.charge.resize(self.charge.get_size_bytes() + chunk.outputs.get_size_bytes());
            self.chunks.push_back(chunk);
        }
    }
}

struct ShardStream {
    id: SubscriptionId,
    /// Granted and not yet consumed.
    credit_bytes: i64,
}

/// Yields each output once, in order for each workload. Dropping it unsubscribes.
pub struct Subscription {
    client: Client,
    inbox: Arc<Inbox>,
    streams: BTreeMap<GroupId, ShardStream>,
    cursor: Cursor,
    app: AppId,
    key_prefix: String,
    includes_imported: bool,
    max_window_bytes: u32,
    /// Of `streams`.
    discard_count: u64,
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
        let (layout, selected) = (&self.shared.layout, options.shards.as_ref());
        let list_shards =
            || layout.list_shards().filter(|id| selected.is_none_or(|ids| ids.contains(id)));
        let share = self.shared.subscription_budget.add_subscription(app, list_shards().count());
        let mut subscription = Subscription {
            client: self.clone(),
            inbox: Arc::new(Inbox::new(share)),
            streams: BTreeMap::new(),
            cursor: Cursor::new(&self.shared.cluster_id, app, &options.key_prefix),
            app,
            key_prefix: options.key_prefix.clone(),
            includes_imported: options.includes_imported,
            discard_count: 0,
            max_window_bytes: options.window_bytes_per_shard.max(1),
        };
        if let Some(shard) =
            selected.into_iter().flatten().find(|id| id.0 as usize >= layout.shards.len())
        {
            return Err(Error::NotFound(format!("shard {shard}")));
        }
        for shard in list_shards() {
            let start = subscription.select_start(&options.start, shard)?;
            subscription.open_stream(shard, start);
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

    fn open_stream(&mut self, shard: GroupId, start: SubscriptionStart) {
        let id =
            SubscriptionId(self.client.shared.next_subscription_id.fetch_add(1, Ordering::Relaxed));
        let credit_bytes = self.get_window_bytes();
        self.streams.insert(shard, ShardStream { id, credit_bytes: credit_bytes.into() });
        let (inbox, discard_count) = (self.inbox.clone(), self.discard_count);
        let sink = Box::new(move |result| inbox.push_result(discard_count, result));
        let (app, key_prefix) = (self.app, self.key_prefix.clone());
        let subscription = ShardSubscription {
            shard,
            app,
            key_prefix,
            includes_imported: self.includes_imported,
            start,
            credit_bytes,
            sink,
        };
        self.client.get_driver(shard).send_command(move |core, _| core.subscribe(id, subscription));
    }

    fn get_window_bytes(&self) -> u32 {
        self.inbox.share.get_window_bytes().min(self.max_window_bytes as usize) as u32
    }

    /// Returns the shards of the streams.
    fn close_streams(&mut self) -> Vec<GroupId> {
        let close_stream = |(shard, ShardStream { id, .. })| {
            self.client.get_driver(shard).send_command(move |core, _| core.unsubscribe(id));
            shard
        };
        std::mem::take(&mut self.streams).into_iter().map(close_stream).collect()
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

    /// Returns the next batch if one has been received. Each later call repeats an error. Process
    /// the earlier batches before you resume, because the cursors follow them.
    pub fn try_next_batch(&mut self) -> Result<Option<OutputChunk>, Error> {
        let chunk = self.inbox.lock_state().pop_result(&self.cursor).transpose()?;
        Ok(chunk.map(|chunk| self.consume_chunk(chunk)))
    }

    fn consume_chunk(&mut self, chunk: OutputChunk) -> OutputChunk {
        self.cursor.set_position(chunk.shard, chunk.get_position(chunk.next_sequence));
        let state = self.inbox.lock_state();
        let (discard_count, is_drained) = (state.discard_count, state.chunks.is_empty());
        drop(state);
        if discard_count == self.discard_count {
            self.renew_credit(&chunk);
        } else if is_drained {
            self.discard_count = discard_count;
            for shard in self.close_streams() {
                let position =
                    self.cursor.get_position(shard).expect("an open stream has a position");
                self.open_stream(shard, position.into());
            }
        }
        chunk
    }

    fn renew_credit(&mut self, consumed: &OutputChunk) {
        let window_bytes = i64::from(self.get_window_bytes());
        let stream = self.streams.get_mut(&consumed.shard).expect("only open streams have a sink");
        stream.credit_bytes -= consumed.outputs.get_size_bytes() as i64;
        let (id, missing_bytes) = (stream.id, window_bytes - stream.credit_bytes);
        if missing_bytes > window_bytes / 4 {
            stream.credit_bytes = window_bytes;
            let driver = self.client.get_driver(consumed.shard);
            driver.send_command(move |core, _| core.add_credit(id, missing_bytes as u32));
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.close_streams();
    }
}
