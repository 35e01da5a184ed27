//! Sequences, and requests that must save nothing.

use kafka_protocol::{
    ResponseError::*,
    messages::{InitProducerIdRequest, ProduceRequest, TransactionalId},
};
use tailfold_bench::kafka_client::{KafkaConnection, build_produce_request};
use tailfold_kafka::records::BatchWriter;
use tailfold_protocol::limits::MAX_RECORD_BYTES;

use super::support::{
    KEY_COUNT, Peer, assert_input_count, build_batch, build_keyed_batch, parse_code,
};
use crate::{interface::fixture::Fixture, support::wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn enforces_sequences_and_epochs_across_connections() {
    let fixture = Fixture::start().await;
    let mut peers = [Peer::connect(&fixture).await, Peer::connect(&fixture).await];
    let get_sequence = peers[0].create_producer().await;
    for (peer, epoch, index, value, expected, input_count) in [
        // A connection sends a definitive error only once a retry shows the oldest pending batch.
        (0, 0, 1, "b", Err(RequestTimedOut), 0),
        (0, 0, 0, "a", Ok(()), 1),
        (0, 0, 0, "a", Ok(()), 1),
        (1, 0, 0, "a", Ok(()), 1),
        (1, 0, 0, "other", Err(OutOfOrderSequenceNumber), 1),
        (1, 0, 2, "c", Err(RequestTimedOut), 1),
        (1, 0, 1, "b", Ok(()), 2),
        (1, 0, 2, "c", Ok(()), 3),
        (0, 0, 1, "b", Ok(()), 3),
        (0, 0, 2, "c", Ok(()), 3),
        (1, 1, 3, "d", Err(RequestTimedOut), 3),
        (1, 1, 3, "d", Err(OutOfOrderSequenceNumber), 3),
        // The producer renumbers its batches after that error, so their epoch has ended.
        (0, 1, 0, "delayed", Err(OutOfOrderSequenceNumber), 3),
        (1, 2, 0, "d", Ok(()), 4),
        (0, 0, 3, "stale", Err(RequestTimedOut), 4),
        (0, 0, 3, "stale", Err(InvalidProducerEpoch), 4),
        (1, 2, 2, "gap", Err(RequestTimedOut), 4),
        (1, 2, 2, "gap", Err(OutOfOrderSequenceNumber), 4),
    ] {
        let batch = build_batch(value).finish_batch(get_sequence(epoch, index));
        assert_eq!(
            peers[peer].produce_batch("echo", batch).await,
            expected,
            "epoch={epoch}, index={index}"
        );
        assert_input_count(&fixture, input_count).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn saves_a_retried_batch_once_that_exceeds_a_shard_request() {
    let fixture = Fixture::start().await;
    let get_sequence = Peer::connect(&fixture).await.create_producer().await;
    let batch = build_batch(&"x".repeat(400 << 10)).finish_batch(get_sequence(0, 0));
    for _ in 0..2 {
        assert_eq!(
            Peer::connect(&fixture).await.produce_batch("echo", batch.clone()).await,
            Ok(())
        );
    }
    assert_input_count(&fixture, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_request_saves_nothing() {
    let fixture = Fixture::start().await;
    let mut peer =
        Peer::connect_as(&fixture, "legacy --role producer --allow-non-idempotent").await;
    let get_sequence = peer.create_producer().await;
    for sequence in [None, get_sequence(0, 0)] {
        for (key, value_length, expected) in [
            (&b""[..], 1, InvalidRecord),
            (b"..", 1, InvalidRecord),
            (b"\xff", 1, InvalidRecord),
            (&[b'k'; 257], 1, InvalidRecord),
            (b"m1", MAX_RECORD_BYTES + 1, MessageTooLarge),
        ] {
            let mut batch = build_batch("valid");
            batch.push_record(KEY_COUNT as i64, key, Some(&vec![0; value_length]), &[]);
            let response = peer.send_batch("echo", batch.finish_batch(sequence)).await;
            assert_eq!(parse_code(response.error_code), Err(expected));
            let indexes = response.record_errors.iter().map(|error| error.batch_index as usize);
            assert_eq!(Vec::from_iter(indexes), [KEY_COUNT]);
        }
    }
    let batch = build_batch("valid").finish_batch(None);
    for (topic, batch, expected) in [
        ("absent", batch.clone(), UnknownTopicOrPartition),
        ("echo.outputs", batch.clone(), TopicAuthorizationFailed),
        ("echo", batch[..100].to_vec(), CorruptMessage),
        ("echo", batch.repeat(2), InvalidRecord),
        ("echo", BatchWriter::new(0, 0).finish_batch(get_sequence(1, 0)), InvalidRecord),
    ] {
        assert_eq!(peer.produce_batch(topic, batch).await, Err(expected));
    }

    let request = build_produce_request("echo", batch);
    let id = Some(TransactionalId("payments".into()));
    let produced = peer.send_request(request.clone().with_transactional_id(id.clone())).await;
    let allocated =
        peer.send_request(InitProducerIdRequest::default().with_transactional_id(id)).await;
    let codes = [produced.responses[0].partition_responses[0].error_code, allocated.error_code];
    assert_eq!(codes.map(parse_code), [Err(TransactionalIdAuthorizationFailed); 2]);

    // The frame's length, the API key, the version, the topic count and the partition count.
    for index in [0, 4, 6, 22, 32] {
        let mut frame = KafkaConnection::encode_request(&request).unwrap();
        frame[index] = 0x7f;
        let Peer(mut connection) = Peer::connect(&fixture).await;
        connection.send_bytes(&frame).await.unwrap();
        assert!(connection.receive_response::<ProduceRequest>().await.is_err(), "index={index}");
    }
    assert_input_count(&fixture, 0).await;

    peer.0.send_request(&request.clone().with_acks(0)).await.unwrap();
    peer.send_request(request).await;
    assert_input_count(&fixture, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invalid_record_fails_only_after_the_earlier_batches_are_acknowledged() {
    let fixture = Fixture::start().await;
    let mut peers = [Peer::connect(&fixture).await, Peer::connect(&fixture).await];
    let get_sequence = peers[0].create_producer().await;
    let mut invalid = build_batch("b");
    invalid.push_record(KEY_COUNT as i64, b"", None, &[]);
    let invalid = invalid.finish_batch(get_sequence(0, 1));
    let valid = build_batch("a").finish_batch(get_sequence(0, 0));
    assert_eq!(peers[0].produce_batch("echo", valid).await, Ok(()));
    for (peer, expected) in [(0, InvalidRecord), (1, RequestTimedOut), (1, InvalidRecord)] {
        assert_eq!(peers[peer].produce_batch("echo", invalid.clone()).await, Err(expected));
    }
    assert_input_count(&fixture, 1).await;
}

async fn has_warning(fixture: &Fixture, text: &str) -> bool {
    fixture.get("/v1/status").await.parse_json()["warnings"].to_string().contains(text)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_producer_without_idempotence_needs_the_right() {
    let fixture = Fixture::start().await;
    let batch = build_batch("a").finish_batch(None);
    let mut peer = Peer::connect_as(&fixture, "legacy --role producer").await;
    for peer in [&mut Peer::connect(&fixture).await, &mut peer] {
        let response = peer.send_batch("echo", batch.clone()).await;
        assert_eq!(parse_code(response.error_code), Err(PolicyViolation));
        assert!(response.error_message.unwrap().contains("enable.idempotence"));
    }
    assert_input_count(&fixture, 0).await;

    for (is_allowed, expected) in [(true, Ok(())), (false, Err(PolicyViolation))] {
        let command = format!("token update legacy --allow-non-idempotent={is_allowed}");
        fixture.run_command(&command, "").await.get_text();
        let has_result = async || peer.produce_batch("echo", batch.clone()).await == expected;
        wait_until("the open connection has the right", has_result).await.unwrap();
        let is_reported =
            async || has_warning(&fixture, "appended with the token legacy").await == is_allowed;
        wait_until("the status follows the right", is_reported).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idempotency_key_is_saved_once_and_its_conflict_is_reported() {
    let fixture = Fixture::start().await;
    let mut peer =
        Peer::connect_as(&fixture, "legacy --role producer --allow-non-idempotent").await;
    for (value, header, is_idempotent, expected, input_count) in [
        ("a", "p1", true, Ok(()), 1),
        ("a", "p1", true, Ok(()), 1),
        ("a", "\"p1\"", false, Ok(()), 1),
        ("conflict", "p1", true, Err(InvalidRecord), 1),
        ("conflict", "p1", false, Err(InvalidRecord), 1),
        ("a", "", true, Err(InvalidRecord), 1),
        ("a", &"p".repeat(1000), true, Err(InvalidRecord), 1),
        ("a", "p2", true, Ok(()), 2),
    ] {
        let sequence = peer.create_producer().await(0, 0).filter(|_| is_idempotent);
        let batch = build_keyed_batch(value, Some(header)).finish_batch(sequence);
        assert_eq!(peer.produce_batch("echo", batch).await, expected, "header={header}");
        assert_input_count(&fixture, input_count).await;
    }
    let text = "Kafka records of echo were not saved in 2 attempts";
    let is_reported = async || has_warning(&fixture, text).await;
    wait_until("the status has the conflicts", is_reported).await.unwrap();
}
