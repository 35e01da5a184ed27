//! What the receipts of each channel report about its receiving application.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{AppId, MonotonicTime, relay::ReceiverLoad};
use tailfold_shard_state::OutboundChannel;

/// A channel to a backlogged receiver gets a receipt at this interval, if necessary for no message.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// An older report is ignored, so that an unavailable shard holds no sender.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// A backlog that reaches no new minimum for this long does not drain. It exceeds an agent's lease.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// In the order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReceiverState {
    Draining,
    NotDraining,
    Looping,
}

#[derive(Clone, Copy, Default)]
struct BacklogTrend {
    max_count: u64,
    /// The minimum since `max_count`.
    min_count: u64,
    shrunk_at: MonotonicTime,
}

impl BacklogTrend {
    fn add_sample(self, now: MonotonicTime, count: u64) -> Self {
        match count {
            _ if count > self.max_count => Self { max_count: count, min_count: count, ..self },
            _ if count < self.min_count => Self { min_count: count, shrunk_at: now, ..self },
            _ => self,
        }
    }
}

struct Report {
    received_at: MonotonicTime,
    /// `None` for a loop.
    backlog: Option<BacklogTrend>,
}

#[derive(Default)]
pub struct Receivers(BTreeMap<OutboundChannel, Report>);

impl Receivers {
    pub fn record_load(
        &mut self,
        now: MonotonicTime,
        channel: OutboundChannel,
        load: ReceiverLoad,
    ) {
        let previous = self.0.remove(&channel).and_then(|report| report.backlog);
        let backlog = match load {
            ReceiverLoad::Normal => return,
            ReceiverLoad::Looping => None,
            ReceiverLoad::Backlogged { message_count } => {
                let first = BacklogTrend { shrunk_at: now, ..BacklogTrend::default() };
                Some(previous.unwrap_or(first).add_sample(now, message_count))
            }
        };
        self.0.insert(channel, Report { received_at: now, backlog });
    }

    pub fn expire_reports(&mut self, now: MonotonicTime) {
        self.0.retain(|_, report| now < report.received_at + REPORT_LIFETIME);
    }

    /// Returns each channel to a backlogged receiver, and when it needs its next receipt.
    pub fn list_probes(&self) -> impl Iterator<Item = (OutboundChannel, MonotonicTime)> {
        let backlogged = self.0.iter().filter(|(_, report)| report.backlog.is_some());
        backlogged.map(|(channel, report)| (*channel, report.received_at + PROBE_INTERVAL))
    }

    pub fn list_senders(&self) -> impl Iterator<Item = AppId> {
        self.0.keys().map(|channel| channel.sender)
    }

    pub fn find_state(
        &self,
        now: MonotonicTime,
        channel: OutboundChannel,
    ) -> Option<ReceiverState> {
        Some(match self.0.get(&channel)?.backlog {
            None => ReceiverState::Looping,
            Some(trend) if now < trend.shrunk_at + DRAIN_TIMEOUT => ReceiverState::Draining,
            Some(_) => ReceiverState::NotDraining,
        })
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::GroupId;

    use super::*;

    #[test]
    fn tells_a_slow_receiver_from_a_backlog_that_grows_or_fluctuates() {
        let channel = OutboundChannel { sender: AppId(0), receiver: AppId(1), target: GroupId(0) };
        for (counts, expected) in [
            ([20, 90, 89, 88, 87, 86, 85, 84], ReceiverState::Draining),
            ([20, 21, 22, 23, 24, 25, 26, 27], ReceiverState::NotDraining),
            ([21, 20, 21, 20, 21, 20, 21, 20], ReceiverState::NotDraining),
        ] {
            let (mut receivers, mut now) = (Receivers::default(), MonotonicTime(0));
            for message_count in counts {
                now = now + Duration::from_secs(1);
                receivers.record_load(now, channel, ReceiverLoad::Backlogged { message_count });
            }
            assert_eq!(receivers.find_state(now, channel), Some(expected), "{counts:?}");
            receivers.expire_reports(now + REPORT_LIFETIME);
            assert_eq!(receivers.find_state(now, channel), None);
        }
    }
}
