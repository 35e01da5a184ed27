//! The rate at which each tenant may use a node while others use it too.
//!
//! Serving queues in turn is not enough: one tenant's large entries still fill the disk's and the
//! peers' queues, where the order is fixed. So each application earns credit at one rate for each class
//! of work, which its busy tokens divide. The rate is higher while fewer inputs of others can be
//! delayed, and a tenant that competes with nobody has no limit. See journal/flow-control.md.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tailfold_protocol::{AppId, MonotonicTime, throttle::THROTTLE_REPORT_DURATION};

use crate::{IsolationConfig, Tenant, WorkClass, WorkSize};

/// The interval at which the rates are computed, and at which each tenant's load halves.
const LOAD_INTERVAL: Duration = Duration::from_millis(100);
/// A tenant has the lowest rate while its competitors use that rate divided by this.
const BUSY_LOAD_DIVISOR: u64 = 4;
/// The highest multiple of the lowest rate.
const MAX_RATE_FACTOR: u64 = 8;
/// A tenant competes for this long after its last work.
const ACTIVITY_DURATION: Duration = Duration::from_secs(10);
/// A tenant can be ahead of its rate by this much.
const BURST_DURATION: Duration = Duration::from_millis(250);
const MAX_REPORTED_THROTTLES: usize = 32;

#[derive(Default)]
struct TenantState {
    /// When the tenant's reserved work ends at its rate.
    busy_until: MonotonicTime,
    /// The multiple of the lowest rate, and the number of tokens that divide it. `None` without a limit.
    rate: Option<(u64, u64)>,
    /// At the end of an interval, the cost of two intervals at the recent rate.
    load: u64,
    reported_until: MonotonicTime,
}

#[derive(Default)]
struct State {
    tenants: BTreeMap<Tenant, TenantState>,
    interval_start: MonotonicTime,
}

pub struct Shares {
    min_cost_per_second: u64,
    state: Mutex<State>,
}

impl Shares {
    pub fn new(config: &IsolationConfig) -> Self {
        Self {
            min_cost_per_second: config.min_share_cost_per_second.get(),
            state: Mutex::default(),
        }
    }

    /// Reserves `size` after the tenant's earlier work, and returns when the work may start.
    pub fn reserve_work(
        &self,
        now: MonotonicTime,
        tenant: Tenant,
        size: WorkSize,
    ) -> MonotonicTime {
        if tenant.app.is_none() {
            return now;
        }
        let state = &mut *self.state.lock();
        let elapsed = now.duration_since(state.interval_start);
        if elapsed >= LOAD_INTERVAL || !state.tenants.contains_key(&tenant) {
            state.tenants.retain(|_, tenant| now < tenant.busy_until + ACTIVITY_DURATION);
            state.tenants.entry(tenant).or_default();
            state.compute_rates(now, self.min_cost_per_second);
        }
        if elapsed >= LOAD_INTERVAL {
            let interval_count = elapsed.div_duration_f32(LOAD_INTERVAL) as u32;
            state.interval_start = now;
            for tenant in state.tenants.values_mut() {
                tenant.load = tenant.load.unbounded_shr(interval_count);
            }
        }
        let (class, tenant) = (tenant.class, state.tenants.entry(tenant).or_default());
        let delay = tenant.busy_until.duration_since(now + BURST_DURATION);
        let duration = self.compute_duration(class, tenant, size);
        tenant.busy_until = tenant.busy_until.max(now) + duration;
        tenant.load += size.cost;
        if !delay.is_zero() {
            tenant.reported_until = now + THROTTLE_REPORT_DURATION;
        }
        now + delay
    }

    /// Returns the reservation of work that was discarded.
    pub fn refund_work(&self, tenant: Tenant, size: WorkSize) {
        if let Some(state) = self.state.lock().tenants.get_mut(&tenant) {
            let duration_us = self.compute_duration(tenant.class, state, size).as_micros() as u64;
            state.busy_until = MonotonicTime(state.busy_until.0.saturating_sub(duration_us));
            state.load = state.load.saturating_sub(size.cost);
        }
    }

    /// Returns how long `size` takes at the tenant's rate.
    fn compute_duration(&self, class: WorkClass, tenant: &TenantState, size: WorkSize) -> Duration {
        let cost = tenant.rate.map_or(0, |(factor, token_count)| {
            size.cost.div_ceil(factor).max(size.get_disk_cost(class)) * token_count
        });
        Duration::from_micros((cost * 1_000_000).div_ceil(self.min_cost_per_second))
    }

    /// Delays the tenant's later work if a read returned more than was `reserved` for it.
    pub fn reserve_excess(
        &self,
        now: MonotonicTime,
        tenant: Tenant,
        reserved: WorkSize,
        size_bytes: usize,
    ) {
        if size_bytes > reserved.size_bytes {
            self.reserve_work(now, tenant, WorkSize::from_read(size_bytes - reserved.size_bytes));
        }
    }

    /// Returns the application that has recently written more than all others, if there are others.
    pub fn find_dominant_writer(&self) -> Option<AppId> {
        let mut loads = BTreeMap::<_, u64>::new();
        for (tenant, state) in self.state.lock().tenants.iter() {
            if tenant.class.is_write() {
                *loads.entry(tenant.app).or_default() += state.load;
            }
        }
        let total_load: u64 = loads.values().sum();
        *loads.iter().find(|(_, load)| loads.len() > 1 && **load > total_load / 2)?.0
    }

    /// Reports a delay or a refusal that has another cause than the rate limit.
    pub fn record_throttle(&self, now: MonotonicTime, tenant: Tenant) {
        let mut state = self.state.lock();
        let tenant = state.tenants.entry(tenant).or_default();
        tenant.busy_until = tenant.busy_until.max(now);
        tenant.reported_until = now + THROTTLE_REPORT_DURATION;
    }

    pub fn list_throttled_tenants(&self, now: MonotonicTime) -> Vec<Tenant> {
        let state = self.state.lock();
        let throttled = state.tenants.iter().filter(|(_, tenant)| now < tenant.reported_until);
        throttled.map(|(tenant, _)| *tenant).take(MAX_REPORTED_THROTTLES).collect()
    }
}

impl State {
    fn compute_rates(&mut self, now: MonotonicTime, min_cost_per_second: u64) {
        // An idle tenant has a load of 1, so that it competes.
        let (mut total_load, mut input_loads) = (0, BTreeMap::<_, u64>::new());
        let (mut append_loads, mut busy_counts) = (BTreeMap::new(), BTreeMap::<_, u64>::new());
        for (&Tenant { class, app, token_hash }, state) in &self.tenants {
            if matches!(class, WorkClass::Appends | WorkClass::Timers | WorkClass::Messages) {
                total_load += state.load + 1;
                *input_loads.entry(app).or_default() += state.load + 1;
            }
            if class == WorkClass::Appends {
                append_loads.insert((app, token_hash), state.load + 1);
            }
            *busy_counts.entry((class, app)).or_default() +=
                u64::from(state.busy_until > now + LOAD_INTERVAL);
        }
        let busy_load = (2 * LOAD_INTERVAL.as_millis() as u64 * (min_cost_per_second / 1000))
            / BUSY_LOAD_DIVISOR;
        let mut min_factor = MAX_RATE_FACTOR;
        for (&Tenant { class, app, token_hash }, state) in &mut self.tenants {
            let own_appends = append_loads.range((app, None)..).take_while(|(key, _)| key.0 == app);
            let competing_appends = own_appends.filter(|((_, token), _)| match class {
                WorkClass::Appends | WorkClass::KeySearches => *token != token_hash,
                // The application's live inputs wait for these.
                WorkClass::Steps
                | WorkClass::Snapshots
                | WorkClass::Messages
                | WorkClass::LiveOutputs => false,
                WorkClass::Timers
                | WorkClass::RecentOutputs
                | WorkClass::OldOutputs
                | WorkClass::Queries => true,
            });
            let competing_load = total_load - input_loads.get(&app).unwrap_or(&0)
                + competing_appends.map(|(_, load)| load).sum::<u64>();
            let factor = busy_load.checked_div(competing_load).map(|f| f.clamp(1, MAX_RATE_FACTOR));
            min_factor = min_factor.min(factor.unwrap_or(MAX_RATE_FACTOR));
            state.rate = factor.map(|factor| (factor, busy_counts[&(class, app)].max(1)));
        }
        metrics::gauge!("tailfold_share_cost_per_second")
            .set(min_factor as f64 * min_cost_per_second as f64);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tailfold_protocol::Digest;

    use super::*;

    const TURN_SIZE: WorkSize = WorkSize { size_bytes: 256 << 10, cost: 512 << 10 };

    pub fn create_tenant(app: u32, token: u8) -> Tenant {
        Tenant {
            class: WorkClass::Appends,
            app: Some(AppId(app)),
            token_hash: Some(Digest([token; 32])),
        }
    }

    /// Returns the turns that each of `heavy` starts in the last of three seconds, while `light` has
    /// a cost in each millisecond and never waits.
    fn measure_rates(shares: &Shares, heavy: &[Tenant], light: Option<(Tenant, u64)>) -> Vec<u64> {
        let mut flows = vec![(MonotonicTime(0), 0); heavy.len()];
        for time_ms in 0..3000 {
            let now = MonotonicTime(time_ms * 1000);
            if let Some((light, cost)) = light {
                assert_eq!(shares.reserve_work(now, light, WorkSize { size_bytes: 0, cost }), now);
            }
            for (tenant, (ready_at, count)) in heavy.iter().zip(&mut flows) {
                if *ready_at <= now {
                    *ready_at = shares.reserve_work(now, *tenant, TURN_SIZE);
                    *count += u64::from(time_ms >= 2000);
                }
            }
        }
        flows.into_iter().map(|(_, count)| count).collect()
    }

    #[test]
    fn does_not_limit_a_sole_tenant() {
        let (shares, heavy) = (Shares::new(&IsolationConfig::default()), [create_tenant(0, 0)]);
        assert_eq!(measure_rates(&shares, &heavy, None), [1000]);
        assert_eq!(shares.list_throttled_tenants(MonotonicTime(3_000_000)), []);
    }

    #[test]
    fn finds_a_dominant_writer_only_beside_another_application() {
        let (shares, heavy) = (Shares::new(&IsolationConfig::default()), create_tenant(1, 0));
        let reader = Tenant { class: WorkClass::Queries, ..create_tenant(2, 0) };
        measure_rates(&shares, &[heavy, reader], None);
        assert_eq!(shares.find_dominant_writer(), None);
        shares.reserve_work(MonotonicTime(3_000_000), create_tenant(0, 0), WorkSize::new(128, 1));
        assert_eq!(shares.find_dominant_writer(), heavy.app);
        shares.reserve_work(MonotonicTime(6_000_000), create_tenant(0, 0), WorkSize::new(128, 1));
        assert_eq!(shares.find_dominant_writer(), Some(AppId(0)));
    }

    #[test]
    fn divides_a_busy_node_by_application_and_then_by_token() {
        let shares = Shares::new(&IsolationConfig::default());
        let heavy = [create_tenant(0, 0), create_tenant(1, 1), create_tenant(1, 2)];
        assert_eq!(measure_rates(&shares, &heavy, Some((create_tenant(1, 3), 32))), [16, 8, 8]);
        assert_eq!(shares.list_throttled_tenants(MonotonicTime(3_000_000)), heavy);
        assert_eq!(shares.list_throttled_tenants(MonotonicTime(9_000_000)), []);
    }

    #[test]
    fn raises_the_rate_while_the_competitors_have_few_inputs() {
        for (class, light_app, light_cost, expected) in [
            (WorkClass::Appends, 1, 3000, 16),
            (WorkClass::Appends, 1, 500, 64),
            (WorkClass::Appends, 1, 1, 128),
            (WorkClass::Timers, 0, 3000, 16),
            (WorkClass::Steps, 0, 3000, 1000),
        ] {
            let shares = Shares::new(&IsolationConfig::default());
            let heavy = [Tenant { class, ..create_tenant(0, 0) }];
            let light = Some((create_tenant(light_app, 0), light_cost));
            assert_eq!(measure_rates(&shares, &heavy, light), [expected], "{class:?} {light_cost}");
        }
    }
}
