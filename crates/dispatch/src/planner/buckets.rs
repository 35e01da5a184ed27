//! The owners of one application's buckets in a shard.
//!
//! A bucket is the unit of a move. A small shard has about one workload in each, and a large one a
//! range of hashes.
//!
//! # Invariants
//!
//! - The bucket count is a power of two. Doubling it changes no workload's owner.

use std::collections::{BTreeMap, BTreeSet};

use tailfold_protocol::{
    MonotonicTime, WorkloadIndex,
    agent::{OwnerTable, WorkloadUsage},
};

use super::{AgentIndex, demand::Demand};

const MIN_BUCKET_COUNT: u64 = 64;
/// Bounds the replicated table at about 8 KiB.
const MAX_BUCKET_COUNT: u64 = 4096;
/// Keeps two hot keys from sharing a bucket.
const BUCKETS_PER_WORKLOAD: u64 = 4;

#[derive(Clone, Copy, Default)]
pub(super) struct Bucket {
    pub owner: AgentIndex,
    /// Runs the bucket while `owner` is unfit, and until the bucket has returned.
    pub substitute: Option<AgentIndex>,
    /// Ran the bucket under the previous leader, and may still have its instances.
    pub inherited_agent: Option<AgentIndex>,
    /// The last agent that became the ready standby of one of its workloads, and so its best substitute.
    pub standby: Option<AgentIndex>,
    /// The size of the last workload that was reported, or 0.
    pub workload_bytes: u32,
    /// When its last move is expected to have ended.
    pub moved_at: MonotonicTime,
    /// How often it has left an agent that it overloaded alone, for one of the same capacity.
    pub trial_count: u8,
}

impl Bucket {
    pub fn get_agent(&self) -> AgentIndex {
        self.substitute.unwrap_or(self.owner)
    }

    pub fn set_agent(&mut self, agent: AgentIndex) {
        *self.substitute.as_mut().unwrap_or(&mut self.owner) = agent;
        self.substitute.take_if(|substitute| *substitute == self.owner);
    }
}

pub(super) struct BucketTable {
    pub buckets: Vec<Bucket>,
    pub demand: Demand,
    pub is_expensive: bool,
    /// The mean over the buckets, and at least 1.
    pub workloads_per_bucket: f32,
}

impl BucketTable {
    pub fn new(now: MonotonicTime, owner: AgentIndex) -> Self {
        Self::from_buckets(now, vec![Bucket { owner, ..Bucket::default() }], false)
    }

    fn from_buckets(now: MonotonicTime, buckets: Vec<Bucket>, is_expensive: bool) -> Self {
        let demand = Demand::new(now, buckets.len());
        Self { buckets, demand, is_expensive, workloads_per_bucket: 1.0 }
    }

    /// Returns `None` if the bucket count of `stored` is not a power of two.
    pub fn from_stored(now: MonotonicTime, stored: &OwnerTable) -> Option<Self> {
        let create_bucket = |(owner, index): (&AgentIndex, u16)| {
            let substitute = stored.substitutes.get(&index).copied();
            let inherited_agent = substitute.or(Some(*owner));
            let standby = stored.standbys.get(&index).copied();
            Bucket { owner: *owner, substitute, inherited_agent, standby, ..Bucket::default() }
        };
        let buckets: Vec<_> = stored.owners.iter().zip(0..=u16::MAX).map(create_bucket).collect();
        (buckets.len().is_power_of_two())
            .then(|| Self::from_buckets(now, buckets, stored.is_expensive))
    }

    pub fn build_stored(&self) -> OwnerTable {
        let collect_agents = |get_agent: fn(&Bucket) -> Option<AgentIndex>| {
            let buckets = self.buckets.iter().zip(0..=u16::MAX);
            buckets.filter_map(|(bucket, index)| Some((index, get_agent(bucket)?))).collect()
        };
        OwnerTable {
            owners: self.buckets.iter().map(|bucket| bucket.owner).collect(),
            substitutes: collect_agents(|bucket| bucket.substitute),
            standbys: collect_agents(|bucket| bucket.standby),
            is_expensive: self.is_expensive,
        }
    }

    /// Fibonacci hashing puts consecutive indexes into different buckets.
    #[inline]
    pub fn locate_bucket(&self, workload: WorkloadIndex) -> usize {
        let hash = workload.0.wrapping_mul(0x9e37_79b9);
        ((u64::from(hash) * self.buckets.len() as u64) >> 32) as usize
    }

    pub fn record_usage(&mut self, usage: &WorkloadUsage) {
        let index = self.locate_bucket(usage.workload);
        self.demand.record_usage(index, usage.usage);
        self.buckets[index].workload_bytes = usage.memory_bytes.try_into().unwrap_or(u32::MAX);
    }

    /// Splits the buckets until they suffice for `workload_count`, which restarts the estimates.
    pub fn split_buckets(&mut self, now: MonotonicTime, workload_count: u64) {
        let bucket_count = (workload_count.saturating_mul(BUCKETS_PER_WORKLOAD))
            .clamp(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT)
            .next_power_of_two() as usize;
        if let factor @ 2.. = bucket_count / self.buckets.len() {
            let parts = self.buckets.iter().flat_map(|bucket| std::iter::repeat_n(*bucket, factor));
            *self = Self::from_buckets(now, parts.collect(), self.is_expensive);
        }
        self.workloads_per_bucket = (workload_count as f32 / self.buckets.len() as f32).max(1.0);
    }

    pub fn list_owners(&self) -> BTreeSet<AgentIndex> {
        let mut owners = BTreeSet::new();
        owners.extend(self.buckets.iter().map(|bucket| bucket.owner));
        owners
    }

    /// Gives `agent` the fraction `share` of each other owner's buckets, regardless of their demand.
    pub fn add_owner(&mut self, agent: AgentIndex, share: f32) {
        let mut credits = BTreeMap::new();
        for bucket in &mut self.buckets {
            let credit = credits.entry(bucket.owner).or_insert(0.5);
            *credit += share;
            if *credit >= 1.0 {
                *credit -= 1.0;
                (bucket.owner, bucket.substitute) = (agent, None);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_owners_get_their_shares_and_a_split_or_a_new_leader_moves_nothing() {
        let now = MonotonicTime(0);
        let mut table = BucketTable::new(now, 0);
        table.split_buckets(now, 60);
        table.add_owner(1, 1.0 / 2.0);
        table.add_owner(2, 2.0 / 4.0);
        let count_buckets = |agent| table.buckets.iter().filter(|item| item.owner == agent).count();
        assert_eq!([0, 1, 2].map(count_buckets), [64, 64, 128]);
        table.buckets[7].substitute = Some(9);
        let list_agents = |table: &BucketTable| -> Vec<_> {
            let buckets = (0..5000).map(|index| table.locate_bucket(WorkloadIndex(index)));
            buckets.map(|index| table.buckets[index].get_agent()).collect()
        };
        let expected = list_agents(&table);
        table.split_buckets(now, 5000);
        let restored = BucketTable::from_stored(now, &table.build_stored()).unwrap();
        assert_eq!((restored.buckets.len(), list_agents(&restored)), (4096, expected));
    }
}
