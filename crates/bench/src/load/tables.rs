//! Publishes and updates tables beside the load, and checks that the next input reads each change.
//!
//! The large tables belong to an application with a guest that reads them. Every agent loads them all the same.
//! Each application of the load gets a small table, so that its inputs are marked.

use std::{
    io::Write,
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde::Serialize;
use tailfold_client::{Client, TableEdit, block_on, build_table};
use tailfold_protocol::{
    AppId, OutputOffset,
    deployment::GuestLimits,
    records::{AppendRecord, OutputBody},
    version::FormatVersion,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    options::parse_size,
    readers::Readers,
    statistics::{Latencies, Percentiles},
};
use crate::{
    clock::{RunClock, SECOND_US, to_us},
    cluster::{CLIENT_TIMEOUT, ClusterAccess, deploy_module},
};

const APP_NAME: &str = "bench-tables";
const FIRST_CARD: u64 = 4_000_000_000_000_000;

/// Emits the row of its input in `cards`, or for an empty input the first 8 bytes of `model`.
const SOURCE: &str = r#"(module
    (import "tailfold" "read" (func $read (param i32)))
    (import "tailfold" "emit" (func $emit (param i32 i32)))
    (import "tailfold" "lookup" (func $lookup (param i32 i32 i32 i32 i32 i32) (result i32)))
    (import "tailfold" "open_raw_table" (func $open (param i32 i32) (result i32)))
    (import "tailfold" "read_raw_table" (func $copy (param i32 i32 i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "cardsmodel")
    (func (export "apply") (param $length i32) (param i64 i64)
        (if (i32.eqz (local.get $length)) (then
            (drop (call $open (i32.const 5) (i32.const 5)))
            (call $copy (i32.const 0) (i32.const 200) (i32.const 8))
            (return (call $emit (i32.const 200) (i32.const 8)))))
        (call $read (i32.const 100))
        (local.set $length (call $lookup (i32.const 0) (i32.const 5)
            (i32.const 100) (local.get $length) (i32.const 200) (i32.const 1000)))
        (call $emit (i32.const 200) (select (local.get $length) (i32.const 0) (i32.gt_s (local.get $length) (i32.const 0))))))"#;

#[derive(Clone, Copy, Debug, Default, Serialize, clap::Args)]
pub struct TableOptions {
    /// Publish a table with this many rows at `--disturb-after`
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=50_000_000))]
    pub table_rows: u64,
    /// Then publish a raw table of this size
    #[arg(long, value_name = "SIZE", default_value = "0", value_parser = parse_size)]
    pub model_size: u64,
    /// Updates of the table of rows per second, before and after those publications
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1000))]
    pub table_update_rate: u64,
}

impl TableOptions {
    pub fn is_enabled(&self) -> bool {
        (self.table_rows, self.model_size, self.table_update_rate) != (0, 0, 0)
    }

    /// A quarter of the seeds have tables.
    pub fn draw(seed: u64) -> Self {
        let [selector, rows, model, rate, ..] =
            xxh3_64(&seed.to_le_bytes()).to_le_bytes().map(u64::from);
        let (table_rows, model_size) = (1 << (rows % 18), 1 << (10 + model % 14));
        let options = Self { table_rows, model_size, table_update_rate: 1 + rate % 4 };
        if selector.is_multiple_of(4) { options } else { Self::default() }
    }
}

/// Each time lasts from the file's parsing until the output of an input that has read the change.
#[derive(Debug, Serialize)]
pub struct TableResults {
    #[serde(flatten)]
    pub options: TableOptions,
    pub rows_publication_s: Option<f64>,
    pub model_publication_s: Option<f64>,
    pub update_latency_ms: Percentiles,
}

impl TableResults {
    pub fn list_rows(&self) -> impl Iterator<Item = (&'static str, String)> {
        let TableOptions { table_rows, model_size, table_update_rate } = self.options;
        let rows = [
            self.rows_publication_s.map(|time_s| {
                ("table", format!("{table_rows} rows in effect after {time_s:.2} s"))
            }),
            self.model_publication_s.map(|time_s| {
                ("model", format!("{model_size} bytes in effect after {time_s:.2} s"))
            }),
            (table_update_rate > 0).then(|| ("table updates", self.update_latency_ms.to_string())),
        ];
        rows.into_iter().flatten()
    }
}

pub(super) struct TableLoad {
    client: Client,
    app: AppId,
    options: TableOptions,
    key_prefix: String,
    /// Makes this run's tables differ from those of earlier runs.
    run_id: u32,
    rows: bytes::Bytes,
    model: bytes::Bytes,
}

fn build_rows(indexes: Range<u64>, run_id: u32) -> Vec<u8> {
    let mut file = b"card,run\n".to_vec();
    for index in indexes {
        writeln!(file, "{},{run_id}", FIRST_CARD + index).expect("a Vec accepts every write");
    }
    file
}

impl TableLoad {
    pub async fn prepare(
        access: &ClusterAccess,
        readers: &Readers,
        options: TableOptions,
    ) -> anyhow::Result<Self> {
        let (client, run_id) = (access.connect_client(1, CLIENT_TIMEOUT).await?, rand::random());
        let limits = GuestLimits { sandbox_version: FormatVersion::V5, ..GuestLimits::default() };
        let app = deploy_module(&client, APP_NAME, SOURCE.as_bytes(), limits).await?;
        let version = build_table(&build_rows(0..1, 0), Some("card"))?;
        for name in readers.apps.iter().map(|app| app.plan.name.as_str()).chain([APP_NAME]) {
            client.publish_table(name, "cards", &version, None).await?;
        }
        let rows = build_rows(0..options.table_rows, run_id).into();
        let words = (0..options.model_size.div_ceil(8))
            .map(|index| xxh3_64(&(index << 32 | u64::from(run_id)).to_le_bytes()));
        let model = Vec::from_iter(words.flat_map(u64::to_le_bytes)).into();
        let key_prefix = readers.verifier.key_prefix.clone();
        Ok(Self { client, app, options, key_prefix, run_id, rows, model })
    }

    /// Requires that a new input, which is the only one of its workload, outputs `expected`.
    async fn check_output(&self, name: &str, data: &[u8], expected: &[u8]) -> anyhow::Result<()> {
        let key = &format!("{}{name}", self.key_prefix);
        self.client
            .append(&AppendRecord { app: self.app, key, idempotency_key: b"0", data })
            .await?;
        let outputs =
            self.client.read_outputs(self.app, key, OutputOffset(0), 1, CLIENT_TIMEOUT).await?;
        let output = outputs.iter().next().context("a reader of a table has no output")??;
        ensure!(
            output.body == OutputBody::Data(expected),
            "{key} has read an earlier table: {output:?}"
        );
        Ok(())
    }

    async fn check_row(&self, name: &str, index: u64) -> anyhow::Result<()> {
        let card = (FIRST_CARD + index).to_string();
        let expected = format!(r#"{{"card":"{card}","run":{}}}"#, self.run_id);
        self.check_output(name, card.as_bytes(), expected.as_bytes()).await
    }

    async fn publish_table(
        &self,
        name: &'static str,
        file: bytes::Bytes,
        key_field: Option<&'static str>,
    ) -> anyhow::Result<()> {
        let client = self.client.clone();
        let publish = move || {
            block_on(client.publish_table(APP_NAME, name, &build_table(&file, key_field)?, None))
        };
        tokio::task::spawn_blocking(publish).await?.context("cannot publish a table").map(drop)
    }

    /// The updates follow each other, and one that is overdue is omitted.
    async fn run_updates(
        &self,
        clock: RunClock,
        interval_us: Range<u64>,
        latencies: &mut Latencies,
    ) -> anyhow::Result<()> {
        let Some(period_us) = SECOND_US.checked_div(self.options.table_update_rate) else {
            return Ok(());
        };
        for time_us in
            interval_us.step_by(period_us as usize).filter(|time_us| *time_us >= clock.read_us())
        {
            clock.sleep_until(time_us).await;
            let (index, started_at) = (self.options.table_rows + time_us, Instant::now());
            let edit = TableEdit {
                rows: &build_rows(index..index + 1, self.run_id),
                ..TableEdit::default()
            };
            self.client
                .update_table(APP_NAME, "cards", edit, None)
                .await
                .context("cannot update a table")?;
            self.check_row(&index.to_string(), index).await?;
            latencies.record(to_us(started_at.elapsed()));
        }
        Ok(())
    }

    pub async fn run_load(
        &self,
        clock: RunClock,
        measured_us: Range<u64>,
        publication_us: u64,
    ) -> anyhow::Result<TableResults> {
        let (mut latencies, mut durations) = (Latencies::default(), [None::<Duration>; 2]);
        let publication_us = publication_us.min(measured_us.start.midpoint(measured_us.end));
        self.run_updates(clock, measured_us.start..publication_us, &mut latencies).await?;
        clock.sleep_until(publication_us).await;
        if let Some(last_index) = self.options.table_rows.checked_sub(1) {
            let started_at = Instant::now();
            self.publish_table("cards", self.rows.clone(), Some("card")).await?;
            self.check_row("rows", last_index).await?;
            durations[0] = Some(started_at.elapsed());
        }
        if let Some(first_word) = self.model.get(..8) {
            let started_at = Instant::now();
            self.publish_table("model", self.model.clone(), None).await?;
            self.check_output("model", &[], first_word).await?;
            durations[1] = Some(started_at.elapsed());
        }
        self.run_updates(clock, publication_us..measured_us.end, &mut latencies).await?;
        let [rows_publication_s, model_publication_s] =
            durations.map(|duration| Some(duration?.as_secs_f64()));
        Ok(TableResults {
            options: self.options,
            rows_publication_s,
            model_publication_s,
            update_latency_ms: latencies.summarize(),
        })
    }
}
