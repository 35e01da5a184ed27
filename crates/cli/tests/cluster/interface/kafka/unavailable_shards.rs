//! Requests for the other shards while one has no majority.

use std::time::Duration;

use kafka_protocol::ResponseError::NotLeaderOrFollower;
use tailfold_kafka::records::BatchWriter;
use tailfold_protocol::GroupId;
use tokio::time::timeout;

use super::{
    consumers::{LATEST, query_offset},
    partial_batches::deploy_and_connect,
    support::KEY_COUNT,
};
use crate::support::{acquire_cluster_permit, start_cluster, wait_until};

/// Below the time for which a gateway waits for a shard.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);

#[tokio::test(flavor = "multi_thread")]
async fn a_new_client_uses_the_available_shards() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--log-nodes 6 --replicas 3").await?;
    let (client, app, mut peer) = deploy_and_connect(&cluster).await?;
    let map = client.get_cluster_map();
    let failed_nodes = map.shards[0].replicas[..2].to_vec();
    let healthy_shard = map.list_shards().find(|shard| {
        !failed_nodes.iter().all(|node| map.shards[shard.0 as usize].replicas.contains(node))
    });
    let [failed_key, healthy_key] = [GroupId(0), healthy_shard.unwrap()].map(|shard| {
        let mut keys = (0..).map(|number| format!("m{number}"));
        keys.find(|key| client.locate_shard(app, key) == shard).unwrap()
    });
    let build_batch = |key: &str| {
        let mut batch = BatchWriter::new(0, 0);
        (0..KEY_COUNT as i64)
            .for_each(|offset| batch.push_record(offset, key.as_bytes(), None, &[]));
        batch
    };
    cluster.kill_nodes(&failed_nodes)?;
    wait_until("the gateway refuses the shard without waiting for it", async || {
        let query = timeout(RESPONSE_TIMEOUT, query_offset(&mut peer, "echo.outputs", 0, LATEST));
        query.await.expect("the query blocks its connection") == Err(NotLeaderOrFollower)
    })
    .await?;

    let get_sequence = peer.create_producer().await;
    let batch = build_batch(&healthy_key).finish_batch(get_sequence(0, 0));
    wait_until("the healthy shard has saved the batch", async || {
        peer.produce_batch("echo", batch.clone()).await.is_ok()
    })
    .await?;

    cluster.start_nodes(&failed_nodes)?;
    for (index, key) in [(1, &failed_key), (2, &healthy_key), (3, &failed_key)] {
        let batch = build_batch(key).finish_batch(get_sequence(0, index));
        wait_until("the producer continues on all shards", async || {
            peer.produce_batch("echo", batch.clone()).await.is_ok()
        })
        .await?;
    }
    for key in [&failed_key, &healthy_key] {
        let info = client.describe_workload(app, key).await?;
        assert_eq!(info.map(|info| info.input_tail.0 as usize), Some(2 * KEY_COUNT), "{key}");
    }
    Ok(())
}

/// The unavailable shard can hold a batch under the same sequences, so the producer must wait.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the earlier producer waits")]
async fn an_earlier_producer_uses_the_available_shards() {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--log-nodes 6 --replicas 3").await.unwrap();
    let (client, app, mut peer) = deploy_and_connect(&cluster).await.unwrap();
    let get_sequence = peer.create_producer().await;
    let map = client.get_cluster_map();
    let failed_nodes = map.shards[0].replicas[..2].to_vec();
    let key = (0..).map(|number| format!("m{number}")).find(|key| {
        let replicas = &map.shards[client.locate_shard(app, key).0 as usize].replicas;
        !failed_nodes.iter().all(|node| replicas.contains(node))
    });
    cluster.kill_nodes(&failed_nodes).unwrap();
    let mut batch = BatchWriter::new(0, 0);
    batch.push_record(0, key.unwrap().as_bytes(), None, &[]);
    let result = peer.produce_batch("echo", batch.finish_batch(get_sequence(0, 0))).await;
    assert_eq!(result, Ok(()), "the earlier producer waits");
}
