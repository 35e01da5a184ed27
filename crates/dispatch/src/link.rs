//! The leader's connection to one agent: its outbox and its flow control.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    AppId, ConnectionId, MonotonicTime, NodeId, Term, Timestamp, WorkloadIndex,
    agent::{AgentMessage, FeedBatch, FeedItem, Utilization},
    codec::batch::measure_batch,
    delay::{ConfirmedTimer, TimeoutPolicy},
    deployment::Deployment,
    machine::Network,
    message::Message,
    release::find_page_length,
    version::FormatVersion,
};
use tailfold_service::Context;

use crate::{
    Dispatcher,
    health::{Health, Status},
};

/// The longest time for which verdicts wait for an input to share their frame.
const MAX_PIGGYBACK_DELAY: Duration = Duration::from_millis(20);
/// An agent's reports are deferred once this many more of its answers have lacked immediate steps than
/// have had some.
const DEFERRAL_ANSWER_COUNT: u8 = 16;
/// A deferred agent has one feed and one report in this time, or in a longer round. Its inputs are spread over so many
/// agents that each would otherwise cost two frames of its own. It is a multiple of each shorter round.
const MIN_DEFERRED_INTERVAL: Duration = Duration::from_micros(8192);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(50);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);

/// How soon an item must reach the agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    #[default]
    Piggyback,
    NextFlush,
    /// Like `NextFlush`, and the agent is suspected unless it answers.
    NeedsAnswer,
}

/// The state that ends with the connection.
#[derive(Default)]
pub(crate) struct Channel {
    pub connection: Option<ConnectionId>,
    outbox: FeedBatch,
    urgency: Urgency,
    piggyback_deadline: Option<MonotonicTime>,
    /// Counts each batch in the wire version, or by its smallest size during the handshake.
    sent_bytes: u64,
    /// For each wire version, what an agent counts beyond `sent_bytes`.
    uncounted_bytes: BTreeMap<FormatVersion, u64>,
    acknowledged_bytes: u64,
    /// The value of `sent_bytes` and the time after each batch that needs an answer.
    unanswered: VecDeque<(u64, MonotonicTime)>,
    /// By application id.
    sent_deployment_count: usize,
    pub tables: crate::table_announcements::AnnouncedTables,
    /// Workloads whose assignment must be sent again when the window has room.
    pub stale_workloads: VecDeque<WorkloadIndex>,
    /// Those that [`Self::pop_stale_workload`] has sorted. No queue is empty.
    stale_by_application: VecDeque<(AppId, VecDeque<WorkloadIndex>)>,
    /// Runs from the sending of the oldest unanswered batch.
    pub hedge_timer: ConfirmedTimer,
    /// Runs from the last report.
    pub lease_timer: ConfirmedTimer,
    /// The time from the dial to the first report.
    pub handshake_time: Option<Duration>,
    /// The total answer time and the number of answered batches in the current tick.
    answer_times: (Duration, u32),
    /// The answer times of the last two answered batches.
    latest_answer_times: [Duration; 2],
    /// Rises with each answer without immediate steps, up to `DEFERRAL_ANSWER_COUNT`, and otherwise falls.
    empty_answer_count: u8,
    /// Whether the agent folds in jobs, as for expensive inputs. No round then waits for its steps. It
    /// gets one feed and sends one report in each `report_interval`, and a report is read at the next round.
    is_deferred: bool,
    /// The last [`AgentMessage::ReportInterval`].
    report_interval: Duration,
    flushed_at: MonotonicTime,
    /// One bit for each of the last eight ticks with an answer, set if it was slow. Bit 0 is the latest.
    pub slow_ticks: u8,
    pub saturated_apps: Vec<AppId>,
    /// The tick of each application's latest `Notice::Busy`.
    pub busy_ticks: std::collections::BTreeMap<AppId, u32>,
    pub is_stopping: bool,
    pub is_starting: bool,
    /// See `Report::iteration_cpu_us`.
    pub iteration_cpu_time: Duration,
    pub utilization: Utilization,
}

pub(crate) struct Link {
    pub node: NodeId,
    pub zone: String,
    pub is_home: bool,
    /// Whether the cluster map marks the agent as draining or lacks it.
    pub is_draining: bool,
    /// Changes in `AgentTable::update_statuses` only.
    pub status: Status,
    /// The table version at which `status` last left `Down`.
    pub lease_table_version: u32,
    pub health: Health,
    pub channel: Channel,
    pub redial_at: MonotonicTime,
    redial_delay: Duration,
}

impl Link {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            zone: String::new(),
            is_home: false,
            is_draining: false,
            status: Status::Down,
            lease_table_version: 0,
            health: Health::default(),
            channel: Channel::default(),
            redial_at: MonotonicTime(0),
            redial_delay: MIN_REDIAL_DELAY,
        }
    }

    pub fn is_connected(&self) -> bool {
        self.channel.connection.is_some()
    }

    pub fn dial(&mut self, context: &mut Context<'_>, term: Term) {
        let map = context.cluster_map;
        let Some(target) = map.get_target(self.node, Default::default()) else { return };
        let address = map.nodes.get(&context.node).map(|info| info.address.clone());
        let (address, lane) = (address.unwrap_or_default(), map.get_lane(context.group));
        let connection = Some(context.network.connect(&target));
        self.channel = Channel { connection, ..Channel::default() };
        self.health.renewed_at = context.now.monotonic;
        let override_count = context.consensus.get_override_count();
        self.channel
            .send_message(context, AgentMessage::Hello { term, address, lane, override_count });
    }

    /// Records the timing of a report. Returns whether it ends a suspicion.
    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        acknowledged_bytes: u64,
        policy: TimeoutPolicy,
    ) -> bool {
        let Self { channel, health, .. } = self;
        let is_first = channel.handshake_time.is_none();
        channel.handshake_time.get_or_insert(now.duration_since(health.renewed_at));
        channel.lease_timer = ConfirmedTimer::default();
        if let Some(answer_time) = channel.acknowledge_bytes(now, acknowledged_bytes) {
            let was_overdue = std::mem::take(&mut channel.hedge_timer).is_overdue();
            health.record_answer(now, answer_time, was_overdue && !is_first, policy);
        }
        let timeout = health.hedge_timeout.map_or(policy.initial, |timeout| timeout.get_timeout());
        let is_current = channel.get_unanswered_since().is_none_or(|since| now < since + timeout);
        let was_suspected = health.is_suspected;
        health.renew_lease(now, is_current);
        was_suspected && !health.is_suspected
    }

    /// Closes the connection and ends the lease.
    pub fn disconnect(&mut self, context: &mut Context<'_>) {
        let now = context.now.monotonic;
        if let Some(connection) = std::mem::take(&mut self.channel).connection {
            context.network.close(connection);
        }
        self.redial_delay = match self.health.has_lease {
            true => MIN_REDIAL_DELAY,
            false => MAX_REDIAL_DELAY.min(self.redial_delay * 2),
        };
        self.redial_at = now + self.redial_delay;
        self.health.end_lease(now);
    }
}

impl Channel {
    #[inline]
    pub fn push_item(&mut self, item: &FeedItem<'_>, urgency: Urgency) {
        self.outbox.push(item);
        self.urgency = self.urgency.max(urgency);
    }

    #[inline]
    pub fn get_unacknowledged_bytes(&self) -> u64 {
        self.sent_bytes - self.acknowledged_bytes + self.outbox.get_size_bytes() as u64
    }

    /// Takes from each application in turn, because one's assignments can fill many windows.
    pub fn pop_stale_workload(
        &mut self,
        get_app: impl Fn(WorkloadIndex) -> AppId,
    ) -> Option<WorkloadIndex> {
        let queues = &mut self.stale_by_application;
        for (app, index) in self.stale_workloads.drain(..).map(|index| (get_app(index), index)) {
            match queues.iter_mut().find(|(other, _)| *other == app) {
                Some((_, queue)) => queue.push_back(index),
                None => queues.push_back((app, VecDeque::from([index]))),
            }
        }
        let (app, mut queue) = queues.pop_front()?;
        let index = queue.pop_front();
        queues.extend((!queue.is_empty()).then_some((app, queue)));
        index
    }

    /// Returns when the oldest unanswered batch was sent.
    pub fn get_unanswered_since(&self) -> Option<MonotonicTime> {
        self.unanswered.front().map(|(_, sent_at)| *sent_at)
    }

    /// Returns whether a batch needs an answer, which is likely to have steps and to take less than `limit`.
    pub fn expects_answer(&self, now: MonotonicTime, limit: Duration) -> bool {
        let queued_since = (self.urgency == Urgency::NeedsAnswer).then_some(now);
        self.get_unanswered_since().or(queued_since).is_some_and(|since| now < since + limit)
            && self.latest_answer_times.iter().any(|time| *time < limit)
            && !self.is_deferred
    }

    fn update_deferral(&mut self, network: &mut dyn Network, message: &AgentMessage) {
        let Some(connection) = self.connection else { return };
        self.empty_answer_count = match message {
            AgentMessage::Report(report) => {
                let version = network.get_wire_version(connection);
                let size_bytes =
                    self.convert_acknowledged_bytes(version, report.acknowledged_bytes);
                if version < FormatVersion::V5
                    || self.unanswered.front().is_none_or(|(end, _)| *end > size_bytes)
                {
                    return;
                }
                match report.has_immediate_steps {
                    true => self.empty_answer_count.saturating_sub(1),
                    false => DEFERRAL_ANSWER_COUNT.min(self.empty_answer_count + 1),
                }
            }
            // An input waits for this restore, which takes many round trips.
            AgentMessage::HistoryRequest { is_bulk: false, .. } => 0,
            _ => return,
        };
        let threshold = if self.is_deferred { 1 } else { DEFERRAL_ANSWER_COUNT };
        let is_deferred = self.empty_answer_count >= threshold;
        if std::mem::replace(&mut self.is_deferred, is_deferred) != is_deferred {
            network.set_deferrable(connection, is_deferred);
        }
    }

    /// Converts an agent's count of acknowledged bytes to the unit of `sent_bytes`.
    pub fn convert_acknowledged_bytes(&self, version: FormatVersion, size_bytes: u64) -> u64 {
        size_bytes.saturating_sub(self.uncounted_bytes.get(&version).copied().unwrap_or(0))
    }

    /// Adds the outbox to `sent_bytes`. The wire `version` is unknown during the handshake.
    fn count_outbox(&mut self, version: Option<FormatVersion>) {
        let measure_outbox = |version| measure_batch::<FeedBatch>(version, &self.outbox.0) as u64;
        if let Some(version) = version {
            self.sent_bytes += measure_outbox(version);
            return;
        }
        let versions = FormatVersion::SUPPORTED.into_iter();
        let sizes: Vec<_> = (versions.filter(|version| *version >= FormatVersion::OLDEST_LIVE))
            .map(|version| (version, measure_outbox(version)))
            .collect();
        let min_bytes = sizes.iter().map(|(_, size_bytes)| *size_bytes).min().unwrap_or(0);
        self.sent_bytes += min_bytes;
        for (version, size_bytes) in sizes {
            *self.uncounted_bytes.entry(version).or_default() += size_bytes - min_bytes;
        }
    }

    /// Returns the longest answer time among the batches that `acknowledged_bytes` covers.
    fn acknowledge_bytes(
        &mut self,
        now: MonotonicTime,
        acknowledged_bytes: u64,
    ) -> Option<Duration> {
        self.acknowledged_bytes =
            acknowledged_bytes.clamp(self.acknowledged_bytes, self.sent_bytes);
        let mut max_answer_time = None;
        while let Some((_, sent_at)) =
            self.unanswered.pop_front_if(|(end, _)| *end <= acknowledged_bytes)
        {
            self.latest_answer_times = [now.duration_since(sent_at), self.latest_answer_times[0]];
            let answer_time = now.duration_since(sent_at);
            self.answer_times = (self.answer_times.0 + answer_time, self.answer_times.1 + 1);
            max_answer_time.get_or_insert(answer_time);
        }
        max_answer_time
    }

    pub fn take_mean_answer_time(&mut self) -> Option<Duration> {
        let (total, count) = std::mem::take(&mut self.answer_times);
        total.checked_div(count)
    }

    /// Returns when the outbox should be sent.
    pub fn schedule_flush(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        if self.outbox.is_empty() {
            None
        } else if self.urgency == Urgency::Piggyback {
            Some(*self.piggyback_deadline.get_or_insert(now + MAX_PIGGYBACK_DELAY))
        } else if self.is_deferred && !self.report_interval.is_zero() && self.flushed_at < now {
            // The inputs that the same poll proposes still join the feed.
            Some(now.max(self.flushed_at.get_next_multiple(self.report_interval)))
        } else {
            Some(now)
        }
    }

    pub fn flush_outbox(&mut self, context: &mut Context<'_>, committed_time: Timestamp) {
        let round = context.consensus.get_proposal_interval();
        let is_paced = self.is_deferred && !round.is_zero();
        let interval = round.max(MIN_DEFERRED_INTERVAL) * u32::from(is_paced);
        self.flushed_at = context.now.monotonic;
        if std::mem::replace(&mut self.report_interval, interval) != interval {
            self.send_message(context, AgentMessage::ReportInterval(interval));
        }
        self.outbox.push(&FeedItem::CommittedThrough(committed_time));
        let established = self.connection.filter(|id| context.network.is_established(*id));
        self.count_outbox(established.map(|id| context.network.get_wire_version(id)));
        if std::mem::take(&mut self.urgency) == Urgency::NeedsAnswer {
            self.unanswered.push_back((self.sent_bytes, context.now.monotonic));
        }
        self.piggyback_deadline = None;
        let batch = AgentMessage::Feed(std::mem::take(&mut self.outbox));
        if let Message::Agent { message: AgentMessage::Feed(batch), .. } =
            self.send_message(context, batch)
        {
            self.outbox = batch;
            self.outbox.0.clear();
        }
    }

    /// Sends the deployments that the agent has not received.
    pub fn send_deployments(
        &mut self,
        context: &mut Context<'_>,
        state: &tailfold_shard_state::ShardState,
    ) {
        let installed = &state.installed_deployments;
        let sent_count = std::mem::replace(&mut self.sent_deployment_count, installed.len());
        let mut unsent = Vec::from_iter(installed[sent_count..].iter().map(|&(app, id)| {
            let deployment = state.get_deployment(app, id).expect("the deployment is installed");
            // The shard selects each workload's deployments, so an agent needs no canary keys.
            (app, Deployment { canary: None, ..deployment.clone() })
        }));
        while !unsent.is_empty() {
            let length =
                find_page_length(unsent.iter().map(|(_, item)| item)).unwrap_or(unsent.len());
            self.send_message(context, AgentMessage::Deployments(unsent.drain(..length).collect()));
        }
    }

    /// Returns the sent message, so that the caller can reuse its buffers.
    pub fn send_message(&self, context: &mut Context<'_>, message: AgentMessage) -> Message {
        let message = Message::Agent { shard: context.group, message };
        if let Some(connection) = self.connection {
            context.network.send(connection, &message);
        }
        message
    }
}

impl Dispatcher {
    /// Decides from an agent's `message` whether its next ones wake the lane. Call it before
    /// [`Self::handle_message`].
    pub fn update_deferral(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
        message: &AgentMessage,
    ) {
        if let Some(index) = self.find_link(connection) {
            self.router.agent_table.get_link_mut(index).channel.update_deferral(network, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{InputOffset, agent::Report, machine::Target};

    use super::*;

    #[test]
    fn a_deferred_agent_gets_one_feed_in_each_interval() {
        let (flushed_at, report_interval) = (MonotonicTime(8200), MIN_DEFERRED_INTERVAL);
        let mut channel = Channel { flushed_at, report_interval, ..Channel::default() };
        channel.push_item(&FeedItem::CommittedThrough(Timestamp(1)), Urgency::NeedsAnswer);
        for (is_deferred, now_us, expected_us) in [
            (true, 8200, 8200),
            (true, 12_288, 16_384),
            (true, 17_000, 17_000),
            (false, 12_288, 12_288),
        ] {
            channel.is_deferred = is_deferred;
            let flush_at = channel.schedule_flush(MonotonicTime(now_us));
            assert_eq!(flush_at, Some(MonotonicTime(expected_us)), "now_us={now_us}");
        }
    }

    /// Records the changes of deferral.
    struct Deferrals(FormatVersion, Vec<bool>);

    impl Network for Deferrals {
        fn connect(&mut self, _: &Target) -> ConnectionId {
            unreachable!("the channel has a connection")
        }

        fn send(&mut self, _: ConnectionId, _: &Message) {}

        fn flush(&mut self) {}

        fn close(&mut self, _: ConnectionId) {}

        fn get_queued_bytes(&self, _: ConnectionId) -> usize {
            0
        }

        fn is_established(&self, _: ConnectionId) -> bool {
            true
        }

        fn get_wire_version(&self, _: ConnectionId) -> FormatVersion {
            self.0
        }

        fn set_deferrable(&mut self, _: ConnectionId, is_deferrable: bool) {
            self.1.push(is_deferrable);
        }
    }

    #[test]
    fn no_round_waits_for_an_agent_whose_answers_lack_immediate_steps() {
        let create_answer = |acknowledged_bytes, has_immediate_steps| {
            AgentMessage::Report(Report {
                acknowledged_bytes,
                has_immediate_steps,
                ..Report::default()
            })
        };
        let restore_request = AgentMessage::HistoryRequest {
            workload: WorkloadIndex(0),
            from: None,
            end: InputOffset(1),
            limit_bytes: 1,
            is_bulk: false,
            accepts_deltas: false,
        };
        let phases = [
            (create_answer(0, false), 100, false),
            (create_answer(1, false), DEFERRAL_ANSWER_COUNT - 1, false),
            (create_answer(1, false), 100, true),
            (create_answer(1, true), DEFERRAL_ANSWER_COUNT - 1, true),
            (create_answer(1, true), 1, false),
            (create_answer(1, false), DEFERRAL_ANSWER_COUNT, true),
            (restore_request, 1, false),
        ];
        for (version, change_count) in [(FormatVersion::V4, 0), (FormatVersion::V5, 4)] {
            let (now, network) = (MonotonicTime(0), &mut Deferrals(version, Vec::new()));
            let (connection, unanswered) = (Some(ConnectionId(1)), [(1, now)].into());
            let mut channel = Channel { connection, unanswered, ..Channel::default() };
            for (index, (message, count, is_deferred)) in phases.iter().enumerate() {
                (0..*count).for_each(|_| channel.update_deferral(network, message));
                let is_awaited = channel.expects_answer(now, Duration::from_millis(1));
                assert_eq!(is_awaited, !is_deferred || change_count == 0, "phase {index}");
            }
            assert_eq!(network.1, [true, false, true, false][..change_count]);
        }
    }

    #[test]
    fn an_agent_of_each_live_version_acknowledges_exactly_what_was_sent() {
        for version in [FormatVersion::OLDEST_LIVE, FormatVersion::LATEST] {
            let (mut channel, mut agent_bytes) = (Channel::default(), 0);
            let (workload, next_input_offset) = (WorkloadIndex(1), InputOffset(1));
            let item = FeedItem::StepCommitted { workload, next_input_offset, timer_count: 0 };
            channel.outbox.push(&item);
            for known_version in [None, None, Some(version), Some(version)] {
                channel.count_outbox(known_version);
                agent_bytes += measure_batch::<FeedBatch>(version, &channel.outbox.0) as u64;
                let actual = channel.convert_acknowledged_bytes(version, agent_bytes);
                assert_eq!(actual, channel.sent_bytes, "version={version}");
            }
        }
    }
}
