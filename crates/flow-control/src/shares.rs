//! The rate at which each tenant may use a node while others use it too.
//!
//! Serving queues in turn is not enough: one tenant's large entries still fill the disk's and the
//! peers' queues, where the order is fixed. So each application has the same rate limit for each class
//! of work, which its busy tokens divide. The limit grows while commits stay fast and halves when
//! they slow down. A tenant that competes with nobody has no limit. See journal/fair-shares.md.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tailfold_protocol::{MonotonicTime, throttle::THROTTLE_REPORT_DURATION};

use crate::{IsolationConfig, Tenant, WorkClass, WorkSize};

/// The interval at which the rate limit changes.
const CONTROL_INTERVAL: Duration = Duration::from_millis(100);
/// The rate limit halves if more than one of this many commits is slow.
const COMMITS_PER_SLOW_COMMIT: u32 = 100;
/// Otherwise it grows by its value divided by a quarter of the commits, within this range, so
/// that it probes carefully while many commits are at risk.
const RATE_GROWTH_DIVISORS: (u32, u32) = (4, 32);
/// The fastest commit is remembered for one to two times this duration.
const BASELINE_DURATION: Duration = Duration::from_secs(10);
/// A tenant competes for this long after its last work.
const ACTIVITY_DURATION: Duration = Duration::from_secs(10);
/// Reads fill no queue of a disk or a peer, so they have a limit only while appends are this recent.
const READ_COMPETITION_DURATION: Duration = Duration::from_millis(200);
/// A tenant can be ahead of its rate by this much.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// The same for a replay, for snapshots, and for live traffic of small records, which catches up after a pause.
const LONG_BURST_DURATION: Duration = Duration::from_secs(1);
/// Shorter delays are not reported.
const MIN_REPORTED_DELAY: Duration = Duration::from_millis(5);
const MAX_REPORTED_THROTTLES: usize = 32;

#[derive(Default)]
struct TenantState {
    /// When the tenant's reserved work ends at its rate.
    busy_until: MonotonicTime,
    /// The number of parts of the rate limit, of which the tenant has one. 0 without a limit.
    part_count: u64,
    /// Added to the rate limit, so that subscribers keep up with their own application.
    extra_cost_per_second: u64,
    /// Halves in each interval.
    recent_size: WorkSize,
    reported_until: MonotonicTime,
}

#[derive(Default)]
struct Interval {
    commit_count: u32,
    slow_commit_count: u32,
    has_delayed_work: bool,
}

#[derive(Default)]
struct State {
    tenants: BTreeMap<Tenant, TenantState>,
    cost_per_second: u64,
    interval: Interval,
    interval_end: MonotonicTime,
    /// In the current and in the previous `BASELINE_DURATION`.
    min_latencies: [Option<Duration>; 2],
    baseline_end: MonotonicTime,
}

pub struct Shares {
    min_cost_per_second: u64,
    target_commit_delay: Duration,
    state: Mutex<State>,
}

impl Shares {
    pub fn new(config: &IsolationConfig) -> Self {
        let cost_per_second = config.min_share_cost_per_second.get();
        Self {
            min_cost_per_second: cost_per_second,
            target_commit_delay: config.target_commit_delay,
            state: Mutex::new(State { cost_per_second, ..State::default() }),
        }
    }

    /// Reserves `cost` after the tenant's earlier work, and returns when the work may start.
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
        if now >= state.interval_end {
            state.begin_interval(now, self.min_cost_per_second);
        }
        // A new tenant has a limit until the next interval shows whether it competes.
        let part_count = u64::from(!state.tenants.is_empty());
        let class = tenant.class;
        let entry = state.tenants.entry(tenant);
        let tenant = entry.or_insert(TenantState { part_count, ..TenantState::default() });
        tenant.recent_size += size;
        // Only large records, new workloads and small records with random keys cost more than their size.
        let is_ordinary = tenant.recent_size.cost <= tenant.recent_size.size_bytes as u64;
        let burst = match class {
            WorkClass::Queries | WorkClass::Snapshots => LONG_BURST_DURATION,
            WorkClass::Appends | WorkClass::Steps | WorkClass::LiveOutputs if is_ordinary => {
                LONG_BURST_DURATION
            }
            _ => BURST_DURATION,
        };
        let delay = tenant.busy_until.duration_since(now).saturating_sub(burst);
        let duration_us = (size.cost * tenant.part_count * 1_000_000)
            .div_ceil(state.cost_per_second + tenant.extra_cost_per_second);
        tenant.busy_until = tenant.busy_until.max(now) + Duration::from_micros(duration_us);
        state.interval.has_delayed_work |= !delay.is_zero();
        if delay >= MIN_REPORTED_DELAY {
            tenant.reported_until = now + THROTTLE_REPORT_DURATION;
        }
        now + delay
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

    /// `latency` is the time from the proposal of an entry until it is applied.
    pub fn record_commit(&self, latency: Duration) {
        let state = &mut *self.state.lock();
        let min_latency = state.min_latencies[0].get_or_insert(latency);
        *min_latency = latency.min(*min_latency);
        let baseline = state.min_latencies.into_iter().flatten().fold(latency, Duration::min);
        state.interval.commit_count += 1;
        state.interval.slow_commit_count +=
            u32::from(latency > baseline + self.target_commit_delay);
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
    fn begin_interval(&mut self, now: MonotonicTime, min_cost_per_second: u64) {
        self.interval_end = now + CONTROL_INTERVAL;
        let interval = std::mem::take(&mut self.interval);
        if interval.slow_commit_count * COMMITS_PER_SLOW_COMMIT > interval.commit_count {
            self.cost_per_second = min_cost_per_second.max(self.cost_per_second / 2);
        } else if interval.has_delayed_work {
            let divisor =
                (interval.commit_count / 4).clamp(RATE_GROWTH_DIVISORS.0, RATE_GROWTH_DIVISORS.1);
            self.cost_per_second += self.cost_per_second.div_ceil(divisor.into());
        }
        metrics::gauge!("tailfold_share_cost_per_second").set(self.cost_per_second as f64);
        if now >= self.baseline_end {
            self.baseline_end = now + BASELINE_DURATION;
            self.min_latencies = [None, self.min_latencies[0]];
        }
        self.tenants.retain(|_, tenant| now < tenant.busy_until + ACTIVITY_DURATION);
        self.divide_rate(now);
    }

    fn divide_rate(&mut self, now: MonotonicTime) {
        let mut producers = self.tenants.keys().filter(|tenant| tenant.class == WorkClass::Appends);
        // They are sorted, so if any two differ in their application or token, then these do.
        let producers = [producers.next().copied(), producers.next_back().copied()];
        let has_recent_appends = self.tenants.iter().any(|(tenant, state)| {
            tenant.class == WorkClass::Appends && now < state.busy_until + READ_COMPETITION_DURATION
        });
        let mut append_costs = BTreeMap::<_, u64>::new();
        for (tenant, state) in
            self.tenants.iter().filter(|(tenant, _)| tenant.class == WorkClass::Appends)
        {
            *append_costs.entry(tenant.app).or_default() += state.recent_size.cost;
        }
        let mut busy_counts = BTreeMap::<_, u64>::new();
        for (tenant, _) in
            self.tenants.iter().filter(|(_, state)| state.busy_until > now + BURST_DURATION)
        {
            *busy_counts.entry((tenant.class, tenant.app)).or_default() += 1;
        }
        for (tenant, state) in &mut self.tenants {
            let is_competing = producers.iter().flatten().any(|producer| match tenant.class {
                WorkClass::Steps | WorkClass::Snapshots => producer.app != tenant.app,
                WorkClass::Appends | WorkClass::KeySearches => {
                    (producer.app, producer.token_hash) != (tenant.app, tenant.token_hash)
                }
                _ => has_recent_appends,
            });
            let busy_count = busy_counts.get(&(tenant.class, tenant.app)).copied().unwrap_or(1);
            let WorkSize { size_bytes, cost } = state.recent_size;
            state.recent_size = WorkSize { size_bytes: size_bytes / 2, cost: cost / 2 };
            if matches!(
                tenant.class,
                WorkClass::LiveOutputs | WorkClass::RecentOutputs | WorkClass::OldOutputs
            ) {
                // The recent cost is that of two intervals, so this is twice the rate of the appends.
                let cost = append_costs.get(&tenant.app).copied().unwrap_or(0);
                state.extra_cost_per_second = cost * 1000 / CONTROL_INTERVAL.as_millis() as u64;
            }
            state.part_count = if is_competing { busy_count } else { 0 };
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tailfold_protocol::{AppId, Digest};

    use super::*;

    const TURN_SIZE: WorkSize = WorkSize { size_bytes: 256 << 10, cost: 512 << 10 };

    pub fn create_tenant(app: u32, token: u8) -> Tenant {
        Tenant {
            class: WorkClass::Appends,
            app: Some(AppId(app)),
            token_hash: Some(Digest([token; 32])),
        }
    }

    /// Returns the turns that each of `heavy` starts in the last of `second_count` seconds.
    fn measure_rates(
        shares: &Shares,
        (heavy, light): (&[Tenant], Option<Tenant>),
        second_count: u64,
        get_latency_ms: impl Fn(u64) -> u64,
    ) -> Vec<u64> {
        let mut flows = vec![(MonotonicTime(0), 0); heavy.len()];
        for time_ms in 0..second_count * 1000 {
            let now = MonotonicTime(time_ms * 1000);
            shares.record_commit(Duration::from_millis(get_latency_ms(time_ms)));
            assert!(light.is_none_or(|light| shares.reserve_work(
                now,
                light,
                WorkSize::new(128, 1)
            ) == now));
            for (tenant, (ready_at, count)) in heavy.iter().zip(&mut flows) {
                if *ready_at <= now {
                    *ready_at = shares.reserve_work(now, *tenant, TURN_SIZE);
                    *count += u64::from(time_ms / 1000 + 1 == second_count);
                }
            }
        }
        flows.into_iter().map(|(_, count)| count).collect()
    }

    fn get_congested_latency_ms(time_ms: u64) -> u64 {
        1 + time_ms % 10
    }

    #[test]
    fn does_not_limit_a_sole_tenant() {
        let (shares, heavy) = (Shares::new(&IsolationConfig::default()), [create_tenant(0, 0)]);
        assert_eq!(measure_rates(&shares, (&heavy, None), 2, get_congested_latency_ms), [1000]);
        assert_eq!(shares.list_throttled_tenants(MonotonicTime(2_000_000)), []);
    }

    #[test]
    fn divides_a_congested_node_by_application_and_then_by_token() {
        let shares = Shares::new(&IsolationConfig::default());
        let heavy = [create_tenant(0, 0), create_tenant(1, 1), create_tenant(1, 2)];
        let tenants = (&heavy[..], Some(create_tenant(1, 3)));
        assert_eq!(measure_rates(&shares, tenants, 3, get_congested_latency_ms), [16, 8, 8]);
        assert_eq!(shares.list_throttled_tenants(MonotonicTime(3_000_000)), heavy);
        assert_eq!(shares.list_throttled_tenants(MonotonicTime(9_000_000)), []);
    }

    #[test]
    fn raises_the_limit_only_while_commits_are_as_fast_as_usual() {
        let measure_rate = |get_latency_ms: fn(u64) -> u64| {
            let tenants = (&[create_tenant(0, 0)][..], Some(create_tenant(1, 0)));
            measure_rates(&Shares::new(&IsolationConfig::default()), tenants, 10, get_latency_ms)[0]
        };
        assert!(measure_rate(|_| 40) > 200);
        assert_eq!(measure_rate(|time_ms| if time_ms < 8000 { 40 } else { 50 }), 16);
    }
}
