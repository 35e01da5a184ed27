//! The runbook of a restored cluster: resends under faults during its pause, and `resume --all`.

use std::time::Duration;

use tailfold_client::{Client, RestoreProgress};
use tailfold_protocol::{
    GroupId, Timestamp,
    message::{Request, Response},
    metadata::Change,
    shard::{ShardRequest, ShardResponse},
};
use tokio::time::sleep;

use super::{KEYS, Payments, SETTLEMENT_TIMEOUT, send_input};
use crate::{
    check::{Violation, ensure, fail},
    simulation::Simulation,
};

/// Producers also resend this period before the restored time, which the cluster has not lost.
const RESEND_OVERLAP: Duration = Duration::from_secs(2);
/// Exceeds the lifetime of idempotency keys.
const LONG_PAUSE: Duration = Duration::from_secs(26 * 60 * 60);
/// Short, so that rounds overlap the messages in flight.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Payments {
    pub fn record_restore(&mut self, time: Timestamp) {
        self.restored_time = Some(self.restored_time.map_or(time, |earlier| earlier.min(time)));
    }
}

async fn wait_for_drain(client: Client) {
    while !matches!(client.advance_restore_pause(None).await, Ok(RestoreProgress::Ended)) {
        sleep(DRAIN_POLL_INTERVAL).await;
    }
}

impl Simulation {
    /// Requires that no shard processes an input until the resumption.
    pub fn run_restore_pause(&mut self) -> Result<(), Violation> {
        let restored_time = self.payments.restored_time.take().expect("a restore is recorded");
        // The restored time can precede the first deployment.
        self.deploy_payments()?;
        let expected_count = self.count_processed_inputs()?;
        self.require_convergence()?;
        let clock_jump = self.world.scheduler.draw_item(&[Duration::ZERO, LONG_PAUSE]);
        self.world.scheduler.skipped_time += clock_jump;
        if !clock_jump.is_zero() {
            self.history.expire_idempotency_keys();
        }
        self.run_for(Duration::from_secs(4))?;

        self.start_resends(restored_time.saturating_sub(RESEND_OVERLAP));
        self.start_faults();
        self.run_for(self.profile.fault_duration / 2)?;
        self.stop_faults()?;
        self.wait_for_payment_tasks()?;
        let actual_count = self.count_processed_inputs()?;
        ensure!(
            actual_count == expected_count,
            Conservation,
            "a paused cluster has processed {actual_count} inputs, expected {expected_count}"
        );
        // The next faults can destroy other disks, so the replicas must have recovered from these.
        self.require_convergence()?;
        self.start_restore_drain()?;
        // Like a gateway, this task tests for the end of the drain while leaders and agents fail.
        let task = self.spawn_client_task(wait_for_drain);
        self.payments.tasks.push(task);
        self.start_faults();
        self.run_for(self.profile.fault_duration / 4)?;
        self.stop_faults()?;
        self.complete_restore_drain()
    }

    pub fn start_restore_drain(&mut self) -> Result<(), Violation> {
        let request = self.build_change_request(Change::StartRestoreDrain);
        self.require_response(GroupId::METADATA, request).map(drop)
    }

    pub fn complete_restore_drain(&mut self) -> Result<(), Violation> {
        let task = self.spawn_client_task(wait_for_drain);
        let has_ended = self.run_until(SETTLEMENT_TIMEOUT, |_| task.is_finished())?;
        ensure!(has_ended, Liveness, "the drain of the restored cluster does not end");
        Ok(())
    }

    /// Resends each account's inputs after `start` in their order.
    fn start_resends(&mut self, start: Timestamp) {
        let mut inputs = std::mem::take(&mut *self.payments.sent_inputs.lock());
        inputs.sort_by_key(|input| input.offset);
        let earlier_inputs = inputs.extract_if(.., |input| input.timestamp <= start);
        self.payments.sent_inputs.lock().extend(earlier_inputs);
        self.payments.resent_count += inputs.len() as u64;
        for account in 0..KEYS.len() {
            let fields = inputs.iter().map(|input| input.fields);
            let resends: Vec<_> =
                fields.filter(|[_, id, _]| *id as usize % KEYS.len() == account).collect();
            let sent_inputs = self.payments.sent_inputs.clone();
            let task = self.spawn_client_task(async move |client| {
                for fields in resends {
                    send_input(&client, fields, &sent_inputs).await;
                }
            });
            self.payments.tasks.push(task);
        }
    }

    fn count_processed_inputs(&mut self) -> Result<u64, Violation> {
        let mut input_count = 0;
        for shard in self.world.config.initial_map.list_shards() {
            match self.require_response(shard, Request::Shard(ShardRequest::GetStatus))? {
                Response::Shard(ShardResponse::Status(status)) => {
                    input_count += status.processed_input_count
                }
                other => fail!(Liveness, "shard {shard} has no status: {other:?}"),
            }
        }
        Ok(input_count)
    }
}
