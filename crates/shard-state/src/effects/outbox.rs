//! The committed messages of a shard's workloads that have no receipt yet, by channel.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, GroupId, Timestamp,
    cluster::locate_shard,
    codec::decode_prefix,
    relay::{GuestMessage, MessageBatch, MessageId},
};

use super::row_table::RowTable;
use crate::size_table::SizeTable;

/// A chunk ends with the message that reaches this size.
const CHUNK_BYTES: usize = 4 << 10;

/// What a shard needs of the cluster map to route a message while it applies an entry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub shard_count: u32,
    pub applications: BTreeMap<String, AppId>,
}

impl Directory {
    /// Returns the channel of a message to the workload `receiver`/`key`, if that application exists.
    pub fn find_channel(
        &self,
        sender: AppId,
        receiver: &str,
        key: &str,
    ) -> Option<OutboundChannel> {
        let receiver = *self.applications.get(receiver)?;
        Some(OutboundChannel {
            sender,
            receiver,
            target: locate_shard(self.shard_count, receiver, key),
        })
    }
}

/// Names a channel in its sending shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OutboundChannel {
    pub sender: AppId,
    pub receiver: AppId,
    pub target: GroupId,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Destination {
    Channel(OutboundChannel),
    /// The messages wait until the directory has an application named `receiver`.
    UnknownApplication {
        sender: AppId,
        receiver: String,
    },
}

impl Destination {
    pub fn get_sender(&self) -> AppId {
        match *self {
            Self::Channel(OutboundChannel { sender, .. })
            | Self::UnknownApplication { sender, .. } => sender,
        }
    }
}

/// Consecutive messages of one channel. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
pub struct MessageChunk {
    last_id: MessageId,
    messages: MessageBatch,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Channel {
    chunk_rows: VecDeque<u32>,
    pub last_id: MessageId,
    pub message_count: u64,
}

impl Channel {
    pub fn list_messages_after<'a>(
        &'a self,
        chunks: &'a RowTable<MessageChunk>,
        id: MessageId,
    ) -> impl Iterator<Item = GuestMessage<'a>> {
        let start = self.chunk_rows.partition_point(|row| chunks[*row].last_id <= id);
        (self.chunk_rows.range(start..).flat_map(|row| chunks[*row].messages.iter()))
            .map(|message| message.expect("the outbox encoded the message"))
            .skip_while(move |message| message.id <= id)
    }

    /// Returns the highest id of a message that does not exceed `id`.
    pub(super) fn find_last_id_through(
        &self,
        chunks: &RowTable<MessageChunk>,
        id: MessageId,
    ) -> Option<MessageId> {
        let index = self.chunk_rows.partition_point(|row| chunks[*row].last_id <= id);
        let previous_id = index.checked_sub(1).map(|index| chunks[self.chunk_rows[index]].last_id);
        let chunk = self.chunk_rows.get(index).map(|row| &chunks[*row]);
        let messages = chunk.into_iter().flat_map(|chunk| chunk.messages.iter().flatten());
        messages.map(|message| message.id).take_while(|other| *other <= id).last().or(previous_id)
    }

    /// Returns the last id of the first eighth of the messages, or of the first chunk if that is less.
    /// The channel must have a message.
    pub(super) fn find_trim_end(&self, chunks: &RowTable<MessageChunk>) -> MessageId {
        let chunk = &chunks[self.chunk_rows[0]];
        let message = chunk.messages.iter().flatten().nth((self.message_count / 8) as usize);
        message.map_or(chunk.last_id, |message| message.id)
    }

    /// Returns the size of `message`.
    pub(super) fn push_message(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        message: &GuestMessage<'_>,
    ) -> usize {
        assert!(message.id > self.last_id, "message {:?} precedes its channel's last", message.id);
        let is_full = |chunk: &MessageChunk| chunk.messages.get_size_bytes() >= CHUNK_BYTES;
        if self.chunk_rows.back().is_none_or(|row| is_full(&chunks[*row])) {
            self.chunk_rows.push_back(chunks.insert(MessageChunk {
                last_id: message.id,
                messages: MessageBatch(Vec::with_capacity(CHUNK_BYTES / 4)),
            }));
        }
        let chunk = chunks.get_mut(*self.chunk_rows.back().expect("a chunk has room"));
        let previous_bytes = chunk.messages.get_size_bytes();
        chunk.messages.push(message);
        if is_full(chunk) {
            chunk.messages.0.shrink_to_fit();
        }
        (chunk.last_id, self.last_id) = (message.id, message.id);
        self.message_count += 1;
        chunk.messages.get_size_bytes() - previous_bytes
    }

    /// Removes and returns the messages up to and including `last_id`.
    pub(super) fn take_through(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        last_id: MessageId,
    ) -> MessageBatch {
        let mut removed = Vec::new();
        while let Some(&row) = self.chunk_rows.front() {
            let MessageBatch(bytes) = &mut chunks.get_mut(row).messages;
            let (mut remainder, mut removed_bytes) = (bytes.as_slice(), 0);
            while decode_prefix::<GuestMessage<'_>>(&mut remainder)
                .is_ok_and(|message| message.id <= last_id)
            {
                removed_bytes = bytes.len() - remainder.len();
                self.message_count -= 1;
            }
            removed.extend(bytes.drain(..removed_bytes));
            if !bytes.is_empty() {
                break;
            }
            chunks.remove(row);
            self.chunk_rows.pop_front();
        }
        MessageBatch(removed)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outbox {
    directory: Directory,
    /// None of them is empty.
    channels: BTreeMap<Destination, Channel>,
    bytes_by_sender: SizeTable<AppId>,
}

impl Outbox {
    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    pub fn list_channels(&self) -> impl Iterator<Item = (&Destination, &Channel)> {
        self.channels.iter()
    }

    pub fn find_channel(&self, key: OutboundChannel) -> Option<&Channel> {
        self.channels.get(&Destination::Channel(key))
    }

    /// Returns the size of each sender's messages.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.bytes_by_sender.list_sizes()
    }

    pub fn get_sender_bytes(&self, sender: AppId) -> usize {
        self.bytes_by_sender.get_size_bytes(sender)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes_by_sender.get_total_bytes()
    }

    /// Adds `message`, whose id has the shard time, and assigns the index of that id.
    pub(super) fn push_message(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        sender: AppId,
        receiver: &str,
        mut message: GuestMessage<'_>,
    ) {
        let destination = match self.directory.find_channel(sender, receiver, message.key) {
            Some(channel) => Destination::Channel(channel),
            None => Destination::UnknownApplication { sender, receiver: receiver.to_owned() },
        };
        let channel = self.channels.entry(destination).or_default();
        if channel.last_id.sent_at == message.id.sent_at {
            message.id.index = channel.last_id.index + 1;
        }
        self.bytes_by_sender.add_bytes(sender, channel.push_message(chunks, &message));
    }

    /// Removes and returns the messages of `key` up to and including `last_id`.
    pub(super) fn remove_messages(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        key: OutboundChannel,
        last_id: MessageId,
    ) -> MessageBatch {
        let Some(channel) = self.channels.get_mut(&Destination::Channel(key)) else {
            return MessageBatch::default();
        };
        let removed = channel.take_through(chunks, last_id);
        self.bytes_by_sender.subtract_bytes(key.sender, removed.get_size_bytes());
        if channel.chunk_rows.is_empty() {
            assert_eq!(channel.message_count, 0, "{key:?} has messages and no chunk");
            self.channels.remove(&Destination::Channel(key));
        }
        removed
    }

    /// Also routes the messages that waited for an application of `directory`. If `is_partial`, the
    /// other applications remain.
    pub fn set_directory(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        (directory, is_partial): (Directory, bool),
        time: Timestamp,
    ) {
        let is_routable = |destination: &Destination, _: &mut Channel| {
            matches!(destination, Destination::UnknownApplication { receiver, .. }
                if directory.applications.contains_key(receiver))
        };
        let routable: Vec<_> = self.channels.extract_if(.., is_routable).collect();
        match is_partial {
            true => self.directory.applications.extend(directory.applications),
            false => self.directory = directory,
        }
        for (destination, channel) in routable {
            let Destination::UnknownApplication { sender, receiver } = destination else {
                continue;
            };
            for row in channel.chunk_rows {
                let messages = chunks.remove(row).messages;
                self.bytes_by_sender.subtract_bytes(sender, messages.get_size_bytes());
                for message in messages.iter().flatten() {
                    let id = MessageId { sent_at: time, index: 0 };
                    self.push_message(chunks, sender, &receiver, GuestMessage { id, ..message });
                }
            }
        }
    }
}
