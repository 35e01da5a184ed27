//! A cluster that is destroyed while producers append, and whose producers then resend everything.

use std::time::Duration;

use tailfold_client::{Client, Receipt};
use tailfold_protocol::{AppId, NodeId, Role, archive::ArchiveConfig, records::AppendRecord};

use super::{backup::wait_for_backup, fixture::Fixture};
use crate::support::{create_directory_archive, create_s3_archive};

const WORKLOAD_COUNT: usize = 200;
const ROUNDS_PER_PHASE: usize = 60;

async fn connect_client(fixture: &Fixture) -> (Client, AppId) {
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    (client, app)
}

/// Appends one record to each workload.
async fn append_round((client, app): &(Client, AppId), round: usize) -> Vec<Receipt> {
    let (mut batch, id) = (client.create_batch(), round.to_string());
    let data = id.repeat(100).into_bytes();
    for key in (0..WORKLOAD_COUNT).map(|index| format!("m{index}")) {
        let record =
            AppendRecord { app: *app, key: &key, idempotency_key: id.as_bytes(), data: &data };
        batch.push(&record).unwrap();
    }
    client.append_batch(batch).await.into_iter().map(Result::unwrap).collect()
}

async fn check_restore_under_load(archive: ArchiveConfig) {
    let mut fixture =
        Fixture::start_with(|options| options.settings.archive = Some(archive.clone())).await;
    let (producer, mut rounds) = (connect_client(&fixture).await, Vec::new());
    let mut min_time = wait_for_backup(&fixture).await;
    for node in [0, 1, 2].map(|index| NodeId::new(Role::Log, index)) {
        let append_rounds = async {
            for _ in 0..ROUNDS_PER_PHASE {
                rounds.push(append_round(&producer, rounds.len()).await);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        (min_time, ()) = tokio::join!(wait_for_backup(&fixture), append_rounds);
        fixture.cluster.start_node(node, &[]).unwrap();
    }

    fixture.restore_cluster(None, Some(archive)).await;
    let config = fixture.cluster.get_config(NodeId::new(Role::Log, 0)).unwrap();
    let time = config.restore.as_ref().unwrap().time;
    assert!(time >= min_time, "time={time}, min_time={min_time}");
    let producer = connect_client(&fixture).await;
    for (round, originals) in rounds.into_iter().enumerate() {
        for (original, resent) in originals.into_iter().zip(append_round(&producer, round).await) {
            let is_kept = original.timestamp <= time;
            let actual =
                (resent.offset, resent.is_duplicate, resent.timestamp == original.timestamp);
            assert_eq!(actual, (original.offset, is_kept, is_kept), "round={round}");
        }
    }
    fixture.wait_until_processed().await;
    fixture.run_command("verify echo", "").await.get_text();
    fixture.run_command("backup verify", "").await.get_text();
}

#[tokio::test(flavor = "multi_thread")]
async fn resent_records_are_saved_once_after_a_restore() {
    let directory = tempfile::tempdir().unwrap();
    check_restore_under_load(create_directory_archive(directory.path())).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs an S3 server; run it through scripts/with-minio"]
async fn resent_records_are_saved_once_after_a_restore_from_s3() {
    check_restore_under_load(create_s3_archive("load")).await;
}
