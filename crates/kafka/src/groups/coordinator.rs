//! One task for each group that this gateway coordinates.
//!
//! The task runs the waiting operations, stores their changes in one write, and only then releases
//! their responses. If the write fails, the task ends and its clients look for the coordinator again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailfold_protocol::{
    AppId, Error, GroupId,
    kafka::{COORDINATOR_LEASE, GroupKey, GroupOffsets, GroupUpdate, KafkaCommand, KafkaResponse},
};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::{
    fence::{ChangeFence, ConnectionStamp, StampCounter},
    membership::Membership,
};
use crate::broker::Broker;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(1500);
/// A group without a fence counts as taken over, which costs its consumers one retry.
const MAX_FENCE_COUNT: usize = 16_384;

pub(super) type Operation = Box<dyn FnOnce(&mut Group, Instant) + Send>;

/// The coordinator's copy of a group.
pub(super) struct Group {
    pub membership: Membership,
    pub fence: Arc<Mutex<ChangeFence>>,
    offsets: GroupOffsets,
    update: Option<GroupUpdate>,
}

impl Group {
    pub fn list_applications(&self) -> impl Iterator<Item = AppId> {
        self.offsets.keys().map(|(app, _)| *app)
    }

    /// The write that follows proves that no other coordinator has newer offsets.
    pub fn read_offsets(&mut self) -> GroupOffsets {
        self.update.get_or_insert_default();
        self.offsets.clone()
    }

    pub fn commit_offsets(&mut self, offsets: GroupOffsets) {
        self.offsets.extend(offsets.clone());
        self.update.get_or_insert_default().offsets.extend(offsets);
    }

    pub fn retain_offsets(&mut self, is_retained: impl Fn(&(AppId, GroupId)) -> bool) {
        self.offsets.retain(|partition, _| is_retained(partition));
        let offsets = self.offsets.clone();
        self.update = Some(GroupUpdate { generation: None, clears_offsets: true, offsets });
    }
}

pub(super) fn locate_group(broker: &Broker, key: &GroupKey) -> GroupId {
    broker.client.locate_shard(AppId(0), &format!("{}{}", key.key_prefix, key.name))
}

/// The groups that this gateway coordinates.
#[derive(Clone, Default)]
pub(crate) struct Coordinators {
    /// The queues of the running tasks. A connection has at most one operation in them.
    queues: Arc<Mutex<BTreeMap<GroupKey, mpsc::UnboundedSender<Operation>>>>,
    fences: Arc<Mutex<BTreeMap<GroupKey, Arc<Mutex<ChangeFence>>>>>,
    pub(super) stamps: StampCounter,
}

impl Coordinators {
    /// Must precede the connection's first response.
    pub fn stamp_connection(&self) -> ConnectionStamp {
        ConnectionStamp(Some(self.stamps.take_stamp()).into())
    }

    fn open_fence(&self, key: &GroupKey) -> Arc<Mutex<ChangeFence>> {
        let mut fences = self.fences.lock();
        if fences.len() >= MAX_FENCE_COUNT && !fences.contains_key(key) {
            fences.pop_first();
        }
        fences.entry(key.clone()).or_default().clone()
    }

    /// Drops `operation` if this gateway cannot coordinate the group.
    pub(super) fn submit_operation(
        &self,
        broker: &Arc<Broker>,
        (key, owner): (GroupKey, Option<AppId>),
        operation: Operation,
    ) {
        let mut queues = self.queues.lock();
        let queue = queues.entry(key).or_insert_with_key(|key| {
            let (sender, mut receiver) = mpsc::unbounded_channel();
            let (coordinators, broker, key) = (self.clone(), broker.clone(), key.clone());
            tokio::spawn(async move {
                if let Err(error) =
                    coordinate_group(&broker, &coordinators, (&key, owner), &mut receiver).await
                {
                    tracing::warn!(group = key.name, %error, "cannot coordinate a consumer group");
                }
                coordinators.queues.lock().remove(&key);
            });
            sender
        });
        let _ = queue.send(operation);
    }
}

/// Returns when the group is idle or has another coordinator, or this gateway is isolated.
async fn coordinate_group(
    broker: &Broker,
    coordinators: &Coordinators,
    (key, owner): (&GroupKey, Option<AppId>),
    queue: &mut mpsc::UnboundedReceiver<Operation>,
) -> Result<(), Error> {
    let shard = locate_group(broker, key);
    let load = KafkaCommand::LoadGroup { group: key.clone(), candidate: broker.node, owner };
    let KafkaResponse::Group(stored) = broker.send_command(shard, load).await? else {
        return Ok(());
    };
    let fence = coordinators.open_fence(key);
    fence.lock().record_load(&stored, coordinators.stamps.take_stamp());
    // The members' timeouts count only the time in which the coordinator could receive heartbeats.
    // `now` therefore stops at `deadline` while the gateway is frozen or waits for the shard.
    let [mut now, mut deadline, mut used_at, mut measured_at, mut renewed_at] = [Instant::now(); 5];
    let membership = Membership::restore(stored.generation, now);
    let mut group = Group { membership, fence, offsets: stored.offsets, update: None };
    let (mut revision, mut operations) = (stored.revision, Vec::new());
    loop {
        let wakeup_at = (measured_at + (deadline - now)).min(renewed_at + RENEWAL_INTERVAL);
        let _ = timeout_at(wakeup_at, queue.recv_many(&mut operations, usize::MAX)).await;
        // Its members must move, although it may still reach this shard and renew the lease.
        if broker.presence.get_view().is_isolated() {
            return Ok(());
        }
        let previous = std::mem::replace(&mut measured_at, Instant::now());
        now = deadline.min(now + (measured_at - previous));
        if !operations.is_empty() || !group.membership.is_empty() {
            used_at = now;
        } else if now >= used_at + COORDINATOR_LEASE {
            return Ok(());
        }
        operations.drain(..).for_each(|operation| operation(&mut group, now));
        let member_deadline = group.membership.poll(now);
        let generation = group.membership.unsaved_generation.take();
        let is_renewal_due = measured_at >= renewed_at + RENEWAL_INTERVAL;
        if group.update.is_some() || generation.is_some() || is_renewal_due {
            (revision, renewed_at) = (revision + 1, measured_at);
            group.fence.lock().revision = revision;
            let update = GroupUpdate { generation, ..group.update.take().unwrap_or_default() };
            let command = KafkaCommand::UpdateGroup {
                group: key.clone(),
                coordinator: broker.node,
                revision,
                update,
            };
            if broker.send_command(shard, command).await? != KafkaResponse::Done {
                return Ok(());
            }
        }
        group.membership.replies.send_all();
        deadline = member_deadline.into_iter().fold(now + RENEWAL_INTERVAL, Instant::min).max(now);
    }
}
