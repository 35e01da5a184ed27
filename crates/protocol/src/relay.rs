//! How a guest's messages travel from the sender's shard to the receiver's.
//!
//! A *channel* carries the messages from one application in one shard to one application in one shard.
//!
//! # Invariants
//!
//! - The ids of a channel's messages increase.
//! - A [`Delivery`] has consecutive messages, and the receiving shard has saved all before them.
//! - The receiving shard saves a message only if its id exceeds that of the last one that it saved.

use serde::{Deserialize, Serialize};

use crate::{
    AppId, GroupId, InputOffset, Timestamp, define_batch, effect::EncodedCause,
    records::WorkloadRefusal,
};

/// Orders the messages of a channel. It follows the shard time, so a rewind reuses no id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MessageId {
    /// The time of the entry that added the message to its channel.
    pub sent_at: Timestamp,
    /// Among that entry's messages in the channel.
    pub index: u32,
}

/// A message for the workload `key` of its channel's receiving application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestMessage<'a> {
    pub id: MessageId,
    pub key: &'a str,
    #[serde(borrow)]
    pub cause: EncodedCause<'a>,
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

define_batch!(MessageBatch of GuestMessage);

/// Names a channel in its receiving shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InboundChannel {
    pub source: GroupId,
    pub sender: AppId,
    pub receiver: AppId,
}

/// Committed messages that the leader of `channel.source` asks another shard to save.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub channel: InboundChannel,
    /// The id of the last of `messages`.
    pub last_id: MessageId,
    pub messages: MessageBatch,
    /// The sender's message before `messages`, or the default if there is none. A shard that has saved
    /// only earlier ones was rewound, and saves nothing.
    #[serde(default, with = "crate::version::optional_since_v4")]
    pub previous_id: Option<MessageId>,
    /// Present with `previous_id`.
    #[serde(default, with = "crate::version::optional_since_v4")]
    pub sender_history: Option<SenderHistory>,
}

/// What the receiver of a [`Delivery`] needs after a rewind of either shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderHistory {
    /// The time of the sending shard's last override or restore, or the default.
    pub rewound_at: Timestamp,
    /// Whether the sender has discarded `previous_id` and all earlier messages. A shard that lacks some
    /// of them records a [`MessageLoss`], and continues.
    pub is_previous_discarded: bool,
}

/// The result of a [`Delivery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryReceipt {
    /// The last message of the channel that the shard has saved.
    pub last_id: MessageId,
    pub shard_time: Timestamp,
    /// Why the shard did not save the next message.
    pub refusal: Option<WorkloadRefusal>,
    #[serde(default, with = "crate::version::since_v3")]
    pub receiver_load: ReceiverLoad,
    /// The time of the receiving shard's last override or restore, or the default. Absent before wire
    /// version 4.
    #[serde(default, with = "crate::version::optional_since_v4")]
    pub rewound_at: Option<Timestamp>,
}

/// The state of a receiving application in one shard, for which its senders can wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiverLoad {
    #[default]
    Normal,
    /// Too many messages wait in workloads that are not paused.
    Backlogged { message_count: u64 },
    /// Workloads are paused because of a message loop.
    Looping,
}

/// The timers and messages of one application.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectStatus {
    pub pending_timer_count: u64,
    /// The messages that the application has sent and whose receipt has not committed.
    pub pending_message_count: u64,
    /// The oldest message, for each receiving application, that is refused or overdue.
    pub undelivered: Vec<UndeliveredMessage>,
    /// Covers the losses since the last resumption of the whole application.
    #[serde(default, with = "crate::version::optional_since_v4")]
    pub loss: Option<MessageLoss>,
}

/// Messages to an application that a rewound shard lacks, and that their senders have discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageLoss {
    /// A lower bound. It is the default if the shard had saved no message of a channel.
    pub first_sent_at: Timestamp,
    pub last_sent_at: Timestamp,
    pub detected_at: Timestamp,
}

impl EffectStatus {
    pub fn add_loss(&mut self, loss: MessageLoss) {
        let known = self.loss.unwrap_or(loss);
        self.loss = Some(MessageLoss {
            first_sent_at: known.first_sent_at.min(loss.first_sent_at),
            last_sent_at: known.last_sent_at.max(loss.last_sent_at),
            detected_at: known.detected_at.max(loss.detected_at),
        });
    }

    pub fn add_shard(&mut self, shard: &Self) {
        self.pending_timer_count += shard.pending_timer_count;
        self.pending_message_count += shard.pending_message_count;
        shard.undelivered.iter().cloned().for_each(|message| self.add_undelivered(message));
        shard.loss.into_iter().for_each(|loss| self.add_loss(loss));
    }

    pub fn add_undelivered(&mut self, mut message: UndeliveredMessage) {
        match self.undelivered.iter_mut().find(|other| other.receiver_app == message.receiver_app) {
            Some(oldest) => {
                if message.sent_at < oldest.sent_at {
                    std::mem::swap(oldest, &mut message);
                }
                oldest.waiting_count += message.waiting_count;
            }
            None => self.undelivered.push(message),
        }
    }
}

/// A message that stays in its sender's shard until it can be delivered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndeliveredMessage {
    pub sender_key: String,
    pub sent_by: InputOffset,
    pub sent_at: Timestamp,
    pub receiver_app: String,
    pub receiver_key: String,
    pub reason: String,
    /// This message and those that wait behind it.
    pub waiting_count: u64,
}
