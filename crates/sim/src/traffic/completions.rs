//! Passes the results of appends, reads and subscriptions to the history.

use tailfold_client::core::{OutputChunk, SubscriptionId};
use tailfold_protocol::{
    Error, GroupId, InputOffset, NodeId, OutputOffset,
    message::Response,
    shard::{ShardResponse, SubscriptionStart, WorkloadQuery},
};

use super::{Completion, Read};
use crate::{
    check::{Tails, Violation, ensure, fail},
    simulation::Simulation,
};

impl Simulation {
    pub fn handle_completions(&mut self) -> Result<(), Violation> {
        while let Ok(completion) = self.traffic.completions.try_recv() {
            match completion {
                Completion::Append { ids, result } => {
                    if result.is_ok() {
                        self.faults.handle_acknowledgement(self.world.scheduler.now);
                        let time = self.get_true_time();
                        self.traffic.acknowledgement_times.extend(ids.iter().map(|id| (*id, time)));
                    }
                    for (position, id) in ids.into_iter().enumerate() {
                        let result = result
                            .as_ref()
                            .map(|result| (result.outcomes[position], result.timestamp));
                        tracing::debug!(id, ?result, "append completed");
                        self.history.observe_append(id, result, self.get_true_time())?;
                    }
                }
                Completion::Read(read, result) => self.observe_read(&read, &result)?,
                Completion::Chunk { client, shard, result: Ok(chunk) } => {
                    self.observe_chunk(client, shard, &chunk)?
                }
                Completion::Chunk { client, shard, result: Err(error) } => {
                    if let Error::PositionLost { resume, .. } = error.clone()
                        && self.profile.variant.has_restores()
                        && let Some(cursor) = self.traffic.cursors.get_mut(&(client, shard))
                    {
                        cursor.start = resume.into();
                    }
                    if matches!(error, Error::Trimmed { .. }) {
                        ensure!(
                            self.profile.short_audit_horizon.is_some(),
                            Audit,
                            "a subscription failed: {error}"
                        );
                        self.traffic.cursors.remove(&(client, shard));
                        self.traffic.skip_count += 1;
                    }
                    ensure!(
                        !matches!(error, Error::InvalidRequest(_)),
                        Durability,
                        "a subscription failed: {error}"
                    );
                    self.subscribe(client, shard);
                }
            }
        }
        Ok(())
    }

    fn observe_chunk(
        &mut self,
        client: NodeId,
        shard: GroupId,
        chunk: &OutputChunk,
    ) -> Result<(), Violation> {
        let horizon_start = self.history.get_max_horizon_start(self.get_true_time());
        let cursor =
            self.traffic.cursors.get_mut(&(client, shard)).expect("a subscription has a cursor");
        // A subscription from `Earliest` starts at the horizon without an error.
        let has_skipped = matches!(cursor.start, SubscriptionStart::Earliest)
            && self.profile.short_audit_horizon.is_some()
            && chunk.next_sequence.0 > chunk.outputs.iter().count() as u64;
        self.traffic.skip_count += u64::from(has_skipped);
        cursor.start = chunk.get_position(chunk.next_sequence).into();
        for output in chunk.outputs.iter() {
            let output = output.expect("a node sends well-formed batches");
            let Some(workload) = self.traffic.keys.iter().position(|key| key == output.key) else {
                fail!(Outputs, "{client} received {output:?} of an unknown workload");
            };
            let first_offset =
                self.profile.short_audit_horizon.map_or(OutputOffset(0), |_| output.offset);
            let next_offset = cursor.next_offsets.insert(workload, output.offset + 1);
            let history = &mut self.history.workloads[workload];
            // An output that the subscription has omitted is expired, and so is its input.
            if next_offset.is_none()
                && let Some((_, (input_offset, _))) =
                    history.outputs.range(..output.offset).next_back()
            {
                history.trims.push((*input_offset + 1, horizon_start));
            }
            let expected = next_offset.unwrap_or(first_offset);
            ensure!(
                output.offset == expected,
                Outputs,
                "{client} received {output:?}, expected offset {expected}"
            );
            self.history.observe_output(
                workload,
                output.offset,
                output.input_offset,
                output.body,
            )?;
        }
        if let Some((core, _)) = self.world.access_client(client) {
            core.add_credit(SubscriptionId(shard.0.into()), chunk.outputs.get_size_bytes() as u32);
        }
        Ok(())
    }

    pub fn observe_read(
        &mut self,
        read: &Read,
        result: &Result<Response, Error>,
    ) -> Result<(), Violation> {
        let (now, history) = (self.get_true_time(), &mut self.history);
        let &Read { workload, earlier_tails, sent_at, ref query } = read;
        let result = result.as_ref().map(|response| match response {
            Response::Shard(response) => response,
            other => panic!("a read returned {other:?}"),
        });
        match (query, result) {
            (&WorkloadQuery::Inputs { from, .. }, Ok(ShardResponse::Inputs(batch))) => {
                history.observe_inputs(workload, from, earlier_tails, batch, now)
            }
            (WorkloadQuery::Inputs { .. }, Err(&Error::Trimmed { first, .. })) => {
                let horizon_start = history.get_max_horizon_start(now);
                history.workloads[workload].trims.push((InputOffset(first), horizon_start));
                Ok(())
            }
            (&WorkloadQuery::Outputs { from, .. }, Ok(ShardResponse::Outputs(batch))) => {
                history.observe_outputs(workload, from, earlier_tails, batch)
            }
            (WorkloadQuery::Describe, Ok(ShardResponse::Workload(info))) => {
                let tails = info.as_ref().map(|info| Tails {
                    input: info.input_tail,
                    output: info.position.output_tail,
                });
                history.observe_tails(workload, earlier_tails, tails.unwrap_or_default())
            }
            (
                &WorkloadQuery::OffsetAtTime { time: Some(time) },
                Ok(&ShardResponse::Offset(offset)),
            ) => history.observe_offset_at_time(workload, time, sent_at, Ok(offset), now),
            (&WorkloadQuery::OffsetAtTime { time: Some(time) }, Err(error)) => {
                history.observe_offset_at_time(workload, time, sent_at, Err(error), now)
            }
            _ => Ok(()),
        }
    }
}
