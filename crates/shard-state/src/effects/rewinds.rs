//! Keeps a channel's two ends consistent if an override rewinds only one of them.
//!
//! - The sender keeps its latest delivered messages. A rewound receiver refuses a delivery that would
//!   leave a gap, and its receipt makes the sender repeat them from there.
//! - The receiver keeps the fingerprints of its latest messages. Those that a rewound sender skips are
//!   *orphans*. A new message with an orphan's sender, cause, key and data is that message again.
//! - The majority that an override has replaced can still run. A delivery names its sender's last
//!   rewind, so that the ids of that majority's messages hide none of the new history.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Timestamp,
    effect::EncodedCause,
    relay::{Delivery, GuestMessage, InboundChannel, MessageId, SenderHistory},
};
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    history::MessageHistory,
    outbox::{MessageChunk, OutboundChannel},
    row_table::RowTable,
};

/// The limits of a whole cluster, of which each shard has an equal part.
const MAX_SENT_BYTES: usize = 16 << 20;
const MAX_RECEIVED_BYTES: usize = 8 << 20;

type Fingerprint = [u8; 16];

fn compute_fingerprint(message: &GuestMessage<'_>) -> Fingerprint {
    let mut hasher = Xxh3Default::new();
    for part in [message.key.as_bytes(), message.cause.0, message.data] {
        hasher.update(&(part.len() as u64).to_le_bytes());
        hasher.update(part);
    }
    hasher.digest128().to_le_bytes()
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Orphans {
    last_sent_at: Timestamp,
    fingerprints: BTreeSet<Fingerprint>,
}

/// Empty before format version 4.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DeliveredMessages {
    pub sent: MessageHistory<OutboundChannel>,
    /// Each message has only its id, and its fingerprint as its data.
    received: MessageHistory<InboundChannel>,
    orphans: BTreeMap<InboundChannel, Orphans>,
    /// The latest [`SenderHistory::rewound_at`] of each channel.
    sender_rewind_times: BTreeMap<InboundChannel, Timestamp>,
}

impl DeliveredMessages {
    /// Orders the history of the sender of `delivery` against that of the channel's earlier deliveries.
    /// An unknown one counts as equal.
    pub fn compare_sender_history(&self, delivery: &Delivery) -> Ordering {
        (delivery.sender_history.zip(self.sender_rewind_times.get(&delivery.channel)))
            .map_or(Ordering::Equal, |(sender, known)| sender.rewound_at.cmp(known))
    }

    /// Returns the id after which the messages of `sender` are new. After a rewind, it precedes the ids of
    /// the new history, even if the abandoned one has delivered later ones up to `last_saved_id`.
    pub(super) fn adopt_sender_history(
        &mut self,
        channel: InboundChannel,
        SenderHistory { rewound_at, .. }: SenderHistory,
        last_saved_id: MessageId,
    ) -> MessageId {
        match self.sender_rewind_times.insert(channel, rewound_at) {
            Some(known) if known < rewound_at => last_saved_id
                .min(MessageId { sent_at: Timestamp(rewound_at.0 - 1), index: u32::MAX }),
            _ => last_saved_id,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let orphan_count: usize =
            self.orphans.values().map(|orphans| orphans.fingerprints.len()).sum();
        self.sent.get_size_bytes()
            + self.received.get_size_bytes()
            + orphan_count * size_of::<Fingerprint>()
    }

    pub(super) fn trim_messages(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        horizon_start: Timestamp,
        shard_count: u32,
    ) {
        let shard_count = shard_count.max(1) as usize;
        self.sent.trim_messages(chunks, horizon_start, MAX_SENT_BYTES / shard_count);
        self.received.trim_messages(chunks, horizon_start, MAX_RECEIVED_BYTES / shard_count);
        self.orphans.retain(|_, orphans| {
            orphans.last_sent_at >= horizon_start && !orphans.fingerprints.is_empty()
        });
    }

    /// Records that the sender's history lacks the saved messages of `channel` after `last_shared_id`.
    pub(super) fn add_orphans(
        &mut self,
        chunks: &RowTable<MessageChunk>,
        channel: InboundChannel,
        last_shared_id: MessageId,
    ) {
        let Some(history) = self.received.find_channel(channel) else { return };
        for message in history.messages.list_messages_after(chunks, last_shared_id) {
            let orphans = self.orphans.entry(channel).or_default();
            orphans.last_sent_at = message.id.sent_at;
            orphans.fingerprints.insert(message.data.try_into().expect("it is a fingerprint"));
        }
    }

    pub(super) fn is_orphan(&self, channel: InboundChannel, message: &GuestMessage<'_>) -> bool {
        (self.orphans.get(&channel))
            .is_some_and(|orphans| orphans.fingerprints.contains(&compute_fingerprint(message)))
    }

    pub(super) fn record_received_message(
        &mut self,
        chunks: &mut RowTable<MessageChunk>,
        channel: InboundChannel,
        message: &GuestMessage<'_>,
    ) {
        let data = &compute_fingerprint(message);
        if let Some(orphans) = self.orphans.get_mut(&channel) {
            orphans.fingerprints.remove(data);
        }
        let record = GuestMessage { id: message.id, key: "", cause: EncodedCause(&[]), data };
        self.received.push_message(chunks, channel, &record);
    }
}

/// Returns the sender's message before the first one of `delivery` that follows `last_saved_id`. It differs
/// from `last_saved_id` only after a rewind.
pub(super) fn find_predecessor(delivery: &Delivery, last_saved_id: MessageId) -> MessageId {
    let Some(previous_id) = delivery.previous_id else { return last_saved_id };
    let ids = delivery.messages.iter().flatten().map(|message| message.id);
    ids.take_while(|id| *id <= last_saved_id).last().unwrap_or(previous_id)
}
