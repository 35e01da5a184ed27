//! What a slot waits for, and the queues that hold it.

use crate::{guest_pool::Tier, priority::Priority};

/// What a slot waits for after a call of [`super::Slot::run`]. Of several conditions, the least applies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WakeCondition {
    /// Its next quantum.
    Run,
    /// A free history request.
    Fetch,
    /// The commit of its application's results in the shard.
    ResultSpace,
    /// The same, for the results of an earlier assignment. A new leader assigns every held sender
    /// at once, so these take turns with the other slots instead of preceding them.
    ResendSpace,
    /// Room in its application's window for large steps.
    StepWindow,
    /// Memory for a snapshot.
    RestoreMemory,
    /// Memory for the instance of a restore that has begun.
    InstanceMemory,
    /// A module, buffer space or the end of a delay.
    Retry,
    /// A message, a thread or a job's result.
    Event,
}

impl WakeCondition {
    pub const QUEUED: [Self; 8] = [
        Self::Run,
        Self::Fetch,
        Self::ResultSpace,
        Self::ResendSpace,
        Self::StepWindow,
        Self::RestoreMemory,
        Self::InstanceMemory,
        Self::Retry,
    ];
}

/// Exists once for each [`Priority`].
#[derive(Clone, Copy)]
pub enum Queue {
    Shard(WakeCondition),
    /// In the guest pool.
    Thread(Tier),
}

/// A slot whose priority rises enters the live queue, and its entry in the bulk queue remains.
#[derive(Default)]
pub struct QueueFlags {
    pub is_dirty: bool,
    /// By [`Priority`], with one bit for each [`Queue`].
    masks: [u16; 2],
}

impl Queue {
    #[inline]
    fn get_bit(self) -> u16 {
        1 << match self {
            Self::Shard(condition) => condition as usize,
            Self::Thread(tier) => WakeCondition::QUEUED.len() + tier as usize,
        }
    }
}

impl QueueFlags {
    /// Returns whether the queue did not hold the slot.
    #[inline]
    pub fn insert(&mut self, queue: Queue, priority: Priority) -> bool {
        let mask = &mut self.masks[priority as usize];
        std::mem::replace(mask, *mask | queue.get_bit()) & queue.get_bit() == 0
    }

    #[inline]
    pub fn remove(&mut self, queue: Queue, priority: Priority) {
        self.masks[priority as usize] &= !queue.get_bit();
    }
}
