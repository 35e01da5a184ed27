//! The latest delivered messages of each channel, from which a channel continues after a rewind.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Timestamp,
    relay::{GuestMessage, MessageId},
};

use super::{
    outbox::{Channel, MessageChunk},
    row_table::RowTable,
};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ChannelHistory {
    /// It can be empty, and then keeps its `last_id`.
    pub messages: Channel,
    /// The message before the first of `messages`.
    pub discarded_id: MessageId,
    size_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MessageHistory<K: Ord> {
    channels: BTreeMap<K, ChannelHistory>,
    size_bytes: usize,
    /// A lower bound of every message's `sent_at`.
    min_sent_at: Option<Timestamp>,
}

impl<K: Ord> Default for MessageHistory<K> {
    fn default() -> Self {
        Self { channels: BTreeMap::new(), size_bytes: 0, min_sent_at: None }
    }
}

impl ChannelHistory {
    /// Discards the messages up to and including `last_id`, and returns their size.
    fn discard_through(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        last_id: MessageId,
    ) -> usize {
        let Some(id) = self.messages.find_last_id_through(chunks, last_id) else { return 0 };
        let size_bytes = self.messages.take_through(chunks, id).get_size_bytes();
        self.discarded_id = id;
        self.size_bytes -= size_bytes;
        size_bytes
    }
}

impl<K: Ord + Copy> MessageHistory<K> {
    pub fn find_channel(&self, key: K) -> Option<&ChannelHistory> {
        self.channels.get(&key)
    }

    pub fn list_keys(&self) -> impl Iterator<Item = K> {
        self.channels.keys().copied()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(super) fn push_message(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        key: K,
        message: &GuestMessage<'_>,
    ) {
        let channel = self.channels.entry(key).or_default();
        // A receipt of a lost history with a later time can empty an outbox within one entry.
        if message.id <= channel.messages.last_id {
            return;
        }
        let size_bytes = channel.messages.push_message(chunks, message);
        channel.size_bytes += size_bytes;
        self.size_bytes += size_bytes;
        let sent_at = message.id.sent_at;
        self.min_sent_at = Some(self.min_sent_at.map_or(sent_at, |time| time.min(sent_at)));
    }

    /// Discards the messages from before `horizon_start`. Above `limit_bytes`, also discards the first
    /// ones of the largest channels, so that a busy channel does not displace the others.
    pub(super) fn trim_messages(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        horizon_start: Timestamp,
        limit_bytes: usize,
    ) {
        if self.min_sent_at.is_some_and(|time| time < horizon_start) {
            let last_id = MessageId { sent_at: Timestamp(horizon_start.0 - 1), index: u32::MAX };
            for channel in self.channels.values_mut() {
                self.size_bytes -= channel.discard_through(chunks, last_id);
            }
            let first_messages = self.channels.values().filter_map(|channel| {
                channel.messages.list_messages_after(chunks, MessageId::default()).next()
            });
            self.min_sent_at = first_messages.map(|message| message.id.sent_at).min();
        }
        while self.size_bytes > limit_bytes {
            let largest = self.channels.values_mut().max_by_key(|channel| channel.size_bytes);
            let largest = largest.expect("size_bytes is the sum of the channels' sizes");
            let last_id = largest.messages.find_trim_end(chunks);
            self.size_bytes -= largest.discard_through(chunks, last_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::effect::EncodedCause;

    use super::*;

    #[test]
    fn channels_that_are_smaller_than_a_chunk_keep_their_latest_messages() {
        let (mut history, mut chunks) = (MessageHistory::default(), RowTable::default());
        let (channel_count, limit_bytes) = (16, 32 << 10);
        for index in 0..100 {
            for key in 0..channel_count {
                let message = GuestMessage {
                    id: MessageId { sent_at: Timestamp(1), index },
                    key: "key",
                    cause: EncodedCause(&[]),
                    data: &[0; 200],
                };
                history.push_message(&mut chunks, key, &message);
                history.trim_messages(&mut chunks, Timestamp(0), limit_bytes);
                let message_count = history.find_channel(key).unwrap().messages.message_count;
                assert!(message_count > u64::from(index).min(5), "{message_count} at {index}");
                assert!(history.get_size_bytes() <= limit_bytes);
            }
        }
    }
}
