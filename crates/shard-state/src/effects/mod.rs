//! The replicated part of timers and messages. journal/timers-and-messages.md has the design.
//!
//! # Invariants
//!
//! - The effects of a step apply in the entry that commits the step.
//! - A deadline leaves the table in the entry that saves its input, whose time is at least as late.
//! - A message stays in the outbox until an entry records that the receiving shard has saved it.
//! - An entry that saves a message, or records its receipt, is stamped later than its cause.

mod history;
mod outbox;
mod rewinds;
mod row_table;
mod timers;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    GroupId, WorkloadIndex,
    codec::{DecodeError, encode_into},
    effect::{Effect, EncodedCause, InputCause, TimerId},
    limits::{MAX_KEY_BYTES, MAX_NAME_BYTES, MAX_RECORD_BYTES},
    relay::{
        Delivery, DeliveryReceipt, GuestMessage, InboundChannel, MessageBatch, MessageId,
        MessageLoss, ReceiverLoad, SenderHistory,
    },
    step::Step,
    timer::{NextTimer, TimerSummary},
    version::FormatVersion,
};
use tailfold_storage::{FIRST_AUXILIARY_ROW, GroupStore};

pub use self::outbox::{Channel, Destination, Directory, OutboundChannel};
pub use self::timers::WorkloadTimers;
use self::{
    outbox::{MessageChunk, Outbox},
    rewinds::{DeliveredMessages, find_predecessor},
    row_table::RowTable,
    timers::{Timer, TimerTable},
};
use crate::{apply::ApplyObserver, state::ShardState};

const FIRST_TIMER_ROW: u32 = FIRST_AUXILIARY_ROW;
const FIRST_MESSAGE_ROW: u32 = FIRST_TIMER_ROW + row_table::MAX_ROW_COUNT;

/// What each checkpoint encodes whole. Its size depends on the number of channels.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Channels {
    pub outbox: Outbox,
    /// The last saved message of each channel into this shard. It never expires.
    inbound: BTreeMap<InboundChannel, MessageId>,
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub delivered: DeliveredMessages,
}

impl Channels {
    pub fn get_last_saved(&self, channel: InboundChannel) -> MessageId {
        self.inbound.get(&channel).copied().unwrap_or_default()
    }

    /// Returns the messages of `delivery` that the shard has not saved.
    pub(crate) fn list_new_messages<'a>(
        &self,
        delivery: &'a Delivery,
    ) -> impl Iterator<Item = GuestMessage<'a>> + use<'a> {
        let last_id = self.get_last_saved(delivery.channel);
        delivery.messages.iter().flatten().skip_while(move |message| message.id <= last_id)
    }

    /// Returns whether a rewind can keep the shard from saving a new message of `delivery`.
    pub(crate) fn follows_rewind(&self, delivery: &Delivery) -> bool {
        let last_id = self.get_last_saved(delivery.channel);
        find_predecessor(delivery, last_id) != last_id
            || self.delivered.compare_sender_history(delivery).is_ne()
            || (self.list_new_messages(delivery))
                .any(|message| self.delivered.is_orphan(delivery.channel, &message))
    }
}

/// What a checkpoint stores row by row, next to the workloads.
#[derive(Debug, Default)]
pub struct EffectRows {
    pub timers: TimerTable,
    pub messages: RowTable<MessageChunk>,
}

impl EffectRows {
    pub fn count_changes(&self) -> usize {
        self.timers.count_changes() + self.messages.count_changes()
    }

    pub fn store_changes(&mut self, store: &mut GroupStore) {
        self.timers.store_changes(store, FIRST_TIMER_ROW);
        self.messages.store_changes(store, FIRST_MESSAGE_ROW);
    }

    pub fn load_row(&mut self, index: u32, state: &[u8]) -> Result<(), DecodeError> {
        match index.checked_sub(FIRST_MESSAGE_ROW) {
            Some(index) => self.messages.load_row(index, state).map(drop),
            None => self.timers.load_row(index - FIRST_TIMER_ROW, state),
        }
    }
}

/// Returns whether the effects of `step` decode, are in input order and respect the size limits.
pub(super) fn has_valid_effects(step: &Step<'_>) -> bool {
    let mut previous_index = 0;
    step.effects.decode().all(|item| {
        let Ok((input_index, effect)) = item else { return false };
        let start = std::mem::replace(&mut previous_index, input_index);
        start <= input_index
            && step.has_input_index(input_index)
            && match effect {
                Effect::Send { app, key, data } => {
                    (1..=MAX_NAME_BYTES).contains(&app.len())
                        && (1..=MAX_KEY_BYTES).contains(&key.len())
                        && data.len() <= MAX_RECORD_BYTES
                }
                Effect::SetTimer { .. } | Effect::CancelTimer { .. } => true,
            }
    })
}

impl ShardState {
    /// Applies the effects of a committed step.
    pub(super) fn apply_effects(&mut self, step: &Step<'_>) {
        let (workload, rows) = self.workloads.get_workload_and_effect_rows(step.workload);
        let (index, app) = (step.workload, workload.app);
        let deployment = self.deployments[app.0 as usize].last().expect("the workload has one");
        let earlier = workload.timers.as_ref().filter(|_| step.expected.timer_count > 0);
        let mut next_message = (0, earlier.map_or(0, |timers| timers.sent_count));
        let mut cause = Vec::with_capacity(EncodedCause::MAX_BYTES);
        let mut has_sent = false;
        for (input_index, effect) in step.effects.decode().flatten() {
            let offset = step.expected.next_input_offset + u64::from(input_index);
            match effect {
                Effect::SetTimer { timer_id: id, deadline } if step.timers.is_none() => {
                    rows.timers.set_timer(Timer {
                        app,
                        workload: index,
                        id,
                        deadline,
                        set_by: offset,
                    });
                }
                Effect::SetTimer { timer_id, .. } | Effect::CancelTimer { timer_id } => {
                    rows.timers.remove_timer(index, timer_id)
                }
                Effect::Send { .. } if workload.is_imported_input(offset) => {}
                Effect::Send { app: receiver, key, data } => {
                    let message_index =
                        if next_message.0 == input_index { next_message.1 } else { 0 };
                    next_message = (input_index, message_index.wrapping_add(1));
                    let sender = InputCause::Message {
                        app: &deployment.app_name,
                        key: &workload.key,
                        sent_by: offset,
                        message_index,
                    };
                    cause.clear();
                    encode_into(&sender, &mut cause);
                    let id = MessageId { sent_at: self.time, index: 0 };
                    let message = GuestMessage { id, key, cause: EncodedCause(&cause), data };
                    self.channels.outbox.push_message(&mut rows.messages, app, receiver, message);
                    has_sent = true;
                }
            }
        }
        if has_sent {
            self.record_drain_activity(app);
        }
        if let Some(timers) = step.timers {
            let sent_count = if next_message.0 == step.input_count { next_message.1 } else { 0 };
            self.set_timers(index, WorkloadTimers { summary: timers.summary, sent_count });
        }
    }

    fn set_timers(&mut self, index: WorkloadIndex, timers: WorkloadTimers) {
        let workload = self.workloads.get_mut(index).expect("the caller found the workload");
        let (app, summary) = (workload.app, timers.summary);
        let timers = (timers != WorkloadTimers::default()).then(|| Box::new(timers));
        let previous = std::mem::replace(&mut workload.timers, timers);
        let previous = previous.map(|timers| timers.summary).unwrap_or_default();
        self.workloads.effect_rows.timers.replace_summary((app, index), &previous, &summary);
    }

    /// Removes the timer from the table if it is due.
    fn take_due_timer(&mut self, index: WorkloadIndex, timer_id: TimerId) -> Option<NextTimer> {
        let cutoff = self.get_timer_cutoff(self.time);
        let table = &mut self.workloads.effect_rows.timers;
        if let Some(&Timer { deadline, set_by, .. }) = table.find_timer(index, timer_id) {
            return (deadline <= cutoff).then(|| {
                table.remove_timer(index, timer_id);
                NextTimer { timer_id, deadline, set_by }
            });
        }
        let WorkloadTimers { summary, sent_count } =
            **self.workloads.get(index)?.timers.as_ref()?;
        let due =
            (summary.next).filter(|next| next.timer_id == timer_id && next.deadline <= cutoff)?;
        let summary = TimerSummary { next: None, ..summary };
        self.set_timers(index, WorkloadTimers { summary, sent_count });
        Some(due)
    }

    /// Saves an input for each of `timers` that is still pending and is due.
    pub(super) fn fire_timers(
        &mut self,
        timers: &[(WorkloadIndex, TimerId)],
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        let mut cause = Vec::new();
        for &(index, timer_id) in timers {
            if let Some(NextTimer { deadline, set_by, .. }) = self.take_due_timer(index, timer_id)
                && !self.fire_imported_timer(index, deadline, store, observer)
            {
                cause.clear();
                encode_into(&InputCause::Timer { timer_id, deadline, set_by }, &mut cause);
                self.save_input(index, (EncodedCause(&cause), &[]), store, observer);
            }
        }
    }

    /// Returns the messages of `key` after `id`, including the delivered ones that the shard still has.
    pub fn list_sent_messages(
        &self,
        key: OutboundChannel,
        id: MessageId,
    ) -> impl Iterator<Item = GuestMessage<'_>> {
        let delivered = self.channels.delivered.sent.find_channel(key);
        (delivered.map(|history| &history.messages).into_iter())
            .chain(self.channels.outbox.find_channel(key))
            .flat_map(move |channel| {
                channel.list_messages_after(&self.workloads.effect_rows.messages, id)
            })
    }

    /// Returns the messages of `key` after `id`, up to the one that reaches `size_bytes`. `source` is
    /// this shard.
    pub fn build_delivery(
        &self,
        (source, key): (GroupId, OutboundChannel),
        id: MessageId,
        size_bytes: usize,
    ) -> Delivery {
        let (mut messages, mut last_id) = (MessageBatch(Vec::with_capacity(1 << 10)), id);
        for message in self.list_sent_messages(key, id) {
            messages.push(&message);
            last_id = message.id;
            if messages.get_size_bytes() >= size_bytes {
                break;
            }
        }
        let chunks = &self.workloads.effect_rows.messages;
        let history = self.channels.delivered.sent.find_channel(key);
        let kept_id = (self.channels.outbox.find_channel(key).into_iter())
            .chain(history.map(|history| &history.messages))
            .find_map(|channel| channel.find_last_id_through(chunks, id));
        let previous_id = kept_id.or(history.map(|history| history.discarded_id));
        let is_v4 = self.active_version >= FormatVersion::V4;
        Delivery {
            channel: InboundChannel { source, sender: key.sender, receiver: key.receiver },
            last_id,
            messages,
            previous_id: is_v4.then_some(previous_id.unwrap_or_default()),
            sender_history: is_v4.then_some(SenderHistory {
                rewound_at: self.history.get_rewind_time().unwrap_or_default(),
                is_previous_discarded: kept_id.is_none(),
            }),
        }
    }

    pub(super) fn apply_receipts(&mut self, receipts: BTreeMap<OutboundChannel, MessageId>) {
        let chunks = &mut self.workloads.effect_rows.messages;
        for (key, last_id) in receipts {
            let removed = self.channels.outbox.remove_messages(chunks, key, last_id);
            if self.active_version >= FormatVersion::V4 {
                for message in removed.iter().flatten() {
                    self.channels.delivered.sent.push_message(chunks, key, &message);
                }
            }
        }
    }

    pub(super) fn trim_delivered_messages(&mut self) {
        let chunks = &mut self.workloads.effect_rows.messages;
        let shard_count = self.channels.outbox.get_directory().shard_count;
        self.channels.delivered.trim_messages(chunks, self.horizon_start, shard_count);
    }

    /// Saves the messages that are new, up to the first whose workload cannot be created. Saves none if
    /// the shard lacks an earlier one that the sender has, or if an override has replaced the sender.
    pub(super) fn apply_delivery(
        &mut self,
        delivery: &Delivery,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> DeliveryReceipt {
        let channel = delivery.channel;
        let (mut last_id, mut refusal) = (self.channels.get_last_saved(channel), None);
        let is_abandoned = self.channels.delivered.compare_sender_history(delivery).is_lt();
        if let Some(sender) = delivery.sender_history.filter(|_| !is_abandoned) {
            last_id = self.channels.delivered.adopt_sender_history(channel, sender, last_id);
            let previous_id = delivery.previous_id.unwrap_or_default();
            if sender.is_previous_discarded && previous_id > last_id {
                let loss = MessageLoss {
                    first_sent_at: last_id.sent_at,
                    last_sent_at: previous_id.sent_at,
                    detected_at: self.time,
                };
                self.record_message_loss(channel.receiver, loss);
                last_id = previous_id;
            }
            self.channels.inbound.insert(channel, last_id);
        }
        let predecessor_id = find_predecessor(delivery, last_id);
        let has_gap = predecessor_id > last_id || is_abandoned;
        if predecessor_id < last_id && delivery.last_id > last_id && !is_abandoned {
            let chunks = &self.workloads.effect_rows.messages;
            self.channels.delivered.add_orphans(chunks, channel, predecessor_id);
        }
        for message in self.channels.list_new_messages(delivery).take_while(|_| !has_gap) {
            assert!(message.id > last_id, "message {:?} follows {last_id:?}", message.id);
            match self.find_or_create_workload(channel.receiver, message.key) {
                Ok(_) if self.channels.delivered.is_orphan(channel, &message) => {}
                Ok(index) => {
                    self.save_input(index, (message.cause, message.data), store, observer);
                }
                Err(cause) => {
                    refusal = Some(cause);
                    break;
                }
            }
            if self.active_version >= FormatVersion::V4 {
                let chunks = &mut self.workloads.effect_rows.messages;
                self.channels.delivered.record_received_message(chunks, channel, &message);
            }
            last_id = message.id;
        }
        self.channels.inbound.insert(delivery.channel, last_id);
        let receiver_load =
            match self.workloads.incidents.has_message_loop(delivery.channel.receiver) {
                true => ReceiverLoad::Looping,
                false => ReceiverLoad::Normal,
            };
        let rewound_at = Some(self.history.get_rewind_time().unwrap_or_default());
        DeliveryReceipt { last_id, shard_time: self.time, refusal, receiver_load, rewound_at }
    }
}
