//! One workload's committed history: which states it has, and the replay that reaches one.

use std::{collections::VecDeque, ops::Range, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, DeploymentId, Error, InputOffset, Timestamp,
    deletion::Deletion,
    delta::DeltaBatch,
    deployment::{Boundary, Deployment},
    limits::MAX_CHUNK_BYTES,
    pause::Skip,
    shard::{WorkloadInfo, WorkloadQuery},
    step::{Position, SnapshotRecord},
};
use tailfold_runtime::{RuntimeError, Workload};
use tokio::time::{Instant, sleep};

use crate::{
    AuditError, Auditor, Period, StatePoint, TableLoader,
    auditor::LoadedProgram,
    deferred_job::DeferredJob,
    replay::{PendingMigration, Replay, create_mismatch},
    source::WorkloadSource,
    span::{ReadOptions, SpanReader, estimate_span_bytes},
};

/// Longer than a takeover may take.
pub const PROCESSING_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
const CONCURRENT_CHUNK_READS: usize = 8;
/// The lengths of the suffixes of a replay that are searched for a committed chain hash. Each step
/// stores one, and a busy workload has long steps.
const CHAIN_CHECK_SEARCH_INPUTS: [u64; 2] = [2, 2048];

/// One workload's history as of one moment, with a resolved period.
pub struct WorkloadHistory {
    pub auditor: Auditor,
    pub source: WorkloadSource,
    /// The requested period, as input offsets.
    pub range: Range<InputOffset>,
    /// The offset of the oldest state that is known to be inside the horizon.
    pub first_offset: InputOffset,
    pub committed: Position,
    pub boundaries: Vec<Boundary>,
    pub skips: Vec<Skip>,
    pub deletion: Option<Deletion>,
    pub initial_deployment: DeploymentId,
    deployments: Vec<Deployment>,
    /// `false` saves the search for a snapshot.
    may_have_snapshots: bool,
    /// The end of the latest delta, or 0.
    delta_offset: InputOffset,
}

impl WorkloadHistory {
    /// Resolves `period`, after waiting until the inputs before its times are processed. Refuses a key
    /// without inputs, so that a mistyped key has no state.
    pub async fn open(
        auditor: &Auditor,
        source: &WorkloadSource,
        period: Period,
    ) -> Result<Self, AuditError> {
        let count_inputs = async |point| match point {
            StatePoint::Time(time) => source.count_inputs(Some(time)).await.map(Some),
            _ => Ok(None),
        };
        // The latest state is always inside the horizon, and reading it needs no commit.
        let is_latest = (period.from, period.to) == (StatePoint::Latest, StatePoint::Latest);
        let (horizon_offset, from_count, to_count) = tokio::try_join!(
            async {
                if is_latest {
                    return Ok(Some(InputOffset(u64::MAX)));
                }
                match source.without_archive_retries().count_inputs(None).await {
                    Err(Error::ArchiveUnavailable(_)) => Ok(None),
                    result => result.map(Some),
                }
            },
            count_inputs(period.from),
            async {
                if period.to == period.from { Ok(None) } else { count_inputs(period.to).await }
            },
        )?;
        let to_count = if period.to == period.from { from_count } else { to_count };

        let required = from_count.max(to_count).unwrap_or_default();
        let info = wait_until_processed(
            &source.client,
            source.app,
            &source.key,
            Some(required),
            PROCESSING_TIMEOUT,
        )
        .await?
        .ok_or_else(|| Error::NotFound(format!("workload {:?}", source.key)))?;
        // Read after `info`, so that it has every deployment that `info` names.
        let deployments = source.list_deployments().await?;
        let WorkloadInfo {
            position: committed,
            initial_deployment,
            boundaries,
            skips,
            deletion,
            delta_offset,
            ..
        } = info;

        let last = committed.next_input_offset;
        let resolve_point = |first, point, input_count: Option<InputOffset>| match point {
            StatePoint::Earliest => Ok(first),
            StatePoint::Latest => Ok(last),
            StatePoint::Time(_) => Ok(input_count.expect("each time was counted")),
            StatePoint::Offset(requested) if requested < first => {
                Err(AuditError::OffsetBeforeHorizon { requested, first, last })
            }
            StatePoint::Offset(requested) if requested > last => {
                Err(AuditError::OffsetNotProcessed { requested, first, last })
            }
            StatePoint::Offset(requested) => Ok(requested),
        };
        let resolve_range = |first| {
            Ok::<_, AuditError>(
                resolve_point(first, period.from, from_count)?
                    ..resolve_point(first, period.to, to_count)?,
            )
        };
        let first = match (horizon_offset, resolve_range(InputOffset(0))) {
            (Some(offset), _) => offset,
            (None, Ok(range)) if range == (last..last) => last,
            (None, Ok(range)) if range.start <= range.end => {
                find_offset_inside_horizon(source, range.start).await?
            }
            (None, _) => source.count_inputs(None).await?,
        };
        let first = first.min(last);
        let range = resolve_range(first)?;
        if range.start > range.end {
            let message = format!(
                "the period ends before it starts: from_offset={}, to_offset={}",
                range.start, range.end
            );
            return Err(Error::InvalidRequest(message).into());
        }
        let auditor = auditor.with_workload(source);
        let source = source.clone();
        let first_offset = first.min(range.start);
        Ok(Self {
            auditor,
            source,
            range,
            first_offset,
            committed,
            boundaries,
            skips,
            initial_deployment,
            deployments,
            may_have_snapshots: true,
            deletion,
            delta_offset,
        })
    }

    /// Returns the history up to the position in `info`, without a request. Its replays read no
    /// outputs, because the chain hash of that position covers them.
    pub fn from_description(
        auditor: &Auditor,
        source: &WorkloadSource,
        info: &WorkloadInfo,
        deployments: Vec<Deployment>,
    ) -> Self {
        let end = info.position.next_input_offset;
        Self {
            auditor: auditor.with_workload(source),
            source: source.clone(),
            range: end..end,
            first_offset: end,
            committed: info.position,
            boundaries: info.boundaries.clone(),
            skips: info.skips.clone(),
            deletion: info.deletion,
            initial_deployment: info.initial_deployment,
            deployments,
            may_have_snapshots: info.snapshot_offset.0 > 0,
            delta_offset: info.delta_offset,
        }
    }

    /// Resets the history to what it was at `time`, which precedes the first input.
    pub fn rewind_before_first_input(&mut self, time: Timestamp) {
        let installed = self.deployments.iter().rfind(|deployment| {
            deployment.created_at <= time && deployment.includes_key(&self.source.key)
        });
        let deployment = installed.unwrap_or(&self.deployments[0]);
        (self.initial_deployment, self.committed) =
            (deployment.id, Position::new_initial(deployment));
        self.boundaries.clear();
    }

    pub fn get_deployment(&self, id: DeploymentId) -> Result<&Deployment, Error> {
        let deployment = self.deployments.iter().find(|deployment| deployment.id == id);
        deployment.ok_or_else(|| Error::NotFound(format!("deployment {id}")))
    }

    pub async fn load_program(&self, id: DeploymentId) -> Result<LoadedProgram, AuditError> {
        let WorkloadSource { client, app, key, .. } = &self.source;
        let deployment = self.get_deployment(id)?;
        let module = client.read_module(client.locate_shard(*app, key), *app, id);
        self.auditor.load_program(deployment, module).await
    }

    pub fn create_table_loader(&self) -> TableLoader {
        self.auditor.create_table_loader(&self.source)
    }

    pub fn create_reader(&self, range: Range<InputOffset>, includes_snapshots: bool) -> SpanReader {
        let (first_compared_offset, output_tail) = (self.first_offset, self.committed.output_tail);
        let options = ReadOptions { first_compared_offset, output_tail, includes_snapshots };
        SpanReader::new(self.source.clone(), range, options)
    }

    async fn prepare_workload(
        &self,
        snapshot: Option<SnapshotRecord>,
        deltas: DeltaBatch,
    ) -> Result<DeferredJob<Workload>, AuditError> {
        let Some(SnapshotRecord { manifest, chunk_offsets, .. }) = snapshot else {
            let program = self.load_program(self.initial_deployment).await?.program;
            return Ok(DeferredJob::new(move || Ok(Workload::new(&program)?)));
        };
        let program = self.load_program(manifest.running_deployment).await?.program;
        self.auditor
            .reservation
            .reserve_memory(chunk_offsets.len() * MAX_CHUNK_BYTES + deltas.get_size_bytes())
            .await?;
        let reads = stream::iter(chunk_offsets).map(|offset| self.source.read_chunk(offset));
        let chunks: Vec<Bytes> = reads.buffered(CONCURRENT_CHUNK_READS).try_collect().await?;
        let offset = manifest.position.next_input_offset;
        let restore = move || {
            if deltas.is_empty() {
                return Workload::restore(&program, &manifest, &chunks);
            }
            let mut workload = Workload::restore_tracked(&program, &manifest, &chunks)?;
            deltas
                .iter()
                .map_while(Result::ok)
                .try_for_each(|delta| workload.apply_delta(&delta))?;
            workload.stop_tracking();
            Ok(workload)
        };
        let restore = move || match restore() {
            Err(
                error @ (RuntimeError::InvalidSnapshot(_)
                | RuntimeError::InvalidDelta(_)
                | RuntimeError::ModuleMismatch { .. }),
            ) => Err(create_mismatch(offset, error.to_string())),
            result => Ok(result?),
        };
        Ok(DeferredJob::new(restore))
    }

    /// Returns the offset from which a replay of `range` compares outputs. One committed chain hash
    /// covers all earlier outputs, and a quiet workload has each of those in a different block.
    /// If the last input has one, returns that too, and no output needs to be compared.
    async fn find_first_compared_offset(
        &self,
        range: Range<InputOffset>,
    ) -> Result<(InputOffset, Option<[u8; 4]>), Error> {
        let start = range.start.max(self.first_offset);
        for input_count in CHAIN_CHECK_SEARCH_INPUTS {
            if start + 2 * input_count > range.end {
                break;
            }
            let suffix = range.end.0 - input_count..range.end.0;
            let (outputs, _) =
                self.source.read_outputs(suffix.clone(), self.committed.output_tail).await?;
            match outputs.iter().flatten().filter(|output| output.chain_check.is_some()).last() {
                Some(output) if output.input_offset + 1 == range.end => {
                    return Ok((range.end, output.chain_check));
                }
                Some(_) => return Ok((InputOffset(suffix.start), None)),
                None => {}
            }
        }
        Ok((start, None))
    }

    /// Returns a replay at `range.start` that has the migrations up to `range.end`.
    pub async fn start_replay(&self) -> Result<Replay, AuditError> {
        self.prepare_replay().await?.run_steps(&self.auditor).await
    }

    /// Like [`Self::start_replay`], but the caller can add steps to the last job.
    pub async fn prepare_replay(&self) -> Result<DeferredJob<Replay>, AuditError> {
        self.prepare_replay_through(self.range.end).await
    }

    /// Like [`Self::prepare_replay`], with the migrations before the input at `end`.
    pub async fn prepare_replay_through(
        &self,
        end: InputOffset,
    ) -> Result<DeferredJob<Replay>, AuditError> {
        let offset = self.range.start;
        let snapshot = match self.may_have_snapshots {
            true => self.source.find_snapshot(WorkloadQuery::SnapshotAtOrBefore { offset }).await?,
            false => None,
        };
        let mut start = snapshot
            .as_ref()
            .map(|found| found.manifest.position.next_input_offset)
            .unwrap_or_default();
        let through = if snapshot.is_some() { offset.min(self.delta_offset) } else { start };
        let deltas = self.source.read_deltas(&mut start, through).await?;
        self.auditor.reservation.reserve_memory(estimate_span_bytes(start..end)).await?;
        let (first_compared_offset, chain_check) =
            self.find_first_compared_offset(start..offset).await?;
        let options = ReadOptions {
            first_compared_offset,
            output_tail: self.committed.output_tail,
            includes_snapshots: false,
        };
        let reader = SpanReader::new(self.source.clone(), start..offset, options);

        let migrations = self.load_migrations(start..end).await?;
        let (key, skips, committed) = (self.source.key.clone(), self.skips.clone(), self.committed);
        let tables = self.create_table_loader();
        let job = self.prepare_workload(snapshot, deltas).await?.add_step(move |mut workload| {
            workload.set_skips(&skips);
            workload.set_key(key.as_str());
            Ok(Replay::new(workload, migrations).with_tables(tables))
        });
        let job = job.add_spans(&self.auditor, reader, Replay::replay_span).await?;
        Ok(job.add_step(move |replay| {
            if chain_check.is_some_and(|check| {
                check != replay.workload.get_position().chain_hash.get_prefix()
            }) {
                return Err(create_mismatch(InputOffset(offset.0 - 1), "the chain hash differs"));
            }
            replay.check_committed_position(&committed).map(|()| replay)
        }))
    }

    /// Compares `replay`, which has folded up to `range.end`, with the state that a takeover would
    /// restore there, if deltas contribute to that. Empties `range`.
    pub async fn compare_stored_deltas(
        &mut self,
        mut replay: Replay,
    ) -> Result<Replay, AuditError> {
        self.range.start = self.range.end;
        if self.delta_offset == InputOffset(0) {
            return Ok(replay);
        }
        let offset = self.range.end;
        let compare_states = move |mut restored: Replay| {
            let [stored, replayed] =
                [&mut restored, &mut replay].map(|state| state.workload.compute_state_digest());
            let description =
                format!("the deltas lead to state_digest={stored}, replayed_digest={replayed}");
            (stored == replayed)
                .then_some(replay)
                .ok_or_else(|| create_mismatch(offset, description))
        };
        self.prepare_replay().await?.add_step(compare_states).run_steps(&self.auditor).await
    }

    /// Returns the committed boundaries at the inputs in `range`.
    async fn load_migrations(
        &self,
        range: Range<InputOffset>,
    ) -> Result<VecDeque<PendingMigration>, AuditError> {
        let mut migrations = VecDeque::new();
        for boundary in &self.boundaries {
            if boundary.verdict.is_some() && range.contains(&boundary.input_offset) {
                let target = self.load_program(boundary.deployment).await?.program;
                migrations.push_back(PendingMigration { boundary: boundary.clone(), target });
            }
        }
        Ok(migrations)
    }

    /// Continues `replay`, which is at `range.end`, with the committed timers that are due by `time`.
    pub async fn fire_timers(
        &self,
        mut replay: Replay,
        time: Timestamp,
    ) -> Result<Replay, AuditError> {
        let (offset, committed) = (self.range.end, self.committed);
        if committed.get_point() <= offset.into() {
            return Ok(replay);
        }
        replay.migrations = self.load_migrations(offset..offset + 1).await?;
        let inputs = self.source.read_inputs(offset, 1).await?;
        let fire_timers = move || {
            let input = inputs.iter().next().transpose().map_err(Error::from)?;
            let input = input.ok_or_else(|| Error::NotFound(format!("input {offset}")))?;
            replay.fire_timers(&input, time, &committed).map(|()| replay)
        };
        self.auditor.run_job(fire_timers).await
    }

    /// Replays the spans of `reader`, and passes each span's input count to `report_progress`.
    pub async fn continue_replay(
        &self,
        mut replay: Replay,
        mut reader: SpanReader,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Replay, AuditError> {
        while let Some(span) = reader.read_span().await? {
            let start = replay.get_offset();
            replay =
                self.auditor.run_job(move || replay.replay_span(&span).map(|()| replay)).await?;
            report_progress(replay.get_offset().0 - start.0);
        }
        replay.check_committed_position(&self.committed)?;
        Ok(replay)
    }
}

/// Returns the offset from which a replay to `offset` starts, if that is inside the horizon.
/// Otherwise returns the first offset of the horizon, which is more likely to need the archive.
async fn find_offset_inside_horizon(
    source: &WorkloadSource,
    offset: InputOffset,
) -> Result<InputOffset, Error> {
    let snapshot = source.find_snapshot(WorkloadQuery::SnapshotAtOrBefore { offset }).await?;
    let start = snapshot.map(|found| found.manifest.position.next_input_offset).unwrap_or_default();
    // The state at `start` was live until the next input.
    let inputs = match source.read_inputs(start, 1).await {
        Err(Error::Trimmed { .. }) => return source.count_inputs(None).await,
        result => result?,
    };
    let Some(input) = inputs.iter().next().transpose()? else { return Ok(start) };
    match source.without_archive_retries().count_inputs(Some(input.timestamp)).await {
        Err(Error::BeforeHorizon { .. }) => source.count_inputs(None).await,
        Err(error) if !matches!(error, Error::ArchiveUnavailable(_)) => Err(error),
        // The shard checks the time before it reads the archive.
        _ => Ok(start),
    }
}

/// Returns the workload's description once at least `required` of its inputs are processed.
/// `None` requires every input that was acknowledged before the call.
pub async fn wait_until_processed(
    client: &Client,
    app: AppId,
    key: &str,
    mut required: Option<InputOffset>,
    timeout: Duration,
) -> Result<Option<WorkloadInfo>, AuditError> {
    let deadline = Instant::now() + timeout;
    let mut poll_interval = Duration::from_millis(1);
    loop {
        let info = client.describe_workload(app, key).await?;
        let processed =
            info.as_ref().map(|info| info.position.next_input_offset).unwrap_or_default();
        let input_tail = info.as_ref().map(|info| info.input_tail).unwrap_or_default();
        let required = *required.get_or_insert(input_tail);
        if processed >= required {
            return Ok(info);
        } else if let Some(pause) = info.and_then(|info| info.pause) {
            return Err(pause.build_error().into());
        }
        if Instant::now() >= deadline {
            return Err(AuditError::ProcessingTimeout { required, processed });
        }
        sleep(poll_interval).await;
        poll_interval = (poll_interval * 2).min(MAX_POLL_INTERVAL);
    }
}
