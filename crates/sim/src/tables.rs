//! An application whose guest reads tables, and the clients that change those concurrently.
//!
//! The production client waits in real time, so these tasks send its requests themselves. They store
//! a random part of the blocks as blobs, whatever their size.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{Context, bail};
use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use tailfold_client::{Client, TableReader};
use tailfold_protocol::{
    AppId, Digest, Error, GroupId, InputOffset,
    deployment::GuestLimits,
    metadata::{Change, MetadataRequest, MetadataResponse},
    records::{AppendRecord, OutputBody},
    shard::{ShardRequest, ShardResponse, WorkloadQuery},
    table::{InstalledTables, TableAction, TableChange, TableQuery},
    version::FormatVersion,
};
use tailfold_runtime::PreparedModule;
use tailfold_table::{NewVersion, RowSet, Table, TableError, TableStore, build_raw, build_rows};
use tokio::{task::JoinHandle, time::sleep};

use crate::{
    check::{Violation, ensure, fail},
    guest::Guests,
    kafka::CLIENT_NODE,
    simulation::{MAX_STALL, Simulation},
};

const APP: AppId = AppId(1);
const APP_NAME: &str = "tables";
const WORKLOAD_COUNT: u64 = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Every update changes this row. Each timer reads it.
const SHARED_KEY: &str = "k";
const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V5, ..GuestLimits::SMALL };

/// Each output has the sum of the model's bytes and of the rows' lengths so far (4 bytes), the model's first
/// byte, and the row of the input.
const SOURCE: &str = r#"(module
    (import "tailfold" "read" (func $read (param i32)))
    (import "tailfold" "emit" (func $emit (param i32 i32)))
    (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
    (import "tailfold" "lookup" (func $lookup (param i32 i32 i32 i32 i32 i32) (result i32)))
    (import "tailfold" "open_raw_table" (func $open (param i32 i32) (result i32)))
    (import "tailfold" "read_raw_table" (func $copy (param i32 i32 i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "ratesmodelk")
    (func $emit_row (param $key i32) (param $length i32)
        (drop (call $open (i32.const 5) (i32.const 5)))
        (call $copy (i32.const 0) (i32.const 204) (i32.const 1))
        (local.set $length (call $lookup (i32.const 0) (i32.const 5)
            (local.get $key) (local.get $length) (i32.const 205) (i32.const 1000)))
        (if (i32.lt_s (local.get $length) (i32.const 0)) (then (local.set $length (i32.const 0))))
        (i32.store (i32.const 200)
            (i32.add (i32.load (i32.const 200)) (i32.add (i32.load8_u (i32.const 204)) (local.get $length))))
        (call $emit (i32.const 200) (i32.add (local.get $length) (i32.const 5))))
    (func (export "handle_timer") (param i64 i64 i64) (call $emit_row (i32.const 10) (i32.const 1)))
    (func (export "apply") (param $length i32) (param $offset i64) (param $time i64)
        (call $read (i32.const 100))
        (call $set_timer (i64.const 1) (i64.add (local.get $time) (i64.const 100000)))
        (call $emit_row (i32.const 100) (local.get $length))))"#;

static MODULE: LazyLock<PreparedModule> = LazyLock::new(|| {
    Guests::get_shared()
        .runtime
        .prepare_module(SOURCE.as_bytes(), &LIMITS)
        .expect("the guest is valid")
});

/// Every version that a task has built.
#[derive(Default)]
struct Versions {
    store: TableStore,
    tables: Mutex<BTreeMap<Digest, Table>>,
    /// The keys that the acknowledged updates of the current cluster have added.
    added_keys: Mutex<Vec<String>>,
}

#[derive(Default)]
pub struct Tables {
    versions: Arc<Versions>,
    tasks: Vec<JoinHandle<()>>,
    pub lookup_count: u64,
    pub probe_count: u64,
    pub released_count: u64,
}

#[derive(Clone)]
struct TableClient {
    client: Client,
    versions: Arc<Versions>,
    /// Identifies the task's changes, and stands for its random choices.
    seed: u64,
}

fn format_key(index: u64) -> String {
    format!("reader-{}", index % WORKLOAD_COUNT)
}

impl TableClient {
    async fn fetch_installed(&self, shard: GroupId) -> anyhow::Result<InstalledTables> {
        let request = ShardRequest::ReadTables { app: APP, query: TableQuery::Installed };
        match self.client.request_shard(shard, request).await {
            Ok(ShardResponse::Tables(installed)) => Ok(*installed),
            Err(Error::UnknownApplication(_)) => Ok(InstalledTables::default()),
            other => bail!("shard {shard} returned {other:?}"),
        }
    }

    async fn send_change(&self, index: u64, change: Change) -> Result<MetadataResponse, Error> {
        let (change_id, change) =
            (u128::from(self.seed) << 64 | u128::from(index), Box::new(change));
        self.client
            .request_metadata(MetadataRequest::Change {
                change_id,
                actor: None,
                change,
                expected: None,
            })
            .await
    }

    /// Returns once every shard has `version`. Fails if another change has preceded an update.
    async fn set_table(
        &self,
        name: &str,
        action: TableAction,
        version: NewVersion,
    ) -> anyhow::Result<()> {
        let table = self.versions.store.add_version(&version)?;
        let (blocks, mut contents) = (table.list_blobs()?, Vec::<Bytes>::new());
        self.versions.tables.lock().insert(version.digest, table);
        for (index, blob) in (1..).zip(version.blobs) {
            if (self.seed >> (8 * (index % 8))).is_multiple_of(3) {
                self.send_change(
                    index,
                    Change::StoreTableBlob { app: APP_NAME.into(), content: blob.content },
                )
                .await?;
            } else {
                contents.push(blob.content);
            }
        }
        let change = Box::new(TableChange {
            name: name.into(),
            action,
            summary: Default::default(),
            blocks,
            contents,
        });
        let response =
            self.send_change(0, Change::SetTable { app: APP_NAME.into(), change }).await?;
        let MetadataResponse::Changed(map) = response else { bail!("another change came first") };
        for shard in map.list_shards() {
            while self.fetch_installed(shard).await?.set.id
                < map.applications[APP.0 as usize].table_set_id
            {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// There are few models, so that released blobs return.
    async fn publish_model(&self) -> anyhow::Result<()> {
        self.set_table("model", TableAction::Publish, build_raw(&[(self.seed % 5) as u8; 100])?)
            .await
    }

    async fn create_tables(mut self) -> anyhow::Result<()> {
        self.publish_model().await?;
        self.seed += 1;
        if !self.fetch_installed(GroupId(0)).await?.set.tables.contains_key("rates") {
            let rows = RowSet::parse(format!("key,rate\n{SHARED_KEY},0").as_bytes(), None)?;
            self.set_table("rates", TableAction::Publish, build_rows(&rows)?).await?;
        }
        Ok(())
    }

    async fn append_input(&self, data: &str) -> anyhow::Result<()> {
        let (key, data) = (&format_key(self.seed), data.as_bytes());
        self.client.append(&AppendRecord { app: APP, key, idempotency_key: &[], data }).await?;
        Ok(())
    }

    /// Adds a row, and then appends its key, which must find it.
    async fn update_rates(&self) -> anyhow::Result<()> {
        let installed =
            self.fetch_installed(self.client.locate_shard(APP, &format_key(!self.seed))).await?;
        let base = installed.set.tables["rates"].digest;
        let (table, key) =
            (self.versions.tables.lock()[&base].clone(), format!("added-{}", self.seed));
        let file = format!("key,rate\n{SHARED_KEY},{}\n{key},1", self.seed % 100_000);
        let version = table.update(&RowSet::parse_update(file.as_bytes(), table.get_schema()?)?)?;
        self.set_table("rates", TableAction::Update { base, change_count: 2 }, version).await?;
        self.versions.added_keys.lock().push(key.clone());
        self.append_input(&key).await
    }

    /// Returns the offset from which the oldest state inside the horizon is replayed.
    async fn find_replay_start(&self, key: &str) -> anyhow::Result<InputOffset> {
        let response =
            self.client.read_workload(APP, key, WorkloadQuery::OffsetAtTime { time: None }).await?;
        let ShardResponse::Offset(offset) = response else { bail!("{response:?} is no offset") };
        match self
            .client
            .read_workload(APP, key, WorkloadQuery::SnapshotAtOrBefore { offset })
            .await?
        {
            ShardResponse::Snapshot(found) => {
                Ok(found.map(|found| found.manifest.position.next_input_offset).unwrap_or_default())
            }
            response => bail!("{response:?} is no snapshot"),
        }
    }

    /// Requires that the shard has the tables of each input from `start`, and that each retained output is
    /// from those. Returns the number of outputs, and that of the lookups of an added key.
    async fn verify_lookups(
        &self,
        key: &str,
        start: InputOffset,
        end: InputOffset,
    ) -> anyhow::Result<[u64; 2]> {
        let reader = TableReader::new(&self.client, (APP, key), Arc::default());
        let (mut offset, mut counts, mut previous_sum) = (start, [0, 0], None);
        while offset < end {
            let query = WorkloadQuery::Inputs { from: offset, limit: (end.0 - offset.0) as u32 };
            let response = self.client.read_workload(APP, key, query).await?;
            let ShardResponse::Inputs(inputs) = response else {
                bail!("{response:?} has no inputs")
            };
            let outputs = self.client.read_outputs_of_inputs(APP, key, offset, u32::MAX).await?;
            for input in inputs.iter().flatten() {
                let set_id = input.cause.get_marks().table_version;
                anyhow::ensure!(set_id.is_some(), "input {offset} has no mark");
                let model =
                    read_table(&reader, (set_id, "model"), |table| Ok(table.get_bytes()?[0]))
                        .await?;
                let read_row = |key| {
                    read_table(&reader, (set_id, "rates"), move |table| {
                        Ok(table.get(key)?.unwrap_or_default().to_vec())
                    })
                };
                let (timer_row, input_row) =
                    (read_row(SHARED_KEY.as_bytes()).await?, read_row(input.data).await?);
                anyhow::ensure!(
                    input.data.is_empty() || !input_row.is_empty(),
                    "{input:?} precedes an acknowledged update"
                );
                counts[1] += u64::from(input.data.len() > SHARED_KEY.len());
                for output in
                    outputs.iter().flatten().filter(|output| output.input_offset == offset)
                {
                    let OutputBody::Data(data) = output.body else {
                        bail!("{output:?} is a rejection")
                    };
                    let row = if output.timer_id.is_some() { &timer_row } else { &input_row };
                    let sum = match previous_sum.filter(|(next, _)| *next == output.offset) {
                        Some((_, sum)) => sum + u32::from(model) + row.len() as u32,
                        None => u32::from_le_bytes(data.as_chunks().0[0]),
                    };
                    let expected = [&sum.to_le_bytes()[..], &[model], row].concat();
                    anyhow::ensure!(
                        data == expected,
                        "{output:?} differs from {expected:?} for {input:?}"
                    );
                    (previous_sum, counts[0]) = (Some((output.offset + 1, sum)), counts[0] + 1);
                }
                offset = offset + 1;
            }
        }
        Ok(counts)
    }

    /// Returns the counts of [`Self::verify_lookups`], and the number of shards without their first set.
    async fn verify_tables(self) -> anyhow::Result<[u64; 3]> {
        let mut counts = [0; 3];
        for key in &Vec::from_iter((0..WORKLOAD_COUNT).map(format_key)) {
            let describe = || self.client.describe_workload(APP, key);
            let Some(end) = describe().await?.map(|info| info.input_tail) else { continue };
            while let Some(info) =
                describe().await?.filter(|info| info.position.next_input_offset < end)
            {
                anyhow::ensure!(info.pause.is_none(), "{info:?} is paused");
                sleep(POLL_INTERVAL).await;
            }
            let [lookup_count, probe_count] = loop {
                let start = self.find_replay_start(key).await?;
                match self.verify_lookups(key, start, end).await {
                    Err(_) if self.find_replay_start(key).await? > start => {}
                    result => {
                        break result.with_context(|| format!("{key} from offset {start}"))?;
                    }
                }
            };
            (counts[0], counts[1]) = (counts[0] + lookup_count, counts[1] + probe_count);
        }
        for shard in self.client.get_cluster_map().list_shards() {
            let added_keys = self.versions.added_keys.lock().clone();
            let installed = self.fetch_installed(shard).await?;
            let rates = self.versions.tables.lock()[&installed.set.tables["rates"].digest].clone();
            let lost_key =
                added_keys.iter().find(|key| !matches!(rates.get(key.as_bytes()), Ok(Some(_))));
            anyhow::ensure!(
                lost_key.is_none(),
                "shard {shard} has lost the update of {lost_key:?}"
            );
            let request = ShardRequest::ReadTables {
                app: APP,
                query: TableQuery::Records { from: 0, limit: 1 },
            };
            if let ShardResponse::Inputs(records) =
                self.client.request_shard(shard, request).await?
            {
                let first = tailfold_protocol::table::TableRecord::decode_batch(&records)?;
                counts[2] += u64::from(first.first().is_some_and(|record| record.previous_id > 0));
            }
        }
        Ok(counts)
    }
}

/// Applies `read` to a table of an input with the mark `set_id`, from the blocks that the shard returns.
async fn read_table<T>(
    reader: &TableReader,
    (set_id, name): (Option<u64>, &str),
    read: impl Fn(&Table) -> Result<T, TableError>,
) -> anyhow::Result<T> {
    let mut previous = None;
    loop {
        let query = match reader.view.resolve_table(set_id, name) {
            Ok(None) => bail!("set {set_id:?} lacks the table {name}"),
            Ok(Some(set)) => match read(set.find_table(name).expect("the set has it")) {
                Err(TableError::Missing(digest)) => set.locate_block(digest),
                result => return Ok(result?),
            },
            Err(query) => query,
        };
        anyhow::ensure!(
            previous.replace(query) != Some(query),
            "the shard has no result for {query:?}"
        );
        reader.run_query(query).await?;
    }
}

impl Simulation {
    fn spawn_table_task<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        start_task: impl FnOnce(TableClient) -> F,
    ) -> JoinHandle<F::Output> {
        let (versions, seed) =
            (self.tables.versions.clone(), self.world.scheduler.random.random::<u64>() >> 1);
        self.spawn_client_task(|client| {
            start_task(TableClient { client: client.with_timeout(MAX_STALL), versions, seed })
        })
    }

    fn finish_table_task<T>(
        &mut self,
        task: JoinHandle<anyhow::Result<T>>,
    ) -> Result<T, Violation> {
        let has_finished = self.run_until(8 * MAX_STALL, |_| task.is_finished())?;
        ensure!(has_finished, Liveness, "a task of the tables does not end");
        match task.now_or_never().expect("it has finished").expect("no task panics") {
            Ok(result) => Ok(result),
            Err(error) => fail!(Audit, "{error:#}"),
        }
    }

    /// Also follows each restore, whose time can precede the deployment or the tables.
    pub fn deploy_tables(&mut self) -> Result<(), Violation> {
        let PreparedModule { bytes: module, source_hash, .. } = MODULE.clone();
        let (app, options) = (APP_NAME.into(), Default::default());
        let request = self.build_change_request(Change::Deploy {
            app,
            module,
            source_hash,
            limits: LIMITS,
            options,
        });
        self.require_response(GroupId::METADATA, request)?;
        self.start_node(CLIENT_NODE)?;
        self.tables.tasks.clear();
        self.tables.versions.added_keys.lock().clear();
        let task = self.spawn_table_task(TableClient::create_tables);
        self.finish_table_task(task)
    }

    pub fn start_table_operation(&mut self) {
        let choice = self.world.scheduler.random.random_range(0..20);
        let task = self.spawn_table_task(async move |client| {
            drop(match choice {
                0 => client.publish_model().await,
                1..5 => client.update_rates().await,
                _ => client.append_input(SHARED_KEY).await,
            })
        });
        self.tables.tasks.retain(|task| !task.is_finished());
        self.tables.tasks.push(task);
    }

    pub fn verify_tables(&mut self) -> Result<(), Violation> {
        let are_finished =
            |simulation: &Self| simulation.tables.tasks.iter().all(JoinHandle::is_finished);
        let have_finished = self.run_until(4 * MAX_STALL, are_finished)?;
        ensure!(have_finished, Liveness, "a change of a table does not reach every shard");
        let task = self.spawn_table_task(TableClient::verify_tables);
        [self.tables.lookup_count, self.tables.probe_count, self.tables.released_count] =
            self.finish_table_task(task)?;
        Ok(())
    }
}
