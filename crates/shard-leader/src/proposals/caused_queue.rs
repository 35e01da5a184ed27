//! Holds due timers and other shards' messages until their application's turn.
//!
//! A delivery counts toward the share of its sender. It waits for the disk and never for a guest, so
//! an outbox drains whatever its receivers do, and no cycle of senders can deadlock.

use std::collections::BTreeMap;

use tailfold_flow_control::{FairQueue, Shares, Tenant, WorkClass, WorkSize};
use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex,
    effect::TimerId,
    relay::{Delivery, InboundChannel},
};
use tailfold_service::Requester;
use tailfold_shard_state::{Command, ShardState};

#[derive(Default)]
pub(super) struct CausedQueue {
    /// Timers, then deliveries, which must not wait behind them.
    queues: [FairQueue<Command>; 2],
    /// Who waits for the queued delivery of each channel.
    requesters: BTreeMap<InboundChannel, Requester>,
}

fn get_tenant(app: AppId) -> Tenant {
    Tenant { class: WorkClass::Appends, app: Some(app), token_hash: None }
}

impl CausedQueue {
    pub fn get_size_bytes(&self) -> usize {
        self.queues.iter().map(FairQueue::get_size_bytes).sum()
    }

    pub fn push_timers(&mut self, app: AppId, timers: Vec<(WorkloadIndex, TimerId)>) {
        let (timer_count, command) = (timers.len(), Command::FireTimers { app, timers });
        let size = WorkSize::new(command.estimate_size_bytes(), timer_count);
        self.queues[0].push(get_tenant(app), command, size);
    }

    /// If the channel has a queued delivery, `requester` receives the receipt of that one instead of its
    /// earlier requester, which is returned.
    pub fn push_delivery(
        &mut self,
        state: &ShardState,
        delivery: Delivery,
        requester: Requester,
    ) -> Option<Requester> {
        let channel = delivery.channel;
        let replaced = self.requesters.insert(channel, requester);
        if replaced.is_none() {
            let (mut message_count, mut new_keys) = (0, hashbrown::HashSet::new());
            for message in delivery.messages.iter().flatten() {
                message_count += 1;
                if state.find_workload(channel.receiver, message.key).is_none() {
                    new_keys.insert(message.key);
                }
            }
            let mut size = WorkSize::new(delivery.messages.get_size_bytes(), message_count);
            size.cost += new_keys.into_iter().len() as u64 * WorkSize::NEW_WORKLOAD_COST;
            self.queues[1].push(
                get_tenant(channel.sender),
                Command::DeliverMessages(delivery),
                size,
            );
        }
        replaced
    }

    pub fn pop(
        &mut self,
        now: MonotonicTime,
        shares: &Shares,
        admits_timers: impl Fn(Option<AppId>) -> bool,
    ) -> Option<(Command, Option<Requester>)> {
        let [timers, deliveries] = &mut self.queues;
        let (_, command, _) = (timers.pop(now, shares, |tenant, _| admits_timers(tenant.app)))
            .or_else(|| deliveries.pop(now, shares, |_, _| true))?;
        let requester = match &command {
            Command::DeliverMessages(delivery) => self.requesters.remove(&delivery.channel),
            _ => None,
        };
        Some((command, requester))
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.requesters.into_values()
    }
}
