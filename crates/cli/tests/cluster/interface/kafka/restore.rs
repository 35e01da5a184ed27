//! Kafka clients that continue on a restored cluster.

use super::{
    consumers::{LATEST, fetch_records, find_offset},
    support::{Peer, assert_input_count, build_keyed_batch},
};
use crate::{
    interface::{backup::wait_for_backup, fixture::Fixture},
    support::create_directory_archive,
};

async fn find_next_offset(peer: &mut Peer, offset: i64) -> i64 {
    let mut records = Vec::new();
    let has_records = async || {
        records = fetch_records(peer, "echo.outputs", (0, offset)).await.unwrap();
        !records.is_empty()
    };
    crate::support::wait_until("a fetch returns records", has_records).await.unwrap();
    records[0].offset
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_producers_and_reuses_no_id_or_offset() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Some(create_directory_archive(directory.path()));
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    let peer = &mut Peer::connect(&fixture).await;
    let kept_batch =
        build_keyed_batch("kept", Some("p1")).finish_batch(peer.create_producer().await(0, 0));
    peer.produce_batch("echo", kept_batch.clone()).await.unwrap();
    fixture.wait_until_processed().await;
    let kept_end = find_offset(peer, "echo.outputs", 0, LATEST).await;
    let time = wait_for_backup(&fixture).await;
    let lost_producer = peer.create_producer().await(0, 0);
    peer.produce_batch("echo", build_keyed_batch("lost", Some("p2")).finish_batch(lost_producer))
        .await
        .unwrap();
    fixture.wait_until_processed().await;
    let lost_end = find_offset(peer, "echo.outputs", 0, LATEST).await;

    fixture.restore_cluster(Some(time), None).await;
    let peer = &mut Peer::connect(&fixture).await;
    assert_eq!(fetch_records(peer, "echo.outputs", (0, lost_end)).await.err(), None);
    peer.produce_batch("echo", kept_batch).await.unwrap();
    let get_sequence = peer.create_producer().await;
    assert_ne!(get_sequence(0, 0).unwrap().producer_id, lost_producer.unwrap().producer_id);
    // The new producer resends from before the restored time.
    for (index, (value, key)) in [("kept", "p1"), ("lost", "p2")].into_iter().enumerate() {
        let batch = build_keyed_batch(value, Some(key)).finish_batch(get_sequence(0, index));
        peer.produce_batch("echo", batch).await.unwrap();
    }
    assert_input_count(&fixture, 2).await;
    let first_new_offset = find_next_offset(peer, kept_end).await;
    assert!(first_new_offset > lost_end);
    assert_eq!(find_next_offset(peer, lost_end).await, first_new_offset);
}
