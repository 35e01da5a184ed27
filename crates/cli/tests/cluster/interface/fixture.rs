//! A small cluster that runs the application `echo`, with an HTTP client and a command runner.

use std::{path::PathBuf, process::Stdio, time::Duration};

use reqwest::{RequestBuilder, Response};
use serde_json::Value;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_log::{RestoreRequest, prepare_restore};
use tailfold_protocol::{NodeId, Role, Timestamp, archive::ArchiveConfig};
use tokio::{io::AsyncWriteExt, process::Command, sync::SemaphorePermit};

use crate::support::{BINARY, acquire_cluster_permit, wait_until};

pub const ECHO_MODULE: &str = include_str!("echo.wat");
/// The path of the workload that most tests use.
pub const WORKLOAD: &str = "/v1/apps/echo/workloads/m1";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub cluster: LocalCluster,
    /// The token of later requests and commands. Initially the administrator's.
    pub token: String,
    http: reqwest::Client,
    directory: tempfile::TempDir,
    _permit: SemaphorePermit<'static>,
}

/// An HTTP response, or a command's exit code and stdout.
#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub text: String,
    pub stderr: String,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with(|_| ()).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut LocalOptions)) -> Self {
        let permit = acquire_cluster_permit().await;
        let directory = tempfile::tempdir().unwrap();
        let mut options = LocalOptions { agent_count: 2, ..LocalOptions::new(BINARY) };
        (options.settings.shard_count, options.settings.lane_count) = (4, 1);
        configure(&mut options);
        let cluster =
            LocalCluster::start(&directory.path().join("tailfold-data"), options).unwrap();
        let http = reqwest::Client::builder().no_proxy().timeout(RESPONSE_TIMEOUT).build().unwrap();
        let fixture =
            Self { token: cluster.get_token().0, cluster, http, directory, _permit: permit };
        fixture.send("PUT /v1/apps/echo", ECHO_MODULE).await.parse_json();
        fixture
    }

    /// Kills the cluster, and replaces it with one that is restored from its archive into `archive`.
    /// Ends the new cluster's pause, and returns the old cluster.
    pub async fn restore_cluster(
        &mut self,
        time: Option<Timestamp>,
        archive: Option<ArchiveConfig>,
    ) -> LocalCluster {
        let old_cluster = self.restore_paused_cluster(time, archive);
        assert_eq!(self.send("POST /v1/resume", "").await.parse_json()["was_paused"], true);
        old_cluster
    }

    /// Like [`Self::restore_cluster`], and leaves the new cluster paused.
    pub fn restore_paused_cluster(
        &mut self,
        time: Option<Timestamp>,
        archive: Option<ArchiveConfig>,
    ) -> LocalCluster {
        self.cluster.kill_nodes();
        let config = self.cluster.get_config(NodeId::new(Role::Log, 0)).unwrap();
        let request =
            RestoreRequest { archive: config.archive.clone().unwrap(), cluster_id: None, time };
        let mut options = LocalOptions { agent_count: 1, ..LocalOptions::new(BINARY) };
        (options.settings.shard_count, options.settings.lane_count) = (4, 2);
        // The archive's client has a runtime of its own, which cannot run inside the test's.
        let restore = std::thread::spawn(move || prepare_restore(&request)).join().unwrap();
        (options.settings.restore, options.settings.archive) = (Some(restore.unwrap()), archive);
        let cluster =
            LocalCluster::start(&self.directory.path().join(&config.cluster_id), options).unwrap();
        self.token = cluster.get_token().0;
        std::mem::replace(&mut self.cluster, cluster)
    }

    /// Returns the current time, once the shard of the workload at `path` stamps no earlier one. A
    /// shard's time can lag behind the clock.
    pub async fn fetch_past_time(&self, path: &str) -> Timestamp {
        let time = Timestamp(jiff::Timestamp::now().as_microsecond());
        let is_past = async || self.get(&format!("{path}/state?time={time}")).await.status == 200;
        wait_until("the shard has passed the time", is_past).await.unwrap();
        time
    }

    /// `target` is a method and a path, such as `GET /v1/status`.
    pub fn build_request(&self, target: &str) -> RequestBuilder {
        let (method, path) = target.split_once(' ').unwrap();
        self.http
            .request(method.parse().unwrap(), self.cluster.get_url() + path)
            .bearer_auth(&self.token)
    }

    pub async fn send(&self, target: &str, body: impl Into<reqwest::Body>) -> Reply {
        let (mut request, body) = (self.build_request(target), body.into());
        // reqwest omits the length of an empty body.
        if body.as_bytes().is_some_and(<[u8]>::is_empty) {
            request = request.header("Content-Length", 0);
        }
        Reply::fetch(request.body(body)).await
    }

    pub async fn get(&self, path: &str) -> Reply {
        Reply::fetch(self.build_request(&format!("GET {path}"))).await
    }

    pub async fn open_stream(&self, path: &str) -> LineStream {
        let response = self.build_request(&format!("GET {path}")).send().await.unwrap();
        LineStream { response: response.error_for_status().unwrap(), buffer: Vec::new() }
    }

    /// Appends to [`WORKLOAD`] and returns the receipt.
    pub async fn append(&self, data: impl Into<reqwest::Body>) -> Value {
        self.send(&format!("POST {WORKLOAD}/inputs"), data).await.parse_json()
    }

    pub async fn wait_until_processed(&self) {
        let is_idle = async || {
            let status = self.get("/v1/status").await.parse_json();
            status["are_nodes_healthy"] == true && status["totals"]["waiting_input_count"] == 0
        };
        wait_until("every input is processed", is_idle).await.unwrap();
    }

    /// Writes a file in the working directory of commands.
    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) -> PathBuf {
        let path = self.directory.path().join(name);
        std::fs::write(&path, content).unwrap();
        path
    }

    /// Runs `tailfold` in the parent of the cluster directory, where it needs no `--cluster`.
    pub async fn run_command(&self, arguments: &str, stdin: &str) -> Reply {
        self.run_configured_command(arguments, stdin, |command| command).await
    }

    /// Like [`Self::run_command`]; `configure` can replace the standard streams.
    pub async fn run_configured_command(
        &self,
        arguments: &str,
        stdin: &str,
        configure: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Reply {
        let mut command = Command::new(BINARY);
        command
            .args(arguments.split_whitespace())
            .current_dir(self.directory.path())
            .env("TAILFOLD_TOKEN", &self.token);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        let cluster_path = self.cluster.get_directory().get_path();
        if !cluster_path.ends_with("tailfold-data") {
            command.env("TAILFOLD_CLUSTER", cluster_path);
        }
        let mut child = configure(&mut command).spawn().unwrap();
        if let Some(mut pipe) = child.stdin.take() {
            // A command that fails early does not read its input.
            let _ = pipe.write_all(stdin.as_bytes()).await;
        }
        let output = tokio::time::timeout(RESPONSE_TIMEOUT, child.wait_with_output())
            .await
            .unwrap()
            .unwrap();
        let [text, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Reply { status: output.status.code().unwrap() as u16, text, stderr }
    }
}

impl Reply {
    pub async fn fetch(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        Self {
            status: response.status().as_u16(),
            text: response.text().await.unwrap(),
            stderr: String::new(),
        }
    }

    /// Asserts success.
    #[track_caller]
    pub fn get_text(&self) -> &str {
        assert!(matches!(self.status, 0 | 200 | 204), "{self:?}");
        &self.text
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(self.get_text()).unwrap()
    }

    #[track_caller]
    pub fn parse_lines(&self) -> Vec<Value> {
        self.get_text().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Returns the `error` object.
    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str, message_part: &str) -> Value {
        assert_eq!(self.status, status, "{self:?}");
        let error = serde_json::from_str::<Value>(&self.text).unwrap()["error"].take();
        assert_eq!(error["code"], code, "{self:?}");
        assert!(error["message"].as_str().unwrap().contains(message_part), "{self:?}");
        error
    }

    #[track_caller]
    pub fn assert_command_failure(&self, message_part: &str) {
        assert!(matches!(self.status, 1 | 2) && self.stderr.contains(message_part), "{self:?}");
    }
}

pub struct LineStream {
    response: Response,
    buffer: Vec<u8>,
}

impl LineStream {
    /// Returns `None` when the response ends.
    pub async fn read_line(&mut self) -> Option<Value> {
        loop {
            if let Some(end) = self.buffer.iter().position(|byte| *byte == b'\n') {
                return Some(serde_json::from_slice(self.buffer.drain(..=end).as_slice()).unwrap());
            }
            self.buffer.extend(self.response.chunk().await.unwrap()?);
        }
    }

    /// Skips cursor lines.
    pub async fn read_record(&mut self) -> Option<Value> {
        loop {
            let line = self.read_line().await?;
            if line.get("cursor").is_none() {
                return Some(line);
            }
        }
    }
}
