//! Which gateways can serve clients, and whether this one still receives the cluster map.
//!
//! No node connects to a gateway. In each round, a gateway therefore sends a heartbeat to every
//! shard's leader, and receives the heartbeats of the other gateways. Thresholds count rounds, so a
//! gateway that was frozen concludes nothing about them from the elapsed time. Presence affects only
//! availability: any gateway with a current map can safely serve any request.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use kafka_protocol::ResponseError;
use parking_lot::{RwLock, RwLockReadGuard};
use tailfold_client::Client;
use tailfold_protocol::{
    Error, GroupId, NodeId, Role,
    cluster::ClusterMap,
    kafka::{CONTACT_LIFETIME, GatewayHeartbeat, HEARTBEAT_INTERVAL, KafkaResponse},
    shard::{ShardRequest, ShardResponse},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::error::{ConnectionError, Refusal};

/// After this many consecutive rounds, this gateway is isolated, or another one is absent. A shard
/// that fails for all gateways is in all of their heartbeats by then.
const FAILED_ROUND_COUNT: u32 = 3;
/// For this many rounds after a peer could be absent, a client's broker list can still lack it.
const UNLISTED_ROUND_COUNT: u32 = 5;
const REFRESH_RETRY_DELAY: Duration = Duration::from_millis(50);

type Heartbeats = Vec<(NodeId, GatewayHeartbeat)>;

/// Another gateway. It is present until the shards say otherwise.
#[derive(Default)]
struct Peer {
    missed_round_count: u32,
    remaining_unlisted_round_count: u32,
}

/// One gateway's conclusions from the completed rounds.
#[derive(Default)]
pub(crate) struct View {
    peers: BTreeMap<NodeId, Peer>,
    unreachable_shards: Vec<GroupId>,
    /// For each of those, the start of the first round that it missed, and their number since.
    outages: BTreeMap<GroupId, (Instant, u32)>,
    /// The start of the last round that a shard's leader answered.
    contacted_at: Option<Instant>,
    failed_round_count: u32,
    /// Whether a peer reached more shards in the last round.
    is_behind_peer: bool,
    /// How often an absent peer has become present.
    return_count: u64,
}

impl View {
    /// Whether this gateway reaches no shard, or fewer than another one does. The only gateway of a
    /// cluster is never isolated.
    pub fn is_isolated(&self) -> bool {
        self.failed_round_count >= FAILED_ROUND_COUNT
    }

    /// Whether `node` has stopped or is isolated.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.missed_round_count >= FAILED_ROUND_COUNT)
    }

    /// Whether some gateway may have omitted `node` from a recent `Metadata` response.
    pub fn may_be_unlisted(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.remaining_unlisted_round_count > 0)
    }

    /// Returns the gateways to which an isolated one sends its clients. It cannot learn that an
    /// absent peer has returned, so without a present one it names the absent ones.
    pub fn list_substitutes(&self) -> Vec<NodeId> {
        let (absent, present): (Vec<_>, Vec<_>) =
            self.peers.keys().partition(|node| self.is_absent(**node));
        if present.is_empty() { absent } else { present }
    }

    /// Returns how long `shard` has not answered, if that is longer than an election takes.
    pub fn measure_outage(&self, shard: GroupId) -> Option<Duration> {
        let (started_at, round_count) = self.outages.get(&shard)?;
        (*round_count >= FAILED_ROUND_COUNT).then(|| started_at.elapsed())
    }

    /// Follows [`Self::record_round`] for the round that began at `started_at`.
    fn record_outages(&mut self, started_at: Instant) {
        self.outages.retain(|shard, _| self.unreachable_shards.contains(shard));
        for shard in &self.unreachable_shards {
            let (_, round_count) = self.outages.entry(*shard).or_insert((started_at, 0));
            *round_count = round_count.saturating_add(1);
        }
    }

    fn create_heartbeat(&self, map_version: u64) -> GatewayHeartbeat {
        let unreachable_shard_count = self.unreachable_shards.len() as u32;
        GatewayHeartbeat { unreachable_shard_count, is_isolated: self.is_isolated(), map_version }
    }

    /// `responses` has one item for each shard, which is `None` if the shard did not answer.
    fn record_round(&mut self, peers: &[NodeId], responses: &[Option<Heartbeats>]) {
        let unanswered = (0..).zip(responses).filter(|(_, response)| response.is_none());
        self.unreachable_shards = unanswered.map(|(shard, _)| GroupId(shard)).collect();
        let unreachable_count = self.unreachable_shards.len();
        let has_response = unreachable_count < responses.len();
        self.peers.retain(|node, _| peers.contains(node));
        self.is_behind_peer = false;
        for node in peers {
            let peer = self.peers.entry(*node).or_default();
            let peer_unreachable_count = (responses.iter().flatten().flatten())
                .filter(|(sender, heartbeat)| sender == node && !heartbeat.is_isolated)
                .map(|(_, heartbeat)| heartbeat.unreachable_shard_count)
                .max();
            if let Some(count) = peer_unreachable_count {
                self.is_behind_peer |= count < unreachable_count as u32;
                self.return_count += u64::from(peer.missed_round_count >= FAILED_ROUND_COUNT);
                peer.missed_round_count = 0;
            } else if has_response {
                peer.missed_round_count = peer.missed_round_count.saturating_add(1);
            }
            // The rounds of another gateway can end up to one round earlier.
            peer.remaining_unlisted_round_count =
                if peer.missed_round_count >= FAILED_ROUND_COUNT - 1 {
                    UNLISTED_ROUND_COUNT
                } else {
                    peer.remaining_unlisted_round_count.saturating_sub(1)
                };
        }
        let has_failed = self.is_behind_peer || !(has_response || peers.is_empty());
        self.failed_round_count =
            if has_failed { self.failed_round_count.saturating_add(1) } else { 0 };
    }
}

/// Publishes the [`View`] after every round. Tokio's `watch` would wake its receivers in a random
/// order, which a simulation cannot reproduce.
#[derive(Default)]
pub struct Presence {
    view: RwLock<View>,
    round_ended: Notify,
    /// Is notified only while the gateway is isolated, because every stream waits for it.
    isolated_round_ended: Notify,
}

impl Presence {
    pub(crate) fn get_view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read()
    }

    fn update_view(&self, update: impl FnOnce(&mut View)) {
        update(&mut self.view.write());
        self.round_ended.notify_waiters();
        if self.get_view().is_isolated() {
            self.isolated_round_ended.notify_waiters();
        }
    }

    async fn wait_until(&self, condition: impl Fn(&View) -> bool) {
        self.wait_for_round(&self.round_ended, condition).await;
    }

    async fn wait_for_round(&self, rounds: &Notify, condition: impl Fn(&View) -> bool) {
        loop {
            let round_end = rounds.notified();
            if condition(&self.get_view()) {
                return;
            }
            round_end.await;
        }
    }

    /// Returns whether this gateway is isolated although it reaches a shard, because another one
    /// reaches more.
    pub fn is_behind_peer(&self) -> bool {
        let view = self.get_view();
        view.is_isolated() && view.is_behind_peer
    }

    /// Resolves once this gateway is isolated and does not reach one of `shards`.
    pub async fn wait_for_isolation(&self, shards: &[GroupId]) {
        self.wait_for_round(&self.isolated_round_ended, |view| {
            view.is_isolated() && view.unreachable_shards.iter().any(|id| shards.contains(id))
        })
        .await;
    }

    /// Returns whether a shard's leader has answered within `CONTACT_LIFETIME`. Otherwise the
    /// gateway's map can lack a revocation.
    pub fn has_recent_contact(&self) -> bool {
        self.get_view().contacted_at.is_some_and(|time| time.elapsed() < CONTACT_LIFETIME)
    }

    /// Waits, without a timeout, until `refresh_map` succeeds or a shard's leader answers. Fails if
    /// the log nodes refuse this gateway.
    pub async fn wait_for_current_map<F: Future<Output = Result<Arc<ClusterMap>, Error>>>(
        &self,
        refresh_map: impl Fn() -> F,
    ) -> Result<(), Error> {
        loop {
            // The map has its own connection, which gets the time of one refresh to deliver it.
            let had_contact = self.has_recent_contact();
            match refresh_map().await {
                Err(error @ Error::PermissionDenied(_)) => return Err(error),
                Err(_) if !had_contact => sleep(REFRESH_RETRY_DELAY).await,
                _ => return Ok(()),
            }
        }
    }

    /// Never returns. Sends an extra heartbeat once the map of `token_client` has lost a token, because
    /// [`Client::revoke_token`] waits for it.
    pub(crate) async fn confirm_revocations(&self, client: &Client, token_client: &Client) {
        let (client, mut previous) =
            (client.with_timeout(HEARTBEAT_INTERVAL), token_client.get_cluster_map());
        loop {
            let map = token_client.wait_for_cluster_map(previous.version).await;
            if map.tokens.has_lost_token(&previous.tokens) {
                let heartbeat = self.get_view().create_heartbeat(map.version);
                // The next round repeats a heartbeat that fails.
                let _ = client
                    .request_shard(GroupId(0), ShardRequest::ExchangeHeartbeat(heartbeat))
                    .await;
            }
            previous = map;
        }
    }

    /// Never returns. The gateway checks tokens against the map of `token_client`.
    pub(crate) async fn send_heartbeats(
        &self,
        node: NodeId,
        client: &Client,
        token_client: &Client,
    ) {
        let client = client.with_timeout(HEARTBEAT_INTERVAL);
        loop {
            let (map, round_end) = (client.get_cluster_map(), sleep(HEARTBEAT_INTERVAL));
            let gateways = map.list_nodes(Role::Gateway).map(|(gateway, _)| gateway);
            let peers = Vec::from_iter(gateways.filter(|gateway| *gateway != node));
            let started_at = Instant::now();
            let contacted_at = Some(started_at);
            let map_version = token_client.get_cluster_map().version;
            let request =
                ShardRequest::ExchangeHeartbeat(self.get_view().create_heartbeat(map_version));
            let results =
                map.list_shards().map(|shard| client.request_shard(shard, request.clone()));
            let mut responses = Vec::new();
            for result in join_all(results).await {
                responses.push(match result {
                    Ok(ShardResponse::Kafka(response)) => match *response {
                        KafkaResponse::Heartbeats(heartbeats) => Some(heartbeats),
                        _ => None,
                    },
                    _ => None,
                });
            }
            let was_isolated = self.get_view().is_isolated();
            self.update_view(|view| {
                view.record_round(&peers, &responses);
                view.record_outages(started_at);
                if responses.iter().any(Option::is_some) {
                    view.contacted_at = contacted_at;
                }
            });
            let GatewayHeartbeat { unreachable_shard_count, is_isolated, .. } =
                self.get_view().create_heartbeat(map_version);
            if is_isolated && !was_isolated {
                tracing::warn!(unreachable_shard_count, "sending Kafka clients to other gateways");
            } else if was_isolated && !is_isolated {
                tracing::info!(unreachable_shard_count, "serving Kafka clients again");
            }
            round_end.await;
        }
    }

    /// Resolves once a peer returns after this call. A client that lacks the peer's address could
    /// not move there when this gateway stops, and it requests metadata after a disconnection.
    pub(crate) fn wait_for_return(&self) -> impl Future<Output = ()> {
        let count = self.get_view().return_count;
        self.wait_until(move |view| view.return_count > count)
    }

    pub(crate) fn refuse_if_isolated(&self, code: ResponseError) -> Result<(), Refusal> {
        match self.get_view().is_isolated() {
            true => Err(Refusal::new(code, ConnectionError::Isolated)),
            false => Ok(()),
        }
    }

    /// Fails if `shard` has an [outage](View::measure_outage) before `work` completes. A connection
    /// serves one request at a time, so its requests for other shards would wait too.
    pub(crate) async fn complete_unless_unavailable<T>(
        &self,
        shard: GroupId,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        tokio::select! {
            biased;
            () = self.wait_until(|view| view.measure_outage(shard).is_some()) => {
                Err(Error::Unavailable(format!("shard {} does not answer heartbeats", shard.0)))
            }
            result = work => result,
        }
    }

    /// Fails if this gateway is isolated before `work` completes.
    pub(crate) async fn complete_unless_isolated<T>(
        &self,
        work: impl Future<Output = Result<T, ConnectionError>>,
    ) -> Result<T, ConnectionError> {
        tokio::select! {
            biased;
            result = work => result,
            () = self.wait_until(View::is_isolated) => Err(ConnectionError::Isolated),
        }
    }

    /// Like [`Self::complete_unless_isolated`], but an isolated gateway does not start `work`. It
    /// fails only after the current round, so that an outage of all shards costs a client at most
    /// one retry per round.
    pub(crate) async fn start_unless_isolated<T>(
        &self,
        work: impl Future<Output = Result<T, ConnectionError>>,
    ) -> Result<T, ConnectionError> {
        let round_end = self.round_ended.notified();
        if self.get_view().is_isolated() {
            round_end.await;
            if self.get_view().is_isolated() {
                return Err(ConnectionError::Isolated);
            }
        }
        self.complete_unless_isolated(work).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId::new(Role::Gateway, 1);

    /// Records rounds in which `response_count` of 4 shards answer with the peer's `heartbeat`.
    fn record_rounds(
        view: &mut View,
        round_count: u32,
        response_count: usize,
        heartbeat: Option<(u32, bool)>,
    ) {
        let heartbeats = Vec::from_iter(heartbeat.map(|(unreachable_shard_count, is_isolated)| {
            (PEER, GatewayHeartbeat { unreachable_shard_count, is_isolated, map_version: 0 })
        }));
        let mut responses = vec![Some(heartbeats); response_count];
        responses.resize(4, None);
        (0..round_count).for_each(|_| view.record_round(&[PEER], &responses));
    }

    #[test]
    fn is_isolated_only_without_shards_or_with_fewer_than_a_peer() {
        for (response_count, heartbeat, expected) in [
            (0, None, true),
            (3, Some((0, false)), true),
            (3, Some((1, false)), false),
            (3, Some((0, true)), false),
            (3, None, false),
        ] {
            let view = &mut View::default();
            record_rounds(view, FAILED_ROUND_COUNT - 1, response_count, heartbeat);
            assert!(!view.is_isolated());
            record_rounds(view, 1, response_count, heartbeat);
            assert_eq!(view.is_isolated(), expected, "{response_count} {heartbeat:?}");
            record_rounds(view, 1, 4, heartbeat);
            assert!(!view.is_isolated());
        }
    }

    #[test]
    fn a_peer_is_absent_only_if_the_shards_answer_without_it() {
        let view = &mut View::default();
        record_rounds(view, 10, 0, None);
        assert!(!view.is_absent(PEER));
        record_rounds(view, FAILED_ROUND_COUNT - 1, 4, None);
        assert!(!view.is_absent(PEER) && view.may_be_unlisted(PEER));
        record_rounds(view, 1, 4, Some((1, true)));
        assert!(view.is_absent(PEER));
        assert_eq!(view.list_substitutes(), [PEER]);
        record_rounds(view, UNLISTED_ROUND_COUNT - 1, 4, Some((0, false)));
        assert!(!view.is_absent(PEER) && view.may_be_unlisted(PEER));
        record_rounds(view, 1, 4, Some((0, false)));
        assert_eq!((view.may_be_unlisted(PEER), view.return_count), (false, 1));
    }
}
