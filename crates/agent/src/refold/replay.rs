//! Rebuilds a state without its unverified deltas, one short job at a time.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_protocol::{
    AppId, ChunkOffset, DeploymentId, InputOffset,
    delta::DeltaBatch,
    deployment::Boundary,
    pause::Skip,
    shard::{ShardResponse, WorkloadQuery},
};
use tailfold_runtime::{
    MissingTableData, Program, RuntimeError, SnapshotDecoder, UnverifiedTail, Workload,
};
use tailfold_table::TableView;

use crate::{
    inputs::InputRun,
    instance::{FoldCost, FoldTask, WorkloadInstance},
    uncommitted_results::UncommittedResults,
};

const JOB_QUANTUM_NS: u64 = 10_000_000;
const MAX_INPUTS_PER_READ: u64 = 1024;

/// A statement about a workload's committed history, with all that defines its fold.
pub struct RefoldPlan {
    pub tail: UnverifiedTail,
    pub app: AppId,
    pub key: Arc<str>,
    pub tables: Arc<TableView>,
    pub initial_deployment: DeploymentId,
    pub boundaries: Vec<Boundary>,
    pub skips: Box<[Skip]>,
    /// The memory of the instance that the refold duplicates.
    pub size_bytes: usize,
}

enum Stage {
    FindingSnapshot,
    /// With the chunks that remain, the next one last.
    Decoding(Box<SnapshotDecoder>, Vec<ChunkOffset>),
    /// Folds the inputs below `fold_end`, and then applies deltas.
    Replaying {
        instance: Box<WorkloadInstance>,
        inputs: Option<InputRun>,
        fold_end: InputOffset,
    },
    Confirmed,
}

pub struct Replay {
    pub plan: RefoldPlan,
    /// What the last job lacked.
    pub missing_table_data: Option<MissingTableData>,
    programs: BTreeMap<DeploymentId, Program>,
    stage: Stage,
}

impl RefoldPlan {
    /// Returns the start of the next inputs to refold from `offset` on, or the end of the tail.
    fn find_next_start(&self, offset: InputOffset) -> InputOffset {
        let range = self.tail.ranges.find_range(offset);
        range.map_or(self.tail.end.next_input_offset, |range| range.start)
    }

    fn list_boundaries_after(&self, deployment: DeploymentId) -> impl Iterator<Item = &Boundary> {
        let passed = deployment + 1..=self.tail.end.deployment;
        self.boundaries.iter().filter(move |boundary| passed.contains(&boundary.deployment))
    }
}

impl Replay {
    pub fn new(plan: RefoldPlan) -> Self {
        Self {
            plan,
            missing_table_data: None,
            programs: BTreeMap::new(),
            stage: Stage::FindingSnapshot,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self.stage, Stage::Confirmed)
    }

    /// Returns whether a migration precedes the end of the tail, once the snapshot is known.
    pub fn has_migration(&self) -> bool {
        self.programs.len() > 1
    }

    /// Returns the read whose response the next job needs, if it needs one.
    pub fn build_query(&self) -> Option<WorkloadQuery> {
        match &self.stage {
            Stage::FindingSnapshot => {
                let offset = self.plan.find_next_start(InputOffset(0));
                Some(WorkloadQuery::SnapshotAtOrBefore { offset })
            }
            Stage::Decoding(_, offsets) => Some(WorkloadQuery::Chunk { offset: *offsets.last()? }),
            Stage::Replaying { instance, inputs, fold_end } => match instance.get_offset() {
                after if after >= *fold_end => {
                    Some(WorkloadQuery::Deltas { after, through: self.plan.find_next_start(after) })
                }
                from => {
                    let limit = MAX_INPUTS_PER_READ.min(fold_end.0 - from.0) as u32;
                    inputs.is_none().then_some(WorkloadQuery::Inputs { from, limit })
                }
            },
            Stage::Confirmed => None,
        }
    }

    /// Returns whether the replay has every program that it needs from `response` on.
    pub fn load_programs(
        &mut self,
        response: Option<&ShardResponse>,
        mut load_program: impl FnMut(DeploymentId) -> Option<Program>,
    ) -> bool {
        let Some(ShardResponse::Snapshot(snapshot)) = response else { return true };
        let (running, passed) = match snapshot {
            Some(record) => {
                (record.manifest.running_deployment, record.manifest.position.deployment)
            }
            None => (self.plan.initial_deployment, self.plan.initial_deployment),
        };
        let targets = self.plan.list_boundaries_after(passed).map(|boundary| boundary.deployment);
        let ids = Vec::from_iter(std::iter::once(running).chain(targets));
        self.programs = ids.iter().filter_map(|id| Some((*id, load_program(*id)?))).collect();
        self.programs.len() == ids.len()
    }

    /// Uses the response to [`Self::build_query`]. [`RuntimeError::InvalidDelta`] means that the stored
    /// deltas lead to another state than the inputs do.
    pub fn run_job(&mut self, response: Option<ShardResponse>) -> Result<FoldCost, RuntimeError> {
        let mut cost = FoldCost::default();
        match (&mut self.stage, response) {
            (Stage::FindingSnapshot, Some(ShardResponse::Snapshot(None))) => {
                self.begin_replay(Workload::new(&self.programs[&self.plan.initial_deployment])?);
            }
            (Stage::FindingSnapshot, Some(ShardResponse::Snapshot(Some(record)))) => {
                let program = &self.programs[&record.manifest.running_deployment];
                let decoder = SnapshotDecoder::new(program, &record.manifest, true)?;
                let offsets = record.chunk_offsets.into_iter().rev().collect();
                self.stage = Stage::Decoding(Box::new(decoder), offsets);
            }
            (Stage::Decoding(decoder, offsets), Some(ShardResponse::Bytes(chunk))) => {
                offsets.pop();
                decoder.decode_chunk(&chunk)?;
            }
            (Stage::Decoding(..), None) => {
                if let Stage::Decoding(decoder, _) =
                    std::mem::replace(&mut self.stage, Stage::FindingSnapshot)
                {
                    self.begin_replay(Workload::from_decoder(*decoder)?);
                }
            }
            (Stage::Replaying { instance, fold_end, .. }, Some(ShardResponse::Deltas(page))) => {
                let next_start = self.plan.find_next_start(instance.get_offset());
                *fold_end = apply_deltas(&mut instance.workload, &page, next_start)?;
            }
            (Stage::Replaying { inputs, .. }, Some(ShardResponse::Inputs(batch))) => {
                *inputs = InputRun::from_batch(batch);
                cost = self.fold_inputs()?;
            }
            (Stage::Replaying { .. }, None) => cost = self.fold_inputs()?,
            _ => return Err(RuntimeError::Host("the response does not match its query".into())),
        }
        self.select_next_stage()?;
        Ok(cost)
    }

    fn begin_replay(&mut self, mut workload: Workload) {
        workload.set_skips(&self.plan.skips);
        workload.set_key(self.plan.key.clone());
        workload.set_table_source(self.plan.tables.clone());
        let instance = Box::new(WorkloadInstance::new(workload, None));
        self.stage = Stage::Replaying { instance, inputs: None, fold_end: InputOffset(0) };
    }

    fn fold_inputs(&mut self) -> Result<FoldCost, RuntimeError> {
        let Stage::Replaying { instance, inputs, fold_end } = &mut self.stage else {
            unreachable!("only a replay has inputs");
        };
        let position = instance.workload.get_position();
        let offset = position.next_input_offset;
        let mut run = inputs.take();
        let Some(run) = run.take_if(|run| run.seek_input(offset).is_some()) else {
            return Err(RuntimeError::Host(format!("the shard did not return input {offset}")));
        };
        let (due, later): (Vec<_>, Vec<_>) = (self.plan.list_boundaries_after(position.deployment))
            .partition(|boundary| boundary.input_offset == offset);
        let migrations =
            due.into_iter().map(|next| (next.clone(), self.programs[&next.deployment].clone()));
        let mut task = FoldTask {
            run,
            migrations: migrations.collect(),
            limit: later.first().map_or(*fold_end, |next| next.input_offset.min(*fold_end)),
            budget_ns: JOB_QUANTUM_NS,
            gas_allowance: u64::MAX,
        };
        // The next delta is then checked against the memory itself, and not against tracked changes.
        instance.workload.stop_tracking();
        instance.results = UncommittedResults::new(position);
        let cost = match instance.run_task(&mut task) {
            Err(RuntimeError::TableUnavailable(missing)) => {
                (self.stage, self.missing_table_data) = (Stage::FindingSnapshot, Some(missing));
                return Ok(FoldCost::default());
            }
            result => result?,
        };
        self.missing_table_data = instance.missing_table_data.take().map(|missing| *missing);
        *inputs = Some(task.run).filter(|run| instance.get_offset() < run.get_end());
        Ok(cost)
    }

    /// Starts to fold at an unverified range, and compares the state at the end of the tail.
    fn select_next_stage(&mut self) -> Result<(), RuntimeError> {
        let Stage::Replaying { instance, fold_end, .. } = &mut self.stage else { return Ok(()) };
        let (UnverifiedTail { ranges, end, checksum }, offset) =
            (&self.plan.tail, instance.get_offset());
        if let Some(range) = ranges.find_range(offset).filter(|range| range.start <= offset) {
            *fold_end = range.end;
        } else if offset >= end.next_input_offset {
            let (expected, workload) = ((*end, *checksum), &instance.workload);
            let actual = (workload.get_position(), workload.compute_memory_checksum());
            if actual != expected {
                return Err(RuntimeError::InvalidDelta(format!(
                    "from_deltas={expected:x?}, from_inputs={actual:x?}"
                )));
            }
            self.stage = Stage::Confirmed;
        }
        Ok(())
    }
}

/// Applies the deltas of `page` up to its first gap, and returns the offset up to which to fold.
fn apply_deltas(
    workload: &mut Workload,
    page: &DeltaBatch,
    next_start: InputOffset,
) -> Result<InputOffset, RuntimeError> {
    let mut fold_end = next_start;
    for delta in page.iter().map_while(Result::ok) {
        if !delta.applies_at(workload.get_position().next_input_offset) {
            return Ok(delta.start);
        }
        workload.apply_delta(&delta)?;
        fold_end = delta.end.next_input_offset;
    }
    Ok(fold_end)
}
