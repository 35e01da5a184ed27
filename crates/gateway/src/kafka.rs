//! Connects the Kafka protocol to the gateway. It shares the port and the certificate of HTTP.

use std::{
    future::ready,
    os::fd::RawFd,
    sync::{Arc, Weak},
};

use futures_util::{FutureExt, future::select};
use tailfold_fair_limit::{FairLimit, Requester};
use tailfold_kafka::{BrokerConfig, KafkaServer};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{access::refresh_map, connection_activity::ConnectionActivity, node::Gateway};

pub(crate) struct KafkaService {
    server: KafkaServer,
    requests: Arc<FairLimit>,
}

impl KafkaService {
    pub(crate) fn new(gateway: Arc<Gateway>, cluster_id: &str) -> Arc<Self> {
        let (requests, map) = (gateway.limits.requests.clone(), gateway.client.get_cluster_map());
        let (heartbeat_client, shutdown) = (gateway.query_client.clone(), gateway.shutdown.clone());
        let server = KafkaServer::new(BrokerConfig {
            node: gateway.node,
            cluster_id: map.origin_cluster_id.as_deref().unwrap_or(cluster_id).to_owned(),
            client: gateway.client.clone(),
            limits: gateway.limits.kafka.clone(),
            presence: gateway.presence.clone(),
            refresh_map: Box::new(move || {
                let gateway = gateway.clone();
                async move { refresh_map(&gateway).await }.boxed()
            }),
            random: rand::make_rng(),
        });
        let heartbeats = Box::pin(server.send_heartbeats(heartbeat_client));
        tokio::spawn(select(Box::pin(shutdown.wait_until_set()), heartbeats).map(drop));
        Arc::new(Self { server, requests })
    }

    /// An authenticated connection counts as one request of its token until it closes.
    pub(crate) async fn serve_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        descriptor: RawFd,
        activity: Weak<ConnectionActivity>,
        shutdown: impl Future<Output = ()>,
    ) {
        let admit_token = |requester: Requester| {
            let permit = self.requests.create_permit(requester).try_acquire(1);
            ready(permit.map(|permit| (permit, ConnectionActivity::begin_request(&activity))))
        };
        self.server.serve_connection(stream, Some(descriptor), admit_token, shutdown).await;
    }
}

/// A Kafka connection starts with the 32-bit length of a small request, and HTTP with a letter.
pub(crate) fn is_kafka_connection(first_bytes: &[u8]) -> bool {
    first_bytes.first() == Some(&0)
}
