//! The handle: its threads, its copy of the cluster map and untyped requests.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, atomic::AtomicU64},
    time::Duration,
};

use tailfold_protocol::{
    AppId, Error, GroupId, NodeId,
    author::Author,
    cluster::ClusterMap,
    limits::MAX_APPEND_BATCH_BYTES,
    memory::MemoryBudget,
    message::{Request, Response},
    metadata::ExpectedState,
    metadata::{MetadataRequest, MetadataResponse},
    shard::{ShardRequest, ShardResponse},
};
use tailfold_transport::{Endpoint, TransportError};
use tokio::sync::{Semaphore, oneshot};

use crate::{
    ClientConfig, ConnectError,
    core::{ClientCore, CoreConfig, Recipient, RetryPolicy},
    driver::{DrivenCore, Driver},
    error::describe_stopped_client,
    map_cache::MapCache,
    subscription_budget::SubscriptionBudget,
};

/// A connection to a cluster. Clones share their threads and connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) retry_policy: RetryPolicy,
    pub(crate) idempotency_key: Option<Arc<[u8]>>,
    pub(crate) expected_state: Option<ExpectedState>,
    pub(crate) author: Option<Author>,
}

pub(crate) struct Shared {
    /// Of the cluster that began the history, which a restore keeps.
    pub(crate) cluster_id: String,
    address_overrides: BTreeMap<NodeId, String>,
    /// Only its fields that never change are used: the numbers of shards and lanes.
    pub(crate) layout: Arc<ClusterMap>,
    pub(crate) drivers: Vec<Driver>,
    /// One permit for each byte of appends that may be unfinished, of `append_budget_bytes`.
    pub(crate) append_budgets: Mutex<BTreeMap<(AppId, GroupId), Arc<Semaphore>>>,
    pub(crate) append_budget_bytes: usize,
    pub(crate) subscription_budget: SubscriptionBudget,
    pub(crate) next_subscription_id: AtomicU64,
    /// Starts at a random value, so that the ids of two clients differ.
    pub(crate) next_change_id: AtomicU64,
    pub(crate) has_token: bool,
    pub(crate) refusals: crate::access_log::RefusalQueue,
    map_cache: MapCache,
}

/// Cancels a read when it is dropped before the response.
struct ReadGuard {
    client: Client,
    group: GroupId,
    caller: Option<Arc<()>>,
}

impl Drop for ReadGuard {
    fn drop(&mut self) {
        if self.caller.take().is_some() {
            self.client.get_driver(self.group).send_command(ClientCore::remove_cancelled_reads);
        }
    }
}

impl Client {
    /// Starts the client and waits until one log node has sent the cluster map.
    pub async fn connect(config: ClientConfig) -> Result<Self, ConnectError> {
        let client = Self::start(config)?;
        // Any node sends its map, also while the metadata group has no leader. The request
        // provides the timeout and reports a refused token.
        tokio::select! {
            _ = client.wait_for_cluster_map(0) => {}
            result = client.fetch_cluster_map() => drop(result?),
        }
        Ok(client)
    }

    /// Starts the client without waiting. Until a node answers, [`Self::get_cluster_map`] returns
    /// the configured map.
    pub fn start(config: ClientConfig) -> Result<Self, TransportError> {
        let endpoint = Endpoint::open(&config.node)?;
        let ClientConfig {
            token,
            timeout,
            max_flush_interval,
            stops_at_key_conflict,
            omits_freezes,
            ..
        } = config;
        let layout = Arc::new(config.cluster_map);
        let map_cache = MapCache::new(Some(&config.node), layout.clone());
        let core_config =
            CoreConfig { token, timeout, max_flush_interval, stops_at_key_conflict, omits_freezes };
        let drivers = (0..config.thread_count.clamp(1, layout.lane_count.into())).map(|_| {
            let core = ClientCore::new(core_config.clone(), layout.clone());
            Driver::start(&endpoint, core, map_cache.clone())
        });
        let budget_bytes = (config.max_buffered_bytes / layout.shards.len())
            .clamp(2 * MAX_APPEND_BATCH_BYTES, Semaphore::MAX_PERMITS);
        let shared = Shared {
            cluster_id: layout.origin_cluster_id.clone().unwrap_or(config.node.cluster_id),
            drivers: drivers.collect::<Result<_, _>>()?,
            append_budgets: Mutex::default(),
            append_budget_bytes: budget_bytes,
            subscription_budget: SubscriptionBudget::new(config.subscription_memory),
            next_subscription_id: AtomicU64::new(0),
            next_change_id: AtomicU64::new(rand::random()),
            has_token: core_config.token.is_some(),
            refusals: Default::default(),
            address_overrides: config.node.address_overrides,
            layout,
            map_cache,
        };
        Ok(Self {
            shared: Arc::new(shared),
            retry_policy: timeout.into(),
            idempotency_key: None,
            expected_state: None,
            author: None,
        })
    }

    /// Returns a client without threads or files. The caller drives the state machine, and polls it
    /// after each use of the client. `seed` must be random.
    pub fn new_without_threads(
        cluster_id: &str,
        config: CoreConfig,
        layout: Arc<ClusterMap>,
        subscription_memory: MemoryBudget,
        seed: u64,
    ) -> (Self, DrivenCore) {
        let has_token = config.token.is_some();
        let (retry_policy, map_cache) =
            (config.timeout.into(), MapCache::new(None, layout.clone()));
        let (driver, core) =
            Driver::new(ClientCore::new(config, layout.clone()), map_cache.clone());
        let shared = Shared {
            cluster_id: cluster_id.into(),
            drivers: vec![driver],
            append_budgets: Mutex::default(),
            append_budget_bytes: 2 * MAX_APPEND_BATCH_BYTES,
            subscription_budget: SubscriptionBudget::new(subscription_memory),
            next_subscription_id: AtomicU64::new(0),
            next_change_id: AtomicU64::new(seed),
            has_token,
            refusals: Default::default(),
            address_overrides: BTreeMap::new(),
            layout,
            map_cache,
        };
        (
            Self {
                shared: Arc::new(shared),
                retry_policy,
                idempotency_key: None,
                expected_state: None,
                author: None,
            },
            core,
        )
    }

    /// Returns a handle whose reads and administrative requests use `timeout`. Appends and
    /// subscriptions keep [`ClientConfig::timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { retry_policy: RetryPolicy { timeout, ..self.retry_policy }, ..self.clone() }
    }

    /// Returns a handle that appends, imports and redrives for `author`. Only a gateway can: the inputs of
    /// any other client record its own token.
    pub fn with_author(&self, author: Author) -> Self {
        Self { author: Some(author), ..self.clone() }
    }

    /// Returns a handle whose reads fail at once if they need the archive and it is unavailable.
    pub fn without_archive_retries(&self) -> Self {
        let retry_policy = RetryPolicy { retries_archive_errors: false, ..self.retry_policy };
        Self { retry_policy, ..self.clone() }
    }

    /// Returns the newest map received. Nodes send each change as they learn it.
    pub fn get_cluster_map(&self) -> Arc<ClusterMap> {
        self.shared.map_cache.get_map()
    }

    /// Waits, without a timeout, for a received map whose version exceeds `known_version`.
    pub async fn wait_for_cluster_map(&self, known_version: u64) -> Arc<ClusterMap> {
        self.shared.map_cache.wait_for_map(known_version).await
    }

    /// Waits, without a timeout, until the cached map lacks `token_hash`.
    pub async fn wait_for_revocation(&self, token_hash: &tailfold_protocol::Digest) {
        self.shared.map_cache.wait_for_revocation(token_hash).await;
    }

    /// Reads the map from the metadata group. It includes every completed change.
    pub async fn fetch_cluster_map(&self) -> Result<Arc<ClusterMap>, Error> {
        let response = self.request_metadata(MetadataRequest::GetClusterMap).await?;
        expect_variant!(response, MetadataResponse::ClusterMap)
    }

    /// Returns the id of an application. Asks the metadata group only if the name is not cached.
    pub async fn find_application(&self, name: &str) -> Result<AppId, Error> {
        // A rewind of the metadata group can leave an application without any deployment.
        let find_deployed = |map: &ClusterMap| {
            let app = map.find_application(name)?;
            let is_deployed = map.applications[app.0 as usize].latest_deployment.0 > 0;
            is_deployed.then_some(app).ok_or_else(|| Error::UnknownApplication(name.into()))
        };
        match find_deployed(&self.get_cluster_map()) {
            Ok(app) => Ok(app),
            Err(_) => find_deployed(&*self.fetch_cluster_map().await?),
        }
    }

    /// Returns the shard of a workload. The result never changes for one cluster.
    #[inline]
    pub fn locate_shard(&self, app: AppId, key: &str) -> GroupId {
        self.shared.layout.locate_shard(app, key)
    }

    /// Returns the configured address that replaces the advertised one of `node`, if any.
    pub fn get_address_override(&self, node: NodeId) -> Option<&str> {
        self.shared.address_overrides.get(&node).map(String::as_str)
    }

    pub(crate) fn get_driver(&self, group: GroupId) -> &Driver {
        let lane = self.shared.layout.get_lane(group);
        &self.shared.drivers[usize::from(lane.0) % self.shared.drivers.len()]
    }

    /// Sends `request` at once, so several of the returned futures run concurrently. Dropping the future
    /// of a workload's read cancels it.
    pub fn send_request(
        &self,
        recipient: Recipient,
        mut request: Request,
    ) -> impl Future<Output = Result<Response, Error>> + use<> {
        if let (Some(author), Request::Shard(request)) = (&self.author, &mut request) {
            request.set_author(Some(author));
        }
        let (Recipient::Leader(group) | Recipient::Replica(group, _)) = recipient;
        let (sender, receiver) = oneshot::channel();
        let client = self.clone();
        let retry_policy = self.retry_policy;
        let is_read = matches!(request, Request::Shard(ShardRequest::Read { .. }));
        let mut guard = ReadGuard { client, group, caller: is_read.then(Arc::default) };
        let caller = guard.caller.as_ref().map(Arc::downgrade);
        self.get_driver(group).send_command(move |core, now| {
            let callback = Box::new(move |result| drop(sender.send(result)));
            match caller {
                Some(caller) => {
                    core.submit_read(now, recipient, request, retry_policy, (callback, caller))
                }
                None => core.submit_request(now, recipient, request, retry_policy, callback),
            }
        });
        async move {
            let result = receiver.await;
            guard.caller = None;
            let response = result.map_err(|_| describe_stopped_client())??;
            // The caller must see its own change in `get_cluster_map`.
            if let Response::Metadata(
                MetadataResponse::ClusterMap(map) | MetadataResponse::Changed(map),
            ) = &response
            {
                guard.client.shared.map_cache.publish_map(map.clone());
            }
            Ok(response)
        }
    }

    /// Sends `request` to the leader of `shard` at once.
    pub fn request_shard(
        &self,
        shard: GroupId,
        request: ShardRequest,
    ) -> impl Future<Output = Result<ShardResponse, Error>> + use<> {
        let response = self.send_request(Recipient::Leader(shard), Request::Shard(request));
        async move { expect_variant!(response.await?, Response::Shard) }
    }

    /// Sends `request` to the leader of the metadata group.
    pub async fn request_metadata(
        &self,
        request: MetadataRequest,
    ) -> Result<MetadataResponse, Error> {
        let recipient = Recipient::Leader(GroupId::METADATA);
        expect_variant!(
            self.send_request(recipient, Request::Metadata(request)).await?,
            Response::Metadata
        )
    }
}
