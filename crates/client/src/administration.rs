//! Changes to the cluster, and its status.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_timer::Delay;
use tailfold_protocol::{
    Digest, Error, GroupId, NodeId, Role,
    access::{Grant, Token},
    cluster::{ClusterMap, NodeInfo},
    kafka::{CONTACT_LIFETIME, HEARTBEAT_INTERVAL, KafkaResponse},
    message::{Request, Response},
    metadata::{AdminLogRecord, Change, MetadataRequest, MetadataResponse},
    replication::{LaneStatus, ReplicaStatus},
    shard::{ShardRequest, ShardResponse, ShardStatus},
    wait::BatchWait,
};

use crate::{Client, core::Recipient};

/// A part of the cluster that does not answer within this time is reported as unavailable.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const REVOCATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The answer or the error of every shard leader and log node.
#[derive(Clone, Debug)]
pub struct ClusterStatus {
    pub cluster_map: Arc<ClusterMap>,
    /// By shard id.
    pub shards: Vec<Result<ShardStatus, Error>>,
    pub log_nodes: BTreeMap<NodeId, Result<LogNodeStatus, Error>>,
}

impl ClusterStatus {
    /// Fails if a node refused the token. Such a node must not be reported as unreachable.
    pub fn check_authorization(&self) -> Result<(), Error> {
        let node_errors = self.log_nodes.values().filter_map(|answer| answer.as_ref().err());
        let shard_errors = self.shards.iter().filter_map(|answer| answer.as_ref().err());
        let is_refusal =
            |error: &&Error| matches!(error, Error::Unauthenticated | Error::PermissionDenied(_));
        shard_errors.chain(node_errors).find(is_refusal).cloned().map_or(Ok(()), Err)
    }

    /// Returns each replica that reports itself as its group's leader, with its node.
    pub fn list_leaders(&self) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        self.list_replicas().filter(|(node, replica)| replica.leader == Some(*node))
    }

    /// Returns each group's voters according to the replica that has applied the most entries.
    /// Unlike [`Self::list_leaders`], it covers groups that are between two leaders.
    pub fn list_voters(&self) -> BTreeMap<GroupId, &[NodeId]> {
        let mut replicas: Vec<_> = self.list_replicas().map(|(_, replica)| replica).collect();
        replicas.sort_by_key(|replica| replica.applied_index);
        let mut voters = BTreeMap::new();
        voters.extend(replicas.into_iter().map(|replica| (replica.group, &replica.voters[..])));
        voters
    }

    fn list_replicas(&self) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        self.log_nodes.iter().flat_map(|(&node, status)| {
            let replicas =
                status.iter().flat_map(|status| &status.lanes).flat_map(|lane| &lane.replicas);
            replicas.map(move |replica| (node, replica))
        })
    }
}

/// One log node's view of its own replicas.
#[derive(Clone, Debug)]
pub struct LogNodeStatus {
    /// By lane id. The last lane is the metadata group's.
    pub lanes: Vec<LaneStatus>,
}

impl Client {
    /// Creates a token with `grant`. The cluster stores only its hash.
    pub async fn create_token(&self, grant: Grant, actor: Option<String>) -> Result<Token, Error> {
        let token = generate_token();
        self.apply_change(Change::CreateToken { token_hash: token.compute_hash(), grant }, actor)
            .await?;
        Ok(token)
    }

    /// Gives or removes the right of the token `name` to append over Kafka without idempotence.
    pub async fn update_token(
        &self,
        name: &str,
        allow_non_idempotent: bool,
        actor: Option<String>,
    ) -> Result<(), Error> {
        let change = Change::UpdateToken { name: name.to_owned(), allow_non_idempotent };
        self.apply_change(change, actor).await.map(drop)
    }

    /// Revokes the token `name`. Returns once each gateway has the revocation, or has been silent for so
    /// long that it no longer trusts its map.
    pub async fn revoke_token(&self, name: &str, actor: Option<String>) -> Result<(), Error> {
        let map = self.apply_change(Change::RevokeToken { name: name.to_owned() }, actor).await?;
        let revoked_at = Instant::now();
        let mut unconfirmed = Vec::from_iter(map.list_nodes(Role::Gateway).map(|(node, _)| node));
        while !unconfirmed.is_empty() {
            let versions = self.fetch_gateway_map_versions().await.unwrap_or_default();
            let elapsed = revoked_at.elapsed();
            unconfirmed.retain(|node| match versions.get(node) {
                Some(version) => *version < map.version,
                None => elapsed < CONTACT_LIFETIME,
            });
            if let Some(node) = unconfirmed.first() {
                if elapsed > self.retry_policy.timeout.max(CONTACT_LIFETIME) {
                    return Err(Error::Unavailable(format!(
                        "the token is revoked, but {node} has not received that after {elapsed:?}"
                    )));
                }
                Delay::new(REVOCATION_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns the map version of each gateway that has recently sent a heartbeat to shard 0.
    async fn fetch_gateway_map_versions(&self) -> Result<BTreeMap<NodeId, u64>, Error> {
        let client = self.with_timeout(HEARTBEAT_INTERVAL);
        let response = client.request_shard(GroupId(0), ShardRequest::ListHeartbeats).await?;
        let response = *expect_variant!(response, ShardResponse::Kafka)?;
        let heartbeats = expect_variant!(response, KafkaResponse::Heartbeats)?;
        Ok(heartbeats.into_iter().map(|(node, heartbeat)| (node, heartbeat.map_version)).collect())
    }

    /// Adds a node to the map, or changes its address or zone.
    pub async fn register_node(
        &self,
        node: NodeId,
        address: &str,
        zone: &str,
    ) -> Result<Arc<ClusterMap>, Error> {
        let info =
            NodeInfo { address: address.to_owned(), zone: zone.to_owned(), is_draining: false };
        self.apply_change(Change::RegisterNode { node, info }, None).await
    }

    /// Returns at most `limit` administrative actions from the offset `from`, and none at the tail.
    pub async fn read_admin_log(
        &self,
        from: u64,
        limit: u32,
    ) -> Result<Vec<AdminLogRecord>, Error> {
        let response = self.request_metadata(MetadataRequest::ReadAdminLog { from, limit }).await?;
        expect_variant!(response, MetadataResponse::AdminLog)
    }

    /// Sends the request at once.
    pub fn fetch_shard_status(
        &self,
        shard: GroupId,
    ) -> impl Future<Output = Result<ShardStatus, Error>> + use<> {
        let response = self.request_shard(shard, ShardRequest::GetStatus);
        async move { Ok(*expect_variant!(response.await?, ShardResponse::Status)?) }
    }

    /// Sends a request to each lane of `node` at once.
    pub fn fetch_log_node_status(
        &self,
        node: NodeId,
    ) -> impl Future<Output = Result<LogNodeStatus, Error>> + use<> {
        let groups =
            (0..self.shared.layout.lane_count.into()).map(GroupId).chain([GroupId::METADATA]);
        let responses: Vec<_> = groups
            .map(|group| self.send_request(Recipient::Replica(group, node), Request::GetLaneStatus))
            .collect();
        async move {
            let mut lanes = Vec::new();
            for response in responses {
                lanes.push(expect_variant!(response.await?, Response::LaneStatus)?);
            }
            Ok(LogNodeStatus { lanes })
        }
    }

    /// Shows a batch that the caller retries itself in the cluster's status, for a few seconds.
    pub fn report_wait(&self, wait: BatchWait) {
        self.get_driver(GroupId(0)).send_command(|core, _| core.report_wait(wait));
    }

    /// Returns a client with the timeout of [`Self::fetch_cluster_status`].
    pub fn with_status_timeout(&self) -> Self {
        self.with_timeout(STATUS_TIMEOUT.min(self.retry_policy.timeout))
    }

    /// Asks every shard and every log node. Returns within about two seconds, with an error for
    /// each one that did not answer.
    pub async fn fetch_cluster_status(&self) -> ClusterStatus {
        let client = self.with_status_timeout();
        let cluster_map = self.get_cluster_map();
        let shard_responses: Vec<_> =
            cluster_map.list_shards().map(|shard| client.fetch_shard_status(shard)).collect();
        let node_responses: Vec<_> = (cluster_map.list_nodes(Role::Log))
            .map(|(node, _)| (node, client.fetch_log_node_status(node)))
            .collect();
        let mut status =
            ClusterStatus { cluster_map, shards: Vec::new(), log_nodes: BTreeMap::new() };
        for response in shard_responses {
            status.shards.push(response.await);
        }
        for (node, response) in node_responses {
            status.log_nodes.insert(node, response.await);
        }
        status
    }
}

/// Returns a token with 256 random bits.
pub fn generate_token() -> Token {
    Token(format!("tf_{}", Digest(rand::random())))
}
