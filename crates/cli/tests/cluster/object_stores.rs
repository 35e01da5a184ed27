//! A log node's use of S3, against a mock that refuses listings and, like a bucket with Object Lock
//! on AWS, uploads without a checksum.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use axum::{
    Router,
    body::Bytes,
    extract::State,
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use serde_json::json;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::archive::ArchiveConfig;

use crate::support::{BINARY, acquire_cluster_permit, wait_until};

const ROLES_PATH: &str = "/latest/meta-data/iam/security-credentials/";

#[derive(Default)]
pub struct Mock {
    objects: BTreeMap<String, Bytes>,
    issued_key_count: usize,
    /// The credential of each signed request: the key id, the date and the region.
    credentials: Vec<Vec<String>>,
    /// Whether a conditional write that takes effect answers 500.
    loses_responses: bool,
    /// Starts with the next read of a shard's batch.
    outage_duration: Option<Duration>,
    outage_end: Option<Instant>,
    /// Whether a missing object gets 404, as with `s3:ListBucket`.
    pub reports_missing_objects: bool,
    /// The number of further requests that get 403, by path.
    refusal_counts: BTreeMap<String, u32>,
    /// Added to each request for a segment.
    pub segment_delay: Duration,
}

fn compute_entity_tag(content: &[u8]) -> String {
    format!("\"{}\"", BuildHasherDefault::<DefaultHasher>::default().hash_one(content))
}

impl Mock {
    fn put_object(&mut self, path: &str, headers: &HeaderMap, content: Bytes) -> Response {
        let stored_tag = self.objects.get(path).map(|stored| compute_entity_tag(stored));
        let expected_tag = match (headers.get("if-match"), headers.get("if-none-match")) {
            (None, None) => None,
            (tag, _) => Some(tag.map(|tag| tag.to_str().unwrap().to_owned())),
        };
        if !headers.contains_key("x-amz-checksum-sha256") {
            return StatusCode::BAD_REQUEST.into_response();
        } else if expected_tag.as_ref().is_some_and(|tag| *tag != stored_tag) {
            return StatusCode::PRECONDITION_FAILED.into_response();
        }
        let tag = compute_entity_tag(&content);
        self.objects.insert(path.into(), content);
        match self.loses_responses && expected_tag.is_some() {
            true => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
            false => [("etag", tag)].into_response(),
        }
    }
}

/// Serves the instance metadata service and S3.
async fn serve_request(
    State(mock): State<Arc<Mutex<Mock>>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    if uri.path().ends_with(".segment") {
        let delay = mock.lock().unwrap().segment_delay;
        tokio::time::sleep(delay).await;
    }
    let mut mock = mock.lock().unwrap();
    match uri.path() {
        "/latest/api/token" | ROLES_PATH => return "name".into_response(),
        path if path.starts_with(ROLES_PATH) => {
            mock.issued_key_count += 1;
            let (key, expiry) = (format!("key{}", mock.issued_key_count), jiff::Timestamp::now());
            let credentials = json!({"AccessKeyId": key, "SecretAccessKey": "s", "Token": "t", "Expiration": expiry});
            return credentials.to_string().into_response();
        }
        _ => {}
    }
    let credential = headers["authorization"].to_str().unwrap().split('=').nth(1).unwrap();
    mock.credentials.push(credential.split('/').take(3).map(str::to_owned).collect());
    if uri.path().contains("/shard-0/batches/")
        && let Some(duration) = mock.outage_duration.take()
    {
        mock.outage_end = Some(Instant::now() + duration);
    }
    if mock.outage_end > Some(Instant::now()) {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    } else if let Some(count @ 1..) = mock.refusal_counts.get_mut(uri.path()) {
        *count -= 1;
        return StatusCode::FORBIDDEN.into_response();
    } else if method == Method::PUT {
        return mock.put_object(uri.path(), &headers, body);
    }
    let Some(object) = mock.objects.get(uri.path()) else {
        let status = if mock.reports_missing_objects {
            StatusCode::NOT_FOUND
        } else {
            StatusCode::FORBIDDEN
        };
        return status.into_response();
    };
    let modified_at = "Fri, 08 Jan 2027 00:00:00 GMT".to_owned();
    let metadata = [("etag", compute_entity_tag(object)), ("last-modified", modified_at)];
    let Some(range) = headers.get("range") else {
        return (metadata, object.clone()).into_response();
    };
    let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
    let (first, last) =
        (first.parse().unwrap(), last.parse::<usize>().unwrap().min(object.len() - 1));
    let range = [("content-range", format!("bytes {first}-{last}/{}", object.len()))];
    (StatusCode::PARTIAL_CONTENT, metadata, range, object.slice(first..=last)).into_response()
}

/// Returns the mock and its endpoint.
pub async fn start_mock() -> Result<(Arc<Mutex<Mock>>, String)> {
    let mock = Arc::<Mutex<Mock>>::default();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    let router = Router::new().fallback(serve_request).with_state(mock.clone());
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok((mock, endpoint))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_takes_no_transient_refusal_for_a_missing_object() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let ((mock, endpoint), directory) = (start_mock().await?, tempfile::tempdir()?);
    mock.lock().unwrap().reports_missing_objects = true;
    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    let url = "s3://bucket/prefix";
    options.settings.shard_count = 1;
    options.settings.archive = Some(ArchiveConfig {
        url: url.into(),
        endpoint: Some(endpoint.clone()),
        ..ArchiveConfig::default()
    });
    let environment =
        [("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "s"), ("NO_PROXY", "127.0.0.1")];
    options.environment = environment.map(|(name, value)| (name.into(), value.into())).into();
    let mut cluster = LocalCluster::start(&directory.path().join("old"), options)?;
    let run_command = async |arguments: &str| {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(arguments.split_whitespace()).envs(environment).current_dir(&directory);
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    for _ in 0..2 {
        run_command("backup wait --cluster old").await;
    }
    cluster.kill_nodes();
    // A request of the killed node can still add a batch, which only moves the time forward.
    let plan_restore = async |name: &str| {
        let restore = format!("--restore-from {url} --restore-endpoint {endpoint}");
        let output = run_command(&format!("init {name} --log 127.0.0.1 {restore}")).await;
        output.lines().find(|line| line.starts_with("Restored cluster")).unwrap().to_owned()
    };
    let expected = plan_restore("intact").await;
    for name_part in ["shard-0/batches/", "metadata/batches/"] {
        let Mock { objects, refusal_counts, .. } = &mut *mock.lock().unwrap();
        let path = objects.keys().rfind(|path| path.contains(name_part)).unwrap();
        refusal_counts.insert(path.clone(), 4);
    }
    let actual = plan_restore("refused").await;
    ensure!(actual >= expected, "actual={actual}, expected={expected}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_fails_if_the_unconfirmed_batches_of_one_shard_are_refused() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let ((mock, endpoint), directory) = (start_mock().await?, tempfile::tempdir()?);
    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    let url = "s3://bucket/prefix";
    options.settings.shard_count = 1;
    options.settings.archive = Some(ArchiveConfig {
        url: url.into(),
        endpoint: Some(endpoint.clone()),
        ..ArchiveConfig::default()
    });
    let environment =
        [("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "s"), ("NO_PROXY", "127.0.0.1")];
    options.environment = environment.map(|(name, value)| (name.into(), value.into())).into();
    let mut cluster = LocalCluster::start(&directory.path().join("old"), options)?;
    let run_command = async |arguments: &str| {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(arguments.split_whitespace()).envs(environment).current_dir(&directory);
        command.output().await.unwrap()
    };
    let output = run_command("backup wait --cluster old").await;
    ensure!(output.status.success(), "{output:?}");
    let list_batches = |group: &str| -> Vec<String> {
        let name_part = format!("/{group}/batches/");
        let objects = &mock.lock().unwrap().objects;
        objects.keys().filter(|path| path.contains(&name_part)).cloned().collect()
    };
    let confirmed_count = list_batches("shard-0").len();
    // The last batch of the metadata group then has a common time in the shard's refused batches.
    for group in ["shard-0", "metadata"] {
        let expected_count = list_batches(group).len() + 3;
        let is_uploaded = async || list_batches(group).len() >= expected_count;
        wait_until("the group has uploaded three more batches", is_uploaded).await?;
    }
    cluster.kill_nodes();

    let restore = format!("--log 127.0.0.1 --restore-from {url} --restore-endpoint {endpoint}");
    let output = run_command(&format!("init intact {restore}")).await;
    ensure!(output.status.success(), "{output:?}");
    let refused_paths = list_batches("shard-0").split_off(confirmed_count);
    mock.lock().unwrap().refusal_counts =
        refused_paths.iter().map(|path| (path.clone(), u32::MAX)).collect();
    let output = run_command(&format!("init refused {restore}")).await;
    let expected_name = refused_paths[0].split_once("/backup/").unwrap().1;
    let has_name = String::from_utf8_lossy(&output.stderr).contains(expected_name);
    ensure!(!output.status.success() && has_name, "{output:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backs_up_with_an_instance_role_and_restores_despite_an_outage_and_lost_responses()
-> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let ((mock, endpoint), directory) = (start_mock().await?, tempfile::tempdir()?);

    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    options.settings.shard_count = 1;
    options.settings.archive = Some(ArchiveConfig {
        url: "s3://bucket/prefix".into(),
        endpoint: Some(endpoint.clone()),
        instance_role: true,
        ..ArchiveConfig::default()
    });
    let environment = [
        ("AWS_EC2_METADATA_SERVICE_ENDPOINT", &*endpoint),
        ("AWS_REGION", "eu-north-1"),
        ("AWS_ACCESS_KEY_ID", ""),
        ("AWS_ROLE_ARN", ""),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", ""),
        ("NO_PROXY", "127.0.0.1"),
    ];
    options.environment = environment.map(|(name, value)| (name.into(), value.into())).into();
    let mut cluster = LocalCluster::start(&directory.path().join("old"), options.clone())?;
    wait_until("the archive is marked and a second key is used", async || {
        let Mock { objects, credentials, .. } = &*mock.lock().unwrap();
        objects.keys().any(|path| path.ends_with("/identity"))
            && credentials.iter().any(|credential| credential[0] != credentials[0][0])
    })
    .await?;
    ensure!(
        mock.lock().unwrap().credentials.iter().all(|credential| credential[2] == "eu-north-1")
    );

    let run_command = async |arguments: &str| {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(arguments.split_whitespace()).envs(environment).current_dir(&directory);
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
    };
    let archive = format!(
        "--archive-url s3://bucket/prefix --archive-endpoint {endpoint} --archive-instance-role"
    );
    run_command("backup wait --cluster old").await;
    cluster.kill_nodes();
    run_command(&format!(
        "init new --log {} --restore-from s3://bucket/prefix {archive}",
        cluster.describe_cluster().nodes[0].address
    ))
    .await;
    {
        let mut mock = mock.lock().unwrap();
        (mock.loses_responses, mock.outage_duration) = (true, Some(Duration::from_secs(3)));
    }
    let _restored_cluster = LocalCluster::start(&directory.path().join("new"), options)?;
    run_command("backup verify --cluster new").await;
    ensure!(mock.lock().unwrap().outage_end.is_some());
    Ok(())
}
