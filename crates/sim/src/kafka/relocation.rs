//! A gateway that stops or loses all log nodes must leave the metadata and lose its clients.

use std::time::Duration;

use anyhow::ensure;
use kafka_protocol::messages::{
    InitProducerIdRequest, MetadataRequest, MetadataResponse,
    metadata_request::MetadataRequestTopic,
};
use rand::RngExt;
use tailfold_protocol::{NodeId, Role};
use tokio::time::{sleep, timeout};

use super::{
    ClientContext, GATEWAYS, POLL_INTERVAL, SETTLING_DURATION, connection::REQUEST_TIMEOUT,
    consumers::get_topic_name,
};
use crate::{
    check::{Violation, fail},
    simulation::Simulation,
};

/// Below the gateway's own timeout for a shard, and the clients' request timeout.
const RELOCATION_TIMEOUT: Duration = Duration::from_secs(10);

async fn fetch_metadata(
    context: &ClientContext,
    gateway: NodeId,
) -> anyhow::Result<MetadataResponse> {
    let topic = MetadataRequestTopic::default().with_name(Some(get_topic_name()));
    let request = MetadataRequest::default().with_topics(Some(vec![topic]));
    context.connect(gateway).await?.exchange_request(8, &request, REQUEST_TIMEOUT).await
}

async fn allocate_producer_id(context: &ClientContext, leader: NodeId) -> anyhow::Result<()> {
    let mut connection = context.connect(leader).await?;
    let request = InitProducerIdRequest::default().with_transactional_id(None);
    loop {
        let response = connection.exchange_request(1, &request, REQUEST_TIMEOUT).await?;
        if response.error_code == 0 {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Like the Java producer, requests metadata only after a disconnection. It prefers `failed`.
async fn relocate_client(context: &ClientContext, [failed, healthy]: [NodeId; 2]) {
    let mut leader = failed;
    while allocate_producer_id(context, leader).await.is_err() {
        sleep(POLL_INTERVAL).await;
        for gateway in [failed, healthy] {
            if let Ok(metadata) = fetch_metadata(context, gateway).await {
                let index = metadata.topics[0].partitions[0].leader_id.0;
                leader = NodeId::new(Role::Gateway, index as u32);
                break;
            }
        }
    }
    let check_brokers = async || {
        let brokers = fetch_metadata(context, healthy).await?.brokers;
        ensure!(brokers.iter().map(|broker| broker.node_id.0 as u32).eq([healthy.index]));
        Ok(())
    };
    while check_brokers().await.is_err() {
        sleep(POLL_INTERVAL).await;
    }
}

impl Simulation {
    /// Stops or isolates one gateway, without other faults.
    pub(super) fn relocate_kafka_clients(&mut self) -> Result<(), Violation> {
        let context = self.kafka.as_ref().expect("the variant is kafka").context.clone();
        let gateways @ [failed, _] =
            self.world.scheduler.draw_item(&[GATEWAYS, [GATEWAYS[1], GATEWAYS[0]]]);
        let is_stopped = self.world.scheduler.random.random_bool(0.3);
        if is_stopped {
            self.world.kill_process(failed);
        } else {
            for node in self.world.list_nodes(Role::Log) {
                self.world.network.block_path(failed, node);
                self.world.network.block_path(node, failed);
            }
        }
        context.count_event("relocations");
        context.clone().spawn_task(async move {
            if timeout(RELOCATION_TIMEOUT, relocate_client(&context, gateways)).await.is_err() {
                fail!(
                    Liveness,
                    "{failed} keeps a client or stays in the metadata for {RELOCATION_TIMEOUT:?}; \
                     is_stopped={is_stopped}"
                );
            }
            Ok(())
        });
        self.run_for(RELOCATION_TIMEOUT + POLL_INTERVAL)?;
        if is_stopped {
            self.start_node(failed)?;
        }
        self.world.network.unblock_paths(&mut self.world.scheduler, |_| true);
        self.run_for(SETTLING_DURATION)
    }
}
