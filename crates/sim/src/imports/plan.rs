//! One application's history and live inputs, and the operator who brings a cluster from any state to all of them.

use std::time::Duration;

use futures_util::future::{join, join_all};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tailfold_client::{Client, FaultSelection, ImportSource};
use tailfold_protocol::{
    AppId, Error, Timestamp,
    deployment::GuestLimits,
    import::ImportRecord,
    metadata::Change,
    pause::{Directive, DirectiveAction},
    records::AppendRecord,
    release::ReleaseOptions,
    version::FormatVersion,
};
use tailfold_runtime::PreparedModule;
use tailfold_transfer_guest::payouts::{build_source, format_input};
use tokio::time::{sleep, timeout};

use super::POLL_INTERVAL;
use crate::guest::Guests;

/// The files of one group follow each other, and the groups are imported concurrently.
pub const KEY_GROUPS: [[&str; 2]; 2] = [["a", "b"], ["c", "d"]];
const HISTORY_US: i64 = 1_000_000_000;
const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V2, ..GuestLimits::SMALL };

pub struct PlannedInput {
    pub key: &'static str,
    pub kind: char,
    pub deadline_us: i64,
    pub time_us: i64,
    data: String,
}

pub struct Plan {
    pub app_name: String,
    pub cutover_time: Timestamp,
    /// By key group.
    files: [Vec<Vec<PlannedInput>>; 2],
    live_inputs: Vec<PlannedInput>,
    /// With the defect, and without it.
    modules: [PreparedModule; 2],
    /// Whether the defect is fixed before the import is finished.
    is_fixed_early: bool,
}

impl PlannedInput {
    /// `padding_bytes` lets a file span several batches.
    fn new(
        key: &'static str,
        kind: char,
        (deadline_us, time_us): (i64, i64),
        padding_bytes: usize,
    ) -> Self {
        let data = format_input(kind, deadline_us, key, time_us) + &" ".repeat(padding_bytes);
        Self { key, kind, deadline_us, time_us, data }
    }
}

/// A file whose read with `failure_index` fails, counted over both passes.
struct FailingFile<'a> {
    inputs: &'a [PlannedInput],
    next_index: usize,
    read_count: usize,
    failure_index: usize,
}

impl ImportSource for FailingFile<'_> {
    fn read_record(&mut self) -> Result<Option<(ImportRecord<'_>, u64)>, Error> {
        let Some(PlannedInput { key, time_us, data, .. }) = self.inputs.get(self.next_index) else {
            return Ok(None);
        };
        if self.read_count == self.failure_index {
            return Err(Error::Unavailable("the read has failed".into()));
        }
        (self.next_index, self.read_count) = (self.next_index + 1, self.read_count + 1);
        Ok(Some((
            ImportRecord { key, original_time: Timestamp(*time_us), data: data.as_bytes() },
            self.next_index as u64,
        )))
    }

    fn rewind_records(&mut self) -> Result<(), Error> {
        self.next_index = 0;
        Ok(())
    }
}

/// Interrupts runs at random times, until one completes. Returns whether that one has found a part of the file saved.
async fn import_file(client: &Client, app: AppId, inputs: &[PlannedInput], seed: u64) -> bool {
    let mut random = StdRng::seed_from_u64(seed);
    loop {
        let limit = Duration::from_millis(10 << random.random_range(1..10));
        let failure_index = random.random_range(inputs.len()..3 * inputs.len());
        let mut source = FailingFile { inputs, next_index: 0, read_count: 0, failure_index };
        match timeout(limit, client.import_file(app, "history", &mut source)).await {
            Ok(Ok(report)) => return (1..report.record_count).contains(&report.skipped_count),
            Ok(Err(Error::InvalidRequest(reason))) => panic!("a valid file is refused: {reason}"),
            result => tracing::info!(?result, "the import is interrupted"),
        }
        sleep(POLL_INTERVAL / 10).await;
    }
}

async fn apply_change(client: &Client, change: Change) {
    while client.apply_change(change.clone(), None).await.is_err() {
        sleep(POLL_INTERVAL).await;
    }
}

impl Plan {
    /// Live timers are due until some seconds after `now`.
    pub fn generate(app_name: String, now: Timestamp, random: &mut impl RngExt) -> Self {
        let cutover_us = now.0 - 2_000_000;
        // The last digits make each deadline, and so each timer id, unique.
        let mut deadline_count = 0;
        let mut make_unique = |deadline_us: i64| {
            deadline_count += 1;
            deadline_us / 1000 * 1000 - deadline_count
        };
        let files = KEY_GROUPS.map(|keys| {
            let (mut time_us, mut files) = (cutover_us - HISTORY_US, Vec::new());
            for _ in 0..random.random_range(1..=3) {
                let padding_bytes = [0, 0, 6000][random.random_range(0..3)];
                let draw_record = |_| {
                    time_us += random.random_range(0..2) * random.random_range(0..HISTORY_US / 100);
                    let kind = ['p', 'p', 'p', 't', 'f'][random.random_range(0..5)];
                    let deadline_us = match random.random_range(0..3) {
                        0 => time_us + random.random_range(0..HISTORY_US / 100),
                        1 => cutover_us + random.random_range(0..8_000_000),
                        _ => random.random_range(time_us..cutover_us),
                    };
                    PlannedInput::new(
                        keys[random.random_range(0..2)],
                        kind,
                        (make_unique(deadline_us), time_us),
                        padding_bytes,
                    )
                };
                files.push((0..24).map(draw_record).collect());
            }
            files
        });
        let draw_live_input = |_| {
            let (key, kind) = (
                KEY_GROUPS.as_flattened()[random.random_range(0..4)],
                ['P', 'T', 'F'][random.random_range(0..3)],
            );
            PlannedInput::new(
                key,
                kind,
                (make_unique(cutover_us + random.random_range(-4_000_000..8_000_000)), 0),
                0,
            )
        };
        let live_inputs = (0..12).map(draw_live_input).collect();
        let modules = [true, false].map(|has_defect| {
            let source = build_source(&app_name, has_defect);
            Guests::get_shared()
                .runtime
                .prepare_module(source.as_bytes(), &LIMITS)
                .expect("the guest is valid")
        });
        Self {
            app_name,
            cutover_time: Timestamp(cutover_us),
            files,
            live_inputs,
            modules,
            is_fixed_early: random.random_bool(0.3),
        }
    }

    /// In the order of each key's times, and then the live ones.
    pub fn list_inputs(&self) -> impl Iterator<Item = &PlannedInput> {
        self.files.iter().flatten().flatten().chain(&self.live_inputs)
    }

    async fn deploy_module(&self, client: &Client, has_defect: bool) {
        let PreparedModule { bytes: module, source_hash, .. } =
            self.modules[usize::from(!has_defect)].clone();
        let options =
            ReleaseOptions { starts_import: has_defect, ..ReleaseOptions::default() }.into();
        apply_change(
            client,
            Change::Deploy {
                app: self.app_name.clone(),
                module,
                source_hash,
                limits: LIMITS,
                options,
            },
        )
        .await;
    }

    pub async fn redrive_faults(&self, client: &Client) {
        // The next call repeats a failed one.
        drop(client.redrive_faults(&self.app_name, &FaultSelection::default(), None).await);
    }

    /// Returns the number of files that a run has continued.
    async fn import_files(
        &self,
        client: &Client,
        app: AppId,
        group_index: usize,
        seed: u64,
    ) -> u64 {
        let (mut random, mut continued_count) =
            (StdRng::seed_from_u64(seed ^ group_index as u64), 0);
        for file in &self.files[group_index] {
            // Concurrent runs of one file send overlapping batches, as retries do.
            let seeds = Vec::from_iter((0..random.random_range(1..=2)).map(|_| random.random()));
            let runs = seeds.into_iter().map(|seed| import_file(client, app, file, seed));
            continued_count += u64::from(join_all(runs).await.contains(&true));
            if self.is_fixed_early && random.random_bool(0.5) {
                self.deploy_module(client, false).await;
            }
            if random.random_bool(0.3) {
                self.redrive_faults(client).await;
            }
        }
        continued_count
    }

    /// Does what the cluster lacks, which after a restore can be anything. See [`Self::import_files`] for the result.
    pub async fn run_operator(&self, client: &Client, seed: u64) -> u64 {
        let (app, status) = loop {
            match client.find_application(&self.app_name).await {
                Ok(app) => {
                    if let Ok(Some(status)) =
                        client.describe_application(app).await.map(|status| status.import)
                    {
                        break (app, status);
                    }
                }
                Err(Error::UnknownApplication(_)) => self.deploy_module(client, true).await,
                Err(_) => {}
            }
            sleep(POLL_INTERVAL).await;
        };
        let mut continued_count = 0;
        if status.record_count < self.files.iter().flatten().flatten().count() as u64 {
            let data = format_input('X', 0, "a", 0);
            // A delayed request for an existing key could arrive after the end of the import.
            let early_input =
                AppendRecord { app, key: "early", idempotency_key: &[], data: data.as_bytes() };
            let imports = join_all(
                [0, 1].map(|group_index| self.import_files(client, app, group_index, seed)),
            );
            let (result, counts) = join(client.append(&early_input), imports).await;
            assert!(result.is_err(), "an open import has accepted a live input: {result:?}");
            continued_count = counts.into_iter().sum();
        }
        let directive = Directive {
            key: None,
            action: DirectiveAction::FinishImport { cutover_time: Some(self.cutover_time) },
        };
        apply_change(client, Change::IssueDirective { app: self.app_name.clone(), directive })
            .await;
        let send_live_inputs = async {
            for PlannedInput { key, data, .. } in &self.live_inputs {
                let record = AppendRecord {
                    app,
                    key,
                    idempotency_key: data.as_bytes(),
                    data: data.as_bytes(),
                };
                while client.append(&record).await.is_err() {
                    sleep(POLL_INTERVAL / 10).await;
                }
                sleep(POLL_INTERVAL / 2).await;
            }
        };
        let repair_faults = async {
            sleep(POLL_INTERVAL * (seed % 4) as u32).await;
            self.redrive_faults(client).await;
            self.deploy_module(client, false).await;
            self.redrive_faults(client).await;
        };
        join(send_live_inputs, repair_faults).await;
        continued_count
    }
}
