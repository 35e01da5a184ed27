//! Requests for the other shards while one has no majority.

use std::time::Duration;

use kafka_protocol::{
    ResponseError::{NotLeaderOrFollower, RequestTimedOut},
    messages::ApiVersionsRequest,
};
use tailfold_bench::kafka_client::{KafkaConnection, build_produce_request};
use tailfold_kafka::records::{BatchWriter, IDEMPOTENCY_KEY_HEADER};
use tailfold_protocol::GroupId;
use tokio::time::timeout;

use super::{
    consumers::{LATEST, query_offset},
    partial_batches::deploy_and_connect,
    support::{KEY_COUNT, Peer},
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

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_producer_with_stable_sequences_uses_the_available_shards() -> anyhow::Result<()>
{
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--log-nodes 6 --replicas 3").await?;
    let (client, app, mut first_peer) = deploy_and_connect(&cluster).await?;
    let (map, access) = (client.get_cluster_map(), cluster.get_access());
    let failed_nodes = map.shards[0].replicas[..2].to_vec();
    let healthy_shard = map.list_shards().find(|shard| {
        !failed_nodes.iter().all(|node| map.shards[shard.0 as usize].replicas.contains(node))
    });
    let [failed_key, healthy_key] = [GroupId(0), healthy_shard.unwrap()].map(|shard| {
        let mut keys = (0..).map(|number| format!("m{number}"));
        keys.find(|key| client.locate_shard(app, key) == shard).unwrap()
    });
    let build_batch = |key: &str, sequence| {
        let mut batch = BatchWriter::new(0, 0);
        (0..KEY_COUNT as i64)
            .for_each(|offset| batch.push_record(offset, key.as_bytes(), None, &[]));
        batch.finish_batch(sequence)
    };
    let connect_as = async |name: &'static str| {
        let address = access.gateway_urls[0].trim_start_matches("http://");
        let mut connection = KafkaConnection::connect(address).await.unwrap();
        let request = ApiVersionsRequest::default().with_client_software_name(name.into());
        let token = &access.client_config.token.as_ref().unwrap().0;
        if name != "apache-kafka-java" {
            connection.exchange_request_in(3, &request).await.unwrap();
            return Peer(connection.authenticate(token).await.unwrap());
        }
        // Before authentication, the Java client sends version 0, which has no name.
        connection.exchange_request_in(0, &ApiVersionsRequest::default()).await.unwrap();
        let mut connection = connection.authenticate(token).await.unwrap();
        connection.exchange_request_in(4, &request).await.unwrap();
        Peer(connection)
    };
    let produce_until_saved = async |peer: &mut Peer, batch: Vec<u8>| {
        wait_until("the batch is saved", async || {
            peer.produce_batch("echo", batch.clone()).await.is_ok()
        })
        .await
    };
    let idle = first_peer.create_producer().await;
    let active = first_peer.create_producer().await;
    let blocked = first_peer.create_producer().await;
    produce_until_saved(&mut first_peer, build_batch(&failed_key, active(0, 0))).await?;
    produce_until_saved(&mut first_peer, build_batch(&healthy_key, active(0, 1))).await?;
    produce_until_saved(&mut first_peer, build_batch(&failed_key, blocked(0, 0))).await?;
    cluster.kill_nodes(&failed_nodes)?;

    // A first batch, and after a reconnection a retry and a new batch.
    let mut peer = connect_as("librdkafka").await;
    produce_until_saved(&mut peer, build_batch(&healthy_key, idle(0, 0))).await?;
    let mut peer = connect_as("apache-kafka-java").await;
    for sequence in [idle(0, 0), active(0, 1), active(0, 2)] {
        produce_until_saved(&mut peer, build_batch(&healthy_key, sequence)).await?;
    }
    // Only the failed shard can confirm the previous batch, or show that a sequence is reused.
    let (mut stable_peer, mut other_peer) =
        (connect_as("librdkafka").await, connect_as("other").await);
    let results = tokio::join!(
        stable_peer.produce_batch("echo", build_batch(&healthy_key, blocked(0, 1))),
        other_peer.produce_batch("echo", build_batch(&healthy_key, blocked(0, 0))),
    );
    assert_eq!(results, (Err(RequestTimedOut), Err(RequestTimedOut)));

    cluster.start_nodes(&failed_nodes)?;
    for (key, index) in [(&failed_key, 3), (&failed_key, 0), (&healthy_key, 1), (&healthy_key, 2)] {
        produce_until_saved(&mut peer, build_batch(key, active(0, index))).await?;
    }
    for key in [&failed_key, &healthy_key] {
        let info = client.describe_workload(app, key).await?;
        assert_eq!(info.map(|info| info.input_tail.0 as usize), Some(3 * KEY_COUNT), "{key}");
    }
    Ok(())
}

/// If each batch awaited the previous one's verdict, the last would start after `BLOCKED_COUNT` of
/// the gateway's timeouts, which exceeds that of `wait_until`.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_starts_all_batches_before_it_awaits_their_key_verdicts() -> anyhow::Result<()> {
    const BLOCKED_COUNT: usize = 16;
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
    // The lookup of the idempotency key needs only the healthy shard.
    let build_batch = |idempotency_key: String, sequence| {
        let mut batch = BatchWriter::new(0, 0);
        let header = (IDEMPOTENCY_KEY_HEADER, idempotency_key.as_bytes());
        batch.push_record(0, healthy_key.as_bytes(), None, &[header]);
        (1..KEY_COUNT as i64)
            .for_each(|offset| batch.push_record(offset, failed_key.as_bytes(), None, &[]));
        batch.finish_batch(sequence)
    };
    let mut topics = Vec::new();
    for index in 0..=BLOCKED_COUNT {
        let get_sequence = peer.create_producer().await;
        let batch = build_batch(format!("a{index}"), get_sequence(0, 0));
        wait_until("the producer's first batch is saved", async || {
            peer.produce_batch("echo", batch.clone()).await.is_ok()
        })
        .await?;
        let batch = build_batch(format!("b{index}"), get_sequence(0, 1));
        topics.extend(build_produce_request("echo", batch).topic_data);
    }
    cluster.kill_nodes(&failed_nodes)?;
    let has_input_count = async |expected: usize| {
        let info = client.describe_workload(app, &healthy_key).await;
        info.ok().flatten().is_some_and(|info| info.input_tail.0 as usize == expected)
    };
    let batch_count = topics.len();
    wait_until("the healthy shard has a leader", async || has_input_count(batch_count).await)
        .await?;
    peer.0.send_request(&build_produce_request("echo", Vec::new()).with_topic_data(topics)).await?;
    wait_until("the healthy shard has a part of every batch", async || {
        has_input_count(2 * batch_count).await
    })
    .await
}

/// A known issue: this client does not name itself, like kafkajs. The unavailable shard can hold
/// another of its batches under the same sequences, so it must wait.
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
