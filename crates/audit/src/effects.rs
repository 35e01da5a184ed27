//! The causes and the effects of inputs in reports, and the search for a message in its receiver's log.

use std::{fmt, time::Duration};

use futures_util::{StreamExt, stream};
use serde::Serialize;
use tailfold_client::Client;
use tailfold_protocol::{
    Error, InputOffset, Timestamp,
    effect::{Effect, InputCause, TimerId},
    records::InputRecord,
};

use crate::{
    AuditError, Auditor, Explanation, Payload, report::serialize_time, source::WorkloadSource,
};

const CONCURRENT_SEARCH_COUNT: usize = 32;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// A search reads this many pages of a receiver's inputs, each up to twice as long as the last.
const MAX_PAGE_COUNT: u32 = 16;
const FIRST_PAGE_INPUT_COUNT: u32 = 64;

/// Why a shard, and not a producer, appended an input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CauseReport {
    Timer {
        timer_id: TimerId,
        #[serde(serialize_with = "serialize_time")]
        deadline: Timestamp,
        /// Unknown for a timer from format version 2 that fires before its own input.
        #[serde(skip_serializing_if = "Option::is_none")]
        set_by: Option<InputOffset>,
    },
    Message {
        app: String,
        key: String,
        sent_by: InputOffset,
    },
    RedriveTimers {
        faulted_at: InputOffset,
    },
    DismissTimers {
        end: InputOffset,
    },
    RestoreTimer {
        timer_id: TimerId,
        faulted_at: InputOffset,
    },
    AdvanceTime {
        #[serde(serialize_with = "serialize_time")]
        due_by: Timestamp,
    },
    /// The braces make it an object in JSON, like the others.
    Deletion {},
}

impl CauseReport {
    /// Returns `None` for an input from a producer.
    pub fn from_input(input: &InputRecord<'_>) -> Option<Self> {
        Some(match input.cause.decode().ok()?? {
            InputCause::Timer { timer_id, deadline, set_by } => {
                Self::Timer { timer_id, deadline, set_by: Some(set_by) }
            }
            InputCause::Message { app, key, sent_by, .. } => {
                Self::Message { app: app.into(), key: key.into(), sent_by }
            }
            InputCause::RedriveTimers { faulted_at, .. } => Self::RedriveTimers { faulted_at },
            InputCause::Deletion => Self::Deletion {},
            InputCause::DismissTimers { end } => Self::DismissTimers { end },
            InputCause::AdvanceTime { due_by } => Self::AdvanceTime { due_by },
            InputCause::RestoreTimer { timer_id, faulted_at, .. } => {
                Self::RestoreTimer { timer_id, faulted_at }
            }
        })
    }
}

impl fmt::Display for CauseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Timer { timer_id: TimerId(id), deadline, set_by: Some(set_by) } => {
                write!(formatter, "timer {id}, which input {set_by} set for {deadline}")
            }
            Self::Timer { timer_id: TimerId(id), deadline, set_by: None } => {
                write!(formatter, "timer {id}, which was set for {deadline}")
            }
            Self::RedriveTimers { faulted_at } => {
                write!(formatter, "a redrive of the timers that faulted at input {faulted_at}")
            }
            Self::Deletion {} => formatter.write_str("the deletion of the workload"),
            Self::DismissTimers { end } => {
                write!(formatter, "a dismissal of the timers that faulted before input {end}")
            }
            Self::RestoreTimer { timer_id: TimerId(id), faulted_at } => {
                write!(
                    formatter,
                    "the restoration of timer {id}, which failed at input {faulted_at}"
                )
            }
            Self::AdvanceTime { due_by } => {
                write!(formatter, "the timers that were due by {due_by}")
            }
            Self::Message { app, key, sent_by } => {
                write!(formatter, "a message from input {sent_by} of {app}/{key}")
            }
        }
    }
}

/// A change to a timer, or a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EffectReport {
    SetTimer {
        timer_id: TimerId,
        #[serde(serialize_with = "serialize_time")]
        deadline: Timestamp,
    },
    CancelTimer {
        timer_id: TimerId,
    },
    Send {
        app: String,
        key: String,
        #[serde(flatten)]
        data: Payload,
        /// The receiver's input, if [`Auditor::follow_messages`] found it.
        #[serde(skip_serializing_if = "Option::is_none")]
        received_as: Option<InputOffset>,
    },
}

impl From<Effect<'_>> for EffectReport {
    fn from(effect: Effect<'_>) -> Self {
        match effect {
            Effect::SetTimer { timer_id, deadline } => Self::SetTimer { timer_id, deadline },
            Effect::CancelTimer { timer_id } => Self::CancelTimer { timer_id },
            Effect::Send { app, key, data } => Self::Send {
                app: app.into(),
                key: key.into(),
                data: Payload(data.into()),
                received_as: None,
            },
        }
    }
}

impl Auditor {
    /// Adds the receiver's input offset to the messages in the `explanation` of `app`/`key`. Omits those
    /// that have not arrived, or whose receiver `can_audit` refuses. Counts those whose search fails.
    pub async fn follow_messages(
        &self,
        client: &Client,
        (app, key): (&str, &str),
        explanation: &mut Explanation,
        can_audit: impl Fn(&str, &str) -> bool,
    ) -> Result<(), AuditError> {
        if explanation
            .inputs
            .iter()
            .all(|input| input.effects.is_empty() && input.timers.is_empty())
        {
            return Ok(());
        }
        let (_, _, admission) = &self.admit_query(client, app, key).await?;
        let (map, client) = (client.get_cluster_map(), &client.with_timeout(SEARCH_TIMEOUT));
        let mut searches = Vec::new();
        // The messages of an imported input are not delivered.
        for input in explanation.inputs.iter_mut().filter(|input| input.imported_at.is_none()) {
            let (sent_by, sent_after) = (input.offset, input.timestamp);
            let messages = (input.timers.iter_mut().flat_map(|timer| &mut timer.effects))
                .chain(input.effects.iter_mut().filter(|_| input.omitted_timer_count == 0))
                .filter(|effect| matches!(effect, EffectReport::Send { .. }));
            for (message_index, message) in (0..).zip(messages) {
                if let EffectReport::Send {
                    app: receiver_app, key: receiver_key, received_as, ..
                } = message
                    && can_audit(receiver_app, receiver_key)
                    && let Ok(app_id) = map.find_application(receiver_app)
                {
                    let receiver =
                        WorkloadSource::new(client, app_id, receiver_key.clone(), admission);
                    let cause = InputCause::Message { app, key, sent_by, message_index };
                    searches.push(async move {
                        *received_as = find_input(&receiver, cause, sent_after).await?;
                        Ok::<_, Error>(())
                    });
                }
            }
        }
        let search_count = searches.len();
        let searches = stream::iter(searches).buffer_unordered(CONCURRENT_SEARCH_COUNT);
        let results = searches.take_until(tokio::time::sleep(SEARCH_TIMEOUT));
        let followed_count =
            results.filter(|result| std::future::ready(result.is_ok())).count().await;
        explanation.unfollowed_message_count = (search_count - followed_count) as u64;
        Ok(())
    }
}

async fn find_input(
    source: &WorkloadSource,
    cause: InputCause<'_>,
    sent_after: Timestamp,
) -> Result<Option<InputOffset>, Error> {
    let mut from = source.count_inputs(Some(sent_after)).await?;
    for page_index in 0..MAX_PAGE_COUNT {
        let inputs = source.read_inputs(from, FIRST_PAGE_INPUT_COUNT << page_index).await?;
        if inputs.is_empty() {
            return Ok(None);
        }
        for input in inputs.iter() {
            let input = input?;
            if input.cause.decode()? == Some(cause) {
                return Ok(Some(input.offset));
            }
            from = input.offset + 1;
        }
    }
    Err(Error::NotFound(format!("the message among the inputs before offset {from}")))
}
