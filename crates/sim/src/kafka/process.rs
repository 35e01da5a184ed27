//! A process that runs Tokio tasks over a production client: a Kafka gateway, or all Kafka clients.

use std::{future::ready, sync::Arc, time::Duration};

use futures_util::{
    FutureExt,
    future::{Shared, select},
};
use rand::{SeedableRng, rngs::StdRng};
use tailfold_client::{Client, DrivenCore};
use tailfold_fair_limit::{FairLimit, FairLimitConfig, ThrottleSet};
use tailfold_kafka::{BrokerConfig, KafkaLimits, KafkaServer};
use tailfold_protocol::{
    MonotonicTime, NodeId, Now,
    machine::{Event, Network, StateMachine},
    memory::MemoryBudget,
    throttle::ThrottledResource,
    time::select_earliest,
};
use tokio::{runtime::Handle, sync::oneshot};

use super::{
    GATEWAYS,
    runtime::{POLL_INTERVAL, VirtualRuntime},
    sockets::{Connector, Sockets},
};
use crate::world::ProcessConfig;

pub const CLUSTER_ID: &str = "simulation";
const MEMORY_BYTES: usize = 256 << 20;
/// So small that a few clients can use them up.
pub const REQUEST_MEMORY_BYTES: usize = 512 << 10;
pub const CONSUMER_MEMORY_BYTES: usize = 512 << 10;
const MAP_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

pub struct KafkaProcess {
    pub client: Client,
    pub connector: Connector,
    core: DrivenCore,
    runtime: VirtualRuntime,
    sockets: Sockets,
    /// `None` in the clients' process, and during a graceful stop. Dropping the sender ends the
    /// connections.
    server: Option<(Arc<KafkaServer>, oneshot::Sender<()>)>,
    shutdown: Shared<oneshot::Receiver<()>>,
}

fn create_server(node: NodeId, client: &Client, seed: u64) -> Arc<KafkaServer> {
    let map_client = client.with_timeout(MAP_REFRESH_TIMEOUT);
    let throttles = ThrottleSet::default();
    let requests = FairLimit::new(FairLimitConfig {
        description: "the bytes of the gateway's request buffers",
        resource: ThrottledResource::Uploads,
        capacity: REQUEST_MEMORY_BYTES,
        max_waiter_count: usize::MAX,
        throttles: throttles.clone(),
    });
    Arc::new(KafkaServer::new(BrokerConfig {
        node,
        cluster_id: CLUSTER_ID.into(),
        client: client.clone(),
        limits: KafkaLimits::new(requests, CONSUMER_MEMORY_BYTES, &throttles),
        refresh_map: Box::new(move || {
            let client = map_client.with_timeout(std::time::Duration::from_millis(500));
            async move { client.fetch_cluster_map().await }.boxed()
        }),
        presence: Arc::default(),
        random: StdRng::seed_from_u64(seed),
    }))
}

impl KafkaProcess {
    pub fn new(node: NodeId, config: &ProcessConfig, seed: u64) -> Self {
        let (map, memory) = (config.initial_map.clone(), MemoryBudget::new(MEMORY_BYTES));
        let (client, core) =
            Client::new_without_threads(CLUSTER_ID, config.client.clone(), map, memory, seed);
        let ((sockets, connector), (stop_sender, shutdown)) = (Sockets::new(), oneshot::channel());
        let server =
            GATEWAYS.contains(&node).then(|| (create_server(node, &client, seed), stop_sender));
        let (runtime, shutdown) = (VirtualRuntime::new(), shutdown.shared());
        if let Some((server, _)) = &server {
            let heartbeats = Box::pin(server.send_heartbeats(client.clone()));
            runtime.get_handle().spawn(select(shutdown.clone(), heartbeats).map(drop));
        }
        Self { client, connector, core, runtime, sockets, server, shutdown }
    }

    pub fn get_runtime(&self) -> Handle {
        self.runtime.get_handle().clone()
    }
}

impl StateMachine for KafkaProcess {
    fn handle_event(&mut self, now: Now, event: Event, network: &mut dyn Network) {
        if let Event::Connected { connection, is_inbound: true, .. } = event {
            let stream = self.sockets.accept_connection(connection);
            let Some((server, _)) = &self.server else { return };
            let (server, shutdown) = (server.clone(), self.shutdown.clone().map(drop));
            self.runtime.get_handle().spawn(async move {
                server.serve_connection(stream, None, |_| ready(Ok(())), shutdown).await;
            });
        } else if let Some(event) = self.sockets.handle_event(event) {
            self.core.handle_event(now, event, network);
        }
    }

    fn poll(&mut self, now: Now, network: &mut dyn Network) -> Option<MonotonicTime> {
        self.runtime.run_tasks(now.monotonic);
        self.sockets.send_bytes(network);
        select_earliest(self.core.poll(now, network), Some(now.monotonic + POLL_INTERVAL))
    }

    fn begin_shutdown(&mut self, _now: Now) {
        self.server = None;
    }

    fn is_stopped(&self) -> bool {
        self.sockets.is_empty()
    }
}
