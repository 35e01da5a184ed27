//! Producers while each commit is slow.

use std::time::Duration;

use kafka_protocol::messages::ProduceRequest;
use tailfold_bench::{cluster::DiskFault, kafka_client::build_produce_request};
use tailfold_kafka::records::BatchWriter;
use tailfold_protocol::Role;

use super::partial_batches::deploy_and_connect;
use crate::support::{acquire_cluster_permit, start_cluster};

/// A known issue: a connection resumes one stream after another, each with a commit. Each producer
/// stands for one topic, since both have a stream of their own.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the request outlasts request.timeout.ms")]
async fn a_first_request_with_many_streams_is_answered_in_time() {
    const STREAM_COUNT: usize = 64;
    const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("").await.unwrap();
    let (_client, _, mut peer) = deploy_and_connect(&cluster).await.unwrap();
    let mut topics = Vec::new();
    for _ in 0..STREAM_COUNT {
        let mut batch = BatchWriter::new(0, 0);
        batch.push_record(0, b"m1", None, &[]);
        let batch = batch.finish_batch(peer.create_producer().await(0, 0));
        topics.extend(build_produce_request("echo", batch).topic_data);
    }
    for node in cluster.list_nodes(Role::Log) {
        let fault = DiskFault { write_delay_ms: 200, ..Default::default() };
        cluster.set_disk_fault(node, fault).unwrap();
    }
    let request = build_produce_request("echo", Vec::new()).with_topic_data(topics);
    peer.0.send_request(&request).await.unwrap();
    let response = peer.0.receive_response::<ProduceRequest>();
    let result = tokio::time::timeout(REQUEST_TIMEOUT, response).await;
    result.expect("the request outlasts request.timeout.ms").unwrap();
}
