//! What the connections of one gateway share, and their requests to shards.

use std::{sync::Arc, time::Duration};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rand::{
    RngExt,
    distr::{Distribution, StandardUniform},
    rngs::StdRng,
};
use tailfold_client::Client;
use tailfold_protocol::{
    Error, GroupId, NodeId,
    cluster::ClusterMap,
    kafka::{KafkaCommand, KafkaQuery, KafkaResponse},
    shard::{ShardRequest, ShardResponse},
};

use crate::{limits::KafkaLimits, presence::Presence, produce::FailedBatches};

/// Below the clients' default request timeout of 30 s, so that they receive the cause.
pub(crate) const SHARD_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns a map with every token and application that was created before the call, or fails.
pub type MapSource =
    Box<dyn Fn() -> BoxFuture<'static, Result<Arc<ClusterMap>, Error>> + Send + Sync>;

/// What a gateway provides to its [`crate::KafkaServer`].
pub struct BrokerConfig {
    pub node: NodeId,
    pub cluster_id: String,
    pub client: Client,
    pub limits: KafkaLimits,
    pub refresh_map: MapSource,
    pub presence: Arc<Presence>,
    /// The only source of randomness, so that a seed reproduces a simulation.
    pub random: StdRng,
}

/// One gateway in the role of a Kafka broker.
pub(crate) struct Broker {
    pub node: NodeId,
    pub cluster_id: String,
    pub client: Client,
    pub limits: KafkaLimits,
    pub refresh_map: MapSource,
    pub failed_batches: FailedBatches,
    pub presence: Arc<Presence>,
    random: Mutex<StdRng>,
}

impl Broker {
    pub fn new(config: BrokerConfig) -> Self {
        let BrokerConfig { node, cluster_id, client, limits, refresh_map, presence, random } =
            config;
        let client = client.with_timeout(SHARD_TIMEOUT);
        let random = random.into();
        let failed_batches = FailedBatches::default();
        Self { node, cluster_id, client, limits, refresh_map, failed_batches, presence, random }
    }

    pub fn draw_random<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.random.lock().random()
    }

    /// Returns the gateway that clients should use instead of this one, if this one is isolated.
    pub fn select_substitute(&self) -> Option<NodeId> {
        let view = self.presence.get_view();
        let substitutes = view.is_isolated().then(|| view.list_substitutes())?;
        Some(substitutes[self.draw_random::<u32>() as usize % substitutes.len()])
    }

    /// Sends `command` at once, after the earlier ones for `shard`.
    pub fn send_command(
        &self,
        shard: GroupId,
        command: KafkaCommand,
    ) -> impl Future<Output = Result<KafkaResponse, Error>> + use<> {
        self.send_request(shard, ShardRequest::KafkaCommand(Box::new(command)))
    }

    pub async fn send_query(
        &self,
        shard: GroupId,
        query: KafkaQuery,
    ) -> Result<KafkaResponse, Error> {
        self.send_request(shard, ShardRequest::KafkaQuery(query)).await
    }

    fn send_request(
        &self,
        shard: GroupId,
        request: ShardRequest,
    ) -> impl Future<Output = Result<KafkaResponse, Error>> + use<> {
        let response = self.client.request_shard(shard, request);
        async move {
            match response.await? {
                ShardResponse::Kafka(response) => Ok(*response),
                other => Err(describe_wrong_response(other)),
            }
        }
    }
}

pub(crate) fn describe_wrong_response(response: impl std::fmt::Debug) -> Error {
    Error::Unavailable(format!("the shard's response does not match the request: {response:?}"))
}
