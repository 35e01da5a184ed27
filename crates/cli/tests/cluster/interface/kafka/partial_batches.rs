//! A batch for several shards, of which one is at its workload quota or has full disks.

use std::time::Duration;

use kafka_protocol::ResponseError::RequestTimedOut;
use tailfold_bench::{
    cluster::{CLIENT_TIMEOUT, DiskFault, ManagedCluster, deploy_module},
    kafka_client::KafkaConnection,
};
use tailfold_client::{AppendError, Client};
use tailfold_kafka::records::BatchWriter;
use tailfold_protocol::{AppId, Error, GroupId, records::AppendRecord};
use tokio::time::timeout;

use super::support::{KEY_COUNT, Peer, build_batch};
use crate::{
    interface::fixture::ECHO_MODULE,
    support::{acquire_cluster_permit, start_cluster, wait_until},
};

pub(super) async fn deploy_and_connect(
    cluster: &ManagedCluster,
) -> anyhow::Result<(Client, AppId, Peer)> {
    let access = cluster.get_access();
    let client = access.connect_client(1, CLIENT_TIMEOUT).await?;
    let app = deploy_module(&client, "echo", ECHO_MODULE.as_bytes(), Default::default()).await?;
    let connection =
        KafkaConnection::connect(access.gateway_urls[0].trim_start_matches("http://")).await?;
    let peer = Peer(connection.authenticate(&access.client_config.token.unwrap().0).await?);
    Ok((client, app, peer))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_above_the_quota_is_neither_partly_saved_nor_passed() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--tuning isolation.max_workloads_per_application=1").await?;
    let (client, app, mut peer) = deploy_and_connect(&cluster).await?;
    let [first, second, refused] = [(0, 0), (1, 0), (1, 1)].map(|(shard, index)| {
        let keys = (0..).map(|number| format!("m{number}"));
        keys.filter(|key| client.locate_shard(app, key) == GroupId(shard)).nth(index).unwrap()
    });
    let get_sequence = peer.create_producer().await;
    let mut produce_batch = async |epoch, index, keys: &[&String]| {
        let mut batch = BatchWriter::new(0, 0);
        for (offset, key) in (0..KEY_COUNT as i64).zip(keys.iter().cycle()) {
            batch.push_record(offset, key.as_bytes(), None, &[]);
        }
        peer.produce_batch("echo", batch.finish_batch(get_sequence(epoch, index))).await
    };

    assert_eq!(produce_batch(0, 0, &[&first, &second]).await, Ok(()));
    for _ in 0..2 {
        assert_eq!(produce_batch(0, 1, &[&first, &refused]).await, Err(RequestTimedOut));
    }
    assert!(produce_batch(0, 2, &[&first]).await.is_err());
    // A producer whose delivery timeout has ended continues in its next epoch.
    assert_eq!(produce_batch(1, 0, &[&first, &second]).await, Ok(()));
    for (key, expected) in [(&first, KEY_COUNT), (&second, KEY_COUNT), (&refused, 0)] {
        let info = client.describe_workload(app, key).await?;
        assert_eq!(info.map_or(0, |info| info.input_tail.0 as usize), expected, "{key}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_is_renumbered_while_a_shard_is_full_is_saved_once() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--log-nodes 5 --replicas 3").await?;
    let (client, app, mut peer) = deploy_and_connect(&cluster).await?;
    let get_sequence = peer.create_producer().await;
    let full_shard = client.locate_shard(app, "probe");
    let full_nodes = client.get_cluster_map().shards[full_shard.0 as usize].replicas[..2].to_vec();
    for (epoch, available_bytes, expected) in
        [(0, Some(0), Err(RequestTimedOut)), (1, None, Ok(()))]
    {
        for node in &full_nodes {
            cluster.set_disk_fault(*node, DiskFault { available_bytes, ..Default::default() })?;
        }
        // One full disk suffices for a refusal only until that node has transferred its leadership.
        for node in &full_nodes {
            wait_until("the node has measured its disk", async || {
                client.fetch_log_node_status(*node).await.is_ok_and(|status| {
                    status
                        .lanes
                        .iter()
                        .all(|lane| (lane.available_disk_bytes == 0) == expected.is_err())
                })
            })
            .await?;
        }
        let probe = AppendRecord { app, key: "probe", idempotency_key: b"", data: b"" };
        wait_until("the shard has measured its disks", async || {
            // A probe that is admitted before the leader knows waits for space, and blocks its session.
            let client = cluster.get_access().connect_client(1, CLIENT_TIMEOUT).await.unwrap();
            timeout(Duration::from_secs(1), client.append(&probe)).await.is_ok_and(|result| {
                matches!(result, Err(AppendError::NotSaved(Error::DiskFull { .. })))
                    == expected.is_err()
            })
        })
        .await?;
        let batch = build_batch("a").finish_batch(get_sequence(epoch, 0));
        wait_until("the batch has the result", async || {
            peer.produce_batch("echo", batch.clone()).await == expected
        })
        .await?;
    }
    for index in 0..KEY_COUNT {
        let info = client.describe_workload(app, &format!("m{index}")).await?;
        assert_eq!(info.map(|info| info.input_tail.0), Some(1), "index={index}");
    }
    Ok(())
}
