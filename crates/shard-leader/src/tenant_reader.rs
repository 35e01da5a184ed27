//! Runs clients' store queries.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use tailfold_flow_control::{Tenant, WorkClass};
use tailfold_protocol::{Error, machine::JobClass};
use tailfold_service::{Context, StoreReader};
use tailfold_storage::{ReadGuard, ReadPlan, ReadResult};

/// A [`StoreReader`] that counts each tenant's queries, and whose queries can be cancelled.
pub struct TenantReader<T> {
    reader: StoreReader<(Tenant, Weak<ReadGuard>, T)>,
    running_counts: BTreeMap<Tenant, usize>,
}

impl<T> Default for TenantReader<T> {
    fn default() -> Self {
        Self { reader: StoreReader::default(), running_counts: BTreeMap::new() }
    }
}

impl<T: Send + 'static> TenantReader<T> {
    /// Dropping `guard` cancels the query.
    pub fn start_query(
        &mut self,
        context: &Context<'_>,
        plan: ReadPlan,
        (tenant, guard): (Tenant, &Arc<ReadGuard>),
        tag: T,
    ) {
        *self.running_counts.entry(tenant).or_default() += 1;
        let class = match tenant.class {
            WorkClass::RecentOutputs | WorkClass::OldOutputs => JobClass::History,
            _ => JobClass::Foreground,
        };
        let plan = plan.with_guard(Arc::downgrade(guard));
        self.reader.start_plan(context, plan, class, (tenant, Arc::downgrade(guard), tag));
    }

    /// Skips the results of cancelled queries.
    pub fn take_result(&mut self) -> Option<(Tenant, T, Result<ReadResult, Error>)> {
        loop {
            let ((tenant, guard, tag), result) = self.reader.take_result()?;
            if let Some(count @ 2..) = self.running_counts.remove(&tenant) {
                self.running_counts.insert(tenant, count - 1);
            }
            if guard.strong_count() > 0 {
                return Some((tenant, tag, result));
            }
        }
    }

    pub fn count_running(&self, tenant: Tenant) -> usize {
        self.running_counts.get(&tenant).copied().unwrap_or(0)
    }

    pub fn get_running_count(&self) -> usize {
        self.reader.get_running_count()
    }
}
