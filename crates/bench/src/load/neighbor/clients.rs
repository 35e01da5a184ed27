//! The requests that the neighbor loads are made of.

use std::{collections::VecDeque, fmt, time::Duration};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use serde::Serialize;
use tailfold_client::{Client, PendingBatch};
use tailfold_protocol::{
    AppId,
    access::{Grant, Token},
    records::AppendRecord,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use super::guest;
use crate::{
    cluster::{CLIENT_TIMEOUT, ClusterAccess, deploy_module},
    gateway_client::{GatewayClient, HttpError},
};

const APP_NAME: &str = "bench-neighbor";
const BATCH_RECORD_COUNT: usize = 5000;
const MAX_PENDING_BATCHES: usize = 16;

/// The results of appended records and of other requests.
#[derive(Debug, Default, Serialize)]
pub struct Outcomes {
    pub success_count: u64,
    pub failure_count: u64,
    pub first_failure: Option<String>,
}

impl Outcomes {
    pub fn record_result<T>(&mut self, result: &Result<T, impl fmt::Display>) {
        match result {
            Ok(_) => self.success_count += 1,
            Err(error) => {
                self.failure_count += 1;
                self.first_failure.get_or_insert_with(|| format!("{error:#}"));
            }
        }
    }
}

impl fmt::Display for Outcomes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} succeeded, {} failed", self.success_count, self.failure_count)?;
        self.first_failure.iter().try_for_each(|failure| write!(formatter, ": {failure}"))
    }
}

pub struct NeighborClients {
    pub client: Client,
    pub app: AppId,
    pub gateway: GatewayClient,
    gateway_address: String,
    token: Token,
    outcomes: Mutex<Outcomes>,
}

impl NeighborClients {
    pub async fn connect(access: &ClusterAccess) -> anyhow::Result<Self> {
        let administrator = access.connect_client(1, CLIENT_TIMEOUT).await?;
        let app =
            deploy_module(&administrator, APP_NAME, guest::MODULE, Default::default()).await?;
        let name = format!("{APP_NAME}-{:08x}", rand::random::<u32>());
        let grant = Grant { app: Some(APP_NAME.into()), ..Grant::new_admin(name) };
        let token = administrator.create_token(grant, None).await?;
        let mut access = access.clone();
        access.client_config.token = Some(token.clone());
        let gateway = access.connect_gateway(0, APP_NAME, CLIENT_TIMEOUT)?;
        let gateway_address = reqwest::Url::parse(&access.gateway_urls[0])?.authority().to_owned();
        let client = access.connect_client(1, CLIENT_TIMEOUT).await?;
        Ok(Self { client, app, gateway, gateway_address, token, outcomes: Mutex::default() })
    }

    pub fn record_result<T>(&self, result: &Result<T, impl fmt::Display>) {
        self.outcomes.lock().record_result(result);
    }

    pub fn take_outcomes(&self) -> Outcomes {
        std::mem::take(&mut self.outcomes.lock())
    }

    /// Appends `data` for each workload key and idempotency key, as fast as the cluster accepts it.
    pub async fn append_records(
        &self,
        keys: impl Iterator<Item = (String, String)>,
        data: &[u8],
    ) -> anyhow::Result<()> {
        let (mut producer, mut keys) = (self.client.create_producer(), keys.peekable());
        let mut pending = VecDeque::<PendingBatch>::new();
        while keys.peek().is_some() || !pending.is_empty() {
            if keys.peek().is_none() || pending.len() == MAX_PENDING_BATCHES {
                let results =
                    pending.pop_front().expect("it is not empty").wait_for_results().await;
                results.iter().for_each(|result| self.record_result(result));
                continue;
            }
            let mut batch = self.client.create_batch();
            for (key, idempotency_key) in keys.by_ref().take(BATCH_RECORD_COUNT) {
                let idempotency_key = idempotency_key.as_bytes();
                batch.push(&AppendRecord { app: self.app, key: &key, idempotency_key, data })?;
            }
            pending.push_back(producer.submit_batch(batch).await);
        }
        Ok(())
    }

    /// Waits until the inputs of the workloads with `keys` are processed.
    pub async fn wait_until_processed(
        &self,
        keys: impl Iterator<Item = String>,
    ) -> anyhow::Result<()> {
        for key in keys {
            let wait = async {
                while let Some(info) = self.client.describe_workload(self.app, &key).await?
                    && info.position.next_input_offset < info.input_tail
                {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                anyhow::Ok(())
            };
            let result = tokio::time::timeout(CLIENT_TIMEOUT, wait).await;
            result.with_context(|| format!("the inputs of key={key} are not processed"))??;
        }
        Ok(())
    }

    /// Subscribes from the oldest output, and reads the stored ones.
    pub async fn read_outputs(&self) -> Result<(), HttpError> {
        let mut response = self.gateway.open_stream("outputs").await?;
        while response.chunk().await?.is_some() {}
        Ok(())
    }

    /// Subscribes from the oldest output, and reads nothing. Returns only if that fails.
    pub async fn hold_subscription(&self) -> Result<(), HttpError> {
        let _response = self.gateway.open_stream("outputs?follow=true").await?;
        self.outcomes.lock().success_count += 1;
        std::future::pending().await
    }

    /// Sends `header` and `body_prefix` of a bulk append. Returns when the gateway answers.
    pub async fn hold_upload(&self, header: &str, body_prefix: &[u8]) -> anyhow::Result<()> {
        let Self { gateway_address, token: Token(token), .. } = self;
        let mut stream = TcpStream::connect(gateway_address).await?;
        let head = format!(
            "POST /v1/apps/{APP_NAME}/inputs HTTP/1.1\r\nHost: {gateway_address}\r\n\
             Authorization: Bearer {token}\r\n{header}\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).await?;
        stream.write_all(body_prefix).await?;
        self.outcomes.lock().success_count += 1;
        let mut status_line = String::new();
        BufReader::new(stream).read_line(&mut status_line).await?;
        bail!("the gateway answered {:?}", status_line.trim())
    }
}
