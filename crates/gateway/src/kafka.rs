//! Connects the Kafka protocol to the gateway. It shares the port and the certificate of HTTP.

use std::sync::Arc;

use futures_util::FutureExt;
use tailfold_kafka::{BrokerConfig, KafkaServer};
use tailfold_protocol::memory::MemoryBudget;

use crate::{access::refresh_map, node::Gateway};

const MEMORY_PERCENT: usize = 50;

pub(crate) fn create_server(
    gateway: Arc<Gateway>,
    cluster_id: &str,
    memory: &MemoryBudget,
) -> Arc<KafkaServer> {
    Arc::new(KafkaServer::new(BrokerConfig {
        node: gateway.node,
        cluster_id: cluster_id.to_owned(),
        client: gateway.client.clone(),
        memory: memory.create_share(MEMORY_PERCENT),
        refresh_map: Box::new(move || {
            let gateway = gateway.clone();
            async move { refresh_map(&gateway).await }.boxed()
        }),
    }))
}

/// A Kafka connection starts with the 32-bit length of a small request, and HTTP with a letter.
pub(crate) fn is_kafka_connection(first_bytes: &[u8]) -> bool {
    first_bytes.first() == Some(&0)
}
