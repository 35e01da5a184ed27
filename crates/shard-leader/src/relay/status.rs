//! Reports an application's pending timers and messages, and why messages are not delivered.

use tailfold_protocol::{
    AppId, Error,
    effect::InputCause,
    relay::{EffectStatus, MessageId, UndeliveredMessage},
    wait::MAX_WAIT,
};
use tailfold_service::get_application_name;
use tailfold_shard_state::{Channel, Destination};

use super::Relay;
use crate::status::Describer;

impl Relay {
    pub fn find_last_error(&self, destination: &Destination) -> Option<&Error> {
        let Destination::Channel(key) = destination else { return None };
        self.channels.get(key)?.last_error.as_ref()
    }

    pub fn describe_effects(&self, describer: &Describer<'_, '_>, app: AppId) -> EffectStatus {
        let state = describer.state;
        let pending_timer_count = state.workloads.effect_rows.timers.count_timers(app);
        let mut status =
            EffectStatus { pending_timer_count, ..state.describe_application(app).effects };
        for (destination, channel) in state.channels.outbox.list_channels() {
            if destination.get_sender() == app {
                status.pending_message_count += channel.message_count;
                if let Some(message) = self.find_undelivered(describer, destination, channel) {
                    status.add_undelivered(message);
                }
            }
        }
        status
    }

    fn find_undelivered(
        &self,
        describer: &Describer<'_, '_>,
        destination: &Destination,
        channel: &Channel,
    ) -> Option<UndeliveredMessage> {
        let Describer { context, state, .. } = describer;
        let (map, chunks) = (context.cluster_map, &state.workloads.effect_rows.messages);
        let first = channel.list_messages_after(chunks, MessageId::default()).next()?;
        let is_overdue = describer.measure_age(first.id.sent_at) > MAX_WAIT;
        let (receiver_app, reason) = match destination {
            Destination::UnknownApplication { receiver, .. } => {
                (receiver.as_str(), map.find_application(receiver).err()?.to_string())
            }
            Destination::Channel(key) => {
                let progress = self
                    .channels
                    .get(key)
                    .filter(|progress| is_overdue || progress.delivered_id < first.id)?;
                let reason = match &progress.last_error {
                    Some(error @ Error::QuotaExceeded(_)) => error.to_string(),
                    _ if !is_overdue => return None,
                    Some(error) => format!("shard {} does not take them: {error}", key.target),
                    None => {
                        format!("shard {} takes them more slowly than they are sent", key.target)
                    }
                };
                (get_application_name(map, key.receiver).unwrap_or_default(), reason)
            }
        };
        let InputCause::Message { key, sent_by, .. } = first.cause.decode().ok()?? else {
            return None;
        };
        Some(UndeliveredMessage {
            sender_key: key.to_owned(),
            sent_by,
            sent_at: first.id.sent_at,
            receiver_app: receiver_app.to_owned(),
            receiver_key: first.key.to_owned(),
            reason,
            waiting_count: channel.message_count,
        })
    }
}
