//! Sends a shard's outbox to the leaders of the receiving shards, and commits their receipts.
//!
//! A channel has one delivery in flight, which starts after its last receipt. A delivery therefore
//! never skips a message, whichever earlier ones were lost, repeated or sent by another leader.
//!
//! A delivery to a reachable node waits for its response, because a copy would only lengthen the queues.
//! After a failure, a channel finds the receiving leader with small or empty deliveries.
//!
//! A receipt that precedes an earlier one shows that the receiver was rewound. The channel
//! then continues from it, with the delivered messages that the shard has kept. A receipt from before the
//! receiver's last override in the cluster map is of the abandoned majority, and counts as a failure.

mod connections;
mod forwarder;
mod receivers;
mod status;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_flow_control::{ApplicationWindows, LARGE_RECORD_BYTES, WindowCharge};
use tailfold_protocol::{
    AppId, ConnectionId, Error, GroupId, MonotonicTime, NodeId, RequestId, Timestamp,
    message::{Message, Request, Response},
    relay::MessageId,
    shard::{ShardRequest, ShardResponse},
    time::select_earliest,
};
use tailfold_service::Context;
use tailfold_shard_state::{Command, Destination, OutboundChannel, ShardState};

use self::{
    connections::{LeaderConnections, Peer},
    receivers::Receivers,
};
pub use self::{forwarder::Forwarder, receivers::ReceiverState};
use crate::proposals::Proposals;

/// A delivery ends with the message that reaches this size.
const DELIVERY_BYTES: usize = 128 << 10;
/// The channels that have messages divide this among their deliveries.
const WINDOW_BYTES: usize = 512 << 10;
/// The least part of the window, and the limit of a delivery while the receiving leader is unknown.
const SMALL_DELIVERY_BYTES: usize = 4 << 10;
/// For a node whose heartbeats have stopped. Doubles with each consecutive timeout of a channel.
const MIN_DELIVERY_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 3;
const MAX_DELIVERY_TIMEOUT: Duration =
    MIN_DELIVERY_TIMEOUT.saturating_mul(1 << MAX_TIMEOUT_DOUBLING_COUNT);
/// Multiplies the timeout for a node whose heartbeats arrive, of which one lane can still be blocked.
const REACHABLE_TIMEOUT_FACTOR: u32 = 16;
/// Every channel requests a receipt at this interval, for a rewind that closed no connection.
const REWIND_CHECK_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// Grows by this much with each consecutive failure of a channel.
const RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A receipt only frees memory, so many are committed together.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(20);

struct Attempt {
    channel: OutboundChannel,
    peer: Peer,
    started_at: MonotonicTime,
    /// `started_at`, or the last response to a request that precedes this one on its connection.
    advanced_at: MonotonicTime,
    timeout: Duration,
    /// When the node's reachability is checked next.
    deadline: MonotonicTime,
    /// For large messages.
    window_charge: Option<WindowCharge>,
}

#[derive(Default)]
struct ChannelProgress {
    /// The last message that has a receipt, committed or not.
    delivered_id: MessageId,
    is_in_flight: bool,
    /// Whether the next delivery has large messages, and waits for the sender's window.
    awaits_window: bool,
    /// Whether the last attempt got a receipt.
    is_leader_known: bool,
    /// When the last delivery that got a receipt was sent.
    confirmed_at: Option<MonotonicTime>,
    retry_at: MonotonicTime,
    failure_count: u32,
    timeout_count: u32,
    last_error: Option<Error>,
}

impl ChannelProgress {
    /// Starts after the last committed receipt.
    fn new(state: &ShardState, key: OutboundChannel) -> Self {
        let history = state.channels.delivered.sent.find_channel(key);
        let delivered_id = history.map(|history| history.messages.last_id).unwrap_or_default();
        Self { delivered_id, ..Self::default() }
    }
}

#[derive(Default)]
pub struct Relay {
    pub receivers: Receivers,
    /// Each sender's messages in the channels whose last attempt did not fail, at the last pass.
    deliverable_counts: BTreeMap<AppId, u64>,
    connections: LeaderConnections,
    channels: BTreeMap<OutboundChannel, ChannelProgress>,
    attempts: BTreeMap<RequestId, Attempt>,
    last_request_id: RequestId,
    /// Not yet proposed, with the latest shard time among them.
    receipts: BTreeMap<OutboundChannel, MessageId>,
    receipt_time: Timestamp,
    receipts_due_at: MonotonicTime,
    /// The shard time at the last pass over the channels, and when the next is due without an entry.
    scanned_time: Timestamp,
    next_scan_at: Option<MonotonicTime>,
    /// The rewinds in the cluster map of this version.
    map_version: u64,
    recoveries: BTreeMap<GroupId, Timestamp>,
    /// The nodes whose working connection has closed since the last poll.
    disconnected_nodes: BTreeSet<NodeId>,
    next_rewind_check_at: MonotonicTime,
    /// The channels whose receiver can have lost delivered messages, and since when.
    rewound_channels: BTreeMap<OutboundChannel, MonotonicTime>,
}

impl Relay {
    pub fn count_deliverable_messages(&self, sender: AppId) -> u64 {
        self.deliverable_counts.get(&sender).copied().unwrap_or(0)
    }

    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        proposals: &mut Proposals,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        self.receivers.expire_reports(now);
        self.detect_rewinds(context, state);
        if self.scanned_time != state.time || self.next_scan_at.is_some_and(|time| time <= now) {
            self.scanned_time = state.time;
            self.expire_attempts(context);
            let retry_at = self.start_deliveries(context, state, proposals.get_delivery_windows());
            let timeout_at = self.attempts.values().map(|attempt| attempt.deadline).min();
            self.next_scan_at = select_earliest(retry_at, timeout_at);
        }
        if !self.receipts.is_empty() && now >= self.receipts_due_at {
            let receipts = std::mem::take(&mut self.receipts);
            proposals.push_command(Command::RemoveMessages {
                receipts,
                receipt_time: self.receipt_time,
            });
        }
        select_earliest(
            self.next_scan_at,
            (!self.receipts.is_empty()).then_some(self.receipts_due_at),
        )
    }

    /// Makes each channel to a shard that can be rewound request a receipt, also if it has no new message.
    /// The map shows only overrides. A fork follows a restart, which closes connections. A new leader
    /// has seen neither, so it checks every channel.
    fn detect_rewinds(&mut self, context: &Context<'_>, state: &ShardState) {
        let (map, now) = (context.cluster_map, context.now.monotonic);
        let is_check_due = now >= self.next_rewind_check_at;
        let nodes = std::mem::take(&mut self.disconnected_nodes);
        if std::mem::replace(&mut self.map_version, map.version) == map.version
            && !is_check_due
            && nodes.is_empty()
        {
            return;
        }
        if is_check_due {
            self.next_rewind_check_at = now + REWIND_CHECK_INTERVAL;
        }
        let previous = std::mem::replace(&mut self.recoveries, map.recoveries.clone());
        for key in state.channels.delivered.sent.list_keys().chain(self.channels.keys().copied()) {
            let has_disconnected_replica =
                (map.get_placement(key.target)).is_some_and(|placement| {
                    placement.replicas.iter().any(|node| nodes.contains(node))
                });
            if map.recoveries.get(&key.target) != previous.get(&key.target)
                || is_check_due
                || has_disconnected_replica
            {
                self.rewound_channels.insert(key, now);
                self.next_scan_at = Some(now);
            }
        }
    }

    /// Returns the earliest time at which a channel retries or probes.
    fn start_deliveries(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        windows: &ApplicationWindows,
    ) -> Option<MonotonicTime> {
        let (now, mut retry_at) = (context.now.monotonic, None);
        let mut due_times = BTreeMap::from_iter(self.receivers.list_probes());
        self.deliverable_counts.clear();
        let mut busy_channel_count = 0;
        for (destination, channel) in state.channels.outbox.list_channels() {
            let &Destination::Channel(key) = destination else { continue };
            let progress =
                self.channels.entry(key).or_insert_with(|| ChannelProgress::new(state, key));
            if progress.last_error.is_none() {
                busy_channel_count += 1;
                *self.deliverable_counts.entry(key.sender).or_default() += channel.message_count;
            }
            if !progress.is_in_flight && channel.last_id > progress.delivered_id {
                due_times.insert(key, now);
            }
        }
        self.rewound_channels.retain(|&key, detected_at| {
            let progress =
                self.channels.entry(key).or_insert_with(|| ChannelProgress::new(state, key));
            // A receipt of the lost history can still move messages from the outbox to the history.
            let history = state.channels.delivered.sent.find_channel(key);
            (history.map(|history| &history.messages).into_iter())
                .chain(state.channels.outbox.find_channel(key))
                .any(|channel| channel.last_id > progress.delivered_id)
                || progress.confirmed_at < Some(*detected_at)
        });
        due_times.extend(self.rewound_channels.keys().map(|key| (*key, now)));
        let share_bytes =
            (WINDOW_BYTES / busy_channel_count.max(1)).clamp(SMALL_DELIVERY_BYTES, DELIVERY_BYTES);
        for (key, due_at) in due_times {
            let progress = self.channels.entry(key).or_default();
            let due_at = due_at.max(progress.retry_at);
            if progress.is_in_flight {
                continue;
            } else if due_at <= now
                && (!progress.awaits_window || windows.get_window(key.sender).has_room(now))
                && let Some(peer) = self.connections.connect_to_leader(context, key.target)
            {
                let is_probe = !progress.is_leader_known;
                let size_bytes = if is_probe { SMALL_DELIVERY_BYTES } else { share_bytes };
                let mut delivery =
                    state.build_delivery((context.group, key), progress.delivered_id, size_bytes);
                if is_probe && delivery.messages.get_size_bytes() >= SMALL_DELIVERY_BYTES {
                    (delivery.messages, delivery.last_id) =
                        (Default::default(), progress.delivered_id);
                }
                let size_bytes = delivery.messages.get_size_bytes();
                let is_large = size_bytes >= LARGE_RECORD_BYTES
                    && delivery.messages.iter().nth(size_bytes / LARGE_RECORD_BYTES).is_none();
                let window = is_large.then(|| windows.get_window(key.sender));
                progress.awaits_window =
                    window.as_ref().is_some_and(|window| !window.has_room(now));
                if progress.awaits_window {
                    retry_at = select_earliest(retry_at, Some(now + RETRY_DELAY));
                    continue;
                }
                let commit_latency = context.consensus.get_commit_latency();
                let window_charge =
                    window.map(|window| window.charge_command(now, size_bytes, commit_latency));
                progress.is_in_flight = true;
                self.last_request_id = self.last_request_id + 1;
                report_lost_messages(context, state, key, progress.delivered_id);
                let request = match self.connections.needs_forwarding(context, key.target) {
                    true => Request::ForwardMessages(delivery),
                    false => Request::Shard(ShardRequest::DeliverMessages(delivery)),
                };
                let id = self.last_request_id;
                context
                    .network
                    .send(peer.connection, &Message::Request { id, group: key.target, request });
                let timeout = MIN_DELIVERY_TIMEOUT
                    * (1 << progress.timeout_count.min(MAX_TIMEOUT_DOUBLING_COUNT));
                self.attempts.insert(
                    id,
                    Attempt {
                        channel: key,
                        peer,
                        started_at: now,
                        advanced_at: now,
                        timeout,
                        deadline: now + timeout,
                        window_charge,
                    },
                );
            } else {
                retry_at = select_earliest(retry_at, Some(due_at.max(now + RETRY_DELAY)));
            }
        }
        retry_at
    }

    fn expire_attempts(&mut self, context: &mut Context<'_>) {
        let now = context.now.monotonic;
        let is_expired = |_: &RequestId, attempt: &mut Attempt| {
            if now < attempt.deadline {
                return false;
            }
            attempt.deadline = now + MIN_DELIVERY_TIMEOUT;
            let is_reachable = context.consensus.is_node_reachable(attempt.peer.node);
            let factor = if is_reachable { REACHABLE_TIMEOUT_FACTOR } else { 1 };
            now >= attempt.advanced_at + attempt.timeout * factor
        };
        let expired: Vec<_> = self.attempts.extract_if(.., is_expired).collect();
        for (_, attempt) in expired {
            let Peer { node, connection, .. } = attempt.peer;
            self.channels.entry(attempt.channel).or_default().timeout_count += 1;
            self.connections.replace_leader(context, attempt.channel.target, node, None);
            self.record_failure(
                now,
                &attempt,
                Error::Unavailable(format!("{node} did not respond in time")),
            );
            if !self.connections.has_responded_after(connection, attempt.started_at) {
                self.connections.record_unreachable(context, attempt.channel.target, node);
                context.network.close(connection);
                self.handle_disconnection(context, connection);
            }
        }
    }

    fn record_failure(&mut self, now: MonotonicTime, attempt: &Attempt, error: Error) {
        let progress = self.channels.entry(attempt.channel).or_default();
        progress.retry_at = now + MAX_RETRY_DELAY.min(RETRY_DELAY * progress.failure_count);
        progress.failure_count = progress.failure_count.saturating_add(1);
        (progress.is_in_flight, progress.last_error) = (false, Some(error));
        progress.is_leader_known = false;
        self.next_scan_at = Some(now);
    }

    /// Ignores a response on a connection that the relay did not open.
    pub fn handle_response(
        &mut self,
        context: &Context<'_>,
        (connection, id): (ConnectionId, RequestId),
        result: &Result<Response, Error>,
    ) {
        let now = context.now.monotonic;
        if !self.connections.record_response(now, connection) {
            return;
        }
        (self.attempts.range_mut(id..).map(|(_, attempt)| attempt))
            .filter(|attempt| attempt.peer.connection == connection)
            .for_each(|attempt| attempt.advanced_at = now);
        let Some(mut attempt) = self.attempts.remove(&id) else { return };
        let receipt = match result {
            Ok(Response::Shard(ShardResponse::Delivered(receipt))) => receipt,
            Ok(_) => {
                return self.record_failure(
                    now,
                    &attempt,
                    Error::InvalidRequest("the response is not a receipt".into()),
                );
            }
            Err(error) => {
                if let Error::NotLeader { leader, .. } = *error {
                    self.connections.replace_leader(
                        context,
                        attempt.channel.target,
                        attempt.peer.node,
                        leader,
                    );
                }
                return self.record_failure(now, &attempt, error.clone());
            }
        };
        let target = attempt.channel.target;
        if (receipt.rewound_at.zip(context.cluster_map.recoveries.get(&target)))
            .is_some_and(|(actual, expected)| actual < *expected)
        {
            let node = attempt.peer.node;
            self.connections.replace_leader(context, target, node, None);
            let cause = format!("{node} lacks the last override of shard {target}");
            return self.record_failure(now, &attempt, Error::Unavailable(cause));
        }
        attempt.window_charge.take().into_iter().for_each(|charge| charge.record_commit(now));
        self.receivers.record_load(now, attempt.channel, receipt.receiver_load);
        let progress = self.channels.entry(attempt.channel).or_default();
        if receipt.last_id > progress.delivered_id {
            *progress = ChannelProgress { delivered_id: receipt.last_id, ..Default::default() };
            if self.receipts.is_empty() {
                self.receipts_due_at = now + RECEIPT_INTERVAL;
            }
            self.receipts.insert(attempt.channel, receipt.last_id);
            self.receipt_time = self.receipt_time.max(receipt.shard_time);
        } else if receipt.last_id < progress.delivered_id {
            let group = context.group;
            tracing::warn!(%group, %target, "repeating the messages that a rewound shard has lost");
            progress.delivered_id = receipt.last_id;
            self.rewound_channels.insert(attempt.channel, attempt.started_at);
        }
        progress.confirmed_at = Some(attempt.started_at);
        (progress.is_in_flight, self.next_scan_at) = (false, Some(now));
        if let Some(refusal) = receipt.refusal {
            self.record_failure(now, &attempt, refusal.into());
        }
        self.channels.entry(attempt.channel).or_default().is_leader_known = true;
    }

    pub fn handle_disconnection(&mut self, context: &Context<'_>, connection: ConnectionId) {
        self.disconnected_nodes.extend(self.connections.remove_connection(connection));
        let failed: Vec<_> = self
            .attempts
            .extract_if(.., |_, attempt| attempt.peer.connection == connection)
            .collect();
        for (_, attempt) in failed {
            let node = attempt.peer.node;
            self.connections.record_unreachable(context, attempt.channel.target, node);
            let error = Error::Unavailable(format!("the connection to {node} failed"));
            self.record_failure(context.now.monotonic, &attempt, error);
        }
    }

    pub fn close(self, context: &mut Context<'_>) {
        self.connections.close(context);
    }
}

/// Logs an error if the sender has discarded messages after `delivered_id`.
fn report_lost_messages(
    context: &Context<'_>,
    state: &ShardState,
    key: OutboundChannel,
    delivered_id: MessageId,
) {
    if let Some(history) = state.channels.delivered.sent.find_channel(key)
        && history.discarded_id > delivered_id
    {
        let (group, target, last_sent_at) =
            (context.group, key.target, history.discarded_id.sent_at);
        tracing::error!(%group, %target, %last_sent_at, "a rewound shard has lost messages that their sender no longer has");
    }
}
