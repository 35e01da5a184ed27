//! Supplies the input digest for steps that consume inputs whose digests the shard no longer holds.
//!
//! The shard refuses the first such step with [`StepVerdict::DigestUnavailable`], and the agent
//! sends it again. From then on the workload's steps wait here while the leader reads their inputs
//! from its store, off the lane. Each is proposed with the digest of those committed inputs, so
//! every replica evaluates the same condition without a read.
//!
//! # Invariants
//!
//! - A workload's steps are proposed in the order of their arrival.
//! - A backlog that has steps is in exactly one of `runnable`, `delayed` and `reader`.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use tailfold_protocol::{
    InputOffset, MonotonicTime, NodeId, WorkloadIndex,
    input_digest::InputDigest,
    step::{StepBatch, StepVerdict},
};
use tailfold_service::{Context, StoreReader};
use tailfold_shard_state::{Command, ShardState, Workload};
use tailfold_storage::{GroupStore, Query, ReadResult};

use crate::proposals::Proposals;

const MAX_RUNNING_READS: usize = 16;
/// Bounds the inputs that one poll hashes on the lane, plus one read of about 1 MiB.
const MAX_HASHED_BYTES_PER_POLL: usize = 1 << 20;
const READ_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The interval at which a step is checked while it waits for the commit of its last inputs.
const COMMIT_CHECK_INTERVAL: Duration = Duration::from_millis(1);

struct WaitingStep {
    agent: NodeId,
    inputs: Range<InputOffset>,
    encoding: StepBatch,
}

#[derive(Default)]
struct Backlog {
    steps: VecDeque<WaitingStep>,
    /// The offset of the input of `digests[0]`.
    first_offset: InputOffset,
    digests: VecDeque<InputDigest>,
}

impl Backlog {
    fn get_read_offset(&self) -> InputOffset {
        self.first_offset + self.digests.len() as u64
    }

    /// Discards the digests before `inputs`, and sums theirs if all have been read. The next step
    /// can read the last of `inputs` again.
    fn find_digest(&mut self, inputs: &Range<InputOffset>) -> Option<InputDigest> {
        if (self.first_offset..self.get_read_offset()).contains(&inputs.start) {
            self.digests.drain(..(inputs.start.0 - self.first_offset.0) as usize);
        } else {
            self.digests = VecDeque::new();
        }
        self.first_offset = inputs.start;
        let count = (inputs.end.0 - inputs.start.0) as usize;
        (self.digests.len() >= count).then(|| self.digests.range(..count).copied().sum())
    }
}

#[derive(Default)]
pub(crate) struct BacklogDigests {
    backlogs: BTreeMap<WorkloadIndex, Backlog>,
    runnable: VecDeque<WorkloadIndex>,
    delayed: Vec<WorkloadIndex>,
    /// When the `delayed` backlogs become runnable.
    retry_at: Option<MonotonicTime>,
    reader: StoreReader<WorkloadIndex>,
    waiting_bytes: usize,
}

impl BacklogDigests {
    /// Returns the size of the steps that wait for a digest.
    pub fn get_waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Starts or stops holding the steps of a workload.
    #[inline]
    pub fn record_verdict(
        &mut self,
        index: WorkloadIndex,
        verdict: StepVerdict,
        workload: &Workload,
    ) {
        if verdict == StepVerdict::DigestUnavailable {
            self.backlogs.entry(index).or_default();
        } else if self.backlogs.get(&index).is_some_and(|backlog| backlog.steps.is_empty())
            && workload.has_digests_from(workload.position.next_input_offset)
        {
            self.backlogs.remove(&index);
        }
    }

    /// Holds the steps of workloads with a backlog, and returns the others. `get_input_tail`
    /// includes the proposed inputs that were sent to agents.
    #[inline]
    pub fn hold_steps(
        &mut self,
        agent: NodeId,
        steps: StepBatch,
        get_input_tail: impl Fn(WorkloadIndex) -> InputOffset,
    ) -> StepBatch {
        if self.backlogs.is_empty() {
            return steps;
        }
        let mut other_steps = StepBatch(Vec::with_capacity(steps.get_size_bytes()));
        for step in steps.iter().map_while(Result::ok) {
            let inputs = step.get_input_range();
            match self.backlogs.get_mut(&step.workload) {
                Some(backlog) if inputs.end <= get_input_tail(step.workload) => {
                    let mut encoding = StepBatch::default();
                    encoding.push(&step);
                    self.waiting_bytes += encoding.get_size_bytes();
                    self.runnable.extend(backlog.steps.is_empty().then_some(step.workload));
                    backlog.steps.push_back(WaitingStep { agent, inputs, encoding });
                }
                _ => other_steps.push(&step),
            }
        }
        other_steps
    }

    /// Proposes the steps whose digests are known, and returns the time of the next call.
    pub fn poll(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        proposals: &mut Proposals,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            self.runnable.extend(self.delayed.drain(..));
        }
        let mut hashed_bytes = 0;
        while hashed_bytes < MAX_HASHED_BYTES_PER_POLL {
            match self.reader.take_result() {
                Some((index, Ok(ReadResult::Inputs(inputs)))) if !inputs.is_empty() => {
                    let backlog = self.backlogs.get_mut(&index).expect("the backlog has steps");
                    let records = inputs.iter().map(|input| input.expect("the store encoded it"));
                    backlog.digests.extend(records.map(|input| InputDigest::from_input(&input)));
                    hashed_bytes += inputs.get_size_bytes();
                    self.runnable.push_back(index);
                }
                Some((index, result)) => {
                    let (shard, error) = (context.group, result.err());
                    tracing::warn!(%shard, workload = %index, ?error, "cannot read a step's inputs");
                    self.delay_backlog(index, now + READ_RETRY_DELAY);
                }
                None if self.reader.get_running_count() >= MAX_RUNNING_READS => {
                    return self.retry_at;
                }
                None => match self.runnable.pop_front() {
                    Some(index) => self.advance_backlog(context, state, store, proposals, index),
                    None => return self.retry_at,
                },
            }
        }
        Some(now)
    }

    fn delay_backlog(&mut self, index: WorkloadIndex, retry_at: MonotonicTime) {
        self.delayed.push(index);
        self.retry_at.get_or_insert(retry_at);
    }

    /// Proposes a backlog's steps until one needs a read or a commit.
    fn advance_backlog(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        store: &GroupStore,
        proposals: &mut Proposals,
        index: WorkloadIndex,
    ) {
        let backlog = self.backlogs.get_mut(&index).expect("a runnable backlog has steps");
        let workload = state.get_workload(index).expect("a verdict named the workload");
        while let Some(inputs) = backlog.steps.front().map(|step| step.inputs.clone()) {
            let is_stale = inputs.start < workload.position.next_input_offset;
            let stored_digest = if is_stale || workload.has_digests_from(inputs.start) {
                None
            } else if inputs.end > workload.input_tail {
                return self.delay_backlog(index, context.now.monotonic + COMMIT_CHECK_INTERVAL);
            } else if let Some(digest) = backlog.find_digest(&inputs) {
                Some(digest)
            } else {
                let from = backlog.get_read_offset();
                let end =
                    backlog.steps.back().map_or(inputs.end, |last| last.inputs.end.max(inputs.end));
                let limit = u32::try_from(end.0 - from.0).unwrap_or(u32::MAX);
                let query = Query::Inputs { workload: index, from, limit };
                return self.reader.start_query(context, store, query, index);
            };
            let WaitingStep { agent, encoding, .. } =
                backlog.steps.pop_front().expect("it is the front");
            self.waiting_bytes -= encoding.get_size_bytes();
            proposals.push_command(match stored_digest {
                Some(stored_digest) => {
                    Command::BacklogStep { agent, step: encoding, stored_digest }
                }
                None => Command::Steps { agent, steps: encoding },
            });
        }
        backlog.digests = VecDeque::new();
    }
}
