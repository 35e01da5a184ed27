//! The continuous backup, and clusters that are restored from it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use serde_json::Value;
use tailfold_protocol::{NodeId, Role, Timestamp, archive::ArchiveConfig, text::parse_time};
use tailfold_transport::CLOCK_OFFSET_VARIABLE;
use tempfile::{TempDir, tempdir};

use super::{
    fixture::{ECHO_MODULE, Fixture, Reply, WORKLOAD},
    rewinds::{OUTPUTS, read_outputs},
};
use crate::support::{create_directory_archive, create_s3_archive, wait_until};

async fn start_fixture() -> (Fixture, TempDir) {
    let directory = tempdir().unwrap();
    let archive = Some(create_directory_archive(directory.path()));
    (Fixture::start_with(|options| options.settings.archive = archive).await, directory)
}

/// Appends `text` with itself as the idempotency key, and waits for its output.
async fn append_keyed(fixture: &Fixture, text: &str) -> Value {
    let request = fixture.build_request(&format!("POST {WORKLOAD}/inputs?wait=30s"));
    Reply::fetch(request.header("Idempotency-Key", text).body(text.to_owned())).await.parse_json()
}

pub async fn wait_for_backup(fixture: &Fixture) -> Timestamp {
    let report = fixture.run_command("backup wait --json", "").await.parse_json();
    parse_time(report["latest_time"].as_str().unwrap(), None).unwrap()
}

/// Omits the temporary files of uploads in progress.
fn read_objects(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths =
        walkdir::WalkDir::new(directory).into_iter().flatten().map(|entry| entry.into_path());
    let paths = paths.filter(|path| !path.to_string_lossy().contains('#'));
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

fn find_objects(directory: &Path, name_part: &str) -> Vec<PathBuf> {
    let paths = read_objects(directory).into_keys();
    paths.filter(|path| path.to_string_lossy().contains(name_part)).collect()
}

async fn run_init(fixture: &Fixture, archive: &Path, arguments: &str) -> Reply {
    let url = create_directory_archive(archive).url;
    fixture.run_command(&format!("init --log 127.0.0.1 --restore-from {url} {arguments}"), "").await
}

async fn wait_until_archived(fixture: &Fixture) {
    let data_directory = fixture.cluster.describe_cluster().nodes[0].data_dir.clone();
    let is_archived = async || !crate::retention::list_files(&data_directory, "stub").is_empty();
    wait_until("the first input is archived", is_archived).await.unwrap();
}

async fn wait_until_independent(fixture: &Fixture) {
    wait_for_backup(fixture).await;
    let is_independent = async || {
        let status = fixture.run_command("status --json", "").await.parse_json();
        let is_copied =
            status["remote_file_count"] == 0 && status["backup"]["inherited_bytes"] == 0;
        assert_eq!(status["needs_restore_source"], !is_copied, "{status}");
        is_copied
    };
    wait_until("everything is copied from the source", is_independent).await.unwrap();
}

async fn check_restore_of_everything(source: ArchiveConfig, destination: ArchiveConfig) {
    let source =
        ArchiveConfig { after_seconds: Some(1), restore_window_seconds: Some(8), ..source };
    let mut fixture = Fixture::start_with(|options| options.settings.archive = Some(source)).await;
    let receipt = append_keyed(&fixture, "a").await;
    wait_until_archived(&fixture).await;

    fixture.send("PUT /v1/apps/echo?on_trap=pause", ECHO_MODULE).await.parse_json();
    append_keyed(&fixture, "b").await;
    fixture.run_command("pause echo m2", "").await.get_text();
    fixture.send("POST /v1/apps/echo/workloads/m2/inputs", "p").await.parse_json();
    let describe_history = async |fixture: &Fixture| {
        let mut texts =
            vec![fixture.run_command("deployments echo --json", "").await.get_text().to_owned()];
        let at_receipt = format!("state?time={}", receipt["timestamp"].as_str().unwrap());
        for path in ["inputs", "outputs", "state", "state?offset=0", &at_receipt] {
            texts.push(fixture.get(&format!("{WORKLOAD}/{path}")).await.get_text().to_owned());
        }
        texts
    };
    let (expected, (_, cursor)) =
        (describe_history(&fixture).await, read_outputs(&fixture, "").await);
    wait_for_backup(&fixture).await;

    let old_token = fixture.restore_cluster(None, Some(destination)).await.get_token().0;
    assert_eq!(describe_history(&fixture).await, expected);
    let repeated = append_keyed(&fixture, "a").await;
    assert_eq!(
        [&repeated["offset"], &repeated["timestamp"]],
        [&receipt["offset"], &receipt["timestamp"]]
    );
    assert_eq!(append_keyed(&fixture, "c").await["offset"], 2);
    assert_eq!(read_outputs(&fixture, &cursor).await.0, "c");
    fixture.run_command("resume echo m2", "").await.get_text();
    fixture.wait_until_processed().await;
    assert!(fixture.get("/v1/admin-log").await.text.contains("restored the cluster"));
    let new_token = std::mem::replace(&mut fixture.token, old_token);
    assert_eq!(fixture.get("/v1/apps").await.status, 401);
    fixture.token = new_token;
    wait_until_independent(&fixture).await;
    fixture.run_command("backup verify", "").await.get_text();

    fixture.restore_cluster(None, None).await;
    let config = fixture.cluster.get_config(fixture.cluster.list_nodes(Role::Log)[0]).unwrap();
    assert_eq!(config.restore.as_ref().unwrap().sources.len(), 1);
    assert_eq!(read_outputs(&fixture, "").await.0.replace('p', ""), "abc");
    fixture.run_command("verify echo", "").await.get_text();
    fixture.run_command("backup wait", "").await.assert_command_failure("no archive");
}

#[tokio::test]
async fn a_restore_keeps_histories_keys_deployments_and_pauses() {
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let [source, destination] =
        directories.each_ref().map(|directory| create_directory_archive(directory.path()));
    check_restore_of_everything(source, destination).await;
}

#[tokio::test]
#[ignore = "needs an S3 server; run it through scripts/with-minio"]
async fn restores_from_s3_to_the_same_url() {
    let archive = create_s3_archive("same-url");
    check_restore_of_everything(archive.clone(), archive).await;
}

#[tokio::test]
#[ignore = "needs an S3 server; run it through scripts/with-minio"]
async fn restores_from_s3_with_object_lock_and_a_kms_key() {
    let [url, key_id] = ["TAILFOLD_TEST_S3_LOCKED_URL", "TAILFOLD_TEST_KMS_KEY_ID"]
        .map(|name| std::env::var(name).expect(name));
    let archive = ArchiveConfig { url, kms_key_id: Some(key_id), ..create_s3_archive("") };
    check_restore_of_everything(archive.clone(), archive).await;
}

#[tokio::test]
async fn an_earlier_restore_refuses_lost_cursors_and_is_isolated_from_its_source() {
    let (mut fixture, archive) = start_fixture().await;
    append_keyed(&fixture, "a").await;
    let time = wait_for_backup(&fixture).await;
    append_keyed(&fixture, "b").await;
    fixture.send("PUT /v1/apps/lost", ECHO_MODULE).await.parse_json();
    let (_, lost_cursor) = read_outputs(&fixture, "").await;
    wait_for_backup(&fixture).await;
    fixture.cluster.kill_nodes();
    let source_objects = read_objects(archive.path());
    for (time, message) in [
        ("2001-01-01T00:00:00Z", "covers every time from"),
        (&format!("{}-01-01T00:00:00Z", crate::support::get_future_year()), "nearest earlier time"),
    ] {
        let reply =
            run_init(&fixture, archive.path(), &format!("refused --restore-time {time}")).await;
        reply.assert_command_failure(message);
    }
    run_init(&fixture, tempdir().unwrap().path(), "refused")
        .await
        .assert_command_failure("no readable backup");
    run_init(&fixture, archive.path(), "refused --shards 5")
        .await
        .assert_command_failure("has 4 shards");
    let reply = run_init(&fixture, archive.path(), &format!("planned --restore-time {time}")).await;
    assert!(reply.get_text().contains(&format!("as of {time}")) && reply.text.contains("is lost"));
    assert!(reply.text.contains("tailfold resume --all"), "{reply:?}");

    let mut old_cluster =
        fixture.restore_cluster(Some(time), Some(create_directory_archive(archive.path()))).await;
    assert_eq!(append_keyed(&fixture, "c").await["offset"], 1);
    assert_eq!(append_keyed(&fixture, "b").await["offset"], 2);
    assert_eq!(fixture.get("/v1/apps/lost/outputs").await.status, 404);
    let reply = fixture.get(&format!("{OUTPUTS}&cursor={lost_cursor}")).await;
    let error = reply.assert_error(409, "history_lost", "1 of the shards");
    assert_eq!(read_outputs(&fixture, error["resume_cursor"].as_str().unwrap()).await.0, "cb");
    wait_until_independent(&fixture).await;
    fixture.cluster.kill_nodes();
    let mut new_objects = read_objects(archive.path());
    assert!(
        source_objects
            .iter()
            .all(|(path, content)| new_objects.remove(path).as_ref() == Some(content))
    );

    std::mem::swap(&mut fixture.cluster, &mut old_cluster);
    fixture.token = fixture.cluster.get_token().0;
    fixture.cluster.start_nodes().and_then(|()| fixture.cluster.wait_until_ready()).unwrap();
    append_keyed(&fixture, "d").await;
    fixture.run_command("backup verify", "").await.get_text();
    let objects = read_objects(archive.path());
    assert!(new_objects.iter().all(|(path, content)| objects.get(path) == Some(content)));
    let new_id = &old_cluster.get_config(old_cluster.list_nodes(Role::Log)[0]).unwrap().cluster_id;
    run_init(&fixture, archive.path(), "refused").await.assert_command_failure(new_id);
    run_init(&fixture, archive.path(), &format!("chosen --restore-cluster {new_id}"))
        .await
        .get_text();
}

#[tokio::test]
async fn verification_reports_damage_and_repairs_what_the_leaders_have() {
    let archive = tempdir().unwrap();
    let fixture = Fixture::start_with(|options| {
        options.settings.archive = Some(create_directory_archive(archive.path()));
        // A new leader writes its index, its files and the catalog again, which would repair them
        // before the verification. A single node keeps its leaderships.
        options.log_node_count = 1;
    })
    .await;
    append_keyed(&fixture, "a").await;
    fixture.run_command("backup verify", "").await.get_text();
    let [file, index, batch, slot] =
        ["metadata/files/", "shard-0/index-0", "shard-1/batches/", "clusters/"]
            .map(|name_part| find_objects(archive.path(), name_part).pop());
    let batch = batch.unwrap();
    let mut content = fs::read(&batch).unwrap();
    *content.last_mut().unwrap() ^= 1;
    fs::write(&batch, &content).unwrap();
    fs::write(index.unwrap(), "").unwrap();
    let removed: Vec<_> = file.into_iter().chain([slot.unwrap()]).collect();
    removed.iter().for_each(|path| fs::remove_file(path).unwrap());

    for expected_count in [2 + removed.len(), 1] {
        let reply = fixture.run_command("backup verify", "").await;
        reply.assert_command_failure(&format!("found {expected_count} missing or damaged objects"));
        assert!(reply.text.contains("shard-1/batches/"), "{reply:?}");
    }
    let status = fixture.run_command("status --check", "").await;
    assert!(status.status == 1 && status.text.contains("shard-1/batches/"), "{status:?}");
    fixture.run_command("status --check --nodes-only", "").await.get_text();
    *content.last_mut().unwrap() ^= 1;
    fs::write(&batch, content).unwrap();
    fixture.run_command("backup verify", "").await.get_text();
}

#[tokio::test]
async fn verification_combines_the_results_of_leaders_on_several_nodes() {
    let (fixture, archive) = start_fixture().await;
    fixture.run_command("backup verify", "").await.get_text();
    let names = [0, 1, 2].map(|shard| format!("shard-{shard}/batches/"));
    let batches = names.each_ref().map(|name| find_objects(archive.path(), name).pop().unwrap());
    let indexes = [0, 1, 2].map(|shard| batches[shard].parent().unwrap().with_file_name("index-0"));
    let contents = batches.each_ref().map(|path| fs::read(path).unwrap());
    batches.iter().chain(&indexes).for_each(|path| fs::write(path, "damaged").unwrap());
    let removed =
        ["metadata/files/", "clusters/"].map(|name| find_objects(archive.path(), name).pop());
    assert!(removed[1].is_some(), "the archive has no catalog");
    removed.iter().flatten().for_each(|path| fs::remove_file(path).unwrap());

    fixture.run_command("backup verify", "").await.assert_command_failure("missing or damaged");
    assert!(indexes.iter().all(|path| fs::read(path).unwrap() != b"damaged"));
    assert!(removed.iter().flatten().all(|path| path.exists()), "{removed:?}");
    let has_all_names = |reply: &Reply| names.iter().all(|name| reply.text.contains(name));
    // After an election, `status` names an object only once the new leader has read the progress.
    let is_reported = async || {
        let reply = fixture.run_command("backup verify", "").await;
        reply.assert_command_failure("found 3 missing or damaged objects");
        assert!(has_all_names(&reply), "{reply:?}");
        let status = fixture.run_command("status --check", "").await;
        status.status == 1 && has_all_names(&status)
    };
    wait_until("`status` names every damaged batch", is_reported).await.unwrap();
    batches.iter().zip(contents).for_each(|(path, content)| fs::write(path, content).unwrap());
    fixture.run_command("backup verify", "").await.get_text();
}

#[tokio::test]
async fn an_outage_of_the_archive_delays_only_the_backup() {
    let (mut fixture, archive) = start_fixture().await;
    wait_for_backup(&fixture).await;
    let unmounted = tempdir().unwrap();
    fs::rename(&archive, &unmounted).unwrap();
    fs::create_dir_all(&archive).unwrap();
    append_keyed(&fixture, "a").await;
    let reply = fixture.run_command("backup wait --timeout 3s", "").await;
    reply.assert_command_failure("is not this cluster's archive");
    let status = fixture.get("/v1/status").await.parse_json();
    assert!(status["backup"]["age_ms"].as_u64().unwrap() >= 3000, "{status}");
    fs::remove_dir_all(&archive).unwrap();
    fs::rename(&unmounted, &archive).unwrap();
    wait_for_backup(&fixture).await;
    fixture.restore_cluster(None, None).await;
    assert_eq!(read_outputs(&fixture, "").await.0, "a");
}

#[tokio::test]
async fn an_election_during_an_outage_does_not_lower_the_age() {
    let (mut fixture, archive) = start_fixture().await;
    wait_for_backup(&fixture).await;
    fs::rename(&archive, tempdir().unwrap()).unwrap();
    fs::create_dir_all(&archive).unwrap();
    let outage_start = std::time::Instant::now();
    for node in fixture.cluster.list_nodes(tailfold_protocol::Role::Log) {
        fixture.cluster.kill_node(node).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    let has_error = async || {
        let outage_ms = outage_start.elapsed().as_millis() as u64;
        let backup = &fixture.get("/v1/status").await.parse_json()["backup"];
        let has_error = backup["error"].is_string();
        assert!(!has_error || backup["age_ms"].as_u64() >= Some(outage_ms), "{backup}");
        has_error
    };
    wait_until("a new leader reports the outage", has_error).await.unwrap();
    assert!(fixture.run_checked("backup status").await.contains("Backup: of unknown age"));
}

#[tokio::test]
async fn deletes_the_objects_from_before_the_audit_horizon() {
    let archive = tempdir().unwrap();
    let mut fixture = Fixture::start_with(|options| {
        options.settings.archive = Some(create_directory_archive(archive.path()));
        options.settings.retention.audit_horizon = Duration::from_secs(4);
    })
    .await;
    // Compression leaves this text as it is.
    let payload = "Zq8#vK2@xW5!mB7%tJ1^nF4&";
    let is_stored = || {
        let has_payload = |content: &Vec<u8>| {
            content.windows(payload.len()).any(|part| part == payload.as_bytes())
        };
        read_objects(archive.path()).values().any(has_payload)
    };
    fixture.append(payload).await;
    wait_for_backup(&fixture).await;
    assert!(is_stored());
    // The guest's memory, and so its latest snapshot, holds the last input.
    append_keyed(&fixture, &"b".repeat(payload.len())).await;
    wait_until("no object has the input", async || !is_stored()).await.unwrap();
    fixture.run_command("backup verify", "").await.get_text();
    fixture.restore_cluster(None, None).await;
    assert_eq!(append_keyed(&fixture, "c").await["offset"], 2);
}

fn get_cluster_directory(fixture: &Fixture, archive: &TempDir) -> PathBuf {
    let node = fixture.cluster.list_nodes(Role::Log)[0];
    archive.path().join(&fixture.cluster.get_config(node).unwrap().cluster_id)
}

#[tokio::test]
async fn a_repeated_restore_skips_a_cluster_that_never_completed_a_backup() {
    let (mut fixture, archive) = start_fixture().await;
    append_keyed(&fixture, "a").await;
    wait_for_backup(&fixture).await;
    fixture.restore_cluster(None, Some(create_directory_archive(archive.path()))).await;
    fixture.run_command("backup verify", "").await.get_text();
    fixture.cluster.kill_nodes();
    let failed_directory = get_cluster_directory(&fixture, &archive);
    // With its index, the shard had a backup, so the source lacks what was saved since.
    fs::remove_dir_all(failed_directory.join("backup/shard-1/batches")).unwrap();
    run_init(&fixture, archive.path(), "refused").await.assert_command_failure("is damaged");

    fs::remove_dir_all(failed_directory.join("backup/shard-1")).unwrap();
    let reply = run_init(&fixture, archive.path(), "planned").await;
    let failed_id = failed_directory.file_name().unwrap().display();
    assert!(reply.stderr.contains(&format!("ignoring cluster {failed_id}")), "{reply:?}");
    fixture.restore_cluster(None, None).await;
    assert_eq!(read_outputs(&fixture, "").await.0, "a");
}

/// Returns a cluster whose latest checkpoint names an archived segment, and its directory in the archive.
async fn start_with_archived_segment(log_node_count: u32) -> (Fixture, TempDir, PathBuf) {
    let archive = tempdir().unwrap();
    let config =
        ArchiveConfig { after_seconds: Some(1), ..create_directory_archive(archive.path()) };
    let mut fixture = Fixture::start_with(|options| {
        (options.settings.archive, options.log_node_count) = (Some(config), log_node_count);
    })
    .await;
    append_keyed(&fixture, "a").await;
    let source = get_cluster_directory(&fixture, &archive);
    let shard = fixture.get(WORKLOAD).await.parse_json()["shard"].as_u64().unwrap();
    let count_checkpoints = || find_objects(&source, &format!("shard-{shard}/checkpoints/")).len();
    // Each election causes a checkpoint.
    let upload_checkpoint = async |fixture: &mut Fixture| {
        fixture.cluster.kill_nodes();
        let previous_count = count_checkpoints();
        fixture.cluster.start_nodes().and_then(|()| fixture.cluster.wait_until_ready()).unwrap();
        let is_uploaded = async || count_checkpoints() > previous_count;
        wait_until("the shard has uploaded a checkpoint", is_uploaded).await.unwrap();
    };
    upload_checkpoint(&mut fixture).await;
    // A restored cluster always inherits an archived segment. It inherits another file only if its
    // first checkpoint precedes the end of its download.
    wait_until_archived(&fixture).await;
    upload_checkpoint(&mut fixture).await;
    fixture.run_command("backup verify", "").await.get_text();
    (fixture, archive, source)
}

#[tokio::test]
async fn status_asks_for_a_source_with_a_damaged_segment_until_that_is_copied() {
    // No other replica uploads the segment again.
    let (mut fixture, archive, source) = start_with_archived_segment(1).await;
    let segment = find_objects(&source, ".segment").remove(0);
    let mut content = fs::read(&segment).unwrap();
    *content.last_mut().unwrap() ^= 1;
    fs::write(&segment, &content).unwrap();
    fixture.restore_cluster(None, Some(create_directory_archive(archive.path()))).await;
    for _ in 0..2 {
        let has_ended_copy = async || {
            let status = fixture.run_command("status --json", "").await.parse_json();
            assert_eq!(status["needs_restore_source"], true, "{status}");
            status["remote_file_count"] == 0 && status["backup"]["inherited_bytes"] == 0
        };
        wait_until("nothing else remains to be copied", has_ended_copy).await.unwrap();
        fixture.cluster.kill_nodes();
        fixture.cluster.start_nodes().and_then(|()| fixture.cluster.wait_until_ready()).unwrap();
    }

    *content.last_mut().unwrap() ^= 1;
    fs::write(&segment, content).unwrap();
    fixture.run_command("backup verify", "").await;
    wait_until_independent(&fixture).await;
    fs::remove_dir_all(source).unwrap();
    fixture.run_command("backup verify", "").await.get_text();
}

#[tokio::test]
async fn a_verified_cluster_restores_its_earliest_time_without_its_source() {
    let (mut fixture, archive, source) = start_with_archived_segment(3).await;
    fixture.restore_cluster(None, Some(create_directory_archive(archive.path()))).await;
    wait_until_independent(&fixture).await;
    fixture.run_command("backup verify", "").await.get_text();

    let directory = get_cluster_directory(&fixture, &archive);
    let mut copies = ["/files/", ".segment"].map(|name| find_objects(&directory, name)).concat();
    copies.retain(|path| source.join(path.strip_prefix(&directory).unwrap()).exists());
    assert!(!copies.is_empty(), "no object is inherited: {:#?}", find_objects(archive.path(), ""));
    copies.iter().for_each(|path| fs::remove_file(path).unwrap());
    fixture.run_command("backup verify", "").await.assert_command_failure("missing or damaged");
    fixture.run_command("backup verify", "").await.get_text();

    fs::remove_dir_all(source).unwrap();
    let status = fixture.run_command("backup status --json", "").await.parse_json();
    let earliest_time = parse_time(status["earliest_time"].as_str().unwrap(), None).unwrap();
    fixture.restore_cluster(Some(earliest_time), None).await;
    assert_eq!(read_outputs(&fixture, "").await.0, "a");
}

#[tokio::test]
async fn the_backup_continues_after_all_clocks_are_set_back() {
    let archive = tempdir().unwrap();
    let mut fixture = Fixture::start_with(|options| {
        options.settings.archive = Some(create_directory_archive(archive.path()));
        options.environment.push((CLOCK_OFFSET_VARIABLE.into(), "600".into()));
    })
    .await;
    wait_for_backup(&fixture).await;
    for node in fixture.cluster.list_nodes(Role::Log) {
        fixture.cluster.start_node(node, &[(CLOCK_OFFSET_VARIABLE, "0")]).unwrap();
        fixture.cluster.wait_until_ready().unwrap();
    }
    let paths: Vec<_> = (0..20).map(|index| format!("/v1/apps/echo/workloads/m{index}")).collect();
    for path in &paths {
        fixture.send(&format!("POST {path}/inputs"), "a").await.parse_json();
    }
    fixture.run_command("backup wait --timeout 30s", "").await.get_text();
    fixture.restore_cluster(None, Some(create_directory_archive(archive.path()))).await;
    for path in &paths {
        assert_eq!(
            fixture.send(&format!("POST {path}/inputs"), "b").await.parse_json()["offset"],
            1
        );
    }
    fixture.run_command("backup verify", "").await.get_text();
}

#[tokio::test]
async fn dev_refuses_a_directory_whose_cluster_has_run_elsewhere() {
    let (mut fixture, archive) = start_fixture().await;
    wait_for_backup(&fixture).await;
    fixture.cluster.kill_nodes();
    // The administrator's directory has the configurations, and no data.
    let installed = fixture.cluster.get_directory().get_path();
    let copy = installed.with_file_name("copy");
    let entries = walkdir::WalkDir::new(installed).into_iter().filter_entry(|entry| {
        !entry.path().parent().is_some_and(|parent| parent.ends_with("data"))
    });
    for entry in entries.map(Result::unwrap) {
        let path = copy.join(entry.path().strip_prefix(installed).unwrap());
        if entry.file_type().is_dir() {
            fs::create_dir(path).unwrap();
        } else {
            fs::copy(entry.path(), path).unwrap();
        }
    }
    let reply = fixture.run_command("dev --data-dir copy", "").await;
    reply.assert_command_failure("would replace its backup");
    archive.close().unwrap();
    let reply = fixture.run_command("dev --data-dir copy", "").await;
    reply.assert_command_failure("make its archive available");
}

#[tokio::test]
async fn dev_refuses_options_that_differ_from_the_existing_cluster() {
    let (fixture, archive) = start_fixture().await;
    let url = create_directory_archive(archive.path()).url;
    let settings = tailfold_cluster::ClusterSettings {
        shard_count: 2,
        archive: Some(create_directory_archive(archive.path())),
        ..Default::default()
    };
    let (directory, binary) = (tempdir().unwrap(), crate::support::BINARY);
    let options = tailfold_cluster::LocalOptions::new(binary);
    let options = tailfold_cluster::LocalOptions { settings, agent_count: 1, ..options };
    drop(tailfold_cluster::LocalCluster::start(directory.path(), options).unwrap());
    for (options, expected) in [
        ("--shards 3".into(), "--shards is 3, but the cluster in --data-dir has 2"),
        ("--lanes 1".into(), "--lanes is 1, but the cluster in --data-dir has 2"),
        (
            "--shards 2 --lanes 6 --archive-url file:///other".into(),
            "--archive-url is file:///other",
        ),
        (
            format!("--archive-url {url} --archive-after 1d --restore-window 1h"),
            "--restore-window is",
        ),
    ] {
        let command = format!("dev --data-dir {} {options}", directory.path().display());
        fixture.run_command(&command, "").await.assert_command_failure(expected);
    }
}

#[tokio::test]
async fn an_added_log_node_gets_the_source_although_the_other_directories_were_moved() {
    let (mut fixture, archive) = start_fixture().await;
    wait_for_backup(&fixture).await;
    fixture.cluster.kill_nodes();
    run_init(&fixture, archive.path(), "restored").await.get_text();
    let path = fixture.cluster.get_directory().get_path().with_file_name("restored");
    let directory = tailfold_cluster::ClusterDirectory::open(&path).unwrap();
    let config = directory.load_node(NodeId::new(Role::Log, 0)).unwrap();
    let map = config.load_cluster_map().unwrap();
    fs::remove_dir_all(&config.directory).unwrap();
    let client = tailfold_cluster::NodeSpec::new_client(NodeId::new(Role::Client, 1));
    let spec = tailfold_cluster::NodeSpec { id: NodeId::new(Role::Log, 1), ..client };
    assert_eq!(directory.add_node(&spec, &map).unwrap().restore, Some(config.restore.unwrap()));
}

#[tokio::test]
async fn a_damaged_module_is_repaired_in_the_backup_or_named_by_its_restore() {
    let (mut fixture, archive) = start_fixture().await;
    wait_for_backup(&fixture).await;
    let [path] = &find_objects(archive.path(), "backup/blobs/")[..] else {
        panic!("the groups do not share one copy")
    };
    let content = fs::read(path).unwrap();
    fs::write(path, &content[1..]).unwrap();
    let report = fixture.run_command("backup verify --json", "").await;
    assert!(fs::read(path).unwrap() == content, "{}", report.get_text());

    fixture.cluster.kill_nodes();
    fs::write(path, &content[1..]).unwrap();
    fixture.restore_cluster(None, None).await;
    let digest = path.file_name().unwrap().to_str().unwrap();
    let is_named =
        async || fixture.run_command("status --json", "").await.get_text().contains(digest);
    wait_until("the status names the module", is_named).await.unwrap();
    fixture.send("PUT /v1/apps/echo", ECHO_MODULE).await.parse_json();
    append_keyed(&fixture, "a").await;
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn an_unreadable_latest_cluster_does_not_hide_the_id_of_its_source() {
    let (mut fixture, archive) = start_fixture().await;
    wait_for_backup(&fixture).await;
    let source_directory = get_cluster_directory(&fixture, &archive);
    fixture.restore_cluster(None, Some(create_directory_archive(archive.path()))).await;
    wait_for_backup(&fixture).await;
    fixture.cluster.kill_nodes();
    fs::remove_dir_all(get_cluster_directory(&fixture, &archive).join("backup")).unwrap();
    let source_id = source_directory.file_name().unwrap().display();
    let reply = run_init(&fixture, archive.path(), "refused").await;
    reply.assert_command_failure(&format!("--restore-cluster chooses another: {source_id}"));
}

#[tokio::test]
async fn an_added_log_node_gets_the_archive_with_which_the_cluster_runs() {
    let (mut fixture, _archive) = start_fixture().await;
    let nodes = fixture.cluster.list_nodes(Role::Log);
    let expected = fixture.cluster.get_config(nodes[0]).unwrap().archive.clone();
    // The running nodes keep their table, like installed ones whose copies are outdated.
    for node in nodes {
        let outdated = ArchiveConfig { url: "file:///outdated".into(), ..ArchiveConfig::default() };
        fixture.cluster.update_config(node, |config| config.archive = Some(outdated)).unwrap();
    }
    fixture.run_command("node add log 127.0.0.1:1", "").await.get_text();
    let added = fixture.cluster.get_directory().load_node(NodeId::new(Role::Log, 3)).unwrap();
    assert_eq!(added.archive, expected);
}

#[tokio::test]
async fn status_asks_for_the_source_until_the_first_checkpoint_has_counted_its_objects() {
    let [source, parent] = [(); 2].map(|()| tempdir().unwrap());
    // The short window makes the backup seal the input's segment within seconds.
    let config = ArchiveConfig {
        after_seconds: Some(1),
        restore_window_seconds: Some(8),
        ..create_directory_archive(source.path())
    };
    let mut fixture = Fixture::start_with(|options| options.settings.archive = Some(config)).await;
    append_keyed(&fixture, "a").await;
    wait_until_archived(&fixture).await;
    wait_for_backup(&fixture).await;
    let destination = parent.path().join("unavailable");
    fs::write(&destination, "a file, in which no checkpoint can be written").unwrap();
    fixture.restore_paused_cluster(None, Some(create_directory_archive(&destination)));
    let mut status = Value::Null;
    let has_local_files = async || {
        status = fixture.run_command("status --json", "").await.parse_json();
        status["remote_file_count"] == 0 && status["backup"].is_object()
    };
    wait_until("the replicas have copied their files", has_local_files).await.unwrap();
    assert!(status["backup"]["inherited_bytes"].as_u64().unwrap() > 0, "{status}");
    assert_eq!(status["needs_restore_source"], true);
    let reply = fixture.run_command("status", "").await;
    assert!(reply.get_text().contains("keep the source of the restore: "), "{reply:?}");

    fs::remove_file(&destination).unwrap();
    fs::create_dir(&destination).unwrap();
    wait_until_independent(&fixture).await;
    for index in [0, 1] {
        fixture.cluster.kill_node(NodeId::new(Role::Log, index)).unwrap();
    }
    let status = fixture.run_command("status --json --timeout 2s", "").await.parse_json();
    assert_eq!(status["needs_restore_source"], true, "{status}");
}

#[tokio::test]
async fn a_reinstalled_node_joins_a_restored_cluster_without_its_source_and_its_archive() {
    let (mut fixture, archive) = start_fixture().await;
    wait_for_backup(&fixture).await;
    let source_directory = get_cluster_directory(&fixture, &archive);
    fixture.restore_cluster(None, Some(create_directory_archive(archive.path()))).await;
    wait_until_independent(&fixture).await;
    fs::remove_dir_all(source_directory).unwrap();
    let (node, unmounted) = (NodeId::new(Role::Log, 2), tempdir().unwrap());
    fixture.cluster.kill_node(node).unwrap();
    let config = fixture.cluster.get_config(node).unwrap();
    fs::remove_dir_all(&config.data_dir).unwrap();
    tailfold_log::prepare_data_directory(config).unwrap();
    fs::rename(archive.path(), unmounted.path().join("archive")).unwrap();

    fixture.cluster.start_node(node, &[]).unwrap();
    let marker = fixture.cluster.get_config(node).unwrap().data_dir.join("bootstrap");
    let has_joined = async || {
        !marker.exists() && fixture.run_command("status --check --nodes-only", "").await.status == 0
    };
    wait_until("the node has joined its peers", has_joined).await.unwrap();
}

#[tokio::test]
async fn a_node_of_a_restored_cluster_starts_after_the_store_of_its_source_is_retired() {
    for has_archive in [true, false] {
        let ((mut fixture, source), archive) = (start_fixture().await, tempdir().unwrap());
        wait_for_backup(&fixture).await;
        let config = has_archive.then(|| create_directory_archive(archive.path()));
        fixture.restore_cluster(None, config).await;
        if has_archive {
            wait_until_independent(&fixture).await;
        }
        let has_copies = async || {
            fixture.run_command("status --json", "").await.parse_json()["remote_file_count"] == 0
        };
        wait_until("every file is copied", has_copies).await.unwrap();
        let node = NodeId::new(Role::Log, 2);
        fixture.cluster.kill_node(node).unwrap();
        let config = fixture.cluster.get_config(node).unwrap().clone();
        // No client can be created for this URL, as for S3 without credentials.
        let text = fs::read_to_string(config.get_path()).unwrap();
        let source_url = create_directory_archive(source.path()).url;
        assert!(text.contains(&source_url), "{text}");
        fs::write(config.get_path(), text.replace(&source_url, "retired://store")).unwrap();
        fs::remove_dir_all(&config.data_dir).unwrap();
        tailfold_log::prepare_data_directory(&config).unwrap();

        fixture.cluster.start_node(node, &[]).unwrap();
        let has_joined = async || {
            !config.data_dir.join("bootstrap").exists()
                && fixture.run_command("status --check --nodes-only", "").await.status == 0
        };
        wait_until("the node has joined its peers", has_joined).await.unwrap();
    }
}
