//! One subscription's position and credit.

use std::sync::Arc;

use tailfold_flow_control::{Tenant, WorkClass};
use tailfold_protocol::{
    Error, MonotonicTime, OutputSequence,
    access::has_prefix,
    codec::batch::measure_batch,
    records::{KeyedOutput, KeyedOutputBatch, OutputRecord},
};
use tailfold_service::{Context, Requester, Session};
use tailfold_shard_state::{ShardState, Workload};
use tailfold_storage::{ReadGuard, SequencedOutputBatch};

use super::{
    CURSOR_INTERVAL,
    feeds::{FeedId, OutputScope},
};

const MAX_BATCH_BYTES: usize = 256 << 10;

pub(super) struct Subscription {
    pub session: Session,
    pub scope: OutputScope,
    pub feed: FeedId,
    pub next_sequence: OutputSequence,
    /// The outputs below this sequence had expired when the subscription started.
    pub first_unexpired: OutputSequence,
    /// Negative after a batch that exceeded the remaining credit.
    pub credit_bytes: i64,
    /// The `next_sequence` and the time of the last response.
    pub last_sent: (OutputSequence, MonotonicTime),
    /// The number of stored outputs, of any application, that is expected to fill a batch.
    pub read_limit: u32,
    /// Dropping it cancels the running read.
    pub read_guard: Arc<ReadGuard>,
}

impl Subscription {
    pub fn get_tenant(&self, class: WorkClass) -> Tenant {
        Tenant { class, app: Some(self.scope.app), token_hash: self.session.token_hash }
    }

    pub fn get_batch_limit(&self) -> usize {
        self.credit_bytes.clamp(0, MAX_BATCH_BYTES as i64) as usize
    }

    pub fn send_outputs(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        requester: Requester,
        outputs: KeyedOutputBatch,
    ) {
        // The subscriber returns credit for the size that the batch has in its version.
        let version = context.network.get_wire_version(requester.connection);
        self.credit_bytes -= measure_batch::<KeyedOutputBatch>(version, &outputs.0) as i64;
        self.last_sent = (self.next_sequence, context.now.monotonic);
        let response =
            state.history.build_response(outputs, self.next_sequence, state.active_version);
        requester.send_shard_result(context, Ok(response));
    }

    /// Sends the matching outputs of `stored`, as far as the credit allows.
    pub fn send_history(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        requester: Requester,
        key_prefix: &str,
        stored: &SequencedOutputBatch,
    ) -> Result<(), Error> {
        let mut outputs = KeyedOutputBatch::default();
        let is_unverified = self.next_sequence < self.first_unexpired;
        self.read_limit = self.read_limit.saturating_mul(2);
        for (read_count, output) in (1..).zip(stored.iter()) {
            let output = output?;
            let workload = &state.workloads[output.workload];
            self.next_sequence = output.sequence + 1;
            if workload.app == self.scope.app
                && (self.scope.includes_imported || !output.record.is_imported)
                && has_prefix(&workload.key, key_prefix)
            {
                if output.sequence < self.first_unexpired {
                    let [requested, first] = [output.sequence, self.first_unexpired]
                        .map(|sequence| state.history.get_public_sequence(sequence).0);
                    return Err(Error::Trimmed { requested, first });
                }
                let time_ms = output.commit_time_ms.unwrap_or_else(|| {
                    let bound = state.output_times.find_commit_bound(output.sequence);
                    bound.unwrap_or(state.time).get_unsigned_millis()
                });
                outputs.push(&build_output(workload, output.sequence, time_ms, &output.record));
                if outputs.get_size_bytes() >= self.get_batch_limit() {
                    self.read_limit = read_count + read_count / 4 + 1;
                    break;
                }
            }
        }
        if !outputs.is_empty()
            || (is_unverified && self.next_sequence >= self.first_unexpired)
            || context.now.monotonic >= self.last_sent.1 + CURSOR_INTERVAL
        {
            self.send_outputs(context, state, requester, outputs);
        }
        Ok(())
    }
}

#[inline]
pub(super) fn build_output<'a>(
    workload: &'a Workload,
    sequence: OutputSequence,
    commit_time_ms: u64,
    output: &OutputRecord<'a>,
) -> KeyedOutput<'a> {
    let OutputRecord { offset, input_offset, timer_id, body, is_imported, .. } = *output;
    let commit_time_ms = Some(commit_time_ms);
    KeyedOutput {
        sequence,
        commit_time_ms,
        key: &workload.key,
        offset,
        input_offset,
        timer_id,
        body,
        is_imported,
    }
}
