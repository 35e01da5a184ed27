//! Keeps the load machines of `--part` in step, through a workload of the cluster under test.

use std::{collections::BTreeMap, str::FromStr, time::Duration};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tailfold_client::Client;
use tailfold_protocol::{AppId, InputOffset, records::AppendRecord};

use crate::cluster::{CLIENT_TIMEOUT, deploy_module};

const APP_NAME: &str = "bench-barrier";
const MODULE: &[u8] =
    br#"(module (memory (export "memory") 1) (func (export "apply") (param i32 i64 i64)))"#;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The value of `--part`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_part = || {
            let (index, count) = text.split_once('/')?;
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let part = parse_part().filter(|part| part.index < part.count);
        part.ok_or("expected INDEX/COUNT with an index from 0 to COUNT - 1")
    }
}

pub struct Barrier {
    client: Client,
    app: AppId,
    part: Part,
    seed: u64,
}

impl Barrier {
    pub async fn deploy(client: &Client, part: Part, seed: u64) -> anyhow::Result<Self> {
        let app = deploy_module(client, APP_NAME, MODULE, Default::default()).await?;
        Ok(Self { client: client.clone(), app, part, seed })
    }

    /// Waits until every part has reached `phase`, and returns the `rate` of part 0.
    pub async fn wait_for_parts(&self, phase: &str, rate: f64) -> anyhow::Result<f64> {
        let Self { client, app, part, seed } = self;
        let (key, data) = (format!("{seed}-{phase}"), serde_json::to_vec(&(part, rate))?);
        client
            .append(&AppendRecord { app: *app, key: &key, idempotency_key: b"", data: &data })
            .await?;
        let deadline = tokio::time::Instant::now() + CLIENT_TIMEOUT;
        loop {
            let mut rates = BTreeMap::new();
            for input in client.read_inputs(*app, &key, InputOffset(0), u32::MAX).await?.iter() {
                let (other, rate): (Part, f64) =
                    serde_json::from_slice(input?.data).context("invalid record of a part")?;
                ensure!(
                    other.count == part.count && rates.insert(other.index, rate).is_none(),
                    "--part {}/{} has already run with --seed {seed} on this cluster; give each run a new seed, and each of its machines another index",
                    other.index,
                    other.count
                );
            }
            let missing: Vec<_> =
                (0..part.count).filter(|index| !rates.contains_key(index)).collect();
            if missing.is_empty() {
                return Ok(rates[&0]);
            }
            ensure!(
                tokio::time::Instant::now() < deadline,
                "the parts {missing:?} did not reach the phase {phase} with --seed {seed} within {CLIENT_TIMEOUT:?}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
