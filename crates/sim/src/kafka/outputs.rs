//! Every output of the Kafka clients' applications, as a native subscription returns it.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tailfold_client::{Cursor, OutputChunk, Start, SubscribeOptions};
use tailfold_protocol::{AppId, GroupId, OutputSequence, Timestamp, records::OutputBody};
use tokio::time::sleep;

use super::{ClientContext, MAX_CLOCK_JUMP, MAX_JUMP_DELAY, process::CLUSTER_ID};
use crate::check::{Violation, ensure};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// From a commit to its observation: at least the clocks' skew, and at most a round.
const AGES_MS: Range<i64> = -500..60_000;

#[derive(Clone, Debug)]
pub struct ObservedOutput {
    pub shard: GroupId,
    pub sequence: OutputSequence,
    /// The input, or `None` if it was rejected.
    pub value: Option<Vec<u8>>,
    pub commit_time_ms: i64,
    /// The true time at which it was received.
    pub observed_at: Timestamp,
}

/// Each input has one output, so a workload's outputs are also its saved inputs, in their order.
#[derive(Default)]
pub struct OutputLog {
    /// By application and key, then by output offset.
    pub workloads: BTreeMap<(AppId, String), Vec<ObservedOutput>>,
}

impl OutputLog {
    pub fn get_outputs(&self, app: AppId, key: &str) -> &[ObservedOutput] {
        self.workloads.get(&(app, key.to_owned())).map_or(&[], Vec::as_slice)
    }

    fn record_chunk(
        &mut self,
        app: AppId,
        chunk: &OutputChunk,
        observed_at: Timestamp,
        jumped_at: Timestamp,
    ) -> Result<(), Violation> {
        let follows_jump = observed_at.duration_since(jumped_at) < MAX_JUMP_DELAY;
        let jump_ms = if follows_jump { MAX_CLOCK_JUMP.as_millis() as i64 } else { 0 };
        for output in chunk.outputs.iter() {
            let output = output.expect("a node sends well-formed batches");
            let outputs = self.workloads.entry((app, output.key.to_owned())).or_default();
            let expected = outputs.len() as u64;
            ensure!(
                (output.offset.0, output.input_offset.0) == (expected, expected),
                Outputs,
                "application {app} has {output:?}, expected offset {expected}"
            );
            let value = match output.body {
                OutputBody::Data(data) => Some(data.to_vec()),
                OutputBody::Rejected { .. } => None,
            };
            let (shard, sequence) = (chunk.shard, output.sequence);
            let commit_time_ms = output.commit_time_ms.map_or(-1, u64::cast_signed);
            let age_ms = observed_at.0 / 1000 - commit_time_ms;
            ensure!(
                (AGES_MS.start..AGES_MS.end + jump_ms).contains(&age_ms),
                Timestamps,
                "{output:?} was received at {observed_at}"
            );
            outputs.push(ObservedOutput { shard, sequence, value, commit_time_ms, observed_at });
        }
        Ok(())
    }
}

/// Adds the outputs of `app` to the context's [`OutputLog`].
pub(super) async fn observe_outputs(context: ClientContext, app: AppId) -> Result<(), Violation> {
    let mut cursor = Cursor::new(CLUSTER_ID, app, "");
    for shard in context.client.get_cluster_map().list_shards() {
        cursor.set_position(shard, OutputSequence(0).into());
    }
    loop {
        let options =
            SubscribeOptions { start: Start::Cursor(cursor.clone()), ..Default::default() };
        if let Ok(mut subscription) = context.client.subscribe(app, options).await {
            while let Ok(chunk) = subscription.next_batch().await {
                let state = &mut *context.lock_state();
                state.outputs.record_chunk(app, &chunk, state.true_time, state.jumped_at)?;
            }
            cursor = subscription.get_cursor().clone();
        }
        sleep(RETRY_DELAY).await;
    }
}
