//! Divides an agent's memory among applications.
//!
//! An application may hold a multiple of the memory that is still free. One application can
//! therefore use most of the budget, and it alone loses instances when another one grows.
//!
//! The accounted sizes are estimates, because a guest touches only a part of its memory. The free
//! memory is therefore measured: it is the budget less the process's resident size.

use std::time::Duration;

use tailfold_protocol::{
    AppId, MonotonicTime,
    agent::ResourceUse,
    memory::{MemoryBudget, MemoryCharge},
};

use crate::{application_table::ApplicationTable, priority::Priority, utilization::summarize_use};

/// An application loses idle instances while it holds more than this many times the free memory.
const EVICTION_FACTOR: usize = 6;
/// From these factors, it creates no instance for bulk work, and none for live work.
const BULK_ADMISSION_FACTOR: usize = 7;
const LIVE_ADMISSION_FACTOR: usize = 8;
/// From this factor, it also loses instances that have waiting inputs.
const EXHAUSTION_FACTOR: usize = 32;
/// An application whose instances are below this fraction of the limit, or below this size, can
/// always create one, so that it makes progress.
const MIN_SHARE_DIVISOR: usize = 32;
pub const MIN_SHARE_BYTES: usize = 4 << 20;
/// An application buffers pushed inputs up to this fraction of the budget.
const INPUT_SHARE_DIVISOR: usize = 16;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The resident size is also sampled after growth by this fraction of the budget.
const SAMPLE_GROWTH_DIVISOR: usize = 256;

/// The accounted bytes of a slot, or the sum over several.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Footprint {
    pub slot_bytes: usize,
    pub instance_bytes: usize,
    /// The part of `instance_bytes` that a restore has yet to write.
    pub unallocated_bytes: usize,
    /// For a restore that has not created its instance.
    pub restore_bytes: usize,
    pub input_bytes: usize,
}

impl Footprint {
    fn get_total_bytes(&self) -> usize {
        self.slot_bytes + self.instance_bytes + self.restore_bytes + self.input_bytes
    }
}

/// How far an application exceeds its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    None,
    EvictsIdle,
    EvictsBusy,
}

struct ProcessMemory {
    budget: MemoryBudget,
    charge: MemoryCharge,
    read_resident_bytes: fn() -> usize,
    next_sample_at: MonotonicTime,
}

pub struct MemoryAccounts {
    footprints: ApplicationTable<Footprint>,
    total_bytes: usize,
    /// Of all applications. They count like resident bytes.
    unallocated_bytes: usize,
    instance_count: usize,
    /// The growth of instances since the last sample of the resident size.
    unsampled_bytes: usize,
    /// The limit on `total_bytes`.
    limit_bytes: usize,
    max_limit_bytes: usize,
    /// The size of the largest application at the last [`Self::select_victim`] that found one.
    victim_bytes: usize,
    process: Option<ProcessMemory>,
}

impl MemoryAccounts {
    pub fn new(max_limit_bytes: usize) -> Self {
        let (footprints, total_bytes, process) = Default::default();
        Self {
            footprints,
            total_bytes,
            unallocated_bytes: 0,
            instance_count: 0,
            unsampled_bytes: 0,
            victim_bytes: 0,
            limit_bytes: max_limit_bytes,
            max_limit_bytes,
            process,
        }
    }

    pub fn set_budget(&mut self, budget: MemoryBudget, read_resident_bytes: fn() -> usize) {
        let (charge, next_sample_at) = (budget.charge(0), MonotonicTime(0));
        self.process = Some(ProcessMemory { budget, charge, read_resident_bytes, next_sample_at });
    }

    /// Sets the limit to the accounted size at which the process would reach its budget.
    pub fn update_limit(&mut self, now: MonotonicTime) {
        let Some(process) = &mut self.process else { return };
        let budget_bytes = process.budget.get_limit_bytes();
        if now < process.next_sample_at
            && self.unsampled_bytes < budget_bytes / SAMPLE_GROWTH_DIVISOR
        {
            return;
        }
        (process.next_sample_at, self.unsampled_bytes) = (now + SAMPLE_INTERVAL, 0);
        process.charge.resize((process.read_resident_bytes)());
        let used_bytes = process.budget.get_used_bytes() + self.unallocated_bytes;
        let (total_bytes, used_bytes) = (self.total_bytes as f64, used_bytes.max(1) as f64);
        let scale = (total_bytes / used_bytes).clamp(0.5, 16.0);
        let limit_bytes = total_bytes + (budget_bytes as f64 - used_bytes) * scale;
        self.limit_bytes = self.max_limit_bytes.min(limit_bytes.max(1.0) as usize);
    }

    /// Returns the bytes that jobs can allocate within the budget.
    pub fn get_free_bytes(&self) -> usize {
        let budget = self.process.as_ref().map(|process| process.budget.get_available_bytes());
        let budget_bytes =
            budget.map_or(usize::MAX, |free| free.saturating_sub(self.unsampled_bytes));
        budget_bytes.min(self.max_limit_bytes.saturating_sub(self.total_bytes))
    }

    /// Returns the resident size at the last sample, or without a budget the accounted size.
    pub fn get_used_bytes(&self) -> usize {
        self.process.as_ref().map_or(self.total_bytes, |process| process.budget.get_used_bytes())
    }

    pub fn replace_footprint(&mut self, app: AppId, old: Footprint, new: Footprint) {
        let sum = self.footprints.get_mut(app);
        sum.slot_bytes = sum.slot_bytes + new.slot_bytes - old.slot_bytes;
        sum.instance_bytes = sum.instance_bytes + new.instance_bytes - old.instance_bytes;
        sum.restore_bytes = sum.restore_bytes + new.restore_bytes - old.restore_bytes;
        sum.input_bytes = sum.input_bytes + new.input_bytes - old.input_bytes;
        self.unallocated_bytes =
            self.unallocated_bytes + new.unallocated_bytes - old.unallocated_bytes;
        let growth_bytes = new.instance_bytes.saturating_sub(old.instance_bytes);
        self.unsampled_bytes = self.unsampled_bytes.saturating_add(growth_bytes);
        self.instance_count += usize::from(new.instance_bytes > 0);
        self.instance_count -= usize::from(old.instance_bytes > 0);
        self.total_bytes = self.total_bytes + new.get_total_bytes() - old.get_total_bytes();
    }

    pub fn get_use(&self) -> ResourceUse {
        summarize_use(self.list_application_bytes(), self.limit_bytes as u64)
    }

    /// Lists the accounted size of each application that has one.
    pub fn list_application_bytes(&self) -> impl Iterator<Item = (AppId, u64)> {
        let get_amount = |app| (app, self.footprints.get(app).get_total_bytes() as u64);
        self.footprints.list_applications().map(get_amount).filter(|(_, bytes)| *bytes > 0)
    }

    /// Returns the limit on [`Self::get_used_bytes`].
    pub fn get_budget_bytes(&self) -> usize {
        (self.process.as_ref())
            .map_or(self.max_limit_bytes, |process| process.budget.get_limit_bytes())
    }

    pub fn count_instances(&self) -> usize {
        self.instance_count
    }

    pub fn get_footprint(&self, app: AppId) -> Footprint {
        self.footprints.get(app)
    }

    /// Returns the limit on the pushed inputs that one application buffers in all shards.
    pub fn get_input_limit_bytes(&self) -> usize {
        let budget = self.process.as_ref().map(|process| process.budget.get_limit_bytes());
        budget.unwrap_or(usize::MAX) / INPUT_SHARE_DIVISOR
    }

    fn exceeds_share(&self, size_bytes: usize, factor: usize) -> bool {
        size_bytes / factor > self.limit_bytes.saturating_sub(self.total_bytes)
    }

    /// A small application does not yield while a much larger one is still being evicted.
    fn is_protected(&self, size_bytes: usize) -> bool {
        size_bytes < self.limit_bytes / MIN_SHARE_DIVISOR
            || (size_bytes < self.victim_bytes / 2
                && self.total_bytes < self.limit_bytes + self.limit_bytes / 8)
    }

    /// Omits `omitted_bytes` of the application's restores from its size and from the total.
    fn is_below_share(&self, app: AppId, priority: Priority, omitted_bytes: usize) -> bool {
        let footprint = self.footprints.get(app);
        let size_bytes = footprint.get_total_bytes() - omitted_bytes;
        let factor = match priority {
            Priority::Live => LIVE_ADMISSION_FACTOR,
            Priority::Bulk => BULK_ADMISSION_FACTOR,
        };
        footprint.instance_bytes + footprint.restore_bytes - omitted_bytes
            < MIN_SHARE_BYTES.max(self.limit_bytes / MIN_SHARE_DIVISOR)
            || self.is_protected(size_bytes)
            || size_bytes / factor
                <= self.limit_bytes.saturating_sub(self.total_bytes - omitted_bytes)
    }

    /// Returns whether `app` may request or keep a further snapshot.
    pub fn can_begin_restore(&self, app: AppId, priority: Priority) -> bool {
        self.is_below_share(app, priority, 0)
    }

    /// Returns whether a restore of `app` may allocate its instance, whose size was unknown at its
    /// beginning. The application's restores do not count, because they would wait for each other.
    pub fn can_create_instance(&self, app: AppId, priority: Priority) -> bool {
        self.is_below_share(app, priority, self.footprints.get(app).restore_bytes)
    }

    pub fn get_pressure(&self, app: AppId) -> Pressure {
        match self.footprints.get(app).get_total_bytes() {
            size_bytes if self.is_protected(size_bytes) => Pressure::None,
            size_bytes if self.exceeds_share(size_bytes, EXHAUSTION_FACTOR) => Pressure::EvictsBusy,
            size_bytes if self.exceeds_share(size_bytes, EVICTION_FACTOR) => Pressure::EvictsIdle,
            _ => Pressure::None,
        }
    }

    /// Returns whether `app` loses idle instances, or would with half as much free memory.
    pub fn is_near_eviction(&self, app: AppId) -> bool {
        let size_bytes = self.footprints.get(app).get_total_bytes();
        !self.is_protected(size_bytes) && self.exceeds_share(size_bytes, EVICTION_FACTOR / 2)
    }

    /// Returns the largest application that exceeds its share.
    pub fn select_victim(&mut self) -> Option<AppId> {
        self.victim_bytes = 0;
        if !self.exceeds_share(self.total_bytes, EVICTION_FACTOR) {
            return None;
        }
        let apps = self.footprints.list_applications();
        let largest = apps.max_by_key(|app| self.footprints.get(*app).get_total_bytes())?;
        self.victim_bytes = self.footprints.get(largest).get_total_bytes();
        (self.get_pressure(largest) > Pressure::None).then_some(largest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_instances(memory: &mut MemoryAccounts, app: u32, size_mib: usize) {
        let added = Footprint { instance_bytes: size_mib << 20, ..Footprint::default() };
        memory.replace_footprint(AppId(app), Footprint::default(), added);
    }

    #[test]
    fn only_the_larger_application_yields_memory() {
        let mut memory = MemoryAccounts::new(1000 << 20);
        add_instances(&mut memory, 0, 800);
        assert_eq!(memory.select_victim(), None);
        add_instances(&mut memory, 1, 150);
        let describe = |app| {
            (memory.get_pressure(AppId(app)), memory.can_begin_restore(AppId(app), Priority::Live))
        };
        assert_eq!([0, 1].map(describe), [(Pressure::EvictsIdle, false), (Pressure::None, true)]);
    }

    #[test]
    fn bulk_restores_stop_before_live_ones_and_begun_restores_can_finish() {
        let (mut memory, app) = (MemoryAccounts::new(1000 << 20), AppId(0));
        let list_admissions = |memory: &MemoryAccounts| {
            [Priority::Live, Priority::Bulk].map(|priority| {
                (memory.can_begin_restore(app, priority), memory.can_create_instance(app, priority))
            })
        };
        add_instances(&mut memory, 0, 880);
        assert_eq!(list_admissions(&memory), [(true, true), (false, false)]);
        let restores = Footprint { restore_bytes: 100 << 20, ..Footprint::default() };
        memory.replace_footprint(app, Footprint::default(), restores);
        assert_eq!(list_admissions(&memory), [(false, true), (false, false)]);
    }

    #[test]
    fn a_resident_size_above_the_budget_evicts_however_low_the_estimate_is() {
        let mut memory = MemoryAccounts::new(usize::MAX);
        memory.set_budget(MemoryBudget::new(1000 << 20), || 1001 << 20);
        add_instances(&mut memory, 0, 50);
        memory.update_limit(MonotonicTime(0));
        assert_eq!((memory.select_victim(), memory.get_free_bytes()), (Some(AppId(0)), 0));
    }

    #[test]
    fn only_resident_bytes_count_against_the_budget() {
        let readers: [(fn() -> usize, bool); 2] = [(|| 500 << 20, false), (|| 900 << 20, true)];
        for (read_resident_bytes, expects_victim) in readers {
            let mut memory = MemoryAccounts::new(usize::MAX);
            memory.set_budget(MemoryBudget::new(1000 << 20), read_resident_bytes);
            add_instances(&mut memory, 0, 3000);
            memory.update_limit(MonotonicTime(0));
            assert_eq!(memory.select_victim().is_some(), expects_victim);
        }
    }
}
