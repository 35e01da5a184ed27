//! A queue that serves its tenants in turn, each in order and at its share of the node.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use tailfold_protocol::{AppId, MonotonicTime};

use crate::{Shares, Tenant, WorkSize};

/// A tenant's turn ends with the item that reaches this cost.
const TURN_COST: u64 = 16 << 10;

struct Flow<T> {
    items: VecDeque<(T, WorkSize)>,
    total: WorkSize,
    /// The number of items in the current turn, whose cost is reserved.
    reserved_count: usize,
    ready_at: MonotonicTime,
}

impl<T> Flow<T> {
    /// Starts a turn if there is none, and returns when its items may leave the queue.
    fn reserve_turn(
        &mut self,
        now: MonotonicTime,
        shares: &Shares,
        tenant: Tenant,
    ) -> MonotonicTime {
        if self.reserved_count == 0 {
            let mut turn = WorkSize::default();
            while turn.cost < TURN_COST
                && let Some((_, size)) = self.items.get(self.reserved_count)
            {
                turn += *size;
                self.reserved_count += 1;
            }
            self.ready_at = shares.reserve_work(now, tenant, turn);
        }
        self.ready_at
    }
}

pub struct FairQueue<T> {
    /// None of them is empty.
    flows: BTreeMap<Tenant, Flow<T>>,
    /// Where the search for the next item starts.
    turn_start: Bound<Tenant>,
    size_bytes: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { flows: BTreeMap::new(), turn_start: Bound::Unbounded, size_bytes: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the size of each tenant's items, with its application.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.flows.iter().filter_map(|(tenant, flow)| Some((tenant.app?, flow.total.size_bytes)))
    }

    pub fn get_tenant_size(&self, tenant: Tenant) -> WorkSize {
        self.flows.get(&tenant).map(|flow| flow.total).unwrap_or_default()
    }

    pub fn get_first_item(&self, tenant: Tenant) -> Option<&T> {
        self.flows.get(&tenant).map(|flow| &flow.items[0].0)
    }

    /// Returns each tenant's first item, and the start of the tenant's current or last turn.
    pub fn list_first_items(&self) -> impl Iterator<Item = (&T, MonotonicTime)> {
        self.flows.values().map(|flow| (&flow.items[0].0, flow.ready_at))
    }

    pub fn list_items_mut(&mut self, tenant: Tenant) -> impl Iterator<Item = &mut T> {
        self.flows
            .get_mut(&tenant)
            .into_iter()
            .flat_map(|flow| &mut flow.items)
            .map(|(item, _)| item)
    }

    /// Returns whether the tenant's items wait for its rate limit.
    pub fn is_delayed(&self, now: MonotonicTime, tenant: Tenant) -> bool {
        self.flows.get(&tenant).is_some_and(|flow| flow.ready_at > now)
    }

    pub fn push(&mut self, tenant: Tenant, item: T, size: WorkSize) {
        let flow = self.flows.entry(tenant).or_insert_with(|| {
            let (items, total, reserved_count, ready_at) = Default::default();
            Flow { items, total, reserved_count, ready_at }
        });
        flow.items.push_back((item, size));
        flow.total += size;
        self.size_bytes += size.size_bytes;
    }

    /// Removes the next item that is ready. `is_admitted` decides on each tenant's first item.
    pub fn pop(
        &mut self,
        now: MonotonicTime,
        shares: &Shares,
        is_admitted: impl Fn(Tenant, &T) -> bool,
    ) -> Option<(Tenant, T, WorkSize)> {
        let mut find_ready = |start| {
            self.flows.range_mut((start, Bound::Unbounded)).find_map(|(&tenant, flow)| {
                let is_ready = is_admitted(tenant, &flow.items[0].0)
                    && flow.reserve_turn(now, shares, tenant) <= now;
                is_ready.then_some(tenant)
            })
        };
        let tenant = find_ready(self.turn_start).or_else(|| find_ready(Bound::Unbounded))?;
        let flow = self.flows.get_mut(&tenant).expect("the tenant was found");
        let (item, size) = flow.items.pop_front().expect("no flow is empty");
        flow.reserved_count -= 1;
        flow.total.size_bytes -= size.size_bytes;
        flow.total.cost -= size.cost;
        self.size_bytes -= size.size_bytes;
        self.turn_start =
            if flow.reserved_count > 0 { Bound::Included(tenant) } else { Bound::Excluded(tenant) };
        if flow.items.is_empty() {
            self.flows.remove(&tenant);
        }
        Some((tenant, item, size))
    }

    /// Returns when [`Self::pop`] next returns an item, unless none is admitted.
    pub fn find_ready_time(
        &mut self,
        now: MonotonicTime,
        shares: &Shares,
        is_admitted: impl Fn(Tenant, &T) -> bool,
    ) -> Option<MonotonicTime> {
        let admitted =
            self.flows.iter_mut().filter(|(tenant, flow)| is_admitted(**tenant, &flow.items[0].0));
        admitted.map(|(tenant, flow)| flow.reserve_turn(now, shares, *tenant)).min()
    }

    pub fn retain(&mut self, mut should_keep: impl FnMut(&T) -> bool) {
        self.flows.retain(|_, flow| {
            let (reserved_count, mut index) = (flow.reserved_count, 0);
            flow.items.retain(|(item, size)| {
                let is_kept = should_keep(item);
                if !is_kept {
                    flow.reserved_count -= usize::from(index < reserved_count);
                    flow.total.size_bytes -= size.size_bytes;
                    flow.total.cost -= size.cost;
                    self.size_bytes -= size.size_bytes;
                }
                index += 1;
                is_kept
            });
            !flow.items.is_empty()
        });
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.flows.into_values().flat_map(|flow| flow.items).map(|(item, _)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{IsolationConfig, shares::tests::create_tenant};

    const NOW: MonotonicTime = MonotonicTime(1);

    #[test]
    fn serves_small_items_while_large_ones_wait_for_their_share() {
        let (shares, mut queue) = (Shares::new(&IsolationConfig::default()), FairQueue::default());
        let (heavy, light) = (create_tenant(0, 0), create_tenant(1, 0));
        shares.reserve_work(NOW, light, WorkSize::new(0, 1 << 15));
        (0..5).for_each(|item| queue.push(heavy, item, WorkSize::new(1 << 20, 1)));
        (10..13).for_each(|item| queue.push(light, item, WorkSize::new(100, 1)));
        let drain_items = |queue: &mut FairQueue<_>, now| {
            Vec::from_iter(std::iter::from_fn(|| Some(queue.pop(now, &shares, |_, _| true)?.1)))
        };
        assert_eq!(drain_items(&mut queue, NOW), [0, 10, 11, 12, 1]);
        assert!(queue.is_delayed(NOW, heavy));
        assert_eq!(queue.find_ready_time(NOW, &shares, |_, _| false), None);
        let ready_at = queue.find_ready_time(NOW, &shares, |_, _| true).unwrap();
        assert_eq!(ready_at.duration_since(NOW).as_millis(), 220);
        assert_eq!(drain_items(&mut queue, ready_at), [2]);
        queue.retain(|item| *item != 3);
        assert_eq!(queue.get_size_bytes(), 1 << 20);
        assert_eq!(Vec::from_iter(queue.into_items()), [4]);
    }
}
