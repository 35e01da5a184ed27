//! Producers that reuse a sequence or an idempotency key, or resend records under new sequences.

use kafka_protocol::{
    ResponseError::{self, *},
    messages::{
        MetadataRequest, ProduceRequest, TopicName, metadata_request::MetadataRequestTopic,
    },
};
use tailfold_bench::{
    cluster::ManagedCluster,
    kafka_client::{KafkaConnection, build_produce_request},
    load::options::BenchOptions,
};
use tailfold_kafka::records::{BatchWriter, IDEMPOTENCY_KEY_HEADER};

use super::partial_batches::deploy_and_connect;
use super::support::{
    KEY_COUNT, Peer, assert_input_count, build_batch, build_keyed_batch, parse_code,
};
use crate::{
    interface::fixture::Fixture,
    support::{BINARY, acquire_cluster_permit},
};

const TIMESTAMP_MS: i64 = 1_700_000_000_000;

/// Has `value` for each of the keys `m{index}`.
fn build_timestamped_batch(
    indexes: impl IntoIterator<Item = usize>,
    (value, timestamp_ms): (&str, i64),
    idempotency_key: Option<&str>,
) -> BatchWriter {
    let header = idempotency_key.map(|key| (IDEMPOTENCY_KEY_HEADER, key.as_bytes()));
    let mut batch = BatchWriter::new(0, 0);
    batch.set_timestamp(timestamp_ms);
    for (offset, index) in (0..).zip(indexes) {
        let key = format!("m{index}");
        batch.push_record(offset, key.as_bytes(), Some(value.as_bytes()), header.as_slice());
    }
    batch
}

/// Retries once, because a new connection withholds its first definitive error.
async fn deliver_batch(peer: &mut Peer, batch: Vec<u8>) -> Result<(), ResponseError> {
    match peer.produce_batch("echo", batch.clone()).await {
        Err(RequestTimedOut) => peer.produce_batch("echo", batch).await,
        result => result,
    }
}

async fn send_batches(peer: &mut Peer, batches: &[Vec<u8>]) {
    for batch in batches {
        peer.0.send_request(&build_produce_request("echo", batch.clone())).await.unwrap();
    }
}

async fn receive_results(peer: &mut Peer, batch_count: usize) -> Vec<Result<(), ResponseError>> {
    let mut results = Vec::new();
    for _ in 0..batch_count {
        let response = peer.0.receive_response::<ProduceRequest>().await.unwrap();
        results.push(parse_code(response.responses[0].partition_responses[0].error_code));
    }
    results
}

async fn count_inputs(fixture: &Fixture, index: usize) -> usize {
    fixture.get(&format!("/v1/apps/echo/workloads/m{index}/inputs")).await.parse_lines().len()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_equal_batch_is_acknowledged_under_an_earlier_sequence() {
    const BATCH_COUNT: usize = 12;
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let get_sequence = peer.create_producer().await;
    let encode_batch = |value: &str, index| build_batch(value).finish_batch(get_sequence(0, index));
    for index in 0..BATCH_COUNT {
        assert_eq!(peer.produce_batch("echo", encode_batch("saved", index)).await, Ok(()));
    }
    for index in 0..BATCH_COUNT {
        let result = deliver_batch(peer, encode_batch("other", index)).await;
        assert_eq!(result, Err(OutOfOrderSequenceNumber), "index={index}");
    }
    // The second batch of a retry is compared too.
    for (value, index, expected) in
        [("saved", 7, Ok(())), ("other", 8, Err(OutOfOrderSequenceNumber)), ("saved", 8, Ok(()))]
    {
        assert_eq!(deliver_batch(peer, encode_batch(value, index)).await, expected);
    }
    assert_input_count(&fixture, BATCH_COUNT).await;
}

/// The Java client sends this if its leader changes while the previous one does not respond.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_is_acknowledged_after_many_batches_on_other_connections() {
    let fixture = Fixture::start().await;
    let get_sequence = Peer::connect(&fixture).await.create_producer().await;
    let encode_batch = |value: &str, index| build_batch(value).finish_batch(get_sequence(0, index));
    for indexes in [0..5, 5..40, 40..52, 0..5, 35..40] {
        let peer = &mut Peer::connect(&fixture).await;
        for index in indexes {
            let result = deliver_batch(peer, encode_batch("saved", index)).await;
            assert_eq!(result, Ok(()), "index={index}");
        }
    }
    let peer = &mut Peer::connect(&fixture).await;
    assert_eq!(deliver_batch(peer, encode_batch("other", 0)).await, Err(OutOfOrderSequenceNumber));
    assert_input_count(&fixture, 52).await;
}

/// The Java client sends new batches to each new leader while its first five are unanswered. After
/// a retriable error, it sends no batch before it has retried those.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_is_acknowledged_after_many_leader_changes() {
    const BATCH_COUNT: usize = 60;
    let fixture = Fixture::start().await;
    let get_sequence = Peer::connect(&fixture).await.create_producer().await;
    let encode_batch = |index| build_batch("saved").finish_batch(get_sequence(0, index));
    let mut unanswered = 0..5;
    for first_index in (0..BATCH_COUNT).step_by(5) {
        let peer = &mut Peer::connect(&fixture).await;
        for index in first_index..first_index + 5 {
            let mut result = peer.produce_batch("echo", encode_batch(index)).await;
            if result == Err(RequestTimedOut) {
                for index in unanswered.by_ref() {
                    assert_eq!(peer.produce_batch("echo", encode_batch(index)).await, Ok(()));
                }
                result = deliver_batch(peer, encode_batch(index)).await;
            }
            assert_eq!(result, Ok(()), "index={index}");
        }
    }
    let peer = &mut Peer::connect(&fixture).await;
    for index in unanswered {
        assert_eq!(deliver_batch(peer, encode_batch(index)).await, Ok(()), "the retry is refused");
    }
    assert_input_count(&fixture, BATCH_COUNT).await;
}

/// aiokafka continues with the next sequence after `INVALID_RECORD`, instead of raising its epoch.
#[tokio::test(flavor = "multi_thread")]
async fn a_producer_that_keeps_its_epoch_continues_after_a_key_conflict() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let get_sequence = peer.create_producer().await;
    let encode_batch = |value, key, index| {
        build_timestamped_batch(0..KEY_COUNT, (value, TIMESTAMP_MS), Some(key))
            .finish_batch(get_sequence(0, index))
    };
    assert_eq!(deliver_batch(peer, encode_batch("a", "p0", 0)).await, Ok(()));
    assert_eq!(deliver_batch(peer, encode_batch("b", "p0", 1)).await, Err(InvalidRecord));
    assert_eq!(deliver_batch(peer, encode_batch("b", "", 2)).await, Err(InvalidRecord));
    // Other clients can have this batch in flight, and then renumber it.
    assert_eq!(peer.produce_batch("echo", encode_batch("c", "p1", 3)).await, Err(RequestTimedOut));
    assert_input_count(&fixture, 1).await;
    let result = deliver_batch(peer, encode_batch("c", "p1", 3)).await;
    assert_eq!(result, Ok(()), "the batch after the conflict is refused");

    let peer = &mut Peer::connect(&fixture).await;
    assert_eq!(deliver_batch(peer, encode_batch("d", "p2", 4)).await, Ok(()));
    assert!(deliver_batch(peer, encode_batch("e", "p3", 1)).await.is_err());
    assert_input_count(&fixture, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_producer_that_keeps_its_epoch_continues_on_another_connection() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let get_sequence = peer.create_producer().await;
    let invalid = build_keyed_batch("a", Some("")).finish_batch(get_sequence(0, 0));
    assert_eq!(deliver_batch(peer, invalid).await, Err(InvalidRecord));
    let valid = build_batch("b").finish_batch(get_sequence(0, 1));
    let result = deliver_batch(&mut Peer::connect(&fixture).await, valid).await;
    assert_eq!(result, Ok(()), "the batch after the invalid one is refused");
    let after_gap = build_batch("c").finish_batch(get_sequence(0, 3));
    assert!(deliver_batch(&mut Peer::connect(&fixture).await, after_gap).await.is_err());
    assert_input_count(&fixture, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_batch_is_not_saved_after_its_sequence_was_reused() {
    let fixture = Fixture::start().await;
    let mut peers = [Peer::connect(&fixture).await, Peer::connect(&fixture).await];
    let get_sequence = peers[0].create_producer().await;
    let encode_batch = |key_index, index| {
        build_timestamped_batch([key_index; KEY_COUNT], ("a", TIMESTAMP_MS), None)
            .finish_batch(get_sequence(0, index))
    };
    // Most of these keys are in another shard than `m0`.
    for key_index in 1..5 {
        let index = 2 * (key_index - 1);
        assert_eq!(deliver_batch(&mut peers[0], encode_batch(0, index)).await, Ok(()));
        assert_eq!(deliver_batch(&mut peers[1], encode_batch(0, index + 1)).await, Ok(()));
        let delayed = encode_batch(key_index, index + 1);
        assert_eq!(deliver_batch(&mut peers[0], delayed).await, Err(OutOfOrderSequenceNumber));
        assert_eq!(count_inputs(&fixture, key_index).await, 0);
        peers[0] = Peer::connect(&fixture).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_epoch_that_repeats_an_unacknowledged_record_fails() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let get_sequence = peer.create_producer().await;
    let encode_batch = |indexes, timestamp_ms, epoch| {
        build_timestamped_batch(indexes, ("a", timestamp_ms), None)
            .finish_batch(get_sequence(epoch, 0))
    };
    assert_eq!(deliver_batch(peer, encode_batch(0..KEY_COUNT, TIMESTAMP_MS, 0)).await, Ok(()));

    // The producer has lost that acknowledgement, and its oldest records time out.
    let peer = &mut Peer::connect(&fixture).await;
    for (epoch, first_index, expected) in
        [(1, KEY_COUNT - 1, OutOfOrderSequenceNumber), (2, 0, ProducerFenced)]
    {
        let batch = encode_batch(first_index..KEY_COUNT, TIMESTAMP_MS, epoch);
        assert_eq!(deliver_batch(peer, batch).await, Err(expected));
    }
    assert_input_count(&fixture, 1).await;

    // Neither another timestamp nor an acknowledged record is a repetition.
    for epoch in [3, 4] {
        let batch = encode_batch(0..KEY_COUNT, TIMESTAMP_MS + 1, epoch);
        assert_eq!(peer.produce_batch("echo", batch).await, Ok(()));
    }
    assert_input_count(&fixture, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renumbered_record_with_an_idempotency_key_is_acknowledged() {
    let fixture = Fixture::start().await;
    let get_sequence = Peer::connect(&fixture).await.create_producer().await;
    for epoch in 0..2 {
        let batch = build_timestamped_batch(0..KEY_COUNT, ("a", TIMESTAMP_MS), Some("p1"));
        let peer = &mut Peer::connect(&fixture).await;
        assert_eq!(deliver_batch(peer, batch.finish_batch(get_sequence(epoch, 0))).await, Ok(()));
    }
    assert_input_count(&fixture, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_conflict_within_a_batch_or_a_pipeline_is_never_acknowledged() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let mut batch = build_timestamped_batch(0..KEY_COUNT, ("a", TIMESTAMP_MS), Some("p0"));
    batch.push_record(KEY_COUNT as i64, b"m0", Some(b"b"), &[(IDEMPOTENCY_KEY_HEADER, b"p0")]);
    let batch = batch.finish_batch(peer.create_producer().await(0, 0));
    assert_eq!(deliver_batch(peer, batch).await, Err(InvalidRecord));
    assert_input_count(&fixture, 0).await;

    // The producer renumbers the third batch after the error, so it must not be saved.
    for round in 1..=10 {
        let (get_sequence, key) = (peer.create_producer().await, format!("p{round}"));
        let batches = [(0, "a", Some(&*key)), (1, "b", Some(&*key)), (2, "c", None)];
        let batches = batches.map(|(index, value, key)| {
            build_timestamped_batch(0..KEY_COUNT, (value, TIMESTAMP_MS), key)
                .finish_batch(get_sequence(0, index))
        });
        send_batches(peer, &batches).await;
        let results = receive_results(peer, batches.len()).await;
        assert_eq!(results, [Ok(()), Err(InvalidRecord), Err(RequestTimedOut)]);
        for (batch, expected) in batches.into_iter().zip(results).take(2) {
            assert_eq!(deliver_batch(peer, batch).await, expected);
        }
    }
    assert_input_count(&fixture, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_repeats_a_partition_saves_no_batch_after_a_key_conflict() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let get_sequence = peer.create_producer().await;
    let batches = [(0, "a", Some("p0")), (1, "b", Some("p0")), (2, "c", None)];
    let topics = batches.into_iter().flat_map(|(index, value, key)| {
        let batch = build_keyed_batch(value, key).finish_batch(get_sequence(0, index));
        build_produce_request("echo", batch).topic_data
    });
    let request = build_produce_request("echo", Vec::new()).with_topic_data(topics.collect());
    let responses = peer.send_request(request).await.responses;
    let results = responses.iter().map(|topic| parse_code(topic.partition_responses[0].error_code));
    assert_eq!(Vec::from_iter(results), [Ok(()), Err(InvalidRecord), Err(RequestTimedOut)]);
    assert_input_count(&fixture, 1).await;
}

/// A known issue: a shard stores one refusal of a stream. With one shard, the second refusal always
/// replaces the first. aiokafka sends this if the second one's response is lost.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the valid batch is refused")]
async fn a_producer_that_keeps_its_epoch_continues_after_a_retry_of_its_second_refused_batch() {
    let _permit = acquire_cluster_permit().await;
    let options = BenchOptions::parse_text("--shards 1 --lanes 1").unwrap().cluster;
    let cluster =
        ManagedCluster::start(BINARY.as_ref(), &options, Default::default()).await.unwrap();
    let (_, _, mut peer) = deploy_and_connect(&cluster).await.unwrap();
    let get_sequence = peer.create_producer().await;
    let encode_batch =
        |value, key, index| build_keyed_batch(value, key).finish_batch(get_sequence(0, index));
    assert_eq!(deliver_batch(&mut peer, encode_batch("a", Some("p0"), 0)).await, Ok(()));
    for index in [1, 2] {
        let result = deliver_batch(&mut peer, encode_batch("b", Some("p0"), index)).await;
        assert_eq!(result, Err(InvalidRecord), "index={index}");
    }
    let access = cluster.get_access();
    let address = access.gateway_urls[0].trim_start_matches("http://");
    let connection = KafkaConnection::connect(address).await.unwrap();
    let mut peer =
        Peer(connection.authenticate(&access.client_config.token.unwrap().0).await.unwrap());
    assert!(deliver_batch(&mut peer, encode_batch("b", Some("p0"), 2)).await.is_err());
    let result = deliver_batch(&mut peer, encode_batch("c", None, 3)).await;
    assert_ne!(result, Err(OutOfOrderSequenceNumber), "the valid batch is refused");
    assert_eq!(result, Ok(()));
}

/// The assertions hold whether the gateway's lookup or the shard finds the conflict.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_conflict_between_producers_is_retriable_before_a_retry_of_the_oldest_batch() {
    let fixture = Fixture::start().await;
    let first_peer = &mut Peer::connect(&fixture).await;
    for round in 1..=10 {
        let (key, mut producers) = (format!("p{round}"), Vec::new());
        for value in ["a", "b"] {
            let get_sequence = first_peer.create_producer().await;
            let batches = [(0, None), (1, None), (2, Some(&*key)), (3, None)];
            let batches = batches.map(|(index, key)| {
                build_timestamped_batch([index; KEY_COUNT], (value, TIMESTAMP_MS), key)
                    .finish_batch(get_sequence(0, index))
            });
            // `peer` cannot know whether the producer has received the result of batch 0.
            let mut peer = Peer::connect(&fixture).await;
            assert_eq!(deliver_batch(first_peer, batches[0].clone()).await, Ok(()));
            assert_eq!(peer.produce_batch("echo", batches[1].clone()).await, Ok(()));
            producers.push((peer, batches));
        }
        for (peer, batches) in &mut producers {
            send_batches(peer, &batches[2..]).await;
        }
        for (peer, batches) in &mut producers {
            let results = receive_results(peer, 2).await;
            if results != [Ok(()); 2] {
                assert_eq!(results, [Err(RequestTimedOut); 2]);
                send_batches(peer, batches).await;
                let results = receive_results(peer, batches.len()).await;
                assert!(
                    matches!(
                        results[..],
                        [
                            Ok(()),
                            Ok(()),
                            Err(InvalidRecord | UnknownServerError),
                            Err(RequestTimedOut)
                        ]
                    ),
                    "results={results:?}"
                );
            }
        }
        assert_eq!(count_inputs(&fixture, 2).await, round);
        assert_eq!(count_inputs(&fixture, 3).await, round * KEY_COUNT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledgement_does_not_exempt_the_batches_of_an_earlier_connection() {
    let fixture = Fixture::start().await;
    let get_sequence = Peer::connect(&fixture).await.create_producer().await;
    let encode_batch = |value, epoch, index| {
        build_timestamped_batch(0..KEY_COUNT, (value, TIMESTAMP_MS), None)
            .finish_batch(get_sequence(epoch, index))
    };
    let peer = &mut Peer::connect(&fixture).await;
    assert_eq!(deliver_batch(peer, encode_batch("a", 0, 0)).await, Ok(()));
    let peer = &mut Peer::connect(&fixture).await;
    assert_eq!(peer.produce_batch("echo", encode_batch("b", 0, 1)).await, Ok(()));
    assert_eq!(deliver_batch(peer, encode_batch("a", 1, 0)).await, Err(OutOfOrderSequenceNumber));
    assert_input_count(&fixture, 2).await;
    // This connection has acknowledged `b`, so an equal record is a new one.
    assert_eq!(deliver_batch(peer, encode_batch("b", 2, 0)).await, Ok(()));
    assert_input_count(&fixture, 3).await;
}

/// If a call of kafkajs fails while a later one is in flight to another broker id, it retries under
/// the later call's sequence, which looks like a new record.
#[tokio::test(flavor = "multi_thread")]
async fn only_a_kafkajs_producer_sees_the_same_leader_id_at_every_gateway() {
    let fixture = Fixture::start_with(|options| options.gateway_count = 2).await;
    for node in fixture.cluster.list_nodes(tailfold_protocol::Role::Gateway) {
        let address = fixture.cluster.get_config(node).unwrap().listen_address.clone();
        let connection = KafkaConnection::connect(&address).await.unwrap();
        let mut connection = connection.authenticate(&fixture.token).await.unwrap();
        let own_id = node.index as i32;
        for (version, topic, allows_creation, expected_id) in [
            (6, "echo", true, 0),
            (6, "echo", false, own_id),
            (6, "echo.outputs", true, own_id),
            (7, "echo", true, own_id),
        ] {
            let topic = MetadataRequestTopic::default().with_name(Some(TopicName(topic.into())));
            let request = MetadataRequest::default()
                .with_topics(Some(vec![topic]))
                .with_allow_auto_topic_creation(allows_creation);
            let response = connection.exchange_request_in(version, &request).await.unwrap();
            assert_eq!(response.topics[0].partitions[0].leader_id.0, expected_id);
            for id in [expected_id, own_id] {
                let broker = response.brokers.iter().find(|broker| broker.node_id.0 == id);
                assert!(address.ends_with(&format!(":{}", broker.unwrap().port)), "{response:?}");
            }
        }
        let request = ProduceRequest::default().with_acks(-1);
        assert!(connection.exchange_request(&request).await.is_err(), "it has no records");
    }
}

/// A started batch is exempt from the workload quota, so an extended one must not count as started.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_that_adds_records_after_a_full_segment_is_refused() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let (sequence, value) = (peer.create_producer().await(0, 0), "x".repeat(512 << 10));
    let build_segment = || build_timestamped_batch([0], (&value, TIMESTAMP_MS), None);
    assert_eq!(deliver_batch(peer, build_segment().finish_batch(sequence)).await, Ok(()));
    let mut extended = build_segment();
    extended.push_record(1, b"m1", None, &[]);
    let result = deliver_batch(peer, extended.finish_batch(sequence)).await;
    assert_eq!((result, count_inputs(&fixture, 1).await), (Err(OutOfOrderSequenceNumber), 0));
}
